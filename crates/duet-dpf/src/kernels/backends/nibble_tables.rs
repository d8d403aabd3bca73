//! Bit matrices for processors without GFNI, as two lookup tables for a byte shuffle.

use crate::prg::{BLOCK_BYTES, Block};

/// The images of the 16 values of a byte's low nibble, and of its high nibble.
pub(super) type NibbleTables = [Block; 2];

/// Implements [`Vector::build_matrices`](crate::kernels::Vector::build_matrices).
#[inline(always)]
pub(super) fn build_tables(columns: [Block; 8], matrix_count: usize, matrices: &mut [[NibbleTables; 8]; 2]) {
    let columns: [[u8; BLOCK_BYTES]; 8] = bytemuck::cast(columns);
    for (half, matrices) in matrices.iter_mut().enumerate() {
        for (matrix, tables) in matrices.iter_mut().enumerate().take(matrix_count) {
            for (table, columns) in tables.iter_mut().zip(columns.as_chunks::<4>().0) {
                // Bytewise, so that the compiler vectorizes it.
                let mut images = [0; BLOCK_BYTES];
                for (bit, column) in columns.iter().enumerate() {
                    for (nibble, image) in (0_u8..).zip(&mut images) {
                        *image ^= column[8 * half + matrix] & (nibble >> bit & 1).wrapping_neg();
                    }
                }
                *table = Block::from_le_bytes(images);
            }
        }
    }
}
