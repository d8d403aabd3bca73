//! Assigns each co-signed batch to exactly one worker's accumulator.
//!
//! A batch is bound to a worker only when that worker's queue is short, so fast workers take more of them. It goes to a
//! worker that stores its segment or, if those stay busy, to any worker, which then downloads the segment.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use duet_ledger::{BlobId, Chain, MultisetHash};
use duet_protocol::Round;

use super::membership::{Membership, Worker};
use super::storage::Storage;
use crate::{AccumulatorReport, Assignment, WorkerCommand, WorkerId};

/// One full pass over the accumulator. A worker with less than this of an open round is idle, so it must have room to
/// steal: otherwise a sealed batch without a holder could wait indefinitely.
const PASS_UPLOADS: u32 = duet_dpf::UPDATE_BATCH_SIZE as u32;
/// A queue also covers this much work beyond the round trip of a report and a command.
const QUEUE_SLACK: Duration = Duration::from_millis(50);
/// In an open round, a batch waits this long for a worker that stores it.
const STEAL_DELAY: Duration = Duration::from_secs(2);
/// A batch waits this long for the report of a first copy, and after a failed evaluation.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Evaluation {
    rounds: BTreeMap<Round, RoundWork>,
}

#[derive(Default)]
struct RoundWork {
    batches: Vec<BatchWork>,
    unassigned: BTreeSet<u32>,
    /// The unassigned batches that await their start time or the reports of further copies.
    unindexed: BTreeSet<u32>,
    /// The unassigned batches that each worker stores, so that a step does not scan the backlog. An element may be
    /// stale, and is checked when it is taken.
    local_batches: BTreeMap<WorkerId, BTreeSet<u32>>,
    evaluated_count: usize,
    /// The result of [`Evaluation::list_members`], until a batch changes state.
    members: Option<BTreeMap<WorkerId, MultisetHash>>,
}

struct BatchWork {
    assignment: Assignment,
    multiset_hash: MultisetHash,
    state: BatchState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BatchState {
    /// The batch may be assigned from this time on.
    Unassigned(Duration),
    Assigned(WorkerId),
    Evaluated(WorkerId),
}

impl Evaluation {
    /// Adds the chain's new batches and drops its published rounds.
    pub(super) fn synchronize_rounds(&mut self, now: Duration, chain: &Chain, membership: &mut Membership) {
        for (_, mut work) in self.rounds.extract_if(.., |round, _| !chain.get_batches().contains_key(round)) {
            (0..work.batches.len() as u32)
                .for_each(|index| work.set_state(index, BatchState::Unassigned(now), membership));
        }
        for (&round, batches) in chain.get_batches() {
            let work = self.rounds.entry(round).or_default();
            for (batch_index, batch) in (0..).zip(batches).skip(work.batches.len()) {
                let assignment = Assignment { round, batch_index, segment: batch.segment, mask: batch.mask };
                let multiset_hash = batch.uploads.iter().map(|(id, _)| *id).collect();
                work.batches.push(BatchWork { assignment, multiset_hash, state: BatchState::Unassigned(now) });
                work.unassigned.insert(batch_index);
                work.unindexed.insert(batch_index);
            }
        }
    }

    /// Credits `worker` with an existing accumulator, unless it repeats a batch or overlaps another worker's.
    pub(super) fn adopt_accumulator(
        &mut self,
        worker: WorkerId,
        report: &AccumulatorReport,
        membership: &mut Membership,
    ) -> bool {
        let Some(work) = self.rounds.get_mut(&report.round) else { return false };
        let indices: BTreeSet<u32> = report.evaluated.iter().chain(&report.pending).copied().collect();
        if indices.len() < report.evaluated.len() + report.pending.len() || !indices.is_subset(&work.unassigned) {
            return false;
        }
        report.evaluated.iter().for_each(|&index| work.set_state(index, BatchState::Evaluated(worker), membership));
        report.pending.iter().for_each(|&index| work.set_state(index, BatchState::Assigned(worker), membership));
        true
    }

    pub(super) fn handle_success(&mut self, worker: WorkerId, round: Round, index: u32, membership: &mut Membership) {
        self.end_assignment(worker, round, index, BatchState::Evaluated(worker), membership);
    }

    pub(super) fn handle_failure(
        &mut self,
        now: Duration,
        worker: WorkerId,
        round: Round,
        index: u32,
        membership: &mut Membership,
    ) {
        self.end_assignment(worker, round, index, BatchState::Unassigned(now + RETRY_DELAY), membership);
    }

