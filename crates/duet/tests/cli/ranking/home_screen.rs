//! The index of a running cluster, and the phone's cache of it.

use std::fs;
use std::sync::{Arc, Mutex};

use duet_client::{Attempt, Error, ErrorCode, FileStorage, Interceptor, MemoryStorage, Phone, Rating};
use duet_config::PARTIES;
use duet_local::{LocalCluster, NodeRole};
use duet_model::Rule;
use duet_protocol::{Party, RequestKind, Version};
use duet_training::ServedModel;
use tempfile::TempDir;

use crate::support::phones::Phones;
use crate::support::{run_duet, start_cluster_with, wait_until};

/// Records the kind and the sizes of each answered request.
#[derive(Default)]
struct TrafficLog(Mutex<Vec<(RequestKind, usize, u64)>>);

impl Interceptor for TrafficLog {
    fn observe_attempt(&self, attempt: &Attempt<'_>) {
        if attempt.result.is_ok() {
            let request = attempt.request;
            self.0.lock().unwrap().push((request.get_header().kind, request.as_bytes().len(), attempt.received_bytes));
        }
    }
}

async fn start_cluster(rule: Rule) -> (TempDir, LocalCluster) {
    start_cluster_with(|options| options.parameters.learning.rule = rule).await
}

fn create_ratings(count: u32) -> Vec<Rating> {
    (0..count).map(|index| Rating { row: 3 * index, value: 1.0 + (index % 5) as f32 }).collect()
}

fn list_rows(tracks: &[Rating]) -> Vec<u32> {
    tracks.iter().map(|track| track.row).collect()
}

async fn refresh_from_version(phone: &mut Phone, ratings: &[Rating], version: Version) {
    let is_indexed = async || phone.refresh_cache(ratings, None).await.unwrap().index_version == version;
    wait_until("the version has an index", is_indexed).await;
}

#[tokio::test]
async fn a_home_screen_equals_duet_recommend_hides_the_ratings_and_works_offline() {
    let (directory, cluster) = start_cluster(Rule::Ranking).await;
    let (mut phones, log) = (Phones::open(directory.path()).remove_send_limit(), Arc::new(TrafficLog::default()));
    // These rows have raters, so the index has pages.
    let mut trainer = phones.open_phone(MemoryStorage::default());
    trainer.run_session(&Vec::from_iter((0..290).map(|index| Rating { row: 6 * index, value: 4.0 }))).await.unwrap();
    refresh_from_version(&mut trainer, &[], Version(1)).await;
    let rows = cluster.get_admin(Party::Leader).unwrap().download_model(Version(1)).await.unwrap();
    let model = ServedModel::new(&cluster.get_deployment().get_parameters().learning, &rows);

    phones.connection = phones.connection.with_interceptor(log.clone());
    let state_directory = directory.path().join("phone");
    let open_phone = || phones.open_phone(FileStorage::open(&state_directory).unwrap());
    let mut phone = open_phone();
    assert!(matches!(phone.get_home_screen().recommend_tracks(&[], &[], 10), Err(Error::MissingCache)));
    let mut traffic = Vec::new();
    for ratings in [0, 400, 3].map(create_ratings) {
        refresh_from_version(&mut phone, &ratings, Version(1)).await;
        let entries = std::mem::take(&mut *log.0.lock().unwrap());
        traffic.push(entries[entries.len() - 2..].to_vec());
        let expected = Vec::from_iter(model.recommend_tracks(&ratings, 2000).iter().map(|track| track.row));
        assert_eq!(list_rows(&phone.get_home_screen().recommend_tracks(&ratings, &[], 2000).unwrap()), expected);
    }
    assert_eq!(Vec::from_iter(traffic[0].iter().map(|entry| entry.0)), [RequestKind::Fetch, RequestKind::PageFetch]);
    assert!(traffic.iter().all(|entries| *entries == traffic[0]), "the traffic depends on the ratings: {traffic:?}");
    assert_eq!(phone.get_public_index_path().await.unwrap(), None);

    let mut ratings = create_ratings(3);
    let expected = list_rows(&phone.get_home_screen().recommend_tracks(&ratings, &[], 10).unwrap());
    cluster.stop_all().unwrap();
    drop(phone);
    let home_screen = open_phone().get_home_screen().clone();
    let recommend =
        |ratings: &[Rating], excluded: &[u32]| list_rows(&home_screen.recommend_tracks(ratings, excluded, 10).unwrap());
    assert_eq!(recommend(&ratings, &[]), expected);
    assert!(recommend(&ratings, &expected).iter().all(|row| !expected.contains(row)));
    let without_rating = recommend(&ratings, &expected[9..]);
    ratings.push(Rating { row: expected[9], value: 5.0 });
    assert_ne!(recommend(&ratings, &[]), without_rating);
    assert_eq!(home_screen.find_similar_tracks(expected[0], &[], 5).unwrap().len(), 5);
    // The catalog may have grown since the refresh.
    assert_eq!(recommend(&ratings, &[2000]), recommend(&ratings, &[]));
    assert!(matches!(home_screen.recommend_tracks(&ratings, &[u32::MAX], 10), Err(Error::Key(_))));

    fs::write(state_directory.join("cache"), "damaged").unwrap();
    assert_eq!(open_phone().get_home_screen().get_cache_info(), None);
}

