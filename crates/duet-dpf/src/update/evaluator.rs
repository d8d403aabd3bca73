//! The operators' entry point for update keys, which distributes the chunks of a layout over threads.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::{fmt, io};

use rayon::prelude::*;

use super::layout::TreeIndex;
use super::{Accumulator, Layout, UpdateKey};
use crate::huge_pages::MappedBlocks;
use crate::kernels::{Chunk, EvaluateChunk, GroupFormat, KeyKind, PackKeys};
use crate::memory_pool::MemoryPool;
use crate::pool::Pool;
use crate::prg::Block;
use crate::{Backend, Catalog, Challenge, CheckState, Row, RowTotal, Sign, UPDATE_BATCH_SIZE, Width};

/// Evaluates update keys over the rows of one catalog. Build it once and share it between threads.
///
/// Its methods expect keys that were decoded for the same catalog. No branch and no memory address depends on a seed or
/// a control bit.
pub struct Evaluator {
    catalog: Catalog,
    backend: Backend,
    tree_index: OnceLock<TreeIndex>,
    /// Selects every row, for checks without an accumulator. It is that of the last check with one, to save its memory.
    check_layout: Mutex<Option<Arc<Layout>>>,
    memory_pool: Arc<MemoryPool>,
    packed_keys: Pool<MappedBlocks>,
    node_states: Pool<MappedBlocks>,
}

