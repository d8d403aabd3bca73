//! One scenario on a local cluster, from its start to the report.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow};
use duet_config::PARTIES;
use duet_control::memory::{MIB, MemoryRequirement, get_max_range_count};
use duet_local::{LocalCluster, LocalOptions, NodeUsage, TemporaryDirectory};
use duet_model::Rule;
use duet_protocol::{Parameters, Round, Version};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::changes::Administrators;
use crate::check::Evidence;
use crate::cordons::CordonWatcher;
use crate::disk::Disks;
use crate::download::{Scope, collect_evidence};
use crate::egress::EgressMeter;
use crate::faults::{Injector, NodeController, allow_memory_faults, supervise_nodes};
use crate::history::CpuSample;
use crate::load::{Load, LoadTarget, OneSidedSender, Shard};
use crate::network::Network;
use crate::operators::{Operators, PROGRESS_TIMEOUT};
use crate::record::HistoryWriter;
use crate::recorder::{Recorder, wait_until};
use crate::report::{Report, ServerUsage};
use crate::scenario::Scenario;
use crate::scenario::UpdateSource;

/// Rounds are sealed by size, so the deadline is longer than any run.
const ROUND_DEADLINE: Duration = Duration::from_hours(365 * 24);
/// Every version is downloaded after the run, so that the downloads do not count as server time.
const RETAINED_VERSION_COUNT: u64 = u32::MAX as u64;
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

/// The files of a simulation.
#[derive(Clone, Debug)]
pub struct SimulationOptions {
    /// The `duet` executable of this build, which runs the proxies.
    pub program: PathBuf,
    /// The executable that runs the nodes.
    pub node_program: PathBuf,
    /// Receives `report.json`, the record, and the nodes' logs if the run fails.
    pub output_directory: PathBuf,
    /// The cluster gets a new directory in this one, which is kept. The default is a temporary directory.
    pub data_directory: Option<PathBuf>,
    /// Whether to write the history, the updates, the lists and the models.
    pub is_recorded: bool,
}

/// Runs `scenario` on a new local cluster, and saves and returns the report, which lists any broken promise.
///
/// Fails if the run cannot be completed. It must be called on a multi-threaded Tokio runtime.
pub async fn simulate(scenario: &Scenario, options: &SimulationOptions) -> Result<Report> {
    let output_directory = &options.output_directory;
    create_directory(output_directory)?;
    // The report of an earlier run must not pass for this one's.
    let _ = fs::remove_file(output_directory.join(Report::FILE_NAME));
    let parent_directory = options.data_directory.clone().unwrap_or_else(std::env::temp_dir);
    create_directory(&parent_directory)?;
    let mut directory = TemporaryDirectory::create_in(&parent_directory)?;
    if options.data_directory.is_some() {
        directory.keep()?;
    }

    let cluster_options = build_cluster_options(scenario, options, directory.path());
    check_worker_memory(&cluster_options)?;
    let cluster = Arc::new(LocalCluster::create(cluster_options)?);
    let result = run_cluster(scenario, options, &cluster, directory.path()).await;
    cluster.stop_all()?;
    if !result.as_ref().is_ok_and(|report| report.violations.is_empty()) {
        save_logs(&cluster, &output_directory.join("logs"))?;
    }
    let report = result.with_context(|| format!("scenario {} with seed {} failed", scenario.name, scenario.seed))?;
    report.save(output_directory)?;
    Ok(report)
}

/// Fails if the workers could not hold the catalog, because the cluster would wait for more.
fn check_worker_memory(options: &LocalOptions) -> Result<()> {
    let LocalOptions { parameters, workers_per_operator, worker_memory_bytes: Some(memory_bytes), .. } = options else {
        return Ok(());
    };
    let range_count = get_max_range_count(parameters).min((*workers_per_operator).try_into().unwrap_or(u16::MAX));
    let requirement = MemoryRequirement::new(parameters, parameters.learning.rule, range_count);
    anyhow::ensure!(
        requirement.byte_count <= *memory_bytes,
        "with workers_per_operator={workers_per_operator} {requirement}, but worker_memory_bytes is {} MiB",
        memory_bytes / MIB
    );
    Ok(())
}