#[tokio::test]
async fn an_index_over_ranges_equals_duet_recommend_and_outlasts_the_loss_of_one_range_at_both_operators() {
    let (directory, cluster) = start_cluster_with(|options| {
        let parameters = &mut options.parameters;
        (parameters.learning.rule, parameters.catalog_rows) = (Rule::Ranking, 3100);
        (parameters.options.section_rows, options.workers_per_operator, options.min_range_count) = (Some(1024), 3, 3);
    })
    .await;
    let mut phone = Phones::open(directory.path()).remove_send_limit().open_phone(MemoryStorage::default());
    phone.run_session(&Vec::from_iter((0..290).map(|index| Rating { row: 10 * index, value: 4.0 }))).await.unwrap();
    let ratings = Vec::from_iter([10, 1500, 2800].map(|row| Rating { row, value: 5.0 }));
    refresh_from_version(&mut phone, &ratings, Version(1)).await;
    let admin = cluster.get_admin(Party::Leader).unwrap();
    let rows = admin.download_model(Version(1)).await.unwrap();
    let model = ServedModel::new(&cluster.get_deployment().get_parameters().learning, &rows);
    let expected = Vec::from_iter(model.recommend_tracks(&ratings, 3100).iter().map(|track| track.row));
    assert_eq!(list_rows(&phone.get_home_screen().recommend_tracks(&ratings, &[], 3100).unwrap()), expected);

    // The leader's builder, which is its first worker, keeps its own planes and must notice the loss.
    let list_workers = async |party| cluster.get_admin(party).unwrap().get_ledger_status().await.unwrap().workers;
    let (leaders, helpers) = (list_workers(Party::Leader).await, list_workers(Party::Helper).await);
    let lost_range = leaders.last().unwrap().range;
    assert_eq!(lost_range.count, 3);
    let is_lost = |address: String| {
        leaders.iter().chain(&helpers).any(|worker| worker.range == lost_range && worker.info.address == address)
    };
    let nodes = cluster.list_nodes().iter().filter(|node| is_lost(node.rpc.advertised.to_string()));
    let lost = Vec::from_iter(nodes.map(|node| node.id));
    assert_eq!(lost.len(), 2);
    lost.iter().for_each(|&id| cluster.kill(id).unwrap());
    lost.iter().for_each(|&id| cluster.start(id).unwrap());
    let mut phone = Phones::open(directory.path()).remove_send_limit().open_phone(MemoryStorage::default());
    wait_until("the index is complete again", async || phone.refresh_cache(&ratings, None).await.is_ok()).await;
    assert_eq!(list_rows(&phone.get_home_screen().recommend_tracks(&ratings, &[], 3100).unwrap()), expected);
}

