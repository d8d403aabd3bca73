//! Reads a request's body with one copy, into a buffer whose pages are already mapped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Deployment, Request};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::Failure;

/// No deployment has longer requests. A shorter body that is too long here may be valid elsewhere, which its header shows.
const MAX_REQUEST_BYTES: usize = 1 << 20;
/// An upload takes 15 s at 100 kbit/s.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// A longer body has the time that it takes at this rate. A link that carries a session's upload, which omits the shared
/// levels, thus also carries the whole upload from the outbox. It is a link of 12 kbit/s, less a fifth for the headers of
/// HTTP/2, TLS, TCP and IP, for pings and for retransmissions.
const MIN_BYTES_PER_SECOND: u32 = 1200;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// TCP delivers nothing while it resends a packet through the full queue that dropped it, which can take several passes. The
/// bytes before that packet show how slow the queue is. A body may thus be silent for this multiple of the time for which it has
/// been arriving, between [`SILENCE_TIMEOUT`] and [`BODY_TIMEOUT`].
const SILENCE_FACTOR: u32 = 10;

/// Keeps the buffers of finished requests, because the allocator would return their pages to the kernel.
pub(super) struct BufferPool {
    max_idle_bytes: usize,
    /// The empty buffers, by their capacity. Each kind of request has one length.
    idle_buffers: Mutex<BTreeMap<usize, Vec<Vec<u8>>>>,
}

struct PooledBuffer {
    pool: Arc<BufferPool>,
    bytes: Vec<u8>,
}

