//! `duet catalog`.

mod grow;

use anyhow::Result;

use crate::operator::ConfigArgument;
use crate::runtime;

/// Change the catalog of tracks while rounds run
#[derive(clap::Args)]
#[command(after_help = "Example:\n  duet catalog grow 2100000 --config leader/duet.toml")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Append rows of zeros to the model, once both operators have run this
    ///
    /// The larger catalog is published as a new version, after the open round. That round is sealed as soon as it has its
    /// minimum size. Uploads that are not acked by then expire, and their phones train again. A catalog never shrinks.
    Grow(grow::Arguments),
}

pub fn run(Arguments { config, action }: Arguments) -> Result<()> {
    match action {
        Action::Grow(arguments) => runtime::block_on(grow::run(&config, arguments)),
    }
}
