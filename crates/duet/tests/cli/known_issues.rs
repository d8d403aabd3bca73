//! Open bugs of a worker's memory and disk, whose tests are expected to fail.
#![cfg(target_os = "linux")]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use duet_local::{LocalCluster, NodeRole};
use duet_protocol::{Party, Round};
use tempfile::TempDir;

use crate::compatibility::list_segments;
use crate::support::phones::Phones;
use crate::support::{PROGRAM, collect_output, start_cluster_with, wait_until};
use crate::worker_faults::publish_uploads;

/// Several times the limit within which a sealed round is published.
const STALL_DURATION: Duration = Duration::from_secs(30);

#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "a worker exited within the memory that it accepted")]
async fn a_worker_runs_within_its_minimum_memory() {
    const CATALOG_ROWS: u32 = 2_000_000;
    const LIMIT_KIB: u32 = (448 << 10) + (500 * CATALOG_ROWS).div_ceil(1024);
    let wrapper_directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let wrapper = wrapper_directory.path().join("duet");
    fs::write(&wrapper, format!("#!/bin/sh\nulimit -d {LIMIT_KIB}\nexec '{PROGRAM}' \"$@\"\n")).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    let (directory, cluster) = start_cluster_with(|options| {
        (options.program, options.parameters.catalog_rows) = (wrapper, CATALOG_ROWS);
        (options.coordinators_per_operator, options.workers_per_operator) = (1, 1);
    })
    .await;
    let phones = Phones::open(directory.path());
    tokio::select! {
        () = publish_uploads(&phones, 8) => {}
        () = wait_until("a node exits", async || cluster.check_nodes().is_err()) => {
            panic!("a worker exited within the memory that it accepted")
        }
    }
}

#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "the restore was stored in the reserve")]
async fn a_restore_is_refused_while_only_the_reserve_is_free() {
    let (directory, _cluster) = start_cluster_with(|options| options.max_disk_bytes = Some(1)).await;
    let output = collect_output(directory.path(), "model restore --model-version 0 --config leader/duet.toml").await;
    assert!(!output.status.success(), "the restore was stored in the reserve");
}

/// Returns a cluster whose open round lacks one upload, and holds an acked one whose every copy is lost.
async fn start_cluster_with_lost_segment() -> (TempDir, LocalCluster) {
    let (directory, cluster) = start_cluster_with(|options| options.parameters.min_round_size = 2).await;
    Phones::open(directory.path()).upload().await.unwrap();
    let workers = cluster.list_nodes().iter().filter(|node| node.id.role == NodeRole::Worker);
    workers.clone().try_for_each(|node| cluster.kill(node.id)).unwrap();
    list_segments(&cluster).into_iter().try_for_each(fs::remove_file).unwrap();
    workers.clone().try_for_each(|node| cluster.start(node.id)).unwrap();
    cluster.wait_until_ready().await.unwrap();
    (directory, cluster)
}

#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "no version follows the lost segment")]
async fn publication_continues_after_every_copy_of_a_segment_is_lost() {
    let (directory, cluster) = start_cluster_with_lost_segment().await;
    Phones::open(directory.path()).upload().await.unwrap();
    tokio::time::sleep(STALL_DURATION).await;
    let head = cluster.get_admin(Party::Leader).unwrap().get_head().await.unwrap().unwrap();
    assert!(head.record.version.0 > 0, "no version follows the lost segment");
}

#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "the status says that uploads are accepted")]
async fn the_status_shows_a_stall_in_which_no_upload_can_be_acked() {
    let (directory, cluster) = start_cluster_with_lost_segment().await;
    let (phones, admin) = (Phones::open(directory.path()), cluster.get_admin(Party::Leader).unwrap());
    // Round 0 cannot be published, so the ledger takes no upload once round 1 is sealed.
    for round in [Round(0), Round(1)] {
        for _ in 0..=round.0 {
            assert_eq!(phones.upload().await.unwrap().get_round(), round);
        }
        admin.seal_round(round).await.unwrap();
        let is_sealed = async || admin.get_ledger_status().await.unwrap().open_round > round;
        wait_until("the round is sealed", is_sealed).await;
    }
    let status = admin.get_ledger_status().await.unwrap();
    assert!(status.refusal.is_some(), "the status says that uploads are accepted");
}
