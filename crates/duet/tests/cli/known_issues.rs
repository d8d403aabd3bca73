//! Open bugs of a worker's disk, whose tests are expected to fail.
#![cfg(target_os = "linux")]

use std::fs;
use std::time::Duration;

use duet_control::{Fault, WorkerState};
use duet_local::NodeRole;

use crate::support::{start_cluster_with, wait_until};
use crate::worker_faults::{list_inactive, list_leader_nodes};

/// Several times the limit within which a sealed round is published.
const STALL_DURATION: Duration = Duration::from_secs(30);

/// An empty directory takes the path of a running worker's data directory, as when a new disk is mounted there.
#[tokio::test]
#[ignore = "known issue"]
#[should_panic(expected = "the worker is still cordoned with its new disk")]
async fn a_worker_returns_after_its_disk_is_replaced_while_it_runs() {
    let (directory, cluster) = start_cluster_with(|options| options.coordinators_per_operator = 1).await;
    let worker = list_leader_nodes(&cluster, NodeRole::Worker)[0];
    fs::rename(&worker.data_directory, directory.path().join("moved")).unwrap();
    let expected = (worker.rpc.advertised.to_string(), WorkerState::Cordoned(Fault::DiskFailed));
    wait_until("the worker is cordoned", async || list_inactive(&cluster).await.contains(&expected)).await;
    fs::create_dir(&worker.data_directory).unwrap();
    tokio::time::sleep(STALL_DURATION).await;
    assert!(!list_inactive(&cluster).await.contains(&expected), "the worker is still cordoned with its new disk");
}
