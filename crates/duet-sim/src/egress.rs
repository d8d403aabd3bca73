//! Sums what the nodes of a local cluster have sent to the other operator and to phones, from their metrics.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use duet_local::Node;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

/// A killed node loses its counts since the last poll.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// Bytes by the name of the RPC method, or by `https` for phones.
pub(crate) type MethodBytes = BTreeMap<String, u64>;

pub(crate) struct EgressMeter<'a> {
    nodes: Vec<(&'a Node, Mutex<NodeCounts>)>,
}

#[derive(Default)]
struct NodeCounts {
    /// The last reading of the node's counters.
    counters: MethodBytes,
    /// The sum over all of the node's processes.
    totals: MethodBytes,
}

impl<'a> EgressMeter<'a> {
    pub fn new(nodes: &'a [Node]) -> Self {
        Self { nodes: nodes.iter().map(|node| (node, Mutex::default())).collect() }
    }

    pub async fn poll_counters(&self) -> Infallible {
        loop {
            sleep(POLL_INTERVAL).await;
            self.read_totals().await;
        }
    }

    /// Returns the bytes of all nodes so far. A node that does not answer counts with its last reading.
    pub async fn read_totals(&self) -> MethodBytes {
        let read_node = async |(node, counts): &(&Node, Mutex<NodeCounts>)| {
            if let Ok(Ok(metrics)) = timeout(READ_TIMEOUT, node.read_metrics()).await {
                counts.lock().record_counters(parse_counters(&metrics));
            }
            counts.lock().totals.clone()
        };
        let mut totals = MethodBytes::new();
        for (method, bytes) in join_all(Vec::from_iter(self.nodes.iter().map(read_node))).await.into_iter().flatten() {
            *totals.entry(method).or_default() += bytes;
        }
        totals
    }
}

impl NodeCounts {
    fn record_counters(&mut self, counters: MethodBytes) {
        let has_restarted = self.counters.iter().any(|(method, bytes)| counters.get(method) < Some(bytes));
        for (method, bytes) in &counters {
            let previous_bytes = self.counters.get(method).filter(|_| !has_restarted).unwrap_or(&0);
            *self.totals.entry(method.clone()).or_default() += bytes - previous_bytes;
        }
        self.counters = counters;
    }
}

fn parse_counters(metrics: &str) -> MethodBytes {
    let parse_line = |line: &str| {
        let (labels, value) = line.strip_prefix("duet_network_bytes_total{")?.split_once("} ")?;
        let get_label = |name| labels.split(',').find_map(|label| label.strip_prefix(name)?.strip_suffix('"'));
        let is_egress = get_label("direction=\"")? == "sent" && get_label("link=\"")? != "own";
        is_egress.then_some((get_label("method=\"")?.to_owned(), value.parse().ok()?))
    };
    metrics.lines().filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_that_leave_the_operator_count_and_they_count_across_a_restart() {
        let mut counts = NodeCounts::default();
        for bytes in [100, 250, 30] {
            let labels = [("own", "sent"), ("peer", "received"), ("peer", "sent"), ("phone", "sent")];
            let lines = labels.map(|(link, direction)| {
                let method = format!("{link}-{direction}");
                format!(
                    "duet_network_bytes_total{{link=\"{link}\",method=\"{method}\",direction=\"{direction}\"}} {bytes}"
                )
            });
            counts.record_counters(parse_counters(&lines.join("\n")));
        }
        assert_eq!(counts.totals, [("peer-sent".into(), 280), ("phone-sent".into(), 280)].into());
    }
}
