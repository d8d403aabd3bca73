//! A process that cleans up after this one, even if this one is killed.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// Starts a shell, in a new process group, that runs `script` with `arguments` at the end of its standard input.
///
/// The kernel closes that pipe however the launcher ends. It also sends SIGHUP to an orphaned group with a paused
/// member, which the watchdog must survive.
pub fn spawn_watchdog(script: &str, arguments: &[&Path]) -> Result<Child> {
    Command::new("/bin/sh")
        .args(["-c", &format!("trap '' HUP INT TERM; read -r line; {script}"), "duet-watchdog"])
        .args(arguments)
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .process_group(0)
        .spawn()
        .context("cannot start the watchdog, which needs /bin/sh")
}
