//! Distributed multi-point function keys for private fetches and private updates.
//!
//! A phone splits a request for up to [`MAX_ROWS`] rows into a public share and one secret share for each
//! [`Party`]. Each operator evaluates its key over the whole catalog with an [`Evaluator`], and learns nothing
//! about the rows. `docs/keys.md` specifies the construction, the byte formats and the sparsity check.
//!
//! ```
//! use duet_dpf::{Backend, Catalog, Evaluator, LANE_COUNT, Party, UpdateKey, generate_update};
//!
//! let catalog = Catalog::new(1000, [7; 32])?;
//! let (shares, _) = generate_update(&catalog, &[(42, [5; LANE_COUNT])], &mut rand::rng())?;
//!
//! let evaluator = Evaluator::new(catalog.clone(), Backend::detect());
//! let mut sums = [vec![[0; LANE_COUNT]; 1000], vec![[0; LANE_COUNT]; 1000]];
//! for (party, sum) in [Party::Leader, Party::Helper].into_iter().zip(&mut sums) {
//!     let key = UpdateKey::decode(&catalog, party, &shares.public_share, shares.secret_share(party))?;
//!     evaluator.accumulate_updates(&[key], 0, sum);
//! }
//! assert_eq!(sums[0][42][0].wrapping_sub(sums[1][42][0]), 5);
//! assert_eq!(sums[0][43], sums[1][43]);
//! # Ok::<(), duet_dpf::Error>(())
//! ```

pub mod bench;
mod blocks;
mod catalog;
mod check;
mod error;
mod evaluator;
mod fetch;
mod field;
mod huge_pages;
mod kernels;
pub mod narrow;
mod pool;
mod positions;
mod prg;
mod proof;
mod serving;
mod shares;
mod slots;
mod totals;
mod tree;
mod update;

pub use catalog::{Catalog, MAX_CATALOG_ROWS};
pub use check::{Challenge, CheckState};
pub use error::Error;
pub use evaluator::Evaluator;
pub use fetch::{FETCH_RANGE_ROWS, FetchDecoder, FetchEvaluator, FetchKey, add_answer, generate_fetch};
pub use huge_pages::map_huge_pages;
pub use kernels::Backend;
pub use narrow::{Accumulator, Layout, LegacyUpdateKey};
pub use serving::{SERVING_ROW_BYTES, ServingRow, ServingTable, serve_row};
pub use shares::{KeyShares, Party};
pub use totals::{RowTotal, Sign, Width, combine_totals, count_total_bytes};
pub use update::{UpdateKey, corrupt_update, generate_update};

/// The most rows that one key can fetch or update.
pub const MAX_ROWS: usize = 300;
/// Lanes in a row: a 64-number embedding and 4 auxiliary lanes.
pub const LANE_COUNT: usize = 68;
/// The first lanes of a row, which hold its embedding.
pub const EMBEDDING_LANE_COUNT: usize = 64;
/// Size of a row in little-endian encoding.
pub const ROW_BYTES: usize = 4 * LANE_COUNT;
/// A row range passed to an [`Evaluator`] starts at a multiple of this.
pub const TILE_ROWS: usize = 1024;
/// Keys in one call at which [`Evaluator::accumulate_updates`] reaches full speed.
pub const UPDATE_BATCH_SIZE: usize = 64;
/// Rows in one call at which [`Evaluator::accumulate_updates`] reaches full speed. Half as many cost 4% more each.
pub const UPDATE_RANGE_ROWS: usize = 32 * TILE_ROWS;
/// Keys in one call at which [`FetchEvaluator::answer_fetches`] reaches full speed.
pub const FETCH_BATCH_SIZE: usize = 64;

/// One row of the model, or a change to it. All arithmetic on lanes wraps.
pub type Row = [i32; LANE_COUNT];

// Blocks, lanes and field elements are cast to and from their little-endian wire encodings.
const _: () = assert!(cfg!(target_endian = "little"), "duet-dpf requires a little-endian target");
