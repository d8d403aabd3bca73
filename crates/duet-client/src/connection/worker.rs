//! One worker as a client sees it: its health and the HTTP exchange with it.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{fmt, io};

use bytes::Bytes;
use duet_protocol::http::ErrorCode;
use http::header::RETRY_AFTER;
use http::{Response, StatusCode, Uri};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::dialer::Dialer;
use super::exchange::{EARLY_BYTES, Exchange, ExchangeError, Message, Traffic};
use super::pool::SocketPool;
use super::socket::Socket;
use crate::Error;

/// A failed worker is avoided until the coordinators have had time to remove it from service discovery.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);
/// A request is stalled after `response_timeout` divided by this. By default that exceeds the backlog that a worker admits.
const STALL_DIVISOR: u32 = 3;

/// A worker that [`Connection::choose_worker`](super::Connection::choose_worker) chose. Cheap to clone.
#[derive(Clone)]
pub struct Worker(Arc<Inner>);

struct Inner {
    url: String,
    uri: Uri,
    dialer: Arc<Dialer>,
    health: Mutex<Health>,
    /// Notified when the worker is slow to answer a ping.
    late_pong_signal: Notify,
    /// Notified whenever the worker answers a ping on an idle link, and has not advanced that link's request for long.
    stall_signal: Notify,
}

#[derive(Default)]
struct Health {
    responded_at: Option<Instant>,
    handshake_time: Option<Instant>,
    failed_at: Option<Instant>,
    request_count: u32,
    /// When `request_count` last rose from 0.
    busy_since: Option<Instant>,
}

impl Worker {
    /// Returns the base URL.
    pub fn get_url(&self) -> &str {
        &self.0.url
    }

    pub(super) fn new(url: &str, dialer: Arc<Dialer>) -> Result<Self, Error> {
        let is_base_url = |uri: &Uri| uri.scheme_str() == Some("https") && uri.host().is_some() && uri.path() == "/";
        let uri = url.parse().ok().filter(is_base_url);
        let uri = uri.ok_or_else(|| Error::InvalidArgument(format!("endpoint {url:?} is not https://HOST[:PORT]")))?;
        Ok(Self(Arc::new(Inner {
            url: url.into(),
            uri,
            dialer,
            health: Mutex::default(),
            late_pong_signal: Notify::new(),
            stall_signal: Notify::new(),
        })))
    }

    pub(super) fn get_request_count(&self) -> u32 {
        self.0.health.lock().request_count
    }

