//! Buffers of blocks that start on a cache line, so that no vector load straddles two lines.

use std::ops::{Deref, DerefMut};

use bytemuck::{Pod, Zeroable};

use crate::prg::{BLOCK_BYTES, Block};

pub(crate) const CACHE_LINE_BYTES: usize = 64;
pub(crate) const BLOCKS_PER_LINE: usize = CACHE_LINE_BYTES / BLOCK_BYTES;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([Block; BLOCKS_PER_LINE]);

#[derive(Default)]
pub(crate) struct AlignedBlocks(Vec<CacheLine>);

impl AlignedBlocks {
    /// Rounds `block_count` up to whole cache lines.
    pub(crate) fn new_zeroed(block_count: usize) -> Self {
        Self(vec![CacheLine::zeroed(); block_count.div_ceil(BLOCKS_PER_LINE)])
    }

    /// Grows the buffer if necessary, and returns its first `block_count` blocks with their earlier contents.
    pub(crate) fn reserve(&mut self, block_count: usize) -> &mut [Block] {
        if self.len() < block_count {
            *self = Self::new_zeroed(block_count);
        }
        &mut self[..block_count]
    }
}

impl Deref for AlignedBlocks {
    type Target = [Block];

    #[inline(always)]
    fn deref(&self) -> &[Block] {
        bytemuck::cast_slice(&self.0)
    }
}

impl DerefMut for AlignedBlocks {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [Block] {
        bytemuck::cast_slice_mut(&mut self.0)
    }
}
