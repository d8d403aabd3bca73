//! What this worker's calls have shown about its links to other workers.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use duet_control::WorkerId;
use duet_transport::{RpcError, Side};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A link is broken once connections have failed for this long. By then the primary has timed out a dead worker.
pub(crate) const BROKEN_DELAY: Duration = Duration::from_secs(5);
/// A failure that has lasted this long is reported.
pub(crate) const REPORT_DELAY: Duration = Duration::from_secs(10);

/// Names the connection from this worker to another.
pub(crate) type Link = (Side, WorkerId);

#[derive(Default)]
pub(crate) struct Reachability {
    /// The links whose last call was not answered.
    failures: Mutex<HashMap<Link, LinkFailure>>,
    /// When a worker of this operator last answered a call.
    answer_time: Mutex<Option<Instant>>,
    /// When [`Self::postpone_reports`] was last called.
    postponement_time: Mutex<Option<Instant>>,
    /// When a neighbor last asked this worker for a proxy.
    proxy_request_time: Mutex<Option<Instant>>,
}

struct LinkFailure {
    start_time: Instant,
    /// The time from `start_time` to the last failure to connect.
    duration: Duration,
    /// A worker that can connect to the link's target.
    proxy: Option<WorkerId>,
}

impl Reachability {
    /// Records the end of a call over `link` that began at `start_time`.
    pub(crate) fn record_result(&self, link: Link, start_time: Instant, error: Option<&RpcError>) {
        let now = Instant::now();
        let create_failure = |start_time| LinkFailure { start_time, duration: Duration::ZERO, proxy: None };
        let mut failures = self.failures.lock();
        match error {
            Some(RpcError::NotSent(_)) => {
                let failure = failures.entry(link).or_insert(create_failure(start_time));
                failure.duration = now - failure.start_time;
            }
            // The callee may only be slow, so this breaks no link. It has the link probed.
            Some(RpcError::NoAnswer(_)) => _ = failures.entry(link).or_insert(create_failure(now)),
            None | Some(RpcError::Failed(_)) => {
                failures.remove(&link);
                if link.0 == Side::Own {
                    *self.answer_time.lock() = Some(now);
                }
            }
        }
    }

    pub(crate) fn is_broken(&self, link: Link) -> bool {
        self.has_failed_for(link, BROKEN_DELAY)
    }

    pub(crate) fn has_broken_link(&self, side: Side) -> bool {
        self.failures.lock().iter().any(|(link, failure)| link.0 == side && failure.duration >= BROKEN_DELAY)
    }

    pub(crate) fn has_failed_for(&self, link: Link, duration: Duration) -> bool {
        self.failures.lock().get(&link).is_some_and(|failure| failure.duration >= duration)
    }

    pub(crate) fn get_proxy(&self, target: WorkerId) -> Option<WorkerId> {
        self.failures.lock().get(&(Side::Own, target))?.proxy
    }

    pub(crate) fn set_proxy(&self, target: WorkerId, proxy: Option<WorkerId>) {
        self.failures.lock().entry((Side::Own, target)).and_modify(|failure| failure.proxy = proxy);
    }

    pub(crate) fn record_proxy_request(&self) {
        *self.proxy_request_time.lock() = Some(Instant::now());
    }

    /// Returns whether this worker or a neighbor has a broken link within this operator.
    pub(crate) fn is_network_faulty(&self) -> bool {
        self.proxy_request_time.lock().is_some_and(|time| time.elapsed() < REPORT_DELAY)
            || self.has_broken_link(Side::Own)
    }

    /// Returns the links whose last call was not answered, and forgets those that do not satisfy `is_current`.
    pub(crate) fn retain_failures(&self, is_current: impl Fn(Link) -> bool) -> HashSet<Link> {
        let mut failures = self.failures.lock();
        failures.retain(|link, _| is_current(*link));
        failures.keys().copied().collect()
    }

    /// Reports no worker of this operator for twice [`REPORT_DELAY`], in which the others can report this one.
    pub(crate) fn postpone_reports(&self) {
        *self.postponement_time.lock() = Some(Instant::now());
    }

    /// A worker that reaches no other worker of its operator reports none, because the fault is then its own.
    pub(crate) fn is_reportable(&self, id: WorkerId) -> bool {
        self.has_failed_for((Side::Own, id), REPORT_DELAY)
            && self.get_proxy(id).is_none()
            && self.answer_time.lock().is_some_and(|time| time.elapsed() < REPORT_DELAY)
            && self.postponement_time.lock().is_none_or(|time| time.elapsed() >= 2 * REPORT_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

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
    async fn a_worker_is_not_reported_while_it_has_a_proxy() {
        let (reachability, start_time) = (Reachability::default(), Instant::now());
        sleep(REPORT_DELAY).await;
        reachability.record_result((Side::Own, WorkerId(1)), start_time, None);
        reachability.record_result(TARGET, start_time, Some(&NOT_SENT));
        for proxy in [Some(WorkerId(1)), None] {
            reachability.set_proxy(TARGET.1, proxy);
            assert_eq!(reachability.is_reportable(TARGET.1), proxy.is_none());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_unanswered_call_neither_breaks_a_link_nor_repairs_it() {
        let (reachability, no_answer) = (Reachability::default(), RpcError::NoAnswer(String::new()));
        for (error, expected) in [(&no_answer, false), (&no_answer, false), (&NOT_SENT, true), (&no_answer, true)] {
            let start_time = Instant::now();
            sleep(REPORT_DELAY).await;
            reachability.record_result(TARGET, start_time, Some(error));
            assert_eq!(reachability.is_broken(TARGET), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_recent_proxy_request_or_a_broken_link_within_the_operator_shows_a_faulty_network() {
        let (reachability, start_time) = (Reachability::default(), Instant::now());
        reachability.record_proxy_request();
        assert!(reachability.is_network_faulty());
        sleep(REPORT_DELAY).await;
        for (side, expected) in [(Side::Peer, false), (Side::Own, true)] {
            reachability.record_result((side, WorkerId(1)), start_time, Some(&NOT_SENT));
            assert_eq!(reachability.is_network_faulty(), expected);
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
