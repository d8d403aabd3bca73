//! A run with a fixed deployment, whose faults the test sets itself.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use duet_control::Fault;
use duet_ledger::Policy;
use duet_model::{NoiseSettings, Rule};
use duet_protocol::{Deployment, Parameters, Party, Profile, Round};
use duet_server::MemoryFault;
use duet_transport::{Client, EncodedCall, Role};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::changes::PlannedChange;
use crate::disk::DiskMode;
use crate::endpoint::{Endpoint, Message, Response};
use crate::phone::Phone;
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES, Topology};
use crate::updates::UpdateKind;
use crate::world::World;
use crate::{SEED_VARIABLE, read_variable, run_test_process, simulate_seed};

const TRIGGER_VARIABLE: &str = "DUET_SIMULATION_TRIGGER";
const COORDINATOR_COUNT: usize = 3;
const STEP_DURATION: Duration = Duration::from_millis(5);

/// Runs `measure` in one process without the bug's trigger, and in one with it. Asserts that neither result exceeds `limit`.
/// `measure` must be a closure in the test function, and gets the coordinators' directory and whether to apply the trigger.
pub fn assert_within_limit(quantity: &str, limit: u64, measure: impl FnOnce(&Path, bool) -> u64 + Send) {
    let test_path = std::any::type_name_of_val(&measure).trim_end_matches("::{{closure}}");
    let test_name = test_path.split_once("::").unwrap().1;
    if let Some(trigger) = read_variable(TRIGGER_VARIABLE) {
        simulate_seed(read_variable(SEED_VARIABLE).unwrap(), |directory| measure(directory, trigger == 1));
        std::process::exit(0);
    }
    let seed = read_variable(SEED_VARIABLE).unwrap_or(0);
    let run =
        |trigger| run_test_process(&["--include-ignored", "--exact", test_name], &[(TRIGGER_VARIABLE, trigger)], seed);
    let values: Vec<u64> = ["0", "1"].into_par_iter().map(|trigger| run(trigger).unwrap()).collect();
    assert!(values[0] <= limit, "the control run has measured {}, above the limit of {limit}", values[0]);
    assert!(
        values[1] <= limit,
        "{quantity}: {}, against a limit of {limit} and {} in the control run",
        values[1],
        values[0]
    );
}

pub struct Options {
    /// For each operator.
    pub worker_count: usize,
    pub zone_count: usize,
    pub phone_count: usize,
    pub catalog_rows: u32,
    pub round_deadline: Duration,
    pub update_kind: UpdateKind,
    pub round_size: u32,
    pub pass_duration: Duration,
    pub has_noise: bool,
    pub shares_damaged_copies: bool,
    pub lacks_memory_for_wide_rows: bool,
    pub min_workers_for_roles: usize,
    /// For each operator. With more than one, the catalog has sections of 1,024 rows.
    pub range_counts: [u16; 2],
    /// Returns the changes that both administrators approve, given the deployment's parameters.
    pub plan_changes: fn(&Parameters) -> Vec<PlannedChange>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            worker_count: 4,
            zone_count: 0,
            phone_count: 6,
            catalog_rows: 2048,
            round_deadline: Duration::from_secs(4),
            update_kind: UpdateKind::Small,
            round_size: 1000,
            pass_duration: Duration::from_millis(40),
            has_noise: false,
            shares_damaged_copies: false,
            lacks_memory_for_wide_rows: false,
            min_workers_for_roles: Policy::new(1).min_workers_for_roles,
            range_counts: [1; 2],
            plan_changes: |_| Vec::new(),
        }
    }
}

pub struct Scenario {
    pub world: World,
    /// When each round was sealed.
    seal_times: BTreeMap<u64, Duration>,
    /// The longest time for which a sealed round has been unpublished.
    pub max_publication_delay: Duration,
}

impl Scenario {
    pub fn start(directory: &Path, options: Options) -> Self {
        Self::start_with_carrier(directory, options, |endpoint, call| endpoint.send(Message::Rpc(call)).boxed())
    }

