//! The TCP socket below TLS.

use std::{
    cell::Cell,
    io::{self, IoSlice},
    ops::Range,
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use crate::traffic::ByteCounters;

/// rustls asks for 4 KiB at a time, which would be one system call each.
const READ_BUFFER_BYTES: usize = 128 << 10;

thread_local! {
    static IDLE_BUFFER: Cell<Option<Box<[u8]>>> = const { Cell::new(None) };
}

/// A socket that reads ahead. It borrows its thread's buffer only while it has unread bytes, so the buffer stays in the
/// processor's cache and an idle connection has none.
pub(crate) struct Socket {
    stream: TcpStream,
    counters: Option<ByteCounters>,
    buffer: Option<Box<[u8]>>,
    unread_range: Range<usize>,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream, counters: Option<ByteCounters>) -> Self {
        Self { stream, counters, buffer: None, unread_range: 0..0 }
    }

    fn poll_buffered_read(&mut self, context: &mut Context<'_>, output: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let buffer =
            self.buffer.get_or_insert_with(|| IDLE_BUFFER.take().unwrap_or_else(|| vec![0; READ_BUFFER_BYTES].into()));
        if self.unread_range.is_empty() {
            let mut input = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut input))?;
            self.unread_range = 0..input.filled().len();
            if let Some(counters) = &self.counters {
                counters.received.inc_by(self.unread_range.len() as u64);
            }
        }
        let length = output.remaining().min(self.unread_range.len());
        output.put_slice(&buffer[self.unread_range.start..][..length]);
        self.unread_range.start += length;
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = self.poll_buffered_read(context, output);
        if self.unread_range.is_empty() {
            IDLE_BUFFER.set(self.buffer.take());
        }
        result
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        if let Some(counters) = &self.counters {
            counters.sent.inc_by(length as u64);
        }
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
