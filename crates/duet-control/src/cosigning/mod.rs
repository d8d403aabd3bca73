//! What a primary knows of the other operator outside the ledger, and what follows from it: whether uploads can be
//! taken, and whether the next version can be published.
//!
//! The leader's primary sends its [`PeerStatus`] several times a second, and the helper's answers with its own. Time
//! counts from the start of the term.

mod approval;
mod catalog;
mod changes;
mod mismatch;
mod pauses;
mod pending;
mod resolution;
mod review;
mod status;

use std::sync::Arc;
use std::time::Duration;

pub use approval::WithdrawalError;
pub use catalog::CatalogObstacle;
use catalog::CatalogReview;
pub use changes::{ApprovalSummary, ChangeStatus};
use duet_ledger::{Approval, Attestation, Chain, EPOCH_DURATION, Endorsement, Ledger, Policy, Publication, Settings};
use duet_protocol::{Day, Digest, Party, Round, SealingKey, SealingKeys, Signed, encode, hash_bytes};
use mismatch::MismatchDetector;
use pauses::KnownPauses;
pub use pending::{Objection, check_pause, list_block_blobs};
use resolution::ResolutionState;
pub use resolution::{Resolution, ResolutionError, UnresolvedBlock, may_be_acked};
pub use review::Decision;
use review::ReviewState;
pub use status::{LedgerOrigin, PeerStatus, WorkerShortage};

use crate::key_schedule::derive_first_valid_expiry;
use crate::{Conditions, KeyWindow, Scheduler, TIMING, WorkerDirectory};

/// One primary's side of the cooperation with the other, for one term.
pub struct Cosigner {
    party: Party,
    copy_count: usize,
    round_size: u32,
    /// The other primary's latest status, and when it arrived.
    peer_status: Option<(Duration, PeerStatus)>,
    peer_directory: Option<(Digest, Arc<WorkerDirectory>)>,
    /// The next version once this operator has stored it, with this operator's own attestation.
    stored_version: Option<Publication>,
    /// The administrator's latest approval, which may have been used.
    approval: Option<Arc<Approval>>,
    /// This operator's statement of its pending approval.
    endorsement: Option<Signed<Endorsement>>,
    /// Since when the leader's pending block has awaited its signature.
    pending_since: Option<Duration>,
    is_synchronized: bool,
    mismatch_detector: MismatchDetector,
    pauses: KnownPauses,
    review: ReviewState,
    catalog_review: Option<CatalogReview>,
    resolution: ResolutionState,
}

impl Cosigner {
    /// Returns the state at the start of a term.
    pub fn new(party: Party, policy: &Policy) -> Self {
        Self {
            party,
            copy_count: policy.copy_count,
            round_size: policy.round_size,
            peer_status: None,
            peer_directory: None,
            stored_version: None,
            approval: None,
            endorsement: None,
            pending_since: None,
            is_synchronized: false,
            mismatch_detector: MismatchDetector::default(),
            pauses: KnownPauses::default(),
            review: ReviewState::default(),
            catalog_review: None,
            resolution: ResolutionState::default(),
        }
    }

    /// Records the other primary's status.
    pub fn handle_peer_status(&mut self, now: Duration, mut status: PeerStatus) {
        if let Some(directory) = status.directory.take() {
            self.peer_directory = Some((hash_directory(&directory), directory));
        }
        self.pauses.handle_report(status.pauses);
        self.peer_status = Some((now, status));
    }

    /// Records that both operators have signed a block in this term.
    pub fn handle_cosigned_block(&mut self) {
        self.is_synchronized = true;
        self.resolution = ResolutionState::default();
    }

    /// Leader: records whether a block awaits the helper's signature.
    pub fn set_block_pending(&mut self, now: Duration, is_pending: bool) {
        self.pending_since = is_pending.then(|| self.pending_since.unwrap_or(now));
    }

    /// Records the next version while this operator's workers hold all its copies.
    pub fn set_stored_version(&mut self, version: Option<Publication>) {
        self.stored_version = version;
    }

    /// Returns what [`Self::set_stored_version`] has recorded.
    pub fn get_stored_version(&self) -> Option<&Publication> {
        self.stored_version.as_ref()
    }

