//! Single, verified requests to the operators' workers.

mod dialer;
mod directory;
mod discovery;
mod exchange;
mod fetch;
mod geometry;
mod index;
mod interceptor;
mod pool;
mod queries;
mod records;
mod resolver;
mod socket;
mod tls;
mod worker;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use duet_protocol::http::{
    BUSY_ROUND_HEADER, FETCH_PATH, Outcome, PAGES_PATH, REFUSAL_TICKET_HEADER, TREE_HEADER, UPLOAD_PATH,
};
use duet_protocol::{
    ACK_BYTES, Ack, Deployment, FetchResponse, IndexRecord, Party, Request, RequestKind, Round, UploadId, Version,
};
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use http::HeaderValue;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use self::directory::Directory;
use self::discovery::ServiceCache;
pub(crate) use self::discovery::read_unix_time;
use self::exchange::{Message, Traffic};
pub use self::fetch::{FetchedRows, SealedFetch};
pub use self::interceptor::{Attempt, BodyStream, Interceptor};
use self::pool::SocketPool;
pub use self::worker::Worker;
pub(crate) use self::worker::may_succeed_elsewhere;
use crate::Error;

/// The timeouts and limits of a [`Connection`].
#[derive(Clone, Copy, Debug)]
pub struct ConnectionOptions {
    /// The limit for name resolution with the TCP handshake, and again for the TLS handshake.
    pub connect_timeout: Duration,
    /// A request pings its worker once in this time, or three times once a pong has been late. It is abandoned if no byte
    /// arrives for `probe_delay + connect_timeout`, plus three times the longest delay that the link has shown. That
    /// limit is four times as long while no other connection gets an answer either.
    pub probe_delay: Duration,
    /// The longest time without progress of the request or the response, for a worker that does answer pings.
    pub response_timeout: Duration,
    /// The most idle connections that are kept for each operator. Each holds a file descriptor and about 100 KB.
    pub max_idle_connections: usize,
    /// Requests go to a sample of at most this many workers. A smaller sample reuses connections more often and
    /// shortens service discovery. A process with many phones should use 32, the most that a worker lists.
    pub max_worker_count: usize,
    /// A healthy worker stays in the sample for this long after service discovery last listed it. A process with many
    /// phones then keeps its connections in a large cluster, but also uses a drained worker for that much longer.
    /// It is therefore 0 by default. Set a minute for a cluster of over 32 workers; see `journal/simulator.md`.
    pub worker_retention: Duration,
    /// The most bytes that one write passes to the kernel. A larger value needs fewer packets on a fast link.
    pub send_buffer_bytes: usize,
}

impl Default for ConnectionOptions {
    fn default() -> Self {
        Self {
            connect_timeout: Duration::from_secs(3),
            probe_delay: Duration::from_millis(1500),
            response_timeout: Duration::from_secs(30),
            max_idle_connections: 512,
            max_worker_count: 3,
            worker_retention: Duration::ZERO,
            send_buffer_bytes: 32 << 10,
        }
    }
}

/// The client of one deployment. Clones share their sockets and caches, so any number of phones can use one.
#[derive(Clone)]
pub struct Connection {
    shared: Arc<Shared>,
    interceptor: Arc<dyn Interceptor>,
    /// Replaces the shared sockets for fetches and uploads.
    own_pool: Option<Arc<SocketPool>>,
    /// The bytes of the fetches and uploads since [`Self::reset_sent_bytes`].
    sent_bytes: Arc<AtomicU64>,
    sent_bytes_recorder: Option<SentBytesRecorder>,
    /// The `Authorization` header of the last attempt that was refused with a ticket, and that ticket, until one succeeds.
    refusal_ticket: Arc<Mutex<Option<(HeaderValue, HeaderValue)>>>,
}

/// Stores a count of sent bytes, so that it outlasts the process.
pub(crate) type SentBytesRecorder = Arc<dyn Fn(u64) -> BoxFuture<'static, ()> + Send + Sync>;

struct Shared {
    deployment: Deployment,
    /// The same deployment, in the largest geometry that a co-signed record has shown.
    current_deployment: Mutex<Arc<Deployment>>,
    options: ConnectionOptions,
    leader: Directory,
    helper: Directory,
    service_cache: Mutex<ServiceCache>,
    refresh_lock: Arc<tokio::sync::Mutex<()>>,
    latest_version: watch::Sender<Option<Version>>,
    poll_lock: tokio::sync::Mutex<()>,
    /// Notified at the end of each poll for the latest version.
    poll_signal: Notify,
}

