//! The batches of one round among the workers of one range.
//!
//! A batch goes to the worker that has claimed its segment, which has usually evaluated it already. One that has lost its
//! worker goes to an evaluating worker with a short queue, if possible one that stores its segment. A worker that is
//! late with a sealed round loses its whole accumulator, so that no batch is in two.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_dpf::UPDATE_BATCH_SIZE;
use duet_ledger::{BlobId, SegmentId};
use duet_protocol::Round;

use crate::aggregation::{AccumulatorReport, AggregationCommand, Assignment, MultisetHash, UploadSet};
use crate::scheduler::claims::Claims;
use crate::scheduler::leases::Expiry;
use crate::scheduler::membership::Membership;
use crate::scheduler::storage::Storage;
use crate::{RangeId, WorkerCommand, WorkerId};

/// A queue has one pass in progress and one waiting, so that fast workers take more batches.
const QUEUE_UPLOADS: u32 = 2 * UPDATE_BATCH_SIZE as u32;
/// A batch waits this long after a failed evaluation.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A worker that has failed a batch this often gets it again only after all others have too.
const MAX_FAILURE_COUNT: u32 = 2;
/// A range is stalled once all its workers have exceeded their time limits, doubled this often.
const STALL_DOUBLING_COUNT: u32 = 2;

/// How a worker is late with the first pass.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::scheduler) enum Delay {
    /// It had batches left, and has lost its accumulator.
    Batches,
    /// It had only subtractions left, and has lost its accumulator.
    Subtractions,
    /// All workers of its range are late, so only one that comes from another range can take over.
    WholeRange,
}

/// The accumulators of a range whose batches are all assigned.
pub(in crate::scheduler) struct Assignees {
    /// What each worker's accumulator holds or will hold.
    pub(in crate::scheduler) hashes: BTreeMap<WorkerId, MultisetHash>,
    /// Whether every batch is evaluated.
    pub(in crate::scheduler) is_complete: bool,
}

#[derive(Default)]
pub(super) struct RangeWork {
    round: Round,
    pub(super) range: RangeId,
    batches: Vec<BatchWork>,
    unassigned: BTreeSet<u32>,
    /// The number of batches that are assigned to each worker and not evaluated. No entry is zero.
    pending_counts: BTreeMap<WorkerId, u32>,
    /// The workers whose accumulators cannot be read before a subtraction has ended.
    subtracting_workers: BTreeSet<WorkerId>,
    /// The workers that have missed their leases, and get no more batches of the round.
    late_workers: BTreeSet<WorkerId>,
    /// How often that has happened. The limit doubles each time, so work that is slow everywhere still ends.
    timeout_count: u32,
    /// The result of [`Self::list_assignees`], until a batch changes state.
    assignees: Option<Assignees>,
}

struct BatchWork {
    assignment: Assignment,
    multiset_hash: MultisetHash,
    state: BatchState,
    failure_counts: BTreeMap<WorkerId, u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BatchState {
    /// The batch waits for a claim until this time.
    Unassigned(Duration),
    Assigned(WorkerId),
    Evaluated(WorkerId),
}

impl RangeWork {
    pub(super) fn new(round: Round, range: RangeId) -> Self {
        Self { round, range, ..Self::default() }
    }

    /// Appends a batch, which waits for a claim until `due_time`.
    pub(super) fn add_batch(&mut self, assignment: Assignment, multiset_hash: MultisetHash, due_time: Duration) {
        let state = BatchState::Unassigned(due_time);
        self.batches.push(BatchWork { assignment, multiset_hash, state, failure_counts: BTreeMap::new() });
        self.unassigned.insert(assignment.batch_index);
        self.assignees = None;
    }

    pub(super) fn list_uploads(&self) -> impl ExactSizeIterator<Item = UploadSet> {
        self.batches.iter().map(|batch| batch.assignment.uploads)
    }

    pub(super) fn has_unassigned_batches(&self) -> bool {
        !self.unassigned.is_empty()
    }

    pub(super) fn count_unassigned_batches(&self) -> usize {
        self.unassigned.len()
    }

    pub(super) fn has_pending_batches(&self, worker: WorkerId) -> bool {
        self.pending_counts.contains_key(&worker)
    }

