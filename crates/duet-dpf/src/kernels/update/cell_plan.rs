//! The order in which the leaves of a chunk enter their cells under one challenge.

use std::ops::Range;

use super::checked_leaves::CheckedLeaf;
use super::{Chunk, Location, TILE_LEAVES};
use crate::Width;
use crate::kernels::tree::Entry;
use crate::prg::BLOCK_BYTES;
use crate::range::{CELL_BUCKETS, CELL_TABLES, CellSigns, RangeChallenge};

/// A leaf with the addresses that it updates.
#[derive(Clone, Copy)]
pub(super) struct PlannedLeaf {
    pub(super) entry: Entry,
    pub(super) buckets: [u8; CELL_TABLES],
    pub(super) width: Width,
    /// The first block of its lanes 0 to 63 in the totals of the chunk.
    pub(super) total_block: u16,
}

/// The leaves of a chunk in one run of positions.
pub(crate) struct RunPlan {
    /// Sorted by their buckets in the first table, and then by their widths.
    pub(super) leaves: Vec<PlannedLeaf>,
    pub(super) signs: Box<CellSigns>,
}

/// Returns the plan of each run of `chunk`, all of whose leaves are `checked_leaves`. Is empty unless `challenge` has cells.
pub(crate) fn plan_runs(challenge: &RangeChallenge, chunk: &Chunk, checked_leaves: &[CheckedLeaf]) -> Vec<RunPlan> {
    let Some(run_length) = challenge.get_run_length() else { return Vec::new() };
    let (mut leaves, mut tile_offset) = (Vec::with_capacity(chunk.leaf_count), 0);
    for (width, entries) in Width::ALL.into_iter().zip(&chunk.leaves) {
        let first_block = Location::new(tile_offset, 0).locate_fields(width)[2].start / BLOCK_BYTES;
        let [tile_blocks, leaf_blocks] =
            [TILE_LEAVES * width.get_total_bytes(), width.get_field_bytes()[2]].map(|bytes| bytes / BLOCK_BYTES);
        leaves.extend(entries[..count_leaves(entries)].iter().enumerate().map(|(index, &entry)| {
            let secret = &checked_leaves[entry.read_state_index()].secret;
            let total_block = first_block + index / TILE_LEAVES * tile_blocks + index % TILE_LEAVES * leaf_blocks;
            let total_block = u16::try_from(total_block).expect("the totals of a chunk are below 1 MiB");
            PlannedLeaf {
                entry,
                buckets: std::array::from_fn(|table| secret.get_scalar_bucket(table) as u8),
                width,
                total_block,
            }
        }));
        tile_offset += entries.len() * width.get_total_bytes();
    }
    let runs = chunk.first_leaf / run_length..(chunk.first_leaf + chunk.leaf_count).div_ceil(run_length);
    sort_leaves(challenge, &leaves, runs, |leaf| {
        (chunk.first_leaf + leaf.entry.read_state_index()) >> run_length.ilog2()
    })
}

/// A stable counting sort. `find_run` returns one of `runs`.
fn sort_leaves(
    challenge: &RangeChallenge,
    leaves: &[PlannedLeaf],
    runs: Range<usize>,
    find_run: impl Fn(&PlannedLeaf) -> usize,
) -> Vec<RunPlan> {
    let mut indices = vec![[0; CELL_BUCKETS]; runs.len()];
    for leaf in leaves {
        indices[find_run(leaf) - runs.start][usize::from(leaf.buckets[0])] += 1;
    }
    let create_plan = |(run, indices): (usize, &mut [usize; CELL_BUCKETS])| {
        let leaf_count = indices.iter_mut().fold(0, |start, index| start + std::mem::replace(index, start));
        RunPlan { leaves: vec![leaves[0]; leaf_count], signs: challenge.derive_cell_signs(run) }
    };
    let mut plans = Vec::from_iter(runs.clone().zip(&mut indices).map(create_plan));
    for leaf in leaves {
        let run = find_run(leaf) - runs.start;
        let index = &mut indices[run][usize::from(leaf.buckets[0])];
        plans[run].leaves[*index] = *leaf;
        *index += 1;
    }
    plans
}

/// Returns the length of `entries` without the padding, which repeats the last leaf.
#[inline(always)]
pub(super) fn count_leaves(entries: &[Entry]) -> usize {
    let mut count = entries.len();
    while count > 1 && entries[count - 1].read_state_index() == entries[count - 2].read_state_index() {
        count -= 1;
    }
    count
}
