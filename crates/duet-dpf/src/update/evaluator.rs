//! The operators' entry point for update keys, which divides them into batches.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::{fmt, io};

use super::batch::{Batch, BatchChallenges, Buffers};
use super::layout::TreeIndex;
use super::{Accumulator, Layout, UpdateKey};
use crate::kernels::{GroupFormat, KeyKind};
use crate::memory_pool::MemoryPool;
use crate::{
    Backend, Catalog, CatalogRange, Challenge, CheckState, Error, KeyTerms, PartialCheck, RangeChallenge, Row,
    RowTotal, Sign, UPDATE_BATCH_SIZE, Width,
};

/// Evaluates update keys over the rows of one range, or of a whole catalog. Build it once and share it between threads.
///
/// Its methods expect keys that were decoded for the same catalog. No branch and no memory address depends on a seed or
/// a control bit. The addresses of the range check's buckets depend on its challenge.
pub struct Evaluator {
    range: CatalogRange,
    backend: Backend,
    tree_index: OnceLock<TreeIndex>,
    /// Selects every row, for checks without an accumulator. It is that of the last check with one, to save its memory.
    check_layout: Mutex<Option<Arc<Layout>>>,
    memory_pool: Arc<MemoryPool>,
    buffers: Buffers,
}

impl Evaluator {
    /// Returns an evaluator that builds its tables on first use.
    ///
    /// # Panics
    /// If this processor does not support `backend`.
    pub fn new(range: impl Into<CatalogRange>, backend: Backend) -> Self {
        backend.assert_supported();
        let range = range.into();
        Self {
            memory_pool: MemoryPool::new(&range),
            range,
            backend,
            tree_index: OnceLock::new(),
            check_layout: Mutex::default(),
            buffers: Buffers::default(),
        }
    }

    /// Returns the catalog.
    pub fn catalog(&self) -> &Catalog {
        self.range.catalog()
    }

    /// Returns the rows that are evaluated.
    pub fn get_range(&self) -> &CatalogRange {
        &self.range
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
        Challenge::derive(verify_key, self.range.rows(), self.backend)
    }

    /// Plans a pass that evaluates each row at its width, or not at all if that is `None`.
    ///
    /// The cost of a pass is proportional to its rows. The first call also indexes the tree, in 10 bytes a row.
    ///
    /// # Panics
    /// If `widths` does not have one element for each row of the range.
    pub fn create_layout(&self, widths: Vec<Option<Width>>) -> Layout {
        let (actual, expected) = (widths.len(), self.range.row_count() as usize);
        assert!(actual == expected, "widths has {actual} rows, but the range has row_count={expected}");
        Layout::new(self.create_format(), self.get_tree_index(), widths, self.memory_pool.clone())
    }

    /// Returns the sum of the shares of `keys` for every row at 32 bits, which is the simplest way to evaluate a few keys.
    pub fn sum_shares(&self, keys: &[&UpdateKey]) -> io::Result<Vec<Row>> {
        let (row_count, width) = (self.range.row_count(), Width::Bits32);
        let mut accumulator = Accumulator::new(self.create_layout(vec![Some(width); row_count as usize]).into())?;
        self.accumulate(keys, Sign::Plus, &mut accumulator).map_err(io::Error::other)?;
        let totals = accumulator.read_totals(self.range.rows());
        Ok(totals.chunks(width.get_total_bytes()).map(|bytes| RowTotal::decode(width, bytes).lanes).collect())
    }

    /// Adds the shares of `keys` to `accumulator`, or subtracts them, on the current `rayon` thread pool.
    ///
    /// Up to 4 keys share a vector, so a batch costs as much as the next multiple of 4.
    ///
    /// # Errors
    /// [`Error::DamagedKey`] or [`Error::DamagedMemory`] if an input has changed in memory. The caller must then discard
    /// `accumulator`: the other operator could reproduce the error, and would learn where it does not cancel.
    pub fn accumulate(&self, keys: &[&UpdateKey], sign: Sign, accumulator: &mut Accumulator) -> Result<(), Error> {
        self.assert_rows("accumulator", accumulator.get_layout().rows.clone());
        accumulator.get_layout().verify_source()?;
        let (backend, format, buffers) = (self.backend, &self.create_format(), &self.buffers);
        let add_keys = |keys: &[&UpdateKey], accumulator: &mut Accumulator| {
            keys.chunks(UPDATE_BATCH_SIZE).try_for_each(|keys| {
                let (groups, chunks) = (keys.chunks(format.get_key_count()).collect(), accumulator.split_chunks());
                Batch { backend, format, buffers, groups, chunks, sign: Some(sign) }.accumulate()
            })
        };
        let (version_2_keys, current_keys): (Vec<_>, Vec<_>) = keys.iter().partition(|key| key.is_version_2());
        if !version_2_keys.is_empty() {
            // Their lanes are not paired.
            accumulator.convert_pairs(Sign::Minus);
            add_keys(&version_2_keys, accumulator)?;
            accumulator.convert_pairs(Sign::Plus);
        }
        add_keys(&current_keys, accumulator)
    }

