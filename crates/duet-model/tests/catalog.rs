//! Seeded, removed and unassigned rows: what they do to updates and to recommendations.

use duet_model::{
    ACTIVITY_LANE, COUNT_LANE, DIMENSION, GramSums, Index, LANE_COUNT, MAX_SEED_PRIOR, NoiseSettings, Participation,
    Predictor, RankedTrack, Rating, RatingSessions, Row, Rule, Seed, SeedLimits, SessionInput, Settings, TrackCache,
    TrackStatus, Vector, dot, select_rows, train,
};
use proptest::prelude::*;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

const ROW_COUNT: u32 = 200;
const RULES: [Rule; 2] = [Rule::Ranking, Rule::BuiltIn];

fn create_settings(rule: Rule) -> Settings {
    Settings { rule, ..Settings::default() }
}

fn draw_vector(rng: &mut ChaCha12Rng) -> Vector {
    std::array::from_fn(|_| rng.random_range(-1.0..1.0))
}

/// Returns rows that have 1 to 300 raters each.
fn draw_rows(rng: &mut ChaCha12Rng, row_count: u32) -> Vec<Row> {
    let draw_row = |_| {
        let (rater_count, mut row) = (rng.random_range(1..=300), [0; LANE_COUNT]);
        row[..COUNT_LANE].fill_with(|| rng.random_range(-rater_count..=rater_count) / 2);
        row[COUNT_LANE..=ACTIVITY_LANE].fill(rater_count);
        row
    };
    (0..row_count).map(draw_row).collect()
}

fn list_ratings(rows: impl Iterator<Item = u32>) -> Vec<Rating> {
    rows.map(|row| Rating { row, value: (1 + row % 5) as f32 }).collect()
}

/// Returns the updates of a new phone's sessions on `rows`, with the Gram matrix of `gram_rows`.
fn run_sessions(
    settings: &Settings,
    seed: u64,
    ratings: &[Rating],
    [rows, gram_rows]: [&[Row]; 2],
    versions: impl Iterator<Item = u64>,
) -> Vec<Vec<(u32, Row)>> {
    let (gram, mut participation) =
        (GramSums::from_rows(settings, gram_rows.iter().copied()).compute_gram(), Participation::default());
    let run_session = |version| {
        let mut rng = ChaCha12Rng::seed_from_u64(seed ^ version);
        let selection = select_rows(settings, &participation, ratings, rows.len() as u32, &mut rng);
        let indices = selection.list_row_indices();
        let fetched = selection.attach_rows(indices.iter().map(|&index| Some(rows[index as usize])));
        let input = SessionInput {
            version,
            gram: Some(&gram),
            ratings: &fetched.ratings,
            rated_rows: &fetched.rated_rows,
            cover_rows: &fetched.cover_rows,
            skips_padding: true,
            ..SessionInput::default()
        };
        let update = train(settings, &participation, input, &mut rng);
        participation.record_ack(&update.pending, version);
        update.rows
    };
    versions.map(run_session).collect()
}

fn set_status(rows: &[Row], status: TrackStatus, is_selected: impl Fn(u32) -> bool) -> Vec<Row> {
    (0..).zip(rows).map(|(index, &row)| if is_selected(index) { status.attach_to_row(row) } else { row }).collect()
}

fn refresh_cache(settings: &Settings, rows: &[Row], ratings: &[Rating]) -> TrackCache {
    let gram = GramSums::from_rows(settings, rows.iter().copied()).compute_gram();
    let (index, library) =
        (Index::build(settings, &gram, rows.iter().copied()), RatingSessions::default().select_library(ratings));
    let own_rows = Vec::from_iter(library.get_ratings().iter().map(|rating| Some(rows[rating.row as usize])));
    let own = index.public.locate_tracks(settings, &library, &own_rows);
    let pages = Vec::from_iter(own.page_indices.iter().map(|&page| index.pages[page as usize]));
    TrackCache::new(&index.public, own, &pages, ratings, RatingSessions::default())
}

