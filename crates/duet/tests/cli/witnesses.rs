//! The workers that show whether an approval was withdrawn.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use duet_control::TIMING;
use duet_local::{Node, NodeRole};
use duet_protocol::Party;
use duet_server::api::LedgerStatus;
use duet_server::embedded::LEDGER_RECORD_FILE;
use tokio::process::Command;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::old_ledgers::{
    HELPER_APPROVAL, HELPER_WITHDRAWAL, LEADER_APPROVAL, OTHER_HELPER_APPROVAL, RECORD_DELAY,
    assert_approval_publishes, back_up_running_node, kill_nodes, list_helper_nodes, list_nodes, read_record,
    restore_nodes, start_cluster_with_four_workers, start_nodes, wait_for_helper_workers, wait_for_status,
};
use crate::support::{assert_failure, collect_output, run_duet, wait_until};
use crate::worker_faults::format_worker_arguments;

const MISSING_WITNESSES: &str = "too few of the workers that stored the approval";

fn find_record_path(worker: &Node) -> PathBuf {
    let entries = fs::read_dir(&worker.data_directory).unwrap();
    entries.map(|entry| entry.unwrap().path().join(LEDGER_RECORD_FILE)).find(|path| path.exists()).unwrap()
}

/// Waits until each of `workers` has stored an approval if `is_approved`, and otherwise a withdrawal.
async fn wait_for_records(workers: &[&Node], is_approved: bool) {
    let is_stored = |worker: &&Node| read_record(worker).settings.approval.is_some() == is_approved;
    wait_until("the workers have stored the setting", async || workers.iter().all(is_stored)).await;
}

#[tokio::test]
async fn a_reply_to_an_earlier_withdrawal_confirms_no_later_one() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (directory, [_, workers]) = (directory.path(), list_helper_nodes(&cluster));
    kill_nodes(&cluster, &workers[3..]);
    wait_for_helper_workers(&cluster, 3).await;
    run_duet(directory, OTHER_HELPER_APPROVAL).await;
    wait_for_records(&workers[..3], true).await;
    start_nodes(&cluster, &workers[3..]);
    wait_for_helper_workers(&cluster, 4).await;
    // A directory at the record's path fails every write of it.
    let paths = [workers[1], workers[2]].map(find_record_path);
    paths.iter().for_each(|path| fs::remove_file(path).and_then(|()| fs::create_dir(path)).unwrap());

    let withdraw_later_approval = async {
        wait_for_records(&workers[..1], false).await;
        let start_time = Instant::now();
        let kill_witness = async {
            wait_for_records(&workers[..1], true).await;
            kill_nodes(&cluster, &workers[..1]);
            let repair_witness = async {
                let is_withdrawn = |status: &LedgerStatus| status.changes.own_approval.is_none();
                wait_for_status(&cluster, Party::Helper, "the withdrawal applies", is_withdrawn).await;
                // The first command's requests with its own revision time out, and it sends the later one.
                sleep_until(start_time + TIMING.report_timeout + 4 * TIMING.retry_delay).await;
                fs::remove_dir(&paths[0]).unwrap();
            };
            tokio::join!(collect_output(directory, HELPER_WITHDRAWAL), repair_witness);
        };
        tokio::join!(collect_output(directory, HELPER_APPROVAL), kill_witness);
    };
    tokio::join!(collect_output(directory, HELPER_WITHDRAWAL), withdraw_later_approval);
    assert_failure(directory, HELPER_WITHDRAWAL, MISSING_WITNESSES).await;
}

#[tokio::test]
async fn a_late_worker_with_an_earlier_withdrawal_cancels_no_approval_of_the_current_term() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (directory, [coordinators, workers]) = (directory.path(), list_helper_nodes(&cluster));
    let (early_workers, late_workers) = workers.split_at(2);
    back_up_running_node(&cluster, coordinators[0]);
    kill_nodes(&cluster, early_workers);
    wait_for_helper_workers(&cluster, 2).await;
    run_duet(directory, OTHER_HELPER_APPROVAL).await;
    run_duet(directory, HELPER_WITHDRAWAL).await;

    kill_nodes(&cluster, &[&coordinators, late_workers].concat());
    restore_nodes(&coordinators, "old");
    start_nodes(&cluster, &[&coordinators, early_workers].concat());
    wait_for_helper_workers(&cluster, 2).await;
    run_duet(directory, HELPER_APPROVAL).await;
    start_nodes(&cluster, late_workers);
    let status = wait_for_helper_workers(&cluster, 4).await;
    assert!(status.changes.own_approval.is_some(), "the approval is lost");
    assert_approval_publishes(directory, &cluster).await;
}

