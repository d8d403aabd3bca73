//! A scenario's load on many machines against an existing cluster, and the check of their merged records.

mod compact;
mod file;

use std::convert::Infallible;
use std::fs;
use std::future::pending;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use duet_client::Connection;
use duet_protocol::{Party, Round, Version};
use duet_server::MissingVersionError;
use tokio::time::{Instant, sleep, timeout, timeout_at};

pub(crate) use self::compact::shorten_id;
use self::compact::{CompactHistory, restore_ids};
use self::file::LoadRecord;
use crate::check::OpenRound;
use crate::download::{Scope, collect_evidence};
use crate::history::History;
use crate::load::{Load, LoadTarget, Shard, count_cores};
use crate::operators::{Operators, PROGRESS_TIMEOUT, retry_request};
use crate::record::HistoryWriter;
use crate::recorder::{Recorder, wait_until};
use crate::report::{LoadUsage, Report};
use crate::scenario::Scenario;
use crate::simulation::{create_directory, read_own_cpu_seconds};

/// All shards together ask the leader's workers for the latest version this often, on average. The earliest answer of
/// all shards is the publication time.
const VERSION_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Beyond the outputs of its full rounds, a run reads its first round's input, the version before that, which a phone
/// may still fetch, and the output of the extra round.
const EXTRA_VERSION_COUNT: u64 = 3;

/// The settings of one load machine.
#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// This machine's part of the load.
    pub shard: Shard,
    /// Receives the record.
    pub record_path: PathBuf,
    /// Receives the whole history and the plaintext updates, as a simulation records them.
    pub history_directory: Option<PathBuf>,
    /// The sessions whose keys are generated before the start. They are not written to `history_directory`.
    pub pregenerated_session_count: u32,
    /// No session starts before this time.
    pub start_time: SystemTime,
    /// Sessions that still run this long after the start are cancelled.
    pub timeout: Duration,
    /// How long the machine waits after its last ack to see the last full round published.
    pub publication_timeout: Duration,
}

/// Runs one shard of the phones of `scenario`, writes its record, and returns the number of acked uploads.
///
/// The record is also written if the load fails or times out. The scenario's cluster, faults and growths are not used.
/// With `operators`, the history directory also receives their heads.
pub async fn run_load(
    scenario: &Scenario,
    target: LoadTarget,
    operators: Option<&Operators>,
    options: &LoadOptions,
) -> Result<u64> {
    let deployment_id = target.deployment.get_id();
    ensure!(
        scenario.phones.one_sided == 0.0 || target.one_sided_sender.is_some(),
        "phones.one_sided={} requires both operators' configurations",
        scenario.phones.one_sided
    );
    let path = &options.record_path;
    let write_record = |bytes| fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()));
    write_record(Vec::new())?;

    let last_version = Version(target.first_round.0 + u64::from(scenario.rounds));
    let writer = options.history_directory.as_deref().map(HistoryWriter::create).transpose()?;
    let recorder = Arc::new(Recorder::new(scenario, writer).with_unix_clock()?);
    let mut load = Load::new(scenario, options.shard, target, recorder.clone())?;
    let connection = load.get_connection().clone();
    if scenario.catalog_rows > connection.get_deployment().get_geometry().row_count
        || options.pregenerated_session_count > 0
    {
        // Service discovery shows whether the catalog has grown.
        connection.get_sealing_keys().await?;
    }
    let row_count = connection.get_current_deployment().get_geometry().row_count;
    ensure!(
        scenario.catalog_rows <= row_count,
        "catalog_rows={}, but the deployment has {row_count}",
        scenario.catalog_rows
    );
    load.pregenerate_sessions(options.pregenerated_session_count)?;
    load.discover_workers().await?;
    sleep(options.start_time.duration_since(SystemTime::now()).unwrap_or_default()).await;

    let (started_at, start_cpu_seconds) = (Instant::now(), read_own_cpu_seconds());
    let deadline = started_at + options.timeout;
    let mut core_seconds = 0.0;
    let run = async {
        let is_complete = load.run(Some(deadline)).await;
        core_seconds = started_at.elapsed().as_secs_f64() * count_cores() as f64;
        ensure!(is_complete?, "the load was not complete within {:?}", options.timeout);
        let publication = wait_until(&recorder.published_version, |published| *published >= last_version);
        let _ = timeout_at(deadline.min(Instant::now() + options.publication_timeout), publication).await;
        Ok(*recorder.acked_count.borrow())
    };
    let poll_heads = async {
        match operators.filter(|_| options.history_directory.is_some()) {
            Some(operators) => operators.poll_heads(&recorder).await,
            None => pending().await,
        }
    };
    let result = tokio::select! {
        result = run => result,
        never = poll_versions(&connection, options.shard, &recorder) => match never {},
        never = poll_heads => match never {},
    };
    let (seed, shard, cpu_seconds) = (scenario.seed, options.shard, read_own_cpu_seconds() - start_cpu_seconds);
    let history = CompactHistory::new(recorder.finish()?, shard);
    write_record(LoadRecord { deployment_id, seed, shard, cpu_seconds, core_seconds, history }.encode()?)?;
    result
}

