//! The plan of one pass: which nodes and leaves are expanded, and where each row's total is kept.

use std::fmt;
use std::sync::Arc;

use crate::huge_pages::MemoryPool;
use crate::kernels::{Chunk, Entry, GroupFormat, Location, MAX_CHUNK_LEAVES, TILE_LEAVES, list_word_pairs};
use crate::slots::Candidates;
use crate::tree::Shape;
use crate::update::LEAF_BLOCKS;
use crate::{Backend, Catalog, TILE_ROWS, Width, count_total_bytes};

/// The totals of a chunk with the mean width, and those of the next one, stay in the L2 cache while all keys pass by.
const MAX_CHUNK_BYTES: usize = 320 << 10;

/// The width of each row in one pass, prepared for the kernels. It takes about 20 bytes a row.
pub struct Layout {
    widths: Vec<Option<Width>>,
    /// In the order of the leaves. Their totals are consecutive in an accumulator.
    pub(super) chunks: Vec<Chunk>,
    /// By row. Those of rows without a width are arbitrary.
    pub(super) locations: Vec<Location>,
    pub(super) selects_every_row: bool,
    pub(super) memory_pool: Arc<MemoryPool>,
}

/// The position of every row and the slots of every node, which all layouts of a catalog share.
pub(super) struct TreeIndex {
    positions: Vec<u32>,
    /// For each level and node.
    candidates: Vec<Vec<Candidates>>,
}

impl Layout {
    pub(super) fn new(
        shape: &Shape,
        backend: Backend,
        index: &TreeIndex,
        widths: Vec<Option<Width>>,
        memory_pool: Arc<MemoryPool>,
    ) -> Self {
        let mut leaf_widths = vec![None; widths.len()];
        for (&position, width) in index.positions.iter().zip(&widths).filter(|(_, width)| width.is_some()) {
            leaf_widths[position as usize] = *width;
        }
        let selects_every_row = !widths.contains(&None);
        let (format, locations) = (GroupFormat::new(shape, backend), vec![Location::default(); widths.len()]);
        let leaf_widths = &leaf_widths;
        let mut builder =
            ChunkBuilder { shape, format, index, leaf_widths, selects_every_row, locations, byte_count: 0 };
        let leaves: Vec<u32> = (0..).zip(leaf_widths).filter_map(|(leaf, width)| width.and(Some(leaf))).collect();
        let mean_bytes = count_total_bytes(&widths).checked_div(leaves.len()).unwrap_or(1);
        let chunk_leaves = MAX_CHUNK_LEAVES.min(1 << (MAX_CHUNK_BYTES / mean_bytes).ilog2());
        let chunks = leaves.chunks(chunk_leaves).map(|leaves| builder.build_chunk(leaves)).collect();
        let locate_row = |(&position, width): (&u32, &Option<Width>)| match width {
            Some(_) => builder.locations[position as usize],
            None => Location::default(),
        };
        let locations = index.positions.iter().zip(&widths).map(locate_row).collect();
        Self { selects_every_row, widths, chunks, locations, memory_pool }
    }

    /// Returns the width of each row of the catalog. A row with `None` is not evaluated.
    pub fn get_widths(&self) -> &[Option<Width>] {
        &self.widths
    }

    /// Returns the size of an accumulator.
    pub(super) fn count_bytes(&self) -> usize {
        self.chunks.iter().map(Chunk::count_bytes).sum()
    }
}

impl fmt::Debug for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Layout").field("row_count", &self.widths.len()).finish_non_exhaustive()
    }
}

impl TreeIndex {
    pub(super) fn new(catalog: &Catalog) -> Self {
        let (shape, order, row_count) = (catalog.update_shape(), catalog.get_leaf_order(), catalog.row_count());
        let indices: Vec<u32> = (0..row_count).collect();
        let hash_level = |level: usize| {
            let leaves_per_node = shape.count_leaves_per_node(level);
            let nodes = &indices[..indices.len().div_ceil(leaves_per_node)];
            nodes.chunks(TILE_ROWS).flat_map(|nodes| order.hash_nodes(leaves_per_node, nodes)).collect()
        };
        let candidates = (0..shape.level_count()).map(hash_level).collect();
        Self { positions: order.list_all_positions(), candidates }
    }
}

