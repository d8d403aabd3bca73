//! Changes the operator's settings, and keeps a copy of them on the workers.
//!
//! The other operator does not have them, so after a restore or a recovery only that copy can bring them back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, bail};
use duet_control::{LedgerRecord, TIMING, WithdrawalError, WorkerStatus};
use duet_ledger::{Approval, Change, Command, CosignedChange, Settings};
use duet_model::Rule;
use duet_transport::Side;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::term::PrimaryState;
use crate::api::StoreLedgerRecord;

/// The workers that are asked to store a change at one time. Those that are not asked get it with their next status.
const MAX_DIRECT_COPY_COUNT: usize = 16;
/// With an election and the registration period, this stays below the 10 s for which an administrator awaits the answer.
const STORE_TIMEOUT: Duration = Duration::from_secs(4);
/// A witness that has received its receipt stores it, even if the call times out.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(500);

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
        let Err(error) = self.commit_command(Command::ChangeSetting(change.clone(), self.term_id)).await else {
            if let Change::SetPaused(_) = change {
                let reported_pause = self.cosigner.lock().handle_pause_command();
                if let Some(id) = reported_pause {
                    self.update_settings(|settings| settings.supersede_pause(id)).await?;
                }
            }
            self.store_settings(&change, change == Change::SetApproval(None)).await?;
            match change {
                Change::SetApproval(Some(_)) => self.send_witness_receipts().await,
                Change::SetPaused(_) => _ = timeout(TIMING.exchange_timeout, self.wait_for_pause_report()).await,
                _ => {}
            }
            return Ok(());
        };
        if !matches!(error.downcast_ref(), Some(WithdrawalError::Agreed(_))) {
            return Err(error);
        }
        // A restored ledger can lack a later approval. A new revision of the used one withdraws that in the merge.
        let used_approval = self.coordinator.read_ledger(|ledger| ledger.get_settings().approval.clone());
        self.commit_command(Command::ChangeSetting(Change::SetApproval(used_approval), self.term_id)).await?;
        match self.store_settings(&change, false).await {
            Ok(()) => bail!("this operator has no pending approval; {error}"),
            Err(store_error) => bail!("{error}; for any later approval, {store_error}"),
        }
    }

    /// Returns whether a worker has brought its copy of the settings, or none is running.
    pub(super) fn are_settings_known(&self) -> bool {
        self.has_registration.load(Ordering::Relaxed) || self.get_time() >= TIMING.registration_period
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
    async fn update_settings(&self, update: impl Fn(&mut Settings)) -> Result<bool> {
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
        let _guard = self.settings_lock.lock().await;
        let Some(settings) = find_update() else { return Ok(false) };
        self.commit_command(Command::MergeSettings(Box::new(settings))).await.map(|()| true)
    }

    /// Returns the registered workers with their witness IDs, those without a fault first.
    pub(super) fn list_witnesses(&self) -> Vec<(WorkerStatus, u64)> {
        let scheduler = self.scheduler.lock();
        let (mut workers, ids) = (scheduler.list_workers(), BTreeMap::from_iter(scheduler.list_witnesses()));
        workers.sort_by_key(|worker| worker.state.get_fault().is_some());
        Vec::from_iter(workers.into_iter().map(|worker| {
            let witness_id = ids[&worker.info.get_id()];
            (worker, witness_id)
        }))
    }

    /// Makes `workers` the witnesses of `approval`, unless they include a quorum of its witnesses or are too few.
    async fn record_witnesses(&self, approval: &Arc<Approval>, workers: &[(WorkerStatus, u64)]) -> Result<()> {
        let copy_count = self.coordinator.policy.copy_count;
        let update = |settings: &mut Settings| {
            let workers =
                workers.iter().filter(|(worker, _)| !settings.draining_addresses.contains(&worker.info.address));
            let ids = Vec::from_iter(workers.map(|(_, witness_id)| *witness_id));
            if settings.approval.as_ref() == Some(approval)
                && ids.len() >= copy_count
                && !settings.has_witness_quorum(&ids.iter().copied().collect())
            {
                settings.add_witnesses(ids.into_iter(), copy_count);
            }
        };
        self.update_settings(update).await.map(drop)
    }

    /// Returns once the other primary knows whether this operator is paused, or is unreachable.
    async fn wait_for_pause_report(&self) {
        let is_pending = || {
            let (cosigner, now) = (self.cosigner.lock(), self.get_time());
            self.coordinator.read_ledger(|ledger| cosigner.is_pause_report_pending(now, ledger.get_settings()))
        };
        self.exchange_signal.notify_one();
        while is_pending() {
            sleep(TIMING.retry_delay).await;
        }
    }

    /// Gives each witness its receipt. One that misses it counts only while all witnesses are registered.
    async fn send_witness_receipts(&self) {
        let settings = self.coordinator.read_ledger(|ledger| ledger.get_settings().clone());
        let (client, workers) = (&self.coordinator.client, self.list_witnesses());
        let record = Arc::new(LedgerRecord { settings, ..Default::default() });
        let calls = workers.iter().filter_map(|(worker, witness_id)| {
            let receipt = record.settings.derive_witness_receipt(*witness_id)?;
            let request = StoreLedgerRecord { record: record.clone(), witness_receipt: Some(receipt) };
            Some(client.call(Side::Own, &worker.info.address, request, RECEIPT_TIMEOUT))
        });
        join_all(calls).await;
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

    /// Fails unless `copy_count` workers store the ledger's settings within [`STORE_TIMEOUT`], and if `needs_witnesses` also
    /// enough of the approval's witnesses, and then `copy_count` workers the confirmation. The error describes `change`.
    async fn store_settings(&self, change: &Change, needs_witnesses: bool) -> Result<()> {
        let (client, copy_count) = (&self.coordinator.client, self.coordinator.policy.copy_count);
        let (mut stored_ids, mut stored_addresses) = (BTreeSet::new(), BTreeSet::new());
        let store = async {
            let mut previous_settings = Settings::default();
            loop {
                let mut workers = self.list_witnesses();
                if let Change::SetApproval(Some(approval)) = change {
                    // A worker without a durable ID has another after a restart, and no withdrawal could reach this one.
                    workers.retain(|(worker, _)| !worker.load.is_disk_id_volatile);
                    self.record_witnesses(approval, &workers).await?;
                }
                // The settings are read after `workers`, so that they cover the copies with which those have registered.
                let settings = self.coordinator.read_ledger(|ledger| ledger.get_settings().clone());
                if needs_witnesses && !settings.has_same_approval_revision(&previous_settings) {
                    // A reply for an earlier revision must not confirm the withdrawal of a later approval.
                    stored_ids.clear();
                    stored_addresses.clear();
                    previous_settings = settings.clone();
                }
                workers.retain(|(_, witness_id)| !stored_ids.contains(witness_id));
                let record = Arc::new(LedgerRecord { settings, ..Default::default() });
                let request = &StoreLedgerRecord { record, witness_receipt: None };
                let settings = &request.record.settings;
                let calls = Vec::from_iter(workers.into_iter().map(|(worker, _)| async move {
                    let result =
                        client.call(Side::Own, &worker.info.address, request.clone(), TIMING.report_timeout).await;
                    Some((result.ok()?.ok()?, worker.info))
                }));
                let mut results = stream::iter(calls).buffer_unordered(MAX_DIRECT_COPY_COUNT);
                while let Some(result) = results.next().await {
                    let Some((disk_id, worker)) = result else { continue };
                    stored_ids.insert(disk_id.derive_witness_id(worker.get_id()));
                    // The disk of a draining worker may be erased.
                    if !settings.draining_addresses.contains(&worker.address) {
                        stored_addresses.insert(worker.address);
                    }
                    if stored_addresses.len() >= copy_count
                        && (!needs_witnesses || settings.intersects_witness_quorums(&stored_ids))
                    {
                        if !needs_witnesses || !settings.has_unconfirmed_withdrawal() {
                            return anyhow::Ok(());
                        }
                        // Without the confirmation, the workers' copies would bring the witnesses back after a restore.
                        self.commit_command(Command::ConfirmWithdrawal(Box::new(settings.clone()))).await?;
                        stored_ids.clear();
                        stored_addresses.clear();
                        break;
                    }
                }
                sleep(TIMING.retry_delay).await;
            }
        };
        if let Ok(result) = timeout(STORE_TIMEOUT, store).await {
            return result;
        }
        let stored_count = stored_addresses.len();
        let effect = describe_effect(change);
        let risk =
            format!("{effect} in this operator's ledger, but that may not outlast a restore of the coordinators");
        if stored_count >= copy_count {
            bail!(
                "{risk}, because too few of the workers that stored the approval, or an earlier one whose withdrawal \
                 failed, have stored it; start them and repeat this command, or never start them with their old disks"
            );
        }
        let remedy = match change {
            Change::SetApproval(Some(_)) => "repeat this command",
            _ => "confirm it with `duet pause` if this operator is paused, and otherwise with `duet resume`",
        };
        bail!(
            "{risk}, because only {stored_count} of copy_count={copy_count} workers have stored it; when enough workers \
             run, are not draining and can write to their disks, {remedy}"
        )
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
