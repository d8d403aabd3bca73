//! The nodes that a fault hits, and whether that makes it an outage.

use duet_local::{NodeId, NodeRole};
use duet_protocol::Party;

use crate::network::Partition;
use crate::scenario::{Cluster, Fault};

/// The nodes that a fault's targets and peers name when it fires.
#[derive(Clone)]
pub(crate) struct FaultNodes {
    pub targets: Vec<NodeId>,
    /// If present, only the links between `targets` and these nodes are cut. No node is in both.
    pub peers: Option<Vec<NodeId>>,
}

impl FaultNodes {
    /// Returns whether the fault hits all workers or all coordinators of an operator. With `peers`, it must cut every
    /// link between the two operators' workers, or every link between their coordinators.
    pub fn is_outage(&self, cluster: &Cluster) -> bool {
        let party_pairs = [(Party::Leader, Party::Helper), (Party::Helper, Party::Leader)];
        itertools::iproduct!(party_pairs, [NodeRole::Worker, NodeRole::Coordinator]).any(
            |((party, other_party), role)| {
                let contains_all = |nodes: &[NodeId], party| {
                    (0..cluster.get_node_count(role)).all(|index| nodes.contains(&NodeId { party, role, index }))
                };
                contains_all(&self.targets, party)
                    && self.peers.as_ref().is_none_or(|peers| contains_all(peers, other_party))
            },
        )
    }

    /// Returns whether phones still reach all the leader's workers.
    pub fn is_leader_reachable(&self) -> bool {
        self.peers.is_some()
            || !self.targets.iter().any(|node| (node.party, node.role) == (Party::Leader, NodeRole::Worker))
    }

    pub fn to_partition(&self, fault: &Fault) -> Partition {
        let bytes_per_second = fault.mbit_per_second.map(|mbit_per_second| (mbit_per_second * 125_000.0) as u64);
        Partition {
            nodes: self.targets.clone(),
            peers: self.peers.clone(),
            direction: fault.direction,
            bytes_per_second,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Target;

    fn select_nodes(target: &str, peers: Option<&str>) -> FaultNodes {
        let list_nodes = |text: &str| {
            let target: Target = text.parse().unwrap();
            let build_nodes = |role| {
                (0..Cluster::default().get_node_count(role)).map(move |index| NodeId {
                    party: target.party,
                    role,
                    index,
                })
            };
            let nodes = [NodeRole::Worker, NodeRole::Coordinator].into_iter().flat_map(build_nodes);
            nodes.filter(|&node| target.may_include(node)).collect()
        };
        FaultNodes { targets: list_nodes(target), peers: peers.map(list_nodes) }
    }

    #[test]
    fn cut_links_are_an_outage_only_if_they_separate_the_operators() {
        for (target, peers, expected) in [
            ("helper", None, true),
            ("leader.coordinator.all", None, true),
            ("leader.worker.0", None, false),
            ("helper", Some("leader"), true),
            ("leader.worker.all", Some("helper.worker.all"), true),
            ("helper.coordinator.all", Some("leader"), true),
            ("leader.worker.0", Some("helper"), false),
            ("helper", Some("leader.worker.0"), false),
            ("leader.worker.all", Some("helper.coordinator.all"), false),
            ("leader.worker.all", Some("leader.coordinator.0"), false),
        ] {
            assert_eq!(select_nodes(target, peers).is_outage(&Cluster::default()), expected, "{target}, {peers:?}");
        }
    }

    #[test]
    fn cut_links_leave_the_leader_reachable() {
        assert!(select_nodes("leader", Some("helper")).is_leader_reachable());
        assert!(!select_nodes("leader.worker.0", None).is_leader_reachable());
    }
}
