//! The indexes that this worker answers from.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::Result;
use duet_control::RangeId;
use duet_dpf::{Backend, Catalog, FetchEvaluator, FetchKey};
use duet_model::Page;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Digest, IndexRecord, Payload, RequestKind, SignedIndex, Version, hash_bytes};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::loaded::LoadedIndex;
use crate::Failure;
use crate::monitor::WorkerMetrics;
use crate::worker::compute::{Compute, Priority};
use crate::worker::view::{View, wait_for_value};
use crate::worker::{Identity, Shared};

/// A replaced index stays this long, for the phones that are downloading its public part: 1 MB at 100 kbit/s.
const RELEASE_DELAY: Duration = Duration::from_secs(90);
/// A page fetch waits this long for an index that this worker is still copying.
const LOAD_TIMEOUT: Duration = Duration::from_secs(3);

/// An index with all its planes, as the worker that has built it holds it.
pub(super) struct Build {
    pub(super) record: IndexRecord,
    pub(super) public_part: Payload,
    pub(super) chunk_hashes: Vec<Digest>,
    pub(super) pages: Vec<Page>,
}

pub(super) struct IndexStore {
    view: Arc<View>,
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    metrics: Arc<WorkerMetrics>,
    version_gauge: Gauge,
    backend: Backend,
    /// Created by the first scan.
    evaluator: OnceLock<FetchEvaluator>,
    /// The newest index and at most one other, oldest first.
    indexes: watch::Sender<Vec<Arc<LoadedIndex>>>,
    /// The newest index from before a growth. It answers no fetch, and stays until its successor is loaded.
    earlier_index: Mutex<Option<Arc<LoadedIndex>>>,
    release_time: Mutex<Instant>,
    /// The co-signed build from which each range is copying its planes.
    pub(super) build: Mutex<Weak<Build>>,
    /// Held during a load, so that at most two indexes are in memory.
    load_lock: tokio::sync::Mutex<()>,
}

impl IndexStore {
    pub(super) fn new(shared: &Shared, earlier_index: Option<Arc<LoadedIndex>>) -> Self {
        let version_gauge =
            shared.monitor.register_gauge("index_version", "The newest index in this worker's memory, or -1");
        version_gauge.set(-1);
        Self {
            version_gauge,
            view: shared.view.clone(),
            build: Mutex::default(),
            load_lock: tokio::sync::Mutex::default(),
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            metrics: shared.metrics.clone(),
            backend: shared.evaluators.backend,
            evaluator: OnceLock::new(),
            indexes: watch::Sender::default(),
            earlier_index: Mutex::new(earlier_index),
            release_time: Mutex::new(Instant::now()),
        }
    }

    pub(super) fn get_catalog(&self) -> &Catalog {
        self.identity.deployment.get_key_catalog(RequestKind::PageFetch)
    }

    pub(super) fn get_newest(&self) -> Option<SignedIndex> {
        self.indexes.borrow().last().map(|index| index.signed.clone())
    }

    pub(super) fn get_newest_record(&self) -> Option<IndexRecord> {
        self.get_newest().map(|signed| signed.record)
    }

    /// Returns the newest index whose record satisfies `predicate`.
    pub(super) fn find_index(&self, predicate: impl Fn(&IndexRecord) -> bool) -> Option<Arc<LoadedIndex>> {
        self.indexes.borrow().iter().rfind(|index| predicate(&index.signed.record)).cloned()
    }

    /// Like [`Self::find_index`], but the index may have an earlier geometry.
    pub(super) fn find_source(&self, predicate: impl Fn(&IndexRecord) -> bool) -> Option<Arc<LoadedIndex>> {
        self.find_index(&predicate)
            .or_else(|| self.earlier_index.lock().clone().filter(|index| predicate(&index.signed.record)))
    }

    /// Returns the index of `version`. It waits a little unless this worker has a later one.
    pub(super) async fn wait_for_index(&self, version: Version) -> Result<Arc<LoadedIndex>, Failure> {
        let has_reached =
            |indexes: &Vec<Arc<LoadedIndex>>| (indexes.last()?.signed.record.version >= version).then_some(());
        if timeout(LOAD_TIMEOUT, wait_for_value(&self.indexes, has_reached)).await.is_err() {
            return Err(Failure::new(ErrorCode::UnknownVersion, format!("a worker does not have index {version} yet")));
        }
        let index = self.find_index(|record| record.version == version);
        index.ok_or_else(|| Failure::new(ErrorCode::NotFound, format!("index {version} has been replaced")))
    }

