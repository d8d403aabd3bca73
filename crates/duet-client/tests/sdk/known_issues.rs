//! Tests of open bugs in the SDK.

use duet_client::*;

use crate::lost_history::{run_sessions, start_cluster};
use crate::mock::*;
use crate::send_limit::{interrupt_session, open_phone_with_limit_of_3_fetches};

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

/// Sessions and recommendations have separate counts, each of which can reach 1.5 times `max_sent_bytes`.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "sessions and recommendations together exceed max_sent_bytes")]
async fn the_sessions_and_recommendations_of_a_round_share_max_sent_bytes() {
    // No request starts above 1.5 times the limit of 3 fetches.
    const MAX_FETCH_COUNT: usize = 5;
    let count_fetches = async |recommendation_count| {
        let (cluster, ratings) = (MockCluster::start(1), create_ratings(5));
        let mut phone = open_phone_with_limit_of_3_fetches(&cluster, MemoryStorage::default());
        for _ in 0..recommendation_count {
            phone.recommend(&ratings, &[], 0).await.unwrap();
        }
        cluster.lock().faults.extend([Fault::Error(ErrorCode::Unavailable); 30]);
        for _ in 0..6 {
            phone.run_session(&ratings).await.unwrap_err();
        }
        cluster.lock().requests.len()
    };
    let fetch_count = count_fetches(0).await;
    assert!(fetch_count <= MAX_FETCH_COUNT, "the sessions alone send {fetch_count} fetches");
    let fetch_count = count_fetches(4).await;
    assert!(
        fetch_count <= MAX_FETCH_COUNT,
        "sessions and recommendations together exceed max_sent_bytes: {fetch_count} fetches, expected at most {MAX_FETCH_COUNT}"
    );
}

/// The phone cannot tell these ratings from a library that a lost upload holds, and that the app has loaded late.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "ratings that were never summed are withheld")]
async fn the_first_ratings_after_a_reinstall_without_any_are_sent() {
    let (cluster, storage) = (start_cluster(Default::default()), MemoryStorage::default());
    run_sessions(&cluster, &MemoryStorage::default(), &[]).await;
    run_sessions(&cluster, &storage, &[]).await;
    let counts = run_sessions(&cluster, &storage, &create_ratings(3)).await;
    assert_eq!(counts, [1; 3], "ratings that were never summed are withheld");
}

/// Only the lost state knows its cover rows. An empty library of the ranking rule has up to 16.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "the row counts the device twice")]
async fn a_reinstalled_phone_counts_once_in_a_row_of_its_lost_cover() {
    let cluster = start_cluster(duet_model::Settings { rule: duet_model::Rule::Ranking, ..Default::default() });
    run_sessions(&cluster, &MemoryStorage::default(), &[]).await;
    let cover_row = *cluster.lock().changed_rows.values().flatten().next().unwrap();
    let (storage, ratings) = (MemoryStorage::default(), [create_ratings(1)[0], Rating { row: cover_row, value: 5.0 }]);
    assert_eq!(run_sessions(&cluster, &storage, &ratings[..1]).await, [0]);
    assert_eq!(run_sessions(&cluster, &storage, &ratings).await, [0, 1], "the row counts the device twice");
}

/// The history records only the ratings that a session selects, so all others look as new as a new one.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "old ratings displace new ones")]
async fn a_large_library_selects_its_newest_ratings() {
    let settings = duet_model::Settings { rule: duet_model::Rule::Ranking, ..Default::default() };
    let cluster = MockCluster::start_with_settings(1, settings);
    let (mut phone, ratings) =
        (cluster.create_phone().0, Vec::from_iter((0..920).map(|row| Rating { row, value: 5.0 })));
    phone.run_session(&ratings[..900]).await.unwrap();
    cluster.lock().publish_version();
    let input = phone.fetch_training_input(&ratings, &mut rand::SeedableRng::seed_from_u64(1)).await.unwrap();
    assert_eq!(input.ratings.iter().filter(|rating| rating.row >= 900).count(), 20, "old ratings displace new ones");
}
