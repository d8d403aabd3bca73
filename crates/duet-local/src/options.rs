//! The shape of a local cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use duet_config::{COORDINATOR_COUNTS, Operator, PolicySettings};
use duet_protocol::{Parameters, Party};

use crate::node::MAX_NODES_PER_ROLE;
use crate::{NodeRole, setup};

/// The settings of a [`LocalCluster`](crate::LocalCluster). When a directory is opened again, only `parameters` and
/// `coordinators_per_operator` must be the same as before.
#[derive(Clone, Debug)]
pub struct LocalOptions {
    /// The `duet` executable.
    pub program: PathBuf,
    /// Holds the keys, the configuration, the logs and every node's data.
    pub directory: PathBuf,
    /// The parameters of the deployment. Unsafe values are accepted.
    pub parameters: Parameters,
    /// A round is sealed at this many uploads.
    pub round_size: u32,
    /// A smaller round is sealed after this time, if it has `min_round_size` uploads.
    pub round_deadline: Duration,
    /// From this many workers on, some only serve fetches and the others only evaluate uploads.
    pub min_workers_for_roles: usize,
    /// See [`PolicySettings::min_range_count`].
    pub min_range_count: u16,
    /// With a single worker, each operator stores one copy of a file instead of two.
    pub workers_per_operator: usize,
    /// The size of each Raft group.
    pub coordinators_per_operator: usize,
    /// The evaluation threads of each worker. 0 divides the machine's cores among all workers.
    pub worker_thread_count: usize,
    /// The disk quota of each worker.
    pub max_disk_bytes: Option<u64>,
    /// Each worker acts as on a machine with this much memory.
    pub worker_memory_bytes: Option<u64>,
    /// Gives each node advertised addresses that differ from its listen addresses, and its own source address. The
    /// caller runs the TCP proxies in between, which lets it partition and delay nodes without privileges.
    pub is_proxied: bool,
    /// Both operators trust one token issuer, so that an app under development needs a single token.
    pub shares_token_issuer: bool,
}

impl LocalOptions {
    /// Returns the smallest cluster that survives the loss of any node: 3 coordinators and 3 workers an operator.
    pub fn new(program: impl Into<PathBuf>, directory: impl Into<PathBuf>, parameters: Parameters) -> Self {
        let policy = PolicySettings::default().build_policy();
        Self {
            program: program.into(),
            directory: directory.into(),
            round_size: parameters.max_round_size,
            parameters,
            round_deadline: policy.round_deadline,
            min_workers_for_roles: policy.min_workers_for_roles,
            min_range_count: policy.min_range_count,
            workers_per_operator: 3,
            coordinators_per_operator: 3,
            worker_thread_count: 0,
            max_disk_bytes: None,
            worker_memory_bytes: None,
            is_proxied: false,
            shares_token_issuer: false,
        }
    }

    /// Takes the parameters, the policy and the node counts from the cluster in `directory`. Returns whether there is
    /// such a cluster.
    pub fn load_existing(&mut self) -> Result<bool> {
        let path = setup::get_config_path(&self.directory, Party::Leader);
        if !path.exists() {
            return Ok(false);
        }
        let operator = Operator::open(&path)?;
        let config = operator.get_config();
        self.parameters = config.parameters.clone();
        let policy = config.policy.build_policy();
        (self.round_size, self.round_deadline) =
            (config.policy.round_size.unwrap_or(self.parameters.max_round_size), policy.round_deadline);
        (self.min_workers_for_roles, self.min_range_count) = (policy.min_workers_for_roles, policy.min_range_count);
        self.workers_per_operator = config.endpoints.len();
        self.coordinators_per_operator = config.coordinators.len();
        Ok(true)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let Self { workers_per_operator, coordinators_per_operator, .. } = *self;
        ensure!(
            (1..=MAX_NODES_PER_ROLE).contains(&workers_per_operator),
            "workers_per_operator={workers_per_operator} must be between 1 and {MAX_NODES_PER_ROLE}"
        );
        ensure!(
            COORDINATOR_COUNTS.contains(&coordinators_per_operator),
            "coordinators_per_operator={coordinators_per_operator} must be in {COORDINATOR_COUNTS:?}"
        );
        self.parameters.validate()?;
        self.get_policy().check_round_size(&self.parameters)?;
        self.get_policy().validate(&self.parameters)
    }

    pub(crate) fn get_node_count(&self, role: NodeRole) -> usize {
        match role {
            NodeRole::Worker => self.workers_per_operator,
            NodeRole::Coordinator => self.coordinators_per_operator,
        }
    }

    pub(crate) fn get_worker_thread_count(&self) -> usize {
        match self.worker_thread_count {
            0 => std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2 * self.workers_per_operator),
            count => count,
        }
    }

    pub(crate) fn get_policy(&self) -> PolicySettings {
        let defaults = PolicySettings::default();
        PolicySettings {
            round_size: Some(self.round_size).filter(|size| *size != self.parameters.max_round_size),
            round_deadline_ms: self.round_deadline.as_millis().try_into().unwrap_or(u64::MAX),
            round_interval_ms: defaults.round_interval_ms,
            copy_count: defaults.copy_count.min(self.workers_per_operator),
            min_workers_for_roles: self.min_workers_for_roles,
            min_range_count: self.min_range_count,
            ..defaults
        }
    }
}
