//! An upload omits the levels that its fetch has sent, and a worker that has lost them costs only a resend.

use std::sync::Arc;

use duet_client::{
    Attempt, Error, ErrorCode, Interceptor, MemoryStorage, Phone, PreparedUpload, Rating, TrainingInput,
};
use duet_dpf::LANE_COUNT;
use duet_local::NodeRole;
use duet_protocol::{Party, Request, RequestKind, Round};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::range_check::{list_nodes, restart_nodes, sum_metric};
use crate::support::TestCluster;

/// How an upload was sent.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Transfer {
    WithoutSharedLevels,
    CacheMiss,
    Whole,
}

/// Omits the attempts that were refused for another cause than the tree.
#[derive(Default)]
struct TransferLog(Mutex<Vec<Transfer>>);

impl Interceptor for TransferLog {
    fn observe_attempt(&self, attempt: &Attempt<'_>) {
        let transfer = match attempt.error.map(Error::get_code) {
            _ if attempt.request.get_header().kind == RequestKind::Fetch => return,
            Some(Some(ErrorCode::UnknownTree)) => Transfer::CacheMiss,
            Some(_) => return,
            None if attempt.sent_bytes < attempt.request.as_bytes().len() as u64 => Transfer::WithoutSharedLevels,
            None => Transfer::Whole,
        };
        self.0.lock().push(transfer);
    }
}

struct Session {
    phone: Phone,
    log: Arc<TransferLog>,
    input: TrainingInput,
    upload: PreparedUpload,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_is_exact_however_the_shared_levels_of_its_uploads_arrived() {
    let cluster = TestCluster::start(4, |options| options.workers_per_operator = 1).await;
    let mut updates = Vec::new();
    let mut deliver = async |mut session: Session, expected: &[Transfer]| {
        session.phone.flush_outbox().await.unwrap();
        assert_eq!(*session.log.0.lock(), expected);
        updates.push((session.upload.upload_id, session.upload.rows));
    };
    deliver(start_session(&cluster, MemoryStorage::default()).await, &[Transfer::WithoutSharedLevels]).await;

    let mut session = start_session(&cluster, MemoryStorage::default()).await;
    session.phone.fetch_rows(&[1]).await.unwrap();
    deliver(session, &[Transfer::CacheMiss, Transfer::Whole]).await;

    let storage = MemoryStorage::default();
    let mut session = start_session(&cluster, storage.clone()).await;
    session.phone = cluster.open_phone(session.phone.get_connection().clone(), storage).unwrap();
    deliver(session, &[Transfer::Whole]).await;

    // A second upload from one input gets a new tree.
    let mut session = start_session(&cluster, MemoryStorage::default()).await;
    let first_request = session.phone.get_outbox().await.unwrap().unwrap();
    session.phone = cluster.open_phone(session.phone.get_connection().clone(), MemoryStorage::default()).unwrap();
    session.upload = session.phone.prepare_fetched_rows(&session.input, session.upload.rows).await.unwrap();
    let get_tree_id = |request: Request| request.get_tree_id(cluster.nodes.get_deployment().get_catalog());
    assert_ne!(get_tree_id(session.phone.get_outbox().await.unwrap().unwrap()), get_tree_id(first_request));
    deliver(session, &[Transfer::Whole]).await;

    cluster.check_round(Round(0), &updates).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_relays_uploads_without_their_shared_levels_unless_the_helper_has_lost_them() {
    const SESSION_COUNT: usize = 12;
    let cluster = TestCluster::start(2 * SESSION_COUNT as u32, |options| options.workers_per_operator = 3).await;
    let catalog = cluster.nodes.get_deployment().get_catalog();
    let start_sessions = || join_all([(); SESSION_COUNT].map(|()| start_session(&cluster, MemoryStorage::default())));
    let deliver = async |mut session: Session| {
        session.phone.flush_outbox().await.unwrap();
        (session.upload.upload_id, session.upload.rows)
    };
    let mut updates = join_all(start_sessions().await.into_iter().map(deliver)).await;
    // Either shows an omission. A holder makes no call for its own levels, and a hedged call repeats a segment.
    let count_received_bytes = async |link: &str, method: &str| {
        let name = format!("duet_network_bytes_total{{link=\"{link}\",method=\"{method}\",direction=\"received\"}}");
        sum_metric(&cluster, Party::Helper, &name).await
    };
    assert!(
        count_received_bytes("own", "TakeLevels").await >= Request::locate_shared_levels(catalog).len()
            || count_received_bytes("peer", "RelaySegment").await
                < SESSION_COUNT * Request::get_stored_length(catalog, &[])
    );

    let sessions = start_sessions().await;
    restart_nodes(&cluster, list_nodes(&cluster, NodeRole::Worker).filter(|node| node.id.party == Party::Helper));
    cluster.nodes.wait_until_ready().await.unwrap();
    updates.extend(join_all(sessions.into_iter().map(deliver)).await);
    cluster.check_round(Round(0), &updates).await;
}

/// Fetches two rows, and puts an update of one into the outbox.
async fn start_session(cluster: &TestCluster, storage: MemoryStorage) -> Session {
    let log = Arc::new(TransferLog::default());
    let mut phone = cluster.open_phone(cluster.connection.with_interceptor(log.clone()), storage).unwrap();
    let ratings = [7, 4242].map(|row| Rating { row, value: 3.0 });
    let input = phone.fetch_training_input(&ratings, &mut rand::make_rng()).await.unwrap();
    let upload = phone.prepare_fetched_rows(&input, vec![(4242, [5; LANE_COUNT])]).await.unwrap();
    Session { phone, log, input, upload }
}
