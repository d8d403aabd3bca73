//! Deletes each evicted blob once the other operator has confirmed that it has all its copies of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_ledger::BlobId;

use super::term::PrimaryState;
use crate::api::FindReplicatedBlobs;

/// The time between two checks for an eviction or a publication, either of which can evict more blobs.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time after which the other operator is asked again about the blobs that it has not confirmed.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A request of this size has about 50 KB.
const BLOBS_PER_MESSAGE: usize = 1024;

impl PrimaryState {
    pub(super) async fn run_eviction(&self) {
        let (mut last_end, mut retry_time) = (None, Duration::ZERO);
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let end = Some(self.coordinator.read_chain(|chain| chain.get_eviction_end()));
            if end == last_end && self.get_time() < retry_time {
                continue;
            }
            let blobs = self.find_deletable_blobs().await.unwrap_or_else(|error| {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot tell whether the other operator stores the evicted files"
                );
                BTreeSet::new()
            });
            self.scheduler.lock().confirm_evictions(blobs);
            (last_end, retry_time) = (end, self.get_time() + RETRY_INTERVAL);
        }
    }

    pub(super) async fn handle_find_replicated_blobs(
        self: Arc<Self>,
        FindReplicatedBlobs { blobs }: FindReplicatedBlobs,
    ) -> Result<Vec<BlobId>> {
        let scheduler = self.scheduler.lock();
        Ok(self.coordinator.read_chain(|chain| scheduler.find_replicated_blobs(chain, blobs)))
    }

    async fn find_deletable_blobs(&self) -> Result<BTreeSet<BlobId>> {
        let evicted = {
            let scheduler = self.scheduler.lock();
            self.coordinator.read_chain(|chain| scheduler.list_evicted_blobs(chain))
        };
        let mut deletable = BTreeSet::new();
        for blobs in evicted.chunks(BLOBS_PER_MESSAGE).map(<[BlobId]>::to_vec) {
            deletable.extend(self.coordinator.peer.call(FindReplicatedBlobs { blobs }, CALL_TIMEOUT).await?);
        }
        Ok(deletable)
    }
}
