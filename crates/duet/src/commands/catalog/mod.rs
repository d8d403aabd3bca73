//! `duet catalog`.

mod boundary;
mod grow;
mod tracks;

use anyhow::Result;

pub(super) use self::boundary::review_boundary;
use crate::operator::ConfigArgument;
use crate::runtime;

/// Change the catalog of tracks while rounds run
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  duet catalog grow 2100000 --config leader/duet.toml\n  \
    duet catalog add new-tracks.npy --config leader/duet.toml > rows.txt\n  \
    duet catalog remove --rows 7,100-199 --config leader/duet.toml")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Append unassigned rows of zeros to the model, once both operators have run this
    ///
    /// The larger catalog is published as a new version, after the open round. That round is sealed as soon as it has its
    /// minimum size. Uploads that are not acked by then expire, and their phones train again. A catalog never shrinks.
    Grow(grow::Arguments),
    /// Seed the next unassigned rows from an embedding file, and print those rows, one a line
    ///
    /// Only the leader runs this, and no session expires. Repeated with the same file, it prints the same rows and adds nothing.
    /// A file of only zeros gets new rows each time, unless --batch-id names its batch.
    Add(tracks::AddArguments),
    /// Keep tracks out of recommendations and training, for good
    ///
    /// Only the leader runs this, and no session expires. The rows keep their sums, and are not assigned again.
    Remove(tracks::RemoveArguments),
}

pub fn run(Arguments { config, action }: Arguments) -> Result<()> {
    match action {
        Action::Grow(arguments) => runtime::block_on(grow::run(&config, arguments)),
        Action::Add(arguments) => runtime::block_on(tracks::add_tracks(&config, arguments)),
        Action::Remove(arguments) => runtime::block_on(tracks::remove_tracks(&config, arguments)),
    }
}
