//! Compares the old versions with the other operator's, in the background: copies the records that an adopted checkpoint
//! omitted, and logs the versions whose files neither operator has.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use duet_control::AbsentVersions;
use duet_ledger::{Command, MissingVersions};
use duet_protocol::{SignedVersion, Version};

use super::term::PrimaryState;
use crate::api::{FindMissingVersions, GetRecords};

/// The time between two searches for missing records, each of which visits all records.
const SEARCH_INTERVAL: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

impl PrimaryState {
    pub(super) async fn run_backfill(&self) {
        loop {
            tokio::time::sleep(SEARCH_INTERVAL).await;
            let is_synchronized = self.is_synchronized();
            match self.backfill_records().await {
                Ok(()) => self.is_backfilled.store(is_synchronized, Ordering::Relaxed),
                Err(error) => {
                    tracing::warn!(error = format!("{error:#}"), "cannot copy old records from the other operator")
                }
            }
            if is_synchronized && let Err(error) = self.update_missing_versions().await {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot tell whether the other operator stores old versions"
                );
            }
        }
    }

    pub(super) async fn handle_get_records(self: Arc<Self>, request: GetRecords) -> Result<Vec<Arc<SignedVersion>>> {
        Ok(self.coordinator.read_chain(|chain| chain.list_records(request.versions)))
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

    /// Logs the unconfirmed lists that this operator stores, and any change in the versions that neither operator stores.
    async fn update_missing_versions(&self) -> Result<()> {
        let candidates = self.coordinator.read_chain(AbsentVersions::list_candidates);
        let unconfirmed_end = candidates.get_list_end();
        let Some(absent) = self.find_missing_versions(candidates) else { return Ok(()) };
        if absent.get_list_end() < unconfirmed_end {
            self.commit_command(Command::ConfirmLists(absent.get_list_end())).await?;
        }
        let mut missing = MissingVersions { list_end: absent.get_list_end(), models: absent.models.clone() };
        if absent != AbsentVersions::default() {
            let request = FindMissingVersions { candidates: absent };
            let Some(peer_absent) = self.coordinator.peer.call(request, CALL_TIMEOUT).await? else { return Ok(()) };
            missing.list_end = missing.list_end.min(peer_absent.get_list_end());
            missing.models = &missing.models & &peer_absent.models;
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
    async fn backfill_records(&self) -> Result<()> {
        let mut end = Version(u64::MAX);
        while let Some(versions) = self.coordinator.read_chain(|chain| chain.find_missing_records(end)) {
            let records = self.coordinator.peer.call(GetRecords { versions: versions.clone() }, CALL_TIMEOUT).await?;
            let are_requested = records.iter().all(|signed| versions.contains(&signed.record.version));
            ensure!(are_requested, "it sent a record outside the versions {} to {}", versions.start, versions.end);
            end = records.last().map_or(versions.start, |oldest| oldest.record.version);
            if !records.is_empty() {
                self.commit_command(Command::Backfill(records)).await?;
            }
        }
        Ok(())
    }
}
