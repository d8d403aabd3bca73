//! The values that the range check tests, which are linear in the rows.

use borsh::{BorshDeserialize, BorshSerialize};

use super::RangeChallenge;
use super::buckets::{BucketSums, add_lanes};

/// One operator's shares of the values, or one range's terms in them. Empty without limits.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Projections {
    /// Those that have an interval.
    pub(super) values: Vec<u32>,
    pub(super) zero_sums: Vec<u32>,
}

impl Projections {
    /// The terms of exactly one range must have `includes_offsets`.
    pub(crate) fn new(challenge: &RangeChallenge, sums: &BucketSums, includes_offsets: bool) -> Self {
        let mut values = sums.project(challenge);
        if includes_offsets {
            add_lanes(&mut values, &challenge.offsets);
        }
        Self { values, zero_sums: sums.list_zero_sums() }
    }

    pub(crate) fn add_terms(&mut self, terms: &Self) {
        add_lanes(&mut self.values, &terms.values);
        add_lanes(&mut self.zero_sums, &terms.zero_sums);
    }
}
