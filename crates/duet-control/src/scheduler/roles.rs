//! Divides the workers of each range of a large operator into serving and evaluating ones, so that both kinds are equally busy.
//!
//! In each round a serving table enters every worker that serves fetches, and an accumulator leaves every worker that
//! evaluates uploads. That cost does not fall as workers are added, and roles halve it. See `journal/roles.md`.

use std::collections::BTreeMap;

use duet_model::Rule;
use duet_protocol::{Parameters, Party};

use super::membership::Worker;
use super::utilization::MIN_ADJUSTED_UTILIZATION;
use crate::{Member, WorkerId, WorkerRole};

/// Each role has at least this share of the workers, so that its workers' neighbors include all those of the other.
const MIN_ROLE_SHARE: f64 = 0.2;
/// The leader's serving workers have more neighbors, so this share suffices, as long as [`MIN_SERVING_COUNT`] serve.
const MIN_LEADER_SERVING_SHARE: f64 = 1.0 / 8.0;
/// The helper's serving workers pass on no uploads.
const MIN_HELPER_SERVING_SHARE: f64 = 1.0 / 16.0;
/// One for each of three zones.
const MIN_SERVING_COUNT: f64 = 3.0;
/// A smaller difference between two utilizations is noise.
const UTILIZATION_TOLERANCE: f64 = 0.04;
/// Roles change only for this factor of throughput, because a worker that changes its role pays for both in that round.
const MIN_THROUGHPUT_GAIN: f64 = 1.02;
/// A role with spare time forms smaller batches, so its utilization overstates its demand. On 33 workers, the utilizations
/// predicted about two thirds of the change that was needed.
const ADJUSTMENT_GAIN: f64 = 1.5;
/// A worker whose refused phones wait this long counts as fully loaded even if it is idle.
const FULL_LOAD_REFUSAL_DELAY_MS: f64 = 20_000.0;
/// One worker in this many may leave or join before another changes its role to make up for it.
const WORKERS_PER_TOLERATED_CHANGE: usize = 16;
/// But no role lacks more than one worker in this many.
const ROLE_WORKERS_PER_TOLERATED_LOSS: usize = 4;
/// The evaluation of a row with its range check, relative to one without. It is estimated from the kernels.
const FULL_CHECK_COST_FACTOR: f64 = 3.0;

/// The workers of one range.
type RangeWorkers<'a> = BTreeMap<WorkerId, &'a mut Worker>;

#[derive(Default)]
pub(super) struct RoleBalancer {
    /// The share of the active workers that should serve, or `None` while the operator has no roles.
    serving_share: Option<f64>,
}

/// Returns the share of an operator's processor time that serving takes, as measured on one-core machines.
fn estimate_serving_share(party: Party, parameters: &Parameters) -> f64 {
    let million_rows = f64::from(parameters.get_geometry().row_count) / 1e6;
    let is_checked = parameters.is_every_row_checked() && parameters.learning.rule != Rule::AppSupplied;
    let check_factor = if is_checked { FULL_CHECK_COST_FACTOR } else { 1.0 };
    let (serving_ms, evaluating_ms) = if party == Party::Leader { (8.0, 1.0) } else { (2.0, 3.0) };
    let (serving_ms, evaluating_ms) =
        (serving_ms + 1.5 * million_rows, evaluating_ms + 6.5 * check_factor * million_rows);
    serving_ms / (serving_ms + evaluating_ms)
}

impl RoleBalancer {
    /// Sets the role of each of `workers`. Roles begin at `min_worker_count` active workers, and end below 3/4 of that.
    pub(super) fn assign_roles(
        &mut self,
        workers: &mut RangeWorkers,
        utilizations: &BTreeMap<WorkerId, f64>,
        min_worker_count: usize,
        (party, parameters): (Party, &Parameters),
    ) {
        let [combined_count, serving_count, evaluating_count] =
            WorkerRole::ALL.map(|role| count_workers(workers, role));
        let active_count = combined_count + serving_count + evaluating_count;
        let min_count = if combined_count == active_count { min_worker_count } else { min_worker_count / 4 * 3 };
        if active_count < min_count.max(2) {
            workers.values_mut().for_each(|worker| worker.role = WorkerRole::Combined);
            self.serving_share = None;
            return;
        }
        // A new primary keeps the balance that the previous one has found.
        let actual_share = (serving_count.min(evaluating_count) > 0)
            .then(|| serving_count as f64 / (serving_count + evaluating_count) as f64);
        adjust_weights(workers, utilizations);
        let adjusted_share = adjust_share([serving_count, evaluating_count], workers, utilizations);
        let share = adjusted_share
            .or(self.serving_share)
            .or(actual_share)
            .unwrap_or_else(|| estimate_serving_share(party, parameters));
        let min_share = if party == Party::Leader { MIN_LEADER_SERVING_SHARE } else { MIN_HELPER_SERVING_SHARE };
        let min_share = (MIN_SERVING_COUNT / active_count as f64).clamp(min_share, MIN_ROLE_SHARE);
        let share = *self.serving_share.insert(share.clamp(min_share, 1.0 - MIN_ROLE_SHARE));
        let serving_target = ((share * active_count as f64).round() as usize).clamp(1, active_count - 1);
        let tolerance = if adjusted_share.is_some() { 0 } else { active_count / WORKERS_PER_TOLERATED_CHANGE };
        for (role, other_role, target) in [
            (WorkerRole::Serving, WorkerRole::Evaluating, serving_target),
            (WorkerRole::Evaluating, WorkerRole::Serving, active_count - serving_target),
        ] {
            fill_role(workers, role, WorkerRole::Combined, target);
            fill_role(workers, role, other_role, target - tolerance.min(target / ROLE_WORKERS_PER_TOLERATED_LOSS));
        }
    }
}

