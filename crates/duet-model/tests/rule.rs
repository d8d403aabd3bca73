//! Properties of single sessions, and of one row under loads that a data set cannot reach.

use duet_model::{
    ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, Listener, MARK_LANE, MAX_RATING_COUNT, NoiseSettings,
    Participation, Rating, Row, SessionInput, Settings, Track, Update, compute_rare_update_norm, generate_initial_rows,
    select_cover_rows, select_rows, train,
};
use proptest::prelude::*;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

/// Says that a row awaits its reversal.
const PENDING_BIT: i32 = 1;
/// Says that round 0 has been reversed.
const REVERSED_MARK: i32 = 0b10;

/// A phone that rates the first rows of a model.
struct Phone {
    settings: Settings,
    ratings: Vec<Rating>,
    participation: Participation,
    rng: ChaCha12Rng,
}

impl Phone {
    fn new(settings: Settings, seed: u64, rating_count: usize) -> Self {
        let mut rng = ChaCha12Rng::seed_from_u64(seed);
        let ratings =
            (0..rating_count as u32).map(|row| Rating { row, value: rng.random_range(1..=5) as f32 }).collect();
        Self { settings, ratings, participation: Participation::default(), rng }
    }

    /// Trains on a model whose catalog is `rows`. The rounds before 200 take libraries.
    fn run_session(&mut self, version: u64, rows: &[Row]) -> Update {
        let cover_indices = select_cover_rows(&self.participation, &self.ratings, rows.len() as u32, &mut self.rng);
        let cover_rows = &Vec::from_iter(cover_indices.into_iter().map(|index| (index, rows[index as usize])));
        let input = SessionInput {
            version,
            library_phase: if version < 200 {
                duet_model::LibraryPhase::Open
            } else {
                duet_model::LibraryPhase::Closed
            },
            ratings: &self.ratings,
            rated_rows: rows,
            cover_rows,
            skips_padding: true,
            ..SessionInput::default()
        };
        let update = train(&self.settings, &self.participation, input, &mut self.rng);
        self.participation.record_ack(&update.pending, version);
        update
    }
}

fn create_rows(row_count: usize) -> Vec<Row> {
    let mut rows = vec![[0; LANE_COUNT]; row_count];
    generate_initial_rows(&Settings::default(), 1, 0, &mut rows);
    rows
}

/// Returns lanes of every magnitude, without marks. Some results have many extreme lanes, and some have equal
/// embeddings up to the sign, which makes the regression as ill-conditioned as it can be.
fn create_arbitrary_rows(rng: &mut ChaCha12Rng, row_count: usize) -> Vec<Row> {
    let (shift, extreme_share, is_collinear) =
        (rng.random_range(0..24), rng.random::<f64>().powi(3), rng.random_bool(0.3));
    let mut draw_lane = |_| match rng.random_bool(extreme_share) {
        true => [i32::MIN, -1, 0, 1, i32::MAX][rng.random_range(0..5)],
        false => rng.random::<i32>() >> (shift + rng.random_range(0..8)),
    };
    let create_row = |_| {
        let mut row: Row = std::array::from_fn(&mut draw_lane);
        if is_collinear {
            let first_lane = row[0];
            row[..DIMENSION].fill(first_lane);
        }
        row[MARK_LANE] = 0;
        row
    };
    (0..row_count).map(create_row).collect()
}

/// Returns the number of rows that a phone updates in each epoch, when its one row has `rater_count` raters and
/// `get_rate(epoch)` contributions per round in the epoch before.
fn count_contributions(rater_count: i32, get_rate: impl Fn(u64) -> i32) -> Vec<usize> {
    let mut phone = Phone::new(Settings::default(), 1, 1);
    let rounds_per_epoch = phone.settings.rounds_per_epoch;
    let mut rows = create_rows(1);
    rows[0][COUNT_LANE] = rater_count;
    let run_epoch = |epoch| {
        let added_count = if epoch == 0 { 0 } else { get_rate(epoch) * rounds_per_epoch as i32 };
        rows[0][ACTIVITY_LANE] = rows[0][ACTIVITY_LANE].wrapping_add(added_count);
        phone.run_session(epoch * u64::from(rounds_per_epoch), &rows).rows.len()
    };
    (0..5).map(run_epoch).collect()
}

