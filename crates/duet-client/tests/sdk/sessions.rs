//! Fetches, training sessions and recommendations against correct operators.

use std::time::{Duration, Instant};

use duet_client::*;
use duet_model::{Listener, Participation, Rule, SessionInput, Settings, select_rows, train};
use duet_protocol::RequestKind;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use crate::mock::*;

#[tokio::test]
async fn fetch_returns_the_requested_rows_in_order() {
    let cluster = MockCluster::start(1);
    let (mut phone, _) = cluster.create_phone();
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    for row_count in [0, 1, 2, 299, 300] {
        let indices: Vec<u32> = (0..row_count).map(|_| rng.random_range(0..CATALOG_ROWS)).collect();
        let rows = cluster.lock().list_served_rows();
        let expected: Vec<_> = indices.iter().map(|&index| Some(rows[index as usize])).collect();
        assert_eq!(phone.fetch_rows(&indices).await.unwrap().rows, expected);
    }
}

#[tokio::test]
async fn seeded_sessions_equal_plaintext_training() {
    // The first phone samples its ratings, and the second has room for cover rows.
    compare_sessions_with_plaintext(400).await;
    compare_sessions_with_plaintext(5).await;
}

/// Changes the learning settings from the next version on, and returns them.
fn change_parameters(cluster: &MockCluster) -> duet_model::Settings {
    let first = cluster.deployment.get_parameters();
    let changed = Some(MutableParameters { rounds_per_epoch: 1, rating_mean: 2.0, ..first.into() });
    cluster.lock().changed_parameters = changed;
    first.apply_changes(changed).learning
}

async fn compare_sessions_with_plaintext(rating_count: u32) {
    let cluster = MockCluster::start(1);
    let (mut phone, _) = cluster.create_phone();
    let (ratings, parameters) = (create_ratings(rating_count), cluster.deployment.get_parameters());
    let changed_settings = change_parameters(&cluster);
    let mut expected_rows = cluster.lock().get_latest_rows().to_vec();
    let mut participation = Participation::default();
    for round in 0..3 {
        let mut rng = ChaCha12Rng::seed_from_u64(round);
        let served_rows = cluster.lock().list_served_rows();
        let input = phone.fetch_training_input(&ratings, &mut rng).await.unwrap();
        let upload = phone.prepare_upload(input, rng).await.unwrap();
        assert_eq!(phone.flush_outbox().await.unwrap().unwrap().get_round(), Round(round));
        cluster.lock().publish_version();

        let mut rng = ChaCha12Rng::seed_from_u64(round);
        let selection = select_rows(&parameters.learning, &participation, &ratings, CATALOG_ROWS, &mut rng);
        let rows = selection.list_row_indices().into_iter().map(|index| Some(served_rows[index as usize]));
        let fetched = selection.attach_rows(rows);
        let input = SessionInput {
            version: round,
            ratings: &fetched.ratings,
            rated_rows: &fetched.rated_rows,
            cover_rows: &fetched.cover_rows,
            skips_padding: true,
            ..SessionInput::default()
        };
        let settings = if round == 0 { &parameters.learning } else { &changed_settings };
        let update = train(settings, &participation, input, &mut rng);
        participation.record_ack(&update.pending, round);
        assert!(upload.rows == update.rows && upload.dropped_rows.is_empty());
        for (index, lanes) in update.rows {
            expected_rows[index as usize].iter_mut().zip(lanes).for_each(|(sum, lane)| *sum += lane);
        }
        assert!(cluster.lock().get_latest_rows() == expected_rows, "round {round}");
    }
}

#[tokio::test]
async fn no_rounds_per_epoch_makes_a_phone_send_its_library_in_a_closed_phase() {
    let cluster = MockCluster::start(1);
    cluster.lock().service.library_phase = Some(duet_model::LibraryPhase::Closed);
    let first = cluster.deployment.get_parameters();
    for rounds_per_epoch in [1, first.learning.rounds_per_epoch, 1_000] {
        cluster.lock().changed_parameters = Some(MutableParameters { rounds_per_epoch, ..first.into() });
        cluster.lock().publish_version();
        let (mut phone, _) = cluster.create_phone();
        let mut rng = ChaCha12Rng::seed_from_u64(1);
        let input = phone.fetch_training_input(&create_ratings(100), &mut rng).await.unwrap();
        let upload = phone.prepare_upload(input, rng).await.unwrap();
        assert_eq!(upload.rows.len(), 1, "rounds_per_epoch={rounds_per_epoch}");
    }
}

