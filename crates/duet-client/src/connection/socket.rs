//! One HTTP/2 connection over TLS, and the check that it is alive.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use duet_io::BatchingStream;
use futures::FutureExt;
use h2::client::SendRequest;
use h2::{Ping, PingPong};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_rustls::client::TlsStream;

use super::ConnectionOptions;

/// The window of the connection and of its one stream. The list of a round of 200,000 uploads fits.
const WINDOW_BYTES: u32 = 4 << 20;
/// rustls asks for 4 KiB at a time, which would be one system call each.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// A request pings once in `probe_delay`, and this many times once a pong has been delayed by the link or by the worker.
const PINGS_PER_PROBE_DELAY: u32 = 3;
/// A lost packet silences a connection for about one queueing delay, and TCP's slow start can double that delay.
const QUEUEING_DELAY_FACTOR: u32 = 3;
/// If no other connection gets an answer either, the link is the likely cause of a silence, which may be this many times as long.
const SILENT_LINK_FACTOR: u32 = 4;
/// A ping or a pong that follows fewer bytes than this does not wait in a queue.
const MAX_UNQUEUED_BYTES: u64 = 1 << 10;
/// A worker that takes this much longer than two round trips to answer a ping may be hardly running.
const MAX_PONG_DELAY: Duration = Duration::from_millis(50);

/// An established connection, which carries one request at a time. Dropping it closes the connection at once.
pub(super) struct Socket {
    pub sender: SendRequest<Bytes>,
    pub monitor: LivenessMonitor,
    driver: JoinHandle<Result<(), h2::Error>>,
}

impl Socket {
    /// Starts HTTP/2 on `stream`, without waiting for the worker.
    pub(super) async fn open(
        mut stream: TlsStream<MeteredStream>,
        round_trip_time: Duration,
        send_buffer_bytes: usize,
    ) -> io::Result<Self> {
        let meter = stream.get_ref().0.meter.clone();
        stream.get_mut().1.set_buffer_limit(Some(send_buffer_bytes.max(1)));
        let stream = BatchingStream::new(stream, send_buffer_bytes);
        let handshake = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .enable_push(false)
            .handshake(stream.clone());
        let (sender, mut connection) = handshake.await.map_err(io::Error::other)?;
        let pings = connection.ping_pong().expect("this is the first call");
        let monitor = LivenessMonitor {
            pings,
            meter,
            round_trip_time,
            queueing_delay: round_trip_time,
            pending_ping: None,
            pinged_bytes: 0,
        };
        let driver = poll_fn(move |context| stream.poll_connection(context, |context| connection.poll_unpin(context)));
        Ok(Self { sender, monitor, driver: tokio::spawn(driver) })
    }

