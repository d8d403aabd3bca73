//! Changes the operator's settings, and keeps a copy of them on the workers.
//!
//! The other operator does not have them, so after a restore or a recovery only that copy can bring them back.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use duet_control::{LedgerRecord, RecordedSettings, TIMING};
use duet_ledger::{Change, Command};
use duet_transport::Side;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use super::term::PrimaryState;
use crate::api::StoreLedgerRecord;

/// The workers that are asked to store a change before it is confirmed. The others get it with their next status.
const MAX_DIRECT_COPY_COUNT: usize = 16;
/// Leaves room for the revision under which restored settings are recorded again.
const CHANGE_REVISION_STEP: u64 = 2;

impl PrimaryState {
    /// Commits `change`, and returns once `copy_count` workers have stored the result, or all that can.
    pub(super) async fn change_recorded_settings(&self, change: Change) -> Result<()> {
        // The change must apply to the settings that the workers bring back, and a drain is judged by those workers.
        let deadline = self.scheduler.lock().get_registration_deadline();
        sleep(deadline.saturating_sub(self.get_time())).await;
        let settings = {
            let _guard = self.settings_lock.lock().await;
            self.commit_command(Command::Configure(change)).await?;
            let coordinator = &self.coordinator;
            let log_id = coordinator.replica.get_last_log_id().context("the replica has stopped")?;
            // The time orders the change after those that are only on workers that are not running.
            let unix_time_ms = coordinator.leadership.clock.get_unix_time().as_millis() as u64;
            let mut recorded = self.recorded_settings.lock();
            let revision = unix_time_ms.max(recorded.revision + CHANGE_REVISION_STEP);
            *recorded =
                coordinator.read_ledger(|ledger| RecordedSettings::new(revision, log_id, ledger.get_settings()));
            recorded.clone()
        };
        self.store_settings(settings).await;
        Ok(())
    }

    /// Returns whether a worker has brought its copy of the settings, or none is running.
    pub(super) fn are_settings_known(&self) -> bool {
        self.has_registration.load(Ordering::Relaxed) || self.get_time() >= TIMING.registration_period
    }

    /// Takes the `settings` of a worker if they are the latest so far, and commits them if the log has lost them.
    pub(super) async fn restore_settings(&self, settings: &RecordedSettings) -> Result<()> {
        let is_latest = || settings.revision > self.recorded_settings.lock().revision;
        if !is_latest() {
            return Ok(());
        }
        let mut has_restored = self.settings_lock.lock().await;
        if !is_latest() {
            return Ok(());
        }
        let replica = &self.coordinator.replica;
        // Restoring an earlier copy may have undone these, although the log has them.
        *has_restored |= replica.lacks_entry(settings.log_id);
        let mut settings = settings.clone();
        if *has_restored {
            for change in self.coordinator.read_ledger(|ledger| settings.list_changes(ledger.get_settings())) {
                tracing::warn!(?change, "restoring a setting that a worker has recorded");
                // It was validated when it was first made.
                replica.propose(Command::Configure(change).into()).await??;
            }
            // With the ID of the lost log, every later term would restore these settings over later ones.
            settings.log_id = replica.get_last_log_id().context("the replica has stopped")?;
            settings.revision += 1;
        }
        *self.recorded_settings.lock() = settings;
        Ok(())
    }

    async fn store_settings(&self, settings: RecordedSettings) {
        let request = StoreLedgerRecord { record: Arc::new(LedgerRecord { acked_height: 0, settings }) };
        let mut workers = self.scheduler.lock().list_workers();
        workers.sort_by_key(|worker| worker.is_draining || worker.state.get_fault().is_some());
        let client = &self.coordinator.client;
        let calls: FuturesUnordered<_> = (workers.iter().take(MAX_DIRECT_COPY_COUNT))
            .map(|worker| client.call(Side::Own, &worker.info.address, request.clone(), TIMING.report_timeout))
            .collect();
        let copy_count = self.coordinator.policy.copy_count;
        let stored_count = calls.filter(|result| std::future::ready(result.is_ok())).take(copy_count).count().await;
        if stored_count < copy_count {
            tracing::warn!(stored_count, copy_count, "too few workers have stored the settings so far");
        }
    }
}
