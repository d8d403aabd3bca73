//! What is deleted stays deleted, and what is retained stays listed.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use borsh::BorshDeserialize;
use duet_config::{PARTIES, get_party_name};
use duet_ledger::SignedModel;
use duet_local::{LocalCluster, Node, NodeId, NodeRole};
use duet_protocol::{Party, Round, SignedVersion, Version};
use duet_server::embedded::MODEL_RECORD_FILE;
use tempfile::TempDir;

use crate::ledger::recover_ledger;
use crate::support::phones::Phones;
use crate::support::{assert_failure, run_duet, start_cluster_with, wait_until};

const LATEST_VERSION: u64 = 6;

async fn publish_versions(retained_count: u64) -> (TempDir, LocalCluster) {
    publish_versions_on_workers(retained_count, 2).await
}

async fn publish_versions_on_workers(retained_count: u64, worker_count: usize) -> (TempDir, LocalCluster) {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.workers_per_operator, options.round_size) = (1, worker_count, 1);
        (options.retained_models, options.retained_lists) = (retained_count, retained_count);
        (options.retained_hourly_models, options.retained_daily_models, options.retained_list_days) = (0, 0, 0);
        options.parameters.max_staleness = 2;
    })
    .await;
    let phones = Phones::open(directory.path());
    for version in 1..=LATEST_VERSION {
        phones.upload().await.unwrap();
        phones.count_updates(Version(version)).await;
    }
    (directory, cluster)
}

/// Sets the number of retained models and lists at `parties`.
fn set_retention(cluster: &LocalCluster, parties: &[Party], previous_count: u64, count: u64) {
    for path in parties.iter().map(|party| cluster.get_config_path(*party)) {
        let mut text = fs::read_to_string(&path).unwrap();
        for key in ["retained_models", "retained_lists"] {
            let line = format!("{key} = {previous_count}\n");
            assert!(text.contains(&line), "{text}");
            text = text.replace(&line, &format!("{key} = {count}\n"));
        }
        fs::write(path, text).unwrap();
    }
}

/// Returns the models that the ledger of `party` retains, whether or not its workers store them.
async fn list_models(cluster: &LocalCluster, party: Party) -> Option<Vec<u64>> {
    let models = cluster.get_admin(party).unwrap().list_retained_models().await.ok()?;
    Some(models.iter().map(|model| model.version.0).collect())
}

async fn list_exportable_models(cluster: &LocalCluster, party: Party) -> Option<Vec<u64>> {
    let models = cluster.get_admin(party).unwrap().list_models().await.ok()?;
    Some(models.iter().map(|model| model.version.0).collect())
}

async fn wait_until_healthy(directory: &Path, cluster: &LocalCluster, expected_models: &[u64]) {
    for party in PARTIES {
        let admin = cluster.get_admin(party).unwrap();
        wait_until("only stored versions are listed and required", async || {
            let status = admin.get_ledger_status().await;
            list_models(cluster, party).await.is_some_and(|models| models == expected_models)
                && status.is_ok_and(|status| status.progress.underreplicated_blob_count == 0)
        })
        .await;
    }
    run_duet(directory, "audit deployment.json").await;
}

/// Returns the files of `worker` whose names have one of `prefixes`.
fn list_files(worker: &Node, prefixes: &[&str]) -> Vec<PathBuf> {
    let (mut directories, mut paths) = (vec![worker.data_directory.clone()], Vec::new());
    while let Some(directory) = directories.pop() {
        for entry in fs::read_dir(directory).into_iter().flatten().map(Result::unwrap) {
            if entry.path().is_dir() {
                directories.push(entry.path());
            } else if prefixes.iter().any(|prefix| entry.file_name().to_string_lossy().starts_with(prefix)) {
                paths.push(entry.path());
            }
        }
    }
    paths
}

fn remove_files(worker: &Node, prefixes: &[&str]) {
    list_files(worker, prefixes).iter().for_each(|path| fs::remove_file(path).unwrap());
}

fn list_workers(cluster: &LocalCluster, party: Party) -> impl Iterator<Item = &Node> {
    cluster.list_nodes().iter().filter(move |node| node.id.role == NodeRole::Worker && node.id.party == party)
}

