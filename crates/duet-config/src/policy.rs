//! The settings that each operator chooses alone and may change with a restart of its coordinators.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use duet_ledger::{Policy, RetentionPolicy};
use duet_protocol::{ParameterOptions, Parameters};
use serde::{Deserialize, Serialize};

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
    /// Releases up to 0.4.0 had the retention here. Only an upgrade reads it: see [`Policy::legacy_retention`].
    pub retained_models: Option<u64>,
    /// See `retained_models`.
    pub retained_hourly_models: Option<u32>,
    /// See `retained_models`.
    pub retained_daily_models: Option<u32>,
    /// See `retained_models`.
    pub retained_lists: Option<u64>,
    /// See `retained_models`.
    pub retained_list_days: Option<u32>,
    /// The work and the files of a worker are reassigned after this time without a report.
    pub worker_timeout_ms: u64,
    /// From this many workers on, some only serve fetches and the others only evaluate uploads.
    pub min_workers_for_roles: usize,
    /// The rows are divided into this many ranges even if the workers' memory would allow fewer.
    ///
    /// More ranges lower each worker's traffic in a round. It is 1 because every key goes to a worker of each range, which
    /// costs more than that in a small catalog. Raise it ahead of a growth. See `journal/range-assignment.md`.
    pub min_range_count: u16,
}

impl Default for PolicySettings {
    fn default() -> Self {
        let policy = Policy::new(0);
        Self {
            round_size: None,
            round_deadline_ms: policy.round_deadline.as_millis() as u64,
            round_interval_ms: policy.round_interval.as_millis() as u64,
            copy_count: policy.copy_count,
            retained_models: None,
            retained_hourly_models: None,
            retained_daily_models: None,
            retained_lists: None,
            retained_list_days: None,
            worker_timeout_ms: policy.worker_timeout.as_millis() as u64,
            min_workers_for_roles: policy.min_workers_for_roles,
            min_range_count: policy.min_range_count,
        }
    }
}

impl PolicySettings {
    /// Returns the policy of the coordinators.
    pub fn build_policy(&self) -> Policy {
        let legacy_options = self.get_legacy_options();
        Policy {
            round_size: self.round_size.unwrap_or(u32::MAX),
            round_deadline: Duration::from_millis(self.round_deadline_ms),
            round_interval: Duration::from_millis(self.round_interval_ms),
            copy_count: self.copy_count,
            legacy_retention: legacy_options
                .has_retention()
                .then(|| RetentionPolicy::default().apply_options(legacy_options)),
            worker_timeout: Duration::from_millis(self.worker_timeout_ms),
            min_workers_for_roles: self.min_workers_for_roles,
            min_range_count: self.min_range_count,
            ..Policy::new(0)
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
            ("worker_timeout_ms", self.worker_timeout_ms, MIN_WORKER_TIMEOUT_MS),
            ("min_workers_for_roles", self.min_workers_for_roles as u64, 2),
            ("min_range_count", self.min_range_count.into(), 1),
        ] {
            ensure!(value >= minimum, "policy.{key}={value} must be at least {minimum}");
        }
        self.get_legacy_options()
            .validate_retention(parameters.max_staleness)
            .map_err(|error| anyhow!("policy.{error}"))
    }

    /// Fails if a `retained_*` key has a value, which a new deployment would ignore.
    pub fn check_no_retention(&self) -> Result<()> {
        let options = self.get_legacy_options();
        ensure!(
            !options.has_retention(),
            "both operators must choose the same retention: move these keys from [policy] to [parameters.options]: {}",
            options.to_string().trim_start_matches(", ")
        );
        Ok(())
    }

    /// Returns these settings with the `retained_*` keys of `previous`.
    pub fn with_retention_of(self, previous: &Self) -> Self {
        let Self {
            retained_models,
            retained_hourly_models,
            retained_daily_models,
            retained_lists,
            retained_list_days,
            ..
        } = *previous;
        Self {
            retained_models,
            retained_hourly_models,
            retained_daily_models,
            retained_lists,
            retained_list_days,
            ..self
        }
    }

    fn get_legacy_options(&self) -> ParameterOptions {
        let Self {
            retained_models,
            retained_hourly_models,
            retained_daily_models,
            retained_lists,
            retained_list_days,
            ..
        } = *self;
        ParameterOptions {
            retained_models,
            retained_hourly_models,
            retained_daily_models,
            retained_lists,
            retained_list_days,
            ..Default::default()
        }
    }
}
