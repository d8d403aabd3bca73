//! Starts, watches and stops the nodes of a local cluster.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use duet_config::{IssuerPair, Operator};
use duet_protocol::{Deployment, Party, PublicKey};
use duet_server::Admin;
use duet_transport::{Client, Role};
use hyper_util::client::legacy::Client as HttpClient;
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::time::{Instant, sleep, timeout};

use crate::process::ProcessGroup;
use crate::setup::{self, Setup};
use crate::{LocalOptions, Node, NodeId, NodeUsage, Usage};

/// Covers building and spreading version 0 of the largest catalog that fits one machine.
const READY_TIMEOUT: Duration = Duration::from_secs(300);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(25);
const STATUS_POLL_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const TOKEN_VALIDITY: Duration = Duration::from_hours(30 * 24);
/// The number of log lines in an error about a node.
const LOG_TAIL_LINES: usize = 15;

/// Both operators on one machine. Dropping it kills the nodes, as does any end of this process.
pub struct LocalCluster {
    processes: Mutex<ProcessGroup>,
    /// The variables that each node gets in addition to those of this process.
    environments: Mutex<HashMap<NodeId, Vec<(&'static str, OsString)>>>,
    options: LocalOptions,
    setup: Setup,
}

impl LocalCluster {
    /// Generates the keys and the configuration in `options.directory`, or reopens it. Starts no node.
    pub fn create(options: LocalOptions) -> Result<Self> {
        let setup = Setup::open(&options)?;
        Ok(Self { setup, processes: Mutex::new(ProcessGroup::new()?), environments: Mutex::default(), options })
    }

    /// Returns what phones and auditors trust.
    pub fn get_deployment(&self) -> &Deployment {
        &self.setup.deployment
    }

    /// Returns the path of the deployment file.
    pub fn get_deployment_path(&self) -> PathBuf {
        self.options.directory.join(setup::DEPLOYMENT_FILE)
    }

    /// Returns the path of the key that signs the device tokens for `party`.
    pub fn get_token_issuer_path(&self, party: Party) -> PathBuf {
        setup::get_token_issuer_path(&self.options, party)
    }

    /// Returns both operators' token issuers.
    pub fn get_token_issuers(&self) -> &IssuerPair {
        &self.setup.token_issuers
    }

    /// Returns the path of the configuration file of `party`.
    pub fn get_config_path(&self, party: Party) -> PathBuf {
        setup::get_config_path(&self.options.directory, party)
    }

    /// Returns the configuration and the keys of `party`.
    pub fn get_operator(&self, party: Party) -> &Operator {
        &self.setup.operators[party as usize]
    }

    /// Returns a bearer token, valid for 30 days, that both operators accept.
    pub fn issue_token(&self, subject: &str, device_key: &PublicKey) -> String {
        self.setup.token_issuers.issue_token(subject, device_key, TOKEN_VALIDITY)
    }

    /// Returns a new client with the credential of `role` at `party`.
    pub fn get_rpc_client(&self, party: Party, role: Role) -> Result<Client> {
        Ok(Client::new(self.get_operator(party).load_tls(self.get_deployment(), role)?, None))
    }

    /// Returns a new client for the administrator of `party`.
    pub fn get_admin(&self, party: Party) -> Result<Admin> {
        Ok(Admin::new(self.get_rpc_client(party, Role::Admin)?, self.get_deployment().clone(), party))
    }

    /// Returns every node, running or not.
    pub fn list_nodes(&self) -> &[Node] {
        &self.setup.nodes
    }

    /// Returns the node named `id`.
    pub fn get_node(&self, id: NodeId) -> Result<&Node> {
        self.list_nodes().iter().find(|node| node.id == id).with_context(|| format!("the cluster has no node {id}"))
    }

    /// Returns the process ID of a node that is running or paused.
    pub fn get_process_id(&self, id: NodeId) -> Option<u32> {
        self.processes.lock().get_process_id(id)
    }

