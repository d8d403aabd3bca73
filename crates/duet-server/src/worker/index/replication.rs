//! Copies the newest index from a neighbor's memory. The record verifies every byte, so a worker of either operator will do.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::{WorkerId, WorkerInfo};
use duet_protocol::{Digest, Payload, SignedIndex};
use duet_transport::{Router, Side};
use futures::future::join_all;

use super::store::IndexStore;
use crate::api::{GetIndex, ReadIndexChunk, ReadPublicIndex};
use crate::worker::network::Network;
use crate::worker::{Identity, Shared, route};

/// The neighbors that are asked at once. Each new holder passes an index on, so all workers have it after a few polls.
const POLLED_NEIGHBOR_COUNT: usize = 3;
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// Allows for a chunk at 2 Mbit/s.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct IndexReplicator {
    identity: Arc<Identity>,
    network: Arc<Network>,
    store: Arc<IndexStore>,
}

impl IndexReplicator {
    pub(super) fn new(shared: &Shared, store: Arc<IndexStore>) -> Self {
        Self { identity: shared.identity.clone(), network: shared.network.clone(), store }
    }

    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        route(self, |replicator, GetIndex {}| std::future::ready(Ok(replicator.store.get_newest())))
            .merge(route(self, Self::handle_read_public_index))
            .merge(route(self, Self::handle_read_chunk))
    }

    /// Copies an index that is newer than this worker's, if a neighbor has one. The other operator's link costs more, so its
    /// workers are asked only if `asks_peer`, or if this worker has no index. One with another `change_count` can have
    /// another geometry.
    pub(super) async fn copy_newer_index(&self, change_count: u64, asks_peer: bool) {
        let own_version = self.store.get_newest_record().map(|record| record.version);
        for side in [Side::Own].into_iter().chain((asks_peer || own_version.is_none()).then_some(Side::Peer)) {
            let newest =
                self.find_newest_index(side).await.filter(|(_, signed)| Some(signed.record.version) > own_version);
            let Some((holder, signed)) = newest.filter(|(_, signed)| signed.record.change_count == change_count) else {
                continue;
            };
            match self.copy_index(side, holder, signed).await {
                Ok(()) => return,
                Err(error) => tracing::warn!(error = format!("{error:#}"), "cannot copy an index"),
            }
        }
    }

    /// Returns the newest co-signed index that one of a few neighbors has, with that neighbor.
    pub(super) async fn find_newest_index(&self, side: Side) -> Option<(WorkerId, SignedIndex)> {
        let get_index = async |id: WorkerId| {
            let signed = self.network.call_worker(side, id, GetIndex {}, POLL_TIMEOUT).await.ok()??;
            signed.verify(&self.identity.deployment).is_ok().then_some((id, signed))
        };
        let calls: Vec<_> = self.list_polled_neighbors(side).into_iter().map(get_index).collect();
        join_all(calls).await.into_iter().flatten().rev().max_by_key(|(_, signed)| signed.record.version)
    }

    /// Returns the public part that has `hash` from a neighbor in this operator, unverified.
    pub(super) async fn read_public_part(&self, hash: Digest) -> Option<Payload> {
        for id in self.list_polled_neighbors(Side::Own) {
            if let Ok((bytes, _)) =
                self.network.call_worker(Side::Own, id, ReadPublicIndex { hash }, READ_TIMEOUT).await
            {
                return Some(bytes);
            }
        }
        None
    }

    fn list_polled_neighbors(&self, side: Side) -> Vec<WorkerId> {
        let neighbors = self.network.list_neighbors(side, |member| member.role.serves_fetches());
        neighbors.iter().take(POLLED_NEIGHBOR_COUNT).map(WorkerInfo::get_id).collect()
    }

    async fn copy_index(&self, side: Side, holder: WorkerId, signed: SignedIndex) -> Result<()> {
        let (version, hash) = (signed.record.version, signed.record.public_hash);
        let summary = self.network.call_worker(side, holder, ReadPublicIndex { hash }, READ_TIMEOUT).await?;
        let read_chunk = |chunk_index: usize| async move {
            let request = ReadIndexChunk { version, chunk_index: chunk_index as u32 };
            Ok(self.network.call_worker(side, holder, request, READ_TIMEOUT).await?)
        };
        self.store.load_index(signed, summary, read_chunk).await
    }

    async fn handle_read_public_index(
        self: Arc<Self>,
        ReadPublicIndex { hash }: ReadPublicIndex,
    ) -> Result<(Payload, Vec<Digest>)> {
        let index = self.store.find_index(|record| record.public_hash == hash);
        let index = index.with_context(|| format!("this worker has no index with public_hash={hash}"))?;
        Ok((index.public_part.clone(), index.chunk_hashes.clone()))
    }

    async fn handle_read_chunk(
        self: Arc<Self>,
        ReadIndexChunk { version, chunk_index }: ReadIndexChunk,
    ) -> Result<Payload> {
        let index = self.store.find_index(|record| record.version == version);
        let index = index.with_context(|| format!("this worker does not have index {version}"))?;
        let chunk_count = index.chunk_hashes.len();
        ensure!(
            (chunk_index as usize) < chunk_count,
            "chunk_index={chunk_index} is not below chunk_count={chunk_count}"
        );
        Ok(self.store.read_chunk(index, chunk_index as usize).await?)
    }
}
