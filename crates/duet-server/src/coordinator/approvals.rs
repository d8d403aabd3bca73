//! Keeps the administrator's approval in the memory of the coordinators. No file holds it, so no restore can revive it.
//!
//! A new primary takes over an approval only if a majority holds it, and a withdrawal succeeds only once a majority has
//! dropped it. A coordinator that restarts holds none, and gets the approval from the primary.
//!
//! The primary reads a copy's tag, confirms its term with a quorum, and then replaces the copy if the tag is unchanged.
//! Each write and each restart changes the tag. A write that was delayed, or that a deposed primary sends, therefore
//! cannot follow a withdrawal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use duet_control::{DiskReserve, TIMING, WithdrawalError, memory};
use duet_ledger::{Approval, Command, CosignedChange};
use duet_transport::{Router, Side};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::term::PrimaryState;
use crate::api::{CopyTag, ReadApprovalCopy, SetApproval, SwapApprovalCopy};

/// With an election and the registration period, this stays below the 10 s for which an administrator awaits the answer.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(4);

type Value = Option<Arc<Approval>>;

/// One coordinator's copy of the approval, with the tag of its last write.
#[derive(Clone)]
pub(super) struct ApprovalCopy(Arc<Mutex<(CopyTag, Value)>>);

impl ApprovalCopy {
    pub(super) fn new() -> Self {
        Self(Arc::new(Mutex::new((CopyTag { process_id: rand::random(), write_count: 0 }, None))))
    }

    pub(super) fn create_router(&self) -> Router {
        let (for_reads, for_swaps) = (self.clone(), self.clone());
        Router::new()
            .route(move |ReadApprovalCopy {}| std::future::ready(Ok(for_reads.read_value())))
            .route(move |request| std::future::ready(Ok(for_swaps.swap_value(request))))
    }

    fn read_value(&self) -> (CopyTag, Value) {
        self.0.lock().clone()
    }

    fn swap_value(&self, SwapApprovalCopy { expected_tag, approval }: SwapApprovalCopy) -> bool {
        let mut copy = self.0.lock();
        let is_unchanged = copy.0 == expected_tag;
        if is_unchanged {
            *copy = (CopyTag { write_count: expected_tag.write_count + 1, ..expected_tag }, approval);
        }
        is_unchanged
    }
}

impl PrimaryState {
    /// Takes over the approval of the earlier primary, and then keeps every coordinator's copy equal to this one's.
    pub(super) async fn run_approval_replication(&self) {
        let approval = self.recover_approval().await;
        self.cosigner.lock().set_approval(approval);
        self.is_approval_known.store(true, Ordering::Release);
        join_all((0..self.count_coordinators()).map(|index| self.repair_copy(index))).await;
    }

    /// Returns whether this primary has taken over the approval, or has established that there is none.
    pub(super) fn is_approval_known(&self) -> bool {
        self.is_approval_known.load(Ordering::Acquire)
    }

    pub(super) async fn handle_set_approval(self: Arc<Self>, SetApproval { approval }: SetApproval) -> Result<()> {
        // An old ledger takes only the approval that abandons what it lacks, and its withdrawal.
        if self.acks.find_missing_acks().is_none()
            || approval.as_ref().is_some_and(|approval| !approval.abandons_blocks())
        {
            self.wait_until_synchronized().await?;
        }
        while !self.is_approval_known() {
            sleep(TIMING.retry_delay).await;
        }
        match approval {
            Some(approval) => self.approve_change(approval).await,
            None => self.withdraw_approval().await,
        }
    }

    async fn approve_change(&self, approval: Arc<Approval>) -> Result<()> {
        tracing::info!(change = %approval.change, hash = %approval.compute_hash(), "an administrator approves a change");
        self.scheduler.wait_for_registrations().await;
        self.check_worker_memory(&approval.change)?;
        self.check_worker_disks(&approval.change)?;
        self.check_losses(&approval).await?;
        {
            let mut cosigner = self.cosigner.lock();
            self.coordinator.read_chain(|chain| cosigner.approve_change(chain, approval.clone()))?;
        }
        self.scheduler.wake_loop();
        self.replicate_approval(&format!("the approval ({})", approval.change)).await
    }

