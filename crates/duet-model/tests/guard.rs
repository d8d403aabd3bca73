//! Each test of the guard on its own, and its properties for any sums.

use duet_model::{
    ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, GUARD_BLOCK_ROWS, Guard, GuardState, LANE_COUNT, NoiseSettings,
    Row, Rule, Settings,
};
use proptest::prelude::*;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

const ROUND_SIZE: u32 = 1_000;
/// After the first epoch of the default settings.
const FIRST_ROUND: u64 = 500;
const ZERO: Row = [0; LANE_COUNT];

/// Rows that change as they do in a shard.
#[derive(Clone)]
struct Model {
    guard: Guard,
    round: u64,
    rows: Vec<Row>,
    state: GuardState,
    reversals: Vec<(u32, Row)>,
}

impl Model {
    fn new(settings: &Settings, round: u64, row_count: usize) -> Self {
        let guard = Guard::from_settings(settings).unwrap();
        Self { guard, round, rows: vec![ZERO; row_count], state: GuardState::default(), reversals: Vec::new() }
    }

    /// Returns one row that has had 10 first contributions in each of 5 rounds.
    fn create_steady() -> Self {
        let mut model = Self::new(&Settings::default(), FIRST_ROUND, 1);
        assert_eq!(model.list_failures(&[create_sum(10, 0, 0); 5]), [false; 5]);
        model
    }

    fn run_round(&mut self, upload_count: u32, sums: &[Row]) {
        self.reversals.iter().for_each(|(index, lanes)| add_lanes(&mut self.rows[*index as usize], lanes));
        self.state = GuardState::decode(&self.state.encode()).unwrap();
        let mut check = self.guard.start_round(&mut self.state, self.round, upload_count, sums.len());
        for ((index, row), sum) in (0..).zip(&mut self.rows).zip(sums) {
            check.inspect_row(index, row, sum);
            add_lanes(row, sum);
        }
        (self.reversals, self.round) = (check.finish(), self.round + 1);
        let pending_rows = self.state.get_marks().iter().filter(|(_, mark)| mark.is_pending());
        assert!(pending_rows.map(|(index, _)| index).eq(self.reversals.iter().map(|(index, _)| index)));
    }

