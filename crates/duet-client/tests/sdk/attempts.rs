//! The result of each kind of failed attempt, and what the phone does next.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use duet_client::*;
use duet_model::{NoiseSettings, Settings};
use duet_protocol::{Party, Request, RequestKind};
use futures::{FutureExt, StreamExt, stream};

use crate::mock::*;

const ACKED: Result<Option<Round>, Outcome> = Ok(Some(Round(0)));

async fn prepare_upload(phone: &mut Phone) -> UploadId {
    phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap().upload_id
}

async fn send_outbox(phone: &Phone, connection: &Connection) -> Result<VerifiedAck, Error> {
    let (worker, request) = (connection.choose_worker(None).await?, phone.get_outbox().await?.unwrap());
    connection.send_upload(&worker, TOKEN, &request).await
}

#[tokio::test]
async fn upload_is_resent_unchanged_until_a_valid_ack_arrives() {
    let (cluster, log, mut options) =
        (MockCluster::start(2), std::sync::Arc::new(AttemptLog::default()), create_phone_options());
    // Nine whole attempts exceed the default.
    options.retry.max_sent_bytes = 2_000_000;
    let mut phone = open_phone_with(cluster.connect().with_interceptor(log.clone()), MemoryStorage::default(), options);
    let upload_id = prepare_upload(&mut phone).await;
    let cases = [
        (Fault::Error(ErrorCode::Overloaded), Outcome::Refused),
        (Fault::Error(ErrorCode::DeviceBusy), Outcome::Refused),
        (Fault::Error(ErrorCode::NoVerdict), Outcome::Unknown),
        (Fault::ForgedSignature, Outcome::Unknown),
        (Fault::WrongUpload, Outcome::Unknown),
        (Fault::LostResponse, Outcome::Unknown),
        (Fault::BadGateway, Outcome::Unknown),
        (Fault::OversizedResponse, Outcome::Unknown),
    ];
    cluster.lock().faults.extend(cases.map(|(fault, _)| fault));

    assert_eq!(phone.flush_outbox().await.unwrap().unwrap().get_upload_id(), upload_id);
    assert!(phone.flush_outbox().await.unwrap().is_none());

    let expected: Vec<_> = cases.iter().map(|(_, outcome)| Err(*outcome)).chain([ACKED]).collect();
    assert_eq!(log.list_results(RequestKind::Upload), expected);
    let attempts = log.list_attempts(RequestKind::Upload);
    assert_ne!(attempts[0].url, attempts[1].url);
    let operators = cluster.lock();
    assert!(operators.requests.windows(2).all(|pair| pair[0].as_bytes() == pair[1].as_bytes()));
    assert_eq!(operators.lists, [[upload_id]]);
}

#[tokio::test]
async fn only_final_errors_empty_the_outbox() {
    let cluster = MockCluster::start(1);
    for (code, is_kept) in [
        (ErrorCode::Malformed, false),
        (ErrorCode::InvalidProof, false),
        (ErrorCode::Expired, false),
        (ErrorCode::ListsDeleted, false),
        (ErrorCode::Unauthorized, true),
        (ErrorCode::TokenExpired, true),
        (ErrorCode::Unavailable, true),
        (ErrorCode::NoVerdict, true),
    ] {
        let mut phone = cluster.create_phone_without_retries();
        prepare_upload(&mut phone).await;
        cluster.lock().faults.push_back(Fault::Error(code));
        assert_eq!(phone.flush_outbox().await.unwrap_err().get_code(), Some(code));
        assert_eq!(phone.get_outbox().await.unwrap().is_some(), is_kept, "{code:?}");
    }
}

#[tokio::test]
async fn an_unrecognized_code_is_handled_by_its_outcome() {
    let cluster = MockCluster::start(1);
    let (mut phone, log) = cluster.create_phone();
    prepare_upload(&mut phone).await;
    cluster.lock().faults.extend(["refused", "unknown", "a_later_outcome", "rejected"].map(Fault::UnrecognizedCode));
    let error = phone.flush_outbox().await.unwrap_err();
    assert!(error.ends_upload() && !error.is_transient() && error.to_string().contains("the cause"), "{error}");
    let expected = [Outcome::Refused, Outcome::Unknown, Outcome::Unknown, Outcome::Rejected];
    assert_eq!(log.list_results(RequestKind::Upload), expected.map(Err));
    assert!(phone.get_outbox().await.unwrap().is_none());
}

