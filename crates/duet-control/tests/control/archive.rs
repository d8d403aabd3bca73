//! What the scheduler concludes about old versions from its workers' files.

use duet_control::{AbsentVersions, Registration};
use duet_ledger::{BlobId, Command, Policy};
use duet_protocol::Version;

use crate::fixture::{Keys, LedgerPair};
use crate::scheduler::{Harness, SETTLING_MS, create_registration};

/// Returns a harness with 20 rounds from before the first logged policy, whose worker lacks the lists of `absent_rounds`.
fn create_upgraded_harness(absent_rounds: &[u64]) -> Harness {
    let mut harness = Harness::new(0);
    harness.pair = LedgerPair::new(Keys::new(2, 2), Policy::new(2));
    harness.pair.publish_version();
    harness.pair.complete_rounds(20);
    harness.pair.leader.apply(Command::SetRetention(harness.pair.policy.get_retention())).unwrap();
    let is_stored = |blob: &BlobId| !matches!(blob, BlobId::List { round, .. } if absent_rounds.contains(&round.0));
    let blobs = harness.pair.get_chain().list_required_blobs().filter(is_stored).collect();
    harness.add_worker(0, Registration { blobs, ..create_registration(0) });
    harness.run_for(SETTLING_MS);
    harness
}

fn filter_candidates(harness: &Harness, candidates: AbsentVersions) -> AbsentVersions {
    harness.scheduler.find_missing_versions(harness.now, harness.pair.get_chain(), candidates).unwrap()
}

fn find_absent_versions(harness: &Harness) -> AbsentVersions {
    filter_candidates(harness, AbsentVersions::list_candidates(harness.pair.get_chain()))
}

#[test]
fn a_worker_that_missed_deletions_revives_no_list() {
    let absent = find_absent_versions(&create_upgraded_harness(&[1, 2, 4, 5, 8]));
    assert_eq!(absent.lists, [Version(2)..Version(4), Version(5)..Version(7), Version(9)..Version(10)]);
    let peer = create_upgraded_harness(&[0, 1, 2, 3, 4, 6, 7]);
    assert_eq!(filter_candidates(&peer, absent).get_list_end(), Version(6));
}

#[test]
fn an_operator_never_reports_a_confirmed_list_as_absent() {
    let mut harness = create_upgraded_harness(&[0, 1, 2, 3, 4]);
    let absent = find_absent_versions(&harness);
    assert_eq!(absent.get_list_end(), Version(6));
    harness.pair.leader.apply(Command::ConfirmLists(Version(3))).unwrap();
    assert_eq!(filter_candidates(&harness, absent).get_list_end(), Version(3));
}

mod known_issues {
    use super::*;

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the lists of a stopped worker count as deleted")]
    fn the_lists_of_workers_that_are_down_since_the_upgrade_are_not_missing() {
        let mut harness = create_upgraded_harness(&[0, 1, 2]);
        let absent = find_absent_versions(&harness);
        harness.add_holder(1, &[]);
        assert_eq!(find_absent_versions(&harness), AbsentVersions::default());
        assert!(absent.lists.is_empty(), "the lists of a stopped worker count as deleted");
    }
}
