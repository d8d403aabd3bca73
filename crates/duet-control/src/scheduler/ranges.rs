//! Chooses the number of ranges from the workers' memory, and divides the workers among the ranges.
//!
//! A change of that number makes every worker load its table and evaluate the unpublished rounds again. A move of one
//! worker costs only its own share. See `journal/range-assignment.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use duet_ledger::{Chain, Policy};
use duet_model::Rule;
use duet_protocol::{Geometry, Parameters, Party};

use super::membership::Worker;
use super::roles::RoleBalancer;
use super::utilization::{MIN_ADJUSTED_UTILIZATION, Measurement, UtilizationSampler};
use crate::memory::{MIB, MemoryRequirement, compute_required_bytes, find_min_range_count, get_max_range_count};
use crate::{RangeId, WorkerId, WorkerRole};

/// The number of ranges falls once fewer have sufficed for this long, so a small worker that restarts changes nothing.
const REDUCTION_DELAY: Duration = Duration::from_secs(600);
/// A worker moves only if the busiest range's load exceeds by this factor what the range that it leaves would then have.
const MEASURED_IMBALANCE: f64 = 1.1;
/// The same while the workers are too idle to measure, and rows stand for the load.
const ESTIMATED_IMBALANCE: f64 = 1.25;
/// Fewer workers of a range cannot be divided between the roles both evenly and with two in each.
const MIN_RANGE_WORKERS_FOR_ROLES: usize = 8;

type Workers = BTreeMap<WorkerId, Worker>;

/// Gives each worker its range and its role.
#[derive(Default)]
pub(super) struct RangeAssigner {
    /// One for each range, or none before the first assignment.
    balancers: Vec<RoleBalancer>,
    /// What the last assignment was made for.
    inputs: Option<(Geometry, Rule)>,
    /// The ranges that the workers' memory requires. The others only follow from the policy.
    required_count: u16,
    /// Since when fewer ranges would suffice.
    surplus_time: Option<Duration>,
    sampler: UtilizationSampler,
}

/// Returns the parameters of the latest version, with the open round's rule if that needs more memory.
pub(super) fn get_memory_parameters(chain: &Chain) -> Parameters {
    let mut parameters = chain.get_published_parameters();
    let rules = [chain.get_parameters().learning.rule, parameters.learning.rule];
    let rule = rules.into_iter().max_by_key(|rule| compute_required_bytes(&parameters, *rule, 1));
    parameters.learning.rule = rule.expect("there are two rules");
    parameters
}

impl RangeAssigner {
    /// Returns whether the geometry or the rule has changed since the last assignment.
    pub(super) fn is_outdated(&self, parameters: &Parameters) -> bool {
        self.inputs.is_some_and(|inputs| inputs != (parameters.get_geometry(), parameters.learning.rule))
    }

    /// Returns the active workers without which some rows would have no worker.
    pub(super) fn count_required_workers(&self) -> usize {
        self.required_count.into()
    }

    /// Returns the memory that each worker needs.
    pub(super) fn get_requirement(&self, parameters: &Parameters) -> MemoryRequirement {
        MemoryRequirement::new(parameters, parameters.learning.rule, self.balancers.len().max(1) as u16)
    }

    /// Returns why some rows have no worker, if that is for lack of memory.
    pub(super) fn describe_shortage(&self, workers: &Workers, parameters: &Parameters) -> Option<String> {
        let active = workers.values().filter(|worker| worker.is_active());
        let active_count = active.clone().count();
        if active_count >= self.count_required_workers() {
            return None;
        }
        let memory_mib = active.filter_map(|worker| worker.load.memory_bytes).min()? / MIB;
        let requirement = MemoryRequirement::new(parameters, parameters.learning.rule, active_count as u16);
        Some(format!(
            "this operator's workers cannot hold the catalog: {requirement}, but the smallest has {memory_mib} MiB; \
             start {} more",
            self.count_required_workers() - active_count
        ))
    }

