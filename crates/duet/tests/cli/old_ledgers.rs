//! Ledgers that are restored or recovered, and so may lack what has been confirmed.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use borsh::BorshDeserialize;
use duet_client::{VerifiedAck, Version};
use duet_config::get_party_name;
use duet_control::LedgerRecord;
use duet_local::{LocalCluster, Node, NodeRole};
use duet_protocol::{Party, Round, encode_list, hash_bytes};
use duet_server::api::LedgerStatus;
use duet_server::embedded::{LEDGER_RECORD_FILE, RELEASE_FILE_PREFIX};
use duet_server::{Change, MissingVersionError};
use tempfile::TempDir;

use crate::maintenance::assert_applied_once;
use crate::support::phones::Phones;
use crate::support::{PROGRAM, TEST_TIMEOUT, assert_failure, collect_output, run_duet, start_cluster_with, wait_until};
use crate::worker_faults::format_worker_arguments;

const PARTIES: [Party; 2] = [Party::Leader, Party::Helper];
const OUT_OF_DATE: &str = "the ledger may be out of date";
const NOT_STORED: &str = "may not outlast a restore of the coordinators";
/// All running workers record an ack within about a second.
pub const RECORD_DELAY: Duration = Duration::from_secs(5);

/// Starts a cluster that seals a round at `round_size` uploads, and no earlier.
pub async fn start_cluster(coordinator_count: usize, round_size: u32) -> (TempDir, LocalCluster) {
    start_cluster_with(|options| {
        (options.coordinators_per_operator, options.round_size) = (coordinator_count, round_size);
        options.round_deadline = 10 * TEST_TIMEOUT;
    })
    .await
}

/// One call must outlast the restart of the coordinators, during which an upload can fail after it was sent whole.
pub fn open_phones(directory: &Path) -> Phones {
    Phones::open(directory).remove_send_limit()
}

pub fn list_nodes<'a>(cluster: &'a LocalCluster, parties: &[Party], role: NodeRole) -> Vec<&'a Node> {
    cluster.list_nodes().iter().filter(|node| parties.contains(&node.id.party) && node.id.role == role).collect()
}

pub fn kill_nodes(cluster: &LocalCluster, nodes: &[&Node]) {
    nodes.iter().for_each(|node| cluster.kill(node.id).unwrap());
}

pub fn start_nodes(cluster: &LocalCluster, nodes: &[&Node]) {
    nodes.iter().for_each(|node| cluster.start(node.id).unwrap());
}

/// Copies the directories of the stopped `nodes` to the backup `name`.
pub fn back_up_nodes(nodes: &[&Node], name: &str) {
    for Node { data_directory, .. } in nodes {
        let backup = data_directory.with_added_extension(name);
        assert!(Command::new("cp").arg("-r").args([data_directory, &backup]).status().unwrap().success());
    }
}

/// Gives the stopped `nodes` the directories of the backup `name`.
pub fn restore_nodes(nodes: &[&Node], name: &str) {
    for Node { data_directory, .. } in nodes {
        fs::remove_dir_all(data_directory).unwrap();
        fs::rename(data_directory.with_added_extension(name), data_directory).unwrap();
    }
}

pub fn wipe_nodes(cluster: &LocalCluster, nodes: &[&Node]) {
    kill_nodes(cluster, nodes);
    nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_directory).unwrap());
}

pub fn format_recovery(node: &Node) -> String {
    let (party, address) = (get_party_name(node.id.party), &node.rpc.advertised);
    format!("recover --trust-peer --config {party}/duet.toml --address {address} --data-dir data/{}", node.id)
}

pub async fn wait_for_status(
    cluster: &LocalCluster,
    party: Party,
    description: &str,
    condition: impl Fn(&LedgerStatus) -> bool,
) {
    let admin = cluster.get_admin(party).unwrap();
    wait_until(description, async || admin.get_ledger_status().await.is_ok_and(|status| condition(&status))).await;
}

/// Waits until the leader asks for the confirmation of two restored ledgers, and gives it.
pub async fn confirm_ledgers(cluster: &LocalCluster) {
    wait_for_status(cluster, Party::Leader, "the leader asks for a confirmation", requests_confirmation).await;
    let admin = cluster.get_admin(Party::Leader).unwrap();
    wait_until("the ledgers are confirmed", async || admin.confirm_ledger().await.is_ok()).await;
}

pub fn requests_confirmation(status: &LedgerStatus) -> bool {
    !status.is_synchronized && status.refusal.as_ref().is_some_and(|refusal| refusal.contains("duet confirm-ledger"))
}

pub fn read_record(worker: &Node) -> LedgerRecord {
    let mut entries = fs::read_dir(&worker.data_directory).unwrap();
    let bytes = entries.find_map(|entry| fs::read(entry.unwrap().path().join(LEDGER_RECORD_FILE)).ok());
    bytes.map(|bytes| LedgerRecord::deserialize(&mut &bytes[..]).unwrap()).unwrap_or_default()
}

fn read_acked_height(worker: &Node) -> u64 {
    read_record(worker).acked_blocks.get_latest().map_or(0, |block| block.height)
}

fn count_segments(directory: &Path) -> usize {
    let count_entry = |entry: fs::DirEntry| match entry.file_name().to_string_lossy() {
        name if name.starts_with("blobs-") => count_segments(&entry.path()),
        name => usize::from(name.starts_with("segment-")),
    };
    fs::read_dir(directory).unwrap().map(|entry| count_entry(entry.unwrap())).sum()
}

#[tokio::test]
async fn a_restored_ledger_makes_no_claim_and_ends_no_drain_until_it_has_caught_up() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    let [leader, helper] = PARTIES.map(|party| list_nodes(&cluster, &[party], NodeRole::Coordinator));
    let workers = list_nodes(&cluster, &[Party::Helper], NodeRole::Worker);
    kill_nodes(&cluster, &helper);
    back_up_nodes(&helper, "old");
    start_nodes(&cluster, &helper);
    let mut acks = Vec::new();
    for _ in 0..3 {
        acks.push(phones.upload().await.unwrap());
    }
    phones.count_updates(Version(1)).await;
    let get_latest =
        async || phones.connection.get_version(Party::Helper, None).await.map(|latest| latest.record.version);
    wait_until("the helper names version 1", async || get_latest().await.is_ok_and(|version| version == Version(1)))
        .await;

    for nodes in [&leader, &helper, &workers] {
        kill_nodes(&cluster, nodes);
    }
    restore_nodes(&helper, "old");
    start_nodes(&cluster, &[&helper[..], &workers].concat());
    let has_old_version = |status: &LedgerStatus| {
        status.workers.iter().filter(|worker| worker.load.loaded_version == Some(Version(0))).count() == workers.len()
    };
    wait_for_status(&cluster, Party::Helper, "the workers have the old version", has_old_version).await;
    let latest = get_latest().await;
    assert!(latest.as_ref().is_err_and(|error| error.is_transient()), "{latest:?}");

    let admin = cluster.get_admin(Party::Helper).unwrap();
    assert!(!admin.get_version(Version(1)).await.unwrap_err().is::<MissingVersionError>());
    let address = workers[0].rpc.advertised.to_string();
    let drain = format!("drain {address} --config helper/duet.toml");
    tokio::join!(
        assert_failure(directory, &drain, OUT_OF_DATE),
        assert_failure(directory, "parameters --rounds-per-epoch 300 --config helper/duet.toml", OUT_OF_DATE),
    );
    assert!(admin.get_ledger_status().await.unwrap().workers.iter().all(|worker| !worker.is_drained));

    start_nodes(&cluster, &leader);
    wait_for_status(&cluster, Party::Helper, "the ledger has caught up", |status| status.is_synchronized).await;
    run_duet(directory, &drain).await;
    acks.push(phones.upload().await.unwrap());
    assert_applied_once(directory, &phones, &acks).await;
}

