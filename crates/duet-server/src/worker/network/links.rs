//! Checks a link, and finds another route while it is broken.
//!
//! A check pings the target until it answers. While that ping is late it tries the other routes in turn: the control
//! connection, in case the bulk one is only congested; the target's socket address; and a few neighbors as proxies,
//! or the coordinators if there is no third worker.

use std::convert::Infallible;
use std::time::Duration;

use duet_control::{Fault, LinkState, Member, Route, TIMING, WorkerId, WorkerInfo, WorkerState};
use duet_transport::{Method, Padding, Side};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Link, Network};
use crate::api::{BulkPing, Ping};
use crate::worker::view::wait_for_value;

/// Each proxy that is asked opens a connection to the target, so a search asks only the best few neighbors.
const PROXY_CANDIDATE_COUNT: usize = 3;
/// A padded ping may take this many times the delay of a small one, because a congested link drops some of its packets.
const PADDED_PING_FACTOR: u32 = 5;

/// The result of pinging a worker through proxies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProxySearch {
    Found(Route),
    /// At least one worker has answered that it cannot reach the worker either.
    TargetUnreachable,
    /// No worker has answered, so the fault may be this worker's.
    NoAnswer,
}

impl Network {
    /// Returns whether the direct link to the worker `id` of this operator is not known to be late or broken.
    pub(crate) fn is_link_working(&self, id: WorkerId) -> bool {
        self.get_state((Side::Own, id)).is_working()
    }

    /// Returns whether the worker `id` of this operator is active, and its link working.
    pub(crate) fn is_available(&self, id: WorkerId) -> bool {
        self.is_link_working(id) && self.view.get_directory(Side::Own).get_member(id).is_some_and(Member::is_active)
    }

    /// Returns whether a check has found that no route to the worker `id` works. The check continues until one does.
    pub(crate) fn is_link_broken(&self, side: Side, id: WorkerId) -> bool {
        self.get_state((side, id)) == LinkState::Broken
    }

    /// Returns the number of links whose direct route does not work.
    pub(crate) fn count_faulty_links(&self) -> usize {
        self.own_routes.borrow().count_faulty_links() + self.peer_routes.borrow().count_faulty_links()
    }

    pub(super) fn get_state(&self, (side, id): Link) -> LinkState {
        self.get_routes(side).borrow().get_state(id)
    }

    /// Starts a check of `link`, unless one is in progress.
    pub(crate) fn request_check(&self, link @ (side, id): Link) {
        self.update_routes(side, |routes, _| {
            if routes.get_state(id) == LinkState::Working {
                routes.set_state(id, LinkState::Checking);
                self.check_sender.send(link).expect("this component holds the receiver");
            }
        });
    }

    /// Runs the requested checks.
    pub(super) async fn run_checks(&self) {
        let mut receiver = self.check_receiver.lock().await;
        futures::stream::poll_fn(|context| receiver.poll_recv(context))
            .for_each_concurrent(None, |link| self.check_link(link))
            .await;
    }

    /// Asks `proxies` at once to ping the target of `link`.
    pub(super) async fn search_proxies(&self, link: Link, proxies: impl IntoIterator<Item = Route>) -> ProxySearch {
        let ping_timeout = 3 * self.get_ping_delay(link.0);
        let request = BulkPing { padding: Padding::new(true) };
        let ping = async |proxy| (proxy, self.send_by_route(link, proxy, request.clone(), ping_timeout).await);
        let mut pings: FuturesUnordered<_> = proxies.into_iter().map(ping).collect();
        let mut result = ProxySearch::NoAnswer;
        while let Some((proxy, answer)) = pings.next().await {
            match answer {
                Ok(Ok(_)) => {
                    return ProxySearch::Found(proxy);
                }
                Ok(Err(_)) if matches!(proxy, Route::Proxy(_)) => result = ProxySearch::TargetUnreachable,
                _ => {}
            }
        }
        result
    }

