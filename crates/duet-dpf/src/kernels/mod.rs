//! The hot loops, each written once over the [`Vector`] trait and compiled for every [`Backend`].
//!
//! Everything that a kernel calls on vectors is `#[inline(always)]` and outside closures other than those of
//! [`Vector::run_step`], because a function that is
//! not inlined into the back end's entry point is compiled without that back end's instructions.

#![allow(unsafe_code)]
// Indexed loops over small arrays unroll into registers, where iterator adapters may not be inlined.
#![allow(clippy::needless_range_loop)]

mod aes_floor;
mod backends;
mod fetch;
mod matrix;
mod polynomial;
mod tree;
mod update;
mod vector;

pub(crate) use aes_floor::EncryptBlocks;
pub use backends::Backend;
pub(crate) use fetch::{AnswerFetches, FetchScratch, ScanPlan, WINDOW_ROWS};
pub(crate) use matrix::{AddProducts, Coefficients, Tile};
pub(crate) use polynomial::{ComputeWeights, EvaluateProof, SumFractions};
pub(crate) use tree::{
    GroupFormat, KeyKind, KeyParts, MAX_SUBTREE_LEAVES, PackKeys, PlaneOrder, SubtreePlanner, pad_entries,
};
pub(crate) use update::{
    AddPendingLeaves, CheckedLeaf, Chunk, ChunkCheck, ChunkSecrets, EvaluateChunk, Location, RangeSums, ReadTotals,
    TILE_LEAVES, convert_totals, plan_runs,
};
use vector::Vector;

/// A computation with its arguments, which [`Backend::run_kernel`] runs on the back end's vector type.
pub(crate) trait Kernel {
    type Output;

    /// Implementations are `#[inline(always)]`.
    fn run<V: Vector>(self) -> Self::Output;
}
