//! `duet recover`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_config::Operator;
use duet_server::PrimaryClient;
use duet_server::api::GetHeight;
use duet_transport::{Client, Role, Side};

use crate::node::IdentityArguments;
use crate::runtime;

/// Rebuild this operator's ledger from the other operator's, after most coordinators have lost their disks
///
/// Run it on one stopped coordinator, then start that coordinator. The others join it with no restart. No acked upload
/// is lost, because both ledgers hold every co-signed block. Pauses, drains and the choice of sealing key are reset.
/// Nothing is changed unless the other operator confirms that it has the ledger.
#[derive(clap::Args)]
#[command(after_help = "Example:
  duet recover --address coordinator-0.leader.example:7400 --data-dir /var/lib/duet")]
pub struct Arguments {
    #[command(flatten)]
    identity: IdentityArguments,
    /// Wait at most this long for the other operator's primary
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout_seconds: u32,
}

pub fn run(Arguments { identity, timeout_seconds }: Arguments) -> Result<()> {
    let operator = identity.config.open()?;
    runtime::block_on(check_peer_ledger(&operator, Duration::from_secs(timeout_seconds.into())))
        .context("recovery discards this operator's remaining replicas, so it needs the other operator's ledger")?;
    duet_consensus::recreate_group(&identity.bind_replica_directory()?)?;
    println!("Start this coordinator and the others. They copy the ledger from the other operator.");
    Ok(())
}

/// Two empty ledgers would co-sign a new chain, without the uploads that the old one acked.
async fn check_peer_ledger(operator: &Operator, timeout: Duration) -> Result<()> {
    let deployment = operator.load_deployment()?;
    let client = Client::new(operator.load_tls(&deployment, Role::Coordinator)?, None);
    let addresses = deployment.get_peer_profile(operator.get_config().party).coordinators.clone();
    let height = PrimaryClient::new(client, Side::Peer, addresses).call_with_retry(GetHeight {}, timeout).await?;
    ensure!(height > 0, "that ledger is empty");
    Ok(())
}
