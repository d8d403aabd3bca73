use duet_model::{NoiseSettings, Rating, Row, Track};
use duet_training::{CurvePoint, PlaintextBackend, Plan, measure_ranking, measure_rmse, render_learning_curve};

use crate::{create_plan, generate_dataset};

/// Biases alone reach about 0.83 on generated ratings, and the rating noise allows no less than about 0.64.
const LEARNED_RMSE: f64 = 0.80;

fn train_plan(plan: &Plan, max_staleness: usize) -> (Vec<CurvePoint>, Vec<Row>) {
    let mut backend = PlaintextBackend::new(plan).with_staleness(max_staleness).with_public_noise_seed(1);
    let curve = backend.run_plan(|_| {});
    (curve, backend.get_latest_rows().to_vec())
}

#[test]
fn embeddings_are_learned_and_beat_popularity() {
    let plan = create_plan(generate_dataset(1_000, 200), 1_000, 10);
    let (curve, rows) = train_plan(&plan, 0);
    assert_eq!(curve.iter().map(|point| point.version).collect::<Vec<_>>(), Vec::from_iter(0..=10));
    assert!(curve[0].test_rmse > 0.9 && curve[10].test_rmse < LEARNED_RMSE, "{curve:?}");
    let ranking = measure_ranking(&plan.dataset, &plan.settings, &rows).unwrap();
    assert!(ranking.ndcg_at_10 > ranking.popularity_ndcg_at_10, "{ranking:?}");
    let svg = render_learning_curve(&curve).unwrap();
    assert!(svg.contains(&format!("{:.4}", curve[10].test_rmse)) && svg.matches("<circle").count() == 11);
}

#[test]
fn the_result_does_not_depend_on_the_thread_count() {
    let plan = create_plan(generate_dataset(200, 100), 70, 3);
    let train_on = |thread_count| {
        rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap().install(|| train_plan(&plan, 0))
    };
    assert_eq!(train_on(1), train_on(3));
}

#[test]
fn training_converges_at_staleness_16() {
    let plan = create_plan(generate_dataset(8_000, 60), 400, 5);
    let (curve, _) = train_plan(&plan, 16);
    assert!(curve.last().unwrap().test_rmse < LEARNED_RMSE, "{curve:?}");
}

#[test]
fn training_is_stable_over_1000_rounds_with_a_row_that_every_phone_rates() {
    let mut dataset = generate_dataset(100, 40);
    for ratings in dataset.ratings.iter_mut().filter(|ratings| ratings[0].row != 0) {
        ratings.insert(0, Rating { row: 0, value: 4.0 });
    }
    let plan = create_plan(dataset, 100, 1_000);
    let (curve, rows) = train_plan(&plan, 0);
    let best_rmse = curve.iter().map(|point| point.test_rmse).fold(f64::INFINITY, f64::min);
    assert!(curve[1..].iter().all(|point| point.test_rmse < 1.02 * best_rmse), "{curve:?}");
    assert!(best_rmse < 0.9 * curve[0].test_rmse, "{curve:?}");
    assert_eq!(Track::decode(&plan.settings, &rows[0]).rater_count, 100);
}

/// Nobody rates the last row until 500 phones join at once.
#[test]
fn a_sudden_hit_is_learned_without_harming_other_rows() {
    let mut dataset = generate_dataset(1_500, 100);
    dataset.track_ids.push("hit".into());
    dataset.ratings[1_000..].iter_mut().for_each(|ratings| ratings.push(Rating { row: 100, value: 5.0 }));
    let plan = create_plan(dataset, 1_500, 1);
    let mut backend = PlaintextBackend::new(&plan);
    let mut run_rounds = |rounds: std::ops::Range<u64>, user_count| {
        rounds.for_each(|round| backend.run_observed_round(round, &Vec::from_iter(0..user_count), |_, _| {}));
        let rows = backend.get_latest_rows();
        (measure_rmse(&plan.dataset, &plan.settings, rows).unwrap(), Track::decode(&plan.settings, &rows[100]))
    };
    let (rmse_before, hit) = run_rounds(0..8, 1_000);
    // Each of 1,000 phones starts with one cover row of 101.
    let cover_count = hit.rater_count;
    assert!(cover_count < 20, "{cover_count}");
    let (rmse_after, hit) = run_rounds(8..11, 1_500);
    assert_eq!(hit.rater_count, cover_count + 500);
    assert!((1.2..1.7).contains(&hit.bias) && hit.embedding.iter().all(|value| value.abs() < 0.3), "{hit:?}");
    assert!(rmse_after < 1.01 * rmse_before, "{rmse_before} became {rmse_after}");
}

#[test]
fn training_learns_under_operator_noise() {
    let mut plan = create_plan(generate_dataset(3_000, 60), 3_000, 6);
    let (_, noiseless_rows) = train_plan(&plan, 0);
    plan.settings.noise = Some(NoiseSettings { noise_multiplier: 0.5, max_session_count: 6 });
    let (curve, rows) = train_plan(&plan, 0);
    assert!(rows.iter().zip(&noiseless_rows).all(|(left, right)| left != right));
    assert!(curve.last().unwrap().test_rmse < LEARNED_RMSE, "{curve:?}");
}
