//! The calls that add accumulators, and that exchange a round's totals.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_control::aggregation::{MultisetHash, Source, SumNode, TotalQuery};
use duet_protocol::{Digest, Payload, hash_bytes};

use super::method::{PEER_WORKER, WORKER, define_methods};

define_methods! {
    /// Returns this operator's total over a co-signed list. It is the only call that releases a sum to the other operator.
    Worker GetTotal { query: TotalQuery } -> Result<Total, SumError>, callers: [PEER_WORKER], bulk: true;
    /// Computes this operator's total from `inputs`, for a worker that compares it with another's.
    Worker ComputeTotal { query: TotalQuery, inputs: Vec<SumNode> } -> Result<Total, SumError>, callers: [WORKER], bulk: true;
    /// Returns one shard of the sum of the accumulators `sources`. Such a sum never leaves the operator.
    Worker SumAccumulators { query: TotalQuery, sources: Vec<Source> } -> Result<PartialSum, SumError>,
        callers: [WORKER], bulk: true;
    /// Returns shards of this worker's accumulators, each named by its [`Source::digest`]. They never leave the operator.
    Worker ReadAccumulators { reads: Vec<(TotalQuery, Option<Digest>)> } -> Vec<Result<PartialSum, SumError>>,
        callers: [WORKER], bulk: true;
}

/// One shard of a sum of update shares.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PartialSum {
    /// The uploads in the sum.
    pub multiset_hash: MultisetHash,
    /// The rows of the query, in the encoding of [`duet_dpf::RowTotal`].
    pub totals: Payload,
    /// In a replicated pass, the hash of `totals`.
    pub hash: Option<Digest>,
}

/// One operator's total of one shard, with its noise.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Total {
    /// The rows of the query, in the encoding of [`duet_dpf::RowTotal`].
    pub totals: Payload,
    /// In a replicated pass, the hash of `totals`.
    pub hash: Option<Digest>,
    /// In the answer to [`ComputeTotal`], the hash of each input. They show which adder made two totals differ.
    pub input_hashes: Vec<Option<Digest>>,
}

impl Total {
    /// Returns whether the total has no hash or still matches it.
    pub(crate) fn is_intact(&self) -> bool {
        self.hash.is_none_or(|hash| hash == hash_bytes(&self.totals))
    }
}

/// Why a worker has returned no sum.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum SumError {
    #[error("the pass has not ended")]
    Pending,
    #[error("an accumulator has other widths than the query")]
    OtherWidths,
    #[error("{0}")]
    Failed(String),
}

impl From<anyhow::Error> for SumError {
    fn from(error: anyhow::Error) -> Self {
        Self::Failed(format!("{error:#}"))
    }
}
