//! The leaves of a group whose challenges have cells. Each leaf is expanded once, for its total and for its cells.
//!
//! Stores limit this kernel, and the cells of a whole group exceed the L1 cache. So the embeddings are expanded for one key
//! after another, in the order of their buckets in the first table, whose cell then stays in registers. Only the head and
//! tail blocks are expanded for all keys at once. `journal/every-row-kernel.md` has the measurements.

use std::ops::Range;

use super::buckets::Activities;
use super::cell_plan::{PlannedLeaf, count_leaves};
use super::cell_sums::{Cells, JoinedLanes, get_vectors};
use super::checked_leaves::{ChunkSecrets, RESIDUAL_WEIGHTS, add_scalars_to_buckets};
use super::leaves::{add_ends, prefetch_totals, split_tile};
use super::range_sums::RangeSums;
use super::{Chunk, TILE_LEAVES};
use crate::Width;
use crate::kernels::tree::{
    Entry, GroupFormat, InterleavedWork, KeySource, PlanePrefetcher, Planes, Prefetcher, for_each_vector,
};
use crate::kernels::vector::{SIDE_BLOCKS, Vector, run_step, unroll};
use crate::prg::Block;
use crate::range::CELL_BUCKETS;
use crate::update::{HEAD_BLOCK, PLANE_BLOCKS, TAIL_BLOCK};

/// Covers the latency of the L2 cache for the states, which are read out of order.
const PREFETCH_DISTANCE_LEAVES: usize = 4;

/// The range check of one group in one chunk.
pub(super) struct CellCheck<'a, V> {
    pub(super) format: &'a GroupFormat<'a>,
    pub(super) group: &'a [V],
    /// Those of the leaves.
    pub(super) states: &'a [V],
    pub(super) chunk: &'a Chunk,
    /// The index of the group's first key in the batch.
    pub(super) first_key: usize,
    /// The task of each key of the group.
    pub(super) key_tasks: &'a [usize],
    /// For each task of `sums`.
    pub(super) secrets: &'a [&'a ChunkSecrets],
    pub(super) sums: &'a mut RangeSums,
}

impl<V: Vector> CellCheck<'_, V> {
    /// Adds the leaves to the buckets and to `totals`, unless that is empty, and fills `activities`.
    #[inline(always)]
    pub(super) fn add_leaves(
        mut self,
        totals: &mut [V],
        activities: &mut Activities,
        planes: &PlanePrefetcher<V>,
        mut prefetcher: Prefetcher<V>,
    ) {
        // This reads the totals in their order, and so also loads them for the embeddings.
        let (tasks, mut remaining_totals) =
            (self.key_tasks[0]..self.key_tasks[self.key_tasks.len() - 1] + 1, &mut *totals);
        for (width, entries) in Width::ALL.into_iter().zip(&self.chunk.leaves) {
            let vector_count = entries.len() * width.get_total_bytes() / size_of::<V>();
            let totals = remaining_totals.split_off_mut(..vector_count).unwrap_or_default();
            run_step!(
                V,
                self.add_scalars(width, entries, tasks.clone(), totals, activities.reborrow(), &mut prefetcher)
            );
        }
        // An empty slice need not have the alignment of a block.
        let totals = if totals.is_empty() { &mut [] } else { bytemuck::cast_slice_mut(totals) };
        for (key, &task) in self.key_tasks.iter().enumerate() {
            let ((cells, buckets), mut planes) = (self.sums.get_cells(self.first_key + key), planes.follow_key(key));
            let source = self.format.create_key_source(self.group, key, self.states);
            for run in &self.secrets[task].runs {
                run_step!(V, add_embeddings(source, &run.leaves, cells, totals, &mut planes));
                run_step!(V, buckets.add_cells::<V>(cells, &run.signs));
            }
        }
    }

    /// Adds the checksums and lanes 64 to 67 of all keys, under the challenge of each of `tasks`.
    #[inline(always)]
    fn add_scalars(
        &mut self,
        width: Width,
        entries: &[Entry],
        tasks: Range<usize>,
        totals: &mut [V],
        mut activities: Activities,
        shared_prefetcher: &mut Prefetcher<V>,
    ) {
        // The compiler would read the originals again after each store.
        let source = self.format.create_source(self.group, self.format.get_leaf_level(), self.states);
        let (mut prefetcher, weights) = (shared_prefetcher.clone(), &*RESIDUAL_WEIGHTS);
        let (tiles, leaf_count) = (entries.as_chunks::<TILE_LEAVES>().0, count_leaves(entries));
        let tile_vectors = TILE_LEAVES * width.get_total_bytes() / size_of::<V>();
        let mut ends = [[V::zeroed(); TILE_LEAVES]; 2];
        for tile_index in 0..tiles.len() {
            let entries = &tiles[tile_index];
            unroll!(step in [0, 1] {
                unroll!(_step in [0, 1] { prefetcher.prefetch_step() });
                let blocks: [V; 8] = source.expand_leaves(&entries.as_chunks::<4>().0[step], [HEAD_BLOCK, TAIL_BLOCK]);
                for index in 0..blocks.len() {
                    ends[index % 2][4 * step + index / 2] = blocks[index];
                }
            });
            let mut heads = None;
            if let Some(tile) = totals.get_mut(tile_index * tile_vectors..(tile_index + 1) * tile_vectors) {
                prefetch_totals(tile);
                heads = Some(split_tile(width, tile).0);
            }
            add_ends(&source, width, entries, &ends, heads, Some(&mut activities));
            for task in tasks.clone() {
                let (buckets, leaves) = (self.sums.get_task(task).buckets, &self.secrets[task].checked_leaves[..]);
                for leaf in 0..(leaf_count - tile_index * TILE_LEAVES).min(TILE_LEAVES) {
                    let secret = &leaves[entries[leaf].read_state_index()].secret;
                    add_scalars_to_buckets(buckets, weights, secret, [ends[0][leaf], ends[1][leaf]], V::zeroed());
                }
            }
        }
        *shared_prefetcher = prefetcher;
    }
}

