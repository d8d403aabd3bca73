//! `duet simulate-proxy`.

use anyhow::Result;

use crate::runtime;

/// A proxy mostly waits, and a large cluster has many.
const THREAD_COUNT: usize = 4;

/// Forward the traffic of some nodes for `duet simulate`, which starts this command itself
#[derive(clap::Args)]
#[command(hide = true, after_help = "Examples:\n  duet simulate-proxy < settings.json")]
pub struct Arguments {}

pub fn run(_: Arguments) -> Result<()> {
    runtime::run_until_signal(THREAD_COUNT, duet_sim::run_proxy()).map(drop)
}
