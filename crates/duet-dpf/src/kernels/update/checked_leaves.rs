//! Expands the checked leaves of a group of keys in full, and adds them to the buckets of the range check.

use std::sync::LazyLock;

use bytemuck::Zeroable;

use super::TILE_LEAVES;
use super::buckets::{EMBEDDING_BLOCKS, GroupBuckets, SKEW_BLOCKS};
use super::cell_plan::RunPlan;
use super::leaves::{HALF_BLOCKS, join_half_leaf};
use crate::kernels::tree::{Entry, Source};
use crate::kernels::vector::{Vector, run_step, unroll};
use crate::lane_pairs::PAIR_RADIX;
use crate::prg::{BLOCK_BYTES, Block};
use crate::range::{ACTIVITY_TABLES, EMBEDDING_TABLES, RowSecret, SCALAR_TABLES};
use crate::slots::Candidates;
use crate::totals::CHECKSUM_WEIGHTS;
use crate::update::{HEAD_BLOCK, LEAF_BLOCKS, SCALAR_OFFSETS, TAIL_BLOCK};

/// Moves each of bits 28 to 31 to the top of one lane.
const HIGH_FACTORS: Block = 1 << 96 | 2 << 64 | 4 << 32 | 8;

/// The low 32 bits of the negated weights of the checksum.
pub(super) static RESIDUAL_WEIGHTS: LazyLock<ResidualWeights> = LazyLock::new(|| {
    let blocks: [Block; EMBEDDING_BLOCKS + 1] =
        bytemuck::cast(CHECKSUM_WEIGHTS.map(|weight| (weight as u32).wrapping_neg()));
    ResidualWeights(std::array::from_fn(|index| {
        [blocks[index], *blocks.get(index ^ SKEW_BLOCKS).unwrap_or(&blocks[index])]
    }))
});

/// Each element has a block for the even keys, and one for the odd keys.
#[repr(align(32))]
pub(super) struct ResidualWeights([[Block; 2]; EMBEDDING_BLOCKS + 1]);

impl ResidualWeights {
    /// Returns the weights of the 4 lanes from `4 * block`.
    #[inline(always)]
    pub(super) fn get_block(&self, block: usize) -> Block {
        self.0[block][0]
    }
}

/// What one challenge selects in one chunk.
pub(crate) struct ChunkSecrets {
    /// For each run of the chunk's positions.
    pub(crate) first_buckets: Vec<[u8; ACTIVITY_TABLES]>,
    pub(crate) checked_leaves: Vec<CheckedLeaf>,
    /// Empty unless the challenge has cells.
    pub(crate) runs: Vec<RunPlan>,
}

#[derive(Clone, Copy)]
pub(crate) struct CheckedLeaf {
    pub(super) entry: Entry,
    pub(super) secret: RowSecret,
}

impl CheckedLeaf {
    /// Describes the leaf at `index` in a dense chunk.
    #[inline]
    pub(crate) fn new(index: usize, candidates: Candidates, secret: RowSecret) -> Self {
        Self { entry: Entry::new(index, candidates, LEAF_BLOCKS), secret }
    }
}

/// Adds `leaves`, which are in the order of their states, to `buckets`.
#[inline(always)]
pub(super) fn add_checked_leaves<V: Vector>(source: Source<V>, buckets: &mut GroupBuckets<V>, leaves: &[CheckedLeaf]) {
    let mut blocks: [[V; LEAF_BLOCKS]; TILE_LEAVES] = Zeroable::zeroed();
    for tile in leaves.chunks(TILE_LEAVES) {
        run_step!(V, {
            for index in 0..tile.len().min(TILE_LEAVES) {
                unroll!(half in [0, 1] {
                    let planes: [V; 9] = source.expand_leaves(std::array::from_ref(&tile[index].entry), HALF_BLOCKS[half]);
                    for plane in 0..planes.len() {
                        blocks[index][HALF_BLOCKS[half][plane]] = planes[plane];
                    }
                });
            }
        });
        let weights = &*RESIDUAL_WEIGHTS;
        run_step!(V, {
            for index in 0..tile.len().min(TILE_LEAVES) {
                add_to_buckets(buckets, weights, &tile[index].secret, &blocks[index]);
            }
        });
    }
}

