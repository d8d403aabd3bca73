//! The calls that co-sign an index, copy it, and answer a fetch of its pages.

use duet_protocol::{Digest, IndexRecord, MaskedAnswer, Payload, Signature, Signed, SignedIndex, Version};

use super::method::{PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Helper: starts to build the index of `version` from this worker's serving table.
    Worker StartIndexBuild { version: Version } -> Result<(), Failure>, callers: [PEER_WORKER];
    /// Helper: signs the leader's record if this worker has built the same index. `None` means that it is still building.
    Worker SignIndex { record: Signed<IndexRecord> } -> Option<Signature>, callers: [PEER_WORKER];
    /// Returns the newest index in this worker's memory.
    Worker GetIndex {} -> Option<SignedIndex>, callers: [WORKER, PEER_WORKER];
    /// Returns the public part that has `hash`, and the hash of each chunk of that index's pages.
    Worker ReadPublicIndex { hash: Digest } -> (Payload, Vec<Digest>), callers: [WORKER, PEER_WORKER], bulk: true;
    /// Returns one chunk of the pages of an index.
    Worker ReadIndexChunk { version: Version, chunk_index: u32 } -> Payload, callers: [WORKER, PEER_WORKER], bulk: true;
    /// Leader: returns the response to a page fetch that a phone has sent to a worker without an index.
    Worker ForwardPageFetch { request: Payload, token: String } -> Result<Payload, Failure>, callers: [WORKER], bulk: true;
    /// Helper: answers page fetches, each with its token, from the index of `version`.
    Worker RelayPageFetches { version: Version, fetches: Vec<(Payload, String)> }
        -> Result<Vec<Result<MaskedAnswer, Failure>>, Failure>, callers: [PEER_WORKER], bulk: true;
}
