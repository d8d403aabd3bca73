//! Work that is late or keeps failing moves to another worker.

use duet_control::aggregation::{AggregationCommand, AggregationEvent, MultisetHash, PassKind, RowWidths, TotalQuery};
use duet_control::{Event, Fault, Registration, Task, WorkerCommand};
use duet_ledger::BlobId;
use duet_protocol::Round;

use crate::scheduler::{
    Commands, Harness, SETTLING_MS, STEP_MS, create_registration, find_plan_members, get_ids, list_assignments,
    list_builds, list_restores,
};

/// The time within which a sealed round must be published.
const PUBLICATION_TIMEOUT_MS: u64 = 10_000;

/// Returns the workers that are told to discard an accumulator.
fn list_discards(commands: &Commands) -> Vec<u64> {
    let is_discard = |command: &WorkerCommand| {
        matches!(command, WorkerCommand::Aggregate(AggregationCommand::DiscardAccumulator(_)))
    };
    commands.iter().filter(|(_, command)| is_discard(command)).map(|(number, _)| *number).collect()
}

#[test]
fn a_batch_that_its_worker_never_evaluates_moves_to_another_worker() {
    let mut harness = Harness::new(3);
    (0..3).for_each(|number| _ = harness.add_holder(number, &[]));
    let [(stuck_number, stuck_index), first, second] = list_assignments(&harness.run_for(SETTLING_MS))[..] else {
        panic!("expected three assignments")
    };
    for (number, index) in [first, second] {
        harness.report_event(number, AggregationEvent::Evaluated(Round(0), index));
    }
    let assignments = list_assignments(&harness.run_for(6 * PUBLICATION_TIMEOUT_MS));
    let has_moved = assignments.iter().any(|&(number, index)| number != stuck_number && index == stuck_index);
    assert!(has_moved, "no other worker has got the batch");
}

#[test]
fn a_late_worker_loses_its_whole_accumulator_and_its_late_result_is_ignored() {
    let mut harness = Harness::new(3);
    harness.add_holder(0, &[0]);
    assert_eq!(list_assignments(&harness.run_for(SETTLING_MS)), [(0, 1), (0, 2)]);
    harness.add_holder(1, &[]);
    let commands = harness.run_for(PUBLICATION_TIMEOUT_MS);
    assert_eq!((list_discards(&commands), list_assignments(&commands)), (vec![0], vec![(1, 0), (1, 1), (1, 2)]));
    for (number, expected) in [(0, None), (1, get_ids(&[1]))] {
        (0..3).for_each(|index| harness.report_event(number, AggregationEvent::Evaluated(Round(0), index)));
        assert_eq!(find_plan_members(&harness.run_for(STEP_MS)), expected);
    }
}

#[test]
fn workers_that_are_all_slow_repeat_no_batch() {
    let mut harness = Harness::new(3);
    (0..4).for_each(|number| _ = harness.add_holder(number, &[]));
    let assignments = list_assignments(&harness.run_for(SETTLING_MS));
    assert_eq!(assignments.len(), 3);
    for (number, index) in assignments {
        assert_eq!(list_assignments(&harness.run_for(2 * PUBLICATION_TIMEOUT_MS)), []);
        harness.report_event(number, AggregationEvent::Evaluated(Round(0), index));
    }
}

#[test]
fn a_worker_with_a_long_queue_keeps_it_while_it_makes_progress() {
    let mut harness = Harness::new(4);
    harness.add_holder(0, &[]);
    assert_eq!(list_assignments(&harness.run_for(SETTLING_MS)).len(), 4);
    harness.add_holder(1, &[]);
    for index in 0..4 {
        assert_eq!(list_assignments(&harness.run_for(PUBLICATION_TIMEOUT_MS / 2)), []);
        harness.report_event(0, AggregationEvent::Evaluated(Round(0), index));
    }
}

#[test]
fn a_batch_that_keeps_failing_goes_to_each_worker_in_turn() {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[]);
    harness.add_worker(1, create_registration(1));
    for number in [0, 0, 1, 1, 0] {
        assert_eq!(list_assignments(&harness.run_for(SETTLING_MS)), [(number, 0)]);
        harness.report_event(number, AggregationEvent::EvaluationFailed(Round(0), 0));
    }
}