    /// Returns the routes through workers for `link`. One proxy is in this worker's zone if possible, because a split
    /// between zones can cut off all neighbors.
    fn list_proxies(&self, link: Link) -> Vec<Route> {
        let is_candidate = |member: &Member| (Side::Own, member.id) != link;
        let is_local = |info: &WorkerInfo| info.shares_zone(&self.identity.info);
        let mut proxies = self.list_neighbors(Side::Own, is_candidate);
        proxies.truncate(PROXY_CANDIDATE_COUNT);
        if !proxies.iter().any(is_local) {
            let local_workers = self.list_neighbors(Side::Own, |member| is_candidate(member) && is_local(&member.info));
            proxies.extend(local_workers.into_iter().next());
        }
        proxies.iter().map(|info| Route::Proxy(info.get_id())).collect()
    }

    pub(super) fn list_coordinator_routes(&self) -> Vec<Route> {
        (0..self.get_coordinators().len()).map(Route::Coordinator).collect()
    }

    /// Returns the time after which a ping to the operator `side` is late.
    pub(super) fn get_ping_delay(&self, side: Side) -> Duration {
        self.get_routes(side).borrow().get_hedge_delay(BulkPing::NAME)
    }

    /// Ends when the direct route works, or the target no longer matters.
    async fn check_link(&self, link @ (side, id): Link) {
        let failure_signal = Notify::new();
        let wait_for_repair = async {
            // The periodic probe of an unused link is small.
            let mut is_padded = self.get_routes(side).borrow().has_calls(id);
            while !self
                .ping(link, Route::Direct, BulkPing { padding: Padding::new(is_padded) }, TIMING.ping_timeout)
                .await
            {
                is_padded = true;
                failure_signal.notify_one();
                sleep(TIMING.link_retry_delay).await;
            }
        };
        let find_other_routes = async {
            let _ = timeout(self.get_ping_delay(side), failure_signal.notified()).await;
            let ping =
                |is_padded, timeout| self.ping(link, Route::Direct, Ping { padding: Padding::new(is_padded) }, timeout);
            let delay = self.get_ping_delay(side);
            if !(ping(false, delay).await && ping(true, PADDED_PING_FACTOR * delay).await) {
                match self.maintain_route(link).await {}
            }
        };
        // The checks of a worker that is cordoned for its links continue, because the primary's table of links needs them.
        let is_relevant =
            |state: WorkerState| state.get_fault().is_none() || side == Side::Own && has_link_fault(state);
        let wait_for_removal = wait_for_value(self.view.select_directory(side), |directory| {
            (!directory.get_member(id).is_some_and(|member| is_relevant(member.state))).then_some(())
        });
        tokio::select! {
            () = wait_for_repair => {}
            () = find_other_routes => {}
            () = wait_for_removal => {}
        }
        self.set_state(link, LinkState::Working);
    }

    /// Keeps the state of a link without a direct route current, and reports a target that no neighbor reaches either.
    async fn maintain_route(&self, link @ (side, id): Link) -> Infallible {
        self.set_state(link, LinkState::Late);
        loop {
            let next_time = Instant::now() + TIMING.link_retry_delay;
            let request = BulkPing { padding: Padding::new(true) };
            let search = match self.ping(link, Route::Socket, request, self.get_ping_delay(side)).await {
                true => ProxySearch::Found(Route::Socket),
                false => self.find_proxy(link).await,
            };
            self.set_state(
                link,
                if let ProxySearch::Found(route) = search { LinkState::Rerouted(route) } else { LinkState::Broken },
            );
            // Without a proxy's answer the cause can be this worker's load, unless its links are known to be faulty.
            if search == ProxySearch::TargetUnreachable || has_link_fault(self.view.get_state()) {
                self.update_routes(side, |routes, _| routes.confirm_broken_link(id));
            }
            sleep_until(next_time).await;
        }
    }

