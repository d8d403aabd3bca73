//! The index, from which a phone finds its best tracks in the whole catalog.

mod shape;

pub use self::shape::{FETCHED_PAGE_COUNT, IndexShape, PAGE_ENTRY_COUNT};
