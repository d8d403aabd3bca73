//! What both operators sign: block headers, and through them the records of published versions.

use std::io::{self, Read, Write};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::{Gram, QualityCounts};
use serde::{Deserialize, Serialize};

use crate::codec::check_length;
use crate::{
    CatalogRecord, Deployment, Digest, Domain, Error, Geometry, Loss, OperatorChanges, Party, Round, Signable,
    Signature, UploadId, UploadTree, Version, hash_bytes, hash_value,
};

/// The header of one ledger block.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockHeader {
    /// The position in the chain, from 1.
    pub height: u64,
    /// The hash of the preceding header, or zeros.
    pub previous_hash: Digest,
    /// The hash of the block's entries.
    pub body_hash: Digest,
    /// The hash of the ledger's state after the block.
    pub state_hash: Digest,
    /// The root of the [`UploadTree`] of the uploads that the block acks.
    pub ack_root: Digest,
    /// The hash of the latest [`VersionRecord`], or zeros.
    pub record_hash: Digest,
}

impl Signable for BlockHeader {
    const DOMAIN: Domain = Domain::BlockSignature;
    const NAME: &'static str = "block header";
}

impl BlockHeader {
    /// Returns the hash that the next header names.
    pub fn compute_hash(&self) -> Digest {
        hash_value(Domain::BlockHeader, self)
    }

    pub(crate) fn check_record(&self, record: &VersionRecord) -> Result<(), Error> {
        if self.record_hash == record.compute_hash() { Ok(()) } else { Err(Error::RecordMismatch(record.version)) }
    }
}

/// A header that both ledgers have committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CosignedHeader {
    /// The signed header.
    pub header: BlockHeader,
    /// The signature of the leader's identity key.
    pub leader_signature: Signature,
    /// The signature of the helper's identity key.
    pub helper_signature: Signature,
}

impl CosignedHeader {
    /// Returns the header if both operators signed it.
    pub fn verify(&self, deployment: &Deployment) -> Result<&BlockHeader, Error> {
        if deployment.verified_headers.lock_entry(self).as_ref() == Some(self) {
            return Ok(&self.header);
        }
        for (party, signature) in [(Party::Leader, &self.leader_signature), (Party::Helper, &self.helper_signature)] {
            deployment.get_profile(party).keys.identity.verify(deployment.get_id(), &self.header, signature)?;
        }
        *deployment.verified_headers.lock_entry(self) = Some(self.clone());
        Ok(&self.header)
    }
}

/// Recently verified headers with their signatures, indexed by height. The phones of one process mostly get the same few.
#[derive(Clone, Default)]
pub(crate) struct VerifiedHeaders(Arc<[Mutex<Option<CosignedHeader>>; 16]>);

impl VerifiedHeaders {
    fn lock_entry(&self, cosigned: &CosignedHeader) -> MutexGuard<'_, Option<CosignedHeader>> {
        self.0[cosigned.header.height as usize % self.0.len()].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Identifies the list of uploads in one round. Version 0 has the default value.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ListSummary {
    /// The number of uploads.
    pub upload_count: u32,
    /// The BLAKE3 hash of the output of [`encode_list`].
    pub hash: Digest,
    /// The root of the list's [`UploadTree`].
    pub root: Digest,
}

impl ListSummary {
    /// Summarizes the `list` of `round`.
    pub fn new(round: Round, list: &[UploadId]) -> Self {
        Self {
            upload_count: list.len() as u32,
            hash: hash_bytes(&encode_list(list)),
            root: UploadTree::from_list(round, list).get_root(),
        }
    }
}

/// Concatenates the IDs.
pub fn encode_list(list: &[UploadId]) -> Vec<u8> {
    list.iter().flat_map(|id| id.0).collect()
}

/// Splits the output of [`encode_list`].
pub fn decode_list(bytes: &[u8]) -> Result<Vec<UploadId>, Error> {
    let (ids, remainder) = bytes.as_chunks();
    check_length("the list", bytes.len() - remainder.len(), bytes.len())?;
    Ok(ids.iter().copied().map(UploadId).collect())
}

/// Defines one published version. The records form a hash chain of their own.
///
/// One byte of flags follows `list` in the binary encoding, and tells which optional fields are present. A record
/// without the fields from `serving_hash` on thus has the encoding and the hash that it had before those fields existed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionRecord {
    /// The version that this record defines.
    pub version: Version,
    /// The hash of the preceding version's record, or zeros.
    pub previous_hash: Digest,
    /// The uploads that were added to the preceding version.
    pub list: ListSummary,
    /// In the differential-privacy mode, the IDs of the leader's and the helper's noise in this round.
    pub noise_contributions: Option<[Digest; 2]>,
    /// See [`VersionRecord::compute_model_hash`].
    pub model_hash: Digest,
    /// The same function of the serving shards' hashes, if the version has serving shards.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serving_hash: Option<Digest>,
    /// The round's operator updates, and the parameters in force.
    #[serde(default, skip_serializing_if = "OperatorChanges::is_empty")]
    pub changes: OperatorChanges,
    /// See [`VersionRecord::compute_gram_hash`]. Only a version that was built under the ranking rule has a Gram matrix.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gram_hash: Option<Digest>,
    /// What both operators have abandoned since the preceding version, and of this version's round.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<Loss>,
    /// The additions and removals of tracks up to this version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub catalog: Option<CatalogRecord>,
    /// The sum of the round's reports for the quality signal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quality: Option<QualityCounts>,
}

