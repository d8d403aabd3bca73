//! Quorums of workers that show whether an approval was withdrawn.
//!
//! A restored ledger does not know which workers exist, so each approval names its witnesses. A later term uses the
//! approval once a quorum of them has registered, and a withdrawal succeeds once a member of every quorum stores it.
//! A witness is a worker with one particular disk, so a worker whose disk is replaced has another ID.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{SettingKey, Settings, TermId};

/// Bounds a set of witnesses, unless `copy_count` is larger, because every status carries the settings.
const MAX_WITNESS_COUNT: usize = 16;

/// Workers that were registered when an administrator gave or repeated an approval.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct WitnessSet {
    /// The term of that command, whose primary knows every later withdrawal.
    term_id: TermId,
    /// That of the approval. No restore can revive an approval with a lower number than a later one.
    pub(super) sequence_number: u64,
    worker_ids: BTreeSet<u64>,
    quorum_size: u32,
}

impl Settings {
    /// Returns whether the primary of `term_id`, which has merged the copies of the workers `registered_ids`, would know
    /// of a confirmed withdrawal of the approval.
    pub fn has_witness_quorum(&self, term_id: Option<TermId>, registered_ids: &BTreeSet<u64>) -> bool {
        self.witness_sets.last().is_some_and(|set| {
            Some(set.term_id) == term_id
                || set.worker_ids.intersection(registered_ids).count() >= set.quorum_size as usize
        })
    }

    /// Returns whether every quorum of witnesses includes one of the workers `stored_ids`.
    pub fn intersects_witness_quorums(&self, stored_ids: &BTreeSet<u64>) -> bool {
        self.witness_sets.iter().all(|set| set.worker_ids.difference(stored_ids).count() < set.quorum_size as usize)
    }

    /// Makes the first of `worker_ids` the approval's witnesses. Any `copy_count` of them suffice for a withdrawal.
    pub fn add_witnesses(&mut self, term_id: TermId, worker_ids: impl Iterator<Item = u64>, copy_count: usize) {
        let worker_ids = BTreeSet::from_iter(worker_ids.take(MAX_WITNESS_COUNT.max(copy_count)));
        let quorum_size = (worker_ids.len() + 1).saturating_sub(copy_count).max(copy_count) as u32;
        let sequence_number = self.approval.as_ref().map_or(0, |approval| approval.sequence_number);
        self.witness_sets.push(WitnessSet { term_id, sequence_number, worker_ids, quorum_size });
        self.derive_revision(SettingKey::Approval);
    }

    /// Returns whether the same change gave the approval its value in this copy and in `other`.
    pub fn has_same_approval_revision(&self, other: &Self) -> bool {
        self.revisions.get(&SettingKey::Approval) == other.revisions.get(&SettingKey::Approval)
    }

    /// Drops the witnesses, because a member of every quorum stores the withdrawal in `stored`, unless the approval has
    /// changed since. It takes no revision, which could conflict with a later approval.
    pub(crate) fn confirm_withdrawal(&mut self, stored: &Self) {
        if self.has_same_approval_revision(stored) {
            self.witness_sets.clear();
        }
    }
}
