//! The calls that answer a fetch, and that load the tables for it.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_control::RangeId;
use duet_control::WorkerId;
use duet_control::aggregation::VersionWidths;
use duet_protocol::{Digest, MaskedAnswer, Payload, Version};

use super::method::{PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Leader: returns the response to a fetch that a phone has sent to a worker without serving tables, and its lease.
    Worker ForwardFetch { request: Payload, token: String }
        -> Result<(Payload, Option<Lease>), Failure>, callers: [WORKER], bulk: true;
    /// Helper: answers fetches, each with its token, from one version. It also keeps their shared levels if it has space.
    Worker RelayFetches { version: Version, fetches: Vec<(Payload, String)> }
        -> Result<Vec<Result<(MaskedAnswer, Option<LeaseId>), Failure>>, Failure>, callers: [PEER_WORKER], bulk: true;
    /// Helper: ends leases, and returns their levels if it has all.
    Worker TakeLevels { ids: Vec<LeaseId> } -> Option<Vec<Payload>>, callers: [WORKER], bulk: true;
    /// Leader: returns this worker's latest version unless it precedes `min_version`, and the latest block in its status.
    Worker GetCommittedModel { min_version: Version }
        -> Result<(duet_control::ModelLocations, Option<duet_ledger::AckedBlock>), Failure>, callers: [PEER_WORKER];
    /// Returns a serving shard of the version that this worker is loading, once it has the shard.
    Worker ReadServingShard { version: Version, shard_index: u32 } -> Payload, callers: [WORKER, PEER_WORKER], bulk: true;
    /// Returns the widths of this worker's newest serving table, or `None` if for a while that stays older than `min_version`
    /// or of another range.
    Worker ReadWidths { min_version: Version, range: RangeId } -> Option<VersionWidths>, callers: [WORKER], bulk: true;
    /// Returns the public checked rows of `base_version` in this worker's `range`, or `None` if an upload with that base can
    /// enter no round.
    Worker ReadCheckedRows { base_version: Version, range: RangeId } -> Result<Option<Vec<u32>>, Failure>,
        callers: [WORKER], bulk: true;
}

/// The random name under which a helper's worker keeps the shared levels of one fetch.
pub type LeaseId = u64;

/// Where the helper keeps the shared levels of one fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaseLocation {
    /// The worker that answered the fetch.
    pub holder: WorkerId,
    /// The name of the levels at that worker.
    pub id: LeaseId,
}

/// What the leader knows of the levels that the helper keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lease {
    /// Where they are.
    pub location: LeaseLocation,
    /// Their hash.
    pub levels_hash: Digest,
}
