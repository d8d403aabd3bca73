//! Expands the checked leaves of a group of keys in full, and adds them to the buckets of the range check.

use std::sync::LazyLock;

use bytemuck::Zeroable;

use super::TILE_LEAVES;
use super::buckets::{EMBEDDING_BLOCKS, GroupBuckets, SKEW_BLOCKS};
use super::leaves::{HALF_BLOCKS, TileSource, join_half_leaf};
use crate::kernels::tree::{Entry, SideTask, Source};
use crate::kernels::vector::{Vector, run_step, unroll};
use crate::lane_pairs::PAIR_RADIX;
use crate::prg::{BLOCK_BYTES, Block};
use crate::range::{ACTIVITY_TABLES, EMBEDDING_BUCKETS, EMBEDDING_TABLES, RowSecret, SCALAR_TABLES};
use crate::slots::Candidates;
use crate::totals::CHECKSUM_WEIGHTS;
use crate::update::{LEAF_BLOCKS, SCALAR_OFFSETS};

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

#[derive(Clone, Copy, Zeroable)]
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

/// Adds checked leaves to the buckets. If every leaf is checked, it is also the source of their totals, so that each is
/// expanded once.
pub(super) struct LeafChecker<'a, V> {
    source: &'a Source<'a, V>,
    buckets: &'a mut GroupBuckets<V>,
    leaves: &'a [CheckedLeaf],
    /// The blocks of the current tile's leaves.
    tile_blocks: [[V; LEAF_BLOCKS]; TILE_LEAVES],
}

impl<'a, V: Vector> LeafChecker<'a, V> {
    #[inline(always)]
    pub(super) fn new(source: &'a Source<V>, buckets: &'a mut GroupBuckets<V>, leaves: &'a [CheckedLeaf]) -> Self {
        Self { source, buckets, leaves, tile_blocks: Zeroable::zeroed() }
    }

    /// Adds all leaves, for a caller that does not read them as a [`TileSource`].
    #[inline(always)]
    pub(super) fn add_all_leaves(&mut self) {
        self.add_leaves(None);
    }

    /// Adds the leaves of `tile` and keeps their blocks, or without it all leaves.
    ///
    /// With enough registers, each half of a leaf is added during the expansion of the next half.
    #[inline(always)]
    fn add_leaves(&mut self, tile: Option<&[Entry]>) {
        let (source, buckets, leaves, blocks) = (self.source, &mut *self.buckets, self.leaves, &mut self.tile_blocks);
        run_step!(V, {
            // The first task adds zeros.
            let (leaf, pairs, ends) = (&Zeroable::zeroed(), Zeroable::zeroed(), Zeroable::zeroed());
            let (weights, residual, is_pipelined) = (&*RESIDUAL_WEIGHTS, V::zeroed(), V::REGISTER_COUNT > 16);
            let mut task =
                AddHalfLeaf { buckets, weights, leaf, bucket_indices: [0; _], half: 1, pairs, ends, residual };
            for index in 0..tile.map_or(leaves.len(), <[_]>::len) {
                let leaf = &leaves[if let Some(tile) = tile { tile[index].read_state_index() } else { index }];
                let entries = std::array::from_ref(&leaf.entry);
                unroll!(half in [0, 1] {
                    // The leaves of a tile are neighbors, and share most of their payloads.
                    if tile.is_none() && index + 1 < leaves.len() {
                        source.prefetch_payloads(&leaves[index + 1].entry, half);
                    }
                    task.half = 1 - half;
                    let planes = match is_pipelined {
                        true => source.expand_leaves(entries, HALF_BLOCKS[half], &mut task),
                        false => source.expand_leaves(entries, HALF_BLOCKS[half], &mut ()),
                    };
                    if tile.is_some() {
                        for plane in 0..planes.len() {
                            blocks[index % TILE_LEAVES][HALF_BLOCKS[half][plane]] = planes[plane];
                        }
                    }
                    (task.pairs, task.ends[half]) = join_half_leaf(planes);
                    task.half = half;
                    if half == 0 {
                        task.start_leaf(leaf);
                    }
                    if !is_pipelined {
                        task.run_all_parts();
                    }
                });
            }
            if is_pipelined {
                task.half = 1;
                task.run_all_parts();
            }
        });
    }
}

