//! Lets the leader propose blocks only while its ledger has every acked one, and otherwise adopts the helper's.

use std::time::Duration;

use anyhow::{Result, ensure};
use duet_control::TIMING;
use tokio::time::sleep;

use super::acks::MissingAcks;
use super::cosigning::CHECKPOINT_TIMEOUT;
use super::term::PrimaryState;
use crate::api::{GetCheckpoint, GetHeight};

const CATCH_UP_RETRY_DELAY: Duration = Duration::from_secs(1);

impl PrimaryState {
    /// Leader: has blocks co-signed for as long as the ledger holds every acked one.
    pub(super) async fn run_guarded_cosigning(&self) {
        while !(self.scheduler.are_settings_known() && self.can_detect_old_ledger()) {
            self.proposer.wait_for_signal(TIMING.retry_delay).await;
        }
        loop {
            while let Some(missing) = self.acks.find_missing_acks() {
                let result = match self.advance_block_abandonment().await {
                    Some(result) => result,
                    None => self.adopt_acked_blocks(missing).await,
                };
                if let Err(error) = result {
                    tracing::error!(error = format!("{error:#}"), "{missing}");
                    sleep(CATCH_UP_RETRY_DELAY).await;
                }
            }
            // A worker that starts late can still show that the ledger is old.
            let wait_for_missing_acks = async {
                while self.acks.find_missing_acks().is_none() {
                    self.acks.wait_for_report(Duration::MAX).await;
                }
            };
            let run_cosigning = async {
                self.wait_for_confirmation().await;
                self.run_cosigning().await
            };
            tokio::select! {
                () = run_cosigning => {}
                () = wait_for_missing_acks => {}
            }
        }
    }

    /// Returns whether a node would reveal an old ledger: the helper's primary, if it has co-signed a block in its term, or
    /// else the workers, once they have had the time to register.
    fn can_detect_old_ledger(&self) -> bool {
        let (scheduler, cosigner, now) = (self.scheduler.lock(), self.cosigner.lock(), self.get_time());
        cosigner.get_peer_status(now).is_some_and(|status| status.is_synchronized)
            || self.acks.has_worker_records(&scheduler)
    }

    async fn adopt_acked_blocks(&self, missing: MissingAcks) -> Result<()> {
        let peer = &self.coordinator.peer;
        let peer_height = peer.call(GetHeight {}, TIMING.query_timeout).await?;
        ensure!(missing.may_be_in_ledger(peer_height), "the helper's ledger ends at block {peer_height}");
        self.adopt_checkpoint(peer.call(GetCheckpoint {}, CHECKPOINT_TIMEOUT).await?, None).await?;
        self.proposer.lock().request_block();
        Ok(())
    }
}
