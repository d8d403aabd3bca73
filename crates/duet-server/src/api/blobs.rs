//! The calls that store, find and read blobs.

use duet_control::WorkerInfo;
use duet_ledger::BlobId;
use duet_protocol::Payload;

use super::method::{ADMIN, COORDINATOR, PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Returns the workers that store a blob, and then those that have a damaged copy.
    Primary LocateBlob { id: BlobId } -> Vec<WorkerInfo>, callers: [WORKER, ADMIN];
    /// Stores a blob durably on this worker.
    Worker StoreBlob { id: BlobId, bytes: Payload } -> Result<(), Failure>, callers: [WORKER, ADMIN], bulk: true;
    /// Returns a blob from this worker's disk or, if `searches_operator`, from any of its operator's nodes.
    Worker ReadBlob { id: BlobId, searches_operator: bool } -> Payload, callers: [WORKER, COORDINATOR, ADMIN, PEER_WORKER], bulk: true;
    /// Returns what is left of this worker's copy of a blob, unverified.
    Worker ReadDamagedCopy { id: BlobId } -> Option<Payload>, callers: [WORKER], bulk: true;
    /// Returns what is left of all this operator's copies of a blob, if this worker has `--share-damaged-copies`.
    Worker ReadDamagedCopies { id: BlobId } -> Vec<Payload>, callers: [PEER_WORKER], bulk: true;
    /// Fails unless this worker's device holds an intact copy of a blob that the worker is not deleting.
    Worker VerifyCopy { id: BlobId } -> (), callers: [WORKER];
}
