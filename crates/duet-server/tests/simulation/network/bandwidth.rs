//! Limits the bandwidth that a set of links shares.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::topology::NodeId;

/// The links between `nodes` and `other_nodes`. Their messages share `bytes_per_second` equally, in each direction.
#[derive(Clone, Debug)]
pub struct Bottleneck {
    pub nodes: BTreeSet<NodeId>,
    pub other_nodes: BTreeSet<NodeId>,
    pub bytes_per_second: usize,
}

impl Bottleneck {
    /// Returns the network card of `node`, which carries its messages to and from all of `nodes`.
    pub fn for_card(node: NodeId, nodes: impl IntoIterator<Item = NodeId>, bytes_per_second: usize) -> Self {
        let other_nodes = nodes.into_iter().filter(|other| *other != node).collect();
        Self { nodes: [node].into(), other_nodes, bytes_per_second }
    }
}

/// Takes the sender, the receiver and the unsent bytes of each message. Returns the bytes that each sends in `duration`.
pub fn share_bandwidth(
    bottlenecks: &[Bottleneck],
    messages: &[(NodeId, NodeId, usize)],
    duration: Duration,
) -> Vec<usize> {
    let mut sent_bytes = Vec::from_iter(messages.iter().map(|(_, _, byte_count)| *byte_count));
    for Bottleneck { nodes, other_nodes, bytes_per_second } in bottlenecks {
        for (senders, receivers) in [(nodes, other_nodes), (other_nodes, nodes)] {
            let crosses =
                |index: &usize| senders.contains(&messages[*index].0) && receivers.contains(&messages[*index].1);
            let mut indices = Vec::from_iter((0..messages.len()).filter(crosses));
            // What a small message leaves of its share goes to the larger ones.
            indices.sort_by_key(|index| sent_bytes[*index]);
            let mut budget_bytes = bytes_per_second * duration.as_micros() as usize / 1_000_000;
            for (position, &index) in indices.iter().enumerate() {
                sent_bytes[index] = sent_bytes[index].min(budget_bytes.div_ceil(indices.len() - position));
                budget_bytes -= sent_bytes[index];
            }
        }
    }
    sent_bytes
}

#[test]
fn messages_share_each_direction_of_a_bottleneck() {
    let [slow, first, second] =
        [0, 1, 2].map(|index| NodeId::new(duet_protocol::Party::Leader, duet_transport::Role::Worker, index));
    let messages =
        [(slow, first, 900), (slow, second, 900), (slow, first, 20), (first, slow, 900), (first, second, 900)];
    let card = Bottleneck::for_card(slow, [slow, first, second], 1000);
    assert_eq!(share_bandwidth(&[card], &messages, Duration::from_millis(100)), [40, 40, 20, 100, 900]);
}
