//! Each test of the guard on its own, and its properties for any sums.

use std::collections::BTreeMap;

use duet_model::{
    ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, CheckPeriod, DIMENSION, Findings, Guard, GuardOptions, GuardState,
    LANE_COUNT, Mark, NoiseSettings, Row, Rule, Settings, UploadLimits,
};
use proptest::prelude::*;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

const ROUND_SIZE: u32 = 1_000;
/// After the first epoch of the default settings.
const FIRST_ROUND: u64 = 500;
const MAX_STALENESS: u32 = 4;
const ZERO: Row = [0; LANE_COUNT];
const GARBAGE: Row = [-1 << 20; LANE_COUNT];
/// A catalog in which one row in 64 is selected by its popularity.
const LARGE_CATALOG: GuardOptions = GuardOptions {
    catalog_rows: 1 << 21,
    max_staleness: MAX_STALENESS,
    checks_every_row: false,
    has_unchecked_uploads: false,
};
/// The guard tests every row of such a round.
const UNCHECKED_ROUND: GuardOptions = GuardOptions { has_unchecked_uploads: true, ..LARGE_CATALOG };

/// Rows that change as they do in a shard.
#[derive(Clone)]
struct Model {
    guard: Guard,
    round: u64,
    rows: Vec<Row>,
    state: GuardState,
    findings: Findings,
}

impl Model {
    fn new(settings: &Settings, round: u64, row_count: usize) -> Self {
        Self::with_options(settings, UNCHECKED_ROUND, round, row_count)
    }

    fn with_options(settings: &Settings, options: GuardOptions, round: u64, row_count: usize) -> Self {
        let guard = Guard::from_settings(settings, options).unwrap();
        Self { guard, round, rows: vec![ZERO; row_count], state: GuardState::default(), findings: Findings::default() }
    }

    /// Returns one row that has had 10 first contributions in each of 5 rounds.
    fn create_steady() -> Self {
        let mut model = Self::new(&Settings::default(), FIRST_ROUND, 1);
        assert_eq!(model.list_failures(&[create_sum(10, 0, 0); 5]), [false; 5]);
        model
    }

    /// Runs one round for each of `sums`, and returns the versions to which the guard suggests a restore of the only row,
    /// relative to the first of those rounds. The row must keep every sum.
    fn list_alerts(&mut self, sums: &[Row]) -> Vec<u64> {
        let (first_round, mut versions) = (self.round, Vec::new());
        for sum in sums {
            assert_eq!(self.list_failures(&[*sum]), [false], "round {}", self.round - 1 - first_round);
            versions.extend(self.findings.suspects.keys().map(|version| version - first_round));
        }
        versions
    }

    /// Returns the public checked rows of the latest version, as a worker reads them.
    fn list_checked_rows(&self) -> Vec<u32> {
        let period = CheckPeriod::from_version(self.round);
        let indices =
            GuardState::decode_checked_rows(&self.state.encode()).unwrap().remove(&period).unwrap_or_default();
        assert_eq!(indices, self.state.get_checked_rows(period));
        indices
    }

    /// Returns the rows that the next round would reverse if each had garbage.
    fn list_reversible_rows(&self) -> Vec<u32> {
        let mut model = self.clone();
        model.run_round(ROUND_SIZE, &vec![GARBAGE; self.rows.len()]);
        model.findings.reversals.iter().map(|(index, _)| *index).collect()
    }

    /// Returns the rate in the mark of the only row.
    fn get_marked_rate(&self) -> Option<f32> {
        Some(self.findings.marks.get(&0)?.get_rate()?.rate)
    }

    fn run_round(&mut self, upload_count: u32, sums: &[Row]) {
        self.findings.reversals.iter().for_each(|(index, lanes)| add_lanes(&mut self.rows[*index as usize], lanes));
        self.state = GuardState::decode(&self.state.encode()).unwrap();
        let mut check = self.guard.start_round(&mut self.state, self.round, upload_count, sums.len());
        for ((index, row), sum) in (0..).zip(&mut self.rows).zip(sums) {
            check.inspect_row(index, row, sum);
            add_lanes(row, sum);
        }
        (self.findings, self.round) = (check.finish(), self.round + 1);
        let pending_rows = self.findings.marks.iter().filter(|(_, mark)| mark.is_pending());
        assert!(pending_rows.map(|(index, _)| index).eq(self.findings.reversals.iter().map(|(index, _)| index)));
    }

