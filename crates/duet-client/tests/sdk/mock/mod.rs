//! Both operators in one process. They evaluate real keys, and deviate from the protocol on request.

mod link;
mod operators;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use duet_client::{
    Attempt, Connection, ConnectionOptions, Deployment, Interceptor, MemoryStorage, Outcome, Phone, PhoneOptions,
    PreparedUpload, Rating, RetryPolicy, Round, Storage,
};
use duet_model::{COUNT_LANE, Settings};
use duet_protocol::http::Endpoint;
use duet_protocol::{Party, RequestKind};
use duet_transport::{Role, Tls, bind_listener, generate_authority, issue_credential};
use parking_lot::{Mutex, MutexGuard};

pub use self::link::{Link, LinkOptions};
pub use self::operators::{CATALOG_ROWS, Fault, Operators, TOKEN};
pub use self::worker::MockWorker;

pub struct MockCluster {
    pub deployment: Deployment,
    pub workers: Vec<MockWorker>,
    operators: Arc<Mutex<Operators>>,
    _credential_file: tempfile::NamedTempFile,
}

impl MockCluster {
    /// Starts `worker_count` workers. The profiles list the first, and service discovery lists all.
    pub fn start(worker_count: usize) -> Self {
        Self::start_with_settings(worker_count, Settings::default())
    }

    pub fn start_with_settings(worker_count: usize, learning: Settings) -> Self {
        let authority = generate_authority("Duet mock").unwrap();
        let credential = issue_credential(&authority, Role::Worker, &[], Duration::from_hours(1)).unwrap();
        let credential_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&credential_file, credential).unwrap();
        let tls = Tls::load(
            credential_file.path(),
            &authority.certificate_pem,
            &authority.certificate_pem,
            duet_transport::Affiliation::new("mock", "leader"),
        )
        .unwrap();

        let bind = |_| bind_listener(([127, 0, 0, 1], 0).into()).unwrap().into_std().unwrap();
        let listeners: Vec<_> = (0..worker_count).map(bind).collect();
        let urls = listeners.iter().map(|listener| format!("https://{}", listener.local_addr().unwrap())).collect();
        let operators = Operators::new(&authority.certificate_pem, urls, learning);
        let deployment = operators.deployment.clone();
        let operators = Arc::new(Mutex::new(operators));
        let start_worker = |listener| MockWorker::start(listener, tls.clone(), operators.clone());
        let workers = listeners.into_iter().map(start_worker).collect();
        Self { deployment, workers, operators, _credential_file: credential_file }
    }

    pub fn lock(&self) -> MutexGuard<'_, Operators> {
        self.operators.lock()
    }

    /// Publishes the open round, and returns the rater count of each row in `ratings`.
    pub fn publish_rater_counts(&self, ratings: &[Rating]) -> Vec<i32> {
        let mut operators = self.lock();
        operators.publish_version();
        ratings.iter().map(|rating| operators.get_latest_rows()[rating.row as usize][COUNT_LANE]).collect()
    }

    /// Returns a connection whose timeouts never elapse in a passing test.
    pub fn connect(&self) -> Connection {
        let options = ConnectionOptions { connect_timeout: Duration::from_secs(60), ..Default::default() };
        Connection::new(self.deployment.clone(), options).unwrap()
    }

    /// Returns a link to the first worker, and the deployment in which it is the only endpoint.
    pub async fn start_link(&self, options: LinkOptions) -> (Link, Deployment) {
        let link = Link::start(&self.workers[0].url, options).await;
        self.lock().service.endpoints = vec![Endpoint { url: link.url.clone(), weight: 1 }];
        let deployment = self.replace_endpoint(&link.url);
        (link, deployment)
    }

    /// Returns the deployment in which `url` is the leader's only endpoint.
    pub fn replace_endpoint(&self, url: &str) -> Deployment {
        let [mut leader, helper] =
            [Party::Leader, Party::Helper].map(|party| self.deployment.get_profile(party).clone());
        leader.endpoints = vec![url.into()];
        Deployment::new(leader, helper).unwrap()
    }

    /// Returns a new phone that retries, and the log of its attempts.
    pub fn create_phone(&self) -> (Phone, Arc<AttemptLog>) {
        let log = Arc::new(AttemptLog::default());
        (open_phone(self.connect().with_interceptor(log.clone()), MemoryStorage::default()), log)
    }

    /// Returns a new phone that makes one attempt for each request.
    pub fn create_phone_without_retries(&self) -> Phone {
        let mut options = create_phone_options();
        options.retry.timeout = Duration::ZERO;
        open_phone_with(self.connect(), MemoryStorage::default(), options)
    }
}

