//! Selects the public checked rows of a version: those in which the range check tests every lane of an upload that was
//! trained on it. They are the rows in which a reversal would cancel the most, and those that have had one.
//!
//! Each shard selects its own rows when the first version of a [`CheckPeriod`] is built, so no worker needs the whole
//! table. Later versions keep the selection for as long as an upload can have been trained in that period.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use super::volume::Volume;
use crate::MAX_RATING_COUNT;

/// The number of versions in each check period after the first few.
const PERIOD_LENGTH: u64 = 16;
/// Up to this many rows, the check covers all by default. That costs up to 44% more CPU time, but a few unchecked rows are a
/// large part of so small a model (`journal/guard-after-the-range-check.md`).
pub const MAX_FULLY_CHECKED_ROWS: u32 = 1 << 15;
/// The selection's *budget* is one in this many rows of the catalog, and at least [`MIN_BUDGET_ROWS`] or, if that is less, one
/// in [`SMALL_BUDGET_DIVISOR`].
const BUDGET_DIVISOR: u32 = 64;
const MIN_BUDGET_ROWS: u32 = MAX_FULLY_CHECKED_ROWS / 2;
const SMALL_BUDGET_DIVISOR: u32 = 4;

/// Consecutive versions that share the range check's secrets and its checked rows.
///
/// A new model learns its popular rows quickly, so periods start at the versions 0, 1, 2, 4 and 8, and then at each
/// multiple of 16.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct CheckPeriod(u64);

impl CheckPeriod {
    /// Returns the period that holds `version`.
    pub fn from_version(version: u64) -> Self {
        Self(match version {
            0 => 0,
            1..PERIOD_LENGTH => 1 << version.ilog2(),
            _ => version - version % PERIOD_LENGTH,
        })
    }

    /// Returns the period's first version.
    pub fn get_first_version(self) -> u64 {
        self.0
    }

    /// Returns the ascending periods that hold any of `versions`.
    pub fn list_periods(versions: RangeInclusive<u64>) -> impl Iterator<Item = Self> {
        let get_next = |period: &Self| period.0.checked_add(period.0.clamp(1, PERIOD_LENGTH)).map(Self);
        std::iter::successors(Some(Self::from_version(*versions.start())), get_next)
            .take_while(move |period| period.0 <= *versions.end())
    }
}

/// The ascending indices of one shard's checked rows in each recent period. A period that is absent has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct CheckedRows(pub BTreeMap<CheckPeriod, Vec<u32>>);

/// The evidence that a row is popular.
#[derive(Clone, Copy)]
pub(super) struct Popularity {
    /// The contributions in a recent epoch.
    pub contribution_count: u32,
    /// The count lane. It includes imported raters, so it ranks rows that have no contributions yet.
    pub rater_count: u32,
    /// The row's recent share of a round's uploads.
    pub volume: Volume,
}

impl CheckedRows {
    /// Returns whether the row `index` is checked in each of `versions`.
    pub fn is_always_checked(&self, index: u32, versions: RangeInclusive<u64>) -> bool {
        let has_row = |period| self.0.get(&period).is_some_and(|indices| indices.binary_search(&index).is_ok());
        CheckPeriod::list_periods(versions).all(has_row)
    }

    /// Removes the periods that end before `version`.
    pub fn remove_before(&mut self, version: u64) {
        self.0 = self.0.split_off(&CheckPeriod::from_version(version));
    }

    /// Selects the rows of `period`. `popularities` covers each row of the shard.
    ///
    /// The shard's most popular rows get its share of the budget. Popular rows can crowd into few shards, so a row is
    /// also selected if its share of a round is one that at most a budget of rows can have.
    pub fn select_rows(
        &mut self,
        period: CheckPeriod,
        catalog_rows: u32,
        popularities: &[Popularity],
        required_indices: impl Iterator<Item = u32>,
    ) {
        let budget_rows =
            (catalog_rows / BUDGET_DIVISOR).max(MIN_BUDGET_ROWS.min(catalog_rows.div_ceil(SMALL_BUDGET_DIVISOR)));
        let quota = (popularities.len() as u64 * u64::from(budget_rows)).div_ceil(catalog_rows.into()) as usize;
        let list_rows = || (0_u32..).zip(popularities);
        let get_rank = |(index, row): (u32, &Popularity)| (Reverse((row.contribution_count, row.rater_count)), index);
        let mut ranks = Vec::from_iter(list_rows().map(get_rank).filter(|(Reverse(counts), _)| *counts > (0, 0)));
        if quota < ranks.len() {
            ranks.select_nth_unstable(quota);
            ranks.truncate(quota);
        }
        let min_volume = Volume::from_share(MAX_RATING_COUNT as u32, budget_rows);
        let busy_indices = list_rows().filter(|(_, row)| row.volume >= min_volume).map(|(index, _)| index);
        let indices = ranks.into_iter().map(|(_, index)| index).chain(busy_indices).chain(required_indices);
        self.0.insert(period, Vec::from_iter(BTreeSet::from_iter(indices)));
    }
}
