//! Co-signed changes and reversals.

use std::sync::Arc;
use std::time::Duration;

use duet_ledger::{
    Agreement, Approval, BlobId, BlockBody, Command, CosignedChange, EPOCHS_PER_HOUR, Endorsement, Manifest, Policy,
    Proposer, RetentionPolicy, Rules, Verdict,
};
use duet_protocol::{MutableParameters, Party, Round, Signed, UpdateOrigin, Version};

use crate::fixture::{Keys, LedgerPair, create_digest, create_manifest, create_upload};
use crate::retention::{commit_options, list_models};
use crate::time::{EPOCHS_PER_DAY, skip_epochs};

pub fn create_restore() -> CosignedChange {
    CosignedChange::Restore { row_count: 1, parts: [(1, create_digest(5))].into() }
}

pub fn create_size_change(pair: &LedgerPair, min_round_size: u32, max_round_size: u32) -> CosignedChange {
    let mut parameters = MutableParameters::from(&pair.get_chain().get_parameters());
    (parameters.min_round_size, parameters.max_round_size) = (min_round_size, max_round_size);
    CosignedChange::SetParameters(parameters)
}

/// Returns the agreement on `change` as the next change, endorsed by `signer`.
pub fn sign_agreement(pair: &LedgerPair, change: CosignedChange, signer: Party) -> Box<Agreement> {
    let approval = Arc::new(Approval { sequence_number: pair.get_chain().get_change_count(), change });
    let endorsement = Endorsement { approval_hash: approval.compute_hash(), epoch: pair.get_chain().get_epoch() };
    let endorsement = Signed::new(pair.keys.get_identity_key(signer), pair.keys.deployment.get_id(), endorsement);
    Box::new(Agreement { approval, endorsement })
}

/// Returns whether the agreement took effect.
fn commit_agreement(pair: &mut LedgerPair, agreement: Box<Agreement>) -> bool {
    let change_count = pair.get_chain().get_change_count();
    pair.commit_block(BlockBody { agreement: Some(agreement), ..pair.create_body() });
    pair.helper.get_chain().get_change_count() > change_count
}

pub fn commit_change(pair: &mut LedgerPair, change: CosignedChange) -> bool {
    commit_agreement(pair, sign_agreement(pair, change, Party::Helper))
}

/// Publishes the next version with a reversal, and returns the reversal's only part.
pub fn publish_reversal(pair: &mut LedgerPair) -> BlobId {
    let (version, hash) = (pair.get_chain().get_next_version(), create_digest(9));
    let shards = create_manifest(version).shards;
    let manifest = Manifest {
        serving_shards: shards.clone(),
        gram: None,
        quality: None,
        reversal_parts: [(0, hash)].into(),
        ..Manifest::from_shards(shards)
    };
    pair.commit_block(BlockBody {
        publication: pair.keys.sign_publication(pair.get_chain(), manifest),
        ..pair.create_body()
    });
    BlobId::UpdatePart { origin: UpdateOrigin::Reversal(version), index: 0, hash }
}

/// Returns whether a request seals the open round.
fn request_seal(pair: &mut LedgerPair) -> bool {
    let round = pair.get_chain().get_open_round();
    pair.commit_block(BlockBody { seal: Some(round), ..pair.create_body() });
    pair.get_chain().get_open_round() > round
}

/// Returns whether `blob` is required, after checking that it is otherwise garbage, also for a ledger that has adopted the state.
fn is_required(pair: &LedgerPair, blob: BlobId) -> bool {
    let mut adopter = pair.keys.create_ledger(Party::Helper, &pair.policy);
    adopter.apply(Command::Adopt(Box::new(pair.get_chain().export_checkpoint()))).unwrap();
    let is_required = pair.get_chain().list_required_blobs().any(|required| required == blob);
    let ledgers = [&pair.leader, &pair.helper, &adopter];
    assert_eq!(ledgers.map(|ledger| ledger.get_chain().is_garbage(&blob)), [!is_required; 3]);
    is_required
}

