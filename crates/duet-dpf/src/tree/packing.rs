//! The wire encoding of a tree, which gathers the last control bits of each level's words so that no spare bits remain.

use std::ops::Range;

use super::{LevelWords, Shape};
use crate::prg::{BLOCK_BYTES, gather_bits};
use crate::slots::SLOT_COUNT;

/// The 4 control bits of the last correction of each word of a level.
const CONTROL_BYTES: usize = SLOT_COUNT / 2;

impl Shape {
    /// Returns the size of the wire encoding.
    pub(crate) fn count_packed_bytes(&self) -> usize {
        self.locate_packed_words(self.arities.len()).end
    }

    /// Appends the tree at the start of `packed_tree` to `output`, with one byte for the last control bits of each word.
    pub(crate) fn unpack_tree(&self, packed_tree: &[u8], output: &mut Vec<u8>) {
        output.extend_from_slice(&packed_tree[self.locate_words(0)]);
        for (level, arity) in (1..).zip(&self.arities) {
            let words = &packed_tree[self.locate_packed_words(level)];
            let (corrections, control_bits) = words.split_at(words.len() - CONTROL_BYTES);
            for (slot, corrections) in corrections.chunks_exact(arity.word_bytes() - 1).enumerate() {
                corrections.as_chunks::<BLOCK_BYTES>().0.iter().for_each(|block| output.extend_from_slice(block));
                output.push(control_bits[slot / 2] >> (slot % 2 * 4) & 0xf);
            }
        }
    }

    /// Returns the bytes of the wire encoding that correct the states of `level`.
    pub(crate) fn locate_packed_words(&self, level: usize) -> Range<usize> {
        let Range { start, end } = self.locate_words(level);
        start - level.saturating_sub(1) * CONTROL_BYTES..end - level * CONTROL_BYTES
    }
}

impl LevelWords {
    /// Appends all corrections of each word but the last, and then the control bits of the last ones, two in a byte.
    pub(super) fn pack_words(&self, output: &mut Vec<u8>) {
        let mut control_bits = [0; CONTROL_BYTES];
        for slot in 0..SLOT_COUNT {
            let (last, corrections) = self.get_word(slot).split_last().expect("a node has children");
            output.extend_from_slice(bytemuck::cast_slice(corrections));
            control_bits[slot / 2] |= gather_bits(*last) << (slot % 2 * 4);
        }
        output.extend_from_slice(&control_bits);
    }
}
