//! The ranking rule in `duet train`, in `duet recommend`, and in a deployment that switches to it.

mod home_screen;

use std::fmt::Write;
use std::fs;
use std::path::Path;

use duet_client::{MemoryStorage, Rating};
use duet_config::PARTIES;
use duet_config::files::read_json;
use duet_model::{ACTIVITY_LANE, COUNT_LANE, DIMENSION, Predictor, RatingSessions, Row, Rule, Settings};
use duet_protocol::{Party, Version};
use duet_training::model_file::read_rows;
use duet_training::{Dataset, GeneratorOptions};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::phones::Phones;
use crate::support::{assert_failure, run_duet, start_cluster_with, wait_until};

/// Writes `train.csv` and `test.csv` to a new directory. They have two shards of tracks, and libraries above 300 ratings.
fn write_ratings() -> TempDir {
    let options =
        GeneratorOptions { seed: 1, user_count: 90, track_count: 1_100, ratings_per_user: 1..=450, zipf_exponent: 0.5 };
    let (dataset, directory) = (Dataset::generate(&options), TempDir::new().unwrap());
    let [mut training, mut test] = ["user,track,rating\n"; 2].map(String::from);
    for (user, ratings) in (0..).zip(&dataset.ratings) {
        ratings.iter().for_each(|rating| writeln!(training, "u{user},t{},{}", rating.row, rating.value).unwrap());
        for rating in &dataset.test_ratings[&Some(user)] {
            writeln!(test, "u{user},t{},{}", rating.row.unwrap(), rating.value).unwrap();
        }
    }
    fs::write(directory.path().join("train.csv"), training).unwrap();
    fs::write(directory.path().join("test.csv"), test).unwrap();
    directory
}

/// Trains into the directory `name`, and returns the rows.
async fn train_rows(directory: &Path, name: &str, options: &str) -> Vec<Row> {
    run_duet(directory, &format!("train train.csv --test test.csv --objective ranking --output-dir {name} {options}"))
        .await;
    read_rows(&directory.join(name).join("model.npy")).unwrap()
}

#[tokio::test]
async fn a_cluster_equals_plaintext_from_random_rows_and_from_imported_ones() {
    let directory = write_ratings();
    let directory = directory.path();
    let mut results = Vec::new();
    for (name, init) in [("cold", ""), ("warm", "--init cold/embeddings.safetensors")] {
        let options = format!("--epochs 2 --round-size 16 --seed 3 {init}");
        let rows = train_rows(directory, name, &options).await;
        assert!(rows == train_rows(directory, "plaintext", &format!("{options} --plaintext")).await, "{name} differs");
        results.push(rows.iter().map(|row| row[COUNT_LANE]).sum::<i32>());
    }
    assert!(results[0] > 15_000 && results[1] > results[0] + 15_000, "the counts are {results:?}");
}

#[tokio::test]
async fn a_cluster_equals_plaintext_with_the_quality_signal() {
    let directory = write_ratings();
    let directory = directory.path();
    let options = "--epochs 2 --round-size 16 --seed 3 --quality-signal";
    let rows = train_rows(directory, "private", options).await;
    assert!(rows == train_rows(directory, "plaintext", &format!("{options} --plaintext")).await);
    let [private, plaintext] =
        ["private", "plaintext"].map(|name| read_json::<Value>(&directory.join(name).join("report.json")).unwrap());
    assert_eq!(private["quality_trend"], plaintext["quality_trend"]);
    assert!(private["quality_trend"][0]["report_count"] == 180 && private["track_count"] == rows.len(), "{private}");
}

