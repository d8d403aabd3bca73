//! The rules of block execution, one at a time.

use duet_ledger::{
    Attestation, BlobId, BlockBody, CheckedUpload, Decline, Manifest, Policy, Publication, Receipt, RetentionPolicy,
    SegmentId, Verdict,
};
use duet_protocol::{Ack, Party, Round, Signed, Version, VersionRecord};

use crate::fixture::{Keys, LedgerPair, MAX_ROUND_SIZE, create_digest, create_manifest, create_upload};

const IN_ROUND_0: Verdict = Verdict::Included(Round(0));
const IN_ROUND_1: Verdict = Verdict::Included(Round(1));
const VOID: Verdict = Verdict::Declined(Decline::VoidSegment);

fn create_uploads(numbers: std::ops::Range<u64>) -> Vec<CheckedUpload> {
    numbers.map(|number| create_upload(number, 0)).collect()
}

#[test]
fn a_repeated_upload_keeps_its_round_and_is_listed_once() {
    let mut pair = LedgerPair::with_initial_version(2);
    let upload = [create_upload(0, 0)];
    let submissions =
        vec![pair.create_submission(&[upload[0].clone(), upload[0].clone()]), pair.create_submission(&upload)];
    let block = pair.commit_block(BlockBody { submissions, ..pair.create_body() });
    assert_eq!(block.verdicts.concat(), [IN_ROUND_0; 3]);
    assert_eq!(pair.submit_uploads(&upload), [IN_ROUND_0]);
    assert_eq!(pair.get_chain().get_open_upload_count(), 1);
    pair.fill_round();
    assert_eq!(pair.submit_uploads(&upload), [IN_ROUND_0]);
    pair.publish_version();
    assert_eq!(pair.submit_uploads(&upload), [IN_ROUND_0]);
    assert_eq!(pair.get_chain().get_open_upload_count(), 0);
    assert_eq!(pair.get_chain().get_list(Round(0)).unwrap().len(), 2);
}

#[test]
fn the_staleness_window_ends_after_max_staleness_rounds() {
    let mut pair = LedgerPair::with_initial_version(2);
    let uploads = create_uploads(0..3);
    assert_eq!(pair.submit_uploads(&uploads[..1]), [IN_ROUND_0]);
    pair.complete_rounds(1);
    assert_eq!(pair.submit_uploads(&uploads[..2]), [IN_ROUND_0, IN_ROUND_1]);
    pair.fill_round();
    assert_eq!(pair.submit_uploads(&uploads), [IN_ROUND_0, IN_ROUND_1, Verdict::Expired]);
    pair.publish_version();
    assert_eq!(pair.submit_uploads(&uploads), [IN_ROUND_0, IN_ROUND_1, Verdict::Expired]);
    pair.complete_rounds(1);
    let archived = Verdict::Archived { end: Round(1) };
    assert_eq!(pair.submit_uploads(&uploads), [archived, IN_ROUND_1, archived]);
    pair.complete_rounds(2);
    assert_eq!(pair.submit_uploads(&uploads), [Verdict::Archived { end: Round(2) }; 3]);
}

#[test]
fn an_unpublished_base_version_is_declined() {
    let declined = Verdict::Declined(Decline::UnknownVersion);
    let mut pair = LedgerPair::new(Keys::new(2, 2), Policy::new(2));
    assert_eq!(pair.submit_uploads(&[create_upload(0, 0)]), [declined]);
    pair.publish_version();
    assert_eq!(pair.submit_uploads(&[create_upload(1, 1), create_upload(2, u64::MAX)]), [declined; 2]);
}

