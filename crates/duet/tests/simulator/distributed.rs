//! `duet load`, `duet seal` and `duet check` on an existing cluster.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::process::{Command, Output};

use duet_local::{LocalCluster, LocalOptions};
use duet_protocol::{Parameters, Party, Round, UploadId};
use flate2::Compression;
use flate2::read::{GzDecoder, GzEncoder};
use serde_json::Value;
use tempfile::TempDir;

use crate::commands::write_scenario;
use crate::{PROGRAM, describe_output, read_report};

const MIN_ROUND_SIZE: u32 = 8;

/// A cluster that seals at 20 uploads, and a scenario of 2 such rounds.
struct Fixture {
    cluster: LocalCluster,
    directory: TempDir,
}

impl Fixture {
    async fn start(tables: &str) -> Self {
        Self::start_with_retention(tables, 10).await
    }

    async fn start_with_retention(tables: &str, retained_models: u64) -> Self {
        let directory = TempDir::new().unwrap();
        let mut parameters = Parameters::new(500, MIN_ROUND_SIZE, 20);
        parameters.options = duet_ledger::RetentionPolicy::from_counts(retained_models, 4096).into();
        if tables.contains("source = 'uniform'") {
            parameters.learning.rule = duet_model::Rule::AppSupplied;
        }
        let options = LocalOptions::new(PROGRAM, directory.path().join("cluster"), parameters);
        let cluster = LocalCluster::create(options).unwrap();
        cluster.start_all().unwrap();
        cluster.wait_until_ready().await.unwrap();
        write_scenario(directory.path(), tables);
        Self { cluster, directory }
    }

    fn build_command(&self, name: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&self.directory).args([name, "scenario.toml"]);
        command.arg("--leader-config").arg(self.cluster.get_config_path(Party::Leader));
        command.arg("--helper-config").arg(self.cluster.get_config_path(Party::Helper));
        command
    }

    /// Runs `shard_count` processes, and returns the names of their records.
    fn run_load(&self, first_round: u64, shard_count: usize) -> Vec<String> {
        self.run_load_with_options(first_round, shard_count, &[])
    }

    fn build_load_command(&self) -> Command {
        let mut command = self.build_command("load");
        command.arg("--deployment").arg(self.cluster.get_deployment_path());
        command.arg("--token-issuer").arg(self.cluster.get_token_issuer_path(Party::Leader));
        command.arg("--helper-token-issuer").arg(self.cluster.get_token_issuer_path(Party::Helper));
        command
    }

    fn run_load_with_options(&self, first_round: u64, shard_count: usize, options: &[&str]) -> Vec<String> {
        let records: Vec<_> = (0..shard_count).map(|index| format!("{first_round}-{index}.record")).collect();
        let start = |(index, record)| {
            let mut command = self.build_load_command();
            command.args([format!("--shard={index}/{shard_count}"), format!("--first-round={first_round}")]);
            command.args(options).arg("--output").arg(record).spawn().unwrap()
        };
        let mut loads: Vec<_> = records.iter().enumerate().map(start).collect();
        assert!(loads.iter_mut().all(|load| load.wait().unwrap().success()));
        records
    }

    fn run_check(&self, records: &[String]) -> Output {
        self.build_command("check").args(records).arg("--output-dir=.").output().unwrap()
    }

    fn run_seal(&self) -> Output {
        let config_path = self.cluster.get_config_path(Party::Leader);
        Command::new(PROGRAM).args(["seal", "--config"]).arg(config_path).output().unwrap()
    }

    /// Returns the value of `key` in each element of the last report's `array`.
    fn list_report_values(&self, array: &str, key: &str) -> Vec<Value> {
        read_report(self.directory.path())[array].as_array().unwrap().iter().map(|value| value[key].clone()).collect()
    }
}

#[tokio::test]
async fn consecutive_sharded_runs_are_each_checked_on_their_own_rounds() {
    let fixture = Fixture::start("[phones]\none_sided = 0.1\nlose_ack = 0.1\nlate = 0.2").await;
    let first_records = fixture.run_load(0, 3);
    for _ in 0..2 {
        let output = describe_output(&fixture.run_seal());
        assert!(output.contains("before round 3 is published"), "{output}");
    }
    let second_records = fixture.run_load(3, 2);
    for (records, expected_rounds) in [(&first_records, [0, 1, 2]), (&second_records, [3, 4, 5])] {
        let output = fixture.run_check(records);
        assert!(output.status.success(), "{}", describe_output(&output));
        assert_eq!(fixture.list_report_values("rounds", "round"), expected_rounds);
        let counts = fixture.list_report_values("rounds", "update_count");
        assert!(counts[..2] == [20, 20] && counts[2].as_u64() >= Some(MIN_ROUND_SIZE.into()), "{counts:?}");
        assert!(fixture.list_report_values("rounds", "seal_to_publish_seconds")[..2].iter().all(Value::is_number));
    }
    let output = fixture.run_check(&first_records[..2]);
    assert!(describe_output(&output).contains("one record for each shard") && !output.status.success());
    let path = fixture.directory.path().join(&first_records[0]);
    let bytes = fs::read(&path).unwrap();
    for (length, expected) in [(0, "its `duet load` is still running"), (bytes.len() / 2, "truncated")] {
        fs::write(&path, &bytes[..length]).unwrap();
        let text = describe_output(&fixture.run_check(&first_records));
        assert!(text.contains(expected), "{text}");
    }
}

