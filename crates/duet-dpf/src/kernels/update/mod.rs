//! Update evaluation and the sum of the sparsity check.
//!
//! A vector holds the same block of a **group** of keys, one key in each of its blocks. The slots are public and the
//! same for all keys, so one load fetches a correction for the whole group, and any list of nodes fills whole vectors.
//! `journal/narrow-evaluation.md` has the measurements behind the structure and the sizes.

mod expand;
mod leaves;
mod pack;
mod prefetch;
mod totals;

pub(crate) use self::expand::Entry;
use self::expand::{GROUP_VECTORS, Source, WINDOW_VECTORS};
pub(crate) use self::pack::{GroupFormat, PackKeys};
use self::prefetch::Prefetcher;
pub(crate) use self::prefetch::list_word_pairs;
pub(crate) use self::totals::{Location, ReadTotals};
use super::{Kernel, Vector};
use crate::huge_pages::MappedBlocks;
use crate::prg::Block;
use crate::tree::Arity;
use crate::{Sign, Width};

/// The states of a chunk stay in the L2 cache, and an [`Entry`] can address them.
pub(crate) const MAX_CHUNK_LEAVES: usize = 2048;
const _: () = assert!(MAX_CHUNK_LEAVES < WINDOW_VECTORS / 2);
/// Leaves of one width whose totals are interleaved, so that their checksums fill whole vectors.
pub(crate) const TILE_LEAVES: usize = GROUP_VECTORS;

/// The selected leaves in a range of positions, and their ancestors. Every list is padded to whole groups of vectors.
pub(crate) struct Chunk {
    pub(crate) first_leaf: usize,
    /// Whether the leaves are consecutive.
    pub(crate) is_dense: bool,
    /// The nodes to expand, from the top level to the parents of the leaves. In a dense chunk an entry yields all
    /// children of its node, and otherwise the one that it selects.
    pub(crate) levels: Vec<Vec<Entry>>,
    /// The leaves of each of [`Width::ALL`].
    pub(crate) leaves: [Vec<Entry>; 3],
    /// The pairs of vectors of a packed group that hold the chunk's words, in the order of their use.
    pub(crate) word_pairs: Vec<u16>,
}

impl Chunk {
    /// Returns the size of the chunk's totals.
    pub(crate) fn count_bytes(&self) -> usize {
        Width::ALL.iter().zip(&self.leaves).map(|(width, leaves)| leaves.len() * width.get_total_bytes()).sum()
    }
}

/// Expands one chunk for each group of keys.
pub(crate) struct EvaluateChunk<'a> {
    pub(crate) format: &'a GroupFormat<'a>,
    /// The results of [`PackKeys`].
    pub(crate) groups: &'a [Block],
    pub(crate) chunk: &'a Chunk,
    /// The chunk that this thread probably expands next.
    pub(crate) next_chunk: &'a Chunk,
    /// A reusable buffer.
    pub(crate) states: &'a mut MappedBlocks,
    /// The chunk's totals, unless only the check is computed.
    pub(crate) totals: Option<(Sign, &'a mut [u8])>,
    /// The weight of each position, if the check is computed. Then the chunk must be dense.
    pub(crate) weights: Option<&'a [u64]>,
    /// For each key, the unreduced sums of the low and the high halves of the leaves times their weights.
    pub(crate) leaf_sums: &'a mut [[Block; 2]],
}