    /// `carrier` sends each call of a worker.
    pub fn start_with_carrier(
        directory: &Path,
        options: Options,
        carrier: impl Fn(Endpoint, EncodedCall) -> BoxFuture<'static, Response> + Clone + Send + Sync + 'static,
    ) -> Self {
        let mut world = World::draw(create_topology(&options), directory);
        start_servers(&mut world, Role::Worker, carrier);
        let id = NodeId::new(Party::Leader, Role::Admin, 0);
        for index in 0..options.phone_count {
            let phone = Phone {
                topology: world.topology.clone(),
                endpoint: world.network.create_endpoint(id),
                checkers: world.checkers.clone(),
                update_kinds: vec![options.update_kind],
                index,
                upload_interval: Duration::from_millis(1),
                end_time: Duration::MAX,
            };
            world.nodes[&id].process.as_ref().unwrap().runtime.spawn(phone.run_sessions());
        }
        Self { world, seal_times: BTreeMap::new(), max_publication_delay: Duration::ZERO }
    }

    /// Runs under every checker but that of progress, in whose place the test has its own limit.
    pub fn run_for(&mut self, seconds: u64) {
        self.run_until(get_time() + Duration::from_secs(seconds));
    }

    pub fn run_until(&mut self, end_time: Duration) {
        self.world.checkers.lock().cordons.has_fault = true;
        while get_time() < end_time {
            self.world.checkers.lock().progress.disturbance_time = get_time();
            if get_time().subsec_nanos() == 0 {
                self.world.inspect_nodes();
            }
            let mut activities = self.world.network.deliver_messages(&self.world.nodes);
            self.world.run_step(get_time() + STEP_DURATION, &mut activities);
            let checkers = self.world.checkers.lock();
            for round in checkers.models.get_next_version().0.saturating_sub(1)..checkers.chain.open_round.0 {
                let seal_time = *self.seal_times.entry(round).or_insert(get_time());
                self.max_publication_delay = self.max_publication_delay.max(get_time() - seal_time);
            }
        }
    }

    /// Returns the fault for which `worker` is cordoned in its operator's latest status.
    pub fn get_cordon(&self, worker: NodeId) -> Option<Fault> {
        let checkers = self.world.checkers.lock();
        let workers = &checkers.statuses[worker.get_party() as usize].as_ref()?.workers;
        workers.iter().find(|status| status.info.address == worker.get_address())?.state.get_fault()
    }

    /// Returns the number of uploads in all rounds.
    pub fn count_uploads(&self) -> u64 {
        let chain = &self.world.checkers.lock().chain;
        (0..=chain.open_round.0).map(|round| u64::from(chain.count_uploads(Round(round)))).sum()
    }

    pub fn set_memory_fault(&self, worker: NodeId, fault: Option<MemoryFault>) {
        self.world.checkers.lock().cordons.faulty_workers.insert(worker);
        self.world.nodes[&worker].memory_faults.set_fault(fault);
    }

    pub fn list_workers(&self, party: Party) -> Vec<NodeId> {
        self.world.topology.list_nodes(party, Role::Worker)
    }

    pub fn set_disk_mode(&self, nodes: &[NodeId], mode: DiskMode) {
        nodes.iter().for_each(|id| _ = self.world.nodes[id].device.mode.send_replace(mode));
    }

    /// Cuts both directions of each link from `nodes` to `other_nodes`.
    pub fn cut_links(&mut self, nodes: &[NodeId], other_nodes: &[NodeId]) {
        for &node in nodes {
            self.world.network.links.cuts.extend(other_nodes.iter().flat_map(|&other| [(node, other), (other, node)]));
        }
    }
}