    /// Returns the workers from which an addition or a subtraction is awaited.
    pub(super) fn list_holders(&self) -> impl Iterator<Item = WorkerId> {
        self.pending_counts.keys().chain(&self.subtracting_workers).copied()
    }

    /// Returns the accumulators once every batch is assigned.
    pub(super) fn list_assignees(&mut self) -> Option<&Assignees> {
        if self.assignees.is_none() && self.unassigned.is_empty() {
            let mut hashes = BTreeMap::<WorkerId, MultisetHash>::new();
            for batch in &self.batches {
                *hashes.entry(batch.get_worker()?).or_default() += batch.multiset_hash;
            }
            self.assignees = Some(Assignees { hashes, is_complete: self.pending_counts.is_empty() });
        }
        self.assignees.as_ref()
    }

    pub(super) fn find_worker(&self, index: usize) -> Option<WorkerId> {
        self.batches.get(index)?.get_worker()
    }

    pub(super) fn count_backlog(&self) -> u64 {
        let waiting = self.batches.iter().filter(|batch| !matches!(batch.state, BatchState::Evaluated(_)));
        waiting.map(|batch| batch.assignment.uploads.count_uploads() as u64).sum()
    }

    pub(super) fn count_evaluated_uploads(&self, worker: WorkerId) -> usize {
        let batches = self.batches.iter().filter(|batch| batch.state == BatchState::Evaluated(worker));
        batches.map(|batch| batch.assignment.uploads.count_uploads()).sum()
    }

    /// Credits `worker` with the batches of `report`, unless one is repeated or has a worker.
    pub(super) fn adopt_accumulator(
        &mut self,
        worker: WorkerId,
        report: &AccumulatorReport,
        membership: &mut Membership,
    ) -> bool {
        let indices: BTreeSet<u32> = report.evaluated.iter().chain(&report.pending).copied().collect();
        if indices.len() < report.evaluated.len() + report.pending.len() || !indices.is_subset(&self.unassigned) {
            return false;
        }
        report.evaluated.iter().for_each(|&index| self.set_state(index, BatchState::Evaluated(worker), membership));
        report.pending.iter().for_each(|&index| self.set_state(index, BatchState::Assigned(worker), membership));
        true
    }

    /// Records that `worker` has added or dropped the batch `index`, and returns whether it was assigned to that worker.
    pub(super) fn end_assignment(
        &mut self,
        now: Duration,
        worker: WorkerId,
        index: u32,
        is_evaluated: bool,
        membership: &mut Membership,
    ) -> bool {
        let batch = self.batches.get_mut(index as usize);
        let Some(batch) = batch.filter(|batch| batch.state == BatchState::Assigned(worker)) else { return false };
        if is_evaluated {
            self.set_state(index, BatchState::Evaluated(worker), membership);
        } else {
            *batch.failure_counts.entry(worker).or_default() += 1;
            self.set_state(index, BatchState::Unassigned(now + RETRY_DELAY), membership);
        }
        true
    }

    /// Records whether the accumulator of `worker` awaits a subtraction. One that has lost its batches awaits none.
    pub(super) fn set_subtracting(&mut self, worker: WorkerId, is_subtracting: bool) {
        if is_subtracting && self.batches.iter().any(|batch| batch.get_worker() == Some(worker)) {
            self.subtracting_workers.insert(worker);
        } else {
            self.subtracting_workers.remove(&worker);
        }
    }

    /// Returns a worker of the range if all of them are later than a repetition of their work would be.
    pub(super) fn find_stall(&self, expired: &BTreeMap<WorkerId, Expiry>, membership: &Membership) -> Option<WorkerId> {
        let is_stalled = |id: &WorkerId| {
            expired.get(id).is_some_and(|expiry| {
                let extension = membership.create_duration_estimator()(self.count_evaluated_uploads(*id));
                expiry.exceeds_limit(STALL_DOUBLING_COUNT, extension)
            })
        };
        let workers = membership.list_range_ids(self.range);
        workers.first().copied().filter(|_| workers.iter().all(is_stalled))
    }

