//! What a scan needs of the public slot hash, computed once.

use super::selections::STEP_LEAVES;
use crate::kernels::tree::{Entry, GroupFormat, KeyKind, MAX_SUBTREE_LEAVES, Subtree, SubtreePlanner, pad_entries};
use crate::serving::{CHUNK_RECORDS, QUAD_ROWS, ROWS_PER_LEAF, STRIPE_ROWS};
use crate::slots::{Candidates, SLOT_COUNT, TABLE_COUNT};
use crate::{Backend, CatalogRange};

/// Rows whose selection bits are computed while a group's correction words are in the cache.
pub(crate) const WINDOW_ROWS: usize = MAX_SUBTREE_LEAVES * ROWS_PER_LEAF;
const _: () = assert!(WINDOW_ROWS.is_multiple_of(STRIPE_ROWS));
/// The records of a slot are padded to a multiple of this, which every back end's terms divide.
const PADDED_RECORDS: usize = 8;
/// The offset of a padding entry. Its selection bits are zero, and it reads the chunk's first record.
pub(super) const PADDING_OFFSET: u16 = CHUNK_RECORDS as u16;

pub(crate) struct ScanPlan {
    pub(super) windows: Vec<Window>,
    pub(super) row_orders: Vec<ChunkOrder>,
    pub(super) quad_orders: Vec<ChunkOrder>,
    /// Of the other fields.
    hash: blake3::Hash,
}

/// The leaves of [`WINDOW_ROWS`] rows, padded to whole steps, and their ancestors.
pub(super) struct Window {
    pub(super) subtree: Subtree,
    pub(super) leaves: Vec<Entry>,
}

/// The records of a chunk, once for each table, sorted by slot.
pub(super) struct ChunkOrder {
    /// Offsets in the chunk, slot after slot.
    pub(super) offsets: Vec<u16>,
    /// The number of records of each slot, without its padding.
    record_counts: [u16; SLOT_COUNT],
}

impl ScanPlan {
    pub(crate) fn new(range: &CatalogRange, backend: Backend) -> Self {
        let (catalog, shape, rows) = (range.catalog(), range.catalog().fetch_shape(), range.rows());
        let hash_level = |level| range.hash_level(ROWS_PER_LEAF * shape.count_leaves_per_node(level));
        let candidates = &Vec::from_iter((0..shape.level_count()).map(hash_level));
        let planner =
            SubtreePlanner { format: GroupFormat::new(catalog, KeyKind::Fetch, backend), candidates, is_dense: true };
        let plan_window = |indices: &[u32]| {
            let leaves = pad_entries(planner.list_leaf_entries(indices), STEP_LEAVES);
            Window { subtree: planner.plan_subtree(indices, [(&leaves, 1)]), leaves }
        };
        let leaves = Vec::from_iter(rows.start / ROWS_PER_LEAF as u32..rows.end.div_ceil(ROWS_PER_LEAF as u32));
        let sort_chunks =
            |record_rows| range.hash_level(record_rows).candidates.chunks(CHUNK_RECORDS).map(ChunkOrder::new).collect();
        let mut plan = Self {
            hash: [0; 32].into(),
            windows: leaves.chunks(WINDOW_ROWS / ROWS_PER_LEAF).map(plan_window).collect(),
            row_orders: sort_chunks(1),
            quad_orders: sort_chunks(QUAD_ROWS),
        };
        plan.hash = plan.compute_hash();
        plan
    }

    /// Returns whether the plan's memory is unchanged.
    pub(crate) fn is_intact(&self) -> bool {
        self.compute_hash() == self.hash
    }

    fn compute_hash(&self) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        for Window { subtree, leaves } in &self.windows {
            for entries in subtree.levels.iter().chain([leaves]) {
                hasher.update(bytemuck::cast_slice(entries));
            }
        }
        for order in self.row_orders.iter().chain(&self.quad_orders) {
            hasher.update(bytemuck::cast_slice(&order.offsets)).update(bytemuck::cast_slice(&order.record_counts));
        }
        hasher.finalize()
    }
}

impl ChunkOrder {
    /// Returns the start of each slot's entries in `offsets`, and its number of records.
    #[inline(always)]
    pub(super) fn list_slots(&self) -> impl Iterator<Item = (usize, usize)> {
        let mut end = 0;
        self.record_counts.iter().map(move |&record_count| {
            let start = end;
            end += usize::from(record_count).next_multiple_of(PADDED_RECORDS);
            (start, record_count.into())
        })
    }

    /// Sorts by counting.
    fn new(candidates: &[Candidates]) -> Self {
        let list_slots = |record: &Candidates| std::array::from_fn::<_, TABLE_COUNT, _>(|table| record.get_slot(table));
        let mut order = Self { offsets: Vec::new(), record_counts: [0; SLOT_COUNT] };
        candidates.iter().flat_map(list_slots).for_each(|slot| order.record_counts[slot] += 1);
        let mut cursors: Vec<usize> = order.list_slots().map(|(start, _)| start).collect();
        let entry_count = order.record_counts.iter().map(|&count| usize::from(count).next_multiple_of(PADDED_RECORDS));
        order.offsets = vec![PADDING_OFFSET; entry_count.sum()];
        for (offset, record) in (0..).zip(candidates) {
            for slot in list_slots(record) {
                order.offsets[cursors[slot]] = offset;
                cursors[slot] += 1;
            }
        }
        order
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_to_any_part_of_a_plan_is_detected() {
        let range = crate::Catalog::new(30_000, [1; 32]).unwrap().into();
        assert!(ScanPlan::new(&range, Backend::detect()).is_intact());
        let changes: [fn(&mut ScanPlan); 4] = [
            |plan| plan.windows[0].leaves.swap(0, 1),
            |plan| plan.windows[0].subtree.levels[0].swap(0, 1),
            |plan| plan.row_orders[1].offsets[5] ^= 4,
            |plan| plan.quad_orders[0].record_counts[351] ^= 1,
        ];
        for change in changes {
            let mut plan = ScanPlan::new(&range, Backend::detect());
            change(&mut plan);
            assert!(!plan.is_intact());
        }
    }
}
