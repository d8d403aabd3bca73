//! Loads the words that the next group of keys needs, a little during each expansion of leaves.

use super::{Chunk, GroupFormat};
use crate::Width;
use crate::blocks::CACHE_LINE_BYTES;
use crate::kernels::vector::Vector;
use crate::update::{HEAD_BLOCK, PLANE_BLOCKS};

pub(super) struct Prefetcher<'a, V> {
    next_group: *const [V; 2],
    /// The pairs of vectors of `next_group` that remain.
    word_pairs: std::slice::Iter<'a, u16>,
}

impl<'a, V: Vector> Prefetcher<'a, V> {
    /// Covers the words that `group` needs for `chunk`.
    #[inline(always)]
    pub(super) fn new(group: &[V], chunk: &'a Chunk) -> Self {
        Self { next_group: group.as_ptr().cast(), word_pairs: chunk.word_pairs.iter() }
    }

    #[inline(always)]
    pub(super) fn prefetch_step(&mut self) {
        if let Some(&pair) = self.word_pairs.next() {
            for offset in (0..2 * size_of::<V>()).step_by(CACHE_LINE_BYTES) {
                V::prefetch(self.next_group.wrapping_add(pair.into()).wrapping_byte_add(offset));
            }
        }
    }
}

/// Lists the pairs of vectors of a packed group that hold the words of `chunk`, in the order of their levels.
pub(crate) fn list_word_pairs(format: &GroupFormat, chunk: &Chunk) -> Vec<u16> {
    let mask_blocks = |block_count: usize| (1_u16 << (block_count / 2)) - 1;
    let mask_leaf = |width: Width| mask_blocks(width as usize * PLANE_BLOCKS) | 1 << (HEAD_BLOCK / 2);
    let leaf_level = chunk.levels.len();
    let mask_node = |level| if chunk.is_dense { mask_blocks(format.get_arity(level).child_count()) } else { 1 };
    let nodes = (0..).zip(&chunk.levels).map(|(level, nodes)| (level, nodes, mask_node(level)));
    let leaves =
        Width::ALL.into_iter().zip(&chunk.leaves).map(|(width, leaves)| (leaf_level, leaves, mask_leaf(width)));

    // At the first pair of each word, a bit for each of its pairs that is used.
    let mut masks = vec![0_u16; format.count_group_vectors() / 2];
    for (level, entries, mask) in nodes.chain(leaves) {
        let masks = &mut masks[format.locate_words(level) / 2..];
        for entry in entries {
            entry.locate_words().into_iter().for_each(|vector| masks[vector / 2] |= mask);
        }
    }
    let mut pairs = Vec::new();
    for (first_pair, mask) in (0..).zip(masks).filter(|&(_, mask)| mask != 0) {
        pairs.extend((0..=mask.ilog2() as u16).filter(|pair| mask >> pair & 1 == 1).map(|pair| first_pair + pair));
    }
    pairs.shrink_to_fit();
    pairs
}