    /// Like [`check_range`](Self::check_range), for an evaluator of the whole catalog and keys with their whole secret shares.
    pub fn check_keys(
        &self,
        challenge: &Challenge,
        keys: &[(&UpdateKey, &RangeChallenge)],
        accumulator: Option<&mut Accumulator>,
    ) -> Result<Vec<CheckState>, Error> {
        let compute_terms = |(key, range_challenge): &(&UpdateKey, &RangeChallenge)| {
            KeyTerms::compute(self.backend, key.get_secrets(), &challenge.point, range_challenge)
        };
        // `check_range` then verifies the checksums of the keys and of the challenges.
        let key_terms = Vec::from_iter(keys.iter().map(compute_terms));
        let parts = self.check_range(challenge, keys, accumulator)?;
        key_terms.iter().zip(parts.chunks(1)).map(|(terms, parts)| CheckState::combine(terms, parts)).collect()
    }

    /// Computes the range's terms in both checks of each key, and adds its share to `accumulator`, in one expansion of each tree on the current
    /// `rayon` thread pool. A vector repeats only the range check for each further challenge among its keys.
    ///
    /// # Errors
    /// As for [`accumulate`](Self::accumulate).
    ///
    /// # Panics
    /// If the layout of `accumulator` does not select every row, or a key has format version 2.
    pub fn check_range(
        &self,
        challenge: &Challenge,
        keys: &[(&UpdateKey, &RangeChallenge)],
        mut accumulator: Option<&mut Accumulator>,
    ) -> Result<Vec<PartialCheck>, Error> {
        self.assert_rows("challenge", challenge.get_rows());
        for (key, range_challenge) in keys {
            assert!(!key.is_version_2(), "a key of format version 2 cannot be checked");
            assert_eq!(
                range_challenge.get_row_count(),
                self.catalog().row_count() as usize,
                "a range challenge has another row_count"
            );
        }
        let layout = self.select_check_layout(accumulator.as_deref());
        layout.verify_source()?;
        let (backend, format, buffers) = (self.backend, &self.create_format(), &self.buffers);
        let mut order = Vec::from_iter(0..keys.len());
        let lacks_cells = |index: usize| keys[index].1.get_run_length().is_none();
        order.sort_by_key(|&index| {
            (lacks_cells(index), keys[index].1.has_limits().then_some(std::ptr::from_ref(keys[index].1)))
        });
        let groups = order
            .chunk_by(|&a, &b| lacks_cells(a) == lacks_cells(b))
            .flat_map(|run| run.chunks(format.get_key_count()));
        let groups: Vec<(Vec<&UpdateKey>, Vec<&RangeChallenge>)> =
            groups.map(|group| group.iter().map(|&index| keys[index]).unzip()).collect();
        let tree_index = self.get_tree_index();
        let check_batch = |groups: &[(Vec<&UpdateKey>, Vec<&RangeChallenge>)]| {
            let (groups, ranges) = groups.iter().map(|(keys, ranges)| (keys.as_slice(), ranges.as_slice())).unzip();
            let (chunks, sign) = match &mut accumulator {
                Some(accumulator) => (accumulator.split_chunks(), Some(Sign::Plus)),
                None => (layout.chunks.iter().map(|chunk| (chunk, &mut [][..])).collect(), None),
            };
            let challenges = BatchChallenges { sparsity: challenge, ranges, tree_index };
            Batch { backend, format, buffers, groups, chunks, sign }.check_keys(&challenges)
        };
        let states = groups.chunks(UPDATE_BATCH_SIZE / format.get_key_count()).map(check_batch);
        let states = states.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
        let mut states = Vec::from_iter(order.into_iter().zip(states));
        states.sort_by_key(|(index, _)| *index);
        Ok(states.into_iter().map(|(_, state)| state).collect())
    }

