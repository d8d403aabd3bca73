//! The scheduler's first pass and further passes with two ranges of two shards each.

use std::collections::BTreeSet;

use duet_control::aggregation::{
    AccumulatorReport, AggregationCommand, AggregationEvent, PassId, PassKind, RowWidths, TotalQuery,
};
use duet_control::{Event, Fault, RangeId, Registration, Scheduler, Transfer, WorkerCommand, WorkerState};
use duet_dpf::Width;
use duet_ledger::{BlockBody, Manifest, Policy};
use duet_protocol::{Parameters, Party, Round};

use crate::fixture::{Keys, LedgerPair, create_digest, create_upload};
use crate::scheduler::{
    Commands, Harness, MULTISET_KEY, SETTLING_MS, STEP_MS, create_registration, get_ids, list_assignments, list_builds,
};

const RANGES: [RangeId; 2] = [RangeId { index: 0, count: 2 }, RangeId { index: 1, count: 2 }];

/// Returns a new primary with a sealed round of two batches.
fn create_harness() -> Harness {
    create_harness_with_round_size(64)
}

fn create_harness_with_round_size(round_size: u32) -> Harness {
    let mut parameters = Parameters::new(4096, 2, 200);
    parameters.options.section_rows = Some(1024);
    let policy = Policy { min_range_count: 2, ..Policy::new(round_size) };
    let mut pair = LedgerPair::new(Keys::with_parameters(parameters), policy.clone());
    let manifest = Manifest::from_shards((0..4).map(create_digest).collect());
    let publication = pair.keys.sign_publication(pair.get_chain(), manifest);
    pair.commit_block(BlockBody { publication, ..pair.create_body() });
    let uploads: Vec<_> = (0..64).map(|number| create_upload(number, 0)).collect();
    uploads.chunks(32).for_each(|uploads| _ = pair.submit_uploads(uploads));
    let scheduler = Scheduler::new(Party::Leader, policy, MULTISET_KEY, Default::default());
    Harness { pair, scheduler, ..Harness::new(0) }
}

/// Registers a worker that has `range` from an earlier primary, and returns the rounds that it must discard.
fn add_worker(harness: &mut Harness, number: u64, range: RangeId, evaluated: &[u32]) -> Vec<Round> {
    let accumulator = AccumulatorReport { round: Round(0), evaluated: evaluated.to_vec(), pending: Vec::new() };
    let accumulators = Vec::from_iter((!evaluated.is_empty()).then_some(accumulator));
    let blobs = harness.pair.get_chain().list_required_blobs().collect();
    harness.add_worker(number, Registration { range, blobs, accumulators, ..create_registration(number) })
}

/// Workers 0 and 1 have the first range and workers 2 and 3 the second, each with one batch.
fn start_builds() -> Harness {
    let mut harness = create_harness();
    for number in 0..4 {
        assert_eq!(add_worker(&mut harness, number, RANGES[number as usize / 2], &[number as u32 % 2]), []);
    }
    let commands = harness.run_for(SETTLING_MS);
    assert_eq!((list_assignments(&commands), list_builds(&commands).len()), (Vec::new(), 4));
    harness
}

fn assert_sources(harness: &Harness, expected: [&[u64]; 2]) {
    for (range, expected) in RANGES.into_iter().zip(expected) {
        let sources = harness.scheduler.get_plan().unwrap().sources.get(&PassId::First(range));
        assert_eq!(sources.map(|sources| sources.iter().map(|source| source.worker).collect()), get_ids(expected));
    }
}

fn request_total(harness: &mut Harness, shard_index: u32, kind: PassKind) -> Commands {
    let query = TotalQuery { round: Round(0), shard_index, kind, widths: RowWidths::new(&[Some(Width::Bits32)]) };
    harness.report_event(0, AggregationEvent::TotalRequested(query));
    harness.run_for(SETTLING_MS)
}

fn list_part_workers(commands: &Commands) -> BTreeSet<u64> {
    let is_part = |command: &_| matches!(command, WorkerCommand::Aggregate(AggregationCommand::EvaluatePart(..)));
    commands.iter().filter(|(_, command)| is_part(command)).map(|(number, _)| *number).collect()
}

#[test]
fn a_new_primary_adopts_the_accumulators_of_each_range() {
    assert_sources(&start_builds(), [&[0, 1], &[2, 3]]);
}

#[test]
fn a_lost_worker_costs_only_its_batches_in_its_range() {
    let mut harness = start_builds();
    harness.workers.remove(&3);
    assert_eq!(list_assignments(&harness.run_for(5000)), [(2, 1)]);
    assert_sources(&harness, [&[0, 1], &[2]]);
    assert_eq!(harness.scheduler.get_plan().unwrap().running_passes, [PassId::First(RANGES[1])].into());
}

#[test]
fn a_batch_goes_to_the_claimant_of_each_range() {
    let mut harness = create_harness();
    (0..4).for_each(|number| _ = add_worker(&mut harness, number, RANGES[number as usize / 2], &[]));
    for batch in harness.pair.get_chain().get_batches()[&Round(0)].clone() {
        [1, 2].into_iter().for_each(|number| harness.report_event(number, AggregationEvent::Claimed(batch.segment)));
    }
    assert_eq!(list_assignments(&harness.run_for(SETTLING_MS)), [(1, 0), (1, 1), (2, 0), (2, 1)]);
}

