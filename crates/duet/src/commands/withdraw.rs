//! `duet withdraw`.

use anyhow::{Result, ensure};
use duet_server::Change;

use crate::operator::ConfigArgument;
use crate::runtime;

pub fn run(config: &ConfigArgument) -> Result<()> {
    runtime::block_on(async {
        let admin = config.open_admin()?;
        let changes = admin.get_synchronized_status().await?.changes;
        // A withdrawal that too few workers have stored is repeated without a pending approval.
        ensure!(
            changes.own_approval.is_some()
                || changes.latest_approval_hash.is_none() && changes.scheduled_change.is_none(),
            "this operator has no pending approval; a change that both operators have agreed on cannot be withdrawn"
        );
        let description = changes.own_approval.map(|approval| approval.description);
        admin.configure(Change::SetApproval(None)).await?;
        // The ledger has withdrawn whichever approval was pending, which is a later one if this one was used meanwhile.
        ensure!(
            admin.get_synchronized_status().await?.changes.agreed_count == changes.agreed_count,
            "both operators agreed on the change ({}) before the withdrawal took effect",
            description.as_deref().unwrap_or("see `duet status`")
        );
        match description {
            Some(description) => println!("Withdrew the approval: {description}."),
            None => println!("The latest approval is withdrawn, and the workers have stored the withdrawal."),
        }
        Ok(())
    })
}
