//! A worker. All workers of an operator are interchangeable, and the primary gives each its role.
//!
//! A worker is a set of components, each of which owns its state and holds the components that it uses:
//!
//! | Component | Job |
//! |---|---|
//! | `ingest` | Takes an upload to the ledger |
//! | `fetch` | Keeps the published versions in memory, and answers fetches |
//! | `index` | Builds or copies the index, and answers fetches of its pages |
//! | `aggregation` | Turns the stored uploads of a round into the next version |
//! | `storage` | Writes and reads blobs, here and on other workers |
//! | `network` | Calls other workers |
//! | `health` | Tests this worker's disk, process and reachability |
//!
//! Phones' requests arrive in `https`, and the primary's commands in `session`. `pipeline` replaces the first four when the
//! catalog grows.

mod admission;
mod aggregation;
mod batching;
mod compute;
pub(crate) mod embedded;
mod endpoints;
mod evaluators;
mod events;
mod fetch;
mod health;
mod https;
mod index;
mod ingest;
mod key_lookups;
mod keyring;
mod ledger_record;
mod limits;
mod memory_faults;
mod model_record;
mod network;
mod operator_updates;
mod pacing;
mod pipeline;
mod problem;
mod record_pages;
mod release_log;
mod session;
mod shutdown;
mod storage;
mod token_verifier;
mod utilization;
mod view;
mod voting;

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;

use anyhow::Result;
use duet_control::{DiskReserve, WorkerId, WorkerInfo};
use duet_dpf::Backend;
use duet_protocol::{Deployment, Geometry, Party};
use duet_transport::{Client, Method, Router, Side, Tls, bind_listener, serve_https, serve_rpc};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::admission::AdmissionControl;
use self::compute::Compute;
use self::endpoints::EndpointMonitor;
use self::evaluators::Evaluators;
pub use self::events::EventQueue;
use self::health::SelfTest;
use self::keyring::Keyring;
use self::ledger_record::LedgerRecorder;
use self::limits::{LimitTracker, Limits, create_memory_error, update_thread_count};
pub use self::memory_faults::{MemoryFault, MemoryFaults, MemoryRegion};
use self::model_record::ModelRecorder;
pub(crate) use self::network::Network;
use self::pipeline::Pipeline;
use self::record_pages::PageStore;
use self::release_log::ReleaseLog;
use self::storage::Storage;
use self::storage::disk::{Disk, FileSystemDisk};
use self::storage::store::{BlobStore, DiskLimits};
use self::utilization::{UtilizationMeter, create_meter};
use self::view::{View, wait_for_value};
use crate::api::{CountBitFlips, Forward, SetMemoryFault};
use crate::check_in::{Clock, run_check_ins};
use crate::gateway::{Forwarder, Uplink, get_batch_interval};
use crate::monitor::WorkerMetrics;
use crate::stall::StallMonitor;
use crate::{Monitor, NodeOptions, PrimaryClient, Resources, WorkerOptions};

