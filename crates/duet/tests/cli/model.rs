//! `duet model`.

mod catalog;

use duet_local::{LocalCluster, LocalOptions};
use duet_model::{Row, Settings, Track, generate_initial_rows};
use duet_protocol::{Parameters, Party};
use duet_training::model_file::{export_embeddings, import_embeddings};
use tempfile::TempDir;

use crate::support::phones::Phones;
use crate::support::{PROGRAM, assert_failure, run_duet, wait_until};

const TRACK_COUNT: u32 = 1_500;
const CATALOG_ROWS: u32 = 2_100;

#[tokio::test]
async fn imported_embeddings_become_version_0_and_export_again() {
    let directory = TempDir::new().unwrap();
    let (path, settings) = (directory.path(), Settings::default());
    let create_track = |row: u32| Track { embedding: [(row as f32).cos(); _], bias: 0.5, rater_count: row };
    let mut rows: Vec<Row> = (0..TRACK_COUNT).map(|row| create_track(row).encode(&settings)).collect();
    export_embeddings(&path.join("in.safetensors"), &settings, None, &rows).unwrap();
    export_embeddings(&path.join("other.npy"), &settings, None, &rows[..9]).unwrap();
    let create_cluster = |name, initial_model_hash| {
        let parameters = Parameters { initial_model_hash, ..Parameters::new(CATALOG_ROWS, 1, 16) };
        LocalCluster::create(LocalOptions {
            worker_thread_count: 1,
            round_deadline: std::time::Duration::from_millis(200),
            ..LocalOptions::new(PROGRAM, path.join(name), parameters)
        })
        .unwrap()
    };
    let format_command = |action, cluster: &LocalCluster, party| {
        format!("model {action} --config {}", cluster.get_config_path(party).display())
    };

    let draft = create_cluster("draft", None);
    let import_draft = format_command("import in.safetensors", &draft, Party::Leader);
    assert_failure(path, &import_draft, "import before `duet join`").await;
    std::fs::remove_file(draft.get_operator(Party::Leader).get_deployment_path()).unwrap();
    let output = run_duet(path, &import_draft).await;
    assert!(output.contains("\noptions.assigned_rows = 1500 "), "{output}");
    let hash = serde_json::from_str(output.split_once("initial_model_hash = ").unwrap().1).unwrap();
    let cluster = create_cluster("cluster", Some(hash));
    cluster.start_all().unwrap();
    assert_failure(path, &format_command("import other.npy", &cluster, Party::Leader), "initial_model_hash").await;
    for party in [Party::Leader, Party::Helper] {
        let admin = cluster.get_admin(party).unwrap();
        let has_workers =
            async || admin.get_status().await.unwrap().ledger.is_some_and(|ledger| ledger.workers.len() == 3);
        wait_until("the workers have joined", has_workers).await;
        run_duet(path, &format_command("import in.safetensors", &cluster, party)).await;
    }
    cluster.wait_until_ready().await.unwrap();

    run_duet(path, &format_command("export out.safetensors", &cluster, Party::Helper)).await;
    rows.resize(CATALOG_ROWS as usize, [0; _]);
    generate_initial_rows(&settings, 0, TRACK_COUNT, &mut rows[TRACK_COUNT as usize..]);
    assert!(import_embeddings(&path.join("out.safetensors"), &settings, 1, CATALOG_ROWS).unwrap() == rows);
    assert_failure(path, &format_command("export out.npy --model-version 7", &cluster, Party::Leader), "version 7")
        .await;

    Phones::open(&path.join("cluster")).upload().await.unwrap();
    let admin = cluster.get_admin(Party::Leader).unwrap();
    let is_past_version_0 = async || admin.get_head().await.unwrap().is_some_and(|head| head.record.version.0 > 0);
    wait_until("version 1 is published", is_past_version_0).await;
    assert_failure(path, &format_command("import in.safetensors", &cluster, Party::Leader), "already published").await;
}
