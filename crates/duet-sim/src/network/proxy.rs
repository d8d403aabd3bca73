//! One proxy process. It reads its [`ProxySettings`] as a JSON line from standard input, and then each new list of
//! partitions. It writes an empty line once it has applied a line.

use std::collections::HashMap;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::{Bytes, BytesMut};
use duet_local::NodeId;
use duet_transport::bind_listener;
use futures::future::{join, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until};

use super::describe_exhausted_limit;
use super::partition::{Partition, Peer};
use crate::recorder::wait_until;
use crate::scenario::Direction;

/// The most bytes of one read.
const CHUNK_BYTES: usize = 256 << 10;
/// The same under a bandwidth limit. The connections take turns with one read each.
const LIMITED_CHUNK_BYTES: usize = 16 << 10;
/// A limited link makes up for this much idle time, because timers end late.
const BURST_DURATION: Duration = Duration::from_millis(10);
/// The reads in flight on a delayed link: up to 64 MiB, which sustains 5 Gbit/s at a round trip of 200 ms.
const DELAYED_CHUNK_COUNT: usize = 256;
/// The time between two checks of a socket whose state wakes no task.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
pub(super) struct ProxySettings {
    pub nodes_by_source: HashMap<IpAddr, NodeId>,
    pub operator_round_trip: Duration,
    pub routes: Vec<Route>,
}

/// The way from one advertised address to the address on which its node listens.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Route {
    pub node: NodeId,
    pub advertised: SocketAddr,
    pub upstream: SocketAddr,
    /// The caller of a connection whose source address is no node's.
    pub default_caller: Peer,
}

struct Proxy {
    settings: ProxySettings,
    partitions: watch::Sender<Vec<Partition>>,
    /// When each direction of each bandwidth limit has sent its queue, by the index in `partitions`.
    idle_times: Mutex<HashMap<(usize, Direction), Instant>>,
}

/// Runs a proxy process for [`simulate`](crate::simulate), until standard input ends or a limit of the system is exhausted.
pub async fn run_proxy() -> Result<()> {
    let line = io::stdin().lines().next().context("standard input has no settings")??;
    let proxy = Proxy::new(serde_json::from_str(&line).context("the settings are invalid")?);
    let serve = |&route: &Route| Ok(proxy.clone().serve_route(bind_listener(route.advertised)?, route));
    let routes = proxy.settings.routes.iter().map(serve).collect::<Result<Vec<_>>>()?;
    let partitions = proxy.partitions.clone();
    let follow_input = move || {
        writeln!(io::stdout())?;
        for line in io::stdin().lines() {
            partitions.send_replace(serde_json::from_str(&line?)?);
            writeln!(io::stdout())?;
        }
        Ok(())
    };
    tokio::select! {
        result = spawn_blocking(follow_input) => result?,
        result = try_join_all(routes) => result.map(drop),
    }
}

impl Proxy {
    fn new(settings: ProxySettings) -> Arc<Self> {
        Arc::new(Self { settings, partitions: watch::Sender::default(), idle_times: Mutex::default() })
    }

    /// Forwards the connections of `listener`. A connection that cannot be forwarded would look like a fault of the
    /// cluster, so an exhausted limit is an error.
    async fn serve_route(self: Arc<Self>, listener: TcpListener, route: Route) -> Result<()> {
        let mut connections = JoinSet::new();
        loop {
            let result = tokio::select! {
                Some(result) = connections.join_next() => result?,
                accepted = listener.accept() => accepted.map(|(stream, source)| {
                    let node = self.settings.nodes_by_source.get(&source.ip());
                    let caller = node.map_or(route.default_caller, |node| Peer::Node(*node));
                    connections.spawn(self.clone().forward_connection(stream, caller, route));
                }),
            };
            if let Some(limit) = result.err().as_ref().and_then(describe_exhausted_limit) {
                bail!("cannot forward a connection to {}: {limit}", route.node);
            }
        }
    }

