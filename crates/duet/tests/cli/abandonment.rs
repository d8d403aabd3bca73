//! `duet abandon`, after every copy of some data is lost.

mod drill;
mod surviving_data;

use std::fs;
use std::path::{Path, PathBuf};

use duet_client::{ErrorCode, MemoryStorage, Phone, Rating, Version};
use duet_config::get_party_name;
use duet_local::{LocalCluster, LocalOptions, Node, NodeRole};
use duet_model::{COUNT_LANE, Rule, TrackStatus};
use duet_protocol::{OutcomeQuery, Party, Request, Round};
use duet_server::embedded::{MODEL_RECORD_FILE, RECORD_PAGE_PREFIX};
use rand::SeedableRng;
use tempfile::TempDir;

use crate::old_ledgers::{
    RECORD_DELAY, back_up_nodes, kill_nodes, list_nodes, open_phones, restore_nodes, start_nodes, wait_for_status,
    wipe_nodes,
};
use crate::record_pages::read_page;
use crate::support::phones::Phones;
use crate::support::{TEST_TIMEOUT, assert_failure, collect_output, run_duet, start_cluster_with, wait_until};

const PARTIES: [Party; 2] = [Party::Leader, Party::Helper];
const IN_EFFECT: &str = "Both operators have approved the abandonment, and it is in effect.";

/// Starts a cluster that seals a round at 2 uploads, and no earlier.
async fn start_cluster(configure: impl FnOnce(&mut LocalOptions)) -> (TempDir, LocalCluster) {
    start_cluster_with(|options| {
        (options.coordinators_per_operator, options.round_size, options.round_deadline) = (1, 2, 10 * TEST_TIMEOUT);
        configure(options);
    })
    .await
}

/// Returns the files of `workers` whose names start with `prefix`.
fn list_files(workers: &[&Node], prefix: &str) -> Vec<PathBuf> {
    let list_entries = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let paths = workers.iter().flat_map(|worker| list_entries(worker.data_directory.clone())).flat_map(list_entries);
    paths.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with(prefix)).collect()
}

/// Restarts all workers, after `damage` has run on each copy of the files with `prefixes`. One holder of the first prefix
/// keeps its copies and stays down, and is returned.
fn damage_copies<'a>(cluster: &'a LocalCluster, prefixes: &[&str], mut damage: impl FnMut(&Path)) -> &'a Node {
    let mut workers = list_nodes(cluster, &PARTIES, NodeRole::Worker);
    kill_nodes(cluster, &workers);
    let holder =
        workers.remove(workers.iter().rposition(|worker| !list_files(&[worker], prefixes[0]).is_empty()).unwrap());
    prefixes.iter().flat_map(|prefix| list_files(&workers, prefix)).for_each(|path| damage(&path));
    start_nodes(cluster, &workers);
    holder
}

fn delete_copies<'a>(cluster: &'a LocalCluster, prefixes: &[&str]) -> &'a Node {
    damage_copies(cluster, prefixes, |path| fs::remove_file(path).unwrap())
}

/// Waits until the output of `duet ARGUMENTS` has `expected` at both operators.
async fn wait_for_output(directory: &Path, arguments: &str, expected: &str) {
    for party in ["leader", "helper"] {
        let arguments = format!("{arguments} --config {party}/duet.toml");
        let has_expected =
            async || String::from_utf8_lossy(&collect_output(directory, &arguments).await.stdout).contains(expected);
        wait_until(&format!("`duet {arguments}` shows {expected:?}"), has_expected).await;
    }
}

/// Waits until both operators have lost what `expected` describes, and abandons it. Returns the helper's output.
async fn abandon_at_both(directory: &Path, expected: &str) -> String {
    wait_for_output(directory, "abandon", expected).await;
    let output = run_duet(directory, "abandon --approve --config leader/duet.toml").await;
    assert!(output.contains("the other operator has not approved it yet"), "{output}");
    let output = run_duet(directory, "abandon --approve --config helper/duet.toml").await;
    assert!(output.contains(IN_EFFECT), "{output}");
    output
}

async fn wait_for_version(cluster: &LocalCluster, version: u64) {
    for party in PARTIES {
        let description = format!("version {version} is published");
        wait_for_status(cluster, party, &description, |status| status.published_version >= Some(Version(version)))
            .await;
    }
}