impl BufferPool {
    pub(super) fn new(max_idle_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_idle_bytes, idle_buffers: Mutex::default() })
    }

    /// Returns a body of at most `max_bytes`. Its buffer returns to the pool with the last reference to it.
    ///
    /// `sent_bytes` is the length that the client has declared, or 0.
    pub(super) async fn read_body(
        self: &Arc<Self>,
        deployment: &Deployment,
        body: Body,
        max_bytes: usize,
        sent_bytes: u64,
    ) -> Result<Bytes, Failure> {
        let create_size_failure = || Failure::new(ErrorCode::TooLarge, format!("the body exceeds {max_bytes} bytes"));
        if body.size_hint().lower() > MAX_REQUEST_BYTES as u64 {
            return Err(create_size_failure());
        }
        let idle_buffer = self.idle_buffers.lock().get_mut(&max_bytes).and_then(Vec::pop);
        let bytes = idle_buffer.unwrap_or_else(|| Vec::with_capacity(max_bytes));
        let mut buffer = PooledBuffer { pool: self.clone(), bytes };
        let transfer_time = Duration::from_secs(sent_bytes.min(max_bytes as u64)) / MIN_BYTES_PER_SECOND;
        let start_time = Instant::now();
        let deadline = start_time + BODY_TIMEOUT.max(transfer_time);
        let mut chunks = body.into_data_stream();
        loop {
            let length = buffer.bytes.len();
            let create_failure =
                |event| Failure::new(ErrorCode::SlowRequest, format!("the body {event} after {length} bytes"));
            let silence_timeout = (SILENCE_FACTOR * start_time.elapsed()).clamp(SILENCE_TIMEOUT, BODY_TIMEOUT);
            match timeout_at(deadline.min(Instant::now() + silence_timeout), chunks.next()).await {
                Ok(None) => return Ok(Bytes::from_owner(buffer)),
                Ok(Some(Ok(chunk))) if length + chunk.len() <= max_bytes => buffer.bytes.extend_from_slice(&chunk),
                Ok(Some(Ok(chunk))) => {
                    Request::check_prefix(deployment, &[&buffer.bytes, &chunk[..]].concat())?;
                    return Err(create_size_failure());
                }
                Ok(Some(Err(_))) => return Err(create_failure("ended")),
                Err(_) => return Err(create_failure("stalled")),
            }
        }
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let mut idle_buffers = self.pool.idle_buffers.lock();
        let idle_bytes: usize = idle_buffers.iter().map(|(capacity, buffers)| capacity * buffers.len()).sum();
        if idle_bytes + self.bytes.capacity() <= self.pool.max_idle_bytes {
            self.bytes.clear();
            idle_buffers.entry(self.bytes.capacity()).or_default().push(std::mem::take(&mut self.bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use duet_protocol::http::Outcome;
    use duet_protocol::{Party, RequestKind, WIRE_VERSION};
    use futures::{Stream, stream};

    use super::*;
    use crate::fixture::{create_deployment, create_upload};

    const MAX_BYTES: usize = 1000;

    fn get_byte(index: usize) -> u8 {
        // The second byte is no kind of request, so the body has no header.
        WIRE_VERSION.wrapping_sub((5 * index) as u8)
    }

    fn create_chunks(length: usize) -> impl Stream<Item = Result<Vec<u8>, Infallible>> + use<> {
        stream::iter((0..length).map(|index| Ok(vec![get_byte(index)])))
    }

    #[tokio::test]
    async fn a_body_may_not_exceed_max_bytes_and_shows_nothing_of_its_buffers_last_use() {
        let (pool, deployment) = (BufferPool::new(MAX_BYTES), create_deployment());
        let read = |length| pool.read_body(&deployment, Body::from_stream(create_chunks(length)), MAX_BYTES, 0);
        assert_eq!(read(MAX_BYTES + 1).await.unwrap_err().code, ErrorCode::TooLarge);
        let idle_address = pool.idle_buffers.lock()[&MAX_BYTES][0].as_ptr();
        let (short, full) = (read(2).await.unwrap(), read(MAX_BYTES).await.unwrap());
        assert_eq!((&short[..], short.as_ptr()), (&[0, 1].map(get_byte)[..], idle_address));
        assert_eq!(full, Vec::from_iter((0..MAX_BYTES).map(get_byte)));
        drop((short, full));
        assert_eq!(pool.idle_buffers.lock()[&MAX_BYTES].len(), 1);
    }

    #[tokio::test]
    async fn a_request_for_another_deployment_is_refused_whatever_its_length() {
        let (pool, deployment) = (BufferPool::new(0), create_deployment());
        let max_bytes = Request::get_length(deployment.get_catalog(), RequestKind::Upload);
        for catalog_rows in [16, 1025, duet_dpf::MAX_CATALOG_ROWS] {
            let [leader, helper] = [Party::Leader, Party::Helper].map(|party| {
                let mut profile = deployment.get_profile(party).clone();
                profile.parameters.catalog_rows = catalog_rows;
                profile
            });
            let upload = create_upload(&Deployment::new(leader, helper).unwrap(), 0);
            let body = pool.read_body(&deployment, upload.as_bytes().clone().into(), max_bytes, 0).await;
            let result = body.and_then(|bytes| Ok(Request::decode(&deployment, RequestKind::Upload, bytes)?));
            let code = result.err().unwrap().code;
            assert_eq!(
                (code, code.get_outcome()),
                (ErrorCode::WrongDeployment, Outcome::Refused),
                "{catalog_rows} rows"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_whole_upload_arrives_on_a_link_that_just_carries_a_session() {
        // 200,000 bytes at 20 kbit/s.
        let chunks = stream::iter(0..80).then(|_| async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ok::<_, Infallible>(vec![0; 2500])
        });
        let (pool, deployment) = (BufferPool::new(0), create_deployment());
        let bytes = pool.read_body(&deployment, Body::from_stream(chunks), 200_000, 200_000).await.unwrap();
        assert_eq!(bytes.len(), 200_000);
    }

    /// Reads a body of 200,000 bytes, whose chunk of 4,000 bytes at `index` arrives `get_delay(index)` after the previous one.
    async fn read_delayed_body(get_delay: impl Fn(usize) -> Duration + Send + 'static) -> Result<Bytes, Failure> {
        let chunks = stream::iter(0..50).map(get_delay).then(|delay| async move {
            tokio::time::sleep(delay).await;
            Ok::<_, Infallible>(vec![0; 4000])
        });
        BufferPool::new(0).read_body(&create_deployment(), Body::from_stream(chunks), 200_000, 200_000).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_of_12_kbit_per_second_carries_a_body_and_its_packet_headers() {
        // Each chunk takes 4,500 bytes of the link.
        read_delayed_body(|_| Duration::from_secs(3)).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_outlasts_a_retransmission_through_a_full_queue() {
        // The packet passes three times through a queue of 32 KB at 20 kbit/s.
        read_delayed_body(|index| Duration::from_millis(if index == 8 { 39_000 } else { 1700 })).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_body_that_stalls_gets_no_longer_silence_timeout() {
        let start_time = Instant::now();
        let result = read_delayed_body(|index| if index == 49 { BODY_TIMEOUT } else { Duration::ZERO }).await;
        assert_eq!((result.unwrap_err().code, start_time.elapsed()), (ErrorCode::SlowRequest, SILENCE_TIMEOUT));
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_stalls_or_trickles_times_out() {
        let (pool, deployment) = (BufferPool::new(0), create_deployment());
        for (interval, expected_duration) in
            [(2 * SILENCE_TIMEOUT, SILENCE_TIMEOUT), (SILENCE_TIMEOUT / 2, BODY_TIMEOUT)]
        {
            let chunks = create_chunks(MAX_BYTES).then(move |chunk| async move {
                tokio::time::sleep(interval).await;
                chunk
            });
            let start_time = Instant::now();
            let failure = pool.read_body(&deployment, Body::from_stream(chunks), MAX_BYTES, 0).await.unwrap_err();
            assert_eq!((failure.code, start_time.elapsed()), (ErrorCode::SlowRequest, expected_duration));
        }
    }
}
