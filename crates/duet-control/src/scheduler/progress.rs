//! What the scheduler shows to administrators and to monitoring.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::Chain;
use serde::Serialize;

use super::Scheduler;
use super::membership::Worker;
use crate::{Fault, RangeId, WorkerId, WorkerInfo, WorkerLoad, WorkerRole, WorkerState};

/// One worker, as an administrator sees it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize)]
pub struct WorkerStatus {
    /// The worker's addresses.
    #[serde(flatten)]
    pub info: WorkerInfo,
    /// Whether it gets work.
    #[serde(flatten)]
    pub state: WorkerState,
    /// Which work it gets.
    pub role: WorkerRole,
    /// The rows for which it does that work.
    pub range: RangeId,
    /// The fault for which it would be cordoned if its operator could publish without it.
    pub deferred_fault: Option<Fault>,
    /// The worker's last report.
    #[serde(flatten)]
    pub load: WorkerLoad,
    /// The uploads that are assigned to it and not yet evaluated.
    pub queued_upload_count: u32,
    /// Whether it is being drained.
    pub is_draining: bool,
    /// While it is being drained: its blobs and its release record that still lack copies on other workers.
    pub remaining_blob_count: u32,
    /// Whether it is being drained and can now be stopped at no cost.
    pub is_drained: bool,
}

/// The outstanding work of one operator.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Progress {
    /// The co-signed uploads that are not yet evaluated.
    pub backlog_upload_count: u64,
    /// The required blobs that lack copies.
    pub underreplicated_blob_count: u64,
    /// Those of them that have no intact copy on any of this operator's running workers, and are not merely new.
    pub unavailable_blob_count: u64,
    /// The stored shards of the next version.
    pub built_shard_count: u32,
    /// Whether the next version waits because no two workers, or not both operators, have computed the same result.
    pub has_disagreement: bool,
}

impl Scheduler {
    /// Returns the registered workers.
    pub fn list_workers(&self) -> Vec<WorkerStatus> {
        let get_status = |(&id, worker): (&WorkerId, &Worker)| {
            let count_needed_files =
                || self.storage.count_needed_blobs(id) + usize::from(self.is_release_needed(worker));
            let remaining_blob_count = if worker.is_draining { count_needed_files() as u32 } else { 0 };
            let is_idle = self.membership.directory.is_inactive(id);
            WorkerStatus {
                info: worker.info.clone(),
                state: worker.state,
                role: worker.role,
                range: worker.range,
                deferred_fault: worker.deferred_fault,
                load: worker.load,
                queued_upload_count: worker.queued_upload_count,
                is_draining: worker.is_draining,
                remaining_blob_count,
                is_drained: worker.is_draining
                    && is_idle
                    && self.is_scan_synchronized
                    && remaining_blob_count == 0
                    && self.storage.is_archive_verified(),
            }
        };
        self.membership.workers.iter().map(get_status).collect()
    }

    /// Returns the number that each registered worker drew at its start, and its address.
    pub fn list_incarnations(&self) -> impl Iterator<Item = (u64, String)> {
        self.membership.workers.values().map(|worker| (worker.incarnation, worker.info.address.clone()))
    }

    /// Returns the outstanding work.
    pub fn get_progress(&self, chain: &Chain) -> Progress {
        let deficit = self.storage.sum_deficits();
        Progress {
            backlog_upload_count: self.aggregation.evaluation.count_backlog(),
            underreplicated_blob_count: deficit.underreplicated_count as u64,
            unavailable_blob_count: deficit.unavailable_count as u64,
            built_shard_count: self.storage.list_shards(chain.get_next_version()).count() as u32,
            has_disagreement: self.aggregation.passes.has_disagreement() || self.aggregation.build.is_disputed(),
        }
    }
}
