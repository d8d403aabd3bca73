//! Refuses to continue a ledger that omits or contradicts a worker's [`Release`].

use anyhow::{Result, bail};
use duet_control::Release;
use duet_ledger::{Command, Ledger};

use super::term::PrimaryState;

impl PrimaryState {
    /// Fails unless the ledger holds every reported release now, or would after `create_command()`.
    pub(super) async fn check_block_releases(&self, create_command: impl FnOnce() -> Command) -> Result<()> {
        if self.has_releases() { Ok(()) } else { self.check_releases(vec![create_command()]).await }
    }

    /// Returns whether the ledger holds every reported release.
    pub(super) fn has_releases(&self) -> bool {
        let scheduler = self.scheduler.lock();
        self.coordinator.read_chain(|chain| scheduler.get_releases().iter().all(|release| release.is_in_chain(chain)))
    }

    /// Waits until the running workers have reported their releases.
    pub(super) async fn wait_for_releases(&self) {
        let deadline = self.scheduler.lock().get_registration_deadline();
        tokio::time::sleep(deadline.saturating_sub(self.get_time())).await;
    }

    /// Fails unless a copy of the ledger holds every reported release after `commands`.
    pub(super) async fn check_releases(&self, commands: Vec<Command>) -> Result<()> {
        let mut ledger = self.coordinator.read_ledger(Ledger::clone);
        let apply = move || {
            for command in commands {
                ledger.validate(&command)?;
                ledger.apply(command)?;
            }
            anyhow::Ok(ledger)
        };
        let ledger = duet_consensus::spawn_blocking(apply).await??;
        let scheduler = self.scheduler.lock();
        let omitted = scheduler.get_releases().iter().find(|release| !release.is_in_chain(ledger.get_chain()));
        let Some(Release { round, list_hash }) = omitted else { return Ok(()) };
        tracing::error!(%round, %list_hash, "the other operator's ledger omits or contradicts a released list");
        bail!("the ledger lacks the list {list_hash} of round {round}, whose totals were released")
    }
}
