//! What `duet status` says about uploads.

use std::fs;
use std::path::PathBuf;

use duet_local::{LocalCluster, LocalOptions, NodeId, NodeRole};
use duet_protocol::{Digest, Parameters, Party};
use tempfile::TempDir;

use crate::support::{PROGRAM, collect_output, wait_until};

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

mod known_issues {
    use std::time::{Duration, Instant};

    use duet_client::MemoryStorage;
    use duet_transport::{Authority, Role, issue_credential};

    use super::*;
    use crate::support::phones::Phones;

    /// The connections between nodes outlive the certificate, but no phone can open one.
    #[tokio::test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the status shows no refusal")]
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
        let output = collect_output(directory.path(), "status --config leader/duet.toml").await;
        assert!(String::from_utf8(output.stdout).unwrap().contains("Refusing uploads"), "the status shows no refusal");
    }

    /// Without the helper's issuer key, phones get both tokens from the leader's issuer, which the helper does not trust.
    #[tokio::test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the status shows no refusal")]
    async fn a_helper_that_refuses_every_token_shows_as_a_refusal() {
        let directory = TempDir::new().unwrap();
        let cluster = create_cluster(&directory, |_| ());
        cluster.start_all().unwrap();
        wait_for_leader_state(&directory, "Accepting uploads").await;
        fs::remove_file(cluster.get_token_issuer_path(Party::Helper)).unwrap();
        let (phones, start_time) = (Phones::open(directory.path()), Instant::now());
        while start_time.elapsed() < Duration::from_secs(10) {
            let error = phones.open_phone(MemoryStorage::default()).fetch_rows(&[0]).await.err().unwrap();
            assert!(error.requires_new_token(), "{error}");
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
        let output = collect_output(directory.path(), "status --config leader/duet.toml").await;
        assert!(String::from_utf8(output.stdout).unwrap().contains("Refusing uploads"), "the status shows no refusal");
    }
}
