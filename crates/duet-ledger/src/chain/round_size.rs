//! The minimum size of a round, which follows the recent rounds. These constants are part of the execution rules.
//!
//! A phone limits what it sends on the assumption that its round has about the usual size. The recent size is the
//! largest round, discounted by an eighth for each whole day since it was sealed. It falls only with time, so sealing
//! many small rounds does not lower it. An agreed change of the parameters can release a round that stays below its minimum.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::{Rule, SAFE_RANKING_ROUND_SIZE};
use duet_protocol::Parameters;

use crate::time::{EPOCHS_PER_HOUR, HOURS_PER_DAY};

/// A deployment with a lower `min_round_size` needs `allow_unsafe_settings`, and is for development.
const SAFE_MIN_ROUND_SIZE: u32 = 1000;
/// The epochs from a round's first upload until [`compute_released_round_size`] applies to it.
pub(super) const RELEASE_EPOCH_COUNT: u64 = HOURS_PER_DAY * EPOCHS_PER_HOUR;
/// A round has at least the recent size divided by this.
const MAX_SHRINK_FACTOR: u32 = 4;
/// Each day takes the recent size divided by this off it, which halves it in about 5 days.
const DAILY_DECAY_DIVISOR: u32 = 8;

/// Returns the fewest uploads with which a round is sealed, if recent rounds had `recent_size`.
pub fn compute_min_round_size(parameters: &Parameters, recent_size: u32) -> u32 {
    parameters.min_round_size.max(if is_development(parameters) { 0 } else { recent_size.div_ceil(MAX_SHRINK_FACTOR) })
}

/// Returns the fewest uploads with which an agreed `min_round_size` seals a round that was open under `parameters`.
/// Outside development it is at least the safe minimum of the signal share that those uploads used.
pub fn compute_released_round_size(parameters: &Parameters, min_round_size: u32) -> u32 {
    min_round_size.max(match parameters.learning.rule {
        _ if is_development(parameters) => 1,
        Rule::Ranking if parameters.min_round_size >= SAFE_RANKING_ROUND_SIZE => SAFE_RANKING_ROUND_SIZE,
        _ => SAFE_MIN_ROUND_SIZE,
    })
}

/// Returns the largest recent size that leaves the minimum at or below `max_round_size`.
pub(super) fn compute_max_recent_size(parameters: &Parameters) -> u32 {
    if is_development(parameters) { u32::MAX } else { parameters.max_round_size.saturating_mul(MAX_SHRINK_FACTOR) }
}

pub(super) fn is_development(parameters: &Parameters) -> bool {
    parameters.min_round_size < SAFE_MIN_ROUND_SIZE
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct RoundSizes {
    /// The largest round of the current day.
    current_day: u32,
    /// The largest discounted round of all earlier days.
    earlier_days: u32,
}

impl RoundSizes {
    pub(super) fn get_recent_size(&self) -> u32 {
        self.current_day.max(self.earlier_days)
    }

    pub(super) fn record_round(&mut self, upload_count: u32) {
        self.current_day = self.current_day.max(upload_count);
    }

    pub(super) fn start_day(&mut self) {
        let discounted = self.earlier_days - self.earlier_days / DAILY_DECAY_DIVISOR;
        *self = Self { current_day: 0, earlier_days: discounted.max(self.current_day) };
    }
}
