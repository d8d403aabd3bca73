//! An approval outlasts elections and restarts of single coordinators, and nothing revives one that was withdrawn.

use std::path::Path;

use duet_local::{LocalCluster, Node};
use duet_protocol::Party;
use duet_server::api::{LedgerStatus, ReadApprovalCopy};
use duet_transport::{Role, Side};
use tempfile::TempDir;

use crate::old_ledgers::{
    back_up_running_node, kill_nodes, list_helper_nodes, restore_nodes, start_cluster_with_four_workers, start_nodes,
    wait_for_helper_workers, wait_for_status,
};
use crate::support::{TEST_TIMEOUT, assert_failure, run_duet, start_cluster_with, wait_until};

const HELPER_APPROVAL: &str = "parameters --rounds-per-epoch 300 --config helper/duet.toml";
const LEADER_APPROVAL: &str = "parameters --rounds-per-epoch 300 --config leader/duet.toml";
const HELPER_WITHDRAWAL: &str = "withdraw --config helper/duet.toml";

async fn start_three_coordinators() -> (TempDir, LocalCluster) {
    start_cluster_with(|options| options.coordinators_per_operator = 3).await
}

/// Returns the helper's coordinators, the primary first.
async fn list_coordinators(cluster: &LocalCluster) -> Vec<&Node> {
    let (admin, mut primary) = (cluster.get_admin(Party::Helper).unwrap(), String::new());
    wait_until("there is a primary", async || admin.find_primary().await.map(|address| primary = address).is_ok())
        .await;
    let [mut coordinators, _] = list_helper_nodes(cluster);
    coordinators.sort_by_key(|node| node.rpc.advertised.to_string() != primary);
    coordinators
}

/// Waits until each of `coordinators` holds an approval.
async fn wait_for_copies(cluster: &LocalCluster, coordinators: &[&Node]) {
    let client = cluster.get_rpc_client(Party::Helper, Role::Coordinator).unwrap();
    for address in coordinators.iter().map(|node| node.rpc.advertised.to_string()) {
        wait_until("a coordinator holds the approval", async || {
            matches!(client.call(Side::Own, &address, ReadApprovalCopy {}, TEST_TIMEOUT).await, Ok((_, Some(_))))
        })
        .await;
    }
}

/// The leader's command waits for the publication only if its primary has heard of the helper's approval.
async fn assert_approval_publishes(directory: &Path, cluster: &LocalCluster) {
    let changes = cluster.get_admin(Party::Helper).unwrap().get_synchronized_status().await.unwrap().changes;
    assert!(changes.own_approval.is_some(), "the approval is lost");
    let has_approval = |status: &LedgerStatus| status.changes.peer_approval.is_some();
    wait_for_status(cluster, Party::Leader, "the leader knows the helper's approval", has_approval).await;
    let output = run_duet(directory, LEADER_APPROVAL).await;
    assert!(output.contains("it is published"), "{output}");
}

/// Checks that the helper approves nothing, and that the leader's approval alone changes nothing.
async fn assert_no_approval(directory: &Path, cluster: &LocalCluster) {
    wait_for_status(cluster, Party::Helper, "the helper is synchronized", |status| status.is_synchronized).await;
    let admin = cluster.get_admin(Party::Helper).unwrap();
    assert!(admin.get_synchronized_status().await.unwrap().changes.own_approval.is_none(), "the approval has returned");
    let has_no_approval = |status: &LedgerStatus| status.peer.is_some() && status.changes.peer_approval.is_none();
    wait_for_status(cluster, Party::Leader, "the leader has the helper's status", has_no_approval).await;
    let output = run_duet(directory, LEADER_APPROVAL).await;
    assert!(output.contains("the other operator has not approved it yet"), "{output}");
    assert_eq!(
        admin.get_synchronized_status().await.unwrap().changes.agreed_count,
        0,
        "the withdrawn change is agreed"
    );
    assert_failure(directory, HELPER_WITHDRAWAL, "no pending approval").await;
}

