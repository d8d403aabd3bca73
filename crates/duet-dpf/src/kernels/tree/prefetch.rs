//! Loads the words that the next group of keys needs, a little during each expansion of leaves.

use super::{GroupFormat, Subtree};
use crate::blocks::CACHE_LINE_BYTES;
use crate::kernels::vector::Vector;
use crate::prg::BLOCK_BYTES;
use crate::update::{HEAD_BLOCK, LEAF_BLOCKS};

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

/// Loads the planes of the payloads that the next key needs, in [`PlaneOrder::ByKey`](super::PlaneOrder).
#[derive(Clone)]
pub(crate) struct PlanePrefetcher<'a, V> {
    /// Those of this group and of the next one.
    payloads: [*const V; 2],
    /// The first vector of each payload that remains.
    offsets: std::slice::Iter<'a, u16>,
}

impl<'a, V: Vector> PlanePrefetcher<'a, V> {
    /// Lists the payloads that the leaves of `subtree` read, for [`new`](Self::new).
    pub(crate) fn list_payloads(format: &GroupFormat, subtree: &Subtree) -> Vec<u16> {
        let first_vector = format.word_offsets[format.get_leaf_level()];
        let vectors = subtree.word_pairs.iter().filter_map(|&pair| (2 * usize::from(pair)).checked_sub(first_vector));
        vectors.filter(|vector| vector % LEAF_BLOCKS == 0).map(|vector| vector as u16).collect()
    }

    #[inline(always)]
    pub(crate) fn new(format: &GroupFormat, groups: [&[V]; 2], offsets: &'a [u16]) -> Self {
        let first_vector = format.word_offsets[format.get_leaf_level()];
        Self { payloads: groups.map(|group| group.as_ptr().wrapping_add(first_vector)), offsets: offsets.iter() }
    }

    /// Returns the prefetcher for the key after `key`, which may be the first of the next group.
    #[inline(always)]
    pub(crate) fn follow_key(&self, key: usize) -> Self {
        let (group, key) = ((key + 1) / V::WIDTH, (key + 1) % V::WIDTH);
        Self { payloads: [self.payloads[group].wrapping_byte_add(key * HEAD_BLOCK * BLOCK_BYTES); 2], ..self.clone() }
    }

    #[inline(always)]
    pub(crate) fn prefetch_step(&mut self) {
        if let Some(&vector) = self.offsets.next() {
            for offset in (0..HEAD_BLOCK * BLOCK_BYTES).step_by(CACHE_LINE_BYTES) {
                V::prefetch(self.payloads[0].wrapping_add(vector.into()).wrapping_byte_add(offset));
            }
        }
    }
}
