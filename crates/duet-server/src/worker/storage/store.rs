//! The blobs on this worker's disk.
//!
//! Each blob is one file, whose name holds its hash. A file gets that name only after it is synced, and is verified on
//! every read, so an old, partial or corrupt disk can lack blobs but never supplies a wrong one.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::{Event, Fault, WorkerId};
use duet_ledger::{BlobId, SegmentId};
use duet_protocol::{Payload, Round, Version, hash_bytes};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;

use super::disk::{Disk, TEMPORARY_PREFIX};
use super::timer::OperationTimer;
use crate::worker::events::EventQueue;

/// Free space that uploads never use, beyond one model, so that a full disk can still publish and then drain.
const RESERVE_BYTES: u64 = 64 << 20;
/// One blob is verified this often, which costs a few MB/s.
const SCRUB_INTERVAL: Duration = Duration::from_millis(500);

/// When the disk counts as full.
pub(crate) struct DiskLimits {
    pub(crate) max_bytes: Option<u64>,
    pub(crate) model_bytes: u64,
}

pub(crate) struct BlobStore {
    worker: WorkerId,
    disk: Box<dyn Disk>,
    timer: OperationTimer,
    /// When a write last succeeded.
    write_time: Mutex<Option<Instant>>,
    limits: DiskLimits,
    inventory: Mutex<Inventory>,
    events: Arc<EventQueue>,
    corrupt_blobs: Counter,
}

#[derive(Default)]
struct Inventory {
    /// The size of each blob in bytes.
    entries: BTreeMap<BlobId, u64>,
    total_bytes: u64,
}

impl BlobStore {
    pub(crate) fn open(
        worker: WorkerId,
        disk: Box<dyn Disk>,
        limits: DiskLimits,
        events: Arc<EventQueue>,
        corrupt_blobs: Counter,
    ) -> Result<Self> {
        let mut inventory = Inventory::default();
        for (name, size_bytes) in disk.list_files().context("cannot list the stored blobs")? {
            match parse_name(&name) {
                Some(id) => inventory.insert(id, size_bytes),
                None => tracing::warn!(name, "ignoring a file that is not a blob"),
            }
        }
        let (timer, write_time, inventory) = (OperationTimer::default(), Mutex::default(), Mutex::new(inventory));
        Ok(Self { worker, disk, timer, write_time, limits, inventory, events, corrupt_blobs })
    }

    pub(crate) fn list_blobs(&self) -> Vec<BlobId> {
        self.inventory.lock().entries.keys().copied().collect()
    }

