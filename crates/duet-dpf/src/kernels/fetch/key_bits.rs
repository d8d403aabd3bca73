//! The selection bits of a chunk, by record.

use super::plan::PADDING_OFFSET;
use super::selections::{ChunkBits, KeyChunkBits, RECORDS_PER_BLOCK};
use crate::FETCH_BATCH_SIZE;
use crate::blocks::{AlignedBlocks, BLOCKS_PER_LINE};
use crate::kernels::vector::{Vector, run_step, unroll};
use crate::serving::CHUNK_RECORDS;
use crate::slots::TABLE_COUNT;

/// The keys of a **bank**, whose selection bits of one record fill a word.
pub(super) const BANK_KEYS: usize = u64::BITS as usize;
pub(super) const MAX_BANKS: usize = FETCH_BATCH_SIZE / BANK_KEYS;
const _: () = assert!(FETCH_BATCH_SIZE.is_multiple_of(BANK_KEYS));

const RECORDS_PER_WORD: usize = RECORDS_PER_BLOCK / 2;
/// The words of one array of [`KeyBits`]. They end with a cache line of zeros, for the padding.
const ARRAY_WORDS: usize = CHUNK_RECORDS / RECORDS_PER_WORD + 8;
/// Exceeds the index that [`get_word_index`] returns for any offset, so that a bit flip in an offset causes no panic.
const TABLE_WORDS: usize = RECORDS_PER_WORD * ARRAY_WORDS + (u16::MAX as usize + 1) / RECORDS_PER_WORD;
const _: () = assert!(get_word_index(PADDING_OFFSET) as usize == CHUNK_RECORDS / RECORDS_PER_WORD);

/// For each table and each record of one chunk, a word with the selection bit of every key of a bank.
///
/// Array `16 * table + offset % 16` holds the word of record `offset` at index `offset / 16`, which is where a
/// transposition of 64 by 64 bits leaves it. The bits of absent keys are arbitrary.
#[derive(Default)]
pub(super) struct KeyBits(AlignedBlocks);

impl KeyBits {
    /// Transposes the bits of the first `record_count` records of a chunk, for the first `key_count` keys.
    #[inline(always)]
    pub(super) fn transpose_banks<V: Vector>(
        banks: &mut [Self; MAX_BANKS],
        bits: &ChunkBits,
        key_count: usize,
        record_count: usize,
    ) {
        for bank in 0..key_count.div_ceil(BANK_KEYS) {
            let bits = bits[bank * BANK_KEYS..].first_chunk().expect("a batch has whole banks");
            run_step!(V, banks[bank].transpose::<V>(bits, key_count - bank * BANK_KEYS, record_count));
        }
    }

    #[inline(always)]
    fn transpose<V: Vector>(&mut self, bits: &[KeyChunkBits; BANK_KEYS], key_count: usize, record_count: usize) {
        let words: &mut [u64; TABLE_COUNT * TABLE_WORDS] =
            &mut bytemuck::cast_slice_mut(self.0.reserve(TABLE_COUNT * TABLE_WORDS / 2))[0];
        let mut octets = [[V::zeroed(); 8]; 8];
        for vector in 0..record_count.min(CHUNK_RECORDS).div_ceil(RECORDS_PER_BLOCK * V::WIDTH) {
            // The remainder tells the compiler that every index below is in bounds.
            let block = vector * V::WIDTH % (CHUNK_RECORDS / RECORDS_PER_BLOCK);
            for octet in 0..key_count.div_ceil(8).min(8) {
                let mut vectors = [V::zeroed(); 8];
                for key in 0..8 {
                    let blocks = &bits[8 * octet + key][block..];
                    // The processor's own prefetcher does not follow this many streams.
                    V::prefetch(blocks.as_ptr().wrapping_add(2 * BLOCKS_PER_LINE));
                    vectors[key] = V::load(blocks);
                }
                octets[octet] = V::transpose_fields(vectors, 1);
            }
            // Now byte `j` of each word of `octets[octet][bit]` has bit `8 * j + bit` of that word for 8 keys.
            for bit in 0..8 {
                let mut vectors = [V::zeroed(); 8];
                for octet in 0..8 {
                    vectors[octet] = octets[octet][bit];
                }
                let vectors = V::transpose_fields(vectors, 8);
                let words = &mut words[bit % TABLE_COUNT * TABLE_WORDS + bit / TABLE_COUNT * ARRAY_WORDS + 2 * block..];
                unroll!(byte in [0, 1, 2, 3, 4, 5, 6, 7] {
                    vectors[byte].store(&mut words[byte * 8 / TABLE_COUNT * ARRAY_WORDS..]);
                });
            }
        }
    }

    /// Returns the words of `table`, which [`get_word_index`] indexes.
    #[inline(always)]
    pub(super) fn get_table(&self, table: usize) -> &[u64; TABLE_WORDS] {
        &bytemuck::cast_slice(&self.0).as_chunks().0[table]
    }
}

#[inline(always)]
pub(super) const fn get_word_index(offset: u16) -> u16 {
    offset % RECORDS_PER_WORD as u16 * ARRAY_WORDS as u16 + offset / RECORDS_PER_WORD as u16
}
