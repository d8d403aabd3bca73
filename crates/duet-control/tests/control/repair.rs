//! The order and the targets of repairs, and what a drain waits for.

use std::collections::BTreeSet;

use duet_control::{Event, Registration, Release, Task, WorkerCommand, WorkerShortage};
use duet_ledger::{BlobId, BlockBody, Command, EPOCHS_PER_HOUR, Manifest, Policy, SegmentId};
use duet_protocol::{Parameters, Party, Round, UpdateOrigin, Version};

use crate::fixture::{Keys, LedgerPair, create_digest, create_upload};
use crate::scheduler::{Harness, SETTLING_MS, STEP_MS, create_registration, list_builds, list_restores};

/// Returns a harness with `version_count` published versions, and its required blobs.
fn create_history(version_count: u64) -> (Harness, Vec<BlobId>) {
    let mut harness = Harness::new(0);
    harness.pair = LedgerPair::new(Keys::new(1, 2), Policy::new(1));
    for version in 0..version_count {
        let submissions = vec![harness.pair.create_submission(&[create_upload(version, version)])];
        let publication = harness.pair.create_publication();
        harness.pair.commit_block(BlockBody { publication, submissions, ..harness.pair.create_body() });
    }
    let blobs = harness.pair.get_chain().list_required_blobs().collect();
    (harness, blobs)
}

fn add_worker(harness: &mut Harness, number: u64, zone: &str, blobs: &[BlobId]) {
    let mut registration = Registration { blobs: blobs.to_vec(), ..create_registration(number) };
    registration.info.zone = zone.into();
    harness.add_worker(number, registration);
}

/// Ends each restore in the step that starts it, and returns those that `succeeds`.
fn run_restores(harness: &mut Harness, duration_ms: u64, succeeds: impl Fn(u64, BlobId) -> bool) -> Vec<(u64, BlobId)> {
    let mut restored = Vec::new();
    for _ in 0..duration_ms / STEP_MS {
        for (number, blob) in list_restores(&harness.run_for(STEP_MS)) {
            let stored = succeeds(number, blob).then_some(Event::Stored(blob));
            restored.extend(stored.iter().map(|_| (number, blob)));
            harness.report_events(number, stored.into_iter().chain([Event::TaskEnded(Task::Restore(blob))]).collect());
        }
    }
    restored
}

fn is_drained(harness: &Harness) -> bool {
    harness.scheduler.list_workers().iter().any(|worker| worker.is_drained)
}

#[test]
fn builds_that_wait_for_their_totals_take_no_repair_slot() {
    let mut harness = Harness::new(0);
    let parameters = Parameters::new(128 * 1024, 1, 100);
    harness.pair = LedgerPair::new(Keys::with_parameters(parameters), Policy::new(1));
    let manifest = Manifest::from_shards((0..128).map(create_digest).collect());
    let publication = harness.pair.keys.sign_publication(harness.pair.get_chain(), manifest);
    harness.pair.commit_block(BlockBody { publication, ..harness.pair.create_body() });
    harness.pair.submit_uploads(&[create_upload(0, 0)]);
    (0..2).for_each(|number| _ = harness.add_holder(number, &[]));
    assert_eq!(list_builds(&harness.run_for(SETTLING_MS)).len(), 128);
    let segment = BlobId::Segment(harness.pair.get_chain().get_batches()[&Round(0)][0].segment);
    harness.report_events(1, vec![Event::Damaged(segment)]);
    assert_eq!(list_restores(&harness.run_for(SETTLING_MS)), [(1, segment)]);
}

#[test]
fn blobs_that_exist_nowhere_do_not_starve_an_older_one() {
    // The lists of the second history also fill a window of the archive, which has two.
    for (version_count, duration_ms) in [(1000, 10_000), (6200, 60_000)] {
        let (mut harness, blobs) = create_history(version_count);
        let (lists, others): (Vec<_>, Vec<_>) = blobs.iter().partition(|blob| matches!(blob, BlobId::List { .. }));
        let oldest = *lists.iter().min().unwrap();
        add_worker(&mut harness, 0, "", &[&others[..], &[oldest]].concat());
        add_worker(&mut harness, 1, "", &others);
        assert_eq!(run_restores(&mut harness, duration_ms, |_, blob| blob == oldest), [(1, oldest)]);
    }
}

