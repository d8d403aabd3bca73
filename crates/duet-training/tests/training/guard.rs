//! The range check, the device limit and the guard together, in plaintext.

use std::ops::Range;

use duet_model::{BIAS_LANE, DEFAULT_UNIT, MAX_UNIT, NoiseSettings, Rating, Row, Rule, Track};
use duet_protocol::ParameterOptions;
use duet_training::hostile::{HostileValues, select_target_rows};
use duet_training::{PlaintextBackend, Plan, UnlistedCounts, measure_rmse};

use crate::{create_plan, generate_dataset};

const MAX_RMSE_RATIO: f64 = 1.005;
const FORGED_HIT: HostileValues = HostileValues::create_hit(0.6, 0.5, 3.0);
const LIMIT_VALUES: HostileValues = HostileValues::Scaled { embedding: 1.0, bias: 1.0, count: 1.0, activity: 1.0 };

/// Returns a backend that checks only some rows in all lanes, as in a large catalog, so that the guard tests the others.
fn create_sampling_backend(plan: &Plan) -> PlaintextBackend<'_> {
    let options = ParameterOptions { checks_every_row: Some(false), ..ParameterOptions::default() };
    PlaintextBackend::new(plan).with_options(options).with_public_noise_seed(1)
}

fn assert_no_failures(name: &str, plan: &Plan, max_staleness: usize) {
    let mut backend = create_sampling_backend(plan).with_staleness(max_staleness);
    assert_eq!(backend.run_rounds(0..plan.schedule.rounds.len() as u64), [0_u32; 0], "{name}");
    assert_eq!(backend.get_unlisted_counts().rejected_count, 0, "{name}");
}

/// Returns test RMSE 5 rounds after `round`, which is the next round of `backend`.
fn measure_recovery(plan: &Plan, mut backend: PlaintextBackend, round: u64) -> f64 {
    backend.run_rounds(round..round + 6);
    measure_rmse(&plan.dataset, &plan.settings, backend.get_latest_rows()).unwrap()
}

/// Calls `check` with each of two plans, its backend after some rounds, and the next round.
fn check_trained_models(check: impl Fn(&Plan, &PlaintextBackend, u64)) {
    for (user_count, round_size, round) in [(600, 600, 9), (12_000, 120, 60)] {
        let plan = create_plan(generate_dataset(user_count, 400), round_size, 15);
        let mut backend = PlaintextBackend::new(&plan);
        backend.run_rounds(0..round);
        check(&plan, &backend, round);
    }
}

fn create_upload(plan: &Plan, values: HostileValues) -> Vec<(u32, Row)> {
    values.create_upload(plan, &select_target_rows(&plan.dataset, 0))
}

fn assert_recovery(plan: &Plan, backend: &PlaintextBackend, round: u64, uploads: Vec<Vec<(u32, Row)>>) {
    let clean_rmse = measure_recovery(plan, backend.clone(), round);
    for (index, upload) in uploads.into_iter().enumerate() {
        let mut backend = backend.clone();
        backend.add_upload(0, upload);
        let ratio = measure_recovery(plan, backend, round) / clean_rmse;
        assert!(ratio < MAX_RMSE_RATIO, "upload {index} in round {round} leaves an RMSE ratio of {ratio}");
    }
}

/// Asserts that each of `uploads` is rejected in `round`, and leaves the rows of a clean run.
fn assert_rejection(backend: &PlaintextBackend, round: u64, uploads: Vec<Vec<(u32, Row)>>) {
    let mut clean_backend = backend.clone();
    clean_backend.run_rounds(round..round + 2);
    for (index, upload) in uploads.into_iter().enumerate() {
        let mut backend = backend.clone();
        backend.add_upload(0, upload);
        assert_eq!(backend.run_rounds(round..round + 2), [0_u32; 0], "upload {index}");
        assert_eq!(
            backend.get_unlisted_counts(),
            UnlistedCounts { rejected_count: 1, deferred_count: 0 },
            "upload {index}"
        );
        assert!(backend.get_latest_rows() == clean_backend.get_latest_rows(), "upload {index} changed the model");
    }
}

#[test]
fn a_faulty_upload_is_rejected_and_cancels_no_honest_contribution() {
    check_trained_models(|plan, backend, round| {
        let faults = [
            HostileValues::Random,
            HostileValues::Wrapping,
            HostileValues::Large(1_000.0),
            HostileValues::NegativeCounts,
            HostileValues::Forged { count_share: 0.0, activity_share: 0.0, embedding: 0.0, bias: 2.0 },
        ];
        assert_rejection(backend, round, Vec::from(faults.map(|values| create_upload(plan, values))));
    });
}

#[test]
fn the_model_recovers_from_a_faulty_upload_in_the_first_epoch_within_5_rounds() {
    let plan = create_plan(generate_dataset(2_000, 400), 1_000, 3);
    assert_recovery(&plan, &PlaintextBackend::new(&plan), 0, vec![create_upload(&plan, HostileValues::Random)]);
}

