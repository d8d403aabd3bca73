//! A replica's directory, and the offline commands that create a group in it.
//!
//! `store/` holds the identity, log and snapshot. The file `recreate` asks for a new group.
//! Stores that are set aside have the reason and the time in their name. They are never read, and only the newest
//! are kept.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};

use crate::{
    Options, is_initialized,
    options::Slot,
    storage::{Store, record::Corrupt},
    types::{GroupId, Identity, Membership, NodeId},
};

/// An empty directory. Earlier releases first create a file of this name, so they exit before they open the store.
const LOCK_DIRECTORY: &str = "lock";
pub(crate) const RECREATE_FILE: &str = "recreate";
pub(crate) const STORE_DIRECTORY: &str = "store";
const NEW_STORE_DIRECTORY: &str = "store.new";
const CORRUPT_PREFIX: &str = "corrupt-";
const SUPERSEDED_PREFIX: &str = "superseded-";
/// The stores that are kept for diagnosis. An interrupted recovery sets two aside, and each can take about 1 GB.
const MAX_STORES_SET_ASIDE: usize = 3;

/// Prepares the first start of a deployment's first group.
///
/// Run it once on every member, or on at least a majority; the others then join as new members. It fails if the
/// directory already holds a store.
pub fn initialize_group(options: &Options) -> Result<()> {
    let directory = DataDirectory::lock(options)?;
    ensure!(!is_initialized(&directory.path), "{} is already initialized", directory.path.display());
    let get_node_id = |index| index as NodeId + 1;
    let voters = (0..directory.slot.count).map(|index| (get_node_id(index), index)).collect();
    directory.create_store(GroupId::default(), get_node_id(directory.slot.index), Some(voters))
}

/// Requests a new group in place of one that has lost its quorum. It changes no store.
///
/// Run it on one stopped member. Once all members run, the one with the newest log continues that log in a new group, and
/// the others set their stores aside and join. The request is dropped if the group turns out to have a quorum.
pub fn recreate_group(options: &Options) -> Result<()> {
    let directory = DataDirectory::lock(options)?;
    File::create(directory.path.join(RECREATE_FILE))?.sync_all()?;
    Ok(duet_io::sync_directory(&directory.path)?)
}

/// A directory that this process has locked.
pub(crate) struct DataDirectory {
    path: PathBuf,
    slot: Slot,
    lock: File,
}

impl Drop for DataDirectory {
    /// A child that another thread has forked has a copy of the descriptor until its `exec`, so closing it may release nothing.
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

impl DataDirectory {
    pub(crate) fn lock(options: &Options) -> Result<Self> {
        let slot = options.get_slot()?;
        let path = std::path::absolute(&options.directory)?;
        let lock = || {
            let lock_path = path.join(LOCK_DIRECTORY);
            if lock_path.is_file() {
                let _earlier_lock = lock_entry(&lock_path)?;
                fs::remove_file(&lock_path)?;
            }
            duet_io::create_directory(&lock_path)?;
            lock_entry(&lock_path)
        };
        let lock = lock().with_context(|| format!("cannot lock the directory {}", path.display()))?;
        Ok(Self { path, slot, lock })
    }

    /// Returns the store, if there is an intact one.
    pub(crate) fn load(&self) -> Result<Option<Store>> {
        let disk = match self.read_disk() {
            Err(error) if error.is::<Corrupt>() => {
                tracing::error!(error = format!("{error:#}"), "the store is corrupt; joining as a new member");
                self.set_store_aside(CORRUPT_PREFIX).map(|()| None)
            }
            result => result,
        };
        disk.with_context(|| format!("cannot read the store in {}", self.path.display()))
    }

    fn read_disk(&self) -> Result<Option<Store>> {
        if !self.get_store_path().try_exists()? {
            return Ok(None);
        }
        let store = self.open_store()?;
        let (stored, configured) = (store.identity.slot, self.slot);
        ensure!(
            stored == configured,
            "it belongs to coordinator index {} of {}, but the configuration says index {} of {}",
            stored.index,
            stored.count,
            configured.index,
            configured.count
        );
        Ok(Some(store))
    }

    pub(crate) fn open_store(&self) -> Result<Store> {
        Store::open(&self.get_store_path())
    }

    /// Creates the store atomically. `voters` are the ID and address index of each first member of a new group.
    pub(crate) fn create_store(
        &self,
        group: GroupId,
        node_id: NodeId,
        voters: Option<BTreeMap<NodeId, usize>>,
    ) -> Result<()> {
        let new_path = self.path.join(NEW_STORE_DIRECTORY);
        if new_path.try_exists()? {
            fs::remove_dir_all(&new_path)?;
        }
        Store::create(&new_path, Identity { group, node_id, slot: self.slot }, voters.map(Membership::from))?;
        fs::rename(new_path, self.get_store_path())?;
        Ok(duet_io::sync_directory(&self.path)?)
    }

