//! What a client of wire version 1 is told, and how much a phone receives in version 2.

use duet_client::{ConnectionOptions, ErrorCode};
use duet_protocol::http::{SERVICE_PATH, ServiceInfo};
use duet_protocol::{ACK_BYTES, FetchResponse, Party, SignedVersion, Version};

use crate::raw_http::RawRequest;
use crate::support::TestCluster;

async fn read_body(cluster: &TestCluster, path: &str) -> Vec<u8> {
    RawRequest::start(cluster, Party::Leader, &format!("GET {path}"), &[]).await.read_response().await.1
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_sdk_reaches_an_upgrade_instruction_that_it_does_not_retry() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let deployment = cluster.nodes.get_deployment();
    cluster.complete_round(0, &[]).await;
    cluster.wait_until_loaded(Version(1)).await;

    // It makes these two reads before its fetch, and repeats them until they succeed.
    let service: ServiceInfo = serde_json::from_slice(&read_body(&cluster, "/v1/service").await).unwrap();
    service.sealing_keys.verify(deployment).unwrap();
    let latest: SignedVersion = serde_json::from_slice(&read_body(&cluster, "/v1/versions/latest").await).unwrap();
    let record = latest.verify(deployment).unwrap();
    assert_eq!((record.version, record.serving_hash), (Version(1), None));

    for (method, path, length) in [("POST", "fetch", 20_000), ("POST", "upload", 120_000), ("GET", "lists/0", 0)] {
        let (target, headers) = (format!("{method} /v1/{path}"), [("content-length", length.to_string())]);
        let mut request = RawRequest::start(&cluster, Party::Leader, &target, &headers).await;
        request.write(&vec![1; length]).await;
        let problem = request.read_problem().await;
        assert_eq!(problem.code, if method == "POST" { ErrorCode::NotFound } else { ErrorCode::Malformed });
        assert!(problem.detail.contains("upgrade the Duet SDK"), "{problem:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_receives_at_most_60_000_bytes() {
    const MAX_URL_BYTES: usize = 70;
    let cluster = TestCluster::start(2, |_| {}).await;
    let body = read_body(&cluster, &format!("{SERVICE_PATH}?count=1")).await;
    let mut service: ServiceInfo = serde_json::from_slice(&body).unwrap();
    let [mut endpoint] = service.endpoints.try_into().unwrap();
    endpoint.url = "x".repeat(MAX_URL_BYTES);
    service.endpoints = vec![endpoint; ConnectionOptions::default().max_worker_count];
    // An answer has the same size for every catalog.
    let fetch_bytes = FetchResponse::get_max_length(cluster.nodes.get_deployment().get_catalog());
    let received_bytes = serde_json::to_vec(&service).unwrap().len() + fetch_bytes + ACK_BYTES;
    assert!(received_bytes <= 60_000, "received_bytes={received_bytes}");
}