/// What a phone knows from its earlier requests.
#[derive(Clone, Copy, Default)]
pub(crate) struct AttemptOptions {
    /// The upload is refused before its body while this round is open.
    pub busy_round: Option<Round>,
    /// The body omits this many bytes from the start of the shared levels, because the worker has them.
    pub omitted_bytes: usize,
}

/// An ack that both operators signed.
#[derive(Clone, Debug)]
pub struct VerifiedAck {
    upload_id: UploadId,
    round: Round,
    ack: Ack,
}

impl VerifiedAck {
    /// Returns the upload that is acked.
    pub fn get_upload_id(&self) -> UploadId {
        self.upload_id
    }

    /// Returns the round that holds the upload.
    pub fn get_round(&self) -> Round {
        self.round
    }

    /// Returns the proof, which an auditor can check.
    pub fn get_ack(&self) -> &Ack {
        &self.ack
    }
}

impl Connection {
    /// Creates a client that trusts only `deployment`. It opens no socket until the first request.
    pub fn new(deployment: Deployment, options: ConnectionOptions) -> Result<Self, Error> {
        Self::new_with_proxy(deployment, options, None)
    }

    /// Does the same as [`Self::new`], and tunnels through the HTTP proxy at `proxy_url` if there is one. Its form is
    /// `http://[USER:PASSWORD@]HOST[:PORT]`. The proxy sees only TLS.
    pub fn new_with_proxy(
        deployment: Deployment,
        options: ConnectionOptions,
        proxy_url: Option<&str>,
    ) -> Result<Self, Error> {
        let shared = Shared {
            leader: Directory::new(deployment.get_profile(Party::Leader), options, proxy_url)?,
            helper: Directory::new(deployment.get_profile(Party::Helper), options, proxy_url)?,
            current_deployment: Mutex::new(Arc::new(deployment.clone())),
            deployment,
            options,
            service_cache: Mutex::default(),
            refresh_lock: Arc::default(),
            latest_version: watch::Sender::default(),
            poll_lock: tokio::sync::Mutex::default(),
            poll_signal: Notify::new(),
        };
        Ok(Self {
            shared: Arc::new(shared),
            interceptor: Arc::new(()),
            own_pool: None,
            sent_bytes: Arc::default(),
            sent_bytes_recorder: None,
            refusal_ticket: Arc::default(),
        })
    }

    /// Returns a clone whose fetch and upload attempts pass through `interceptor`.
    pub fn with_interceptor(&self, interceptor: Arc<dyn Interceptor>) -> Self {
        Self { interceptor, ..self.clone() }
    }

    /// Returns a clone whose fetches and uploads use sockets of their own, as those of a separate device would. It still
    /// shares service discovery and the workers' health. The sockets close with it and its clones.
    pub fn with_own_sockets(&self) -> Self {
        Self { own_pool: Some(Arc::new(SocketPool::new(self.shared.options.max_idle_connections))), ..self.clone() }
    }

    /// Returns a clone that keeps its own refusal ticket, because each device has one.
    pub(crate) fn with_own_ticket(self) -> Self {
        Self { refusal_ticket: Arc::default(), ..self }
    }

    /// Starts a new count, which earlier clones do not share.
    pub(crate) fn reset_sent_bytes(&mut self) {
        self.set_sent_counter(Arc::default(), None);
    }

    /// Continues the count in `counter`. `recorder` gets it before each attempt, with that attempt's body, and after it.
    pub(crate) fn set_sent_counter(&mut self, counter: Arc<AtomicU64>, recorder: Option<SentBytesRecorder>) {
        (self.sent_bytes, self.sent_bytes_recorder) = (counter, recorder);
    }

    /// Passes the count to its recorder, if it has one.
    pub(crate) async fn record_sent_bytes(&self) {
        if let Some(recorder) = &self.sent_bytes_recorder {
            recorder(self.get_sent_bytes()).await;
        }
    }

    pub(crate) fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    /// Returns the deployment as it was given. Its catalog may have grown since.
    pub fn get_deployment(&self) -> &Deployment {
        &self.shared.deployment
    }

    /// Chooses one of the leader's workers. It avoids recently failed workers and `excluded`, if there are others.
    pub async fn choose_worker(&self, excluded: Option<&Worker>) -> Result<Worker, Error> {
        self.choose_worker_preferring(None, excluded).await
    }

