//! The range check, which rejects an upload whose values no phone that follows the rule could send.
//!
//! Each operator sums its share of the rows into secret buckets, and scales each projection of them to a quotient. The
//! operators then test privately that all quotients differ by 0 or 1. `docs/reference/range-check.md` is the specification.

mod buckets;
mod cells;
mod challenge;
mod comparison;
mod limits;
mod plaintext;
mod projections;
mod transfers;

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) use self::buckets::{BucketSums, RowSecret, add_lanes};
pub(crate) use self::cells::{CELL_BUCKETS, CELL_TABLES, CellSigns};
pub use self::challenge::{CheckedRows, RangeChallenge};
pub(crate) use self::comparison::{Comparison, ComparisonInputs};
pub use self::comparison::{RangeAnswer, RangeChoices};
pub use self::limits::RangeLimits;
pub(crate) use self::limits::{
    ACTIVITY_BUCKETS, ACTIVITY_RUN_LENGTH, ACTIVITY_TABLES, EMBEDDING_BUCKETS, EMBEDDING_TABLES, SCALAR_BUCKETS,
    SCALAR_TABLES,
};
pub(crate) use self::projections::Projections;
pub(crate) use self::transfers::{DEALT_BYTES, deal_transfers};

/// The result of both checks of an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// The upload passed both checks.
    Valid,
    /// The upload failed the sparsity check: its key changes too many rows, or its proof is wrong.
    Malformed,
    /// The upload passed the sparsity check and failed the range check.
    OutOfRange,
}

impl Verdict {
    /// Combines the results of the sparsity check and of the range check.
    pub fn new(is_well_formed: bool, is_in_range: bool) -> Self {
        match (is_well_formed, is_in_range) {
            (false, _) => Self::Malformed,
            (true, false) => Self::OutOfRange,
            (true, true) => Self::Valid,
        }
    }
}
