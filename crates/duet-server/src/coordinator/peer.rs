//! Carries the statuses that the two primaries exchange outside the ledger.

use std::sync::Arc;

use anyhow::Result;
use duet_control::{Conditions, LedgerRecord, PeerStatus, TIMING};
use tokio::time::timeout;

use super::term::PrimaryState;
use crate::api::ExchangeStatus;

impl PrimaryState {
    /// Leader: calls the helper several times a second.
    pub(super) async fn run_status_exchange(&self) {
        let peer = &self.coordinator.peer;
        loop {
            // A call that times out restarts the search, so a slow search must not use up the call's time.
            let _ = timeout(TIMING.exchange_timeout, peer.find_primary()).await;
            let request = ExchangeStatus { status: self.create_peer_status() };
            let interval = match peer.call(request, TIMING.exchange_timeout).await {
                Ok(status) => {
                    if !status.is_synchronized {
                        self.proposer.lock().request_block();
                    }
                    self.record_peer_status(status);
                    let mut cosigner = self.cosigner.lock();
                    if cosigner.poll_mismatch(self.get_time()) {
                        tracing::error!("the operators computed different versions; neither is published");
                    }
                    cosigner.get_exchange_interval(self.get_time())
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot reach the helper's primary");
                    TIMING.exchange_interval
                }
            };
            self.cosigner.wait_for_signal(interval).await;
        }
    }

    pub(super) async fn handle_exchange_status(self: Arc<Self>, request: ExchangeStatus) -> Result<PeerStatus> {
        self.record_peer_status(request.status);
        Ok(self.create_peer_status())
    }

    pub(super) fn get_conditions(&self) -> Conditions {
        // This is read before `ledger_record`, so that the workers get the record of a version together with it.
        let first_voidable_version = self.find_first_voidable_version();
        let (is_synchronized, ledger_record) = (self.is_synchronized(), self.create_ledger_record().into());
        let missing_acks = self.acks.find_missing_acks().map(|_| "the ledger lacks acked uploads");
        let first_unaudited_version = self.get_audited_head().next_version;
        let later_blobs = self.later_model.list_blobs();
        let ((key, window), cosigner) = (self.update_sealing_keys(), self.cosigner.lock());
        let conditions =
            self.coordinator.read_ledger(|ledger| cosigner.get_conditions(self.get_time(), ledger, &key, window));
        let unavailability = missing_acks.or(conditions.unavailability);
        Conditions {
            is_synchronized,
            ledger_record,
            unavailability,
            first_voidable_version,
            first_unaudited_version,
            proposed_blobs: [conditions.proposed_blobs, later_blobs].concat(),
            ..conditions
        }
    }

    fn create_ledger_record(&self) -> LedgerRecord {
        let settings = self.coordinator.read_ledger(|ledger| ledger.get_settings().clone());
        LedgerRecord { acked_blocks: self.acks.sample_acked_blocks(), settings }
    }

    fn create_peer_status(&self) -> PeerStatus {
        let (acked_blocks, ledger_origin) = (self.acks.sample_acked_blocks(), self.coordinator.get_ledger_origin());
        let (key, scheduler, cosigner) = (self.update_sealing_keys().0, self.scheduler.lock(), self.cosigner.lock());
        let status =
            self.coordinator.read_ledger(|ledger| cosigner.create_status(self.get_time(), &scheduler, ledger, key));
        PeerStatus { acked_blocks, ledger_origin, ..status }
    }

    fn record_peer_status(&self, status: PeerStatus) {
        self.acks.handle_peer_blocks(&status.acked_blocks);
        self.cosigner.lock().handle_peer_status(self.get_time(), status);
        self.scheduler.wake_loop();
        self.proposer.wake_loop();
    }
}
