//! Keeps an operator that has lost its ledger from continuing one that is older than its last audit.
//!
//! `duet recover` leaves the audited height in one coordinator's directory. That coordinator is the first primary of the
//! new group, and copies the height to the settings, which the other coordinators and the workers then store too.

use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use duet_control::TIMING;
use duet_ledger::Command;

use super::term::PrimaryState;

/// The name of the file, which holds the height in decimal. The number is the format version.
const MIN_HEIGHT_FILE: &str = "min-height-v1";

/// Makes the stopped coordinator of `directory` refuse every ledger that ends before the block `height`.
pub fn write_min_height(directory: &Path, height: u64) -> Result<()> {
    let path = directory.join(MIN_HEIGHT_FILE);
    duet_io::replace_file(&path, &path.with_extension("tmp"), |file| writeln!(file, "{height}"))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Returns the value of [`write_min_height`], or 0 if there is none.
pub(super) fn read_min_height(directory: &Path) -> Result<u64> {
    let path = directory.join(MIN_HEIGHT_FILE);
    let read = || match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(0),
        result => Ok(result?.trim().parse()?),
    };
    read().with_context(|| format!("cannot read the height in {}", path.display()))
}

impl PrimaryState {
    /// Returns once the settings have this coordinator's minimum height.
    pub(super) async fn record_min_height(&self) {
        let min_height = self.coordinator.origin.min_height;
        while self.update_settings(|settings| settings.min_height = settings.min_height.max(min_height)).await.is_err()
        {
            tokio::time::sleep(TIMING.retry_delay).await;
        }
    }

    pub(super) fn get_min_height(&self) -> u64 {
        self.coordinator.read_ledger(|ledger| ledger.get_settings().min_height).max(self.coordinator.origin.min_height)
    }

    /// Fails if `command` adopts or continues a chain that ends before the minimum height.
    pub(super) fn check_min_height(&self, command: &Command) -> Result<()> {
        let (own_height, min_height) =
            (self.coordinator.read_chain(|chain| chain.get_next_height() - 1), self.get_min_height());
        let height = match command {
            Command::Adopt(checkpoint) => checkpoint.get_height(),
            Command::Append(_) | Command::Commit(_) => own_height,
            _ => return Ok(()),
        };
        ensure!(
            height >= min_height || self.approves_lost_blocks(),
            "the other operator's ledger ends at block {height}, but the audit checkpoint of `duet recover` has block {min_height}"
        );
        Ok(())
    }
}
