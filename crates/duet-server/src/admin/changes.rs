//! An administrator's calls for co-signed changes and operator updates.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use duet_dpf::Row;
use duet_ledger::{Approval, BlobId, CosignedChange};
use duet_model::Rescaling;
use duet_protocol::{Digest, OperatorUpdate, Payload, UpdatePart, Version, VersionRecord, hash_bytes};
use futures::{StreamExt, TryStreamExt, stream};

use super::model::count_concurrent_shards;
use super::{Admin, CALL_TIMEOUT, TRANSFER_CONCURRENCY};
use crate::api::{GetOperatorUpdates, SetApproval};

/// New values for some rows, encoded for the workers.
#[derive(Clone)]
pub struct Restore {
    pub(super) change: CosignedChange,
    pub(super) parts: Vec<Vec<u8>>,
}

impl Restore {
    /// Returns what both operators approve.
    pub fn get_change(&self) -> &CosignedChange {
        &self.change
    }
}

/// Encodes the parts of a restore one at a time, and keeps only their hashes.
pub struct RestoreEncoder {
    rescaling: Option<Rescaling>,
    row_count: u32,
    hashes: BTreeMap<u32, Digest>,
}

impl RestoreEncoder {
    /// With a `rescaling`, each row keeps the counts that it has when the restore applies.
    pub fn new(rescaling: Option<Rescaling>) -> Self {
        Self { rescaling, row_count: 0, hashes: BTreeMap::new() }
    }

    /// Returns the part of the shard `shard_index`, unless it has no `rows`. Shards and rows must come in ascending order.
    pub fn encode_part(&mut self, shard_index: u32, rows: Vec<(u32, Row)>) -> Option<Vec<u8>> {
        self.row_count += rows.len() as u32;
        let part = UpdatePart { rows, rescaling: self.rescaling, ..UpdatePart::default() };
        let bytes = (!part.rows.is_empty()).then(|| part.encode())?;
        self.hashes.insert(shard_index, hash_bytes(&bytes));
        Some(bytes)
    }

    /// Returns what both operators approve.
    pub fn finish(self) -> Result<CosignedChange> {
        ensure!(self.row_count > 0, "a restore needs at least one row");
        Ok(CosignedChange::Restore { row_count: self.row_count, parts: self.hashes })
    }
}

impl Admin {
    /// Returns the restore that gives each row the values that `get_row` returns for its index, if it returns any.
    pub fn prepare_restore(&self, get_row: impl Fn(u32) -> Option<Row>) -> Result<Restore> {
        self.prepare_rescaled_restore(None, get_row)
    }

    /// Like [`Admin::prepare_restore`], but with a `rescaling` each row keeps the counts that it has when the restore applies.
    pub fn prepare_rescaled_restore(
        &self,
        rescaling: Option<Rescaling>,
        get_row: impl Fn(u32) -> Option<Row>,
    ) -> Result<Restore> {
        let (parameters, mut encoder) = (self.deployment.get_parameters(), RestoreEncoder::new(rescaling));
        let encode_part = |shard_index| {
            let rows = parameters.get_shard_rows(shard_index).filter_map(|index| Some((index, get_row(index)?)));
            encoder.encode_part(shard_index, rows.collect())
        };
        let parts = (0..parameters.get_shard_count()).filter_map(encode_part).collect();
        Ok(Restore { change: encoder.finish()?, parts })
    }

    /// Gives this operator's workers the rows of `restore`, and approves it as the change with `sequence_number`.
    pub async fn approve_restore(&self, sequence_number: u64, restore: &Restore) -> Result<()> {
        let approval = Approval { sequence_number, change: restore.change.clone() };
        self.approve_with_parts(approval, restore.parts.iter().map(|part| Ok(part.clone()))).await
    }

    /// Gives this operator's workers the encoded `parts` of `approval` a few at a time, and then records it.
    pub async fn approve_with_parts(
        &self,
        approval: Approval,
        mut parts: impl Iterator<Item = Result<Vec<u8>>>,
    ) -> Result<()> {
        for ids in approval.list_blobs().chunks(count_concurrent_shards(self.deployment.get_geometry())) {
            let batch = parts.by_ref().take(ids.len()).collect::<Result<Vec<_>>>()?;
            self.distribute_blobs(ids.iter().copied().zip(batch.iter().map(Vec::as_slice)).collect()).await?;
        }
        self.approve_change(approval).await
    }

    /// Records this operator's `approval`. It fails if another one is pending.
    pub async fn approve_change(&self, approval: Approval) -> Result<()> {
        Ok(self.primary.call_with_retry(SetApproval { approval: Some(Arc::new(approval)) }, CALL_TIMEOUT).await?)
    }

    /// Withdraws this operator's approval, if it has one. It fails if the change may be applied all the same.
    pub async fn withdraw_approval(&self) -> Result<()> {
        Ok(self.primary.call_with_retry(SetApproval { approval: None }, CALL_TIMEOUT).await?)
    }

    /// Returns the operator updates that produced `version`, each with its parts, verified against the version's record.
    pub async fn download_operator_updates(&self, version: Version) -> Result<Vec<(OperatorUpdate, Vec<UpdatePart>)>> {
        let record = self.get_version(version).await?.record;
        let updates = self.primary.call_with_retry(GetOperatorUpdates { version }, CALL_TIMEOUT).await?;
        ensure!(record.lists_updates(&updates), "the operator updates of version {version} are not retained");
        let mut result = Vec::new();
        for update in updates {
            let parts = self.download_parts(&update, &record).await?;
            result.push((update, parts));
        }
        Ok(result)
    }

    /// Returns the encoded part with `hash` of an operator update that produced `version`, unless it is not retained.
    pub async fn download_update_part(&self, version: Version, hash: Digest) -> Result<Option<Payload>> {
        let Some(id) = self.find_update_part(version, hash).await? else { return Ok(None) };
        match self.download_blob(id).await {
            Err(_) if self.find_update_part(version, hash).await?.is_none() => Ok(None),
            result => result.map(Some),
        }
    }

    async fn find_update_part(&self, version: Version, hash: Digest) -> Result<Option<BlobId>> {
        let updates = self.primary.call_with_retry(GetOperatorUpdates { version }, CALL_TIMEOUT).await?;
        Ok(updates.iter().flat_map(BlobId::list_update_parts).find(|id| id.get_hash() == hash))
    }

    /// Returns the parts of `update`, whose rows are in the version of `record`.
    async fn download_parts(&self, update: &OperatorUpdate, record: &VersionRecord) -> Result<Vec<UpdatePart>> {
        let row_count = record.get_geometry(&self.deployment).row_count;
        let downloads: Vec<_> =
            BlobId::list_update_parts(update).map(|id| self.download_part(id, 0..row_count)).collect();
        stream::iter(downloads).buffered(TRANSFER_CONCURRENCY).try_collect().await
    }

    pub(super) async fn download_part(&self, id: BlobId, rows: Range<u32>) -> Result<UpdatePart> {
        UpdatePart::decode(&self.download_blob(id).await?, rows).with_context(|| format!("{id:?} is invalid"))
    }
}
