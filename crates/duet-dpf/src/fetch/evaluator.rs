//! The operators' entry point to the fetch kernel.

use std::fmt;
use std::ops::Range;
use std::sync::{PoisonError, RwLock};

use super::Answer;
use crate::catalog_range::locate_offsets;
use crate::huge_pages::MappedBlocks;
use crate::kernels::{AnswerFetches, FetchScratch, GroupFormat, KeyKind, PackKeys, PlaneOrder, ScanPlan, WINDOW_ROWS};
use crate::pool::Pool;
use crate::{Backend, Catalog, CatalogRange, Error, FETCH_BATCH_SIZE, FetchKey, ServingTable};

/// [`FetchEvaluator::answer_range`] divides the evaluator's rows at multiples of this from the first.
pub const FETCH_RANGE_ROWS: u32 = WINDOW_ROWS as u32;

/// Answers fetches over the rows of one range, or of a whole catalog. Build it once and share it between threads.
///
/// It runs on the calling thread, and expects keys that were decoded for the same catalog. No branch and no memory
/// address depends on a seed or a control bit.
pub struct FetchEvaluator {
    range: CatalogRange,
    backend: Backend,
    plan: RwLock<ScanPlan>,
    /// Each with a buffer for the packed keys.
    scratch: Pool<(FetchScratch, MappedBlocks)>,
}

impl FetchEvaluator {
    /// Precomputes the order in which rows are scanned, which takes 11 bytes a row.
    ///
    /// # Panics
    /// If this processor does not support `backend`.
    pub fn new(range: impl Into<CatalogRange>, backend: Backend) -> Self {
        backend.assert_supported();
        let range = range.into();
        Self { plan: ScanPlan::new(&range, backend).into(), range, backend, scratch: Pool::default() }
    }

    /// Returns the catalog.
    pub fn catalog(&self) -> &Catalog {
        self.range.catalog()
    }

    /// Returns the rows that are scanned.
    pub fn get_range(&self) -> &CatalogRange {
        &self.range
    }

    /// Computes the order of the rows again if a memory error has changed it, and returns whether one had.
    pub fn repair_order(&self) -> bool {
        let is_damaged = !self.plan.read().unwrap_or_else(PoisonError::into_inner).is_intact();
        if is_damaged {
            *self.plan.write().unwrap_or_else(PoisonError::into_inner) = ScanPlan::new(&self.range, self.backend);
        }
        is_damaged
    }

    /// Returns the range's term in this operator's answer to each key. Fastest with [`FETCH_BATCH_SIZE`] keys.
    ///
    /// The scan verifies the table's checksums, and fails with [`Error::DamagedTable`] if one does not match.
    pub fn answer_fetches(&self, keys: &[FetchKey], table: &ServingTable) -> Result<Vec<Vec<u8>>, Error> {
        self.answer_range(keys, table, self.range.rows())
    }

    /// Returns each key's partial answer over `rows`. The XOR of those over all rows is the operator's answer.
    ///
    /// # Panics
    /// If `table` has other rows, or `rows` is not aligned to [`FETCH_RANGE_ROWS`].
    pub fn answer_range(
        &self,
        keys: &[FetchKey],
        table: &ServingTable,
        rows: Range<u32>,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let (range, offsets) = (self.range.rows(), locate_offsets(&self.range.rows(), rows.clone()));
        assert_eq!(table.rows(), range, "table has other rows");
        assert!(
            offsets.start.is_multiple_of(WINDOW_ROWS)
                && (rows.end == range.end || offsets.end.is_multiple_of(WINDOW_ROWS)),
            "rows={rows:?} are not whole windows of the range {range:?}"
        );
        let plan = &*self.plan.read().unwrap_or_else(PoisonError::into_inner);
        let format = &GroupFormat::new(self.catalog(), KeyKind::Fetch, self.backend);
        self.scratch.lend_value(|(scratch, packed_keys)| {
            let mut answers = Vec::with_capacity(keys.len());
            for keys in keys.chunks(FETCH_BATCH_SIZE) {
                let (key_count, parts) = (keys.len(), Vec::from_iter(keys.iter().map(FetchKey::get_parts)));
                let groups = packed_keys.reserve(format.count_batch_blocks(key_count));
                for (group, keys) in
                    groups.chunks_mut(format.count_group_blocks()).zip(parts.chunks(format.get_key_count()))
                {
                    self.backend.run_kernel(PackKeys { format, keys, plane_order: PlaneOrder::Skewed, group });
                }
                let rows = offsets.clone();
                let kernel = AnswerFetches { plan, format, groups, key_count, table, rows, scratch };
                answers.extend(self.backend.run_kernel(kernel)?.into_iter().map(Answer::fold_slots));
            }
            Ok(answers)
        })
    }
}

impl fmt::Debug for FetchEvaluator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FetchEvaluator").field("range", &self.range).field("backend", &self.backend).finish()
    }
}
