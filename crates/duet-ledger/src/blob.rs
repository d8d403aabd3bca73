//! Names for the immutable files that workers store. Each name holds the hash of the file.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Digest, Round, Version, VersionRecord};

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
    /// The rows of one shard, in the form in which phones fetch them.
    ServingShard { version: Version, index: u32, hash: Digest },
}

/// The hashes of the blobs of one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The hash of each [`BlobId::Shard`].
    pub shards: Vec<Digest>,
    /// The hash of each [`BlobId::ServingShard`], or nothing if the version has no serving shards.
    pub serving_shards: Vec<Digest>,
}

impl BlobId {
    /// Returns the BLAKE3 hash of the blob's bytes.
    pub fn get_hash(&self) -> Digest {
        match *self {
            Self::Segment(SegmentId { hash, .. })
            | Self::Shard { hash, .. }
            | Self::List { hash, .. }
            | Self::ServingShard { hash, .. } => hash,
        }
    }

    /// Returns the shards of `version` that have the given `hashes`.
    pub fn list_shards(version: Version, hashes: &[Digest]) -> impl Iterator<Item = Self> {
        (0..).zip(hashes).map(move |(index, &hash)| Self::Shard { version, index, hash })
    }

    /// Returns the serving shards of `version` that have the given `hashes`.
    pub fn list_serving_shards(version: Version, hashes: &[Digest]) -> impl Iterator<Item = Self> {
        (0..).zip(hashes).map(move |(index, &hash)| Self::ServingShard { version, index, hash })
    }
}

impl Manifest {
    /// Returns the manifest of a version without serving shards.
    pub fn from_shards(shards: Vec<Digest>) -> Self {
        Self { shards, serving_shards: Vec::new() }
    }

    /// Returns the version's [`VersionRecord::model_hash`].
    pub fn compute_model_hash(&self) -> Digest {
        VersionRecord::compute_model_hash(&self.shards)
    }

    /// Returns the version's [`VersionRecord::serving_hash`].
    pub fn compute_serving_hash(&self) -> Option<Digest> {
        (!self.serving_shards.is_empty()).then(|| VersionRecord::compute_model_hash(&self.serving_shards))
    }

    /// Returns the blobs that workers load `version` from: its serving shards, or its exact shards if it has none.
    pub fn list_serving_sources(&self, version: Version) -> Vec<BlobId> {
        if self.serving_shards.is_empty() {
            BlobId::list_shards(version, &self.shards).collect()
        } else {
            BlobId::list_serving_shards(version, &self.serving_shards).collect()
        }
    }

    /// Returns whether `record` commits to exactly this manifest.
    pub fn matches(&self, record: &VersionRecord) -> bool {
        (self.compute_model_hash(), self.compute_serving_hash()) == (record.model_hash, record.serving_hash)
    }
}
