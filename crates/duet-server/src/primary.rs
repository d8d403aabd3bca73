//! Calls to whichever coordinator is an operator's primary.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use duet_control::TIMING;
use duet_io::{Backoff, retry};
use duet_protocol::Payload;
use duet_transport::{Client, Method, Role, RpcError, Side};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::api::{
    GetReplicaStatus, PrimaryMethod, PrimaryProxyCall, WaitForPrimacy, decode_proxied_response, encode_proxied_request,
};

/// Longer than a coordinator holds a [`WaitForPrimacy`] call.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Shorter than an election, so that its winner is found as soon as there is one, and longer than the time between reports.
const SUSPICION_DELAY: Duration = Duration::from_millis(700);

/// Finds an operator's primary, and finds it again after a failure.
pub struct PrimaryClient {
    client: Client,
    side: Side,
    addresses: Vec<String>,
    /// The addresses of the workers that are asked to carry the calls if no coordinator answers as the primary.
    proxies: parking_lot::Mutex<Vec<String>>,
    /// The coordinator that last claimed to be the primary, or a proxy that reaches it.
    primary: watch::Sender<Option<(Role, String)>>,
    search_lock: Mutex<()>,
    /// Held by the one call that looks for a successor.
    successor_lock: Mutex<()>,
    /// When a primary last answered a call.
    answer_time: watch::Sender<Instant>,
    /// Why each coordinator did not answer its latest probe, by its index in `addresses`.
    probe_errors: parking_lot::Mutex<BTreeMap<usize, RpcError>>,
}

impl PrimaryClient {
    /// Returns a client of the operator `side`, whose coordinators are at `addresses`.
    pub fn new(client: Client, side: Side, addresses: Vec<String>) -> Self {
        Self {
            client,
            side,
            addresses,
            proxies: Default::default(),
            primary: watch::Sender::new(None),
            search_lock: Mutex::new(()),
            successor_lock: Mutex::new(()),
            answer_time: watch::Sender::new(Instant::now()),
            probe_errors: Default::default(),
        }
    }

    /// Sends `request` once. `call_timeout` includes the search for the primary.
    pub async fn call<M: PrimaryMethod>(&self, request: M, call_timeout: Duration) -> Result<M::Output, RpcError> {
        let deadline = Instant::now() + call_timeout;
        let route @ (_, address) =
            &timeout_at(deadline, self.find_route()).await.map_err(|_| self.create_search_error())?;
        let mut primary = self.primary.subscribe();
        let result = tokio::select! {
            result = self.send_request(route, request, deadline - Instant::now()) => {
                result.and_then(|output| output.ok_or_else(|| RpcError::NotSent(format!("{address} is not the primary"))))
            }
            _ = primary.wait_for(|primary| primary.as_ref().is_some_and(|other| other != route)) => {
                Err(RpcError::NoAnswer(format!("{address} is no longer the primary")))
            }
            never = self.watch_for_successor(route) => match never {},
        };
        if matches!(result, Err(RpcError::NotSent(_) | RpcError::NoAnswer(_))) {
            self.primary.send_if_modified(|primary| primary.take_if(|current| current == route).is_some());
        } else {
            self.answer_time.send_replace(Instant::now());
        }
        result
    }

    /// Repeats an idempotent `request` until the primary answers it or `total_timeout` ends.
    pub async fn call_with_retry<M: PrimaryMethod>(
        &self,
        request: M,
        total_timeout: Duration,
    ) -> Result<M::Output, RpcError> {
        retry_call(total_timeout, |timeout| self.call(request.clone(), timeout)).await
    }

    /// Makes the next call search for the primary.
    pub(crate) fn forget_primary(&self) {
        self.primary.send_replace(None);
    }

    pub(crate) fn set_proxies(&self, addresses: Vec<String>) {
        *self.proxies.lock() = addresses;
    }

    /// A proxy uses no second proxy, so a call cannot go in a circle.
    pub(crate) async fn handle_proxy_call(&self, call: PrimaryProxyCall) -> Result<Payload, RpcError> {
        let (role, address) = self.find_route().await;
        if role != Role::Coordinator {
            return Err(RpcError::NotSent("the proxy has no link to the primary either".into()));
        }
        let timeout = Duration::from_millis(call.timeout_ms);
        self.client
            .call_encoded((self.side, role), &address, &call.method_name, call.request.0, timeout)
            .await
            .map(Payload)
    }

    /// Waits for a primary, and returns its address or that of a proxy.
    pub(crate) async fn find_primary(&self) -> String {
        self.find_route().await.1
    }

    /// A search asks all coordinators at once, so an unresponsive one delays nothing.
    async fn find_route(&self) -> (Role, String) {
        let _guard = self.search_lock.lock().await;
        if let Some(route) = self.primary.borrow().clone() {
            return route;
        }
        let route = tokio::select! {
            biased;
            route = self.search_coordinators(None) => route,
            route = self.search_proxies() => route,
        };
        self.primary.send_replace(Some(route.clone()));
        route
    }