/// Adds lanes 0 to 63 of `leaves`. With enough registers, a leaf enters its cells between the AES rounds of the next one.
#[inline(always)]
fn add_embeddings<V: Vector>(
    source: KeySource<V>,
    leaves: &[PlannedLeaf],
    [first_cells, second_cells]: &mut Cells,
    totals: &mut [Block],
    shared_prefetcher: &mut PlanePrefetcher<V>,
) {
    let (mut prefetcher, mut start, is_pipelined) = (shared_prefetcher.clone(), 0, V::WIDTH > 2);
    while start < leaves.len() {
        let (bucket, mut first_cell) = (leaves[start].buckets[0], [V::zeroed(); HEAD_BLOCK]);
        let (mut planes, mut second_bucket) = ([V::zeroed(); HEAD_BLOCK], 0);
        while let Some(leaf) = leaves.get(start).filter(|leaf| leaf.buckets[0] == bucket) {
            if let Some(later_leaf) = leaves.get(start + PREFETCH_DISTANCE_LEAVES) {
                source.prefetch_state(&later_leaf.entry);
                V::prefetch(totals.as_ptr().wrapping_add(later_leaf.total_block.into()));
            }
            planes = match is_pipelined {
                true => source.expand_planes(
                    &leaf.entry,
                    &mut CellUpdate::new(planes, &mut first_cell, second_cells, second_bucket),
                ),
                false => source.expand_planes(&leaf.entry, &mut ()),
            };
            if !totals.is_empty() {
                add_to_total(leaf.width, &planes, &mut totals[usize::from(leaf.total_block)..]);
            }
            (second_bucket, start) = (leaf.buckets[1], start + 1);
            if !is_pipelined {
                CellUpdate::new(planes, &mut first_cell, second_cells, second_bucket).process_all_vectors();
            }
        }
        if is_pipelined {
            CellUpdate::new(planes, &mut first_cell, second_cells, second_bucket).process_all_vectors();
        }
        let cell = get_vectors(&mut first_cells[usize::from(bucket) % CELL_BUCKETS]);
        for_each_vector!(vector: V, { cell[vector] = first_cell[vector] });
        unroll!(_step in [0, 1] { prefetcher.prefetch_step() });
    }
    *shared_prefetcher = prefetcher;
}

