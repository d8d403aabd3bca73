//! Applies faults to nodes. Faults may overlap: a node runs again when the last fault that stopped it ends.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use duet_local::{LocalCluster, NodeId, NodeRole};
use parking_lot::Mutex;

use super::disk::{copy_directory, corrupt_files, erase_directory};
use super::selection::FaultNodes;
use crate::network::Network;
use crate::scenario::{Action, Fault};

/// All methods block.
pub(crate) struct NodeController {
    cluster: Arc<LocalCluster>,
    network: Arc<Network>,
    /// The `duet` executable.
    program: PathBuf,
    counts: Mutex<HashMap<NodeId, FaultCounts>>,
}

/// The faults that are in force on one node.
#[derive(Clone, Copy, Default)]
struct FaultCounts {
    kill_count: i32,
    pause_count: i32,
}

impl NodeController {
    pub fn new(cluster: Arc<LocalCluster>, network: Arc<Network>, program: PathBuf) -> Self {
        Self { cluster, network, program, counts: Mutex::default() }
    }

    /// Saves the disk of `node` below `snapshot_directory`, as a crash at this moment would leave it.
    pub fn save_disk(&self, node: NodeId, snapshot_directory: &Path) -> Result<()> {
        let counts = &mut *self.counts.lock();
        self.change_counts(counts, node, 0, 1)?;
        let data_directory = &self.cluster.get_node(node)?.data_directory;
        copy_directory(data_directory, &snapshot_directory.join(node.to_string()), node.role == NodeRole::Worker)?;
        self.change_counts(counts, node, 0, -1)
    }

    /// Returns when `fault` is fully in force on `nodes`.
    pub fn start_fault(&self, fault: &Fault, nodes: &FaultNodes, snapshot_directory: Option<&Path>) -> Result<()> {
        if fault.action == Action::Partition {
            self.network.add_partition(nodes.to_partition(fault.direction));
            return Ok(());
        }
        let counts = &mut *self.counts.lock();
        // Stopping is much faster than killing, so this makes several nodes fail at the same moment.
        nodes.targets.iter().try_for_each(|&node| self.change_counts(counts, node, 0, 1))?;
        for &node in nodes.targets.iter().filter(|_| fault.action != Action::Pause) {
            self.change_counts(counts, node, 1, -1)?;
            let data_directory = &self.cluster.get_node(node)?.data_directory;
            match fault.action {
                Action::Wipe => erase_directory(data_directory)?,
                Action::Corrupt => corrupt_files(data_directory)?,
                Action::Restore => {
                    let snapshot = snapshot_directory.context("no disk was saved")?.join(node.to_string());
                    copy_directory(&snapshot, data_directory, true)?;
                }
                Action::Kill | Action::Pause | Action::Partition => {}
            }
        }
        Ok(())
    }

    /// Restarts, resumes or reconnects `nodes`.
    pub fn end_fault(&self, fault: &Fault, nodes: &FaultNodes) -> Result<()> {
        let (kill_change, pause_change) = match fault.action {
            Action::Partition => {
                self.network.remove_partition(&nodes.to_partition(fault.direction));
                return Ok(());
            }
            Action::Pause => (0, -1),
            Action::Kill | Action::Wipe | Action::Restore | Action::Corrupt => (-1, 0),
        };
        let counts = &mut *self.counts.lock();
        nodes.targets.iter().try_for_each(|&node| self.change_counts(counts, node, kill_change, pause_change))
    }

    /// Stops a coordinator, runs `duet recover` on it, and starts it again.
    pub fn recover_ledger(&self, id: NodeId) -> Result<()> {
        // The command waits for the other operator, whose restart needs the lock.
        self.change_counts(&mut self.counts.lock(), id, 1, 0)?;
        let node = self.cluster.get_node(id)?;
        let mut command = Command::new(&self.program);
        command.arg("recover").arg("--config").arg(self.cluster.get_config_path(id.party));
        command.arg("--data-dir").arg(&node.data_directory).arg(format!("--address={}", node.rpc.advertised));
        let output = command.output().context("cannot run duet recover")?;
        ensure!(output.status.success(), "duet recover failed on {id}: {}", String::from_utf8_lossy(&output.stderr));
        self.change_counts(&mut self.counts.lock(), id, -1, 0)
    }

    /// Changes the fault counts of `node`, and brings its process into the state that they imply.
    fn change_counts(
        &self,
        counts: &mut HashMap<NodeId, FaultCounts>,
        node: NodeId,
        kill_change: i32,
        pause_change: i32,
    ) -> Result<()> {
        // A restart must not hide a node that ended by itself.
        self.cluster.check_nodes()?;
        let counts = counts.entry(node).or_default();
        counts.kill_count += kill_change;
        counts.pause_count += pause_change;
        if counts.kill_count > 0 {
            return self.cluster.kill(node);
        }
        if self.cluster.get_process_id(node).is_none() {
            self.cluster.start(node)?;
        }
        if counts.pause_count > 0 { self.cluster.pause(node) } else { self.cluster.resume(node) }
    }
}
