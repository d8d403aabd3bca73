//! Keeps the leader from continuing a ledger that lacks an acked block.
//!
//! If both operators' ledgers are old, they agree with each other and would sign new blocks in place of acked ones. Only
//! the workers know better, from their [`LedgerRecord`](duet_control::LedgerRecord).

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use duet_control::Scheduler;
use duet_ledger::{AckedBlock, AckedBlocks, Chain, Checkpoint, Ledger};
use duet_protocol::{Party, Version};
use tokio::time::Instant;

use super::Coordinator;
use super::signaled::Signaled;

/// Every worker writes each new block that the primary sends, so between publications it changes at most this often.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// What one term knows of the blocks that phones have acks of.
#[derive(Default)]
struct AckRecords {
    /// The blocks that workers or the other primary have reported, or that the ledger held before an adoption.
    known_blocks: AckedBlocks,
    /// When `copy_count` workers were first registered.
    registration_time: Option<Duration>,
    /// The block for all workers to record, unless one is missing.
    latest_block: Option<AckedBlock>,
    /// Leader: when `latest_block` was read from the chain, and the next version then.
    sample: Option<(Duration, Version)>,
}

/// The ledger lacks a block that a worker has recorded.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) struct MissingAcks {
    height: u64,
    block: AckedBlock,
}

impl fmt::Display for MissingAcks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (height, acked_height) = (self.height, self.block.height);
        let position = if height < acked_height { "ends at" } else { "has continued an old copy up to" };
        let evidence = match self.block.is_agreement() {
            true => format!("has recorded an agreed change or catalog update in block {acked_height}"),
            false => format!("has acked uploads in block {acked_height} or seen them published there"),
        };
        write!(
            formatter,
            "the ledger {position} block {height}, but a worker {evidence}; it needs a ledger with that block from a \
             coordinator of either operator, or else `duet abandon`"
        )
    }
}

impl MissingAcks {
    /// Returns whether the helper's ledger of `peer_height` may have the block. This ledger can end with its replacement.
    pub(super) fn may_be_in_ledger(self, peer_height: u64) -> bool {
        peer_height >= self.block.height && (peer_height > self.height || self.block.height == self.height)
    }
}

impl AckRecords {
    fn new(ledger: &Ledger) -> Self {
        let latest_block = ledger.get_confirmed_block();
        Self { known_blocks: latest_block.into_iter().collect(), latest_block, ..Self::default() }
    }

    fn find_missing_block(&self, chain: &Chain) -> Option<AckedBlock> {
        chain.find_missing_block(&self.known_blocks)
    }

    fn sample_chain(&mut self, now: Duration, chain: &Chain) {
        // A publication deletes the segments that an earlier ledger would need, so its block does not wait.
        if self
            .sample
            .is_none_or(|(time, version)| now >= time + SAMPLE_INTERVAL || version != chain.get_next_version())
        {
            self.sample = Some((now, chain.get_next_version()));
            self.latest_block = chain.get_acked_blocks().get_latest();
            self.known_blocks.extend(self.latest_block.into_iter().chain(chain.get_acked_blocks().get_agreement()));
        }
    }
}

/// Compares the ledger with the acked blocks that other nodes report in one term.
pub(super) struct AckTracker {
    coordinator: Arc<Coordinator>,
    start_time: Instant,
    records: Signaled<AckRecords>,
}

impl AckTracker {
    pub(super) fn new(coordinator: Arc<Coordinator>, start_time: Instant) -> Self {
        Self { records: Signaled::new(coordinator.read_ledger(AckRecords::new)), coordinator, start_time }
    }

    /// Takes the `blocks` that a worker has registered with.
    pub(super) fn handle_worker_blocks(&self, blocks: &AckedBlocks) {
        self.records.lock().known_blocks.extend(blocks.iter());
        self.records.wake_loop();
    }

    /// Starts the period of [`Self::has_worker_records`] if `scheduler` has `copy_count` workers.
    pub(super) fn record_registration(&self, scheduler: &Scheduler) {
        if scheduler.count_workers() >= self.coordinator.policy.copy_count {
            self.records.lock().registration_time.get_or_insert(self.start_time.elapsed());
        }
    }

