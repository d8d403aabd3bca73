//! Finds copies that cannot be read, and keeps them from counting.
//!
//! An empty file named `damaged-` and the name of a blob's file marks that copy as damaged across restarts.

use std::io;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use duet_control::{Event, Fault};
use duet_ledger::BlobId;
use duet_protocol::{Payload, hash_bytes};
use tokio::time::Instant;

use super::shard_files::ReadMode;
use super::{BlobStore, Entry, format_name};
use crate::worker::storage::disk::{is_disk_error, is_file_absent, is_file_unreadable};

pub(super) const MARKER_PREFIX: &str = "damaged-";
/// After a failed read, a new copy counts only if it can be read back, for this long.
const READ_BACK_DURATION: Duration = Duration::from_secs(60);

impl BlobStore {
    /// Writes the markers of damaged copies, and deletes all others. Calls must not overlap.
    pub(crate) async fn update_markers(&self) {
        let format_marker = |id| format!("{MARKER_PREFIX}{}", format_name(id));
        let marked = Vec::from_iter(self.markers.lock().keys().copied());
        for id in marked.into_iter().filter(|id| !self.has_damaged_copy(id)) {
            match self.disk.remove_file(format_marker(id)).await {
                Err(error) if !is_file_absent(&error) => continue,
                _ => _ = self.markers.lock().remove(&id),
            }
        }
        let damaged = Vec::from_iter(self.inventory.lock().list_ids(true));
        for id in damaged.into_iter().filter(|id| self.markers.lock().get(id) != Some(&true)) {
            let is_durable = self.write_file(format_marker(id), Payload::default()).await.is_ok();
            self.markers.lock().insert(id, is_durable);
            if !is_durable {
                return;
            }
        }
    }

    pub(super) fn needs_read_back(&self, id: &BlobId) -> bool {
        let has_failed = self.read_failure_time.lock().is_some_and(|time| time.elapsed() < READ_BACK_DURATION);
        has_failed || self.has_damaged_copy(id)
    }

    /// Fails unless the device returns `expected`, which has just been written to the file `name`.
    pub(super) async fn read_back(&self, name: String, expected: &Payload) -> io::Result<()> {
        let read = async {
            match self.disk.read_uncached_file(name).await? == *expected {
                true => Ok(()),
                false => {
                    Err(io::Error::new(io::ErrorKind::InvalidData, "the disk returned other bytes than were written"))
                }
            }
        };
        self.watch_read(read).await
    }

    pub(super) async fn verify_read(&self, id: BlobId, mode: ReadMode) -> Result<Payload> {
        let start_time = Instant::now();
        let (error, is_missing) = match self.read_contents(id, mode).await {
            Ok(bytes) if hash_bytes(&bytes) == id.get_hash() => return Ok(bytes),
            Ok(_) => (anyhow!("the file has another hash"), false),
            Err(error) if is_file_unreadable(&error) => (error.into(), false),
            Err(error) if error.kind() == io::ErrorKind::NotFound => (error.into(), true),
            // Any other error says nothing about the file.
            Err(error) => return Err(error).with_context(|| format!("cannot read {id:?}")),
        };
        let mut inventory = self.inventory.lock();
        // A write may have replaced the file during the read.
        let is_unreported = |entry: &&mut Entry| !entry.is_damaged && entry.insertion_time <= start_time;
        if let Some(entry) = inventory.entries.get_mut(&id).filter(is_unreported) {
            entry.is_damaged = true;
            if is_missing {
                inventory.remove(&id);
                // The file returns if only its volume was detached.
                self.leftovers.lock().insert(id);
            }
            tracing::error!(?id, %error, "a stored copy is damaged or missing");
            self.corrupt_blobs.inc();
            self.events.push(if is_missing { Event::Lost(id) } else { Event::Damaged(id) }, true);
        }
        Err(error.context(format!("cannot read {id:?}")))
    }

    /// Runs `read`, and reports a failure of the disk to the primary.
    pub(super) async fn watch_read<T>(&self, read: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let result = self.timer.watch(self.hang_detector.watch_read(read)).await;
        if result.as_ref().is_err_and(is_disk_error) {
            *self.read_failure_time.lock() = Some(Instant::now());
            self.events.report_fault(self.worker, Fault::DiskFailed);
        }
        result
    }
}
