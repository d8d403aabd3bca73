//! Assigns each co-signed batch to exactly one worker's accumulator, for the first pass of its round.
//!
//! A batch goes to the worker that has claimed its segment, which has usually evaluated it already. One that has lost its
//! worker goes to an evaluating worker with a short queue, if possible one that stores its segment. A worker that is
//! late with a sealed round loses its whole accumulator, so that no batch is in two.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_dpf::UPDATE_BATCH_SIZE;
use duet_ledger::{BlobId, Chain};
use duet_protocol::{BlockHeader, Round, Secret};

use super::claims::Claims;
use super::leases::{Expiry, SLACK, Work};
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
/// A worker that has failed a batch this often gets it again only after all others have too.
const MAX_FAILURE_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct Evaluation {
    rounds: BTreeMap<Round, RoundWork>,
    /// The chain's last header when `rounds` was last compared with its batches.
    compared_header: Option<BlockHeader>,
}

#[derive(Default)]
struct RoundWork {
    batches: Vec<BatchWork>,
    unassigned: BTreeSet<u32>,
    evaluated_count: usize,
    /// The number of batches that are assigned to each worker and not evaluated. No entry is zero.
    pending_counts: BTreeMap<WorkerId, u32>,
    /// The workers whose accumulators cannot be read before a subtraction has ended.
    subtracting_workers: BTreeSet<WorkerId>,
    /// The workers that have missed their leases, and get no more batches of the round.
    late_workers: BTreeSet<WorkerId>,
    /// How often that has happened. The limit doubles each time, so work that is slow everywhere still ends.
    timeout_count: u32,
    /// The result of [`Evaluation::list_members`], until a batch changes state.
    members: Option<BTreeMap<WorkerId, MultisetHash>>,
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

impl Evaluation {
    /// Adds the chain's new batches and drops its published rounds.
    pub(super) fn synchronize_rounds(
        &mut self,
        now: Duration,
        chain: &Chain,
        multiset_key: &Secret,
        membership: &mut Membership,
    ) {
        let header = chain.get_head().map(|head| &head.header);
        if self.compared_header.as_ref() != header {
            self.compared_header = header.cloned();
            for round in self.list_voided_rounds(chain) {
                self.restart_round(now, round, membership);
            }
        }
        let has_work = |round: &Round| chain.get_batches().contains_key(round) && chain.has_first_pass(*round);
        for (_, mut work) in self.rounds.extract_if(.., |round, _| !has_work(round)) {
            work.free_batches(now, membership, |_| true);
        }
        let state = BatchState::Unassigned(now + CLAIM_DELAY + 2 * membership.get_batch_interval());
        for (&round, batches) in chain.get_batches().iter().filter(|(round, _)| chain.has_first_pass(**round)) {
            let work = self.rounds.entry(round).or_default();
            for (batch_index, batch) in (0..).zip(batches).skip(work.batches.len()) {
                let uploads = UploadSet::from(&**batch);
                let assignment = Assignment { round, batch_index, uploads };
                let multiset_hash = MultisetHash::from_uploads(multiset_key, [uploads]);
                work.batches.push(BatchWork { assignment, multiset_hash, state, failure_counts: BTreeMap::new() });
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
        let is_first_round = self.rounds.keys().next() == Some(&round);
        if let Some(work) = self.rounds.get_mut(&round)
            && work.batches.get(index as usize).is_some_and(|batch| batch.state == BatchState::Assigned(worker))
        {
            let state =
                if is_evaluated { BatchState::Evaluated(worker) } else { BatchState::Unassigned(now + RETRY_DELAY) };
            work.set_state(index, state, membership);
            if !is_evaluated {
                *work.batches[index as usize].failure_counts.entry(worker).or_default() += 1;
            } else if is_first_round {
                membership.leases.renew_lease(now, Work::Evaluation, worker);
            }
        }
    }

    /// Records that the accumulator of `worker` for `round` awaits a subtraction, unless it has lost its batches.
    pub(super) fn start_subtraction(&mut self, worker: WorkerId, round: Round) {
        if let Some(work) = self.rounds.get_mut(&round)
            && work.batches.iter().any(|batch| batch.get_worker() == Some(worker))
        {
            work.subtracting_workers.insert(worker);
        }
    }

    /// Records that the accumulator of `worker` for `round` awaits no subtraction.
    pub(super) fn end_subtraction(&mut self, worker: WorkerId, round: Round) {
        self.rounds.entry(round).and_modify(|work| _ = work.subtracting_workers.remove(&worker));
    }

    /// Frees the batches of the workers that are late with the next version's sealed round. Returns those workers, each with
    /// whether it had only subtractions left.
    pub(super) fn enforce_leases(
        &mut self,
        now: Duration,
        chain: &Chain,
        membership: &mut Membership,
    ) -> Vec<(WorkerId, bool)> {
        let Some(work) = self.find_sealed_round(chain) else { return Vec::new() };
        let holders = work.pending_counts.keys().chain(&work.subtracting_workers).copied().collect();
        membership.leases.set_holders(now, Work::Evaluation, &holders);
        let mut idle_workers = membership.list_active_ids();
        idle_workers.retain(|id| !holders.contains(id) && !work.late_workers.contains(id));
        if idle_workers.is_empty() {
            // Those that were late are the only ones left to take over.
            if work.unassigned.is_empty() {
                work.late_workers.clear();
            }
            return Vec::new();
        }
        let (estimate_duration, only_evaluator) =
            (membership.create_duration_estimator(), membership.find_only_evaluator());
        let mut expired = membership.leases.list_expired(now, Work::Evaluation, |id, peer_wait| {
            // Other evaluating workers may yet turn out to be as slow.
            let may_get_peers = work.pending_counts.contains_key(&id) && only_evaluator != Some(id);
            peer_wait.unwrap_or(SLACK * u32::from(may_get_peers)).max(estimate_duration(UPDATE_BATCH_SIZE))
        });
        // A worker also gets the time that the others would need to repeat its work.
        expired.retain(|id, expiry| {
            expiry.exceeds_limit(
                work.timeout_count,
                estimate_duration(work.count_evaluated_uploads(*id) / idle_workers.len()),
            )
        });
        work.timeout_count += u32::from(!expired.is_empty());
        let late_workers = expired.keys().map(|id| (*id, !work.pending_counts.contains_key(id))).collect();
        expired.into_values().for_each(|expiry| work.discard_accumulator(now, expiry, membership));
        late_workers
    }

    /// Frees the batches that the holder of `expiry` has in the next version's round, if it is late by `extension`.
    /// Returns whether it has freed any.
    pub(super) fn move_accumulator(
        &mut self,
        now: Duration,
        chain: &Chain,
        (expiry, extension): (Expiry, Duration),
        membership: &mut Membership,
    ) -> bool {
        if let Some(work) = self.find_sealed_round(chain)
            && expiry.exceeds_limit(work.timeout_count, extension)
            && work.count_evaluated_uploads(expiry.holder) > 0
        {
            work.timeout_count += 1;
            work.discard_accumulator(now, expiry, membership);
            return true;
        }
        false
    }

    fn find_sealed_round(&mut self, chain: &Chain) -> Option<&mut RoundWork> {
        self.rounds
            .get_mut(&chain.get_next_version().get_source_round().filter(|round| *round < chain.get_open_round())?)
    }

    /// Returns the time in which the other workers would evaluate again what the accumulators of `worker` hold.
    pub(super) fn estimate_repetition(&self, worker: WorkerId, membership: &Membership) -> Duration {
        let upload_count: usize = self.rounds.values().map(|work| work.count_evaluated_uploads(worker)).sum();
        let evaluator_count = membership.list_active().filter(|other| other.role.evaluates_uploads()).count();
        membership.create_duration_estimator()(upload_count / evaluator_count.saturating_sub(1).max(1))
    }

    /// Discards every accumulator of `round`. The next synchronization reads its batches from the chain again.
    pub(super) fn restart_round(&mut self, now: Duration, round: Round, membership: &mut Membership) {
        let Some(mut work) = self.rounds.remove(&round) else { return };
        work.free_batches(now, membership, |_| true);
        for worker in membership.workers.values_mut() {
            worker.send_now(WorkerCommand::Aggregate(AggregationCommand::DiscardAccumulator(round)));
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
        let mut assigned_segments = Vec::new();
        for (&round, work) in self.rounds.iter_mut().filter(|(_, work)| !work.unassigned.is_empty()) {
            let is_sealed = round < chain.get_open_round();
            let (workers, late_workers) = (work.list_evaluators(membership), work.late_workers.clone());
            work.assign_batches(membership, is_sealed, |batch, membership| {
                let segment = batch.assignment.uploads.segment;
                let claimant = claims.find_claimant(&segment).filter(|id| membership.is_active(*id));
                let claimant = claimant.filter(|id| !late_workers.contains(id) && batch.accepts_worker(*id, &workers));
                claimant.inspect(|_| assigned_segments.push(segment))
            });
            // Every holder is served before a batch goes to a worker that must download it.
            work.assign_batches(membership, is_sealed, |batch, membership| {
                let holders = storage.get_holders(&BlobId::Segment(batch.assignment.uploads.segment));
                let is_available =
                    |id: &WorkerId| workers.binary_search(id).is_ok() && batch.accepts_worker(*id, &workers);
                batch
                    .is_due(now)
                    .then(|| find_shortest_queue(holders.iter().copied().filter(is_available), membership))?
            });
            let mut has_capacity = true;
            work.assign_batches(membership, is_sealed, |batch, membership| {
                let candidates = workers.iter().copied().filter(|id| batch.accepts_worker(*id, &workers));
                let worker =
                    (has_capacity && batch.is_due(now)).then(|| find_shortest_queue(candidates, membership))?;
                has_capacity = worker.is_some() || !batch.failure_counts.is_empty();
                worker
            });
        }
        claims.remove_claims(now, &assigned_segments);
    }

    /// Returns the unpublished rounds with a batch that `chain` lacks. A restored ledger can end with a voided block, which
    /// the adoption of a checkpoint then removes.
    fn list_voided_rounds(&self, chain: &Chain) -> Vec<Round> {
        let is_voided = |(round, work): &(&Round, &RoundWork)| {
            let expected = chain.get_batches().get(round).into_iter().flatten().map(|batch| UploadSet::from(&**batch));
            let actual = work.batches.iter().map(|batch| batch.assignment.uploads);
            round.get_output_version() >= chain.get_next_version() && !actual.eq(expected.take(work.batches.len()))
        };
        self.rounds.iter().filter(is_voided).map(|(round, _)| *round).collect()
    }
}

impl RoundWork {
    fn discard_accumulator(&mut self, now: Duration, expiry: Expiry, membership: &mut Membership) {
        membership.leases.record_miss(expiry);
        self.late_workers.insert(expiry.holder);
        self.free_batches(now, membership, |other| other == expiry.holder);
        let command = AggregationCommand::DiscardAccumulator(self.batches[0].assignment.round);
        membership.send_now(expiry.holder, WorkerCommand::Aggregate(command));
    }

    fn count_evaluated_uploads(&self, worker: WorkerId) -> usize {
        let batches = self.batches.iter().filter(|batch| batch.state == BatchState::Evaluated(worker));
        batches.map(|batch| batch.assignment.uploads.count_uploads()).sum()
    }

    /// Returns the active workers that take unclaimed batches, in order. Serving workers do so only if all others are late.
    fn list_evaluators(&self, membership: &Membership) -> Vec<WorkerId> {
        let rank = |id: &WorkerId| (self.late_workers.contains(id), !membership.workers[id].role.evaluates_uploads());
        let mut workers = membership.list_active_ids();
        let best_rank = workers.iter().map(rank).min();
        workers.retain(|id| Some(rank(id)) == best_rank);
        workers
    }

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
        self.subtracting_workers.retain(|worker| !predicate(*worker));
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
                    let pending_count = self.pending_counts.remove(&id).unwrap_or(0).strict_add_signed(sign);
                    self.pending_counts.extend((pending_count > 0).then_some((id, pending_count)));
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
