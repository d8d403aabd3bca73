//! Distributed multi-point function keys for private fetches and private updates.
//!
//! A phone splits a request for up to [`MAX_ROWS`] rows into a public share and one secret share for each
//! [`Party`]. Each operator evaluates its key over the whole catalog with an [`Evaluator`] or a [`FetchEvaluator`],
//! and learns nothing about the rows.
//! `docs/reference/keys.md` specifies the construction, the byte formats and the sparsity check, and
//! `docs/reference/fetch.md` the fetch.
//!
//! ```
//! use std::sync::Arc;
//!
//! use duet_dpf::{Accumulator, Backend, Catalog, Evaluator, Party, RowTotal, Sign, UpdateKey, Width};
//!
//! let catalog = Catalog::new(1000, [7; 32])?;
//! // The last lane is evaluated only at 32 bits, so a narrower pass needs it to be zero.
//! let lanes = std::array::from_fn(|lane| if lane < 67 { -5 } else { 0 });
//! let (shares, _) = duet_dpf::generate_update(&catalog, &[(42, lanes)], &mut rand::rng())?;
//!
//! let evaluator = Evaluator::new(catalog.clone(), Backend::detect());
//! let layout = Arc::new(evaluator.create_layout(vec![Some(Width::Bits8); 1000]));
//! let mut totals = Vec::new();
//! for party in [Party::Leader, Party::Helper] {
//!     let key = UpdateKey::decode(&catalog, party, &shares.public_share, shares.secret_share(party))?;
//!     let mut accumulator = Accumulator::new(layout.clone())?;
//!     evaluator.accumulate(&[&key], Sign::Plus, &mut accumulator)?;
//!     totals.push(accumulator.read_totals(42..43));
//! }
//! let mut opened = totals.remove(0);
//! duet_dpf::combine_totals(&[Some(Width::Bits8)], &mut opened, Sign::Minus, &totals[0])?;
//! let total = RowTotal::decode(Width::Bits8, &opened);
//! assert_eq!((total.lanes, total.compute_residual()), (lanes, 0));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

pub mod bench;
mod blocks;
mod catalog;
mod catalog_range;
mod check;
mod coding;
mod error;
mod feistel;
mod fetch;
mod field;
mod huge_pages;
mod kernels;
mod lane_pairs;
mod memory_checksum;
mod memory_pool;
mod partial_check;
mod pool;
mod positions;
mod prg;
mod proof;
mod range;
mod sections;
mod serving;
mod shares;
mod slots;
mod totals;
mod tree;
mod update;
mod wraps;

pub use catalog::{Catalog, MAX_CATALOG_ROWS};
pub use catalog_range::CatalogRange;
pub use check::{Challenge, CheckState};
pub use error::Error;
pub use fetch::{
    FETCH_RANGE_ROWS, FetchDecoder, FetchEvaluator, FetchKey, add_answer, generate_fetch, generate_session,
};
pub use huge_pages::map_huge_pages;
pub use kernels::Backend;
pub use memory_pool::MemoryPool;
pub use partial_check::{KeyTerms, PartialCheck};
pub use range::{CheckedRows, RangeAnswer, RangeChallenge, RangeChoices, RangeLimits, Verdict};
pub use sections::get_default_section_rows;
pub use serving::{SERVING_ROW_BYTES, ServingRow, ServingTable, serve_row};
pub use shares::{COMPACT_FORMAT_VERSION, KeyShares, Party};
pub use totals::{RowTotal, Sign, Width, combine_totals, count_total_bytes};
pub use tree::SessionTree;
pub use update::{
    Accumulator, Evaluator, Layout, LegacyUpdateKey, UpdateKey, corrupt_update, generate_compact_update,
    generate_update, generate_update_from_totals, verify_update,
};

/// The most rows that one key can fetch or update.
pub const MAX_ROWS: usize = 300;
/// The most rows of a [compact](generate_compact_update) update key: one for each cuckoo table.
pub const MAX_COMPACT_ROWS: usize = slots::TABLE_COUNT;
/// Lanes in a row: a 64-number embedding and 4 auxiliary lanes.
pub const LANE_COUNT: usize = 68;
/// The first lanes of a row, which hold its embedding.
pub const EMBEDDING_LANE_COUNT: usize = 64;
/// Size of a row in little-endian encoding.
pub const ROW_BYTES: usize = 4 * LANE_COUNT;
/// Shards of the model start at a multiple of this many rows.
pub const TILE_ROWS: usize = 1024;
/// The most keys that an [`Evaluator`] adds in one pass over an accumulator. It is near full speed from 8 keys.
pub const UPDATE_BATCH_SIZE: usize = 64;
/// Keys in one call at which [`FetchEvaluator::answer_fetches`] reaches full speed.
pub const FETCH_BATCH_SIZE: usize = 128;

/// One row of the model, or a change to it. All arithmetic on lanes wraps.
pub type Row = [i32; LANE_COUNT];

// Blocks, lanes and field elements are cast to and from their little-endian wire encodings.
const _: () = assert!(cfg!(target_endian = "little"), "duet-dpf requires a little-endian target");
