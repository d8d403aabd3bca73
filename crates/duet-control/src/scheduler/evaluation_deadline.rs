//! The time after which a worker is late with the first pass of the round that is being published.
//!
//! The limit applies to each wait for a worker's next evaluated batch, so a long queue alone makes no worker late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::deadline::compute_time_limit;
use crate::WorkerId;

/// Replaces the median while no other worker has been awaited.
const DEFAULT_WAIT: Duration = Duration::from_secs(2);
/// An unfinished wait counts as at most this or the longest finished one, so a limit exists even if most workers never finish.
const MAX_UNFINISHED_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct EvaluationDeadline {
    /// When the current wait for each worker began.
    start_times: BTreeMap<WorkerId, Duration>,
    /// The longest finished wait for each worker in this round.
    waits: BTreeMap<WorkerId, Duration>,
    /// The same in the last round that had a wait for the worker.
    earlier_waits: BTreeMap<WorkerId, Duration>,
}

impl EvaluationDeadline {
    /// Begins the next round, and forgets the workers that do not satisfy `is_active`.
    pub(super) fn start_round(&mut self, is_active: impl Fn(WorkerId) -> bool) {
        self.start_times.clear();
        self.earlier_waits.append(&mut self.waits);
        self.earlier_waits.retain(|worker, _| is_active(*worker));
    }

    /// Records that exactly `workers` have batches of the round that are not evaluated.
    pub(super) fn set_awaited_workers(&mut self, now: Duration, workers: &BTreeSet<WorkerId>) {
        self.start_times.retain(|worker, _| workers.contains(worker));
        for &worker in workers {
            self.start_times.entry(worker).or_insert(now);
        }
    }

    /// Records that `worker` has evaluated a batch of the round.
    pub(super) fn record_progress(&mut self, now: Duration, worker: WorkerId) {
        if let Some(start_time) = self.start_times.remove(&worker) {
            let wait = self.waits.entry(worker).or_default();
            *wait = now.saturating_sub(start_time).max(*wait);
        }
    }

    /// Returns each late worker with its current wait and the limit of that wait, if a usual pass takes `pass_duration`.
    pub(super) fn list_late_workers(
        &self,
        now: Duration,
        pass_duration: Duration,
    ) -> impl Iterator<Item = (WorkerId, Duration, Duration)> {
        let waits = self.start_times.iter().map(move |(&worker, start_time)| (worker, now.saturating_sub(*start_time)));
        waits
            .filter(move |(_, wait)| *wait >= compute_time_limit(pass_duration))
            .map(move |(id, wait)| (id, wait, compute_time_limit(self.get_median_wait(now, id).max(pass_duration))))
            .filter(|(_, wait, limit)| wait >= limit)
    }

    /// Returns the median of the longest waits for the workers other than `excluded`.
    fn get_median_wait(&self, now: Duration, excluded: WorkerId) -> Duration {
        let mut waits = self.earlier_waits.clone();
        let max_wait = self.waits.values().copied().fold(MAX_UNFINISHED_WAIT, Duration::max);
        let unfinished =
            self.start_times.iter().map(|(worker, time)| (worker, now.saturating_sub(*time).min(max_wait)));
        for (&worker, wait) in self.waits.iter().map(|(worker, wait)| (worker, *wait)).chain(unfinished) {
            let longest = waits.entry(worker).or_default();
            *longest = wait.max(*longest);
        }
        waits.remove(&excluded);
        let mut waits = Vec::from_iter(waits.into_values());
        waits.sort_unstable();
        waits.get(waits.len().saturating_sub(1) / 2).copied().unwrap_or(DEFAULT_WAIT)
    }
}
