//! What `duet status` says about uploads.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use duet_client::MemoryStorage;
use duet_config::{PARTIES, get_party_name};
use duet_local::{LocalCluster, LocalOptions, Node, NodeId, NodeRole};
use duet_protocol::{Digest, Parameters, Party};
use duet_transport::{Authority, Role, issue_credential};
use tempfile::TempDir;

use crate::support::phones::Phones;
use crate::support::{
    PROGRAM, assert_failure, build_command, collect_output, run_duet, start_cluster_with, wait_until,
};
use crate::worker_faults::{format_worker_arguments, list_leader_nodes};

/// Polls the leader until its state is `expected`. No earlier state may be "Accepting uploads".
async fn wait_for_leader_state(directory: &TempDir, expected: &str) {
    wait_until(&format!("the leader's state is {expected:?}"), async || {
        let output = collect_output(directory.path(), "status --config leader/duet.toml").await;
        let text = String::from_utf8(output.stdout).unwrap();
        let state = text.lines().nth(1).expect("the second line is the state");
        assert!(state == expected || state.starts_with("Refusing uploads: "), "expected {expected:?} in {text}");
        state == expected
    })
    .await;
}

fn create_cluster(directory: &TempDir, configure: impl FnOnce(&mut LocalOptions)) -> LocalCluster {
    let mut options = LocalOptions::new(PROGRAM, directory.path(), Parameters::new(2000, 1, 16));
    (options.coordinators_per_operator, options.workers_per_operator, options.worker_thread_count) = (1, 2, 1);
    configure(&mut options);
    LocalCluster::create(options).unwrap()
}

#[tokio::test]
async fn uploads_are_reported_as_refused_until_both_operators_have_enough_workers() {
    let directory = TempDir::new().unwrap();
    let cluster = create_cluster(&directory, |_| ());
    let too_few_workers = "Refusing uploads: this operator has fewer workers than copy_count";
    for (party, role, index, expected) in [
        (Party::Leader, NodeRole::Coordinator, 0, "Refusing uploads: the other operator is unreachable"),
        (Party::Helper, NodeRole::Coordinator, 0, "Refusing uploads: the other operator has no workers"),
        (Party::Helper, NodeRole::Worker, 0, too_few_workers),
        (Party::Helper, NodeRole::Worker, 1, too_few_workers),
        (Party::Leader, NodeRole::Worker, 0, too_few_workers),
        (Party::Leader, NodeRole::Worker, 1, "Accepting uploads"),
    ] {
        cluster.start(NodeId { party, role, index }).unwrap();
        wait_for_leader_state(&directory, expected).await;
    }
}

#[tokio::test]
async fn an_operator_that_has_lost_every_worker_does_not_name_the_other_as_the_cause() {
    let directory = TempDir::new().unwrap();
    let cluster = create_cluster(&directory, |_| ());
    cluster.start_all().unwrap();
    wait_for_both_states(&directory, "Accepting uploads").await;
    list_leader_nodes(&cluster, NodeRole::Worker).iter().for_each(|worker| cluster.kill(worker.id).unwrap());
    let helper = cluster.get_admin(Party::Helper).unwrap();
    let get_epoch_of_cut_off_workers = async || {
        let status = helper.get_ledger_status().await.ok()?;
        (status.workers.len() == 2 && status.workers.iter().all(|worker| worker.load.is_cut_off))
            .then_some(status.epoch)
    };
    wait_until("the helper's workers are cut off", async || get_epoch_of_cut_off_workers().await.is_some()).await;
    let end_epoch = get_epoch_of_cut_off_workers().await.map(|epoch| epoch + 2);
    wait_until("the leader has learned that", async || get_epoch_of_cut_off_workers().await >= end_epoch).await;
    let expected = "Refusing uploads: this operator has fewer workers than copy_count";
    assert_eq!(get_state(&directory, Party::Leader).await, expected);
}

#[tokio::test]
async fn uploads_are_reported_as_refused_while_the_initial_model_is_not_imported() {
    let directory = TempDir::new().unwrap();
    let cluster = create_cluster(&directory, |options| options.parameters.initial_model_hash = Some(Digest([1; 32])));
    cluster.start_all().unwrap();
    wait_for_leader_state(&directory, "Refusing uploads: version 0 is not yet published").await;
}