pub fn create_phone_options() -> PhoneOptions {
    let backoff = Duration::from_millis(5);
    let retry =
        RetryPolicy { initial_backoff: backoff, max_backoff: backoff, max_retry_after: backoff, ..Default::default() };
    PhoneOptions { retry, upload_delay: Duration::ZERO..=Duration::ZERO }
}

pub fn open_phone(connection: Connection, storage: impl Storage) -> Phone {
    open_phone_with(connection, storage, create_phone_options())
}

/// Returns a phone that has a token, and that uploads any rows without a request for the rule.
pub fn open_phone_with(connection: Connection, storage: impl Storage, options: PhoneOptions) -> Phone {
    let mut phone = Phone::open(connection, storage, options).unwrap();
    phone.set_token(TOKEN);
    phone.allow_any_update();
    phone
}

/// Returns ratings of the rows 0, 2, 4 and so on.
pub fn create_ratings(count: u32) -> Vec<Rating> {
    (0..count).map(|index| Rating { row: 2 * index, value: (1 + index % 5) as f32 }).collect()
}

#[derive(Default)]
pub struct AttemptLog(Mutex<Vec<LoggedAttempt>>);

#[derive(Clone, Debug)]
pub struct LoggedAttempt {
    pub kind: RequestKind,
    pub url: String,
    pub result: Result<Option<Round>, Outcome>,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl AttemptLog {
    pub fn list_attempts(&self, kind: RequestKind) -> Vec<LoggedAttempt> {
        self.0.lock().iter().filter(|attempt| attempt.kind == kind).cloned().collect()
    }

    pub fn list_results(&self, kind: RequestKind) -> Vec<Result<Option<Round>, Outcome>> {
        self.list_attempts(kind).iter().map(|attempt| attempt.result).collect()
    }
}

impl Interceptor for AttemptLog {
    fn observe_attempt(&self, attempt: &Attempt<'_>) {
        let Attempt { result, sent_bytes, received_bytes, .. } = *attempt;
        let (kind, url) = (attempt.request.get_header().kind, attempt.worker.get_url().into());
        self.0.lock().push(LoggedAttempt { kind, url, result, sent_bytes, received_bytes });
    }
}

/// Returns the expiry of the sealing keys that an operator advertises today.
pub fn compute_key_expiry() -> duet_protocol::Day {
    duet_protocol::Day::from_unix_time(std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap()).add_days(3)
}

/// Moves back by `age` each Unix time in the state that is within a week of now.
pub fn age_state(storage: &mut MemoryStorage, age: Duration) {
    let mut bytes = storage.load().unwrap().unwrap().to_vec();
    let (now, mut field_count) = (std::time::UNIX_EPOCH.elapsed().unwrap(), 0);
    for offset in 0..=bytes.len() - size_of::<u64>() {
        let field = bytes[offset..].first_chunk_mut().unwrap();
        let time = Duration::from_secs(u64::from_le_bytes(*field));
        if now.abs_diff(time) < Duration::from_hours(7 * 24) {
            *field = (time - age).as_secs().to_le_bytes();
            field_count += 1;
        }
    }
    assert!(field_count > 0, "the state holds no recent time");
    storage.store(bytes.into()).unwrap();
    storage.store_sent_count(Default::default()).unwrap();
}

/// Fetches, trains and fills the outbox.
pub async fn prepare_session(phone: &mut Phone, ratings: &[Rating]) -> PreparedUpload {
    let mut rng = rand::SeedableRng::seed_from_u64(1);
    let input = phone.fetch_training_input(ratings, &mut rng).await.unwrap();
    phone.prepare_upload(input, rng).await.unwrap()
}