#[test]
fn the_model_recovers_from_large_values_within_the_limits_within_5_rounds() {
    check_trained_models(|plan, backend, round| {
        assert_recovery(plan, backend, round, vec![create_upload(plan, HostileValues::Large(128.0))]);
    });
}

#[test]
fn the_model_recovers_from_a_forged_hit_within_5_rounds() {
    check_trained_models(|plan, backend, round| {
        assert_recovery(plan, backend, round, vec![create_upload(plan, FORGED_HIT)]);
    });
}

#[test]
fn a_sampled_check_rejects_a_forgery_in_one_popular_row_or_in_any_activity_lane() {
    for rule in [Rule::BuiltIn, Rule::Ranking] {
        let mut plan = create_plan(generate_dataset(2_000, 400), 100, 2);
        plan.settings.rule = rule;
        let (mut backend, rows) = (create_sampling_backend(&plan), plan.dataset.list_rows_by_popularity());
        backend.run_rounds(0..20);
        let scale_limits = |embedding, bias, activity| HostileValues::Scaled { embedding, bias, count: 1.0, activity };
        let uploads = [
            scale_limits(100.0, 1.0, 1.0).create_upload(&plan, &rows[..1]),
            scale_limits(1.0, 100.0, 1.0).create_upload(&plan, &rows[..1]),
            scale_limits(1.0, 1.0, 100.0).create_upload(&plan, &rows[399..]),
            scale_limits(1.0, 1.0, 65_536.0).create_upload(&plan, &rows[399..]),
        ];
        assert_rejection(&backend, 20, uploads.into());
    }
}

/// Each device sends one row, of a size from harmless to garbage.
#[test]
fn admitted_uploads_cause_reversals_only_far_beyond_the_limits_in_unchecked_rows() {
    for rule in [Rule::BuiltIn, Rule::Ranking] {
        let mut plan = create_plan(generate_dataset(2_000, 400), 100, 2);
        plan.settings.rule = rule;
        let (mut backend, rows) = (create_sampling_backend(&plan), plan.dataset.list_rows_by_popularity());
        backend.run_rounds(0..32);
        for (multiple, expects_reversals) in [(10.0, false), (40.0, false), (100.0, false), (10_000.0, true)] {
            let (mut backend, mut expected_backend) = (backend.clone(), backend.clone());
            let values = HostileValues::Scaled { embedding: multiple, bias: multiple, count: 0.0, activity: 0.0 };
            rows.iter().for_each(|&row| backend.add_upload(row, values.create_upload(&plan, &[row])));
            let reversed_rows = backend.run_rounds(32..33);
            let admitted_count = rows.len() - backend.get_unlisted_counts().rejected_count as usize;
            assert!(admitted_count > 250, "rule={rule}, multiple={multiple}, admitted_count={admitted_count}");
            assert_eq!(reversed_rows.len(), if expects_reversals { admitted_count } else { 0 }, "multiple={multiple}");
            if expects_reversals {
                expected_backend.run_rounds(32..33);
                let [actual, expected] = [backend, expected_backend].map(|backend| backend.compute_corrected_rows());
                assert!(rows[..30].iter().all(|&row| actual[row as usize] == expected[row as usize]), "rule={rule}");
            }
        }
    }
}

#[test]
fn a_device_is_deferred_after_four_listings_or_two_rejections_in_an_epoch() {
    let plan = create_plan(generate_dataset(500, 100), 50, 2);
    let mut row = [0; _];
    row[BIAS_LANE] = 1;
    for (lanes, rejected_count, deferred_count) in [(row, 0, 12), ([1 << 20; _], 4, 16)] {
        let mut backend = PlaintextBackend::new(&plan);
        for round in 0..20 {
            backend.add_upload(0, vec![(7, lanes)]);
            backend.run_rounds(round..round + 1);
        }
        assert_eq!(backend.get_unlisted_counts(), UnlistedCounts { rejected_count, deferred_count });
    }
}

/// Many devices can forge a hit within the limits.
#[test]
fn a_hit_of_one_round_is_reported_with_the_version_before_it() {
    check_trained_models(|plan, backend, round| {
        let (mut backend, row_indices) = (backend.clone(), select_target_rows(&plan.dataset, 100));
        for device_index in 0..plan.schedule.round_size * 3 / 5 {
            backend.add_upload(device_index, LIMIT_VALUES.create_upload(plan, &row_indices));
        }
        assert_eq!(backend.run_rounds(round..round + 2), [0_u32; 0]);
        let reported_rows = &backend.get_findings().suspects[&round];
        let missed_rows = Vec::from_iter(row_indices.iter().filter(|index| !reported_rows.contains(index)));
        assert!(missed_rows.is_empty(), "round={round}, missed_rows={missed_rows:?}");
    });
}

