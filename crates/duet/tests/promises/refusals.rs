//! A phone that is refused again and again sends its upload at most once, and only sessions cause deferrals.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::ensure;
use duet_client::{Attempt, Connection, ErrorCode, Interceptor, MemoryStorage, Phone};
use duet_ledger::Change;
use duet_local::NodeRole;
use duet_protocol::http::UPLOAD_PATH;
use duet_protocol::{Party, Request, RequestKind, Round, Version};
use tokio::time::{sleep, timeout};

use crate::raw_http::RawRequest;
use crate::support::{TestCluster, wait_until_ok};

const REFUSAL_COUNT: u64 = 5;
/// What is sent ahead of the first admission, and the heads.
const OVERHEAD_BYTES: u64 = 20_000;

#[derive(Default)]
struct RefusalCounter {
    refusal_count: AtomicU64,
    unavailable_count: AtomicU64,
    sent_bytes: AtomicU64,
}

impl Interceptor for RefusalCounter {
    fn observe_attempt(&self, attempt: &Attempt<'_>) {
        let code = attempt.error.and_then(duet_client::Error::get_code);
        self.unavailable_count.fetch_add((code == Some(ErrorCode::Unavailable)).into(), Ordering::SeqCst);
        if attempt.result.is_ok() || matches!(code, Some(ErrorCode::DeviceBusy | ErrorCode::Unavailable)) {
            self.sent_bytes.fetch_add(attempt.sent_bytes, Ordering::SeqCst);
            self.refusal_count.fetch_add(code.is_some().into(), Ordering::SeqCst);
        }
    }
}

/// Returns a new installation of the account "listener", with an upload in its outbox.
async fn install_phone(cluster: &TestCluster) -> (Phone, Arc<RefusalCounter>) {
    let counter = Arc::<RefusalCounter>::default();
    let connection = cluster.connection.with_interceptor(counter.clone());
    let mut phone = cluster.open_phone(connection, MemoryStorage::default()).unwrap();
    phone.set_token(cluster.nodes.issue_token("listener", &phone.get_public_key()));
    phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    (phone, counter)
}