proptest! {
    #[test]
    fn every_seed_is_within_the_limits(
        seed: u64,
        exponent in -30..30,
        bias: f32,
        prior: u32,
        rule in prop::sample::select(&[Rule::Ranking, Rule::BuiltIn, Rule::AppSupplied]),
        has_noise: bool,
        unit in prop::sample::select(&[1, 8, 64]),
    ) {
        let noise = has_noise.then_some(NoiseSettings { noise_multiplier: 2.0, max_session_count: 10 });
        let (settings, scale) = (Settings { unit, noise, ..create_settings(rule) }, 10_f32.powi(exponent));
        let embedding = draw_vector(&mut ChaCha12Rng::seed_from_u64(seed)).map(|value| scale * value);
        let row = Seed { embedding, bias, prior }.encode(&settings);
        prop_assert_eq!(SeedLimits::new(&settings).find_violation(&row), None);
    }

    /// The phone has rated every row, so it has no cover candidate.
    #[test]
    fn an_update_does_not_show_whether_its_version_had_a_seed(seed: u64, rule in prop::sample::select(&RULES)) {
        let (settings, mut rng) = (create_settings(rule), ChaCha12Rng::seed_from_u64(seed));
        let (mut before, ratings) = (draw_rows(&mut rng, ROW_COUNT), list_ratings(0..ROW_COUNT));
        let mut after = before.clone();
        for index in 150..ROW_COUNT as usize {
            let row = Seed { embedding: draw_vector(&mut rng), bias: 2.0, prior: MAX_SEED_PRIOR }.encode(&settings);
            before[index] = TrackStatus::Unassigned.attach_to_row([0; LANE_COUNT]);
            after[index] = TrackStatus::Seeded.attach_to_row(row);
        }
        let run = |rows: &[Row]| run_sessions(&settings, seed, &ratings, [rows, &before], 0..20);
        prop_assert!(run(&before).iter().flatten().any(|(row, _)| *row >= 150) || rule == Rule::BuiltIn);
        prop_assert_eq!(run(&before), run(&after));
        let [before, after] = [before, after].map(|rows| GramSums::from_rows(&settings, rows).compute_gram());
        let get_entries = |gram| borsh::to_vec(&gram).unwrap()[..4 * 2080].to_vec();
        prop_assert_eq!(get_entries(before), get_entries(after));
    }

    #[test]
    fn a_removal_does_not_change_the_rows_of_an_update(
        seed: u64,
        rule in prop::sample::select(&RULES),
        version in prop::sample::select(&[0, 1000]),
        rating_count in 0..40_u32,
        kept_interval in 1..=ROW_COUNT,
    ) {
        let (settings, rows) = (create_settings(rule), draw_rows(&mut ChaCha12Rng::seed_from_u64(seed), ROW_COUNT));
        let removed = set_status(&rows, TrackStatus::Removed, |index| index % kept_interval != 0);
        let list_indices = |rows: &[Row]| {
            let updates = run_sessions(&settings, seed, &list_ratings(0..rating_count), [rows; 2], version..=version);
            Vec::from_iter(updates[0].iter().map(|(row, _)| *row))
        };
        // A rating of a removed track takes other random numbers, so the two sessions can draw different cover after it.
        let is_compared = |row: &u32| *row < rating_count || rating_count == 0;
        let [before, after] = [&rows, &removed].map(|rows| Vec::from_iter(list_indices(rows).into_iter().filter(is_compared)));
        prop_assert_eq!(before, after);
    }

    #[test]
    fn neither_the_sums_nor_the_rating_of_a_removed_track_change_another_rows_update(
        seed: u64,
        rule in prop::sample::select(&RULES),
    ) {
        let (settings, mut rng) = (create_settings(rule), ChaCha12Rng::seed_from_u64(seed));
        let rows = set_status(&draw_rows(&mut rng, ROW_COUNT), TrackStatus::Removed, |index| index < 10);
        let (mut other_rows, mut other_ratings) = (rows.clone(), list_ratings(0..30));
        other_rows[..10].iter_mut().for_each(|row| row[..COUNT_LANE].fill_with(|| rng.random_range(-9999..9999)));
        other_ratings[..10].iter_mut().for_each(|rating| rating.value = 6.0 - rating.value);
        let run = |rows: &[Row], ratings: &[Rating]| {
            let updates = run_sessions(&settings, seed, ratings, [rows; 2], 0..1).concat();
            Vec::from_iter(updates.into_iter().filter(|(row, _)| *row >= 10))
        };
        let expected = run(&rows, &list_ratings(0..30));
        prop_assert!(!expected.is_empty());
        prop_assert_eq!(run(&other_rows, &other_ratings), expected);
    }
}

#[test]
fn a_seed_with_counts_or_large_values_violates_the_limits() {
    for settings in RULES.map(create_settings) {
        for (lane, value, expected) in [
            (0, 50_000, "the norm"),
            (DIMENSION, -999, "bias"),
            (65, 1, "no counts"),
            (66, -1, "no counts"),
            (67, 1, "no"),
        ] {
            let mut row = [0; LANE_COUNT];
            row[lane] = value;
            assert!(SeedLimits::new(&settings).find_violation(&row).unwrap().contains(expected), "lane {lane}");
        }
    }
}

#[test]
fn only_assigned_rows_get_cover() {
    let rows = set_status(&[[0; LANE_COUNT]; ROW_COUNT as usize], TrackStatus::Unassigned, |index| index >= 100);
    for settings in RULES.map(create_settings) {
        let updates = run_sessions(&settings, 1, &[], [&rows; 2], 1000..1100).concat();
        assert!(updates.len() >= 16 && updates.iter().all(|(row, _)| *row < 100), "{}", settings.rule);
    }
}