#[test]
fn rare_rows_get_one_contribution_and_frequent_rows_get_more() {
    for (rate, expected) in [(1, [1, 0, 0, 0, 0]), (10, [1, 1, 0, 0, 0]), (1_000, [1; 5])] {
        assert_eq!(count_contributions(200 * rate, |_| rate), expected, "rate={rate}");
    }
}

#[test]
fn a_row_that_was_once_popular_is_withheld() {
    assert_eq!(count_contributions(200_000, |epoch| if epoch < 2 { 1_000 } else { 1 }), [1, 1, 0, 0, 0]);
}

#[test]
fn a_row_at_the_count_cap_stays_frequent_when_its_activity_lane_wraps() {
    assert_eq!(count_contributions(1 << 20, |_| 10_000_000), [1; 5]);
}

/// The phones fetched the row at different versions, so they measure different rates.
#[test]
fn all_raters_of_a_row_stop_at_the_same_version() {
    const RATE: i32 = 15;
    let create_row = |version: u64| {
        let mut rows = create_rows(1);
        (rows[0][COUNT_LANE], rows[0][ACTIVITY_LANE]) = (200 * RATE, version as i32 * RATE);
        rows
    };
    // The mean number of repeats reaches (15 - 7) / 32 at version 250.
    for (version, expected_row_count) in [(249, 1), (251, 0)] {
        for first_version in [0, 100, 199] {
            let mut phone = Phone::new(Settings::default(), 1, 1);
            phone.run_session(first_version, &create_row(first_version));
            assert_eq!(phone.run_session(version, &create_row(version)).rows.len(), expected_row_count);
        }
    }
}

#[test]
fn rare_rows_are_rationed_and_counted_once() {
    let mut phone = Phone::new(Settings::default(), 1, 22);
    let rows = create_rows(22);
    let updates: Vec<Update> = (0..4).map(|version| phone.run_session(version, &rows)).collect();
    assert_eq!(updates.iter().map(|update| update.rows.len()).collect::<Vec<_>>(), [20, 1, 1, 0]);
    let mut counts = [0; 22];
    for (row, lanes) in updates.iter().flat_map(|update| &update.rows) {
        counts[*row as usize] += lanes[COUNT_LANE];
    }
    assert_eq!(counts, [1; 22]);
}

#[test]
fn a_phone_with_no_rare_rating_left_adds_at_most_16_cover_rows() {
    let mut phone = Phone::new(Settings::default(), 1, 3);
    let rows = create_rows(10_000);
    let updates: Vec<Update> = (200..225).map(|version| phone.run_session(version, &rows)).collect();
    let row_counts: Vec<usize> = updates.iter().map(|update| update.rows.len()).collect();
    assert_eq!(row_counts, [vec![1; 3 + 16], vec![0; 6]].concat());
    for (session, (row, lanes)) in updates.iter().flat_map(|update| &update.rows).enumerate() {
        assert_eq!((*row < 3, lanes[COUNT_LANE], lanes[ACTIVITY_LANE]), (session < 3, 1, 1));
    }
}