fn count_workers(workers: &RangeWorkers, role: WorkerRole) -> usize {
    workers.values().filter(|worker| worker.is_active() && worker.role == role).count()
}

fn average_utilization(
    workers: &RangeWorkers,
    utilizations: &BTreeMap<WorkerId, f64>,
    role: WorkerRole,
) -> Option<f64> {
    let members = workers.iter().filter(|(_, worker)| worker.role == role);
    let values = Vec::from_iter(members.filter_map(|(id, _)| utilizations.get(id)));
    (!values.is_empty()).then(|| values.iter().copied().sum::<f64>() / values.len() as f64)
}

/// Returns the serving share with the highest throughput, if that clearly exceeds the throughput of the current counts.
fn adjust_share(
    [serving_count, evaluating_count]: [usize; 2],
    workers: &RangeWorkers,
    utilizations: &BTreeMap<WorkerId, f64>,
) -> Option<f64> {
    let serving = average_utilization(workers, utilizations, WorkerRole::Serving)?;
    let evaluating = average_utilization(workers, utilizations, WorkerRole::Evaluating)?;
    let total_count = serving_count + evaluating_count;
    // The utilization that the busier role would have at the current load.
    let predict_peak = |count: &usize| {
        let serving = serving * serving_count as f64 / *count as f64;
        serving.max(evaluating * evaluating_count as f64 / (total_count - count) as f64)
    };
    let best_count = (1..total_count).min_by(|left, right| predict_peak(left).total_cmp(&predict_peak(right)))?;
    let change = (ADJUSTMENT_GAIN * (best_count as f64 - serving_count as f64)).trunc();
    (serving.max(evaluating) >= MIN_ADJUSTED_UTILIZATION.max(MIN_THROUGHPUT_GAIN * predict_peak(&best_count)))
        .then(|| (serving_count as f64 + change) / total_count as f64)
}

/// Sends more phones to the serving workers that are less loaded than their mean, and fewer to the others.
///
/// A worker whose neighbors are slow refuses phones while its own processor is idle, so refusals count as load too.
fn adjust_weights(workers: &mut RangeWorkers, utilizations: &BTreeMap<WorkerId, f64>) {
    let add_refusals = |(id, utilization): (&WorkerId, &f64)| {
        let refusal_load = f64::from(workers.get(id)?.load.refusal_delay_ms) / FULL_LOAD_REFUSAL_DELAY_MS;
        Some((*id, utilization + refusal_load.min(1.0)))
    };
    let loads = utilizations.iter().filter_map(add_refusals).collect();
    let Some(mean) = average_utilization(workers, &loads, WorkerRole::Serving) else { return };
    for (id, worker) in workers.iter_mut().filter(|(_, worker)| worker.role == WorkerRole::Serving) {
        let deficit = loads.get(id).map_or(0.0, |load| mean - load);
        if mean >= MIN_ADJUSTED_UTILIZATION && deficit.abs() > UTILIZATION_TOLERANCE {
            let weight = f64::from(worker.serving_weight) * deficit.exp();
            worker.serving_weight = Member::clamp_weight(weight.round() as u32);
        }
    }
}

/// Gives `role` to workers that have `source_role` until `target` have it, each in the zone that has the fewest.
fn fill_role(workers: &mut RangeWorkers, role: WorkerRole, source_role: WorkerRole, target: usize) {
    for _ in count_workers(workers, role)..target {
        let mut zone_counts = BTreeMap::<String, usize>::new();
        for worker in workers.values().filter(|worker| worker.is_active() && worker.role == role) {
            *zone_counts.entry(worker.info.zone.clone()).or_default() += 1;
        }
        // Gateways are the first evaluating workers, so the last ones change their role.
        let sources = workers.values_mut().rev().filter(|worker| worker.is_active() && worker.role == source_role);
        let Some(worker) = sources.min_by_key(|worker| zone_counts.get(&worker.info.zone)) else { return };
        (worker.role, worker.serving_weight) = (role, Member::MEDIAN_WEIGHT);
    }
}
