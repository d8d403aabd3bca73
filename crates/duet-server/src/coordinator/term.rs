//! The state that a coordinator has only while it is the primary. None of it is replicated.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Result;
use duet_control::{Cosigner, KeyWindow, RoundPredictor};
use duet_ledger::{Change, Command, ProposalGuard, TermId};
use duet_protocol::{Party, SealingKey, Signed};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Coordinator;
use super::abandonment::LaterModel;
use super::acks::AckTracker;
use super::command_log::CommandLog;
use super::record_pages::PageSearch;
use super::sealing_keys::SealingKeyManager;
use super::sessions::SharedScheduler;
use super::signaled::Signaled;
use super::submissions::SharedProposer;
use super::throughput::Throughput;

/// The components of one term. Each owns its locks and calls no other, and the methods of this type combine them.
///
/// Locks are taken in the order of the fields, and the ledger is read last.
pub(super) struct PrimaryState {
    pub(super) coordinator: Arc<Coordinator>,
    start_time: Instant,
    pub(super) raft_term: Option<u64>,
    pub(super) term_id: TermId,
    pub(super) page_search: tokio::sync::Mutex<PageSearch>,
    pub(super) command_log: CommandLog,
    pub(super) scheduler: SharedScheduler,
    pub(super) proposer: SharedProposer,
    pub(super) proposal_guard: Mutex<ProposalGuard>,
    /// Its loop exchanges the statuses.
    pub(super) cosigner: Signaled<Cosigner>,
    pub(super) acks: AckTracker,
    pub(super) later_model: LaterModel,
    pub(super) throughput: Mutex<Throughput>,
    pub(super) sealing_keys: SealingKeyManager,
    pub(super) round_predictor: Mutex<RoundPredictor>,
    /// Whether the coordinators' copies of the approval have been read.
    pub(super) is_approval_known: AtomicBool,
    /// Whether an administrator has confirmed two ledgers that are restored or empty.
    pub(super) is_ledger_confirmed: AtomicBool,
}

impl PrimaryState {
    pub(super) fn new(coordinator: Arc<Coordinator>, raft_term: Option<u64>) -> Self {
        let start_time = Instant::now();
        Self {
            start_time,
            raft_term,
            term_id: TermId(rand::random()),
            page_search: Default::default(),
            command_log: CommandLog::new(coordinator.clone()),
            scheduler: SharedScheduler::new(coordinator.clone(), start_time),
            proposer: SharedProposer::new(coordinator.clone(), start_time),
            proposal_guard: Mutex::default(),
            cosigner: Signaled::new(Cosigner::new(coordinator.party, &coordinator.policy)),
            acks: AckTracker::new(coordinator.clone(), start_time),
            later_model: LaterModel::default(),
            throughput: Mutex::default(),
            sealing_keys: SealingKeyManager::new(coordinator.clone()),
            round_predictor: Mutex::default(),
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
                    self.run_round_age_recording(),
                    Box::pin(self.run_later_model_repair())
                )
            }
            Party::Helper => {
                _ = tokio::join!(
                    self.run_scheduler(),
                    self.run_block_confirmation(),
                    Box::pin(self.run_later_model_repair())
                )
            }
        }
    }

    /// Returns the time for the state machines.
    pub(super) fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    /// See [`SealingKeyManager::update_keys`].
    pub(super) fn update_sealing_keys(&self) -> (Signed<SealingKey>, KeyWindow) {
        let is_synchronized = self.cosigner.lock().is_synchronized();
        self.sealing_keys.update_keys(is_synchronized)
    }

    /// Validates, commits and applies `command`, and wakes the loops that act on it.
    pub(super) async fn commit_command(&self, command: Command) -> Result<()> {
        let guard = self.command_log.lock_commands().await;
        if let Command::ChangeSetting(Change::DeleteSealingKeys(first_expiry), _) = command {
            let peer_expiry = self.cosigner.lock().find_peer_valid_expiry(self.get_time());
            self.sealing_keys.start_deletion(first_expiry, peer_expiry)?;
        }
        // The helper acts on a seal or a publication only once the leader's status shows it.
        if self.command_log.commit_command(guard, command, |command| self.check_command(command)).await? {
            self.cosigner.wake_loop();
        }
        self.scheduler.wake_loop();
        Ok(())
    }
}
