//! Measures the workers' utilizations under a steady load, by which roles and ranges are balanced.
//!
//! A phone uploads up to two minutes after its fetch. For that long after the load has changed, one role has more than its
//! share of the work, whatever the split. See `journal/roles.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use super::membership::Worker;
use crate::{WorkerId, WorkerLoad, WorkerRole};

/// Each adjustment uses the medians of this long, which the burst of a publication does not move.
pub(super) const ADJUSTMENT_INTERVAL: Duration = Duration::from_secs(15);
/// Below this utilization the fixed costs dominate, and say nothing about the balance under load.
pub(super) const MIN_ADJUSTED_UTILIZATION: f64 = 0.5;
/// The share of updates among the evaluated keys if each session has one fetch and one upload.
const SESSION_UPDATE_SHARE: f64 = 0.5;
/// This difference from the usual share of updates misplaces about one worker in 25.
const UPDATE_SHARE_TOLERANCE: f64 = 0.04;
/// Another share becomes the usual one after this many consecutive intervals, which outlast the slowest phones.
const LASTING_INTERVAL_COUNT: usize = 10;

/// The result of one [`ADJUSTMENT_INTERVAL`].
pub(super) enum Measurement {
    /// No sample was taken under load.
    Idle,
    /// Each worker's median utilization under a load that had the usual share of updates.
    Steady(BTreeMap<WorkerId, f64>),
    /// The load has started, stopped or changed.
    Transient,
}

/// Collects the workers' reports between two adjustments.
pub(super) struct UtilizationSampler {
    interval: Interval,
    /// The share of updates among the keys of a steady load.
    usual_share: f64,
    /// That of each interval since the last idle or steady one. All are on one side of `usual_share`.
    unusual_shares: Vec<f64>,
}

/// Only samples under load are kept, so all medians describe the same moments.
#[derive(Default)]
struct Interval {
    start_time: Duration,
    idle_sample_count: usize,
    utilizations: BTreeMap<WorkerId, Vec<f64>>,
    /// The whole operator's keys a second in each sample.
    fetch_rates: Vec<f64>,
    update_rates: Vec<f64>,
}

impl Default for UtilizationSampler {
    fn default() -> Self {
        Self::new(Duration::ZERO)
    }
}

impl UtilizationSampler {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            interval: Interval { start_time: now, ..Interval::default() },
            usual_share: SESSION_UPDATE_SHARE,
            unusual_shares: Vec::new(),
        }
    }

    /// Records the active workers' last reports, and returns the result of the interval if it has ended.
    pub(super) fn sample_workers(
        &mut self,
        now: Duration,
        workers: &BTreeMap<WorkerId, Worker>,
    ) -> Option<Measurement> {
        self.interval.add_sample(workers);
        if now < self.interval.start_time + ADJUSTMENT_INTERVAL {
            return None;
        }
        let Interval { idle_sample_count, utilizations, fetch_rates, update_rates, .. } =
            std::mem::replace(&mut self.interval, Interval { start_time: now, ..Interval::default() });
        if fetch_rates.is_empty() {
            self.unusual_shares.clear();
            return Some(Measurement::Idle);
        }
        if fetch_rates.len() < 2 * idle_sample_count {
            return Some(Measurement::Transient);
        }
        // Each sample has a positive rate, so at least one of the upper medians is positive.
        let [fetch_rate, update_rate] = [fetch_rates, update_rates].map(find_upper_median);
        if !self.record_update_share(update_rate / (fetch_rate + update_rate)) {
            return Some(Measurement::Transient);
        }
        let current = utilizations.into_iter().filter(|(id, _)| workers.get(id).is_some_and(Worker::is_active));
        Some(Measurement::Steady(current.map(|(id, values)| (id, find_upper_median(values))).collect()))
    }

    /// Returns whether `share` is the usual one.
    fn record_update_share(&mut self, share: f64) -> bool {
        let is_usual = |usual_share: f64| (share - usual_share).abs() <= UPDATE_SHARE_TOLERANCE;
        if is_usual(self.usual_share) {
            self.unusual_shares.clear();
            return true;
        }
        self.unusual_shares.retain(|earlier| (*earlier < self.usual_share) == (share < self.usual_share));
        self.unusual_shares.push(share);
        if self.unusual_shares.len() == LASTING_INTERVAL_COUNT {
            self.usual_share = find_upper_median(std::mem::take(&mut self.unusual_shares));
        }
        is_usual(self.usual_share)
    }
}

impl Interval {
    /// The operator is under load if it evaluates keys, and one role of one range is busy. In an outage it is busy with refusals.
    fn add_sample(&mut self, workers: &BTreeMap<WorkerId, Worker>) {
        // A serving worker that is loading its first table is busy whatever the demand.
        let is_loading = |worker: &Worker| worker.role == WorkerRole::Serving && worker.load.loaded_version.is_none();
        let workers = workers.iter().filter(|(_, worker)| worker.is_active() && !is_loading(worker));
        let get_utilization = |worker: &Worker| f64::from(worker.load.utilization_percent) / 100.0;
        let mut groups = BTreeMap::<_, (f64, f64)>::new();
        for (_, worker) in workers.clone() {
            let (sum, count) = groups.entry((worker.range.index, worker.role as u8)).or_default();
            (*sum, *count) = (*sum + get_utilization(worker), *count + 1.0);
        }
        let sum_rates = |get_rate: fn(&WorkerLoad) -> u32| -> f64 {
            workers.clone().map(|(_, worker)| f64::from(get_rate(&worker.load))).sum()
        };
        let fetch_rate = sum_rates(|load| load.key_rates.fetch_keys_per_second);
        let update_rate = sum_rates(|load| load.key_rates.update_keys_per_second);
        let is_busy = groups.values().any(|(sum, count)| sum / count >= MIN_ADJUSTED_UTILIZATION);
        if !is_busy || fetch_rate + update_rate == 0.0 {
            self.idle_sample_count += 1;
            return;
        }
        self.fetch_rates.push(fetch_rate);
        self.update_rates.push(update_rate);
        workers.for_each(|(id, worker)| self.utilizations.entry(*id).or_default().push(get_utilization(worker)));
    }
}

fn find_upper_median(mut values: Vec<f64>) -> f64 {
    let index = values.len() / 2;
    *values.select_nth_unstable_by(index, f64::total_cmp).1
}
