//! Compares the old versions with the other operator's, in the background: copies the records and manifests that this ledger
//! lacks, and logs the versions that the other operator keeps, and those whose files neither operator has.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use duet_control::{AbsentVersions, TIMING};
use duet_ledger::{Command, KeptVersions, MissingVersions, SignedModel};
use duet_protocol::{SignedVersion, Version};

use super::record_pages::PageSearch;
use super::term::PrimaryState;
use crate::api::{FindMissingVersions, GetKeptVersions, GetModels, GetRecords};

/// The time between two searches for missing records, each of which visits all records.
const SEARCH_INTERVAL: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

impl PrimaryState {
    pub(super) async fn run_backfill(&self) {
        let mut page_search = PageSearch::default();
        let mut has_backfilled_models = false;
        loop {
            tokio::time::sleep(SEARCH_INTERVAL).await;
            let is_synchronized = self.is_synchronized();
            let result = self.backfill_records(CALL_TIMEOUT).await;
            let has_searched_pages = self.restore_record_pages(&mut page_search).await;
            match result {
                Ok(()) => self.is_backfilled.store(is_synchronized && has_searched_pages, Ordering::Relaxed),
                Err(error) => {
                    tracing::warn!(error = format!("{error:#}"), "cannot copy old records from the other operator")
                }
            }
            if !is_synchronized {
                continue;
            }
            if let Err(error) = self.update_peer_kept_versions().await {
                tracing::warn!(error = format!("{error:#}"), "cannot tell which versions the other operator keeps");
            }
            if let Err(error) = self.update_missing_versions().await {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot tell whether the other operator stores old versions"
                );
            }
            if !has_backfilled_models {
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

    pub(super) async fn handle_get_kept_versions(self: Arc<Self>, _: GetKeptVersions) -> Result<KeptVersions> {
        Ok(self.coordinator.read_chain(|chain| chain.get_kept_versions().clone()))
    }

    pub(super) async fn handle_find_missing_versions(
        self: Arc<Self>,
        FindMissingVersions { candidates }: FindMissingVersions,
    ) -> Result<Option<AbsentVersions>> {
        Ok(self.find_missing_versions(candidates))
    }

    fn find_missing_versions(&self, candidates: AbsentVersions) -> Option<AbsentVersions> {
        let (scheduler, now) = (self.scheduler.lock(), self.get_time());
        self.coordinator.read_chain(|chain| scheduler.find_missing_versions(now, chain, candidates))
    }

    /// Logs any change in the versions that the other operator keeps.
    async fn update_peer_kept_versions(&self) -> Result<()> {
        let kept = self.coordinator.peer.call(GetKeptVersions {}, CALL_TIMEOUT).await?;
        if self.coordinator.read_chain(|chain| chain.get_peer_kept_versions() != Some(&kept)) {
            self.commit_command(Command::SetPeerKeptVersions(kept)).await?;
        }
        Ok(())
    }

    /// Logs the unconfirmed lists that this operator stores, and any change in the versions that neither operator stores.
    async fn update_missing_versions(&self) -> Result<()> {
        let (candidates, unconfirmed) = self
            .coordinator
            .read_chain(|chain| (AbsentVersions::list_candidates(chain), chain.get_unconfirmed_lists()));
        let Some(absent) = self.find_missing_versions(candidates) else { return Ok(()) };
        if absent.get_list_end().max(unconfirmed.start) < unconfirmed.end {
            self.commit_command(Command::ConfirmLists(absent.get_list_end())).await?;
        }
        let mut missing =
            MissingVersions { list_end: absent.get_list_end(), models: absent.models.keys().copied().collect() };
        if absent != AbsentVersions::default() {
            let request = FindMissingVersions { candidates: absent };
            let Some(peer_absent) = self.coordinator.peer.call(request, CALL_TIMEOUT).await? else { return Ok(()) };
            missing.list_end = missing.list_end.min(peer_absent.get_list_end());
            missing.models.retain(|version| peer_absent.models.contains_key(version));
        }
        if self.coordinator.read_chain(|chain| *chain.get_missing_versions() != missing) {
            if missing != MissingVersions::default() {
                let models = Vec::from_iter(missing.models.iter().map(|version| version.0));
                tracing::warn!(
                    lists_before_version = missing.list_end.0,
                    ?models,
                    "neither operator stores these versions"
                );
            }
            self.commit_command(Command::SetMissing(missing)).await?;
        }
        Ok(())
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
