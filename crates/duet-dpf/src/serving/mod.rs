//! What operators answer fetches from: compact rows, and the hashes that authenticate them.

mod merkle;
mod row;
mod table;

pub(crate) use self::merkle::{QUAD_ROWS, QuadRecord, ROWS_PER_LEAF, RowRecord, TreeHasher};
pub use self::row::{SERVING_ROW_BYTES, ServingRow, serve_row};
pub use self::table::ServingTable;
pub(crate) use self::table::{CHUNK_RECORDS, STRIPE_ROWS, Stripe};
