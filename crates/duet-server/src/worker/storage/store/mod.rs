//! The blobs on this worker's disk.
//!
//! Each blob is one file, whose name holds its hash. A file gets that name only after it is synced, and is verified on
//! every read, so an old, partial or corrupt disk can lack blobs but never supplies a wrong one. A file that fails stays
//! as a damaged copy, which counts for nothing until `repair` needs it. Only an intact copy or garbage collection removes it,
//! or `surplus` once other workers have verified theirs. The file of a shard may be a delta (`shard_files`).

mod damage;
#[cfg(test)]
mod delta_tests;
mod family;
mod shard_files;
mod surplus;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::{DiskReserve, Event, Fault, WorkerId};
use duet_ledger::{BlobId, SegmentId};
use duet_protocol::{Payload, Round, UpdateOrigin, Version, hash_bytes};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{RwLock, Semaphore};
use tokio::time::Instant;

use self::damage::MARKER_PREFIX;
use self::family::{Encoding, FamilyKey, ShardFile};
use self::shard_files::{ReadMode, ShardFiles};
use super::disk::{Disk, TEMPORARY_PREFIX, is_file_absent, is_process_error};
use super::hang::HangDetector;
use super::timer::OperationTimer;
use crate::legacy::LEDGER_RECORD_V1_FILE;
use crate::record_page::RecordPage;
use crate::worker::compute::Compute;
use crate::worker::events::EventQueue;
use crate::worker::ledger_record::LEDGER_RECORD_FILE;
use crate::worker::model_record::MODEL_RECORD_FILE;
use crate::worker::record_pages::parse_page_name;
use crate::worker::release_log::RELEASE_FILE_PREFIX;

const FILE_LOCK_COUNT: usize = 256;
/// The most bytes of segments that are being written. A publication's writes wait behind no more than this.
const MAX_SEGMENT_WRITE_BYTES: usize = 16 << 20;
/// The most segments that are being written, each of which can take an inode of the reserve.
const MAX_SEGMENT_WRITE_COUNT: usize = 256;

/// When the disk counts as full.
#[derive(Clone, Copy)]
pub(crate) struct DiskLimits {
    pub(crate) max_bytes: Option<u64>,
    /// The reserve until [`BlobStore::set_reserve`] replaces it.
    pub(crate) reserve: DiskReserve,
}

pub(crate) struct BlobStore {
    worker: WorkerId,
    disk: Box<dyn Disk>,
    compute: Arc<Compute>,
    shard_files: ShardFiles,
    /// The release records that the directory held when it was opened.
    release_files: Vec<String>,
    has_ledger_record_v1: bool,
    /// The pages of old records that it held then.
    record_pages: BTreeSet<RecordPage>,
    timer: OperationTimer,
    pub(super) hang_detector: HangDetector,
    /// When a write last succeeded.
    write_time: Mutex<Option<Instant>>,
    /// When a read last failed because of the disk.
    read_failure_time: Mutex<Option<Instant>>,
    /// Whether a write has failed for lack of space, and no probe has succeeded since. `statvfs` shows no quota.
    is_out_of_space: AtomicBool,
    /// Keep the writes of a blob apart from the deletion of its surplus copy. The blob's hash selects one.
    file_locks: [RwLock<()>; FILE_LOCK_COUNT],
    /// The blobs that may have a damage marker on the disk, and whether it is durable.
    markers: Mutex<BTreeMap<BlobId, bool>>,
    /// Has one permit for each of [`MAX_SEGMENT_WRITE_BYTES`].
    segment_writes: Arc<Semaphore>,
    limits: Mutex<DiskLimits>,
    inventory: Mutex<Inventory>,
    /// The blobs whose files a failed read, write or deletion may have left outside the inventory.
    leftovers: Mutex<BTreeSet<BlobId>>,
    events: Arc<EventQueue>,
    corrupt_blobs: Counter,
}

