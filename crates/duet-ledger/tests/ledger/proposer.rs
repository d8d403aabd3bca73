//! When the leader proposes a block, and what it puts into it.

use std::time::Duration;

use duet_ledger::{BlockBody, LedgerError, NextBlock, Policy, Proposer, SegmentId};
use duet_protocol::Round;

use crate::fixture::{LedgerPair, create_upload};

const START: Duration = Duration::ZERO;

/// Returns a proposer that has already proposed its first block.
fn create_idle_proposer(pair: &LedgerPair) -> Proposer<u64> {
    let mut proposer = Proposer::new(Policy { round_deadline: Duration::from_secs(5), ..pair.policy.clone() }, START);
    assert_eq!(poll_block(&mut proposer, pair, 0).unwrap().body, pair.create_body());
    proposer
}

fn poll_block(proposer: &mut Proposer<u64>, pair: &LedgerPair, time_ms: u64) -> Option<NextBlock<u64>> {
    proposer.poll_block(Duration::from_millis(time_ms), pair.get_chain(), None, false)
}

fn queue_uploads(proposer: &mut Proposer<u64>, pair: &mut LedgerPair, upload_count: u64) {
    for responder in 0..upload_count {
        proposer.handle_submission(START, pair.create_submission(&[create_upload(responder, 0)]), responder).unwrap();
    }
}

#[test]
fn an_idle_proposer_only_advances_the_epoch_and_serves_requests() {
    let mut pair = LedgerPair::with_initial_version(2);
    let mut proposer = create_idle_proposer(&pair);
    assert!(poll_block(&mut proposer, &pair, 9999).is_none());
    assert!(poll_block(&mut proposer, &pair, 10_000).unwrap().body.advances_epoch);
    pair.advance_epoch();
    proposer.request_block();
    assert_eq!(poll_block(&mut proposer, &pair, 10_000).unwrap().body, pair.create_body());
    assert!(poll_block(&mut proposer, &pair, 19_999).is_none());
}

#[test]
fn a_request_seals_only_the_round_that_it_names() {
    let mut pair = LedgerPair::with_initial_version(4);
    let mut proposer = create_idle_proposer(&pair);
    pair.submit_uploads(&[create_upload(0, 0)]);
    let error = proposer.request_seal(pair.get_chain(), Round(0)).unwrap_err();
    assert!(matches!(error, LedgerError::RoundTooSmall { upload_count: 1, min_round_size: 2, .. }), "{error}");
    let error = proposer.request_seal(pair.get_chain(), Round(1)).unwrap_err();
    assert!(matches!(error, LedgerError::RoundNotOpen { .. }), "{error}");
    // The round fills up, and the next one reaches the minimum, before the request arrives.
    pair.fill_round();
    pair.submit_uploads(&[create_upload(1, 0), create_upload(2, 0)]);
    proposer.request_seal(pair.get_chain(), Round(0)).unwrap();
    assert!(poll_block(&mut proposer, &pair, 0).is_none());
    proposer.request_seal(pair.get_chain(), Round(1)).unwrap();
    assert_eq!(poll_block(&mut proposer, &pair, 0).unwrap().body.seal, Some(Round(1)));
}

#[test]
fn submissions_beyond_the_capacity_wait_for_a_publication() {
    let mut pair = LedgerPair::with_initial_version(2);
    let mut proposer = create_idle_proposer(&pair);
    queue_uploads(&mut proposer, &mut pair, 7);
    let next_block = poll_block(&mut proposer, &pair, 0).unwrap();
    assert_eq!(next_block.responders, [0, 1, 2, 3]);
    pair.commit_block(next_block.body);
    assert!(poll_block(&mut proposer, &pair, 0).is_none());
    pair.publish_version();
    assert_eq!(poll_block(&mut proposer, &pair, 0).unwrap().responders, [4, 5]);
}

