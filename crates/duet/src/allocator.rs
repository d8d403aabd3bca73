//! The process's allocator: mimalloc for small blocks, and the C library for message buffers.
//!
//! A worker allocates and frees gigabytes of buffers a second, and a page fault for each would double the cost of an RPC.
//! mimalloc avoids those only by keeping several times the live buffers, whereas one best-fit heap keeps little more than
//! their peak. `journal/server-cpu.md` compares the allocators.
#![allow(
    unsafe_code,
    reason = "an allocator is unsafe to implement, and only the C library can be told to keep memory"
)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;

use mimalloc::MiMalloc;
use rlimit::Resource;

/// A fetch answer is above this size, and the state of a connection below it.
const MIN_BUFFER_BYTES: usize = 48 << 10;

/// mimalloc maps 1 GiB at a time, all of which counts against `ulimit -v` and `ulimit -d`, so it is not used under either.
static HAS_MAPPING_LIMIT: LazyLock<bool> = LazyLock::new(|| {
    [Resource::AS, Resource::DATA]
        .iter()
        .any(|resource| resource.get_soft().is_ok_and(|limit| limit != rlimit::INFINITY))
});

/// Passes each block to the allocator for its size.
pub struct Allocator;

fn select_allocator(size_bytes: usize) -> &'static dyn GlobalAlloc {
    if size_bytes < MIN_BUFFER_BYTES && !*HAS_MAPPING_LIMIT { &MiMalloc } else { &System }
}

// SAFETY: a block's size selects its allocator, and callers pass the same size when they resize or free it.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are those that the selected allocator requires.
        unsafe { select_allocator(layout.size()).alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`.
        unsafe { select_allocator(layout.size()).alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `layout` is that of `block`, so it selects the allocator that returned `block`.
        unsafe { select_allocator(layout.size()).dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for the alignment, and that `block` has `layout`. A block
        // that moves is copied only as far as both sizes reach.
        unsafe {
            if (layout.size() < MIN_BUFFER_BYTES) == (new_size < MIN_BUFFER_BYTES) {
                return select_allocator(new_size).realloc(block, layout, new_size);
            }
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

/// Makes glibc keep freed buffers in one heap for all threads. Call it before any thread starts.
pub fn configure_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // 32 MiB is the highest threshold that glibc accepts.
    for (option, value) in
        [(libc::M_ARENA_MAX, 1), (libc::M_MMAP_THRESHOLD, 32 << 20), (libc::M_TRIM_THRESHOLD, 256 << 20)]
    {
        // SAFETY: no other thread is running, and these options accept any positive value.
        unsafe { libc::mallopt(option, value) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_contents_when_it_moves_between_the_allocators() {
        let expected = Vec::from_iter((0..=u8::MAX).cycle().take(MIN_BUFFER_BYTES - 1));
        let mut bytes = expected.clone();
        bytes.reserve_exact(1);
        assert_eq!(bytes, expected);
        bytes.shrink_to_fit();
        assert_eq!(bytes, expected);
    }
}
