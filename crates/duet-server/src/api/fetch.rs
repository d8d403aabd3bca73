//! The calls that answer a fetch, and that load the tables for it.

use duet_control::aggregation::VersionWidths;
use duet_protocol::{MaskedAnswer, Payload, Version};

use super::method::{PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Leader: returns the response to a fetch that a phone has sent to a worker without serving tables.
    Worker ForwardFetch { request: Payload, token: String } -> Result<Payload, Failure>, callers: [WORKER], bulk: true;
    /// Helper: answers fetches, each with its token, from one version.
    Worker RelayFetches { version: Version, fetches: Vec<(Payload, String)> }
        -> Result<Vec<Result<MaskedAnswer, Failure>>, Failure>, callers: [PEER_WORKER], bulk: true;
    /// Leader: returns this worker's latest version unless it precedes `min_version`, and the latest block in its status.
    Worker GetCommittedModel { min_version: Version }
        -> Result<(duet_control::ModelLocations, Option<duet_ledger::AckedBlock>), Failure>, callers: [PEER_WORKER];
    /// Returns a serving shard of the version that this worker is loading, once it has the shard.
    Worker ReadServingShard { version: Version, shard_index: u32 } -> Payload, callers: [WORKER, PEER_WORKER], bulk: true;
    /// Returns the widths of this worker's newest serving table, or `None` if that stays older than `min_version` for a while.
    Worker ReadWidths { min_version: Version } -> Option<VersionWidths>, callers: [WORKER], bulk: true;
}
