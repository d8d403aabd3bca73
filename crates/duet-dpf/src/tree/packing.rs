//! The wire encoding of a tree, which omits the words that follow from others and gathers the last control bits of its words.

use std::ops::Range;

use super::{Arity, LevelWords, Shape};
use crate::coding::{PARITY_COUNT, Solver, WordList};
use crate::prg::{BLOCK_BYTES, gather_bits};
use crate::slots::{Placement, SLOT_COUNT, TABLE_COUNT, TABLE_SIZE};

/// Which words of each level a key sends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Packing {
    /// All of them, as in format version 2.
    Whole,
    /// All but the corrections of the parity words.
    Coded,
    /// One for each table, which is the word of all of its slots.
    Compact,
}

impl Packing {
    /// Returns the number of consecutive slots that have the same word.
    fn count_slots_per_word(self) -> usize {
        if self == Self::Compact { TABLE_SIZE } else { 1 }
    }

    /// Returns the number of words whose corrections are sent.
    fn count_sent_words(self) -> usize {
        match self {
            Self::Whole => SLOT_COUNT,
            Self::Coded => SLOT_COUNT - PARITY_COUNT,
            Self::Compact => TABLE_COUNT,
        }
    }

    /// Returns the size of the 4 control bits of the last correction of each word.
    fn count_control_bytes(self) -> usize {
        SLOT_COUNT / self.count_slots_per_word() / 2
    }
}

impl Arity {
    /// Returns the size of all corrections of a word but the last.
    fn count_coded_bytes(self) -> usize {
        (self.child_count() - 1) * BLOCK_BYTES
    }
}

impl Shape {
    /// Returns the size of the wire encoding under `packing`.
    pub(crate) fn count_packed_bytes(&self, packing: Packing) -> usize {
        self.locate_packed_words(self.arities.len(), packing).end
    }

    /// Appends the tree at the start of `packed_tree` to `output`, with one byte for the last control bits of each word.
    /// Returns the levels' locations in `output`. The corrections of parity words are zero.
    pub(crate) fn unpack_tree(&self, packed_tree: &[u8], packing: Packing, output: &mut Vec<u8>) -> Vec<WordList> {
        output.extend_from_slice(&packed_tree[self.locate_words(0)]);
        let unpack_level = |(level, arity): (usize, &Arity)| {
            let (offset, word_bytes, coded_bytes) = (output.len(), arity.word_bytes(), arity.count_coded_bytes());
            let words = &packed_tree[self.locate_packed_words(level, packing)];
            let (corrections, control_bits) = words.split_at(words.len() - packing.count_control_bytes());
            let mut blocks = corrections.as_chunks::<BLOCK_BYTES>().0.iter();
            for index in 0..2 * control_bits.len() {
                (1..arity.child_count()).for_each(|_| output.extend_from_slice(blocks.next().unwrap_or(&[0; _])));
                output.push(control_bits[index / 2] >> (index % 2 * 4) & 0xf);
                (1..packing.count_slots_per_word())
                    .for_each(|_| output.extend_from_within(output.len() - word_bytes..));
            }
            WordList { offset, word_count: SLOT_COUNT, word_bytes, coded_bytes }
        };
        (1..).zip(&self.arities).map(unpack_level).collect()
    }

    /// Returns the bytes of the wire encoding that correct the states of `level`.
    pub(crate) fn locate_packed_words(&self, level: usize, packing: Packing) -> Range<usize> {
        let (sent_count, control_bytes) = (packing.count_sent_words(), packing.count_control_bytes());
        let sizes = self.arities[..level].iter().map(|arity| sent_count * arity.count_coded_bytes() + control_bytes);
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

    /// Copies one word to all slots of each table: that of the table's node among `nodes`, or else the first.
    pub(super) fn repeat_words(&mut self, nodes: &[Placement]) {
        let child_count = self.arity.child_count();
        for table in 0..TABLE_COUNT {
            let slots = table * TABLE_SIZE..(table + 1) * TABLE_SIZE;
            let source =
                nodes.iter().find(|node| node.table == table).map_or(slots.start, Placement::slot) * child_count;
            slots.for_each(|slot| self.blocks.copy_within(source..source + child_count, slot * child_count));
        }
    }

    /// Appends all corrections of each sent word but the last, and then the control bits of all last ones, two in a byte.
    pub(super) fn pack_words(&self, packing: Packing, output: &mut Vec<u8>) {
        let mut control_bits = vec![0; packing.count_control_bytes()];
        for (index, slot) in (0..SLOT_COUNT).step_by(packing.count_slots_per_word()).enumerate() {
            let (last, corrections) = self.get_word(slot).split_last().expect("a node has children");
            if index < packing.count_sent_words() {
                output.extend_from_slice(bytemuck::cast_slice(corrections));
            }
            control_bits[index / 2] |= gather_bits(*last) << (index % 2 * 4);
        }
        output.extend_from_slice(&control_bits);
    }
}
