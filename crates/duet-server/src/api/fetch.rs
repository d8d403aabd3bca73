//! The calls that answer a fetch, and that load the tables for it.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_control::aggregation::VersionWidths;
use duet_control::{RangeId, WorkerId};
use duet_dpf::{Catalog, FetchKey};
use duet_protocol::{Digest, MaskedAnswer, Party, Payload, Request, Version};

use super::method::{PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Leader: returns the response to a fetch that a phone has sent to a worker without serving tables, and its lease.
    Worker ForwardFetch { request: Payload, token: String }
        -> Result<(Payload, Option<Lease>), Failure>, callers: [WORKER], bulk: true;
    /// Helper: answers fetches, each with its token, from one version. It also keeps their shared levels if it has space.
    Worker RelayFetches { version: Version, fetches: Vec<(Payload, String)> }
        -> Result<Vec<Result<(MaskedAnswer, Option<LeaseId>), Failure>>, Failure>, callers: [PEER_WORKER], bulk: true;
    /// Returns the term of this worker's `range` in its operator's answer to each of `keys`.
    Worker ScanRange { version: Version, range: RangeId, keys: Vec<FetchShares> } -> Result<Vec<Payload>, Failure>,
        callers: [WORKER], bulk: true;
    /// Helper: ends leases, and returns their levels if it has all.
    Worker TakeLevels { ids: Vec<LeaseId> } -> Option<Vec<Payload>>, callers: [WORKER], bulk: true;
    /// Leader: returns this worker's latest version unless it precedes `min_version`, and the latest block in its status.
    Worker GetCommittedModel { min_version: Version }
        -> Result<(duet_control::ModelLocations, Option<duet_ledger::AckedBlock>), Failure>, callers: [PEER_WORKER];
    /// Returns a serving shard of the version that this worker is loading, once it has the shard.
    Worker ReadServingShard { version: Version, shard_index: u32 } -> Payload, callers: [WORKER, PEER_WORKER], bulk: true;
    /// Returns a serving shard from a complete table of `version`, if this worker has one.
    Worker ReadLoadedShard { version: Version, shard_index: u32 } -> Option<Payload>, callers: [WORKER], bulk: true;
    /// Returns the widths of this worker's newest serving table, or `None` if for a while that stays older than `min_version`
    /// or of another range.
    Worker ReadWidths { min_version: Version, range: RangeId } -> Option<VersionWidths>, callers: [WORKER], bulk: true;
    /// Returns the public checked rows of `base_version` in this worker's `range`, or `None` if an upload with that base can
    /// enter no round.
    Worker ReadCheckedRows { base_version: Version, range: RangeId } -> Result<Option<Vec<u32>>, Failure>,
        callers: [WORKER], bulk: true;
}

/// An operator's opened fetch key, as it is sent to the workers of other ranges. It must not leave that operator.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct FetchShares {
    public_share: Payload,
    secret_share: Vec<u8>,
}

impl FetchShares {
    /// `key` is the one that was opened from `request`.
    pub(crate) fn new(request: &Request, key: &FetchKey) -> Self {
        let public_share = Payload(request.as_bytes().slice_ref(request.get_public_share()));
        Self { public_share, secret_share: key.get_secret_share().to_vec() }
    }

    pub(crate) fn decode_key(&self, catalog: &Catalog, party: Party) -> Result<FetchKey, duet_dpf::Error> {
        FetchKey::decode(catalog, party, &self.public_share, &self.secret_share)
    }
}

impl fmt::Debug for FetchShares {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FetchShares").finish_non_exhaustive()
    }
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
