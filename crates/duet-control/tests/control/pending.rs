//! The block that awaits the helper's signature.

use std::sync::Arc;
use std::time::Duration;

use duet_control::{Cosigner, Decision, Event, Objection, Resolution, WithdrawalError, check_pause};
use duet_ledger::{
    Agreement, Approval, BlobId, BlockBody, Change, Command, CosignedChange, EPOCH_DURATION, Endorsement, Ledger,
    LedgerError, LogEntry, Policy, Rules,
};
use duet_protocol::{MutableParameters, OperatorSecret, Party, Round, Secret, Signed, decode, encode};

use crate::fixture::{Keys, LedgerPair, create_digest, create_upload};
use crate::scheduler::{Harness, SETTLING_MS, create_registration, list_restores};

fn sign_key(ledger: &Ledger) -> Signed<duet_protocol::SealingKey> {
    OperatorSecret::from_root(Secret([1; 32]))
        .sign_sealing_key(ledger.get_chain().get_deployment(), Default::default())
        .unwrap()
}

fn list_proposed_blobs(cosigner: &Cosigner, ledger: &Ledger) -> Vec<BlobId> {
    cosigner.get_conditions(Duration::ZERO, ledger, &sign_key(ledger), Default::default()).proposed_blobs
}

#[test]
fn a_drain_waits_for_the_segments_of_the_pending_block() {
    let mut harness = Harness::new(0);
    (0..2).for_each(|number| _ = harness.add_holder(number, &[]));
    harness.add_worker(2, create_registration(2));
    let submission = harness.pair.create_submission(&[create_upload(0, 0)]);
    let segment = BlobId::Segment(submission.receipt.value.segment);
    [1, 2].into_iter().for_each(|number| harness.report_events(number, vec![Event::Stored(segment)]));
    let body = BlockBody { submissions: vec![submission], ..harness.pair.create_body() };
    harness.pair.leader.apply(Command::Propose(body)).unwrap();
    let cosigner = Cosigner::new(Party::Leader, &harness.pair.policy);
    harness.conditions.proposed_blobs = list_proposed_blobs(&cosigner, &harness.pair.leader);

    harness.conditions.draining_addresses.insert("worker-2".into());
    let is_drained = |harness: &Harness| harness.scheduler.list_workers().iter().any(|worker| worker.is_drained);
    assert_eq!(list_restores(&harness.run_for(2 * SETTLING_MS)), [(0, segment)]);
    assert!(!is_drained(&harness));
    harness.report_events(0, vec![Event::Stored(segment)]);
    harness.run_for(SETTLING_MS);
    assert!(is_drained(&harness));
}

#[test]
fn the_helper_copies_the_files_of_a_late_block_or_refuses_it() {
    let mut harness = Harness::new(0);
    (0..2).for_each(|number| _ = harness.add_holder(number, &[]));
    let submissions = vec![harness.pair.create_submission(&[create_upload(0, 0)])];
    harness.pair.leader.apply(Command::Propose(BlockBody { submissions, ..harness.pair.create_body() })).unwrap();
    let mut helper = Cosigner::new(Party::Helper, &harness.pair.policy);
    let (header, blobs) = (
        harness.pair.leader.get_pending().unwrap().1.header.clone(),
        list_proposed_blobs(&helper, &harness.pair.leader),
    );
    let status =
        helper.create_status(harness.now, &harness.scheduler, &harness.pair.leader, sign_key(&harness.pair.leader));
    assert!(helper.needs_review(harness.now));
    let review = |helper: &mut Cosigner, harness: &Harness| {
        helper.handle_peer_status(harness.now, status.clone());
        helper.review_blobs(harness.now, &header, &blobs, &harness.scheduler)
    };
    assert_eq!(review(&mut helper, &harness), Decision::Wait);
    harness.conditions.proposed_blobs = list_proposed_blobs(&helper, &harness.pair.helper);
    assert_eq!(list_restores(&harness.run_for(2 * SETTLING_MS))[0].1, blobs[0]);
    assert_eq!(review(&mut helper, &harness), Decision::Wait);
    harness.run_for(2 * SETTLING_MS);
    assert_eq!(review(&mut helper, &harness), Decision::Refuse(Objection::MissingBlobs(1)));
    harness.report_events(0, vec![Event::Stored(blobs[0])]);
    assert_eq!(review(&mut helper, &harness), Decision::Sign);

    helper.record_append(harness.now);
    assert_eq!(list_proposed_blobs(&helper, &harness.pair.helper), []);
    assert_eq!([1, 2].map(|count| helper.needs_review(harness.now + count * EPOCH_DURATION)), [false, true]);
}

