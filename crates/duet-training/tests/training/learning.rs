use std::ops::RangeInclusive;

use duet_dpf::serve_row;
use duet_model::{
    BIAS_LANE, COUNT_LANE, Library, Listener, MAX_UNIT, NoiseSettings, Participation, Rating, Row, Rule, Settings,
    Track,
};
use duet_training::{
    CurvePoint, Dataset, GeneratorOptions, PlaintextBackend, Plan, PlanOptions, ReadOptions, TestRating,
    measure_ranking, measure_rmse, render_learning_curve,
};
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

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

/// Returns a line for each rating of `dataset`, in the order of the users.
fn list_training_lines(dataset: &Dataset) -> Vec<String> {
    let users = dataset.user_ids.iter().zip(&dataset.ratings);
    users
        .flat_map(|(id, ratings)| ratings.iter().map(move |rating| format!("{id},t{},{}", rating.row, rating.value)))
        .collect()
}

fn read_lines(training_lines: &[String], test_lines: Option<&[String]>) -> Dataset {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, lines: &[String]| {
        let path = directory.path().join(name);
        std::fs::write(&path, format!("user,track,rating\n{}\n", lines.join("\n"))).unwrap();
        path
    };
    let test_path = test_lines.map(|lines| write_file("test.csv", lines));
    Dataset::read(&write_file("train.csv", training_lines), test_path.as_deref(), ReadOptions::default()).unwrap().0
}

/// Otherwise one listener's lines would change every other listener's rounds and sample, which epsilon does not cover.
#[test]
fn a_model_with_operator_noise_does_not_depend_on_the_order_of_lines() {
    let train_lines = |lines: &[String]| {
        let noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 2 });
        let options = PlanOptions { epoch_count: 2, max_round_size: 50, noise, ..PlanOptions::default() };
        train_plan(&Plan::new(read_lines(lines, None), options).unwrap(), 0).1
    };
    let mut lines = list_training_lines(&generate_dataset(100, 100));
    let expected = train_lines(&lines);
    lines.reverse();
    assert!(train_lines(&lines) == expected);
}

/// There are more users than are scored, many tracks are equally popular, and some occur only in the test file.
#[test]
fn ndcg_does_not_depend_on_the_order_or_the_repeats_of_lines() {
    let create_line = |user: u32, track: u32| format!("u{user},t{track},4");
    let mut training_lines = Vec::from_iter((0..12_000).map(|user| create_line(user, user % 40)));
    let test_lines = Vec::from_iter((0..24_000).map(|index| create_line(index / 2, index * index % 47)));
    let measure_ndcg = |training_lines: &[String], test_lines: &[String]| {
        let dataset = read_lines(training_lines, Some(test_lines));
        measure_ranking(&dataset, &dataset.derive_settings(), &[[0; _]; 40]).unwrap().popularity_ndcg_at_10
    };
    let expected = measure_ndcg(&training_lines, &test_lines);
    assert!(expected > 0.0);
    assert_eq!(measure_ndcg(&training_lines, &[&test_lines[..], &test_lines].concat()), expected);
    training_lines.reverse();
    assert_eq!(measure_ndcg(&training_lines, &test_lines), expected);
}

/// Holds out each listener's 10 recommendations with their predicted values, computed as in `Phone::recommend`. Metrics
/// that make the same predictions report an RMSE of 0 and an NDCG of 1.
fn assert_metrics_match_phones(rating_count: u32) {
    let ratings_per_user = rating_count..=rating_count;
    let options =
        GeneratorOptions { seed: 1, user_count: 100, track_count: 1_500, ratings_per_user, zipf_exponent: 1.0 };
    let plan = create_plan(Dataset::generate(&options), 100, 5);
    let (_, rows) = train_plan(&plan, 0);
    let served_rows = Vec::from_iter(rows.iter().map(serve_row));
    let Plan { mut dataset, settings, .. } = plan;
    for (user, ratings) in (0..).zip(&dataset.ratings) {
        let selected_ratings =
            Library::select_ratings(&settings, &Participation::default(), ratings).get_ratings().to_vec();
        let rated_rows = Vec::from_iter(selected_ratings.iter().map(|rating| served_rows[rating.row as usize]));
        let unrated = (0..).zip(&served_rows).filter(|(row, _)| ratings.iter().all(|rating| rating.row != *row));
        let ranked = Listener::fit_sample(&settings, &selected_ratings, &rated_rows, ratings.len()).rank(unrated, 10);
        // NDCG is 1 only if the relevant tracks are a prefix of the list.
        let relevant = ranked.into_iter().take_while(|rating| f64::from(rating.value) >= settings.rating_mean);
        let held_out =
            relevant.map(|Rating { row, value }| TestRating { row: Some(row), unseen_track_id: None, value });
        dataset.test_ratings.insert(Some(user), held_out.collect());
    }
    let rmse = measure_rmse(&dataset, &settings, &rows).unwrap();
    assert_eq!((rmse, measure_ranking(&dataset, &settings, &rows).unwrap().ndcg_at_10), (0.0, 1.0));
}

