//! Calls to other workers: which to choose, and what to do when one is slow or gone.

use std::collections::HashMap;
use std::time::Duration;

use duet_control::{Member, WorkerId, WorkerInfo};
use duet_protocol::http::ErrorCode;
use duet_transport::{Method, RpcError, Side};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Network;
use super::reachability::Link;
use crate::Failure;
use crate::worker::view::wait_for_value;

/// The number of workers of each operator that this one sends uploads to. It bounds the connections, and makes the
/// recovery from this worker's loss parallel.
const NEIGHBOR_COUNT: usize = 8;
/// The most workers that one hedged call tries.
const MAX_ATTEMPTS: usize = 4;
/// A call is repeated to another worker when it has taken this many times the usual latency, or the minimum.
const HEDGE_FACTOR: u32 = 4;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(400);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(4);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(15);
/// A worker that failed or was overtaken is chosen last for this long, by when the primary has timed it out.
const SUSPICION_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Peers {
    states: Mutex<HashMap<Link, PeerState>>,
    /// The moving average of each method's latency.
    latencies: Mutex<HashMap<&'static str, Duration>>,
}

#[derive(Default)]
struct PeerState {
    call_count: u32,
    failure_time: Option<Instant>,
}

/// Counts a call as in progress until it is dropped.
struct CallGuard<'a>(&'a Peers, Link);

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.0.update_state(self.1, |state| state.call_count -= 1);
    }
}

impl Peers {
    fn update_state<T>(&self, key: Link, update: impl FnOnce(&mut PeerState) -> T) -> T {
        update(self.states.lock().entry(key).or_default())
    }

    fn start_call(&self, key: Link) -> CallGuard<'_> {
        self.update_state(key, |state| state.call_count += 1);
        CallGuard(self, key)
    }

    /// Orders workers by suspicion, then by load, at random in proportion to their weights.
    fn rank_member(&self, side: Side, member: &Member) -> (bool, u32) {
        self.update_state((side, member.id), |state| {
            let is_suspect = state.failure_time.is_some_and(|time| time.elapsed() < SUSPICION_DURATION);
            (is_suspect, (state.call_count * 1024 + rand::random_range(0..1024)) / member.weight)
        })
    }
}

impl Network {
    /// Returns this worker's neighbors in the operator `side` that satisfy `filter`, best first. Within its own
    /// operator these are other workers, in other zones where possible.
    pub(crate) fn list_neighbors(&self, side: Side, filter: impl Fn(&Member) -> bool) -> Vec<WorkerInfo> {
        let (own_directory, directory) = (self.view.get_directory(Side::Own), self.view.get_directory(side));
        let first_index = own_directory.locate_member(self.identity.id) * directory.members.len()
            / own_directory.members.len().max(1);
        let shares_zone = |member: &Member| side == Side::Own && member.info.shares_zone(&self.identity.info);
        let is_self = |member: &Member| side == Side::Own && member.id == self.identity.id;
        let mut neighbors: Vec<&Member> = directory
            .rotate_members(first_index)
            .filter(|member| member.weight > 0 && !is_self(member) && filter(member))
            .collect();
        neighbors.sort_by_key(|member| shares_zone(member));
        neighbors.truncate(NEIGHBOR_COUNT);
        neighbors.sort_by_cached_key(|member| {
            let (is_suspect, load) = self.peers.rank_member(side, member);
            (self.reachability.is_broken((side, member.id)), is_suspect, shares_zone(member), load)
        });
        neighbors.into_iter().map(|member| member.info.clone()).collect()
    }

    /// Calls the worker `id`. It fails at once if the link is broken, and as soon as its primary has timed it out.
    pub(crate) async fn call_worker<M: Method>(
        &self,
        side: Side,
        id: WorkerId,
        request: M,
        timeout: Duration,
    ) -> Result<M::Response, RpcError> {
        if self.reachability.is_broken((side, id)) {
            return Err(RpcError::NotSent(format!("the link to {id:?} is broken")));
        }
        self.attempt_call(side, id, request, timeout).await
    }

    /// Like [`Self::call_worker`], but also over a broken link.
    pub(crate) async fn attempt_call<M: Method>(
        &self,
        side: Side,
        id: WorkerId,
        request: M,
        timeout: Duration,
    ) -> Result<M::Response, RpcError> {
        let directory = self.view.get_directory(side);
        let member =
            directory.get_member(id).ok_or_else(|| RpcError::NotSent(format!("{id:?} is not in the directory")))?;
        let address = &member.info.address;
        let _guard = self.peers.start_call((side, id));
        let start_time = Instant::now();
        let result = tokio::select! {
            result = self.client.call(side, address, request, timeout) => result,
            () = wait_for_value(self.view.select_directory(side), |directory| directory.get_member(id).is_none().then_some(())) => {
                Err(RpcError::NoAnswer(format!("{address} has left the directory")))
            }
        };
        self.reachability.record_result((side, id), start_time, result.as_ref().err());
        result
    }

    /// Sends an idempotent `request` to the first of `candidates`, and to the next whenever one fails or is slow.
    /// Returns the first success and the worker that it came from.
    pub(crate) async fn call_hedged<M, T>(
        &self,
        side: Side,
        candidates: &[WorkerInfo],
        request: M,
    ) -> Result<(WorkerId, T), Failure>
    where
        M: Method<Response = Result<T, Failure>> + Clone,
    {
        let usual_latency = self.peers.latencies.lock().get(M::NAME).copied();
        let hedge_delay = usual_latency.map_or(MAX_HEDGE_DELAY / 2, |latency| HEDGE_FACTOR * latency);
        let attempt = async |id: WorkerId, request: M| {
            let start_time = Instant::now();
            (id, self.call_worker(side, id, request, ATTEMPT_TIMEOUT).await, start_time.elapsed())
        };
        let mut failure =
            Failure::new(ErrorCode::Unavailable, "an operator has too few workers that can take the request");
        let mut attempts = FuturesUnordered::new();
        let mut tried: Vec<WorkerId> = Vec::new();
        loop {
            if let Some(id) = candidates.get(tried.len()).filter(|_| tried.len() < MAX_ATTEMPTS).map(WorkerInfo::get_id)
            {
                if let Some(&previous) = tried.last() {
                    self.peers.update_state((side, previous), |state| state.failure_time = Some(Instant::now()));
                    self.metrics.hedged_calls.inc();
                }
                tried.push(id);
                attempts.push(attempt(id, request.clone()));
            }
            tokio::select! {
                finished = attempts.next() => match finished {
                    Some((id, Ok(Ok(output)), latency)) => {
                        let average = usual_latency.map_or(latency, |usual| (7 * usual + latency) / 8);
                        self.peers.latencies.lock().insert(M::NAME, average);
                        return Ok((id, output));
                    }
                    Some((_, Ok(Err(refusal)), _)) => failure = refusal,
                    Some((_, Err(error), _)) => failure = Failure::from_outage("a worker is unreachable", error),
                    None => return Err(failure),
                },
                () = sleep(hedge_delay.clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)) => {}
            }
        }
    }
}
