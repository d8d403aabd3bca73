//! The HTTPS front of the mock. Each worker has its own thread, so that it can be paused like a process.

use std::net::TcpListener;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{io, thread};

use axum::body::{Body, Bytes};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use duet_protocol::http::{
    EXPIRY_PATH, ErrorCode, FETCH_PATH, INDEX_PATH, LISTS_PATH, NAMED_LISTING_PATH, OUTCOME_PATH, Problem,
    SERVICE_PATH, ServiceInfo, ServiceQuery, TREE_HEADER, UPLOAD_PATH, VERSIONS_PATH, Window,
};
use duet_protocol::{RequestKind, encode_list};
use duet_transport::{Tls, serve_https};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Fault, Operators, TOKEN};

type SharedOperators = State<Arc<Mutex<Operators>>>;

pub struct MockWorker {
    pub url: String,
    runtime: tokio::runtime::Handle,
    /// Dropping these resumes the worker and ends its thread.
    resume_senders: Vec<mpsc::Sender<()>>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
    /// Keeps the port of a stopped worker from being given to another test.
    listener: TcpListener,
}

impl MockWorker {
    pub(super) fn start(listener: TcpListener, tls: Tls, operators: Arc<Mutex<Operators>>) -> Self {
        let router = Router::new()
            .route(SERVICE_PATH, get(answer_service))
            .route(FETCH_PATH, post(|state, headers, body| answer_post(state, RequestKind::Fetch, headers, body)))
            .route(UPLOAD_PATH, post(|state, headers, body| answer_post(state, RequestKind::Upload, headers, body)))
            .route(INDEX_PATH, get(async |State(operators): SharedOperators| Json(operators.lock().sign_index())))
            .route(OUTCOME_PATH, post(|state, body| answer_query(state, body, Operators::answer_outcome_query)))
            .route(EXPIRY_PATH, post(|state, body| answer_query(state, body, Operators::answer_expiry_query)))
            .route(NAMED_LISTING_PATH, post(|state, body| answer_query(state, body, Operators::answer_listing_query)))
            .route(&format!("{VERSIONS_PATH}/{{version}}"), get(answer_version))
            .route(&format!("{LISTS_PATH}/{{round}}"), get(answer_list))
            .with_state(operators);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (handle, served_listener) = (runtime.handle().clone(), listener.try_clone().unwrap());
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = thread::spawn(move || {
            let _context = runtime.enter();
            runtime.spawn(serve_https(tokio::net::TcpListener::from_std(served_listener).unwrap(), tls, router, 100));
            let _ = runtime.block_on(stop_receiver);
        });
        let url = format!("https://{}", listener.local_addr().unwrap());
        Self { url, runtime: handle, resume_senders: Vec::new(), running: Some((stop_sender, thread)), listener }
    }

    /// Blocks the worker's thread. Its kernel still accepts connections and bytes.
    pub fn pause(&mut self) {
        let ((paused_sender, paused_receiver), (resume_sender, resume_receiver)) = (mpsc::channel(), mpsc::channel());
        self.runtime.spawn(async move {
            paused_sender.send(()).unwrap();
            let _ = resume_receiver.recv();
        });
        paused_receiver.recv().unwrap();
        self.resume_senders.push(resume_sender);
    }

    /// Closes the worker's connections, and from then on closes each new one before the TLS handshake.
    pub fn stop(&mut self) {
        self.join_thread();
        let listener = tokio::net::TcpListener::from_std(self.listener.try_clone().unwrap()).unwrap();
        tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    }

    fn join_thread(&mut self) {
        self.resume_senders.clear();
        if let Some((stop_sender, thread)) = self.running.take() {
            drop(stop_sender);
            thread.join().unwrap();
        }
    }
}

impl Drop for MockWorker {
    fn drop(&mut self) {
        self.join_thread();
    }
}

