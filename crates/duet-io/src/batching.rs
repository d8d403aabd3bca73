//! Joins the writes of an HTTP/2 connection.
//!
//! h2 writes and flushes each frame of 16 KiB by itself, which takes one system call and at least one packet for each.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A stream that ignores flushes. The connection gets a clone, and must be polled with [`Self::poll_connection`].
pub struct BatchingStream<S>(Arc<Mutex<Batch<S>>>);

struct Batch<S> {
    stream: S,
    bytes: BytesMut,
    limit_bytes: usize,
    is_blocked: bool,
}

impl<S: AsyncWrite + Unpin> BatchingStream<S> {
    /// Wraps `stream`, which gets writes of up to `limit_bytes`.
    pub fn new(stream: S, limit_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(Batch {
            stream,
            bytes: BytesMut::new(),
            limit_bytes: limit_bytes.max(1),
            is_blocked: false,
        })))
    }

    /// Polls `connection`, and then sends what it has written.
    pub fn poll_connection<T>(
        &self,
        context: &mut Context<'_>,
        connection: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        let result = connection(context);
        // The connection's next read reports a broken stream.
        let mut batch = self.0.lock();
        batch.is_blocked = batch.poll_send(context).is_pending();
        result
    }

    /// Returns whether the last [`Self::poll_connection`] has left bytes unsent.
    pub fn is_blocked(&self) -> bool {
        self.0.lock().is_blocked
    }
}

impl<S: AsyncWrite + Unpin> Batch<S> {
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.bytes.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.bytes.advance(length),
            }
        }
        // An idle connection keeps no buffer.
        self.bytes = BytesMut::new();
        Pin::new(&mut self.stream).poll_flush(context)
    }
}

impl<S> Clone for BatchingStream<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for BatchingStream<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for BatchingStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut batch = self.0.lock();
        if batch.bytes.len() == batch.limit_bytes {
            ready!(batch.poll_send(context))?;
        }
        let length = bytes.len().min(batch.limit_bytes - batch.bytes.len());
        batch.bytes.extend_from_slice(&bytes[..length]);
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut batch = self.0.lock();
        ready!(batch.poll_send(context))?;
        Pin::new(&mut batch.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::pin::pin;

    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn all_writes_are_sent_before_the_connection_waits_for_their_answer() {
        let expected = Vec::from_iter(0..=u8::MAX);
        for (limit_bytes, pipe_bytes) in [(0, 1), (7, 3), (100, 1000), (1000, 10), (1000, 1000)] {
            let (stream, mut other_end) = duplex(pipe_bytes);
            let (stream, mut received) = (BatchingStream::new(stream, limit_bytes), vec![0; expected.len()]);
            let mut connection = pin!(async {
                let mut stream = stream.clone();
                for frame in expected.chunks(10) {
                    stream.write_all(frame).await?;
                    stream.flush().await?;
                }
                stream.read_u8().await
            });
            let answer = async { other_end.read_exact(&mut received).await.and(other_end.write_u8(1).await) };
            let connection =
                poll_fn(|context| stream.poll_connection(context, |context| connection.as_mut().poll(context)));
            assert_eq!(tokio::try_join!(connection, answer).unwrap(), (1, ()));
            assert_eq!(received, expected);
        }
    }
}
