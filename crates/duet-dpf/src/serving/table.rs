//! One version's serving rows with their hashes, laid out for the fetch kernel.

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use bytemuck::{Pod, Zeroable};
use rayon::prelude::*;

use super::{QUAD_ROWS, QuadRecord, ROWS_PER_LEAF, RowRecord, ServingRow, TreeHasher};
use crate::catalog_range::locate_offsets;
use crate::memory_checksum::sum_words;
use crate::memory_pool::PooledMemory;
use crate::{CatalogRange, MemoryPool, TILE_ROWS};

/// Records that the kernel sorts by slot at once. `journal/zen3-kernels.md` compares other sizes.
pub(crate) const CHUNK_RECORDS: usize = 2048;
/// The rows whose quads fill one chunk.
pub(crate) const STRIPE_ROWS: usize = CHUNK_RECORDS * QUAD_ROWS;
const STRIPE_TILES: usize = STRIPE_ROWS / TILE_ROWS;
const TILE_QUADS: usize = TILE_ROWS / QUAD_ROWS;
const TILE_LEAVES: usize = TILE_ROWS / ROWS_PER_LEAF;

/// One version's rows in one range, and the hashes that authenticate them, in 117 bytes a row.
///
/// Each row is stored at its **position**, which is the index of its leaf in an update key. A table can be reused for
/// another version by writing and hashing all its rows again.
pub struct ServingTable {
    memory: PooledMemory,
    range: CatalogRange,
    /// By row. Both count from the start of the range.
    positions: Vec<u32>,
}

/// [`STRIPE_ROWS`] consecutive positions. Rows beyond the range are zero.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Stripe {
    pub(crate) records: [RowRecord; STRIPE_ROWS],
    pub(crate) quads: [QuadRecord; CHUNK_RECORDS],
    /// The low and the high half of each leaf's Merkle root.
    pub(crate) root_halves: [[u64; STRIPE_ROWS / ROWS_PER_LEAF]; 2],
    checksums: [u64; STRIPE_TILES],
}

impl ServingTable {
    /// Allocates a table for `range`. Its rows must be written and hashed before it answers fetches.
    pub fn allocate(range: impl Into<CatalogRange>, pool: &Arc<MemoryPool>) -> io::Result<Self> {
        let range = range.into();
        let row_count = range.row_count() as usize;
        let memory = pool.allocate_zeroed(row_count.div_ceil(STRIPE_ROWS) * size_of::<Stripe>())?;
        Ok(Self { memory, positions: range.list_position_offsets(), range })
    }

    /// Returns a table that holds all `rows` of the version whose record has the hash `record_hash`.
    pub fn from_rows(range: impl Into<CatalogRange>, record_hash: &[u8; 32], rows: &[ServingRow]) -> io::Result<Self> {
        let range = &range.into();
        let mut table = Self::allocate(range, &MemoryPool::new(range))?;
        assert_eq!(rows.len(), range.row_count() as usize, "rows does not have the range's row_count");
        table.write_rows(range.rows().start, rows);
        table.hash_rows(record_hash, range.rows());
        Ok(table)
    }

    /// Stores `rows` from `first_row`. Their positions are spread over their sections, so all of those must be hashed afterwards.
    pub fn write_rows(&mut self, first_row: u32, rows: &[ServingRow]) {
        let offsets = locate_offsets(&self.rows(), first_row..first_row + rows.len() as u32);
        let stripes: &mut [Stripe] = bytemuck::cast_slice_mut(&mut self.memory);
        for (&position, row) in self.positions[offsets].iter().zip(rows) {
            stripes[position as usize / STRIPE_ROWS].records[position as usize % STRIPE_ROWS].row = *row;
        }
    }

    /// Hashes the rows at `positions` for the version whose record has the hash `record_hash`. Each
    /// [`FETCH_RANGE_ROWS`](crate::FETCH_RANGE_ROWS) of them are a task of the current `rayon` thread pool.
    ///
    /// # Panics
    /// Unless `positions` are whole tiles of [`TILE_ROWS`]. The catalog's last tile may be shorter.
    pub fn hash_rows(&mut self, record_hash: &[u8; 32], positions: Range<u32>) {
        let (hasher, tiles, rows) = (TreeHasher::new(record_hash), self.list_tiles(positions), self.rows());
        let indices = tiles.start / STRIPE_TILES..tiles.end.div_ceil(STRIPE_TILES);
        self.get_stripes_mut()[indices.clone()].par_iter_mut().zip(indices).for_each(|(stripe, index)| {
            for tile in tiles.start.max(index * STRIPE_TILES)..tiles.end.min((index + 1) * STRIPE_TILES) {
                stripe.hash_tile(&hasher, tile, locate_tile(&rows, tile));
            }
        });
    }

    /// Returns the rows `rows`, in order.
    pub fn read_rows(&self, rows: Range<u32>) -> impl ExactSizeIterator<Item = ServingRow> {
        let (stripes, positions) = (self.get_stripes(), &self.positions[locate_offsets(&self.rows(), rows)]);
        let read_row = |position: usize| stripes[position / STRIPE_ROWS].records[position % STRIPE_ROWS].row;
        positions.iter().map(move |&position| read_row(position as usize))
    }

    /// Computes the position of each row again, in case a memory error has changed one.
    pub fn restore_positions(&mut self) {
        self.positions = self.range.list_position_offsets();
    }

