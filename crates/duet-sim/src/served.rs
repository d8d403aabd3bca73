//! The rows that phones fetch, and zlib's CRC-32 of them as little-endian `i32`.

use std::borrow::Cow;

use crc32fast::Hasher;
use duet_dpf::serve_row;
use duet_model::{MARK_LANE, Row};
use rayon::prelude::*;

/// Returns the checksum of `rows` with zero for the guard's marks, which a model's rows do not determine.
pub(crate) fn compute_crc32(rows: &[Row]) -> u32 {
    let mut rows = Cow::from(rows);
    if rows.iter().any(|row| row[MARK_LANE] != 0) {
        rows.to_mut().iter_mut().for_each(|row| row[MARK_LANE] = 0);
    }
    crc32fast::hash(bytemuck::cast_slice(&rows))
}

/// The checksum of each served row of a model. Combining these reads 4 bytes for each fetched row instead of 272, and so
/// stays in the cache.
pub(crate) struct RowChecksums {
    crc32s: Vec<u32>,
    /// The checksum of `a` followed by a row `b` is `shift(crc32(a)) ^ crc32(b)`, where `shift` is linear. This holds
    /// `shift` of each value of each of the 4 bytes.
    shift_tables: [[u32; 256]; 4],
}

impl RowChecksums {
    pub fn new() -> Self {
        let shift = |crc32| {
            let mut hasher = Hasher::new_with_initial(crc32);
            hasher.combine(&Hasher::new_with_initial_len(0, size_of::<Row>() as u64));
            hasher.finalize()
        };
        Self {
            crc32s: Vec::new(),
            shift_tables: std::array::from_fn(|index| std::array::from_fn(|byte| shift((byte as u32) << (8 * index)))),
        }
    }

    /// Appends the model's next `rows`.
    pub fn add_rows(&mut self, rows: &[Row]) {
        self.crc32s.par_extend(rows.par_iter().map(|row| compute_crc32(&[serve_row(row)])));
    }

    /// Returns the checksum of the rows at `indices`, in that order.
    pub fn combine_rows(&self, indices: &[u32]) -> u32 {
        indices.iter().fold(0, |crc32: u32, &index| {
            let terms = crc32.to_le_bytes().into_iter().zip(&self.shift_tables);
            terms.fold(self.crc32s[index as usize], |sum, (byte, table)| sum ^ table[usize::from(byte)])
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;
    use crate::random::{Stream, create_rng};

    #[test]
    fn combined_checksums_equal_the_checksum_of_the_selected_rows() {
        let mut rng = create_rng(1, Stream::Ratings, 0);
        let rows: Vec<Row> = (0..50).map(|_| std::array::from_fn(|_| rng.random())).collect();
        let mut checksums = RowChecksums::new();
        rows.chunks(20).for_each(|rows| checksums.add_rows(rows));
        for count in 0..=300 {
            let indices: Vec<u32> = (0..count).map(|_| rng.random_range(0..50)).collect();
            let selected_rows: Vec<Row> = indices.iter().map(|&index| serve_row(&rows[index as usize])).collect();
            assert_eq!(checksums.combine_rows(&indices), compute_crc32(&selected_rows), "{count} rows");
        }
    }
}
