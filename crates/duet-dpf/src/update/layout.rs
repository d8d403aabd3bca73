//! The plan of one pass: which nodes and leaves are expanded, and where each row's total is kept.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use crate::kernels::{Chunk, GroupFormat, Location, MAX_SUBTREE_LEAVES, SubtreePlanner, TILE_LEAVES, pad_entries};
use crate::memory_checksum::{sum_parts, sum_words};
use crate::memory_pool::MemoryPool;
use crate::prg::BLOCK_BYTES;
use crate::slots::{Candidates, LevelCandidates};
use crate::update::HEAD_BLOCK;
use crate::{CatalogRange, Error, Width, count_total_bytes};

/// The totals of a chunk with the mean width, and those of the next one, stay in the L2 cache while all keys pass by.
const MAX_CHUNK_BYTES: usize = 320 << 10;

/// The width of each row in one pass, prepared for the kernels. It takes about 20 bytes a row.
pub struct Layout {
    pub(super) rows: Range<u32>,
    widths: Vec<Option<Width>>,
    /// In the order of the leaves. Their totals are consecutive in an accumulator.
    pub(super) chunks: Vec<Chunk>,
    /// By row. Those of rows without a width are arbitrary.
    pub(super) locations: Vec<Location>,
    pub(super) selects_every_row: bool,
    /// Whether the [`TreeIndex`] matched its checksum after the chunks were planned.
    has_intact_source: bool,
    pub(super) memory_pool: Arc<MemoryPool>,
}

/// The position of every row and the slots of every node, which all layouts of a range share.
pub(super) struct TreeIndex {
    rows: Range<u32>,
    /// By row. They count from the start of the range, like the indices of all arrays by row or by position.
    positions: Vec<u32>,
    /// For each level.
    candidates: Vec<LevelCandidates>,
    /// Of the other fields.
    checksum: u64,
    /// Of the candidates of the leaves, which every check reads.
    pub(super) leaf_checksum: u64,
}

impl Layout {
    pub(super) fn new(
        format: GroupFormat,
        index: &TreeIndex,
        widths: Vec<Option<Width>>,
        memory_pool: Arc<MemoryPool>,
    ) -> Self {
        let mut leaf_widths = vec![None; widths.len()];
        for (&position, width) in index.positions.iter().zip(&widths).filter(|(_, width)| width.is_some()) {
            leaf_widths[position as usize] = *width;
        }
        let selects_every_row = !widths.contains(&None);
        let mut builder = ChunkBuilder {
            planner: SubtreePlanner { format, candidates: &index.candidates, is_dense: selects_every_row },
            first_position: index.rows.start,
            leaf_widths: &leaf_widths,
            locations: vec![Location::default(); widths.len()],
            byte_count: 0,
        };
        let leaves: Vec<u32> =
            index.rows.clone().zip(&leaf_widths).filter_map(|(leaf, width)| width.and(Some(leaf))).collect();
        let mean_bytes = count_total_bytes(&widths).checked_div(leaves.len()).unwrap_or(1);
        let chunk_leaves = MAX_SUBTREE_LEAVES.min(1 << (MAX_CHUNK_BYTES / mean_bytes).ilog2());
        let chunks = leaves.chunks(chunk_leaves).map(|leaves| builder.build_chunk(leaves)).collect();
        let locate_row = |(&position, width): (&u32, &Option<Width>)| match width {
            Some(_) => builder.locations[position as usize],
            None => Location::default(),
        };
        let locations = index.positions.iter().zip(&widths).map(locate_row).collect();
        let has_intact_source = index.compute_checksum() == index.checksum;
        Self { rows: index.rows.clone(), selects_every_row, has_intact_source, widths, chunks, locations, memory_pool }
    }

    /// Returns the width of each row of the range. A row with `None` is not evaluated.
    pub fn get_widths(&self) -> &[Option<Width>] {
        &self.widths
    }

    pub(super) fn verify_source(&self) -> Result<(), Error> {
        self.has_intact_source.then_some(()).ok_or(Error::DamagedMemory("the tree index"))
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
    /// Returns the payload slots of `positions`.
    pub(super) fn get_leaf_candidates(&self, positions: Range<usize>) -> &[Candidates] {
        let leaves = self.candidates.last().expect("a tree has leaves");
        &leaves.candidates[positions.start - leaves.first_node..][..positions.len()]
    }

    pub(super) fn new(range: &CatalogRange) -> Self {
        let (shape, leaves) = (range.catalog().update_shape(), range.hash_leaves());
        let leaf_checksum = sum_words(bytemuck::cast_slice(&leaves.candidates));
        let hash_level = |level| range.hash_level(shape.count_leaves_per_node(level));
        let candidates = (0..shape.level_count() - 1).map(hash_level).chain([leaves]).collect();
        let index = Self {
            rows: range.rows(),
            positions: range.list_position_offsets(),
            candidates,
            checksum: 0,
            leaf_checksum,
        };
        Self { checksum: index.compute_checksum(), ..index }
    }

    fn compute_checksum(&self) -> u64 {
        let levels = self.candidates.iter();
        let parts =
            levels.flat_map(|level| [bytemuck::bytes_of(&level.first_node), bytemuck::cast_slice(&level.candidates)]);
        sum_parts(parts.chain([bytemuck::cast_slice(&self.positions)]))
    }

    /// Returns the candidates of `level`, so that a test can simulate a hardware error.
    #[cfg(test)]
    pub(super) fn get_level_mut(&mut self, level: usize) -> &mut [u8] {
        bytemuck::cast_slice_mut(&mut self.candidates[level].candidates)
    }
}

struct ChunkBuilder<'a> {
    planner: SubtreePlanner<'a>,
    first_position: u32,
    /// By position.
    leaf_widths: &'a [Option<Width>],
    /// By position.
    locations: Vec<Location>,
    /// The size of the chunks so far.
    byte_count: usize,
}

impl ChunkBuilder<'_> {
    /// Plans the expansion of the sorted `leaves` and of their ancestors.
    fn build_chunk(&mut self, leaves: &[u32]) -> Chunk {
        let (leaf_entries, mut entries_by_width) =
            (self.planner.list_leaf_entries(leaves), Width::ALL.map(|_| Vec::new()));
        let mut indices = vec![0; leaves.len()];
        for (width, entries) in Width::ALL.into_iter().zip(&mut entries_by_width) {
            let mut count = 0;
            for (index, &leaf) in leaves.iter().enumerate() {
                indices[count] = index;
                count += usize::from(self.leaf_widths[(leaf - self.first_position) as usize] == Some(width));
            }
            for tile in indices[..count].chunks(TILE_LEAVES) {
                for (index_in_tile, &index) in tile.iter().enumerate() {
                    self.locations[(leaves[index] - self.first_position) as usize] =
                        Location::new(self.byte_count, index_in_tile);
                }
                self.byte_count += TILE_LEAVES * width.get_total_bytes();
            }
            *entries = pad_entries(indices[..count].iter().map(|&index| leaf_entries[index]).collect(), TILE_LEAVES);
        }
        let pair_masks = Width::ALL
            .map(|width| ((1 << (width.get_field_bytes()[2] / (2 * BLOCK_BYTES))) - 1) | 1 << (HEAD_BLOCK / 2));
        let subtree = self.planner.plan_subtree(leaves, entries_by_width.iter().zip(pair_masks));
        let (first_leaf, leaf_count) = (leaves[0] as usize, leaves.len());
        let chunk = Chunk { first_leaf, subtree, leaves: entries_by_width, leaf_count, checksum: 0 };
        Chunk { checksum: chunk.compute_checksum(), ..chunk }
    }
}
