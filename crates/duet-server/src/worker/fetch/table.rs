//! One range of one version in a worker's memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicI32;

use anyhow::{Context, Result, ensure};
use duet_control::aggregation::{RowWidths, WidthHistory};
use duet_control::{ModelLocations, RangeId};
use duet_dpf::{FETCH_RANGE_ROWS, FetchEvaluator, ROW_BYTES, SERVING_ROW_BYTES, ServingRow, ServingTable, Width};
use duet_ledger::BlobId;
use duet_model::{CheckPeriod, GuardState, RowAssignment};
use duet_protocol::{Digest, Parameters, Payload, Version, hash_bytes};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, RwLock};

use crate::serving_shard::{derive_status, split_serving_shard};
use crate::worker::compute::{Compute, Priority};

/// The serving table of one version, complete or not.
pub(super) struct Table {
    pub(super) locations: Arc<ModelLocations>,
    pub(super) range: RangeId,
    /// Scans this table, and the others of its range.
    pub(super) evaluator: Arc<FetchEvaluator>,
    /// Locked for writing only while a shard is stored or some rows are hashed.
    pub(super) memory: Arc<RwLock<ServingTable>>,
    pub(super) shard_indices: Range<u32>,
    /// One for each of `shard_indices`.
    pub(super) shards: Vec<Shard>,
    /// The requests for deltas of this version that have failed, less those that have succeeded.
    pub(super) excess_miss_count: AtomicI32,
    record_hash: Digest,
    min_width: Width,
    /// Bounds the number of tables in memory.
    _lease: OwnedSemaphorePermit,
}

pub(super) struct Shard {
    /// The serving shard or, if the version has none, the exact shard from which it is derived.
    pub(super) source: BlobId,
    rows: Range<u32>,
    /// In a version without serving shards, this gives each row's status.
    assignment: RowAssignment,
    /// The hash of the serving shard that was stored last.
    hash: Mutex<Digest>,
    /// The guard's state, which follows the rows in that shard. It is kept only so that the shard can be passed on.
    trailer: Mutex<Vec<u8>>,
    /// What that state says about the range check, with indices in the shard.
    checked_rows: Mutex<BTreeMap<CheckPeriod, Vec<u32>>>,
    /// The delta from which it was derived, if this worker passes it on.
    pub(super) delta: Mutex<Option<Payload>>,
    /// The widths of its rows in the version's two rounds. They are set once the shard is in memory.
    pub(super) widths: OnceCell<[RowWidths; 2]>,
}

impl Table {
    /// Returns a table without shards, in `memory`.
    pub(super) fn new(
        parameters: &Parameters,
        locations: Arc<ModelLocations>,
        (range, evaluator): (RangeId, Arc<FetchEvaluator>),
        memory: ServingTable,
        lease: OwnedSemaphorePermit,
    ) -> Self {
        let record = &locations.version.record;
        let sources = locations.manifest.list_serving_sources(record.version);
        let create_shard = |(index, source)| Shard {
            source,
            rows: parameters.get_shard_rows(index),
            assignment: parameters.get_first_assignment(),
            hash: Mutex::default(),
            trailer: Mutex::default(),
            checked_rows: Mutex::default(),
            delta: Mutex::default(),
            widths: OnceCell::new(),
        };
        let shard_indices = range.get_shards(parameters.get_geometry());
        let shards = (0..).zip(sources).filter(|(index, _)| shard_indices.contains(index)).map(create_shard).collect();
        let memory = Arc::new(RwLock::new(memory));
        let min_width = WidthHistory::get_min_width(parameters.learning.noise.as_ref());
        Self {
            record_hash: record.compute_hash(),
            min_width,
            locations,
            range,
            evaluator,
            memory,
            shard_indices,
            shards,
            excess_miss_count: AtomicI32::new(0),
            _lease: lease,
        }
    }

    pub(super) fn get_version(&self) -> Version {
        self.locations.version.record.version
    }

    pub(super) fn get_shard(&self, index: u32) -> Result<&Shard> {
        let shard = index.checked_sub(self.shard_indices.start).and_then(|offset| self.shards.get(offset as usize));
        shard.with_context(|| format!("the range {} has no shard {index}", self.range))
    }

    /// Stores the rows of a shard, given the verified `bytes` of its source. Returns their widths.
    pub(super) async fn write_shard(
        self: &Arc<Self>,
        compute: &Compute,
        index: u32,
        bytes: Payload,
    ) -> Result<[RowWidths; 2]> {
        let mut memory = self.memory.clone().write_owned().await;
        let write = move |table: &Self| {
            let shard = table.get_shard(index)?;
            let (serving_bytes, hash) = shard.convert_source(bytes)?;
            let (rows, trailer) = split_serving_shard(&serving_bytes, shard.rows.len())?;
            memory.write_rows(shard.rows.start, rows);
            *shard.checked_rows.lock() = GuardState::decode_checked_rows(trailer)?;
            *shard.hash.lock() = hash;
            *shard.trailer.lock() = trailer.to_vec();
            let get_width = |row: &ServingRow, offset: usize| {
                WidthHistory::decode(row.get_annotations()).get_widths(table.get_version(), table.min_width)[offset]
            };
            Ok([0, 1]
                .map(|offset| RowWidths::new(&Vec::from_iter(rows.iter().map(|row| Some(get_width(row, offset)))))))
        };
        compute.run_with(self, Priority::Publication, write).await
    }

