//! An operator's settings, and the order of their copies.
//!
//! The other operator does not have them, so after a restore or a recovery only the workers' copies can bring them back.
//! Those arrive in any order, and may be older or newer than the ledger in each setting. Every change therefore has a
//! unique [`Revision`], and every copy has a version vector of the changes that it includes. No clock is involved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Day, SealingKeyId, encode, hash_bytes};

use crate::{Approval, Change};

/// Bounds the revisions of ended drains, because every status carries the settings. Without its revision, the version
/// vector still shows that a drain has ended.
const MAX_ENDED_DRAIN_COUNT: usize = 16;

/// A random number that identifies one term of a primary. A restored ledger repeats Raft's term numbers, but not these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct TermId(pub u64);

/// The settings that an administrator changes at run time. The other operator does not sign them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Settings {
    /// Whether uploads are refused and rounds stay open.
    pub is_paused: bool,
    /// The salt from which the ID of each day's HPKE key derives.
    pub sealing_key_id: SealingKeyId,
    /// The addresses of the workers that are being drained.
    pub draining_addresses: BTreeSet<String>,
    /// The latest approval, which may have been used. See [`Ledger::get_approval`](crate::Ledger::get_approval).
    pub approval: Option<Arc<Approval>>,
    /// The HPKE keys that expire before this day are deleted, though some coordinators may still derive them.
    pub first_key_expiry: Day,
    /// The change that gave each setting its value. A drain that has ended may have no entry.
    pub(crate) revisions: BTreeMap<SettingKey, Revision>,
    /// The number of the last change of each term that this copy includes.
    pub(crate) version_vector: BTreeMap<TermId, u64>,
}

/// A setting that changes independently of the others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) enum SettingKey {
    Pause,
    SealingKey,
    Approval,
    Drain(String),
}

/// Identifies one change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Revision {
    term_id: TermId,
    /// Counts the term's changes from 1. It is 0 for a value from a release without revisions.
    number: u64,
}

impl Settings {
    /// Returns whether this copy includes every change that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.first_key_expiry >= other.first_key_expiry
            && other.version_vector.iter().all(|(&term_id, &number)| self.has_revision(Revision { term_id, number }))
    }

    /// Takes each later value of `other`. If two changes of a setting were each made without the other, this copy's wins:
    /// the ledger that is in use has replaced the one in which the other was made.
    pub fn merge(&mut self, other: &Self) {
        let keys: BTreeSet<_> = self.revisions.keys().chain(other.revisions.keys()).cloned().collect();
        for key in keys {
            let other_revision = other.revisions.get(&key).copied();
            let is_superseded = match (self.revisions.get(&key).copied(), other_revision) {
                (_, Some(revision)) if self.has_revision(revision) => false,
                (Some(own), _) => other.has_revision(own) || own.number == 0 && other_revision.is_some(),
                (None, _) => true,
            };
            if is_superseded {
                self.set_value(other.get_value(&key));
                match other_revision {
                    Some(revision) => self.revisions.insert(key, revision),
                    None => self.revisions.remove(&key),
                };
            }
        }
        self.first_key_expiry = self.first_key_expiry.max(other.first_key_expiry);
        for (&term_id, &number) in &other.version_vector {
            let own_number = self.version_vector.entry(term_id).or_default();
            *own_number = number.max(*own_number);
        }
    }

    /// Applies `change` as the next one of the term `term_id`.
    pub(crate) fn apply_change(&mut self, change: Change, term_id: TermId) {
        let Some(key) = self.set_value(change) else { return };
        let is_ended_drain =
            |key: &SettingKey| matches!(key, SettingKey::Drain(address) if !self.draining_addresses.contains(address));
        if self.revisions.keys().filter(|key| is_ended_drain(key)).count() >= MAX_ENDED_DRAIN_COUNT {
            self.revisions.retain(|key, _| !is_ended_drain(key));
        }
        let number = self.version_vector.entry(term_id).or_default();
        *number += 1;
        self.revisions.insert(key, Revision { term_id, number: *number });
    }

    /// Applies a `change` that a release without revisions has logged.
    pub(crate) fn apply_legacy_change(&mut self, change: Change) {
        self.set_value(change);
        *self = std::mem::take(self).with_legacy_revisions();
    }

    /// Derives each revision from its value alone, so that replicas agree wherever their snapshots were taken.
    pub(crate) fn with_legacy_revisions(mut self) -> Self {
        let drains = self.draining_addresses.iter().cloned().map(SettingKey::Drain);
        let keys = [SettingKey::Pause, SettingKey::SealingKey, SettingKey::Approval].into_iter().chain(drains);
        let derive_revision = |key| {
            let hash = hash_bytes(&encode(&self.get_value(&key)));
            let term_id = TermId(u64::from_le_bytes(std::array::from_fn(|index| hash.0[index])));
            (key, Revision { term_id, number: 0 })
        };
        self.revisions =
            keys.filter(|key| self.get_value(key) != Self::default().get_value(key)).map(derive_revision).collect();
        self.version_vector = self.revisions.values().map(|revision| (revision.term_id, revision.number)).collect();
        self
    }

    fn has_revision(&self, Revision { term_id, number }: Revision) -> bool {
        self.version_vector.get(&term_id).is_some_and(|last_number| *last_number >= number)
    }

    /// Returns the change that sets the current value of `key`.
    fn get_value(&self, key: &SettingKey) -> Change {
        match key {
            SettingKey::Pause => Change::SetPaused(self.is_paused),
            SettingKey::SealingKey => Change::RotateSealingKey(self.sealing_key_id),
            SettingKey::Approval => Change::SetApproval(self.approval.clone()),
            SettingKey::Drain(address) => {
                Change::SetDraining { address: address.clone(), is_draining: self.draining_addresses.contains(address) }
            }
        }
    }

    /// Returns the key of the changed setting. A deletion has none, because its days are ordered by themselves.
    fn set_value(&mut self, change: Change) -> Option<SettingKey> {
        match change {
            Change::SetPaused(is_paused) => {
                self.is_paused = is_paused;
                Some(SettingKey::Pause)
            }
            Change::RotateSealingKey(id) => {
                self.sealing_key_id = id;
                Some(SettingKey::SealingKey)
            }
            Change::SetApproval(approval) => {
                self.approval = approval;
                Some(SettingKey::Approval)
            }
            Change::SetDraining { address, is_draining } => {
                if is_draining {
                    self.draining_addresses.insert(address.clone());
                } else {
                    self.draining_addresses.remove(&address);
                }
                Some(SettingKey::Drain(address))
            }
            Change::DeleteSealingKeys(day) => {
                self.first_key_expiry = self.first_key_expiry.max(day);
                None
            }
        }
    }
}
