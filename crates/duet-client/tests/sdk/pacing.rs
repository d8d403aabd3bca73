//! The time of the next session after each result.

use std::time::Duration;

use duet_client::*;
use duet_protocol::RequestKind;
use futures::FutureExt;

use crate::mock::*;

const WINDOW: Window = Window { start_seconds: 10 * 3600, width_seconds: 5 * 3600 };

fn assert_in_window(delay: Duration) {
    assert!((Duration::from_hours(10)..=Duration::from_hours(15)).contains(&delay), "{delay:?}");
}

#[tokio::test]
async fn each_phone_draws_its_own_time_after_an_ack() {
    let cluster = MockCluster::start(1);
    cluster.lock().service.pacing.next_session = WINDOW;
    let mut delays = Vec::new();
    for _ in 0..2 {
        delays.push(cluster.create_phone().0.run_session(&create_ratings(5)).await.unwrap().next_session_delay);
    }
    assert_ne!(delays[0], delays[1]);
    delays.into_iter().for_each(assert_in_window);
}

#[tokio::test]
async fn a_deferral_stops_a_new_session_but_no_recommendation_and_no_outbox() {
    let cluster = MockCluster::start(1);
    cluster.lock().service.pacing.deferral = Some(WINDOW);
    let (mut phone, ratings) = (cluster.create_phone().0, create_ratings(5));
    let error = phone.run_session(&ratings).await.unwrap_err();
    assert!(matches!(error, Error::Deferred(WINDOW)) && error.is_transient(), "{error}");
    assert_in_window(phone.get_next_session_delay());
    assert!(cluster.lock().requests.is_empty());

    phone.recommend(&ratings, &[1, 3], 1).await.unwrap();
    phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    assert!(phone.run_session(&ratings).await.unwrap().is_resumed);
}

#[tokio::test]
async fn a_refused_fetch_is_repeated_only_in_a_window_within_the_timeout() {
    let cluster = MockCluster::start(1);
    let (mut phone, log) = cluster.create_phone();
    cluster.lock().faults.extend([Window { start_seconds: 1, width_seconds: 1 }, WINDOW].map(Fault::Overload));
    assert_eq!(phone.run_session(&create_ratings(5)).await.unwrap_err().get_retry_window(), Some(WINDOW));
    assert_eq!(log.list_attempts(RequestKind::Fetch).len(), 2);
    assert_in_window(phone.get_next_session_delay());
}

#[tokio::test]
async fn a_phone_carries_its_refusal_ticket_to_any_worker_until_it_is_admitted() {
    let cluster = MockCluster::start(3);
    let (mut phone, _) = cluster.create_phone();
    cluster.lock().faults.extend([Window::default(), Window::default(), WINDOW].map(Fault::Overload));
    phone.run_session(&create_ratings(5)).await.unwrap_err();
    assert_eq!(cluster.lock().ticket_count, 2);
    phone.run_session(&create_ratings(5)).await.unwrap();
    assert_eq!(cluster.lock().ticket_count, 3, "only the next session's fetch has the ticket");
}

#[tokio::test]
async fn a_session_trains_again_after_its_outbox_has_expired() {
    let cluster = MockCluster::start(1);
    let (mut phone, _) = cluster.create_phone();
    let expired_id = phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap().upload_id;
    cluster.lock().faults.push_back(Fault::Error(ErrorCode::Expired));
    let report = phone.run_session(&create_ratings(5)).await.unwrap();
    assert!(!report.is_resumed && report.ack.get_upload_id() != expired_id);
    assert_eq!(cluster.lock().lists, [[report.ack.get_upload_id()]]);
}

#[tokio::test]
async fn only_a_training_session_counts_as_a_start() {
    let cluster = MockCluster::start(1);
    let (mut phone, ratings) = (cluster.create_phone().0, create_ratings(5));
    cluster.lock().service.pacing.deferral = Some(WINDOW);
    phone.recommend(&ratings, &[1, 3], 1).await.unwrap();
    assert_eq!(cluster.lock().session_start_count, 0);
    assert!(matches!(phone.run_session(&ratings).await, Err(Error::Deferred(WINDOW))));
    assert_eq!(cluster.lock().session_start_count, 1);
}

#[tokio::test]
async fn an_expired_deferral_is_not_repeated_after_a_failed_refresh() {
    let mut cluster = MockCluster::start(1);
    cluster.lock().service.pacing.deferral = Some(WINDOW);
    cluster.lock().service.max_age_seconds = 0;
    let (mut phone, ratings) = (cluster.create_phone_without_retries(), create_ratings(5));
    assert!(matches!(phone.run_session(&ratings).await, Err(Error::Deferred(WINDOW))));
    cluster.workers[0].stop();
    // A connection refreshes at most twice a second.
    tokio::time::sleep(Duration::from_millis(500)).await;
    let error = phone.run_session(&ratings).await.unwrap_err();
    assert!(error.is_transient() && error.get_retry_window().is_none(), "{error}");
}

#[tokio::test]
async fn a_cancelled_session_has_the_delay_of_a_failure() {
    let cluster = MockCluster::start(1);
    let (mut phone, ratings) = (cluster.create_phone().0, create_ratings(5));
    assert!(phone.run_session(&ratings).now_or_never().is_none());
    assert!((Duration::from_mins(1)..=Duration::from_mins(16)).contains(&phone.get_next_session_delay()));
}

#[tokio::test]
async fn a_device_at_its_limit_keeps_its_outbox_and_a_range_rejection_ends_the_upload() {
    let cluster = MockCluster::start(1);
    let ((mut phone, log), ratings) = (cluster.create_phone(), create_ratings(5));
    prepare_session(&mut phone, &ratings).await;
    cluster.lock().faults.extend([ErrorCode::DeviceLimit, ErrorCode::OutOfRange].map(Fault::Error));
    let error = phone.run_session(&ratings).await.unwrap_err();
    assert!(error.is_transient() && error.get_code() == Some(ErrorCode::DeviceLimit), "{error}");
    assert!((Duration::from_hours(1)..=Duration::from_hours(2)).contains(&phone.get_next_session_delay()));
    let error = phone.flush_outbox().await.unwrap_err();
    assert!(error.ends_upload() && error.get_code() == Some(ErrorCode::OutOfRange), "{error}");
    assert_eq!(log.list_results(duet_protocol::RequestKind::Upload), [Outcome::Refused, Outcome::Rejected].map(Err));

    cluster.lock().publish_until_expiry();
    phone.run_session(&ratings).await.unwrap();
    assert_eq!(cluster.publish_rater_counts(&ratings), [1; 5]);
}

#[tokio::test]
async fn a_session_of_an_apps_own_rule_is_deferred_and_scheduled_too() {
    let cluster = MockCluster::start(1);
    cluster.lock().service.pacing.deferral = Some(WINDOW);
    let mut phone = cluster.create_phone().0;
    assert!(matches!(phone.start_session(&[7]).await, Err(Error::Deferred(WINDOW))));
    assert_in_window(phone.get_next_session_delay());
    assert!(cluster.lock().requests.is_empty());

    cluster.lock().service.pacing = duet_protocol::http::Pacing { next_session: WINDOW, deferral: None };
    let mut phone = cluster.create_phone().0;
    let session = phone.start_session(&[7]).await.unwrap();
    phone.finish_session(session, vec![(7, [1; 68])]).await.unwrap();
    assert_in_window(phone.get_next_session_delay());
}
