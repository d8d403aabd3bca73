//! Limits the memory of HTTP/2 connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use http::request::Request;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::ConnectionHandle;

/// What each connection may hold by itself: four ordinary requests. A phone has fewer before it sends its token.
const ALLOWANCE_BYTES: usize = 32 << 10;
/// What the connections of each [`SharedMemory`] pool share beyond their allowances: about 2,000 ordinary requests.
const SHARED_BYTES: usize = 16 << 20;
/// The state of a stream, its handler and a small response. A handler must budget a large response itself.
const STREAM_BYTES: usize = 6 << 10;
/// The size of a header field in memory, apart from its name and its value.
const HEADER_FIELD_BYTES: usize = 128;

/// A server's two pools, so that clients without a token cannot take the memory of those with one.
#[derive(Clone)]
pub(crate) struct SharedMemory {
    unauthenticated: Arc<Semaphore>,
    authenticated: Arc<Semaphore>,
}

/// Accounts for one connection. It is charged for its peak, because h2 never shrinks its tables.
pub(crate) struct Allowance {
    connection: ConnectionHandle,
    shared_memory: SharedMemory,
    permit: Option<OwnedSemaphorePermit>,
    held_bytes: Arc<AtomicUsize>,
    peak_bytes: usize,
}

/// The memory of one stream, which counts until this is dropped.
pub(crate) struct StreamCharge {
    held_bytes: Arc<AtomicUsize>,
    size_bytes: usize,
}

impl SharedMemory {
    /// Proxies put many phones on one connection, so there is also room for one stream for each of `max_connections`.
    pub(crate) fn new(max_connections: usize) -> Self {
        let authenticated_bytes = max_connections.saturating_mul(STREAM_BYTES).saturating_add(SHARED_BYTES);
        Self {
            unauthenticated: Arc::new(Semaphore::new(SHARED_BYTES)),
            authenticated: Arc::new(Semaphore::new(authenticated_bytes.min(Semaphore::MAX_PERMITS))),
        }
    }
}

impl Allowance {
    pub(crate) fn new(connection: ConnectionHandle, shared_memory: SharedMemory) -> Self {
        Self { connection, shared_memory, permit: None, held_bytes: Arc::default(), peak_bytes: 0 }
    }

    pub(crate) fn charge_stream<B>(&mut self, request: &Request<B>) -> StreamCharge {
        let fields = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
        let path_bytes = request.uri().path_and_query().map_or(0, |path| path.as_str().len());
        let size_bytes = STREAM_BYTES + path_bytes + fields.map(|bytes| bytes + HEADER_FIELD_BYTES).sum::<usize>();
        self.peak_bytes = self.peak_bytes.max(self.held_bytes.fetch_add(size_bytes, Ordering::Relaxed) + size_bytes);
        StreamCharge { held_bytes: self.held_bytes.clone(), size_bytes }
    }

    /// Reserves the peak of the streams and `buffer_bytes`. If it returns false, the connection must be closed.
    pub(crate) fn reserve_peak(&mut self, buffer_bytes: usize) -> bool {
        // A phone on a slow link fills its buffers, and must not be closed because others have exhausted the pool.
        let (pool, buffer_bytes) = match self.connection.is_authenticated() {
            true => (&self.shared_memory.authenticated, 0),
            false => (&self.shared_memory.unauthenticated, buffer_bytes),
        };
        self.permit.take_if(|permit| !Arc::ptr_eq(permit.semaphore(), pool));
        let reserved_bytes = ALLOWANCE_BYTES + self.permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let missing_bytes = (self.peak_bytes + buffer_bytes).saturating_sub(reserved_bytes);
        if missing_bytes == 0 {
            return true;
        }
        let permit_count = missing_bytes.try_into().unwrap_or(u32::MAX);
        let Ok(mut permit) = pool.clone().try_acquire_many_owned(permit_count) else { return false };
        if let Some(previous) = self.permit.take() {
            permit.merge(previous);
        }
        self.permit = Some(permit);
        true
    }
}

impl Drop for StreamCharge {
    fn drop(&mut self) {
        self.held_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}