impl Kernel for EvaluateChunk<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self { format, chunk, mut totals, .. } = self;
        let states: &mut [V] = bytemuck::cast_slice_mut(self.states.reserve(2 * WINDOW_VECTORS * V::WIDTH));
        let (mut parents, mut children) = states.split_at_mut(WINDOW_VECTORS);
        complement_if_subtracting(&mut totals);
        let group_count = self.leaf_sums.len().div_ceil(V::WIDTH);
        let get_group =
            |index: usize| bytemuck::cast_slice::<_, V>(&self.groups[index * format.count_group_blocks()..]);
        for (index, leaf_sums) in self.leaf_sums.chunks_mut(V::WIDTH).enumerate() {
            let group = get_group(index);
            for (level, entries) in chunk.levels.iter().enumerate() {
                let states = if level == 0 { format.get_top_states(group) } else { &*parents };
                let source = format.create_node_source(group, level, states);
                match (format.get_arity(level), self.weights) {
                    (arity, _) if !chunk.is_dense => expand_paths(&source, arity, entries, children),
                    (Arity::Two, _) => expand_level::<V, 4, 2>(&source, [0, 1], entries, children),
                    (Arity::Four, Some(weights)) if level + 1 == chunk.levels.len() => {
                        expand_and_sum_leaves(&source, entries, children, &weights[chunk.first_leaf..], leaf_sums);
                    }
                    (Arity::Four, _) => expand_level::<V, 2, 4>(&source, [0, 1, 2, 3], entries, children),
                }
                std::mem::swap(&mut parents, &mut children);
            }
            if let Some((_, totals)) = &mut totals {
                let prefetcher = match index + 1 < group_count {
                    true => Prefetcher::new(get_group(index + 1), chunk),
                    false => Prefetcher::new(get_group(0), self.next_chunk),
                };
                let source = format.create_leaf_source(group, parents);
                leaves::add_leaves(&source, chunk, bytemuck::cast_slice_mut(totals), prefetcher);
            }
        }
        complement_if_subtracting(&mut totals);
    }
}

/// `total - share = !(!total + share)` at every width.
#[inline(always)]
fn complement_if_subtracting(totals: &mut Option<(Sign, &mut [u8])>) {
    if let Some((Sign::Minus, totals)) = totals {
        for byte in totals.iter_mut() {
            *byte = !*byte;
        }
    }
}

/// Writes the children of `entries` to the start of `children`. `blocks` counts up to the arity.
#[inline(always)]
fn expand_level<V: Vector, const NODES: usize, const ARITY: usize>(
    source: &Source<V>,
    blocks: [usize; ARITY],
    entries: &[Entry],
    children: &mut [V],
) {
    for (entries, children) in entries.as_chunks::<NODES>().0.iter().zip(children.as_chunks_mut().0) {
        *children = source.expand_entries(entries, blocks).0;
    }
}

/// Writes the child that each of `entries` selects to the start of `children`.
#[inline(always)]
fn expand_paths<V: Vector>(source: &Source<V>, arity: Arity, entries: &[Entry], children: &mut [V]) {
    for (entries, children) in entries.as_chunks().0.iter().zip(children.as_chunks_mut().0) {
        *children = source.expand_selected_children(entries, arity);
    }
}

/// Expands the last level, and adds the products of its leaves with `weights` to each key's `leaf_sums`.
#[inline(always)]
fn expand_and_sum_leaves<V: Vector>(
    source: &Source<V>,
    entries: &[Entry],
    leaves: &mut [V],
    weights: &[u64],
    leaf_sums: &mut [[Block; 2]],
) {
    let weights = weights[..4 * entries.len()].as_chunks::<GROUP_VECTORS>().0;
    let mut sums = [V::zeroed(); 2];
    for ((entries, leaves), weights) in entries.as_chunks::<2>().0.iter().zip(leaves.as_chunks_mut().0).zip(weights) {
        let (states, _) = source.expand_entries(entries, [0, 1, 2, 3]);
        *leaves = states;
        V::prefetch(weights.as_ptr().wrapping_add(MAX_CHUNK_LEAVES));
        for index in 0..GROUP_VECTORS {
            let [low, high] = states[index].multiply_halves(V::splat_half(weights[index]));
            sums = [sums[0].xor(low), sums[1].xor(high)];
        }
    }
    let [low_sums, high_sums] = [sums[0].to_blocks(), sums[1].to_blocks()];
    for (key, [low, high]) in leaf_sums.iter_mut().enumerate() {
        (*low, *high) = (*low ^ low_sums[key], *high ^ high_sums[key]);
    }
}