    /// Sets environment variables for every later start of a node.
    pub fn extend_environment(&self, id: NodeId, variables: impl IntoIterator<Item = (&'static str, OsString)>) {
        self.environments.lock().entry(id).or_default().extend(variables);
    }

    /// Starts every node that is not running.
    pub fn start_all(&self) -> Result<()> {
        let stopped_nodes = self.list_nodes().iter().filter(|node| self.get_process_id(node.id).is_none());
        stopped_nodes.into_iter().try_for_each(|node| self.start(node.id))
    }

    /// Starts a node with whatever its data directory holds.
    pub fn start(&self, id: NodeId) -> Result<()> {
        let start = || self.processes.lock().spawn(id, &mut self.build_command(self.get_node(id)?)?);
        start().with_context(|| format!("cannot start {id} with {}", self.options.program.display()))
    }

    /// Waits until every running node reports that it is ready. Fails with the log of a node that exits.
    pub async fn wait_until_ready(&self) -> Result<()> {
        self.wait_for_nodes(false).await
    }

    /// Like [`Self::wait_until_ready`], without the workers that are drained or cordoned.
    pub async fn wait_until_started(&self) -> Result<()> {
        self.wait_for_nodes(true).await
    }

    async fn is_out_of_service(&self, node: &Node) -> Result<bool> {
        let Ok(Ok(status)) = timeout(PROBE_TIMEOUT, self.get_admin(node.id.party)?.get_ledger_status()).await else {
            return Ok(false);
        };
        let worker = status.workers.iter().find(|worker| worker.info.address == node.rpc.advertised.to_string());
        Ok(worker.is_some_and(|worker| worker.is_draining || worker.state.get_fault().is_some()))
    }

    async fn wait_for_nodes(&self, skips_inactive_workers: bool) -> Result<()> {
        let client = HttpClient::builder(TokioExecutor::new()).build_http::<String>();
        let deadline = Instant::now() + READY_TIMEOUT;
        for node in self.list_nodes() {
            let mut status_time = Instant::now();
            while self.get_process_id(node.id).is_some() {
                let probe = client.get(format!("http://{}/readyz", node.monitor).parse()?);
                if matches!(timeout(PROBE_TIMEOUT, probe).await, Ok(Ok(response)) if response.status().is_success()) {
                    break;
                }
                self.check_nodes()?;
                if skips_inactive_workers && status_time.elapsed() >= STATUS_POLL_INTERVAL {
                    if self.is_out_of_service(node).await? {
                        break;
                    }
                    status_time = Instant::now();
                }
                if Instant::now() >= deadline {
                    bail!("{} is not ready after {READY_TIMEOUT:?}; {}", node.id, describe_log(node));
                }
                sleep(READY_POLL_INTERVAL).await;
            }
        }
        self.check_nodes()
    }

    /// Sends SIGKILL to a node, if it runs, and waits for it to end.
    pub fn kill(&self, id: NodeId) -> Result<()> {
        self.processes.lock().stop(&[id], Signal::KILL)
    }

    /// Sends SIGTERM to a node, if it runs, and waits for it to end.
    pub fn terminate(&self, id: NodeId) -> Result<()> {
        self.processes.lock().stop(&[id], Signal::TERM)
    }

    /// Sends SIGSTOP to a running node, and waits for it to stop.
    pub fn pause(&self, id: NodeId) -> Result<()> {
        self.processes.lock().pause(id)
    }

    /// Sends SIGCONT to a paused node.
    pub fn resume(&self, id: NodeId) -> Result<()> {
        self.processes.lock().resume(id)
    }

    /// Kills every node and waits for them to end. All that they confirmed is already on disk.
    pub fn stop_all(&self) -> Result<()> {
        let ids: Vec<NodeId> = self.list_nodes().iter().map(|node| node.id).collect();
        self.processes.lock().stop(&ids, Signal::KILL)
    }

    /// Returns the nodes that ended by themselves and have not been started again.
    pub fn find_exited_nodes(&self) -> Result<Vec<(NodeId, ExitStatus)>> {
        Ok(self.processes.lock().collect_exits()?.to_vec())
    }

    /// Makes [`Self::check_nodes`] accept that the current process of a node exits with an error code.
    pub fn allow_error_exit(&self, id: NodeId) {
        self.processes.lock().allow_error_exit(id);
    }

    /// Fails with the end of its log if a node has ended by itself.
    pub fn check_nodes(&self) -> Result<()> {
        match self.processes.lock().find_unexpected_exit()? {
            None => Ok(()),
            Some((id, status)) => bail!("{id} ended with {status}; {}", describe_log(self.get_node(id)?)),
        }
    }

    /// Returns the resources that the nodes have used so far.
    pub fn get_usage(&self) -> Usage {
        self.processes.lock().get_usage()
    }

    /// Returns the resources of a node that is running or paused.
    pub fn get_node_usage(&self, id: NodeId) -> Option<NodeUsage> {
        NodeUsage::read(self.get_process_id(id)?)
    }

    fn build_command(&self, node: &Node) -> Result<Command> {
        let mut command = Command::new(&self.options.program);
        command.arg(node.id.role.to_string());
        command.arg("--config").arg(self.get_config_path(node.id.party));
        command.arg("--data-dir").arg(&node.data_directory);
        command.arg(format!("--listen={}", node.rpc.listen));
        command.arg(format!("--address={}", node.rpc.advertised));
        command.arg(format!("--monitor-listen={}", node.monitor));
        command.args(node.source_address.map(|address| format!("--source-address={address}")));
        if let Some(https) = node.https {
            command.arg(format!("--https-listen={}", https.listen));
            command.args(node.get_url().map(|url| format!("--url={url}")));
            command.arg(format!("--threads={}", self.options.get_worker_thread_count()));
            command.args(self.options.max_disk_bytes.map(|bytes| format!("--max-disk-bytes={bytes}")));
            command.args(self.options.worker_memory_bytes.map(|bytes| format!("--memory-bytes={bytes}")));
        }
        command.envs(self.environments.lock().get(&node.id).cloned().unwrap_or_default());
        let log = File::options().create(true).append(true).open(&node.log_file)?;
        // As its standard input, each node holds the directory's lock until it has ended.
        command.stdin(self.setup.lock.try_clone()?).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }
}

fn describe_log(node: &Node) -> String {
    let bytes = fs::read(&node.log_file).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<&str> = text.lines().collect();
    format!(
        "{} ends with:\n{}",
        node.log_file.display(),
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    )
}