/// Runs a worker until it is stopped, a listener fails, or its range requires more memory than it has.
pub async fn run_worker(node: NodeOptions, options: WorkerOptions, monitor: Monitor) -> Result<()> {
    let NodeOptions { party, deployment, tls, data_directory, listen, address, source_address, stop_signal } = node;
    let limit_tracker = LimitTracker::new(options.resources, deployment.get_parameters(), options.thread_count)?;
    let limits = limit_tracker.limits.subscribe();
    crate::ownership::bind_worker_directory(&data_directory, &deployment, party)?;
    let (rpc_listener, https_listener) = (bind_listener(listen)?, bind_listener(options.https_listen)?);
    let socket_address = find_socket_address(&address, listen, &deployment.get_profile(party).coordinators);
    let info = WorkerInfo { address, socket_address, url: options.url.clone(), zone: options.zone.clone() };
    let identity = Identity {
        is_url_configured: options.is_url_configured,
        shares_damaged_copies: options.shares_damaged_copies,
        memory_bytes: Some(options.resources.get_usable_bytes()),
        prefaults_memory: true,
        ..Identity::new(party, info, deployment)
    };
    monitor.register_traffic(tls.get_traffic());
    let client = Client::new(tls.clone(), source_address);
    let parameters = identity.deployment.get_parameters().clone();
    let compute = Arc::new(Compute::new(options.find_thread_count(&parameters))?);
    let (quota_cores, metered) = (options.resources.cpu_quota_cores.unwrap_or(f64::INFINITY), compute.clone());
    let meters = (StallMonitor::start()?, create_meter(move || quota_cores.min(metered.get_thread_count() as f64)));
    let shared = Shared::new(identity, client, compute.clone(), meters, monitor);
    let admission = Arc::new(AdmissionControl::new(*limits.borrow()));
    let shared = Shared { admission, limit_tracker: Some(limit_tracker.into()), ..shared };
    let disk = Box::new(FileSystemDisk::open(&data_directory, shared.identity.deployment.get_id())?);
    let store = shared.open_store(disk, options.max_disk_bytes)?;
    let Worker { mut rpc_router, https_router, mut loops } = Worker::start(&shared, store);
    if options.allows_memory_faults {
        rpc_router = rpc_router.merge(route(&shared.faults, |faults, SetMemoryFault { fault }| {
            std::future::ready(Ok(faults.set_fault(fault)))
        }));
        let count_flips = |faults: Arc<MemoryFaults>, CountBitFlips {}| std::future::ready(Ok(faults.count_flips()));
        rpc_router = rpc_router.merge(route(&shared.faults, count_flips));
    }
    loops.spawn(fail_on_memory_shortage(shared.view.clone(), options.resources));
    loops.spawn(update_thread_count(shared.view.clone(), compute, parameters, options));
    // Its evaluators would keep the memory of the first geometry after a growth.
    drop(shared);
    let (https_router, wait_until_idle) = shutdown::refuse_after_stop(https_router, stop_signal);
    loops.spawn(wait_until_idle);
    loops.spawn(serve_rpc(rpc_listener, tls.clone(), rpc_router));
    loops.spawn(serve_phones(https_listener, tls, https_router, limits));
    loops.join_next().await.expect("the set has tasks")?
}

/// Serves `router` within the latest of `limits`. A new limit on connections closes the open ones, and keeps the listener.
async fn serve_phones(
    listener: TcpListener,
    tls: Tls,
    router: axum::Router,
    mut limits: watch::Receiver<Limits>,
) -> Result<()> {
    let listener = listener.into_std()?;
    loop {
        let (count, listener) = (limits.borrow().connection_count, TcpListener::from_std(listener.try_clone()?)?);
        let wait_for_change = async { limits.wait_for(|limits| limits.connection_count != count).await.map(drop) };
        tokio::select! {
            result = serve_https(listener, tls.clone(), router.clone(), count) => return result,
            Ok(()) = wait_for_change => {}
        }
    }
}

/// Fails once the primary finds too little in `resources`. The deployment file has only the first rule and geometry.
async fn fail_on_memory_shortage(view: Arc<View>, resources: Resources) -> Result<()> {
    let requirement = wait_for_value(&view.unmet_requirement, |requirement| *requirement).await;
    Err(create_memory_error(&resources, requirement))
}

/// Returns the `IP:port` behind `address`, unless it already is one. If `listen` names no IP address, it is that of the
/// interface that leads to the coordinators. Connecting a UDP socket sends nothing.
fn find_socket_address(address: &str, listen: SocketAddr, coordinators: &[String]) -> Option<String> {
    if address.parse::<SocketAddr>().is_ok() {
        return None;
    }
    let find_interface = |coordinator: &String| -> std::io::Result<IpAddr> {
        let socket = UdpSocket::bind((listen.ip(), 0))?;
        socket.connect(coordinator)?;
        Ok(socket.local_addr()?.ip().to_canonical())
    };
    let ip = coordinators.iter().find_map(|coordinator| find_interface(coordinator).ok())?;
    Some(SocketAddr::new(ip, listen.port()).to_string())
}

/// What does not change while a worker runs, except for the geometry of `deployment`.
#[derive(Clone)]
pub(crate) struct Identity {
    party: Party,
    id: WorkerId,
    /// Distinguishes this process from any other with the same address.
    incarnation: u64,
    info: WorkerInfo,
    /// See [`WorkerOptions::is_url_configured`].
    is_url_configured: bool,
    /// See [`WorkerOptions::shares_damaged_copies`].
    shares_damaged_copies: bool,
    /// See [`duet_control::WorkerLoad::memory_bytes`].
    memory_bytes: Option<u64>,
    /// Whether the memory of tables and accumulators is faulted in before its first use.
    prefaults_memory: bool,
    deployment: Deployment,
}