    /// Frees every batch in the accumulators of `worker`.
    pub(super) fn remove_worker(&mut self, now: Duration, worker: WorkerId, membership: &mut Membership) {
        for work in self.rounds.values_mut() {
            for index in 0..work.batches.len() {
                if work.batches[index].get_worker() == Some(worker) {
                    work.set_state(index as u32, BatchState::Unassigned(now), membership);
                }
            }
        }
    }

    /// Returns the workers whose accumulators hold `round`, each with its multiset hash, once every batch is evaluated.
    pub(super) fn list_members(&mut self, round: Round) -> Option<&BTreeMap<WorkerId, MultisetHash>> {
        let work = self.rounds.get_mut(&round).filter(|work| work.evaluated_count == work.batches.len())?;
        if work.members.is_none() {
            let mut members = BTreeMap::<WorkerId, MultisetHash>::new();
            for batch in &work.batches {
                *members.entry(batch.get_worker()?).or_default() += batch.multiset_hash;
            }
            work.members = Some(members);
        }
        work.members.as_ref()
    }

    pub(super) fn is_needed(&self, worker: WorkerId) -> bool {
        self.rounds.values().flat_map(|work| &work.batches).any(|batch| batch.get_worker() == Some(worker))
    }

    /// Returns the number of co-signed uploads that are not yet evaluated.
    pub(super) fn count_backlog(&self) -> u64 {
        let batches = self.rounds.values().flat_map(|work| &work.batches);
        let waiting = batches.filter(|batch| !matches!(batch.state, BatchState::Evaluated(_)));
        waiting.map(|batch| u64::from(batch.assignment.mask.count_ones())).sum()
    }

    /// Fills the workers' queues, oldest round first.
    pub(super) fn assign_batches(
        &mut self,
        now: Duration,
        chain: &Chain,
        storage: &Storage,
        membership: &mut Membership,
        copy_count: usize,
    ) {
        let queues =
            Queues { median_rate: membership.get_median_rate(), round_trip: 2 * membership.get_batch_interval() };
        for (&round, work) in self.rounds.iter_mut().filter(|(_, work)| !work.unassigned.is_empty()) {
            let is_sealed = round < chain.get_open_round();
            work.index_batches(now, storage, copy_count);
            // Every holder is served before any batch is stolen.
            queues.fill_queues(work, membership, is_sealed, false, |work, worker| {
                work.take_local_batch(now, worker, storage)
            });
            let get_steal_delay = |batch: &BatchWork| match is_sealed {
                false => STEAL_DELAY + queues.round_trip,
                true if batch.get_holders(storage).is_empty() => RETRY_DELAY + queues.round_trip,
                true => Duration::ZERO,
            };
            let mut first_index = 0;
            queues.fill_queues(work, membership, is_sealed, true, |work, _| {
                let index = work.unassigned.range(first_index..).copied().find(|&index| {
                    let batch = &work.batches[index as usize];
                    batch.has_waited(now, get_steal_delay(batch))
                });
                first_index = index.unwrap_or(u32::MAX);
                index
            });
        }
    }

    fn end_assignment(
        &mut self,
        worker: WorkerId,
        round: Round,
        index: u32,
        state: BatchState,
        membership: &mut Membership,
    ) {
        if let Some(work) = self.rounds.get_mut(&round)
            && work.batches.get(index as usize).is_some_and(|batch| batch.state == BatchState::Assigned(worker))
        {
            work.set_state(index, state, membership);
        }
    }
}

impl RoundWork {
    /// Adds the batches that have become assignable to their holders' `local_batches`.
    fn index_batches(&mut self, now: Duration, storage: &Storage, copy_count: usize) {
        self.unindexed.retain(|&index| {
            let batch = &self.batches[index as usize];
            if !batch.has_waited(now, Duration::ZERO) {
                return true;
            }
            let holders = batch.get_holders(storage);
            holders.iter().for_each(|holder| _ = self.local_batches.entry(*holder).or_default().insert(index));
            holders.len() < copy_count
        });
    }

    /// Removes and returns the oldest assignable batch whose segment `worker` stores.
    fn take_local_batch(&mut self, now: Duration, worker: WorkerId, storage: &Storage) -> Option<u32> {
        let indices = self.local_batches.get_mut(&worker)?;
        std::iter::from_fn(|| indices.pop_first()).find(|&index| {
            let batch = &self.batches[index as usize];
            batch.has_waited(now, Duration::ZERO) && batch.get_holders(storage).contains(&worker)
        })
    }

