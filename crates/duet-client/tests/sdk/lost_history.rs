//! Phones that are reinstalled, or restored from a backup.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use duet_client::*;
use duet_model::{NoiseSettings, Rule, Settings};

use crate::mock::*;

/// The rows of `create_ratings(4)` get none of the phones' random cover, so their counts are those of the ratings alone.
pub fn start_cluster(settings: Settings) -> MockCluster {
    let cluster = MockCluster::start_with_settings(1, settings);
    cluster.lock().has_one_subject = true;
    cluster.lock().unassigned_rows = create_ratings(4).iter().map(|rating| rating.row).collect();
    cluster
}

/// Runs and publishes as many sessions as `ratings` need to be sent. Returns their rater counts.
pub async fn run_sessions(cluster: &MockCluster, storage: &MemoryStorage, ratings: &[Rating]) -> Vec<i32> {
    let mut counts = Vec::new();
    for _ in 0..=ratings.len() {
        open_phone(cluster.connect(), storage.clone()).run_session(ratings).await.unwrap();
        counts = cluster.publish_rater_counts(ratings);
    }
    counts
}

#[tokio::test]
async fn a_restored_state_does_not_spend_the_privacy_budget_again() {
    let noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 1 });
    let cluster = start_cluster(Settings { noise, ..Settings::default() });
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

#[tokio::test]
async fn a_reinstalled_or_restored_phone_sends_only_the_ratings_that_it_gets_later() {
    for (rule, is_restored) in [Rule::BuiltIn, Rule::Ranking].into_iter().flat_map(|rule| [(rule, false), (rule, true)])
    {
        let (cluster, ratings) = (start_cluster(Settings { rule, ..Settings::default() }), create_ratings(4));
        let (mut storage, mut later_storage) = (MemoryStorage::default(), MemoryStorage::default());
        assert_eq!(run_sessions(&cluster, &storage, &ratings[..1]).await, [1]);
        if is_restored {
            later_storage.store(storage.load().unwrap().unwrap()).unwrap();
        }
        assert_eq!(run_sessions(&cluster, &storage, &ratings[..3]).await, [1; 3]);
        // The app has not yet loaded the listener's ratings.
        run_sessions(&cluster, &later_storage, &[]).await;
        assert_eq!(run_sessions(&cluster, &later_storage, &ratings[..3]).await, [1; 3], "{rule:?}, {is_restored}");
        assert_eq!(run_sessions(&cluster, &later_storage, &ratings).await, [1; 4], "{rule:?}, {is_restored}");
    }
}

#[tokio::test]
async fn a_listed_upload_without_an_ack_is_no_lost_session() {
    let (cluster, storage, ratings) = (start_cluster(Settings::default()), MemoryStorage::default(), create_ratings(2));
    cluster.lock().faults.extend([Fault::SlowResponse, Fault::FalseRejection]);
    open_phone(cluster.connect(), storage.clone()).run_session(&ratings[..1]).await.unwrap_err();
    cluster.lock().publish_version();
    assert_eq!(run_sessions(&cluster, &storage, &ratings).await, [1; 2]);
}

#[tokio::test]
async fn a_listing_query_names_the_fetched_version() {
    let cluster = start_cluster(Settings::default());
    cluster.lock().publish_version();
    cluster.create_phone().0.run_session(&[]).await.unwrap();
    assert_eq!(cluster.lock().listing_queries[0].fetched_version, Version(1));
}

#[tokio::test]
async fn the_leader_alone_cannot_make_a_phone_withhold_its_rows() {
    let (cluster, storage, ratings) = (start_cluster(Settings::default()), MemoryStorage::default(), create_ratings(2));
    cluster.lock().lists[0].push(UploadId::default());
    cluster.lock().forges_statements = true;
    let mut options = create_phone_options();
    options.retry.timeout = Duration::ZERO;
    let error = open_phone_with(cluster.connect(), storage.clone(), options).run_session(&ratings).await.unwrap_err();
    assert!(matches!(error, Error::InvalidResponse { .. }), "{error}");
    cluster.lock().lists[0].clear();
    cluster.lock().forges_statements = false;
    assert_eq!(run_sessions(&cluster, &storage, &ratings).await, [1; 2]);
}

#[tokio::test]
async fn an_old_outbox_repeats_no_rating_of_a_later_installation() {
    let (cluster, old_storage, ratings) =
        (start_cluster(Settings::default()), MemoryStorage::default(), create_ratings(3));
    prepare_session(&mut open_phone(cluster.connect(), old_storage.clone()), &ratings).await;
    assert_eq!(run_sessions(&cluster, &MemoryStorage::default(), &ratings).await, [1; 3]);
    let report = open_phone(cluster.connect(), old_storage.clone()).run_session(&ratings).await.unwrap();
    assert_eq!((report.is_resumed, report.withheld_rating_count), (false, 3));
    cluster.lock().publish_version();
    assert_eq!(run_sessions(&cluster, &old_storage, &ratings).await, [1; 3]);
}

#[tokio::test]
async fn a_reinstalled_phone_seals_no_upload_until_the_last_one_is_published() {
    let (cluster, ratings) = (start_cluster(Settings::default()), create_ratings(3));
    assert_eq!(cluster.create_phone().0.run_session(&ratings).await.unwrap().withheld_rating_count, 0);
    let mut phone = cluster.create_phone_without_retries();
    assert!(matches!(phone.run_session(&ratings).await, Err(Error::Timeout(..))));
    assert!(phone.get_outbox().await.unwrap().is_none());
    cluster.lock().publish_version();
    assert_eq!(phone.run_session(&ratings).await.unwrap().withheld_rating_count, 3);
    assert_eq!(cluster.publish_rater_counts(&ratings), [1; 3]);
}

#[tokio::test]
async fn the_first_ratings_after_a_reinstall_are_sent_if_the_empty_list_was_complete() {
    let (cluster, storage) = (start_cluster(Settings::default()), MemoryStorage::default());
    run_sessions(&cluster, &MemoryStorage::default(), &[]).await;
    let mut phone = open_phone(cluster.connect(), storage.clone());
    phone.declare_complete_ratings();
    phone.run_session(&[]).await.unwrap();
    cluster.lock().publish_version();
    assert_eq!(run_sessions(&cluster, &storage, &create_ratings(3)).await, [1; 3]);
}

struct CountingStorage(MemoryStorage, Arc<AtomicUsize>);

impl Storage for CountingStorage {
    fn load(&mut self) -> io::Result<Option<Bytes>> {
        self.0.load()
    }

    fn store(&mut self, bytes: Bytes) -> io::Result<()> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.store(bytes)
    }
}

/// A further write needs a further delay, which the operators see.
#[tokio::test]
async fn a_reinstalled_phone_writes_its_state_equally_often_with_and_without_ratings() {
    let count_writes = async |ratings: &[Rating]| {
        let (cluster, write_count) = (start_cluster(Settings::default()), Arc::<AtomicUsize>::default());
        run_sessions(&cluster, &MemoryStorage::default(), &[]).await;
        let mut phone = open_phone(cluster.connect(), CountingStorage(MemoryStorage::default(), write_count.clone()));
        for _ in 0..3 {
            phone.run_session(ratings).await.unwrap();
            cluster.lock().publish_version();
        }
        write_count.load(Ordering::Relaxed)
    };
    assert_eq!(count_writes(&[]).await, count_writes(&create_ratings(3)).await);
}
