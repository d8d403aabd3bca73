//! `duet withdraw`.

use anyhow::{Context, Result, ensure};

use crate::operator::ConfigArgument;
use crate::runtime;

pub fn run(config: &ConfigArgument) -> Result<()> {
    runtime::block_on(async {
        let admin = config.open_admin()?;
        // A ledger that lacks acked blocks can hold the approval that abandons them.
        let status = admin.get_ledger_status().await?;
        let is_old = !status.is_synchronized && status.changes.own_approval.is_some();
        let get_status =
            async || if is_old { admin.get_ledger_status().await } else { admin.get_synchronized_status().await };
        let changes = get_status().await?.changes;
        // An earlier withdrawal may have reached too few coordinators, so this one is sent in any case.
        admin.withdraw_approval().await?;
        let approval = changes.own_approval.context(
            "this operator has no pending approval; a change that both operators have agreed on cannot be withdrawn",
        )?;
        // The primary has withdrawn whichever approval was pending, which is a later one if this one was used meanwhile.
        ensure!(
            get_status().await?.changes.agreed_count == changes.agreed_count,
            "both operators agreed on the change ({}) before the withdrawal took effect",
            approval.description
        );
        println!("Withdrew the approval: {}.", approval.description);
        Ok(())
    })
}
