//! Quorums of workers that show whether an approval was withdrawn.
//!
//! A restored ledger does not know which workers exist, so each approval names its witnesses. A later term uses the
//! approval once a quorum of them has registered, and a withdrawal succeeds once a member of every quorum stores it.
//! A witness is a worker with one particular disk, so a worker whose disk is replaced has another ID. A backup of that
//! disk has the same ID, so the approving command also gives each witness a receipt, which no earlier backup holds.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Revision, SettingKey, Settings, TermId};

/// Bounds a set of witnesses, unless `copy_count` is larger, because every status carries the settings.
const MAX_WITNESS_COUNT: usize = 16;

/// Identifies a set of witnesses together with the revision of the approval that it serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessSetId(TermId);

/// Workers that were registered when an administrator gave or repeated an approval.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct WitnessSet {
    /// The latest revision of an approval that relies on this set. The primary of its command knows every later withdrawal.
    revision: Option<Revision>,
    /// That of the approval. No restore can revive an approval with a lower number than a later one.
    pub(super) sequence_number: u64,
    worker_ids: BTreeSet<u64>,
    quorum_size: u32,
}

impl WitnessSet {
    fn derive_id(&self) -> WitnessSetId {
        WitnessSetId(TermId::derive_from(self))
    }

    fn has_quorum(&self, ids: &BTreeSet<u64>) -> bool {
        self.worker_ids.intersection(ids).count() >= self.quorum_size as usize
    }
}

impl Settings {
    /// Returns whether the primary of `term_id` would know of a confirmed withdrawal of the approval. It has merged the
    /// copies of the workers in `receipts`, which maps each one's witness ID to its latest receipt.
    pub fn is_approval_witnessed(
        &self,
        term_id: Option<TermId>,
        receipts: &BTreeMap<u64, Option<WitnessSetId>>,
    ) -> bool {
        self.witness_sets.last().is_some_and(|set| {
            let expected = Some(set.derive_id());
            let holder_ids = receipts.iter().filter(|(_, receipt)| **receipt == expected).map(|(id, _)| *id);
            set.revision.is_some_and(|revision| Some(revision.command_term_id) == term_id)
                || set.has_quorum(&holder_ids.collect())
                // No absent witness can hold the withdrawal, so receipts do not matter.
                || set.worker_ids.iter().all(|id| receipts.contains_key(id))
        })
    }

    /// Returns whether `worker_ids` include a quorum of the approval's witnesses.
    pub fn has_witness_quorum(&self, worker_ids: &BTreeSet<u64>) -> bool {
        self.witness_sets.last().is_some_and(|set| set.has_quorum(worker_ids))
    }

    /// Returns the receipt for `worker_id`, if that worker is a witness of the approval.
    pub fn derive_witness_receipt(&self, worker_id: u64) -> Option<WitnessSetId> {
        self.witness_sets.last().filter(|set| set.worker_ids.contains(&worker_id)).map(WitnessSet::derive_id)
    }

    /// Returns whether every quorum of witnesses includes one of the workers `stored_ids`.
    pub fn intersects_witness_quorums(&self, stored_ids: &BTreeSet<u64>) -> bool {
        self.witness_sets.iter().all(|set| set.worker_ids.difference(stored_ids).count() < set.quorum_size as usize)
    }

    /// Makes the first of `worker_ids` the approval's witnesses. Any `copy_count` of them suffice for a withdrawal.
    pub fn add_witnesses(&mut self, worker_ids: impl Iterator<Item = u64>, copy_count: usize) {
        let worker_ids = BTreeSet::from_iter(worker_ids.take(MAX_WITNESS_COUNT.max(copy_count)));
        let quorum_size = (worker_ids.len() + 1).saturating_sub(copy_count).max(copy_count) as u32;
        let sequence_number = self.approval.as_ref().map_or(0, |approval| approval.sequence_number);
        self.witness_sets.push(WitnessSet { revision: None, sequence_number, worker_ids, quorum_size });
        self.derive_revision(SettingKey::Approval);
    }

    /// Returns whether the same change gave the approval its value in this copy and in `other`.
    pub fn has_same_approval_revision(&self, other: &Self) -> bool {
        self.revisions.get(&SettingKey::Approval) == other.revisions.get(&SettingKey::Approval)
    }

    /// Returns whether the approval is withdrawn, and that awaits [`Command::ConfirmWithdrawal`](crate::Command).
    pub fn has_unconfirmed_withdrawal(&self) -> bool {
        self.approval.is_none() && !self.witness_sets.is_empty()
    }

    /// Drops the witnesses in `stored`, because a member of every quorum stores its withdrawal. A set on which a later
    /// approval relies has another ID, and stays.
    ///
    /// The IDs enter the version vector, so that every copy learns of them. A revision could conflict with a later approval.
    pub(crate) fn confirm_withdrawal(&mut self, stored: &Self) {
        self.version_vector.extend(stored.witness_sets.iter().map(|set| (set.derive_id().0, 1)));
        self.remove_confirmed_witnesses();
    }

    pub(super) fn remove_confirmed_witnesses(&mut self) {
        self.witness_sets.retain(|set| !self.version_vector.contains_key(&set.derive_id().0));
    }

    /// Records that the approval, unless it is withdrawn, relies on the last set of witnesses in its new `revision`.
    pub(super) fn renew_witnesses(&mut self, revision: Revision) {
        if let Some(set) = self.witness_sets.last_mut().filter(|_| self.approval.is_some()) {
            set.revision = Some(revision);
        }
    }
}
