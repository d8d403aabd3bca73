//! Finds the workers that this one cannot connect to. It routes around them, and reports lasting failures to the primary.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_ledger::{BlobId, Event, WorkerId, WorkerInfo};
use duet_protocol::http::ErrorCode;
use duet_protocol::{Digest, Round};
use duet_transport::{RpcError, Side};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::Worker;
use crate::Failure;
use crate::api::ReadBlob;

/// A link is broken once connections have failed for this long. By then the primary has timed out a dead worker.
const BROKEN_DELAY: Duration = Duration::from_secs(5);
/// A failure that has lasted this long is reported.
const REPORT_DELAY: Duration = Duration::from_secs(10);
/// Each worker probes this many of those after it in the directory. Of two adjacent workers that are both isolated, the
/// first then has three reporters and the second two.
const PROBED_WORKER_COUNT: usize = 3;
/// In a long outage the links to all of the other operator's workers fail, so only this many of those are probed at once.
const MAX_PROBED_PEER_FAILURES: usize = 16;
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Exceeds the timeout of a connection attempt, and bounds the age of the other probes' answers below [`REPORT_DELAY`].
const PROBE_TIMEOUT: Duration = Duration::from_secs(7);
/// A read of a blob that cannot exist. It costs one lookup, and unlike a ping it uses the connection that a reduce needs.
const PROBE: ReadBlob =
    ReadBlob { id: BlobId::List { round: Round(u64::MAX), hash: Digest([0; 32]) }, searches_operator: false };

/// Names the connection from this worker to another.
type Link = (Side, WorkerId);

#[derive(Default)]
pub(super) struct Reachability {
    /// The start of the first and the end of the last of the consecutive failures to connect over each link.
    failure_times: Mutex<HashMap<Link, (Instant, Instant)>>,
    /// When a worker of this operator last answered a call.
    answer_time: Mutex<Option<Instant>>,
    /// When [`Self::postpone_reports`] was last called.
    postponement_time: Mutex<Option<Instant>>,
}

impl Reachability {
    /// Records the end of a call over `link` that began at `start_time`.
    pub(super) fn record_result(&self, link: Link, start_time: Instant, error: Option<&RpcError>) {
        let now = Instant::now();
        if link.0 == Side::Own && matches!(error, None | Some(RpcError::Failed(_))) {
            *self.answer_time.lock() = Some(now);
        }
        let mut failure_times = self.failure_times.lock();
        match error {
            Some(RpcError::NotSent(_)) => failure_times.entry(link).or_insert((start_time, now)).1 = now,
            _ => _ = failure_times.remove(&link),
        }
    }

    pub(super) fn is_broken(&self, link: Link) -> bool {
        self.has_failed_for(link, BROKEN_DELAY)
    }

    /// Reports no worker of this operator for twice [`REPORT_DELAY`], in which the others can report this one.
    pub(super) fn postpone_reports(&self) {
        *self.postponement_time.lock() = Some(Instant::now());
    }

    fn has_failed_for(&self, link: Link, duration: Duration) -> bool {
        self.failure_times.lock().get(&link).is_some_and(|&(first_time, last_time)| last_time - first_time >= duration)
    }

    /// Returns the links whose last call failed to connect, and forgets those that do not satisfy `is_current`.
    fn retain_failures(&self, is_current: impl Fn(Link) -> bool) -> HashSet<Link> {
        let mut failure_times = self.failure_times.lock();
        failure_times.retain(|link, _| is_current(*link));
        failure_times.keys().copied().collect()
    }

    /// A worker that reaches no other worker of its operator reports none, because the fault is then its own.
    fn is_reportable(&self, id: WorkerId) -> bool {
        self.has_failed_for((Side::Own, id), REPORT_DELAY)
            && self.answer_time.lock().is_some_and(|time| time.elapsed() < REPORT_DELAY)
            && self.postponement_time.lock().is_none_or(|time| time.elapsed() >= 2 * REPORT_DELAY)
    }
}

impl Worker {
    /// Calls a few other workers periodically. Without this, an operator that gets no uploads makes too few calls to find an
    /// isolated worker, and no call would show that a broken link has been repaired.
    pub(super) async fn run_probes(self: Arc<Self>) -> Result<()> {
        let mut logged_reports = Vec::new();
        loop {
            sleep(PROBE_INTERVAL).await;
            let probe = |(side, id)| self.call_worker(side, id, PROBE, PROBE_TIMEOUT);
            join_all(self.list_probed_links().into_iter().map(probe)).await;
            let reports = self.list_reports();
            for (event, subject) in &reports {
                if !logged_reports.iter().any(|(logged, _)| logged == event) {
                    tracing::warn!("reporting that {subject} is unreachable");
                }
                self.events.push(event.clone(), true);
            }
            logged_reports = reports;
        }
    }

