//! The state that a coordinator has only while it is the primary. None of it is replicated.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Result;
use duet_control::{Scheduler, WorkerId};
use duet_ledger::{Command, ProposalGuard, Proposer, Publication, SubmissionResult};
use duet_protocol::Party;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::Coordinator;
use super::peer::PeerState;
use super::throughput::Throughput;
use crate::Failure;

/// Receives the result of one submission. It is dropped if the result is unknown.
pub(super) type Responder = oneshot::Sender<Result<SubmissionResult, Failure>>;

/// Locks are taken in the order of the fields, and the ledger is read last.
pub(super) struct PrimaryState {
    pub(super) coordinator: Arc<Coordinator>,
    start_time: Instant,
    pub(super) scheduler: Mutex<Scheduler>,
    pub(super) proposer: Mutex<Proposer<Responder>>,
    pub(super) proposal_guard: Mutex<ProposalGuard>,
    pub(super) peer: Mutex<PeerState>,
    pub(super) throughput: Mutex<Throughput>,
    /// The next version once this operator has stored it, with this operator's own attestation.
    pub(super) stored_version: Mutex<Option<Publication>>,
    /// Wakes each worker's `PollCommands` call.
    pub(super) command_signals: Mutex<HashMap<WorkerId, Arc<Notify>>>,
    /// Since when the leader's pending block has awaited its signature.
    pub(super) cosign_start_time: Mutex<Option<Instant>>,
    /// Whether a block was co-signed in this term. Before that, the ledger may be an old copy.
    pub(super) is_synchronized: AtomicBool,
    pub(super) scheduler_signal: Notify,
    pub(super) proposer_signal: Notify,
    pub(super) exchange_signal: Notify,
}

impl PrimaryState {
    pub(super) fn new(coordinator: Arc<Coordinator>) -> Self {
        Self {
            start_time: Instant::now(),
            scheduler: Mutex::new(Scheduler::new(coordinator.policy.clone(), Duration::ZERO)),
            proposer: Mutex::new(Proposer::new(coordinator.policy.clone(), Duration::ZERO)),
            proposal_guard: Mutex::default(),
            peer: Mutex::default(),
            throughput: Mutex::default(),
            stored_version: Mutex::default(),
            command_signals: Mutex::default(),
            cosign_start_time: Mutex::default(),
            is_synchronized: AtomicBool::new(false),
            scheduler_signal: Notify::new(),
            proposer_signal: Notify::new(),
            exchange_signal: Notify::new(),
            coordinator,
        }
    }

    /// Runs the primary's loops until the future is dropped.
    pub(super) async fn run(&self) {
        match self.coordinator.party {
            Party::Leader => _ = tokio::join!(self.run_scheduler(), self.run_cosigning(), self.run_status_exchange()),
            Party::Helper => self.run_scheduler().await,
        }
    }

    /// Returns the time for the scheduler and the proposer.
    pub(super) fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    /// Validates, commits and applies `command`. A replica stops at a logged command that is invalid.
    pub(super) async fn commit_command(&self, command: Command) -> Result<()> {
        let coordinator = self.coordinator.clone();
        let validate = move || coordinator.read_ledger(|ledger| ledger.validate(&command)).map(|()| command);
        let command = tokio::task::spawn_blocking(validate).await??;
        self.coordinator.replica.propose(command.into()).await??;
        self.scheduler_signal.notify_one();
        Ok(())
    }
}

/// Waits until `signal` is notified, or for `timeout`.
pub(super) async fn wait_for_signal(signal: &Notify, timeout: Duration) {
    let _ = tokio::time::timeout(timeout, signal.notified()).await;
}
