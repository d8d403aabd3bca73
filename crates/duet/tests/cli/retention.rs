//! What is deleted stays deleted, and what is retained stays listed.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use borsh::BorshDeserialize;
use duet_config::{PARTIES, get_party_name};
use duet_ledger::{RetentionPolicy, SignedModel};
use duet_local::{LocalCluster, Node, NodeId, NodeRole};
use duet_protocol::{Party, Round, SignedVersion, Version};
use duet_server::embedded::MODEL_RECORD_FILE;
use tempfile::TempDir;

use crate::ledger::recover_ledger;
use crate::support::phones::Phones;
use crate::support::{assert_failure, run_duet, start_cluster_with, wait_until};

const LATEST_VERSION: u64 = 6;

async fn publish_versions(retained_count: u64) -> (TempDir, LocalCluster) {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.workers_per_operator, options.round_size) = (1, 2, 1);
        options.parameters.options = RetentionPolicy::from_counts(retained_count, retained_count).into();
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

/// Has `party` approve the retention of `count` models and lists.
async fn approve_retention(directory: &Path, party: Party, count: u64) -> String {
    let config = format!("--config {}/duet.toml", get_party_name(party));
    run_duet(directory, &format!("parameters --retained-models {count} --retained-lists {count} {config}")).await
}

