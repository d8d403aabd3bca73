//! One in-memory accumulator for each round, with every row of this worker's range at its predicted width.
//!
//! An upload is evaluated when it arrives, in the same tree expansion as its checks, unless its round cannot be
//! predicted. It is then only checked, and its key is kept for a later pass. Accumulators are never stored. If one is lost,
//! the primary assigns its batches again.

mod passes;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use anyhow::{Context, Result};
use duet_control::aggregation::{
    AccumulatorReport, AccumulatorState, AggregationEvent, Assignment, CLAIM_LIFETIME, MultisetHash, UploadSet,
    VersionWidths,
};
use duet_control::{Event, RangeId, WorkerId};
use duet_dpf::{Challenge, Evaluator, Layout, PartialCheck, RangeChallenge, Sign};
use duet_ledger::SegmentId;
use duet_protocol::{Geometry, Round, Version};
use parking_lot::{Mutex, MutexGuard, RwLock};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::segment_keys::{KeyLoader, LoadedKeys, SegmentKeys};
use super::sum::Sum;
use super::throughput::Throughput;
use crate::monitor::WorkerMetrics;
use crate::worker::Shared;
use crate::worker::compute::{Compute, Priority};
use crate::worker::evaluators::Evaluators;
use crate::worker::events::EventQueue;
use crate::worker::keyring::Keyring;
use crate::worker::memory_faults::MemoryFaults;
use crate::worker::view::View;

/// Locked for writing during a pass, and `None` before the first. Its address tells an accumulator from a discarded one.
pub(super) type SharedSum = Arc<RwLock<Option<Sum>>>;

pub(crate) struct FirstPass {
    id: WorkerId,
    geometry: Geometry,
    evaluators: Arc<Evaluators>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    view: Arc<View>,
    events: Arc<EventQueue>,
    metrics: Arc<WorkerMetrics>,
    faults: Arc<MemoryFaults>,
    loader: Arc<KeyLoader>,
    start_time: Instant,
    state: Mutex<State>,
    /// Wakes the loop that runs the passes.
    work_signal: Notify,
    /// Wakes those who wait for an accumulator to be complete.
    completion_signal: Notify,
}

#[derive(Default)]
struct State {
    /// That of the layouts, the accumulators and the throughput.
    range: RangeId,
    /// Each with the evaluator that has created it.
    layouts: BTreeMap<Round, (Arc<Evaluator>, Arc<Layout>)>,
    rounds: BTreeMap<Round, RoundAccumulator>,
    arrivals: VecDeque<Arrival>,
    /// The keys of the segments that this worker has claimed, each until its expiry.
    claimed_keys: BTreeMap<SegmentId, (Instant, SegmentKeys)>,
    throughput: Throughput,
}

#[derive(Default)]
struct RoundAccumulator {
    state: AccumulatorState<SegmentKeys>,
    sum: SharedSum,
    is_in_pass: bool,
}

/// What some uploads of one segment are checked against.
pub(crate) struct Challenges {
    /// Selects the range, and has prepared `sparsity`.
    pub(crate) evaluator: Arc<Evaluator>,
    pub(crate) sparsity: Arc<Challenge>,
    /// One for each upload, in order.
    pub(crate) range: Vec<Arc<RangeChallenge>>,
}

/// Uploads that wait for their checks.
struct Arrival {
    /// The round that is expected to list them.
    round: Option<Round>,
    challenges: Challenges,
    uploads: UploadSet,
    keys: SegmentKeys,
    response: oneshot::Sender<Result<Vec<PartialCheck>, duet_dpf::Error>>,
}

impl FirstPass {
    pub(super) fn new(shared: &Shared, evaluators: Arc<Evaluators>, loader: Arc<KeyLoader>) -> Self {
        Self {
            id: shared.identity.id,
            geometry: shared.identity.deployment.get_geometry(),
            evaluators,
            compute: shared.compute.clone(),
            keyring: shared.keyring.clone(),
            view: shared.view.clone(),
            events: shared.events.clone(),
            metrics: shared.metrics.clone(),
            faults: shared.faults.clone(),
            loader,
            start_time: Instant::now(),
            state: Mutex::default(),
            work_signal: Notify::new(),
            completion_signal: Notify::new(),
        }
    }

    /// Computes one range's terms in the checks of each of `uploads`. It adds them to the accumulator of `round` if that round
    /// is still open, and the range is still this worker's.
    pub(crate) async fn check_uploads(
        &self,
        round: Option<Round>,
        challenges: Challenges,
        uploads: UploadSet,
        keys: SegmentKeys,
    ) -> Result<Vec<PartialCheck>> {
        let (response, receiver) = oneshot::channel();
        self.lock_state().arrivals.push_back(Arrival { round, challenges, uploads, keys, response });
        self.work_signal.notify_one();
        Ok(receiver.await.context("the worker is stopping")??)
    }

