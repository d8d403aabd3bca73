//! The order in which blobs are repaired, and the limits on the repairs in progress.
//!
//! Urgent and other repairs have separate slots on each worker, and builds use neither. Within each class, first attempts
//! precede retries, and the retry that has waited longest is next. So blobs that exist nowhere delay no others for long.
//! An urgent repair whose workers have missed their leases also starts on another worker.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_ledger::BlobId;
use duet_protocol::Version;

use super::leases::{Work, count_late_workers};
use super::membership::Membership;
use super::placement::{Defect, Placement};
use super::storage::Storage;
use crate::{TIMING, Task, WorkerId, may_use_reserve};

/// The repairs of one class on one worker. It spreads the repair of a lost disk over all workers.
const MAX_TASKS_PER_WORKER: usize = 32;
/// Replaces that limit for the repairs that are not urgent, while an urgent one waits for a slot.
const MAX_YIELDING_TASKS_PER_WORKER: usize = 4;
/// A scan leaves a class after this many of its repairs have found no free slot, which bounds the scan's time.
const MAX_BLOCKED_COUNT: usize = 256;
/// The number of workers that a repair remembers as having failed it.
const MAX_FAILED_WORKER_COUNT: usize = 8;

/// The state of one blob's repair, for as long as the blob has the same defect.
pub(super) struct Repair {
    pub(super) defect: Defect,
    /// Whether a round or a fetch needs the blob, and it lacks copies.
    pub(super) is_urgent: bool,
    /// The earliest time of the next attempt.
    pub(super) due_time: Duration,
    attempt_time: Option<Duration>,
    pub(super) attempt_count: u32,
    /// The workers of the latest attempts, oldest first.
    failed_workers: Vec<WorkerId>,
}

impl Repair {
    pub(super) fn new(defect: Defect, due_time: Duration) -> Self {
        Self { defect, is_urgent: false, due_time, attempt_time: None, attempt_count: 0, failed_workers: Vec::new() }
    }

    pub(super) fn was_attempted(&self) -> bool {
        self.attempt_time.is_some()
    }

    fn record_attempt(&mut self, now: Duration, retry_delay: Duration, workers: &[WorkerId]) {
        (self.attempt_time, self.due_time) = (Some(now), now + retry_delay);
        self.attempt_count = self.attempt_count.saturating_add(1);
        self.failed_workers.retain(|worker| !workers.contains(worker));
        self.failed_workers.extend(workers);
        self.failed_workers.drain(..self.failed_workers.len().saturating_sub(MAX_FAILED_WORKER_COUNT));
    }
}

/// Assigns the due repairs of one scan to workers.
pub(super) struct RepairPlanner<'a> {
    pub(super) storage: &'a Storage,
    pub(super) membership: &'a Membership,
    pub(super) placement: &'a Placement<'a>,
    pub(super) next_version: Version,
    pub(super) retry_delay: Duration,
    /// See [`Policy::uses_deltas`](duet_ledger::Policy::uses_deltas).
    pub(super) uses_deltas: bool,
}