fn count_files(cluster: &LocalCluster, party: Party, prefixes: &[&str]) -> usize {
    list_workers(cluster, party).map(|worker| list_files(worker, prefixes).len()).sum()
}

/// Kills the workers of `party`, and removes their data directories.
fn erase_workers(cluster: &LocalCluster, party: Party) {
    list_workers(cluster, party).for_each(|worker| cluster.kill(worker.id).unwrap());
    list_workers(cluster, party).for_each(|worker| fs::remove_dir_all(&worker.data_directory).unwrap());
}

/// Lowers the retention of `party` from 100 to 3 versions, and restarts the cluster.
async fn lower_retention(cluster: &LocalCluster, party: Party) {
    cluster.stop_all().unwrap();
    set_retention(cluster, &[party], 100, 3);
    cluster.start_all().unwrap();
    cluster.wait_until_ready().await.unwrap();
}

#[tokio::test]
async fn versions_that_one_operator_retains_survive_the_loss_of_its_worker_disks() {
    let (_directory, cluster) = publish_versions(100).await;
    let (leader, prefixes) = (cluster.get_admin(Party::Leader).unwrap(), ["shard-1-", "list-0-"]);
    let download =
        async || (leader.download_model(Version(1)).await.unwrap(), leader.download_list(Round(0)).await.unwrap());
    let expected = download().await;
    lower_retention(&cluster, Party::Helper).await;
    // The helper learns every 5 s what the leader keeps, and then deletes the rest.
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert_eq!(list_models(&cluster, Party::Helper).await.unwrap(), [4, 5, 6]);
    erase_workers(&cluster, Party::Leader);
    list_workers(&cluster, Party::Leader).for_each(|worker| cluster.start(worker.id).unwrap());
    wait_until("the leader has its old files again", async || {
        let [leader_count, helper_count] = PARTIES.map(|party| count_files(&cluster, party, &prefixes));
        assert!(helper_count > 0, "neither operator stores version 1");
        let status = leader.get_ledger_status().await;
        leader_count == helper_count && status.is_ok_and(|status| status.progress.underreplicated_blob_count == 0)
    })
    .await;
    assert!(download().await == expected);

    lower_retention(&cluster, Party::Leader).await;
    let are_deleted = async || PARTIES.map(|party| count_files(&cluster, party, &prefixes)) == [0, 0];
    wait_until("both operators delete what neither retains", are_deleted).await;
}

/// The files are removed by hand, as release 0.3.0 removed those that only the other operator retained.
#[tokio::test]
async fn an_operator_copies_the_versions_that_only_the_other_retains() {
    let (_directory, cluster) = publish_versions(100).await;
    let prefixes = ["shard-1-", "shard-2-", "list-0-", "list-1-"];
    let expected_count = count_files(&cluster, Party::Helper, &prefixes);
    cluster.stop_all().unwrap();
    list_workers(&cluster, Party::Helper).for_each(|worker| remove_files(worker, &prefixes));
    lower_retention(&cluster, Party::Helper).await;
    let are_copied = async || count_files(&cluster, Party::Helper, &prefixes) == expected_count;
    wait_until("the helper has copied the files", are_copied).await;
}

/// Limits each of the helper's workers to the size of 6 models, from its next start.
fn limit_helper_disks(cluster: &LocalCluster) {
    let model_count = 6;
    for worker in list_workers(cluster, Party::Helper) {
        let model_bytes: u64 =
            list_files(worker, &["shard-1-"]).iter().map(|path| path.metadata().unwrap().len()).sum();
        cluster
            .extend_environment(worker.id, [("DUET_MAX_DISK_BYTES", (model_count * model_bytes).to_string().into())]);
    }
}

/// Gives the helper too little space for what the leader retains, and waits until it takes uploads again.
async fn overfill_helper() -> (TempDir, LocalCluster) {
    let (directory, cluster) = publish_versions(100).await;
    limit_helper_disks(&cluster);
    lower_retention(&cluster, Party::Helper).await;
    let is_evicted = async || count_files(&cluster, Party::Helper, &["shard-0-", "shard-1-"]) == 0;
    wait_until("the helper has deleted the oldest models", is_evicted).await;
    let phones = Phones::open(directory.path());
    wait_until("an upload is acked", async || phones.upload().await.is_ok()).await;
    phones.count_updates(Version(LATEST_VERSION + 1)).await;
    (directory, cluster)
}