#[tokio::test]
async fn the_latest_model_can_be_exported_after_both_ledgers_are_restored() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    let coordinators = list_nodes(&cluster, &PARTIES, NodeRole::Coordinator);
    kill_nodes(&cluster, &coordinators);
    back_up_nodes(&coordinators, "old");
    start_nodes(&cluster, &coordinators);
    for _ in 0..2 {
        phones.upload().await.unwrap();
    }
    phones.count_updates(Version(1)).await;
    let export = "model export latest.npy --model-version 1 --config leader/duet.toml";
    run_duet(directory, export).await;
    fs::remove_file(directory.join("latest.npy")).unwrap();

    kill_nodes(&cluster, &coordinators);
    restore_nodes(&coordinators, "old");
    start_nodes(&cluster, &coordinators);
    let worker_count = list_nodes(&cluster, &[Party::Leader], NodeRole::Worker).len();
    let has_workers = |status: &LedgerStatus| status.workers.len() == worker_count;
    wait_for_status(&cluster, Party::Leader, "the workers register", has_workers).await;
    let output = collect_output(directory, export).await;
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "the latest model cannot be exported: {message}");
}

#[tokio::test]
async fn a_new_primary_exports_without_the_other_operator_but_seals_nothing() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let directory = directory.path();
    kill_nodes(&cluster, &list_nodes(&cluster, &PARTIES, NodeRole::Coordinator));
    start_nodes(&cluster, &list_nodes(&cluster, &[Party::Leader], NodeRole::Coordinator));
    let worker_count = list_nodes(&cluster, &[Party::Leader], NodeRole::Worker).len();
    wait_for_status(&cluster, Party::Leader, "the workers register", |status| status.workers.len() == worker_count)
        .await;

    assert!(run_duet(directory, "model list --config leader/duet.toml").await.starts_with("version 0"));
    let output = collect_output(directory, "model export latest.npy --config leader/duet.toml").await;
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && message.contains(OUT_OF_DATE), "{message}");
    assert_failure(directory, "seal --config leader/duet.toml", OUT_OF_DATE).await;
}

/// Restores all coordinators to a time before one ack, and waits until the leader has noticed. Returns that ack. The
/// helper's directory with the ack is the backup `intact`.
async fn restore_both_ledgers(cluster: &LocalCluster, phones: &Phones) -> VerifiedAck {
    let coordinators = list_nodes(cluster, &PARTIES, NodeRole::Coordinator);
    let nodes = Vec::from_iter(cluster.list_nodes());
    kill_nodes(cluster, &coordinators);
    back_up_nodes(&coordinators, "old");
    start_nodes(cluster, &coordinators);
    let ack = phones.upload().await.unwrap();

    let has_record = |node: &&Node| read_acked_height(node) > 0;
    let leader_workers = list_nodes(cluster, &[Party::Leader], NodeRole::Worker);
    assert!(leader_workers.iter().any(has_record), "the ack precedes its record");
    wait_until("every worker has the record", async || leader_workers.iter().all(has_record)).await;

    // The workers restart too, so only their disks remember the ack.
    kill_nodes(cluster, &nodes);
    back_up_nodes(&list_nodes(cluster, &[Party::Helper], NodeRole::Coordinator), "intact");
    restore_nodes(&coordinators, "old");
    start_nodes(cluster, &nodes);
    let leader_log = &list_nodes(cluster, &[Party::Leader], NodeRole::Coordinator)[0].log_file;
    wait_until("the leader refuses the helper's ledger", async || {
        fs::read_to_string(leader_log).unwrap().contains("the helper's ledger ends at block")
    })
    .await;
    ack
}

#[tokio::test]
async fn two_restored_ledgers_sign_nothing_until_one_has_every_acked_block() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    let mut acks = vec![restore_both_ledgers(&cluster, &phones).await];
    let status = cluster.get_admin(Party::Leader).unwrap().get_ledger_status().await.unwrap();
    assert!(status.refusal.as_ref().unwrap().contains("a worker has acked uploads in block"), "{status:?}");
    assert!(!status.is_synchronized && status.height < acks[0].get_ack().header.header.height, "{status:?}");
    for party in PARTIES {
        let workers = list_nodes(&cluster, &[party], NodeRole::Worker);
        assert!(workers.iter().map(|node| count_segments(&node.data_directory)).sum::<usize>() >= 2);
    }

    let helper = list_nodes(&cluster, &[Party::Helper], NodeRole::Coordinator);
    kill_nodes(&cluster, &helper);
    restore_nodes(&helper, "intact");
    start_nodes(&cluster, &helper);
    confirm_ledgers(&cluster).await;
    acks.push(phones.upload().await.unwrap());
    assert_applied_once(directory, &phones, &acks).await;
}

#[tokio::test]
async fn both_operators_recover_from_their_surviving_replicas() {
    let (directory, cluster) = start_cluster(3, 2).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    let mut acks = vec![phones.upload().await.unwrap()];
    let mut lost_nodes = Vec::new();
    for party in PARTIES {
        let (admin, mut primary) = (cluster.get_admin(party).unwrap(), String::new());
        wait_until("there is a primary", async || admin.find_primary().await.map(|address| primary = address).is_ok())
            .await;
        let followers = list_nodes(&cluster, &[party], NodeRole::Coordinator).into_iter();
        lost_nodes.extend(followers.filter(|node| node.rpc.advertised.to_string() != primary));
    }
    wipe_nodes(&cluster, &lost_nodes);
    for node in lost_nodes.iter().step_by(2) {
        run_duet(directory, &format_recovery(node)).await;
    }
    start_nodes(&cluster, &lost_nodes);
    acks.push(phones.upload().await.unwrap());
    assert_applied_once(directory, &phones, &acks).await;
}