impl Evaluator {
    /// Returns an evaluator that builds its tables on first use.
    ///
    /// # Panics
    /// If this processor does not support `backend`.
    pub fn new(catalog: Catalog, backend: Backend) -> Self {
        backend.assert_supported();
        Self {
            memory_pool: MemoryPool::new(&catalog),
            catalog,
            backend,
            tree_index: OnceLock::new(),
            check_layout: Mutex::default(),
            packed_keys: Pool::default(),
            node_states: Pool::default(),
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

    /// Returns the pool of the accumulators' memory.
    pub fn get_memory_pool(&self) -> &Arc<MemoryPool> {
        &self.memory_pool
    }

    /// Derives the challenge of the sparsity check from the operators' shared secret `verify_key`.
    pub fn prepare_challenge(&self, verify_key: &[u8; 32]) -> Challenge {
        Challenge::derive(verify_key, self.catalog.row_count() as usize, self.backend)
    }

    /// Plans a pass that evaluates each row at its width, or not at all if that is `None`.
    ///
    /// The cost of a pass is proportional to its rows. The first call also indexes the tree, in 10 bytes a row.
    ///
    /// # Panics
    /// If `widths` does not have one element for each row of the catalog.
    pub fn create_layout(&self, widths: Vec<Option<Width>>) -> Layout {
        self.assert_row_count("widths", widths.len());
        let index = self.tree_index.get_or_init(|| TreeIndex::new(&self.catalog));
        let format = GroupFormat::new(&self.catalog, KeyKind::Update, self.backend);
        Layout::new(format, index, widths, self.memory_pool.clone())
    }

    /// Returns the sum of the shares of `keys` for every row at 32 bits, which is the simplest way to evaluate a few keys.
    pub fn sum_shares(&self, keys: &[&UpdateKey]) -> io::Result<Vec<Row>> {
        let (row_count, width) = (self.catalog.row_count(), Width::Bits32);
        let mut accumulator = Accumulator::new(self.create_layout(vec![Some(width); row_count as usize]).into())?;
        self.accumulate(keys, Sign::Plus, &mut accumulator);
        let totals = accumulator.read_totals(0..row_count);
        Ok(totals.chunks(width.get_total_bytes()).map(|bytes| RowTotal::decode(width, bytes).lanes).collect())
    }

    /// Adds the shares of `keys` to `accumulator`, or subtracts them, on the current `rayon` thread pool.
    ///
    /// Up to 4 keys share a vector, so a batch costs as much as the next multiple of 4.
    pub fn accumulate(&self, keys: &[&UpdateKey], sign: Sign, accumulator: &mut Accumulator) {
        self.assert_row_count("accumulator", accumulator.get_layout().get_widths().len());
        for keys in keys.chunks(UPDATE_BATCH_SIZE) {
            self.evaluate_batch(keys, accumulator.split_chunks(), Some(sign), None);
        }
    }

    /// Adds the shares of `keys` to `accumulator` and starts their sparsity checks, in one expansion of each tree.
    ///
    /// # Panics
    /// If the layout of `accumulator` does not select every row.
    pub fn accumulate_and_check(
        &self,
        challenge: &Challenge,
        keys: &[&UpdateKey],
        accumulator: &mut Accumulator,
    ) -> Vec<CheckState> {
        self.assert_row_count("accumulator", accumulator.get_layout().get_widths().len());
        assert!(accumulator.get_layout().selects_every_row, "the sparsity check needs a layout with every row");
        *self.lock_check_layout() = Some(accumulator.get_layout().clone());
        let check_batch =
            |keys| self.evaluate_batch(keys, accumulator.split_chunks(), Some(Sign::Plus), Some(challenge));
        keys.chunks(UPDATE_BATCH_SIZE).flat_map(check_batch).collect()
    }

    /// Starts the sparsity check of each key, on the current `rayon` thread pool.
    pub fn start_checks(&self, challenge: &Challenge, keys: &[&UpdateKey]) -> Vec<CheckState> {
        let create_layout = || self.create_layout(vec![Some(Width::Bits8); self.catalog.row_count() as usize]);
        let layout = self.lock_check_layout().clone();
        let layout = layout.unwrap_or_else(|| Arc::new(create_layout()));
        self.lock_check_layout().get_or_insert(layout.clone());
        let list_chunks = || layout.chunks.iter().map(|chunk| (chunk, &mut [][..])).collect();
        let check_batch = |keys| self.evaluate_batch(keys, list_chunks(), None, Some(challenge));
        keys.chunks(UPDATE_BATCH_SIZE).flat_map(check_batch).collect()
    }

    /// Changes the totals of `chunks` if there is a `sign`, and returns the checks if there is a `challenge`.
    fn evaluate_batch(
        &self,
        keys: &[&UpdateKey],
        chunks: Vec<(&Chunk, &mut [u8])>,
        sign: Option<Sign>,
        challenge: Option<&Challenge>,
    ) -> Vec<CheckState> {
        let weights = challenge.map(|challenge| {
            self.assert_row_count("challenge", challenge.get_row_count());
            challenge.get_weight_pairs()
        });
        let (backend, key_count) = (self.backend, keys.len());
        let format = &GroupFormat::new(&self.catalog, KeyKind::Update, backend);
        let parts = Vec::from_iter(keys.iter().map(|key| key.get_parts()));
        let create_sums = || vec![[0; 2]; key_count];
        let leaf_sums = self.packed_keys.lend_value(|memory| {
            let groups = memory.reserve(format.count_batch_blocks(key_count));
            (groups.par_chunks_mut(format.count_group_blocks()).zip(parts.par_chunks(format.get_key_count())))
                .for_each(|(group, keys)| backend.run_kernel(PackKeys { format, keys, group }));
            let evaluate_chunk =
                |mut leaf_sums: Vec<[Block; 2]>, ((chunk, totals), next_chunk): ((&Chunk, &mut [u8]), &Chunk)| {
                    self.node_states.lend_value(|states| {
                        let (totals, leaf_sums) = (sign.map(|sign| (sign, totals)), &mut leaf_sums);
                        backend.run_kernel(EvaluateChunk {
                            format,
                            groups,
                            chunk,
                            next_chunk,
                            states,
                            totals,
                            weights,
                            leaf_sums,
                        });
                    });
                    leaf_sums
                };
            let next_chunks: Vec<&Chunk> =
                chunks.iter().cycle().skip(1).take(chunks.len()).map(|(chunk, _)| *chunk).collect();
            chunks.into_par_iter().zip(next_chunks).fold(create_sums, evaluate_chunk).reduce(
                create_sums,
                |mut sums, other_sums| {
                    sums.as_flattened_mut()
                        .iter_mut()
                        .zip(other_sums.as_flattened())
                        .for_each(|(sum, other)| *sum ^= other);
                    sums
                },
            )
        });
        let Some(challenge) = challenge else { return Vec::new() };
        let start_check =
            |(key, sums): (&&UpdateKey, _)| challenge.start_check(backend, key.party, &key.load_proof(), sums);
        keys.iter().zip(leaf_sums).map(start_check).collect()
    }

    fn lock_check_layout(&self) -> MutexGuard<'_, Option<Arc<Layout>>> {
        self.check_layout.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn assert_row_count(&self, argument: &str, actual: usize) {
        let expected = self.catalog.row_count() as usize;
        assert!(actual == expected, "{argument} has {actual} rows, but the catalog has row_count={expected}");
    }
}

impl fmt::Debug for Evaluator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Evaluator").field("catalog", &self.catalog).field("backend", &self.backend).finish()
    }
}