    /// Refuses a request at once if it could only wait for a connection to the other operator.
    pub(super) fn check_peer_links(&self) -> Result<(), Failure> {
        if self.have_peer_links_failed_for(BROKEN_DELAY) {
            return Err(Failure::new(ErrorCode::Unavailable, "this worker cannot connect to the other operator"));
        }
        Ok(())
    }

    fn have_peer_links_failed_for(&self, duration: Duration) -> bool {
        let neighbors = self.list_neighbors(Side::Peer, |_| true);
        let has_failed = |info: &WorkerInfo| self.reachability.has_failed_for((Side::Peer, info.get_id()), duration);
        !neighbors.is_empty() && neighbors.iter().all(has_failed)
    }

    /// Returns the links that have failed, those to the next few workers, and one to the other operator. After a failure
    /// to connect to the other operator, it returns the links to all neighbors there.
    fn list_probed_links(&self) -> HashSet<Link> {
        let failures =
            self.reachability.retain_failures(|(side, id)| self.view.get_directory(side).get_member(id).is_some());
        let (mut links, peer_failures): (HashSet<Link>, HashSet<Link>) =
            failures.into_iter().partition(|(side, _)| *side == Side::Own);
        let directory = self.view.get_directory(Side::Own);
        let successors =
            directory.rotate_members(directory.locate_member(self.id)).filter(|member| member.id != self.id);
        links.extend(successors.take(PROBED_WORKER_COUNT).map(|member| (Side::Own, member.id)));
        let peer_count = if peer_failures.is_empty() { 1 } else { usize::MAX };
        links.extend(peer_failures.into_iter().sample(&mut rand::rng(), MAX_PROBED_PEER_FAILURES));
        let peers = self.list_neighbors(Side::Peer, |_| true);
        links.extend(peers.iter().take(peer_count).map(|info| (Side::Peer, info.get_id())));
        links
    }

    /// Returns the event of each lasting failure, with a description of what is unreachable.
    fn list_reports(&self) -> Vec<(Event, String)> {
        let directory = self.view.get_directory(Side::Own);
        let unreachable = directory.members.iter().filter(|member| self.reachability.is_reportable(member.id));
        let mut reports: Vec<_> = unreachable
            .map(|member| (Event::Unreachable(member.id), format!("the worker {}", member.info.address)))
            .collect();
        if !self.view.has_outage() && self.have_peer_links_failed_for(REPORT_DELAY) {
            reports.push((Event::Unreachable(self.id), "the other operator".into()));
        }
        reports
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET: Link = (Side::Own, WorkerId(2));
    const NOT_SENT: RpcError = RpcError::NotSent(String::new());

    #[tokio::test(start_paused = true)]
    async fn only_a_worker_that_reaches_another_of_its_operator_reports_a_third() {
        let reachability = Reachability::default();
        for (answering_side, expected) in [(Side::Peer, false), (Side::Own, true), (Side::Peer, false)] {
            let start_time = Instant::now();
            sleep(REPORT_DELAY).await;
            reachability.record_result((answering_side, WorkerId(1)), start_time, None);
            reachability.record_result(TARGET, start_time, Some(&NOT_SENT));
            assert_eq!(reachability.is_reportable(TARGET.1), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn consecutive_connection_failures_break_a_link_and_are_then_reported() {
        let reachability = Reachability::default();
        // Each step is the seconds since the last call, whether the call connects, and the expected two verdicts.
        let interrupted = [(0, false, [false, false]), (6, false, [true, false]), (1, true, [false, false])];
        let lasting = [(6, false, [false, false]), (4, false, [false, false]), (6, false, [true, true])];
        for (index, (seconds, is_connected, expected)) in interrupted.into_iter().chain(lasting).enumerate() {
            sleep(Duration::from_secs(seconds)).await;
            reachability.record_result((Side::Own, WorkerId(1)), Instant::now(), None);
            reachability.record_result(TARGET, Instant::now(), (!is_connected).then_some(&NOT_SENT));
            assert_eq!(
                [reachability.is_broken(TARGET), reachability.is_reportable(TARGET.1)],
                expected,
                "step {index}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_postponement_delays_reports_and_keeps_links_broken() {
        let reachability = Reachability::default();
        reachability.postpone_reports();
        for expected in [false, true] {
            let start_time = Instant::now();
            sleep(REPORT_DELAY).await;
            reachability.record_result((Side::Own, WorkerId(1)), start_time, None);
            reachability.record_result(TARGET, start_time, Some(&NOT_SENT));
            assert_eq!([reachability.is_broken(TARGET), reachability.is_reportable(TARGET.1)], [true, expected]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_refused_connection_does_not_break_a_link_later() {
        let reachability = Reachability::default();
        reachability.record_result(TARGET, Instant::now(), Some(&NOT_SENT));
        sleep(REPORT_DELAY).await;
        assert!(!reachability.is_broken(TARGET));
        assert_eq!(reachability.retain_failures(|_| true), HashSet::from([TARGET]));
        assert!(reachability.retain_failures(|_| false).is_empty());
    }
}