#[derive(Default)]
struct Inventory {
    entries: BTreeMap<BlobId, Entry>,
    /// The size of the blobs that are not in [`ShardFiles`].
    total_bytes: u64,
}

struct Entry {
    size_bytes: u64,
    insertion_time: Instant,
    is_damaged: bool,
    /// Identifies the attempt in progress to delete this copy as surplus.
    deletion_id: Option<u64>,
}

impl BlobStore {
    pub(crate) fn open(
        worker: WorkerId,
        disk: Box<dyn Disk>,
        limits: DiskLimits,
        compute: Arc<Compute>,
        events: Arc<EventQueue>,
        corrupt_blobs: Counter,
    ) -> Result<Self> {
        let (mut inventory, mut release_files) = (Inventory::default(), Vec::new());
        let (mut markers, mut record_pages) = (BTreeMap::new(), BTreeSet::new());
        let mut has_ledger_record_v1 = false;
        for (name, size_bytes) in disk.list_files().context("cannot list the stored blobs")? {
            match parse_name(&name) {
                Some(id) => inventory.insert(id, size_bytes, false),
                None if let Some(id) = name.strip_prefix(MARKER_PREFIX).and_then(parse_name) => {
                    _ = markers.insert(id, true)
                }
                None if name.starts_with(RELEASE_FILE_PREFIX) => release_files.push(name),
                None if let Some(page) = parse_page_name(&name) => _ = record_pages.insert(page),
                None if name == LEDGER_RECORD_V1_FILE => has_ledger_record_v1 = true,
                None if name == LEDGER_RECORD_FILE || name == MODEL_RECORD_FILE => {}
                None => tracing::warn!(name, "ignoring a file that is not a blob"),
            }
        }
        let shard_files = ShardFiles::default();
        for (id, entry) in &mut inventory.entries {
            if let Some(key) = FamilyKey::from_blob(*id) {
                let file = ShardFile { encoding: Encoding::Unknown, size_bytes: entry.size_bytes, is_retired: false };
                shard_files.set_file(key, *id, Some(file));
            }
            let lacks_contents = entry.size_bytes == 0 && id.get_hash() != hash_bytes(&[]);
            entry.is_damaged = lacks_contents || markers.contains_key(id);
        }
        let (timer, write_time, inventory) = (OperationTimer::default(), Mutex::default(), Mutex::new(inventory));
        Ok(Self {
            worker,
            disk,
            compute,
            shard_files,
            release_files,
            has_ledger_record_v1,
            record_pages,
            timer,
            hang_detector: HangDetector::default(),
            write_time,
            read_failure_time: Mutex::default(),
            is_out_of_space: AtomicBool::new(false),
            file_locks: std::array::from_fn(|_| RwLock::default()),
            markers: Mutex::new(markers),
            segment_writes: Arc::new(Semaphore::new(MAX_SEGMENT_WRITE_BYTES)),
            limits: Mutex::new(limits),
            inventory,
            leftovers: Mutex::default(),
            events,
            corrupt_blobs,
        })
    }

    pub(crate) fn get_disk(&self) -> &dyn Disk {
        &*self.disk
    }

    pub(crate) fn get_release_files(&self) -> &[String] {
        &self.release_files
    }

    pub(crate) fn has_ledger_record_v1(&self) -> bool {
        self.has_ledger_record_v1
    }

    pub(crate) fn get_record_pages(&self) -> &BTreeSet<RecordPage> {
        &self.record_pages
    }

    /// Returns the blobs whose copies are not known to be damaged.
    pub(crate) fn list_blobs(&self) -> Vec<BlobId> {
        self.inventory.lock().list_ids(false).collect()
    }

    /// Queues an event for each damaged copy, because a registration lists none.
    pub(crate) fn report_damaged_copies(&self) {
        self.inventory.lock().list_ids(true).for_each(|id| self.events.push(Event::Damaged(id), true));
    }

    pub(crate) fn contains(&self, id: &BlobId) -> bool {
        self.inventory.lock().entries.get(id).is_some_and(|entry| !entry.is_damaged)
    }

