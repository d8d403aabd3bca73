//! The public hash from the position of a leaf to its four payloads.
//!
//! Like the slots of the tree, these follow a Z-order curve, so that neighboring leaves read the same few payloads. Unlike
//! those, they are never all equal for two leaves, which the failure bound of the [forests](super::forests) needs.
//! `docs/keys.md` derives it.

use crate::positions::{LeafOrder, MIN_STRATIFIED_ROWS};
use crate::prg::{Block, Cipher, context};
use crate::slots::{Candidates, TABLE_COUNT, TABLE_SIZE};

/// The table and the radix of each digit of a **segment** of the curve, most significant first. The last table has one
/// more digit, which distinguishes the leaves of a segment.
const DIGITS: [(usize, u32); 13] = [
    (0, 2),
    (1, 2),
    (2, 2),
    (0, 2),
    (1, 2),
    (2, 2),
    (3, LAST_TABLE_RADIX),
    (0, 2),
    (1, 2),
    (2, 2),
    (0, 11),
    (1, 11),
    (2, 11),
];
const LAST_TABLE_RADIX: u32 = 7;
const SEGMENT_COUNT: u32 = (TABLE_SIZE as u32).pow(3) * LAST_TABLE_RADIX;
/// Gives the last table 91 slots. With 90, an assignment would fail with probability up to 2^-39.
const MIN_SEGMENT_LENGTH: u32 = 13;
/// The rows of a catalog that has no permutation take their positions in a catalog of this size.
const SUBSTITUTE_ROW_COUNT: u32 = 1 << 22;

pub(crate) struct PayloadHash {
    cipher: Cipher,
    substitute_order: Option<LeafOrder>,
    position_count: u32,
    /// At least the number of positions that can fall into one segment.
    segment_length: u32,
}

impl PayloadHash {
    pub(crate) fn new(row_count: u32, slot_seed: &[u8; 32]) -> Self {
        let is_small = row_count < MIN_STRATIFIED_ROWS;
        let position_count = if is_small { SUBSTITUTE_ROW_COUNT } else { row_count };
        Self {
            cipher: Cipher::derive(context::PAYLOAD_SLOT_KEY, slot_seed),
            substitute_order: is_small.then(|| LeafOrder::new(position_count, slot_seed)),
            position_count,
            segment_length: MIN_SEGMENT_LENGTH.max(position_count.div_ceil(SEGMENT_COUNT) + 1),
        }
    }

    /// Returns the number of slots. The payloads of the first and the last one are zero, and are not sent.
    pub(crate) fn count_slots(&self) -> usize {
        (TABLE_COUNT - 1) * TABLE_SIZE + (LAST_TABLE_RADIX * self.segment_length) as usize
    }

    pub(crate) fn hash_leaves(&self, positions: &[u32]) -> Vec<Candidates> {
        let mut positions = positions.to_vec();
        if let Some(order) = &self.substitute_order {
            order.permute_rows(&mut positions);
        }
        let mut hashes = Vec::from_iter(positions.iter().copied().map(Block::from));
        self.cipher.encrypt(&mut hashes);
        let select_segment = |(&position, &hash): (&u32, &Block)| {
            let offset = draw_digit(&mut (hash as u64), SEGMENT_COUNT);
            ((u64::from(position) * u64::from(SEGMENT_COUNT) + u64::from(offset)) / u64::from(self.position_count))
                as u32
        };
        let segments = Vec::from_iter(positions.iter().zip(&hashes).map(select_segment));
        let mut hashes = Vec::from_iter(segments.iter().map(|&segment| 1 << 32 | Block::from(segment)));
        self.cipher.encrypt(&mut hashes);
        let select_slots = |((position, segment), hash): ((u32, u32), Block)| {
            self.split_digits(segment, self.shuffle_digit(position % self.segment_length, hash as u64))
        };
        positions.into_iter().zip(segments).zip(hashes).map(select_slots).collect()
    }

    /// Returns where a Fisher-Yates shuffle with the randomness `hash` moves `digit`.
    fn shuffle_digit(&self, mut digit: u32, mut hash: u64) -> u32 {
        for index in 1..self.segment_length {
            let other = draw_digit(&mut hash, index + 1);
            digit ^= (index ^ other) * u32::from((digit == index) | (digit == other));
        }
        digit
    }

    fn split_digits(&self, mut segment: u32, last_digit: u32) -> Candidates {
        let (mut coordinates, mut units) = ([0, 0, 0, last_digit], [1, 1, 1, self.segment_length]);
        for (table, radix) in DIGITS.into_iter().rev() {
            coordinates[table] += segment % radix * units[table];
            (segment, units[table]) = (segment / radix, units[table] * radix);
        }
        Candidates::from_positions(coordinates.map(|coordinate| coordinate as usize))
    }
}

/// Removes the first digit in `radix` from the 64-bit fraction `hash`, and returns it.
fn draw_digit(hash: &mut u64, radix: u32) -> u32 {
    let product = u128::from(*hash) * u128::from(radix);
    *hash = product as u64;
    (product >> 64) as u32
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::MAX_CATALOG_ROWS;
    use crate::update::assign_payloads;

    #[test]
    fn no_two_leaves_have_the_same_slots() {
        for row_count in [65_535, 2_000_000, 12 * SEGMENT_COUNT - 1, 12 * SEGMENT_COUNT + 1, MAX_CATALOG_ROWS] {
            let (hash, positions) =
                (PayloadHash::new(row_count, &[1; 32]), Vec::from_iter(row_count - 65_535..row_count));
            let list_slots = |leaf: &Candidates| [0, 1, 2, 3].map(|table| leaf.get_slot(table));
            let slots: HashSet<_> = hash.hash_leaves(&positions).iter().map(list_slots).collect();
            assert_eq!(slots.len(), positions.len(), "row_count={row_count}");
            assert_eq!(slots.iter().flatten().max(), Some(&(hash.count_slots() - 1)), "row_count={row_count}");
        }
    }

    /// With 300 rows no failure could be observed. With 344, many sets of independent slots fail.
    #[test]
    fn overloaded_runs_of_rows_fail_no_more_often_than_with_independent_slots() {
        const TRIAL_COUNT: u32 = 500;
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for row_count in [1000, 1 << 16, 2_000_000, 12 * SEGMENT_COUNT] {
            let (mut failure_count, mut independent_failure_count) = (0, 0);
            for trial in 0..TRIAL_COUNT {
                let (slot_seed, mut positions) = (bytemuck::cast([trial; 8]), Vec::from_iter(trial..trial + 344));
                LeafOrder::new(row_count, &slot_seed).permute_rows(&mut positions);
                let slots = PayloadHash::new(row_count, &slot_seed).hash_leaves(&positions);
                failure_count += u32::from(assign_payloads(&positions, &slots).is_err());
                let sample_slots =
                    |_| Candidates::from_positions([88, 88, 88, 91].map(|size| rng.random_range(0..size)));
                let slots = Vec::from_iter(positions.iter().map(sample_slots));
                independent_failure_count += u32::from(assign_payloads(&positions, &slots).is_err());
            }
            let counts = format!("{failure_count} against {independent_failure_count} at row_count={row_count}");
            assert!((TRIAL_COUNT / 10..TRIAL_COUNT / 2).contains(&independent_failure_count), "{counts}");
            assert!(failure_count < independent_failure_count + TRIAL_COUNT / 10, "{counts}");
        }
    }
}
