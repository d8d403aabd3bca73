//! Tracks what a node has synced, so that a power loss can drop everything else.
//!
//! Syncing a file makes its bytes and its length durable. Syncing a directory makes its entries durable. Neither implies
//! the other, which is all that POSIX promises.

use std::collections::hash_map::Entry as MapEntry;
use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, linkat};
use rustix::io::Errno;
use walkdir::WalkDir;

use super::files::erase_directory;

const PAGE_BYTES: u64 = 4096;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Inode(u64);

/// The durable state of one data directory.
pub(super) struct SyncedState {
    data_directory: PathBuf,
    /// Holds a hard link to each of `files`. That keeps the bytes of a deleted file, and its inode from being reused.
    link_directory: PathBuf,
    files: HashMap<Inode, SyncedFile>,
    directories: HashMap<Inode, SyncedDirectory>,
}

#[derive(Default)]
struct SyncedFile {
    length: u64,
    /// The synced bytes of each page that was changed since, by offset.
    saved_pages: HashMap<u64, Vec<u8>>,
}

struct SyncedDirectory {
    entries: HashMap<OsString, Inode>,
    /// Keeps the inode from being reused.
    _handle: File,
}

impl SyncedState {
    /// Takes all that `data_directory` holds as synced. `link_directory` must be on the same file system.
    pub fn new(data_directory: PathBuf, link_directory: PathBuf) -> Result<Self> {
        let mut state = Self { data_directory, link_directory, files: HashMap::new(), directories: HashMap::new() };
        state.sync_everything()?;
        Ok(state)
    }

    /// Takes all that the data directory now holds as synced. The node must not be running.
    pub fn sync_everything(&mut self) -> Result<()> {
        self.files.clear();
        self.directories.clear();
        erase_directory(&self.link_directory)?;
        WalkDir::new(&self.data_directory)
            .into_iter()
            .try_for_each(|entry| self.record_sync(&File::open(entry?.path())?))
    }

    /// Saves the synced bytes in `range` of `file`, which the node is about to change.
    pub fn prepare_write(&mut self, file: &File, range: Range<u64>) -> Result<()> {
        let metadata = file.metadata()?;
        let link_path = self.get_link_path(Inode(metadata.ino()));
        let Some(synced) = self.files.get_mut(&Inode(metadata.ino())) else { return Ok(()) };
        // The node's own descriptor may be write-only.
        let reader = File::open(link_path)?;
        let end = range.end.min(synced.length).min(metadata.len());
        for offset in (range.start - range.start % PAGE_BYTES..end).step_by(PAGE_BYTES as usize) {
            if let MapEntry::Vacant(entry) = synced.saved_pages.entry(offset) {
                let page = entry.insert(vec![0; PAGE_BYTES.min(metadata.len() - offset) as usize]);
                reader.read_exact_at(page, offset)?;
            }
        }
        Ok(())
    }

    /// Makes the bytes of a file, or the entries of a directory, durable.
    pub fn record_sync(&mut self, file: &File) -> Result<()> {
        match self.track_inode(file)? {
            Some(inode) if self.directories.contains_key(&inode) => self.record_entries(inode, file)?,
            Some(inode) => {
                _ = self.files.insert(inode, SyncedFile { length: file.metadata()?.len(), ..Default::default() })
            }
            None => {}
        }
        Ok(())
    }

    /// Leaves only the durable state in the data directory. The node must not be running.
    pub fn drop_unsynced_writes(&mut self) -> Result<()> {
        for (&inode, synced) in &self.files {
            let file = File::options().write(true).open(self.get_link_path(inode))?;
            synced.saved_pages.iter().try_for_each(|(&offset, page)| file.write_all_at(page, offset))?;
            file.set_len(synced.length)?;
        }
        self.restore_directory(Inode(self.data_directory.metadata()?.ino()), &self.data_directory)?;
        self.sync_everything()
    }

    /// Starts to track `file` with no durable content, unless it is tracked. Returns `None` if it is already deleted.
    fn track_inode(&mut self, file: &File) -> Result<Option<Inode>> {
        let metadata = file.metadata()?;
        let inode = Inode(metadata.ino());
        if self.is_tracked(inode) {
            return Ok(Some(inode));
        }
        if metadata.is_dir() {
            // A duplicate of the node's descriptor would also keep the node's lock on the directory.
            let _handle = File::open(get_descriptor_path(file))?;
            self.directories.insert(inode, SyncedDirectory { entries: HashMap::new(), _handle });
            return Ok(Some(inode));
        }
        match linkat(CWD, get_descriptor_path(file), CWD, self.get_link_path(inode), AtFlags::SYMLINK_FOLLOW) {
            Err(Errno::NOENT) => return Ok(None),
            result => result.context("cannot link a synced file")?,
        }
        self.files.insert(inode, SyncedFile::default());
        Ok(Some(inode))
    }

    fn record_entries(&mut self, inode: Inode, directory: &File) -> Result<()> {
        let mut entries = HashMap::new();
        for entry in fs::read_dir(get_descriptor_path(directory))? {
            let entry = entry?;
            let inode = match Inode(entry.ino()) {
                inode if self.is_tracked(inode) => Some(inode),
                // Another thread of the node may have renamed or deleted the file.
                _ => match File::open(entry.path()) {
                    Err(error) if error.kind() == ErrorKind::NotFound => None,
                    file => self.track_inode(&file?)?,
                },
            };
            entries.extend(inode.map(|inode| (entry.file_name(), inode)));
        }
        let synced = self.directories.get_mut(&inode).expect("the directory is tracked");
        let previous_entries = std::mem::replace(&mut synced.entries, entries);
        let removed = previous_entries.into_iter().filter(|(name, inode)| synced.entries.get(name) != Some(inode));
        let removed_inodes = removed.map(|(_, inode)| inode).collect();
        self.release_files(removed_inodes)
    }

