//! The quality and the leakage of the ranking rule, and imported embeddings under both rules.

use std::path::Path;

use duet_model::{
    ACTIVITY_LANE, COUNT_LANE, DIMENSION, NoiseSettings, Rating, Row, Rule, SAFE_RANKING_ROUND_SIZE, Settings,
};
use duet_training::leakage::{MAX_LINKING_RATE, MAX_NAMING_ADVANTAGE, MAX_RARE_TRACK_EXCESS, evaluate_leakage};
use duet_training::model_file::{export_embeddings, import_embeddings};
use duet_training::{Dataset, PlaintextBackend, Plan, PlanOptions, Schedule, TestRating, measure_ranking};
use rand::rngs::ChaCha12Rng;
use rand::seq::index;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

use crate::generate_dataset;

const GENRE_COUNT: u32 = 40;
const TRACK_COUNT: u32 = 1_200;

/// Each listener likes 12 tracks, one of them held out. Nearly all are in one genre, which is the row modulo [`GENRE_COUNT`].
pub fn generate_likes(user_count: u32) -> Dataset {
    let (mut rng, mut dataset) = (ChaCha12Rng::seed_from_u64(1), Dataset::default());
    let popularity = Zipf::new(f64::from(TRACK_COUNT / GENRE_COUNT), 0.8).unwrap();
    dataset.track_ids = (0..TRACK_COUNT).map(|row| format!("t{row}")).collect();
    for user in 0..user_count {
        let mut rows = Vec::new();
        while rows.len() < 12 {
            let genre = if rng.random_bool(0.9) { user % GENRE_COUNT } else { rng.random_range(0..GENRE_COUNT) };
            let row = (rng.sample::<f64, _>(popularity) as u32 - 1) * GENRE_COUNT + genre;
            rows.extend((!rows.contains(&row)).then_some(row));
        }
        let held_out = TestRating { row: Some(rows.swap_remove(0)), unseen_track_id: None, value: 1.0 };
        rows.sort_unstable();
        dataset.user_ids.push(format!("u{user}"));
        dataset.ratings.push(rows.into_iter().map(|row| Rating { row, value: 1.0 }).collect());
        dataset.test_ratings.insert(Some(user), vec![held_out]);
    }
    dataset
}

fn create_default_plan(rule: Rule, dataset: Dataset, epoch_count: u32) -> Plan {
    let options = PlanOptions { rule, epoch_count, ..PlanOptions::from_rule(Rule::Ranking, false, &dataset) };
    Plan::new(dataset, options).unwrap()
}

fn train_rounds(plan: &Plan, round_count: usize) -> Vec<Row> {
    let mut backend = PlaintextBackend::new(plan).with_public_noise_seed(1);
    assert!(backend.run_rounds(0..round_count as u64).is_empty(), "the guard has reversed honest rows");
    backend.get_latest_rows().to_vec()
}

fn measure_ndcg(plan: &Plan, rows: &[Row]) -> f64 {
    measure_ranking(&plan.dataset, &plan.settings, rows).unwrap().ndcg_at_10
}

/// Writes embeddings that show each track's genre and nothing else, and imports them into `plan`.
fn import_genres(plan: &mut Plan, directory: &Path) {
    let (settings, path) = (Settings::create_with_max_unit(), directory.join("genres.npy"));
    let create_row = |row: u32| {
        let embedding = std::array::from_fn(|lane| if lane as u32 == row % GENRE_COUNT { 0.5 } else { 0.0 });
        // Factorization gives a popular track a longer embedding.
        let embedding = embedding.map(|value| value / (1.0 + (row / GENRE_COUNT) as f32).powf(0.25));
        duet_model::Track { embedding, bias: 0.0, rater_count: 0 }.encode(&settings)
    };
    export_embeddings(&path, &settings, None, &Vec::from_iter((0..TRACK_COUNT).map(create_row))).unwrap();
    plan.initial_rows = Some(import_embeddings(&path, &plan.settings, plan.seed, TRACK_COUNT).unwrap());
}

#[test]
fn the_ranking_rule_learns_from_likes_on_any_number_of_threads() {
    let plan = create_default_plan(Rule::Ranking, generate_likes(6_000), 2);
    assert_eq!(plan.settings.rounds_per_epoch, 200);
    let [rows, other_rows] = [1, 3].map(|thread_count| {
        rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap().install(|| train_rounds(&plan, 400))
    });
    assert!(rows == other_rows);
    let quality = measure_ranking(&plan.dataset, &plan.settings, &rows).unwrap();
    assert!(quality.ndcg_at_10 > 0.4 && quality.popularity_ndcg_at_10 < 0.05, "{quality:?}");
}

