//! Which stored blobs the scheduler takes for the next version.

use std::sync::Arc;

use duet_control::aggregation::{AggregationEvent, PassKind, RowWidths, TotalQuery, Verification};
use duet_control::{Event, ShardBuild, Task};
use duet_dpf::Width;
use duet_ledger::{BlobId, BlockBody, Manifest, Policy, Rules};
use duet_model::Rule;
use duet_protocol::{Round, UpdateOrigin, Version, VersionRecord};

use crate::fixture::{Keys, LedgerPair, create_digest, create_upload};
use crate::scheduler::{Harness, SETTLING_MS, STEP_MS, create_registration, list_builds};

/// Returns a harness with two workers that are building two shards, and a result of each build.
fn start_builds() -> (Harness, [ShardBuild; 2]) {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[0]);
    harness.add_holder(1, &[]);
    let mut builds = Vec::new();
    for (_, task) in list_builds(&harness.run_for(SETTLING_MS)) {
        let Task::Build { version, index, base } = task else { unreachable!() };
        builds.push(ShardBuild {
            version,
            index,
            base,
            blobs: create_blobs(index, index.into(), 10),
            gram_sums: None,
            quality: None,
        });
    }
    builds.sort();
    (harness, builds.try_into().unwrap())
}

fn create_blobs(index: u32, shard_seed: u64, serving_seed: u64) -> Vec<BlobId> {
    let version = Version(1);
    vec![
        BlobId::Shard { version, index, hash: create_digest(shard_seed) },
        BlobId::ServingShard { version, index, hash: create_digest(serving_seed), has_reversal: false },
    ]
}

fn store_blobs(harness: &mut Harness, blobs: &[BlobId]) {
    (0..2).for_each(|number| harness.report_events(number, blobs.iter().copied().map(Event::Stored).collect()));
}

fn store_build(harness: &mut Harness, builder: u64, build: &ShardBuild) {
    store_verified_build(harness, builder, build, Verification::Checksum);
}

fn store_verified_build(harness: &mut Harness, builder: u64, build: &ShardBuild, verification: Verification) {
    harness.report_event(builder, AggregationEvent::Built(Box::new(build.clone()), verification));
    store_blobs(harness, &build.blobs);
}

fn create_manifest(builds: &[ShardBuild]) -> Manifest {
    let list_hashes = |position: usize| builds.iter().map(|build| build.blobs[position].get_hash()).collect();
    let get_part = |build: &ShardBuild| Some((build.index, build.blobs.get(2)?.get_hash()));
    Manifest {
        shards: list_hashes(0),
        serving_shards: list_hashes(1),
        gram: None,
        quality: None,
        reversal_parts: builds.iter().filter_map(get_part).collect(),
    }
}

fn find_manifest(harness: &Harness) -> Option<Manifest> {
    harness.scheduler.find_stored_manifest(harness.pair.get_chain())
}

fn publish_manifest(harness: &mut Harness, manifest: Manifest) {
    let publication = harness.pair.keys.sign_publication(harness.pair.get_chain(), manifest);
    harness.pair.commit_block(BlockBody { publication, ..harness.pair.create_body() });
    harness.run_for(STEP_MS);
}

#[test]
fn a_manifest_has_the_gram_matrix_and_the_reports_of_all_builds_and_its_record_commits_to_them() {
    let (mut harness, mut builds) = start_builds();
    let quality = Some(duet_model::QualityCounts { report_count: 2, hit_count: 1 });
    builds[1].quality = quality;
    let rows = [std::array::from_fn(|lane| lane as i32 % 67), std::array::from_fn(|lane| 67 - lane as i32)];
    for (build, row) in builds.iter_mut().zip(rows) {
        build.gram_sums = Some(Arc::new(duet_model::GramSums::from_rows(&Default::default(), [row])));
        store_build(&mut harness, 0, build);
    }
    let gram = Some(Arc::new(duet_model::GramSums::from_rows(&Default::default(), rows).compute_gram()));
    let manifest = find_manifest(&harness).unwrap();
    assert_eq!(manifest, Manifest { gram, quality, ..create_manifest(&builds) });
    assert_eq!(duet_protocol::decode::<Manifest>(&duet_protocol::encode(&manifest)).unwrap(), manifest);
    publish_manifest(&mut harness, manifest.clone());
    let record = &harness.pair.get_chain().get_version(Version(1)).unwrap().record;
    assert!(record.gram_hash.is_some() && manifest.matches(record) && !create_manifest(&builds).matches(record));
    assert!(record.quality == quality && !Manifest { quality: None, ..manifest }.matches(record));
    assert_eq!(&duet_protocol::decode::<VersionRecord>(&duet_protocol::encode(record)).unwrap(), record);
    assert_eq!(record.fold_for_fetch().compute_hash(), record.compute_hash());
    assert_ne!(VersionRecord { quality: None, ..record.clone() }.compute_hash(), record.compute_hash());
}

