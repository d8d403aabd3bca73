//! The calling side: chooses a worker's route to its primary.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use duet_control::{WorkerDirectory, WorkerId};
use duet_protocol::{encode, hash_bytes};
use duet_transport::{Client, RpcError, Side};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::batch::ForwardedMethod;
use super::list_gateways;
use crate::PrimaryClient;
use crate::api::{Forward, Ping};
use crate::primary::retry_call;

/// The most gateways that a worker tries before it calls the primary itself.
const MAX_CANDIDATE_COUNT: usize = 3;
/// A primary can serve this many workers directly, and that route is the surest when bulk transfers congest the
/// gateways. Each multiple of it adds one candidate.
const DIRECT_WORKER_COUNT: usize = 128;
/// A gateway that has answered nothing for this long is pinged, which tells its failure from a slow primary. Reports are
/// normally answered more often.
const PING_DELAY: Duration = Duration::from_millis(800);
/// Leaves the worker time to register through another gateway before the primary times it out.
const PING_TIMEOUT: Duration = Duration::from_millis(1200);
/// A gateway that failed is pinged this often, and avoided until it answers.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(10);

/// Calls the primary through a gateway if the operator has a working one, and otherwise directly.
pub(crate) struct Uplink {
    pub(crate) direct: Arc<PrimaryClient>,
    client: Client,
    id: WorkerId,
    routes: watch::Sender<Routes>,
    answer_time: Mutex<Instant>,
}

#[derive(Default)]
struct Routes {
    /// The addresses of this worker's gateways, best first.
    candidates: Vec<String>,
    suspects: HashSet<String>,
}

impl Uplink {
    pub(crate) fn new(direct: Arc<PrimaryClient>, client: Client, id: WorkerId) -> Self {
        Self { direct, client, id, routes: watch::Sender::default(), answer_time: Mutex::new(Instant::now()) }
    }

    pub(crate) fn set_directory(&self, directory: &WorkerDirectory) {
        self.routes.send_modify(|routes| {
            routes.candidates = rank_gateways(directory, self.id);
            routes.suspects.retain(|address| routes.candidates.contains(address));
        });
    }

    /// See [`PrimaryClient::call`].
    pub(crate) async fn call<M: ForwardedMethod>(&self, request: M, timeout: Duration) -> Result<M::Output, RpcError> {
        let deadline = Instant::now() + timeout;
        match self.call_gateway(&request, deadline).await {
            Some(result) => result,
            None => self.direct.call(request, deadline - Instant::now()).await,
        }
    }

    /// See [`PrimaryClient::call_as_heartbeat`].
    pub(crate) async fn call_as_heartbeat<M: ForwardedMethod>(
        &self,
        request: M,
        timeout: Duration,
    ) -> Result<M::Output, RpcError> {
        let deadline = Instant::now() + timeout;
        match self.call_gateway(&request, deadline).await {
            Some(result) => result,
            None => self.direct.call_as_heartbeat(request, deadline - Instant::now()).await,
        }
    }

    /// See [`PrimaryClient::call_with_retry`].
    pub(crate) async fn call_with_retry<M: ForwardedMethod>(
        &self,
        request: M,
        total_timeout: Duration,
    ) -> Result<M::Output, RpcError> {
        retry_call(total_timeout, |timeout| self.call(request.clone(), timeout)).await
    }

    /// Behind a gateway, this worker does not learn of a new primary, and would call the old one on becoming a gateway.
    pub(crate) fn handle_session_end(&self) {
        if self.find_gateway().is_some() {
            self.direct.forget_primary();
        }
    }

    /// Resolves when a call has somewhere to go.
    pub(crate) async fn wait_for_route(&self) {
        if self.find_gateway().is_none() {
            self.direct.find_primary().await;
        }
    }

    /// Tracks which gateways are alive, until the future is dropped.
    pub(crate) async fn run_pings(&self) {
        tokio::join!(self.detect_failures(), self.detect_recoveries());
    }

