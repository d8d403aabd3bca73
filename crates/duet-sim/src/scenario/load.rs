//! The phones of a scenario: what they rate and send, when they arrive, and how they behave.

use std::time::Duration;

use anyhow::{Result, ensure};
use duet_model::MAX_RATING_COUNT;
use serde::{Deserialize, Serialize};

use super::{MAX_SECONDS, check_range};

/// The distribution of each phone's ratings.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ratings {
    /// The fewest ratings of a phone.
    pub min_count: u32,
    /// The most ratings of a phone.
    pub max_count: u32,
    /// The popularity of a row is proportional to its rank to the power of minus this.
    pub zipf_exponent: f64,
    /// The number of rows that every phone rates.
    pub hot_row_count: u32,
    /// Maps popularity ranks to rows.
    pub layout: Layout,
    /// The number of rows, drawn anew for each round, that a third of that round's sessions also rate.
    pub new_hit_count: u32,
}

/// The arrangement of popular rows in the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Layout {
    /// Popularity is independent of the row index.
    Shuffled,
    /// Row 0 is the most popular.
    Sorted,
    /// Phones rate runs of adjacent rows.
    Clustered,
}

/// The values that phones upload.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Updates {
    /// Where the values come from.
    pub source: UpdateSource,
    /// For [`UpdateSource::Gaussian`], the mean of a lane.
    pub lane_mean: f64,
    /// For [`UpdateSource::Gaussian`], the standard deviation of a lane.
    pub lane_deviation: f64,
    /// Sends only the first rated rows, in a compact key, as the ranking rule does without a library.
    pub compact: bool,
}

/// A source of update values. All but the training rule update every rated row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpdateSource {
    /// The SDK's training rule.
    #[default]
    Rule,
    /// Any `i32` in every lane.
    Uniform,
    /// A rounded normal value in lanes 0 to 64, and 1 in lanes 65 and 66.
    Gaussian,
    /// A contribution of the ranking rule that has no signal.
    Ranking,
}

impl UpdateSource {
    /// Returns whether the deployment has a built-in rule, and so a range check and a guard.
    pub(crate) fn has_range_check(self) -> bool {
        matches!(self, Self::Rule | Self::Ranking)
    }
}

/// The arrival process of sessions.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Arrival {
    /// The kind of process.
    pub pattern: Pattern,
    /// For [`Pattern::Closed`], the number of sessions that are not waiting.
    pub concurrency: u32,
    /// For the other patterns, the mean number of arrivals in a second.
    pub rate_per_second: f64,
    /// For [`Pattern::Burst`], the time between bursts.
    pub burst_interval_seconds: f64,
}

/// A kind of arrival process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pattern {
    /// A session starts when another ends or waits.
    Closed,
    /// Sessions start independently of each other.
    Poisson,
    /// The arrivals of each interval start at once.
    Burst,
}

/// The fraction of sessions with each behavior, and the speed of all sessions.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Phones {
    /// The phone never uploads.
    pub drop_after_fetch: f64,
    /// The phone sends a part of its upload and goes offline.
    pub drop_during_upload: f64,
    /// Only one operator stores the upload, and the phone goes offline.
    pub one_sided: f64,
    /// The first ack is lost, and the phone retries.
    pub lose_ack: f64,
    /// The upload goes to two workers at once.
    pub duplicate: f64,
    /// The phone uploads after the round that was open at its fetch is sealed.
    pub late: f64,
    /// The keys are well framed and correctly sealed, but do not cancel.
    pub malformed: f64,
    /// The keys are valid, and add any `i32` values to the most popular rows.
    pub hostile_values: f64,
    /// The keys are valid, and add any embedding and bias to a few unpopular rows.
    pub forged_values: f64,
    /// The keys are valid, and the checksum of each row is false.
    pub false_checksum: f64,
    /// The wait between fetch and upload.
    pub training_seconds: f64,
    /// If set, that wait is uniform from this to `training_seconds`.
    pub min_training_seconds: Option<f64>,
    /// The rate at which a phone sends. 0 is unlimited.
    pub uplink_kbit_per_second: f64,
    /// A phone goes offline when a request has failed for this long. By default it retries until it has an answer.
    pub retry_timeout_seconds: Option<f64>,
    /// Opens a TLS connection for each request instead of each session. It is off because no real phone does that. Turn
    /// it on to bound the cost of handshakes.
    pub reconnect: bool,
}

