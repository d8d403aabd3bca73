//! Copies this worker's planes of the newest index from its neighbors' memory.
//! The record verifies every byte, so a worker of either operator will do.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::{Member, RangeId, WorkerId, WorkerInfo};
use duet_protocol::{Digest, IndexRecord, Payload, SignedIndex, Version};
use duet_transport::{Router, Side};
use futures::future::join_all;

use super::store::{Build, IndexStore};
use crate::api::{GetIndex, GetIndexSource, LoadIndex, ReadIndexChunk, ReadPublicIndex};
use crate::worker::compute::{Compute, Priority};
use crate::worker::network::Network;
use crate::worker::view::View;
use crate::worker::{Identity, Shared, route};

/// The neighbors that are asked at once. Each new holder passes an index on, so all workers have it after a few polls.
const POLLED_NEIGHBOR_COUNT: usize = 3;
pub(super) const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// Allows for a chunk at 2 Mbit/s.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Allows for the planes of a range, which all other ranges are copying from the same builder.
const LOAD_TIMEOUT: Duration = Duration::from_secs(120);

/// A worker, and the planes that it has.
type Holder = (WorkerId, Range<usize>);

pub(super) struct IndexReplicator {
    compute: Arc<Compute>,
    view: Arc<View>,
    identity: Arc<Identity>,
    network: Arc<Network>,
    store: Arc<IndexStore>,
}