#[test]
fn a_device_has_one_upload_in_each_round() {
    let mut pair = LedgerPair::with_initial_version(2);
    let (first, other) = (create_upload(0, 0), create_upload(1, 0));
    let second = CheckedUpload { device: first.device, ..create_upload(2, 0) };
    let busy = Verdict::Declined(Decline::DeviceBusy);
    assert_eq!(pair.submit_uploads(&[first, second.clone()]), [IN_ROUND_0, busy]);
    let sealed = Verdict::Declined(Decline::DeviceSealed);
    assert_eq!(pair.submit_uploads(&[second.clone(), other, second.clone()]), [busy, IN_ROUND_0, sealed]);
    pair.publish_version();
    assert_eq!(pair.submit_uploads(&[CheckedUpload { base_version: Version(1), ..second }]), [IN_ROUND_1]);
}

#[test]
fn a_segment_spans_two_rounds_and_no_third_round_opens() {
    let mut pair = LedgerPair::new(Keys::new(2, 3), Policy::new(3));
    pair.publish_version();
    assert_eq!(pair.get_chain().get_remaining_capacity(3), 6);
    let uploads = create_uploads(0..7);
    let expected = [&[IN_ROUND_0; 3][..], &[IN_ROUND_1; 3], &[Verdict::Declined(Decline::RoundsFull)]].concat();
    assert_eq!(pair.submit_uploads(&uploads), expected);
    let chain = pair.get_chain();
    assert_eq!(chain.get_remaining_capacity(3), 0);
    assert_eq!(chain.get_batches().values().map(|batches| batches[0].mask).collect::<Vec<_>>(), [0o7, 0o70]);
    assert!(chain.get_sealed_round(Round(1)).unwrap().list.iter().eq(uploads[3..6].iter().map(|upload| &upload.id)));

    // A publication makes room for the submissions of its own block.
    let submissions = vec![pair.create_submission(&[create_upload(7, 1)])];
    let block =
        pair.commit_block(BlockBody { publication: pair.create_publication(), submissions, ..pair.create_body() });
    assert_eq!(block.verdicts, [[Verdict::Included(Round(2))]]);
}

#[test]
fn the_round_size_is_clamped_to_the_deployment() {
    for (round_size, expected) in [(0, 2), (1, 2), (70, 70), (u32::MAX, MAX_ROUND_SIZE)] {
        let mut pair = LedgerPair::with_initial_version(round_size);
        create_uploads(0..256).chunks(64).for_each(|uploads| _ = pair.submit_uploads(uploads));
        assert_eq!(pair.get_chain().get_sealed_round(Round(0)).unwrap().summary.upload_count, expected);
    }
}

#[test]
fn a_seal_needs_the_open_round_and_the_minimum_size() {
    let mut pair = LedgerPair::with_initial_version(10);
    for (number, sealed_round, expected_open_round) in [(0, 0, 0), (1, 1, 0), (2, 0, 1), (3, 0, 1), (4, 0, 1)] {
        let submissions = vec![pair.create_submission(&[create_upload(number, 0)])];
        pair.commit_block(BlockBody { submissions, seal: Some(Round(sealed_round)), ..pair.create_body() });
        assert_eq!(pair.get_chain().get_open_round(), Round(expected_open_round), "after upload {number}");
    }
}

#[test]
fn an_upload_that_failed_a_check_is_invalid() {
    let mut pair = LedgerPair::with_initial_version(10);
    let unequal = CheckedUpload { helper_share: [0; 8], ..create_upload(0, 0) };
    let segment = SegmentId { epoch: 0, hash: create_digest(0) };
    let receipt = Receipt { segment, uploads: vec![None, Some(unequal), Some(create_upload(1, 0))] };
    assert_eq!(
        pair.commit_submission(pair.keys.sign_receipt(receipt)),
        [Verdict::Invalid, Verdict::Invalid, IN_ROUND_0]
    );
    assert_eq!(pair.get_chain().get_batches()[&Round(0)][0].mask, 0b100);
}

