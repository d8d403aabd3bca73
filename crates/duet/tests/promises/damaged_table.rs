//! P3: a flipped bit in a worker's serving table gives no phone a wrong row, and the worker repairs the table.

use anyhow::ensure;
use duet_client::MemoryStorage;
use duet_control::{Fault, WorkerState};
use duet_dpf::serve_row;
use duet_local::{Node, NodeRole};
use duet_protocol::{Party, Version};
use duet_server::{MemoryFault, MemoryRegion};

use crate::support::{CATALOG_ROWS, TestCluster, wait_until_ok};

const LOG_MESSAGE: &str = "is damaged in memory";

/// One bit in each part of a table: a row before it is hashed, a record, a quad, both halves of a root, and a checksum.
const BIT_INDICES: [u64; 6] = [6000, 6001, 6002, 6003, 6004, 6005];

#[tokio::test(flavor = "multi_thread")]
async fn each_part_of_a_table_is_repaired_while_phones_get_the_right_rows() {
    let cluster = start_cluster().await;
    // No worker has a second error, which would cordon it.
    let workers = list_workers(&cluster);
    for (worker, bit_index) in workers.iter().zip(BIT_INDICES) {
        cluster
            .set_memory_fault(
                worker,
                Some(MemoryFault { region: MemoryRegion::ServingTable, bit_index, is_persistent: false }),
            )
            .await;
    }
    cluster.complete_round(0, &[]).await;
    fetch_until(&cluster, || workers.iter().all(|worker| count_repairs(worker) > 0)).await;
    for worker in workers {
        assert_eq!((cluster.set_memory_fault(worker, None).await, count_repairs(worker)), (1, 1), "{}", worker.id);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_whose_table_is_damaged_every_time_is_cordoned() {
    let cluster = start_cluster().await;
    let workers = list_workers(&cluster);
    let faulty = workers.iter().find(|worker| worker.id.party == Party::Helper).unwrap();
    cluster
        .set_memory_fault(
            faulty,
            Some(MemoryFault { region: MemoryRegion::ServingTable, bit_index: 6, is_persistent: true }),
        )
        .await;
    cluster.complete_round(0, &[]).await;
    let admin = cluster.nodes.get_admin(Party::Helper).unwrap();
    let check_cordon = async || {
        let statuses = admin.get_ledger_status().await?.workers;
        let mut cordoned = statuses.iter().filter(|status| status.state == WorkerState::Cordoned(Fault::WrongResult));
        ensure!(cordoned.any(|status| status.info.address == faulty.rpc.advertised.to_string()), "it is not cordoned");
        Ok(())
    };
    tokio::join!(wait_until_ok(check_cordon), fetch_until(&cluster, || count_repairs(faulty) > 6));
    cluster.complete_round(1, &[]).await;
    assert!(workers.iter().all(|worker| worker.id == faulty.id || count_repairs(worker) == 0));
}

async fn start_cluster() -> TestCluster {
    TestCluster::start_with_memory_faults(2, BIT_INDICES.len() / 2).await
}

fn list_workers(cluster: &TestCluster) -> Vec<&Node> {
    cluster.nodes.list_nodes().iter().filter(|node| node.id.role == NodeRole::Worker).collect()
}

fn count_repairs(worker: &Node) -> usize {
    std::fs::read_to_string(&worker.log_file).unwrap().matches(LOG_MESSAGE).count()
}

async fn open_phone(cluster: &TestCluster) -> duet_client::Phone {
    let mut phone = cluster.open_phone(cluster.connection.clone(), MemoryStorage::default()).unwrap();
    phone.raise_min_version(Version(1)).await.unwrap();
    phone
}

/// Fetches rows of version 1, among them the first of each shard, and checks them until `is_done`.
async fn fetch_until(cluster: &TestCluster, is_done: impl Fn() -> bool) {
    let (mut phone, model) = (open_phone(cluster).await, cluster.download_model(Party::Leader, Version(1)).await);
    let indices: Vec<u32> = (0..CATALOG_ROWS).filter(|row| row % 1024 < 50).collect();
    let fetch_rows = async || {
        let rows = phone.fetch_rows(&indices).await?.rows;
        assert!(rows.into_iter().eq(indices.iter().map(|&index| Some(serve_row(&model[index as usize])))));
        ensure!(is_done(), "a damaged table has not been found");
        Ok(())
    };
    wait_until_ok(fetch_rows).await;
}
