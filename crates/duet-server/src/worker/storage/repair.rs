//! Makes a new copy of a blob on this worker: from an intact copy if either operator has one, and else from damaged ones.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use duet_control::TIMING;
use duet_ledger::BlobId;
use duet_protocol::Payload;
use duet_transport::Side;
use futures::future::join_all;

use super::Storage;
use super::reconstruction::reconstruct_blob;
use crate::api::ReadDamagedCopies;
use crate::worker::compute::Priority;

/// Bounds the time and the memory of a reconstruction.
const MAX_COPIES_PER_OPERATOR: usize = 5;
/// A reconstruction that has failed is repeated no sooner than this. Only a further copy can change its result.
const RECONSTRUCTION_RETRY_DELAY: Duration = Duration::from_secs(5);

impl Storage {
    /// Copies the blob `id` to this worker's disk, where it replaces any damaged copy.
    pub(crate) async fn restore_blob(&self, id: BlobId) -> Result<()> {
        let permit = self.restores.acquire().await?;
        let bytes = match self.load_blob(id, &[]).await {
            Ok(bytes) => bytes,
            Err(error) => {
                let mut copies = self.collect_damaged_copies(id).await;
                // A damaged file can hold anything that was on its disk, so it leaves its operator only if necessary.
                let mut bytes = self.combine_copies(id, &copies).await;
                if bytes.is_none() {
                    copies.extend(self.request_peer_copies(id).await);
                    bytes = self.combine_copies(id, &copies).await;
                }
                let damaged_count = copies.len();
                if bytes.is_none() && damaged_count > 0 {
                    drop((permit, copies));
                    tokio::time::sleep(RECONSTRUCTION_RETRY_DELAY).await;
                }
                bytes.with_context(|| format!("{error:#}; {damaged_count} damaged copies do not determine it"))?
            }
        };
        Ok(self.store_locally(id, bytes).await?)
    }

    pub(super) async fn handle_read_damaged_copies(
        self: Arc<Self>,
        ReadDamagedCopies { id, searches_operator }: ReadDamagedCopies,
    ) -> Result<Vec<Payload>> {
        Ok(match searches_operator {
            true => self.collect_damaged_copies(id).await,
            false => self.store.salvage(id).await.into_iter().collect(),
        })
    }

    /// Returns what is left of this operator's copies. A cordoned worker's counts, because a bad disk causes both.
    async fn collect_damaged_copies(&self, id: BlobId) -> Vec<Payload> {
        let holders = self.locate_blob(id).await.unwrap_or_default();
        let request = ReadDamagedCopies { id, searches_operator: false };
        let calls = (holders.into_iter().take(MAX_COPIES_PER_OPERATOR)).map(|holder| {
            self.network.call_cordoned_worker(Side::Own, holder, request.clone(), TIMING.attempt_timeout)
        });
        join_all(calls).await.into_iter().flatten().flatten().collect()
    }

    async fn request_peer_copies(&self, id: BlobId) -> Vec<Payload> {
        let Some(peer) = self.choose_peer() else { return Vec::new() };
        let request = ReadDamagedCopies { id, searches_operator: true };
        let copies = self.network.call_worker(Side::Peer, peer, request, 2 * TIMING.attempt_timeout).await;
        copies.into_iter().flatten().take(MAX_COPIES_PER_OPERATOR).collect()
    }

    async fn combine_copies(&self, id: BlobId, copies: &[Payload]) -> Option<Payload> {
        let (copy_count, copies) = (copies.len(), copies.to_vec());
        let combine = move || reconstruct_blob(id.get_hash(), &copies.iter().map(|copy| &copy[..]).collect::<Vec<_>>());
        let bytes = self.compute.run(Priority::Evaluation, combine).await?;
        tracing::warn!(?id, copy_count, "reconstructed a blob from damaged copies");
        Some(bytes.into())
    }
}
