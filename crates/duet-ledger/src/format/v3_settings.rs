//! The settings of format 3, and their changes in formats 1 to 3. Their approvals and witnesses are read and dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Day, SealingKeyId};

use crate::settings::{self, Revision};
use crate::{Approval, Settings, TermId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) enum Change {
    SetPaused(bool),
    RotateSealingKey(SealingKeyId),
    SetDraining { address: String, is_draining: bool },
    SetApproval(Option<Arc<Approval>>),
    DeleteSealingKeys(Day),
}

/// [`Settings`] as releases 0.3.0 and 0.4.0 stored them, in the ledger and in each worker's record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Format3Settings {
    is_paused: bool,
    sealing_key_id: SealingKeyId,
    draining_addresses: BTreeSet<String>,
    approval: Option<Arc<Approval>>,
    witness_sets: Vec<WitnessSet>,
    first_key_expiry: Day,
    revisions: BTreeMap<SettingKey, Revision>,
    version_vector: BTreeMap<TermId, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
enum SettingKey {
    Pause,
    SealingKey,
    Approval,
    Drain(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct WitnessSet {
    revision: Option<Revision>,
    sequence_number: u64,
    worker_ids: BTreeSet<u64>,
    quorum_size: u32,
}

impl Change {
    pub(super) fn into_current(self) -> Option<crate::Change> {
        Some(match self {
            Self::SetPaused(is_paused) => crate::Change::SetPaused(is_paused),
            Self::RotateSealingKey(id) => crate::Change::RotateSealingKey(id),
            Self::SetDraining { address, is_draining } => crate::Change::SetDraining { address, is_draining },
            Self::SetApproval(_) => return None,
            Self::DeleteSealingKeys(day) => crate::Change::DeleteSealingKeys(day),
        })
    }
}

impl Format3Settings {
    /// Returns the entries that the confirmation of this withdrawal added to the version vector, which the workers' copies
    /// and the snapshots have too.
    pub(super) fn create_confirmation(&self) -> Settings {
        let version_vector = self.witness_sets.iter().map(|set| (TermId::derive_from(set), 1)).collect();
        Settings { version_vector, ..Settings::default() }
    }
}

impl From<Format3Settings> for Settings {
    fn from(stored: Format3Settings) -> Self {
        let convert_revision = |(key, revision)| match key {
            SettingKey::Pause => Some((settings::SettingKey::Pause, revision)),
            SettingKey::SealingKey => Some((settings::SettingKey::SealingKey, revision)),
            SettingKey::Approval => None,
            SettingKey::Drain(address) => Some((settings::SettingKey::Drain(address), revision)),
        };
        Self {
            is_paused: stored.is_paused,
            sealing_key_id: stored.sealing_key_id,
            draining_addresses: stored.draining_addresses,
            first_key_expiry: stored.first_key_expiry,
            audited_head: Default::default(),
            revisions: stored.revisions.into_iter().filter_map(convert_revision).collect(),
            version_vector: stored.version_vector,
        }
    }
}
