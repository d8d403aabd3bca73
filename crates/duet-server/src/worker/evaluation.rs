//! Adds the batches that the primary assigns to one in-memory accumulator for each round.
//!
//! Accumulators are never stored. If one is lost, the primary assigns its batches again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use duet_dpf::{TILE_ROWS, UPDATE_BATCH_SIZE, UPDATE_RANGE_ROWS, UpdateKey};
use duet_ledger::{AccumulatorReport, Assignment, BlobId, Event, Tally};
use duet_protocol::{Request, RequestKind, Round};
use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Worker;
use super::compute::Priority;
use super::events::EventQueue;
use super::table::Table;
use super::throughput::Throughput;
use crate::Segment;
use crate::api::PartialSum;

/// A pass over fewer rows delays a fetch by little, and deferring it would leave more to evaluate after the seal.
const MIN_DEFERRED_ROWS: u32 = 1_000_000;
/// One pass may be waiting at any load.
const BACKLOG_KEY_COUNT: usize = 2 * UPDATE_BATCH_SIZE;

#[derive(Default)]
pub(super) struct Accumulators {
    rounds: Mutex<BTreeMap<Round, RoundState>>,
    evaluator_signal: Notify,
    throughput: Mutex<Throughput>,
}

#[derive(Default)]
struct RoundState {
    /// Locked for writing during a pass. Its address tells this accumulator from a discarded one of the same round.
    sum: Arc<RwLock<Sum>>,
    evaluated: Vec<u32>,
    pending: BTreeSet<u32>,
    /// The pending batches whose keys are in memory.
    loaded: Vec<LoadedBatch>,
}

#[derive(Default)]
struct Sum {
    /// Set by the first pass.
    table: Option<Table>,
    tally: Tally,
}

struct LoadedBatch {
    index: u32,
    keys: Vec<UpdateKey>,
    tally: Tally,
}

impl RoundState {
    fn count_loaded_keys(&self) -> usize {
        self.loaded.iter().map(|batch| batch.keys.len()).sum()
    }

    /// A pass reads and writes the whole table, so it waits until it is full or no further batch can join it.
    fn take_pass(&mut self, is_sealed: bool) -> Option<Vec<LoadedBatch>> {
        let loaded_key_count = self.count_loaded_keys();
        let is_last = is_sealed && loaded_key_count > 0 && self.loaded.len() >= self.pending.len();
        if loaded_key_count < UPDATE_BATCH_SIZE && !is_last {
            return None;
        }
        let mut key_count = 0;
        let batches = self.loaded.extract_if(.., |batch| {
            // One key more than the kernel's batch would cost a second pass over the table.
            let fits = key_count == 0 || key_count + batch.keys.len() <= UPDATE_BATCH_SIZE;
            key_count += if fits { batch.keys.len() } else { 0 };
            fits
        });
        Some(batches.collect())
    }
}

impl Accumulators {
    /// Returns the state of each accumulator, and under the same lock drops the `events` that this state covers. A stale
    /// failure could otherwise free a batch that the new session has assigned again, which would then be added twice.
    pub(super) fn take_reports(&self, events: &EventQueue) -> Vec<AccumulatorReport> {
        let get_report = |(&round, state): (&Round, &RoundState)| AccumulatorReport {
            round,
            evaluated: state.evaluated.clone(),
            pending: state.pending.iter().copied().collect(),
        };
        let rounds = self.rounds.lock();
        rounds.keys().for_each(|round| events.discard_round(*round));
        rounds.iter().map(get_report).collect()
    }

    pub(super) fn discard(&self, predicate: impl Fn(Round) -> bool) {
        self.rounds.lock().retain(|round, _| !predicate(*round));
    }

    /// Returns whether the accumulator of `round` holds exactly the uploads of `expected`, and discards it otherwise.
    pub(super) fn verify_or_discard(&self, round: Round, expected: Tally) -> bool {
        let is_valid = self.read(round, 0..0).is_ok_and(|sum| sum.tally == expected);
        self.discard(|other| !is_valid && other == round);
        is_valid
    }

    /// Returns the rows `rows` of the accumulator of `round`.
    pub(super) fn read(&self, round: Round, rows: std::ops::Range<u32>) -> Result<PartialSum> {
        let sum = self.rounds.lock().get(&round).map(|state| state.sum.clone());
        let sum = sum.with_context(|| format!("this worker has no accumulator for round {round}"))?;
        let sum = sum.try_read().with_context(|| format!("this worker is still evaluating round {round}"))?;
        let table = sum.table.as_ref().context("the accumulator is empty")?;
        Ok(PartialSum { tally: sum.tally, rows: table.get_bytes(rows).to_vec().into() })
    }

    /// Returns whether batches wait for evaluation, in the primary's queue or in this worker's.
    fn has_backlog(&self) -> bool {
        let loaded_key_count: usize = self.rounds.lock().values().map(RoundState::count_loaded_keys).sum();
        loaded_key_count >= BACKLOG_KEY_COUNT || self.throughput.lock().is_assignment_late()
    }

