//! Moves whole models between an administrator and the workers, a few shards at a time.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use duet_dpf::{ROW_BYTES, Row};
use duet_ledger::{BlobId, Manifest};
use duet_model::{Settings, TrackStatus};
use duet_protocol::{Digest, Geometry, Parameters, UpdateOrigin, Version, VersionRecord, hash_bytes};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rayon::prelude::*;

use super::{Admin, CALL_TIMEOUT, TRANSFER_CONCURRENCY};
use crate::api::GetLedgerStatus;
use crate::serving_shard::{derive_status, split_serving_shard};

/// The most bytes of shards that are held or in transit, unless two shards are larger.
const MAX_TRANSFER_BYTES: usize = 128 << 20;

/// A retained version, whose shards are verified against its record as they are read.
#[derive(Clone)]
pub struct ModelReader {
    admin: Admin,
    record: Arc<VersionRecord>,
    manifest: Arc<Manifest>,
    is_corrected: bool,
}

impl ModelReader {
    /// Returns the version's verified record.
    pub fn get_record(&self) -> &VersionRecord {
        &self.record
    }

    /// Returns the version's geometry.
    pub fn get_geometry(&self) -> Geometry {
        self.record.get_geometry(&self.admin.deployment)
    }

    /// Returns the settings under which the version's rows decode.
    pub fn get_settings(&self) -> Settings {
        self.admin.deployment.get_first_parameters().apply_changes(self.record.changes.parameters).learning
    }

    /// Returns a reader of the same version without the changes that the guard has marked in it.
    pub fn undo_marked_changes(self) -> Self {
        Self { is_corrected: true, ..self }
    }

    /// Returns the rows of the shard `index`.
    pub async fn read_shard(&self, index: u32) -> Result<Vec<Row>> {
        let (version, range) = (self.record.version, self.get_geometry().get_shard_rows(index));
        let hash = *self.manifest.shards.get(index as usize).context("the shard does not exist")?;
        let bytes = self.admin.download_blob(BlobId::Shard { version, index, hash }).await?;
        ensure!(bytes.len() == range.len() * ROW_BYTES, "shard {index} does not have {} rows", range.len());
        let mut rows = bytemuck::pod_collect_to_vec(&bytes);
        if let Some(&hash) = self.manifest.reversal_parts.get(&index).filter(|_| self.is_corrected) {
            let origin = UpdateOrigin::Reversal(version);
            let part = self.admin.download_part(BlobId::UpdatePart { origin, index, hash }, range.clone()).await?;
            part.apply_to(origin, range.start, &mut rows);
        }
        Ok(rows)
    }

    /// Returns the rows at `indices`, with zeros for those that a later growth has added.
    pub async fn read_rows(&self, indices: Range<u32>) -> Result<Vec<Row>> {
        let (geometry, mut rows) = (self.get_geometry(), Vec::new());
        for shard_index in geometry.find_shards(indices.clone()) {
            let shard = geometry.get_shard_rows(shard_index).zip(self.read_shard(shard_index).await?);
            rows.extend(shard.filter(|(index, _)| indices.contains(index)).map(|(_, row)| row));
        }
        rows.resize(indices.len(), [0; _]);
        Ok(rows)
    }

    /// Returns the statuses of the rows at `indices`. Only the latest two versions keep the serving shards that hold them.
    pub async fn read_statuses(&self, indices: Range<u32>) -> Result<Vec<TrackStatus>> {
        let (geometry, mut statuses) = (self.get_geometry(), Vec::new());
        for shard_index in geometry.find_shards(indices.clone()) {
            let shard = geometry.get_shard_rows(shard_index).zip(self.read_shard_statuses(shard_index).await?);
            statuses.extend(shard.filter(|(index, _)| indices.contains(index)).map(|(_, status)| status));
        }
        statuses.resize(indices.len(), TrackStatus::Unassigned);
        Ok(statuses)
    }

    async fn read_shard_statuses(&self, index: u32) -> Result<Vec<TrackStatus>> {
        let (version, range) = (self.record.version, self.get_geometry().get_shard_rows(index));
        let Some(id) = self.manifest.list_serving_shards(version).nth(index as usize) else {
            let assignment = self.admin.deployment.get_first_parameters().get_first_assignment();
            let rows = range.zip(self.read_shard(index).await?);
            return Ok(rows
                .map(|(index, row)| derive_status(version, &row).update_assignment(index, assignment))
                .collect());
        };
        let bytes = self.admin.download_blob(id).await?;
        let (rows, _) = split_serving_shard(&bytes, range.len())?;
        Ok(rows.iter().map(|row| TrackStatus::decode(row.get_status())).collect())
    }

    /// Returns the removed rows among `indices`. See [`Self::read_statuses`].
    pub(super) async fn list_removed_rows(&self, indices: Range<u32>) -> Result<Vec<u32>> {
        let statuses = indices.clone().zip(self.read_statuses(indices).await?);
        Ok(statuses.filter(|(_, status)| status.is_removed()).map(|(index, _)| index).collect())
    }

    /// Returns the rows of each shard in order.
    pub fn stream_shards(&self) -> impl Stream<Item = Result<Vec<Row>>> + use<> {
        self.map_shards(|reader, index| async move { reader.read_shard(index).await })
    }

