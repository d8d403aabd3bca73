//! The description of a fault.

use anyhow::{Result, ensure};
use duet_local::NodeRole;
use duet_server::MemoryRegion;
use serde::{Deserialize, Serialize};

use super::{Cluster, MAX_SECONDS, Scenario, Target, check_range};

/// One listed fault.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// The fraction of the run's uploads that are acked when the fault fires.
    pub at_progress: f64,
    /// Delays the fault until a round is next in this phase.
    pub at_phase: Option<Phase>,
    /// What happens to the nodes.
    pub action: Action,
    /// The nodes.
    pub target: Target,
    /// More nodes, which are hit at the same time.
    #[serde(default)]
    pub other_targets: Vec<Target>,
    /// Restricts a partition or a bandwidth limit to the links between the targets and these nodes. `None` is every other node and phone.
    pub peers: Option<Vec<Target>>,
    /// The traffic that a partition blocks, or a bandwidth limit counts.
    #[serde(default)]
    pub direction: Direction,
    /// The bandwidth of `limit_bandwidth` in each direction.
    pub mbit_per_second: Option<f64>,
    /// The data in which `flip_bit` flips a bit.
    pub memory: Option<MemoryRegion>,
    /// The index of that bit, modulo the size of the data. The default is drawn from the seed.
    pub bit: Option<u64>,
    /// Whether the bit is flipped every time that the worker produces such data, or only once.
    #[serde(default)]
    pub persistent: bool,
    /// The time until the nodes are restarted, resumed, repaired or reconnected. `None` is permanent.
    pub duration_seconds: Option<f64>,
}

/// One fault for each combination of the lists. They run one after another, and the load continues until the last ends.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultSeries {
    /// What happens to the nodes.
    pub actions: Vec<Action>,
    /// The nodes.
    pub targets: Vec<Target>,
    /// When each fault fires. The default is [`Phase::Ingest`].
    #[serde(default)]
    pub phases: Vec<Phase>,
    /// The traffic that a partition blocks.
    #[serde(default)]
    pub direction: Direction,
    /// The data that `flip_bit` hits.
    #[serde(default)]
    pub memories: Vec<MemoryRegion>,
    /// The bits that it flips. The default is one that is drawn from the seed.
    #[serde(default)]
    pub bits: Vec<u64>,
    /// The length of each fault.
    pub duration_seconds: f64,
}

/// Faults that are drawn from the seed. They follow the series, and the load continues until the last ends.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RandomFaults {
    /// No fault is drawn once the run is this old.
    pub run_seconds: f64,
    /// Each fault lasts up to this long.
    pub max_duration_seconds: f64,
    /// Each fault's action is drawn from this list, in which a repeated action is more likely.
    #[serde(default = "list_default_actions")]
    pub actions: Vec<Action>,
}

/// What a fault does to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Sends `SIGKILL`.
    Kill,
    /// Sends `SIGSTOP`.
    Pause,
    /// Kills the node and erases its disk. If that loses a quorum, `duet recover` runs before the restart.
    Wipe,
    /// Kills the node and puts back its disk as it was at half the progress.
    Restore,
    /// Kills a worker and flips one bit in each of its files.
    Corrupt,
    /// Blocks the traffic between the targeted nodes and all other nodes and phones, or only the fault's `peers`.
    Partition,
    /// Lets the traffic that a partition would block share `mbit_per_second` in each direction.
    LimitBandwidth,
    /// Blocks the node's writes and syncs.
    HangDisk,
    /// Fails the node's writes and syncs with `EIO`.
    FailDisk,
    /// Lets the node run 1% of the time.
    Slow,
    /// Kills the node and drops the writes and directory entries that it has not synced.
    PowerLoss,
    /// Flips a bit in a worker's memory.
    FlipBit,
}

/// The traffic that a partition blocks, as seen from its nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// All traffic.
    #[default]
    Both,
    /// What the nodes would receive.
    Inbound,
    /// What the nodes send.
    Outbound,
}

/// A stage in the life of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Uploads enter the open round.
    Ingest,
    /// The round has just been sealed.
    Seal,
    /// The workers have summed some shards of the next version, but not all.
    Reduce,
    /// The totals have been exchanged, and the version is not yet published.
    Exchange,
    /// The version has just been published, and the workers load it.
    Spread,
}

impl Action {
    /// Returns whether the node's process is killed.
    pub(crate) fn is_killing(self) -> bool {
        matches!(self, Self::Kill | Self::Wipe | Self::Restore | Self::Corrupt | Self::PowerLoss)
    }

    /// Returns whether the node can complete no upload while the fault is in force.
    pub(crate) fn is_disabling(self) -> bool {
        !matches!(self, Self::Slow | Self::LimitBandwidth | Self::FlipBit)
    }

