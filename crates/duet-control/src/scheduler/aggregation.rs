//! Takes each round from its batches to the stored next version: the first pass, the further passes and the builds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use duet_ledger::Chain;
use duet_protocol::{Round, Secret, Version};

use super::build::Build;
use super::claims::Claims;
use super::evaluation::Evaluation;
use super::leases::Work;
use super::membership::Membership;
use super::mismatch::Mismatches;
use super::partition::partition_batches;
use super::passes::{Passes, RangeBudget};
use super::storage::Storage;
use super::timeline::{Phase, Timeline};
use crate::aggregation::{
    AggregationCommand, AggregationEvent, FURTHER_PASS_SLICE_COUNT, MultisetHash, PassId, PassKind, ReducePlan, Source,
    UploadSet,
};
use crate::{RangeId, WorkerCommand, WorkerId};

/// One error shows in each pass that it affects, so a worker's wrong results for one version count once in this time.
const INCIDENT_DURATION: Duration = Duration::from_secs(30);
/// After a contradiction, further passes follow the first pass for this many versions, so that a faulty worker is named.
const DIAGNOSIS_VERSION_COUNT: u64 = 128;

pub(super) struct Aggregation {
    multiset_key: Secret,
    mismatches: Mismatches,
    pub(super) claims: Claims,
    pub(super) evaluation: Evaluation,
    pub(super) build: Build,
    /// Those of the round that `build` adds.
    pub(super) passes: Passes,
    /// The plan that was last sent to the workers.
    pub(super) plan: Option<Arc<ReducePlan>>,
    timeline: Timeline,
    /// That of the last publication, until it is logged.
    pub(super) finished_timeline: Option<Timeline>,
    /// When each worker's last wrong result for the next version was counted.
    incident_times: BTreeMap<WorkerId, Duration>,
    /// The first version whose further passes may be spread over all workers.
    first_spread_version: Version,
}

impl Aggregation {
    pub(super) fn new(multiset_key: Secret) -> Self {
        Self {
            multiset_key,
            mismatches: Mismatches::default(),
            claims: Claims::default(),
            evaluation: Evaluation::default(),
            build: Build::new(Version(0)),
            passes: Passes::new(Round(0), 0),
            plan: None,
            timeline: Timeline::default(),
            finished_timeline: None,
            incident_times: BTreeMap::new(),
            first_spread_version: Version(0),
        }
    }

    /// Follows the chain, and returns the workers that a publication has proved to have erred.
    pub(super) fn synchronize(&mut self, now: Duration, chain: &Chain, membership: &mut Membership) -> Vec<WorkerId> {
        self.evaluation.synchronize_rounds(now, chain, &self.multiset_key, membership);
        let version = chain.get_next_version();
        if self.build.get_version() == version {
            self.build.update_bases(chain);
            return Vec::new();
        }
        (self.passes, self.plan) =
            (Passes::new(version.get_source_round().unwrap_or_default(), chain.get_geometry().get_shard_count()), None);
        self.incident_times.clear();
        membership.leases.start_round(&membership.workers.keys().copied().collect());
        self.finished_timeline = self.timeline.get_start_time().map(|_| std::mem::take(&mut self.timeline));
        let previous_build = std::mem::replace(&mut self.build, Build::new(version));
        self.build.update_bases(chain);
        Vec::from_iter(previous_build.list_wrong_builders(chain))
    }

    /// Records an event of `worker`, and returns the workers that it proves to have erred.
    pub(super) fn handle_event(
        &mut self,
        now: Duration,
        worker: WorkerId,
        event: AggregationEvent,
        membership: &mut Membership,
    ) -> Vec<WorkerId> {
        match event {
            AggregationEvent::PartEnded(..) => membership.leases.renew_lease(now, Work::Part, worker),
            AggregationEvent::Built(..) => membership.leases.renew_lease(now, Work::Build, worker),
            _ => {}
        }
        match event {
            AggregationEvent::Claimed(segment) => {
                self.claims.insert_claim(now, (worker, membership.workers[&worker].range), segment)
            }
            AggregationEvent::Evaluated(round, index) => {
                self.evaluation.end_assignment(now, worker, (round, index), true, membership);
            }
            AggregationEvent::EvaluationFailed(round, index) => {
                self.evaluation.end_assignment(now, worker, (round, index), false, membership);
            }
            AggregationEvent::AccumulatorLost(round) => {
                self.evaluation.remove_accumulators(now, worker, round..=round, membership);
            }
            AggregationEvent::SubtractionPending(round) => self.evaluation.set_subtracting(worker, round, true),
            AggregationEvent::SubtractionEnded(round) => self.evaluation.set_subtracting(worker, round, false),
            AggregationEvent::TotalRequested(query) => {
                self.passes.handle_request(now, worker, query);
                if self.passes.has_requests() {
                    self.build.reject_corrections();
                }
            }
            AggregationEvent::TotalComputed(round, shard_index, kind) => {
                self.passes.handle_total(worker, round, shard_index, kind);
            }
            AggregationEvent::PartEnded(id, digest) => return self.passes.handle_result(now, worker, id, digest),
            AggregationEvent::PassesContradicted => {
                self.first_spread_version = Version(self.build.get_version().0 + DIAGNOSIS_VERSION_COUNT);
            }
            AggregationEvent::SumMismatched(round, hash) => {
                if self.plan.as_ref().is_some_and(|plan| plan.round == round) {
                    self.mismatches.record_report(worker, hash);
                }
            }
            AggregationEvent::Built(build, verification) => {
                self.passes.handle_build(now);
                self.build.record_build(*build, verification, worker);
            }
        }
        Vec::new()
    }

