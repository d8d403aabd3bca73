//! An administrator's calls for data of which no copy is left.

use anyhow::{Context, Result};
use duet_dpf::Row;
use duet_ledger::{Abandonment, CosignedChange, LostFiles};
use duet_protocol::{UpdatePart, Version, hash_bytes};

use super::{Admin, CALL_TIMEOUT, ModelReader, Restore};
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
