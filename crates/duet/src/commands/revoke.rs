//! `duet revoke`.

use std::path::PathBuf;

use anyhow::Result;

use crate::operator::ConfigArgument;

/// Revoke the TLS credentials that `duet rotate credentials` has replaced
///
/// Run it once every node has its new credential. It puts the revocation list into worker.pem, coordinator.pem and
/// admin.pem. A node that gets its file refuses the revoked credentials, and closes their connections.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  duet revoke\n  duet revoke backup/admin.pem")]
pub struct Arguments {
    /// Further credentials or certificates to revoke, such as those that version 0.2.2 or earlier replaced
    files: Vec<PathBuf>,
    #[command(flatten)]
    config: ConfigArgument,
}

pub fn run(Arguments { files, config }: Arguments) -> Result<()> {
    let revoked_count = config.open()?.revoke_credentials(&files)?;
    println!("Revoked certificates: {revoked_count}. Copy each credential to the nodes of its role.");
    println!("To have the other operator and phones refuse them too, run `duet init` and send the new profile.");
    Ok(())
}
