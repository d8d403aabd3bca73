//! `duet seal`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_protocol::{Party, Round};
use duet_server::Admin;
use tokio::time::{sleep, timeout};

use crate::operator::ConfigArgument;
use crate::runtime;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Seal the leader's open round before it is full, and wait until it is published
///
/// Fails if the round has uploads, but fewer than the minimum that `duet status` shows. An empty round stays open.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  duet seal --config leader/duet.toml")]
pub struct Arguments {
    /// Fail if the round is not published within this time
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout_seconds: u32,
    #[command(flatten)]
    config: ConfigArgument,
}

pub fn run(Arguments { timeout_seconds, config }: Arguments) -> Result<()> {
    ensure!(config.open()?.get_config().party == Party::Leader, "only the leader seals rounds");
    let open_round = runtime::block_on(async {
        timeout(Duration::from_secs(timeout_seconds.into()), publish_open_round(&config.open_admin()?))
            .await
            .with_context(|| format!("the round was not published within timeout_seconds={timeout_seconds}"))?
    })?;
    println!("Every round before round {open_round} is published.");
    Ok(())
}

/// Returns the round that opens next, or the open round if it is empty.
async fn publish_open_round(admin: &Admin) -> Result<Round> {
    let mut status = admin.get_synchronized_status().await?;
    let next_round = Round(status.open_round.0 + u64::from(status.open_upload_count > 0));
    while status.published_version < Some(next_round.get_input_version()) {
        // A new primary does not know of an earlier request.
        if status.open_round < next_round {
            admin.seal_round(status.open_round).await?;
        }
        sleep(POLL_INTERVAL).await;
        status = admin.get_synchronized_status().await?;
    }
    Ok(next_round)
}