/// Returns a body in which both operators agree on a restore.
fn create_agreement_body(pair: &LedgerPair) -> BlockBody {
    let change = CosignedChange::Restore { row_count: 1, parts: [(1, create_digest(5))].into() };
    let approval = Arc::new(Approval { sequence_number: 0, change });
    let endorsement = Endorsement { approval_hash: approval.compute_hash(), epoch: 0 };
    let endorsement =
        Signed::new(pair.keys.get_identity_key(Party::Helper), pair.keys.deployment.get_id(), endorsement);
    BlockBody { agreement: Some(Box::new(Agreement { approval, endorsement })), ..pair.create_body() }
}

#[test]
fn a_withdrawal_succeeds_only_if_it_keeps_the_change_from_being_signed() {
    let mut pair = LedgerPair::with_initial_version(2);
    let body = create_agreement_body(&pair);
    let create_cosigner = |pair: &LedgerPair, party| {
        let mut cosigner = Cosigner::new(party, &pair.policy);
        cosigner.approve_change(pair.get_chain(), body.agreement.clone().unwrap().approval).unwrap();
        cosigner
    };
    assert_eq!(create_cosigner(&pair, Party::Leader).withdraw_approval(&pair.leader), Ok(()));
    let [mut leader, mut helper, mut withdrawing_helper] =
        [Party::Leader, Party::Helper, Party::Helper].map(|party| create_cosigner(&pair, party));
    pair.leader.apply(Command::Propose(body.clone())).unwrap();
    assert!(matches!(leader.withdraw_approval(&pair.leader), Err(WithdrawalError::Proposed(_))));

    (0..2).for_each(|_| withdrawing_helper.withdraw_approval(&pair.helper).unwrap());
    let results =
        [&helper, &withdrawing_helper].map(|cosigner| cosigner.check_agreement(pair.helper.get_chain(), &body));
    assert_eq!(results, [Ok(()), Err(Objection::Unapproved)]);

    pair.cosign_pending_block();
    for (cosigner, ledger) in [(&mut leader, &pair.leader), (&mut helper, &pair.helper)] {
        assert!(matches!(cosigner.withdraw_approval(ledger), Err(WithdrawalError::Agreed(_))));
    }
}

#[test]
fn an_operator_has_one_valid_approval_at_a_time() {
    let mut pair = LedgerPair::with_initial_version(4);
    let (mut helper, body) = (Cosigner::new(Party::Helper, &pair.policy), create_agreement_body(&pair));
    let restore = body.agreement.clone().unwrap().approval;
    let parameters = MutableParameters::from(&pair.get_chain().get_parameters());
    let mut approve = |sequence_number, change| {
        helper.approve_change(pair.get_chain(), Arc::new(Approval { sequence_number, change }))
    };
    let error = approve(0, CosignedChange::SetParameters(MutableParameters { min_round_size: 0, ..parameters }));
    assert!(error.unwrap_err().to_string().contains("min_round_size=0"));
    assert!(matches!(approve(1, restore.change.clone()), Err(LedgerError::StaleApproval { .. })));
    approve(0, restore.change.clone()).unwrap();
    assert!(matches!(approve(0, CosignedChange::SetParameters(parameters)), Err(LedgerError::ApprovalPending(_))));
    pair.commit_block(body);
    assert_eq!(helper.get_approval(pair.get_chain()), None);
    helper.approve_change(pair.get_chain(), restore).expect("a retry succeeds");
}

