//! The calls that co-sign an index, copy it, and answer a fetch of its pages.

use std::sync::Arc;

use duet_control::{RangeId, WorkerId};
use duet_model::{Gram, GramSums};
use duet_protocol::{Digest, IndexRecord, MaskedAnswer, Payload, Signature, Signed, SignedIndex, Version};

use super::FetchShares;
use super::method::{PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Helper: starts to build the index of `version` from its operator's serving tables, or to reissue `source` for it.
    Worker StartIndexBuild { version: Version, source: Option<SignedIndex> } -> Result<(), Failure>, callers: [PEER_WORKER];
    /// Copies the rows of this worker's `range` for a build, and returns the number of their parts.
    Worker CopyIndexRows { version: Version, range: RangeId } -> Result<u32, Failure>, callers: [WORKER];
    /// Returns the term of one copied part in the Gram matrix of a version whose manifest has none.
    Worker SumIndexRows { version: Version, part_index: u32 } -> GramSums, callers: [WORKER];
    /// Returns the entries of one copied part, and frees the earlier parts.
    Worker EncodeIndexRows { version: Version, part_index: u32, gram: Arc<Gram> } -> Payload, callers: [WORKER], bulk: true;
    /// Returns once this worker has copied its planes of `signed` from the worker that has built it.
    Worker LoadIndex { signed: SignedIndex, builder: WorkerId } -> (), callers: [WORKER];
    /// Helper: signs the leader's record if this worker has built the same index. `None` means that it is still building.
    Worker SignIndex { record: Signed<IndexRecord> } -> Option<Signature>, callers: [PEER_WORKER];
    /// Returns the newest index in this worker's memory, if it has the planes of `range` or none is named.
    Worker GetIndex { range: Option<RangeId> } -> Option<SignedIndex>, callers: [WORKER, PEER_WORKER];
    /// Returns the newest index that this worker has, also if it precedes a growth, and the range of its planes.
    Worker GetIndexSource {} -> Option<(SignedIndex, RangeId)>, callers: [WORKER];
    /// Returns the public part that has `hash`, and the hash of each chunk of that index's pages.
    Worker ReadPublicIndex { hash: Digest } -> (Payload, Vec<Digest>), callers: [WORKER, PEER_WORKER], bulk: true;
    /// Returns one chunk of a plane of an index.
    Worker ReadIndexChunk { version: Version, chunk_index: u32 } -> Payload, callers: [WORKER, PEER_WORKER], bulk: true;
    /// Leader: returns the response to a page fetch that a phone has sent to a worker without an index.
    Worker ForwardPageFetch { request: Payload, token: String } -> Result<Payload, Failure>, callers: [WORKER], bulk: true;
    /// Returns the answers to each of `keys` from the planes of this worker's `range`, one after the other.
    Worker ScanPlanes { version: Version, range: RangeId, keys: Vec<FetchShares> } -> Result<Vec<Payload>, Failure>,
        callers: [WORKER], bulk: true;
    /// Helper: answers page fetches, each with its token, from the index of `version`.
    Worker RelayPageFetches { version: Version, fetches: Vec<(Payload, String)> }
        -> Result<Vec<Result<MaskedAnswer, Failure>>, Failure>, callers: [PEER_WORKER], bulk: true;
}
