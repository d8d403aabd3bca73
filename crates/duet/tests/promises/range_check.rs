//! The range check and the device limit: an upload that breaks the rule is rejected before its ack, and no other is.

use anyhow::ensure;
use duet_client::{Error, ErrorCode, Outcome};
use duet_config::PARTIES;
use duet_dpf::{LANE_COUNT, Row};
use duet_ledger::{Approval, CosignedChange};
use duet_local::{LocalOptions, Node, NodeRole};
use duet_model::{ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, MAX_FULLY_CHECKED_ROWS, NoiseSettings, Rule};
use duet_protocol::{MutableParameters, Party, Round, Version};
use duet_server::api::RelaySegment;
use duet_server::{MemoryFault, MemoryRegion, Segment};
use duet_transport::{Role, Side};
use futures::future::join_all;
use rand::RngExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::{CATALOG_ROWS, Device, TIMEOUT, TestCluster, Upload, wait_until_ok};

const ROUND_SIZE: u32 = 3;
/// Every honest upload contributes to these rows.
const POPULAR_ROWS: [u32; 8] = [0, 1, 700, 1023, 1024, 3000, 5000, CATALOG_ROWS - 1];
/// The first byte of a decoded key's payloads, which the sparsity check does not cover.
const PAYLOAD_OFFSET: u64 = 32;

type Rows = Vec<(u32, Row)>;

async fn start_cluster(configure: impl FnOnce(&mut LocalOptions)) -> TestCluster {
    let cluster = TestCluster::create(ROUND_SIZE, |options| {
        options.parameters.learning.rule = Rule::BuiltIn;
        configure(options);
    });
    for node in cluster.nodes.list_nodes() {
        cluster.nodes.extend_environment(node.id, [("DUET_ALLOW_MEMORY_FAULTS", "true".into())]);
    }
    cluster.start_nodes().await;
    cluster
}

/// Gives each operator serving and evaluating workers.
fn use_roles(options: &mut LocalOptions) {
    (options.workers_per_operator, options.min_workers_for_roles) = (4, 4);
}

/// Checks only the public rows and the secret sample of a large catalog.
fn use_sampled_check(options: &mut LocalOptions) {
    (options.parameters.catalog_rows, options.parameters.options.checks_every_row) =
        (MAX_FULLY_CHECKED_ROWS + 1, Some(false));
}

/// Returns a row that every built-in rule can send, but for its activity lane in the differential-privacy mode.
fn create_honest_row() -> Row {
    let mut row = [0; LANE_COUNT];
    row[..DIMENSION].fill_with(|| if rand::random() { 1 } else { -1 });
    row[BIAS_LANE..=ACTIVITY_LANE].fill(1);
    row
}

fn create_honest_rows() -> Rows {
    POPULAR_ROWS.map(|index| (index, create_honest_row())).into()
}

/// Returns one row whose `lane` has `value`.
fn forge_lane(index: u32, lane: usize, value: i32) -> Rows {
    let mut row = create_honest_row();
    row[lane] = value;
    vec![(index, row)]
}

async fn seal_rows(cluster: &TestCluster, device: &Device, base_version: u64, rows: Rows) -> Upload {
    let catalog = cluster.nodes.get_deployment().get_catalog();
    let (shares, dropped_rows) = duet_dpf::generate_update(catalog, &rows, &mut rand::rng()).unwrap();
    assert!(dropped_rows.is_empty());
    Upload { request: cluster.seal_shares(device, base_version, &shares).await, token: device.token.clone(), rows }
}

/// Returns the first answer that an attempt in the same epoch would not change.
async fn send_until_decided(cluster: &TestCluster, upload: &Upload) -> Result<Round, Error> {
    wait_until_ok(async || {
        let worker = cluster.connection.choose_worker(None).await?;
        match cluster.connection.send_upload(&worker, &upload.token, &upload.request).await {
            Err(error) if error.is_transient() && error.get_code() != Some(ErrorCode::DeviceLimit) => Err(error),
            result => Ok(result.map(|ack| ack.get_round())),
        }
    })
    .await
}

async fn assert_out_of_range(cluster: &TestCluster, upload: &Upload) {
    let error = send_until_decided(cluster, upload).await.expect_err("a forgery was acked");
    assert_eq!((error.get_code(), error.get_outcome()), (Some(ErrorCode::OutOfRange), Outcome::Rejected), "{error}");
    assert!(error.to_string().contains("range check"), "{error}");
}