#[test]
fn a_pause_forbids_uploads_and_seals_unless_a_change_waits() {
    let mut pair = LedgerPair::with_initial_version(4);
    pair.submit_uploads(&[create_upload(0, 0)]);
    let upload = BlockBody { submissions: vec![pair.create_submission(&[create_upload(1, 0)])], ..pair.create_body() };
    let bodies = [upload, BlockBody { seal: Some(Round(0)), ..pair.create_body() }, create_agreement_body(&pair)];
    let check_bodies = |pair: &LedgerPair| {
        bodies.each_ref().map(|body| check_pause(&pair.helper, body, pair.helper.get_settings().is_paused).is_ok())
    };
    assert_eq!(check_bodies(&pair), [true; 3]);
    pair.helper.apply(Command::ChangeSetting(Change::SetPaused(true), duet_ledger::TermId(1))).unwrap();
    assert_eq!(check_bodies(&pair), [false, false, true]);
    pair.commit_block(bodies[2].clone());
    assert_eq!(check_bodies(&pair), [false, true, true]);
}

/// Returns ledgers that have only blocks under `rules`, and such a block with an upload.
fn create_upload_block(rules: Rules) -> (LedgerPair, BlockBody) {
    let mut pair = LedgerPair::new(Keys::new(2, 2), Policy::new(2));
    pair.commit_block(BlockBody { rules, publication: pair.create_publication(), ..pair.create_body() });
    let submissions = vec![pair.create_submission(&[create_upload(0, 0)])];
    let body = BlockBody { rules, submissions, ..pair.create_body() };
    (pair, body)
}

#[test]
fn a_pause_voids_no_block_that_an_earlier_release_may_have_acked() {
    for (rules, expected) in [(Rules::V1, Ok(())), (Rules::V2, Ok(())), (Rules::V3, Err(Objection::Paused))] {
        let (pair, body) = create_upload_block(rules);
        assert_eq!(check_pause(&pair.helper, &body, true), expected, "{rules:?}");
        assert_eq!(check_pause(&pair.helper, &BlockBody { rules: Rules::V1, ..body }, true), expected, "{rules:?}");
    }
}

/// Returns the helper's decision on a block that may be acked, whose segment no worker has brought within `delay`.
fn review_acked_block(delay: Duration) -> Decision {
    let mut harness = Harness::new(0);
    harness.add_holder(0, &[]);
    let (mut pair, body) = create_upload_block(Rules::V2);
    pair.leader.apply(Command::Propose(body.clone())).unwrap();
    let mut helper = Cosigner::new(Party::Helper, &pair.policy);
    let (header, blobs) = (&pair.leader.get_pending().unwrap().1.header, list_proposed_blobs(&helper, &pair.leader));
    let status = helper.create_status(harness.now, &harness.scheduler, &pair.leader, sign_key(&pair.leader));
    [harness.now, harness.now + delay].map(|now| {
        helper.handle_peer_status(now, status.clone());
        match helper.review_blobs(now, header, &blobs, &harness.scheduler) {
            Decision::Refuse(objection) => helper.review_objection(pair.helper.get_chain(), &body, objection),
            decision => decision,
        }
    })[1]
}

#[test]
fn a_block_that_an_earlier_release_may_have_acked_waits_for_late_workers() {
    assert_eq!(review_acked_block(Duration::from_mins(59)), Decision::Wait);
}

#[test]
fn a_block_that_an_earlier_release_may_have_acked_waits_for_a_day() {
    assert_eq!(review_acked_block(Duration::from_hours(24)), Decision::Wait, "a block that may be acked is voided");
}