#[test]
fn a_worker_that_is_late_in_two_consecutive_rounds_is_cordoned() {
    let mut harness = Harness::new(1);
    (0..3).for_each(|number| _ = harness.add_holder(number, &[]));
    let id = harness.workers[&0].session.worker;
    for (round, expected) in [(Round(0), None), (Round(1), Some(Fault::MissedLeases))] {
        let segment = harness.pair.get_chain().get_batches()[&round][0].segment;
        harness.report_event(0, AggregationEvent::Claimed(segment));
        assert_eq!(list_discards(&harness.run_for(PUBLICATION_TIMEOUT_MS)), [0]);
        assert_eq!(harness.scheduler.get_directory().get_member(id).unwrap().state.get_fault(), expected);
        harness.pair.publish_version();
        harness.pair.fill_round();
    }
}

/// Workers 1 and 2 are fast in rounds 1 and 2. From then on, a batch takes about 4 s on any worker.
#[test]
fn a_worker_is_not_late_again_if_the_repetition_took_as_long() {
    let mut harness = Harness::new(1);
    (0..3).for_each(|number| _ = harness.add_holder(number, &[]));
    let cases = [(0, SETTLING_MS, vec![]), (1, 200, vec![]), (2, 200, vec![]), (0, 4000, vec![0]), (0, 4000, vec![])];
    for (round, (claimant, duration_ms, expected_discards)) in (0..).map(Round).zip(cases) {
        let segment = harness.pair.get_chain().get_batches()[&round][0].segment;
        harness.report_event(claimant, AggregationEvent::Claimed(segment));
        let commands = harness.run_for(duration_ms);
        assert_eq!(list_discards(&commands), expected_discards, "round {round}");
        let repeater = list_assignments(&commands).into_iter().map(|(number, _)| number).find(|n| *n != claimant);
        harness.run_for(if repeater.is_some() { 2000 } else { 0 });
        harness.report_event(repeater.unwrap_or(claimant), AggregationEvent::Evaluated(round, 0));
        harness.pair.publish_version();
        harness.pair.fill_round();
    }
}

/// Leaves one repair of a sealed list unanswered, and every repetition of it. Returns the number of further workers that
/// get it in time.
fn count_repeated_list_repairs(worker_count: u64) -> usize {
    let mut harness = Harness::new(1);
    let (lists, blobs): (Vec<_>, Vec<_>) =
        harness.pair.get_chain().list_required_blobs().partition(|blob| matches!(blob, BlobId::List { .. }));
    for number in 0..worker_count {
        let blobs = if number < 2 { blobs.clone() } else { Vec::new() };
        harness.add_worker(number, Registration { blobs, ..create_registration(number) });
    }
    let [(finished_number, list), (stuck_number, _)] = list_restores(&harness.run_for(SETTLING_MS))[..] else {
        panic!("expected two restores of {lists:?}")
    };
    let task = Task::Restore(list);
    harness.report_events(finished_number, vec![Event::Stored(list), Event::TaskEnded(task)]);
    let restores = list_restores(&harness.run_for(PUBLICATION_TIMEOUT_MS));
    restores.iter().filter(|&&(number, blob)| number != stuck_number && blob == list).count()
}

#[test]
fn a_copy_of_a_sealed_list_that_one_worker_cannot_load_is_made_by_another() {
    assert!(count_repeated_list_repairs(4) >= 1, "no other worker has been asked for the copy");
}

#[test]
fn builds_and_parts_without_a_finished_peer_also_start_on_an_idle_worker() {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[0]);
    (1..3).for_each(|number| _ = harness.add_holder(number, &[]));
    let builds = list_builds(&harness.run_for(SETTLING_MS));
    let [(number, _)] = list_builds(&harness.run_for(9 * PUBLICATION_TIMEOUT_MS))[..] else {
        panic!("expected one repeated build")
    };
    assert!(builds.iter().all(|(owner, _)| *owner != number));

    let widths = RowWidths::new(&[Some(duet_dpf::Width::Bits32)]);
    let query = TotalQuery { round: Round(0), shard_index: 0, kind: PassKind::Widened, widths };
    harness.report_event(0, AggregationEvent::TotalRequested(query));
    let mut commands = harness.run_for(4 * PUBLICATION_TIMEOUT_MS);
    commands.retain(|(_, command)| matches!(command, WorkerCommand::Aggregate(AggregationCommand::EvaluatePart(..))));
    assert!(matches!(commands[..], [(0, _), (1, _), (2, _)] | [(0, _), (2, _), (1, _)]), "{commands:?}");
}