/// Changes the retention to `count` models and lists, which publishes one version.
async fn change_retention(directory: &Path, count: u64) {
    approve_retention(directory, Party::Leader, count).await;
    approve_retention(directory, Party::Helper, count).await;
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
        wait_until("every retained version has its copies", async || {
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

#[tokio::test]
async fn retained_versions_survive_the_loss_of_one_operators_worker_disks() {
    let (directory, cluster) = publish_versions(100).await;
    let (leader, prefixes) = (cluster.get_admin(Party::Leader).unwrap(), ["shard-1-", "list-0-"]);
    let download =
        async || (leader.download_model(Version(1)).await.unwrap(), leader.download_list(Round(0)).await.unwrap());
    let expected = download().await;
    // One operator's approval deletes nothing.
    approve_retention(directory.path(), Party::Helper, 3).await;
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

    approve_retention(directory.path(), Party::Leader, 3).await;
    let are_deleted = async || PARTIES.map(|party| count_files(&cluster, party, &prefixes)) == [0, 0];
    wait_until("both operators delete what is no longer retained", are_deleted).await;
    let output = run_duet(directory.path(), "parameters --config helper/duet.toml").await;
    assert!(output.contains("retained_models=3, retained_hourly_models=0"), "{output}");
    assert_failure(directory.path(), "parameters --retained-lists 2 --config helper/duet.toml", "retained_lists=2")
        .await;
}

#[tokio::test]
async fn versions_of_a_large_catalog_are_deltas_that_survive_restarts_lost_disks_and_the_deletion_of_their_bases() {
    const ROW_COUNT: u32 = 1 << 16;
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.workers_per_operator, options.round_size) = (1, 2, 1);
        options.parameters.options = RetentionPolicy::from_counts(100, 100).into();
        (options.parameters.catalog_rows, options.parameters.max_staleness) = (ROW_COUNT, 2);
    })
    .await;
    let (directory, phones) = (directory.path(), Phones::open(directory.path()));
    for version in 1..=LATEST_VERSION {
        phones.upload().await.unwrap();
        phones.count_updates(Version(version)).await;
    }
    let leader = cluster.get_admin(Party::Leader).unwrap();
    let expected = leader.download_model(Version(LATEST_VERSION)).await.unwrap();
    erase_workers(&cluster, Party::Leader);
    list_workers(&cluster, Party::Helper).for_each(|worker| cluster.kill(worker.id).unwrap());
    cluster.start_all().unwrap();
    let file_count = 2 * 64 * (LATEST_VERSION as usize + 1);
    wait_until("the leader has its files again", async || {
        count_files(&cluster, Party::Leader, &["shard-"]) == file_count
    })
    .await;
    wait_until_healthy(directory, &cluster, &Vec::from_iter(0..=LATEST_VERSION)).await;
    for worker in PARTIES.into_iter().flat_map(|party| list_workers(&cluster, party)) {
        let size_bytes: u64 = list_files(worker, &["shard-"]).iter().map(|path| path.metadata().unwrap().len()).sum();
        assert!(size_bytes < 2 * 272 * u64::from(ROW_COUNT), "{:?} has {size_bytes} bytes of shards", worker.id);
    }

    change_retention(directory, 3).await;
    for party in PARTIES {
        wait_until("each shard has at most three retained versions and two deleted bases", async || {
            count_files(&cluster, party, &["shard-"]) <= 2 * 64 * 5
        })
        .await;
        let admin = cluster.get_admin(party).unwrap();
        assert!(admin.download_model(Version(LATEST_VERSION)).await.unwrap() == expected, "{party:?}");
    }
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

#[tokio::test]
async fn full_disks_delete_no_version_and_both_operators_can_free_them() {
    let (directory, cluster) = publish_versions(100).await;
    let (directory, phones) = (directory.path(), Phones::open(directory.path()));
    let expected_count = count_files(&cluster, Party::Helper, &["shard-"]);
    limit_helper_disks(&cluster);
    list_workers(&cluster, Party::Helper).for_each(|worker| cluster.kill(worker.id).unwrap());
    cluster.start_all().unwrap();
    let helper = cluster.get_admin(Party::Helper).unwrap();
    let get_epoch_of_full_disks = async || {
        let status = helper.get_ledger_status().await.ok()?;
        (status.workers.len() == 2 && status.workers.iter().all(|worker| !worker.load.has_space))
            .then_some(status.epoch)
    };
    wait_until("the helper's disks are full", async || get_epoch_of_full_disks().await.is_some()).await;
    let end_epoch = get_epoch_of_full_disks().await.map(|epoch| epoch + 3);
    wait_until("they have been full for 20 s", async || get_epoch_of_full_disks().await >= end_epoch).await;
    assert_eq!(count_files(&cluster, Party::Helper, &["shard-"]), expected_count);

    change_retention(directory, 3).await;
    wait_until("an upload is acked", async || phones.upload().await.is_ok()).await;
    phones.count_updates(Version(LATEST_VERSION + 2)).await;
    wait_until_healthy(directory, &cluster, &[6, 7, 8]).await;
}

/// Waits until both operators can export exactly the `expected` models.
async fn wait_for_models(cluster: &LocalCluster, expected: &[u64]) {
    for party in PARTIES {
        let is_listed = async || list_exportable_models(cluster, party).await.is_some_and(|models| models == expected);
        wait_until("only the models that can be exported are listed", is_listed).await;
    }
}

/// Checks that the leader does not list the model `version` 20 s after a download has failed.
async fn assert_model_is_unlisted(cluster: &LocalCluster, version: u64) {
    for party in PARTIES {
        assert!(cluster.get_admin(party).unwrap().download_model(Version(version)).await.is_err());
    }
    tokio::time::sleep(Duration::from_secs(20)).await;
    let models = list_exportable_models(cluster, Party::Leader).await.unwrap();
    assert!(!models.contains(&version), "version {version} cannot be exported, and is listed in {models:?}");
}

#[tokio::test]
async fn a_served_model_is_not_listed_if_both_operators_lack_the_same_shard() {
    let (_directory, cluster) = publish_versions(100).await;
    let workers = PARTIES.into_iter().flat_map(|party| list_workers(&cluster, party));
    workers.for_each(|worker| remove_files(worker, &["shard-5-0-"]));
    assert_model_is_unlisted(&cluster, 5).await;
    wait_for_models(&cluster, &[0, 1, 2, 3, 4, 6]).await;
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
    cluster.start_all().unwrap();
    wait_for_models(&cluster, &[0, 2, 3, 4, 5]).await;
    let output = run_duet(directory, "model list --config leader/duet.toml").await;
    assert!(output.contains("version 5,") && !output.contains("version 6,"), "{output}");
    assert_failure(directory, "model export model.npy --config leader/duet.toml", "Version(6)").await;
    run_duet(directory, "model export model.npy --model-version 5 --config leader/duet.toml").await;

    cluster.stop_all().unwrap();
    fs::write(path, bytes).unwrap();
    cluster.start_all().unwrap();
    wait_for_models(&cluster, &[0, 2, 3, 4, 5, 6]).await;
    run_duet(directory, "model export model.npy --config leader/duet.toml").await;

    PARTIES.into_iter().flat_map(|party| list_workers(&cluster, party)).for_each(|node| cluster.kill(node.id).unwrap());
    wait_for_models(&cluster, &[]).await;
}

#[tokio::test]
async fn a_model_is_not_listed_if_every_copy_of_a_shard_is_damaged() {
    let (_directory, cluster) = publish_versions(100).await;
    let workers = PARTIES.into_iter().flat_map(|party| list_workers(&cluster, party));
    workers.flat_map(|worker| list_files(worker, &["shard-1-0-"])).for_each(|path| fs::write(path, "x").unwrap());
    assert_model_is_unlisted(&cluster, 1).await;
    wait_for_models(&cluster, &[0, 2, 3, 4, 5, 6]).await;
}

#[tokio::test]
async fn a_raised_retention_never_lists_a_deleted_model_even_after_a_recovery() {
    let (directory, cluster) = publish_versions(3).await;
    let assert_first_listing = async |party| {
        let mut models = None;
        wait_until("the operator lists its models", async || {
            models = list_models(&cluster, party).await;
            models.is_some()
        })
        .await;
        assert!(models.as_ref().unwrap().starts_with(&[4, 5, 6]), "the {party:?} lists {models:?}");
    };
    change_retention(directory.path(), 100).await;
    for party in PARTIES {
        assert_first_listing(party).await;
    }
    wait_until_healthy(directory.path(), &cluster, &[4, 5, 6, 7]).await;
    for party in [Party::Helper, Party::Leader] {
        recover_ledger(&directory, &cluster, party).await;
        cluster.start(NodeId { party, role: NodeRole::Coordinator, index: 0 }).unwrap();
        let admin = cluster.get_admin(party).unwrap();
        wait_until("the ledger is adopted", async || admin.get_head().await.is_ok_and(|head| head.is_some())).await;
        assert_first_listing(party).await;
    }
    wait_until_healthy(directory.path(), &cluster, &[4, 5, 6, 7]).await;
}

#[tokio::test]
async fn files_that_neither_operator_stores_are_unavailable_until_their_retention_ends() {
    let (directory, cluster) = publish_versions(100).await;
    let directory = directory.path();
    cluster.stop_all().unwrap();
    for party in PARTIES {
        list_workers(&cluster, party).for_each(|worker| remove_files(worker, &["shard-1-0-", "list-0-"]));
    }
    let copied_prefixes = ["shard-2-", "list-2-"];
    let expected_count = count_files(&cluster, Party::Leader, &copied_prefixes);
    list_workers(&cluster, Party::Leader).for_each(|worker| remove_files(worker, &copied_prefixes));
    cluster.start_all().unwrap();
    let are_copied = async || count_files(&cluster, Party::Leader, &copied_prefixes) == expected_count;
    wait_until("the leader has copied the files that the helper stores", are_copied).await;
    wait_for_models(&cluster, &[0, 2, 3, 4, 5, 6]).await;
    for party in PARTIES {
        let admin = cluster.get_admin(party).unwrap();
        let is_counted =
            async || admin.get_ledger_status().await.is_ok_and(|status| status.progress.unavailable_blob_count == 2);
        wait_until("two files are unavailable", is_counted).await;
        assert_eq!(list_models(&cluster, party).await.unwrap(), Vec::from_iter(0..=LATEST_VERSION));
    }
    let output = run_duet(directory, "status --config leader/duet.toml").await;
    assert!(output.contains("2 of those files are on no running worker"), "{output}");
    assert_failure(directory, "audit deployment.json", "list of round 0").await;
    run_duet(directory, "model export model.npy --model-version 2 --config leader/duet.toml").await;

    change_retention(directory, 5).await;
    wait_until_healthy(directory, &cluster, &[3, 4, 5, 6, 7]).await;
}

#[tokio::test]
async fn a_new_deployment_takes_its_retention_only_from_the_shared_parameters() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let issuer_key = run_duet(directory, "token generate-key").await;
    let sample = include_str!("../../../../docs/samples/minimal.toml");
    let sample = sample.replace("REPLACE_WITH_THE_PUBLIC_KEY_OF_THE_ACCOUNT_SERVICE", issuer_key.trim());
    let write_config =
        |table| fs::write(directory.join("duet.toml"), format!("{sample}\n[{table}]\nretained_models = 9\n")).unwrap();
    write_config("policy");
    assert_failure(directory, "init", "from [policy] to [parameters.options]: retained_models=9").await;
    write_config("parameters.options");
    run_duet(directory, "init").await;
    assert!(fs::read_to_string(directory.join("profile.json")).unwrap().contains("\"retained_models\": 9"));
}

/// Release 0.3.0 logged no retention, so the configurations show what each operator retained.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_upgrade_gives_both_operators_the_larger_of_their_settings() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.3.0.tar.gz");
    let (_directory, cluster, _address_lock) = crate::compatibility::open_archive(&path).await;
    for (party, line, changed_line) in [
        (Party::Leader, "retained_models = 2\n", "retained_models = 50\n"),
        (Party::Helper, "retained_list_days = 30\n", "retained_list_days = 90\n"),
    ] {
        let path = cluster.get_config_path(party);
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(line, changed_line)).unwrap();
    }
    cluster.start_all().unwrap();
    let expected = Some(RetentionPolicy { retained_models: 50, retained_list_days: 90, ..Default::default() });
    for party in PARTIES {
        let admin = cluster.get_admin(party).unwrap();
        let is_cosigned =
            async || admin.get_ledger_status().await.is_ok_and(|status| status.changes.retention == expected);
        wait_until("the retention is co-signed", is_cosigned).await;
    }
    wait_for_models(&cluster, &[0, 1, 2]).await;
    cluster.stop_all().unwrap();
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