    /// Runs one round for each of `sums`, and returns whether the only row failed in it.
    fn list_failures(&mut self, sums: &[Row]) -> Vec<bool> {
        let run_round = |sum: &Row| {
            self.run_round(ROUND_SIZE, &[*sum]);
            !self.findings.reversals.is_empty()
        };
        sums.iter().map(run_round).collect()
    }
}

fn add_lanes(row: &mut Row, lanes: &Row) {
    *row = std::array::from_fn(|lane| row[lane].wrapping_add(lanes[lane]));
}

/// Returns the sum of `count` first contributions that each add the given values.
fn create_sum(count: i32, embedding: i32, bias: i32) -> Row {
    let mut sum = [count * embedding; LANE_COUNT];
    sum[DIMENSION..].copy_from_slice(&[count * bias, count, count, 0]);
    sum
}

#[test]
fn only_an_app_supplied_rule_has_no_guard() {
    for (rule, expected) in [(Rule::BuiltIn, true), (Rule::Ranking, true), (Rule::AppSupplied, false)] {
        assert_eq!(Guard::from_settings(&Settings { rule, ..Settings::default() }, LARGE_CATALOG).is_some(), expected);
    }
}

/// The sum has 10 contributions, and the limits allow for 128 more.
#[test]
fn each_limit_fails_at_once_and_only_when_it_is_exceeded() {
    for (rule, options, max_norm) in
        [(Rule::BuiltIn, LARGE_CATALOG, 65), (Rule::Ranking, LARGE_CATALOG, 8), (Rule::BuiltIn, UNCHECKED_ROUND, 248)]
    {
        for (lanes, limit, step) in [
            (COUNT_LANE..COUNT_LANE + 1, -128, -1),
            (COUNT_LANE..COUNT_LANE + 1, 138, 1),
            (ACTIVITY_LANE..ACTIVITY_LANE + 1, -128, -1),
            (ACTIVITY_LANE..ACTIVITY_LANE + 1, ROUND_SIZE as i32 + 128, 1),
            (BIAS_LANE..BIAS_LANE + 1, 138 * 31, 1),
            (7..8, -138 * max_norm, -1),
            (0..DIMENSION, 138 * max_norm / 8, 1),
        ] {
            for (value, expected) in [(limit, false), (limit + step, true)] {
                let mut model = Model::with_options(&Settings { rule, ..Settings::default() }, options, FIRST_ROUND, 1);
                let mut sum = create_sum(10, 0, 0);
                sum[lanes.clone()].fill(value);
                assert_eq!(model.list_failures(&[sum]), [expected], "{value} in lanes {lanes:?}, rule={rule}");
            }
        }
    }
}

#[test]
fn nothing_is_reversed_if_every_row_of_every_upload_is_checked() {
    let noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 9 });
    let options = GuardOptions { checks_every_row: true, ..LARGE_CATALOG };
    for settings in [Settings::default(), Settings { noise, ..Settings::default() }] {
        for has_unchecked_uploads in [false, true] {
            let mut model = Model::with_options(&settings, GuardOptions { has_unchecked_uploads, ..options }, 0, 1);
            assert_eq!(model.list_failures(&[GARBAGE]), [has_unchecked_uploads], "{options:?}");
            let expected = BTreeMap::from_iter((!has_unchecked_uploads).then(|| (0, vec![0])));
            assert_eq!(model.findings.suspects, expected, "a row that keeps such a sum must be reported");
        }
    }
}

#[test]
fn check_periods_partition_the_versions() {
    let periods = Vec::from_iter(CheckPeriod::list_periods(0..=48));
    assert_eq!(Vec::from_iter(periods.iter().map(|period| period.get_first_version())), [0, 1, 2, 4, 8, 16, 32, 48]);
    for version in 0..64 {
        let expected = periods.iter().rfind(|period| period.get_first_version() <= version).copied();
        assert_eq!(Some(CheckPeriod::from_version(version)), expected);
        assert!(CheckPeriod::list_periods(version..=version).eq(expected));
    }
}

