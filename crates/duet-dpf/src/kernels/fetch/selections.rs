//! The selection bits of a batch of fetch keys, first by key and then by record.

use std::ops::Range;

use super::PAIR_COUNT;
use super::plan::PADDING_OFFSET;
use crate::blocks::{AlignedBlocks, BLOCKS_PER_LINE, CACHE_LINE_BYTES};
use crate::fetch::SELECTION_BLOCKS;
use crate::field::reduce;
use crate::huge_pages::MappedBlocks;
use crate::kernels::tree::{MAX_GROUP_NODES, TreeExpander, expand_nodes};
use crate::kernels::vector::{Vector, unroll};
use crate::prg::Block;
use crate::serving::{CHUNK_RECORDS, QUAD_ROWS, ROWS_PER_LEAF, SECTION_ROWS};
use crate::slots::{Candidates, TABLE_COUNT};
use crate::{FETCH_BATCH_SIZE, FetchKey, ServingTable};

// One 64-bit word holds a selection bit of every key in a batch, and one 32-bit word the bits of a leaf's quads.
const _: () = assert!(FETCH_BATCH_SIZE == 64 && ROWS_PER_LEAF / QUAD_ROWS * TABLE_COUNT == 32);

const SECTION_LEAVES: usize = SECTION_ROWS / ROWS_PER_LEAF;
/// A word holds the bits of this many records for one pair of tables.
const RECORDS_PER_WORD: usize = Block::BITS as usize / TABLE_COUNT;
const CHUNK_WORDS: usize = CHUNK_RECORDS / RECORDS_PER_WORD;
const LINE_WORDS: usize = CACHE_LINE_BYTES / size_of::<u64>();
/// The words of an array. One more cache line spreads the arrays over the cache sets.
const ARRAY_WORDS: usize = CHUNK_WORDS + LINE_WORDS;
/// An array for each key.
const BATCH_WORDS: usize = FETCH_BATCH_SIZE * ARRAY_WORDS;
/// The chunks of rows, and the chunk of quads.
const SECTION_CHUNKS: usize = QUAD_ROWS + 1;
/// Exceeds the index that [`get_word_index`] returns for any offset, so that lookups need no bounds check.
const TABLE_WORDS: usize = RECORDS_PER_WORD * ARRAY_WORDS + (u16::MAX as usize + 1) / RECORDS_PER_WORD;
const _: () = assert!(get_word_index(PADDING_OFFSET) == CHUNK_WORDS);

/// Each key's selection bits for the sections of one window.
#[derive(Default)]
pub(super) struct Selections {
    expander: TreeExpander,
    /// One key's [`SELECTION_BLOCKS`] for each leaf.
    expansions: AlignedBlocks,
    /// For each section, each of its chunks and each pair of tables, [`BATCH_WORDS`].
    words: MappedBlocks,
}

/// For each table of a pair and each record of one chunk, a word with the selection bit of every key.
///
/// Array `offset % 32` of a table holds the word of record `offset` at index `offset / 32`, which is where a
/// transposition of 64 by 64 bits leaves it. An array ends with zeros, for the padding. The bits of absent keys are
/// arbitrary.
#[derive(Default)]
pub(super) struct KeyBits(AlignedBlocks);

impl Selections {
    /// Computes the bits of the `leaves` of a window, and adds their terms to each key's tag.
    #[inline(always)]
    pub(super) fn expand<V: Vector>(
        &mut self,
        candidates: &[Candidates],
        keys: &[FetchKey],
        leaves: Range<usize>,
        table: &ServingTable,
        tags: &mut [u64],
    ) {
        let section_count = leaves.len().div_ceil(SECTION_LEAVES);
        let expansions = self.expansions.reserve(SELECTION_BLOCKS * SECTION_LEAVES + MAX_GROUP_NODES);
        let section_words = SECTION_CHUNKS * PAIR_COUNT * BATCH_WORDS;
        let words: &mut [u64] = bytemuck::cast_slice_mut(self.words.reserve(section_count * section_words / 2));
        let mut quad_bits = [0_u32; SECTION_LEAVES];
        for (key_index, (FetchKey { tree, selection_words }, tag)) in keys.iter().zip(tags).enumerate() {
            for (section, first_leaf) in leaves.clone().step_by(SECTION_LEAVES).enumerate() {
                if let Some(next_key) = keys.get(key_index + 1) {
                    for words in
                        next_key.tree.levels.iter().map(|words| &words.blocks).chain([&next_key.selection_words])
                    {
                        prefetch_part::<V>(words, section, section_count);
                    }
                }
                let leaves = first_leaf..leaves.end.min(first_leaf + SECTION_LEAVES);
                let nodes = self.expander.expand_range::<V>(candidates, tree, leaves.clone());
                let root_halves = &table.get_sections()[first_leaf / SECTION_LEAVES].root_halves;
                *tag ^= compute_tag::<V>(nodes.states, root_halves, leaves.len());
                expand_nodes::<V, SELECTION_BLOCKS>(nodes, &tree.leaf_keys, selection_words, expansions);
                let expansions: &[[u64; 4]] = &bytemuck::cast_slice(expansions)[..SECTION_LEAVES];
                quad_bits.iter_mut().zip(expansions).for_each(|(bits, expansion)| *bits = expansion[2] as u32);
                let words = &mut words[section * section_words + key_index * ARRAY_WORDS..];
                for (chunk, expansions) in expansions.chunks_exact(CHUNK_WORDS).enumerate() {
                    split_pairs(
                        expansions.iter().map(|words| [words[0], words[1]]),
                        &mut words[chunk * PAIR_COUNT * BATCH_WORDS..],
                    );
                }
                let quad_blocks = quad_bits.as_chunks::<4>().0.iter().map(|bits| bytemuck::cast(*bits));
                split_pairs(quad_blocks, &mut words[QUAD_ROWS * PAIR_COUNT * BATCH_WORDS..]);
            }
        }
    }

