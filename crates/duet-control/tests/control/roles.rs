//! The division of a large operator's workers into serving and evaluating ones.

use std::collections::BTreeSet;

use duet_control::{KeyRates, Member, Registration, Scheduler, WorkerRole};
use duet_protocol::{Party, Version};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::scheduler::{Harness, MULTISET_KEY, SETTLING_MS, create_registration, list_assignments};

/// The time between two adjustments of the roles.
const ADJUSTMENT_MS: u64 = 15_500;
/// The keys of a load in which every session uploads.
pub const STEADY_KEY_RATES: KeyRates = KeyRates { fetch_keys_per_second: 100, update_keys_per_second: 100 };

fn start_workers(batch_count: u32, worker_count: u64, edit: impl Fn(u64, &mut Registration)) -> Harness {
    let mut harness = Harness::new(batch_count);
    for number in 0..worker_count {
        let mut registration = create_registration(number);
        registration.load.loaded_version = Some(Version(0));
        registration.load.key_rates = STEADY_KEY_RATES;
        edit(number, &mut registration);
        harness.add_worker(number, registration);
    }
    harness
}

fn find_member(harness: &Harness, number: u64) -> &Member {
    harness.scheduler.get_directory().get_member(harness.workers[&number].session.worker).unwrap()
}

fn list_workers(harness: &Harness, role: WorkerRole) -> BTreeSet<u64> {
    harness.workers.keys().copied().filter(|number| find_member(harness, *number).role == role).collect()
}

fn stop_workers(harness: &mut Harness, numbers: impl IntoIterator<Item = u64>) {
    numbers.into_iter().for_each(|number| _ = harness.workers.remove(&number));
    harness.run_for(2 * SETTLING_MS);
}

#[test]
fn roles_begin_at_the_threshold_and_end_well_below_it() {
    let mut harness = start_workers(0, 31, |_, _| {});
    harness.run_for(SETTLING_MS);
    assert_eq!(list_workers(&harness, WorkerRole::Combined).len(), 31);
    harness.add_worker(31, create_registration(31));
    harness.run_for(SETTLING_MS);
    assert_eq!(list_workers(&harness, WorkerRole::Combined).len(), 0);
    stop_workers(&mut harness, 0..8);
    assert_eq!(list_workers(&harness, WorkerRole::Combined).len(), 0);
    stop_workers(&mut harness, [8]);
    assert_eq!(list_workers(&harness, WorkerRole::Combined).len(), 23);
}

#[test]
fn one_lost_worker_changes_no_role_and_a_lost_role_is_filled_again() {
    let mut harness = start_workers(0, 200, |_, _| {});
    harness.run_for(2 * SETTLING_MS);
    let mut evaluating = list_workers(&harness, WorkerRole::Evaluating);
    stop_workers(&mut harness, evaluating.pop_first());
    assert_eq!(list_workers(&harness, WorkerRole::Evaluating), evaluating);
    stop_workers(&mut harness, evaluating);
    harness.run_for(SETTLING_MS);
    assert!(list_workers(&harness, WorkerRole::Evaluating).len() >= harness.workers.len() / 8);
}

/// Spreads the work of each role, in percent of a worker, over its workers for `duration_ms`. Returns the serving count.
fn run_with_load(harness: &mut Harness, percents: [usize; 2], duration_ms: u64) -> usize {
    for _ in 0..duration_ms / 500 {
        for (role, percent) in [WorkerRole::Serving, WorkerRole::Evaluating].into_iter().zip(percents) {
            let numbers = list_workers(harness, role);
            for number in &numbers {
                harness.workers.get_mut(number).unwrap().load.utilization_percent =
                    (percent / numbers.len()).min(100) as u8;
            }
        }
        harness.run_for(500);
    }
    list_workers(harness, WorkerRole::Serving).len()
}

#[test]
fn the_roles_converge_to_equal_utilization() {
    // Serving takes 9 cores and evaluating 27, so 10 of the 40 workers should serve.
    let mut harness = start_workers(0, 40, |_, _| {});
    harness.run_for(SETTLING_MS);
    assert_eq!(run_with_load(&mut harness, [900, 2700], 8 * ADJUSTMENT_MS), 10);
}