#[test]
fn the_checked_rows_are_the_most_popular_the_busy_and_the_reversed_ones() {
    for rule in [Rule::BuiltIn, Rule::Ranking] {
        let mut model = Model::with_options(&Settings { rule, ..Settings::default() }, LARGE_CATALOG, 31, 256);
        model.rows[200][COUNT_LANE] = 50_000;
        let mut sums = [ZERO; 256];
        sums[100] = GARBAGE;
        let mut imported_model = model.clone();
        imported_model.run_round(ROUND_SIZE, &sums);
        assert_eq!(imported_model.list_checked_rows(), [100, 200]);
        // The shard's quota is 4 rows, and a row is busy from 1 in 109 uploads.
        (0..8).for_each(|index| sums[index] = create_sum(index as i32, 0, 0));
        let mut quiet_model = model.clone();
        quiet_model.run_round(ROUND_SIZE, &sums);
        assert_eq!(quiet_model.list_checked_rows(), [4, 5, 6, 7, 100]);
        sums[10..16].fill(create_sum(10, 0, 0));
        model.run_round(ROUND_SIZE, &sums);
        assert_eq!(model.list_checked_rows(), [10, 11, 12, 13, 14, 15, 100]);
    }
}

/// Row 0 is popular until round 40, and row 1 from then on. An upload in round 51 can have been trained on version 48.
#[test]
fn a_row_is_reversible_unless_every_admissible_base_version_checks_it() {
    let mut model = Model::with_options(&Settings::default(), LARGE_CATALOG, 0, 2);
    for round in 0..70 {
        let expected: &[u32] = match round {
            ..4 | 48..51 => &[0, 1],
            4..48 => &[1],
            51.. => &[0],
        };
        assert_eq!(model.list_reversible_rows(), expected, "round={round}");
        let periods = GuardState::decode_checked_rows(&model.state.encode()).unwrap().into_keys();
        assert!(periods.eq(CheckPeriod::list_periods(round.max(5) - 4..=round)), "round={round}");
        let sums = if round < 40 { [create_sum(1, 0, 0), ZERO] } else { [ZERO, create_sum(7, 0, 0)] };
        model.run_round(ROUND_SIZE, &sums);
    }
}

#[test]
fn the_ranking_rule_has_only_the_marks_of_reversals() {
    let mut model = Model::new(&Settings { rule: Rule::Ranking, ..Settings::default() }, FIRST_ROUND, 1);
    assert_eq!(model.list_alerts(&[create_sum(300, 0, 0), ZERO]), [0]);
    assert_eq!(model.findings.marks, BTreeMap::new());
    assert_eq!(model.list_failures(&[GARBAGE, ZERO]), [true, false]);
    assert_eq!(model.rows, [create_sum(300, 0, 0)]);
}

/// The range check admits a few negative counts.
#[test]
fn negative_counts_are_no_contributions() {
    let [expected, actual] = [ZERO, create_sum(-20, 0, 0)].map(|sum| {
        let mut model = Model::create_steady();
        model.run_round(ROUND_SIZE, &[sum]);
        model.state
    });
    assert_eq!(actual, expected);
}

#[test]
fn a_reversal_cancels_only_the_failed_round() {
    let mut model = Model::create_steady();
    let (spike, mut expected) = (create_sum(300, 0, 0), model.rows[0]);
    assert_eq!(model.list_failures(&[spike, GARBAGE, spike, ZERO, ZERO]), [false, true, false, false, false]);
    add_lanes(&mut expected, &create_sum(600, 0, 0));
    assert_eq!(model.rows, [expected]);
}

#[test]
fn a_spike_is_reported_and_kept() {
    assert_eq!(Model::create_steady().list_alerts(&[create_sum(300, 0, 0), create_sum(10, 0, 1), ZERO]), [0]);
}

