//! Keeps an operator that has lost its ledger from continuing one that is older than its last audit.
//!
//! `duet recover` leaves the [`AuditedHead`] in one coordinator's directory. That coordinator is the first primary of the
//! new group, and copies it to the settings, which the other coordinators and the workers then store too.

use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use duet_control::TIMING;
use duet_ledger::{AuditedHead, Command, LostBlocks};
use duet_protocol::Version;

use super::term::PrimaryState;

/// The name of the file, which holds the height and the next version in decimal. The number is the format version.
const AUDITED_HEAD_FILE: &str = "audited-head-v1";

/// Makes the stopped coordinator of `directory` refuse every ledger that ends before `head`.
pub fn write_audited_head(directory: &Path, AuditedHead { height, next_version }: AuditedHead) -> Result<()> {
    let path = directory.join(AUDITED_HEAD_FILE);
    duet_io::replace_file(&path, &path.with_extension("tmp"), |file| writeln!(file, "{height} {next_version}"))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Returns the value of [`write_audited_head`], or the default if there is none.
pub(super) fn read_audited_head(directory: &Path) -> Result<AuditedHead> {
    let path = directory.join(AUDITED_HEAD_FILE);
    let read = || {
        let text = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return anyhow::Ok(AuditedHead::default()),
            result => result?,
        };
        let (height, next_version) = text.trim().split_once(' ').context("expected two numbers")?;
        Ok(AuditedHead { height: height.parse()?, next_version: Version(next_version.parse()?) })
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

impl PrimaryState {
    /// Returns once the settings have this coordinator's audited head.
    pub(super) async fn record_audited_head(&self) {
        let head = self.coordinator.origin.audited_head;
        while self.update_settings(|settings| settings.audited_head = settings.audited_head.max(head)).await.is_err() {
            tokio::time::sleep(TIMING.retry_delay).await;
        }
    }

    pub(super) fn get_audited_head(&self) -> AuditedHead {
        let recorded = self.coordinator.read_ledger(|ledger| ledger.get_settings().audited_head);
        recorded.max(self.coordinator.origin.audited_head)
    }

    /// Fails if `command` adopts or continues a chain that ends before the audited head.
    ///
    /// An abandonment of blocks is agreed on such a chain, so a pending approval lifts this check. The other operator can then
    /// extend that chain to any height, but it gains no version, because the scheduler sums no audited round.
    pub(super) fn check_audited_head(&self, command: &Command) -> Result<()> {
        let (height, next_version) = match command {
            Command::Adopt(checkpoint) => (checkpoint.get_next_height() - 1, checkpoint.get_next_version()),
            Command::Append(_) | Command::Commit(_) => {
                self.coordinator.read_chain(|chain| (chain.get_next_height() - 1, chain.get_next_version()))
            }
            _ => return Ok(()),
        };
        let result = self.check_position(height, next_version).context("the other operator's ledger is too old");
        result.or_else(|error| if self.approves_lost_blocks() { Ok(()) } else { Err(error) })
    }

    /// Fails if an abandonment of `blocks` would continue from before the audited head.
    pub(super) fn check_audited_continuation(&self, LostBlocks { block, model, .. }: &LostBlocks) -> Result<()> {
        self.check_position(block.height, Version(model.get_version().0.saturating_add(1)))
            .context("nothing is abandoned, because the running workers' records are too old")
    }

    fn check_position(&self, height: u64, next_version: Version) -> Result<()> {
        let audited = self.get_audited_head();
        ensure!(
            height >= audited.height,
            "the last block is {height}, but the audit checkpoint of `duet recover` has block {}",
            audited.height
        );
        ensure!(
            next_version >= audited.next_version,
            "version {next_version} would be published next, but the audit checkpoint of `duet recover` has version {}",
            audited.next_version.0 - 1
        );
        Ok(())
    }
}
