use std::collections::BTreeSet;

use duet_model::{DEFAULT_MIN_ROUND_SIZE, Rating};
use duet_training::Plan;
use duet_training::leakage::{MAX_LINKING_RATE, MAX_NAMING_ADVANTAGE, evaluate_leakage};

use crate::{create_plan, generate_dataset};

fn assert_within_limits(plan: &Plan, min_singleton_update_count: usize) {
    let report = evaluate_leakage(plan, |_| {});
    assert!(report.singleton_update_count > min_singleton_update_count, "{report:#?}");
    assert!(report.get_max_linking_rate() <= MAX_LINKING_RATE, "{report:#?}");
    assert!(report.get_max_naming_advantage() <= MAX_NAMING_ADVANTAGE, "{report:#?}");
}

#[test]
fn the_defaults_keep_linking_and_naming_within_their_limits() {
    let plan = create_plan(generate_dataset(4 * DEFAULT_MIN_ROUND_SIZE, 5_000), DEFAULT_MIN_ROUND_SIZE, 6);
    assert_within_limits(&plan, 3_000);
}

#[test]
fn the_limits_hold_under_churn() {
    let plan = create_plan(generate_dataset(4 * DEFAULT_MIN_ROUND_SIZE, 2_000), DEFAULT_MIN_ROUND_SIZE, 8).with_churn();
    let first_epoch = BTreeSet::from_iter(plan.schedule.rounds[..4].concat());
    assert!(plan.schedule.rounds[31].iter().filter(|user| !first_epoch.contains(user)).count() > 200);
    let count_ratings = |round| (0..100).map(|user| plan.get_ratings(round, user).len()).sum::<usize>();
    assert!(count_ratings(16) < count_ratings(31));
    assert_within_limits(&plan, 3_000);
}

/// Without cover, a guess among the singleton updates of 50 phones is right 2% of the time.
#[test]
fn the_limits_hold_when_a_few_phones_rate_all_rare_tracks() {
    let mut dataset = generate_dataset(DEFAULT_MIN_ROUND_SIZE, 50);
    for ratings in &mut dataset.ratings[..50] {
        for _ in 0..40 {
            ratings.push(Rating { row: dataset.track_ids.len() as u32, value: ratings[0].value });
            dataset.track_ids.push(format!("rare-{}", dataset.track_ids.len()));
        }
    }
    assert_within_limits(&create_plan(dataset, DEFAULT_MIN_ROUND_SIZE, 10), 1_000);
}

/// Shows that the evaluation can fail: phones that believe every round holds every device repeat themselves.
#[test]
fn too_few_configured_rounds_per_epoch_let_the_operator_name_devices() {
    let mut plan = create_plan(generate_dataset(1_000, 300), 250, 25);
    plan.settings.rounds_per_epoch = 1;
    let report = evaluate_leakage(&plan, |_| {});
    assert!(report.get_max_naming_advantage() > 1.5 * MAX_NAMING_ADVANTAGE, "{report:#?}");
}

#[test]
fn small_rounds_let_the_operator_link_updates() {
    let report = evaluate_leakage(&create_plan(generate_dataset(200, 1_000), 10, 1), |_| {});
    assert!(report.get_max_linking_rate() > 5.0 * MAX_LINKING_RATE, "{report:#?}");
}
