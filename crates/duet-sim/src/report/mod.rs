//! The figures of a run.

mod growths;
mod steady_state;
mod text;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use duet_protocol::Round;
use itertools::Itertools;
use serde::Serialize;

pub use self::steady_state::SteadyState;
use crate::check::{Evidence, OpenRound, Violation, estimate_seals_us};
use crate::history::{AttemptResult, History, Interval};
use crate::scenario::UpdateSource;

/// The contents of `report.json`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub name: String,
    /// The scenario's seed.
    pub seed: u64,
    /// The size at which a round is sealed.
    pub phones_per_round: u32,
    /// Where the phones' values come from.
    pub update_source: UpdateSource,
    /// The number of uploads in published lists.
    pub published_updates: usize,
    /// The time from the first fetch to the last publication.
    pub wall_seconds: f64,
    /// What the servers used. Only a local cluster is measured.
    #[serde(flatten)]
    pub usage: Option<ServerUsage>,
    /// What the load machines used. Only `duet check` reports it.
    pub load: Option<LoadUsage>,
    /// The time from the start of a session to its rows, retries included.
    pub fetch_ms: Percentiles,
    /// The time from the first attempt of an upload to its first ack.
    pub upload_ms: Percentiles,
    /// The time from the ack that shows a round to be sealed until its version is seen.
    pub seal_to_publish_ms: Percentiles,
    /// The figures without the first three rounds and the last, if the run has more.
    pub steady_state: Option<SteadyState>,
    /// The most sessions that were at once between the end of their fetch and their ack.
    pub peak_session_count: usize,
    /// The most bytes that a session with no retry sent.
    pub phone_sent_bytes: u64,
    /// The most bytes that a session with no retry received.
    pub phone_received_bytes: u64,
    /// The number of upload attempts with each result.
    pub attempts: BTreeMap<String, usize>,
    /// The number of fetch attempts that failed, with each result.
    pub failed_fetches: BTreeMap<String, usize>,
    /// For each growth of the catalog, the time from the last upload before it to the first ack after it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub growth_pause_seconds: Vec<f64>,
    /// The number of faults that fired.
    pub fault_count: usize,
    /// Each worker that was cordoned, with the reasons in their order.
    pub cordons: BTreeMap<String, Vec<String>>,
    /// The figures of each round.
    pub rounds: Vec<RoundReport>,
    /// The last round, if `duet check` could not seal it. Its acks are not checked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub open_round: Option<OpenRound>,
    /// The checks that failed.
    pub violations: Vec<Violation>,
}

/// The resources of a local cluster, from its start to the last publication.
#[derive(Clone, Debug, Serialize)]
pub struct ServerUsage {
    /// The user and system time of every server process of both operators.
    pub server_cpu_seconds: f64,
    /// The peak resident memory of the largest worker.
    pub peak_worker_rss_bytes: u64,
    /// The sum of `egress_bytes`, divided by the published updates.
    pub egress_bytes_per_update: u64,
    /// The bytes between the operators by RPC method, and those to phones as `https`.
    pub egress_bytes: BTreeMap<String, u64>,
}

/// The CPU time of the load machines while their sessions ran.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LoadUsage {
    /// The user and system time of all machines, divided by the sessions.
    pub cpu_ms_per_session: f64,
    /// The largest fraction of its cores that the load used on one machine.
    pub max_utilization: f64,
}

/// The figures of one round. Times count from the first fetch of the run.
#[derive(Clone, Debug, Serialize)]
pub struct RoundReport {
    /// The round.
    pub round: Round,
    /// The length of its list.
    pub update_count: usize,
    /// The time from the preceding seal, or from the first fetch, to its seal.
    pub open_seconds: f64,
    /// When it was seen to be sealed.
    pub sealed_seconds: f64,
    /// When its version was seen to be published, if it was seen.
    pub published_seconds: Option<f64>,
    /// The time from its seal to that publication.
    pub seal_to_publish_seconds: Option<f64>,
    /// The CPU time of all servers from the preceding publication to that one. Only a local cluster is measured.
    pub server_cpu_seconds: Option<f64>,
    /// The fetches that ended while it was open.
    pub fetch_ms: Percentiles,
    /// The uploads that it holds.
    pub upload_ms: Percentiles,
    /// The fetch attempts that were refused while it was open.
    pub refused_fetch_count: usize,
    /// The upload attempts that were refused while it was open.
    pub refused_upload_count: usize,
}

/// The waits that belong to one round.
#[derive(Clone, Default)]
struct RoundSamples {
    fetches_us: Vec<u64>,
    uploads_us: Vec<u64>,
    seal_to_publish_us: Option<u64>,
}

