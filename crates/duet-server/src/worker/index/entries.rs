//! Gathers the entries of all rows for a build. One serving worker of each range copies its rows and encodes them.
//!
//! A build can outlast many rounds, and a serving table that it held would keep later ones from loading.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::{ModelLocations, RangeId, WorkerId, WorkerRole};
use duet_dpf::ServingRow;
use duet_model::{Entry, Gram, GramSums, Index};
use duet_protocol::http::ErrorCode;
use duet_protocol::{Payload, Version};
use duet_transport::{Router, Side};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::store::IndexStore;
use crate::Failure;
use crate::api::{CopyIndexRows, EncodeIndexRows, SumIndexRows};
use crate::worker::compute::{Compute, Priority};
use crate::worker::fetch::{RowCopy, ServingTables};
use crate::worker::network::Network;
use crate::worker::{Identity, Shared, route};

/// Allows for one job at the lowest priority on a busy worker. A copy that is unused for as long is freed.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct EntrySource {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    network: Arc<Network>,
    tables: Arc<ServingTables>,
    store: Arc<IndexStore>,
    /// The rows that a builder has asked this worker for.
    copy: Mutex<Option<HeldRows>>,
}

struct HeldRows {
    version: Version,
    /// Each part with its first row. One is freed when a later one is encoded.
    parts: Vec<Option<(u32, Arc<Vec<ServingRow>>)>>,
    access_time: Instant,
}

/// A version whose rows some workers have copied.
pub(super) struct CopiedVersion {
    pub(super) locations: Arc<ModelLocations>,
    /// In the order of their rows.
    holders: Vec<Holder>,
}

struct Holder {
    range: RangeId,
    /// `None` stands for this worker.
    worker: Option<WorkerId>,
    part_count: u32,
}

