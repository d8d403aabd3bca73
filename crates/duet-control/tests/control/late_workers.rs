//! Which transfers and loads cordon a worker.

use duet_control::aggregation::AggregationEvent;
use duet_control::{Event, Fault, Registration, Transfer};
use duet_protocol::{Round, Version};

use crate::scheduler::{Harness, SETTLING_MS, create_registration, list_assignments};

const WORKER_COUNT: u64 = 6;
const REPORT_INTERVAL_MS: u64 = 500;
const FULL_RATE: u64 = 100_000_000;

fn start_workers(batch_count: u32) -> Harness {
    let mut harness = Harness::new(batch_count);
    (0..WORKER_COUNT).for_each(|number| _ = harness.add_holder(number, &[]));
    harness
}

fn list_cordoned(harness: &Harness) -> Vec<u64> {
    let is_cordoned = |number: &u64| {
        let member = harness.scheduler.get_directory().get_member(create_registration(*number).session.worker);
        member.unwrap().state.get_fault() == Some(Fault::MissedLeases)
    };
    (0..WORKER_COUNT).filter(is_cordoned).collect()
}

/// Has every worker read from all others for `duration_ms`. The links that satisfy `is_slow` have `slow_rate`.
fn run_transfers(harness: &mut Harness, duration_ms: u64, slow_rate: u64, is_slow: impl Fn(u64, u64) -> bool) {
    for report_index in 0..duration_ms / REPORT_INTERVAL_MS {
        for reader in 0..WORKER_COUNT {
            let create_transfer = |source| {
                let is_slow = is_slow(reader, source);
                let rate = if is_slow { slow_rate } else { FULL_RATE };
                let (source, byte_count) =
                    (create_registration(source).session.worker, rate * REPORT_INTERVAL_MS / 1000);
                (is_slow || report_index == 0).then_some(Transfer {
                    source,
                    byte_count,
                    bytes_per_second: Some(rate),
                    is_slow,
                })
            };
            let transfers = (0..WORKER_COUNT).filter(|source| *source != reader).filter_map(create_transfer).collect();
            harness.report_events(reader, vec![Event::Transfers(transfers)]);
        }
        harness.run_for(REPORT_INTERVAL_MS);
    }
}

#[test]
fn slow_transfers_cordon_only_the_workers_that_they_have_in_common() {
    type Case = (&'static str, u64, fn(u64, u64) -> bool, &'static [u64]);
    let cases: [Case; 8] = [
        ("a slow source", FULL_RATE / 100, |_, source| source == 0, &[0]),
        ("a slow reader", FULL_RATE / 100, |reader, _| reader == 0, &[0]),
        ("a source that sends nothing", 0, |_, source| source == 0, &[0]),
        ("two slow workers", FULL_RATE / 100, |reader, source| reader.min(source) < 2, &[0, 1]),
        ("one slow link", FULL_RATE / 100, |reader, source| reader.max(source) < 2, &[]),
        ("only slow workers", FULL_RATE / 100, |_, _| true, &[]),
        (
            "only slow workers, of which some have finished",
            FULL_RATE / 100,
            |reader, source| reader > 1 && source < 4,
            &[],
        ),
        ("a source whose readers share its full rate", FULL_RATE / 5, |_, source| source == 0, &[]),
    ];
    for (name, slow_rate, is_slow, expected) in cases {
        let mut harness = start_workers(0);
        harness.run_for(SETTLING_MS);
        run_transfers(&mut harness, if expected.is_empty() { 60_000 } else { 3000 }, slow_rate, is_slow);
        assert_eq!(list_cordoned(&harness), expected, "{name}");
    }
}

#[test]
fn a_slow_source_loses_its_accumulator_although_all_but_one_of_its_readers_have_finished() {
    for (first_reader_count, expected_count) in [(2, 1), (1, 0)] {
        let mut harness = Harness::new(1);
        harness.add_holder(0, &[0]);
        (1..WORKER_COUNT).for_each(|number| _ = harness.add_holder(number, &[]));
        harness.run_for(SETTLING_MS);
        let source = create_registration(0).session.worker;
        let transfer = Transfer { source, byte_count: 0, bytes_per_second: None, is_slow: true };
        (1..=first_reader_count)
            .for_each(|reader| harness.report_events(reader, vec![Event::Transfers(vec![transfer])]));
        assert!(list_assignments(&harness.run_for(REPORT_INTERVAL_MS)).is_empty());
        harness.report_events(2, vec![Event::Transfers(Vec::new())]);
        assert_eq!(
            list_assignments(&harness.run_for(SETTLING_MS)).len(),
            expected_count,
            "{first_reader_count} readers"
        );
    }
}

