//! Runs the disaster drill of `docs/guide/recovery.md` as it is written.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process_group};
use tempfile::TempDir;
use tokio::process::Command;
use tokio::time::timeout;

use crate::support::{PROGRAM, TEST_TIMEOUT};

#[tokio::test]
async fn the_documented_disaster_drill_ends_with_a_passing_audit_that_shows_the_losses() {
    let page = fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/guide/recovery.md")).unwrap();
    let section = page.split_once("## A disaster drill").expect("the section exists").1;
    let script = section.split_once("```sh\n").and_then(|(_, rest)| rest.split_once("```")).expect("it has a script").0;
    let directory = TempDir::new().unwrap();
    let path = format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let output_path = directory.path().join("output.txt");
    let output_file = File::create(&output_path).unwrap();
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(directory.path()).env("PATH", path).process_group(0);
    let mut shell =
        command.stdin(Stdio::null()).stderr(output_file.try_clone().unwrap()).stdout(output_file).spawn().unwrap();
    let group_id = Pid::from_raw(shell.id().unwrap() as i32).unwrap();
    let status = timeout(2 * TEST_TIMEOUT, shell.wait()).await;
    let is_success = matches!(status, Ok(Ok(status)) if status.success());
    if !is_success {
        _ = kill_process_group(group_id, Signal::KILL);
    }
    let output = fs::read_to_string(output_path).unwrap();
    println!("{output}");
    let audit = output.rsplit_once("versions: ").filter(|_| is_success).expect("the drill has failed").1;
    for expected in
        ["the blocks after block", "its whole round", "the preceding rows of shards 0-9", "found no violation"]
    {
        assert!(audit.contains(expected), "the last audit lacks {expected:?}");
    }
}