#[tokio::test]
async fn a_worker_that_cannot_store_its_disk_id_becomes_no_witness() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (directory, workers) = (directory.path(), &list_nodes(&cluster, &[Party::Leader], NodeRole::Worker)[..3]);
    let wait_for_workers = async |worker_count| {
        let has_workers = |status: &LedgerStatus| status.workers.len() == worker_count;
        wait_for_status(&cluster, Party::Leader, "the leader has its workers", has_workers).await;
    };
    kill_nodes(&cluster, workers);
    wait_for_workers(1).await;
    let children = Vec::from_iter(workers.iter().map(|worker| {
        fs::remove_file(find_record_path(worker)).unwrap();
        // Every write to a file fails with EFBIG.
        Command::new("sh")
            .args(["-c", r#"trap "" XFSZ; ulimit -f 0; exec "$0" "$@""#, env!("CARGO_BIN_EXE_duet")])
            .args(format_worker_arguments(worker, &worker.rpc.advertised.to_string()).split_whitespace())
            .current_dir(directory)
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap()
    }));
    wait_for_workers(4).await;
    assert_failure(directory, LEADER_APPROVAL, "only 1 of copy_count=2").await;
    for mut child in children {
        child.kill().await.unwrap();
    }
    wait_for_workers(1).await;
    start_nodes(&cluster, workers);
    wait_for_workers(4).await;
    run_duet(directory, LEADER_APPROVAL).await;
    run_duet(directory, "withdraw --config leader/duet.toml").await;
}

#[tokio::test]
async fn an_approving_command_reports_that_the_other_operator_defers_the_change() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (directory, [coordinators, workers]) = (directory.path(), list_helper_nodes(&cluster));
    run_duet(directory, HELPER_APPROVAL).await;
    kill_nodes(&cluster, &[&coordinators, &workers[..2]].concat());
    start_nodes(&cluster, &coordinators);
    let is_deferred = |status: &LedgerStatus| status.is_synchronized && status.changes.deferral_reason.is_some();
    wait_for_status(&cluster, Party::Helper, "the change is deferred", is_deferred).await;
    let output = timeout(Duration::from_secs(30), run_duet(directory, LEADER_APPROVAL)).await.unwrap();
    assert!(output.contains("the other operator has approved it too, but defers it"), "{output}");
}

/// Restores the coordinators and one of the two workers that stored a withdrawal, and leaves the other stopped.
async fn assert_restored_worker_is_no_witness(is_backup_before_approval: bool) {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (directory, [coordinators, workers]) = (directory.path(), list_helper_nodes(&cluster));
    if is_backup_before_approval {
        back_up_running_node(&cluster, workers[2]);
    }
    run_duet(directory, HELPER_APPROVAL).await;
    if !is_backup_before_approval {
        back_up_running_node(&cluster, workers[2]);
    }
    back_up_running_node(&cluster, coordinators[0]);
    kill_nodes(&cluster, &workers[..2]);
    run_duet(directory, HELPER_WITHDRAWAL).await;
    let is_withdrawn = |status: &LedgerStatus| status.changes.peer_approval.is_none();
    wait_for_status(&cluster, Party::Leader, "the leader knows of the withdrawal", is_withdrawn).await;

    kill_nodes(&cluster, &[&coordinators, &workers[2..]].concat());
    restore_nodes(&[coordinators[0], workers[2]], "old");
    start_nodes(&cluster, &[&coordinators, &workers[..3]].concat());
    wait_for_helper_workers(&cluster, 3).await;
    wait_for_status(&cluster, Party::Helper, "the helper is synchronized", |status| status.is_synchronized).await;
    sleep(RECORD_DELAY).await;
    let output = run_duet(directory, LEADER_APPROVAL).await;
    assert!(!output.contains("it is published"), "the withdrawn change is agreed");
}

#[tokio::test]
async fn a_worker_that_is_restored_to_before_the_approval_is_no_witness() {
    assert_restored_worker_is_no_witness(true).await;
}

#[tokio::test]
async fn a_restore_revives_no_witnesses_of_a_confirmed_withdrawal() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (directory, [coordinators, workers]) = (directory.path(), list_helper_nodes(&cluster));
    let (witnesses, others) = workers.split_at(2);
    back_up_running_node(&cluster, coordinators[0]);
    kill_nodes(&cluster, others);
    wait_for_helper_workers(&cluster, 2).await;
    run_duet(directory, OTHER_HELPER_APPROVAL).await;
    run_duet(directory, HELPER_WITHDRAWAL).await;

    kill_nodes(&cluster, &coordinators);
    restore_nodes(&coordinators, "old");
    start_nodes(&cluster, &[&coordinators, others].concat());
    wait_for_helper_workers(&cluster, 4).await;
    kill_nodes(&cluster, witnesses);
    wait_for_helper_workers(&cluster, 2).await;
    run_duet(directory, HELPER_APPROVAL).await;
    run_duet(directory, HELPER_WITHDRAWAL).await;
}

mod known_issues {
    use super::*;

    #[tokio::test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the withdrawn change is agreed")]
    async fn a_worker_that_is_restored_to_between_the_approval_and_its_withdrawal_is_no_witness() {
        assert_restored_worker_is_no_witness(false).await;
    }
}
