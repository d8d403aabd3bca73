//! Starts a coordinator on the caller's runtime and network.

use std::sync::Arc;

use anyhow::Result;
use duet_consensus::{Options, ReplicaStatus};
use duet_ledger::{Chain, Policy};
use duet_protocol::{Deployment, DeviceId, OperatorSecret, Party};
use duet_transport::{Client, Router};

use super::Coordinator;
use super::origin::DirectoryOrigin;
use crate::Monitor;
use crate::api::Listing;
use crate::stall::StallMonitor;

/// A coordinator without its listener.
#[derive(Clone)]
pub struct EmbeddedCoordinator(Arc<Coordinator>, Monitor);

impl EmbeddedCoordinator {
    /// Opens the directory of `group`. The caller must serve the router, and await [`Self::run`].
    pub async fn start(
        party: Party,
        deployment: Deployment,
        policy: Policy,
        secret: OperatorSecret,
        group: Options,
        client: Client,
        compaction_threshold_bytes: usize,
    ) -> Result<(Self, Router)> {
        let group = (group, DirectoryOrigin::default());
        let start = Coordinator::start(party, deployment, policy, secret, group, client, compaction_threshold_bytes);
        start.await.map(|(coordinator, router)| (Self(coordinator, Monitor::default()), router))
    }

    /// Runs until the disk fails.
    pub async fn run(&self) -> Result<()> {
        self.0.run(&StallMonitor::start_task(), &self.1).await
    }

    /// Calls `read` with the blocks that this replica has applied.
    pub fn read_chain<T>(&self, read: impl FnOnce(&Chain) -> T) -> T {
        self.0.read_chain(read)
    }

    /// Returns what `/readyz` would show.
    pub fn is_ready(&self) -> bool {
        self.1.is_ready()
    }

    /// Returns the last listing of `device` with which this coordinator would answer as the primary.
    pub fn find_listing(&self, device: DeviceId) -> Result<Option<Listing>> {
        self.0.listings.find_listing(device)
    }

    /// Returns this replica's view of its group.
    pub fn get_replica_status(&self) -> ReplicaStatus {
        self.0.replica.get_status()
    }
}
