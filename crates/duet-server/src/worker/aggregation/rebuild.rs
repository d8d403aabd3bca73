//! Computes the lost serving shard or reversal part of a published version again, from its exact rows and its predecessor.

use std::sync::Arc;

use anyhow::{Context, Result};
use duet_control::TIMING;
use duet_dpf::Row;
use duet_ledger::BlobId;
use duet_protocol::UpdateOrigin;
use tokio::sync::Semaphore;

use super::shard::ShardUpdater;
use crate::api::{GetRebuildInputs, StoreBlob};
use crate::gateway::Uplink;
use crate::worker::Shared;
use crate::worker::compute::{Compute, Priority};
use crate::worker::storage::Storage;

pub(crate) struct Rebuilder {
    compute: Arc<Compute>,
    uplink: Arc<Uplink>,
    storage: Arc<Storage>,
    updater: Arc<ShardUpdater>,
    /// Bounds the memory to that of one build.
    slot: Semaphore,
}

impl Rebuilder {
    pub(super) fn new(shared: &Shared, storage: Arc<Storage>) -> Self {
        let updater = Arc::new(ShardUpdater::new(shared, storage.clone()));
        Self {
            compute: shared.compute.clone(),
            uplink: shared.uplink.clone(),
            storage,
            updater,
            slot: Semaphore::new(1),
        }
    }

    /// Computes and stores the blob `id`. Returns `false` if the ledger does not have the inputs of such a blob.
    pub(crate) async fn rebuild_blob(&self, id: BlobId) -> Result<bool> {
        let (BlobId::ServingShard { version, index, .. }
        | BlobId::UpdatePart { origin: UpdateOrigin::Reversal(version), index, .. }) = id
        else {
            return Ok(false);
        };
        let inputs = self.uplink.direct.call(GetRebuildInputs { version, index }, TIMING.query_timeout).await?;
        let catalog_rows = self.updater.identity.deployment.get_geometry().row_count;
        let inputs = inputs.filter(|(base, _)| base.catalog_rows == catalog_rows);
        let Some(((base, hash), round)) = inputs.zip(version.get_source_round()) else { return Ok(false) };
        let _slot = self.slot.acquire().await?;
        let bytes = self.storage.load_blob(BlobId::Shard { version, index, hash }, &[]).await?;
        let (history, inputs) =
            (self.updater.load_history(round, index, base).await?, self.updater.load_inputs(round, index, base).await?);
        let compute = move |updater: &ShardUpdater| {
            let mut published_rows = bytes.chunks_exact(size_of::<Row>()).map(bytemuck::pod_read_unaligned::<Row>);
            let subtract_row = |row: &Row| {
                let published = published_rows.next().unwrap_or(*row);
                std::array::from_fn(|lane| published[lane].wrapping_sub(row[lane]))
            };
            updater.compute_shard((index, base.next_rule), inputs, history, subtract_row)
        };
        let blobs = self.compute.run_with(&self.updater, Priority::Publication, compute).await?.blobs;
        let (_, bytes) = blobs.into_iter().find(|(other, _)| *other == id).context("the result has another hash")?;
        tracing::warn!(?id, "rebuilt a blob from the exact rows");
        self.storage.clone().handle_store_blob(StoreBlob { id, bytes }).await??;
        Ok(true)
    }
}