/// The small components, from which each large one takes those that it uses when it is constructed.
#[derive(Clone)]
pub(crate) struct Shared {
    identity: Arc<Identity>,
    evaluators: Arc<Evaluators>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    releases: Arc<ReleaseLog>,
    recorder: Arc<LedgerRecorder>,
    model_recorder: Arc<ModelRecorder>,
    view: Arc<View>,
    events: Arc<EventQueue>,
    admission: Arc<AdmissionControl>,
    /// An embedded worker has none, and keeps the highest limits.
    limit_tracker: Option<Arc<LimitTracker>>,
    endpoint_monitor: Arc<EndpointMonitor>,
    faults: Arc<MemoryFaults>,
    uplink: Arc<Uplink>,
    network: Arc<Network>,
    client: Client,
    clock: Arc<Clock>,
    stall_monitor: StallMonitor,
    utilization_meter: UtilizationMeter,
    metrics: Arc<WorkerMetrics>,
    monitor: Monitor,
}

/// A running worker without its listeners. Dropping `loops` stops it.
pub struct Worker {
    /// Serves other nodes.
    pub rpc_router: Router,
    /// Serves phones and auditors.
    pub https_router: axum::Router,
    /// Each runs until it fails.
    pub loops: JoinSet<Result<()>>,
}

impl Identity {
    fn new(party: Party, info: WorkerInfo, deployment: Deployment) -> Self {
        Self {
            party,
            id: info.get_id(),
            incarnation: rand::random(),
            info,
            is_url_configured: true,
            shares_damaged_copies: false,
            memory_bytes: None,
            prefaults_memory: false,
            deployment,
        }
    }
}

impl Shared {
    fn new(
        identity: Identity,
        client: Client,
        compute: impl Into<Arc<Compute>>,
        (stall_monitor, utilization_meter): (StallMonitor, UtilizationMeter),
        monitor: Monitor,
    ) -> Self {
        let (identity, compute, backend) = (Arc::new(identity), compute.into(), Backend::detect());
        tracing::info!(party = ?identity.party, address = identity.info.address, %backend, "starting a worker");
        let coordinators = identity.deployment.get_profile(identity.party).coordinators.clone();
        let primary = Arc::new(PrimaryClient::new(client.clone(), Side::Own, coordinators));
        let (view, events) = (Arc::<View>::default(), Arc::<EventQueue>::default());
        let metrics = Arc::new(WorkerMetrics::new(&monitor));
        let network = Arc::new(Network::new(identity.clone(), view.clone(), metrics.clone(), client.clone()));
        let (clock, recorder) = (Arc::<Clock>::default(), Arc::<LedgerRecorder>::default());
        let uplink = Arc::new(Uplink::new(primary, network.clone(), identity.id));
        let endpoints = &identity.deployment.get_profile(identity.party).endpoints;
        Self {
            evaluators: Arc::new(Evaluators::new(identity.clone(), backend, view.clone())),
            keyring: Arc::new(Keyring::new(
                identity.clone(),
                compute.clone(),
                uplink.clone(),
                clock.clone(),
                view.clone(),
            )),
            view,
            events,
            releases: Arc::default(),
            model_recorder: Arc::new(ModelRecorder::new(identity.clone(), network.clone(), recorder.clone())),
            recorder,
            admission: Arc::default(),
            limit_tracker: None,
            endpoint_monitor: Arc::new(EndpointMonitor::new(endpoints, &identity.info.url)),
            faults: Arc::default(),
            metrics,
            identity,
            compute,
            uplink,
            network,
            client,
            clock,
            stall_monitor,
            utilization_meter,
            monitor,
        }
    }

