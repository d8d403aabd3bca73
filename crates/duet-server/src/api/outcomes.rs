//! The calls that find what became of an earlier upload.

use duet_ledger::Receipt;
use duet_protocol::{Digest, InclusionProof, OutcomeQuery, Round, Signed, UploadId};

use super::method::{PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Helper: signs a receipt with which the ledger acks an upload if it is in a round, and never adds it to one.
    Worker SignQueryReceipt { query: OutcomeQuery, token: String } -> Result<Signed<Receipt>, Failure>, callers: [PEER_WORKER];
    /// Looks for an upload in the list of a published round.
    Worker SearchList { round: Round, list_hash: Digest, upload_id: UploadId } -> Option<InclusionProof>, callers: [WORKER];
}
