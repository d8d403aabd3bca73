//! A linear fingerprint, with which the exact sum modulo 2^32 is checked from 128 bytes for each update.
//!
//! Each row has a random bit string `c`. Component `j` of a table's fingerprint is the sum of `c[j + lane] * x[lane]`
//! over all rows `x` and lanes, modulo 2^32. Two tables differ by `2^t * e`, where some lane of `e` is odd. Their
//! fingerprints are equal only if a random Hankel matrix maps `e` to zero modulo 2, which has probability 2^-32.
//!
//! Fewer bytes would not do: any one linear form modulo 2^32 misses an error in a lane's top bit half of the time.

use duet_model::{LANE_COUNT, Row};
use rand::RngExt;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::random::{Stream, create_rng, hash_index};

const COMPONENT_COUNT: usize = 32;
/// The random bits of a row, as two 64-bit words.
const BIT_COUNT: usize = 128;
const _: () = assert!(LANE_COUNT + COMPONENT_COUNT - 1 <= BIT_COUNT);

/// The fingerprint of an update, or of a sum of updates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprint([i32; COMPONENT_COUNT]);

impl std::ops::Add for Fingerprint {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index].wrapping_add(other.0[index])))
    }
}

impl std::ops::Sub for Fingerprint {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index].wrapping_sub(other.0[index])))
    }
}

impl std::iter::Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::default(), std::ops::Add::add)
    }
}

/// Determines the bits of each row. The servers do not know it.
pub(crate) struct FingerprintKey([u64; 2]);

impl FingerprintKey {
    pub fn new(seed: u64) -> Self {
        Self(create_rng(seed, Stream::Fingerprint, 0).random())
    }

    pub fn hash_update(&self, rows: &[(u32, Row)]) -> Fingerprint {
        rows.iter().map(|(index, lanes)| self.hash_row(*index, lanes)).sum()
    }

    /// Returns the fingerprint of consecutive `rows` from `first_index` on.
    pub fn hash_rows(&self, first_index: u32, rows: &[Row]) -> Fingerprint {
        rows.par_iter().enumerate().map(|(offset, row)| self.hash_row(first_index + offset as u32, row)).sum()
    }

    fn hash_row(&self, index: u32, lanes: &Row) -> Fingerprint {
        let bytes: [u8; BIT_COUNT / 8] = bytemuck::cast(self.0.map(|key| hash_index(key, index).to_le_bytes()));
        let masks = bytes.map(|byte| std::array::from_fn::<i32, 8, _>(|bit| -i32::from(byte & 1 << bit != 0)));
        let mut components = [0i32; COMPONENT_COUNT];
        for (lane, masks) in lanes.iter().zip(masks.as_flattened().array_windows::<COMPONENT_COUNT>()) {
            components.iter_mut().zip(masks).for_each(|(sum, mask)| *sum = sum.wrapping_add(lane & mask));
        }
        Fingerprint(components)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_a_sum_that_wraps_and_no_sum_with_one_or_two_flipped_bits() {
        let key = FingerprintKey::new(1);
        let mut rng = create_rng(1, Stream::Ratings, 0);
        let previous = vec![[i32::MAX - 5; LANE_COUNT]; 4];
        let mut next = previous.clone();
        let mut apply_update = |index: u32| {
            let lanes: Row = rng.random();
            next[index as usize].iter_mut().zip(lanes).for_each(|(sum, lane)| *sum = sum.wrapping_add(lane));
            key.hash_update(&[(index, lanes)])
        };
        let expected: Fingerprint = [0, 3, 3, 1].into_iter().map(&mut apply_update).sum();
        let hash_difference =
            |next: &[Row]| key.hash_rows(0, &next[..1]) + key.hash_rows(1, &next[1..]) - key.hash_rows(0, &previous);
        assert_eq!(hash_difference(&next), expected);
        let lane_count = next.len() * LANE_COUNT;
        let single_bits = (0..lane_count * 32).map(|bit| vec![bit]);
        // Two top bits cancel in every form whose two coefficients are equal.
        let top_bit_pairs = (1..lane_count).map(|lane| vec![31, lane * 32 + 31]);
        for bits in single_bits.chain(top_bit_pairs) {
            let mut wrong = next.clone();
            bits.iter().for_each(|bit| wrong.as_flattened_mut()[bit / 32] ^= 1 << (bit % 32));
            assert_ne!(hash_difference(&wrong), expected, "bits {bits:?}");
        }
        next.swap(0, 1);
        assert_ne!(hash_difference(&next), expected);
    }
}
