//! Flips bits in the memory of workers, through calls that a worker answers only if it was started to allow them.

use std::time::Duration;

use anyhow::{Context, Result};
use duet_local::{LocalCluster, NodeId};
use duet_server::MemoryFault;
use duet_server::api::{CountBitFlips, SetMemoryFault};
use duet_transport::{Client, Method, Role, Side};
use futures::future::try_join_all;

use crate::operators::retry_request;
use crate::scenario::{Action, Scenario};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// A memory fault that is set on some workers.
pub(super) struct BitFlip {
    workers: Vec<FaultyWorker>,
}

struct FaultyWorker {
    node: NodeId,
    client: Client,
    address: String,
    /// The bits that earlier faults have flipped.
    initial_flip_count: u64,
}

/// Lets the scenario's memory faults reach the workers of `cluster`, which must not be running.
pub(crate) fn allow_memory_faults(scenario: &Scenario, cluster: &LocalCluster) {
    for node in cluster.list_nodes().iter().filter(|node| scenario.may_hit(Action::FlipBit, node.id)) {
        cluster.extend_environment(node.id, [("DUET_ALLOW_MEMORY_FAULTS", "true".into())]);
    }
}

impl BitFlip {
    /// Replaces the memory fault of each of `nodes`.
    pub async fn start(cluster: &LocalCluster, nodes: &[NodeId], fault: MemoryFault) -> Result<Self> {
        let set_fault = async |&node: &NodeId| {
            let client = cluster.get_rpc_client(node.party, Role::Admin)?;
            let address = cluster.get_node(node)?.rpc.listen.to_string();
            let mut worker = FaultyWorker { node, client, address, initial_flip_count: 0 };
            worker.initial_flip_count = worker.call(|| SetMemoryFault { fault: Some(fault) }).await?;
            anyhow::Ok(worker)
        };
        Ok(Self { workers: try_join_all(nodes.iter().map(set_fault)).await? })
    }

    /// Returns whether one of the workers has flipped a bit.
    pub async fn has_fired(&self) -> Result<bool> {
        let counts = try_join_all(self.workers.iter().map(|worker| worker.call(|| CountBitFlips {}))).await?;
        Ok(counts.into_iter().zip(&self.workers).any(|(count, worker)| count > worker.initial_flip_count))
    }

    pub async fn stop(self) -> Result<()> {
        try_join_all(self.workers.iter().map(|worker| worker.call(|| SetMemoryFault { fault: None }))).await.map(drop)
    }
}

impl FaultyWorker {
    async fn call<M: Method>(&self, create_request: impl Fn() -> M) -> Result<M::Response> {
        let call = async || Ok(self.client.call(Side::Own, &self.address, create_request(), CALL_TIMEOUT).await?);
        retry_request(call).await.with_context(|| format!("cannot flip bits in {}", self.node))
    }
}
