//! Assigns each co-signed batch to exactly one worker's accumulator, for the first pass of its round.
//!
//! A batch goes to the worker that has claimed its segment, which has usually evaluated it already. One that has lost its
//! worker goes to an evaluating worker with a short queue, if possible one that stores its segment.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_dpf::UPDATE_BATCH_SIZE;
use duet_ledger::{BlobId, Chain};
use duet_protocol::Round;

use super::claims::Claims;
use super::membership::Membership;
use super::storage::Storage;
use crate::aggregation::{AccumulatorReport, AggregationCommand, Assignment, MultisetHash, UploadSet};
use crate::{WorkerCommand, WorkerId};

/// A queue has one pass in progress and one waiting, so that fast workers take more batches.
const QUEUE_UPLOADS: u32 = 2 * UPDATE_BATCH_SIZE as u32;
/// A new batch waits this long, and for two reports, for its segment to be claimed.
const CLAIM_DELAY: Duration = Duration::from_millis(500);
/// A batch waits this long after a failed evaluation.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Evaluation {
    rounds: BTreeMap<Round, RoundWork>,
}

#[derive(Default)]
struct RoundWork {
    batches: Vec<BatchWork>,
    unassigned: BTreeSet<u32>,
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
    /// The batch waits for a claim until this time.
    Unassigned(Duration),
    Assigned(WorkerId),
    Evaluated(WorkerId),
}