#[test]
fn an_acked_upload_does_not_wait_for_the_repair_of_the_archive() {
    let (mut harness, blobs) = create_history(200);
    let active = Vec::from_iter(harness.pair.get_chain().list_active_blobs());
    add_worker(&mut harness, 0, "", &blobs);
    add_worker(&mut harness, 1, "", &active);
    assert!(list_restores(&harness.run_for(2 * SETTLING_MS)).len() < 100, "the slots are all taken");
    let segment = *active.iter().find(|blob| matches!(blob, BlobId::Segment(_))).unwrap();
    harness.report_events(1, vec![Event::Lost(segment)]);
    assert_eq!(list_restores(&harness.run_for(SETTLING_MS)), [(1, segment)]);
}

#[test]
fn a_failed_restore_moves_to_another_worker_even_in_the_same_zone() {
    let (mut harness, blobs) = create_history(1);
    for (number, zone, blobs) in [(0, "a", &blobs[..]), (1, "a", &[]), (2, "b", &[])] {
        add_worker(&mut harness, number, zone, blobs);
    }
    assert_eq!(run_restores(&mut harness, 3 * SETTLING_MS, |number, _| number != 2).len(), blobs.len());
}

#[test]
fn a_drain_waits_for_the_worker_in_the_unused_zone() {
    let (mut harness, blobs) = create_history(200);
    for (number, zone, blobs) in [(0, "a", &blobs[..]), (1, "a", &[]), (2, "b", &blobs), (3, "b", &[])] {
        add_worker(&mut harness, number, zone, blobs);
    }
    harness.conditions.draining_addresses.insert("worker-2".into());
    let restored = BTreeSet::from_iter(run_restores(&mut harness, 4 * SETTLING_MS, |_, _| true));
    assert_eq!(restored, blobs.iter().map(|blob| (3, *blob)).collect());
    assert!(is_drained(&harness));
}

#[test]
fn a_drain_ends_while_surplus_copies_of_segments_are_deleted() {
    let (mut harness, blobs) = create_history(6200);
    (0..3).for_each(|number| add_worker(&mut harness, number, "", &blobs));
    harness.conditions.draining_addresses.insert("worker-2".into());
    let segment = *blobs.iter().find(|blob| matches!(blob, BlobId::Segment(_))).unwrap();
    let has_ended = |_| {
        harness.report_events(2, vec![Event::Stored(segment), Event::Lost(segment)]);
        harness.run_for(STEP_MS);
        is_drained(&harness)
    };
    assert!((0..60_000 / STEP_MS).any(has_ended), "the drain has not ended");
}

/// Drains a returning worker that has the only copies of `returned`, and asserts that the drain ends once all have moved.
fn assert_drain_moves_blobs(mut harness: Harness, returned: &[BlobId], duration_ms: u64) {
    let required = Vec::from_iter(harness.pair.get_chain().list_required_blobs());
    let stored = Vec::from_iter(required.into_iter().filter(|blob| !returned.contains(blob)));
    (0..2).for_each(|number| add_worker(&mut harness, number, "", &stored));
    harness.conditions.draining_addresses.insert("worker-2".into());
    run_restores(&mut harness, 4 * SETTLING_MS, |_, _| false);
    add_worker(&mut harness, 2, "", returned);
    let mut restored = BTreeSet::new();
    for _ in 0..duration_ms / STEP_MS {
        let is_complete = restored.len() == 2 * returned.len();
        assert!(is_complete || !is_drained(&harness), "the drain ends after {} copies", restored.len());
        restored.extend(run_restores(&mut harness, STEP_MS, |_, _| true));
    }
    assert_eq!(restored, returned.iter().flat_map(|blob| [(0, *blob), (1, *blob)]).collect());
    assert!(is_drained(&harness));
}

/// Returns whether `blob` is a shard of version 0, or the list of round 0 or 1.
fn is_oldest(blob: &BlobId) -> bool {
    matches!(blob, BlobId::Shard { version: Version(0), .. } | BlobId::List { round: Round(0 | 1), .. })
}

#[test]
fn a_drain_moves_the_files_that_were_unavailable() {
    // In the second history those versions lie in an older window of the archive.
    for version_count in [20, 4200] {
        let (harness, blobs) = create_history(version_count);
        let returned = Vec::from_iter(blobs.into_iter().filter(is_oldest));
        assert_eq!(returned.len(), 4);
        assert_drain_moves_blobs(harness, &returned, 20_000);
    }
}

#[test]
fn a_drain_does_not_wait_for_unavailable_files() {
    for version_count in [20, 4200] {
        let (mut harness, mut blobs) = create_history(version_count);
        blobs.retain(|blob| !is_oldest(blob));
        (0..3).for_each(|number| add_worker(&mut harness, number, "", &blobs));
        harness.conditions.draining_addresses.insert("worker-2".into());
        run_restores(&mut harness, 20_000, |_, _| false);
        assert!(is_drained(&harness));
        assert_eq!(harness.scheduler.get_progress(harness.pair.get_chain()).unavailable_blob_count, 4);
    }
}

