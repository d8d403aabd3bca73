//! What a phone of the ranking rule sends, and the Gram matrix that steers it.

use std::collections::BTreeSet;

use duet_model::LibraryPhase;
use duet_model::{
    ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, Gram, GramSums, LANE_COUNT, Library, MARK_LANE,
    MAX_RANKING_RATING_COUNT, MAX_RATING_COUNT, NoiseSettings, Participation, Predictor, RankedTrack, Rating, Row,
    Rule, SessionInput, Settings, TrackStatus, UploadLimits, generate_initial_rows, select_rows, train,
};
use proptest::prelude::*;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

/// The first version on which [`Phone`] sends no library.
const CLOSED_VERSION: u64 = 200;
const LATE_VERSION: u64 = 1_000;

struct Phone {
    settings: Settings,
    /// The rule with which the deployment started, if it is not that of `settings`.
    first_rule: Option<Rule>,
    min_round_size: u32,
    quality_row: Option<u32>,
    skips_padding: bool,
    /// The phase before [`CLOSED_VERSION`], if the phone has ratings.
    early_phase: LibraryPhase,
    ratings: Vec<Rating>,
    participation: Participation,
    rng: ChaCha12Rng,
}

impl Phone {
    /// Rates the first `rating_count` rows.
    fn new(seed: u64, rating_count: u32) -> Self {
        Self {
            settings: Settings { rule: Rule::Ranking, ..Settings::default() },
            first_rule: None,
            min_round_size: 4_000,
            quality_row: None,
            skips_padding: true,
            early_phase: LibraryPhase::Open,
            ratings: (0..rating_count).map(|row| Rating { row, value: (1 + row % 5) as f32 }).collect(),
            participation: Participation::default(),
            rng: ChaCha12Rng::seed_from_u64(seed),
        }
    }

    fn run_session(&mut self, version: u64, rows: &[Row], gram: Option<&Gram>) -> Vec<(u32, Row)> {
        let first_settings = Settings { rule: self.first_rule.unwrap_or(self.settings.rule), ..self.settings.clone() };
        let mut selection =
            select_rows(&first_settings, &self.participation, &self.ratings, rows.len() as u32, &mut self.rng);
        selection.add_quality_row(self.quality_row, &mut self.rng);
        let indices = selection.list_row_indices();
        assert!(indices.len() <= MAX_RATING_COUNT && BTreeSet::from_iter(&indices).len() == indices.len());
        let fetched = selection.attach_rows(indices.iter().map(|&index| Some(rows[index as usize])));
        let input = SessionInput {
            version,
            library_phase: if version < CLOSED_VERSION && !self.ratings.is_empty() {
                self.early_phase
            } else {
                LibraryPhase::Closed
            },
            min_round_size: self.min_round_size,
            gram,
            quality_row: self.quality_row,
            ratings: &fetched.ratings,
            rated_rows: &fetched.rated_rows,
            cover_rows: &fetched.cover_rows,
            skips_padding: self.skips_padding,
        };
        let update = train(&self.settings, &self.participation, input, &mut self.rng);
        self.participation.record_ack(&update.pending, version);
        update.rows
    }

    /// Returns the rated rows that a session sends.
    fn list_sent_ratings(&mut self, version: u64, rows: &[Row]) -> Vec<u32> {
        let indices = self.run_session(version, rows, None).into_iter().map(|(index, _)| index);
        indices.filter(|&index| self.ratings.iter().any(|rating| rating.row == index)).collect()
    }
}

fn create_rows(row_count: usize) -> Vec<Row> {
    let mut rows = vec![[0; LANE_COUNT]; row_count];
    generate_initial_rows(&Phone::new(0, 0).settings, 1, 0, &mut rows);
    rows
}

fn compute_gram(rows: &[Row]) -> Gram {
    GramSums::from_rows(&Settings::default(), rows.iter().copied()).compute_gram()
}

