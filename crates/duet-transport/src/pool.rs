//! Long-lived connections, one for each destination.

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Context, Result};
use duet_io::encode_shared;
use parking_lot::Mutex;
use tokio::{
    io::AsyncBufReadExt,
    sync::watch,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    Role, Side, Tls,
    channel::Channel,
    dialer::Dialer,
    framing::{KeepAlive, SEND_BUFFER_BYTES},
    method::get_size_limit_bytes,
    socket::Socket,
    tls::get_server_name,
};

/// The limit for the TCP and TLS handshakes together, generous enough for an overloaded server.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(6);
/// While calls wait, a parallel attempt starts this often, so that an attempt whose packets were dropped does not
/// delay recovery.
const CONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// The client sends a ping after this long without a byte from the server. It does so on idle connections too, so that
/// the timeouts of connections that are lost together run concurrently. After twice this, new calls open a new connection.
const PING_INTERVAL: Duration = Duration::from_secs(2);
/// An unanswered ping closes the connection, so a dead server is detected in 7 s.
const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// An unused connection closes after one to two times this. It exceeds the interval between rounds.
const IDLE_TIMEOUT: Duration = Duration::from_secs(90);
/// Beyond this many destinations the least recently used connection closes, after its last call in progress. A round
/// among 1,000 workers needs about 100, and reads of single blobs would otherwise add one for every worker.
const MAX_CONNECTIONS: usize = 256;

pub(crate) type Connection = Arc<Channel>;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Destination {
    pub(crate) side: Side,
    pub(crate) role: Role,
    pub(crate) address: String,
    pub(crate) is_bulk: bool,
}

pub(crate) struct Pool {
    pub(crate) tls: Tls,
    dialer: Dialer,
    slots: Mutex<HashMap<Destination, Slot>>,
}

struct Slot {
    /// The connection, and the socket address of its other end.
    connection: Option<(Connection, SocketAddr)>,
    used_at: Instant,
    /// The start of the newest attempt to connect, while it is in progress.
    attempt_started_at: Option<Instant>,
    /// Wakes the waiting calls with the result of an attempt.
    results: watch::Sender<Result<(), String>>,
}

impl Slot {
    fn get_open_connection(&self) -> Option<&Connection> {
        self.connection.as_ref().map(|(connection, _)| connection).filter(|connection| !connection.is_closed())
    }

    fn get_responsive_connection(&self) -> Option<&Connection> {
        self.get_open_connection().filter(|connection| !connection.has_late_ping())
    }
}

impl Pool {
    pub(crate) fn new(tls: Tls, dialer: Dialer) -> Self {
        Self { tls, dialer, slots: Mutex::default() }
    }

    pub(crate) fn count_connections(&self) -> usize {
        self.slots.lock().values().filter_map(Slot::get_open_connection).count()
    }

    /// Returns the connection to `destination` if it is responsive, or waits for a new one. A replaced connection may only be
    /// congested, so it keeps its calls in progress.
    pub(crate) async fn get_connection(
        self: &Arc<Self>,
        destination: &Destination,
        deadline: Instant,
    ) -> Result<Connection, String> {
        let deadline = deadline.min(Instant::now() + CONNECT_TIMEOUT);
        loop {
            let mut results = {
                let now = Instant::now();
                let mut slots = self.slots.lock();
                if slots.len() >= MAX_CONNECTIONS && !slots.contains_key(destination) {
                    let oldest = slots.iter().min_by_key(|(_, slot)| slot.used_at).map(|(oldest, _)| oldest.clone());
                    slots.remove(&oldest.expect("the pool is full"));
                }
                let slot = slots.entry(destination.clone()).or_insert_with(|| {
                    tokio::spawn(remove_when_idle(Arc::downgrade(self), destination.clone()));
                    Slot {
                        connection: None,
                        used_at: now,
                        attempt_started_at: None,
                        results: watch::Sender::new(Ok(())),
                    }
                });
                slot.used_at = now;
                if let Some(connection) = slot.get_responsive_connection() {
                    return Ok(connection.clone());
                }
                if now >= deadline {
                    return Err("timed out while connecting".to_owned());
                }
                if slot.attempt_started_at.is_none_or(|started_at| now >= started_at + CONNECT_INTERVAL) {
                    slot.attempt_started_at = Some(now);
                    tokio::spawn(self.clone().run_attempt(destination.clone(), now));
                }
                slot.results.subscribe()
            };
            if timeout_at(deadline.min(Instant::now() + CONNECT_INTERVAL), results.changed()).await.is_ok() {
                let Err(error) = results.borrow().clone() else { continue };
                return self.slots.lock().get(destination).and_then(Slot::get_open_connection).cloned().ok_or(error);
            }
        }
    }

