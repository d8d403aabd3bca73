//! The plan of one pass: which nodes and leaves are expanded, and where each row's total is kept.

use std::fmt;
use std::sync::Arc;

use crate::blocks::CACHE_LINE_BYTES;
use crate::huge_pages::MemoryPool;
use crate::kernels::{CHUNK_PARENTS, Chunk, Entry, TILE_LEAVES};
use crate::narrow::LEAF_BLOCKS;
use crate::slots::Candidates;
use crate::tree::{Arity, Shape};
use crate::{Catalog, TILE_ROWS, Width};

/// The width of each row in one pass, prepared for the kernels. It takes about 20 bytes a row.
pub struct Layout {
    widths: Vec<Option<Width>>,
    /// In the order of the leaves. Their totals are consecutive in an accumulator.
    pub(super) chunks: Vec<Chunk>,
    /// For each evaluated row: the first cache line of its tile times [`TILE_LEAVES`], plus its index in the tile.
    locations: Vec<u32>,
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
        index: &TreeIndex,
        widths: Vec<Option<Width>>,
        memory_pool: Arc<MemoryPool>,
    ) -> Self {
        let mut leaf_widths = vec![None; widths.len()];
        for (&position, width) in index.positions.iter().zip(&widths).filter(|(_, width)| width.is_some()) {
            leaf_widths[position as usize] = *width;
        }
        let mut builder =
            ChunkBuilder { shape, index, leaf_widths: &leaf_widths, locations: Vec::new(), line_count: 0 };
        builder.locations = vec![0; widths.len()];
        let families = (0..).step_by(Arity::Four.child_count()).zip(leaf_widths.chunks(Arity::Four.child_count()));
        let mut families = families.filter(|(_, family)| family.iter().any(Option::is_some)).peekable();
        let (mut chunks, mut leaves) = (Vec::new(), Vec::new());
        while families.peek().is_some() {
            leaves.clear();
            for (first_leaf, family) in families.by_ref().take(CHUNK_PARENTS) {
                leaves.extend((first_leaf..).zip(family).filter_map(|(leaf, width)| width.and(Some(leaf))));
            }
            chunks.push(builder.build_chunk(&leaves));
        }
        let locate_row = |(&position, width): (&u32, &Option<Width>)| match width {
            Some(_) => builder.locations[position as usize],
            None => 0,
        };
        let locations = index.positions.iter().zip(&widths).map(locate_row).collect();
        Self { selects_every_row: !widths.contains(&None), widths, chunks, locations, memory_pool }
    }

    /// Returns the width of each row of the catalog. A row with `None` is not evaluated.
    pub fn get_widths(&self) -> &[Option<Width>] {
        &self.widths
    }

    /// Returns the size of an accumulator.
    pub(super) fn count_bytes(&self) -> usize {
        self.chunks.iter().map(Chunk::count_bytes).sum()
    }

    /// Returns the offset of the tile of `row` in an accumulator, and the row's index in the tile.
    pub(super) fn locate_row(&self, row: usize) -> (usize, usize) {
        let location = self.locations[row] as usize;
        (location / TILE_LEAVES * CACHE_LINE_BYTES, location % TILE_LEAVES)
    }
}

impl fmt::Debug for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Layout").field("row_count", &self.widths.len()).finish_non_exhaustive()
    }
}

impl TreeIndex {
    pub(super) fn new(catalog: &Catalog) -> Self {
        let (shape, order, row_count) = (catalog.narrow_shape(), catalog.get_leaf_order(), catalog.row_count());
        let mut positions: Vec<u32> = (0..row_count).collect();
        let hash_level = |level: usize| {
            let leaves_per_node = shape.count_leaves_per_node(level);
            let nodes = &positions[..positions.len().div_ceil(leaves_per_node)];
            nodes.chunks(TILE_ROWS).flat_map(|nodes| order.hash_nodes(leaves_per_node, nodes)).collect()
        };
        let candidates = (0..shape.level_count()).map(hash_level).collect();
        positions.chunks_mut(TILE_ROWS).for_each(|rows| order.permute_rows(rows));
        Self { positions, candidates }
    }
}

struct ChunkBuilder<'a> {
    shape: &'a Shape,
    index: &'a TreeIndex,
    /// By position.
    leaf_widths: &'a [Option<Width>],
    /// By position.
    locations: Vec<u32>,
    /// The size of the chunks so far.
    line_count: usize,
}

impl ChunkBuilder<'_> {
    /// Plans the expansion of the sorted `leaves` and of their ancestors.
    fn build_chunk(&mut self, leaves: &[u32]) -> Chunk {
        let arities = self.shape.get_arities();
        let (mut nodes, leaf_entries) = self.list_entries(arities.len(), leaves, LEAF_BLOCKS);
        let mut chunk = Chunk { first_leaf: leaves[0] as usize, levels: Vec::new(), leaves: Default::default(), word_pairs: Vec::new() };
        for (level, arity) in arities.iter().enumerate().rev() {
            let (parents, entries) = self.list_entries(level, &nodes, arity.child_count());
            chunk.levels.insert(0, pad_entries(entries, TILE_LEAVES / arity.child_count()));
            nodes = parents;
        }
        let mut indices = vec![0; leaves.len()];
        for (width, entries) in Width::ALL.into_iter().zip(&mut chunk.leaves) {
            let mut count = 0;
            for (index, &leaf) in leaves.iter().enumerate() {
                indices[count] = index;
                count += usize::from(self.leaf_widths[leaf as usize] == Some(width));
            }
            for tile in indices[..count].chunks(TILE_LEAVES) {
                for (location, &index) in (self.line_count * TILE_LEAVES..).zip(tile) {
                    self.locations[leaves[index] as usize] = location as u32;
                }
                self.line_count += TILE_LEAVES * width.get_total_bytes() / CACHE_LINE_BYTES;
            }
            *entries = pad_entries(indices[..count].iter().map(|&index| leaf_entries[index]).collect(), TILE_LEAVES);
        }
        chunk.word_pairs = crate::kernels::GroupFormat::new(self.shape, crate::Backend::Portable).list_word_pairs(&chunk);
        chunk
    }

    /// Returns the parents of the sorted `nodes` of `level`, and an entry for each node, whose words have `word_blocks`.
    ///
    /// The kernels expand all children of each parent, in order. The top level is complete.
    fn list_entries(&self, level: usize, nodes: &[u32], word_blocks: usize) -> (Vec<u32>, Vec<Entry>) {
        let candidates = &self.index.candidates[level];
        let child_bits = match level.checked_sub(1) {
            Some(parent_level) => self.shape.get_arities()[parent_level].child_count().ilog2(),
            None => u32::BITS - 1,
        };
        let (mut parents, mut parent_index) = (vec![nodes[0] >> child_bits; nodes.len()], 0);
        let create_entry = |&node: &u32| {
            parent_index += usize::from(parents[parent_index] != node >> child_bits);
            parents[parent_index] = node >> child_bits;
            let state_index = parent_index << child_bits | (node % (1 << child_bits)) as usize;
            Entry::new(state_index, candidates[node as usize], word_blocks)
        };
        let entries = nodes.iter().map(create_entry).collect();
        parents.truncate(parent_index + 1);
        (parents, entries)
    }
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