    /// Returns the layout of `accumulator`, or any layout with every row.
    fn select_check_layout(&self, accumulator: Option<&Accumulator>) -> Arc<Layout> {
        if let Some(layout) = accumulator.map(Accumulator::get_layout) {
            self.assert_rows("accumulator", layout.rows.clone());
            assert!(layout.selects_every_row, "the sparsity check needs a layout with every row");
            return self.lock_check_layout().insert(layout.clone()).clone();
        }
        let create_layout = || self.create_layout(vec![Some(Width::Bits8); self.range.row_count() as usize]);
        let layout = self.lock_check_layout().clone();
        let layout = layout.unwrap_or_else(|| Arc::new(create_layout()));
        self.lock_check_layout().get_or_insert(layout).clone()
    }

    fn create_format(&self) -> GroupFormat<'_> {
        GroupFormat::new(self.catalog(), KeyKind::Update, self.backend)
    }

    fn get_tree_index(&self) -> &TreeIndex {
        self.tree_index.get_or_init(|| TreeIndex::new(&self.range))
    }

    fn lock_check_layout(&self) -> MutexGuard<'_, Option<Arc<Layout>>> {
        self.check_layout.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn assert_rows(&self, argument: &str, actual: Range<u32>) {
        let expected = self.range.rows();
        assert!(actual == expected, "{argument} has rows={actual:?}, but the evaluator has rows={expected:?}");
    }
}

impl fmt::Debug for Evaluator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Evaluator").field("range", &self.range).field("backend", &self.backend).finish()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{CheckedRows, Party, RangeLimits, generate_update};

    /// The inputs of a check other than the key. The catalog has several chunks, and an odd number of rows.
    struct Inputs {
        evaluator: Evaluator,
        layout: Layout,
        sparsity: Challenge,
        range: RangeChallenge,
    }

    /// Runs a check after `damage` has flipped a bit with the function that it receives.
    fn check_after_damage(seed: u64, damage: impl Fn(&mut Inputs, &mut dyn FnMut(&mut [u8]))) -> Option<Error> {
        let (catalog, rng) = (Catalog::new(5001, [1; 32]).unwrap(), &mut ChaCha8Rng::seed_from_u64(seed));
        let shares = generate_update(&catalog, &[], rng).unwrap().0;
        let key = UpdateKey::decode(&catalog, Party::Helper, &shares.public_share, &shares.helper_share).unwrap();
        let limits = RangeLimits { embedding_norm: 56, bias: 31, count: 1, activity: 1 };
        let checked_rows = CheckedRows::Sampled { public_rows: vec![17, 4000] };
        let range = RangeChallenge::new(&catalog, &rng.random(), Some(limits), &checked_rows);
        let evaluator = Evaluator::new(catalog, Backend::detect());
        let layout = evaluator.create_layout(vec![Some(Width::Bits8); 5001]);
        let mut inputs = Inputs { sparsity: evaluator.prepare_challenge(&rng.random()), evaluator, layout, range };
        damage(&mut inputs, &mut |bytes| bytes[rng.random_range(0..bytes.len())] ^= 1);
        let Inputs { evaluator, layout, sparsity, range } = inputs;
        let mut accumulator = Accumulator::new(layout.into()).unwrap();
        evaluator.check_keys(&sparsity, &[(&key, &range)], Some(&mut accumulator)).err()
    }

    #[test]
    fn a_flipped_bit_in_a_challenge_yields_no_message() {
        assert_eq!(check_after_damage(0, |_, _| {}), None);
        for seed in 0..10 {
            let index = seed as usize;
            let errors = [
                check_after_damage(seed, |inputs, flip_bit| flip_bit(inputs.range.list_arrays_mut()[index % 5])),
                check_after_damage(seed, |inputs, flip_bit| flip_bit(inputs.sparsity.list_arrays_mut()[index % 2])),
            ];
            assert_eq!(errors, [const { Some(Error::DamagedMemory("a challenge")) }; 2], "seed={seed}");
        }
    }

    #[test]
    fn a_flipped_bit_in_a_layout_or_in_its_source_yields_no_message() {
        let error = check_after_damage(0, |inputs, _| {
            bytemuck::bytes_of_mut(&mut inputs.layout.chunks[1].leaves[1][7])[0] ^= 16;
        });
        assert_eq!(error, Some(Error::DamagedMemory("a layout")));
        for level in 0..4 {
            let error = check_after_damage(level as u64, |Inputs { evaluator, layout, .. }, flip_bit| {
                flip_bit(evaluator.tree_index.get_mut().unwrap().get_level_mut(level));
                // A pass reads only the last level.
                if level < 3 {
                    *layout = evaluator.create_layout(layout.get_widths().to_vec());
                }
            });
            assert_eq!(error, Some(Error::DamagedMemory("the tree index")), "level={level}");
        }
    }
}