impl Evaluation {
    /// Adds the chain's new batches and drops its published rounds. A round with legacy uploads has no first pass.
    pub(super) fn synchronize_rounds(&mut self, now: Duration, chain: &Chain, membership: &mut Membership) {
        for (_, mut work) in self.rounds.extract_if(.., |round, _| !chain.get_batches().contains_key(round)) {
            work.free_batches(now, membership, |_| true);
        }
        let state = BatchState::Unassigned(now + CLAIM_DELAY + 2 * membership.get_batch_interval());
        for (&round, batches) in chain.get_batches().iter().filter(|(round, _)| !chain.holds_legacy_uploads(**round)) {
            let work = self.rounds.entry(round).or_default();
            for (batch_index, batch) in (0..).zip(batches).skip(work.batches.len()) {
                let uploads = UploadSet::from(&**batch);
                let assignment = Assignment { round, batch_index, uploads };
                work.batches.push(BatchWork { assignment, multiset_hash: [uploads].into_iter().collect(), state });
                work.unassigned.insert(batch_index);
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

    /// Records that `worker` has added the batch `index` of `round`, or has dropped it.
    pub(super) fn end_assignment(
        &mut self,
        now: Duration,
        worker: WorkerId,
        (round, index): (Round, u32),
        is_evaluated: bool,
        membership: &mut Membership,
    ) {
        if let Some(work) = self.rounds.get_mut(&round)
            && work.batches.get(index as usize).is_some_and(|batch| batch.state == BatchState::Assigned(worker))
        {
            let state =
                if is_evaluated { BatchState::Evaluated(worker) } else { BatchState::Unassigned(now + RETRY_DELAY) };
            work.set_state(index, state, membership);
        }
    }

    /// Frees every batch that `worker` has in one of `rounds`.
    pub(super) fn remove_accumulators(
        &mut self,
        now: Duration,
        worker: WorkerId,
        rounds: impl std::ops::RangeBounds<Round>,
        membership: &mut Membership,
    ) {
        for (_, work) in self.rounds.range_mut(rounds) {
            work.free_batches(now, membership, |other| other == worker);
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

    /// Returns the workers whose accumulators hold or will hold `round`, once every batch is assigned.
    pub(super) fn list_assignees(&self, round: Round) -> Option<BTreeSet<WorkerId>> {
        self.rounds.get(&round)?.batches.iter().map(BatchWork::get_worker).collect()
    }

    /// Returns the worker that has the batch `index` of `round`.
    pub(super) fn find_worker(&self, round: Round, index: usize) -> Option<WorkerId> {
        self.rounds.get(&round)?.batches.get(index)?.get_worker()
    }

    /// Returns the first round that is open or has an unassigned batch.
    pub(super) fn find_first_unassigned_round(&self, chain: &Chain) -> Round {
        let unassigned = self.rounds.iter().find(|(_, work)| !work.unassigned.is_empty());
        unassigned.map_or(chain.get_open_round(), |(round, _)| *round)
    }

    /// Returns the number of co-signed uploads that are not yet evaluated.
    pub(super) fn count_backlog(&self) -> u64 {
        let batches = self.rounds.values().flat_map(|work| &work.batches);
        let waiting = batches.filter(|batch| !matches!(batch.state, BatchState::Evaluated(_)));
        waiting.map(|batch| batch.assignment.uploads.count_uploads() as u64).sum()
    }

    /// Assigns the batches that are claimed or have waited for a claim, oldest round first.
    pub(super) fn assign_batches(
        &mut self,
        now: Duration,
        chain: &Chain,
        claims: &mut Claims,
        storage: &Storage,
        membership: &mut Membership,
    ) {
        let mut workers = membership.list_active_ids();
        workers.retain(|id| membership.workers[id].role.evaluates_uploads());
        let is_available = |worker: &WorkerId| workers.binary_search(worker).is_ok();
        let mut assigned_segments = Vec::new();
        for (&round, work) in self.rounds.iter_mut().filter(|(_, work)| !work.unassigned.is_empty()) {
            let is_sealed = round < chain.get_open_round();
            work.assign_batches(membership, is_sealed, |batch, membership| {
                let segment = batch.assignment.uploads.segment;
                let claimant = claims.find_claimant(&segment).filter(|id| membership.is_active(*id));
                claimant.inspect(|_| assigned_segments.push(segment))
            });
            // Every holder is served before a batch goes to a worker that must download it.
            work.assign_batches(membership, is_sealed, |batch, membership| {
                let holders = storage.get_holders(&BlobId::Segment(batch.assignment.uploads.segment));
                batch
                    .is_due(now)
                    .then(|| find_shortest_queue(holders.iter().copied().filter(is_available), membership))?
            });
            let mut has_capacity = true;
            work.assign_batches(membership, is_sealed, |batch, membership| {
                let worker = (has_capacity && batch.is_due(now))
                    .then(|| find_shortest_queue(workers.iter().copied(), membership))?;
                has_capacity = worker.is_some();
                worker
            });
        }
        claims.remove_claims(now, &assigned_segments);
    }
}

impl RoundWork {
    /// Gives each unassigned batch to the worker that `choose_worker` returns, if any.
    fn assign_batches(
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

    /// Frees the batches whose worker satisfies `predicate`.
    fn free_batches(&mut self, now: Duration, membership: &mut Membership, predicate: impl Fn(WorkerId) -> bool) {
        for index in 0..self.batches.len() {
            if self.batches[index].get_worker().is_some_and(&predicate) {
                self.set_state(index as u32, BatchState::Unassigned(now), membership);
            }
        }
    }

    /// The only function that changes a batch's state, which keeps the counters and the workers' queue lengths exact.
    fn set_state(&mut self, index: u32, state: BatchState, membership: &mut Membership) {
        self.members = None;
        let batch = &mut self.batches[index as usize];
        let upload_count = batch.assignment.uploads.count_uploads() as i32;
        for (state, sign) in [(std::mem::replace(&mut batch.state, state), -1), (state, 1)] {
            match state {
                BatchState::Unassigned(_) if sign < 0 => _ = self.unassigned.remove(&index),
                BatchState::Unassigned(_) => _ = self.unassigned.insert(index),
                BatchState::Assigned(id) => {
                    if let Some(worker) = membership.workers.get_mut(&id) {
                        worker.queued_upload_count = worker.queued_upload_count.strict_add_signed(sign * upload_count);
                    }
                }
                BatchState::Evaluated(_) => {
                    self.evaluated_count = self.evaluated_count.strict_add_signed(sign as isize)
                }
            }
        }
    }
}

impl BatchWork {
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
