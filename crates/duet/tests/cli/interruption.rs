//! Commands whose output streams fail, or that a signal ends.

use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;

use duet_local::{LocalCluster, LocalOptions, NodeId, NodeRole};
use duet_protocol::{Parameters, Party};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::support::{PROGRAM, build_command, wait_until};

/// Returns a directory with `ratings.csv` and an empty `tmp`, and a command that keeps its temporary files there.
fn prepare_command(arguments: &str) -> (TempDir, Command) {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("ratings.csv"), "a,x,1\na,y,5\nb,x,2\n").unwrap();
    fs::create_dir(directory.path().join("tmp")).unwrap();
    let mut command = build_command(directory.path(), arguments);
    command.env("TMPDIR", directory.path().join("tmp"));
    (directory, command)
}

fn count_entries(directory: &Path) -> usize {
    fs::read_dir(directory).unwrap().count()
}

fn create_closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

#[tokio::test]
async fn closed_pipes_change_neither_the_result_nor_the_exit_code() {
    for (arguments, expected_code, expected_file) in [
        ("train ratings.csv --test ratings.csv --epochs 1", 0, "duet-output/report.json"),
        ("token generate-key", 0, "token-issuer.key"),
        ("completions bash", 0, "ratings.csv"),
        ("train missing.csv", 1, "ratings.csv"),
    ] {
        let (directory, mut command) = prepare_command(arguments);
        let status = command.stdout(create_closed_pipe()).stderr(create_closed_pipe()).status().await.unwrap();
        assert_eq!(status.code(), Some(expected_code), "{arguments}");
        assert!(directory.path().join(expected_file).exists(), "{arguments}");
        assert_eq!(count_entries(&directory.path().join("tmp")), 0, "{arguments}");
    }
}

#[tokio::test]
async fn a_node_keeps_running_when_its_log_is_a_closed_pipe() {
    let directory = TempDir::new().unwrap();
    let mut options = LocalOptions::new(PROGRAM, directory.path(), Parameters::new(100, 1, 16));
    options.coordinators_per_operator = 1;
    let cluster = LocalCluster::create(options).unwrap();
    let node = cluster.get_node(NodeId { party: Party::Leader, role: NodeRole::Coordinator, index: 0 }).unwrap();
    let (address, monitor) = (node.rpc.listen, node.monitor);
    let arguments = format!(
        "coordinator --config leader/duet.toml --listen {address} --address {address} --monitor-listen {monitor}"
    );
    let mut command = build_command(directory.path(), &arguments);
    let mut child = command.arg("--data-dir").arg(&node.data_directory).stderr(create_closed_pipe()).spawn().unwrap();
    let admin = cluster.get_admin(Party::Leader).unwrap();
    wait_until("the coordinator is the primary", async || {
        assert_eq!(child.try_wait().unwrap(), None);
        admin.get_status().await.is_ok_and(|status| status.ledger.is_some())
    })
    .await;
}

#[tokio::test]
async fn a_full_standard_output_is_an_error() {
    let (_directory, mut command) = prepare_command("token generate-key");
    let child = command.stdout(File::create("/dev/full").unwrap()).stderr(Stdio::piped()).spawn().unwrap();
    let output = child.wait_with_output().await.unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot write to standard output"));
}

#[tokio::test]
async fn a_temporary_cluster_is_removed_after_any_signal() {
    for (arguments, ready_prefix, signal) in [
        ("train ratings.csv --epochs 10000", "Started", Signal::KILL),
        ("train ratings.csv --epochs 10000", "Started", Signal::TERM),
        ("local --rows 100 --threads 1", "Ready", Signal::KILL),
    ] {
        let (directory, mut command) = prepare_command(arguments);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        while !lines.next_line().await.unwrap().expect("the cluster starts").starts_with(ready_prefix) {}
        let parent = directory.path().join("tmp");
        assert_eq!(count_entries(&parent), 1);
        kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
        child.wait().await.unwrap();
        wait_until("the cluster's directory is removed", async || count_entries(&parent) == 0).await;
    }
}

/// A file size limit of zero ends the process with SIGXFSZ inside its first write, which is that of the key.
#[tokio::test]
async fn a_process_that_is_killed_while_it_writes_a_key_leaves_no_file() {
    let directory = TempDir::new().unwrap();
    let mut command = Command::new("/bin/sh");
    command.args(["-c", r#"ulimit -c 0; ulimit -f 0; exec "$0" token generate-key"#, PROGRAM]);
    assert_eq!(command.current_dir(directory.path()).output().await.unwrap().status.code(), None);
    assert_eq!(count_entries(directory.path()), 0);
}
