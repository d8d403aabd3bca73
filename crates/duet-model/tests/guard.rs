//! Each test of the guard on its own, and its properties for any sums.

use std::collections::BTreeMap;

use duet_model::{
    ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, Findings, Guard, GuardState, LANE_COUNT, Mark, NoiseSettings, Row,
    Rule, Settings, Track,
};
use proptest::prelude::*;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

const ROUND_SIZE: u32 = 1_000;
/// After the first epoch of the default settings.
const FIRST_ROUND: u64 = 500;
const MAX_STALENESS: u32 = 4;
const ZERO: Row = [0; LANE_COUNT];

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
        let guard = Guard::from_settings(settings, MAX_STALENESS).unwrap();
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
    assert!(Guard::from_settings(&Settings::create_with_max_unit(), 1).is_some());
    assert!(Guard::from_settings(&Settings { rule: Rule::AppSupplied, ..Settings::default() }, 1).is_none());
}

#[test]
fn each_hard_limit_fails_at_once_and_only_when_it_is_exceeded() {
    for (lane, limit, step) in [
        (COUNT_LANE, 0, -1),
        (COUNT_LANE, 10, 1),
        (ACTIVITY_LANE, ROUND_SIZE as i32, 1),
        (BIAS_LANE, 310, 1),
        (7, -310, -1),
    ] {
        for (value, expected) in [(limit, false), (limit + step, true)] {
            let mut sum = create_sum(10, 0, 0);
            sum[lane] = value;
            assert_eq!(Model::create_steady().list_failures(&[sum]), [expected], "{value} in lane {lane}");
        }
    }
    assert_eq!(Model::create_steady().list_failures(&[create_sum(10, 20, 0)]), [true], "the norm is not limited");
}

#[test]
fn a_reversal_cancels_only_the_failed_round() {
    let mut model = Model::create_steady();
    let (spike, mut expected) = (create_sum(300, 0, 0), model.rows[0]);
    assert_eq!(model.list_failures(&[spike, [-1; LANE_COUNT], spike, ZERO, ZERO]), [false, true, false, false, false]);
    add_lanes(&mut expected, &create_sum(600, 0, 0));
    assert_eq!(model.rows, [expected]);
}

#[test]
fn a_spike_is_reported_and_kept() {
    for spike in [create_sum(300, 0, 0), create_sum(30, 0, 28), create_sum(30, 8, 0)] {
        assert_eq!(Model::create_steady().list_alerts(&[spike, create_sum(10, 0, 1), ZERO]), [0]);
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
    assert_eq!(model.list_failures(&[[-1; LANE_COUNT], ZERO, ZERO]), [true, false, false]);
    assert_eq!(model.findings.suspects, BTreeMap::from([(spike_round, vec![0])]));
}

#[test]
fn stale_uploads_to_a_marked_row_confirm_its_surge() {
    let mut model = Model::create_steady();
    assert_eq!(model.list_failures(&[create_sum(300, 0, 0), [-1; LANE_COUNT]]), [false, true]);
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

/// First contributions add the embedding of the version that they were trained on.
#[test]
fn the_limit_on_the_norm_covers_each_version_within_max_staleness() {
    let mut model = Model::create_steady();
    model.rows[0] = Track { embedding: [2.0; DIMENSION], bias: 0.0, rater_count: 500 }.encode(&Settings::default());
    let stale_sum = create_sum(100, 16, 0);
    for age in 0..=2 * MAX_STALENESS {
        let has_failed = model.clone().list_failures(&[stale_sum])[0];
        assert!(!has_failed || age >= MAX_STALENESS, "age={age}");
        assert!(has_failed || age < 2 * MAX_STALENESS, "age={age}");
        model.run_round(0, &[ZERO]);
        model.rows[0] = ZERO;
    }
}

#[test]
fn a_new_state_does_not_limit_the_norm_by_versions_that_it_has_not_seen() {
    let list_failures = |first_round| {
        let mut model = Model::new(&Settings::default(), first_round, 1);
        let run_round = |_| {
            let has_failed = model.clone().list_failures(&[create_sum(100, 16, 0)])[0];
            model.run_round(0, &[ZERO]);
            has_failed
        };
        Vec::from_iter((0..MAX_STALENESS).map(run_round))
    };
    assert_eq!([0, FIRST_ROUND].map(list_failures), [[true; 4], [false, false, false, true]]);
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
    assert!(GuardState::decode(&[3]).unwrap_err().to_string().contains("format version 3"));
}

mod known_issues {
    use super::*;

    /// The operators see only the sum of a round, which does not determine its honest part.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the reversal has cancelled honest contributions")]
    fn a_reversal_keeps_the_honest_contributions_of_its_round() {
        let mut model = Model::create_steady();
        let (honest_sum, mut sum, mut expected) = (create_sum(10, 1, 1), [1 << 20; LANE_COUNT], model.rows[0]);
        add_lanes(&mut sum, &honest_sum);
        add_lanes(&mut expected, &honest_sum);
        model.list_failures(&[sum, ZERO]);
        assert!(model.rows == [expected], "the reversal has cancelled honest contributions");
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
