//! Tests of open bugs in the ledger.

use std::time::Duration;

use duet_ledger::{BlockBody, Policy, Proposer, RetentionPolicy, Verdict};
use duet_protocol::{Party, Round};

use crate::changes::{create_restore, create_size_change, sign_agreement};
use crate::fixture::{Keys, LedgerPair, create_upload};
use crate::retention::{commit_options, list_models};
use crate::time::{EPOCHS_PER_DAY, skip_epochs};

/// No change is agreed while another waits for its round, and during a pause no upload fills the open round.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "the restore blocks a lower min_round_size")]
fn both_operators_can_release_a_round_below_its_minimum_after_approving_a_restore() {
    let mut pair = LedgerPair::with_initial_version(2);
    assert_eq!(pair.submit_uploads(&[create_upload(0, 0)]), [Verdict::Included(Round(0))]);
    for change in [create_restore(), create_size_change(&pair, 1, 1)] {
        let agreement = Some(sign_agreement(&pair, change, Party::Helper));
        pair.commit_block(BlockBody { agreement, ..pair.create_body() });
    }
    skip_epochs(&mut pair, EPOCHS_PER_DAY);
    let (mut proposer, is_paused) = (Proposer::<()>::new(pair.policy.clone(), Duration::ZERO), true);
    if let Some(block) = proposer.poll_block(Duration::ZERO, pair.get_chain(), None, is_paused) {
        pair.commit_block(block.body);
    }
    let is_sealed = pair.helper.get_chain().get_sealed_round(Round(0)).is_some();
    assert!(is_sealed, "the restore blocks a lower min_round_size, so round 0 is not sealed");
}

/// The first change applies at its agreement, but it blocks the second until its round is published.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "the first change of the retention blocks the second")]
fn both_operators_can_lower_the_retention_twice_while_a_round_is_below_its_minimum() {
    let mut pair = LedgerPair::new(Keys::with_retention(RetentionPolicy::from_counts(100, 100)), Policy::new(2));
    pair.publish_version();
    pair.complete_rounds(10);
    // As on full disks, no further upload enters the open round.
    assert_eq!(pair.submit_uploads(&[create_upload(0, 10)]), [Verdict::Included(Round(10))]);
    commit_options(&mut pair, RetentionPolicy::from_counts(5, 100).into(), Party::Helper);
    assert_eq!(list_models(pair.get_chain()), [6, 7, 8, 9, 10]);
    commit_options(&mut pair, RetentionPolicy::from_counts(2, 100).into(), Party::Helper);
    assert_eq!(list_models(pair.get_chain()), [9, 10], "the first change of the retention blocks the second");
}