    /// Makes `node_id` the only voter of the new `group`, which continues the log of the closed store if there is one.
    pub(crate) fn create_group(&self, group: GroupId, node_id: NodeId) -> Result<()> {
        let voters = BTreeMap::from([(node_id, self.slot.index)]);
        if !self.get_store_path().try_exists()? {
            return self.create_store(group, node_id, Some(voters));
        }
        Store::move_to_group(&self.get_store_path(), Identity { group, node_id, slot: self.slot }, voters.into())
    }

    /// Renames the store of a group that a newer one supersedes.
    pub(crate) fn supersede_store(&self) -> Result<()> {
        self.set_store_aside(SUPERSEDED_PREFIX)
    }

    /// Renames the store, if there is one.
    fn set_store_aside(&self, prefix: &str) -> Result<()> {
        if self.get_store_path().try_exists()? {
            if let Err(error) = self.delete_oldest_stores(MAX_STORES_SET_ASIDE - 1) {
                tracing::warn!(%error, "cannot delete a store that was set aside");
            }
            let destination = self.path.join(format!("{prefix}{}", get_unix_time().as_micros()));
            fs::rename(self.get_store_path(), &destination)?;
            duet_io::sync_directory(&self.path)?;
            tracing::warn!(path = %destination.display(), "set the store aside");
        }
        Ok(())
    }

    /// Deletes the stores that were set aside, except the newest `kept_count`.
    fn delete_oldest_stores(&self, kept_count: usize) -> io::Result<()> {
        let parse_time = |name: &str| {
            name.strip_prefix(CORRUPT_PREFIX).or_else(|| name.strip_prefix(SUPERSEDED_PREFIX))?.parse::<u128>().ok()
        };
        let mut stores = BTreeMap::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            stores.extend(entry.file_name().to_str().and_then(parse_time).map(|time| (time, entry.path())));
        }
        stores.into_values().rev().skip(kept_count).try_for_each(fs::remove_dir_all)
    }

    pub(crate) fn has_recreate_request(&self) -> io::Result<bool> {
        self.path.join(RECREATE_FILE).try_exists()
    }

    pub(crate) fn remove_recreate_request(&self) -> Result<()> {
        let path = self.path.join(RECREATE_FILE);
        if path.try_exists()? {
            fs::remove_file(path)?;
            duet_io::sync_directory(&self.path)?;
        }
        Ok(())
    }

    fn get_store_path(&self) -> PathBuf {
        self.path.join(STORE_DIRECTORY)
    }
}

fn lock_entry(path: &Path) -> Result<File> {
    let file = File::open(path)?;
    file.try_lock().context("a running coordinator is using it")?;
    Ok(file)
}

pub(crate) fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_stores_that_were_set_aside_are_kept() {
        let root = tempfile::tempdir().unwrap();
        let options = Options { directory: root.path().into(), address: "a:1".into(), addresses: vec!["a:1".into()] };
        for name in ["superseded-9", "corrupt-10", "superseded-11", "corrupt-12", "corrupt-backup", STORE_DIRECTORY] {
            fs::create_dir(root.path().join(name)).unwrap();
        }
        DataDirectory::lock(&options).unwrap().supersede_store().unwrap();
        let get_name = |entry: io::Result<fs::DirEntry>| entry.unwrap().file_name().into_string().unwrap();
        let mut names: Vec<_> = fs::read_dir(root.path()).unwrap().map(get_name).collect();
        names.sort();
        assert!(names.pop().unwrap().starts_with(SUPERSEDED_PREFIX));
        assert_eq!(names, ["corrupt-12", "corrupt-backup", "lock", "superseded-11"]);
    }

    #[test]
    fn the_lock_file_of_an_earlier_release_is_replaced_once_that_release_has_stopped() {
        let root = tempfile::tempdir().unwrap();
        let options = Options { directory: root.path().into(), address: "a:1".into(), addresses: vec!["a:1".into()] };
        let earlier_lock = File::create(root.path().join("lock")).unwrap();
        earlier_lock.lock().unwrap();
        assert!(DataDirectory::lock(&options).is_err());
        earlier_lock.unlock().unwrap();
        drop(DataDirectory::lock(&options).unwrap());
        assert!(File::create(root.path().join("lock")).is_err());
    }

    #[test]
    fn a_copy_of_the_descriptor_does_not_keep_a_dropped_directory_locked() {
        let (directory, address) = (tempfile::tempdir().unwrap(), String::from("coordinator:1"));
        let options =
            Options { directory: directory.path().into(), address: address.clone(), addresses: vec![address] };
        let _copy = DataDirectory::lock(&options).unwrap().lock.try_clone().unwrap();
        DataDirectory::lock(&options).unwrap();
    }
}