    /// Frees the batches of the holders of `expired` leases, if idle workers of the range would repeat them sooner. Returns
    /// those holders.
    pub(super) fn enforce_leases(
        &mut self,
        now: Duration,
        expired: &BTreeMap<WorkerId, Expiry>,
        membership: &mut Membership,
    ) -> Vec<(WorkerId, Delay)> {
        let holders = BTreeSet::from_iter(self.list_holders());
        let mut idle_workers = membership.list_range_ids(self.range);
        idle_workers.retain(|id| !holders.contains(id) && !self.late_workers.contains(id));
        if idle_workers.is_empty() {
            // Those that were late are the only ones left to take over.
            if self.unassigned.is_empty() {
                self.late_workers.clear();
            }
            return Vec::new();
        }
        let estimate_duration = membership.create_duration_estimator();
        // A worker also gets the time that the others would need to repeat its work.
        let is_late = |expiry: &&Expiry| {
            let extension = estimate_duration(self.count_evaluated_uploads(expiry.holder) / idle_workers.len());
            expiry.exceeds_limit(self.timeout_count, extension)
        };
        let expired = Vec::from_iter(holders.iter().filter_map(|id| expired.get(id)).filter(is_late));
        self.timeout_count += u32::from(!expired.is_empty());
        let get_delay = |id| if self.has_pending_batches(id) { Delay::Batches } else { Delay::Subtractions };
        let late_workers = expired.iter().map(|expiry| (expiry.holder, get_delay(expiry.holder))).collect();
        expired.into_iter().for_each(|expiry| self.exclude_late_worker(now, *expiry, membership));
        late_workers
    }

    /// Frees the batches of the holder of `expiry` if it has evaluated any and is late by `extension`. Returns whether it did.
    pub(super) fn move_accumulator(
        &mut self,
        now: Duration,
        expiry: Expiry,
        extension: Duration,
        membership: &mut Membership,
    ) -> bool {
        let is_late =
            expiry.exceeds_limit(self.timeout_count, extension) && self.count_evaluated_uploads(expiry.holder) > 0;
        if is_late {
            self.timeout_count += 1;
            self.exclude_late_worker(now, expiry, membership);
        }
        is_late
    }

    /// Assigns the batches that are claimed or have waited for a claim, and returns the segments whose claims it has used.
    pub(super) fn assign_batches(
        &mut self,
        now: Duration,
        is_sealed: bool,
        claims: &Claims,
        storage: &Storage,
        membership: &mut Membership,
    ) -> Vec<SegmentId> {
        let (workers, late_workers, range) = (self.list_evaluators(membership), self.late_workers.clone(), self.range);
        let mut claimed_segments = Vec::new();
        self.assign_each_batch(membership, is_sealed, |batch, membership| {
            let segment = batch.assignment.uploads.segment;
            let claimant = claims.find_claimant(segment, range).filter(|id| membership.is_active_in(*id, range));
            let claimant = claimant.filter(|id| !late_workers.contains(id) && batch.accepts_worker(*id, &workers));
            claimant.inspect(|_| claimed_segments.push(segment))
        });
        // Every holder is served before a batch goes to a worker that must download it.
        self.assign_each_batch(membership, is_sealed, |batch, membership| {
            let holders = storage.get_holders(&BlobId::Segment(batch.assignment.uploads.segment));
            let is_available = |id: &WorkerId| workers.binary_search(id).is_ok() && batch.accepts_worker(*id, &workers);
            batch.is_due(now).then(|| find_shortest_queue(holders.iter().copied().filter(is_available), membership))?
        });
        let mut has_capacity = true;
        self.assign_each_batch(membership, is_sealed, |batch, membership| {
            let candidates = workers.iter().copied().filter(|id| batch.accepts_worker(*id, &workers));
            let worker = (has_capacity && batch.is_due(now)).then(|| find_shortest_queue(candidates, membership))?;
            has_capacity = worker.is_some() || !batch.failure_counts.is_empty();
            worker
        });
        claimed_segments
    }

    /// Frees the batches whose worker satisfies `predicate`.
    pub(super) fn free_batches(
        &mut self,
        now: Duration,
        membership: &mut Membership,
        predicate: impl Fn(WorkerId) -> bool,
    ) {
        self.subtracting_workers.retain(|worker| !predicate(*worker));
        for index in 0..self.batches.len() {
            if self.batches[index].get_worker().is_some_and(&predicate) {
                self.set_state(index as u32, BatchState::Unassigned(now), membership);
            }
        }
    }

