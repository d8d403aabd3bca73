//! One operator's running totals of the rows of a layout.

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use super::Layout;
use crate::catalog_range::locate_offsets;
use crate::kernels::{Chunk, ReadTotals, convert_totals};
use crate::memory_pool::PooledMemory;
use crate::{Backend, Sign, count_total_bytes};

/// The sum of one party's shares of any number of keys, for each row at its width.
pub struct Accumulator {
    layout: Arc<Layout>,
    memory: PooledMemory,
}

impl Accumulator {
    /// Returns zero totals, which take 80, 144 or 280 bytes for each evaluated row.
    pub fn new(layout: Arc<Layout>) -> io::Result<Self> {
        Ok(Self { memory: layout.memory_pool.allocate_zeroed(layout.count_bytes())?, layout })
    }

    /// Returns the layout.
    pub fn get_layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// Returns the encoded totals of the evaluated rows among `rows`; see [`RowTotal`](crate::RowTotal).
    ///
    /// # Panics
    /// If `rows` extends beyond the range.
    pub fn read_totals(&self, rows: Range<u32>) -> Vec<u8> {
        let rows = locate_offsets(&self.layout.rows, rows);
        let (widths, locations) = (&self.layout.get_widths()[rows.clone()], &self.layout.locations[rows]);
        let mut totals = Vec::with_capacity(count_total_bytes(widths));
        Backend::detect().run_kernel(ReadTotals { memory: &self.memory, widths, locations, output: &mut totals });
        totals
    }

    /// Returns the memory of the totals, so that a test can simulate a hardware error. A few bytes belong to no row.
    pub fn as_bytes_mut(&mut self) -> &mut [u8] {
        &mut self.memory
    }

    /// Converts the totals from their paired form with [`Sign::Minus`], and back with [`Sign::Plus`].
    pub(super) fn convert_pairs(&mut self, sign: Sign) {
        self.split_chunks().into_iter().for_each(|(chunk, totals)| convert_totals(chunk, totals, sign));
    }

    /// Returns each chunk of the layout with its totals.
    pub(super) fn split_chunks(&mut self) -> Vec<(&Chunk, &mut [u8])> {
        let mut memory = &mut *self.memory;
        let take_totals = |chunk: &Chunk| memory.split_off_mut(..chunk.count_bytes()).expect("memory fits the layout");
        self.layout.chunks.iter().zip(self.layout.chunks.iter().map(take_totals)).collect()
    }
}

impl fmt::Debug for Accumulator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Accumulator").field("layout", &self.layout).finish_non_exhaustive()
    }
}
