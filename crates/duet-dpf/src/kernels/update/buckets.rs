//! The buckets of the range check for a group of keys, and the sums of the activity lane in them.

use bytemuck::{Pod, Zeroable};

use super::TILE_LEAVES;
use super::leaves::{FIELD_BLOCKS, separate_halves};
use crate::EMBEDDING_LANE_COUNT;
use crate::kernels::MAX_SUBTREE_LEAVES;
use crate::kernels::tree::{Entry, Source};
use crate::kernels::vector::{MAX_WIDTH, Vector, unroll};
use crate::prg::Block;
use crate::range::{
    ACTIVITY_BUCKETS, ACTIVITY_RUN_LENGTH, ACTIVITY_TABLES, BucketSums, EMBEDDING_BUCKETS, EMBEDDING_TABLES,
    SCALAR_BUCKETS, SCALAR_TABLES,
};
use crate::update::HEAD_BLOCK;

/// Blocks with 4 lanes of an embedding each.
pub(super) const EMBEDDING_BLOCKS: usize = EMBEDDING_LANE_COUNT / 4;
/// Where the even keys of a group have block `i` of an embedding, the odd keys have block `i ^ SKEW_BLOCKS`.
pub(super) const SKEW_BLOCKS: usize = 4;
const EXTENDED_BUCKETS: usize = ACTIVITY_BUCKETS + ACTIVITY_RUN_LENGTH;

/// The [`BucketSums`] of each key of a group. Block `k` of a vector belongs to key `k`.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct GroupBuckets<V> {
    /// One lane for each key, bucket after bucket. A run does not wrap, so the last buckets belong to the first ones.
    activities: [[u32; MAX_WIDTH * EXTENDED_BUCKETS]; ACTIVITY_TABLES],
    /// Skewed.
    pub(super) embeddings: [[[V; EMBEDDING_BLOCKS]; EMBEDDING_BUCKETS]; EMBEDDING_TABLES],
    /// Lanes 64 to 67, and 4 terms of the residual.
    pub(super) scalars: [[[V; 2]; SCALAR_BUCKETS]; SCALAR_TABLES],
}

// SAFETY: the fields are arrays of `Pod` types, and the size of each is a multiple of that of a vector.
unsafe impl<V: Pod> Zeroable for GroupBuckets<V> {}
// SAFETY: as for `Zeroable`.
unsafe impl<V: Pod> Pod for GroupBuckets<V> {}

/// Returns the size in blocks of the buckets of a group of `key_count` keys, which is the width of a vector.
#[inline]
pub(super) fn count_bucket_blocks(key_count: usize) -> usize {
    let vector_count = EMBEDDING_TABLES * EMBEDDING_BUCKETS * EMBEDDING_BLOCKS + SCALAR_TABLES * SCALAR_BUCKETS * 2;
    ACTIVITY_TABLES * EXTENDED_BUCKETS + key_count * vector_count
}

/// The activity lane of each leaf of a dense chunk, in the order of their positions, with one lane for each key.
pub(super) struct Activities<'a>(&'a mut [u32; MAX_WIDTH * MAX_SUBTREE_LEAVES]);

impl<'a> Activities<'a> {
    #[inline(always)]
    pub(super) fn new(buffer: &'a mut [Block]) -> Self {
        Self(bytemuck::cast_slice_mut(buffer).first_chunk_mut().expect("the buffer has a block for each leaf"))
    }

