//! Workers that run but cannot do their work, as an administrator sees them.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;

use duet_control::{Fault, WorkerState};
use duet_local::{LocalCluster, Node, NodeId, NodeRole};
use duet_protocol::Party;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Child;

use crate::support::phones::Phones;
use crate::support::{build_command, collect_output, run_duet, start_cluster, start_cluster_with, wait_until};

pub fn list_leader_nodes(cluster: &LocalCluster, role: NodeRole) -> Vec<&Node> {
    cluster.list_nodes().iter().filter(|node| (node.id.party, node.id.role) == (Party::Leader, role)).collect()
}

/// Returns the leader's workers that are not active.
pub async fn list_inactive(cluster: &LocalCluster) -> Vec<(String, WorkerState)> {
    let workers = cluster.get_admin(Party::Leader).unwrap().get_ledger_status().await.unwrap().workers.into_iter();
    workers
        .filter(|worker| worker.state != WorkerState::Active)
        .map(|worker| (worker.info.address, worker.state))
        .collect()
}

async fn get_page(address: SocketAddr, path: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

/// Uploads from `count` phones in turn, and waits until the last one's round is served.
pub async fn publish_uploads(phones: &Phones, count: usize) {
    let mut version = Default::default();
    for _ in 0..count {
        version = phones.upload().await.unwrap().get_round().get_output_version();
    }
    assert_eq!(phones.count_updates(version).await, count);
}

/// Returns the arguments of a leader worker that advertises `address`, and listens on the ports of `node`.
pub fn format_worker_arguments(node: &Node, address: &str) -> String {
    let (Node { rpc, monitor, .. }, https) = (node, node.https.unwrap().listen);
    format!(
        "worker --config leader/duet.toml --threads 1 --address {address} --url https://{https} --listen {} \
         --https-listen {https} --monitor-listen {monitor} --data-dir data/{}",
        rpc.listen, node.id
    )
}

/// Starts that worker in the place of `node`, which must be stopped.
fn start_worker_as(directory: &Path, node: &Node, address: &str) -> Child {
    let arguments = format_worker_arguments(node, address);
    build_command(directory, &arguments).stderr(fs::File::create(&node.log_file).unwrap()).spawn().unwrap()
}

#[tokio::test]
async fn a_worker_that_cannot_write_is_named_everywhere_and_returns_after_the_repair() {
    let (directory, cluster) = start_cluster_with(|options| options.coordinators_per_operator = 1).await;
    let [worker, primary] = [NodeRole::Worker, NodeRole::Coordinator].map(|role| list_leader_nodes(&cluster, role)[0]);
    let (address, moved_path) = (worker.rpc.advertised.to_string(), directory.path().join("moved"));
    fs::rename(&worker.data_directory, &moved_path).unwrap();
    let expected = [(address.clone(), WorkerState::Cordoned(Fault::DiskFailed))];
    wait_until("the worker is cordoned", async || list_inactive(&cluster).await == expected).await;
    publish_uploads(&Phones::open(directory.path()), 3).await;

    let status = run_duet(directory.path(), "status --config leader/duet.toml").await;
    let log = fs::read_to_string(&primary.log_file).unwrap();
    for text in [status, log, get_page(primary.monitor, "/").await] {
        let names_fault =
            |line: &str| [&address, "cordoned", "its disk returns errors"].iter().all(|part| line.contains(part));
        assert!(text.lines().any(names_fault), "{text}");
    }
    let series = format!(r#"duet_worker_fault{{worker="{address}",reason="disk_failed",cordoned="true"}} 1"#);
    wait_until("the metric is set", async || get_page(primary.monitor, "/metrics").await.contains(&series)).await;
    assert!(get_page(worker.monitor, "/readyz").await.starts_with("HTTP/1.0 503"));

    fs::rename(&moved_path, &worker.data_directory).unwrap();
    wait_until("the worker is active", async || list_inactive(&cluster).await.is_empty()).await;
    wait_until("the metric is gone", async || !get_page(primary.monitor, "/metrics").await.contains(&series)).await;
    cluster.wait_until_ready().await.unwrap();
}

#[tokio::test]
async fn a_worker_with_the_address_of_a_running_one_is_refused() {
    let (directory, cluster) = start_cluster().await;
    let [original, _, duplicate] = list_leader_nodes(&cluster, NodeRole::Worker)[..] else {
        panic!("expected 3 workers")
    };
    cluster.kill(duplicate.id).unwrap();
    let _process = start_worker_as(directory.path(), duplicate, &original.rpc.advertised.to_string());
    let message = "each worker needs its own --address";
    wait_until("it is refused", async || fs::read_to_string(&duplicate.log_file).unwrap().contains(message)).await;
    publish_uploads(&Phones::open(directory.path()), 3).await;
    assert!(get_page(duplicate.monitor, "/readyz").await.starts_with("HTTP/1.0 503"));
    assert!(!fs::read_to_string(&original.log_file).unwrap().contains(message));
}

#[tokio::test]
async fn workers_whose_names_lead_to_their_old_addresses_stay_in_service() {
    let (directory, cluster) = start_cluster().await;
    let mut restarted = Vec::new();
    for node in list_leader_nodes(&cluster, NodeRole::Worker) {
        // The name resolves to a socket that accepts connections and never answers.
        let old_socket = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("localhost:{}", old_socket.local_addr().unwrap().port());
        cluster.terminate(node.id).unwrap();
        restarted.push((old_socket, start_worker_as(directory.path(), node, &address)));
    }
    publish_uploads(&Phones::open(directory.path()), 3).await;
    assert_eq!(list_inactive(&cluster).await, []);
}

#[tokio::test]
async fn a_drain_shows_its_progress_and_ends_while_the_open_round_is_below_its_minimum() {
    let (directory, cluster) = start_cluster_with(|options| options.parameters.min_round_size = 16).await;
    let (directory, phones) = (directory.path(), Phones::open(directory.path()));
    for _ in 0..15 {
        phones.upload().await.unwrap();
    }
    let worker = cluster.get_node(NodeId { party: Party::Leader, role: NodeRole::Worker, index: 0 }).unwrap();
    let arguments = format!("drain --config leader/duet.toml {}", worker.rpc.advertised);
    let output = collect_output(directory, &arguments).await;
    let progress = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && progress.starts_with("Waiting for other workers to copy "), "{progress}");
    cluster.kill(worker.id).unwrap();
    assert_eq!(phones.count_updates(phones.upload().await.unwrap().get_round().get_output_version()).await, 16);
}
