//! What operators answer fetches from.

mod row;

pub use self::row::{SERVING_ROW_BYTES, ServingRow};