#[tokio::test]
async fn the_retention_of_one_operator_does_not_keep_the_disks_of_the_other_full() {
    let (_directory, cluster) = overfill_helper().await;
    assert!(count_files(&cluster, Party::Helper, &["shard-3-"]) > 0, "the helper has deleted more than it had to");
    cluster.get_admin(Party::Leader).unwrap().download_model(Version(0)).await.unwrap();
}

#[tokio::test]
async fn an_eviction_deletes_no_file_until_the_other_operator_has_its_copies() {
    let (_directory, cluster) = publish_versions(100).await;
    let [leader, helper] = PARTIES.map(|party| cluster.get_admin(party).unwrap());
    let download =
        async || Some((leader.download_model(Version(1)).await.ok()?, leader.download_list(Round(0)).await.ok()?));
    let expected = download().await.unwrap();
    lower_retention(&cluster, Party::Helper).await;
    erase_workers(&cluster, Party::Leader);
    limit_helper_disks(&cluster);
    for worker in list_workers(&cluster, Party::Helper) {
        cluster.kill(worker.id).unwrap();
        cluster.start(worker.id).unwrap();
    }
    // The helper examines its disks every 5 s, and evicts after they were full for 10 s.
    tokio::time::sleep(Duration::from_secs(25)).await;
    let count_helper_files = || count_files(&cluster, Party::Helper, &["shard-1-", "list-0-"]);
    assert!(count_helper_files() > 0, "the last copies of version 1 are deleted");
    wait_until("the helper has logged an eviction", async || {
        helper.get_ledger_status().await.is_ok_and(|status| status.progress.underreplicated_blob_count > 0)
    })
    .await;

    list_workers(&cluster, Party::Leader).for_each(|worker| cluster.start(worker.id).unwrap());
    wait_until("the helper has deleted version 1", async || count_helper_files() == 0).await;
    wait_until("the leader has version 1 again", async || download().await.as_ref() == Some(&expected)).await;
}

#[tokio::test]
async fn an_evicted_version_counts_as_lacking_copies() {
    let (_directory, cluster) = overfill_helper().await;
    let mut blob_count = 0;
    for party in PARTIES {
        let status = cluster.get_admin(party).unwrap().get_ledger_status().await.unwrap();
        blob_count += status.progress.underreplicated_blob_count;
    }
    // Versions 0 and 1 have at least two shards and one list each.
    assert!(blob_count >= 6, "no status counts the evicted files");
}

#[tokio::test]
async fn a_worker_that_returns_during_a_change_of_primary_ends_an_eviction() {
    let (directory, cluster) = publish_versions_on_workers(100, 3).await;
    let get_id = |role, index| NodeId { party: Party::Helper, role, index };
    let (coordinator, returning_worker) = (get_id(NodeRole::Coordinator, 0), get_id(NodeRole::Worker, 2));
    let paths = list_workers(&cluster, Party::Helper).flat_map(|worker| list_files(worker, &["shard-1-"]));
    // Each shard has two copies, so this is the size of 6 models.
    let max_disk_bytes = 3 * paths.map(|path| path.metadata().unwrap().len()).sum::<u64>();
    cluster
        .extend_environment(get_id(NodeRole::Worker, 0), [("DUET_MAX_DISK_BYTES", max_disk_bytes.to_string().into())]);
    let expected_count = count_files(&cluster, Party::Leader, &["shard-0-"]) / 2;
    lower_retention(&cluster, Party::Helper).await;
    cluster.kill(returning_worker).unwrap();
    let count_copies =
        |index| list_files(cluster.get_node(get_id(NodeRole::Worker, index)).unwrap(), &["shard-0-"]).len();
    wait_until("the helper has evicted version 0", async || count_copies(0) + count_copies(1) == 0).await;

    cluster.kill(coordinator).unwrap();
    remove_files(cluster.get_node(returning_worker).unwrap(), &["shard-0-"]);
    [returning_worker, coordinator].into_iter().for_each(|id| cluster.start(id).unwrap());
    let are_copied = async || (0..3).map(count_copies).sum::<usize>() >= 2 * expected_count;
    wait_until("the helper has copied version 0 again", are_copied).await;

    cluster.kill(returning_worker).unwrap();
    wait_until("the eviction has resumed", async || count_copies(0) + count_copies(1) == 0).await;
    let phones = Phones::open(directory.path());
    wait_until("an upload is acked", async || phones.upload().await.is_ok()).await;
}

