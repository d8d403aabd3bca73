//! Logs which versions are evicted, and deletes each evicted blob once the other operator has confirmed that it has all its copies of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{EvictionTimer, WorkerShortage, WorkerState};
use duet_ledger::{BlobId, Command};
use duet_protocol::Version;

use super::term::PrimaryState;
use crate::api::FindReplicatedBlobs;

/// The time between two checks for full disks or a publication, either of which can evict more blobs.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time after which the other operator is asked again about the blobs that it has not confirmed.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A request of this size has about 50 KB.
const BLOBS_PER_MESSAGE: usize = 1024;

impl PrimaryState {
    pub(super) async fn run_eviction(&self) {
        let (mut last_end, mut retry_time) = (None, Duration::ZERO);
        let mut timer = EvictionTimer::new(self.get_time());
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Err(error) = self.update_eviction(&mut timer).await {
                tracing::warn!(error = format!("{error:#}"), "cannot log which versions are evicted");
            }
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

    async fn update_eviction(&self, timer: &mut EvictionTimer) -> Result<()> {
        let now = self.get_time();
        let may_be_full = {
            let scheduler = self.scheduler.lock();
            now >= scheduler.get_registration_deadline() && scheduler.are_disks_full()
        };
        if !self.coordinator.read_chain(|chain| timer.is_poll_due(now, chain, may_be_full)) || !self.is_synchronized() {
            return Ok(());
        }
        let workers = self.scheduler.lock().list_workers();
        if self.scheduler.lock().poll_full_disks() {
            timer.record_full_disks();
        }
        let shortage = WorkerShortage::find(&workers, self.coordinator.policy.copy_count);
        let are_disks_full = shortage == Some(WorkerShortage::DisksFull);
        let active_workers = workers.iter().filter(|worker| worker.state == WorkerState::Active);
        let is_out_of_space = active_workers.clone().any(|worker| worker.load.is_out_of_space);
        let worker_count = active_workers.count() as u32;
        let eviction = self
            .coordinator
            .read_chain(|chain| timer.poll_eviction(now, chain, are_disks_full, is_out_of_space, worker_count));
        let Some(eviction) = eviction else { return Ok(()) };
        if eviction.get_effective_end() > Version(0) {
            tracing::warn!(
                before_version = eviction.end.0,
                "disks are full: deleting versions that only the other operator retains, once it has all its copies"
            );
        }
        self.commit_command(Command::SetEviction(eviction)).await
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
