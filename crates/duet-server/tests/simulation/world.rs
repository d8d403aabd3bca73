//! The state of one run, and the loop that advances all nodes by one step of virtual time after another.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use duet_consensus::{ReplicaRole, ReplicaStatus};
use duet_protocol::Party;
use duet_transport::Role;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use crate::admin::{RequiredSettings, run_admin};
use crate::checkers::{Checkers, SharedCheckers};
use crate::faults::{DiskImages, Faults};
use crate::network::Network;
use crate::node::Node;
use crate::phone::Phone;
use crate::system::{get_time, set_time};
use crate::topology::{NodeId, PARTIES, Topology, choose, draw_duration};
use crate::trace::{self, Report, print_line};
use crate::updates::UpdateKind;

pub const MAX_STEP_MS: u64 = 16;

/// After the last fault: 40 s for an offline phone, 10 s for its session, and 40 s to delete orphaned segments.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);

/// How often exited processes are started again, and the checks that read all nodes run.
const INSPECTION_INTERVAL: Duration = Duration::from_millis(250);
const IMAGE_INTERVAL: Duration = Duration::from_secs(8);

pub struct World {
    pub topology: Arc<Topology>,
    pub nodes: BTreeMap<NodeId, Node>,
    pub network: Network,
    pub faults: Faults,
    pub images: DiskImages,
    pub checkers: SharedCheckers,
    pub settings: [Arc<Mutex<RequiredSettings>>; 2],
    /// The coordinators that have stopped and are not up-to-date voters again, each with the height that it must reach.
    pub rejoining: BTreeMap<NodeId, u64>,
    pub phones: Vec<JoinHandle<()>>,
}

impl World {
    /// The coordinators keep their files under `directory`.
    pub fn draw(topology: Topology, directory: &Path) -> Self {
        let topology = Arc::new(topology);
        print_line(format_args!(
            "{:?}\n{:?}\n{:?}\nmin_range_counts={:?}",
            topology.nodes,
            topology.deployment.get_parameters(),
            topology.policy,
            topology.min_range_counts
        ));
        let checkers = Arc::new(Mutex::new(Checkers::new(&topology)));
        let ids = topology.nodes.iter().copied().chain(PARTIES.map(|party| NodeId::new(party, Role::Admin, 0)));
        let mut world = Self {
            nodes: ids.map(|id| (id, Node::new(id, directory))).collect(),
            network: Network::new(&topology.nodes, checkers.clone()),
            faults: Faults::draw(&topology),
            images: DiskImages::default(),
            settings: Default::default(),
            rejoining: BTreeMap::new(),
            phones: Vec::new(),
            topology,
            checkers,
        };
        for node in world.nodes.values().filter(|node| node.id.get_role() == Role::Coordinator) {
            duet_consensus::initialize_group(&node.get_group_options(&world.topology)).unwrap();
            world.rejoining.insert(node.id, 0);
        }
        world.start_clients();
        world
    }

    /// Runs until the cluster has recovered from all faults and is idle. Panics at the first violation.
    pub fn run(mut self) -> Report {
        // A message arrives in the step after the one that sends it, so this is also the latency within an operator.
        let max_step_ms = choose(&[MAX_STEP_MS / 2, MAX_STEP_MS]);
        let (mut inspection_time, mut image_time) = (Duration::ZERO, Duration::ZERO);
        loop {
            let now = get_time();
            if now >= image_time && now < self.faults.end_time {
                image_time = now + IMAGE_INTERVAL;
                let complete_groups =
                    Vec::from_iter(PARTIES.into_iter().filter(|party| self.is_group_complete(*party)));
                self.images.take_image(&self.nodes, &complete_groups);
            }
            if now >= inspection_time {
                inspection_time = now + INSPECTION_INTERVAL;
                self.inspect_nodes();
                if now >= self.faults.end_time {
                    let Some(work) = self.find_outstanding_work().or_else(|| self.find_unready_coordinator()) else {
                        break;
                    };
                    assert!(now < self.faults.end_time + RECOVERY_TIMEOUT, "recovery: {work}");
                }
            }
            let mut activities = self.network.deliver_messages(&self.nodes);
            self.run_step(now + draw_duration(1..max_step_ms), &mut activities);
            self.update_faults(&activities);
        }
        self.check_cordons();
        trace::create_report(std::mem::take(&mut self.checkers.lock().progress.longest_waits))
    }

    pub fn stop_process(&mut self, id: NodeId, loses_power: bool) {
        if id.get_role() == Role::Coordinator {
            // Any later block was committed after everything that this member may have forgotten.
            self.rejoining.insert(id, self.checkers.lock().count_blocks() as u64 + 1);
        }
        let node = self.nodes.get_mut(&id).unwrap();
        if loses_power { DiskImages::cut_power(node) } else { node.process = None }
    }

    pub fn find_primary(&self, party: Party) -> Option<NodeId> {
        let is_primary =
            |id: &NodeId| self.get_replica_status(*id).is_some_and(|status| status.role == ReplicaRole::Primary);
        self.topology.list_nodes(party, Role::Coordinator).into_iter().find(is_primary)
    }

    /// Returns whether all coordinators of `party` are up-to-date voters.
    pub fn is_group_complete(&self, party: Party) -> bool {
        self.rejoining.keys().all(|id| id.get_party() != party)
    }