#[tokio::test]
async fn recommend_prints_the_lists_that_the_report_has_scored() {
    let directory = write_ratings();
    let directory = directory.path();
    for objective in ["ranking", "rating"] {
        run_duet(directory, &format!("train train.csv --test test.csv --plaintext --objective {objective}")).await;
        let output = run_duet(directory, "recommend train.csv --model-dir duet-output --count 10").await;
        let report: Value = read_json(&directory.join("duet-output/report.json")).unwrap();
        let [training, test] = ["train.csv", "test.csv"].map(|name| fs::read_to_string(directory.join(name)).unwrap());
        let mean = report["settings"]["rating_mean"].as_f64().unwrap();
        let likes = test.lines().skip(1).filter_map(|line| line.rsplit_once(','));
        let likes =
            Vec::from_iter(likes.filter(|(_, value)| value.parse::<f64>().unwrap() >= mean).map(|(pair, _)| pair));
        let (header, lines) = output.split_once('\n').unwrap();
        assert_eq!(header, "user,track,score");
        let lines = Vec::from_iter(lines.lines().map(|line| line.rsplit_once(',').unwrap()));
        let mut gains = Vec::new();
        for list in lines.chunks(10) {
            assert!(list.is_sorted_by_key(|(_, score)| -score.parse::<f32>().unwrap()));
            assert!(list.iter().all(|(pair, _)| !training.contains(&format!("\n{pair},"))), "a rated track is listed");
            let prefix = list[0].0.split_inclusive(',').next().unwrap();
            let like_count = likes.iter().filter(|pair| pair.starts_with(prefix)).count();
            let discounts = || (2..12).map(|position| 1.0 / f64::from(position).log2());
            let hits = list.iter().zip(discounts()).filter(|((pair, _), _)| likes.contains(pair));
            let gain = hits.map(|(_, discount)| discount).sum::<f64>() / discounts().take(like_count).sum::<f64>();
            gains.extend((like_count > 0).then_some(gain));
        }
        let (ndcg, expected) = (gains.iter().sum::<f64>() / gains.len() as f64, report["ndcg_at_10"].as_f64().unwrap());
        assert!(expected > 0.0 && (ndcg - expected).abs() < 1e-9, "{objective}: {ndcg}, expected {expected}");
    }
}

/// No upload of the rule fails the range check, whose limits differ in this mode, and the guard reverses none.
#[tokio::test]
async fn a_cluster_trains_the_ranking_rule_in_the_differential_privacy_mode() {
    let directory = write_ratings();
    let directory = directory.path();
    let options = "--noise-multiplier 0.01 --round-size 90";
    let rows = train_rows(directory, "private", options).await;
    let report: Value = read_json(&directory.join("private/report.json")).unwrap();
    assert!(report["rejected_upload_count"] == 0 && report["epsilon"].is_f64(), "{report}");
    let plaintext_rows = train_rows(directory, "plaintext", &format!("{options} --plaintext")).await;
    let lanes = rows.as_flattened().iter().zip(plaintext_rows.as_flattened());
    // Four draws of noise have a deviation of 24.
    assert!(lanes.map(|(left, right)| left.abs_diff(*right)).max() < Some(200));
    assert!(rows.iter().map(|row| row[COUNT_LANE]).sum::<i32>() > 15_000);
}

#[tokio::test]
async fn a_listening_log_trains_and_recommends_for_new_listeners() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let create_plays = |user: u32| {
        (0..12).map(move |play| format!("u{user},\"{}, take {}\"\n", user % 20, (user / 20 + play * play) % 17))
    };
    let log = String::from_iter((0..4_000).flat_map(create_plays));
    fs::write(directory.join("log.csv"), format!("user,track\n{log}")).unwrap();
    run_duet(directory, "train log.csv --objective ranking --plaintext --log-transform").await;
    fs::write(directory.join("new.csv"), "user,track\nann,\"1, take 3\"\nann,\"1, take 4\"\nann,unknown\n").unwrap();
    let output = run_duet(directory, "recommend new.csv --count 5").await;
    assert_eq!(output.lines().filter(|line| line.starts_with("ann,\"1, take ")).count(), 5, "{output}");

    fs::write(directory.join("other.csv"), "user,track\nann,unknown\n").unwrap();
    assert_failure(directory, "recommend other.csv", "has none of the 1 tracks").await;
    assert_failure(directory, "recommend new.csv --model-dir missing", "report.json").await;
}

