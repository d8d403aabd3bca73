//! Adds the payloads that the control bits select, by the method of Four Russians with its tables in registers.
//!
//! For one slot and one lane, a vector holds the sums of all subsets of a few keys' payloads. One lane permutation,
//! indexed by those keys' control bits, then selects their sum for a whole vector of rows. A permutation takes
//! constant time and no address depends on its indices.

use super::{UpdateScratch, WORD_KEYS};
use crate::blocks::{CACHE_LINE_BYTES, PLANE_BLOCKS};
use crate::kernels::vector::{MAX_WIDTH, Vector, unroll};
use crate::prg::{Block, ROW_BLOCKS};
use crate::slots::{Candidates, SLOT_COUNT, TABLE_SIZE};
use crate::{LANE_COUNT, Row, UPDATE_BATCH_SIZE, UpdateKey};

/// A lookup covers at least two keys.
const MAX_LOOKUP_COUNT: usize = UPDATE_BATCH_SIZE / 2;
/// Covers the latency of main memory for the accumulator and the sorted rows.
const PREFETCH_DISTANCE_ROWS: usize = 48;
/// A slot's lookups outlast the latency of main memory, so the next cache line of each key is early enough.
const PREFETCH_DISTANCE_LINES: usize = 1;
/// Stands in for the keys that the last lookup lacks.
static ZERO_PLANE: [Block; SLOT_COUNT * PLANE_BLOCKS] = [0; SLOT_COUNT * PLANE_BLOCKS];

/// Adds the payloads to `accumulator`, given `scratch.controls`. `candidates` starts at its first row.
#[inline(always)]
pub(super) fn add_payloads<V: Vector>(
    candidates: &[Candidates],
    keys: &[UpdateKey],
    accumulator: &mut [Row],
    scratch: &mut UpdateScratch,
) {
    let [low_words, high_words]: [&[[u32; 4]]; 2] =
        scratch.controls.each_ref().map(|words| bytemuck::cast_slice(words));
    for (table, sorted) in scratch.sorted_rows.iter_mut().enumerate() {
        let entries = low_words
            .iter()
            .zip(high_words)
            .enumerate()
            .map(|(offset, (low, high))| (offset as u16, [low[table], high[table]]));
        sorted.sort_entries::<V>(&candidates[..accumulator.len()], table, entries, V::LANE_COUNT, 0);
    }
    // Each plane leaves the buffer zeroed for the next.
    scratch.blocks.reserve(accumulator.len() * PLANE_BLOCKS).fill(0);
    for plane in 0..ROW_BLOCKS / PLANE_BLOCKS {
        add_plane::<V, PLANE_BLOCKS>(keys, plane, accumulator, scratch);
    }
    add_plane::<V, { ROW_BLOCKS % PLANE_BLOCKS }>(keys, ROW_BLOCKS / PLANE_BLOCKS, accumulator, scratch);
}

/// Adds the `BLOCKS` blocks of plane `plane`, for all tables, by way of a compact buffer.
#[inline(always)]
fn add_plane<V: Vector, const BLOCKS: usize>(
    keys: &[UpdateKey],
    plane: usize,
    accumulator: &mut [Row],
    scratch: &mut UpdateScratch,
) {
    let sums = scratch.blocks.reserve(accumulator.len() * BLOCKS);
    let sums = sums.as_chunks_mut::<BLOCKS>().0;
    let planes = keys.iter().map(|key| key.payloads.get_plane(plane)).chain(std::iter::repeat(&ZERO_PLANE[..]));
    let planes: Vec<&[[Block; BLOCKS]; SLOT_COUNT]> = planes
        .take(keys.len().next_multiple_of(V::LOOKUP_BITS))
        .map(|blocks| blocks.as_chunks().0.first_chunk().expect("a plane has an entry for each slot"))
        .collect();
    let mut tables = [[[V::zeroed(); 4]; BLOCKS]; MAX_LOOKUP_COUNT];
    let tables = &mut tables[..planes.len() / V::LOOKUP_BITS];
    for slot in 0..SLOT_COUNT {
        let (table, position) = (slot / TABLE_SIZE, slot % TABLE_SIZE);
        let range = scratch.sorted_rows[table].ranges[position].clone();
        if range.is_empty() {
            continue;
        }
        build_tables(&planes, slot, tables);
        let rows = scratch.sorted_rows[table].rows[range.clone()].chunks_exact(V::LANE_COUNT);
        for (rows, controls) in rows.zip(scratch.sorted_rows[table].key_bits[range].chunks_exact(V::LANE_COUNT)) {
            for line in 0..size_of_val(controls).div_ceil(CACHE_LINE_BYTES) {
                V::prefetch(
                    controls.as_ptr().wrapping_add(PREFETCH_DISTANCE_ROWS).wrapping_byte_add(line * CACHE_LINE_BYTES),
                );
            }
            V::prefetch(rows.as_ptr().wrapping_add(2 * PREFETCH_DISTANCE_ROWS));
            if BLOCKS == PLANE_BLOCKS {
                for &row in rows {
                    V::prefetch(sums.as_ptr().wrapping_add(row.into()));
                }
            }
            add_group(tables, controls, rows, sums);
        }
    }
    move_sums_to_rows::<V, BLOCKS>(sums, plane, accumulator);
}

