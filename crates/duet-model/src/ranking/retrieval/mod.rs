//! The index, from which a phone finds its best tracks in the whole catalog. `docs/reference/index.md` specifies it.
//!
//! Every phone downloads the [`PublicIndex`], which holds the tracks with the longest embeddings and the centroids of all
//! others. It then privately fetches its own tracks' rows and the pages nearest to them, and keeps a [`TrackCache`].
//!
//! Both operators must build the same bytes, so a build uses integers, and IEEE 754's exact operations in a fixed order.

mod build;
mod cache;
mod clusters;
mod entry;
mod evaluation;
mod public;
mod shape;

pub use self::build::Index;
pub use self::cache::TrackCache;
pub use self::entry::{Entry, Page};
pub use self::evaluation::IndexedPredictor;
pub use self::public::{OwnTracks, PublicIndex};
pub use self::shape::{FETCHED_PAGE_COUNT, IndexShape, PAGE_ENTRY_COUNT};
