//! Keeps the leader from continuing a ledger that lacks an acked block.
//!
//! If both operators' ledgers are old, they agree with each other and would sign new blocks in place of acked ones. Only
//! the workers know better, from their [`LedgerRecord`](duet_control::LedgerRecord).

use std::time::Duration;

use anyhow::{Result, ensure};
use duet_control::{Scheduler, TIMING};
use duet_ledger::Chain;
use duet_protocol::Round;
use tokio::time::sleep;

use super::cosigning::CHECKPOINT_TIMEOUT;
use super::term::{PrimaryState, wait_for_signal};
use crate::api::{GetCheckpoint, GetHeight};

/// Every worker writes each new height that the primary sends, so that height changes at most this often.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const CATCH_UP_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What one term knows of the blocks that phones have acks of.
#[derive(Default)]
pub(super) struct AckedHeight {
    /// A ledger of this height holds every such block that is known.
    height: u64,
    first_registration_time: Option<Duration>,
    /// The time of the last sample, and the latest version, the open round and its number of uploads then.
    sample: Option<(Duration, (u64, Round, u32))>,
}

/// The ledger ends before a block that a worker has recorded.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "the ledger ends at block {height}, but a worker has acked uploads in block {acked_height} or seen them published there; \
     it needs a later ledger from a coordinator of either operator"
)]
pub(super) struct MissingAcks {
    height: u64,
    acked_height: u64,
}

impl AckedHeight {
    /// Records the `height` that a worker has registered with.
    pub(super) fn handle_registration(&mut self, now: Duration, height: u64) {
        self.height = self.height.max(height);
        self.first_registration_time.get_or_insert(now);
    }

    /// Returns the height for all workers to record, so that it outlasts the one that has sent the ack.
    pub(super) fn sample_chain(&mut self, now: Duration, chain: &Chain) -> u64 {
        if self.sample.is_none_or(|(time, _)| now >= time + SAMPLE_INTERVAL) {
            // A publication counts too, because it deletes the segments that an earlier ledger would need.
            let position =
                (chain.get_next_version().0.saturating_sub(1), chain.get_open_round(), chain.get_open_upload_count());
            if self.sample.replace((now, position)).is_some_and(|(_, previous)| previous != position) {
                self.height = self.height.max(chain.get_height());
            }
        }
        self.height
    }
}

impl PrimaryState {
    pub(super) fn find_missing_acks(&self) -> Option<MissingAcks> {
        let acked_height = self.acked_height.lock().height;
        let height = self.coordinator.read_chain(Chain::get_height);
        (height < acked_height).then_some(MissingAcks { height, acked_height })
    }

    /// Leader: has blocks co-signed for as long as the ledger holds every acked one.
    pub(super) async fn run_guarded_cosigning(&self) {
        while !(self.are_settings_known() && self.has_witness()) {
            wait_for_signal(&self.proposer_signal, TIMING.retry_delay).await;
        }
        loop {
            while let Some(missing) = self.find_missing_acks() {
                if let Err(error) = self.adopt_acked_blocks(missing).await {
                    tracing::error!(error = format!("{error:#}"), "{missing}");
                    sleep(CATCH_UP_RETRY_DELAY).await;
                }
            }
            // A worker that starts late can still show that the ledger is old.
            let wait_for_missing_acks = async {
                while self.find_missing_acks().is_none() {
                    self.registration_signal.notified().await;
                }
            };
            tokio::select! {
                () = self.run_cosigning() => {}
                () = wait_for_missing_acks => {}
            }
        }
    }

    /// Returns whether a node would reveal an old ledger: the helper's primary, if it has co-signed a block in its term, or
    /// else the workers, once they have had the time to register.
    fn has_witness(&self) -> bool {
        let (scheduler, cosigner, now) = (self.scheduler.lock(), self.cosigner.lock(), self.get_time());
        cosigner.get_peer_status(now).is_some_and(|status| status.is_synchronized)
            || self.has_worker_records(&scheduler)
    }

    /// Returns whether `copy_count` workers have brought their records, and the others have had the time to.
    pub(super) fn has_worker_records(&self, scheduler: &Scheduler) -> bool {
        let first_time = self.acked_height.lock().first_registration_time;
        first_time.is_some_and(|time| self.get_time() >= time + scheduler.get_registration_deadline())
            && scheduler.count_workers() >= self.coordinator.policy.copy_count
    }

    async fn adopt_acked_blocks(&self, MissingAcks { acked_height, .. }: MissingAcks) -> Result<()> {
        let peer = &self.coordinator.peer;
        let peer_height = peer.call(GetHeight {}, TIMING.query_timeout).await?;
        ensure!(peer_height >= acked_height, "the helper's ledger ends at block {peer_height}");
        self.adopt_checkpoint(peer.call(GetCheckpoint {}, CHECKPOINT_TIMEOUT).await?, None).await?;
        self.proposer.lock().request_block();
        Ok(())
    }
}
