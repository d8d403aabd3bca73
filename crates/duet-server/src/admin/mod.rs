//! The calls of an operator's administrator.

mod abandonment;
mod catalog;
mod changes;
mod distribution;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use duet_dpf::Row;
use duet_ledger::{BlobId, Change, Manifest, RetainedModel};
use duet_protocol::{
    Deployment, Geometry, Party, Payload, Round, SignedVersion, UploadId, Version, VersionRecord, decode_list,
    hash_bytes,
};
use duet_transport::{Client, Side};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

pub use self::catalog::{CatalogOutcome, CatalogRequest};
pub use self::changes::Restore;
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

    /// Returns the rows of a published version from this operator's workers, verified against its record.
    pub async fn download_model(&self, version: Version) -> Result<Vec<Row>> {
        let (record, manifest) = self.get_model(version).await?;
        self.download_shards(&record, &manifest).await
    }

    /// Returns the verified record of a version whose model is retained, even if its list no longer is.
    pub async fn get_model_record(&self, version: Version) -> Result<VersionRecord> {
        Ok(self.get_model(version).await?.0)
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

    async fn download_shards(&self, record: &VersionRecord, manifest: &Manifest) -> Result<Vec<Row>> {
        let mut rows: Vec<Row> = bytemuck::zeroed_vec(record.get_geometry(&self.deployment).row_count as usize);
        let mut remainder: &mut [u8] = bytemuck::cast_slice_mut(&mut rows);
        let downloads: Vec<_> =
            BlobId::list_shards(record.version, &manifest.shards).map(|id| self.download_blob(id)).collect();
        let mut shards = stream::iter(downloads).buffered(TRANSFER_CONCURRENCY);
        while let Some(shard) = shards.try_next().await? {
            remainder.split_off_mut(..shard.len()).context("the shards exceed the catalog")?.copy_from_slice(&shard);
        }
        Ok(rows)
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

    /// Gives this operator's workers the version 0 that the deployment's `initial_model_hash` names.
    pub async fn import_model(&self, rows: &[Row]) -> Result<()> {
        let parameters = self.deployment.get_first_parameters();
        let expected_hash = parameters.initial_model_hash.context("the deployment has no initial_model_hash")?;
        let shards = split_shards(parameters, rows)?;
        let manifest: Vec<_> = shards.iter().map(|shard| hash_bytes(shard)).collect();
        let model_hash = VersionRecord::compute_model_hash(&manifest);
        ensure!(
            model_hash == expected_hash,
            "the model has hash {model_hash}, expected initial_model_hash={expected_hash}"
        );
        let LedgerStatus { published_version, .. } =
            self.primary.call_with_retry(GetLedgerStatus {}, CALL_TIMEOUT).await?;
        if let Some(version) = published_version.filter(|&version| version > Version(0)) {
            anyhow::bail!("version {version} is already published, and an import can only provide version 0");
        }
        self.distribute_blobs(BlobId::list_shards(Version(0), &manifest).zip(shards).collect()).await
    }

    /// Returns the `initial_model_hash` of a deployment with `parameters` that starts from `rows`.
    pub fn compute_model_hash(parameters: &duet_protocol::Parameters, rows: &[Row]) -> Result<duet_protocol::Digest> {
        let manifest: Vec<_> = split_shards(parameters, rows)?.into_iter().map(hash_bytes).collect();
        Ok(VersionRecord::compute_model_hash(&manifest))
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

fn split_shards<'a>(parameters: &duet_protocol::Parameters, rows: &'a [Row]) -> Result<Vec<&'a [u8]>> {
    let catalog_rows = parameters.catalog_rows;
    ensure!(
        rows.len() == catalog_rows as usize,
        "the model has {} rows, expected catalog_rows={catalog_rows}",
        rows.len()
    );
    Ok(rows.chunks(parameters.get_shard_rows(0).len()).map(bytemuck::cast_slice).collect())
}
