//! `duet demo`, `duet train` and `duet leakage`.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::Path;

use duet_config::files::read_json;
use duet_model::{MAX_FULLY_CHECKED_ROWS, Row};
use duet_training::model_file::read_rows;
use duet_training::{Dataset, GeneratorOptions};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{assert_failure, run_duet};

/// Writes `train.csv` and `test.dat`, in different layouts, to a new directory.
fn write_ratings(user_count: u32, track_count: u32, max_rating_count: u32) -> TempDir {
    let ratings_per_user = 10..=max_rating_count;
    let dataset =
        Dataset::generate(&GeneratorOptions { seed: 1, user_count, track_count, ratings_per_user, zipf_exponent: 0.5 });
    let (mut training, mut test) = (String::from("user,track,rating\r\n"), String::from("unseen::unseen::3\n"));
    for (user, ratings) in (0..).zip(&dataset.ratings) {
        for rating in ratings {
            write!(training, "u{user},t{},{}\r\n", rating.row, rating.value).unwrap();
        }
        for rating in &dataset.test_ratings[&Some(user)] {
            writeln!(test, "u{user}::t{}::{}", rating.row.unwrap(), rating.value).unwrap();
        }
    }
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("train.csv"), training).unwrap();
    fs::write(directory.path().join("test.dat"), test).unwrap();
    directory
}

/// Trains into the directory `name`, under the rating rule unless `options` name another, and returns the report.
async fn train_model(directory: &Path, name: &str, options: &str) -> Value {
    let objective = if options.contains("--objective") { "" } else { "--objective rating" };
    run_duet(directory, &format!("train train.csv --test test.dat --output-dir {name} {objective} {options}")).await;
    read_json(&directory.join(name).join("report.json")).unwrap()
}

/// Some users have more than 300 ratings, and the round size does not divide the number of users.
#[tokio::test]
async fn the_private_model_equals_the_plaintext_model() {
    let directory = write_ratings(101, 1_100, 450);
    let directory = directory.path();
    let options = "--epochs 3 --round-size 60 --seed 5";
    let private = train_model(directory, "private", options).await;
    let plaintext = train_model(directory, "plaintext", &format!("{options} --plaintext")).await;

    let [private_rows, plaintext_rows] =
        ["private", "plaintext"].map(|name| read_rows(&directory.join(name).join("model.npy")).unwrap());
    assert!(private_rows == plaintext_rows, "the models differ");
    assert_eq!(private["learning_curve"], plaintext["learning_curve"]);
    assert_eq!((&private["round_count"], &private["round_size"]), (&6.into(), &51.into()));
    assert_eq!(private["test_rating_count"], fs::read_to_string(directory.join("test.dat")).unwrap().lines().count());
    assert!(private["test_rmse"].as_f64() < private["learning_curve"][0]["test_rmse"].as_f64());
    assert!(fs::read_to_string(directory.join("private/learning-curve.svg")).unwrap().starts_with("<svg"));
}

/// Trains with `update` injected, into the directories `private` and `plaintext`. Returns each report and its model.
async fn train_with_injection(directory: &Path, options: &str, update: Value) -> [(Value, Vec<Row>); 2] {
    fs::write(directory.join("update.json"), update.to_string()).unwrap();
    let train = async |name, mode| {
        let report = train_model(directory, name, &format!("{options} --inject-update update.json {mode}")).await;
        (report, read_rows(&directory.join(name).join("model.npy")).unwrap())
    };
    [train("private", "").await, train("plaintext", "--plaintext").await]
}

/// Injects an upload in round 2 whose rows cycle through `row_values` in both shards, and checks that a cluster's model equals
/// the plaintext one. Returns both runs' `rejected_upload_count`, and whether the model is that of a clean run.
async fn inject_rows(options: &str, row_values: &[Vec<i32>]) -> (u64, bool) {
    let directory = write_ratings(150, 1_100, 150);
    let directory = directory.path();
    let clean = train_model(directory, "clean", &format!("{options} --plaintext")).await;
    let track_ids: Vec<String> = read_json(&directory.join("clean/tracks.json")).unwrap();
    assert!(track_ids.len() > 1_050 && clean["rejected_upload_count"] == 0);
    let rows = BTreeMap::from_iter(track_ids.iter().step_by(4).zip(row_values.iter().cycle()));
    let [(private, private_rows), (plaintext, plaintext_rows)] =
        train_with_injection(directory, options, json!({"round": 2, "rows": rows})).await;
    assert!(private_rows == plaintext_rows, "the models differ");
    assert_eq!(private["rejected_upload_count"], plaintext["rejected_upload_count"]);
    let is_clean = private_rows == read_rows(&directory.join("clean/model.npy")).unwrap();
    (private["rejected_upload_count"].as_u64().unwrap(), is_clean)
}

#[tokio::test]
async fn a_faulty_upload_is_rejected_and_changes_nothing() {
    assert_eq!(inject_rows("--epochs 4", &[vec![1 << 30; 68]]).await, (1, true));
}