    /// Frees those of `inodes` that are deleted and that no power loss could bring back.
    fn release_files(&mut self, mut inodes: HashSet<Inode>) -> Result<()> {
        inodes.retain(|inode| self.files.contains_key(inode));
        for listed_inode in self.directories.values().flat_map(|directory| directory.entries.values()) {
            inodes.remove(listed_inode);
        }
        for inode in inodes {
            let link_path = self.get_link_path(inode);
            if link_path.metadata()?.nlink() == 1 {
                fs::remove_file(link_path)?;
                self.files.remove(&inode);
            }
        }
        Ok(())
    }

    fn restore_directory(&self, inode: Inode, path: &Path) -> Result<()> {
        erase_directory(path)?;
        for (name, &inode) in &self.directories[&inode].entries {
            match self.directories.contains_key(&inode) {
                true => self.restore_directory(inode, &path.join(name))?,
                false => fs::hard_link(self.get_link_path(inode), path.join(name))?,
            }
        }
        Ok(())
    }

    fn is_tracked(&self, inode: Inode) -> bool {
        self.files.contains_key(&inode) || self.directories.contains_key(&inode)
    }

    fn get_link_path(&self, inode: Inode) -> PathBuf {
        self.link_directory.join(inode.0.to_string())
    }
}

/// Returns a path that names `file` whatever it is renamed to.
fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::collections::BTreeMap;

    use rand::RngExt;
    use tempfile::TempDir;

    use super::*;
    use crate::random::{Stream, create_rng};

    fn create_state(directory: &TempDir) -> (SyncedState, PathBuf) {
        let path = directory.path().join("data");
        fs::create_dir(&path).unwrap();
        (SyncedState::new(path.clone(), directory.path().join("links")).unwrap(), path)
    }

    fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
        let entries = WalkDir::new(path).into_iter().map(Result::unwrap).filter(|entry| entry.file_type().is_file());
        entries.map(|entry| (entry.path().to_owned(), fs::read(entry.path()).unwrap())).collect()
    }

    /// The reference copies a whole file, or all entries, at each sync.
    #[test]
    fn a_power_loss_after_random_operations_leaves_what_was_synced() {
        for seed in 0..100 {
            let (directory, mut rng) = (TempDir::new().unwrap(), create_rng(seed, Stream::Faults, 0));
            let (mut state, path) = create_state(&directory);
            let (mut entries, mut synced_entries) = (BTreeMap::<PathBuf, usize>::new(), BTreeMap::new());
            let mut synced_contents: Vec<Vec<u8>> = Vec::new();
            for step in 0..60u8 {
                let [name, other_name] = [(); 2].map(|()| path.join(rng.random_range(0..3).to_string()));
                let file = File::options().write(true).create(true).truncate(false).open(&name).unwrap();
                let index = *entries.entry(name.clone()).or_insert(synced_contents.len());
                synced_contents.push(Vec::new());
                let [offset, length] = [(); 2].map(|()| rng.random_range(0..3 * PAGE_BYTES));
                match rng.random_range(0..10) {
                    0..3 => {
                        state.prepare_write(&file, offset..offset + length).unwrap();
                        file.write_all_at(&vec![step; length as usize], offset).unwrap();
                    }
                    3 => {
                        state.prepare_write(&file, length..u64::MAX).unwrap();
                        file.set_len(length).unwrap();
                    }
                    4..7 => {
                        state.record_sync(&file).unwrap();
                        synced_contents[index] = fs::read(&name).unwrap();
                    }
                    7 => {
                        state.record_sync(&File::open(&path).unwrap()).unwrap();
                        synced_entries = entries.clone();
                    }
                    8 => {
                        fs::rename(&name, &other_name).unwrap();
                        entries.remove(&name);
                        entries.insert(other_name, index);
                    }
                    _ => {
                        fs::remove_file(&name).unwrap();
                        entries.remove(&name);
                    }
                }
            }
            state.drop_unsynced_writes().unwrap();
            let expected = synced_entries.into_iter().map(|(name, index)| (name, synced_contents[index].clone()));
            assert!(read_files(&path) == expected.collect(), "seed {seed}");
        }
    }

    #[test]
    fn a_new_directory_survives_only_if_its_parent_is_synced() {
        for is_parent_synced in [false, true] {
            let directory = TempDir::new().unwrap();
            let (mut state, path) = create_state(&directory);
            fs::create_dir(path.join("blobs")).unwrap();
            fs::write(path.join("blobs/file"), "bytes").unwrap();
            for name in &["blobs/file", "blobs", ""][..2 + usize::from(is_parent_synced)] {
                state.record_sync(&File::open(path.join(name)).unwrap()).unwrap();
            }
            state.drop_unsynced_writes().unwrap();
            assert_eq!(
                fs::read_to_string(path.join("blobs/file")).ok().as_deref(),
                is_parent_synced.then_some("bytes")
            );
        }
    }

    #[test]
    fn a_synced_deletion_frees_the_file() {
        let directory = TempDir::new().unwrap();
        let (mut state, path) = create_state(&directory);
        fs::write(path.join("file"), "bytes").unwrap();
        state.sync_everything().unwrap();
        fs::remove_file(path.join("file")).unwrap();
        assert_eq!(read_files(directory.path()).len(), 1);
        state.record_sync(&File::open(&path).unwrap()).unwrap();
        assert_eq!(read_files(directory.path()).len(), 0);
    }
}
