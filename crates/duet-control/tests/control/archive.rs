//! What the scheduler concludes about old versions from its workers' files.

use std::collections::BTreeSet;
use std::time::Duration;

use duet_control::{AbsentVersions, Event, EvictionTimer, Registration, WorkerCommand};
use duet_ledger::{BlobId, BlockBody, Command, Eviction, Manifest, Policy};
use duet_protocol::{Party, Version};

use crate::fixture::{Keys, LedgerPair, create_digest, create_manifest};
use crate::scheduler::{Harness, SETTLING_MS, create_registration, list_restores};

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

/// Polls `timer` at `second`, logs the result in the leader's ledger, and returns the eviction's new effective end.
fn poll_eviction(
    pair: &mut LedgerPair,
    timer: &mut EvictionTimer,
    second: u64,
    are_disks_full: bool,
    worker_count: u32,
) -> Option<Version> {
    let eviction =
        timer.poll_eviction(Duration::from_secs(second), pair.get_chain(), are_disks_full, false, worker_count)?;
    pair.leader.apply(Command::SetEviction(eviction)).unwrap();
    Some(pair.get_chain().get_eviction_end())
}

/// Polls `timer` every 5 s during `seconds`, and returns the eviction ends that it logs in the leader's ledger.
fn poll_evictions(
    pair: &mut LedgerPair,
    timer: &mut EvictionTimer,
    seconds: std::ops::Range<u64>,
    are_disks_full: bool,
) -> Vec<u64> {
    seconds.step_by(5).filter_map(|second| Some(poll_eviction(pair, timer, second, are_disks_full, 2)?.0)).collect()
}

#[test]
fn full_disks_evict_only_the_other_operators_versions_and_only_until_they_have_space() {
    let mut pair = create_upgraded_harness(&[]).pair;
    let policy = Policy { retained_lists: 5, retained_list_days: 0, ..Policy::new(2) };
    pair.leader.apply(Command::SetRetention(policy.get_retention())).unwrap();
    let timer = &mut EvictionTimer::new(Duration::ZERO);
    pair.fill_round();
    assert_eq!(poll_evictions(&mut pair, timer, 0..100, true), [0; 0], "a publication is about to free space");
    pair.publish_version();
    let blobs = Vec::from_iter(pair.get_chain().list_required_blobs());
    assert_eq!(poll_evictions(&mut pair, timer, 100..200, true), [9, 13, 15, 16, 17]);
    let is_evicted = |blob: &BlobId| matches!(blob, BlobId::List { round, .. } if round.0 < 16);
    assert!(blobs.iter().all(|blob| pair.get_chain().is_evicted(blob) == is_evicted(blob)));
    assert!(!blobs.iter().any(|blob| pair.get_chain().is_garbage(blob)));
    assert!(!pair.get_chain().list_required_blobs().any(|blob| is_evicted(&blob)));
    assert_eq!(poll_evictions(&mut pair, timer, 200..4000, false), [0]);
    assert_eq!(Vec::from_iter(pair.get_chain().list_required_blobs()), blobs);
}

#[test]
fn new_versions_displace_the_oldest_after_an_eviction() {
    let mut pair = create_upgraded_harness(&[]).pair;
    let policy = Policy { retained_lists: 5, retained_list_days: 0, ..Policy::new(2) };
    pair.leader.apply(Command::SetRetention(policy.get_retention())).unwrap();
    let timer = &mut EvictionTimer::new(Duration::ZERO);
    let [end] = poll_evictions(&mut pair, timer, 0..15, true)[..] else { panic!("expected one eviction") };
    for count in 1..4 {
        pair.fill_round();
        pair.publish_version();
        assert_eq!(pair.get_chain().find_evictable_versions().unwrap().start, Version(end + count));
    }
}

/// Returns a harness whose worker stores the lists of rounds 0 to 3, which are evicted, and its timer.
fn create_evicting_harness() -> (Harness, EvictionTimer) {
    let (mut harness, mut timer) = (create_upgraded_harness(&[]), EvictionTimer::new(Duration::ZERO));
    let policy = Policy { retained_lists: 11, retained_list_days: 0, ..Policy::new(2) };
    harness.pair.leader.apply(Command::SetRetention(policy.get_retention())).unwrap();
    assert_eq!(poll_evictions(&mut harness.pair, &mut timer, 0..15, true), [5]);
    (harness, timer)
}

#[test]
fn a_sealed_round_defers_no_eviction_while_a_worker_is_out_of_space() {
    let (mut harness, mut timer) = create_evicting_harness();
    harness.pair.fill_round();
    for (second, is_out_of_space) in [(20, false), (25, true)] {
        let end = timer.poll_eviction(Duration::from_secs(second), harness.pair.get_chain(), true, is_out_of_space, 2);
        assert_eq!(end.is_some(), is_out_of_space);
    }
}

#[test]
fn an_eviction_ends_when_a_worker_returns() {
    let (Harness { mut pair, .. }, mut timer) = create_evicting_harness();
    for (worker_count, expected) in [(1, None), (2, None), (3, Some(Version(0))), (4, None)] {
        assert_eq!(poll_eviction(&mut pair, &mut timer, 15, false, worker_count), expected);
    }
}

