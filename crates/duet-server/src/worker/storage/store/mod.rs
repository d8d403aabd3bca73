//! The blobs on this worker's disk.
//!
//! Each blob is one file, whose name holds its hash. A file gets that name only after it is synced, and is verified on
//! every read, so an old, partial or corrupt disk can lack blobs but never supplies a wrong one. A file that fails stays
//! as a damaged copy, which counts for nothing until `repair` needs it. Only an intact copy or garbage collection removes it.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use duet_control::{Event, Fault, WorkerId};
use duet_ledger::{BlobId, SegmentId};
use duet_protocol::{Payload, Round, UpdateOrigin, Version, hash_bytes};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;

use super::disk::{Disk, TEMPORARY_PREFIX, is_media_error};
use super::timer::OperationTimer;
use crate::worker::events::EventQueue;
use crate::worker::release_log::RELEASE_FILE_PREFIX;

/// Free space that uploads never use, beyond one model, so that a full disk can still publish and then drain.
const RESERVE_BYTES: u64 = 64 << 20;

/// When the disk counts as full.
pub(crate) struct DiskLimits {
    pub(crate) max_bytes: Option<u64>,
    pub(crate) model_bytes: u64,
}

pub(crate) struct BlobStore {
    worker: WorkerId,
    disk: Box<dyn Disk>,
    /// The release records that the directory held when it was opened.
    release_files: Vec<String>,
    timer: OperationTimer,
    /// When a write last succeeded.
    write_time: Mutex<Option<Instant>>,
    limits: DiskLimits,
    inventory: Mutex<Inventory>,
    /// The blobs whose files a failed write or deletion may have left outside the inventory.
    leftovers: Mutex<BTreeSet<BlobId>>,
    events: Arc<EventQueue>,
    corrupt_blobs: Counter,
}

#[derive(Default)]
struct Inventory {
    entries: BTreeMap<BlobId, Entry>,
    total_bytes: u64,
}

struct Entry {
    size_bytes: u64,
    insertion_time: Instant,
    is_damaged: bool,
}

