//! An administrator's calls for data of which no copy is left.

use std::ops::Range;

use anyhow::{Context, Result};
use duet_dpf::{LANE_COUNT, Row};
use duet_ledger::{Abandonment, BlobId, CosignedChange, LostFiles, Manifest};
use duet_protocol::{UpdatePart, Version, VersionRecord, hash_bytes};

use super::{Admin, CALL_TIMEOUT, Restore};
use crate::api::{FindLostData, LostData};

impl Admin {
    /// Returns what the running nodes of both operators lack, if anything.
    pub async fn find_lost_data(&self) -> Result<Option<LostData>> {
        Ok(self.primary.call_with_retry(FindLostData { skips_new_primary: false }, CALL_TIMEOUT).await?)
    }

    /// Returns the change that abandons `files`, for [`Admin::approve_restore`]. `shards` holds the index and the new rows of
    /// each shard that needs them, in ascending order.
    pub fn prepare_abandonment(&self, files: LostFiles, shards: Vec<(u32, Vec<Row>)>) -> Restore {
        let encode_part = |(index, rows): (u32, Vec<Row>)| {
            let rows = self.deployment.get_parameters().get_shard_rows(index).zip(rows).collect();
            let bytes = UpdatePart { rows, ..UpdatePart::default() }.encode();
            ((index, hash_bytes(&bytes)), bytes)
        };
        let (replacement, parts) = shards.into_iter().map(encode_part).unzip();
        Restore { change: CosignedChange::Abandon(Abandonment::Files { files, replacement }.into()), parts }
    }

    /// Returns the rows of each shard in `indices` from the newest retained version of which it can be read, with that version.
    pub async fn download_latest_shards(&self, indices: &[u32]) -> Result<Vec<(Version, Vec<Row>)>> {
        let mut shards = vec![None; indices.len()];
        for model in self.list_retained_models().await?.into_iter().rev() {
            let Ok((record, manifest)) = self.get_model(model.version).await else { continue };
            for (shard, &index) in shards.iter_mut().zip(indices).filter(|(shard, _)| shard.is_none()) {
                let rows =
                    self.download_rows(&record, &manifest, self.deployment.get_geometry().get_shard_rows(index)).await;
                *shard = rows.ok().map(|rows| (model.version, rows));
            }
        }
        let describe = |index| format!("no retained version has a readable copy of shard {index}");
        shards.into_iter().zip(indices).map(|(shard, index)| shard.with_context(|| describe(index))).collect()
    }

    /// Returns `rows` of the version of `record`, with zeros for those that a later growth has added.
    async fn download_rows(&self, record: &VersionRecord, manifest: &Manifest, rows: Range<u32>) -> Result<Vec<Row>> {
        let (geometry, mut result) = (record.get_geometry(&self.deployment), Vec::new());
        for index in geometry.find_shards(rows.clone()) {
            let shard_rows = geometry.get_shard_rows(index);
            let shard = self.download_corrected_shard(record.version, manifest, (index, shard_rows.clone())).await?;
            result.extend(shard_rows.zip(shard).filter(|(row_index, _)| rows.contains(row_index)).map(|(_, row)| row));
        }
        result.resize(rows.len(), [0; LANE_COUNT]);
        Ok(result)
    }

    /// Returns one shard of `version`, without the changes that the guard has marked in it.
    async fn download_corrected_shard(
        &self,
        version: Version,
        manifest: &Manifest,
        (index, shard_rows): (u32, Range<u32>),
    ) -> Result<Vec<Row>> {
        let hash = *manifest.shards.get(index as usize).context("the shard does not exist")?;
        let mut rows = bytemuck::pod_collect_to_vec(&self.download_blob(BlobId::Shard { version, index, hash }).await?);
        if let Some((reversal, &hash)) = manifest.get_reversal(version).zip(manifest.reversal_parts.get(&index)) {
            let id = BlobId::UpdatePart { origin: reversal.origin, index, hash };
            self.download_part(id, shard_rows.clone()).await?.apply_to(reversal.origin, shard_rows.start, &mut rows);
        }
        Ok(rows)
    }
}
