//! The answers of a batch while they are summed, transposed so that a byte holds one bit of each of 8 keys.

use super::RowBytes;
use crate::ROW_BYTES;
use crate::blocks::CACHE_LINE_BYTES;
use crate::huge_pages::MappedBlocks;
use crate::kernels::vector::{Vector, unroll};
use crate::prg::{BLOCK_BYTES, Block};
use crate::slots::SLOT_COUNT;

/// Rows in one bit matrix.
pub(super) const GROUP_ROWS: usize = 8;
/// A row is whole vectors up to this offset, and then one block, its tail.
const TAIL_OFFSET: usize = ROW_BYTES - BLOCK_BYTES;
const _: () = assert!(TAIL_OFFSET.is_multiple_of(CACHE_LINE_BYTES));

/// Rows that share their slots in two tables, with one matrix for each table and octet of keys.
#[derive(Clone, Copy)]
pub(super) struct Group<'a, V: Vector> {
    pub(super) rows: [&'a RowBytes; GROUP_ROWS],
    pub(super) matrices: [[V::BitMatrix; 8]; 2],
}

/// For each slot, each column and each octet of keys, the transposed vectors. The last column is the tail.
pub(super) struct Sums<'a, V> {
    vectors: &'a mut [V],
    key_count: usize,
}

impl<'a, V: Vector> Sums<'a, V> {
    const TAIL_COLUMN: usize = TAIL_OFFSET / size_of::<V>();
    /// Vectors for one slot and one octet.
    const OCTET_VECTORS: usize = 8 * Self::TAIL_COLUMN + V::PACKED_VECTORS;

    /// `storage` is all zero.
    #[inline(always)]
    pub(super) fn new(storage: &'a mut MappedBlocks, key_count: usize) -> Self {
        let blocks = storage.reserve(SLOT_COUNT * key_count.div_ceil(8) * Self::OCTET_VECTORS * V::WIDTH);
        Self { vectors: bytemuck::cast_slice_mut(blocks), key_count }
    }

    #[inline(always)]
    pub(super) fn count_octets(&self) -> usize {
        self.key_count.div_ceil(8)
    }

    /// Prefetches part `part` of `part_count` equal parts of the sums of `slot`.
    #[inline(always)]
    pub(super) fn prefetch_slot_part(&self, slot: usize, part: usize, part_count: usize) {
        let slot_bytes = self.count_octets() * Self::OCTET_VECTORS * size_of::<V>();
        let line_count = slot_bytes.div_ceil(part_count * CACHE_LINE_BYTES);
        for line in part * line_count..(part + 1) * line_count {
            V::prefetch(self.vectors.as_ptr().wrapping_byte_add(slot * slot_bytes + line * CACHE_LINE_BYTES));
        }
    }

    /// Adds `groups` to both `slots` for the keys that select their rows, and prefetches `later_rows`.
    #[inline(always)]
    pub(super) fn add_groups(&mut self, slots: [usize; 2], groups: &[Group<V>], later_rows: &[&RowBytes]) {
        let mut later_rows = later_rows.iter();
        // The sums of one column stay in the L1 cache while the groups pass by.
        for column in 0..Self::TAIL_COLUMN {
            self.add_column::<false>(slots, column, groups, &mut later_rows);
        }
        self.add_column::<true>(slots, Self::TAIL_COLUMN, groups, &mut later_rows);
    }

    #[inline(always)]
    fn add_column<const IS_TAIL: bool>(
        &mut self,
        slots: [usize; 2],
        column: usize,
        mut groups: &[Group<V>],
        later_rows: &mut std::slice::Iter<&RowBytes>,
    ) {
        // Three groups fill the registers of the widest back end, and one alone is bound by its stores.
        loop {
            groups = match groups.len() {
                0 => return,
                1 => self.add_step::<IS_TAIL, 1>(slots, column, groups, later_rows),
                2 | 4 => self.add_step::<IS_TAIL, 2>(slots, column, groups, later_rows),
                _ => self.add_step::<IS_TAIL, 3>(slots, column, groups, later_rows),
            };
        }
    }

