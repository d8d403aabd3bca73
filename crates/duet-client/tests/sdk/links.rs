//! The connections and bytes of a session, on slow and broken links and through a proxy.

use std::sync::Arc;
use std::time::Duration;

use duet_client::*;
use duet_protocol::{Party, Request, RequestKind};

use crate::mock::*;

fn open_logged_phone(deployment: Deployment, options: ConnectionOptions) -> (Phone, Arc<AttemptLog>) {
    let log = Arc::new(AttemptLog::default());
    let connection = Connection::new(deployment, options).unwrap().with_interceptor(log.clone());
    (open_phone(connection, MemoryStorage::default()), log)
}

fn count_session_bytes(deployment: &Deployment) -> usize {
    [RequestKind::Fetch, RequestKind::Upload]
        .map(|kind| Request::get_length(deployment.get_catalog(), kind))
        .iter()
        .sum()
}

fn contains_text(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

#[tokio::test]
async fn sessions_need_one_connection_also_when_discovery_expires() {
    let cluster = MockCluster::start(1);
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    cluster.lock().service.max_age_seconds = 0;
    cluster.lock().faults.extend([Fault::SlowResponse; 4]);
    let (mut phone, _) = open_logged_phone(deployment, ConnectionOptions::default());
    for _ in 0..2 {
        phone.run_session(&create_ratings(5)).await.unwrap();
        cluster.lock().publish_version();
    }
    assert_eq!(link.get_connection_count(), 1);
    assert!(contains_text(&link.get_sent_bytes(), "localhost"), "the server name is not the endpoint's host");
}

#[tokio::test]
async fn a_session_stays_on_its_first_worker_and_the_next_starts_at_any() {
    let cluster = MockCluster::start(4);
    let storage = MemoryStorage::default();
    let mut urls = std::collections::HashSet::new();
    for session_index in 0..20 {
        let log = Arc::new(AttemptLog::default());
        let mut phone = open_phone(cluster.connect().with_interceptor(log.clone()), storage.clone());
        phone.run_session(&create_ratings(1)).await.unwrap();
        cluster.lock().publish_version();
        let [fetch, upload] =
            [RequestKind::Fetch, RequestKind::Upload].map(|kind| log.list_attempts(kind).remove(0).url);
        assert!(fetch == upload && (session_index > 0 || fetch == cluster.workers[0].url));
        urls.insert(fetch);
    }
    assert!(urls.len() > 1, "all sessions used the endpoint in the deployment file");
}

/// The upload waits in the link's queue for longer than the silence after which a request is abandoned.
#[tokio::test]
async fn an_upload_that_is_queued_before_a_slow_link_is_sent_once() {
    let cluster = MockCluster::start(1);
    let chunk_time = Duration::from_millis(200);
    let (link, deployment) = cluster.start_link(LinkOptions { chunk_time, is_proxy: false }).await;
    let (mut phone, log) = open_logged_phone(deployment, ConnectionOptions::default());
    phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    let upload_bytes = phone.get_outbox().await.unwrap().unwrap().as_bytes().len();
    assert!(chunk_time * (upload_bytes >> 12) as u32 > Duration::from_secs(5));
    phone.flush_outbox().await.unwrap();
    assert_eq!((log.list_attempts(RequestKind::Upload).len(), link.get_connection_count()), (1, 1));
    assert!(link.get_sent_bytes().len() < upload_bytes + 5000);
}

/// The first 12 KiB of the upload take 12 s, and the phone abandons a worker after a silence of 10 s.
#[tokio::test]
async fn a_link_that_is_too_slow_for_the_early_bytes_is_not_abandoned() {
    let cluster = MockCluster::start(1);
    let (_link, deployment) =
        cluster.start_link(LinkOptions { chunk_time: Duration::from_secs(4), is_proxy: false }).await;
    let (probe_delay, connect_timeout) = (Duration::from_millis(10), Duration::from_secs(10));
    let options = ConnectionOptions { probe_delay, connect_timeout, ..Default::default() };
    let (mut phone, _) = cluster.create_phone();
    phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    let (request, connection) = (phone.get_outbox().await.unwrap().unwrap(), Connection::new(deployment, options));
    let connection = connection.unwrap();
    let worker = connection.choose_worker(None).await.unwrap();
    let result = tokio::time::timeout(Duration::from_secs(15), connection.send_upload(&worker, TOKEN, &request)).await;
    assert!(result.is_err(), "the attempt ended with {result:?}");
}

/// Sends an upload with the default `response_timeout`, while the uplink delivers nothing for `delay`. That is what TCP does while
/// it resends a packet through a long queue. Returns the number of connections that the phone has opened meanwhile.
async fn send_delayed_upload(delay: Duration, connect_timeout: Duration) -> usize {
    let cluster = MockCluster::start(1);
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    let options = ConnectionOptions { connect_timeout, ..Default::default() };
    let (mut phone, _) = open_logged_phone(deployment.clone(), options);
    phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    let request = phone.get_outbox().await.unwrap().unwrap();
    let connection = Connection::new(deployment, options).unwrap();
    let worker = connection.choose_worker(None).await.unwrap();
    let (connection_count, uplink_guard) = (link.get_connection_count(), link.block_uplink().await);
    let mut upload = std::pin::pin!(connection.send_upload(&worker, TOKEN, &request));
    tokio::time::timeout(delay, &mut upload).await.expect_err("the phone abandons a link that resends a packet");
    let new_connection_count = link.get_connection_count() - connection_count;
    drop(uplink_guard);
    upload.await.unwrap();
    new_connection_count
}

#[tokio::test]
async fn an_upload_that_the_link_delays_opens_no_second_connection() {
    assert_eq!(
        send_delayed_upload(Duration::from_secs(14), Duration::from_mins(5)).await,
        0,
        "the phone takes its link for a stalled worker"
    );
}

#[tokio::test]
async fn an_upload_outlasts_response_timeout_while_the_link_delays_its_ping() {
    assert_eq!(send_delayed_upload(Duration::from_secs(33), Duration::from_mins(5)).await, 0);
}

/// The handshake takes over a second, and far less than `connect_timeout`.
#[tokio::test]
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
async fn an_upload_outlasts_a_retransmission_before_its_first_pong() {
    send_delayed_upload(Duration::from_secs(14), ConnectionOptions::default().connect_timeout).await;
}

/// Returns the bytes that `call_count` calls send while every upload is refused after its body. The app restarts between some.
async fn measure_refused_sessions(call_count: usize) -> usize {
    let cluster = MockCluster::start(1);
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    let refusals = [Fault::Error(ErrorCode::Unavailable); 30];
    cluster.lock().faults.extend([Fault::SlowResponse].into_iter().chain(refusals));
    let connection_options = ConnectionOptions { connect_timeout: Duration::from_secs(60), ..Default::default() };
    let (connection, storage) = (Connection::new(deployment, connection_options).unwrap(), MemoryStorage::default());
    let mut phone = open_phone(connection.clone(), storage.clone());
    for index in 0..call_count {
        let error = match index % 3 {
            2 => phone.flush_outbox().await.unwrap_err(),
            _ => phone.run_session(&create_ratings(5)).await.unwrap_err(),
        };
        assert!(error.is_transient(), "{error}");
        if index % 2 == 1 {
            phone = open_phone(connection.clone(), storage.clone());
        }
    }
    let sent_bytes = link.get_sent_bytes().len();
    cluster.lock().faults.clear();
    if call_count > 1 {
        cluster.lock().publish_version();
    }
    assert!(phone.run_session(&create_ratings(5)).await.unwrap().is_resumed);
    sent_bytes
}

#[tokio::test]
async fn a_call_ends_at_max_sent_bytes_and_keeps_its_outbox() {
    let sent_bytes = measure_refused_sessions(1).await;
    assert!(sent_bytes < 700_000, "{sent_bytes} bytes");
}

#[tokio::test]
async fn repeated_calls_in_one_round_share_max_sent_bytes() {
    for call_count in [2, 12] {
        let sent_bytes = measure_refused_sessions(call_count).await;
        assert!(sent_bytes < 1_000_000, "{call_count} calls of one round sent {sent_bytes} bytes");
    }
}

#[tokio::test]
async fn a_new_version_ends_the_count_of_sent_bytes() {
    for is_prepared in [false, true] {
        let (cluster, storage) = (MockCluster::start(1), MemoryStorage::default());
        let mut phone = open_phone(cluster.connect(), storage.clone());
        if is_prepared {
            phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
        } else {
            cluster.lock().faults.push_back(Fault::SlowResponse);
        }
        cluster.lock().faults.extend([Fault::Error(ErrorCode::Unavailable); 30]);
        phone.run_session(&create_ratings(5)).await.unwrap_err();
        drop(phone);
        cluster.lock().publish_version();
        cluster.lock().faults.truncate(2);
        assert!(open_phone(cluster.connect(), storage).run_session(&create_ratings(5)).await.unwrap().is_resumed);
    }
}

#[tokio::test]
async fn cancelled_calls_of_a_reopened_phone_share_max_sent_bytes() {
    let (cluster, storage) = (MockCluster::start(1), MemoryStorage::default());
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    open_phone(cluster.connect(), storage.clone()).prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    cluster.lock().faults.extend([Fault::NoResponse; 30]);
    for _ in 0..12 {
        let connection = Connection::new(deployment.clone(), ConnectionOptions::default()).unwrap();
        let (mut phone, request_count) = (open_phone(connection, storage.clone()), cluster.lock().requests.len());
        let wait_for_request = async {
            while cluster.lock().requests.len() == request_count {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            result = phone.flush_outbox() => assert!(matches!(result, Err(Error::SendLimit { .. })), "{result:?}"),
            () = wait_for_request => {}
        }
    }
    let sent_bytes = link.get_sent_bytes().len();
    assert!((500_000..1_000_000).contains(&sent_bytes), "{sent_bytes} bytes");
}

#[tokio::test]
async fn a_silently_dropped_connection_is_replaced_before_the_response_timeout() {
    let cluster = MockCluster::start(1);
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    let (probe_delay, connect_timeout) = (Duration::from_millis(50), Duration::from_secs(1));
    let options = ConnectionOptions {
        probe_delay,
        connect_timeout,
        response_timeout: Duration::from_hours(1),
        ..Default::default()
    };
    let (mut phone, log) = open_logged_phone(deployment, options);
    phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    link.drop_connections();
    phone.flush_outbox().await.unwrap();
    assert_eq!(log.list_results(RequestKind::Upload), [Err(Outcome::Unknown), Ok(Some(Round(0)))]);
}

#[tokio::test]
async fn a_refusal_costs_no_body_and_the_retry_takes_a_new_connection() {
    let cluster = MockCluster::start(1);
    let (link, deployment) = cluster.start_link(LinkOptions::default()).await;
    let max_bytes = count_session_bytes(&deployment) + 2 * (12 << 10) + 20 * 1000;
    let refusals = [Fault::EarlyError(ErrorCode::Unavailable); 8];
    cluster.lock().faults.extend(refusals.into_iter().chain([Fault::SlowResponse]).chain(refusals));
    let (mut phone, log) = open_logged_phone(deployment, ConnectionOptions::default());
    phone.run_session(&create_ratings(5)).await.unwrap();
    assert_eq!(log.list_results(RequestKind::Upload)[..8], [Err(Outcome::Refused); 8]);
    assert!(link.get_sent_bytes().len() < max_bytes, "{} bytes", link.get_sent_bytes().len());
    assert_eq!(link.get_connection_count(), 17);
}

#[tokio::test]
async fn a_session_passes_through_an_http_proxy() {
    let cluster = MockCluster::start(1);
    let link = Link::start(&cluster.workers[0].url, LinkOptions { is_proxy: true, ..LinkOptions::default() }).await;
    let connect = |url: &str| Connection::new_with_proxy(cluster.deployment.clone(), Default::default(), Some(url));
    let connection = connect(&link.url.replace("https://", "http://user:secret@")).unwrap();
    open_phone(connection, MemoryStorage::default()).run_session(&create_ratings(5)).await.unwrap();
    let sent_bytes = link.get_sent_bytes();
    assert!(sent_bytes.starts_with(cluster.workers[0].url.replace("https://", "CONNECT ").as_bytes()));
    assert!(contains_text(&sent_bytes, "Basic dXNlcjpzZWNyZXQ=") && !contains_text(&sent_bytes, TOKEN));
    assert!(sent_bytes.len() > count_session_bytes(&cluster.deployment));

    let message = connect("socks5://user:secret@localhost").err().unwrap().to_string();
    assert!(message.contains("proxy_url") && !message.contains("secret"), "{message}");
}