/// Otherwise the row's real rater would repeat alone.
#[test]
fn a_cover_row_is_repeated_with_its_raters_and_counted_once() {
    let mut phone = Phone::new(Settings { rounds_per_epoch: 1, ..Settings::default() }, 1, 0);
    let mut rows = create_rows(1);
    let mut count_increments = Vec::new();
    for (version, count, activity) in [(0, 0, 0), (1, 1, 1), (2, 2, 2), (3, 2, 4)] {
        (rows[0][COUNT_LANE], rows[0][ACTIVITY_LANE]) = (count, activity);
        if version == 3 {
            phone.ratings.push(Rating { row: 0, value: 5.0 });
        }
        count_increments.push(phone.run_session(version, &rows).rows.first().map(|(_, lanes)| lanes[COUNT_LANE]));
    }
    assert_eq!(count_increments, [Some(1), None, Some(0), Some(0)]);
}

/// The state of a phone that has contributed to row 0 and withheld row 1, as version 0.1.0 encoded it.
#[test]
fn a_participation_of_version_0_1_0_continues_training() {
    let histories = [(0_u32, (0_u32, 0_u64, 0_i32, true)), (1, (0, 0, 0, false))];
    let stored = borsh::to_vec(&(std::collections::BTreeMap::from(histories), 1_u32, 1_u64)).unwrap();
    let participation = borsh::from_slice::<duet_model::LegacyParticipation>(&stored).unwrap().into();
    let mut phone = Phone { participation, ..Phone::new(Settings::default(), 1, 2) };
    let update = phone.run_session(1, &create_rows(2));
    assert_eq!(Vec::from_iter(update.rows.iter().map(|(row, lanes)| (*row, lanes[COUNT_LANE]))), [(1, 1)]);
}

#[test]
fn a_phone_that_joins_in_a_closed_phase_discloses_one_row() {
    let mut rows = create_rows(100);
    rows.iter_mut().for_each(|row| row[COUNT_LANE..=ACTIVITY_LANE].fill(100_000));
    for (version, expected_row_count) in [(199, 100), (200, 1)] {
        assert_eq!(Phone::new(Settings::default(), 1, 100).run_session(version, &rows).rows.len(), expected_row_count);
    }
}

#[test]
fn imported_rater_counts_do_not_change_which_rows_a_phone_discloses() {
    for (rounds_per_epoch, version, rating_count) in [(200, 1, 100), (200, 200, 0), (1, 1, 0)] {
        let list_disclosed_rows = |rater_count| {
            let mut rows = create_rows(200);
            rows.iter_mut().for_each(|row| row[COUNT_LANE] = rater_count);
            let mut phone = Phone::new(Settings { rounds_per_epoch, ..Settings::default() }, 1, rating_count);
            Vec::from_iter(phone.run_session(version, &rows).rows.into_iter().map(|(row, _)| row))
        };
        assert!(!list_disclosed_rows(0).is_empty());
        assert_eq!(list_disclosed_rows(50), list_disclosed_rows(0), "version={version}, rating_count={rating_count}");
    }
}

/// With one round an epoch, the raters of a reversed row start again together. This row has only one.
#[test]
fn imported_rater_counts_do_not_make_a_reversed_row_frequent() {
    let (mut phone, mut rows) =
        (Phone::new(Settings { rounds_per_epoch: 1, ..Settings::default() }, 1, 1), create_rows(1));
    rows[0][COUNT_LANE] = 50;
    assert_eq!(phone.run_session(0, &rows).rows.len(), 1);
    rows[0][COUNT_LANE..].copy_from_slice(&[51, 1, 1 << 4 | REVERSED_MARK]);
    assert_eq!(phone.run_session(3, &rows).rows.len(), 0);
}

/// The lists show a device's session count, so the length of a singleton update must not.
#[test]
fn the_length_of_a_rare_update_does_not_depend_on_the_session_count() {
    const PHONE_COUNT: u64 = 50;
    let (settings, rows) = (Settings::create_with_max_unit(), vec![[0; LANE_COUNT]; 40]);
    let mut mean_norms = [0.0; 40];
    for seed in 0..PHONE_COUNT {
        let mut phone = Phone::new(settings.clone(), seed, rows.len());
        for (session, mean_norm) in mean_norms.iter_mut().enumerate() {
            let (_, lanes) = phone.run_session(200 + session as u64, &rows).rows[0];
            let squared_norm: i32 = lanes[..DIMENSION].iter().map(|lane| lane * lane).sum();
            *mean_norm += (squared_norm as f32).sqrt() / 64.0 / PHONE_COUNT as f32;
        }
    }
    let expected = compute_rare_update_norm(&settings, 0);
    assert!(mean_norms.iter().all(|norm| (norm / expected - 1.0).abs() < 0.05), "{mean_norms:?}, expected {expected}");
}

