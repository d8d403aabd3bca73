//! The calling side of an RPC.

use std::{
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use http::{Extensions, HeaderMap, Uri, uri::PathAndQuery};
use hyper::body::Incoming;
use tokio::time::{Instant, timeout_at};
use tonic::{Code, Status, body::Body, client::Grpc, metadata::MetadataMap};

use crate::{
    Carrier, EncodedCall, Method, Role, Side, Tls,
    codec::{BorshCodec, CODE_HANDLER_FAILED, CODE_NOT_HANDLED, Encoded},
    dialer::{Dialer, Resolver, create_system_resolver},
    method::{DESTINATION_HEADER, PATH_PREFIX, get_size_limit_bytes},
    pool::{Connection, Destination, Pool},
    traffic::ByteCounters,
};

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
        Self { transport: Transport::Sockets(Arc::new(Pool::new(tls, Dialer { source_address, resolver }))) }
    }

    /// Creates a client that opens no socket, and gives each call to `carrier`.
    pub fn with_carrier(carrier: Carrier) -> Self {
        Self { transport: Transport::Memory(carrier) }
    }

    /// Describes the certificates whose validity period has made a handshake of this node fail in the last seconds. That
    /// includes the handshakes of a server with the same [`Tls`].
    pub fn list_certificate_problems(&self) -> Vec<String> {
        let Transport::Sockets(pool) = &self.transport else { return Vec::new() };
        pool.tls.get_validity_problems().list_recent()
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
        self.send(destination, (M::NAME, M::NAME), request, timeout).await
    }

    /// Like [`Self::call`], for a proxy, which passes on a request to a worker and its response without decoding them.
    pub async fn call_encoded(
        &self,
        side: Side,
        address: &str,
        method_name: &str,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, RpcError> {
        let destination = Destination { side, role: Role::Worker, address: address.to_owned(), is_bulk: true };
        self.send(destination, (method_name, "proxied"), Encoded(request), timeout)
            .await
            .map(|Encoded(response)| response)
    }

    /// Returns the number of connections that this client keeps open.
    pub fn count_connections(&self) -> usize {
        let Transport::Sockets(pool) = &self.transport else { return 0 };
        pool.count_connections()
    }

    async fn send<
        Request: BorshSerialize + Send + Sync + 'static,
        Response: BorshDeserialize + Send + Sync + 'static,
    >(
        &self,
        destination: Destination,
        (method_name, traffic_label): (&str, &'static str),
        request: Request,
        timeout: Duration,
    ) -> Result<Response, RpcError> {
        let deadline = Instant::now() + timeout.min(MAX_TIMEOUT);
        let (address, limit_bytes) = (destination.address.clone(), get_size_limit_bytes(destination.is_bulk));
        let describe = |cause: &str| format!("{method_name} to {address}: {cause}");
        let not_sent = |cause: String| RpcError::NotSent(describe(&cause));

        let path = check_request(method_name, &request, limit_bytes).map_err(|error| not_sent(error.to_string()))?;
        let timed_out = |_| RpcError::NoAnswer(describe(&format!("timed out after {timeout:?}")));
        let pool = match &self.transport {
            Transport::Sockets(pool) => pool,
            Transport::Memory(carrier) => {
                let Destination { side, role, address, is_bulk } = destination;
                let request = borsh::to_vec(&request).map_err(|error| not_sent(error.to_string()))?.into();
                let call =
                    EncodedCall { side, role, address, is_bulk, method_name: method_name.into(), timeout, request };
                let response = timeout_at(deadline, carrier(call)).await.map_err(timed_out)??;
                return borsh::from_slice(&response).map_err(|error| RpcError::NoAnswer(describe(&error.to_string())));
            }
        };
        let counters = ByteCounters::for_method(pool.tls.get_traffic(), destination.side, traffic_label);
        let connection = pool.get_connection(destination, deadline).await.map_err(not_sent)?;

        let mut grpc = Grpc::with_origin(Channel(connection), Uri::from_static("https://duet.internal"))
            .max_decoding_message_size(limit_bytes);
        let mut headers = HeaderMap::new();
        pool.tls.get_affiliation().write_headers(&mut headers);
        headers.insert(DESTINATION_HEADER, address.parse().map_err(|_| not_sent("invalid address".to_owned()))?);
        let request = tonic::Request::from_parts(MetadataMap::from_headers(headers), Extensions::new(), request);
        let response = grpc.unary(request, path, BorshCodec::new(Code::Internal, counters));
        match timeout_at(deadline, response).await.map_err(timed_out)? {
            Ok(response) => Ok(response.into_inner()),
            Err(status) => Err(match status.code() {
                CODE_HANDLER_FAILED => RpcError::Failed(status.message().to_owned()),
                CODE_NOT_HANDLED => not_sent(status.message().to_owned()),
                _ => RpcError::NoAnswer(describe(status.message())),
            }),
        }
    }
}

/// Longer timeouts are cut to a year, so that the deadline cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_hours(365 * 24);

/// Checks the size of `request` and returns its path.
fn check_request(method_name: &str, request: &impl BorshSerialize, limit_bytes: usize) -> anyhow::Result<PathAndQuery> {
    let size_bytes = borsh::object_length(request)?;
    anyhow::ensure!(size_bytes <= limit_bytes, "the request has {size_bytes} bytes, the limit is {limit_bytes}");
    Ok(format!("{PATH_PREFIX}{method_name}").try_into()?)
}

/// Adapts a connection to tonic, and reports whether a failed request had left the process.
struct Channel(Connection);

impl tower_service::Service<http::Request<Body>> for Channel {
    type Response = http::Response<Incoming>;
    type Error = Status;
    type Future = Pin<Box<dyn Future<Output = Result<Self::Response, Status>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let response = self.0.try_send_request(request);
        Box::pin(async move {
            response.await.map_err(|mut error| {
                let code = if error.take_message().is_some() { CODE_NOT_HANDLED } else { Code::Unavailable };
                Status::new(code, format!("{:#}", anyhow::Error::new(error.into_error())))
            })
        })
    }
}