    /// Sets the range and the role of each of `workers`. Returns those whose range has changed.
    ///
    /// Unless `may_balance`, a worker moves only to a range that has none.
    pub(super) fn assign_workers(
        &mut self,
        now: Duration,
        workers: &mut Workers,
        (party, policy): (Party, &Policy),
        parameters: &Parameters,
        may_balance: bool,
    ) -> Vec<WorkerId> {
        let previous_ranges = Vec::from_iter(workers.values().map(|worker| worker.range));
        let count = self.choose_range_count(now, workers, policy.min_range_count, parameters);
        if usize::from(count) != self.balancers.len() {
            self.balancers = RangeId::list_all(count).map(|_| RoleBalancer::default()).collect();
            self.sampler = UtilizationSampler::new(now);
        }
        let geometry = parameters.get_geometry();
        self.inputs = Some((geometry, parameters.learning.rule));
        let row_counts = Vec::from_iter(RangeId::list_all(count).map(|range| range.get_rows(geometry).len() as f64));
        let (is_measured, utilizations) = match self.sampler.sample_workers(now, workers) {
            Some(Measurement::Steady(utilizations)) => (true, utilizations),
            Some(Measurement::Idle) => (true, BTreeMap::new()),
            Some(Measurement::Transient) | None => (false, BTreeMap::new()),
        };
        assign_new_workers(workers, &row_counts);
        while move_worker(workers, &row_counts, f64::MAX) {}
        if may_balance && is_measured {
            match measure_demands(workers, &utilizations, count) {
                Some(demands) => move_worker(workers, &demands, MEASURED_IMBALANCE),
                None => move_worker(workers, &row_counts, ESTIMATED_IMBALANCE),
            };
        }
        let min_worker_count = (policy.min_workers_for_roles.div_ceil(count.into()))
            .max(policy.min_workers_for_roles.min(MIN_RANGE_WORKERS_FOR_ROLES));
        for (range, balancer) in RangeId::list_all(count).zip(&mut self.balancers) {
            let members = workers.iter_mut().filter(|(_, worker)| worker.range == range);
            let mut members = members.map(|(id, worker)| (*id, worker)).collect();
            balancer.assign_roles(&mut members, &utilizations, min_worker_count, (party, parameters));
        }
        let pairs = workers.iter().zip(previous_ranges);
        pairs.filter(|((_, worker), previous)| worker.range != *previous).map(|((id, _), _)| *id).collect()
    }

    fn choose_range_count(&mut self, now: Duration, workers: &Workers, min_count: u16, parameters: &Parameters) -> u16 {
        // A new primary keeps the previous one's number. A worker that has had no primary reports one range.
        let current_count = workers.values().map(|worker| worker.range.count).max().filter(|_| self.inputs.is_none());
        let current_count = current_count.unwrap_or(self.balancers.len() as u16).max(1);
        let active_count = workers.values().filter(|worker| worker.is_active()).count();
        let max_count = get_max_range_count(parameters).min(active_count.try_into().unwrap_or(u16::MAX));
        self.required_count = find_required_count(workers, parameters);
        let target_count = self.required_count.max(min_count.min(max_count));
        let has_surplus = target_count < current_count && (current_count <= max_count || active_count == 0);
        if has_surplus && now < *self.surplus_time.get_or_insert(now) + REDUCTION_DELAY {
            return current_count;
        }
        self.surplus_time = None;
        target_count
    }
}

/// Returns the fewest ranges that suit the most workers, as long as those are enough to hold them all. If none are, it
/// returns the number that the smallest worker needs, and more workers must start.
fn find_required_count(workers: &Workers, parameters: &Parameters) -> u16 {
    let find_count = |worker: &Worker| {
        find_min_range_count(parameters, parameters.learning.rule, worker.load.memory_bytes.unwrap_or(u64::MAX))
    };
    let mut counts = Vec::from_iter(workers.values().filter(|worker| !worker.is_draining).filter_map(find_count));
    counts.sort_unstable();
    let covered = counts.iter().enumerate().rfind(|(index, count)| usize::from(**count) <= index + 1);
    covered.map(|(_, count)| count).or(counts.last()).copied().unwrap_or(1)
}

/// Returns whether `worker` has one of `range_count` ranges.
fn has_range(worker: &Worker, range_count: usize) -> bool {
    usize::from(worker.range.count) == range_count && worker.range.index < worker.range.count
}

