//! What the primary has last told this worker.

use std::sync::Arc;
use std::time::Duration;

use duet_control::memory::MemoryRequirement;
use duet_control::{RangeId, RoundStatus, WorkerDirectory, WorkerRole, WorkerState};
use duet_protocol::http::ErrorCode;
use duet_transport::Side;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::Failure;

/// The reason for which a worker without a session refuses uploads.
const DISCONNECTED_REASON: &str = "the ledger is unreachable";

/// Phones are told of a worker that has timed out for this long, which outlasts their requests to it.
const DEPARTURE_NOTICE_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct View {
    pub(crate) status: watch::Sender<Option<Arc<RoundStatus>>>,
    pub(crate) directory: watch::Sender<Arc<WorkerDirectory>>,
    pub(crate) peer_directory: watch::Sender<Arc<WorkerDirectory>>,
    /// This worker's state in the last directory that listed it.
    pub(crate) state: watch::Sender<WorkerState>,
    /// This worker's role in the same directory.
    pub(crate) role: watch::Sender<WorkerRole>,
    /// This worker's range in the same directory.
    pub(crate) range: watch::Sender<RangeId>,
    /// The memory that this worker's range needs, if that is more than it has.
    pub(crate) unmet_requirement: watch::Sender<Option<MemoryRequirement>>,
    /// The period of the latest cordon, and when the primary stated it.
    pub(crate) cordon_period: Mutex<Option<(duet_control::CordonPeriod, Instant)>>,
    /// The URL of each worker that has recently left the directory, and when it did.
    departures: Mutex<Vec<(String, Instant)>>,
}

impl View {
    pub(crate) fn get_status(&self) -> Result<Arc<RoundStatus>, Failure> {
        self.status.borrow().clone().ok_or_else(|| Failure::new(ErrorCode::Unavailable, "the worker is starting"))
    }

    /// Returns the status, unless it may come from an old ledger or this worker has lost its primary.
    pub(crate) fn get_synchronized_status(&self) -> Result<Arc<RoundStatus>, Failure> {
        let status = Some(self.get_status()?).filter(|status| status.is_synchronized);
        status
            .ok_or_else(|| Failure::new(ErrorCode::Unavailable, "this worker's view of the ledger may be out of date"))
    }

    pub(crate) fn set_directory(&self, directory: Arc<WorkerDirectory>) {
        let previous = self.directory.send_replace(directory.clone());
        let departed = previous.members.iter().filter(|member| directory.get_member(member.id).is_none());
        let mut departures = self.departures.lock();
        departures.retain(|(_, time)| time.elapsed() < DEPARTURE_NOTICE_DURATION);
        departures.extend(departed.map(|member| (member.info.url.clone(), Instant::now())));
    }

    /// Returns up to `max_count` URLs of workers that are inactive or have just timed out. It omits one that an active
    /// worker has too, as after a restart or behind a load balancer.
    pub(crate) fn sample_out_of_service_urls(&self, max_count: usize) -> Vec<String> {
        let (directory, departures) = (self.get_directory(Side::Own), self.departures.lock());
        let inactive = directory.members.iter().filter(|member| !member.is_active()).map(|member| &member.info.url);
        let recent = departures.iter().filter(|(_, time)| time.elapsed() < DEPARTURE_NOTICE_DURATION);
        let urls = inactive.chain(recent.map(|(url, _)| url)).sample(&mut rand::rng(), max_count).into_iter();
        let is_served =
            |url: &String| directory.members.iter().any(|member| member.is_active() && member.info.url == *url);
        urls.filter(|url| !is_served(url)).cloned().collect()
    }

    pub(crate) fn get_state(&self) -> WorkerState {
        *self.state.borrow()
    }

    pub(crate) fn get_role(&self) -> WorkerRole {
        *self.role.borrow()
    }

    pub(crate) fn get_range(&self) -> RangeId {
        *self.range.borrow()
    }

    /// Resolves when this worker is cordoned.
    pub(crate) async fn wait_for_cordon(&self) {
        wait_for_value(&self.state, |state| state.get_fault()).await;
    }

