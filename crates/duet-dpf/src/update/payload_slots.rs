//! The public hash from the position of a leaf to its four payloads.
//!
//! Like the slots of the tree, these follow a Z-order curve, so that neighboring leaves read the same few payloads. Unlike
//! those, they are never all equal for two leaves, which the failure bound of the [forests](super::forests) needs.
//! `journal/key-construction.md` derives it.

use crate::feistel::{Domain, apply_feistel_network};
use crate::positions::LeafOrder;
use crate::prg::{Block, Cipher, context};
use crate::sections::Sections;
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
/// A **block** is the segments that differ only in their digits of radix 11. Every section has leaves in every block.
const BLOCK_SEGMENTS: u32 = 11 * 11 * 11;
const BLOCK_COUNT: u32 = SEGMENT_COUNT / BLOCK_SEGMENTS;
/// Gives the last table 91 slots. With 90, an assignment would fail with probability up to 2^-39.
const MIN_SEGMENT_LENGTH: u32 = 13;
/// The rows of a catalog that has no permutation take their positions in a catalog of this size.
const SUBSTITUTE_ROW_COUNT: u32 = 1 << 22;

pub(crate) struct PayloadHash {
    cipher: Cipher,
    substitute_order: Option<LeafOrder>,
    /// Those of the catalog or of its substitute.
    sections: Sections,
    /// At least the number of positions that can fall into one segment.
    segment_length: u32,
}

impl PayloadHash {
    pub(crate) fn new(sections: Sections, slot_seed: &[u8; 32]) -> Self {
        let is_small = !sections.is_stratified();
        let sections = if is_small { Sections::new_single(SUBSTITUTE_ROW_COUNT) } else { sections };
        Self {
            cipher: Cipher::derive(context::PAYLOAD_SLOT_KEY, slot_seed),
            substitute_order: is_small.then(|| LeafOrder::new(sections, slot_seed)),
            sections,
            segment_length: MIN_SEGMENT_LENGTH.max(sections.row_count.div_ceil(SEGMENT_COUNT) + 1),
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
        match self.sections.count_sections() {
            1 => self.shuffle_segments(positions),
            _ => self.shuffle_blocks(&positions),
        }
    }

    /// Divides the section of each of `positions` into `part_count` equal parts, and returns that of a random point in the leaf.
    fn draw_parts(&self, positions: &[u32], part_count: u32) -> Vec<u32> {
        let mut hashes = Vec::from_iter(positions.iter().copied().map(Block::from));
        self.cipher.encrypt(&mut hashes);
        let select_part = |(&position, hash): (&u32, Block)| {
            let (section, offset) =
                (self.sections.locate_section(position), draw_digit(&mut (hash as u64), part_count));
            ((u64::from(position - section.start) * u64::from(part_count) + u64::from(offset)) / section.len() as u64)
                as u32
        };
        positions.iter().zip(hashes).map(select_part).collect()
    }

    /// Numbers the leaves that can fall into a block, section after section, and permutes them among the block's cells.
    fn shuffle_blocks(&self, positions: &[u32]) -> Vec<Candidates> {
        let count_indices = |section_rows: u32| section_rows.div_ceil(BLOCK_COUNT) + 1;
        let get_index = |&position: &u32| {
            let section = self.sections.locate_section(position);
            self.sections.find_section(position) * count_indices(self.sections.section_rows)
                + (position - section.start) % count_indices(section.len() as u32)
        };
        let (mut cells, blocks) =
            (Vec::from_iter(positions.iter().map(get_index)), self.draw_parts(positions, BLOCK_COUNT));
        let radices = [BLOCK_SEGMENTS / 11, 11 * self.segment_length];
        let domains = Vec::from_iter(blocks.iter().map(|block| Domain { tweak: block + 1, radices }));
        apply_feistel_network(&self.cipher, &mut cells, &domains);
        let select_slots = |(block, cell): (u32, u32)| {
            self.split_digits(block * BLOCK_SEGMENTS + cell / self.segment_length, cell % self.segment_length)
        };
        blocks.into_iter().zip(cells).map(select_slots).collect()
    }

    /// Permutes the leaves of a single section that can fall into a segment among the segment's cells.
    fn shuffle_segments(&self, positions: Vec<u32>) -> Vec<Candidates> {
        let segments = self.draw_parts(&positions, SEGMENT_COUNT);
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
            let (hash, positions) = (
                PayloadHash::new(Sections::new_single(row_count), &[1; 32]),
                Vec::from_iter(row_count - 65_535..row_count),
            );
            let list_slots = |leaf: &Candidates| [0, 1, 2, 3].map(|table| leaf.get_slot(table));
            let slots: HashSet<_> = hash.hash_leaves(&positions).iter().map(list_slots).collect();
            assert_eq!(slots.len(), positions.len(), "row_count={row_count}");
            assert_eq!(slots.iter().flatten().max(), Some(&(hash.count_slots() - 1)), "row_count={row_count}");
        }
    }

    /// The first leaves of all sections fall into the same blocks.
    #[test]
    fn no_two_leaves_of_different_sections_have_the_same_slots() {
        let limits =
            [(704 << 16, 1 << 16), (12 * SEGMENT_COUNT, 1 << 17), (13 * SEGMENT_COUNT, 1 << 17), (1 << 26, 1 << 17)];
        for (row_count, section_rows) in limits.into_iter().chain([(196_607, 1 << 16), (30_000_000, 1 << 20)]) {
            let sections = Sections { row_count, section_rows };
            let list_first_leaves = |index| sections.locate_rows(index..index + 1).take(section_rows as usize / 256);
            let positions = Vec::from_iter((0..sections.count_sections()).flat_map(list_first_leaves));
            let hash = PayloadHash::new(sections, &[1; 32]);
            let list_slots = |leaf: &Candidates| [0, 1, 2, 3].map(|table| leaf.get_slot(table));
            let slots: HashSet<_> = hash.hash_leaves(&positions).iter().map(list_slots).collect();
            assert_eq!(slots.len(), positions.len(), "row_count={row_count}");
        }
    }

    /// With 300 rows no failure could be observed. With 344, many sets of independent slots fail.
    #[test]
    fn overloaded_runs_of_rows_fail_no_more_often_than_with_independent_slots() {
        const TRIAL_COUNT: u32 = 500;
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let single_sections =
            [1000, 1 << 16, 2_000_000, 12 * SEGMENT_COUNT].map(|count| (Sections::new_single(count), 1));
        let several_sections =
            [1, 1 << 16].map(|stride| (Sections { row_count: 30_000_000, section_rows: 1 << 16 }, stride));
        for (sections @ Sections { row_count, .. }, stride) in single_sections.into_iter().chain(several_sections) {
            let (mut failure_count, mut independent_failure_count) = (0, 0);
            for trial in 0..TRIAL_COUNT {
                let (slot_seed, mut positions) =
                    (bytemuck::cast([trial; 8]), Vec::from_iter((trial..).step_by(stride).take(344)));
                LeafOrder::new(sections, &slot_seed).permute_rows(&mut positions);
                let slots = PayloadHash::new(sections, &slot_seed).hash_leaves(&positions);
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