    /// Returns the most blocks that a running coordinator of `party` has applied.
    pub fn get_ledger_height(&self, party: Party) -> usize {
        self.topology.list_nodes(party, Role::Coordinator).into_iter().map(|id| self.get_height(id)).max().unwrap()
            as usize
    }

    pub fn get_height(&self, id: NodeId) -> u64 {
        self.nodes[&id].get_coordinator().map_or(0, |coordinator| coordinator.read_chain(|chain| chain.get_height()))
    }

    fn get_replica_status(&self, id: NodeId) -> Option<ReplicaStatus> {
        let _context = self.nodes[&id].process.as_ref()?.runtime.enter();
        Some(self.nodes[&id].get_coordinator()?.get_replica_status())
    }

    fn start_clients(&mut self) {
        for party in PARTIES {
            let id = NodeId::new(party, Role::Admin, 0);
            let (client, settings) =
                (self.network.create_endpoint(id).create_client(), self.settings[party as usize].clone());
            let admin = run_admin(party, self.topology.clone(), client, settings, self.checkers.clone());
            self.nodes.get_mut(&id).unwrap().start_process(Arc::default(), admin.map(Ok).boxed());
        }
        let id = NodeId::new(Party::Leader, Role::Admin, 0);
        let has_guard = self.topology.deployment.get_parameters().get_range_limits().is_some();
        let update_kinds =
            if self.faults.has_only_stuck_bit() { vec![UpdateKind::Small] } else { UpdateKind::draw_mix(has_guard) };
        let upload_interval = Duration::from_millis(choose(&[1, 1000]));
        let has_index = self.topology.deployment.get_parameters().learning.rule == duet_model::Rule::Ranking;
        for index in 0..self.topology.phone_count + usize::from(has_index) {
            let phone = Phone {
                topology: self.topology.clone(),
                endpoint: self.network.create_endpoint(id),
                checkers: self.checkers.clone(),
                update_kinds: update_kinds.clone(),
                index,
                upload_interval,
                end_time: self.faults.end_time,
            };
            let runtime = &self.nodes[&id].process.as_ref().unwrap().runtime;
            let is_training = index < self.topology.phone_count;
            self.phones.push(if is_training {
                runtime.spawn(phone.run_sessions())
            } else {
                runtime.spawn(phone.run_refreshes())
            });
        }
    }

    /// Runs each process until `end_time`, and adds the passes that they start to `activities`.
    pub fn run_step(&mut self, end_time: Duration, activities: &mut Vec<(NodeId, String)>) {
        let mut exited_nodes = Vec::new();
        for node in self.nodes.values_mut() {
            trace::set_node(Some(node.id));
            if let Some(result) = node.run_step(end_time, self.topology.pass_duration) {
                print_line(format_args!("exits with {result:?}"));
                assert!(
                    node.device.has_failed.swap(false, Ordering::Relaxed),
                    "{:?} has exited with a working disk: {result:?}",
                    node.id
                );
                exited_nodes.push(node.id);
            }
            activities.extend(trace::take_pass_kinds().into_iter().map(|kind| (node.id, kind)));
            if let Some(coordinator) = node.get_coordinator() {
                coordinator.read_chain(|chain| self.checkers.lock().observe_chain(node.id.get_party(), chain));
            }
        }
        trace::set_node(None);
        exited_nodes.into_iter().for_each(|id| self.stop_process(id, false));
        set_time(end_time);
    }

    pub fn inspect_nodes(&mut self) {
        for node in self.nodes.values_mut().filter(|node| node.process.is_none() && !node.conditions.is_down) {
            let client = self.network.create_endpoint(node.id).create_client();
            node.start_server(self.topology.clone(), client, self.checkers.clone());
        }
        for (id, height) in self.rejoining.clone() {
            let is_voter = |status: ReplicaStatus| {
                matches!(status.role, ReplicaRole::Primary | ReplicaRole::Follower)
                    && status.members.len() == self.topology.coordinator_count
                    && status.members.iter().all(|member| member.is_voter)
            };
            if self.get_height(id) >= height.max(1) && self.get_replica_status(id).is_some_and(is_voter) {
                self.rejoining.remove(&id);
            }
        }
        self.check_listings();
        let is_healthy = self.has_enough_healthy_nodes();
        let checkers = &mut *self.checkers.lock();
        if !is_healthy {
            checkers.progress.disturbance_time = get_time();
        }
        checkers.progress.check_deadlines(self.topology.pass_duration);
        for (id, node) in &self.nodes {
            let Some(fault) = node.conditions.memory_fault else { continue };
            checkers.cordons.observe_flips(*id, fault, node.memory_faults.count_flips(), checkers.chain.open_round);
        }
    }

    /// A run that loses data has no record of the listed uploads.
    pub fn check_listings(&self) {
        let checkers = self.checkers.lock();
        for (id, node) in self.nodes.iter().filter(|_| checkers.losses.is_none()) {
            node.get_coordinator().inspect(|coordinator| checkers.listings.check_coordinator(*id, coordinator));
        }
    }

    fn find_unready_coordinator(&self) -> Option<String> {
        let is_unready = |node: &&Node| node.get_coordinator().is_some_and(|coordinator| !coordinator.is_ready());
        self.nodes.values().find(is_unready).map(|node| format!("{:?} is not ready", node.id))
    }

    fn check_cordons(&self) {
        if self.faults.has_only_stuck_bit() {
            let checkers = self.checkers.lock();
            checkers.cordons.check_repeated_errors(checkers.totals.count_repeated_rounds());
        }
    }
}
