//! The bounds on one honest row, and the intervals that they imply for the projections of an upload.
//!
//! An upload has at most [`MAX_ROWS`](crate::MAX_ROWS) rows, which are independent of the secret buckets, signs and offsets.
//! The offset makes a projection that is `e` outside an interval of length `l` fail with probability at most `e / l`. So the
//! mean excess over the three factors below bounds the chance that an honest upload is rejected: 2^-65, or 2^-43 in a round of
//! [`RangeLimits::MAX_ROUND_SIZE`]. The tests of this module evaluate the bounds. [Cells](super::cells) have their own.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{EMBEDDING_LANE_COUNT, Row};

/// The activity lane of every row is summed into one bucket of each of this many tables.
pub(crate) const ACTIVITY_TABLES: usize = 2;
pub(crate) const ACTIVITY_BUCKETS: usize = 256;
/// This many consecutive positions go to consecutive buckets, from a secret one, so that the kernel adds whole vectors.
/// A run covers less than half of a table. Otherwise a periodic pattern would cancel at many offsets.
pub(crate) const ACTIVITY_RUN_LENGTH: usize = 32;
/// A bucket has more than `k` of `n` rows with probability at most `C(n, k + 1) / ACTIVITY_BUCKETS^(k + 1)`.
const ACTIVITY_FACTOR: u32 = 22;

/// The bias, the count, lane 67 and the checksum's residual of a checked row are summed into these tables.
pub(crate) const SCALAR_TABLES: usize = 2;
pub(crate) const SCALAR_BUCKETS: usize = 64;
/// A Chernoff bound. A row within the limit 1 adds to a bucket a term whose moment-generating function is at most
/// `1 + (cosh(t) - 1) / SCALAR_BUCKETS`.
const SCALAR_FACTOR: u32 = 29;

/// Two forged embeddings cancel only if they share a bucket in every table, which has probability 2^-12.
pub(crate) const EMBEDDING_TABLES: usize = 3;
pub(crate) const EMBEDDING_BUCKETS: usize = 16;
/// Projections of each bucket of embeddings.
pub(crate) const BUCKET_PROJECTIONS: usize = 9;
/// A Chernoff bound. For any weights of magnitude at most 1, the signs make the projection of a row of norm 1
/// sub-Gaussian, so its term has the moment-generating function `1 + (exp(t^2 / 2) - 1) / EMBEDDING_BUCKETS` at most.
pub(super) const EMBEDDING_FACTOR: u32 = 56;

const ACTIVITY_PROJECTIONS: usize = ACTIVITY_TABLES * ACTIVITY_BUCKETS;
/// For each of the bias and the count.
const SCALAR_PROJECTIONS: usize = SCALAR_TABLES * SCALAR_BUCKETS;
const EMBEDDING_PROJECTIONS: usize = EMBEDDING_TABLES * EMBEDDING_BUCKETS * BUCKET_PROJECTIONS;
/// Each projection is compared with its interval, for which the phone sends 8 bytes.
pub(crate) const PROJECTION_COUNT: usize = ACTIVITY_PROJECTIONS + 2 * SCALAR_PROJECTIONS + EMBEDDING_PROJECTIONS;

/// A quotient's residue modulo this number selects one message of an oblivious transfer.
pub(crate) const RESIDUE_COUNT: usize = 3;

/// Bounds on each row of an honest upload, in lane values. Lane 67 of such a row is zero.
///
/// A bound above [`MAX`](Self::MAX) counts as that value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct RangeLimits {
    /// The Euclidean norm of lanes 0 to 63.
    pub embedding_norm: u32,
    /// The magnitude of lane 64.
    pub bias: u32,
    /// The magnitude of lane 65.
    pub count: u32,
    /// Lane 66, which is not negative.
    pub activity: u32,
}

impl RangeLimits {
    /// The largest bound. Its intervals cover less than a 32nd of the values of a lane.
    pub const MAX: u32 = 1 << 20;
    /// The most uploads in a round for which the chance of a wrong rejection is derived.
    pub const MAX_ROUND_SIZE: u32 = 1 << 22;

    /// Returns whether `row` is within all bounds.
    pub fn contains_row(&self, row: &Row) -> bool {
        let [embedding_norm, max_bias, max_count, max_activity] = self.list_bounds();
        let (embedding, &[bias, count, activity, last_lane]) = row.split_last_chunk().expect("a row has 4 scalars");
        debug_assert_eq!(embedding.len(), EMBEDDING_LANE_COUNT);
        let squares = embedding.iter().map(|lane| u64::from(lane.unsigned_abs()).pow(2));
        squares.fold(0, u64::saturating_add) <= u64::from(embedding_norm).pow(2)
            && bias.unsigned_abs() <= max_bias
            && count.unsigned_abs() <= max_count
            && activity as u32 <= max_activity
            && last_lane == 0
    }

    /// Returns the interval of each projection, in the order of [`BucketSums::project`](super::buckets::BucketSums).
    pub(super) fn list_intervals(&self, embedding_factor: u32) -> Vec<Interval> {
        let [embedding_norm, bias, count, activity] = self.list_bounds();
        let create_symmetric = |bound: u32| Interval::new(bound.wrapping_neg(), 2 * bound);
        let runs = [
            (Interval::new(0, ACTIVITY_FACTOR * activity), ACTIVITY_PROJECTIONS),
            (create_symmetric(SCALAR_FACTOR * bias), SCALAR_PROJECTIONS),
            (create_symmetric(SCALAR_FACTOR * count), SCALAR_PROJECTIONS),
            (create_symmetric(embedding_factor * embedding_norm), EMBEDDING_PROJECTIONS),
        ];
        runs.into_iter().flat_map(|(interval, count)| std::iter::repeat_n(interval, count)).collect()
    }

