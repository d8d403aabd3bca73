//! The calling side of an RPC.

use std::{net::IpAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use duet_io::{decode_shared, encode_shared};
use tokio::time::{Instant, timeout_at};

use crate::{
    Carrier, EncodedCall, MemoryBudget, Method, Role, Side, Tls,
    dialer::{Dialer, Resolver},
    framing::{Body, count_bytes},
    method::{MAX_NAME_BYTES, check_request_size},
    name_cache::create_system_resolver,
    pool::{Destination, Pool},
    traffic::ByteCounters,
};

/// Longer timeouts are cut to a year, so that the deadline cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_hours(365 * 24);

/// Why a call returned no response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum RpcError {
    /// The request certainly never reached the handler.
    #[error("request not sent: {0}")]
    NotSent(String),
    /// The handler may have run, or may still be running.
    #[error("no answer: {0}")]
    NoAnswer(String),
    /// The handler returned this error.
    #[error("{0}")]
    Failed(String),
}

/// Calls other nodes. Clones share their connections, which open on first use and close when idle.
#[derive(Clone)]
pub struct Client {
    transport: Transport,
    budget: MemoryBudget,
}

#[derive(Clone)]
enum Transport {
    Sockets(Arc<Pool>),
    Memory(Carrier),
}

impl Client {
    /// Creates a client that presents the credential of `tls`. Its sockets bind to `source_address`, if given.
    pub fn new(tls: Tls, source_address: Option<IpAddr>) -> Self {
        Self::with_resolver(tls, source_address, create_system_resolver())
    }

    /// Like [`Self::new`], with `resolver` in place of the system's.
    pub fn with_resolver(tls: Tls, source_address: Option<IpAddr>, resolver: Resolver) -> Self {
        Self {
            transport: Transport::Sockets(Arc::new(Pool::new(tls, Dialer { source_address, resolver }))),
            budget: MemoryBudget::default(),
        }
    }

    /// Creates a client that opens no socket, and gives each call to `carrier`.
    pub fn with_carrier(carrier: Carrier) -> Self {
        Self { transport: Transport::Memory(carrier), budget: MemoryBudget::default() }
    }

    /// Fails a call, without buffering its response, if that does not fit in `budget`. Earlier clones are not affected.
    #[must_use]
    pub fn limit_response_memory(self, budget: &MemoryBudget) -> Self {
        Self { budget: budget.clone(), ..self }
    }

    /// Describes the validity periods and the RPC versions that have made a handshake of this node fail in the last
    /// seconds. That includes the handshakes of a server with the same [`Tls`].
    pub fn list_handshake_problems(&self) -> Vec<String> {
        let Transport::Sockets(pool) = &self.transport else { return Vec::new() };
        pool.tls.get_handshake_problems().list_recent()
    }

    /// Returns whether the certificate that this client presents has expired at `unix_time`.
    pub fn is_expired_at(&self, unix_time: Duration) -> bool {
        let Transport::Sockets(pool) = &self.transport else { return false };
        unix_time.as_secs() > pool.tls.get_presented_expiry().as_secs()
    }

    /// Sends `request` once to the node of operator `side` at `address` (`host:port`).
    ///
    /// `timeout` includes the time to connect. When it ends, or when this future is dropped, the server drops the
    /// handler's future.
    pub async fn call<M: Method>(
        &self,
        side: Side,
        address: &str,
        request: M,
        timeout: Duration,
    ) -> Result<M::Response, RpcError> {
        let destination = Destination { side, role: M::SERVER, address: address.to_owned(), is_bulk: M::IS_BULK };
        let request = encode_shared(&{ request })
            .map_err(|error| RpcError::NotSent(format!("cannot encode a request of {}: {error}", M::NAME)))?;
        let response = self.send(destination, (M::NAME, M::NAME), request, timeout).await?;
        decode_shared(response).map_err(|error| {
            RpcError::NoAnswer(format!("{} to {address}: cannot decode the response: {error}", M::NAME))
        })
    }

    /// Like [`Self::call`], for a proxy, which passes on a request to a node with `role` and its response without decoding them.
    pub async fn call_encoded(
        &self,
        (side, role): (Side, Role),
        address: &str,
        method_name: &str,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, RpcError> {
        let destination = Destination { side, role, address: address.to_owned(), is_bulk: true };
        self.send(destination, (method_name, "proxied"), [request].into(), timeout).await
    }

    /// Returns the number of connections that this client keeps open.
    pub fn count_connections(&self) -> usize {
        let Transport::Sockets(pool) = &self.transport else { return 0 };
        pool.count_connections()
    }

    async fn send(
        &self,
        destination: Destination,
        (method_name, traffic_label): (&str, &'static str),
        request: Body,
        timeout: Duration,
    ) -> Result<Bytes, RpcError> {
        let deadline = Instant::now() + timeout.min(MAX_TIMEOUT);
        let describe = |cause: &str| format!("{method_name} to {}: {cause}", destination.address);
        let not_sent = |cause: String| RpcError::NotSent(describe(&cause));
        let timed_out = |_| RpcError::NoAnswer(describe(&format!("timed out after {timeout:?}")));

        let request_bytes = count_bytes(&request);
        check_request_size(request_bytes, destination.is_bulk).map_err(not_sent)?;
        if method_name.len() > MAX_NAME_BYTES {
            return Err(not_sent(format!("the method's name exceeds {MAX_NAME_BYTES} bytes")));
        }
        let pool = match &self.transport {
            Transport::Sockets(pool) => pool,
            Transport::Memory(carrier) => {
                let Destination { side, role, address, is_bulk } = destination.clone();
                let request = Vec::from(request).concat().into();
                let call =
                    EncodedCall { side, role, address, is_bulk, method_name: method_name.into(), timeout, request };
                return timeout_at(deadline, carrier(call)).await.map_err(timed_out)?;
            }
        };
        let connection = pool.get_connection(&destination, deadline).await.map_err(not_sent)?;
        let counters = ByteCounters::for_method(pool.tls.get_traffic(), destination.side, traffic_label);
        counters.sent.inc_by(request_bytes as u64);
        match timeout_at(deadline, connection.call(method_name, request, &self.budget)).await.map_err(timed_out)? {
            Ok(response) => {
                counters.received.inc_by(response.len() as u64);
                Ok(response)
            }
            Err(RpcError::NotSent(cause)) => Err(not_sent(cause)),
            Err(RpcError::NoAnswer(cause)) => Err(RpcError::NoAnswer(describe(&cause))),
            Err(error) => Err(error),
        }
    }
}
