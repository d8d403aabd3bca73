//! The range check rejects and the guard reverses nothing that phones which follow a rule send, for arbitrary ratings, schedules and models.

use std::collections::VecDeque;

use duet_dpf::serve_row;
use duet_model::{
    ACTIVITY_LANE, Guard, GuardOptions, GuardState, MARK_LANE, NoiseSampler, NoiseSettings, Participation, Rating, Row,
    Rule, SessionInput, Settings, Track, generate_initial_rows, select_cover_rows, train,
};
use duet_protocol::Parameters;
use rand::rngs::ChaCha12Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

const ROW_COUNT: u32 = 12;
const ROUND_COUNT: u64 = 24;

fn choose<T: Copy>(values: &[T], rng: &mut ChaCha12Rng) -> T {
    *values.choose(rng).unwrap()
}

/// Returns a row as an import or a restore can write it.
fn draw_row(settings: &Settings, rng: &mut ChaCha12Rng) -> Row {
    let scale = choose(&[0.0, 0.05, 0.5, 4.0], rng);
    let rater_count = choose(&[0, 1, 2, 5, 60, 5_000, 1 << 20], rng);
    let embedding = std::array::from_fn(|_| scale * rng.random_range(-1.0..=1.0));
    let mut row = Track { embedding, bias: scale * choose(&[-1.0, 1.0], rng), rater_count }.encode(settings);
    row[ACTIVITY_LANE] = rater_count as i32 * rng.random_range(0..3);
    row
}

fn draw_ratings(rng: &mut ChaCha12Rng) -> Vec<Rating> {
    let share = choose(&[0.1, 0.5, 1.0], rng);
    let draw_rating = |row| rng.random_bool(share).then(|| Rating { row, value: choose(&[1.0, 3.0, 5.0], rng) });
    (0..ROW_COUNT).filter_map(draw_rating).collect()
}

/// Runs one deployment, and returns the number of contributions in it.
fn run_deployment(seed: u64) -> usize {
    let rng = &mut ChaCha12Rng::seed_from_u64(seed);
    let noise_multiplier = choose(&[None, None, None, Some(0.01), Some(1.0)], rng);
    let mut settings = Settings {
        rounds_per_epoch: choose(&[1, 2, 3, 200], rng),
        unit: 1 << rng.random_range(0..=6),
        rating_deviation: choose(&[0.01, 1.1], rng),
        noise: noise_multiplier.map(|noise_multiplier| NoiseSettings { noise_multiplier, max_session_count: 10 }),
        ..Settings::default()
    };
    settings.rule = choose(&[Rule::BuiltIn, Rule::BuiltIn, Rule::Ranking], rng);
    let max_staleness = choose(&[1, 3, 16], rng);
    let mut rows = vec![[0; _]; ROW_COUNT as usize];
    generate_initial_rows(&settings, seed, 0, &mut rows);
    if rng.random() {
        rows.fill_with(|| draw_row(&settings, rng));
    }
    // The phones of a cohort have the same ratings, so their steps have the same direction.
    let mut cohorts = Vec::from_iter((0..3).map(|_| {
        let phone_count = choose(&[1, 8, 250], rng);
        (draw_ratings(rng), vec![Participation::default(); phone_count])
    }));
    let (mut state, mut contribution_count) = (GuardState::default(), 0);
    // The served rows of each version that an upload may have been trained on, the latest first.
    let mut versions = VecDeque::from([Vec::from_iter(rows.iter().map(serve_row))]);
    for round in 0..ROUND_COUNT {
        let (mut sums, mut upload_count) = (vec![[0; _]; rows.len()], 0);
        let limits =
            Parameters { learning: settings.clone(), ..Parameters::new(ROW_COUNT, 1, 1) }.get_range_limits().unwrap();
        let is_change_round = rng.random_bool(0.1);
        for (ratings, phones) in cohorts.iter_mut().filter(|_| !is_change_round) {
            if rng.random_bool(0.2) {
                *ratings = draw_ratings(rng);
            }
            if rng.random_bool(0.2) {
                phones.fill(Participation::default());
            }
            let (share, staleness) = (choose(&[0.0, 0.1, 1.0], rng), rng.random_range(0..versions.len()));
            for phone in phones {
                let (version, served) = (round - staleness as u64, &versions[staleness]);
                if !rng.random_bool(share) || version < phone.get_min_version() {
                    continue;
                }
                let cover_indices = select_cover_rows(phone, ratings, ROW_COUNT, rng);
                let input = SessionInput {
                    version,
                    ratings,
                    rated_rows: &Vec::from_iter(ratings.iter().map(|rating| served[rating.row as usize])),
                    cover_rows: &Vec::from_iter(cover_indices.iter().map(|&index| (index, served[index as usize]))),
                    skips_padding: true,
                    ..SessionInput::default()
                };
                let update = train(&settings, phone, input, rng);
                assert!(
                    update.rows.iter().all(|(_, row)| limits.contains_row(row)),
                    "seed={seed}, round={round}, {settings:?}"
                );
                phone.record_ack(&update.pending, round);
                update.rows.iter().for_each(|(index, lanes)| add_lanes(&mut sums[*index as usize], lanes));
                (upload_count, contribution_count) = (upload_count + 1, contribution_count + update.rows.len());
            }
        }
        for noise in [&settings.noise; 2].into_iter().flatten().filter(|_| upload_count > 0) {
            NoiseSampler::new(noise, rng.random()).add_to_rows(0, &mut sums);
        }
        let options = GuardOptions {
            catalog_rows: ROW_COUNT,
            max_staleness,
            checks_every_row: false,
            has_unchecked_uploads: false,
        };
        let guard = Guard::from_settings(&settings, options).unwrap();
        if is_change_round {
            // The ledger admits no upload that was trained before a change.
            versions.clear();
            if settings.noise.is_none() && rng.random() {
                settings.rounds_per_epoch = choose(&[1, 2, 3, 200], rng);
            } else {
                rows.fill_with(|| draw_row(&settings, rng));
                (0..ROW_COUNT).for_each(|index| state.record_restore(index, round));
            }
        }
        let mut check = guard.start_round(&mut state, round, upload_count, rows.len());
        for ((index, row), sum) in (0..).zip(&mut rows).zip(&sums) {
            check.inspect_row(index, row, sum);
            add_lanes(row, sum);
        }
        let findings = check.finish();
        assert_eq!(findings.reversals, [], "seed={seed}, round={round}, {settings:?}");
        let mut served = Vec::from_iter(rows.iter().map(serve_row));
        findings.marks.iter().for_each(|(&index, mark)| served[index as usize][MARK_LANE] = mark.encode() as i32);
        versions.push_front(served);
        versions.truncate(max_staleness as usize);
    }
    contribution_count
}

fn add_lanes(row: &mut Row, lanes: &Row) {
    row.iter_mut().zip(lanes).for_each(|(sum, lane)| *sum = sum.wrapping_add(*lane));
}

#[test]
fn no_honest_upload_is_out_of_range_and_no_honest_sum_is_reversed() {
    let contribution_count: usize = (0..150).into_par_iter().map(run_deployment).sum();
    assert!(contribution_count > 100_000, "contribution_count={contribution_count}");
}