/// Both operators, and a phone and a simulation, must agree on every platform and in every release.
#[test]
fn training_and_the_gram_matrix_match_known_answers() {
    let mut rows = create_rows(400);
    for version in 0..40 {
        let (gram, mut phone) = (compute_gram(&rows), Phone::new(version, 10 * version as u32));
        for (index, lanes) in phone.run_session(version, &rows, Some(&gram)) {
            rows[index as usize].iter_mut().zip(lanes).for_each(|(sum, lane)| *sum += lane);
        }
    }
    let encodings = [borsh::to_vec(&rows).unwrap(), borsh::to_vec(&compute_gram(&rows)).unwrap()];
    assert_eq!(encodings[1].len(), Gram::ENCODED_SIZE_BYTES);
    assert_eq!(
        encodings.map(|bytes| blake3::hash(&bytes).to_hex()[..16].to_owned()),
        ["1a586a0f2521d62e", "e91dbb681ce0ddb7"]
    );
}

#[test]
fn a_phone_sends_each_row_once_in_its_life() {
    let (rows, mut phone, mut sent_rows) = (create_rows(2_000), Phone::new(1, 700), BTreeSet::new());
    phone.min_round_size = 16_000;
    for version in 0..2_000 {
        // The listener later rates rows that the phone has used as cover.
        if version == 1_500 {
            phone.ratings = Phone::new(1, 1_000).ratings;
        }
        for (index, _) in phone.run_session(version, &rows, None) {
            assert!(sent_rows.insert(index), "version {version} repeats a row");
        }
    }
    assert!(sent_rows.range(..1_000).count() > 900 && sent_rows.range(1_000..).count() > 20);
}

#[test]
fn a_phone_sends_its_whole_library_once_and_only_in_an_open_phase() {
    let rows = create_rows(1_000);
    for (version, min_round_size, expected) in
        [(199, 1_000, 100), (200, 1_000, 1), (200, 7_999, 1), (200, 8_000, 2), (200, 200_000, 4)]
    {
        let mut phone = Phone { min_round_size, ..Phone::new(1, 100) };
        assert_eq!(phone.list_sent_ratings(version, &rows).len(), expected, "{version} {min_round_size}");
    }
    let mut phone = Phone::new(1, 1);
    phone.run_session(0, &rows, None);
    phone.ratings = Phone::new(1, 100).ratings;
    assert_eq!(phone.run_session(1, &rows, None).len(), 1);
    // A deferred library survives the encoding of the state.
    let mut phone = Phone::new(1, 100);
    let counts = [LibraryPhase::Closed, LibraryPhase::Closed, LibraryPhase::Open].map(|phase| {
        (phone.early_phase, phone.participation) =
            (phase, borsh::from_slice(&borsh::to_vec(&phone.participation).unwrap()).unwrap());
        phone.list_sent_ratings(0, &rows).len()
    });
    assert_eq!(counts, [1, 1, 98]);
    // Without an unsent rating, a library is all of the phone's cover candidates.
    phone.early_phase = LibraryPhase::Required;
    let sent_rows = phone.run_session(0, &rows, None);
    assert!(sent_rows.len() > 10 && sent_rows.iter().all(|(index, _)| *index >= 100));
}

#[test]
fn the_newest_rating_is_sent_first_and_weighs_most() {
    let (rows, mut phone) = (create_rows(1_000), Phone::new(1, 500));
    (0..3).for_each(|session| drop(phone.run_session(LATE_VERSION + session, &rows, None)));
    phone.ratings.insert(0, Rating { row: 999, value: 3.0 });
    let library = Library::select_ratings(&phone.settings, &phone.participation, &phone.ratings);
    assert!(library.get_ratings().len() == MAX_RATING_COUNT && library.get_ratings().last().unwrap().row == 999);
    assert_eq!(phone.list_sent_ratings(LATE_VERSION + 3, &rows), [999]);

    // Rows 2 and 3 are copies of the rated rows 0 and 1.
    for (old_row, new_row) in [(0, 1), (1, 0)] {
        let mut phone = Phone { ratings: vec![Rating { row: old_row, value: 5.0 }], ..Phone::new(1, 0) };
        (0..5).for_each(|session| drop(phone.run_session(LATE_VERSION + session, &rows, None)));
        phone.ratings.push(Rating { row: new_row, value: 5.0 });
        let predictor =
            Predictor::new(&phone.settings, None, (0..).zip([rows[0], rows[1], rows[0], rows[1]]).collect());
        let library = Library::select_ratings(&phone.settings, &phone.participation, &phone.ratings);
        assert_eq!(predictor.rank_tracks(&library, |row| row >= 2, 1)[0].row, new_row + 2);
    }
}