#[test]
fn a_failed_check_never_rejects_a_listed_upload() {
    let mut pair = LedgerPair::with_initial_version(2);
    let [listed, unlisted] = [0, 1].map(|number| CheckedUpload { helper_share: [0; 8], ..create_upload(number, 0) });
    let uploads = [create_upload(0, 0), listed.clone(), unlisted.clone()];
    assert_eq!(pair.submit_uploads(&uploads), [IN_ROUND_0, IN_ROUND_0, Verdict::Invalid]);
    for _ in 0..2 {
        pair.complete_rounds(1);
        let submissions = vec![pair.create_submission(&[listed.clone(), unlisted.clone()])];
        let block = pair.commit_block(BlockBody { submissions, ..pair.create_body() });
        let mut result = block.list_results(pair.get_chain().get_head().unwrap()).remove(0);
        assert_eq!(result.verdicts, [IN_ROUND_0, Verdict::Invalid]);
        let ack = Ack { header: result.header, record: None, proof: result.proofs.remove(0) };
        assert_eq!(ack.verify(&pair.keys.deployment, listed.id).unwrap(), Round(0));
    }
    pair.complete_rounds(1);
    assert_eq!(pair.submit_uploads(&[listed]), [Verdict::Archived { end: Round(1) }]);
}

#[test]
fn a_malformed_submission_is_void_and_leaves_its_segment_open() {
    let mut pair = LedgerPair::with_initial_version(100);
    let valid = pair.create_submission(&create_uploads(0..2));
    let [mut altered, mut wrong_signer, mut short] = [(); 3].map(|()| valid.clone());
    altered.receipt.value.uploads[0] = Some(create_upload(9, 0));
    let (helper_key, deployment_id) = (pair.keys.get_identity_key(Party::Helper), pair.keys.deployment.get_id());
    wrong_signer.receipt = Signed::new(helper_key, deployment_id, valid.receipt.value.clone());
    short.leader_shares.pop();
    let oversized = pair.keys.sign_submission(valid.receipt.value.segment, &create_uploads(0..65));
    for submission in [altered, wrong_signer, short, oversized] {
        let expected = vec![VOID; submission.leader_shares.len()];
        assert_eq!(pair.commit_submission(submission), expected);
    }
    assert_eq!(pair.commit_submission(valid), [IN_ROUND_0; 2]);
}

#[test]
fn a_delayed_copy_of_a_declined_submission_is_void() {
    let mut pair = LedgerPair::with_initial_version(2);
    let submission = pair.create_submission(&[create_upload(0, 1)]);
    assert_eq!(pair.commit_submission(submission.clone()), [Verdict::Declined(Decline::UnknownVersion)]);
    pair.complete_rounds(1);
    for _ in 0..5 {
        assert_eq!(pair.commit_submission(submission.clone()), [VOID]);
        pair.advance_epoch();
    }
}

#[test]
fn a_segment_is_open_for_three_epochs() {
    let mut pair = LedgerPair::with_initial_version(10);
    for (epoch, expected) in (0..).zip([VOID, IN_ROUND_0, IN_ROUND_0, IN_ROUND_0, VOID]) {
        let segment = SegmentId { epoch: 1, hash: create_digest(epoch) };
        assert_eq!(pair.get_chain().is_garbage(&BlobId::Segment(segment)), epoch == 4);
        let submission = pair.keys.sign_submission(segment, &[create_upload(epoch, 0)]);
        assert_eq!(pair.commit_submission(submission), [expected], "in epoch {epoch}");
        pair.advance_epoch();
    }
}

#[test]
fn a_segment_is_garbage_once_its_last_round_is_published() {
    let mut pair = LedgerPair::with_initial_version(2);
    let submission = pair.create_submission(&create_uploads(0..4));
    let blob = BlobId::Segment(submission.receipt.value.segment);
    pair.commit_submission(submission);
    (0..4).for_each(|_| pair.advance_epoch());
    for _ in 0..2 {
        assert!(!pair.get_chain().is_garbage(&blob));
        pair.publish_version();
    }
    assert!(pair.get_chain().is_garbage(&blob));
}