#[test]
fn metrics_sample_a_large_library_as_a_phone_does() {
    assert_metrics_match_phones(1_000);
}

#[test]
fn metrics_predict_from_served_rows() {
    assert_metrics_match_phones(200);
}

fn generate_large_libraries() -> Dataset {
    Dataset::generate(&GeneratorOptions {
        seed: 1,
        user_count: 1_000,
        track_count: 3_000,
        ratings_per_user: 50..=300,
        zipf_exponent: 1.0,
    })
}

/// Two camps of listeners like opposite halves of the catalog.
#[test]
fn training_converges_on_polarized_ratings() {
    let mut dataset = generate_large_libraries();
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    let mut draw_value = |user: u32, row: u32| f32::from(1 + 3 * ((user + row) % 2) as u8 + rng.random_range(0..2));
    for (user, ratings) in (0..).zip(&mut dataset.ratings) {
        ratings.iter_mut().for_each(|rating| rating.value = draw_value(user, rating.row));
        let held_out = dataset.test_ratings.get_mut(&Some(user)).unwrap();
        held_out.iter_mut().for_each(|rating| rating.value = draw_value(user, rating.row.unwrap()));
    }
    let (curve, _) = train_plan(&create_plan(dataset, 1_000, 10), 0);
    assert!(curve[3..].is_sorted_by(|left, right| right.test_rmse < 1.02 * left.test_rmse), "test RMSE rises again");
    assert!(curve[10].test_rmse < 0.6, "the rating noise is 0.5, but the curve is {curve:?}");
}

/// Returns ratings that are a listener's bias, a track's bias and noise, with the three standard `deviations`.
fn generate_bias_ratings(user_count: u32, ratings_per_user: RangeInclusive<u32>, deviations: [f32; 3]) -> Dataset {
    let options = GeneratorOptions { seed: 1, user_count, track_count: 2_000, ratings_per_user, zipf_exponent: 1.0 };
    let (mut dataset, mut rng) = (Dataset::generate(&options), ChaCha12Rng::seed_from_u64(1));
    let mut sample_normal = |deviation: f32| deviation * rng.sample::<f32, _>(StandardNormal);
    let track_biases = Vec::from_iter((0..options.track_count).map(|_| sample_normal(deviations[1])));
    for (ratings, held_out) in dataset.ratings.iter_mut().zip(dataset.test_ratings.values_mut()) {
        let listener_bias = sample_normal(deviations[0]);
        let mut draw_value = |row: u32| listener_bias + track_biases[row as usize] + sample_normal(deviations[2]);
        ratings.iter_mut().for_each(|rating| rating.value = draw_value(rating.row));
        held_out.iter_mut().for_each(|rating| rating.value = draw_value(rating.row.unwrap()));
    }
    dataset
}

/// Returns the test RMSE after `plan`, divided by that of a baseline without embeddings. The baseline's bias of a track is
/// the mean distance of all its ratings from their listeners' means.
fn measure_rmse_ratio_to_biases(plan: &Plan) -> f64 {
    let (settings, mut rows) = (
        Settings { unit: MAX_UNIT, rule: Rule::BuiltIn, ..plan.settings.clone() },
        vec![[0; _]; plan.get_row_count() as usize],
    );
    for ratings in &plan.dataset.ratings {
        let mean = ratings.iter().map(|rating| rating.value).sum::<f32>() / ratings.len() as f32;
        for rating in ratings {
            let residual = (rating.value - mean) / settings.rating_deviation as f32;
            rows[rating.row as usize][BIAS_LANE] += (MAX_UNIT as f32 * residual).round() as i32;
            rows[rating.row as usize][COUNT_LANE] += 1;
        }
    }
    train_plan(plan, 0).0.last().unwrap().test_rmse / measure_rmse(&plan.dataset, &settings, &rows).unwrap()
}