    /// Returns whether a wrong result of `worker` is a new incident.
    pub(super) fn record_wrong_result(&mut self, now: Duration, worker: WorkerId) -> bool {
        let is_new = self.incident_times.get(&worker).is_none_or(|time| now >= *time + INCIDENT_DURATION);
        self.incident_times.extend(is_new.then_some((worker, now)));
        is_new
    }

    /// Has everything in the accumulators of `worker` evaluated again.
    pub(super) fn remove_worker(&mut self, now: Duration, worker: WorkerId, membership: &mut Membership) {
        self.evaluation.remove_accumulators(now, worker, .., membership);
        self.passes.remove_worker(worker);
        membership.leases.end_leases(worker);
    }

    /// Assigns batches, advances the passes of the next version's round if that is sealed and precedes
    /// `first_voidable_round`, and starts the builds of that version once they can get their totals.
    pub(super) fn step(
        &mut self,
        now: Duration,
        (chain, storage): (&Chain, &Storage),
        membership: &mut Membership,
        copy_count: usize,
        first_voidable_round: Option<Round>,
    ) {
        self.evaluation.assign_batches(now, chain, &mut self.claims, storage, membership);
        let is_imported = chain.get_deployment().get_parameters().initial_model_hash.is_some();
        let round = self.build.get_version().get_source_round();
        let is_final =
            |round| chain.get_sealed_round(round).is_some() && first_voidable_round.is_none_or(|first| round < first);
        if round.map_or(is_imported, |round| !is_final(round)) {
            return;
        }
        let unbuilt_shards = self.build.list_unbuilt_shards(chain, storage);
        if round.filter(|round| chain.get_batches().contains_key(round)).is_none_or(|round| {
            self.advance_passes(now, (round, &unbuilt_shards), (chain, storage), membership, copy_count)
        }) {
            let pending_shards = &unbuilt_shards | &self.build.list_unstored_shards(storage, membership, copy_count);
            self.build.start_tasks(now, chain, (&pending_shards, &self.passes.list_waiting_shards()), membership);
            self.timeline.record_phase(now, self.get_phase(&unbuilt_shards));
        } else {
            self.timeline.record_phase(now, Phase::Assignment);
        }
    }

    /// Returns the phase of a publication whose batches are all assigned.
    fn get_phase(&self, unbuilt_shards: &BTreeSet<u32>) -> Phase {
        let mut running_passes = self.plan.iter().flat_map(|plan| &plan.running_passes);
        let is_first_pass_running = running_passes.any(|id| matches!(id, PassId::First(_)));
        match self.passes.list_running_passes().map(|pass| pass.kind).max() {
            _ if unbuilt_shards.is_empty() => Phase::Attestation,
            _ if is_first_pass_running => Phase::FirstPass,
            Some(PassKind::Replicated) => Phase::ReplicatedPass,
            Some(_) => Phase::WidenedPass,
            None if self.passes.has_requests() => Phase::Requests,
            None => Phase::Sums,
        }
    }

    /// Returns whether all batches of the sealed `round` are assigned, or the round has no first pass.
    fn advance_passes(
        &mut self,
        now: Duration,
        (round, unbuilt_shards): (Round, &BTreeSet<u32>),
        (chain, storage): (&Chain, &Storage),
        membership: &mut Membership,
        copy_count: usize,
    ) -> bool {
        if self.mismatches.resolve_reports(now, round, membership, || hash_round(&self.multiset_key, chain, round))
            || self.plan.as_ref().is_some_and(|plan| plan.has_first_pass != chain.has_first_pass(round))
        {
            self.evaluation.restart_round(now, round, membership);
            (self.passes, self.plan) = (Passes::new(round, chain.get_geometry().get_shard_count()), None);
            membership.broadcast_command(WorkerCommand::SetPasses(Arc::default()));
        }
        if self.passes.are_passes_due(now, self.timeline.get_start_time().unwrap_or(now), unbuilt_shards) {
            self.start_passes(now, (round, unbuilt_shards), (chain, storage), membership);
        }
        self.passes.assign_parts(now, membership, copy_count);
        let plan = self.update_plan(round, chain, membership);
        let is_assigned = |range: &RangeId| plan.sources.contains_key(&PassId::First(*range));
        !plan.has_first_pass || self.evaluation.get_ranges().iter().all(is_assigned)
    }

