//! `duet catalog grow`.

use std::path::Path;

use duet_client::{ErrorCode, MemoryStorage, Phone, PreparedUpload, Rating};
use duet_config::PARTIES;
use duet_local::{LocalCluster, NodeRole};
use duet_model::{LANE_COUNT, Row, Rule};
use duet_protocol::{Party, Round, Version};
use rand::SeedableRng;

use crate::support::phones::Phones;
use crate::support::{assert_failure, run_duet, start_cluster_with, wait_until};

fn format_command(cluster: &LocalCluster, party: Party, arguments: &str) -> String {
    format!("{arguments} --config {}", cluster.get_config_path(party).display())
}

/// Runs `duet catalog grow` at both operators, and returns the version that has `row_count` rows.
pub async fn grow_catalog(directory: &Path, cluster: &LocalCluster, row_count: u32) -> Version {
    for party in PARTIES {
        run_duet(directory, &format_command(cluster, party, &format!("catalog grow {row_count}"))).await;
    }
    let mut version = None;
    for admin in PARTIES.map(|party| cluster.get_admin(party).unwrap()) {
        wait_until("the growth is published", async || {
            let record = admin.get_head().await.ok().flatten().map(|head| head.record);
            let record = record.filter(|record| record.get_geometry(cluster.get_deployment()).row_count == row_count);
            version = record.map(|record| record.version);
            version.is_some()
        })
        .await;
    }
    version.unwrap()
}

async fn download_model(cluster: &LocalCluster, version: Version) -> Vec<Row> {
    let admin = cluster.get_admin(Party::Leader).unwrap();
    let is_published = async || admin.get_head().await.is_ok_and(|head| head.unwrap().record.version >= version);
    wait_until("the version is published", is_published).await;
    admin.download_model(version).await.unwrap()
}

/// Returns once no worker answers from a version before `version`.
async fn wait_until_loaded(cluster: &LocalCluster, version: Version) {
    for admin in PARTIES.map(|party| cluster.get_admin(party).unwrap()) {
        let is_loaded = async || {
            let status = admin.get_ledger_status().await;
            status.is_ok_and(|status| status.workers.iter().all(|worker| worker.load.loaded_version >= Some(version)))
        };
        wait_until("every worker has loaded the version", is_loaded).await;
    }
}

async fn train_phone(phone: &mut Phone, ratings: &[Rating]) -> PreparedUpload {
    let mut rng = rand::rngs::ChaCha12Rng::seed_from_u64(1);
    let input = phone.fetch_training_input(ratings, &mut rng).await.unwrap();
    phone.prepare_upload(input, rng).await.unwrap()
}