#[tokio::test]
async fn recovery_is_refused_at_an_operator_that_has_a_quorum() {
    let (directory, cluster) = start_cluster(3, 2).await;
    let node = list_nodes(&cluster, &[Party::Leader], NodeRole::Coordinator)[0];
    cluster.kill(node.id).unwrap();
    // The others may still be electing a primary.
    wait_until("the command is refused", async || {
        let output = collect_output(directory.path(), &format_recovery(node)).await;
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("needs no recovery")
    })
    .await;
}

#[tokio::test]
async fn a_pause_and_a_drain_outlast_the_loss_of_the_ledger_and_an_approval_does_not() {
    let (directory, cluster) = start_cluster(1, 2).await;
    for party in PARTIES {
        let admin = cluster.get_admin(party).unwrap();
        let [coordinators, workers] =
            [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[party], role));
        let address = workers[0].rpc.advertised.to_string();
        admin.configure(Change::SetDraining { address: address.clone(), is_draining: true }).await.unwrap();
        let (name, rounds_per_epoch) = (get_party_name(party), 300 + party as u32);
        run_duet(
            directory.path(),
            &format!("parameters --rounds-per-epoch {rounds_per_epoch} --config {name}/duet.toml"),
        )
        .await;
        admin.configure(Change::SetPaused(true)).await.unwrap();
        kill_nodes(&cluster, &workers);
        wipe_nodes(&cluster, &coordinators);
        run_duet(directory.path(), &format_recovery(coordinators[0])).await;
        start_nodes(&cluster, &[&workers[..], &coordinators].concat());
        let is_recovered = |status: &LedgerStatus| status.is_synchronized && status.workers.len() == workers.len();
        wait_for_status(&cluster, party, "the operator has recovered", is_recovered).await;
        let status = admin.get_ledger_status().await.unwrap();
        assert!(status.changes.own_approval.is_none());
        assert_eq!((status.is_paused, status.draining_addresses), (true, vec![address]));
    }
}

#[tokio::test]
async fn the_workers_record_a_publication_that_follows_the_last_ack_and_the_seal() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let (admin, phones) = (cluster.get_admin(Party::Leader).unwrap(), open_phones(directory.path()));
    let [leader_workers, helper_workers] = PARTIES.map(|party| list_nodes(&cluster, &[party], NodeRole::Worker));
    let ack_height = phones.upload().await.unwrap().get_ack().header.header.height;
    let is_recorded = |height| leader_workers.iter().all(|worker| read_acked_height(worker) >= height);
    kill_nodes(&cluster, &helper_workers);
    admin.seal_round(Round(0)).await.unwrap();
    wait_until("the workers have recorded the seal", async || is_recorded(ack_height + 1)).await;
    start_nodes(&cluster, &helper_workers);
    phones.count_updates(Version(1)).await;
    let height = admin.get_version(Version(1)).await.unwrap().header.header.height;
    wait_until("the workers have recorded the publication", async || is_recorded(height)).await;
}

#[tokio::test]
async fn restored_settings_do_not_undo_a_later_pause() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let admin = cluster.get_admin(Party::Helper).unwrap();
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[Party::Helper], role));
    admin.configure(Change::SetPaused(false)).await.unwrap();
    wipe_nodes(&cluster, &coordinators);
    run_duet(directory.path(), &format_recovery(coordinators[0])).await;
    start_nodes(&cluster, &coordinators);
    wait_for_status(&cluster, Party::Helper, "the workers register", |status| status.workers.len() == workers.len())
        .await;

    kill_nodes(&cluster, &workers);
    let error = admin.configure(Change::SetPaused(true)).await.unwrap_err();
    assert!(error.to_string().contains(NOT_STORED), "{error}");
    kill_nodes(&cluster, &coordinators);
    start_nodes(&cluster, &[&coordinators[..], &workers].concat());
    wait_for_status(&cluster, Party::Helper, "the workers register", |status| status.workers.len() == workers.len())
        .await;
    assert!(admin.get_ledger_status().await.unwrap().is_paused);
}

#[tokio::test]
async fn a_withdrawn_approval_is_not_used_after_a_restore_with_or_without_the_workers() {
    /// An approval that both operators have is agreed within about a second.
    const OBSERVATION_DURATION: Duration = Duration::from_secs(6);
    let (directory, cluster) = start_cluster(1, 2).await;
    let directory = directory.path();
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[Party::Helper], role));
    run_duet(directory, "parameters --rounds-per-epoch 300 --config helper/duet.toml").await;
    back_up_running_node(&cluster, coordinators[0]);
    run_duet(directory, "withdraw --config helper/duet.toml").await;
    run_duet(directory, "parameters --rounds-per-epoch 300 --config leader/duet.toml").await;

    kill_nodes(&cluster, &[&coordinators[..], &workers].concat());
    restore_nodes(&coordinators, "old");
    start_nodes(&cluster, &coordinators);
    wait_for_status(&cluster, Party::Helper, "the helper has caught up", |status| status.is_synchronized).await;
    tokio::time::sleep(OBSERVATION_DURATION).await;
    start_nodes(&cluster, &workers);
    let is_withdrawn =
        |status: &LedgerStatus| status.workers.len() == workers.len() && status.changes.own_approval.is_none();
    wait_for_status(&cluster, Party::Helper, "the workers register", is_withdrawn).await;
    assert_eq!(cluster.get_admin(Party::Leader).unwrap().get_ledger_status().await.unwrap().open_round, Round(0));
}

#[tokio::test]
async fn a_withdrawal_and_a_pause_succeed_only_if_they_outlast_a_restore() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let directory = directory.path();
    for party in PARTIES {
        let [coordinators, workers] =
            [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[party], role));
        let nodes = [&workers[..], &coordinators].concat();
        let is_ready = |status: &LedgerStatus| status.is_synchronized && status.workers.len() == workers.len();
        let [approval, withdrawal, pause] = ["parameters --rounds-per-epoch 300", "withdraw", "pause"]
            .map(|command| format!("{command} --config {}/duet.toml", get_party_name(party)));
        wait_for_status(&cluster, party, "the operator is ready", is_ready).await;
        run_duet(directory, &approval).await;
        cluster.pause(coordinators[0].id).unwrap();
        back_up_nodes(&coordinators, "old");
        cluster.resume(coordinators[0].id).unwrap();
        let assert_settings = async || {
            let status = cluster.get_admin(party).unwrap().get_ledger_status().await.unwrap();
            assert!(status.is_paused && status.changes.own_approval.is_none(), "{status:?}");
        };

        kill_nodes(&cluster, &workers);
        run_duet(directory, &withdrawal).await;
        assert_failure(directory, &pause, NOT_STORED).await;
        assert_settings().await;
        start_nodes(&cluster, &workers);
        wait_for_status(&cluster, party, "the workers register", is_ready).await;
        assert_failure(directory, &withdrawal, "no pending approval").await;
        run_duet(directory, &pause).await;

        kill_nodes(&cluster, &nodes);
        restore_nodes(&coordinators, "old");
        start_nodes(&cluster, &nodes);
        wait_for_status(&cluster, party, "the operator has recovered", is_ready).await;
        assert_settings().await;
    }
}

