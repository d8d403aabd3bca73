//! The answers of a batch while they are summed, bit-sliced so that a byte holds one bit of each of 8 keys.

use bytemuck::Zeroable;

use super::matrices::{BitMatrices, Column, Matrices};
use super::plan::ChunkOrder;
use super::selections::{KeyBits, get_word_index};
use crate::blocks::{AlignedBlocks, CACHE_LINE_BYTES};
use crate::huge_pages::MappedBlocks;
use crate::kernels::vector::{Vector, unroll};
use crate::prg::BLOCK_BYTES;
use crate::serving::CHUNK_RECORDS;
use crate::slots::{SLOT_COUNT, TABLE_SIZE};

/// Terms that are sliced before they are added. Their slices take 12 KiB, and stay in the L1 cache.
const PART_TERMS: usize = 16;
const MAX_PART_RECORDS: usize = 8 * PART_TERMS;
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

/// The records of one slot that are added together, and their selection bits.
struct Part<'a, const COLUMNS: usize> {
    slot: usize,
    /// Whole terms.
    record_count: usize,
    records: [&'a [Column; COLUMNS]; MAX_PART_RECORDS],
    key_bits: [u64; MAX_PART_RECORDS],
}

impl<'a, const COLUMNS: usize> Part<'a, COLUMNS> {
    fn new(any_record: &'a [Column; COLUMNS]) -> Self {
        Self { slot: 0, record_count: 0, records: [any_record; _], key_bits: [0; _] }
    }

    /// Looks up the records at `offsets`, and prefetches them.
    #[inline(always)]
    fn gather<V: Vector>(
        &mut self,
        records: &'a [[Column; COLUMNS]; CHUNK_RECORDS],
        key_bits: &KeyBits,
        slot: usize,
        offsets: &[u16],
    ) {
        (self.slot, self.record_count) = (slot, offsets.len());
        let words = key_bits.get_table(slot / TABLE_SIZE);
        for ((record, key_bits), &offset) in self.records.iter_mut().zip(&mut self.key_bits).zip(offsets) {
            (*record, *key_bits) = (&records[usize::from(offset) % CHUNK_RECORDS], words[get_word_index(offset)]);
            for column in record.iter().step_by(CACHE_LINE_BYTES / size_of::<Column>()) {
                V::prefetch(column);
            }
        }
    }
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
        // Each part is added while the next one's records arrive in the cache. The first is empty.
        let (mut part, mut next_part) = (&mut Part::new(&records[0]), &mut Part::new(&records[0]));
        for (slot, (start, record_count)) in order.list_slots().enumerate() {
            let offsets = &order.offsets[start..][..record_count.next_multiple_of(Self::TERM_RECORDS)];
            for offsets in offsets.chunks(PART_TERMS * Self::TERM_RECORDS) {
                next_part.gather::<V>(records, key_bits, slot, offsets);
                self.add_part(part);
                std::mem::swap(&mut part, &mut next_part);
            }
        }
        self.add_part(part);
    }

    #[inline(always)]
    fn add_part(&mut self, part: &Part<COLUMNS>) {
        let term_count = (part.record_count / Self::TERM_RECORDS).min(PART_TERMS);
        let slices = &mut bytemuck::cast_slice_mut::<_, V>(&mut self.slices)[..PART_TERMS * Self::RECORD_VECTORS];
        for term in 0..term_count {
            let records = &part.records[term * Self::TERM_RECORDS..];
            unroll!(column in [0, 1, 2] {
                if column < COLUMNS {
                    let mut columns = [&records[0][column]; 8];
                    for index in 0..Self::TERM_RECORDS {
                        columns[index] = &records[index][column];
                    }
                    V::Matrices::slice_column(columns, &mut slices[term * Self::RECORD_VECTORS + column * Self::COLUMN_VECTORS..]);
                }
            });
            V::Matrices::build_matrices(
                &part.key_bits[term * Self::TERM_RECORDS..],
                self.octet_count,
                &mut self.matrices[term],
            );
        }
        for octet in (0..self.octet_count - 1).step_by(2) {
            self.add_terms::<2>(part.slot, octet, term_count);
        }
        if self.octet_count % 2 == 1 {
            self.add_terms::<1>(part.slot, self.octet_count - 1, term_count);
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
                // The sums of the next slot, which the other slots have pushed out of the L2 cache since the last chunk.
                let next_tile =
                    sums.as_ptr().wrapping_add((self.octet_count + octet) * Self::RECORD_VECTORS + tile * TILE_VECTORS);
                for line in 0..(TILE_VECTORS * size_of::<V>()).div_ceil(CACHE_LINE_BYTES) {
                    V::prefetch(next_tile.wrapping_byte_add(line * CACHE_LINE_BYTES));
                }
                tiles[octet]
                    .copy_from_slice(&sums[octet * Self::RECORD_VECTORS + tile * TILE_VECTORS..][..TILE_VECTORS]);
            }
            // Two terms at once, so that a back end with a three-way XOR uses it.
            for term in 0..term_count / 2 {
                let slices = &slices[2 * term * Self::RECORD_VECTORS + tile * TILE_VECTORS..];
                add_products::<V, OCTETS, 2>(
                    &mut tiles,
                    &self.matrices[2 * term..],
                    first_octet,
                    slices,
                    Self::RECORD_VECTORS,
                );
            }
            if term_count % 2 == 1 {
                let slices = &slices[(term_count - 1) * Self::RECORD_VECTORS + tile * TILE_VECTORS..];
                add_products::<V, OCTETS, 1>(&mut tiles, &self.matrices[term_count - 1..], first_octet, slices, 0);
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

/// Adds `TERMS` terms, whose slices are `stride` apart, to the tile of each octet.
#[inline(always)]
fn add_products<V: Vector, const OCTETS: usize, const TERMS: usize>(
    tiles: &mut [[V; TILE_VECTORS]; OCTETS],
    matrices: &[Matrices],
    first_octet: usize,
    slices: &[V],
    stride: usize,
) {
    for octet in 0..OCTETS {
        for term in 0..TERMS {
            let matrix = V::Matrices::load_matrix(&matrices[term], first_octet + octet);
            for index in 0..TILE_VECTORS {
                tiles[octet][index] =
                    tiles[octet][index].xor(V::Matrices::apply_matrix(matrix, slices[term * stride + index]));
            }
        }
    }
}