    pub(crate) fn has_damaged_copy(&self, id: &BlobId) -> bool {
        self.inventory.lock().entries.get(id).is_some_and(|entry| entry.is_damaged)
    }

    pub(crate) fn get_stored_bytes(&self) -> u64 {
        self.inventory.lock().total_bytes + self.shard_files.get_total_bytes()
    }

    pub(super) fn set_reserve(&self, reserve: DiskReserve) {
        self.limits.lock().reserve = reserve;
    }

    /// Returns whether the disk has room for more uploads.
    pub(crate) fn has_space(&self) -> bool {
        let DiskLimits { max_bytes, reserve } = *self.limits.lock();
        !self.is_out_of_space()
            && self.disk.get_free_bytes() > reserve.size_bytes
            && self.disk.get_free_inode_count().is_none_or(|count| count > reserve.inode_count)
            && max_bytes.is_none_or(|max_bytes| self.get_stored_bytes() < max_bytes)
    }

    /// Returns the free bytes, of which all but the reserve must also be within `max_bytes`.
    pub(crate) fn get_free_bytes(&self) -> u64 {
        let DiskLimits { max_bytes, reserve } = *self.limits.lock();
        let quota_bytes = max_bytes.unwrap_or(u64::MAX).saturating_sub(self.get_stored_bytes());
        self.disk.get_free_bytes().min(quota_bytes.saturating_add(reserve.size_bytes))
    }

    /// Returns whether a write has failed for lack of space, and no probe has succeeded since.
    pub(crate) fn is_out_of_space(&self) -> bool {
        self.is_out_of_space.load(Ordering::Relaxed)
    }

    /// See [`WorkerLoad::disk_time_ms`](duet_control::WorkerLoad::disk_time_ms).
    pub(crate) fn get_disk_time(&self) -> Duration {
        self.timer.get_duration()
    }

    pub(crate) fn has_written_within(&self, duration: Duration) -> bool {
        self.write_time.lock().is_some_and(|time| time.elapsed() < duration)
    }

    /// Writes, syncs and reads back `size_bytes` bytes, and returns whether the disk works. A full one does.
    pub(crate) async fn probe_disk(&self, size_bytes: usize) -> bool {
        let (name, bytes) = (format!("{TEMPORARY_PREFIX}-probe"), Payload::from(vec![0; size_bytes]));
        if let Err(error) = self.write_file(name.clone(), bytes.clone()).await {
            return is_out_of_space(&error);
        }
        self.is_out_of_space.store(false, Ordering::Relaxed);
        self.read_back(name, &bytes).await.is_ok()
    }

    /// Returns once `bytes`, which must have the hash in `id`, would survive a loss of power.
    pub(crate) async fn write(self: &Arc<Self>, id: BlobId, bytes: Payload) -> io::Result<()> {
        self.write_conditionally(id, (bytes, None), || true).await
    }

    /// Like [`Self::write`], but fails with `StorageFull` unless `is_allowed` holds when the write leaves the queue. The
    /// file may be the `delta` instead, which the caller has verified against this worker's base.
    pub(super) async fn write_conditionally(
        self: &Arc<Self>,
        id: BlobId,
        (bytes, delta): (Payload, Option<Payload>),
        is_allowed: impl FnOnce() -> bool,
    ) -> io::Result<()> {
        // A segment waits here, where its caller can cancel it, so that a saturated disk builds no queue of abandoned writes.
        let charged_bytes =
            bytes.len().clamp(MAX_SEGMENT_WRITE_BYTES / MAX_SEGMENT_WRITE_COUNT, MAX_SEGMENT_WRITE_BYTES);
        let permit_count = if matches!(id, BlobId::Segment(_)) { charged_bytes } else { 0 };
        let permit = self.segment_writes.clone().acquire_many_owned(permit_count as u32).await;
        if !is_allowed() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let store = self.clone();
        // A write cannot be cancelled, so it is timed and reported even if its caller gives up.
        let task = async move {
            let _permit = permit.expect("the semaphore is never closed");
            let _guard = store.get_file_lock(&id).read().await;
            let write = store.write_blob_file(id, bytes, delta);
            let (bytes, _family_guard) = write.await.inspect_err(|_| _ = store.leftovers.lock().insert(id))?;
            let result =
                if store.needs_read_back(&id) { store.read_back(format_name(id), &bytes).await } else { Ok(()) };
            if result.as_ref().is_err_and(is_process_error) {
                store.leftovers.lock().insert(id);
                return result;
            }
            let mut inventory = store.inventory.lock();
            inventory.insert(id, bytes.len() as u64, result.is_err());
            let event = if result.is_ok() { Event::Stored(id) } else { Event::Damaged(id) };
            store.events.push(event, !matches!(id, BlobId::Segment(_)));
            result
        };
        tokio::spawn(task).await?
    }

