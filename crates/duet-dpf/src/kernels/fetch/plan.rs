//! What a scan needs of the public slot hash, computed once.

use crate::Catalog;
use crate::kernels::MAX_GROUP_NODES;
use crate::serving::{CHUNK_RECORDS, QUAD_ROWS, ROWS_PER_LEAF};
use crate::slots::{Candidates, SLOT_COUNT, TABLE_COUNT};

/// The records of a slot are padded to a multiple of this, which every back end's terms divide.
const PADDED_RECORDS: usize = 8;
/// The offset of a padding entry. Its selection bits are zero, and it reads the chunk's first record.
pub(super) const PADDING_OFFSET: u16 = CHUNK_RECORDS as u16;

pub(crate) struct ScanPlan {
    /// For each level, the slots of each node, and enough further entries to complete a group of nodes.
    pub(super) candidates: Vec<Vec<Candidates>>,
    pub(super) row_orders: Vec<ChunkOrder>,
    pub(super) quad_orders: Vec<ChunkOrder>,
    /// Of the other fields.
    hash: blake3::Hash,
}

/// The records of a chunk, once for each table, sorted by slot.
pub(super) struct ChunkOrder {
    /// Offsets in the chunk, slot after slot.
    pub(super) offsets: Vec<u16>,
    /// The number of records of each slot, without its padding.
    record_counts: [u16; SLOT_COUNT],
}

impl ScanPlan {
    pub(crate) fn new(catalog: &Catalog) -> Self {
        let row_count = catalog.row_count() as usize;
        let hash_chunks = |node_rows: usize| {
            let node_count = row_count.div_ceil(node_rows) as u32;
            (0..node_count).step_by(CHUNK_RECORDS).map(move |start| {
                let nodes = Vec::from_iter((start..node_count).take(CHUNK_RECORDS));
                catalog.get_leaf_order().hash_nodes(node_rows, &nodes)
            })
        };
        let sort_chunks = |record_rows| hash_chunks(record_rows).map(|chunk| ChunkOrder::new(&chunk)).collect();
        let hash_level = |level: usize| {
            let nodes = hash_chunks(ROWS_PER_LEAF * catalog.fetch_shape().count_leaves_per_node(level)).flatten();
            nodes.chain([Candidates::default(); MAX_GROUP_NODES]).collect()
        };
        let mut plan = Self {
            hash: [0; 32].into(),
            candidates: (0..catalog.fetch_shape().level_count()).map(hash_level).collect(),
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
        let nodes = self.candidates.iter().flatten();
        let positions = nodes.flat_map(|node| (0..TABLE_COUNT).map(|table| node.get_position(table) as u8));
        hasher.update(&Vec::from_iter(positions));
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
        let catalog = Catalog::new(9000, [1; 32]).unwrap();
        assert!(ScanPlan::new(&catalog).is_intact());
        let changes: [fn(&mut ScanPlan); 3] = [
            |plan| plan.candidates[0].swap(0, 1),
            |plan| plan.row_orders[1].offsets[5] ^= 4,
            |plan| plan.quad_orders[0].record_counts[351] ^= 1,
        ];
        for change in changes {
            let mut plan = ScanPlan::new(&catalog);
            change(&mut plan);
            assert!(!plan.is_intact());
        }
    }
}