#[test]
fn an_eighth_of_the_workers_serve_if_evaluation_dominates_and_their_loss_is_made_up() {
    let mut harness = start_workers(0, 34, |_, _| {});
    harness.run_for(SETTLING_MS);
    assert_eq!(run_with_load(&mut harness, [100, 2700], 4 * ADJUSTMENT_MS), 4);
    run_with_load(&mut harness, [0, 0], 2 * ADJUSTMENT_MS);
    let serving = list_workers(&harness, WorkerRole::Serving);
    stop_workers(&mut harness, serving.into_iter().take(2));
    assert_eq!(list_workers(&harness, WorkerRole::Serving).len(), 3);
}

#[test]
fn three_of_the_helpers_workers_serve_if_evaluation_dominates() {
    let mut harness = Harness::new(0);
    harness.scheduler = Scheduler::new(Party::Helper, harness.pair.policy.clone(), MULTISET_KEY, harness.now);
    for (number, registration) in start_workers(0, 33, |_, _| {}).workers {
        harness.add_worker(number, registration);
    }
    harness.run_for(SETTLING_MS);
    assert_eq!(run_with_load(&mut harness, [100, 2700], 4 * ADJUSTMENT_MS), 3);
}

#[test]
fn the_roles_of_400_workers_converge_in_two_adjustments_although_utilization_grows_slower_than_load() {
    let mut harness = start_workers(0, 400, |_, _| {});
    harness.run_for(2 * SETTLING_MS);
    for optimal_count in [120, 300, 200] {
        for _ in 0..2 * ADJUSTMENT_MS / 500 {
            let roles = [(WorkerRole::Serving, optimal_count), (WorkerRole::Evaluating, 400 - optimal_count)];
            let groups = roles.map(|(role, count)| (list_workers(&harness, role), f64::from(count)));
            let loads = groups.each_ref().map(|(numbers, count)| count / numbers.len() as f64);
            for ((numbers, _), load) in groups.iter().zip(loads) {
                // The exponent is the one that was measured on 33 workers.
                let percent = 90.0 * (load / loads[0].max(loads[1])).powf(0.63);
                for number in numbers {
                    harness.workers.get_mut(number).unwrap().load.utilization_percent = percent as u8;
                }
            }
            harness.run_for(500);
        }
        let serving_count = list_workers(&harness, WorkerRole::Serving).len() as u32;
        assert!(serving_count.abs_diff(optimal_count) <= 10, "{serving_count} serve, expected {optimal_count}");
    }
}

#[test]
fn loading_the_first_tables_changes_no_role() {
    let mut harness = start_workers(0, 40, |_, registration| registration.load.loaded_version = None);
    harness.run_for(SETTLING_MS);
    let serving_count = list_workers(&harness, WorkerRole::Serving).len();
    assert_eq!(run_with_load(&mut harness, [100 * serving_count, 100], 2 * ADJUSTMENT_MS), serving_count);
}

#[test]
fn the_roles_follow_a_lasting_change_of_one_worker_and_ignore_publications() {
    let mut harness = start_workers(0, 33, |_, _| {});
    harness.run_for(SETTLING_MS);
    assert_eq!(run_with_load(&mut harness, [990, 1980], 4 * ADJUSTMENT_MS), 11);
    assert_eq!(run_with_load(&mut harness, [1045, 1830], 2 * ADJUSTMENT_MS), 12);
    for _ in 0..5 {
        assert_eq!(run_with_load(&mut harness, [700, 2100], 4000), 12);
        assert_eq!(run_with_load(&mut harness, [1045, 1830], 20_000), 12);
    }
}

/// Returns 33 workers, of which the 12 serve that [`run_sessions`] needs.
fn start_balanced_workers() -> Harness {
    let mut harness = start_workers(0, 33, |number, registration| {
        registration.role = if number < 12 { WorkerRole::Serving } else { WorkerRole::Evaluating };
    });
    harness.run_for(SETTLING_MS);
    harness
}

