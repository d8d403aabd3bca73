//! A block that the leader has committed, and that the helper cannot sign as it is.

use std::sync::Arc;

use anyhow::ensure;
use duet_control::{Objection, WorkerState};
use duet_ledger::{
    Agreement, Approval, BlobId, BlockBody, Change, CheckedUpload, Command, CosignReply, CosignedChange, Endorsement,
    Ledger, Receipt, Submission, SubmissionResult, Verdict,
};
use duet_local::{NodeId, NodeRole};
use duet_protocol::{DeviceId, MutableParameters, Party, Round, Signed, Version};
use duet_server::api::{Cosign, StoreBlob, Submit};
use duet_server::{Admin, Failure, PrimaryClient, Segment};
use duet_transport::{Role, RpcError, Side};
use futures::future::join_all;
use tokio::task::JoinHandle;

use crate::deviating_leader::{DeviatingLeader, assert_failure, list_submissions};
use crate::support::{TIMEOUT, TestCluster, Upload, wait_until_ok};

const HELPER_COORDINATOR: NodeId = NodeId { party: Party::Helper, role: NodeRole::Coordinator, index: 0 };
const HELPER_WORKERS: [NodeId; 2] = [
    NodeId { role: NodeRole::Worker, ..HELPER_COORDINATOR },
    NodeId { role: NodeRole::Worker, index: 1, ..HELPER_COORDINATOR },
];

