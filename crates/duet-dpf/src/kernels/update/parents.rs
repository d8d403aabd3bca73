//! The tree above its bottom level, for a batch of keys, in an order that keeps the correction words in the cache.

use std::ops::Range;

use crate::UpdateKey;
use crate::blocks::BLOCKS_PER_LINE;
use crate::kernels::tree::{Frontier, TreeExpander, prefetch_words};
use crate::kernels::vector::Vector;
use crate::prg::Block;
use crate::slots::Candidates;

/// Leaves below a node of the last level but one.
pub(super) const ROWS_PER_PARENT: usize = 4;
/// Tree levels that are expanded for each span of rows, the bottom level included. The levels above have few nodes
/// there, but would still miss the cache on every word, so they are expanded once for the whole chunk.
const SPAN_LEVELS: usize = 2;
/// Cache lines that are prefetched for each vector of leaves. A span needs 2.2 for each 512-bit vector.
const PREFETCH_LINES: usize = 4;

/// Each key's states of one chunk, at the level from which each span is expanded.
#[derive(Default)]
pub(super) struct Frontiers {
    expander: TreeExpander,
    level: usize,
    rows_per_node: usize,
    nodes: Range<usize>,
    /// The states of `nodes`, key after key.
    states: Vec<Block>,
}

impl Frontiers {
    /// Expands the trees of `keys`, which is not empty, for the chunk `rows`.
    #[inline(always)]
    pub(super) fn expand_chunk<V: Vector>(
        &mut self,
        candidates: &[Candidates],
        keys: &[UpdateKey],
        rows: Range<usize>,
    ) {
        let bottom_level = keys[0].tree.levels.len();
        self.level = bottom_level.saturating_sub(SPAN_LEVELS);
        self.rows_per_node = ROWS_PER_PARENT << (bottom_level - 1 - self.level);
        self.nodes = rows.start / self.rows_per_node..rows.end.div_ceil(self.rows_per_node);
        self.states.clear();
        for (index, key) in keys.iter().enumerate() {
            if let Some(next_key) = keys.get(index + 1) {
                prefetch_words::<V>(candidates, &next_key.tree, self.level, self.nodes.clone());
            }
            let nodes = self.expander.expand_range::<V>(candidates, (&key.tree).into(), self.level, self.nodes.clone());
            self.states.extend_from_slice(&nodes.states[..self.nodes.len()]);
        }
    }

    /// Writes the states of the parents of `rows` to the start of `parents`, for key `key_index` of `keys`.
    #[inline(always)]
    pub(super) fn expand_parents<V: Vector>(
        &mut self,
        candidates: &[Candidates],
        keys: &[UpdateKey],
        key_index: usize,
        rows: Range<usize>,
        parents: &mut [Block],
    ) {
        let (tree, states) = (&keys[key_index].tree, &self.states[key_index * self.nodes.len()..]);
        let frontier = Frontier { tree, level: self.level, first_node: self.nodes.start, states };
        let range = rows.start / ROWS_PER_PARENT..rows.end.div_ceil(ROWS_PER_PARENT);
        let nodes = self.expander.expand_range::<V>(candidates, frontier, tree.levels.len() - 1, range.clone());
        parents[..range.len()].copy_from_slice(&nodes.states[..range.len()]);
    }

    /// Returns a prefetcher for the states and words that the keys `key_indices` need for the leaves `rows`.
    #[inline(always)]
    pub(super) fn plan_prefetch<'a>(
        &'a self,
        keys: &'a [UpdateKey],
        key_indices: Range<usize>,
        rows: Range<usize>,
    ) -> Prefetcher<'a> {
        let mut later_regions = Vec::with_capacity(key_indices.len() * (SPAN_LEVELS + 1));
        for key_index in key_indices.rev() {
            later_regions.extend(keys[key_index].tree.levels[self.level..].iter().map(|words| &*words.blocks));
            let first_state = key_index * self.nodes.len() + rows.start / self.rows_per_node - self.nodes.start;
            later_regions.push(&self.states[first_state..][..rows.len() / self.rows_per_node]);
        }
        Prefetcher { current_region: [].iter(), later_regions }
    }
}

/// Prefetches a list of regions, a few cache lines at a time.
pub(super) struct Prefetcher<'a> {
    current_region: std::slice::Iter<'a, [Block; PREFETCH_LINES * BLOCKS_PER_LINE]>,
    later_regions: Vec<&'a [Block]>,
}

impl Prefetcher<'_> {
    #[inline(always)]
    pub(super) fn prefetch_lines<V: Vector>(&mut self) {
        if let Some(lines) = self.current_region.next() {
            for line in 0..PREFETCH_LINES {
                V::prefetch(&lines[line * BLOCKS_PER_LINE]);
            }
        } else if let Some(region) = self.later_regions.pop() {
            self.current_region = region.as_chunks().0.iter();
        }
    }
}