    /// Returns a verified blob. A copy that is damaged or missing is reported, so that it is restored.
    pub(crate) async fn read(self: &Arc<Self>, id: BlobId) -> Result<Payload> {
        ensure!(self.contains(&id), "this worker does not store {id:?}");
        let store = self.clone();
        tokio::spawn(async move { store.verify_read(id, ReadMode::Cached).await }).await?
    }

    /// Does the same as [`Self::read`], but bypasses the page cache.
    pub(super) async fn read_uncached(&self, id: BlobId) -> Result<Payload> {
        self.verify_read(id, ReadMode::Uncached).await
    }

    /// Returns the readable parts of this worker's file of `id`, damaged or not, without verification.
    pub(super) async fn salvage(&self, id: BlobId) -> Option<Payload> {
        self.hang_detector.watch_read(self.disk.salvage_file(format_name(id))).await.ok()
    }

    /// Deletes garbage in the background. A deletion that a crash undoes is ordered again.
    pub(crate) fn start_deletion(self: &Arc<Self>, ids: Vec<BlobId>) {
        let store = self.clone();
        tokio::spawn(async move {
            for id in ids {
                store.remove_file(id).await;
            }
        });
    }

    /// Stores each leftover again once the disk works, so that the primary decides whether it is garbage. Deleting it here
    /// could remove the file of a concurrent write.
    pub(crate) async fn recover_leftovers(self: &Arc<Self>) {
        if self.write_time.lock().is_none() {
            return;
        }
        let leftovers = std::mem::take(&mut *self.leftovers.lock());
        for id in leftovers.into_iter().filter(|id| !self.contains(id)) {
            match self.read_contents(id, ReadMode::Leftover).await {
                Ok(bytes) if hash_bytes(&bytes) == id.get_hash() => _ = self.write(id, bytes).await,
                Err(error) if is_file_absent(&error) => self.retire_absent_file(id).await,
                Err(error) if error.kind() == io::ErrorKind::NotFound || is_process_error(&error) => {
                    _ = self.leftovers.lock().insert(id)
                }
                _ => {
                    let mut inventory = self.inventory.lock();
                    if !inventory.entries.contains_key(&id) {
                        inventory.insert(id, 0, true);
                        self.events.push(Event::Damaged(id), false);
                    }
                }
            }
        }
    }

    pub(crate) async fn write_file(&self, name: String, bytes: Payload) -> io::Result<()> {
        let result = self.timer.measure(self.disk.write_file(name, bytes)).await;
        match &result {
            Ok(()) => *self.write_time.lock() = Some(Instant::now()),
            Err(error) if is_out_of_space(error) => self.is_out_of_space.store(true, Ordering::Relaxed),
            Err(error) => {
                if self.write_time.lock().take().is_some() {
                    tracing::error!(%error, "cannot write to the disk");
                }
                self.events.report_fault(self.worker, Fault::DiskFailed);
            }
        }
        result
    }

    async fn remove_file(&self, id: BlobId) {
        let was_stored = self.inventory.lock().remove(&id);
        if was_stored {
            self.remove_unlisted_file(id).await;
        }
    }