impl Ratings {
    pub(super) fn validate(&self, source: UpdateSource) -> Result<()> {
        let Self { min_count, max_count, new_hit_count, .. } = *self;
        ensure!(min_count <= max_count, "ratings.min_count={min_count} exceeds ratings.max_count={max_count}");
        ensure!(
            new_hit_count == 0 || source != UpdateSource::Rule,
            "ratings.new_hit_count={new_hit_count} requires an updates.source other than \"rule\""
        );
        check_range("ratings.new_hit_count", new_hit_count.into(), 0.0, MAX_RATING_COUNT as f64)?;
        check_range("ratings.zipf_exponent", self.zipf_exponent, 0.0, 100.0)
    }
}

impl Updates {
    pub(super) fn validate(&self) -> Result<()> {
        ensure!(
            !self.compact || self.source != UpdateSource::Rule,
            "updates.compact requires a source other than \"rule\""
        );
        check_range("updates.lane_mean", self.lane_mean, i32::MIN.into(), i32::MAX.into())?;
        check_range("updates.lane_deviation", self.lane_deviation, 0.0, i32::MAX.into())
    }
}

impl Arrival {
    pub(super) fn validate(&self) -> Result<()> {
        match self.pattern {
            Pattern::Closed => ensure!(self.concurrency > 0, "arrival.concurrency is 0, expected at least 1"),
            _ => check_range("arrival.rate_per_second", self.rate_per_second, 0.001, 1e9)?,
        }
        check_range("arrival.burst_interval_seconds", self.burst_interval_seconds, 0.001, MAX_SECONDS)
    }
}

impl Phones {
    /// Returns whether every update comes from the scenario's source, as the differential-privacy mode requires.
    pub(super) fn are_honest(&self) -> bool {
        self.malformed + self.hostile_values + self.forged_values == 0.0
    }

    /// Draws one session's wait between fetch and upload.
    pub(crate) fn draw_training_time(&self, rng: &mut impl rand::Rng) -> Duration {
        let draw_seconds = |min_seconds| rand::RngExt::random_range(rng, min_seconds..=self.training_seconds);
        Duration::from_secs_f64(self.min_training_seconds.map_or(self.training_seconds, draw_seconds))
    }

    /// Returns the longest wait between fetch and upload.
    pub(crate) fn get_training_time(&self) -> Duration {
        Duration::from_secs_f64(self.training_seconds)
    }

    pub(super) fn validate(&self, source: UpdateSource) -> Result<()> {
        for (key, fraction) in [
            ("phones.drop_after_fetch", self.drop_after_fetch),
            ("phones.drop_during_upload", self.drop_during_upload),
            ("phones.one_sided", self.one_sided),
            ("phones.lose_ack", self.lose_ack),
            ("phones.duplicate", self.duplicate),
            ("phones.late", self.late),
            ("phones.malformed", self.malformed),
            ("phones.hostile_values", self.hostile_values),
            ("phones.forged_values", self.forged_values),
            ("phones.false_checksum", self.false_checksum),
        ] {
            check_range(key, fraction, 0.0, 1.0)?;
        }
        ensure!(
            self.false_checksum == 0.0 || !source.has_range_check(),
            "phones.false_checksum={} requires an updates.source other than \"rule\" and \"ranking\"",
            self.false_checksum
        );
        ensure!(
            self.forged_values == 0.0 || source.has_range_check(),
            "phones.forged_values={} requires the updates.source \"rule\" or \"ranking\"",
            self.forged_values
        );
        ensure!(
            self.hostile_values < 1.0 || !source.has_range_check(),
            "phones.hostile_values is 1 and the range check rejects those uploads, so no upload would be acked"
        );
        let unacked = self.drop_after_fetch + self.drop_during_upload + self.one_sided + self.malformed;
        ensure!(
            unacked < 1.0,
            "drop_after_fetch + drop_during_upload + one_sided + malformed is {unacked}, so no upload would be acked"
        );
        check_range("phones.training_seconds", self.training_seconds, 0.0, MAX_SECONDS)?;
        check_range(
            "phones.min_training_seconds",
            self.min_training_seconds.unwrap_or(0.0),
            0.0,
            self.training_seconds,
        )?;
        check_range("phones.retry_timeout_seconds", self.retry_timeout_seconds.unwrap_or(0.0), 0.0, MAX_SECONDS)?;
        match self.uplink_kbit_per_second {
            0.0 => Ok(()),
            rate => check_range("phones.uplink_kbit_per_second", rate, 0.001, 1e12),
        }
    }
}

impl Default for Ratings {
    fn default() -> Self {
        Self {
            min_count: 50,
            max_count: 300,
            zipf_exponent: 0.85,
            hot_row_count: 0,
            layout: Layout::Shuffled,
            new_hit_count: 0,
        }
    }
}

impl Default for Arrival {
    fn default() -> Self {
        Self { pattern: Pattern::Closed, concurrency: 512, rate_per_second: 0.0, burst_interval_seconds: 2.0 }
    }
}
