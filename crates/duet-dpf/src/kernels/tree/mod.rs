//! The expansion of trees, which the update kernel and the fetch kernel share.
//!
//! A vector holds one block of each key of a **group**. The slots are public and the same for all keys, so one load
//! fetches a correction for the whole group, and any list of nodes fills whole vectors.
//! `journal/narrow-evaluation.md` and `journal/zen3-kernels.md` have the measurements behind the structure and the sizes.

mod expand;
mod expand_key;
mod format;
mod pack;
mod plan;
mod prefetch;

pub(crate) use self::expand::Entry;
pub(super) use self::expand::{GROUP_VECTORS, Source, WINDOW_VECTORS};
pub(super) use self::expand_key::{InterleavedWork, KeySource, Planes, for_each_vector};
pub(crate) use self::format::{GroupFormat, KeyKind};
pub(crate) use self::pack::{KeyParts, PackKeys, PlaneOrder};
pub(crate) use self::plan::{Subtree, SubtreePlanner, pad_entries};
pub(super) use self::prefetch::{PlanePrefetcher, Prefetcher};
use super::Vector;
use crate::huge_pages::MappedBlocks;
use crate::tree::Arity;

/// The states of a subtree stay in the L2 cache, and an [`Entry`] can address them.
pub(crate) const MAX_SUBTREE_LEAVES: usize = 2048;
const _: () = assert!(MAX_SUBTREE_LEAVES < WINDOW_VECTORS / 2);

/// A group's states at the last level that was computed, and a buffer for their children.
pub(super) struct States<'a, V> {
    parents: &'a mut [V],
    children: &'a mut [V],
}

impl<'a, V: Vector> States<'a, V> {
    #[inline(always)]
    pub(super) fn new(memory: &'a mut MappedBlocks) -> Self {
        let vectors: &mut [V] = bytemuck::cast_slice_mut(memory.reserve(2 * WINDOW_VECTORS * V::WIDTH));
        let (parents, children) = vectors.split_at_mut(WINDOW_VECTORS);
        Self { parents, children }
    }

    /// Expands the first `level_count` levels of `subtree` for `group`, and returns the source of the next level and the
    /// buffer for its children.
    #[inline(always)]
    pub(super) fn expand_levels<'b>(
        &'b mut self,
        format: &GroupFormat,
        group: &'b [V],
        subtree: &Subtree,
        level_count: usize,
    ) -> (Source<'b, V>, &'b mut [V]) {
        for (level, entries) in subtree.levels[..level_count].iter().enumerate() {
            let source = format.create_source(group, level, self.parents);
            match format.get_arity(level) {
                arity if !subtree.is_dense => expand_paths(&source, arity, entries, self.children),
                Arity::Two => expand_level::<V, 4, 2>(&source, [0, 1], entries, self.children),
                Arity::Four => expand_level::<V, 2, 4>(&source, [0, 1, 2, 3], entries, self.children),
            }
            std::mem::swap(&mut self.parents, &mut self.children);
        }
        (format.create_source(group, level_count, self.parents), self.children)
    }
}

/// Writes the children of `entries` to the start of `children`. `blocks` counts up to the arity.
#[inline(always)]
fn expand_level<V: Vector, const NODES: usize, const ARITY: usize>(
    source: &Source<V>,
    blocks: [usize; ARITY],
    entries: &[Entry],
    children: &mut [V],
) {
    for (entries, children) in entries.as_chunks::<NODES>().0.iter().zip(children.as_chunks_mut().0) {
        *children = source.expand_entries(entries, blocks);
    }
}

/// Writes the child that each of `entries` selects to the start of `children`.
#[inline(always)]
fn expand_paths<V: Vector>(source: &Source<V>, arity: Arity, entries: &[Entry], children: &mut [V]) {
    for (entries, children) in entries.as_chunks().0.iter().zip(children.as_chunks_mut().0) {
        *children = source.expand_selected_children(entries, arity);
    }
}
