//! Loads this worker's range of each published version, and passes its shards on.
//!
//! The serving workers of a range form groups of about the square root of their number. One member of each group reads a given shard
//! from its holders and passes it to the others, so no worker serves or calls more than about two groups' worth of
//! workers. A version without serving shards is derived from the exact shards, which each worker reads from their holders.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::aggregation::RowWidths;
use duet_control::{Member, ModelLocations, RangeId, WorkerId};
use duet_dpf::{FetchEvaluator, ServingTable};
use duet_io::Backoff;
use duet_ledger::BlobId;
use duet_protocol::{Payload, Version};
use duet_transport::{Router, Side};
use futures::{StreamExt, stream};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, timeout};

use super::ServingTables;
use super::table::Table;
use crate::api::ReadServingShard;
use crate::monitor::WorkerMetrics;
use crate::worker::compute::{Compute, Priority};
use crate::worker::evaluators::Evaluators;
use crate::worker::events::EventQueue;
use crate::worker::network::Network;
use crate::worker::storage::{Storage, check_hash};
use crate::worker::view::{View, wait_for_value};
use crate::worker::{Identity, MemoryFaults, MemoryRegion, Shared, route};

/// The newest complete table, and either the one before it or the one that is being loaded.
const MAX_TABLES: usize = 2;
/// The number of shards in transit to one worker.
const LOAD_CONCURRENCY: usize = 12;
/// Up to this many workers form no groups, and each reads every shard from its holders.
const MAX_UNGROUPED_WORKERS: usize = 12;
/// After this long a shard is read from its holders instead of from the group.
pub(super) const RELAY_TIMEOUT: Duration = Duration::from_secs(4);
/// A table outlives its version or the serving role by this long, for the fetches that are already on their way.
const RELEASE_DELAY: Duration = Duration::from_secs(3);

/// Fills the [`ServingTables`], and keeps them intact.
pub(crate) struct TableLoader {
    pub(super) identity: Arc<Identity>,
    pub(super) compute: Arc<Compute>,
    pub(super) events: Arc<EventQueue>,
    pub(super) metrics: Arc<WorkerMetrics>,
    pub(super) tables: Arc<ServingTables>,
    evaluators: Arc<Evaluators>,
    /// Each table holds one until its last scan has ended.
    leases: Arc<Semaphore>,
    faults: Arc<MemoryFaults>,
    pub(super) view: Arc<View>,
    pub(super) network: Arc<Network>,
    pub(super) storage: Arc<Storage>,
    /// The table that is being loaded, or was loaded last.
    loading: watch::Sender<Option<Arc<Table>>>,
}