    /// Returns whether a block was co-signed in this term. Before that, the ledger may be an old copy.
    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized
    }

    /// Returns the other primary's status unless it is out of date.
    pub fn get_peer_status(&self, now: Duration) -> Option<&PeerStatus> {
        self.peer_status.as_ref().filter(|(time, _)| now < *time + TIMING.peer_outage_delay).map(|(_, status)| status)
    }

    /// Returns the first expiry of an HPKE key that has not passed on the other operator's clock, unless that operator is
    /// unreachable. A deletion is irreversible, so this operator's clock alone must not decide it.
    pub fn find_peer_valid_expiry(&self, now: Duration) -> Option<Day> {
        derive_first_valid_expiry(self.get_peer_status(now)?.sealing_key.value.id)
    }

    /// Returns whether either operator's administrator has paused the rounds. An outage does not end a pause.
    pub fn is_paused(&self, settings: &Settings) -> bool {
        self.describe_pause(settings).is_some()
    }

    /// Returns which operators have paused the rounds, if any has.
    pub fn describe_pause(&self, settings: &Settings) -> Option<&'static str> {
        let is_peer_paused = self.peer_status.as_ref().is_some_and(|(_, status)| status.is_paused);
        match (self.has_own_pause(settings), is_peer_paused, self.party) {
            (false, false, _) => None,
            (true, true, _) => Some("rounds are paused by both operators"),
            (true, false, Party::Leader) | (false, true, Party::Helper) => Some("rounds are paused by the leader"),
            (true, false, Party::Helper) | (false, true, Party::Leader) => Some("rounds are paused by the helper"),
        }
    }

    /// Returns the size at which the leader seals the open round. Until the helper has heard it, that is the maximum.
    pub fn get_round_size(&self, chain: &Chain) -> u32 {
        chain.clamp_round_size(match self.party {
            Party::Leader => self.round_size,
            Party::Helper => self.peer_status.as_ref().map_or(u32::MAX, |(_, status)| status.round_size),
        })
    }

    /// Returns why the other operator cannot take part in an upload now, if it cannot.
    pub fn find_outage(&self, now: Duration) -> Option<&'static str> {
        match self.get_peer_status(now) {
            None => Some("the other operator is unreachable"),
            Some(status) if status.worker_count == 0 && status.is_registration_complete => {
                Some("the other operator has no workers")
            }
            Some(status) if status.has_unresolved_block => {
                Some("the other operator must resolve a block of an earlier release; its status shows how")
            }
            Some(status) if status.is_catching_up => Some("the other operator is restoring its lost files"),
            Some(status) if status.is_cut_off => Some("the other operator's workers cannot connect to this operator"),
            Some(status) if status.is_ledger_stalled || self.is_ledger_stalled(now) => {
                Some("the helper does not co-sign blocks")
            }
            Some(_) if !self.is_synchronized => Some("the ledgers are not yet synchronized"),
            Some(_) => None,
        }
    }

    /// Leader: returns the next version once both operators have stored the same one.
    pub fn find_publication(&self, now: Duration, chain: &Chain) -> Option<Publication> {
        let attestation = self.get_peer_status(now)?.attestation.clone()?;
        let stored = self.stored_version.clone().filter(|stored| stored.attestation.value == attestation.value)?;
        let next_record = chain.derive_next_record(&stored.manifest)?;
        (next_record.compute_hash() == attestation.value.0).then_some(Publication { attestation, ..stored })
    }

    /// Leader: returns whether to report now that the operators have stored different contents for the next version.
    pub fn poll_mismatch(&mut self, now: Duration) -> bool {
        self.mismatch_detector.record_attestations(now, self.get_attestations(now))
    }

    /// Leader: returns the delay before the next exchange. It is short while a publication awaits the helper.
    pub fn get_exchange_interval(&self, now: Duration) -> Duration {
        let is_awaited = self.get_peer_status(now).is_some_and(|status| status.attestation.is_none());
        if is_awaited && self.stored_version.is_some() { TIMING.attestation_interval } else { TIMING.exchange_interval }
    }

    /// Returns the input of the scheduler's next step.
    pub fn get_conditions(
        &self,
        now: Duration,
        ledger: &Ledger,
        own_key: &Signed<SealingKey>,
        key_window: KeyWindow,
    ) -> Conditions {
        let settings = ledger.get_settings();
        let outage = self.find_outage(now).filter(|_| now >= TIMING.first_contact_delay);
        let last_status = self.peer_status.as_ref().map(|(_, status)| status);
        let get_keys = |status: &PeerStatus| match self.party {
            Party::Leader => SealingKeys { leader: own_key.clone(), helper: status.sealing_key.clone() },
            Party::Helper => SealingKeys { leader: status.sealing_key.clone(), helper: own_key.clone() },
        };
        Conditions {
            is_synchronized: self.is_synchronized,
            ledger_record: Arc::default(),
            unavailability: self.describe_pause(settings).or(outage),
            // Until a block is co-signed, the last one of a restored ledger can hold a seal that the leader has replaced.
            first_voidable_round: (self.party == Party::Helper)
                .then(|| last_status.filter(|_| self.is_synchronized).map_or(Round(0), |status| status.open_round)),
            first_voidable_version: None,
            first_unaudited_version: settings.audited_head.next_version,
            has_voidable_agreement: ledger.get_voidable_agreement().is_some(),
            sealing_keys: last_status.map(get_keys),
            key_window,
            peer_directory: self.peer_directory.as_ref().map(|(_, directory)| directory.clone()),
            peer_shortage: last_status.and_then(|status| status.worker_shortage),
            peer_loaded_version: last_status.and_then(|status| status.loaded_version),
            peer_builds: last_status.map(|status| status.next_builds.clone()).unwrap_or_default(),
            proposed_blobs: pending::list_proposed_blobs(ledger, self.get_approval(ledger.get_chain()))
                .chain(self.review.blobs.iter().copied())
                .chain(self.list_catalog_blobs(now, ledger.get_chain()))
                .collect(),
            draining_addresses: settings.draining_addresses.clone(),
        }
    }

    /// Returns this primary's status for the other.
    pub fn create_status(
        &self,
        now: Duration,
        scheduler: &Scheduler,
        ledger: &Ledger,
        sealing_key: Signed<SealingKey>,
    ) -> PeerStatus {
        let directory = scheduler.get_directory();
        let is_known =
            self.get_peer_status(now).is_some_and(|status| status.known_directory_hash == hash_directory(directory));
        let is_disputed =
            scheduler.is_version_disputed() || self.get_attestations(now).is_some_and(|[own, peer]| own != peer);
        let approval = self.summarize_approval(ledger.get_chain(), scheduler);
        let approval_hash = approval.as_ref().map(|approval| approval.hash);
        let workers = scheduler.list_workers();
        let is_registration_complete = scheduler.is_registration_complete(now, ledger.get_chain());
        PeerStatus {
            is_synchronized: self.is_synchronized,
            ledger_origin: LedgerOrigin::Original,
            acked_blocks: Default::default(),
            open_round: ledger.get_chain().get_open_round(),
            is_paused: self.has_own_pause(ledger.get_settings()),
            pauses: self.create_pause_report(ledger.get_settings()),
            is_catching_up: scheduler.is_catching_up(),
            is_cut_off: scheduler.is_cut_off(),
            is_term_new: now < EPOCH_DURATION,
            is_ledger_stalled: self.is_ledger_stalled(now),
            has_unresolved_block: self.resolution.unresolved_block.is_some(),
            phone_fault: crate::PhoneFault::find(workers.iter().map(|worker| &worker.load)),
            round_size: self.round_size,
            worker_count: scheduler.count_workers() as u32,
            is_registration_complete,
            worker_shortage: WorkerShortage::find(&workers, self.copy_count).filter(|_| is_registration_complete),
            loaded_version: scheduler.get_loaded_version(),
            sealing_key,
            attestation: self.stored_version.as_ref().map(|stored| stored.attestation.clone()),
            change_count: ledger.get_chain().get_change_count(),
            approval,
            endorsement: self.endorsement.clone().filter(|signed| Some(signed.value.approval_hash) == approval_hash),
            next_builds: Arc::new(if is_disputed { scheduler.list_next_builds() } else { Vec::new() }),
            // A new primary's directory is empty until its workers have registered.
            directory: (!is_known && !directory.members.is_empty()).then(|| directory.clone()),
            known_directory_hash: self.peer_directory.as_ref().map(|(hash, _)| *hash).unwrap_or_default(),
        }
    }

    fn is_ledger_stalled(&self, now: Duration) -> bool {
        self.pending_since.is_some_and(|time| now >= time + TIMING.peer_outage_delay)
    }

    /// Returns this operator's attestation and the other's, if both have one and neither ledger may be behind.
    fn get_attestations(&self, now: Duration) -> Option<[Attestation; 2]> {
        let peer = self.get_peer_status(now).filter(|status| status.is_synchronized && self.is_synchronized)?;
        Some(
            [&self.stored_version.as_ref()?.attestation, peer.attestation.as_ref()?].map(|signed| signed.value.clone()),
        )
    }
}

fn hash_directory(directory: &WorkerDirectory) -> Digest {
    hash_bytes(&encode(directory))
}
