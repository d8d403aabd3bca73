//! Breadth-first expansion of a range of a tree. A vector holds consecutive children, so siblings share one load
//! of their correction word.

use std::ops::Range;

use super::vector::{MAX_WIDTH, Vector, unroll};
use crate::blocks::{AlignedBlocks, BLOCKS_PER_LINE};
use crate::prg::{Block, ROUND_COUNT, RoundKeys, get_counter};
use crate::slots::{Candidates, SLOT_COUNT, TABLE_COUNT};
use crate::tree::Tree;

/// Vectors that are encrypted together: the latency of an AES round times the number of AES units.
pub(super) const GROUP_VECTORS: usize = 8;
/// Levels are expanded in whole groups, so buffers extend this far beyond their last node.
pub(crate) const MAX_GROUP_NODES: usize = GROUP_VECTORS * MAX_WIDTH;

/// Consecutive nodes of one level. Both slices extend [`MAX_GROUP_NODES`] beyond `count`.
#[derive(Clone, Copy)]
pub(super) struct Nodes<'a> {
    pub(super) states: &'a [Block],
    candidates: &'a [Candidates],
    count: usize,
}

/// Consumes the children that [`expand_nodes`] computes. The last group may include arbitrary padding.
pub(super) trait Sink<V> {
    /// `first_child` counts from the first child of the expanded nodes.
    fn accept_group(&mut self, first_child: usize, children: [V; GROUP_VECTORS]);
}

impl<V: Vector> Sink<V> for [Block] {
    #[inline(always)]
    fn accept_group(&mut self, first_child: usize, children: [V; GROUP_VECTORS]) {
        let destination = &mut self[first_child..][..GROUP_VECTORS * V::WIDTH];
        for index in 0..GROUP_VECTORS {
            children[index].store(&mut destination[index * V::WIDTH..]);
        }
    }
}

/// States of consecutive nodes of one level, from which an expansion starts.
#[derive(Clone, Copy)]
pub(super) struct Frontier<'a> {
    pub(super) tree: &'a Tree,
    pub(super) level: usize,
    pub(super) first_node: usize,
    pub(super) states: &'a [Block],
}

impl<'a> From<&'a Tree> for Frontier<'a> {
    fn from(tree: &'a Tree) -> Self {
        Self { tree, level: 0, first_node: 0, states: &tree.top_states }
    }
}

/// Expands the binary levels of trees, with reusable buffers.
#[derive(Default)]
pub(crate) struct TreeExpander {
    buffers: [AlignedBlocks; 2],
}

impl TreeExpander {
    /// Returns the nodes `range` of level `level`, which descend from `start` by way of binary levels.
    #[inline(always)]
    pub(super) fn expand_range<'a, V: Vector>(
        &'a mut self,
        candidates: &'a [Candidates],
        start: Frontier,
        level: usize,
        range: Range<usize>,
    ) -> Nodes<'a> {
        let get_ancestors = |height: usize| range.start >> height..range.end.div_ceil(1 << height);
        let [mut current, mut next] =
            self.buffers.each_mut().map(|buffer| buffer.reserve(range.len() + 2 * MAX_GROUP_NODES));
        let mut ancestors = get_ancestors(level - start.level);
        current[..ancestors.len()]
            .copy_from_slice(&start.states[ancestors.start - start.first_node..][..ancestors.len()]);
        let mut offset = 0;
        for parent_level in start.level..level {
            let parents = Nodes::new(&current[offset..], candidates, ancestors);
            expand_nodes::<V, 2, [Block]>(
                parents,
                &start.tree.node_keys,
                &start.tree.levels[parent_level].blocks,
                next,
            );
            std::mem::swap(&mut current, &mut next);
            ancestors = get_ancestors(level - parent_level - 1);
            offset = ancestors.start % 2;
        }
        Nodes::new(&current[offset..], candidates, ancestors)
    }

    /// Passes the leaves `rows` of an update key's tree to `sink`. `rows` starts at a multiple of 4.
    #[inline(always)]
    pub(super) fn expand_update_leaves<V: Vector>(
        &mut self,
        candidates: &[Candidates],
        start: Frontier,
        rows: Range<usize>,
        sink: &mut impl Sink<V>,
    ) {
        let level = start.tree.levels.len() - 1;
        let parents = self.expand_range::<V>(candidates, start, level, rows.start / 4..rows.end.div_ceil(4));
        expand_nodes::<V, 4, _>(parents, &start.tree.node_keys, &start.tree.levels[level].blocks, sink);
    }
}

