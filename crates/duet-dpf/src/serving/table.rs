//! One version's serving rows with their hashes, laid out for the fetch kernel.

use std::ops::Range;
use std::{fmt, io};

use bytemuck::{Pod, Zeroable};
use memmap2::MmapMut;

use super::{QUAD_ROWS, QuadRecord, ROWS_PER_LEAF, RowRecord, ServingRow, TreeHasher};
use crate::{Catalog, TILE_ROWS, map_huge_pages};

/// Records that the kernel sorts by slot at once. `journal/authenticated-fetch.md` compares other sizes.
pub(crate) const CHUNK_RECORDS: usize = 8192;
/// The rows whose quads fill one chunk.
pub(crate) const SECTION_ROWS: usize = CHUNK_RECORDS * QUAD_ROWS;
const SECTION_TILES: usize = SECTION_ROWS / TILE_ROWS;
const TILE_QUADS: usize = TILE_ROWS / QUAD_ROWS;
const TILE_LEAVES: usize = TILE_ROWS / ROWS_PER_LEAF;

/// The rows of one version and the hashes that authenticate them, in 113 bytes a row.
///
/// A table can be reused for another version by writing all its rows again.
pub struct ServingTable {
    memory: MmapMut,
    row_count: usize,
}

/// [`SECTION_ROWS`] consecutive rows. Rows beyond the catalog are zero.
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
    /// Allocates a table for `catalog`. Its rows must be written before it answers fetches.
    pub fn allocate(catalog: &Catalog) -> io::Result<Self> {
        let row_count = catalog.row_count() as usize;
        Ok(Self { memory: map_huge_pages(row_count.div_ceil(SECTION_ROWS) * size_of::<Section>())?, row_count })
    }

    /// Returns a table that holds all `rows` of the version whose record has the hash `record_hash`.
    pub fn from_rows(catalog: &Catalog, record_hash: &[u8; 32], rows: &[ServingRow]) -> io::Result<Self> {
        let mut table = Self::allocate(catalog)?;
        assert_eq!(rows.len(), table.row_count, "rows does not have the catalog's row_count");
        table.write_rows(record_hash, 0, rows);
        Ok(table)
    }

    /// Stores and hashes `rows` from `first_row`, for the version whose record has the hash `record_hash`.
    ///
    /// # Panics
    /// Unless the rows are whole tiles of [`TILE_ROWS`]. The catalog's last tile may be shorter.
    pub fn write_rows(&mut self, record_hash: &[u8; 32], first_row: u32, rows: &[ServingRow]) {
        let hasher = TreeHasher::new(record_hash);
        let tiles = self.list_tiles(first_row..first_row + rows.len() as u32);
        for (tile, rows) in tiles.zip(rows.chunks(TILE_ROWS)) {
            self.get_sections_mut()[tile / SECTION_TILES].write_tile(&hasher, tile, rows);
        }
    }

    /// Returns the rows `rows`, in order.
    pub fn read_rows(&self, rows: Range<u32>) -> impl ExactSizeIterator<Item = ServingRow> {
        let sections = self.get_sections();
        rows.map(|row| sections[row as usize / SECTION_ROWS].records[row as usize % SECTION_ROWS].row)
    }

    /// Returns whether the hashes and checksums of `rows`, which are whole tiles, are those of the stored rows.
    pub fn verify_hashes(&self, record_hash: &[u8; 32], rows: Range<u32>) -> bool {
        let hasher = TreeHasher::new(record_hash);
        self.list_tiles(rows).all(|tile| {
            let row_count = TILE_ROWS.min(self.row_count - tile * TILE_ROWS);
            self.get_sections()[tile / SECTION_TILES].verify_tile(&hasher, tile, row_count)
        })
    }

    /// Returns the bytes of the tile that holds `row`: its records, quads, roots and checksum. For fault injection.
    pub fn get_tile_bytes(&mut self, row: u32) -> [&mut [u8]; 5] {
        let (row, sections) = (row as usize, self.get_sections_mut());
        let (Section { records, quads, root_halves: [low, high], checksums }, tile) =
            (&mut sections[row / SECTION_ROWS], row % SECTION_ROWS / TILE_ROWS);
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
        bytemuck::cast_slice(&self.memory[..self.count_bytes()])
    }

    fn get_sections_mut(&mut self) -> &mut [Section] {
        let byte_count = self.count_bytes();
        bytemuck::cast_slice_mut(&mut self.memory[..byte_count])
    }

    fn count_bytes(&self) -> usize {
        self.row_count.div_ceil(SECTION_ROWS) * size_of::<Section>()
    }

    fn list_tiles(&self, rows: Range<u32>) -> Range<usize> {
        let (start, end, row_count) = (rows.start as usize, rows.end as usize, self.row_count);
        assert!(
            start.is_multiple_of(TILE_ROWS) && (end == row_count || end < row_count && end.is_multiple_of(TILE_ROWS)),
            "rows={rows:?} are not whole tiles of a catalog with row_count={row_count}"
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

    fn write_tile(&mut self, hasher: &TreeHasher, tile: usize, rows: &[ServingRow]) {
        let index = tile % SECTION_TILES;
        let records = &mut self.records[index * TILE_ROWS..][..TILE_ROWS];
        records[rows.len()..].fill(RowRecord::zeroed());
        records.iter_mut().zip(rows).for_each(|(record, row)| record.row = *row);
        let mut roots =
            hasher.build_paths(tile * TILE_ROWS, records, &mut self.quads[index * TILE_QUADS..][..TILE_QUADS]);
        // A leaf without rows has no part in the tag.
        roots[rows.len().div_ceil(ROWS_PER_LEAF)..].fill(0);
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

    /// A sum, which the kernel computes at the speed of memory. It changes with any error within one 64-bit word.
    #[inline(always)]
    fn compute_checksum(&self, tile: usize) -> u64 {
        let (records, quads, [low, high]) = self.get_tile(tile);
        let mut sum = 0_u64;
        for words in [bytemuck::cast_slice(records), bytemuck::cast_slice(quads), low, high] {
            for &word in words {
                sum = sum.wrapping_add(word);
            }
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