impl EntrySource {
    pub(super) fn new(shared: &Shared, tables: Arc<ServingTables>, store: Arc<IndexStore>) -> Self {
        let (identity, compute, network) = (shared.identity.clone(), shared.compute.clone(), shared.network.clone());
        Self { identity, compute, network, tables, store, copy: Mutex::default() }
    }

    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        route(self, Self::handle_copy_rows)
            .merge(route(self, Self::handle_sum_rows))
            .merge(route(self, Self::handle_encode_rows))
    }

    pub(super) fn release_unused_rows(&self) {
        self.copy.lock().take_if(|copy| copy.access_time.elapsed() >= STEP_TIMEOUT);
    }

    /// Has the rows of `version` copied: here, and on one worker of each other range.
    pub(super) async fn copy_version(&self, version: Version) -> Result<CopiedVersion> {
        let (locations, own_range, own_count) = self.copy_own_rows(version).await?;
        let copy_range = async |range: RangeId| {
            if range == own_range {
                return Ok::<_, Failure>(Holder { range, worker: None, part_count: own_count });
            }
            let servers = self.network.list_range_neighbors(range, WorkerRole::serves_fetches);
            let (id, part_count) =
                self.network.call_hedged(Side::Own, &servers, CopyIndexRows { version, range }).await?;
            Ok(Holder { range, worker: Some(id), part_count })
        };
        let ranges = RangeId::list_nonempty(own_range.count, self.identity.deployment.get_geometry());
        Ok(CopiedVersion { locations, holders: try_join_all(Vec::from_iter(ranges.map(copy_range))).await? })
    }

    /// Returns the version's Gram matrix, and the entry of each of its rows.
    pub(super) async fn gather_entries(self: &Arc<Self>, copy: &CopiedVersion) -> Result<(Arc<Gram>, Vec<Entry>)> {
        let version = copy.locations.version.record.version;
        let gram = match copy.locations.manifest.gram.clone() {
            Some(gram) => gram,
            None => {
                let sums = Vec::from_iter(copy.holders.iter().map(|holder| self.sum_range(version, holder)));
                try_join_all(sums).await?.iter().fold(GramSums::default(), GramSums::add_sums).compute_gram().into()
            }
        };
        let geometry = self.identity.deployment.get_geometry();
        let mut entries = Index::allocate_entries(geometry.row_count);
        let mut remaining = &mut entries[..];
        let read_range = |holder: &Holder| {
            let entries = remaining.split_off_mut(..holder.range.get_rows(geometry).len());
            self.read_entries(
                version,
                &gram,
                (holder.worker, holder.part_count),
                entries.expect("the ranges are disjoint"),
            )
        };
        try_join_all(Vec::from_iter(copy.holders.iter().map(read_range))).await?;
        self.copy.lock().take_if(|held| held.version == version);
        Ok((gram, entries))
    }

    async fn sum_range(self: &Arc<Self>, version: Version, holder: &Holder) -> Result<GramSums> {
        let mut sums = GramSums::default();
        for part_index in 0..holder.part_count {
            let call = SumIndexRows { version, part_index };
            sums = sums.add_sums(&match holder.worker {
                Some(id) => self.network.call_worker(Side::Own, id, call, STEP_TIMEOUT).await?,
                None => self.clone().handle_sum_rows(call).await?,
            });
        }
        Ok(sums)
    }

    async fn read_entries(
        self: &Arc<Self>,
        version: Version,
        gram: &Arc<Gram>,
        (worker, part_count): (Option<WorkerId>, u32),
        entries: &mut [Entry],
    ) -> Result<()> {
        let mut remaining: &mut [u8] = bytemuck::cast_slice_mut(entries);
        for part_index in 0..part_count {
            let call = EncodeIndexRows { version, part_index, gram: gram.clone() };
            let bytes = match worker {
                Some(id) => self.network.call_worker(Side::Own, id, call, STEP_TIMEOUT).await?,
                None => self.clone().handle_encode_rows(call).await?,
            };
            let part =
                remaining.split_off_mut(..bytes.len()).context("a worker has sent more entries than its range has")?;
            part.copy_from_slice(&bytes);
        }
        ensure!(remaining.is_empty(), "the entries of a range lack {} bytes", remaining.len());
        Ok(())
    }

    /// Returns the version, this worker's range and the number of parts.
    async fn copy_own_rows(&self, version: Version) -> Result<(Arc<ModelLocations>, RangeId, u32), Failure> {
        self.store.release_replaced_index();
        self.copy.lock().take();
        let RowCopy { locations, range, parts } = self.tables.copy_version(&self.compute, version).await?;
        let parts = Vec::from_iter(parts.into_iter().map(|(first_row, rows)| Some((first_row, Arc::new(rows)))));
        let part_count = parts.len() as u32;
        *self.copy.lock() = Some(HeldRows { version, parts, access_time: Instant::now() });
        Ok((locations, range, part_count))
    }

    async fn handle_copy_rows(self: Arc<Self>, call: CopyIndexRows) -> Result<Result<u32, Failure>> {
        Ok(self.copy_own_rows(call.version).await.and_then(|(_, range, part_count)| {
            let failure = || Failure::new(ErrorCode::Unavailable, "a worker's range of rows has changed");
            (range == call.range).then_some(part_count).ok_or_else(failure)
        }))
    }

    async fn handle_sum_rows(self: Arc<Self>, SumIndexRows { version, part_index }: SumIndexRows) -> Result<GramSums> {
        let (_, rows) = self.get_part(version, part_index as usize, 0)?;
        let sum = move |source: &Self| {
            GramSums::from_rows(
                &source.identity.deployment.get_parameters().learning,
                rows.iter().map(ServingRow::decode),
            )
        };
        Ok(self.compute.run_with(&self, Priority::Index, sum).await)
    }

    async fn handle_encode_rows(self: Arc<Self>, call: EncodeIndexRows) -> Result<Payload> {
        let EncodeIndexRows { version, part_index, gram } = call;
        let (first_row, rows) = self.get_part(version, part_index as usize, part_index as usize)?;
        let encode = move |source: &Self| {
            let settings = &source.identity.deployment.get_parameters().learning;
            let entries = Index::encode_rows(settings, &gram, (first_row..).zip(rows.iter().map(ServingRow::decode)));
            bytemuck::cast_slice::<_, u8>(&entries).to_vec().into()
        };
        Ok(self.compute.run_with(&self, Priority::Index, encode).await)
    }

    /// Returns the part `part_index` of the copy of `version`, and frees its first `freed_count` parts.
    fn get_part(&self, version: Version, part_index: usize, freed_count: usize) -> Result<(u32, Arc<Vec<ServingRow>>)> {
        let mut copy = self.copy.lock();
        let part = copy.as_mut().filter(|copy| copy.version == version).and_then(|copy| {
            copy.access_time = Instant::now();
            copy.parts.get_mut(..freed_count)?.fill(None);
            copy.parts.get(part_index)?.clone()
        });
        part.with_context(|| format!("this worker has no copy of part {part_index} of version {version}"))
    }
}
