//! Sends a batch to the least busy of a few workers.
//!
//! A worker has only a few batches in progress, so its own calls say little about its neighbors' queues. Asking costs a
//! round trip, and a batch that lands behind others costs several passes. A worker that does not answer is also avoided.

use std::time::Duration;

use duet_control::{Member, TIMING, WorkerId, WorkerInfo};
use duet_transport::{Method, Side};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use super::Network;
use crate::Failure;
use crate::api::GetBacklog;

/// With this many choices, queues stay short at 95% utilization.
const CHOICE_COUNT: usize = 3;
/// A smaller batch takes little longer than the questions would.
const MIN_BALANCED_REQUESTS: usize = 4;
/// The other answers may take this much longer than the first.
const ANSWER_SPREAD: Duration = Duration::from_millis(20);

impl Network {
    /// Like [`Self::call_hedged`], for a batch of `request_count` requests of phones.
    pub(crate) async fn call_least_busy<M, T>(
        &self,
        side: Side,
        mut candidates: Vec<WorkerInfo>,
        request: M,
        request_count: usize,
    ) -> Result<(WorkerId, T), Failure>
    where
        M: Method<Response = Result<T, Failure>> + Clone,
    {
        let choice_count =
            candidates.iter().take(CHOICE_COUNT).take_while(|info| self.is_healthy(side, info.get_id())).count();
        if request_count >= MIN_BALANCED_REQUESTS && choice_count > 1 {
            let index = self.find_least_busy(side, &candidates[..choice_count], request_count as u32).await;
            candidates[..=index].rotate_right(1);
        }
        self.call_hedged(side, &candidates, request).await
    }

    /// A worker that fails every batch at once has no backlog.
    pub(crate) fn is_healthy(&self, side: Side, worker: WorkerId) -> bool {
        self.get_routes(side).borrow().is_healthy(self.get_time(), worker)
    }

    /// Returns the index of the one of `choices` that would finish a batch of `request_count` requests first.
    async fn find_least_busy(&self, side: Side, choices: &[WorkerInfo], request_count: u32) -> usize {
        let directory = self.view.get_directory(side);
        let get_backlog = async |(index, id): (usize, WorkerId)| {
            let backlog = self.call_worker(side, id, GetBacklog {}, TIMING.ping_timeout).await.ok()?;
            let weight = directory.get_member(id).map_or(Member::MEDIAN_WEIGHT, |member| member.weight.max(1));
            Some((index, backlog, backlog.saturating_add(request_count).saturating_mul(Member::MEDIAN_WEIGHT) / weight))
        };
        let mut answers = FuturesUnordered::new();
        for choice in choices.iter().map(WorkerInfo::get_id).enumerate() {
            answers.push(get_backlog(choice));
        }
        let (mut deadline, mut best) = (Instant::now() + TIMING.min_hedge_delay, (u32::MAX, 0));
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            match answer {
                Some((index, 0, _)) => return index,
                Some((index, _, cost)) => {
                    (deadline, best) = (deadline.min(Instant::now() + ANSWER_SPREAD), best.min((cost, index)));
                }
                None => {}
            }
        }
        best.1
    }
}