impl<V: Vector> TileSource<V> for LeafChecker<'_, V> {
    #[inline(always)]
    fn start_tile(&mut self, tile: &[Entry; TILE_LEAVES]) {
        // The padding repeats the last leaf. It must enter no bucket, and its activity overwrites that leaf's.
        let mut leaf_count = TILE_LEAVES;
        while leaf_count > 1 && tile[leaf_count - 1].read_state_index() == tile[leaf_count - 2].read_state_index() {
            leaf_count -= 1;
        }
        self.add_leaves(Some(&tile[..leaf_count]));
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

/// Adds a result of [`join_half_leaf`] to the buckets and, with the second half, the leaf's other lanes and its residual.
struct AddHalfLeaf<'a, V> {
    buckets: &'a mut GroupBuckets<V>,
    weights: &'a PairTable<{ EMBEDDING_BLOCKS + 1 }>,
    leaf: &'a CheckedLeaf,
    /// Those of the leaf's embedding, which the compiler would otherwise derive again after each store.
    bucket_indices: [usize; EMBEDDING_TABLES],
    half: usize,
    pairs: [[V; 2]; 4],
    /// The head block and the tail block.
    ends: [V; 2],
    /// Of the leaf's blocks so far.
    residual: V,
}

impl<'a, V: Vector> AddHalfLeaf<'a, V> {
    #[inline(always)]
    fn start_leaf(&mut self, leaf: &'a CheckedLeaf) {
        self.leaf = leaf;
        for table in 0..EMBEDDING_TABLES {
            self.bucket_indices[table] = leaf.secret.get_embedding_bucket(table);
        }
        for table in 0..SCALAR_TABLES {
            let [scalars, residual] = &self.buckets.scalars[table][leaf.secret.get_scalar_bucket(table)];
            V::prefetch(scalars);
            V::prefetch(residual);
        }
    }

    #[inline(always)]
    fn run_all_parts(&mut self) {
        unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7, 8] { self.run_part(index) });
    }

    /// Adds the term of `lanes` to the residual, and returns them with their signs.
    #[inline(always)]
    fn weigh_block(&mut self, block: usize, lanes: V) -> V {
        let term = lanes.multiply_lanes(V::splat_pair(&self.weights.0[block]));
        self.residual = self.residual.add_integers::<4>(term).pin();
        self.leaf.apply_signs(block, lanes).pin()
    }
}

impl<V: Vector> SideTask for AddHalfLeaf<'_, V> {
    #[inline(always)]
    fn run_part(&mut self, index: usize) {
        if index < 8 {
            // The upper lanes come first, so that the product for the lower ones has time.
            let (quarter, side) = (index / 2, 1 - index % 2);
            let [lower, upper] = &mut self.pairs[quarter];
            if side == 1 {
                *lower = lower.add_integers::<4>(upper.multiply_lanes(V::splat_lane(-PAIR_RADIX as u32)));
            }
            let block = 8 * side + 4 * self.half + quarter;
            let lanes = self.weigh_block(block, self.pairs[quarter][side]);
            for table in 0..EMBEDDING_TABLES {
                let sum = &mut self.buckets.embeddings[table][self.bucket_indices[table] % EMBEDDING_BUCKETS][block];
                *sum = sum.add_integers::<4>(lanes);
            }
        } else if self.half == 1 {
            let scalars = self.weigh_block(EMBEDDING_BLOCKS, gather_scalars(self.ends[0], self.ends[1]));
            let residual = self.residual.add_integers::<4>(self.ends[0].and(V::splat(u32::MAX.into())));
            for table in 0..SCALAR_TABLES {
                let sums = &mut self.buckets.scalars[table][self.leaf.secret.get_scalar_bucket(table)];
                *sums = [sums[0].add_integers::<4>(scalars), sums[1].add_integers::<4>(residual)];
            }
            self.residual = V::zeroed();
        }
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