/// Restores the leader's ledger from a snapshot, and returns the timer of a new term.
fn replace_primary(pair: &mut LedgerPair) -> EvictionTimer {
    pair.leader = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
    EvictionTimer::new(Duration::ZERO)
}

#[test]
fn a_new_primary_ends_an_eviction_when_a_worker_returns() {
    // In the last case the worker has returned before the first poll.
    for earlier_counts in [&[2][..], &[1, 2], &[]] {
        let (Harness { mut pair, .. }, _) = create_evicting_harness();
        let mut timer = replace_primary(&mut pair);
        let mut poll_timer = |worker_count| poll_eviction(&mut pair, &mut timer, 0, false, worker_count);
        assert!(earlier_counts.iter().all(|count| poll_timer(*count).is_none()));
        assert_eq!(poll_timer(3), Some(Version(0)), "the eviction outlasts the worker's absence");
    }
}

/// Returns a ledger whose eviction of the versions before 5 was suspended by a third worker at 15 s, and its timer.
fn create_ended_eviction() -> (LedgerPair, EvictionTimer) {
    let (Harness { mut pair, .. }, mut timer) = create_evicting_harness();
    assert_eq!(poll_eviction(&mut pair, &mut timer, 15, false, 3), Some(Version(0)));
    (pair, timer)
}

#[test]
fn an_eviction_resumes_at_once_if_the_disks_fill_after_a_workers_return() {
    // If the disks fill even with the third worker, its presence must not end the eviction again.
    for (worker_count, expected_end) in [(2, Some(Version(0))), (3, None)] {
        for has_new_primary in [false, true] {
            let (mut pair, mut timer) = create_ended_eviction();
            pair.complete_rounds(3);
            if has_new_primary {
                timer = replace_primary(&mut pair);
            }
            assert_eq!(poll_eviction(&mut pair, &mut timer, 20, false, 3), None);
            assert_eq!(poll_eviction(&mut pair, &mut timer, 20, true, worker_count), Some(Version(8)));
            assert_eq!(poll_eviction(&mut pair, &mut timer, 20, true, worker_count), None);
            assert_eq!(poll_eviction(&mut pair, &mut timer, 20, false, 3), expected_end);
        }
    }
}

#[test]
fn only_a_suspended_eviction_with_full_disks_precedes_the_routine_poll() {
    let (mut pair, mut timer) = create_ended_eviction();
    let is_due = |pair: &LedgerPair, timer: &EvictionTimer, second| {
        [false, true].map(|may_be_full| timer.is_poll_due(Duration::from_secs(second), pair.get_chain(), may_be_full))
    };
    assert_eq!(is_due(&pair, &timer, 16), [false, true], "uploads stay stopped until the routine poll");
    assert_eq!(poll_eviction(&mut pair, &mut timer, 16, true, 2), Some(Version(5)));
    assert_eq!([20, 21].map(|second| is_due(&pair, &timer, second)), [[false; 2], [true; 2]]);
}

#[test]
fn an_eviction_does_not_resume_after_an_hour_with_space() {
    let (mut pair, mut timer) = create_ended_eviction();
    assert_eq!(poll_evictions(&mut pair, &mut timer, 20..4000, false), [0]);
    assert_eq!(pair.get_chain().get_eviction(), Eviction::default());
    assert_eq!(poll_evictions(&mut pair, &mut timer, 4000..4010, true), [0; 0]);
}

#[test]
fn an_eviction_can_resume_for_an_hour_after_a_late_return() {
    let (Harness { mut pair, .. }, mut timer) = create_evicting_harness();
    assert_eq!(poll_evictions(&mut pair, &mut timer, 15..3600, false), [0; 0]);
    assert_eq!(poll_eviction(&mut pair, &mut timer, 3600, false, 3), Some(Version(0)));
    assert_eq!(poll_evictions(&mut pair, &mut timer, 3605..7000, false), [0; 0]);
    assert_eq!(poll_eviction(&mut pair, &mut timer, 7000, true, 2), Some(Version(5)));
}

#[test]
fn the_hourly_retry_does_not_end_an_eviction_that_was_just_extended() {
    let (Harness { mut pair, .. }, mut timer) = create_evicting_harness();
    assert_eq!(poll_evictions(&mut pair, &mut timer, 15..3610, false), [0; 0]);
    timer.record_full_disks();
    assert_eq!(poll_evictions(&mut pair, &mut timer, 3610..7210, false), [6], "the retry ignores the full disks");
    assert_eq!(poll_evictions(&mut pair, &mut timer, 7210..7300, false), [0]);
}

