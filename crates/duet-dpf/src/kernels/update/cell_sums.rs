//! The cells of one key in one run, and the buckets to which they are added when the run ends.

use bytemuck::{Pod, Zeroable};

use super::buckets::EMBEDDING_BLOCKS;
use super::checked_leaves::RESIDUAL_WEIGHTS;
use crate::kernels::vector::{JOINED_LANES, MAX_WIDTH, SIDE_BLOCKS, Vector, unroll};
use crate::lane_pairs::PAIR_RADIX;
use crate::prg::Block;
use crate::range::{BucketSums, CELL_BUCKETS, CELL_TABLES, CellSigns, add_lanes};

/// Lanes 0 to 63: two sides, each in the order [`JOINED_LANES`].
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct JoinedLanes(pub(super) [Block; EMBEDDING_BLOCKS]);

/// The sums of the paired lanes in each bucket, without signs. They are zero between runs.
pub(super) type Cells = [[JoinedLanes; CELL_BUCKETS]; CELL_TABLES];

/// One key's part of [`BucketSums::cell_tables`], and its terms of lanes 0 to 63 in [`BucketSums::residuals`].
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct KeyBuckets {
    embeddings: [[JoinedLanes; CELL_BUCKETS + 1]; CELL_TABLES],
    residuals: [[[u32; 4 * MAX_WIDTH]; CELL_BUCKETS]; CELL_TABLES],
}

impl KeyBuckets {
    /// Adds each of `cells` to its bucket, and clears it.
    #[inline(always)]
    pub(super) fn add_cells<V: Vector>(&mut self, cells: &mut Cells, signs: &CellSigns) {
        let (side_vectors, residual_weights) = (SIDE_BLOCKS / V::WIDTH, &*RESIDUAL_WEIGHTS);
        let mut weights = [0; EMBEDDING_BLOCKS];
        for block in 0..EMBEDDING_BLOCKS {
            weights[block] = residual_weights.get_block(locate_lane_block(block));
        }
        for table in 0..CELL_TABLES {
            let mut total = [V::zeroed(); EMBEDDING_BLOCKS];
            for bucket in 0..CELL_BUCKETS {
                let (cell, sums) = (
                    get_vectors::<V>(&mut cells[table][bucket]),
                    get_vectors::<V>(&mut self.embeddings[table][bucket]),
                );
                let mut residual = V::load(&self.residuals[table][bucket]);
                unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
                    if index < side_vectors {
                        let upper = cell[side_vectors + index];
                        let lower = cell[index].add_integers::<4>(upper.multiply_lanes(V::splat_lane(-PAIR_RADIX as u32)));
                        unroll!(side in [0, 1] {
                            let (lanes, vector) = ([lower, upper][side], side * side_vectors + index);
                            residual = residual.add_integers::<4>(lanes.multiply_lanes(V::load(&weights[vector * V::WIDTH..])));
                            let factors = V::load(&SIGN_FACTORS[4 * V::WIDTH * index..]);
                            let mask = V::splat_lane(signs[table][bucket][side]).multiply_lanes(factors).extend_signs();
                            // A complement alone would make the sum depend on the number of chunks in the run.
                            let lanes = lanes.xor(mask).add_integers::<4>(mask.and(V::splat_lane(1)));
                            (cell[vector], sums[vector]) = (V::zeroed(), sums[vector].add_integers::<4>(lanes));
                            total[vector] = total[vector].add_integers::<4>(lanes);
                        });
                    }
                });
                residual.store(&mut self.residuals[table][bucket]);
            }
            let sums = get_vectors::<V>(&mut self.embeddings[table][CELL_BUCKETS]);
            for vector in 0..2 * side_vectors {
                sums[vector] = sums[vector].add_integers::<4>(total[vector]);
            }
        }
    }

    pub(super) fn add_to_sums(&self, sums: &mut BucketSums) {
        for (sums, JoinedLanes(blocks)) in
            sums.cell_tables.as_flattened_mut().iter_mut().zip(self.embeddings.as_flattened())
        {
            for (index, block) in blocks.iter().enumerate() {
                add_lanes(&mut sums[4 * locate_lane_block(index)..], bytemuck::cast_ref::<_, [u32; 4]>(block));
            }
        }
        for (sum, terms) in sums.residuals.as_flattened_mut().iter_mut().zip(self.residuals.as_flattened()) {
            *sum = terms.iter().copied().fold(*sum, u32::wrapping_add);
        }
    }
}

/// For each of [`JOINED_LANES`], the factor that moves its sign to the top bit.
const SIGN_FACTORS: [u32; JOINED_LANES.len()] = {
    let (mut factors, mut index) = (JOINED_LANES, 0);
    while index < factors.len() {
        factors[index] = 1 << (u32::BITS - 1 - factors[index]);
        index += 1;
    }
    factors
};

#[inline(always)]
pub(super) fn get_vectors<V: Vector>(lanes: &mut JoinedLanes) -> &mut [V] {
    bytemuck::cast_slice_mut(std::slice::from_mut(lanes))
}

/// Returns the block of an embedding that is block `index` of its [`JoinedLanes`].
#[inline(always)]
fn locate_lane_block(index: usize) -> usize {
    index - index % SIDE_BLOCKS + JOINED_LANES[index % SIDE_BLOCKS * 4] as usize / 4
}
