//! Expands each key's leaves to rows and sums them. A vector holds the same block of consecutive rows.

use super::parents::{Prefetcher, ROWS_PER_PARENT};
use super::prefix::Prefix;
use super::{UpdateScratch, WORD_KEYS};
use crate::blocks::BLOCKS_PER_LINE;
use crate::kernels::tree::{GROUP_VECTORS, MAX_GROUP_NODES, expand_group};
use crate::kernels::vector::{MAX_WIDTH, Vector};
use crate::prg::{Block, ROW_BLOCKS};
use crate::slots::Candidates;
use crate::{LANE_COUNT, Row, UpdateKey};

/// Rows whose sums, 272 KiB, stay in the L2 cache while all keys pass by. Fewer would reload the words more often.
const SPAN_ROWS: usize = 1024;
/// Keys whose words are in the L2 cache at once: 132 KiB, and as much for the next group.
const GROUP_KEYS: usize = 4;
const _: () = assert!(WORD_KEYS.is_multiple_of(GROUP_KEYS));
/// Blocks between two keys' parents. An odd number of cache lines spreads them over the cache sets.
const PARENT_STRIDE: usize = SPAN_ROWS / ROWS_PER_PARENT + BLOCKS_PER_LINE;
/// Vectors of rows whose sums stay in the L1 cache while the keys of a group take turns.
const STRIP_VECTORS: usize = GROUP_VECTORS;

/// Adds the expanded leaves to `accumulator`, and records their control bits in `scratch.controls`.
#[inline(always)]
pub(super) fn add_leaves<V: Vector>(
    candidates: &[Candidates],
    keys: &[UpdateKey],
    first_row: usize,
    accumulator: &mut [Row],
    scratch: &mut UpdateScratch,
) {
    let UpdateScratch { frontiers, blocks, controls, .. } = scratch;
    for controls in controls.iter_mut() {
        controls.reserve(accumulator.len() + MAX_GROUP_NODES).fill(0);
    }
    let end_row = first_row + accumulator.len();
    frontiers.expand_chunk::<V>(candidates, keys, first_row..end_row);
    let blocks = blocks.reserve(GROUP_KEYS * PARENT_STRIDE + SPAN_ROWS * ROW_BLOCKS);
    let (parents, sums) = blocks.split_at_mut(GROUP_KEYS * PARENT_STRIDE);
    // Each span leaves the sums zeroed for the next.
    sums.fill(0);
    let sums = bytemuck::cast_slice_mut::<_, [V; ROW_BLOCKS]>(sums).as_chunks_mut().0;
    let get_group = |first_key: usize| first_key..keys.len().min(first_key + GROUP_KEYS);
    for (span_start, accumulator) in (first_row..).step_by(SPAN_ROWS).zip(accumulator.chunks_mut(SPAN_ROWS)) {
        let rows = span_start..span_start + accumulator.len();
        for key_indices in (0..keys.len()).step_by(GROUP_KEYS).map(get_group) {
            for (key_index, parents) in key_indices.clone().zip(parents.chunks_exact_mut(PARENT_STRIDE)) {
                frontiers.expand_parents::<V>(candidates, keys, key_index, rows.clone(), parents);
            }
            let is_last = key_indices.end == keys.len();
            let prefetcher = match is_last {
                false => frontiers.plan_prefetch(keys, get_group(key_indices.end), rows.clone()),
                true => frontiers.plan_prefetch(keys, get_group(0), rows.end..end_row.min(rows.end + SPAN_ROWS)),
            };
            let group = Group {
                keys: &keys[key_indices.clone()],
                parents,
                candidates: &candidates[rows.start / ROWS_PER_PARENT..],
                controls: &mut controls[key_indices.start / WORD_KEYS][rows.start - first_row..],
                first_bit: key_indices.start % WORD_KEYS,
                prefetcher,
            };
            group.add_span::<V>(
                &mut sums[..rows.len().div_ceil(STRIP_VECTORS * V::WIDTH)],
                is_last.then_some(&mut *accumulator),
            );
        }
    }
}