    pub(super) fn is_open(&self) -> bool {
        !self.driver.is_finished()
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

/// Pings the worker while a request is in progress. Any byte from the worker shows that the connection is alive.
pub(super) struct LivenessMonitor {
    pings: PingPong,
    meter: Arc<Mutex<Meter>>,
    /// The time that the TCP handshake took.
    round_trip_time: Duration,
    /// The longest that a ping has been under way while the connection was alive.
    queueing_delay: Duration,
    /// It outlives a request that ends before the pong.
    pending_ping: Option<PendingPing>,
    /// The bytes that preceded the last ping.
    pinged_bytes: u64,
}

#[derive(Clone, Copy)]
struct PendingPing {
    sent_at: Instant,
    is_queued: bool,
    /// The bytes that had arrived when the ping was sent.
    received_bytes: u64,
}

impl LivenessMonitor {
    /// Returns a function that tells whether a ping is unanswered, also during [`Self::wait_for_failure`].
    pub(super) fn create_pending_ping_check(&self) -> impl Fn() -> bool + use<> {
        let meter = self.meter.clone();
        move || meter.lock().has_pending_ping
    }

    /// Returns when the connection counts as dead. Calls `on_pong`, with whether the pong was late, for each ping that
    /// found the link idle in both directions. The link then explains neither a late pong nor a request that does not advance.
    ///
    /// `wait_for_link` must resolve once another connection has had an answer. It is called shortly before a silence times out.
    pub(super) async fn wait_for_failure<F: Future<Output = ()>>(
        &mut self,
        options: &ConnectionOptions,
        on_pong: impl Fn(bool),
        wait_for_link: impl Fn() -> F,
    ) -> io::Error {
        let started_at = Instant::now();
        if let Some(ping) = &mut self.pending_ping {
            *ping = PendingPing { sent_at: started_at, is_queued: true, ..*ping };
        }
        loop {
            if self.pending_ping.is_none() {
                let ping_count = if self.is_late(self.queueing_delay) { PINGS_PER_PROBE_DELAY } else { 1 };
                sleep(options.probe_delay / ping_count).await;
            }
            match self.exchange_ping(options, started_at, &wait_for_link).await {
                Ok(Some(pong_delay)) => on_pong(self.is_late(pong_delay)),
                Ok(None) => {}
                Err(error) => return error,
            }
        }
    }

    /// Returns the delay of the pong, unless it or its ping was queued behind other bytes.
    async fn exchange_ping<F: Future<Output = ()>>(
        &mut self,
        options: &ConnectionOptions,
        started_at: Instant,
        wait_for_link: impl Fn() -> F,
    ) -> io::Result<Option<Duration>> {
        let ping = match self.pending_ping {
            Some(ping) => ping,
            None => self.send_ping()?,
        };
        let mut pong = pin!(poll_fn(|context| self.pings.poll_pong(context)));
        let get_receive_time = || self.meter.lock().received_at.max(started_at);
        let mut has_pong = false;
        loop {
            let received_at = get_receive_time();
            self.queueing_delay = self.queueing_delay.max(received_at.saturating_duration_since(ping.sent_at));
            if has_pong {
                self.pending_ping = None;
                self.meter.lock().has_pending_ping = false;
                let is_pong_queued = self.meter.lock().received_bytes - ping.received_bytes > MAX_UNQUEUED_BYTES;
                return Ok((!ping.is_queued && !is_pong_queued).then(|| ping.sent_at.elapsed()));
            }
            let limit = options.probe_delay + options.connect_timeout + QUEUEING_DELAY_FACTOR * self.queueing_delay;
            let wait_for_timeout = async {
                sleep_until(received_at + limit - options.probe_delay).await;
                if get_receive_time() == received_at {
                    // The other connection's delay measures the link, and this one's bytes can be just behind its answer.
                    let check_time = Instant::now();
                    let check_link = wait_for_link().then(|()| sleep(check_time.elapsed()));
                    _ = timeout_at(received_at + SILENT_LINK_FACTOR * limit, check_link).await;
                    sleep_until(received_at + limit).await;
                }
            };
            tokio::select! {
                biased;
                result = &mut pong => has_pong = result.map_err(io::Error::other).map(|_| true)?,
                () = wait_for_timeout => if get_receive_time() == received_at {
                    let silence = received_at.elapsed();
                    let message = format!("the worker stopped responding: no byte and no pong arrived for {silence:.1?}");
                    return Err(io::Error::new(io::ErrorKind::TimedOut, message));
                }
            }
        }
    }

    fn is_late(&self, pong_delay: Duration) -> bool {
        pong_delay > 2 * self.round_trip_time + MAX_PONG_DELAY
    }

    fn send_ping(&mut self) -> io::Result<PendingPing> {
        self.pings.send_ping(Ping::opaque()).map_err(io::Error::other)?;
        self.meter.lock().has_pending_ping = true;
        let Meter { sent_bytes, received_bytes, .. } = *self.meter.lock();
        let is_queued = sent_bytes - std::mem::replace(&mut self.pinged_bytes, sent_bytes) > MAX_UNQUEUED_BYTES;
        Ok(*self.pending_ping.insert(PendingPing { sent_at: Instant::now(), is_queued, received_bytes }))
    }
}

pub(super) fn create_timeout_error(name: &str, limit: Duration) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("{name}={limit:?} elapsed"))
}

struct Meter {
    sent_bytes: u64,
    received_bytes: u64,
    received_at: Instant,
    has_pending_ping: bool,
}

/// Meters the stream below TLS, where a part of a record also counts.
pub(super) struct MeteredStream {
    stream: BufReader<TcpStream>,
    meter: Arc<Mutex<Meter>>,
}

impl MeteredStream {
    pub(super) fn new(stream: TcpStream) -> Self {
        Self {
            stream: BufReader::with_capacity(READ_BUFFER_BYTES, stream),
            meter: Arc::new(Mutex::new(Meter {
                sent_bytes: 0,
                received_bytes: 0,
                received_at: Instant::now(),
                has_pending_ping: false,
            })),
        }
    }

    /// Returns a function that tells when the last byte arrived, or before the first when the stream was created.
    pub(super) fn create_receive_clock(&self) -> impl Fn() -> Instant + use<> {
        let meter = self.meter.clone();
        move || meter.lock().received_at
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let old_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let mut meter = self.meter.lock();
        meter.received_bytes += (buffer.filled().len() - old_length) as u64;
        meter.received_at = Instant::now();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, buffers))?;
        self.meter.lock().sent_bytes += length as u64;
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
