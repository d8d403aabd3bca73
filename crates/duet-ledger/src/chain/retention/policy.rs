//! The co-signed parameter that decides which published versions both operators store.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::ParameterOptions;
use serde::Serialize;

/// How long models, records and lists stay on disk. Hours and days are those of the ledger's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RetentionPolicy {
    /// The number of latest versions whose models stay on disk.
    pub retained_models: u64,
    /// The number of latest hours whose first version also stays on disk. Hours without a publication do not count.
    pub retained_hourly_models: u32,
    /// The number of latest days whose first version also stays on disk. Days without a publication do not count.
    pub retained_daily_models: u32,
    /// The number of latest rounds whose records and lists stay on disk, for audits and for phones that lost their ack.
    pub retained_lists: u64,
    /// Older records and lists also stay on disk, for at least this many days after their publication.
    pub retained_list_days: u32,
}

/// These values are part of [`Rules::V4`](crate::Rules::V4), so they never change.
impl Default for RetentionPolicy {
    fn default() -> Self {
        Self {
            retained_models: ParameterOptions::MIN_RETAINED_MODELS,
            retained_hourly_models: 24,
            retained_daily_models: 7,
            retained_lists: 4096,
            retained_list_days: 30,
        }
    }
}

impl RetentionPolicy {
    /// Returns the policy that keeps the latest `model_count` models and `list_count` lists, and nothing by its age.
    pub fn from_counts(model_count: u64, list_count: u64) -> Self {
        Self {
            retained_models: model_count,
            retained_hourly_models: 0,
            retained_daily_models: 0,
            retained_lists: list_count,
            retained_list_days: 0,
        }
    }

    /// Returns the least policy that retains what either this one or `other` does.
    pub(super) fn unite_with(self, other: Self) -> Self {
        Self {
            retained_models: self.retained_models.max(other.retained_models),
            retained_hourly_models: self.retained_hourly_models.max(other.retained_hourly_models),
            retained_daily_models: self.retained_daily_models.max(other.retained_daily_models),
            retained_lists: self.retained_lists.max(other.retained_lists),
            retained_list_days: self.retained_list_days.max(other.retained_list_days),
        }
    }

    /// Returns this policy with the values that `options` has.
    pub fn apply_options(self, options: ParameterOptions) -> Self {
        Self {
            retained_models: options.retained_models.unwrap_or(self.retained_models),
            retained_hourly_models: options.retained_hourly_models.unwrap_or(self.retained_hourly_models),
            retained_daily_models: options.retained_daily_models.unwrap_or(self.retained_daily_models),
            retained_lists: options.retained_lists.unwrap_or(self.retained_lists),
            retained_list_days: options.retained_list_days.unwrap_or(self.retained_list_days),
        }
    }
}

impl From<RetentionPolicy> for ParameterOptions {
    fn from(policy: RetentionPolicy) -> Self {
        Self {
            retained_models: Some(policy.retained_models),
            retained_hourly_models: Some(policy.retained_hourly_models),
            retained_daily_models: Some(policy.retained_daily_models),
            retained_lists: Some(policy.retained_lists),
            retained_list_days: Some(policy.retained_list_days),
            ..Self::default()
        }
    }
}

impl fmt::Display for RetentionPolicy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { retained_models, retained_hourly_models, retained_daily_models, retained_lists, retained_list_days } =
            self;
        write!(
            formatter,
            "retained_models={retained_models}, retained_hourly_models={retained_hourly_models}, \
             retained_daily_models={retained_daily_models}, retained_lists={retained_lists}, \
             retained_list_days={retained_list_days}"
        )
    }
}
