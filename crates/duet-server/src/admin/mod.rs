//! The calls of an operator's administrator.

mod abandonment;
mod catalog;
mod changes;
mod distribution;
mod model;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use duet_ledger::{BlobId, Change, Manifest, RetainedModel};
use duet_protocol::{
    Deployment, Geometry, Party, Payload, Round, SignedVersion, UploadId, Version, VersionRecord, decode_list,
    hash_bytes,
};
use duet_transport::{Client, Side};
use serde::Serialize;

pub use self::catalog::{CatalogOutcome, CatalogRequest};
pub use self::changes::{Restore, RestoreEncoder};
pub use self::model::{InitialModel, ModelReader};
use crate::PrimaryClient;
use crate::api::{
    Configure, ConfirmLedger, FindLostData, GetHead, GetLedgerStatus, GetManifest, GetReplicaStatus, GetVersion,
    LedgerStatus, ListModels, LocateBlob, ReadBlob, RemoveWorker, ResolveBlock, SealRound,
};

/// For queries that are polled.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Outlasts an election.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The number of shards in transit.
const TRANSFER_CONCURRENCY: usize = 16;

/// The state of one operator's nodes.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// Each coordinator, in the order of the profile.
    pub coordinators: Vec<CoordinatorStatus>,
    /// The primary's view, if there is a primary.
    pub ledger: Option<LedgerStatus>,
    /// The validity periods and the RPC versions that have made one of the caller's own handshakes fail.
    #[serde(rename = "certificate_problems")]
    pub handshake_problems: Vec<String>,
    /// What the running nodes of both operators lack, in words.
    pub lost_data: Option<String>,
}

/// The state of one coordinator.
#[derive(Clone, Debug, Serialize)]
pub struct CoordinatorStatus {
    /// Its `host:port`.
    pub address: String,
    /// Its view of the Raft group, if it answered.
    pub replica: Option<duet_consensus::ReplicaStatus>,
    /// Why it did not answer.
    pub error: Option<String>,
}

/// The primary's answer that it does not have a version. For a published version, a retry gives the same answer.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum MissingVersionError {
    /// It has no signed record of the version.
    #[error("version {0} is not published, or is past retained_lists and retained_list_days")]
    Record(Version),
    /// It has published the version, but no longer has the rows.
    #[error("the model of version {0} is past retained_models")]
    Model(Version),
}

/// A client of one operator's nodes.
#[derive(Clone)]
pub struct Admin {
    client: Client,
    primary: Arc<PrimaryClient>,
    deployment: Deployment,
    party: Party,
}

impl Admin {
    /// Returns a client of `party`. `client` must hold that operator's admin credential.
    pub fn new(client: Client, deployment: Deployment, party: Party) -> Self {
        let primary = PrimaryClient::new(client.clone(), Side::Own, deployment.get_profile(party).coordinators.clone());
        Self { client, primary: primary.into(), deployment, party }
    }

    /// Returns the latest published version. The answer is linearizable, so it never goes back.
    pub async fn get_head(&self) -> Result<Option<SignedVersion>> {
        Ok(self.primary.call(GetHead {}, QUERY_TIMEOUT).await?)
    }

