//! Loads what the next group of keys and the next chunk need into the L2 cache, a little during each expansion.

use super::Chunk;
use super::expand::GROUP_VECTORS;
use crate::blocks::CACHE_LINE_BYTES;
use crate::kernels::vector::Vector;

pub(super) struct Prefetcher<'a, V> {
    next_group: *const V,
    /// The pairs of vectors of `next_group` that remain.
    word_pairs: std::slice::Iter<'a, u16>,
    /// Within the next chunk's totals, which follow this chunk's and have about the same size.
    next_totals: *const u8,
    step_bytes: usize,
}

impl<'a, V: Vector> Prefetcher<'a, V> {
    /// Spreads the next chunk's totals evenly over `group_count` passes, which keeps main memory from stalling the first.
    #[inline(always)]
    pub(super) fn new(totals: &[u8], group_count: usize) -> Self {
        Self {
            next_group: std::ptr::null(),
            word_pairs: [].iter(),
            next_totals: totals.as_ptr_range().end,
            step_bytes: (GROUP_VECTORS * size_of::<u128>()).div_ceil(group_count).min(CACHE_LINE_BYTES),
        }
    }

    #[inline(always)]
    pub(super) fn select_words(&mut self, group: &[V], chunk: &'a Chunk) {
        (self.next_group, self.word_pairs) = (group.as_ptr(), chunk.word_pairs.iter());
    }

    /// Called once for every [`GROUP_VECTORS`] blocks of totals.
    #[inline(always)]
    pub(super) fn prefetch_step(&mut self) {
        V::prefetch(self.next_totals);
        self.next_totals = self.next_totals.wrapping_add(self.step_bytes);
        if let Some(&pair) = self.word_pairs.next() {
            for offset in (0..2 * size_of::<V>()).step_by(CACHE_LINE_BYTES) {
                V::prefetch(self.next_group.wrapping_add(2 * usize::from(pair)).cast::<u8>().wrapping_add(offset));
            }
        }
    }
}
