//! One worker as a client sees it: its health and the HTTP exchange with it.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use bytes::Bytes;
use http::header::{HOST, RETRY_AFTER};
use http::{HeaderValue, Response, StatusCode, Uri};
use http_body_util::{BodyExt, Limited};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsConnector;

use super::ConnectionOptions;
use super::pool::SocketPool;
use super::socket::{RequestBody, Socket, Traffic};
use crate::Error;

/// A failed worker is avoided until the coordinators have had time to remove it from service discovery.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);
/// A connection that is not ready this soon after its response is still sending a request body, and is closed.
const REUSE_TIMEOUT: Duration = Duration::from_millis(50);
/// The limit of an error response's body.
const MAX_PROBLEM_BYTES: usize = 16 << 10;

/// What all workers of one operator share.
pub(super) struct Dialer {
    pub connector: TlsConnector,
    pub options: ConnectionOptions,
}

/// A worker that [`Connection::choose_worker`](super::Connection::choose_worker) chose. Cheap to clone.
#[derive(Clone)]
pub struct Worker(Arc<Inner>);

struct Inner {
    url: String,
    address: String,
    host_header: HeaderValue,
    dialer: Arc<Dialer>,
    health: Mutex<Health>,
    probe_lock: tokio::sync::Mutex<()>,
    /// Notified when a request has moved no byte for `probe_delay`.
    silence_signal: Notify,
}

#[derive(Default)]
struct Health {
    responded_at: Option<Instant>,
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
        let parse_url = || {
            let uri = url.parse::<Uri>().ok().filter(|uri| uri.scheme_str() == Some("https") && uri.path() == "/")?;
            let address = format!("{}:{}", uri.host()?, uri.port_u16().unwrap_or(443));
            Some((HeaderValue::from_str(&address).ok()?, address))
        };
        let (host_header, address) = parse_url()
            .ok_or_else(|| Error::InvalidArgument(format!("endpoint {url:?} is not https://HOST[:PORT]")))?;
        Ok(Self(Arc::new(Inner {
            url: url.into(),
            address,
            host_header,
            dialer,
            health: Mutex::default(),
            probe_lock: tokio::sync::Mutex::default(),
            silence_signal: Notify::new(),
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

    /// Resolves when a request to this worker has moved no byte for `probe_delay`.
    pub(super) async fn wait_for_silence(&self) {
        self.0.silence_signal.notified().await;
    }

    /// Returns the error for a response that failed verification, and avoids this worker.
    pub(super) fn reject_response(&self, cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
        self.record_failure();
        Error::InvalidResponse { url: self.0.url.clone(), cause: cause.into() }
    }

    /// Sends `request` once and returns the body of a 200 response. Writes the bytes that it moved to `traffic`.
    pub(super) async fn send(
        &self,
        pool: &SocketPool,
        mut request: http::Request<RequestBody>,
        max_body_bytes: usize,
        traffic: &mut Traffic,
    ) -> Result<Bytes, Error> {
        let _guard = RequestGuard::new(&self.0.health);
        let url = || self.0.url.clone();
        let mut socket = match pool.take_socket(&self.0.url) {
            Some(socket) => socket,
            None => self.connect(Duration::ZERO).await.map_err(|cause| Error::Unreachable { url: url(), cause })?,
        };
        request.headers_mut().insert(HOST, self.0.host_header.clone());
        let meter = socket.traffic.clone();
        *meter.lock() = Traffic::default();
        let result = tokio::select! {
            biased;
            result = exchange_messages(&mut socket, request, max_body_bytes) => result,
            cause = self.wait_for_failure(pool, &meter) => Err(cause),
        };
        *traffic = *meter.lock();
        let response = result.map_err(|cause| {
            if !is_local_error(&cause) {
                self.record_failure();
            }
            Error::NoResponse { url: url(), cause }
        })?;
        self.record_response();
        if let Ok(Ok(())) = timeout(REUSE_TIMEOUT, socket.sender.ready()).await {
            pool.release_socket(&self.0.url, socket);
        }
        self.check_status(response)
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

    /// Returns when an exchange is to be abandoned.
    ///
    /// A worker may be silent because it is busy or because it is gone. A TLS handshake tells the two apart.
    async fn wait_for_failure(&self, pool: &SocketPool, meter: &Mutex<Traffic>) -> io::Error {
        let ConnectionOptions { probe_delay, response_timeout, .. } = self.0.dialer.options;
        let started_at = Instant::now();
        let get_progress_time = || meter.lock().progressed_at;
        let get_probe_time = || {
            let responded_at = self.0.health.lock().responded_at.unwrap_or(started_at);
            get_progress_time().max(responded_at) + probe_delay
        };
        loop {
            sleep_until(get_probe_time()).await;
            let progressed_at = get_progress_time();
            if progressed_at.elapsed() >= response_timeout {
                return create_timeout_error("response_timeout", response_timeout);
            }
            self.0.silence_signal.notify_waiters();
            let waiting_since = Some(Instant::now());
            let _lock = self.0.probe_lock.lock().await;
            let probe_time = get_probe_time();
            if probe_time > Instant::now() {
                continue;
            }
            // A slow uplink has a long queue, in which the handshake waits behind the end of the request.
            let result = if self.0.health.lock().failed_at > waiting_since {
                Err(io::Error::other("a concurrent request failed"))
            } else {
                let result = self.connect(progressed_at.saturating_duration_since(started_at)).await;
                result.map(|socket| pool.release_socket(&self.0.url, socket))
            };
            // Any progress during the handshake also shows that the worker is alive.
            if let Err(error) = result
                && get_probe_time() == probe_time
            {
                return io::Error::new(error.kind(), format!("the worker stopped responding: {error}"));
            }
        }
    }

    async fn connect(&self, extra_time: Duration) -> io::Result<Socket> {
        let dialer = &self.0.dialer;
        let limit = dialer.options.connect_timeout + extra_time;
        timeout(limit, Socket::connect(&dialer.connector, &self.0.address, dialer.options.send_buffer_bytes))
            .await
            .unwrap_or_else(|_| Err(create_timeout_error("connect_timeout", limit)))
            .inspect(|_| self.record_response())
            .inspect_err(|_| self.record_failure())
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

async fn exchange_messages(
    socket: &mut Socket,
    request: http::Request<RequestBody>,
    max_body_bytes: usize,
) -> io::Result<Response<Bytes>> {
    let (head, body) = socket.sender.send_request(request).await.map_err(io::Error::other)?.into_parts();
    let limit = if head.status == StatusCode::OK { max_body_bytes } else { MAX_PROBLEM_BYTES };
    let body = Limited::new(body, limit).collect().await.map_err(io::Error::other)?;
    Ok(Response::from_parts(head, body.to_bytes()))
}

/// Returns whether the request's own body failed, which says nothing about the worker.
fn is_local_error(error: &io::Error) -> bool {
    error.get_ref().and_then(|cause| cause.downcast_ref()).is_some_and(hyper::Error::is_user)
}

fn create_timeout_error(name: &str, limit: Duration) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("{name}={limit:?} elapsed"))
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
