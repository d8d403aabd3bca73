//! Sends a call by whichever route works, and repeats it to another worker when it is late.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{Fault, Member, Route, TIMING, WorkerDirectory, WorkerId, WorkerInfo};
use duet_protocol::Payload;
use duet_protocol::http::ErrorCode;
use duet_transport::{Method, Role, RpcError, Side};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};

use super::links::ProxySearch;
use super::{Link, Network};
use crate::Failure;
use crate::api::{CoordinatorProxyCall, ProxiedCall, ProxyCall, decode_proxied_response, encode_proxied_request};
use crate::worker::view::wait_for_value;

/// The most workers that one hedged call tries.
const MAX_ATTEMPTS: usize = 4;
/// After this many refusals for overload the other workers are probably full too, and each attempt sends the request again.
const MAX_OVERLOAD_REFUSALS: usize = 2;

impl Network {
    /// Sends an idempotent `request` to the worker `id`, through a proxy if the direct link is or becomes broken. It fails
    /// at once if no route is known to work, and as soon as the worker is cordoned or has left the directory.
    pub(crate) async fn call_worker<M: Method + Clone>(
        &self,
        side: Side,
        id: WorkerId,
        request: M,
        timeout: Duration,
    ) -> Result<M::Response, RpcError> {
        self.call_while((side, id), request, timeout, |member| member.state.get_fault().is_none()).await
    }

    /// Like [`Self::call_worker`], also for a cordoned worker. If the target is across a split of this operator's workers,
    /// a coordinator carries the call.
    pub(crate) async fn call_cordoned_worker<M: Method + Clone>(
        &self,
        side: Side,
        id: WorkerId,
        request: M,
        timeout: Duration,
    ) -> Result<M::Response, RpcError> {
        let (link, directory) = ((side, id), self.view.get_directory(side));
        let fault = directory.get_member(id).and_then(|member| member.state.get_fault());
        if side == Side::Own
            && fault == Some(Fault::Unreachable)
            && let ProxySearch::Found(route) = self.search_proxies(link, self.list_coordinator_routes()).await
        {
            return self.send(link, route, request, timeout).await;
        }
        self.call_while(link, request, timeout, |_| true).await
    }

    /// Sends `request` at most once to the worker `id` of this operator, and gives up as soon as the link is in doubt.
    pub(crate) async fn call_once<M: Method>(
        &self,
        id: WorkerId,
        request: M,
        timeout: Duration,
    ) -> Result<M::Response, RpcError> {
        let link = (Side::Own, id);
        tokio::select! {
            biased;
            result = self.send_and_watch(link, Route::Direct, request, timeout) => result,
            () = wait_for_value(&self.own_routes, |routes| (!routes.get_state(id).is_working()).then_some(())) => {
                Err(RpcError::NoAnswer(format!("{} does not answer", self.describe_link(link))))
            }
        }
    }

