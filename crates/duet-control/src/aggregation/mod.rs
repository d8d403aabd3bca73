//! The decisions of a worker while it sums a round.
//!
//! A round's first pass evaluates each row at its predicted [`Width`](duet_dpf::Width) into accumulators, whose
//! [`AccumulatorState`] tracks what they hold. A [`SumNode`] adds them up for each shard, and a [`ShardVerifier`] tests
//! the opened totals. It asks for further passes over the rows that fail, of which the last is decided by a [`Vote`].

mod accumulator;
mod messages;
mod multiset;
mod prediction;
mod sum_tree;
mod verification;
mod vote;
mod widths;

use std::time::Duration;

pub use accumulator::{AccumulatorState, Change};
pub use messages::{
    AccumulatorReport, AggregationCommand, AggregationEvent, Assignment, FurtherPass, PartId, PassId, ReducePlan,
    Source, StoredBatch, Verification,
};
pub use multiset::{MultisetHash, UploadSet};
pub use prediction::WidthHistory;
pub use sum_tree::{SumNode, SumTrees};
pub use verification::ShardVerifier;
pub use vote::Vote;
pub use widths::{PassKind, RowWidths, TotalQuery, VersionWidths};

/// If a worker lacks the memory for wide rows, the further passes that exist at once cover at most one in this many rows of a range.
pub const FURTHER_PASS_SLICE_COUNT: usize = 16;

/// A worker keeps the keys of a new segment for this long, which outlasts its submission. If the ledger lists it later, its
/// batches are loaded from disk like those of a lost accumulator.
pub const CLAIM_LIFETIME: Duration = Duration::from_secs(10);
