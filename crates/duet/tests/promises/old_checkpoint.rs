//! An operator that has lost its ledger gets an old one from the other, which would let it seal a round a second time.

use std::fs;
use std::process::Command;

use anyhow::ensure;
use duet_ledger::AuditedHead;
use duet_local::{Node, NodeId, NodeRole};
use duet_protocol::Party;
use duet_server::api::{Cosign, GetHeight, LedgerStatus, PutCheckpoint};
use duet_server::embedded::LEDGER_RECORD_FILE;

use crate::deviating_leader::{DeviatingLeader, assert_failure, list_submissions};
use crate::support::{TestCluster, wait_until_ok};

const REFUSAL: &str = "whose totals were released";

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_helper_refuses_a_checkpoint_that_omits_or_contradicts_a_release() {
    let (mut leader, uploads) = DeviatingLeader::start().await;
    leader.commit_block(list_submissions(&uploads[..2])).await.unwrap();
    let old_checkpoint = leader.ledger.get_chain().get_checkpoint().clone();
    let [sealing, rival] = [2, 3].map(|index| leader.propose_block(list_submissions(&uploads[index..=index])).1);
    leader.commit_block(list_submissions(&uploads[2..3])).await.unwrap();
    leader.assert_total(&uploads[..3]).await;

    // The workers restart too, so only their disks remember the release.
    let nodes = &leader.cluster.nodes;
    let workers = [0, 1].map(|index| NodeId { party: Party::Helper, role: NodeRole::Worker, index });
    workers.iter().for_each(|id| nodes.kill(*id).unwrap());
    leader.cluster.lose_disks(Party::Helper, &[NodeRole::Coordinator]);
    workers.iter().for_each(|id| nodes.start(*id).unwrap());
    let admin = nodes.get_admin(Party::Helper).unwrap();
    wait_until_ok(async || {
        ensure!(admin.get_ledger_status().await?.workers.len() == workers.len(), "a worker is missing");
        Ok(())
    })
    .await;

    let offer = |pending| leader.call_primary(PutCheckpoint { checkpoint: old_checkpoint.clone(), pending });
    assert_failure(offer(None).await, REFUSAL);
    assert_failure(offer(Some(rival.clone())).await, REFUSAL);
    assert_eq!(leader.call_primary(GetHeight {}).await, Ok(0));

    // An honest leader may not have received the signature of the sealing block. That block must then come next.
    offer(Some(sealing.clone())).await.unwrap();
    assert_failure(leader.call_primary(Cosign { proposal: rival }).await, REFUSAL);
    leader.call_primary(Cosign { proposal: sealing }).await.unwrap().unwrap();
    leader.assert_total(&uploads[..3]).await;
}

fn get_coordinators(cluster: &TestCluster) -> [&Node; 2] {
    [Party::Leader, Party::Helper]
        .map(|party| cluster.nodes.get_node(NodeId { party, role: NodeRole::Coordinator, index: 0 }).unwrap())
}

/// Publishes round 0, and restores the helper's ledger from before it. Leaves both coordinators stopped.
async fn roll_back_helper() -> TestCluster {
    let cluster = TestCluster::start(2, |_| {}).await;
    let [leader, helper] = get_coordinators(&cluster);
    let backup = helper.data_directory.with_file_name("backup");
    cluster.nodes.kill(helper.id).unwrap();
    assert!(Command::new("cp").arg("-r").args([&helper.data_directory, &backup]).status().unwrap().success());
    cluster.nodes.start(helper.id).unwrap();
    cluster.complete_round(0, &[]).await;

    // Both are stopped, because the leader's intact ledger would repair the helper's.
    cluster.nodes.pause(leader.id).unwrap();
    cluster.nodes.kill(helper.id).unwrap();
    fs::remove_dir_all(&helper.data_directory).unwrap();
    fs::rename(backup, &helper.data_directory).unwrap();
    cluster
}

