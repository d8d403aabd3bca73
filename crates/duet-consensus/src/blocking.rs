//! Where a replica's blocking work runs: on threads of its own, or on the caller's runtime in a deterministic simulation.

use std::{io, sync::OnceLock, thread};

use futures::future::BoxFuture;
use tokio::task::JoinError;

/// Takes the time of one simulated sync, and returns its result.
pub type SimulatedSync = fn() -> BoxFuture<'static, io::Result<()>>;

static SIMULATED_SYNC: OnceLock<SimulatedSync> = OnceLock::new();

/// Makes every replica of this process block its runtime instead of starting threads, and await `sync` before each commit
/// of its log. Only a simulation may call this.
#[doc(hidden)]
pub fn run_storage_inline(sync: SimulatedSync) {
    SIMULATED_SYNC.get_or_init(|| sync);
}

/// Runs `task` like [`tokio::task::spawn_blocking`]. Work that belongs to a replica uses this, so that a simulation has no
/// second thread.
pub async fn spawn_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> Result<T, JoinError> {
    match SIMULATED_SYNC.get() {
        Some(_) => tokio::spawn(async { task() }).await,
        None => tokio::task::spawn_blocking(task).await,
    }
}

/// Runs `task`, which blocks, on a new thread.
pub(crate) fn spawn_thread(name: &str, task: impl Future<Output = ()> + Send + 'static) -> io::Result<()> {
    match SIMULATED_SYNC.get() {
        Some(_) => drop(tokio::spawn(task)),
        None => drop(thread::Builder::new().name(name.to_owned()).spawn(|| futures::executor::block_on(task))?),
    }
    Ok(())
}

/// Returns at once outside a simulation.
pub(crate) async fn wait_for_simulated_sync() -> io::Result<()> {
    let Some(sync) = SIMULATED_SYNC.get() else { return Ok(()) };
    sync().await
}
