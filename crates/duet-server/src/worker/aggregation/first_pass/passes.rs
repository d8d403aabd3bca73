//! The loop that runs the kernels of the first pass, one batch of keys at a time.
//!
//! It alternates between new uploads and the additions and subtractions that the ledger has caused. An ack therefore waits
//! for the work before it, and no backlog can form.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::aggregation::{AggregationEvent, CLAIM_LIFETIME, Change, UploadSet};
use duet_control::{Event, RangeId};
use duet_dpf::{Accumulator, Error, Evaluator, Layout, Sign, UpdateKey};
use duet_protocol::Round;
use tokio::time::{Instant, timeout};

use super::{Arrival, Challenges, FirstPass, RoundAccumulator, SharedSum, State};
use crate::worker::aggregation::segment_keys::SegmentKeys;
use crate::worker::aggregation::sum::Sum;
use crate::worker::compute::Priority;
use crate::worker::memory_faults::MemoryRegion;

/// A larger pass is no more efficient, and delays its first acks and the next correction.
const MAX_ARRIVAL_KEYS: usize = 32;
/// How often an idle worker drops the keys that have expired.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// An accumulator that is reserved for one pass.
#[derive(Clone)]
struct Target {
    round: Round,
    evaluator: Arc<Evaluator>,
    layout: Arc<Layout>,
    sum: SharedSum,
}

impl FirstPass {
    pub(crate) async fn run_passes(self: Arc<Self>) -> Result<()> {
        loop {
            self.lock_state().claimed_keys.retain(|_, (expiry_time, _)| Instant::now() < *expiry_time);
            if !(self.run_arrival_pass().await? | self.run_change_pass().await?) {
                let _ = timeout(IDLE_INTERVAL, self.work_signal.notified()).await;
            }
        }
    }

    /// Checks the oldest arrivals, and returns whether there were any.
    async fn run_arrival_pass(self: &Arc<Self>) -> Result<bool> {
        let (arrivals, target) = {
            let mut state = self.lock_state();
            let arrivals = state.take_arrivals();
            let Some(first) = arrivals.first() else { return Ok(false) };
            let has_own_range = first.challenges.evaluator.get_range().rows() == state.range.get_rows(self.geometry);
            let round = first.round.filter(|round| has_own_range && !self.is_sealed(*round));
            let target = round.and_then(|round| state.start_pass(round));
            (arrivals, target)
        };
        let pass_target = target.clone();
        let check = move |first_pass: &Self| {
            let check_keys = |keys: &[&UpdateKey], accumulator: Option<&mut Accumulator>| {
                let range = arrivals.iter().flat_map(|arrival| &arrival.challenges.range).map(Arc::as_ref);
                let keys = Vec::from_iter(keys.iter().copied().zip(range));
                let Challenges { evaluator, sparsity, .. } = &arrivals[0].challenges;
                evaluator.check_range(sparsity, &keys, accumulator)
            };
            let batches = arrivals.iter().map(|arrival| (arrival.uploads, &arrival.keys));
            let checks = match pass_target {
                Some(target) => {
                    first_pass.evaluate_batches(&target, "arrival", Sign::Plus, batches, |keys, accumulator| {
                        check_keys(keys, Some(accumulator))
                    })?
                }
                None => {
                    let keys = Vec::from_iter(batches.flat_map(|(uploads, keys)| keys.select_keys(uploads)));
                    first_pass.metrics.record_batch("check", keys.len());
                    check_keys(&keys, None)
                }
            };
            anyhow::Ok((arrivals, checks))
        };
        let (arrivals, checks) = self.compute.run_with(self, Priority::Evaluation, check).await?;
        let checks = match checks {
            Ok(checks) => checks,
            Err(error) => {
                self.handle_damaged_key(target.as_ref(), &error);
                arrivals.into_iter().for_each(|arrival| _ = arrival.response.send(Err(error.clone())));
                return Ok(true);
            }
        };
        if let Some(target) = target {
            let deadline = self.start_time.elapsed() + CLAIM_LIFETIME;
            self.end_pass(&target, |accumulator| {
                for arrival in &arrivals {
                    accumulator.state.handle_arrival(deadline, arrival.uploads, arrival.keys.clone());
                }
            });
        }
        let mut checks = checks.into_iter();
        for arrival in arrivals {
            let _ = arrival.response.send(Ok(checks.by_ref().take(arrival.uploads.count_uploads()).collect()));
        }
        Ok(true)
    }

    /// Runs the additions or subtractions that are due in the oldest round that has any, and returns whether one had.
    async fn run_change_pass(self: &Arc<Self>) -> Result<bool> {
        let Some((target, changes)) = self.take_changes() else { return Ok(false) };
        let batch_indices: Vec<u32> = changes.iter().filter_map(|change| change.batch_index).collect();
        let pass_target = target.clone();
        let evaluate = move |first_pass: &Self| {
            let sign = changes[0].sign;
            let kind = if sign == Sign::Plus { "addition" } else { "subtraction" };
            let batches = changes.iter().map(|change| (change.uploads, &change.keys));
            first_pass.evaluate_batches(&pass_target, kind, sign, batches, |keys, accumulator| {
                pass_target.evaluator.accumulate(keys, sign, accumulator)
            })
        };
        if let Err(error) = self.compute.run_with(self, Priority::Evaluation, evaluate).await? {
            self.handle_damaged_key(Some(&target), &error);
            return Ok(true);
        }
        self.end_pass(&target, |accumulator| {
            for index in batch_indices {
                accumulator.state.handle_completion(index);
                self.push_event(AggregationEvent::Evaluated(target.round, index), self.is_sealed(target.round));
            }
        });
        Ok(true)
    }

