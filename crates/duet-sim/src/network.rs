//! TCP proxies on loopback that partition the cluster and delay the traffic between the operators.
//!
//! A partition resets nothing. Bytes stay in the proxy until it heals, as they would stay in the sender's socket while
//! the network drops its packets.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use duet_local::{Node, NodeId};
use duet_transport::bind_listener;
use futures::future::join;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::recorder::wait_until;
use crate::scenario::Direction;

/// The most bytes of one read.
const CHUNK_BYTES: usize = 256 << 10;
/// The reads in flight on a delayed link: up to 64 MiB, which sustains 5 Gbit/s at a round trip of 200 ms.
const DELAYED_CHUNK_COUNT: usize = 256;
/// The time between two checks of a socket whose state wakes no task.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// One end of a connection.
#[derive(Clone, Copy, PartialEq)]
enum Peer {
    Node(NodeId),
    Phone,
    /// The simulator's own queries, which no partition blocks.
    Administrator,
}

/// Separates `nodes` from `peers`, or from all other nodes and phones if that is `None`.
#[derive(Clone, PartialEq)]
pub(crate) struct Partition {
    pub nodes: Vec<NodeId>,
    pub peers: Option<Vec<NodeId>>,
    pub direction: Direction,
}

/// The state that all proxies share.
pub(crate) struct Network {
    nodes_by_source: HashMap<IpAddr, NodeId>,
    operator_round_trip: Duration,
    partitions: watch::Sender<Vec<Partition>>,
}

/// The way from one advertised address to the address on which its node listens.
#[derive(Clone, Copy)]
struct Route {
    node: NodeId,
    upstream: SocketAddr,
    /// The caller of a connection whose source address is no node's.
    default_caller: Peer,
}

impl Network {
    /// Binds a proxy to each advertised address of `nodes` that the node itself does not listen on. The proxies run
    /// until the returned tasks are dropped.
    pub fn start(nodes: &[Node], operator_round_trip: Duration) -> Result<(Arc<Self>, JoinSet<()>)> {
        let sources = nodes.iter().filter_map(|node| Some((node.source_address?, node.id)));
        let network = Self::new(sources.collect(), operator_round_trip);
        let mut proxies = JoinSet::new();
        for node in nodes {
            for (endpoint, default_caller) in [(Some(node.rpc), Peer::Administrator), (node.https, Peer::Phone)] {
                let Some(endpoint) = endpoint.filter(|endpoint| endpoint.advertised != endpoint.listen) else {
                    continue;
                };
                let route = Route { node: node.id, upstream: endpoint.listen, default_caller };
                proxies.spawn(network.clone().run_proxy(bind_listener(endpoint.advertised)?, route));
            }
        }
        Ok((network, proxies))
    }

    fn new(nodes_by_source: HashMap<IpAddr, NodeId>, operator_round_trip: Duration) -> Arc<Self> {
        Arc::new(Self { nodes_by_source, operator_round_trip, partitions: watch::Sender::default() })
    }

    pub fn add_partition(&self, partition: Partition) {
        self.partitions.send_modify(|partitions| partitions.push(partition));
    }

    pub fn remove_partition(&self, partition: &Partition) {
        self.partitions.send_modify(|partitions| {
            if let Some(index) = partitions.iter().position(|other| other == partition) {
                partitions.swap_remove(index);
            }
        });
    }

    /// Forwards the connections of `listener` until the future is dropped.
    async fn run_proxy(self: Arc<Self>, listener: TcpListener, route: Route) {
        let mut connections = JoinSet::new();
        loop {
            // Without a free file descriptor, new connections wait in the backlog.
            let Ok((stream, source)) = listener.accept().await else {
                sleep(POLL_INTERVAL).await;
                continue;
            };
            let caller = self.nodes_by_source.get(&source.ip()).map_or(route.default_caller, |node| Peer::Node(*node));
            while connections.try_join_next().is_some() {}
            connections.spawn(self.clone().forward_connection(stream, caller, route));
        }
    }

    async fn forward_connection(self: Arc<Self>, stream: TcpStream, caller: Peer, route: Route) -> std::io::Result<()> {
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
                (self.operator_round_trip / 2, DELAYED_CHUNK_COUNT)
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
        tokio::join!(read_chunks(reader, sender), write);
    }

    async fn wait_until_connected(&self, from: Peer, to: Peer) {
        let is_connected =
            |partitions: &Vec<Partition>| !partitions.iter().any(|partition| partition.is_blocking(from, to));
        wait_until(&self.partitions, is_connected).await;
    }
}

