//! Finds the workers of this operator that this one cannot connect to. The primary excludes a worker that two report.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_ledger::{BlobId, WorkerId};
use duet_protocol::{Digest, Round};
use duet_transport::{RpcError, Side};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::Worker;
use crate::api::ReadBlob;

/// A worker that no call has reached for this long is reported. The primary times out a dead one sooner.
pub(super) const UNREACHABLE_DELAY: Duration = Duration::from_secs(10);
/// Connection failures that are further apart than this, which exceeds the timeout of one, are unrelated.
const MAX_FAILURE_GAP: Duration = Duration::from_secs(9);
/// Each worker probes this many of those after it in the directory. Of two adjacent workers that are both isolated, the
/// first then has three reporters and the second two.
const PROBED_WORKER_COUNT: usize = 3;
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Exceeds the timeout of a connection attempt, and bounds the age of the other probes' answers below [`UNREACHABLE_DELAY`].
const PROBE_TIMEOUT: Duration = Duration::from_secs(7);
/// A read of a blob that cannot exist. It costs one lookup, and unlike a ping it uses the connection that a reduce needs.
const PROBE: ReadBlob =
    ReadBlob { id: BlobId::List { round: Round(u64::MAX), hash: Digest([0; 32]) }, searches_operator: false };

#[derive(Default)]
pub(super) struct Reachability {
    /// The first and the last of the consecutive failures to connect to each worker.
    failure_times: HashMap<WorkerId, (Instant, Instant)>,
    /// When a worker last answered a call.
    answer_time: Option<Instant>,
}

impl Reachability {
    /// Records the end of a call from `start_time` to the worker `id`, and returns whether to report it as unreachable.
    /// A worker that reaches nobody reports nobody, because the fault is then its own.
    pub(super) fn record_result(&mut self, id: WorkerId, start_time: Instant, error: Option<&RpcError>) -> bool {
        let now = Instant::now();
        if is_answered(error) {
            self.answer_time = Some(now);
        }
        let earlier = self.failure_times.remove(&id).filter(|(_, last_time)| start_time - *last_time < MAX_FAILURE_GAP);
        if !matches!(error, Some(RpcError::NotSent(_))) {
            return false;
        }
        let first_time = earlier.map_or(start_time, |(first_time, _)| first_time);
        let is_due = now - first_time >= UNREACHABLE_DELAY;
        self.failure_times.insert(id, (if is_due { now } else { first_time }, now));
        is_due && self.answer_time.is_some_and(|time| now - time < UNREACHABLE_DELAY)
    }
}

impl Worker {
    /// Calls a few other workers for good. Without this, an operator that gets no uploads makes too few calls to find an
    /// isolated worker, and a reduce that needs that worker never ends.
    pub(super) async fn run_probes(self: Arc<Self>) -> Result<()> {
        loop {
            sleep(PROBE_INTERVAL).await;
            let directory = self.view.get_directory(Side::Own);
            let (head, tail) =
                directory.members.split_at(directory.members.partition_point(|member| member.id < self.id));
            let targets = tail.iter().chain(head).filter(|member| member.id != self.id).take(PROBED_WORKER_COUNT);
            join_all(targets.map(|member| self.probe_worker(Side::Own, member.id))).await;
        }
    }

    /// Returns whether the worker `id` answers a call.
    pub(super) async fn probe_worker(&self, side: Side, id: WorkerId) -> bool {
        is_answered(self.call_worker(side, id, PROBE, PROBE_TIMEOUT).await.as_ref().err())
    }
}

fn is_answered(error: Option<&RpcError>) -> bool {
    matches!(error, None | Some(RpcError::Failed(_)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_worker_that_reaches_another_reports_a_third() {
        let (mut reachability, error) = (Reachability::default(), RpcError::NotSent(String::new()));
        for reaches_another in [false, true, false] {
            let start_time = Instant::now();
            sleep(UNREACHABLE_DELAY).await;
            if reaches_another {
                reachability.record_result(WorkerId(1), start_time, None);
            }
            assert_eq!(reachability.record_result(WorkerId(2), start_time, Some(&error)), reaches_another);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_unbroken_series_of_connection_failures_is_reported() {
        let (mut reachability, error) = (Reachability::default(), RpcError::NotSent(String::new()));
        // Each step is the seconds since the last call, whether the call connects, and whether a report is expected.
        let steps = [(0, false, false), (60, false, false), (6, false, false), (1, true, false), (6, false, false)];
        let series = [(6, false, false), (6, false, true), (6, false, false), (6, false, true)];
        for (index, (seconds, is_connected, expected)) in steps.into_iter().chain(series).enumerate() {
            sleep(Duration::from_secs(seconds)).await;
            reachability.record_result(WorkerId(1), Instant::now(), None);
            let is_reported =
                reachability.record_result(WorkerId(2), Instant::now(), (!is_connected).then_some(&error));
            assert_eq!(is_reported, expected, "step {index}");
        }
    }
}