    /// Sends an idempotent `request` to the first of `candidates`, and to the next whenever one fails, or is late while
    /// others are not. Returns the first success and the worker that it came from.
    pub(crate) async fn call_hedged<M, T>(
        &self,
        side: Side,
        candidates: &[WorkerInfo],
        request: M,
    ) -> Result<(WorkerId, T), Failure>
    where
        M: Method<Response = Result<T, Failure>> + Clone,
    {
        let hedge_delay = self.get_routes(side).borrow().get_hedge_delay(M::NAME);
        let attempt = async |id: WorkerId, request: M| {
            let start_time = Instant::now();
            (id, self.call_worker(side, id, request, TIMING.attempt_timeout).await, start_time.elapsed())
        };
        let mut failure =
            Failure::new(ErrorCode::Unavailable, "an operator has too few workers that can take the request");
        let mut attempts = FuturesUnordered::new();
        let mut tried: Vec<WorkerId> = Vec::new();
        let (mut needs_attempt, mut attempt_time) = (true, Instant::now());
        let (mut candidates, mut refusal_count) = (&candidates[..candidates.len().min(MAX_ATTEMPTS)], 0);
        loop {
            if let Some(id) = candidates.get(tried.len()).map(WorkerInfo::get_id) {
                if let Some(&previous) = tried.last() {
                    self.update_routes(side, |routes, now| routes.record_suspicion(now, previous));
                    self.metrics.hedged_calls.inc_by(needs_attempt.into());
                }
                if needs_attempt {
                    attempt_time = Instant::now();
                    tried.push(id);
                    attempts.push(attempt(id, request.clone()));
                }
            }
            tokio::select! {
                finished = attempts.next() => {
                    let Some((id, result, latency)) = finished else { return Err(failure) };
                    if matches!(result, Ok(Ok(_))) || latency >= TIMING.attempt_timeout {
                        self.update_routes(side, |routes, now| routes.record_attempt(now, M::NAME, latency));
                    }
                    failure = match result {
                        Ok(Ok(output)) => {
                            self.update_routes(side, |routes, _| routes.record_latency(M::NAME, latency));
                            return Ok((id, output));
                        }
                        Ok(Err(refusal)) => refusal,
                        Err(error) => Failure::from_outage("a worker is unreachable", error),
                    };
                    refusal_count += usize::from(failure.code == ErrorCode::Overloaded);
                    if refusal_count >= MAX_OVERLOAD_REFUSALS {
                        candidates = &candidates[..tried.len()];
                    }
                    needs_attempt = true;
                }
                () = sleep(hedge_delay) => {
                    let duration = attempt_time.elapsed();
                    if attempts.len() > 1 && attempts.len() == candidates.len() {
                        // Every candidate is late, which other calls can use before any of them answers.
                        self.update_routes(side, |routes, now| routes.record_pending_attempt(now, M::NAME, duration));
                    }
                    let routes = self.get_routes(side).borrow();
                    needs_attempt = routes.should_hedge_attempt(self.get_time(), M::NAME, duration);
                }
            }
        }
    }

    /// A proxy uses no second proxy, so a call cannot go in a circle.
    pub(super) async fn handle_proxy_call(self: Arc<Self>, call: ProxyCall) -> Result<Result<Payload, RpcError>> {
        let ProxyCall { is_peer, target, method_name, request, timeout_ms } = call;
        let link @ (side, _) = (if is_peer { Side::Peer } else { Side::Own }, target);
        let send = async {
            let address = self.find_address(link, self.get_state(link).get_route() == Some(Route::Socket))?;
            let timeout = Duration::from_millis(timeout_ms);
            self.client
                .call_encoded((side, Role::Worker), &address, &method_name, request.0, timeout)
                .await
                .map(Payload)
        };
        Ok(send.await)
    }

    /// Sends `request` once by `route`.
    pub(super) async fn send<M: Method>(
        &self,
        link: Link,
        route: Route,
        request: M,
        timeout: Duration,
    ) -> Result<M::Response, RpcError> {
        self.send_by_route(link, route, request, timeout).await?
    }

    /// The outer error is that of this worker's call, and the inner one that of a proxy's call to the target.
    pub(super) async fn send_by_route<M: Method>(
        &self,
        link @ (side, target): Link,
        route: Route,
        request: M,
        timeout: Duration,
    ) -> Result<Result<M::Response, RpcError>, RpcError> {
        let find_address = |link| self.find_address(link, self.get_state(link).get_route() == Some(Route::Socket));
        // The proxy gives up first, so that its answer tells its own failure from the target's.
        let timeout_ms = (timeout.as_millis() * 2 / 3) as u64;
        let response = match route {
            Route::Direct | Route::Socket => {
                let address = self.find_address(link, route == Route::Socket)?;
                return self.client.call(side, &address, request, timeout).await.map(Ok);
            }
            Route::Proxy(proxy) => {
                let (method_name, request) = encode_proxied_request(&request);
                let call = ProxyCall { is_peer: side == Side::Peer, target, method_name, request, timeout_ms };
                self.client.call(Side::Own, &find_address((Side::Own, proxy))?, call, timeout).await?
            }
            Route::Coordinator(index) => {
                let (method_name, request) = encode_proxied_request(&request);
                let call = ProxiedCall { method_name, request };
                let call = CoordinatorProxyCall { address: self.find_address(link, false)?, call, timeout_ms };
                self.client.call(Side::Own, &self.get_coordinators()[index], call, timeout).await?
            }
        };
        Ok(response.and_then(decode_proxied_response::<M>))
    }

