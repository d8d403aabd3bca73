use duet_model::{DEFAULT_UNIT, MAX_UNIT, NoiseSettings, Rating, Row, Rule, Track};
use duet_training::hostile::{HostileValues, scale_to_limits, select_target_rows};
use duet_training::{PlaintextBackend, Plan, measure_rmse};

use crate::{create_plan, generate_dataset};

const MAX_RMSE_RATIO: f64 = 1.005;
const FORGED_HIT: HostileValues = HostileValues::create_hit(0.6, 0.5, 3.0);

fn assert_no_failures(name: &str, plan: &Plan, max_staleness: usize) {
    let mut backend = PlaintextBackend::new(plan).with_staleness(max_staleness).with_public_noise_seed(1);
    assert_eq!(backend.run_rounds(0..plan.schedule.rounds.len() as u64), [0_u32; 0], "{name}");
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
        backend.add_upload(upload);
        let ratio = measure_recovery(plan, backend, round) / clean_rmse;
        assert!(ratio < MAX_RMSE_RATIO, "upload {index} in round {round} leaves an RMSE ratio of {ratio}");
    }
}

#[test]
fn the_model_recovers_from_one_upload_within_5_rounds() {
    check_trained_models(|plan, backend, round| {
        let bias = HostileValues::Forged { count_share: 0.0, activity_share: 0.0, embedding: 0.0, bias: 2.0 };
        let faults = [
            HostileValues::Random,
            HostileValues::Wrapping,
            HostileValues::Large(1_000.0),
            HostileValues::NegativeCounts,
        ];
        let mut uploads = Vec::from(faults.map(|values| create_upload(plan, values)));
        uploads.push(scale_to_limits(backend, round, &create_upload(plan, bias)));
        assert_recovery(plan, backend, round, uploads);
    });
}

#[test]
fn a_forged_hit_is_reported_with_the_version_before_it() {
    check_trained_models(|plan, backend, round| {
        let (mut backend, upload) = (backend.clone(), create_upload(plan, FORGED_HIT));
        backend.add_upload(upload.clone());
        let failed_rows = backend.run_rounds(round..round + 2);
        let reported_rows = &backend.get_findings().suspects[&round];
        let is_missed = |index: &u32| !failed_rows.contains(index) && !reported_rows.contains(index);
        let missed_rows = Vec::from_iter(upload.iter().map(|(index, _)| *index).filter(is_missed));
        assert_eq!(missed_rows, [0_u32; 0], "round={round}");
        assert!(reported_rows.len() > upload.len() / 2, "{} rows failed", failed_rows.len());
    });
}

mod known_issues {
    use super::*;

    /// The rows lose two rounds of honest contributions, which early in a run are much of what they have learned from.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "leaves an RMSE ratio of")]
    fn the_model_recovers_from_a_faulty_upload_in_the_first_epoch_within_5_rounds() {
        let plan = create_plan(generate_dataset(2_000, 400), 1_000, 3);
        assert_recovery(&plan, &PlaintextBackend::new(&plan), 0, vec![create_upload(&plan, HostileValues::Random)]);
    }

    /// Hundreds of honest contributions to a row can add up to these values.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "leaves an RMSE ratio of")]
    fn the_model_recovers_from_large_values_within_the_limits_within_5_rounds() {
        check_trained_models(|plan, backend, round| {
            assert_recovery(plan, backend, round, vec![create_upload(plan, HostileValues::Large(128.0))]);
        });
    }

    /// Honest phones can produce the same sums, so the guard must not reverse them.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "leaves an RMSE ratio of")]
    fn the_model_recovers_from_a_forged_hit_within_5_rounds() {
        check_trained_models(|plan, backend, round| {
            assert_recovery(plan, backend, round, vec![create_upload(plan, FORGED_HIT)]);
        });
    }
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
    backend.add_upload(HostileValues::Large(1e6).create_upload(&plan, &select_target_rows(&plan.dataset, 0)));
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
    let mut backend = PlaintextBackend::new(&plan);
    assert_eq!(backend.run_rounds(0..10), [0_u32; 0]);
    assert!(Track::decode(&plan.settings, &backend.get_latest_rows()[100]).rater_count >= 800);
}
