//! Runs the executable and local clusters for the tests.

pub mod phones;

use std::path::Path;
use std::process::{Output, Stdio};
use std::time::Duration;

use duet_local::{LocalCluster, LocalOptions};
use duet_protocol::Parameters;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_duet");
/// Only ends a test that hangs. No test depends on speed.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Builds the command `duet ARGUMENTS` in `directory`. `arguments` are separated by spaces.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(directory).args(arguments.split_whitespace()).stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// Runs a command that must succeed, and returns its standard output.
pub async fn run_duet(directory: &Path, arguments: &str) -> String {
    let Output { status, stdout, stderr } = collect_output(directory, arguments).await;
    assert!(status.success(), "`duet {arguments}` failed: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

/// Runs a command that must fail with `expected` in its error.
pub async fn assert_failure(directory: &Path, arguments: &str, expected: &str) {
    let Output { status, stderr, .. } = collect_output(directory, arguments).await;
    let message = String::from_utf8_lossy(&stderr);
    assert!(
        !status.success() && message.contains(expected),
        "`duet {arguments}`: expected {expected:?} in {message:?}"
    );
}

pub async fn collect_output(directory: &Path, arguments: &str) -> Output {
    let output = timeout(TEST_TIMEOUT, build_command(directory, arguments).output()).await;
    output.unwrap_or_else(|_| panic!("`duet {arguments}` timed out")).unwrap()
}

/// Polls `condition` until it holds.
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(TEST_TIMEOUT, poll).await.unwrap_or_else(|_| panic!("timed out waiting until {description}"));
}

/// Starts a cluster that publishes small rounds. Bind the result as `(directory, cluster)`, which drops the cluster
/// first.
pub async fn start_cluster() -> (TempDir, LocalCluster) {
    start_cluster_with(|_| {}).await
}

/// Like [`start_cluster`], with the options that `configure` sets.
pub async fn start_cluster_with(configure: impl FnOnce(&mut LocalOptions)) -> (TempDir, LocalCluster) {
    let (directory, cluster) = create_cluster_with(configure);
    cluster.start_all().unwrap();
    cluster.wait_until_ready().await.unwrap();
    (directory, cluster)
}

/// Like [`start_cluster_with`], but starts no node.
pub fn create_cluster_with(configure: impl FnOnce(&mut LocalOptions)) -> (TempDir, LocalCluster) {
    let directory = TempDir::new().unwrap();
    let mut options = LocalOptions::new(PROGRAM, directory.path(), Parameters::new(2000, 1, 16));
    (options.round_deadline, options.worker_thread_count) = (Duration::from_millis(200), 1);
    configure(&mut options);
    (directory, LocalCluster::create(options).unwrap())
}
