//! An abandonment gives up only what is lost, and its preview names all of that.

use std::fs;

use duet_client::{MemoryStorage, Rating};
use duet_local::NodeRole;
use duet_model::Rule;
use duet_protocol::Version;
use duet_server::embedded::RECORD_PAGE_PREFIX;

use super::{
    PARTIES, abandon_at_both, complete_round, delete_copies, list_files, start_cluster, wait_for_output,
    wait_for_stored_records, wait_for_version,
};
use crate::old_ledgers::{
    back_up_nodes, kill_nodes, list_nodes, open_phones, read_record, restore_nodes, start_nodes, wait_for_status,
};
use crate::record_pages::read_page;
use crate::support::{assert_failure, run_duet, wait_until};

/// Returns what follows `prefix` in each line of `output` that has it.
fn list_losses<'a>(output: &'a str, prefix: &str) -> Vec<&'a str> {
    let mut losses = Vec::from_iter(output.lines().filter_map(|line| line.strip_prefix(prefix)));
    losses.sort();
    losses
}

#[tokio::test]
async fn the_preview_names_the_losses_that_the_audit_later_shows() {
    let (directory, cluster) = start_cluster(|options| options.parameters.min_round_size = 2).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    complete_round(&phones).await;
    phones.upload().await.unwrap();
    delete_copies(&cluster, &["shard-1-0-"]);
    wait_for_output(directory, "abandon", "Lost: shards 0 of version 1.").await;
    let preview = run_duet(directory, "abandon --config leader/duet.toml").await;
    assert!(preview.contains("in version 2: 1 uploads of its round"), "{preview}");
    abandon_at_both(directory, "Lost: shards 0 of version 1.").await;
    wait_for_version(&cluster, 2).await;
    let report = run_duet(directory, "audit deployment.json").await;
    assert_eq!(list_losses(&preview, "  in version "), list_losses(&report, "abandoned in version "));
}

#[tokio::test]
async fn backups_that_lack_only_an_agreed_change_keep_the_uploads_of_the_open_round() {
    let (directory, cluster) = start_cluster(|options| options.parameters.min_round_size = 2).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    let coordinators = list_nodes(&cluster, &PARTIES, NodeRole::Coordinator);
    phones.upload().await.unwrap();
    kill_nodes(&cluster, &coordinators);
    back_up_nodes(&coordinators, "old");
    start_nodes(&cluster, &coordinators);
    for party in PARTIES {
        wait_for_status(&cluster, party, "the ledger is current", |status| status.is_synchronized).await;
    }
    for party in ["leader", "helper"] {
        run_duet(directory, &format!("parameters --max-round-size 150 --config {party}/duet.toml")).await;
    }
    for worker in list_nodes(&cluster, &PARTIES, NodeRole::Worker) {
        let is_recorded = async || read_record(worker).acked_blocks.get_agreement().is_some();
        wait_until("the worker records the agreement", is_recorded).await;
    }
    kill_nodes(&cluster, &coordinators);
    restore_nodes(&coordinators, "old");
    start_nodes(&cluster, &coordinators);

    wait_for_output(directory, "status", "a worker has recorded an agreed change").await;
    let preview = abandon_at_both(directory, "and with them an agreed change or catalog update.").await;
    assert!(
        matches!(list_losses(&preview, "  in version ")[..], [loss] if loss.starts_with("1: the blocks")),
        "{preview}"
    );
    phones.upload().await.unwrap();
    assert_eq!(phones.count_updates(Version(1)).await, 2);
    wait_for_version(&cluster, 1).await;
    let report = run_duet(directory, "audit deployment.json").await;
    let losses = list_losses(&report, "abandoned in version ");
    assert!(matches!(losses[..], [loss] if loss.starts_with("1: the blocks after block")), "{report}");
}