    /// Does the same as [`Self::choose_worker`], and returns `preferred` unless it is excluded or has failed. Service
    /// discovery need not list it: a worker whose role has changed since a fetch still has that fetch's tree.
    pub(crate) async fn choose_worker_preferring(
        &self,
        preferred: Option<&Worker>,
        excluded: Option<&Worker>,
    ) -> Result<Worker, Error> {
        self.update_service().await;
        self.check_diagnosis()?;
        if let Some(worker) = preferred.filter(|&worker| Some(worker) != excluded && !worker.has_failed_recently()) {
            return Ok(worker.clone());
        }
        let directory = self.get_directory(Party::Leader);
        let url = preferred.map(|worker| worker.get_url().into()).or_else(|| self.own_pool.as_ref()?.get_last_url());
        let worker = url.and_then(|url| directory.find_candidate(&url, excluded));
        worker.map_or_else(|| directory.choose_worker(excluded), Ok)
    }

    /// Sends an upload once. [`Error::get_outcome`] says what a failure means for the attempt.
    pub async fn send_upload(&self, worker: &Worker, token: &str, request: &Request) -> Result<VerifiedAck, Error> {
        self.send_upload_with(worker, token, request, AttemptOptions::default()).await
    }

    /// Does the same as [`Self::send_upload`], with `options` that save bytes.
    pub(crate) async fn send_upload_with(
        &self,
        worker: &Worker,
        token: &str,
        request: &Request,
        options: AttemptOptions,
    ) -> Result<VerifiedAck, Error> {
        let verify = |body: &[u8]| {
            let ack = self.verify_ack(body, request.get_upload_id())?;
            let round = ack.round;
            Ok((ack, Some(round)))
        };
        self.make_attempt(worker, token, request, options, verify).await
    }

    fn verify_ack(&self, body: &[u8], upload_id: UploadId) -> Result<VerifiedAck, duet_protocol::Error> {
        let ack = Ack::decode(body)?;
        Ok(VerifiedAck { upload_id, round: ack.verify(self.get_deployment(), upload_id)?, ack })
    }

    async fn make_attempt<T>(
        &self,
        worker: &Worker,
        token: &str,
        request: &Request,
        options: AttemptOptions,
        verify: impl FnOnce(&[u8]) -> Result<(T, Option<Round>), duet_protocol::Error>,
    ) -> Result<T, Error> {
        let mut guard = AttemptGuard { connection: self, worker, request, started_at: Instant::now(), is_open: true };
        let (mut traffic, mut reserved_bytes) = (Traffic::default(), 0);
        // The whole body of a cancelled or killed attempt counts as sent, unless it had no connection.
        let reserve_bytes = async {
            reserved_bytes = (request.as_bytes().len() - options.omitted_bytes) as u64;
            self.sent_bytes.fetch_add(reserved_bytes, Ordering::Relaxed);
            self.record_sent_bytes().await;
        };
        let result = tokio::select! {
            biased;
            result = self.post_request(worker, token, request, options, reserve_bytes, &mut traffic) => result,
            error = self.wait_for_withdrawal(worker) => Err(error),
        };
        let result = result.and_then(|body| verify(&body).map_err(|cause| worker.reject_response(cause)));
        guard.report_attempt(result.as_ref().map(|(_, round)| *round).map_err(Some), traffic);
        if reserved_bytes > 0 {
            self.sent_bytes.fetch_add(traffic.sent_bytes, Ordering::Relaxed);
            self.sent_bytes.fetch_sub(reserved_bytes, Ordering::Relaxed);
            self.record_sent_bytes().await;
        }
        result.map(|(value, _)| value)
    }