#[tokio::test]
async fn a_forged_hit_is_rejected_and_changes_nothing() {
    let forged_hit = [vec![100; 64], vec![2_000, 80, 80, 0]].concat();
    assert_eq!(inject_rows("--epochs 4", &[forged_hit]).await, (1, true));
}

#[tokio::test]
async fn large_values_are_rejected_under_the_ranking_rule() {
    let row = [vec![100; 64], vec![0, 1, 1, 0]].concat();
    assert_eq!(inject_rows("--epochs 1 --objective ranking --round-size 40", &[row]).await, (1, true));
}

#[tokio::test]
async fn an_injected_update_within_the_limits_is_applied_alike_in_a_cluster_and_in_plaintext() {
    let row = [vec![4; 64], vec![31, 1, 1, 0]].concat();
    assert_eq!(inject_rows("--epochs 4", &[row]).await, (0, false));
}

#[tokio::test]
async fn an_injected_update_is_rejected_in_the_differential_privacy_mode() {
    let directory = write_ratings(20, 60, 30);
    let row = [vec![1 << 20; 64], vec![0; 4]].concat();
    let (options, update) = ("--epochs 2 --noise-multiplier 1", json!({"round": 0, "rows": {"t0": row}}));
    for (report, rows) in train_with_injection(directory.path(), options, update).await {
        assert!(report["rejected_upload_count"] == 1 && rows.as_flattened().iter().all(|lane| lane.abs() < 1 << 19));
    }
}

#[tokio::test]
async fn a_faulty_row_is_rejected_in_an_unpopular_track_of_a_large_catalog() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let lines = (0..=MAX_FULLY_CHECKED_ROWS).map(|track| format!("u{},t{track},{}\n", track % 20, track % 3 + 1));
    fs::write(directory.join("train.csv"), String::from_iter(lines)).unwrap();
    fs::write(directory.join("test.dat"), "u1::t0::1\n").unwrap();
    train_model(directory, "clean", "--epochs 2 --plaintext").await;
    let expected_rows = read_rows(&directory.join("clean/model.npy")).unwrap();
    let row = [vec![1 << 30; 65], vec![1, 1, 0]].concat();
    for round in [0, 1] {
        let update = json!({"round": round, "rows": {format!("t{}", 3 * round): row}});
        for (report, rows) in train_with_injection(directory, "--epochs 2", update).await {
            assert!(report["rejected_upload_count"] == 1 && rows == expected_rows, "{report}");
        }
    }
}

#[tokio::test]
async fn a_run_without_a_test_file_removes_an_earlier_learning_curve() {
    let directory = write_ratings(20, 60, 30);
    let directory = directory.path();
    train_model(directory, "run", "--epochs 1 --plaintext").await;
    assert!(directory.join("run/learning-curve.svg").exists());
    run_duet(directory, "train train.csv --output-dir run --epochs 1 --plaintext").await;
    assert!(!directory.join("run/learning-curve.svg").exists());
}

#[tokio::test]
async fn trained_rows_are_exported_in_the_scale_of_their_run() {
    let directory = write_ratings(20, 60, 30);
    let directory = directory.path();
    train_model(directory, "run", "--epochs 1 --plaintext --noise-multiplier 1").await;
    run_duet(directory, "model export copy.safetensors --rows run/model.npy").await;
    let [original, copy] =
        ["run/embeddings.safetensors", "copy.safetensors"].map(|name| fs::read(directory.join(name)).unwrap());
    assert!(original == copy, "the exports differ");
    fs::remove_file(directory.join("run/report.json")).unwrap();
    assert_failure(directory, "model export copy.npy --rows run/model.npy", "the scale of run/model.npy is unknown")
        .await;

    train_model(directory, "ranked", "--epochs 1 --plaintext --objective ranking").await;
    run_duet(directory, "model export expected.npy --rows ranked/model.npy").await;
    fs::remove_file(directory.join("ranked/report.json")).unwrap();
    assert_failure(directory, "model export copy.npy --rows ranked/model.npy --unit 64", "and --objective").await;
    run_duet(directory, "model export copy.npy --rows ranked/model.npy --unit 64 --objective ranking").await;
    let [expected, copy] = ["expected.npy", "copy.npy"].map(|name| fs::read(directory.join(name)).unwrap());
    assert!(expected == copy, "the exports differ");
}

#[tokio::test]
async fn an_invalid_injected_update_is_reported_with_its_cause() {
    let directory = write_ratings(20, 40, 20);
    let many_rows = BTreeMap::from_iter((0..400).map(|index| (format!("t{index}"), vec![0; 68])));
    for (update, expected) in [
        (json!({"round": 10, "rows": {}}), "round is 10, but the run has 10 rounds"),
        (json!({"round": 0, "rows": {"t0": [1, 2]}}), "has 2 integers, expected 68"),
        (json!({"round": 0, "rows": {"t0": vec![1_u64 << 31; 68]}}), "expected i32"),
        (json!({"round": 0, "rows": {"other": vec![0; 68]}}), "track \"other\" has no training rating"),
        (json!({"round": 0, "rows": many_rows}), "there are 400 rows"),
    ] {
        fs::write(directory.path().join("update.json"), update.to_string()).unwrap();
        assert_failure(directory.path(), "train train.csv --epochs 10 --inject-update update.json", expected).await;
    }
}

