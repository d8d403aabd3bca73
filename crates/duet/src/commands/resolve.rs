//! `duet resolve`.

use anyhow::Result;
use duet_control::Resolution;
use duet_protocol::Digest;

use crate::operator::ConfigArgument;
use crate::runtime;

/// Decide on a pending block that an earlier release may have acked, if `duet status` asks for that
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("resolution").required(true))]
#[command(after_help = "Example:\n  duet resolve --approve --config helper/duet.toml \\\n    \
    5f1c0e9a7b3d48c2a6e4f0918d7c3b5a2e6f4d8091b7a3c5e2d0f6489a1b3c7d")]
pub struct Arguments {
    /// The block's ID in `duet status`
    id: Digest,
    /// Keep the block's uploads, and apply its change
    #[arg(long, group = "resolution")]
    approve: bool,
    /// Discard the block. This can lose acked uploads if the helper's coordinators were restored, recovered or emptied
    #[arg(long, group = "resolution")]
    void: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

pub fn run(Arguments { id, void, config, .. }: Arguments) -> Result<()> {
    let resolution = if void { Resolution::Void } else { Resolution::Approve };
    runtime::block_on(async { config.open_admin()?.resolve_block(id, resolution).await })?;
    println!("The primary has the decision. Repeat this command if `duet status` shows the block again.");
    Ok(())
}