/// Nearest-rank percentiles in milliseconds. All are 0 if there is no sample.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The maximum.
    pub max: f64,
}

impl Report {
    pub(crate) const FILE_NAME: &str = "report.json";

    pub(crate) fn new(scenario: &crate::Scenario, evidence: &Evidence, usage: Option<ServerUsage>) -> Self {
        let history = &evidence.history;
        let start_us = history.fetches.iter().map(|fetch| fetch.interval.start_us).min().unwrap_or(0);
        let to_seconds = |time_us: u64| time_us.saturating_sub(start_us) as f64 / 1e6;
        let upload_intervals = history.list_upload_intervals();
        let get_upload_us = |index: usize| upload_intervals[index].map(Interval::get_duration_us);
        let indices = evidence.index_uploads();
        let seals_us = estimate_seals_us(evidence);
        let mut samples = vec![RoundSamples::default(); seals_us.len()];
        let find_open_round = |time_us| seals_us.partition_point(|&seal_us| seal_us < time_us);
        let find_refusal =
            |(time_us, result)| matches!(result, AttemptResult::Refused(_)).then(|| find_open_round(time_us));
        let fetch_results = history.failed_fetches.iter().map(|fetch| (fetch.end_us, fetch.result));
        let upload_results = history.attempts.iter().map(|attempt| (attempt.interval.end_us, attempt.result));
        let refused_fetch_counts = fetch_results.filter_map(find_refusal).counts();
        let refused_upload_counts = upload_results.filter_map(find_refusal).counts();
        for fetch in &history.fetches {
            if let Some(samples) = samples.get_mut(find_open_round(fetch.interval.end_us)) {
                samples.fetches_us.push(fetch.interval.get_duration_us());
            }
        }
        let get_cpu_seconds = |version| history.cpu_samples.get(&version).map(|sample| sample.server_seconds);
        let mut rounds: Vec<RoundReport> = Vec::new();
        for ((source, seal_us), samples) in evidence.list_rounds().zip(seals_us).zip(&mut samples) {
            let versions = [source.round.get_input_version(), source.round.get_output_version()];
            let publication_us = history.publications_us.get(&versions[1]).copied();
            let [start_cpu_seconds, end_cpu_seconds] = versions.map(get_cpu_seconds);
            samples.seal_to_publish_us = publication_us.map(|time_us| time_us.saturating_sub(seal_us));
            samples.uploads_us = source.list.iter().filter_map(|id| get_upload_us(*indices.get(id)?)).collect();
            rounds.push(RoundReport {
                round: source.round,
                update_count: source.list.len(),
                open_seconds: to_seconds(seal_us) - rounds.last().map_or(0.0, |previous| previous.sealed_seconds),
                sealed_seconds: to_seconds(seal_us),
                published_seconds: publication_us.map(to_seconds),
                seal_to_publish_seconds: samples.seal_to_publish_us.map(|duration_us| duration_us as f64 / 1e6),
                server_cpu_seconds: start_cpu_seconds.zip(end_cpu_seconds).map(|(start, end)| end - start),
                fetch_ms: Percentiles::new(samples.fetches_us.iter().copied()),
                upload_ms: Percentiles::new(samples.uploads_us.iter().copied()),
                refused_fetch_count: refused_fetch_counts.get(&rounds.len()).copied().unwrap_or(0),
                refused_upload_count: refused_upload_counts.get(&rounds.len()).copied().unwrap_or(0),
            });
        }
        let cordons = history.cordons.iter().map(|cordon| (cordon.node.to_string(), cordon.reason.clone()));
        Self {
            name: scenario.name.clone(),
            seed: scenario.seed,
            phones_per_round: scenario.phones_per_round,
            update_source: scenario.updates.source,
            published_updates: rounds.iter().map(|round| round.update_count).sum(),
            wall_seconds: rounds.iter().filter_map(|round| round.published_seconds).fold(0.0, f64::max),
            usage,
            load: None,
            fetch_ms: Percentiles::new(history.fetches.iter().map(|fetch| fetch.interval.get_duration_us())),
            upload_ms: Percentiles::new((0..history.uploads.len()).filter_map(get_upload_us)),
            seal_to_publish_ms: Percentiles::new(samples.iter().filter_map(|samples| samples.seal_to_publish_us)),
            steady_state: SteadyState::new(&rounds, &samples, history, scenario.phones_per_round as usize),
            peak_session_count: count_peak_overlap(list_sessions(history)),
            phone_sent_bytes: history.traffic.sent_bytes,
            phone_received_bytes: history.traffic.received_bytes,
            attempts: count_results(history.attempts.iter().map(|attempt| attempt.result)),
            failed_fetches: count_results(history.failed_fetches.iter().map(|fetch| fetch.result)),
            growth_pause_seconds: growths::measure_pauses(evidence),
            fault_count: history.faults.len(),
            cordons: cordons.into_group_map().into_iter().collect(),
            rounds,
            open_round: evidence.open_round,
            violations: evidence.find_violations(),
        }
    }