#[test]
fn a_round_is_evaluated_again_once_its_sums_have_been_wrong_for_long() {
    let mut harness = Harness::new(2);
    (0..2).for_each(|number| _ = harness.add_holder(number, &[number as u32]));
    harness.run_for(SETTLING_MS);
    let (right_hash, wrong_hash) = (harness.hash_first_round(), MultisetHash::default());
    let mut report_mismatches = |hash, seconds| {
        let mut commands = Vec::new();
        for _ in 0..seconds {
            harness.report_event(0, AggregationEvent::SumMismatched(Round(0), hash));
            commands.extend(harness.run_for(1000));
        }
        let is_confirmed = commands
            .iter()
            .any(|(_, command)| matches!(command, WorkerCommand::Aggregate(AggregationCommand::ConfirmHash(..))));
        (is_confirmed, list_discards(&commands), list_assignments(&commands).len())
    };
    assert_eq!(report_mismatches(right_hash, 20), (true, vec![], 0));
    assert_eq!(report_mismatches(wrong_hash, 10), (false, vec![], 0));
    assert_eq!(report_mismatches(wrong_hash, 5), (false, vec![0, 1], 2));
}

#[test]
fn a_worker_loses_its_accumulator_only_if_its_subtraction_does_not_end() {
    for (has_ended, expected) in [(true, (vec![], vec![])), (false, (vec![0], vec![(1, 0)]))] {
        let mut harness = Harness::new(1);
        harness.add_holder(0, &[0]);
        harness.add_holder(1, &[]);
        harness.run_for(SETTLING_MS);
        harness.report_event(0, AggregationEvent::SubtractionPending(Round(0)));
        assert_eq!(list_assignments(&harness.run_for(1000)), []);
        if has_ended {
            harness.report_event(0, AggregationEvent::SubtractionEnded(Round(0)));
        }
        let commands = harness.run_for(SETTLING_MS);
        assert_eq!((list_discards(&commands), list_assignments(&commands)), expected);
    }
}

/// Returns the number of workers that get the only part of a pass in `duration_ms`, if none of them ends it.
fn count_attempts_at_single_part(duration_ms: u64) -> usize {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[0]);
    (1..4).for_each(|number| _ = harness.add_holder(number, &[]));
    harness.run_for(SETTLING_MS);
    for shard_index in 0..2 {
        let widths = RowWidths::new(&[Some(duet_dpf::Width::Bits32)]);
        let query = TotalQuery { round: Round(0), shard_index, kind: PassKind::Widened, widths };
        harness.report_event(0, AggregationEvent::TotalRequested(query));
    }
    let mut commands = harness.run_for(duration_ms);
    commands.retain(|(_, command)| matches!(command, WorkerCommand::Aggregate(AggregationCommand::EvaluatePart(..))));
    commands.len()
}

#[test]
fn the_only_part_of_a_pass_is_repeated_early() {
    assert_eq!(count_attempts_at_single_part(SETTLING_MS), 2);
}

#[test]
fn a_part_that_two_workers_do_not_end_starts_on_a_third_in_time() {
    assert!(count_attempts_at_single_part(PUBLICATION_TIMEOUT_MS) >= 3, "no third worker has got the part");
}

#[test]
fn a_build_without_a_finished_peer_is_repeated_in_time() {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[0]);
    (1..4).for_each(|number| _ = harness.add_holder(number, &[]));
    assert_eq!(list_builds(&harness.run_for(SETTLING_MS)).len(), 2);
    assert!(!list_builds(&harness.run_for(PUBLICATION_TIMEOUT_MS)).is_empty(), "no build has been repeated");
}

#[test]
fn a_copy_of_a_sealed_list_that_three_workers_cannot_load_is_made_by_another() {
    assert!(count_repeated_list_repairs(8) >= 3, "no fourth worker has been asked for the copy");
}
