//! The sizes of an index. They follow from the catalog's row count alone, so no request depends on an index's contents.

/// The entries in a page.
pub const PAGE_ENTRY_COUNT: usize = 14;
/// The pages that a refresh fetches, which is the capacity of one fetch key.
pub const FETCHED_PAGE_COUNT: usize = 300;
/// With the landmarks and the clusters, these keep the public part below 1,000,000 bytes.
const MAX_PUBLIC_COUNT: u32 = 15_000;
const MAX_CLUSTER_COUNT: u32 = 4_096;
/// A small catalog has this many tracks in pages, or half of its tracks. All of those pages fit in one fetch.
const MIN_PAGED_COUNT: u32 = 2_400;
/// The mean size of a cluster is at least this, because half of its last page is unused.
const MIN_CLUSTER_SIZE: u32 = 2 * PAGE_ENTRY_COUNT as u32;

/// How an index divides a catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexShape {
    /// The tracks that every phone downloads.
    pub public_count: u32,
    /// The most clusters into which the other tracks are divided.
    pub cluster_count: u32,
    /// The pages of the private table, which suffice for any sizes of the clusters.
    pub page_count: u32,
}

impl IndexShape {
    /// Returns the shape of every index of a catalog that has `row_count` rows.
    pub fn new(row_count: u32) -> Self {
        let public_count = (row_count - MIN_PAGED_COUNT.min(row_count / 2)).min(MAX_PUBLIC_COUNT);
        let paged_count = row_count - public_count;
        let cluster_count = (paged_count / MIN_CLUSTER_SIZE).clamp(1, MAX_CLUSTER_COUNT);
        Self { public_count, cluster_count, page_count: paged_count / PAGE_ENTRY_COUNT as u32 + cluster_count }
    }
}
