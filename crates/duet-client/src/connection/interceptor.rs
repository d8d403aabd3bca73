//! The hooks through which a caller measures or alters fetch and upload attempts.

use std::io;
use std::time::Instant;

use bytes::Bytes;
use duet_protocol::http::Outcome;
use duet_protocol::{Request, Round};
use futures::stream::BoxStream;

use super::Worker;
use crate::Error;

/// The chunks of a request body. An error closes the connection.
pub type BodyStream = BoxStream<'static, io::Result<Bytes>>;

/// Takes part in every fetch and upload attempt of a [`Connection`](super::Connection). The defaults do nothing.
pub trait Interceptor: Send + Sync + 'static {
    /// Returns the stream to send in place of `body`, which is the encoding of `request` less any bytes that the worker has.
    fn wrap_body(&self, request: &Request, body: BodyStream) -> BodyStream {
        let _ = request;
        body
    }

    /// Runs when a 200 response to `request` has arrived. An error discards the response, as if it had been lost.
    fn check_response(&self, request: &Request) -> io::Result<()> {
        let _ = request;
        Ok(())
    }

    /// Runs once at the end of each attempt, also if the attempt's future is dropped.
    fn observe_attempt(&self, attempt: &Attempt<'_>) {
        let _ = attempt;
    }
}

/// One finished attempt to fetch or to upload.
#[derive(Clone, Copy)]
pub struct Attempt<'a> {
    /// The request. Its header holds the kind.
    pub request: &'a Request,
    /// The worker that was addressed.
    pub worker: &'a Worker,
    /// A time before the first byte was sent.
    pub started_at: Instant,
    /// A time after the response was verified.
    pub ended_at: Instant,
    /// `Ok(None)` for an answered fetch, `Ok(Some(round))` for an acked upload.
    pub result: Result<Option<Round>, Outcome>,
    /// The cause of a failure, or `None` if the attempt succeeded or was cancelled.
    pub error: Option<&'a Error>,
    /// The bytes of the request's head, before compression, and of its body. TLS adds 22 bytes for each 16 KiB.
    pub sent_bytes: u64,
    /// The bytes of the response's head and body.
    pub received_bytes: u64,
}

/// The interceptor of a connection that has none.
impl Interceptor for () {}