    /// Does the same, and has the workers of those batches drop their accumulators.
    pub(super) fn discard_accumulators(
        &mut self,
        now: Duration,
        membership: &mut Membership,
        predicate: impl Fn(WorkerId) -> bool,
    ) {
        for id in BTreeSet::from_iter(self.batches.iter().filter_map(BatchWork::get_worker).filter(|id| predicate(*id)))
        {
            membership.send_now(id, WorkerCommand::Aggregate(AggregationCommand::DiscardAccumulator(self.round)));
        }
        self.free_batches(now, membership, predicate);
    }

    fn exclude_late_worker(&mut self, now: Duration, expiry: Expiry, membership: &mut Membership) {
        membership.leases.record_miss(expiry);
        self.late_workers.insert(expiry.holder);
        self.discard_accumulators(now, membership, |other| other == expiry.holder);
    }

    /// Returns the active workers that take unclaimed batches, in order. Serving workers do so only if all others are late.
    fn list_evaluators(&self, membership: &Membership) -> Vec<WorkerId> {
        let rank = |id: &WorkerId| (self.late_workers.contains(id), !membership.workers[id].role.evaluates_uploads());
        let mut workers = membership.list_range_ids(self.range);
        let best_rank = workers.iter().map(rank).min();
        workers.retain(|id| Some(rank(id)) == best_rank);
        workers
    }

    /// Gives each unassigned batch to the worker that `choose_worker` returns, if any.
    fn assign_each_batch(
        &mut self,
        membership: &mut Membership,
        is_sealed: bool,
        mut choose_worker: impl FnMut(&BatchWork, &Membership) -> Option<WorkerId>,
    ) {
        for index in self.unassigned.clone() {
            let batch = &self.batches[index as usize];
            let Some(id) = choose_worker(batch, membership) else { continue };
            let command = WorkerCommand::Aggregate(AggregationCommand::Evaluate(batch.assignment));
            self.set_state(index, BatchState::Assigned(id), membership);
            let worker = membership.workers.get_mut(&id).expect("an available worker is registered");
            if is_sealed { worker.send_now(command) } else { worker.send_later(command) }
        }
    }

    /// The only function that changes a batch's state, which keeps the counters and the workers' queue lengths exact.
    fn set_state(&mut self, index: u32, state: BatchState, membership: &mut Membership) {
        self.assignees = None;
        let batch = &mut self.batches[index as usize];
        let upload_count = batch.assignment.uploads.count_uploads() as i32;
        for (state, sign) in [(std::mem::replace(&mut batch.state, state), -1), (state, 1)] {
            match state {
                BatchState::Unassigned(_) if sign < 0 => _ = self.unassigned.remove(&index),
                BatchState::Unassigned(_) => _ = self.unassigned.insert(index),
                BatchState::Assigned(id) => {
                    let pending_count = self.pending_counts.remove(&id).unwrap_or(0).strict_add_signed(sign);
                    self.pending_counts.extend((pending_count > 0).then_some((id, pending_count)));
                    if let Some(worker) = membership.workers.get_mut(&id) {
                        worker.queued_upload_count = worker.queued_upload_count.strict_add_signed(sign * upload_count);
                    }
                }
                BatchState::Evaluated(_) => {}
            }
        }
    }
}

impl BatchWork {
    /// Returns whether it is the turn of `worker` among `workers`, given their failures at this batch.
    fn accepts_worker(&self, worker: WorkerId, workers: &[WorkerId]) -> bool {
        let count_turns = |id: &WorkerId| self.failure_counts.get(id).map_or(0, |count| count / MAX_FAILURE_COUNT);
        let turn_count = count_turns(&worker);
        turn_count == 0 || workers.iter().all(|other| count_turns(other) >= turn_count)
    }

    fn is_due(&self, now: Duration) -> bool {
        matches!(self.state, BatchState::Unassigned(time) if now >= time)
    }

    fn get_worker(&self) -> Option<WorkerId> {
        match self.state {
            BatchState::Unassigned(_) => None,
            BatchState::Assigned(worker) | BatchState::Evaluated(worker) => Some(worker),
        }
    }
}

/// Returns the one of `workers` with the shortest queue, unless that is full.
fn find_shortest_queue(workers: impl Iterator<Item = WorkerId>, membership: &Membership) -> Option<WorkerId> {
    let (upload_count, worker) = workers.map(|id| (membership.workers[&id].queued_upload_count, id)).min()?;
    (upload_count < QUEUE_UPLOADS).then_some(worker)
}
