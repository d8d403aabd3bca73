//! An acked upload survives damage to every copy of it.

use std::fs;
use std::path::PathBuf;

use anyhow::ensure;
use duet_ledger::{BlobId, SegmentId};
use duet_local::{Node, NodeRole};
use duet_protocol::{Party, Round, hash_bytes};
use duet_server::api::{ReadDamagedCopies, ReadDamagedCopy};
use duet_transport::{Role, Side};

use crate::support::{TIMEOUT, TestCluster, wait_until_ok};

/// Returns the segments and the shards on the disk of `worker`.
fn list_files(worker: &Node) -> Vec<PathBuf> {
    let list_directory = |path: &PathBuf| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let is_listed = |path: &PathBuf| {
        ["segment-", "shard-"].iter().any(|prefix| path.file_name().unwrap().to_str().unwrap().starts_with(prefix))
    };
    let directories = list_directory(&worker.data_directory).filter(|path| path.is_dir());
    directories.flat_map(|path| list_directory(&path).collect::<Vec<_>>()).filter(is_listed).collect()
}

/// Restarts the workers, after `damage` has changed each file. It gets the number of the file's worker, from 0 to 3.
async fn damage_all_copies(cluster: &TestCluster, damage: impl Fn(usize, &mut Vec<u8>)) -> Vec<PathBuf> {
    let mut workers: Vec<&Node> =
        cluster.nodes.list_nodes().iter().filter(|node| node.id.role == NodeRole::Worker).collect();
    workers.sort_by_key(|worker| worker.id.party == Party::Helper);
    workers.iter().for_each(|worker| cluster.nodes.kill(worker.id).unwrap());
    for (number, worker) in workers.iter().enumerate() {
        for path in list_files(worker) {
            let mut bytes = fs::read(&path).unwrap();
            damage(number, &mut bytes);
            fs::write(path, bytes).unwrap();
        }
    }
    let paths = workers.iter().flat_map(|worker| list_files(worker)).collect();
    workers.iter().for_each(|worker| cluster.nodes.start(worker.id).unwrap());
    paths
}

/// Gives the workers of `party` the option `--share-damaged-copies`, from their next start.
fn share_damaged_copies(cluster: &TestCluster, party: Party) {
    for node in cluster.nodes.list_nodes().iter().filter(|node| node.id.party == party) {
        cluster.nodes.extend_environment(node.id, [("DUET_SHARE_DAMAGED_COPIES", "true".into())]);
    }
}

/// Only the helper shares its damaged copies, so the leader reconstructs each file that needs them.
async fn check_recovery(damage: impl Fn(usize, &mut Vec<u8>)) {
    let cluster = TestCluster::start(2, |_| {}).await;
    share_damaged_copies(&cluster, Party::Helper);
    let upload = cluster.create_upload(&cluster.create_device(), 0).await;
    assert_eq!(cluster.send_upload(&upload).await, Round(0));
    let paths = damage_all_copies(&cluster, damage).await;
    assert!(paths.iter().filter(|path| path.to_str().unwrap().contains("/segment-")).count() >= 4);
    cluster.complete_round(0, &[&upload]).await;
    wait_until_ok(async || {
        for (path, bytes) in paths.iter().filter_map(|path| Some((path, fs::read(path).ok()?))) {
            ensure!(path.to_str().unwrap().ends_with(&hash_bytes(&bytes).to_string()), "{path:?} is still damaged");
        }
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn four_copies_with_different_flipped_bits_are_reconstructed() {
    // The two copies of one operator differ in too many bits to determine the blob.
    check_recovery(|number, bytes| bytes.iter_mut().step_by(1000).for_each(|byte| *byte ^= 1 << number)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn truncated_copies_and_copies_with_zeroed_sectors_are_reconstructed() {
    check_recovery(|number, bytes| match number {
        0 => bytes.truncate(bytes.len() / 2),
        1 => bytes.clear(),
        2 => bytes[..8192].fill(0),
        _ => bytes[4096..].fill(0),
    })
    .await;
}

/// A misdirected write has put a block of another file into every copy of an upload.
#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_copy_gives_the_other_operator_no_foreign_block() {
    const FOREIGN_BLOCK: &[u8] = &[b'x'; 4096];
    let cluster = TestCluster::start(2, |_| {}).await;
    cluster.send_upload(&cluster.create_upload(&cluster.create_device(), 0).await).await;
    let mut nodes = cluster.nodes.list_nodes().iter();
    let worker = nodes.find(|node| (node.id.party, node.id.role) == (Party::Helper, NodeRole::Worker)).unwrap();
    let mut names = list_files(worker).into_iter().map(|path| path.file_name().unwrap().to_str().unwrap().to_owned());
    let name = names.find(|name| name.starts_with("segment-")).unwrap();
    let (epoch, hash) = name["segment-".len()..].split_once('-').unwrap();
    let id = BlobId::Segment(SegmentId { epoch: epoch.parse().unwrap(), hash: hash.parse().unwrap() });
    let insert_block = |_, bytes: &mut Vec<u8>| bytes[..FOREIGN_BLOCK.len()].copy_from_slice(FOREIGN_BLOCK);
    damage_all_copies(&cluster, insert_block).await;
    let [leader, helper] =
        [Party::Leader, Party::Helper].map(|party| cluster.nodes.get_rpc_client(party, Role::Worker).unwrap());
    let address = worker.rpc.advertised.to_string();
    let own_copy =
        wait_until_ok(async || helper.call(Side::Own, &address, ReadDamagedCopy { id }, TIMEOUT).await).await;
    assert!(own_copy.unwrap().0.starts_with(FOREIGN_BLOCK));
    let read_copies = async || leader.call(Side::Peer, &address, ReadDamagedCopies { blob: id, id }, TIMEOUT).await;
    let error = read_copies().await.expect_err("the leader reads a foreign block of the helper's disk");
    assert!(format!("{error:#}").contains("--share-damaged-copies"), "{error:#}");
    assert!(leader.call(Side::Peer, &address, ReadDamagedCopy { id }, TIMEOUT).await.is_err());

    share_damaged_copies(&cluster, Party::Helper);
    damage_all_copies(&cluster, insert_block).await;
    wait_until_ok(async || {
        ensure!(read_copies().await?.iter().any(|copy| copy.0.starts_with(FOREIGN_BLOCK)), "no copy is shared");
        Ok(())
    })
    .await;
}
