//! The part of a chain's state that each header hashes.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Digest, Domain, MutableParameters, Parameters, Round, Version, hash_value};

use super::MAX_UNPUBLISHED_ROUNDS;
use super::catalog::CatalogState;
use super::changes::ChangeState;
use super::libraries::LibraryState;
use super::losses::LossState;
use super::retention::RetentionState;
use super::round_size::{
    RELEASE_EPOCH_COUNT, RoundSizes, compute_max_recent_size, compute_min_round_size, compute_released_round_size,
};
use crate::{AckedBlocks, Batch, EPOCHS_PER_HOUR, Rules};

/// It commits to the rest of the state, which is too large to hash for each block.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Summary {
    pub(super) rules: Rules,
    pub(super) counters: Counters,
    pub(super) extension: Extension,
    pub(super) extension_v3: ExtensionV3,
    pub(super) extension_v4: ExtensionV4,
    pub(super) extension_v5: ExtensionV5,
}

/// The whole summary under [`Rules::V1`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Counters {
    pub(super) epoch: u64,
    pub(super) open_round: Round,
    pub(super) open_upload_count: u32,
    pub(super) next_version: Version,
    pub(super) record_hash: Digest,
    /// The running hash of the batches of each unpublished round.
    pub(super) round_hashes: BTreeMap<Round, Digest>,
    /// The running hash of the submitted segments of each open epoch.
    pub(super) epoch_hashes: BTreeMap<u64, Digest>,
}

/// What [`Rules::V2`] adds. Under earlier rules it keeps its default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct Extension {
    /// The round after the last one that took an upload under [`Rules::V1`] and was unpublished at the upgrade.
    pub(super) legacy_end: Round,
    pub(super) round_sizes: RoundSizes,
    /// The running hash of the hour marks.
    pub(super) hour_hash: Digest,
    pub(super) changes: ChangeState,
}

/// What [`Rules::V3`] adds. Under earlier rules it keeps its default value, and is neither stored nor hashed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct ExtensionV3 {
    /// The version that the latest co-signed change with a sealed round produces, or the latest one at the upgrade to [`Rules::V5`].
    pub(super) min_base_version: Version,
    pub(super) acked_blocks: AckedBlocks,
    /// The first round that was not sealed under earlier rules.
    pub(super) first_round: Round,
}

/// What [`Rules::V4`] adds. Under earlier rules it keeps its default value, and is neither stored nor hashed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct ExtensionV4 {
    /// The epoch of the open round's first upload, or of the upgrade if that is later.
    pub(super) first_upload_epoch: u64,
    /// The round after the last one that took an upload under earlier rules and was unpublished at the upgrade.
    pub(super) unchecked_end: Round,
    /// An upgraded chain has none before its block with an [`InheritedRetention`](crate::InheritedRetention).
    pub(super) retention: Option<RetentionState>,
    /// The latest parameters that were agreed while the scheduled change awaited its round. That round applies them.
    pub(super) later_parameters: Option<MutableParameters>,
    pub(super) losses: LossState,
    pub(super) catalog: CatalogState,
}

/// What [`Rules::V5`] adds. Under earlier rules it keeps its default value, and is neither stored nor hashed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct ExtensionV5 {
    pub(super) libraries: LibraryState,
    /// See [`Chain::get_full_check_version`](super::Chain::get_full_check_version).
    pub(super) full_check_version: Version,
    /// The latest round that was open while a change to the app's own rule waited for it.
    pub(super) app_supplied_round: Option<Round>,
    /// The hash of each entry of [`Checkpoint::devices`](super::Checkpoint::devices).
    pub(super) device_hashes: BTreeMap<Round, Digest>,
    /// The height of the first block after the last abandonment of only agreements. It is above every lost block.
    pub(super) min_agreement_height: u64,
}

/// The first version that was published in one hour of the ledger's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct HourMark {
    pub(super) hour: u64,
    pub(super) version: Version,
}

impl Default for Summary {
    /// Every chain starts under the first rules, so that the oldest logs replay.
    fn default() -> Self {
        Counters::default().into()
    }
}

impl From<Counters> for Summary {
    fn from(counters: Counters) -> Self {
        let (extension, extension_v3, extension_v4, extension_v5) = Default::default();
        Self { rules: Rules::V1, counters, extension, extension_v3, extension_v4, extension_v5 }
    }
}

