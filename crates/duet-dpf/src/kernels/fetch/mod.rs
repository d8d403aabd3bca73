//! Fetch answers: for each slot, the product over GF(2) of the keys' selection bits with the slot's records.
//!
//! The table is read from memory once, a chunk at a time. While a chunk is in the cache, it is traversed once for each
//! cuckoo table, in the order of the slots. `journal/authenticated-fetch.md` has the measurements.

mod matrices;
mod plan;
mod selections;
mod sums;

use std::ops::Range;

#[cfg(target_arch = "x86_64")]
pub(super) use self::matrices::Matrices;
pub(super) use self::matrices::{BitMatrices, Column, NibbleTables};
pub(crate) use self::plan::ScanPlan;
use self::selections::{KeyBits, Selections};
use self::sums::Sums;
use super::{Kernel, Vector};
use crate::fetch::Answer;
use crate::huge_pages::MappedBlocks;
use crate::serving::{CHUNK_RECORDS, QUAD_ROWS, QuadRecord, ROWS_PER_LEAF, RowRecord, SECTION_ROWS};
use crate::{Error, FetchKey, ServingTable, TILE_ROWS};

/// Sections whose selection bits are computed while a key's correction words are in the cache. A full batch's take 10 MiB.
const WINDOW_SECTIONS: usize = 8;
const ROW_COLUMNS: usize = size_of::<RowRecord>() / size_of::<Column>();
const QUAD_COLUMNS: usize = size_of::<QuadRecord>() / size_of::<Column>();

/// Reusable buffers of [`AnswerFetches`].
#[derive(Default)]
pub(crate) struct FetchScratch {
    selections: Selections,
    key_bits: KeyBits,
    row_sums: MappedBlocks,
    quad_sums: MappedBlocks,
}

pub(crate) struct AnswerFetches<'a> {
    pub(crate) plan: &'a ScanPlan,
    /// From 1 to [`FETCH_BATCH_SIZE`](crate::FETCH_BATCH_SIZE) keys.
    pub(crate) keys: &'a [FetchKey],
    pub(crate) table: &'a ServingTable,
    /// Whole sections.
    pub(crate) rows: Range<usize>,
    pub(crate) scratch: &'a mut FetchScratch,
}

impl Kernel for AnswerFetches<'_> {
    type Output = Result<Vec<Vec<u8>>, Error>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Self::Output {
        let Self { plan, keys, table, rows, scratch: FetchScratch { selections, key_bits, row_sums, quad_sums } } =
            self;
        let mut row_sums = Sums::<V, ROW_COLUMNS>::new(row_sums, keys.len());
        let mut quad_sums = Sums::<V, QUAD_COLUMNS>::new(quad_sums, keys.len());
        let mut tags = vec![0; keys.len()];
        for (index, first_row) in rows.clone().step_by(SECTION_ROWS).enumerate() {
            let (section, end_row) =
                (&table.get_sections()[first_row / SECTION_ROWS], rows.end.min(first_row + SECTION_ROWS));
            let window_section = index % WINDOW_SECTIONS;
            if window_section == 0 {
                let window_end = rows.end.min(first_row + WINDOW_SECTIONS * SECTION_ROWS);
                let leaves = first_row / ROWS_PER_LEAF..window_end.div_ceil(ROWS_PER_LEAF);
                selections.expand::<V>(&plan.candidates, keys, leaves, table, &mut tags);
            }
            let chunks = bytemuck::cast_slice::<_, [Column; ROW_COLUMNS]>(&section.records).as_chunks().0;
            for (chunk_index, chunk_start) in (first_row..end_row).step_by(CHUNK_RECORDS).enumerate() {
                let chunk_end = end_row.min(chunk_start + CHUNK_RECORDS);
                // This sequential pass also brings the chunk into the cache.
                for tile in chunk_start / TILE_ROWS..chunk_end.div_ceil(TILE_ROWS) {
                    if !section.is_tile_intact(tile) {
                        return Err(Error::DamagedTable);
                    }
                }
                key_bits.transpose::<V>(
                    selections.get_chunk(window_section, chunk_index),
                    keys.len(),
                    chunk_end - chunk_start,
                );
                row_sums.add_chunk(&chunks[chunk_index], &plan.row_orders[chunk_start / CHUNK_RECORDS], key_bits);
            }
            key_bits.transpose::<V>(
                selections.get_chunk(window_section, QUAD_ROWS),
                keys.len(),
                (end_row - first_row).div_ceil(QUAD_ROWS),
            );
            quad_sums.add_chunk(
                bytemuck::cast_ref(&section.quads),
                &plan.quad_orders[first_row / SECTION_ROWS],
                key_bits,
            );
        }
        let mut answers: Vec<_> = keys.iter().map(|_| Vec::with_capacity(Answer::BYTES)).collect();
        row_sums.append_to(&mut answers);
        quad_sums.append_to(&mut answers);
        for (answer, tag) in answers.iter_mut().zip(tags) {
            answer.extend_from_slice(&tag.to_le_bytes());
        }
        Ok(answers)
    }
}
