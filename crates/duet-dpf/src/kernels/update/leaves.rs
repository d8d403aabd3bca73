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
pub(super) const FIELD_BLOCKS: usize = TILE_LEAVES / 2;
/// Covers the latency of main memory for the totals.
const PREFETCH_DISTANCE_TILES: usize = 4;

/// The blocks of each half of a leaf at 32 bits; see [`join_half_leaf`].
pub(super) const HALF_BLOCKS: [[usize; 9]; 2] =
    [[0, 2, 4, 6, 8, 10, 12, 14, HEAD_BLOCK], [1, 3, 5, 7, 9, 11, 13, 15, TAIL_BLOCK]];

/// Also fills `activities`.
#[inline(always)]
pub(super) fn add_leaves<V: Vector>(
    source: Source<V>,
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
            Width::Bits4 => run_step!(V, add_tiles(source, Width::Bits4, entries, tiles, prefetcher, activities)),
            Width::Bits8 => run_step!(V, add_tiles(source, Width::Bits8, entries, tiles, prefetcher, activities)),
            Width::Bits16 => run_step!(V, add_tiles(source, Width::Bits16, entries, tiles, prefetcher, activities)),
            Width::Bits32 => run_step!(V, add_tiles(source, Width::Bits32, entries, tiles, prefetcher, activities)),
        }
    }
}

/// `width` is a constant at each call.
#[inline(always)]
fn add_tiles<V: Vector>(
    source: Source<V>,
    width: Width,
    entries: &[Entry],
    totals: &mut [V],
    shared_prefetcher: &mut Prefetcher<V>,
    activities: &mut Option<Activities>,
) {
    // The compiler would read the originals again after each store.
    let (mut prefetcher, mut activities) = (shared_prefetcher.clone(), activities.as_mut().map(Activities::reborrow));
    let (mut ends, tile_bytes) = ([[V::zeroed(); TILE_LEAVES]; 2], TILE_LEAVES * width.get_total_bytes());
    let (tiles, tile_vectors) = (entries.as_chunks().0, tile_bytes / size_of::<V>());
    for index in 0..tiles.len() {
        let (entries, tile) = (&tiles[index], &mut totals[index * tile_vectors..][..tile_vectors]);
        prefetch_totals(tile);
        let (heads, embeddings) = split_tile(width, tile);
        add_embeddings(&source, width, entries, embeddings, &mut ends, &mut prefetcher);
        add_ends(&source, width, entries, &ends, Some(heads), activities.as_mut());
    }
    *shared_prefetcher = prefetcher;
}

/// Loads the totals of a later tile than `tile`.
#[inline(always)]
pub(super) fn prefetch_totals<V: Vector>(tile: &[V]) {
    for line in 0..size_of_val(tile) / CACHE_LINE_BYTES {
        V::prefetch(
            tile.as_ptr().wrapping_byte_add(PREFETCH_DISTANCE_TILES * size_of_val(tile) + line * CACHE_LINE_BYTES),
        );
    }
}

/// Returns the totals of the checksums and of lanes 64 to 67, and those of lanes 0 to 63.
#[inline(always)]
pub(super) fn split_tile<V: Vector>(width: Width, tile: &mut [V]) -> (&mut [V], &mut [V]) {
    tile.split_at_mut(tile.len() - TILE_LEAVES * width.get_field_bytes()[2] / size_of::<V>())
}

/// Adds the head blocks of a tile to the first part of its totals, at 32 bits with the tail blocks, and stores its activities.
#[inline(always)]
pub(super) fn add_ends<V: Vector>(
    source: &Source<V>,
    width: Width,
    entries: &[Entry; TILE_LEAVES],
    ends: &[[V; TILE_LEAVES]; 2],
    totals: Option<&mut [V]>,
    activities: Option<&mut Activities>,
) {
    let [checksums, low_halves] = separate_halves(ends[0]);
    if let Some(activities) = activities {
        activities.store_tile(entries, low_halves);
    }
    if let Some(totals) = totals {
        let (checksum_totals, scalar_totals) = totals.split_at_mut(FIELD_BLOCKS / V::WIDTH);
        add_group_sums::<V, 8, _>(checksums, checksum_totals);
        add_scalars(width, low_halves, &ends[1], source.get_version_2_mask(), scalar_totals);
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
        Width::Bits4 => {
            for index in 0..TILE_LEAVES / 2 {
                prefetcher.prefetch_step();
                let [a, b, first_head, c, d, second_head] =
                    source.expand_leaves(&entries.as_chunks::<2>().0[index], [0, 1, HEAD_BLOCK]);
                (ends[0][2 * index], ends[0][2 * index + 1]) = (first_head, second_head);
                add_skewed_shares::<V, 1, _>([a, b, c, d], &mut totals[index * step_vectors / 2..]);
            }
        }
        Width::Bits8 => {
            for index in 0..TILE_LEAVES / 2 {
                prefetcher.prefetch_step();
                let [a, b, c, d, first_head, e, f, g, h, second_head] =
                    source.expand_leaves(&entries.as_chunks::<2>().0[index], [0, 1, 2, 3, HEAD_BLOCK]);
                (ends[0][2 * index], ends[0][2 * index + 1]) = (first_head, second_head);
                add_skewed_shares::<V, 1, _>([a, b, c, d, e, f, g, h], &mut totals[index * step_vectors..]);
            }
        }
        Width::Bits16 => {
            for index in 0..TILE_LEAVES {
                // A few such leaves read nearly as many payloads as all others, and more blocks of each.
                unroll!(_step in [0, 1, 2] { prefetcher.prefetch_step() });
                let planes: [V; 9] =
                    source.expand_leaves(std::array::from_ref(&entries[index]), [0, 1, 2, 3, 4, 5, 6, 7, HEAD_BLOCK]);
                ends[0][index] = planes[8];
                add_skewed_shares::<V, 2, _>(
                    join_integers::<V, 1>(&planes[..4], &planes[4..]),
                    &mut totals[index * step_vectors..],
                );
            }
        }
        Width::Bits32 => {
            for index in 0..TILE_LEAVES {
                let mut halves = [[[V::zeroed(); 2]; 4]; 2];
                unroll!(half in [0, 1] {
                    prefetcher.prefetch_step();
                    let planes = source.expand_leaves(std::array::from_ref(&entries[index]), HALF_BLOCKS[half]);
                    (halves[half], ends[half][index]) = join_half_leaf(planes);
                });
                unroll!(part in [0, 1] {
                    let ([a, c], [b, d]) = (halves[0][2 * part], halves[1][2 * part]);
                    let ([e, g], [f, h]) = (halves[0][2 * part + 1], halves[1][2 * part + 1]);
                    add_skewed_shares::<V, 4, _>([a, b, c, d, e, f, g, h], &mut totals[(2 * index + part) * step_vectors..]);
                });
            }
        }
    }
}