/// Starts the helper, erases the leader's ledger, and waits until the leader logs `expected_text`. Returns its status.
async fn recover_leader(cluster: &TestCluster, expected_text: &str) -> LedgerStatus {
    let [leader, helper] = get_coordinators(cluster);
    cluster.nodes.start(helper.id).unwrap();
    cluster.lose_disks(Party::Leader, &[NodeRole::Coordinator]);
    wait_until_ok(async || {
        ensure!(fs::read_to_string(&leader.log_file)?.contains(expected_text), "the leader has refused nothing");
        Ok(())
    })
    .await;
    cluster.nodes.get_admin(Party::Leader).unwrap().get_ledger_status().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_leader_refuses_the_ledger_of_a_helper_that_has_rolled_back() {
    let cluster = roll_back_helper().await;
    // The records of the acks would stop the leader before it gets the checkpoint.
    for (party, index) in [(Party::Leader, 0), (Party::Leader, 1), (Party::Helper, 0), (Party::Helper, 1)] {
        let worker = cluster.nodes.get_node(NodeId { party, role: NodeRole::Worker, index }).unwrap();
        cluster.nodes.kill(worker.id).unwrap();
        for entry in fs::read_dir(&worker.data_directory).unwrap() {
            _ = fs::remove_file(entry.unwrap().path().join(LEDGER_RECORD_FILE));
        }
        cluster.nodes.start(worker.id).unwrap();
    }
    let admin = cluster.nodes.get_admin(Party::Leader).unwrap();
    let (status, ()) =
        tokio::join!(recover_leader(&cluster, REFUSAL), wait_until_ok(async || admin.confirm_ledger().await));
    assert!(status.refusal.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_leader_refuses_a_ledger_that_lacks_the_acks_that_its_workers_have_recorded() {
    let cluster = roll_back_helper().await;
    let status = recover_leader(&cluster, "the helper's ledger ends at block").await;
    assert!(status.refusal.as_ref().is_some_and(|text| text.contains("a worker has acked uploads")), "{status:?}");
    assert!(!status.is_synchronized && status.height == 0, "{status:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_helper_that_has_lost_every_disk_accepts_no_ledger_from_before_its_audit_checkpoint() {
    let (mut leader, uploads) = DeviatingLeader::start().await;
    let old_checkpoint = leader.ledger.get_chain().get_checkpoint().clone();
    leader.commit_block(list_submissions(&uploads[..3])).await.unwrap();
    leader.assert_total(&uploads[..3]).await;

    leader.cluster.lose_disks(Party::Helper, &[NodeRole::Coordinator, NodeRole::Worker]);
    let ([_, helper], nodes) = (get_coordinators(&leader.cluster), &leader.cluster.nodes);
    nodes.kill(helper.id).unwrap();
    let chain = leader.ledger.get_chain();
    let head = AuditedHead { height: chain.get_height(), next_version: chain.get_next_version() };
    duet_server::write_audited_head(&helper.data_directory, head).unwrap();
    let admin = nodes.get_admin(Party::Helper).unwrap();
    for has_file in [true, false] {
        nodes.start(helper.id).unwrap();
        wait_until_ok(async || {
            ensure!(admin.get_ledger_status().await?.workers.len() == 2, "a worker is missing");
            Ok(())
        })
        .await;
        let request = PutCheckpoint { checkpoint: old_checkpoint.clone(), pending: None };
        assert_failure(leader.call_primary(request).await, "the audit checkpoint");
        // Another coordinator has the height only in its ledger.
        if has_file {
            nodes.kill(helper.id).unwrap();
            duet_server::write_audited_head(&helper.data_directory, AuditedHead::default()).unwrap();
        }
    }
    let checkpoint = leader.ledger.get_chain().get_checkpoint().clone();
    leader.call_primary(PutCheckpoint { checkpoint, pending: None }).await.unwrap();
}

/// A leader can extend an old ledger to any height while the helper approves an abandonment of blocks.
#[tokio::test(flavor = "multi_thread")]
async fn a_helper_continues_no_ledger_that_has_the_audited_height_but_lacks_the_audited_version() {
    let (mut leader, uploads) = DeviatingLeader::start().await;
    let [_, helper] = get_coordinators(&leader.cluster);
    leader.cluster.nodes.kill(helper.id).unwrap();
    let head = AuditedHead { height: leader.ledger.get_chain().get_height(), next_version: duet_protocol::Version(2) };
    duet_server::write_audited_head(&helper.data_directory, head).unwrap();
    leader.cluster.nodes.start(helper.id).unwrap();
    let error = leader.commit_block(list_submissions(&uploads[..3])).await.unwrap_err().to_string();
    assert!(error.contains("the audit checkpoint of `duet recover` has version 1"), "{error}");
}

mod known_issues {
    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    #[ignore = "known issue"]
    #[should_panic(expected = "the helper signs a second list of a released round")]
    async fn a_helper_that_has_lost_every_disk_signs_no_second_list_of_a_round() {
        let (mut leader, uploads) = DeviatingLeader::start().await;
        let old_ledger = leader.ledger.clone();
        leader.commit_block(list_submissions(&uploads[..3])).await.unwrap();
        leader.assert_total(&uploads[..3]).await;

        leader.cluster.lose_disks(Party::Helper, &[NodeRole::Coordinator, NodeRole::Worker]);
        let admin = leader.cluster.nodes.get_admin(Party::Helper).unwrap();
        wait_until_ok(async || {
            ensure!(admin.get_ledger_status().await?.workers.len() == 2, "a worker is missing");
            Ok(())
        })
        .await;
        leader.ledger = old_ledger;
        let checkpoint = leader.ledger.get_chain().get_checkpoint().clone();
        leader.call_primary(PutCheckpoint { checkpoint, pending: None }).await.unwrap();
        let second_list = futures::future::join_all(uploads[1..].iter().map(|upload| leader.relay_again(upload))).await;
        let is_signed = leader.commit_block(list_submissions(&second_list)).await.is_ok();
        let is_sealed = leader.ledger.get_chain().get_open_round().0 == 1;
        assert!(!(is_signed && is_sealed), "the helper signs a second list of a released round");
    }
}
