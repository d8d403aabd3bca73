//! What coordinators conclude from check-ins and handshakes, and how `duet status` shows it.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use duet_control::WorkerCondition;
use duet_local::{LocalCluster, NodeId, NodeRole};
use duet_protocol::Party;
use duet_server::PrimaryClient;
use duet_server::api::{CheckIn, GetLedgerStatus};
use duet_transport::{Authority, Role, RpcError, Side, issue_credential};

use crate::support::{TEST_TIMEOUT, collect_output, start_cluster_with, wait_until};

async fn read_status(directory: &Path, party: &str) -> String {
    String::from_utf8(collect_output(directory, &format!("status --config {party}/duet.toml")).await.stdout).unwrap()
}

fn list_coordinators(cluster: &LocalCluster) -> &[String] {
    &cluster.get_deployment().get_profile(Party::Leader).coordinators
}

fn read_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[tokio::test]
async fn the_only_coordinator_that_most_workers_reach_becomes_the_primary() {
    let (directory, cluster) = start_cluster_with(|options| options.workers_per_operator = 1).await;
    let (admin, client) =
        (cluster.get_admin(Party::Leader).unwrap(), cluster.get_rpc_client(Party::Leader, Role::Worker).unwrap());
    let mut first = String::new();
    wait_until("there is a primary", async || admin.find_primary().await.map(|address| first = address).is_ok()).await;
    let successor = list_coordinators(&cluster).iter().rfind(|address| **address != first).unwrap();
    let condition = WorkerCondition { is_usable: true, has_space: true };
    let check_in = async {
        for index in (0..4).cycle() {
            let request = CheckIn {
                address: format!("worker-{index}:1"),
                unix_time_ms: read_unix_time_ms(),
                was_answered: true,
                condition,
                padding: Default::default(),
            };
            client.call(Side::Own, successor, request, TEST_TIMEOUT).await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let handover = wait_until("the status shows the successor and the cause", async || {
        let status = read_status(directory.path(), "leader").await;
        let has_row = |address: &str, text| status.lines().any(|line| line.contains(address) && line.contains(text));
        has_row(successor, " primary ") && has_row(&first, "has no link to workers that other coordinators reach")
    });
    tokio::select! {
        () = check_in => unreachable!("the cycle has no end"),
        () = handover => {}
    }
}

#[tokio::test]
async fn any_call_to_a_silent_primary_ends_when_it_has_a_successor() {
    let (_directory, cluster) = start_cluster_with(|options| options.workers_per_operator = 1).await;
    let (client, addresses) =
        (cluster.get_rpc_client(Party::Leader, Role::Admin).unwrap(), list_coordinators(&cluster));
    let (admin, mut first) = (cluster.get_admin(Party::Leader).unwrap(), String::new());
    wait_until("there is a primary", async || admin.find_primary().await.map(|address| first = address).is_ok()).await;
    let primary = PrimaryClient::new(client, Side::Own, addresses.to_vec());
    primary.call_with_retry(GetLedgerStatus {}, TEST_TIMEOUT).await.unwrap();

    let index = addresses.iter().position(|address| *address == first).unwrap();
    cluster.pause(NodeId { party: Party::Leader, role: NodeRole::Coordinator, index }).unwrap();
    // Without the search for a successor, the call would end only with its connection.
    let error = primary.call(GetLedgerStatus {}, TEST_TIMEOUT).await.unwrap_err();
    assert_eq!(error, RpcError::NoAnswer(format!("{first} is no longer the primary")));
}

#[tokio::test]
async fn a_primary_transfers_its_leadership_before_it_stops() {
    let (_directory, cluster) = start_cluster_with(|options| options.workers_per_operator = 1).await;
    let (admin, mut first) = (cluster.get_admin(Party::Leader).unwrap(), String::new());
    wait_until("there is a primary", async || admin.find_primary().await.map(|address| first = address).is_ok()).await;
    let index = list_coordinators(&cluster).iter().position(|address| *address == first).unwrap();
    let id = NodeId { party: Party::Leader, role: NodeRole::Coordinator, index };
    cluster.terminate(id).unwrap();
    let log = fs::read_to_string(&cluster.get_node(id).unwrap().log_file).unwrap();
    assert!(log.contains("transferring the leadership, because this coordinator stops"), "{log}");
    wait_until("there is a successor", async || admin.get_ledger_status().await.is_ok()).await;
}

#[tokio::test]
async fn a_worker_whose_clock_is_a_month_off_is_told_the_majoritys_time() {
    const MONTH_MS: i64 = 30 * 24 * 3600 * 1000;

    let (_directory, cluster) =
        start_cluster_with(|options| (options.coordinators_per_operator, options.workers_per_operator) = (1, 2)).await;
    let client = cluster.get_rpc_client(Party::Leader, Role::Worker).unwrap();
    for skew_ms in [MONTH_MS, -MONTH_MS] {
        wait_until("the coordinator answers with the right time", async || {
            let unix_time_ms = read_unix_time_ms().saturating_add_signed(skew_ms);
            let request = CheckIn {
                address: "skewed:1".into(),
                unix_time_ms,
                was_answered: false,
                condition: Default::default(),
                padding: Default::default(),
            };
            let (agreed_ms, _) =
                client.call(Side::Own, &list_coordinators(&cluster)[0], request, TEST_TIMEOUT).await.unwrap();
            agreed_ms.abs_diff(read_unix_time_ms()) < TEST_TIMEOUT.as_millis() as u64
        })
        .await;
    }
}

#[tokio::test]
async fn an_expired_certificate_is_named_in_the_status_and_the_logs_of_both_operators() {
    let (directory, cluster) =
        start_cluster_with(|options| (options.coordinators_per_operator, options.workers_per_operator) = (1, 1)).await;
    let directory = directory.path();
    let [leader, helper] = [Party::Leader, Party::Helper]
        .map(|party| cluster.get_node(NodeId { party, role: NodeRole::Coordinator, index: 0 }).unwrap());
    let read_file = |path: &Path| fs::read_to_string(path).unwrap();
    let keys = directory.join("helper/keys");
    let authority = Authority {
        certificate_pem: read_file(&keys.join("authority.pem")),
        key_pem: read_file(&keys.join("authority.key")),
    };
    // A node reads its credential during a handshake, and takes only one that is valid then.
    wait_until("the helper's coordinator has a certificate that is about to expire", async || {
        let credential = issue_credential(&authority, Role::Coordinator, &[], Duration::from_secs(2)).unwrap();
        fs::write(keys.join("coordinator.pem"), credential).unwrap();
        read_status(directory, "helper").await;
        read_file(&helper.log_file).contains("loaded a new credential")
    })
    .await;

    let cause = format!("the certificate of {} has expired", helper.rpc.advertised);
    let is_named = async |party| read_status(directory, party).await.contains(&format!("Refusing uploads: {cause}\n"));
    wait_until("the helper's status names the certificate", async || is_named("helper").await).await;
    // An open connection outlives its certificate.
    cluster.kill(leader.id).unwrap();
    cluster.start(leader.id).unwrap();
    wait_until("the leader's status names the certificate", async || is_named("leader").await).await;
    assert!(read_file(&leader.log_file).contains(&cause));
    wait_until("the helper logs it", async || {
        read_file(&helper.log_file).contains("this node's certificate has expired")
    })
    .await;
}
