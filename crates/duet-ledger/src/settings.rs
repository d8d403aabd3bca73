//! An operator's settings, and the order of their copies.
//!
//! The other operator does not have them, so after a restore or a recovery only the workers' copies can bring them back.
//! Those arrive in any order, and may be older or newer than the ledger in each setting. Every change therefore has a
//! unique [`Revision`], and every copy has a version vector of the changes that it includes. No clock is involved.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Day, SealingKeyId, Version, hash_bytes};

use crate::Change;

/// Bounds the revisions of ended drains, because every status carries the settings. Without its revision, the version
/// vector still shows that a drain has ended.
const MAX_ENDED_DRAIN_COUNT: usize = 16;

/// A random number that identifies one term of a primary. A restored ledger repeats Raft's term numbers, but not these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct TermId(pub u64);

impl TermId {
    /// Stands for all terms of the releases that had no term IDs. The chain's height orders their states.
    pub(crate) const LEGACY: Self = Self(0);

    /// Returns an ID that no term has, and that depends only on `value`.
    pub(crate) fn derive_from(value: &impl BorshSerialize) -> Self {
        // These IDs are stored, so their input keeps the version byte with which they were first derived.
        let input = borsh::to_vec(&(2u8, value)).expect("settings have a Borsh encoding");
        Self(u64::from_le_bytes(hash_bytes(&input).truncate()))
    }
}

/// The settings that an administrator changes at run time. The other operator does not sign them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Settings {
    /// Whether uploads are refused and rounds stay open.
    pub is_paused: bool,
    /// The salt from which the ID of each day's HPKE key derives.
    pub sealing_key_id: SealingKeyId,
    /// The addresses of the workers that are being drained.
    pub draining_addresses: BTreeSet<String>,
    /// The HPKE keys that expire before this day are deleted, though some coordinators may still derive them.
    pub first_key_expiry: Day,
    /// No chain that ends before this is adopted or continued, and none of its rounds is summed again.
    pub audited_head: AuditedHead,
    /// The change that gave each setting its value. A drain that has ended may have no entry.
    pub(crate) revisions: BTreeMap<SettingKey, Revision>,
    /// The number of the last change of each term that this copy includes, and 1 for each superseded [`PauseId`].
    pub(crate) version_vector: BTreeMap<TermId, u64>,
}

/// The end of the chain that an audit has seen. The default precedes every chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct AuditedHead {
    /// The height of a co-signed block.
    pub height: u64,
    /// The first version that was unpublished after that block.
    pub next_version: Version,
}

/// A setting that changes independently of the others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) enum SettingKey {
    Pause,
    SealingKey,
    Drain(String),
}

/// Identifies the change that began a pause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PauseId(Revision);

impl PauseId {
    /// Returns the entry of a version vector that marks this pause as superseded.
    fn derive_tombstone(self) -> Revision {
        Revision::new(TermId::derive_from(&("superseded pause", self)), 1)
    }
}

/// Identifies one change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Revision {
    term_id: TermId,
    /// Counts the term's changes from 1. For [`TermId::LEGACY`] it is the chain's height plus 1.
    number: u64,
    /// The term of the last command for the setting. It differs from `term_id` in a derived revision.
    command_term_id: TermId,
}

impl Revision {
    fn new(term_id: TermId, number: u64) -> Self {
        Self { term_id, number, command_term_id: term_id }
    }
}