#[test]
fn a_drain_moves_a_list_whose_record_awaits_the_backfill() {
    let (mut harness, blobs) = create_history(300);
    let checkpoint = harness.pair.get_chain().export_checkpoint();
    harness.pair.leader = harness.pair.keys.create_ledger(Party::Leader, &harness.pair.policy);
    harness.pair.leader.apply(Command::Adopt(Box::new(checkpoint))).unwrap();
    let required = BTreeSet::from_iter(harness.pair.get_chain().list_required_blobs());
    let list = blobs.into_iter().find(|blob| !required.contains(blob)).unwrap();
    assert_drain_moves_blobs(harness, &[list], 10_000);
}

#[test]
fn copies_in_one_zone_get_another_when_a_second_zone_has_space() {
    let (mut harness, blobs) = create_history(3);
    for (number, zone, blobs) in [(0, "a", &blobs[..]), (1, "a", &blobs), (2, "a", &[]), (3, "b", &[])] {
        add_worker(&mut harness, number, zone, blobs);
    }
    harness.workers.get_mut(&3).unwrap().load.has_space = false;
    assert_eq!(run_restores(&mut harness, 2 * SETTLING_MS, |_, _| true), []);
    harness.workers.get_mut(&3).unwrap().load.has_space = true;
    let restored = run_restores(&mut harness, 2 * SETTLING_MS, |_, _| true);
    assert_eq!(restored, Vec::from_iter(blobs.iter().map(|blob| (3, *blob))));
}

#[test]
fn a_full_worker_restores_only_what_the_publication_writes_and_its_damaged_copies() {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[]);
    add_worker(&mut harness, 1, "", &[]);
    harness.workers.get_mut(&1).unwrap().load.has_space = false;
    let [list, shard, ..] = harness.workers[&0].blobs[..] else { panic!("expected a list and a shard") };
    harness.report_events(1, vec![Event::Damaged(shard)]);
    assert_eq!(run_restores(&mut harness, 3 * SETTLING_MS, |_, _| true), [(1, list), (1, shard)]);
}

/// Registers three workers in `zones`. Workers 0 and 1 store 10 versions, and worker 0 is full.
fn create_harness_with_full_worker(zones: [&str; 3]) -> Harness {
    let (mut harness, blobs) = create_history(10);
    let mut registration = Registration { blobs: blobs.clone(), ..create_registration(0) };
    (registration.info.zone, registration.load.has_space) = (zones[0].into(), false);
    harness.add_worker(0, registration);
    add_worker(&mut harness, 1, zones[1], &blobs);
    add_worker(&mut harness, 2, zones[2], &[]);
    harness
}

#[test]
fn a_new_primary_moves_the_latest_versions_from_a_full_worker_and_never_back() {
    for zones in [["", "", ""], ["a", "b", "a"], ["a", "b", "c"]] {
        let mut harness = create_harness_with_full_worker(zones);
        let restored = run_restores(&mut harness, 2 * SETTLING_MS, |_, _| true);
        let get_version = |&(number, blob): &(u64, BlobId)| match blob {
            BlobId::Shard { version, .. } => Some((number, version.0)),
            BlobId::List { round, .. } => Some((number, round.get_output_version().0)),
            _ => None,
        };
        assert_eq!(BTreeSet::from_iter(restored.iter().filter_map(get_version)), [(2, 7), (2, 8), (2, 9)].into());
        let list_events = |&(_, blob): &(u64, BlobId)| [Event::Lost(blob), Event::TaskEnded(Task::DeleteSurplus(blob))];
        harness.report_events(0, restored.iter().flat_map(list_events).collect());
        for (number, has_space) in [(0, true), (2, false)] {
            harness.workers.get_mut(&number).unwrap().load.has_space = has_space;
        }
        harness.report_events(2, restored.iter().map(|(_, blob)| Event::Stored(*blob)).collect());
        assert_eq!(run_restores(&mut harness, 2 * SETTLING_MS, |_, _| true), []);
    }
}

#[test]
fn a_release_record_is_copied_to_every_worker_and_a_drain_waits_for_it() {
    let mut harness = Harness::new(0);
    (0..3).for_each(|number| _ = harness.add_holder(number, &[]));
    let release = Release { round: Round(7), list_hash: create_digest(7) };
    harness.report_events(0, vec![Event::Released(release)]);
    harness.conditions.draining_addresses.insert("worker-0".into());
    harness.run_for(SETTLING_MS);
    for number in 1..3 {
        assert!(!is_drained(&harness), "fewer than copy_count other workers have the record");
        harness.report_events(number, vec![Event::ReleaseRecorded(release.round)]);
    }
    assert!(is_drained(&harness));
    harness.add_holder(3, &[]);
    let commands = harness.run_for(STEP_MS);
    assert!(
        commands.iter().any(|command| matches!(command, (3, WorkerCommand::RecordRelease(sent)) if *sent == release))
    );
}

