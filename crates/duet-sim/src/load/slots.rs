//! The limit on the sessions that are sending or waiting for a response.

use std::sync::Arc;

use duet_protocol::RequestKind;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A request waits for the other kind's queue during at most an eighth of the time for which a slot is held.
const SLOTS_PER_QUEUE_PERMIT: usize = 8;

/// Slots that fetches and uploads share fairly.
///
/// In one queue, a fetch would wait for every earlier upload. The last sessions of an overloaded run would then start
/// their training only when the cluster has nothing left to do.
pub(super) struct Slots {
    permits: Arc<Semaphore>,
    /// For each kind of request, limits the sessions that queue for `permits`.
    queue_permits: [Semaphore; 2],
}

impl Slots {
    pub fn new(count: usize) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(count)),
            queue_permits: [count.div_ceil(SLOTS_PER_QUEUE_PERMIT); 2].map(Semaphore::new),
        }
    }

    /// Waits for a slot, which is released when the result is dropped.
    pub async fn acquire_slot(&self, kind: RequestKind) -> OwnedSemaphorePermit {
        let _queue_permit = self.queue_permits[kind as usize].acquire().await;
        self.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    #[tokio::test]
    async fn a_fetch_does_not_wait_for_a_backlog_of_uploads() {
        let slots = &Slots::new(2);
        let run_request = async |kind| {
            let _slot = slots.acquire_slot(kind).await;
            tokio::task::yield_now().await;
            kind
        };
        let kinds = std::iter::repeat_n(RequestKind::Upload, 50).chain([RequestKind::Fetch]);
        let order: Vec<_> = kinds.map(run_request).collect::<FuturesUnordered<_>>().collect().await;
        let fetch_index = order.iter().position(|kind| matches!(kind, RequestKind::Fetch)).unwrap();
        assert!(fetch_index <= 5, "{fetch_index} uploads ended before the fetch");
    }
}