/// Every row has about 9 contributions in a large round, the rate at which two rounds most often resemble a surge and its end.
#[test]
fn steady_traffic_is_not_reported_in_the_first_large_round() {
    let rng = &mut ChaCha12Rng::seed_from_u64(1);
    let mut draw_count = |mean: f64| {
        let products = std::iter::successors(Some(1.0), |product| Some(product * rng.random::<f64>())).skip(1);
        products.take_while(|product| *product > (-mean).exp()).count() as i32
    };
    for upload_counts in [[0, 200_000, 200_000, 200_000], [4_000, 200_000, 200_000, 200_000]] {
        let settings = Settings { rule: Rule::Ranking, ..Settings::default() };
        let mut model = Model::with_options(&settings, LARGE_CATALOG, 0, 100_000);
        for upload_count in upload_counts {
            let mean = 9.0 * f64::from(upload_count) / 200_000.0;
            model.run_round(
                upload_count,
                &Vec::from_iter(model.rows.iter().map(|_| create_sum(draw_count(mean), 1, 1))),
            );
            assert_eq!(model.findings, Findings::default(), "upload_counts={upload_counts:?}");
        }
    }
}

#[test]
fn a_surge_is_reported_from_17_contributions_and_in_the_first_three_rounds_from_31() {
    for (quiet_round_count, min_count) in [(0, 31), (2, 31), (3, 17)] {
        for count in [min_count - 1, min_count] {
            let mut model = Model::new(&Settings::default(), 0, 1);
            model.list_alerts(&vec![ZERO; quiet_round_count]);
            let alerts = model.list_alerts(&[create_sum(count, 0, 0), ZERO]);
            assert_eq!(alerts.len(), usize::from(count == min_count), "count={count}");
        }
    }
}

#[test]
fn a_decaying_hit_and_regional_cohorts_are_kept() {
    for counts in [vec![800, 480, 288, 173, 104, 62], [700, 0, 0].repeat(4)] {
        let mut model = Model::create_steady();
        let initial_count = model.rows[0][COUNT_LANE];
        model.list_alerts(&Vec::from_iter(counts.iter().map(|&count| create_sum(count, 1, 8))));
        assert_eq!(model.rows[0][COUNT_LANE] - initial_count, counts.iter().sum());
    }
}

#[test]
fn small_spikes_in_many_rows_are_kept() {
    let mut model = Model::new(&Settings::default(), FIRST_ROUND, 100);
    for sums in [[ZERO; 100], [ZERO; 100], [create_sum(10, 0, 0); 100], [ZERO; 100], [ZERO; 100]] {
        model.run_round(ROUND_SIZE, &sums);
    }
    assert_eq!(model.rows, [create_sum(10, 0, 0); 100]);
}

#[test]
fn a_hit_that_lasts_two_rounds_is_not_reported_whatever_its_values() {
    let mut model = Model::create_steady();
    assert_eq!(model.list_alerts(&[create_sum(300, 2, 20), create_sum(280, -1, 3), ZERO, ZERO]), []);
    assert_eq!(model.findings.marks, BTreeMap::new());
}

#[test]
fn neither_a_failure_nor_an_empty_round_clears_a_suspect() {
    let mut model = Model::create_steady();
    let spike_round = model.round;
    model.run_round(ROUND_SIZE, &[create_sum(300, 0, 0)]);
    model.run_round(0, &[ZERO]);
    assert_eq!(model.list_failures(&[GARBAGE, ZERO]), [true, false]);
    assert_eq!(model.findings.suspects, BTreeMap::from([(spike_round, vec![0])]));
}

#[test]
fn stale_uploads_to_a_marked_row_confirm_its_surge() {
    let mut model = Model::create_steady();
    assert_eq!(model.list_failures(&[create_sum(300, 0, 0), GARBAGE]), [false, true]);
    assert_eq!(model.list_alerts(&[create_sum(300, 0, 0), ZERO]), []);
}

#[test]
fn a_restored_row_is_no_longer_a_suspect() {
    let mut model = Model::create_steady();
    model.run_round(ROUND_SIZE, &[create_sum(300, 0, 20)]);
    model.state.record_restore(0, model.round);
    assert_eq!(model.list_alerts(&[ZERO]), []);
}

