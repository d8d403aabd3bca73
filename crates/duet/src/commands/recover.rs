//! `duet recover`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use duet_ledger::AuditedHead;
use duet_protocol::Version;
use duet_server::PrimaryClient;
use duet_server::api::{ConfirmQuorum, GetHeight, GetReplicaStatus};
use duet_transport::{Client, Role, Side};

use super::audit::read_checkpoint;
use crate::node::IdentityArguments;
use crate::runtime;

/// Longer than a primary without a quorum takes to give up.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// Rebuild this operator's ledger after most coordinators have lost their disks
///
/// Run it on one stopped coordinator, then start all coordinators. Once all of them run, they continue the newest replica
/// that is left, and copy any later blocks from the other operator. No acked upload is lost, because both ledgers hold
/// every co-signed block. The settings, such as a pause, come back from the workers.
///
/// Also run it on each coordinator whose whole volume was restored from a snapshot, which a coordinator cannot detect.
#[derive(clap::Args)]
#[command(after_help = "Example:
  duet recover --address coordinator-0.leader.example:7400 --data-dir /var/lib/duet/coordinator --checkpoint audit.json")]
pub struct Arguments {
    #[command(flatten)]
    identity: IdentityArguments,
    /// Refuse a ledger that is older than this file of `duet audit --checkpoint`. If no coordinator has a replica, either
    /// this or --trust-peer is required
    #[arg(long, value_name = "FILE", conflicts_with = "trust_peer")]
    checkpoint: Option<PathBuf>,
    /// Accept the other operator's ledger without a checkpoint. If the workers' disks are lost too, that operator can offer
    /// an old ledger, and get a second total of a round
    #[arg(long)]
    trust_peer: bool,
    /// Wait at most this long for the other operator's primary
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout_seconds: u32,
}

pub fn run(Arguments { identity, checkpoint, trust_peer, timeout_seconds }: Arguments) -> Result<()> {
    let audited_head = checkpoint.map(|path| read_audited_head(&identity, &path)).transpose()?;
    let timeout = Duration::from_secs(timeout_seconds.into());
    let min_height = audited_head.map(|head| head.height).or(trust_peer.then_some(0));
    runtime::block_on(check_recovery(&identity, min_height, timeout))?;
    let options = identity.bind_replica_directory()?;
    duet_consensus::recreate_group(&options)?;
    if let Some(head) = audited_head {
        duet_server::write_audited_head(&options.directory, head)?;
    }
    if duet_consensus::has_store(&options.directory) {
        duet_server::declare_restore(&options.directory)?;
    }
    println!("Start this coordinator and all others. The recovery takes effect once all of them run.");
    Ok(())
}

/// Returns the co-signed block and version in the audit checkpoint at `path`.
fn read_audited_head(identity: &IdentityArguments, path: &Path) -> Result<AuditedHead> {
    let (head, deployment) = (read_checkpoint(path)?, identity.config.open()?.load_deployment()?);
    head.verify(&deployment).with_context(|| format!("{} is not a checkpoint of this deployment", path.display()))?;
    Ok(AuditedHead { height: head.header.header.height, next_version: Version(head.record.version.0 + 1) })
}

/// Fails if the operator needs no recovery, or if neither operator has a ledger to continue. The other operator's ledger
/// is continued only if there is a `min_height` for it.
async fn check_recovery(identity: &IdentityArguments, min_height: Option<u64>, timeout: Duration) -> Result<()> {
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
    let min_height = min_height.context(
        "no running coordinator has a replica, so this operator cannot tell whether the other operator's ledger is the \
         latest; give --checkpoint with the latest file of `duet audit --checkpoint`, or --trust-peer",
    )?;
    let peer = PrimaryClient::new(client, Side::Peer, deployment.get_peer_profile(config.party).coordinators.clone());
    let check_peer_ledger = async {
        let height = peer.call_with_retry(GetHeight {}, timeout).await?;
        ensure!(height > 0, "that ledger is empty");
        ensure!(height >= min_height, "that ledger ends at block {height}, but --checkpoint has block {min_height}");
        Ok(())
    };
    check_peer_ledger
        .await
        .context("no running coordinator has a replica, so the recovery needs the other operator's ledger")
}
