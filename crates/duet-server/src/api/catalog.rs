//! Additions and removals of tracks.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_control::CatalogObstacle;
use duet_ledger::{AgreedCatalogUpdate, CatalogUpdate, Endorsement};
use duet_protocol::{MutableParameters, Signed};

use super::method::{ADMIN, PEER_COORDINATOR, define_methods};

define_methods! {
    /// Returns what the next catalog update must build on.
    Primary GetCatalogStatus {} -> CatalogStatus, callers: [ADMIN];
    /// Leader: takes `update` a step toward its agreement. After a success the next block has it, unless that block is lost.
    Primary ProposeCatalogUpdate { update: Arc<CatalogUpdate> } -> Result<(), CatalogObstacle>, callers: [ADMIN];
    /// Helper: endorses `update` once its workers store it, if it follows the policy.
    Primary EndorseCatalogUpdate { update: Arc<CatalogUpdate> } -> Result<Signed<Endorsement>, CatalogObstacle>,
        callers: [PEER_COORDINATOR];
}

/// The state of a chain's catalog updates.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CatalogStatus {
    /// The number of agreed catalog updates.
    pub update_count: u64,
    /// The number of agreed co-signed changes.
    pub change_count: u64,
    /// Whether all of those are published. Only then can another update be agreed.
    pub is_settled: bool,
    /// Whether the open round has uploads, but too few to be sealed.
    pub awaits_phones: bool,
    /// The parameters of the latest version.
    pub parameters: MutableParameters,
    /// The unassigned rows of that version.
    pub unassigned_rows: Range<u32>,
    /// The latest agreed catalog updates, oldest first.
    pub recent_updates: Vec<AgreedCatalogUpdate>,
}
