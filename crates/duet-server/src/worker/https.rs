//! The routes that phones and auditors call.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Path, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, header};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use duet_control::{Pacer, WorkerState};
use duet_ledger::BlobId;
use duet_protocol::http::{
    BUSY_ROUND_HEADER, DEVICE_LIMIT_WINDOW, EXPIRY_PATH, Endpoint, ErrorCode, FETCH_PATH, FINAL_EXPIRY_QUERY,
    LAST_LISTING_PATH, LISTS_PATH, NAMED_LISTING_PATH, OUTCOME_PATH, PAGES_PATH, REFUSAL_TICKET_HEADER, SERVICE_PATH,
    ServiceInfo, ServiceQuery, UPLOAD_PATH, VERSIONS_PATH,
};
use duet_protocol::{
    DeviceId, ListingQuery, NamedListingQuery, OutcomeQuery, Party, Request, RequestHeader, RequestKind, Round,
    SignedVersion, Version, decode, encode,
};
use duet_transport::Side;
use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout};

use super::admission::{AdmissionControl, RequestPermit, SessionAdmission, SessionPermit, TicketUse, parse_header};
use super::batching::create_overload_failure;
use super::endpoints::{EndpointMonitor, MAX_ENDPOINT_COUNT, find_balancer_url, sample_endpoints};
use super::fetch::Fetcher;
use super::fetch::ServingTables;
use super::index::IndexService;
use super::ingest::{Ingest, create_device_busy_failure};
use super::keyring::{Keyring, Token};
use super::model_record::ModelRecorder;
use super::operator_updates::OperatorUpdateApi;
use super::pacing::PhonePacer;
use super::problem::ProblemResponse;
use super::storage::Storage;
use super::view::View;
use super::{Identity, Shared};
use crate::Failure;
use crate::failure::LocalLimit;
use crate::monitor::WorkerMetrics;

/// A drained worker or a rotated key goes out of use within this time.
const SERVICE_MAX_AGE_SECONDS: u32 = 10;
/// A new request waits this long for a publication to make room.
const CAPACITY_TIMEOUT: Duration = Duration::from_secs(2);
/// A request whose body has been sent is held longer, within the 30 s that a phone allows.
const ADMITTED_CAPACITY_TIMEOUT: Duration = Duration::from_secs(20);
/// The queues stay long enough to keep the cores busy until refused phones return.
const MAX_FETCH_BACKLOG: Duration = Duration::from_secs(3);
/// The credits bound the uploads, so only a burst of retries gets this far.
const MAX_UPLOAD_BACKLOG: Duration = Duration::from_secs(16);
/// A request's priority adds up to this to `CAPACITY_TIMEOUT` and to `MAX_FETCH_BACKLOG`. Refused devices thus hold the
/// backlog above the limit of later ones, and a device that never returns reserves nothing.
const MAX_PRIORITY_EXTENSION: Duration = Duration::from_secs(2);
/// An upload that takes longer to arrive waits for its own link, and is not part of the backlog meanwhile.
const FAST_BODY_TIME: Duration = Duration::from_secs(1);
/// A body is refused while it arrives once an outage has lasted this long. It outlasts an election and a brief cordon.
const MAX_BODY_OUTAGE: Duration = Duration::from_secs(10);
/// The least time between two submissions of a held upload.
const RESUBMISSION_DELAY: Duration = Duration::from_millis(500);
const OUT_OF_SERVICE: &str = "this worker is out of service";

type ApiState = State<Arc<PhoneApi>>;

/// Serves the HTTP API.
pub(crate) struct PhoneApi {
    identity: Arc<Identity>,
    view: Arc<View>,
    metrics: Arc<WorkerMetrics>,
    admission: Arc<AdmissionControl>,
    sessions: SessionAdmission,
    endpoint_monitor: Arc<EndpointMonitor>,
    keyring: Arc<Keyring>,
    model_recorder: Arc<ModelRecorder>,
    storage: Arc<Storage>,
    tables: Arc<ServingTables>,
    ingest: Arc<Ingest>,
    fetcher: Arc<Fetcher>,
    index: Arc<IndexService>,
    pacer: Arc<PhonePacer>,
    operator_updates: Arc<OperatorUpdateApi>,
}

