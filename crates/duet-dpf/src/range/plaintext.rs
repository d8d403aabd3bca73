//! The verdict on rows in the clear, for training without cryptography.

use bytemuck::Zeroable;
use rand::{Rng, RngExt};

use super::buckets::{BucketSums, add_lanes};
use super::{ACTIVITY_RUN_LENGTH, RangeChallenge, Verdict};
use crate::proof::DEGREE;
use crate::{EMBEDDING_LANE_COUNT, LANE_COUNT, MAX_ROWS, Row};

impl RangeChallenge {
    /// Returns the verdict of the operators on a key with `rows`.
    ///
    /// A projection just outside its interval passes for some shares, which `rng` supplies. Rows within the limits are
    /// valid without a projection, although the operators reject them with probability up to 2^-62.
    pub fn check_rows(&self, rows: &[(u32, Row)], rng: &mut impl Rng) -> Verdict {
        let mut indices = Vec::from_iter(rows.iter().map(|(row, _)| *row));
        indices.sort_unstable();
        let is_well_formed = indices.is_sorted_by(|a, b| a < b)
            && indices.last().is_none_or(|&row| row < self.catalog.row_count())
            && rows.iter().filter(|(_, lanes)| *lanes != [0; LANE_COUNT]).count() <= DEGREE;
        let is_honest = |limits: super::RangeLimits| {
            rows.len() <= MAX_ROWS && rows.iter().all(|(_, lanes)| limits.contains_row(lanes))
        };
        let is_in_range = is_well_formed && (self.limits.is_none_or(is_honest) || self.test_projections(rows, rng));
        Verdict::new(is_well_formed, is_in_range)
    }

    fn test_projections(&self, rows: &[(u32, Row)], rng: &mut dyn Rng) -> bool {
        let sums = self.sum_rows(rows);
        let intervals = self.limits.map_or(Vec::new(), |limits| limits.list_intervals(self.get_embedding_factor()));
        let mut projections = intervals.iter().zip(sums.project(self)).zip(&self.offsets);
        sums.list_zero_sums().iter().all(|&sum| sum == 0)
            && projections.all(|((interval, projection), offset)| {
                let helper_share = rng.random::<u32>().wrapping_add(*offset);
                let leader_share = helper_share.wrapping_add(projection).wrapping_sub(interval.start);
                let [leader, helper] = [leader_share, helper_share].map(|share| interval.compute_quotient(share));
                [leader, interval.decrement_quotient(leader)].contains(&helper)
            })
    }

    fn sum_rows(&self, rows: &[(u32, Row)]) -> BucketSums {
        let mut positions = Vec::from_iter(rows.iter().map(|(row, _)| *row));
        self.catalog.get_leaf_order().permute_rows(&mut positions);
        let mut sums = BucketSums::zeroed();
        for (position, (_, lanes)) in positions.into_iter().zip(rows) {
            let (positions, lanes) = (position as usize..position as usize + 1, lanes.map(|lane| lane as u32));
            for (table, first_bucket) in sums.activities.iter_mut().zip(self.list_first_buckets(positions.clone())[0]) {
                let bucket = (usize::from(first_bucket) + positions.start % ACTIVITY_RUN_LENGTH) % table.len();
                add_lanes(&mut table[bucket..][..1], &lanes[EMBEDDING_LANE_COUNT + 2..]);
            }
            for (position, secret) in self.list_checked_positions(positions) {
                let apply_signs = |signs: [u32; 3]| -> [u32; LANE_COUNT] {
                    std::array::from_fn(|lane| match signs[lane / 32] >> (lane % 32) & 1 {
                        0 => lanes[lane],
                        _ => lanes[lane].wrapping_neg(),
                    })
                };
                let signed_lanes = apply_signs([0, 1, 2].map(|index| secret.get_signs(index)));
                if let Some(run_length) = self.get_run_length() {
                    let signs = self.derive_cell_signs(position / run_length);
                    for (index, table) in sums.cell_tables.iter_mut().enumerate() {
                        let bucket = secret.get_scalar_bucket(index);
                        let [lower, upper] = signs[index][bucket];
                        add_lanes(&mut table[bucket], &apply_signs([lower, upper, 0]));
                    }
                } else {
                    for (index, table) in sums.embeddings.iter_mut().enumerate() {
                        add_lanes(&mut table[secret.get_embedding_bucket(index)], &signed_lanes);
                    }
                }
                for (index, table) in sums.scalars.iter_mut().enumerate() {
                    add_lanes(&mut table[secret.get_scalar_bucket(index)], &signed_lanes[EMBEDDING_LANE_COUNT..]);
                }
            }
        }
        sums
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::ChaCha8Rng;

    use super::*;
    use crate::{Catalog, CheckedRows, RangeLimits};

    #[test]
    fn the_projections_of_rows_at_the_limits_are_in_range() {
        let (catalog, rng) = (Catalog::new(70_000, [1; 32]).unwrap(), &mut ChaCha8Rng::seed_from_u64(1));
        for case in 0..2000 {
            // Parallel rows have the largest variance, and a square number of lanes reaches the norm exactly.
            let (lane_bound, lane_root) = (1 << rng.random_range(0..=17), rng.random_range(1..=8));
            let [bias, count, activity] = [(); 3].map(|()| rng.random_range(0..=1) << rng.random_range(0..=20));
            let limits = RangeLimits { embedding_norm: lane_bound * lane_root, bias, count, activity };
            let mut lanes = [0; LANE_COUNT];
            lanes[..lane_root.pow(2) as usize].fill(lane_bound as i32);
            lanes[EMBEDDING_LANE_COUNT..].copy_from_slice(&[-(bias as i32), count as i32, activity as i32, 0]);
            assert!(limits.contains_row(&lanes));
            let first_row = rng.random_range(0..69_000);
            let rows = Vec::from_iter((first_row..).take(MAX_ROWS).map(|row| (row, lanes)));
            for checked_rows in [CheckedRows::All, CheckedRows::AllInCells] {
                let challenge = RangeChallenge::new(&catalog, &rng.random(), Some(limits), &checked_rows);
                assert!(challenge.test_projections(&rows, rng), "case={case} {limits:?} {checked_rows:?}");
            }
        }
    }
}