async fn assert_deferred(cluster: &TestCluster, upload: &Upload) {
    let error = send_until_decided(cluster, upload).await.expect_err("an upload beyond the limit was acked");
    assert_eq!((error.get_code(), error.get_outcome()), (Some(ErrorCode::DeviceLimit), Outcome::Refused), "{error}");
    assert!(error.get_retry_window().is_some() && !error.ends_upload(), "{error}");
}

async fn assert_forgeries_are_rejected(cluster: &TestCluster, base_version: u64, forgeries: Vec<Rows>) {
    let reject = async |rows| {
        let upload = seal_rows(cluster, &cluster.create_device(), base_version, rows).await;
        assert_out_of_range(cluster, &upload).await;
        assert_out_of_range(cluster, &upload).await;
    };
    join_all(forgeries.into_iter().map(reject)).await;
}

/// Fills `round`, which already holds `uploads`, with new devices, and checks that it adds exactly those.
async fn complete_round(cluster: &TestCluster, round: u64, uploads: &[&Upload]) {
    let mut updates =
        Vec::from_iter(uploads.iter().map(|upload| (upload.request.get_upload_id(), upload.rows.clone())));
    while updates.len() < ROUND_SIZE as usize {
        let upload = seal_rows(cluster, &cluster.create_device(), round, create_honest_rows()).await;
        assert_eq!(cluster.send_upload(&upload).await, Round(round));
        updates.push((upload.request.get_upload_id(), upload.rows));
    }
    cluster.check_round(Round(round), &updates).await;
}

pub fn list_nodes(cluster: &TestCluster, role: NodeRole) -> impl Iterator<Item = &Node> {
    cluster.nodes.list_nodes().iter().filter(move |node| node.id.role == role)
}

pub fn restart_nodes<'a>(cluster: &TestCluster, nodes: impl Iterator<Item = &'a Node>) {
    let nodes = Vec::from_iter(nodes);
    nodes.iter().for_each(|node| cluster.nodes.kill(node.id).unwrap());
    nodes.iter().for_each(|node| cluster.nodes.start(node.id).unwrap());
}

/// Returns the sum of the metric `name`, which includes its labels, over the workers of `party`.
pub async fn sum_metric(cluster: &TestCluster, party: Party, name: &str) -> usize {
    let mut sum = 0;
    for worker in list_nodes(cluster, NodeRole::Worker).filter(|node| node.id.party == party) {
        let (mut stream, mut page) = (TcpStream::connect(worker.monitor).await.unwrap(), String::new());
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
        stream.read_to_string(&mut page).await.unwrap();
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        sum += value.map_or(0, |value| value.parse::<f64>().unwrap() as usize);
    }
    sum
}

async fn count_range_failures(cluster: &TestCluster, party: Party) -> usize {
    sum_metric(cluster, party, "duet_failed_checks_total{check=\"range\"}").await
}