    /// Returns whatever the nodes that answer know.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        let get_coordinator = async |address: &String| {
            let result = self.client.call(Side::Own, address, GetReplicaStatus {}, QUERY_TIMEOUT).await;
            let error = result.as_ref().err().map(ToString::to_string);
            CoordinatorStatus { address: address.clone(), replica: result.ok(), error }
        };
        let addresses = &self.deployment.get_profile(self.party).coordinators;
        let (coordinators, ledger, lost_data) = tokio::join!(
            futures::future::join_all(addresses.iter().map(get_coordinator)),
            self.get_ledger_status(),
            self.primary.call(FindLostData { skips_new_primary: true }, QUERY_TIMEOUT)
        );
        Ok(ClusterStatus {
            lost_data: lost_data.ok().flatten().map(|data| data.to_string()),
            coordinators,
            ledger: ledger.ok(),
            handshake_problems: self.client.list_handshake_problems(),
        })
    }

    /// Returns the primary's view. Unlike [`Admin::get_status`], it does not wait for the other coordinators.
    pub async fn get_ledger_status(&self) -> Result<LedgerStatus> {
        Ok(self.primary.call_with_retry(GetLedgerStatus {}, QUERY_TIMEOUT).await?)
    }

    /// Returns the primary's view once its ledger has caught up. A command must not act on any other, or report from it.
    pub async fn get_synchronized_status(&self) -> Result<LedgerStatus> {
        let deadline = tokio::time::Instant::now() + CALL_TIMEOUT;
        loop {
            let status = self.get_ledger_status().await?;
            if status.is_synchronized {
                return Ok(status);
            }
            let cause = status.refusal.unwrap_or_default();
            ensure!(tokio::time::Instant::now() < deadline, "the ledger may be out of date: {cause}");
            tokio::time::sleep(duet_control::TIMING.exchange_interval).await;
        }
    }

    /// Returns the `host:port` of the primary, confirmed by a quorum during the call.
    pub async fn find_primary(&self) -> Result<String> {
        self.get_head().await?;
        tokio::time::timeout(QUERY_TIMEOUT, self.primary.find_primary()).await.context("no primary")
    }

    /// Returns the verified record of a published version.
    pub async fn get_version(&self, version: Version) -> Result<SignedVersion> {
        let signed = self.primary.call_with_retry(GetVersion { version }, CALL_TIMEOUT).await?;
        let signed = signed.ok_or(MissingVersionError::Record(version))?;
        signed.verify(&self.deployment)?;
        Ok(signed)
    }

    /// Returns the list of a published round from this operator's workers, verified against its record.
    pub async fn download_list(&self, round: Round) -> Result<Vec<UploadId>> {
        let hash = self.get_version(round.get_output_version()).await?.record.list.hash;
        Ok(decode_list(&self.download_blob(BlobId::List { round, hash }).await?)?)
    }

    /// Returns the same client, which cuts the parts of operator updates for the shards of `geometry`.
    pub fn with_geometry(&self, geometry: Geometry) -> Result<Self> {
        Ok(Self { deployment: self.deployment.with_geometry(geometry)?, ..self.clone() })
    }

    async fn get_model(&self, version: Version) -> Result<(VersionRecord, Arc<Manifest>)> {
        let model = self.primary.call_with_retry(GetManifest { version }, CALL_TIMEOUT).await?;
        let Some(model) = model else {
            let is_published = self.get_head().await?.is_some_and(|head| head.record.version > version);
            bail!(if is_published {
                MissingVersionError::Model(version)
            } else {
                MissingVersionError::Record(version)
            });
        };
        ensure!(model.get_version() == version, "the manifest does not match version {version}");
        Ok((model.get_record().clone(), model.verify_manifest(&self.deployment)?.clone()))
    }

    /// Returns the versions that [`Admin::download_model`] can return, oldest first.
    pub async fn list_models(&self) -> Result<Vec<RetainedModel>> {
        let mut models = self.list_retained_models().await?;
        models.retain(|model| !model.is_incomplete);
        Ok(models)
    }

    /// Returns [`Admin::list_models`] together with the incomplete models, so the last one is always the latest.
    pub async fn list_retained_models(&self) -> Result<Vec<RetainedModel>> {
        Ok(self.primary.call_with_retry(ListModels {}, CALL_TIMEOUT).await?)
    }

    /// Changes a setting.
    pub async fn configure(&self, change: Change) -> Result<()> {
        Ok(self.primary.call_with_retry(Configure { change }, CALL_TIMEOUT).await?)
    }

    /// Ends the drain of the worker at `address` if that worker is known to have stopped, and returns whether it is.
    pub async fn remove_worker(&self, address: &str) -> Result<bool> {
        Ok(self.primary.call_with_retry(RemoveWorker { address: address.into() }, CALL_TIMEOUT).await?)
    }

    /// Leader: continues the ledgers, although both are restored or empty. It fails if a worker shows that they lack an ack.
    pub async fn confirm_ledger(&self) -> Result<()> {
        Ok(self.primary.call_with_retry(ConfirmLedger {}, CALL_TIMEOUT).await?)
    }

    /// Decides on the block `id`, which an earlier release may have acked and which this operator objects to.
    pub async fn resolve_block(&self, id: duet_protocol::Digest, resolution: duet_control::Resolution) -> Result<()> {
        Ok(self.primary.call_with_retry(ResolveBlock { id, resolution }, CALL_TIMEOUT).await?)
    }

    /// Asks the leader to seal `round`, unless it is already sealed. It fails if the round is below the minimum size.
    pub async fn seal_round(&self, round: Round) -> Result<()> {
        Ok(self.primary.call(SealRound { round }, CALL_TIMEOUT).await?)
    }

    async fn download_blob(&self, id: BlobId) -> Result<Payload> {
        let mut errors = Vec::new();
        for holder in self.primary.call_with_retry(LocateBlob { id }, CALL_TIMEOUT).await? {
            match self
                .client
                .call(Side::Own, &holder.address, ReadBlob { id, searches_operator: false }, CALL_TIMEOUT)
                .await
            {
                Ok(bytes) if hash_bytes(&bytes) == id.get_hash() => return Ok(bytes),
                Ok(_) => errors.push(format!("{} sent bytes with another hash", holder.address)),
                Err(error) => errors.push(error.to_string()),
            }
        }
        bail!("no worker has a readable copy of {id:?}: {errors:?}")
    }
}
