//! Opens TCP connections to names whose addresses can change.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::{BoxFuture, FutureExt, select_ok};
use tokio::{
    net::{TcpSocket, TcpStream},
    time::sleep,
};

use crate::channel::Channel;

/// A new connection's name is resolved again this often.
const RECHECK_INTERVAL: Duration = Duration::from_secs(3);
/// The checks cover 90 s, which outlasts a 30 s record in two layers of caches. Later ones follow only a failed call.
const RECHECK_COUNT: usize = 30;

/// Returns the socket addresses of a `host:port`.
pub type Resolver = Arc<dyn Fn(String) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>> + Send + Sync>;

pub(crate) struct Dialer {
    pub(crate) source_address: Option<IpAddr>,
    pub(crate) resolver: Resolver,
}

impl Dialer {
    /// Resolves `address` anew and tries all its IP addresses at once, because a stale one may never answer.
    pub(crate) async fn connect(&self, address: &str) -> Result<TcpStream> {
        let targets = (self.resolver)(address.to_owned()).await?;
        ensure!(!targets.is_empty(), "the host has no IP address");
        Ok(select_ok(targets.into_iter().map(|target| self.connect_socket(target).boxed())).await?.0)
    }

    /// Returns whether `address` stops resolving to `target` soon after `connection` was opened, or while its calls fail.
    ///
    /// A stale record can lead to another node that has inherited the IP address. That connection would never fail.
    pub(crate) fn detect_stale_target(
        &self,
        address: String,
        target: SocketAddr,
        connection: Weak<Channel>,
    ) -> impl Future<Output = bool> + use<> {
        let resolver = self.resolver.clone();
        async move {
            for check_index in 0.. {
                sleep(RECHECK_INTERVAL).await;
                let Some(has_failed) = connection.upgrade().map(|connection| connection.take_failure()) else { break };
                if (check_index < RECHECK_COUNT || has_failed)
                    && resolver(address.clone()).await.is_ok_and(|targets| !targets.contains(&target))
                {
                    return true;
                }
            }
            false
        }
    }

    async fn connect_socket(&self, target: SocketAddr) -> io::Result<TcpStream> {
        let socket = create_socket(target)?;
        if let Some(source_address) = self.source_address {
            socket.bind(SocketAddr::new(source_address, 0))?;
        }
        socket.connect(target).await
    }
}

pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}
