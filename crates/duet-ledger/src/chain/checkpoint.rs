//! The serializable state of a chain, and the proof that both operators signed it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{
    CosignedHeader, Deployment, Digest, OperatorUpdate, Round, SignedVersion, UploadId, Version, encode_list,
    hash_bytes,
};

use super::devices::RoundDevices;
use super::summary::{HourMark, Summary, extend_epoch_hash, extend_hour_hash, extend_round_hash};
use crate::{AckedBlock, AckedBlocks, Batch, LedgerError, Manifest, Rules};

/// The state of a chain after a co-signed block. Cloning it copies pointers, not lists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Checkpoint {
    pub(crate) head: Option<CosignedHeader>,
    pub(crate) summary: Summary,
    /// The devices of the latest `max_staleness` rounds that were published under [`Rules::V5`], before which it is not stored.
    pub(crate) devices: BTreeMap<Round, RoundDevices>,
    /// The batches of each unpublished round.
    pub(crate) batches: BTreeMap<Round, Vec<Arc<Batch>>>,
    /// The hashes of the submitted segments of each open epoch.
    pub(crate) segments: BTreeMap<u64, Vec<Digest>>,
    /// The lists of the latest `max_staleness` published rounds.
    pub(crate) lists: BTreeMap<Round, Arc<Vec<UploadId>>>,
    /// One mark for each hour that had a publication, oldest first. They take 140 KB a year, and are never deleted.
    pub(crate) hour_marks: Vec<HourMark>,
    /// The retained records. Those of old models, and an adoption, leave gaps.
    pub(crate) history: BTreeMap<Version, Arc<SignedVersion>>,
    /// The manifests of the retained models.
    pub(crate) manifests: BTreeMap<Version, Arc<Manifest>>,
    /// The retained operator updates, by the version that they produced.
    pub(crate) operator_updates: BTreeMap<Version, Arc<Vec<OperatorUpdate>>>,
}

impl BorshSerialize for Checkpoint {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { head, summary, devices, batches, segments, lists, hour_marks, history, manifests, operator_updates } =
            self;
        (head, summary).serialize(writer)?;
        if summary.rules >= Rules::V5 {
            devices.serialize(writer)?;
        }
        (batches, segments, lists, hour_marks, history, manifests, operator_updates).serialize(writer)
    }
}

impl BorshDeserialize for Checkpoint {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (head, summary): (_, Summary) = BorshDeserialize::deserialize_reader(reader)?;
        let devices = if summary.rules >= Rules::V5 { BTreeMap::deserialize_reader(reader)? } else { BTreeMap::new() };
        let (batches, segments, lists, hour_marks, history, manifests, operator_updates) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { head, summary, devices, batches, segments, lists, hour_marks, history, manifests, operator_updates })
    }
}