impl PhoneApi {
    pub(crate) fn new(
        shared: &Shared,
        storage: Arc<Storage>,
        tables: Arc<ServingTables>,
        ingest: Arc<Ingest>,
        fetcher: Arc<Fetcher>,
        index: Arc<IndexService>,
        pacer: Arc<PhonePacer>,
    ) -> Self {
        Self {
            identity: shared.identity.clone(),
            view: shared.view.clone(),
            metrics: shared.metrics.clone(),
            admission: shared.admission.clone(),
            sessions: SessionAdmission::new(
                shared.view.clone(),
                [shared.admission.fetch_window.clone(), shared.admission.upload_window.clone()],
                shared.identity.deployment.get_geometry().row_count,
                shared.compute.get_thread_count(),
            ),
            endpoint_monitor: shared.endpoint_monitor.clone(),
            keyring: shared.keyring.clone(),
            model_recorder: shared.model_recorder.clone(),
            operator_updates: OperatorUpdateApi::new(shared),
            storage,
            tables,
            ingest,
            fetcher,
            index,
            pacer,
        }
    }

    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        let mut router = Router::new()
            .route(SERVICE_PATH, get(get_service))
            .route(&format!("{VERSIONS_PATH}/{{version}}"), get(get_version))
            .route(&format!("{LISTS_PATH}/{{round}}"), get(get_list))
            .merge(self.index.create_http_router())
            .merge(self.operator_updates.create_router());
        if self.identity.party == Party::Leader {
            router = router
                .route(OUTCOME_PATH, post(post_outcome_query))
                .route(EXPIRY_PATH, post(post_expiry_query))
                .route(LAST_LISTING_PATH, post(|state, head, body| post_listing_query(state, false, head, body)))
                .route(NAMED_LISTING_PATH, post(|state, head, body| post_listing_query(state, true, head, body)))
                .route(FETCH_PATH, post(|state, head, body| post_request(state, RequestKind::Fetch, head, body)))
                .route(PAGES_PATH, post(|state, head, body| post_request(state, RequestKind::PageFetch, head, body)))
                .route(UPLOAD_PATH, post(|state, head, body| post_request(state, RequestKind::Upload, head, body)));
        }
        let not_found = async || Failure::new(ErrorCode::NotFound, "this worker has no such path and method");
        router.fallback(not_found).method_not_allowed_fallback(not_found).with_state(self.clone())
    }

    /// Verifies the token, and admits a body of `max_bytes`. Until then a request holds nothing but its connection.
    fn admit_request(&self, head: &Parts, max_bytes: usize) -> Result<(Token, RequestPermit<'_>), Failure> {
        let token = self.keyring.verify_token(get_bearer_token(&head.headers)?)?;
        let permit = self.admission.admit_request(token.claims.get_subject(), head.extensions.get(), max_bytes, 0.0)?;
        Ok((token, permit))
    }

    /// Fails if this worker cannot take a request of `kind` and `priority`, whose body is not read yet. Returns a fetch's credit.
    async fn check_capacity(
        &self,
        kind: RequestKind,
        device: DeviceId,
        priority: f64,
    ) -> Result<Option<SessionPermit<'_>>, Failure> {
        let extension = MAX_PRIORITY_EXTENSION.mul_f64(priority);
        self.check_availability(kind, CAPACITY_TIMEOUT + extension).await?;
        self.check_backlog(kind, extension)?;
        if kind != RequestKind::Fetch {
            return Ok(None);
        }
        let admission = self.sessions.admit_fetch(device, MAX_FETCH_BACKLOG + extension);
        self.metrics.time_stage("fetch_hold", admission).await.map(Some)
    }

    /// Resolves once every request of `kind` has been refused for [`MAX_BODY_OUTAGE`], other than for overload.
    async fn wait_for_lasting_outage(&self, kind: RequestKind) -> Failure {
        let mut available_time = Instant::now();
        loop {
            match self.check_availability(kind, Duration::ZERO).await {
                Err(failure) if failure.code != ErrorCode::Overloaded => {
                    if available_time.elapsed() >= MAX_BODY_OUTAGE {
                        return failure;
                    }
                }
                _ => available_time = Instant::now(),
            }
            sleep(FAST_BODY_TIME).await;
        }
    }

    /// Fails if this worker would refuse any request of `kind`, after waiting up to `timeout` for a publication.
    async fn check_availability(&self, kind: RequestKind, timeout: Duration) -> Result<(), Failure> {
        if self.view.get_state() == WorkerState::Active {
            self.view.wait_for_capacity(timeout).await;
        }
        match (self.view.get_state(), kind) {
            (WorkerState::Active, RequestKind::Upload) => self.ingest.check_availability(),
            (WorkerState::Active | WorkerState::Draining, RequestKind::Fetch | RequestKind::PageFetch) => {
                self.fetcher.check_availability()
            }
            _ => Err(Failure::new(ErrorCode::Unavailable, OUT_OF_SERVICE)),
        }
    }

    /// Fails if the queues are too long for a request of `kind`. Fetches are refused first, so that started sessions end.
    /// Credits end long before uploads are refused, so an upload needs no `extension`.
    fn check_backlog(&self, kind: RequestKind, extension: Duration) -> Result<(), Failure> {
        let has_capacity = match kind {
            RequestKind::Fetch => self.sessions.estimate_backlog() <= MAX_FETCH_BACKLOG + extension,
            RequestKind::PageFetch => self.index.estimate_queue_delay() <= MAX_FETCH_BACKLOG + extension,
            RequestKind::Upload => !self.sessions.exceeds_upload_wait(MAX_UPLOAD_BACKLOG),
        };
        if has_capacity { Ok(()) } else { Err(create_overload_failure()) }
    }

    /// Repeats a request that finds the rounds or a queue full, which is cheaper than having the phone send it again.
    async fn hold_request(&self, kind: RequestKind, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        let deadline = Instant::now() + ADMITTED_CAPACITY_TIMEOUT;
        loop {
            // The body may have taken a minute.
            tokio::select! {
                biased;
                result = self.check_availability(kind, deadline - Instant::now()) => result?,
                () = self.view.wait_for_cordon() => return Err(Failure::new(ErrorCode::Unavailable, OUT_OF_SERVICE)),
            }
            match self.handle_request(kind, request.clone(), token.clone()).await {
                Err(failure) if self.is_capacity_failure(&request, &failure) && Instant::now() < deadline => {
                    sleep(RESUBMISSION_DELAY).await;
                }
                result => return result,
            }
        }
    }

    fn is_capacity_failure(&self, request: &Request, failure: &Failure) -> bool {
        match (failure.code, request.get_header()) {
            (ErrorCode::Overloaded, _) => {
                failure.limit == Some(LocalLimit::Queue)
                    || is_overload_failure(failure) && self.view.find_refusal().is_some()
            }
            // The version is published, so a busy worker is still loading it.
            (ErrorCode::UnknownVersion, RequestHeader { kind: RequestKind::Fetch, version, .. }) => {
                self.tables.get_announced_version().is_some_and(|latest| latest.record.version >= *version)
            }
            _ => false,
        }
    }

    /// A worker that is cordoned sends the phone to another, also if it has already started on the request.
    async fn handle_request(&self, kind: RequestKind, request: Request, token: Token) -> Result<Vec<u8>, Failure> {
        let (response, code) = match kind {
            RequestKind::Fetch => {
                (self.fetcher.handle_fetch(request, token).left_future().left_future(), ErrorCode::Unavailable)
            }
            RequestKind::PageFetch => {
                (self.index.handle_page_fetch(request, token).right_future().left_future(), ErrorCode::Unavailable)
            }
            RequestKind::Upload => (self.ingest.handle_upload(request, token).right_future(), ErrorCode::NoVerdict),
        };
        tokio::select! {
            response = response => response,
            () = self.view.wait_for_cordon() => Err(Failure::new(code, OUT_OF_SERVICE)),
        }
    }
}