    /// The only function that changes a batch's state, which keeps the counters and the workers' queue lengths exact.
    fn set_state(&mut self, index: u32, state: BatchState, membership: &mut Membership) {
        self.members = None;
        let batch = &mut self.batches[index as usize];
        let upload_count = batch.assignment.mask.count_ones();
        match std::mem::replace(&mut batch.state, state) {
            BatchState::Unassigned(_) => {
                self.unassigned.remove(&index);
                self.unindexed.remove(&index);
            }
            BatchState::Assigned(id) => {
                _ = membership.workers.entry(id).and_modify(|worker| worker.queued_upload_count -= upload_count)
            }
            BatchState::Evaluated(_) => self.evaluated_count -= 1,
        }
        match state {
            BatchState::Unassigned(_) => {
                self.unassigned.insert(index);
                self.unindexed.insert(index);
            }
            BatchState::Assigned(id) => {
                _ = membership.workers.entry(id).and_modify(|worker| worker.queued_upload_count += upload_count)
            }
            BatchState::Evaluated(_) => self.evaluated_count += 1,
        }
    }
}

impl BatchWork {
    /// Returns whether the batch is unassigned, and has been assignable for `delay`.
    fn has_waited(&self, now: Duration, delay: Duration) -> bool {
        matches!(self.state, BatchState::Unassigned(start_time) if now >= start_time + delay)
    }

    fn get_holders<'a>(&self, storage: &'a Storage) -> &'a [WorkerId] {
        storage.get_holders(&BlobId::Segment(self.assignment.segment))
    }

    fn get_worker(&self) -> Option<WorkerId> {
        match self.state {
            BatchState::Unassigned(_) => None,
            BatchState::Assigned(worker) | BatchState::Evaluated(worker) => Some(worker),
        }
    }
}

/// Sizes the workers' queues by their speed.
struct Queues {
    median_rate: u32,
    round_trip: Duration,
}

impl Queues {
    /// Gives the batch that `find_batch` returns to the worker that will finish its queue first, until every worker is
    /// full or has no batch.
    fn fill_queues(
        &self,
        work: &mut RoundWork,
        membership: &mut Membership,
        is_sealed: bool,
        is_stealing: bool,
        mut find_batch: impl FnMut(&mut RoundWork, WorkerId) -> Option<u32>,
    ) {
        let get_key = |id: WorkerId, worker: &Worker| {
            let finish_microseconds = (f64::from(worker.queued_upload_count + 1) / self.get_rate(worker) * 1e6) as u64;
            self.has_capacity(worker, is_stealing).then_some(Reverse((finish_microseconds, id)))
        };
        let workers = membership.workers.iter().filter(|(id, _)| !membership.directory.is_inactive(**id));
        let mut available: BinaryHeap<_> = workers.filter_map(|(id, worker)| get_key(*id, worker)).collect();
        while !work.unassigned.is_empty()
            && let Some(Reverse((_, id))) = available.pop()
        {
            let Some(index) = find_batch(work, id) else { continue };
            work.set_state(index, BatchState::Assigned(id), membership);
            let command = WorkerCommand::Evaluate(work.batches[index as usize].assignment);
            let worker = membership.workers.get_mut(&id).expect("an available worker is registered");
            if is_sealed {
                worker.send_now(command);
            } else {
                worker.send_later(command);
            }
            available.extend(get_key(id, worker));
        }
    }

    /// A queue has one pass in progress and one waiting. A slow worker's is shorter, because a publication waits for it to
    /// empty. Stealing costs a download, so it only tops up a queue that is about to run empty.
    fn has_capacity(&self, worker: &Worker, is_stealing: bool) -> bool {
        let rate = self.get_rate(worker);
        let waiting_count = f64::from(PASS_UPLOADS) * (rate / f64::from(self.median_rate)).min(1.0).powi(2);
        let length = PASS_UPLOADS + (waiting_count + rate * (self.round_trip + QUEUE_SLACK).as_secs_f64()) as u32;
        !worker.is_draining
            && worker.queued_upload_count < if is_stealing { PASS_UPLOADS.max(length / 2) } else { length }
    }

    fn get_rate(&self, worker: &Worker) -> f64 {
        f64::from(if worker.load.uploads_per_second > 0 { worker.load.uploads_per_second } else { self.median_rate })
    }
}