#[test]
fn the_leader_cannot_make_alter_repeat_or_delay_a_change() {
    let mut pair = LedgerPair::with_initial_version(4);
    let valid = sign_agreement(&pair, create_restore(), Party::Helper);
    let self_signed = sign_agreement(&pair, create_size_change(&pair, 1, 1), Party::Leader);
    let altered = Box::new(Agreement { approval: self_signed.approval.clone(), ..*valid.clone() });
    assert!(!commit_agreement(&mut pair, self_signed) && !commit_agreement(&mut pair, altered));
    (0..2).for_each(|_| pair.advance_epoch());
    let mut later = pair.clone();
    later.advance_epoch();
    assert!(!commit_agreement(&mut later, valid.clone()));
    assert!(commit_agreement(&mut pair, valid.clone()));
    assert!(!commit_change(&mut pair, create_restore()), "the first change is not yet published");
    pair.publish_version();
    assert!(!commit_agreement(&mut pair, valid));
}

#[test]
fn an_upload_from_before_a_change_expires_unless_it_is_listed() {
    for is_restore in [true, false] {
        let mut pair = LedgerPair::new(Keys::new(1, 8), Policy::new(4));
        pair.publish_version();
        let (listed, late) = (create_upload(0, 0), create_upload(1, 0));
        pair.submit_uploads(std::slice::from_ref(&listed));
        let change = if is_restore { create_restore() } else { create_size_change(&pair, 1, 8) };
        assert!(commit_change(&mut pair, change) && request_seal(&mut pair));
        for _ in 0..2 {
            pair.publish_version();
            let verdicts = pair.submit_uploads(&[listed.clone(), late.clone(), create_upload(2, 1)]);
            assert_eq!(verdicts, [Verdict::Included(Round(0)), Verdict::Expired, Verdict::Expired]);
        }
        assert_eq!(pair.submit_uploads(&[create_upload(3, 2)]), [Verdict::Included(Round(2))]);
    }
}

#[test]
fn a_change_under_the_second_rules_expires_earlier_uploads_after_the_upgrade() {
    for is_published in [false, true] {
        let mut pair = LedgerPair::new(Keys::new(1, 8), Policy::new(1));
        let create_body = |pair: &LedgerPair| BlockBody { rules: Rules::V2, ..pair.create_body() };
        let publish_version = |pair: &mut LedgerPair| {
            pair.commit_block(BlockBody { publication: pair.create_publication(), ..create_body(pair) });
        };
        publish_version(&mut pair);
        // The change is in round 0, so no earlier list shows the number of changes before it.
        let agreement = Some(sign_agreement(&pair, create_restore(), Party::Helper));
        pair.commit_block(BlockBody { agreement, ..create_body(&pair) });
        if is_published {
            publish_version(&mut pair);
        }
        assert_eq!(pair.submit_uploads(&[create_upload(0, 0)]), [Verdict::Expired]);
    }
}

#[test]
fn a_change_waits_for_the_minimum_that_the_open_round_had() {
    let mut pair = LedgerPair::with_initial_version(2);
    pair.submit_uploads(&[create_upload(0, 0)]);
    let change = create_size_change(&pair, 1, 1);
    assert!(commit_change(&mut pair, change) && !request_seal(&mut pair));
    let verdicts = pair.submit_uploads(&[create_upload(1, 0), create_upload(2, 0)]);
    assert_eq!(verdicts[0], Verdict::Included(Round(0)));
    assert_eq!(pair.get_chain().get_sealed_round(Round(1)).unwrap().summary.upload_count, 0);
    (0..2).for_each(|_| pair.publish_version());
    let get_maximum =
        |version| Some(pair.get_chain().get_version(Version(version))?.record.changes.parameters?.max_round_size);
    assert_eq!([1, 2].map(get_maximum), [None, Some(1)]);
    let verdicts = pair.submit_uploads(&[3, 4].map(|number| create_upload(number, 2)));
    assert_eq!(verdicts, [Verdict::Included(Round(2)), Verdict::Included(Round(3))]);
}

#[test]
fn a_restore_gets_the_first_free_round_and_its_rows_are_kept_with_the_list() {
    let retention = RetentionPolicy { retained_lists: 3, retained_list_days: 0, ..Default::default() };
    let mut pair = LedgerPair::new(Keys::with_retention(retention), Policy::new(2));
    pair.publish_version();
    (0..2).for_each(|_| pair.fill_round());
    let create_part =
        |number| BlobId::UpdatePart { origin: UpdateOrigin::Restore(0), index: 1, hash: create_digest(number) };
    assert!(!pair.get_chain().is_garbage(&create_part(5)));
    assert!(commit_change(&mut pair, create_restore()));
    assert!(!is_required(&pair, create_part(6)) && pair.get_chain().get_open_round() == Round(2));
    for version in 1..=6 {
        assert!(is_required(&pair, create_part(5)));
        if version > 3 {
            pair.fill_round();
        }
        pair.publish_version();
        let changes = &pair.get_chain().get_latest_version().unwrap().record.changes;
        assert_eq!((changes.restore.is_some(), changes.change_count), (version == 3, u64::from(version >= 3)));
    }
    assert!(!is_required(&pair, create_part(5)));
}

