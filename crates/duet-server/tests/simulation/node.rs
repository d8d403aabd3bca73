//! One machine, whose process is the production worker or coordinator on a runtime of its own.
//!
//! The runtime's clock is paused, and it runs only during [`Node::run_step`]. So a process is paused by giving it no steps,
//! and killed by dropping its runtime.

use std::cell::RefCell;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use duet_control::WorkerInfo;
use duet_ledger::Policy;
use duet_server::embedded::{EmbeddedCoordinator, EmbeddedWorker};
use duet_server::{MemoryFault, MemoryFaults};
use duet_transport::{Client, Role, Router};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::checkers::SharedCheckers;
use crate::disk::{Device, Files, WorkerDisk};
use crate::system::{get_time, set_clock_skew};
use crate::topology::{NodeId, Topology, draw_duration};
use crate::trace;

/// About 100 entries, so that a run takes several snapshots and sends some.
const COMPACTION_THRESHOLD_BYTES: usize = 400 << 10;

thread_local! {
    /// That of the node that is running.
    static HARDWARE: RefCell<Hardware> = RefCell::default();
}

#[derive(Default)]
struct Hardware {
    device: Device,
    slowdown: u32,
    pass_duration: Duration,
}

pub struct Node {
    pub id: NodeId,
    pub process: Option<Process>,
    /// The number of processes that the node has started. A connection lasts no longer than its processes.
    pub start_count: u32,
    pub device: Device,
    /// A worker's directory.
    pub files: Arc<Mutex<Files>>,
    /// A coordinator's directory.
    pub directory: PathBuf,
    pub conditions: Conditions,
    /// A fault of the memory outlasts a process.
    pub memory_faults: Arc<MemoryFaults>,
}

/// What the active faults do to one machine, apart from its disk and its links.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    pub is_down: bool,
    /// The machine does not even refuse connections.
    pub is_powered_off: bool,
    pub is_paused: bool,
    /// How many more times as long a kernel takes.
    pub slowdown: u32,
    pub clock_skew_seconds: i64,
    pub memory_fault: Option<MemoryFault>,
}

pub struct Process {
    /// Empty until the process listens.
    pub server: Arc<OnceLock<Server>>,
    main_task: JoinHandle<Result<()>>,
    /// The runtime's instant at the virtual time 0.
    origin: Instant,
    pub runtime: Runtime,
}

pub struct Server {
    pub rpc_router: Arc<Router>,
    pub kind: ServerKind,
    pub worker_monitor: Option<duet_server::Monitor>,
}

pub enum ServerKind {
    Worker(axum::Router),
    Coordinator(EmbeddedCoordinator),
}

impl Node {
    pub fn new(id: NodeId, root: &Path) -> Self {
        let (device, files, conditions, memory_faults) = Default::default();
        Self {
            id,
            process: None,
            start_count: 0,
            device,
            files,
            directory: root.join(format!("{id:?}")),
            conditions,
            memory_faults,
        }
    }

    pub fn start_server(&mut self, topology: Arc<Topology>, client: Client, checkers: SharedCheckers) {
        let (id, server) = (self.id, Arc::<OnceLock<Server>>::default());
        let main = match id.get_role() {
            Role::Worker => {
                let disk = WorkerDisk { node: id, device: self.device.clone(), files: self.files.clone(), checkers };
                run_worker(id, topology, client, disk, self.memory_faults.clone(), server.clone()).boxed()
            }
            _ => run_coordinator(self.get_group_options(&topology), id, topology, client, server.clone()).boxed(),
        };
        self.start_process(server, main);
    }

    pub fn start_process(&mut self, server: Arc<OnceLock<Server>>, main: BoxFuture<'static, Result<()>>) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let origin = runtime.block_on(async { Instant::now() }) - get_time();
        self.process = Some(Process { server, main_task: runtime.spawn(main), origin, runtime });
        self.start_count += 1;
    }

    pub fn get_server(&self) -> Option<&Server> {
        self.process.as_ref()?.server.get()
    }

    pub fn get_coordinator(&self) -> Option<&EmbeddedCoordinator> {
        match &self.get_server()?.kind {
            ServerKind::Coordinator(coordinator) => Some(coordinator),
            ServerKind::Worker(_) => None,
        }
    }

    pub fn set_conditions(&mut self, conditions: Conditions) {
        if std::mem::replace(&mut self.conditions, conditions).memory_fault != conditions.memory_fault {
            self.memory_faults.set_fault(conditions.memory_fault);
        }
    }

