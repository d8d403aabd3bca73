//! The count of sent bytes across killed processes, full disks and long rounds.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use duet_client::*;
use duet_protocol::{Request, RequestKind};

use crate::mock::*;

/// A fetch of the mock's catalog is much shorter than a real one.
pub fn open_phone_with_limit_of_3_fetches(cluster: &MockCluster, storage: MemoryStorage) -> Phone {
    let mut options = create_phone_options();
    options.retry.max_sent_bytes = 3 * Request::get_length(cluster.deployment.get_catalog(), RequestKind::Fetch) as u64;
    open_phone_with(cluster.connect(), storage, options)
}

async fn interrupt_flush(cluster: &MockCluster, phone: &mut Phone, request_count: usize) {
    interrupt_call(cluster, phone.flush_outbox(), request_count).await;
}

pub async fn interrupt_session(cluster: &MockCluster, phone: &mut Phone, request_count: usize) {
    interrupt_call(cluster, phone.run_session(&create_ratings(5)), request_count).await;
}

/// Runs `call` until the operators have received `request_count` more requests or it ends, and then drops it.
async fn interrupt_call<T: std::fmt::Debug>(
    cluster: &MockCluster,
    call: impl Future<Output = Result<T, Error>>,
    request_count: usize,
) {
    let end_count = cluster.lock().requests.len() + request_count;
    let wait_for_requests = async {
        while cluster.lock().requests.len() < end_count {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        result = call => assert!(matches!(result, Err(Error::SendLimit { .. })), "{result:?}"),
        () = wait_for_requests => {}
    }
}

#[tokio::test]
async fn the_calls_of_killed_processes_share_max_sent_bytes() {
    let (cluster, storage) = (MockCluster::start(1), MemoryStorage::default());
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    open_phone(cluster.connect(), storage.clone()).prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    cluster.lock().faults.extend([Fault::NoResponse; 30]);
    for _ in 0..12 {
        let connection = Connection::new(deployment.clone(), ConnectionOptions::default()).unwrap();
        let mut phone = open_phone(connection, storage.clone());
        interrupt_flush(&cluster, &mut phone, 1).await;
        // A killed process runs no destructor.
        std::mem::forget(phone);
    }
    let sent_bytes = link.get_sent_bytes().len();
    assert!(sent_bytes < 1_000_000, "killed processes exceed max_sent_bytes: {sent_bytes} bytes in one round");
}

#[tokio::test]
async fn a_new_version_ends_a_count_of_sent_bytes_that_has_no_version() {
    let (cluster, storage) = (MockCluster::start(1), MemoryStorage::default());
    let mut phone = open_phone(cluster.connect(), storage.clone());
    phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    let refusal = Fault::Error(ErrorCode::Unavailable);
    cluster.lock().faults.extend([refusal, Fault::NoResponse]);
    interrupt_flush(&cluster, &mut phone, 2).await;
    drop(phone);
    cluster.lock().publish_version();
    cluster.lock().faults.extend([refusal; 2]);
    let result = open_phone(cluster.connect(), storage).flush_outbox().await;
    let refusal_count = 2 - cluster.lock().faults.len();
    assert!(result.is_ok(), "the count of an earlier round ends the call after {refusal_count} refusals: {result:?}");
}

#[tokio::test]
async fn the_fetches_of_killed_processes_share_max_sent_bytes() {
    let (cluster, storage) = (MockCluster::start(1), MemoryStorage::default());
    cluster.lock().faults.extend([Fault::NoResponse; 30]);
    for _ in 0..12 {
        let mut phone = open_phone_with_limit_of_3_fetches(&cluster, storage.clone());
        interrupt_session(&cluster, &mut phone, 1).await;
        std::mem::forget(phone);
    }
    assert_eq!(cluster.lock().requests.len(), 5);
}

#[tokio::test]
async fn a_new_version_ends_the_count_of_a_killed_process_that_resumed_an_outbox() {
    let (cluster, storage) = (MockCluster::start(1), MemoryStorage::default());
    open_phone(cluster.connect(), storage.clone()).prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    let refusal = Fault::Error(ErrorCode::Unavailable);
    cluster.lock().faults.extend([refusal, Fault::NoResponse]);
    let mut phone = open_phone(cluster.connect(), storage.clone());
    interrupt_flush(&cluster, &mut phone, 2).await;
    std::mem::forget(phone);
    cluster.lock().publish_version();
    cluster.lock().faults.extend([refusal; 2]);
    open_phone(cluster.connect(), storage).flush_outbox().await.unwrap().unwrap();
}

#[tokio::test]
async fn processes_that_are_killed_without_sending_a_body_use_up_no_limit() {
    for is_offline in [false, true] {
        let (mut cluster, storage) = (MockCluster::start(2), MemoryStorage::default());
        open_phone(cluster.connect(), storage.clone()).prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
        let online_deployment = cluster.replace_endpoint(&cluster.workers[1].url);
        if is_offline {
            cluster.workers[0].stop();
        }
        cluster.lock().faults.extend([Fault::EarlyError(ErrorCode::Unavailable); 30]);
        for _ in 0..8 {
            let (log, mut options) = (std::sync::Arc::new(AttemptLog::default()), create_phone_options());
            (options.retry.initial_backoff, options.retry.max_backoff) =
                (Duration::from_hours(1), Duration::from_hours(1));
            options.retry.timeout = Duration::from_hours(10);
            let connection = cluster.connect().with_interceptor(log.clone());
            let mut phone = open_phone_with(connection, storage.clone(), options);
            let wait_for_backoff = async {
                while log.list_attempts(RequestKind::Upload).is_empty() {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            };
            tokio::select! {
                result = phone.flush_outbox() => panic!("is_offline={is_offline}: the call ended with {result:?}"),
                () = wait_for_backoff => {}
            }
            // This waits for the write that follows the attempt.
            phone.get_min_version().await.unwrap();
            std::mem::forget(phone);
        }
        cluster.lock().faults.clear();
        let connection = Connection::new(online_deployment, ConnectionOptions::default()).unwrap();
        open_phone(connection, storage).flush_outbox().await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn a_phone_at_the_limit_of_a_round_that_does_not_end_sends_again_after_a_day() {
    let (cluster, mut storage) = (MockCluster::start(1), MemoryStorage::default());
    open_phone(cluster.connect(), storage.clone()).prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    cluster.lock().faults.extend([Fault::Error(ErrorCode::Unavailable); 100]);
    let flush_outbox = async |storage| open_phone(cluster.connect(), storage).flush_outbox().await;
    while !matches!(flush_outbox(storage.clone()).await, Err(Error::SendLimit { .. })) {}
    cluster.lock().faults.clear();
    age_state(&mut storage, Duration::from_hours(23));
    assert!(matches!(flush_outbox(storage.clone()).await, Err(Error::SendLimit { .. })));
    age_state(&mut storage, Duration::from_hours(1));
    flush_outbox(storage).await.unwrap().unwrap();
}

/// Fails the writes of one of its two values.
struct PartlyFullStorage {
    inner: MemoryStorage,
    is_state_writable: bool,
}

impl Storage for PartlyFullStorage {
    fn load(&mut self) -> io::Result<Option<Bytes>> {
        self.inner.load()
    }

    fn store(&mut self, bytes: Bytes) -> io::Result<()> {
        if self.is_state_writable { self.inner.store(bytes) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn load_sent_count(&mut self) -> io::Result<Option<Bytes>> {
        self.inner.load_sent_count()
    }

    fn store_sent_count(&mut self, bytes: Bytes) -> io::Result<()> {
        if self.is_state_writable { Err(io::ErrorKind::StorageFull.into()) } else { self.inner.store_sent_count(bytes) }
    }
}

#[tokio::test]
async fn the_calls_of_a_phone_that_cannot_replace_its_state_share_max_sent_bytes() {
    let (cluster, storage) = (MockCluster::start(1), MemoryStorage::default());
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    open_phone(cluster.connect(), storage.clone()).prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    for _ in 0..25 {
        let connection = Connection::new(deployment.clone(), ConnectionOptions::default()).unwrap();
        let storage = PartlyFullStorage { inner: storage.clone(), is_state_writable: false };
        open_phone(connection, storage).run_session(&create_ratings(5)).await.unwrap_err();
    }
    let sent_bytes = link.get_sent_bytes().len();
    assert!(sent_bytes < 1_000_000, "{sent_bytes} bytes");
    cluster.lock().publish_version();
    assert!(open_phone(cluster.connect(), storage).run_session(&create_ratings(5)).await.unwrap().is_resumed);
}

#[tokio::test]
async fn a_phone_that_cannot_store_its_pending_count_runs_a_session() {
    let cluster = MockCluster::start(1);
    let storage = PartlyFullStorage { inner: MemoryStorage::default(), is_state_writable: true };
    open_phone(cluster.connect(), storage).run_session(&create_ratings(5)).await.unwrap();
}

#[tokio::test]
async fn a_directory_holds_the_count_during_an_attempt_and_opens_if_that_is_damaged() {
    let (cluster, mut directory) = (MockCluster::start(1), tempfile::tempdir().unwrap());
    let open_directory =
        |directory: &tempfile::TempDir| open_phone(cluster.connect(), FileStorage::open(directory).unwrap());
    open_directory(&directory).prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    cluster.lock().faults.extend([Fault::NoResponse; 30]);
    for _ in 0..12 {
        let mut phone = open_directory(&directory);
        interrupt_flush(&cluster, &mut phone, 1).await;
        // The copy is what a kill leaves, and has no lock.
        let copy = tempfile::tempdir().unwrap();
        for name in ["state", "sent-count"] {
            std::fs::copy(directory.path().join(name), copy.path().join(name)).unwrap();
        }
        drop(phone);
        directory = copy;
    }
    cluster.lock().faults.clear();
    assert!(matches!(open_directory(&directory).flush_outbox().await, Err(Error::SendLimit { .. })));
    std::fs::write(directory.path().join("sent-count"), [1; 100]).unwrap();
    open_directory(&directory).flush_outbox().await.unwrap().unwrap();
}

/// Takes the given time for each write.
struct DelayedStorage(MemoryStorage, Duration);

impl Storage for DelayedStorage {
    fn load(&mut self) -> io::Result<Option<Bytes>> {
        self.0.load()
    }

    fn store(&mut self, bytes: Bytes) -> io::Result<()> {
        std::thread::sleep(self.1);
        self.0.store(bytes)
    }
}

/// The time to train and to write the outbox depends on the ratings.
#[tokio::test]
async fn the_version_request_before_an_upload_does_not_show_the_time_to_prepare_it() {
    let count_version_requests = async |write_duration| {
        let (cluster, delay) = (MockCluster::start(1), Duration::from_secs(11));
        let options = PhoneOptions { upload_delay: delay..=delay, ..create_phone_options() };
        let storage = DelayedStorage(MemoryStorage::default(), write_duration);
        let mut phone = open_phone_with(cluster.connect(), storage, options);
        phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
        phone.flush_outbox().await.unwrap();
        cluster.lock().version_request_count
    };
    let counts = tokio::join!(count_version_requests(Duration::from_secs(3)), count_version_requests(Duration::ZERO));
    assert_eq!(counts, (1, 1));
}

/// Fails every write, and has no second value.
struct FullStorage(MemoryStorage);

impl Storage for FullStorage {
    fn load(&mut self) -> std::io::Result<Option<bytes::Bytes>> {
        self.0.load()
    }

    fn store(&mut self, _: bytes::Bytes) -> std::io::Result<()> {
        Err(std::io::ErrorKind::StorageFull.into())
    }
}

#[tokio::test]
async fn the_calls_of_a_reopened_phone_with_a_full_disk_share_max_sent_bytes() {
    let (cluster, storage) = (MockCluster::start(1), MemoryStorage::default());
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    open_phone(cluster.connect(), storage.clone()).prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    for _ in 0..25 {
        let connection = Connection::new(deployment.clone(), ConnectionOptions::default()).unwrap();
        open_phone(connection, FullStorage(storage.clone())).run_session(&create_ratings(5)).await.unwrap_err();
        let sent_bytes = link.get_sent_bytes().len();
        assert!(sent_bytes < 1_000_000, "calls on a full disk exceed max_sent_bytes: {sent_bytes} bytes");
    }
}

#[tokio::test]
async fn the_calls_of_a_round_of_3_hours_share_max_sent_bytes() {
    let (cluster, mut storage) = (MockCluster::start(1), MemoryStorage::default());
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    open_phone(cluster.connect(), storage.clone()).prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    cluster.lock().faults.extend([Fault::Error(ErrorCode::Unavailable); 100]);
    for _ in 0..18 {
        let connection = Connection::new(deployment.clone(), ConnectionOptions::default()).unwrap();
        open_phone(connection, storage.clone()).flush_outbox().await.unwrap_err();
        age_state(&mut storage, Duration::from_mins(10));
    }
    let sent_bytes = link.get_sent_bytes().len();
    assert!(sent_bytes < 1_000_000, "a long round exceeds max_sent_bytes: {sent_bytes} bytes");
}

#[tokio::test]
async fn the_recommendations_of_a_round_share_max_sent_bytes() {
    let (cluster, mut storage) = (MockCluster::start(1), MemoryStorage::default());
    let recommend = async |storage: &MemoryStorage, candidate_count| {
        let mut phone = open_phone_with_limit_of_3_fetches(&cluster, storage.clone());
        phone.recommend(&create_ratings(5), &Vec::from_iter(0..candidate_count), 1).await
    };
    let error = recommend(&storage, 901).await.unwrap_err();
    assert!(error.to_string().contains("there are 901 candidates, expected at most 900"), "{error}");
    for round_index in 1..=3 {
        for _ in 0..2 {
            recommend(&storage, 300).await.unwrap();
        }
        assert!(matches!(recommend(&storage, 300).await, Err(Error::SendLimit { .. })));
        assert_eq!(cluster.lock().requests.len(), 4 * round_index);
        match round_index {
            1 => cluster.lock().publish_version(),
            2 => age_state(&mut storage, Duration::from_hours(24)),
            _ => {}
        }
    }
    open_phone(cluster.connect(), storage).run_session(&create_ratings(5)).await.unwrap();
}

#[tokio::test]
async fn the_recommendations_of_killed_processes_share_max_sent_bytes() {
    let (cluster, storage) = (MockCluster::start(1), MemoryStorage::default());
    cluster.lock().faults.extend([Fault::NoResponse; 30]);
    for _ in 0..12 {
        let mut phone = open_phone_with_limit_of_3_fetches(&cluster, storage.clone());
        interrupt_call(&cluster, phone.recommend(&[], &[], 0), 1).await;
        std::mem::forget(phone);
    }
    assert_eq!(cluster.lock().requests.len(), 4);
}