    #[inline(always)]
    pub(super) fn reborrow(&mut self) -> Activities<'_> {
        Activities(self.0)
    }

    /// `halves` are the second halves of the head blocks of the leaves of `entries`.
    #[inline(always)]
    pub(super) fn store_tile<V: Vector>(&mut self, entries: &[Entry; TILE_LEAVES], halves: [V; FIELD_BLOCKS]) {
        unroll!(step in [0, 1] {
            let lanes = halves[2 * step].gather_odd_lanes(halves[2 * step + 1]);
            unroll!(leaf in [0, 1, 2, 3] {
                // The remainder replaces a bounds check.
                let start = entries[4 * step + leaf].read_state_index() % MAX_SUBTREE_LEAVES * V::WIDTH;
                lanes.store_quarter(leaf, &mut self.0[start..]);
            });
        });
    }

    /// Expands only the head blocks of `entries`, for a pass that computes no totals.
    #[inline(always)]
    pub(super) fn expand_leaves<V: Vector>(&mut self, source: &Source<V>, entries: &[Entry]) {
        for entries in entries.as_chunks().0 {
            self.store_tile(entries, separate_halves(source.expand_leaves(entries, [HEAD_BLOCK]))[1]);
        }
    }
}

impl<V: Vector> GroupBuckets<V> {
    /// Adds the first `leaf_count` of `activities`, which start a run. `first_buckets` has an element for each run.
    #[inline(always)]
    pub(super) fn add_activities(
        &mut self,
        first_buckets: &[[u8; ACTIVITY_TABLES]],
        activities: Activities,
        leaf_count: usize,
    ) {
        const { assert!(ACTIVITY_RUN_LENGTH == 8 * 4) };
        let (run_lanes, vector_lanes) = (ACTIVITY_RUN_LENGTH * V::WIDTH, 4 * V::WIDTH);
        activities.0[leaf_count * V::WIDTH..first_buckets.len() * run_lanes].fill(0);
        for run in 0..first_buckets.len().min(MAX_SUBTREE_LEAVES / ACTIVITY_RUN_LENGTH) {
            let (lanes, first_buckets) = (&activities.0[run * run_lanes..], first_buckets[run]);
            for table in 0..ACTIVITY_TABLES {
                let sums = &mut self.activities[table][usize::from(first_buckets[table]) * V::WIDTH..];
                unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
                    let sums = &mut sums[index * vector_lanes..];
                    V::load(sums).add_integers::<4>(V::load(&lanes[index * vector_lanes..])).store(sums);
                });
            }
        }
    }
}

/// Adds the buckets of key `key` to `sums`. `group` starts with the [`GroupBuckets`] of `key_count` keys.
///
/// This is no kernel, because the compiler takes minutes to vectorize its strided loads for the wide back ends.
pub(super) fn add_key_buckets(group: &[Block], key_count: usize, key: usize, sums: &mut BucketSums) {
    let (activities, vectors) = group.split_at(ACTIVITY_TABLES * EXTENDED_BUCKETS);
    for (sums, table) in sums.activities.iter_mut().zip(activities.chunks(EXTENDED_BUCKETS)) {
        let lanes: &[u32] = bytemuck::cast_slice(table);
        for bucket in 0..EXTENDED_BUCKETS {
            let sum = &mut sums[bucket % ACTIVITY_BUCKETS];
            *sum = sum.wrapping_add(lanes[bucket * key_count + key]);
        }
    }
    let blocks: &[[u32; 4]] = bytemuck::cast_slice(vectors);
    let add_block = |sums: &mut [u32; 4], vector: usize| {
        for lane in 0..4 {
            sums[lane] = sums[lane].wrapping_add(blocks[vector * key_count + key][lane]);
        }
    };
    let embeddings: &mut [[u32; 4]] = bytemuck::cast_slice_mut(&mut sums.embeddings);
    for index in 0..embeddings.len() {
        add_block(&mut embeddings[index], index ^ (key % 2 * SKEW_BLOCKS));
    }
    let (scalars, residuals) = (sums.scalars.as_flattened_mut(), sums.residuals.as_flattened_mut());
    for bucket in 0..scalars.len() {
        let (vector, mut terms) = (embeddings.len() + 2 * bucket, [residuals[bucket], 0, 0, 0]);
        add_block(&mut scalars[bucket], vector);
        add_block(&mut terms, vector + 1);
        residuals[bucket] = terms.into_iter().fold(0, u32::wrapping_add);
    }
}
