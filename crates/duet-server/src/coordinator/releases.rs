//! Refuses to continue a ledger that omits or contradicts a worker's [`Release`].

use anyhow::{Result, bail};
use duet_control::Release;
use duet_ledger::{Command, Ledger, Proposal};

use super::term::PrimaryState;

impl PrimaryState {
    /// Fails unless the ledger holds every reported release now, or would after `create_command()`. It precedes the
    /// commit of each block, so it first completes the ledger's records.
    pub(super) async fn check_block_releases(&self, create_command: impl FnOnce() -> Command) -> Result<()> {
        self.backfill_before_first_block().await;
        if self.scheduler.has_releases() { Ok(()) } else { self.check_releases(vec![create_command()]).await }
    }

    /// Helper: returns whether `proposal` is the next block, seals a round, and may have been in a ledger that is lost.
    pub(super) async fn may_have_released(&self, proposal: &Proposal) -> Result<bool> {
        let (height, open_round) =
            self.coordinator.read_chain(|chain| (chain.get_next_height(), chain.get_open_round()));
        if proposal.header.value.height != height || self.cosigner.lock().is_synchronized() {
            return Ok(false);
        }
        let ledger = self.apply_to_copy(vec![Command::Append(Box::new(proposal.clone()))]).await?;
        Ok(ledger.get_chain().get_open_round() > open_round)
    }

    /// Returns a copy of the ledger after `commands`.
    async fn apply_to_copy(&self, commands: Vec<Command>) -> Result<Ledger> {
        let mut ledger = self.coordinator.read_ledger(Ledger::clone);
        let apply = move || {
            for command in commands {
                ledger.validate(&command)?;
                ledger.apply(command)?;
            }
            anyhow::Ok(ledger)
        };
        duet_consensus::spawn_blocking(apply).await?
    }

    /// Fails unless a copy of the ledger holds every reported release after `commands`.
    pub(super) async fn check_releases(&self, commands: Vec<Command>) -> Result<()> {
        if self.approves_lost_blocks() {
            return Ok(());
        }
        let ledger = self.apply_to_copy(commands).await?;
        let scheduler = self.scheduler.lock();
        let omitted = scheduler.get_releases().iter().find(|release| !release.is_in_chain(ledger.get_chain()));
        let Some(Release { round, list_hash }) = omitted else { return Ok(()) };
        tracing::error!(%round, %list_hash, "the other operator's ledger omits or contradicts a released list");
        bail!("the ledger lacks the list {list_hash} of round {round}, whose totals were released")
    }
}
