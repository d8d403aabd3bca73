//! The answers of a batch while they are summed, bit-sliced so that a byte holds one bit of each of 8 keys.

use bytemuck::Zeroable;

use super::key_bits::{BANK_KEYS, KeyBits, MAX_BANKS, get_word_index};
use super::matrices::{BitMatrices, Column, Matrices};
use super::plan::ChunkOrder;
use crate::blocks::{AlignedBlocks, CACHE_LINE_BYTES};
use crate::huge_pages::MappedBlocks;
use crate::kernels::vector::{Vector, unroll};
use crate::prg::BLOCK_BYTES;
use crate::serving::{CHUNK_RECORDS, RowRecord};
use crate::slots::{SLOT_COUNT, TABLE_COUNT, TABLE_SIZE};

/// Records of which one column is sliced before it is added. The slices take up to 12 KiB, and stay in the L1 cache.
const MAX_PART_RECORDS: usize = 192;
const MAX_PART_TERMS: usize = MAX_PART_RECORDS / 4;
/// While a chunk is added, the table is read from main memory this far ahead of it.
const READ_AHEAD_BYTES: usize = CHUNK_RECORDS * size_of::<RowRecord>();
/// The size of a sliced column, of a term's records or of an octet's sums.
const SLICED_BYTES: usize = 8 * size_of::<Column>();
/// Vectors of one octet that are held in registers while the terms pass by.
const TILE_VECTORS: usize = 4;
const BANK_OCTETS: usize = BANK_KEYS / 8;

