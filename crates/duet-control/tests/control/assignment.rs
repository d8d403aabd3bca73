//! The number of ranges, and the division of the workers among them.

use std::collections::BTreeSet;

use duet_control::memory::{MIB, compute_required_bytes};
use duet_control::{Event, Fault, Member, RangeId, Registration, Scheduler, WorkerCommand, WorkerRole};
use duet_ledger::{BlockBody, Manifest, Policy};
use duet_model::Rule;
use duet_protocol::{Parameters, Party, Version};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Keys, LedgerPair, create_digest};
use crate::roles::STEADY_KEY_RATES;
use crate::scheduler::{Commands, Harness, MULTISET_KEY, SETTLING_MS, STEP_MS, create_registration};

const GIB: u64 = 1024 * MIB;
/// The time between two moves for the sake of balance.
const ADJUSTMENT_MS: u64 = 15_500;

fn create_parameters(rule: Rule) -> Parameters {
    let mut parameters = Parameters::new(30_000_000, 2, 200);
    (parameters.learning.rule, parameters.options.section_rows) = (rule, Some(1 << 20));
    parameters
}

fn create_harness(rule: Rule, min_range_count: u16) -> Harness {
    let policy = Policy { min_range_count, ..Policy::new(32) };
    let mut pair = LedgerPair::new(Keys::with_parameters(create_parameters(rule)), policy.clone());
    let shards = (0..create_parameters(rule).get_shard_count().into()).map(create_digest).collect();
    let publication = pair.keys.sign_publication(pair.get_chain(), Manifest::from_shards(shards));
    pair.commit_block(BlockBody { publication, ..pair.create_body() });
    assert!(pair.get_chain().get_latest_version().is_some());
    Harness {
        pair,
        scheduler: Scheduler::new(Party::Leader, policy, MULTISET_KEY, Default::default()),
        ..Harness::new(0)
    }
}

fn add_workers(harness: &mut Harness, numbers: impl IntoIterator<Item = u64>, memory_bytes: u64) -> Commands {
    for number in numbers {
        let blobs = harness.pair.get_chain().list_required_blobs().collect();
        let mut registration = Registration { blobs, ..create_registration(number) };
        (registration.load.memory_bytes, registration.info.zone) = (Some(memory_bytes), (number % 3).to_string());
        registration.load.key_rates = STEADY_KEY_RATES;
        harness.add_worker(number, registration);
    }
    harness.run_for(SETTLING_MS)
}

fn stop_workers(harness: &mut Harness, numbers: impl IntoIterator<Item = u64>) -> Commands {
    numbers.into_iter().for_each(|number| _ = harness.workers.remove(&number));
    harness.run_for(2 * SETTLING_MS)
}

fn find_member(harness: &Harness, number: u64) -> &Member {
    harness.scheduler.get_directory().get_member(harness.workers[&number].session.worker).unwrap()
}

fn list_members(harness: &Harness, index: u16) -> Vec<u64> {
    harness.workers.keys().copied().filter(|number| find_member(harness, *number).range.index == index).collect()
}

fn count_ranges(harness: &Harness) -> u16 {
    harness.scheduler.get_directory().get_range_count()
}

fn list_recipients(commands: &Commands, predicate: impl Fn(&WorkerCommand) -> bool) -> BTreeSet<u64> {
    commands.iter().filter(|(_, command)| predicate(command)).map(|(number, _)| *number).collect()
}

fn assert_ranges_are_covered(harness: &Harness) {
    let directory = harness.scheduler.get_directory();
    assert!(directory.members.iter().all(|member| member.range.count == directory.get_range_count()));
    for range in directory.list_ranges() {
        for has_role in [WorkerRole::serves_fetches, WorkerRole::evaluates_uploads] {
            let is_covered =
                directory.list_active().iter().any(|member| member.range == range && has_role(member.role));
            assert!(is_covered, "range {range} lacks a role");
        }
    }
}