#[tokio::test]
async fn uploads_are_reported_as_refused_while_the_disks_are_full() {
    let directory = TempDir::new().unwrap();
    let cluster = create_cluster(&directory, |options| options.max_disk_bytes = Some(1));
    cluster.start_all().unwrap();
    wait_for_leader_state(&directory, "Refusing uploads: an operator's disks are full").await;
}

#[tokio::test]
async fn uploads_are_reported_as_refused_while_no_worker_has_a_shard_of_the_model() {
    let directory = TempDir::new().unwrap();
    let cluster = create_cluster(&directory, |_| ());
    cluster.start_all().unwrap();
    wait_for_leader_state(&directory, "Accepting uploads").await;
    let list_entries = |path: PathBuf| fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
    let shards: Vec<_> = (cluster.list_nodes().iter())
        .flat_map(|node| list_entries(node.data_directory.clone()).flat_map(list_entries))
        .filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("shard-0-0-"))
        .map(|path| (fs::read(&path).unwrap(), path))
        .collect();

    cluster.stop_all().unwrap();
    shards.iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
    cluster.start_all().unwrap();
    let expected = "Refusing uploads: sessions fail, because this operator's workers have not loaded the model";
    wait_for_leader_state(&directory, expected).await;

    cluster.stop_all().unwrap();
    shards.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    cluster.start_all().unwrap();
    wait_for_leader_state(&directory, "Accepting uploads").await;
}

/// Returns the second line of the status of `party`.
async fn get_state(directory: &TempDir, party: Party) -> String {
    let text = run_duet(directory.path(), &format!("status --config {}/duet.toml", get_party_name(party))).await;
    text.lines().nth(1).expect("the second line is the state").to_owned()
}

async fn wait_for_both_states(directory: &TempDir, expected: &str) {
    for party in PARTIES {
        wait_until(expected, async || get_state(directory, party).await.starts_with(expected)).await;
    }
}

/// The connections between nodes outlive the certificate, but no phone can open one.
#[tokio::test]
async fn an_expired_certificate_of_the_leaders_workers_shows_as_a_refusal() {
    const VALIDITY: Duration = Duration::from_secs(30);
    let directory = TempDir::new().unwrap();
    let cluster = create_cluster(&directory, |_| ());
    let keys = directory.path().join("leader/keys");
    let [certificate_pem, key_pem] =
        ["authority.pem", "authority.key"].map(|name| fs::read_to_string(keys.join(name)).unwrap());
    let credential = issue_credential(&Authority { certificate_pem, key_pem }, Role::Worker, &[], VALIDITY);
    fs::write(keys.join("worker.pem"), credential.unwrap()).unwrap();
    cluster.start_all().unwrap();
    let expiry = tokio::time::sleep(VALIDITY + Duration::from_secs(5));
    wait_for_leader_state(&directory, "Accepting uploads").await;
    expiry.await;
    let expected = "Refusing uploads: the certificate of the leader's workers has expired";
    assert!(get_state(&directory, Party::Leader).await.starts_with(expected), "the status shows no refusal");
    wait_for_both_states(&directory, expected).await;

    run_duet(directory.path(), "rotate credentials --config leader/duet.toml").await;
    wait_for_both_states(&directory, "Accepting uploads").await;
}