#[test]
fn one_upload_ruins_a_model_without_the_guard() {
    let mut plan = create_plan(generate_dataset(300, 400), 300, 6);
    plan.settings.rule = Rule::AppSupplied;
    let mut backend = PlaintextBackend::new(&plan);
    // A listener's own ratings correct part of the damage, so listeners without ratings are measured too.
    let mut new_listeners = plan.dataset.clone();
    new_listeners.ratings.iter_mut().for_each(Vec::clear);
    let measure_model = |mut backend: PlaintextBackend| {
        backend.run_rounds(0..6);
        [&new_listeners, &plan.dataset]
            .map(|dataset| measure_rmse(dataset, &plan.settings, backend.get_latest_rows()).unwrap())
    };
    let clean_rmse = measure_model(backend.clone());
    backend.add_upload(0, HostileValues::Large(1e6).create_upload(&plan, &select_target_rows(&plan.dataset, 0)));
    let rmse = measure_model(backend);
    assert!(
        rmse[0] > 2.2 * clean_rmse[0] && rmse[1] > 1.25 * clean_rmse[1],
        "rmse={rmse:?}, clean_rmse={clean_rmse:?}"
    );
}

#[test]
fn honest_traffic_never_fails() {
    for round_size in [1_000, 250, 5] {
        let create_default = || create_plan(generate_dataset(1_000, 150), round_size, 5);
        for (unit, noise_multiplier) in [(DEFAULT_UNIT, None), (MAX_UNIT, None), (MAX_UNIT, Some(0.5))] {
            let mut plan = create_default();
            plan.settings.unit = unit;
            plan.settings.noise =
                noise_multiplier.map(|noise_multiplier| NoiseSettings { noise_multiplier, max_session_count: 4 });
            assert_no_failures(&format!("{:?}", plan.settings), &plan, 0);
        }
        assert_no_failures("churn and staleness", &create_default().with_churn(), 15);
        assert_no_failures("varying sizes", &create_default().with_varying_round_sizes(), 0);
    }
}

/// Each phone sends 20 rows in round 0, and one in each later round.
#[test]
fn phones_that_return_sooner_than_the_settings_say_do_not_fail() {
    let mut plan = create_plan(generate_dataset(1_000, 150), 1_000, 4);
    plan.settings.rounds_per_epoch = 200;
    assert_no_failures("every phone in every round", &plan, 0);
}

/// From round 6 on, a third of each round are new phones that give an unknown track the highest rating.
#[test]
fn a_real_sudden_hit_does_not_fail() {
    let mut dataset = generate_dataset(6_000, 100);
    dataset.track_ids.push("hit".into());
    dataset.ratings[3_600..].iter_mut().step_by(3).for_each(|ratings| ratings.push(Rating { row: 100, value: 5.0 }));
    let mut plan = create_plan(dataset, 600, 1);
    plan.schedule.rounds = (0..10).map(|round| Vec::from_iter(600 * round..600 * (round + 1))).collect();
    let mut backend = create_sampling_backend(&plan);
    assert_eq!(backend.run_rounds(0..10), [0_u32; 0]);
    assert!(Track::decode(&plan.settings, &backend.get_latest_rows()[100]).rater_count >= 800);
}

/// Asserts that a device which uploads `values` in each of `rounds` raises test RMSE by less than 1%.
fn assert_harmless_device(plan: &Plan, rounds: Range<u64>, values: HostileValues) {
    let mut backend = PlaintextBackend::new(plan);
    backend.run_rounds(0..rounds.start);
    let [clean_rmse, forged_rmse] = [false, true].map(|is_forging| {
        let mut backend = backend.clone();
        for round in rounds.clone() {
            if is_forging {
                backend.add_upload(0, create_upload(plan, values));
            }
            backend.run_rounds(round..round + 1);
        }
        measure_rmse(&plan.dataset, &plan.settings, backend.get_latest_rows()).unwrap()
    });
    assert!(forged_rmse < 1.01 * clean_rmse, "one device raises test RMSE from {clean_rmse} to {forged_rmse}");
}

#[test]
fn a_device_that_forges_in_every_round_does_not_raise_rmse() {
    assert_harmless_device(&create_plan(generate_dataset(4_000, 400), 1_000, 8), 20..32, FORGED_HIT);
}

#[test]
fn a_device_that_sends_the_limits_in_every_round_does_not_raise_rmse() {
    assert_harmless_device(&create_plan(generate_dataset(12_000, 400), 120, 2), 50..200, LIMIT_VALUES);
}

mod known_issues {
    use super::*;

    /// Four listings are all rounds of this epoch, and each upload is one that a listener can send. After 12 of them, the device
    /// is a fifth of the raters of most rows.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "one device raises test RMSE")]
    fn a_device_that_sends_the_limits_in_a_small_deployment_does_not_raise_rmse() {
        assert_harmless_device(&create_plan(generate_dataset(4_000, 400), 1_000, 8), 20..32, LIMIT_VALUES);
    }
}
