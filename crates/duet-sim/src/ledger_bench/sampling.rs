//! The throughput, the latency and the coordinators' resources over an interval.

use std::fmt;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use duet_config::PARTIES;
use duet_local::{LocalCluster, Node, NodeRole};
use serde::Serialize;
use tokio::time::Instant;
use walkdir::WalkDir;

use super::audit::Audit;
use crate::Percentiles;

/// The figures of an interval of a run.
#[derive(Clone, Debug, Serialize)]
pub struct LedgerSample {
    /// The rounds that were published by the end of the interval.
    pub published_round_count: u64,
    /// The length of the interval.
    pub seconds: f64,
    /// The rate of verified acks.
    pub uploads_per_second: f64,
    /// The rate of co-signed blocks.
    pub blocks_per_second: f64,
    /// The time from a batch's first submission to the ack of all its uploads.
    pub submit_ms: Percentiles,
    /// The workers' sessions that ended with a failed call.
    pub lost_session_count: u64,
    /// The leader's primary.
    pub leader: CoordinatorSample,
    /// The helper's primary.
    pub helper: CoordinatorSample,
    /// The maximum of each figure over the other coordinators.
    pub followers: CoordinatorSample,
}

/// The resources of one coordinator.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct CoordinatorSample {
    /// Its user and system time, divided by the length of the interval.
    pub cores: f64,
    /// Its resident set size at the end of the interval.
    pub rss_bytes: u64,
    /// The size of its files at the end of the interval.
    pub disk_bytes: u64,
}

impl LedgerSample {
    /// The heading of the columns that `Display` prints.
    pub const HEADING: &str = "\
        \x20                                      submit ms  lost   leader's primary    helper's primary   largest follower\n\
        rounds seconds uploads/s blocks/s     p50     p99 sess. cores RSS MB disk MB cores RSS MB disk MB cores RSS MB disk MB";
}

impl fmt::Display for LedgerSample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { published_round_count, seconds, uploads_per_second, blocks_per_second, submit_ms, .. } = self;
        write!(formatter, "{published_round_count:6} {seconds:7.1} {uploads_per_second:9.0} {blocks_per_second:8.1}")?;
        write!(formatter, " {:7.1} {:7.1} {:5}", submit_ms.p50, submit_ms.p99, self.lost_session_count)?;
        [self.leader, self.helper, self.followers].iter().try_for_each(|sample| {
            write!(
                formatter,
                " {:5.2} {:6} {:7}",
                sample.cores,
                sample.rss_bytes / 1_000_000,
                sample.disk_bytes / 1_000_000
            )
        })
    }
}

pub(super) struct Sampler<'a> {
    cluster: &'a LocalCluster,
    audit: &'a Audit,
    first: Counters,
    previous: Counters,
}

/// The cumulative figures at one time.
#[derive(Clone)]
struct Counters {
    time: Instant,
    ack_count: u64,
    latency_count: usize,
    lost_session_count: u64,
    height: u64,
    /// One element for each coordinator.
    cpu_seconds: Vec<f64>,
}

impl<'a> Sampler<'a> {
    pub(super) async fn start(cluster: &'a LocalCluster, audit: &'a Audit) -> Result<Self> {
        let first = Counters::read(cluster, audit).await?;
        Ok(Self { cluster, audit, previous: first.clone(), first })
    }

    /// Returns the figures since the previous call.
    pub(super) async fn sample_interval(&mut self, published_round_count: u64) -> Result<LedgerSample> {
        let start = std::mem::replace(&mut self.previous, Counters::read(self.cluster, self.audit).await?);
        self.create_sample(&start, &self.previous, published_round_count).await
    }

    /// Returns the figures since the start.
    pub(super) async fn sample_total(&self, published_round_count: u64) -> Result<LedgerSample> {
        self.create_sample(&self.first, &Counters::read(self.cluster, self.audit).await?, published_round_count).await
    }

    async fn create_sample(
        &self,
        start: &Counters,
        end: &Counters,
        published_round_count: u64,
    ) -> Result<LedgerSample> {
        let seconds = (end.time - start.time).as_secs_f64();
        let mut primary_addresses = Vec::new();
        for party in PARTIES {
            primary_addresses.push(self.cluster.get_admin(party)?.find_primary().await?);
        }
        let (mut primaries, mut followers) = ([CoordinatorSample::default(); 2], CoordinatorSample::default());
        for (index, node) in list_coordinators(self.cluster).enumerate() {
            let is_primary = primary_addresses.contains(&node.rpc.advertised.to_string());
            let sample = if is_primary { &mut primaries[node.id.party as usize] } else { &mut followers };
            sample.cores = sample.cores.max((end.cpu_seconds[index] - start.cpu_seconds[index]) / seconds);
            sample.rss_bytes = sample.rss_bytes.max(self.cluster.get_node_usage(node.id).unwrap_or_default().rss_bytes);
            sample.disk_bytes = sample.disk_bytes.max(measure_disk_bytes(node));
        }
        let latencies_us = self.audit.latencies_us.lock()[start.latency_count..end.latency_count].to_vec();
        let [leader, helper] = primaries;
        Ok(LedgerSample {
            published_round_count,
            seconds,
            uploads_per_second: (end.ack_count - start.ack_count) as f64 / seconds,
            blocks_per_second: (end.height - start.height) as f64 / seconds,
            submit_ms: Percentiles::new(latencies_us),
            lost_session_count: end.lost_session_count - start.lost_session_count,
            leader,
            helper,
            followers,
        })
    }
}

impl Counters {
    async fn read(cluster: &LocalCluster, audit: &Audit) -> Result<Self> {
        let status =
            cluster.get_admin(PARTIES[0])?.get_ledger_status().await.context("cannot read the ledger's height")?;
        let get_cpu_seconds = |node: &Node| cluster.get_node_usage(node.id).unwrap_or_default().cpu_seconds;
        Ok(Self {
            time: Instant::now(),
            ack_count: audit.count_acks(),
            latency_count: audit.latencies_us.lock().len(),
            lost_session_count: audit.lost_session_count.load(Ordering::Relaxed),
            height: status.height,
            cpu_seconds: list_coordinators(cluster).map(get_cpu_seconds).collect(),
        })
    }
}

fn list_coordinators(cluster: &LocalCluster) -> impl Iterator<Item = &Node> {
    cluster.list_nodes().iter().filter(|node| node.id.role == NodeRole::Coordinator)
}

/// Files that are replaced during the walk are skipped.
fn measure_disk_bytes(node: &Node) -> u64 {
    let entries = WalkDir::new(&node.data_directory).into_iter().flatten();
    entries
        .flat_map(|entry| entry.metadata())
        .filter(|metadata| metadata.is_file())
        .map(|metadata| metadata.len())
        .sum()
}
