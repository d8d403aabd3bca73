//! Calls that read and restore the records, models and lists of published versions.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use duet_ledger::{RetentionState, SignedModel};
use duet_protocol::{OperatorUpdate, Payload, Round, Signed, SignedVersion, Version};

use super::method::{ADMIN, COORDINATOR, PEER_COORDINATOR, PEER_WORKER, WORKER, define_methods};
use crate::record_page::RecordPage;

define_methods! {
    /// Returns the list of a round that is sealed, was published recently, or has no upload.
    Primary ReadList { round: Round } -> Option<Payload>, callers: [WORKER], bulk: true;
    /// Returns a published version whose list is retained. It fails if no running node has the record of one.
    Primary GetVersion { version: Version } -> Option<SignedVersion>, callers: [WORKER, ADMIN];
    /// Returns the retained operator updates that produced a version.
    Primary GetOperatorUpdates { version: Version } -> Vec<OperatorUpdate>, callers: [WORKER, ADMIN];
    /// Returns some of the latest records in `versions`, newest first.
    Primary GetRecords { versions: Range<Version> } -> Vec<Arc<SignedVersion>>, callers: [PEER_COORDINATOR];
    /// Returns some of the latest models before `end` that are not in `known_versions`, newest first.
    Primary GetModels { end: Version, known_versions: BTreeSet<Version> } -> Vec<SignedModel>,
        callers: [PEER_COORDINATOR], bulk: true;
    /// Returns the first retained page, and the pages of which this ledger has a record.
    Primary ListRecordPages {} -> (RecordPage, BTreeSet<RecordPage>), callers: [WORKER];
    /// Returns this ledger's records of `page` that cannot be voided, newest first.
    Primary GetRecordPage { page: RecordPage } -> Vec<Arc<SignedVersion>>, callers: [WORKER];
    /// Helper: signs what it retained before the upgrade to a co-signed retention.
    Primary SignRetention {} -> Signed<RetentionState>, callers: [PEER_COORDINATOR];
    /// Returns the latest model that this worker has recorded, unless it precedes `min_version`.
    Worker GetRecordedModel { min_version: Version } -> Option<SignedModel>, callers: [COORDINATOR];
    /// Has this worker record `model`, unless it has a later one.
    Worker StoreModelRecord { model: SignedModel } -> (), callers: [COORDINATOR];
    /// Returns whether this worker's disk has `version` or a later one, and its block.
    Worker ConfirmModelRecord { version: Arc<SignedVersion> } -> bool, callers: [WORKER, PEER_WORKER];
    /// Returns the pages of old records for which this worker has a file.
    Worker ListStoredPages {} -> BTreeSet<RecordPage>, callers: [COORDINATOR];
    /// Returns this worker's records of `page`, newest first and unverified.
    Worker ReadStoredPage { page: RecordPage } -> Vec<Arc<SignedVersion>>, callers: [COORDINATOR];
}
