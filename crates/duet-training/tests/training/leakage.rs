use std::collections::BTreeSet;

use duet_model::{
    ACTIVITY_LANE, COUNT_LANE, DEFAULT_MIN_ROUND_SIZE, DIMENSION, NoiseSettings, Rating, Settings, Track,
    generate_initial_rows,
};
use duet_training::leakage::{MAX_LINKING_RATE, MAX_NAMING_ADVANTAGE, evaluate_backend_leakage, evaluate_leakage};
use duet_training::{PlaintextBackend, Plan};

use crate::{create_plan, generate_dataset};

fn assert_within_limits(plan: &Plan, min_singleton_update_count: usize) {
    assert_backend_within_limits(PlaintextBackend::new(plan), min_singleton_update_count);
}

fn assert_backend_within_limits(backend: PlaintextBackend, min_singleton_update_count: usize) {
    let report = evaluate_backend_leakage(backend, |_| {});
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

/// Returns a backend whose version 0 has `factor` times each track's true number of raters.
fn import_rater_counts(plan: &Plan, factor: u32) -> PlaintextBackend<'_> {
    let mut rows = vec![[0; _]; plan.get_row_count() as usize];
    generate_initial_rows(&plan.settings, plan.seed, 0, &mut rows);
    let mut tracks = Vec::from_iter(rows.iter().map(|row| Track::decode(&plan.settings, row)));
    plan.dataset.ratings.iter().flatten().for_each(|rating| tracks[rating.row as usize].rater_count += factor);
    PlaintextBackend::new(plan).with_initial_rows(tracks.iter().map(|track| track.encode(&plan.settings)).collect())
}

/// Runs `round`, and returns the largest number of rows that one phone sends in it.
fn count_max_rows(backend: &mut PlaintextBackend, round: u64, users: &[u32]) -> usize {
    let mut max_row_count = 0;
    backend.run_observed_round(round, users, |_, update| max_row_count = max_row_count.max(update.rows.len()));
    max_row_count
}

#[test]
fn the_limits_hold_after_an_import_with_rater_counts() {
    let plan = create_plan(generate_dataset(4 * DEFAULT_MIN_ROUND_SIZE, 5_000), DEFAULT_MIN_ROUND_SIZE, 6);
    for factor in [1, 100] {
        assert_backend_within_limits(import_rater_counts(&plan, factor), 3_000);
    }
}

#[test]
fn imported_rater_counts_add_no_singleton_updates_to_the_first_epoch() {
    let plan = create_plan(generate_dataset(2 * DEFAULT_MIN_ROUND_SIZE, 50_000), DEFAULT_MIN_ROUND_SIZE, 1);
    let count_singletons =
        |factor| evaluate_backend_leakage(import_rater_counts(&plan, factor), |_| {}).singleton_update_count;
    assert_eq!(count_singletons(100), count_singletons(0));
}