    pub(super) fn get_coordinators(&self) -> &[String] {
        &self.identity.deployment.get_profile(self.identity.party).coordinators
    }

    /// Calls the target of `link` for as long as it is a member that satisfies `is_callable`.
    async fn call_while<M: Method + Clone>(
        &self,
        link @ (side, id): Link,
        request: M,
        timeout: Duration,
        is_callable: impl Fn(&Member) -> bool,
    ) -> Result<M::Response, RpcError> {
        let has_left =
            |directory: &Arc<WorkerDirectory>| (!directory.get_member(id).is_some_and(&is_callable)).then_some(());
        let describe = || format!("{} is cordoned or gone", self.describe_link(link));
        if has_left(&self.view.get_directory(side)).is_some() {
            return Err(RpcError::NotSent(describe()));
        }
        tokio::select! {
            result = self.try_routes(link, request, timeout) => result,
            () = wait_for_value(self.view.select_directory(side), has_left) => Err(RpcError::NoAnswer(describe())),
        }
    }

    /// Sends `request` by the link's route, and again by each other route that a check finds before an answer arrives.
    async fn try_routes<M: Method + Clone>(
        &self,
        link @ (side, id): Link,
        request: M,
        timeout: Duration,
    ) -> Result<M::Response, RpcError> {
        let deadline = Instant::now() + timeout;
        let mut routes = self.get_routes(side).subscribe();
        let (mut attempts, mut tried, mut last_error) = (FuturesUnordered::new(), Vec::new(), None);
        loop {
            let state = routes.borrow_and_update().get_state(id);
            if let Some(route) = state.get_route().filter(|route| !tried.contains(route)) {
                tried.push(route);
                attempts.push(self.send_and_watch(link, route, request.clone(), deadline - Instant::now()));
            }
            if attempts.is_empty() && (!state.is_undecided() || Instant::now() >= deadline) {
                let create_error = || RpcError::NotSent(format!("no route to {} works", self.describe_link(link)));
                return Err(last_error.unwrap_or_else(create_error));
            }
            tokio::select! {
                Some(result) = attempts.next() => match result {
                    Err(error @ RpcError::NotSent(_)) => _ = last_error.get_or_insert(error),
                    Err(error @ RpcError::NoAnswer(_)) => last_error = Some(error),
                    result => return result,
                },
                _ = routes.changed() => {}
                () = sleep_until(deadline), if attempts.is_empty() => {}
            }
        }
    }

    /// Like [`Self::send`], and has the link checked if the target stays silent or the call fails.
    async fn send_and_watch<M: Method>(
        &self,
        link @ (side, id): Link,
        route: Route,
        request: M,
        timeout: Duration,
    ) -> Result<M::Response, RpcError> {
        self.update_routes(side, |routes, _| routes.start_call(id));
        let _guard = scopeguard::guard((), |()| self.update_routes(side, |routes, _| routes.end_call(id)));
        let result = tokio::select! {
            result = self.send(link, route, request, timeout) => result,
            never = self.check_while_silent(link) => match never {},
        };
        match result {
            Ok(_) | Err(RpcError::Failed(_)) => self.update_routes(side, |routes, now| routes.record_answer(now, id)),
            Err(_) => self.request_check(link),
        }
        result
    }

    async fn check_while_silent(&self, link @ (side, id): Link) -> Infallible {
        let mut start_time = self.get_time();
        loop {
            let check_time = self.get_routes(side).borrow().get_check_time(id, start_time);
            if self.get_time() < check_time {
                sleep_until(self.start_time + check_time).await;
            } else {
                self.request_check(link);
                start_time = self.get_time();
            }
        }
    }

    fn find_address(&self, (side, id): Link, is_socket: bool) -> Result<String, RpcError> {
        let directory = self.view.get_directory(side);
        let info = directory.get_member(id).map(|member| &member.info);
        let address = info.and_then(|info| if is_socket { info.socket_address.as_ref() } else { Some(&info.address) });
        address.cloned().ok_or_else(|| RpcError::NotSent(format!("the directory has no such address of {id:?}")))
    }

    pub(super) fn describe_link(&self, link: Link) -> String {
        self.find_address(link, false).unwrap_or_else(|_| format!("{:?}", link.1))
    }
}