/// Given the blocks `HALF_BLOCKS[half]` of a leaf, returns 32 of its lanes, and its head block or its tail block.
///
/// For key `k`, element `i` has the 4 lanes from `16 * (half ^ k % 2) + 4 * i`, and then the upper lanes of their pairs.
#[inline(always)]
pub(super) fn join_half_leaf<V: Vector>(planes: [V; 9]) -> ([[V; 2]; 4], V) {
    let mut pairs = [[V::zeroed(); 2]; 4];
    unroll!(side in [0, 1] {
        let low = planes[side].interleave_integers::<1>(planes[2 + side]);
        let high = planes[4 + side].interleave_integers::<1>(planes[6 + side]);
        [pairs[0][side], pairs[1][side]] = low[0].interleave_integers::<2>(high[0]);
        [pairs[2][side], pairs[3][side]] = low[1].interleave_integers::<2>(high[1]);
    });
    (pairs, planes[8])
}

/// Adds lanes 64 to 67. `low_halves` are the second halves of the head blocks.
#[inline(always)]
fn add_scalars<V: Vector>(
    width: Width,
    mut low_halves: [V; FIELD_BLOCKS],
    tails: &[V; TILE_LEAVES],
    version_2_mask: V,
    totals: &mut [V],
) {
    if matches!(width, Width::Bits32) {
        // Format version 2 has the low halves of all 4 lanes in its head block. Version 3 exchanges the last of them
        // with the high half of lane 66.
        let exchanged_field = V::splat_half(0xffff << 32);
        let exchanged_field = exchanged_field.xor(exchanged_field.and(version_2_mask));
        let [mut high_halves, _] = separate_halves(*tails);
        for index in 0..FIELD_BLOCKS {
            let (low, high) = (low_halves[index], high_halves[index]);
            let difference = low.shift_right(16).xor(high).and(exchanged_field);
            (low_halves[index], high_halves[index]) = (low.xor(difference.shift_left(16)), high.xor(difference));
        }
        let [a, c, e, g, b, d, f, h] = join_integers::<V, 2>(&low_halves, &high_halves);
        add_group_sums::<V, 4, _>([a, b, c, d, e, f, g, h], totals);
    } else {
        let mut sums = [V::zeroed(); FIELD_BLOCKS];
        add_group_sums::<V, 2, _>(low_halves, &mut sums);
        for index in 0..FIELD_BLOCKS / V::WIDTH {
            totals[index] = totals[index].add_integers::<2>(sums[index].and(V::splat_half(u64::MAX >> 16)));
        }
    }
}

/// Returns the first halves of `blocks`, and their second halves.
#[inline(always)]
pub(super) fn separate_halves<V: Vector>(blocks: [V; TILE_LEAVES]) -> [[V; FIELD_BLOCKS]; 2] {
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

/// Adds 4 or 8 blocks of each key of the group to `totals`, in integers of `BYTES` bytes. `shares[i]` has block `i ^ k % 2` of
/// key `k`, so that one shuffle sums two vectors over neighboring keys.
#[inline(always)]
fn add_skewed_shares<V: Vector, const BYTES: usize, const COUNT: usize>(shares: [V; COUNT], totals: &mut [V]) {
    let totals = &mut totals[..COUNT / V::WIDTH];
    for line in 0..COUNT / 4 {
        let index = 4 * line;
        let [a, b, c, d] = [shares[index], shares[index + 1], shares[index + 2], shares[index + 3]];
        let mut sums = [a, b, c, d];
        if V::WIDTH > 1 {
            [sums[0], sums[1]] = [a.add_integers::<BYTES>(b.swap_blocks()), c.add_integers::<BYTES>(d.swap_blocks())];
        }
        if V::WIDTH > 2 {
            let [kept, moved] = sums[0].exchange_blocks(sums[1], 2);
            sums[0] = kept.add_integers::<BYTES>(moved);
        }
        for offset in 0..4 / V::WIDTH {
            let total = &mut totals[index / V::WIDTH + offset];
            *total = total.add_integers::<BYTES>(sums[offset]);
        }
    }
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
