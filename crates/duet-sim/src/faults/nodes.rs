//! Applies faults to nodes. Faults may overlap: a node's state follows from all the faults that are in force on it.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use duet_local::{LocalCluster, NodeId, NodeRole};
use parking_lot::Mutex;

use super::selection::FaultNodes;
use crate::disk::files::{copy_directory, corrupt_files, erase_directory};
use crate::disk::{DiskMode, Disks};
use crate::network::Network;
use crate::scenario::{Action, Fault};

/// All methods block.
pub(crate) struct NodeController {
    cluster: Arc<LocalCluster>,
    network: Network,
    disks: Disks,
    /// The `duet` executable.
    program: PathBuf,
    actions: Mutex<ActionsInForce>,
}

/// For each node, one entry for each fault that is in force on it.
type ActionsInForce = HashMap<NodeId, Vec<Action>>;

impl NodeController {
    pub fn new(cluster: Arc<LocalCluster>, network: Network, disks: Disks, program: PathBuf) -> Self {
        Self { cluster, network, disks, program, actions: Mutex::default() }
    }

    /// Fails if a node has ended by itself, or the simulator cannot serve a node. A node that stopped because its disk
    /// failed is started again once the disk works, as a service manager would.
    pub fn restart_nodes(&self) -> Result<()> {
        self.network.check_proxies()?;
        self.disks.check_errors()?;
        let actions = &mut *self.actions.lock();
        let exits = self.cluster.find_exited_nodes()?;
        exits.into_iter().try_for_each(|(node, _)| self.update_node(node, actions.entry(node).or_default()))
    }

    /// Fails unless every node that a disk fault may hit runs on its simulated disk.
    pub fn ensure_interposed(&self) -> Result<()> {
        self.disks.ensure_interposed()
    }

    /// Saves the disk of `node` below `snapshot_directory`, as a crash at this moment would leave it.
    pub fn save_disk(&self, node: NodeId, snapshot_directory: &Path) -> Result<()> {
        let actions = &mut *self.actions.lock();
        self.add_action(actions, &[node], Action::Pause)?;
        let data_directory = &self.cluster.get_node(node)?.data_directory;
        copy_directory(data_directory, &snapshot_directory.join(node.to_string()), node.role == NodeRole::Worker)?;
        self.remove_action(actions, &[node], Action::Pause)
    }

    /// Returns when `fault` is fully in force on `nodes`.
    pub fn start_fault(&self, fault: &Fault, nodes: &FaultNodes, snapshot_directory: Option<&Path>) -> Result<()> {
        if fault.action.affects_links() {
            return self.network.add_partition(nodes.to_partition(fault));
        }
        let actions = &mut *self.actions.lock();
        if !fault.action.is_killing() {
            return self.add_action(actions, &nodes.targets, fault.action);
        }
        // Stopping is much faster than killing, so this makes several nodes fail at the same moment.
        self.add_action(actions, &nodes.targets, Action::Pause)?;
        self.add_action(actions, &nodes.targets, fault.action)?;
        nodes.targets.iter().try_for_each(|&node| self.change_disk(node, fault.action, snapshot_directory))?;
        self.remove_action(actions, &nodes.targets, Action::Pause)
    }

    /// Restarts, resumes, repairs or reconnects `nodes`.
    pub fn end_fault(&self, fault: &Fault, nodes: &FaultNodes) -> Result<()> {
        if fault.action.affects_links() {
            return self.network.remove_partition(&nodes.to_partition(fault));
        }
        self.remove_action(&mut self.actions.lock(), &nodes.targets, fault.action)
    }

    /// Lets the nodes that are slow, and not stopped by another fault, run for about `duration`. Returns how long they ran.
    pub fn run_slow_nodes(&self, duration: Duration) -> Result<Duration> {
        let actions = self.actions.lock();
        let is_slow = |node, actions: &[Action]| {
            actions.contains(&Action::Slow)
                && !actions.contains(&Action::Pause)
                && self.cluster.get_process_id(node).is_some()
        };
        let nodes: Vec<_> = actions.iter().filter(|(node, actions)| is_slow(**node, actions)).collect();
        if nodes.is_empty() {
            return Ok(duration);
        }
        nodes.iter().try_for_each(|(node, _)| self.cluster.resume(**node))?;
        let resumed_at = Instant::now();
        std::thread::sleep(duration);
        let run_time = resumed_at.elapsed();
        nodes.iter().try_for_each(|(node, actions)| self.update_node(**node, actions))?;
        Ok(run_time)
    }

