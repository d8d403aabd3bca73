//! Collects the removals that are later than an index, so that it serves phones until its successor is built.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use duet_control::TIMING;
use duet_ledger::BlobId;
use duet_protocol::{MAX_REMOVAL_BYTES, SignedRemoval, SignedVersion, Version, VersionRecord};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;

use crate::api::{GetOperatorUpdates, GetVersion};
use crate::gateway::Uplink;
use crate::worker::storage::Storage;

/// The primary retains no more catalog updates than this.
const MAX_UPDATE_COUNT: usize = 64;
const CONCURRENT_READ_COUNT: usize = 32;

pub(super) struct RemovalReader {
    uplink: Arc<Uplink>,
    storage: Arc<Storage>,
    /// Consecutive catalog updates from the latest on. It is held during a read, so that concurrent requests share that.
    updates: Mutex<Vec<LoadedUpdate>>,
}

struct LoadedUpdate {
    version: Version,
    /// The version of the catalog update before it, or 0.
    preceding_version: Version,
    /// The encoded [`SignedRemoval`], or nothing for an addition.
    bytes: Vec<u8>,
}

impl RemovalReader {
    pub(super) fn new(uplink: Arc<Uplink>, storage: Arc<Storage>) -> Self {
        Self { uplink, storage, updates: Mutex::default() }
    }

    /// Returns the concatenated removals after `index_version`, up to the last catalog update of `latest`, which must be later.
    pub(super) async fn read_removals(&self, index_version: Version, latest: &VersionRecord) -> Result<Bytes> {
        let (mut version, mut removals) = (get_update_version(latest), Vec::new());
        let mut updates = self.updates.lock().await;
        if updates.first().is_some_and(|first| first.version != version) {
            updates.clear();
        }
        for position in 0..MAX_UPDATE_COUNT {
            if position == updates.len() {
                updates.push(self.load_update(version).await?);
            }
            let update = &updates[position];
            removals.extend_from_slice(&update.bytes);
            ensure!(removals.len() <= MAX_REMOVAL_BYTES, "the removals take more than {MAX_REMOVAL_BYTES} bytes");
            version = update.preceding_version;
            if version <= index_version {
                return Ok(removals.into());
            }
        }
        anyhow::bail!("more than {MAX_UPDATE_COUNT} catalog updates follow version {index_version}")
    }

    async fn load_update(&self, version: Version) -> Result<LoadedUpdate> {
        let (signed, preceding) =
            tokio::try_join!(biased; self.get_version(version), self.get_version(Version(version.0 - 1)))?;
        let preceding_version = get_update_version(&preceding.record);
        let catalog = signed.record.find_catalog_update().context("the record has no catalog update")?;
        if catalog.last_change.count_removed_rows() == 0 {
            return Ok(LoadedUpdate { version, preceding_version, bytes: Vec::new() });
        }
        let updates = self.uplink.direct.call_with_retry(GetOperatorUpdates { version }, TIMING.query_timeout).await?;
        let update = updates.into_iter().find(|update| update.compute_hash() == catalog.last_update);
        let update = update.with_context(|| format!("the removal of version {version} is not retained"))?;
        let reads = Vec::from_iter(BlobId::list_update_parts(&update).map(|id| self.storage.load_blob(id, &[])));
        let parts = stream::iter(reads).buffered(CONCURRENT_READ_COUNT).try_collect().await?;
        let bytes = borsh::to_vec(&SignedRemoval { version: signed, update, parts })?;
        Ok(LoadedUpdate { version, preceding_version, bytes })
    }

    async fn get_version(&self, version: Version) -> Result<SignedVersion> {
        let signed = self.uplink.call_with_retry(GetVersion { version }, TIMING.query_timeout).await?;
        signed.with_context(|| format!("the record of version {version} is not retained"))
    }
}

/// Returns the version of the last catalog update up to `record`, or 0.
pub(super) fn get_update_version(record: &VersionRecord) -> Version {
    record.catalog.map(|catalog| catalog.last_version).unwrap_or_default()
}
