//! Limits the memory of HTTP/2 connections on which no request has been authenticated.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use http::request::Request;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::ConnectionHandle;

/// What each connection may hold by itself: four ordinary requests. A phone has fewer before it sends its token.
const ALLOWANCE_BYTES: usize = 32 << 10;
/// What all connections of a server share beyond their allowances: about 2,000 ordinary requests.
pub(crate) const SHARED_BYTES: usize = 16 << 20;
/// The state of a stream, its handler and a small response. A handler must budget a large response itself.
const STREAM_BYTES: usize = 6 << 10;
/// The size of a header field in memory, apart from its name and its value.
const HEADER_FIELD_BYTES: usize = 128;

/// Accounts for one connection. It is charged for its peak, because h2 never shrinks its tables.
pub(crate) struct Allowance {
    connection: ConnectionHandle,
    shared_bytes: Arc<Semaphore>,
    permit: Option<OwnedSemaphorePermit>,
    held_bytes: Arc<AtomicUsize>,
    peak_bytes: usize,
}

/// The memory of one stream, which counts until this is dropped.
pub(crate) struct StreamCharge {
    held_bytes: Arc<AtomicUsize>,
    size_bytes: usize,
}

impl Allowance {
    pub(crate) fn new(connection: ConnectionHandle, shared_bytes: Arc<Semaphore>) -> Self {
        Self { connection, shared_bytes, permit: None, held_bytes: Arc::default(), peak_bytes: 0 }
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
        if self.connection.is_authenticated() {
            self.permit = None;
            return true;
        }
        let reserved_bytes = ALLOWANCE_BYTES + self.permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let missing_bytes = (self.peak_bytes + buffer_bytes).saturating_sub(reserved_bytes);
        if missing_bytes == 0 {
            return true;
        }
        let permit_count = missing_bytes.try_into().unwrap_or(u32::MAX);
        let Ok(mut permit) = self.shared_bytes.clone().try_acquire_many_owned(permit_count) else { return false };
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
