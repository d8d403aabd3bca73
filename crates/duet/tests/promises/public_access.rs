//! What a client without an operator's credential can read or hold, and what a worker without a primary tells it.

use std::time::Duration;

use anyhow::ensure;
use duet_client::ErrorCode;
use duet_config::{PARTIES, files};
use duet_local::NodeRole;
use duet_protocol::token::issue_token;
use duet_protocol::{Party, PublicKey, Round, SigningKey, Version};
use futures::future::select_all;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::raw_http::RawRequest;
use crate::support::{TestCluster, wait_until_ok};

#[tokio::test(flavor = "multi_thread")]
async fn the_rows_of_an_operator_update_need_an_operators_credential() {
    let cluster = TestCluster::start(2, |_| {}).await;
    for party in PARTIES {
        let admin = cluster.nodes.get_admin(party).unwrap();
        let restore = admin.prepare_restore(|index| (index == 7).then_some([1; _])).unwrap();
        wait_until_ok(async || admin.approve_restore(0, &restore).await).await;
    }
    cluster.wait_until_loaded(Version(1)).await;
    let token = cluster.create_upload(&cluster.create_device(), 1).await.token;
    for party in PARTIES {
        let updates = wait_until_ok(async || cluster.connection.get_operator_updates(party, Round(0)).await).await;
        let hash = updates[0].parts[&0];
        for headers in [&[][..], &[("authorization", format!("Bearer {token}"))]] {
            let request =
                RawRequest::start(&cluster, party, &format!("GET /v2/operator-updates/0/{hash}"), headers).await;
            let (head, _) = request.read_response().await;
            assert!(head.starts_with("http/1.1 401"), "{head}");
        }
        let admin = cluster.nodes.get_admin(party).unwrap();
        assert!(wait_until_ok(async || admin.download_update_part(Version(1), hash).await).await.is_some());
        assert!(admin.download_update_part(Version(2), hash).await.unwrap().is_none());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_to_the_monitoring_port_give_way_to_new_ones() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let mut streams = Vec::new();
    for _ in 0..40 {
        streams.push(TcpStream::connect(cluster.nodes.list_nodes()[0].monitor).await.unwrap());
    }
    // This is less than the timeout of an idle connection.
    let closure =
        timeout(Duration::from_secs(45), select_all(streams.iter_mut().map(|stream| Box::pin(stream.read_u8()))));
    assert!(closure.await.is_ok(), "the node keeps all 40 connections open");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_without_a_primary_names_no_latest_version() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let wait_for_status = async |expected: &str| {
        wait_until_ok(async || {
            let request = RawRequest::start(&cluster, Party::Helper, "GET /v2/versions/latest", &[]).await;
            let (head, _) = request.read_response().await;
            ensure!(head.starts_with(expected), "got {head}");
            Ok(())
        })
        .await;
    };
    wait_for_status("http/1.1 200").await;
    kill_nodes(&cluster, Party::Helper, NodeRole::Coordinator);
    wait_for_status("http/1.1 503").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_has_heard_no_other_clock_judges_no_token() {
    let cluster = TestCluster::start(2, |_| {}).await;
    // To a worker whose clock is ahead, a valid token looks like this one.
    let issuer_seed = files::read_secret(&cluster.nodes.get_token_issuer_path(Party::Leader)).unwrap();
    let token = issue_token(&SigningKey::from_seed(&issuer_seed), "device", &PublicKey([9; 32]), 1);
    kill_nodes(&cluster, Party::Leader, NodeRole::Coordinator);
    for worker in kill_nodes(&cluster, Party::Leader, NodeRole::Worker) {
        cluster.nodes.start(worker.id).unwrap();
        wait_until_ok(async || TcpStream::connect(worker.https.unwrap().listen).await).await;
    }
    let problem = RawRequest::start_post(&cluster, "/v2/upload", &token, 1).await.read_problem().await;
    assert_eq!(problem.code, ErrorCode::Unavailable, "{problem:?}");
}

fn kill_nodes(cluster: &TestCluster, party: Party, role: NodeRole) -> Vec<&duet_local::Node> {
    let nodes = cluster.nodes.list_nodes().iter().filter(|node| (node.id.party, node.id.role) == (party, role));
    nodes.inspect(|node| cluster.nodes.kill(node.id).unwrap()).collect()
}
