//! Calls that read and restore the records, models and lists of published versions.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use duet_control::AbsentVersions;
use duet_ledger::{BlobId, KeptVersions, SignedModel};
use duet_protocol::{OperatorUpdate, Payload, Round, SignedVersion, Version};

use super::method::{ADMIN, COORDINATOR, PEER_COORDINATOR, WORKER, define_methods};
use crate::record_page::RecordPage;

define_methods! {
    /// Returns the list of a round that is sealed or was published recently.
    Primary ReadList { round: Round } -> Option<Payload>, callers: [WORKER], bulk: true;
    /// Returns a published version whose list is retained.
    Primary GetVersion { version: Version } -> Option<SignedVersion>, callers: [WORKER, ADMIN];
    /// Returns the retained operator updates that produced a version.
    Primary GetOperatorUpdates { version: Version } -> Vec<OperatorUpdate>, callers: [WORKER, ADMIN];
    /// Returns some of the latest records in `versions`, newest first.
    Primary GetRecords { versions: Range<Version> } -> Vec<Arc<SignedVersion>>, callers: [PEER_COORDINATOR];
    /// Returns some of the latest models before `end` that are not in `known_versions`, newest first.
    Primary GetModels { end: Version, known_versions: BTreeSet<Version> } -> Vec<SignedModel>,
        callers: [PEER_COORDINATOR], bulk: true;
    /// Returns the first page that either operator keeps, and the complete pages whose last record this ledger has.
    Primary ListRecordPages {} -> (RecordPage, BTreeSet<RecordPage>), callers: [WORKER];
    /// Returns the records of `page`, newest first, up to the first that this ledger lacks.
    Primary GetRecordPage { page: RecordPage } -> Vec<Arc<SignedVersion>>, callers: [WORKER];
    /// Returns the versions that this operator keeps. An answer that is out of date names more.
    Primary GetKeptVersions {} -> KeptVersions, callers: [PEER_COORDINATOR];
    /// Returns the part of `candidates` that this operator does not store, if it can tell. Its lists begin at `first_list`.
    Primary FindMissingVersions { candidates: AbsentVersions } -> Option<AbsentVersions>,
        callers: [PEER_COORDINATOR];
    /// Returns those of `blobs` that have all their copies at this operator, and that it has not evicted.
    Primary FindReplicatedBlobs { blobs: Vec<BlobId> } -> Vec<BlobId>, callers: [PEER_COORDINATOR];
    /// Returns the latest model that this worker has recorded, unless it precedes `min_version`.
    Worker GetRecordedModel { min_version: Version } -> Option<SignedModel>, callers: [COORDINATOR];
    /// Returns the pages of old records for which this worker has a file.
    Worker ListStoredPages {} -> BTreeSet<RecordPage>, callers: [COORDINATOR];
    /// Returns this worker's records of `page`, newest first and unverified.
    Worker ReadStoredPage { page: RecordPage } -> Vec<Arc<SignedVersion>>, callers: [COORDINATOR];
}