impl IndexReplicator {
    pub(super) fn new(shared: &Shared, store: Arc<IndexStore>) -> Self {
        Self {
            compute: shared.compute.clone(),
            view: shared.view.clone(),
            identity: shared.identity.clone(),
            network: shared.network.clone(),
            store,
        }
    }

    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        route(self, Self::handle_get_index)
            .merge(route(self, Self::handle_get_source))
            .merge(route(self, Self::handle_load_index))
            .merge(route(self, Self::handle_read_public_index))
            .merge(route(self, Self::handle_read_chunk))
    }

    /// Copies an index that is newer than this worker's, if a neighbor has one. The other operator's link costs more, so its
    /// workers are asked only if `asks_peer`, or if this worker has no index. One with another `change_count` can have
    /// another geometry.
    pub(super) async fn copy_newer_index(&self, change_count: u64, asks_peer: bool) {
        let own_record = self.store.get_newest_record();
        let range = self.view.get_range();
        for side in [Side::Own].into_iter().chain((asks_peer || own_record.is_none()).then_some(Side::Peer)) {
            let Some((holders, signed)) = self.find_holders(side, range).await else { continue };
            let is_newer = own_record.as_ref().is_none_or(|own| signed.record.supersedes(own));
            if !is_newer || signed.record.change_count != change_count {
                continue;
            }
            match self.copy_index(side, &holders, (signed, range)).await {
                Ok(()) => return,
                Err(error) => tracing::warn!(error = format!("{error:#}"), "cannot copy an index"),
            }
        }
    }

    /// Loads this worker's planes of `build`, and has one worker of each other range copy its own.
    pub(super) async fn distribute_build(&self, signed: SignedIndex, build: Arc<Build>) -> Result<()> {
        *self.store.build.lock() = Arc::downgrade(&build);
        let own_range = self.view.get_range();
        let load_range = async |range: RangeId| {
            for id in self.list_polled_neighbors(Side::Own, Some(range)) {
                let call = LoadIndex { signed: signed.clone(), builder: self.identity.id };
                let Err(error) = self.network.call_worker(Side::Own, id, call, LOAD_TIMEOUT).await else { return };
                tracing::warn!(%range, %error, "a worker has not copied its planes of an index");
            }
        };
        let loads =
            Vec::from_iter(RangeId::list_all(own_range.count).filter(|range| *range != own_range).map(load_range));
        // Phones learn of an index from any worker that has it, and then need all its planes.
        join_all(loads).await;
        let summary = (build.public_part.clone(), build.chunk_hashes.clone());
        let read_chunk = |_, chunk_index| self.extract_chunk(build.clone(), chunk_index);
        self.store.load_index((signed, own_range), summary, read_chunk).await
    }

    /// Returns whether some plane of the index of `version` is on no polled worker of either operator.
    pub(super) async fn is_plane_lost(&self, version: Version) -> bool {
        let own_range = self.view.get_range();
        for range in RangeId::list_all(own_range.count).filter(|range| *range != own_range) {
            let has_planes = async |side| {
                self.find_holders(side, range).await.is_some_and(|(_, signed)| signed.record.version >= version)
            };
            if !range.get_planes().is_empty() && !has_planes(Side::Own).await && !has_planes(Side::Peer).await {
                return true;
            }
        }
        false
    }

    /// Returns the newest co-signed index that one of a few neighbors has, with that neighbor. Only those count that have
    /// `range`, if there is one.
    pub(super) async fn find_newest_index(
        &self,
        side: Side,
        range: Option<RangeId>,
    ) -> Option<(WorkerId, SignedIndex)> {
        let get_index = async |id: WorkerId| {
            let signed = self.network.call_worker(side, id, GetIndex { range }, POLL_TIMEOUT).await.ok()??;
            signed.verify(&self.identity.deployment).is_ok().then_some((id, signed))
        };
        let calls: Vec<_> = self.list_polled_neighbors(side, range).into_iter().map(get_index).collect();
        join_all(calls).await.into_iter().flatten().rev().max_by_key(|(_, signed)| signed.record.version)
    }

    /// Returns an index, and the workers of the operator `side` that together have its planes of `range`.
    async fn find_holders(&self, side: Side, range: RangeId) -> Option<(Vec<Holder>, SignedIndex)> {
        let planes = range.get_planes();
        let overlaps = |other: &RangeId| other.get_planes().any(|plane| planes.contains(&plane));
        // A range without planes needs only the public part, which every range has.
        let ranges = match planes.is_empty() {
            true => vec![None],
            false => self.view.get_directory(side).list_ranges().filter(overlaps).map(Some).collect(),
        };
        let results = join_all(Vec::from_iter(ranges.iter().map(|range| self.find_newest_index(side, *range)))).await;
        let (ids, indexes): (Vec<_>, Vec<_>) = results.into_iter().collect::<Option<_>>()?;
        let signed = indexes.first().filter(|first| indexes.iter().all(|signed| signed.record == first.record))?;
        let planes = ranges.iter().map(|range| range.unwrap_or_default().get_planes());
        Some((ids.into_iter().zip(planes).collect(), signed.clone()))
    }

    /// Returns the public part that has `hash` from a neighbor in this operator, unverified.
    pub(super) async fn read_public_part(&self, hash: Digest) -> Option<Payload> {
        for id in self.list_polled_neighbors(Side::Own, None) {
            if let Ok((bytes, _)) =
                self.network.call_worker(Side::Own, id, ReadPublicIndex { hash }, READ_TIMEOUT).await
            {
                return Some(bytes);
            }
        }
        None
    }

    pub(super) fn list_polled_neighbors(&self, side: Side, range: Option<RangeId>) -> Vec<WorkerId> {
        let has_range = |member: &Member| range.is_none_or(|range| member.range == range);
        let neighbors = self.network.list_neighbors(side, |member| member.role.serves_fetches() && has_range(member));
        neighbors.iter().take(POLLED_NEIGHBOR_COUNT).map(WorkerInfo::get_id).collect()
    }

    async fn copy_index(&self, side: Side, holders: &[Holder], (signed, range): (SignedIndex, RangeId)) -> Result<()> {
        let (version, hash) = (signed.record.version, signed.record.public_hash);
        let summary = self.network.call_worker(side, holders[0].0, ReadPublicIndex { hash }, READ_TIMEOUT).await?;
        let read_chunk = |plane: usize, chunk_index: usize| async move {
            let (holder, _) =
                holders.iter().find(|(_, planes)| planes.contains(&plane)).context("a plane has no holder")?;
            let request = ReadIndexChunk { version, chunk_index: chunk_index as u32 };
            Ok(self.network.call_worker(side, *holder, request, READ_TIMEOUT).await?)
        };
        self.store.load_index((signed, range), summary, read_chunk).await
    }

    async fn extract_chunk(&self, build: Arc<Build>, chunk_index: usize) -> Result<Payload> {
        let bytes =
            self.compute.run(Priority::Fetch, move || IndexRecord::extract_chunk(&build.pages, chunk_index)).await;
        Ok(bytes.with_context(|| format!("an index has no chunk {chunk_index}"))?.into())
    }

    async fn handle_get_index(self: Arc<Self>, GetIndex { range }: GetIndex) -> Result<Option<SignedIndex>> {
        let newest = self.store.find_index(|_| true).filter(|index| range.is_none_or(|range| index.range == range));
        Ok(newest.map(|index| index.signed.clone()))
    }

    async fn handle_get_source(self: Arc<Self>, _: GetIndexSource) -> Result<Option<(SignedIndex, RangeId)>> {
        Ok(self.store.find_source(|_| true).map(|index| (index.signed.clone(), index.range)))
    }

    async fn handle_load_index(self: Arc<Self>, LoadIndex { signed, builder }: LoadIndex) -> Result<()> {
        self.copy_index(Side::Own, &[(builder, RangeId::WHOLE.get_planes())], (signed, self.view.get_range())).await
    }

    async fn handle_read_public_index(
        self: Arc<Self>,
        ReadPublicIndex { hash }: ReadPublicIndex,
    ) -> Result<(Payload, Vec<Digest>)> {
        if let Some(build) = self.store.build.lock().upgrade().filter(|build| build.record.public_hash == hash) {
            return Ok((build.public_part.clone(), build.chunk_hashes.clone()));
        }
        let index = self.store.find_source(|record| record.public_hash == hash);
        let index = index.with_context(|| format!("this worker has no index with public_hash={hash}"))?;
        Ok((index.public_part.clone(), index.chunk_hashes.clone()))
    }

    async fn handle_read_chunk(
        self: Arc<Self>,
        ReadIndexChunk { version, chunk_index }: ReadIndexChunk,
    ) -> Result<Payload> {
        let (chunk_index, build) = (chunk_index as usize, self.store.build.lock().upgrade());
        if let Some(build) = build.filter(|build| build.record.version == version) {
            return self.extract_chunk(build, chunk_index).await;
        }
        let index = self.store.find_source(|record| record.version == version);
        let index = index.with_context(|| format!("this worker does not have index {version}"))?;
        let chunks = index.list_chunks();
        ensure!(
            chunks.contains(&chunk_index),
            "chunk_index={chunk_index} is not among this worker's chunks {chunks:?}"
        );
        Ok(self.store.read_chunk(index, chunk_index).await?)
    }
}