#[tokio::test]
async fn traffic_does_not_depend_on_the_ratings() {
    let cluster = MockCluster::start(1);
    let mut sizes = Vec::new();
    for rating_count in [0, 1, 50, 300, 500] {
        let (mut phone, log) = cluster.create_phone();
        phone.run_session(&create_ratings(rating_count)).await.unwrap();
        let attempts = [RequestKind::Fetch, RequestKind::Upload].map(|kind| log.list_attempts(kind)).concat();
        assert!(attempts[0].received_bytes > cluster.deployment.get_catalog().fetch_answer_bytes() as u64);
        assert!(attempts[1].sent_bytes > cluster.deployment.get_catalog().update_public_bytes() as u64);
        sizes.push(attempts.iter().map(|attempt| (attempt.sent_bytes, attempt.received_bytes)).collect::<Vec<_>>());
    }
    assert!(sizes.iter().all(|lengths| lengths.len() == 2 && *lengths == sizes[0]), "{sizes:?}");
}

#[tokio::test]
async fn upload_is_not_sent_before_its_drawn_time() {
    let cluster = MockCluster::start(1);
    let delay = Duration::from_millis(300);
    let options = PhoneOptions { upload_delay: delay..=delay, ..create_phone_options() };
    let mut phone = open_phone_with(cluster.connect(), MemoryStorage::default(), options);
    let started_at = Instant::now();
    phone.run_session(&create_ratings(1)).await.unwrap();
    assert!(started_at.elapsed() >= delay);
}

#[tokio::test]
async fn fetch_is_not_sent_before_its_drawn_time() {
    let cluster = MockCluster::start(1);
    let options = PhoneOptions { upload_delay: PhoneOptions::default().upload_delay, ..create_phone_options() };
    let mut phone = open_phone_with(cluster.connect(), MemoryStorage::default(), options);
    // The first fetch includes service discovery and the handshake.
    phone.fetch_rows(&[1]).await.unwrap();
    let started_at = Instant::now();
    phone.fetch_rows(&[1]).await.unwrap();
    assert!(started_at.elapsed() >= Duration::from_millis(50));
}

#[tokio::test]
async fn next_session_waits_for_the_last_upload() {
    let cluster = MockCluster::start(1);
    let (mut phone, ratings) = (cluster.create_phone_without_retries(), create_ratings(5));
    let mut rng = ChaCha12Rng::seed_from_u64(0);
    let input = phone.fetch_training_input(&ratings, &mut rng).await.unwrap();
    phone.run_session(&ratings).await.unwrap();
    assert!(matches!(phone.run_session(&ratings).await, Err(Error::Timeout(..))));
    let error = phone.prepare_upload(input, rng).await.err().unwrap();
    assert!(error.to_string().contains("from version 0, expected at least 1"), "{error}");
    assert_eq!(phone.recommend(&ratings, &[1, 3], 1).await.unwrap().len(), 1, "recommendations do not wait");
}

#[tokio::test]
async fn waiting_callers_wake_at_their_own_versions() {
    let cluster = MockCluster::start(1);
    let connection = cluster.connect();
    let spawn_wait = |version| {
        let connection = connection.clone();
        tokio::spawn(async move { connection.wait_for_version(Version(version)).await })
    };
    let (second, first) = (spawn_wait(2), spawn_wait(1));
    connection.wait_for_version(Version(0)).await;
    cluster.lock().publish_version();
    first.await.unwrap();
    assert!(!second.is_finished());
    cluster.lock().publish_version();
    second.await.unwrap();
}

