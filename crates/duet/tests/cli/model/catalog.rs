//! What a restore, an export, an import and a change of rule do to added, removed and unassigned tracks.

use std::ops::Range;

use duet_client::{MemoryStorage, Rating};
use duet_config::PARTIES;
use duet_local::{LocalCluster, LocalOptions};
use duet_model::TrackStatus::{Active, Removed, Seeded, SeededAndRemoved, Unassigned};
use duet_model::{ACTIVITY_LANE, COUNT_LANE, DIMENSION, RankedTrack, Row, Rule, TrackStatus};
use duet_protocol::{Digest, Parameters, Party, Version};
use tempfile::TempDir;

use crate::support::phones::Phones;
use crate::support::{PROGRAM, assert_failure, run_duet, wait_until};
use crate::tracks::write_tracks;

const CATALOG_ROWS: u32 = 2_000;

struct TestDeployment {
    cluster: LocalCluster,
    directory: TempDir,
}

impl TestDeployment {
    fn create(rule: Rule, assigned_rows: Option<u32>, initial_model_hash: Option<Digest>) -> Self {
        let mut parameters = Parameters { initial_model_hash, ..Parameters::new(CATALOG_ROWS, 1, 16) };
        (parameters.learning.rule, parameters.options.assigned_rows) = (rule, assigned_rows);
        parameters.options.retained_models = Some(20);
        let directory = TempDir::new().unwrap();
        let options = LocalOptions {
            worker_thread_count: 1,
            coordinators_per_operator: 1,
            round_deadline: std::time::Duration::from_millis(200),
            ..LocalOptions::new(PROGRAM, directory.path(), parameters)
        };
        Self { cluster: LocalCluster::create(options).unwrap(), directory }
    }

    async fn start(rule: Rule, assigned_rows: Option<u32>) -> Self {
        let deployment = Self::create(rule, assigned_rows, None);
        deployment.cluster.start_all().unwrap();
        deployment.cluster.wait_until_ready().await.unwrap();
        deployment
    }

    fn format_command(&self, party: Party, arguments: &str) -> String {
        format!("{arguments} --config {}", self.cluster.get_config_path(party).display())
    }

    async fn run_at_leader(&self, arguments: &str) -> String {
        run_duet(self.directory.path(), &self.format_command(Party::Leader, arguments)).await
    }

    async fn assert_failure(&self, arguments: &str, expected: &str) {
        assert_failure(self.directory.path(), &self.format_command(Party::Leader, arguments), expected).await;
    }

    async fn get_version(&self) -> Version {
        self.cluster.get_admin(Party::Leader).unwrap().get_head().await.unwrap().unwrap().record.version
    }

    /// Returns the rows of the version that the change produces. The open round must be empty.
    async fn apply_change(&self, arguments: &str) -> Vec<Row> {
        let version = Version(self.get_version().await.0 + 1);
        for party in PARTIES {
            run_duet(self.directory.path(), &self.format_command(party, arguments)).await;
        }
        self.download_rows(version).await
    }

    async fn download_rows(&self, version: Version) -> Vec<Row> {
        for party in PARTIES {
            let admin = self.cluster.get_admin(party).unwrap();
            wait_until("the version is published", async || admin.open_model(version).await.is_ok()).await;
        }
        self.cluster.get_admin(Party::Leader).unwrap().download_model(version).await.unwrap()
    }

    /// Returns the rows of the version that the addition produces.
    async fn add_tracks(&self, row_count: usize, seed: u64) -> Vec<Row> {
        write_tracks(self.directory.path(), "new.npy", row_count, seed);
        self.run_at_leader("catalog add new.npy --prior 4096").await;
        self.download_rows(self.get_version().await).await
    }

    async fn fetch_statuses(&self, indices: &[u32]) -> Vec<TrackStatus> {
        let mut phone = Phones::open(self.directory.path()).remove_send_limit().open_phone(MemoryStorage::default());
        phone.raise_min_version(self.get_version().await).await.unwrap();
        let rows = phone.fetch_rows(indices).await.unwrap().rows;
        rows.iter().map(|row| TrackStatus::from_fetched_row(&row.unwrap())).collect()
    }
}

fn compute_norm(row: &Row) -> f64 {
    row[..DIMENSION].iter().map(|&lane| f64::from(lane).powi(2)).sum::<f64>().sqrt()
}

