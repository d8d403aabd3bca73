//! The work that goes on between the starts and ends of faults.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::NodeController;

/// A slow node runs for this long at a time: enough to answer a heartbeat, so that it does not look dead.
const SLOW_RUN_TIME: Duration = Duration::from_millis(2);
/// It is then stopped for this many times as long as it ran.
const SLOW_STOP_FACTOR: u32 = 99;
/// A busy machine prolongs a run, and a stop in proportion to it would turn the fault into a pause.
const MAX_STOP_TIME: Duration = Duration::from_secs(1);

/// Gives slow nodes their share of time, and returns when a node has ended by itself or cannot be simulated.
pub(crate) async fn supervise_nodes(controller: &Arc<NodeController>) -> Error {
    loop {
        let controller = controller.clone();
        let step = move || -> Result<_> {
            controller.restart_nodes()?;
            controller.run_slow_nodes(SLOW_RUN_TIME)
        };
        match spawn_blocking(step).await.unwrap_or_else(|error| Err(error.into())) {
            Ok(run_time) => sleep((run_time * SLOW_STOP_FACTOR).min(MAX_STOP_TIME)).await,
            Err(error) => return error,
        }
    }
}