/// Adds the lanes and the residual of the leaf with `blocks` to the buckets that `secret` selects.
///
/// A negated lane is complemented. Both parties thereby subtract 1 from the negation, which cancels.
#[inline(always)]
fn add_to_buckets<V: Vector>(
    buckets: &mut GroupBuckets<V>,
    weights: &ResidualWeights,
    secret: &RowSecret,
    blocks: &[V; LEAF_BLOCKS],
) {
    // Shifted by 16, the factors move bits 12 to 15.
    const FACTORS: [[Block; 2]; 2] = [[HIGH_FACTORS << 16, HIGH_FACTORS], [HIGH_FACTORS, HIGH_FACTORS << 16]];
    const { assert!(SKEW_BLOCKS == 4 && EMBEDDING_TABLES == 3) };
    let [first, second, third] = &mut buckets.embeddings;
    let sums = [
        &mut first[secret.get_embedding_bucket(0)],
        &mut second[secret.get_embedding_bucket(1)],
        &mut third[secret.get_embedding_bucket(2)],
    ];
    let mut residual = V::zeroed();
    unroll!(half in [0, 1] {
        let (mut planes, mut signs) = ([V::zeroed(); 9], [V::zeroed(); 2]);
        for plane in 0..planes.len() {
            planes[plane] = blocks[HALF_BLOCKS[half][plane]];
        }
        for side in 0..2 {
            signs[side] = V::splat_lane(secret.get_signs(side)).multiply_lanes(V::splat_pair(&FACTORS[half])).pin();
        }
        let pairs = join_half_leaf(planes).0;
        unroll!(quarter in [3, 2, 1, 0] {
            let [lower, upper] = pairs[quarter];
            let lanes = [lower.add_integers::<4>(upper.multiply_lanes(V::splat_lane(-PAIR_RADIX as u32))), upper];
            unroll!(side in [1, 0] {
                let block = 8 * side + 4 * half + quarter;
                residual = residual.add_integers::<4>(lanes[side].multiply_lanes(V::splat_pair(&weights.0[block]))).pin();
                let lanes = lanes[side].xor(signs[side].shift_left(12 - 4 * quarter as u32).extend_signs()).pin();
                for table in 0..EMBEDDING_TABLES {
                    sums[table][block] = sums[table][block].add_integers::<4>(lanes);
                }
            });
        });
    });
    add_scalars_to_buckets(buckets, weights, secret, [blocks[HEAD_BLOCK], blocks[TAIL_BLOCK]], residual);
}

/// Adds lanes 64 to 67 and the residual of a leaf, of which `terms` are those of lanes 0 to 63.
#[inline(always)]
pub(super) fn add_scalars_to_buckets<V: Vector>(
    buckets: &mut GroupBuckets<V>,
    weights: &ResidualWeights,
    secret: &RowSecret,
    [head, tail]: [V; 2],
    terms: V,
) {
    let scalars = gather_scalars(head, tail);
    let residual = terms.add_integers::<4>(head.and(V::splat(u32::MAX.into())));
    let residual = residual.add_integers::<4>(scalars.multiply_lanes(V::splat_pair(&weights.0[EMBEDDING_BLOCKS])));
    let signs = V::splat_lane(secret.get_signs(2)).multiply_lanes(V::splat(HIGH_FACTORS << 28));
    let scalars = scalars.xor(signs.extend_signs());
    for table in 0..SCALAR_TABLES {
        let sums = &mut buckets.scalars[table][secret.get_scalar_bucket(table)];
        *sums = [sums[0].add_integers::<4>(scalars), sums[1].add_integers::<4>(residual)];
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
