//! The gate in front of a ledger that may be an old copy.
//!
//! A restored or recovered ledger looks valid from inside. Only a block that both operators sign in this term shows that
//! it has caught up. Until then the primary makes no claim about the latest state, deletes nothing and ends no drain.

use std::time::Duration;

use anyhow::{Result, bail};
use duet_control::TIMING;
use tokio::time::{Instant, sleep};

use super::term::PrimaryState;

/// After an election the gate usually opens within this time, which is below the timeout of every call.
const GATE_TIMEOUT: Duration = Duration::from_secs(1);

impl PrimaryState {
    /// Returns whether the ledger is known to have caught up in this term.
    pub(super) fn is_synchronized(&self) -> bool {
        let has_cosigned = self.cosigner.lock().is_synchronized();
        has_cosigned && self.scheduler.are_settings_known() && self.acks.find_missing_acks().is_none()
    }

    /// Succeeds if the ledger has caught up, and a quorum confirms that no other primary has continued it.
    pub(super) async fn confirm_synchronized(&self) -> Result<()> {
        if !self.is_synchronized() {
            let cause = self.acks.find_missing_acks().map_or_else(
                || "this primary has not yet co-signed a block with the other operator".to_owned(),
                |missing| missing.to_string(),
            );
            bail!("the ledger may be out of date: {cause}");
        }
        Ok(self.coordinator.replica.confirm_primary().await?)
    }

    /// Does the same as [`Self::confirm_synchronized`], but first waits a moment for the gate to open.
    pub(super) async fn wait_until_synchronized(&self) -> Result<()> {
        let deadline = Instant::now() + GATE_TIMEOUT;
        while !self.is_synchronized() && Instant::now() < deadline {
            sleep(TIMING.retry_delay).await;
        }
        self.confirm_synchronized().await
    }
}