    async fn retire_absent_file(&self, id: BlobId) {
        if let Some(key) = FamilyKey::from_blob(id) {
            self.retire_file(key, id).await;
        }
    }

    async fn remove_unlisted_file(&self, id: BlobId) {
        if let Some(key) = FamilyKey::from_blob(id) {
            self.retire_file(key, id).await;
        } else if let Err(error) = self.disk.remove_file(format_name(id)).await {
            tracing::warn!(?id, %error, "cannot delete a blob");
            self.leftovers.lock().insert(id);
        }
    }

    fn get_file_lock(&self, id: &BlobId) -> &RwLock<()> {
        &self.file_locks[usize::from(id.get_hash().0[0]) % FILE_LOCK_COUNT]
    }
}

impl Inventory {
    fn list_ids(&self, is_damaged: bool) -> impl Iterator<Item = BlobId> {
        self.entries.iter().filter(move |(_, entry)| entry.is_damaged == is_damaged).map(|(id, _)| *id)
    }

    fn insert(&mut self, id: BlobId, size_bytes: u64, is_damaged: bool) {
        self.remove(&id);
        self.entries.insert(id, Entry { size_bytes, insertion_time: Instant::now(), is_damaged, deletion_id: None });
        self.total_bytes += FamilyKey::from_blob(id).map_or(size_bytes, |_| 0);
    }

    fn remove(&mut self, id: &BlobId) -> bool {
        let entry = self.entries.remove(id);
        self.total_bytes -=
            entry.as_ref().filter(|_| FamilyKey::from_blob(*id).is_none()).map_or(0, |entry| entry.size_bytes);
        entry.is_some()
    }
}

pub(super) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Returns the name of the file that holds the blob `id`.
pub fn format_name(id: BlobId) -> String {
    match id {
        BlobId::Segment(SegmentId { epoch, hash }) => format!("segment-{epoch}-{hash}"),
        BlobId::Shard { version, index, hash } => format!("shard-{version}-{index}-{hash}"),
        BlobId::List { round, hash } => format!("list-{round}-{hash}"),
        BlobId::ServingShard { version, index, hash, has_reversal } => {
            format!("{}-{version}-{index}-{hash}", if has_reversal { "marked" } else { "serving" })
        }
        BlobId::UpdatePart { origin, index, hash } => match origin {
            UpdateOrigin::Reversal(version) => format!("reversal-{version}-{index}-{hash}"),
            UpdateOrigin::Restore(sequence_number) => format!("restore-{sequence_number}-{index}-{hash}"),
            UpdateOrigin::Catalog(sequence_number) => format!("catalog-{sequence_number}-{index}-{hash}"),
        },
    }
}

/// Returns the blob that the file `name` holds.
pub fn parse_name(name: &str) -> Option<BlobId> {
    let (coordinates, hash) = name.rsplit_once('-')?;
    let hash = hash.parse().ok()?;
    let id = match coordinates.split('-').collect::<Vec<_>>()[..] {
        ["segment", epoch] => BlobId::Segment(SegmentId { epoch: epoch.parse().ok()?, hash }),
        ["list", round] => BlobId::List { round: Round(round.parse().ok()?), hash },
        [kind, number, index] => {
            let (number, index) = (number.parse().ok()?, index.parse().ok()?);
            let version = Version(number);
            match kind {
                "shard" => BlobId::Shard { version, index, hash },
                "serving" | "marked" => BlobId::ServingShard { version, index, hash, has_reversal: kind == "marked" },
                "reversal" => BlobId::UpdatePart { origin: UpdateOrigin::Reversal(version), index, hash },
                "restore" => BlobId::UpdatePart { origin: UpdateOrigin::Restore(number), index, hash },
                "catalog" => BlobId::UpdatePart { origin: UpdateOrigin::Catalog(number), index, hash },
                _ => return None,
            }
        }
        _ => return None,
    };
    (format_name(id) == name).then_some(id)
}