#[tokio::test]
async fn each_lost_shard_takes_its_newest_source_and_an_export_may_precede_a_growth() {
    let (directory, cluster) = start_cluster(|_| {}).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    complete_round(&phones).await;
    run_duet(directory, "model export old.safetensors --config leader/duet.toml").await;
    let admin = cluster.get_admin(PARTIES[0]).unwrap();
    let exported = admin.download_model(Version(1)).await.unwrap();
    for party in ["leader", "helper"] {
        run_duet(directory, &format!("catalog grow 2010 --config {party}/duet.toml")).await;
    }
    wait_for_version(&cluster, 2).await;
    for _ in 0..2 {
        complete_round(&open_phones(directory)).await;
    }
    let preceding = admin.download_model(Version(3)).await.unwrap();
    // Shard 0 is left in version 3, and shard 1 only in version 0, which precedes the export.
    delete_copies(&cluster, &["shard-4-0-", "shard-4-1-", "shard-3-1-"]);
    wait_for_output(directory, "abandon", "Lost: shards 1 of version 3; shards 0-1 of version 4.").await;
    for party in ["leader", "helper"] {
        let command = format!("abandon --approve --rows-from old.safetensors --config {party}/duet.toml");
        let output = run_duet(directory, &command).await;
        let expected = ["0 return to their rows in version 3.", "1 return to their rows in old.safetensors."];
        assert_eq!(list_losses(&output, "Shards "), expected);
    }
    wait_for_version(&cluster, 5).await;
    let rows = admin.download_model(Version(5)).await.unwrap();
    assert!(rows[..1024] == preceding[..1024] && rows[1024..2000] == exported[1024..] && rows[2000..] == [[0; _]; 10]);
}

#[tokio::test]
async fn a_lost_shard_does_not_regain_the_rows_that_a_lower_boundary_has_released() {
    let (directory, cluster) = start_cluster(|options| options.parameters.learning.rule = Rule::BuiltIn).await;
    let (directory, admin) = (directory.path(), cluster.get_admin(PARTIES[0]).unwrap());
    let initial_rows = admin.download_model(Version(0)).await.unwrap();
    for party in ["leader", "helper"] {
        run_duet(directory, &format!("parameters --assigned-rows 1500 --config {party}/duet.toml")).await;
    }
    wait_for_version(&cluster, 1).await;
    delete_copies(&cluster, &["shard-1-1-"]);
    abandon_at_both(directory, "Lost: shards 1 of version 1.").await;
    wait_for_version(&cluster, 2).await;
    let rows = admin.download_model(Version(2)).await.unwrap();
    assert!(rows[..1500] == initial_rows[..1500] && rows[1500..] == [[0; _]; 500] && initial_rows[1500] != [0; _]);
}

#[tokio::test]
async fn a_serving_shard_that_only_a_table_holds_is_restored_and_the_open_round_keeps_its_upload() {
    let (directory, cluster) =
        start_cluster(|options| (options.parameters.min_round_size, options.workers_per_operator) = (2, 3)).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    complete_round(&phones).await;
    phones.upload().await.unwrap();
    let workers = list_nodes(&cluster, &PARTIES, NodeRole::Worker);
    for party in PARTIES {
        let admin = cluster.get_admin(party).unwrap();
        let is_loaded = async || {
            let workers = admin.get_ledger_status().await.unwrap().workers;
            workers.iter().all(|worker| worker.load.loaded_version == Some(Version(1)))
        };
        wait_until("every worker has the table", is_loaded).await;
    }
    let holders =
        Vec::from_iter(workers.iter().copied().filter(|worker| !list_files(&[worker], "serving-1-0-").is_empty()));
    kill_nodes(&cluster, &holders);
    list_files(&holders, "serving-1-0-").into_iter().for_each(|path| fs::remove_file(path).unwrap());
    start_nodes(&cluster, &holders);
    wait_until("the serving shard has its copies", async || list_files(&workers, "serving-1-0-").len() >= 4).await;
    let mut logs = workers.iter().map(|worker| fs::read_to_string(&worker.log_file).unwrap());
    assert!(logs.any(|log| log.contains("restoring a serving shard from a worker's memory")));
    assert_failure(directory, "abandon --approve --config leader/duet.toml", "nothing is abandoned").await;
    phones.upload().await.unwrap();
    assert_eq!(phones.count_updates(Version(2)).await, 4);
}