/// For each slot, each column of a record and each octet of keys, a sliced column.
pub(super) struct Sums<'a, V, const COLUMNS: usize> {
    vectors: &'a mut [V],
    octet_count: usize,
    /// For each term of a part, one sliced column.
    slices: AlignedBlocks,
    matrices: [[Matrices; MAX_PART_TERMS]; MAX_BANKS],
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
        let slices = AlignedBlocks::new_zeroed(MAX_PART_TERMS * SLICED_BYTES / BLOCK_BYTES);
        Self { vectors: bytemuck::cast_slice_mut(blocks), octet_count, slices, matrices: Zeroable::zeroed() }
    }

    /// Adds each of `records` to its slot in each table, for the keys that select it there.
    #[inline(always)]
    pub(super) fn add_chunk(
        &mut self,
        records: &[[Column; COLUMNS]; CHUNK_RECORDS],
        order: &ChunkOrder,
        key_bits: &[KeyBits; MAX_BANKS],
    ) {
        let mut part_records = [&records[0]; MAX_PART_RECORDS];
        let (mut word_indices, mut part_bits) = ([0; MAX_PART_RECORDS], [0; MAX_PART_RECORDS]);
        let mut next_bytes = records.as_ptr().cast::<u8>().wrapping_add(READ_AHEAD_BYTES);
        for (slot, (start, record_count)) in order.list_slots().enumerate() {
            let offsets = &order.offsets[start..][..record_count.next_multiple_of(Self::TERM_RECORDS)];
            for offsets in offsets.chunks(MAX_PART_RECORDS) {
                // The processor's own prefetcher loses a stream that pauses for a whole part.
                for index in (MAX_PART_RECORDS..2 * MAX_PART_RECORDS).step_by(CACHE_LINE_BYTES / size_of::<u16>()) {
                    V::prefetch(offsets.as_ptr().wrapping_add(index));
                }
                let record_count = offsets.len().min(MAX_PART_RECORDS);
                // The compiler vectorizes the first two loops only while they are separate.
                for index in 0..record_count {
                    part_records[index] = &records[usize::from(offsets[index]) % CHUNK_RECORDS];
                }
                for index in 0..record_count {
                    word_indices[index] = get_word_index(offsets[index]);
                }
                let term_count = record_count / Self::TERM_RECORDS;
                for bank in 0..self.octet_count.div_ceil(BANK_OCTETS).min(MAX_BANKS) {
                    let words = key_bits[bank].get_table(slot / TABLE_SIZE);
                    for index in 0..record_count {
                        part_bits[index] = words[usize::from(word_indices[index])];
                    }
                    let octet_count = self.octet_count - bank * BANK_OCTETS;
                    for term in 0..term_count {
                        let bits = &part_bits[term * Self::TERM_RECORDS..];
                        V::Matrices::build_matrices(bits, octet_count, &mut self.matrices[bank][term]);
                    }
                }
                for column in 0..COLUMNS {
                    self.slice_column(&part_records, term_count, column, &mut next_bytes);
                    self.add_column((slot * COLUMNS + column) * self.octet_count, term_count);
                }
            }
        }
    }

    /// Slices `column` of the first `term_count` terms, and meanwhile prefetches the table from `next_bytes`.
    #[inline(always)]
    fn slice_column(
        &mut self,
        records: &[&[Column; COLUMNS]; MAX_PART_RECORDS],
        term_count: usize,
        column: usize,
        next_bytes: &mut *const u8,
    ) {
        let slices = &mut bytemuck::cast_slice_mut::<_, V>(&mut self.slices)[..MAX_PART_TERMS * Self::COLUMN_VECTORS];
        for term in 0..term_count {
            // Each byte of a chunk is sliced once for each table.
            V::prefetch(*next_bytes);
            *next_bytes = next_bytes.wrapping_add(Self::TERM_RECORDS * size_of::<Column>() / TABLE_COUNT);
            let records = &records[term * Self::TERM_RECORDS..];
            let mut columns = [&records[0][column]; 8];
            for index in 0..Self::TERM_RECORDS {
                columns[index] = &records[index][column];
            }
            V::Matrices::slice_column(columns, &mut slices[term * Self::COLUMN_VECTORS..]);
        }
    }

    /// Adds the sliced column of the first `term_count` terms to the sums of each octet, from column `first_sum`.
    #[inline(always)]
    fn add_column(&mut self, first_sum: usize, term_count: usize) {
        let mut octet = 0;
        while V::REGISTER_COUNT > 16 && octet + 4 <= self.octet_count {
            self.add_terms::<4>(first_sum, octet, term_count);
            octet += 4;
        }
        while octet + 2 <= self.octet_count {
            self.add_terms::<2>(first_sum, octet, term_count);
            octet += 2;
        }
        if octet < self.octet_count {
            self.add_terms::<1>(first_sum, octet, term_count);
        }
    }

    /// Like [`add_column`](Self::add_column), for `OCTETS` octets from `first_octet`, which are in one bank.
    #[inline(always)]
    fn add_terms<const OCTETS: usize>(&mut self, first_sum: usize, first_octet: usize, term_count: usize) {
        let sums =
            &mut self.vectors[(first_sum + first_octet) * Self::COLUMN_VECTORS..][..OCTETS * Self::COLUMN_VECTORS];
        let slices = &bytemuck::cast_slice::<_, V>(&self.slices)[..MAX_PART_TERMS * Self::COLUMN_VECTORS];
        // The minima tell the compiler that every index below is in bounds.
        let (matrices, term_count) = (&self.matrices[first_octet / BANK_OCTETS], term_count.min(MAX_PART_TERMS));
        let first_octet = (first_octet % BANK_OCTETS).min(BANK_OCTETS - OCTETS);
        // The sums of the next column, which the other slots may have pushed out of the L2 cache since the last chunk.
        let next_sums = sums.as_ptr().wrapping_add(self.octet_count * Self::COLUMN_VECTORS);
        for line in 0..OCTETS * SLICED_BYTES / CACHE_LINE_BYTES {
            V::prefetch(next_sums.wrapping_byte_add(line * CACHE_LINE_BYTES));
        }
        for tile in 0..Self::COLUMN_VECTORS / TILE_VECTORS {
            let mut tiles = [[V::zeroed(); TILE_VECTORS]; OCTETS];
            for octet in 0..OCTETS {
                let first = octet * Self::COLUMN_VECTORS + tile * TILE_VECTORS;
                unroll!(index in [0, 1, 2, 3] { tiles[octet][index] = sums[first + index] });
            }
            // Two terms at once, so that a back end with a three-way XOR uses it.
            for term in 0..term_count / 2 {
                let slices = &slices[2 * term * Self::COLUMN_VECTORS + tile * TILE_VECTORS..];
                add_products::<V, OCTETS, 2>(&mut tiles, &matrices[2 * term..], first_octet, slices);
            }
            if term_count % 2 == 1 {
                let slices = &slices[(term_count - 1) * Self::COLUMN_VECTORS + tile * TILE_VECTORS..];
                add_products::<V, OCTETS, 1>(&mut tiles, &matrices[term_count - 1..], first_octet, slices);
            }
            for octet in 0..OCTETS {
                let first = octet * Self::COLUMN_VECTORS + tile * TILE_VECTORS;
                unroll!(index in [0, 1, 2, 3] { sums[first + index] = tiles[octet][index] });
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
                    let sums = &sums[(column * self.octet_count + octet) * Self::COLUMN_VECTORS..];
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

/// Adds `TERMS` terms to the tile of each octet.
#[inline(always)]
fn add_products<V: Vector, const OCTETS: usize, const TERMS: usize>(
    tiles: &mut [[V; TILE_VECTORS]; OCTETS],
    matrices: &[Matrices],
    first_octet: usize,
    slices: &[V],
) {
    for term in 0..TERMS {
        for octet in 0..OCTETS {
            let matrix = V::Matrices::load_matrix(&matrices[term], first_octet + octet);
            for index in 0..TILE_VECTORS {
                let product = V::Matrices::apply_matrix(matrix, slices[term * SLICED_BYTES / size_of::<V>() + index]);
                tiles[octet][index] = tiles[octet][index].xor(product).pin_sum();
            }
        }
    }
}
