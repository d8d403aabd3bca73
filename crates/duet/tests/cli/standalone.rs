//! The commands that need no cluster.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde_json::Value;
use tempfile::TempDir;

use crate::support::{PROGRAM, assert_failure, build_command, run_duet};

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
        ("worker --address host:1 --data-dir data --log=", "\"\" is not off, error, warn"),
        ("local --data-dir data --rows 0", "catalog_rows=0"),
        ("local --data-dir data --workers 1001", "workers_per_operator=1001"),
        ("local --data-dir data --coordinators 0", "coordinators_per_operator=0"),
        ("local --data-dir data --min-round-size 5 --round-size 4", "policy.round_size=4"),
    ] {
        assert_failure(directory.path(), arguments, expected).await;
    }
    assert!(!directory.path().join("data").exists());
}

#[tokio::test]
async fn an_empty_variable_counts_as_unset() {
    let directory = TempDir::new().unwrap();
    for command in ["worker", "coordinator", "recover", "rotate credentials"] {
        let help = run_duet(directory.path(), &format!("{command} --help")).await;
        let names = Vec::from_iter(help.split("[env: ").skip(1).map(|rest| rest.split('=').next().unwrap()));
        assert!(names.contains(&"DUET_CONFIG"), "{help}");
        let mut cases = vec![(command.to_owned(), "cannot read duet.toml")];
        if names.contains(&"DUET_ADDRESS") {
            cases.push((format!("{command} --address host:1 --data-dir data"), cases[0].1));
            cases[0].1 = "required arguments were not provided";
        }
        for (arguments, expected) in cases {
            let mut command = build_command(directory.path(), &arguments);
            let output = command.envs(names.iter().map(|name| (name, ""))).output().await.unwrap();
            let message = String::from_utf8(output.stderr).unwrap();
            assert!(message.contains(expected), "`duet {arguments}`: expected {expected:?} in {message:?}");
        }
    }
}

#[tokio::test]
async fn the_umask_applies_to_public_files_and_exposes_no_key() {
    for (umask, expected_modes) in [("000", [0o644, 0o755, 0o600]), ("077", [0o600, 0o700, 0o600])] {
        let directory = TempDir::new().unwrap();
        let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/samples/minimal.toml");
        let issuer = run_duet(directory.path(), "token generate-key --key issuer.key").await;
        let config = fs::read_to_string(sample).unwrap();
        let config = config.replace("REPLACE_WITH_THE_PUBLIC_KEY_OF_THE_ACCOUNT_SERVICE", issuer.trim());
        fs::write(directory.path().join("duet.toml"), config).unwrap();
        let mut shell = tokio::process::Command::new("/bin/sh");
        let shell = shell.args(["-c", &format!("umask {umask}; exec \"$0\" init"), PROGRAM]).current_dir(&directory);
        assert!(shell.output().await.unwrap().status.success());
        let get_mode = |name| directory.path().join(name).metadata().unwrap().mode() & 0o777;
        assert_eq!(["profile.json", "keys", "keys/root.key"].map(get_mode), expected_modes, "umask {umask}");
    }
}
