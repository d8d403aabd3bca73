//! The calls that store, find and read blobs.

use duet_control::WorkerInfo;
use duet_ledger::BlobId;
use duet_protocol::{Payload, Version};

use super::method::{ADMIN, COORDINATOR, PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Returns the workers that store a blob, and then those that have a damaged copy.
    Primary LocateBlob { id: BlobId } -> Vec<WorkerInfo>, callers: [WORKER, ADMIN];
    /// Stores a blob durably on this worker.
    Worker StoreBlob { id: BlobId, bytes: Payload } -> Result<(), Failure>, callers: [WORKER, ADMIN], bulk: true;
    /// Stores a shard, given its whole bytes or a delta, as a delta if it can. Returns false if it lacks that delta's base.
    Worker StoreShard { id: BlobId, bytes: Payload } -> Result<bool, Failure>, callers: [WORKER], bulk: true;
    /// Returns this worker's file of a shard, unverified, if that is a delta against `base`.
    Worker ReadDelta { id: BlobId, base: BlobId } -> Option<Payload>, callers: [WORKER], bulk: true;
    /// Returns the delta from which this worker has derived a serving shard of the version that it is loading, if it has.
    Worker ReadServingDelta { version: Version, shard_index: u32 } -> Option<Payload>, callers: [WORKER], bulk: true;
    /// Returns a blob from this worker's disk or, if `searches_operator`, from any of its operator's nodes.
    Worker ReadBlob { id: BlobId, searches_operator: bool } -> Payload, callers: [WORKER, COORDINATOR, ADMIN, PEER_WORKER], bulk: true;
    /// Returns what is left of this worker's file of a blob, unverified.
    Worker ReadDamagedCopy { id: BlobId } -> Option<Payload>, callers: [WORKER], bulk: true;
    /// Returns what is left of the file `id` on this operator's holders of `blob`, which is `id` or depends on it, if this
    /// worker has `--share-damaged-copies`.
    Worker ReadDamagedCopies { blob: BlobId, id: BlobId } -> Vec<Payload>, callers: [PEER_WORKER], bulk: true;
    /// Fails unless this worker's device holds an intact copy of a blob that the worker is not deleting.
    Worker VerifyCopy { id: BlobId } -> (), callers: [WORKER];
}