    /// Returns the public checked rows of each recent period, once all shards are stored.
    pub(super) fn list_checked_rows(&self) -> BTreeMap<CheckPeriod, Vec<u32>> {
        let mut checked_rows = BTreeMap::<_, Vec<u32>>::new();
        for shard in &self.shards {
            for (period, indices) in shard.checked_rows.lock().iter() {
                checked_rows.entry(*period).or_default().extend(indices.iter().map(|index| shard.rows.start + index));
            }
        }
        checked_rows
    }

    /// Hashes the rows once all shards are stored. Each job has one part for each thread, so no sum waits long behind it.
    pub(super) async fn hash_rows(self: &Arc<Self>, compute: &Compute, flipped_bit: Option<u64>) {
        let rows = self.evaluator.get_range().rows();
        let job_rows = FETCH_RANGE_ROWS * compute.get_thread_count() as u32;
        for start in rows.clone().step_by(job_rows as usize) {
            let mut memory = self.memory.clone().write_owned().await;
            let hash =
                move |table: &Self| memory.hash_rows(&table.record_hash.0, start..rows.end.min(start + job_rows));
            compute.run_with(self, Priority::Publication, hash).await;
        }
        if let Some(bit_index) = flipped_bit {
            self.flip_bit(&mut *self.memory.write().await, bit_index);
        }
    }

    /// Returns a loaded serving shard as it is in memory. Its recipient verifies its hash.
    pub(super) async fn read_shard(&self, shard: &Shard) -> Payload {
        shard.read_bytes(&*self.memory.read().await).into()
    }

    /// Returns whether a loaded shard still has the rows that were loaded.
    pub(super) async fn verify_rows(self: &Arc<Self>, compute: &Compute, index: u32) -> bool {
        let memory = self.memory.clone().read_owned().await;
        let verify = move |table: &Self| {
            table.get_shard(index).is_ok_and(|shard| hash_bytes(&shard.read_bytes(&memory)) == *shard.hash.lock())
        };
        compute.run_with(self, Priority::Publication, verify).await
    }

    /// Returns whether the hashes at `positions` are those of the rows there.
    pub(super) async fn verify_hashes(self: &Arc<Self>, compute: &Compute, positions: Range<u32>) -> bool {
        let memory = self.memory.clone().read_owned().await;
        compute
            .run_with(self, Priority::Publication, move |table| memory.verify_hashes(&table.record_hash.0, positions))
            .await
    }

    /// Simulates a memory error: in a stored part of the first tile, or in a row of the first shard before it was hashed.
    fn flip_bit(&self, memory: &mut ServingTable, bit_index: u64) {
        let mut rows = encode_rows(memory.read_rows(self.shards[0].rows.clone()));
        let first_row = memory.rows().start;
        let mut parts = Vec::from(memory.get_tile_bytes(first_row));
        parts.insert(0, &mut rows);
        let (part, bit_index) = (bit_index as usize % parts.len(), bit_index as usize / parts.len());
        let bytes = parts.swap_remove(part);
        bytes[bit_index / 8 % bytes.len()] ^= 1 << (bit_index % 8);
        if part == 0 {
            memory.write_rows(first_row, bytemuck::cast_slice(&rows));
            memory.hash_rows(&self.record_hash.0, memory.rows());
        }
    }
}

impl Shard {
    pub(super) fn read_bytes(&self, memory: &ServingTable) -> Vec<u8> {
        let trailer = self.trailer.lock();
        let mut bytes = Vec::with_capacity(self.rows.len() * SERVING_ROW_BYTES + trailer.len());
        memory.read_rows(self.rows.clone()).for_each(|row| bytes.extend_from_slice(bytemuck::bytes_of(&row)));
        bytes.extend_from_slice(&trailer);
        bytes
    }

    /// Returns the serving shard that follows from the `bytes` of the source, and its hash.
    fn convert_source(&self, bytes: Payload) -> Result<(Payload, Digest)> {
        let BlobId::Shard { version, .. } = self.source else { return Ok((bytes, self.source.get_hash())) };
        let expected_bytes = self.rows.len() * ROW_BYTES;
        ensure!(
            bytes.len() == expected_bytes,
            "{:?} has {} bytes, expected {expected_bytes}",
            self.source,
            bytes.len()
        );
        // No manifest has the hash of derived rows. The second derivation supplies one, so an error in either is found.
        let derive_row = |(row, index)| {
            let row = bytemuck::pod_read_unaligned(row);
            let mut serving_row = ServingRow::new(&row, [0; 3]);
            serving_row.set_status(derive_status(version, &row).update_assignment(index, self.assignment) as u8);
            serving_row
        };
        let derive_rows =
            || encode_rows(std::hint::black_box(&bytes).chunks_exact(ROW_BYTES).zip(self.rows.clone()).map(derive_row));
        Ok((derive_rows().into(), hash_bytes(&derive_rows())))
    }
}

fn encode_rows(rows: impl Iterator<Item = ServingRow>) -> Vec<u8> {
    rows.map(bytemuck::cast::<_, [u8; SERVING_ROW_BYTES]>).collect::<Vec<_>>().into_flattened()
}
