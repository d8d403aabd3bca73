//! Times update evaluation for one phone and one operator on one thread: Duet, and fss-rs in cuckoo buckets.
//!
//! Usage: `RUSTFLAGS="-C target-cpu=native" cargo run --release -- ROW_COUNT`. The flag helps only the peer.

mod buckets;

use std::error::Error;
use std::num::NonZeroUsize;
use std::time::Instant;

use duet_dpf::{Backend, LANE_COUNT, MAX_ROWS, Row, bench};
use rand::RngExt;

use crate::buckets::Buckets;

const REPETITION_COUNT: usize = 5;

fn main() -> Result<(), Box<dyn Error>> {
    let row_count: u32 = std::env::args().nth(1).ok_or("usage: peer-dpf ROW_COUNT")?.parse()?;
    let buckets = Buckets::new(row_count as usize)?;
    println!("row_count={row_count} backend={}; ns per (phone, row)", Backend::detect());
    for _ in 0..REPETITION_COUNT {
        let report = bench::run_benchmark(row_count, Backend::detect(), NonZeroUsize::MIN)?;
        let peer_ns = measure_peer(&buckets, row_count as usize)?;
        // The peer evaluates every row at 32 bits, and has no sparsity check. Duet's figures include its check.
        let (mix_ns, full_width_ns) = (report.update_sampled_ns_per_row, report.update_32_bit_ns_per_row);
        println!(
            "fss-rs={peer_ns:.1} duet_32_bit={full_width_ns:.1} ratio={:.1} duet_mix={mix_ns:.1} ratio={:.1}",
            peer_ns / full_width_ns,
            peer_ns / mix_ns
        );
    }
    Ok(())
}

/// Evaluates both shares of one fresh update, checks their sum, and returns the faster share's time per row.
fn measure_peer(buckets: &Buckets, row_count: usize) -> Result<f64, Box<dyn Error>> {
    let rng = &mut rand::rng();
    let indices = rand::seq::index::sample(rng, row_count, MAX_ROWS);
    let update: Vec<(usize, Row)> = indices.iter().map(|row| (row, rng.random())).collect();
    // Nonzero, so that the pages are mapped before the timing starts.
    let mut table = vec![[1; LANE_COUNT]; row_count];
    let mut best_ns = f64::INFINITY;
    for (party, keys) in buckets.generate_keys(&update)?.iter().enumerate() {
        let start = Instant::now();
        buckets.accumulate(party == 1, keys, &mut table);
        best_ns = best_ns.min(start.elapsed().as_nanos() as f64 / row_count as f64);
    }
    for (row, value) in update {
        table[row] = std::array::from_fn(|lane| table[row][lane].wrapping_sub(value[lane]));
    }
    if table.iter().any(|row| *row != [1; LANE_COUNT]) {
        return Err("the peer's shares do not sum to the update".into());
    }
    Ok(best_ns)
}