    async fn forward_connection(self: Arc<Self>, stream: TcpStream, caller: Peer, route: Route) -> io::Result<()> {
        let callee = Peer::Node(route.node);
        // The TCP handshake needs both directions, and leaves no trace if the caller gives up before.
        tokio::select! {
            biased;
            _ = join(self.wait_until_connected(caller, callee), self.wait_until_connected(callee, caller)) => {}
            () = wait_until_closed(&stream) => return Ok(()),
        }
        let upstream = TcpStream::connect(route.upstream).await?;
        stream.set_nodelay(true)?;
        upstream.set_nodelay(true)?;
        let ((caller_reader, caller_writer), (callee_reader, callee_writer)) =
            (stream.into_split(), upstream.into_split());
        // No node or phone reads after it has closed its direction, and a paused node would never close the other.
        tokio::select! {
            () = self.forward_bytes(caller_reader, callee_writer, caller, callee) => {}
            () = self.forward_bytes(callee_reader, caller_writer, callee, caller) => {}
        }
        Ok(())
    }

    /// Copies one direction of a connection. Its end is delayed and blocked like its data.
    async fn forward_bytes(&self, reader: OwnedReadHalf, mut writer: OwnedWriteHalf, from: Peer, to: Peer) {
        let (delay, capacity) = match (from, to) {
            (Peer::Node(from), Peer::Node(to)) if from.party != to.party => {
                (self.settings.operator_round_trip / 2, DELAYED_CHUNK_COUNT)
            }
            _ => (Duration::ZERO, 1),
        };
        let (sender, mut receiver) = mpsc::channel::<(Instant, Bytes)>(capacity);
        let write = async move {
            while let Some((read_at, chunk)) = receiver.recv().await {
                if !delay.is_zero() {
                    sleep_until(read_at + delay).await;
                }
                self.wait_until_connected(from, to).await;
                if chunk.is_empty() || writer.write_all(&chunk).await.is_err() {
                    break;
                }
            }
        };
        tokio::join!(self.read_chunks(reader, sender, from, to), write);
    }

    /// Sends each read with its time, and an empty chunk at the end of the stream.
    async fn read_chunks(&self, reader: OwnedReadHalf, sender: mpsc::Sender<(Instant, Bytes)>, from: Peer, to: Peer) {
        loop {
            // An idle connection holds no buffer.
            let _ = reader.readable().await;
            let is_limited = self.reserve_bandwidth(from, to, 0).is_some();
            let mut buffer = BytesMut::with_capacity(if is_limited { LIMITED_CHUNK_BYTES } else { CHUNK_BYTES });
            let is_closed = match reader.try_read_buf(&mut buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                result => result.unwrap_or(0) == 0,
            };
            // A short read is copied, so that it does not hold the whole buffer while it is queued.
            let chunk = if buffer.len() < CHUNK_BYTES / 4 { Bytes::copy_from_slice(&buffer) } else { buffer.freeze() };
            if let Some(end_time) = self.reserve_bandwidth(from, to, chunk.len()) {
                sleep_until(end_time).await;
            }
            if sender.send((Instant::now(), chunk)).await.is_err() || is_closed {
                return;
            }
        }
    }

    /// Queues `byte_count` bytes at each bandwidth limit between `from` and `to`, and returns when all have sent them.
    fn reserve_bandwidth(&self, from: Peer, to: Peer, byte_count: usize) -> Option<Instant> {
        let reserve = |(index, partition): (usize, &Partition)| {
            let duration = Duration::from_secs_f64(byte_count as f64 / partition.bytes_per_second? as f64);
            let (key, earliest_time) = ((index, partition.find_direction(from, to)?), Instant::now() - BURST_DURATION);
            let mut idle_times = self.idle_times.lock();
            let idle_time = idle_times.entry(key).or_insert(earliest_time);
            *idle_time = earliest_time.max(*idle_time) + duration;
            Some(*idle_time)
        };
        self.partitions.borrow().iter().enumerate().filter_map(reserve).max()
    }

