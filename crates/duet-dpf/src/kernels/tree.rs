//! Breadth-first expansion of a range of one fetch key's tree. A vector holds consecutive children, so siblings share
//! one load of their correction word.

use std::ops::Range;

use super::vector::{MAX_WIDTH, Vector, unroll};
use crate::blocks::AlignedBlocks;
use crate::prg::{Block, ROUND_COUNT, RoundKeys, get_counter};
use crate::slots::{Candidates, SLOT_COUNT, TABLE_COUNT};
use crate::tree::Tree;

/// Vectors that are encrypted together: the latency of an AES round times the number of AES units.
const GROUP_VECTORS: usize = 8;
/// Levels are expanded in whole groups, so buffers extend this far beyond their last node.
pub(crate) const MAX_GROUP_NODES: usize = GROUP_VECTORS * MAX_WIDTH;

/// Consecutive nodes of one level. Both slices extend [`MAX_GROUP_NODES`] beyond `count`.
#[derive(Clone, Copy)]
pub(super) struct Nodes<'a> {
    pub(super) states: &'a [Block],
    candidates: &'a [Candidates],
    count: usize,
}

/// Expands trees, with reusable buffers.
#[derive(Default)]
pub(crate) struct TreeExpander {
    buffers: [AlignedBlocks; 2],
}

impl TreeExpander {
    /// Returns the leaves `range` of `tree`, whose levels are all binary. `candidates` has those of each level.
    #[inline(always)]
    pub(super) fn expand_range<'a, V: Vector>(
        &'a mut self,
        candidates: &'a [Vec<Candidates>],
        tree: &Tree,
        range: Range<usize>,
    ) -> Nodes<'a> {
        let level = tree.levels.len();
        let get_ancestors = |height: usize| range.start >> height..range.end.div_ceil(1 << height);
        let [mut current, mut next] =
            self.buffers.each_mut().map(|buffer| buffer.reserve(range.len() + 2 * MAX_GROUP_NODES));
        let mut ancestors = get_ancestors(level);
        current[..ancestors.len()].copy_from_slice(&tree.top_states[ancestors.clone()]);
        let mut offset = 0;
        for parent_level in 0..level {
            let parents = Nodes::new(&current[offset..], &candidates[parent_level], ancestors);
            expand_nodes::<V, 2>(parents, &tree.node_keys, &tree.levels[parent_level].blocks, next);
            std::mem::swap(&mut current, &mut next);
            ancestors = get_ancestors(level - parent_level - 1);
            offset = ancestors.start % 2;
        }
        Nodes::new(&current[offset..], &candidates[level], ancestors)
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
pub(super) fn expand_nodes<V: Vector, const ARITY: usize>(
    parents: Nodes,
    keys: &RoundKeys,
    words: &[Block],
    output: &mut [Block],
) {
    let keys = V::splat_keys(keys);
    let group_parents = GROUP_VECTORS * V::WIDTH / ARITY;
    for first in (0..parents.count).step_by(group_parents) {
        let children = expand_group::<V, ARITY>(&parents.states[first..], &parents.candidates[first..], &keys, words);
        let destination = &mut output[first * ARITY..][..GROUP_VECTORS * V::WIDTH];
        for index in 0..GROUP_VECTORS {
            children[index].store(&mut destination[index * V::WIDTH..]);
        }
    }
}

/// Computes the children of the first parents in `states`, as many as fill a group.
#[inline(always)]
fn expand_group<V: Vector, const ARITY: usize>(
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
