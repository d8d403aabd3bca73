//! Products of secret bit matrices with public records.
//!
//! The few records of a **term** are bit-sliced, so that a byte holds one bit of each. One matrix then maps that byte
//! to the same bit of the term's sum for each of an **octet** of keys.

use crate::kernels::vector::{Vector, unroll};
use crate::prg::{BLOCK_BYTES, Block};

/// The part of a record that is sliced at once.
pub(crate) type Column = [u8; 32];
/// A term's matrices for 8 octets, in the form that the back end chooses.
pub(crate) type Matrices = [Block; 8];

/// How a back end multiplies. A sliced column takes 256 bytes, of a term's records or of an octet's sums.
pub(crate) trait BitMatrices<V> {
    /// The records in a term: 4 or 8.
    const TERM_RECORDS: usize;

    /// Slices the first [`TERM_RECORDS`](Self::TERM_RECORDS) of `columns` into the start of `slices`.
    fn slice_column(columns: [&Column; 8], slices: &mut [V]);
    /// Returns the column of each key of an octet, from the start of `sums`.
    fn restore_column(sums: &[V]) -> [Column; 8];
    /// Builds at least `octet_count` matrices. `key_bits` has a word for each record, with a bit for each key.
    fn build_matrices(key_bits: &[u64], octet_count: usize, matrices: &mut Matrices);
    fn load_matrix(matrices: &Matrices, octet: usize) -> V;
    fn apply_matrix(matrix: V, slice: V) -> V;
}

/// For processors without GFNI: a term has 4 records, and a matrix is the table of their 16 subset sums.
pub(crate) struct NibbleTables;

/// For each record and octet, the lookup that copies the record's byte to the subsets that contain the record.
const SUBSET_INDICES: [[[u8; BLOCK_BYTES]; 8]; 4] = {
    let mut indices = [[[0x80; BLOCK_BYTES]; 8]; 4];
    let mut entry = 0;
    while entry < 4 * 8 * BLOCK_BYTES {
        let (record, octet, subset) = (entry / BLOCK_BYTES / 8, entry / BLOCK_BYTES % 8, entry % BLOCK_BYTES);
        if subset >> record & 1 == 1 {
            indices[record][octet][subset] = (record % 2 * 8 + octet) as u8;
        }
        entry += 1;
    }
    indices
};

impl<V: Vector> BitMatrices<V> for NibbleTables {
    const TERM_RECORDS: usize = 4;

    #[inline(always)]
    fn slice_column(columns: [&Column; 8], slices: &mut [V]) {
        for part in 0..size_of::<Column>() / size_of::<V>() {
            let mut vectors = [V::zeroed(); 4];
            for record in 0..4 {
                vectors[record] = V::load(&columns[record][part * size_of::<V>()..]);
            }
            let [a, b, c, d] = vectors;
            let ([a, b], [c, d]) = (a.exchange_fields(b, 1), c.exchange_fields(d, 1));
            let ([a, c], [b, d]) = (a.exchange_fields(c, 2), b.exchange_fields(d, 2));
            let low_nibbles = V::splat_lane(0x0f0f_0f0f);
            for (bit, nibbles) in [a, b, c, d].into_iter().enumerate() {
                slices[8 * part + bit] = nibbles.and(low_nibbles);
                slices[8 * part + bit + 4] = nibbles.shift_right(4).and(low_nibbles);
            }
        }
    }

    #[inline(always)]
    fn restore_column(sums: &[V]) -> [Column; 8] {
        let mut columns = [Column::default(); 8];
        for part in 0..size_of::<Column>() / size_of::<V>() {
            for (column, vector) in columns.iter_mut().zip(V::transpose_fields(sums.as_chunks().0[part], 1)) {
                vector.store(&mut column[part * size_of::<V>()..]);
            }
        }
        columns
    }

    #[inline(always)]
    fn build_matrices(key_bits: &[u64], octet_count: usize, matrices: &mut Matrices) {
        let pairs = [
            V::splat(bytemuck::cast([key_bits[0], key_bits[1]])),
            V::splat(bytemuck::cast([key_bits[2], key_bits[3]])),
        ];
        unroll!(octet in [0, 1, 2, 3, 4, 5, 6, 7] {
            if octet.is_multiple_of(V::WIDTH) && octet < octet_count {
                let mut tables = V::zeroed();
                for record in 0..4 {
                    tables = tables.xor(pairs[record / 2].look_up_bytes(V::load(&SUBSET_INDICES[record][octet..]).pin()));
                }
                tables.store(&mut matrices[octet..]);
            }
        });
    }

    #[inline(always)]
    fn load_matrix(matrices: &Matrices, octet: usize) -> V {
        V::splat(matrices[octet])
    }

    #[inline(always)]
    fn apply_matrix(matrix: V, slice: V) -> V {
        matrix.look_up_bytes(slice)
    }
}