/// Waits until the first page of every worker has `record_count` records.
async fn wait_for_stored_records(cluster: &LocalCluster, record_count: usize) {
    for worker in list_nodes(cluster, &PARTIES, NodeRole::Worker) {
        let is_stored =
            async || list_files(&[worker], RECORD_PAGE_PREFIX).iter().any(|path| read_page(path).len() == record_count);
        wait_until("the worker stores the records", is_stored).await;
    }
}

/// Returns the round of a new upload. After an abandonment, a fetch can still get the version before it, whose uploads expire.
async fn upload_update(phones: &Phones) -> Round {
    let mut round = None;
    wait_until("an upload is acked", async || {
        let result = phones.upload().await;
        let has_expired = result.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::Expired));
        round = (!has_expired).then(|| result.unwrap().get_round());
        round.is_some()
    })
    .await;
    round.unwrap()
}

/// Fills one round, and returns the number of updates in its version.
async fn complete_round(phones: &Phones) -> usize {
    upload_update(phones).await;
    phones.count_updates(upload_update(phones).await.get_output_version()).await
}

/// Returns the answers to a retry of `request`, and to the query for its expiry, once both are final.
async fn ask_for_outcome(phone: &Phone, request: &Request) -> [Option<ErrorCode>; 2] {
    let (connection, token, mut codes) = (phone.get_connection(), phone.get_token().unwrap(), [None; 2]);
    let query = OutcomeQuery::from_request(request.get_upload_id(), request.as_bytes()).unwrap();
    wait_until("the answers are final", async || {
        let Ok(worker) = connection.choose_worker(None).await else { return false };
        let results = [
            connection.send_upload(&worker, token, request).await.map(drop),
            connection.query_expiry(&worker, token, &query).await,
        ];
        codes = results.each_ref().map(|result| result.as_ref().err().and_then(duet_client::Error::get_code));
        results.iter().all(|result| !result.as_ref().is_err_and(duet_client::Error::is_transient))
    })
    .await;
    codes
}

#[tokio::test]
async fn publication_continues_after_every_copy_of_a_segment_is_lost() {
    let (directory, cluster) = start_cluster(|_| {}).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    assert_failure(directory, "abandon --approve --config leader/duet.toml", "nothing is abandoned").await;
    let mut phone = phones.prepare_upload_in(MemoryStorage::default()).await;
    let request = phone.get_outbox().await.unwrap().unwrap();
    fs::write(directory.join("ack.bin"), phone.flush_outbox().await.unwrap().unwrap().get_ack().encode()).unwrap();
    let unsent_phone = phones.prepare_upload().await;
    let holder = delete_copies(&cluster, &["segment-"]);
    assert_eq!(phones.upload().await.unwrap().get_round(), Round(0));
    wait_for_output(directory, "status", "1 segments of acked uploads; start every worker whose disk is left").await;
    abandon_at_both(directory, "Lost: 1 segments").await;
    wait_for_version(&cluster, 1).await;

    // The returning worker has the segment, and the other workers have a release record of the round.
    cluster.start(holder.id).unwrap();
    wait_until("the segment is deleted", async || list_files(&[holder], "segment-").is_empty()).await;
    assert_eq!(ask_for_outcome(&phone, &request).await, [Some(ErrorCode::Expired), Some(ErrorCode::ListsDeleted)]);
    // An upload that was not in the void round gets its signed expiry.
    let unsent_request = unsent_phone.get_outbox().await.unwrap().unwrap();
    assert_eq!(ask_for_outcome(&unsent_phone, &unsent_request).await, [Some(ErrorCode::Expired), None]);
    cluster.stop_all().unwrap();
    cluster.start_all().unwrap();
    assert_eq!(complete_round(&phones).await, 2);
    let report = run_duet(directory, "audit deployment.json").await;
    assert!(report.contains("abandoned in version 1: its whole round of 2 uploads"), "{report}");
    assert_failure(directory, "audit deployment.json --ack ack.bin", "both operators have abandoned its whole round")
        .await;
    assert_eq!(run_duet(directory, "abandon --config helper/duet.toml").await, "Nothing is lost.\n");
}