/// Stops the helper's coordinator, and leaves `upload` in the leader's pending block, in a segment that no worker has.
/// Returns that segment, and the task that awaits the submission's result.
async fn propose_lost_upload(
    cluster: &TestCluster,
    upload: &Upload,
) -> (Segment, JoinHandle<Result<Result<SubmissionResult, Failure>, RpcError>>) {
    let (admin, deployment) = (cluster.nodes.get_admin(Party::Leader).unwrap(), cluster.nodes.get_deployment());
    let receipt_key =
        cluster.load_secret(Party::Helper).derive_worker_secrets(deployment, Party::Helper).derive_receipt_key();
    let wait_for_repair_state = async |expected| {
        wait_until_ok(async || {
            let status = admin.get_ledger_status().await?;
            ensure!((status.progress.underreplicated_blob_count > 0) == expected, "the status is {status:?}");
            ensure!(expected || status.refusal.is_none(), "the status is {status:?}");
            Ok(status.epoch)
        })
        .await
    };
    loop {
        let segment = Segment::new(wait_for_repair_state(false).await, [&upload.request]);
        let (id, base_version) = (upload.request.get_upload_id(), Version(0));
        let uploads = vec![Some(CheckedUpload {
            id,
            device: DeviceId(id.0),
            base_version,
            helper_share: [0; _],
            class: duet_model::UploadClass::Undeclared,
        })];
        let receipt = Signed::new(&receipt_key, deployment.get_id(), Receipt { segment: segment.id, uploads });
        let request = Submit { submission: Submission { receipt, leader_shares: vec![[0; _]] } };
        let client = cluster.nodes.get_rpc_client(Party::Leader, Role::Worker).unwrap();
        let primary = PrimaryClient::new(client, Side::Own, deployment.get_profile(Party::Leader).coordinators.clone());
        cluster.nodes.kill(HELPER_COORDINATOR).unwrap();
        let mut result = tokio::spawn(async move { primary.call(request, TIMEOUT).await });
        tokio::select! {
            _ = wait_for_repair_state(true) => return (segment, result),
            result = &mut result => {
                assert!(matches!(result, Ok(Ok(Err(_)))), "the submission has not expired behind the block of a new epoch");
                cluster.nodes.start(HELPER_COORDINATOR).unwrap();
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_whose_segment_exists_nowhere_is_voided() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let upload = cluster.create_upload(&cluster.create_device(), 0).await;
    let (_, result) = propose_lost_upload(&cluster, &upload).await;
    cluster.nodes.start(HELPER_COORDINATOR).unwrap();
    assert!(matches!(result.await.unwrap(), Err(RpcError::Failed(_))), "the submission has a result");
    assert_eq!(cluster.send_upload(&upload).await, Round(0));
    cluster.complete_round(0, &[&upload]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_that_only_the_leader_has_is_copied_and_listed() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let upload = cluster.create_upload(&cluster.create_device(), 0).await;
    let (Segment { id, bytes }, result) = propose_lost_upload(&cluster, &upload).await;
    let worker = cluster.nodes.get_node(NodeId { party: Party::Leader, role: NodeRole::Worker, index: 0 }).unwrap();
    let client = cluster.nodes.get_rpc_client(Party::Leader, Role::Admin).unwrap();
    let request = StoreBlob { id: BlobId::Segment(id), bytes };
    client.call(Side::Own, &worker.rpc.advertised.to_string(), request, TIMEOUT).await.unwrap().unwrap();
    cluster.nodes.start(HELPER_COORDINATOR).unwrap();
    assert_eq!(result.await.unwrap().unwrap().unwrap().verdicts, [Verdict::Included(Round(0))]);
    cluster.complete_round(0, &[&upload]).await;
}

/// Checks that the helper refuses the pending block of `ledger` for `expected`, and signs an empty one instead.
async fn assert_replacement(leader: &mut DeviatingLeader, ledger: &Ledger, expected: Objection) {
    let request = Cosign { proposal: ledger.get_pending().unwrap().0.clone() };
    assert_eq!(leader.call_primary(request.clone()).await, Ok(Err(expected)));
    leader.ledger.apply(Command::Propose(BlockBody::default())).unwrap();
    let replacement = Cosign { proposal: leader.ledger.get_pending().unwrap().0.clone() };
    assert!(matches!(leader.call_primary(replacement).await, Ok(Ok(CosignReply::Signed(_)))));
    assert_eq!(leader.call_primary(request).await, Ok(Ok(CosignReply::LeaderIsBehind)));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_helper_seals_no_round_during_its_own_pause() {
    let (mut leader, uploads) = DeviatingLeader::start().await;
    leader.commit_block(list_submissions(&uploads[..2])).await.unwrap();
    leader.cluster.nodes.get_admin(Party::Helper).unwrap().configure(Change::SetPaused(true)).await.unwrap();
    let (ledger, _) = leader.propose_block(list_submissions(&uploads[2..]));
    assert_replacement(&mut leader, &ledger, Objection::Paused).await;
}

/// Has the helper approve a change, and returns a copy of the leader's ledger with that change in its pending block.
async fn propose_approved_change(leader: &DeviatingLeader) -> Ledger {
    let (mut ledger, deployment) = (leader.ledger.clone(), leader.cluster.nodes.get_deployment());
    let parameters = MutableParameters { max_round_size: 9, ..deployment.get_parameters().into() };
    let approval = Arc::new(Approval { sequence_number: 0, change: CosignedChange::SetParameters(parameters) });
    let endorsement = Endorsement { approval_hash: approval.compute_hash(), epoch: ledger.get_chain().get_epoch() };
    let key = leader.cluster.load_secret(Party::Helper).derive_identity_key();
    let endorsement = Signed::new(&key, deployment.get_id(), endorsement);
    let admin = leader.cluster.nodes.get_admin(Party::Helper).unwrap();
    admin.approve_change((*approval).clone()).await.unwrap();
    let agreement = Some(Box::new(Agreement { approval, endorsement }));
    ledger.apply(Command::Propose(BlockBody { agreement, ..BlockBody::default() })).unwrap();
    ledger
}

#[tokio::test(flavor = "multi_thread")]
async fn the_helper_signs_no_change_that_it_has_endorsed_and_withdrawn() {
    let (mut leader, _) = DeviatingLeader::start().await;
    let ledger = propose_approved_change(&leader).await;
    leader.cluster.nodes.get_admin(Party::Helper).unwrap().withdraw_approval().await.unwrap();
    assert_replacement(&mut leader, &ledger, Objection::Unapproved).await;
}

/// Runs `command` at the helper, and restores its coordinator to a time before that. Leaves its workers stopped.
async fn restore_helper(leader: &DeviatingLeader, command: impl AsyncFnOnce(&Admin) -> anyhow::Result<()>) {
    let nodes = &leader.cluster.nodes;
    let (admin, directory) =
        (nodes.get_admin(Party::Helper).unwrap(), &nodes.get_node(HELPER_COORDINATOR).unwrap().data_directory);
    let wait_for_worker_count = async |expected| {
        wait_until_ok(async || {
            ensure!(admin.get_ledger_status().await?.workers.len() == expected, "the worker count is not {expected}");
            Ok(())
        })
        .await
    };
    let backup = directory.with_extension("backup");
    nodes.pause(HELPER_COORDINATOR).unwrap();
    assert!(std::process::Command::new("cp").arg("-r").args([directory, &backup]).status().unwrap().success());
    nodes.resume(HELPER_COORDINATOR).unwrap();
    wait_for_worker_count(HELPER_WORKERS.len()).await;
    command(&admin).await.unwrap();
    HELPER_WORKERS.iter().chain([&HELPER_COORDINATOR]).for_each(|id| nodes.kill(*id).unwrap());
    std::fs::remove_dir_all(directory).unwrap();
    std::fs::rename(backup, directory).unwrap();
    nodes.start(HELPER_COORDINATOR).unwrap();
    wait_for_worker_count(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_helper_signs_no_change_that_it_has_withdrawn() {
    let (mut leader, _) = DeviatingLeader::start().await;
    let ledger = propose_approved_change(&leader).await;
    restore_helper(&leader, Admin::withdraw_approval).await;
    assert_replacement(&mut leader, &ledger, Objection::Unapproved).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_helper_seals_no_round_before_its_workers_show_the_pause() {
    let (mut leader, _) = DeviatingLeader::start().await;
    let (ledger, _) = leader.propose_block(Vec::new());
    restore_helper(&leader, async |admin| admin.configure(Change::SetPaused(true)).await).await;
    let request = Cosign { proposal: ledger.get_pending().unwrap().0.clone() };
    assert_failure(leader.call_primary(request.clone()).await, "once its workers have registered");
    HELPER_WORKERS.iter().for_each(|id| leader.cluster.nodes.start(*id).unwrap());
    _ = wait_until_ok(async || leader.call_primary(request.clone()).await).await;
    assert_replacement(&mut leader, &ledger, Objection::Paused).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_concurrent_commands_that_exclude_each_other_only_one_succeeds() {
    let cluster = TestCluster::start(2, |options| options.workers_per_operator = 3).await;
    let admin = cluster.nodes.get_admin(Party::Leader).unwrap();
    let status = wait_until_ok(async || {
        let status = admin.get_ledger_status().await?;
        let active_count = status.workers.iter().filter(|worker| worker.state == WorkerState::Active).count();
        ensure!(active_count == 3, "{active_count} workers are active");
        Ok(status)
    })
    .await;
    let drains = status
        .workers
        .iter()
        .map(|worker| Change::SetDraining { address: worker.info.address.clone(), is_draining: true });
    let approvals = (3..20).map(|max_round_size| {
        let change = CosignedChange::SetParameters(MutableParameters { max_round_size, ..status.changes.parameters });
        admin.approve_change(Approval { sequence_number: 0, change })
    });
    for results in [join_all(drains.map(|change| admin.configure(change))).await, join_all(approvals).await] {
        assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1, "{results:?}");
    }
}