    /// Adds one column of the first `COUNT` of `groups`, and returns the other groups.
    #[inline(always)]
    fn add_step<'g, 'r, const IS_TAIL: bool, const COUNT: usize>(
        &mut self,
        slots: [usize; 2],
        column: usize,
        groups: &'g [Group<'r, V>],
        later_rows: &mut std::slice::Iter<&RowBytes>,
    ) -> &'g [Group<'r, V>] {
        let (groups, other_groups) = groups.split_at(COUNT);
        let mut bytes = [[V::zeroed(); 8]; COUNT];
        unroll!(group in [0, 1, 2] {
            if group < COUNT {
                bytes[group] = load_column::<V, IS_TAIL>(&groups[group].rows, column);
            }
        });
        // The sums have pushed the rows out to the L2 cache since their first prefetch.
        if !IS_TAIL && (column * size_of::<V>()).is_multiple_of(CACHE_LINE_BYTES) {
            let offset = (column * size_of::<V>() + 2 * CACHE_LINE_BYTES).min(ROW_BYTES) - 1;
            for group in groups {
                for row in group.rows {
                    V::prefetch(row.as_ptr().wrapping_add(offset));
                }
            }
        }
        let vector_count = if IS_TAIL { V::PACKED_VECTORS } else { 8 };
        for table in 0..2 {
            // Spread out, because a burst of prefetches stalls until earlier ones have completed.
            for _ in 0..(COUNT * GROUP_ROWS).div_ceil(2 * Self::TAIL_COLUMN) {
                if !IS_TAIL && let Some(row) = later_rows.next() {
                    V::prefetch_row(row.as_ptr());
                }
            }
            let octets = self.get_column(slots[table], column, vector_count).chunks_exact_mut(vector_count);
            for (octet, sums) in (0..8).zip(octets) {
                let mut matrices = [groups[0].matrices[table][octet]; COUNT];
                for group in 1..COUNT {
                    matrices[group] = groups[group].matrices[table][octet];
                }
                unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
                    if index < vector_count {
                        let mut sum = sums[index];
                        for group in 0..COUNT {
                            sum = sum.xor(bytes[group][index].transform_bytes(&matrices[group]));
                        }
                        sums[index] = sum;
                    }
                });
            }
        }
        other_groups
    }

    /// Transposes the sums back, and clears them.
    #[inline(always)]
    pub(super) fn drain_answers(mut self) -> Vec<Vec<u8>> {
        let mut answers: Vec<_> = (0..self.key_count).map(|_| Vec::with_capacity(SLOT_COUNT * ROW_BYTES)).collect();
        let mut rows = [[0; ROW_BYTES]; 8];
        for slot in 0..SLOT_COUNT {
            for (octet, answers) in answers.chunks_mut(8).enumerate() {
                for column in 0..Self::TAIL_COLUMN {
                    let vectors = V::restore_vectors(self.take_vectors(slot, column, octet, 8));
                    for (row, vector) in rows.iter_mut().zip(vectors) {
                        vector.store(&mut row[column * size_of::<V>()..]);
                    }
                }
                let tails = V::restore_blocks(self.take_vectors(slot, Self::TAIL_COLUMN, octet, V::PACKED_VECTORS));
                for ((answer, row), tail) in answers.iter_mut().zip(&mut rows).zip(tails) {
                    row[TAIL_OFFSET..].copy_from_slice(&tail.to_le_bytes());
                    answer.extend_from_slice(row);
                }
            }
        }
        answers
    }

    /// Returns and clears the `vector_count` vectors of one octet.
    #[inline(always)]
    fn take_vectors(&mut self, slot: usize, column: usize, octet: usize, vector_count: usize) -> [V; 8] {
        let mut vectors = [V::zeroed(); 8];
        let sums = &mut self.get_column(slot, column, vector_count)[octet * vector_count..][..vector_count];
        vectors[..vector_count].swap_with_slice(sums);
        vectors
    }

    /// Returns `vector_count` vectors for each octet.
    #[inline(always)]
    fn get_column(&mut self, slot: usize, column: usize, vector_count: usize) -> &mut [V] {
        let octet_count = self.count_octets();
        &mut self.vectors[(slot * Self::OCTET_VECTORS + 8 * column) * octet_count..][..vector_count * octet_count]
    }
}

/// Returns the transposed column `column` of `rows`.
#[inline(always)]
fn load_column<V: Vector, const IS_TAIL: bool>(rows: &[&RowBytes; GROUP_ROWS], column: usize) -> [V; 8] {
    if IS_TAIL {
        let mut tails: [Block; GROUP_ROWS] = [0; GROUP_ROWS];
        for index in 0..GROUP_ROWS {
            tails[index] = bytemuck::pod_read_unaligned(&rows[index][TAIL_OFFSET..]);
        }
        V::slice_blocks(tails)
    } else {
        let mut vectors = [V::zeroed(); GROUP_ROWS];
        for index in 0..GROUP_ROWS {
            vectors[index] = V::load(&rows[index][column * size_of::<V>()..]);
        }
        V::slice_vectors(vectors)
    }
}
