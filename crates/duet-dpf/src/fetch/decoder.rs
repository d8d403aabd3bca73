//! The layout of an answer, and the phone's verification of it.

use std::fmt;
use std::hint::black_box;

use crate::error::check_length;
use crate::field::multiply;
use crate::prg::Block;
use crate::serving::{QUAD_ROWS, QuadRecord, ROWS_PER_LEAF, RowRecord, TreeHasher};
use crate::slots::{Placement, SLOT_COUNT};
use crate::tree::find_placement;
use crate::{Error, ServingRow};

/// The parts of an answer's encoding.
pub(crate) struct Answer;

impl Answer {
    /// The row slots come first.
    pub(crate) const QUADS_OFFSET: usize = SLOT_COUNT * size_of::<RowRecord>();
    pub(crate) const TAG_OFFSET: usize = Self::QUADS_OFFSET + SLOT_COUNT * size_of::<QuadRecord>();
    pub(crate) const BYTES: usize = Self::TAG_OFFSET + size_of::<u64>();
}

/// The phone's secrets for one fetch: where each row is in the answer, and the keys of the answer's tag.
#[derive(Clone)]
pub struct FetchDecoder {
    /// For each requested row, its slot.
    requested_slots: Vec<Option<usize>>,
    /// The requested rows and the padding, sorted by position.
    active_rows: Vec<ActiveRow>,
}

#[derive(Clone)]
struct ActiveRow {
    position: usize,
    row_slot: usize,
    quad_slot: usize,
    /// The XOR of the parties' states at the row's leaf.
    tag_key: Block,
}

impl FetchDecoder {
    /// Each list of placements is sorted by index, and `leaf_states` has both parties' states at each of `leaves`.
    pub(super) fn new(
        requested_positions: &[u32],
        rows: &[Placement],
        quads: &[Placement],
        leaves: &[Placement],
        leaf_states: &[[Block; 2]],
    ) -> Self {
        let find_offset =
            |nodes: &[Placement], index: usize| nodes.partition_point(|node| (node.index as usize) < index);
        let describe_row = |row: &Placement| {
            let position = row.index as usize;
            let [leader_state, helper_state] = leaf_states[find_offset(leaves, position / ROWS_PER_LEAF)];
            let quad_slot = quads[find_offset(quads, position / QUAD_ROWS)].slot();
            ActiveRow { position, row_slot: row.slot(), quad_slot, tag_key: leader_state ^ helper_state }
        };
        let find_slot = |&position: &u32| find_placement(rows, position).map(Placement::slot);
        Self {
            requested_slots: requested_positions.iter().map(find_slot).collect(),
            active_rows: rows.iter().map(describe_row).collect(),
        }
    }

    /// Verifies the XOR of both operators' answers, from the version whose record has the hash `record_hash`, and
    /// extracts the requested rows in order.
    ///
    /// Any change to `answer` gives [`Error::InvalidAnswer`], after the same work, whichever rows were requested.
    /// A row is `None` if it had no slot assignment, which happens to fewer than one key in 2^38.
    pub fn decode(&self, record_hash: &[u8; 32], answer: &[u8]) -> Result<Vec<Option<ServingRow>>, Error> {
        check_length("fetch answer", answer, Answer::BYTES)?;
        let records: Vec<RowRecord> = bytemuck::pod_collect_to_vec(&answer[..Answer::QUADS_OFFSET]);
        let quads: Vec<QuadRecord> = bytemuck::pod_collect_to_vec(&answer[Answer::QUADS_OFFSET..Answer::TAG_OFFSET]);
        let mut tag_residual: u64 = bytemuck::pod_read_unaligned(&answer[Answer::TAG_OFFSET..]);
        let (mut unused_row_slots, mut unused_quad_slots) = ([Block::MAX; SLOT_COUNT], [Block::MAX; SLOT_COUNT]);
        let get_path = |row: &ActiveRow| (row.position, &records[row.row_slot], &quads[row.quad_slot]);
        let roots = TreeHasher::new(record_hash).compute_roots(&Vec::from_iter(self.active_rows.iter().map(get_path)));
        let (mut previous_leaf, mut previous_root, mut residual) = (usize::MAX, 0, 0);
        for (row, root) in self.active_rows.iter().zip(roots) {
            let leaf = row.position / ROWS_PER_LEAF;
            // The first row of a leaf adds its root to the tag, and the others must imply the same root.
            let is_repeated_leaf = black_box(Block::from(leaf == previous_leaf).wrapping_neg());
            residual |= (root ^ previous_root) & is_repeated_leaf;
            tag_residual ^= multiply_halves(row.tag_key & !is_repeated_leaf, root);
            (previous_leaf, previous_root) = (leaf, root);
            (unused_row_slots[row.row_slot], unused_quad_slots[row.quad_slot]) = (0, 0);
        }
        residual |= collect_masked_bits(bytemuck::cast_slice(&records), &unused_row_slots);
        residual |= collect_masked_bits(quads.as_flattened(), &unused_quad_slots);
        if black_box(residual | Block::from(tag_residual)) != 0 {
            return Err(Error::InvalidAnswer);
        }
        Ok(self.requested_slots.iter().map(|slot| slot.map(|slot| records[slot].row)).collect())
    }
}

impl fmt::Debug for FetchDecoder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FetchDecoder").finish_non_exhaustive()
    }
}

/// Returns the inner product of two pairs of field elements.
fn multiply_halves(a: Block, b: Block) -> u64 {
    multiply(a as u64, b as u64) ^ multiply((a >> 64) as u64, (b >> 64) as u64)
}

/// Returns the OR of `blocks`, each masked by the mask of its slot.
fn collect_masked_bits(blocks: &[Block], masks: &[Block; SLOT_COUNT]) -> Block {
    let slots = blocks.chunks_exact(blocks.len() / SLOT_COUNT).zip(black_box(masks));
    slots.fold(0, |bits, (slot, mask)| slot.iter().fold(bits, |bits, block| bits | block & mask))
}