#[tokio::test]
async fn a_setting_with_fewer_than_copy_count_copies_fails_until_a_later_command_confirms_it() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.workers_per_operator) = (1, 4);
    })
    .await;
    let (directory, admin) = (directory.path(), cluster.get_admin(Party::Leader).unwrap());
    let workers = list_nodes(&cluster, &[Party::Leader], NodeRole::Worker);
    let [cancelled_address, removed_address] = [0, 1].map(|index| workers[index].rpc.advertised.to_string());
    for address in [cancelled_address.clone(), removed_address.clone()] {
        admin.configure(Change::SetDraining { address, is_draining: true }).await.unwrap();
    }
    admin.configure(Change::SetPaused(true)).await.unwrap();
    let commands = [
        "resume",
        "rotate sealing-key",
        &format!("drain --cancel {cancelled_address}"),
        &format!("remove {removed_address}"),
    ]
    .map(|command| format!("{command} --config leader/duet.toml"));

    kill_nodes(&cluster, &workers[..3]);
    for command in &commands {
        assert_failure(directory, command, "only 1 of copy_count=2 workers").await;
    }
    start_nodes(&cluster, &workers[..1]);
    wait_for_status(&cluster, Party::Leader, "a second worker registers", |status| status.workers.len() == 2).await;
    run_duet(directory, "resume --config leader/duet.toml").await;
    for worker in [workers[0], workers[3]] {
        let settings = read_record(worker).settings;
        assert!(!settings.is_paused && settings.draining_addresses.is_empty(), "{settings:?}");
        assert!(settings.sealing_key_id != Default::default(), "{settings:?}");
    }
    for command in ["drain --cancel", "remove"] {
        let command = format!("{command} {removed_address} --config leader/duet.toml");
        assert_failure(directory, &command, "is not being drained").await;
    }
}

#[tokio::test]
async fn draining_workers_do_not_count_as_copies_of_a_setting() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.workers_per_operator) = (1, 4);
    })
    .await;
    let admin = cluster.get_admin(Party::Leader).unwrap();
    let workers = list_nodes(&cluster, &[Party::Leader], NodeRole::Worker);
    let (draining_workers, active_workers) = workers.split_at(2);
    for worker in draining_workers {
        let address = worker.rpc.advertised.to_string();
        admin.configure(Change::SetDraining { address, is_draining: true }).await.unwrap();
    }
    kill_nodes(&cluster, active_workers);
    assert_failure(directory.path(), "pause --config leader/duet.toml", "only 0 of copy_count=2 workers").await;
}

#[tokio::test]
async fn workers_that_cannot_write_do_not_count_as_copies_of_a_setting() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (directory, workers) = (directory.path(), &list_nodes(&cluster, &[Party::Leader], NodeRole::Worker)[..3]);
    let wait_for_workers = async |worker_count| {
        let has_workers = |status: &LedgerStatus| status.workers.len() == worker_count;
        wait_for_status(&cluster, Party::Leader, "the leader has its workers", has_workers).await;
    };
    kill_nodes(&cluster, workers);
    wait_for_workers(1).await;
    let children = Vec::from_iter(workers.iter().map(|worker| {
        // Every write to a file fails with EFBIG.
        tokio::process::Command::new("sh")
            .args(["-c", r#"trap "" XFSZ; ulimit -f 0; exec "$0" "$@""#, PROGRAM])
            .args(format_worker_arguments(worker, &worker.rpc.advertised.to_string()).split_whitespace())
            .current_dir(directory)
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap()
    }));
    wait_for_workers(4).await;
    assert_failure(directory, "pause --config leader/duet.toml", "only 1 of copy_count=2").await;
    for mut child in children {
        child.kill().await.unwrap();
    }
    wait_for_workers(1).await;
    start_nodes(&cluster, workers);
    wait_for_workers(4).await;
    run_duet(directory, "pause --config leader/duet.toml").await;
}

#[tokio::test]
async fn a_drain_that_only_stopped_workers_store_cannot_be_cancelled_after_a_restore() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let (directory, [coordinators, workers]) = (directory.path(), list_helper_nodes(&cluster));
    back_up_running_node(&cluster, coordinators[0]);
    let drain = format!("drain {} --config helper/duet.toml", workers[0].rpc.advertised);
    run_duet(directory, &drain).await;
    kill_nodes(&cluster, &[&coordinators[..], &workers].concat());
    restore_nodes(&coordinators, "old");
    start_nodes(&cluster, &coordinators);
    wait_for_helper_workers(&cluster, 0).await;
    assert_failure(directory, &format!("{drain} --cancel"), OUT_OF_DATE).await;
}

#[tokio::test]
async fn a_worker_that_missed_a_recovery_does_not_undo_a_later_pause() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let admin = cluster.get_admin(Party::Helper).unwrap();
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[Party::Helper], role));
    let (stale, others) = workers.split_at(1);
    let wait_for_workers = async |count| {
        wait_for_status(&cluster, Party::Helper, "the workers register", |status| status.workers.len() == count).await
    };
    admin.configure(Change::SetPaused(false)).await.unwrap();
    wait_until("the worker has the settings", async || read_record(stale[0]).settings != Default::default()).await;
    kill_nodes(&cluster, stale);
    wipe_nodes(&cluster, &coordinators);
    run_duet(directory.path(), &format_recovery(coordinators[0])).await;
    start_nodes(&cluster, &coordinators);
    wait_for_workers(others.len()).await;
    admin.configure(Change::SetPaused(true)).await.unwrap();

    kill_nodes(&cluster, &[&coordinators[..], others].concat());
    start_nodes(&cluster, &[&coordinators[..], stale].concat());
    wait_for_workers(1).await;
    assert!(admin.get_ledger_status().await.unwrap().is_paused, "the pause is undone");
}

#[tokio::test]
async fn a_command_before_the_workers_register_keeps_the_settings_that_they_store() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let admin = cluster.get_admin(Party::Helper).unwrap();
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[Party::Helper], role));
    let address = workers[0].rpc.advertised.to_string();
    admin.configure(Change::SetDraining { address, is_draining: true }).await.unwrap();
    kill_nodes(&cluster, &workers);
    wipe_nodes(&cluster, &coordinators);
    run_duet(directory.path(), &format_recovery(coordinators[0])).await;
    start_nodes(&cluster, &coordinators);
    wait_until("the pause is in the ledger", async || {
        admin.configure(Change::SetPaused(true)).await.is_err_and(|error| error.to_string().contains(NOT_STORED))
    })
    .await;
    start_nodes(&cluster, &workers);
    let has_workers = |status: &LedgerStatus| status.workers.len() == workers.len();
    wait_for_status(&cluster, Party::Helper, "the workers register", has_workers).await;
    assert!(!admin.get_ledger_status().await.unwrap().draining_addresses.is_empty(), "the drain is lost");
    assert!(admin.get_ledger_status().await.unwrap().is_paused, "the pause is lost");
}

