//! What the scheduler concludes about old versions from its workers' files.

use duet_control::{Registration, WorkerCommand};
use duet_ledger::{BlobId, BlockBody, Manifest, Policy, RetentionPolicy, Rules};
use duet_protocol::Version;

use crate::fixture::{Keys, LedgerPair, create_digest, create_manifest};
use crate::scheduler::{Harness, SETTLING_MS, STEP_MS, create_registration, list_restores};

/// Returns a harness with the ledgers of `pair`, whose only worker has every required blob that is not `is_absent`.
fn create_harness(pair: LedgerPair, is_absent: impl Fn(&BlobId) -> bool) -> Harness {
    let mut harness = Harness::new(0);
    let blobs = pair.get_chain().list_required_blobs().filter(|blob| !is_absent(blob)).collect();
    harness.pair = pair;
    harness.add_worker(0, Registration { blobs, ..create_registration(0) });
    harness
}

fn count_unavailable_blobs(harness: &Harness) -> u64 {
    harness.scheduler.get_progress(harness.pair.get_chain()).unavailable_blob_count
}

#[test]
fn the_lists_of_workers_that_are_down_since_the_upgrade_are_not_missing() {
    let mut pair = LedgerPair::new(Keys::new(2, 2), Policy::new(2));
    pair.rules = Rules::V2;
    pair.publish_version();
    pair.complete_rounds(20);
    pair.rules = Rules::LATEST;
    pair.advance_epoch();
    let is_absent = |blob: &BlobId| matches!(blob, BlobId::List { round, .. } if round.0 < 3);
    let mut harness = create_harness(pair, is_absent);
    let restores = list_restores(&harness.run_for(10 * SETTLING_MS));
    assert!(restores.iter().any(|(_, blob)| is_absent(blob)), "the lists of a stopped worker count as deleted");
    assert_eq!(count_unavailable_blobs(&harness), 3);
    assert_eq!(harness.pair.get_chain().get_listed_versions().start, Version(0));

    harness.add_holder(1, &[]);
    let commands = harness.run_for(SETTLING_MS);
    assert!(!commands.iter().any(|(_, command)| matches!(command, WorkerCommand::Delete(_))));
    assert_eq!(count_unavailable_blobs(&harness), 0);
}

#[test]
fn a_model_is_incomplete_without_a_shard_or_a_part_of_its_reversal() {
    let mut pair = LedgerPair::new(Keys::with_retention(RetentionPolicy::from_counts(10, 10)), Policy::new(2));
    pair.publish_version();
    pair.fill_round();
    let shards = create_manifest(Version(1)).shards;
    let manifest = Manifest {
        serving_shards: shards.clone(),
        shards,
        reversal_parts: [(0, create_digest(9))].into(),
        gram: None,
        quality: None,
    };
    let publication = pair.keys.sign_publication(pair.get_chain(), manifest);
    pair.commit_block(BlockBody { publication, ..pair.create_body() });
    pair.complete_rounds(3);
    let filters: [fn(&BlobId) -> bool; 2] = [
        |blob| matches!(blob, BlobId::UpdatePart { .. }),
        |blob| matches!(blob, BlobId::Shard { version: Version(1), index: 0, .. }),
    ];
    for is_absent in filters {
        let mut harness = create_harness(pair.clone(), is_absent);
        harness.run_for(SETTLING_MS);
        let is_incomplete =
            |version: &u64| harness.scheduler.is_model_incomplete(harness.now, pair.get_chain(), Version(*version));
        assert_eq!((Vec::from_iter((0..5).filter(is_incomplete)), count_unavailable_blobs(&harness)), (vec![1], 1));
    }
}

#[test]
fn a_new_segment_and_the_list_of_a_sealed_round_are_not_unavailable() {
    let mut pair = LedgerPair::new(Keys::new(2, 2), Policy::new(2));
    pair.publish_version();
    let mut harness = create_harness(pair, |_| false);
    harness.run_for(SETTLING_MS);
    harness.pair.fill_round();
    harness.run_for(STEP_MS);
    assert_eq!(count_unavailable_blobs(&harness), 0);

    harness.run_for(SETTLING_MS);
    let blobs = harness.pair.get_chain().list_active_blobs();
    let segment_count = blobs.filter(|blob| matches!(blob, BlobId::Segment(_))).count() as u64;
    assert!(segment_count > 0);
    assert_eq!(count_unavailable_blobs(&harness), segment_count, "no worker has reported the segments");
}
