//! Sums the leaves of a group of keys into the buckets of the range check.

use std::sync::LazyLock;

use bytemuck::{Pod, Zeroable};

use super::TILE_LEAVES;
use super::leaves::{FIELD_BLOCKS, expand_half_leaf, separate_halves};
use crate::EMBEDDING_LANE_COUNT;
use crate::kernels::MAX_SUBTREE_LEAVES;
use crate::kernels::tree::{Entry, Source};
use crate::kernels::vector::{MAX_WIDTH, Vector, unroll};
use crate::lane_pairs::PAIR_RADIX;
use crate::prg::{BLOCK_BYTES, Block};
use crate::range::{
    ACTIVITY_BUCKETS, ACTIVITY_RUN_LENGTH, ACTIVITY_TABLES, BucketSums, EMBEDDING_BUCKETS, EMBEDDING_TABLES, RowSecret,
    SCALAR_BUCKETS, SCALAR_TABLES,
};
use crate::slots::Candidates;
use crate::totals::CHECKSUM_WEIGHTS;
use crate::update::{HEAD_BLOCK, LEAF_BLOCKS, SCALAR_OFFSETS};

/// Blocks with 4 lanes of an embedding each.
const EMBEDDING_BLOCKS: usize = EMBEDDING_LANE_COUNT / 4;
/// Where the even keys of a group have block `i` of an embedding, the odd keys have block `i ^ SKEW_BLOCKS`.
const SKEW_BLOCKS: usize = 4;
const EXTENDED_BUCKETS: usize = ACTIVITY_BUCKETS + ACTIVITY_RUN_LENGTH;

/// For each two results of [`RowSecret::get_signs`], all ones in the lanes that are negated.
///
/// The kernel complements those lanes. Both parties thereby subtract 1 from the negation, which cancels.
static SIGN_MASKS: PairTable<256> = {
    let (mut masks, mut index) = ([[0; 2]; 256], 0);
    while index < 8 * masks.len() {
        let (signs, lane) = (index / 8, index % 8);
        masks[signs][lane / 4] |= ((signs >> lane) as Block & 1) * ((u32::MAX as Block) << (32 * (lane % 4)));
        index += 1;
    }
    PairTable(masks)
};

/// The low 32 bits of the negated weights of the checksum.
static RESIDUAL_WEIGHTS: LazyLock<PairTable<{ EMBEDDING_BLOCKS + 1 }>> = LazyLock::new(|| {
    let blocks: [Block; EMBEDDING_BLOCKS + 1] =
        bytemuck::cast(CHECKSUM_WEIGHTS.map(|weight| (weight as u32).wrapping_neg()));
    PairTable(std::array::from_fn(|index| [blocks[index], *blocks.get(index ^ SKEW_BLOCKS).unwrap_or(&blocks[index])]))
});

/// Each element has a block for the even keys, and one for the odd keys.
#[repr(align(32))]
struct PairTable<const LENGTH: usize>([[Block; 2]; LENGTH]);

/// What one challenge selects in one chunk.
pub(crate) struct ChunkSecrets {
    /// For each run of the chunk's positions.
    pub(crate) first_buckets: Vec<[u8; ACTIVITY_TABLES]>,
    pub(crate) checked_leaves: Vec<CheckedLeaf>,
}

pub(crate) struct CheckedLeaf {
    entry: Entry,
    secret: RowSecret,
    /// Indices of [`SIGN_MASKS`], for the even blocks of the embedding and for its odd blocks.
    sign_pairs: [[u8; EMBEDDING_BLOCKS / 2]; 2],
}

impl CheckedLeaf {
    /// Describes the leaf at `index` in a dense chunk.
    #[inline]
    pub(crate) fn new(index: usize, candidates: Candidates, secret: RowSecret) -> Self {
        const LOW_HALVES: u64 = 0x0000_ffff_0000_ffff;
        let list_pairs = |signs: u64| {
            // Each byte has the signs of one block, and its skewed block is two bytes away.
            let signs = signs & 0x0f0f_0f0f_0f0f_0f0f;
            let skewed_signs = (signs & LOW_HALVES) << 16 | signs >> 16 & LOW_HALVES;
            (signs | skewed_signs << 4).to_le_bytes()
        };
        let signs = secret.get_embedding_signs();
        let sign_pairs = [list_pairs(signs), list_pairs(signs >> 4)];
        Self { entry: Entry::new(index, candidates, LEAF_BLOCKS), secret, sign_pairs }
    }

