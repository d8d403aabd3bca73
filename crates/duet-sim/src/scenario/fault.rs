//! The description of a fault.

use std::fmt;
use std::str::FromStr;

use anyhow::{Error, Result, bail, ensure};
use duet_config::{PARTIES, get_party_name};
use duet_local::{NodeId, NodeRole};
use duet_protocol::Party;
use serde::{Deserialize, Serialize};

use super::{Cluster, MAX_SECONDS, check_range};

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
    /// Limits a partition to the links between the targets and these nodes. `None` is every other node and phone.
    pub peers: Option<Vec<Target>>,
    /// The traffic that a partition blocks.
    #[serde(default)]
    pub direction: Direction,
    /// The time until the nodes are restarted, resumed or reconnected. `None` is permanent.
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
}

/// The traffic that a partition blocks, as seen from its nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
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

/// Nodes of one operator, written `leader|helper [. worker|coordinator . INDEX|primary|all]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Target {
    /// The operator.
    pub party: Party,
    /// Which of its nodes.
    pub selector: Selector,
}

/// Selects nodes within an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selector {
    /// Every node.
    Operator,
    /// Every node with this role.
    All(NodeRole),
    /// The node with this role and index, from 0.
    Index(NodeRole, usize),
    /// The coordinator that is the primary when the fault fires.
    Primary,
    /// A coordinator that is not the primary when the fault fires.
    Follower,
}

impl Fault {
    /// Returns `target` and `other_targets`.
    pub(crate) fn list_targets(&self) -> impl Iterator<Item = Target> {
        std::iter::once(self.target).chain(self.other_targets.iter().copied())
    }

    /// Returns the entries of `peers`.
    pub(crate) fn list_peers(&self) -> impl Iterator<Item = Target> {
        self.peers.iter().flatten().copied()
    }

    pub(super) fn validate(&self, cluster: &Cluster) -> Result<()> {
        check_range("at_progress", self.at_progress, 0.0, 1.0)?;
        check_range("duration_seconds", self.duration_seconds.unwrap_or(0.0), 0.0, MAX_SECONDS)?;
        ensure!(
            self.direction == Direction::Both || self.action == Action::Partition,
            "only a partition has a direction"
        );
        if let Some(peers) = &self.peers {
            ensure!(self.action == Action::Partition, "only a partition has peers");
            ensure!(!peers.is_empty(), "peers is empty, expected at least 1 target");
        }
        for target in self.list_targets().chain(self.list_peers()) {
            let is_worker =
                matches!(target.selector, Selector::All(NodeRole::Worker) | Selector::Index(NodeRole::Worker, _));
            ensure!(is_worker || self.action != Action::Corrupt, "action=\"corrupt\" requires workers, not {target}");
            let (role, index) = match target.selector {
                Selector::Index(role, index) => (role, index),
                Selector::Follower => (NodeRole::Coordinator, 1),
                _ => continue,
            };
            let count = cluster.get_node_count(role);
            ensure!(index < count, "there is no node {target}: the operator has {count} of that role, indexed from 0");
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
        let build_fault = |(&phase, &action, &target)| Fault {
            at_progress: 0.0,
            at_phase: Some(phase),
            action,
            target,
            other_targets: Vec::new(),
            peers: None,
            direction: self.direction,
            duration_seconds: Some(self.duration_seconds),
        };
        itertools::iproduct!(phases, &self.actions, &self.targets).map(build_fault).collect()
    }
}

impl RandomFaults {
    pub(super) fn validate(&self) -> Result<()> {
        check_range("random_faults.run_seconds", self.run_seconds, 0.0, MAX_SECONDS)?;
        check_range("random_faults.max_duration_seconds", self.max_duration_seconds, 0.0, MAX_SECONDS)
    }
}

impl Target {
    /// Returns whether the target names `node`, or may name it once the primary is known.
    pub(crate) fn may_include(&self, node: NodeId) -> bool {
        node.party == self.party
            && match self.selector {
                Selector::Operator => true,
                Selector::All(role) => node.role == role,
                Selector::Index(role, index) => (node.role, node.index) == (role, index),
                Selector::Primary | Selector::Follower => node.role == NodeRole::Coordinator,
            }
    }
}

impl FromStr for Target {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let parts: Vec<&str> = text.split('.').collect();
            let party = PARTIES.into_iter().find(|&party| get_party_name(party) == parts[0])?;
            let parse_role =
                |name| [NodeRole::Worker, NodeRole::Coordinator].into_iter().find(|&role| role.to_string() == name);
            let selector = match parts[1..] {
                [] => Selector::Operator,
                ["coordinator", "primary"] => Selector::Primary,
                ["coordinator", "follower"] => Selector::Follower,
                [role, "all"] => Selector::All(parse_role(role)?),
                [role, index] => Selector::Index(parse_role(role)?, index.parse().ok()?),
                _ => return None,
            };
            Some(Self { party, selector })
        };
        let Some(target) = parse() else {
            bail!(
                "the target {text:?} is not leader or helper, optionally followed by .worker.INDEX|all or \
                 .coordinator.INDEX|primary|follower|all"
            );
        };
        Ok(target)
    }
}

impl TryFrom<String> for Target {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(get_party_name(self.party))?;
        match self.selector {
            Selector::Operator => Ok(()),
            Selector::All(role) => write!(formatter, ".{role}.all"),
            Selector::Index(role, index) => write!(formatter, ".{role}.{index}"),
            Selector::Primary => formatter.write_str(".coordinator.primary"),
            Selector::Follower => formatter.write_str(".coordinator.follower"),
        }
    }
}
