//! Times one operator's noise for 2,000,000 rows on one thread.

use std::hint::black_box;
use std::time::Instant;

use duet_model::{NoiseSampler, NoiseSettings};

const ROW_COUNT: u32 = 2_000_000;

fn main() {
    for noise_multiplier in [1.0, 5.0, 64.0] {
        let started_at = Instant::now();
        let sampler = NoiseSampler::new(&NoiseSettings { noise_multiplier, max_session_count: 1 }, [1; 32]);
        let table_time = started_at.elapsed();
        for row_index in 0..ROW_COUNT {
            black_box(sampler.sample_row(row_index));
        }
        let row_time = started_at.elapsed() - table_time;
        println!("noise_multiplier={noise_multiplier}: tables {table_time:.2?}, {ROW_COUNT} rows {row_time:.2?}");
    }
}
