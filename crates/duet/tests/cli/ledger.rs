//! What a coordinator does with a stored or an adopted ledger.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use duet_config::{PARTIES, get_party_name};
use duet_consensus::{Replica, StateMachine};
use duet_ledger::{BlobId, BlockBody, Checkpoint, Command, LogEntry, Proposal};
use duet_local::{LocalCluster, Node, NodeId, NodeRole};
use duet_protocol::{BlockHeader, Party, Round, Signed, SignedVersion, UploadId, Version, encode_list, hash_bytes};
use duet_server::api::{GetCheckpoint, PutCheckpoint, ReadBlob};
use duet_transport::{Role, Side};
use tempfile::TempDir;

use crate::support::phones::Phones;
use crate::support::{TEST_TIMEOUT, run_duet, start_cluster_with, wait_until};

/// Appends to a coordinator's log without executing anything.
struct LogWriter;

impl StateMachine for LogWriter {
    type Command = LogEntry;
    type Output = ();
    type Snapshot = ();

    fn apply(&mut self, _: LogEntry) -> anyhow::Result<()> {
        Ok(())
    }

    fn take_snapshot(&self) {}

    fn restore_snapshot(&mut self, (): ()) -> anyhow::Result<()> {
        Ok(())
    }
}

fn get_coordinator(cluster: &LocalCluster, party: Party) -> &Node {
    cluster.get_node(NodeId { party, role: NodeRole::Coordinator, index: 0 }).unwrap()
}

#[tokio::test]
async fn a_coordinator_exits_if_a_signed_block_replays_with_another_hash() {
    let (_directory, cluster) = start_cluster_with(|options| options.coordinators_per_operator = 1).await;
    let head = cluster.get_admin(Party::Leader).unwrap().get_head().await.unwrap().unwrap().header.header;
    cluster.stop_all().unwrap();

    // No execution gives this header, as if the block had been signed under other rules.
    let (deployment, node) = (cluster.get_deployment(), get_coordinator(&cluster, Party::Helper));
    let key = cluster.get_operator(Party::Leader).load_secret(deployment).unwrap().derive_identity_key();
    let header = Signed::new(&key, deployment.get_id(), BlockHeader { height: 1000, ..head });
    let command = Command::Append(Box::new(Proposal { body: BlockBody::default(), header }));
    let address = node.rpc.advertised.to_string();
    let options =
        duet_consensus::Options { directory: node.data_directory.clone(), addresses: vec![address.clone()], address };
    let client = cluster.get_rpc_client(Party::Helper, Role::Coordinator).unwrap();
    let (replica, _router) = Replica::start(options, client, LogWriter).await.unwrap();
    replica.watch_primary_term().wait_for(Option::is_some).await.unwrap();
    replica.propose(command.into()).await.unwrap();
    replica.shutdown().await;

    cluster.start(node.id).unwrap();
    wait_until("the coordinator exits", async || !cluster.find_exited_nodes().unwrap().is_empty()).await;
    assert!(!cluster.find_exited_nodes().unwrap()[0].1.success());
    let log = fs::read_to_string(&node.log_file).unwrap();
    let last_line = log.lines().last().unwrap();
    assert!(last_line.contains("the stored ledger does not reproduce what was signed"), "{log}");
}

/// Publishes 6 versions, and returns the list of each round.
async fn publish_rounds() -> (TempDir, LocalCluster, Vec<Vec<UploadId>>) {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.parameters.max_staleness, options.round_size, options.coordinators_per_operator) = (2, 1, 1);
    })
    .await;
    let phones = Phones::open(directory.path());
    let mut upload_ids = Vec::new();
    for version in (1..=6).map(Version) {
        upload_ids.push(phones.upload().await.unwrap().get_ack().proof.uploads.clone());
        phones.count_updates(version).await;
    }
    (directory, cluster, upload_ids)
}

/// Replaces the ledger of `party` with an empty one, and leaves its coordinator stopped.
pub async fn recover_ledger(directory: &TempDir, cluster: &LocalCluster, party: Party) {
    let node = get_coordinator(cluster, party);
    cluster.kill(node.id).unwrap();
    fs::remove_dir_all(&node.data_directory).unwrap();
    let config = format!("--config {}/duet.toml", get_party_name(party));
    run_duet(
        directory.path(),
        &format!("recover --trust-peer {config} --address {} --data-dir data/{}", node.rpc.advertised, node.id),
    )
    .await;
}

/// Returns `checkpoint` without the records of versions 1 to 3. The manifest of version 0 needs its record.
fn remove_old_records(checkpoint: &Checkpoint, records: &BTreeMap<Version, SignedVersion>) -> Checkpoint {
    let (bytes, mut remaining) = (borsh::to_vec(checkpoint).unwrap(), records.clone());
    remaining.retain(|version, _| !(1..=3).contains(&version.0));
    let [history, remaining] = [records, &remaining].map(|records| borsh::to_vec(records).unwrap());
    let offset = bytes.windows(history.len()).position(|window| window == history).unwrap();
    borsh::from_slice(&[&bytes[..offset], &remaining, &bytes[offset + history.len()..]].concat()).unwrap()
}