/// Fetches for 10 s with new phones, or with one if `is_one_phone`. Every token must be refused.
async fn fetch_with_refused_tokens(phones: &Phones, is_one_phone: bool) {
    let start_time = Instant::now();
    let mut phone = phones.open_phone(MemoryStorage::default());
    while start_time.elapsed() < Duration::from_secs(10) {
        if !is_one_phone {
            phone = phones.open_phone(MemoryStorage::default());
        }
        let error = phone.fetch_rows(&[0]).await.err().unwrap();
        assert!(error.requires_new_token(), "{error}");
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

/// Without the helper's issuer key, phones get both tokens from the leader's issuer, which the helper does not trust.
#[tokio::test]
async fn a_helper_that_refuses_every_token_shows_as_a_refusal() {
    let directory = TempDir::new().unwrap();
    let cluster = create_cluster(&directory, |_| ());
    cluster.start_all().unwrap();
    wait_for_leader_state(&directory, "Accepting uploads").await;
    let valid_phones = Phones::open(directory.path());
    fs::remove_file(cluster.get_token_issuer_path(Party::Helper)).unwrap();
    fetch_with_refused_tokens(&Phones::open(directory.path()), false).await;
    let expected = "Refusing uploads: the helper has refused the tokens";
    assert!(get_state(&directory, Party::Leader).await.starts_with(expected), "the status shows no refusal");

    valid_phones.upload().await.unwrap();
    wait_for_both_states(&directory, "Accepting uploads").await;
}

#[tokio::test]
async fn neither_one_faulty_phone_nor_clients_without_a_valid_token_change_the_status() {
    let directory = TempDir::new().unwrap();
    let cluster = create_cluster(&directory, |_| ());
    cluster.start_all().unwrap();
    wait_for_both_states(&directory, "Accepting uploads").await;
    let [leader_path, helper_path] = PARTIES.map(|party| cluster.get_token_issuer_path(party));
    let helper_key_path = directory.path().join("moved.key");
    fs::rename(helper_path, &helper_key_path).unwrap();
    let refused_by_helper = Phones::open(directory.path());
    fs::rename(helper_key_path, leader_path).unwrap();
    let refused_by_leader = Phones::open(directory.path());
    tokio::join!(
        fetch_with_refused_tokens(&refused_by_helper, true),
        fetch_with_refused_tokens(&refused_by_leader, false)
    );
    assert_eq!(get_state(&directory, Party::Leader).await, "Accepting uploads");
}

/// The last two workers of the leader get URLs that `endpoints` does not list, and that no client uses.
#[tokio::test]
async fn the_last_worker_in_endpoints_is_not_drained_and_its_loss_shows_as_a_refusal() {
    let directory = TempDir::new().unwrap();
    let cluster = create_cluster(&directory, |options| options.workers_per_operator = 4);
    cluster.start_all().unwrap();
    let workers = list_leader_nodes(&cluster, NodeRole::Worker);
    let start_unlisted_worker = |node: &&Node| {
        cluster.kill(node.id).unwrap();
        let arguments = format_worker_arguments(node, &node.rpc.advertised.to_string());
        let https = node.https.unwrap().listen;
        let arguments = arguments.replace(&format!("https://{https}"), &format!("https://{}:1", https.ip()));
        build_command(directory.path(), &arguments).stderr(Stdio::null()).spawn().unwrap()
    };
    let _unlisted_workers = Vec::from_iter(workers[2..].iter().map(start_unlisted_worker));
    cluster.wait_until_ready().await.unwrap();
    let admin = cluster.get_admin(Party::Leader).unwrap();
    wait_until("both have registered", async || {
        let workers = admin.get_ledger_status().await.unwrap().workers;
        workers.iter().filter(|worker| worker.info.url.ends_with(":1")).count() == 2
    })
    .await;
    let [first, last] =
        [0, 1].map(|index| format!("drain --config leader/duet.toml {}", workers[index].rpc.advertised));
    run_duet(directory.path(), &first).await;
    assert_failure(directory.path(), &last, "is the last URL in endpoints").await;
    cluster.kill(workers[0].id).unwrap();
    wait_for_both_states(&directory, "Accepting uploads").await;

    cluster.kill(workers[1].id).unwrap();
    wait_for_both_states(&directory, "Refusing uploads: new phones cannot connect").await;
    cluster.start(workers[1].id).unwrap();
    wait_for_both_states(&directory, "Accepting uploads").await;
}

/// Every upload comes from a new device.
#[tokio::test]
async fn both_statuses_warn_of_more_active_devices_than_rounds_per_epoch_allows() {
    let (directory, _cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.parameters.learning.rounds_per_epoch) = (1, 1);
    })
    .await;
    let phones = Phones::open(directory.path());
    for party in PARTIES {
        wait_until("the status has a warning", async || {
            phones.upload().await.unwrap();
            let text =
                run_duet(directory.path(), &format!("status --config {}/duet.toml", get_party_name(party))).await;
            text.contains("too low a value weakens privacy") && text.contains("Accepting uploads")
        })
        .await;
    }
}
