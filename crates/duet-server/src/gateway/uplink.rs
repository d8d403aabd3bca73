//! The calling side: chooses a worker's route to its primary.

use std::sync::Arc;
use std::time::Duration;

use duet_control::{TIMING, WorkerDirectory, WorkerId};
use duet_protocol::{encode, hash_bytes};
use duet_transport::RpcError;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::{Forwarder, list_gateways};
use crate::PrimaryClient;
use crate::api::{Forward, ForwardedMethod};
use crate::primary::retry_call;
use crate::worker::Network;

/// The most gateways that a worker tries before it calls the primary itself, and the most proxies for those calls.
const MAX_CANDIDATE_COUNT: usize = 3;
/// A primary can serve this many workers directly, and that route is the surest when bulk transfers congest the
/// gateways. Each multiple of it adds one candidate.
const DIRECT_WORKER_COUNT: usize = 128;
/// A larger call, which is the registration of a worker with thousands of blobs, goes to the primary directly. So a
/// batch of 100 calls stays within the size limit of a message.
const MAX_FORWARDED_BYTES: usize = duet_transport::MAX_CONTROL_MESSAGE_BYTES / 100;

/// Calls the primary through a gateway if the operator has a working one, and otherwise directly.
pub(crate) struct Uplink {
    pub(crate) direct: Arc<PrimaryClient>,
    /// Serves the workers whose gateway this one is, itself included.
    pub(crate) forwarder: Arc<Forwarder>,
    network: Arc<Network>,
    id: WorkerId,
    /// This worker's gateways, best first, each with the time at which it last failed to pass a call on.
    candidates: Mutex<Vec<(WorkerId, Option<Instant>)>>,
}

impl Uplink {
    pub(crate) fn new(direct: Arc<PrimaryClient>, network: Arc<Network>, id: WorkerId) -> Self {
        Self { forwarder: Arc::new(Forwarder::new(direct.clone())), direct, network, id, candidates: Mutex::default() }
    }

    pub(crate) fn set_directory(&self, directory: &WorkerDirectory) {
        let successors = directory.rotate_members(directory.locate_member(self.id));
        let proxies = successors.filter(|member| member.id != self.id && member.is_active()).take(MAX_CANDIDATE_COUNT);
        self.direct.set_proxies(proxies.map(|member| member.info.address.clone()).collect());
        let mut candidates = self.candidates.lock();
        let find_earlier = |id| candidates.iter().copied().find(|(other, _)| *other == id).unwrap_or((id, None));
        *candidates = rank_gateways(directory, self.id).into_iter().map(find_earlier).collect();
    }

    /// See [`PrimaryClient::call`].
    pub(crate) async fn call<M: ForwardedMethod>(&self, request: M, timeout: Duration) -> Result<M::Output, RpcError> {
        let deadline = Instant::now() + timeout;
        match self.call_gateway(&request, deadline).await {
            Some(result) => result,
            None => self.direct.call(request, deadline - Instant::now()).await,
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

    /// Returns `None` if no gateway has passed `request` on.
    async fn call_gateway<M: ForwardedMethod>(
        &self,
        request: &M,
        deadline: Instant,
    ) -> Option<Result<M::Output, RpcError>> {
        while let Some(gateway) = self.find_gateway() {
            borsh::object_length(request).ok().filter(|size_bytes| *size_bytes <= MAX_FORWARDED_BYTES)?;
            let call = request.clone().into_call();
            let result = if gateway == self.id {
                let create_error = |_| RpcError::NoAnswer(format!("{} timed out in this gateway's batch", M::NAME));
                timeout_at(deadline, self.forwarder.forward(call)).await.map_err(create_error)
            } else {
                self.network.call_once(gateway, Forward { call }, deadline - Instant::now()).await
            };
            if let Err(error) | Ok(Err(error @ RpcError::NotSent(_))) = &result {
                self.record_failure(gateway, error);
            }
            match result.flatten() {
                Err(RpcError::NotSent(_)) if Instant::now() < deadline => {}
                result => {
                    let create_error = || RpcError::NoAnswer("a gateway returned another method's reply".into());
                    return Some(result.and_then(|reply| M::extract_output(reply).ok_or_else(create_error)));
                }
            }
        }
        None
    }

    fn find_gateway(&self) -> Option<WorkerId> {
        let is_usable = |(id, failure_time): &(WorkerId, Option<Instant>)| {
            self.network.is_link_working(*id)
                && failure_time.is_none_or(|time| time.elapsed() >= TIMING.suspicion_duration)
        };
        self.candidates.lock().iter().copied().find(is_usable).map(|(id, _)| id)
    }

    fn record_failure(&self, gateway: WorkerId, error: &RpcError) {
        tracing::warn!(%error, "avoiding a gateway");
        if let Some((_, failure_time)) = self.candidates.lock().iter_mut().find(|(id, _)| *id == gateway) {
            *failure_time = Some(Instant::now());
        }
    }
}

/// Returns the gateways of the worker `id`, best first. With rendezvous hashing, the loss of one gateway moves only its
/// own workers, and spreads them over the others. A gateway uses itself.
fn rank_gateways(directory: &WorkerDirectory, id: WorkerId) -> Vec<WorkerId> {
    let mut gateways = list_gateways(directory);
    gateways.sort_by_cached_key(|gateway| (gateway.id != id, hash_bytes(&encode(&(id, gateway.id)))));
    let candidate_count = directory.members.len().div_ceil(DIRECT_WORKER_COUNT).min(MAX_CANDIDATE_COUNT);
    gateways.iter().take(candidate_count).map(|gateway| gateway.id).collect()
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
            let served: Vec<_> = routes.iter().filter(|route| route[0] == gateway.id).collect();
            assert_eq!(rank_gateways(&directory, gateway.id)[0], gateway.id);
            let successors: BTreeSet<_> = served.iter().map(|route| &route[1]).collect();
            assert!((10..=50).contains(&served.len()), "a gateway serves {} of 400 workers", served.len());
            assert!(successors.len() >= 7, "the workers move to {} gateways", successors.len());
        }
    }
}