#[test]
fn a_reversal_is_listed_once_and_does_not_count_as_an_upload() {
    let mut pair = LedgerPair::with_initial_version(2);
    assert!(!request_seal(&mut pair));
    pair.fill_round();
    let first_part = publish_reversal(&mut pair);
    let mut with_upload = pair.clone();
    with_upload.submit_uploads(&[create_upload(0, 1)]);
    assert!(!request_seal(&mut with_upload));
    assert!(request_seal(&mut pair) && !request_seal(&mut pair) && is_required(&pair, first_part));
    pair.publish_version();
    assert!(!request_seal(&mut pair));
    pair.complete_rounds(1);
    let [first, second, third] =
        [1, 2, 3].map(|version| pair.get_chain().get_version(Version(version)).unwrap().record.changes.clone());
    assert!(first.next_reversal.is_some() && second.reversal == first.next_reversal && third.is_empty());

    for _ in 0..=64 {
        assert!(is_required(&pair, first_part));
        pair.fill_round();
        publish_reversal(&mut pair);
    }
    assert!(!is_required(&pair, first_part));
}

#[test]
fn a_retained_model_keeps_its_reversal_after_the_list_is_deleted() {
    let retention = RetentionPolicy { retained_lists: 3, retained_list_days: 0, ..Default::default() };
    let mut pair = LedgerPair::new(Keys::with_retention(retention), Policy::new(2));
    pair.publish_version();
    skip_epochs(&mut pair, EPOCHS_PER_HOUR);
    pair.fill_round();
    let part = publish_reversal(&mut pair);
    pair.complete_rounds(5);
    assert!(is_required(&pair, part) && pair.get_chain().get_operator_updates(Version(2)).is_none());
}

#[test]
fn a_pause_holds_back_neither_a_change_nor_a_reversal() {
    let mut pair = LedgerPair::with_initial_version(4);
    let (mut proposer, deadline) =
        (Proposer::<()>::new(pair.policy.clone(), Duration::ZERO), pair.policy.round_deadline);
    let mut poll_seal = |pair: &LedgerPair, now| proposer.poll_block(now, pair.get_chain(), None, true)?.body.seal;
    pair.fill_round();
    publish_reversal(&mut pair);
    assert_eq!([Duration::ZERO, deadline].map(|now| poll_seal(&pair, now)), [None, Some(Round(1))]);
    pair.submit_uploads(&[create_upload(0, 1), create_upload(1, 1)]);
    assert_eq!(poll_seal(&pair, deadline), None);
    commit_change(&mut pair, create_restore());
    assert_eq!(poll_seal(&pair, deadline), Some(Round(1)));
}

#[test]
fn both_operators_can_move_an_acked_upload_out_of_a_round_below_its_minimum() {
    let mut pair = LedgerPair::with_initial_version(2);
    assert_eq!(pair.submit_uploads(&[create_upload(0, 0)]), [Verdict::Included(Round(0))]);
    let change = create_size_change(&pair, 1, 1);
    assert!(commit_change(&mut pair, change));
    skip_epochs(&mut pair, EPOCHS_PER_DAY);
    let mut proposer = Proposer::<()>::new(pair.policy.clone(), Duration::ZERO);
    let body = proposer.poll_block(Duration::ZERO, pair.get_chain(), None, true).unwrap().body;
    pair.commit_block(body);
    let sealed = pair.helper.get_chain().get_sealed_round(Round(0)).expect("the acked upload waits without limit");
    assert_eq!((sealed.summary.upload_count, pair.get_chain().get_parameters().min_round_size), (1, 1));
}

