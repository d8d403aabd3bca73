//! Calls within one process, for a simulation that decides when each arrives.
//!
//! They have the encoding, the size limit of a request and the access rules of real calls, but no connections and no TLS.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::{Role, RpcError, Side};

/// Takes a call to the [`Router::dispatch_encoded`](crate::Router::dispatch_encoded) of its destination, and returns the
/// encoded response.
pub type Carrier = Arc<dyn Fn(EncodedCall) -> BoxFuture<'static, Result<Bytes, RpcError>> + Send + Sync>;

/// A request and its destination.
#[derive(Clone)]
pub struct EncodedCall {
    /// The operator of the destination as seen from the caller, and so also that of the caller as seen from there.
    pub side: Side,
    /// The role that the destination must have.
    pub role: Role,
    /// The `host:port` of the destination.
    pub address: String,
    /// See [`Method::IS_BULK`](crate::Method::IS_BULK).
    pub is_bulk: bool,
    /// See [`Method::NAME`](crate::Method::NAME).
    pub method_name: String,
    /// The time after which the caller gives up.
    pub timeout: Duration,
    /// The borsh encoding of the request.
    pub request: Bytes,
}
