//! Divides the batches of a round among the workers of a further pass.

use std::collections::BTreeMap;

use duet_ledger::BlobId;

use super::membership::Membership;
use super::storage::Storage;
use crate::aggregation::{StoredBatch, UploadSet};
use crate::{RangeId, WorkerId, WorkerRole};

/// With fewer uploads for each worker, a part costs more to plan and to sum than it saves the other workers.
const MIN_SPREAD_UPLOADS: usize = 64;
/// A serving worker's requests take half of its cores on threads that do not yield to a publication.
const SERVING_COST_FACTOR: usize = 2;
/// Two workers evaluate a part of a replicated pass, and a third breaks a tie.
const MIN_CANDIDATE_COUNT: usize = 3;

/// Gives each batch to the worker of `range` that has it in the first pass or, failing that, to one that stores it. Two
/// evaluations of the same uploads on one worker show whether that worker errs. `membership` must have an active worker.
///
/// With roles only some workers have a first pass. If `may_spread`, each batch then goes to its least busy holder instead.
pub(super) fn partition_batches(
    batches: &[(UploadSet, Option<WorkerId>)],
    range: RangeId,
    may_spread: bool,
    storage: &Storage,
    membership: &Membership,
) -> BTreeMap<WorkerId, Vec<StoredBatch>> {
    let workers = list_pass_workers(range, membership);
    let upload_count: usize = batches.iter().map(|(uploads, _)| uploads.count_uploads()).sum();
    let is_spread = may_spread
        && upload_count >= MIN_SPREAD_UPLOADS * workers.len()
        && workers.iter().any(|id| membership.workers[id].role == WorkerRole::Serving);
    let is_slow = |id: WorkerId| membership.directory.get_member(id).is_some_and(|member| member.is_slow());
    let is_serving =
        |id: WorkerId| membership.workers.get(&id).is_some_and(|worker| worker.role == WorkerRole::Serving);
    let (mut partition, mut costs) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for &(uploads, evaluator) in batches {
        let holders = storage.get_holders(&BlobId::Segment(uploads.segment));
        let active_holders = || holders.iter().copied().filter(|id| membership.is_active(*id));
        let get_rank = |id: &WorkerId| (is_slow(*id), costs.get(id).copied());
        let worker = (evaluator.filter(|_| !is_spread))
            .or_else(|| active_holders().filter(|id| workers.binary_search(id).is_ok()).min_by_key(get_rank))
            .or_else(|| workers.iter().copied().min_by_key(get_rank))
            .expect("a worker is active");
        let factor = if is_serving(worker) { SERVING_COST_FACTOR } else { 1 };
        *costs.entry(worker).or_insert(0) += factor * uploads.count_uploads();
        let holder = active_holders().min_by_key(|id| *id == worker);
        partition.entry(worker).or_default().push(StoredBatch { uploads, holder });
    }
    partition
}

/// Returns the workers that get the attempts at a part of a pass over `range`, in order from `first_worker` on.
///
/// A worker of another range must first index the tree of this one, so such workers only make up the number for a vote.
pub(super) fn list_candidates(range: RangeId, first_worker: WorkerId, membership: &Membership) -> Vec<WorkerId> {
    let rotate_workers = |mut workers: Vec<WorkerId>| {
        let first_index = workers.partition_point(|worker| *worker < first_worker);
        workers.rotate_left(first_index);
        workers
    };
    let mut workers = rotate_workers(list_pass_workers(range, membership));
    if let missing_count @ 1.. = MIN_CANDIDATE_COUNT.saturating_sub(workers.len()) {
        let mut others = rotate_workers(membership.list_active_ids());
        others.retain(|id| !workers.contains(id));
        workers.extend(others.into_iter().take(missing_count));
    }
    workers
}

/// Returns the active workers of `range` in order, or all if it has none, as after a change of the number of ranges.
fn list_pass_workers(range: RangeId, membership: &Membership) -> Vec<WorkerId> {
    Some(membership.list_range_ids(range)).filter(|ids| !ids.is_empty()).unwrap_or_else(|| membership.list_active_ids())
}
