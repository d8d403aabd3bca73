//! The workers' copies of the records that a checkpoint omits.

use std::fs;
use std::path::{Path, PathBuf};

use duet_config::PARTIES;
use duet_local::{LocalCluster, LocalOptions, Node, NodeRole};
use duet_protocol::{Party, Round, SignedVersion, Version};
use duet_server::MissingVersionError;
use duet_server::api::{GetCheckpoint, PutCheckpoint};
use duet_server::embedded::RECORD_PAGE_PREFIX;
use duet_transport::{Role, Side};
use futures::{StreamExt, stream};
use tempfile::TempDir;

use crate::old_ledgers::{back_up_running_node, confirm_ledgers, kill_nodes, list_nodes, restore_nodes, start_nodes};
use crate::support::phones::Phones;
use crate::support::{TEST_TIMEOUT, create_cluster_with, start_cluster_with, wait_until};

const ROUND_COUNT: u64 = 300;

async fn start_cluster(worker_count: usize) -> (TempDir, LocalCluster) {
    start_cluster_with(|options| configure_cluster(options, worker_count)).await
}

fn configure_cluster(options: &mut LocalOptions, worker_count: usize) {
    (options.round_size, options.coordinators_per_operator, options.workers_per_operator) = (1, 1, worker_count);
}

/// Backs up the coordinators, publishes [`ROUND_COUNT`] rounds, and returns all records.
async fn publish_after_backup(directory: &TempDir, cluster: &LocalCluster) -> Vec<SignedVersion> {
    list_nodes(cluster, &PARTIES, NodeRole::Coordinator).iter().for_each(|node| back_up_running_node(cluster, node));
    let phones = Phones::open(directory.path()).remove_send_limit();
    stream::iter(0..ROUND_COUNT).for_each_concurrent(2, async |_| drop(phones.upload().await.unwrap())).await;
    phones.count_updates(Version(ROUND_COUNT)).await;
    let admin = cluster.get_admin(Party::Leader).unwrap();
    stream::iter(0..=ROUND_COUNT).then(async |number| admin.get_version(Version(number)).await.unwrap()).collect().await
}

/// Restores the helper, and then the leader as soon as the helper has adopted the checkpoint.
async fn restore_each_operator(cluster: &LocalCluster) {
    let [leader, helper] = PARTIES.map(|party| list_nodes(cluster, &[party], NodeRole::Coordinator)[0]);
    let client = cluster.get_rpc_client(Party::Leader, Role::Coordinator).unwrap();
    let address = helper.rpc.advertised.to_string();
    let checkpoint = client.call(Side::Peer, &address, GetCheckpoint {}, TEST_TIMEOUT).await.unwrap().unwrap();
    kill_nodes(cluster, &[leader, helper]);
    restore_nodes(&[leader, helper], "old");
    start_nodes(cluster, &[helper]);
    let (admin, request) = (cluster.get_admin(Party::Helper).unwrap(), PutCheckpoint { checkpoint, pending: None });
    wait_until("the helper adopts the checkpoint", async || {
        _ = client.call(Side::Peer, &address, request.clone(), TEST_TIMEOUT).await;
        admin.get_ledger_status().await.is_ok_and(|status| status.height == request.checkpoint.get_height())
    })
    .await;
    start_nodes(cluster, &[leader]);
}

/// Fails if an operator declares one of `records` absent before it serves it.
async fn assert_records_return(cluster: &LocalCluster, records: &[SignedVersion]) {
    for party in PARTIES {
        let admin = cluster.get_admin(party).unwrap();
        for expected in records {
            wait_until("the operator serves the record", async || {
                let result = admin.get_version(expected.record.version).await;
                assert!(!result.as_ref().is_err_and(|error| error.is::<MissingVersionError>()), "the record is lost");
                result.is_ok_and(|signed| signed == *expected)
            })
            .await;
        }
        wait_until("the workers serve the list", async || admin.download_list(Round(9)).await.is_ok()).await;
    }
}

