//! The co-signed settings of the range check, with their defaults.

use duet_dpf::{Catalog, CheckedRows, RangeChallenge, RangeLimits};
use duet_model::{DeviceLimits, MAX_FULLY_CHECKED_ROWS, Rule, UploadLimits};

use crate::{Parameters, Version};

impl Parameters {
    /// Returns the range check's bounds on one row, or `None` under a rule whose uploads have no range check.
    pub fn get_range_limits(&self) -> Option<RangeLimits> {
        UploadLimits::from_settings(&self.learning).map(|limits| RangeLimits {
            embedding_norm: limits.max_embedding_norm,
            bias: limits.max_bias,
            count: 1,
            activity: limits.max_activity,
        })
    }

    /// Returns whether the range check tests all lanes of every row, so that no version's public checked rows matter.
    pub fn is_every_row_checked(&self) -> bool {
        // The differential-privacy mode has no activity lane, on which the guard's limits in other rows would rest.
        self.learning.noise.is_some() || self.options.checks_every_row.unwrap_or(true)
    }

    /// Gives an unset `checks_every_row` its value for uploads that were trained on `base_version`. Before the chain's
    /// `full_check_version`, only a small catalog had every row checked.
    pub fn resolve_checked_rows(&mut self, base_version: Version, full_check_version: Version) {
        let default = base_version >= full_check_version || self.catalog_rows <= MAX_FULLY_CHECKED_ROWS;
        self.options.checks_every_row.get_or_insert(default);
    }

    /// Returns the challenge of a base version in which these parameters are in force. `public_rows` are the checked rows of
    /// that version's [`CheckPeriod`](duet_model::CheckPeriod) in all shards, as indices in the catalog. `sums_cells` is false for
    /// a version before the chain's `full_check_version`, whose uploads can have met the challenge of Duet 0.5.0.
    pub fn create_range_challenge(
        &self,
        catalog: &Catalog,
        secret: &[u8; 32],
        public_rows: Vec<u32>,
        sums_cells: bool,
    ) -> RangeChallenge {
        let checked_rows = match (self.is_every_row_checked(), sums_cells) {
            (true, true) => CheckedRows::AllInCells,
            (true, false) => CheckedRows::All,
            (false, _) => CheckedRows::Sampled { public_rows },
        };
        RangeChallenge::new(catalog, secret, self.get_range_limits(), &checked_rows)
    }

    /// Returns the limits of a device in an epoch, or `None` under a rule whose uploads have no range check.
    pub fn get_device_limits(&self) -> Option<DeviceLimits> {
        (self.learning.rule != Rule::AppSupplied).then(|| DeviceLimits {
            max_listings: self.options.max_device_listings.unwrap_or(DeviceLimits::DEFAULT.max_listings),
            max_failures: self.options.max_device_failures.unwrap_or(DeviceLimits::DEFAULT.max_failures),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_valid_round_exceeds_the_size_for_which_the_range_check_is_derived() {
        let is_valid = |max_round_size, max_staleness| {
            Parameters { max_staleness, ..Parameters::new(100_000, 1_000, max_round_size) }.validate().is_ok()
        };
        assert!(is_valid(3_158_064, 1));
        assert!((0..100).all(|max_staleness| !is_valid(RangeLimits::MAX_ROUND_SIZE + 1, max_staleness)));
    }
}
