//! `duet confirm-ledger`.

use anyhow::Result;

use crate::operator::ConfigArgument;
use crate::runtime;

pub fn run(config: &ConfigArgument) -> Result<()> {
    runtime::block_on(async {
        let admin = config.open_admin()?;
        admin.confirm_ledger().await?;
        println!("The ledger continues at block {}.", admin.get_synchronized_status().await?.height);
        Ok(())
    })
}
