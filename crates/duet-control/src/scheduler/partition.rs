//! Divides the batches of a round among the workers of a further pass.

use std::collections::BTreeMap;

use duet_ledger::BlobId;

use super::membership::Membership;
use super::storage::Storage;
use crate::aggregation::{StoredBatch, UploadSet};
use crate::{WorkerId, WorkerRole};

/// With fewer uploads for each worker, a part costs more to plan and to sum than it saves the other workers.
const MIN_SPREAD_UPLOADS: usize = 64;
/// A serving worker's requests take half of its cores on threads that do not yield to a publication.
const SERVING_COST_FACTOR: usize = 2;

/// Gives each batch to the worker that has it in the first pass or, failing that, to one that stores it. Two evaluations of
/// the same uploads on one worker show whether that worker errs. `membership` must have an active worker.
///
/// With roles only some workers have a first pass. If `may_spread`, each batch then goes to its least busy holder instead.
pub(super) fn partition_batches(
    batches: &[(UploadSet, Option<WorkerId>)],
    may_spread: bool,
    storage: &Storage,
    membership: &Membership,
) -> BTreeMap<WorkerId, Vec<StoredBatch>> {
    let workers = membership.list_active_ids();
    let upload_count: usize = batches.iter().map(|(uploads, _)| uploads.count_uploads()).sum();
    let is_spread = may_spread
        && upload_count >= MIN_SPREAD_UPLOADS * workers.len()
        && membership.list_active().any(|worker| worker.role == WorkerRole::Serving);
    let is_slow = |id: WorkerId| membership.directory.get_member(id).is_some_and(|member| member.is_slow());
    let is_serving =
        |id: WorkerId| membership.workers.get(&id).is_some_and(|worker| worker.role == WorkerRole::Serving);
    let (mut partition, mut costs) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for &(uploads, evaluator) in batches {
        let holders = storage.get_holders(&BlobId::Segment(uploads.segment));
        let active_holders = || holders.iter().copied().filter(|id| membership.is_active(*id));
        let get_rank = |id: &WorkerId| (is_slow(*id), costs.get(id).copied());
        let worker = (evaluator.filter(|_| !is_spread))
            .or_else(|| active_holders().min_by_key(get_rank))
            .or_else(|| workers.iter().copied().min_by_key(get_rank))
            .expect("a worker is active");
        let factor = if is_serving(worker) { SERVING_COST_FACTOR } else { 1 };
        *costs.entry(worker).or_insert(0) += factor * uploads.count_uploads();
        let holder = active_holders().min_by_key(|id| *id == worker);
        partition.entry(worker).or_default().push(StoredBatch { uploads, holder });
    }
    partition
}
