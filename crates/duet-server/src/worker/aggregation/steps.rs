//! When each step of this worker's builds ended, for its log. It shows which worker and which step a slow publication waited for.

use std::collections::BTreeMap;

use duet_control::aggregation::PassKind;
use duet_protocol::Version;
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    /// A build has started.
    Start,
    /// This operator's total has been added up.
    OwnTotal(PassKind),
    /// The other operator's total has arrived.
    PeerTotal(PassKind),
    /// A shard is built, and its copies are stored.
    Copies,
}

/// The first and the last time of each step, by version.
#[derive(Default)]
pub(super) struct StepLog(Mutex<BTreeMap<Version, BTreeMap<Step, [Instant; 2]>>>);

impl StepLog {
    pub(super) fn record_step(&self, version: Version, step: Step) {
        let now = Instant::now();
        self.0.lock().entry(version).or_default().entry(step).or_insert([now; 2])[1] = now;
    }

    /// Logs and forgets the versions before `next_version`.
    pub(super) fn log_versions(&self, next_version: Version) {
        for (version, steps) in self.0.lock().extract_if(..next_version, |_, _| true) {
            let Some(&[start_time, _]) = steps.get(&Step::Start) else { continue };
            let format_step = |(step, times): (Step, [Instant; 2])| {
                let [first_ms, last_ms] = times.map(|time| (time - start_time).as_millis());
                format!("{step:?}={first_ms}..{last_ms}")
            };
            let end_ms = Vec::from_iter(steps.into_iter().map(format_step)).join(" ");
            let elapsed_ms = start_time.elapsed().as_millis() as u64;
            tracing::info!(%version, elapsed_ms, end_ms, "the steps of this worker's builds");
        }
    }
}
