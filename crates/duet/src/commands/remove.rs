//! `duet remove`.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};

use super::drain::check_draining;
use crate::operator::ConfigArgument;
use crate::runtime;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The primary notices a stopped worker after one `worker_timeout_ms`. The others cover a busy primary.
const WORKER_TIMEOUT_COUNT: u32 = 3;
/// A new primary of a large operator waits this long for its workers.
const MIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Forget a worker that was drained and stopped, so that its address can be used again
#[derive(clap::Args)]
#[command(after_help = "Example:\n  duet remove worker-7.leader.example:7400")]
pub struct Arguments {
    /// The worker's address, as `duet status` shows it
    address: String,
    #[command(flatten)]
    config: ConfigArgument,
}

pub fn run(Arguments { address, config }: Arguments) -> Result<()> {
    let worker_timeout = Duration::from_millis(config.open()?.get_config().policy.worker_timeout_ms);
    runtime::block_on(async {
        let admin = config.open_admin()?;
        let workers = admin.get_ledger_status().await?.workers;
        let message = format!("{address} is still running; run `duet drain {address}` and stop it first");
        ensure!(workers.iter().all(|worker| worker.info.address != address || worker.is_draining), message);
        check_draining(&admin, &address).await?;
        let deadline = Instant::now() + (WORKER_TIMEOUT_COUNT * worker_timeout).max(MIN_TIMEOUT);
        while !admin.remove_worker(&address).await? {
            ensure!(Instant::now() < deadline, message);
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    })?;
    println!("Removed {address}.");
    Ok(())
}
