//! The threads that run the kernels.
//!
//! A publication's jobs start in the gaps between passes and scans. Once a worker has no gaps they start at once, and take
//! most of its time: requests then queue in any case, and a round that is not published soon stops all uploads.

mod gate;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::WorkerRole;
use parking_lot::RwLock;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;
use tokio::time::sleep;

use self::gate::PublicationGate;

/// The name and the niceness of each [`Priority`]'s threads. A pass gets a third of a core beside an urgent publication.
/// Other programs would starve a publication at any positive niceness, so only the gate makes it yield to phones.
const POOLS: [(&str, i32); 5] = [("check", 0), ("publish", 0), ("evaluate", 3), ("fetch", 4), ("index", 10)];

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
    /// The build of an index, which nothing waits for. It gets a sixth of a core beside a pass.
    Index,
}

pub(crate) struct Compute {
    executor: Executor,
    gate: Arc<PublicationGate>,
}

enum Executor {
    Pools(RwLock<Vec<Arc<ThreadPool>>>),
    /// Runs each job on its caller's thread, between two of these delays.
    Inline(fn() -> Duration),
}

impl Compute {
    pub(crate) fn new(thread_count: usize) -> Result<Self> {
        let executor = Executor::Pools(create_pools(thread_count)?.into());
        Ok(Self { executor, gate: Arc::new(PublicationGate::new()) })
    }

    /// Returns the executor of a simulation, in which other tasks run during the delays before and after a job.
    pub(crate) fn create_inline(get_delay: fn() -> Duration) -> Self {
        Self { executor: Executor::Inline(get_delay), gate: Arc::new(PublicationGate::new()) }
    }

    /// Returns the number of threads in each pool.
    pub(crate) fn get_thread_count(&self) -> usize {
        match &self.executor {
            Executor::Pools(pools) => pools.read()[0].current_num_threads(),
            Executor::Inline(_) => 1,
        }
    }

    /// Replaces the pools. The previous threads exit once their queued jobs have run.
    pub(crate) fn set_thread_count(&self, thread_count: usize) -> Result<()> {
        if let Executor::Pools(pools) = &self.executor {
            *pools.write() = create_pools(thread_count)?;
        }
        Ok(())
    }

    /// In an operator with roles a publication never waits for gaps, because each of its sums needs so many workers that one
    /// of them would always be waiting.
    pub(crate) fn set_role(&self, role: WorkerRole) {
        self.gate.set_enabled(role == WorkerRole::Combined);
    }

    /// Runs `job` in a pool, where it may use parallel iterators. It is skipped if the caller gives up before it starts.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let pool = match &self.executor {
            Executor::Pools(pools) => pools.read()[priority as usize].clone(),
            Executor::Inline(get_delay) => {
                sleep(get_delay()).await;
                let output = job();
                sleep(get_delay()).await;
                return output;
            }
        };
        let (sender, receiver) = oneshot::channel();
        let run_job = move || {
            if !sender.is_closed() {
                let _ = sender.send(job());
            }
        };
        let gate = self.gate.clone();
        match priority {
            Priority::Evaluation | Priority::Fetch => {
                gate.start_phone_job();
                pool.spawn_fifo(move || {
                    run_job();
                    gate.end_phone_job();
                });
            }
            Priority::Publication => pool.spawn_fifo(move || {
                gate.wait_until_open();
                run_job();
            }),
            Priority::Check | Priority::Index => pool.spawn_fifo(run_job),
        }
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

fn create_pools(thread_count: usize) -> Result<Vec<Arc<ThreadPool>>> {
    let create_pool = |(name, niceness): (&'static str, i32)| {
        let builder = ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .thread_name(move |_| name.into())
            .start_handler(move |_| lower_thread_priority(niceness));
        Ok(Arc::new(builder.build()?))
    };
    POOLS.into_iter().map(create_pool).collect()
}

/// Only Linux has a niceness for each thread. A failure costs latency under load and nothing else.
fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(niceness);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn queued_jobs_finish_when_the_thread_count_changes() {
        let (compute, (sender, receiver)) = (Compute::new(1).unwrap(), std::sync::mpsc::channel());
        let blocked_job = compute.run(Priority::Check, move || receiver.recv().unwrap());
        let queued_job = compute.run(Priority::Check, rayon::current_num_threads);
        let resize_pools = async {
            compute.set_thread_count(2).unwrap();
            sender.send(compute.run(Priority::Check, rayon::current_num_threads).await).unwrap();
        };
        assert_eq!(tokio::join!(biased; blocked_job, queued_job, resize_pools), (2, 1, ()));
    }

    #[tokio::test]
    async fn a_publication_job_has_the_priority_of_other_programs() {
        let (compute, read_niceness) = (Compute::new(1).unwrap(), || rustix::process::nice(0).unwrap());
        let publication_niceness = compute.run(Priority::Publication, read_niceness).await;
        assert_eq!(publication_niceness, read_niceness(), "the job yields to other programs");
        assert!(publication_niceness <= compute.run(Priority::Fetch, read_niceness).await, "{publication_niceness}");
    }
}
