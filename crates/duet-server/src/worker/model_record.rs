//! Keeps the signed record and the manifest of the latest version on this worker's disk, so that the deployment continues from
//! that version after every coordinator has lost it.
//!
//! A version is **recorded** once that file has it and the [`LedgerRecorder`] has its block. This worker uses and shows only a
//! version that it or [`MIN_REMOTE_COPY_COUNT`] other workers have recorded.
//!
//! The file holds an encoded [`SignedModel`]. Both operators' signatures cover it, so it needs no hash.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{ModelLocations, TIMING};
use duet_ledger::SignedModel;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Deployment, Payload, SignedVersion, Version};
use duet_transport::{Router, Side};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::ledger_record::LedgerRecorder;
use super::network::Network;
use super::storage::disk::is_file_absent;
use super::storage::store::BlobStore;
use super::view::wait_for_value;
use super::{Identity, route};
use crate::Failure;
use crate::api::{ConfirmModelRecord, GetRecordedModel, StoreModelRecord};

/// The name of the file. The number is the format version.
pub const MODEL_RECORD_FILE: &str = "model-record-v1";
/// A fetch and an audit each involve a worker of both operators, so they rest on this many copies in any case.
const MIN_REMOTE_COPY_COUNT: usize = 2;
/// The workers of each operator that are asked at once.
const QUERIED_NEIGHBOR_COUNT: usize = 3;
/// The time after which other workers are asked if the own disk has not finished, and between two such attempts.
const REMOTE_QUERY_DELAY: Duration = Duration::from_millis(250);
/// The longest time for which a request waits until a version is recorded.
const RECORD_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct ModelRecorder {
    identity: Arc<Identity>,
    network: Arc<Network>,
    ledger_recorder: Arc<LedgerRecorder>,
    /// The latest model that is to be on the disk.
    latest: watch::Sender<Option<SignedModel>>,
    /// The model that would survive a loss of power.
    durable: watch::Sender<Option<SignedModel>>,
    is_loaded: watch::Sender<bool>,
    /// The latest published version that this worker has been told of.
    received: watch::Sender<Option<Arc<ModelLocations>>>,
    /// The latest of those that is recorded.
    recorded: watch::Sender<Option<Arc<ModelLocations>>>,
}