/// Has the helper sign the seal of round 0, and gives `workers` the time to sum it. Then stops those, restores the helper's
/// stopped coordinator to a time before the seal, and pauses the leader, whose pending block still holds the seal.
/// Returns the ack of the round's only upload.
async fn pause_with_signed_seal(directory: &Path, cluster: &LocalCluster, workers: &[&Node]) -> VerifiedAck {
    /// The time for the leader to write its proposal to the connection, which is below the timeout of that call.
    const PROPOSAL_DELAY: Duration = Duration::from_millis(700);
    let [leader, helper] = PARTIES.map(|party| list_nodes(cluster, &[party], NodeRole::Coordinator));
    let ack = open_phones(directory).upload().await.unwrap();
    cluster.pause(helper[0].id).unwrap();
    cluster.get_admin(Party::Leader).unwrap().seal_round(Round(0)).await.unwrap();
    tokio::time::sleep(PROPOSAL_DELAY).await;
    cluster.pause(leader[0].id).unwrap();
    back_up_nodes(&helper, "old");
    cluster.resume(helper[0].id).unwrap();
    wait_for_status(cluster, Party::Helper, "the helper signs the seal", |status| status.open_round == Round(1)).await;
    tokio::time::sleep(RECORD_DELAY).await;
    kill_nodes(cluster, &[&leader, &helper, workers].concat());
    restore_nodes(&helper, "old");
    start_nodes(cluster, &leader);
    wait_for_status(cluster, Party::Leader, "the leader has a primary", |_| true).await;
    run_duet(directory, "pause --config leader/duet.toml").await;
    ack
}

/// The release records are written by hand, as version 0.3.0 wrote them before the leader had committed the seal.
async fn assert_released_seal_is_signed_again(start_order: [NodeRole; 2]) {
    let (directory, cluster) = start_cluster(1, 2).await;
    let workers = list_nodes(&cluster, &[Party::Helper], NodeRole::Worker);
    let ack = pause_with_signed_seal(directory.path(), &cluster, &workers).await;
    let name = format!("{RELEASE_FILE_PREFIX}0-{}", hash_bytes(&encode_list(&ack.get_ack().proof.uploads)));
    let entries = workers.iter().flat_map(|worker| fs::read_dir(&worker.data_directory).unwrap());
    for entry in entries.map(Result::unwrap).filter(|entry| entry.file_name().to_string_lossy().starts_with("blobs-")) {
        fs::write(entry.path().join(&name), []).unwrap();
    }
    let [first_nodes, last_nodes] = start_order.map(|role| list_nodes(&cluster, &[Party::Helper], role));
    start_nodes(&cluster, &first_nodes);
    tokio::time::sleep(Duration::from_secs(8)).await;
    start_nodes(&cluster, &last_nodes);
    wait_for_status(&cluster, Party::Leader, "the ledgers synchronize", |status| status.is_synchronized).await;
    let status = cluster.get_admin(Party::Leader).unwrap().get_ledger_status().await.unwrap();
    assert_eq!(status.open_round, Round(1), "the released seal is voided");
    run_duet(directory.path(), "resume --config leader/duet.toml").await;
    open_phones(directory.path()).upload().await.unwrap();
    run_duet(directory.path(), "seal --config leader/duet.toml").await;
}

#[tokio::test]
async fn a_pause_voids_no_released_seal_if_the_helpers_coordinators_start_first() {
    assert_released_seal_is_signed_again([NodeRole::Coordinator, NodeRole::Worker]).await;
}

#[tokio::test]
async fn a_pause_voids_no_released_seal_if_the_helpers_workers_start_first() {
    assert_released_seal_is_signed_again([NodeRole::Worker, NodeRole::Coordinator]).await;
}

#[tokio::test]
async fn a_pause_voids_no_released_seal_if_workers_without_its_record_start_first() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.workers_per_operator, options.round_size) = (1, 4, 2);
        options.round_deadline = 10 * TEST_TIMEOUT;
    })
    .await;
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[Party::Helper], role));
    let (witnesses, stale) = workers.split_at(2);
    kill_nodes(&cluster, stale);
    wait_for_status(&cluster, Party::Helper, "two workers have left", |status| status.workers.len() == 2).await;
    let first_ack = pause_with_signed_seal(directory.path(), &cluster, witnesses).await;
    start_nodes(&cluster, &[&coordinators, stale].concat());
    tokio::time::sleep(Duration::from_secs(15)).await;
    start_nodes(&cluster, witnesses);
    wait_for_status(&cluster, Party::Leader, "the ledgers synchronize", |status| status.is_synchronized).await;
    let status = cluster.get_admin(Party::Leader).unwrap().get_ledger_status().await.unwrap();
    let directories = witnesses.iter().flat_map(|worker| fs::read_dir(&worker.data_directory).unwrap());
    let mut files = directories.flat_map(|entry| fs::read_dir(entry.unwrap().path())).flatten();
    let is_released = files.any(|file| file.unwrap().file_name().to_string_lossy().starts_with(RELEASE_FILE_PREFIX));
    assert!(status.open_round == Round(1) || !is_released, "the released seal is voided");

    wait_for_status(&cluster, Party::Helper, "all workers register", |status| status.workers.len() == 4).await;
    run_duet(directory.path(), "resume --config leader/duet.toml").await;
    let phones = open_phones(directory.path());
    let second_ack = phones.upload().await.unwrap();
    assert_applied_once(directory.path(), &phones, &[first_ack, second_ack]).await;
}

/// Has half of the workers of `parties` miss an ack, and then restores all coordinators to a time before it. Returns the
/// other half, which are the only nodes that are not started again.
pub async fn restore_without_witnesses<'a>(
    cluster: &'a LocalCluster,
    phones: &Phones,
    parties: &[Party],
) -> Vec<&'a Node> {
    let coordinators = list_nodes(cluster, &PARTIES, NodeRole::Coordinator);
    let (witnesses, stale): (Vec<_>, Vec<_>) =
        list_nodes(cluster, parties, NodeRole::Worker).into_iter().partition(|node| node.id.index < 2);
    // The fetch comes first, because either half can hold every copy of a shard.
    let mut phone = phones.prepare_upload().await;
    kill_nodes(cluster, &[&coordinators[..], &stale].concat());
    back_up_nodes(&coordinators, "old");
    start_nodes(cluster, &coordinators);
    phone.flush_outbox().await.unwrap().unwrap();
    tokio::time::sleep(RECORD_DELAY).await;
    let list_others = |nodes: &[&Node]| {
        Vec::from_iter(cluster.list_nodes().iter().filter(|node| nodes.iter().all(|other| other.id != node.id)))
    };
    kill_nodes(cluster, &list_others(&stale));
    restore_nodes(&coordinators, "old");
    start_nodes(cluster, &list_others(&witnesses));
    witnesses
}

