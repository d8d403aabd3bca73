//! The wire encoding of a tree, which omits each level's parity words and gathers the last control bits of its words.

use std::ops::Range;

use super::{Arity, LevelWords, Shape};
use crate::coding::{PARITY_COUNT, Solver, WordList};
use crate::prg::{BLOCK_BYTES, gather_bits};
use crate::slots::SLOT_COUNT;

/// The 4 control bits of the last correction of each word of a level.
const CONTROL_BYTES: usize = SLOT_COUNT / 2;
/// The words of a level whose corrections a key sends. Format version 2 sends all [`SLOT_COUNT`].
pub(crate) const SENT_WORD_COUNT: usize = SLOT_COUNT - PARITY_COUNT;

impl Arity {
    /// Returns the size of all corrections of a word but the last.
    fn count_coded_bytes(self) -> usize {
        (self.child_count() - 1) * BLOCK_BYTES
    }
}

impl Shape {
    /// Returns the size of the wire encoding with `sent_count` words in each level.
    pub(crate) fn count_packed_bytes(&self, sent_count: usize) -> usize {
        self.locate_packed_words(self.arities.len(), sent_count).end
    }

    /// Appends the tree at the start of `packed_tree` to `output`, with one byte for the last control bits of each word.
    /// Returns the levels' locations in `output`. The corrections of the words from `sent_count` on are zero.
    pub(crate) fn unpack_tree(&self, packed_tree: &[u8], sent_count: usize, output: &mut Vec<u8>) -> Vec<WordList> {
        output.extend_from_slice(&packed_tree[self.locate_words(0)]);
        let unpack_level = |(level, arity): (usize, &Arity)| {
            let (offset, word_bytes, coded_bytes) = (output.len(), arity.word_bytes(), arity.count_coded_bytes());
            let words = &packed_tree[self.locate_packed_words(level, sent_count)];
            let (corrections, control_bits) = words.split_at(words.len() - CONTROL_BYTES);
            let mut blocks = corrections.as_chunks::<BLOCK_BYTES>().0.iter();
            for slot in 0..SLOT_COUNT {
                (1..arity.child_count()).for_each(|_| output.extend_from_slice(blocks.next().unwrap_or(&[0; _])));
                output.push(control_bits[slot / 2] >> (slot % 2 * 4) & 0xf);
            }
            WordList { offset, word_count: SLOT_COUNT, word_bytes, coded_bytes }
        };
        (1..).zip(&self.arities).map(unpack_level).collect()
    }

    /// Returns the bytes of the wire encoding that correct the states of `level`.
    pub(crate) fn locate_packed_words(&self, level: usize, sent_count: usize) -> Range<usize> {
        let sizes = self.arities[..level].iter().map(|arity| sent_count * arity.count_coded_bytes() + CONTROL_BYTES);
        sizes.fold(self.locate_words(0), |range, size| range.end..range.end + size)
    }
}

impl LevelWords {
    /// Changes the free words such that the parity words need not be sent. It ignores the last correction of each word.
    pub(super) fn solve_free_words(&mut self, solver: &Solver) {
        let (word_bytes, coded_bytes) = (self.arity.child_count() * BLOCK_BYTES, self.arity.count_coded_bytes());
        let list = WordList { offset: 0, word_count: SLOT_COUNT, word_bytes, coded_bytes };
        solver.solve_list(bytemuck::cast_slice_mut(&mut self.blocks), list);
    }

    /// Appends all corrections of each sent word but the last, and then the control bits of all last ones, two in a byte.
    pub(super) fn pack_words(&self, output: &mut Vec<u8>) {
        let mut control_bits = [0; CONTROL_BYTES];
        for slot in 0..SLOT_COUNT {
            let (last, corrections) = self.get_word(slot).split_last().expect("a node has children");
            if slot < SENT_WORD_COUNT {
                output.extend_from_slice(bytemuck::cast_slice(corrections));
            }
            control_bits[slot / 2] |= gather_bits(*last) << (slot % 2 * 4);
        }
        output.extend_from_slice(&control_bits);
    }
}
