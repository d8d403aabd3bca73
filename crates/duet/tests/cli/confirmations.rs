//! What an administrator must confirm before a ledger that may be old is continued.

use std::fs;

use duet_local::NodeRole;
use duet_protocol::{Party, Version};
use duet_server::api::LedgerStatus;

use crate::maintenance::assert_applied_once;
use crate::old_ledgers::{
    RECORD_DELAY, back_up_nodes, format_recovery, kill_nodes, list_nodes, open_phones, reports_missing_acks,
    requests_confirmation, restore_nodes, restore_without_witnesses, start_cluster, start_cluster_with_four_workers,
    start_nodes, wait_for_status, wipe_nodes,
};
use crate::support::{assert_failure, run_duet};

const PARTIES: [Party; 2] = [Party::Leader, Party::Helper];
const CONFIRMATION: &str = "confirm-ledger --config leader/duet.toml";

#[tokio::test]
async fn two_restored_ledgers_do_not_fork_while_the_workers_with_the_record_are_down() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (admin, phones) = (cluster.get_admin(Party::Leader).unwrap(), open_phones(directory.path()));
    let stopped_workers = restore_without_witnesses(&cluster, &phones, &PARTIES).await;
    let has_decided = |status: &LedgerStatus| status.is_synchronized || requests_confirmation(status);
    wait_for_status(&cluster, Party::Leader, "the leader judges its ledger", has_decided).await;
    // Without the confirmation, a block would follow the registration period.
    let height = admin.get_ledger_status().await.unwrap().height;
    tokio::time::sleep(RECORD_DELAY).await;
    let status = admin.get_ledger_status().await.unwrap();
    assert!(requests_confirmation(&status) && status.height == height, "the old ledger is continued: {status:?}");

    start_nodes(&cluster, &stopped_workers);
    wait_for_status(&cluster, Party::Leader, "the lost ack is reported", reports_missing_acks).await;
    assert_failure(directory.path(), CONFIRMATION, "a worker has acked uploads").await;
}

#[tokio::test]
async fn copied_and_declared_ledgers_continue_after_one_confirmation() {
    for is_declared in [false, true] {
        let (directory, cluster) = start_cluster(1, 2).await;
        let (directory, phones) = (directory.path(), open_phones(directory.path()));
        let coordinators = list_nodes(&cluster, &PARTIES, NodeRole::Coordinator);
        let mut acks = vec![phones.upload().await.unwrap()];
        kill_nodes(&cluster, &coordinators);
        if is_declared {
            for node in &coordinators {
                run_duet(directory, &format_recovery(node)).await;
            }
        } else {
            back_up_nodes(&coordinators, "latest");
            restore_nodes(&coordinators, "latest");
        }
        start_nodes(&cluster, &coordinators);
        for party in PARTIES {
            wait_for_status(&cluster, party, "the status asks for a confirmation", requests_confirmation).await;
        }
        let worker_count = list_nodes(&cluster, &[Party::Leader], NodeRole::Worker).len();
        wait_for_status(&cluster, Party::Leader, "the workers register", |status| status.workers.len() == worker_count)
            .await;
        assert_failure(directory, "confirm-ledger --config helper/duet.toml", "only the leader's administrator").await;
        assert!(run_duet(directory, CONFIRMATION).await.contains("The ledger continues"));
        acks.push(phones.upload().await.unwrap());
        phones.count_updates(Version(1)).await;

        kill_nodes(&cluster, &coordinators);
        start_nodes(&cluster, &coordinators);
        assert_applied_once(directory, &phones, &acks).await;
    }
}

#[tokio::test]
async fn a_recovery_without_a_replica_needs_a_checkpoint_that_the_other_operators_ledger_has() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    let [leader, helper] = PARTIES.map(|party| list_nodes(&cluster, &[party], NodeRole::Coordinator));
    kill_nodes(&cluster, &leader);
    back_up_nodes(&leader, "old");
    start_nodes(&cluster, &leader);
    let acks = [phones.upload().await.unwrap(), phones.upload().await.unwrap()];
    phones.count_updates(Version(1)).await;
    run_duet(directory, "audit deployment.json --checkpoint audit.json").await;

    wipe_nodes(&cluster, &helper);
    let recovery = format_recovery(helper[0]).replace("--trust-peer", "");
    assert_failure(directory, &recovery, "give --checkpoint").await;
    assert_failure(directory, &format!("{recovery} --checkpoint absent.json"), "absent.json").await;
    let recovery = format!("{recovery} --checkpoint audit.json");
    kill_nodes(&cluster, &leader);
    let intact_directory = directory.join("intact");
    fs::rename(&leader[0].data_directory, &intact_directory).unwrap();
    fs::rename(leader[0].data_directory.with_added_extension("old"), &leader[0].data_directory).unwrap();
    start_nodes(&cluster, &leader);
    assert_failure(directory, &recovery, "but --checkpoint has block").await;

    wipe_nodes(&cluster, &leader);
    fs::rename(intact_directory, &leader[0].data_directory).unwrap();
    start_nodes(&cluster, &leader);
    run_duet(directory, &recovery).await;
    start_nodes(&cluster, &helper);
    assert_applied_once(directory, &phones, &acks).await;
}