    /// Returns whether the proxies carry out the action.
    pub(crate) fn affects_links(self) -> bool {
        matches!(self, Self::Partition | Self::LimitBandwidth)
    }
}

impl Fault {
    /// Returns a fault of a series, which fires at `phase`.
    pub(crate) fn new(action: Action, target: Target, phase: Phase, duration_seconds: f64) -> Self {
        Self {
            at_progress: 0.0,
            at_phase: Some(phase),
            action,
            target,
            other_targets: Vec::new(),
            peers: None,
            direction: Direction::Both,
            mbit_per_second: None,
            memory: None,
            bit: None,
            persistent: false,
            duration_seconds: Some(duration_seconds),
        }
    }

    /// Returns `target` and `other_targets`.
    pub(crate) fn list_targets(&self) -> impl Iterator<Item = Target> {
        std::iter::once(self.target).chain(self.other_targets.iter().copied())
    }

    /// Returns the entries of `peers`.
    pub(crate) fn list_peers(&self) -> impl Iterator<Item = Target> {
        self.peers.iter().flatten().copied()
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        check_range("at_progress", self.at_progress, 0.0, 1.0)?;
        check_range("duration_seconds", self.duration_seconds.unwrap_or(0.0), 0.0, MAX_SECONDS)?;
        ensure!(
            self.direction == Direction::Both || self.action.affects_links(),
            "only a partition has a direction, or a bandwidth limit"
        );
        ensure!(
            self.mbit_per_second.is_some() == (self.action == Action::LimitBandwidth),
            "action=\"limit_bandwidth\" requires mbit_per_second in a table of faults, and no other action has it"
        );
        check_range("mbit_per_second", self.mbit_per_second.unwrap_or(1.0), 0.01, 100_000.0)?;
        match self.action {
            Action::FlipBit => ensure!(self.memory.is_some(), "action=\"flip_bit\" requires memory"),
            _ => ensure!(
                self.memory.is_none() && self.bit.is_none() && !self.persistent,
                "only flip_bit has the keys memory, bit and persistent"
            ),
        }
        ensure!(
            self.memory != Some(MemoryRegion::Noise) || scenario.differential_privacy.is_some(),
            "memory=\"noise\" requires the table differential_privacy"
        );
        if let Some(peers) = &self.peers {
            ensure!(self.action.affects_links(), "only a partition has peers, or a bandwidth limit");
            ensure!(!peers.is_empty(), "peers is empty, expected at least 1 target");
        }
        for target in self.list_targets().chain(self.list_peers()) {
            let is_allowed = target.is_worker() || !matches!(self.action, Action::Corrupt | Action::FlipBit);
            ensure!(is_allowed, "the actions corrupt and flip_bit require workers, not {target}");
            target.validate(&scenario.cluster)?;
        }
        Ok(())
    }
}

impl Cluster {
    /// Returns the number of nodes with `role` that each operator has.
    pub(crate) fn get_node_count(&self, role: NodeRole) -> usize {
        match role {
            NodeRole::Worker => self.workers_per_operator,
            NodeRole::Coordinator => self.coordinators_per_operator,
        }
    }
}

impl FaultSeries {
    pub(crate) fn list_faults(&self) -> Vec<Fault> {
        let phases = if self.phases.is_empty() { &[Phase::Ingest][..] } else { &self.phases };
        let build_fault = |(&phase, &action, &target, memory, bit)| Fault {
            direction: self.direction,
            memory,
            bit,
            ..Fault::new(action, target, phase, self.duration_seconds)
        };
        let (memories, bits) = (list_or_none(&self.memories), list_or_none(&self.bits));
        itertools::iproduct!(phases, &self.actions, &self.targets, memories, bits).map(build_fault).collect()
    }
}

impl RandomFaults {
    pub(super) fn validate(&self) -> Result<()> {
        ensure!(!self.actions.is_empty(), "random_faults.actions is empty, expected at least 1 action");
        ensure!(
            !self.actions.iter().any(|action| matches!(action, Action::FlipBit | Action::LimitBandwidth)),
            "random_faults.actions cannot have flip_bit or limit_bandwidth"
        );
        check_range("random_faults.run_seconds", self.run_seconds, 0.0, MAX_SECONDS)?;
        check_range("random_faults.max_duration_seconds", self.max_duration_seconds, 0.0, MAX_SECONDS)
    }
}

fn list_default_actions() -> Vec<Action> {
    use Action::*;
    vec![Kill, Kill, Pause, Pause, Partition, Partition, Wipe, Restore, Corrupt]
}

/// Returns `values`, or one `None` if there are none.
fn list_or_none<T: Copy>(values: &[T]) -> Vec<Option<T>> {
    if values.is_empty() { vec![None] } else { values.iter().copied().map(Some).collect() }
}
