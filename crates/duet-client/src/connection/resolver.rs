//! Name resolution that lists the addresses with a failed handshake last.
//!
//! A load balancer that is paused or has no backends still accepts TCP connections, so it wins every race of addresses.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::{io, vec};

use futures::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tower_service::Service;

const MAX_FAILED_ADDRESS_COUNT: usize = 32;

/// A blocking lookup of a host name.
type Lookup = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// Clones share the failures.
#[derive(Clone)]
pub(super) struct Resolver {
    lookup: Arc<Lookup>,
    /// In the order of their last failure.
    failed_addresses: Arc<Mutex<VecDeque<IpAddr>>>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Arc::new(|host| Ok((host, 0).to_socket_addrs()?.collect())))
    }
}

impl Resolver {
    pub(super) fn new(lookup: Arc<Lookup>) -> Self {
        Self { lookup, failed_addresses: Arc::default() }
    }

    pub(super) fn record_failure(&self, address: IpAddr) {
        let mut failed_addresses = self.failed_addresses.lock();
        failed_addresses.retain(|failed_address| *failed_address != address);
        failed_addresses.push_back(address);
        if failed_addresses.len() > MAX_FAILED_ADDRESS_COUNT {
            failed_addresses.pop_front();
        }
    }
}

impl Service<Name> for Resolver {
    type Response = vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let Self { lookup, failed_addresses } = self.clone();
        Box::pin(async move {
            let mut addresses = tokio::task::spawn_blocking(move || lookup(name.as_str())).await??;
            let failed_addresses = failed_addresses.lock();
            addresses.sort_by_key(|address| failed_addresses.iter().position(|failed| *failed == address.ip()));
            Ok(addresses.into_iter())
        })
    }
}
