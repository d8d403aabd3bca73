//! What a node's process survives, and what it refuses to start with.

use std::io::{PipeReader, PipeWriter, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::{fs, io};

use duet_local::{LocalCluster, Node, NodeRole};
use duet_protocol::Party;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tokio::time::timeout;

use crate::support::phones::Phones;
use crate::support::{PROGRAM, TEST_TIMEOUT, build_command, start_cluster_with, wait_until};
use crate::worker_faults::{format_worker_arguments, list_leader_nodes, publish_uploads};

/// With two workers, every upload needs both.
async fn start_smallest_cluster() -> (tempfile::TempDir, LocalCluster) {
    start_cluster_with(|options| (options.workers_per_operator, options.coordinators_per_operator) = (2, 1)).await
}

/// Stops a worker of the leader, and returns the arguments that start it again.
fn stop_worker(cluster: &LocalCluster) -> String {
    let worker = list_leader_nodes(cluster, NodeRole::Worker)[0];
    cluster.kill(worker.id).unwrap();
    format_worker_arguments(worker, &worker.rpc.advertised.to_string())
}

fn create_full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b"\n").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer)
}

fn send_signal(process_id: Option<u32>, signal: Signal) {
    kill_process(Pid::from_raw(process_id.unwrap() as i32).unwrap(), signal).unwrap();
}

#[tokio::test]
async fn a_log_that_is_not_read_stops_neither_the_work_nor_the_exit() {
    let (directory, cluster) = start_smallest_cluster().await;
    let arguments = stop_worker(&cluster) + " --log debug";
    let (_reader, writer) = create_full_pipe();
    let start_worker = || {
        let mut command = build_command(directory.path(), &arguments);
        command.stdout(writer.try_clone().unwrap()).stderr(writer.try_clone().unwrap()).spawn().unwrap()
    };
    let mut worker = start_worker();
    // The first upload can be sent whole several times while the worker starts.
    publish_uploads(&Phones::open(directory.path()).remove_send_limit(), 2).await;
    let duplicate_status = timeout(TEST_TIMEOUT, start_worker().wait()).await.unwrap().unwrap();
    assert_eq!(duplicate_status.code(), Some(1), "its ports are in use");
    send_signal(worker.id(), Signal::TERM);
    assert!(timeout(TEST_TIMEOUT, worker.wait()).await.unwrap().unwrap().success());
}

#[tokio::test]
async fn a_node_logs_and_survives_the_signals_of_terminals_and_log_rotation() {
    let (directory, cluster) = start_smallest_cluster().await;
    for Node { id, log_file, .. } in cluster.list_nodes().iter().filter(|node| node.id.party == Party::Leader) {
        send_signal(cluster.get_process_id(*id), Signal::XFSZ);
        for (signal, name) in [(Signal::HUP, "SIGHUP"), (Signal::USR1, "SIGUSR1"), (Signal::USR2, "SIGUSR2")] {
            send_signal(cluster.get_process_id(*id), signal);
            wait_until("the signal is logged", async || fs::read_to_string(log_file).unwrap().contains(name)).await;
        }
    }
    publish_uploads(&Phones::open(directory.path()), 1).await;
    cluster.check_nodes().unwrap();
}

/// Returns the error of `duet ARGUMENTS` under `ulimit LIMIT`.
async fn run_with_limit(directory: &Path, limit: &str, arguments: &str) -> String {
    let script = format!("ulimit {limit}; exec \"$0\" {arguments}");
    let output =
        Command::new("/bin/sh").args(["-c", &script, PROGRAM]).current_dir(directory).kill_on_drop(true).output();
    let output = timeout(TEST_TIMEOUT, output).await.unwrap().unwrap();
    assert_eq!((output.status.code(), output.status.signal()), (Some(1), None));
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn a_worker_without_enough_memory_or_descriptors_does_not_start() {
    let (directory, cluster) = start_smallest_cluster().await;
    let arguments = stop_worker(&cluster);
    for (limit, expected) in [
        ("-d 131072", "MiB of memory for catalog_rows=2000, but the limit on the data segment (ulimit -d) is 128 MiB"),
        ("-n 100", "at least 256 descriptors, but the limit on open files (ulimit -n) is 100"),
    ] {
        let message = run_with_limit(directory.path(), limit, &arguments).await;
        assert!(message.contains(expected), "{message}");
    }
}
