//! Tracks the number of contributions to each row, of which an admitted upload can forge a few dozen.
//!
//! A *surge* is a round with far more contributions than the row's recent rounds had. Until another round confirms it,
//! the row's mark gives phones the rate without the surge.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::splice::Splice;
use super::volume::{RoundSize, Volume};
use crate::ConfirmedRate;

/// A surge that is never confirmed limits the row's rate until the row has had this many times its contributions.
const DILUTION_FACTOR: u64 = 16;
/// A restored row's mark replaces the phones' measurements for this many epochs.
const RESTORE_EPOCH_COUNT: u64 = 2;
/// After this many similar rounds, a row's recent volume is rarely low by chance (`journal/bugs/first-rounds-were-suspect.md`).
const HISTORY_ROUND_COUNT: u8 = 3;

/// The number of consecutive tested rounds, up to the latest, since one was over twice as large as its predecessor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct HistoryLength(u8);

impl HistoryLength {
    /// A surge in the preceding round then had a whole history.
    pub const FULL: Self = Self(HISTORY_ROUND_COUNT + 2);
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Traffic {
    /// The size of the latest round that was tested.
    round_size: RoundSize,
    /// Whether that round was so much smaller than the one before that it does not show a fall in a row's volume.
    has_round_shrunk: bool,
    /// The recent volume of each row, surges included.
    peaks: Vec<Volume>,
    discounts: BTreeMap<u32, Discount>,
    /// The round of the latest restore of each row that had traffic then.
    restore_rounds: BTreeMap<u32, u64>,
}

/// The state of a row whose lanes hold unconfirmed contributions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Discount {
    /// The recent volume without surges.
    confirmed: Volume,
    /// The number of active raters before the first surge. They can return after rounds without them.
    rater_count: u32,
    /// The number of further contributions that dilute the earlier surges.
    remaining_count: u64,
    /// The surge that the next round judges.
    surge: Option<Surge>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Surge {
    round: u64,
    round_size: RoundSize,
    volume: Volume,
    /// The row's recent volume before the surge.
    reference: Volume,
    contribution_count: u64,
}

impl Traffic {
    pub fn from_peaks(peaks: Vec<Volume>) -> Self {
        Self { peaks, ..Self::default() }
    }

    pub fn append_rows(&mut self, source: &Self, splice: &Splice) {
        self.round_size = self.round_size.max(source.round_size);
        self.has_round_shrunk |= source.has_round_shrunk;
        splice.append_values(&mut self.peaks, &source.peaks);
        splice.append_entries(&mut self.discounts, &source.discounts);
        splice.append_entries(&mut self.restore_rounds, &source.restore_rounds);
    }

    pub fn start_round(&mut self, upload_count: u64, row_count: usize, history: &mut HistoryLength) {
        self.peaks.resize(row_count, Volume::default());
        if upload_count > 0 {
            let has_round_grown = RoundSize::new(upload_count / 2) > self.round_size;
            *history =
                HistoryLength(if has_round_grown { 1 } else { history.0.saturating_add(1) }).min(HistoryLength::FULL);
            self.has_round_shrunk = RoundSize::new(4 * upload_count) < self.round_size;
            self.round_size = RoundSize::new(upload_count);
        }
    }

    /// Returns the recent volume of the row `index`, surges included.
    pub fn get_peak(&self, index: u32) -> Volume {
        self.peaks[index as usize]
    }

    /// Records that the row `index`, which had `rater_count` active raters, has `contribution_count` contributions in
    /// `round`. Returns the round of the row's preceding surge if it is suspect.
    pub fn record_count(
        &mut self,
        index: u32,
        round: u64,
        rater_count: u32,
        contribution_count: u32,
        history: HistoryLength,
    ) -> Option<u64> {
        let contribution_count = u64::from(contribution_count);
        let round_size = self.round_size;
        let (volume, peak) = (round_size.measure_volume(contribution_count), self.peaks[index as usize]);
        self.peaks[index as usize] =
            if self.has_round_shrunk { peak.max(volume) } else { peak.advance_history(volume) };
        let surge = round_size.is_surge(volume, peak).then_some(Surge {
            round,
            round_size,
            volume,
            reference: peak,
            contribution_count,
        });
        let Some(discount) = self.discounts.get_mut(&index) else {
            if surge.is_some() {
                self.discounts.insert(index, Discount { confirmed: peak, rater_count, remaining_count: 0, surge });
            }
            return None;
        };
        let unconfirmed_surge = std::mem::replace(&mut discount.surge, surge).filter(|earlier| {
            // The smaller round has the larger sampling error.
            volume < earlier.volume.compute_midpoint(earlier.reference)
                || round_size.min(earlier.round_size).is_surge(earlier.volume, volume)
        });
        discount.remaining_count += unconfirmed_surge.map_or(0, |earlier| DILUTION_FACTOR * earlier.contribution_count);
        discount.confirmed = discount.confirmed.advance_history(if surge.is_some() { peak } else { volume });
        if surge.is_none() {
            discount.remaining_count = discount.remaining_count.saturating_sub(contribution_count);
            if discount.remaining_count == 0 {
                self.discounts.remove(&index);
            }
        }
        // With a short history, an ordinary row has a surge and falls back by chance. Its mark stays, which costs only noise.
        let is_suspect = |earlier: &Surge| {
            history == HistoryLength::FULL
                || round_size.min(earlier.round_size).is_far_above_sample(earlier.volume, volume)
        };
        unconfirmed_surge.filter(is_suspect).map(|earlier| earlier.round)
    }

    /// A restored value may hold the row's surges, so they still limit its rate.
    pub fn record_restore(&mut self, index: u32, round: u64) {
        if let Some(discount) = self.discounts.get_mut(&index)
            && let Some(surge) = discount.surge.take()
        {
            discount.remaining_count += DILUTION_FACTOR * surge.contribution_count;
        }
        // One contribution in a round does not make a row frequent.
        if self.peaks.get(index as usize).is_some_and(|&peak| self.round_size.compute_rate(peak) > 1.0) {
            self.restore_rounds.insert(index, round);
        }
    }

    /// Returns the rates in the marks of the version that `round` produces.
    pub fn finish_round(&mut self, round: u64, rounds_per_epoch: u64) -> BTreeMap<u32, ConfirmedRate> {
        self.restore_rounds.retain(|_, restore_round| round - *restore_round < RESTORE_EPOCH_COUNT * rounds_per_epoch);
        // With one round an epoch, a row's raters all start in one round. `RaterHistory` limits that rate.
        let limited_rows = self.discounts.keys().filter(|_| rounds_per_epoch > 1);
        let compute_rate = |&index: &u32| {
            let volume = self.discounts.get(&index).map_or(self.peaks[index as usize], |discount| discount.confirmed);
            let (rate, is_restored) = (self.round_size.compute_rate(volume), self.restore_rounds.contains_key(&index));
            // A lower limit would stop the repeats that could confirm the surge. A restored row's rate is no mere limit.
            let rater_count =
                self.discounts.get(&index).filter(|_| !is_restored).map_or(0, |discount| discount.rater_count);
            let rate = rate.max(rater_count as f32 / rounds_per_epoch as f32);
            (index, ConfirmedRate { rate, is_restored, is_closed: false })
        };
        limited_rows.chain(self.restore_rounds.keys()).map(compute_rate).collect()
    }
}