#[test]
fn cover_continues_at_a_rate_that_fills_the_smallest_round() {
    const SESSION_COUNT: u64 = 4_000;
    let rows = create_rows(50_000);
    for (min_round_size, expected_rate) in [(1_000, 0.25), (4_000, 0.0625), (16_000, 0.0625), (50_000, 0.02)] {
        let mut phone = Phone { min_round_size, ..Phone::new(1, 0) };
        assert!(
            (0..16).all(|version| phone.run_session(version, &rows, None).len() == 1),
            "the initial cover is missing"
        );
        let count: usize = (0..SESSION_COUNT).map(|version| phone.run_session(version, &rows, None).len()).sum();
        let expected = expected_rate * SESSION_COUNT as f64;
        assert!((count as f64 - expected).abs() < 4.0 * expected.sqrt(), "{min_round_size}: {count}");
    }
}

#[test]
fn an_empty_library_does_not_use_up_the_initial_cover() {
    let (rows, mut phone) = (create_rows(50_000), Phone::new(1, 1));
    phone.run_session(0, &rows, None);
    phone.early_phase = LibraryPhase::Required;
    assert!(phone.run_session(1, &rows, None).len() > 10);
    assert!((0..14).all(|session| phone.run_session(LATE_VERSION + session, &rows, None).len() == 1));
}

#[test]
fn the_signal_share_is_halved_below_the_safe_round_size() {
    const PHONE_COUNT: u64 = 20_000;
    let rows = create_rows(3);
    for (min_round_size, rating_count, expected_share) in [(3_999, 3, 0.025), (4_000, 3, 0.05), (4_000, 1, 0.0)] {
        let mut sums = [0.0; DIMENSION];
        for seed in 0..PHONE_COUNT {
            let update = Phone { min_round_size, ..Phone::new(seed, rating_count) }.run_session(0, &rows, None);
            let (_, lanes) = update.iter().find(|(index, _)| *index == 0).unwrap();
            sums.iter_mut().zip(lanes).for_each(|(sum, &lane)| *sum += f64::from(lane) / PHONE_COUNT as f64);
        }
        let share = sums.iter().map(|mean| mean * mean).sum::<f64>() / DIMENSION as f64;
        assert!((share - expected_share).abs() < 0.002, "{min_round_size} {rating_count}: {share}");
    }
}

#[test]
fn the_lanes_of_a_row_that_awaits_a_reversal_have_no_effect() {
    let results = [7, i32::MAX].map(|lane| {
        let mut rows = create_rows(50);
        rows[3] = [lane; LANE_COUNT];
        rows[3][MARK_LANE] = 1;
        let gram = compute_gram(&rows);
        (Phone::new(1, 20).run_session(0, &rows, Some(&gram)), gram)
    });
    assert_eq!(results[0], results[1]);
    assert!(results[0].0.iter().any(|(index, _)| *index == 3));
}

#[test]
fn after_a_switch_from_the_rating_rule_only_frequent_rows_are_sent_again() {
    let (mut rows, mut phone) = (create_rows(3), Phone::new(1, 2));
    rows[0][COUNT_LANE..=ACTIVITY_LANE].fill(10_000);
    phone.settings.rule = Rule::BuiltIn;
    assert_eq!(phone.list_sent_ratings(1, &rows).len(), 2);
    phone.settings.rule = Rule::Ranking;
    assert_eq!(Vec::from_iter((0..20).flat_map(|session| phone.list_sent_ratings(LATE_VERSION + session, &rows))), [0]);
}