#[inline(always)]
fn move_sums_to_rows<V: Vector, const BLOCKS: usize>(
    sums: &mut [[Block; BLOCKS]],
    plane: usize,
    accumulator: &mut [Row],
) {
    for (row, sums) in accumulator.iter_mut().zip(sums) {
        let lanes = &mut row[4 * PLANE_BLOCKS * plane..][..4 * BLOCKS];
        for lane in [0, lanes.len() - 1] {
            V::prefetch(lanes.as_ptr().wrapping_add(PREFETCH_DISTANCE_ROWS * LANE_COUNT + lane));
        }
        if BLOCKS < V::WIDTH {
            V::add_block_to(sums[0], lanes);
        } else {
            for block in (0..BLOCKS).step_by(V::WIDTH) {
                V::load(&sums[block..]).add_to(&mut lanes[4 * block..]);
            }
        }
        *sums = [0; BLOCKS];
    }
}

/// For each lookup, block and lane: the table whose entry `i` sums the payloads of the keys whose bit is set in `i`.
#[inline(always)]
fn build_tables<V: Vector, const BLOCKS: usize>(
    planes: &[&[[Block; BLOCKS]; SLOT_COUNT]],
    slot: usize,
    tables: &mut [[[V; 4]; BLOCKS]],
) {
    let entries = V::load(&[0_u32, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]);
    let mut masks = [entries.test_lanes(V::splat_lane(1)); 4];
    for key in 1..V::LOOKUP_BITS {
        masks[key] = entries.test_lanes(V::splat_lane(1 << key));
    }
    for (planes, tables) in planes.chunks_exact(V::LOOKUP_BITS).zip(tables) {
        let mut sums = [[V::zeroed(); 4]; BLOCKS];
        unroll!(key in [0, 1, 2, 3] {
            if key < V::LOOKUP_BITS {
                V::prefetch(planes[key].as_ptr().wrapping_add(slot + PREFETCH_DISTANCE_LINES * PLANE_BLOCKS / BLOCKS));
                let payload: &[[u32; 4]] = bytemuck::cast_slice(&planes[key][slot]);
                for block in 0..BLOCKS {
                    for lane in 0..4 {
                        let value = V::splat_lane(payload[block][lane]);
                        sums[block][lane] = sums[block][lane].add_masked(value, masks[key]).pin();
                    }
                }
            }
        });
        *tables = sums;
    }
}

/// Adds the selected payloads to the sums of `rows`, which has one row for each lane of a vector.
#[inline(always)]
fn add_group<V: Vector, const BLOCKS: usize>(
    tables: &[[[V; 4]; BLOCKS]],
    controls: &[[u32; 2]],
    rows: &[u16],
    row_sums: &mut [[Block; BLOCKS]],
) {
    // Separates the two words. Lane `i` of block `k` then belongs to the row `get_row(k, i)`.
    let [low, high] = V::load(controls).interleave_lanes(V::load(&controls[V::LANE_COUNT / 2..]));
    let words = low.interleave_lanes(high);
    let get_row = |block: usize, lane: usize| usize::from(rows[2 * block + lane % 2 + lane / 2 * V::LANE_COUNT / 2]);
    let (low_tables, high_tables) = tables.split_at((WORD_KEYS / V::LOOKUP_BITS).min(tables.len()));
    // Each block takes 4 accumulators, and the back ends with narrower vectors have only 16 registers.
    let step_blocks = V::WIDTH.max(2).min(BLOCKS);
    for first_block in (0..BLOCKS).step_by(step_blocks) {
        let mut sums = [[V::zeroed(); 4]; MAX_WIDTH];
        let indices = words[0].prepare_lookup();
        for block in 0..step_blocks {
            for lane in 0..4 {
                sums[block][lane] = tables[0][first_block + block][lane].look_up_lanes(indices);
            }
        }
        let later_lookups = [(words[0].shift_right(V::LOOKUP_BITS as u32), &low_tables[1..]), (words[1], high_tables)];
        unroll!(word in [0, 1] {
            let (mut controls, tables) = later_lookups[word];
            for tables in tables {
                let indices = controls.prepare_lookup();
                controls = controls.shift_right(V::LOOKUP_BITS as u32);
                for block in 0..step_blocks {
                    for lane in 0..4 {
                        let payloads = tables[first_block + block][lane].look_up_lanes(indices);
                        sums[block][lane] = sums[block][lane].add_lanes(payloads).pin();
                    }
                }
            }
        });
        // Now block `k` of `sums[block][i]` becomes that block of the row `get_row(k, i)`.
        for block in 0..step_blocks {
            sums[block] = V::transpose_lanes(sums[block]);
        }
        unroll!(index in [0, 1, 2, 3] {
            if BLOCKS < V::WIDTH {
                let blocks = sums[0][index].to_blocks();
                for quad in 0..V::WIDTH {
                    V::add_block_to(blocks[quad], &mut row_sums[get_row(quad, index)]);
                }
            } else {
                for block in (0..step_blocks).step_by(V::WIDTH) {
                    let mut square = [V::zeroed(); MAX_WIDTH];
                    for offset in 0..V::WIDTH {
                        square[offset] = sums[block + offset][index];
                    }
                    let square = V::transpose_blocks(square);
                    for quad in 0..V::WIDTH {
                        square[quad].add_to(&mut row_sums[get_row(quad, index)][first_block + block..]);
                    }
                }
            }
        });
    }
}