async fn answer_post(State(operators): SharedOperators, kind: RequestKind, headers: HeaderMap, body: Body) -> Response {
    if headers[header::AUTHORIZATION] != format!("Bearer {TOKEN}") {
        return create_problem(ErrorCode::Unauthorized);
    }
    operators.lock().ticket_count +=
        usize::from(headers.get(duet_protocol::http::REFUSAL_TICKET_HEADER).is_some_and(|value| value == "ticket"));
    let fault = operators.lock().take_fault(kind);
    match fault {
        Some(Fault::EarlyError(code)) => return create_problem(code),
        Some(Fault::Overload(window)) => return create_problem_with_window(ErrorCode::Overloaded, Some(window)),
        _ => {}
    }
    let Ok(body) = axum::body::to_bytes(body, usize::MAX).await else { return create_problem(ErrorCode::SlowRequest) };
    if let Some(Fault::UnrecognizedCode(outcome)) = fault {
        let problem = serde_json::json!({
            "type": "urn:duet:error:later", "status": 422, "title": "later", "detail": "the cause",
            "code": "later", "outcome": outcome,
        });
        return (StatusCode::UNPROCESSABLE_ENTITY, Json(problem)).into_response();
    }
    let tree_id = headers.get(TREE_HEADER).map(|value| value.to_str().unwrap().parse().unwrap());
    // A real worker also answers pings while it evaluates keys.
    let answer = tokio::task::spawn_blocking(move || operators.lock().answer_request(kind, tree_id, body, fault));
    let mut body = match answer.await.unwrap() {
        Ok(body) => body,
        Err(code) => return create_problem(code),
    };
    match fault {
        Some(Fault::LostResponse) => {
            let chunks =
                [Ok(body), Err(io::Error::other("injected fault"))].map(|chunk| chunk.map(|body| body[..1].to_vec()));
            return Body::from_stream(futures::stream::iter(chunks)).into_response();
        }
        Some(Fault::BadGateway) => return StatusCode::BAD_GATEWAY.into_response(),
        Some(Fault::OversizedResponse) => body.resize(body.len() + (1 << 20), 0),
        Some(Fault::SlowResponse) => tokio::time::sleep(Duration::from_millis(300)).await,
        Some(Fault::Stall) => loop {
            thread::sleep(Duration::from_millis(200));
            tokio::time::sleep(Duration::from_millis(2)).await;
        },
        Some(Fault::NoResponse) => std::future::pending().await,
        _ => {}
    }
    body.into_response()
}

async fn answer_query<T: borsh::BorshDeserialize>(
    State(operators): SharedOperators,
    body: Bytes,
    answer: fn(&mut Operators, T) -> Result<Vec<u8>, ErrorCode>,
) -> Response {
    answer(&mut operators.lock(), duet_protocol::decode(&body).unwrap()).map_or_else(create_problem, Vec::into_response)
}

async fn answer_service(State(operators): SharedOperators, Query(query): Query<ServiceQuery>) -> Json<ServiceInfo> {
    let mut operators = operators.lock();
    operators.session_start_count += usize::from(!query.skip_pacing);
    let mut service = operators.service.clone();
    service.pacing.deferral.take_if(|_| query.skip_pacing);
    service.out_of_service_urls.retain(|_| query.out_of_service);
    Json(service)
}

async fn answer_version(State(operators): SharedOperators, Path(name): Path<String>) -> Response {
    operators.lock().version_request_count += 1;
    let versions = &operators.lock().versions;
    let version = if name == "latest" { versions.last() } else { versions.get(name.parse::<usize>().unwrap()) };
    version.map_or_else(|| create_problem(ErrorCode::NotFound), |(signed, _)| Json(signed).into_response())
}

async fn answer_list(State(operators): SharedOperators, Path(round): Path<usize>) -> Vec<u8> {
    encode_list(&operators.lock().lists[round])
}

fn create_problem(code: ErrorCode) -> Response {
    create_problem_with_window(
        code,
        (code == ErrorCode::DeviceLimit).then_some(duet_protocol::http::DEVICE_LIMIT_WINDOW),
    )
}

fn create_problem_with_window(code: ErrorCode, retry_window: Option<Window>) -> Response {
    let (status, text) = (code.get_status(), format!("{code:?}"));
    let problem = Problem {
        type_uri: text.clone(),
        status,
        title: text.clone(),
        detail: text,
        code,
        outcome: code.get_outcome(),
        retry_window,
        open_round: None,
        has_upload: false,
        refusal_ticket: (code == ErrorCode::Overloaded).then(|| "ticket".into()),
    };
    let retry_after = code.get_retry_after_seconds().map(|seconds| [(header::RETRY_AFTER, seconds.to_string())]);
    (StatusCode::from_u16(status).unwrap(), retry_after, Json(problem)).into_response()
}