    /// See [`Throughput::get_fetch_pause`].
    pub(super) fn get_fetch_pause(&self) -> Duration {
        self.throughput.lock().get_fetch_pause()
    }

    /// See [`Throughput::get_rate`].
    pub(super) fn get_rate(&self) -> u32 {
        self.throughput.lock().get_rate()
    }

    pub(super) fn wake_evaluator(&self) {
        self.evaluator_signal.notify_one();
    }

    /// Calls `update` unless the accumulator `sum` has been discarded.
    fn update(&self, round: Round, sum: &Arc<RwLock<Sum>>, update: impl FnOnce(&mut RoundState)) {
        self.rounds.lock().get_mut(&round).filter(|state| Arc::ptr_eq(&state.sum, sum)).map(update);
    }

    /// Takes the next pass of the oldest round that has one.
    fn take_pass(&self, open_round: Round) -> Option<(Round, Arc<RwLock<Sum>>, Vec<LoadedBatch>)> {
        self.rounds.lock().iter_mut().find_map(|(&round, state)| {
            state.take_pass(round < open_round).map(|pass| (round, state.sum.clone(), pass))
        })
    }
}

impl Worker {
    /// Loads the keys of `assignment` in the background, for the next pass.
    pub(super) fn start_evaluation(self: &Arc<Self>, assignment: Assignment) {
        let Assignment { round, batch_index, segment, .. } = assignment;
        if let Some(age) = self.store.get_age(&BlobId::Segment(segment)) {
            self.accumulators.throughput.lock().record_assignment(age, self.view.get_pace());
        }
        let sum = {
            let mut rounds = self.accumulators.rounds.lock();
            let state = rounds.entry(round).or_default();
            state.pending.insert(batch_index);
            state.sum.clone()
        };
        let worker = self.clone();
        tokio::spawn(async move {
            let result = worker.load_batch(assignment).await;
            worker.accumulators.update(round, &sum, |state| match result {
                Ok(batch) => state.loaded.push(batch),
                Err(error) => {
                    tracing::warn!(%round, batch_index, error = format!("{error:#}"), "cannot load a batch");
                    state.pending.remove(&batch_index);
                    worker.events.push(Event::EvaluationFailed(round, batch_index), true);
                }
            });
            worker.accumulators.wake_evaluator();
        });
    }

    pub(super) async fn run_evaluation(self: Arc<Self>) -> Result<()> {
        let get_open_round = || self.view.get_status().map(|status| status.open_round).unwrap_or_default();
        loop {
            let Some((round, sum, batches)) = self.accumulators.take_pass(get_open_round()) else {
                self.accumulators.evaluator_signal.notified().await;
                continue;
            };
            let indices: Vec<u32> = batches.iter().map(|batch| batch.index).collect();
            let pass_sum = sum.clone();
            let is_urgent = round < get_open_round() || self.is_evaluation_first();
            let priority = if is_urgent { Priority::Evaluation } else { Priority::DeferredEvaluation };
            self.compute(priority, move |worker| worker.run_pass(&mut pass_sum.write(), batches)).await?;
            let is_sealed = round < get_open_round();
            self.accumulators.update(round, &sum, |state| {
                for index in indices {
                    state.pending.remove(&index);
                    state.evaluated.push(index);
                    self.events.push(Event::Evaluated(round, index), is_sealed);
                }
            });
        }
    }

    /// Returns whether fetches yield to evaluation, rather than the reverse.
    pub(super) fn is_evaluation_first(&self) -> bool {
        self.deployment.get_parameters().catalog_rows < MIN_DEFERRED_ROWS || self.accumulators.has_backlog()
    }

    fn run_pass(&self, sum: &mut Sum, batches: Vec<LoadedBatch>) -> Result<()> {
        let table = match &mut sum.table {
            Some(table) => table,
            None => sum.table.insert(self.take_table()?),
        };
        batches.iter().for_each(|batch| sum.tally += batch.tally);
        let keys: Vec<UpdateKey> = batches.into_iter().flat_map(|batch| batch.keys).collect();
        let start_time = Instant::now();
        let range_rows = choose_range_rows(table.len(), self.compute.thread_count);
        table.par_chunks_mut(range_rows).with_max_len(1).enumerate().for_each(|(index, rows)| {
            self.evaluator.accumulate_updates(&keys, (index * range_rows) as u32, rows);
        });
        self.accumulators.throughput.lock().record_pass(keys.len(), start_time.elapsed());
        self.metrics.record_batch("upload", keys.len());
        self.metrics.evaluated_uploads.inc_by(keys.len() as u64);
        Ok(())
    }

