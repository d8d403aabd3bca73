//! Times one operator's guard for a round of 200,000 uploads that changes all of 2,000,000 rows.

use std::hint::black_box;
use std::time::Instant;

use duet_model::{COUNT_LANE, Guard, GuardOptions, GuardState, LANE_COUNT, Row, Settings};
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

const SHARD_ROW_COUNT: usize = 4096;
const SHARD_COUNT: u64 = 2_000_000_u64.div_ceil(SHARD_ROW_COUNT as u64);

fn main() {
    let options = GuardOptions {
        catalog_rows: 2_000_000,
        max_staleness: 16,
        checks_every_row: false,
        has_unchecked_uploads: false,
    };
    let guard = Guard::from_settings(&Settings::default(), options).expect("the built-in rule has a guard");
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    let draw_sum = |_| {
        // This is about the noise of 20 first contributions.
        let mut sum: Row = std::array::from_fn(|_| rng.random_range(-85..=85));
        sum[COUNT_LANE..].copy_from_slice(&[20, 20, 0]);
        sum
    };
    // One shard stands for all, because a build has each row in the cache anyway.
    let sums = Vec::from_iter((0..SHARD_ROW_COUNT).map(draw_sum));
    let mut state_bytes = Vec::new();
    for _ in 0..5 {
        let start_time = Instant::now();
        for round in 0..SHARD_COUNT {
            let mut state = GuardState::decode(&state_bytes).expect("the state was just encoded");
            let mut check = guard.start_round(&mut state, round, 200_000, SHARD_ROW_COUNT);
            (0..).zip(&sums).for_each(|(index, sum)| check.inspect_row(index, black_box(&[900; LANE_COUNT]), sum));
            assert_eq!(check.finish().reversals, []);
            state_bytes = state.encode();
        }
        println!("{:.0?}, {} bytes of state in a shard", start_time.elapsed(), state_bytes.len());
    }
}
