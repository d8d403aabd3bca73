//! Connects the scheduler to the workers' calls and to the clock.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use duet_control::{
    AddressInUse, Admission, Notice, Registration, Scheduler, Session, TIMING, WorkerCommand, WorkerId, WorkerInfo,
    WorkerState,
};
use duet_ledger::{Attestation, Manifest, Publication};
use duet_protocol::http::ErrorCode;
use duet_protocol::{Signable, Signed, WorkerSecrets};
use duet_transport::{Padding, Side};
use scopeguard::ScopeGuard;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::term::{PrimaryState, wait_for_signal};
use crate::api::{LocateBlob, Ping, PollCommands, Register, Report};

/// The longest time between two steps of the scheduler.
const IDLE_INTERVAL: Duration = Duration::from_millis(40);
/// Bounds the steps in one batch interval, and so the scheduler's share of a core.
const MAX_STEPS_PER_BATCH_INTERVAL: u32 = 8;

impl PrimaryState {
    pub(super) async fn run_scheduler(&self) {
        let mut logged_position = None;
        loop {
            let conditions = self.get_conditions();
            let is_available = conditions.unavailability.is_none();
            self.expire_submissions(if is_available { ErrorCode::Overloaded } else { ErrorCode::Unavailable });
            let batch_interval = {
                let mut scheduler = self.scheduler.lock();
                let now = self.get_time();
                let stored = self.coordinator.read_chain(|chain| {
                    for (address, notice) in scheduler.step(now, chain, &conditions) {
                        log_notice(&address, notice);
                    }
                    let position = (chain.get_open_round().0, chain.get_next_version().0.checked_sub(1));
                    if logged_position.replace(position) != Some(position) {
                        tracing::info!(open_round = position.0, published_version = position.1, "the ledger advanced");
                    }
                    let manifest = scheduler.find_stored_manifest(chain)?;
                    Some((Attestation(chain.derive_next_record(&manifest)?.compute_hash()), manifest))
                });
                self.proposer.lock().set_disks_full(scheduler.are_disks_full());
                self.update_stored_version(stored);
                self.update_endorsement(&scheduler);
                if let Some(timeline) = scheduler.take_timeline() {
                    tracing::info!(start_ms = %timeline, "the phases of a publication");
                }
                scheduler.list_workers_with_commands(now).for_each(|id| self.get_command_signal(id).notify_waiters());
                scheduler.get_batch_interval()
            };
            sleep(batch_interval / MAX_STEPS_PER_BATCH_INTERVAL).await;
            wait_for_signal(&self.scheduler_signal, IDLE_INTERVAL).await;
        }
    }

    pub(super) async fn handle_register(
        self: Arc<Self>,
        request: Register,
    ) -> Result<Result<(Admission, WorkerSecrets), AddressInUse>> {
        self.handle_worker_blocks(&request.record.acked_blocks);
        self.restore_settings(&request.record.settings).await?;
        self.has_registration.store(true, Ordering::Relaxed);
        let coordinator = &self.coordinator;
        let secrets = coordinator.secret.derive_worker_secrets(&coordinator.deployment, coordinator.party);
        let replaced_session = self.find_replaced_session(&request.registration).await;
        let mut scheduler = self.scheduler.lock();
        if let Some(session) = replaced_session {
            scheduler.handle_disconnect(self.get_time(), session);
        }
        let address = request.registration.info.address.clone();
        let admission =
            coordinator.read_chain(|chain| scheduler.handle_registration(self.get_time(), chain, request.registration));
        self.scheduler_signal.notify_one();
        if admission.is_ok() {
            self.record_registration(&scheduler);
            tracing::info!(address, "a worker registered");
        }
        Ok(admission.map(|admission| (admission, secrets)))
    }

    /// Returns the session that holds the address of `registration`, if the registering process answers there. The primary
    /// sees a connection close only during a poll, so it misses the end of a process between two of them.
    async fn find_replaced_session(&self, registration: &Registration) -> Option<Session> {
        let holder = self.scheduler.lock().find_address_holder(registration)?;
        let (address, ping) = (&registration.info.address, Ping { padding: Padding::default() });
        let (incarnation, _) =
            self.coordinator.client.call(Side::Own, address, ping, TIMING.min_hedge_delay).await.ok()?;
        (incarnation == registration.incarnation).then_some(holder)
    }

