//! Loads the words that the next group of keys needs, a little during each expansion of leaves.

use super::Subtree;
use crate::blocks::CACHE_LINE_BYTES;
use crate::kernels::vector::Vector;

#[derive(Clone)]
pub(crate) struct Prefetcher<'a, V> {
    next_group: *const [V; 2],
    /// The pairs of vectors of `next_group` that remain.
    word_pairs: std::slice::Iter<'a, u16>,
}

impl<'a, V: Vector> Prefetcher<'a, V> {
    /// Covers the words that `group` needs for `subtree`.
    #[inline(always)]
    pub(crate) fn new(group: &[V], subtree: &'a Subtree) -> Self {
        Self { next_group: group.as_ptr().cast(), word_pairs: subtree.word_pairs.iter() }
    }

    #[inline(always)]
    pub(crate) fn prefetch_step(&mut self) {
        if let Some(&pair) = self.word_pairs.next() {
            for offset in (0..2 * size_of::<V>()).step_by(CACHE_LINE_BYTES) {
                V::prefetch(self.next_group.wrapping_add(pair.into()).wrapping_byte_add(offset));
            }
        }
    }
}
