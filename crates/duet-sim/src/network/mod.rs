//! TCP proxies on loopback that partition the cluster, limit its bandwidth, and delay the traffic between the operators.
//!
//! A partition resets nothing. Bytes stay in the proxy until it heals, as they would stay in the sender's socket while
//! the network drops its packets.
//!
//! A proxied connection takes two file descriptors, and their number grows with the square of the cluster's size. So
//! each group of nodes has a proxy process of its own, unless connections must share a bandwidth limit.

mod partition;
mod proxy;

use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use duet_local::Node;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use serde::Serialize;

pub(crate) use self::partition::Partition;
use self::partition::Peer;
pub use self::proxy::run_proxy;
use self::proxy::{ProxySettings, Route};
use crate::scenario::{Action, Scenario};

/// If all 206 nodes of a cluster with 100 workers for each operator keep both of their connections to each of this many
/// nodes, a proxy has 13,184 descriptors.
const NODES_PER_PROXY: usize = 16;

/// The proxy processes. All methods block.
pub(crate) struct Network {
    state: Mutex<State>,
}

struct State {
    processes: Vec<ProxyProcess>,
    partitions: Vec<Partition>,
}

/// Ends when its standard input closes, and so with the simulator.
struct ProxyProcess(Child);

impl Network {
    /// Starts a proxy on each advertised address of `nodes` that the node itself does not listen on. `program` is a
    /// `duet` executable of this build.
    pub fn start(program: &Path, nodes: &[Node], scenario: &Scenario) -> Result<Self> {
        let operator_round_trip = Duration::from_secs_f64(scenario.cluster.operator_round_trip_ms / 1000.0);
        let group_size = if scenario.has_action(Action::LimitBandwidth) { nodes.len() } else { NODES_PER_PROXY };
        let sources = nodes.iter().filter_map(|node| Some((node.source_address?, node.id)));
        let start_proxy = |routes| {
            let settings = ProxySettings { nodes_by_source: sources.clone().collect(), operator_round_trip, routes };
            ProxyProcess::start(program, &settings)
        };
        let groups = nodes.chunks(group_size).map(|group| group.iter().flat_map(list_routes).collect::<Vec<_>>());
        let processes = groups.filter(|routes| !routes.is_empty()).map(start_proxy).collect::<Result<_>>()?;
        Ok(Self { state: Mutex::new(State { processes, partitions: Vec::new() }) })
    }

    /// Returns when every proxy applies `partition`.
    pub fn add_partition(&self, partition: Partition) -> Result<()> {
        self.change_partitions(|partitions| partitions.push(partition))
    }

    pub fn remove_partition(&self, partition: &Partition) -> Result<()> {
        self.change_partitions(|partitions| {
            if let Some(index) = partitions.iter().position(|other| other == partition) {
                partitions.swap_remove(index);
            }
        })
    }

    /// Fails with its error message if a proxy has ended.
    pub fn check_proxies(&self) -> Result<()> {
        for process in &mut self.state.lock().processes {
            if process.0.try_wait()?.is_some() {
                return process.report_exit();
            }
        }
        Ok(())
    }

    fn change_partitions(&self, change: impl FnOnce(&mut Vec<Partition>)) -> Result<()> {
        let State { processes, partitions } = &mut *self.state.lock();
        change(partitions);
        processes.iter_mut().try_for_each(|process| process.apply_line(partitions))
    }
}

impl ProxyProcess {
    fn start(program: &Path, settings: &ProxySettings) -> Result<Self> {
        let mut command = Command::new(program);
        // In a group of its own, it does not get the terminal's interrupt before the simulator has handled that.
        command.arg("simulate-proxy").process_group(0);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
        let mut process = Self(child.with_context(|| format!("cannot start a proxy with {}", program.display()))?);
        process.apply_line(settings)?;
        Ok(process)
    }

    /// Sends `value` as a line, and waits for the confirmation.
    fn apply_line(&mut self, value: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(value)? + "\n";
        let (input, output) = self.0.stdin.as_mut().zip(self.0.stdout.as_mut()).context("the proxy has ended")?;
        input.write_all(line.as_bytes()).and_then(|()| output.read_exact(&mut [0])).or_else(|_| self.report_exit())
    }

    fn report_exit(&mut self) -> Result<()> {
        let status = self.0.wait()?;
        let message = self.0.stderr.as_mut().map(io::read_to_string).transpose()?.unwrap_or_default();
        bail!("a proxy of the simulator ended with {status}: {}", message.trim().trim_start_matches("error: "))
    }
}

impl Drop for ProxyProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Names the limit of the system that `error` reports as exhausted, if any.
pub(crate) fn describe_exhausted_limit(error: &io::Error) -> Option<String> {
    match Errno::from_io_error(error)? {
        Errno::MFILE => {
            let limit = getrlimit(Resource::Nofile).current?;
            Some(format!("the process's limit of {limit} file descriptors (ulimit -n) is exhausted"))
        }
        Errno::NFILE => Some("the system's limit on file descriptors (fs.file-max) is exhausted".into()),
        Errno::ADDRNOTAVAIL => Some("the local ports (net.ipv4.ip_local_port_range) are exhausted".into()),
        _ => None,
    }
}

fn list_routes(node: &Node) -> impl Iterator<Item = Route> {
    let endpoints = [(Some(node.rpc), Peer::Administrator), (node.https, Peer::Phone)];
    endpoints.into_iter().filter_map(|(endpoint, default_caller)| {
        let endpoint = endpoint.filter(|endpoint| endpoint.advertised != endpoint.listen)?;
        Some(Route { node: node.id, advertised: endpoint.advertised, upstream: endpoint.listen, default_caller })
    })
}