    async fn wait_until_connected(&self, from: Peer, to: Peer) {
        let is_connected =
            |partitions: &Vec<Partition>| !partitions.iter().any(|partition| partition.is_blocking(from, to));
        wait_until(&self.partitions, is_connected).await;
    }
}

/// Returns once the peer has closed `stream`, without reading from it.
async fn wait_until_closed(stream: &TcpStream) {
    while stream.ready(Interest::READABLE).await.is_ok_and(|state| !state.is_read_closed()) {
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::time::timeout;

    use super::*;
    use crate::network::partition::tests::{CLIENT, SERVER};

    /// Returns the proxy, and the client's and the server's end of one proxied connection.
    async fn connect(round_trip: Duration) -> (Arc<Proxy>, TcpStream, TcpStream) {
        let (listener, server) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (advertised, upstream) = (listener.local_addr().unwrap(), server.local_addr().unwrap());
        let nodes_by_source = [(advertised.ip(), CLIENT)].into();
        let proxy = Proxy::new(ProxySettings { nodes_by_source, operator_round_trip: round_trip, routes: Vec::new() });
        let route = Route { node: SERVER, advertised, upstream, default_caller: Peer::Phone };
        tokio::spawn(proxy.clone().serve_route(listener, route));
        let client = TcpStream::connect(advertised).await.unwrap();
        (proxy, client, server.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn a_one_way_partition_holds_data_and_the_close_until_it_heals() {
        let (proxy, mut client, mut server) = connect(Duration::ZERO).await;
        let partition =
            Partition { nodes: vec![SERVER], peers: None, direction: Direction::Inbound, bytes_per_second: None };
        proxy.partitions.send_replace(vec![partition]);
        client.write_u8(1).await.unwrap();
        client.shutdown().await.unwrap();
        server.write_u8(2).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 2);
        assert!(timeout(Duration::from_millis(100), server.read_u8()).await.is_err());
        proxy.partitions.send_replace(Vec::new());
        let mut received = Vec::new();
        server.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, [1]);
    }

    #[tokio::test]
    async fn a_connection_that_is_abandoned_in_a_partition_is_released() {
        let (proxy, client, _server) = connect(Duration::ZERO).await;
        proxy.partitions.send_replace(vec![Partition {
            nodes: vec![SERVER],
            peers: None,
            direction: Direction::Both,
            bytes_per_second: None,
        }]);
        let mut abandoned = TcpStream::connect(client.peer_addr().unwrap()).await.unwrap();
        abandoned.write_u8(1).await.unwrap();
        abandoned.shutdown().await.unwrap();
        assert!(abandoned.read_u8().await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_a_bandwidth_limit_in_each_direction() {
        let (proxy, ..) = connect(Duration::ZERO).await;
        let limit =
            Partition { nodes: vec![SERVER], peers: None, direction: Direction::Both, bytes_per_second: Some(1000) };
        proxy.partitions.send_replace(vec![limit]);
        let (server, client, start_time) = (Peer::Node(SERVER), Peer::Node(CLIENT), Instant::now() - BURST_DURATION);
        for (from, to, expected_seconds) in [
            (client, server, Some(2)),
            (Peer::Phone, server, Some(4)),
            (server, client, Some(2)),
            (Peer::Phone, client, None),
        ] {
            let expected = expected_seconds.map(|seconds| start_time + Duration::from_secs(seconds));
            assert_eq!(proxy.reserve_bandwidth(from, to, 2000), expected);
        }
    }

    #[tokio::test]
    async fn a_round_trip_between_the_operators_takes_at_least_the_delay() {
        let round_trip = Duration::from_millis(60);
        let (_proxy, mut client, mut server) = connect(round_trip).await;
        let started_at = Instant::now();
        client.write_u8(1).await.unwrap();
        let byte = server.read_u8().await.unwrap();
        server.write_u8(byte).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 1);
        assert!(started_at.elapsed() >= round_trip);
    }
}