#[test]
fn a_large_round_between_small_ones_is_no_spike() {
    let mut model = Model::create_steady();
    let mut young_model = model.clone();
    // The row's traffic has then lasted long enough for it to become frequent.
    model.list_failures(&[create_sum(10, 0, 0); 20]);
    for (upload_count, count) in [(200_000, 2_000), (10, 0), (200_000, 2_100), (1_000, 6), (1_000, 9)] {
        young_model.run_round(upload_count, &[create_sum(count, 0, 0)]);
        assert_eq!(young_model.findings.reversals, []);
        model.run_round(upload_count, &[create_sum(count, 0, 0)]);
        assert_eq!(model.findings, Findings::default());
    }
}

#[test]
fn an_unconfirmed_surge_limits_the_rate_until_it_is_diluted() {
    let mut model = Model::create_steady();
    model.run_round(ROUND_SIZE, &[create_sum(100, 0, 0)]);
    for _ in 0..160 {
        assert!(model.get_marked_rate().is_some_and(|rate| (9.0..=10.0).contains(&rate)), "{:?}", model.findings);
        model.run_round(ROUND_SIZE, &[create_sum(10, 0, 0)]);
    }
    assert_eq!(model.get_marked_rate(), None);
}

#[test]
fn a_state_of_format_version_2_keeps_its_histories_and_marks() {
    let mut model = Model::create_steady();
    model.list_failures(&[create_sum(300, 0, 0), GARBAGE]);
    // The fields that both formats have follow an empty map and a byte, and the last one is a map with one mark.
    let bytes = model.state.encode();
    let (histories, marks) = bytes[6..].split_at(bytes.len() - 6 - 12);
    let terms = borsh::to_vec(&(2_u8, Some(FIRST_ROUND), vec![[1_u8; 4]])).unwrap();
    let suspects = borsh::to_vec(&BTreeMap::from([(0_u32, (FIRST_ROUND, ZERO, ZERO, 300_u64))])).unwrap();
    let old_bytes = [&terms, histories, &suspects, marks].concat();
    assert_eq!(GuardState::decode(&old_bytes).unwrap(), model.state);
    assert_eq!(GuardState::decode_checked_rows(&old_bytes).unwrap(), BTreeMap::new());
}

#[test]
fn a_state_of_format_version_1_keeps_its_marks_and_loses_its_suspects() {
    let pending_mark = (FIRST_ROUND as u32 - 1) << 4 | 2 << 1 | 1;
    let suspect = (FIRST_ROUND - 1, 505_u32, [ZERO, create_sum(300, 0, 0)], 300_u64, Some((35_000_u16, 0_u16, 48_u64)));
    let (suspects, marks) = (BTreeMap::from([(0_u32, suspect)]), BTreeMap::from([(1_u32, pending_mark)]));
    let bytes = borsh::to_vec(&(1_u8, 9_u64, vec![0_u16; 2], vec![0_u64], suspects, marks)).unwrap();
    let mut model = Model::new(&Settings::default(), FIRST_ROUND, 2);
    model.state = GuardState::decode(&bytes).unwrap();
    model.run_round(ROUND_SIZE, &[ZERO; 2]);
    assert_eq!(model.findings.reversals, []);
    assert_eq!(Vec::from_iter(model.findings.marks.into_values().map(Mark::encode)), [pending_mark - 1]);
}

#[test]
fn a_state_of_another_format_version_is_refused() {
    assert!(GuardState::decode(&[4]).unwrap_err().to_string().contains("format version 4"));
}

mod known_issues {
    use super::*;

    /// It needs `checks_every_row = false`. The operators see only the sum of a round, which does not determine its honest part.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the reversal has cancelled honest contributions")]
    fn a_reversal_of_an_unchecked_row_keeps_its_honest_contributions() {
        let mut model = Model::with_options(&Settings::default(), LARGE_CATALOG, FIRST_ROUND, 1);
        let (honest_sum, mut sum) = (create_sum(10, 1, 1), create_sum(1, 1 << 20, 0));
        add_lanes(&mut sum, &honest_sum);
        model.list_failures(&[sum, ZERO]);
        assert!(model.rows == [honest_sum], "the reversal has cancelled honest contributions");
    }
}

