//! Passes the memory of one serving table or accumulator on to the next.
//!
//! A worker needs a second accumulator from a seal until the publication, and a second table from then until the new
//! version is served. One mapping serves as both in turn. Faulting in new pages takes up to 4 s for each GiB in a virtual
//! machine.

use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use memmap2::MmapMut;

use crate::huge_pages::HUGE_PAGE_BYTES;
use crate::{CatalogRange, Width, map_huge_pages};

/// A mapping has room for this much, so that a table or an accumulator of 16 bits fits in any. Unused pages take no memory.
const MIN_CAPACITY_BYTES_PER_ROW: usize = 160;

/// Keeps the last dropped buffer that covered all rows of a range.
pub struct MemoryPool {
    row_count: usize,
    /// Has several only after [`Self::prefault_mappings`].
    idle_mappings: Mutex<Vec<MmapMut>>,
    /// The number of mappings that have been created.
    mapping_count: AtomicUsize,
}

/// Page-aligned bytes.
pub(crate) struct PooledMemory {
    /// `None` only during the drop.
    mapping: Option<MmapMut>,
    byte_count: usize,
    /// Takes the mapping back, unless it is too small to keep.
    pool: Option<Arc<MemoryPool>>,
}

impl MemoryPool {
    /// Returns an empty pool.
    pub fn new(range: impl Into<CatalogRange>) -> Arc<Self> {
        Arc::new(Self {
            row_count: range.into().row_count() as usize,
            idle_mappings: Mutex::default(),
            mapping_count: 0.into(),
        })
    }

    /// Faults in mappings until `mapping_count` have been created, so that no upload waits for a new accumulator's pages.
    pub fn prefault_mappings(&self, mapping_count: usize) -> io::Result<()> {
        while self.mapping_count.load(Ordering::Relaxed) < mapping_count {
            let mut mapping = self.create_mapping(self.count_min_bytes())?;
            mapping[..self.count_min_bytes()].fill(0);
            self.lock_mappings().push(mapping);
        }
        Ok(())
    }

    pub(crate) fn allocate_zeroed(self: &Arc<Self>, byte_count: usize) -> io::Result<PooledMemory> {
        if byte_count < self.count_min_bytes() {
            return Ok(PooledMemory { mapping: Some(map_huge_pages(byte_count)?), byte_count, pool: None });
        }
        let idle_mapping = self.lock_mappings().pop();
        let mapping = match idle_mapping.filter(|mapping| mapping.len() >= byte_count) {
            Some(mut mapping) => {
                mapping[..byte_count].fill(0);
                release_pages(&mut mapping, byte_count.next_multiple_of(HUGE_PAGE_BYTES));
                mapping
            }
            None => self.create_mapping(byte_count)?,
        };
        Ok(PooledMemory { mapping: Some(mapping), byte_count, pool: Some(self.clone()) })
    }

    fn create_mapping(&self, byte_count: usize) -> io::Result<MmapMut> {
        self.mapping_count.fetch_add(1, Ordering::Relaxed);
        // A later round's totals may be a little larger.
        map_huge_pages((byte_count + byte_count / 8).max(self.row_count * MIN_CAPACITY_BYTES_PER_ROW))
    }

    /// Returns the size of the smallest buffer that covers all rows.
    fn count_min_bytes(&self) -> usize {
        self.row_count * Width::Bits4.get_total_bytes()
    }

    fn lock_mappings(&self) -> MutexGuard<'_, Vec<MmapMut>> {
        self.idle_mappings.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns the pages from `offset` on to the system. A failure only leaves them in memory.
#[allow(unsafe_code, reason = "releasing pages changes their contents")]
fn release_pages(mapping: &mut MmapMut, offset: usize) {
    if offset < mapping.len() {
        // SAFETY: the range is within the mapping, whose exclusive borrow excludes any other reference to its bytes.
        #[cfg(unix)]
        let _ = unsafe {
            mapping.unchecked_advise_range(memmap2::UncheckedAdvice::DontNeed, offset, mapping.len() - offset)
        };
    }
}

impl Deref for PooledMemory {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.mapping.as_deref().unwrap_or_default()[..self.byte_count]
    }
}

impl DerefMut for PooledMemory {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.mapping.as_deref_mut().unwrap_or_default()[..self.byte_count]
    }
}

impl Drop for PooledMemory {
    fn drop(&mut self) {
        if let Some(pool) = &self.pool {
            // The earlier mappings are unmapped after the lock is released.
            let _earlier_mappings = std::mem::replace(&mut *pool.lock_mappings(), Vec::from_iter(self.mapping.take()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_and_accumulators_reuse_one_zeroed_mapping_that_a_small_buffer_does_not_displace() {
        const ROW_COUNT: usize = 100_000;
        let pool =
            Arc::new(MemoryPool { row_count: ROW_COUNT, idle_mappings: Mutex::default(), mapping_count: 0.into() });
        pool.prefault_mappings(1).unwrap();
        let use_memory = |bytes_per_row| {
            let mut memory = pool.allocate_zeroed(ROW_COUNT * bytes_per_row).unwrap();
            assert!(memory.iter().all(|byte| *byte == 0));
            memory.fill(1);
            (memory.as_ptr(), !pool.lock_mappings().is_empty())
        };
        let [accumulator, table, small, next_accumulator] = [80, 113, 20, 85].map(use_memory);
        assert_eq!([table, next_accumulator], [(accumulator.0, false); 2]);
        assert_eq!((small.1, pool.mapping_count.load(Ordering::Relaxed)), (true, 1));
        assert!(!use_memory(280).1, "a mapping that is too small is released");
    }
}
