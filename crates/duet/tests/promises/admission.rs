//! What a client can make a worker hold or do before its request has proved valid.

use std::fs;
use std::time::Duration;

use anyhow::ensure;
use duet_client::{ErrorCode, Outcome};
use duet_local::{Node, NodeRole};
use duet_protocol::http::{FETCH_PATH, OUTCOME_PATH, UPLOAD_PATH};
use duet_protocol::{Party, Request, Round, SealingKeyId, Version};
use duet_server::Change;
use futures::{StreamExt, stream};
use tokio::net::TcpStream;

use crate::raw_http::RawRequest;
use crate::support::{TestCluster, wait_until_ok};

fn list_leader_workers(cluster: &TestCluster) -> impl Iterator<Item = &Node> {
    cluster.nodes.list_nodes().iter().filter(|node| (node.id.party, node.id.role) == (Party::Leader, NodeRole::Worker))
}

/// Sends only the head of an upload, and returns the problem. A worker that waited for the body would call it slow.
async fn post_head(cluster: &TestCluster, path: &str, token: &str) -> ErrorCode {
    let problem = RawRequest::start_post(cluster, path, token, 10).await.read_problem().await;
    assert_eq!(problem.outcome, Outcome::Refused, "{problem:?}");
    problem.code
}

#[tokio::test(flavor = "multi_thread")]
async fn a_known_refusal_precedes_the_body() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let upload = cluster.create_upload(&cluster.create_device(), 0).await;
    for path in [UPLOAD_PATH, FETCH_PATH, OUTCOME_PATH] {
        assert_eq!(post_head(&cluster, path, "not.a.token").await, ErrorCode::Unauthorized);
    }
    let admin = cluster.nodes.get_admin(Party::Leader).unwrap();
    admin.configure(Change::SetPaused(true)).await.unwrap();
    wait_until_ok(async || {
        let code = post_head(&cluster, UPLOAD_PATH, &upload.token).await;
        ensure!(code == ErrorCode::Unavailable, "the code is {code:?}");
        Ok(())
    })
    .await;

    // A client that reads nothing until it has slowly sent everything gets the same answer.
    let bytes = upload.request.as_bytes();
    let mut request = RawRequest::start_post(&cluster, UPLOAD_PATH, &upload.token, bytes.len()).await;
    for chunk in bytes.chunks(8192) {
        request.try_write(chunk).await.unwrap();
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(request.read_problem().await.code, ErrorCode::Unavailable);

    admin.configure(Change::SetPaused(false)).await.unwrap();
    assert_eq!(cluster.send_upload(&upload).await, Round(0));
    cluster.complete_round(0, &[&upload]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_token_holds_four_requests_and_blocks_no_other_device() {
    let cluster = TestCluster::start(2, |_| {}).await;
    cluster.complete_round(0, &[]).await;
    let token = cluster.create_device().token;
    let headers = [
        ("authorization", format!("Bearer {token}")),
        ("content-length", "10".into()),
        ("expect", "100-continue".into()),
    ];
    let mut requests = Vec::new();
    for _ in 0..4 {
        let mut request = RawRequest::start(&cluster, Party::Leader, &format!("POST {FETCH_PATH}"), &headers).await;
        assert!(request.read_head().await.starts_with("http/1.1 100"));
        requests.push(request);
    }
    assert_eq!(post_head(&cluster, UPLOAD_PATH, &token).await, ErrorCode::Overloaded);
    cluster.complete_round(1, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn more_idle_connections_than_descriptors_stop_no_round() {
    const DESCRIPTOR_LIMIT: usize = 256;
    let cluster = TestCluster::create(2, |options| {
        use std::os::unix::fs::PermissionsExt;
        let path = options.directory.join("limited-duet");
        let script = format!("#!/bin/sh\nulimit -n {DESCRIPTOR_LIMIT}\nexec {:?} \"$@\"\n", options.program);
        fs::write(&path, script).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o700)).unwrap();
        options.program = path;
    });
    cluster.start_nodes().await;
    let addresses = list_leader_workers(&cluster).flat_map(|worker| [worker.https.unwrap().listen; DESCRIPTOR_LIMIT]);
    let _sockets: Vec<_> = stream::iter(addresses).then(TcpStream::connect).map(Result::unwrap).collect().await;
    cluster.complete_round(0, &[]).await;
    for worker in list_leader_workers(&cluster) {
        let log = fs::read_to_string(&worker.log_file).unwrap();
        assert!(log.contains("the connection limit is reached") && !log.contains("Too many open files"), "{log}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn invented_key_ids_are_refused_without_a_lookup_and_block_no_current_key() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let (device, (shares, _)) = (cluster.create_device(), cluster.generate_shares());
    let upload = cluster.create_upload(&device, 0).await;
    let current_keys = cluster.connection.get_sealing_keys().await.unwrap();
    for party in [Party::Leader, Party::Helper] {
        wait_until_ok(async || {
            let (mut keys, deployment) = (current_keys.clone(), cluster.nodes.get_deployment());
            let key = if party == Party::Leader { &mut keys.leader } else { &mut keys.helper };
            key.value.id = SealingKeyId::new(key.value.id.get_expiry().unwrap(), rand::random());
            let sealed = Request::seal_upload(deployment, &keys, &device.key, Version(0), &shares, &mut rand::rng())?;
            let mut request =
                RawRequest::start_post(&cluster, UPLOAD_PATH, &device.token, sealed.as_bytes().len()).await;
            request.write(sealed.as_bytes()).await;
            let problem = request.read_problem().await;
            ensure!(problem.outcome == Outcome::Refused && problem.detail.contains("HPKE key"), "{problem:?}");
            Ok(())
        })
        .await;
    }
    assert_eq!(cluster.send_upload(&upload).await, Round(0));
    cluster.complete_round(0, &[&upload]).await;
}