impl Settings {
    /// Returns whether this copy includes every change that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.first_key_expiry >= other.first_key_expiry
            && self.audited_head >= other.audited_head
            && other.version_vector.iter().all(|(&term_id, &number)| self.has_revision(Revision::new(term_id, number)))
    }

    /// Returns the pause that is in effect.
    pub fn get_pause_id(&self) -> Option<PauseId> {
        self.revisions.get(&SettingKey::Pause).filter(|_| self.is_paused).copied().map(PauseId)
    }

    /// Returns whether this copy includes the pause `id`, which may have ended, or a command that superseded it.
    pub fn covers_pause(&self, id: PauseId) -> bool {
        self.has_revision(id.0) || self.has_revision(id.derive_tombstone())
    }

    /// Records that a command in this copy is later than the pause `id`. Adding the pause's own revision instead would
    /// also cover the earlier changes of its term, which a worker may still bring.
    pub fn supersede_pause(&mut self, id: PauseId) {
        if !self.covers_pause(id) {
            let tombstone = id.derive_tombstone();
            self.version_vector.insert(tombstone.term_id, tombstone.number);
        }
    }

    /// Takes each later value of `other`. Of two concurrent changes, each made without the other, this copy's wins.
    pub fn merge(&mut self, other: &Self) {
        // An earlier release can change a setting between two blocks. A ledger that lacks the hash of the values at the
        // upgrade is a backup from before it.
        let has_later_legacy_values = self.get_legacy_height() == other.get_legacy_height()
            && other.version_vector.iter().any(|(id, number)| *number == 0 && !self.version_vector.contains_key(id));
        let keys: BTreeSet<_> = self.revisions.keys().chain(other.revisions.keys()).cloned().collect();
        for key in keys {
            let (own_revision, other_revision) =
                (self.revisions.get(&key).copied(), other.revisions.get(&key).copied());
            let is_legacy =
                own_revision.iter().chain(&other_revision).all(|revision| revision.term_id == TermId::LEGACY);
            let is_superseded = match (own_revision, other_revision) {
                _ if is_legacy && has_later_legacy_values => true,
                (_, Some(revision)) if self.has_revision(revision) => false,
                (Some(own), _) => other.has_revision(own),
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
        self.audited_head = self.audited_head.max(other.audited_head);
        for (&term_id, &number) in &other.version_vector {
            let own_number = self.version_vector.entry(term_id).or_default();
            *own_number = number.max(*own_number);
        }
    }

    /// Merges a worker's copy `other` for the primary of `term_id`. A change of that term is later than any concurrent one.
    /// Other concurrent changes have no known order, and resolve to the safe value.
    pub fn reconcile_copy(&mut self, other: &Self, term_id: TermId) {
        let conflicts = Vec::from_iter(self.revisions.clone().into_iter().filter(|(key, own)| {
            !other.has_revision(*own) && other.revisions.get(key).is_some_and(|revision| !self.has_revision(*revision))
        }));
        self.merge(other);
        for (key, own) in conflicts {
            if own.command_term_id != term_id {
                self.set_value(self.select_safe_value(other, &key));
                self.derive_revision(key);
            }
        }
    }

    /// Applies `change` as the next one of the term `term_id`.
    pub(crate) fn apply_change(&mut self, change: Change, term_id: TermId) {
        if let Some(key) = self.set_value(change) {
            let revision = self.create_revision(term_id);
            self.revisions.insert(key, revision);
        }
    }

    /// Returns the revision of the next change of the term `term_id`, which this copy then includes.
    pub(crate) fn create_revision(&mut self, term_id: TermId) -> Revision {
        let is_ended_drain =
            |key: &SettingKey| matches!(key, SettingKey::Drain(address) if !self.draining_addresses.contains(address));
        if self.revisions.keys().filter(|key| is_ended_drain(key)).count() >= MAX_ENDED_DRAIN_COUNT {
            self.revisions.retain(|key, _| !is_ended_drain(key));
        }
        let number = self.version_vector.entry(term_id).or_default();
        *number += 1;
        Revision::new(term_id, *number)
    }

    /// Applies a `change` that a release without revisions has logged.
    pub(crate) fn apply_legacy_change(&mut self, change: Change) {
        self.set_value(change);
        self.set_legacy_revisions(self.get_legacy_height().unwrap_or_default());
    }

    /// Marks all values, including defaults, as those that a release without revisions had at the chain's `height`. The
    /// result depends on nothing else, so replicas agree wherever their snapshots were taken.
    pub(crate) fn set_legacy_revisions(&mut self, height: u64) {
        let drains = self.draining_addresses.iter().cloned().map(SettingKey::Drain);
        let keys = [SettingKey::Pause, SettingKey::SealingKey].into_iter().chain(drains);
        let revision = Revision::new(TermId::LEGACY, height + 1);
        self.revisions = keys.map(|key| (key, revision)).collect();
        self.version_vector = [(revision.term_id, revision.number)].into();
        self.version_vector.insert(TermId::derive_from(self), 0);
    }

    fn get_legacy_height(&self) -> Option<u64> {
        self.version_vector.get(&TermId::LEGACY)?.checked_sub(1)
    }

    /// Gives `key` a new revision that no command has, so that this copy can be merged into a ledger that has moved on.
    fn derive_revision(&mut self, key: SettingKey) {
        let command_term_id = self.revisions.get(&key).map_or(TermId::LEGACY, |revision| revision.command_term_id);
        let revision = Revision { term_id: TermId::derive_from(self), number: 1, command_term_id };
        self.version_vector.insert(revision.term_id, revision.number);
        self.revisions.insert(key, revision);
    }

    /// Returns a value of `key` that undoes no pause or drain of this copy or of `other`.
    fn select_safe_value(&self, other: &Self, key: &SettingKey) -> Change {
        match key {
            SettingKey::Pause if other.is_paused => other.get_value(key),
            SettingKey::Drain(address) if other.draining_addresses.contains(address) => other.get_value(key),
            SettingKey::SealingKey if self.sealing_key_id == SealingKeyId::default() => other.get_value(key),
            _ => self.get_value(key),
        }
    }

    fn has_revision(&self, Revision { term_id, number, .. }: Revision) -> bool {
        self.version_vector.get(&term_id).is_some_and(|last_number| *last_number >= number)
    }

    /// Returns the change that sets the current value of `key`.
    fn get_value(&self, key: &SettingKey) -> Change {
        match key {
            SettingKey::Pause => Change::SetPaused(self.is_paused),
            SettingKey::SealingKey => Change::RotateSealingKey(self.sealing_key_id),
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
