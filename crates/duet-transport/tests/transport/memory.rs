//! Calls within a process.

use std::sync::Arc;

use duet_transport::{Client, Role, RpcError, Side};
use futures::FutureExt;

use crate::fixture::{Echo, TIMEOUT, build_echo_router};

#[tokio::test]
async fn a_carried_call_has_the_access_rules_of_a_real_one() {
    let client = Client::with_carrier(Arc::new(|call| {
        async move { build_echo_router().dispatch_encoded(Role::Worker, call).await }.boxed()
    }));
    assert_eq!(client.call(Side::Own, "worker:1", Echo(vec![7]), TIMEOUT).await, Ok(vec![7]));
    let result = client.call(Side::Peer, "worker:1", Echo(vec![7]), TIMEOUT).await;
    assert!(matches!(&result, Err(RpcError::NotSent(cause)) if cause.starts_with("permission denied")), "{result:?}");
}
