//! Derives the shards of a new serving table from the preceding table and deltas.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use duet_control::WorkerId;
use duet_ledger::BlobId;
use duet_protocol::{Payload, Version};
use duet_transport::Side;

use super::TableLoader;
use super::loader::RELAY_TIMEOUT;
use super::table::Table;
use crate::api::ReadServingDelta;
use crate::worker::compute::Priority;
use crate::worker::storage::check_hash;
use crate::worker::storage::delta::apply_delta;

/// A version in which most rows have changed has no deltas. A worker stops asking for them once this many more requests
/// have failed than succeeded.
const MAX_EXCESS_MISS_COUNT: i32 = 12;

impl TableLoader {
    /// Returns the verified serving shard `index` of `table`, if `relay` or else a holder has its delta against the table
    /// of the preceding version.
    pub(super) async fn derive_shard(&self, table: &Table, index: u32, relay: Option<WorkerId>) -> Option<Payload> {
        if !self.storage.uses_deltas() || table.excess_miss_count.load(Ordering::Relaxed) >= MAX_EXCESS_MISS_COUNT {
            return None;
        }
        let (version, shard) = (table.get_version(), table.get_shard(index).ok()?);
        let previous = self.tables.get_table(Version(version.0.checked_sub(1)?)).ok()?;
        let (id, base) = (shard.source, previous.get_shard(index).ok()?.source);
        matches!(base, BlobId::ServingShard { .. }).then_some(())?;
        let delta = match relay.filter(|_| !self.storage.store.contains(&id)) {
            Some(relay) => {
                let request = ReadServingDelta { version, shard_index: index };
                self.network.call_worker(Side::Own, relay, request, RELAY_TIMEOUT).await.ok().flatten()
            }
            None => self.storage.load_delta(id, base, table.locations.holders.get(index as usize)?).await,
        };
        table.excess_miss_count.fetch_add(if delta.is_some() { -1 } else { 1 }, Ordering::Relaxed);
        let (delta, memory) = (delta?, previous.memory.clone().read_owned().await);
        let derive = move || {
            let mut bytes = previous.get_shard(index).ok()?.read_bytes(&memory);
            apply_delta(&mut bytes, &delta).ok()?;
            Some((check_hash(id, bytes.into()).ok()?, delta))
        };
        let (bytes, delta) = self.compute.run(Priority::Publication, derive).await?;
        if relay.is_none() && !self.list_group_members().is_empty() {
            *shard.delta.lock() = Some(delta);
        }
        Some(bytes)
    }

    pub(super) async fn handle_read_delta(self: Arc<Self>, request: ReadServingDelta) -> Result<Option<Payload>> {
        let table = self.load_requested_shard(request.version, request.shard_index).await?;
        Ok(table.get_shard(request.shard_index)?.delta.lock().clone())
    }
}
