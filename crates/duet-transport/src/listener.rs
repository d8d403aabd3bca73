//! The accept loop of all servers.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    task::{AbortHandle, JoinError, JoinSet},
    time::{Instant, sleep, timeout},
};

use crate::{
    connections::{ConnectionHandle, ConnectionTable},
    dialer::create_socket,
};

/// The limit for a TLS handshake: several round trips with retransmissions on a poor mobile network.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
/// The delay after a failed accept, or a failed search for a connection to evict.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The log says this often that the connection limit is reached.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

/// Returns `port` on every interface at which others can reach `advertised_address`, a `host:port`. The interfaces are
/// those of IPv6 if the host has only IPv6 addresses, and otherwise those of IPv4. If the lookup fails, they are
/// those of both versions, unless the machine has no IPv6.
pub fn choose_listen_address(advertised_address: &str, port: u16) -> SocketAddr {
    let targets: Vec<_> = advertised_address.to_socket_addrs().into_iter().flatten().collect();
    let is_ipv6 = if targets.is_empty() {
        UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok()
    } else {
        targets.iter().all(SocketAddr::is_ipv6)
    };
    SocketAddr::new(if is_ipv6 { IpAddr::from(Ipv6Addr::UNSPECIFIED) } else { Ipv4Addr::UNSPECIFIED.into() }, port)
}

/// Binds a listener with the largest backlog, so that a burst of new connections is queued and not dropped.
pub fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let listen = || {
        let socket = create_socket(address)?;
        socket.set_reuseaddr(true)?;
        if address.ip() == Ipv6Addr::UNSPECIFIED {
            socket2::SockRef::from(&socket).set_only_v6(false)?;
        }
        socket.bind(address)?;
        let listener = socket.listen(BACKLOG)?;
        // New connections then send their first TCP acks with their data. Sandboxed kernels may lack this option.
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&listener).set_tcp_quickack(false);
        std::io::Result::Ok(listener)
    };
    listen().with_context(|| format!("cannot listen on {address}"))
}

/// Runs `serve` in one task for each connection. Dropping this future closes all of them.
///
/// A connection beyond `max_connections` evicts another that is older than `grace_period`. Until one can be evicted,
/// later ones wait in the backlog.
pub(crate) async fn accept_connections<F>(
    listener: TcpListener,
    max_connections: usize,
    grace_period: Duration,
    serve: impl Fn(TcpStream, ConnectionHandle) -> F,
) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    anyhow::ensure!(max_connections > 0, "max_connections is 0, expected at least 1");
    let mut connections = Connections { table: ConnectionTable::new(grace_period), ..Connections::default() };
    loop {
        let accepted = tokio::select! {
            Some(result) = connections.tasks.join_next() => {
                connections.handle_task_end(result);
                continue;
            }
            accepted = listener.accept() => accepted,
        };
        match accepted {
            Ok((stream, address)) => {
                connections.wait_for_capacity(max_connections).await;
                // This fails only on a socket that is already closed, which the handshake then reports.
                let _ = stream.set_nodelay(true);
                let handle = ConnectionHandle::register(&connections.table, address.ip().into());
                connections.start_task(handle.get_number(), serve(stream, handle));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

#[derive(Default)]
struct Connections {
    table: Arc<Mutex<ConnectionTable>>,
    /// Each returns the number of its connection, unless it is evicted.
    tasks: JoinSet<u64>,
    abort_handles: BTreeMap<u64, AbortHandle>,
    warning_time: Option<Instant>,
}

impl Connections {
    fn start_task(&mut self, number: u64, connection: impl Future<Output = Result<()>> + Send + 'static) {
        let task = async move {
            if let Err(error) = connection.await {
                tracing::debug!(error = format!("{error:#}"), "connection ended");
            }
            number
        };
        self.abort_handles.insert(number, self.tasks.spawn(task));
    }

    /// An evicted connection counts until its task has ended, and with it the socket.
    async fn wait_for_capacity(&mut self, max_connections: usize) {
        while self.tasks.len() >= max_connections {
            if let Some(result) = self.tasks.try_join_next() {
                self.handle_task_end(result);
                continue;
            }
            if self.warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
                self.warning_time = Some(Instant::now());
                tracing::warn!(max_connections, "the connection limit is reached; closing unauthenticated connections");
            }
            let victim = self.table.lock().find_victim();
            if let Some(task) = victim.and_then(|number| self.remove_connection(number)) {
                task.abort();
            }
            if let Ok(Some(result)) = timeout(ACCEPT_RETRY_DELAY, self.tasks.join_next()).await {
                self.handle_task_end(result);
            }
        }
    }

    fn handle_task_end(&mut self, result: Result<u64, JoinError>) {
        if let Ok(number) = result {
            self.remove_connection(number);
        }
    }

    fn remove_connection(&mut self, number: u64) -> Option<AbortHandle> {
        self.table.lock().remove_connection(number);
        self.abort_handles.remove(&number)
    }
}
