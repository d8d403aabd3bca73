//! `duet status`.

use anyhow::{Result, ensure};

use crate::operator::ConfigArgument;
use crate::runtime;
use crate::status::{Summary, explain_missing_primary};

/// Show this operator's rounds and nodes. Fails if it has no primary
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  duet status\n  duet status --json | jq .ledger.published_version")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(Arguments { config, json }: Arguments) -> Result<()> {
    let status = runtime::block_on(async { config.open_admin()?.get_status().await })?;
    let text = if json {
        serde_json::to_string(&status)? + "\n"
    } else {
        Summary::new(config.open()?.get_config().party, &status).to_string()
    };
    print!("{text}");
    ensure!(status.ledger.is_some(), explain_missing_primary(&status));
    Ok(())
}
