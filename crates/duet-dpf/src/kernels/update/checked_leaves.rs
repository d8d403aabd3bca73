//! Expands the checked leaves of a group of keys in full, and adds them to the buckets of the range check.

use std::sync::LazyLock;

use bytemuck::Zeroable;

use super::TILE_LEAVES;
use super::buckets::{EMBEDDING_BLOCKS, GroupBuckets, SKEW_BLOCKS};
use super::leaves::{HALF_BLOCKS, TileSource, join_half_leaf};
use crate::kernels::tree::{Entry, Source};
use crate::kernels::vector::{Vector, run_step, unroll};
use crate::lane_pairs::PAIR_RADIX;
use crate::prg::{BLOCK_BYTES, Block};
use crate::range::{ACTIVITY_TABLES, EMBEDDING_TABLES, RowSecret, SCALAR_TABLES};
use crate::slots::Candidates;
use crate::totals::CHECKSUM_WEIGHTS;
use crate::update::{HEAD_BLOCK, LEAF_BLOCKS, SCALAR_OFFSETS, TAIL_BLOCK};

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

#[derive(Clone, Copy)]
pub(crate) struct CheckedLeaf {
    pub(super) entry: Entry,
    secret: RowSecret,
}

impl CheckedLeaf {
    /// Describes the leaf at `index` in a dense chunk.
    #[inline]
    pub(crate) fn new(index: usize, candidates: Candidates, secret: RowSecret) -> Self {
        Self { entry: Entry::new(index, candidates, LEAF_BLOCKS), secret }
    }
}

/// Adds checked leaves to the buckets. If every leaf is checked, it is also the source of their totals, so that each is
/// expanded once.
pub(super) struct LeafChecker<'a, V> {
    source: Source<'a, V>,
    buckets: &'a mut GroupBuckets<V>,
    /// In the order of their states.
    leaves: &'a [CheckedLeaf],
    /// The blocks of the current tile's leaves.
    tile_blocks: [[V; LEAF_BLOCKS]; TILE_LEAVES],
}

impl<'a, V: Vector> LeafChecker<'a, V> {
    #[inline(always)]
    pub(super) fn new(source: Source<'a, V>, buckets: &'a mut GroupBuckets<V>, leaves: &'a [CheckedLeaf]) -> Self {
        Self { source, buckets, leaves, tile_blocks: Zeroable::zeroed() }
    }

    /// Adds all leaves, for a caller that does not read them as a [`TileSource`].
    #[inline(always)]
    pub(super) fn add_all_leaves(&mut self) {
        for tile in self.leaves.chunks(TILE_LEAVES) {
            let mut entries = [tile[0].entry; TILE_LEAVES];
            for index in 0..tile.len() {
                entries[index] = tile[index].entry;
            }
            self.add_leaves(&entries[..tile.len()]);
        }
    }

    /// Adds the leaves of `tile`, and keeps their blocks.
    #[inline(always)]
    fn add_leaves(&mut self, tile: &[Entry]) {
        let (source, buckets, leaves, blocks) = (self.source, &mut *self.buckets, self.leaves, &mut self.tile_blocks);
        run_step!(V, {
            for index in 0..tile.len().min(TILE_LEAVES) {
                unroll!(half in [0, 1] {
                    let planes: [V; 9] = source.expand_leaves(std::array::from_ref(&tile[index]), HALF_BLOCKS[half]);
                    for plane in 0..planes.len() {
                        blocks[index][HALF_BLOCKS[half][plane]] = planes[plane];
                    }
                });
            }
        });
        let weights = &*RESIDUAL_WEIGHTS;
        run_step!(V, {
            for index in 0..tile.len().min(TILE_LEAVES) {
                add_to_buckets(buckets, weights, &leaves[tile[index].read_state_index()].secret, &blocks[index]);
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
    PairTable(weights): &PairTable<{ EMBEDDING_BLOCKS + 1 }>,
    secret: &RowSecret,
    blocks: &[V; LEAF_BLOCKS],
) {
    // These factors move each of 4 consecutive bits to the top of one lane, from bit 28 and from bit 12.
    const HIGH_FACTORS: Block = 1 << 96 | 2 << 64 | 4 << 32 | 8;
    const FACTORS: [[Block; 2]; 2] = [[HIGH_FACTORS << 16, HIGH_FACTORS], [HIGH_FACTORS, HIGH_FACTORS << 16]];
    const { assert!(SKEW_BLOCKS == 4 && EMBEDDING_TABLES == 3) };
    let [first, second, third] = &mut buckets.embeddings;
    let sums = [
        &mut first[secret.get_embedding_bucket(0)],
        &mut second[secret.get_embedding_bucket(1)],
        &mut third[secret.get_embedding_bucket(2)],
    ];
    let mut residual = blocks[HEAD_BLOCK].and(V::splat(u32::MAX.into()));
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
                residual = residual.add_integers::<4>(lanes[side].multiply_lanes(V::splat_pair(&weights[block]))).pin();
                let lanes = lanes[side].xor(signs[side].shift_left(12 - 4 * quarter as u32).extend_signs()).pin();
                for table in 0..EMBEDDING_TABLES {
                    sums[table][block] = sums[table][block].add_integers::<4>(lanes);
                }
            });
        });
    });
    let scalars = gather_scalars(blocks[HEAD_BLOCK], blocks[TAIL_BLOCK]);
    let residual = residual.add_integers::<4>(scalars.multiply_lanes(V::splat_pair(&weights[EMBEDDING_BLOCKS])));
    let signs = V::splat_lane(secret.get_signs(2)).multiply_lanes(V::splat(HIGH_FACTORS << 28));
    let scalars = scalars.xor(signs.extend_signs());
    for table in 0..SCALAR_TABLES {
        let sums = &mut buckets.scalars[table][secret.get_scalar_bucket(table)];
        *sums = [sums[0].add_integers::<4>(scalars), sums[1].add_integers::<4>(residual)];
    }
}

impl<V: Vector> TileSource<V> for LeafChecker<'_, V> {
    #[inline(always)]
    fn reborrow(&mut self) -> impl TileSource<V> {
        LeafChecker::new(self.source, self.buckets, self.leaves)
    }

    #[inline(always)]
    fn start_tile(&mut self, tile: &[Entry; TILE_LEAVES]) {
        // The padding repeats the last leaf. It must enter no bucket, and its activity overwrites that leaf's.
        let mut leaf_count = TILE_LEAVES;
        while leaf_count > 1 && tile[leaf_count - 1].read_state_index() == tile[leaf_count - 2].read_state_index() {
            leaf_count -= 1;
        }
        self.add_leaves(&tile[..leaf_count]);
        for index in leaf_count..TILE_LEAVES {
            self.tile_blocks[index] = self.tile_blocks[leaf_count - 1];
        }
    }

    #[inline(always)]
    fn read_blocks<const LEAVES: usize, const BLOCKS: usize, const OUTPUTS: usize>(
        &self,
        _: &[Entry; TILE_LEAVES],
        first_leaf: usize,
        blocks: [usize; BLOCKS],
    ) -> [V; OUTPUTS] {
        let mut outputs = [V::zeroed(); OUTPUTS];
        for output in 0..OUTPUTS {
            outputs[output] = self.tile_blocks[first_leaf + output / BLOCKS][blocks[output % BLOCKS]];
        }
        outputs
    }

    #[inline(always)]
    fn get_version_2_mask(&self) -> V {
        self.source.get_version_2_mask()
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
