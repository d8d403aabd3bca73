//! The calls that find what became of an earlier upload.

use duet_ledger::{Receipt, UploadStatus};
use duet_protocol::{
    DeviceId, Digest, InclusionProof, NamedListing, OutcomeQuery, Round, Signature, Signed, SignedListing, UploadId,
    Version,
};

use super::listings::Listing;
use super::method::{PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Helper: signs a receipt with which the ledger acks an upload if it is in a round, and never adds it to one.
    Worker SignQueryReceipt { query: OutcomeQuery, token: String } -> Result<Signed<Receipt>, Failure>, callers: [PEER_WORKER];
    /// Helper: signs that an upload is in no round and can enter none, under any subject if `is_final`. The inner failure says why no worker would.
    Worker SignExpiry { query: OutcomeQuery, is_final: bool, token: String } -> Result<Result<Signature, Failure>, Failure>, callers: [PEER_WORKER];
    /// Returns what the published versions of a current ledger show about an upload.
    Primary GetUploadStatus { upload_id: UploadId, device: DeviceId, base_version: Version } -> UploadStatus, callers: [WORKER];
    /// Returns the ledger's next version and a device's latest listed upload. It fails unless the ledger has published the versions before `next_version`.
    Primary GetLastListing { device: DeviceId, next_version: Version } -> (Version, Option<Listing>), callers: [WORKER];
    /// Helper: signs the latest listed upload of the token's subject, in both forms.
    Worker SignLastListing { token: String, fetched_version: Version } -> Result<Option<(SignedListing, SignedListing<NamedListing>)>, Failure>, callers: [PEER_WORKER];
    /// Looks for an upload in the list of a published round.
    Worker SearchList { round: Round, list_hash: Digest, upload_id: UploadId } -> Option<InclusionProof>, callers: [WORKER];
}