#[test]
fn an_accumulator_counts_only_for_the_range_that_its_worker_has() {
    let mut harness = start_builds();
    // The worker registers again with a range that it no longer has.
    assert_eq!(add_worker(&mut harness, 3, RANGES[0], &[1]), [Round(0)]);
    assert_eq!(add_worker(&mut harness, 4, RangeId::WHOLE, &[1]), [Round(0)]);
}

#[test]
fn the_accumulators_of_another_number_of_ranges_are_discarded() {
    let mut harness = create_harness();
    (0..2).for_each(|number| assert_eq!(add_worker(&mut harness, number, RangeId::WHOLE, &[number as u32]), []));
    let commands = harness.run_for(SETTLING_MS);
    assert_eq!(list_assignments(&commands), [(0, 0), (0, 1), (1, 0), (1, 1)]);
    for number in 0..2 {
        let find_command = |predicate: fn(&WorkerCommand) -> bool| {
            commands.iter().rposition(|(recipient, command)| *recipient == number && predicate(command)).unwrap()
        };
        let discard = find_command(|command| {
            use AggregationCommand::DiscardAccumulator;
            matches!(command, WorkerCommand::DiscardWork | WorkerCommand::Aggregate(DiscardAccumulator(_)))
        });
        assert!(
            discard
                < find_command(|command| matches!(command, WorkerCommand::Aggregate(AggregationCommand::Evaluate(_))))
        );
    }
}

#[test]
fn a_further_pass_runs_only_on_the_workers_of_its_range() {
    assert_eq!(list_part_workers(&request_total(&mut start_builds(), 2, PassKind::Widened)), [2, 3].into());
    assert_eq!(list_part_workers(&request_total(&mut start_builds(), 1, PassKind::Replicated)), [0, 1].into());
}

#[test]
fn the_only_worker_of_a_range_gets_a_second_opinion_from_another_range() {
    let mut harness = create_harness();
    (0..2).for_each(|number| _ = add_worker(&mut harness, number, RANGES[number as usize], &[0, 1]));
    harness.run_for(SETTLING_MS);
    assert_eq!(list_part_workers(&request_total(&mut harness, 0, PassKind::Replicated)), [0, 1].into());
}

#[test]
fn a_range_whose_only_worker_stalls_takes_one_from_another_range() {
    let mut harness = create_harness();
    add_worker(&mut harness, 0, RANGES[0], &[0, 1]);
    add_worker(&mut harness, 1, RANGES[0], &[]);
    add_worker(&mut harness, 3, RANGES[1], &[]);
    assert_eq!(list_assignments(&harness.run_for(SETTLING_MS)), [(3, 0), (3, 1)]);
    let mut steps = (0..40_000 / STEP_MS).map(|_| list_assignments(&harness.run_for(STEP_MS)));
    let assignments = steps.find(|assignments| !assignments.is_empty()).expect("the batches have not moved");
    assert!(assignments.iter().all(|(number, _)| *number != 3), "assignments={assignments:?}");
    let member = harness.scheduler.get_directory().get_member(harness.workers[&3].session.worker).unwrap();
    assert_eq!(member.state, WorkerState::Cordoned(Fault::MissedLeases));
}

/// Returns how often a worker is told to discard its work within `duration_ms`.
fn count_moves(harness: &mut Harness, duration_ms: u64) -> usize {
    harness.run_for(duration_ms).iter().filter(|(_, command)| matches!(command, WorkerCommand::DiscardWork)).count()
}

/// Adds five workers to the first range and one to the second, so that the balance needs two moves.
fn add_uneven_workers(harness: &mut Harness) {
    for number in 0..6 {
        add_worker(harness, number, RANGES[usize::from(number == 5)], if number % 5 == 0 { &[0, 1] } else { &[] });
    }
}

#[test]
fn no_worker_moves_for_the_balance_while_a_sealed_round_is_unpublished() {
    for (round_size, expected) in [(64, 0), (100, 1)] {
        let mut harness = create_harness_with_round_size(round_size);
        add_uneven_workers(&mut harness);
        assert_eq!(count_moves(&mut harness, 20_000), expected, "round_size={round_size}");
    }
}

#[test]
fn no_worker_moves_for_the_balance_after_an_interval_with_repeated_batches() {
    let mut harness = create_harness_with_round_size(100);
    add_uneven_workers(&mut harness);
    harness.run_for(10_000);
    harness.report_event(5, AggregationEvent::AccumulatorLost(Round(0)));
    assert_eq!([10_000, 15_000].map(|duration_ms| count_moves(&mut harness, duration_ms)), [0, 1]);
}

#[test]
fn a_slow_source_is_cordoned_without_a_rate_only_if_its_range_has_no_other_worker() {
    for (has_other_worker, expected) in [(false, Some(Fault::MissedLeases)), (true, None)] {
        let mut harness = create_harness();
        add_worker(&mut harness, 0, RANGES[0], &[0, 1]);
        (1..3).for_each(|number| _ = add_worker(&mut harness, number, RANGES[1], &[number as u32 - 1]));
        if has_other_worker {
            add_worker(&mut harness, 3, RANGES[0], &[]);
        }
        harness.run_for(SETTLING_MS);
        let source = create_registration(0).session.worker;
        let transfer = Transfer { source, byte_count: 0, bytes_per_second: None, is_slow: true };
        (1..3).for_each(|reader| harness.report_events(reader, vec![Event::Transfers(vec![transfer])]));
        harness.run_for(SETTLING_MS);
        let fault = harness.scheduler.get_directory().get_member(source).unwrap().state.get_fault();
        assert_eq!(fault, expected, "has_other_worker={has_other_worker}");
    }
}