pub async fn start_cluster_with_four_workers() -> (TempDir, LocalCluster) {
    start_cluster_with(|options| {
        (options.coordinators_per_operator, options.workers_per_operator, options.round_size) = (1, 4, 16);
        options.round_deadline = 10 * TEST_TIMEOUT;
    })
    .await
}

pub fn reports_missing_acks(status: &LedgerStatus) -> bool {
    !status.is_synchronized && status.refusal.as_ref().is_some_and(|refusal| refusal.contains("has acked uploads"))
}

#[tokio::test]
async fn a_late_worker_stops_a_fork_that_has_passed_the_height_of_its_ack() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (admin, phones) = (cluster.get_admin(Party::Leader).unwrap(), open_phones(directory.path()));
    let later_phones = futures::future::join_all((0..10).map(|_| phones.prepare_upload())).await;
    let witnesses = restore_without_witnesses(&cluster, &phones, &PARTIES).await;
    confirm_ledgers(&cluster).await;
    // Each upload takes a block, and fewer blocks were lost.
    for mut phone in later_phones {
        phone.flush_outbox().await.unwrap().unwrap();
    }
    start_nodes(&cluster, &witnesses);
    for party in PARTIES {
        wait_for_status(&cluster, party, "the fork is reported", reports_missing_acks).await;
    }
    assert!(admin.seal_round(Round(0)).await.is_err());
}

#[tokio::test]
async fn the_helpers_workers_reveal_an_ack_that_no_running_worker_of_the_leader_has_recorded() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    restore_without_witnesses(&cluster, &open_phones(directory.path()), &[Party::Leader]).await;
    for party in PARTIES {
        wait_for_status(&cluster, party, "the lost ack is reported", reports_missing_acks).await;
    }
}

#[tokio::test]
async fn copy_count_workers_record_an_ack_before_it_is_sent_and_a_new_primary_tells_the_others() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (nodes, phones) = (Vec::from_iter(cluster.list_nodes()), open_phones(directory.path()));
    let workers = list_nodes(&cluster, &[Party::Leader], NodeRole::Worker);
    let height = phones.upload().await.unwrap().get_ack().header.header.height;
    let has_record = |worker: &&Node| read_acked_height(worker) >= height;
    assert!(workers.iter().copied().filter(has_record).count() >= 2, "one disk holds the only record of the ack");

    // Only the ledger knows of the ack when the new primary starts.
    kill_nodes(&cluster, &nodes);
    for worker in list_nodes(&cluster, &PARTIES, NodeRole::Worker) {
        for entry in fs::read_dir(&worker.data_directory).unwrap() {
            _ = fs::remove_file(entry.unwrap().path().join(LEDGER_RECORD_FILE));
        }
    }
    start_nodes(&cluster, &nodes);
    wait_until("every worker has the record", async || workers.iter().all(has_record)).await;
}

/// Restores the leader to before a pause. The first `stale_count` workers miss that pause, and start before the others.
/// If `restarts_helper`, the helper's primary cannot report the pause.
async fn assert_restored_leader_keeps_pause(stale_count: usize, restarts_helper: bool) {
    const ROUND_DEADLINE: Duration = Duration::from_secs(15);
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.round_size, options.round_deadline) = (1, 2, ROUND_DEADLINE);
        options.workers_per_operator = options.workers_per_operator.max(stale_count + 2);
    })
    .await;
    let admin = cluster.get_admin(Party::Leader).unwrap();
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[Party::Leader], role));
    let (stale, witnesses) = workers.split_at(stale_count);
    open_phones(directory.path()).upload().await.unwrap();
    kill_nodes(&cluster, stale);
    cluster.pause(coordinators[0].id).unwrap();
    back_up_nodes(&coordinators, "old");
    cluster.resume(coordinators[0].id).unwrap();
    run_duet(directory.path(), "pause --config leader/duet.toml").await;

    kill_nodes(&cluster, &[&coordinators, witnesses].concat());
    restore_nodes(&coordinators, "old");
    if restarts_helper {
        let [helper, _] = list_helper_nodes(&cluster);
        kill_nodes(&cluster, &helper);
        start_nodes(&cluster, &helper);
    }
    start_nodes(&cluster, &[&coordinators, stale].concat());
    tokio::time::sleep(ROUND_DEADLINE + 2 * RECORD_DELAY).await;
    start_nodes(&cluster, witnesses);
    let is_paused = |status: &LedgerStatus| status.is_synchronized && status.is_paused;
    wait_for_status(&cluster, Party::Leader, "the pause is restored", is_paused).await;
    assert_eq!(admin.get_ledger_status().await.unwrap().open_round, Round(0), "a round is sealed during the pause");
}

#[tokio::test]
async fn a_restored_leader_seals_no_round_before_its_workers_show_the_pause() {
    tokio::join!(assert_restored_leader_keeps_pause(0, false), assert_restored_leader_keeps_pause(0, true));
}

/// Restores the helper to a branch that both operators had left, and that is longer than the one with the returned ack.
async fn restore_helper_to_longer_branch(cluster: &LocalCluster, phones: &Phones) -> VerifiedAck {
    let coordinators = list_nodes(cluster, &PARTIES, NodeRole::Coordinator);
    let [leader, helper] = PARTIES.map(|party| list_nodes(cluster, &[party], NodeRole::Coordinator));
    kill_nodes(cluster, &coordinators);
    back_up_nodes(&coordinators, "early");
    // Each new primary of the leader has a block signed.
    start_nodes(cluster, &helper);
    for _ in 0..8 {
        start_nodes(cluster, &leader);
        wait_for_status(cluster, Party::Leader, "a block is signed", |status| status.is_synchronized).await;
        kill_nodes(cluster, &leader);
    }
    kill_nodes(cluster, &helper);
    back_up_nodes(&helper, "late");
    restore_nodes(&coordinators, "early");
    start_nodes(cluster, &coordinators);
    confirm_ledgers(cluster).await;
    let ack = phones.upload().await.unwrap();

    kill_nodes(cluster, &coordinators);
    restore_nodes(&helper, "late");
    start_nodes(cluster, &coordinators);
    wait_for_status(cluster, Party::Helper, "the lost ack is reported", reports_missing_acks).await;
    ack
}

#[tokio::test]
async fn a_ledger_with_an_ack_does_not_adopt_a_longer_branch_without_it() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    let mut acks = vec![restore_helper_to_longer_branch(&cluster, &phones).await];
    let leader_log = &list_nodes(&cluster, &[Party::Leader], NodeRole::Coordinator)[0].log_file;
    wait_until("the leader refuses the helper's ledger", async || {
        fs::read_to_string(leader_log).unwrap().contains("lacks the acked block")
    })
    .await;

    let helper = list_nodes(&cluster, &[Party::Helper], NodeRole::Coordinator);
    wipe_nodes(&cluster, &helper);
    run_duet(directory, &format_recovery(helper[0])).await;
    start_nodes(&cluster, &helper);
    acks.push(phones.upload().await.unwrap());
    assert_applied_once(directory, &phones, &acks).await;
}

