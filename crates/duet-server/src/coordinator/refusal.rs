//! Derives the headline of a status from the rest of it, so that the two cannot disagree.
//!
//! What the scheduler has last broadcast is no substitute: it lags behind the workers' reports.

use duet_control::WorkerStatus;

use crate::api::{LedgerStatus, WorkerShortage};

/// Returns why no upload can be acked. `hidden_cause` is a cause that the fields of `status` may not show.
pub(super) fn find_refusal<'a>(
    status: &LedgerStatus,
    hidden_cause: Option<&'a str>,
    copy_count: usize,
) -> Option<&'a str> {
    let own_shortage = find_worker_shortage(&status.workers, copy_count);
    let peer_shortage = status.peer.as_ref().and_then(|peer| peer.worker_shortage);
    let is_paused = status.is_paused || status.peer.as_ref().is_some_and(|peer| peer.is_paused);
    let causes = [
        is_paused.then_some("rounds are paused"),
        status.peer.is_none().then_some("the other operator is unreachable"),
        hidden_cause,
        (own_shortage == Some(WorkerShortage::TooFew)).then_some("this operator has fewer workers than copy_count"),
        (peer_shortage == Some(WorkerShortage::TooFew))
            .then_some("the other operator has fewer workers than its copy_count"),
        status.published_version.is_none().then_some("version 0 is not yet published"),
        own_shortage.or(peer_shortage).map(|_| "an operator's disks are full"),
    ];
    causes.into_iter().flatten().next()
}

pub(super) fn find_worker_shortage(workers: &[WorkerStatus], copy_count: usize) -> Option<WorkerShortage> {
    let in_service = || workers.iter().filter(|worker| !worker.is_draining && worker.state.get_fault().is_none());
    if in_service().count() < copy_count {
        return Some(WorkerShortage::TooFew);
    }
    (in_service().filter(|worker| worker.load.has_space).count() < copy_count).then_some(WorkerShortage::DisksFull)
}