impl Partition {
    fn is_blocking(&self, from: Peer, to: Peer) -> bool {
        let contains = |peer| matches!(peer, Peer::Node(node) if self.nodes.contains(&node));
        let is_separated = |peer| match &self.peers {
            Some(peers) => matches!(peer, Peer::Node(node) if peers.contains(&node)),
            None => peer != Peer::Administrator,
        };
        match (contains(from), contains(to)) {
            (true, false) => is_separated(to) && self.direction != Direction::Inbound,
            (false, true) => is_separated(from) && self.direction != Direction::Outbound,
            _ => false,
        }
    }
}

/// Returns once the peer has closed `stream`, without reading from it.
async fn wait_until_closed(stream: &TcpStream) {
    while stream.ready(Interest::READABLE).await.is_ok_and(|state| !state.is_read_closed()) {
        sleep(POLL_INTERVAL).await;
    }
}

/// Sends each read with its time, and an empty chunk at the end of the stream.
async fn read_chunks(reader: OwnedReadHalf, sender: mpsc::Sender<(Instant, Bytes)>) {
    loop {
        // An idle connection holds no buffer.
        let _ = reader.readable().await;
        let mut buffer = BytesMut::with_capacity(CHUNK_BYTES);
        let is_closed = match reader.try_read_buf(&mut buffer) {
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => continue,
            result => result.unwrap_or(0) == 0,
        };
        // A short read is copied, so that it does not hold the whole buffer while it is queued.
        let chunk = if buffer.len() < CHUNK_BYTES / 4 { Bytes::copy_from_slice(&buffer) } else { buffer.freeze() };
        if sender.send((Instant::now(), chunk)).await.is_err() || is_closed {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use duet_local::NodeRole;
    use duet_protocol::Party;
    use tokio::io::AsyncReadExt;
    use tokio::time::timeout;

    use super::*;

    const SERVER: NodeId = NodeId { party: Party::Helper, role: NodeRole::Worker, index: 0 };
    const CLIENT: NodeId = NodeId { party: Party::Leader, ..SERVER };

    /// Returns the network, and the client's and the server's end of one proxied connection.
    async fn connect(round_trip: Duration) -> (Arc<Network>, TcpStream, TcpStream) {
        let (proxy, server) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let address = proxy.local_addr().unwrap();
        let network = Network::new([(address.ip(), CLIENT)].into(), round_trip);
        let route = Route { node: SERVER, upstream: server.local_addr().unwrap(), default_caller: Peer::Phone };
        tokio::spawn(network.clone().run_proxy(proxy, route));
        let client = TcpStream::connect(address).await.unwrap();
        (network, client, server.accept().await.unwrap().0)
    }

    #[test]
    fn a_partition_with_peers_blocks_only_the_links_to_them() {
        let (server, client) = (Peer::Node(SERVER), Peer::Node(CLIENT));
        for (direction, expected) in
            [(Direction::Both, [true, true]), (Direction::Inbound, [true, false]), (Direction::Outbound, [false, true])]
        {
            let partition = Partition { nodes: vec![SERVER], peers: Some(vec![CLIENT]), direction };
            assert_eq!([partition.is_blocking(client, server), partition.is_blocking(server, client)], expected);
            let others = [Peer::Node(NodeId { index: 1, ..CLIENT }), Peer::Phone, Peer::Administrator];
            for (end, other) in itertools::iproduct!([server, client], others) {
                assert!(!partition.is_blocking(end, other) && !partition.is_blocking(other, end));
            }
        }
    }

    #[tokio::test]
    async fn a_one_way_partition_holds_data_and_the_close_until_it_heals() {
        let (network, mut client, mut server) = connect(Duration::ZERO).await;
        let partition = Partition { nodes: vec![SERVER], peers: None, direction: Direction::Inbound };
        network.add_partition(partition.clone());
        client.write_u8(1).await.unwrap();
        client.shutdown().await.unwrap();
        server.write_u8(2).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 2);
        assert!(timeout(Duration::from_millis(100), server.read_u8()).await.is_err());
        network.remove_partition(&partition);
        let mut received = Vec::new();
        server.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, [1]);
    }

    #[tokio::test]
    async fn a_connection_that_is_abandoned_in_a_partition_is_released() {
        let (network, client, _server) = connect(Duration::ZERO).await;
        network.add_partition(Partition { nodes: vec![SERVER], peers: None, direction: Direction::Both });
        let mut abandoned = TcpStream::connect(client.peer_addr().unwrap()).await.unwrap();
        abandoned.write_u8(1).await.unwrap();
        abandoned.shutdown().await.unwrap();
        assert!(abandoned.read_u8().await.is_err());
    }

    #[tokio::test]
    async fn a_round_trip_between_the_operators_takes_at_least_the_delay() {
        let round_trip = Duration::from_millis(60);
        let (_network, mut client, mut server) = connect(round_trip).await;
        let started_at = Instant::now();
        client.write_u8(1).await.unwrap();
        let byte = server.read_u8().await.unwrap();
        server.write_u8(byte).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 1);
        assert!(started_at.elapsed() >= round_trip);
    }
}
