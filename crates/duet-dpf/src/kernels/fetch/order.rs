//! Orders the rows of a chunk into buckets of rows that share their slots in a pair of tables.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use crate::slots::{Candidates, TABLE_COUNT, TABLE_SIZE};

/// Pair `p` consists of the tables `2 * p` and `2 * p + 1`.
pub(super) const PAIR_COUNT: usize = TABLE_COUNT / 2;
/// Consecutive buckets that share their slot in the first table. The sums of as many slots of the second table, 374 KiB
/// for a full batch, stay in the L2 cache while those of the first table pass by.
pub(super) const RUN_BUCKETS: usize = 22;
const _: () = assert!(TABLE_COUNT.is_multiple_of(2) && TABLE_SIZE.is_multiple_of(RUN_BUCKETS));

type ChunkOrders = Arc<[RowOrder; PAIR_COUNT]>;

/// The orders of earlier chunks. They depend only on the public slot hash, and take 8 bytes a row.
#[derive(Default)]
pub(crate) struct OrderCache(Mutex<Vec<(Range<usize>, ChunkOrders)>>);

impl OrderCache {
    /// Returns each pair's order of the chunk `rows`. A new chunk evicts those that it overlaps.
    pub(super) fn get_or_sort(&self, candidates: &[Candidates], rows: Range<usize>) -> ChunkOrders {
        let lock_entries = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, orders)) = lock_entries().iter().find(|(range, _)| *range == rows) {
            return orders.clone();
        }
        let orders = Arc::new(std::array::from_fn(|pair| RowOrder::sort_rows(&candidates[rows.clone()], pair)));
        let mut entries = lock_entries();
        entries.retain(|(range, _)| range.end <= rows.start || rows.end <= range.start);
        entries.push((rows, orders.clone()));
        orders
    }
}

/// The rows of a chunk, sorted for one pair of tables.
pub(super) struct RowOrder {
    pub(super) pair: usize,
    /// The rows' offsets in the chunk, bucket after bucket.
    pub(super) offsets: Vec<u32>,
    /// For each bucket, the end of its entries in `offsets`.
    bucket_ends: Vec<u32>,
}

/// The rows that have both `slots`.
pub(super) struct Bucket {
    pub(super) slots: [usize; 2],
    /// A range of [`RowOrder::offsets`].
    pub(super) entries: Range<usize>,
}

impl RowOrder {
    pub(super) fn list_buckets(&self) -> impl Iterator<Item = Bucket> {
        let mut start = 0;
        self.bucket_ends.iter().enumerate().map(move |(bucket, &end)| {
            let run = bucket / RUN_BUCKETS;
            let (first, second) = (run % TABLE_SIZE, run / TABLE_SIZE * RUN_BUCKETS + bucket % RUN_BUCKETS);
            Bucket {
                slots: [2 * self.pair * TABLE_SIZE + first, (2 * self.pair + 1) * TABLE_SIZE + second],
                entries: std::mem::replace(&mut start, end as usize)..end as usize,
            }
        })
    }

    /// Sorts by counting.
    fn sort_rows(candidates: &[Candidates], pair: usize) -> Self {
        let get_bucket = |row: &Candidates| {
            let (first, second) = (row.get_position(2 * pair), row.get_position(2 * pair + 1));
            (second / RUN_BUCKETS * TABLE_SIZE + first) * RUN_BUCKETS + second % RUN_BUCKETS
        };
        let mut cursors = vec![0; TABLE_SIZE * TABLE_SIZE];
        for row in candidates {
            cursors[get_bucket(row)] += 1;
        }
        let mut start = 0;
        for cursor in &mut cursors {
            start += std::mem::replace(cursor, start);
        }
        let mut offsets = vec![0; candidates.len()];
        for (offset, row) in (0..).zip(candidates) {
            let cursor = &mut cursors[get_bucket(row)];
            offsets[*cursor as usize] = offset;
            *cursor += 1;
        }
        Self { pair, offsets, bucket_ends: cursors }
    }
}