    pub fn get_group_options(&self, topology: &Topology) -> duet_consensus::Options {
        let addresses = topology.deployment.get_profile(self.id.get_party()).coordinators.clone();
        duet_consensus::Options { directory: self.directory.clone(), address: self.id.get_address(), addresses }
    }

    /// Runs the process from the current virtual time to `end_time`, and returns its result if it has exited.
    pub fn run_step(&mut self, end_time: Duration, pass_duration: Duration) -> Option<Result<()>> {
        let process = self.process.as_mut().filter(|_| !self.conditions.is_paused)?;
        set_clock_skew(self.conditions.clock_skew_seconds);
        HARDWARE.set(Hardware { device: self.device.clone(), slowdown: self.conditions.slowdown, pass_duration });
        process.runtime.block_on(async {
            // All timers that expired during a pause fire at once.
            let pause = process.origin + get_time() - Instant::now();
            if !pause.is_zero() {
                tokio::time::advance(pause).await;
            }
            tokio::time::sleep_until(process.origin + end_time).await;
        });
        set_clock_skew(0);
        process.main_task.is_finished().then(|| (&mut process.main_task).now_or_never().unwrap().unwrap())
    }
}

/// Takes the time of one sync of the running coordinator's log.
pub fn wait_for_sync() -> BoxFuture<'static, io::Result<()>> {
    let device = HARDWARE.with_borrow(|hardware| hardware.device.clone());
    async move { device.wait_for_write().await }.boxed()
}

/// Returns the time before or after a worker's job. A pass outlasts the step, so that a fault can arrive during it.
fn draw_job_delay() -> Duration {
    let (slowdown, pass_duration) = HARDWARE.with_borrow(|hardware| (hardware.slowdown, hardware.pass_duration));
    let delay = match trace::get_last_pass_kind().as_deref() {
        None => draw_duration(0..3),
        Some("arrival" | "check" | "fetch" | "page_fetch") => draw_duration(20..40),
        Some(_) => pass_duration.mul_f64(rand::random_range(0.5..1.0)),
    };
    delay + delay.min(Duration::from_millis(40)) * slowdown
}

async fn run_worker(
    id: NodeId,
    topology: Arc<Topology>,
    client: Client,
    disk: WorkerDisk,
    faults: Arc<MemoryFaults>,
    server: Arc<OnceLock<Server>>,
) -> Result<()> {
    let url = format!("https://{id:?}");
    let info = WorkerInfo { address: id.get_address(), socket_address: None, url, zone: topology.get_zone(id) };
    let deployment = topology.deployment.clone();
    let parameters = deployment.get_parameters();
    // No number of ranges would make room for wide rows.
    let range_count = duet_control::memory::get_max_range_count(parameters);
    let memory_bytes = (topology.lacks_memory_for_wide_rows).then(|| {
        duet_control::memory::compute_required_bytes(parameters, duet_model::Rule::AppSupplied, range_count) - 1
    });
    let (EmbeddedWorker { rpc_router, https_router, mut loops }, monitor) = EmbeddedWorker::start_embedded(
        (id.get_party(), deployment),
        info,
        (topology.shares_damaged_copies, memory_bytes),
        client,
        Box::new(disk),
        faults,
        draw_job_delay,
    )?;
    server.get_or_init(|| Server {
        rpc_router: rpc_router.into(),
        kind: ServerKind::Worker(https_router),
        worker_monitor: Some(monitor),
    });
    loops.join_next().await.expect("the set has tasks")?
}

async fn run_coordinator(
    group: duet_consensus::Options,
    id: NodeId,
    topology: Arc<Topology>,
    client: Client,
    server: Arc<OnceLock<Server>>,
) -> Result<()> {
    let (party, deployment) = (id.get_party(), topology.deployment.clone());
    let policy = Policy { min_range_count: topology.min_range_counts[party as usize], ..topology.policy.clone() };
    let secret = topology.secrets[party as usize].clone();
    let (coordinator, router) =
        EmbeddedCoordinator::start(party, deployment, policy, secret, group, client, COMPACTION_THRESHOLD_BYTES)
            .await?;
    server.get_or_init(|| Server {
        rpc_router: router.into(),
        kind: ServerKind::Coordinator(coordinator.clone()),
        worker_monitor: None,
    });
    coordinator.run().await
}