    /// Runs one round for each of `sums`, and returns whether the only row failed in it.
    fn list_failures(&mut self, sums: &[Row]) -> Vec<bool> {
        let run_round = |sum: &Row| {
            self.run_round(ROUND_SIZE, &[*sum]);
            !self.reversals.is_empty()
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
    assert!(Guard::from_settings(&Settings::create_with_max_unit()).is_some());
    assert!(Guard::from_settings(&Settings { rule: Rule::AppSupplied, ..Settings::default() }).is_none());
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
fn a_spike_is_reversed_with_the_round_that_trained_on_it() {
    for spike in [create_sum(300, 0, 0), create_sum(30, 0, 28), create_sum(30, 8, 0)] {
        let mut model = Model::create_steady();
        let expected = model.rows.clone();
        assert_eq!(model.list_failures(&[spike, create_sum(10, 0, 1), ZERO]), [false, true, false]);
        assert_eq!(model.rows, expected);
    }
}

#[test]
fn small_spikes_fail_only_if_many_rows_have_them_at_once() {
    for (spike_count, expected_count) in [(5, 0), (50, 50)] {
        let mut model = Model::new(&Settings::default(), FIRST_ROUND, 100);
        let mut spikes = [ZERO; 100];
        spikes[..spike_count].fill(create_sum(10, 0, 0));
        [[ZERO; 100], [ZERO; 100], spikes, [ZERO; 100]].iter().for_each(|sums| model.run_round(ROUND_SIZE, sums));
        assert_eq!(model.reversals.len(), expected_count);
    }
}

#[test]
fn a_hit_that_lasts_two_rounds_passes_whatever_its_values() {
    let sums = [create_sum(300, 2, 20), create_sum(280, -1, 3), ZERO, ZERO];
    assert_eq!(Model::create_steady().list_failures(&sums), [false; 4]);
}

#[test]
fn neither_a_failure_nor_an_empty_round_clears_a_suspect() {
    let mut model = Model::create_steady();
    let expected = model.rows.clone();
    model.run_round(ROUND_SIZE, &[create_sum(300, 0, 0)]);
    model.run_round(0, &[ZERO]);
    assert_eq!(model.list_failures(&[[-1; LANE_COUNT], ZERO, ZERO, ZERO]), [true, false, true, false]);
    assert_eq!(model.rows, expected);
}

#[test]
fn stale_uploads_to_a_marked_row_confirm_its_surge() {
    let sums = [create_sum(300, 0, 0), [-1; LANE_COUNT], create_sum(300, 0, 0), ZERO];
    assert_eq!(Model::create_steady().list_failures(&sums), [false, true, false, false]);
}

#[test]
fn a_restored_row_is_no_longer_a_suspect() {
    let mut model = Model::create_steady();
    model.run_round(ROUND_SIZE, &[create_sum(300, 0, 0)]);
    model.state.forget_row(0);
    assert_eq!(model.list_failures(&[ZERO]), [false]);
}

#[test]
fn a_large_round_between_small_ones_is_no_spike() {
    let mut model = Model::create_steady();
    for (upload_count, count) in [(200_000, 2_000), (10, 0), (200_000, 2_100), (1_000, 6), (1_000, 9)] {
        model.run_round(upload_count, &[create_sum(count, 0, 0)]);
        assert_eq!(model.reversals, []);
    }
}

#[test]
fn a_rule_with_wider_bounds_passes_what_the_built_in_rule_cannot_send() {
    let mut model = Model::create_steady();
    let sums = [create_sum(10, 0, 100); 2];
    assert_eq!(model.clone().list_failures(&sums), [true; 2]);
    let mut bounds = model.guard.get_bounds().clone();
    (bounds.max_lane_increment, bounds.bias.max_drift) = (100, 200);
    model.guard = Guard::new(bounds);
    assert_eq!(model.list_failures(&sums), [false; 2]);
}

#[test]
fn a_state_of_another_format_version_is_refused() {
    assert!(GuardState::decode(&[2]).unwrap_err().to_string().contains("format version 2"));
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
        let mut whole = Model::new(&settings, first_round, GUARD_BLOCK_ROWS + 100);
        // A deployment from before the guard can hold any values.
        whole.rows.iter_mut().step_by(3).for_each(|row| *row = draw_sum(1, rng));
        let create_shard = |rows: &[Row]| Model { rows: rows.to_vec(), ..whole.clone() };
        let mut shards = Vec::from_iter(whole.rows.chunks(GUARD_BLOCK_ROWS).map(create_shard));
        let mut bases = Vec::new();
        for _ in 0..8 {
            let mut base = whole.rows.clone();
            for (index, lanes) in &whole.reversals {
                let index = *index as usize;
                add_lanes(&mut base[index], lanes);
                prop_assert!(bases.iter().any(|earlier: &Vec<Row>| earlier[index] == base[index]));
            }
            bases.push(base);
            let upload_count = [0, 1, 1_000, 1_000, 6_000_000][rng.random_range(0..5)];
            let sums = Vec::from_iter(whole.rows.iter().map(|_| draw_sum(upload_count, rng)));
            whole.run_round(upload_count, &sums);
            for (shard, sums) in shards.iter_mut().zip(sums.chunks(GUARD_BLOCK_ROWS)) {
                shard.run_round(upload_count, sums);
            }
            prop_assert!(shards.iter().flat_map(|shard| &shard.rows).eq(&whole.rows));
            prop_assert!(shards.iter().flat_map(|shard| shard.state.get_marks().values()).eq(whole.state.get_marks().values()));
        }
    }
}