#[tokio::test]
async fn a_serving_shard_without_any_copy_is_rebuilt_from_the_exact_rows() {
    for rule in [Rule::AppSupplied, Rule::BuiltIn] {
        let (directory, cluster) = start_cluster(|options| options.parameters.learning.rule = rule).await;
        let (directory, phones) = (directory.path(), open_phones(directory.path()));
        run_duet(directory, "catalog remove --rows 5 --config leader/duet.toml").await;
        wait_for_version(&cluster, 1).await;
        for _ in 0..2 {
            let mut phone = phones.open_phone(MemoryStorage::default());
            phone.raise_min_version(Version(1)).await.unwrap();
            match rule {
                Rule::AppSupplied => _ = phones.upload().await.unwrap(),
                _ => _ = phone.run_session(&[Rating { row: 3, value: 5.0 }]).await.unwrap(),
            }
        }
        wait_for_version(&cluster, 2).await;
        let holder = delete_copies(&cluster, &["serving-2-0-"]);
        let mut workers = list_nodes(&cluster, &PARTIES, NodeRole::Worker);
        workers.retain(|worker| worker.id != holder.id);
        wait_until("the serving shard has its copies", async || list_files(&workers, "serving-2-0-").len() >= 4).await;
        assert_eq!(run_duet(directory, "abandon --config leader/duet.toml").await, "Nothing is lost.\n");
    }
}

/// With `has_gap` the pages lack the record before the latest, so no hash leads to the earlier ones.
#[tokio::test]
async fn the_records_and_lists_of_lost_blocks_are_kept() {
    for has_gap in [false, true] {
        let (directory, cluster) = start_cluster(|_| {}).await;
        let (directory, phones) = (directory.path(), open_phones(directory.path()));
        let (coordinators, nodes) =
            (list_nodes(&cluster, &PARTIES, NodeRole::Coordinator), Vec::from_iter(cluster.list_nodes()));
        kill_nodes(&cluster, &coordinators);
        back_up_nodes(&coordinators, "old");
        start_nodes(&cluster, &coordinators);
        fs::write(directory.join("ack.bin"), phones.upload().await.unwrap().get_ack().encode()).unwrap();
        phones.upload().await.unwrap();
        for _ in 0..3 {
            complete_round(&phones).await;
        }
        wait_for_stored_records(&cluster, 5).await;
        kill_nodes(&cluster, &nodes);
        restore_nodes(&coordinators, "old");
        for path in list_files(&nodes, RECORD_PAGE_PREFIX).into_iter().filter(|_| has_gap) {
            fs::write(&path, borsh::to_vec(&read_page(&path)[2..]).unwrap()).unwrap();
        }
        start_nodes(&cluster, &nodes);
        abandon_at_both(directory, "The deployment continues from version 4.").await;
        wait_for_version(&cluster, 6).await;
        if has_gap {
            abandon_at_both(directory, "Lost: the records of versions 3.").await;
            wait_for_version(&cluster, 7).await;
        }
        for party in ["leader", "helper"] {
            assert_eq!(run_duet(directory, &format!("abandon --config {party}/duet.toml")).await, "Nothing is lost.\n");
        }
        let report = run_duet(directory, "audit deployment.json --ack ack.bin").await;
        assert!(report.contains("versions: 0 to "), "{report}");
    }
}

#[tokio::test]
async fn the_empty_list_of_a_void_round_is_never_lost() {
    let (directory, cluster) = start_cluster(|options| options.parameters.max_staleness = 2).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    phones.upload().await.unwrap();
    let holder = delete_copies(&cluster, &["segment-"]);
    phones.upload().await.unwrap();
    abandon_at_both(directory, "Lost: 1 segments").await;
    cluster.start(holder.id).unwrap();
    wait_for_version(&cluster, 1).await;
    for _ in 0..3 {
        complete_round(&phones).await;
    }
    let prefix = format!("list-0-{}", duet_protocol::hash_bytes(&duet_protocol::encode_list(&[])));
    let holder = delete_copies(&cluster, &[&prefix]);
    let mut workers = list_nodes(&cluster, &PARTIES, NodeRole::Worker);
    workers.retain(|worker| worker.id != holder.id);
    wait_until("the list is written again", async || !list_files(&workers, &prefix).is_empty()).await;
    assert_eq!(run_duet(directory, "abandon --config leader/duet.toml").await, "Nothing is lost.\n");
}