#[test]
fn a_publication_needs_the_helpers_attestation_of_a_sealed_round() {
    let mut pair = LedgerPair::with_initial_version(2);
    assert_eq!(pair.create_publication(), None);
    pair.fill_round();
    let valid = pair.create_publication().unwrap();
    let sign =
        |party, attestation| Signed::new(pair.keys.get_identity_key(party), pair.keys.deployment.get_id(), attestation);
    let invalid_publications = [
        Publication { attestation: sign(Party::Leader, valid.attestation.value.clone()), ..valid.clone() },
        Publication { attestation: sign(Party::Helper, Attestation(create_digest(0))), ..valid.clone() },
        Publication { manifest: create_manifest(Version(7)), ..valid.clone() },
        Publication { manifest: Manifest::default(), ..valid.clone() },
        Publication {
            manifest: Manifest { serving_shards: valid.manifest.shards.clone(), ..valid.manifest.clone() },
            ..valid.clone()
        },
    ];
    let mut try_publish = |publication| {
        let version = pair.get_chain().get_next_version();
        pair.commit_block(BlockBody { publication: Some(publication), ..pair.create_body() });
        pair.get_chain().get_version(version).map(|published| published.record.version)
    };
    invalid_publications.into_iter().for_each(|publication| assert_eq!(try_publish(publication), None));
    assert_eq!(try_publish(valid.clone()), Some(Version(1)));
    assert_eq!(try_publish(valid), None);
}

#[test]
fn serving_shards_are_in_the_record_and_are_kept_for_two_versions() {
    let mut pair = LedgerPair::new(
        Keys::with_retention(RetentionPolicy { retained_models: 10, ..Default::default() }),
        Policy::new(2),
    );
    pair.publish_version();
    let get_hashes = |version: u64| create_manifest(Version(100 + version)).shards;
    for version in 1..=4 {
        pair.fill_round();
        let mut manifest = Manifest { serving_shards: get_hashes(version), ..create_manifest(Version(version)) };
        let publication = pair.keys.sign_publication(pair.get_chain(), manifest.clone());
        manifest.serving_shards.pop();
        assert_eq!(pair.get_chain().derive_next_record(&manifest), None);
        pair.commit_block(BlockBody { publication, ..pair.create_body() });
    }
    let chain = pair.helper.get_chain();
    let get_serving_hash = |version| chain.get_version(Version(version)).unwrap().record.serving_hash;
    assert_eq!([0, 4].map(get_serving_hash), [None, Some(VersionRecord::compute_model_hash(&get_hashes(4)))]);
    let create_blob =
        |version, hash| BlobId::ServingShard { version: Version(version), index: 1, hash, has_reversal: false };
    for version in 1..=5 {
        let blob = create_blob(version, get_hashes(version)[1]);
        assert_eq!(chain.list_required_blobs().any(|required| required == blob), (3..=4).contains(&version));
        assert_eq!(chain.is_garbage(&blob), version < 3);
    }
    assert!(chain.is_garbage(&create_blob(4, create_digest(0))));
}

#[test]
fn each_result_proves_exactly_the_included_uploads_of_its_submission() {
    let mut pair = LedgerPair::with_initial_version(40);
    let segments = [create_uploads(0..5), vec![create_upload(99, 9)], create_uploads(3..67), create_uploads(60..90)];
    let submissions = segments.iter().map(|uploads| pair.create_submission(uploads)).collect();
    let block = pair.commit_block(BlockBody { submissions, ..pair.create_body() });
    for (uploads, result) in segments.iter().zip(block.list_results(pair.get_chain().get_head().unwrap())) {
        for (upload, verdict) in uploads.iter().zip(result.verdicts) {
            let mut acks = result.proofs.iter().map(|proof| Ack {
                header: result.header.clone(),
                record: None,
                proof: proof.clone(),
            });
            let round = acks.find_map(|ack| ack.verify(&pair.keys.deployment, upload.id).ok());
            assert_eq!(round, if let Verdict::Included(round) = verdict { Some(round) } else { None });
        }
    }
}