/// The phone's ack is lost, so its upload is still in the outbox. Only a void round may have been summed.
#[tokio::test]
async fn a_phone_continues_and_sends_its_rows_again_only_if_nobody_can_have_summed_them() {
    let ratings = [3, 17].map(|row| Rating { row, value: 5.0 });
    for is_void in [true, false] {
        let (directory, cluster) = start_cluster(|options| options.parameters.learning.rule = Rule::BuiltIn).await;
        let (directory, phones) = (directory.path(), open_phones(directory.path()));
        let (mut phone, mut rng) = (phones.open_phone(MemoryStorage::default()), SeedableRng::seed_from_u64(1));
        let input = phone.fetch_training_input(&ratings, &mut rng).await.unwrap();
        phone.prepare_upload(input, rng).await.unwrap();
        let (request, worker) =
            (phone.get_outbox().await.unwrap().unwrap(), phones.connection.choose_worker(None).await);
        phones.connection.send_upload(&worker.unwrap(), phone.get_token().unwrap(), &request).await.unwrap();
        delete_copies(&cluster, &["segment-"]);
        if is_void {
            phones.upload().await.unwrap();
        }
        abandon_at_both(directory, "Lost: 1 segments").await;
        phone.raise_min_version(Version(1)).await.unwrap();
        let round = phone.run_session(&ratings).await.unwrap().ack.get_round();
        assert_eq!(upload_update(&phones).await, round);
        phone.wait_for_publication().await.unwrap();
        let rows = phone.fetch_rows(&ratings.map(|rating| rating.row)).await.unwrap().rows;
        assert!(rows.iter().all(|row| row.unwrap()[COUNT_LANE] == i32::from(!is_void)), "is_void={is_void}");
    }
}

#[tokio::test]
async fn a_copy_that_returns_before_the_second_approval_is_not_abandoned() {
    let (directory, cluster) = start_cluster(|_| {}).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    phones.upload().await.unwrap();
    let holder = delete_copies(&cluster, &["segment-"]);
    wait_for_output(directory, "abandon", "Lost: 1 segments").await;
    run_duet(directory, "abandon --approve --config leader/duet.toml").await;
    cluster.start(holder.id).unwrap();
    let is_deferred = |status: &duet_server::api::LedgerStatus| status.changes.deferral_reason.is_some();
    wait_for_status(&cluster, Party::Leader, "the leader defers its approval", is_deferred).await;
    assert_failure(directory, "abandon --approve --config helper/duet.toml", "nothing is abandoned").await;
    run_duet(directory, "withdraw --config leader/duet.toml").await;
    phones.upload().await.unwrap();
    assert_eq!(phones.count_updates(Version(1)).await, 2);
}

#[tokio::test]
async fn damaged_copies_are_abandoned_only_if_they_do_not_determine_the_file() {
    for is_recoverable in [true, false] {
        let (directory, cluster) = start_cluster(|options| options.workers_per_operator = 4).await;
        let (directory, phones) = (directory.path(), open_phones(directory.path()));
        phones.upload().await.unwrap();
        let mut offset = 100;
        damage_copies(&cluster, &["segment-"], |path| {
            let mut bytes = fs::read(path).unwrap();
            offset += 100 * usize::from(is_recoverable);
            bytes[offset..offset + 50].iter_mut().take(if is_recoverable { 1 } else { 50 }).for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();
        });
        if is_recoverable {
            let is_repaired = async || {
                let output = collect_output(directory, "abandon --approve --config helper/duet.toml").await;
                assert!(!output.status.success(), "a file that can be reconstructed is approved");
                let logs = cluster.list_nodes().iter().map(|node| fs::read_to_string(&node.log_file).unwrap());
                logs.into_iter().any(|log| log.contains("reconstructed a blob"))
            };
            wait_until("the segment is reconstructed", is_repaired).await;
            phones.upload().await.unwrap();
            assert_eq!(phones.count_updates(Version(1)).await, 2);
        } else {
            abandon_at_both(directory, "Lost: 1 segments").await;
            wait_for_version(&cluster, 1).await;
            assert_eq!(complete_round(&phones).await, 2);
        }
    }
}

