//! The selection bits of a batch of fetch keys, first by key and then by record.

use std::ops::Range;

use super::plan::PADDING_OFFSET;
use crate::blocks::{AlignedBlocks, BLOCKS_PER_LINE};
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
const RECORDS_PER_BLOCK: usize = Block::BITS as usize / TABLE_COUNT;
const RECORDS_PER_WORD: usize = RECORDS_PER_BLOCK / 2;
const CHUNK_BLOCKS: usize = CHUNK_RECORDS / RECORDS_PER_BLOCK;
/// A key's blocks for the chunks of rows and the chunk of quads. One more cache line spreads the keys over the sets.
const KEY_BLOCKS: usize = (QUAD_ROWS + 1) * CHUNK_BLOCKS + BLOCKS_PER_LINE;
const SECTION_BLOCKS: usize = FETCH_BATCH_SIZE * KEY_BLOCKS;
/// The words of one array of [`KeyBits`]. They end with a cache line of zeros, for the padding.
const ARRAY_WORDS: usize = CHUNK_RECORDS / RECORDS_PER_WORD + 8;
/// Exceeds the index that [`get_word_index`] returns for any offset, so that lookups need no bounds check.
const TABLE_WORDS: usize = RECORDS_PER_WORD * ARRAY_WORDS + (u16::MAX as usize + 1) / RECORDS_PER_WORD;
const _: () = assert!(get_word_index(PADDING_OFFSET) == CHUNK_RECORDS / RECORDS_PER_WORD);

/// Each key's selection bits for the sections of one window.
#[derive(Default)]
pub(super) struct Selections {
    expander: TreeExpander,
    /// One key's [`SELECTION_BLOCKS`] for each leaf.
    expansions: AlignedBlocks,
    blocks: MappedBlocks,
}

/// The blocks of one chunk: those of the first key, and of each further key [`KEY_BLOCKS`] later.
pub(super) struct ChunkBits<'a>(&'a [Block]);

/// For each table and each record of one chunk, a word with the selection bit of every key.
///
/// Array `16 * table + offset % 16` holds the word of record `offset` at index `offset / 16`, which is where a
/// transposition of 64 by 64 bits leaves it. The bits of absent keys are arbitrary.
#[derive(Default)]
pub(super) struct KeyBits(AlignedBlocks);

impl Selections {
    /// Computes the bits of the `leaves` of a window, and adds their terms to each key's tag.
    #[inline(always)]
    pub(super) fn expand<V: Vector>(
        &mut self,
        candidates: &[Vec<Candidates>],
        keys: &[FetchKey],
        leaves: Range<usize>,
        table: &ServingTable,
        tags: &mut [u64],
    ) {
        let section_count = leaves.len().div_ceil(SECTION_LEAVES);
        let expansions = self.expansions.reserve(SELECTION_BLOCKS * SECTION_LEAVES + MAX_GROUP_NODES);
        let blocks = self.blocks.reserve(section_count * SECTION_BLOCKS);
        for (key_index, (FetchKey { tree, selection_keys, selection_words }, tag)) in keys.iter().zip(tags).enumerate()
        {
            for (section, first_leaf) in leaves.clone().step_by(SECTION_LEAVES).enumerate() {
                let blocks = &mut blocks[section * SECTION_BLOCKS + key_index * KEY_BLOCKS..][..KEY_BLOCKS];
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
                expand_nodes::<V, SELECTION_BLOCKS>(nodes, selection_keys, selection_words, expansions);
                let (row_bits, quad_bits) = blocks.split_at_mut(SECTION_LEAVES);
                let destinations = row_bits.iter_mut().zip(bytemuck::cast_slice_mut::<_, u32>(quad_bits));
                for ((row_bits, quad_bits), [rows, quads]) in
                    destinations.zip(&expansions.as_chunks().0[..leaves.len()])
                {
                    (*row_bits, *quad_bits) = (*rows, *quads as u32);
                }
            }
        }
    }

    /// Returns a chunk of the window's section `section`. The quads are its last chunk.
    #[inline(always)]
    pub(super) fn get_chunk(&self, section: usize, chunk: usize) -> ChunkBits<'_> {
        ChunkBits(&self.blocks[section * SECTION_BLOCKS + chunk * CHUNK_BLOCKS..])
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
    pub(super) fn transpose<V: Vector>(&mut self, ChunkBits(blocks): ChunkBits, key_count: usize, record_count: usize) {
        let words: &mut [u64] = bytemuck::cast_slice_mut(self.0.reserve(TABLE_COUNT * TABLE_WORDS / 2));
        let mut octets = [[V::zeroed(); 8]; 8];
        for block in (0..record_count.div_ceil(RECORDS_PER_BLOCK)).step_by(V::WIDTH) {
            for octet in 0..key_count.div_ceil(8) {
                let mut vectors = [V::zeroed(); 8];
                for key in 0..8 {
                    let blocks = &blocks[(8 * octet + key) * KEY_BLOCKS + block..];
                    // The processor's own prefetcher does not follow this many streams.
                    V::prefetch(blocks.as_ptr().wrapping_add(2 * BLOCKS_PER_LINE));
                    vectors[key] = V::load(blocks);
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
                let words = &mut words[bit % TABLE_COUNT * TABLE_WORDS + bit / TABLE_COUNT * ARRAY_WORDS + 2 * block..];
                unroll!(byte in [0, 1, 2, 3, 4, 5, 6, 7] {
                    vectors[byte].store(&mut words[byte * 8 / TABLE_COUNT * ARRAY_WORDS..]);
                });
            }
        }
    }

    /// Returns the words of `table`, which [`get_word_index`] indexes.
    #[inline(always)]
    pub(super) fn get_table(&self, table: usize) -> &[u64; TABLE_WORDS] {
        &bytemuck::cast_slice(&self.0).as_chunks().0[table]
    }
}

#[inline(always)]
pub(super) const fn get_word_index(offset: u16) -> usize {
    offset as usize % RECORDS_PER_WORD * ARRAY_WORDS + offset as usize / RECORDS_PER_WORD
}
