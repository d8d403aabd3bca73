//! The state that a coordinator has only while it is the primary. None of it is replicated.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Result;
use duet_control::{Cosigner, KeySchedule, Scheduler, WorkerId};
use duet_ledger::{Change, Command, Ledger, ProposalGuard, Proposer, SubmissionResult, TermId};
use duet_protocol::{Party, SealingKey, Signed};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedMutexGuard, oneshot};
use tokio::time::Instant;

use super::Coordinator;
use super::acks::AckRecords;
use super::throughput::Throughput;
use crate::Failure;

/// Receives the result of one submission. It is dropped if the result is unknown.
pub(super) type Responder = oneshot::Sender<Result<SubmissionResult, Failure>>;

/// Locks are taken in the order of the fields, and the ledger is read last.
pub(super) struct PrimaryState {
    pub(super) coordinator: Arc<Coordinator>,
    start_time: Instant,
    pub(super) raft_term: Option<u64>,
    pub(super) term_id: TermId,
    /// Held while a worker's settings are merged, so that equal copies cost one commit.
    pub(super) settings_lock: tokio::sync::Mutex<()>,
    /// Held from the validation of a command until it is applied.
    command_lock: Arc<tokio::sync::Mutex<()>>,
    pub(super) scheduler: Mutex<Scheduler>,
    pub(super) proposer: Mutex<Proposer<Responder>>,
    pub(super) proposal_guard: Mutex<ProposalGuard>,
    pub(super) cosigner: Mutex<Cosigner>,
    pub(super) ack_records: Mutex<AckRecords>,
    pub(super) throughput: Mutex<Throughput>,
    pub(super) key_schedule: Mutex<KeySchedule>,
    /// This operator's key, which costs a signature to derive.
    pub(super) sealing_key: Mutex<Option<Signed<SealingKey>>>,
    /// Wakes each worker's `PollCommands` call.
    pub(super) command_signals: Mutex<HashMap<WorkerId, Arc<Notify>>>,
    pub(super) scheduler_signal: Notify,
    pub(super) proposer_signal: Notify,
    pub(super) exchange_signal: Notify,
    pub(super) record_signal: Notify,
    /// Whether the record of any worker has been taken.
    pub(super) has_registration: AtomicBool,
    /// Whether the coordinators' copies of the approval have been read.
    pub(super) is_approval_known: AtomicBool,
    /// Whether an administrator has confirmed two ledgers that are restored or empty.
    pub(super) is_ledger_confirmed: AtomicBool,
}

impl PrimaryState {
    pub(super) fn new(coordinator: Arc<Coordinator>, raft_term: Option<u64>) -> Self {
        let multiset_key =
            coordinator.secret.derive_worker_secrets(&coordinator.deployment, coordinator.party).derive_multiset_key();
        let round_age = coordinator.read_ledger(Ledger::get_round_age);
        Self {
            start_time: Instant::now(),
            command_lock: Arc::default(),
            scheduler: Mutex::new(Scheduler::new(
                coordinator.party,
                coordinator.policy.clone(),
                multiset_key,
                Duration::ZERO,
            )),
            proposer: Mutex::new(Proposer::new(coordinator.policy.clone(), Duration::ZERO).with_round_age(round_age)),
            proposal_guard: Mutex::default(),
            cosigner: Mutex::new(Cosigner::new(coordinator.party, &coordinator.policy)),
            settings_lock: tokio::sync::Mutex::default(),
            raft_term,
            term_id: TermId(rand::random()),
            ack_records: Mutex::new(coordinator.read_ledger(AckRecords::new)),
            throughput: Mutex::default(),
            key_schedule: Mutex::default(),
            sealing_key: Mutex::default(),
            command_signals: Mutex::default(),
            scheduler_signal: Notify::new(),
            proposer_signal: Notify::new(),
            exchange_signal: Notify::new(),
            record_signal: Notify::new(),
            has_registration: AtomicBool::new(false),
            is_approval_known: AtomicBool::new(false),
            is_ledger_confirmed: AtomicBool::new(false),
            coordinator,
        }
    }

    /// Runs the primary's loops until the future is dropped.
    pub(super) async fn run(&self) {
        match self.coordinator.party {
            Party::Leader => {
                _ = tokio::join!(
                    self.run_scheduler(),
                    self.run_guarded_cosigning(),
                    self.run_status_exchange(),
                    self.run_round_age_recording()
                )
            }
            Party::Helper => _ = tokio::join!(self.run_scheduler(), self.run_block_confirmation()),
        }
    }

    /// Returns the time for the state machines.
    pub(super) fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    /// Waits for the command in progress, and excludes all others until the guard is dropped.
    pub(super) async fn lock_commands(&self) -> OwnedMutexGuard<()> {
        self.command_lock.clone().lock_owned().await
    }

    /// Validates, commits and applies `command`, one at a time. A replica stops at a logged command that is invalid.
    pub(super) async fn commit_command(&self, command: Command) -> Result<()> {
        let guard = self.lock_commands().await;
        if let Command::ChangeSetting(Change::DeleteSealingKeys(first_expiry), _) = command {
            self.start_key_deletion(first_expiry)?;
        }
        let coordinator = self.coordinator.clone();
        let validate = move || coordinator.read_ledger(|ledger| ledger.validate(&command)).map(|()| command);
        let command = duet_consensus::spawn_blocking(validate).await??;
        self.check_command(&command)?;
        let get_position = || self.coordinator.read_chain(|chain| (chain.get_open_round(), chain.get_next_version()));
        let position = get_position();
        // A command whose caller has gone is still committed, so the lock must outlast this future.
        let replica = self.coordinator.replica.clone();
        let commit = tokio::spawn(async move {
            let _guard = guard;
            replica.propose(command.into()).await
        });
        commit.await???;
        // The helper acts on a seal or a publication only once the leader's status shows it.
        if get_position() != position {
            self.exchange_signal.notify_one();
        }
        self.scheduler_signal.notify_one();
        Ok(())
    }
}

/// Waits until `signal` is notified, or for `timeout`.
pub(super) async fn wait_for_signal(signal: &Notify, timeout: Duration) {
    let _ = tokio::time::timeout(timeout, signal.notified()).await;
}
