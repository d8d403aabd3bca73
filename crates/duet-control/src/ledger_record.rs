//! What every worker keeps of its operator's ledger, so that a primary can tell that its ledger is an old copy.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{Approval, Change, Settings};
use duet_protocol::{Day, SealingKeyId};

/// The facts that a restored or recovered ledger must not contradict. Each only ever advances.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerRecord {
    /// Leader: a ledger below this height lacks a block that phones may have acks of.
    pub acked_height: u64,
    /// The administrator's latest settings.
    pub settings: RecordedSettings,
}

/// The [`Settings`] that must outlast the loss of the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordedSettings {
    /// Orders the copies. It is 0 before the first change.
    pub revision: u64,
    /// The term and the index of a Raft entry. A log with that entry has these settings, or later ones.
    pub log_id: (u64, u64),
    /// See [`Settings::is_paused`].
    pub is_paused: bool,
    /// See [`Settings::sealing_key_id`].
    pub sealing_key_id: SealingKeyId,
    /// See [`Settings::draining_addresses`].
    pub draining_addresses: BTreeSet<String>,
    /// See [`Settings::approval`].
    pub approval: Option<Arc<Approval>>,
    /// See [`Settings::first_key_expiry`].
    pub first_key_expiry: Day,
}

impl RecordedSettings {
    /// Returns the record of `settings`.
    pub fn new(revision: u64, log_id: (u64, u64), settings: &Settings) -> Self {
        let Settings { is_paused, sealing_key_id, draining_addresses, approval, first_key_expiry, .. } =
            settings.clone();
        Self { revision, log_id, is_paused, sealing_key_id, draining_addresses, approval, first_key_expiry }
    }

    /// Returns the changes that give `settings` the recorded values.
    pub fn list_changes(&self, settings: &Settings) -> Vec<Change> {
        let pause = (self.is_paused != settings.is_paused).then_some(Change::SetPaused(self.is_paused));
        let key =
            (self.sealing_key_id != settings.sealing_key_id).then_some(Change::RotateSealingKey(self.sealing_key_id));
        let drains = self.draining_addresses.symmetric_difference(&settings.draining_addresses).map(|address| {
            Change::SetDraining { address: address.clone(), is_draining: self.draining_addresses.contains(address) }
        });
        let approval = (self.approval != settings.approval).then(|| Change::SetApproval(self.approval.clone()));
        let deletion = (self.first_key_expiry > settings.first_key_expiry)
            .then_some(Change::DeleteSealingKeys(self.first_key_expiry));
        pause.into_iter().chain(deletion).chain(approval).chain(key).chain(drains).collect()
    }
}

impl LedgerRecord {
    /// Returns whether `other` has no later fact.
    pub fn covers(&self, other: &Self) -> bool {
        self.acked_height >= other.acked_height && self.settings.revision >= other.settings.revision
    }

    /// Takes each later fact of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.acked_height = self.acked_height.max(other.acked_height);
        if other.settings.revision > self.settings.revision {
            self.settings = other.settings.clone();
        }
    }
}
