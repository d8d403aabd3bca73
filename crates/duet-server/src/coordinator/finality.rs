//! Logs the leader's commit of each publication at the helper, and keeps the helper's answers from showing it earlier.
//!
//! The helper commits each block first. Until the leader does too, a restore can lose the block or let it be voided.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use duet_control::TIMING;
use duet_ledger::{AckedBlock, Command, Ledger, RetainedModel, SignedModel};
use duet_protocol::{Party, SignedVersion, Version};
use tokio::time::{Instant, sleep};

use super::term::PrimaryState;
use crate::api::{ConfirmVersion, GetHead, GetLedgerStatus, GetManifest, GetVersion, LedgerStatus, ListModels};

/// The leader's commit and its next status usually take a few milliseconds.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(500);

impl PrimaryState {
    /// Helper: logs the last block's publication as final once the leader or a worker has reported that block.
    pub(super) async fn run_block_confirmation(&self) {
        loop {
            if let Some((block, _)) = self.coordinator.read_ledger(find_voidable_publication)
                && self.acks.is_block_reported(block)
            {
                match self.coordinator.replica.propose(Command::ConfirmBlock(block).into()).await {
                    Ok(_) => self.scheduler.wake_loop(),
                    Err(error) => tracing::warn!(%error, "cannot record the leader's commit of a publication"),
                }
            }
            self.acks.wait_for_report(TIMING.exchange_interval).await;
        }
    }

    pub(super) async fn handle_confirm_version(self: Arc<Self>, request: ConfirmVersion) -> Result<()> {
        self.acks.handle_peer_blocks(&[request.block].into_iter().collect());
        Ok(())
    }

    /// Helper: returns the first version whose publication the ledger does not show as committed by the leader.
    pub(super) fn find_first_voidable_version(&self) -> Option<Version> {
        (self.coordinator.party == Party::Helper).then(|| {
            self.coordinator.read_ledger(|ledger| {
                find_voidable_publication(ledger).map_or(ledger.get_chain().get_next_version(), |(_, version)| version)
            })
        })
    }

    pub(super) async fn handle_get_final_head(self: Arc<Self>, request: GetHead) -> Result<Option<SignedVersion>> {
        self.check_finality(self.clone().handle_get_head(request).await?).await
    }

    pub(super) async fn handle_get_final_version(
        self: Arc<Self>,
        request: GetVersion,
    ) -> Result<Option<SignedVersion>> {
        self.check_finality(self.clone().handle_get_version(request).await?).await
    }

    pub(super) async fn handle_get_final_manifest(
        self: Arc<Self>,
        request: GetManifest,
    ) -> Result<Option<SignedModel>> {
        let model = self.clone().handle_get_manifest(request).await?;
        // A model that the ledger lacks comes from the workers, which record only committed versions.
        let next_version = self.coordinator.read_chain(|chain| chain.get_next_version());
        self.check_version_finality(
            model.as_ref().map(SignedModel::get_version).filter(|version| *version < next_version),
        )
        .await?;
        Ok(model)
    }

    pub(super) async fn handle_list_final_models(self: Arc<Self>, request: ListModels) -> Result<Vec<RetainedModel>> {
        let mut models = self.clone().handle_list_models(request).await?;
        if self.is_version_hidden(models.last().map(|model| model.version)).await {
            models.pop();
        }
        Ok(models)
    }

    pub(super) async fn handle_get_final_status(self: Arc<Self>, request: GetLedgerStatus) -> Result<LedgerStatus> {
        let mut status = self.clone().handle_get_ledger_status(request).await?;
        if self.is_version_hidden(status.published_version).await {
            status.published_version =
                status.published_version.and_then(|version| version.0.checked_sub(1).map(Version));
            let previous = self.coordinator.read_chain(|chain| chain.get_version(status.published_version?).cloned());
            status.published_upload_count = previous.map_or(0, |previous| previous.record.list.upload_count);
        }
        Ok(status)
    }

    async fn check_finality(&self, answer: Option<SignedVersion>) -> Result<Option<SignedVersion>> {
        self.check_version_finality(answer.as_ref().map(|signed| signed.record.version)).await.map(|()| answer)
    }

    /// Fails if `version` is hidden. The leader may have committed it, so its absence cannot be claimed either.
    pub(super) async fn check_version_finality(&self, version: Option<Version>) -> Result<()> {
        let is_hidden = self.is_version_hidden(version).await;
        ensure!(!is_hidden, "the leader has not yet confirmed the last publication that the helper has signed");
        Ok(())
    }

    /// Returns whether `version` is still voidable after [`COMMIT_TIMEOUT`].
    async fn is_version_hidden(&self, version: Option<Version>) -> bool {
        // An old ledger cannot tell what was shown before, and reports itself as unsynchronized.
        if self.acks.find_missing_acks().is_some() {
            return false;
        }
        let is_voidable = || self.find_first_voidable_version().is_some_and(|first| version >= Some(first));
        let deadline = Instant::now() + COMMIT_TIMEOUT;
        while is_voidable() && Instant::now() < deadline {
            sleep(TIMING.attestation_interval).await;
        }
        is_voidable()
    }
}

/// Helper: returns the last block of `ledger` and the version that it publishes, unless that block is confirmed.
fn find_voidable_publication(ledger: &Ledger) -> Option<(AckedBlock, Version)> {
    let chain = ledger.get_chain();
    let block = chain.get_acked_blocks().get_latest().filter(|block| block.height == chain.get_height())?;
    let latest = chain.get_latest_version().filter(|latest| latest.header.header.height == block.height)?;
    (ledger.get_confirmed_block() != Some(block)).then_some((block, latest.record.version))
}