    /// Returns how long requests have been in progress without any response.
    pub(super) fn get_silence_duration(&self) -> Duration {
        let health = self.0.health.lock();
        let since = health.busy_since.max(health.responded_at).filter(|_| health.request_count > 0);
        since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub(super) fn has_failed_recently(&self) -> bool {
        let health = self.0.health.lock();
        health.failed_at > health.responded_at && health.failed_at.is_some_and(|at| at.elapsed() < AVOIDANCE_PERIOD)
    }

    /// Returns when a handshake with this worker last advanced.
    pub(super) fn get_handshake_time(&self) -> Option<Instant> {
        self.0.health.lock().handshake_time
    }

    /// Resolves when this worker is slow to answer a ping.
    pub(super) async fn wait_for_late_pong(&self) {
        self.0.late_pong_signal.notified().await;
    }

    /// Resolves at the next pong that shows that this worker, and not the link, is slow to advance a request.
    pub(super) async fn wait_for_stall(&self) {
        self.0.stall_signal.notified().await;
    }

    /// Returns the error for a response that failed verification, and avoids this worker.
    pub(super) fn reject_response(&self, cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
        self.record_failure();
        Error::InvalidResponse { url: self.0.url.clone(), cause: cause.into() }
    }

    /// Sends `message` once and returns the body of a 200 response. Writes the bytes that it moved to `traffic`.
    pub(super) async fn send(
        &self,
        pool: &SocketPool,
        message: Message,
        max_body_bytes: usize,
        traffic: &mut Traffic,
    ) -> Result<Bytes, Error> {
        self.send_after(ready(()), || ready(()), pool, message, max_body_bytes, traffic).await
    }

    /// Does the same as [`Self::send`], and awaits `on_connected` once it has a connection, before the first byte.
    /// A silent connection is kept for longer while `wait_for_link` is pending.
    pub(super) async fn send_after<F: Future<Output = ()>>(
        &self,
        on_connected: impl Future<Output = ()>,
        wait_for_link: impl Fn() -> F,
        pool: &SocketPool,
        mut message: Message,
        max_body_bytes: usize,
        traffic: &mut Traffic,
    ) -> Result<Bytes, Error> {
        let _guard = RequestGuard::new(&self.0.health);
        let Inner { url, uri, dialer, late_pong_signal, stall_signal, .. } = &*self.0;
        let mut socket = match pool.take_socket(url) {
            Some(socket) => socket,
            None => self.connect().await.map_err(|cause| Error::Unreachable { url: url.clone(), cause })?,
        };
        on_connected.await;
        let mut parts = uri.clone().into_parts();
        parts.path_and_query = message.uri().path_and_query().cloned();
        *message.uri_mut() = Uri::from_parts(parts).expect("it has a scheme, an authority and a path");

        let (exchange, has_body) = (Exchange::new(), message.body().is_some());
        // A refusal is usually followed by others, which then cost only a head each.
        let early_bytes = if dialer.is_refusing.load(Ordering::Relaxed) { 0 } else { EARLY_BYTES };
        let has_pending_ping = socket.monitor.create_pending_ping_check();
        let on_pong = |is_late| {
            if is_late {
                late_pong_signal.notify_waiters();
            } else if exchange.get_idle_duration() >= dialer.options.response_timeout / STALL_DIVISOR {
                stall_signal.notify_waiters();
            }
        };
        let result = tokio::select! {
            biased;
            result = exchange.run(&mut socket.sender, message, early_bytes, max_body_bytes) => result,
            cause = exchange.wait_for_timeout(dialer.options.response_timeout, has_pending_ping) => Err(ExchangeError::Connection(cause)),
            cause = socket.monitor.wait_for_failure(&dialer.options, on_pong, wait_for_link) => Err(ExchangeError::Connection(cause)),
        };
        *traffic = exchange.get_traffic();
        let response = result.map_err(|error| {
            if matches!(error, ExchangeError::Connection(_)) {
                self.record_failure();
            }
            let (ExchangeError::Body(cause) | ExchangeError::Connection(cause)) = error;
            Error::NoResponse { url: url.clone(), cause }
        })?;
        self.record_response();
        let result = self.check_status(response);
        if has_body {
            dialer.is_refusing.store(result.is_err(), Ordering::Relaxed);
        }
        // Behind a TCP load balancer, only a new connection can reach another worker.
        if !result.as_ref().is_err_and(may_succeed_elsewhere) {
            pool.release_socket(url, socket);
        }
        result
    }

    fn check_status(&self, response: Response<Bytes>) -> Result<Bytes, Error> {
        if response.status() == StatusCode::OK {
            return Ok(response.into_body());
        }
        let problem = serde_json::from_slice(response.body())
            .map_err(|_| self.reject_response(format!("status {} without problem details", response.status())))?;
        let seconds = response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        Err(Error::Server { url: self.0.url.clone(), problem, retry_after: seconds.map(Duration::from_secs) })
    }

    async fn connect(&self) -> io::Result<Socket> {
        let result = self.0.dialer.connect(&self.0.uri, |time| self.0.health.lock().handshake_time = Some(time)).await;
        result.inspect(|_| self.record_response()).inspect_err(|_| self.record_failure())
    }

    fn record_response(&self) {
        self.0.health.lock().responded_at = Some(Instant::now());
    }

    pub(super) fn record_failure(&self) {
        self.0.health.lock().failed_at = Some(Instant::now());
    }
}

impl PartialEq for Worker {
    fn eq(&self, other: &Self) -> bool {
        self.0.url == other.0.url
    }
}

impl fmt::Debug for Worker {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Worker").field(&self.0.url).finish()
    }
}

/// Returns whether another worker may give another answer than `error`, and the worker has not kept the upload.
pub(crate) fn may_succeed_elsewhere(error: &Error) -> bool {
    let has_upload = matches!(error, Error::Server { problem, .. } if problem.has_upload);
    error.is_transient() && !has_upload && error.get_code() != Some(ErrorCode::DeviceBusy)
}

/// Counts a request as in progress until it is dropped.
struct RequestGuard<'a>(&'a Mutex<Health>);

impl<'a> RequestGuard<'a> {
    fn new(health: &'a Mutex<Health>) -> Self {
        let mut state = health.lock();
        if state.request_count == 0 {
            state.busy_since = Some(Instant::now());
        }
        state.request_count += 1;
        Self(health)
    }
}

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.0.lock().request_count -= 1;
    }
}