    async fn run_attempt(self: Arc<Self>, destination: Destination, started_at: Instant) {
        let result = timeout(CONNECT_TIMEOUT, self.connect(&destination)).await;
        let mut slots = self.slots.lock();
        let Some(slot) = slots.get_mut(&destination) else { return };
        let is_newest = slot.attempt_started_at.take_if(|newest| *newest == started_at).is_some();
        if slot.get_responsive_connection().is_some() {
            return slot.results.send_modify(|result| *result = Ok(()));
        }
        match result {
            Ok(Ok((connection, target))) => {
                self.watch_target(destination.clone(), target, Arc::downgrade(&connection));
                slot.connection = Some((connection, target));
                slot.results.send_modify(|result| *result = Ok(()));
            }
            Ok(Err(error)) if is_newest => slot.results.send_modify(|result| *result = Err(format!("{error:#}"))),
            // The waiting calls have a newer attempt, or their own deadline.
            Ok(Err(_)) | Err(_) => {}
        }
    }

    async fn connect(&self, destination: &Destination) -> Result<(Connection, SocketAddr)> {
        let stream = self.dialer.connect(&destination.address).await.context("cannot connect")?;
        let target = stream.peer_addr()?;
        stream.set_nodelay(true)?;
        let stream = Socket::new(stream, None);
        let record_error =
            |error: &io::Error| self.tls.get_handshake_problems().record_error(&destination.address, error);
        let connector = self.tls.get_connector(destination.side);
        let mut stream = connector
            .connect(get_server_name(destination.role), stream)
            .await
            .inspect_err(record_error)
            .context("TLS handshake failed")?;
        stream.get_mut().1.set_buffer_limit(Some(SEND_BUFFER_BYTES));
        // In TLS 1.3 the server judges the client's certificate after the client has finished its handshake. Its first
        // bytes show that it has accepted it.
        stream.fill_buf().await.inspect_err(record_error).context("TLS handshake failed")?;
        let hello = encode_shared(&(self.tls.get_affiliation(), &destination.address))?;
        let keep_alive = KeepAlive { ping_interval: PING_INTERVAL, ping_timeout: PING_TIMEOUT };
        let limit_bytes = get_size_limit_bytes(destination.is_bulk);
        let revocation = self.tls.wait_for_revocation(stream.get_ref().1.peer_certificates().unwrap_or_default());
        Ok((Arc::new(Channel::start(stream, hello, keep_alive, limit_bytes, revocation)), target))
    }

    /// Makes later calls open a new connection if the name of `destination` turns out not to lead to `target`.
    fn watch_target(self: &Arc<Self>, destination: Destination, target: SocketAddr, connection: Weak<Channel>) {
        let (pool, is_stale) =
            (Arc::downgrade(self), self.dialer.detect_stale_target(destination.address.clone(), target, connection));
        tokio::spawn(async move {
            if is_stale.await
                && let Some(pool) = pool.upgrade()
                && let Some(slot) = pool.slots.lock().get_mut(&destination)
                && slot.connection.take_if(|(_, current)| *current == target).is_some()
            {
                tracing::info!(address = destination.address, %target, "the name has moved to another IP address");
            }
        });
    }
}

/// Removes the slot of `destination` once it is idle. Its connection closes after the last call in progress.
async fn remove_when_idle(pool: Weak<Pool>, destination: Destination) {
    loop {
        sleep(IDLE_TIMEOUT).await;
        let Some(pool) = pool.upgrade() else { return };
        let mut slots = pool.slots.lock();
        if slots.get(&destination).is_none_or(|slot| slot.used_at.elapsed() >= IDLE_TIMEOUT) {
            slots.remove(&destination);
            return;
        }
    }
}
