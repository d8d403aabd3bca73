//! What the two primaries tell each other outside the ledger, and whether uploads can be taken as a result.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use duet_control::{Conditions, WorkerDirectory};
use duet_protocol::{Digest, Party, SealingKey, SealingKeys, Signed, encode, hash_bytes};
use tokio::time::{Instant, timeout};

use super::mismatch::MismatchDetector;
use super::refusal::find_worker_shortage;
use super::term::{PrimaryState, wait_for_signal};
use crate::api::{ExchangeStatus, PeerStatus, PeerSummary};

const EXCHANGE_INTERVAL: Duration = Duration::from_millis(200);
/// The interval while the leader has stored the next version and waits for the helper's attestation.
const PUBLICATION_INTERVAL: Duration = Duration::from_millis(10);
const EXCHANGE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Uploads are refused after this long without an exchange or a signature. It outlasts most elections.
const OUTAGE_DELAY: Duration = Duration::from_secs(3);
/// A new primary tells its workers of no outage for this long, so that uploads in flight survive an election.
const FIRST_CONTACT_DELAY: Duration = Duration::from_secs(1);

/// What this primary last heard from the other.
#[derive(Default)]
pub(super) struct PeerState {
    status: Option<(Instant, PeerStatus)>,
    directory: Option<(Digest, Arc<WorkerDirectory>)>,
    /// This operator's key, which costs a signature to derive.
    own_sealing_key: Option<Signed<SealingKey>>,
}

impl PeerState {
    /// Returns the other primary's status unless it is out of date.
    pub(super) fn get_status(&self) -> Option<&PeerStatus> {
        self.status.as_ref().filter(|(time, _)| time.elapsed() < OUTAGE_DELAY).map(|(_, status)| status)
    }

    pub(super) fn get_summary(&self) -> Option<PeerSummary> {
        let &PeerStatus { is_paused, worker_count, worker_shortage, loaded_version, .. } = self.get_status()?;
        Some(PeerSummary { is_paused, worker_count, worker_shortage, loaded_version })
    }
}

impl PrimaryState {
    /// Leader: calls the helper several times a second.
    pub(super) async fn run_status_exchange(&self) {
        let mut mismatch_detector = MismatchDetector::default();
        loop {
            // A call that times out restarts the search, so a slow search must not use up the call's time.
            let _ = timeout(EXCHANGE_TIMEOUT, self.coordinator.peer.find_primary()).await;
            let status = self.create_peer_status();
            let own_attestation = status.attestation.clone().map(|attestation| attestation.value);
            let is_synchronized = status.is_synchronized;
            let mut interval = EXCHANGE_INTERVAL;
            match self.coordinator.peer.call_as_heartbeat(ExchangeStatus { status }, EXCHANGE_TIMEOUT).await {
                Ok(status) => {
                    if !status.is_synchronized {
                        self.proposer.lock().request_block();
                    }
                    if own_attestation.is_some() && status.attestation.is_none() {
                        interval = PUBLICATION_INTERVAL;
                    }
                    let attestations = own_attestation
                        .zip(status.attestation.clone())
                        .filter(|_| is_synchronized && status.is_synchronized);
                    if mismatch_detector.record_attestations(attestations.map(|(own, peer)| [own, peer.value])) {
                        tracing::error!("the operators computed different versions; neither is published");
                    }
                    self.record_peer_status(status);
                }
                Err(error) => tracing::warn!(%error, "cannot reach the helper's primary"),
            }
            wait_for_signal(&self.exchange_signal, interval).await;
        }
    }

    pub(super) async fn handle_exchange_status(self: Arc<Self>, request: ExchangeStatus) -> Result<PeerStatus> {
        self.record_peer_status(request.status);
        Ok(self.create_peer_status())
    }

    /// Returns whether either operator's administrator has paused the rounds.
    pub(super) fn is_paused(&self) -> bool {
        let is_peer_paused = self.peer.lock().status.as_ref().is_some_and(|(_, status)| status.is_paused);
        is_peer_paused || self.coordinator.read_ledger(|ledger| ledger.get_settings().is_paused)
    }

