//! Copies totals out of their tiles, in row order.

use std::ops::Range;

use super::{Chunk, TILE_LEAVES};
use crate::blocks::CACHE_LINE_BYTES;
use crate::kernels::{Kernel, Vector};
use crate::lane_pairs::convert_pairs;
use crate::prg::BLOCK_BYTES;
use crate::update::PLANE_BLOCKS;
use crate::{Sign, Width};

/// Covers the latency of main memory, since the permutation scatters consecutive rows.
const PREFETCH_DISTANCE_ROWS: usize = 24;

/// Where a row's total is in an accumulator.
///
/// Leaves of one width are kept in tiles: first their checksums, then their lanes 64 to 67, then their paired lanes 0 to 63.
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
        let (plane_block, part) = (block / width.get_lane_bytes(), block % width.get_lane_bytes());
        let start = self.locate_fields(width)[2].start + (part * PLANE_BLOCKS + plane_block) * BLOCK_BYTES;
        start..start + BLOCK_BYTES
    }
}

/// Applies [`convert_pairs`] to the `totals` of `chunk`.
pub(crate) fn convert_totals(chunk: &Chunk, mut totals: &mut [u8], sign: Sign) {
    for (width, leaves) in Width::ALL.into_iter().zip(&chunk.leaves) {
        let tiles = totals.split_off_mut(..leaves.len() * width.get_total_bytes()).expect("totals fits the chunk");
        for tile in tiles.chunks_mut(TILE_LEAVES * width.get_total_bytes()) {
            let [_, _, embedding] = Location::default().locate_fields(width);
            for lanes in tile[embedding.start..].chunks_exact_mut(PLANE_BLOCKS * BLOCK_BYTES) {
                convert_pairs(lanes, width, sign);
            }
        }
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
            match width {
                Width::Bits4 => append_total(self.memory, Width::Bits4, location, self.output),
                Width::Bits8 => append_total(self.memory, Width::Bits8, location, self.output),
                Width::Bits16 => append_total(self.memory, Width::Bits16, location, self.output),
                Width::Bits32 => append_total(self.memory, Width::Bits32, location, self.output),
            }
        }
    }
}

#[inline(always)]
fn append_total(memory: &[u8], width: Width, location: Location, output: &mut Vec<u8>) {
    let mut total = [0; Width::Bits32.get_total_bytes()];
    let (total, [checksum, scalars, _]) = (&mut total[..width.get_total_bytes()], location.locate_fields(width));
    let (checksum_field, lanes) = total.split_at_mut(checksum.len());
    let (scalar_field, embedding) = lanes.split_at_mut(scalars.len());
    copy_words(checksum_field, &memory[checksum.start..]);
    copy_words(scalar_field, &memory[scalars.start..]);
    for block in 0..embedding.len() / BLOCK_BYTES {
        let source = &memory[location.locate_embedding_block(width, block)];
        copy_words(&mut embedding[block * BLOCK_BYTES..][..BLOCK_BYTES], source);
    }
    convert_pairs(embedding, width, Sign::Minus);
    output.extend_from_slice(total);
}

/// Fills `destination` from the start of `source`.
#[inline(always)]
#[expect(clippy::manual_memcpy, reason = "without link-time optimization, `copy_from_slice` remains a call")]
fn copy_words(destination: &mut [u8], source: &[u8]) {
    let (source, destination) = (source[..destination.len()].as_chunks::<8>().0, destination.as_chunks_mut::<8>().0);
    for index in 0..destination.len() {
        destination[index] = source[index];
    }
}
