//! Names for the immutable files that workers store. Each name holds the hash of the file.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::{Gram, QualityCounts};
use duet_protocol::{Digest, OperatorUpdate, Round, UpdateOrigin, Version, VersionRecord};

/// Names a segment: uploads that were checked and stored together, with the same bytes on both operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct SegmentId {
    /// The ledger's epoch when the segment was written. References to it are void once that epoch is closed.
    pub epoch: u64,
    /// The hash of the segment.
    pub hash: Digest,
}

/// Names anything that a worker stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "the fields are the coordinates and the hash of the blob")]
pub enum BlobId {
    /// Whole uploads, with both operators' sealed shares.
    Segment(SegmentId),
    /// Consecutive rows of one version.
    Shard { version: Version, index: u32, hash: Digest },
    /// The IDs of the uploads in one round.
    List { round: Round, hash: Digest },
    /// The rows of one shard, in the form in which phones fetch them. `has_reversal` says that the shard's build
    /// also produced a part of the version's reversal, so that a primary can tell a missing part from none.
    ServingShard { version: Version, index: u32, hash: Digest, has_reversal: bool },
    /// The rows of an operator update that lie in one shard.
    UpdatePart { origin: UpdateOrigin, index: u32, hash: Digest },
}

/// In an encoded [`Manifest`], this bit of the number of shards says that a Gram matrix follows the other fields. A manifest
/// without one thus has the encoding of every release.
const GRAM_FLAG: u32 = 1 << 31;
/// The same for the quality counts.
const QUALITY_FLAG: u32 = 1 << 30;

/// The hashes of the blobs of one version, and the sums that their builders have reported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Manifest {
    /// The hash of each [`BlobId::Shard`].
    pub shards: Vec<Digest>,
    /// The hash of each [`BlobId::ServingShard`], or nothing if the version has no serving shards.
    pub serving_shards: Vec<Digest>,
    /// The parts of the reversal that the next version applies. See [`OperatorUpdate::parts`].
    pub reversal_parts: BTreeMap<u32, Digest>,
    /// The Gram matrix of the serving rows, if the version was built under the ranking rule.
    pub gram: Option<Arc<Gram>>,
    /// The version's [`VersionRecord::quality`].
    pub quality: Option<QualityCounts>,
}

impl BlobId {
    /// Returns the BLAKE3 hash of the blob's bytes.
    pub fn get_hash(&self) -> Digest {
        match *self {
            Self::Segment(SegmentId { hash, .. })
            | Self::Shard { hash, .. }
            | Self::List { hash, .. }
            | Self::ServingShard { hash, .. }
            | Self::UpdatePart { hash, .. } => hash,
        }
    }

    /// Returns the shards of `version` that have the given `hashes`.
    pub fn list_shards(version: Version, hashes: &[Digest]) -> impl Iterator<Item = Self> {
        (0..).zip(hashes).map(move |(index, &hash)| Self::Shard { version, index, hash })
    }

    /// Returns the parts of `update`.
    pub fn list_update_parts(update: &OperatorUpdate) -> impl Iterator<Item = Self> {
        update.parts.iter().map(|(&index, &hash)| Self::UpdatePart { origin: update.origin, index, hash })
    }
}

impl Manifest {
    /// Returns the manifest of a version without serving shards.
    pub fn from_shards(shards: Vec<Digest>) -> Self {
        Self { shards, ..Self::default() }
    }

    /// Returns the version's [`VersionRecord::model_hash`].
    pub fn compute_model_hash(&self) -> Digest {
        VersionRecord::compute_model_hash(&self.shards)
    }

    /// Returns the version's [`VersionRecord::serving_hash`].
    pub fn compute_serving_hash(&self) -> Option<Digest> {
        (!self.serving_shards.is_empty()).then(|| VersionRecord::compute_model_hash(&self.serving_shards))
    }

    /// Returns the version's [`VersionRecord::gram_hash`].
    pub fn compute_gram_hash(&self) -> Option<Digest> {
        self.gram.as_deref().map(VersionRecord::compute_gram_hash)
    }

    /// Returns the serving shards, if this is the manifest of `version`.
    pub fn list_serving_shards(&self, version: Version) -> impl Iterator<Item = BlobId> {
        (0..).zip(&self.serving_shards).map(move |(index, &hash)| {
            let has_reversal = self.reversal_parts.contains_key(&index);
            BlobId::ServingShard { version, index, hash, has_reversal }
        })
    }

    /// Returns the reversal that the next version applies, if this is the manifest of `version` and there is one.
    pub fn get_reversal(&self, version: Version) -> Option<OperatorUpdate> {
        (!self.reversal_parts.is_empty())
            .then(|| OperatorUpdate { origin: UpdateOrigin::Reversal(version), parts: self.reversal_parts.clone() })
    }

    /// Returns the blobs that an export of `version` reads: its shards, and then the parts of its reversal.
    pub fn list_model_blobs(&self, version: Version) -> impl Iterator<Item = BlobId> {
        let reversal_parts = Vec::from_iter(self.get_reversal(version).iter().flat_map(BlobId::list_update_parts));
        BlobId::list_shards(version, &self.shards).chain(reversal_parts)
    }

    /// Returns the blobs that workers load `version` from: its serving shards, or its exact shards if it has none.
    pub fn list_serving_sources(&self, version: Version) -> Vec<BlobId> {
        if self.serving_shards.is_empty() {
            BlobId::list_shards(version, &self.shards).collect()
        } else {
            self.list_serving_shards(version).collect()
        }
    }

    /// Returns whether `record` commits to exactly this manifest.
    pub fn matches(&self, record: &VersionRecord) -> bool {
        (self.compute_model_hash(), self.compute_serving_hash()) == (record.model_hash, record.serving_hash)
            && (self.compute_gram_hash(), self.quality) == (record.gram_hash, record.quality)
            && self.get_reversal(record.version).map(|update| update.compute_hash()) == record.changes.next_reversal
    }
}

impl BorshSerialize for Manifest {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { shards, serving_shards, reversal_parts, gram, quality } = self;
        let flags = gram.as_ref().map_or(0, |_| GRAM_FLAG) | quality.map_or(0, |_| QUALITY_FLAG);
        (shards.len() as u32 | flags).serialize(writer)?;
        shards.iter().try_for_each(|hash| hash.serialize(writer))?;
        (serving_shards, reversal_parts).serialize(writer)?;
        gram.iter().try_for_each(|gram| gram.serialize(writer))?;
        quality.iter().try_for_each(|quality| quality.serialize(writer))
    }
}

impl BorshDeserialize for Manifest {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = u32::deserialize_reader(reader)?;
        let shards = (0..prefix & !(GRAM_FLAG | QUALITY_FLAG))
            .map(|_| Digest::deserialize_reader(reader))
            .collect::<io::Result<_>>()?;
        let (serving_shards, reversal_parts) = BorshDeserialize::deserialize_reader(reader)?;
        let gram = (prefix & GRAM_FLAG != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        let quality = (prefix & QUALITY_FLAG != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        Ok(Self { shards, serving_shards, reversal_parts, gram, quality })
    }
}
