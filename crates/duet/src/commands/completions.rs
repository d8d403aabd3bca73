//! `duet completions`.

use anyhow::Result;
use clap::CommandFactory;

/// Print a shell's completion script
#[derive(clap::Args)]
#[command(after_help = "Example:\n  duet completions bash > ~/.local/share/bash-completion/completions/duet")]
pub struct Arguments {
    /// The shell that loads the script
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments) -> Result<()> {
    // The generator panics on a write error, such as a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::CommandLine::command(), "duet", &mut script);
    print!("{}", String::from_utf8(script)?);
    Ok(())
}