const NOISE_FLAG: u8 = 1;
const SERVING_FLAG: u8 = 2;
const CHANGES_FLAG: u8 = 4;
const GRAM_FLAG: u8 = 8;
const LOSSES_FLAG: u8 = 16;
const CATALOG_FLAG: u8 = 32;
const QUALITY_FLAG: u8 = 64;

impl BorshSerialize for VersionRecord {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            version,
            previous_hash,
            list,
            noise_contributions,
            model_hash,
            serving_hash,
            changes,
            gram_hash,
            losses,
            catalog,
            quality,
        } = self;
        let losses = Some(losses).filter(|losses| !losses.is_empty());
        let changes = Some(changes).filter(|changes| !changes.is_empty());
        let flags = noise_contributions.map_or(0, |_| NOISE_FLAG)
            | serving_hash.map_or(0, |_| SERVING_FLAG)
            | changes.map_or(0, |_| CHANGES_FLAG)
            | gram_hash.map_or(0, |_| GRAM_FLAG)
            | losses.map_or(0, |_| LOSSES_FLAG)
            | catalog.map_or(0, |_| CATALOG_FLAG)
            | quality.map_or(0, |_| QUALITY_FLAG);
        BorshSerialize::serialize(&(version, previous_hash, list, flags), writer)?;
        let mut hashes = noise_contributions.iter().flatten().chain([model_hash]).chain(serving_hash);
        hashes.try_for_each(|hash| BorshSerialize::serialize(hash, writer))?;
        changes.map_or(Ok(()), |changes| BorshSerialize::serialize(changes, writer))?;
        gram_hash.map_or(Ok(()), |hash| BorshSerialize::serialize(&hash, writer))?;
        losses.map_or(Ok(()), |losses| BorshSerialize::serialize(losses, writer))?;
        catalog.map_or(Ok(()), |catalog| BorshSerialize::serialize(&catalog, writer))?;
        quality.map_or(Ok(()), |quality| BorshSerialize::serialize(&quality, writer))
    }
}

impl BorshDeserialize for VersionRecord {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (version, previous_hash, list, flags): (_, _, _, u8) = BorshDeserialize::deserialize_reader(reader)?;
        if flags & !(NOISE_FLAG | SERVING_FLAG | CHANGES_FLAG | GRAM_FLAG | LOSSES_FLAG | CATALOG_FLAG | QUALITY_FLAG)
            != 0
        {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("a record has unknown flags={flags}")));
        }
        let noise_contributions = (flags & NOISE_FLAG != 0).then(|| <_>::deserialize_reader(reader)).transpose()?;
        let model_hash = Digest::deserialize_reader(reader)?;
        let serving_hash = (flags & SERVING_FLAG != 0).then(|| Digest::deserialize_reader(reader)).transpose()?;
        let changes = (flags & CHANGES_FLAG != 0).then(|| OperatorChanges::deserialize_reader(reader)).transpose()?;
        if changes.as_ref().is_some_and(OperatorChanges::is_empty) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a record must omit empty changes"));
        }
        let changes = changes.unwrap_or_default();
        let gram_hash = (flags & GRAM_FLAG != 0).then(|| Digest::deserialize_reader(reader)).transpose()?;
        let losses = (flags & LOSSES_FLAG != 0).then(|| Vec::<Loss>::deserialize_reader(reader)).transpose()?;
        if losses.as_ref().is_some_and(Vec::is_empty) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a record must omit empty losses"));
        }
        let losses = losses.unwrap_or_default();
        let catalog = (flags & CATALOG_FLAG != 0).then(|| CatalogRecord::deserialize_reader(reader)).transpose()?;
        let quality = (flags & QUALITY_FLAG != 0).then(|| <_>::deserialize_reader(reader)).transpose()?;
        Ok(Self {
            version,
            previous_hash,
            list,
            noise_contributions,
            model_hash,
            serving_hash,
            changes,
            gram_hash,
            losses,
            catalog,
            quality,
        })
    }
}