    pub(crate) fn get_batch_interval(&self) -> Duration {
        self.get_status().map_or(Duration::ZERO, |status| status.get_batch_interval())
    }

    pub(crate) fn get_directory(&self, side: Side) -> Arc<WorkerDirectory> {
        self.select_directory(side).borrow().clone()
    }

    pub(crate) fn select_directory(&self, side: Side) -> &watch::Sender<Arc<WorkerDirectory>> {
        match side {
            Side::Own => &self.directory,
            Side::Peer => &self.peer_directory,
        }
    }

    /// Refuses uploads until the primary sends a status again.
    pub(crate) fn set_disconnected(&self) {
        self.status.send_modify(|status| {
            if let Some(status) = status {
                let status = Arc::make_mut(status);
                status.is_synchronized = false;
                status.refusal = Some((ErrorCode::Unavailable, DISCONNECTED_REASON.into()));
            }
        });
    }

    /// Returns whether no primary has sent a status since this worker started, or since [`Self::set_disconnected`].
    pub(crate) fn is_disconnected(&self) -> bool {
        let Ok(status) = self.get_status() else { return true };
        status.refusal.as_ref().is_some_and(|(_, reason)| reason == DISCONNECTED_REASON)
    }

    /// Returns whether sealed rounds leave no room for uploads.
    pub(crate) fn are_rounds_full(&self) -> bool {
        self.get_status().is_ok_and(|status| is_overloaded(&status))
    }

    /// Waits for at most `timeout` while sealed rounds leave no room for uploads.
    pub(crate) async fn wait_for_capacity(&self, timeout: Duration) {
        if self.are_rounds_full() {
            let _ = tokio::time::timeout(timeout, self.wait_for_status(|status| !is_overloaded(status))).await;
        }
    }

    /// Returns why uploads are refused.
    pub(crate) fn find_refusal(&self) -> Option<Failure> {
        self.get_status()
            .map_or_else(Some, |status| status.refusal.clone().map(|(code, detail)| Failure::new(code, detail)))
    }

    /// Resolves when a part of either operator is known to be unreachable.
    pub(crate) async fn wait_for_outage(&self) -> Failure {
        let status = self.wait_for_status(is_unavailable).await;
        Failure::new(ErrorCode::Unavailable, status.refusal.clone().map(|(_, detail)| detail).unwrap_or_default())
    }

    pub(crate) async fn wait_for_status(&self, predicate: impl Fn(&RoundStatus) -> bool) -> Arc<RoundStatus> {
        wait_for_value(&self.status, |status| status.clone().filter(|status| predicate(status))).await
    }
}

fn is_overloaded(status: &RoundStatus) -> bool {
    matches!(status.refusal, Some((ErrorCode::Overloaded, _)))
}

fn is_unavailable(status: &RoundStatus) -> bool {
    matches!(status.refusal, Some((ErrorCode::Unavailable, _)))
}

/// Waits until `select` returns something for the value in `channel`.
pub(crate) async fn wait_for_value<T, U>(channel: &watch::Sender<T>, select: impl Fn(&T) -> Option<U>) -> U {
    let mut receiver = channel.subscribe();
    loop {
        if let Some(value) = select(&receiver.borrow_and_update()) {
            return value;
        }
        receiver.changed().await.expect("`channel` is the sender");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn inactive_and_recently_departed_workers_are_out_of_service_unless_their_url_is_served() {
        let (view, mut directory) = (View::default(), crate::fixture::create_directory(4));
        for (member, url) in directory.members.iter_mut().zip(["shared", "shared", "draining", "departed"]) {
            member.info.url = url.into();
        }
        view.set_directory(Arc::new(directory.clone()));
        directory.members.pop();
        directory.members[1..].iter_mut().for_each(|member| member.state = WorkerState::Draining);
        view.set_directory(Arc::new(directory));
        assert_eq!(view.sample_out_of_service_urls(4), ["draining", "departed"]);
        tokio::time::advance(DEPARTURE_NOTICE_DURATION).await;
        assert_eq!(view.sample_out_of_service_urls(4), ["draining"]);
    }
}
