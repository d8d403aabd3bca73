//! `duet worker`.

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use anyhow::Result;
use duet_config::{parse_endpoint_host, split_address};
use duet_server::{NodeOptions, WorkerOptions};
use duet_transport::{Role, choose_listen_address};

use crate::node::{NodeArguments, measure_resources};
use crate::runtime;

const DEFAULT_HTTPS_PORT: u16 = 7443;
/// TLS, hashing and copying take less than half of a worker's time.
const EVALUATION_THREADS_PER_IO_THREAD: usize = 2;

/// Run one worker, which stores and evaluates uploads and answers fetches
///
/// A worker joins by starting. It needs only the configuration, the deployment file and worker.pem.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  duet worker --address worker-7.leader.example:7400 --data-dir /var/lib/duet/worker
  DUET_ADDRESS=10.0.0.7:7400 DUET_DATA_DIR=data duet worker --zone rack-2 --url https://w7.leader.example")]
pub struct Arguments {
    #[command(flatten)]
    node: NodeArguments,
    /// The socket for phones and auditors [default: every interface, on the IP version of --address and port 7443]
    #[arg(long, env = "DUET_HTTPS_LISTEN", value_name = "IP:PORT")]
    https_listen: Option<SocketAddr>,
    /// The URL at which phones reach this worker [default: the load balancer that they came through, if any, or the host of --address on the port of --https-listen]
    #[arg(long, env = "DUET_URL", value_parser = parse_url)]
    url: Option<String>,
    /// The failure domain. The copies of a file go to different zones where possible
    #[arg(long, env = "DUET_ZONE", value_name = "NAME")]
    zone: Option<String>,
    /// The number of evaluation threads, as far as the memory allows [default: one for each core]
    #[arg(long, env = "DUET_THREADS", value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Act as on a machine with this much memory [default: the lowest of the machine's, the cgroup's and the process's limits]
    #[arg(long, env = "DUET_MEMORY_BYTES", value_name = "BYTES")]
    memory_bytes: Option<u64>,
    /// Refuse uploads when the data directory holds this much [default: when the disk is nearly full]
    #[arg(long, env = "DUET_MAX_DISK_BYTES", value_name = "BYTES")]
    max_disk_bytes: Option<u64>,
    /// Let the other operator read this operator's damaged files, to reconstruct one of which neither has an intact copy
    // It is off because a faulty disk can have put any of its blocks into such a file. Turn it on while the workers log
    // that the damaged copies do not determine a file. See `journal/bugs/damaged-copies-leaked-foreign-blocks.md`.
    #[arg(long, env = "DUET_SHARE_DAMAGED_COPIES")]
    share_damaged_copies: bool,
    /// Let an administrator flip bits in the worker's memory. Only for tests.
    #[arg(long, hide = true, env = "DUET_ALLOW_MEMORY_FAULTS")]
    allow_memory_faults: bool,
}

pub fn run(
    Arguments {
        node,
        https_listen,
        url,
        zone,
        threads,
        memory_bytes,
        max_disk_bytes,
        share_damaged_copies,
        allow_memory_faults,
    }: Arguments,
) -> Result<()> {
    let (host, _) = split_address(&node.identity.address)?;
    let https_listen =
        https_listen.unwrap_or_else(|| choose_listen_address(&node.identity.address, DEFAULT_HTTPS_PORT));
    let thread_count = threads.map_or_else(runtime::count_cores, usize::from);
    let worker_options = WorkerOptions {
        https_listen,
        is_url_configured: url.is_some(),
        url: url.unwrap_or_else(|| format!("https://{host}:{}", https_listen.port())),
        zone: zone.unwrap_or_default(),
        thread_count,
        resources: measure_resources(thread_count, memory_bytes)?,
        max_disk_bytes,
        shares_damaged_copies: share_damaged_copies,
        allows_memory_faults: allow_memory_faults,
    };
    let count_io_threads = |options: &NodeOptions| {
        worker_options.find_thread_count(options.deployment.get_parameters()).div_ceil(EVALUATION_THREADS_PER_IO_THREAD)
    };
    node.run(Role::Worker, count_io_threads, async |_, options, monitor| {
        duet_server::run_worker(options, worker_options.clone(), monitor).await
    })
}

fn parse_url(url: &str) -> Result<String> {
    parse_endpoint_host(url).map(|_| url.to_owned())
}
