//! Lets a handler answer an HTTP/1.1 request without reading its body.
//!
//! A server that closes a socket with unread data resets the connection, and the reset can destroy the response before the
//! client has read it. The client then cannot tell a refusal from a lost answer. So the response leaves at once, and the
//! rest of the body is discarded behind it. HTTP/2 needs none of this, because it ends one stream and keeps the socket.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use tokio::time::timeout;

/// No valid request is longer.
const MAX_DISCARDED_BYTES: usize = 1 << 20;
/// A client that sends nothing for this long has had the time to receive the response.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// A request body that is read to its end, even if it is dropped earlier.
pub(crate) struct DrainingBody(Option<Incoming>);

impl DrainingBody {
    pub(crate) fn new(body: Incoming) -> Self {
        Self(Some(body))
    }
}

impl Body for DrainingBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.0.as_mut().map_or(Poll::Ready(None), |body| Pin::new(body).poll_frame(context))
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map(Incoming::size_hint).unwrap_or_default()
    }
}

impl Drop for DrainingBody {
    fn drop(&mut self) {
        let is_drainable =
            |body: &Incoming| !body.is_end_stream() && body.size_hint().lower() <= MAX_DISCARDED_BYTES as u64;
        if let Some(body) = self.0.take().filter(is_drainable) {
            let mut body = Limited::new(body, MAX_DISCARDED_BYTES);
            // The task also ends with its connection, which times out like an idle one.
            tokio::spawn(async move { while let Ok(Some(Ok(_))) = timeout(SILENCE_TIMEOUT, body.frame()).await {} });
        }
    }
}