/// Fails each read of the stopped `worker`'s record with `ELOOP`. Returns the path of the record and that of its contents.
fn make_record_unreadable(worker: &Node) -> (PathBuf, PathBuf) {
    let entries = fs::read_dir(&worker.data_directory).unwrap();
    let path = entries.map(|entry| entry.unwrap().path().join(LEDGER_RECORD_FILE)).find(|path| path.exists()).unwrap();
    let backup_path = worker.data_directory.with_added_extension("record");
    fs::rename(&path, &backup_path).unwrap();
    std::os::unix::fs::symlink(LEDGER_RECORD_FILE, &path).unwrap();
    (path, backup_path)
}

async fn wait_for_record_error(worker: &Node) {
    let has_error =
        || fs::read_to_string(&worker.log_file).unwrap().contains(&format!("the file {LEDGER_RECORD_FILE}"));
    wait_until("the worker fails to read its record", async || has_error()).await;
}

/// Has the deployment's first upload acked, and waits until all `workers` have recorded it.
async fn upload_and_wait_for_records(phones: &Phones, workers: &[&Node]) -> VerifiedAck {
    let ack = phones.upload().await.unwrap();
    // The ack of a repeated upload can have a later header than the block that has listed it.
    let has_record = |worker: &&Node| read_acked_height(worker) > 0;
    wait_until("every worker has the record", async || workers.iter().all(has_record)).await;
    ack
}

#[tokio::test]
async fn workers_reveal_an_old_ledger_after_a_temporary_read_error_of_their_records() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &PARTIES, role));
    kill_nodes(&cluster, &coordinators);
    back_up_nodes(&coordinators, "old");
    start_nodes(&cluster, &coordinators);
    upload_and_wait_for_records(&open_phones(directory.path()), &workers).await;

    kill_nodes(&cluster, &[&coordinators[..], &workers].concat());
    restore_nodes(&coordinators, "old");
    for worker in &workers {
        let (path, backup_path) = make_record_unreadable(worker);
        cluster.start(worker.id).unwrap();
        wait_for_record_error(worker).await;
        fs::rename(backup_path, path).unwrap();
    }
    start_nodes(&cluster, &coordinators);
    wait_for_status(&cluster, Party::Leader, "the leader judges its ledger", |status| {
        assert!(!status.is_synchronized, "the old ledger is continued");
        reports_missing_acks(status)
    })
    .await;
}

#[tokio::test]
async fn a_worker_with_an_unreadable_record_stops_no_round_and_registers_once_the_file_is_deleted() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.workers_per_operator, options.round_size) = (1, 3, 2);
        options.round_deadline = 10 * TEST_TIMEOUT;
    })
    .await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    let workers = list_nodes(&cluster, &[Party::Leader], NodeRole::Worker);
    let mut acks = vec![upload_and_wait_for_records(&phones, &workers).await];
    kill_nodes(&cluster, &workers[..1]);
    let (path, _) = make_record_unreadable(workers[0]);
    start_nodes(&cluster, &workers[..1]);
    wait_for_record_error(workers[0]).await;
    acks.push(phones.upload().await.unwrap());
    assert_applied_once(directory, &phones, &acks).await;
    assert!(path.is_symlink(), "the unreadable record was overwritten");

    fs::remove_file(path).unwrap();
    wait_until("the worker has a new record", async || read_acked_height(workers[0]) > 0).await;
}

#[tokio::test]
async fn a_restored_leader_seals_no_round_if_a_worker_that_missed_the_pause_starts_first() {
    tokio::join!(assert_restored_leader_keeps_pause(1, false), assert_restored_leader_keeps_pause(1, true));
}

#[tokio::test]
async fn a_restored_leader_seals_no_round_if_copy_count_workers_that_missed_the_pause_start_first() {
    assert_restored_leader_keeps_pause(2, false).await;
}

#[tokio::test]
async fn a_pause_that_only_the_other_primary_knows_outlasts_failovers_and_ends_with_a_resume() {
    for [party, peer] in [PARTIES, [Party::Helper, Party::Leader]] {
        let (directory, cluster) = start_cluster_with_four_workers().await;
        let (directory, config) = (directory.path(), format!("--config {}/duet.toml", get_party_name(party)));
        let [coordinators, workers] =
            [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[party], role));
        let peer_coordinators = list_nodes(&cluster, &[peer], NodeRole::Coordinator);
        let wait_for_pause = async |expected| {
            let has_state =
                |status: &LedgerStatus| status.is_synchronized && status.peer.is_some() && status.is_paused == expected;
            wait_for_status(&cluster, party, "the operator shows the state of its pause", has_state).await;
            let has_state = |status: &LedgerStatus| status.peer.as_ref().is_some_and(|peer| peer.is_paused == expected);
            wait_for_status(&cluster, peer, "the other operator shows that state", has_state).await;
        };
        kill_nodes(&cluster, &workers[..2]);
        back_up_running_node(&cluster, coordinators[0]);
        run_duet(directory, &format!("pause {config}")).await;
        wait_for_pause(true).await;
        kill_nodes(&cluster, &[&coordinators, &workers[2..]].concat());
        restore_nodes(&coordinators, "old");
        start_nodes(&cluster, &[&coordinators, &workers[..2]].concat());
        for is_paused in [true, false] {
            if !is_paused {
                run_duet(directory, &format!("resume {config}")).await;
            }
            wait_for_pause(is_paused).await;
            for nodes in [&peer_coordinators, &coordinators] {
                kill_nodes(&cluster, nodes);
                start_nodes(&cluster, nodes);
                wait_for_pause(is_paused).await;
            }
        }
        open_phones(directory).upload().await.unwrap();
    }
}