impl BorshSerialize for Summary {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { rules, counters, extension, extension_v3, extension_v4, extension_v5 } = self;
        (rules, counters, extension).serialize(writer)?;
        if *rules >= Rules::V3 {
            extension_v3.serialize(writer)?;
        }
        if *rules >= Rules::V4 {
            extension_v4.serialize(writer)?;
        }
        if *rules >= Rules::V5 { extension_v5.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Summary {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (rules, counters, extension) = BorshDeserialize::deserialize_reader(reader)?;
        let extension_v3 =
            if rules >= Rules::V3 { ExtensionV3::deserialize_reader(reader)? } else { ExtensionV3::default() };
        let extension_v4 =
            if rules >= Rules::V4 { ExtensionV4::deserialize_reader(reader)? } else { ExtensionV4::default() };
        let extension_v5 =
            if rules >= Rules::V5 { ExtensionV5::deserialize_reader(reader)? } else { ExtensionV5::default() };
        Ok(Self { rules, counters, extension, extension_v3, extension_v4, extension_v5 })
    }
}

impl Summary {
    pub(super) fn compute_hash(&self) -> Digest {
        // A forged extension must change the hash under the first rules too.
        if self.rules == Rules::V1 && self.extension == Extension::default() {
            return hash_value(Domain::LedgerState, &self.counters);
        }
        hash_value(Domain::VersionedLedgerState, self)
    }

    pub(super) fn get_retention(&self) -> Option<&RetentionState> {
        self.extension_v4.retention.as_ref()
    }

    pub(super) fn get_min_round_size(&self, first_parameters: &Parameters) -> u32 {
        self.clamp_round_size(first_parameters, 0)
    }

    pub(super) fn clamp_round_size(&self, first_parameters: &Parameters, mut round_size: u32) -> u32 {
        let parameters = first_parameters.apply_changes(self.extension.changes.parameters);
        let mut min_round_size = compute_min_round_size(&parameters, self.extension.round_sizes.get_recent_size());
        // The round before a change must not raise the minimum above the change's maximum.
        if self.rules >= Rules::V3
            && let Some(changed) = self.get_waiting_parameters()
        {
            round_size = round_size.min(compute_max_recent_size(&first_parameters.apply_changes(Some(changed))));
            if self.has_open_round_waited() {
                min_round_size = min_round_size.min(compute_released_round_size(&parameters, changed.min_round_size));
            }
        }
        let library_size = self.extension_v5.libraries.get_min_round_size(self.counters.open_round, &parameters);
        // A maximum that was lowered under earlier rules can be below the minimum.
        round_size.max(min_round_size).max(library_size).min(parameters.max_round_size)
    }

    /// Returns the oldest round whose list the chain holds.
    pub(super) fn get_oldest_listed_round(&self, max_staleness: u32) -> Round {
        let round = Round(self.counters.get_oldest_unpublished_round().0.saturating_sub(max_staleness.into()));
        round.max(self.extension_v4.losses.first_listed_round)
    }

    pub(super) fn has_open_round_waited(&self) -> bool {
        self.rules >= Rules::V4
            && self.counters.open_upload_count > 0
            && self.counters.epoch >= self.extension_v4.first_upload_epoch.saturating_add(RELEASE_EPOCH_COUNT)
    }
}

impl Counters {
    pub(super) fn get_hour(&self) -> u64 {
        self.epoch / EPOCHS_PER_HOUR
    }

    /// Returns whether the open round must wait for a publication before it takes uploads or is sealed.
    pub(super) fn are_rounds_full(&self) -> bool {
        self.open_round.0 - self.get_oldest_unpublished_round().0 >= MAX_UNPUBLISHED_ROUNDS
    }

    pub(super) fn open_next_round(&mut self) {
        (self.open_round, self.open_upload_count) = (Round(self.open_round.0 + 1), 0);
    }

    pub(super) fn get_oldest_unpublished_round(&self) -> Round {
        self.next_version.get_source_round().unwrap_or_default()
    }
}

pub(super) fn extend_round_hash(hash: Digest, batch: &Batch) -> Digest {
    hash_value(Domain::LedgerRound, &(hash, batch))
}

pub(super) fn extend_epoch_hash(hash: Digest, segment_hash: &Digest) -> Digest {
    hash_value(Domain::LedgerEpoch, &(hash, segment_hash))
}

pub(super) fn extend_hour_hash(hash: Digest, mark: &HourMark) -> Digest {
    hash_value(Domain::LedgerHour, &(hash, mark))
}
