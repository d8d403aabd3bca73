//! The layout of an answer, and the phone's verification of it.

use std::fmt;
use std::hint::black_box;

use crate::coding::{PARITY_COUNT, Solver, WordList, fold_parity_words};
use crate::error::check_length;
use crate::field::multiply;
use crate::prg::Block;
use crate::serving::{QUAD_ROWS, QuadRecord, ROWS_PER_LEAF, RowRecord, TreeHasher};
use crate::slots::{Placement, SLOT_COUNT};
use crate::tree::find_placement;
use crate::{Error, ServingRow};

/// The parts of an answer as a scan computes it, and its shorter encoding.
pub(crate) struct Answer;

impl Answer {
    /// The row slots come first.
    pub(crate) const QUADS_OFFSET: usize = SLOT_COUNT * size_of::<RowRecord>();
    pub(crate) const TAG_OFFSET: usize = Self::QUADS_OFFSET + SLOT_COUNT * size_of::<QuadRecord>();
    pub(crate) const BYTES: usize = Self::TAG_OFFSET + size_of::<u64>();
    pub(crate) const FOLDED_BYTES: usize = Self::BYTES - PARITY_COUNT * Self::TAG_OFFSET / SLOT_COUNT;
    const SLOT_LISTS: [WordList; 2] = [
        Self::locate_slots(0, size_of::<RowRecord>()),
        Self::locate_slots(Self::QUADS_OFFSET, size_of::<QuadRecord>()),
    ];

    /// Returns the encoding of `answer`, in which the last slots of each kind are folded into the others.
    pub(super) fn fold_slots(mut answer: Vec<u8>) -> Vec<u8> {
        fold_parity_words(&mut answer, &Self::SLOT_LISTS);
        for list in Self::SLOT_LISTS.iter().rev() {
            answer.drain(list.offset + list.count_packed_bytes()..list.offset + list.count_bytes());
        }
        answer
    }

    /// Reverses [`Self::fold_slots`] for the XOR of both operators' answers, whose unused slots are zero.
    fn unfold_slots(mut encoding: &[u8], solvers: &[Solver; 2]) -> Vec<u8> {
        let mut answer = Vec::with_capacity(Self::BYTES);
        for (list, solver) in Self::SLOT_LISTS.into_iter().zip(solvers) {
            list.unpack_words(encoding, &mut answer);
            solver.unfold_list(&mut answer, list);
            encoding = &encoding[list.count_packed_bytes()..];
        }
        answer.extend_from_slice(encoding);
        answer
    }

    const fn locate_slots(offset: usize, word_bytes: usize) -> WordList {
        WordList { offset, word_count: SLOT_COUNT, word_bytes, coded_bytes: word_bytes }
    }
}

/// The phone's secrets for one fetch: where each row is in the answer, and the keys of the answer's tag.
#[derive(Clone)]
pub struct FetchDecoder {
    /// For each requested row, its slot.
    requested_slots: Vec<Option<usize>>,
    /// The requested rows and the padding, sorted by position.
    active_rows: Vec<ActiveRow>,
    /// Those of the row slots and of the quad slots.
    solvers: [Solver; 2],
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
        [rows, quads, leaves]: [&[Placement]; 3],
        leaf_states: &[[Block; 2]],
        solvers: [Solver; 2],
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
            solvers,
        }
    }

    /// Verifies the XOR of both operators' answers, from the version whose record has the hash `record_hash`, and
    /// extracts the requested rows in order.
    ///
    /// Any change to `answer` gives [`Error::InvalidAnswer`], after the same work, whichever rows were requested.
    /// A row is `None` if it had no slot assignment, which happens to fewer than one key in 2^36.
    pub fn decode(&self, record_hash: &[u8; 32], answer: &[u8]) -> Result<Vec<Option<ServingRow>>, Error> {
        check_length("fetch answer", answer, Answer::FOLDED_BYTES)?;
        let answer = Answer::unfold_slots(answer, &self.solvers);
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
