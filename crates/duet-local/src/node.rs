//! The names, addresses and files of the nodes.

use std::fmt;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};
use duet_config::{PARTIES, PartyName, get_party_name};
use duet_protocol::Party;
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client as HttpClient;
use hyper_util::rt::TokioExecutor;
use serde::{Deserialize, Serialize};

use crate::LocalOptions;

/// RPC, HTTPS, monitoring, and the two proxies.
const PORTS_PER_NODE: u16 = 5;
/// One worker and one coordinator of each operator share an index.
const NODES_PER_INDEX: u16 = 4;
pub(crate) const MAX_NODES_PER_ROLE: usize = 1000;
const FIRST_PORTS: Range<u16> = 10_000..12_700;
/// Linux gives outgoing connections the ports from here on, and one of them could take the port of a stopped node.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;
const _: () =
    assert!(FIRST_PORTS.end + MAX_NODES_PER_ROLE as u16 * NODES_PER_INDEX * PORTS_PER_NODE < FIRST_EPHEMERAL_PORT);
/// Source addresses count up from here. They need to be distinct only within a cluster.
const FIRST_SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);
const MAX_ALLOCATION_ATTEMPTS: usize = 100;

/// The kind of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NodeRole {
    /// Runs `duet worker`.
    Worker,
    /// Runs `duet coordinator`.
    Coordinator,
}

impl NodeRole {
    pub(crate) const ALL: [Self; 2] = [Self::Coordinator, Self::Worker];
}

impl fmt::Display for NodeRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Worker => "worker",
            Self::Coordinator => "coordinator",
        })
    }
}

/// Names a node, as in `leader.worker.1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// The node's operator.
    #[serde(with = "PartyName")]
    pub party: Party,
    /// The node's kind.
    pub role: NodeRole,
    /// Counts the operator's nodes of this kind, from 0.
    pub index: usize,
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", get_party_name(self.party), self.role, self.index)
    }
}

/// The two addresses of one server. They are equal unless the cluster is proxied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Endpoint {
    /// The address that the node listens on.
    pub listen: SocketAddr,
    /// The address that others connect to.
    pub advertised: SocketAddr,
}

/// Where a node's files and sockets are. They stay the same across restarts.
#[derive(Clone, Debug)]
pub struct Node {
    /// The node's name.
    pub id: NodeId,
    /// The node's disk.
    pub data_directory: PathBuf,
    /// Receives the output of every run of the node. It is outside `data_directory`.
    pub log_file: PathBuf,
    /// The server for other nodes.
    pub rpc: Endpoint,
    /// A worker's server for phones.
    pub https: Option<Endpoint>,
    /// The plain HTTP server for metrics, health checks and the status page.
    pub monitor: SocketAddr,
    /// The source of the node's outgoing connections, if the cluster is proxied.
    pub source_address: Option<IpAddr>,
}

impl Node {
    /// Returns the node's metrics in the OpenMetrics text format.
    pub async fn read_metrics(&self) -> Result<String> {
        let client = HttpClient::builder(TokioExecutor::new()).build_http::<String>();
        let response = client.get(format!("http://{}/metrics", self.monitor).parse()?).await?;
        Ok(String::from_utf8(response.into_body().collect().await?.to_bytes().into())?)
    }

    /// Returns the base URL that a worker advertises to phones.
    pub fn get_url(&self) -> Option<String> {
        self.https.map(|endpoint| format!("https://{}", endpoint.advertised))
    }
}

/// The addresses of one cluster: a range of ports on a loopback address of its own.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct AddressBlock {
    host: Ipv4Addr,
    first_port: u16,
}

impl AddressBlock {
    /// Draws a block whose ports are free.
    pub(crate) fn allocate(options: &LocalOptions) -> Result<Self> {
        let index_count = options.workers_per_operator.max(options.coordinators_per_operator) as u16;
        let is_free = |block: &Self| {
            let mut ports = block.first_port..block.first_port + index_count * NODES_PER_INDEX * PORTS_PER_NODE;
            ports.all(|port| TcpListener::bind((block.host, port)).is_ok())
        };
        std::iter::repeat_with(|| Self { host: draw_host(), first_port: rand::random_range(FIRST_PORTS) })
            .take(MAX_ALLOCATION_ATTEMPTS)
            .find(is_free)
            .context("cannot find free ports on a loopback address")
    }

    /// Returns the leader's coordinators and workers, then the helper's.
    pub(crate) fn list_nodes(self, options: &LocalOptions) -> Vec<Node> {
        let groups = PARTIES.into_iter().flat_map(|party| NodeRole::ALL.map(|role| (party, role)));
        groups
            .flat_map(|(party, role)| (0..options.get_node_count(role)).map(move |index| NodeId { party, role, index }))
            .map(|id| self.describe_node(id, options))
            .collect()
    }

    fn describe_node(self, id: NodeId, options: &LocalOptions) -> Node {
        let position = id.index as u16 * NODES_PER_INDEX + id.party as u16 * 2 + id.role as u16;
        let [https, rpc, monitor, https_proxy, rpc_proxy]: [SocketAddr; PORTS_PER_NODE as usize] =
            std::array::from_fn(|offset| {
                (self.host, self.first_port + position * PORTS_PER_NODE + offset as u16).into()
            });
        let build_endpoint =
            |listen, proxy| Endpoint { listen, advertised: if options.is_proxied { proxy } else { listen } };
        let source_address = Ipv4Addr::from_bits(FIRST_SOURCE_ADDRESS.to_bits() + u32::from(position));
        Node {
            id,
            data_directory: options.directory.join("data").join(id.to_string()),
            log_file: options.directory.join("logs").join(format!("{id}.log")),
            rpc: build_endpoint(rpc, rpc_proxy),
            https: (id.role == NodeRole::Worker).then(|| build_endpoint(https, https_proxy)),
            monitor,
            source_address: options.is_proxied.then_some(source_address.into()),
        }
    }
}

/// Draws one of 16 million loopback addresses, so that no other cluster takes the ports of a stopped node. Systems
/// other than Linux have only 127.0.0.1.
fn draw_host() -> Ipv4Addr {
    let host = Ipv4Addr::new(127, rand::random_range(2..255), rand::random(), rand::random_range(1..255));
    match TcpListener::bind((host, 0)) {
        Err(error) if error.kind() == ErrorKind::AddrNotAvailable => Ipv4Addr::LOCALHOST,
        _ => host,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::setup::tests::build_options;

    #[test]
    fn the_largest_cluster_has_distinct_addresses_below_the_ephemeral_range() {
        let options = LocalOptions {
            workers_per_operator: MAX_NODES_PER_ROLE,
            coordinators_per_operator: MAX_NODES_PER_ROLE,
            is_proxied: true,
            ..build_options("unused".as_ref())
        };
        let nodes = AddressBlock { host: Ipv4Addr::LOCALHOST, first_port: FIRST_PORTS.end }.list_nodes(&options);
        let endpoints = nodes.iter().flat_map(|node| node.https.into_iter().chain([node.rpc]));
        let addresses: HashSet<_> = endpoints
            .flat_map(|endpoint| [endpoint.listen, endpoint.advertised])
            .chain(nodes.iter().map(|node| node.monitor))
            .collect();
        assert_eq!(addresses.len(), 2 * MAX_NODES_PER_ROLE * (5 + 3));
        assert!(addresses.iter().all(|address| address.port() < FIRST_EPHEMERAL_PORT));
        assert_eq!(nodes.iter().map(|node| node.source_address).collect::<HashSet<_>>().len(), nodes.len());
    }
}