    /// Takes the `blocks` that the other operator has reported.
    pub(super) fn handle_peer_blocks(&self, blocks: &AckedBlocks) {
        let mut records = self.records.lock();
        // The helper's own last block can still be voided, so it passes on only those that the leader has committed.
        if self.coordinator.party == Party::Helper {
            records.latest_block = records.latest_block.max(blocks.get_latest());
        }
        records.known_blocks.extend(blocks.iter());
        self.records.wake_loop();
    }

    /// Returns the blocks for the workers of both operators to record, so that they outlast those that have sent the ack.
    /// An agreement always comes with the latest other block, so its record shows whether a ledger lacks any round before it.
    pub(super) fn sample_acked_blocks(&self) -> AckedBlocks {
        let mut records = self.records.lock();
        self.coordinator.read_chain(|chain| {
            if self.coordinator.party == Party::Leader {
                records.sample_chain(self.start_time.elapsed(), chain);
            }
            let missing_block = records.find_missing_block(chain).filter(|block| !block.is_agreement());
            missing_block.or(records.latest_block).into_iter().chain(records.known_blocks.get_agreement()).collect()
        })
    }

    /// Returns whether the other operator or a worker has reported exactly `block`. A later block of its term proves nothing,
    /// because it may follow the replacement.
    pub(super) fn is_block_reported(&self, block: AckedBlock) -> bool {
        self.records.lock().known_blocks.iter().any(|known| known == block)
    }

    pub(super) fn find_missing_block(&self) -> Option<AckedBlock> {
        let records = self.records.lock();
        self.coordinator.read_chain(|chain| records.find_missing_block(chain))
    }

    pub(super) fn find_missing_acks(&self) -> Option<MissingAcks> {
        let records = self.records.lock();
        self.coordinator.read_chain(|chain| {
            Some(MissingAcks { height: chain.get_height(), block: records.find_missing_block(chain)? })
        })
    }

    /// Fails if `checkpoint` lacks an acked block of this ledger, as a longer branch from a backup can.
    pub(super) fn check_adoption(&self, checkpoint: &Checkpoint) -> Result<()> {
        let records = self.records.lock();
        let lost_block = self.coordinator.read_chain(|chain| {
            let own_blocks = chain.get_acked_blocks();
            // The helper's own last block can still be voided.
            let is_final =
                |block: &AckedBlock| self.coordinator.party == Party::Leader || block.height < chain.get_height();
            let blocks = own_blocks.iter().filter(is_final).chain(records.known_blocks.iter());
            blocks.filter(|block| own_blocks.covers(*block) && !checkpoint.covers_block(*block)).max()
        });
        let Some(AckedBlock { height, .. }) = lost_block else { return Ok(()) };
        bail!("the other operator's ledger has continued an old copy, and lacks the acked block {height}")
    }

    /// Returns whether `copy_count` workers have brought their records, and the others have had the time to. The period
    /// follows the last of those registrations, because a worker reports its release only afterwards.
    pub(super) fn has_worker_records(&self, scheduler: &Scheduler) -> bool {
        let start_time = self.records.lock().registration_time;
        start_time.is_some_and(|time| self.start_time.elapsed() >= time + scheduler.get_registration_deadline())
    }

    /// Waits for at most `timeout` until a node reports a block.
    pub(super) async fn wait_for_report(&self, timeout: Duration) {
        self.records.wait_for_signal(timeout).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ledger_of_equal_height_may_have_the_block_that_the_last_one_replaced() {
        for (acked_height, expected) in [(7, [false, false, true]), (8, [false, true, true]), (9, [false, false, true])]
        {
            let missing =
                MissingAcks { height: 8, block: AckedBlock { height: acked_height, term_id: Default::default() } };
            assert_eq!([7, 8, 9].map(|peer_height| missing.may_be_in_ledger(peer_height)), expected);
        }
    }
}
