//! The check of every row of a large catalog, in which rows share their signs.
//!
//! A **cell** is the rows of one bucket in one run of positions. An operator sums it as it is, and only then pays for its
//! signs and its residual. Honest rows seldom share a cell, because the catalog's permutation scatters them over the runs.

use super::limits::{
    BUCKET_PROJECTIONS, EMBEDDING_BUCKETS, EMBEDDING_FACTOR, EMBEDDING_TABLES, SCALAR_BUCKETS, SCALAR_TABLES,
};
use crate::Catalog;

/// A row has the same buckets as in the tables of its other lanes, which also take the residual of a cell.
pub(crate) const CELL_TABLES: usize = SCALAR_TABLES;
pub(crate) const CELL_BUCKETS: usize = SCALAR_BUCKETS;
/// A grouping divides the buckets of one table into groups, each of which has a projection.
pub(super) const GROUPING_COUNT: usize = EMBEDDING_TABLES * BUCKET_PROJECTIONS;
pub(super) const GROUP_BUCKETS: usize = CELL_BUCKETS / EMBEDDING_BUCKETS;

/// Longer runs would span the kernel's chunks.
const MAX_RUN_LENGTH: usize = 2048;
const MIN_SECTION_RUNS: usize = 128;
/// With fewer runs in a section, shared signs need the wider interval [`CROWDED_FACTOR`].
const MIN_SPARSE_RUNS: usize = 512;
const CROWDED_FACTOR: u32 = 62;

/// For each table and bucket of a run, a bit for each of lanes 0 to 63, which is set if the lane is negated.
pub(crate) type CellSigns = [[[u32; 2]; CELL_BUCKETS]; CELL_TABLES];

/// The buckets in the order of their groups, for each grouping.
pub(super) type Groupings = [[u8; CELL_BUCKETS]; GROUPING_COUNT];

/// What the size of a catalog's sections determines.
#[derive(Clone, Copy)]
pub(super) struct CellShape {
    pub(super) run_length: usize,
    /// Replaces [`EMBEDDING_FACTOR`].
    pub(super) embedding_factor: u32,
}

impl CellShape {
    /// Returns `None` for a catalog whose rows are not permuted.
    pub(super) fn from_catalog(catalog: &Catalog) -> Option<Self> {
        let sections = catalog.get_sections();
        sections.is_stratified().then(|| Self::new(sections.locate_section(0).len()))
    }

    /// `section_rows` is the size of the smallest section.
    fn new(section_rows: usize) -> Self {
        let run_length = MAX_RUN_LENGTH.min(1 << (section_rows / MIN_SECTION_RUNS).ilog2());
        let is_sparse = section_rows >= MIN_SPARSE_RUNS * run_length;
        Self { run_length, embedding_factor: if is_sparse { EMBEDDING_FACTOR } else { CROWDED_FACTOR } }
    }
}

/// Sorts the buckets of each grouping by `keys`, which has [`CELL_BUCKETS`] random integers for each.
pub(super) fn sort_groupings(keys: &[u64]) -> Box<Groupings> {
    Box::new(std::array::from_fn(|grouping| {
        let mut buckets = std::array::from_fn(|bucket| bucket as u8);
        buckets.sort_by_key(|&bucket| keys[grouping * CELL_BUCKETS + usize::from(bucket)]);
        buckets
    }))
}

#[cfg(test)]
mod tests {
    use super::super::limits::tests::bound_scalar_failures;
    use super::*;
    use crate::{MAX_ROWS, RangeLimits};

    /// Bounds the chance that a projection of an honest embedding fails. The worst upload has all rows in one section.
    ///
    /// A cell of `m` rows has at most `m` times their norm. So the signs make a projection sub-Gaussian, with the sum of
    /// `m^2` over its group's cells as its variance. The failure grows with every `m`, so independent Poisson counts
    /// understate it by a factor of at most 2. A permutation adds at most `exp(n^2 / 2 (L - n))` to independent positions.
    fn bound_embedding_failure(section_rows: usize) -> f64 {
        const MAX_VARIANCE: usize = 1600;
        let CellShape { run_length, embedding_factor } = CellShape::new(section_rows);
        let (row_count, factor) = (MAX_ROWS as f64, f64::from(embedding_factor));
        let mean = row_count * run_length as f64 / (section_rows * CELL_BUCKETS) as f64;
        let get_ratio = |count: usize| mean / count as f64;
        let count_probabilities =
            Vec::from_iter((0..=64).map(|count| (1..=count).map(get_ratio).product::<f64>() / mean.exp()));
        // The last element has all larger variances.
        let mut probabilities = vec![0.0; MAX_VARIANCE + 1];
        probabilities[0] = 1.0;
        for _ in 0..GROUP_BUCKETS * section_rows.div_ceil(run_length) {
            let mut next = vec![0.0; MAX_VARIANCE + 1];
            for (variance, probability) in probabilities.iter().enumerate() {
                for (count, count_probability) in count_probabilities.iter().enumerate() {
                    next[MAX_VARIANCE.min(variance + count * count)] += probability * count_probability;
                }
            }
            probabilities = next;
        }
        // The mean excess, divided by the length of the interval.
        let bound_failure = |variance: f64| variance / factor.powi(2) * (-factor.powi(2) / (2.0 * variance)).exp();
        let failure: f64 =
            (1..MAX_VARIANCE).map(|variance| probabilities[variance] * bound_failure(variance as f64)).sum();
        let permutation_factor = (row_count.powi(2) / (2 * (section_rows - MAX_ROWS)) as f64).exp();
        (GROUPING_COUNT * EMBEDDING_BUCKETS) as f64 * 2.0 * permutation_factor * (failure + probabilities[MAX_VARIANCE])
    }

    /// These sections have the fewest runs for each run length and factor.
    #[test]
    fn the_largest_round_rejects_an_honest_upload_with_probability_below_2_to_the_minus_40() {
        for section_rows in [1 << 16, 1 << 17, 1 << 18, 1 << 20] {
            let probability = bound_embedding_failure(section_rows) + bound_scalar_failures();
            let exponent = (f64::from(RangeLimits::MAX_ROUND_SIZE) * probability).log2();
            assert!(exponent < -40.0, "section_rows={section_rows} exponent={exponent}");
        }
    }
}