#[tokio::test]
async fn restarted_phone_never_accepts_an_older_version() {
    let cluster = MockCluster::start(1);
    cluster.lock().publish_version();
    let storage = MemoryStorage::default();
    assert_eq!(open_phone(cluster.connect(), storage.clone()).fetch_rows(&[1]).await.unwrap().version, Version(1));

    let mut phone = open_phone(cluster.connect(), storage);
    phone.raise_min_version(Version(0)).await.unwrap();
    cluster.lock().faults.push_back(Fault::StaleVersion);
    assert_eq!(phone.fetch_rows(&[1]).await.unwrap().version, Version(1));
    assert_eq!(cluster.lock().requests.len(), 3);
}

#[tokio::test]
async fn recommend_ranks_unrated_candidates_with_ordinary_fetches() {
    let cluster = MockCluster::start(1);
    let settings = change_parameters(&cluster);
    cluster.lock().publish_version();
    let (mut phone, _) = cluster.create_phone();
    phone.raise_min_version(Version(1)).await.unwrap();
    let ratings = create_ratings(100);
    let candidates: Vec<u32> = (0..400).chain(390..400).collect();
    let actual = phone.recommend(&ratings, &candidates, 1000).await.unwrap();
    phone.run_session(&ratings).await.unwrap();

    let operators = cluster.lock();
    let rows = operators.list_served_rows();
    let rated_rows: Vec<Row> = ratings.iter().map(|rating| rows[rating.row as usize]).collect();
    let unrated = (0..400).filter(|index| index % 2 == 1 || *index >= 200).map(|index| (index, &rows[index as usize]));
    let listener = Listener::fit(&settings, &ratings, &rated_rows);
    assert!(actual.len() == 300 && actual == listener.rank(unrated, 1000));
    let fetches = operators.list_requests(RequestKind::Fetch);
    assert_eq!(fetches.len(), 4);
    assert!(fetches.iter().all(|fetch| fetch.get_header() == fetches[3].get_header()));
}

#[tokio::test]
async fn recommend_combines_no_rows_from_before_and_after_a_restore() {
    let candidates = Vec::from_iter(0..700);
    let cases: [(&[usize], usize); 5] = [(&[1], 5), (&[2], 6), (&[3], 7), (&[1, 4], 8), (&[2, 3], 7)];
    for (restore_points, expected_fetch_count) in cases {
        for ratings in [create_ratings(0), create_ratings(100)] {
            let cluster = MockCluster::start(1);
            for &fetch_count in restore_points {
                let mut rows = cluster.lock().get_latest_rows().to_vec();
                rows.rotate_left(fetch_count);
                cluster.lock().scheduled_restores.push_back((fetch_count, rows));
            }
            let (mut phone, log) = cluster.create_phone();
            let actual = phone.recommend(&ratings, &candidates, 700).await.unwrap();
            let fetch_count = log.list_attempts(RequestKind::Fetch).len();
            let expected = phone.recommend(&ratings, &candidates, 700).await.unwrap();
            assert!(actual == expected, "restores after the fetches {restore_points:?} give a mixed answer");
            assert_eq!(fetch_count, expected_fetch_count, "restores after the fetches {restore_points:?}");
        }
    }
}

#[tokio::test]
async fn recommendations_depend_only_on_the_set_of_ratings() {
    let cluster = MockCluster::start(1);
    let (mut phone, mut ratings) = (cluster.create_phone().0, create_ratings(500));
    let candidates = Vec::from_iter(0..100);
    let expected = phone.recommend(&ratings, &candidates, 10).await.unwrap();
    assert!(phone.recommend(&ratings, &candidates, 10).await.unwrap() == expected, "two equal calls differ");
    ratings.reverse();
    assert!(phone.recommend(&ratings, &candidates, 10).await.unwrap() == expected, "the order has an effect");
}

#[tokio::test]
async fn a_phone_without_retries_finds_its_last_upload_published() {
    let cluster = MockCluster::start(1);
    // The link delays every request beyond the resolution of a timer.
    let options = LinkOptions { chunk_time: Duration::from_millis(20), is_proxy: false };
    let (_link, deployment) = cluster.start_link(options).await;
    let connection_options = ConnectionOptions { connect_timeout: Duration::from_secs(60), ..Default::default() };
    let (storage, mut options) = (MemoryStorage::default(), create_phone_options());
    options.retry.timeout = Duration::ZERO;
    for round in 0..2 {
        let connection = Connection::new(deployment.clone(), connection_options).unwrap();
        let mut phone = open_phone_with(connection, storage.clone(), options.clone());
        assert_eq!(phone.run_session(&create_ratings(5)).await.unwrap().ack.get_round(), Round(round));
        cluster.lock().publish_version();
    }
}

