//! Open bugs of a worker's disk, whose tests are expected to fail.
#![cfg(target_os = "linux")]

use std::fs;
use std::time::Duration;

use duet_local::{LocalCluster, NodeRole};
use duet_protocol::Party;
use tempfile::TempDir;

use crate::compatibility::list_segments;
use crate::support::phones::Phones;
use crate::support::start_cluster_with;

/// Several times the limit within which a sealed round is published.
const STALL_DURATION: Duration = Duration::from_secs(30);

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
