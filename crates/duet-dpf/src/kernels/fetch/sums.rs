//! The answers of a batch while they are summed, bit-sliced so that a byte holds one bit of each of 8 keys.

use bytemuck::Zeroable;

use super::matrices::{BitMatrices, Column, Matrices};
use super::plan::ChunkOrder;
use super::selections::{KeyBits, get_word_index};
use crate::blocks::AlignedBlocks;
use crate::huge_pages::MappedBlocks;
use crate::kernels::vector::{Vector, unroll};
use crate::prg::BLOCK_BYTES;
use crate::serving::CHUNK_RECORDS;
use crate::slots::{SLOT_COUNT, TABLE_SIZE};

/// Terms that are sliced before they are added. Their slices take 12 KiB, and stay in the L1 cache.
const PART_TERMS: usize = 16;
/// The size of a sliced column, of a term's records or of an octet's sums.
const SLICED_BYTES: usize = 8 * size_of::<Column>();
/// Vectors of one octet that are held in registers while the terms pass by.
const TILE_VECTORS: usize = 4;

/// For each slot and each octet of keys, the sliced columns of a record.
pub(super) struct Sums<'a, V, const COLUMNS: usize> {
    vectors: &'a mut [V],
    octet_count: usize,
    /// For each term of a part, its sliced columns.
    slices: AlignedBlocks,
    matrices: [Matrices; PART_TERMS],
}

impl<'a, V: Vector, const COLUMNS: usize> Sums<'a, V, COLUMNS> {
    const COLUMN_VECTORS: usize = SLICED_BYTES / size_of::<V>();
    const RECORD_VECTORS: usize = COLUMNS * Self::COLUMN_VECTORS;
    const TERM_RECORDS: usize = V::Matrices::TERM_RECORDS;

    #[inline(always)]
    pub(super) fn new(storage: &'a mut MappedBlocks, key_count: usize) -> Self {
        let (octet_count, record_blocks) = (key_count.div_ceil(8), COLUMNS * SLICED_BYTES / BLOCK_BYTES);
        let blocks = storage.reserve(SLOT_COUNT * octet_count * record_blocks);
        blocks.fill(0);
        let slices = AlignedBlocks::new_zeroed(PART_TERMS * record_blocks);
        Self { vectors: bytemuck::cast_slice_mut(blocks), octet_count, slices, matrices: Zeroable::zeroed() }
    }

    /// Adds each of `records` to its slot in each table, for the keys that select it there.
    #[inline(always)]
    pub(super) fn add_chunk(
        &mut self,
        records: &[[Column; COLUMNS]; CHUNK_RECORDS],
        order: &ChunkOrder,
        key_bits: &KeyBits,
    ) {
        for (slot, (start, record_count)) in order.list_slots().enumerate() {
            let offsets = &order.offsets[start..][..record_count.next_multiple_of(Self::TERM_RECORDS)];
            let key_bits = key_bits.get_table(slot / TABLE_SIZE);
            for offsets in offsets.chunks(PART_TERMS * Self::TERM_RECORDS) {
                let mut words = [0; PART_TERMS * 8];
                for (word, &offset) in words.iter_mut().zip(offsets) {
                    *word = key_bits[get_word_index(offset)];
                }
                self.slice_records(records, offsets);
                let term_count = offsets.len() / Self::TERM_RECORDS;
                for (matrices, words) in
                    self.matrices[..term_count].iter_mut().zip(words.chunks_exact(Self::TERM_RECORDS))
                {
                    V::Matrices::build_matrices(words, self.octet_count, matrices);
                }
                for octet in (0..self.octet_count - 1).step_by(2) {
                    self.add_terms::<2>(slot, octet, term_count);
                }
                if self.octet_count % 2 == 1 {
                    self.add_terms::<1>(slot, self.octet_count - 1, term_count);
                }
            }
        }
    }

    #[inline(always)]
    fn slice_records(&mut self, records: &[[Column; COLUMNS]; CHUNK_RECORDS], offsets: &[u16]) {
        let terms = bytemuck::cast_slice_mut::<_, V>(&mut self.slices).chunks_exact_mut(Self::RECORD_VECTORS);
        for (slices, offsets) in terms.zip(offsets.chunks_exact(Self::TERM_RECORDS)) {
            let mut term = [&records[0]; 8];
            for index in 0..Self::TERM_RECORDS {
                term[index] = &records[usize::from(offsets[index]) % CHUNK_RECORDS];
            }
            unroll!(column in [0, 1, 2] {
                if column < COLUMNS {
                    let mut columns = [&term[0][column]; 8];
                    for index in 0..Self::TERM_RECORDS {
                        columns[index] = &term[index][column];
                    }
                    V::Matrices::slice_column(columns, &mut slices[column * Self::COLUMN_VECTORS..]);
                }
            });
        }
    }

    /// Adds the first `term_count` terms to the sums of `OCTETS` octets from `first_octet`.
    #[inline(always)]
    fn add_terms<const OCTETS: usize>(&mut self, slot: usize, first_octet: usize, term_count: usize) {
        let sums = &mut self.vectors[(slot * self.octet_count + first_octet) * Self::RECORD_VECTORS..]
            [..OCTETS * Self::RECORD_VECTORS];
        let slices = &bytemuck::cast_slice::<_, V>(&self.slices)[..PART_TERMS * Self::RECORD_VECTORS];
        // The minima tell the compiler that every index below is in bounds.
        let (first_octet, term_count) = (first_octet.min(8 - OCTETS), term_count.min(PART_TERMS));
        for tile in 0..Self::RECORD_VECTORS / TILE_VECTORS {
            let mut tiles = [[V::zeroed(); TILE_VECTORS]; OCTETS];
            for octet in 0..OCTETS {
                tiles[octet]
                    .copy_from_slice(&sums[octet * Self::RECORD_VECTORS + tile * TILE_VECTORS..][..TILE_VECTORS]);
            }
            for (matrices, slices) in self.matrices[..term_count].iter().zip(slices.chunks_exact(Self::RECORD_VECTORS))
            {
                let slices = &slices[tile * TILE_VECTORS..][..TILE_VECTORS];
                for octet in 0..OCTETS {
                    let matrix = V::Matrices::load_matrix(matrices, first_octet + octet);
                    for index in 0..TILE_VECTORS {
                        tiles[octet][index] = tiles[octet][index].xor(V::Matrices::apply_matrix(matrix, slices[index]));
                    }
                }
            }
            for octet in 0..OCTETS {
                sums[octet * Self::RECORD_VECTORS + tile * TILE_VECTORS..][..TILE_VECTORS]
                    .copy_from_slice(&tiles[octet]);
            }
        }
    }

    /// Appends the slots of each key to its answer.
    #[inline(always)]
    pub(super) fn append_to(&self, answers: &mut [Vec<u8>]) {
        let mut records = [[[0; size_of::<Column>()]; COLUMNS]; 8];
        for (octet, answers) in answers.chunks_mut(8).enumerate() {
            for sums in self.vectors.chunks_exact(self.octet_count * Self::RECORD_VECTORS) {
                for column in 0..COLUMNS {
                    let sums = &sums[octet * Self::RECORD_VECTORS + column * Self::COLUMN_VECTORS..];
                    for (record, restored) in records.iter_mut().zip(V::Matrices::restore_column(sums)) {
                        record[column] = restored;
                    }
                }
                for (answer, record) in answers.iter_mut().zip(&records) {
                    answer.extend_from_slice(record.as_flattened());
                }
            }
        }
    }
}
