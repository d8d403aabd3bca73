//! Memory on huge pages, for large buffers. In a virtual machine a page walk takes several times as long without them.

use std::alloc::{Layout, handle_alloc_error};
use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use memmap2::MmapMut;

use crate::prg::Block;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Covers the accumulators of one round: that of its first pass, and one of a further pass.
const MAX_IDLE_MAPPINGS: usize = 2;

/// Returns at least `byte_count` zero bytes, on huge pages if the system has them and they would fill at least one.
pub fn map_huge_pages(byte_count: usize) -> io::Result<MmapMut> {
    if byte_count < HUGE_PAGE_BYTES {
        return MmapMut::map_anon(byte_count);
    }
    // Linux aligns a mapping to a huge page only if it consists of whole ones.
    let memory = MmapMut::map_anon(byte_count.next_multiple_of(HUGE_PAGE_BYTES))?;
    #[cfg(target_os = "linux")]
    let _ = memory.advise(memmap2::Advice::HugePage);
    Ok(memory)
}

/// A large buffer of blocks.
#[derive(Default)]
pub(crate) struct MappedBlocks(Option<MmapMut>);

impl MappedBlocks {
    /// Returns the first `block_count` blocks with their earlier contents, or zeros if the buffer had to grow.
    pub(crate) fn reserve(&mut self, block_count: usize) -> &mut [Block] {
        if self.len() < block_count {
            let layout = Layout::array::<Block>(block_count).expect("block_count fits the address space");
            self.0 = Some(map_huge_pages(layout.size()).unwrap_or_else(|_| handle_alloc_error(layout)));
        }
        &mut self[..block_count]
    }
}

impl Deref for MappedBlocks {
    type Target = [Block];

    #[inline(always)]
    fn deref(&self) -> &[Block] {
        self.0.as_deref().map_or(&[], bytemuck::cast_slice)
    }
}

impl DerefMut for MappedBlocks {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [Block] {
        self.0.as_deref_mut().map_or(&mut [], bytemuck::cast_slice_mut)
    }
}

/// Keeps the most recently dropped large mappings, so that each round does not fault in new pages.
#[derive(Default)]
pub(crate) struct MemoryPool(Mutex<Vec<MmapMut>>);

impl MemoryPool {
    pub(crate) fn allocate_zeroed(self: &Arc<Self>, byte_count: usize) -> io::Result<PooledMemory> {
        let fits = |mapping: &mut MmapMut| (byte_count..byte_count + byte_count / 2).contains(&mapping.len());
        let idle_mapping = self.lock_mappings().extract_if(.., fits).next();
        let mapping = match idle_mapping {
            Some(mut mapping) => {
                mapping[..byte_count].fill(0);
                mapping
            }
            // The spare pages stay unmapped unless a later round's totals are a little larger.
            None => map_huge_pages(byte_count + byte_count / 8)?,
        };
        Ok(PooledMemory { mapping: Some(mapping), byte_count, pool: self.clone() })
    }

    fn lock_mappings(&self) -> MutexGuard<'_, Vec<MmapMut>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Page-aligned bytes that return to their [`MemoryPool`].
pub(crate) struct PooledMemory {
    /// `None` only during the drop.
    mapping: Option<MmapMut>,
    byte_count: usize,
    pool: Arc<MemoryPool>,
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
        let mut mappings = self.pool.lock_mappings();
        mappings.extend(self.mapping.take().filter(|mapping| mapping.len() >= HUGE_PAGE_BYTES));
        if mappings.len() > MAX_IDLE_MAPPINGS {
            // The field is unmapped after the lock is released.
            self.mapping = Some(mappings.remove(0));
        }
    }
}