#[test]
fn workers_without_any_release_record_get_that_of_the_latest_version() {
    let (mut harness, blobs) = create_history(3);
    add_worker(&mut harness, 0, "", &blobs);
    let list_hash = harness.pair.get_chain().get_version(Version(2)).unwrap().record.list.hash;
    let expected = Release { round: Round(1), list_hash };
    let commands = harness.run_for(SETTLING_MS);
    assert!(
        commands.iter().any(|(_, command)| matches!(command, WorkerCommand::RecordRelease(sent) if *sent == expected))
    );
}

#[test]
fn a_part_of_a_catalog_update_that_is_not_agreed_is_deleted_after_an_hour() {
    let (mut harness, _) = create_history(1);
    let part = BlobId::UpdatePart { origin: UpdateOrigin::Catalog(0), index: 0, hash: create_digest(1) };
    add_worker(&mut harness, 0, "", &[part]);
    for (epoch_count, is_deleted) in [(0, false), (EPOCHS_PER_HOUR - 1, false), (1, true)] {
        (0..epoch_count).for_each(|_| harness.pair.advance_epoch());
        let is_deletion = |(_, command): &(u64, _)| matches!(command, WorkerCommand::Delete(blob) if *blob == part);
        assert_eq!(harness.run_for(SETTLING_MS).iter().any(is_deletion), is_deleted, "epoch_count={epoch_count}");
    }
}

#[test]
fn many_deletions_are_sent_in_small_messages() {
    const GARBAGE_COUNT: u64 = 10_000;
    let (mut harness, _) = create_history(1);
    (0..6)
        .for_each(|_| _ = harness.pair.commit_block(BlockBody { advances_epoch: true, ..harness.pair.create_body() }));
    let garbage = (0..GARBAGE_COUNT).map(|seed| BlobId::Segment(SegmentId { epoch: 1, hash: create_digest(seed) }));
    add_worker(&mut harness, 0, "", &Vec::from_iter(garbage));
    let is_deletion = |(_, command): &(u64, WorkerCommand)| matches!(command, WorkerCommand::Delete(_));
    let counts =
        Vec::from_iter((0..50).map(|_| harness.run_for(STEP_MS).into_iter().filter(is_deletion).count() as u64));
    assert!(counts.iter().all(|count| *count <= 1024) && counts.iter().sum::<u64>() == GARBAGE_COUNT, "{counts:?}");
}

#[test]
fn a_surplus_copy_is_deleted_in_the_zone_that_has_two() {
    let (mut harness, blobs) = create_history(20);
    for (number, zone) in [(0, "a"), (1, "b"), (2, "b")] {
        add_worker(&mut harness, number, zone, &blobs);
    }
    let mut deleted = Vec::new();
    for _ in 0..4 * SETTLING_MS / STEP_MS {
        for (number, command) in harness.run_for(STEP_MS) {
            if let WorkerCommand::Run(task @ Task::DeleteSurplus(blob)) = command {
                assert_ne!(number, 0, "the only copy in zone a must stay");
                harness.report_events(number, vec![Event::Lost(blob), Event::TaskEnded(task)]);
                deleted.push(blob);
            }
        }
    }
    assert_eq!((deleted.len(), BTreeSet::from_iter(deleted)), (blobs.len(), BTreeSet::from_iter(blobs)));
}

#[test]
fn the_other_operator_judges_its_disks_by_its_own_copy_count() {
    let mut harness = Harness::new(0);
    (0..2).for_each(|number| _ = harness.add_holder(number, &[]));
    for shortage in [None, Some(WorkerShortage::DisksFull), Some(WorkerShortage::TooFew)] {
        harness.conditions.peer_shortage = shortage;
        harness.run_for(SETTLING_MS);
        assert_eq!(harness.scheduler.are_disks_full(), shortage == Some(WorkerShortage::DisksFull));
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the copies stay in the reserve")]
    fn the_reserve_of_a_worker_is_freed_if_its_whole_zone_is_full() {
        let mut harness = create_harness_with_full_worker(["a", "b", "b"]);
        assert!(!run_restores(&mut harness, 2 * SETTLING_MS, |_, _| true).is_empty(), "the copies stay in the reserve");
    }
}
