//! The names by which a scenario refers to nodes.

use std::fmt;
use std::str::FromStr;

use anyhow::{Error, Result, bail, ensure};
use duet_config::{PARTIES, get_party_name};
use duet_local::{NodeId, NodeRole};
use duet_protocol::Party;
use serde::Deserialize;

use super::Cluster;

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

impl Target {
    /// Fails if `cluster` has no such node.
    pub(super) fn validate(&self, cluster: &Cluster) -> Result<()> {
        let (role, index) = match self.selector {
            Selector::Index(role, index) => (role, index),
            Selector::Follower => (NodeRole::Coordinator, 1),
            _ => return Ok(()),
        };
        let count = cluster.get_node_count(role);
        ensure!(index < count, "there is no node {self}: the operator has {count} of that role, indexed from 0");
        Ok(())
    }

    /// Returns whether the target names only workers.
    pub(super) fn is_worker(&self) -> bool {
        matches!(self.selector, Selector::All(NodeRole::Worker) | Selector::Index(NodeRole::Worker, _))
    }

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
