//! The commands that need no cluster.

use std::fs;
use std::path::Path;

use serde_json::Value;
use tempfile::TempDir;

use crate::support::{assert_failure, run_duet};

#[tokio::test]
async fn the_benchmark_prints_one_object() {
    let report: Value = serde_json::from_str(&run_duet(Path::new("."), "bench --rows 1000 --json").await).unwrap();
    for key in ["update_ns_per_row", "verify_ns_per_row", "fetch_ns_per_row", "keygen_ms", "batch_size"] {
        assert!(report[key].as_f64().is_some_and(|value| value > 0.0), "{key} in {report}");
    }
    assert!(report["backend"].is_string());
}

#[tokio::test]
async fn completions_name_the_commands() {
    for shell in ["bash", "fish", "zsh"] {
        assert!(run_duet(Path::new("."), &format!("completions {shell}")).await.contains("sealing-key"));
    }
}

#[tokio::test]
async fn errors_name_the_bad_input() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("bad.toml"), "format_version = 1\nworkers = 3\n").unwrap();
    for (arguments, expected) in [
        ("bench --rows 0", "row_count=0"),
        ("init", "cannot read duet.toml"),
        ("init --config bad.toml", "unknown field `workers`"),
        ("audit bad.toml", "bad.toml is invalid"),
        ("token issue --subject a --device-key 00", "'--device-key <HEX>': expected an Ed25519 public key as 64 hex"),
        ("worker --address host --data-dir data", "not an address of the form host:port"),
        ("worker --address host:1 --data-dir data --url http://host", "not a URL of the form https://host"),
        ("worker --address host:1 --data-dir data --log warning,openraft=off", "\"warning\" is not off, error, warn"),
        ("local --data-dir data --rows 0", "catalog_rows=0"),
        ("local --data-dir data --workers 1001", "workers_per_operator=1001"),
        ("local --data-dir data --coordinators 0", "coordinators_per_operator=0"),
        ("local --data-dir data --min-round-size 5 --round-size 4", "policy.round_size=4"),
    ] {
        assert_failure(directory.path(), arguments, expected).await;
    }
    assert!(!directory.path().join("data").exists());
}