    /// Keeps a proxy that works, because the calls in progress are repeated by each new route.
    /// Coordinators carry calls only within their operator, and only while no worker is a candidate.
    async fn find_proxy(&self, link @ (side, _): Link) -> ProxySearch {
        let mut proxies = self.list_proxies(link);
        if proxies.is_empty() && side == Side::Own {
            proxies = self.list_coordinator_routes();
        }
        if let Some(proxy) = self.get_state(link).get_route()
            && (matches!(proxy, Route::Proxy(_)) || proxies.contains(&proxy))
            && let search @ ProxySearch::Found(_) = self.search_proxies(link, [proxy]).await
        {
            return search;
        }
        self.search_proxies(link, proxies).await
    }

    /// Returns whether the target of `link` answers `request` by `route`.
    async fn ping<M: Method>(&self, link @ (side, id): Link, route: Route, request: M, timeout: Duration) -> bool {
        let start_time = Instant::now();
        let is_answered = self.send(link, route, request, timeout).await.is_ok();
        if is_answered {
            self.update_routes(side, |routes, now| {
                routes.record_answer(now, id);
                routes.record_latency(BulkPing::NAME, start_time.elapsed());
            });
        }
        is_answered
    }

    fn set_state(&self, link @ (side, id): Link, state: LinkState) {
        let mut previous = state;
        self.get_routes(side).send_if_modified(|routes| {
            previous = routes.set_state(id, state);
            previous != state
        });
        let address = || self.describe_link(link);
        match state {
            _ if state == previous => {}
            LinkState::Rerouted(Route::Proxy(proxy)) => {
                let proxy = self.describe_link((Side::Own, proxy));
                tracing::warn!(address = address(), proxy, "using a proxy around a broken link");
            }
            LinkState::Rerouted(Route::Coordinator(index)) => {
                let proxy = &self.get_coordinators()[index];
                tracing::warn!(address = address(), proxy, "using a coordinator as a proxy around a broken link");
            }
            LinkState::Rerouted(_) => tracing::warn!(address = address(), "using a worker's IP address for its name"),
            LinkState::Broken => tracing::warn!(address = address(), "no route to a worker works"),
            LinkState::Working | LinkState::Checking | LinkState::Late => {}
        }
    }
}

pub(super) fn has_link_fault(state: WorkerState) -> bool {
    state.get_fault().is_some_and(Fault::is_link_fault)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use duet_protocol::{Party, Payload};
    use duet_transport::{Client, EncodedCall, RpcError};
    use futures::FutureExt;

    use super::*;
    use crate::Monitor;
    use crate::fixture::{create_deployment, create_directory};
    use crate::stall::StallMonitor;
    use crate::worker::compute::Compute;
    use crate::worker::{Identity, Shared};

    #[tokio::test(start_paused = true)]
    async fn a_worker_across_a_split_between_two_large_zones_is_reported() {
        let mut directory = create_directory(34);
        for (index, member) in directory.members.iter_mut().enumerate() {
            member.info.zone = format!("zone-{}", index % 2);
        }
        let local_addresses =
            Vec::from_iter(directory.members.iter().step_by(2).map(|member| member.info.address.clone()));
        // A worker of this zone answers a `ProxyCall` with the failure of its own call.
        let client = Client::with_carrier(Arc::new(move |call: EncodedCall| {
            let error = RpcError::NotSent("the zones are split".into());
            let answer = borsh::to_vec(&Err::<Payload, _>(&error)).unwrap().into();
            std::future::ready(if local_addresses.contains(&call.address) { Ok(answer) } else { Err(error) }).boxed()
        }));
        let identity = Identity::new(Party::Leader, directory.members[0].info.clone(), create_deployment());
        let (compute, meters) = (
            Compute::create_inline(|| Duration::ZERO),
            (StallMonitor::start_task(), Arc::new(|_| Default::default()) as _),
        );
        let shared = Shared::new(identity, client, compute, meters, Monitor::default());
        let target = directory.members[1].id;
        shared.view.set_directory(Arc::new(directory));

        timeout(TIMING.probe_interval, shared.network.check_link((Side::Own, target))).await.unwrap_err();
        assert_eq!(shared.network.create_link_report().unreachable_workers, [target]);
    }
}
