//! The scenario file: the load, the cluster and the faults of one run.

mod expectations;
mod fault;
mod load;
mod target;

use std::num::NonZeroU32;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use duet_config::PARTIES;
use duet_ledger::Policy;
use duet_local::NodeId;
use duet_model::NoiseSettings;
use itertools::iproduct;
use serde::Deserialize;

pub use expectations::Expectations;
pub use fault::{Action, Direction, Fault, FaultSeries, Phase, RandomFaults};
pub use load::{Arrival, Layout, Pattern, Phones, Ratings, UpdateSource, Updates};
pub use target::{Selector, Target};

/// Bounds every duration in a scenario, so that no deadline overflows: about a year.
const MAX_SECONDS: f64 = 3e7;

/// One run of the simulator. `docs/reference/simulation.md` describes every key.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Names the run in reports.
    pub name: String,
    /// Determines the ratings, the behavior of each session and the random faults.
    pub seed: u64,
    /// The number of rows in the model.
    pub catalog_rows: u32,
    /// Replaces the default of [`Geometry::section_rows`](duet_protocol::Geometry::section_rows).
    pub section_rows: Option<u32>,
    /// The number of uploads at which a round is sealed.
    pub phones_per_round: u32,
    /// The number of full rounds. A fault series or random faults add rounds until they end.
    pub rounds: u32,
    /// Uploads beyond the full rounds. Their short round stays open until the faults have fired.
    #[serde(default)]
    pub extra_uploads: u32,
    /// After this many rounds, both administrators restore a third of the rows to their values before those rounds.
    pub rounds_per_restore: Option<NonZeroU32>,
    /// Growths of the catalog, in their order.
    #[serde(default)]
    pub catalog_changes: Vec<CatalogChange>,
    /// What the phones rate.
    #[serde(default)]
    pub ratings: Ratings,
    /// What the phones upload.
    #[serde(default)]
    pub updates: Updates,
    /// When sessions start.
    #[serde(default)]
    pub arrival: Arrival,
    /// How sessions behave.
    #[serde(default)]
    pub phones: Phones,
    /// Turns on the differential-privacy mode.
    pub differential_privacy: Option<NoiseSettings>,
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

/// A growth that both administrators approve.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogChange {
    /// The acked share of the uploads at which they do.
    pub at_progress: f64,
    /// The new number of rows.
    pub catalog_rows: u32,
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
    /// See [`Policy::min_workers_for_roles`].
    pub min_workers_for_roles: usize,
    /// See [`Policy::min_range_count`].
    pub min_range_count: u16,
    /// Each worker acts as on a machine with this much memory.
    pub worker_memory_bytes: Option<u64>,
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
        self.list_possible_faults().any(|(action, _)| action.affects_links())
            || self.cluster.operator_round_trip_ms > 0.0
    }

    /// Returns whether a fault may have `action`.
    pub(crate) fn has_action(&self, action: Action) -> bool {
        self.list_possible_faults().any(|fault| fault.0 == action)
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
        let cluster = &self.cluster;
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
        check_range("cluster.operator_round_trip_ms", cluster.operator_round_trip_ms, 0.0, 60_000.0)?;
        self.ratings.validate(self.updates.source)?;
        self.updates.validate()?;
        self.arrival.validate()?;
        self.expect.validate(cluster)?;
        self.phones.validate(self.updates.source)?;
        ensure!(
            self.differential_privacy.is_none()
                || (self.updates.source == UpdateSource::Rule && self.phones.are_honest()),
            "differential_privacy requires updates.source=\"rule\", and no phones with malformed or hostile updates"
        );
        let (mut progress, mut row_count) = (0.0, self.catalog_rows);
        for (index, change) in self.catalog_changes.iter().enumerate() {
            check_range(&format!("catalog_changes[{index}].at_progress"), change.at_progress, progress, 1.0)?;
            let (min_rows, max_rows) = (f64::from(row_count) + 1.0, duet_dpf::MAX_CATALOG_ROWS.into());
            check_range(
                &format!("catalog_changes[{index}].catalog_rows"),
                change.catalog_rows.into(),
                min_rows,
                max_rows,
            )?;
            (progress, row_count) = (change.at_progress, change.catalog_rows);
        }
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate(self).with_context(|| format!("faults[{index}] is invalid"))?;
        }
        for (index, series) in self.fault_series.iter().enumerate() {
            let result = series.list_faults().iter().try_for_each(|fault| fault.validate(self));
            result.with_context(|| format!("fault_series[{index}] is invalid"))?;
        }
        self.random_faults.as_ref().map_or(Ok(()), RandomFaults::validate)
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
            min_workers_for_roles: Policy::new(0).min_workers_for_roles,
            min_range_count: Policy::new(0).min_range_count,
            worker_memory_bytes: None,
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

    const NOISE_TABLE: &str = "[differential_privacy]\nnoise_multiplier = 1.0\nmax_session_count = 9";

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
        let format_flip = |keys: &str| format_fault(keys).replace("kill", "flip_bit");
        for (tables, expected) in [
            ("round_count = 1".into(), "round_count"),
            ("[phones]\nlost_ack = 0.1".into(), "lost_ack"),
            ("[phones]\nlate = 1.5".into(), "phones.late=1.5"),
            ("[phones]\none_sided = 0.5\nmalformed = 0.5".into(), "no upload would be acked"),
            ("[phones]\ntraining_seconds = nan".into(), "training_seconds=NaN"),
            ("[ratings]\nmin_count = 301".into(), "min_count=301"),
            ("[ratings]\nnew_hit_count = 1".into(), "updates.source"),
            ("[updates]\nsource = 'normal'".into(), "gaussian"),
            ("[updates]\nlane_deviation = -1".into(), "lane_deviation=-1"),
            ("expect.cordoned = ['leader']".into(), "single workers"),
            ("expect.never_cordoned = ['helper.worker.4']".into(), "helper.worker.4"),
            ("phones.hostile_values = 1.0".into(), "no upload would be acked"),
            ("phones.forged_values = 0.1\nupdates.source = 'uniform'".into(), "phones.forged_values=0.1 requires"),
            (format!("phones.malformed = 0.1\n{NOISE_TABLE}"), "differential_privacy requires"),
            ("[arrival]\npattern = 'poisson'".into(), "rate_per_second=0"),
            ("[cluster]\nworkers_per_operator = 0".into(), "workers_per_operator"),
            (format_fault("target = 'leader.worker.4'"), "leader.worker.4"),
            (format_fault("target = 'leader.worker.primary'"), "leader.worker.primary"),
            (format_fault("target = 'auditor'"), "auditor"),
            (format_fault("target = 'leader'\nduration_seconds = -1"), "duration_seconds=-1"),
            (format_fault("target = 'leader'\ndirection = 'inbound'"), "direction"),
            (format_fault("target = 'leader'\npeers = ['helper']"), "only a partition has peers"),
            (format_fault("target = 'leader.worker.0'\nmemory = 'key'"), "only flip_bit"),
            (format_flip("target = 'leader.worker.0'"), "requires memory"),
            (format_flip("target = 'leader'\nmemory = 'key'"), "require workers"),
            (format_flip("target = 'leader.worker.0'\nmemory = 'noise'"), "differential_privacy"),
            ("phones.false_checksum = 0.1".into(), "updates.source"),
            (format_partition("target = 'leader'\npeers = []"), "peers is empty"),
            (format_partition("target = 'leader'\npeers = ['helper.worker.4']"), "helper.worker.4"),
        ] {
            let message = format!("{:#}", parse_tables(&tables).unwrap_err());
            assert!(message.contains(expected), "{tables}: {message}");
        }
    }
}
