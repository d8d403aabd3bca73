//! Fetch answers: for each slot, the product over GF(2) of the keys' selection bits with the slot's rows.
//!
//! [`matrix`] serves batches, and [`masked`] serves a few keys. `journal/fetch-kernel.md` has the measurements.

mod masked;
mod matrix;
mod order;
mod selections;
mod sums;

use std::ops::Range;

pub(crate) use self::order::OrderCache;
use self::selections::Selections;
use super::{Kernel, Vector};
use crate::huge_pages::MappedBlocks;
use crate::slots::Candidates;
use crate::{FetchKey, ROW_BYTES, TILE_ROWS};

/// Beyond this many keys, transposing the rows once costs less than masking them for each key.
const MAX_MASKED_KEYS: usize = 2;

type RowBytes = [u8; ROW_BYTES];

/// Reusable buffers of [`AnswerFetches`].
#[derive(Default)]
pub(crate) struct FetchScratch {
    selections: Selections,
    /// The answers while they are summed. All zero between calls.
    sums: MappedBlocks,
}

pub(crate) struct AnswerFetches<'a> {
    pub(crate) candidates: &'a [Candidates],
    pub(crate) orders: &'a OrderCache,
    /// From 1 to [`FETCH_BATCH_SIZE`](crate::FETCH_BATCH_SIZE) keys.
    pub(crate) keys: &'a [FetchKey],
    pub(crate) model: Model<'a>,
    pub(crate) scratch: &'a mut FetchScratch,
}

impl Kernel for AnswerFetches<'_> {
    type Output = Vec<Vec<u8>>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Vec<Vec<u8>> {
        let Self { candidates, orders, keys, model, scratch } = self;
        if keys.len() <= MAX_MASKED_KEYS {
            masked::answer_fetches::<V>(candidates, keys, model, scratch)
        } else {
            matrix::answer_fetches::<V>(candidates, orders, keys, model, scratch)
        }
    }
}

/// Consecutive rows of the model.
#[derive(Clone, Copy)]
pub(crate) struct Model<'a> {
    pub(crate) first_row: usize,
    pub(crate) rows: &'a [RowBytes],
}

impl Model<'_> {
    /// Returns as few chunks of up to `max_rows` rows as possible, of about equal size and starting at whole tiles.
    fn split_chunks(self, max_rows: usize) -> impl Iterator<Item = Self> {
        let row_count = self.rows.len().max(1);
        let chunk_rows = row_count.div_ceil(row_count.div_ceil(max_rows)).next_multiple_of(TILE_ROWS);
        let first_rows = (self.first_row..).step_by(chunk_rows);
        first_rows.zip(self.rows.chunks(chunk_rows)).map(|(first_row, rows)| Self { first_row, rows })
    }

    fn get_range(&self) -> Range<usize> {
        self.first_row..self.first_row + self.rows.len()
    }
}
