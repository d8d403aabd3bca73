//! The settings that each operator chooses alone and may change with a restart of its coordinators.

use std::time::Duration;

use anyhow::{Result, ensure};
use duet_ledger::Policy;
use duet_protocol::Parameters;
use serde::{Deserialize, Serialize};

/// A round reads its input version while phones still fetch the one before it.
const MIN_RETAINED_MODELS: u64 = 2;
/// A shorter timeout would declare a worker dead between two of its reports.
const MIN_WORKER_TIMEOUT_MS: u64 = 1000;

/// The `[policy]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicySettings {
    /// The leader seals a round at this many uploads. The default is the `max_round_size` in force.
    pub round_size: Option<u32>,
    /// The leader seals a smaller round after this time, if it has `min_round_size` uploads.
    pub round_deadline_ms: u64,
    /// The leader defers sessions so that a round takes this long to fill, which evens the load over the day.
    ///
    /// It is 0, and off, because the right value depends on the number of phones: a day times `round_size`, divided by
    /// that number. Set it once the phones outnumber a round many times. See `journal/pacing.md`.
    pub round_interval_ms: u64,
    /// The number of this operator's workers that store each file.
    pub copy_count: usize,
    /// The number of latest model versions that stay on disk.
    pub retained_models: u64,
    /// The number of latest hours whose first version also stays on disk.
    pub retained_hourly_models: u32,
    /// The number of latest days whose first version also stays on disk.
    pub retained_daily_models: u32,
    /// The number of latest rounds whose records and lists stay on disk, for audits and for phones that lost their ack.
    pub retained_lists: u64,
    /// Older records and lists also stay on disk, for at least this many days.
    pub retained_list_days: u32,
    /// The work and the files of a worker are reassigned after this time without a report.
    pub worker_timeout_ms: u64,
    /// From this many workers on, some only serve fetches and the others only evaluate uploads.
    pub min_workers_for_roles: usize,
}

impl Default for PolicySettings {
    fn default() -> Self {
        let policy = Policy::new(0);
        Self {
            round_size: None,
            round_deadline_ms: policy.round_deadline.as_millis() as u64,
            round_interval_ms: policy.round_interval.as_millis() as u64,
            copy_count: policy.copy_count,
            retained_models: policy.retained_models,
            retained_hourly_models: policy.retained_hourly_models,
            retained_daily_models: policy.retained_daily_models,
            retained_lists: policy.retained_lists,
            retained_list_days: policy.retained_list_days,
            worker_timeout_ms: policy.worker_timeout.as_millis() as u64,
            min_workers_for_roles: policy.min_workers_for_roles,
        }
    }
}

impl PolicySettings {
    /// Returns the policy of the coordinators.
    pub fn build_policy(&self) -> Policy {
        Policy {
            round_size: self.round_size.unwrap_or(u32::MAX),
            round_deadline: Duration::from_millis(self.round_deadline_ms),
            round_interval: Duration::from_millis(self.round_interval_ms),
            copy_count: self.copy_count,
            retained_models: self.retained_models,
            retained_hourly_models: self.retained_hourly_models,
            retained_daily_models: self.retained_daily_models,
            retained_lists: self.retained_lists,
            retained_list_days: self.retained_list_days,
            worker_timeout: Duration::from_millis(self.worker_timeout_ms),
            min_workers_for_roles: self.min_workers_for_roles,
        }
    }

    /// Checks `round_size` against the `parameters` of a new deployment. A running one may have changed its limits.
    pub fn check_round_size(&self, parameters: &Parameters) -> Result<()> {
        let Parameters { min_round_size, max_round_size, .. } = *parameters;
        let round_size = self.round_size.unwrap_or(max_round_size);
        ensure!(
            (min_round_size..=max_round_size).contains(&round_size),
            "policy.round_size={round_size} must be between min_round_size={min_round_size} and \
             max_round_size={max_round_size}"
        );
        Ok(())
    }

    /// Returns an error that names the first unusable value.
    pub fn validate(&self, parameters: &Parameters) -> Result<()> {
        ensure!(
            self.round_interval_ms < self.round_deadline_ms.max(1),
            "policy.round_interval_ms={} must be below round_deadline_ms={}",
            self.round_interval_ms,
            self.round_deadline_ms
        );
        for (key, value, minimum) in [
            ("round_size", self.build_policy().round_size.into(), 1),
            ("round_deadline_ms", self.round_deadline_ms, 1),
            ("copy_count", self.copy_count as u64, 1),
            ("retained_models", self.retained_models, MIN_RETAINED_MODELS),
            // Deduplication needs the list of every round that an upload may be in.
            ("retained_lists", self.retained_lists, u64::from(parameters.max_staleness) + 1),
            ("worker_timeout_ms", self.worker_timeout_ms, MIN_WORKER_TIMEOUT_MS),
            ("min_workers_for_roles", self.min_workers_for_roles as u64, 2),
        ] {
            ensure!(value >= minimum, "policy.{key}={value} must be at least {minimum}");
        }
        Ok(())
    }
}
