//! Finds the nodes that a fault names, and the moment at which a round is in the fault's phase.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_local::NodeId;
use duet_protocol::Party;
use tokio::time::sleep;

use super::Injector;
use super::selection::FaultNodes;
use crate::operators::retry_request;
use crate::scenario::{Fault, Phase, Selector, Target};

/// The shortest phases last a few milliseconds.
const PHASE_POLL_INTERVAL: Duration = Duration::from_millis(1);

impl Injector<'_> {
    /// Returns the fault's nodes as soon as a round is in `phase` at the targeted operator.
    pub(super) async fn wait_for_phase(&self, fault: &Fault, phase: Phase) -> Result<FaultNodes> {
        let nodes = self.resolve_nodes(fault).await?;
        let recorder = self.recorder;
        match phase {
            Phase::Ingest => recorder.acked_count.subscribe().changed().await?,
            Phase::Seal => recorder.open_round.subscribe().changed().await?,
            Phase::Spread => recorder.published_version.subscribe().changed().await?,
            Phase::Reduce | Phase::Exchange => loop {
                if self.get_build_phase(fault.target.party).await == Some(phase) {
                    break;
                }
                sleep(PHASE_POLL_INTERVAL).await;
            },
        }
        Ok(nodes)
    }

    /// Returns how far `party` has come with the oldest sealed round, once it has begun to reduce it.
    async fn get_build_phase(&self, party: Party) -> Option<Phase> {
        let status = self.operators.get_admin(party).get_ledger_status().await.ok()?;
        let shard_count = status.geometry.get_shard_count();
        match status.progress.built_shard_count {
            0 => None,
            count if count < shard_count => Some(Phase::Reduce),
            _ => Some(Phase::Exchange),
        }
    }

    pub(super) async fn resolve_nodes(&self, fault: &Fault) -> Result<FaultNodes> {
        let targets = self.resolve_targets(fault.list_targets(), &[]).await?;
        if fault.peers.is_none() {
            return Ok(FaultNodes { targets, peers: None });
        }
        let peers = self.resolve_targets(fault.list_peers(), &targets).await?;
        ensure!(!peers.is_empty(), "every node in peers is also a target, so the partition would cut no link");
        Ok(FaultNodes { targets, peers: Some(peers) })
    }

    /// Returns the nodes that `targets` name, each once and none of `excluded_nodes`.
    async fn resolve_targets(
        &self,
        targets: impl Iterator<Item = Target>,
        excluded_nodes: &[NodeId],
    ) -> Result<Vec<NodeId>> {
        let mut nodes = Vec::new();
        for target in targets {
            let mut candidates = self.find_nodes(|node| target.may_include(node) && !nodes.contains(&node));
            candidates.retain(|node| !excluded_nodes.contains(node));
            if matches!(target.selector, Selector::Primary | Selector::Follower) {
                let primary = self.find_primary(target.party).await?;
                candidates.retain(|node| (*node == primary) == (target.selector == Selector::Primary));
                candidates.truncate(1);
            }
            nodes.extend(candidates);
        }
        Ok(nodes)
    }

    async fn find_primary(&self, party: Party) -> Result<NodeId> {
        let address = retry_request(|| self.operators.get_admin(party).find_primary()).await?;
        let mut nodes = self.cluster.list_nodes().iter();
        let primary = nodes.find(|node| node.rpc.advertised.to_string() == address);
        Ok(primary.with_context(|| format!("the primary {address} is not a node"))?.id)
    }

    pub(super) fn find_nodes(&self, is_match: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        self.cluster.list_nodes().iter().map(|node| node.id).filter(|&node| is_match(node)).collect()
    }
}
