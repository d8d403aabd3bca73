//! Keeps the helper's answers from showing a version that the leader has not committed.
//!
//! The helper commits each block first. Until the leader does too, a restore can lose the block or let it be voided.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use duet_control::TIMING;
use duet_ledger::{RetainedModel, SignedModel};
use duet_protocol::{SignedVersion, Version};
use tokio::time::{Instant, sleep};

use super::term::PrimaryState;
use crate::api::{GetHead, GetLedgerStatus, GetManifest, GetVersion, LedgerStatus, ListModels};

/// The leader's commit and its next status usually take a few milliseconds.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(500);

impl PrimaryState {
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
    async fn check_version_finality(&self, version: Option<Version>) -> Result<()> {
        let is_hidden = self.is_version_hidden(version).await;
        ensure!(!is_hidden, "the leader has not yet confirmed the last publication that the helper has signed");
        Ok(())
    }

    /// Returns whether `version` is still voidable after [`COMMIT_TIMEOUT`].
    async fn is_version_hidden(&self, version: Option<Version>) -> bool {
        // Neither a new primary without workers nor an old ledger can tell what was shown before. Both are unsynchronized.
        let lacks_records = self.scheduler.lock().count_workers() == 0 && !self.cosigner.lock().is_synchronized();
        if lacks_records || self.find_missing_acks().is_some() {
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
