//! Expands the leaves of a group of keys as far as their widths need, and adds the group's sum to their totals.

use super::buckets::Activities;
use super::{Chunk, TILE_LEAVES};
use crate::Width;
use crate::blocks::CACHE_LINE_BYTES;
use crate::kernels::tree::{Entry, GROUP_VECTORS, Prefetcher, Source};
use crate::kernels::vector::{Vector, run_step, unroll};
use crate::prg::BLOCK_BYTES;
use crate::update::{HEAD_BLOCK, PLANE_BLOCKS, TAIL_BLOCK};

/// Blocks with 8 bytes of each leaf of a tile.
const FIELD_BLOCKS: usize = TILE_LEAVES / 2;
/// Covers the latency of main memory for the totals.
const PREFETCH_DISTANCE_TILES: usize = 4;

/// Also fills `activities`.
#[inline(always)]
pub(super) fn add_leaves<V: Vector>(
    source: &Source<V>,
    chunk: &Chunk,
    mut totals: &mut [V],
    mut prefetcher: Prefetcher<V>,
    activities: &mut Option<Activities>,
) {
    for (width, entries) in Width::ALL.into_iter().zip(&chunk.leaves) {
        let vector_count = entries.len() * width.get_total_bytes() / size_of::<V>();
        let (tiles, prefetcher) =
            (totals.split_off_mut(..vector_count).expect("totals fits the chunk"), &mut prefetcher);
        match width {
            Width::Bits8 => run_step!(V, add_tiles(source, Width::Bits8, entries, tiles, prefetcher, activities)),
            Width::Bits16 => run_step!(V, add_tiles(source, Width::Bits16, entries, tiles, prefetcher, activities)),
            Width::Bits32 => run_step!(V, add_tiles(source, Width::Bits32, entries, tiles, prefetcher, activities)),
        }
    }
}

/// `width` is a constant at each call.
#[inline(always)]
fn add_tiles<V: Vector>(
    source: &Source<V>,
    width: Width,
    entries: &[Entry],
    totals: &mut [V],
    prefetcher: &mut Prefetcher<V>,
    activities: &mut Option<Activities>,
) {
    let (mut ends, tile_bytes) = ([[V::zeroed(); TILE_LEAVES]; 2], TILE_LEAVES * width.get_total_bytes());
    for (entries, tile) in entries.as_chunks().0.iter().zip(totals.chunks_exact_mut(tile_bytes / size_of::<V>())) {
        for offset in (0..tile_bytes).step_by(CACHE_LINE_BYTES) {
            V::prefetch(tile.as_ptr().wrapping_byte_add(PREFETCH_DISTANCE_TILES * tile_bytes + offset));
        }
        let (heads, embeddings) =
            tile.split_at_mut(tile.len() - TILE_LEAVES * width.get_field_bytes()[2] / size_of::<V>());
        add_embeddings(source, width, entries, embeddings, &mut ends, prefetcher);
        add_ends(width, &ends, source.get_version_2_mask(), heads);
        if let Some(activities) = activities {
            activities.store_tile(entries, &ends[0]);
        }
    }
}

/// Adds lanes 0 to 63. Stores each leaf's head block in `ends` and, at 32 bits, its tail block.
#[inline(always)]
fn add_embeddings<V: Vector>(
    source: &Source<V>,
    width: Width,
    entries: &[Entry; TILE_LEAVES],
    totals: &mut [V],
    ends: &mut [[V; TILE_LEAVES]; 2],
    prefetcher: &mut Prefetcher<V>,
) {
    const { assert!(PLANE_BLOCKS == 4 && BLOCK_BYTES == 16) };
    let step_vectors = GROUP_VECTORS / V::WIDTH;
    match width {
        Width::Bits8 => {
            for (index, entries) in entries.as_chunks::<2>().0.iter().enumerate() {
                prefetcher.prefetch_step();
                let [a, b, c, d, first_head, e, f, g, h, second_head] =
                    source.expand_leaves(entries, [0, 1, 2, 3, HEAD_BLOCK]);
                (ends[0][2 * index], ends[0][2 * index + 1]) = (first_head, second_head);
                add_skewed_shares::<V, 1>([a, b, c, d, e, f, g, h], &mut totals[index * step_vectors..]);
            }
        }
        Width::Bits16 => {
            for (index, entries) in entries.as_chunks::<1>().0.iter().enumerate() {
                prefetcher.prefetch_step();
                let planes: [V; 9] = source.expand_leaves(entries, [0, 1, 2, 3, 4, 5, 6, 7, HEAD_BLOCK]);
                ends[0][index] = planes[8];
                add_skewed_shares::<V, 2>(
                    join_integers::<V, 1>(&planes[..4], &planes[4..]),
                    &mut totals[index * step_vectors..],
                );
            }
        }
        Width::Bits32 => {
            for (index, entry) in entries.iter().enumerate() {
                prefetcher.prefetch_step();
                prefetcher.prefetch_step();
                let parts;
                (parts, [ends[0][index], ends[1][index]]) = expand_full_leaf(source, entry);
                unroll!(part in [0, 1] {
                    add_skewed_shares::<V, 4>(parts[part], &mut totals[(2 * index + part) * step_vectors..]);
                });
            }
        }
    }
}

