//! Restores a serving shard of which no disk has a copy from the tables in the workers' memory.

use std::sync::Arc;

use anyhow::{Context, Result};
use duet_control::Member;
use duet_ledger::BlobId;
use duet_protocol::Payload;
use duet_transport::Side;
use futures::{StreamExt, stream};

use super::TableLoader;
use super::loader::RELAY_TIMEOUT;
use crate::api::{ReadLoadedShard, StoreBlob};
use crate::worker::storage::check_hash;

/// The workers that are asked at once.
const READ_CONCURRENCY: usize = 4;

impl TableLoader {
    /// Copies the blob `id` to this worker's disk: from a file, or else from a serving table of this operator.
    pub(crate) async fn restore_blob(&self, id: BlobId) -> Result<()> {
        let Err(error) = self.storage.restore_blob(id).await else { return Ok(()) };
        let bytes = self.read_loaded_shard(id).await.ok_or(error)?;
        tracing::warn!(?id, "restoring a serving shard from a worker's memory");
        Ok(self.storage.clone().handle_store_blob(StoreBlob { id, bytes }).await??)
    }

    async fn read_loaded_shard(&self, id: BlobId) -> Option<Payload> {
        let BlobId::ServingShard { version, index: shard_index, .. } = id else { return None };
        let (directory, geometry) = (self.view.get_directory(Side::Own), self.identity.deployment.get_geometry());
        let has_range = |member: &&Member| member.range.get_shards(geometry).contains(&shard_index);
        let read = async |worker| {
            let request = ReadLoadedShard { version, shard_index };
            let bytes = self.network.call_cordoned_worker(Side::Own, worker, request, RELAY_TIMEOUT).await?;
            check_hash(id, bytes.context("the worker has no such table")?)
        };
        let reads = Vec::from_iter(directory.members.iter().filter(has_range).map(|member| read(member.id)));
        let mut results = stream::iter(reads).buffer_unordered(READ_CONCURRENCY);
        loop {
            if let Ok(bytes) = results.next().await? {
                return Some(bytes);
            }
        }
    }

    pub(super) async fn handle_read_loaded_shard(self: Arc<Self>, request: ReadLoadedShard) -> Result<Option<Payload>> {
        let Ok(table) = self.tables.get_table(request.version) else { return Ok(None) };
        Ok(Some(table.read_shard(table.get_shard(request.shard_index)?).await))
    }
}
