//! The waits that decide whether a worker is late with the first pass of the round that is being published.
//!
//! The limit applies to each wait for a worker's next evaluated batch, so a long queue alone makes no worker late.
//! A second instance times the subtractions that follow the last batch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::WorkerId;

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
    /// Whether a worker was late in this round. The repetition then shows whether `earlier_waits` are still typical.
    has_late_worker: bool,
}

impl EvaluationDeadline {
    /// Begins the next round, and forgets the workers that do not satisfy `is_active`.
    pub(super) fn start_round(&mut self, is_active: impl Fn(WorkerId) -> bool) {
        self.start_times.clear();
        if std::mem::take(&mut self.has_late_worker) && !self.waits.is_empty() {
            self.clear_earlier_waits();
        }
        self.earlier_waits.append(&mut self.waits);
        self.earlier_waits.retain(|worker, _| is_active(*worker));
    }

    /// Records that exactly `workers` have unfinished work in the round.
    pub(super) fn set_awaited_workers(&mut self, now: Duration, workers: &BTreeSet<WorkerId>) {
        self.start_times.retain(|worker, _| workers.contains(worker));
        for &worker in workers {
            self.start_times.entry(worker).or_insert(now);
        }
    }

    /// Records that `worker` has evaluated a batch of the round, or ended its subtractions.
    pub(super) fn record_progress(&mut self, now: Duration, worker: WorkerId) {
        if let Some(start_time) = self.start_times.remove(&worker) {
            let wait = self.waits.entry(worker).or_default();
            *wait = now.saturating_sub(start_time).max(*wait);
        }
    }

    /// Lets only this round's waits set the next round's limit, so that passes that have become long cordon no worker.
    pub(super) fn record_late_worker(&mut self) {
        self.has_late_worker = true;
    }

    /// Forgets the waits of earlier rounds.
    pub(super) fn clear_earlier_waits(&mut self) {
        self.earlier_waits.clear();
    }

    /// Returns each awaited worker with its current wait.
    pub(super) fn list_waits(&self, now: Duration) -> impl Iterator<Item = (WorkerId, Duration)> {
        self.start_times.iter().map(move |(&worker, start_time)| (worker, now.saturating_sub(*start_time)))
    }

    /// Returns the median of the longest waits for the workers other than `excluded`, if any has been awaited.
    pub(super) fn get_median_wait(&self, now: Duration, excluded: WorkerId) -> Option<Duration> {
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
        waits.get(waits.len().saturating_sub(1) / 2).copied()
    }
}
