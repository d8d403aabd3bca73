//! Keeps the published versions in memory as serving tables, and answers fetches from them.

mod deltas;
mod finality;
mod helper;
mod leader;
mod loaded_copies;
mod loader;
mod repair;
mod scanner;
mod table;
mod tables;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use duet_control::{RangeId, WorkerRole};
use duet_dpf::{Catalog, FetchKey};
use duet_protocol::http::ErrorCode;
use duet_protocol::{DeviceId, MaskSecret, OpeningKey, Party, Request};
use duet_transport::Router;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

pub(crate) use self::finality::VersionResolver;
pub(crate) use self::loader::TableLoader;
use self::scanner::ScanQueue;
pub(crate) use self::tables::{RowCopy, ServingTables};
use crate::Failure;
use crate::api::FetchShares;
use crate::monitor::WorkerMetrics;
use crate::worker::admission::AdmissionControl;
use crate::worker::batching::{Batches, Queue, create_queue};
use crate::worker::compute::Compute;
use crate::worker::keyring::Keyring;
use crate::worker::network::Network;
use crate::worker::utilization::UtilizationMeter;
use crate::worker::view::View;
use crate::worker::{Identity, Shared, route};

/// A fetch key that this operator has opened.
pub(super) struct OpenedFetch {
    pub(super) key: FetchKey,
    pub(super) shares: FetchShares,
}

impl OpenedFetch {
    /// The helper also gets the secret with which it masks its answer.
    pub(super) fn open(
        request: &Request,
        catalog: &Catalog,
        party: Party,
        key: &OpeningKey,
    ) -> Result<(Self, Option<MaskSecret>), duet_protocol::Error> {
        let (key, mask_secret) = request.open_fetch(catalog, party, key)?;
        Ok((Self { shares: FetchShares::new(request, &key), key }, mask_secret))
    }
}

/// Answers phones' fetches.
pub(crate) struct Fetcher {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    view: Arc<View>,
    metrics: Arc<WorkerMetrics>,
    admission: Arc<AdmissionControl>,
    utilization_meter: UtilizationMeter,
    network: Arc<Network>,
    tables: Arc<ServingTables>,
    /// Leader: the latest version from which the helper has answered this worker.
    helper_version: AtomicU64,
    /// Leader: limits the batches that require a version which the helper may lack.
    new_version_slots: Semaphore,
    queue: Queue,
    /// Locked by the loop that takes them.
    batches: Mutex<Batches>,
    scan_queue: ScanQueue,
}

impl Fetcher {
    pub(crate) fn new(shared: &Shared, network: Arc<Network>, tables: Arc<ServingTables>) -> Self {
        let (queue, batches) = create_queue(&shared.admission.fetch_window);
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            keyring: shared.keyring.clone(),
            view: shared.view.clone(),
            metrics: shared.metrics.clone(),
            admission: shared.admission.clone(),
            utilization_meter: shared.utilization_meter.clone(),
            network,
            tables,
            helper_version: AtomicU64::new(0),
            new_version_slots: Semaphore::new(leader::NEW_VERSION_SLOTS),
            queue,
            batches: Mutex::new(batches),
            scan_queue: ScanQueue::default(),
        }
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        route(self, Self::handle_scan_range).merge(match self.identity.party {
            Party::Leader => route(self, Self::handle_forward_fetch),
            Party::Helper => route(self, Self::handle_relay_fetches),
        })
    }

    pub(crate) async fn run_fetches(self: Arc<Self>) -> anyhow::Result<()> {
        tokio::select! {
            biased;
            result = self.run_batches() => result,
            result = self.run_merged_scans() => result,
        }
    }

    /// Admits fetches that another worker has sent. A worker without a table refuses them at once, unless every worker
    /// has the same role and range.
    fn admit_relay(&self, fetch_count: usize) -> Result<SemaphorePermit<'_>, Failure> {
        let is_specialized = (self.view.get_role(), self.view.get_range()) != (WorkerRole::Combined, RangeId::WHOLE);
        if is_specialized && self.tables.get_loaded_version().is_none() {
            return Err(Failure::new(ErrorCode::Unavailable, "a worker has no serving table in memory"));
        }
        self.admission.admit_relay(fetch_count)
    }

    fn open_fetch(
        identity: &Identity,
        request: &Request,
        _: DeviceId,
        key: &OpeningKey,
    ) -> Result<(OpenedFetch, Option<MaskSecret>), duet_protocol::Error> {
        OpenedFetch::open(request, identity.deployment.get_catalog(), identity.party, key)
    }
}