#[test]
fn an_expired_submission_is_never_proposed() {
    let mut pair = LedgerPair::with_initial_version(2);
    let mut proposer = create_idle_proposer(&pair);
    queue_uploads(&mut proposer, &mut pair, 1);
    proposer.handle_submission(Duration::from_secs(1), pair.create_submission(&[create_upload(1, 0)]), 1).unwrap();
    let expired = [2999, 3000, 3000].map(|time_ms| proposer.poll_expired(Duration::from_millis(time_ms)));
    assert_eq!(expired, [None, Some(0), None]);
    assert_eq!(poll_block(&mut proposer, &pair, 3000).unwrap().responders, [1]);
}

#[test]
fn a_full_queue_returns_the_responder() {
    let mut pair = LedgerPair::with_initial_version(2);
    let mut proposer = create_idle_proposer(&pair);
    let submission = pair.create_submission(&vec![create_upload(0, 0); 64]);
    let refused =
        (0..10_000).find_map(|responder| proposer.handle_submission(START, submission.clone(), responder).err());
    assert_eq!(refused, Some(8 * 16_384 / 64));
    assert_eq!(poll_block(&mut proposer, &pair, 0).unwrap().responders, [0]);
    assert_eq!(proposer.handle_submission(START, submission, 0), Ok(()));
}

#[test]
fn a_round_with_the_minimum_size_is_sealed_at_its_deadline_once_the_previous_round_is_published() {
    let mut pair = LedgerPair::with_initial_version(10);
    let mut proposer = create_idle_proposer(&pair);
    pair.submit_uploads(&[create_upload(0, 0)]);
    assert!(poll_block(&mut proposer, &pair, 5000).is_none());
    pair.submit_uploads(&[create_upload(1, 0)]);
    let body = poll_block(&mut proposer, &pair, 5000).unwrap().body;
    assert_eq!(body.seal, Some(Round(0)));
    pair.commit_block(body);
    pair.submit_uploads(&[create_upload(2, 0), create_upload(3, 0)]);
    assert!(poll_block(&mut proposer, &pair, 5000).is_none());
    pair.publish_version();
    assert!(poll_block(&mut proposer, &pair, 9999).is_none());
    let body = poll_block(&mut proposer, &pair, 10_000).unwrap().body;
    assert_eq!(body.seal, Some(Round(1)));
    pair.commit_block(body);
    pair.submit_uploads(&[create_upload(4, 1), create_upload(5, 1)]);
    assert!(poll_block(&mut proposer, &pair, 10_000).is_none());
    assert!(poll_block(&mut proposer, &pair, 19_000).is_none());
    pair.publish_version();
    assert_eq!(poll_block(&mut proposer, &pair, 19_000).unwrap().body.seal, Some(Round(2)));
}

#[test]
fn a_paused_proposer_only_publishes_and_advances_the_epoch() {
    let mut pair = LedgerPair::with_initial_version(10);
    let mut proposer = create_idle_proposer(&pair);
    pair.fill_round();
    pair.submit_uploads(&[create_upload(8, 0), create_upload(9, 0)]);
    queue_uploads(&mut proposer, &mut pair, 1);
    proposer.request_seal(pair.get_chain(), Round(1)).unwrap();
    let publication = pair.create_publication();
    let next_block = proposer.poll_block(Duration::from_secs(60), pair.get_chain(), publication.clone(), true).unwrap();
    assert_eq!(next_block.body, BlockBody { publication, advances_epoch: true, ..pair.create_body() });
}

#[test]
fn outcome_queries_do_not_delay_the_seal_of_a_round_that_fills_the_disks() {
    let mut pair = LedgerPair::with_initial_version(100);
    pair.submit_uploads(&Vec::from_iter((0..50).map(|number| create_upload(number, 0))));
    let mut proposer = Proposer::new(pair.policy.clone(), START);
    proposer.set_disks_full(true);
    let unopened_segment = SegmentId { epoch: u64::MAX, hash: Default::default() };
    let mut poll_seal_after_query = |time_ms| {
        let query = pair.keys.sign_submission(unopened_segment, &[create_upload(0, 0)]);
        proposer.handle_submission(Duration::from_millis(time_ms), query, 0).unwrap();
        poll_block(&mut proposer, &pair, time_ms).unwrap().body.seal
    };
    assert_eq!(poll_seal_after_query(20_000), None);
    assert_eq!(poll_seal_after_query(40_000), Some(Round(0)), "the round is not sealed 40 s after its last upload");
}
