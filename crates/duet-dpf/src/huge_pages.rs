//! Memory on huge pages, for large buffers. In a virtual machine a page walk takes several times as long without them.

use std::alloc::{Layout, handle_alloc_error};
use std::io;
use std::ops::{Deref, DerefMut};

use memmap2::MmapMut;

use crate::prg::Block;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;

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
            // On small pages, a buffer that should stay in the L2 cache collides with itself, and misses the TLB.
            let byte_count =
                if layout.size() < HUGE_PAGE_BYTES / 2 { layout.size() } else { layout.size().max(HUGE_PAGE_BYTES) };
            self.0 = Some(map_huge_pages(byte_count).unwrap_or_else(|_| handle_alloc_error(layout)));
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