impl VersionRecord {
    /// Returns the geometry of this version.
    pub fn get_geometry(&self, deployment: &Deployment) -> Geometry {
        deployment.get_first_parameters().apply_changes(self.changes.parameters).get_geometry()
    }

    /// Returns the hash that a header and the next record name.
    pub fn compute_hash(&self) -> Digest {
        hash_value(Domain::VersionRecord, &self.fold_optional_fields())
    }

    /// Returns the record that is hashed, whose `model_hash` also covers the fields from `serving_hash` on.
    /// Every release can verify it.
    pub fn fold_optional_fields(&self) -> Self {
        let mut record = self.fold_hashes();
        if let Some(parameters) = record.changes.parameters.take() {
            record.model_hash = hash_value(Domain::ChangedParameters, &(record.model_hash, parameters));
        }
        if let Some(gram_hash) = record.gram_hash.take() {
            record.model_hash = hash_value(Domain::GramModel, &(record.model_hash, gram_hash));
        }
        record
    }

    /// Returns the shortest record with the same hash that still shows `change_count`, the parameters in force and
    /// `gram_hash`.
    pub fn fold_for_fetch(&self) -> Self {
        if self.changes.change_count == 0 { self.fold_hashes() } else { self.fold_serving_hash() }
    }

    /// Folds `serving_hash`, and then `losses`, `catalog` and `quality`.
    fn fold_serving_hash(&self) -> Self {
        let fold = |serving_hash| hash_value(Domain::ServedModel, &(self.model_hash, serving_hash));
        let mut model_hash = self.serving_hash.map_or(self.model_hash, fold);
        if !self.losses.is_empty() {
            model_hash = hash_value(Domain::Losses, &(model_hash, &self.losses));
        }
        if let Some(catalog) = self.catalog {
            model_hash = hash_value(Domain::CatalogModel, &(model_hash, catalog));
        }
        if let Some(quality) = self.quality {
            model_hash = hash_value(Domain::QualityModel, &(model_hash, quality));
        }
        Self { model_hash, serving_hash: None, losses: Vec::new(), catalog: None, quality: None, ..self.clone() }
    }

    /// Returns the shortest record with the same hash that still shows the parameters in force.
    fn fold_hashes(&self) -> Self {
        let folded = self.fold_serving_hash();
        let mut model_hash = folded.model_hash;
        let folded_changes = OperatorChanges { parameters: None, ..self.changes };
        if !folded_changes.is_empty() {
            model_hash = hash_value(Domain::ChangedModel, &(model_hash, folded_changes));
        }
        let changes = OperatorChanges { parameters: self.changes.parameters, ..OperatorChanges::default() };
        Self { model_hash, changes, ..folded }
    }

    /// Hashes the Gram matrix of a version's serving rows.
    pub fn compute_gram_hash(gram: &Gram) -> Digest {
        hash_value(Domain::Gram, gram)
    }

    /// Hashes a manifest: the BLAKE3 hash of each shard's rows, as little-endian `i32`.
    pub fn compute_model_hash(manifest: &[Digest]) -> Digest {
        hash_value(Domain::Model, &manifest)
    }
}

/// A record with the header of the block that published it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedVersion {
    /// The published record.
    pub record: VersionRecord,
    /// A header whose `record_hash` is the hash of `record`.
    pub header: CosignedHeader,
}

impl SignedVersion {
    /// Returns the record if both operators published it.
    pub fn verify(&self, deployment: &Deployment) -> Result<&VersionRecord, Error> {
        self.header.verify(deployment)?.check_record(&self.record)?;
        Ok(&self.record)
    }
}
