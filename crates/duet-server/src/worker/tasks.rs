//! Runs the tasks that the primary orders, a few of each kind at a time, and reports their end.

use std::sync::Arc;

use anyhow::Result;
use duet_control::{Event, Task};
use duet_ledger::BlobId;
use tokio::sync::Semaphore;

use super::Worker;

/// With the fan-in of a sum, this bounds the shards in memory during a reduce.
const MAX_BUILDS: usize = 8;
const MAX_RESTORES: usize = 4;

pub(super) struct TaskLimits {
    builds: Semaphore,
    restores: Semaphore,
}

impl Default for TaskLimits {
    fn default() -> Self {
        Self { builds: Semaphore::new(MAX_BUILDS), restores: Semaphore::new(MAX_RESTORES) }
    }
}

impl Worker {
    pub(super) async fn run_task(self: Arc<Self>, task: Task) {
        let result = match task {
            Task::Restore(id) => self.restore_blob(id).await,
            Task::Build { version, index, base_hash } => {
                let build = async {
                    let _permit = self.task_limits.builds.acquire().await?;
                    self.build_shard(version, index, base_hash).await
                };
                tokio::select! {
                    result = build => result,
                    _ = self.view.wait_for_status(|status| status.next_version > version) => Ok(()),
                }
            }
        };
        if let Err(error) = result {
            tracing::warn!(?task, error = format!("{error:#}"), "a task failed");
        }
        self.events.push(Event::TaskEnded(task), true);
    }

    async fn restore_blob(&self, id: BlobId) -> Result<()> {
        let _permit = self.task_limits.restores.acquire().await?;
        Ok(self.store.write(id, self.load_blob(id, &[]).await?).await?)
    }
}