    /// Asks the primary for the batches of `segment` in `range`, and keeps its `keys` for them.
    pub(crate) fn claim_segment(&self, range: RangeId, segment: SegmentId, keys: SegmentKeys) {
        if range != self.view.get_range() {
            return;
        }
        self.push_event(AggregationEvent::Claimed(segment), false);
        self.lock_state().claimed_keys.insert(segment, (Instant::now() + CLAIM_LIFETIME, keys));
    }

    /// Returns the number of keys that wait to be added to an accumulator or subtracted from one.
    pub(crate) fn count_queued_keys(&self) -> usize {
        let state = self.lock_state();
        let count_keys = |sign| state.rounds.values().map(|round| round.state.count_queued_keys(sign)).sum::<usize>();
        count_keys(Sign::Plus) + count_keys(Sign::Minus)
    }

    /// See [`Throughput::get_rate`]. It is the rate for a range of the mean size, so that workers of all ranges compare.
    pub(crate) fn get_rate(&self) -> u32 {
        self.lock_state().throughput.get_rate()
    }

    /// Plans the passes of the two rounds whose widths a version fixes.
    pub(super) async fn prepare_layouts(self: &Arc<Self>, VersionWidths { version, rows, rounds, .. }: VersionWidths) {
        let range = self.view.get_range();
        let evaluator = self.evaluators.get_evaluator(range).ok();
        let Some(evaluator) = evaluator.filter(|evaluator| evaluator.get_range().rows() == rows) else { return };
        let create_layouts = move |first_pass: &Self| {
            for (round, widths) in (version.0..).map(Round).zip(rounds) {
                if !first_pass.lock_state().layouts.contains_key(&round) {
                    let layout = Arc::new(evaluator.create_layout(widths.unpack(rows.len())));
                    let mut state = first_pass.lock_state();
                    if state.range == range {
                        state.layouts.insert(round, (evaluator.clone(), layout));
                    }
                }
            }
        };
        self.compute.run_with(self, Priority::Publication, create_layouts).await;
        self.work_signal.notify_one();
    }

    pub(super) fn handle_assignment(self: &Arc<Self>, assignment: Assignment) {
        let Assignment { round, batch_index, uploads } = assignment;
        let mut state = self.lock_state();
        let claimed_keys = state.take_claimed_keys(uploads);
        let accumulator = state.rounds.entry(round).or_default();
        if accumulator.state.handle_assignment(batch_index, uploads) {
            match claimed_keys {
                Some(keys) => accumulator.state.handle_load(batch_index, uploads, Some(keys)),
                None => _ = tokio::spawn(self.clone().load_batch(assignment, accumulator.sum.clone())),
            }
        } else if accumulator.state.get_evaluated().contains(&batch_index) {
            self.push_event(AggregationEvent::Evaluated(round, batch_index), self.is_sealed(round));
        }
        self.work_signal.notify_one();
    }

    /// Drops the accumulators of published rounds, and has the passes that the new status allows run.
    pub(super) fn handle_status(&self, next_version: Version) {
        let is_published = |round: Round| round.get_output_version() < next_version;
        self.lock_state().layouts.retain(|round, _| !is_published(*round));
        self.discard_rounds(is_published);
        self.work_signal.notify_one();
    }

    /// Drops the accumulators of the rounds that satisfy `predicate`, and the events about them.
    pub(crate) fn discard_rounds(&self, predicate: impl Fn(Round) -> bool) {
        let mut state = self.lock_state();
        state
            .rounds
            .extract_if(.., |round, _| predicate(*round))
            .for_each(|(round, _)| self.events.discard_round(round));
        self.completion_signal.notify_waiters();
    }

    /// Returns the state of each accumulator, and under the same lock drops the events that this state covers. A stale
    /// failure could otherwise free a batch that the new session has assigned again.
    pub(crate) fn take_reports(&self) -> Vec<AccumulatorReport> {
        let get_report = |(&round, accumulator): (&Round, &RoundAccumulator)| {
            self.events.discard_round(round);
            AccumulatorReport {
                round,
                evaluated: accumulator.state.get_evaluated().iter().copied().collect(),
                pending: accumulator.state.get_pending().iter().copied().collect(),
            }
        };
        self.lock_state().rounds.iter().map(get_report).collect()
    }