    /// Returns why the other operator cannot take part in an upload now, if it cannot.
    pub(super) fn find_peer_outage(&self) -> Option<&'static str> {
        let peer = self.peer.lock();
        let is_ledger_stalled = self.cosign_start_time.lock().is_some_and(|time| time.elapsed() >= OUTAGE_DELAY);
        match peer.get_status() {
            None => Some("the other operator is unreachable"),
            Some(status) if status.worker_count == 0 => Some("the other operator has no workers"),
            Some(status) if status.is_catching_up => Some("the other operator is restoring its lost files"),
            Some(_) if is_ledger_stalled => Some("the helper does not co-sign blocks"),
            Some(_) if !self.is_synchronized.load(Ordering::Relaxed) => Some("the ledgers are not yet synchronized"),
            Some(_) => None,
        }
    }

    pub(super) fn get_conditions(&self) -> Conditions {
        let own_key = self.get_sealing_key();
        let unavailability = if self.is_paused() {
            Some("rounds are paused")
        } else {
            self.find_peer_outage().filter(|_| self.get_time() >= FIRST_CONTACT_DELAY)
        };
        let peer = self.peer.lock();
        let last_status = peer.status.as_ref().map(|(_, status)| status);
        let get_keys = |status: &PeerStatus| match self.coordinator.party {
            Party::Leader => SealingKeys { leader: own_key, helper: status.sealing_key.clone() },
            Party::Helper => SealingKeys { leader: status.sealing_key.clone(), helper: own_key },
        };
        Conditions {
            unavailability,
            sealing_keys: last_status.map(get_keys),
            peer_directory: peer.directory.as_ref().map(|(_, directory)| directory.clone()),
            peer_loaded_version: last_status.and_then(|status| status.loaded_version),
            draining_addresses: self.coordinator.read_ledger(|ledger| ledger.get_settings().draining_addresses.clone()),
        }
    }

    fn create_peer_status(&self) -> PeerStatus {
        let sealing_key = self.get_sealing_key();
        let scheduler = self.scheduler.lock();
        let peer = self.peer.lock();
        let directory = scheduler.get_directory();
        let is_known = peer.get_status().is_some_and(|status| status.known_directory_hash == hash_directory(directory));
        PeerStatus {
            is_synchronized: self.is_synchronized.load(Ordering::Relaxed),
            is_paused: self.coordinator.read_ledger(|ledger| ledger.get_settings().is_paused),
            is_catching_up: scheduler.is_catching_up(),
            worker_count: scheduler.count_workers() as u32,
            worker_shortage: find_worker_shortage(&scheduler.list_workers(), self.coordinator.policy.copy_count),
            loaded_version: scheduler.get_loaded_version(),
            sealing_key,
            attestation: self.stored_version.lock().as_ref().map(|stored| stored.attestation.clone()),
            // A new primary's directory is empty until its workers have registered.
            directory: (!is_known && !directory.members.is_empty()).then(|| directory.clone()),
            known_directory_hash: peer.directory.as_ref().map(|(hash, _)| *hash).unwrap_or_default(),
        }
    }

    fn record_peer_status(&self, mut status: PeerStatus) {
        let mut peer = self.peer.lock();
        if let Some(directory) = status.directory.take() {
            peer.directory = Some((hash_directory(&directory), directory));
        }
        peer.status = Some((Instant::now(), status));
        self.scheduler_signal.notify_one();
        self.proposer_signal.notify_one();
    }

    fn get_sealing_key(&self) -> Signed<SealingKey> {
        let coordinator = &self.coordinator;
        let id = coordinator.read_ledger(|ledger| ledger.get_settings().sealing_key_id);
        let mut peer = self.peer.lock();
        peer.own_sealing_key.take_if(|key| key.value.id != id);
        peer.own_sealing_key
            .get_or_insert_with(|| coordinator.secret.sign_sealing_key(&coordinator.deployment, id))
            .clone()
    }
}

fn hash_directory(directory: &WorkerDirectory) -> Digest {
    hash_bytes(&encode(directory))
}