#[tokio::test]
async fn a_served_model_is_not_listed_if_both_operators_lack_the_same_shard() {
    let (_directory, cluster) = publish_versions(100).await;
    let workers = PARTIES.into_iter().flat_map(|party| list_workers(&cluster, party));
    workers.for_each(|worker| remove_files(worker, &["shard-5-0-"]));
    for party in PARTIES {
        assert!(cluster.get_admin(party).unwrap().download_model(Version(5)).await.is_err());
    }
    tokio::time::sleep(Duration::from_secs(20)).await;
    let models = list_exportable_models(&cluster, Party::Leader).await.unwrap();
    assert!(!models.contains(&5), "a model that cannot be exported is listed");
}

#[tokio::test]
async fn a_lost_latest_model_is_not_listed_and_no_earlier_one_is_exported_in_its_place() {
    let (directory, cluster) = publish_versions(100).await;
    let directory = directory.path();
    cluster.stop_all().unwrap();
    let find_files = |party| list_workers(&cluster, party).flat_map(|worker| list_files(worker, &["shard-6-0-"]));
    let path = find_files(Party::Helper).next().unwrap();
    let bytes = fs::read(&path).unwrap();
    // The operators lack different shards of version 5, so each repairs it from the other.
    for (party, prefix) in [(Party::Leader, "shard-5-0-"), (Party::Helper, "shard-5-1-")] {
        list_workers(&cluster, party).for_each(|worker| remove_files(worker, &["shard-1-0-", "shard-6-0-", prefix]));
    }
    let wait_for_models = async |expected: &[u64]| {
        for party in PARTIES {
            let is_listed =
                async || list_exportable_models(&cluster, party).await.is_some_and(|models| models == expected);
            wait_until("only the models that can be exported are listed", is_listed).await;
        }
    };
    cluster.start_all().unwrap();
    wait_for_models(&[0, 2, 3, 4, 5]).await;
    let output = run_duet(directory, "model list --config leader/duet.toml").await;
    assert!(output.contains("version 5,") && !output.contains("version 6,"), "{output}");
    assert_failure(directory, "model export model.npy --config leader/duet.toml", "Version(6)").await;
    run_duet(directory, "model export model.npy --model-version 5 --config leader/duet.toml").await;

    cluster.stop_all().unwrap();
    fs::write(path, bytes).unwrap();
    cluster.start_all().unwrap();
    wait_for_models(&[0, 2, 3, 4, 5, 6]).await;
    run_duet(directory, "model export model.npy --config leader/duet.toml").await;

    PARTIES.into_iter().flat_map(|party| list_workers(&cluster, party)).for_each(|node| cluster.kill(node.id).unwrap());
    wait_for_models(&[]).await;
}

#[tokio::test]
async fn a_model_is_not_listed_if_every_copy_of_a_shard_is_damaged() {
    let (_directory, cluster) = publish_versions(100).await;
    let workers = PARTIES.into_iter().flat_map(|party| list_workers(&cluster, party));
    workers.flat_map(|worker| list_files(worker, &["shard-1-0-"])).for_each(|path| fs::write(path, "x").unwrap());
    for party in PARTIES {
        assert!(cluster.get_admin(party).unwrap().download_model(Version(1)).await.is_err());
    }
    tokio::time::sleep(Duration::from_secs(20)).await;
    let models = list_models(&cluster, Party::Leader).await.unwrap();
    assert!(!models.contains(&1), "a model that cannot be exported is listed");
}