#[tokio::test]
async fn invalid_arguments_are_refused_before_any_request() {
    let cluster = MockCluster::start(1);
    let (mut phone, _) = cluster.create_phone();
    let rate = |row, value| Rating { row, value };
    let create_rng = || ChaCha12Rng::seed_from_u64(1);
    let create_input = |ratings: Vec<Rating>| TrainingInput {
        tree: Default::default(),
        changed_parameters: None,
        min_round_size: 1,
        library_phase: duet_model::LibraryPhase::Open,
        gram: None,
        rated_row_indices: Vec::new(),
        version: Version(0),
        rows: vec![[0; 68]; ratings.len()],
        ratings,
        cover_rows: Vec::new(),
        dropped_row_count: 0,
    };
    let errors = [
        (phone.run_session(&[rate(duet_dpf::MAX_CATALOG_ROWS, 3.0)]).await.err(), "not below row_count=67108864"),
        (phone.run_session(&[rate(1, f32::NAN)]).await.err(), "not finite"),
        (phone.run_session(&[rate(1, 0.99)]).await.err(), "not between min_rating=1 and max_rating=5"),
        (phone.recommend(&[rate(1, 7321.0)], &[2], 1).await.err(), "not between min_rating=1 and max_rating=5"),
        (phone.prepare_upload(create_input(vec![rate(1, 7321.0)]), create_rng()).await.err(), "max_rating=5"),
        (phone.prepare_upload(create_input(vec![rate(1, 2.0); 2]), create_rng()).await.err(), "the same row index"),
        (phone.run_session(&[rate(1, 2.0), rate(1, 3.0)]).await.err(), "the same row index"),
        (phone.recommend(&[], &[duet_dpf::MAX_CATALOG_ROWS], 1).await.err(), "not below row_count=67108864"),
        (phone.recommend(&[], &vec![0; MAX_CANDIDATE_COUNT + 1], 1).await.err(), "30001 candidates, expected at most"),
        (phone.fetch_rows(&[0; 301]).await.err(), "at most 300 rows"),
    ];
    for (error, expected) in errors {
        let error = error.unwrap();
        assert!(!error.is_transient() && error.to_string().contains(expected), "{error}");
        assert!(!format!("{error} {error:?}").contains("7321"), "{error}");
    }
    let mut phone = Phone::open(cluster.connect(), MemoryStorage::default(), create_phone_options()).unwrap();
    assert!(phone.run_session(&[]).await.unwrap_err().requires_new_token());
    assert!(cluster.lock().requests.is_empty());
}

