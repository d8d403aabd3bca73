//! Detects that all uploads fail, whatever the cause. Only statuses use the result, so it never causes a refusal.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// Uploads must fail for this long without an ack. It outlasts an election, and a phone's retry at another worker.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(5);
/// Failures are forgotten this long after the last one, because an idle deployment has no ack to end them.
const FAILURE_LIFETIME: Duration = Duration::from_secs(10);

/// The latest outcomes of uploads at one leader worker. The faults of phones are not recorded.
#[derive(Default)]
pub struct UploadOutcomes {
    ack_time: Option<Duration>,
    /// The start of the first failed upload and the time of the last failure, since the last ack.
    failure_times: Option<(Duration, Duration)>,
}

impl UploadOutcomes {
    /// An upload counts as failed each time that it has been unanswered for this long. It is below the failures' lifetime.
    pub const STALL_INTERVAL: Duration = Duration::from_secs(8);

    /// Records that an upload was acked.
    pub fn record_ack(&mut self, now: Duration) {
        *self = Self { ack_time: Some(now), failure_times: None };
    }

    /// Records that the servers have failed an upload that began at `start_time`.
    pub fn record_failure(&mut self, now: Duration, start_time: Duration) {
        let first_time = self.get_failure_times(now).map_or(start_time, |(first_time, _)| first_time.min(start_time));
        self.failure_times = Some((first_time, now));
    }

    /// Forgets the failures, because the primary knows their cause and will know when it ends.
    pub fn clear_failures(&mut self) {
        self.failure_times = None;
    }

    /// Returns what the worker reports to its primary.
    pub fn create_report(&self, now: Duration) -> UploadReport {
        let get_age_ms = |time| now.saturating_sub(time).as_millis() as u64;
        UploadReport {
            ack_age_ms: self.ack_time.map(get_age_ms),
            failure_ages_ms: self.get_failure_times(now).map(|(first, last)| (get_age_ms(first), get_age_ms(last))),
        }
    }

    fn get_failure_times(&self, now: Duration) -> Option<(Duration, Duration)> {
        self.failure_times.filter(|&(_, last_time)| now < last_time + FAILURE_LIFETIME)
    }
}

/// The times in [`UploadOutcomes`] as ages, which need no common clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadReport {
    ack_age_ms: Option<u64>,
    failure_ages_ms: Option<(u64, u64)>,
}

impl UploadReport {
    /// Returns whether uploads have kept failing since the last ack in any of `reports`.
    pub(crate) fn are_uploads_failing(reports: impl Iterator<Item = Self> + Clone) -> bool {
        let ack_age_ms = reports.clone().filter_map(|report| report.ack_age_ms).min().unwrap_or(u64::MAX);
        let failure_ages_ms = reports.filter_map(|report| report.failure_ages_ms);
        failure_ages_ms.reduce(|left, right| (left.0.max(right.0), left.1.min(right.1))).is_some_and(|(first, last)| {
            Duration::from_millis(first.min(ack_age_ms).saturating_sub(last)) >= MIN_FAILURE_DURATION
        })
    }
}

/// Returns whether uploads have kept failing since the last ack of any of `workers`.
pub fn are_uploads_failing(workers: &[crate::WorkerStatus]) -> bool {
    UploadReport::are_uploads_failing(workers.iter().map(|worker| worker.load.upload_report))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One worker fails uploads at `failure_seconds`, and another acks one at `ack_second`.
    fn is_failing(failure_seconds: &[u64], ack_second: u64, now_second: u64) -> bool {
        let [mut failing, mut acking] = [(); 2].map(|()| UploadOutcomes::default());
        for time in failure_seconds.iter().copied().map(Duration::from_secs) {
            failing.record_failure(time, time);
        }
        acking.record_ack(Duration::from_secs(ack_second));
        let reports = [failing, acking].map(|outcomes| outcomes.create_report(Duration::from_secs(now_second)));
        UploadReport::are_uploads_failing(reports.into_iter())
    }

    #[test]
    fn failures_count_once_they_last_and_until_they_expire() {
        assert!(!is_failing(&[10, 14], 0, 20));
        assert!(is_failing(&[10, 15], 0, 24));
        assert!(!is_failing(&[10, 15], 0, 25));
        assert!(!is_failing(&[10, 30], 0, 30));
    }

    #[test]
    fn an_ack_at_another_worker_outweighs_earlier_failures() {
        assert!(!is_failing(&[10, 15, 20], 16, 29));
        assert!(is_failing(&[10, 15, 20], 15, 20));
    }

    mod known_issues {
        #[test]
        #[ignore = "known issue"]
        #[should_panic(expected = "the status shows no refusal")]
        fn rare_uploads_that_all_fail_show_as_a_refusal() {
            assert!(super::is_failing(&[10, 30, 50, 70], 0, 70), "the status shows no refusal");
        }
    }
}
