//! The restart rule. It has no I/O.
//!
//! A restarted member's disk may be an old copy, which has forgotten votes and acknowledged entries. Every quorum that
//! included the member also included a majority less one of its peers. So the member waits for enough peers to meet
//! all such quorums, and takes their highest term and newest log as bounds on what it may have forgotten.

use crate::{
    options::get_majority,
    report::Reports,
    types::{Identity, LogId},
};

/// What a restarted member does after a round of reports.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    /// Too few peers have answered.
    Wait,
    /// Enough peers have answered, but a silent one may be a primary that still counts the member's forgotten
    /// acknowledgements. The peers must first move to `term`, so that it can commit nothing more.
    Fence { term: u64 },
    /// The member may take part. It must vote only after `term`, and only for logs at least as new as `log_floor`.
    Start { term: u64, log_floor: Option<LogId> },
}

/// Decides for the member `own`. `reports` includes its own report, and `fence_term` is its earlier `Fence` decision.
pub(crate) fn decide_restart(own: &Identity, reports: &Reports, fence_term: Option<u64>) -> Decision {
    let stores = || reports.iter_group(own.group);
    let term = stores().map(|store| store.latest_term).max().unwrap_or(0);
    let newest_log_id = reports.get_newest_log_id(own.group);
    // With every address heard, no surviving disk can know more. This includes peers whose disks were lost.
    if reports.is_complete() {
        return Decision::Start { term, log_floor: newest_log_id };
    }

    let voting_peers = || stores().filter(|store| store.identity != *own && store.is_voter());
    let required_count = own.slot.count - get_majority(own.slot.count) + 1;
    if voting_peers().count() < required_count {
        return Decision::Wait;
    }
    let has_heard_primary = voting_peers().any(|store| store.was_elected && store.term == term);
    let fence_term = fence_term.unwrap_or(term + 1);
    if !has_heard_primary && voting_peers().filter(|store| store.term >= fence_term).count() < required_count {
        return Decision::Fence { term: fence_term };
    }
    Decision::Start { term, log_floor: stores().map(|store| store.log_floor.0).fold(newest_log_id, Ord::max) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        options::Slot,
        report::{Report, StoreReport},
        types::{Encoded, GroupId, Membership},
    };

    /// Returns the report of voter `index` of `count`, whose log ends at `last_index` in term 1.
    fn create_report(index: usize, count: usize, term: u64, last_index: u64) -> StoreReport {
        let voters: std::collections::BTreeMap<_, _> = (0..count).map(|index| (index as u64 + 1, index)).collect();
        StoreReport {
            identity: Identity { group: GroupId::default(), node_id: index as u64 + 1, slot: Slot { index, count } },
            term,
            latest_term: term,
            was_elected: false,
            is_running: true,
            last_log_id: Encoded(Some(LogId::new_term_index(1, last_index))),
            log_floor: Encoded(None),
            membership: Encoded(Membership::from(voters)),
        }
    }

    fn create_answer(store: impl Into<Option<StoreReport>>) -> Report {
        Report { store: store.into(), requests_recovery: false }
    }

    fn decide_for_first(reports: Vec<Option<Report>>, fence_term: Option<u64>) -> Decision {
        decide_restart(&create_report(0, reports.len(), 0, 0).identity, &Reports(reports), fence_term)
    }

    /// Member 0 has forgotten term 2 and entry 9, which a majority that included it had. Bit i of a mask is member i.
    #[test]
    fn every_start_covers_every_quorum_that_included_the_member() {
        for count in 2..=7 {
            let masks = || (0u32..1 << count).filter(|mask| mask & 1 == 1);
            for quorum in masks().filter(|mask| mask.count_ones() as usize == get_majority(count)) {
                for heard in masks() {
                    let get_report = |index: usize| {
                        let (term, last_index) = if index > 0 && quorum >> index & 1 == 1 { (2, 9) } else { (1, 3) };
                        let report = StoreReport { was_elected: true, ..create_report(index, count, term, last_index) };
                        (heard >> index & 1 == 1).then_some(create_answer(report))
                    };
                    let expected = match (count, heard.count_ones() - 1) {
                        (2, 1) | (3 | 4, 2..) | (5 | 6, 3..) | (7, 4..) => {
                            Decision::Start { term: 2, log_floor: Some(LogId::new_term_index(1, 9)) }
                        }
                        _ => Decision::Wait,
                    };
                    assert_eq!(decide_for_first((0..count).map(get_report).collect(), None), expected);
                }
            }
        }
    }

    #[test]
    fn silent_primary_is_fenced_first() {
        let create_reports = |terms: [u64; 4]| {
            let reports = (0..4).map(|index| Some(create_answer(create_report(index, 5, terms[index], 3))));
            reports.chain([None]).collect()
        };
        assert_eq!(decide_for_first(create_reports([1, 4, 4, 3]), None), Decision::Fence { term: 5 });
        assert_eq!(decide_for_first(create_reports([1, 5, 5, 3]), Some(5)), Decision::Fence { term: 5 });
        let expected = Decision::Start { term: 6, log_floor: Some(LogId::new_term_index(1, 3)) };
        assert_eq!(decide_for_first(create_reports([1, 5, 6, 5]), Some(5)), expected);
    }

    /// The silent member 4 may hold a forgotten vote of term 5, and get the one that member 2 is writing.
    #[test]
    fn vote_that_is_not_durable_raises_the_term_but_is_no_fence() {
        let mut stores = [0, 1, 2, 3].map(|index| create_report(index, 5, 4, 3));
        (stores[1].was_elected, stores[2].latest_term) = (true, 5);
        let create_reports = |stores: [StoreReport; 4]| {
            stores.into_iter().map(|store| Some(create_answer(store))).chain([None]).collect()
        };
        assert_eq!(decide_for_first(create_reports(stores.clone()), None), Decision::Fence { term: 6 });
        let stores = stores.map(|store| StoreReport { latest_term: 6, ..store });
        assert_eq!(decide_for_first(create_reports(stores), Some(6)), Decision::Fence { term: 6 });
    }

    #[test]
    fn new_disk_counts_only_if_all_peers_answer() {
        let voter = |index| Some(create_answer(StoreReport { was_elected: true, ..create_report(index, 5, 1, 3) }));
        let mut learner = create_report(3, 5, 1, 3);
        learner.identity.node_id = 1000;
        for new_disk in [create_answer(None), create_answer(learner)] {
            let create_reports = |last| vec![voter(0), voter(1), voter(2), Some(new_disk.clone()), last];
            assert_eq!(decide_for_first(create_reports(None), None), Decision::Wait);
            assert!(matches!(decide_for_first(create_reports(voter(4)), None), Decision::Start { .. }));
        }
    }

    /// A primary sends an entry before it has synced it, so after a crash a learner can be ahead of the only voter.
    #[test]
    fn log_of_a_learner_sets_no_floor() {
        let membership = Encoded(Membership::from(std::collections::BTreeMap::from([(1, 0)])));
        let create_member = |index, last_index| {
            Some(create_answer(StoreReport {
                membership: membership.clone(),
                ..create_report(index, 3, 1, last_index)
            }))
        };
        let decision = decide_for_first(vec![create_member(0, 1), create_member(1, 2), create_member(2, 0)], None);
        assert_eq!(decision, Decision::Start { term: 1, log_floor: Some(LogId::new_term_index(1, 1)) });
    }

    #[test]
    fn old_copy_with_a_greater_group_id_supersedes_no_running_majority() {
        let group = GroupId { first_term: 9, nonce: 0 };
        for (is_running, expected) in [(false, GroupId::default()), (true, group)] {
            let mut stores = [0, 1, 2].map(|index| create_report(index, 3, 1, 3));
            (stores[2].identity.group, stores[2].is_running) = (group, is_running);
            let reports = Reports(stores.map(|store| Some(create_answer(store))).into());
            assert_eq!(reports.get_current_group(), Some(expected));
        }
    }
}