/// Starts the nodes with `role`, whose calls `carrier` sends.
pub fn start_servers(
    world: &mut World,
    role: Role,
    carrier: impl Fn(Endpoint, EncodedCall) -> BoxFuture<'static, Response> + Clone + Send + Sync + 'static,
) {
    for node in world.nodes.values_mut().filter(|node| node.id.get_role() == role) {
        let (endpoint, carrier) = (world.network.create_endpoint(node.id), carrier.clone());
        let client = Client::with_carrier(Arc::new(move |call| carrier(endpoint.clone(), call)));
        node.start_server(world.topology.clone(), client, world.checkers.clone());
    }
}

/// A link whose bandwidth the bulk calls in progress share equally. Control calls use none of it.
#[derive(Clone)]
pub struct CappedLink {
    bytes_per_second: usize,
    /// When each direction has sent the frames in its queue.
    idle_times: Arc<[Mutex<Duration>; 2]>,
}

impl CappedLink {
    const FRAMES_PER_SECOND: usize = 50;

    pub fn new(bytes_per_second: usize) -> Self {
        Self { bytes_per_second, idle_times: Arc::default() }
    }

    /// Sends `call` from the side with `side_index`, which is 0 or 1. `None` bypasses the link.
    pub fn send_call(
        &self,
        endpoint: Endpoint,
        call: EncodedCall,
        side_index: Option<usize>,
    ) -> BoxFuture<'static, Response> {
        let Some(side_index) = side_index.filter(|_| call.is_bulk) else {
            return endpoint.send(Message::Rpc(call)).boxed();
        };
        let link = self.clone();
        Box::pin(async move {
            link.transmit_bytes(side_index, call.request.len()).await;
            let response = endpoint.send(Message::Rpc(call)).await?;
            link.transmit_bytes(1 - side_index, response.len()).await;
            Ok(response)
        })
    }

    async fn transmit_bytes(&self, side_index: usize, mut byte_count: usize) {
        while byte_count > 0 {
            let frame_bytes = byte_count.min(self.bytes_per_second / Self::FRAMES_PER_SECOND);
            byte_count -= frame_bytes;
            let delay = {
                let mut idle_time = self.idle_times[side_index].lock();
                *idle_time =
                    get_time().max(*idle_time) + Duration::from_secs(frame_bytes as u64) / self.bytes_per_second as u32;
                *idle_time - get_time()
            };
            tokio::time::sleep(delay).await;
        }
    }
}

fn create_topology(options: &Options) -> Topology {
    let drawn = Topology::draw();
    let mut parameters = Parameters::new(options.catalog_rows, 1, 1000);
    parameters.learning.rule = Rule::AppSupplied;
    parameters.options.section_rows = (options.range_counts != [1; 2]).then_some(1024);
    if options.has_noise {
        parameters.learning.noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 100 });
        parameters.learning.unit = 64;
    }
    let [leader, helper] = PARTIES.map(|party| {
        let profile = drawn.deployment.get_profile(party).clone();
        Profile {
            coordinators: profile.coordinators[..COORDINATOR_COUNT].to_vec(),
            parameters: parameters.clone(),
            ..profile
        }
    });
    let create_nodes = |party| {
        let counts = [(Role::Coordinator, COORDINATOR_COUNT), (Role::Worker, options.worker_count)];
        counts.into_iter().flat_map(move |(role, count)| (0..count).map(move |index| NodeId::new(party, role, index)))
    };
    Topology {
        deployment: Deployment::new(leader, helper).unwrap(),
        policy: Policy {
            copy_count: 2,
            round_deadline: options.round_deadline,
            min_workers_for_roles: options.min_workers_for_roles,
            ..Policy::new(options.round_size)
        },
        min_range_counts: options.range_counts,
        changes: (options.plan_changes)(&parameters),
        catalog_updates: Vec::new(),
        nodes: PARTIES.into_iter().flat_map(create_nodes).collect(),
        coordinator_count: COORDINATOR_COUNT,
        phone_count: 0,
        pass_duration: options.pass_duration,
        zone_count: options.zone_count,
        shares_damaged_copies: options.shares_damaged_copies,
        lacks_memory_for_wide_rows: options.lacks_memory_for_wide_rows,
        ..drawn
    }
}
