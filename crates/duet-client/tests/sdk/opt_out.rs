//! A listener who opts out, and in again.

use std::time::Duration;

use duet_client::*;
use duet_protocol::RequestKind;

use crate::mock::*;

#[tokio::test]
async fn an_opt_out_discards_the_outbox_outlasts_a_restart_and_keeps_recommendations() {
    let (cluster, storage, ratings) = (MockCluster::start(1), MemoryStorage::default(), create_ratings(5));
    let mut phone = open_phone(cluster.connect(), storage.clone());
    prepare_session(&mut phone, &ratings).await;
    phone.opt_out().await.unwrap();
    drop(phone);

    let mut phone = open_phone(cluster.connect(), storage);
    let fetch_count = cluster.lock().list_requests(RequestKind::Fetch).len();
    assert!(phone.is_opted_out().await.unwrap() && phone.flush_outbox().await.unwrap().is_none());
    assert!(matches!(phone.run_session(&ratings).await, Err(Error::OptedOut)));
    assert_eq!(cluster.lock().list_requests(RequestKind::Fetch).len(), fetch_count);
    phone.allow_any_update();
    assert!(matches!(phone.prepare_rows(Version(0), vec![(1, [1; _])]).await, Err(Error::OptedOut)));
    assert_eq!(phone.recommend(&ratings, &[900, 901], 2).await.unwrap().len(), 2);
    assert!(cluster.lock().list_requests(RequestKind::Upload).is_empty());
}

#[tokio::test]
async fn a_listener_counts_once_whenever_the_opt_out_came() {
    for step in ["before the upload", "after a lost ack", "after the ack"] {
        let (cluster, ratings) = (MockCluster::start(1), create_ratings(5));
        let mut options = create_phone_options();
        options.retry.timeout = Duration::ZERO;
        let mut phone = open_phone_with(cluster.connect(), MemoryStorage::default(), options);
        prepare_session(&mut phone, &ratings).await;
        if step == "after a lost ack" {
            cluster.lock().faults.push_back(Fault::LostResponse);
        }
        if step != "before the upload" {
            assert_eq!(phone.flush_outbox().await.is_ok(), step == "after the ack");
        }
        phone.opt_out().await.unwrap();
        phone.opt_in().await.unwrap();
        cluster.lock().publish_until_expiry();
        for _ in 0..3 {
            phone.run_session(&ratings).await.unwrap();
            assert_eq!(cluster.publish_rater_counts(&ratings), [1; 5], "{step}");
        }
    }
}

#[tokio::test]
async fn a_session_that_follows_at_once_repeats_no_rating_of_an_upload_whose_ack_was_lost() {
    let (cluster, ratings) = (MockCluster::start(1), create_ratings(5));
    let mut options = create_phone_options();
    options.retry.timeout = Duration::ZERO;
    let mut phone = open_phone_with(cluster.connect(), MemoryStorage::default(), options);
    prepare_session(&mut phone, &ratings).await;
    cluster.lock().faults.push_back(Fault::LostResponse);
    phone.flush_outbox().await.unwrap_err();
    phone.opt_out().await.unwrap();
    phone.opt_in().await.unwrap();
    cluster.lock().publish_version();
    for _ in 0..20 {
        phone.run_session(&ratings).await.unwrap();
        assert_eq!(cluster.publish_rater_counts(&ratings), [1; 5]);
    }
}

#[tokio::test]
async fn a_rating_that_is_deleted_after_the_fetch_is_not_sent() {
    let (cluster, ratings) = (MockCluster::start(1), create_ratings(5));
    let (mut phone, mut rng) = (cluster.create_phone().0, rand::SeedableRng::seed_from_u64(1));
    let input = phone.fetch_training_input(&ratings, &mut rng).await.unwrap();
    phone.set_rating_source(Some(std::sync::Arc::new(|| create_ratings(3).into())));
    phone.prepare_upload(input, rng).await.unwrap();
    phone.flush_outbox().await.unwrap();
    assert_eq!(cluster.publish_rater_counts(&ratings), [1, 1, 1, 0, 0]);
}
