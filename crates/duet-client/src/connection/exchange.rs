//! One request and its response. Most of a body is sent only after the worker has admitted the request.

use std::future::{pending, poll_fn};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use h2::client::{ResponseFuture, SendRequest};
use h2::{Reason, SendStream};
use http::header::EXPECT;
use http::{HeaderMap, HeaderValue, Response, StatusCode};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, sleep_until};

use super::BodyStream;
use super::socket::create_timeout_error;
use super::tls::MAX_RECORD_BYTES;

/// With the head, this fills TCP's initial congestion window. TCP would not send more within a round trip either, so
/// waiting for `100 Continue` after it costs no time.
pub(super) const EARLY_BYTES: usize = 12 << 10;
const FRAME_HEADER_BYTES: usize = 9;
const RECORD_HEADER_BYTES: usize = 5;
/// A frame of this length fills one TLS record.
const MAX_DATA_BYTES: usize = MAX_RECORD_BYTES - RECORD_HEADER_BYTES - FRAME_HEADER_BYTES;
/// The limit of an error response's body.
const MAX_PROBLEM_BYTES: usize = 16 << 10;
/// While a ping is unanswered, `response_timeout` is this many times as long. TCP delivers nothing while it resends a packet,
/// which can take several passes through a full queue.
const PENDING_PING_TIMEOUT_FACTOR: u32 = 2;
/// How often a request that has exceeded `response_timeout` checks whether its ping has been answered.
const PONG_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A request, with or without a body.
pub(super) type Message = http::Request<Option<BodyStream>>;

/// The bytes of the two messages, with their heads before compression.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// Why an exchange has no response.
pub(super) enum ExchangeError {
    /// The request's own body failed, which says nothing about the worker.
    Body(io::Error),
    Connection(io::Error),
}

impl From<h2::Error> for ExchangeError {
    fn from(error: h2::Error) -> Self {
        Self::Connection(io::Error::other(error))
    }
}

pub(super) struct Exchange {
    traffic: Mutex<Traffic>,
    progressed_at: Mutex<Instant>,
    admission: SetOnce<()>,
}

impl Exchange {
    pub(super) fn new() -> Self {
        Self { traffic: Mutex::default(), progressed_at: Mutex::new(Instant::now()), admission: SetOnce::new() }
    }

    pub(super) fn get_traffic(&self) -> Traffic {
        *self.traffic.lock()
    }

    /// Sends `message`, of whose body at most `early_bytes` precede the admission, and returns the response.
    pub(super) async fn run(
        &self,
        sender: &mut SendRequest<Bytes>,
        message: Message,
        early_bytes: usize,
        max_body_bytes: usize,
    ) -> Result<Response<Bytes>, ExchangeError> {
        let (mut head, body) = message.into_parts();
        if body.is_some() {
            head.headers.insert(EXPECT, HeaderValue::from_static("100-continue"));
        }
        poll_fn(|context| sender.poll_ready(context)).await?;
        self.record_progress(head.uri.to_string().len() + count_head_bytes(&head.headers), 0);
        let (response, mut stream) = sender.send_request(http::Request::from_parts(head, ()), body.is_none())?;
        let send_body = async {
            if let Some(body) = body {
                self.send_body(&mut stream, body, early_bytes).await?;
            }
            pending::<io::Result<_>>().await
        };
        tokio::select! {
            biased;
            result = self.receive_response(response, max_body_bytes) => result,
            result = send_body => result.map_err(ExchangeError::Body),
        }
    }

    /// Returns the time since either message last advanced.
    pub(super) fn get_idle_duration(&self) -> Duration {
        self.progressed_at.lock().elapsed()
    }

    /// Returns once neither message has advanced for `response_timeout`, or for a multiple of it while `has_pending_ping`.
    pub(super) async fn wait_for_timeout(
        &self,
        response_timeout: Duration,
        has_pending_ping: impl Fn() -> bool,
    ) -> io::Error {
        loop {
            let deadline = *self.progressed_at.lock() + response_timeout;
            if deadline > Instant::now() {
                sleep_until(deadline).await;
            } else if has_pending_ping() && self.get_idle_duration() / PENDING_PING_TIMEOUT_FACTOR < response_timeout {
                sleep(PONG_POLL_INTERVAL).await;
            } else {
                return create_timeout_error("response_timeout", response_timeout);
            }
        }
    }

    /// Fails only if `body` does. If the stream is closed, the response says why.
    async fn send_body(
        &self,
        stream: &mut SendStream<Bytes>,
        mut body: BodyStream,
        early_bytes: usize,
    ) -> io::Result<()> {
        let mut offset = 0;
        while let Some(mut chunk) = body.try_next().await? {
            while !chunk.is_empty() {
                if offset == early_bytes {
                    self.admission.wait().await;
                }
                let max_length = if offset < early_bytes { early_bytes - offset } else { usize::MAX };
                let length = chunk.len().min(max_length).min(MAX_DATA_BYTES);
                if stream.send_data(chunk.split_to(length), false).is_err() {
                    return Ok(());
                }
                offset += length;
                self.record_progress(FRAME_HEADER_BYTES + length, 0);
            }
        }
        let _ = stream.send_data(Bytes::new(), true);
        Ok(())
    }

    async fn receive_response(
        &self,
        mut response: ResponseFuture,
        max_body_bytes: usize,
    ) -> Result<Response<Bytes>, ExchangeError> {
        // The worker repeats `100 Continue` as the body arrives.
        while poll_fn(|context| response.poll_informational(context)).await.transpose()?.is_some() {
            let _ = self.admission.set(());
            self.record_progress(0, 0);
        }
        let (head, mut stream) = response.await?.into_parts();
        self.record_progress(0, count_head_bytes(&head.headers));
        let limit = if head.status == StatusCode::OK { max_body_bytes } else { MAX_PROBLEM_BYTES };
        let mut body = Vec::new();
        while let Some(chunk) = stream.data().await {
            let chunk = match chunk {
                // This ends the request's body after a complete response (RFC 9113, section 8.1).
                Err(error) if error.reason() == Some(Reason::NO_ERROR) && error.is_reset() => break,
                chunk => chunk?,
            };
            if body.len() + chunk.len() > limit {
                let message = format!("length limit exceeded: the body has more than {limit} bytes");
                return Err(ExchangeError::Connection(io::Error::other(message)));
            }
            body.extend_from_slice(&chunk);
            stream.flow_control().release_capacity(chunk.len())?;
            self.record_progress(0, chunk.len());
        }
        Ok(Response::from_parts(head, body.into()))
    }

    fn record_progress(&self, sent_bytes: usize, received_bytes: usize) {
        let mut traffic = self.traffic.lock();
        traffic.sent_bytes += sent_bytes as u64;
        traffic.received_bytes += received_bytes as u64;
        *self.progressed_at.lock() = Instant::now();
    }
}

fn count_head_bytes(headers: &HeaderMap) -> usize {
    FRAME_HEADER_BYTES + headers.iter().map(|(name, value)| name.as_str().len() + value.len()).sum::<usize>()
}
