//! An unreliable phone. It seals real requests, and sends them to the workers' HTTP routers.

mod refresh;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use duet_dpf::{corrupt_update, generate_fetch, generate_update_from_totals};
use duet_protocol::http::{
    ErrorCode, FETCH_PATH, OUTCOME_PATH, Outcome, Problem, SERVICE_PATH, ServiceInfo, UPLOAD_PATH,
};
use duet_protocol::token::issue_token;
use duet_protocol::{
    Ack, Deployment, DeviceId, Domain, FetchResponse, OutcomeQuery, Party, Request, SealingKeys, Secret, SigningKey,
    Version, decode, encode, hash_value, join_tokens,
};
use duet_transport::{Role, RpcError};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::checkers::{Answer, SharedCheckers, Upload, Wait};
use crate::endpoint::{Endpoint, Message};
use crate::system::{START_UNIX_SECONDS, get_time};
use crate::topology::{Topology, choose, draw_duration};
use crate::trace::{count_occurrence, print_line};
use crate::updates::{UpdateKind, draw_row_indices};

/// The SDK also sends a request to another worker when the first is silent, and keeps waiting for both.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(2);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);

/// A round below its minimum size never seals, so a phone whose device is in it gives up its next upload.
const MAX_BUSY_COUNT: u32 = 3;

/// What is wrong with an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    FailsSparsityCheck,
    /// The share of this party is sealed to the wrong key.
    OneSided(Party),
    WrongSignature,
    Truncated,
    /// The upload is valid, and an invalid request with the same ID is sent with it.
    HasInvalidTwin,
}

pub struct Phone {
    pub topology: Arc<Topology>,
    pub endpoint: Endpoint,
    pub checkers: SharedCheckers,
    pub update_kinds: Vec<UpdateKind>,
    pub index: usize,
    /// Uploads start at multiples of this, so that they share segments and race for the end of a round.
    pub upload_interval: Duration,
    /// No session starts after this time.
    pub end_time: Duration,
}

/// The credentials of a phone.
struct Device {
    id: DeviceId,
    key: SigningKey,
    token: String,
}

/// The result of service discovery.
struct Service {
    keys: SealingKeys,
    /// It has the geometry that the worker has proved.
    deployment: Deployment,
}

impl Phone {
    pub async fn run_sessions(self) {
        let device = self.create_device();
        let (mut version, max_pause_ms) = (Version(0), choose(&[2000, 8000, 8000]));
        loop {
            sleep(draw_duration(0..max_pause_ms)).await;
            if get_time() >= self.end_time {
                return;
            }
            let service;
            (service, version) = self.fetch_rows(&device, version).await;
            self.draw_offline_period().await;
            let interval_ms = self.upload_interval.as_millis() as u64;
            sleep(Duration::from_millis(interval_ms - get_time().as_millis() as u64 % interval_ms)).await;
            self.send_upload(&device, &service, version).await;
        }
    }

    /// Returns the version of the rows.
    pub async fn fetch_once(self, min_version: Version) -> Version {
        self.fetch_rows(&self.create_device(), min_version).await.1
    }

    /// Sends one fetch to the worker at `address` after `delay`, and waits for its answer.
    pub async fn send_fetch(self, address: String, delay: Duration) -> Result<Bytes, Option<ErrorCode>> {
        let start = sleep(delay);
        let (device, Service { keys, .. }, rng) =
            (self.create_device(), self.discover_service().await, &mut rand::make_rng::<rand::rngs::ChaCha8Rng>());
        let deployment = &self.topology.deployment;
        let (shares, _) = generate_fetch(deployment.get_catalog(), &[0], rng).unwrap();
        let (request, _) = Request::seal_fetch(deployment, &keys, &device.key, Version(0), shares, rng).unwrap();
        start.await;
        self.call(address, FETCH_PATH, device.token, Some(request.as_bytes().clone())).await
    }

    fn create_device(&self) -> Device {
        // Phone 6 belongs to the account of phone 0.
        let account = if self.index == 6 { 0 } else { self.index };
        let (subject, key) = (format!("account-{account}"), SigningKey::from_seed(&Secret(rand::random())));
        let issue = |issuer| issue_token(issuer, &subject, &key.get_public_key(), START_UNIX_SECONDS + 7 * 86_400);
        let [leader_token, helper_token] = self.topology.token_issuers.each_ref().map(issue);
        let token = join_tokens(&leader_token, &helper_token);
        Device { id: DeviceId(hash_value(Domain::Device, &subject).truncate()), key, token }
    }