impl ModelRecorder {
    pub(super) fn new(identity: Arc<Identity>, network: Arc<Network>, ledger_recorder: Arc<LedgerRecorder>) -> Self {
        let (latest, durable, is_loaded, received, recorded) = Default::default();
        Self { identity, network, ledger_recorder, latest, durable, is_loaded, received, recorded }
    }

    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        route(self, Self::handle_get_model)
            .merge(route(self, Self::handle_store_model))
            .merge(route(self, Self::handle_confirm_record))
    }

    pub(super) async fn run(self: Arc<Self>, store: Arc<BlobStore>) -> Result<()> {
        tokio::select! {
            biased;
            result = self.write_models(&store) => result,
            never = self.confirm_versions() => match never {},
        }
    }

    /// Starts to record a published version, unless a later one is known.
    pub(crate) fn receive_version(&self, locations: Arc<ModelLocations>) {
        self.merge_model(SignedModel::new(locations.version.clone(), locations.manifest.clone()));
        if get_version(&self.received.borrow()) < Some(locations.version.record.version) {
            self.received.send_replace(Some(locations));
        }
    }

    /// Returns the latest recorded version once it is `min_version` or a later one.
    pub(super) async fn wait_for_version(&self, min_version: Version) -> Arc<ModelLocations> {
        wait_for_value(&self.recorded, |recorded| {
            recorded.clone().filter(|_| get_version(recorded) >= Some(min_version))
        })
        .await
    }

    /// Like [`Self::wait_for_version`], for a request whose answer shows `min_version`.
    pub(crate) async fn require_version(&self, min_version: Version) -> Result<Arc<ModelLocations>, Failure> {
        timeout(RECORD_TIMEOUT, self.wait_for_version(min_version)).await.map_err(|_| {
            let detail = format!("this worker has not received and recorded version {min_version}");
            Failure::new(ErrorCode::Unavailable, detail)
        })
    }

    /// Takes `model`, unless it has an earlier version and so is from an old ledger.
    fn merge_model(&self, model: SignedModel) {
        if self.latest.borrow().as_ref().is_none_or(|latest| latest.get_version() <= model.get_version()) {
            self.latest.send_replace(Some(model));
        }
    }

    /// Reads the file, which the store has synced at its start, and then writes each later model.
    async fn write_models(&self, store: &BlobStore) -> Result<()> {
        match read_model(store, &self.identity.deployment).await {
            Ok(stored) => {
                let received = self.latest.send_replace(stored.clone());
                received.into_iter().for_each(|model| self.merge_model(model));
                self.durable.send_replace(stored);
            }
            Err(error) => tracing::error!(error = format!("{error:#}"), "ignoring the file {MODEL_RECORD_FILE}"),
        }
        self.is_loaded.send_replace(true);
        loop {
            let durable = self.durable.borrow().clone();
            let model = wait_for_value(&self.latest, |latest| latest.clone().filter(|_| *latest != durable)).await;
            match store.write_file(MODEL_RECORD_FILE.into(), Payload::from(borsh::to_vec(&model)?)).await {
                Ok(()) => _ = self.durable.send_replace(Some(model)),
                Err(_) => sleep(TIMING.probe_interval).await,
            }
        }
    }

    /// Moves each received version to `recorded` once it has its copies.
    async fn confirm_versions(&self) -> Infallible {
        loop {
            let recorded_version = get_version(&self.recorded.borrow());
            let select = |received: &Option<_>| received.clone().filter(|_| get_version(received) > recorded_version);
            let locations = wait_for_value(&self.received, select).await;
            // Version 0 is the same in every chain.
            if locations.version.record.version > Version(0) {
                tokio::select! {
                    biased;
                    () = self.wait_for_own_copy(&locations.version) => {}
                    () = self.wait_for_remote_copies(&locations.version) => {}
                }
            }
            self.recorded.send_replace(Some(locations));
        }
    }

    async fn wait_for_own_copy(&self, signed: &SignedVersion) {
        let covers =
            |model: &SignedModel| model.get_version() > signed.record.version || *model.get_record() == signed.record;
        wait_for_value(&self.durable, |durable| durable.as_ref().is_some_and(covers).then_some(())).await;
        self.ledger_recorder.wait_for_durable_height(signed.header.header.height).await;
    }

    /// Lets a worker whose disk is slow, full or failed keep serving.
    async fn wait_for_remote_copies(&self, signed: &Arc<SignedVersion>) {
        loop {
            sleep(REMOTE_QUERY_DELAY).await;
            let calls = [Side::Own, Side::Peer].into_iter().flat_map(|side| {
                let neighbors = self.network.list_neighbors(side, |_| true).into_iter().take(QUERIED_NEIGHBOR_COUNT);
                neighbors.map(move |neighbor| {
                    let request = ConfirmModelRecord { version: signed.clone() };
                    self.network.call_worker(side, neighbor.get_id(), request, TIMING.query_timeout)
                })
            });
            let mut replies = FuturesUnordered::from_iter(calls);
            let mut copy_count = 0;
            while let Some(reply) = replies.next().await {
                copy_count += usize::from(matches!(reply, Ok(true)));
                if copy_count >= MIN_REMOTE_COPY_COUNT {
                    return;
                }
            }
        }
    }

    async fn handle_confirm_record(self: Arc<Self>, request: ConfirmModelRecord) -> Result<bool> {
        Ok(timeout(REMOTE_QUERY_DELAY, self.wait_for_own_copy(&request.version)).await.is_ok())
    }

    async fn handle_get_model(self: Arc<Self>, request: GetRecordedModel) -> Result<Option<SignedModel>> {
        wait_for_value(&self.is_loaded, |is_loaded| is_loaded.then_some(())).await;
        Ok(self.latest.borrow().clone().filter(|model| model.get_version() >= request.min_version))
    }

    async fn handle_store_model(self: Arc<Self>, StoreModelRecord { model }: StoreModelRecord) -> Result<()> {
        model.verify_manifest(&self.identity.deployment)?;
        self.merge_model(model);
        Ok(())
    }
}

fn get_version(locations: &Option<Arc<ModelLocations>>) -> Option<Version> {
    locations.as_ref().map(|locations| locations.version.record.version)
}

/// Fails only if the file's bytes are invalid. Repeats the read after any I/O error, because an ignored file is overwritten.
async fn read_model(store: &BlobStore, deployment: &Deployment) -> Result<Option<SignedModel>> {
    let bytes = loop {
        match store.get_disk().read_file(MODEL_RECORD_FILE.into()).await {
            Ok(bytes) => break bytes,
            Err(error) if is_file_absent(&error) => return Ok(None),
            Err(error) => tracing::error!(%error, "cannot read the file {MODEL_RECORD_FILE}"),
        }
        sleep(TIMING.query_timeout).await;
    };
    let model: SignedModel = borsh::from_slice(&bytes)?;
    model.verify_manifest(deployment)?;
    Ok(Some(model))
}