#[tokio::test]
async fn a_lost_shard_returns_to_a_retained_version_and_its_round_keeps_its_uploads() {
    let (directory, cluster) = start_cluster(|_| {}).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    assert_eq!([complete_round(&phones).await, complete_round(&phones).await], [2, 4]);
    phones.upload().await.unwrap();
    let holder = delete_copies(&cluster, &["shard-2-0-", "serving-2-0-"]);
    let output = abandon_at_both(directory, "Lost: shards 0 of version 2; serving shards 0 of version 2.").await;
    assert!(output.contains("Shards 0 return to their rows in version 1."), "{output}");
    assert_eq!(phones.count_updates(Version(3)).await, 2 + 1);
    cluster.start(holder.id).unwrap();
    wait_until("the shard is deleted", async || list_files(&[holder], "shard-2-0-").is_empty()).await;
    assert_eq!(complete_round(&phones).await, 3 + 2);
    let report = run_duet(directory, "audit deployment.json").await;
    assert!(report.contains("abandoned in version 3: the preceding rows of shards 0,"), "{report}");
}

#[tokio::test]
async fn the_removed_tracks_of_a_lost_shard_stay_removed() {
    for (prefixes, needs_list) in [
        (&["shard-2-0-"][..], false),
        (&["shard-2-0-", "serving-2-0-"], false),
        // Without version 0, the serving shard of version 1 cannot be rebuilt.
        (&["shard-2-0-", "serving-2-0-", "serving-1-0-", "shard-0-0-"], true),
    ] {
        let (directory, cluster) = start_cluster(|_| {}).await;
        let (directory, phones) = (directory.path(), open_phones(directory.path()));
        for rows in ["5,1999", "7"] {
            run_duet(directory, &format!("catalog remove --rows {rows} --config leader/duet.toml")).await;
        }
        wait_for_version(&cluster, 2).await;
        delete_copies(&cluster, prefixes);
        let expected = if needs_list { "; shards 0 of version 2" } else { ": shards 0 of version 2" };
        wait_for_output(directory, "abandon", expected).await;
        let mut command = String::from("abandon --approve");
        if needs_list {
            assert_failure(directory, "abandon --approve --config leader/duet.toml", "give --removed-rows-file").await;
            fs::write(directory.join("removed.txt"), "5\n7\n1999\n").unwrap();
            command += " --removed-rows-file removed.txt";
        }
        for party in PARTIES.map(get_party_name) {
            let output = run_duet(directory, &format!("{command} --config {party}/duet.toml")).await;
            assert!(output.contains("2 tracks of these shards stay removed."), "{output}");
        }
        let mut phone = phones.open_phone(MemoryStorage::default());
        phone.raise_min_version(Version(3)).await.unwrap();
        let rows = phone.fetch_rows(&[5, 6, 7, 1999]).await.unwrap().rows;
        let are_removed = rows.iter().map(|row| TrackStatus::from_fetched_row(&row.unwrap()).is_removed());
        assert!(are_removed.eq([true, false, true, true]), "prefixes={prefixes:?}");
    }
}

#[tokio::test]
async fn a_retry_gets_a_final_answer_after_every_copy_of_its_list_is_lost() {
    let (directory, cluster) = start_cluster(|options| options.parameters.max_staleness = 2).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    complete_round(&phones).await;
    run_duet(directory, "audit deployment.json --checkpoint audit.json").await;
    let mut phone = phones.prepare_upload().await;
    let request = phone.get_outbox().await.unwrap().unwrap();
    phone.flush_outbox().await.unwrap();
    phones.count_updates(phones.upload().await.unwrap().get_round().get_output_version()).await;
    for _ in 0..2 {
        complete_round(&phones).await;
    }
    let holder = delete_copies(&cluster, &["list-1-"]);
    abandon_at_both(directory, "Lost: the lists of rounds 1.").await;
    wait_for_version(&cluster, 5).await;
    cluster.start(holder.id).unwrap();
    wait_until("the list is deleted", async || list_files(&[holder], "list-1-").is_empty()).await;
    assert_eq!(ask_for_outcome(&phone, &request).await, [Some(ErrorCode::ListsDeleted); 2]);
    let report = run_duet(directory, "audit deployment.json --checkpoint audit.json").await;
    assert!(report.contains("versions: 1 to 5") && report.contains("version 5: the lists of rounds 1\n"), "{report}");
}

