//! The memory of accumulators and model versions, which reuse the same few tables.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use anyhow::{Context, Result};
use duet_dpf::{ROW_BYTES, Row, map_huge_pages};
use memmap2::MmapMut;
use parking_lot::Mutex;
use rayon::prelude::*;

/// Two versions and two accumulators. Further tables are unmapped as soon as they are dropped.
const MAX_RETAINED_TABLES: usize = 4;
/// Each thread clears whole huge pages.
const CLEAR_CHUNK_BYTES: usize = 4 << 20;

/// Reuses dropped tables, because faulting in new pages took up to 4 s for each GiB in a virtual machine.
#[derive(Clone, Default)]
pub(crate) struct TablePool(Arc<Mutex<PoolState>>);

#[derive(Default)]
struct PoolState {
    spare_memory: Vec<MmapMut>,
    in_use_count: usize,
}

/// Rows on huge pages where the system has them, which makes evaluation about 10% faster.
pub(crate) struct Table {
    /// `None` only while the table is dropped.
    memory: Option<MmapMut>,
    /// The size of the rows. `memory` may be longer, to fill its last huge page.
    size_bytes: usize,
    pool: TablePool,
}

impl TablePool {
    /// Returns `row_count` rows of zeros. `row_count` must be the same in every call.
    pub(crate) fn take(&self, row_count: usize) -> Result<Table> {
        let size_bytes = row_count * ROW_BYTES;
        let mut memory = {
            let mut state = self.0.lock();
            let memory = state.spare_memory.pop().map_or_else(|| map_huge_pages(size_bytes), Ok);
            let memory = memory.with_context(|| format!("cannot allocate a table of {row_count} rows"))?;
            state.in_use_count += 1;
            memory
        };
        // For new memory, this spreads the page faults over the threads.
        memory[..size_bytes].par_chunks_mut(CLEAR_CHUNK_BYTES).for_each(|chunk| chunk.fill(0));
        Ok(Table { memory: Some(memory), size_bytes, pool: self.clone() })
    }

    #[cfg(test)]
    pub(crate) fn has_spare(&self) -> bool {
        !self.0.lock().spare_memory.is_empty()
    }
}

impl Table {
    /// Returns the encoding of the rows `rows`.
    pub(crate) fn get_bytes(&self, rows: std::ops::Range<u32>) -> &[u8] {
        bytemuck::cast_slice(&self[rows.start as usize..rows.end as usize])
    }
}

impl Deref for Table {
    type Target = [Row];

    fn deref(&self) -> &[Row] {
        bytemuck::cast_slice(&self.memory.as_deref().unwrap_or_default()[..self.size_bytes])
    }
}

impl DerefMut for Table {
    fn deref_mut(&mut self) -> &mut [Row] {
        bytemuck::cast_slice_mut(&mut self.memory.as_deref_mut().unwrap_or_default()[..self.size_bytes])
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        let mut state = self.pool.0.lock();
        state.in_use_count -= 1;
        if state.in_use_count + state.spare_memory.len() < MAX_RETAINED_TABLES {
            state.spare_memory.extend(self.memory.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_table_is_reused_and_cleared() {
        let pool = TablePool::default();
        let mut table = pool.take(3).unwrap();
        table[2].fill(7);
        drop(table);
        assert!(pool.has_spare());
        let table = pool.take(3).unwrap();
        assert!(!pool.has_spare());
        assert_eq!(table.get_bytes(0..3), [0; 3 * ROW_BYTES]);
    }

    #[test]
    fn a_table_that_ends_within_a_huge_page_has_only_its_rows() {
        let mut table = TablePool::default().take(10_000).unwrap();
        assert_eq!((table.len(), table.iter_mut().count()), (10_000, 10_000));
    }

    #[test]
    fn tables_beyond_the_limit_are_not_retained() {
        let pool = TablePool::default();
        drop(Vec::from_iter((0..MAX_RETAINED_TABLES + 2).map(|_| pool.take(1).unwrap())));
        assert_eq!(pool.0.lock().spare_memory.len(), MAX_RETAINED_TABLES);
    }
}
