//! Assigns each co-signed batch to exactly one accumulator of each range, for the first pass of its round.
//!
//! The ranges are independent, so a lost worker costs only the batches that it had, and only for its range.

mod range_work;

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use duet_dpf::UPDATE_BATCH_SIZE;
use duet_ledger::Chain;
use duet_protocol::{BlockHeader, Round, Secret};

pub(super) use self::range_work::Delay;
use self::range_work::{Assignees, RangeWork};
use super::claims::Claims;
use super::leases::{Expiry, SLACK, Work};
use super::membership::Membership;
use super::storage::Storage;
use crate::aggregation::{AccumulatorReport, AggregationCommand, Assignment, MultisetHash, UploadSet};
use crate::{RangeId, WorkerCommand, WorkerId};

/// A new batch waits this long, and for two reports, for its segment to be claimed.
const CLAIM_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Evaluation {
    /// All elements of one round have the same batches.
    rounds: BTreeMap<Round, Vec<RangeWork>>,
    /// The ranges that have rows.
    ranges: Vec<RangeId>,
    /// When a batch last went to a worker that had not claimed it.
    repetition_time: Option<Duration>,
    /// The chain's last header when `rounds` was last compared with its batches.
    compared_header: Option<BlockHeader>,
}

impl Evaluation {
    /// Adds the chain's new batches and drops its published rounds. Other ranges than before restart every round.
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
        for mut work in self.rounds.extract_if(.., |round, _| !has_work(round)).flat_map(|(_, works)| works) {
            work.free_batches(now, membership, |_| true);
        }
        let ranges = RangeId::list_nonempty(count_ranges(membership).max(1), chain.get_geometry());
        if !ranges.clone().eq(self.ranges.iter().copied()) {
            self.ranges = ranges.collect();
            for mut work in std::mem::take(&mut self.rounds).into_values().flatten() {
                work.discard_accumulators(now, membership, |_| true);
            }
        }
        let due_time = now + CLAIM_DELAY + 2 * membership.get_batch_interval();
        for (&round, batches) in chain.get_batches().iter().filter(|(round, _)| chain.has_first_pass(**round)) {
            let create_works = || self.ranges.iter().map(|range| RangeWork::new(round, *range)).collect();
            let works = self.rounds.entry(round).or_insert_with(create_works);
            let known_count = works[0].list_uploads().len();
            for (batch_index, batch) in (0..).zip(batches).skip(known_count) {
                let assignment = Assignment { round, batch_index, uploads: UploadSet::from(&**batch) };
                let multiset_hash = MultisetHash::from_uploads(multiset_key, [assignment.uploads]);
                works.iter_mut().for_each(|work| work.add_batch(assignment, multiset_hash, due_time));
            }
        }
    }

    /// Returns whether no round before `open_round` awaits its sums, and every batch has gone to its claimant for `duration`.
    pub(super) fn is_settled(&self, now: Duration, open_round: Round, duration: Duration) -> bool {
        self.rounds.range(..open_round).next().is_none()
            && self.repetition_time.is_none_or(|time| now >= time + duration)
    }

    /// Returns the ranges that have rows.
    pub(super) fn get_ranges(&self) -> &[RangeId] {
        &self.ranges
    }

    /// Credits `worker` with an existing accumulator of `range`, unless the worker has another range now, or the accumulator
    /// repeats a batch or overlaps another worker's.
    pub(super) fn adopt_accumulator(
        &mut self,
        (worker, range): (WorkerId, RangeId),
        report: &AccumulatorReport,
        membership: &mut Membership,
    ) -> bool {
        let work = self.find_work(report.round, worker, membership).filter(|work| work.range == range);
        work.is_some_and(|work| work.adopt_accumulator(worker, report, membership))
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
        if let Some(work) = self.find_work(round, worker, membership)
            && work.end_assignment(now, worker, index, is_evaluated, membership)
            && is_evaluated
            && is_first_round
        {
            membership.leases.renew_lease(now, Work::Evaluation, worker);
        }
    }

    /// Records whether the accumulator of `worker` for `round` awaits a subtraction.
    pub(super) fn set_subtracting(&mut self, worker: WorkerId, round: Round, is_subtracting: bool) {
        self.rounds.get_mut(&round).into_iter().flatten().for_each(|work| work.set_subtracting(worker, is_subtracting));
    }

    /// Frees the batches of the workers that are late with the next version's sealed round. Returns the late workers.
    pub(super) fn enforce_leases(
        &mut self,
        now: Duration,
        chain: &Chain,
        membership: &mut Membership,
    ) -> Vec<(WorkerId, Delay)> {
        let Some(works) = self.find_sealed_round(chain) else { return Vec::new() };
        let holders = works.iter().flat_map(RangeWork::list_holders).collect();
        membership.leases.set_holders(now, Work::Evaluation, &holders);
        let evaluating = membership.workers.iter().filter(|(_, worker)| worker.queued_upload_count > 0);
        evaluating.for_each(|(id, _)| membership.leases.extend_transfer_lease(*id));
        let (estimate_duration, only_evaluator) =
            (membership.create_duration_estimator(), membership.find_only_evaluator());
        let expired = membership.leases.list_expired(now, Work::Evaluation, |id, peer_wait| {
            // Other evaluating workers may yet turn out to be as slow.
            let may_get_peers = works.iter().any(|work| work.has_pending_batches(id)) && only_evaluator != Some(id);
            peer_wait.unwrap_or(SLACK * u32::from(may_get_peers)).max(estimate_duration(UPDATE_BATCH_SIZE))
        });
        let has_idle_worker = membership.list_active_ids().iter().any(|id| !holders.contains(id));
        let stalled = works.iter().filter(|_| has_idle_worker).filter_map(|work| work.find_stall(&expired, membership));
        let mut late_workers = Vec::from_iter(stalled.map(|id| (id, Delay::WholeRange)));
        late_workers.extend(works.iter_mut().flat_map(|work| work.enforce_leases(now, &expired, membership)));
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
        let mut works = self.find_sealed_round(chain).into_iter().flatten();
        works.any(|work| work.move_accumulator(now, expiry, extension, membership))
    }

    /// Returns the time in which the other workers of its range would evaluate again what the accumulators of `worker` hold.
    pub(super) fn estimate_repetition(&self, worker: WorkerId, membership: &Membership) -> Duration {
        let upload_count: usize = self.rounds.values().flatten().map(|work| work.count_evaluated_uploads(worker)).sum();
        let range = membership.workers.get(&worker).map(|worker| worker.range);
        let evaluator_count = membership
            .list_active()
            .filter(|other| other.role.evaluates_uploads() && Some(other.range) == range)
            .count();
        membership.create_duration_estimator()(upload_count / evaluator_count.saturating_sub(1).max(1))
    }

    /// Discards every accumulator of `round`. The next synchronization reads its batches from the chain again.
    pub(super) fn restart_round(&mut self, now: Duration, round: Round, membership: &mut Membership) {
        let Some(works) = self.rounds.remove(&round) else { return };
        works.into_iter().for_each(|mut work| work.free_batches(now, membership, |_| true));
        for worker in membership.workers.values_mut() {
            worker.send_now(WorkerCommand::Aggregate(AggregationCommand::DiscardAccumulator(round)));
        }
    }

    /// Frees every batch that `worker` has in one of `rounds`.
    pub(super) fn remove_accumulators(
        &mut self,
        now: Duration,
        worker: WorkerId,
        rounds: impl RangeBounds<Round>,
        membership: &mut Membership,
    ) {
        for work in self.rounds.range_mut(rounds).flat_map(|(_, works)| works) {
            work.free_batches(now, membership, |other| other == worker);
        }
    }

    /// Returns the accumulators of each range in which every batch of `round` is assigned.
    pub(super) fn list_assignees(&mut self, round: Round) -> impl Iterator<Item = (RangeId, &Assignees)> {
        let works = self.rounds.get_mut(&round).into_iter().flatten();
        works.filter_map(|work| Some((work.range, work.list_assignees()?)))
    }

    /// Returns the worker that has the batch `index` of `round` for `range`.
    pub(super) fn find_worker(&self, round: Round, range: RangeId, index: usize) -> Option<WorkerId> {
        self.rounds.get(&round)?.iter().find(|work| work.range == range)?.find_worker(index)
    }

    /// Returns the first round that is open or has an unassigned batch.
    pub(super) fn find_first_unassigned_round(&self, chain: &Chain) -> Round {
        let unassigned = self.rounds.iter().find(|(_, works)| works.iter().any(RangeWork::has_unassigned_batches));
        unassigned.map_or(chain.get_open_round(), |(round, _)| *round)
    }

    /// Returns the number of co-signed uploads that are not yet evaluated, in the range of each round that has the most.
    pub(super) fn count_backlog(&self) -> u64 {
        self.rounds.values().filter_map(|works| works.iter().map(RangeWork::count_backlog).max()).sum()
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
        let mut used_claims = Vec::new();
        for (&round, works) in &mut self.rounds {
            for work in works.iter_mut().filter(|work| work.has_unassigned_batches()) {
                let unassigned_count = work.count_unassigned_batches();
                let segments = work.assign_batches(now, round < chain.get_open_round(), claims, storage, membership);
                if unassigned_count - work.count_unassigned_batches() > segments.len() {
                    self.repetition_time = Some(now);
                }
                used_claims.extend(segments.into_iter().map(|segment| (segment, work.range)));
            }
        }
        claims.remove_claims(now, &used_claims);
    }

    /// Returns the work of `round` in the range of `worker`.
    fn find_work(&mut self, round: Round, worker: WorkerId, membership: &Membership) -> Option<&mut RangeWork> {
        let range = membership.workers.get(&worker)?.range;
        self.rounds.get_mut(&round)?.iter_mut().find(|work| work.range == range)
    }

    fn find_sealed_round(&mut self, chain: &Chain) -> Option<&mut Vec<RangeWork>> {
        self.rounds
            .get_mut(&chain.get_next_version().get_source_round().filter(|round| *round < chain.get_open_round())?)
    }

    /// Returns the unpublished rounds with a batch that `chain` lacks. A restored ledger can end with a voided block, which
    /// the adoption of a checkpoint then removes.
    fn list_voided_rounds(&self, chain: &Chain) -> Vec<Round> {
        let is_voided = |(round, works): &(&Round, &Vec<RangeWork>)| {
            let expected = chain.get_batches().get(round).into_iter().flatten().map(|batch| UploadSet::from(&**batch));
            let actual = works[0].list_uploads();
            let batch_count = actual.len();
            round.get_output_version() >= chain.get_next_version() && !actual.eq(expected.take(batch_count))
        };
        self.rounds.iter().filter(is_voided).map(|(round, _)| *round).collect()
    }
}

/// Until its first directory, a new primary expects the ranges that its workers have from the previous one.
fn count_ranges(membership: &Membership) -> u16 {
    match membership.directory.members.is_empty() {
        true => membership.workers.values().map(|worker| worker.range.count).max().unwrap_or(1),
        false => membership.directory.get_range_count(),
    }
}