/// Merges the records of all shards, has their last round published, and checks their rounds against both operators.
///
/// It must be called on a multi-threaded Tokio runtime. The report lists any broken promise. If `is_recorded`,
/// `output_directory` also receives both operators' lists and models.
pub async fn check_records(
    scenario: &Scenario,
    record_paths: &[PathBuf],
    operators: &Operators,
    output_directory: Option<&Path>,
    is_recorded: bool,
) -> Result<Report> {
    let records = LoadRecord::read_all(record_paths, operators.deployment.get_id(), scenario.seed)?;
    let cpu_seconds: f64 = records.iter().map(|record| record.cpu_seconds).sum();
    let max_utilization = records.iter().map(|record| record.cpu_seconds / record.core_seconds).fold(0.0, f64::max);
    let mut history = History::default();
    for record in records {
        history.merge(record.history.expand(record.shard)?);
    }
    let load = LoadUsage { cpu_ms_per_session: cpu_seconds * 1e3 / history.fetches.len() as f64, max_utilization };
    let last_round = history.list_acks().map(|(_, round)| round).max().context("the records hold no ack")?;
    let open_round = publish_rounds(scenario, operators, last_round).await?;
    let explain = |error| explain_retention(error, scenario);
    let scope = Scope::find(operators, &history, open_round).await.map_err(explain)?;
    let record_directory = output_directory.filter(|_| is_recorded);
    // This history receives only the operator updates.
    record_directory.map(HistoryWriter::create).transpose()?;
    let mut evidence =
        collect_evidence(operators, scenario, history, scope, record_directory).await.map_err(explain)?;
    evidence.open_round = open_round;
    let listed_ids: Vec<_> = evidence.list_rounds().flat_map(|source| source.list.iter().copied()).collect();
    restore_ids(&mut evidence.history.uploads, &listed_ids);
    let report = Report { load: Some(load), ..Report::new(scenario, &evidence, None) };
    if let Some(directory) = output_directory {
        create_directory(directory)?;
        report.save(directory)?;
    }
    Ok(report)
}

/// Adds the remedy to an error that says that an operator has deleted a version of the run.
fn explain_retention(error: anyhow::Error, scenario: &Scenario) -> anyhow::Error {
    if !error.is::<MissingVersionError>() {
        return error;
    }
    let version_count = u64::from(scenario.rounds) + EXTRA_VERSION_COUNT;
    anyhow!(
        "{error:#}; have both operators raise `duet parameters --retained-models` to at least {version_count}, plus the rounds of later \
         runs, and repeat the load"
    )
}

/// Has every round up to `last_round` published. If that one is too small to be sealed, it stays open and is returned.
async fn publish_rounds(scenario: &Scenario, operators: &Operators, last_round: Round) -> Result<Option<OpenRound>> {
    let status = retry_request(|| operators.get_admin(Party::Leader).get_ledger_status()).await?;
    let (upload_count, min_round_size) = (status.open_upload_count, status.min_round_size);
    let is_too_small = status.open_round == last_round && upload_count < min_round_size;
    if let Some(round) = last_round.0.checked_sub(is_too_small.into()).map(Round) {
        timeout(PROGRESS_TIMEOUT, operators.finish_round(round, &Recorder::new(scenario, None)))
            .await
            .with_context(|| format!("round {round} was not published within {PROGRESS_TIMEOUT:?}"))?;
    }
    Ok(is_too_small.then_some(OpenRound { round: last_round, upload_count, min_round_size }))
}

async fn poll_versions(connection: &Connection, shard: Shard, recorder: &Recorder) -> Infallible {
    loop {
        sleep((VERSION_POLL_INTERVAL * shard.count).mul_f64(rand::random_range(0.5..1.5))).await;
        if let Ok(signed) = connection.get_version(Party::Leader, None).await {
            recorder.record_publication(signed.record.version);
        }
    }
}
