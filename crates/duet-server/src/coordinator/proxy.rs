//! Carries calls between two workers of this operator whose link is broken, if there is no third worker.

use std::time::Duration;

use duet_transport::{Client, MAX_BULK_MESSAGE_BYTES, MemoryBudget, Router, Side};

use crate::api::CoordinatorProxyCall;

/// The limit of all proxied requests and responses together. It admits a message of any valid size.
const MEMORY_BUDGET_BYTES: usize = MAX_BULK_MESSAGE_BYTES;

pub(super) fn create_router(client: &Client) -> Router {
    let budget = MemoryBudget::new(MEMORY_BUDGET_BYTES);
    let client = client.clone().limit_response_memory(&budget);
    let handle_call = move |CoordinatorProxyCall { address, call, timeout_ms }| {
        let client = client.clone();
        async move { Ok(client.call(Side::Own, &address, call, Duration::from_millis(timeout_ms)).await.flatten()) }
    };
    Router::new().route(handle_call).limit_request_memory(&budget)
}