    fn take_changes(&self) -> Option<(Target, Vec<Change<SegmentKeys>>)> {
        let (status, now) = (self.view.get_status().ok()?, self.start_time.elapsed());
        let mut state = self.lock_state();
        let State { layouts, rounds, .. } = &mut *state;
        let poll_pass = |(&round, accumulator): (&Round, &mut RoundAccumulator)| {
            let changes =
                accumulator.state.poll_pass(now, round < status.open_round, round < status.first_unassigned_round);
            (!changes.is_empty()).then_some((round, changes))
        };
        let (round, changes) =
            rounds.iter_mut().filter(|(round, _)| layouts.contains_key(round)).find_map(poll_pass)?;
        Some((state.start_pass(round)?, changes))
    }

    /// Calls `kernel` with the keys of `batches` and the accumulator of `target`, which it empties if `kernel` fails.
    fn evaluate_batches<'a, T>(
        &self,
        target: &Target,
        kind: &str,
        sign: Sign,
        batches: impl Iterator<Item = (UploadSet, &'a SegmentKeys)>,
        kernel: impl FnOnce(&[&UpdateKey], &mut Accumulator) -> Result<T, Error>,
    ) -> Result<Result<T, Error>> {
        let mut locked_sum = target.sum.write();
        let rows = target.evaluator.get_range().rows();
        let sum = match &mut *locked_sum {
            Some(sum) => sum,
            empty => empty.insert(Sum::new(
                target.layout.clone(),
                rows.clone(),
                self.keyring.get_secrets()?.derive_multiset_key(),
            )?),
        };
        let keys = sum.record_batches(sign, batches);
        let start_time = Instant::now();
        let output = kernel(&keys, &mut sum.accumulator);
        if output.is_err() {
            *locked_sum = None;
            return Ok(output);
        }
        let range_count = RangeId::list_nonempty(self.view.get_range().count, self.geometry).count();
        let relative_size = (rows.len() * range_count) as f64 / f64::from(self.geometry.row_count);
        self.lock_state().throughput.record_pass(keys.len(), start_time.elapsed().div_f64(relative_size));
        self.faults.corrupt_bytes(MemoryRegion::Accumulator, sum.accumulator.as_bytes_mut());
        self.metrics.record_batch(kind, keys.len());
        self.metrics.evaluated_uploads.inc_by(if sign == Sign::Plus { keys.len() as u64 } else { 0 });
        Ok(output)
    }

    /// Drops all that can hold a damaged key or its shares. The primary assigns the accumulator's batches again.
    fn handle_damaged_key(&self, target: Option<&Target>, error: &Error) {
        tracing::warn!(%error, "discarding the results of a pass");
        self.events.push(Event::WrongCheck(self.id), false);
        self.lock_state().claimed_keys.clear();
        let is_current = |target: &&Target| self.lock_state().find_accumulator(target.round, &target.sum).is_some();
        if let Some(target) = target.filter(is_current) {
            self.discard_rounds(|round| round == target.round);
            self.push_event(AggregationEvent::AccumulatorLost(target.round), true);
        }
    }

    /// Calls `record` unless the accumulator was discarded during the pass.
    fn end_pass(&self, target: &Target, record: impl FnOnce(&mut RoundAccumulator)) {
        if let Some(accumulator) = self.lock_state().find_accumulator(target.round, &target.sum) {
            accumulator.is_in_pass = false;
            record(accumulator);
        }
        self.completion_signal.notify_waiters();
    }
}

impl State {
    /// Removes the oldest arrival that is still awaited, and those that can share its pass.
    fn take_arrivals(&mut self) -> Vec<Arrival> {
        self.arrivals.retain(|arrival| !arrival.response.is_closed());
        let mut arrivals = Vec::from_iter(self.arrivals.pop_front());
        let can_join = |arrivals: &[Arrival], next: &Arrival| {
            let key_count: usize = arrivals.iter().chain([next]).map(|arrival| arrival.uploads.count_uploads()).sum();
            key_count <= MAX_ARRIVAL_KEYS
                && next.round == arrivals[0].round
                && Arc::ptr_eq(&next.challenges.sparsity, &arrivals[0].challenges.sparsity)
        };
        while let Some(next) = self.arrivals.pop_front_if(|next| can_join(&arrivals, next)) {
            arrivals.push(next);
        }
        arrivals
    }

    /// Returns `None` while the widths of `round` are not known.
    fn start_pass(&mut self, round: Round) -> Option<Target> {
        let (evaluator, layout) = self.layouts.get(&round)?.clone();
        let accumulator = self.rounds.entry(round).or_default();
        accumulator.is_in_pass = true;
        Some(Target { round, evaluator, layout, sum: accumulator.sum.clone() })
    }
}
