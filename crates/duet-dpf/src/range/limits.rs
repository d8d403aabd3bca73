//! The bounds on one honest row, and the intervals that they imply for the projections of an upload.
//!
//! An upload has at most [`MAX_ROWS`](crate::MAX_ROWS) rows, which are independent of the secret buckets and signs. Each
//! of the three factors below is the least integer that some projection of its kind exceeds with probability below
//! 2^-42 in a round of 371,536 uploads. So a round rejects an honest upload with probability below 2^-40. The tests
//! of this module evaluate the bounds.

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
const EMBEDDING_FACTOR: u32 = 56;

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
    pub(super) fn list_intervals(&self) -> Vec<Interval> {
        let [embedding_norm, bias, count, activity] = self.list_bounds();
        let create_symmetric = |bound: u32| Interval::new(bound.wrapping_neg(), 2 * bound);
        let runs = [
            (Interval::new(0, ACTIVITY_FACTOR * activity), ACTIVITY_PROJECTIONS),
            (create_symmetric(SCALAR_FACTOR * bias), SCALAR_PROJECTIONS),
            (create_symmetric(SCALAR_FACTOR * count), SCALAR_PROJECTIONS),
            (create_symmetric(EMBEDDING_FACTOR * embedding_norm), EMBEDDING_PROJECTIONS),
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
mod tests {
    use super::*;
    use crate::MAX_ROWS;

    /// For one kind of projection in one upload.
    const MAX_FAILURE_PROBABILITY: f64 = 1.0 / (1_u64 << 42) as f64 / 371_536.0;

    /// Returns the least integer that the magnitude of any of `projection_count` sums exceeds rarely enough.
    fn find_chernoff_factor(projection_count: usize, bucket_count: usize, get_moment: fn(f64) -> f64) -> u32 {
        let log_tail = (2.0 * projection_count as f64 / MAX_FAILURE_PROBABILITY).ln();
        let compute_bound =
            |t: f64| (MAX_ROWS as f64 * ((get_moment(t) - 1.0) / bucket_count as f64).ln_1p() + log_tail) / t;
        (1..1000).map(|step| compute_bound(f64::from(step) / 200.0)).fold(f64::MAX, f64::min).ceil() as u32
    }

    #[test]
    fn the_factors_are_the_least_that_keep_the_failure_bound() {
        let compute_tail = |load: u32| {
            let terms = (0..=load).map(|k| f64::from(MAX_ROWS as u32 - k) / f64::from(k + 1) / ACTIVITY_BUCKETS as f64);
            ACTIVITY_PROJECTIONS as f64 * terms.product::<f64>()
        };
        assert_eq!((0..).find(|&load| compute_tail(load) <= MAX_FAILURE_PROBABILITY), Some(ACTIVITY_FACTOR));
        assert_eq!(find_chernoff_factor(2 * SCALAR_PROJECTIONS, SCALAR_BUCKETS, f64::cosh), SCALAR_FACTOR);
        let get_gaussian_moment = |t: f64| (t * t / 2.0).exp();
        assert_eq!(
            find_chernoff_factor(EMBEDDING_PROJECTIONS, EMBEDDING_BUCKETS, get_gaussian_moment),
            EMBEDDING_FACTOR
        );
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
