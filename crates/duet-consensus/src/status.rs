//! A replica's view of its group, for operators.

use borsh::{BorshDeserialize, BorshSerialize};
use openraft::{Instant, ServerState};
use serde::{Deserialize, Serialize};

use crate::{
    monitor::QUORUM_TIMEOUT,
    node::{Node, Phase},
    types::Metrics,
};

/// One replica's view of itself and its group.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The replica's function in the group.
    pub role: ReplicaRole,
    /// The ID on the replica's disk, if it has one.
    pub node_id: Option<u64>,
    /// The highest term that the replica has seen.
    pub term: u64,
    /// The index of the last log entry in the replica's state.
    pub applied_index: u64,
    /// The address of the primary, if the replica knows one.
    pub primary_address: Option<String>,
    /// The voters and learners. An address appears twice while a new disk replaces the old one.
    pub members: Vec<MemberStatus>,
    /// Why the replica has no primary.
    pub problem: Option<Problem>,
}

impl ReplicaStatus {
    /// Returns whether the replica has a primary and holds the only vote of its address, so that another member may stop.
    pub fn is_ready(&self) -> bool {
        let Some(own) = self.members.iter().find(|member| Some(member.node_id) == self.node_id) else { return false };
        let mut voters = self.members.iter().filter(|member| member.address == own.address && member.is_voter);
        self.primary_address.is_some() && own.is_voter && voters.all(|voter| voter == own)
    }
}

/// A replica's function in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    /// Accepts commands.
    Primary,
    /// Votes, and replicates the primary's log.
    Follower,
    /// Campaigns, or was elected and cannot serve now.
    Candidate,
    /// Catches up, and does not vote yet.
    Learner,
    /// Has restarted, and waits to hear from enough peers.
    Restarting,
    /// Has no store, and waits for its peers.
    Empty,
    /// Has been shut down, or has failed.
    Stopped,
}

/// One voter or learner.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MemberStatus {
    /// The ID on the member's disk.
    pub node_id: u64,
    /// The member's `host:port`.
    pub address: String,
    /// False for a learner.
    pub is_voter: bool,
    /// Whether this disk answered the replica's last request for a report.
    pub is_reachable: bool,
}

/// Why a replica has no primary. Its `Display` text says what to do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    /// A majority of the voters have lost their disks.
    #[error("quorum lost: run duet recover")]
    QuorumLost,
    /// No member has a store.
    #[error("every coordinator's disk is empty: initialize a new deployment, or, if quorum lost: run duet recover")]
    NoGroup,
    /// These addresses do not answer.
    #[error("waiting for the coordinators at {}: start them, with an empty directory if a disk is lost", .0.join(", "))]
    Unreachable(Vec<String>),
    /// All members answer, so this ends by itself.
    #[error("electing a primary")]
    Electing,
    /// The process at this address has the same index in its list of addresses.
    #[error("this coordinator also runs at {0}: stop one of the two")]
    Duplicate(String),
}

pub(crate) fn build_status(node: &Node) -> ReplicaStatus {
    let phase = node.get_phase();
    let metrics = node.get_member().map(|member| member.get_metrics());
    let role = match (&phase, metrics.as_ref().map(|metrics| metrics.state)) {
        (Phase::Empty, _) => ReplicaRole::Empty,
        (Phase::Restarting(_), _) => ReplicaRole::Restarting,
        (Phase::Stopped, _) | (_, None | Some(ServerState::Shutdown)) => ReplicaRole::Stopped,
        (_, Some(ServerState::Leader)) if node.primary_term.borrow().is_some() => ReplicaRole::Primary,
        (_, Some(ServerState::Leader | ServerState::Candidate)) => ReplicaRole::Candidate,
        (_, Some(ServerState::Follower)) => ReplicaRole::Follower,
        (_, Some(ServerState::Learner)) => ReplicaRole::Learner,
    };
    let primary_address = metrics.as_ref().and_then(|metrics| find_primary_address(node, metrics));
    let reports = node.reports.read();
    let membership = phase.get_store().map(|store| store.get_membership()).unwrap_or_default();
    let members = membership.nodes().map(|(&node_id, &index)| MemberStatus {
        node_id,
        address: node.addresses.get_address(index),
        is_voter: membership.voter_ids().any(|id| id == node_id),
        is_reachable: reports.iter_stores().any(|store| store.identity.node_id == node_id),
    });
    let problem = primary_address.is_none().then(|| {
        let silent_peers =
            reports.0.iter().enumerate().filter(|(index, report)| report.is_none() && *index != node.slot.index);
        let silent_addresses: Vec<_> = silent_peers.map(|(index, _)| node.addresses.get_address(index)).collect();
        if let Some(address) = node.duplicate_address.read().clone() {
            Problem::Duplicate(address)
        } else if reports.is_quorum_lost() {
            Problem::QuorumLost
        } else if !silent_addresses.is_empty() {
            Problem::Unreachable(silent_addresses)
        } else if matches!(phase, Phase::Empty) && reports.get_current_group().is_none() {
            Problem::NoGroup
        } else {
            Problem::Electing
        }
    });
    ReplicaStatus {
        role,
        node_id: phase.get_store().map(|store| store.identity.node_id),
        term: phase.get_store().map_or(0, |store| store.log.get_term()),
        applied_index: metrics.and_then(|metrics| metrics.last_applied).map_or(0, |log_id| log_id.index),
        primary_address,
        members: members.collect(),
        problem,
    }
}

/// Returns the own address while this replica serves, or the address of a primary that it has heard from recently.
pub(crate) fn find_primary_address(node: &Node, metrics: &Metrics) -> Option<String> {
    let primary_id = metrics.current_leader?;
    let is_live = if primary_id == metrics.id {
        node.primary_term.borrow().is_some()
    } else {
        // A primary without a quorum still sends heartbeats.
        metrics.last_leader_contact.is_some_and(|time| time.elapsed() < QUORUM_TIMEOUT)
            && !node.reports.read().is_quorum_lost()
    };
    let index = metrics.membership_config.get_node(&primary_id).filter(|_| is_live)?;
    Some(node.addresses.get_address(*index))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_disk_is_ready_only_when_it_has_taken_over_the_vote() {
        for (votes, expected) in [([true, false], false), ([true, true], false), ([false, true], true)] {
            let create_member =
                |(node_id, is_voter)| MemberStatus { node_id, address: "a:1".into(), is_voter, is_reachable: true };
            let status = ReplicaStatus {
                role: if votes[1] { ReplicaRole::Follower } else { ReplicaRole::Learner },
                node_id: Some(1),
                term: 1,
                applied_index: 1,
                primary_address: Some("b:1".into()),
                members: (0..).zip(votes).map(create_member).collect(),
                problem: None,
            };
            assert_eq!(status.is_ready(), expected, "{votes:?}");
        }
    }
}