    #[inline(always)]
    fn apply_signs<V: Vector>(&self, block: usize, lanes: V) -> V {
        let index = match block {
            EMBEDDING_BLOCKS => self.secret.get_signs(block) * 0x11,
            _ => self.sign_pairs[block % 2][block / 2].into(),
        };
        lanes.xor(V::splat_pair(&SIGN_MASKS.0[index]))
    }
}

/// The [`BucketSums`] of each key of a group. Block `k` of a vector belongs to key `k`.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct GroupBuckets<V> {
    /// One lane for each key, bucket after bucket. A run does not wrap, so the last buckets belong to the first ones.
    activities: [[u32; MAX_WIDTH * EXTENDED_BUCKETS]; ACTIVITY_TABLES],
    /// Skewed.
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
    /// Adds the first `leaf_count` of `activities`, which start a run.
    #[inline(always)]
    pub(super) fn add_activities(&mut self, secrets: &ChunkSecrets, activities: Activities, leaf_count: usize) {
        const { assert!(ACTIVITY_RUN_LENGTH == 8 * 4) };
        let (run_lanes, vector_lanes) = (ACTIVITY_RUN_LENGTH * V::WIDTH, 4 * V::WIDTH);
        activities.0[leaf_count * V::WIDTH..secrets.first_buckets.len() * run_lanes].fill(0);
        for run in 0..secrets.first_buckets.len().min(MAX_SUBTREE_LEAVES / ACTIVITY_RUN_LENGTH) {
            let (lanes, first_buckets) = (&activities.0[run * run_lanes..], secrets.first_buckets[run]);
            for table in 0..ACTIVITY_TABLES {
                let sums = &mut self.activities[table][usize::from(first_buckets[table]) * V::WIDTH..];
                unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
                    let sums = &mut sums[index * vector_lanes..];
                    V::load(sums).add_integers::<4>(V::load(&lanes[index * vector_lanes..])).store(sums);
                });
            }
        }
    }

    /// Expands the checked leaves in full, and adds them.
    #[inline(always)]
    pub(super) fn add_checked_leaves(&mut self, source: &Source<V>, secrets: &ChunkSecrets) {
        let weights = &RESIDUAL_WEIGHTS.0;
        let [first_table, second_table, third_table] = &mut self.embeddings;
        for leaf @ CheckedLeaf { entry, secret, .. } in &secrets.checked_leaves {
            let buckets = [
                &mut first_table[secret.get_embedding_bucket(0)],
                &mut second_table[secret.get_embedding_bucket(1)],
                &mut third_table[secret.get_embedding_bucket(2)],
            ];
            let (mut residual, mut ends) = (V::zeroed(), [V::zeroed(); 2]);
            unroll!(half in [0, 1] {
                let pairs;
                (pairs, ends[half]) = expand_half_leaf(source, entry, half);
                unroll!(quarter in [0, 1, 2, 3] {
                    let [paired, upper] = pairs[quarter];
                    let lower = paired.add_integers::<4>(upper.multiply_lanes(V::splat_lane(-PAIR_RADIX as u32)));
                    unroll!(side in [0, 1] {
                        let (block, lanes) = (8 * side + 4 * half + quarter, [lower, upper][side]);
                        residual = residual.add_integers::<4>(lanes.multiply_lanes(V::splat_pair(&weights[block]))).pin();
                        let signed_lanes = leaf.apply_signs(block, lanes);
                        unroll!(table in [0, 1, 2] {
                            buckets[table][block] = buckets[table][block].add_integers::<4>(signed_lanes);
                        });
                    });
                });
            });
            let scalars = gather_scalars(ends[0], ends[1]);
            residual = residual.add_integers::<4>(ends[0].and(V::splat(u32::MAX.into())));
            residual = residual.add_integers::<4>(scalars.multiply_lanes(V::splat_pair(&weights[EMBEDDING_BLOCKS])));
            let signed_scalars = leaf.apply_signs(EMBEDDING_BLOCKS, scalars);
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