#[tokio::test]
async fn an_index_follows_a_change_to_the_ranking_rule_and_outlasts_the_loss_of_all_workers_memory() {
    let (directory, cluster) = start_cluster(Rule::BuiltIn).await;
    let mut phone = Phones::open(directory.path()).remove_send_limit().open_phone(MemoryStorage::default());
    let ratings = create_ratings(3);
    let error = phone.refresh_cache(&ratings, None).await.unwrap_err();
    assert!(error.get_code() == Some(ErrorCode::NoIndex) && error.to_string().contains("rule=ranking"), "{error}");

    for party in PARTIES {
        let config_path = cluster.get_config_path(party);
        run_duet(directory.path(), &format!("parameters --rule ranking --config {}", config_path.display())).await;
    }
    wait_until("there is an index", async || phone.refresh_cache(&ratings, None).await.is_ok()).await;
    let expected = list_rows(&phone.get_home_screen().recommend_tracks(&ratings, &[], 10).unwrap());

    let workers =
        Vec::from_iter(cluster.list_nodes().iter().map(|node| node.id).filter(|id| id.role == NodeRole::Worker));
    workers.iter().for_each(|&id| cluster.kill(id).unwrap());
    workers.iter().for_each(|&id| cluster.start(id).unwrap());
    assert_eq!(phone.refresh_cache(&ratings, None).await.unwrap().index_version, Version(1));
    assert_eq!(list_rows(&phone.get_home_screen().recommend_tracks(&ratings, &[], 10).unwrap()), expected);
}

#[tokio::test]
async fn a_worker_without_its_primary_serves_neither_the_index_nor_the_removals() {
    let (directory, cluster) = start_cluster(Rule::Ranking).await;
    let phones = Phones::open(directory.path()).remove_send_limit();
    phones.open_phone(MemoryStorage::default()).refresh_cache(&[], None).await.unwrap();
    let (connection, worker) = (&phones.connection, phones.connection.choose_worker(None).await.unwrap());
    for node in cluster.list_nodes().iter().filter(|node| node.id.role == NodeRole::Coordinator) {
        cluster.kill(node.id).unwrap();
    }
    wait_until("the worker refuses both requests", async || {
        let record_error = connection.get_index_record(&worker, Version(0)).await.err();
        let errors = [record_error, connection.get_removed_rows(&worker, Version(0), Version(0)).await.err()];
        errors.map(|error| error?.get_code()) == [Some(ErrorCode::Unavailable); 2]
    })
    .await;
}

#[tokio::test]
async fn an_index_is_reissued_after_a_change_that_keeps_its_tracks_and_built_after_a_restore() {
    let (directory, cluster) = start_cluster_with(|options| {
        let parameters = &mut options.parameters;
        (parameters.learning.rule, parameters.catalog_rows) = (Rule::Ranking, 3100);
        (parameters.options.section_rows, options.workers_per_operator, options.min_range_count) = (Some(1024), 3, 3);
        parameters.options.retained_models = Some(20);
    })
    .await;
    let mut phone = Phones::open(directory.path()).remove_send_limit().open_phone(MemoryStorage::default());
    phone.run_session(&Vec::from_iter((0..290).map(|index| Rating { row: 10 * index, value: 4.0 }))).await.unwrap();
    let ratings = create_ratings(5);
    refresh_from_version(&mut phone, &ratings, Version(1)).await;
    let recommend = |phone: &Phone| list_rows(&phone.get_home_screen().recommend_tracks(&ratings, &[], 3100).unwrap());
    let expected = recommend(&phone);
    let changes = [
        ("parameters --retained-models 21", true),
        ("catalog grow 9000", true),
        ("parameters --quality-row 3099", false),
        ("parameters --assigned-rows 3200", false),
        ("model restore --model-version 0", false),
    ];
    for (version, (arguments, is_reissued)) in (2..).zip(changes) {
        for party in PARTIES {
            run_duet(directory.path(), &format!("{arguments} --config {}", cluster.get_config_path(party).display()))
                .await;
        }
        refresh_from_version(&mut phone, &ratings, Version(version)).await;
        let logs =
            String::from_iter(cluster.list_nodes().iter().map(|node| fs::read_to_string(&node.log_file).unwrap()));
        let has_line =
            |text| logs.lines().any(|line| line.contains(text) && line.contains(&format!(r#""version":"{version}""#)));
        assert_eq!(
            (has_line("reissued an index"), has_line("built an index")),
            (is_reissued, !is_reissued),
            "{arguments}"
        );
        assert_eq!(recommend(&phone) == expected, is_reissued, "{arguments}");
    }
}
