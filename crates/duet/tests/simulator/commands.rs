//! The files and the exit codes of `duet simulate` and `duet bench-ledger`.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

use crate::{PROGRAM, describe_output, read_report, run_simulation};

/// Writes a scenario with 2 rounds of 20 uploads over 500 rows, followed by `rest`.
pub fn write_scenario(directory: &Path, rest: &str) -> PathBuf {
    let path = directory.join("scenario.toml");
    fs::write(&path, format!("name = 'test'\nseed = 1\ncatalog_rows = 500\nphones_per_round = 20\nrounds = 2\n{rest}"))
        .unwrap();
    path
}

#[test]
fn the_record_holds_every_version_and_every_kind_of_event() {
    let directory = TempDir::new().unwrap();
    let fault = "[[faults]]\nat_progress = 0.5\naction = 'kill'\ntarget = 'helper.worker.3'";
    let output = run_simulation(&write_scenario(directory.path(), fault), directory.path(), &["--record"]);
    assert!(output.status.success(), "{}", describe_output(&output));

    let read_file = |name: &str| fs::read(directory.path().join(name)).unwrap();
    for name in ["round-0.txt", "round-1.txt", "model-0.npy", "model-1.npy", "model-2.npy"] {
        assert_eq!(read_file(&format!("leader/{name}")), read_file(&format!("helper/{name}")));
    }
    assert_eq!(read_file("leader/served-2.npy").len(), read_file("leader/model-2.npy").len());
    assert_eq!(read_file("leader/round-1.txt").len(), 20 * 33);
    let history = read_file("history.jsonl");
    let events: Vec<Value> = serde_json::Deserializer::from_slice(&history).into_iter().map(Result::unwrap).collect();
    let list_events = |kind: &'static str| events.iter().filter(move |event| event["type"] == kind);
    let row_count: usize = list_events("update").map(|update| update["rows"].as_array().unwrap().len()).sum();
    assert_eq!(read_file("updates.bin").len(), row_count * 68 * 4);
    assert_eq!(list_events("attempt").filter(|attempt| attempt["result"] == "acked").count(), 40);
    let phones: HashSet<_> = list_events("fetch").map(|fetch| &fetch["phone"]).collect();
    assert!(phones.len() < list_events("fetch").count(), "no phone returned");
    for operator in ["leader", "helper"] {
        assert!(list_events("head").any(|head| head["operator"] == operator && head["version"] == 2));
    }
    let fault = list_events("fault").next().unwrap();
    assert_eq!((&fault["nodes"][0], &fault["end_us"]), (&"helper.worker.3".into(), &Value::Null));
}

/// One shard is never partly built, so the phase is missed in every round.
#[test]
fn a_polled_phase_prolongs_the_run() {
    let directory = TempDir::new().unwrap();
    let fault = "[[faults]]\nat_progress = 0.0\nat_phase = 'reduce'\naction = 'kill'\ntarget = 'leader.worker.0'";
    let output = run_simulation(&write_scenario(directory.path(), fault), directory.path(), &["--record"]);
    assert!(describe_output(&output).contains("never fired"), "{}", describe_output(&output));
    let history = fs::read(directory.path().join("history.jsonl")).unwrap();
    let mut events = serde_json::Deserializer::from_slice(&history).into_iter::<Value>().map(Result::unwrap);
    assert!(events.any(|event| event["type"] == "head" && event["version"].as_u64() >= Some(30)));
}

#[test]
fn a_fault_that_never_fires_fails_the_run() {
    let directory = TempDir::new().unwrap();
    let fault = "[[faults]]\nat_progress = 1.0\nat_phase = 'ingest'\naction = 'kill'\ntarget = 'leader.worker.0'";
    let output = run_simulation(&write_scenario(directory.path(), fault), directory.path(), &[]);
    assert!(
        !output.status.success() && describe_output(&output).contains("never fired"),
        "{}",
        describe_output(&output)
    );
}

#[test]
fn a_failed_check_fails_the_run_and_keeps_the_logs() {
    let directory = TempDir::new().unwrap();
    let output =
        run_simulation(&write_scenario(directory.path(), "expect.error_codes = ['too_large']"), directory.path(), &[]);
    assert!(!output.status.success());
    assert_eq!(read_report(directory.path())["violations"][0]["check"], "expect_error_codes");
    assert!(directory.path().join("logs/leader.worker.0.log").exists());
}

#[test]
fn the_ledger_benchmark_publishes_rounds_that_split_its_batches() {
    let run = |workers| {
        let arguments = ["--rounds=3", "--round-size=100", "--rows=500", "--batch-size=7", "--json", workers];
        Command::new(PROGRAM).arg("bench-ledger").args(arguments).output().unwrap()
    };
    let output = run("--workers=3");
    assert!(output.status.success(), "{}", describe_output(&output));
    let total: Value = serde_json::Deserializer::from_slice(&output.stdout).into_iter().last().unwrap().unwrap();
    let get_number = |key: &str| total[key].as_f64().unwrap();
    assert_eq!(get_number("published_round_count"), 3.0);
    assert_eq!((get_number("uploads_per_second") * get_number("seconds")).round(), 300.0);
    assert!(describe_output(&run("--workers=1")).contains("worker_count=1 must be at least 2"));
}

#[test]
fn a_proxy_that_exhausts_its_file_descriptors_is_named_as_the_cause() {
    let directory = TempDir::new().unwrap();
    // 400 phones hold a connection for a long time. That takes 400 descriptors in the simulator, and 800 in the proxy.
    let keys = "extra_uploads = 360\nphones.uplink_kbit_per_second = 8\ncluster.operator_round_trip_ms = 1";
    let scenario = write_scenario(directory.path(), keys);
    let mut command = Command::new("/bin/sh");
    command.args(["-c", r#"ulimit -n 600 && exec "$0" simulate "$1" --output-dir "$2""#, PROGRAM]);
    let output = command.arg(scenario).arg(directory.path()).output().unwrap();
    let text = describe_output(&output);
    assert!(!output.status.success() && text.contains("a proxy") && text.contains("limit of 600 file"), "{text}");
}