    /// Asks the other coordinators whether one has taken over, whenever the primary at `address` has answered no call for a
    /// while. Finding one ends every call to the old primary, which may be unable to say that its term is over. The calls
    /// through a proxy end in the same way, as soon as the primary answers directly.
    async fn watch_for_successor(&self, (role, address): &(Role, String)) -> Infallible {
        sleep(SUSPICION_DELAY).await;
        let _guard = self.successor_lock.lock().await;
        let mut answer_time = self.answer_time.subscribe();
        let is_proxied = *role != Role::Coordinator;
        loop {
            let suspicion_time = *answer_time.borrow_and_update() + SUSPICION_DELAY * u32::from(!is_proxied);
            let search = async {
                sleep_until(suspicion_time).await;
                self.primary.send_replace(Some(self.search_coordinators(Some(address)).await));
            };
            tokio::select! {
                _ = answer_time.changed(), if !is_proxied => {}
                () = search => return std::future::pending().await,
            }
        }
    }

    async fn search_coordinators(&self, excluded_address: Option<&str>) -> (Role, String) {
        // The other operator's status is not readable. An unlisted address may be another name of `excluded_address`.
        let accepts_unlisted = self.side == Side::Own && excluded_address.is_none();
        let probe = async |index: usize| {
            let mut backoff = create_backoff();
            loop {
                let result = self.probe_coordinator(index, accepts_unlisted).await;
                self.probe_errors.lock().remove(&index);
                match result {
                    Ok(Some(address)) => return address,
                    Ok(None) => {}
                    Err(error) => drop(self.probe_errors.lock().insert(index, error)),
                }
                backoff.wait(Duration::ZERO).await;
            }
        };
        let indices = (0..self.addresses.len()).filter(|index| Some(&*self.addresses[*index]) != excluded_address);
        let mut probes: FuturesUnordered<_> = indices.map(probe).collect();
        let Some(primary) = probes.next().await else { return std::future::pending().await };
        (Role::Coordinator, primary)
    }

    /// Returns a proxy that reaches the primary. The coordinators have [`SUSPICION_DELAY`] to answer first.
    async fn search_proxies(&self) -> (Role, String) {
        loop {
            sleep(SUSPICION_DELAY).await;
            let probe = async |address| {
                let route = (Role::Worker, address);
                (self.send_request(&route, WaitForPrimacy {}, PROBE_TIMEOUT).await == Ok(true)).then_some(route)
            };
            let mut probes = FuturesUnordered::from_iter(self.proxies.lock().clone().into_iter().map(probe));
            while let Some(result) = probes.next().await {
                let Some(route) = result else { continue };
                tracing::warn!(proxy = route.1, "calling the primary through another worker");
                return route;
            }
        }
    }

    async fn send_request<M: Method>(
        &self,
        (role, address): &(Role, String),
        request: M,
        timeout: Duration,
    ) -> Result<M::Response, RpcError> {
        if *role == Role::Coordinator {
            return self.client.call(self.side, address, request, timeout).await;
        }
        let (method_name, request) = encode_proxied_request(&request);
        let call = PrimaryProxyCall { method_name, request, timeout_ms: timeout.as_millis() as u64 };
        decode_proxied_response::<M>(self.client.call(self.side, address, call, timeout).await??)
    }

    /// Returns the address at `index` if that coordinator is the primary, or becomes it within a second. Otherwise, with
    /// `accepts_unlisted`, returns the address of its primary if `addresses` lacks that, as during a change of addresses.
    async fn probe_coordinator(&self, index: usize, accepts_unlisted: bool) -> Result<Option<String>, RpcError> {
        let is_primary =
            async |address: &str| self.client.call(self.side, address, WaitForPrimacy {}, PROBE_TIMEOUT).await;
        let listed_address = &self.addresses[index];
        if is_primary(listed_address).await? {
            return Ok(Some(listed_address.clone()));
        }
        if !accepts_unlisted {
            return Ok(None);
        }
        let status = self.client.call(self.side, listed_address, GetReplicaStatus {}, PROBE_TIMEOUT).await?;
        let Some(address) = status.primary_address.filter(|address| !self.addresses.contains(address)) else {
            return Ok(None);
        };
        Ok(is_primary(&address).await?.then_some(address))
    }

    fn create_search_error(&self) -> RpcError {
        let causes: String = self.probe_errors.lock().values().map(|error| format!("; {error}")).collect();
        RpcError::NotSent(format!("no primary among {:?}{causes}", self.addresses))
    }
}

/// Repeats `call`, which is given the remaining time, until it is answered or `total_timeout` ends.
pub(crate) async fn retry_call<T, F>(total_timeout: Duration, call: impl Fn(Duration) -> F) -> Result<T, RpcError>
where
    F: Future<Output = Result<T, RpcError>>,
{
    let deadline = Instant::now() + total_timeout;
    let is_unanswered = |error: &RpcError| !matches!(error, RpcError::Failed(_));
    retry(create_backoff().with_timeout(total_timeout), || call(deadline - Instant::now()), is_unanswered).await
}

/// Returns the delays between calls to the primary. They stay far below the time of an election,
/// so that the winner is found as soon as there is one.
pub(crate) fn create_backoff() -> Backoff {
    Backoff::new(TIMING.retry_delay, 4 * TIMING.retry_delay)
}
