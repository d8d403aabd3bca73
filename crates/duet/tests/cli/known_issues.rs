//! Open bugs of a worker's memory and disk, whose tests are expected to fail.
#![cfg(target_os = "linux")]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use duet_local::{LocalCluster, NodeRole};
use duet_protocol::Party;
use tempfile::TempDir;

use crate::compatibility::list_segments;
use crate::support::phones::Phones;
use crate::support::{PROGRAM, start_cluster_with, wait_until};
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
