//! Lists the nodes that lie above a range of leaves, and the words that they read.

use super::{Entry, GROUP_VECTORS, GroupFormat};
use crate::slots::LevelCandidates;

/// The ancestors of some leaves. Every list is padded to whole groups of vectors.
pub(crate) struct Subtree {
    /// Whether the leaves are consecutive.
    pub(in crate::kernels) is_dense: bool,
    /// The nodes to expand, from the top level to the parents of the leaves. In a dense subtree an entry yields all
    /// children of its node, and otherwise the one that it selects.
    pub(in crate::kernels) levels: Vec<Vec<Entry>>,
    /// The pairs of vectors of a packed group that the nodes and the leaves read, in the order of their levels.
    pub(super) word_pairs: Vec<u16>,
}

pub(crate) struct SubtreePlanner<'a> {
    pub(crate) format: GroupFormat<'a>,
    /// For each level.
    pub(crate) candidates: &'a [LevelCandidates],
    pub(crate) is_dense: bool,
}

impl SubtreePlanner<'_> {
    /// Returns an entry for each of the sorted `leaves` of a subtree.
    pub(crate) fn list_leaf_entries(&self, leaves: &[u32]) -> Vec<Entry> {
        self.list_entries(self.format.shape.level_count() - 1, leaves, self.format.leaf_blocks)
    }

    /// Plans the ancestors of the sorted `leaves`. `leaf_reads` lists the leaves' entries, each list with a bit for
    /// every pair of blocks that its leaves read of a word.
    pub(crate) fn plan_subtree<'b>(
        &self,
        leaves: &[u32],
        leaf_reads: impl IntoIterator<Item = (&'b Vec<Entry>, u16)>,
    ) -> Subtree {
        // At the first pair of each word, a bit for each of its pairs that is read.
        let mut masks = vec![0_u16; self.format.vector_count / 2];
        let mut record_reads = |level: usize, entries: &[Entry], mask: u16| {
            let masks = &mut masks[self.format.word_offsets[level] / 2..];
            for entry in entries {
                entry.locate_words().into_iter().for_each(|vector| masks[vector / 2] |= mask);
            }
        };
        let leaf_level = self.format.shape.level_count() - 1;
        leaf_reads.into_iter().for_each(|(entries, mask)| record_reads(leaf_level, entries, mask));

        let (mut nodes, mut levels) = (leaves.to_vec(), Vec::new());
        for level in (0..leaf_level).rev() {
            let arity = self.format.get_arity(level).child_count();
            let mut parents: Vec<u32> = nodes.iter().map(|node| node >> arity.ilog2()).collect();
            parents.dedup();
            let entries = self.list_entries(level, &parents, arity);
            let (entries, mask) = match self.is_dense {
                true => (pad_entries(entries, GROUP_VECTORS / arity), (1 << (arity / 2)) - 1),
                false => (pad_entries(select_children(&entries, &nodes, arity), GROUP_VECTORS), 1),
            };
            record_reads(level, &entries, mask);
            levels.push(entries);
            nodes = parents;
        }
        levels.reverse();
        Subtree { is_dense: self.is_dense, levels, word_pairs: list_word_pairs(masks) }
    }

    /// Returns an entry for each of the sorted `nodes` of `level`, whose words have `word_blocks` blocks.
    fn list_entries(&self, level: usize, nodes: &[u32], word_blocks: usize) -> Vec<Entry> {
        let candidates = &self.candidates[level];
        // In a dense subtree, the states start with the first node's siblings.
        let first_state = match level.checked_sub(1).filter(|_| self.is_dense) {
            Some(parent_level) => nodes[0] as usize % self.format.get_arity(parent_level).child_count(),
            None => 0,
        };
        let create_entry = |(index, &node): (usize, &u32)| {
            let state_index = if level == 0 { node as usize } else { first_state + index };
            Entry::new(state_index, candidates.get_node(node as usize), word_blocks)
        };
        nodes.iter().enumerate().map(create_entry).collect()
    }
}

fn list_word_pairs(masks: Vec<u16>) -> Vec<u16> {
    let mut pairs = Vec::new();
    for (first_pair, mask) in (0..).zip(masks).filter(|&(_, mask)| mask != 0) {
        pairs.extend((0..=mask.ilog2() as u16).filter(|pair| mask >> pair & 1 == 1).map(|pair| first_pair + pair));
    }
    pairs.shrink_to_fit();
    pairs
}

/// Returns an entry for each of the sorted `children`, given those of their parents.
fn select_children(parents: &[Entry], children: &[u32], arity: usize) -> Vec<Entry> {
    let families = children.chunk_by(|a, b| a >> arity.ilog2() == b >> arity.ilog2()).zip(parents);
    let mut entries = Vec::with_capacity(children.len().next_multiple_of(GROUP_VECTORS));
    for (family, parent) in families {
        entries.extend(family.iter().map(|&child| parent.select_child(child as usize & (arity - 1))));
    }
    entries
}

/// Repeats the last entry up to a multiple of `group_size`. Nothing reads the results of the repetitions.
pub(crate) fn pad_entries(mut entries: Vec<Entry>, group_size: usize) -> Vec<Entry> {
    if let Some(&last) = entries.last() {
        let padded_count = entries.len().next_multiple_of(group_size);
        entries.reserve_exact(padded_count - entries.len());
        entries.resize(padded_count, last);
    }
    entries
}