#[tokio::test]
async fn false_rejections_do_not_extend_max_session_count() {
    let noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 2 });
    assert_eq!(list_changes_after_false_rejections(noise).await, [true, true, false, false]);
}

#[tokio::test]
async fn false_rejections_collect_no_second_contribution_to_a_rare_row() {
    assert_eq!(list_changes_after_false_rejections(None).await, [true, false, false, false]);
}

/// Runs 4 sessions whose uploads are applied but reported as rejected, and returns whether each changed the rated row.
async fn list_changes_after_false_rejections(noise: Option<NoiseSettings>) -> Vec<bool> {
    let cluster = MockCluster::start_with_settings(1, Settings { noise, ..Settings::default() });
    let (mut phone, ratings) = (cluster.create_phone().0, create_ratings(1));
    for _ in 0..4 {
        // The first fault goes to the fetch, on which it has no effect.
        cluster.lock().faults.extend([Fault::FalseRejection; 2]);
        assert_eq!(phone.run_session(&ratings).await.unwrap_err().get_outcome(), Outcome::Rejected);
        cluster.lock().publish_version();
    }
    let rated_row = ratings[0].row as usize;
    cluster.lock().versions.windows(2).map(|pair| pair[0].1[rated_row] != pair[1].1[rated_row]).collect()
}

#[tokio::test]
async fn new_token_delivers_the_same_upload() {
    let cluster = MockCluster::start(1);
    let (mut phone, log) = cluster.create_phone();
    let upload_id = prepare_upload(&mut phone).await;
    phone.set_token("old-token");
    let error = phone.flush_outbox().await.unwrap_err();
    assert!(error.requires_new_token() && !error.is_transient(), "{error}");
    phone.set_token(TOKEN);
    assert_eq!(phone.flush_outbox().await.unwrap().unwrap().get_upload_id(), upload_id);
    assert_eq!(log.list_results(RequestKind::Upload), [Err(Outcome::Refused), ACKED]);
}

#[tokio::test]
async fn retry_after_beyond_the_timeout_ends_the_retries() {
    let cluster = MockCluster::start(1);
    let retry = RetryPolicy { timeout: Duration::from_secs(4), ..Default::default() };
    let mut phone =
        open_phone_with(cluster.connect(), MemoryStorage::default(), PhoneOptions { retry, ..create_phone_options() });
    prepare_upload(&mut phone).await;
    cluster.lock().faults.push_back(Fault::Error(ErrorCode::DiskFull));
    let error = phone.flush_outbox().await.unwrap_err();
    assert!(matches!(error, Error::Server { retry_after: Some(delay), .. } if delay.as_secs() == 5), "{error}");
}

#[tokio::test]
async fn invalid_fetch_responses_yield_no_rows() {
    let cluster = MockCluster::start(1);
    cluster.lock().publish_version();
    for (fault, min_version, expected) in [
        (Fault::StaleVersion, 1, "from version 0, expected at least 1"),
        (Fault::StaleHelper, 0, "the fetch answer failed verification"),
        (Fault::AlteredAnswer(Party::Leader, 0), 0, "the fetch answer failed verification"),
        (Fault::AlteredAnswer(Party::Helper, 48_647), 0, "the fetch answer failed verification"),
        (Fault::ForgedSignature, 0, "invalid signature on the block header"),
        (Fault::OversizedResponse, 0, "length limit exceeded"),
    ] {
        let mut phone = cluster.create_phone_without_retries();
        phone.raise_min_version(Version(min_version)).await.unwrap();
        cluster.lock().faults.push_back(fault);
        let error = phone.fetch_rows(&[1]).await.err().unwrap();
        assert!(error.to_string().contains(expected), "{fault:?}: {error}");
        assert_eq!(phone.get_min_version().await.unwrap(), Version(min_version));
    }
}