async fn assert_round_excludes_forgeries(configure: impl FnOnce(&mut LocalOptions)) {
    let cluster = start_cluster(configure).await;
    let garbage = (0..300).map(|index| (index * 19, std::array::from_fn(|_| rand::rng().random()))).collect();
    let forgeries = vec![
        garbage,
        forge_lane(17, ACTIVITY_LANE, 100),
        forge_lane(17, ACTIVITY_LANE, -100),
        forge_lane(17, ACTIVITY_LANE, 1 << 16),
        forge_lane(17, COUNT_LANE, 1000),
        forge_lane(17, BIAS_LANE, 1 << 20),
        forge_lane(17, 3, 1 << 20),
        forge_lane(17, LANE_COUNT - 1, 1),
    ];
    let forgery_count = forgeries.len();
    // Honest uploads share their segments with the forgeries.
    let honest = seal_rows(&cluster, &cluster.create_device(), 0, create_honest_rows()).await;
    tokio::join!(assert_forgeries_are_rejected(&cluster, 0, forgeries), cluster.send_upload(&honest));
    for party in PARTIES {
        assert!(count_range_failures(&cluster, party).await >= 2 * forgery_count, "the {party:?}'s metric");
    }
    complete_round(&cluster, 0, &[&honest]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_of_4_bits_are_exact_for_any_values_that_the_check_admits() {
    const ROW_COUNT: u32 = 70_000;
    let cluster = start_cluster(|options| {
        (options.parameters.learning.rule, options.parameters.catalog_rows) = (Rule::Ranking, ROW_COUNT);
    })
    .await;
    let count_rows = async |pass: &str, bits: u32| {
        let name = format!("duet_evaluated_rows_total{{pass=\"{pass}\",bits=\"{bits}\"}}");
        sum_metric(&cluster, Party::Leader, &name).await
    };
    for round in 0..2 {
        complete_round(&cluster, round, &[]).await;
    }
    assert_forgeries_are_rejected(&cluster, 2, vec![forge_lane(9, ACTIVITY_LANE, 100)]).await;
    // The checksum corrects a lane of 15. An even lane beside an odd one in its pair needs a further pass.
    for (round, value, has_further_pass) in [(2, 15, false), (3, 2, true)] {
        let upload = seal_rows(&cluster, &cluster.create_device(), round, forge_lane(9 + round as u32, 3, value)).await;
        assert_eq!(cluster.send_upload(&upload).await, Round(round));
        complete_round(&cluster, round, &[&upload]).await;
        assert_eq!(count_rows("widened", 32).await > 0, has_further_pass, "round={round}");
    }
    assert!(count_rows("predicted", 4).await >= 2 * (ROW_COUNT as usize - POPULAR_ROWS.len()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forgery_is_rejected_and_changes_nothing() {
    assert_round_excludes_forgeries(|_| {}).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forgery_is_rejected_with_roles_and_under_the_ranking_rule() {
    assert_round_excludes_forgeries(|options| {
        use_roles(options);
        options.parameters.learning.rule = Rule::Ranking;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_differential_privacy_mode_checks_every_row_of_a_large_catalog() {
    let cluster = start_cluster(|options| {
        use_sampled_check(options);
        options.parameters.learning.noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 100 });
        options.parameters.learning.unit = 64;
    })
    .await;
    let clear_activity = |mut rows: Rows| {
        rows.iter_mut().for_each(|(_, row)| row[ACTIVITY_LANE] = 0);
        rows
    };
    let forgeries = POPULAR_ROWS.map(|index| clear_activity(forge_lane(index, 0, 1 << 24)));
    assert_forgeries_are_rejected(&cluster, 0, forgeries.into()).await;
    let honest = seal_rows(&cluster, &cluster.create_device(), 0, clear_activity(create_honest_rows())).await;
    assert_eq!(cluster.send_upload(&honest).await, Round(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn every_row_of_a_large_catalog_is_checked_by_default() {
    let cluster = start_cluster(|options| options.parameters.catalog_rows = MAX_FULLY_CHECKED_ROWS + 1).await;
    let forgeries = (20_000..20_008).map(|index| forge_lane(index, 0, 1 << 20)).collect();
    assert_forgeries_are_rejected(&cluster, 0, forgeries).await;
    complete_round(&cluster, 0, &[]).await;
}

/// The secret sample alone would almost never catch all forgeries.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_catalog_checks_the_popular_rows_of_older_base_versions_after_a_restart() {
    let cluster = start_cluster(|options| {
        use_roles(options);
        use_sampled_check(options);
    })
    .await;
    assert_forgeries_are_rejected(&cluster, 0, vec![forge_lane(20_000, ACTIVITY_LANE, 100)]).await;
    for round in 0..4 {
        complete_round(&cluster, round, &[]).await;
    }
    restart_nodes(&cluster, cluster.nodes.list_nodes().iter());
    for base_version in 1..=4 {
        let forgeries = POPULAR_ROWS.map(|index| forge_lane(index, 0, 1 << 20));
        assert_forgeries_are_rejected(&cluster, base_version, forgeries.into()).await;
    }
    let late = seal_rows(&cluster, &cluster.create_device(), 0, create_honest_rows()).await;
    assert_eq!(cluster.send_upload(&late).await, Round(4));
    complete_round(&cluster, 4, &[&late]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operators_can_agree_to_check_every_row() {
    let cluster = start_cluster(use_sampled_check).await;
    let acked = seal_rows(&cluster, &cluster.create_device(), 0, create_honest_rows()).await;
    cluster.send_upload(&acked).await;
    complete_round(&cluster, 0, &[&acked]).await;
    let mut parameters = MutableParameters::from(cluster.nodes.get_deployment().get_parameters());
    parameters.options.checks_every_row = Some(true);
    for party in PARTIES {
        let approval = Approval { sequence_number: 0, change: CosignedChange::SetParameters(parameters) };
        let admin = cluster.nodes.get_admin(party).unwrap();
        wait_until_ok(async || admin.approve_change(approval.clone()).await).await;
    }
    cluster.download_model(Party::Leader, Version(2)).await;

    let forgeries = (20_000..20_008).map(|index| forge_lane(index, 0, 1 << 20)).collect();
    assert_forgeries_are_rejected(&cluster, 2, forgeries).await;
    // An upload from before the change is only looked up, so it never meets a second challenge.
    assert_eq!(cluster.send_upload(&acked).await, Round(0));
    let late = seal_rows(&cluster, &cluster.create_device(), 1, forge_lane(20_000, 0, 1 << 20)).await;
    assert_eq!(send_until_decided(&cluster, &late).await.unwrap_err().get_code(), Some(ErrorCode::Expired));
    complete_round(&cluster, 2, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_memory_error_in_a_payload_rejects_nobody() {
    let errors = [
        (MemoryRegion::KeyBeforeChecksum, "has made an error in checking"),
        (MemoryRegion::Key, "cannot check uploads"),
    ];
    for (region, expected_error) in errors {
        let cluster = start_cluster(|options| options.workers_per_operator = 3).await;
        for (round, party) in (0..).zip(PARTIES) {
            // The flipped bit is in the slot of some rows. No key covers it, so each of them gets a random lane.
            let fault = MemoryFault { region, bit_index: 8 * (PAYLOAD_OFFSET + 1), is_persistent: false };
            let workers = Vec::from_iter(list_nodes(&cluster, NodeRole::Worker).filter(|node| node.id.party == party));
            join_all(workers.iter().map(|worker| cluster.set_memory_fault(worker, Some(fault)))).await;
            let upload = seal_rows(&cluster, &cluster.create_device(), round, create_honest_rows()).await;
            let error = wait_until_ok(async || {
                let worker = cluster.connection.choose_worker(None).await?;
                let result = cluster.connection.send_upload(&worker, &upload.token, &upload.request).await;
                let error = result.expect_err("the memory error had no effect");
                assert_eq!(error.get_outcome(), Outcome::Refused, "{error}");
                ensure!(error.to_string().contains(expected_error), "{error}");
                Ok(error)
            })
            .await;
            assert!(error.is_transient());
            join_all(workers.iter().map(|worker| cluster.set_memory_fault(worker, None))).await;
            assert_eq!(cluster.send_upload(&upload).await, Round(round));
            complete_round(&cluster, round, &[&upload]).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_helper_worker_repeats_the_same_message_after_a_restart_and_a_publication() {
    let cluster = start_cluster(use_sampled_check).await;
    complete_round(&cluster, 0, &[]).await;
    let upload = seal_rows(&cluster, &cluster.create_device(), 1, create_honest_rows()).await;
    let client = cluster.nodes.get_rpc_client(Party::Leader, Role::Worker).unwrap();
    let list_workers = || list_nodes(&cluster, NodeRole::Worker).filter(|node| node.id.party == Party::Helper);
    let mut messages = Vec::new();
    for round in 1..3 {
        for worker in list_workers() {
            let relay = async || {
                let (segment, address) = (Segment::new(0, [&upload.request]).bytes, worker.rpc.advertised.to_string());
                let request = RelaySegment {
                    segment,
                    continuations: Vec::new(),
                    tokens: vec![upload.token.clone()],
                    fingerprints: [].into(),
                    round: None,
                };
                anyhow::Ok(client.call(Side::Peer, &address, request, TIMEOUT).await??.remove(0)?)
            };
            messages.push(borsh::to_vec(&wait_until_ok(relay).await).unwrap());
        }
        complete_round(&cluster, round, &[]).await;
        restart_nodes(&cluster, list_workers());
    }
    assert!(messages.len() == 4 && messages.iter().all(|message| *message == messages[0]));
}

/// A bit that flips before a worker derives its challenge changes the fingerprint, and no checksum detects it.
#[tokio::test(flavor = "multi_thread")]
async fn the_helper_sends_no_choices_under_another_challenge_than_the_leaders() {
    let cluster = start_cluster(|_| {}).await;
    let upload = seal_rows(&cluster, &cluster.create_device(), 0, create_honest_rows()).await;
    let client = cluster.nodes.get_rpc_client(Party::Leader, Role::Worker).unwrap();
    let worker = list_nodes(&cluster, NodeRole::Worker).find(|node| node.id.party == Party::Helper).unwrap();
    let relay_upload = async |fingerprint: Option<[u8; 16]>| {
        let (segment, address) = (Segment::new(0, [&upload.request]).bytes, worker.rpc.advertised.to_string());
        let fingerprints = fingerprint.map(|fingerprint| (Version(0), fingerprint)).into_iter().collect();
        let request = RelaySegment {
            segment,
            continuations: Vec::new(),
            tokens: vec![upload.token.clone()],
            fingerprints,
            round: None,
        };
        anyhow::Ok(client.call(Side::Peer, &address, request, TIMEOUT).await??.remove(0))
    };
    let mut fingerprint =
        wait_until_ok(async || anyhow::Ok(relay_upload(None).await??)).await.choices.get_fingerprint();
    assert!(relay_upload(Some(fingerprint)).await.unwrap().is_ok());
    fingerprint[9] ^= 4;
    let failure = relay_upload(Some(fingerprint)).await.unwrap().unwrap_err();
    assert!(failure.code == ErrorCode::Unavailable && failure.detail.contains("range checks differ"), "{failure:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_device_is_deferred_at_its_limits_through_a_failover_and_a_restart_until_the_epoch_ends() {
    let cluster = start_cluster(|options| {
        (options.coordinators_per_operator, options.parameters.learning.rounds_per_epoch) = (3, 3);
        options.parameters.options.max_device_listings = Some(2);
    })
    .await;
    let (frequent_device, faulty_device) = (cluster.create_device(), cluster.create_device());
    let (mut listed, mut rejected) = (Vec::new(), Vec::new());
    for round in 0..2 {
        let forgery = seal_rows(&cluster, &faulty_device, round, forge_lane(17, ACTIVITY_LANE, 100)).await;
        assert_out_of_range(&cluster, &forgery).await;
        assert_out_of_range(&cluster, &forgery).await;
        let upload = seal_rows(&cluster, &frequent_device, round, create_honest_rows()).await;
        assert_eq!(cluster.send_upload(&upload).await, Round(round));
        complete_round(&cluster, round, &[&upload]).await;
        listed.push(upload);
        rejected.push(forgery);
    }
    let deferred = [
        seal_rows(&cluster, &frequent_device, 2, create_honest_rows()).await,
        seal_rows(&cluster, &faulty_device, 2, create_honest_rows()).await,
    ];
    let third_forgery = seal_rows(&cluster, &faulty_device, 2, forge_lane(17, ACTIVITY_LANE, 100)).await;
    let assert_limits = async || {
        join_all(deferred.iter().chain([&third_forgery]).map(|upload| assert_deferred(&cluster, upload))).await;
        assert_eq!(cluster.send_upload(&listed[1]).await, Round(1));
        assert_out_of_range(&cluster, &rejected[1]).await;
    };
    assert_limits().await;

    let primary_address = cluster.nodes.get_admin(Party::Leader).unwrap().find_primary().await.unwrap();
    let mut coordinators = list_nodes(&cluster, NodeRole::Coordinator);
    let primary = coordinators.find(|node| node.rpc.advertised.to_string() == primary_address).unwrap();
    cluster.nodes.kill(primary.id).unwrap();
    assert_limits().await;
    cluster.nodes.start(primary.id).unwrap();
    restart_nodes(&cluster, cluster.nodes.list_nodes().iter().filter(|node| node.id.party == Party::Leader));
    assert_limits().await;

    complete_round(&cluster, 2, &[]).await;
    for upload in &deferred {
        assert_eq!(cluster.send_upload(upload).await, Round(3));
    }
    complete_round(&cluster, 3, &deferred.each_ref()).await;
}

/// A check that does not run cannot show in the response time.
#[tokio::test(flavor = "multi_thread")]
async fn the_upload_of_a_deferred_device_is_not_checked() {
    let cluster = start_cluster(|_| {}).await;
    let listed = seal_rows(&cluster, &cluster.create_device(), 0, create_honest_rows()).await;
    assert_eq!(cluster.send_upload(&listed).await, Round(0));
    let device = cluster.create_device();
    let seal_forgery = || seal_rows(&cluster, &device, 0, forge_lane(17, ACTIVITY_LANE, 100));
    for _ in 0..2 {
        assert_out_of_range(&cluster, &seal_forgery().await).await;
    }
    let count_checks = async |party| {
        let count_keys =
            async |kind| sum_metric(&cluster, party, &format!("duet_batch_size_sum{{kind=\"{kind}\"}}")).await;
        (count_keys("arrival").await + count_keys("check").await, count_range_failures(&cluster, party).await)
    };
    let expected = join_all(PARTIES.map(count_checks)).await;
    assert!(expected.iter().all(|(key_count, failure_count)| *key_count >= 3 && *failure_count >= 2), "{expected:?}");
    assert_deferred(&cluster, &seal_forgery().await).await;
    assert_deferred(&cluster, &seal_rows(&cluster, &device, 0, create_honest_rows()).await).await;
    assert_eq!(join_all(PARTIES.map(count_checks)).await, expected);
    assert_eq!(cluster.send_upload(&listed).await, Round(0));
}
