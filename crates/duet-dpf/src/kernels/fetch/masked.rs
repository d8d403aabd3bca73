//! Answers a few fetches in one sequential pass: each row is masked and XORed into its slot of every table.

use super::{FetchScratch, Model, RowBytes};
use crate::fetch::BITS_PER_ROW;
use crate::kernels::vector::Vector;
use crate::slots::{Candidates, SLOT_COUNT, TABLE_COUNT};
use crate::{FetchKey, ROW_BYTES};

/// Large enough to amortize the narrow upper levels of a tree.
const CHUNK_ROWS: usize = 16_384;
/// Covers the latency of main memory for the rows.
const PREFETCH_DISTANCE_ROWS: usize = 24;
const ROWS_PER_LANE: usize = u32::BITS as usize / BITS_PER_ROW;

#[inline(always)]
pub(super) fn answer_fetches<V: Vector>(
    candidates: &[Candidates],
    keys: &[FetchKey],
    model: Model,
    scratch: &mut FetchScratch,
) -> Vec<Vec<u8>> {
    let FetchScratch { selections, sums } = scratch;
    let answer_vectors = SLOT_COUNT * count_columns::<V>();
    let sums: &mut [V] = bytemuck::cast_slice_mut(sums.reserve(keys.len() * answer_vectors * V::WIDTH));
    for chunk in model.split_chunks(CHUNK_ROWS) {
        let range = chunk.get_range();
        selections.expand::<V>(candidates, keys, range.clone());
        for (offset, (row, candidates)) in chunk.rows.iter().zip(&candidates[range]).enumerate() {
            V::prefetch_row(row.as_ptr().wrapping_add(PREFETCH_DISTANCE_ROWS * ROW_BYTES));
            for key in 0..keys.len() {
                let bits =
                    selections.get_row_bits(key)[offset / ROWS_PER_LANE] >> (offset % ROWS_PER_LANE * BITS_PER_ROW);
                add_row(&mut sums[key * answer_vectors..], row, candidates, V::splat_lane(bits));
            }
        }
    }
    let mut answers = vec![vec![0; SLOT_COUNT * ROW_BYTES]; keys.len()];
    let answer_rows = answers.iter_mut().flat_map(|answer| answer.chunks_exact_mut(ROW_BYTES));
    for (row, sums) in answer_rows.zip(sums.chunks_exact_mut(count_columns::<V>())) {
        for (column, sum) in sums.iter_mut().enumerate() {
            std::mem::replace(sum, V::zeroed()).store(&mut row[get_column_offset::<V>(column)..]);
        }
    }
    answers
}

/// XORs `row` into its slot of each table whose bit is set in every lane of `bits`.
#[inline(always)]
fn add_row<V: Vector>(sums: &mut [V], row: &RowBytes, candidates: &Candidates, bits: V) {
    for table in 0..TABLE_COUNT {
        // Without the second `pin`, AVX-512 loads `row` under a mask register, and may skip the load if the bit is 0.
        let mask = bits.pin().shift_left(31 - table as u32).extend_signs().pin();
        let sums = &mut sums[candidates.get_slot(table) * count_columns::<V>()..][..count_columns::<V>()];
        for (column, sum) in sums.iter_mut().enumerate() {
            *sum = sum.xor(V::load(&row[get_column_offset::<V>(column)..]).and(mask));
        }
    }
}

/// Returns the number of vectors that cover a row.
const fn count_columns<V>() -> usize {
    ROW_BYTES.div_ceil(size_of::<V>())
}

/// The last column ends with the row, so it may overlap the one before it.
#[inline(always)]
fn get_column_offset<V>(column: usize) -> usize {
    (column * size_of::<V>()).min(ROW_BYTES - size_of::<V>())
}