impl RepairPlanner<'_> {
    /// Returns the tasks to start. Of `repairs` that are otherwise equal, the earlier goes first.
    pub(super) fn plan_tasks(&self, now: Duration, repairs: &mut [(BlobId, Repair)]) -> Vec<(WorkerId, Task)> {
        let urgent: BTreeSet<_> =
            repairs.iter().filter(|(_, repair)| repair.is_urgent).map(|(blob, _)| *blob).collect();
        let (mut in_progress, mut task_counts) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<(WorkerId, bool), usize>::new());
        for (&id, worker) in &self.membership.workers {
            for blob in worker.tasks.iter().filter_map(Task::get_repaired_blob) {
                in_progress.entry(blob).or_default().push(id);
                *task_counts.entry((id, urgent.contains(&blob))).or_default() += 1;
            }
        }
        // Blobs differ in size, so the peers' waits say nothing.
        let expired = self.membership.leases.list_expired(now, Work::Copy, |_, _| TIMING.report_interval);
        let is_due = |blob: &BlobId, repair: &Repair| {
            let is_late =
                |workers: &Vec<_>| repair.is_urgent && count_late_workers(&expired, workers, 1) == workers.len();
            now >= repair.due_time && in_progress.get(blob).is_none_or(is_late)
        };
        let mut due: Vec<_> = repairs.iter_mut().filter(|(blob, repair)| is_due(blob, repair)).collect();
        due.sort_by_key(|(_, repair)| repair.attempt_time);
        let (mut tasks, mut max_task_count) = (Vec::new(), MAX_TASKS_PER_WORKER);
        for is_urgent in [true, false] {
            let mut blocked_count = 0;
            for (blob, repair) in due.iter_mut().filter(|(_, repair)| repair.is_urgent == is_urgent) {
                let mut workers = Vec::new();
                let mut is_blocked = false;
                // Each repetition doubles the workers, so that many stuck ones cost few time limits.
                let running_count = in_progress.get(blob).map_or(0, Vec::len);
                for _ in 0..self.placement.count_tasks(repair.defect, self.storage.get_holders(blob)).max(running_count)
                {
                    let count_tasks = |id: &WorkerId| task_counts.get(&(*id, is_urgent)).copied().unwrap_or(0);
                    let candidates = self.list_candidates(blob, repair, &workers);
                    let usual = self.choose_by_shard(blob, repair.defect, &candidates).filter(|_| running_count == 0);
                    let Some(id) = usual.or_else(|| choose_least_busy(blob, &candidates, count_tasks)) else { break };
                    // Only an idle worker repeats a repair in progress, so a saturated operator repeats none.
                    if in_progress.contains_key(blob) && count_tasks(&id) > 0 {
                        break;
                    }
                    is_blocked = count_tasks(&id) >= max_task_count;
                    if is_blocked {
                        break;
                    }
                    *task_counts.entry((id, is_urgent)).or_default() += 1;
                    workers.push(id);
                }
                if !workers.is_empty() {
                    repair.record_attempt(now, self.retry_delay, &workers);
                    let create_task =
                        if repair.defect == Defect::SurplusCopies { Task::DeleteSurplus } else { Task::Restore };
                    tasks.extend(workers.into_iter().map(|id| (id, create_task(*blob))));
                }
                blocked_count += usize::from(is_blocked);
                if blocked_count >= MAX_BLOCKED_COUNT {
                    break;
                }
            }
            if blocked_count > 0 {
                max_task_count = MAX_YIELDING_TASKS_PER_WORKER;
            }
        }
        tasks
    }

    /// Chooses the same of `candidates` for every version of an exact shard, so that they can be deltas against each other.
    fn choose_by_shard(&self, blob: &BlobId, defect: Defect, candidates: &[WorkerId]) -> Option<WorkerId> {
        let BlobId::Shard { index, .. } = *blob else { return None };
        let members = self.uses_deltas.then(|| self.membership.directory.rank_shard_holders(index))?;
        let mut ranked = members.map(|member| member.id).filter(|id| candidates.contains(id));
        if defect == Defect::SurplusCopies { ranked.last() } else { ranked.next() }
    }

    /// Returns the best workers for the next task of `repair`, of which `chosen_workers` already have one.
    fn list_candidates(&self, blob: &BlobId, repair: &Repair, chosen_workers: &[WorkerId]) -> Vec<WorkerId> {
        let mut holders = [self.storage.get_holders(blob), chosen_workers].concat();
        // The zone of a copy that is being moved is as suitable as an unused one.
        holders.retain(|holder| repair.defect != Defect::CopyInReserve(*holder));
        let damaged_holders = Vec::from_iter(self.storage.list_damaged_holders(blob));
        if repair.defect == Defect::SurplusCopies {
            return self.placement.list_surplus_holders((&holders, &damaged_holders), &repair.failed_workers);
        }
        let may_use_reserve = repair.is_urgent && may_use_reserve(blob, self.next_version);
        self.placement.list_targets(
            repair.defect,
            (&holders, &damaged_holders),
            &repair.failed_workers,
            may_use_reserve,
        )
    }
}

/// The hash of `blob` decides between equally busy `candidates`.
fn choose_least_busy(
    blob: &BlobId,
    candidates: &[WorkerId],
    count_tasks: impl Fn(&WorkerId) -> usize,
) -> Option<WorkerId> {
    let offset = u32::from_le_bytes(blob.get_hash().truncate()) as usize;
    let (head, tail) = candidates.split_at(offset.checked_rem(candidates.len())?);
    tail.iter().chain(head).copied().min_by_key(count_tasks)
}
