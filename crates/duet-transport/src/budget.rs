//! A limit on the memory of received messages.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Limits the total size of received bodies. Each counts from its first frame until its last slice is dropped, so also
/// while it waits to be sent on. Clones share the limit, and the default has none.
#[derive(Clone, Default)]
pub struct MemoryBudget(Option<Arc<Semaphore>>);

/// The body of a received message, with its share of a [`MemoryBudget`].
#[derive(Default)]
pub(crate) struct BodyBuffer {
    pub(crate) bytes: Vec<u8>,
    permit: Option<OwnedSemaphorePermit>,
}

impl MemoryBudget {
    /// Creates a budget of `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Self {
        Self(Some(Arc::new(Semaphore::new(limit_bytes))))
    }

    /// Returns an empty buffer for a body of `size_bytes`. It never waits, which would block the connection's other calls.
    pub(crate) fn reserve_buffer(&self, size_bytes: usize) -> Result<BodyBuffer, String> {
        let Some(semaphore) = self.0.clone() else { return Ok(BodyBuffer::default()) };
        let permit = u32::try_from(size_bytes).ok().and_then(|count| semaphore.try_acquire_many_owned(count).ok());
        let permit = permit.ok_or_else(|| format!("a message of {size_bytes} bytes exceeds the free memory budget"))?;
        Ok(BodyBuffer { bytes: Vec::new(), permit: Some(permit) })
    }
}

impl AsRef<[u8]> for BodyBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl From<BodyBuffer> for Bytes {
    fn from(buffer: BodyBuffer) -> Self {
        // Only `Bytes` without an owner converts back to a vector without a copy.
        if buffer.permit.is_some() { Self::from_owner(buffer) } else { buffer.bytes.into() }
    }
}
