//! Dispatch of requests to handlers, with access control.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use duet_io::{decode_shared, encode_shared};
use futures::future::BoxFuture;
use tokio::sync::watch;

use crate::{EncodedCall, MemoryBudget, Method, Role, RpcError, Side, framing::Body, method::check_request_size};

type Handler = dyn Fn(Bytes) -> BoxFuture<'static, Result<Body, RpcError>> + Send + Sync;

/// The methods that a server offers.
#[derive(Clone, Default)]
pub struct Router {
    routes: HashMap<&'static str, Route>,
    /// Empty if calls for any address are taken.
    required_addresses: Vec<String>,
}

#[derive(Clone)]
pub(crate) struct Route {
    pub(crate) name: &'static str,
    callers: &'static [(Side, Role)],
    is_bulk: bool,
    pub(crate) budget: MemoryBudget,
    pub(crate) handler: Arc<Handler>,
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
        let handler: Arc<Handler> = Arc::new(move |request| {
            let size_bytes = request.len();
            let response = decode_shared(request)
                .map(&handler)
                .map_err(|error| RpcError::NotSent(format!("cannot decode a request of {size_bytes} bytes: {error}")));
            Box::pin(async move {
                let encoded = response?.await.and_then(|response| Ok(encode_shared(&response)?));
                encoded.map_err(|error| RpcError::Failed(format!("{error:#}")))
            })
        });
        self.insert_route(Route {
            name: M::NAME,
            callers: M::CALLERS,
            is_bulk: M::IS_BULK,
            budget: MemoryBudget::default(),
            handler,
        });
        self
    }

    /// Refuses a request of the methods added so far, without buffering it, if it does not fit in `budget`.
    #[must_use]
    pub fn limit_request_memory(mut self, budget: &MemoryBudget) -> Self {
        self.routes.values_mut().for_each(|route| route.budget = budget.clone());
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

    /// Returns a router that passes each call to the latest value of `routers`, all of which must have the same methods.
    /// A call fails if its router is replaced before it has an answer.
    pub fn follow_latest(routers: &watch::Receiver<Self>) -> Self {
        let mut follower = routers.borrow().clone();
        for (&name, route) in &mut follower.routes {
            let routers = routers.clone();
            route.handler = Arc::new(move |request| {
                let mut routers = routers.clone();
                let handler = routers.borrow_and_update().routes[name].handler.clone();
                let response = handler(request);
                Box::pin(async move {
                    tokio::select! {
                        biased;
                        response = response => response,
                        _ = routers.changed() => Err(RpcError::Failed(format!("the handler of {name} was replaced"))),
                    }
                })
            });
        }
        follower
    }

    pub(crate) fn check_destination(&self, destination: &String) -> anyhow::Result<()> {
        let Some(address) = self.required_addresses.first() else { return Ok(()) };
        let is_for_this_node = self.required_addresses.contains(destination);
        anyhow::ensure!(is_for_this_node, "the name leads to another node, {address}");
        Ok(())
    }

    fn insert_route(&mut self, route: Route) {
        let name = route.name;
        assert!(self.routes.insert(name, route).is_none(), "method {name} has two handlers");
    }

    /// Runs the handler of a call that a [`Carrier`](crate::Carrier) has brought from a node with `caller_role`.
    pub async fn dispatch_encoded(&self, caller_role: Role, call: EncodedCall) -> Result<Bytes, RpcError> {
        self.dispatch_request((call.side, caller_role), &call.method_name, call.request).await
    }

    /// Runs the handler of `method_name` on the encoded `request`, if `caller` may call it.
    pub async fn dispatch_request(
        &self,
        caller: (Side, Role),
        method_name: &str,
        request: Bytes,
    ) -> Result<Bytes, RpcError> {
        let route = self.find_route(caller, method_name, request.len());
        let response = (route.map_err(RpcError::NotSent)?.handler)(request).await?;
        Ok(Vec::from(response).concat().into())
    }

    /// Returns the route of a request of `size_bytes`, if `caller` may make it.
    pub(crate) fn find_route(
        &self,
        caller: (Side, Role),
        method_name: &str,
        size_bytes: usize,
    ) -> Result<&Route, String> {
        let route = self.routes.get(method_name).ok_or_else(|| format!("unknown method {method_name}"))?;
        if !route.callers.contains(&caller) {
            return Err(format!("permission denied: the caller is {caller:?}, expected one of {:?}", route.callers));
        }
        check_request_size(size_bytes, route.is_bulk).map(|()| route)
    }
}
