//! Tests of open bugs in the SDK.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use duet_client::*;
use duet_model::{NoiseSettings, Settings};

use crate::mock::*;

#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "the device contributes beyond max_session_count")]
async fn a_restored_state_does_not_spend_the_privacy_budget_again() {
    let noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 1 });
    let cluster = MockCluster::start_with_settings(1, Settings { noise, ..Settings::default() });
    let mut storage = MemoryStorage::default();
    drop(open_phone(cluster.connect(), storage.clone()));
    let backup = storage.load().unwrap().unwrap();
    for _ in 0..2 {
        storage.store(backup.clone()).unwrap();
        open_phone(cluster.connect(), storage.clone()).run_session(&create_ratings(1)).await.unwrap();
        cluster.lock().publish_version();
    }
    let changed_count = cluster.lock().versions.windows(2).filter(|pair| pair[0].1[0] != pair[1].1[0]).count();
    assert_eq!(changed_count, 1, "the device contributes beyond max_session_count");
}

/// Stands for a slow phone. It takes 200 microseconds for each byte beyond `free_size_bytes`.
struct SlowStorage {
    inner: MemoryStorage,
    free_size_bytes: usize,
}

impl Storage for SlowStorage {
    fn load(&mut self) -> io::Result<Option<Bytes>> {
        self.inner.load()
    }

    fn store(&mut self, bytes: Bytes) -> io::Result<()> {
        std::thread::sleep(Duration::from_micros(200) * bytes.len().saturating_sub(self.free_size_bytes) as u32);
        self.inner.store(bytes)
    }
}

/// The drawn delay covers training and the write of the outbox, but only if they end within it.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "the time of the upload shows the number of ratings")]
async fn a_phone_that_outlasts_upload_delay_does_not_show_its_number_of_ratings() {
    let (cluster, delay) = (MockCluster::start(1), Duration::from_millis(300));
    let (mut durations, mut free_size_bytes) = (Vec::new(), usize::MAX);
    for rating_count in [0, 300] {
        let mut storage = MemoryStorage::default();
        let options = PhoneOptions { upload_delay: delay..=delay, ..create_phone_options() };
        let mut phone =
            Phone::open(cluster.connect(), SlowStorage { inner: storage.clone(), free_size_bytes }, options).unwrap();
        phone.set_token(TOKEN);
        let mut rng = rand::SeedableRng::seed_from_u64(1);
        let input = phone.fetch_training_input(&create_ratings(rating_count), &mut rng).await.unwrap();
        let start_time = Instant::now();
        phone.prepare_upload(input, rng).await.unwrap();
        free_size_bytes = storage.load().unwrap().unwrap().len();
        phone.flush_outbox().await.unwrap();
        durations.push(start_time.elapsed());
    }
    let difference = durations[0].abs_diff(durations[1]);
    assert!(difference < delay / 10, "the time of the upload shows the number of ratings: {durations:?}");
}

/// Runs `flush_outbox` until the operators have received `request_count` more requests or the call ends, and then drops it.
async fn interrupt_flush(cluster: &MockCluster, phone: &mut Phone, request_count: usize) {
    let end_count = cluster.lock().requests.len() + request_count;
    let wait_for_requests = async {
        while cluster.lock().requests.len() < end_count {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        result = phone.flush_outbox() => assert!(matches!(result, Err(Error::SendLimit { .. })), "{result:?}"),
        () = wait_for_requests => {}
    }
}

/// The count is stored only when a call returns or the phone is dropped.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "killed processes exceed max_sent_bytes")]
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

/// Fails every write.
struct FullStorage(MemoryStorage);

impl Storage for FullStorage {
    fn load(&mut self) -> std::io::Result<Option<bytes::Bytes>> {
        self.0.load()
    }

    fn store(&mut self, _: bytes::Bytes) -> std::io::Result<()> {
        Err(std::io::ErrorKind::StorageFull.into())
    }
}

/// Neither the ack nor the count can be stored, so each call sends the upload again.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "calls on a full disk exceed max_sent_bytes")]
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

/// Moves the start of the stored count back by `age`. The state ends with that start and the count's `Some(Version)`.
fn age_sent_count(storage: &mut MemoryStorage, age: Duration) {
    let mut bytes = storage.load().unwrap().unwrap().to_vec();
    let end = bytes.len() - 1 - size_of::<Version>();
    let field = bytes[..end].last_chunk_mut().unwrap();
    let start = Duration::from_secs(u64::from_le_bytes(*field));
    assert!(std::time::UNIX_EPOCH.elapsed().unwrap().abs_diff(start) < age, "the field is not a recent time");
    *field = (start - age).as_secs().to_le_bytes();
    storage.store(bytes.into()).unwrap();
}

/// A count ends after 10 minutes, even if its round does not.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "a long round exceeds max_sent_bytes")]
async fn the_calls_of_a_round_of_30_minutes_share_max_sent_bytes() {
    let (cluster, mut storage) = (MockCluster::start(1), MemoryStorage::default());
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    open_phone(cluster.connect(), storage.clone()).prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    cluster.lock().faults.extend([Fault::Error(ErrorCode::Unavailable); 100]);
    for _ in 0..4 {
        let connection = Connection::new(deployment.clone(), ConnectionOptions::default()).unwrap();
        open_phone(connection, storage.clone()).flush_outbox().await.unwrap_err();
        age_sent_count(&mut storage, Duration::from_mins(10));
    }
    let sent_bytes = link.get_sent_bytes().len();
    assert!(sent_bytes < 1_000_000, "a long round exceeds max_sent_bytes: {sent_bytes} bytes");
}

/// A cancelled call that has fetched nothing leaves a count without a version, which takes the latest one at the next call.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "the count of an earlier round ends the call")]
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