/// Nobody rates a quarter of the tracks in the first epoch. Only new listeners follow, who send one row in a session.
#[test]
fn the_ranking_rule_learns_new_tracks_from_new_listeners() {
    let mut early_dataset = generate_likes(6_000);
    let is_new = |row: u32| (row / GENRE_COUNT).is_multiple_of(4);
    early_dataset.ratings.iter_mut().for_each(|ratings| ratings.retain(|rating| !is_new(rating.row)));
    let early_rows = train_rounds(&create_default_plan(Rule::Ranking, early_dataset, 1), 200);
    let plan = create_default_plan(Rule::Ranking, generate_likes(6_000), 9);
    let early_ndcg = measure_ndcg(&plan, &early_rows);
    let mut backend = PlaintextBackend::new(&plan).with_initial_rows(early_rows);
    backend.set_library_users(Default::default());
    backend.run_rounds(200..1_800);
    let late_ndcg = measure_ndcg(&plan, backend.get_latest_rows());
    assert!(late_ndcg > 0.4 && late_ndcg > 1.2 * early_ndcg, "{early_ndcg} became {late_ndcg}");
}

#[test]
fn the_ranking_rule_keeps_the_quality_of_imported_embeddings() {
    let mut plan = create_default_plan(Rule::Ranking, generate_likes(6_000), 1);
    import_genres(&mut plan, tempfile::tempdir().unwrap().path());
    let [initial, early, last] = [0, 10, 200].map(|count| measure_ndcg(&plan, &train_rounds(&plan, count)));
    assert!(initial > 0.45 && early.min(last) > 0.95 * initial, "{initial} became {early}, and then {last}");
}

#[test]
fn the_ranking_rule_learns_and_keeps_imported_directions_under_operator_noise() {
    let create_plan = |noise_multiplier| {
        let (dataset, noise) = (generate_likes(12_000), Some(NoiseSettings { noise_multiplier, max_session_count: 1 }));
        let options = PlanOptions { noise, ..PlanOptions::from_rule(Rule::Ranking, true, &dataset) };
        Plan::new(dataset, options).unwrap()
    };
    let plan = create_plan(0.3);
    let quality = measure_ranking(&plan.dataset, &plan.settings, &train_rounds(&plan, 10)).unwrap();
    assert!(quality.ndcg_at_10 > 0.4 && quality.popularity_ndcg_at_10 < 0.05, "{quality:?}");

    let mut plan = create_plan(2.0);
    import_genres(&mut plan, tempfile::tempdir().unwrap().path());
    for (row, lanes) in train_rounds(&plan, 10).iter().enumerate() {
        let norm = lanes[..DIMENSION].iter().map(|&lane| f64::from(lane).powi(2)).sum::<f64>().sqrt();
        let cosine = f64::from(lanes[row % GENRE_COUNT as usize]) / norm;
        assert!(cosine > 0.85, "row {row} has a cosine of {cosine} with its imported direction");
    }
}

/// The rows gain counts and keep their embeddings. Some genres have 16 times as many listeners as others.
#[test]
fn rater_counts_do_not_outweigh_imported_embeddings_under_the_rating_rule() {
    let mut plan = create_default_plan(Rule::BuiltIn, generate_likes(6_000), 1);
    import_genres(&mut plan, tempfile::tempdir().unwrap().path());
    let rows = plan.initial_rows.as_ref().unwrap();
    let mut tracks = Vec::from_iter(rows.iter().map(|row| duet_model::Track::decode(&plan.settings, row)));
    plan.dataset
        .ratings
        .iter()
        .flatten()
        .for_each(|rating| tracks[rating.row as usize].rater_count += 1 << (rating.row % 5));
    let counted_rows = Vec::from_iter(tracks.iter().map(|track| track.encode(&plan.settings)));
    let [initial, counted] = [rows, &counted_rows].map(|rows| measure_ndcg(&plan, rows));
    assert!(initial > 0.45 && counted > 0.95 * initial, "{initial} became {counted}");
}