    /// Sends the plan of the sealed `round` if it has changed, and returns it.
    fn update_plan(&mut self, round: Round, chain: &Chain, membership: &mut Membership) -> Arc<ReducePlan> {
        let first_passes = Vec::from_iter(self.evaluation.list_assignees(round));
        let mut sources =
            BTreeMap::from_iter(self.passes.list_sources().map(|(id, sources)| (PassId::Further(id), sources)));
        let mut running_passes =
            BTreeSet::from_iter(self.passes.list_running_passes().map(|pass| PassId::Further(pass.id)));
        for &(range, assignees) in &first_passes {
            let accumulators = assignees.hashes.keys().map(|&worker| Source { worker, digest: None });
            sources.insert(PassId::First(range), accumulators.collect());
            running_passes.extend((!assignees.is_complete).then_some(PassId::First(range)));
        }
        running_passes.retain(|pass| sources.contains_key(pass));
        let (earlier, accepts_corrections) = (self.plan.take(), self.build.accepts_corrections());
        if let Some(plan) = earlier.as_ref().filter(|plan| {
            plan.sources == sources
                && plan.running_passes == running_passes
                && plan.accepts_corrections == accepts_corrections
        }) {
            return self.plan.insert(plan.clone()).clone();
        }
        let complete = first_passes.iter().filter(|(_, assignees)| assignees.is_complete);
        for (&worker, &multiset_hash) in complete.flat_map(|(_, assignees)| &assignees.hashes) {
            membership.send_now(
                worker,
                WorkerCommand::Aggregate(AggregationCommand::VerifyAccumulator(round, multiset_hash)),
            );
        }
        self.mismatches = Mismatches::default();
        let multiset_hash =
            earlier.map_or_else(|| hash_round(&self.multiset_key, chain, round), |plan| plan.multiset_hash);
        let has_first_pass = chain.has_first_pass(round);
        let list_hash = chain.get_sealed_round(round).expect("the round is sealed").summary.hash;
        let noise_context = chain.get_noise_context(round).expect("the round is sealed");
        let plan = Arc::new(ReducePlan {
            round,
            list_hash,
            multiset_hash,
            has_first_pass,
            accepts_corrections,
            noise_context,
            sources,
            running_passes,
        });
        membership.broadcast_command(WorkerCommand::SetPlan(plan.clone()));
        self.plan.insert(plan).clone()
    }

    /// Starts the requested passes of `round` for which the workers have memory.
    fn start_passes(
        &mut self,
        now: Duration,
        (round, unbuilt_shards): (Round, &BTreeSet<u32>),
        (chain, storage): (&Chain, &Storage),
        membership: &mut Membership,
    ) {
        let geometry = chain.get_geometry();
        let is_sliced = membership.lacks_memory_for_wide_rows(&chain.get_published_parameters());
        let create_budget = |&range: &RangeId| RangeBudget {
            range,
            shards: range.get_shards(geometry),
            max_row_count: if is_sliced {
                range.get_rows(geometry).len() / FURTHER_PASS_SLICE_COUNT
            } else {
                usize::MAX
            },
        };
        let budgets = Vec::from_iter(self.evaluation.get_ranges().iter().map(create_budget));
        if membership.list_active().next().is_none() || !self.passes.make_room(now, &budgets, unbuilt_shards) {
            return;
        }
        let may_spread = self.build.get_version() >= self.first_spread_version;
        for budget in &budgets {
            if self.passes.list_requests(budget).next().is_some() {
                let add_evaluator =
                    |(index, uploads)| (uploads, self.evaluation.find_worker(round, budget.range, index));
                let batches = Vec::from_iter(list_batches(chain, round).enumerate().map(add_evaluator));
                let partition = partition_batches(&batches, budget.range, may_spread, storage, membership);
                self.passes.start_passes(&self.multiset_key, partition, budget);
            }
        }
        membership.broadcast_command(WorkerCommand::SetPasses(Arc::new(self.passes.list_passes())));
    }
}

fn hash_round(multiset_key: &Secret, chain: &Chain, round: Round) -> MultisetHash {
    MultisetHash::from_uploads(multiset_key, list_batches(chain, round))
}

fn list_batches(chain: &Chain, round: Round) -> impl Iterator<Item = UploadSet> {
    chain.get_batches().get(&round).into_iter().flatten().map(|batch| UploadSet::from(&**batch))
}