/// Prefetches the words that an expansion from the top of `tree` to the nodes `range` of level `level` reads.
#[inline(always)]
pub(super) fn prefetch_words<V: Vector>(candidates: &[Candidates], tree: &Tree, level: usize, range: Range<usize>) {
    for (height, words) in (1..).zip(tree.levels[..level].iter().rev()) {
        let parents = &candidates[range.start >> height..range.end.div_ceil(1 << height)];
        if parents.len() * TABLE_COUNT < words.blocks.len() / BLOCKS_PER_LINE {
            for parent in parents {
                for table in 0..TABLE_COUNT {
                    V::prefetch(words.blocks.as_ptr().wrapping_add(2 * parent.get_slot(table)));
                }
            }
        } else {
            for line in words.blocks.chunks(BLOCKS_PER_LINE) {
                V::prefetch(line.as_ptr());
            }
        }
    }
}

impl<'a> Nodes<'a> {
    #[inline(always)]
    fn new(states: &'a [Block], all_candidates: &'a [Candidates], range: Range<usize>) -> Self {
        Self { states, candidates: &all_candidates[range.start..], count: range.len() }
    }
}

/// Computes the `ARITY` children of each parent: `AES(state ^ counter) ^ state`, XOR the selected `words`.
#[inline(always)]
pub(super) fn expand_nodes<V: Vector, const ARITY: usize, S: Sink<V> + ?Sized>(
    parents: Nodes,
    keys: &RoundKeys,
    words: &[Block],
    sink: &mut S,
) {
    let keys = V::splat_keys(keys);
    let group_parents = GROUP_VECTORS * V::WIDTH / ARITY;
    for first in (0..parents.count).step_by(group_parents) {
        let children = expand_group::<V, ARITY>(&parents.states[first..], &parents.candidates[first..], &keys, words);
        sink.accept_group(first * ARITY, children);
    }
}

/// Computes the children of the first parents in `states`, as many as fill a group.
#[inline(always)]
pub(super) fn expand_group<V: Vector, const ARITY: usize>(
    states: &[Block],
    candidates: &[Candidates],
    keys: &RoundKeys<V>,
    words: &[Block],
) -> [V; GROUP_VECTORS] {
    let words = &words.as_chunks::<ARITY>().0[..SLOT_COUNT];
    let parent_count = GROUP_VECTORS * V::WIDTH / ARITY;
    let (states, candidates) = (&states[..parent_count], &candidates[..parent_count]);
    let mut children = [V::zeroed(); GROUP_VECTORS];
    unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
        let counters = V::load(&const { list_counters(ARITY) }[index * V::WIDTH % ARITY..]);
        children[index] = load_parents::<V, ARITY>(states, index).xor(counters).start_aes(keys[0]);
    });
    // The corrections of one vector follow each round, so that they run beside the AES units.
    let mut offsets = [V::zeroed(); GROUP_VECTORS];
    unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
        for child in &mut children {
            *child = child.apply_round(keys, index + 1);
        }
        let mut offset = load_parents::<V, ARITY>(states, index);
        let controls = offset.extend_signs().pin();
        for table in 0..TABLE_COUNT {
            let corrections = load_corrections::<V, ARITY>(words, candidates, table, index);
            offset = offset.xor(corrections.and(controls.broadcast_lane(table)));
        }
        offsets[index] = offset.xor(keys[ROUND_COUNT]).pin();
    });
    for child in &mut children {
        *child = child.apply_round(keys, ROUND_COUNT - 1);
    }
    for index in 0..GROUP_VECTORS {
        children[index] = children[index].apply_last_aes_round(keys[ROUND_COUNT - 1], offsets[index]);
    }
    children
}

/// Returns the counters of the first children of a level.
const fn list_counters(arity: usize) -> [Block; MAX_WIDTH] {
    [get_counter(0), get_counter(1 % arity), get_counter(2 % arity), get_counter(3 % arity)]
}

/// Returns the parent's state for each child in vector `index` of a group.
#[inline(always)]
fn load_parents<V: Vector, const ARITY: usize>(states: &[Block], index: usize) -> V {
    let states = &states[index * V::WIDTH / ARITY..];
    match ARITY {
        _ if ARITY >= V::WIDTH => V::splat(states[0]),
        1 => V::load(states),
        _ => V::gather::<1>([states, states, &states[1..], &states[1..]]),
    }
}

/// Returns the correction from `table` for each child in vector `index` of a group.
#[inline(always)]
fn load_corrections<V: Vector, const ARITY: usize>(
    words: &[[Block; ARITY]],
    candidates: &[Candidates],
    table: usize,
    index: usize,
) -> V {
    let first_child = index * V::WIDTH;
    let mut sources: [&[Block]; MAX_WIDTH] = [&[]; MAX_WIDTH];
    for parent in 0..V::WIDTH.div_ceil(ARITY) {
        let slot = candidates[first_child / ARITY + parent].get_slot(table);
        // SAFETY: a slot is below `SLOT_COUNT`, to which `expand_group` has sliced `words`.
        sources[parent] = &unsafe { words.get_unchecked(slot) }[first_child % ARITY..];
    }
    V::gather::<ARITY>(sources)
}
