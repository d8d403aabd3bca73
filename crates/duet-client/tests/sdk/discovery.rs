//! Service discovery, the choice of a worker, and the public records.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use duet_client::*;
use duet_protocol::{Day, Party, RequestKind, SealingKeyId};

use crate::mock::*;

/// A connection refreshes at most twice a second.
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

#[tokio::test]
async fn nothing_is_sealed_to_a_key_that_the_helper_did_not_sign() {
    let cluster = MockCluster::start(1);
    let leader_key = cluster.lock().service.sealing_keys.leader.clone();
    cluster.lock().service.sealing_keys.helper = leader_key;
    let error = cluster.create_phone_without_retries().fetch_rows(&[1]).await.err().unwrap();
    assert!(error.to_string().contains("invalid signature on the sealing key"), "{error}");
    assert!(cluster.lock().requests.is_empty());
}

#[tokio::test]
async fn nothing_is_sealed_to_an_old_key_that_the_leader_keeps_relaying() {
    let today = Day::from_unix_time(std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap());
    for old_id in [SealingKeyId::new(today, [0; 10]), SealingKeyId::default()] {
        let cluster = MockCluster::start(1);
        let leader_key = cluster.lock().service.sealing_keys.leader.clone();
        cluster.lock().rotate_sealing_keys(old_id);
        cluster.lock().service.sealing_keys.leader = leader_key;
        let error = cluster.create_phone_without_retries().fetch_rows(&[1]).await.err().unwrap();
        assert!(error.to_string().contains("the sealing key of the Helper has expired"), "{error}");
        assert!(cluster.lock().requests.is_empty());
    }
}

#[tokio::test]
async fn nothing_is_sealed_to_a_key_that_was_signed_under_a_fast_clock() {
    let cluster = MockCluster::start(1);
    cluster.lock().rotate_sealing_keys(SealingKeyId::new(compute_key_expiry().add_days(30), [0; 10]));
    let error = cluster.create_phone().0.fetch_rows(&[1]).await.err().unwrap();
    assert_eq!(error.get_diagnosis(), Some(Diagnosis::WrongClock), "{error}");
    assert!(cluster.lock().requests.is_empty());
}