    /// Returns whether the hashes and checksums at `positions`, which are whole tiles, are those of the stored rows.
    pub fn verify_hashes(&self, record_hash: &[u8; 32], positions: Range<u32>) -> bool {
        let hasher = TreeHasher::new(record_hash);
        self.list_tiles(positions).all(|tile| {
            self.get_stripes()[tile / STRIPE_TILES].verify_tile(&hasher, tile, locate_tile(&self.rows(), tile))
        })
    }

    /// Returns the bytes of the tile of `position`: its records, quads, roots and checksum. For fault injection.
    pub fn get_tile_bytes(&mut self, position: u32) -> [&mut [u8]; 5] {
        let (position, stripes) = (locate_offsets(&self.rows(), position..position).start, self.get_stripes_mut());
        let (Stripe { records, quads, root_halves: [low, high], checksums }, tile) =
            (&mut stripes[position / STRIPE_ROWS], position % STRIPE_ROWS / TILE_ROWS);
        [
            bytemuck::cast_slice_mut(&mut records[tile * TILE_ROWS..][..TILE_ROWS]),
            bytemuck::cast_slice_mut(&mut quads[tile * TILE_QUADS..][..TILE_QUADS]),
            bytemuck::cast_slice_mut(&mut low[tile * TILE_LEAVES..][..TILE_LEAVES]),
            bytemuck::cast_slice_mut(&mut high[tile * TILE_LEAVES..][..TILE_LEAVES]),
            bytemuck::bytes_of_mut(&mut checksums[tile]),
        ]
    }

    /// Returns the range that the table holds.
    pub fn get_range(&self) -> &CatalogRange {
        &self.range
    }

    /// Returns the rows of the range.
    pub fn rows(&self) -> Range<u32> {
        self.range.rows()
    }

    /// Returns the number of rows in the range.
    pub fn row_count(&self) -> u32 {
        self.range.row_count()
    }

    pub(crate) fn get_stripes(&self) -> &[Stripe] {
        bytemuck::cast_slice(&self.memory)
    }

    fn get_stripes_mut(&mut self) -> &mut [Stripe] {
        bytemuck::cast_slice_mut(&mut self.memory)
    }

    fn list_tiles(&self, positions: Range<u32>) -> Range<usize> {
        let (rows, Range { start, end }) = (self.rows(), locate_offsets(&self.rows(), positions.clone()));
        assert!(
            start.is_multiple_of(TILE_ROWS) && (end == rows.len() || end.is_multiple_of(TILE_ROWS)),
            "positions={positions:?} are not whole tiles of the range {rows:?}"
        );
        start / TILE_ROWS..end.div_ceil(TILE_ROWS)
    }
}

impl fmt::Debug for ServingTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ServingTable").field("rows", &self.rows()).finish_non_exhaustive()
    }
}

/// Returns the positions of tile `tile` of the range `rows`.
fn locate_tile(rows: &Range<u32>, tile: usize) -> Range<usize> {
    let start = rows.start as usize + tile * TILE_ROWS;
    start..(start + TILE_ROWS).min(rows.end as usize)
}

/// In these methods `tile` counts from the start of the range.
impl Stripe {
    /// Returns whether the tile's bytes still have the checksum that they had when they were written.
    #[inline(always)]
    pub(crate) fn is_tile_intact(&self, tile: usize) -> bool {
        self.compute_checksum(tile) == self.checksums[tile % STRIPE_TILES]
    }

    fn hash_tile(&mut self, hasher: &TreeHasher, tile: usize, positions: Range<usize>) {
        let (index, row_count) = (tile % STRIPE_TILES, positions.len());
        let records = &mut self.records[index * TILE_ROWS..][..TILE_ROWS];
        records[row_count..].fill(RowRecord::zeroed());
        let mut roots =
            hasher.build_paths(positions.start, records, &mut self.quads[index * TILE_QUADS..][..TILE_QUADS]);
        // A leaf without rows has no part in the tag.
        roots[row_count.div_ceil(ROWS_PER_LEAF)..].fill(0);
        for (leaf, root) in (index * TILE_LEAVES..).zip(&roots) {
            [self.root_halves[0][leaf], self.root_halves[1][leaf]] = bytemuck::cast::<_, [u64; 2]>(*root);
        }
        self.checksums[index] = self.compute_checksum(tile);
    }

    fn verify_tile(&self, hasher: &TreeHasher, tile: usize, positions: Range<usize>) -> bool {
        let (stored_records, stored_quads, [low, high]) = self.get_tile(tile);
        let (mut records, mut quads) = (stored_records.to_vec(), [QuadRecord::zeroed(); TILE_QUADS]);
        let roots = hasher.build_paths(positions.start, &mut records, &mut quads);
        let is_root_valid = |leaf: usize| roots[leaf] == bytemuck::cast([low[leaf], high[leaf]]);
        bytemuck::cast_slice::<_, u8>(&records) == bytemuck::cast_slice::<_, u8>(stored_records)
            && quads == stored_quads
            && (0..positions.len().div_ceil(ROWS_PER_LEAF)).all(is_root_valid)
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
        let index = tile % STRIPE_TILES;
        let [low, high] = &self.root_halves;
        (
            &self.records[index * TILE_ROWS..][..TILE_ROWS],
            &self.quads[index * TILE_QUADS..][..TILE_QUADS],
            [&low[index * TILE_LEAVES..][..TILE_LEAVES], &high[index * TILE_LEAVES..][..TILE_LEAVES]],
        )
    }
}