    async fn discover_service(&self) -> Service {
        let get_service = async |address| {
            let body = self.call(address, SERVICE_PATH, String::new(), None).await.ok()?;
            Some(serde_json::from_slice::<ServiceInfo>(&body).unwrap())
        };
        let ServiceInfo { sealing_keys: keys, grown_version, .. } =
            self.repeat_attempt("service request", get_service).await;
        let first = &self.topology.deployment;
        keys.verify(first).unwrap();
        let geometry = grown_version.map(|version| version.verify(first).unwrap().get_geometry(first));
        Service { keys, deployment: first.with_geometry(geometry.unwrap_or(first.get_geometry())).unwrap() }
    }

    /// Returns the version of the rows, and what an upload that is trained on them needs.
    async fn fetch_rows(&self, device: &Device, min_version: Version) -> (Service, Version) {
        loop {
            let service = self.discover_service().await;
            if let Some(version) = self.fetch_in_geometry(device, &service, min_version).await {
                return (service, version);
            }
            sleep(draw_duration(100..900)).await;
        }
    }

    /// Returns the version of the rows, or `None` if the catalog has outgrown `service`.
    async fn fetch_in_geometry(&self, device: &Device, service: &Service, min_version: Version) -> Option<Version> {
        let Service { keys, deployment } = service;
        let row_indices = draw_row_indices(deployment.get_parameters().catalog_rows);
        let (shares, decoder) = generate_fetch(deployment.get_catalog(), &row_indices, &mut rand::rng()).unwrap();
        let (request, secret) =
            Request::seal_fetch(deployment, keys, &device.key, min_version, shares, &mut rand::rng()).unwrap();
        let fetch = async |address| {
            let body = match self
                .call(address, FETCH_PATH, device.token.clone(), Some(request.as_bytes().clone()))
                .await
            {
                Ok(body) => body,
                // The phone goes on to upload with the same keys, which an SDK would not.
                Err(Some(ErrorCode::KeyExpired)) => return Some(Some(min_version)),
                Err(Some(ErrorCode::CatalogGrown)) => return Some(None),
                Err(code) => {
                    assert_ne!(code.map(ErrorCode::get_outcome), Some(Outcome::Rejected), "a valid fetch got {code:?}");
                    return None;
                }
            };
            let response: FetchResponse = decode(&body).unwrap();
            let (version, checkers) = (response.version.record.version, &mut *self.checkers.lock());
            assert!(version >= min_version, "P3: a phone that has seen version {min_version} got version {version}");
            request.check_geometry(deployment, &response.version.record).expect("the version has the key's geometry");
            let Ok(rows) = response.open(deployment, &secret, &decoder, min_version) else {
                assert!(checkers.cordons.has_memory_fault(), "a fetch failed its verification with no memory error");
                count_occurrence("detected wrong answer");
                return None;
            };
            checkers.models.observe_fetch(version, &row_indices, &rows);
            Some(Some(version))
        };
        self.repeat_attempt("fetch", fetch).await
    }

