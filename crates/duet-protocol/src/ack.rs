//! The proof, signed by both operators, that an upload is in a round.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::codec::{WIRE_VERSION, check_length, read_wire_version};
use crate::merkle::{MerkleTree, compute_root};
use crate::{CosignedHeader, Deployment, Digest, Domain, Error, Round, UploadId, VersionRecord, encode, hash_value};

/// Uploads share a leaf so that the ledger hashes once for many of them.
const UPLOADS_PER_LEAF: usize = 16;

/// The length of every encoded ack: 296 bytes of header, 238 of record, 272 of leaf and 33 for each of the 27 levels
/// of a round of 2^31 uploads, rounded up and padded with zeros.
pub const ACK_BYTES: usize = 1728;

/// Shows that some uploads are in one round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct InclusionProof {
    /// The round that holds `uploads`.
    pub round: Round,
    /// The uploads of one leaf.
    pub uploads: Vec<UploadId>,
    /// The siblings from the leaf upwards, each with whether it is the left child.
    pub path: Vec<(bool, Digest)>,
}

/// The body of a successful upload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Ack {
    /// The block that answered the attempt or, if `record` is set, the block that published the round.
    pub header: CosignedHeader,
    /// Set if the upload was found in a published list. `proof` then leads to that list's root.
    pub record: Option<VersionRecord>,
    /// Leads to the header's `ack_root` unless `record` is set.
    pub proof: InclusionProof,
}

impl Ack {
    /// Returns the round that both operators assigned to `upload_id`.
    pub fn verify(&self, deployment: &Deployment, upload_id: UploadId) -> Result<Round, Error> {
        let header = self.header.verify(deployment)?;
        let expected_root = match &self.record {
            None => header.ack_root,
            Some(record) => {
                header.check_record(record)?;
                record.list.root
            }
        };
        let InclusionProof { round, uploads, path } = &self.proof;
        if !uploads.contains(&upload_id) || compute_root(hash_leaf(*round, uploads), path) != expected_root {
            return Err(Error::NotIncluded(upload_id));
        }
        Ok(*round)
    }

    /// Returns the encoding, padded to [`ACK_BYTES`].
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode(self);
        bytes.resize(bytes.len().max(ACK_BYTES), 0);
        bytes
    }

    /// Decodes the output of [`Ack::encode`] of any release, and rejects every other byte string.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, Error> {
        check_length("the ack", ACK_BYTES, bytes.len())?;
        // Apps and auditors keep acks, whose layout is the same in every wire version.
        match bytes {
            [1..WIRE_VERSION, rest @ ..] => bytes = rest,
            _ => read_wire_version(&mut bytes)?,
        }
        let ack = <Self as BorshDeserialize>::deserialize(&mut bytes)?;
        if bytes.iter().any(|&byte| byte != 0) {
            return Err(std::io::Error::other("the padding of the ack is not zero").into());
        }
        Ok(ack)
    }
}

/// A Merkle tree over uploads and their rounds.
#[derive(Clone, Debug)]
pub struct UploadTree {
    leaves: Vec<(Round, Vec<UploadId>)>,
    tree: MerkleTree,
}

impl UploadTree {
    /// Builds the tree. Each run of uploads with the same round is split into leaves of 16.
    pub fn new(uploads: &[(Round, UploadId)]) -> Self {
        let leaves: Vec<(Round, Vec<UploadId>)> = uploads
            .chunk_by(|left, right| left.0 == right.0)
            .flat_map(|run| run.chunks(UPLOADS_PER_LEAF))
            .map(|leaf| (leaf[0].0, leaf.iter().map(|(_, id)| *id).collect()))
            .collect();
        let tree = MerkleTree::new(leaves.iter().map(|(round, ids)| hash_leaf(*round, ids)).collect());
        Self { leaves, tree }
    }

    /// Builds the tree of a round's list.
    pub fn from_list(round: Round, list: &[UploadId]) -> Self {
        Self::new(&list.iter().map(|id| (round, *id)).collect::<Vec<_>>())
    }

    /// Returns the root.
    pub fn get_root(&self) -> Digest {
        self.tree.get_root()
    }

    /// Returns one proof for each leaf, in order.
    pub fn list_proofs(&self) -> impl Iterator<Item = InclusionProof> {
        (0..self.leaves.len()).map(|index| self.get_proof(index))
    }

    /// Returns the proof of the first leaf that holds `upload_id`.
    pub fn find_proof(&self, upload_id: UploadId) -> Option<InclusionProof> {
        self.leaves.iter().position(|(_, ids)| ids.contains(&upload_id)).map(|index| self.get_proof(index))
    }

    fn get_proof(&self, leaf_index: usize) -> InclusionProof {
        let (round, uploads) = self.leaves[leaf_index].clone();
        InclusionProof { round, uploads, path: self.tree.get_path(leaf_index) }
    }
}

fn hash_leaf(round: Round, uploads: &[UploadId]) -> Digest {
    hash_value(Domain::MerkleLeaf, &(round, uploads))
}
