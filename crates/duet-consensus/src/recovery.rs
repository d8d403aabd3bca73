//! The recovery rule. It has no I/O.
//!
//! A request for a new group is judged when it takes effect, on the reports of all addresses, because a silent member may
//! hold the newest log. The member with that log continues it in the new group, so a recovery discards no entry.

use std::cmp::Reverse;

use crate::report::{Report, Reports};

/// What a member does about the requests for a recovery after a round of reports.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    /// There is no request, an address is silent, or another member creates the group.
    Wait,
    /// The group has a quorum, so a request is needless or has been carried out.
    DropRequest,
    /// This member creates a group, whose terms start at `first_term` or later.
    CreateGroup { first_term: u64 },
}

/// Decides for the member at `own_index`. `reports` includes its own report.
pub(crate) fn decide_recovery(own_index: usize, reports: &Reports) -> Decision {
    if !reports.is_complete() || !reports.iter_answers().any(|report| report.requests_recovery) {
        return Decision::Wait;
    }
    if reports.get_current_group().is_some() && !reports.is_quorum_lost() {
        return Decision::DropRequest;
    }
    let get_rank = |(index, report): &(usize, &Report)| {
        let log = report.store.as_ref().and_then(|store| Some((store.last_log_id.0?, store.is_voter())));
        (log, report.requests_recovery, Reverse(*index))
    };
    if reports.iter_answers().enumerate().max_by_key(get_rank).is_none_or(|(index, _)| index != own_index) {
        return Decision::Wait;
    }
    let terms = reports.iter_stores().map(|store| store.term.max(store.identity.group.first_term));
    Decision::CreateGroup { first_term: terms.max().unwrap_or(0) + 1 }
}
