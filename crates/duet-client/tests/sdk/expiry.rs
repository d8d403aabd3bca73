//! Uploads that get no ack.

use std::time::Duration;

use duet_client::*;
use duet_model::{NoiseSettings, Settings};
use duet_protocol::RequestKind;

use crate::mock::*;

fn open_phone_without_retries(cluster: &MockCluster, storage: &MemoryStorage) -> Phone {
    let mut options = create_phone_options();
    options.retry.timeout = Duration::ZERO;
    open_phone_with(cluster.connect(), storage.clone(), options)
}

#[tokio::test]
async fn a_phone_sends_the_rows_of_an_expired_upload_again_exactly_once() {
    let noise = NoiseSettings { noise_multiplier: 1.0, max_session_count: 1 };
    for noise in [None, Some(noise)] {
        let cluster = MockCluster::start_with_settings(1, Settings { noise, ..Settings::default() });
        let (mut phone, ratings) = (cluster.create_phone().0, create_ratings(5));
        prepare_session(&mut phone, &ratings).await;
        cluster.lock().publish_until_expiry();
        for _ in 0..3 {
            assert!(!phone.run_session(&ratings).await.unwrap().is_resumed);
            assert_eq!(cluster.publish_rater_counts(&ratings), [1; 5]);
        }
    }
}

#[tokio::test]
async fn an_expiry_that_the_helper_has_not_signed_restores_nothing() {
    for forges_statements in [false, true] {
        let (cluster, storage, ratings) = (MockCluster::start(1), MemoryStorage::default(), create_ratings(5));
        let mut phone = open_phone_without_retries(&cluster, &storage);
        prepare_session(&mut phone, &ratings).await;
        cluster.lock().forges_statements = forges_statements;
        cluster.lock().faults.push_back(Fault::FalseRejection);
        assert_eq!(phone.flush_outbox().await.unwrap_err().get_code(), Some(ErrorCode::Expired));
        cluster.lock().publish_until_expiry();
        open_phone_without_retries(&cluster, &storage).run_session(&ratings).await.unwrap();
        assert_eq!(cluster.publish_rater_counts(&ratings), [1; 5]);
    }
}

#[tokio::test]
async fn a_rejected_upload_is_undone_after_its_window_and_delays_no_session() {
    let (cluster, storage, ratings) = (MockCluster::start(1), MemoryStorage::default(), create_ratings(2));
    let open_phone = || open_phone(cluster.connect(), storage.clone());
    let mut phone = open_phone();
    prepare_session(&mut phone, &ratings[..1]).await;
    cluster.lock().faults.push_back(Fault::Error(ErrorCode::InvalidProof));
    assert!(phone.flush_outbox().await.unwrap_err().ends_upload());
    cluster.lock().publish_version();
    for _ in 0..2 {
        open_phone().run_session(&ratings).await.unwrap();
        assert_eq!(cluster.publish_rater_counts(&ratings), [0, 1]);
    }
    cluster.lock().publish_until_expiry();
    for _ in 0..2 {
        open_phone().run_session(&ratings).await.unwrap();
        assert_eq!(cluster.publish_rater_counts(&ratings), [1, 1]);
    }
}

#[tokio::test]
async fn an_unavailable_signature_is_requested_again_and_a_deleted_list_is_final() {
    for (failure, expected_count) in [(ErrorCode::Unavailable, 1), (ErrorCode::ListsDeleted, 0)] {
        let (cluster, storage, ratings) = (MockCluster::start(1), MemoryStorage::default(), create_ratings(5));
        let mut phone = open_phone_without_retries(&cluster, &storage);
        prepare_session(&mut phone, &ratings).await;
        cluster.lock().publish_until_expiry();
        cluster.lock().query_failure = Some(failure);
        assert_eq!(phone.flush_outbox().await.unwrap_err().get_code(), Some(ErrorCode::Expired));
        cluster.lock().query_failure = None;
        open_phone_without_retries(&cluster, &storage).run_session(&ratings).await.unwrap();
        assert_eq!(cluster.publish_rater_counts(&ratings), [expected_count; 5]);
    }
}

#[tokio::test]
async fn an_upload_whose_outcome_is_unavailable_leaves_the_outbox_a_day_after_its_window() {
    let (cluster, mut storage, ratings) = (MockCluster::start(1), MemoryStorage::default(), create_ratings(5));
    prepare_session(&mut open_phone_without_retries(&cluster, &storage), &ratings).await;
    cluster.lock().faults.extend([Fault::Error(ErrorCode::Unavailable); 3]);
    cluster.lock().query_failure = Some(ErrorCode::Unavailable);
    let flush_outbox = async |storage: &_| open_phone_without_retries(&cluster, storage).flush_outbox().await;
    assert!(flush_outbox(&storage).await.unwrap_err().is_transient());
    age_state(&mut storage, Duration::from_hours(48));
    assert!(flush_outbox(&storage).await.unwrap_err().is_transient(), "the upload can still enter a round");

    cluster.lock().publish_until_expiry();
    for hour_count in [23, 1] {
        assert!(flush_outbox(&storage).await.unwrap_err().is_transient());
        age_state(&mut storage, Duration::from_hours(hour_count));
    }
    let error = flush_outbox(&storage).await.unwrap_err();
    assert!(matches!(error, Error::UnknownOutcome(_)) && error.ends_upload(), "{error}");
    assert_eq!(cluster.lock().list_requests(RequestKind::Upload).len(), 3, "a stale upload is not sent again");

    open_phone_without_retries(&cluster, &storage).run_session(&ratings).await.unwrap();
    assert_eq!(cluster.publish_rater_counts(&ratings), [0; 5], "an unknown outcome restores nothing");
}

#[tokio::test]
async fn the_ack_of_another_upload_on_the_same_version_does_not_confirm_a_discarded_one() {
    let (cluster, ratings) = (MockCluster::start(1), create_ratings(2));
    let mut phone = cluster.create_phone().0;
    prepare_session(&mut phone, &ratings[..1]).await;
    phone.opt_out().await.unwrap();
    phone.opt_in().await.unwrap();
    prepare_session(&mut phone, &ratings).await;
    cluster.lock().publish_version();
    phone.flush_outbox().await.unwrap();
    cluster.lock().publish_until_expiry();
    phone.run_session(&ratings).await.unwrap();
    assert_eq!(cluster.publish_rater_counts(&ratings), [1, 1]);
}