/// Runs one second of fetches, uploads and refusals, each as a multiple of the steady rate. Returns the serving count.
fn run_sessions(harness: &mut Harness, [fetches, uploads, refusals]: [f64; 3]) -> usize {
    let [fetch_keys_per_second, update_keys_per_second] = [fetches, uploads].map(|rate| (100.0 * rate) as u32);
    for worker in harness.workers.values_mut() {
        worker.load.key_rates = KeyRates { fetch_keys_per_second, update_keys_per_second };
    }
    let percents = [780.0 * fetches + 300.0 * uploads + 200.0 * refusals, 1890.0 * uploads];
    run_with_load(harness, percents.map(|percent| percent as usize), 1000)
}

#[test]
fn the_split_outlasts_a_cold_start_an_outage_and_a_stop_however_long_phones_train() {
    for (seed, training_seconds) in (0..).zip([0..=0, 2..=2, 8..=8, 20..=20, 45..=45, 120..=120, 1..=30, 1..=120]) {
        let (mut rng, mut harness) = (ChaCha8Rng::seed_from_u64(seed), start_balanced_workers());
        let start_second = rng.random_range(0..15);
        let outage_second = start_second + rng.random_range(135..150);
        let outage = outage_second..outage_second + rng.random_range(5..40);
        let stop_second = outage.end + rng.random_range(135..150);
        let is_fetching = |second: i32| (start_second..stop_second).contains(&second) && !outage.contains(&second);
        for second in 0..stop_second + 150 {
            let upload_count = training_seconds.clone().filter(|delay| is_fetching(second - delay)).count();
            let uploads = upload_count as f64 / training_seconds.clone().count() as f64;
            let rates = match outage.contains(&second) {
                true => [0.0, 0.0, 4.0],
                false => [u8::from(is_fetching(second)).into(), uploads, 0.0],
            };
            let serving_count = run_sessions(&mut harness, rates.map(|rate| rate * rng.random_range(0.95..1.05)));
            assert!(serving_count.abs_diff(12) <= 2, "{serving_count} serve at second={second} with seed={seed}");
        }
    }
}

#[test]
fn the_split_follows_a_lasting_load_in_which_half_of_the_fetches_have_no_upload() {
    let mut harness = start_balanced_workers();
    let counts = Vec::from_iter((0..200).map(|_| run_sessions(&mut harness, [1.0, 0.5, 0.0])));
    assert_eq!([counts[120], counts[199]], [12, 16]);
}

#[test]
fn a_serving_worker_that_is_busier_or_refuses_more_than_the_others_gets_fewer_phones() {
    let mut harness = start_workers(0, 40, |_, registration| registration.load.utilization_percent = 70);
    harness.run_for(SETTLING_MS);
    let [busy, refusing, other, ..] = Vec::from_iter(list_workers(&harness, WorkerRole::Serving))[..] else { panic!() };
    harness.workers.get_mut(&busy).unwrap().load.utilization_percent = 100;
    harness.workers.get_mut(&refusing).unwrap().load.refusal_delay_ms = 6000;
    harness.run_for(ADJUSTMENT_MS);
    assert!(
        [busy, refusing].iter().all(|number| find_member(&harness, *number).weight < Member::MEDIAN_WEIGHT * 7 / 8)
    );
    assert_eq!(find_member(&harness, other).weight, Member::MEDIAN_WEIGHT);
}

#[test]
fn every_zone_has_both_roles() {
    let mut harness = start_workers(0, 36, |number, registration| registration.info.zone = (number % 6).to_string());
    harness.run_for(SETTLING_MS);
    for role in [WorkerRole::Serving, WorkerRole::Evaluating] {
        assert_eq!(BTreeSet::from_iter(list_workers(&harness, role).iter().map(|number| number % 6)).len(), 6);
    }
}

#[test]
fn a_new_primary_keeps_the_roles_and_gives_unclaimed_batches_to_evaluating_workers() {
    let mut harness = start_workers(12, 40, |number, registration| {
        registration.role = if number < 25 { WorkerRole::Evaluating } else { WorkerRole::Serving };
    });
    let assignments = list_assignments(&harness.run_for(SETTLING_MS));
    assert_eq!(list_workers(&harness, WorkerRole::Evaluating), (0..25).collect());
    assert_eq!(assignments.len(), harness.pair.get_chain().get_batches().values().flatten().count());
    assert!(assignments.iter().all(|(number, _)| *number < 25));
}
