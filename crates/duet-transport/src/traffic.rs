//! Counts the bytes that a node sends and receives.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use prometheus_client::metrics::{counter::Counter, family::Family};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use crate::Side;

/// A node's bytes, by the labels `link` (`own`, `peer` or `phone`), `method` and `direction` (`sent` or `received`).
///
/// An RPC counts with its encoded request and response. Phones count with all bytes of their TCP streams, as the method `https`.
pub type Traffic = Family<[(&'static str, &'static str); 3], Counter>;

/// The two counters of one method on one kind of link.
#[derive(Clone)]
pub(crate) struct ByteCounters {
    pub(crate) sent: Counter,
    pub(crate) received: Counter,
}

impl ByteCounters {
    pub(crate) fn for_method(traffic: &Traffic, side: Side, method_name: &'static str) -> Self {
        Self::new(traffic, if side == Side::Own { "own" } else { "peer" }, method_name)
    }

    pub(crate) fn for_phones(traffic: &Traffic) -> Self {
        Self::new(traffic, "phone", "https")
    }

    fn new(traffic: &Traffic, link: &'static str, method: &'static str) -> Self {
        let get_counter =
            |direction| traffic.get_or_create_owned(&[("link", link), ("method", method), ("direction", direction)]);
        Self { sent: get_counter("sent"), received: get_counter("received") }
    }
}

/// A socket that counts its bytes.
pub(crate) struct CountingStream {
    pub(crate) stream: TcpStream,
    pub(crate) counters: ByteCounters,
}

impl AsyncRead for CountingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.counters.received.inc_by((buffer.filled().len() - length) as u64);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for CountingStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.counters.sent.inc_by(length as u64);
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
