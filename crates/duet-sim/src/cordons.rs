//! Watches the operators' status for workers that are taken out of service.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use duet_config::PARTIES;
use duet_local::{Node, NodeId};
use duet_protocol::Party;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::history::Cordon;
use crate::operators::Operators;
use crate::recorder::Recorder;

/// The shortest cordon lasts several times as long.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Bounds the time for which an unreachable operator hides the other's status.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct CordonWatcher<'a> {
    operators: &'a Operators,
    recorder: &'a Recorder,
    nodes_by_address: HashMap<String, NodeId>,
    /// The reason of each worker that is now cordoned.
    reasons: Mutex<HashMap<NodeId, String>>,
}

impl<'a> CordonWatcher<'a> {
    pub fn new(operators: &'a Operators, recorder: &'a Recorder, nodes: &[Node]) -> Self {
        let nodes_by_address = nodes.iter().map(|node| (node.rpc.advertised.to_string(), node.id)).collect();
        Self { operators, recorder, nodes_by_address, reasons: Mutex::default() }
    }

    pub async fn poll_statuses(&self) -> Infallible {
        loop {
            self.record_statuses().await;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Records and prints the changes since the last call. An operator without a primary has none.
    pub async fn record_statuses(&self) {
        join_all(PARTIES.map(|party| timeout(STATUS_TIMEOUT, self.record_status(party)))).await;
    }

    async fn record_status(&self, party: Party) -> Result<()> {
        let status = self.operators.get_admin(party).get_ledger_status().await?;
        let (start_us, reasons) = (self.recorder.get_time_us(), &mut *self.reasons.lock());
        let seconds = start_us as f64 / 1e6;
        for worker in status.workers {
            let Some(&node) = self.nodes_by_address.get(&worker.info.address) else { continue };
            let Some(fault) = worker.state.get_fault() else {
                reasons.remove(&node).inspect(|_| eprintln!("{seconds:8.2} s  {node} is in service again"));
                continue;
            };
            let reason: String = serde_json::from_value(serde_json::to_value(fault)?)?;
            if reasons.insert(node, reason.clone()).as_ref() != Some(&reason) {
                eprintln!("{seconds:8.2} s  {node} is cordoned: {fault}");
                self.recorder.lock_history().cordons.push(Cordon { node, reason, start_us });
            }
        }
        Ok(())
    }
}