/// Returns the number of active workers in each of `range_count` ranges.
fn count_members(workers: &Workers, range_count: usize) -> Vec<usize> {
    let mut counts = vec![0; range_count];
    let is_counted = |worker: &&Worker| worker.is_active() && has_range(worker, range_count);
    for worker in workers.values().filter(is_counted) {
        counts[usize::from(worker.range.index)] += 1;
    }
    counts
}

/// Returns the index of the range whose workers each have the most of its demand, and that load. It is infinite for a
/// range without workers.
fn find_busiest_range(demands: &[f64], member_counts: &[usize]) -> (usize, f64) {
    let loads = demands.iter().zip(member_counts).map(|(demand, count)| demand / *count as f64);
    loads.enumerate().rev().max_by(|left, right| left.1.total_cmp(&right.1)).expect("there is a range")
}

/// Gives a range to each worker that has none of the current ones, active workers first.
fn assign_new_workers(workers: &mut Workers, demands: &[f64]) {
    let is_new = |worker: &Worker| !has_range(worker, demands.len());
    while workers.values().any(is_new) {
        let (index, _) = find_busiest_range(demands, &count_members(workers, demands.len()));
        transfer_worker(workers, RangeId { index: index as u16, count: demands.len() as u16 }, is_new);
    }
}

/// Moves one worker to the busiest range, if that is busier by more than the factor `imbalance` than another range would
/// be without the worker. Returns whether it has.
fn move_worker(workers: &mut Workers, demands: &[f64], imbalance: f64) -> bool {
    let counts = count_members(workers, demands.len());
    let (index, load) = find_busiest_range(demands, &counts);
    let donors = (0..demands.len()).filter(|donor| *donor != index && counts[*donor] > 1);
    let donors = donors.map(|donor| (donor, demands[donor] / (counts[donor] - 1) as f64));
    let donor = donors.min_by(|left, right| left.1.total_cmp(&right.1));
    let Some((donor, _)) = donor.filter(|(_, donor_load)| load / imbalance > *donor_load) else { return false };
    let range = RangeId { index: index as u16, count: demands.len() as u16 };
    transfer_worker(workers, range, |worker| worker.is_active() && usize::from(worker.range.index) == donor);
    true
}

/// Gives `range` to one of the workers that satisfy `is_candidate`, from the zone of which `range` has the fewest.
fn transfer_worker(workers: &mut Workers, range: RangeId, is_candidate: impl Fn(&Worker) -> bool) {
    let (mut zone_counts, mut candidate_counts) = (BTreeMap::<String, usize>::new(), BTreeMap::<String, usize>::new());
    for worker in workers.values().filter(|worker| worker.is_active()) {
        *zone_counts.entry(worker.info.zone.clone()).or_default() += usize::from(worker.range == range);
        *candidate_counts.entry(worker.info.zone.clone()).or_default() += usize::from(is_candidate(worker));
    }
    // A serving worker is harder to spare, because a range has fewer of those and phones wait for them.
    let rank = |worker: &&mut Worker| {
        let zone = &worker.info.zone;
        let is_serving = worker.role == WorkerRole::Serving;
        (!worker.is_active(), zone_counts.get(zone), Reverse(candidate_counts.get(zone)), is_serving)
    };
    let candidates = workers.values_mut().rev().filter(|worker| is_candidate(worker));
    let worker = candidates.min_by_key(rank).expect("the caller has counted a candidate");
    (worker.range, worker.role) = (range, WorkerRole::Combined);
}

/// Returns the sum of the utilizations of each range's workers, unless no range is busy enough for that to mean anything.
fn measure_demands(workers: &Workers, utilizations: &BTreeMap<WorkerId, f64>, range_count: u16) -> Option<Vec<f64>> {
    let mut demands = vec![f64::MIN_POSITIVE; range_count.into()];
    for (id, utilization) in utilizations {
        demands[usize::from(workers[id].range.index)] += utilization;
    }
    let (_, load) = find_busiest_range(&demands, &count_members(workers, demands.len()));
    (load >= MIN_ADJUSTED_UTILIZATION).then_some(demands)
}