#[tokio::test]
async fn an_approval_outlasts_a_restart_of_each_coordinator_and_a_failover() {
    let (directory, cluster) = start_three_coordinators().await;
    run_duet(directory.path(), HELPER_APPROVAL).await;
    let coordinators = list_coordinators(&cluster).await;
    for node in &coordinators {
        wait_for_copies(&cluster, &coordinators).await;
        kill_nodes(&cluster, &[node]);
        start_nodes(&cluster, &[node]);
    }
    wait_for_copies(&cluster, &coordinators).await;
    let admin = cluster.get_admin(Party::Helper).unwrap();
    wait_until("every coordinator votes", async || {
        let coordinators = admin.get_status().await.unwrap().coordinators;
        coordinators.iter().all(|status| status.replica.as_ref().is_some_and(|replica| replica.is_ready()))
    })
    .await;
    kill_nodes(&cluster, &list_coordinators(&cluster).await[..1]);
    wait_for_status(&cluster, Party::Helper, "the helper is synchronized", |status| status.is_synchronized).await;
    assert_approval_publishes(directory.path(), &cluster).await;
}

#[tokio::test]
async fn an_approval_ends_with_a_restart_of_all_coordinators_and_can_be_repeated() {
    let (directory, cluster) = start_three_coordinators().await;
    let (directory, [coordinators, _]) = (directory.path(), list_helper_nodes(&cluster));
    run_duet(directory, HELPER_APPROVAL).await;
    kill_nodes(&cluster, &coordinators);
    start_nodes(&cluster, &coordinators);
    assert_no_approval(directory, &cluster).await;
    let has_approval = |status: &LedgerStatus| status.changes.peer_approval.is_some();
    wait_for_status(&cluster, Party::Helper, "the helper knows the leader's approval", has_approval).await;
    let output = run_duet(directory, HELPER_APPROVAL).await;
    assert!(output.contains("it is published"), "{output}");
}

#[tokio::test]
async fn a_coordinator_that_missed_the_withdrawal_revives_no_approval_after_the_others_are_restored() {
    let (directory, cluster) = start_three_coordinators().await;
    let directory = directory.path();
    run_duet(directory, HELPER_APPROVAL).await;
    let coordinators = list_coordinators(&cluster).await;
    let (majority, paused) = (&coordinators[..2], coordinators[2]);
    wait_for_copies(&cluster, &coordinators).await;
    majority.iter().for_each(|node| back_up_running_node(&cluster, node));
    cluster.pause(paused.id).unwrap();
    run_duet(directory, HELPER_WITHDRAWAL).await;
    kill_nodes(&cluster, majority);
    restore_nodes(majority, "old");
    cluster.resume(paused.id).unwrap();
    start_nodes(&cluster, majority);
    assert_no_approval(directory, &cluster).await;
}

/// The coordinator and one of the two workers that run during the withdrawal are restored, and the other stays stopped.
#[tokio::test]
async fn a_restore_to_between_an_approval_and_its_withdrawal_revives_no_approval() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (directory, [coordinators, workers]) = (directory.path(), list_helper_nodes(&cluster));
    run_duet(directory, HELPER_APPROVAL).await;
    back_up_running_node(&cluster, workers[2]);
    back_up_running_node(&cluster, coordinators[0]);
    kill_nodes(&cluster, &workers[..2]);
    run_duet(directory, HELPER_WITHDRAWAL).await;

    kill_nodes(&cluster, &[&coordinators, &workers[2..]].concat());
    restore_nodes(&[coordinators[0], workers[2]], "old");
    start_nodes(&cluster, &[&coordinators, &workers[..3]].concat());
    wait_for_helper_workers(&cluster, 3).await;
    assert_no_approval(directory, &cluster).await;
}

#[tokio::test]
async fn an_approval_and_its_withdrawal_need_no_worker() {
    let (directory, cluster) = start_three_coordinators().await;
    let (directory, [_, workers]) = (directory.path(), list_helper_nodes(&cluster));
    kill_nodes(&cluster, &workers);
    run_duet(directory, HELPER_APPROVAL).await;
    assert!(run_duet(directory, HELPER_WITHDRAWAL).await.contains("Withdrew the approval"));
    start_nodes(&cluster, &workers);
    assert_no_approval(directory, &cluster).await;
}
