//! Changes the operator's settings, and keeps a copy of them on the workers.
//!
//! The other operator does not have them, so after a restore or a recovery only that copy can bring them back.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, bail};
use duet_control::{LedgerRecord, TIMING};
use duet_ledger::{Change, Command, CosignedChange, Settings};
use duet_model::Rule;
use duet_transport::Side;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use super::term::PrimaryState;
use crate::api::StoreLedgerRecord;

/// The workers that are asked to store a change before it is confirmed. The others get it with their next status.
const MAX_DIRECT_COPY_COUNT: usize = 16;

impl PrimaryState {
    /// Commits `change`, and returns once `copy_count` workers have stored the result, or all that can.
    pub(super) async fn change_recorded_settings(&self, change: Change) -> Result<()> {
        // An approval is judged by the settings that the workers bring back, and a drain by those workers.
        let deadline = self.scheduler.lock().get_registration_deadline();
        sleep(deadline.saturating_sub(self.get_time())).await;
        if let Change::SetApproval(Some(approval)) = &change {
            self.check_worker_memory(&approval.change)?;
        }
        self.commit_command(Command::ChangeSetting(change, self.term_id)).await?;
        self.store_settings(self.coordinator.read_ledger(|ledger| ledger.get_settings().clone())).await;
        Ok(())
    }

    /// Returns whether a worker has brought its copy of the settings, or none is running.
    pub(super) fn are_settings_known(&self) -> bool {
        self.has_registration.load(Ordering::Relaxed) || self.get_time() >= TIMING.registration_period
    }

    /// Commits the changes in the `settings` of a worker that the ledger lacks.
    pub(super) async fn restore_settings(&self, settings: &Settings) -> Result<()> {
        let is_covered = || self.coordinator.read_ledger(|ledger| ledger.get_settings().covers(settings));
        if is_covered() {
            return Ok(());
        }
        let _guard = self.settings_lock.lock().await;
        if is_covered() {
            return Ok(());
        }
        tracing::warn!("restoring the settings that a worker has recorded");
        self.commit_command(Command::MergeSettings(Box::new(settings.clone()))).await
    }

    /// Fails if `change` would make a registered worker exit for lack of memory.
    fn check_worker_memory(&self, change: &CosignedChange) -> Result<()> {
        if let CosignedChange::SetParameters(parameters) = change
            && parameters.rule == Rule::AppSupplied
            && self.coordinator.read_chain(|chain| chain.get_parameters().learning.rule) != parameters.rule
        {
            let workers = self.scheduler.lock().list_workers();
            if let Some(worker) = workers.iter().find(|worker| worker.load.lacks_memory_for_wide_rows) {
                bail!(
                    "the worker {} has too little memory for rule=app_supplied; see \"Memory and descriptors\" in docs/operations.md",
                    worker.info.address
                );
            }
        }
        Ok(())
    }

    async fn store_settings(&self, settings: Settings) {
        let request = StoreLedgerRecord { record: Arc::new(LedgerRecord { settings, ..Default::default() }) };
        let mut workers = self.scheduler.lock().list_workers();
        workers.sort_by_key(|worker| worker.is_draining || worker.state.get_fault().is_some());
        let client = &self.coordinator.client;
        let calls: FuturesUnordered<_> = (workers.iter().take(MAX_DIRECT_COPY_COUNT))
            .map(|worker| client.call(Side::Own, &worker.info.address, request.clone(), TIMING.report_timeout))
            .collect();
        let copy_count = self.coordinator.policy.copy_count;
        let stored_count =
            calls.filter(|result| std::future::ready(matches!(result, Ok(Ok(()))))).take(copy_count).count().await;
        if stored_count < copy_count {
            tracing::warn!(stored_count, copy_count, "too few workers have stored the settings so far");
        }
    }
}
