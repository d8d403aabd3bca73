//! Calls that test a link, or that carry another call around a broken one.

use duet_control::WorkerId;
use duet_protocol::Payload;
use duet_transport::{Method, Padding, RpcError};

use super::method::{COORDINATOR, PEER_WORKER, WORKER, define_methods};

define_methods! {
    /// Returns the [`Registration::incarnation`] of the process at an address, and `padding`.
    Worker Ping { padding: Padding } -> (u64, Padding), callers: [WORKER, COORDINATOR, PEER_WORKER];
    /// Tests the connection that blobs and sums use. Returns `padding`.
    Worker BulkPing { padding: Padding } -> Padding, callers: [WORKER, PEER_WORKER], bulk: true;
    /// Sends an encoded request to a worker of this operator or the other, for a caller whose own link to it is broken.
    /// The target sees a worker of the same operator either way, so a proxy gives the caller no further rights.
    Worker ProxyCall { is_peer: bool, target: WorkerId, method_name: String, request: Payload, timeout_ms: u64 }
        -> Result<Payload, RpcError>, callers: [WORKER], bulk: true;
    /// Sends an encoded request to the primary, for a caller that reaches no coordinator that is the primary.
    Worker PrimaryProxyCall { method_name: String, request: Payload, timeout_ms: u64 }
        -> Result<Payload, RpcError>, callers: [WORKER], bulk: true;
    /// Executes the encoded request of a [`CoordinatorProxyCall`] with the rights of a worker of this operator.
    Worker ProxiedCall { method_name: String, request: Payload } -> Result<Payload, RpcError>, callers: [COORDINATOR], bulk: true;
    /// Sends `call` to this operator's worker at `address`, for a caller that has neither a link to it nor a worker as a proxy.
    Coordinator CoordinatorProxyCall { address: String, call: ProxiedCall, timeout_ms: u64 }
        -> Result<Payload, RpcError>, callers: [WORKER], bulk: true;
    /// Returns the number of requests of phones that this worker is processing for other workers, or has yet to evaluate.
    Worker GetBacklog {} -> u32, callers: [WORKER, PEER_WORKER];
}

/// Returns the name and the bytes with which a proxy passes `request` on.
pub(crate) fn encode_proxied_request<M: Method>(request: &M) -> (String, Payload) {
    (M::NAME.into(), borsh::to_vec(request).expect("writing to a vector succeeds").into())
}

pub(crate) fn decode_proxied_response<M: Method>(response: Payload) -> Result<M::Response, RpcError> {
    borsh::from_slice(&response)
        .map_err(|error| RpcError::NoAnswer(format!("cannot decode a proxied response of {}: {error}", M::NAME)))
}
