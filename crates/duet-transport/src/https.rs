//! The HTTP servers, whose connections can be many, slow and unauthenticated.

use std::{
    convert::Infallible,
    pin::{Pin, pin},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use axum::body::Body;
use futures::FutureExt;
use http::{Request, Response};
use http_body_util::BodyExt;
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    time::{Instant, sleep_until, timeout},
};
use tower_service::Service;

use crate::{
    ConnectionHandle, Tls,
    allowance::{Allowance, SharedMemory},
    connections::GRACE_PERIOD,
    draining::DrainingBody,
    http2::{BATCH_BYTES, Http2Connection},
    listener::{HANDSHAKE_TIMEOUT, accept_connections},
    socket::Socket,
    tls::ALPN_HTTP2,
    traffic::ByteCounters,
};

/// The limit for a connection without a complete request head. It spans the gap between a fetch and its upload.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest time in which neither a request nor its response advances. A handler that reads a body must limit the total time.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// The time that a closing connection has to send its buffered responses.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The limit of each of the HTTP and TLS buffers of an HTTP/1.1 connection, and of a request head: one TLS record.
const BUFFER_BYTES: usize = 16 << 10;
/// The clients of plain HTTP are nearby and need no handshake, so a probe soon gets past a backlog of idle connections.
const PLAIN_GRACE_PERIOD: Duration = Duration::from_millis(250);

/// Serves `router` over HTTP/1.1 and HTTP/2 with server-only TLS, until this future is dropped.
///
/// At `max_connections`, a new connection evicts one that no handler [protects](ConnectionHandle::protect). A handler may
/// answer without reading the request's body, and the client still receives the response.
pub async fn serve_https(listener: TcpListener, tls: Tls, router: axum::Router, max_connections: usize) -> Result<()> {
    // `with_state` builds the routes once, instead of for each request.
    let router = router.with_state(());
    let shared_memory = SharedMemory::new(max_connections);
    accept_connections(listener, max_connections, GRACE_PERIOD, move |stream, handle| {
        let allowance = Allowance::new(handle.clone(), shared_memory.clone());
        serve_tls(stream, tls.clone(), Handler::new(router.clone(), handle), allowance)
    })
    .await
}

/// Like [`serve_https`], with only HTTP/1.1 and without TLS.
pub async fn serve_http(listener: TcpListener, router: axum::Router, max_connections: usize) -> Result<()> {
    let router = router.with_state(());
    accept_connections(listener, max_connections, PLAIN_GRACE_PERIOD, move |stream, handle| {
        serve_http1(stream, Handler::new(router.clone(), handle))
    })
    .await
}

async fn serve_tls(stream: TcpStream, tls: Tls, handler: Handler, allowance: Allowance) -> Result<()> {
    let stream = Socket::new(stream, Some(ByteCounters::for_phones(tls.get_traffic())));
    let mut stream = timeout(HANDSHAKE_TIMEOUT, tls.get_https_acceptor().accept(stream)).await??;
    let session = stream.get_mut().1;
    let is_http2 = session.alpn_protocol() == Some(ALPN_HTTP2);
    session.set_buffer_limit(Some(if is_http2 { BATCH_BYTES } else { BUFFER_BYTES }));
    if !is_http2 {
        return serve_http1(stream, handler).await;
    }
    let handshake = Http2Connection::accept(stream, |request| handler.handle_request(request), allowance);
    let connection = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    run_until_inactive(pin!(connection), Http2Connection::graceful_shutdown, &handler.activity).await
}

async fn serve_http1(stream: impl AsyncRead + AsyncWrite + Unpin, handler: Handler) -> Result<()> {
    let service = service_fn(|request: Request<Incoming>| {
        // Draining a body that the client has not been asked for would ask for it.
        let needs_draining = !request.headers().contains_key(http::header::EXPECT);
        let wrap_body = |body| if needs_draining { Body::new(DrainingBody::new(body)) } else { Body::new(body) };
        handler.handle_request(request.map(wrap_body)).map(Ok::<_, Infallible>)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    run_until_inactive(pin!(connection), http1::Connection::graceful_shutdown, &handler.activity).await
}

/// Passes the requests of one connection to the router, and records their progress.
struct Handler {
    router: axum::Router,
    connection: ConnectionHandle,
    activity: Arc<Mutex<Activity>>,
}

impl Handler {
    fn new(router: axum::Router, connection: ConnectionHandle) -> Self {
        let activity = Arc::new(Mutex::new(Activity { request_count: 0, progressed_at: Instant::now() }));
        Self { router, connection, activity }
    }

    fn handle_request(&self, mut request: Request<Body>) -> impl Future<Output = Response<Body>> + use<> {
        let guard = RequestGuard::new(self.activity.clone());
        request.extensions_mut().insert(self.connection.clone());
        let activity = self.activity.clone();
        let request = request.map(|body| Body::new(body.inspect_frame(move |_| activity.lock().record_progress())));
        let response = self.router.clone().call(request);
        async move {
            let record_frame = move |frame| {
                guard.record_progress();
                frame
            };
            let Ok(response) = response.await;
            response.map(|body| Body::new(body.map_frame(record_frame)))
        }
    }
}

async fn run_until_inactive<C: Future<Output = Result<(), E>>, E: std::error::Error + Send + Sync + 'static>(
    mut connection: Pin<&mut C>,
    shut_down: fn(Pin<&mut C>),
    activity: &Mutex<Activity>,
) -> Result<()> {
    loop {
        let (deadline, now) = (activity.lock().get_deadline(), Instant::now());
        if deadline <= now {
            shut_down(connection.as_mut());
            return Ok(timeout(CLOSE_TIMEOUT, connection).await??);
        }
        tokio::select! {
            result = connection.as_mut() => return Ok(result?),
            () = sleep_until(deadline.min(now + IDLE_TIMEOUT)) => {}
        }
    }
}

struct Activity {
    request_count: usize,
    progressed_at: Instant,
}

impl Activity {
    fn record_progress(&mut self) {
        self.progressed_at = Instant::now();
    }

    fn get_deadline(&self) -> Instant {
        self.progressed_at + if self.request_count == 0 { IDLE_TIMEOUT } else { REQUEST_TIMEOUT }
    }
}

/// Counts a request as in progress until its response body is dropped.
struct RequestGuard(Arc<Mutex<Activity>>);

impl RequestGuard {
    fn new(activity: Arc<Mutex<Activity>>) -> Self {
        activity.lock().request_count += 1;
        let guard = Self(activity);
        guard.record_progress();
        guard
    }

    fn record_progress(&self) {
        self.0.lock().record_progress();
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.record_progress();
        self.0.lock().request_count -= 1;
    }
}