#[tokio::test]
async fn fetch_gets_a_new_key_after_an_altered_answer_but_not_after_a_refusal() {
    let cluster = MockCluster::start(2);
    let (mut phone, _) = cluster.create_phone();
    cluster.lock().faults.extend([Fault::Error(ErrorCode::Overloaded), Fault::AlteredAnswer(Party::Helper, 5)]);
    let rows = phone.fetch_rows(&[1]).await.unwrap().rows;
    let operators = cluster.lock();
    assert_eq!(rows, [Some(operators.list_served_rows()[1])]);
    let [refused, altered, accepted] = operators.list_requests(RequestKind::Fetch)[..] else {
        panic!("expected 3 fetches")
    };
    assert!(refused.as_bytes() == altered.as_bytes());
    assert_ne!(altered.get_upload_id(), accepted.get_upload_id());
}

#[tokio::test]
async fn failed_handshake_is_refused() {
    let mut cluster = MockCluster::start(1);
    let (mut phone, _) = cluster.create_phone();
    prepare_upload(&mut phone).await;
    cluster.workers[0].stop();
    let error = send_outbox(&phone, &cluster.connect()).await.unwrap_err();
    assert_eq!(error.get_outcome(), Outcome::Refused, "{error}");
}

#[tokio::test]
async fn paused_worker_is_unknown_on_an_open_connection_and_refused_on_a_new_one() {
    let mut cluster = MockCluster::start(1);
    let (probe_delay, connect_timeout) = (Duration::from_millis(50), Duration::from_secs(1));
    let options = ConnectionOptions { probe_delay, connect_timeout, ..Default::default() };
    let connection = Connection::new(cluster.deployment.clone(), options).unwrap();
    let mut phone = open_phone(connection.clone(), MemoryStorage::default());
    prepare_upload(&mut phone).await;
    cluster.workers[0].pause();
    for (outcome, expected) in [(Outcome::Unknown, "stopped responding"), (Outcome::Refused, "connect_timeout=1s")] {
        let error = send_outbox(&phone, &connection).await.unwrap_err();
        assert!(error.get_outcome() == outcome && error.to_string().contains(expected), "{error}");
    }
}

/// If the link were taken for the cause, `response_timeout` would end the attempt first.
#[tokio::test]
async fn paused_worker_gets_no_extension_while_another_answers() {
    let mut cluster = MockCluster::start(2);
    let [probe_delay, connect_timeout, response_timeout] = [50, 2000, 3500].map(Duration::from_millis);
    let options = ConnectionOptions { probe_delay, connect_timeout, response_timeout, ..Default::default() };
    let connection = Connection::new(cluster.deployment.clone(), options).unwrap();
    let mut phone = open_phone(connection.clone(), MemoryStorage::default());
    prepare_upload(&mut phone).await;
    let chosen = connection.choose_worker(None).await.unwrap();
    cluster.workers.iter_mut().find(|worker| worker.url == chosen.get_url()).unwrap().pause();
    let error = send_outbox(&phone, &connection).await.unwrap_err();
    assert!(error.to_string().contains("stopped responding"), "{error}");
}

#[tokio::test]
async fn responsive_worker_has_until_the_response_timeout() {
    let cluster = MockCluster::start(1);
    let (mut phone, _) = cluster.create_phone();
    prepare_upload(&mut phone).await;
    let (probe_delay, connect_timeout) = (Duration::from_millis(20), Duration::from_secs(60));
    let options = ConnectionOptions { probe_delay, connect_timeout, ..Default::default() };

    cluster.lock().faults.push_back(Fault::SlowResponse);
    let connection = Connection::new(cluster.deployment.clone(), options).unwrap();
    assert_eq!(send_outbox(&phone, &connection).await.unwrap().get_round(), Round(0));

    cluster.lock().faults.push_back(Fault::NoResponse);
    let options = ConnectionOptions { response_timeout: Duration::from_millis(200), ..options };
    let error = send_outbox(&phone, &Connection::new(cluster.deployment.clone(), options).unwrap()).await.unwrap_err();
    assert!(error.get_outcome() == Outcome::Unknown && error.to_string().contains("response_timeout"), "{error}");
}

#[tokio::test]
async fn a_request_is_abandoned_once_its_worker_is_out_of_service() {
    let cluster = MockCluster::start(2);
    let (mut phone, _) = cluster.create_phone();
    prepare_upload(&mut phone).await;
    let (probe_delay, connect_timeout) = (Duration::from_millis(20), Duration::from_secs(60));
    let options = ConnectionOptions { probe_delay, connect_timeout, ..Default::default() };
    let connection = Connection::new(cluster.deployment.clone(), options).unwrap();
    let worker = connection.choose_worker(None).await.unwrap();
    cluster.lock().service.endpoints.retain(|endpoint| endpoint.url != worker.get_url());
    cluster.lock().service.out_of_service_urls = vec![worker.get_url().into()];
    cluster.lock().faults.push_back(Fault::Stall);
    let error = send_outbox(&phone, &connection).await.unwrap_err();
    assert!(error.get_outcome() == Outcome::Unknown && error.to_string().contains("out of service"), "{error}");
    assert_ne!(connection.choose_worker(None).await.unwrap(), worker);
}