    /// Discards the accumulator of `round` unless it holds exactly the uploads of `expected` once it is complete.
    pub(super) fn verify_accumulator(
        self: &Arc<Self>,
        round: Round,
        expected: MultisetHash,
    ) -> impl Future<Output = ()> + use<> {
        let count_batches = move |state: &State| state.rounds.get(&round).map(RoundAccumulator::count_batches);
        let (this, batch_count) = (self.clone(), count_batches(&self.lock_state()));
        async move {
            let is_pending = this.lock_state().rounds.get(&round).is_some_and(|accumulator| !accumulator.is_readable());
            if is_pending {
                this.push_event(AggregationEvent::SubtractionPending(round), true);
            }
            let sum = this.wait_for_sum(round).await.ok();
            if is_pending {
                this.push_event(AggregationEvent::SubtractionEnded(round), true);
            }
            let actual = sum.and_then(|sum| sum.try_read()?.as_ref().map(|sum| sum.multiset_hash));
            // After a further assignment the primary sends another hash, and after a publication it needs none.
            let is_current = count_batches(&this.lock_state()) == batch_count;
            if is_current && actual != Some(expected) {
                tracing::warn!(%round, "discarding an accumulator that does not hold the assigned uploads");
                this.discard_rounds(|other| other == round);
                this.push_event(AggregationEvent::AccumulatorLost(round), true);
            }
        }
    }

    /// Returns the accumulator of `round` once nothing remains to be added to it or subtracted from it.
    pub(super) async fn wait_for_sum(&self, round: Round) -> Result<SharedSum> {
        loop {
            let completion = self.completion_signal.notified();
            {
                let state = self.lock_state();
                let accumulator = state
                    .rounds
                    .get(&round)
                    .with_context(|| format!("this worker has no accumulator for round {round}"))?;
                if accumulator.is_readable() {
                    return Ok(accumulator.sum.clone());
                }
            }
            completion.await;
        }
    }

    /// Returns the accumulator of `round`, complete or not.
    pub(super) fn find_sum(&self, round: Round) -> Option<SharedSum> {
        self.lock_state().rounds.get(&round).map(|accumulator| accumulator.sum.clone())
    }

    async fn load_batch(self: Arc<Self>, assignment: Assignment, sum: SharedSum) {
        let Assignment { round, batch_index, uploads } = assignment;
        let keys = self.loader.load_keys(uploads, None).await.and_then(LoadedKeys::into_current);
        if let Some(accumulator) = self.lock_state().find_accumulator(round, &sum) {
            if let Err(error) = &keys {
                tracing::warn!(%round, batch_index, error = format!("{error:#}"), "cannot load a batch");
                self.push_event(AggregationEvent::EvaluationFailed(round, batch_index), true);
            }
            accumulator.state.handle_load(batch_index, uploads, keys.ok());
        }
        self.work_signal.notify_one();
        self.completion_signal.notify_waiters();
    }

    /// Locks the state, and first drops what it has of another range than this worker's.
    fn lock_state(&self) -> MutexGuard<'_, State> {
        let (mut state, range) = (self.state.lock(), self.view.get_range());
        if std::mem::replace(&mut state.range, range) != range {
            for (round, accumulator) in std::mem::take(&mut state.rounds) {
                self.events.discard_round(round);
                // A primary that knows of the change has had the batches discarded before it.
                if accumulator.count_batches() > 0 {
                    self.push_event(AggregationEvent::AccumulatorLost(round), true);
                }
            }
            (state.layouts, state.throughput) = Default::default();
            self.completion_signal.notify_waiters();
        }
        state
    }

    fn is_sealed(&self, round: Round) -> bool {
        self.view.get_status().is_ok_and(|status| round < status.open_round)
    }

    fn push_event(&self, event: AggregationEvent, is_urgent: bool) {
        self.events.push(Event::Aggregation(event), is_urgent);
    }
}

impl State {
    /// Returns the accumulator `sum` unless it has been discarded.
    fn find_accumulator(&mut self, round: Round, sum: &SharedSum) -> Option<&mut RoundAccumulator> {
        self.rounds.get_mut(&round).filter(|accumulator| Arc::ptr_eq(&accumulator.sum, sum))
    }

    /// Returns the claimed keys that cover `uploads`. They stay claimed if the next round may list their last upload.
    fn take_claimed_keys(&mut self, uploads: UploadSet) -> Option<SegmentKeys> {
        let keys = self.claimed_keys.get(&uploads.segment)?.1.clone();
        if keys.get_mask().leading_zeros() == uploads.mask.leading_zeros() {
            self.claimed_keys.remove(&uploads.segment);
        }
        (uploads.mask & !keys.get_mask() == 0).then_some(keys)
    }
}

impl RoundAccumulator {
    fn is_readable(&self) -> bool {
        self.state.is_complete() && !self.is_in_pass
    }

    fn count_batches(&self) -> usize {
        self.state.get_evaluated().len() + self.state.get_pending().len()
    }
}
