//! `duet local`. The tests find its nodes in `/proc`.
#![cfg(target_os = "linux")]

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;

use duet_config::Operator;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::support::phones::Phones;
use crate::support::{assert_failure, build_command, run_duet, wait_until};

/// Starts `duet local` with `directory` as its directory for temporary files, and waits until it is ready.
async fn start_launcher(directory: &Path, arguments: &str) -> Child {
    let mut command = build_command(directory, &format!("local {arguments}"));
    let mut launcher = command.env("TMPDIR", directory).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(launcher.stdout.as_mut().unwrap()).lines();
    assert!(lines.next_line().await.unwrap().expect("the launcher prints its endpoint").contains("https://127."));
    while !lines.next_line().await.unwrap().expect("the launcher becomes ready").starts_with("Ready") {}
    launcher
}

/// Returns the launcher, its watchdog and its nodes, which all have `directory` as their working directory.
fn list_processes(directory: &Path) -> Vec<Pid> {
    let directory = directory.canonicalize().unwrap();
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let entries = entries.filter(|entry| fs::read_link(entry.path().join("cwd")).is_ok_and(|path| path == directory));
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)).collect()
}

fn get_process_id(child: &Child) -> Pid {
    Pid::from_raw(child.id().unwrap() as i32).unwrap()
}

#[tokio::test]
async fn a_killed_launcher_leaves_no_process_and_a_new_one_carries_on() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let mut launcher =
        start_launcher(directory, "--data-dir . --rows 500 --round-size 1 --workers 2 --threads 1").await;
    let phones = Phones::open(directory);
    phones.upload().await.unwrap();
    let unpublished = phones.upload().await.unwrap();

    let processes = list_processes(directory);
    assert_eq!(processes.len(), 2 + 2 * (3 + 2));
    let is_worker =
        |id: &Pid| fs::read_to_string(format!("/proc/{}/cmdline", id.as_raw_pid())).unwrap().contains("\0worker\0");
    kill_process(processes.into_iter().find(is_worker).unwrap(), Signal::STOP).unwrap();
    launcher.kill().await.unwrap();
    wait_until("no process is left", async || list_processes(directory).is_empty()).await;

    assert_failure(directory, "local --data-dir . --rows 501", "cannot change").await;
    let _launcher = start_launcher(directory, "--data-dir . --threads 1").await;
    assert_eq!(phones.count_updates(unpublished.get_round().get_output_version()).await, 2);
    assert_eq!(phones.count_updates(phones.upload().await.unwrap().get_round().get_output_version()).await, 3);
    assert!(run_duet(directory, "audit deployment.json").await.contains("no violation"));
    assert_failure(directory, "local --data-dir .", "another cluster is running in it").await;
}

#[tokio::test]
async fn a_cluster_with_a_drained_worker_starts_again() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let mut launcher = start_launcher(directory, "--data-dir . --rows 500 --round-size 1 --threads 1").await;
    let status = run_duet(directory, "status --json --config leader/duet.toml").await;
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    let address = status["ledger"]["workers"][0]["address"].as_str().unwrap();
    run_duet(directory, &format!("drain {address} --config leader/duet.toml")).await;
    kill_process(get_process_id(&launcher), Signal::INT).unwrap();
    launcher.wait().await.unwrap();

    let _launcher = start_launcher(directory, "--data-dir . --threads 1").await;
    let phones = Phones::open(directory);
    assert_eq!(phones.count_updates(phones.upload().await.unwrap().get_round().get_output_version()).await, 1);
}

#[tokio::test]
async fn an_interrupt_stops_the_nodes_and_deletes_the_temporary_directory() {
    let directory = TempDir::new().unwrap();
    let mut launcher = start_launcher(directory.path(), "--workers 1 --coordinators 1 --threads 1").await;
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    kill_process(get_process_id(&launcher), Signal::INT).unwrap();
    assert!(launcher.wait().await.unwrap().success());
    assert_eq!(list_processes(directory.path()), []);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[tokio::test]
async fn a_node_that_cannot_start_is_reported_with_its_log() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let mut launcher = start_launcher(directory, "--data-dir . --workers 1 --coordinators 1 --threads 1").await;
    kill_process(get_process_id(&launcher), Signal::TERM).unwrap();
    launcher.wait().await.unwrap();

    let address = Operator::open(&directory.join("helper/duet.toml")).unwrap().get_config().coordinators[0].clone();
    let _listener = TcpListener::bind(&address).unwrap();
    assert_failure(directory, "local --data-dir .", &format!("cannot listen on {address}")).await;
    assert_eq!(list_processes(directory), []);
}