#[tokio::test]
async fn worker_of_another_authority_or_deployment_is_not_trusted() {
    let (cluster, other) = (MockCluster::start(1), MockCluster::start(1));
    let [mut leader, helper] =
        [Party::Leader, Party::Helper].map(|party| cluster.deployment.get_profile(party).clone());
    leader.endpoints = vec![other.workers[0].url.clone()];
    let other_authority = &other.deployment.get_profile(Party::Leader).authority_pem;
    for (authority_pem, expected) in
        [(&helper.authority_pem, "invalid peer certificate"), (other_authority, "is for deployment")]
    {
        leader.authority_pem.clone_from(authority_pem);
        let deployment = Deployment::new(leader.clone(), helper.clone()).unwrap();
        let error = Connection::new(deployment, Default::default()).unwrap().get_sealing_keys().await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn endpoint_without_tls_is_refused() {
    let cluster = MockCluster::start(1);
    let [mut leader, helper] =
        [Party::Leader, Party::Helper].map(|party| cluster.deployment.get_profile(party).clone());
    leader.endpoints = vec![cluster.workers[0].url.replace("https", "http")];
    let error = Connection::new(Deployment::new(leader, helper).unwrap(), Default::default()).err().unwrap();
    assert!(error.to_string().contains("is not https://HOST[:PORT]"), "{error}");
}

#[tokio::test]
async fn expired_keys_are_refreshed_and_outlive_a_failed_refresh() {
    let mut cluster = MockCluster::start(1);
    cluster.lock().service.max_age_seconds = 0;
    let connection = cluster.connect();
    let new_id = SealingKeyId::new(compute_key_expiry(), [1; 10]);
    assert_ne!(connection.get_sealing_keys().await.unwrap().helper.value.id, new_id);
    cluster.lock().rotate_sealing_keys(new_id);
    tokio::time::sleep(REFRESH_INTERVAL).await;
    assert_eq!(connection.get_sealing_keys().await.unwrap().helper.value.id, new_id);
    cluster.workers[0].stop();
    tokio::time::sleep(REFRESH_INTERVAL).await;
    assert_eq!(connection.get_sealing_keys().await.unwrap().helper.value.id, new_id);
}

#[tokio::test]
async fn a_fetch_with_an_expired_key_is_sealed_again_to_the_current_keys() {
    let cluster = MockCluster::start(1);
    let (mut phone, _) = cluster.create_phone();
    phone.fetch_rows(&[1]).await.unwrap();
    let new_id = SealingKeyId::new(compute_key_expiry(), [1; 10]);
    cluster.lock().rotate_sealing_keys(new_id);
    cluster.lock().faults.push_back(Fault::EarlyError(ErrorCode::KeyExpired));
    tokio::time::sleep(REFRESH_INTERVAL).await;
    phone.fetch_rows(&[1]).await.unwrap();
    assert_eq!(cluster.lock().requests.last().unwrap().get_key_id(Party::Helper), new_id);
}

#[tokio::test]
async fn session_survives_while_any_discovered_worker_or_seed_is_up() {
    for surviving_index in [0, 2] {
        let mut cluster = MockCluster::start(3);
        cluster.lock().service.endpoints.remove(0);
        let (mut phone, _) = cluster.create_phone();
        phone.fetch_rows(&[1]).await.unwrap();
        (0..3).filter(|&index| index != surviving_index).for_each(|index| cluster.workers[index].stop());
        assert_eq!(phone.run_session(&create_ratings(5)).await.unwrap().ack.get_round(), Round(0));
    }
}

#[tokio::test]
async fn choices_stay_in_a_sample_of_the_weighted_workers() {
    let cluster = MockCluster::start(5);
    cluster.lock().service.endpoints[0].weight = 0;
    let options = ConnectionOptions { max_worker_count: 2, ..Default::default() };
    let connection = Connection::new(cluster.deployment.clone(), options).unwrap();
    let mut worker = connection.choose_worker(None).await.unwrap();
    assert_eq!(connection.choose_worker(None).await.unwrap(), worker, "sequential requests share a connection");
    let mut urls = HashSet::new();
    for _ in 0..100 {
        worker = connection.choose_worker(Some(&worker)).await.unwrap();
        urls.insert(worker.get_url().to_owned());
    }
    assert!(urls.len() == 2 && !urls.contains(&cluster.workers[0].url), "{urls:?}");
}

#[tokio::test]
async fn a_clone_with_its_own_sockets_stays_on_its_worker_until_that_fails() {
    let mut cluster = MockCluster::start(5);
    let (shared, log) = (cluster.connect(), Arc::new(AttemptLog::default()));
    let mut phone = open_phone(shared.with_own_sockets().with_interceptor(log.clone()), MemoryStorage::default());
    for _ in 0..10 {
        phone.fetch_rows(&[1]).await.unwrap();
        // This moves the shared choice to another worker.
        shared.choose_worker(Some(&shared.choose_worker(None).await.unwrap())).await.unwrap();
    }
    let urls: HashSet<_> = log.list_attempts(RequestKind::Fetch).into_iter().map(|attempt| attempt.url).collect();
    assert_eq!(urls.len(), 1);
    cluster.workers.iter_mut().find(|worker| urls.contains(&worker.url)).unwrap().stop();
    phone.fetch_rows(&[1]).await.unwrap();
}

#[tokio::test]
async fn unlisted_worker_is_used_only_within_the_retention() {
    for (worker_retention, expected_index) in [(Duration::ZERO, 1), (Duration::from_secs(3600), 0)] {
        let cluster = MockCluster::start(2);
        cluster.lock().service.max_age_seconds = 0;
        let second_sample = cluster.lock().service.endpoints.split_off(1);
        let options = ConnectionOptions { max_worker_count: 1, worker_retention, ..Default::default() };
        let connection = Connection::new(cluster.deployment.clone(), options).unwrap();
        assert_eq!(connection.choose_worker(None).await.unwrap().get_url(), cluster.workers[0].url);
        cluster.lock().service.endpoints = second_sample;
        tokio::time::sleep(REFRESH_INTERVAL).await;
        assert_eq!(connection.choose_worker(None).await.unwrap().get_url(), cluster.workers[expected_index].url);
    }
}

#[tokio::test]
async fn an_upload_goes_to_the_worker_of_its_fetch_although_that_is_no_longer_listed() {
    let cluster = MockCluster::start(2);
    cluster.lock().service.max_age_seconds = 0;
    let second_sample = cluster.lock().service.endpoints.split_off(1);
    let (mut phone, log) = cluster.create_phone();
    let ratings = [Rating { row: 1, value: 3.0 }];
    let input = phone.fetch_training_input(&ratings, &mut rand::make_rng()).await.unwrap();
    phone.prepare_upload(input, rand::make_rng()).await.unwrap();
    cluster.lock().service.endpoints = second_sample;
    tokio::time::sleep(REFRESH_INTERVAL).await;
    assert_eq!(phone.get_connection().choose_worker(None).await.unwrap().get_url(), cluster.workers[1].url);
    phone.flush_outbox().await.unwrap();
    assert_eq!(log.list_attempts(RequestKind::Upload)[0].url, cluster.workers[0].url);
}

#[tokio::test]
async fn public_records_are_read_and_verified() {
    let cluster = MockCluster::start(1);
    let upload_id = cluster.create_phone().0.run_session(&create_ratings(5)).await.unwrap().ack.get_upload_id();
    cluster.lock().publish_version();
    let connection = cluster.connect();
    for party in [Party::Leader, Party::Helper] {
        assert_eq!(connection.get_version(party, None).await.unwrap().record.version, Version(1));
        assert_eq!(connection.get_version(party, Some(Version(0))).await.unwrap().record.version, Version(0));
        assert_eq!(connection.get_list(party, Round(0)).await.unwrap(), [upload_id]);
        let error = connection.get_version(party, Some(Version(2))).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::NotFound));
    }

    cluster.lock().versions.swap(0, 1);
    let error = connection.get_version(Party::Helper, Some(Version(0))).await.unwrap_err();
    assert!(error.to_string().contains("got version 1, expected 0"), "{error}");
    cluster.lock().versions[1].0.record.version = Version(9);
    let error = connection.get_version(Party::Helper, None).await.unwrap_err();
    assert!(error.to_string().contains("is not the one that the co-signed header names"), "{error}");
}

#[tokio::test]
async fn a_request_is_abandoned_if_its_worker_is_out_of_service_and_answers_pings() {
    let cluster = MockCluster::start(2);
    let (mut phone, _) = cluster.create_phone();
    phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    let request = phone.get_outbox().await.unwrap().unwrap();
    // A busy machine must not delay a ping by `probe_delay`.
    let (probe_delay, connect_timeout) = (Duration::from_secs(5), Duration::from_secs(60));
    let options =
        ConnectionOptions { probe_delay, connect_timeout, response_timeout: 4 * probe_delay, ..Default::default() };
    let connection = Connection::new(cluster.deployment.clone(), options).unwrap();
    let worker = connection.choose_worker(None).await.unwrap();
    cluster.lock().service.endpoints.retain(|endpoint| endpoint.url != worker.get_url());
    cluster.lock().service.out_of_service_urls = vec![worker.get_url().into()];
    cluster.lock().faults.push_back(Fault::NoResponse);
    let message = connection.send_upload(&worker, TOKEN, &request).await.unwrap_err().to_string();
    assert!(!message.contains("response_timeout"), "the phone waits for a worker that is out of service: {message}");
    assert!(message.contains("out of service"), "{message}");
}
