//! Workers under the lowest limit on memory that they accept, and the memory of commands that read a whole model.
#![cfg(target_os = "linux")]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use duet_local::{LocalCluster, NodeId, NodeRole};
use duet_protocol::Party;
use tempfile::TempDir;

use crate::support::phones::Phones;
use crate::support::{PROGRAM, assert_failure, build_command, run_duet, start_cluster_with, wait_until};
use crate::worker_faults::publish_uploads;

/// Starts a cluster in which `ulimit OPTION` of each worker is the minimum that it names when it refuses a lower one.
/// A worker has no limit if it starts while `wrapper_directory` has the file `duet.unlimited`.
async fn start_at_minimum(wrapper_directory: &TempDir, option: &str, catalog_rows: u32) -> (TempDir, LocalCluster) {
    let wrapper = write_wrapper(wrapper_directory, option);
    start_cluster_with(|options| {
        (options.program, options.parameters.catalog_rows) = (wrapper, catalog_rows);
        (options.coordinators_per_operator, options.workers_per_operator) = (1, 1);
    })
    .await
}

fn write_wrapper(wrapper_directory: &TempDir, option: &str) -> PathBuf {
    let wrapper = wrapper_directory.path().join("duet");
    let script = format!(
        r#"#!/bin/sh
[ -e "$0.unlimited" ] || case " $* " in *" worker "*)
    minimum_mib=$( (ulimit {option} 262144; exec '{PROGRAM}' "$@") 2>&1 | sed -n 's/.*needs at least \([0-9]*\) MiB.*/\1/p' | tail -n 1)
    ulimit {option} $((${{minimum_mib:?}} * 1024)) || exit 1
esac
exec '{PROGRAM}' "$@"
"#
    );
    fs::write(&wrapper, script).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    wrapper
}

async fn publish_at_minimum(option: &str, catalog_rows: u32) {
    let wrapper_directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (directory, cluster) = start_at_minimum(&wrapper_directory, option, catalog_rows).await;
    // One call repeats its fetch until the version is published, and 9 or 10 fetches of this catalog reach `max_sent_bytes`.
    let phones = Phones::open(directory.path()).remove_send_limit();
    tokio::select! {
        () = publish_uploads(&phones, 8) => {}
        () = wait_until("a node exits", async || cluster.check_nodes().is_err()) => {
            panic!("a worker exited within the memory that it accepted")
        }
    }
}

#[tokio::test]
async fn a_worker_runs_within_its_minimum_memory() {
    publish_at_minimum("-d", 2_000_000).await;
}

#[tokio::test]
async fn a_worker_runs_within_its_minimum_address_space() {
    publish_at_minimum("-v", 1_000_000).await;
}

#[tokio::test]
async fn workers_with_the_memory_of_one_section_divide_the_catalog_and_name_a_shortage() {
    let wrapper_directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (directory, cluster) = start_cluster_with(|options| {
        options.program = write_wrapper(&wrapper_directory, "-d");
        (options.parameters.catalog_rows, options.parameters.options.section_rows) = (3 << 16, Some(1 << 16));
        (options.coordinators_per_operator, options.workers_per_operator) = (1, 3);
    })
    .await;
    let (phones, admin) =
        (Phones::open(directory.path()).remove_send_limit(), cluster.get_admin(Party::Helper).unwrap());
    publish_uploads(&phones, 2).await;
    let workers = admin.get_ledger_status().await.unwrap().workers;
    let mut ranges = Vec::from_iter(workers.iter().map(|worker| worker.range.to_string()));
    ranges.sort();
    assert_eq!(ranges, ["1/3", "2/3", "3/3"]);

    let config = format!("--config {}", cluster.get_config_path(Party::Helper).display());
    let command = format!("parameters --rule ranking {config}");
    assert_failure(directory.path(), &command, "too little memory for rule=ranking").await;
    let command = format!("drain {} {config}", workers[0].info.address);
    assert_failure(directory.path(), &command, "requires 3 ranges").await;

    let worker = NodeId { party: Party::Helper, role: NodeRole::Worker, index: 1 };
    cluster.kill(worker).unwrap();
    let expected = "at least 511 MiB of memory for catalog_rows=196608 in 2 ranges, but the smallest has 480 MiB";
    let has_refusal =
        async || admin.get_ledger_status().await.unwrap().refusal.is_some_and(|text| text.contains(expected));
    wait_until("the status names both figures", has_refusal).await;
    cluster.start(worker).unwrap();
    let version = phones.upload().await.unwrap().get_round().get_output_version();
    assert_eq!(phones.count_updates(version).await, 3);
}

