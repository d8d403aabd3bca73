//! The threads that run the kernels. Their scheduling priorities keep acks ahead of all else. Fetches run ahead of long
//! passes while evaluation keeps up, and behind them otherwise: a fetch starts a session, so a saturated worker finishes
//! the work that it has before it admits more.

use std::sync::Arc;

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;

use super::Worker;

/// The name and the niceness of each [`Priority`]'s threads. A deferred thread gets a seventh of a contended core. A
/// thread cannot raise its priority again without privileges, so each level has its own.
const POOLS: [(&str, i32); 5] =
    [("check", 0), ("fetch", 2), ("defer-fetch", 10), ("evaluate", 2), ("defer-evaluate", 10)];

/// Which pool runs a job.
#[derive(Clone, Copy)]
pub(super) enum Priority {
    /// Short jobs on the path of an ack.
    Check,
    /// Scans of the model for waiting phones.
    Fetch,
    /// Scans while [`Worker::is_evaluation_first`] holds.
    DeferredFetch,
    /// Work that a publication waits for.
    Evaluation,
    /// Passes of the open round unless [`Worker::is_evaluation_first`] holds.
    DeferredEvaluation,
}

pub(super) struct Compute {
    pools: Vec<ThreadPool>,
    pub(super) thread_count: usize,
}

impl Compute {
    pub(super) fn new(thread_count: usize) -> Result<Self> {
        let thread_count = thread_count.max(1);
        let create_pool = |(name, niceness): (&'static str, i32)| {
            ThreadPoolBuilder::new()
                .num_threads(thread_count)
                .thread_name(move |_| name.into())
                .start_handler(move |_| lower_thread_priority(niceness))
                .build()
        };
        Ok(Self { pools: POOLS.into_iter().map(create_pool).collect::<Result<_, _>>()?, thread_count })
    }
}

impl Worker {
    /// Runs `job` in a pool, where it may use parallel iterators. It is skipped if the caller gives up before it starts.
    pub(super) async fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        priority: Priority,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let worker = self.clone();
        self.compute.pools[priority as usize].spawn_fifo(move || {
            if !sender.is_closed() {
                let _ = sender.send(job(&worker));
            }
        });
        receiver.await.expect("a job that panics aborts the process")
    }
}

/// Only Linux has a niceness for each thread. A failure costs latency under load and nothing else.
fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(niceness);
    }
}
