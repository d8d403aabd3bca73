//! The order of the leaves of an update key, and slots that follow that order.
//!
//! With independent slots, a few hundred nodes read all words of a level, which do not fit in the L1 cache. Here the
//! nodes of a level follow a Z-order curve through the 4 tables, so that neighbors have nearby slots. A public
//! permutation sends any set of rows to random leaves, so their slots are still uniform. `docs/keys.md` derives the
//! failure bound.

use crate::TILE_ROWS;
use crate::prg::{Block, Cipher, context};
use crate::slots::{Candidates, SlotHash, TABLE_COUNT, TABLE_SIZE};

/// The smallest catalog with permuted rows and stratified slots. Here 300 independent positions are distinct with
/// probability above 1/2, which is the factor that the failure bound loses.
pub(crate) const MIN_STRATIFIED_ROWS: u32 = 1 << 16;
/// Bits of a table's coordinate that come from the node's point. Together they resolve 2^24 parts of the catalog.
const POINT_BITS: usize = 6;
/// The lower bits of a coordinate, which come from the node's hash.
const HASH_BITS: usize = 24;
/// As in FF1 (NIST SP 800-38G).
const FEISTEL_ROUND_COUNT: usize = 10;

/// Maps each row to the position of its leaf, and each node of the tree to its slots.
pub(crate) struct LeafOrder {
    row_count: u32,
    cipher: Cipher,
    slot_hash: SlotHash,
}

impl LeafOrder {
    pub(crate) fn new(row_count: u32, slot_seed: &[u8; 32]) -> Self {
        let cipher = Cipher::derive(context::PERMUTATION_KEY, slot_seed);
        Self { row_count, cipher, slot_hash: SlotHash::new(slot_seed) }
    }

    /// Replaces each of `rows`, which are in the catalog, with its position.
    pub(crate) fn permute_rows(&self, rows: &mut [u32]) {
        if self.row_count < MIN_STRATIFIED_ROWS {
            return;
        }
        self.apply_feistel_network(rows);
        for row in rows {
            while *row >= self.row_count {
                self.apply_feistel_network(std::slice::from_mut(row));
            }
        }
    }

    /// Returns the position of every row.
    pub(crate) fn list_all_positions(&self) -> Vec<u32> {
        let mut positions = Vec::from_iter(0..self.row_count);
        positions.chunks_mut(TILE_ROWS).for_each(|rows| self.permute_rows(rows));
        positions
    }

    /// Returns the slots of all nodes of the level at which a node has `leaves_per_node` leaves.
    pub(crate) fn hash_level(&self, leaves_per_node: usize) -> Vec<Candidates> {
        let nodes = Vec::from_iter(0..self.row_count.div_ceil(leaves_per_node as u32));
        nodes.chunks(TILE_ROWS).flat_map(|nodes| self.hash_nodes(leaves_per_node, nodes)).collect()
    }

    /// Returns the slots of `nodes`, on the level at which a node has `leaves_per_node` leaves.
    pub(crate) fn hash_nodes(&self, leaves_per_node: usize, nodes: &[u32]) -> Vec<Candidates> {
        if self.row_count < MIN_STRATIFIED_ROWS {
            return self.slot_hash.hash_indices(nodes.iter().copied());
        }
        let (row_count, leaves_per_node) = (u64::from(self.row_count), leaves_per_node as u64);
        let select_slots = |(&node, hash): (&u32, Block)| {
            // A uniform point below the node, as a 32-bit fraction of the catalog.
            let first_leaf = u64::from(node) * leaves_per_node;
            let leaf_count = leaves_per_node.min(row_count - first_leaf);
            let point = ((first_leaf << 32) + leaf_count * u64::from(hash as u32)) / row_count;
            Candidates::from_positions(std::array::from_fn(|table| {
                let get_bit = |bit: usize| (point >> (32 - TABLE_COUNT * (POINT_BITS - bit) + table) & 1) << bit;
                let high_bits: u64 = (0..POINT_BITS).map(get_bit).sum();
                let coordinate =
                    (high_bits << HASH_BITS) + (hash >> (32 + HASH_BITS * table)) as u64 % (1 << HASH_BITS);
                ((coordinate * TABLE_SIZE as u64) >> (POINT_BITS + HASH_BITS)) as usize
            }))
        };
        nodes.iter().zip(self.slot_hash.encrypt_indices(nodes.iter().copied())).map(select_slots).collect()
    }

    /// Permutes the integers below the smallest square that is at least `row_count`.
    fn apply_feistel_network(&self, values: &mut [u32]) {
        let radix = (self.row_count - 1).isqrt() + 1;
        let (mut high_digits, mut low_digits): (Vec<u32>, Vec<u32>) =
            values.iter().map(|value| (value / radix, value % radix)).unzip();
        for round in 0..FEISTEL_ROUND_COUNT as Block {
            let mut blocks: Vec<Block> = low_digits.iter().map(|&digit| round << 32 | Block::from(digit)).collect();
            self.cipher.encrypt(&mut blocks);
            for (digit, block) in high_digits.iter_mut().zip(blocks) {
                let sum = *digit + ((u128::from(block as u64) * u128::from(radix)) >> 64) as u32;
                *digit = sum.min(sum.wrapping_sub(radix));
            }
            std::mem::swap(&mut high_digits, &mut low_digits);
        }
        for ((value, high), low) in values.iter_mut().zip(high_digits).zip(low_digits) {
            *value = high * radix + low;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::slots::assign_slots;

    #[test]
    fn every_row_has_its_own_position() {
        for row_count in [MIN_STRATIFIED_ROWS - 1, MIN_STRATIFIED_ROWS, MIN_STRATIFIED_ROWS + 1, 257 * 257 - 1] {
            let mut positions: Vec<u32> = (0..row_count).collect();
            LeafOrder::new(row_count, &[1; 32]).permute_rows(&mut positions);
            assert_eq!(positions.is_sorted(), row_count < MIN_STRATIFIED_ROWS);
            positions.sort_unstable();
            assert!(positions.into_iter().eq(0..row_count), "row_count={row_count}");
        }
    }

    /// With 300 rows no failure could be observed. With 342, many sets of independent slots fail.
    #[test]
    fn overloaded_runs_of_rows_fail_no_more_often_than_with_independent_slots() {
        const TRIAL_COUNT: u32 = 1000;
        for (row_count, stride, leaves_per_node) in
            [(1 << 16, 1, 1), (1 << 16, 128, 1), (200_000, 1, 4), (1 << 26, 1, 1)]
        {
            let (mut stratified_failures, mut independent_failures) = (0, 0);
            for trial in 0..TRIAL_COUNT {
                let order = LeafOrder::new(row_count, &bytemuck::cast([trial; 8]));
                let mut nodes: Vec<u32> = (0..342).map(|index| trial + index * stride).collect();
                let independent_slots = order.slot_hash.hash_indices(nodes.iter().copied());
                independent_failures += u32::from(assign_slots(&nodes, &independent_slots).is_err());
                order.permute_rows(&mut nodes);
                nodes.iter_mut().for_each(|node| *node /= leaves_per_node);
                nodes.sort_unstable();
                nodes.dedup();
                let slots = order.hash_nodes(leaves_per_node as usize, &nodes);
                stratified_failures += u32::from(assign_slots(&nodes, &slots).is_err());
            }
            let counts = format!("{stratified_failures} against {independent_failures} at row_count={row_count}");
            assert!(independent_failures > TRIAL_COUNT / 20, "{counts}");
            assert!(stratified_failures < independent_failures + TRIAL_COUNT / 20, "{counts}");
        }
    }
}
