//! The order of the bytes in the expansion of a leaf, in which a narrow share needs only some of the blocks.

use std::ops::Range;

use crate::coding::WordList;
use crate::prg::{BLOCK_BYTES, Block};
use crate::{Catalog, EMBEDDING_LANE_COUNT, LANE_COUNT, RowTotal};

/// Blocks that hold one byte of each of lanes 0 to 63. An expansion starts with 4 such planes, least significant first.
pub(crate) const PLANE_BLOCKS: usize = EMBEDDING_LANE_COUNT / BLOCK_BYTES;
/// Holds the checksum, the low 16 bits of lanes 64 and 65, and lane 66.
pub(crate) const HEAD_BLOCK: usize = size_of::<i32>() * PLANE_BLOCKS;
/// Its first half holds the high 16 bits of lanes 64 and 65, and lane 67. Its second half is unused.
pub(crate) const TAIL_BLOCK: usize = HEAD_BLOCK + 1;
pub(crate) const LEAF_BLOCKS: usize = TAIL_BLOCK + 1;
/// The used bytes of an expansion, and so the size of a payload.
pub(crate) const PAYLOAD_BYTES: usize = LEAF_BLOCKS * BLOCK_BYTES - BLOCK_BYTES / 2;

const CHECKSUM_OFFSET: usize = HEAD_BLOCK * BLOCK_BYTES;
pub(super) const CHECKSUM_BYTES: Range<usize> = CHECKSUM_OFFSET..CHECKSUM_OFFSET + size_of::<u64>();
/// For each of lanes 64 to 67, the offset of each of its bytes from the head block.
pub(crate) const SCALAR_OFFSETS: [[u8; 4]; LANE_COUNT - EMBEDDING_LANE_COUNT] =
    [[8, 9, 16, 17], [10, 11, 18, 19], [12, 13, 14, 15], [20, 21, 22, 23]];

/// For each lane, the offset of each of its bytes, least significant first.
const LANE_OFFSETS: [[usize; 4]; LANE_COUNT] = {
    let mut offsets = [[0; 4]; LANE_COUNT];
    let mut index = 0;
    while index < 4 * LANE_COUNT {
        let (lane, byte) = (index / 4, index % 4);
        offsets[lane][byte] = match lane.checked_sub(EMBEDDING_LANE_COUNT) {
            None => byte * EMBEDDING_LANE_COUNT + lane,
            Some(scalar) => CHECKSUM_OFFSET + SCALAR_OFFSETS[scalar][byte] as usize,
        };
        index += 1;
    }
    offsets
};

/// Returns the list of the payloads, without the two that are zero. The code covers their planes.
pub(crate) fn locate_payloads(catalog: &Catalog, offset: usize) -> WordList {
    let word_count = catalog.get_payload_hash().count_slots() - 2;
    WordList { offset, word_count, word_bytes: PAYLOAD_BYTES, coded_bytes: CHECKSUM_OFFSET }
}

/// One byte of each lane.
pub(super) type Plane = [u8; LANE_COUNT];

/// Returns byte `plane` of each lane of the expansion or the payload `bytes`.
pub(super) fn read_plane(bytes: &[u8], plane: usize) -> Plane {
    let mut output = [0; LANE_COUNT];
    output[..EMBEDDING_LANE_COUNT].copy_from_slice(&bytes[LANE_OFFSETS[0][plane]..][..EMBEDDING_LANE_COUNT]);
    (EMBEDDING_LANE_COUNT..LANE_COUNT).for_each(|lane| output[lane] = bytes[LANE_OFFSETS[lane][plane]]);
    output
}

/// The inverse of [`read_plane`].
pub(super) fn write_plane(bytes: &mut [u8], plane: usize, input: &Plane) {
    bytes[LANE_OFFSETS[0][plane]..][..EMBEDDING_LANE_COUNT].copy_from_slice(&input[..EMBEDDING_LANE_COUNT]);
    (EMBEDDING_LANE_COUNT..LANE_COUNT).for_each(|lane| bytes[LANE_OFFSETS[lane][plane]] = input[lane]);
}

/// Returns the lanes and the checksum that `expansion` holds.
pub(super) fn decode_expansion(expansion: &[Block; LEAF_BLOCKS]) -> RowTotal {
    let bytes = bytemuck::bytes_of(expansion);
    let mut lanes = [0; LANE_COUNT];
    for (lane, &[a, b, c, d]) in lanes.iter_mut().zip(&LANE_OFFSETS) {
        *lane = i32::from_le_bytes([bytes[a], bytes[b], bytes[c], bytes[d]]);
    }
    RowTotal { lanes, checksum: expansion[HEAD_BLOCK] as u64 }
}

/// The inverse of [`decode_expansion`], without the unused bytes.
pub(super) fn encode_payload(payload: &RowTotal) -> [u8; PAYLOAD_BYTES] {
    let mut bytes = [0; PAYLOAD_BYTES];
    for (lane, offsets) in payload.lanes.iter().zip(&LANE_OFFSETS) {
        lane.to_le_bytes().into_iter().zip(offsets).for_each(|(byte, &offset)| bytes[offset] = byte);
    }
    bytes[CHECKSUM_BYTES].copy_from_slice(&payload.checksum.to_le_bytes());
    bytes
}