#[test]
fn reads_that_are_too_small_for_a_rate_cordon_the_first_source_unless_they_are_slow_too() {
    for (byte_count, is_slow, expected) in [(100_000, false, &[0][..]), (100_000, true, &[]), (1000, false, &[])] {
        let mut harness = Harness::new(1);
        harness.add_holder(0, &[0]);
        (1..WORKER_COUNT).for_each(|number| _ = harness.add_holder(number, &[]));
        harness.run_for(SETTLING_MS);
        let report_read = |harness: &mut Harness, reader, source, byte_count, is_slow| {
            let source = create_registration(source).session.worker;
            let transfer = Transfer { source, byte_count, bytes_per_second: None, is_slow };
            harness.report_events(reader, vec![Event::Transfers(vec![transfer])]);
        };
        (1..WORKER_COUNT).for_each(|reader| report_read(&mut harness, reader, 0, 0, true));
        let assignment = (0..100).find_map(|_| list_assignments(&harness.run_for(100)).pop());
        let (evaluator, index) = assignment.expect("the accumulator moves");
        harness.report_event(evaluator, AggregationEvent::Evaluated(Round(0), index));
        (3..WORKER_COUNT).for_each(|reader| harness.report_events(reader, vec![Event::Transfers(Vec::new())]));
        report_read(&mut harness, 1, 2, byte_count, is_slow);
        report_read(&mut harness, 2, 1, 0, false);
        harness.run_for(2500);
        assert_eq!(list_cordoned(&harness), expected, "byte_count={byte_count} is_slow={is_slow}");
    }
}

#[test]
fn a_slow_source_loses_only_its_accumulator_until_another_transfer_shows_a_higher_rate() {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[0]);
    (1..WORKER_COUNT).for_each(|number| _ = harness.add_holder(number, &[]));
    harness.run_for(SETTLING_MS);
    let source = create_registration(0).session.worker;
    let transfer = Transfer { source, byte_count: 0, bytes_per_second: None, is_slow: true };
    (1..WORKER_COUNT).for_each(|reader| harness.report_events(reader, vec![Event::Transfers(vec![transfer])]));
    let assignments = list_assignments(&harness.run_for(SETTLING_MS));
    assert!(matches!(assignments[..], [(1.., 0)]), "{assignments:?}");
    assert_eq!(list_cordoned(&harness), [0_u64; 0]);
    run_transfers(&mut harness, REPORT_INTERVAL_MS, 0, |_, _| false);
    assert_eq!(list_cordoned(&harness), [0]);
}

#[test]
fn a_read_that_waits_for_a_first_pass_cordons_nobody() {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[]);
    harness.run_for(SETTLING_MS);
    (1..WORKER_COUNT).for_each(|number| _ = harness.add_holder(number, &[]));
    run_transfers(&mut harness, 5000, 0, |_, source| source == 0);
    assert_eq!(list_cordoned(&harness), [0_u64; 0]);
}

#[test]
fn a_source_that_evaluates_a_later_round_gets_the_duration_of_one_pass_for_its_reads() {
    const PASS_DURATION_MS: u64 = 1500;
    for has_later_round in [false, true] {
        let mut harness = Harness::new(1);
        harness.add_holder(0, &[]);
        (0..100).find_map(|_| list_assignments(&harness.run_for(100)).pop()).expect("the batch is assigned");
        harness.run_for(PASS_DURATION_MS);
        harness.report_event(0, AggregationEvent::Evaluated(Round(0), 0));
        if has_later_round {
            harness.pair.fill_round();
            assert_eq!(list_assignments(&harness.run_for(SETTLING_MS)), [(0, 0)]);
        }
        (1..WORKER_COUNT).for_each(|number| _ = harness.add_holder(number, &[]));
        harness.run_for(SETTLING_MS);
        let source = create_registration(0).session.worker;
        let transfer = Transfer { source, byte_count: 0, bytes_per_second: None, is_slow: true };
        (1..WORKER_COUNT).for_each(|reader| harness.report_events(reader, vec![Event::Transfers(vec![transfer])]));
        let has_moved = [SETTLING_MS, PASS_DURATION_MS].map(|ms| !list_assignments(&harness.run_for(ms)).is_empty());
        assert_eq!(has_moved, [!has_later_round, has_later_round], "has_later_round={has_later_round}");
    }
}

/// Publishes a version that the first `slow_count` workers load in `slow_load_ms`, and the others at once.
fn run_load(harness: &mut Harness, slow_count: u64, slow_load_ms: u64) {
    harness.pair.fill_round();
    harness.pair.publish_version();
    let version = harness.pair.get_chain().get_next_version().0 - 1;
    for (numbers, duration_ms) in [(slow_count..WORKER_COUNT, 200), (0..slow_count, slow_load_ms)] {
        harness.run_for(duration_ms);
        for (number, Registration { load, .. }) in harness.workers.range_mut(numbers) {
            load.loaded_version = Some(Version(version));
            harness
                .scheduler
                .handle_report(harness.now, create_registration(*number).session, *load, vec![Event::ProbePassed])
                .unwrap();
        }
    }
    harness.run_for(200);
}

#[test]
fn a_worker_that_loads_two_consecutive_versions_late_is_cordoned_until_it_loads_in_time() {
    let mut harness = start_workers(0);
    harness.run_for(SETTLING_MS);
    for (index, (slow_load_ms, is_cordoned)) in
        [(0, false), (5000, false), (0, false), (5000, false), (5000, true), (5000, true), (5000, true)]
            .into_iter()
            .enumerate()
    {
        run_load(&mut harness, 1, slow_load_ms);
        assert_eq!(list_cordoned(&harness) == [0], is_cordoned, "load {index}");
    }
    (0..5).for_each(|_| run_load(&mut harness, 1, 1000));
    assert_eq!(list_cordoned(&harness), [0_u64; 0]);
}

#[test]
fn loads_that_are_late_together_cordon_nobody() {
    let mut harness = start_workers(0);
    harness.run_for(SETTLING_MS);
    (0..5).for_each(|_| run_load(&mut harness, 2, 5000));
    assert_eq!(list_cordoned(&harness), [0_u64; 0]);
}
