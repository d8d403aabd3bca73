//! Steps the scheduler, and passes its results on to the co-signing.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{AddressInUse, Admission, Notice, Scheduler, WorkerState};
use duet_ledger::{Attestation, Manifest, Publication};
use duet_protocol::http::ErrorCode;
use duet_protocol::{Signable, Signed, WorkerSecrets};
use tokio::time::sleep;

use super::term::PrimaryState;
use crate::api::Register;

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
            self.proposer.expire_submissions(if is_available { ErrorCode::Overloaded } else { ErrorCode::Unavailable });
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
                self.scheduler.wake_polls(scheduler.list_workers_with_commands(now));
                scheduler.get_batch_interval()
            };
            sleep(batch_interval / MAX_STEPS_PER_BATCH_INTERVAL).await;
            self.scheduler.wait_for_signal(IDLE_INTERVAL).await;
        }
    }

    pub(super) async fn handle_register(
        self: Arc<Self>,
        request: Register,
    ) -> Result<Result<(Admission, WorkerSecrets), AddressInUse>> {
        self.acks.handle_worker_blocks(&request.record.acked_blocks);
        self.restore_settings(&request.record.settings).await?;
        let coordinator = &self.coordinator;
        let secrets = coordinator.secret.derive_worker_secrets(&coordinator.deployment, coordinator.party);
        let address = request.registration.info.address.clone();
        let admission = self.scheduler.register_worker(request.registration).await;
        if admission.is_ok() {
            self.acks.record_registration(&self.scheduler.lock());
            tracing::info!(address, "a worker registered");
            coordinator.leadership.handle_registration(address);
        }
        Ok(admission.map(|admission| (admission, secrets)))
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
            self.cosigner.wake_loop();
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
        Notice::MissedLease(work) => tracing::warn!(address, ?work, "a worker is late, and has missed its lease"),
        Notice::WrongResult => tracing::error!(address, "a worker computed a wrong result"),
    }
}