/// Every refusal that does not depend on the body comes before it is read, so that a phone need not send it.
async fn post_request(
    State(api): ApiState,
    kind: RequestKind,
    head: Parts,
    body: Body,
) -> Result<Bytes, ProblemResponse> {
    // The ledger decides later, so it cannot find the device busy in an earlier round than this.
    let open_round = api.view.get_status().ok().map(|status| status.open_round);
    let (trees, mut known_device) = (&api.admission.trees, None);
    let mut ticket = head.headers.get(REFUSAL_TICKET_HEADER).and_then(|value| value.to_str().ok());
    let mut ticket_use = None;
    let result = async {
        let deployment = &api.identity.deployment;
        let token = api.keyring.verify_token(get_bearer_token(&head.headers)?)?;
        let device = *known_device.insert(token.claims.get_subject());
        let issuer = ticket.and_then(|_| api.keyring.create_ticket_issuer(device));
        ticket_use = issuer.as_ref().and_then(|issuer| api.admission.used_tickets.use_ticket(issuer, ticket));
        ticket = ticket.filter(|_| ticket_use.is_some());
        let priority = issuer.map_or(0.0, |issuer| issuer.compute_priority(ticket));
        let max_bytes = Request::get_length(deployment.get_key_catalog(kind), kind);
        let permit = api.admission.admit_request(device, head.extensions.get(), max_bytes, priority)?;
        let answer_permit = permit.reserve_answer(deployment, kind)?;
        // A worker that is cut off does not see that round end.
        if api.view.get_synchronized_status().is_ok() {
            check_busy_round(&head.headers, open_round)?;
        }
        let count_upload = || (kind == RequestKind::Upload).then(|| api.admission.upload_window.add_request());
        let waiting_upload = count_upload();
        let outcome_monitor = &api.admission.outcome_monitor;
        match kind {
            RequestKind::Fetch => {
                let directory = api.view.get_directory(Side::Own);
                api.sessions.record_route(&directory, find_balancer_url(&directory, &head).is_some());
            }
            RequestKind::Upload => api.sessions.lock_credits().record_upload(device),
            RequestKind::PageFetch => {}
        }
        let capacity = api.check_capacity(kind, device, priority).await;
        let session_permit = capacity.inspect_err(|failure| outcome_monitor.record_refusal(kind, device, failure))?;
        let sent_bytes = body.size_hint().lower();
        let body = trees.complete_body(deployment.get_catalog(), &token.claims, &head.headers, body)?;
        let mut read = pin!(permit.read_body(deployment, body, sent_bytes));
        let early_result = timeout(FAST_BODY_TIME, &mut read).await;
        drop(waiting_upload);
        let bytes = match early_result {
            Ok(result) => result?,
            Err(_) => tokio::select! {
                result = read => result?,
                failure = api.wait_for_lasting_outage(kind) => return Err(failure),
            },
        };
        let _waiting_upload = count_upload();
        let start_time = Instant::now();
        let request = Request::decode(deployment, kind, bytes)?;
        let response = api.hold_request(kind, request.clone(), token);
        let result = outcome_monitor.observe_response(kind, device, response).await;
        if result.as_ref().map_or_else(|failure| awaits_capacity(kind, failure), |_| kind == RequestKind::Fetch) {
            trees.insert_request(deployment.get_catalog(), device, &request);
        }
        let response = result?;
        session_permit.into_iter().for_each(SessionPermit::record_answer);
        if kind == RequestKind::Upload {
            api.sessions.lock_credits().record_ack(device, start_time.elapsed());
        }
        Ok::<_, Failure>((answer_permit.attach_answer(response), start_time.elapsed()))
    }
    .await;
    let kind_name = if kind == RequestKind::Upload { "upload" } else { "fetch" };
    api.metrics
        .record_request(kind_name, result.as_ref().map(|(_, duration)| *duration).map_err(|failure| failure.code));
    result.map(|(response, _)| response).map_err(|failure| ProblemResponse {
        retry_window: match (kind, failure.code) {
            (RequestKind::Fetch | RequestKind::PageFetch, ErrorCode::Overloaded) => {
                Some(api.pacer.refuse_fetch(api.admission.fetch_window.get_interval().max(api.sessions.get_interval())))
            }
            (_, ErrorCode::DeviceLimit) => Some(DEVICE_LIMIT_WINDOW),
            _ => None,
        },
        has_upload: awaits_capacity(kind, &failure) && known_device.is_some_and(|device| trees.has_upload(device)),
        refusal_ticket: known_device
            .filter(|_| is_overload_failure(&failure))
            .inspect(|_| ticket_use.into_iter().for_each(TicketUse::cancel))
            .and_then(|device| Some(api.keyring.create_ticket_issuer(device)?.issue_ticket(ticket))),
        open_round: open_round.filter(|_| failure.code == ErrorCode::DeviceBusy),
        failure,
    })
}

