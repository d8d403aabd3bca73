//! The scenario file: the load, the cluster and the faults of one run.

mod expectations;
mod fault;
mod target;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_config::PARTIES;
use duet_local::NodeId;
use itertools::iproduct;
use serde::Deserialize;

pub use expectations::Expectations;
pub use fault::{Action, Direction, Fault, FaultSeries, Phase, RandomFaults};
pub use target::{Selector, Target};

/// Bounds every duration in a scenario, so that no deadline overflows: about a year.
const MAX_SECONDS: f64 = 3e7;

/// One run of the simulator. `docs/simulation.md` describes every key.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Names the run in reports.
    pub name: String,
    /// Determines the ratings, the behavior of each session and the random faults.
    pub seed: u64,
    /// The number of rows in the model.
    pub catalog_rows: u32,
    /// The number of uploads at which a round is sealed.
    pub phones_per_round: u32,
    /// The number of full rounds. A fault series or random faults add rounds until they end.
    pub rounds: u32,
    /// Uploads beyond the full rounds. Their short round stays open until the faults have fired.
    #[serde(default)]
    pub extra_uploads: u32,
    /// What the phones rate.
    #[serde(default)]
    pub ratings: Ratings,
    /// When sessions start.
    #[serde(default)]
    pub arrival: Arrival,
    /// How sessions behave.
    #[serde(default)]
    pub phones: Phones,
    /// The local cluster.
    #[serde(default)]
    pub cluster: Cluster,
    /// Faults that must all fire.
    #[serde(default)]
    pub faults: Vec<Fault>,
    /// Further faults, each of which waits until the cluster has recovered from the one before.
    #[serde(default)]
    pub fault_series: Vec<FaultSeries>,
    /// Further faults, drawn from `seed`.
    pub random_faults: Option<RandomFaults>,
    /// Requirements beyond the promises.
    #[serde(default)]
    pub expect: Expectations,
}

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
    /// The wait between fetch and upload.
    pub training_seconds: f64,
    /// The rate at which a phone sends. 0 is unlimited.
    pub uplink_kbit_per_second: f64,
    /// A phone goes offline when a request has failed for this long. By default it retries until it has an answer.
    pub retry_timeout_seconds: Option<f64>,
    /// Opens a TLS connection for each request, which costs the servers more than any real phone does. It is off so
    /// that one machine does not run out of ports. Turn it on to bound the cost of handshakes.
    pub reconnect: bool,
}

/// The shape of the local cluster.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cluster {
    /// The number of workers of each operator.
    pub workers_per_operator: usize,
    /// The number of coordinators of each operator.
    pub coordinators_per_operator: usize,
    /// The delay that is added to a round trip between the operators.
    pub operator_round_trip_ms: f64,
    /// The evaluation threads of each worker. The default divides the machine's cores among the workers.
    pub worker_thread_count: Option<usize>,
    /// The disk quota of each worker.
    pub max_disk_bytes: Option<u64>,
}

impl Scenario {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let load = || Self::parse(&std::fs::read_to_string(path)?);
        load().with_context(|| format!("cannot load the scenario {}", path.display()))
    }

    /// Parses and validates TOML text.
    pub fn parse(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// Returns the number of acked uploads at which sessions stop starting.
    pub fn get_upload_count(&self) -> u64 {
        u64::from(self.phones_per_round) * u64::from(self.rounds) + u64::from(self.extra_uploads)
    }

    /// Returns whether traffic must pass through proxies.
    pub(crate) fn needs_proxies(&self) -> bool {
        self.list_possible_faults().any(|(action, _)| action == Action::Partition)
            || self.cluster.operator_round_trip_ms > 0.0
    }

    /// Returns whether a fault with `action` may hit `node`.
    pub(crate) fn may_hit(&self, action: Action, node: NodeId) -> bool {
        self.list_possible_faults().any(|fault| fault.0 == action && fault.1.may_include(node))
    }

    /// Returns each action with each target on which it may fire.
    fn list_possible_faults(&self) -> impl Iterator<Item = (Action, Target)> {
        let series = self.fault_series.iter().flat_map(FaultSeries::list_faults);
        let listed = self.faults.iter().flat_map(|fault| fault.list_targets().map(|target| (fault.action, target)));
        let random_actions = self.random_faults.iter().flat_map(|settings| settings.actions.iter().copied());
        let operators = PARTIES.map(|party| Target { party, selector: Selector::Operator });
        listed.chain(series.map(|fault| (fault.action, fault.target))).chain(iproduct!(random_actions, operators))
    }

    fn validate(&self) -> Result<()> {
        let Self { ratings, arrival, cluster, .. } = self;
        for (key, count) in [
            ("catalog_rows", self.catalog_rows as usize),
            ("phones_per_round", self.phones_per_round as usize),
            ("rounds", self.rounds as usize),
            ("cluster.workers_per_operator", cluster.workers_per_operator),
            ("cluster.coordinators_per_operator", cluster.coordinators_per_operator),
            ("cluster.worker_thread_count", cluster.worker_thread_count.unwrap_or(1)),
        ] {
            ensure!(count > 0, "{key} is 0, expected at least 1");
        }
        let Ratings { min_count, max_count, .. } = ratings;
        ensure!(min_count <= max_count, "ratings.min_count={min_count} exceeds ratings.max_count={max_count}");
        check_range("ratings.zipf_exponent", ratings.zipf_exponent, 0.0, 100.0)?;
        check_range("cluster.operator_round_trip_ms", cluster.operator_round_trip_ms, 0.0, 60_000.0)?;
        check_range("arrival.burst_interval_seconds", arrival.burst_interval_seconds, 0.001, MAX_SECONDS)?;
        self.expect.validate()?;
        match arrival.pattern {
            Pattern::Closed => ensure!(arrival.concurrency > 0, "arrival.concurrency is 0, expected at least 1"),
            _ => check_range("arrival.rate_per_second", arrival.rate_per_second, 0.001, 1e9)?,
        }
        self.phones.validate()?;
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate(cluster).with_context(|| format!("faults[{index}] is invalid"))?;
        }
        for (index, series) in self.fault_series.iter().enumerate() {
            let result = series.list_faults().iter().try_for_each(|fault| fault.validate(cluster));
            result.with_context(|| format!("fault_series[{index}] is invalid"))?;
        }
        self.random_faults.as_ref().map_or(Ok(()), RandomFaults::validate)
    }
}