impl BlobStore {
    pub(crate) fn open(
        worker: WorkerId,
        disk: Box<dyn Disk>,
        limits: DiskLimits,
        events: Arc<EventQueue>,
        corrupt_blobs: Counter,
    ) -> Result<Self> {
        let (mut inventory, mut release_files) = (Inventory::default(), Vec::new());
        for (name, size_bytes) in disk.list_files().context("cannot list the stored blobs")? {
            match parse_name(&name) {
                Some(id) => inventory.insert(id, size_bytes),
                None if name.starts_with(RELEASE_FILE_PREFIX) => release_files.push(name),
                None => tracing::warn!(name, "ignoring a file that is not a blob"),
            }
        }
        let (timer, write_time, inventory) = (OperationTimer::default(), Mutex::default(), Mutex::new(inventory));
        Ok(Self {
            worker,
            disk,
            release_files,
            timer,
            write_time,
            limits,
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

    pub(crate) fn get_stored_bytes(&self) -> u64 {
        self.inventory.lock().total_bytes
    }

    /// Returns whether the disk has room for more uploads.
    pub(crate) fn has_space(&self) -> bool {
        self.disk.get_free_bytes() > RESERVE_BYTES + self.limits.model_bytes
            && self.limits.max_bytes.is_none_or(|max_bytes| self.get_stored_bytes() < max_bytes)
    }

    /// See [`WorkerLoad::disk_time_ms`](duet_control::WorkerLoad::disk_time_ms).
    pub(crate) fn get_disk_time(&self) -> Duration {
        self.timer.get_duration()
    }

    pub(crate) fn has_written_within(&self, duration: Duration) -> bool {
        self.write_time.lock().is_some_and(|time| time.elapsed() < duration)
    }

    /// Writes and syncs `size_bytes` bytes, and returns whether the disk works. A full one does.
    pub(crate) async fn probe_disk(&self, size_bytes: usize) -> bool {
        let result = self.write_file(format!("{TEMPORARY_PREFIX}-probe"), vec![0; size_bytes].into()).await;
        result.err().is_none_or(|error| is_out_of_space(&error))
    }

    /// Returns once `bytes`, which must have the hash in `id`, would survive a loss of power.
    pub(crate) async fn write(self: &Arc<Self>, id: BlobId, bytes: Payload) -> io::Result<()> {
        let store = self.clone();
        // A write cannot be cancelled, so it is timed and reported even if its caller gives up.
        let task = async move {
            let size_bytes = bytes.len() as u64;
            store.write_file(format_name(id), bytes).await.inspect_err(|_| _ = store.leftovers.lock().insert(id))?;
            let mut inventory = store.inventory.lock();
            inventory.insert(id, size_bytes);
            store.events.push(Event::Stored(id), !matches!(id, BlobId::Segment(_)));
            Ok(())
        };
        tokio::spawn(task).await?
    }

    /// Returns a verified blob. A copy that is damaged or missing is reported, so that it is restored.
    pub(crate) async fn read(self: &Arc<Self>, id: BlobId) -> Result<Payload> {
        ensure!(self.contains(&id), "this worker does not store {id:?}");
        let store = self.clone();
        tokio::spawn(async move { store.verify_read(id, store.disk.read_file(format_name(id))).await }).await?
    }

    /// Does the same as [`Self::read`], but bypasses the page cache.
    pub(super) async fn read_uncached(&self, id: BlobId) -> Result<Payload> {
        self.verify_read(id, self.disk.read_uncached_file(format_name(id))).await
    }

    /// Returns the readable parts of this worker's copy, damaged or not, without verification.
    pub(super) async fn salvage(&self, id: BlobId) -> Option<Payload> {
        self.disk.salvage_file(format_name(id)).await.ok()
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
    pub(super) async fn recover_leftovers(self: &Arc<Self>) {
        if self.write_time.lock().is_none() {
            return;
        }
        let leftovers = std::mem::take(&mut *self.leftovers.lock());
        for id in leftovers.into_iter().filter(|id| !self.contains(id)) {
            match self.disk.read_file(format_name(id)).await {
                Ok(bytes) if hash_bytes(&bytes) == id.get_hash() => _ = self.write(id, bytes).await,
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                // The scrubber reports it as damaged.
                _ => self.inventory.lock().insert(id, 0),
            }
        }
    }

    pub(crate) async fn write_file(&self, name: String, bytes: Payload) -> io::Result<()> {
        let result = self.timer.measure(self.disk.write_file(name, bytes)).await;
        match &result {
            Ok(()) => *self.write_time.lock() = Some(Instant::now()),
            Err(error) if is_out_of_space(error) => {}
            Err(error) => {
                if self.write_time.lock().take().is_some() {
                    tracing::error!(%error, "cannot write to the disk");
                }
                self.events.report_fault(self.worker, Fault::DiskFailed);
            }
        }
        result
    }

    async fn verify_read(&self, id: BlobId, read: impl Future<Output = io::Result<Payload>>) -> Result<Payload> {
        let start_time = Instant::now();
        let (error, is_missing) = match self.timer.watch(read).await {
            Ok(bytes) if hash_bytes(&bytes) == id.get_hash() => return Ok(bytes),
            Ok(_) => (anyhow!("the file has another hash"), false),
            Err(error) if is_media_error(&error) => (error.into(), false),
            Err(error) if error.kind() == io::ErrorKind::NotFound => (error.into(), true),
            // Any other error, such as a lack of descriptors, says nothing about the file.
            Err(error) => return Err(error).with_context(|| format!("cannot read {id:?}")),
        };
        let mut inventory = self.inventory.lock();
        // A write may have replaced the file during the read.
        let is_unreported = |entry: &&mut Entry| !entry.is_damaged && entry.insertion_time <= start_time;
        if let Some(entry) = inventory.entries.get_mut(&id).filter(is_unreported) {
            entry.is_damaged = true;
            if is_missing {
                inventory.remove(&id);
            }
            tracing::error!(?id, %error, "a stored copy is damaged or missing");
            self.corrupt_blobs.inc();
            self.events.push(if is_missing { Event::Lost(id) } else { Event::Damaged(id) }, true);
        }
        Err(error.context(format!("cannot read {id:?}")))
    }

    async fn remove_file(&self, id: BlobId) {
        let was_stored = self.inventory.lock().remove(&id);
        if was_stored && let Err(error) = self.disk.remove_file(format_name(id)).await {
            tracing::warn!(?id, %error, "cannot delete a blob");
            self.leftovers.lock().insert(id);
        }
    }
}

impl Inventory {
    fn list_ids(&self, is_damaged: bool) -> impl Iterator<Item = BlobId> {
        self.entries.iter().filter(move |(_, entry)| entry.is_damaged == is_damaged).map(|(id, _)| *id)
    }

    fn insert(&mut self, id: BlobId, size_bytes: u64) {
        self.remove(&id);
        self.entries.insert(id, Entry { size_bytes, insertion_time: Instant::now(), is_damaged: false });
        self.total_bytes += size_bytes;
    }

    fn remove(&mut self, id: &BlobId) -> bool {
        self.entries.remove(id).inspect(|entry| self.total_bytes -= entry.size_bytes).is_some()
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
        },
    }
}

fn parse_name(name: &str) -> Option<BlobId> {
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
                _ => return None,
            }
        }
        _ => return None,
    };
    (format_name(id) == name).then_some(id)
}