/// Returns the path of the first page of `worker`, once that is complete.
async fn wait_for_first_page(worker: &Node) -> PathBuf {
    let find_path = || {
        let entries = fs::read_dir(&worker.data_directory).unwrap();
        let mut paths = entries.map(|entry| entry.unwrap().path().join(format!("{RECORD_PAGE_PREFIX}0")));
        paths.find(|path| read_page(path).len() == 128)
    };
    wait_until("the worker has the page", async || find_path().is_some()).await;
    find_path().unwrap()
}

/// Returns the records in the file at `path`, or none if it is absent.
pub fn read_page(path: &Path) -> Vec<SignedVersion> {
    fs::read(path).map_or(Vec::new(), |bytes| borsh::from_slice(&bytes).unwrap())
}

#[tokio::test]
async fn old_records_outlast_the_restore_of_each_operator_before_a_backfill() {
    let (directory, cluster) = start_cluster(2).await;
    let records = publish_after_backup(&directory, &cluster).await;
    restore_each_operator(&cluster).await;
    confirm_ledgers(&cluster).await;
    assert_records_return(&cluster, &records).await;
}

#[tokio::test]
async fn damaged_pages_are_repaired_from_the_ledger_and_skipped_after_a_restore() {
    let (directory, cluster) = start_cluster(2).await;
    let records = publish_after_backup(&directory, &cluster).await;
    let workers = list_nodes(&cluster, &PARTIES, NodeRole::Worker);
    let paths = [wait_for_first_page(workers[0]).await, wait_for_first_page(workers[3]).await];
    let intact = fs::read(&paths[0]).unwrap();
    let damage_pages = || {
        fs::write(&paths[0], &intact[..100]).unwrap();
        // The file ends with the oldest records.
        let mut damaged = intact.clone();
        damaged[intact.len() * 9 / 10] ^= 1;
        fs::write(&paths[1], damaged).unwrap();
    };
    damage_pages();
    wait_until("the pages are repaired", async || paths.iter().all(|path| fs::read(path).unwrap() == intact)).await;

    kill_nodes(&cluster, &workers);
    damage_pages();
    restore_each_operator(&cluster).await;
    start_nodes(&cluster, &workers);
    confirm_ledgers(&cluster).await;
    assert_records_return(&cluster, &records).await;
}

#[tokio::test]
async fn the_records_of_workers_that_are_down_since_consecutive_restores_are_not_absent() {
    let (directory, cluster) = create_cluster_with(|options| configure_cluster(options, 4));
    let workers = list_nodes(&cluster, &PARTIES, NodeRole::Worker);
    let (holders, others): (Vec<_>, Vec<_>) = workers.into_iter().partition(|worker| worker.id.index < 2);
    // The others start after version 0 is stored, because two workers can have every copy of a shard.
    for nodes in [&[list_nodes(&cluster, &PARTIES, NodeRole::Coordinator), holders.clone()].concat(), &others] {
        start_nodes(&cluster, nodes);
        cluster.wait_until_ready().await.unwrap();
    }
    kill_nodes(&cluster, &others);
    let records = publish_after_backup(&directory, &cluster).await;
    for worker in &holders {
        wait_for_first_page(worker).await;
    }
    kill_nodes(&cluster, &holders);
    restore_each_operator(&cluster).await;
    start_nodes(&cluster, &others);
    confirm_ledgers(&cluster).await;
    for party in PARTIES {
        let admin = cluster.get_admin(party).unwrap();
        let get_epoch = async || {
            admin.get_ledger_status().await.ok().filter(|status| status.is_synchronized).map(|status| status.epoch)
        };
        wait_until("the ledger has caught up", async || get_epoch().await.is_some()).await;
        // An epoch lasts 10 s, and a primary searches for records every 5 s.
        let end_epoch = get_epoch().await.map(|epoch| epoch + 2);
        wait_until("the primary has searched the running workers", async || get_epoch().await >= end_epoch).await;
        let error = admin.get_version(Version(9)).await.unwrap_err();
        assert!(format!("{error:#}").contains("no running node has its record"), "the record is lost: {error:#}");
    }
    start_nodes(&cluster, &holders);
    assert_records_return(&cluster, &records).await;
}