    /// Writes `report.json` in `output_directory`.
    pub(crate) fn save(&self, output_directory: &Path) -> Result<()> {
        let path = output_directory.join(Self::FILE_NAME);
        std::fs::write(&path, serde_json::to_string_pretty(self)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns an error if a check failed, or if some acks could not be checked.
    pub fn ensure_passed(&self) -> Result<()> {
        let checks: Vec<&str> = self.violations.iter().map(|violation| violation.check).collect();
        ensure!(checks.is_empty(), "scenario {} with seed {} violates {}", self.name, self.seed, checks.join(", "));
        if let Some(open_round) = self.open_round {
            bail!("every published round passed, but the last acks are unchecked, because {open_round}");
        }
        Ok(())
    }
}

impl Percentiles {
    pub(crate) fn new(samples_us: impl IntoIterator<Item = u64>) -> Self {
        let mut samples_us: Vec<u64> = samples_us.into_iter().collect();
        samples_us.sort_unstable();
        let get_ms = |percent: usize| {
            let rank = (samples_us.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(0.0, |index| samples_us[index] as f64 / 1e3)
        };
        Self { p50: get_ms(50), p99: get_ms(99), max: get_ms(100) }
    }
}

/// Returns, for each acked upload, the interval from the end of its phone's preceding fetch to its first ack.
fn list_sessions(history: &History) -> impl Iterator<Item = Interval> {
    let fetches: BTreeSet<_> = history.fetches.iter().map(|fetch| (fetch.phone, fetch.interval.end_us)).collect();
    history.uploads.iter().zip(history.list_first_acks_us()).filter_map(move |(upload, ack_us)| {
        let end_us = ack_us?;
        let &(_, start_us) = fetches.range((upload.phone, 0)..(upload.phone, end_us)).next_back()?;
        Some(Interval { start_us, end_us })
    })
}

fn count_peak_overlap(intervals: impl Iterator<Item = Interval>) -> usize {
    let changes = intervals.flat_map(|interval| [(interval.start_us, 1), (interval.end_us, -1)]).sorted_unstable();
    let counts = changes.scan(0, |count: &mut isize, (_, change)| {
        *count += change;
        Some(*count)
    });
    counts.max().unwrap_or(0).unsigned_abs()
}

fn count_results(results: impl Iterator<Item = AttemptResult>) -> BTreeMap<String, usize> {
    let counts = results.map(|result| (result.get_name(), result.get_code())).counts();
    let describe = |(name, code): (&str, Option<_>)| code.map_or(name.into(), |code| format!("{name} ({code:?})"));
    counts.into_iter().map(|(result, count)| (describe(result), count)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::tests::build_evidence;
    use crate::scenario::tests::parse_tables;

    #[test]
    fn a_seal_that_the_load_did_not_see_is_not_before_the_preceding_seal() {
        let list_open_seconds = |lost_ack_count: usize| {
            let mut evidence = build_evidence();
            let attempts = evidence.history.attempts.iter_mut().rev();
            attempts.take(lost_ack_count).for_each(|attempt| attempt.result = AttemptResult::Unknown);
            let report = Report::new(&parse_tables("").unwrap(), &evidence, None);
            report.rounds.iter().map(|round| round.open_seconds.round()).collect::<Vec<_>>()
        };
        assert_eq!([0, 1, 2].map(list_open_seconds), [[0.0, 10.0, 10.0], [0.0, 10.0, 10.0], [0.0, 10.0, 0.0]]);
    }

    #[test]
    fn intervals_that_only_touch_do_not_overlap() {
        let count = |bounds: &[(u64, u64)]| {
            count_peak_overlap(bounds.iter().map(|&(start_us, end_us)| Interval { start_us, end_us }))
        };
        assert_eq!([count(&[]), count(&[(0, 5), (5, 9)]), count(&[(6, 9), (0, 7), (1, 2), (5, 8)])], [0, 1, 3]);
    }

    #[test]
    fn percentiles_use_the_nearest_rank() {
        assert_eq!(
            Percentiles::new((1..=200).rev().map(|ms| ms * 1000)),
            Percentiles { p50: 100.0, p99: 198.0, max: 200.0 }
        );
        assert_eq!(Percentiles::new([7000]), Percentiles { p50: 7.0, p99: 7.0, max: 7.0 });
        assert_eq!(Percentiles::new([]), Percentiles { p50: 0.0, p99: 0.0, max: 0.0 });
    }
}
