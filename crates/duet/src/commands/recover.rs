//! `duet recover`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use duet_server::PrimaryClient;
use duet_server::api::{ConfirmQuorum, GetHeight, GetReplicaStatus};
use duet_transport::{Client, Role, Side};

use crate::node::IdentityArguments;
use crate::runtime;

/// Longer than a primary without a quorum takes to give up.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// Rebuild this operator's ledger after most coordinators have lost their disks
///
/// Run it on one stopped coordinator, then start all coordinators. Once all of them run, they continue the newest replica
/// that is left, and copy any later blocks from the other operator. No acked upload is lost, because both ledgers hold
/// every co-signed block. The settings, such as a pause, come back from the workers.
#[derive(clap::Args)]
#[command(after_help = "Example:
  duet recover --address coordinator-0.leader.example:7400 --data-dir /var/lib/duet/coordinator")]
pub struct Arguments {
    #[command(flatten)]
    identity: IdentityArguments,
    /// Wait at most this long for the other operator's primary
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout_seconds: u32,
}

pub fn run(Arguments { identity, timeout_seconds }: Arguments) -> Result<()> {
    runtime::block_on(check_recovery(&identity, Duration::from_secs(timeout_seconds.into())))?;
    duet_consensus::recreate_group(&identity.bind_replica_directory()?)?;
    println!("Start this coordinator and all others. The recovery takes effect once all of them run.");
    Ok(())
}

/// Fails if the operator needs no recovery, or if neither operator has a ledger to continue.
async fn check_recovery(identity: &IdentityArguments, timeout: Duration) -> Result<()> {
    let operator = identity.config.open()?;
    let (config, deployment) = (operator.get_config(), operator.load_deployment()?);
    let client = Client::new(operator.load_tls(&deployment, Role::Coordinator)?, None);
    let mut has_replica = duet_consensus::has_store(&identity.data_dir);
    for address in config.coordinators.iter().filter(|address| **address != identity.address) {
        let Ok(status) = client.call(Side::Own, address, GetReplicaStatus {}, QUERY_TIMEOUT).await else { continue };
        if let Ok(Some(())) = client.call(Side::Own, address, ConfirmQuorum {}, QUERY_TIMEOUT).await {
            bail!("this operator needs no recovery, because {address} is its primary and has a quorum");
        }
        has_replica |= status.term > 0;
    }
    if has_replica {
        return Ok(());
    }
    let peer = PrimaryClient::new(client, Side::Peer, deployment.get_peer_profile(config.party).coordinators.clone());
    let check_peer_ledger = async {
        ensure!(peer.call_with_retry(GetHeight {}, timeout).await? > 0, "that ledger is empty");
        Ok(())
    };
    check_peer_ledger
        .await
        .context("no running coordinator has a replica, so the recovery needs the other operator's ledger")
}
