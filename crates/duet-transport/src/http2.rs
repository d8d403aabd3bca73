//! The HTTP/2 server for phones. It uses h2 directly, because hyper sends no informational responses over HTTP/2.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use anyhow::{Context as _, Result};
use axum::body::Body;
use bytes::Bytes;
use duet_io::BatchingStream;
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use h2::{RecvStream, SendStream, server::SendResponse};
use http::{
    Request, Response, StatusCode,
    header::{CONTENT_LENGTH, EXPECT},
};
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::Instant,
};

use crate::allowance::{Allowance, StreamCharge};

/// The window of a connection, and of each stream. A session uses less than the third of it after which h2 sends a window
/// update. It takes memory only while handlers do not read their bodies.
const WINDOW_BYTES: u32 = 1 << 20;
/// A phone needs one stream. Proxies and load generators put many phones on one connection.
const MAX_CONCURRENT_STREAMS: u32 = 256;
/// The limit of a request head: one TLS record.
const MAX_HEAD_BYTES: u32 = 16 << 10;
/// The largest write. It holds the answer to a fetch.
pub(crate) const BATCH_BYTES: usize = 64 << 10;
/// `100 Continue` is repeated at most this often while a body arrives.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// A future that passes each request of one connection to a handler. The handlers run in the same task, so that what
/// they write shares a packet with the frames of the connection itself.
pub(crate) struct Http2Connection<S, H> {
    stream: BatchingStream<S>,
    connection: h2::server::Connection<BatchingStream<S>, Bytes>,
    handler: H,
    allowance: Allowance,
    responses: FuturesUnordered<BoxFuture<'static, Result<()>>>,
}

impl<S: AsyncRead + AsyncWrite + Unpin + Send, H: Unpin> Http2Connection<S, H> {
    pub(crate) async fn accept(stream: S, handler: H, allowance: Allowance) -> Result<Self> {
        let stream = BatchingStream::new(stream, BATCH_BYTES);
        let handshake = h2::server::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
            .max_header_list_size(MAX_HEAD_BYTES)
            .handshake(stream.clone());
        Ok(Self { stream, connection: handshake.await?, handler, allowance, responses: FuturesUnordered::new() })
    }

    pub(crate) fn graceful_shutdown(mut self: Pin<&mut Self>) {
        self.connection.graceful_shutdown();
    }
}

impl<S, H, F> Future for Http2Connection<S, H>
where
    S: AsyncRead + AsyncWrite + Unpin,
    H: Fn(Request<Body>) -> F + Unpin,
    F: Future<Output = Response<Body>> + Send + 'static,
{
    type Output = Result<(), h2::Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let result = self.stream.clone().poll_connection(context, |context| {
            // The second poll of the connection writes the frames that the handlers have queued.
            for _ in 0..2 {
                while let Poll::Ready(accepted) = self.connection.poll_accept(context)? {
                    let Some((request, responder)) = accepted else { return Poll::Ready(Ok(())) };
                    let responder = Arc::new(Mutex::new(responder));
                    let charge = self.allowance.charge_stream(&request);
                    let response = (self.handler)(convert_request(request, &responder));
                    self.responses.push(Box::pin(send_response(response, responder, charge)));
                }
                // An error means that the client has reset the stream or closed the connection.
                while let Poll::Ready(Some(_)) = self.responses.poll_next_unpin(context) {}
            }
            Poll::Pending
        });
        // A client that does not read fills the batch and the TLS buffer.
        let buffer_bytes = if self.stream.is_blocked() { 2 * BATCH_BYTES } else { 0 };
        if result.is_pending() && !self.allowance.reserve_peak(buffer_bytes) {
            return Poll::Ready(Err(h2::Reason::ENHANCE_YOUR_CALM.into()));
        }
        result
    }
}

fn convert_request(request: Request<RecvStream>, responder: &Arc<Mutex<SendResponse<Bytes>>>) -> Request<Body> {
    let headers = request.headers();
    let length = headers.get(CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
    let expects_continue =
        headers.get(EXPECT).is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"100-continue"));
    let responder = expects_continue.then(|| responder.clone());
    request.map(|stream| Body::new(RequestBody { stream, length, responder, reported_at: None }))
}

async fn send_response(
    response: impl Future<Output = Response<Body>>,
    responder: Arc<Mutex<SendResponse<Bytes>>>,
    charge: StreamCharge,
) -> Result<()> {
    let (head, mut body) = tokio::select! {
        response = response => response.into_parts(),
        _ = poll_fn(|context| responder.lock().poll_reset(context)) => return Ok(()),
    };
    let mut stream = responder.lock().send_response(Response::from_parts(head, ()), false)?;
    let mut last_data = Bytes::new();
    while let Some(frame) = body.frame().await {
        let data = frame?.into_data().unwrap_or_default();
        wait_for_window(&mut stream).await?;
        if hyper::body::Body::is_end_stream(&body) {
            last_data = data;
            break;
        }
        stream.send_data(data, false)?;
    }
    Ok(stream.send_data(Bytes::from_owner(LastFrame { data: last_data, _charge: charge }), true)?)
}

/// Waits until the client's window has room for a byte, so that an unread response is not buffered whole.
async fn wait_for_window(stream: &mut SendStream<Bytes>) -> Result<()> {
    stream.reserve_capacity(1);
    while stream.capacity() == 0 {
        poll_fn(|context| stream.poll_capacity(context)).await.context("the stream is closed")??;
    }
    Ok(())
}

/// Keeps a stream charged while h2 has its response queued.
struct LastFrame {
    data: Bytes,
    _charge: StreamCharge,
}

impl AsRef<[u8]> for LastFrame {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Answers `Expect: 100-continue` when the handler first reads it, and again as more bytes arrive. The repetitions show
/// the client its progress even when the whole body is queued in front of a slow link.
struct RequestBody {
    stream: RecvStream,
    length: Option<u64>,
    /// `None` if the client expects no informational response.
    responder: Option<Arc<Mutex<SendResponse<Bytes>>>>,
    reported_at: Option<Instant>,
}

impl RequestBody {
    fn report_progress(&mut self) {
        if let Some(responder) = &self.responder {
            let mut response = Response::new(());
            *response.status_mut() = StatusCode::CONTINUE;
            // This fails only on a closed stream, which the next read reports.
            let _ = responder.lock().send_informational(response);
            self.reported_at = Some(Instant::now());
        }
    }
}

impl hyper::body::Body for RequestBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        if self.reported_at.is_none() {
            self.report_progress();
        }
        let Some(data) = ready!(self.stream.poll_data(context)).transpose()? else { return Poll::Ready(None) };
        self.stream.flow_control().release_capacity(data.len())?;
        self.length = self.length.map(|length| length.saturating_sub(data.len() as u64));
        if self.reported_at.is_some_and(|at| at.elapsed() >= PROGRESS_INTERVAL) {
            self.report_progress();
        }
        Poll::Ready(Some(Ok(Frame::data(data))))
    }

    fn size_hint(&self) -> SizeHint {
        self.length.map(SizeHint::with_exact).unwrap_or_default()
    }
}
