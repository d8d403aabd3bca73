//! A scenario's load on many machines against an existing cluster, and the check of their merged records.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use duet_client::Connection;
use duet_config::files::check_format_version;
use duet_protocol::{Digest, Party, Round, Version};
use duet_server::MissingVersionError;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::download::{Scope, collect_evidence};
use crate::history::History;
use crate::load::{Load, LoadTarget, Shard};
use crate::operators::{Operators, PROGRESS_TIMEOUT, retry_request};
use crate::recorder::{Recorder, wait_until};
use crate::report::Report;
use crate::scenario::Scenario;
use crate::simulation::create_directory;

/// The first value in a record file. A [`LoadRecord`] follows it, both in the postcard format.
const RECORD_FORMAT_VERSION: u32 = 2;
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
    /// Sessions that still run after this time are cancelled.
    pub timeout: Duration,
    /// How long the machine waits after its last ack to see the last full round published.
    pub publication_timeout: Duration,
}

/// What one load machine saw.
#[derive(Serialize, Deserialize)]
struct LoadRecord {
    deployment_id: Digest,
    seed: u64,
    shard: Shard,
    /// The Unix time at which the history's clock was 0.
    origin_us: u64,
    history: History,
}

/// Runs one shard of the phones of `scenario`, writes its record, and returns the number of acked uploads.
///
/// The record is also written if the load fails or times out. The scenario's cluster and faults are not used.
pub async fn run_load(scenario: &Scenario, target: LoadTarget, options: &LoadOptions) -> Result<u64> {
    let (deployment_id, row_count) = (target.deployment.get_id(), target.deployment.get_parameters().catalog_rows);
    ensure!(
        scenario.catalog_rows <= row_count,
        "catalog_rows={}, but the deployment has {row_count}",
        scenario.catalog_rows
    );
    ensure!(
        scenario.phones.one_sided == 0.0 || target.one_sided_sender.is_some(),
        "phones.one_sided={} requires both operators' configurations",
        scenario.phones.one_sided
    );
    let path = &options.record_path;
    let write_record = |bytes| fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()));
    write_record(Vec::new())?;

    if let Some(sender) = target.one_sided_sender.as_ref().filter(|_| scenario.phones.one_sided > 0.0) {
        sender.load_statuses().await.context("cannot list the workers for one-sided uploads")?;
    }

    let last_version = Version(target.first_round.0 + u64::from(scenario.rounds));
    let recorder = Arc::new(Recorder::new(scenario, None));
    let origin_us = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
    let deadline = Instant::now() + options.timeout;
    let load = Load::new(scenario, options.shard, target, recorder.clone())?;
    let connection = load.get_connection().clone();
    let run = async {
        ensure!(load.run(Some(deadline)).await?, "the load was not complete within {:?}", options.timeout);
        let publication = wait_until(&recorder.published_version, |published| *published >= last_version);
        let _ = timeout_at(deadline.min(Instant::now() + options.publication_timeout), publication).await;
        Ok(*recorder.acked_count.borrow())
    };
    let result = tokio::select! {
        result = run => result,
        never = poll_versions(&connection, options.shard, &recorder) => match never {},
    };
    let record =
        LoadRecord { deployment_id, seed: scenario.seed, shard: options.shard, origin_us, history: recorder.finish()? };
    write_record(postcard::to_vec(&(RECORD_FORMAT_VERSION, record))?)?;
    result
}

/// Merges the records of all shards, has their last round published, and checks their rounds against both operators.
///
/// It must be called on a multi-threaded Tokio runtime. The report lists any broken promise.
pub async fn check_records(
    scenario: &Scenario,
    record_paths: &[PathBuf],
    operators: &Operators,
    output_directory: Option<&Path>,
) -> Result<Report> {
    let read = |path: &PathBuf| {
        read_record(path, scenario, operators).with_context(|| format!("cannot use the record {}", path.display()))
    };
    let history = merge_records(record_paths.iter().map(read).collect::<Result<_>>()?)?;
    let last_round = history.list_acks().map(|(_, round)| round).max().context("the records hold no ack")?;
    publish_round(scenario, operators, last_round).await?;
    let explain = |error| explain_retention(error, scenario);
    let scope = Scope::find(operators, &history).await.map_err(explain)?;
    let evidence = collect_evidence(operators, scenario, history, scope, None).await.map_err(explain)?;
    let report = Report::new(scenario, &evidence, None);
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
        "{error:#}; set policy.retained_models at both operators to at least {version_count}, plus the rounds of later \
         runs, and repeat the load"
    )
}

async fn publish_round(scenario: &Scenario, operators: &Operators, round: Round) -> Result<()> {
    let status = retry_request(|| operators.get_admin(Party::Leader).get_ledger_status()).await?;
    let (upload_count, min_round_size) = (status.open_upload_count, status.min_round_size);
    ensure!(
        status.open_round != round || upload_count >= min_round_size,
        "round {round} cannot be sealed: it has {upload_count} uploads, and min_round_size={min_round_size}"
    );
    timeout(PROGRESS_TIMEOUT, operators.finish_round(round, &Recorder::new(scenario, None)))
        .await
        .with_context(|| format!("round {round} was not published within {PROGRESS_TIMEOUT:?}"))
}

async fn poll_versions(connection: &Connection, shard: Shard, recorder: &Recorder) -> Infallible {
    loop {
        sleep((VERSION_POLL_INTERVAL * shard.count).mul_f64(rand::random_range(0.5..1.5))).await;
        if let Ok(signed) = connection.get_version(Party::Leader, None).await {
            recorder.record_publication(signed.record.version);
        }
    }
}

fn read_record(path: &Path, scenario: &Scenario, operators: &Operators) -> Result<LoadRecord> {
    let bytes = fs::read(path)?;
    ensure!(!bytes.is_empty(), "it is empty: its `duet load` is still running, was killed or failed to start");
    let (format_version, bytes) = postcard::take_from_bytes(&bytes)?;
    check_format_version(format_version, RECORD_FORMAT_VERSION)?;
    let record: LoadRecord = postcard::from_bytes(bytes).context("it is truncated or corrupt")?;
    ensure!(
        record.deployment_id == operators.deployment.get_id(),
        "it is from the deployment {}",
        record.deployment_id
    );
    ensure!(record.seed == scenario.seed, "it has seed={}, but the scenario has seed={}", record.seed, scenario.seed);
    let upload_count = record.history.uploads.len();
    ensure!(
        record.history.attempts.iter().all(|attempt| attempt.upload_index < upload_count),
        "an attempt has no upload"
    );
    Ok(record)
}

fn merge_records(mut records: Vec<LoadRecord>) -> Result<History> {
    records.sort_by_key(|record| record.shard);
    let count = records.len() as u32;
    let shards = || records.iter().map(|record| record.shard);
    ensure!(
        shards().eq((0..count).map(|index| Shard { index, count })),
        "expected one record for each shard, but the records are those of the shards {}",
        shards().map(|Shard { index, count }| format!("{index}/{count}")).join(", ")
    );
    let origin_us = records.iter().map(|record| record.origin_us).min().unwrap_or_default();
    let mut history = History::default();
    records.into_iter().for_each(|record| history.merge(record.history, record.origin_us - origin_us));
    Ok(history)
}
