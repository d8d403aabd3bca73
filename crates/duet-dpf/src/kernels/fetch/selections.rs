//! Expands the trees of a batch of fetch keys to their selection bits and their tags.

use super::plan::{WINDOW_ROWS, Window};
use crate::FETCH_BATCH_SIZE;
use crate::blocks::BLOCKS_PER_LINE;
use crate::field::reduce;
use crate::huge_pages::MappedBlocks;
use crate::kernels::tree::{Entry, GroupFormat, Prefetcher, Source, States};
use crate::kernels::vector::{Vector, run_step, unroll};
use crate::prg::Block;
use crate::serving::{CHUNK_RECORDS, QUAD_ROWS, ROWS_PER_LEAF, STRIPE_ROWS, Stripe};
use crate::slots::TABLE_COUNT;

/// Leaves that are expanded together. A key's bits of their rows fill a cache line, and those of their quads a block.
pub(super) const STEP_LEAVES: usize = BLOCKS_PER_LINE;
pub(super) const RECORDS_PER_BLOCK: usize = Block::BITS as usize / TABLE_COUNT;
const _: () = assert!(RECORDS_PER_BLOCK == ROWS_PER_LEAF && STEP_LEAVES == QUAD_ROWS);

const CHUNK_LINES: usize = CHUNK_RECORDS / RECORDS_PER_BLOCK / BLOCKS_PER_LINE;
const STRIPE_LEAVES: usize = STRIPE_ROWS / ROWS_PER_LEAF;

/// One key's selection bits of one chunk. One more cache line spreads the keys over the cache's sets.
pub(super) type KeyChunkBits = [Block; BLOCKS_PER_LINE * (CHUNK_LINES + 1)];
pub(super) type ChunkBits = [KeyChunkBits; FETCH_BATCH_SIZE];
/// The chunks of a stripe's rows, and then the chunk of its quads.
type StripeBits = [ChunkBits; QUAD_ROWS + 1];

/// The selection bits of one window.
#[derive(Default)]
pub(super) struct Selections {
    states: MappedBlocks,
    blocks: MappedBlocks,
}

impl Selections {
    /// Computes the bits of the first of `windows`, which starts with `stripes`, and adds its terms to each key's tag.
    #[inline(always)]
    pub(super) fn expand_window<V: Vector>(
        &mut self,
        format: &GroupFormat,
        groups: &[Block],
        windows: &[Window],
        stripes: &[Stripe],
        tags: &mut [u64],
    ) {
        let block_count = WINDOW_ROWS / STRIPE_ROWS * size_of::<StripeBits>() / size_of::<Block>();
        let bits: &mut [StripeBits] = bytemuck::cast_slice_mut(self.blocks.reserve(block_count));
        let (mut states, group_count) = (States::new(&mut self.states), tags.len().div_ceil(V::WIDTH));
        let (Window { subtree, leaves }, next_window) = (&windows[0], windows.get(1).unwrap_or(&windows[0]));
        for (index, tags) in tags.chunks_mut(V::WIDTH).enumerate() {
            let (source, _) =
                states.expand_levels(format, format.get_group(groups, index), subtree, subtree.levels.len());
            let prefetcher = match index + 1 < group_count {
                true => Prefetcher::new(format.get_group(groups, index + 1), subtree),
                false => Prefetcher::new(format.get_group(groups, 0), &next_window.subtree),
            };
            let mut group = Group { source, prefetcher, first_key: index * V::WIDTH, tag_sums: V::zeroed() };
            for ((leaves, stripe), bits) in leaves.chunks(STRIPE_LEAVES).zip(stripes).zip(&mut *bits) {
                run_step!(V, group.expand_stripe(leaves, stripe, bits));
            }
            for (tag, sum) in tags.iter_mut().zip(group.tag_sums.to_blocks()) {
                *tag ^= reduce(sum);
            }
        }
    }

    /// Returns a chunk of the window's stripe `stripe`. The quads are its last chunk.
    #[inline(always)]
    pub(super) fn get_chunk(&self, stripe: usize, chunk: usize) -> &ChunkBits {
        let block_count = size_of::<ChunkBits>() / size_of::<Block>();
        &bytemuck::cast_slice(&self.blocks[(stripe * (QUAD_ROWS + 1) + chunk) * block_count..][..block_count])[0]
    }
}

/// A group of keys whose leaves' states are known.
struct Group<'a, V> {
    source: Source<'a, V>,
    prefetcher: Prefetcher<'a, V>,
    first_key: usize,
    /// The unreduced sums of the inner products of the leaves' states with their Merkle roots.
    tag_sums: V,
}

impl<V: Vector> Group<'_, V> {
    /// The roots of the padding of `leaves` are zero.
    #[inline(always)]
    fn expand_stripe(&mut self, leaves: &[Entry], stripe: &Stripe, bits: &mut StripeBits) {
        let [low_roots, high_roots] = &stripe.root_halves;
        let steps = leaves.as_chunks::<STEP_LEAVES>().0;
        for step in 0..steps.len().min(STRIPE_LEAVES / STEP_LEAVES) {
            let entries = &steps[step];
            unroll!(leaf in [0, 1, 2, 3] {
                self.prefetcher.prefetch_step();
                let state = self.source.read_state(&entries[leaf]);
                let [low, _] = state.multiply_halves(V::splat_half(low_roots[STEP_LEAVES * step + leaf]));
                let [_, high] = state.multiply_halves(V::splat_half(high_roots[STEP_LEAVES * step + leaf]));
                self.tag_sums = self.tag_sums.xor(low).xor(high);
            });
            let blocks = self.source.expand_entries(entries, [0, 1]);
            let [first_pair, _] = blocks[1].interleave_integers::<4>(blocks[3]);
            let [second_pair, _] = blocks[5].interleave_integers::<4>(blocks[7]);
            let [quad_bits, _] = first_pair.interleave_integers::<8>(second_pair);
            unroll!(key in [0, 1, 2, 3] {
                if key < V::WIDTH {
                    let line = &mut bits[step / CHUNK_LINES][self.first_key + key][step % CHUNK_LINES * BLOCKS_PER_LINE..];
                    unroll!(leaf in [0, 1, 2, 3] { blocks[2 * leaf].store_block(key, &mut line[leaf]) });
                    quad_bits.store_block(key, &mut bits[QUAD_ROWS][self.first_key + key][step]);
                }
            });
        }
    }
}