#[test]
fn likes_leave_the_bias_lane_at_zero() {
    let mut phone = Phone::new(1, 30);
    phone.settings = Settings { min_rating: 1.0, max_rating: 1.0, rating_mean: 1.0, ..phone.settings };
    assert!(phone.run_session(0, &create_rows(40), None).iter().all(|(_, lanes)| lanes[BIAS_LANE] == 0));
}

/// All rows are parallel and as long as any can be, so each entry is the mean eigenvalue or its negative.
#[test]
fn the_gram_matrix_does_not_overflow() {
    for (lane_count, expected_entry) in [(DIMENSION, 1 << 20), (1, 64 << 20)] {
        let mut row = [0; LANE_COUNT];
        row[..lane_count].fill(i32::MIN);
        row[COUNT_LANE] = i32::MAX;
        let bytes = borsh::to_vec(&compute_gram(&vec![row; 1_000])).unwrap();
        assert_eq!(bytes[..4], i32::to_le_bytes(expected_entry));
        assert_eq!(bytes[bytes.len() - 4..], u32::to_le_bytes((1 << 20) + 1));
    }
}

/// Returns rows whose lanes have any value below `2^(32 - shift)`.
fn create_arbitrary_rows(seed: u64, shift: u32) -> Vec<Row> {
    let mut rng = ChaCha12Rng::seed_from_u64(seed);
    Vec::from_iter((0..70).map(|_| std::array::from_fn(|_| rng.random::<i32>() >> shift)))
}