    async fn post_request(
        &self,
        worker: &Worker,
        token: &str,
        request: &Request,
        options: AttemptOptions,
        on_connected: impl Future<Output = ()>,
        traffic: &mut Traffic,
    ) -> Result<Bytes, Error> {
        // Only the lengths of requests depend on the geometry.
        let catalog = self.get_deployment().get_catalog();
        let (path, max_body_bytes) = match request.get_header().kind {
            RequestKind::PageFetch => (PAGES_PATH, IndexRecord::get_response_length(self.get_deployment())),
            RequestKind::Fetch => (FETCH_PATH, FetchResponse::get_max_length(catalog) + FetchResponse::GRAM_SIZE_BYTES),
            RequestKind::Upload => (UPLOAD_PATH, ACK_BYTES),
        };
        let parts = match (request.as_bytes(), request.get_shared_levels().start) {
            (bytes, _) if options.omitted_bytes == 0 => vec![bytes.clone()],
            (bytes, offset) => vec![bytes.slice(..offset), bytes.slice(offset + options.omitted_bytes..)],
        };
        let length = parts.iter().map(Bytes::len).sum();
        let chunks = self.interceptor.wrap_body(request, stream::iter(parts).map(Ok).boxed());
        let mut message = create_post(path, token, length, chunks)?;
        if options.omitted_bytes > 0 {
            let id = request.get_tree_id(catalog).to_string();
            message.headers_mut().insert(TREE_HEADER, id.try_into().expect("hex digits are a valid value"));
        }
        if let Some(round) = options.busy_round {
            message.headers_mut().insert(BUSY_ROUND_HEADER, round.0.into());
        }
        let wait_for_link = || Box::pin(self.wait_for_link(worker));
        // Sent with another token, a ticket would link two subjects.
        let authorization = message.headers()[AUTHORIZATION].clone();
        if let Some((_, ticket)) = self.refusal_ticket.lock().as_ref().filter(|(other, _)| *other == authorization) {
            message.headers_mut().insert(REFUSAL_TICKET_HEADER, ticket.clone());
        }
        let result =
            worker.send_after(on_connected, wait_for_link, self.get_pool(), message, max_body_bytes, traffic).await;
        match result.as_ref().map_err(find_refusal_ticket) {
            Ok(_) => *self.refusal_ticket.lock() = None,
            Err(Some(ticket)) => *self.refusal_ticket.lock() = Some((authorization, ticket)),
            Err(None) => {}
        }
        let body = result?;
        let check_result = self.interceptor.check_response(request);
        check_result.map(|()| body).map_err(|cause| Error::NoResponse { url: worker.get_url().into(), cause })
    }

    fn get_pool(&self) -> &SocketPool {
        self.own_pool.as_deref().unwrap_or(&self.shared.leader.pool)
    }

    fn get_directory(&self, party: Party) -> &Directory {
        match party {
            Party::Leader => &self.shared.leader,
            Party::Helper => &self.shared.helper,
        }
    }
}

fn find_refusal_ticket(error: &Error) -> Option<HeaderValue> {
    const MAX_TICKET_BYTES: usize = 64;
    let Error::Server { problem, .. } = error else { return None };
    problem.refusal_ticket.as_ref().filter(|ticket| ticket.len() <= MAX_TICKET_BYTES)?.try_into().ok()
}

fn create_post(path: &str, token: &str, length: usize, chunks: BodyStream) -> Result<Message, Error> {
    let message = http::Request::post(path)
        .header(AUTHORIZATION, encode_authorization(token)?)
        .header(CONTENT_TYPE, "application/octet-stream")
        .header(CONTENT_LENGTH, length)
        .body(Some(chunks));
    Ok(message.expect("the path and the headers are valid"))
}

fn encode_authorization(token: &str) -> Result<HeaderValue, Error> {
    let mut value = HeaderValue::try_from(format!("Bearer {token}"))
        .map_err(|_| Error::InvalidArgument("the device token contains a control character".into()))?;
    value.set_sensitive(true);
    Ok(value)
}

/// Reports an attempt exactly once. A cancelled attempt may have arrived, so its outcome is unknown.
struct AttemptGuard<'a> {
    connection: &'a Connection,
    worker: &'a Worker,
    request: &'a Request,
    started_at: Instant,
    is_open: bool,
}

impl AttemptGuard<'_> {
    fn report_attempt(&mut self, result: Result<Option<Round>, Option<&Error>>, traffic: Traffic) {
        self.is_open = false;
        self.connection.interceptor.observe_attempt(&Attempt {
            request: self.request,
            worker: self.worker,
            started_at: self.started_at,
            ended_at: Instant::now(),
            result: result.map_err(|error| error.map_or(Outcome::Unknown, Error::get_outcome)),
            error: result.err().flatten(),
            sent_bytes: traffic.sent_bytes,
            received_bytes: traffic.received_bytes,
        });
    }
}

impl Drop for AttemptGuard<'_> {
    fn drop(&mut self) {
        if self.is_open {
            self.report_attempt(Err(None), Traffic::default());
        }
    }
}
