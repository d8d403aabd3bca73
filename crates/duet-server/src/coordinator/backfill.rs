//! Copies the old records that an adopted checkpoint omitted from the other operator, in the background.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use duet_ledger::Command;
use duet_protocol::{SignedVersion, Version};

use super::term::PrimaryState;
use crate::api::GetRecords;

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
        }
    }

    pub(super) async fn handle_get_records(self: Arc<Self>, request: GetRecords) -> Result<Vec<Arc<SignedVersion>>> {
        Ok(self.coordinator.read_chain(|chain| chain.list_records(request.versions)))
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
