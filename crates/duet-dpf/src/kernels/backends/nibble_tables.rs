//! Bit matrices for processors without GFNI, as two lookup tables for a byte shuffle.

use crate::kernels::Vector;
use crate::prg::{BLOCK_BYTES, Block};

/// The images of the 16 values of a byte's low nibble, and of its high nibble.
pub(super) type NibbleTables = [Block; 2];

/// For each bit of a nibble, the bytes of a table whose index has that bit set.
const NIBBLES_WITH_BIT: [Block; 4] =
    [!(Block::MAX / 0x101), !(Block::MAX / 0x1_0001), !(Block::MAX / 0x1_0000_0001), Block::MAX << 64];

/// Implements [`Vector::build_matrices`].
#[inline(always)]
pub(super) fn build_tables<V: Vector>(columns: [Block; 8], matrix_count: usize, matrices: &mut [[NibbleTables; 8]; 2]) {
    let columns: [[u8; BLOCK_BYTES]; 8] = bytemuck::cast(columns);
    for (half, matrices) in matrices.iter_mut().enumerate() {
        for (matrix, tables) in matrices.iter_mut().enumerate().take(matrix_count) {
            for (table, columns) in tables.iter_mut().zip(columns.as_chunks::<4>().0) {
                let mut images = V::zeroed();
                for (column, nibbles) in columns.iter().zip(NIBBLES_WITH_BIT) {
                    let image = V::splat(bytemuck::cast([column[8 * half + matrix]; BLOCK_BYTES]));
                    images = images.xor(image.and(V::splat(nibbles)));
                }
                *table = images.to_blocks()[0];
            }
        }
    }
}
