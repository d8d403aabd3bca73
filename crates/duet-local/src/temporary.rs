//! A directory for a cluster's keys and data that cannot outlive its owner.

use std::path::Path;
use std::process::Child;

use anyhow::{Context, Result};
use duet_config::spawn_watchdog;
use tempfile::TempDir;

/// The directory still exists only if its owner ended without running destructors. The nodes are then being killed too,
/// and can create files until they have ended, so it is removed twice.
const REMOVE_SCRIPT: &str = r#"if [ -e "$1" ]; then rm -rf -- "$1"; sleep 1; rm -rf -- "$1"; fi"#;

/// A new directory that is removed when it is dropped, or when this process ends in any other way, SIGKILL included.
pub struct TemporaryDirectory {
    /// Declared first, so that it is removed before the watchdog runs.
    directory: TempDir,
    watchdog: Watchdog,
}

struct Watchdog(Child);

impl TemporaryDirectory {
    /// Creates a directory in the system's directory for temporary files.
    pub fn create() -> Result<Self> {
        Self::create_in(&std::env::temp_dir())
    }

    /// Creates a directory in `parent`.
    pub fn create_in(parent: &Path) -> Result<Self> {
        let directory = TempDir::with_prefix_in("duet-cluster-", parent)
            .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        Ok(Self { watchdog: Watchdog(spawn_watchdog(REMOVE_SCRIPT, &[directory.path()])?), directory })
    }

    /// Returns the path of the directory.
    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    /// Cancels the removal.
    pub fn keep(&mut self) -> Result<()> {
        self.directory.disable_cleanup(true);
        Ok(self.watchdog.0.kill()?)
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // Waiting closes the standard input.
        let _ = self.0.wait();
    }
}
