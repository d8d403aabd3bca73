//! An administrator's calls for data of which no copy is left.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use duet_dpf::Row;
use duet_ledger::{Abandonment, BlobId, CosignedChange, LostFiles};
use duet_protocol::{FileGroup, Loss, UpdateOrigin, UpdatePart, Version, hash_bytes};

use super::{Admin, CALL_TIMEOUT, ModelReader, Restore};
use crate::api::{FindLostData, GetOperatorUpdates, IsFileAbandoned, ListLostFiles, LostData, PreviewAbandonment};

impl Admin {
    /// Returns what the running nodes of both operators lack, if anything.
    pub async fn find_lost_data(&self) -> Result<Option<LostData>> {
        Ok(self.primary.call_with_retry(FindLostData { skips_new_primary: false }, CALL_TIMEOUT).await?)
    }

    /// Executes `abandonment` on a copy of the ledger. Returns each loss with the version whose record would list it.
    pub async fn preview_abandonment(&self, abandonment: Abandonment) -> Result<Vec<(Version, Loss)>> {
        Ok(self.primary.call_with_retry(PreviewAbandonment { abandonment }, CALL_TIMEOUT).await?)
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
        // An imported version 0 can have removed rows too.
        if reader.get_record().catalog.is_none() && self.deployment.get_first_parameters().initial_model_hash.is_none()
        {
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

    /// Returns a reader of the newest retained version that has the shard of each of `indices`, if any has. Only a file that
    /// is in `lost` or abandoned rules out a version, so both operators find the same, and a failed read selects no older one.
    pub async fn find_newest_sources(
        &self,
        indices: &BTreeSet<u32>,
        lost: &LostFiles,
    ) -> Result<BTreeMap<u32, ModelReader>> {
        let mut lost = lost.clone();
        if lost.may_be_truncated() {
            let all_lost = self.primary.call_with_retry(ListLostFiles {}, CALL_TIMEOUT).await?;
            lost.others = lost.others.iter().chain(all_lost.others.iter()).collect();
        }
        let mut sources = BTreeMap::new();
        for model in self.list_retained_models().await?.into_iter().rev() {
            if sources.len() == indices.len() {
                break;
            }
            let reader = self.open_model(model.version).await?.undo_marked_changes();
            for &index in indices {
                let rows = self.deployment.get_geometry().get_shard_rows(index);
                if !sources.contains_key(&index) && self.has_rows(&reader, rows, &lost).await? {
                    sources.insert(index, reader.clone());
                }
            }
        }
        Ok(sources)
    }

    /// Returns whether no file from which `reader` reads `rows` is in `lost` or abandoned.
    async fn has_rows(&self, reader: &ModelReader, rows: Range<u32>, lost: &LostFiles) -> Result<bool> {
        let version = reader.get_record().version;
        let groups = [FileGroup::Shards(version), FileGroup::UpdateParts(UpdateOrigin::Reversal(version))];
        for file in reader.get_geometry().find_shards(rows).flat_map(|index| groups.map(|group| (group, index.into())))
        {
            if lost.others.contains(file)
                || self.primary.call_with_retry(IsFileAbandoned { file }, CALL_TIMEOUT).await?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
