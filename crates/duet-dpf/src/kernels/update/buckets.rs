//! Sums the leaves of a group of keys into the buckets of the range check.

use std::sync::LazyLock;

use bytemuck::{Pod, Zeroable};

use super::TILE_LEAVES;
use super::leaves::expand_full_leaf;
use crate::EMBEDDING_LANE_COUNT;
use crate::kernels::MAX_SUBTREE_LEAVES;
use crate::kernels::tree::{Entry, Source};
use crate::kernels::vector::{MAX_WIDTH, Vector, unroll};
use crate::prg::{BLOCK_BYTES, Block};
use crate::range::{
    ACTIVITY_BUCKETS, ACTIVITY_RUN_LENGTH, ACTIVITY_TABLES, BucketSums, EMBEDDING_BUCKETS, EMBEDDING_TABLES, RowSecret,
    SCALAR_BUCKETS, SCALAR_TABLES,
};
use crate::totals::CHECKSUM_WEIGHTS;
use crate::update::{HEAD_BLOCK, PLANE_BLOCKS, SCALAR_OFFSETS};

/// Blocks with 4 lanes of an embedding each.
const EMBEDDING_BLOCKS: usize = EMBEDDING_LANE_COUNT / 4;
const EXTENDED_BUCKETS: usize = ACTIVITY_BUCKETS + ACTIVITY_RUN_LENGTH;

/// For each result of [`RowSecret::get_signs`], all ones in the lanes that are negated.
///
/// The kernel complements those lanes. Both parties thereby subtract 1 from the negation, which cancels.
static SIGN_MASKS: [Block; 16] = {
    let (mut masks, mut index) = ([0; 16], 0);
    while index < 4 * masks.len() {
        masks[index / 4] |= (((index / 4) >> (index % 4)) as Block & 1) * ((u32::MAX as Block) << (32 * (index % 4)));
        index += 1;
    }
    masks
};

/// The low 32 bits of the negated weights of the checksum.
static RESIDUAL_WEIGHTS: LazyLock<[Block; EMBEDDING_BLOCKS + 1]> =
    LazyLock::new(|| bytemuck::cast(CHECKSUM_WEIGHTS.map(|weight| (weight as u32).wrapping_neg())));

/// What one challenge selects in one chunk.
pub(crate) struct ChunkSecrets {
    /// For each run of the chunk's positions.
    pub(crate) first_buckets: Vec<[u8; ACTIVITY_TABLES]>,
    pub(crate) checked_leaves: Vec<(Entry, RowSecret)>,
}

/// The [`BucketSums`] of each key of a group. Block `k` of a vector belongs to key `k`.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct GroupBuckets<V> {
    /// One lane for each key, bucket after bucket. A run does not wrap, so the last buckets belong to the first ones.
    activities: [[u32; MAX_WIDTH * EXTENDED_BUCKETS]; ACTIVITY_TABLES],
    embeddings: [[[V; EMBEDDING_BLOCKS]; EMBEDDING_BUCKETS]; EMBEDDING_TABLES],
    /// Lanes 64 to 67, and 4 terms of the residual.
    scalars: [[[V; 2]; SCALAR_BUCKETS]; SCALAR_TABLES],
}

// SAFETY: the fields are arrays of `Pod` types, and the size of each is a multiple of that of a vector.
unsafe impl<V: Pod> Zeroable for GroupBuckets<V> {}
// SAFETY: as for `Zeroable`.
unsafe impl<V: Pod> Pod for GroupBuckets<V> {}

/// Returns the size in blocks of the buckets of a group of `key_count` keys, which is the width of a vector.
pub(crate) fn count_bucket_blocks(key_count: usize) -> usize {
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

    /// `heads` are the head blocks of the leaves of `entries`.
    #[inline(always)]
    pub(super) fn store_tile<V: Vector>(&mut self, entries: &[Entry; TILE_LEAVES], heads: &[V; TILE_LEAVES]) {
        for (entries, &[a, b, c, d]) in entries.as_chunks::<4>().0.iter().zip(heads.as_chunks().0) {
            let [first_pair, second_pair] = [a.interleave_integers::<4>(b)[1], c.interleave_integers::<4>(d)[1]];
            let activities = [first_pair.interleave_integers::<8>(second_pair)[1].transpose_lanes()];
            let activities: &[u32] = bytemuck::cast_slice(&activities);
            for (entry, activities) in entries.iter().zip(activities.chunks_exact(V::WIDTH)) {
                // The remainder replaces a bounds check.
                let index = entry.get_state_index() % MAX_SUBTREE_LEAVES;
                self.0[index * V::WIDTH..][..V::WIDTH].copy_from_slice(activities);
            }
        }
    }

    /// Expands only the head blocks of `entries`, for a pass that computes no totals.
    #[inline(always)]
    pub(super) fn expand_leaves<V: Vector>(&mut self, source: &Source<V>, entries: &[Entry]) {
        for entries in entries.as_chunks().0 {
            self.store_tile(entries, &source.expand_leaves(entries, [HEAD_BLOCK]));
        }
    }
}

impl<V: Vector> GroupBuckets<V> {
    /// Adds the first `leaf_count` of `activities`, which start a run.
    #[inline(always)]
    pub(super) fn add_activities(&mut self, secrets: &ChunkSecrets, activities: Activities, leaf_count: usize) {
        let run_lanes = ACTIVITY_RUN_LENGTH * V::WIDTH;
        activities.0[leaf_count * V::WIDTH..secrets.first_buckets.len() * run_lanes].fill(0);
        for (first_buckets, run) in secrets.first_buckets.iter().zip(activities.0.chunks_exact(run_lanes)) {
            for (table, &first_bucket) in self.activities.iter_mut().zip(first_buckets) {
                let sums = &mut table[usize::from(first_bucket) * V::WIDTH..][..run_lanes];
                for (sums, lanes) in sums.chunks_exact_mut(4 * V::WIDTH).zip(run.chunks_exact(4 * V::WIDTH)) {
                    V::load(sums).add_integers::<4>(V::load(lanes)).store(sums);
                }
            }
        }
    }

