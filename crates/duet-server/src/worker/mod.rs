//! A worker. All workers of an operator are interchangeable.
//!
//! An upload passes through `https`, `upload` and `ack` on the leader and `relay` on the helper, and later through
//! `evaluation`, `reduce` and `build` on both. A fetch passes through `https` and `fetch`, and reads `model`. Both
//! operators authenticate every request in `keys`. The primary's commands arrive in `session`.

mod accumulators;
mod ack;
mod admission;
mod batching;
mod blobs;
mod build;
mod compute;
mod evaluation;
mod events;
mod fetch;
mod https;
mod keys;
mod model;
mod peers;
mod probes;
mod reachability;
mod reduce;
mod relay;
mod session;
mod sparsity;
mod store;
mod table;
mod tasks;
mod throughput;
mod upload;
mod view;

use std::sync::Arc;

use anyhow::Result;
use duet_control::{WorkerId, WorkerInfo};
use duet_dpf::{Backend, Evaluator, ROW_BYTES};
use duet_protocol::{Deployment, Party};
use duet_transport::{Client, Method, Router, Side, bind_listener, serve_https, serve_rpc};
use tokio::task::JoinSet;

pub use self::events::EventQueue;
use crate::api::{Forward, Ping};
use crate::gateway::{Forwarder, Uplink, get_batch_interval};
use crate::monitor::WorkerMetrics;
use crate::{Monitor, NodeOptions, PrimaryClient, WorkerOptions};

/// An idle connection costs about 30 KB, so this many fit in 500 MB.
const MAX_PHONE_CONNECTIONS: usize = 16_384;

/// Runs a worker until a listener fails.
pub async fn run_worker(node: NodeOptions, options: WorkerOptions, monitor: Monitor) -> Result<()> {
    let NodeOptions { party, deployment, tls, data_directory, listen, address, source_address } = node;
    let (rpc_listener, https_listener) = (bind_listener(listen)?, bind_listener(options.https_listen)?);
    let client = Client::new(tls.clone(), source_address);
    let metrics = WorkerMetrics::new(&monitor);
    let events = Arc::new(EventQueue::default());
    let limits = store::DiskLimits {
        max_bytes: options.max_disk_bytes,
        model_bytes: u64::from(deployment.get_parameters().catalog_rows) * ROW_BYTES as u64,
    };
    let store = store::BlobStore::open(
        &data_directory,
        deployment.get_id(),
        limits,
        events.clone(),
        metrics.corrupt_blobs.clone(),
    )?;
    let info = WorkerInfo { address, url: options.url, zone: options.zone };
    let (upload_queue, uploads) = batching::create_queue();
    let (fetch_queue, fetches) = batching::create_queue();
    let backend = Backend::detect();
    tracing::info!(?party, address = info.address, %backend, "starting a worker");
    let coordinators = deployment.get_profile(party).coordinators.clone();
    let primary = Arc::new(PrimaryClient::new(client.clone(), Side::Own, coordinators));
    let worker = Arc::new(Worker {
        party,
        id: info.get_id(),
        uplink: Uplink::new(primary.clone(), client.clone(), info.get_id()),
        forwarder: Arc::new(Forwarder::new(primary)),
        info,
        client,
        evaluator: Evaluator::new(deployment.get_catalog().clone(), backend),
        deployment,
        compute: compute::Compute::new(options.thread_count)?,
        store: Arc::new(store),
        events,
        view: view::View::default(),
        keys: keys::KeyCache::default(),
        challenges: sparsity::ChallengeCache::default(),
        peers: peers::Peers::default(),
        reachability: reachability::Reachability::default(),
        admission: admission::AdmissionControl::default(),
        tables: table::TablePool::default(),
        accumulators: accumulators::Accumulators::default(),
        totals: reduce::Totals::default(),
        models: model::Models::default(),
        task_limits: tasks::TaskLimits::default(),
        upload_queue,
        fetch_queue,
        metrics,
        monitor,
    });
    let mut loops = JoinSet::new();
    loops.spawn(serve_rpc(rpc_listener, tls.clone(), worker.create_rpc_router()));
    loops.spawn(serve_https(https_listener, tls, worker.create_https_router(), MAX_PHONE_CONNECTIONS));
    loops.spawn(worker.clone().run_sessions());
    loops.spawn(worker.clone().run_gateway_loops());
    loops.spawn(worker.clone().run_probes());
    loops.spawn(worker.clone().run_uploads(uploads));
    loops.spawn(worker.clone().run_fetches(fetches));
    loops.spawn(worker.clone().run_evaluation());
    loops.spawn(worker.clone().run_model_loader());
    loops.spawn(worker.store.clone().run_scrubber());
    loops.join_next().await.expect("the set has tasks")?
}

struct Worker {
    party: Party,
    id: WorkerId,
    info: WorkerInfo,
    deployment: Deployment,
    client: Client,
    uplink: Uplink,
    forwarder: Arc<Forwarder>,
    evaluator: Evaluator,
    compute: compute::Compute,
    store: Arc<store::BlobStore>,
    events: Arc<EventQueue>,
    view: view::View,
    keys: keys::KeyCache,
    challenges: sparsity::ChallengeCache,
    peers: peers::Peers,
    reachability: reachability::Reachability,
    admission: admission::AdmissionControl,
    tables: table::TablePool,
    accumulators: accumulators::Accumulators,
    totals: reduce::Totals,
    models: model::Models,
    task_limits: tasks::TaskLimits,
    upload_queue: batching::Queue,
    fetch_queue: batching::Queue,
    metrics: WorkerMetrics,
    monitor: Monitor,
}

impl Worker {
    /// Runs both sides of the gateway protocol. Any worker may be chosen as a gateway.
    async fn run_gateway_loops(self: Arc<Self>) -> Result<()> {
        let get_interval = || get_batch_interval(&self.view.get_directory(Side::Own));
        tokio::join!(self.forwarder.run(get_interval), self.uplink.run_pings());
        Ok(())
    }

    fn create_rpc_router(self: &Arc<Self>) -> Router {
        let router = self
            .route(Self::handle_get_total)
            .merge(self.route(|worker, Forward { call }| async move { Ok(worker.forwarder.forward(call).await) }))
            .merge(self.route(|_, Ping {}| std::future::ready(Ok(()))))
            .merge(self.route(Self::handle_check_link))
            .merge(self.route(Self::handle_sum_accumulators))
            .merge(self.route(Self::handle_store_blob))
            .merge(self.route(Self::handle_read_blob))
            .merge(self.route(Self::handle_read_model_shard))
            .merge(self.route(Self::handle_search_list));
        match self.party {
            Party::Leader => router,
            Party::Helper => {
                router.merge(self.route(Self::handle_relay_segment)).merge(self.route(Self::handle_relay_fetches))
            }
        }
    }

    fn route<M: Method, F>(self: &Arc<Self>, handler: fn(Arc<Self>, M) -> F) -> Router
    where
        F: Future<Output = Result<M::Response>> + Send + 'static,
    {
        let worker = self.clone();
        Router::new().route(move |request| handler(worker.clone(), request))
    }
}
