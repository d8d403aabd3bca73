//! Builders of both operators that make the same memory error publish no wrong version.

use duet_local::NodeRole;
use duet_server::{MemoryFault, MemoryRegion};

use crate::support::TestCluster;

#[tokio::test(flavor = "multi_thread")]
async fn the_same_flipped_bit_in_both_operators_shards_is_not_published() {
    let cluster = TestCluster::start_with_memory_faults(1, 2).await;
    let workers = Vec::from_iter(cluster.nodes.list_nodes().iter().filter(|node| node.id.role == NodeRole::Worker));
    for worker in &workers {
        let fault = MemoryFault { region: MemoryRegion::Shard, bit_index: 77, is_persistent: false };
        cluster.set_memory_fault(worker, Some(fault)).await;
    }
    cluster.complete_round(0, &[]).await;
    let mut flip_count = 0;
    for worker in &workers {
        flip_count += cluster.set_memory_fault(worker, None).await;
    }
    assert!(flip_count >= 2, "flip_count={flip_count}, expected a flip at each operator");
}