    /// Runs `read` for each shard, a few at once and each as a task of its own, and returns the results in order.
    pub fn map_shards<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static, R: Fn(Self, u32) -> F>(
        &self,
        read: R,
    ) -> impl Stream<Item = Result<T>> + use<T, F, R> {
        let (reader, geometry) = (self.clone(), self.get_geometry());
        let tasks = (0..geometry.get_shard_count()).map(move |index| tokio::spawn(read(reader.clone(), index)));
        stream::iter(tasks).buffered(count_concurrent_shards(geometry)).map(|result| result?)
    }

    async fn read_all_rows(&self) -> Result<Vec<Row>> {
        let mut rows = Vec::with_capacity(self.get_geometry().row_count as usize);
        let mut shards = self.stream_shards();
        while let Some(shard) = shards.try_next().await? {
            rows.extend(shard);
        }
        Ok(rows)
    }
}

/// The rows of a version 0, which are computed again whenever they are needed.
pub struct InitialModel<F> {
    geometry: Geometry,
    compute_rows: F,
    shard_hashes: Vec<Digest>,
}

impl<F: Fn(Range<u32>) -> Result<Vec<Row>> + Sync> InitialModel<F> {
    /// Hashes the model of a deployment with `parameters`, of which `compute_rows` returns any rows.
    pub fn new(parameters: &Parameters, compute_rows: F) -> Result<Self> {
        let mut model = Self { geometry: parameters.get_geometry(), compute_rows, shard_hashes: Vec::new() };
        for indices in model.list_batches() {
            let hashes = model.compute_shards(indices, |rows| hash_bytes(bytemuck::cast_slice(&rows)))?;
            model.shard_hashes.extend(hashes);
        }
        Ok(model)
    }

    /// Returns the `initial_model_hash` of a deployment that starts from this model.
    pub fn compute_hash(&self) -> Digest {
        VersionRecord::compute_model_hash(&self.shard_hashes)
    }

    fn list_batches(&self) -> impl Iterator<Item = Range<u32>> + use<F> {
        let (shard_count, batch_size) = (self.geometry.get_shard_count(), count_concurrent_shards(self.geometry));
        (0..shard_count).step_by(batch_size).map(move |start| start..shard_count.min(start + batch_size as u32))
    }

    /// The error is that of the first shard which has one.
    fn compute_shards<T: Send>(&self, indices: Range<u32>, convert: fn(Vec<Row>) -> T) -> Result<Vec<T>> {
        let compute = |index| (self.compute_rows)(self.geometry.get_shard_rows(index)).map(convert);
        indices.into_par_iter().map(compute).collect::<Vec<_>>().into_iter().collect()
    }
}

impl Admin {
    /// Returns a reader of a published version on this operator's workers.
    pub async fn open_model(&self, version: Version) -> Result<ModelReader> {
        let (record, manifest) = self.get_model(version).await?;
        Ok(ModelReader { admin: self.clone(), record: Arc::new(record), manifest, is_corrected: false })
    }

    /// Returns the statuses of the rows at `indices` in the latest version.
    pub async fn download_statuses(&self, indices: Range<u32>) -> Result<Vec<TrackStatus>> {
        let find_latest = async || {
            anyhow::Ok(self.list_retained_models().await?.pop().context("no version is published yet")?.version)
        };
        let mut version = find_latest().await?;
        loop {
            let result = async { self.open_model(version).await?.read_statuses(indices.clone()).await }.await;
            // Under load the version's serving shards can be deleted during the read.
            if result.is_ok() || std::mem::replace(&mut version, find_latest().await?) == version {
                return result;
            }
        }
    }

    /// Returns all rows of [`Admin::open_model`].
    pub async fn download_model(&self, version: Version) -> Result<Vec<Row>> {
        self.open_model(version).await?.read_all_rows().await
    }

    /// Like [`Admin::download_model`], but without the changes that the guard has marked in `version`.
    pub async fn download_corrected_model(&self, version: Version) -> Result<Vec<Row>> {
        self.open_model(version).await?.undo_marked_changes().read_all_rows().await
    }

    /// Gives this operator's workers the version 0 that the deployment's `initial_model_hash` names.
    pub async fn import_model(
        &self,
        model: &InitialModel<impl Fn(Range<u32>) -> Result<Vec<Row>> + Sync>,
    ) -> Result<()> {
        let parameters = self.deployment.get_first_parameters();
        let expected_hash = parameters.initial_model_hash.context("the deployment has no initial_model_hash")?;
        let model_hash = model.compute_hash();
        ensure!(
            model_hash == expected_hash,
            "the model has hash {model_hash}, expected initial_model_hash={expected_hash}"
        );
        let status = self.primary.call_with_retry(GetLedgerStatus {}, CALL_TIMEOUT).await?;
        if let Some(version) = status.published_version.filter(|&version| version > Version(0)) {
            bail!("version {version} is already published, and an import can only provide version 0");
        }
        for indices in model.list_batches() {
            let ids = BlobId::list_shards(Version(0), &model.shard_hashes).skip(indices.start as usize);
            let shards = model.compute_shards(indices, |rows| rows)?;
            self.distribute_blobs(ids.zip(shards.iter().map(|rows| bytemuck::cast_slice(rows))).collect()).await?;
        }
        Ok(())
    }
}

pub(super) fn count_concurrent_shards(geometry: Geometry) -> usize {
    (MAX_TRANSFER_BYTES / (geometry.get_shard_rows(0).len() * ROW_BYTES)).clamp(2, TRANSFER_CONCURRENCY)
}
