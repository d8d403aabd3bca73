//! An administrator's calls for data of which no copy is left.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use duet_dpf::Row;
use duet_ledger::{Abandonment, BlobId, CosignedChange, LostFiles};
use duet_protocol::{UpdateOrigin, UpdatePart, Version, hash_bytes};

use super::{Admin, CALL_TIMEOUT, ModelReader, Restore};
use crate::api::{FindLostData, GetOperatorUpdates, LostData};

impl Admin {
    /// Returns what the running nodes of both operators lack, if anything.
    pub async fn find_lost_data(&self) -> Result<Option<LostData>> {
        Ok(self.primary.call_with_retry(FindLostData { skips_new_primary: false }, CALL_TIMEOUT).await?)
    }

    /// Returns the change that abandons `files`, for [`Admin::approve_restore`]. `shards` holds the index and the new rows of
    /// each shard that needs them, in ascending order. Those of `removed_rows` that are in these shards stay removed.
    pub fn prepare_abandonment(
        &self,
        files: LostFiles,
        shards: Vec<(u32, Vec<Row>)>,
        removed_rows: &BTreeSet<u32>,
    ) -> Restore {
        let encode_part = |(index, rows): (u32, Vec<Row>)| {
            let range = self.deployment.get_parameters().get_shard_rows(index);
            let removed_rows = removed_rows.range(range.clone()).copied().collect();
            let bytes = UpdatePart { rows: range.zip(rows).collect(), rescaling: None, removed_rows }.encode();
            ((index, hash_bytes(&bytes)), bytes)
        };
        let (replacement, parts) = shards.into_iter().map(encode_part).unzip();
        Restore { change: CosignedChange::Abandon(Abandonment::Files { files, replacement }.into()), parts }
    }

    /// Returns the removed rows of the shard `index` in the latest version, or an error if no readable file shows them.
    ///
    /// Only a serving shard holds the statuses, and only the latest two versions keep theirs.
    pub async fn download_removed_rows(&self, index: u32) -> Result<Vec<u32>> {
        let latest = self.list_retained_models().await?.pop().context("no version is published yet")?.version;
        let (reader, range) = (self.open_model(latest).await?, self.deployment.get_geometry().get_shard_rows(index));
        if reader.get_record().catalog.is_none() {
            return Ok(Vec::new());
        }
        if let Ok(rows) = reader.list_removed_rows(range.clone()).await {
            return Ok(rows);
        }
        let preceding = latest.get_source_round().context("version 0 has no catalog update")?.get_input_version();
        let mut rows = self.open_model(preceding).await?.list_removed_rows(range.clone()).await?;
        if reader.get_record().find_catalog_update().is_some_and(|catalog| catalog.last_change.count_removed_rows() > 0)
        {
            let updates = self.primary.call_with_retry(GetOperatorUpdates { version: latest }, CALL_TIMEOUT).await?;
            ensure!(reader.get_record().lists_updates(&updates), "the removal of version {latest} is not retained");
            for update in updates.iter().filter(|update| matches!(update.origin, UpdateOrigin::Catalog(_))) {
                let Some(&hash) = update.parts.get(&index) else { continue };
                let id = BlobId::UpdatePart { origin: update.origin, index, hash };
                rows.extend(self.download_part(id, range.clone()).await?.removed_rows);
            }
        }
        Ok(rows)
    }

    /// Returns the rows of each shard in `indices` from the newest retained version of which it can be read, with that version.
    pub async fn download_latest_shards(&self, indices: &[u32]) -> Result<Vec<(Version, Vec<Row>)>> {
        let mut shards = vec![None; indices.len()];
        for model in self.list_retained_models().await?.into_iter().rev() {
            let Ok(reader) = self.open_model(model.version).await.map(ModelReader::undo_marked_changes) else {
                continue;
            };
            for (shard, &index) in shards.iter_mut().zip(indices).filter(|(shard, _)| shard.is_none()) {
                let rows = reader.read_rows(self.deployment.get_geometry().get_shard_rows(index)).await;
                *shard = rows.ok().map(|rows| (model.version, rows));
            }
        }
        let describe = |index| format!("no retained version has a readable copy of shard {index}");
        shards.into_iter().zip(indices).map(|(shard, index)| shard.with_context(|| describe(index))).collect()
    }
}