#[tokio::test]
async fn empty_ledgers_continue_from_the_workers_alone() {
    let (directory, cluster) = start_cluster(|_| {}).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    assert_eq!(complete_round(&phones).await, 2);
    wait_for_stored_records(&cluster, 2).await;
    cluster.stop_all().unwrap();
    for Node { id, rpc, data_directory, .. } in list_nodes(&cluster, &PARTIES, NodeRole::Coordinator) {
        fs::remove_dir_all(data_directory).unwrap();
        let (party, address) = (get_party_name(id.party), &rpc.advertised);
        let arguments =
            format!("coordinator --initialize --config {party}/duet.toml --address {address} --data-dir data/{id}");
        run_duet(directory, &arguments).await;
    }
    cluster.start_all().unwrap();
    wait_for_output(directory, "abandon", "The deployment continues from version 1.").await;
    // One approval alone changes nothing, and can be withdrawn.
    run_duet(directory, "abandon --approve --config helper/duet.toml").await;
    run_duet(directory, "withdraw --config helper/duet.toml").await;
    abandon_at_both(directory, "the uploads of rounds 1 to 2.").await;
    assert_eq!(phones.count_updates(Version(3)).await, 2);
    assert_eq!(run_duet(directory, "abandon --config helper/duet.toml").await, "Nothing is lost.\n");
    assert_eq!(complete_round(&phones).await, 4);
    assert!(run_duet(directory, "audit deployment.json").await.contains("versions: 0 to 4"));
}

#[tokio::test]
async fn publication_continues_after_every_replica_of_an_acked_block_is_lost() {
    let (directory, cluster) = start_cluster(|_| {}).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    let (coordinators, nodes) =
        (list_nodes(&cluster, &PARTIES, NodeRole::Coordinator), Vec::from_iter(cluster.list_nodes()));
    // The two backups differ in age, and both hold an open round that is later published.
    for coordinator in &coordinators {
        phones.upload().await.unwrap();
        kill_nodes(&cluster, &[coordinator]);
        back_up_nodes(&[coordinator], "old");
        start_nodes(&cluster, &[coordinator]);
    }
    for _ in 0..2 {
        complete_round(&phones).await;
    }
    run_duet(directory, "audit deployment.json --checkpoint audit.json").await;
    let mut phone = phones.prepare_upload().await;
    let request = phone.get_outbox().await.unwrap().unwrap();
    assert_eq!(phone.flush_outbox().await.unwrap().unwrap().get_round(), Round(3));
    tokio::time::sleep(RECORD_DELAY).await;
    kill_nodes(&cluster, &nodes);
    back_up_nodes(&coordinators, "lost");
    restore_nodes(&coordinators, "old");
    list_files(&nodes, RECORD_PAGE_PREFIX).into_iter().for_each(|path| fs::remove_file(path).unwrap());
    start_nodes(&cluster, &nodes);

    wait_for_output(directory, "status", "or else `duet abandon`").await;
    let output = abandon_at_both(directory, "and with them the uploads of rounds 3 to 4.").await;
    assert!(output.contains("The deployment continues from version 3."), "{output}");
    assert_eq!(phones.count_updates(Version(5)).await, 6);
    abandon_at_both(directory, "Lost: the records of versions").await;
    assert_eq!(ask_for_outcome(&phone, &request).await, [Some(ErrorCode::Expired), Some(ErrorCode::ListsDeleted)]);
    assert_eq!(complete_round(&phones).await, 8);

    // A directory with the lost blocks is now only an old copy.
    for coordinator in &coordinators {
        kill_nodes(&cluster, &[coordinator]);
        restore_nodes(&[coordinator], "lost");
        start_nodes(&cluster, &[coordinator]);
        complete_round(&phones).await;
    }
    assert_eq!(complete_round(&phones).await, 14);
    for arguments in ["audit deployment.json --checkpoint audit.json", "audit deployment.json"] {
        let report = run_duet(directory, arguments).await;
        assert!(report.contains("abandoned in version 4: the blocks after block"), "{report}");
    }
}