#[test]
fn thirty_million_rows_fit_workers_of_6_gib_under_every_rule() {
    for (rule, expected) in [(Rule::BuiltIn, 3), (Rule::Ranking, 5), (Rule::AppSupplied, 14)] {
        let mut harness = create_harness(rule, 1);
        add_workers(&mut harness, 0..56, 6 * GIB);
        assert_eq!(count_ranges(&harness), expected, "rule={rule}");
        assert!(compute_required_bytes(&create_parameters(rule), rule, expected - 1) > 6 * GIB);
        assert_ranges_are_covered(&harness);
        for numbers in (0..expected).map(|index| list_members(&harness, index)) {
            let zones = BTreeSet::from_iter(numbers.iter().map(|number| number % 3));
            assert!(zones.len() >= numbers.len().min(3), "rule={rule}: a range has only the workers {numbers:?}");
            let has_roles = numbers.iter().all(|number| find_member(&harness, *number).role != WorkerRole::Combined);
            assert_eq!(has_roles, numbers.len() >= 8);
        }
    }
}

/// `journal/range-assignment.md` has the runs.
#[test]
fn the_requirement_covers_the_measured_peaks() {
    for (catalog_rows, rule, range_count, peak_mib) in [
        (10_000_000, Rule::BuiltIn, 2, 2687),
        (20_000_000, Rule::BuiltIn, 4, 3148),
        (10_000_000, Rule::Ranking, 3, 2066),
    ] {
        let mut parameters = Parameters::new(catalog_rows, 2, 200);
        parameters.options.section_rows = Some(1 << 19);
        assert!(
            compute_required_bytes(&parameters, rule, range_count) >= peak_mib * MIB,
            "catalog_rows={catalog_rows}"
        );
    }
}

#[test]
fn too_few_workers_refuse_uploads_and_name_both_figures() {
    let mut harness = create_harness(Rule::BuiltIn, 1);
    let commands = add_workers(&mut harness, 0..2, 6 * GIB);
    assert!(list_recipients(&commands, |command| matches!(command, WorkerCommand::RequireMemory(_))).is_empty());
    let (_, reason) = harness.scheduler.get_status().unwrap().refusal.clone().unwrap();
    for expected in ["at least 8111 MiB", "in 2 ranges", "the smallest has 6144 MiB", "start 1 more"] {
        assert!(reason.contains(expected), "{reason}");
    }
    add_workers(&mut harness, [2], 6 * GIB);
    assert_eq!(harness.scheduler.get_status().unwrap().refusal, None);
    assert_ranges_are_covered(&harness);
}

#[test]
fn a_smaller_worker_raises_the_number_of_ranges_only_if_there_are_enough_workers() {
    let mut harness = create_harness(Rule::BuiltIn, 1);
    add_workers(&mut harness, 0..3, 16 * GIB);
    assert_eq!(count_ranges(&harness), 1);
    let commands = add_workers(&mut harness, [3], 2 * GIB);
    assert_eq!(list_recipients(&commands, |command| matches!(command, WorkerCommand::RequireMemory(_))), [3].into());
    assert_eq!(count_ranges(&harness), 1);
    stop_workers(&mut harness, [3]);
    let commands = add_workers(&mut harness, [4], 6 * GIB);
    assert_eq!(count_ranges(&harness), 3);
    assert_eq!(list_recipients(&commands, |command| matches!(command, WorkerCommand::DiscardWork)).len(), 4);
    stop_workers(&mut harness, [4]);
    harness.run_for(590_000);
    assert_eq!(count_ranges(&harness), 3, "the small worker may only be restarting");
    harness.run_for(20_000);
    assert_eq!(count_ranges(&harness), 1);
}

#[test]
fn the_policy_raises_the_number_of_ranges_up_to_the_workers_and_the_sections() {
    for (min_range_count, worker_count, expected) in [(4, 6, 4), (4, 3, 3), (100, 30, 28)] {
        let mut harness = create_harness(Rule::BuiltIn, min_range_count);
        add_workers(&mut harness, 0..worker_count, 16 * GIB);
        assert_eq!(count_ranges(&harness), expected);
        stop_workers(&mut harness, 2..worker_count);
        assert_eq!(count_ranges(&harness), 2);
        assert_ranges_are_covered(&harness);
    }
}

#[test]
fn a_lost_range_takes_one_worker_from_another() {
    let mut harness = create_harness(Rule::BuiltIn, 1);
    add_workers(&mut harness, 0..6, 6 * GIB);
    let lost = list_members(&harness, 1);
    let commands = stop_workers(&mut harness, lost);
    let moved = list_recipients(&commands, |command| matches!(command, WorkerCommand::DiscardWork));
    assert_eq!((moved.len(), Vec::from_iter(moved)), (1, list_members(&harness, 1)));
}