fn build_cluster_options(scenario: &Scenario, options: &SimulationOptions, directory: &Path) -> LocalOptions {
    let mut parameters =
        Parameters { seed: scenario.seed, ..Parameters::new(scenario.catalog_rows, 1, scenario.phones_per_round) };
    parameters.options.section_rows = scenario.section_rows;
    parameters.set_default_sections();
    parameters.options.retained_models = Some(RETAINED_VERSION_COUNT);
    parameters.options.retained_lists = Some(RETAINED_VERSION_COUNT);
    parameters.learning.noise = scenario.differential_privacy.clone();
    parameters.learning.rule = match scenario.updates.source {
        UpdateSource::Rule => parameters.learning.rule,
        UpdateSource::Ranking => Rule::Ranking,
        UpdateSource::Uniform | UpdateSource::Gaussian => Rule::AppSupplied,
    };
    if scenario.phones.forged_values > 0.0 {
        // By default a small catalog has no unchecked rows, and so no reversals.
        parameters.options.checks_every_row = Some(false);
    }
    let defaults = LocalOptions::new(&options.node_program, directory, parameters);
    LocalOptions {
        round_deadline: ROUND_DEADLINE,
        workers_per_operator: scenario.cluster.workers_per_operator,
        coordinators_per_operator: scenario.cluster.coordinators_per_operator,
        worker_thread_count: scenario.cluster.worker_thread_count.unwrap_or(defaults.worker_thread_count),
        min_workers_for_roles: scenario.cluster.min_workers_for_roles,
        min_range_count: scenario.cluster.min_range_count,
        worker_memory_bytes: scenario.cluster.worker_memory_bytes,
        max_disk_bytes: scenario.cluster.max_disk_bytes,
        is_proxied: scenario.needs_proxies(),
        ..defaults
    }
}

async fn run_cluster(
    scenario: &Scenario,
    options: &SimulationOptions,
    cluster: &Arc<LocalCluster>,
    directory: &Path,
) -> Result<Report> {
    let network = Network::start(&options.program, cluster.list_nodes(), scenario)?;
    let disks = Disks::attach(scenario, cluster, directory)?;
    allow_memory_faults(scenario, cluster);
    cluster.start_all()?;
    let controller = Arc::new(NodeController::new(cluster.clone(), network, disks, options.node_program.clone()));
    let run = async {
        cluster.wait_until_ready().await?;
        controller.ensure_interposed()?;
        run_scenario(scenario, options, cluster, controller.clone(), directory).await
    };
    let report = tokio::select! {
        report = run => report?,
        error = supervise_nodes(&controller) => return Err(error),
    };
    cluster.check_nodes()?;
    Ok(report)
}

