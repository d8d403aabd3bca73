//! Keeps the published versions in memory as serving tables, and answers fetches from them.

mod finality;
mod helper;
mod leader;
mod loader;
mod repair;
mod table;
mod tables;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use duet_control::WorkerRole;
use duet_dpf::{FETCH_RANGE_ROWS, FetchKey, add_answer};
use duet_protocol::http::ErrorCode;
use duet_protocol::{DeviceId, MaskSecret, OpeningKey, Party, Request};
use duet_transport::Router;
use rayon::prelude::*;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

pub(crate) use self::finality::VersionResolver;
pub(crate) use self::loader::TableLoader;
use self::table::Table;
pub(super) use self::table::split_serving_shard;
pub(crate) use self::tables::ServingTables;
use crate::Failure;
use crate::monitor::WorkerMetrics;
use crate::worker::admission::AdmissionControl;
use crate::worker::batching::{Batches, Queue, create_queue};
use crate::worker::compute::{Compute, Priority};
use crate::worker::keyring::Keyring;
use crate::worker::network::Network;
use crate::worker::utilization::UtilizationMeter;
use crate::worker::view::View;
use crate::worker::{Identity, Shared, route};

/// Each range of a scan has sums of its own to clear and to merge, which is a fixed cost.
const MIN_SCAN_RANGE_ROWS: u32 = 500_000;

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
        }
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        match self.identity.party {
            Party::Leader => route(self, Self::handle_forward_fetch),
            Party::Helper => route(self, Self::handle_relay_fetches),
        }
    }

    /// Admits fetches that another worker has sent. After a change of its role, a worker without a table refuses them at once.
    fn admit_relay(&self, fetch_count: usize) -> Result<SemaphorePermit<'_>, Failure> {
        if self.view.get_role() != WorkerRole::Combined && self.tables.get_loaded_version().is_none() {
            return Err(Failure::new(ErrorCode::Unavailable, "a worker has no serving table in memory"));
        }
        self.admission.admit_relay(fetch_count)
    }

    fn open_fetch(
        identity: &Identity,
        request: &Request,
        _: DeviceId,
        key: &OpeningKey,
    ) -> Result<(FetchKey, Option<MaskSecret>), duet_protocol::Error> {
        request.open_fetch(identity.deployment.get_catalog(), identity.party, key)
    }

    /// Returns this operator's answer to each key. Each thread scans one range of rows.
    async fn scan_table(
        self: &Arc<Self>,
        table: Arc<Table>,
        keys: Arc<Vec<FetchKey>>,
    ) -> Result<Vec<Vec<u8>>, Failure> {
        self.metrics.record_batch("fetch", keys.len());
        let memory = table.memory.clone().read_owned().await;
        let scan = move |fetcher: &Self| {
            let row_count = memory.row_count();
            let range_count = (row_count / MIN_SCAN_RANGE_ROWS).clamp(1, fetcher.compute.thread_count as u32);
            let range_rows = row_count.div_ceil(range_count).next_multiple_of(FETCH_RANGE_ROWS);
            let scan_range = |index: u32| {
                fetcher.tables.evaluator.answer_range(
                    &keys,
                    &memory,
                    index * range_rows..row_count.min((index + 1) * range_rows),
                )
            };
            let merge = |mut sums: Vec<Vec<u8>>, terms: Vec<Vec<u8>>| {
                sums.iter_mut().zip(&terms).for_each(|(sum, term)| add_answer(sum, term));
                Ok(sums)
            };
            let ranges = (0..row_count.div_ceil(range_rows)).into_par_iter();
            ranges.map(scan_range).try_reduce_with(merge).expect("a catalog has rows")
        };
        self.compute.run_with(self, Priority::Fetch, scan).await.map_err(|error| {
            self.tables.request_repair();
            Failure::new(ErrorCode::Unavailable, format!("a worker cannot answer from its memory: {error}"))
        })
    }
}