#[test]
fn a_manifest_needs_two_copies_of_the_list_and_of_each_blob_of_each_build() {
    let (mut harness, mut builds) = start_builds();
    let origin = UpdateOrigin::Reversal(Version(1));
    builds[1].blobs.push(BlobId::UpdatePart { origin, index: 1, hash: create_digest(20) });
    builds.iter().for_each(|build| store_build(&mut harness, 0, build));
    let hash = harness.pair.get_chain().get_sealed_round(Round(0)).unwrap().summary.hash;
    for blob in builds.iter().flat_map(|build| build.blobs.clone()).chain([BlobId::List { round: Round(0), hash }]) {
        harness.report_events(1, vec![Event::Lost(blob)]);
        assert_eq!(find_manifest(&harness), None);
        harness.report_events(1, vec![Event::Stored(blob)]);
        assert_eq!(find_manifest(&harness), Some(create_manifest(&builds)));
    }
}

#[test]
fn a_corrected_build_counts_only_until_a_further_pass_is_requested_and_is_then_confirmed_by_its_builder() {
    let (mut harness, builds) = start_builds();
    let builder = harness.scheduler.get_directory().get_shard_owner(0, 0).unwrap().id;
    let builder = (0..2).find(|number| create_registration(*number).session.worker == builder).unwrap();
    let task = Task::Build { version: Version(1), index: 0, base: builds[0].base };
    store_verified_build(&mut harness, builder, &builds[0], Verification::Correction);
    harness.report_events(builder, vec![Event::TaskEnded(task)]);
    store_build(&mut harness, 0, &builds[1]);
    assert_eq!(find_manifest(&harness), Some(create_manifest(&builds)));

    let widths = RowWidths::new(&[Some(Width::Bits32)]);
    let query = TotalQuery { round: Round(0), shard_index: 1, kind: PassKind::Widened, widths };
    harness.report_event(0, AggregationEvent::TotalRequested(query));
    assert_eq!(find_manifest(&harness), None);
    assert_eq!(list_builds(&harness.run_for(STEP_MS)), [(builder, task)]);
    assert!(!harness.scheduler.get_plan().unwrap().accepts_corrections);
    store_verified_build(&mut harness, builder, &builds[0], Verification::FurtherPass);
    assert_eq!(find_manifest(&harness), Some(create_manifest(&builds)));
}

/// A new primary has seen no request, and gets the builds in any order.
#[test]
fn a_corrected_build_does_not_count_beside_one_that_took_a_further_pass() {
    for verifications in
        [[Verification::Correction, Verification::FurtherPass], [Verification::FurtherPass, Verification::Correction]]
    {
        let (mut harness, builds) = start_builds();
        for (build, verification) in builds.iter().zip(verifications) {
            store_verified_build(&mut harness, 0, build, verification);
        }
        assert_eq!(find_manifest(&harness), None, "{verifications:?}");
    }
}

#[test]
fn a_round_with_an_upload_from_before_the_guard_is_built_without_it() {
    for (rules, expected) in [(Rules::V1, (Rule::BuiltIn, true)), (Rules::LATEST, (Rule::BuiltIn, false))] {
        let mut pair = LedgerPair::new(Keys::new(2, 2), Policy::new(2));
        pair.commit_block(BlockBody { rules, publication: pair.create_publication(), ..pair.create_body() });
        let submissions = vec![pair.create_submission(&[create_upload(0, 0)])];
        pair.commit_block(BlockBody { rules, submissions, ..pair.create_body() });
        pair.fill_round();
        let mut harness = Harness { pair, ..Harness::new(1) };
        harness.add_holder(0, &[0, 1]);
        harness.add_holder(1, &[]);
        let get_rule = |(_, task)| {
            if let Task::Build { base: Some(base), .. } = task { Some((base.rule, base.is_unguarded)) } else { None }
        };
        let actual = Vec::from_iter(list_builds(&harness.run_for(SETTLING_MS)).into_iter().filter_map(get_rule));
        assert_eq!(actual, [expected; 2], "{rules:?}");
    }
}

#[test]
fn a_shard_counts_only_for_the_list_that_it_was_built_from() {
    let (mut harness, builds) = start_builds();
    store_build(&mut harness, 0, &builds[1]);
    let mut foreign = ShardBuild { blobs: create_blobs(0, 98, 99), ..builds[0].clone() };
    foreign.base.as_mut().unwrap().list_hash = create_digest(97);
    store_blobs(&mut harness, &foreign.blobs);
    assert_eq!(find_manifest(&harness), None, "no worker has reported the build");
    store_build(&mut harness, 1, &foreign);
    assert_eq!(find_manifest(&harness), None, "the build had another list");
    store_build(&mut harness, 0, &builds[0]);
    assert_eq!(find_manifest(&harness), Some(create_manifest(&builds)));
    publish_manifest(&mut harness, create_manifest(&builds));
    assert!(harness.wrong_workers.is_empty());
}

