//! Update evaluation and the sum of the sparsity check.

mod leaves;
mod totals;

pub(crate) use self::totals::{Location, ReadTotals};
use super::tree::{Entry, GROUP_VECTORS, GroupFormat, Prefetcher, Source, States, Subtree};
use super::{Kernel, MAX_SUBTREE_LEAVES, Vector};
use crate::huge_pages::MappedBlocks;
use crate::prg::Block;
use crate::{Sign, Width};

/// Leaves of one width whose totals are interleaved, so that their checksums fill whole vectors.
pub(crate) const TILE_LEAVES: usize = GROUP_VECTORS;

/// The selected leaves in a range of positions, and their ancestors. Every list is padded to whole groups of vectors.
pub(crate) struct Chunk {
    pub(crate) first_leaf: usize,
    pub(crate) subtree: Subtree,
    /// The leaves of each of [`Width::ALL`].
    pub(crate) leaves: [Vec<Entry>; 3],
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
    /// The results of [`PackKeys`](super::PackKeys).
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
        let Self { format, groups, chunk: chunk @ Chunk { subtree, .. }, mut totals, .. } = self;
        let mut states = States::<V>::new(self.states);
        complement_if_subtracting(&mut totals);
        let (group_count, leaf_level) = (self.leaf_sums.len().div_ceil(V::WIDTH), subtree.levels.len());
        for (index, leaf_sums) in self.leaf_sums.chunks_mut(V::WIDTH).enumerate() {
            let (group, level) = (format.get_group(groups, index), leaf_level - usize::from(self.weights.is_some()));
            let (mut source, children) = states.expand_levels(format, group, subtree, level);
            if let Some(weights) = self.weights {
                expand_and_sum_leaves(
                    &source,
                    &subtree.levels[level],
                    children,
                    &weights[chunk.first_leaf..],
                    leaf_sums,
                );
                source = format.create_source(group, leaf_level, children);
            }
            if let Some((_, totals)) = &mut totals {
                let prefetcher = match index + 1 < group_count {
                    true => Prefetcher::new(format.get_group(groups, index + 1), subtree),
                    false => Prefetcher::new(format.get_group(groups, 0), &self.next_chunk.subtree),
                };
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
        V::prefetch(weights.as_ptr().wrapping_add(MAX_SUBTREE_LEAVES));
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