    pub(super) async fn handle_report(self: Arc<Self>, Report { session, load, events }: Report) -> Result<()> {
        self.scheduler.lock().handle_report(self.get_time(), session, load, events)?;
        self.scheduler_signal.notify_one();
        Ok(())
    }

    pub(super) async fn handle_poll_commands(
        self: Arc<Self>,
        PollCommands { session }: PollCommands,
    ) -> Result<Vec<WorkerCommand>> {
        let deadline = Instant::now() + TIMING.poll_duration;
        let signal = self.get_command_signal(session.worker);
        // This future is dropped when the worker's connection closes, as it does when its process dies.
        let on_disconnect =
            scopeguard::guard((), |()| self.scheduler.lock().handle_disconnect(self.get_time(), session));
        loop {
            let notified = signal.notified();
            let commands = self.scheduler.lock().poll_commands(self.get_time(), session)?;
            if !commands.is_empty() || timeout_at(deadline, notified).await.is_err() {
                ScopeGuard::into_inner(on_disconnect);
                return Ok(commands);
            }
        }
    }

    /// A new primary answers only once it knows all copies, or the running workers have registered.
    pub(super) async fn handle_locate_blob(self: Arc<Self>, request: LocateBlob) -> Result<Vec<WorkerInfo>> {
        let is_complete = || {
            let scheduler = self.scheduler.lock();
            self.get_time() >= scheduler.get_registration_deadline() || scheduler.stores_blobs(&[request.id])
        };
        while !is_complete() {
            sleep(TIMING.retry_delay).await;
        }
        Ok(self.scheduler.lock().locate_blob(&request.id))
    }

    fn get_command_signal(&self, worker: WorkerId) -> Arc<Notify> {
        self.command_signals.lock().entry(worker).or_default().clone()
    }

    /// Endorses the administrator's pending approval while the workers hold all copies of its blobs.
    fn update_endorsement(&self, scheduler: &Scheduler) {
        let mut cosigner = self.cosigner.lock();
        let endorsement = self.coordinator.read_chain(|chain| cosigner.find_endorsement(chain, scheduler));
        if endorsement.as_ref() != cosigner.get_endorsement() {
            cosigner.set_endorsement(endorsement.map(|endorsement| self.sign_statement(endorsement)));
        }
    }

    pub(super) fn sign_statement<T: Signable>(&self, statement: T) -> Signed<T> {
        Signed::new(&self.coordinator.secret.derive_identity_key(), self.coordinator.deployment.get_id(), statement)
    }

    /// Attests to the next version while the workers hold all its copies.
    fn update_stored_version(&self, stored: Option<(Attestation, Manifest)>) {
        let mut cosigner = self.cosigner.lock();
        if cosigner.get_stored_version().map(|current| &current.attestation.value)
            != stored.as_ref().map(|(attestation, _)| attestation)
        {
            if stored.is_some() {
                tracing::info!("stored the next version");
            }
            cosigner.set_stored_version(stored.map(|(attestation, manifest)| Publication {
                manifest,
                attestation: self.sign_statement(attestation),
            }));
            self.exchange_signal.notify_one();
        }
    }
}

fn log_notice(address: &str, notice: Notice) {
    match notice {
        Notice::TimedOut => tracing::warn!(address, "a worker timed out"),
        Notice::StateChanged(WorkerState::Active) => tracing::info!(address, "a worker is active again"),
        Notice::StateChanged(WorkerState::Draining) => tracing::info!(address, "a worker is draining"),
        Notice::StateChanged(WorkerState::Cordoned(fault)) => {
            tracing::warn!(address, reason = %fault, "a worker is cordoned");
        }
        Notice::CordonDeferred(fault) => {
            tracing::error!(address, reason = %fault, "a faulty worker stays active, because copy_count needs it");
        }
        Notice::MissedDeadline => {
            tracing::warn!(address, "a worker is late with a sealed round; other workers evaluate its share")
        }
        Notice::WrongResult => tracing::error!(address, "a worker computed a wrong result"),
    }
}
