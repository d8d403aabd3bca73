//! Fetch answers: for each slot, the product over GF(2) of the keys' selection bits with the slot's records.
//!
//! The table is read from memory once, a chunk at a time. While a chunk is in the cache, it is traversed once for each
//! cuckoo table, in the order of the slots. `journal/authenticated-fetch.md` and `journal/zen3-kernels.md` have the
//! measurements.

mod key_bits;
mod matrices;
mod plan;
mod selections;
mod sums;

use std::ops::Range;

use self::key_bits::{KeyBits, MAX_BANKS};
#[cfg(target_arch = "x86_64")]
pub(super) use self::matrices::Matrices;
pub(super) use self::matrices::{BitMatrices, Column, NibbleTables};
pub(crate) use self::plan::{ScanPlan, WINDOW_ROWS};
use self::selections::Selections;
use self::sums::Sums;
use super::{GroupFormat, Kernel, Vector};
use crate::fetch::Answer;
use crate::huge_pages::MappedBlocks;
use crate::prg::Block;
use crate::serving::{CHUNK_RECORDS, QUAD_ROWS, QuadRecord, RowRecord, STRIPE_ROWS};
use crate::{Error, ServingTable, TILE_ROWS};

const ROW_COLUMNS: usize = size_of::<RowRecord>() / size_of::<Column>();
const QUAD_COLUMNS: usize = size_of::<QuadRecord>() / size_of::<Column>();

/// Reusable buffers of [`AnswerFetches`].
#[derive(Default)]
pub(crate) struct FetchScratch {
    selections: Selections,
    key_bits: [KeyBits; MAX_BANKS],
    row_sums: MappedBlocks,
    quad_sums: MappedBlocks,
}

pub(crate) struct AnswerFetches<'a> {
    pub(crate) plan: &'a ScanPlan,
    pub(crate) format: &'a GroupFormat<'a>,
    /// The results of [`PackKeys`](super::PackKeys).
    pub(crate) groups: &'a [Block],
    /// From 1 to [`FETCH_BATCH_SIZE`](crate::FETCH_BATCH_SIZE).
    pub(crate) key_count: usize,
    pub(crate) table: &'a ServingTable,
    /// Whole windows, counted from the start of the table's range.
    pub(crate) rows: Range<usize>,
    pub(crate) scratch: &'a mut FetchScratch,
}

impl Kernel for AnswerFetches<'_> {
    type Output = Result<Vec<Vec<u8>>, Error>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Self::Output {
        let Self { plan, format, groups, key_count, table, rows, scratch } = self;
        let FetchScratch { selections, key_bits, row_sums, quad_sums } = scratch;
        let mut row_sums = Sums::<V, ROW_COLUMNS>::new(row_sums, key_count);
        let mut quad_sums = Sums::<V, QUAD_COLUMNS>::new(quad_sums, key_count);
        let mut tags = vec![0; key_count];
        for first_row in rows.clone().step_by(STRIPE_ROWS) {
            let stripes = &table.get_stripes()[first_row / STRIPE_ROWS..];
            let (stripe, end_row) = (&stripes[0], rows.end.min(first_row + STRIPE_ROWS));
            let window_stripe = first_row % WINDOW_ROWS / STRIPE_ROWS;
            if window_stripe == 0 {
                selections.expand_window::<V>(
                    format,
                    groups,
                    &plan.windows[first_row / WINDOW_ROWS..],
                    stripes,
                    &mut tags,
                );
            }
            let chunks = bytemuck::cast_slice::<_, [Column; ROW_COLUMNS]>(&stripe.records).as_chunks().0;
            for (chunk_index, chunk_start) in (first_row..end_row).step_by(CHUNK_RECORDS).enumerate() {
                let record_count = CHUNK_RECORDS.min(end_row - chunk_start);
                for tile in chunk_start / TILE_ROWS..(chunk_start + record_count).div_ceil(TILE_ROWS) {
                    if !stripe.is_tile_intact(tile) {
                        return Err(Error::DamagedTable);
                    }
                }
                let bits = selections.get_chunk(window_stripe, chunk_index);
                KeyBits::transpose_banks::<V>(key_bits, bits, key_count, record_count);
                row_sums.add_chunk(&chunks[chunk_index], &plan.row_orders[chunk_start / CHUNK_RECORDS], key_bits);
            }
            let quad_count = (end_row - first_row).div_ceil(QUAD_ROWS);
            KeyBits::transpose_banks::<V>(
                key_bits,
                selections.get_chunk(window_stripe, QUAD_ROWS),
                key_count,
                quad_count,
            );
            quad_sums.add_chunk(
                bytemuck::cast_ref(&stripe.quads),
                &plan.quad_orders[first_row / STRIPE_ROWS],
                key_bits,
            );
        }
        let mut answers: Vec<_> = tags.iter().map(|_| Vec::with_capacity(Answer::BYTES)).collect();
        row_sums.append_to(&mut answers);
        quad_sums.append_to(&mut answers);
        for (answer, tag) in answers.iter_mut().zip(tags) {
            answer.extend_from_slice(&tag.to_le_bytes());
        }
        Ok(answers)
    }
}
