//! What every worker keeps of its operator's ledger, so that a primary can tell that its ledger is an old copy.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{AckedBlocks, Settings};

/// The facts that a restored or recovered ledger must not contradict. Each only ever advances.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerRecord {
    /// A ledger without one of these blocks lacks an upload or a version that phones may know of.
    pub acked_blocks: AckedBlocks,
    /// The administrator's latest settings.
    pub settings: Settings,
}

impl LedgerRecord {
    /// Returns whether `other` has no later fact.
    pub fn covers(&self, other: &Self) -> bool {
        other.acked_blocks.iter().all(|block| self.acked_blocks.covers(block)) && self.settings.covers(&other.settings)
    }

    /// Takes each later fact of `other`, which comes from the ledger in use and therefore wins a conflict.
    pub fn merge(&mut self, other: &Self) {
        self.acked_blocks.extend(other.acked_blocks.iter());
        if !self.settings.covers(&other.settings) {
            let earlier = std::mem::replace(&mut self.settings, other.settings.clone());
            self.settings.merge(&earlier);
        }
    }
}