/// Returns whether the queues, the memory or the rounds are full. A device that exceeds its own limits gets the same code.
fn is_overload_failure(failure: &Failure) -> bool {
    failure.code == ErrorCode::Overloaded && failure.limit != Some(LocalLimit::Device)
}

/// Returns whether an upload was refused only until a queue or a round has room for it.
fn awaits_capacity(kind: RequestKind, failure: &Failure) -> bool {
    kind == RequestKind::Upload && matches!(failure.code, ErrorCode::Overloaded | ErrorCode::DeviceBusy)
}

/// Fails while the round in which the phone has found its device busy is still open.
fn check_busy_round(headers: &HeaderMap, open_round: Option<Round>) -> Result<(), Failure> {
    let busy_round = parse_header(headers, BUSY_ROUND_HEADER).map(Round);
    if busy_round.is_some() && open_round <= busy_round { Err(create_device_busy_failure()) } else { Ok(()) }
}

async fn post_expiry_query(State(api): ApiState, head: Parts, body: Body) -> Result<Vec<u8>, Failure> {
    let (token, permit) = api.admit_request(&head, OutcomeQuery::ENCODED_BYTES)?;
    let query = decode(&permit.read_body(&api.identity.deployment, body, 0).await?)?;
    let _read_permit = api.admission.admit_public_read().await?;
    let is_final = head.uri.query() == Some(FINAL_EXPIRY_QUERY);
    Ok(encode(&api.ingest.handle_expiry_query(query, is_final, token).await?))
}