#[tokio::test]
async fn worker_with_a_longer_silence_is_chosen_less_often() {
    let cluster = MockCluster::start(2);
    let (mut phone, _) = cluster.create_phone();
    prepare_upload(&mut phone).await;
    let request = phone.get_outbox().await.unwrap().unwrap();
    let limit = Duration::from_secs(3600);
    let options = ConnectionOptions { connect_timeout: limit, probe_delay: limit, ..Default::default() };
    let connection = Connection::new(cluster.deployment.clone(), options).unwrap();
    let silent_worker = connection.choose_worker(None).await.unwrap();
    let busy_worker = connection.choose_worker(Some(&silent_worker)).await.unwrap();
    let start_upload = |worker| {
        let mut upload = Box::pin(connection.send_upload(worker, TOKEN, &request));
        // The attempt is in progress from its first poll, and is not polled again.
        assert!((&mut upload).now_or_never().is_none());
        upload
    };
    let _first_upload = start_upload(&silent_worker);
    tokio::time::sleep(Duration::from_secs(1)).await;
    let _later_uploads = [start_upload(&busy_worker), start_upload(&busy_worker)];

    let mut silent_count = 0;
    for _ in 0..1000 {
        silent_count += usize::from(connection.choose_worker(None).await.unwrap() == silent_worker);
    }
    assert!(silent_count < 500, "the better of two draws is the silent worker {silent_count} times, expected 250");
}

enum Uplink {
    Slow,
    CutAfterHalf,
    LosesResponse,
}

impl Interceptor for Uplink {
    fn wrap_body(&self, request: &Request, body: BodyStream) -> BodyStream {
        let bytes = request.as_bytes();
        match self {
            Self::Slow => {
                let chunks: Vec<_> = bytes.chunks(16 << 10).map(Bytes::copy_from_slice).collect();
                let delay_chunk = |chunk| async {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    Ok(chunk)
                };
                stream::iter(chunks).then(delay_chunk).boxed()
            }
            Self::CutAfterHalf => {
                stream::iter([Ok(bytes.slice(..bytes.len() / 2)), Err(io::Error::other("cut"))]).boxed()
            }
            Self::LosesResponse => body,
        }
    }

    fn check_response(&self, _: &Request) -> io::Result<()> {
        if matches!(self, Self::LosesResponse) { Err(io::Error::other("lost")) } else { Ok(()) }
    }
}

#[tokio::test]
async fn interceptor_alters_attempts() {
    let cluster = MockCluster::start(1);
    let (mut phone, _) = cluster.create_phone();
    prepare_upload(&mut phone).await;
    for (uplink, expected, listed_count) in [
        (Uplink::CutAfterHalf, Err(Outcome::Unknown), 0),
        (Uplink::LosesResponse, Err(Outcome::Unknown), 1),
        (Uplink::Slow, Ok(Round(0)), 1),
    ] {
        let result = send_outbox(&phone, &phone.get_connection().with_interceptor(Arc::new(uplink))).await;
        assert_eq!(result.map(|ack| ack.get_round()).map_err(|error| error.get_outcome()), expected);
        assert_eq!(cluster.lock().lists[0].len(), listed_count);
    }
}

#[tokio::test]
async fn cancelled_attempt_is_observed_as_unknown() {
    let cluster = MockCluster::start(1);
    let (mut phone, log) = cluster.create_phone();
    prepare_upload(&mut phone).await;
    cluster.lock().faults.push_back(Fault::NoResponse);
    let wait_for_arrival = async {
        while cluster.lock().requests.is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        result = phone.flush_outbox() => panic!("the flush ended with {result:?}"),
        () = wait_for_arrival => {}
    }
    phone.flush_outbox().await.unwrap();
    assert_eq!(log.list_results(RequestKind::Upload), [Err(Outcome::Unknown), ACKED]);
}