/// Adds a leaf to both of its cells.
struct CellUpdate<'a, V> {
    /// The planes of a side are replaced by its lanes.
    planes: Planes<V>,
    first_cell: &'a mut Planes<V>,
    second_cell: &'a mut [V],
}

impl<'a, V: Vector> CellUpdate<'a, V> {
    #[inline(always)]
    fn new(
        planes: Planes<V>,
        first_cell: &'a mut Planes<V>,
        second_cells: &'a mut [JoinedLanes; CELL_BUCKETS],
        bucket: u8,
    ) -> Self {
        // The remainder replaces a bounds check.
        Self { planes, first_cell, second_cell: get_vectors(&mut second_cells[usize::from(bucket) % CELL_BUCKETS]) }
    }

    #[inline(always)]
    fn process_all_vectors(&mut self) {
        for_each_vector!(vector: V, { self.process_vector(vector) });
    }
}

impl<V: Vector> InterleavedWork for CellUpdate<'_, V> {
    #[inline(always)]
    #[expect(clippy::manual_memcpy, reason = "without link-time optimization, `copy_from_slice` remains a call")]
    fn process_vector(&mut self, vector: usize) {
        let side_vectors = SIDE_BLOCKS / V::WIDTH;
        if vector.is_multiple_of(side_vectors) {
            let lanes = V::join_planes(&self.planes[vector..]);
            for index in 0..side_vectors {
                self.planes[vector + index] = lanes[index];
            }
        }
        self.first_cell[vector] = self.first_cell[vector].add_integers::<4>(self.planes[vector]).pin();
        self.second_cell[vector] = self.second_cell[vector].add_integers::<4>(self.planes[vector]);
    }
}

/// Adds `planes` to the `total` of a leaf's lanes 0 to 63.
#[inline(always)]
fn add_to_total<V: Vector>(width: Width, planes: &Planes<V>, total: &mut [Block]) {
    let sides = [&planes[..], &planes[SIDE_BLOCKS / V::WIDTH..]];
    if matches!(width, Width::Bits4 | Width::Bits8) {
        add_block_pair::<V, 1>(select_block_pair(sides[0], 0), total);
        if matches!(width, Width::Bits8) {
            add_block_pair::<V, 1>(select_block_pair(sides[1], 0), &mut total[2..]);
        }
        return;
    }
    unroll!(side in [0, 1] {
        if matches!(width, Width::Bits16) {
            let ([a, b], [c, d]) = (select_block_pair(sides[side], 0), select_block_pair(sides[side], 1));
            let (first, second) = (a.interleave_integers::<1>(c), b.interleave_integers::<1>(d));
            unroll!(half in [0, 1] {
                add_block_pair::<V, 2>([first[half], second[half]], &mut total[half * PLANE_BLOCKS + 2 * side..]);
            });
        } else {
            let lanes = V::join_planes(sides[side]);
            unroll!(quarter in [0, 1, 2, 3] {
                add_block_pair::<V, 4>(select_block_pair(&lanes, quarter), &mut total[quarter * PLANE_BLOCKS + 2 * side..]);
            });
        }
    });
}

/// Returns vectors that start with the blocks `2 * index` and `2 * index + 1` of `vectors`.
#[inline(always)]
fn select_block_pair<V: Vector>(vectors: &[V], index: usize) -> [V; 2] {
    match V::WIDTH {
        1 => [vectors[2 * index], vectors[2 * index + 1]],
        2 => [vectors[index]; 2],
        _ if index.is_multiple_of(2) => [vectors[index / 2]; 2],
        _ => [vectors[index / 2].exchange_blocks(vectors[index / 2], 2)[1]; 2],
    }
}

/// Adds the first two blocks of `vectors` to the start of `total`, in integers of `BYTES` bytes.
#[inline(always)]
fn add_block_pair<V: Vector, const BYTES: usize>(vectors: [V; 2], total: &mut [Block]) {
    let total: &mut [Block; 2] = total.first_chunk_mut().expect("the totals fit the chunk");
    if V::WIDTH > 1 {
        V::splat_pair(total).add_integers::<BYTES>(vectors[0]).store_pair(total);
    } else {
        for index in 0..2 {
            V::load(&total[index..]).add_integers::<BYTES>(vectors[index]).store(&mut total[index..]);
        }
    }
}
