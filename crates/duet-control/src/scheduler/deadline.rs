//! The time after which a task is late, judged by the times of its peers. A late task also runs elsewhere.

use std::time::Duration;

/// A task is late after this many times the median, so that a saturated cluster repeats no work.
const MEDIAN_FACTOR: u32 = 3;
/// Covers the reports and commands around a task that takes no time.
const SLACK: Duration = Duration::from_secs(2);

/// A task also starts on an idle worker after this long, because it may have too few finished peers for a median.
pub(super) const IDLE_WORKER_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the time limit of a task whose peers take `median`.
pub(super) fn compute_time_limit(median: Duration) -> Duration {
    MEDIAN_FACTOR * median + SLACK
}

/// Returns the time after which one of `task_count` tasks without a median also starts on an idle worker.
///
/// A single task never gets a median, so its first repetition follows from its `expected_duration`. If that is slow too,
/// the task is probably long on every worker, and the next repetition waits for two timeouts.
pub(super) fn compute_idle_timeout(task_count: usize, expected_duration: Duration, is_repeated: bool) -> Duration {
    let time_limit = compute_time_limit(expected_duration);
    match task_count {
        1 if is_repeated => time_limit.max(2 * IDLE_WORKER_TIMEOUT),
        1 => time_limit.min(IDLE_WORKER_TIMEOUT),
        _ => IDLE_WORKER_TIMEOUT,
    }
}

/// The durations of the finished tasks of one kind, in ascending order.
#[derive(Default)]
pub(super) struct PeerDeadline(Vec<Duration>);

impl PeerDeadline {
    pub(super) fn record_duration(&mut self, duration: Duration) {
        self.0.insert(self.0.partition_point(|other| *other < duration), duration);
    }

    /// Returns the time limit of each of `task_count` tasks. There is none until half of them have finished.
    pub(super) fn get_time_limit(&self, task_count: usize) -> Option<Duration> {
        self.0.get(task_count.saturating_sub(1) / 2).copied().map(compute_time_limit)
    }
}
