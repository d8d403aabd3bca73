//! What a node needs to start.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use duet_protocol::{Deployment, Party};
use duet_transport::Tls;
use tokio::sync::SetOnce;

/// The options of every node.
pub struct NodeOptions {
    /// The operator that runs the node.
    pub party: Party,
    /// Both operators' profiles.
    pub deployment: Deployment,
    /// The node's credential and both authorities.
    pub tls: Tls,
    /// A directory that no other process uses.
    pub data_directory: PathBuf,
    /// Where the node accepts calls from other nodes.
    pub listen: SocketAddr,
    /// The `host:port` at which other nodes reach `listen`.
    pub address: String,
    /// The local address of outgoing connections.
    pub source_address: Option<IpAddr>,
    /// Set to stop the node. A worker first answers the requests of phones, and a primary transfers its leadership.
    pub stop_signal: Arc<SetOnce<()>>,
}

/// The further options of a worker.
#[derive(Clone)]
pub struct WorkerOptions {
    /// Where the worker accepts requests from phones and auditors.
    pub https_listen: SocketAddr,
    /// The base URL at which they reach `https_listen`.
    pub url: String,
    /// Whether `url` was configured. If it was only derived, a phone that came through a load balancer stays there.
    pub is_url_configured: bool,
    /// The worker's failure domain, or an empty string. Copies go to different domains where possible.
    pub zone: String,
    /// The most cores that the kernels use. See [`Self::find_thread_count`].
    pub thread_count: usize,
    /// What the process may use.
    pub resources: Resources,
    /// Uploads are refused while the worker stores more than this.
    pub max_disk_bytes: Option<u64>,
    /// Whether the other operator may read this operator's damaged copies through this worker.
    pub shares_damaged_copies: bool,
    /// Whether an administrator may flip bits in the worker's memory, for tests.
    pub allows_memory_faults: bool,
}

impl WorkerOptions {
    /// Returns `thread_count`, or fewer if the rule and the geometry of `parameters` leave too little memory.
    pub fn find_thread_count(&self, parameters: &duet_protocol::Parameters) -> usize {
        duet_control::memory::find_thread_count(parameters, self.resources.get_usable_bytes(), self.thread_count)
    }
}

/// The limits that the machine sets for a process.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    /// The lowest of the limits on memory.
    pub memory_bytes: u64,
    /// The part of that limit which is taken by mappings that are mostly not resident, such as stacks.
    pub overhead_bytes: u64,
    /// Names that limit in an error.
    pub memory_limit_name: &'static str,
    /// The processor time that the cgroup allows, if it has a quota.
    pub cpu_quota_cores: Option<f64>,
    /// The limit on open files.
    pub descriptor_count: u64,
}

impl Resources {
    /// Returns the memory that remains for data.
    pub fn get_usable_bytes(&self) -> u64 {
        self.memory_bytes.saturating_sub(self.overhead_bytes)
    }
}
