//! One version's serving rows with their hashes, laid out for the fetch kernel.

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use bytemuck::{Pod, Zeroable};
use rayon::prelude::*;

use super::{QUAD_ROWS, QuadRecord, ROWS_PER_LEAF, RowRecord, ServingRow, TreeHasher};
use crate::memory_checksum::sum_words;
use crate::memory_pool::PooledMemory;
use crate::{Catalog, MemoryPool, TILE_ROWS};

/// Records that the kernel sorts by slot at once. `journal/zen3-kernels.md` compares other sizes.
pub(crate) const CHUNK_RECORDS: usize = 2048;
/// The rows whose quads fill one chunk.
pub(crate) const SECTION_ROWS: usize = CHUNK_RECORDS * QUAD_ROWS;
const SECTION_TILES: usize = SECTION_ROWS / TILE_ROWS;
const TILE_QUADS: usize = TILE_ROWS / QUAD_ROWS;
const TILE_LEAVES: usize = TILE_ROWS / ROWS_PER_LEAF;

/// The rows of one version and the hashes that authenticate them, in 117 bytes a row.
///
/// Each row is stored at its **position**, which is the index of its leaf in an update key. A table can be reused for
/// another version by writing and hashing all its rows again.
pub struct ServingTable {
    memory: PooledMemory,
    row_count: usize,
    /// By row.
    positions: Vec<u32>,
}

/// [`SECTION_ROWS`] consecutive positions. Rows beyond the catalog are zero.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Section {
    pub(crate) records: [RowRecord; SECTION_ROWS],
    pub(crate) quads: [QuadRecord; CHUNK_RECORDS],
    /// The low and the high half of each leaf's Merkle root.
    pub(crate) root_halves: [[u64; SECTION_ROWS / ROWS_PER_LEAF]; 2],
    checksums: [u64; SECTION_TILES],
}

impl ServingTable {
    /// Allocates a table for `catalog`. Its rows must be written and hashed before it answers fetches.
    pub fn allocate(catalog: &Catalog, pool: &Arc<MemoryPool>) -> io::Result<Self> {
        let row_count = catalog.row_count() as usize;
        let memory = pool.allocate_zeroed(row_count.div_ceil(SECTION_ROWS) * size_of::<Section>())?;
        Ok(Self { memory, row_count, positions: catalog.get_leaf_order().list_all_positions() })
    }

    /// Returns a table that holds all `rows` of the version whose record has the hash `record_hash`.
    pub fn from_rows(catalog: &Catalog, record_hash: &[u8; 32], rows: &[ServingRow]) -> io::Result<Self> {
        let mut table = Self::allocate(catalog, &MemoryPool::new(catalog))?;
        assert_eq!(rows.len(), table.row_count, "rows does not have the catalog's row_count");
        table.write_rows(0, rows);
        table.hash_rows(record_hash, 0..catalog.row_count());
        Ok(table)
    }

    /// Stores `rows` from `first_row`. Their positions are spread over the table, so all of it must be hashed afterwards.
    pub fn write_rows(&mut self, first_row: u32, rows: &[ServingRow]) {
        let sections: &mut [Section] = bytemuck::cast_slice_mut(&mut self.memory);
        for (&position, row) in self.positions[first_row as usize..][..rows.len()].iter().zip(rows) {
            sections[position as usize / SECTION_ROWS].records[position as usize % SECTION_ROWS].row = *row;
        }
    }

    /// Hashes the rows at `positions` for the version whose record has the hash `record_hash`. Each
    /// [`FETCH_RANGE_ROWS`](crate::FETCH_RANGE_ROWS) of them are a task of the current `rayon` thread pool.
    ///
    /// # Panics
    /// Unless `positions` are whole tiles of [`TILE_ROWS`]. The catalog's last tile may be shorter.
    pub fn hash_rows(&mut self, record_hash: &[u8; 32], positions: Range<u32>) {
        let (hasher, tiles, row_count) = (TreeHasher::new(record_hash), self.list_tiles(positions), self.row_count);
        let indices = tiles.start / SECTION_TILES..tiles.end.div_ceil(SECTION_TILES);
        self.get_sections_mut()[indices.clone()].par_iter_mut().zip(indices).for_each(|(section, index)| {
            for tile in tiles.start.max(index * SECTION_TILES)..tiles.end.min((index + 1) * SECTION_TILES) {
                section.hash_tile(&hasher, tile, TILE_ROWS.min(row_count - tile * TILE_ROWS));
            }
        });
    }

    /// Returns the rows `rows`, in order.
    pub fn read_rows(&self, rows: Range<u32>) -> impl ExactSizeIterator<Item = ServingRow> {
        let (sections, positions) = (self.get_sections(), &self.positions[rows.start as usize..rows.end as usize]);
        let read_row = |position: usize| sections[position / SECTION_ROWS].records[position % SECTION_ROWS].row;
        positions.iter().map(move |&position| read_row(position as usize))
    }

    /// Computes the position of each row again, in case a memory error has changed one.
    pub fn restore_positions(&mut self, catalog: &Catalog) {
        assert_eq!(catalog.row_count(), self.row_count(), "catalog has another row_count");
        self.positions = catalog.get_leaf_order().list_all_positions();
    }

