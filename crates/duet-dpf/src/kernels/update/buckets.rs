//! Sums the leaves of a group of keys into the buckets of the range check.

use bytemuck::{Pod, Zeroable};

use super::TILE_LEAVES;
use super::leaves::expand_full_leaf;
use crate::kernels::Kernel;
use crate::kernels::tree::{Entry, Source};
use crate::kernels::vector::{MAX_WIDTH, Vector, unroll};
use crate::prg::{BLOCK_BYTES, Block};
use crate::range::{
    ACTIVITY_BUCKETS, ACTIVITY_TABLES, BucketSums, Comparison, EMBEDDING_BUCKETS, EMBEDDING_TABLES, RowSecret,
    SCALAR_BUCKETS, SCALAR_TABLES,
};
use crate::totals::CHECKSUM_WEIGHTS;
use crate::update::{HEAD_BLOCK, PLANE_BLOCKS, SCALAR_OFFSETS};
use crate::{EMBEDDING_LANE_COUNT, RangeChallenge, UpdateKey};

/// Blocks with 4 lanes of an embedding each.
const EMBEDDING_BLOCKS: usize = EMBEDDING_LANE_COUNT / 4;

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

/// What one challenge selects in one chunk.
pub(crate) struct ChunkSecrets {
    /// By the index of a leaf's state.
    pub(crate) activity_buckets: Vec<[u8; ACTIVITY_TABLES]>,
    pub(crate) checked_leaves: Vec<(Entry, RowSecret)>,
}

/// The [`BucketSums`] of each key of a group. Block `k` of a vector belongs to key `k`.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct GroupBuckets<V> {
    activities: [[[u32; MAX_WIDTH]; ACTIVITY_BUCKETS]; ACTIVITY_TABLES],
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
    ACTIVITY_TABLES * ACTIVITY_BUCKETS + key_count * vector_count
}

impl<V: Vector> GroupBuckets<V> {
    /// Adds the activity lanes in `heads`, which are the head blocks of the leaves of `entries` and of their padding.
    #[inline(always)]
    pub(super) fn add_activities(&mut self, secrets: &ChunkSecrets, entries: &[Entry], heads: &[V; TILE_LEAVES]) {
        let mut activities = [V::zeroed(); TILE_LEAVES / 4];
        for (index, &[a, b, c, d]) in heads.as_chunks().0.iter().enumerate() {
            let [first_pair, second_pair] = [a.interleave_integers::<4>(b)[1], c.interleave_integers::<4>(d)[1]];
            activities[index] = first_pair.interleave_integers::<8>(second_pair)[1].transpose_lanes();
        }
        let activities: &[u32] = bytemuck::cast_slice(&activities);
        for (entry, activities) in entries.iter().zip(activities.chunks_exact(V::WIDTH)) {
            let buckets = secrets.activity_buckets[entry.get_state_index()];
            for table in 0..ACTIVITY_TABLES {
                let sums = &mut self.activities[table][usize::from(buckets[table])];
                let mut results = [0; MAX_WIDTH];
                for key in 0..V::WIDTH {
                    results[key] = sums[key].wrapping_add(activities[key]);
                }
                sums[..V::WIDTH].copy_from_slice(&results[..V::WIDTH]);
            }
        }
    }

    /// Like [`add_activities`](Self::add_activities), for a pass that computes no totals. `entries` is padded.
    #[inline(always)]
    pub(super) fn expand_activities(
        &mut self,
        source: &Source<V>,
        secrets: &ChunkSecrets,
        entries: &[Entry],
        leaf_count: usize,
    ) {
        for (tile, leaves) in entries.as_chunks::<TILE_LEAVES>().0.iter().zip(entries[..leaf_count].chunks(TILE_LEAVES))
        {
            self.add_activities(secrets, leaves, &source.expand_leaves(tile, [HEAD_BLOCK]));
        }
    }

    /// Expands the checked leaves in full, and adds them.
    #[inline(always)]
    pub(super) fn add_checked_leaves(&mut self, source: &Source<V>, secrets: &ChunkSecrets) {
        let mut weights = [0; EMBEDDING_BLOCKS + 1];
        for (weight, full_weight) in bytemuck::cast_slice_mut(&mut weights).iter_mut().zip(&*CHECKSUM_WEIGHTS) {
            *weight = (*full_weight as u32).wrapping_neg();
        }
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

    #[inline(always)]
    fn extract_sums(&self, key: usize, sums: &mut BucketSums) {
        for (sum, activities) in sums.activities.as_flattened_mut().iter_mut().zip(self.activities.as_flattened()) {
            *sum = activities[key];
        }
        let blocks: &[[u32; 4]] = bytemuck::cast_slice(&self.embeddings);
        let embeddings: &mut [[u32; 4]] = bytemuck::cast_slice_mut(&mut sums.embeddings);
        for (lanes, vector) in embeddings.iter_mut().zip(blocks.chunks_exact(V::WIDTH)) {
            *lanes = vector[key];
        }
        let blocks: &[[u32; 4]] = bytemuck::cast_slice(&self.scalars);
        let buckets = sums.scalars.as_flattened_mut().iter_mut().zip(sums.residuals.as_flattened_mut());
        for ((scalars, residual), vectors) in buckets.zip(blocks.chunks_exact(2 * V::WIDTH)) {
            *scalars = vectors[key];
            *residual = vectors[V::WIDTH + key].into_iter().fold(0, u32::wrapping_add);
        }
    }
}

/// Starts the comparisons of the keys of one group.
pub(crate) struct StartComparisons<'a> {
    pub(crate) challenge: &'a RangeChallenge,
    pub(crate) keys: &'a [&'a UpdateKey],
    /// The group's buckets at each thread of the pass, of which there is at least one. They are added to the first.
    pub(crate) buckets: Vec<&'a mut [Block]>,
}

impl Kernel for StartComparisons<'_> {
    type Output = Vec<Comparison>;

    #[inline(always)]
    fn run<V: Vector>(mut self) -> Vec<Comparison> {
        let (total, parts) = self.buckets.split_first_mut().expect("a pass has a thread");
        let total: &mut [V] = bytemuck::cast_slice_mut(total);
        for part in parts {
            for (sum, addend) in total.iter_mut().zip(bytemuck::cast_slice::<_, V>(part)) {
                *sum = sum.add_integers::<4>(*addend);
            }
        }
        let buckets: &GroupBuckets<V> = &bytemuck::cast_slice(total)[0];
        let (mut sums, mut comparisons) = (BucketSums::zeroed(), Vec::new());
        for (index, key) in self.keys.iter().enumerate() {
            buckets.extract_sums(index, &mut sums);
            comparisons.push(Comparison::new(self.challenge, key, self.challenge.has_limits().then_some(&sums)));
        }
        comparisons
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