#[test]
fn cover_keeps_the_bias_of_its_row() {
    let mut rows = create_rows(1_000);
    rows.iter_mut().for_each(|row| row[BIAS_LANE] = 80);
    assert_eq!(RankedTrack::decode_bias(&Phone::new(0, 0).settings, &rows[0]), 1.0);
    let cover_rows =
        Vec::from_iter((0..400).flat_map(|seed| Phone::new(seed, 0).run_session(LATE_VERSION, &rows, None)));
    let mean = cover_rows.iter().map(|(_, row)| row[BIAS_LANE]).sum::<i32>() as f32 / cover_rows.len() as f32;
    assert!(cover_rows.len() == 400 && (6.5..9.5).contains(&mean), "{} rows have a mean of {mean}", cover_rows.len());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn the_gram_matrix_does_not_depend_on_the_shards(seed: u64, shift in 0..32_u32, boundary in 0..=70_usize) {
        let rows = create_arbitrary_rows(seed, shift);
        let [first, second] = [&rows[..boundary], &rows[boundary..]].map(|rows| GramSums::from_rows(&Settings::default(), rows.iter().copied()));
        prop_assert_eq!(second.add_sums(&first).compute_gram(), compute_gram(&rows));
    }

    #[test]
    fn any_rows_give_valid_contributions_with_and_without_padding(seed: u64, shift in 0..32_u32, count in 0..60_u32) {
        let (rows, mut phone) = (create_arbitrary_rows(seed, shift), Phone::new(seed, count));
        let (gram, limits) = (compute_gram(&rows), UploadLimits::from_settings(&phone.settings).unwrap());
        let mut padded_phone = Phone { skips_padding: false, ..Phone::new(seed, count) };
        let update = phone.run_session(seed % 400, &rows, Some(&gram));
        prop_assert_eq!(&update, &padded_phone.run_session(seed % 400, &rows, Some(&gram)));
        for (_, lanes) in update {
            prop_assert!(lanes[..DIMENSION].iter().all(|lane| lane.abs() == 1) && lanes[BIAS_LANE].unsigned_abs() <= limits.max_bias);
            prop_assert_eq!(&lanes[COUNT_LANE..], [1, 1, 0]);
        }
    }

    #[test]
    fn any_rows_give_finite_scores_and_ratings_on_the_scale(seed: u64, shift in 0..32_u32, count in 0..60_u32) {
        let (rows, phone) = (create_arbitrary_rows(seed, shift), Phone::new(seed, count));
        prop_assert!(rows.iter().all(|row| RankedTrack::decode(&Settings::default(), row).embedding.iter().all(|value| value.is_finite())));
        // An arbitrary mark lane can encode a removed or unassigned track, which must not be ranked.
        let candidates = BTreeSet::from_iter((count..70).filter(|&row| TrackStatus::from_fetched_row(&rows[row as usize]).is_available()));
        let predictor = Predictor::new(&phone.settings, None, (0..).zip(rows).collect());
        let library = Library::select_ratings(&phone.settings, &phone.participation, &phone.ratings);
        let best = predictor.rank_tracks(&library, |row| row >= count, 10);
        prop_assert_eq!(best.len(), candidates.len().min(10));
        prop_assert!(best.iter().all(|track| track.score.is_finite() && candidates.contains(&track.row)));
        prop_assert!(best.is_sorted_by(|left, right| left.score >= right.score));
        let ratings = predictor.predict_ratings(&library, [Some(0), Some(69), Some(70), None]);
        prop_assert!(ratings.iter().all(|rating| (1.0..=5.0).contains(rating)) && ratings[2] == ratings[3]);
    }

    /// The accounting of the differential-privacy mode rests on this bound, and on the empty later sessions.
    #[test]
    fn a_session_under_operator_noise_is_within_the_sensitivity(
        seed: u64,
        rating_count in prop_oneof![0..4_u32, 4..400_u32],
        lane_bits in 1..32,
        rating_deviation in 0.01..2.0,
        skips_padding: bool,
    ) {
        let mut phone = Phone { skips_padding, ..Phone::new(seed, rating_count) };
        let noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 2 });
        phone.settings = Settings { noise, rating_deviation, ..phone.settings };
        let create_row = |_| std::array::from_fn(|lane| if lane == MARK_LANE { 0 } else { phone.rng.random::<i32>() >> (32 - lane_bits) });
        let rows: Vec<Row> = (0..500).map(create_row).collect();
        let (gram, mut counted_rows) = (compute_gram(&rows), BTreeSet::new());
        for version in [0, LATE_VERSION] {
            let update = phone.run_session(version, &rows, Some(&gram));
            prop_assert_eq!(update.len(), MAX_RANKING_RATING_COUNT.min(rating_count as usize));
            let sum_squares = |lanes: std::ops::Range<usize>, sensitivity: f64| -> f64 {
                update.iter().flat_map(|(_, row)| &row[lanes.clone()]).map(|&lane| (f64::from(lane) / sensitivity).powi(2)).sum()
            };
            let total = sum_squares(0..DIMENSION, 640.0) + sum_squares(BIAS_LANE..COUNT_LANE, 256.0) + sum_squares(COUNT_LANE..ACTIVITY_LANE, 17.33);
            prop_assert!(total <= 3.0, "{}", total);
            prop_assert!(rating_count < 10 || lane_bits > 29 || total > 2.3, "only {} of the budget is used", total);
            for (index, row) in &update {
                prop_assert!(*index < rating_count && row[ACTIVITY_LANE..] == [0, 0]);
                prop_assert_eq!(row[COUNT_LANE] == 1, counted_rows.insert(*index));
                prop_assert!(row[COUNT_LANE] == 1 || row[BIAS_LANE] == 0);
            }
        }
        prop_assert!(phone.run_session(LATE_VERSION + 1, &rows, Some(&gram)).is_empty());
    }
}

const QUALITY_ROW: u32 = 1_999;

/// Removes the report from the rows of an update, and returns whether it is a hit.
fn take_report(rows: &mut Vec<(u32, Row)>) -> Option<bool> {
    let (_, mut lanes) = rows.remove(rows.iter().position(|(index, _)| *index == QUALITY_ROW)?);
    let [hit_count, report_count] = [COUNT_LANE, ACTIVITY_LANE].map(|lane| std::mem::take(&mut lanes[lane]));
    assert!(matches!((hit_count, report_count), (0 | 1, 1)) && lanes == [0; LANE_COUNT]);
    assert!(rows.iter().all(|(index, _)| *index != QUALITY_ROW));
    Some(hit_count == 1)
}

