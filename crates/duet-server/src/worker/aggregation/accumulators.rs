//! One in-memory accumulator for each round, and the batches that it holds or awaits.
//!
//! Accumulators are never stored. If one is lost, the primary assigns its batches again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use duet_control::AccumulatorReport;
use duet_dpf::{UPDATE_BATCH_SIZE, UpdateKey};
use duet_ledger::MultisetHash;
use duet_protocol::Round;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::table::Table;
use super::throughput::Throughput;
use crate::api::PartialSum;
use crate::worker::events::EventQueue;

/// One pass may be waiting at any load.
const BACKLOG_KEY_COUNT: usize = 2 * UPDATE_BATCH_SIZE;

#[derive(Default)]
pub(crate) struct Accumulators {
    rounds: Mutex<BTreeMap<Round, RoundState>>,
    pub(crate) evaluator_signal: Notify,
    pub(crate) throughput: Mutex<Throughput>,
}

#[derive(Default)]
pub(crate) struct RoundState {
    /// Locked for writing during a pass. Its address tells this accumulator from a discarded one of the same round.
    sum: Arc<RwLock<Sum>>,
    pub(crate) evaluated: Vec<u32>,
    pub(crate) pending: BTreeSet<u32>,
    /// The pending batches whose keys are in memory.
    pub(crate) loaded: Vec<LoadedBatch>,
}

#[derive(Default)]
pub(crate) struct Sum {
    /// Set by the first pass.
    pub(crate) table: Option<Table>,
    pub(crate) multiset_hash: MultisetHash,
}

pub(crate) struct LoadedBatch {
    pub(crate) index: u32,
    pub(crate) keys: Vec<UpdateKey>,
    pub(crate) multiset_hash: MultisetHash,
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
    pub(crate) fn take_reports(&self, events: &EventQueue) -> Vec<AccumulatorReport> {
        let get_report = |(&round, state): (&Round, &RoundState)| AccumulatorReport {
            round,
            evaluated: state.evaluated.clone(),
            pending: state.pending.iter().copied().collect(),
        };
        let rounds = self.rounds.lock();
        rounds.keys().for_each(|round| events.discard_round(*round));
        rounds.iter().map(get_report).collect()
    }

    pub(crate) fn discard_rounds(&self, predicate: impl Fn(Round) -> bool) {
        self.rounds.lock().retain(|round, _| !predicate(*round));
    }

    /// Returns whether the accumulator of `round` holds exactly the uploads of `expected`, and discards it otherwise.
    pub(crate) fn verify_or_discard(&self, round: Round, expected: MultisetHash) -> bool {
        let is_valid = self.read_rows(round, 0..0).is_ok_and(|sum| sum.multiset_hash == expected);
        self.discard_rounds(|other| !is_valid && other == round);
        is_valid
    }

    /// Returns the rows `rows` of the accumulator of `round`.
    pub(crate) fn read_rows(&self, round: Round, rows: std::ops::Range<u32>) -> Result<PartialSum> {
        let sum = self.rounds.lock().get(&round).map(|state| state.sum.clone());
        let sum = sum.with_context(|| format!("this worker has no accumulator for round {round}"))?;
        let sum = sum.try_read().with_context(|| format!("this worker is still evaluating round {round}"))?;
        let table = sum.table.as_ref().context("the accumulator is empty")?;
        Ok(PartialSum { multiset_hash: sum.multiset_hash, rows: table.get_bytes(rows).to_vec().into() })
    }

    /// Returns whether batches wait for evaluation, in the primary's queue or in this worker's.
    pub(crate) fn has_backlog(&self) -> bool {
        let loaded_key_count: usize = self.rounds.lock().values().map(RoundState::count_loaded_keys).sum();
        loaded_key_count >= BACKLOG_KEY_COUNT || self.throughput.lock().is_assignment_late()
    }

    /// See [`Throughput::get_fetch_pause`].
    #[allow(dead_code)]
    pub(crate) fn get_fetch_pause(&self) -> Duration {
        self.throughput.lock().get_fetch_pause()
    }

    /// See [`Throughput::get_rate`].
    pub(crate) fn get_rate(&self) -> u32 {
        self.throughput.lock().get_rate()
    }

    pub(crate) fn wake_evaluator(&self) {
        self.evaluator_signal.notify_one();
    }

    /// Marks the batch `index` of `round` as pending, and returns the accumulator that it will be added to.
    pub(crate) fn add_pending_batch(&self, round: Round, index: u32) -> Arc<RwLock<Sum>> {
        let mut rounds = self.rounds.lock();
        let state = rounds.entry(round).or_default();
        state.pending.insert(index);
        state.sum.clone()
    }

    /// Calls `update` unless the accumulator `sum` has been discarded.
    pub(crate) fn update_round(&self, round: Round, sum: &Arc<RwLock<Sum>>, update: impl FnOnce(&mut RoundState)) {
        self.rounds.lock().get_mut(&round).filter(|state| Arc::ptr_eq(&state.sum, sum)).map(update);
    }

    /// Takes the next pass of the oldest round that has one.
    pub(crate) fn take_pass(&self, open_round: Round) -> Option<(Round, Arc<RwLock<Sum>>, Vec<LoadedBatch>)> {
        self.rounds.lock().iter_mut().find_map(|(&round, state)| {
            state.take_pass(round < open_round).map(|pass| (round, state.sum.clone(), pass))
        })
    }
}

#[cfg(test)]
mod tests {
    use duet_control::Event;
    use duet_protocol::{Party, UploadId};

    use super::*;
    use crate::fixture::create_deployment;
    use crate::worker::aggregation::table::TablePool;

    const ROUND: Round = Round(3);

    fn create_multiset_hash(byte: u8) -> MultisetHash {
        [UploadId([byte; 16])].into_iter().collect()
    }

    fn insert_accumulator(accumulators: &Accumulators, multiset_hash: MultisetHash) -> Arc<RwLock<Sum>> {
        let sum = Arc::new(RwLock::new(Sum { table: Some(TablePool::default().take(1).unwrap()), multiset_hash }));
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
            multiset_hash: MultisetHash::default(),
        };
        let loaded: Vec<_> = (0..).zip(upload_counts).map(create_batch).collect();
        RoundState { pending: (0..loaded.len() as u32).collect(), loaded, ..RoundState::default() }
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
    async fn an_accumulator_with_another_multiset_hash_is_discarded() {
        let accumulators = Accumulators::default();
        insert_accumulator(&accumulators, create_multiset_hash(1));
        assert!(accumulators.verify_or_discard(ROUND, create_multiset_hash(1)));
        assert!(accumulators.read_rows(ROUND, 0..1).is_ok());
        assert!(!accumulators.verify_or_discard(ROUND, create_multiset_hash(2)));
        assert!(accumulators.take_reports(&EventQueue::default()).is_empty());
    }

    #[tokio::test]
    async fn a_pass_over_a_discarded_accumulator_is_not_credited_to_its_successor() {
        let accumulators = Accumulators::default();
        let discarded = insert_accumulator(&accumulators, MultisetHash::default());
        accumulators.discard_rounds(|_| true);
        let current = insert_accumulator(&accumulators, MultisetHash::default());
        accumulators.update_round(ROUND, &discarded, |state| state.evaluated.push(0));
        accumulators.update_round(ROUND, &current, |state| state.evaluated.push(1));
        let events = EventQueue::default();
        events.push(Event::EvaluationFailed(ROUND, 1), true);
        assert_eq!(accumulators.take_reports(&events)[0].evaluated, [1]);
        assert_eq!(events.take(), []);
    }
}