#[tokio::test]
async fn a_model_is_not_listed_if_both_operators_lack_the_same_shard() {
    let (directory, cluster) = publish_versions(100).await;
    cluster.stop_all().unwrap();
    assert!(count_files(&cluster, Party::Leader, &["shard-1-1-"]) > 0, "a model has only one shard");
    for (party, prefix) in [(Party::Leader, "shard-2-0-"), (Party::Helper, "shard-2-1-")] {
        list_workers(&cluster, party).for_each(|worker| remove_files(worker, &["shard-1-0-", prefix]));
    }
    cluster.start_all().unwrap();
    wait_until_healthy(directory.path(), &cluster, &[0, 2, 3, 4, 5, 6]).await;
}

#[tokio::test]
async fn a_raised_retention_never_lists_a_deleted_model() {
    let (directory, cluster) = publish_versions(3).await;
    cluster.stop_all().unwrap();
    set_retention(&cluster, &PARTIES, 3, 100);
    cluster.start_all().unwrap();
    let mut models = None;
    wait_until("the leader lists its models", async || {
        models = list_models(&cluster, Party::Leader).await;
        models.is_some()
    })
    .await;
    assert_eq!(models.unwrap(), [4, 5, 6]);
    cluster.wait_until_ready().await.unwrap();
    let phones = Phones::open(directory.path());
    phones.upload().await.unwrap();
    wait_until_healthy(directory.path(), &cluster, &[4, 5, 6, 7]).await;
}

/// The files are removed by hand, as an earlier release removed them without a record.
#[tokio::test]
async fn versions_that_neither_operator_stores_are_no_longer_listed() {
    let (directory, cluster) = publish_versions(100).await;
    cluster.stop_all().unwrap();
    let workers = cluster.list_nodes().iter().filter(|node| node.id.role == NodeRole::Worker);
    for worker in workers {
        let mut prefixes = vec!["shard-0-", "shard-1-", "shard-3-", "list-0-", "list-1-"];
        // The leader copies these back from the helper.
        prefixes.extend(["shard-2-", "list-2-"].into_iter().filter(|_| worker.id.party == Party::Leader));
        remove_files(worker, &prefixes);
    }
    cluster.start_all().unwrap();
    cluster.wait_until_ready().await.unwrap();
    // An adopted ledger, like an upgraded one, does not show which lists were deleted.
    for party in [Party::Helper, Party::Leader] {
        recover_ledger(&directory, &cluster, party).await;
        cluster.start(NodeId { party, role: NodeRole::Coordinator, index: 0 }).unwrap();
        let admin = cluster.get_admin(party).unwrap();
        wait_until("the ledger is adopted", async || admin.get_head().await.is_ok_and(|head| head.is_some())).await;
    }
    wait_until_healthy(directory.path(), &cluster, &[2, 4, 5, 6]).await;
    run_duet(directory.path(), "model export model.npy --model-version 2 --config leader/duet.toml").await;
}

#[tokio::test]
async fn an_adopted_ledger_lists_the_models_that_only_this_operator_retains() {
    let (directory, cluster) = publish_versions(100).await;
    cluster.stop_all().unwrap();
    set_retention(&cluster, &[Party::Leader], 100, 3);
    cluster.start_all().unwrap();
    let count_models = async |party| list_models(&cluster, party).await.map_or(0, |models| models.len());
    wait_until("the leader retains 3 models", async || count_models(Party::Leader).await == 3).await;
    wait_until("the helper retains 7 models", async || count_models(Party::Helper).await == 7).await;
    let helper = cluster.get_admin(Party::Helper).unwrap();
    let expected_list = helper.download_list(Round(0)).await.unwrap();
    // The leader learns every 5 s what the helper keeps, and then removes the rest.
    tokio::time::sleep(Duration::from_secs(7)).await;

    recover_ledger(&directory, &cluster, Party::Helper).await;
    cluster.start(NodeId { party: Party::Helper, role: NodeRole::Coordinator, index: 0 }).unwrap();
    wait_until("the ledger is adopted", async || count_models(Party::Helper).await > 0).await;
    assert_eq!(count_models(Party::Helper).await, 7, "the helper does not list its retained models");
    assert_eq!(count_models(Party::Leader).await, 3);
    wait_until("the helper serves the list", async || helper.download_list(Round(0)).await.is_ok()).await;
    assert_eq!(helper.download_list(Round(0)).await.unwrap(), expected_list);
    run_duet(directory.path(), "model export model.npy --model-version 1 --config helper/duet.toml").await;
}