#[tokio::test]
async fn a_growth_needs_both_operators_and_keeps_uploads_models_and_the_audit() {
    let (directory, cluster) =
        start_cluster_with(|options| options.parameters.options.retained_models = Some(20)).await;
    let (path, phones) = (directory.path(), Phones::open(directory.path()).remove_send_limit());
    let run = async |party, arguments| run_duet(path, &format_command(&cluster, party, arguments)).await;
    for (arguments, expected) in [
        ("catalog grow 1999", "must exceed the catalog's 2000 rows"),
        ("catalog grow 67108865", "above the limit of 67108864"),
        ("catalog grow 3000 --section-rows 1000", "section_rows=1000"),
    ] {
        assert_failure(path, &format_command(&cluster, Party::Leader, arguments), expected).await;
    }
    assert!(run(Party::Leader, "catalog grow 2000").await.contains("already has 2000 rows"));
    assert!(run(Party::Leader, "catalog grow 5000").await.contains("has not approved it yet"));

    // One phone loses its ack, and another has not sent its upload.
    let (mut listed_phone, mut late_phone) = (phones.prepare_upload().await, phones.prepare_upload().await);
    let (request, worker) =
        (listed_phone.get_outbox().await.unwrap().unwrap(), phones.connection.choose_worker(None).await.unwrap());
    let is_acked =
        async || phones.connection.send_upload(&worker, listed_phone.get_token().unwrap(), &request).await.is_ok();
    wait_until("the upload is acked", is_acked).await;
    let earlier_rows = download_model(&cluster, Version(1)).await;
    assert_eq!(earlier_rows.len(), 2000, "one operator alone cannot grow the catalog");

    assert_eq!(grow_catalog(path, &cluster, 5000).await, Version(2));
    wait_until_loaded(&cluster, Version(2)).await;
    assert!(download_model(&cluster, Version(2)).await == [&earlier_rows[..], &[[0; LANE_COUNT]; 3000]].concat());
    assert!(download_model(&cluster, Version(1)).await == earlier_rows);
    wait_until("the upload is refused for its geometry", async || {
        let result = phones.connection.send_upload(&worker, listed_phone.get_token().unwrap(), &request).await;
        result.unwrap_err().get_code() == Some(ErrorCode::CatalogGrown)
    })
    .await;
    assert_eq!(listed_phone.flush_outbox().await.unwrap().unwrap().get_round(), Round(0));
    assert_eq!(late_phone.flush_outbox().await.unwrap_err().get_code(), Some(ErrorCode::Expired));
    assert!(run(Party::Helper, "status").await.contains("5000 rows"));

    // A new process that has only the deployment file delivers what another has sealed for the larger catalog.
    let storage = MemoryStorage::default();
    let mut phone = Phones::open(path).open_phone(storage.clone());
    let version = phone.fetch_rows(&[4999]).await.unwrap().version;
    phone.prepare_rows(version, vec![(4999, std::array::from_fn(|lane| (lane < 67).into()))]).await.unwrap();
    drop(phone);
    for node in cluster.list_nodes().iter().filter(|node| node.id.role == NodeRole::Worker) {
        cluster.kill(node.id).unwrap();
        cluster.start(node.id).unwrap();
    }
    let mut phone = Phones::open(path).remove_send_limit().open_phone(storage);
    assert_eq!(phone.flush_outbox().await.unwrap().unwrap().get_round(), Round(2));
    assert_eq!(download_model(&cluster, Version(3)).await[4999][..3], [1; 3]);

    assert!(run(Party::Leader, "model export old.npy --model-version 1").await.contains("2000 embeddings"));
    assert!(run(Party::Leader, "model export new.safetensors").await.contains("5000 embeddings"));
    for party in PARTIES {
        run(party, "model restore --exact --model-version 0").await;
    }
    let (first_rows, restored_rows) =
        (download_model(&cluster, Version(0)).await, download_model(&cluster, Version(4)).await);
    assert!(restored_rows[..2000] == first_rows && restored_rows[4999][..3] == [1; 3]);
    let audit = async || run(Party::Helper, "audit deployment.json").await;
    wait_until("the workers serve the restore", async || audit().await.contains("their rows: 2000 retained")).await;
    assert!(audit().await.contains("grown_catalog_rows=5000"));
}