#[test]
fn both_operators_can_release_a_round_below_its_minimum_after_approving_a_restore() {
    let mut pair = LedgerPair::with_initial_version(2);
    assert_eq!(pair.submit_uploads(&[create_upload(0, 0)]), [Verdict::Included(Round(0))]);
    for change in [create_restore(), create_size_change(&pair, 1, 1)] {
        assert!(commit_change(&mut pair, change));
    }
    assert!(!request_seal(&mut pair), "the round has not waited for a day");
    skip_epochs(&mut pair, EPOCHS_PER_DAY);
    let (mut proposer, is_paused) = (Proposer::<()>::new(pair.policy.clone(), Duration::ZERO), true);
    let body = proposer.poll_block(Duration::ZERO, pair.get_chain(), None, is_paused).unwrap().body;
    pair.commit_block(body);
    assert_eq!(pair.helper.get_chain().get_sealed_round(Round(0)).unwrap().summary.upload_count, 1);
    let late_change = create_size_change(&pair, 1, 2);
    assert!(!commit_change(&mut pair, late_change), "the round of the restore is sealed");
    (0..2).for_each(|_| pair.publish_version());
    let changes = &pair.get_chain().get_latest_version().unwrap().record.changes;
    assert_eq!((changes.change_count, changes.restore.is_some()), (1, true));
    assert_eq!(changes.parameters.unwrap().max_round_size, 1);
}

#[test]
fn both_operators_can_lower_the_retention_twice_while_a_round_is_below_its_minimum() {
    let mut pair = LedgerPair::new(Keys::with_retention(RetentionPolicy::from_counts(100, 100)), Policy::new(2));
    pair.publish_version();
    pair.complete_rounds(10);
    // As on full disks, no further upload enters the open round.
    assert_eq!(pair.submit_uploads(&[create_upload(0, 10)]), [Verdict::Included(Round(10))]);
    commit_options(&mut pair, RetentionPolicy::from_counts(5, 100).into(), Party::Helper);
    assert_eq!(list_models(pair.get_chain()), [6, 7, 8, 9, 10]);
    commit_options(&mut pair, RetentionPolicy::from_counts(2, 100).into(), Party::Helper);
    assert_eq!(list_models(pair.get_chain()), [9, 10]);
    pair.complete_rounds(1);
    pair.publish_version();
    let parameters = pair.get_chain().get_latest_version().unwrap().record.changes.parameters;
    assert_eq!(parameters.unwrap().options.retained_models, Some(2));
}

#[test]
fn a_segment_that_spans_two_rounds_is_deleted_once_both_are_published() {
    let mut pair = LedgerPair::with_initial_version(2);
    let submission = pair.create_submission(&[0, 1, 2].map(|number| create_upload(number, 0)));
    let segment = BlobId::Segment(submission.receipt.value.segment);
    pair.commit_block(BlockBody { submissions: vec![submission], ..pair.create_body() });
    pair.publish_version();
    (0..3).for_each(|_| pair.advance_epoch());
    assert!(!pair.get_chain().is_garbage(&segment), "the open round needs its third upload");
    pair.submit_uploads(&[create_upload(3, 0)]);
    pair.publish_version();
    assert!(pair.get_chain().is_garbage(&segment), "a published upload is still stored");
}

#[test]
fn the_catalog_only_grows_and_no_growth_joins_a_restore() {
    let mut pair = LedgerPair::with_initial_version(4);
    let first = pair.get_chain().get_parameters();
    let create_growth =
        |row_count, section_rows| CosignedChange::SetParameters(first.grow_catalog(row_count, Some(section_rows)));
    let (row_count, shard_count) = (first.catalog_rows, first.get_shard_count());
    assert!(!commit_change(&mut pair, create_growth(row_count - 1, 1024)));
    assert!(!commit_change(&mut pair, create_growth(row_count, 1024)), "the row count identifies a geometry");

    let mut restoring = pair.clone();
    restoring.submit_uploads(&[create_upload(0, 0)]);
    assert!(commit_change(&mut restoring, create_restore()));
    assert!(!commit_change(&mut restoring, create_growth(row_count + 1024, 1024)));

    assert!(commit_change(&mut pair, create_growth(row_count + 1024, 1024)));
    let chain = pair.get_chain();
    assert_eq!((chain.get_geometry().row_count, chain.get_next_geometry().row_count), (row_count, row_count + 1024));
    let create_manifest = |count| Manifest::from_shards(vec![create_digest(1); count as usize]);
    assert!(chain.derive_next_record(&create_manifest(shard_count)).is_none());
    let publication = pair.keys.sign_publication(chain, create_manifest(shard_count + 1));
    pair.commit_block(BlockBody { publication, ..pair.create_body() });
    assert_eq!(pair.get_chain().get_geometry().row_count, row_count + 1024);
    assert!(!commit_change(&mut pair, CosignedChange::SetParameters((&first).into())), "that would undo the growth");
}
