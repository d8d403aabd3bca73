//! When each phase of a publication began, for the primary's log.

use std::fmt;
use std::time::Duration;

/// What a publication is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// A batch has no worker yet.
    Assignment,
    /// A batch is not yet evaluated. The sums have started.
    FirstPass,
    /// The totals of the last pass are summed and exchanged, and verified shards are built.
    Sums,
    /// Some shards have requested a further pass, and wait for the others' totals.
    Requests,
    /// A widened pass is evaluated.
    WidenedPass,
    /// A replicated pass is evaluated.
    ReplicatedPass,
    /// Every shard is built. The copies and the other operator's attestation remain.
    Attestation,
}

/// The phases of one publication, from the time when its round was sealed and the round before it published.
#[derive(Default)]
pub struct Timeline(Vec<(Phase, Duration)>);

impl Timeline {
    pub(super) fn record_phase(&mut self, now: Duration, phase: Phase) {
        if self.0.last().is_none_or(|(last, _)| *last != phase) {
            self.0.push((phase, now));
        }
    }

    pub(super) fn get_start_time(&self) -> Option<Duration> {
        self.0.first().map(|(_, time)| *time)
    }
}

/// Writes each phase with its start in milliseconds.
impl fmt::Display for Timeline {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_phase = |(phase, time): &(_, Duration)| format!("{phase:?}={}", (*time - self.0[0].1).as_millis());
        formatter.write_str(&Vec::from_iter(self.0.iter().map(format_phase)).join(" "))
    }
}