#[tokio::test]
async fn a_phone_whose_upload_expires_sends_its_row_again_and_phones_fetch_new_rows() {
    let (directory, cluster) = start_cluster_with(|options| options.parameters.learning.rule = Rule::Ranking).await;
    let (path, phones) = (directory.path(), Phones::open(directory.path()).remove_send_limit());
    let (mut phone, ratings) = (phones.open_phone(MemoryStorage::default()), [Rating { row: 5, value: 5.0 }]);
    let has_rated_row = |upload: PreparedUpload| upload.rows.iter().any(|(row, lanes)| *row == 5 && lanes[66] == 1);
    assert!(has_rated_row(train_phone(&mut phone, &ratings).await));
    let mut stale_phone = Phones::open(path).remove_send_limit().open_phone(MemoryStorage::default());
    stale_phone.fetch_rows(&[]).await.unwrap();
    let version = grow_catalog(path, &cluster, 4000).await;
    wait_until_loaded(&cluster, version).await;
    assert_eq!(phone.flush_outbox().await.unwrap_err().get_code(), Some(ErrorCode::Expired));
    // Under this rule a phone contributes to a row once, unless the helper has signed that the upload expired.
    assert!(has_rated_row(train_phone(&mut phone, &ratings).await));
    phone.flush_outbox().await.unwrap();

    // This phone's service discovery precedes the growth, as if the leader had hidden that.
    let input = stale_phone.fetch_training_input(&[], &mut rand::rngs::ChaCha12Rng::seed_from_u64(1)).await.unwrap();
    assert!(input.cover_rows.iter().any(|(row, _)| *row >= 2000), "cover is drawn from the new rows too");

    let new_ratings = Vec::from_iter((2000..2200).map(|row| Rating { row, value: 5.0 }));
    let mut new_phone = Phones::open(path).remove_send_limit().open_phone(MemoryStorage::default());
    let round = new_phone.run_session(&new_ratings).await.unwrap().ack.get_round();
    let is_indexed =
        async || phone.refresh_cache(&ratings, None).await.unwrap().index_version > round.get_input_version();
    wait_until("the larger catalog has an index", is_indexed).await;
    let rows = download_model(&cluster, round.get_output_version()).await;
    assert!(rows[2000..2200].iter().any(|row| row[66] == 1));
}

#[tokio::test]
async fn a_growth_beyond_the_workers_memory_or_disks_is_refused_with_both_figures() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.worker_memory_bytes, options.max_disk_bytes) = (Some(2 << 30), Some(200 << 20));
    })
    .await;
    for (row_count, expected) in [
        (60_000_000, "MiB of memory for catalog_rows=60000000"),
        (60_000_000, "but it has"),
        (1_000_000, "MiB of free disk space, and needs"),
    ] {
        let command = format_command(&cluster, Party::Helper, &format!("catalog grow {row_count}"));
        assert_failure(directory.path(), &command, expected).await;
    }
    let status = cluster.get_admin(Party::Helper).unwrap().get_ledger_status().await.unwrap();
    assert!(status.changes.own_approval.is_none() && status.geometry.row_count == 2000);
}

#[tokio::test]
async fn the_limits_for_phones_follow_a_growth_also_after_a_restart() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.workers_per_operator) = (1, 1);
        options.worker_memory_bytes = Some(1 << 30);
    })
    .await;
    let worker = cluster.list_nodes().iter().find(|node| node.id.role == NodeRole::Worker).unwrap();
    let list_body_limits = || {
        let log = std::fs::read_to_string(&worker.log_file).unwrap();
        let parse_limit = |text: &str| {
            text.split(|character: char| !character.is_ascii_digit()).find(|word| !word.is_empty())?.parse().ok()
        };
        Vec::<u64>::from_iter(log.split("max_body_bytes").skip(1).filter_map(parse_limit))
    };
    wait_until_loaded(&cluster, grow_catalog(directory.path(), &cluster, 100_000).await).await;
    let [first_limit, grown_limit] = list_body_limits()[..] else { panic!("the limits are not derived twice") };
    // Wide rows take 2,000 bytes each, and bodies get a quarter of the spare memory.
    assert!(first_limit - grown_limit >= 98_000 * 2000 / 4, "first_limit={first_limit}, grown_limit={grown_limit}");
    cluster.kill(worker.id).unwrap();
    cluster.start(worker.id).unwrap();
    let has_grown_limit = async || list_body_limits()[2..].last() == Some(&grown_limit);
    wait_until("the restarted worker has the same limit", has_grown_limit).await;
    let mut phone = Phones::open(directory.path()).remove_send_limit().open_phone(MemoryStorage::default());
    phone.run_session(&[Rating { row: 7, value: 5.0 }]).await.unwrap();
}
