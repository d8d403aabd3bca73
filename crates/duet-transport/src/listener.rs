//! The accept loop of both servers.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs},
    time::Duration,
};

use anyhow::{Context, Result};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::sleep,
};

use crate::dialer::create_socket;

/// The limit for a TLS handshake: several round trips with retransmissions on a poor mobile network.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
/// The delay after a failed accept, during which other connections can release their file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

/// Returns `port` on every interface at which others can reach `advertised_address`, a `host:port`. The interfaces are
/// those of IPv6 if the host has only IPv6 addresses, and otherwise those of IPv4.
pub fn choose_listen_address(advertised_address: &str, port: u16) -> SocketAddr {
    let targets: Vec<_> = advertised_address.to_socket_addrs().into_iter().flatten().collect();
    let is_ipv6 = !targets.is_empty() && targets.iter().all(SocketAddr::is_ipv6);
    SocketAddr::new(if is_ipv6 { IpAddr::from(Ipv6Addr::UNSPECIFIED) } else { Ipv4Addr::UNSPECIFIED.into() }, port)
}

/// Binds a listener with the largest backlog, so that a burst of new connections is queued and not dropped.
pub fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let listen = || {
        let socket = create_socket(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().with_context(|| format!("cannot listen on {address}"))
}

/// Runs `serve` in one task for each connection. Dropping this future closes all of them.
pub(crate) async fn accept_connections<F>(
    listener: TcpListener,
    max_connections: usize,
    serve: impl Fn(TcpStream) -> F,
) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    anyhow::ensure!(max_connections > 0, "max_connections is 0, expected at least 1");
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < max_connections => match accepted {
                Ok((stream, _)) => {
                    // This fails only on a socket that is already closed, which the handshake then reports.
                    let _ = stream.set_nodelay(true);
                    let connection = serve(stream);
                    connections.spawn(async move {
                        if let Err(error) = connection.await {
                            tracing::debug!(error = format!("{error:#}"), "connection ended");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
}