    /// Stops a coordinator, runs `duet recover` on it, and starts it again.
    pub fn recover_ledger(&self, id: NodeId) -> Result<()> {
        // The command waits for the other operator, whose restart needs the lock.
        self.add_action(&mut self.actions.lock(), &[id], Action::Kill)?;
        let node = self.cluster.get_node(id)?;
        let mut command = Command::new(&self.program);
        command.args(["recover", "--trust-peer", "--config"]).arg(self.cluster.get_config_path(id.party));
        command.arg("--data-dir").arg(&node.data_directory).arg(format!("--address={}", node.rpc.advertised));
        let output = command.output().context("cannot run duet recover")?;
        ensure!(output.status.success(), "duet recover failed on {id}: {}", String::from_utf8_lossy(&output.stderr));
        self.disks.sync_everything(id)?;
        self.remove_action(&mut self.actions.lock(), &[id], Action::Kill)
    }

    /// Does to the disk of a killed node what `action` requires.
    fn change_disk(&self, node: NodeId, action: Action, snapshot_directory: Option<&Path>) -> Result<()> {
        let data_directory = &self.cluster.get_node(node)?.data_directory;
        match action {
            Action::Wipe => erase_directory(data_directory)?,
            Action::Corrupt => corrupt_files(data_directory)?,
            Action::Restore => {
                let snapshot = snapshot_directory.context("no disk was saved")?.join(node.to_string());
                copy_directory(&snapshot, data_directory, true)?;
            }
            Action::PowerLoss => return self.disks.drop_unsynced_writes(node),
            _ => return Ok(()),
        }
        self.disks.sync_everything(node)
    }

    fn add_action(&self, actions: &mut ActionsInForce, nodes: &[NodeId], action: Action) -> Result<()> {
        nodes.iter().try_for_each(|&node| {
            let actions = actions.entry(node).or_default();
            actions.push(action);
            self.update_node(node, actions)
        })
    }

    fn remove_action(&self, actions: &mut ActionsInForce, nodes: &[NodeId], action: Action) -> Result<()> {
        nodes.iter().try_for_each(|&node| {
            let actions = actions.entry(node).or_default();
            actions.swap_remove(actions.iter().position(|&other| other == action).expect("the action was added"));
            self.update_node(node, actions)
        })
    }

    /// Brings the process and the disk of `node` into the state that `actions` imply.
    fn update_node(&self, node: NodeId, actions: &[Action]) -> Result<()> {
        // A restart must not hide a node that ended by itself.
        self.cluster.check_nodes()?;
        if actions.iter().any(|action| action.is_killing()) {
            self.cluster.kill(node)?;
            self.disks.discard_requests(node);
            return Ok(());
        }
        let modes = [(Action::HangDisk, DiskMode::Hung), (Action::FailDisk, DiskMode::Failed)];
        let mode = modes.into_iter().find(|(action, _)| actions.contains(action)).map(|(_, mode)| mode);
        let is_disk_failed = actions.contains(&Action::FailDisk);
        if is_disk_failed {
            self.cluster.allow_error_exit(node);
        }
        self.disks.set_mode(node, mode.unwrap_or_default());
        if self.cluster.get_process_id(node).is_none() {
            if is_disk_failed && self.cluster.find_exited_nodes()?.iter().any(|(id, _)| *id == node) {
                return Ok(());
            }
            self.cluster.start(node)?;
            if is_disk_failed {
                self.cluster.allow_error_exit(node);
            }
        }
        let is_stopped = actions.contains(&Action::Pause) || actions.contains(&Action::Slow);
        if is_stopped { self.cluster.pause(node) } else { self.cluster.resume(node) }
    }
}