/// A group of keys over one span of rows. Every slice starts at the span.
struct Group<'a> {
    keys: &'a [UpdateKey],
    /// The states of the leaves' parents, [`PARENT_STRIDE`] for each key.
    parents: &'a [Block],
    /// The slots of the parents.
    candidates: &'a [Candidates],
    /// Receives the control bits of the keys, from bit `first_bit` of each lane.
    controls: &'a mut [Block],
    first_bit: usize,
    /// Fetches the next group's inputs behind the AES work.
    prefetcher: Prefetcher<'a>,
}

impl Group<'_> {
    /// Adds the expanded leaves to `sums`, and then moves those to `accumulator` if there is one.
    #[inline(always)]
    fn add_span<V: Vector>(mut self, sums: &mut [[[V; ROW_BLOCKS]; STRIP_VECTORS]], accumulator: Option<&mut [Row]>) {
        let strip_rows = STRIP_VECTORS * V::WIDTH;
        let mut strips = accumulator.unwrap_or_default().chunks_mut(strip_rows);
        let mut prefixes = [Prefix::new_zeroed(); STRIP_VECTORS];
        for (offset, sums) in (0..).step_by(strip_rows).zip(sums) {
            let rows = strips.next().unwrap_or_default();
            let mut unfetched_rows = rows.iter();
            for (index, UpdateKey { tree, .. }) in self.keys.iter().enumerate() {
                let states = expand_group::<V, ROWS_PER_PARENT>(
                    &self.parents[index * PARENT_STRIDE + offset / ROWS_PER_PARENT..],
                    &self.candidates[offset / ROWS_PER_PARENT..],
                    &V::splat_keys(&tree.node_keys),
                    &tree.levels[tree.levels.len() - 1].blocks,
                );
                let (round_keys, key_bit) =
                    (V::splat_keys(&tree.leaf_keys), V::splat_lane(1 << (self.first_bit + index)));
                let controls = &mut self.controls[offset..][..strip_rows];
                // The first rounds are one long dependency chain, so those of several vectors run together.
                for vector in 0..STRIP_VECTORS {
                    prefixes[vector] = Prefix::compute(states[vector], &round_keys);
                }
                for vector in 0..STRIP_VECTORS {
                    let controls = &mut controls[vector * V::WIDTH..];
                    V::load(controls).xor(states[vector].extend_signs().pin().and(key_bit)).store(controls);
                    self.prefetcher.prefetch_lines::<V>();
                    if let Some(row) = unfetched_rows.next() {
                        V::prefetch_row(row.as_ptr().wrapping_add(strip_rows * LANE_COUNT));
                    }
                    prefixes[vector].add_blocks(&mut sums[vector], states[vector], &round_keys);
                }
            }
            for (rows, sums) in rows.chunks_mut(V::WIDTH).zip(sums) {
                move_to_rows(rows, sums);
            }
        }
    }
}

/// Transposes `sums`, adds them to `rows` and clears them. Only the end of a range has fewer rows than a vector.
#[inline(always)]
fn move_to_rows<V: Vector>(rows: &mut [Row], sums: &mut [V; ROW_BLOCKS]) {
    for first_block in (0..ROW_BLOCKS - 1).step_by(V::WIDTH) {
        let mut square = [V::zeroed(); MAX_WIDTH];
        square[..V::WIDTH].copy_from_slice(&sums[first_block..][..V::WIDTH]);
        let square = V::transpose_blocks(square);
        for index in 0..V::WIDTH {
            if let Some(row) = rows.get_mut(index) {
                square[index].add_to(&mut row[4 * first_block..]);
            }
        }
    }
    for (row, block) in rows.iter_mut().zip(sums[ROW_BLOCKS - 1].to_blocks()) {
        V::add_block_to(block, &mut row[LANE_COUNT - 4..]);
    }
    *sums = [V::zeroed(); ROW_BLOCKS];
}