/// The leader may be hiding a growth, to learn from a missing fetch that the phone has a new row.
#[tokio::test]
async fn a_row_beyond_the_catalog_is_refused_after_a_fetch_and_before_any_upload() {
    let cluster = MockCluster::start(1);
    let (mut phone, _) = cluster.create_phone();
    let errors = [
        phone.run_session(&[Rating { row: CATALOG_ROWS, value: 3.0 }]).await.err(),
        phone.fetch_rows(&[1, CATALOG_ROWS]).await.err(),
        phone.recommend(&[], &[CATALOG_ROWS], 1).await.err(),
    ];
    for error in errors.map(Option::unwrap) {
        assert!(!error.is_transient() && error.to_string().contains("not below row_count=1000"), "{error}");
    }
    let kinds = Vec::from_iter(cluster.lock().requests.iter().map(|request| request.get_header().kind));
    assert_eq!(kinds, [duet_protocol::RequestKind::Fetch; 4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_phones_share_one_connection() {
    let cluster = MockCluster::start(3);
    let connection = cluster.connect();
    let mut sessions = tokio::task::JoinSet::new();
    for _ in 0..40 {
        let mut phone = open_phone(connection.clone(), MemoryStorage::default());
        sessions.spawn(async move { phone.run_session(&create_ratings(10)).await.unwrap().ack.get_upload_id() });
    }
    let mut lists = [sessions.join_all().await, cluster.lock().lists.concat()];
    lists.iter_mut().for_each(|list| list.sort());
    assert_eq!(lists[0], lists[1]);
}

#[tokio::test]
async fn a_recommender_does_not_wait_for_a_session_that_retries() {
    let cluster = MockCluster::start(1);
    let (mut phone, ratings) = (cluster.create_phone().0, create_ratings(5));
    let mut recommender = phone.create_recommender();
    prepare_session(&mut phone, &ratings).await;
    cluster.lock().faults.push_back(Fault::NoResponse);
    let recommend = async {
        while cluster.lock().list_requests(RequestKind::Upload).is_empty() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        cluster.lock().publish_version();
        recommender.recommend(&ratings, &[1, 3], 2).await
    };
    tokio::select! {
        result = phone.run_session(&ratings) => panic!("the session ended with {result:?}"),
        tracks = recommend => assert_eq!(tracks.unwrap().len(), 2),
    }
    assert_eq!(phone.get_min_version().await.unwrap(), Version(1));
}

#[tokio::test]
async fn a_phone_accepts_neither_an_older_index_nor_one_that_only_the_leader_signs() {
    let (cluster, storage) = (MockCluster::start(1), MemoryStorage::default());
    let get_path = async |version: u64, is_forged: bool| {
        cluster.lock().index_version = Version(version);
        cluster.lock().forges_statements = is_forged;
        let mut options = create_phone_options();
        options.retry.timeout = Duration::ZERO;
        open_phone_with(cluster.connect(), storage.clone(), options).get_public_index_path().await
    };
    let path = get_path(5, false).await.unwrap();
    assert!(matches!(get_path(4, false).await, Err(Error::InvalidResponse { .. })));
    assert!(matches!(get_path(6, true).await, Err(Error::InvalidResponse { .. })));
    assert_eq!(get_path(5, false).await.unwrap(), path);
}

#[tokio::test]
async fn a_ranking_upload_is_compact_in_a_closed_phase_whatever_the_ratings() {
    for (rule, expected) in [(Rule::Ranking, [false, false, true]), (Rule::BuiltIn, [false; 3])] {
        let cluster =
            MockCluster::start_with_settings(1, Settings { rule, rounds_per_epoch: 2, ..Settings::default() });
        for (is_compact, is_open) in expected.into_iter().zip([true, true, false]) {
            cluster.lock().service.library_phase =
                Some(if is_open { duet_model::LibraryPhase::Open } else { duet_model::LibraryPhase::Closed });
            let mut sent_bytes = Vec::new();
            for rating_count in [0, 1, 20] {
                let (mut phone, log) = cluster.create_phone();
                phone.run_session(&create_ratings(rating_count)).await.unwrap();
                assert_eq!(cluster.lock().list_requests(RequestKind::Upload).last().unwrap().is_compact(), is_compact);
                let [attempt] = &log.list_attempts(RequestKind::Upload)[..] else { panic!("expected one attempt") };
                sent_bytes.push(attempt.sent_bytes);
            }
            assert_eq!(sent_bytes, [sent_bytes[0]; 3], "{rule:?}, is_compact={is_compact}");
            cluster.lock().publish_version();
        }
    }
}

#[tokio::test]
async fn a_phone_takes_a_geometry_only_from_a_record_that_both_operators_signed() {
    let cluster = MockCluster::start(1);
    let growth = cluster.lock().deployment.get_parameters().grow_catalog(2 * CATALOG_ROWS, None);
    let mut forged = cluster.connect().get_version(duet_protocol::Party::Leader, None).await.unwrap();
    forged.record.changes.parameters = Some(growth);
    cluster.lock().service.grown_version = Some(forged);
    let connection = cluster.connect();
    let error = connection.get_sealing_keys().await.unwrap_err();
    assert!(error.to_string().contains("not the one that the co-signed header names"), "{error}");
    assert_eq!(connection.get_current_deployment().get_geometry().row_count, CATALOG_ROWS);
}