#[tokio::test]
async fn a_resume_that_the_other_primary_missed_outlasts_a_failover() {
    let (directory, cluster) = start_cluster_with_four_workers().await;
    let (directory, party) = (directory.path(), Party::Leader);
    let config = format!("--config {}/duet.toml", get_party_name(party));
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[party], role));
    let peer_coordinators = list_nodes(&cluster, &[Party::Helper], NodeRole::Coordinator);
    kill_nodes(&cluster, &workers[..2]);
    back_up_running_node(&cluster, coordinators[0]);
    run_duet(directory, &format!("pause {config}")).await;
    let knows_pause = |status: &LedgerStatus| status.peer.as_ref().is_some_and(|peer| peer.is_paused);
    wait_for_status(&cluster, Party::Helper, "the helper knows the pause", knows_pause).await;
    kill_nodes(&cluster, &[&coordinators, &workers[2..]].concat());
    restore_nodes(&coordinators, "old");
    start_nodes(&cluster, &[&coordinators, &workers[..2]].concat());
    let is_paused = |status: &LedgerStatus| status.is_synchronized && status.is_paused;
    wait_for_status(&cluster, party, "the helper reports the lost pause", is_paused).await;

    peer_coordinators.iter().for_each(|node| cluster.pause(node.id).unwrap());
    wait_for_status(&cluster, party, "the helper is unreachable", |status| status.peer.is_none()).await;
    run_duet(directory, &format!("resume {config}")).await;
    kill_nodes(&cluster, &coordinators);
    peer_coordinators.iter().for_each(|node| cluster.resume(node.id).unwrap());
    start_nodes(&cluster, &coordinators);
    let is_resumed = |status: &LedgerStatus| status.is_synchronized && status.peer.is_some() && !status.is_paused;
    wait_for_status(&cluster, party, "the resume stays in effect", is_resumed).await;
    open_phones(directory).upload().await.unwrap();
}

#[tokio::test]
async fn a_withdrawal_outlasts_a_restore_if_workers_that_missed_it_start_first() {
    const OBSERVATION_DURATION: Duration = Duration::from_secs(15);
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.workers_per_operator) = (1, 4);
    })
    .await;
    let directory = directory.path();
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[Party::Helper], role));
    let (stale_workers, current_workers) = workers.split_at(2);
    run_duet(directory, "parameters --rounds-per-epoch 300 --config helper/duet.toml").await;
    kill_nodes(&cluster, stale_workers);
    cluster.pause(coordinators[0].id).unwrap();
    back_up_nodes(&coordinators, "old");
    cluster.resume(coordinators[0].id).unwrap();
    run_duet(directory, "withdraw --config helper/duet.toml").await;
    run_duet(directory, "parameters --rounds-per-epoch 300 --config leader/duet.toml").await;

    kill_nodes(&cluster, &[&coordinators, current_workers].concat());
    restore_nodes(&coordinators, "old");
    start_nodes(&cluster, &[stale_workers, &coordinators].concat());
    let is_ready = |status: &LedgerStatus| status.is_synchronized && status.workers.len() == stale_workers.len();
    wait_for_status(&cluster, Party::Helper, "the helper has caught up", is_ready).await;
    tokio::time::sleep(OBSERVATION_DURATION).await;
    let status = cluster.get_admin(Party::Leader).unwrap().get_ledger_status().await.unwrap();
    assert_eq!(status.changes.agreed_count, 0, "the withdrawn change is agreed");
}

#[tokio::test]
async fn a_backup_with_a_failed_resume_does_not_undo_a_later_pause() {
    let (directory, cluster) = start_cluster(1, 2).await;
    let directory = directory.path();
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[Party::Helper], role));
    let nodes = [&workers[..], &coordinators].concat();
    let restore_helper = async |name| {
        restore_nodes(&coordinators, name);
        start_nodes(&cluster, &nodes);
        let is_ready = |status: &LedgerStatus| status.is_synchronized && status.workers.len() == workers.len();
        wait_for_status(&cluster, Party::Helper, "the helper has caught up", is_ready).await;
    };
    run_duet(directory, "pause --config helper/duet.toml").await;
    cluster.pause(coordinators[0].id).unwrap();
    back_up_nodes(&coordinators, "paused");
    cluster.resume(coordinators[0].id).unwrap();
    kill_nodes(&cluster, &workers);
    assert_failure(directory, "resume --config helper/duet.toml", NOT_STORED).await;
    kill_nodes(&cluster, &coordinators);
    back_up_nodes(&coordinators, "resumed");

    restore_helper("paused").await;
    run_duet(directory, "pause --config helper/duet.toml").await;
    kill_nodes(&cluster, &nodes);
    restore_helper("resumed").await;
    let status = cluster.get_admin(Party::Helper).unwrap().get_ledger_status().await.unwrap();
    assert!(status.is_paused, "the pause is undone");
}

/// Returns the helper's coordinators and its workers.
pub fn list_helper_nodes(cluster: &LocalCluster) -> [Vec<&Node>; 2] {
    [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(cluster, &[Party::Helper], role))
}

pub fn back_up_running_node(cluster: &LocalCluster, node: &Node) {
    cluster.pause(node.id).unwrap();
    back_up_nodes(&[node], "old");
    cluster.resume(node.id).unwrap();
}

pub async fn wait_for_helper_workers(cluster: &LocalCluster, worker_count: usize) -> LedgerStatus {
    let is_ready = |status: &LedgerStatus| status.is_synchronized && status.workers.len() == worker_count;
    wait_for_status(cluster, Party::Helper, "the helper has its workers", is_ready).await;
    cluster.get_admin(Party::Helper).unwrap().get_ledger_status().await.unwrap()
}

mod known_issues {
    use super::*;

    #[tokio::test]
    #[ignore = "known issue"]
    #[should_panic(expected = "a round is sealed during the pause")]
    async fn a_restored_leader_seals_no_round_if_only_stopped_workers_know_the_pause() {
        assert_restored_leader_keeps_pause(2, true).await;
    }

    #[tokio::test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the acked upload is in no round")]
    async fn an_ack_outlasts_the_loss_of_every_replica_of_its_block() {
        let (directory, cluster) = start_cluster(1, 2).await;
        restore_both_ledgers(&cluster, &open_phones(directory.path())).await;
        let status = cluster.get_admin(Party::Leader).unwrap().get_ledger_status().await.unwrap();
        assert!(status.open_upload_count == 1, "the acked upload is in no round");
    }

    #[tokio::test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the restored coordinators have no primary")]
    async fn coordinators_that_are_restored_from_before_and_after_a_recovery_elect_a_primary() {
        let (directory, cluster) = start_cluster(3, 2).await;
        let coordinators = list_nodes(&cluster, &[Party::Helper], NodeRole::Coordinator);
        kill_nodes(&cluster, &coordinators);
        back_up_nodes(&coordinators[1..], "old");
        coordinators[1..].iter().for_each(|node| fs::remove_dir_all(&node.data_directory).unwrap());
        run_duet(directory.path(), &format_recovery(coordinators[0])).await;
        start_nodes(&cluster, &coordinators);
        wait_for_status(&cluster, Party::Helper, "the helper has caught up", |status| status.is_synchronized).await;
        tokio::time::sleep(RECORD_DELAY).await;
        kill_nodes(&cluster, &coordinators);
        restore_nodes(&coordinators[1..], "old");
        start_nodes(&cluster, &coordinators);
        let election = wait_for_status(&cluster, Party::Helper, "a primary is elected", |_| true);
        let result = tokio::time::timeout(Duration::from_secs(20), election).await;
        assert!(result.is_ok(), "the restored coordinators have no primary");
    }
}