impl TableLoader {
    pub(crate) fn new(
        shared: &Shared,
        network: Arc<Network>,
        storage: Arc<Storage>,
        tables: Arc<ServingTables>,
    ) -> Self {
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            events: shared.events.clone(),
            metrics: shared.metrics.clone(),
            tables,
            evaluators: shared.evaluators.clone(),
            leases: Arc::new(Semaphore::new(MAX_TABLES)),
            faults: shared.faults.clone(),
            view: shared.view.clone(),
            network,
            storage,
            loading: watch::Sender::default(),
        }
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        route(self, Self::handle_read_serving_shard)
            .merge(route(self, Self::handle_read_delta))
            .merge(route(self, Self::handle_read_loaded_shard))
    }

    /// Keeps the tables current while this worker's role serves fetches, and frees their memory while it does not,
    /// or when its range changes.
    pub(crate) async fn run_loader(self: Arc<Self>) -> Result<()> {
        let wait_for_role =
            |serves: bool| wait_for_value(&self.view.role, move |role| (role.serves_fetches() == serves).then_some(()));
        let wait_for_release = async || loop {
            wait_for_role(false).await;
            if timeout(RELEASE_DELAY, wait_for_role(true)).await.is_err() {
                break;
            }
        };
        // Until a directory lists this worker, its range is the whole catalog, which may not fit its memory.
        wait_for_value(&self.view.directory, |directory| directory.get_member(self.identity.id).map(drop)).await;
        loop {
            wait_for_role(true).await;
            let range = self.view.get_range();
            let has_rows = !range.get_rows(self.identity.deployment.get_geometry()).is_empty();
            tokio::select! {
                biased;
                () = wait_for_value(&self.view.range, |current| (*current != range).then_some(())) => {}
                result = self.load_versions(range), if has_rows => return result,
                () = wait_for_release() => {}
            }
            self.loading.send_replace(None);
            self.tables.loaded.send_replace(Vec::new());
        }
    }

    /// Loads each newest published version, while the one before it is served.
    async fn load_versions(self: &Arc<Self>, range: RangeId) -> Result<()> {
        let create_evaluator = move |loader: &Self| {
            let deployment = &loader.identity.deployment;
            let rows = deployment.get_catalog().select_range(range.get_rows(deployment.get_geometry()))?;
            anyhow::Ok(Arc::new(FetchEvaluator::new(rows, loader.evaluators.backend)))
        };
        let evaluator = self.compute.run_with(self, Priority::Publication, create_evaluator).await?;
        loop {
            let locations = tokio::select! {
                biased;
                locations = self.wait_for_announcement(self.tables.get_loaded_version()) => locations,
                never = self.release_replaced_table() => match never {},
            };
            self.loading.send_replace(None);
            self.tables.release_old_tables();
            let table = self.allocate_table(locations, (range, evaluator.clone())).await?;
            self.loading.send_replace(Some(table.clone()));
            let (version, start_time) = (table.get_version(), Instant::now());
            let failure_signal = Notify::new();
            let wait_for_superseded_failure = async {
                self.wait_for_announcement(Some(version)).await;
                failure_signal.notified().await
            };
            tokio::select! {
                () = self.load_table(&table, &failure_signal) => {
                    tracing::info!(%version, elapsed_ms = start_time.elapsed().as_millis() as u64, "loaded a version");
                    self.tables.add_table(table.clone());
                    self.events.flush();
                }
                // Two publications later the shards may have been deleted.
                _ = self.wait_for_announcement(Some(Version(version.0 + 1))) => {}
                // The shard may be lost, and no further version is published before the later one is loaded.
                () = wait_for_superseded_failure => {}
            }
        }
    }

    /// Frees the older table once both operators serve the newer, if this worker's next accumulator needs its memory.
    async fn release_replaced_table(&self) -> Infallible {
        let loaded_version = self.tables.get_loaded_version();
        self.view.wait_for_status(|status| status.serving_version >= loaded_version).await;
        tokio::time::sleep(RELEASE_DELAY).await;
        wait_for_value(&self.view.role, |role| role.evaluates_uploads().then_some(())).await;
        self.tables.release_old_tables();
        std::future::pending().await
    }

    async fn allocate_table(
        self: &Arc<Self>,
        locations: Arc<ModelLocations>,
        (range, evaluator): (RangeId, Arc<FetchEvaluator>),
    ) -> Result<Arc<Table>> {
        let lease = self.leases.clone().acquire_owned().await?;
        let allocate = move |loader: &Self| {
            let (rows, parameters) = (evaluator.get_range(), loader.identity.deployment.get_parameters());
            let memory =
                ServingTable::allocate(rows.clone(), loader.evaluators.get_evaluator(range)?.get_memory_pool())
                    .with_context(|| format!("cannot allocate a serving table of {} rows", rows.row_count()))?;
            Ok(Arc::new(Table::new(parameters, locations, (range, evaluator), memory, lease)))
        };
        self.compute.run_with(self, Priority::Publication, allocate).await
    }

    /// Returns the latest published version once it is newer than `known_version`.
    async fn wait_for_announcement(&self, known_version: Option<Version>) -> Arc<ModelLocations> {
        let is_newer = |locations: &Arc<ModelLocations>| Some(locations.version.record.version) > known_version;
        wait_for_value(&self.tables.announced, |locations| locations.clone().filter(is_newer)).await
    }

    async fn handle_read_serving_shard(self: Arc<Self>, request: ReadServingShard) -> Result<Payload> {
        let ReadServingShard { version, shard_index } = request;
        let table = self.load_requested_shard(version, shard_index).await?;
        Ok(table.read_shard(table.get_shard(shard_index)?).await)
    }

    /// Returns the table of `version` once it has the shard that another worker asks for.
    pub(super) async fn load_requested_shard(&self, version: Version, shard_index: u32) -> Result<Arc<Table>> {
        self.tables.request_version(version);
        let select = |table: &Option<Arc<Table>>| table.clone().filter(|table| table.get_version() >= version);
        let table = wait_for_value(&self.loading, select).await;
        ensure!(table.get_version() == version, "this worker has moved on from version {version}");
        self.load_shard(&table, shard_index, None).await?;
        Ok(table)
    }

    /// Notifies `failure_signal` whenever the holders of a shard do not supply it.
    async fn load_table(&self, table: &Arc<Table>, failure_signal: &Notify) {
        let relays = self.list_group_members();
        let load_with_retry = async |index: u32| {
            let mut relay =
                relays.get(index as usize % relays.len().max(1)).copied().filter(|relay| *relay != self.identity.id);
            let mut backoff = create_backoff();
            while let Err(error) = self.load_shard(table, index, relay).await {
                tracing::warn!(index, error = format!("{error:#}"), "cannot load a shard");
                if relay.take().is_none() {
                    failure_signal.notify_waiters();
                    backoff.wait(Duration::ZERO).await;
                }
            }
        };
        // Each worker starts at another shard, so that they do not all call the same relay at once.
        let Range { start, end } = table.shard_indices;
        let first_index = start + (self.identity.id.0 % u64::from(end - start)) as u32;
        let loads: Vec<_> = (first_index..end).chain(start..first_index).map(load_with_retry).collect();
        stream::iter(loads).buffer_unordered(LOAD_CONCURRENCY).count().await;
        self.hash_table(table).await;
    }

    pub(super) async fn hash_table(&self, table: &Arc<Table>) {
        table.hash_rows(&self.compute, self.faults.draw_bit_index(MemoryRegion::ServingTable)).await;
    }

    /// Returns the active members of this worker's group.
    pub(super) fn list_group_members(&self) -> Vec<WorkerId> {
        let directory = self.view.get_directory(Side::Own);
        let members = directory.members.iter().filter(|member| member.range == self.view.get_range());
        let members = Vec::from_iter(members.filter(|member| member.role.serves_fetches()));
        if members.len() <= MAX_UNGROUPED_WORKERS {
            return Vec::new();
        }
        let mut groups = members.chunks((members.len() - 1).isqrt() + 1);
        let group = groups.find(|group| group.iter().any(|member| member.id == self.identity.id)).unwrap_or_default();
        group.iter().filter(|member| member.is_active()).map(|member| member.id).collect()
    }

    async fn load_shard(&self, table: &Arc<Table>, index: u32, relay: Option<WorkerId>) -> Result<()> {
        table.get_shard(index)?.widths.get_or_try_init(|| self.copy_shard(table, index, relay)).await.map(drop)
    }

    /// Reads a shard into `table`, whether or not it is there already, and returns its widths.
    pub(super) async fn copy_shard(
        &self,
        table: &Arc<Table>,
        index: u32,
        relay: Option<WorkerId>,
    ) -> Result<[RowWidths; 2]> {
        let bytes = match self.derive_shard(table, index, relay).await {
            Some(bytes) => bytes,
            None => self.read_source(table, index, relay).await?,
        };
        table.write_shard(&self.compute, index, bytes).await
    }

    /// Returns the verified source of a shard, from this worker's disk, from `relay` or else from its holders. If no primary
    /// has named the holders, a worker of the other operator is asked before them.
    async fn read_source(&self, table: &Table, index: u32, relay: Option<WorkerId>) -> Result<Payload> {
        let (id, holders) = (table.get_shard(index)?.source, table.locations.holders.get(index as usize));
        let read_from_memory = async |side, worker| {
            let request = ReadServingShard { version: table.get_version(), shard_index: index };
            check_hash(id, self.network.call_worker(side, worker, request, RELAY_TIMEOUT).await?)
        };
        let geometry = self.identity.deployment.get_geometry();
        let has_shard =
            |member: &Member| member.role.serves_fetches() && member.range.get_shards(geometry).contains(&index);
        if matches!(id, BlobId::ServingShard { .. }) && !self.storage.store.contains(&id) {
            if let Some(relay) = relay {
                return read_from_memory(Side::Own, relay).await;
            }
            if holders.is_none()
                && let Some(peer) = self.network.list_neighbors(Side::Peer, has_shard).first()
                && let Ok(bytes) = read_from_memory(Side::Peer, peer.get_id()).await
            {
                return Ok(bytes);
            }
        }
        self.storage.load_blob(id, holders.map_or(&[], Vec::as_slice)).await
    }
}

/// Returns the delays between the attempts to load one shard.
pub(super) fn create_backoff() -> Backoff {
    Backoff::new(Duration::from_millis(250), Duration::from_secs(1))
}