async fn post_listing_query(State(api): ApiState, is_named: bool, head: Parts, body: Body) -> Result<Vec<u8>, Failure> {
    let max_bytes = if is_named { NamedListingQuery::ENCODED_BYTES } else { ListingQuery::ENCODED_BYTES };
    let (token, permit) = api.admit_request(&head, max_bytes)?;
    let bytes = permit.read_body(&api.identity.deployment, body, 0).await?;
    let query = if is_named {
        decode(&bytes)?
    } else {
        NamedListingQuery { min_round: decode::<ListingQuery>(&bytes)?.min_round, fetched_version: Version(0) }
    };
    let (listing, named_listing) = api.ingest.handle_listing_query(query, token).await?.unzip();
    Ok(if is_named { encode(&named_listing) } else { encode(&listing) })
}

async fn post_outcome_query(State(api): ApiState, head: Parts, body: Body) -> Result<Vec<u8>, Failure> {
    let (token, permit) = api.admit_request(&head, OutcomeQuery::ENCODED_BYTES)?;
    let query = decode(&permit.read_body(&api.identity.deployment, body, 0).await?)?;
    let _read_permit = api.admission.admit_public_read().await?;
    Ok(api.ingest.handle_outcome_query(query, token).await?.encode())
}

async fn get_service(State(api): ApiState, head: Parts) -> Result<Json<ServiceInfo>, Failure> {
    let sealing_keys = api.view.get_status()?.sealing_keys.clone();
    let sealing_keys =
        sealing_keys.ok_or_else(|| Failure::new(ErrorCode::Unavailable, "the other operator is unreachable"))?;
    let directory = api.view.get_directory(Side::Own);
    let Query(ServiceQuery { count, out_of_service, skip_pacing }) = Query::try_from_uri(&head.uri).unwrap_or_default();
    let count = count.unwrap_or(MAX_ENDPOINT_COUNT).min(MAX_ENDPOINT_COUNT);
    let balancer_url = find_balancer_url(&directory, &head);
    balancer_url.iter().for_each(|url| api.endpoint_monitor.record_balancer_request(url));
    let endpoints = match balancer_url.filter(|_| !api.identity.is_url_configured) {
        Some(url) => vec![Endpoint { url, weight: 1 }],
        None => sample_endpoints(&directory, api.identity.id, count),
    };
    let out_of_service_urls =
        if out_of_service { api.view.sample_out_of_service_urls(MAX_ENDPOINT_COUNT) } else { Vec::new() };
    Ok(Json(ServiceInfo {
        deployment_id: api.identity.deployment.get_id(),
        sealing_keys,
        endpoints,
        out_of_service_urls,
        max_age_seconds: SERVICE_MAX_AGE_SECONDS,
        grown_version: find_grown_version(&api),
        library_phase: Some(api.view.get_status()?.library_phase),
        awaits_app_rule: api.view.get_status()?.awaits_app_rule,
        pacing: if skip_pacing { Pacer::WITHOUT_DEFERRAL } else { api.pacer.advise_phone() },
    }))
}