    async fn detect_recoveries(&self) {
        loop {
            sleep(RECOVERY_INTERVAL).await;
            let suspects = self.routes.borrow().suspects.clone();
            for address in suspects {
                if self.client.call(Side::Own, &address, Ping {}, PING_TIMEOUT).await.is_ok() {
                    self.routes.send_modify(|routes| _ = routes.suspects.remove(&address));
                }
            }
        }
    }

    async fn detect_failures(&self) {
        loop {
            let answer_time = *self.answer_time.lock();
            sleep_until(answer_time + PING_DELAY).await;
            if *self.answer_time.lock() != answer_time {
                continue;
            }
            if let Some(address) = self.find_gateway()
                && let Err(error) = self.client.call(Side::Own, &address, Ping {}, PING_TIMEOUT).await
                && *self.answer_time.lock() == answer_time
            {
                self.record_failure(address, &error);
            }
            *self.answer_time.lock() = Instant::now();
        }
    }

    /// Returns `None` if no gateway has passed `request` on.
    async fn call_gateway<M: ForwardedMethod>(
        &self,
        request: &M,
        deadline: Instant,
    ) -> Option<Result<M::Output, RpcError>> {
        while let Some(address) = self.find_gateway() {
            let forward = Forward { call: request.clone().into_call() };
            let mut routes = self.routes.subscribe();
            let result = tokio::select! {
                result = self.client.call(Side::Own, &address, forward, deadline - Instant::now()) => {
                    if let Err(error @ RpcError::NoAnswer(_)) = &result {
                        self.record_failure(address.clone(), error);
                    }
                    result
                }
                () = async { _ = routes.wait_for(|routes| routes.suspects.contains(&address)).await } => {
                    Err(RpcError::NoAnswer(format!("the gateway {address} has failed")))
                }
            };
            match result.inspect(|_| *self.answer_time.lock() = Instant::now()).flatten() {
                Err(error @ RpcError::NotSent(_)) if Instant::now() < deadline => self.record_failure(address, &error),
                result => {
                    let create_error = || RpcError::NoAnswer(format!("{address} returned another method's reply"));
                    return Some(result.and_then(|reply| M::extract_output(reply).ok_or_else(create_error)));
                }
            }
        }
        None
    }

    fn find_gateway(&self) -> Option<String> {
        let routes = self.routes.borrow();
        routes.candidates.iter().find(|address| !routes.suspects.contains(*address)).cloned()
    }

    fn record_failure(&self, address: String, error: &RpcError) {
        tracing::warn!(address, %error, "avoiding a gateway");
        self.routes.send_modify(|routes| _ = routes.suspects.insert(address));
    }
}

/// Returns the gateways of the worker `id`, best first. With rendezvous hashing, the loss of one gateway moves only its
/// own workers, and spreads them over the others. A gateway uses itself, so it leaves the directory if it cannot reach
/// the primary.
fn rank_gateways(directory: &WorkerDirectory, id: WorkerId) -> Vec<String> {
    let mut gateways = list_gateways(directory);
    gateways.sort_by_cached_key(|gateway| (gateway.id != id, hash_bytes(&encode(&(id, gateway.id)))));
    let candidate_count = directory.members.len().div_ceil(DIRECT_WORKER_COUNT).min(MAX_CANDIDATE_COUNT);
    gateways.iter().take(candidate_count).map(|gateway| gateway.info.address.clone()).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::fixture::create_directory;

    #[test]
    fn the_workers_of_a_failed_gateway_spread_over_the_others() {
        let directory = create_directory(400);
        let routes: Vec<_> = directory.members.iter().map(|member| rank_gateways(&directory, member.id)).collect();
        for gateway in list_gateways(&directory) {
            let served: Vec<_> = routes.iter().filter(|route| route[0] == gateway.info.address).collect();
            assert_eq!(rank_gateways(&directory, gateway.id)[0], gateway.info.address);
            let successors: BTreeSet<_> = served.iter().map(|route| &route[1]).collect();
            assert!((10..=50).contains(&served.len()), "a gateway serves {} of 400 workers", served.len());
            assert!(successors.len() >= 7, "the workers move to {} gateways", successors.len());
        }
    }
}
