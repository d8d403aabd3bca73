//! `duet revoke`.

use std::path::PathBuf;

use anyhow::Result;

use crate::operator::ConfigArgument;

/// Revoke every TLS credential that was issued before the last `duet rotate credentials`
///
/// Run it once every node has its new credential. It puts the revocations into worker.pem, coordinator.pem and
/// admin.pem. A node that gets its file refuses the revoked credentials, and closes their connections.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  duet revoke\n  duet revoke backup/worker.pem")]
pub struct Arguments {
    /// Earlier credentials or certificates that the key directory has no record of, so that phones refuse them too
    files: Vec<PathBuf>,
    #[command(flatten)]
    config: ConfigArgument,
}

pub fn run(Arguments { files, config }: Arguments) -> Result<()> {
    let revoked_count = config.open()?.revoke_credentials(&files)?;
    println!(
        "Revoked all earlier credentials, {revoked_count} of them also for phones. Copy each credential to the nodes of its role."
    );
    println!("To have the other operator and phones refuse them too, run `duet init` and send the new profile.");
    Ok(())
}
