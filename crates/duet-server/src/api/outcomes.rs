//! The calls that find what became of an earlier upload.

use duet_io::Payload;
use duet_ledger::{Receipt, UploadStatus};
use duet_protocol::{
    DeviceId, Digest, InclusionProof, LastListing, OutcomeQuery, Round, Signature, Signed, SignedListing, UploadId,
    Version,
};

use super::method::{COORDINATOR, PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Helper: signs a receipt with which the ledger acks an upload if it is in a round, and never adds it to one.
    Worker SignQueryReceipt { query: OutcomeQuery, token: String } -> Result<Signed<Receipt>, Failure>, callers: [PEER_WORKER];
    /// Helper: signs that an upload is in no round and can enter none. The inner failure says why no worker would.
    Worker SignExpiry { query: OutcomeQuery, token: String } -> Result<Result<Signature, Failure>, Failure>, callers: [PEER_WORKER];
    /// Returns what the published versions of a current ledger show about an upload.
    Primary GetUploadStatus { upload_id: UploadId, base_version: Version } -> UploadStatus, callers: [WORKER];
    /// Returns the latest listed upload of a device.
    Primary GetLastListing { device: DeviceId } -> Option<LastListing>, callers: [WORKER];
    /// Helper: signs the latest listed upload of the token's subject.
    Worker SignLastListing { token: String } -> Result<Option<SignedListing>, Failure>, callers: [PEER_WORKER];
    /// Returns one page of this coordinator's listing records from `start_key` on, and the start of the next page.
    Coordinator ReadListings { start_key: u64 } -> (Payload, Option<u64>), callers: [COORDINATOR], bulk: true;
    /// Looks for an upload in the list of a published round.
    Worker SearchList { round: Round, list_hash: Digest, upload_id: UploadId } -> Option<InclusionProof>, callers: [WORKER];
}
