//! Lets a helper's worker serve a version that the leader has committed, but that the helper's primary has not announced.
//!
//! The leader's workers are told only of committed versions and blocks. They are therefore evidence of the commit while the
//! primaries have no contact, and a source of the version while the helper has no primary.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{LedgerRecord, ModelLocations};
use duet_ledger::{AckedBlock, SignedModel};
use duet_protocol::{Party, Version};
use duet_transport::{Router, Side};
use tokio::time::sleep;

use super::ServingTables;
use super::tables::{VERSION_TIMEOUT, create_version_failure};
use crate::Failure;
use crate::api::{ConfirmVersion, GetCommittedModel};
use crate::gateway::Uplink;
use crate::worker::ledger_record::LedgerRecorder;
use crate::worker::model_record::ModelRecorder;
use crate::worker::network::Network;
use crate::worker::view::{View, wait_for_value};
use crate::worker::{Identity, Shared, route};

/// Without a fault, the primary's announcement follows a request for its version within this time.
const LOOKUP_DELAY: Duration = Duration::from_millis(100);
/// The wait for the primary's announcement after a lookup, if this worker has a synchronized primary. The announcement names
/// the holders, which saves traffic between the operators.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// Looks up at the leader's workers the versions that [`ServingTables::request_version`] reports.
pub(crate) struct VersionResolver {
    identity: Arc<Identity>,
    view: Arc<View>,
    uplink: Arc<Uplink>,
    network: Arc<Network>,
    recorder: Arc<LedgerRecorder>,
    model_recorder: Arc<ModelRecorder>,
    tables: Arc<ServingTables>,
}

impl VersionResolver {
    pub(crate) fn new(shared: &Shared, tables: Arc<ServingTables>) -> Self {
        Self {
            identity: shared.identity.clone(),
            view: shared.view.clone(),
            uplink: shared.uplink.clone(),
            network: shared.network.clone(),
            recorder: shared.recorder.clone(),
            model_recorder: shared.model_recorder.clone(),
            tables,
        }
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        match self.identity.party {
            Party::Leader => route(self, Self::handle_get_committed_model),
            Party::Helper => Router::new(),
        }
    }

    /// Helper: looks up one version at a time. After a failure, the next request starts another lookup.
    pub(crate) async fn run_lookups(self: Arc<Self>) -> Result<()> {
        loop {
            let version = wait_for_value(&self.tables.requested, |requested| *requested).await;
            self.tables.requested.send_replace(None);
            tokio::select! {
                biased;
                _ = self.tables.wait_for_announcement(|signed| signed.record.version >= version) => {}
                result = self.resolve_version(version) => if let Err(error) = result {
                    tracing::warn!(%version, error = format!("{error:#}"), "cannot get a requested version from the leader");
                },
            }
        }
    }

    async fn resolve_version(&self, min_version: Version) -> Result<()> {
        sleep(LOOKUP_DELAY).await;
        let leaders = self.network.list_neighbors(Side::Peer, |_| true);
        let (_, (locations, block)) =
            self.network.call_hedged(Side::Peer, &leaders, GetCommittedModel { min_version }).await?;
        SignedModel::new(locations.version.clone(), locations.manifest.clone())
            .verify_manifest(&self.identity.deployment)?;
        if let Some(block) = block {
            self.report_block(block);
        }
        if self.view.get_synchronized_status().is_ok() {
            sleep(ANNOUNCEMENT_TIMEOUT).await;
        }
        tracing::warn!(version = %locations.version.record.version, "loading a version that only the leader has announced");
        self.model_recorder.receive_version(Arc::new(ModelLocations { holders: Vec::new(), ..locations }));
        Ok(())
    }

    /// Passes `block` to the primary, and stores it for the registration with any later one.
    fn report_block(&self, block: AckedBlock) {
        let (recorder, uplink) = (self.recorder.clone(), self.uplink.clone());
        tokio::spawn(async move {
            let record = LedgerRecord { acked_blocks: [block].into_iter().collect(), ..LedgerRecord::default() };
            tokio::join!(
                recorder.store_record(&record),
                uplink.call_with_retry(ConfirmVersion { block }, VERSION_TIMEOUT)
            )
        });
    }

    async fn handle_get_committed_model(
        self: Arc<Self>,
        GetCommittedModel { min_version }: GetCommittedModel,
    ) -> Result<Result<(ModelLocations, Option<AckedBlock>), Failure>> {
        let latest = self.tables.announced.borrow().as_deref().cloned();
        let Some(locations) = latest.filter(|latest| latest.version.record.version >= min_version) else {
            return Ok(Err(create_version_failure(min_version)));
        };
        Ok(self.view.get_status().map(|status| (locations, status.ledger_record.acked_blocks.get_latest())))
    }
}
