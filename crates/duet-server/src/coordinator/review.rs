//! Keeps an operator from signing a block before its workers have brought their records, and the helper from signing one
//! whose files they lack.

use std::time::Duration;

use anyhow::{Result, ensure};
use duet_control::{Decision, Objection, list_block_blobs};
use duet_ledger::{BlockBody, Command, Proposal};
use duet_protocol::Party;
use tokio::time::{Instant, sleep};

use super::term::PrimaryState;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The leader repeats a call that ends without a decision.
const DECISION_TIMEOUT: Duration = Duration::from_secs(2);

impl PrimaryState {
    /// Returns once the settings that could forbid `body` are known. A restored ledger can lack a pause.
    /// Submissions need no case here, because they come from the leader's workers, and
    /// [`Self::wait_for_blobs`] waits for one of the helper's.
    pub(super) async fn wait_for_settings(&self, body: &BlockBody) -> Result<()> {
        let is_approval_known = wait_for_condition(|| body.agreement.is_none() || self.is_approval_known()).await;
        ensure!(is_approval_known, "a change awaits the approval's copies at a majority of the coordinators");
        let has_copy_count_records = || {
            let scheduler = self.scheduler.lock();
            scheduler.count_workers() >= self.coordinator.policy.copy_count || self.acks.has_worker_records(&scheduler)
        };
        wait_for_workers(|| body.seal.is_none() || has_copy_count_records()).await?;
        wait_for_workers(|| body.get_abandonment().is_none() || self.acks.has_worker_records(&self.scheduler.lock()))
            .await?;
        let needs_report = body.seal.is_some() && self.coordinator.party == Party::Leader;
        ensure!(!needs_report || self.cosigner.lock().has_pause_report(), "a seal awaits the helper's status");
        Ok(())
    }

    /// Returns once [`AckTracker::has_worker_records`](super::acks::AckTracker::has_worker_records) holds.
    pub(super) async fn wait_for_worker_records(&self) -> Result<()> {
        wait_for_workers(|| self.acks.has_worker_records(&self.scheduler.lock())).await
    }

    /// Returns this operator's `objection` if it voids `body`, and fails while that block must wait.
    pub(super) fn review_objection(&self, body: &BlockBody, objection: Objection) -> Result<Objection> {
        let mut cosigner = self.cosigner.lock();
        let decision = self.coordinator.read_chain(|chain| cosigner.review_objection(chain, body, objection));
        ensure!(
            decision != Decision::Wait,
            "an earlier release may have acked the pending block, but {objection}; see `duet status` at the {}",
            format!("{:?}", self.coordinator.party).to_lowercase()
        );
        Ok(objection)
    }

    /// Returns once the helper may sign `proposal`. The error is an [`Objection`] if its files are missing.
    pub(super) async fn wait_for_blobs(&self, proposal: &Proposal) -> Result<()> {
        if !self.cosigner.lock().needs_review(self.get_time()) {
            return Ok(());
        }
        let (coordinator, copy) = (self.coordinator.clone(), proposal.clone());
        let list_blobs = move || {
            coordinator.read_ledger(|ledger| {
                ledger.validate(&Command::Append(Box::new(copy.clone())))?;
                let chain = ledger.get_chain();
                anyhow::Ok(list_block_blobs(chain, &copy.body, &chain.execute(&copy.body)))
            })
        };
        let blobs = duet_consensus::spawn_blocking(list_blobs).await??;
        let (header, deadline) = (&proposal.header.value, Instant::now() + DECISION_TIMEOUT);
        loop {
            let decision = {
                let scheduler = self.scheduler.lock();
                self.cosigner.lock().review_blobs(self.get_time(), header, &blobs, &scheduler)
            };
            match decision {
                Decision::Refuse(objection) if self.scheduler.has_releases() => return Err(objection.into()),
                Decision::Sign | Decision::Refuse(_) => return Ok(()),
                Decision::Wait => sleep(POLL_INTERVAL).await,
            }
            ensure!(Instant::now() < deadline, "the helper is still copying the files of block {}", header.height);
        }
    }
}

/// Fails unless `have_registered` returns true within `DECISION_TIMEOUT`.
async fn wait_for_workers(have_registered: impl Fn() -> bool) -> Result<()> {
    let have_registered = wait_for_condition(have_registered).await;
    ensure!(have_registered, "an operator decides on this block once its workers have registered");
    Ok(())
}

/// Returns whether `condition` holds within `DECISION_TIMEOUT`.
async fn wait_for_condition(condition: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + DECISION_TIMEOUT;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        sleep(POLL_INTERVAL).await;
    }
    true
}