/// Recovers the helper from a checkpoint that omits the oldest records, and leaves the leader's coordinator stopped.
async fn adopt_truncated_checkpoint(directory: &TempDir, cluster: &LocalCluster) {
    let [leader, node] = [Party::Leader, Party::Helper].map(|party| get_coordinator(cluster, party));
    let (client, address) =
        (cluster.get_rpc_client(Party::Leader, Role::Coordinator).unwrap(), node.rpc.advertised.to_string());
    let checkpoint = client.call(Side::Peer, &address, GetCheckpoint {}, TEST_TIMEOUT).await.unwrap().unwrap();
    let (admin, mut records) = (cluster.get_admin(Party::Leader).unwrap(), BTreeMap::new());
    for version in (0..=6).map(Version) {
        records.insert(version, admin.get_version(version).await.unwrap());
    }
    recover_ledger(directory, cluster, Party::Helper).await;

    // This checkpoint has only the last 3 records and the first, as one of a long history has only the last 256.
    let request = PutCheckpoint { checkpoint: remove_old_records(&checkpoint, &records), pending: None };
    cluster.kill(leader.id).unwrap();
    cluster.start(node.id).unwrap();
    let helper = cluster.get_admin(Party::Helper).unwrap();
    wait_until("the helper adopts the checkpoint", async || {
        _ = client.call(Side::Peer, &address, request.clone(), TEST_TIMEOUT).await;
        helper.get_ledger_status().await.is_ok_and(|status| status.height > 0)
    })
    .await;
}

#[tokio::test]
async fn a_recovered_operator_keeps_the_old_lists_whose_records_it_lacks() {
    let (directory, cluster, upload_ids) = publish_rounds().await;
    adopt_truncated_checkpoint(&directory, &cluster).await;

    // The leader adopts the helper's checkpoint, which has only the last 3 records.
    recover_ledger(&directory, &cluster, Party::Leader).await;
    cluster.start(get_coordinator(&cluster, Party::Leader).id).unwrap();
    let leader = cluster.get_admin(Party::Leader).unwrap();
    wait_until("the leader has caught up", async || leader.get_head().await.is_ok()).await;
    let error = leader.get_version(Version(1)).await.unwrap_err();
    assert!(!error.is::<duet_server::MissingVersionError>(), "{error}");
    let phones = Phones::open(directory.path());
    phones.upload().await.unwrap();
    phones.count_updates(Version(7)).await;
    assert!(leader.download_list(Round(0)).await.is_err());

    for party in PARTIES {
        let client = cluster.get_rpc_client(party, Role::Admin).unwrap();
        let worker = cluster.get_node(NodeId { party, role: NodeRole::Worker, index: 0 }).unwrap();
        let address = worker.rpc.advertised.to_string();
        for (round, ids) in (0..).map(Round).zip(&upload_ids) {
            let id = BlobId::List { round, hash: hash_bytes(&encode_list(ids)) };
            let read_list = || client.call(Side::Own, &address, ReadBlob { id, searches_operator: true }, TEST_TIMEOUT);
            let description = format!("the {party:?}'s workers serve the list of round {round}");
            wait_until(&description, async || read_list().await.is_ok()).await;
        }
    }
}

/// Restarts the workers of `party` without their list files.
fn remove_lists(cluster: &LocalCluster, party: Party) {
    let workers = cluster.list_nodes().iter().filter(|node| (node.id.party, node.id.role) == (party, NodeRole::Worker));
    workers.clone().for_each(|node| cluster.kill(node.id).unwrap());
    let list_entries = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten();
    let entries = workers.clone().flat_map(|node| list_entries(&node.data_directory));
    let blobs = entries.flat_map(|entry| list_entries(&entry.path()));
    let lists = Vec::from_iter(blobs.filter(|entry| entry.file_name().to_string_lossy().starts_with("list-")));
    assert!(!lists.is_empty(), "the {party:?}'s workers have no list file");
    lists.iter().for_each(|entry| fs::remove_file(entry.path()).unwrap());
    workers.for_each(|node| cluster.start(node.id).unwrap());
}

#[tokio::test]
async fn a_recovered_operator_copies_the_records_that_its_checkpoint_omits() {
    let (directory, cluster, upload_ids) = publish_rounds().await;
    adopt_truncated_checkpoint(&directory, &cluster).await;
    let helper = cluster.get_admin(Party::Helper).unwrap();
    assert!(helper.download_list(Round(0)).await.is_err());

    // The leader's log still yields every record, but only the helper's workers have the lists.
    remove_lists(&cluster, Party::Leader);
    cluster.start(get_coordinator(&cluster, Party::Leader).id).unwrap();
    for (round, expected) in (0..).map(Round).zip(upload_ids) {
        wait_until("the helper serves the list", async || helper.download_list(round).await.is_ok()).await;
        assert_eq!(helper.download_list(round).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn old_records_outlast_the_loss_of_the_other_ledger_once_an_adopter_has_caught_up() {
    let (directory, cluster, upload_ids) = publish_rounds().await;
    adopt_truncated_checkpoint(&directory, &cluster).await;
    let (leader, helper) = (get_coordinator(&cluster, Party::Leader), cluster.get_admin(Party::Helper).unwrap());
    cluster.start(leader.id).unwrap();
    wait_until("the helper has caught up", async || helper.get_head().await.is_ok()).await;
    recover_ledger(&directory, &cluster, Party::Leader).await;
    cluster.start(leader.id).unwrap();
    for party in PARTIES {
        let admin = cluster.get_admin(party).unwrap();
        wait_until("the ledger has caught up", async || admin.get_head().await.is_ok()).await;
        assert!(admin.get_version(Version(1)).await.is_ok(), "the {party:?} has lost the record");
        wait_until("the workers serve the list", async || admin.download_list(Round(0)).await.is_ok()).await;
        assert_eq!(admin.download_list(Round(0)).await.unwrap(), upload_ids[0]);
    }
}