struct ChunkBuilder<'a> {
    shape: &'a Shape,
    format: GroupFormat<'a>,
    index: &'a TreeIndex,
    /// By position.
    leaf_widths: &'a [Option<Width>],
    selects_every_row: bool,
    /// By position.
    locations: Vec<Location>,
    /// The size of the chunks so far.
    byte_count: usize,
}

impl ChunkBuilder<'_> {
    /// Plans the expansion of the sorted `leaves` and of their ancestors.
    fn build_chunk(&mut self, leaves: &[u32]) -> Chunk {
        let leaf_level = self.shape.level_count() - 1;
        let leaf_entries = self.list_entries(leaf_level, leaves, LEAF_BLOCKS);
        let (mut nodes, mut levels) = (leaves.to_vec(), Vec::new());
        for level in (0..leaf_level).rev() {
            let arity = self.shape.get_arities()[level].child_count();
            let mut parents: Vec<u32> = nodes.iter().map(|node| node >> arity.ilog2()).collect();
            parents.dedup();
            let entries = self.list_entries(level, &parents, arity);
            levels.push(match self.selects_every_row {
                true => pad_entries(entries, TILE_LEAVES / arity),
                false => pad_entries(select_children(&entries, &nodes, arity), TILE_LEAVES),
            });
            nodes = parents;
        }
        levels.reverse();
        let (first_leaf, is_dense) = (leaves[0] as usize, self.selects_every_row);
        let mut chunk = Chunk { first_leaf, is_dense, levels, leaves: Default::default(), word_pairs: Vec::new() };
        let mut indices = vec![0; leaves.len()];
        for (width, entries) in Width::ALL.into_iter().zip(&mut chunk.leaves) {
            let mut count = 0;
            for (index, &leaf) in leaves.iter().enumerate() {
                indices[count] = index;
                count += usize::from(self.leaf_widths[leaf as usize] == Some(width));
            }
            for tile in indices[..count].chunks(TILE_LEAVES) {
                for (index_in_tile, &index) in tile.iter().enumerate() {
                    self.locations[leaves[index] as usize] = Location::new(self.byte_count, index_in_tile);
                }
                self.byte_count += TILE_LEAVES * width.get_total_bytes();
            }
            *entries = pad_entries(indices[..count].iter().map(|&index| leaf_entries[index]).collect(), TILE_LEAVES);
        }
        chunk.word_pairs = list_word_pairs(&self.format, &chunk);
        chunk
    }

    /// Returns an entry for each of the sorted `nodes` of `level`, whose words have `word_blocks` blocks.
    fn list_entries(&self, level: usize, nodes: &[u32], word_blocks: usize) -> Vec<Entry> {
        let candidates = &self.index.candidates[level];
        // In a dense chunk, the states start with the first node's siblings.
        let first_state = match level.checked_sub(1).filter(|_| self.selects_every_row) {
            Some(parent_level) => nodes[0] as usize % self.shape.get_arities()[parent_level].child_count(),
            None => 0,
        };
        let create_entry = |(index, &node): (usize, &u32)| {
            let state_index = if level == 0 { node as usize } else { first_state + index };
            Entry::new(state_index, candidates[node as usize], word_blocks)
        };
        nodes.iter().enumerate().map(create_entry).collect()
    }
}

/// Returns an entry for each of the sorted `children`, given those of their parents.
fn select_children(parents: &[Entry], children: &[u32], arity: usize) -> Vec<Entry> {
    let families = children.chunk_by(|a, b| a >> arity.ilog2() == b >> arity.ilog2()).zip(parents);
    let mut entries = Vec::with_capacity(children.len().next_multiple_of(TILE_LEAVES));
    for (family, parent) in families {
        entries.extend(family.iter().map(|&child| parent.select_child(child as usize & (arity - 1))));
    }
    entries
}

/// Repeats the last entry up to a multiple of `group_size`. Nothing reads the results of the repetitions.
fn pad_entries(mut entries: Vec<Entry>, group_size: usize) -> Vec<Entry> {
    if let Some(&last) = entries.last() {
        let padded_count = entries.len().next_multiple_of(group_size);
        entries.reserve_exact(padded_count - entries.len());
        entries.resize(padded_count, last);
    }
    entries
}
