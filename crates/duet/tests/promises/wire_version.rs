//! What a client of an earlier wire version is told, and how much a phone receives.

use duet_client::{ConnectionOptions, ErrorCode, Outcome};
use duet_protocol::http::{FETCH_PATH, OUTCOME_PATH, SERVICE_PATH, ServiceInfo, UPLOAD_PATH};
use duet_protocol::{ACK_BYTES, FetchResponse, OutcomeQuery, Party, Request, RequestKind};

use crate::raw_http::RawRequest;
use crate::support::TestCluster;

async fn read_body(cluster: &TestCluster, path: &str) -> Vec<u8> {
    RawRequest::start(cluster, Party::Leader, &format!("GET {path}"), &[]).await.read_response().await.1
}

/// An SDK of wire version 2 reports `unsupported_version` as `OutdatedSdk`. A rejection would empty its outbox.
#[tokio::test(flavor = "multi_thread")]
async fn a_body_of_an_earlier_wire_version_is_refused_whatever_its_length() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let (device, catalog) = (cluster.create_device(), cluster.nodes.get_deployment().get_catalog());
    let upload = cluster.create_upload(&device, 0).await;
    for (path, expected_length) in [
        (FETCH_PATH, Request::get_length(catalog, RequestKind::Fetch)),
        (UPLOAD_PATH, Request::get_length(catalog, RequestKind::Upload)),
        (OUTCOME_PATH, OutcomeQuery::ENCODED_BYTES),
    ] {
        for length in [expected_length / 2, expected_length, expected_length + 1] {
            let mut body = [&[2], &upload.request.as_bytes()[1..]].concat();
            body.resize(length, 0);
            let mut request = RawRequest::start_post(&cluster, path, &device.token, length).await;
            request.write(&body).await;
            let problem = request.read_problem().await;
            assert_eq!(
                (problem.code, problem.outcome),
                (ErrorCode::UnsupportedVersion, Outcome::Refused),
                "{problem:?}"
            );
        }
    }
    let problem = RawRequest::start(&cluster, Party::Leader, "GET /v1/service", &[]).await.read_problem().await;
    assert_eq!(problem.code, ErrorCode::NotFound);
    cluster.complete_round(0, &[]).await;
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