    /// Expands the checked leaves in full, and adds them.
    #[inline(always)]
    pub(super) fn add_checked_leaves(&mut self, source: &Source<V>, secrets: &ChunkSecrets) {
        let weights = &*RESIDUAL_WEIGHTS;
        for (entry, secret) in &secrets.checked_leaves {
            let ([first_part, second_part], [head, tail]) = expand_full_leaf(source, entry);
            let scalars = gather_scalars(head, tail);
            let mut residual = head.and(V::splat(u32::MAX.into()));
            residual = residual.add_integers::<4>(scalars.multiply_lanes(V::splat(weights[EMBEDDING_BLOCKS])));
            unroll!(quarter in [0, 1, 2, 3] {
                let skewed = &[first_part, second_part][quarter / 2][PLANE_BLOCKS * (quarter % 2)..];
                let blocks = remove_skew([skewed[0], skewed[1], skewed[2], skewed[3]]);
                unroll!(plane_block in [0, 1, 2, 3] {
                    let (index, lanes) = (4 * plane_block + quarter, blocks[plane_block]);
                    residual = residual.add_integers::<4>(lanes.multiply_lanes(V::splat(weights[index])));
                    let signed_lanes = lanes.xor(V::splat(SIGN_MASKS[secret.get_signs(index)]));
                    for table in 0..EMBEDDING_TABLES {
                        let sum = &mut self.embeddings[table][secret.get_embedding_bucket(table)][index];
                        *sum = sum.add_integers::<4>(signed_lanes);
                    }
                });
            });
            let signed_scalars = scalars.xor(V::splat(SIGN_MASKS[secret.get_signs(EMBEDDING_BLOCKS)]));
            for table in 0..SCALAR_TABLES {
                let sums = &mut self.scalars[table][secret.get_scalar_bucket(table)];
                *sums = [sums[0].add_integers::<4>(signed_scalars), sums[1].add_integers::<4>(residual)];
            }
        }
    }
}

/// Adds the buckets of key `key` to `sums`. `group` holds the [`GroupBuckets`] of `key_count` keys.
///
/// This is no kernel, because the compiler takes minutes to vectorize its strided loads for the wide back ends.
pub(crate) fn add_key_buckets(group: &[Block], key_count: usize, key: usize, sums: &mut BucketSums) {
    let add_lanes = |sums: &mut [u32], lanes: &[u32]| {
        sums.iter_mut().zip(lanes).for_each(|(sum, lane)| *sum = sum.wrapping_add(*lane));
    };
    let (activities, vectors) = group.split_at(ACTIVITY_TABLES * EXTENDED_BUCKETS);
    for (sums, table) in sums.activities.iter_mut().zip(activities.chunks(EXTENDED_BUCKETS)) {
        let lanes = bytemuck::cast_slice(table).chunks(key_count).take(EXTENDED_BUCKETS);
        lanes
            .enumerate()
            .for_each(|(bucket, lanes)| add_lanes(&mut sums[bucket % ACTIVITY_BUCKETS..][..1], &lanes[key..]));
    }
    let mut blocks = bytemuck::cast_slice::<_, [u32; 4]>(vectors)[key..].iter().step_by(key_count);
    let embeddings: &mut [[u32; 4]] = bytemuck::cast_slice_mut(&mut sums.embeddings);
    embeddings.iter_mut().zip(&mut blocks).for_each(|(sums, lanes)| add_lanes(sums, lanes));
    for (scalars, residual) in sums.scalars.as_flattened_mut().iter_mut().zip(sums.residuals.as_flattened_mut()) {
        let [lanes, terms] = [(); 2].map(|()| blocks.next().expect("each bucket has two vectors"));
        add_lanes(scalars, lanes);
        *residual = terms.iter().fold(*residual, |sum, term| sum.wrapping_add(*term));
    }
}

/// Returns lanes 64 to 67 of a key of format version 3.
#[inline(always)]
fn gather_scalars<V: Vector>(head: V, tail: V) -> V {
    // An index beyond the block yields zero.
    let [head_bytes, tail_bytes] = const {
        let (mut indices, mut byte) = ([[0x80; BLOCK_BYTES]; 2], 0);
        while byte < BLOCK_BYTES {
            let offset = SCALAR_OFFSETS[byte / 4][byte % 4];
            indices[offset as usize / BLOCK_BYTES][byte] = offset % BLOCK_BYTES as u8;
            byte += 1;
        }
        indices
    };
    let head_part = head.look_up_bytes(V::splat(Block::from_le_bytes(head_bytes)));
    head_part.xor(tail.look_up_bytes(V::splat(Block::from_le_bytes(tail_bytes))))
}

/// Given block `i ^ k` of key `k` in vector `i`, returns block `i` of every key in vector `i`.
#[inline(always)]
fn remove_skew<V: Vector>(mut vectors: [V; PLANE_BLOCKS]) -> [V; PLANE_BLOCKS] {
    unroll!(distance in [1, 2] {
        for index in 0..PLANE_BLOCKS {
            if distance < V::WIDTH && index & distance == 0 {
                let (low, high) = (vectors[index], vectors[index + distance]);
                vectors[index] = low.exchange_blocks(high, distance)[0];
                vectors[index + distance] = high.exchange_blocks(low, distance)[0];
            }
        }
    });
    vectors
}
