//! The steps that every command for a co-signed change shares.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use duet_control::{ChangeStatus, TIMING};
use duet_server::{Admin, Approval, CosignedChange};
use tokio::time::{Instant, sleep};

use crate::status::list_change_facts;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The command stops waiting after this time. The approval stays.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the approval of `change` as the next change, unless this operator has approved another.
pub fn create_approval(status: &ChangeStatus, change: CosignedChange) -> Result<Approval> {
    let mut approval = Approval { sequence_number: status.agreed_count, change };
    if approval.abandons_blocks() {
        approval.sequence_number = 0;
    }
    let may_overtake = match approval.change {
        CosignedChange::Restore { .. } => false,
        CosignedChange::SetParameters(parameters) => {
            status.scheduled_round.is_none() && status.waiting_parameters != Some(parameters)
        }
        CosignedChange::Abandon(_) => true,
    };
    if let Some(scheduled) = status.scheduled_change.as_ref().filter(|_| !may_overtake) {
        bail!("the operators have agreed on a change that is not yet published ({scheduled}); see `duet status`");
    }
    if let Some(pending) = &status.own_approval {
        ensure!(
            pending.hash == approval.compute_hash(),
            "this operator has already approved another change ({}); run `duet withdraw` first",
            pending.description
        );
    }
    Ok(approval)
}

/// Waits for the publication of this operator's `approval`, unless that depends on the other administrator or on phones.
/// An abandonment applies at its agreement.
pub async fn report_outcome(admin: &Admin, approval: &Approval) -> Result<()> {
    println!("Approved: {}.", approval.change);
    let (hash, deadline) = (approval.compute_hash(), Instant::now() + PUBLICATION_TIMEOUT);
    // The other operator's approval may still be on its way.
    sleep(2 * TIMING.exchange_interval).await;
    let mut is_agreed = false;
    loop {
        let status = match approval.abandons_blocks() {
            true => admin.get_ledger_status().await?,
            false => admin.get_synchronized_status().await?,
        };
        let changes = &status.changes;
        // An operator signs only the change that it approves, so an approval that is still the latest is the agreed one.
        ensure!(
            is_agreed || changes.latest_approval_hash == Some(hash),
            "another command has withdrawn or replaced the approval ({}), or most coordinators have restarted; see `duet status`",
            approval.change
        );
        if approval.get_abandonment().is_some() && changes.own_approval.is_none() && status.is_synchronized {
            println!("Both operators have approved the abandonment, and it is in effect.");
            return Ok(());
        }
        is_agreed = changes.agreed_count > approval.sequence_number && approval.get_abandonment().is_none();
        if is_agreed && changes.is_published(approval.sequence_number) {
            println!("Both operators have approved the change, and it is published.");
            return Ok(());
        }
        let can_proceed = match is_agreed {
            true => {
                !(1..status.min_round_size).contains(&status.open_upload_count) || changes.scheduled_round.is_some()
            }
            false if changes.is_proposed || changes.own_approval.is_none() => true,
            false => {
                changes.deferral_reason.is_none()
                    && changes.peer_approval.as_ref().is_some_and(|peer| peer.hash == hash && !peer.is_deferred)
            }
        };
        if !can_proceed || Instant::now() >= deadline {
            list_change_facts(&status).iter().for_each(|(name, value)| println!("{name}: {value}."));
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}
