//! Runs a command's future until it ends or the process is asked to stop.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::select;
use tokio::signal::unix::{SignalKind, signal};

/// Blocking tasks get this long after a command ends. Nothing that a node has confirmed depends on them.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs `future` with one thread for each core. SIGINT or SIGTERM drops it, so its destructors run, and is an error.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    run_until_signal(count_cores(), future)?.context("interrupted")
}

/// Runs `future` on `thread_count` threads. SIGINT or SIGTERM drops it and returns `None`.
pub fn run_until_signal<T>(thread_count: usize, future: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    run_with_shutdown(thread_count, future, async {})
}

/// Like [`run_until_signal`], but after the signal `future` continues until `shutdown` ends or a second signal arrives.
pub fn run_with_shutdown<T>(
    thread_count: usize,
    future: impl Future<Output = Result<T>>,
    shutdown: impl Future<Output = ()>,
) -> Result<Option<T>> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
    let result = runtime.block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let mut wait_for_signal = async || _ = select(pin!(interrupt.recv()), pin!(terminate.recv())).await;
        let stop = async {
            wait_for_signal().await;
            select(pin!(shutdown), pin!(wait_for_signal())).await;
        };
        tokio::select! {
            result = future => result.map(Some),
            () = stop => Ok(None),
        }
    });
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

/// Returns the number of cores that this process may use.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Raises the soft limit on open files to the hard limit, because every phone is a socket.
pub fn raise_open_file_limit() {
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        eprintln!("warning: cannot raise the limit on open files: {error}");
    }
}