    pub(crate) fn contains(&self, id: &BlobId) -> bool {
        self.inventory.lock().entries.contains_key(id)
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
            store.write_file(format_name(id), bytes).await?;
            let mut inventory = store.inventory.lock();
            inventory.insert(id, size_bytes);
            store.events.push(Event::Stored(id), !matches!(id, BlobId::Segment(_)));
            Ok(())
        };
        tokio::spawn(task).await?
    }

    /// Returns a verified blob. A copy that fails verification is deleted and reported, so that it is restored.
    pub(crate) async fn read(self: &Arc<Self>, id: BlobId) -> Result<Payload> {
        ensure!(self.contains(&id), "this worker does not store {id:?}");
        let store = self.clone();
        tokio::spawn(async move { store.read_file(id).await }).await?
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

    /// Reads all blobs in turn, so that corruption is found while another copy exists.
    pub(crate) async fn run_scrubber(self: Arc<Self>) -> Result<()> {
        loop {
            tokio::time::sleep(SCRUB_INTERVAL).await;
            for id in self.list_blobs() {
                if self.read(id).await.is_ok() {
                    tokio::time::sleep(SCRUB_INTERVAL).await;
                }
            }
        }
    }

    async fn write_file(&self, name: String, bytes: Payload) -> io::Result<()> {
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

    async fn read_file(&self, id: BlobId) -> Result<Payload> {
        let error = match self.timer.watch(self.disk.read_file(format_name(id))).await {
            Ok(bytes) if hash_bytes(&bytes) == id.get_hash() => return Ok(bytes),
            Ok(_) => anyhow::anyhow!("the file has another hash"),
            Err(error) if is_transient(&error) => return Err(error).with_context(|| format!("cannot read {id:?}")),
            Err(error) => error.into(),
        };
        if self.remove_file(id).await {
            tracing::error!(?id, %error, "dropped an unreadable blob");
            self.corrupt_blobs.inc();
            self.events.push(Event::Lost(id), true);
        }
        Err(error.context(format!("cannot read {id:?}")))
    }

    /// Returns whether the blob was in the inventory.
    async fn remove_file(&self, id: BlobId) -> bool {
        let was_stored = self.inventory.lock().remove(&id);
        if was_stored && let Err(error) = self.disk.remove_file(format_name(id)).await {
            tracing::warn!(?id, %error, "cannot delete a blob");
        }
        was_stored
    }
}

impl Inventory {
    fn insert(&mut self, id: BlobId, size_bytes: u64) {
        self.remove(&id);
        self.entries.insert(id, size_bytes);
        self.total_bytes += size_bytes;
    }

    fn remove(&mut self, id: &BlobId) -> bool {
        self.entries.remove(id).inspect(|size_bytes| self.total_bytes -= size_bytes).is_some()
    }
}

/// Returns whether `error` says nothing about the file, which must then not be deleted.
fn is_transient(error: &io::Error) -> bool {
    error.kind() != io::ErrorKind::NotFound && rustix::io::Errno::from_io_error(error) != Some(rustix::io::Errno::IO)
}

pub(super) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn format_name(id: BlobId) -> String {
    match id {
        BlobId::Segment(SegmentId { epoch, hash }) => format!("segment-{epoch}-{hash}"),
        BlobId::Shard { version, index, hash } => format!("shard-{version}-{index}-{hash}"),
        BlobId::List { round, hash } => format!("list-{round}-{hash}"),
        BlobId::ServingShard { version, index, hash } => format!("serving-{version}-{index}-{hash}"),
    }
}

fn parse_name(name: &str) -> Option<BlobId> {
    let (coordinates, hash) = name.rsplit_once('-')?;
    let hash = hash.parse().ok()?;
    let id = match coordinates.split('-').collect::<Vec<_>>()[..] {
        ["segment", epoch] => BlobId::Segment(SegmentId { epoch: epoch.parse().ok()?, hash }),
        ["shard", version, index] => {
            BlobId::Shard { version: Version(version.parse().ok()?), index: index.parse().ok()?, hash }
        }
        ["list", round] => BlobId::List { round: Round(round.parse().ok()?), hash },
        ["serving", version, index] => {
            BlobId::ServingShard { version: Version(version.parse().ok()?), index: index.parse().ok()?, hash }
        }
        _ => return None,
    };
    (format_name(id) == name).then_some(id)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::{Path, PathBuf};

    use duet_protocol::Digest;
    use tempfile::NamedTempFile;

    use super::*;
    use crate::worker::storage::disk::FileSystemDisk;

    const CONTENTS: &[u8] = b"contents";

    fn open_store(data_directory: &Path, max_bytes: Option<u64>) -> Result<Arc<BlobStore>> {
        let limits = DiskLimits { max_bytes, model_bytes: 0 };
        let disk = Box::new(FileSystemDisk::open(data_directory, Digest::default())?);
        BlobStore::open(WorkerId(1), disk, limits, Arc::default(), Counter::default()).map(Arc::new)
    }

    fn get_blob_directory(data_directory: &Path) -> PathBuf {
        data_directory.join(format!("blobs-v1-{}", Digest::default()))
    }

    /// Writes one blob of each kind, and returns their IDs in order.
    async fn write_blobs(store: &Arc<BlobStore>) -> [BlobId; 4] {
        let hash = hash_bytes(CONTENTS);
        let ids = [
            BlobId::Segment(SegmentId { epoch: u64::MAX, hash }),
            BlobId::Shard { version: Version(2), index: 3, hash },
            BlobId::List { round: Round(4), hash },
            BlobId::ServingShard { version: Version(2), index: 3, hash },
        ];
        for id in ids {
            store.write(id, CONTENTS.to_vec().into()).await.unwrap();
        }
        ids
    }

    #[tokio::test]
    async fn a_reopened_store_has_its_blobs_and_no_partial_files() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path(), None).unwrap();
        let ids = write_blobs(&store).await;
        assert_eq!(store.events.take(), ids.map(Event::Stored));
        assert!(open_store(directory.path(), None).is_err(), "the directory must be locked");
        let (_, partial_path) = NamedTempFile::new_in(get_blob_directory(directory.path())).unwrap().keep().unwrap();
        let foreign_path = get_blob_directory(directory.path()).join(format!("list-04-{}", hash_bytes(CONTENTS)));
        fs::write(&foreign_path, CONTENTS).unwrap();
        drop(store);

        let store = open_store(directory.path(), None).unwrap();
        assert_eq!((store.list_blobs(), store.get_stored_bytes()), (ids.to_vec(), 4 * CONTENTS.len() as u64));
        assert_eq!(&store.read(ids[1]).await.unwrap()[..], CONTENTS);
        assert_eq!((partial_path.exists(), foreign_path.exists()), (false, true));
    }

    #[tokio::test]
    async fn a_corrupt_or_missing_blob_is_reported_once() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path(), None).unwrap();
        let [corrupt, missing, intact @ ..] = write_blobs(&store).await;
        store.events.take();
        fs::write(get_blob_directory(directory.path()).join(format_name(corrupt)), b"Contents").unwrap();
        fs::remove_file(get_blob_directory(directory.path()).join(format_name(missing))).unwrap();
        for id in [corrupt, missing, corrupt, missing] {
            assert!(store.read(id).await.is_err());
        }
        assert_eq!(store.events.take(), [Event::Lost(corrupt), Event::Lost(missing)]);
        assert_eq!(
            (store.list_blobs(), fs::read_dir(get_blob_directory(directory.path())).unwrap().count()),
            (intact.to_vec(), 2)
        );
    }

    #[tokio::test]
    async fn a_rewritten_blob_counts_once_against_max_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path(), Some(4 * CONTENTS.len() as u64)).unwrap();
        write_blobs(&store).await;
        let [id, ..] = write_blobs(&store).await;
        assert!(!store.has_space());
        assert!(store.remove_file(id).await);
        assert!(store.has_space());
    }

    #[tokio::test]
    async fn a_failed_write_is_reported_as_a_fault_and_a_probe_leaves_no_blob() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path(), None).unwrap();
        assert!(store.probe_disk(1).await && store.has_written_within(Duration::from_secs(3600)));
        assert_eq!((store.list_blobs(), store.events.take()), (Vec::new(), Vec::new()));
        fs::remove_dir_all(get_blob_directory(directory.path())).unwrap();
        assert!(!store.probe_disk(1).await && !store.has_written_within(Duration::from_secs(3600)));
        assert_eq!(store.events.take(), [Event::Fault(WorkerId(1), Fault::DiskFailed)]);
    }
}