    async fn withdraw_approval(&self) -> Result<()> {
        tracing::info!("an administrator withdraws the approval");
        // A block whose commit had an unknown outcome precedes this empty command, so the ledger then shows it.
        let guard = self.command_log.lock_commands().await;
        self.coordinator.replica.propose(Command::MergeSettings(Box::default()).into()).await??;
        let result = {
            let mut cosigner = self.cosigner.lock();
            self.coordinator.read_ledger(|ledger| cosigner.withdraw_approval(ledger))
        };
        drop(guard);
        match result {
            Ok(()) => self.replicate_approval("the withdrawal").await,
            Err(error @ WithdrawalError::Agreed(_)) => bail!("this operator has no pending approval; {error}"),
            Err(error) => Err(error.into()),
        }
    }

    /// Fails if `change` would make a registered worker exit for lack of memory, or leave some rows without a worker.
    fn check_worker_memory(&self, change: &CosignedChange) -> Result<()> {
        if let CosignedChange::SetParameters(changed) = change {
            let current = self.coordinator.read_chain(|chain| chain.get_parameters());
            let workers = self.scheduler.lock().list_workers();
            if let Some(shortage) = memory::check_change(&workers, &current, &current.apply_changes(Some(*changed))) {
                bail!("{shortage}; see \"Memory and descriptors\" in docs/reference/operations.md");
            }
        }
        Ok(())
    }

    /// Fails if `change` grows the catalog beyond what a worker's disk can take.
    fn check_worker_disks(&self, change: &CosignedChange) -> Result<()> {
        let CosignedChange::SetParameters(parameters) = change else { return Ok(()) };
        let current_count = self.coordinator.read_chain(|chain| chain.get_parameters().catalog_rows);
        let Some(row_count) = parameters.options.grown_catalog_rows.filter(|count| *count > current_count) else {
            return Ok(());
        };
        let (workers, copy_count) = (self.scheduler.lock().list_workers(), self.coordinator.policy.copy_count);
        DiskReserve::find_shortage(&workers, row_count, copy_count).map_or(Ok(()), |shortage| bail!(shortage))
    }

    /// Returns once a majority has this primary's value, and no later primary can have read their earlier ones. The error
    /// names the `command`.
    async fn replicate_approval(&self, command: &str) -> Result<()> {
        let (coordinator_count, mut process_ids) = (self.count_coordinators(), BTreeSet::new());
        let majority = get_majority(coordinator_count);
        // An equal copy is written too, because only a new tag excludes a delayed write.
        let mut writes = FuturesUnordered::from_iter((0..coordinator_count).map(|index| async move {
            loop {
                match self.write_copy(index, |_| true).await {
                    Ok(process_id) => return process_id,
                    Err(_) => sleep(TIMING.retry_delay).await,
                }
            }
        }));
        let write_majority = async {
            while process_ids.len() < majority
                && let Some(process_id) = writes.next().await
            {
                process_ids.insert(process_id);
            }
        };
        _ = timeout(REPLICATION_TIMEOUT, write_majority).await;
        ensure!(
            process_ids.len() >= majority,
            "{command} may not outlast an election, because it has reached {} of {coordinator_count} coordinators, \
             expected {majority}; repeat this command",
            process_ids.len()
        );
        self.confirm_term().await
    }

    /// Returns the approval that a majority holds, once a majority has answered.
    async fn recover_approval(&self) -> Value {
        let coordinator_count = self.count_coordinators();
        loop {
            let mut reads = FuturesUnordered::from_iter((0..coordinator_count).map(|index| self.read_copy(index)));
            let mut values = BTreeMap::new();
            while let Some(result) = reads.next().await {
                values.extend(result.ok().map(|(tag, value)| (tag.process_id, value)));
                if let Some(value) = find_majority_value(values.values(), coordinator_count) {
                    return value.clone();
                }
            }
            if values.len() >= get_majority(coordinator_count) {
                tracing::warn!("dropping an approval that no majority of the coordinators holds");
                return None;
            }
            sleep(TIMING.retry_delay).await;
        }
    }

