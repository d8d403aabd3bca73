//! Detects that the requests of all phones fail. Only statuses use the result, so it never causes a refusal.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::DeviceId;

/// Requests must fail for this long without a success. It outlasts an election, and a phone's retry at another worker.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(5);
/// The requests of this many devices must fail, so that one or two faulty phones change no status.
const MIN_DEVICE_COUNT: usize = 3;
/// An idle deployment has no success that would end its failures, so they expire. They count for at least this long.
const MIN_FAILURE_LIFETIME: Duration = Duration::from_secs(10);
/// Failures also count for this many of the mean intervals between them. Of random arrivals, fewer than
/// [`MIN_DEVICE_COUNT`] fall into that time with a probability of 0.3%.
const LIFETIME_INTERVAL_COUNT: u32 = 10;

/// The latest outcomes of one kind of request at one leader worker.
#[derive(Default)]
pub struct Outcomes {
    success_time: Option<Duration>,
    /// The start of the first failed request since the last success.
    first_failure_time: Duration,
    failure_count: u32,
    /// The last devices that have failed since the last success, each with the time of its last failure. The newest is first.
    failed_devices: [Option<(DeviceId, Duration)>; MIN_DEVICE_COUNT],
}

impl Outcomes {
    /// An upload counts as failed each time that it has been unanswered for this long. It is below the failures' lifetime.
    pub const STALL_INTERVAL: Duration = Duration::from_secs(8);

    /// Records that a request has succeeded.
    pub fn record_success(&mut self, now: Duration) {
        *self = Self { success_time: Some(now), ..Self::default() };
    }

    /// Records the failure of a request of `device` that began at `start_time`.
    pub fn record_failure(&mut self, now: Duration, start_time: Duration, device: DeviceId) {
        if self.failure_count == 0 || start_time < self.first_failure_time {
            self.first_failure_time = start_time;
        }
        self.failure_count = self.failure_count.saturating_add(1);
        let index = self.failed_devices.iter().position(|entry| entry.is_some_and(|(other, _)| other == device));
        self.failed_devices[..=index.unwrap_or(MIN_DEVICE_COUNT - 1)].rotate_right(1);
        self.failed_devices[0] = Some((device, now));
    }

    /// Forgets the failures, because the primary knows their cause and will know when it ends.
    pub fn clear_failures(&mut self) {
        *self = Self { success_time: self.success_time, ..Self::default() };
    }

    /// Returns what the worker reports to its primary.
    pub fn create_report(&self, now: Duration) -> OutcomeReport {
        let get_age_ms = |time| now.saturating_sub(time).as_millis() as u64;
        OutcomeReport {
            success_age_ms: self.success_time.map(get_age_ms),
            first_failure_age_ms: get_age_ms(self.first_failure_time),
            failure_count: self.failure_count,
            failed_devices: self.failed_devices.map(|entry| entry.map(|(device, time)| (device, get_age_ms(time)))),
        }
    }
}

/// [`Outcomes`] with ages in place of times, which need no common clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeReport {
    success_age_ms: Option<u64>,
    first_failure_age_ms: u64,
    failure_count: u32,
    failed_devices: [Option<(DeviceId, u64)>; MIN_DEVICE_COUNT],
}

impl OutcomeReport {
    /// Returns whether the requests of several devices have kept failing since the last success in any of `reports`.
    pub(crate) fn are_requests_failing(reports: impl Iterator<Item = Self> + Clone) -> bool {
        let success_age_ms = reports.clone().filter_map(|report| report.success_age_ms).min().unwrap_or(u64::MAX);
        let (mut first_age_ms, mut failure_count, mut failures) = (0, 0_u32, Vec::new());
        for report in reports.filter(|report| report.failed_devices[0].is_some_and(|(_, age)| age < success_age_ms)) {
            first_age_ms = report.first_failure_age_ms.clamp(first_age_ms, success_age_ms);
            failure_count = failure_count.saturating_add(report.failure_count);
            failures.extend(report.failed_devices.into_iter().flatten());
        }
        let Some(last_age_ms) = failures.iter().map(|(_, age_ms)| *age_ms).min() else { return false };
        let duration = Duration::from_millis(first_age_ms.saturating_sub(last_age_ms));
        let lifetime = (duration / failure_count.max(1) * LIFETIME_INTERVAL_COUNT).max(MIN_FAILURE_LIFETIME);
        failures.retain(|(_, age_ms)| *age_ms < success_age_ms && Duration::from_millis(*age_ms) < lifetime);
        let devices = BTreeSet::from_iter(failures.iter().map(|(device, _)| device));
        duration >= MIN_FAILURE_DURATION && devices.len() >= MIN_DEVICE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Two workers take turns to fail the requests of `device_count` devices at `failure_seconds`, and a third has a
    /// success at `success_second`.
    fn is_failing(failure_seconds: &[u64], device_count: usize, success_second: u64, now_second: u64) -> bool {
        let mut workers = [(); 3].map(|()| Outcomes::default());
        for (index, time) in failure_seconds.iter().copied().map(Duration::from_secs).enumerate() {
            workers[index % 2].record_failure(time, time, DeviceId([(index % device_count) as u8; 16]));
        }
        workers[2].record_success(Duration::from_secs(success_second));
        let reports = workers.map(|outcomes| outcomes.create_report(Duration::from_secs(now_second)));
        OutcomeReport::are_requests_failing(reports.into_iter())
    }

    #[test]
    fn failures_count_once_they_last_and_until_they_expire() {
        assert!(!is_failing(&[10, 14, 14, 14, 14], 5, 0, 20));
        assert!(is_failing(&[10, 15, 15, 15, 15], 5, 0, 24));
        assert!(!is_failing(&[10, 15, 15, 15, 15], 5, 0, 25));
    }

    #[test]
    fn a_success_at_another_worker_outweighs_earlier_failures() {
        assert!(!is_failing(&[10, 15, 20, 20, 20], 5, 16, 29));
        assert!(is_failing(&[10, 15, 20, 20, 20], 5, 15, 20));
    }

    #[test]
    fn rare_uploads_that_all_fail_show_as_a_refusal() {
        assert!((70..=90).all(|now_second| is_failing(&[10, 30, 50, 70], 4, 0, now_second)));
    }

    #[test]
    fn failures_at_random_times_show_at_any_rate() {
        for mean_interval_seconds in [2.0, 20.0, 3600.0] {
            let (mut rng, mut time) = (StdRng::seed_from_u64(1), 1.0);
            let seconds = [(); 200].map(|()| {
                time -= mean_interval_seconds * rng.random::<f64>().ln();
                time as u64
            });
            let is_shown = |count: &usize| is_failing(&seconds[..*count], 200, 0, seconds[*count]);
            assert!((20..200).filter(is_shown).count() >= 175, "{mean_interval_seconds}");
        }
    }

    #[test]
    fn the_failures_of_two_devices_do_not_count() {
        let seconds = Vec::from_iter(1..100);
        assert_eq!([1, 2, 3].map(|device_count| is_failing(&seconds, device_count, 0, 100)), [false, false, true]);
    }
}