/// Returns the bytes of the first [`REFUSAL_COUNT`] refused attempts, or of a few more.
async fn wait_for_refusals(counter: &RefusalCounter) -> u64 {
    wait_until_ok(async || {
        ensure!(counter.refusal_count.load(Ordering::SeqCst) >= REFUSAL_COUNT, "too few refusals");
        Ok(counter.sent_bytes.load(Ordering::SeqCst))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reinstalled_phone_sends_its_upload_once_and_is_acked_in_the_next_round() {
    let cluster = TestCluster::start(2, |_| {}).await;
    install_phone(&cluster).await.0.flush_outbox().await.unwrap();
    let (mut phone, counter) = install_phone(&cluster).await;
    let upload_bytes = Request::get_length(cluster.nodes.get_deployment().get_catalog(), RequestKind::Upload) as u64;
    let fill_round = async {
        wait_for_refusals(&counter).await;
        cluster.send_upload(&cluster.create_upload(&cluster.create_device(), 0).await).await;
    };
    assert_eq!(tokio::join!(phone.flush_outbox(), fill_round).0.unwrap().unwrap().get_round(), Round(1));
    assert!(counter.sent_bytes.load(Ordering::SeqCst) < upload_bytes + upload_bytes / 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_without_a_primary_sends_a_busy_device_elsewhere() {
    let cluster = TestCluster::start(2, |_| {}).await;
    install_phone(&cluster).await.0.flush_outbox().await.unwrap();
    let (mut phone, counter) = install_phone(&cluster).await;
    let stop_primary = async {
        wait_for_refusals(&counter).await;
        let earlier_count = counter.unavailable_count.load(Ordering::SeqCst);
        let mut nodes = cluster.nodes.list_nodes().iter();
        let primary = nodes.find(|node| node.id.party == Party::Leader && node.id.role == NodeRole::Coordinator);
        cluster.nodes.kill(primary.unwrap().id).unwrap();
        wait_until_ok(async || {
            ensure!(counter.unavailable_count.load(Ordering::SeqCst) > earlier_count, "the device is still busy");
            Ok(())
        })
        .await;
    };
    tokio::select! {
        result = phone.flush_outbox() => panic!("the flush ended with {result:?}"),
        () = stop_primary => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_cluster_receives_no_upload() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let (mut phone, counter) = install_phone(&cluster).await;
    let admin = cluster.nodes.get_admin(Party::Leader).unwrap();
    admin.configure(Change::SetPaused(true)).await.unwrap();
    // The workers learn of the pause a moment later.
    let probe = cluster.create_upload(&cluster.create_device(), 0).await;
    let first_worker = cluster.connection.choose_worker(None).await.unwrap();
    for worker in [cluster.connection.choose_worker(Some(&first_worker)).await.unwrap(), first_worker] {
        let send_probe = async || {
            let counter = Arc::<RefusalCounter>::default();
            let connection = cluster.connection.with_interceptor(counter.clone());
            connection.send_upload(&worker, &probe.token, &probe.request).await.unwrap_err();
            ensure!((1..OVERHEAD_BYTES).contains(&counter.sent_bytes.load(Ordering::SeqCst)), "the body was sent");
            Ok(())
        };
        wait_until_ok(send_probe).await;
    }
    let resume = async {
        assert!(wait_for_refusals(&counter).await < OVERHEAD_BYTES);
        admin.configure(Change::SetPaused(false)).await.unwrap();
    };
    assert_eq!(tokio::join!(phone.flush_outbox(), resume).0.unwrap().unwrap().get_round(), Round(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_lacks_workers_receives_no_upload() {
    for party in [Party::Leader, Party::Helper] {
        let cluster = TestCluster::start(2, |options| options.workers_per_operator = 2).await;
        let probe = cluster.create_upload(&cluster.create_device(), 0).await;
        let mut nodes = cluster.nodes.list_nodes().iter();
        let worker = nodes.rfind(|node| node.id.party == party && node.id.role == NodeRole::Worker).unwrap();
        cluster.nodes.kill(worker.id).unwrap();
        let send_probe = async || {
            let counter = Arc::<RefusalCounter>::default();
            let connection = cluster.connection.with_interceptor(counter.clone());
            let worker = connection.choose_worker(None).await?;
            let error = connection.send_upload(&worker, &probe.token, &probe.request).await.unwrap_err();
            ensure!(error.to_string().contains("fewer workers than its copy_count"), "{error}");
            ensure!((1..OVERHEAD_BYTES).contains(&counter.sent_bytes.load(Ordering::SeqCst)), "the body was sent");
            Ok(())
        };
        wait_until_ok(send_probe).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recommendations_defer_no_session() {
    let cluster = TestCluster::create(2, |options| options.round_deadline = Duration::from_hours(2));
    let path = cluster.nodes.get_config_path(Party::Leader);
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, config.replace("round_interval_ms = 0", "round_interval_ms = 3600000")).unwrap();
    cluster.start_nodes().await;
    let open_phone = || {
        let connection = Connection::new(cluster.nodes.get_deployment().clone(), Default::default()).unwrap();
        cluster.open_phone(connection, MemoryStorage::default()).unwrap()
    };
    for _ in 0..20 {
        open_phone().recommend(&[], &[1], 1).await.unwrap();
    }
    open_phone().run_session(&[]).await.unwrap();
    // Each worker admits one session at this pace.
    wait_until_ok(async || {
        let result = open_phone().run_session(&[]).await;
        ensure!(matches!(result, Err(duet_client::Error::Deferred(_))), "the session was not deferred");
        Ok(())
    })
    .await;
}

/// The helper stops a second after the start of a body that arrives at 16 kbit/s.
#[tokio::test(flavor = "multi_thread")]
async fn a_slow_body_is_refused_once_its_worker_cannot_ack_it() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let upload = cluster.create_upload(&cluster.create_device(), 0).await;
    let bytes = upload.request.as_bytes();
    let mut request = RawRequest::start_post(&cluster, UPLOAD_PATH, &upload.token, bytes.len()).await;
    for (second, chunk) in bytes.chunks(2000).take(16).enumerate() {
        if second == 1 {
            let helpers = cluster.nodes.list_nodes().iter().filter(|node| node.id.party == Party::Helper);
            helpers.for_each(|node| cluster.nodes.kill(node.id).unwrap());
        }
        request.write(chunk).await;
        sleep(Duration::from_secs(1)).await;
    }
    let response = timeout(Duration::from_secs(1), request.read_problem()).await;
    assert!(response.is_ok(), "the worker still reads the body");
}
