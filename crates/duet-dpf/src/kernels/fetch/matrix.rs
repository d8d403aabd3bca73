//! Answers a batch of fetches with bit matrices.
//!
//! Eight rows of one slot are transposed, so that a byte holds one bit of each. One 8 by 8 bit matrix then maps that
//! byte to the answer bits of an octet of keys. Rows that share their slots in two tables are read and transposed
//! once for both, so the model is read twice for four tables.

use bytemuck::Zeroable;

use super::order::{Bucket, OrderCache, RUN_BUCKETS, RowOrder};
use super::selections::{PairBits, Selections};
use super::sums::{GROUP_ROWS, Group, Sums};
use super::{FetchScratch, Model, RowBytes};
use crate::blocks::CACHE_LINE_BYTES;
use crate::kernels::vector::Vector;
use crate::prg::Block;
use crate::slots::Candidates;
use crate::{FetchKey, ROW_BYTES, TILE_ROWS};

/// A bucket then has 42 rows on average, and a chunk's selection bits take 10 MiB. Smaller buckets waste more of their
/// last group, and reload their sums for fewer rows.
const MAX_CHUNK_ROWS: usize = 320 * TILE_ROWS;
/// Rows of a bucket whose matrices are held at once.
const PART_ROWS: usize = 8 * GROUP_ROWS;
/// Covers the latency of main memory, also for a row that is prefetched last and needed first.
const PREFETCH_DISTANCE_ROWS: usize = 64;
const WINDOW_ROWS: usize = (PREFETCH_DISTANCE_ROWS + PART_ROWS).next_power_of_two();

#[inline(always)]
pub(super) fn answer_fetches<V: Vector>(
    candidates: &[Candidates],
    orders: &OrderCache,
    keys: &[FetchKey],
    model: Model,
    scratch: &mut FetchScratch,
) -> Vec<Vec<u8>> {
    let FetchScratch { selections, sums } = scratch;
    let mut sums = Sums::<V>::new(sums, keys.len());
    for chunk in model.split_chunks(MAX_CHUNK_ROWS) {
        selections.expand::<V>(candidates, keys, chunk.get_range());
        selections.transpose::<V>(keys.len());
        for order in orders.get_or_sort(candidates, chunk.get_range()).iter() {
            add_chunk(&mut sums, chunk.rows, selections, order);
        }
    }
    sums.drain_answers()
}

/// Adds the rows of `chunk` to their slots in the two tables of `order`.
#[inline(always)]
fn add_chunk<V: Vector>(sums: &mut Sums<V>, chunk: &[RowBytes], selections: &Selections, order: &RowOrder) {
    let padding = (&[0; ROW_BYTES], &0);
    let mut window = Window {
        chunk,
        bits: selections.get_pair_bits(order.pair),
        offsets: &order.offsets,
        entries: [padding; WINDOW_ROWS],
        end: 0,
    };
    let mut groups = [Group { rows: [padding.0; GROUP_ROWS], matrices: Zeroable::zeroed() }; PART_ROWS / GROUP_ROWS];
    let mut later_rows = [padding.0; PART_ROWS];
    for _ in 0..PREFETCH_DISTANCE_ROWS {
        window.advance::<V>(&mut later_rows[..1]);
    }
    for (index, Bucket { slots, entries }) in order.list_buckets().enumerate() {
        sums.prefetch_slot_part(slots[0] + 1, index % RUN_BUCKETS, RUN_BUCKETS);
        for start in entries.clone().step_by(PART_ROWS) {
            let row_count = PART_ROWS.min(entries.end - start);
            let groups = &mut groups[..row_count.div_ceil(GROUP_ROWS)];
            window.advance::<V>(&mut later_rows[..row_count]);
            for (group, first_entry) in groups.iter_mut().zip((start..).step_by(GROUP_ROWS)) {
                let mut key_bits = [0; GROUP_ROWS];
                for (index, entry) in (first_entry..first_entry + GROUP_ROWS).enumerate() {
                    let entry = std::hint::select_unpredictable(
                        entry < entries.end,
                        &window.entries[entry % WINDOW_ROWS],
                        &padding,
                    );
                    (group.rows[index], key_bits[index]) = (entry.0, *entry.1);
                }
                V::build_matrices(key_bits, sums.count_octets(), &mut group.matrices);
            }
            sums.add_groups(slots, groups, &later_rows[..row_count]);
        }
    }
}

/// A ring buffer with the rows and the selection bits of the sorted entries before `end`.
struct Window<'a> {
    chunk: &'a [RowBytes],
    bits: PairBits<'a>,
    /// The offsets of all entries.
    offsets: &'a [u32],
    entries: [(&'a RowBytes, &'a Block); WINDOW_ROWS],
    end: usize,
}

impl<'a> Window<'a> {
    /// Looks up one further entry for each of `rows`, and prefetches its selection bits and the start of its row.
    ///
    /// Nearly every row misses the TLB, and a prefetch does not retire before its page walk ends. In a burst, the walks
    /// overlap.
    #[inline(always)]
    fn advance<V: Vector>(&mut self, rows: &mut [&'a RowBytes]) {
        let (chunk, bits) = (self.chunk, self.bits);
        let offsets = self.offsets.get(self.end..).unwrap_or_default();
        for line in 0..size_of::<[u32; PART_ROWS]>() / CACHE_LINE_BYTES {
            V::prefetch(offsets.as_ptr().wrapping_add(PART_ROWS).wrapping_byte_add(line * CACHE_LINE_BYTES));
        }
        for (index, (row, &offset)) in rows.iter_mut().zip(offsets).enumerate() {
            *row = &chunk[offset as usize];
            let key_bits = bits.get_key_bits(offset as usize);
            self.entries[(self.end + index) % WINDOW_ROWS] = (row, key_bits);
        }
        for entry in self.end..self.end + rows.len() {
            let (row, key_bits) = self.entries[entry % WINDOW_ROWS];
            V::prefetch(row);
            V::prefetch(key_bits);
        }
        self.end += rows.len();
    }
}
