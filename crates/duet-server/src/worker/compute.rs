//! The threads that run the kernels. Their scheduling priorities keep acks ahead of all else. A fetch starts a
//! session, so it runs behind evaluation: a saturated worker finishes the work that it has before it admits more.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;
use tokio::time::sleep;

/// The name and the niceness of each [`Priority`]'s threads. Fetches get a sixth of a contended core, which is less than
/// their share of the work. A thread cannot raise its priority again without privileges, so each level has its own.
const POOLS: [(&str, i32); 4] = [("check", 0), ("publish", 2), ("evaluate", 2), ("fetch", 9)];

/// Which pool runs a job.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// Short jobs on the path of an ack.
    Check,
    /// Work that only a publication waits for. It has many short steps, each of which would queue behind a whole pass.
    Publication,
    /// The first pass over uploads.
    Evaluation,
    /// Scans of the model for waiting phones.
    Fetch,
}

pub(crate) struct Compute {
    executor: Executor,
    pub(crate) thread_count: usize,
}

enum Executor {
    Pools(Vec<ThreadPool>),
    /// Runs each job on its caller's thread, between two of these delays.
    Inline(fn() -> Duration),
}

impl Compute {
    pub(crate) fn new(thread_count: usize) -> Result<Self> {
        let create_pool = |(name, niceness): (&'static str, i32)| {
            ThreadPoolBuilder::new()
                .num_threads(thread_count)
                .thread_name(move |_| name.into())
                .start_handler(move |_| lower_thread_priority(niceness))
                .build()
        };
        let pools = POOLS.into_iter().map(create_pool).collect::<Result<_, _>>()?;
        Ok(Self { executor: Executor::Pools(pools), thread_count })
    }

    /// Returns the executor of a simulation, in which other tasks run during the delays before and after a job.
    pub(crate) fn create_inline(get_delay: fn() -> Duration) -> Self {
        Self { executor: Executor::Inline(get_delay), thread_count: 1 }
    }

    /// Runs `job` in a pool, where it may use parallel iterators. It is skipped if the caller gives up before it starts.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let pool = match &self.executor {
            Executor::Pools(pools) => &pools[priority as usize],
            Executor::Inline(get_delay) => {
                sleep(get_delay()).await;
                let output = job();
                sleep(get_delay()).await;
                return output;
            }
        };
        let (sender, receiver) = oneshot::channel();
        pool.spawn_fifo(move || {
            if !sender.is_closed() {
                let _ = sender.send(job());
            }
        });
        receiver.await.expect("a job that panics aborts the process")
    }

    /// Like [`Self::run`], for a job that borrows `component`.
    pub(crate) async fn run_with<C: Send + Sync + 'static, T: Send + 'static>(
        &self,
        component: &Arc<C>,
        priority: Priority,
        job: impl FnOnce(&C) -> T + Send + 'static,
    ) -> T {
        let component = component.clone();
        self.run(priority, move || job(&component)).await
    }
}

/// Only Linux has a niceness for each thread. A failure costs latency under load and nothing else.
fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(niceness);
    }
}
