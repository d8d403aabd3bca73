//! The server for phones: many slow, unauthenticated connections.

use std::{
    convert::Infallible,
    pin::{Pin, pin},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use axum::body::Body;
use http_body_util::BodyExt;
use hyper::{
    body::Incoming,
    server::conn::{http1, http2},
    service::service_fn,
};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    time::{Instant, sleep_until, timeout},
};
use tower_service::Service;

use crate::{
    ConnectionHandle, Tls,
    draining::DrainingBody,
    listener::{HANDSHAKE_TIMEOUT, accept_connections},
    tls::ALPN_HTTP2,
};

/// The limit for a connection without a complete request head. It spans the gap between a fetch and its upload.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The limit from a request's head to its response, and between two parts of the response: 184 KB at 13 kbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// The time that a closing connection has to send its buffered responses.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The limit of each of the HTTP and TLS buffers of a connection, and of a request head: one TLS record.
const BUFFER_BYTES: usize = 16 << 10;
/// The HTTP/2 window of a stream. An upload needs no window update.
const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// The HTTP/2 window of a connection. It takes memory only while handlers do not read their bodies.
const CONNECTION_WINDOW_BYTES: u32 = 4 * STREAM_WINDOW_BYTES;
/// A phone needs one stream. Proxies and load generators put many phones on one connection.
const MAX_CONCURRENT_STREAMS: u32 = 256;

/// Serves `router` over HTTP/1.1 and HTTP/2 with server-only TLS, until this future is dropped.
///
/// At `max_connections`, a new connection evicts one that no handler [protects](ConnectionHandle::protect). A handler may
/// answer without reading the request's body, and the client still receives the response.
pub async fn serve_https(listener: TcpListener, tls: Tls, router: axum::Router, max_connections: usize) -> Result<()> {
    // `with_state` builds the routes once, instead of for each request.
    let router = router.with_state(());
    accept_connections(listener, max_connections, move |stream, handle| {
        serve_connection(stream, handle, tls.clone(), router.clone())
    })
    .await
}

async fn serve_connection(stream: TcpStream, handle: ConnectionHandle, tls: Tls, router: axum::Router) -> Result<()> {
    let mut stream = timeout(HANDSHAKE_TIMEOUT, tls.get_https_acceptor().accept(stream)).await??;
    let session = stream.get_mut().1;
    session.set_buffer_limit(Some(BUFFER_BYTES));
    let is_http2 = session.alpn_protocol() == Some(ALPN_HTTP2);

    let activity = Arc::new(Mutex::new(Activity { request_count: 0, progressed_at: Instant::now() }));
    let service = service_fn(|mut request: http::Request<Incoming>| {
        let guard = RequestGuard::new(activity.clone());
        request.extensions_mut().insert(handle.clone());
        // Draining a body that the client has not been asked for would ask for it.
        let needs_draining = !is_http2 && !request.headers().contains_key(http::header::EXPECT);
        let request =
            request.map(|body| if needs_draining { Body::new(DrainingBody::new(body)) } else { Body::new(body) });
        let response = router.clone().call(request);
        async move {
            let record_frame = move |frame| {
                guard.record_progress();
                frame
            };
            Ok::<_, Infallible>(response.await?.map(|body| body.map_frame(record_frame)))
        }
    });
    if is_http2 {
        let connection = http2::Builder::new(TokioExecutor::new())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
            .max_send_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        run_until_inactive(pin!(connection), http2::Connection::graceful_shutdown, &activity).await
    } else {
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        run_until_inactive(pin!(connection), http1::Connection::graceful_shutdown, &activity).await
    }
}

async fn run_until_inactive<C: Future<Output = hyper::Result<()>>>(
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
        self.0.lock().progressed_at = Instant::now();
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.record_progress();
        self.0.lock().request_count -= 1;
    }
}