/// Returns a sum that is empty, plausible, near the limits or arbitrary.
fn draw_sum(upload_count: u32, rng: &mut ChaCha12Rng) -> Row {
    let count = rng.random_range(0..=upload_count as i32) >> rng.random_range(0..6);
    match rng.random_range(0..8) {
        _ if upload_count == 0 => ZERO,
        0 => rng.random(),
        1 => std::array::from_fn(|_| [i32::MIN, 0, i32::MAX][rng.random_range(0..3)]),
        2 => ZERO,
        _ => create_sum(count, rng.random_range(-7..=7), rng.random_range(-31..=31)),
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 48,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    /// Equal rows have the largest sum.
    #[test]
    fn no_sum_of_rows_within_the_limits_is_reversed(
        mut row in prop::array::uniform::<_, LANE_COUNT>(-300..300),
        (count, other_count) in (0..3_000_000_u32, 0..100_000_u32),
        (count_shift, unit_exponent) in (0..22_u32, 0..=6_u32),
        rule in prop::sample::select(&[Rule::BuiltIn, Rule::Ranking]),
        rounds_per_epoch in prop::sample::select(&[1, 200]),
    ) {
        let settings = Settings { rule, unit: 1_u32 << unit_exponent, rounds_per_epoch, ..Settings::default() };
        // Both rules set the activity lane in each row that they send.
        row[ACTIVITY_LANE] = 1;
        UploadLimits::from_settings(&settings).unwrap().clip_row(&mut row);
        let (mut model, count) = (Model::with_options(&settings, LARGE_CATALOG, 0, 1), count >> count_shift);
        model.run_round(count + other_count, &[row.map(|lane| lane * count as i32)]);
        prop_assert_eq!((model.findings.reversals, model.findings.suspects), Default::default());
    }

    #[test]
    fn any_division_into_shards_reverses_the_same_rows_to_earlier_values(
        seed: u64,
        first_round in prop::sample::select(&[0, FIRST_ROUND, 65_533]),
        rounds_per_epoch in prop::sample::select(&[1, 200, u32::MAX]),
        noise_multiplier in prop::option::of(prop::sample::select(&[0.01, 64.0])),
    ) {
        let rng = &mut ChaCha12Rng::seed_from_u64(seed);
        let noise = noise_multiplier.map(|noise_multiplier| NoiseSettings { noise_multiplier, max_session_count: 9 });
        let settings = Settings { rounds_per_epoch, noise, ..Settings::default() };
        let mut whole = Model::new(&settings, first_round, 1_124);
        // A deployment from before the guard can hold any values.
        whole.rows.iter_mut().step_by(3).for_each(|row| *row = draw_sum(1, rng));
        let create_shard = |rows: &[Row]| Model { rows: rows.to_vec(), ..whole.clone() };
        let mut shards = Vec::from_iter(whole.rows.chunks(1_024).map(create_shard));
        let mut bases = Vec::new();
        for _ in 0..8 {
            let mut base = whole.rows.clone();
            for (index, lanes) in &whole.findings.reversals {
                let index = *index as usize;
                add_lanes(&mut base[index], lanes);
                prop_assert!(bases.last().is_some_and(|earlier: &Vec<Row>| earlier[index] == base[index]));
            }
            bases.push(base);
            let upload_count = [0, 1, 1_000, 1_000, 6_000_000][rng.random_range(0..5)];
            let sums = Vec::from_iter(whole.rows.iter().map(|_| draw_sum(upload_count, rng)));
            whole.run_round(upload_count, &sums);
            for (shard, sums) in shards.iter_mut().zip(sums.chunks(1_024)) {
                shard.run_round(upload_count, sums);
            }
            prop_assert!(shards.iter().flat_map(|shard| &shard.rows).eq(&whole.rows));
            prop_assert!(shards.iter().flat_map(|shard| shard.findings.marks.values()).eq(whole.findings.marks.values()));
        }
    }
}