#[tokio::test]
async fn no_restore_erases_the_tracks_that_were_added_below_an_earlier_boundary() {
    const ADDED_ROWS: Range<usize> = 1_000..1_005;
    let deployment = TestDeployment::start(Rule::Ranking, None).await;
    for name in ["first.safetensors", "first.npy"] {
        deployment.run_at_leader(&format!("model export {name}")).await;
    }
    std::fs::write(deployment.directory.path().join("rows.csv"), "\"1,160\"\n\"1,161\"\n").unwrap();
    deployment.assert_failure("model restore first.npy --rows-file rows.csv", "line 1 has 2 values").await;
    deployment.apply_change("parameters --assigned-rows 1000").await;
    let added = deployment.add_tracks(ADDED_ROWS.len(), 1).await;
    // Once the boundary is raised again, only the statuses show the additions.
    for raises_boundary in [false, true] {
        if raises_boundary {
            deployment.apply_change("parameters --assigned-rows 1500").await;
        }
        for source in ["--model-version 0", "first.safetensors", "first.npy"] {
            let restored = deployment.apply_change(&format!("model restore {source}")).await;
            assert!(restored[ADDED_ROWS] == added[ADDED_ROWS], "{source}, raises_boundary={raises_boundary}");
        }
        for source in ["--model-version 0", "first.safetensors", "first.npy --model-version 0"] {
            let arguments = format!("model restore {source} --rows 999-1000");
            deployment.assert_failure(&arguments, "row 1000 got its track later").await;
        }
    }
}

#[tokio::test]
async fn a_restore_covers_the_added_tracks_that_its_source_has_and_no_later_ones() {
    let deployment = TestDeployment::start(Rule::Ranking, Some(1_000)).await;
    let first = deployment.add_tracks(5, 1).await;
    for name in ["first.safetensors", "first.npy"] {
        deployment.run_at_leader(&format!("model export {name}")).await;
    }
    let second = deployment.add_tracks(5, 2).await;
    assert!(deployment.apply_change("model restore first.npy").await == second);
    let mut phone = Phones::open(deployment.directory.path()).remove_send_limit().open_phone(MemoryStorage::default());
    phone.raise_min_version(Version(3)).await.unwrap();
    phone
        .prepare_rows(
            Version(3),
            [1_000, 1_005].map(|row| (row, std::array::from_fn(|lane| (lane <= ACTIVITY_LANE).into()))).into(),
        )
        .await
        .unwrap();
    phone.flush_outbox().await.unwrap();
    let rated = deployment.download_rows(Version(4)).await;
    let restored = deployment.apply_change("model restore first.safetensors").await;
    assert!(rated[1_000] != first[1_000] && restored[..1_005] == first[..1_005] && restored[1_005..] == rated[1_005..]);
}

#[tokio::test]
async fn a_restore_of_embeddings_alone_keeps_their_norms_and_counts_what_it_may_discard() {
    let deployment = TestDeployment::start(Rule::Ranking, None).await;
    deployment.run_at_leader("model export first.npy").await;
    let phones = Phones::open(deployment.directory.path()).remove_send_limit();
    for version in 1..=3 {
        phones.upload().await.unwrap();
        deployment.download_rows(Version(version)).await;
    }
    let output = deployment.run_at_leader("model restore first.npy").await;
    assert!(output.contains("The restore discards 3 contributions") && output.contains("upper bound"), "{output}");
    let row = deployment.apply_change("model restore first.npy").await[7];
    let settings = &deployment.cluster.get_deployment().get_parameters().learning;
    assert_eq!((RankedTrack::decode(settings, &row).reliability, row[COUNT_LANE]), (0.05, 3));
}