impl Phones {
    /// Returns the wait between fetch and upload.
    pub(crate) fn get_training_time(&self) -> Duration {
        Duration::from_secs_f64(self.training_seconds)
    }

    fn validate(&self) -> Result<()> {
        for (key, fraction) in [
            ("phones.drop_after_fetch", self.drop_after_fetch),
            ("phones.drop_during_upload", self.drop_during_upload),
            ("phones.one_sided", self.one_sided),
            ("phones.lose_ack", self.lose_ack),
            ("phones.duplicate", self.duplicate),
            ("phones.late", self.late),
            ("phones.malformed", self.malformed),
        ] {
            check_range(key, fraction, 0.0, 1.0)?;
        }
        let unacked = self.drop_after_fetch + self.drop_during_upload + self.one_sided + self.malformed;
        ensure!(
            unacked < 1.0,
            "drop_after_fetch + drop_during_upload + one_sided + malformed is {unacked}, so no upload would be acked"
        );
        check_range("phones.training_seconds", self.training_seconds, 0.0, MAX_SECONDS)?;
        check_range("phones.retry_timeout_seconds", self.retry_timeout_seconds.unwrap_or(0.0), 0.0, MAX_SECONDS)?;
        match self.uplink_kbit_per_second {
            0.0 => Ok(()),
            rate => check_range("phones.uplink_kbit_per_second", rate, 0.001, 1e12),
        }
    }
}

impl Default for Ratings {
    fn default() -> Self {
        Self { min_count: 50, max_count: 300, zipf_exponent: 0.85, hot_row_count: 0, layout: Layout::Shuffled }
    }
}

impl Default for Arrival {
    fn default() -> Self {
        Self { pattern: Pattern::Closed, concurrency: 512, rate_per_second: 0.0, burst_interval_seconds: 2.0 }
    }
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            workers_per_operator: 4,
            coordinators_per_operator: 3,
            operator_round_trip_ms: 0.0,
            worker_thread_count: None,
            max_disk_bytes: None,
        }
    }
}

fn check_range(key: &str, value: f64, min: f64, max: f64) -> Result<()> {
    ensure!((min..=max).contains(&value), "{key}={value} must be between {min} and {max}");
    Ok(())
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Parses the required keys followed by `tables`.
    pub(crate) fn parse_tables(tables: &str) -> Result<Scenario> {
        Scenario::parse(&format!(
            "name = 'test'\nseed = 1\ncatalog_rows = 1000\nphones_per_round = 20\nrounds = 3\n{tables}"
        ))
    }

    #[test]
    fn omitted_keys_have_defaults() {
        let scenario = parse_tables("[ratings]\nmin_count = 7").unwrap();
        assert_eq!((scenario.ratings.min_count, scenario.ratings.max_count), (7, 300));
        assert_eq!((scenario.arrival.concurrency, scenario.cluster.workers_per_operator), (512, 4));
        assert!(!scenario.needs_proxies());
    }

    #[test]
    fn errors_name_the_key_or_value() {
        let format_fault = |keys: &str| format!("[[faults]]\nat_progress = 0.5\naction = 'kill'\n{keys}");
        let format_partition = |keys: &str| format_fault(keys).replace("kill", "partition");
        for (tables, expected) in [
            ("round_count = 1".into(), "round_count"),
            ("[phones]\nlost_ack = 0.1".into(), "lost_ack"),
            ("[phones]\nlate = 1.5".into(), "phones.late=1.5"),
            ("[phones]\none_sided = 0.5\nmalformed = 0.5".into(), "no upload would be acked"),
            ("[phones]\ntraining_seconds = nan".into(), "training_seconds=NaN"),
            ("[ratings]\nmin_count = 301".into(), "min_count=301"),
            ("[arrival]\npattern = 'poisson'".into(), "rate_per_second=0"),
            ("[cluster]\nworkers_per_operator = 0".into(), "workers_per_operator"),
            (format_fault("target = 'leader.worker.4'"), "leader.worker.4"),
            (format_fault("target = 'leader.worker.primary'"), "leader.worker.primary"),
            (format_fault("target = 'auditor'"), "auditor"),
            (format_fault("target = 'leader'\nduration_seconds = -1"), "duration_seconds=-1"),
            (format_fault("target = 'leader'\ndirection = 'inbound'"), "direction"),
            (format_fault("target = 'leader'\npeers = ['helper']"), "only a partition has peers"),
            (format_partition("target = 'leader'\npeers = []"), "peers is empty"),
            (format_partition("target = 'leader'\npeers = ['helper.worker.4']"), "helper.worker.4"),
        ] {
            let message = format!("{:#}", parse_tables(&tables).unwrap_err());
            assert!(message.contains(expected), "{tables}: {message}");
        }
    }
}