#[test]
fn a_publication_of_an_earlier_release_is_not_voided_for_missing_files() {
    let objection = Objection::MissingBlobs(1);
    for (rules, expected) in [(Rules::V2, Decision::Wait), (Rules::V3, Decision::Refuse(objection))] {
        let pair = LedgerPair::new(Keys::new(2, 2), Policy::new(2));
        let body = BlockBody { rules, publication: pair.create_publication(), ..pair.create_body() };
        let mut helper = Cosigner::new(Party::Helper, &pair.policy);
        assert_eq!(helper.review_objection(pair.helper.get_chain(), &body, objection), expected, "{rules:?}");
    }
}

/// A helper that is restored to before its approval looks like one that withdrew it under an earlier release, so it must
/// not sign the block either.
#[test]
fn a_lost_approval_voids_no_block_that_an_earlier_release_may_have_acked() {
    let refusal = Decision::Refuse(Objection::Unapproved);
    for (rules, expected) in [(Rules::V2, Decision::Wait), (Rules::V3, refusal)] {
        let (pair, body) = create_upload_block(rules);
        let backup = pair.helper.clone();
        let body = BlockBody { agreement: create_agreement_body(&pair).agreement, ..body };
        let mut helper = Cosigner::new(Party::Helper, &pair.policy);
        let objection = helper.check_agreement(backup.get_chain(), &body).unwrap_err();
        assert_eq!(helper.review_objection(backup.get_chain(), &body, objection), expected, "{rules:?}");
        assert!(!helper.is_block_approved(&body));
        let body = BlockBody { submissions: Vec::new(), ..body };
        assert_eq!(helper.review_objection(backup.get_chain(), &body, objection), refusal, "{rules:?}");
    }
}

/// The leader calls the helper between finding its objection and reviewing it, so a resolution can come between them.
#[test]
fn an_objection_from_before_the_approval_of_a_block_leaves_it_resolved() {
    let (pair, body) = create_upload_block(Rules::V2);
    let body = BlockBody { agreement: create_agreement_body(&pair).agreement, ..body };
    let (mut leader, chain) = (Cosigner::new(Party::Leader, &pair.policy), pair.leader.get_chain());
    let objection = leader.check_agreement(chain, &body).unwrap_err();
    assert_eq!(leader.review_objection(chain, &body, objection), Decision::Wait);
    let scheduler = Harness::new(0).scheduler;
    let get_unresolved_id = |leader: &Cosigner| {
        leader.get_change_status(Duration::ZERO, &pair.leader, &scheduler).unresolved_block.map(|block| block.id)
    };
    leader.resolve_block(get_unresolved_id(&leader).unwrap(), Resolution::Approve).unwrap();
    assert_eq!(leader.review_objection(chain, &body, objection), Decision::Wait);
    assert_eq!((get_unresolved_id(&leader), leader.check_agreement(chain, &body)), (None, Ok(())));
}

/// The helper of an earlier release had approved another change than the one that `duet resolve --approve` applies.
#[test]
fn an_approval_that_a_resolved_block_supersedes_is_not_reported_as_agreed() {
    const SET_APPROVAL_PREFIX: [u8; 4] = [0xff, 2, 4, 3];
    let (mut pair, body) = create_upload_block(Rules::V2);
    let body = BlockBody { rules: body.rules, ..create_agreement_body(&pair) };
    let change = CosignedChange::Restore { row_count: 1, parts: [(1, create_digest(6))].into() };
    let entry = encode(&(SET_APPROVAL_PREFIX, Some(Approval { sequence_number: 0, change })));
    pair.helper.apply(decode::<LogEntry>(&entry).unwrap()).unwrap();
    pair.commit_block(body);
    assert_eq!(Cosigner::new(Party::Helper, &pair.policy).withdraw_approval(&pair.helper), Ok(()));
}
