//! Changes the operator's settings, and keeps a copy of them on the workers.
//!
//! The other operator does not have them, so after a restore or a recovery only that copy can bring them back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use duet_control::{LedgerRecord, TIMING};
use duet_ledger::{Change, Command, Settings};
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
        // A drain is judged by the registered workers, and by the settings that they bring back.
        self.scheduler.wait_for_registrations().await;
        self.commit_command(Command::ChangeSetting(change.clone(), self.term_id)).await?;
        let is_pause_command = matches!(change, Change::SetPaused(_));
        let reported_pause = is_pause_command.then(|| self.cosigner.lock().handle_pause_command()).flatten();
        if let Some(id) = reported_pause {
            self.update_settings(|settings| settings.supersede_pause(id)).await?;
        }
        self.store_settings(&change).await?;
        if is_pause_command {
            _ = timeout(TIMING.exchange_timeout, self.wait_for_pause_report()).await;
        }
        Ok(())
    }

    /// Commits the changes in a worker's `copy` that the ledger lacks.
    pub(super) async fn restore_settings(&self, copy: &Settings) -> Result<()> {
        let is_changed = self.update_settings(|settings| {
            if !settings.covers(copy) {
                settings.reconcile_copy(copy, self.term_id);
            }
        });
        if is_changed.await? {
            tracing::warn!("restoring the settings that a worker has recorded");
        }
        Ok(())
    }

    /// Commits what `update` changes in the ledger's settings, and returns whether it has changed anything.
    pub(super) async fn update_settings(&self, update: impl Fn(&mut Settings)) -> Result<bool> {
        let find_update = || {
            self.coordinator.read_ledger(|ledger| {
                let mut settings = ledger.get_settings().clone();
                update(&mut settings);
                (settings != *ledger.get_settings()).then_some(settings)
            })
        };
        if find_update().is_none() {
            return Ok(false);
        }
        let _guard = self.command_log.lock_settings().await;
        let Some(settings) = find_update() else { return Ok(false) };
        self.commit_command(Command::MergeSettings(Box::new(settings))).await.map(|()| true)
    }

    /// Returns once the other primary knows whether this operator is paused, or is unreachable.
    async fn wait_for_pause_report(&self) {
        let is_pending = || {
            let (cosigner, now) = (self.cosigner.lock(), self.get_time());
            self.coordinator.read_ledger(|ledger| cosigner.is_pause_report_pending(now, ledger.get_settings()))
        };
        self.cosigner.wake_loop();
        while is_pending() {
            sleep(TIMING.retry_delay).await;
        }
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
                workers.sort_by_key(|worker| worker.state.get_fault().is_some());
                let request = &StoreLedgerRecord { record: Arc::new(LedgerRecord { settings, ..Default::default() }) };
                let calls = Vec::from_iter(workers.into_iter().map(|worker| async move {
                    let address = worker.info.address;
                    client.call(Side::Own, &address, request.clone(), TIMING.report_timeout).await.ok()?.ok()?;
                    // The disk of a draining worker may be erased.
                    (!request.record.settings.draining_addresses.contains(&address)).then_some(address)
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
        Change::SetDraining { address, is_draining: true } => format!("the drain of {address} is in effect"),
        Change::SetDraining { address, is_draining: false } => format!("no drain of {address} is in effect"),
        Change::RotateSealingKey(_) => "the new sealing key is in effect".into(),
        Change::DeleteSealingKeys(_) => {
            "root.key is unchanged until this command succeeds; the deletion of the keys is in effect".into()
        }
    }
}
