//! Excludes a worker that the primary can reach but the other workers cannot. Its accumulator would otherwise stay in
//! every reduce plan, and no total could be computed.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::WorkerId;

/// An isolated worker reports all the others, so one report proves nothing.
const MIN_REPORTER_COUNT: usize = 2;
/// A worker repeats its report more often than this while the failure lasts.
pub(super) const REPORT_LIFETIME: Duration = Duration::from_secs(20);
/// A worker that is still isolated after this long delays one more round, by about 20 s.
const EXCLUSION_DURATION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Isolation {
    /// The time of each report, by the unreachable worker and its reporter.
    report_times: BTreeMap<(WorkerId, WorkerId), Duration>,
    exclusion_times: BTreeMap<WorkerId, Duration>,
}

impl Isolation {
    /// Records that `reporter` cannot reach `target`, and returns whether `target` is now excluded.
    pub(super) fn handle_report(&mut self, now: Duration, reporter: WorkerId, target: WorkerId) -> bool {
        self.report_times.retain(|_, time| now < *time + REPORT_LIFETIME);
        self.report_times.insert((target, reporter), now);
        let is_isolated = self.report_times.keys().filter(|(other, _)| *other == target).count() >= MIN_REPORTER_COUNT;
        if is_isolated {
            // Its own reports are void, so of two halves that cannot reach each other only one is excluded.
            self.report_times
                .retain(|(other_target, other_reporter), _| ![*other_target, *other_reporter].contains(&target));
            self.exclusion_times.insert(target, now);
        }
        is_isolated
    }

    pub(super) fn is_excluded(&self, now: Duration, id: WorkerId) -> bool {
        self.exclusion_times.get(&id).is_some_and(|time| now < *time + EXCLUSION_DURATION)
    }
}