    async fn send_upload(&self, device: &Device, service: &Service, base_version: Version) {
        let (Service { keys, deployment }, rng) = (service, &mut rand::make_rng::<rand::rngs::ChaCha8Rng>());
        let (kind, limits) = (choose(&self.update_kinds), deployment.get_parameters().get_range_limits());
        let rows = kind.draw_rows(deployment.get_parameters().catalog_rows, limits);
        let is_in_range = limits.is_none_or(|limits| {
            kind != UpdateKind::FalseChecksum && rows.iter().all(|(_, total)| limits.contains_row(&total.lanes))
        });
        let (mut shares, _) = generate_update_from_totals(deployment.get_catalog(), &rows, rng).unwrap();
        let one_sided = Defect::OneSided(choose(&[Party::Leader, Party::Helper, Party::Helper]));
        let defects =
            [Defect::FailsSparsityCheck, one_sided, Defect::WrongSignature, Defect::Truncated, Defect::HasInvalidTwin];
        let (defect, mut keys) = (rand::random_bool(0.15).then(|| choose(&defects)), keys.clone());
        match defect {
            Some(Defect::FailsSparsityCheck) => corrupt_update(deployment.get_catalog(), &mut shares, 0, rng),
            Some(Defect::OneSided(Party::Leader)) => keys.leader.value.public_key = keys.helper.value.public_key,
            Some(Defect::OneSided(Party::Helper)) => keys.helper.value.public_key = keys.leader.value.public_key,
            _ => {}
        }
        let mut seal =
            |shares: &_| Request::seal_upload(deployment, &keys, &device.key, base_version, shares, rng).unwrap();
        let request = seal(&shares);
        let (id, mut bytes) = (request.get_upload_id(), request.as_bytes().to_vec());
        match defect {
            Some(Defect::WrongSignature) => *bytes.last_mut().unwrap() ^= 1,
            Some(Defect::Truncated) => bytes.truncate(rand::random_range(0..bytes.len())),
            _ => {}
        }
        let twin = (defect == Some(Defect::HasInvalidTwin)).then(|| {
            shares.helper_share[5] ^= 1;
            seal(&shares).as_bytes().clone()
        });
        let (rows, bytes) = (rows.into_iter().map(|(index, total)| (index, total.lanes)).collect(), Bytes::from(bytes));
        let is_valid = (defect.is_none() || twin.is_some()) && (is_in_range || kind != UpdateKind::ForgedActivity);
        print_line(format_args!(
            "phone {} uploads {id} on version {base_version}, {kind:?} with defect {defect:?}",
            self.index
        ));
        self.checkers
            .lock()
            .uploads
            .insert(id, Upload { device: device.id, base_version, rows, is_valid, is_in_range });

        let attempt = async |address| {
            let attempt = self.checkers.lock().answers.start_attempt(id);
            let mut result =
                self.call(String::clone(&address), UPLOAD_PATH, device.token.clone(), Some(bytes.clone())).await;
            if result == Err(Some(ErrorCode::CatalogGrown)) {
                self.checkers.lock().observe_answer(attempt, &Answer::Failed(ErrorCode::CatalogGrown));
                let query = OutcomeQuery { device_key: device.key.get_public_key(), upload_id: id, base_version };
                result = self.call(address, OUTCOME_PATH, device.token.clone(), Some(encode(&query).into())).await;
            }
            let answer = match result {
                Ok(body) => Answer::Acked(Box::new(Ack::decode(&body).unwrap())),
                Err(code) => Answer::Failed(code?),
            };
            self.checkers.lock().observe_answer(attempt, &answer);
            match answer {
                Answer::Acked(_) | Answer::Failed(ErrorCode::ListsDeleted | ErrorCode::KeyExpired) => Some(true),
                Answer::Failed(ErrorCode::Unauthenticated) if defect == Some(Defect::WrongSignature) => Some(true),
                Answer::Failed(ErrorCode::DeviceBusy | ErrorCode::DeviceLimit) => Some(false),
                Answer::Failed(code) => (code.get_outcome() == Outcome::Rejected).then_some(true),
            }
        };
        if let Some(twin) = twin {
            let send_twin = self.call(self.choose_worker(), UPLOAD_PATH, device.token.clone(), Some(twin));
            _ = timeout(draw_duration(100..2000), async { tokio::join!(send_twin, attempt(self.choose_worker())) })
                .await;
        }
        for _ in 0..MAX_BUSY_COUNT {
            // The phone sends one or several copies, and ignores or loses the answers.
            while rand::random_bool(0.2) {
                let copies = join_all((0..rand::random_range(1..=3)).map(|_| attempt(self.choose_worker())));
                _ = timeout(draw_duration(0..1000), copies).await;
                self.draw_offline_period().await;
            }
            if self.repeat_attempt("upload", attempt).await {
                return;
            }
            sleep(draw_duration(500..3000)).await;
        }
    }

    /// Starts `attempt` at one worker after another, until one returns a result.
    async fn repeat_attempt<T, F: Future<Output = Option<T>>>(
        &self,
        kind: &'static str,
        attempt: impl Fn(String) -> F,
    ) -> T {
        use futures::StreamExt;
        let wait = Wait::Phone(self.index, kind);
        self.checkers.lock().progress.start_wait(wait);
        let workers = self.topology.list_nodes(Party::Leader, Role::Worker);
        let mut attempts = futures::stream::FuturesUnordered::new();
        for worker in workers.iter().cycle().skip(rand::random_range(0..workers.len())) {
            attempts.push(timeout(ATTEMPT_TIMEOUT, attempt(worker.get_address())));
            match timeout(ATTEMPT_INTERVAL, attempts.next()).await {
                Ok(Some(Ok(Some(result)))) => {
                    self.checkers.lock().progress.end_wait(wait);
                    return result;
                }
                Ok(_) => sleep(draw_duration(100..900)).await,
                Err(_) => {}
            }
        }
        unreachable!("the leader has workers")
    }

    /// The error is `None` if no response arrives.
    async fn call(
        &self,
        address: String,
        path: &str,
        token: String,
        body: Option<Bytes>,
    ) -> Result<Bytes, Option<ErrorCode>> {
        self.endpoint
            .send(Message::Http { address: address.clone(), path: path.to_owned(), token, refusal_ticket: None, body })
            .await
            .map_err(|error| {
                let RpcError::Failed(problem) = error else { return None };
                let Problem { code, detail, .. } = serde_json::from_str(&problem).unwrap();
                print_line(format_args!("phone {} gets {code:?} for {path} from {address}: {detail}", self.index));
                Some(code)
            })
    }

    async fn draw_offline_period(&self) {
        if get_time() < self.end_time && rand::random_bool(0.1) {
            sleep(draw_duration(2000..20_000)).await;
        }
    }

    fn choose_worker(&self) -> String {
        choose(&self.topology.list_nodes(Party::Leader, Role::Worker)).get_address()
    }
}
