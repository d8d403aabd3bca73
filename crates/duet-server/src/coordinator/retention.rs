//! Has both operators co-sign the retention of an upgraded deployment, in which each had its own.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::TIMING;
use duet_ledger::{Chain, InheritedRetention, RetentionState};
use duet_protocol::{Party, Signed};

use super::term::PrimaryState;
use crate::api::SignRetention;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl PrimaryState {
    /// Returns once the chain has a co-signed retention, which that of a new deployment has from its first block.
    pub(super) async fn wait_for_retention(&self) {
        let policy = loop {
            if let Some(policy) = self.coordinator.read_chain(Chain::get_retention_policy) {
                break policy;
            }
            // A ledger that may be an old copy does not know what its operator retains.
            if self.coordinator.party == Party::Leader
                && self.is_synchronized()
                && let Err(error) = self.propose_inherited_retention().await
            {
                tracing::warn!(error = format!("{error:#}"), "cannot tell what the helper retained before the upgrade");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        if self.coordinator.policy.legacy_retention.is_some() {
            tracing::warn!(
                retention = %policy,
                "the retained_* keys of [policy] no longer have an effect: remove them, and change the retention with \
                 `duet parameters`"
            );
        }
    }

    pub(super) async fn handle_sign_retention(self: Arc<Self>, _: SignRetention) -> Result<Signed<RetentionState>> {
        Ok(self.sign_statement(self.coordinator.read_chain(Chain::derive_retention_state)))
    }

    async fn propose_inherited_retention(&self) -> Result<()> {
        let helper = self.coordinator.peer.call(SignRetention {}, TIMING.query_timeout).await?;
        let leader = self.coordinator.read_chain(Chain::derive_retention_state);
        self.proposer.lock().set_inherited_retention(InheritedRetention { leader, helper });
        self.proposer.wake_loop();
        Ok(())
    }
}