#[test]
fn a_phone_reports_whatever_it_has_rated_and_its_other_rows_stay_the_same() {
    let rows = create_rows(2_000);
    for (rating_count, version) in
        [0, 1, 20, 280, 2_000].into_iter().flat_map(|count| [(count, 0), (count, LATE_VERSION)])
    {
        let mut phone = Phone { quality_row: Some(QUALITY_ROW), ..Phone::new(1, rating_count) };
        let mut update = phone.run_session(version, &rows, None);
        assert!(take_report(&mut update).is_some(), "{rating_count} ratings, version {version}");
        if rating_count < MAX_RANKING_RATING_COUNT as u32 {
            assert!(update == Phone::new(1, rating_count).run_session(version, &rows, None));
        }
    }
}

#[test]
fn in_a_large_round_the_same_share_of_all_phones_reports_and_every_update_fits_a_compact_key() {
    let rows = create_rows(2_000);
    for rating_count in [0, 20] {
        let has_report = |&seed: &u64| {
            let (quality_row, min_round_size) = (Some(QUALITY_ROW), 16_000);
            let mut update = Phone { quality_row, min_round_size, ..Phone::new(seed, rating_count) }.run_session(
                LATE_VERSION,
                &rows,
                None,
            );
            assert!(update.len() == 4 || rating_count == 0);
            take_report(&mut update).is_some()
        };
        assert!((210..290).contains(&(0..1_000).filter(has_report).count()));
    }
}

#[test]
fn a_quarter_of_the_reports_are_flipped() {
    // The two rated tracks have the same direction or opposite ones, so the result is certain.
    for (sign, expected) in [(1, 710..790), (-1, 210..290)] {
        let mut rows = create_rows(2_000);
        rows[1] = rows[0].map(|lane| sign * lane);
        let is_hit = |&seed: &u64| {
            let mut phone = Phone { quality_row: Some(QUALITY_ROW), ..Phone::new(seed, 2) };
            take_report(&mut phone.run_session(LATE_VERSION, &rows, None)).unwrap()
        };
        assert!(expected.contains(&(0..1_000).filter(is_hit).count()));
    }
}

/// A phone selects one cover candidate in its first session after a switch from the rating rule.
#[test]
fn a_report_with_one_negative_has_the_same_chance_rate() {
    let is_hit = |&seed: &u64| {
        let (mut phone, mut rows) =
            (Phone { quality_row: Some(QUALITY_ROW), ..Phone::new(seed, 2) }, vec![[0; _]; 2_000]);
        generate_initial_rows(&phone.settings, seed, 0, &mut rows);
        phone.first_rule = Some(Rule::BuiltIn);
        take_report(&mut phone.run_session(LATE_VERSION, &rows, None)).unwrap()
    };
    // A quarter are flipped, so a rate of 1/9 gives 306 in 1,000, and one of 1/2 gives 500.
    let hit_count = (0..1_000).filter(is_hit).count();
    assert!((260..350).contains(&hit_count), "hit_count={hit_count}");
}

#[test]
fn a_phone_of_the_rating_rule_sends_nothing_to_the_quality_row() {
    let rows = create_rows(2_000);
    for (seed, version) in (0..20).zip([0, LATE_VERSION].into_iter().cycle()) {
        let settings = Settings { rule: Rule::BuiltIn, ..Settings::default() };
        let mut phone = Phone { settings, quality_row: Some(QUALITY_ROW), ..Phone::new(seed, 20) };
        let update = phone.run_session(version, &rows, None);
        assert!(!update.is_empty() && update.iter().all(|(index, _)| *index != QUALITY_ROW), "seed={seed}");
    }
}