#[tokio::test]
async fn a_load_continues_exactly_when_its_pregenerated_keys_run_out() {
    let fixture = Fixture::start("[updates]\nsource = 'uniform'\n[phones]\none_sided = 0.1\nmalformed = 0.1").await;
    let output = fixture.run_check(&fixture.run_load_with_options(0, 2, &["--pregenerate=12"]));
    assert!(output.status.success(), "{}", describe_output(&output));
    assert_eq!(fixture.list_report_values("rounds", "update_count")[..2], [20, 20]);
}

#[tokio::test]
async fn a_load_whose_source_the_range_check_rejects_fails_with_that_cause() {
    let fixture = Fixture::start("").await;
    write_scenario(fixture.directory.path(), "[updates]\nsource = 'uniform'");
    let output = fixture.build_load_command().args(["--shard=0/1", "--output=0.record"]).output().unwrap();
    let text = describe_output(&output);
    assert!(!output.status.success() && text.contains("require rule=app_supplied"), "{text}");
}

#[tokio::test]
async fn a_round_with_an_upload_of_another_run_fails_the_check() {
    let fixture = Fixture::start("extra_uploads = 7").await;
    let first_records = fixture.run_load(0, 1);
    for output in [fixture.run_seal(), fixture.run_check(&first_records)] {
        let text = describe_output(&output);
        assert!(!output.status.success() && text.contains("7 uploads") && text.contains("min_round_size=8"), "{text}");
    }
    let second_records = fixture.run_load(2, 1);
    for records in [first_records, second_records] {
        assert!(!fixture.run_check(&records).status.success());
        let expected = ["p1_only_valid_uploads_are_listed", "p2_sums_are_exact"];
        assert_eq!(fixture.list_report_values("violations", "check"), expected);
    }
}

#[tokio::test]
async fn the_rounds_before_one_that_is_too_small_to_seal_are_checked() {
    let fixture = Fixture::start("extra_uploads = 7").await;
    let records = fixture.run_load(0, 1);
    let output = fixture.run_check(&records);
    let text = describe_output(&output);
    assert!(!output.status.success() && text.contains("every published round passed"), "{text}");
    assert_eq!(fixture.list_report_values("rounds", "update_count"), [20, 20]);
    assert_eq!(read_report(fixture.directory.path())["open_round"]["upload_count"], 7);

    let list = fixture.cluster.get_admin(Party::Leader).unwrap().download_list(Round(1)).await.unwrap();
    change_upload_ids(&fixture.directory.path().join(&records[0]), &list[..1]);
    let text = describe_output(&fixture.run_check(&records));
    assert!(text.contains("violates p1_acked_uploads_are_listed"), "{text}");
}

#[tokio::test]
async fn an_ack_that_no_list_holds_fails_the_check() {
    let fixture = Fixture::start("").await;
    let records = fixture.run_load(0, 1);
    let admin = fixture.cluster.get_admin(Party::Leader).unwrap();
    let list = admin.download_list(Round(1)).await.unwrap();
    let find_violations = |changed_ids| {
        change_upload_ids(&fixture.directory.path().join(&records[0]), changed_ids);
        assert!(!fixture.run_check(&records).status.success());
        fixture.list_report_values("violations", "check")
    };
    let expected = ["p1_acked_uploads_are_listed", "p1_only_valid_uploads_are_listed", "p2_sums_are_exact"];
    assert_eq!(find_violations(&list[..1])[..2], expected[..2]);
    // One of the uploads holds the sum of the round's fingerprints.
    assert_eq!(find_violations(&list[1..]), expected);
}

/// Flips a bit in each of `upload_ids` in the record at `path`.
fn change_upload_ids(path: &Path, upload_ids: &[UploadId]) {
    let (mut file, mut bytes) = (fs::read(path).unwrap(), Vec::new());
    GzDecoder::new(&file.split_off(1)[..]).read_to_end(&mut bytes).unwrap();
    for UploadId(id) in upload_ids {
        let short_id: [u8; 8] = std::array::from_fn(|index| id[index] ^ id[index + 8]);
        let offset = bytes.array_windows().position(|window| *window == short_id).unwrap();
        bytes[offset] ^= 1;
    }
    GzEncoder::new(&bytes[..], Compression::fast()).read_to_end(&mut file).unwrap();
    fs::write(path, file).unwrap();
}

#[tokio::test]
async fn a_deleted_version_fails_the_check_with_the_required_retention() {
    let fixture = Fixture::start_with_retention("", 2).await;
    let output = fixture.run_check(&fixture.run_load(0, 1));
    let text = describe_output(&output);
    let expected = "version 0 is past retained_models; have both operators raise `duet parameters --retained-models` to at least 5";
    assert!(!output.status.success() && text.contains(expected), "{text}");
}
