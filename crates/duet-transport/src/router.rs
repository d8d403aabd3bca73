//! Dispatch of requests to handlers, with access control.

use std::{
    collections::HashMap,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use bytes::Bytes;
use hyper::body::Incoming;
use tonic::{Status, body::Body, server::Grpc};

use crate::{
    EncodedCall, Method, Role, RpcError, Side, Tls,
    codec::{BorshCodec, CODE_HANDLER_FAILED, CODE_NOT_HANDLED},
    method::{DESTINATION_HEADER, PATH_PREFIX, get_size_limit_bytes},
    traffic::ByteCounters,
};

/// An error message travels percent-encoded in a header, and tripled it must fit hyper's 16 KiB header limit.
const MAX_ERROR_BYTES: usize = 4096;

type BoxFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;
type Handler = dyn Fn(http::Request<Incoming>, ByteCounters) -> BoxFuture<http::Response<Body>> + Send + Sync;
type EncodedHandler = dyn Fn(&[u8]) -> io::Result<BoxFuture<anyhow::Result<Bytes>>> + Send + Sync;

/// The methods that a server offers.
#[derive(Clone, Default)]
pub struct Router {
    routes: HashMap<&'static str, Route>,
    /// Empty if calls for any address are taken.
    required_addresses: Vec<String>,
}

#[derive(Clone)]
struct Route {
    name: &'static str,
    callers: &'static [(Side, Role)],
    handler: Arc<Handler>,
    /// The same handler, for [`Router::dispatch_encoded`].
    encoded_handler: Arc<EncodedHandler>,
}

impl Router {
    /// Creates a router with no methods.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds the handler of method `M`. Its future is dropped if the caller gives up.
    ///
    /// # Panics
    ///
    /// If the router already has a method named `M::NAME`.
    #[must_use]
    pub fn route<M, F, R>(mut self, handler: F) -> Self
    where
        M: Method,
        F: Fn(M) -> R + Send + Sync + 'static,
        R: Future<Output = anyhow::Result<M::Response>> + Send + 'static,
    {
        let handler = Arc::new(handler);
        let shared_handler = handler.clone();
        let encoded_handler: Arc<EncodedHandler> = Arc::new(move |request| {
            let response = shared_handler(borsh::from_slice(request)?);
            Ok(Box::pin(async move { Ok(borsh::to_vec(&response.await?)?.into()) }))
        });
        let handler: Arc<Handler> = Arc::new(move |request, counters| {
            let service = UnaryHandler(handler.clone());
            let limit_bytes = Some(get_size_limit_bytes(M::IS_BULK));
            Box::pin(async move {
                let codec = BorshCodec::<M::Response, M>::new(CODE_NOT_HANDLED, counters);
                Grpc::new(codec).apply_max_message_size_config(limit_bytes, limit_bytes).unary(service, request).await
            })
        });
        self.insert_route(Route { name: M::NAME, callers: M::CALLERS, handler, encoded_handler });
        self
    }

    /// Adds all methods of `other`.
    ///
    /// # Panics
    ///
    /// If both routers have a method of the same name.
    #[must_use]
    pub fn merge(mut self, other: Self) -> Self {
        for route in other.routes.into_values() {
            self.insert_route(route);
        }
        self
    }

    /// Refuses the calls that are not for `address`, or for the address of another call of this method. A stale DNS record
    /// can send this node the calls of another.
    #[must_use]
    pub fn require_address(mut self, address: &str) -> Self {
        self.required_addresses.push(address.to_owned());
        self
    }

    fn check_destination(&self, headers: &http::HeaderMap) -> anyhow::Result<()> {
        let Some(address) = self.required_addresses.first() else { return Ok(()) };
        let is_required =
            |destination: &http::HeaderValue| self.required_addresses.iter().any(|other| destination == other);
        let is_for_this_node = headers.get(DESTINATION_HEADER).is_some_and(is_required);
        anyhow::ensure!(is_for_this_node, "the name leads to another node, {address}");
        Ok(())
    }

    fn insert_route(&mut self, route: Route) {
        let name = route.name;
        assert!(self.routes.insert(name, route).is_none(), "method {name} has two handlers");
    }

    /// Runs the handler of `request`. The body of a request that `caller` may not make is never read.
    pub(crate) async fn dispatch(
        &self,
        tls: &Tls,
        caller: (Side, Role),
        request: http::Request<Incoming>,
    ) -> http::Response<Body> {
        if let Err(error) = tls
            .get_affiliation()
            .check_caller(caller.0, request.headers())
            .and(self.check_destination(request.headers()))
        {
            return Status::new(CODE_NOT_HANDLED, error.to_string()).into_http();
        }
        match self.find_route(caller, request.uri().path()) {
            Ok(route) => {
                (route.handler)(request, ByteCounters::for_method(tls.get_traffic(), caller.0, route.name)).await
            }
            Err(cause) => Status::new(CODE_NOT_HANDLED, cause).into_http(),
        }
    }

    /// Runs the handler of a call that a [`Carrier`](crate::Carrier) has brought from a node with `caller_role`.
    pub async fn dispatch_encoded(&self, caller_role: Role, call: EncodedCall) -> Result<Bytes, RpcError> {
        let path = format!("{PATH_PREFIX}{}", call.method_name);
        let route = self.find_route((call.side, caller_role), &path).map_err(RpcError::NotSent)?;
        let response = (route.encoded_handler)(&call.request).map_err(|error| RpcError::NotSent(error.to_string()))?;
        response.await.map_err(|error| RpcError::Failed(format!("{error:#}")))
    }

    fn find_route(&self, caller: (Side, Role), path: &str) -> Result<&Route, String> {
        match path.strip_prefix(PATH_PREFIX).and_then(|name| self.routes.get(name)) {
            Some(route) if route.callers.contains(&caller) => Ok(route),
            Some(route) => {
                Err(format!("permission denied: the caller is {caller:?}, expected one of {:?}", route.callers))
            }
            None => Err(format!("unknown method {path}; this server's methods start with {PATH_PREFIX}")),
        }
    }
}

struct UnaryHandler<F>(Arc<F>);

impl<M, F, R> tower_service::Service<tonic::Request<M>> for UnaryHandler<F>
where
    M: Method,
    F: Fn(M) -> R,
    R: Future<Output = anyhow::Result<M::Response>> + Send + 'static,
{
    type Response = tonic::Response<M::Response>;
    type Error = Status;
    type Future = BoxFuture<Result<Self::Response, Status>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: tonic::Request<M>) -> Self::Future {
        let response = (self.0)(request.into_inner());
        Box::pin(async move {
            response.await.map(tonic::Response::new).map_err(|error| {
                let mut message = format!("{error:#}");
                message.truncate(message.floor_char_boundary(MAX_ERROR_BYTES));
                Status::new(CODE_HANDLER_FAILED, message)
            })
        })
    }
}
