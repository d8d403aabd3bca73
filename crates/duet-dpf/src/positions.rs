//! The order of the leaves of an update key, and slots that follow that order.
//!
//! With independent slots, a few hundred nodes read all words of a level, which do not fit in the L1 cache. Here the
//! nodes of a section follow a Z-order curve through the 4 tables, so that neighbors have nearby slots. A public
//! permutation sends any rows to random leaves of their sections, so their slots are still uniform.
//! `journal/key-construction.md` derives the failure bound.

use crate::feistel::{Domain, apply_feistel_network};
use crate::prg::{Block, Cipher, context};
use crate::sections::Sections;
use crate::slots::{Candidates, SlotHash, TABLE_COUNT, TABLE_SIZE};

/// Bits of a table's coordinate that come from the node's point. Together they resolve 2^24 parts of the catalog.
const POINT_BITS: usize = 6;
/// The lower bits of a coordinate, which come from the node's hash.
const HASH_BITS: usize = 24;

/// Maps each row to the position of its leaf, and each node of the tree to its slots.
pub(crate) struct LeafOrder {
    sections: Sections,
    cipher: Cipher,
    slot_hash: SlotHash,
}

impl LeafOrder {
    pub(crate) fn new(sections: Sections, slot_seed: &[u8; 32]) -> Self {
        let cipher = Cipher::derive(context::PERMUTATION_KEY, slot_seed);
        Self { sections, cipher, slot_hash: SlotHash::new(slot_seed) }
    }

    /// Replaces each of `rows`, which are in the catalog, with its position, which is in the same section.
    pub(crate) fn permute_rows(&self, rows: &mut [u32]) {
        let sections = self.sections;
        if !sections.is_stratified() {
            return;
        }
        // Each section permutes the integers below the smallest square that is at least its length.
        let [radix, last_radix] =
            [0, sections.row_count - 1].map(|row| (sections.locate_section(row).len() as u32 - 1).isqrt() + 1);
        let select_domain = |&row: &u32| {
            let tweak = sections.find_section(row);
            Domain { tweak, radices: [if tweak + 1 == sections.count_sections() { last_radix } else { radix }; 2] }
        };
        let domains = Vec::from_iter(rows.iter().map(select_domain));
        rows.iter_mut().for_each(|row| *row -= sections.locate_section(*row).start);
        apply_feistel_network(&self.cipher, rows, &domains);
        for (offset, domain) in rows.iter_mut().zip(domains) {
            let section = sections.locate_rows(domain.tweak..domain.tweak + 1);
            while *offset as usize >= section.len() {
                apply_feistel_network(&self.cipher, std::slice::from_mut(offset), &[domain]);
            }
            *offset += section.start;
        }
    }

    /// Returns the slots of `nodes`, on the level at which a node has `leaves_per_node` leaves.
    pub(crate) fn hash_nodes(&self, leaves_per_node: usize, nodes: &[u32]) -> Vec<Candidates> {
        if !self.sections.is_stratified() {
            return self.slot_hash.hash_indices(nodes.iter().copied());
        }
        let select_slots = |(&node, hash): (&u32, Block)| {
            // A uniform point below the node, as a 32-bit fraction of its section.
            let first_leaf = node * leaves_per_node as u32;
            let section = self.sections.locate_section(first_leaf);
            let (offset, leaf_count) =
                (first_leaf - section.start, (section.end - first_leaf).min(leaves_per_node as u32));
            let point =
                ((u64::from(offset) << 32) + u64::from(leaf_count) * u64::from(hash as u32)) / section.len() as u64;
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
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sections::MIN_STRATIFIED_ROWS;
    use crate::slots::assign_slots;

    #[test]
    fn every_row_has_its_own_position_in_its_section() {
        for row_count in [65_535, 65_536, 65_537, 257 * 257 - 1, 131_071, 131_072, 262_143] {
            let (sections, mut positions) =
                (Sections { row_count, section_rows: MIN_STRATIFIED_ROWS }, Vec::from_iter(0..row_count));
            LeafOrder::new(sections, &[1; 32]).permute_rows(&mut positions);
            assert_eq!(positions.is_sorted(), row_count < MIN_STRATIFIED_ROWS);
            assert!((0..).zip(&positions).all(|(row, position)| sections.locate_section(row).contains(position)));
            positions.sort_unstable();
            assert!(positions.into_iter().eq(0..row_count), "row_count={row_count}");
        }
    }

    /// With 300 rows no failure could be observed. With 342, many sets of independent slots fail.
    #[test]
    fn overloaded_runs_of_rows_fail_no_more_often_than_with_independent_slots() {
        const TRIAL_COUNT: u32 = 1000;
        for (row_count, section_rows, stride, leaves_per_node) in [
            (1 << 16, 1 << 26, 1, 1),
            (1 << 16, 1 << 26, 128, 1),
            (200_000, 1 << 26, 1, 4),
            (1 << 26, 1 << 26, 1, 1),
            (30_000_000, 1 << 16, 1, 1),
            (30_000_000, 1 << 16, 1 << 16, 4),
        ] {
            let (mut stratified_failures, mut independent_failures) = (0, 0);
            for trial in 0..TRIAL_COUNT {
                let order = LeafOrder::new(Sections { row_count, section_rows }, &bytemuck::cast([trial; 8]));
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
