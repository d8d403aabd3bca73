//! `duet withdraw`.

use anyhow::{Context, Result, ensure};
use duet_server::Change;

use crate::operator::ConfigArgument;
use crate::runtime;

pub fn run(config: &ConfigArgument) -> Result<()> {
    runtime::block_on(async {
        let admin = config.open_admin()?;
        let changes = admin.get_synchronized_status().await?.changes;
        // A restored ledger can lack an approval that only stopped workers know, so the withdrawal is committed in any case.
        admin.configure(Change::SetApproval(None)).await?;
        let approval = changes.own_approval.context(
            "this operator has no pending approval; a change that both operators have agreed on cannot be withdrawn",
        )?;
        // The ledger has withdrawn whichever approval was pending, which is a later one if this one was used meanwhile.
        ensure!(
            admin.get_synchronized_status().await?.changes.agreed_count == changes.agreed_count,
            "both operators agreed on the change ({}) before the withdrawal took effect",
            approval.description
        );
        println!("Withdrew the approval: {}.", approval.description);
        Ok(())
    })
}