/// Returns the latest version in its shortest form, unless it has the geometry of the deployment file.
fn find_grown_version(api: &PhoneApi) -> Option<SignedVersion> {
    let deployment = &api.identity.deployment;
    (deployment.get_geometry_id() != deployment.get_id()).then_some(())?;
    let SignedVersion { record, header } = api.tables.get_announced_version()?;
    Some(SignedVersion { record: record.fold_for_fetch(), header })
}

async fn get_version(State(api): ApiState, Path(version): Path<String>) -> Result<Json<SignedVersion>, Failure> {
    if version == "latest" {
        return find_latest_version(&api).await.map(Json);
    }
    let _permit = api.admission.admit_public_read().await?;
    find_version(&api, Version(parse_number(&version)?)).await.map(Json)
}

async fn get_list(State(api): ApiState, Path(round): Path<String>, head: Parts) -> Result<Bytes, Failure> {
    let _permit = api.admission.admit_public_read().await?;
    let round = Round(parse_number(&round)?);
    let hash = find_version(&api, round.get_output_version()).await?.record.list.hash;
    match api.storage.load_blob(BlobId::List { round, hash }, &[]).await {
        Ok(list) => api.admission.admit_response(head.extensions.get(), list.0),
        Err(error) => Err(api.ingest.explain_unreadable_list(round, error).await),
    }
}

/// A status arrives before its version is recorded.
async fn find_latest_version(api: &PhoneApi) -> Result<SignedVersion, Failure> {
    let Some(published) = api.view.get_synchronized_status()?.next_version.0.checked_sub(1).map(Version) else {
        return Err(Failure::new(ErrorCode::UnknownVersion, "no version is published yet"));
    };
    Ok((*api.model_recorder.require_version(published).await?.version).clone())
}

async fn find_version(api: &PhoneApi, version: Version) -> Result<SignedVersion, Failure> {
    let not_found =
        || Failure::new(ErrorCode::NotFound, format!("version {version} is not published, or is past its retention"));
    let signed = api.ingest.get_signed_version(version).await?.ok_or_else(not_found)?;
    api.model_recorder.require_version(version).await.map(|_| signed)
}

/// Rounds and versions are far below 2^63, so adding 1 cannot overflow.
pub(super) fn parse_number(text: &str) -> Result<u64, Failure> {
    let number = text.parse().ok().filter(|number| *number < 1 << 63);
    number
        .ok_or_else(|| Failure::new(ErrorCode::NotFound, "the last part of the path is not a round or version number"))
}

fn get_bearer_token(headers: &HeaderMap) -> Result<String, Failure> {
    let credentials = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let token = credentials
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, token)| token.trim().to_owned());
    token.ok_or_else(|| {
        Failure::new(ErrorCode::Unauthorized, "the request has no Authorization header with a bearer token")
    })
}