    /// Returns the same components, except for those that depend on the geometry.
    fn with_geometry(&self, geometry: Geometry) -> Result<Self> {
        let deployment = self.identity.deployment.with_geometry(geometry)?;
        let identity = Arc::new(Identity { deployment, ..(*self.identity).clone() });
        let limits =
            self.limit_tracker.as_ref().and_then(|tracker| tracker.update_limits(identity.deployment.get_parameters()));
        Ok(Self {
            admission: limits
                .map_or_else(|| self.admission.clone(), |limits| self.admission.with_limits(limits).into()),
            keyring: Arc::new(self.keyring.with_identity(identity.clone())),
            evaluators: Arc::new(Evaluators::new(identity.clone(), self.evaluators.backend, self.view.clone())),
            identity,
            ..self.clone()
        })
    }

    fn open_store(&self, disk: Box<dyn Disk>, max_bytes: Option<u64>) -> Result<BlobStore> {
        let reserve = DiskReserve::compute(self.identity.deployment.get_parameters().catalog_rows, 1, 1);
        let (limits, corrupt_blobs) = (DiskLimits { max_bytes, reserve }, self.metrics.corrupt_blobs.clone());
        BlobStore::open(self.identity.id, disk, limits, self.compute.clone(), self.events.clone(), corrupt_blobs)
    }
}

impl Worker {
    /// Constructs the components and starts their loops.
    fn start(shared: &Shared, store: BlobStore) -> Self {
        let network = shared.network.clone();
        let storage = Arc::new(Storage::new(shared, network.clone(), store));
        let page_store = Arc::new(PageStore::new(shared, storage.store.clone()));
        let pipeline = Pipeline::new(shared, storage.clone());
        let components = pipeline.start_components(None);
        let https_router = pipeline.create_https_router();
        let forwarder = shared.uplink.forwarder.clone();
        let rpc_router =
            route(&forwarder, |forwarder, Forward { call }| async move { Ok(forwarder.forward(call).await) })
                .merge(route(&shared.uplink.direct, |primary, call| async move {
                    Ok(primary.handle_proxy_call(call).await)
                }))
                .merge(route(&shared.recorder, LedgerRecorder::handle_store_record))
                .merge(shared.model_recorder.create_router())
                .merge(network.create_router())
                .merge(storage.create_router())
                .merge(page_store.create_router())
                .merge(pipeline.create_rpc_router());
        let rpc_router = network::accept_proxied_calls(rpc_router).require_address(&shared.identity.info.address);
        let rpc_router = shared
            .identity
            .info
            .socket_address
            .iter()
            .fold(rpc_router, |router, address| router.require_address(address));

        let mut loops = JoinSet::new();
        loops.spawn(shared.releases.clone().open(storage.store.clone()));
        loops.spawn(shared.recorder.clone().run(storage.store.clone(), shared.view.clone()));
        loops.spawn(shared.model_recorder.clone().run(storage.store.clone()));
        loops.spawn(pipeline.run(components));
        loops.spawn(run_gateway(forwarder, shared.view.clone()));
        loops.spawn(SelfTest::new(shared, storage.store.clone()).run());
        let (identity, view, session_view) = (shared.identity.clone(), shared.view.clone(), shared.view.clone());
        let (state, store) = (view.state.subscribe(), storage.store.clone());
        loops.spawn(run_check_ins(
            shared.client.clone(),
            identity.info.address.clone(),
            identity.deployment.get_profile(identity.party).coordinators.clone(),
            shared.clock.clone(),
            move || view.get_directory(Side::Own).members.len(),
            move || health::get_condition(*state.borrow(), &store),
            move || session_view.is_disconnected(),
        ));
        loops.spawn(page_store.run());
        loops.spawn(network.run_probes());
        loops.spawn(storage.store.clone().run_compaction());
        loops.spawn(storage::run_scrubber(storage.store.clone()));
        Self { rpc_router, https_router, loops }
    }
}

/// Any worker may be chosen as a gateway.
async fn run_gateway(forwarder: Arc<Forwarder>, view: Arc<View>) -> Result<()> {
    forwarder.run(|| get_batch_interval(&view.get_directory(Side::Own))).await;
    Ok(())
}

/// Returns a router that passes the method `M` to `handler` of `component`.
fn route<C: Send + Sync + 'static, M: Method, F>(component: &Arc<C>, handler: fn(Arc<C>, M) -> F) -> Router
where
    F: Future<Output = Result<M::Response>> + Send + 'static,
{
    let component = component.clone();
    Router::new().route(move |request| handler(component.clone(), request))
}
