//! Copies totals out of their tiles, in row order.

use std::ops::Range;

use super::TILE_LEAVES;
use crate::Width;
use crate::blocks::CACHE_LINE_BYTES;
use crate::kernels::vector::unroll;
use crate::kernels::{Kernel, Vector};
use crate::prg::BLOCK_BYTES;
use crate::update::PLANE_BLOCKS;

/// Covers the latency of main memory, since the permutation scatters consecutive rows.
const PREFETCH_DISTANCE_ROWS: usize = 24;

/// Where a row's total is in an accumulator.
///
/// Leaves of one width are kept in tiles: first their checksums, then their lanes 64 to 67, then their lanes 0 to 63.
/// The blocks of those lanes are in the order in which the kernel joins them from their byte planes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Location(u32);

impl Location {
    /// `tile_offset` is a multiple of the size of a cache line, as the size of every tile is.
    #[inline]
    pub(crate) fn new(tile_offset: usize, index_in_tile: usize) -> Self {
        Self((tile_offset / CACHE_LINE_BYTES * TILE_LEAVES + index_in_tile) as u32)
    }

    /// Returns the byte ranges of the checksum, of lanes 64 to 67, and of lanes 0 to 63.
    #[inline(always)]
    pub(crate) fn locate_fields(self, width: Width) -> [Range<usize>; 3] {
        let (mut offset, index) = (self.0 as usize / TILE_LEAVES * CACHE_LINE_BYTES, self.0 as usize % TILE_LEAVES);
        let mut fields = [0..0, 0..0, 0..0];
        for (field, field_bytes) in fields.iter_mut().zip(width.get_field_bytes()) {
            *field = offset + index * field_bytes..offset + (index + 1) * field_bytes;
            offset += TILE_LEAVES * field_bytes;
        }
        fields
    }

    /// Returns the byte range of block `block` of the encoding of lanes 0 to 63.
    #[inline(always)]
    pub(crate) fn locate_embedding_block(self, width: Width, block: usize) -> Range<usize> {
        let (plane_block, part) = (block / width as usize, block % width as usize);
        let start = self.locate_fields(width)[2].start + (part * PLANE_BLOCKS + plane_block) * BLOCK_BYTES;
        start..start + BLOCK_BYTES
    }
}

/// Appends the total of each row that has a width to `output`.
pub(crate) struct ReadTotals<'a> {
    pub(crate) memory: &'a [u8],
    pub(crate) widths: &'a [Option<Width>],
    pub(crate) locations: &'a [Location],
    pub(crate) output: &'a mut Vec<u8>,
}

impl Kernel for ReadTotals<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let list_rows =
            || self.widths.iter().zip(self.locations).filter_map(|(&width, &location)| Some((width?, location)));
        let mut later_rows = list_rows().skip(PREFETCH_DISTANCE_ROWS);
        for (width, location) in list_rows() {
            if let Some((width, location)) = later_rows.next() {
                let [checksum, scalars, embedding] = location.locate_fields(width);
                for offset in [checksum.start, scalars.start, embedding.start, embedding.end - 1] {
                    V::prefetch(self.memory.as_ptr().wrapping_add(offset));
                }
            }
            // With a constant width, the copies have constant sizes.
            unroll!(index in [0, 1, 2] {
                if width == Width::ALL[index] {
                    let fields = location.locate_fields(Width::ALL[index]);
                    unroll!(field in [0, 1] { self.output.extend_from_slice(&self.memory[fields[field].clone()]) });
                    if Width::ALL[index] == Width::Bits8 {
                        self.output.extend_from_slice(&self.memory[fields[2].clone()]);
                    } else {
                        for block in 0..fields[2].len() / BLOCK_BYTES {
                            let bytes = location.locate_embedding_block(Width::ALL[index], block);
                            self.output.extend_from_slice(&self.memory[bytes]);
                        }
                    }
                }
            });
        }
    }
}