    /// Opens the uploads that the ledger included. The segment's hash shows that they are the bytes that were checked.
    async fn load_batch(self: &Arc<Self>, assignment: Assignment) -> Result<LoadedBatch> {
        let Assignment { batch_index, segment: id, mask, .. } = assignment;
        let segment = Segment { id, bytes: self.load_blob(BlobId::Segment(id), &[]).await? };
        let decode = move |worker: &Self| -> Result<Vec<Request>> {
            let uploads = segment.split_uploads(&worker.deployment)?.into_iter().enumerate();
            let included = uploads.filter(|(position, _)| mask >> position & 1 == 1);
            included.map(|(_, bytes)| Ok(Request::decode(&worker.deployment, RequestKind::Upload, bytes)?)).collect()
        };
        let mut keyed = Vec::new();
        for request in self.compute(Priority::Check, decode).await? {
            keyed.push((self.get_opening_key(&request).await?, request));
        }
        self.compute(Priority::Check, move |worker| {
            let catalog = worker.deployment.get_catalog();
            let keys = keyed
                .iter()
                .map(|(key, request)| request.open_update(catalog, worker.party, key))
                .collect::<Result<_, _>>()?;
            Ok(LoadedBatch {
                index: batch_index,
                keys,
                tally: keyed.iter().map(|(_, request)| request.get_upload_id()).collect(),
            })
        })
        .await
    }
}

/// Returns the rows that a thread takes at a time: near the kernel's optimum, and an equal share for every thread.
fn choose_range_rows(row_count: usize, thread_count: usize) -> usize {
    let range_count = row_count.div_ceil(UPDATE_RANGE_ROWS).next_multiple_of(thread_count);
    row_count.div_ceil(range_count).next_multiple_of(TILE_ROWS).max(UPDATE_RANGE_ROWS / 2)
}

#[cfg(test)]
mod tests {
    use duet_protocol::{Party, UploadId};

    use super::*;
    use crate::fixture::create_deployment;
    use crate::worker::table::TablePool;

    const ROUND: Round = Round(3);

    fn create_tally(byte: u8) -> Tally {
        [UploadId([byte; 16])].into_iter().collect()
    }

    fn insert_accumulator(accumulators: &Accumulators, tally: Tally) -> Arc<RwLock<Sum>> {
        let sum = Arc::new(RwLock::new(Sum { table: Some(TablePool::default().take(1).unwrap()), tally }));
        accumulators.rounds.lock().insert(ROUND, RoundState { sum: sum.clone(), ..RoundState::default() });
        sum
    }

    /// Returns a round whose pending batches are all loaded, with `upload_counts` uploads.
    fn create_loaded_round(upload_counts: &[usize]) -> RoundState {
        let catalog = create_deployment().get_catalog().clone();
        let (shares, _) = duet_dpf::generate_update(&catalog, &[], &mut rand::rng()).unwrap();
        let decode = || UpdateKey::decode(&catalog, Party::Leader, &shares.public_share, &shares.leader_share).unwrap();
        let create_batch = |(index, upload_count): (u32, &usize)| LoadedBatch {
            index,
            keys: (0..*upload_count).map(|_| decode()).collect(),
            tally: Tally::default(),
        };
        let loaded: Vec<_> = (0..).zip(upload_counts).map(create_batch).collect();
        RoundState { pending: (0..loaded.len() as u32).collect(), loaded, ..RoundState::default() }
    }

    #[test]
    fn ranges_divide_evenly_among_threads_unless_they_would_be_too_small() {
        let count_ranges = |thread_count| 200_000_usize.div_ceil(choose_range_rows(200_000, thread_count));
        assert_eq!([1, 4, 5, 64].map(count_ranges), [7, 8, 10, 13]);
    }

    #[test]
    fn only_the_last_pass_of_a_sealed_round_starts_before_it_is_full() {
        let mut state = create_loaded_round(&[UPDATE_BATCH_SIZE - 1, 3, 1]);
        let list_indices = |pass: Vec<LoadedBatch>| Vec::from_iter(pass.iter().map(|batch| batch.index));
        assert_eq!(state.take_pass(false).map(list_indices), Some(vec![0, 2]));
        state.pending = [1, 3].into();
        assert!(state.take_pass(true).is_none(), "batch 3 is still being loaded");
        state.pending = [1].into();
        assert!(state.take_pass(false).is_none());
        assert_eq!(state.take_pass(true).map(list_indices), Some(vec![1]));
    }

    #[tokio::test]
    async fn an_accumulator_with_another_tally_is_discarded() {
        let accumulators = Accumulators::default();
        insert_accumulator(&accumulators, create_tally(1));
        assert!(accumulators.verify_or_discard(ROUND, create_tally(1)));
        assert!(accumulators.read(ROUND, 0..1).is_ok());
        assert!(!accumulators.verify_or_discard(ROUND, create_tally(2)));
        assert!(accumulators.take_reports(&EventQueue::default()).is_empty());
    }

    #[tokio::test]
    async fn a_pass_over_a_discarded_accumulator_is_not_credited_to_its_successor() {
        let accumulators = Accumulators::default();
        let discarded = insert_accumulator(&accumulators, Tally::default());
        accumulators.discard(|_| true);
        let current = insert_accumulator(&accumulators, Tally::default());
        accumulators.update(ROUND, &discarded, |state| state.evaluated.push(0));
        accumulators.update(ROUND, &current, |state| state.evaluated.push(1));
        let events = EventQueue::default();
        events.push(Event::EvaluationFailed(ROUND, 1), true);
        assert_eq!(accumulators.take_reports(&events)[0].evaluated, [1]);
        assert_eq!(events.take(), []);
    }
}