fn find_model_record(worker: &Node) -> PathBuf {
    let entries = fs::read_dir(&worker.data_directory).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path().join(MODEL_RECORD_FILE));
    paths.find(|path| path.exists()).expect("the worker has recorded a model")
}

#[tokio::test]
async fn restarted_workers_give_old_ledgers_the_latest_model_if_its_signatures_are_valid() {
    let (directory, cluster) = publish_versions(3).await;
    let (directory, phones, latest) = (directory.path(), Phones::open(directory.path()), LATEST_VERSION + 2);
    let list_nodes = |role| cluster.list_nodes().iter().filter(move |node| node.id.role == role);
    cluster.stop_all().unwrap();
    for Node { data_directory, .. } in list_nodes(NodeRole::Coordinator) {
        let backup = data_directory.with_added_extension("old");
        assert!(Command::new("cp").arg("-r").args([data_directory, &backup]).status().unwrap().success());
    }
    cluster.start_all().unwrap();
    cluster.wait_until_ready().await.unwrap();
    for version in LATEST_VERSION + 1..=latest {
        phones.upload().await.unwrap();
        phones.count_updates(Version(version)).await;
    }
    run_duet(directory, "model export expected.safetensors --config leader/duet.toml").await;
    for path in list_nodes(NodeRole::Worker).map(find_model_record) {
        wait_until("the worker has recorded the latest model and deleted the old ones", async || {
            let mut names = fs::read_dir(path.parent().unwrap()).unwrap().map(|entry| entry.unwrap().file_name());
            borsh::from_slice::<SignedModel>(&fs::read(&path).unwrap()).unwrap().get_version() == Version(latest)
                && !names.any(|name| ["shard-4-", "shard-5-"].iter().any(|old| name.to_string_lossy().starts_with(old)))
        })
        .await;
    }
    cluster.stop_all().unwrap();
    for Node { data_directory, .. } in list_nodes(NodeRole::Coordinator) {
        fs::remove_dir_all(data_directory).unwrap();
        fs::rename(data_directory.with_added_extension("old"), data_directory).unwrap();
    }

    // The old ledgers announce their own latest version at each start.
    for forged_count in 0..=2 {
        for worker in list_nodes(NodeRole::Worker).filter(|worker| worker.id.index < forged_count) {
            let path = find_model_record(worker);
            let mut bytes = fs::read(&path).unwrap();
            let mut signed: SignedVersion = BorshDeserialize::deserialize(&mut &bytes[..]).unwrap();
            signed.header.helper_signature = signed.header.leader_signature;
            borsh::to_writer(&mut bytes[..], &signed).unwrap();
            fs::write(path, bytes).unwrap();
        }
        cluster.start_all().unwrap();
        for party in PARTIES {
            let (admin, name) = (cluster.get_admin(party).unwrap(), get_party_name(party));
            let has_workers = async || admin.get_ledger_status().await.is_ok_and(|status| status.workers.len() == 2);
            wait_until("the workers register", has_workers).await;
            let file_name = format!("{name}-{forged_count}.safetensors");
            let export = format!("model export {file_name} --config {name}/duet.toml");
            if forged_count == 2 {
                assert_failure(directory, &format!("{export} --model-version {latest}"), "may be out of date").await;
                continue;
            }
            assert_eq!(list_models(&cluster, party).await.unwrap(), [LATEST_VERSION, latest]);
            run_duet(directory, &export).await;
            let read_export = |name| fs::read(directory.join(name)).unwrap();
            assert!(read_export(file_name.as_str()) == read_export("expected.safetensors"));
        }
        cluster.stop_all().unwrap();
    }
}

mod known_issues {
    use super::*;

    #[tokio::test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the loss of two disks destroys a retained model")]
    async fn an_evicted_version_survives_the_loss_of_the_other_operators_worker_disks() {
        let (_directory, cluster) = overfill_helper().await;
        erase_workers(&cluster, Party::Leader);
        let file_counts = PARTIES.map(|party| count_files(&cluster, party, &["shard-1-"]));
        assert_ne!(file_counts, [0, 0], "the loss of two disks destroys a retained model");
    }
}
