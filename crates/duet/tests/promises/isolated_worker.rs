//! Workers that their primary reaches, and that are cut off from other workers.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, ensure};
use duet_control::{Fault, WorkerState};
use duet_local::{Node, NodeRole};
use duet_protocol::http::ServiceInfo;
use duet_protocol::{Party, Round};
use duet_transport::bind_listener;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::raw_http::RawRequest;
use crate::support::{TestCluster, wait_until_ok};

/// The callers whose connections to an address are closed.
type BlockedLinks = Vec<(IpAddr, SocketAddr)>;

#[tokio::test(flavor = "multi_thread")]
async fn an_isolated_worker_is_cordoned_without_any_load_and_returns_after_the_repair() {
    let (cluster, blocked_links) = start_proxied_cluster(3).await;
    let nodes = cluster.nodes.list_nodes();
    let upload = cluster.create_upload(&cluster.create_device(), 0).await;
    assert_eq!(cluster.send_upload(&upload).await, Round(0));

    let workers: Vec<&Node> = nodes.iter().filter(|node| node.id.role == NodeRole::Worker).collect();
    let isolated = workers.iter().find(|node| node.id.party == Party::Helper).unwrap();
    let get_link = |caller: &Node, callee: &Node| (caller.source_address.unwrap(), callee.rpc.listen);
    blocked_links
        .send_replace(workers.iter().flat_map(|node| [get_link(node, isolated), get_link(isolated, node)]).collect());

    let admin = cluster.nodes.get_admin(Party::Helper).unwrap();
    let isolated_address = isolated.rpc.advertised.to_string();
    let isolated_url = format!("https://{}", isolated.https.unwrap().advertised);
    wait_until_ok(async || {
        let members = admin.get_status().await?.ledger.context("there is no primary")?.workers;
        let inactive = members.iter().filter(|member| member.state != WorkerState::Active);
        let inactive: Vec<_> = inactive.map(|member| (&member.info.address, member.state)).collect();
        let expected = [(&isolated_address, WorkerState::Cordoned(Fault::Unreachable))];
        ensure!(members.len() == 3 && inactive == expected, "the inactive members are {inactive:?}");
        Ok(())
    })
    .await;
    wait_until_ok(async || {
        let (_, body) = RawRequest::start(&cluster, Party::Helper, "GET /v2/service", &[]).await.read_response().await;
        let urls: Vec<_> =
            serde_json::from_slice::<ServiceInfo>(&body)?.endpoints.into_iter().map(|endpoint| endpoint.url).collect();
        ensure!(
            urls.len() == 2 && !urls.contains(&isolated_url),
            "the isolated worker's service discovery returned {urls:?}"
        );
        Ok(())
    })
    .await;
    cluster.complete_round(0, &[&upload]).await;

    blocked_links.send_replace(BlockedLinks::new());
    wait_until_ok(async || {
        let members = admin.get_ledger_status().await?.workers;
        ensure!(members.iter().all(|member| member.state == WorkerState::Active), "a worker is still cordoned");
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_are_refused_while_the_helper_cannot_open_connections_to_the_leader() {
    let (cluster, blocked_links) = start_proxied_cluster(2).await;
    let upload = cluster.create_upload(&cluster.create_device(), 0).await;
    let (leaders, helpers): (Vec<&Node>, Vec<&Node>) =
        cluster.nodes.list_nodes().iter().partition(|node| node.id.party == Party::Leader);
    let list_links = |caller: &Node| {
        Vec::from_iter(leaders.iter().map(|callee| (caller.source_address.unwrap(), callee.rpc.listen)))
    };
    blocked_links.send_replace(helpers.into_iter().flat_map(list_links).collect());

    for party in [Party::Leader, Party::Helper] {
        let admin = cluster.nodes.get_admin(party).unwrap();
        wait_until_ok(async || {
            let refusal = admin.get_ledger_status().await?.refusal;
            ensure!(refusal.as_ref().is_some_and(|text| text.contains("cannot connect")), "the refusal is {refusal:?}");
            Ok(())
        })
        .await;
    }
    wait_until_ok(async || {
        let worker = cluster.connection.choose_worker(None).await?;
        let result = cluster.connection.send_upload(&worker, &upload.token, &upload.request).await.map(drop);
        ensure!(result.as_ref().is_err_and(|error| error.to_string().contains("cannot connect")), "got {result:?}");
        Ok(())
    })
    .await;

    blocked_links.send_replace(BlockedLinks::new());
    assert_eq!(cluster.send_upload(&upload).await, Round(0));
    cluster.complete_round(0, &[&upload]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinators_carry_the_calls_between_two_workers_without_a_link() {
    let (cluster, blocked_links) = start_proxied_cluster(2).await;
    let upload = cluster.create_upload(&cluster.create_device(), 0).await;
    let workers = || cluster.nodes.list_nodes().iter().filter(|node| node.id.role == NodeRole::Worker);
    let list_links = |caller: &Node| {
        let callees = workers().filter(|callee| callee.id.party == caller.id.party && callee.id != caller.id);
        Vec::from_iter(callees.map(|callee| (caller.source_address.unwrap(), callee.rpc.listen)))
    };
    blocked_links.send_replace(workers().flat_map(list_links).collect());

    assert_eq!(cluster.send_upload(&upload).await, Round(0));
    cluster.complete_round(0, &[&upload]).await;
}

async fn start_proxied_cluster(worker_count: usize) -> (TestCluster, watch::Sender<BlockedLinks>) {
    let cluster =
        TestCluster::create(2, |options| (options.workers_per_operator, options.is_proxied) = (worker_count, true));
    let blocked_links = watch::Sender::new(BlockedLinks::new());
    for endpoint in cluster.nodes.list_nodes().iter().flat_map(|node| node.https.into_iter().chain([node.rpc])) {
        let listener = bind_listener(endpoint.advertised).unwrap();
        tokio::spawn(run_proxy(listener, endpoint.listen, blocked_links.subscribe()));
    }
    cluster.start_nodes().await;
    (cluster, blocked_links)
}

async fn run_proxy(listener: TcpListener, upstream: SocketAddr, blocked_links: watch::Receiver<BlockedLinks>) {
    loop {
        let (mut caller, source) = listener.accept().await.unwrap();
        caller.set_nodelay(true).unwrap();
        let mut blocked_links = blocked_links.clone();
        let forward = async move { copy_bidirectional(&mut caller, &mut TcpStream::connect(upstream).await?).await };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = blocked_links.wait_for(|links| links.contains(&(source.ip(), upstream))) => {}
                _ = forward => {}
            }
        });
    }
}