#[tokio::test]
async fn an_import_of_an_export_keeps_every_status() {
    const INDICES: [u32; 7] = [5, 6, 9, 1_000, 1_001, 1_005, 1_999];
    const EXPECTED: [TrackStatus; 7] = [Removed, Active, Removed, Seeded, SeededAndRemoved, Unassigned, Unassigned];
    let source = TestDeployment::start(Rule::Ranking, Some(1_000)).await;
    source.apply_change("parameters --quality-row 9").await;
    let source_rows = source.add_tracks(5, 1).await;
    // The exported version precedes the removal and the second addition.
    source.run_at_leader("catalog remove --rows 5,1001").await;
    source.add_tracks(5, 2).await;
    source.run_at_leader("model export model.safetensors --model-version 2").await;
    let TestDeployment { cluster, directory } = source;
    drop(cluster);
    let import = format!("model import {}", directory.path().join("model.safetensors").display());

    let draft = TestDeployment::create(Rule::Ranking, None, None);
    std::fs::remove_file(draft.cluster.get_operator(Party::Leader).get_deployment_path()).unwrap();
    let output = draft.run_at_leader(&import).await;
    assert!(output.contains("assigned_rows = 1005 "), "{output}");
    let hash = Some(serde_json::from_str(output.split_once("initial_model_hash = ").unwrap().1).unwrap());
    for assigned_rows in [None, Some(1_000)] {
        let deployment = TestDeployment::create(Rule::Ranking, assigned_rows, hash);
        deployment.assert_failure(&import, "set assigned_rows = 1005").await;
    }
    let deployment = TestDeployment::create(Rule::Ranking, Some(1_005), hash);
    deployment.cluster.start_all().unwrap();
    for party in PARTIES {
        let admin = deployment.cluster.get_admin(party).unwrap();
        let has_workers =
            async || admin.get_status().await.unwrap().ledger.is_some_and(|ledger| ledger.workers.len() == 3);
        wait_until("the workers have joined", has_workers).await;
        run_duet(directory.path(), &deployment.format_command(party, &import)).await;
    }
    deployment.cluster.wait_until_ready().await.unwrap();
    assert_eq!(deployment.fetch_statuses(&INDICES).await, EXPECTED);

    Phones::open(deployment.directory.path()).remove_send_limit().upload().await.unwrap();
    let rows = deployment.download_rows(Version(1)).await;
    assert_eq!(deployment.fetch_statuses(&INDICES).await, EXPECTED);
    assert_eq!(rows[1_000][..=ACTIVITY_LANE], source_rows[1_000][..=ACTIVITY_LANE]);
    // An imported seed is no later track.
    let export_path = directory.path().join("model.safetensors");
    deployment.apply_change(&format!("model restore {} --rows 1000", export_path.display())).await;
    for version in [0, 2] {
        let output = deployment.run_at_leader(&format!("model restore --model-version {version}")).await;
        assert!(output.contains("1005 rows"), "{output}");
        deployment.run_at_leader("withdraw").await;
    }

    // A later addition does not pass for an imported seed.
    deployment.apply_change("parameters --assigned-rows 2000").await;
    deployment.run_at_leader("model export raised.npy").await;
    deployment.apply_change("parameters --assigned-rows 1005").await;
    deployment.add_tracks(5, 3).await;
    deployment.apply_change("parameters --assigned-rows 2000").await;
    let arguments = "model restore raised.npy --model-version 3 --rows 1005";
    deployment.assert_failure(arguments, "row 1005 got its track later").await;
}

#[tokio::test]
async fn the_round_of_a_switch_converts_every_row_with_the_uploads_that_it_waited_for() {
    let deployment = TestDeployment::start(Rule::BuiltIn, Some(1_000)).await;
    deployment.add_tracks(1, 1).await;
    deployment.apply_change("parameters --min-round-size 2").await;
    let phones = Phones::open(deployment.directory.path()).remove_send_limit();
    let run_session = async || {
        let mut phone = phones.open_phone(MemoryStorage::default());
        phone.raise_min_version(Version(2)).await.unwrap();
        phone.run_session(&[Rating { row: 7, value: 5.0 }]).await.unwrap();
    };
    run_session().await;
    // The growth shares the round of the switch.
    for arguments in ["parameters --rule ranking", "catalog grow 2100"] {
        for party in PARTIES {
            run_duet(deployment.directory.path(), &deployment.format_command(party, arguments)).await;
        }
    }
    run_session().await;
    let rows = deployment.download_rows(Version(4)).await;
    assert_eq!((rows.len(), &rows[7][COUNT_LANE..=ACTIVITY_LANE]), (2_100, &[2, 2][..]));
    assert!((compute_norm(&rows[1_000]) - 272.0).abs() < 4.0, "a seed of the rating rule has the prior 128");
    assert!(rows[..1_000].iter().all(|row| compute_norm(row) < 30.0));
    assert!(rows[1_001..].iter().all(|row| compute_norm(row) <= 8.0));
    assert_eq!(deployment.fetch_statuses(&[7, 1_000, 1_001]).await, [Active, Seeded, Unassigned]);
}

mod known_issues {
    use super::*;

    #[tokio::test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the row lacks its only contribution")]
    async fn a_phone_sends_again_what_a_restore_has_discarded() {
        let deployment = TestDeployment::start(Rule::Ranking, None).await;
        let mut phone =
            Phones::open(deployment.directory.path()).remove_send_limit().open_phone(MemoryStorage::default());
        let ratings = [Rating { row: 7, value: 5.0 }];
        phone.run_session(&ratings).await.unwrap();
        assert_eq!(deployment.download_rows(Version(1)).await[7][COUNT_LANE], 1);
        deployment.apply_change("model restore --model-version 0").await;
        phone.raise_min_version(Version(2)).await.unwrap();
        phone.run_session(&ratings).await.unwrap();
        assert_eq!(deployment.download_rows(Version(3)).await[7][COUNT_LANE], 1, "the row lacks its only contribution");
    }
}
