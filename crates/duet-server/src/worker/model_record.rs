//! Keeps the signed record and the manifest of the latest version on this worker's disk, so that its model can be exported
//! after every coordinator has lost them.
//!
//! The file holds an encoded [`SignedModel`]. Both operators' signatures cover it, so it needs no hash.

use std::sync::Arc;

use anyhow::Result;
use duet_control::TIMING;
use duet_ledger::SignedModel;
use duet_protocol::{Deployment, Payload, Version};
use tokio::sync::watch;
use tokio::time::sleep;

use super::Identity;
use super::fetch::ServingTables;
use super::storage::disk::is_file_absent;
use super::storage::store::BlobStore;
use crate::api::GetRecordedModel;

/// The name of the file. The number is the format version.
pub const MODEL_RECORD_FILE: &str = "model-record-v1";

#[derive(Default)]
pub(super) struct ModelRecorder {
    latest: watch::Sender<Option<SignedModel>>,
}

impl ModelRecorder {
    /// Reads the file, and then writes each announced model, unless it has an earlier version and so is from an old ledger.
    pub(super) async fn run(
        self: Arc<Self>,
        identity: Arc<Identity>,
        store: Arc<BlobStore>,
        tables: Arc<ServingTables>,
    ) -> Result<()> {
        match read_model(&store, &identity.deployment).await {
            Ok(stored) => _ = self.latest.send_replace(stored),
            Err(error) => tracing::error!(error = format!("{error:#}"), "ignoring the file {MODEL_RECORD_FILE}"),
        }
        // A file that an earlier process left may not be synced, so it is written again.
        let mut written = None;
        loop {
            let min_version = self.latest.borrow().as_ref().map_or(Version(0), SignedModel::get_version);
            let locations = tables
                .wait_for_announcement(|signed| {
                    signed.record.version >= min_version && Some(signed) != written.as_ref()
                })
                .await;
            let model = SignedModel::new(locations.version.clone(), locations.manifest.clone());
            let bytes = Payload::from(borsh::to_vec(&model)?);
            self.latest.send_replace(Some(model));
            while store.write_file(MODEL_RECORD_FILE.into(), bytes.clone()).await.is_err() {
                sleep(TIMING.probe_interval).await;
            }
            written = Some(locations.version.clone());
        }
    }

    pub(super) async fn handle_get_model(self: Arc<Self>, request: GetRecordedModel) -> Result<Option<SignedModel>> {
        Ok(self.latest.borrow().clone().filter(|model| model.get_version() >= request.min_version))
    }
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
