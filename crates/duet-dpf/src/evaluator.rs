//! The operators' entry point to the kernels.

use std::fmt;

use crate::kernels::{AccumulateUpdates, ComputeCheckTerms, MAX_GROUP_NODES, TreeExpander, UpdateScratch};
use crate::narrow::UpdateResources;
use crate::pool::Pool;
use crate::slots::Candidates;
use crate::{Backend, Catalog, Challenge, CheckState, Row, TILE_ROWS, UpdateKey};

/// Evaluates keys over the rows of one catalog. Build it once and share it between threads.
///
/// Every method runs on the calling thread, and expects keys that were decoded for the same catalog. No branch
/// and no memory address depends on a seed or a control bit.
pub struct Evaluator {
    catalog: Catalog,
    backend: Backend,
    /// The slots of each row or node index, and of enough further indices to complete a group of nodes.
    candidates: Vec<Candidates>,
    update_scratch: Pool<UpdateScratch>,
    check_scratch: Pool<TreeExpander>,
    pub(crate) updates: UpdateResources,
}

impl Evaluator {
    /// Precomputes the slots of every row, which take 4 bytes a row.
    ///
    /// # Panics
    /// If this processor does not support `backend`.
    pub fn new(catalog: Catalog, backend: Backend) -> Self {
        backend.assert_supported();
        let index_count = catalog.row_count() + MAX_GROUP_NODES as u32;
        let hash_tile = |start| catalog.slot_hash().hash_indices(start..index_count.min(start + TILE_ROWS as u32));
        let candidates = (0..index_count).step_by(TILE_ROWS).flat_map(hash_tile).collect();
        Self {
            catalog,
            backend,
            candidates,
            update_scratch: Pool::default(),
            check_scratch: Pool::default(),
            updates: UpdateResources::default(),
        }
    }

    /// Returns the catalog.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Returns the back end.
    pub fn backend(&self) -> Backend {
        self.backend
    }

    /// Adds the shares of `keys` for rows `first_row..first_row + accumulator.len()` to `accumulator`.
    ///
    /// Fastest with [`UPDATE_BATCH_SIZE`](crate::UPDATE_BATCH_SIZE) keys and a multiple of
    /// [`UPDATE_RANGE_ROWS`](crate::UPDATE_RANGE_ROWS) rows.
    ///
    /// # Panics
    /// If `first_row` is not a multiple of [`TILE_ROWS`], or the rows extend beyond the catalog.
    pub fn accumulate_updates(&self, keys: &[UpdateKey], first_row: u32, accumulator: &mut [Row]) {
        let first_row = self.validate_range(first_row, accumulator.len());
        self.update_scratch.lend_value(|scratch| {
            self.backend.run_kernel(AccumulateUpdates {
                candidates: &self.candidates,
                keys,
                first_row,
                accumulator,
                scratch,
            })
        });
    }

    /// Derives the challenge of the sparsity check from the operators' shared secret `verify_key`.
    pub fn prepare_challenge(&self, verify_key: &[u8; 32]) -> Challenge {
        Challenge::derive(verify_key, self.catalog.row_count() as usize, self.backend)
    }

    /// Starts the sparsity check of each key, over the whole catalog.
    ///
    /// # Panics
    /// If `challenge` was prepared for another row count.
    pub fn start_checks(&self, challenge: &Challenge, keys: &[UpdateKey]) -> Vec<CheckState> {
        assert_eq!(challenge.get_weights().len(), self.catalog.row_count() as usize, "challenge has another row_count");
        let terms = self.check_scratch.lend_value(|expander| {
            self.backend.run_kernel(ComputeCheckTerms { candidates: &self.candidates, challenge, keys, expander })
        });
        keys.iter().zip(&terms).map(|(key, terms)| CheckState::new(challenge, key, terms)).collect()
    }

    /// Rows beyond the catalog are not covered by the sparsity check, so they must never be evaluated.
    fn validate_range(&self, first_row: u32, range_rows: usize) -> usize {
        let (first_row, row_count) = (first_row as usize, self.catalog.row_count() as usize);
        assert!(first_row.is_multiple_of(TILE_ROWS), "first_row={first_row} is not a multiple of {TILE_ROWS}");
        assert!(
            first_row + range_rows <= row_count,
            "{range_rows} rows from first_row={first_row} exceed row_count={row_count}"
        );
        first_row
    }
}

impl fmt::Debug for Evaluator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Evaluator").field("catalog", &self.catalog).field("backend", &self.backend).finish()
    }
}