    /// Gives the coordinator `index` each new value, and a pending approval again after each of its restarts.
    async fn repair_copy(&self, index: usize) {
        let mut written_value = None;
        loop {
            let (value, is_pending) = {
                let cosigner = self.cosigner.lock();
                let is_pending = self.coordinator.read_chain(|chain| cosigner.get_approval(chain).is_some());
                (cosigner.get_latest_approval().cloned(), is_pending)
            };
            if (is_pending || written_value.as_ref() != Some(&value))
                && self.write_copy(index, |stored| *stored != value).await.is_ok()
            {
                written_value = Some(value);
            }
            sleep(TIMING.exchange_interval).await;
        }
    }

    /// Replaces the copy of the coordinator `index` with this primary's value, if `needs_write` holds for it. Returns the
    /// ID of its process.
    async fn write_copy(&self, index: usize, needs_write: impl Fn(&Value) -> bool) -> Result<u64> {
        let (expected_tag, stored) = self.read_copy(index).await?;
        if needs_write(&stored) {
            self.confirm_term().await?;
            // The value is read after the tag, so it is at least as new as every write that the tag follows.
            let approval = self.cosigner.lock().get_latest_approval().cloned();
            let (request, client) = (SwapApprovalCopy { expected_tag, approval }, &self.coordinator.client);
            let is_written = match self.coordinator.replica.find_peer_address(index) {
                Some(address) => client.call(Side::Own, &address, request, TIMING.report_timeout).await?,
                None => self.coordinator.approval_copy.swap_value(request),
            };
            ensure!(is_written, "the approval of coordinator {index} has changed during the write");
        }
        Ok(expected_tag.process_id)
    }

    async fn read_copy(&self, index: usize) -> Result<(CopyTag, Value)> {
        let coordinator = &self.coordinator;
        Ok(match coordinator.replica.find_peer_address(index) {
            Some(address) => {
                coordinator.client.call(Side::Own, &address, ReadApprovalCopy {}, TIMING.report_timeout).await?
            }
            None => coordinator.approval_copy.read_value(),
        })
    }

    /// Succeeds if no later primary was elected before this call.
    async fn confirm_term(&self) -> Result<()> {
        let replica = &self.coordinator.replica;
        replica.confirm_primary().await?;
        ensure!(*replica.watch_primary_term().borrow() == self.raft_term, "this coordinator is no longer the primary");
        Ok(())
    }

    fn count_coordinators(&self) -> usize {
        self.coordinator.deployment.get_profile(self.coordinator.party).coordinators.len()
    }
}

fn get_majority(coordinator_count: usize) -> usize {
    coordinator_count / 2 + 1
}

/// Returns the one of `values` that a majority of `coordinator_count` holds.
fn find_majority_value<'a>(
    values: impl Iterator<Item = &'a Value> + Clone,
    coordinator_count: usize,
) -> Option<&'a Value> {
    values
        .clone()
        .find(|value| values.clone().filter(|other| other == value).count() >= get_majority(coordinator_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_approval() -> Value {
        let change = CosignedChange::Restore { row_count: 1, parts: Default::default() };
        Some(Arc::new(Approval { sequence_number: 0, change }))
    }

    #[test]
    fn a_delayed_write_follows_neither_a_withdrawal_nor_a_restart() {
        let copy = ApprovalCopy::new();
        let delayed = SwapApprovalCopy { expected_tag: copy.read_value().0, approval: create_approval() };
        assert!(copy.swap_value(SwapApprovalCopy { approval: None, ..delayed.clone() }));
        for copy in [copy, ApprovalCopy::new()] {
            assert!(!copy.swap_value(delayed.clone()));
            assert_eq!(copy.read_value().1, None);
        }
    }

    /// Bit `i` of a mask is coordinator `i`. One that has restarted holds the same value as one that has the withdrawal.
    #[test]
    fn no_answers_revive_an_approval_that_a_majority_has_dropped() {
        for count in 1..=7 {
            for (dropped, answered) in
                (0u32..1 << count).flat_map(|mask| (0u32..1 << count).map(move |other| (mask, other)))
            {
                let indices = (0..count).filter(|index| answered >> index & 1 == 1);
                let values =
                    Vec::from_iter(indices.map(|index| create_approval().filter(|_| dropped >> index & 1 == 0)));
                let is_recovered = find_majority_value(values.iter(), count) == Some(&create_approval());
                assert_eq!(is_recovered, 2 * (answered & !dropped).count_ones() as usize > count);
                assert!(!is_recovered || 2 * dropped.count_ones() as usize <= count);
            }
        }
    }
}
