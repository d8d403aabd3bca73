//! Recovers the leader's device counts from another coordinator, because no snapshot holds them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use duet_protocol::Party;
use duet_transport::{Router, Side};
use tokio::time::sleep;

use super::Coordinator;
use crate::api::GetDeviceCounts;

/// A coordinator loses its counts when it restarts, and also when it installs a snapshot.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// The counts of 40 million devices have 160 MB.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);

impl Coordinator {
    pub(super) fn create_device_count_router(self: &Arc<Self>) -> Router {
        let replica = self.replica.clone();
        Router::new().route(move |GetDeviceCounts { start_height }| {
            let limiter = replica.read(|ledger| {
                let limiter = ledger.device_limiter.lock();
                (limiter.get_start_height() < start_height).then(|| limiter.clone())
            });
            std::future::ready(Ok(limiter))
        })
    }

    /// Replaces this coordinator's counts with those of any other that has counted from an earlier block.
    pub(super) async fn run_device_count_recovery(&self) -> Infallible {
        let mut addresses = self.deployment.get_profile(self.party).coordinators.clone();
        addresses.retain(|address| self.party == Party::Leader && *address != self.leadership.address);
        loop {
            futures::future::join_all(addresses.iter().map(|address| self.copy_device_counts(address))).await;
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn copy_device_counts(&self, address: &str) {
        let start_height = self.replica.read(|ledger| ledger.device_limiter.lock().get_start_height());
        if start_height == 0 {
            return;
        }
        let result = self.client.call(Side::Own, address, GetDeviceCounts { start_height }, CALL_TIMEOUT).await;
        let Ok(Some(mut copy)) = result else { return };
        self.replica.read(|ledger| {
            let mut limiter = ledger.device_limiter.lock();
            if copy.get_start_height() < limiter.get_start_height() {
                tracing::info!(source = address, "copied the device counts");
                copy.observe_ledger(&ledger.ledger);
                *limiter = copy;
            }
        });
    }
}