#[test]
fn a_shard_and_its_serving_shard_come_from_one_build() {
    // In one of the two cases, the greatest shard hash and the greatest serving hash belong to different builds.
    for [first_seed, second_seed] in [[30, 31], [31, 30]] {
        let (mut harness, builds) = start_builds();
        store_build(&mut harness, 0, &builds[1]);
        let alternatives = [create_blobs(0, 20, first_seed), create_blobs(0, 21, second_seed)]
            .map(|blobs| ShardBuild { blobs, ..builds[0].clone() });
        alternatives.iter().for_each(|build| store_build(&mut harness, 0, build));
        let expected = alternatives.map(|build| Some(create_manifest(&[build, builds[1].clone()])));
        assert!(expected.contains(&find_manifest(&harness)));
    }
}

#[test]
fn a_shard_that_the_other_operator_lacks_is_built_again_and_its_builder_is_named() {
    let (mut harness, builds) = start_builds();
    store_build(&mut harness, 1, &ShardBuild { blobs: create_blobs(0, 999, 10), ..builds[0].clone() });
    store_build(&mut harness, 0, &builds[1]);
    for ShardBuild { version, index, base, .. } in builds.clone() {
        let task = Task::Build { version, index, base };
        (0..2).for_each(|number| harness.report_events(number, vec![Event::TaskEnded(task)]));
    }
    assert_eq!(list_builds(&harness.run_for(SETTLING_MS)), []);

    harness.conditions.peer_builds = Arc::new(builds.to_vec());
    let tasks = list_builds(&harness.run_for(STEP_MS));
    assert!(matches!(tasks[..], [(_, Task::Build { index: 0, .. })]), "{tasks:?}");
    assert_eq!(find_manifest(&harness), None);
    store_build(&mut harness, 0, &builds[0]);
    assert_eq!(find_manifest(&harness), Some(create_manifest(&builds)));
    publish_manifest(&mut harness, create_manifest(&builds));
    assert_eq!(harness.wrong_workers, ["worker-1"]);
}

#[test]
fn a_build_that_is_late_against_its_peers_also_runs_elsewhere() {
    let (mut harness, builds) = start_builds();
    assert_eq!(list_builds(&harness.run_for(2 * SETTLING_MS)), [], "no build has ended that could set a deadline");
    store_build(&mut harness, 0, &builds[0]);
    assert_eq!(list_builds(&harness.run_for(5 * SETTLING_MS)), []);
    let tasks = list_builds(&harness.run_for(SETTLING_MS));
    assert!(matches!(tasks[..], [(_, Task::Build { index: 1, .. })]), "{tasks:?}");
}

#[test]
fn a_build_is_repeated_only_if_its_second_copy_is_late() {
    for (copy_count, expected_count) in [(1, 1), (2, 0)] {
        let (mut harness, builds) = start_builds();
        store_build(&mut harness, 0, &builds[0]);
        harness.report_event(1, AggregationEvent::Built(Box::new(builds[1].clone()), Verification::Checksum));
        for number in [1, 0].into_iter().take(copy_count) {
            harness.report_events(number, builds[1].blobs.iter().copied().map(Event::Stored).collect());
        }
        let tasks = list_builds(&harness.run_for(4 * SETTLING_MS));
        assert_eq!(tasks.len(), expected_count, "copy_count={copy_count}: {tasks:?}");
        assert!(tasks.iter().all(|(_, task)| matches!(task, Task::Build { index: 1, .. })), "{tasks:?}");
    }
}

#[test]
fn a_new_primary_starts_a_build_again_only_if_its_second_copy_is_missing() {
    for (copy_count, expected_count) in [(1, 1), (2, 0)] {
        let (mut harness, builds) = (Harness::new(1), start_builds().1);
        harness.add_holder(0, &[0]);
        harness.add_holder(1, &[]);
        store_build(&mut harness, 0, &builds[0]);
        harness.report_event(1, AggregationEvent::Built(Box::new(builds[1].clone()), Verification::Checksum));
        for number in [1, 0].into_iter().take(copy_count) {
            harness.report_events(number, builds[1].blobs.iter().copied().map(Event::Stored).collect());
        }
        let tasks = list_builds(&harness.run_for(SETTLING_MS));
        assert_eq!(tasks.len(), expected_count, "copy_count={copy_count}: {tasks:?}");
        assert!(tasks.iter().all(|task| matches!(task, (0, Task::Build { index: 1, .. }))), "{tasks:?}");
    }
}
