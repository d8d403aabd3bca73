//! The selection bits of a batch of fetch keys, by key or by row.

use std::ops::Range;

use super::order::PAIR_COUNT;
use crate::blocks::BLOCKS_PER_LINE;
use crate::fetch::{BITS_PER_ROW, ROWS_PER_LEAF};
use crate::huge_pages::MappedBlocks;
use crate::kernels::tree::{MAX_GROUP_NODES, TreeExpander, expand_nodes};
use crate::kernels::vector::{Vector, unroll};
use crate::prg::Block;
use crate::slots::Candidates;
use crate::{FETCH_BATCH_SIZE, FetchKey};

// One 64-bit word holds a selection bit of every key in a batch, and a row's bits are whole pairs.
const _: () = assert!(FETCH_BATCH_SIZE == u64::BITS as usize && BITS_PER_ROW == 2 * PAIR_COUNT);

/// The selection bits of one chunk: 64 arrays of `stride` blocks.
///
/// Before the transposition, array `k` holds the selection blocks of key `k`. After it, array `a` holds
/// bits `2 * a` and `2 * a + 1` of those blocks for every key, so that a row and a pair of tables take one cache miss.
#[derive(Default)]
pub(super) struct Selections {
    expander: TreeExpander,
    blocks: MappedBlocks,
    stride: usize,
}

impl Selections {
    /// Computes the bits of `rows`, which start at a multiple of [`ROWS_PER_LEAF`].
    #[inline(always)]
    pub(super) fn expand<V: Vector>(&mut self, candidates: &[Candidates], keys: &[FetchKey], rows: Range<usize>) {
        let leaf_range = rows.start / ROWS_PER_LEAF..rows.end.div_ceil(ROWS_PER_LEAF);
        // An odd number of cache lines spreads the arrays over the cache sets.
        self.stride = leaf_range.len().next_multiple_of(MAX_GROUP_NODES) + 4;
        let arrays = self.blocks.reserve(FETCH_BATCH_SIZE * self.stride).chunks_exact_mut(self.stride);
        for (FetchKey { tree, selection_words }, array) in keys.iter().zip(arrays) {
            let leaves =
                self.expander.expand_range::<V>(candidates, tree.into(), tree.levels.len(), leaf_range.clone());
            expand_nodes::<V, 1, [Block]>(leaves, &tree.leaf_keys, selection_words, array);
        }
    }

    /// Before the transposition, returns the bits of key `key`, as [`BITS_PER_ROW`] consecutive bits for each row.
    #[inline(always)]
    pub(super) fn get_row_bits(&self, key: usize) -> &[u32] {
        bytemuck::cast_slice(&self.blocks[key * self.stride..][..self.stride])
    }

    #[inline(always)]
    pub(super) fn transpose<V: Vector>(&mut self, key_count: usize) {
        let (stride, blocks) = (self.stride, &mut *self.blocks);
        let mut octets = [[V::zeroed(); 8]; 8];
        for offset in (0..stride).step_by(V::WIDTH) {
            for octet in 0..key_count.div_ceil(8) {
                let mut vectors = [V::zeroed(); 8];
                for index in 0..8 {
                    let blocks = &blocks[(8 * octet + index) * stride + offset..];
                    // The processor's own prefetcher does not follow this many streams.
                    V::prefetch(blocks.as_ptr().wrapping_add(2 * BLOCKS_PER_LINE));
                    vectors[index] = V::load(blocks);
                }
                octets[octet] = V::transpose_fields(vectors, 1);
            }
            // Now byte `j` of `octets[octet][bit]` has bit `8 * j + bit` of the selection blocks of 8 keys.
            for bit in [0, 2, 4, 6] {
                let mut halves = [[V::zeroed(); 8]; 2];
                unroll!(half in [0, 1] {
                    for index in 0..8 {
                        halves[half][index] = octets[4 * half + index % 4][bit + index / 4];
                    }
                    halves[half] = V::transpose_fields(halves[half], 8);
                });
                for byte in 0..8 {
                    let words = halves[0][byte].interleave_lanes(halves[1][byte]);
                    for word in 0..2 {
                        let array = (64 * word + 8 * byte + bit) / 2;
                        words[word].store(&mut blocks[array * stride + offset..]);
                    }
                }
            }
        }
    }

    /// Returns the result of the transposition for the tables of pair `pair`.
    #[inline(always)]
    pub(super) fn get_pair_bits(&self, pair: usize) -> PairBits<'_> {
        PairBits { blocks: &self.blocks[pair * self.stride..], row_stride: PAIR_COUNT * self.stride }
    }
}

/// Every key's selection bits for one pair of tables.
#[derive(Clone, Copy)]
pub(super) struct PairBits<'a> {
    blocks: &'a [Block],
    row_stride: usize,
}

impl<'a> PairBits<'a> {
    /// Returns one 64-bit half for each table, with a bit for each key. The bits of absent keys are arbitrary.
    #[inline(always)]
    pub(super) fn get_key_bits(self, row: usize) -> &'a Block {
        &self.blocks[row % ROWS_PER_LEAF * self.row_stride + row / ROWS_PER_LEAF]
    }
}
