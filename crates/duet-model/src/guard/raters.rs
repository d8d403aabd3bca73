//! Tracks who really contributes to each row. Its lanes also count imported raters, forged ones and those who have left.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disclosure::{BASE_RATE, NOISELESS_RATE};
use crate::row::count_local_raters;
use crate::{COUNT_LANE, DeviceLimits, MAX_RATER_COUNT, Row};

/// The most rounds of two periods that list one device by default. They overlap three periods of the device limit.
const MAX_DEVICE_ROUND_COUNT: u32 = 3 * DeviceLimits::DEFAULT.max_listings as u32;

/// The contributions to one row in this deployment. A *period* is `rounds_per_epoch` rounds with uploads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct RaterHistory {
    /// The phones that have counted themselves. A restore does not change it.
    rater_count: u32,
    /// The contributions in the current period and in the preceding one. With one round an epoch, the highest recent
    /// number that one round attests, and the highest that two rounds do.
    contribution_counts: [u32; 2],
    /// The number of *active* rounds, which have several contributions, in the current period and in the preceding one.
    active_round_counts: [u8; 2],
}

impl RaterHistory {
    /// Returns the history of a row that the guard has not seen. Its local raters are assumed to be active.
    pub fn from_row(row: &Row, rounds_per_epoch: u32) -> Self {
        let rater_count = count_local_raters(row);
        let active_round_count = if rater_count / rounds_per_epoch < BASE_RATE as u32 { 0 } else { u8::MAX };
        Self { rater_count, contribution_counts: [rater_count; 2], active_round_counts: [0, active_round_count] }
    }

    pub fn start_period(&mut self, rounds_per_epoch: u32) {
        self.active_round_counts = [0, self.active_round_counts[0]];
        if rounds_per_epoch > 1 {
            self.contribution_counts = [0, self.contribution_counts[0]];
        }
    }

    /// Records a round with `count` contributions, of which `first_count` are from new raters.
    pub fn record_sum(&mut self, count: u32, first_count: u32, rounds_per_epoch: u32) {
        self.record_round(count, count >= (rounds_per_epoch / 4).clamp(2, 4), rounds_per_epoch);
        self.rater_count = self.rater_count.saturating_add(first_count);
    }

    /// The contributions in a sum that fails are unknown, so the round counts as an average one.
    pub fn record_failure(&mut self, rounds_per_epoch: u32) {
        if rounds_per_epoch > 1 {
            let count = self.contribution_counts[1] / rounds_per_epoch;
            self.record_round(count, self.has_lasting_traffic(rounds_per_epoch), rounds_per_epoch);
        }
    }

    /// Returns the raters in the count lane of `row` without the imported ones. No phone counts itself in a row at the
    /// cap, so that count stays.
    pub fn count_raters(&self, row: &Row) -> u32 {
        match row[COUNT_LANE].max(0).cast_unsigned() {
            count @ MAX_RATER_COUNT.. => count,
            count => count.min(self.rater_count),
        }
    }

    /// Returns the number of contributions in a recent epoch.
    pub fn count_recent_contributions(&self) -> u32 {
        self.contribution_counts[0].max(self.contribution_counts[1])
    }

    /// Returns whether more rounds were active than one device can forge.
    pub fn has_lasting_traffic(&self, rounds_per_epoch: u32) -> bool {
        let min_round_count = match rounds_per_epoch {
            ..=1 => 0,
            2..=4 => 2,
            // In so short an epoch, one device can be in as many rounds as the raters of a frequent row.
            _ if rounds_per_epoch / 2 <= MAX_DEVICE_ROUND_COUNT => 3,
            _ => (rounds_per_epoch / 8).clamp(MAX_DEVICE_ROUND_COUNT + 1, u8::MAX.into()),
        };
        self.active_round_counts.into_iter().map(u32::from).sum::<u32>() >= min_round_count
    }

    /// With one round an epoch, returns the rate that two rounds attest, if phones would add less noise for a higher one
    /// that only one round does.
    pub fn get_rate_limit(&self) -> Option<f32> {
        let [claimed_count, confirmed_count] = self.contribution_counts;
        // If all raters start in one round, only their repeats can confirm it. One honest upload also gives a rater this rate.
        let rate = if confirmed_count == 0 { BASE_RATE } else { confirmed_count as f32 };
        (claimed_count > confirmed_count && rate < NOISELESS_RATE).then_some(rate)
    }

    fn record_round(&mut self, count: u32, is_active: bool, rounds_per_epoch: u32) {
        self.active_round_counts[0] = self.active_round_counts[0].saturating_add(is_active.into());
        let [first, second] = self.contribution_counts;
        // Two raters who have counted themselves in different rounds repeat together.
        let earlier_count = first.max(self.rater_count.min(BASE_RATE as u32));
        self.contribution_counts = match rounds_per_epoch {
            // The decay ends at 2, so the raters of a row can return after rounds without them.
            1 => [count.max(first - first / 3), count.min(earlier_count).max(second - second / 3)],
            _ => [first.saturating_add(count), second],
        };
    }
}