#[test]
fn a_new_primary_keeps_every_assignment() {
    let mut harness = create_harness(Rule::BuiltIn, 5);
    add_workers(&mut harness, 0..56, 6 * GIB);
    let mut successor = create_harness(Rule::BuiltIn, 1);
    for (&number, registration) in &harness.workers {
        let Member { role, range, .. } = *find_member(&harness, number);
        successor.add_worker(number, Registration { role, range, ..registration.clone() });
    }
    successor.run_for(SETTLING_MS + ADJUSTMENT_MS);
    assert_eq!(successor.scheduler.get_directory(), harness.scheduler.get_directory());
}

#[test]
fn the_ranges_converge_to_equal_utilization() {
    let mut harness = create_harness(Rule::BuiltIn, 1);
    add_workers(&mut harness, 0..18, 6 * GIB);
    for _ in 0..6 {
        for (index, core_percent) in [(0, 720), (1, 400), (2, 320)] {
            let numbers = list_members(&harness, index);
            for number in &numbers {
                let load = &mut harness.workers.get_mut(number).unwrap().load;
                load.utilization_percent = (core_percent / numbers.len()).min(100) as u8;
            }
        }
        harness.run_for(ADJUSTMENT_MS);
    }
    assert_eq!([0, 1, 2].map(|index| list_members(&harness, index).len()), [9, 5, 4]);
}

#[test]
fn a_version_is_loaded_once_every_range_has_it() {
    let mut harness = create_harness(Rule::BuiltIn, 1);
    add_workers(&mut harness, 0..21, 6 * GIB);
    for (index, version, expected) in [(0, 5, None), (1, 5, None), (2, 4, Some(4)), (2, 5, Some(5))] {
        for number in list_members(&harness, index) {
            harness.workers.get_mut(&number).unwrap().load.loaded_version = Some(Version(version));
        }
        harness.run_for(SETTLING_MS);
        assert_eq!(harness.scheduler.get_loaded_version(), expected.map(Version));
    }
}

#[test]
fn every_range_keeps_both_roles_while_workers_come_and_go() {
    for seed in 0..4 {
        let (mut rng, mut harness) = (ChaCha8Rng::seed_from_u64(seed), create_harness(Rule::BuiltIn, 1 + seed as u16));
        add_workers(&mut harness, 0..40, 6 * GIB);
        for first_number in (100..).step_by(100).take(8) {
            let share = rng.random_range(0.0..0.9);
            let lost = Vec::from_iter(harness.workers.keys().skip(3).copied().filter(|_| rng.random_bool(share)));
            harness.workers.values_mut().for_each(|worker| worker.load.utilization_percent = rng.random_range(0..=100));
            stop_workers(&mut harness, lost);
            assert_ranges_are_covered(&harness);
            add_workers(&mut harness, first_number..first_number + rng.random_range(0..25), 6 * GIB);
            assert_ranges_are_covered(&harness);
            assert_ne!(find_member(&harness, 0).range, RangeId::WHOLE);
        }
    }
}

#[test]
fn a_worker_without_a_table_is_cordoned_only_if_its_range_has_none() {
    for (worker_count, is_cordoned) in [(3, true), (6, false)] {
        let mut harness = create_harness(Rule::BuiltIn, 3);
        for number in 0..worker_count {
            let blobs = harness.pair.get_chain().list_required_blobs().collect();
            harness.add_worker(number, Registration { blobs, ..create_registration(number) });
        }
        while count_ranges(&harness) < 3 {
            harness.run_for(STEP_MS);
        }
        harness.workers.range_mut(1..).for_each(|(_, worker)| worker.load.loaded_version = Some(Version(0)));
        harness.run_for(12_000);
        let expected_fault = is_cordoned.then_some(Fault::MissedLeases);
        assert_eq!(find_member(&harness, 0).state.get_fault(), expected_fault, "worker_count={worker_count}");
        for _ in 0..60 {
            harness.report_events(0, vec![Event::ProbePassed]);
            harness.run_for(500);
            assert_eq!(find_member(&harness, 0).state.get_fault(), expected_fault, "worker_count={worker_count}");
        }
    }
}
