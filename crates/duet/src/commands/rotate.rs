//! `duet rotate`.

use std::time::SystemTime;

use anyhow::{Context, Result};
use duet_config::DEFAULT_CREDENTIAL_DAYS;
use duet_protocol::{Day, SealingKeyId};
use duet_server::Change;

use crate::operator::ConfigArgument;
use crate::runtime;

/// Replace this operator's HPKE key or its TLS credentials, with no downtime
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  duet rotate sealing-key\n  duet rotate credentials --days 90")]
pub struct Arguments {
    #[command(subcommand)]
    target: Target,
    #[command(flatten)]
    config: ConfigArgument,
}

#[derive(clap::Subcommand)]
enum Target {
    /// Advertise a new HPKE key now, as happens daily by itself. Earlier keys stay valid until they expire, within 3 days
    SealingKey {
        /// Also rewrite root.key, so that it cannot derive the expired keys that no round needs
        #[arg(long)]
        delete_expired: bool,
    },
    /// Write a new worker.pem, coordinator.pem and admin.pem. A node loads its replaced file by itself, and then refuses
    /// the earlier admin.pem
    Credentials {
        /// The validity of the certificates
        #[arg(long, default_value_t = DEFAULT_CREDENTIAL_DAYS, value_parser = clap::value_parser!(u32).range(1..))]
        days: u32,
    },
}

pub fn run(Arguments { target, config }: Arguments) -> Result<()> {
    match target {
        Target::SealingKey { delete_expired } => runtime::block_on(async {
            let admin = config.open_admin()?;
            admin.configure(Change::RotateSealingKey(SealingKeyId(rand::random()))).await?;
            let status = admin.get_ledger_status().await?;
            println!("Phones now get the sealing key {}.", status.sealing_key_id);
            if delete_expired {
                let first_needed = status.first_needed_key_expiry.context(
                    "no key was deleted, because a round may still need it; try again once the primary has run for a \
                     minute, has then published the open round, and reaches the other operator",
                )?;
                // Deleting a valid key would end the outboxes that use it, so this machine's clock must agree as well.
                let first_expiry = first_needed.min(Day::from_unix_time(SystemTime::UNIX_EPOCH.elapsed()?).add_days(1));
                // Coordinators with the old root.key still derive these keys, so the ledger must refuse them first.
                admin.configure(Change::DeleteSealingKeys(first_expiry)).await?;
                config.open()?.delete_sealing_keys(first_expiry)?;
                println!(
                    "Rewrote root.key. Replace every copy and backup of it, and restart the coordinators one at a time."
                );
            }
            anyhow::Ok(())
        })?,
        Target::Credentials { days } => {
            config.open()?.renew_credentials(days)?;
            println!("Wrote credentials that are valid for {days} days. Copy each to the nodes of its role.");
            println!("That revokes every earlier admin.pem. Then run `duet revoke` for the other two.");
        }
    }
    Ok(())
}
