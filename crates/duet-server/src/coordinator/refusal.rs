//! Derives the headline of a status from the rest of it, so that the two cannot disagree.
//!
//! What the scheduler has last broadcast is no substitute: it lags behind the workers' reports.

use duet_control::{PhoneFault, WorkerShortage};

use crate::api::LedgerStatus;

/// What the fields of a status do not show.
pub(super) struct HiddenState<'a> {
    pub(super) pause: Option<&'a str>,
    pub(super) missing_acks: Option<String>,
    pub(super) peer_outage: Option<&'a str>,
    pub(super) scheduler_refusal: Option<&'a str>,
    pub(super) phone_fault: Option<PhoneFault>,
    pub(super) has_loaded_model: bool,
    pub(super) awaits_libraries: bool,
    pub(super) primary_address: &'a str,
    pub(super) copy_count: usize,
}

/// Returns why no upload can be acked. A cause goes before its consequences.
pub(super) fn find_refusal(status: &LedgerStatus, hidden: &HiddenState) -> Option<String> {
    let own_shortage = WorkerShortage::find(&status.workers, hidden.copy_count);
    let peer_shortage = status.peer.as_ref().and_then(|peer| peer.worker_shortage);
    let lacks_workers = own_shortage == Some(WorkerShortage::TooFew);
    let link_fault = find_link_fault(status, hidden.primary_address);
    // Without own workers the ledgers do not synchronize, and the other operator's workers have none to connect to.
    let awaits_workers = lacks_workers
        && (!status.is_synchronized || status.workers.is_empty())
        && status.peer.as_ref().is_some_and(|peer| peer.worker_count > 0);
    let unresolved_block = status.changes.unresolved_block.as_ref().map(|block| block.describe_remedies());
    let phone_fault = hidden.phone_fault.map(|fault| fault.to_string());
    let causes = [
        hidden.missing_acks.as_deref(),
        unresolved_block.as_deref(),
        hidden.pause,
        link_fault.as_deref().filter(|_| status.peer.is_none() || lacks_workers),
        hidden.peer_outage.filter(|_| !awaits_workers),
        lacks_workers.then_some("this operator has fewer workers than copy_count"),
        hidden.scheduler_refusal,
        (peer_shortage == Some(WorkerShortage::TooFew))
            .then_some("the other operator has fewer workers than its copy_count"),
        status.published_version.is_none().then_some("version 0 is not yet published"),
        own_shortage.or(peer_shortage).map(|_| "an operator's disks are full"),
        (!hidden.has_loaded_model)
            .then_some("sessions fail, because this operator's workers have not loaded the model"),
        (status.peer.as_ref().is_some_and(|peer| peer.loaded_version.is_none()))
            .then_some("sessions fail, because the other operator's workers have not loaded the model"),
        hidden.awaits_libraries.then_some("the open round takes only libraries until they are half of its list"),
        phone_fault.as_deref(),
    ];
    causes.into_iter().flatten().next().map(String::from)
}

/// Returns a known reason for which running nodes are not connected to the primary.
fn find_link_fault(status: &LedgerStatus, primary_address: &str) -> Option<String> {
    let impairment = status.impairments.get(primary_address).and_then(|impairments| impairments.first());
    status.handshake_problems.first().cloned().or(impairment.map(|impairment| format!("the primary {impairment}")))
}
