//! The test serves a phone with the credential of a leader worker, and alters the responses of the real cluster.

use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use duet_client::{Connection, ConnectionOptions, ErrorCode, MemoryStorage, Phone, Rating};
use duet_model::ACTIVITY_LANE;
use duet_protocol::http::{
    EXPIRY_PATH, Endpoint, FETCH_PATH, NAMED_LISTING_PATH, SERVICE_PATH, ServiceInfo, UPLOAD_PATH, VERSIONS_PATH,
};
use duet_protocol::{Day, Deployment, Party, Request, RequestKind, SealingKeyId, Version};
use duet_server::Failure;
use duet_transport::{Role, bind_listener, serve_https};
use parking_lot::Mutex;

use crate::raw_http::RawRequest;
use crate::support::{TestCluster, wait_until_ok};

const MAX_CONNECTIONS: usize = 16;

struct DeviatingWorker {
    cluster: TestCluster,
    service: Mutex<ServiceInfo>,
    fetch_count: Mutex<usize>,
}

impl DeviatingWorker {
    /// Returns the worker, and a phone that knows no other.
    async fn start() -> (Arc<Self>, Phone) {
        let cluster = TestCluster::start(2, |_| {}).await;
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let (deployment, url) = (cluster.nodes.get_deployment(), format!("https://{}", listener.local_addr().unwrap()));
        let [mut leader, helper] = [Party::Leader, Party::Helper].map(|party| deployment.get_profile(party).clone());
        leader.endpoints = vec![url.clone()];
        let connection = Connection::new(Deployment::new(leader, helper).unwrap(), ConnectionOptions::default());
        // This worker passes on no ack and serves no version record, so all sessions would share one `max_sent_bytes`.
        let phone = cluster.open_phone_with_limit(connection.unwrap(), MemoryStorage::default(), u64::MAX).unwrap();
        let service = ServiceInfo {
            library_phase: None,
            grown_version: None,
            awaits_app_rule: false,
            deployment_id: deployment.get_id(),
            sealing_keys: wait_until_ok(async || cluster.connection.get_sealing_keys().await).await,
            endpoints: vec![Endpoint { url, weight: 1 }],
            out_of_service_urls: Vec::new(),
            max_age_seconds: 10,
            pacing: Default::default(),
        };
        let tls = cluster.nodes.get_operator(Party::Leader).load_tls(deployment, Role::Worker).unwrap();
        let worker = Arc::new(Self { cluster, service: Mutex::new(service), fetch_count: Mutex::default() });
        let router = Router::new()
            .route(SERVICE_PATH, get(async |State(worker): State<Arc<Self>>| Json(worker.service.lock().clone())))
            .route(&format!("{VERSIONS_PATH}/{{version}}"), get(forward_version))
            .route(FETCH_PATH, post(forward_fetch))
            .route(EXPIRY_PATH, post(forward_query))
            .route(NAMED_LISTING_PATH, post(forward_query))
            .route(UPLOAD_PATH, post(apply_and_reject_upload));
        tokio::spawn(serve_https(listener, tls, router.with_state(worker.clone()), MAX_CONNECTIONS));
        (worker, phone)
    }
}

fn get_token(headers: &HeaderMap) -> &str {
    headers[header::AUTHORIZATION].to_str().unwrap().split_once(' ').unwrap().1
}

async fn forward_fetch(State(worker): State<Arc<DeviatingWorker>>, headers: HeaderMap, body: Bytes) -> Response {
    *worker.fetch_count.lock() += 1;
    forward_request(&worker.cluster, FETCH_PATH, &headers, &body).await
}

async fn forward_version(State(worker): State<Arc<DeviatingWorker>>, Path(name): Path<String>) -> Response {
    match worker.cluster.connection.get_version(Party::Leader, name.parse().ok().map(Version)).await {
        Ok(version) => Json(version).into_response(),
        Err(error) => Failure::new(ErrorCode::NotFound, error.to_string()).into_response(),
    }
}

async fn forward_query(
    State(worker): State<Arc<DeviatingWorker>>,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    forward_request(&worker.cluster, uri.path_and_query().unwrap().as_str(), &headers, &body).await
}

async fn apply_and_reject_upload(
    State(worker): State<Arc<DeviatingWorker>>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let create_failure = |code| Failure::new(code, "a false failure").into_response();
    if body.len() < Request::get_length(worker.cluster.nodes.get_deployment().get_catalog(), RequestKind::Upload) {
        return create_failure(ErrorCode::UnknownTree);
    }
    let response = forward_request(&worker.cluster, UPLOAD_PATH, &headers, &body).await;
    if response.status() == StatusCode::OK { create_failure(ErrorCode::InvalidProof) } else { response }
}

/// Returns the response of a real worker, with any failure replaced by one that the phone retries.
async fn forward_request(cluster: &TestCluster, path: &str, headers: &HeaderMap, body: &[u8]) -> Response {
    let mut request = RawRequest::start_post(cluster, path, get_token(headers), body.len()).await;
    request.write(body).await;
    match request.read_response().await {
        (head, body) if head.starts_with("http/1.1 200") => body.into_response(),
        (_, body) => Failure::new(ErrorCode::Unavailable, String::from_utf8(body).unwrap()).into_response(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn false_rejections_collect_one_contribution_to_a_rare_row() {
    let (worker, mut phone) = DeviatingWorker::start().await;
    let (cluster, rating) = (&worker.cluster, Rating { row: 17, value: 5.0 });
    let catalog = cluster.nodes.get_deployment().get_catalog();
    for round in 0..3 {
        let error = phone.run_session(&[rating]).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::InvalidProof), "{error}");
        // The round is published only if it holds the rejected upload beside this empty one.
        let (shares, _) = duet_dpf::generate_update(catalog, &[], &mut rand::rng()).unwrap();
        let device = cluster.create_device();
        cluster.send_request(&device.token, &cluster.seal_shares(&device, round, &shares).await).await.unwrap();
        let model = cluster.download_model(Party::Leader, Version(round + 1)).await;
        assert_eq!(model[rating.row as usize][ACTIVITY_LANE], 1, "round={round}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_phone_seals_nothing_to_an_expired_key_that_the_helper_has_signed() {
    let (worker, mut phone) = DeviatingWorker::start().await;
    let secret = worker.cluster.load_secret(Party::Helper);
    let today = Day::from_unix_time(SystemTime::UNIX_EPOCH.elapsed().unwrap());
    let expired_id = secret.derive_sealing_key_id(today, SealingKeyId::default());
    let expired_key = secret.sign_sealing_key(worker.cluster.nodes.get_deployment(), expired_id).unwrap();
    let current_key = std::mem::replace(&mut worker.service.lock().sealing_keys.helper, expired_key);
    let error = phone.fetch_rows(&[17]).await.err().unwrap();
    assert!(error.to_string().contains("the sealing key of the Helper has expired"), "{error}");
    assert_eq!(*worker.fetch_count.lock(), 0);

    worker.service.lock().sealing_keys.helper = current_key;
    wait_until_ok(async || phone.fetch_rows(&[17]).await).await;
}