#[test]
fn disks_that_fill_between_two_polls_extend_an_eviction_but_start_none() {
    let (mut harness, mut timer) = create_evicting_harness();
    harness.add_worker(1, create_registration(1));
    let mut fill_disks_briefly = |harness: &mut Harness, seconds| {
        for has_space in [false, true] {
            harness.workers.get_mut(&1).unwrap().load.has_space = has_space;
            harness.report_events(1, Vec::new());
            harness.run_for(100);
        }
        assert_eq!([(); 2].map(|()| harness.scheduler.poll_full_disks()), [true, false]);
        timer.record_full_disks();
        poll_evictions(&mut harness.pair, &mut timer, seconds, false)
    };
    assert_eq!(fill_disks_briefly(&mut harness, 15..30), [0; 0], "the disks were full at the previous poll");
    assert_eq!(fill_disks_briefly(&mut harness, 30..45), [6]);
    harness.pair.leader.apply(Command::SetEviction(Eviction::default())).unwrap();
    assert_eq!(fill_disks_briefly(&mut harness, 45..60), [0; 0]);
}

#[test]
fn an_evicted_blob_is_stored_and_repaired_until_the_other_operator_confirms_it() {
    let (mut harness, _) = create_evicting_harness();
    let evicted = harness.scheduler.list_evicted_blobs(harness.pair.get_chain());
    assert_eq!(evicted.len(), 4);
    harness.add_worker(1, create_registration(1));
    // The other operator also names blobs that it was not asked about.
    harness.scheduler.confirm_evictions(harness.pair.get_chain().list_required_blobs().chain([evicted[0]]).collect());
    let commands = harness.run_for(SETTLING_MS);
    let deleted = commands.iter().filter_map(|(_, command)| match command {
        WorkerCommand::Delete(blob) => Some(*blob),
        _ => None,
    });
    assert_eq!(Vec::from_iter(deleted), evicted[..1]);
    let restored = BTreeSet::from_iter(list_restores(&commands).into_iter().map(|(_, blob)| blob));
    assert_eq!(Vec::from_iter(evicted.iter().map(|blob| restored.contains(blob))), [false, true, true, true]);
}

#[test]
fn an_operator_confirms_only_the_blobs_of_which_it_keeps_all_copies() {
    let (mut harness, _) = create_evicting_harness();
    let mut blobs = Vec::from_iter(harness.pair.get_chain().list_required_blobs().take(2));
    blobs.extend(harness.scheduler.list_evicted_blobs(harness.pair.get_chain()));
    assert_eq!(harness.scheduler.find_replicated_blobs(harness.pair.get_chain(), blobs.clone()), []);
    harness.add_worker(1, Registration { blobs: blobs.clone(), ..create_registration(1) });
    harness.report_events(1, vec![Event::Damaged(blobs[1])]);
    harness.run_for(SETTLING_MS);
    assert_eq!(harness.scheduler.find_replicated_blobs(harness.pair.get_chain(), blobs.clone()), blobs[..1]);
}

#[test]
fn a_model_is_missing_if_both_operators_lack_the_same_part_of_its_reversal() {
    let create_harness = |is_lost: fn(&BlobId) -> bool| {
        let mut harness = Harness::new(0);
        let pair = &mut harness.pair;
        *pair = LedgerPair::new(Keys::new(2, 2), Policy { retained_models: 10, ..Policy::new(2) });
        pair.publish_version();
        pair.fill_round();
        let shards = create_manifest(Version(1)).shards;
        let manifest = Manifest {
            serving_shards: shards.clone(),
            shards,
            reversal_parts: [(0, create_digest(9))].into(),
            gram: None,
        };
        let publication = pair.keys.sign_publication(pair.get_chain(), manifest);
        pair.commit_block(BlockBody { publication, ..pair.create_body() });
        pair.complete_rounds(3);
        let blobs = pair.get_chain().list_required_blobs().filter(|blob| !is_lost(blob)).collect();
        harness.add_worker(0, Registration { blobs, ..create_registration(0) });
        harness.run_for(SETTLING_MS);
        harness
    };
    let without_part = create_harness(|blob| matches!(blob, BlobId::UpdatePart { .. }));
    let without_shard = create_harness(|blob| matches!(blob, BlobId::Shard { version: Version(1), index: 0, .. }));
    let absent = find_absent_versions(&without_part);
    assert_eq!(Vec::from_iter(filter_candidates(&without_part, absent.clone()).models.into_keys()), [Version(1)]);
    assert_eq!(filter_candidates(&without_shard, absent), AbsentVersions::default());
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

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the recovered ledger has no eviction")]
    fn an_eviction_resumes_at_once_after_the_loss_of_all_coordinators_disks() {
        let mut pair = create_evicting_harness().0.pair;
        let (end, retention) = (pair.get_chain().get_eviction_end(), pair.get_chain().get_retention_policy().unwrap());
        pair.leader = pair.keys.create_ledger(Party::Leader, &pair.policy);
        pair.leader.apply(Command::Adopt(Box::new(pair.helper.get_chain().export_checkpoint()))).unwrap();
        pair.leader.apply(Command::SetRetention(retention)).unwrap();
        poll_eviction(&mut pair, &mut EvictionTimer::new(Duration::ZERO), 0, true, 2);
        assert_eq!(pair.get_chain().get_eviction_end(), end, "the recovered ledger has no eviction");
    }
}
