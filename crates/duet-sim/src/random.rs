//! Independent random streams from the scenario's seed. Key material never comes from them.

use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;

/// One use of the seed.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    Layout,
    Ratings,
    Sessions,
    Arrivals,
    Faults,
    Fingerprint,
    Hits,
    Bits,
    Updates,
}

/// Returns generator number `index` of `stream`.
pub(crate) fn create_rng(seed: u64, stream: Stream, index: u64) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(bytemuck::cast([seed, stream as u64, index, 0].map(u64::to_le_bytes)))
}

/// Returns output number `index` of the SplitMix64 generator with the state `key`.
pub(crate) fn hash_index(key: u64, index: u32) -> u64 {
    let state = key.wrapping_add(u64::from(index).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}
