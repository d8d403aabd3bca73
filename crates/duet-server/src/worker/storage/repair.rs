//! Makes a new copy of a blob on this worker: from an intact copy if either operator has one, and else from damaged ones.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use duet_control::{TIMING, WorkerId};
use duet_ledger::BlobId;
use duet_protocol::Payload;
use duet_transport::Side;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{SemaphorePermit, watch};

use super::Storage;
use super::chain_search::{list_intact_files, search_chain};
use super::delta::decode_verified_chain;
use crate::api::{ReadDamagedCopies, ReadDamagedCopy};
use crate::worker::compute::Priority;
use crate::worker::view::wait_for_value;

/// Bounds the time and the memory of a reconstruction.
const MAX_COPIES_PER_OPERATOR: usize = 5;
/// A reconstruction that has failed is repeated no sooner than this. Only a further copy can change its result.
const RECONSTRUCTION_RETRY_DELAY: Duration = Duration::from_secs(5);

/// A verified blob, and the permit that bounds its memory until it is stored.
type RestoredBlob<'a> = (Payload, SemaphorePermit<'a>);

/// The number of damaged copies that do not determine a file, and the end of the error message.
type Damage = (usize, String);

impl Storage {
    /// Copies the blob `id` to this worker's disk, where it replaces any damaged copy.
    pub(crate) async fn restore_blob(&self, id: BlobId) -> Result<()> {
        let mut cordoned_holders = BTreeSet::new();
        let own_error = match self.restore_from_operator(id, &mut cordoned_holders).await {
            Ok((bytes, _permit)) => return Ok(self.store_compactly(id, bytes).await?),
            Err(error) => error,
        };
        let peer_error = watch::Sender::new(None);
        let (bytes, _permit) = tokio::select! {
            biased;
            result = self.retry_intact_sources(id, &peer_error) => result?,
            result = self.restore_from_fallback(id, cordoned_holders, &peer_error) => {
                result.with_context(|| format!("{own_error:#}"))?
            }
        };
        Ok(self.store_compactly(id, bytes).await?)
    }

