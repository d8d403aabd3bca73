//! Update evaluation: for each row, the sum over a batch of keys of the expanded leaf and the selected payloads.
//!
//! The two terms are computed separately, each in the order that suits it: [`leaves`] by row, and [`payloads`] by
//! slot. `journal/update-kernel.md` has the measurements behind the structure and the sizes.

mod leaves;
mod parents;
mod payloads;
mod prefix;

use self::parents::Frontiers;
use super::sort::SortedRows;
use super::{Kernel, Vector};
use crate::blocks::AlignedBlocks;
use crate::huge_pages::MappedBlocks;
use crate::slots::{Candidates, TABLE_COUNT};
use crate::{Row, UPDATE_BATCH_SIZE, UPDATE_RANGE_ROWS, UpdateKey};

/// Rows that share the lookup tables of a slot: 372 on average. One plane of them takes 2 MiB.
const CHUNK_ROWS: usize = UPDATE_RANGE_ROWS;
const _: () = assert!(CHUNK_ROWS <= 1 << u16::BITS);

/// Keys whose control bits share a 32-bit lane. A batch has two such words.
const WORD_KEYS: usize = u32::BITS as usize;
const _: () = assert!(UPDATE_BATCH_SIZE == 2 * WORD_KEYS);

/// Reusable buffers of [`AccumulateUpdates`].
#[derive(Default)]
pub(crate) struct UpdateScratch {
    frontiers: Frontiers,
    /// A span's parents and sums in the first phase, and one plane of payload sums in the second.
    blocks: MappedBlocks,
    /// For each word of keys and each row of the chunk, a lane for each table, with a bit for each key.
    controls: [AlignedBlocks; 2],
    /// For each table, the row offsets and their lanes of `controls`.
    sorted_rows: [SortedRows<u16, [u32; 2]>; TABLE_COUNT],
}

pub(crate) struct AccumulateUpdates<'a> {
    pub(crate) candidates: &'a [Candidates],
    pub(crate) keys: &'a [UpdateKey],
    pub(crate) first_row: usize,
    pub(crate) accumulator: &'a mut [Row],
    pub(crate) scratch: &'a mut UpdateScratch,
}

impl Kernel for AccumulateUpdates<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        for keys in self.keys.chunks(UPDATE_BATCH_SIZE) {
            for (chunk, accumulator) in self.accumulator.chunks_mut(CHUNK_ROWS).enumerate() {
                let first_row = self.first_row + chunk * CHUNK_ROWS;
                leaves::add_leaves::<V>(self.candidates, keys, first_row, accumulator, self.scratch);
                payloads::add_payloads::<V>(&self.candidates[first_row..], keys, accumulator, self.scratch);
            }
        }
    }
}