/// Otherwise a phone that causes reversals could make a row's raters send it until the lists name them.
#[test]
fn a_reversed_contribution_is_counted_again_only_on_a_frequent_row() {
    for (rate, expected) in [(1, vec![]), (1_000, vec![1, 0])] {
        let (mut phone, mut rows) = (Phone::new(Settings::default(), 1, 1), create_rows(1));
        assert_eq!(phone.run_session(0, &rows).rows.len(), 1);
        let counts = [1, 2].into_iter().flat_map(|epoch| {
            rows[0][COUNT_LANE..].copy_from_slice(&[200 * rate, epoch * 200 * rate, REVERSED_MARK]);
            phone.run_session(200 * epoch as u64, &rows).rows.into_iter().map(|(_, lanes)| lanes[COUNT_LANE])
        });
        assert_eq!(Vec::from_iter(counts), expected, "rate={rate}");
    }
}

/// Each phone trains on `version` and is acked for `round`. The mark in a later version names `reversed_round`.
#[test]
fn a_phone_counts_itself_again_only_if_the_round_of_its_ack_is_reversed() {
    for (version, round, reversed_round, expected_count) in [(0, 1, 1, 1), (1, 2, 1, 0), (1, 1, 1 + (1 << 16), 0)] {
        let (mut phone, mut rows) = (Phone::new(Settings::default(), 1, 1), create_rows(1));
        let input = SessionInput { version, ratings: &phone.ratings, rated_rows: &rows, ..SessionInput::default() };
        let update = train(&phone.settings, &phone.participation, input, &mut phone.rng);
        phone.participation.record_update(&update.pending);
        phone.participation.record_ack(&update.pending, round);
        let mark = (reversed_round as i32 & 0xffff) << 4 | REVERSED_MARK;
        rows[0][COUNT_LANE..].copy_from_slice(&[1_000_000, 150_000_000, mark]);
        let update = phone.run_session(reversed_round + 200, &rows);
        assert_eq!(update.rows[0].1[COUNT_LANE], expected_count, "version={version}, round={round}");
    }
}

/// Round 3 has 9 contributions, round 4 is reversed, and phones left the row out in round 5.
#[test]
fn the_rounds_of_a_reversal_do_not_lower_the_measured_rate() {
    for (mark, expected_row_count) in [(0, 0), (4 << 4 | REVERSED_MARK, 1)] {
        let mut phone = Phone::new(Settings { rounds_per_epoch: 3, ..Settings::default() }, 1, 1);
        let mut rows = create_rows(1);
        rows[0][COUNT_LANE..].copy_from_slice(&[18, 18, 0]);
        phone.run_session(3, &rows);
        rows[0][COUNT_LANE..].copy_from_slice(&[27, 27, mark]);
        assert_eq!(phone.run_session(6, &rows).rows.len(), expected_row_count, "mark={mark}");
    }
}

#[test]
fn an_ack_takes_effect_once() {
    let mut phone = Phone::new(Settings::default(), 1, 5);
    let first = phone.run_session(3, &create_rows(5));
    phone.run_session(8, &create_rows(5));
    let stored = borsh::to_vec(&phone.participation).unwrap();
    phone.participation.record_ack(&first.pending, 3);
    assert!(phone.participation == borsh::from_slice(&stored).unwrap());
    assert_eq!(phone.participation.get_min_version(), 9);
}