#[test]
fn an_export_keeps_its_lanes_under_the_ranking_rule_and_its_directions_under_another() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model.safetensors");
    let ranking_settings = create_default_plan(Rule::Ranking, generate_dataset(300, 100), 1).settings;
    for rule in [Rule::Ranking, Rule::BuiltIn] {
        let plan = create_default_plan(rule, generate_dataset(300, 100), 1);
        let rows = train_rounds(&plan, 15);
        export_embeddings(&path, &plan.settings, None, &rows).unwrap();
        let imported_rows = import_embeddings(&path, &ranking_settings, 0, 100).unwrap();
        assert_eq!(imported_rows == rows, rule == Rule::Ranking);
        for (row, imported) in rows.iter().zip(&imported_rows).filter(|_| rule == Rule::BuiltIn) {
            let dot =
                |left: &Row, right: &Row| (0..DIMENSION).map(|lane| f64::from(left[lane] * right[lane])).sum::<f64>();
            let norm = dot(imported, imported).sqrt();
            assert!(dot(row, imported) > 0.98 * dot(row, row).sqrt() * norm);
            assert!((norm - f64::from(16 + 2 * row[COUNT_LANE])).abs() < 2.0);
            assert_eq!(imported[COUNT_LANE..=ACTIVITY_LANE], [row[COUNT_LANE], 0]);
        }
    }
}

#[test]
fn the_ranking_rule_stays_within_the_leakage_limits_under_churn() {
    let (max_round_size, rule) = (SAFE_RANKING_ROUND_SIZE, Rule::Ranking);
    let options = PlanOptions { max_round_size, rule, epoch_count: 8, ..PlanOptions::default() };
    let plan = Plan::new(generate_dataset(3 * max_round_size, 10_000), options).unwrap().with_churn();
    let report = evaluate_leakage(&plan, |_| {});
    assert!(report.singleton_update_count > 10_000 && report.rare_tracks.len() == 4, "{report:#?}");
    assert!(report.get_max_linking_rate() <= MAX_LINKING_RATE, "{report:#?}");
    assert!(report.get_max_naming_advantage() <= MAX_NAMING_ADVANTAGE, "{report:#?}");
    assert!(report.get_max_rare_track_excess() <= MAX_RARE_TRACK_EXCESS, "{report:#?}");
}

mod known_issues {
    use super::*;

    /// Every rating is sent in the first epoch, so the other 364 epochs add only cover.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "cover has lowered NDCG@10")]
    fn cover_does_not_degrade_a_model_without_new_ratings() {
        let options = PlanOptions { rule: Rule::Ranking, max_round_size: 200, epoch_count: 365, ..Default::default() };
        let plan = Plan::new(generate_likes(2_000), options).unwrap();
        let round_counts = [plan.schedule.rounds_per_epoch as usize, plan.schedule.rounds.len()];
        let [first_ndcg, last_ndcg] = round_counts.map(|count| measure_ndcg(&plan, &train_rounds(&plan, count)));
        assert!(first_ndcg > 0.4, "the first epoch reached an NDCG@10 of only {first_ndcg}");
        assert!(last_ndcg > 0.95 * first_ndcg, "cover has lowered NDCG@10 from {first_ndcg} to {last_ndcg}");
    }

    /// The first devices send their ratings and their 16 initial cover rows in 17 rounds, and then only the lifelong cover.
    /// Two devices join in each later round. Those send a row in every session, and the others in one of 16.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "naming exceeds MAX_NAMING_ADVANTAGE")]
    fn naming_stays_within_its_limit_after_the_initial_cover() {
        const EARLY_ROUND_COUNT: u32 = 17;
        const ROUND_COUNT: u32 = EARLY_ROUND_COUNT + 60;
        let (round_size, mut rng) = (SAFE_RANKING_ROUND_SIZE, ChaCha12Rng::seed_from_u64(1));
        let count_devices = |round: u32| round_size + 2 * (round + 1).saturating_sub(EARLY_ROUND_COUNT);
        let sample_devices = |round| {
            let devices = index::sample(&mut rng, count_devices(round) as usize, round_size as usize);
            devices.iter().map(|device| device as u32).collect()
        };
        let rounds = (0..ROUND_COUNT).map(sample_devices).collect();
        let mut plan = create_default_plan(Rule::Ranking, generate_dataset(count_devices(ROUND_COUNT - 1), 500), 1);
        plan.schedule = Schedule { round_size, rounds_per_epoch: 1, rounds };
        plan.settings.rounds_per_epoch = 1;
        plan.settings.validate(round_size, 0).unwrap();
        let report = evaluate_leakage(&plan, |_| {});
        assert!(report.singleton_update_count > 5_000, "{report:#?}");
        let advantage = report.get_max_naming_advantage();
        assert!(advantage <= MAX_NAMING_ADVANTAGE, "naming exceeds MAX_NAMING_ADVANTAGE: {advantage} times chance");
    }
}
