//! Which traffic a partition blocks or limits.

use duet_local::NodeId;
use serde::{Deserialize, Serialize};

use crate::scenario::Direction;

/// One end of a connection.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Peer {
    Node(NodeId),
    Phone,
    /// The simulator's own queries, which no partition blocks.
    Administrator,
}

/// Separates `nodes` from `peers`, or from all other nodes and phones if that is `None`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Partition {
    pub nodes: Vec<NodeId>,
    pub peers: Option<Vec<NodeId>>,
    pub direction: Direction,
    /// The bandwidth that all separated connections share in each direction. With `None`, no bytes pass.
    pub bytes_per_second: Option<u64>,
}

impl Partition {
    pub(super) fn is_blocking(&self, from: Peer, to: Peer) -> bool {
        self.bytes_per_second.is_none() && self.find_direction(from, to).is_some()
    }

    /// Returns the direction in which the bytes from `from` to `to` cross the partition, if it affects them.
    pub(super) fn find_direction(&self, from: Peer, to: Peer) -> Option<Direction> {
        let contains = |peer| matches!(peer, Peer::Node(node) if self.nodes.contains(&node));
        let is_separated = |peer| match &self.peers {
            Some(peers) => matches!(peer, Peer::Node(node) if peers.contains(&node)),
            None => peer != Peer::Administrator,
        };
        let direction = match (contains(from), contains(to)) {
            (true, false) if is_separated(to) => Direction::Outbound,
            (false, true) if is_separated(from) => Direction::Inbound,
            _ => return None,
        };
        [Direction::Both, direction].contains(&self.direction).then_some(direction)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use duet_local::NodeRole;
    use duet_protocol::Party;

    use super::*;

    pub const SERVER: NodeId = NodeId { party: Party::Helper, role: NodeRole::Worker, index: 0 };
    pub const CLIENT: NodeId = NodeId { party: Party::Leader, ..SERVER };

    #[test]
    fn a_partition_with_peers_blocks_only_the_links_to_them() {
        let (server, client) = (Peer::Node(SERVER), Peer::Node(CLIENT));
        for (direction, expected) in
            [(Direction::Both, [true, true]), (Direction::Inbound, [true, false]), (Direction::Outbound, [false, true])]
        {
            let partition =
                Partition { nodes: vec![SERVER], peers: Some(vec![CLIENT]), direction, bytes_per_second: None };
            assert_eq!([partition.is_blocking(client, server), partition.is_blocking(server, client)], expected);
            let others = [Peer::Node(NodeId { index: 1, ..CLIENT }), Peer::Phone, Peer::Administrator];
            for (end, other) in itertools::iproduct!([server, client], others) {
                assert!(!partition.is_blocking(end, other) && !partition.is_blocking(other, end));
            }
        }
    }
}