    pub(super) fn list_bounds(&self) -> [u32; 4] {
        [self.embedding_norm, self.bias, self.count, self.activity].map(|bound| bound.min(Self::MAX))
    }
}

/// The values that an honest projection can have, modulo 2^32.
#[derive(Clone, Copy)]
pub(super) struct Interval {
    pub(super) start: u32,
    /// The number of quotients. It is the largest multiple of [`RESIDUE_COUNT`] at which one spans the interval.
    pub(super) modulus: u32,
}

impl Interval {
    fn new(start: u32, length: u32) -> Self {
        let residue_count = RESIDUE_COUNT as u64;
        Self { start, modulus: ((1 << 32) / (u64::from(length.max(1)) * residue_count) * residue_count) as u32 }
    }

    /// If `a - b` is at most the interval's length, their quotients differ by 0 or 1 modulo [`Self::modulus`].
    pub(super) fn compute_quotient(&self, value: u32) -> u32 {
        ((u64::from(value) * u64::from(self.modulus)) >> 32) as u32
    }

    /// Returns the quotient before `quotient`, in constant time.
    pub(super) fn decrement_quotient(&self, quotient: u32) -> u32 {
        quotient.wrapping_sub(1).wrapping_add(self.modulus * u32::from(quotient == 0))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::MAX_ROWS;

    /// Bounds the chance that any of `projection_count` sums fails the interval from `-factor` to `factor`.
    fn bound_symmetric_failure(
        projection_count: usize,
        bucket_count: usize,
        factor: u32,
        get_moment: fn(f64) -> f64,
    ) -> f64 {
        // For any `t > 0`, an excess `x` is at most `exp(t x - 1) / t`.
        let bound_mean_excess = |t: f64| {
            let log_moment = MAX_ROWS as f64 * ((get_moment(t) - 1.0) / bucket_count as f64).ln_1p();
            2.0 * (log_moment - t * f64::from(factor) - 1.0).exp() / t
        };
        let mean_excess = (1..1000).map(|step| bound_mean_excess(f64::from(step) / 200.0)).fold(f64::MAX, f64::min);
        projection_count as f64 * mean_excess / f64::from(2 * factor)
    }

    /// Bounds the chance that a projection of an honest upload's activities, biases or counts fails.
    pub(in crate::range) fn bound_scalar_failures() -> f64 {
        let bound_tail = |load: u32| {
            let terms = (0..=load).map(|k| f64::from(MAX_ROWS as u32 - k) / f64::from(k + 1) / ACTIVITY_BUCKETS as f64);
            terms.product::<f64>()
        };
        let mean_excess: f64 = (ACTIVITY_FACTOR..MAX_ROWS as u32).map(bound_tail).sum();
        ACTIVITY_PROJECTIONS as f64 * mean_excess / f64::from(ACTIVITY_FACTOR)
            + bound_symmetric_failure(2 * SCALAR_PROJECTIONS, SCALAR_BUCKETS, SCALAR_FACTOR, f64::cosh)
    }

    #[test]
    fn the_largest_round_rejects_an_honest_upload_with_probability_below_2_to_the_minus_43() {
        let get_gaussian_moment = |t: f64| (t * t / 2.0).exp();
        let probabilities = [
            bound_scalar_failures(),
            bound_symmetric_failure(EMBEDDING_PROJECTIONS, EMBEDDING_BUCKETS, EMBEDDING_FACTOR, get_gaussian_moment),
        ];
        let round_probability = f64::from(RangeLimits::MAX_ROUND_SIZE) * probabilities.iter().sum::<f64>();
        assert!(round_probability.log2() < -43.0, "{:?}", probabilities.map(f64::log2));
    }

    /// The shares are spread evenly over all 2^32 values, as the offset spreads them.
    #[test]
    fn a_projection_fails_in_proportion_to_its_excess() {
        const SHARE_COUNT: u32 = 1 << 18;
        for length in [22, 58, 7_280, 2 * EMBEDDING_FACTOR * RangeLimits::MAX] {
            let interval = Interval::new(0, length);
            for excess in [1, length / 10, length / 2] {
                for value in [length + excess, excess.wrapping_neg()] {
                    let has_failed = |share: &u32| {
                        let [leader, helper] =
                            [share.wrapping_add(value), *share].map(|share| interval.compute_quotient(share));
                        ![leader, interval.decrement_quotient(leader)].contains(&helper)
                    };
                    let shares = (0..SHARE_COUNT).map(|step| step.wrapping_mul(0x9e37_79b9));
                    let rate = shares.filter(has_failed).count() as f64 / f64::from(SHARE_COUNT);
                    let bound = f64::from(excess) / f64::from(length);
                    assert!(rate <= bound + 0.002, "length={length} value={value} rate={rate}");
                }
            }
        }
    }

    #[test]
    fn quotients_are_adjacent_within_an_interval_and_not_beyond_twice_its_length() {
        for length in [1, 22, 58, 11_200, 2 * EMBEDDING_FACTOR * RangeLimits::MAX] {
            let interval = Interval::new(0, length);
            let margin = length / 8 + 1;
            let cases =
                [(0, true), (length, true), (2 * length + margin, false), ((length + margin).wrapping_neg(), false)];
            let shares = (0..40_000_u32).map(|step| step.wrapping_sub(20_000).wrapping_mul(length.div_ceil(10_000)));
            for (share, (value, expected)) in shares.flat_map(|share| cases.map(|case| (share, case))) {
                let [leader, helper] = [share.wrapping_add(value), share].map(|share| interval.compute_quotient(share));
                let is_adjacent = [leader, interval.decrement_quotient(leader)].contains(&helper);
                assert_eq!(is_adjacent, expected, "length={length} share={share} value={value}");
            }
        }
    }
}