#[test]
fn no_recommendation_has_a_removed_track_or_an_unassigned_row() {
    for available_count in [0, 1, 3000] {
        let rows = draw_rows(&mut ChaCha12Rng::seed_from_u64(1), 6000);
        let statuses = [TrackStatus::Removed, TrackStatus::SeededAndRemoved, TrackStatus::Unassigned];
        let rows = statuses.into_iter().zip(0..).fold(rows, |rows, (status, remainder)| {
            set_status(&rows, status, |index| index >= available_count && index % 3 == remainder)
        });
        let (ratings, settings) = (list_ratings((0..6000).step_by(100)), create_settings(Rule::Ranking));
        let (cache, library) =
            (refresh_cache(&settings, &rows, &ratings), RatingSessions::default().select_library(&ratings));
        let mut lists = vec![cache.create_predictor(&settings).rank_tracks(&library, |_| true, 6000)];
        for settings in RULES.map(create_settings) {
            let predictor = Predictor::new(&settings, None, (0..).zip(rows.iter().copied()).collect());
            lists.push(predictor.rank_tracks(&library, |_| true, 6000));
        }
        assert!(lists.iter().all(|list| list.len() == available_count as usize));
        lists.push(cache.find_similar_tracks(0, |_| true, 6000));
        assert!(lists.iter().flatten().all(|track| track.row < available_count));
        assert!(cache.find_similar_tracks(5900, |_| true, 6000).is_empty());
    }
}

#[test]
fn a_seeded_copy_of_the_best_track_ranks_beside_it() {
    let (settings, mut rows) = (create_settings(Rule::Ranking), draw_rows(&mut ChaCha12Rng::seed_from_u64(2), 30_000));
    let ratings = list_ratings(0..20);
    let rank_tracks = |rows: &[Row]| {
        let cache = refresh_cache(&settings, rows, &ratings);
        let best = cache.create_predictor(&settings).rank_tracks(&cache.select_library(&ratings), |row| row >= 20, 3);
        Vec::from_iter(best.iter().map(|track| track.row))
    };
    let best_row = &rows[rank_tracks(&rows)[0] as usize];
    let (track, bias) = (RankedTrack::decode(&settings, best_row), RankedTrack::decode_bias(&settings, best_row));
    let seed = Seed { embedding: track.embedding, bias, prior: track.rater_count };
    rows.push(TrackStatus::Seeded.attach_to_row(seed.encode(&settings)));
    assert!(rank_tracks(&rows).contains(&30_000));
}

#[test]
fn the_raters_of_a_seeded_track_correct_a_wrong_seed() {
    let (settings, mut rng) = (create_settings(Rule::Ranking), ChaCha12Rng::seed_from_u64(3));
    let (taste, embedding) = (draw_vector(&mut rng), draw_vector(&mut rng));
    let mut rows = vec![Seed { embedding: taste, bias: 0.0, prior: 200 }.encode(&settings); 2];
    rows[1] = TrackStatus::Seeded.attach_to_row(Seed { embedding, bias: 0.0, prior: 100 }.encode(&settings));
    let gram_rows = draw_rows(&mut rng, 3000);
    let measure_cosine = |rows: &[Row]| {
        let [left, right] = [0, 1].map(|index| RankedTrack::decode(&settings, &rows[index]).embedding);
        dot(&left, &right) / (dot(&left, &left) * dot(&right, &right)).sqrt()
    };
    assert!(measure_cosine(&rows) < 0.3);
    for seed in 0..500 {
        let update = run_sessions(&settings, seed, &list_ratings(0..2), [&rows, &gram_rows], 0..1).concat();
        let (_, lanes) = update.iter().find(|(row, _)| *row == 1).unwrap();
        rows[1].iter_mut().zip(lanes).for_each(|(sum, lane)| *sum += lane);
    }
    assert!(measure_cosine(&rows) > 0.9, "cosine={}", measure_cosine(&rows));
}

#[test]
fn under_the_rating_rule_a_removal_does_not_change_the_updates_of_frequent_rows() {
    let settings = Settings { rounds_per_epoch: 1, ..create_settings(Rule::BuiltIn) };
    let mut rows = draw_rows(&mut ChaCha12Rng::seed_from_u64(4), 20);
    rows.iter_mut().for_each(|row| row[COUNT_LANE..=ACTIVITY_LANE].fill(300));
    let run = |rows: &[Row]| run_sessions(&settings, 1, &list_ratings(0..20), [rows; 2], 5..6).concat();
    assert_eq!(run(&rows).len(), 20);
    assert_eq!(run(&set_status(&rows, TrackStatus::Removed, |index| index < 10)), run(&rows));
}