async fn run_scenario(
    scenario: &Scenario,
    options: &SimulationOptions,
    cluster: &LocalCluster,
    controller: Arc<NodeController>,
    directory: &Path,
) -> Result<Report> {
    let [leader, helper] = PARTIES.map(|party| cluster.get_operator(party));
    let operators = Operators::connect(leader, helper)?;
    let target = LoadTarget {
        deployment: cluster.get_deployment().clone(),
        token_issuer: cluster.get_token_issuers().clone(),
        one_sided_sender: Some(OneSidedSender::connect(leader, helper, Shard::WHOLE)?),
        first_round: Round(0),
    };
    let record_directory = options.is_recorded.then_some(&*options.output_directory);
    let recorder = Arc::new(Recorder::new(scenario, record_directory.map(HistoryWriter::create).transpose()?));
    let load = Load::new(scenario, Shard::WHOLE, target, recorder.clone())?;
    let injector = Injector::new(scenario, cluster, controller, directory, &operators, &recorder);
    let cordon_watcher = CordonWatcher::new(&operators, &recorder, cluster.list_nodes());
    let egress_meter = EgressMeter::new(cluster.list_nodes());

    let run_rounds = async {
        let is_load_complete = watch::Sender::new(false);
        let run_load = async { load.run(None).await.map(|_| is_load_complete.send_replace(true)) };
        let administrators = Administrators::new(scenario, &operators, &recorder);
        let (_, restore_count, ()) =
            tokio::try_join!(run_load, administrators.run_restores(&is_load_complete), administrators.run_growths())?;
        injector.wait_until_fired().await;
        operators.finish_round(recorder.get_last_acked_round().context("no upload was acked")?, &recorder).await;
        injector.finish_run();
        Ok((cluster.get_usage(), restore_count))
    };
    let run_rounds = async {
        tokio::select! {
            usage = run_rounds => usage,
            error = watch_progress(scenario, &recorder) => Err(error),
        }
    };
    let result = tokio::select! {
        biased;
        never = sample_cpu_time(cluster, &recorder) => match never {},
        result = async { tokio::try_join!(injector.run_faults(), run_rounds) } => result,
        never = operators.poll_heads(&recorder) => match never {},
        never = egress_meter.poll_counters() => match never {},
        never = cordon_watcher.poll_statuses() => match never {},
    };
    record_cpu_time(cluster, &recorder);
    cordon_watcher.record_statuses().await;
    let history = recorder.finish()?;
    let ((), (usage, restore_count)) = result?;
    let egress_bytes = egress_meter.read_totals().await;

    let evidence = collect_evidence(&operators, scenario, history, Scope::ALL, record_directory).await?;
    let evidence = Evidence { restore_count: Some(restore_count), ..evidence };
    let update_count: usize = evidence.list_rounds().map(|round| round.list.len()).sum();
    let usage = ServerUsage {
        server_cpu_seconds: usage.cpu_seconds,
        peak_worker_rss_bytes: usage.peak_worker_rss_bytes,
        egress_bytes_per_update: egress_bytes.values().sum::<u64>() / update_count.max(1) as u64,
        egress_bytes,
    };
    Ok(Report::new(scenario, &evidence, Some(usage)))
}

async fn sample_cpu_time(cluster: &LocalCluster, recorder: &Recorder) -> Infallible {
    loop {
        let version = record_cpu_time(cluster, recorder);
        wait_until(&recorder.published_version, |published| *published > version).await;
    }
}

/// Records the CPU time so far for each published version that has none yet, and returns the latest version.
fn record_cpu_time(cluster: &LocalCluster, recorder: &Recorder) -> Version {
    let version = *recorder.published_version.borrow();
    let simulator_seconds = read_own_cpu_seconds();
    let sample = CpuSample { server_seconds: cluster.get_usage().cpu_seconds, simulator_seconds };
    let samples = &mut recorder.lock_history().cpu_samples;
    samples.extend((samples.len() as u64..=version.0).map(|number| (Version(number), sample)));
    version
}

/// Returns the user and system time of this process.
pub(crate) fn read_own_cpu_seconds() -> f64 {
    NodeUsage::read(std::process::id()).unwrap_or_default().cpu_seconds
}

/// Prints each publication, and returns when nothing is acked or published for too long.
async fn watch_progress(scenario: &Scenario, recorder: &Recorder) -> Error {
    let limit = PROGRESS_TIMEOUT + scenario.phones.get_training_time();
    let (mut progress, mut progressed_at) = ((0, Version(0)), Instant::now());
    loop {
        sleep(WATCH_INTERVAL).await;
        let (acked_count, version) = (*recorder.acked_count.borrow(), *recorder.published_version.borrow());
        let describe = || format!("version {version}, {acked_count} uploads acked");
        if version > progress.1 {
            eprintln!("{:8.2} s  {}", recorder.get_time_us() as f64 / 1e6, describe());
        }
        if (acked_count, version) != progress {
            (progress, progressed_at) = ((acked_count, version), Instant::now());
        } else if progressed_at.elapsed() >= limit {
            let cause = recorder.exhausted_limit.get().map(|limit| format!("; {limit}")).unwrap_or_default();
            return anyhow!("no ack and no publication for {limit:?}, at {}{cause}", describe());
        }
    }
}

fn save_logs(cluster: &LocalCluster, directory: &Path) -> Result<()> {
    create_directory(directory)?;
    for node in cluster.list_nodes().iter().filter(|node| node.log_file.exists()) {
        fs::copy(&node.log_file, directory.join(format!("{}.log", node.id)))?;
    }
    Ok(())
}

pub(crate) fn create_directory(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))
}
