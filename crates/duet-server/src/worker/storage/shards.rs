//! Stores the versions of a shard on the same workers, so that they can be deltas against each other.

use std::sync::Arc;

use anyhow::Result;
use duet_control::{TIMING, WorkerId, WorkerInfo};
use duet_ledger::BlobId;
use duet_protocol::Payload;
use duet_transport::Side;

use super::delta::find_delta_base;
use super::{Storage, check_hash};
use crate::Failure;
use crate::api::{ReadDelta, StoreShard};

impl Storage {
    /// See [`RoundStatus::uses_deltas`](duet_control::RoundStatus::uses_deltas).
    pub(crate) fn uses_deltas(&self) -> bool {
        self.view.get_status().is_ok_and(|status| status.uses_deltas)
    }

    /// Returns the delta of `id` against `base` from this disk or from one of `holders`, without verification, if that is
    /// how the copy is stored.
    pub(crate) async fn load_delta(&self, id: BlobId, base: BlobId, holders: &[WorkerId]) -> Option<Payload> {
        if self.store.contains(&id) {
            return self.store.read_delta(id, base).await;
        }
        let holder = *self.order_holders(holders.to_vec()).first()?;
        let count_bytes = |delta: &Option<Payload>| delta.as_ref().map_or(0, |delta| delta.len());
        self.network.read_from_worker(holder, ReadDelta { id, base }, TIMING.max_hedge_delay, count_bytes).await.ok()?
    }

    pub(super) async fn handle_read_delta(
        self: Arc<Self>,
        ReadDelta { id, base }: ReadDelta,
    ) -> Result<Option<Payload>> {
        let store = self.store.clone();
        self.store.hang_detector.serve_read(async move { store.read_delta(id, base).await }).await
    }

    pub(super) async fn handle_store_shard(
        self: Arc<Self>,
        StoreShard { id, bytes }: StoreShard,
    ) -> Result<Result<bool, Failure>> {
        if find_delta_base(id, &bytes).is_some() {
            return Ok(self.store_delta(id, bytes).await);
        }
        Ok(self.store_compactly(id, check_hash(id, bytes)?).await.map(|()| true))
    }

    /// Stores this worker's copy of the shard `id`, as `delta` if it has the base.
    pub(super) async fn store_own_copy(&self, id: BlobId, bytes: Payload, delta: Payload) -> Result<(), Failure> {
        if self.store_delta(id, delta).await? { Ok(()) } else { self.store_compactly(id, bytes).await }
    }

    /// Stores the blob `id` on this disk, as a delta if it is a shard of which the disk has a similar version.
    pub(super) async fn store_compactly(&self, id: BlobId, bytes: Payload) -> Result<(), Failure> {
        if !self.uses_deltas() {
            return self.store_locally(id, bytes).await;
        }
        let (_guard, delta) = self.store.encode_against_nearest(id, bytes.clone()).await;
        self.write_copy(id, (bytes, delta), false).await
    }

    /// Sends `delta` to one of `candidates`, and then the whole `bytes` if that worker lacks the base. Returns the holder.
    pub(super) async fn send_delta(
        &self,
        id: BlobId,
        (bytes, delta): (&Payload, &Payload),
        mut candidates: Vec<WorkerInfo>,
    ) -> Result<WorkerId, Failure> {
        let request = StoreShard { id, bytes: delta.clone() };
        let (holder, is_stored) = self.send_blob(&candidates, delta.len(), request).await?;
        if is_stored {
            return Ok(holder);
        }
        candidates.sort_by_key(|candidate| candidate.get_id() != holder);
        Ok(self.send_blob(&candidates, bytes.len(), StoreShard { id, bytes: bytes.clone() }).await?.0)
    }

    /// Returns the worker that takes the next copy of the shard `id` in every version, if it is usable. This worker and
    /// `other_holders` have theirs.
    pub(super) fn find_usual_holder(&self, id: BlobId, other_holders: &[WorkerId]) -> Option<WorkerInfo> {
        let (BlobId::Shard { index, .. } | BlobId::ServingShard { index, .. }) = id else { return None };
        let directory = Some(self.view.get_directory(Side::Own)).filter(|_| self.uses_deltas())?;
        let holders = other_holders.iter().filter_map(|id| directory.get_member(*id)).map(|holder| &holder.info);
        let holders = Vec::from_iter(holders.chain([&self.identity.info]));
        let members = directory.rank_shard_holders(index).filter(|member| member.is_active() && member.has_space);
        let member = members
            .filter(|member| holders.iter().all(|holder| holder.address != member.info.address))
            .min_by_key(|member| holders.iter().any(|holder| holder.shares_zone(&member.info)))?;
        self.network.is_link_working(member.id).then(|| member.info.clone())
    }

    /// Returns false, and stores nothing, if this worker lacks an intact base of `delta`.
    async fn store_delta(&self, id: BlobId, delta: Payload) -> Result<bool, Failure> {
        self.check_space_for(&id)?;
        let Some(bytes) = self.store.expand_delta(id, delta.clone()).await else { return Ok(false) };
        self.write_copy(id, (bytes, Some(delta)), false).await.map(|()| true)
    }
}