    /// Returns the words of a chunk of the window's section `section`. The quads are its last chunk.
    #[inline(always)]
    pub(super) fn get_words(&self, section: usize, chunk: usize, pair: usize) -> &[u64; BATCH_WORDS] {
        &bytemuck::cast_slice(&self.words).as_chunks().0[(section * SECTION_CHUNKS + chunk) * PAIR_COUNT + pair]
    }
}

/// Splits each block into a word for each pair. Bit `4 * (r % 16) + 2 * (r / 16) + t` is for record `r` and table `t`.
#[inline(always)]
fn split_pairs(blocks: impl Iterator<Item = [u64; 2]>, words: &mut [u64]) {
    let (first_pair, second_pair) = words.split_at_mut(BATCH_WORDS);
    for (([low, high], first), second) in
        blocks.zip(&mut first_pair[..CHUNK_WORDS]).zip(&mut second_pair[..CHUNK_WORDS])
    {
        let difference = (low >> 2 ^ high) & 0x3333_3333_3333_3333;
        (*first, *second) = (low ^ difference << 2, high ^ difference);
    }
}

/// Prefetches one of `part_count` parts of `blocks`.
#[inline(always)]
fn prefetch_part<V: Vector>(blocks: &[Block], part: usize, part_count: usize) {
    for index in (part * blocks.len() / part_count..(part + 1) * blocks.len() / part_count).step_by(BLOCKS_PER_LINE) {
        V::prefetch(blocks.as_ptr().wrapping_add(index));
    }
}

/// Returns the sum of the inner products of `leaf_count` states with their roots. Further roots are zero.
#[inline(always)]
fn compute_tag<V: Vector>(states: &[Block], [low, high]: &[[u64; SECTION_LEAVES]; 2], leaf_count: usize) -> u64 {
    let mut sum = V::zeroed();
    for leaf in (0..leaf_count).step_by(V::WIDTH) {
        let states = V::load(&states[leaf..]);
        let [low_product, _] = states.multiply_halves(V::load_elements(&low[leaf..]));
        let [_, high_product] = states.multiply_halves(V::load_elements(&high[leaf..]));
        sum = sum.xor(low_product).xor(high_product);
    }
    reduce(sum.to_blocks().iter().fold(0, |sum, product| sum ^ product))
}

impl KeyBits {
    /// Transposes the bits of the first `record_count` records of a chunk.
    #[inline(always)]
    pub(super) fn transpose<V: Vector>(
        &mut self,
        key_words: &[u64; BATCH_WORDS],
        key_count: usize,
        record_count: usize,
    ) {
        let words: &mut [u64] = bytemuck::cast_slice_mut(self.0.reserve(TABLE_WORDS));
        prefetch_part::<V>(bytemuck::cast_slice(&key_words[..key_count * ARRAY_WORDS]), 0, 1);
        let mut octets = [[V::zeroed(); 8]; 8];
        for word in (0..record_count.div_ceil(RECORDS_PER_WORD)).step_by(2 * V::WIDTH) {
            for octet in 0..key_count.div_ceil(8) {
                let mut vectors = [V::zeroed(); 8];
                for key in 0..8 {
                    vectors[key] = V::load(&key_words[(8 * octet + key) * ARRAY_WORDS + word..]);
                }
                octets[octet] = V::transpose_fields(vectors, 1);
            }
            // Now byte `j` of each word of `octets[octet][bit]` has bit `8 * j + bit` of that word for 8 keys.
            for bit in 0..8 {
                let mut vectors = [V::zeroed(); 8];
                for octet in 0..8 {
                    vectors[octet] = octets[octet][bit];
                }
                let vectors = V::transpose_fields(vectors, 8);
                let first_array = bit / 4 + 16 * (bit / 2 % 2);
                let words = &mut words[bit % 2 * TABLE_WORDS + first_array * ARRAY_WORDS + word..];
                unroll!(byte in [0, 1, 2, 3, 4, 5, 6, 7] {
                    vectors[byte].store(&mut words[2 * byte * ARRAY_WORDS..]);
                });
            }
        }
    }

    /// Returns the words of `table`, which [`get_word_index`] indexes.
    #[inline(always)]
    pub(super) fn get_table(&self, table: usize) -> &[u64; TABLE_WORDS] {
        &bytemuck::cast_slice(&self.0).as_chunks().0[table % 2]
    }
}

#[inline(always)]
pub(super) const fn get_word_index(offset: u16) -> usize {
    offset as usize % RECORDS_PER_WORD * ARRAY_WORDS + offset as usize / RECORDS_PER_WORD
}