#[tokio::test]
async fn the_latest_model_outlasts_the_replacement_of_every_disk_while_blocks_are_lost() {
    let (directory, cluster) = start_cluster(|options| options.workers_per_operator = 2).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &PARTIES, role));
    kill_nodes(&cluster, &coordinators);
    back_up_nodes(&coordinators, "old");
    start_nodes(&cluster, &coordinators);
    for expected in [2, 4, 6] {
        assert_eq!(complete_round(&phones).await, expected);
    }
    kill_nodes(&cluster, &coordinators);
    restore_nodes(&coordinators, "old");
    start_nodes(&cluster, &coordinators);
    wait_for_output(directory, "abandon", "The deployment continues from version 3.").await;
    // The leader loses both of its disks at once, so its copies come from the helper.
    for replaced in [&workers[..2], &workers[2..3], &workers[3..]] {
        let mut prefixes = vec!["shard-3-0-", "shard-3-1-", "serving-3-0-", "serving-3-1-", MODEL_RECORD_FILE];
        prefixes.extend((replaced.len() == 1).then_some("list-1-"));
        wipe_nodes(&cluster, replaced);
        start_nodes(&cluster, replaced);
        let is_repaired = async || prefixes.iter().all(|prefix| list_files(replaced, prefix).len() == replaced.len());
        wait_until("the new disks have their copies", is_repaired).await;
    }
    abandon_at_both(directory, "The deployment continues from version 3.").await;
    assert_eq!(phones.count_updates(Version(5)).await, 6);
}

/// The leader shows an old ledger and old models, and names the latest block as lost.
#[tokio::test]
async fn a_recovered_helper_continues_from_no_version_before_its_audit_checkpoint() {
    let (directory, cluster) = start_cluster(|_| {}).await;
    let (directory, phones) = (directory.path(), open_phones(directory.path()));
    let [coordinators, workers] =
        [NodeRole::Coordinator, NodeRole::Worker].map(|role| list_nodes(&cluster, &[Party::Leader], role));
    let leader_nodes = [&coordinators[..], &workers].concat();
    complete_round(&phones).await;
    kill_nodes(&cluster, &leader_nodes);
    back_up_nodes(&leader_nodes, "old");
    start_nodes(&cluster, &leader_nodes);
    assert_eq!(complete_round(&phones).await, 4);
    run_duet(directory, "audit deployment.json --checkpoint audit.json").await;
    phones.upload().await.unwrap();
    tokio::time::sleep(RECORD_DELAY).await;

    let helper_nodes = Vec::from_iter(cluster.list_nodes().iter().filter(|node| node.id.party == Party::Helper));
    kill_nodes(&cluster, &helper_nodes);
    helper_nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_directory).unwrap());
    let Node { id, rpc, .. } = list_nodes(&cluster, &[Party::Helper], NodeRole::Coordinator)[0];
    let identity = format!("--config helper/duet.toml --address {} --data-dir data/{id}", rpc.advertised);
    run_duet(directory, &format!("recover {identity} --checkpoint audit.json")).await;
    kill_nodes(&cluster, &leader_nodes);
    back_up_nodes(&workers, "latest");
    let records = list_files(&workers, duet_server::embedded::LEDGER_RECORD_FILE);
    let contents = Vec::from_iter(records.iter().map(|path| fs::read(path).unwrap()));
    restore_nodes(&leader_nodes, "old");
    records.iter().zip(contents).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    cluster.start_all().unwrap();
    wait_for_output(directory, "abandon", "The deployment continues from version 1.").await;
    let refusal = "the audit checkpoint of `duet recover` has version 2";
    assert_failure(directory, "abandon --approve --config helper/duet.toml", refusal).await;

    kill_nodes(&cluster, &workers);
    restore_nodes(&workers, "latest");
    start_nodes(&cluster, &workers);
    abandon_at_both(directory, "The deployment continues from version 2.").await;
    assert_eq!(phones.count_updates(Version(4)).await, 4);
}

mod known_issues {
    use super::*;

    #[tokio::test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the row has lost its status")]
    async fn a_seeded_track_of_a_lost_shard_stays_seeded() {
        let (directory, cluster) = start_cluster(|options| options.parameters.options.assigned_rows = Some(10)).await;
        let (directory, phones) = (directory.path(), open_phones(directory.path()));
        crate::tracks::write_tracks(directory, "new.npy", 1, 1);
        run_duet(directory, "catalog add new.npy --config leader/duet.toml").await;
        complete_round(&phones).await;
        delete_copies(&cluster, &["shard-2-0-", "serving-2-0-"]);
        abandon_at_both(directory, "Shards 0 return to their rows in version 1.").await;
        let mut phone = phones.open_phone(MemoryStorage::default());
        phone.raise_min_version(Version(3)).await.unwrap();
        let row = phone.fetch_rows(&[10]).await.unwrap().rows[0].unwrap();
        assert_eq!(TrackStatus::from_fetched_row(&row), TrackStatus::Seeded, "the row has lost its status");
    }
}
