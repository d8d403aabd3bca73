//! The sums of one upload's rows, or of one share of them, in the secret buckets.

use bytemuck::{Pod, Zeroable};

use super::RangeChallenge;
use super::cells::{CELL_BUCKETS, CELL_TABLES, GROUP_BUCKETS};
use super::limits::{
    ACTIVITY_BUCKETS, ACTIVITY_TABLES, BUCKET_PROJECTIONS, EMBEDDING_BUCKETS, EMBEDDING_TABLES, PROJECTION_COUNT,
    SCALAR_BUCKETS, SCALAR_TABLES,
};
use crate::EMBEDDING_LANE_COUNT;

/// For each table and projection, a weight of -1, 0 or 1 for each lane. The buckets of a table share them.
pub(super) type ProjectionWeights = [[[u32; EMBEDDING_LANE_COUNT]; BUCKET_PROJECTIONS]; EMBEDDING_TABLES];

/// All sums wrap. Each field is indexed by table and then by bucket.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct BucketSums {
    /// Lane 66 of every row.
    pub(crate) activities: [[u32; ACTIVITY_BUCKETS]; ACTIVITY_TABLES],
    /// Lanes 0 to 63 of the checked rows, times their signs.
    pub(crate) embeddings: [[[u32; EMBEDDING_LANE_COUNT]; EMBEDDING_BUCKETS]; EMBEDDING_TABLES],
    /// Replaces `embeddings` if the check sums cells. The last bucket of a table is the sum of the others.
    pub(crate) cell_tables: [[[u32; EMBEDDING_LANE_COUNT]; CELL_BUCKETS + 1]; CELL_TABLES],
    /// Lanes 64 to 67 of the checked rows, times their signs.
    pub(crate) scalars: [[[u32; 4]; SCALAR_BUCKETS]; SCALAR_TABLES],
    /// The low 32 bits of the checked rows' residuals; see [`RowTotal::compute_residual`](crate::RowTotal).
    pub(crate) residuals: [[u32; SCALAR_BUCKETS]; SCALAR_TABLES],
}

impl BucketSums {
    /// Returns the projections of the activities, the biases, the counts and the embeddings, in that order.
    pub(super) fn project(&self, challenge: &RangeChallenge) -> Vec<u32> {
        let mut projections = Vec::with_capacity(PROJECTION_COUNT);
        projections.extend(self.activities.as_flattened());
        for lane in [0, 1] {
            projections.extend(self.scalars.as_flattened().iter().map(|scalars| scalars[lane]));
        }
        let Some(groupings) = &challenge.groupings else {
            for (buckets, weights) in self.embeddings.iter().zip(&*challenge.weights) {
                for bucket in buckets {
                    projections.extend(weights.iter().map(|weights| multiply_lanes(bucket, weights)));
                }
            }
            return projections;
        };
        for (index, (buckets, weights)) in groupings.iter().zip(challenge.weights.as_flattened()).enumerate() {
            let project_bucket = |&bucket: &u8| {
                multiply_lanes(&self.cell_tables[index % CELL_TABLES][usize::from(bucket) % CELL_BUCKETS], weights)
            };
            projections.extend(
                buckets.chunks(GROUP_BUCKETS).map(|group| group.iter().map(project_bucket).fold(0, u32::wrapping_add)),
            );
        }
        projections
    }

    /// Returns whether the tables of each kind have equal totals, as they do unless a sum has changed in memory.
    ///
    /// The tables of cells have different signs, so each has its own total. A changed cell shows in the residuals.
    pub(crate) fn is_consistent(&self) -> bool {
        let matches_total = |[buckets @ .., total]: &[[u32; EMBEDDING_LANE_COUNT]; CELL_BUCKETS + 1]| {
            sum_buckets(buckets.as_flattened(), EMBEDDING_LANE_COUNT) == total
        };
        have_equal_totals(&self.activities, 1)
            && self.cell_tables.iter().all(matches_total)
            && have_equal_totals(&self.embeddings, EMBEDDING_LANE_COUNT)
            && have_equal_totals(&self.scalars, 4)
            && have_equal_totals(&self.residuals, 1)
    }

    /// Returns the sums that are zero for an honest upload: those of lane 67, and then those of the residuals.
    pub(super) fn list_zero_sums(&self) -> Vec<u32> {
        let last_lanes = self.scalars.as_flattened().iter().map(|scalars| scalars[3]);
        last_lanes.chain(self.residuals.as_flattened().iter().copied()).collect()
    }
}

/// Each bucket of `tables` has `lane_count` lanes.
fn have_equal_totals<T: Pod>(tables: &[T], lane_count: usize) -> bool {
    let totals = Vec::from_iter(tables.iter().map(|table| sum_buckets(bytemuck::cast_slice(&[*table]), lane_count)));
    totals.iter().all(|total| *total == totals[0])
}

#[inline(never)]
fn sum_buckets(table: &[u32], lane_count: usize) -> Vec<u32> {
    let mut total = vec![0_u32; lane_count];
    table.chunks(lane_count).for_each(|bucket| add_lanes(&mut total, bucket));
    total
}

pub(crate) fn add_lanes(sums: &mut [u32], lanes: &[u32]) {
    sums.iter_mut().zip(lanes).for_each(|(sum, lane)| *sum = sum.wrapping_add(*lane));
}

/// Returns the inner product. Inlined, its unrolled copies take the compiler minutes to vectorize.
#[inline(never)]
fn multiply_lanes(lanes: &[u32; EMBEDDING_LANE_COUNT], weights: &[u32; EMBEDDING_LANE_COUNT]) -> u32 {
    lanes.iter().zip(weights).fold(0, |sum, (lane, weight)| sum.wrapping_add(lane.wrapping_mul(*weight)))
}

/// The signs and the buckets of one checked row.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct RowSecret(pub(super) [u8; 16]);

impl RowSecret {
    /// Returns a bit for each of the 32 lanes from `32 * index`, which is set if the lane is negated.
    #[inline(always)]
    pub(crate) fn get_signs(&self, index: usize) -> u32 {
        u32::from_le_bytes(self.0.as_chunks().0[index])
    }

    #[inline(always)]
    pub(crate) fn get_embedding_bucket(&self, table: usize) -> usize {
        usize::from(self.0[9 + table]) % EMBEDDING_BUCKETS
    }

    #[inline(always)]
    pub(crate) fn get_scalar_bucket(&self, table: usize) -> usize {
        usize::from(self.0[9 + EMBEDDING_TABLES + table]) % SCALAR_BUCKETS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_in_any_sum_makes_the_tables_inconsistent() {
        let mut sums = BucketSums::zeroed();
        for index in 0..size_of::<BucketSums>() / size_of::<u32>() {
            for is_consistent in [false, true] {
                bytemuck::cast_slice_mut::<_, u32>(std::slice::from_mut(&mut sums))[index] ^= 1 << (index % 32);
                assert_eq!(sums.is_consistent(), is_consistent, "index={index}");
            }
        }
    }
}