#[tokio::test]
async fn a_deployment_switches_from_the_rating_rule_and_keeps_its_directions_and_counts() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.parameters.learning.rule, options.parameters.options.retained_models) = (Rule::BuiltIn, Some(10));
    })
    .await;
    let (path, admin) = (directory.path(), cluster.get_admin(Party::Leader).unwrap());
    let run_at_both = async |arguments: &str| {
        let mut output = String::new();
        for party in PARTIES {
            output =
                run_duet(path, &format!("{arguments} --config {}", cluster.get_config_path(party).display())).await;
        }
        output
    };
    let download_rows = async |version| {
        let is_published = async || admin.get_head().await.is_ok_and(|head| head.unwrap().record.version.0 >= version);
        wait_until("the version is published", is_published).await;
        admin.download_model(Version(version)).await.unwrap()
    };
    let mut phone = Phones::open(path).remove_send_limit().open_phone(MemoryStorage::default());
    let mut ratings = vec![Rating { row: 7, value: 5.0 }, Rating { row: 1_500, value: 2.0 }];
    phone.run_session(&ratings).await.unwrap();
    let old_rows = download_rows(1).await;
    run_at_both("parameters --rule ranking").await;
    let rows = download_rows(2).await;
    assert!(admin.get_latest_gram().await.unwrap().is_some());

    // A restore from before the switch converts as its round did, from a file as from a version.
    run_at_both("model export old.safetensors --model-version 1").await;
    for (version, source) in [(3, "old.safetensors"), (4, "--model-version 1")] {
        let output = run_at_both(&format!("model restore {source}")).await;
        assert!(output.starts_with("The restore discards 0 contributions"), "{output}");
        assert!(download_rows(version).await == rows, "{source}");
    }
    let dot = |left: &Row, right: &Row| (0..DIMENSION).map(|lane| f64::from(left[lane] * right[lane])).sum::<f64>();
    for (old, new) in old_rows.iter().zip(&rows) {
        assert!(dot(old, new) > 0.98 * (dot(old, old) * dot(new, new)).sqrt() && dot(new, new).sqrt() < 25.0);
        assert_eq!(new[COUNT_LANE..], old[COUNT_LANE..]);
    }

    // The phone sends no rating to its random cover row.
    let new_row = (1_900..).find(|&index| rows[index][COUNT_LANE] == 0).unwrap();
    ratings.push(Rating { row: new_row as u32, value: 4.0 });
    phone.raise_min_version(Version(4)).await.unwrap();
    phone.run_session(&ratings).await.unwrap();
    let new_rows = download_rows(5).await;
    assert_eq!(Vec::from_iter((0..rows.len()).filter(|&index| rows[index] != new_rows[index])), [new_row]);
    assert!((0..DIMENSION).all(|lane| new_rows[new_row][lane].abs_diff(rows[new_row][lane]) == 1));
    assert_eq!(new_rows[new_row][ACTIVITY_LANE], 1);

    phone.raise_min_version(Version(5)).await.unwrap();
    assert!(phone.fetch_rows(&[]).await.unwrap().gram.is_some());
    // This phone has no history, so all of its ratings are equally new, as in a rating file.
    let mut phone = Phones::open(path).remove_send_limit().open_phone(MemoryStorage::default());
    phone.raise_min_version(Version(5)).await.unwrap();
    let actual = phone.recommend(&ratings, &Vec::from_iter((0..2_000).rev()), 10).await.unwrap();
    let settings = Settings { rule: Rule::Ranking, ..Settings::default() };
    let predictor = Predictor::new(&settings, None, (0..).zip(new_rows.iter().map(duet_dpf::serve_row)).collect());
    let library = RatingSessions::default().select_library(&ratings);
    let expected = predictor.rank_tracks(&library, |row| ratings.iter().all(|rating| rating.row != row), 10);
    let expected_rows = Vec::from_iter(expected.iter().map(|track| track.row));
    let expected_values = predictor.predict_ratings(&library, expected_rows.iter().copied().map(Some));
    assert_eq!(actual.iter().map(|rating| (rating.row, rating.value)).unzip(), (expected_rows, expected_values));
}