#[test]
fn selection_samples_distinct_ratings() {
    let mut phone = Phone::new(Settings::default(), 1, 1_000);
    let mut select =
        |ratings| select_rows(&phone.settings, &phone.participation, ratings, 1_000, &mut phone.rng).ratings;
    let rows: std::collections::BTreeSet<u32> = select(&phone.ratings).iter().map(|rating| rating.row).collect();
    assert_eq!(rows.len(), MAX_RATING_COUNT);
    assert!(rows.last() > Some(&900));
    assert_eq!(select(&phone.ratings[..300]), phone.ratings[..300]);
}

#[test]
fn a_listener_ranks_the_liked_kind_of_track_first() {
    let settings = Settings::default();
    let create_row = |sign: f32| {
        let embedding = std::array::from_fn(|lane| if lane == 0 { sign } else { 0.0 });
        Track { embedding, bias: 0.0, rater_count: 10 }.encode(&settings)
    };
    let (liked, disliked) = (create_row(1.0), create_row(-1.0));
    let ratings: Vec<Rating> = (0..40).map(|row| Rating { row, value: [5.0, 2.0][row as usize % 2] }).collect();
    let listener = Listener::fit(&settings, &ratings, &[liked, disliked].repeat(20));
    assert!((listener.predict(&liked) - 5.0).abs() < 0.05 && (listener.predict(&disliked) - 2.0).abs() < 0.05);
    let ranked = listener.rank([(50, &disliked), (51, &create_row(0.0)), (52, &liked)], 2);
    assert_eq!(ranked.iter().map(|rating| rating.row).collect::<Vec<_>>(), [52, 51]);
}