/// Logarithms of play counts have this shape. With about 11 ratings a listener, the noise of 0.7 allows no less than
/// 0.73 even if every track's bias is known. An epoch has 200 rounds.
#[test]
fn large_listener_biases_are_learned_from_small_libraries() {
    let (curve, _) = train_plan(&create_plan(generate_bias_ratings(20_000, 5..=20, [1.2, 0.2, 0.7]), 100, 2), 0);
    assert!(curve.last().unwrap().test_rmse < 1.04 * 0.73, "{:?}", curve.last());
}

/// The baseline is the true model of these ratings, so no embedding can improve on it. An epoch has 200 rounds.
#[test]
fn embeddings_that_hold_only_noise_cost_less_than_half_a_percent() {
    let ratio =
        measure_rmse_ratio_to_biases(&create_plan(generate_bias_ratings(10_000, 30..=100, [0.4, 0.4, 0.8]), 50, 4));
    assert!(ratio < 1.005, "ratio={ratio}");
}

/// The baseline has the same rows, but fits each listener to all ratings, as centralized training does.
#[test]
fn predictions_for_large_libraries_are_within_1_percent_of_a_fit_to_all_ratings() {
    let options = GeneratorOptions {
        seed: 1,
        user_count: 300,
        track_count: 1_500,
        ratings_per_user: 1_000..=1_000,
        zipf_exponent: 1.0,
    };
    let plan = create_plan(Dataset::generate(&options), 300, 10);
    let (curve, rows) = train_plan(&plan, 0);
    let mut squared_error = 0.0;
    for (ratings, held_out) in plan.dataset.ratings.iter().zip(plan.dataset.test_ratings.values()) {
        let rated_rows = Vec::from_iter(ratings.iter().map(|rating| rows[rating.row as usize]));
        let listener = Listener::fit(&plan.settings, ratings, &rated_rows);
        for test in held_out {
            squared_error += f64::from(listener.predict(&rows[test.row.unwrap() as usize]) - test.value).powi(2);
        }
    }
    let ratio = curve[10].test_rmse / (squared_error / plan.dataset.count_test_ratings() as f64).sqrt();
    assert!(ratio < 1.01, "a fit to all ratings predicts better: the ratio of test RMSE is {ratio}");
}

/// Half of the listeners prefer the 200 most popular tracks, and the others prefer the rest. The rows hold only
/// rater counts. The noise of 0.6 and the preference of 0.5 leave about 0.78 to any fit of biases alone.
#[test]
fn predictions_learn_what_a_low_rater_count_implies() {
    let (mut dataset, mut rng) = (generate_large_libraries(), ChaCha12Rng::seed_from_u64(1));
    let mut draw_value = |user: u32, row: u32| {
        0.6 * rng.sample::<f32, _>(StandardNormal) + if (row < 200) == user.is_multiple_of(2) { 0.5 } else { -0.5 }
    };
    for (user, ratings) in (0..).zip(&mut dataset.ratings) {
        ratings.iter_mut().for_each(|rating| rating.value = draw_value(user, rating.row));
        let held_out = dataset.test_ratings.get_mut(&Some(user)).unwrap();
        held_out.iter_mut().for_each(|rating| rating.value = draw_value(user, rating.row.unwrap()));
    }
    let mut rows: Vec<Row> = vec![[0; _]; dataset.track_ids.len()];
    dataset.ratings.iter().flatten().for_each(|rating| rows[rating.row as usize][COUNT_LANE] += 1);
    let rmse = measure_rmse(&dataset, &dataset.derive_settings(), &rows).unwrap();
    assert!(rmse < 0.95 * 0.78, "rmse={rmse}");
}

/// The default rule. In rounds of 5, phones of the rating rule withhold two thirds of the ratings that the baseline uses.
#[test]
fn training_with_200_rounds_an_epoch_beats_biases_alone() {
    let options = PlanOptions { rule: Rule::Ranking, max_round_size: 5, epoch_count: 10, ..PlanOptions::default() };
    let ratio = measure_rmse_ratio_to_biases(&Plan::new(generate_large_libraries(), options).unwrap());
    assert!(ratio < 1.0, "biases alone predict better: the ratio of test RMSE is {ratio}");
}