/// Returns lanes 0 to 63 of a leaf at 32 bits, and its head and tail blocks.
///
/// For key `k`, vector `4 * h + i` of part `p` has the 4 lanes from `16 * (i ^ k) + 8 * p + 4 * h`.
#[inline(always)]
pub(super) fn expand_full_leaf<V: Vector>(source: &Source<V>, entry: &Entry) -> ([[V; GROUP_VECTORS]; 2], [V; 2]) {
    let (mut halves, mut ends) = ([[V::zeroed(); GROUP_VECTORS]; 2], [V::zeroed(); 2]);
    unroll!(half in [0, 1] {
        let blocks = [[0, 1, 2, 3, 4, 5, 6, 7, HEAD_BLOCK], [8, 9, 10, 11, 12, 13, 14, 15, TAIL_BLOCK]][half];
        let planes: [V; 9] = source.expand_leaves(std::array::from_ref(entry), blocks);
        ends[half] = planes[8];
        halves[half] = join_integers::<V, 1>(&planes[..4], &planes[4..]);
    });
    let [low, high] = &halves;
    ([join_integers::<V, 2>(low, high), join_integers::<V, 2>(&low[4..], &high[4..])], ends)
}

/// Adds the checksums and lanes 64 to 67.
#[inline(always)]
fn add_ends<V: Vector>(width: Width, [heads, tails]: &[[V; TILE_LEAVES]; 2], version_2_mask: V, totals: &mut [V]) {
    let (checksum_totals, scalar_totals) = totals.split_at_mut(FIELD_BLOCKS / V::WIDTH);
    let [checksums, mut low_halves] = separate_halves(*heads);
    add_group_sums::<V, 8, _>(checksums, checksum_totals);
    if width == Width::Bits32 {
        // Format version 2 has the low halves of all 4 lanes in its head block. Version 3 exchanges the last of them
        // with the high half of lane 66.
        let exchanged_field = V::splat_half(0xffff << 32);
        let exchanged_field = exchanged_field.xor(exchanged_field.and(version_2_mask));
        let [mut high_halves, _] = separate_halves(*tails);
        for (low, high) in low_halves.iter_mut().zip(&mut high_halves) {
            let difference = low.shift_right(16).xor(*high).and(exchanged_field);
            (*low, *high) = (low.xor(difference.shift_left(16)), high.xor(difference));
        }
        let [a, c, e, g, b, d, f, h] = join_integers::<V, 2>(&low_halves, &high_halves);
        add_group_sums::<V, 4, _>([a, b, c, d, e, f, g, h], scalar_totals);
    } else {
        for low in &mut low_halves {
            *low = low.and(V::splat_half(u64::MAX >> 16));
        }
        add_group_sums::<V, 2, _>(low_halves, scalar_totals);
    }
}

/// Returns the first halves of `blocks`, and their second halves.
#[inline(always)]
fn separate_halves<V: Vector>(blocks: [V; TILE_LEAVES]) -> [[V; FIELD_BLOCKS]; 2] {
    let mut halves = [[V::zeroed(); FIELD_BLOCKS]; 2];
    for index in 0..FIELD_BLOCKS {
        [halves[0][index], halves[1][index]] = blocks[2 * index].interleave_integers::<8>(blocks[2 * index + 1]);
    }
    halves
}

/// Joins 4 blocks of `low` halves with 4 of `high` halves, which have `BYTES` bytes each. Returns the first
/// integers of each block, and then its last ones.
#[inline(always)]
fn join_integers<V: Vector, const BYTES: usize>(low: &[V], high: &[V]) -> [V; GROUP_VECTORS] {
    let mut integers = [V::zeroed(); GROUP_VECTORS];
    for index in 0..GROUP_VECTORS / 2 {
        [integers[index], integers[index + GROUP_VECTORS / 2]] = low[index].interleave_integers::<BYTES>(high[index]);
    }
    integers
}

/// Adds 8 blocks of each key of the group to `totals`, in integers of `BYTES` bytes. `shares[i]` has block `i ^ k` of key
/// `k`, so that each vector needs at most one shuffle.
#[inline(always)]
fn add_skewed_shares<V: Vector, const BYTES: usize>(shares: [V; GROUP_VECTORS], totals: &mut [V]) {
    let totals = &mut totals[..GROUP_VECTORS / V::WIDTH];
    unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
        let total = &mut totals[index / V::WIDTH];
        *total = total.add_integers::<BYTES>(shares[index].swap_blocks(index % V::WIDTH));
    });
}

/// Sums each of `shares` over the keys of the group, in integers of `BYTES` bytes, and adds it to one block of `totals`.
#[inline(always)]
fn add_group_sums<V: Vector, const BYTES: usize, const COUNT: usize>(mut shares: [V; COUNT], totals: &mut [V]) {
    unroll!(distance in [2, 1] {
        for index in 0..COUNT {
            if distance < V::WIDTH && index % V::WIDTH < distance {
                let [kept, moved] = shares[index].exchange_blocks(shares[index + distance], distance);
                shares[index] = kept.add_integers::<BYTES>(moved);
            }
        }
    });
    for index in 0..COUNT / V::WIDTH {
        totals[index] = totals[index].add_integers::<BYTES>(shares[index * V::WIDTH]);
    }
}