/// 40 million phones rate one row, 200,000 in each round and all 16 versions late. A few phones stand for
/// a round by having their updates multiplied. The row starts with no raters, as a sudden hit does.
#[test]
fn a_row_that_every_phone_rates_is_stable_at_full_size() {
    const SAMPLED_PHONE_COUNT: usize = 10;
    const MULTIPLICITY: i32 = 200_000 / SAMPLED_PHONE_COUNT as i32;
    const STALENESS: usize = 16;
    let settings = Settings::default();
    let phone_count = settings.rounds_per_epoch as usize * SAMPLED_PHONE_COUNT;
    let mut phones: Vec<Phone> = (0..phone_count).map(|seed| Phone::new(settings.clone(), seed as u64, 8)).collect();
    phones.iter_mut().for_each(|phone| phone.ratings[0].value = 5.0);
    let mut rows = create_rows(8);
    let mut versions = vec![rows[0]];
    for round in 0..1_000_usize {
        let base_version = round.saturating_sub(STALENESS);
        rows[0] = versions[base_version];
        let mut next = versions[round];
        for phone in &mut phones[round * SAMPLED_PHONE_COUNT % phone_count..][..SAMPLED_PHONE_COUNT] {
            for (_, lanes) in phone.run_session(base_version as u64, &rows).rows.iter().filter(|(row, _)| *row == 0) {
                for (sum, lane) in next.iter_mut().zip(lanes) {
                    *sum = sum.checked_add(lane * MULTIPLICITY).expect("a lane overflowed");
                }
            }
        }
        versions.push(next);
    }
    assert!(versions[1_000][ACTIVITY_LANE] > 150_000_000, "the phones stopped contributing");
    // The phones' other ratings average 3, so the row's bias settles near (5 - 3) / 1.1.
    for row in &versions[800..] {
        let track = Track::decode(&settings, row);
        assert!((1.5..1.9).contains(&track.bias), "{track:?}");
        assert!(track.embedding.iter().all(|value| value.abs() < 0.5), "{track:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn any_input_gives_bounded_and_repeatable_output(
        seed: u64,
        rating_count in 0..=300_usize,
        value: f32,
        version: u64,
        rounds_per_epoch in prop::sample::select(&[1, 2, 200]),
        unit in prop::sample::select(&[1, 8, 64]),
    ) {
        let run_sessions = || {
            let mut phone = Phone::new(Settings { rounds_per_epoch, unit, ..Settings::default() }, seed, rating_count);
            phone.ratings.iter_mut().zip([value, f32::NAN, f32::INFINITY]).for_each(|(rating, value)| rating.value = value);
            [version, version.saturating_add(1), 0].map(|version| {
                let mut rows = create_arbitrary_rows(&mut phone.rng, rating_count + 5);
                rows.iter_mut().step_by(7).for_each(|row| row[MARK_LANE] = phone.rng.random());
                let listener = Listener::fit(&phone.settings, &phone.ratings, &rows);
                // Borsh refuses to encode NaN.
                assert!(borsh::to_vec(&listener).is_ok());
                assert!(rows.iter().all(|row| (1.0..=5.0).contains(&listener.predict(row))));
                let update = phone.run_session(version, &rows).rows;
                for (row, lanes) in &update {
                    assert!(matches!(lanes[COUNT_LANE..], [0 | 1, 1, 0]));
                    let is_pending = rows[*row as usize][MARK_LANE] & PENDING_BIT != 0;
                    for (increment, sum) in lanes[..=BIAS_LANE].iter().zip(rows[*row as usize]) {
                        assert!(increment.unsigned_abs() < 4 * phone.settings.unit);
                        assert!(is_pending || sum.unsigned_abs() < 1 << 29 || increment * sum.signum() <= 0);
                    }
                }
                update
            })
        };
        assert_eq!(run_sessions(), run_sessions());
    }

    #[test]
    fn the_values_of_a_row_with_a_pending_mark_have_no_effect(seed: u64, value: i32, has_noise: bool) {
        let run_sessions = |value| {
            let noise = has_noise.then_some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 3 });
            let mut phone = Phone::new(Settings { noise, ..Settings::default() }, seed, 20);
            [0, 100, 300].map(|version| {
                let mut rows = create_arbitrary_rows(&mut phone.rng, 40);
                for row in rows.iter_mut().step_by(2) {
                    *row = [value; LANE_COUNT];
                    row[MARK_LANE] = phone.rng.random::<i32>() & !0b1100 | PENDING_BIT;
                }
                let ranked = Listener::fit(&phone.settings, &phone.ratings, &rows).rank((0..).zip(&rows), 40);
                let update = phone.run_session(version, &rows).rows;
                assert!(!has_noise || update.iter().all(|(row, _)| row % 2 == 1));
                (ranked, update, borsh::to_vec(&phone.participation).unwrap())
            })
        };
        assert_eq!(run_sessions(value), run_sessions(0));
    }

    #[test]
    fn operator_noise_mode_bounds_the_sensitivity(seed: u64, rating_count in 0..=300_usize) {
        let noise = Some(NoiseSettings { noise_multiplier: 0.01, max_session_count: 2 });
        let mut phone = Phone::new(Settings { noise, ..Settings::default() }, seed, rating_count);
        for (version, expected_row_count) in [(0, rating_count), (1, rating_count), (2, 0)] {
            let rows = create_arbitrary_rows(&mut phone.rng, rating_count);
            let update = phone.run_session(version, &rows);
            assert_eq!(update.rows.len(), expected_row_count);
            let groups = [(0..BIAS_LANE, 640 * 640), (BIAS_LANE..COUNT_LANE, 256 * 256), (COUNT_LANE..ACTIVITY_LANE, 300), (ACTIVITY_LANE..LANE_COUNT, 0)];
            for (lanes, max_squared_norm) in groups {
                let squared_norm: i32 = update.rows.iter().flat_map(|(_, row)| &row[lanes.clone()]).map(|lane| lane * lane).sum();
                assert!(squared_norm <= max_squared_norm, "lanes {lanes:?}: {squared_norm}");
            }
        }
    }
}