    /// Loads the planes of `range` in the index `signed` and starts to answer from them, unless this worker has that index or a
    /// newer one. `read_chunk` takes a plane and the index of one of its chunks. Each step is a short job, so that no scan waits long behind it.
    pub(super) async fn load_index<F: Future<Output = Result<Payload>>>(
        &self,
        (signed, range): (SignedIndex, RangeId),
        (public_part, chunk_hashes): (Payload, Vec<Digest>),
        read_chunk: impl Fn(usize, usize) -> F,
    ) -> Result<()> {
        let _guard = self.load_lock.lock().await;
        let (version, start_time) = (signed.verify(&self.identity.deployment)?.version, Instant::now());
        self.release_other_ranges();
        if self.get_newest_record().is_some_and(|newest| !signed.record.supersedes(&newest)) {
            return Ok(());
        }
        self.release_replaced_index();
        let catalog = self.get_catalog().clone();
        let allocate = move || LoadedIndex::new((&catalog, range), signed, public_part, chunk_hashes);
        let mut index = self.compute.run(Priority::Fetch, allocate).await?;
        for chunk_index in index.list_chunks() {
            let bytes = read_chunk(index.get_plane(chunk_index), chunk_index).await?;
            index = self
                .compute
                .run(Priority::Fetch, move || index.write_chunk(chunk_index, &bytes).map(|()| index))
                .await?;
        }
        let index = Arc::new(self.compute.run(Priority::Index, move || index.hash_planes().map(|()| index)).await?);
        *self.release_time.lock() = Instant::now() + RELEASE_DELAY;
        self.update_indexes(|indexes| indexes.push(index));
        self.earlier_index.lock().take();
        self.release_other_ranges();
        tracing::info!(%version, elapsed_ms = start_time.elapsed().as_millis() as u64, "loaded an index");
        Ok(())
    }

    pub(super) async fn read_chunk(&self, index: Arc<LoadedIndex>, chunk_index: usize) -> Result<Payload, Failure> {
        let version = index.signed.record.version;
        let result = self.compute.run(Priority::Fetch, move || index.read_chunk(chunk_index)).await;
        result.map(Payload::from).map_err(|error| self.drop_damaged_index(version, &error))
    }

    /// Returns the answers of the planes of `index` to each of `keys`.
    pub(super) async fn scan_index(
        self: &Arc<Self>,
        index: Arc<LoadedIndex>,
        keys: Vec<FetchKey>,
    ) -> Result<Vec<Vec<u8>>, Failure> {
        self.metrics.record_batch("page_fetch", keys.len());
        let version = index.signed.record.version;
        let scan = move |store: &Self| {
            let evaluator =
                store.evaluator.get_or_init(|| FetchEvaluator::new(store.get_catalog().clone(), store.backend));
            index.answer_fetches(evaluator, &keys)
        };
        let result = self.compute.run_with(self, Priority::Fetch, scan).await;
        result.map_err(|error| self.drop_damaged_index(version, &error))
    }

    /// Tests the memory that no scan verifies, and frees a replaced index after its delay.
    pub(super) async fn audit_memory(self: &Arc<Self>) {
        if Instant::now() >= *self.release_time.lock() {
            self.release_replaced_index();
        }
        let audit = |store: &Self| {
            if store.evaluator.get().is_some_and(FetchEvaluator::repair_order) {
                tracing::error!("the scan order of the index was damaged in memory, and has been computed again");
            }
            let indexes = store.indexes.borrow().clone();
            for index in indexes {
                let LoadedIndex { signed, public_part, chunk_hashes, .. } = &*index;
                let hashes = (hash_bytes(public_part), IndexRecord::compute_pages_hash(chunk_hashes));
                if signed.verify(&store.identity.deployment).ok().map(|record| (record.public_hash, record.pages_hash))
                    != Some(hashes)
                {
                    store.drop_damaged_index(
                        signed.record.version,
                        &anyhow::anyhow!("its record or public part has changed"),
                    );
                }
            }
        };
        self.compute.run_with(self, Priority::Fetch, audit).await;
    }

    pub(super) fn release_replaced_index(&self) {
        self.update_indexes(|indexes| drop(indexes.drain(..indexes.len().saturating_sub(1))));
    }

    /// Frees the planes that this worker has loaded for an earlier range.
    pub(super) fn release_other_ranges(&self) {
        let range = self.view.get_range();
        self.update_indexes(|indexes| indexes.retain(|index| index.range == range));
    }

    pub(super) fn clear(&self) {
        self.update_indexes(Vec::clear);
        self.earlier_index.lock().take();
    }

    /// The index is then copied again like any missing one.
    fn drop_damaged_index(&self, version: Version, cause: &anyhow::Error) -> Failure {
        tracing::error!(%version, cause = format!("{cause:#}"), "an index is damaged in memory, and is loaded again");
        self.metrics.damaged_serving_shards.inc();
        self.update_indexes(|indexes| indexes.retain(|index| index.signed.record.version != version));
        Failure::new(ErrorCode::Unavailable, format!("index {version} is damaged in a worker's memory"))
    }

    fn update_indexes(&self, update: impl FnOnce(&mut Vec<Arc<LoadedIndex>>)) {
        self.indexes.send_modify(update);
        self.version_gauge.set(self.get_newest_record().map_or(-1, |record| record.version.0 as i64));
    }
}
