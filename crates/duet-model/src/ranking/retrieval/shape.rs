//! The sizes of an index. They follow from the catalog's row count alone, so no request depends on an index's contents.

/// The entries in a page.
pub const PAGE_ENTRY_COUNT: usize = 14;
/// The pages that a refresh fetches, which is the capacity of one fetch key.
pub const FETCHED_PAGE_COUNT: usize = 300;

/// What the clusters and the public tracks share of the public part. Its landmarks and its Gram matrix take 181,000 bytes.
const SHARED_BYTES: u32 = 815_000;
const CLUSTER_BYTES: u32 = 38;
const PUBLIC_TRACK_BYTES: u32 = 42;
/// In a large catalog a centroid gains more than a public track does, so these take three quarters of [`SHARED_BYTES`].
const MAX_CLUSTER_COUNT: u32 = 16_384;
/// A small catalog has this many tracks in pages, or half of its tracks. All of those pages fit in one fetch.
const MIN_PAGED_COUNT: u32 = 2_400;
/// The mean size of a cluster is at least this, because half of its last page is unused.
const MIN_CLUSTER_SIZE: u32 = 2 * PAGE_ENTRY_COUNT as u32;

/// How an index divides a catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexShape {
    /// The tracks that every phone downloads.
    pub public_count: u32,
    /// The pages of the private table, which suffice for any sizes of the clusters.
    pub page_count: u32,
}

impl IndexShape {
    /// Returns the shape of every index of a catalog that has `row_count` rows.
    pub fn new(row_count: u32) -> Self {
        let max_public_count = (SHARED_BYTES - CLUSTER_BYTES * count_clusters(row_count)) / PUBLIC_TRACK_BYTES;
        let public_count = max_public_count.min(row_count - MIN_PAGED_COUNT.min(row_count / 2));
        let paged_count = row_count - public_count;
        Self { public_count, page_count: paged_count / PAGE_ENTRY_COUNT as u32 + count_clusters(paged_count) }
    }
}

/// Returns the most clusters into which `track_count` tracks are divided.
pub(super) fn count_clusters(track_count: u32) -> u32 {
    (track_count / MIN_CLUSTER_SIZE).clamp(1, MAX_CLUSTER_COUNT)
}