impl Checkpoint {
    /// Returns the height of the last block.
    pub fn get_height(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.header.height)
    }

    /// Returns the first unpublished version of its chain.
    pub fn get_next_version(&self) -> Version {
        self.summary.counters.next_version
    }

    /// Returns the acked blocks of its chain.
    pub fn get_acked_blocks(&self) -> &AckedBlocks {
        &self.summary.extension_v3.acked_blocks
    }

    /// Returns whether its chain holds `block`, or has abandoned the blocks of that height, whatever their branch.
    pub fn covers_block(&self, block: AckedBlock) -> bool {
        self.get_acked_blocks().covers(block)
            || block.height < self.summary.extension_v4.losses.min_height
            || block.is_agreement() && block.height < self.summary.extension_v5.min_agreement_height
    }

    /// Checks that both operators signed exactly this state, so that adopting it takes nothing on trust.
    pub fn verify(&self, deployment: &Deployment) -> Result<(), LedgerError> {
        self.verify_state(deployment)?;
        let is_signed = self.history.values().all(|version| version.verify(deployment).is_ok());
        if is_signed { Ok(()) } else { Err(LedgerError::Checkpoint("history")) }
    }

    /// Checks a state that this operator stored, which may be the initial one. The hash chain authenticates its records,
    /// whose own signatures would take most of a minute to verify.
    pub(crate) fn verify_stored(&self, deployment: &Deployment) -> Result<(), LedgerError> {
        if *self == Self::default() { Ok(()) } else { self.verify_state(deployment) }
    }

    fn verify_state(&self, deployment: &Deployment) -> Result<(), LedgerError> {
        let head = self.head.as_ref().ok_or(LedgerError::Checkpoint("head"))?.verify(deployment)?;
        let round_hashes = self.batches.iter().map(|(round, batches)| {
            (*round, batches.iter().fold(Digest::default(), |hash, batch| extend_round_hash(hash, batch)))
        });
        let epoch_hashes = self
            .segments
            .iter()
            .map(|(epoch, hashes)| (*epoch, hashes.iter().fold(Digest::default(), extend_epoch_hash)));
        let hour_hash = self.hour_marks.iter().fold(Digest::default(), extend_hour_hash);
        let checks: [(_, &dyn Fn() -> bool); _] = [
            ("summary", &|| head.state_hash == self.summary.compute_hash()),
            ("batches", &|| round_hashes.clone().eq(self.summary.counters.round_hashes.clone())),
            ("segments", &|| epoch_hashes.clone().eq(self.summary.counters.epoch_hashes.clone())),
            ("hour marks", &|| hour_hash == self.summary.extension.hour_hash),
            ("history", &|| self.has_valid_history(deployment)),
            ("lists", &|| self.has_valid_lists(deployment)),
            ("devices", &|| self.has_valid_devices()),
            ("manifests", &|| self.has_valid_manifests()),
            ("operator updates", &|| self.has_valid_operator_updates()),
        ];
        checks.iter().find(|(_, is_valid)| !is_valid()).map_or(Ok(()), |(name, _)| Err(LedgerError::Checkpoint(name)))
    }

    /// Each record must have the hash that its successor names or, before a gap, both operators' signatures. Those also
    /// suffice before abandoned blocks, where the records can be from two branches.
    fn has_valid_history(&self, deployment: &Deployment) -> bool {
        let counters = &self.summary.counters;
        let (mut successor, mut expected_hash) = (counters.next_version, counters.record_hash);
        let resumed_version = self.summary.extension_v4.losses.first_listed_round.get_input_version();
        let is_chained = self.history.iter().rev().all(|(&number, version)| {
            let is_authentic = match successor.0.checked_sub(number.0) {
                Some(1) if version.record.compute_hash() == expected_hash => true,
                Some(1) if number >= resumed_version => false,
                _ => version.verify(deployment).is_ok(),
            };
            (successor, expected_hash) = (number, version.record.previous_hash);
            is_authentic && version.record.version == number
        });
        is_chained && self.history.keys().next_back().map(|latest| latest.0) == counters.next_version.0.checked_sub(1)
    }

    fn has_valid_lists(&self, deployment: &Deployment) -> bool {
        let counters = &self.summary.counters;
        let first_round = self.summary.get_oldest_listed_round(deployment.get_parameters().max_staleness);
        let expected_rounds = (first_round.0..counters.get_oldest_unpublished_round().0).map(Round);
        self.lists.keys().copied().eq(expected_rounds)
            && self.lists.iter().all(|(round, list)| {
                let version = self.history.get(&round.get_output_version());
                version.is_some_and(|version| version.record.list.hash == hash_bytes(&encode_list(list)))
            })
    }

    fn has_valid_operator_updates(&self) -> bool {
        self.operator_updates.iter().all(|(version, updates)| {
            self.history.get(version).is_some_and(|version| version.record.lists_updates(updates))
        })
    }

    fn has_valid_manifests(&self) -> bool {
        self.history.keys().next_back() == self.manifests.keys().next_back()
            && self.manifests.iter().all(|(version, manifest)| {
                self.history.get(version).is_some_and(|version| manifest.matches(&version.record))
            })
    }
}