/// The phones' updates are the same in both runs, so the models differ by four independent draws of noise.
#[tokio::test]
async fn both_operators_add_noise_in_the_differential_privacy_mode() {
    let directory = write_ratings(40, 60, 30);
    let directory = directory.path();
    let report = train_model(directory, "private", "--epochs 1 --noise-multiplier 1").await;
    train_model(directory, "plaintext", "--epochs 1 --noise-multiplier 1 --plaintext").await;
    assert!((5.0..7.0).contains(&report["epsilon"].as_f64().unwrap()), "{report}");

    let [private_rows, plaintext_rows] =
        ["private", "plaintext"].map(|name| read_rows(&directory.join(name).join("model.npy")).unwrap());
    let lanes = private_rows.iter().zip(&plaintext_rows).flat_map(|(left, right)| left.iter().zip(right).take(64));
    let squares: Vec<f64> = lanes.map(|(left, right)| f64::from(left - right).powi(2)).collect();
    let draw_count = squares.iter().sum::<f64>() / squares.len() as f64 / (3.0 * 640.0 * 640.0);
    // The estimate has a standard deviation of 0.09.
    assert!((3.4..4.6).contains(&draw_count), "{draw_count}");
}

#[tokio::test]
async fn neither_the_noise_nor_the_row_order_follows_from_the_seed_and_the_file() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    fs::write(directory.join("train.csv"), "a,z,5\nb,x,1\nb,y,3\n").unwrap();
    fs::write(directory.join("test.dat"), "b,z,4\n").unwrap();
    let options = "--epochs 1 --noise-multiplier 5 --plaintext --seed 1";
    let report = train_model(directory, "first", options).await;
    train_model(directory, "second", options).await;
    let [first, second] = ["first", "second"].map(|name| read_rows(&directory.join(name).join("model.npy")).unwrap());
    assert!(first.iter().zip(&second).all(|(left, right)| left != right));
    assert_eq!(read_json::<Vec<String>>(&directory.join("first/tracks.json")).unwrap(), ["x", "y", "z"]);
    assert!(report["epsilon_scope"].as_str().unwrap().contains("covers model.npy"), "{report}");
}

#[tokio::test]
async fn bad_input_is_reported_with_its_cause() {
    let directory = write_ratings(5, 40, 20);
    let directory = directory.path();
    fs::write(directory.join("bad.csv"), "a,b,1\na,c,many\n").unwrap();
    assert_failure(directory, "train missing.csv", "cannot read missing.csv").await;
    assert_failure(directory, "train train.csv --test bad.csv", "bad.csv, line 2").await;
    assert_failure(directory, "train train.csv --noise-multiplier 0", "noise_multiplier is 0").await;
    assert_failure(directory, "train train.csv --output-dir bad.csv", "cannot create bad.csv").await;
}

#[tokio::test]
async fn one_rating_without_a_test_file_trains() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("one.csv"), "a,b,1\n").unwrap();
    run_duet(directory.path(), "train one.csv --epochs 2").await;
    let report: Value = read_json(&directory.path().join("duet-output/report.json")).unwrap();
    assert_eq!((&report["test_rmse"], &report["round_count"]), (&Value::Null, &2.into()));
    assert_eq!(report["settings"]["rule"], "ranking");
}

#[tokio::test]
async fn the_demo_lowers_the_error_and_recommends() {
    let output = run_duet(TempDir::new().unwrap().path(), "demo").await;
    let errors: Vec<f64> = output.lines().filter_map(|line| line.split_once("test RMSE ")?.1.parse().ok()).collect();
    assert!(errors.len() > 3 && errors.is_sorted_by(|earlier, later| earlier > later), "{output}");
    assert_eq!(output.matches("stars predicted").count(), 10, "{output}");
}

#[tokio::test]
async fn leakage_fails_for_small_rounds_only() {
    let directory = TempDir::new().unwrap();
    for (objective, track_count) in [("rating", 10_000), ("ranking", 50_000)] {
        let command = format!("leakage --objective {objective}");
        let output =
            run_duet(directory.path(), &format!("{command} --listeners 1000 --tracks {track_count} --epochs 2 --json"))
                .await;
        assert!(serde_json::from_str::<Value>(&output).unwrap()["lone_update_count"].as_u64() > Some(1_000));
        let arguments = format!("{command} --listeners 100 --epochs 1 --round-size 10");
        assert_failure(directory.path(), &arguments, "the linking rate is").await;
    }
}
