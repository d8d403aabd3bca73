//! Seeded mutation of encoded values.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{decode, encode};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

const MUTATION_COUNT: usize = 2000;

/// Passes to `consume` each mutation of `value` that still decodes.
pub fn fuzz_decoder<T: BorshSerialize + BorshDeserialize>(value: &T, mut consume: impl FnMut(T)) {
    let (original, mut rng, mut decoded_count) = (encode(value), ChaCha8Rng::seed_from_u64(0), 0);
    for _ in 0..MUTATION_COUNT {
        let mut bytes = original.clone();
        let start = rng.random_range(0..bytes.len());
        let end = bytes.len().min(start + rng.random_range(1..=8));
        match rng.random_range(0..6) {
            0 => bytes[start] ^= 1 << rng.random_range(0..8),
            1 => bytes[start..end].fill(0),
            2 => bytes[start..end].fill(u8::MAX),
            3 => bytes.truncate(start),
            4 => bytes.insert(end, rng.random()),
            _ => rng.fill(&mut bytes[start..end]),
        }
        if let Ok(value) = decode::<T>(&bytes) {
            assert!(encode(&value) == bytes, "a second encoding was accepted, altered at offset {start}");
            decoded_count += 1;
            consume(value);
        }
    }
    assert!((1..MUTATION_COUNT).contains(&decoded_count), "{decoded_count} mutations decoded");
}
