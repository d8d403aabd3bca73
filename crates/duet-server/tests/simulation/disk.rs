//! A disk that can be slow, hang or fail, and a worker's files on it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use duet_protocol::Payload;
use duet_server::embedded::{Disk, find_delta_base, format_blob_name, parse_blob_name};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::checkers::SharedCheckers;
use crate::system::get_time;
use crate::topology::NodeId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskMode {
    #[default]
    Healthy,
    /// Each operation takes up to this long.
    Slow(Duration),
    /// Each operation takes exactly this long.
    FixedLatency(Duration),
    Hung,
    /// Writes return `EIO`.
    Failing,
    /// The disk reports no free space, so the worker refuses uploads.
    Full,
    /// The creation of a file returns `ENOSPC`.
    NoInodes,
    /// The disk has this many inodes, and reports how many are free.
    InodeLimit(usize),
    /// The creation of a file beyond this many returns `EDQUOT`. The disk does not report the quota.
    FileQuota(usize),
}

/// The timing and the errors of one machine's disk.
#[derive(Clone, Default)]
pub struct Device {
    pub mode: watch::Sender<DiskMode>,
    /// Whether a write has failed since the process started.
    pub has_failed: Arc<AtomicBool>,
}

impl Device {
    /// Takes the time of one write or sync, and returns its result.
    pub async fn wait_for_write(&self) -> io::Result<()> {
        match self.wait_for_operation().await {
            DiskMode::Failing => {
                self.has_failed.store(true, Ordering::Relaxed);
                Err(rustix::io::Errno::IO.into())
            }
            _ => Ok(()),
        }
    }

    async fn wait_for_operation(&self) -> DiskMode {
        let mode = *self.mode.subscribe().wait_for(|mode| *mode != DiskMode::Hung).await.expect("`self` is the sender");
        let max_duration = if let DiskMode::Slow(duration) = mode { duration } else { Duration::from_millis(4) };
        let duration =
            if let DiskMode::FixedLatency(latency) = mode { latency } else { max_duration.mul_f64(rand::random()) };
        tokio::time::sleep(duration).await;
        mode
    }
}

/// The contents of a worker's directory.
#[derive(Clone, Default)]
pub struct Files {
    pub contents: BTreeMap<String, Payload>,
    /// The temporary files, which no later process reads.
    temporary_contents: BTreeMap<String, Payload>,
    /// The contents before each rename or deletion since the directory's last sync.
    unsynced: BTreeMap<String, Option<Payload>>,
    corrupt_names: BTreeSet<String>,
}

impl Files {
    pub fn has_intact_copy(&self, name: &str) -> bool {
        self.list_chain(name).all(|name| self.contents.contains_key(&name) && !self.corrupt_names.contains(&name))
    }

    /// Returns `name` and, as long as the last file is a delta, its base.
    pub fn list_chain(&self, name: &str) -> impl Iterator<Item = String> {
        let find_base =
            |name: &String| Some(format_blob_name(find_delta_base(parse_blob_name(name)?, self.contents.get(name)?)?));
        std::iter::successors(Some(name.to_owned()), find_base).take(self.contents.len() + 1)
    }

    /// Returns the intact deltas that need the file `name`.
    pub fn list_dependents(&self, name: &str) -> impl Iterator<Item = &String> {
        let is_dependent = move |other: &&String| self.list_chain(other).skip(1).any(|base| base == name);
        self.contents.keys().filter(is_dependent).filter(|other| self.has_intact_copy(other))
    }

    pub fn count_files(&self) -> usize {
        self.contents.len() + self.temporary_contents.len()
    }

    /// Undoes a random subset of the changes that are not synced.
    pub fn lose_power(&mut self) {
        for (name, bytes) in std::mem::take(&mut self.unsynced).into_iter().filter(|_| rand::random_bool(0.8)) {
            self.replace_file(&name, bytes);
        }
    }

    /// Flips one bit of the file `name`, if it is here and intact.
    pub fn corrupt_file(&mut self, name: &str) {
        if self.contents.get(name).is_some_and(|bytes| !bytes.is_empty()) && !self.corrupt_names.contains(name) {
            let mut bytes = self.contents[name].to_vec();
            bytes[rand::random_range(0..self.contents[name].len())] ^= 1;
            self.contents.insert(name.to_owned(), bytes.into());
            self.corrupt_names.insert(name.to_owned());
        }
    }

    fn change_file(&mut self, name: &str, bytes: Option<Payload>) {
        let previous = self.replace_file(name, bytes);
        let is_corrupt = self.corrupt_names.remove(name);
        self.unsynced.entry(name.to_owned()).or_insert(previous.filter(|_| !is_corrupt));
    }

    fn replace_file(&mut self, name: &str, bytes: Option<Payload>) -> Option<Payload> {
        match bytes {
            Some(bytes) => self.contents.insert(name.to_owned(), bytes),
            None => self.contents.remove(name),
        }
    }
}

pub struct WorkerDisk {
    pub node: NodeId,
    pub device: Device,
    pub files: Arc<Mutex<Files>>,
    pub checkers: SharedCheckers,
}

impl Disk for WorkerDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = self.files.lock();
        files.unsynced.clear();
        let storage = &mut self.checkers.lock().storage;
        files.contents.keys().for_each(|name| storage.observe_copy(self.node, name));
        storage.observe_losses(self.node, &files);
        Ok(files.contents.iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect())
    }

    fn get_free_bytes(&self) -> u64 {
        if *self.device.mode.borrow() == DiskMode::Full { 0 } else { 1 << 40 }
    }

    fn get_free_inode_count(&self) -> Option<u64> {
        let DiskMode::InodeLimit(limit) = *self.device.mode.borrow() else { return None };
        Some(limit.saturating_sub(self.files.lock().count_files()) as u64)
    }

    fn write_file(&self, name: String, bytes: Payload) -> BoxFuture<'_, io::Result<()>> {
        async move {
            self.device.wait_for_write().await?;
            let file_count = self.files.lock().count_files();
            match *self.device.mode.borrow() {
                DiskMode::NoInodes => return Err(rustix::io::Errno::NOSPC.into()),
                DiskMode::InodeLimit(limit) if file_count >= limit => return Err(rustix::io::Errno::NOSPC.into()),
                DiskMode::FileQuota(limit) if file_count >= limit => return Err(rustix::io::Errno::DQUOT.into()),
                _ => {}
            }
            if name.starts_with('.') {
                self.files.lock().temporary_contents.insert(name.clone(), bytes);
            } else {
                self.checkers.lock().changes.observe_file(&name, &bytes);
                self.files.lock().change_file(&name, Some(bytes));
            }
            self.device.wait_for_write().await?;
            self.files.lock().unsynced.clear();
            self.checkers.lock().storage.observe_copy(self.node, &name);
            self.checkers.lock().storage.observe_chains(self.node, &name, &self.files.lock());
            Ok(())
        }
        .boxed()
    }

    fn read_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        async move {
            self.device.wait_for_operation().await;
            let files = self.files.lock();
            files
                .contents
                .get(&name)
                .or(files.temporary_contents.get(&name))
                .cloned()
                .ok_or(io::ErrorKind::NotFound.into())
        }
        .boxed()
    }

    fn remove_file(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        async move {
            let start_time = get_time();
            self.device.wait_for_write().await?;
            self.checkers.lock().storage.check_dependents(self.node, &name, &self.files.lock());
            self.checkers.lock().storage.observe_deletion(self.node, &name, start_time);
            self.files.lock().change_file(&name, None);
            Ok(())
        }
        .boxed()
    }
}
