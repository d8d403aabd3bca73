//! Tests of open bugs in the SDK.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use duet_client::*;
use duet_model::{NoiseSettings, Settings};
use duet_protocol::Party;

use crate::links::send_delayed_upload;
use crate::mock::*;
use crate::send_limit::{age_sent_count, interrupt_session, open_phone_with_limit_of_3_fetches};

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

/// A read also goes to the next worker if a handshake takes over a second, as a worker's certificates do at 12 kbit/s.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "service discovery opens several connections on a slow link")]
async fn service_discovery_needs_one_connection_on_a_slow_link() {
    let cluster = MockCluster::start(1);
    let (link, deployment) =
        cluster.start_link(LinkOptions { chunk_time: Duration::from_secs(32), is_proxy: false }).await;
    let [mut leader, helper] = [Party::Leader, Party::Helper].map(|party| deployment.get_profile(party).clone());
    leader.endpoints.push(link.url.replace("localhost", "127.0.0.1"));
    let options = ConnectionOptions { connect_timeout: Duration::from_mins(5), ..Default::default() };
    Connection::new(Deployment::new(leader, helper).unwrap(), options).unwrap().get_sealing_keys().await.unwrap();
    assert_eq!(link.get_connection_count(), 1, "service discovery opens several connections on a slow link");
}

/// The phone has no measure of the link's queue before a ping has passed it, and a lost packet delays that ping.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "the phone abandons a link that resends a packet")]
async fn an_upload_outlasts_a_retransmission_before_its_first_pong() {
    send_delayed_upload(Duration::from_secs(14), ConnectionOptions::default().connect_timeout).await;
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

/// The limit rises after an hour, because the round may be unable to fill without this phone.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "a long round exceeds max_sent_bytes")]
async fn the_calls_of_a_round_of_3_hours_share_max_sent_bytes() {
    let (cluster, mut storage) = (MockCluster::start(1), MemoryStorage::default());
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    open_phone(cluster.connect(), storage.clone()).prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    cluster.lock().faults.extend([Fault::Error(ErrorCode::Unavailable); 100]);
    for _ in 0..18 {
        let connection = Connection::new(deployment.clone(), ConnectionOptions::default()).unwrap();
        open_phone(connection, storage.clone()).flush_outbox().await.unwrap_err();
        age_sent_count(&mut storage, Duration::from_mins(10));
    }
    let sent_bytes = link.get_sent_bytes().len();
    assert!(sent_bytes < 1_000_000, "a long round exceeds max_sent_bytes: {sent_bytes} bytes");
}

/// A session that is cancelled before its fetch is answered has no version, so its count takes the one at the next call.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "the count of an earlier round ends the call")]
async fn a_new_version_ends_the_count_of_a_cancelled_fetch() {
    let (cluster, storage) = (MockCluster::start(1), MemoryStorage::default());
    let refusal = Fault::Error(ErrorCode::Unavailable);
    cluster.lock().faults.extend([refusal, Fault::NoResponse]);
    interrupt_session(&cluster, &mut open_phone_with_limit_of_3_fetches(&cluster, storage.clone()), 2).await;
    cluster.lock().publish_version();
    cluster.lock().faults.extend([refusal; 2]);
    let result = open_phone_with_limit_of_3_fetches(&cluster, storage).run_session(&create_ratings(5)).await;
    assert!(result.is_ok(), "the count of an earlier round ends the call: {result:?}");
}