    /// Reads from this operator's nodes that are not cordoned, and adds the other holders to `cordoned_holders`.
    async fn restore_from_operator(
        &self,
        id: BlobId,
        cordoned_holders: &mut BTreeSet<WorkerId>,
    ) -> Result<RestoredBlob<'_>> {
        let permit = self.restores.acquire().await?;
        Ok((self.search_operator(id, &[], cordoned_holders).await?, permit))
    }

    /// Asks the other operator and this one in turn until one has the blob, and sends the former's errors to `peer_error`.
    /// Either can recover while [`Self::restore_from_fallback`] waits for hung disks.
    async fn retry_intact_sources(
        &self,
        id: BlobId,
        peer_error: &watch::Sender<Option<String>>,
    ) -> Result<RestoredBlob<'_>> {
        loop {
            let permit = self.peer_restores.acquire().await?;
            match self.read_from_peer(id).await {
                Ok(bytes) => return Ok((bytes, permit)),
                Err(error) => _ = peer_error.send_replace(Some(format!("{error:#}"))),
            }
            drop(permit);
            tokio::time::sleep(TIMING.repair_delay).await;
            if let Ok(blob) = self.restore_from_operator(id, &mut BTreeSet::new()).await {
                return Ok(blob);
            }
        }
    }

    /// Reads from `cordoned_holders`. If that fails, it waits until `peer_error` is set, and combines the damaged copies.
    async fn restore_from_fallback(
        &self,
        id: BlobId,
        cordoned_holders: BTreeSet<WorkerId>,
        peer_error: &watch::Sender<Option<String>>,
    ) -> Result<RestoredBlob<'_>> {
        if !cordoned_holders.is_empty() {
            let permit = self.fallback_restores.acquire().await?;
            if let Some(bytes) = self.read_from_cordoned(id, cordoned_holders).await {
                return Ok((bytes, permit));
            }
        }
        let error = wait_for_value(peer_error, Clone::clone).await;
        let permit = self.fallback_restores.acquire().await?;
        let (damaged_count, refusal) = match self.reconstruct_chain(id).await {
            Ok(bytes) => return Ok((bytes, permit)),
            Err(damage) => damage,
        };
        drop(permit);
        if damaged_count > 0 {
            tokio::time::sleep(RECONSTRUCTION_RETRY_DELAY).await;
        }
        bail!("from the other operator: {error}; {damaged_count} damaged copies do not determine it{refusal}")
    }

    /// Reconstructs `blob` from what its holders have of its file and of that file's bases.
    async fn reconstruct_chain(&self, blob: BlobId) -> Result<Payload, Damage> {
        let damage = Mutex::default();
        // A damaged file can hold anything that was on its disk, so it leaves its operator only if necessary.
        for asks_peer in [false, true] {
            if let Some(chain) = search_chain(blob, |id| self.read_intact_files(blob, id, asks_peer, &damage)).await {
                let bytes = self.compute.run(Priority::Evaluation, move || decode_verified_chain(chain)).await;
                let bytes = bytes.map_err(|error| (1, format!("; {error:#}")))?;
                tracing::warn!(?blob, "reconstructed a blob from damaged copies");
                return Ok(bytes.into());
            }
        }
        Err(damage.into_inner())
    }

    /// Returns the intact files of `id` that the copies on the holders of `blob` determine, and updates `damage`.
    async fn read_intact_files(
        &self,
        blob: BlobId,
        id: BlobId,
        asks_peer: bool,
        damage: &Mutex<Damage>,
    ) -> Vec<Payload> {
        let mut copies = self.collect_damaged_copies(blob, id).await;
        if asks_peer {
            match self.request_peer_copies(blob, id).await {
                Ok(peer_copies) => copies.extend(peer_copies),
                Err(error) => {
                    damage.lock().1 = format!("; the other operator sent none of its own: {error:#}");
                }
            }
        }
        if id == blob {
            damage.lock().0 = copies.len();
        }
        self.compute.run(Priority::Evaluation, move || list_intact_files(id, &copies)).await
    }

    pub(super) async fn handle_read_damaged_copy(
        self: Arc<Self>,
        ReadDamagedCopy { id }: ReadDamagedCopy,
    ) -> Result<Option<Payload>> {
        let store = self.store.clone();
        self.store.hang_detector.serve_read(async move { store.salvage(id).await }).await
    }

    pub(super) async fn handle_read_damaged_copies(
        self: Arc<Self>,
        ReadDamagedCopies { blob, id }: ReadDamagedCopies,
    ) -> Result<Vec<Payload>> {
        ensure!(self.identity.shares_damaged_copies, "this worker runs without --share-damaged-copies");
        Ok(self.collect_damaged_copies(blob, id).await)
    }

    /// Returns what is left of the file `id` on this operator's holders of `blob`. A cordoned worker's counts, because a bad
    /// disk causes both.
    async fn collect_damaged_copies(&self, blob: BlobId, id: BlobId) -> Vec<Payload> {
        let holders = self.locate_blob(blob).await.unwrap_or_default();
        let calls = (holders.into_iter().take(MAX_COPIES_PER_OPERATOR)).map(|holder| {
            self.network.call_cordoned_worker(Side::Own, holder, ReadDamagedCopy { id }, TIMING.attempt_timeout)
        });
        join_all(calls).await.into_iter().flatten().flatten().collect()
    }

    async fn request_peer_copies(&self, blob: BlobId, id: BlobId) -> Result<Vec<Payload>> {
        let peer = self.choose_peer().context("it has no available worker")?;
        let mut copies = self
            .network
            .call_worker(Side::Peer, peer, ReadDamagedCopies { blob, id }, 2 * TIMING.attempt_timeout)
            .await?;
        copies.truncate(MAX_COPIES_PER_OPERATOR);
        Ok(copies)
    }
}
