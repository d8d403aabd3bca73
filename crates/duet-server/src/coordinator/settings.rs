//! Changes the operator's settings, and keeps a copy of them on the workers.
//!
//! The other operator does not have them, so after a restore or a recovery only that copy can bring them back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use duet_control::{LedgerRecord, TIMING};
use duet_ledger::{Change, Command, CosignedChange, Settings};
use duet_model::Rule;
use duet_transport::Side;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::term::PrimaryState;
use crate::api::StoreLedgerRecord;

/// The workers that are asked to store a change at one time. Those that are not asked get it with their next status.
const MAX_DIRECT_COPY_COUNT: usize = 16;
/// With an election and the registration period, this stays below the 10 s for which an administrator awaits the answer.
const STORE_TIMEOUT: Duration = Duration::from_secs(4);

impl PrimaryState {
    /// Commits `change`, and returns once `copy_count` workers have stored the result.
    ///
    /// If too few do, it fails although `change` stays in the ledger. Workers store all the settings together, so
    /// the next change that succeeds confirms it.
    pub(super) async fn change_recorded_settings(&self, change: Change) -> Result<()> {
        // An approval is judged by the settings that the workers bring back, and a drain by those workers.
        let deadline = self.scheduler.lock().get_registration_deadline();
        sleep(deadline.saturating_sub(self.get_time())).await;
        if let Change::SetApproval(Some(approval)) = &change {
            self.check_worker_memory(&approval.change)?;
        }
        self.commit_command(Command::ChangeSetting(change.clone(), self.term_id)).await?;
        self.store_settings(&change).await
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

    /// Fails unless `copy_count` workers store the ledger's settings within [`STORE_TIMEOUT`]. The error describes `change`.
    async fn store_settings(&self, change: &Change) -> Result<()> {
        let (client, copy_count) = (&self.coordinator.client, self.coordinator.policy.copy_count);
        let mut stored_addresses = BTreeSet::new();
        let store = async {
            loop {
                let mut workers = self.scheduler.lock().list_workers();
                // The settings are read after `workers`, so that they cover the copies with which those have registered.
                let settings = self.coordinator.read_ledger(|ledger| ledger.get_settings().clone());
                workers.retain(|worker| !stored_addresses.contains(&worker.info.address));
                // The disk of a draining worker may be erased.
                workers.retain(|worker| !settings.draining_addresses.contains(&worker.info.address));
                workers.sort_by_key(|worker| worker.state.get_fault().is_some());
                let request = &StoreLedgerRecord { record: Arc::new(LedgerRecord { settings, ..Default::default() }) };
                let calls = Vec::from_iter(workers.into_iter().map(|worker| async move {
                    let result =
                        client.call(Side::Own, &worker.info.address, request.clone(), TIMING.report_timeout).await;
                    matches!(result, Ok(Ok(()))).then_some(worker.info.address)
                }));
                let mut results = stream::iter(calls).buffer_unordered(MAX_DIRECT_COPY_COUNT);
                while let Some(address) = results.next().await {
                    stored_addresses.extend(address);
                    if stored_addresses.len() >= copy_count {
                        return;
                    }
                }
                sleep(TIMING.retry_delay).await;
            }
        };
        let is_stored = timeout(STORE_TIMEOUT, store).await.is_ok();
        ensure!(
            is_stored,
            "{} in this operator's ledger, but that may not outlast a restore of the coordinators, because only {} of \
             copy_count={copy_count} workers have stored it; when enough workers run, are not draining and can write to \
             their disks, confirm it with `duet pause` if this operator is paused, and otherwise with `duet resume`",
            describe_effect(change),
            stored_addresses.len()
        );
        Ok(())
    }
}

fn describe_effect(change: &Change) -> String {
    match change {
        Change::SetPaused(true) => "the pause is in effect".into(),
        Change::SetPaused(false) => "no pause is in effect".into(),
        Change::SetApproval(Some(approval)) => format!("the approval ({}) is in effect", approval.change),
        Change::SetApproval(None) => "the withdrawal is in effect".into(),
        Change::SetDraining { address, is_draining: true } => format!("the drain of {address} is in effect"),
        Change::SetDraining { address, is_draining: false } => format!("no drain of {address} is in effect"),
        Change::RotateSealingKey(_) => "the new sealing key is in effect".into(),
        Change::DeleteSealingKeys(_) => {
            "root.key is unchanged until this command succeeds; the deletion of the keys is in effect".into()
        }
    }
}