#[test]
fn a_phone_that_joins_among_old_ones_after_rounds_per_epoch_was_raised_sends_one_row() {
    let plan = create_plan(generate_dataset(200, 5_000), 100, 1);
    let (mut backend, old_users, new_users) =
        (PlaintextBackend::new(&plan), Vec::from_iter(0..100), Vec::from_iter(100..149));
    assert!(count_max_rows(&mut backend, 0, &old_users) > 10);
    (1..10).for_each(|round| backend.run_observed_round(round, &old_users, |_, _| {}));
    backend.change_settings(Settings { rounds_per_epoch: 16, ..plan.settings.clone() });
    let mut row_counts = Vec::new();
    backend.run_observed_round(10, &[&old_users[..51], &new_users].concat(), |user, update| {
        row_counts.extend(new_users.contains(&user).then_some(update.rows.len()));
    });
    assert_eq!(row_counts, [1; 49]);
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

/// At this noise multiplier epsilon is about 0.2, so no method can do much better than chance.
#[test]
fn the_differential_privacy_mode_is_evaluated_without_the_true_contributor_counts() {
    let mut plan = create_plan(generate_dataset(1_000, 3_000), 250, 6);
    plan.settings.noise = Some(NoiseSettings { noise_multiplier: 64.0, max_session_count: 6 });
    assert_backend_within_limits(PlaintextBackend::new(&plan).with_public_noise_seed(1), 10_000);
}

#[test]
fn too_little_operator_noise_lets_the_operator_name_devices() {
    let mut plan = create_plan(generate_dataset(1_000, 3_000), 250, 6);
    plan.settings.noise = Some(NoiseSettings { noise_multiplier: 0.01, max_session_count: 6 });
    let report = evaluate_backend_leakage(PlaintextBackend::new(&plan).with_public_noise_seed(1), |_| {});
    assert!(report.get_max_naming_advantage() > MAX_NAMING_ADVANTAGE, "{report:#?}");
}

mod known_issues {
    use super::*;

    /// A false total of round 0 marks every row. In round 1 only device 0 trains on the marked version.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the mark shows the rows of device 0")]
    fn a_version_that_one_phone_trains_on_does_not_show_its_rows() {
        const FORGED_RATER_COUNT: i32 = 500;
        let plan = create_plan(generate_dataset(2_000, 2_000), 1_000, 1);
        let (mut backend, unit) = (PlaintextBackend::new(&plan).with_staleness(1), plan.settings.unit as i32);
        let mut mark = [0; _];
        mark[..DIMENSION].fill(FORGED_RATER_COUNT * unit);
        mark[COUNT_LANE..=ACTIVITY_LANE].fill(FORGED_RATER_COUNT);
        backend.add_unchecked_upload((0..plan.get_row_count()).map(|row| (row, mark)).collect());
        backend.run_observed_round(0, &Vec::from_iter(0..1_000), |_, _| {});
        let previous_rows = backend.get_latest_rows().to_vec();
        let mut sent_rows = Vec::new();
        backend.run_observed_round(1, &Vec::from_iter((1_001..2_000).chain([0])), |user, update| {
            sent_rows.extend(update.rows.iter().filter(|_| user == 0).map(|(row, _)| *row as usize));
        });
        let compute_mark_share = |&row: &usize| {
            let get_change = |lane: usize| backend.get_latest_rows()[row][lane] - previous_rows[row][lane];
            (0..DIMENSION).map(get_change).sum::<i32>() / get_change(ACTIVITY_LANE).max(1)
        };
        let guessed_row = (0..previous_rows.len()).max_by_key(compute_mark_share).unwrap();
        assert!(!sent_rows.contains(&guessed_row), "the mark shows the rows of device 0");
    }

    /// Round 0 shows which tracks have raters. The libraries of round 1 are that of device 1,000, and 999 without a rating.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "empty libraries do not hide that of device 1,000")]
    fn a_library_among_empty_ones_does_not_show_its_tracks() {
        let mut dataset = generate_dataset(2_000, 1_000);
        dataset.track_ids.extend((1_000..500_000).map(|row| format!("unrated-{row}")));
        dataset.ratings[1_001..].fill(Vec::new());
        dataset.ratings[1_000] = (900..1_000).map(|row| Rating { row, value: 5.0 }).collect();
        let mut plan = create_plan(dataset, 1_000, 1);
        plan.settings.rule = duet_model::Rule::Ranking;
        let mut backend = PlaintextBackend::new(&plan);
        backend.run_observed_round(0, &Vec::from_iter(0..1_000), |_, _| {});
        let previous_counts = Vec::from_iter(backend.get_latest_rows().iter().map(|row| row[COUNT_LANE]));
        backend.run_observed_round(1, &Vec::from_iter(1_000..2_000), |_, _| {});
        let is_guess = |&row: &usize| {
            (3..=20).contains(&previous_counts[row])
                && backend.get_latest_rows()[row][COUNT_LANE] > previous_counts[row]
        };
        let guesses = Vec::from_iter((0..previous_counts.len()).filter(is_guess));
        let right_count = guesses.iter().filter(|row| (900..1_000).contains(*row)).count();
        assert!(4 * right_count <= guesses.len(), "empty libraries do not hide that of device 1,000");
    }

    /// The other 999 devices have sent their rare rows and their cover, and the lists show that device 999 is new.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the only new rater is the only new device")]
    fn a_new_device_among_old_ones_is_not_the_only_sender_of_a_rare_row() {
        let mut dataset = generate_dataset(DEFAULT_MIN_ROUND_SIZE, 50);
        dataset.track_ids.extend((50..30_000).map(|row| format!("rare-{row}")));
        dataset.ratings[999] = vec![Rating { row: 100, value: 5.0 }];
        let plan = create_plan(dataset, DEFAULT_MIN_ROUND_SIZE, 1);
        let mut backend = PlaintextBackend::new(&plan);
        (0..40).for_each(|round| backend.run_observed_round(round, &Vec::from_iter(0..999), |_, _| {}));
        let mut new_raters = Vec::new();
        backend.run_observed_round(40, &Vec::from_iter(0..1_000), |user, update| {
            new_raters.extend(update.rows.iter().filter(|(_, lanes)| lanes[COUNT_LANE] == 1).map(|_| user));
        });
        assert_ne!(new_raters, [999], "the only new rater is the only new device");
    }
}
