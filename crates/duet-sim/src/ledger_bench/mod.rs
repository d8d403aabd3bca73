//! Measures both operators' real coordinators under stub workers, which make every call and do none of the work.

mod audit;
mod sampling;
mod stub;
mod uploads;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use audit::Audit;
use duet_config::PARTIES;
use duet_ledger::{MAX_SEGMENT_UPLOADS, RetentionPolicy};
use duet_local::{LocalCluster, LocalOptions, NodeRole, TemporaryDirectory};
use duet_protocol::{Parameters, Party};
use futures::future::try_join_all;
use sampling::Sampler;
pub use sampling::{CoordinatorSample, LedgerSample};
use stub::StubWorker;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use uploads::Uploader;

use crate::operators::PROGRESS_TIMEOUT;

/// The default policy stores two copies of each blob.
const MIN_WORKER_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The load of [`run_ledger_benchmark`].
#[derive(Clone, Debug)]
pub struct LedgerBenchmark {
    /// The `duet` executable that runs the coordinators.
    pub program: PathBuf,
    /// Holds the coordinators' disks during the run.
    pub parent_directory: PathBuf,
    /// The rows of the model, which determine the number of shards.
    pub catalog_rows: u32,
    /// The uploads in each round.
    pub round_size: u32,
    /// The number of rounds.
    pub round_count: u64,
    /// The stub workers of each operator.
    pub worker_count: usize,
    /// The uploads in each segment.
    pub batch_size: usize,
    /// The submissions that each of the leader's workers may have in flight.
    pub submissions_per_worker: usize,
    /// The offered load. Without one, a submission starts whenever another ends.
    pub uploads_per_second: Option<u32>,
    /// The uploads that the mean worker evaluates in a second.
    pub evaluations_per_second: u32,
    /// The number of intervals into which the rounds are divided.
    pub sample_count: u64,
}

/// Runs the rounds, passes each interval's figures to `report_sample`, and returns those of the whole run.
///
/// Fails unless every ack verifies and both operators publish exactly the acked uploads in each round.
pub async fn run_ledger_benchmark(
    benchmark: &LedgerBenchmark,
    report_sample: impl FnMut(&LedgerSample),
) -> Result<LedgerSample> {
    benchmark.validate()?;
    let directory = TemporaryDirectory::create_in(&benchmark.parent_directory)?;
    let parameters = Parameters::new(benchmark.catalog_rows, 1, benchmark.round_size);
    let mut options = LocalOptions::new(&benchmark.program, directory.path(), parameters);
    options.parameters.options.retained_lists =
        Some(RetentionPolicy::default().retained_lists.max(benchmark.round_count + 1));
    let cluster = LocalCluster::create(options)?;
    for node in cluster.list_nodes().iter().filter(|node| node.id.role == NodeRole::Coordinator) {
        cluster.start(node.id)?;
    }
    cluster.wait_until_ready().await?;

    let audit = Arc::new(Audit::default());
    let [leader_workers, helper_workers] = PARTIES.map(|party| StubWorker::create_all(&cluster, party, benchmark));
    let (leader_workers, helper_workers) = (leader_workers?, helper_workers?);
    let mut tasks = JoinSet::new();
    for workers in [&leader_workers, &helper_workers] {
        for (worker, replica) in workers.iter().zip(workers.iter().cycle().skip(1)) {
            tasks.spawn(worker.clone().run(replica.clone(), audit.clone()));
        }
    }
    let first_version = try_join_all(leader_workers.iter().map(|worker| worker.wait_until_open()));
    timeout(PROGRESS_TIMEOUT, first_version).await.context("version 0 was not published")??;

    let uploader = Arc::new(Uploader::new(&cluster, benchmark, leader_workers, helper_workers, audit.clone())?);
    let sampler = Sampler::start(&cluster, &audit).await?;
    for worker_index in
        (0..benchmark.worker_count).cycle().take(benchmark.worker_count * benchmark.submissions_per_worker)
    {
        tasks.spawn(uploader.clone().run(worker_index));
    }
    let total = tokio::select! {
        result = sample_rounds(benchmark, &cluster, &uploader, sampler, report_sample) => result?,
        result = async {
            while let Some(result) = tasks.join_next().await {
                result??;
            }
            Err(anyhow!("the stub workers ended"))
        } => result?,
    };
    for party in [Party::Leader, Party::Helper] {
        audit
            .check_versions(&cluster.get_admin(party)?, benchmark)
            .await
            .with_context(|| format!("at the {party:?}"))?;
    }
    Ok(total)
}

impl LedgerBenchmark {
    fn validate(&self) -> Result<()> {
        let Self { worker_count, batch_size, .. } = *self;
        ensure!(worker_count >= MIN_WORKER_COUNT, "worker_count={worker_count} must be at least {MIN_WORKER_COUNT}");
        ensure!(
            (1..=MAX_SEGMENT_UPLOADS).contains(&batch_size),
            "batch_size={batch_size} must be between 1 and {MAX_SEGMENT_UPLOADS}"
        );
        let counts = [
            ("round_count", self.round_count),
            ("sample_count", self.sample_count),
            ("submissions_per_worker", self.submissions_per_worker as u64),
            ("uploads_per_second", self.uploads_per_second.unwrap_or(1).into()),
            ("evaluations_per_second", self.evaluations_per_second.into()),
        ];
        counts
            .into_iter()
            .find(|(_, count)| *count == 0)
            .map_or(Ok(()), |(name, _)| Err(anyhow!("{name}=0 must be positive")))
    }
}

/// Takes a sample after each `sample_count`-th of the rounds, and returns the total once the last one is published.
async fn sample_rounds(
    benchmark: &LedgerBenchmark,
    cluster: &LocalCluster,
    uploader: &Uploader,
    mut sampler: Sampler<'_>,
    mut report_sample: impl FnMut(&LedgerSample),
) -> Result<LedgerSample> {
    let rounds_per_sample = benchmark.round_count.div_ceil(benchmark.sample_count);
    let (mut published_count, mut progress_time) = (0, Instant::now());
    while published_count < benchmark.round_count {
        sleep(POLL_INTERVAL).await;
        cluster.check_nodes()?;
        let previous_count = std::mem::replace(&mut published_count, uploader.count_published_rounds());
        if published_count > previous_count {
            progress_time = Instant::now();
        }
        ensure!(
            progress_time.elapsed() < PROGRESS_TIMEOUT,
            "round {published_count} was not published in {PROGRESS_TIMEOUT:?}"
        );
        if published_count / rounds_per_sample > previous_count / rounds_per_sample {
            report_sample(&sampler.sample_interval(published_count).await?);
        }
    }
    sampler.sample_total(published_count).await
}
