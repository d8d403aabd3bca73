//! What every worker keeps of its operator's ledger, so that a primary can tell that its ledger is an old copy.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::Settings;

/// The facts that a restored or recovered ledger must not contradict. Each only ever advances.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerRecord {
    /// Leader: a ledger below this height lacks a block that phones may have acks of.
    pub acked_height: u64,
    /// The administrator's latest settings.
    pub settings: Settings,
}

impl LedgerRecord {
    /// Returns whether `other` has no later fact.
    pub fn covers(&self, other: &Self) -> bool {
        self.acked_height >= other.acked_height && self.settings.covers(&other.settings)
    }

    /// Takes each later fact of `other`, which comes from the ledger in use and therefore wins a conflict.
    pub fn merge(&mut self, other: &Self) {
        self.acked_height = self.acked_height.max(other.acked_height);
        if !self.settings.covers(&other.settings) {
            let earlier = std::mem::replace(&mut self.settings, other.settings.clone());
            self.settings.merge(&earlier);
        }
    }
}
