//! Copies the retained records and manifests that this ledger lacks from the other operator, in the background.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use duet_control::TIMING;
use duet_ledger::{Command, SignedModel};
use duet_protocol::{SignedVersion, Version};

use super::term::PrimaryState;
use crate::api::{GetModels, GetRecords};

/// The time between two searches for missing records, each of which visits all records.
const SEARCH_INTERVAL: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

impl PrimaryState {
    pub(super) async fn run_backfill(&self) {
        // An upgraded ledger does not yet know which versions only the other operator has kept.
        self.wait_for_retention().await;
        let mut has_backfilled_models = false;
        loop {
            tokio::time::sleep(SEARCH_INTERVAL).await;
            if let Err(error) = self.backfill_records(CALL_TIMEOUT).await {
                tracing::warn!(error = format!("{error:#}"), "cannot copy old records from the other operator");
            }
            if let Err(error) = self.restore_record_pages().await {
                tracing::warn!(error = format!("{error:#}"), "cannot copy old records from a worker");
            }
            if !has_backfilled_models && self.is_synchronized() {
                match self.backfill_models().await {
                    Ok(()) => has_backfilled_models = true,
                    Err(error) => {
                        tracing::warn!(error = format!("{error:#}"), "cannot copy manifests from the other operator")
                    }
                }
            }
        }
    }

    /// Copies the missing records before the term's first block. That block tells the administrators that this ledger has
    /// caught up, after which they may restore the other. An operator that does not answer cannot prevent the block.
    pub(super) async fn backfill_before_first_block(&self) {
        let has_cosigned = self.cosigner.lock().is_synchronized();
        if !has_cosigned && let Err(error) = self.backfill_records(TIMING.cosign_timeout / 2).await {
            tracing::warn!(error = format!("{error:#}"), "continuing without the other operator's old records");
        }
    }

    pub(super) async fn handle_get_models(self: Arc<Self>, request: GetModels) -> Result<Vec<SignedModel>> {
        Ok(self.coordinator.read_chain(|chain| chain.list_unknown_models(request.end, &request.known_versions)))
    }

    pub(super) async fn handle_get_records(self: Arc<Self>, request: GetRecords) -> Result<Vec<Arc<SignedVersion>>> {
        Ok(self.coordinator.read_chain(|chain| chain.list_records(request.versions)))
    }

    /// Asks once for each missing record, the latest first.
    async fn backfill_records(&self, call_timeout: Duration) -> Result<()> {
        let mut end = Version(u64::MAX);
        while let Some(versions) = self.coordinator.read_chain(|chain| chain.find_missing_records(end)) {
            let records = self.coordinator.peer.call(GetRecords { versions: versions.clone() }, call_timeout).await?;
            let are_requested = records.iter().all(|signed| versions.contains(&signed.record.version));
            ensure!(are_requested, "it sent a record outside the versions {} to {}", versions.start, versions.end);
            end = records.last().map_or(versions.start, |oldest| oldest.record.version);
            if !records.is_empty() {
                self.commit_command(Command::Backfill(records)).await?;
            }
        }
        Ok(())
    }

    /// Copies the manifests and operator updates that only the other operator's ledger holds. Once in a term suffices,
    /// because later ones arrive in blocks and checkpoints.
    async fn backfill_models(&self) -> Result<()> {
        let (mut end, known_versions) =
            self.coordinator.read_chain(|chain| (chain.get_next_version(), chain.list_complete_versions()));
        loop {
            let request = GetModels { end, known_versions: known_versions.clone() };
            let models = self.coordinator.peer.call(request, CALL_TIMEOUT).await?;
            let Some(oldest) = models.last().map(SignedModel::get_version) else { return Ok(()) };
            ensure!(oldest < end, "it sent the model of version {oldest}, expected one before version {end}");
            end = oldest;
            self.commit_command(Command::BackfillModels(models)).await?;
        }
    }
}
