//! The worker's session with its primary: reports go out, and commands come in.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use duet_control::{Registration, RoundStatus, Session, WorkerCommand, WorkerLoad};
use duet_protocol::Party;
use duet_transport::{RpcError, Side};
use tokio::time::{Instant, sleep};

use super::Worker;
use crate::api::{PollCommands, Register, Report};

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the primary holds the call.
const POLL_TIMEOUT: Duration = Duration::from_secs(10);
const REGISTER_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Uploads are refused after this long without an answered report. It outlasts most elections.
const OUTAGE_DELAY: Duration = Duration::from_millis(3500);

impl Worker {
    /// Registers, and registers again after any failed call.
    pub(super) async fn run_sessions(self: Arc<Self>) -> Result<()> {
        let mut contact_time = Instant::now();
        let mut logged_error = String::new();
        loop {
            let session = Session { worker: self.id, nonce: rand::random() };
            let refuse_after_delay = async {
                tokio::time::sleep_until(contact_time + OUTAGE_DELAY + 4 * self.view.get_batch_interval()).await;
                self.view.set_disconnected();
                self.monitor.set_ready(false);
                std::future::pending().await
            };
            let registration = tokio::select! {
                result = self.register_session(session) => result,
                never = refuse_after_delay => never,
            };
            let error = match registration {
                Ok(()) => {
                    contact_time = Instant::now();
                    logged_error.clear();
                    let Err(error) = tokio::select! {
                        result = self.send_reports(session, &mut contact_time) => result,
                        result = self.receive_commands(session) => result,
                    };
                    error
                }
                Err(error) => error,
            };
            if error.to_string() != logged_error {
                tracing::warn!(%error, "has no session with the primary");
                logged_error = error.to_string();
            }
            self.uplink.handle_session_end();
            // Hundreds of workers lose their sessions at the same moment, so they spread their registrations.
            sleep(RETRY_DELAY + self.view.get_batch_interval().mul_f64(rand::random())).await;
        }
    }

    async fn register_session(&self, session: Session) -> Result<(), RpcError> {
        // The registration covers all earlier events, and it is harmless if it also covers later ones about blobs.
        self.events.take();
        let registration = Registration {
            session,
            info: self.info.clone(),
            load: self.measure_load(),
            blobs: self.store.list_blobs(),
            accumulators: self.accumulators.take_reports(&self.events),
        };
        let result = self.uplink.call(Register { registration }, REGISTER_TIMEOUT).await;
        // Exclusion is the only reason for which a primary refuses a registration.
        if let Err(RpcError::Failed(_)) = result {
            self.view.is_excluded.store(true, Ordering::Relaxed);
            // This worker would otherwise return with reports of the healthy ones already due.
            self.reachability.postpone_reports();
        }
        let (admission, secrets) = result?;
        self.view.is_excluded.store(false, Ordering::Relaxed);
        self.keys.set_secrets(secrets);
        for round in admission.discarded_rounds {
            tracing::info!(%round, "discarding an accumulator whose batches were reassigned");
            self.accumulators.discard_rounds(|other| other == round);
            self.events.discard_round(round);
        }
        Ok(())
    }

    async fn send_reports(&self, session: Session, contact_time: &mut Instant) -> Result<Infallible, RpcError> {
        loop {
            self.events.wait_until_due(self.view.get_batch_interval()).await;
            let report = Report { session, load: self.measure_load(), events: self.events.take() };
            self.uplink.call_as_heartbeat(report, REPORT_TIMEOUT + 4 * self.view.get_batch_interval()).await?;
            *contact_time = Instant::now();
            self.update_readiness();
        }
    }

    async fn receive_commands(self: &Arc<Self>, session: Session) -> Result<Infallible, RpcError> {
        loop {
            let mut garbage = Vec::new();
            for command in self.uplink.call(PollCommands { session }, POLL_TIMEOUT).await? {
                match command {
                    WorkerCommand::SetStatus(status) => self.set_status(status),
                    WorkerCommand::SetDirectory(directory) => {
                        self.uplink.set_directory(&directory);
                        self.view.directory.send_replace(directory);
                    }
                    WorkerCommand::SetPeerDirectory(directory) => _ = self.view.peer_directory.send_replace(directory),
                    WorkerCommand::SetPlan(plan) => _ = self.view.plan.send_replace(Some(plan)),
                    WorkerCommand::LoadModel(command) => self.models.announce_version(command),
                    WorkerCommand::Evaluate(assignment) => self.start_evaluation(assignment),
                    WorkerCommand::VerifyAccumulator(round, multiset_hash) => {
                        if !self.accumulators.verify_or_discard(round, multiset_hash) {
                            return Err(RpcError::Failed(format!(
                                "the accumulator of round {round} has another multiset hash"
                            )));
                        }
                    }
                    WorkerCommand::Run(task) => _ = tokio::spawn(self.clone().run_task(task)),
                    WorkerCommand::Delete(blob) => garbage.push(blob),
                }
            }
            if !garbage.is_empty() {
                self.store.start_deletion(garbage);
            }
            self.update_readiness();
        }
    }

    fn set_status(&self, status: Arc<RoundStatus>) {
        let is_published = |round: duet_protocol::Round| round.get_output_version() < status.next_version;
        self.accumulators.discard_rounds(is_published);
        self.totals.discard_rounds(is_published);
        let previous = self.view.status.send_replace(Some(status.clone()));
        if previous.is_none_or(|previous| previous.open_round != status.open_round) {
            self.accumulators.wake_evaluator();
            self.events.flush();
        }
    }

    fn measure_load(&self) -> WorkerLoad {
        let load = WorkerLoad {
            has_space: self.store.has_space(),
            uploads_per_second: self.accumulators.get_rate(),
            loaded_version: self.models.get_loaded_version(),
        };
        self.metrics.has_space.set(load.has_space.into());
        self.metrics.loaded_version.set(load.loaded_version.map_or(-1, |version| version.0 as i64));
        self.metrics.stored_bytes.set(self.store.get_stored_bytes() as i64);
        load
    }

    /// A worker stays ready while uploads are refused, because it can still answer fetches and say why.
    fn update_readiness(&self) {
        let Ok(status) = self.view.get_status() else { return };
        let count_members = |side| self.view.get_directory(side).members.len();
        let has_peers = count_members(Side::Own) >= status.copy_count as usize
            && (self.party == Party::Helper || count_members(Side::Peer) > 0);
        if has_peers && status.sealing_keys.is_some() && self.models.get_loaded_version().is_some() {
            self.monitor.set_ready(true);
        }
    }
}