#[tokio::test]
async fn no_worker_runs_below_the_minimum_memory_of_a_changed_rule() {
    let wrapper_directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (directory, cluster) = start_at_minimum(&wrapper_directory, "-d", 20_000).await;
    let format_command =
        |party| format!("parameters --rule app_supplied --config {}", cluster.get_config_path(party).display());
    assert_failure(directory.path(), &format_command(Party::Leader), "too little memory for rule=app_supplied").await;

    let workers =
        Vec::from_iter(cluster.list_nodes().iter().map(|node| node.id).filter(|id| id.role == NodeRole::Worker));
    let restart_worker = |id| cluster.kill(id).and_then(|()| cluster.start(id)).unwrap();
    let marker_path = wrapper_directory.path().join("duet.unlimited");
    fs::write(&marker_path, "").unwrap();
    workers.iter().copied().for_each(restart_worker);
    cluster.wait_until_ready().await.unwrap();
    for party in [Party::Leader, Party::Helper] {
        run_duet(directory.path(), &format_command(party)).await;
    }

    fs::remove_file(&marker_path).unwrap();
    restart_worker(workers[0]);
    wait_until("the worker exits", async || cluster.check_nodes().is_err()).await;
    let message = cluster.check_nodes().unwrap_err().to_string();
    cluster.allow_error_exit(workers[0]);
    assert!(message.contains("rule=app_supplied") && message.contains("a worker needs at least"), "{message}");
}

mod known_issues {
    use super::*;
    use crate::support::collect_output;

    #[tokio::test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the change has stopped a worker")]
    async fn a_worker_whose_limit_falls_between_two_approvals_keeps_running() {
        let wrapper_directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let (directory, cluster) = start_at_minimum(&wrapper_directory, "-d", 20_000).await;
        let format_command =
            |party| format!("parameters --rule app_supplied --config {}", cluster.get_config_path(party).display());
        let workers =
            Vec::from_iter(cluster.list_nodes().iter().map(|node| node.id).filter(|id| id.role == NodeRole::Worker));
        let restart_worker = |id| cluster.kill(id).and_then(|()| cluster.start(id)).unwrap();
        let marker_path = wrapper_directory.path().join("duet.unlimited");
        fs::write(&marker_path, "").unwrap();
        workers.iter().copied().for_each(restart_worker);
        cluster.wait_until_ready().await.unwrap();
        run_duet(directory.path(), &format_command(Party::Leader)).await;

        fs::remove_file(&marker_path).unwrap();
        let worker = *workers.iter().find(|id| id.party == Party::Leader).unwrap();
        restart_worker(worker);
        cluster.wait_until_ready().await.unwrap();
        let command = format_command(Party::Helper);
        let approve_and_observe = async {
            collect_output(directory.path(), &command).await;
            tokio::time::sleep(std::time::Duration::from_secs(20)).await;
        };
        let has_exited = tokio::select! {
            () = approve_and_observe => false,
            () = wait_until("the worker exits", async || cluster.check_nodes().is_err()) => true,
        };
        cluster.allow_error_exit(worker);
        assert!(!has_exited, "the change has stopped a worker");
    }
}

/// Runs `duet ARGUMENTS`, and returns the highest resident size that it has reported while it ran.
async fn measure_peak_bytes(directory: &Path, arguments: &str) -> usize {
    let mut child = build_command(directory, arguments).stdout(std::process::Stdio::null()).spawn().unwrap();
    let (status_path, mut peak_bytes) = (format!("/proc/{}/status", child.id().unwrap()), 0);
    while child.try_wait().unwrap().is_none() {
        let status = fs::read_to_string(&status_path).unwrap_or_default();
        let peak_kib = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
        peak_bytes = peak_kib.map_or(peak_bytes, |text| text.parse::<usize>().unwrap() << 10);
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    assert!(child.wait().await.unwrap().success(), "`duet {arguments}` has failed");
    peak_bytes
}

#[tokio::test]
async fn a_restore_and_an_export_of_rows_hold_no_whole_model() {
    const ROW_COUNT: usize = 1_000_000;
    let (directory, _cluster) = start_cluster_with(|options| {
        (options.parameters.catalog_rows, options.parameters.learning.rule) =
            (ROW_COUNT as u32, duet_model::Rule::Ranking);
        (options.coordinators_per_operator, options.workers_per_operator) = (1, 1);
    })
    .await;
    duet_training::model_file::write_rows(&directory.path().join("rows.npy"), &vec![[1; _]; ROW_COUNT]).unwrap();
    for arguments in [
        "model export --rows rows.npy --unit 64 --objective rating model.npy",
        "model restore --model-version 0 --config leader/duet.toml",
    ] {
        let peak_bytes = measure_peak_bytes(directory.path(), arguments).await;
        assert!(
            peak_bytes < ROW_COUNT * size_of::<duet_model::Row>(),
            "`duet {arguments}` has used {peak_bytes} bytes"
        );
    }
}