    /// Returns whether the hashes and checksums at `positions`, which are whole tiles, are those of the stored rows.
    pub fn verify_hashes(&self, record_hash: &[u8; 32], positions: Range<u32>) -> bool {
        let hasher = TreeHasher::new(record_hash);
        self.list_tiles(positions).all(|tile| {
            let row_count = TILE_ROWS.min(self.row_count - tile * TILE_ROWS);
            self.get_sections()[tile / SECTION_TILES].verify_tile(&hasher, tile, row_count)
        })
    }

    /// Returns the bytes of the tile of `position`: its records, quads, roots and checksum. For fault injection.
    pub fn get_tile_bytes(&mut self, position: u32) -> [&mut [u8]; 5] {
        let (position, sections) = (position as usize, self.get_sections_mut());
        let (Section { records, quads, root_halves: [low, high], checksums }, tile) =
            (&mut sections[position / SECTION_ROWS], position % SECTION_ROWS / TILE_ROWS);
        [
            bytemuck::cast_slice_mut(&mut records[tile * TILE_ROWS..][..TILE_ROWS]),
            bytemuck::cast_slice_mut(&mut quads[tile * TILE_QUADS..][..TILE_QUADS]),
            bytemuck::cast_slice_mut(&mut low[tile * TILE_LEAVES..][..TILE_LEAVES]),
            bytemuck::cast_slice_mut(&mut high[tile * TILE_LEAVES..][..TILE_LEAVES]),
            bytemuck::bytes_of_mut(&mut checksums[tile]),
        ]
    }

    /// Returns the number of rows.
    pub fn row_count(&self) -> u32 {
        self.row_count as u32
    }

    pub(crate) fn get_sections(&self) -> &[Section] {
        bytemuck::cast_slice(&self.memory)
    }

    fn get_sections_mut(&mut self) -> &mut [Section] {
        bytemuck::cast_slice_mut(&mut self.memory)
    }

    fn list_tiles(&self, positions: Range<u32>) -> Range<usize> {
        let (start, end, row_count) = (positions.start as usize, positions.end as usize, self.row_count);
        assert!(
            start.is_multiple_of(TILE_ROWS) && (end == row_count || end < row_count && end.is_multiple_of(TILE_ROWS)),
            "positions={positions:?} are not whole tiles of a catalog with row_count={row_count}"
        );
        start / TILE_ROWS..end.div_ceil(TILE_ROWS)
    }
}

impl fmt::Debug for ServingTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ServingTable").field("row_count", &self.row_count).finish_non_exhaustive()
    }
}

/// In these methods `tile` counts from the start of the catalog.
impl Section {
    /// Returns whether the tile's bytes still have the checksum that they had when they were written.
    #[inline(always)]
    pub(crate) fn is_tile_intact(&self, tile: usize) -> bool {
        self.compute_checksum(tile) == self.checksums[tile % SECTION_TILES]
    }

    fn hash_tile(&mut self, hasher: &TreeHasher, tile: usize, row_count: usize) {
        let index = tile % SECTION_TILES;
        let records = &mut self.records[index * TILE_ROWS..][..TILE_ROWS];
        records[row_count..].fill(RowRecord::zeroed());
        let mut roots =
            hasher.build_paths(tile * TILE_ROWS, records, &mut self.quads[index * TILE_QUADS..][..TILE_QUADS]);
        // A leaf without rows has no part in the tag.
        roots[row_count.div_ceil(ROWS_PER_LEAF)..].fill(0);
        for (leaf, root) in (index * TILE_LEAVES..).zip(&roots) {
            [self.root_halves[0][leaf], self.root_halves[1][leaf]] = bytemuck::cast::<_, [u64; 2]>(*root);
        }
        self.checksums[index] = self.compute_checksum(tile);
    }

    fn verify_tile(&self, hasher: &TreeHasher, tile: usize, row_count: usize) -> bool {
        let (stored_records, stored_quads, [low, high]) = self.get_tile(tile);
        let (mut records, mut quads) = (stored_records.to_vec(), [QuadRecord::zeroed(); TILE_QUADS]);
        let roots = hasher.build_paths(tile * TILE_ROWS, &mut records, &mut quads);
        let is_root_valid = |leaf: usize| roots[leaf] == bytemuck::cast([low[leaf], high[leaf]]);
        bytemuck::cast_slice::<_, u8>(&records) == bytemuck::cast_slice::<_, u8>(stored_records)
            && quads == stored_quads
            && (0..row_count.div_ceil(ROWS_PER_LEAF)).all(is_root_valid)
            && self.is_tile_intact(tile)
    }

    #[inline(always)]
    fn compute_checksum(&self, tile: usize) -> u64 {
        let (records, quads, [low, high]) = self.get_tile(tile);
        let mut sum = 0_u64;
        for words in [bytemuck::cast_slice(records), bytemuck::cast_slice(quads), low, high] {
            sum = sum.wrapping_add(sum_words(bytemuck::cast_slice(words)));
        }
        sum
    }

    #[inline(always)]
    fn get_tile(&self, tile: usize) -> (&[RowRecord], &[QuadRecord], [&[u64]; 2]) {
        let index = tile % SECTION_TILES;
        let [low, high] = &self.root_halves;
        (
            &self.records[index * TILE_ROWS..][..TILE_ROWS],
            &self.quads[index * TILE_QUADS..][..TILE_QUADS],
            [&low[index * TILE_LEAVES..][..TILE_LEAVES], &high[index * TILE_LEAVES..][..TILE_LEAVES]],
        )
    }
}
