//! Reads, writes and removes the files of shards, which may be deltas against other files of their [`Family`].
//!
//! A file is replaced atomically by another encoding of the same blob, and is removed only when no durable file names it
//! as its base. So a crash at any point leaves every chain of a live blob whole.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use duet_control::TIMING;
use duet_dpf::ROW_BYTES;
use duet_ledger::BlobId;
use duet_protocol::Payload;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedMutexGuard};

use super::family::{Encoding, Family, FamilyKey, ShardFile};
use super::{BlobStore, format_name};
use crate::worker::compute::Priority;
use crate::worker::storage::delta::{
    Chain, DeltaHeader, MAX_HEADER_BYTES, MAX_READ_CHAIN_LENGTH, apply_deltas, decode_chain, decode_verified_chain,
    encode_verified_delta, find_delta_base, has_hash,
};
use crate::worker::storage::disk::is_file_absent;

#[derive(Default)]
pub(super) struct ShardFiles {
    families: Mutex<BTreeMap<FamilyKey, Family>>,
    /// The size of all files, the retired ones included.
    total_bytes: AtomicU64,
    /// The families that may have files to rebase or to remove.
    pending_keys: Mutex<BTreeSet<FamilyKey>>,
    pending_signal: Notify,
}

/// Where a read takes a file from.
#[derive(Clone, Copy)]
pub(super) enum ReadMode {
    Cached,
    Uncached,
    /// Like `Cached`, but a failure is not reported, because it has been before.
    Leftover,
}

impl ShardFiles {
    pub(super) fn get_total_bytes(&self) -> u64 {
        self.total_bytes.load(Ordering::Relaxed)
    }

    pub(super) fn set_file(&self, key: FamilyKey, id: BlobId, file: Option<ShardFile>) {
        self.update_family(key, |family| family.set_file(id, file));
    }

    fn update_family<T>(&self, key: FamilyKey, update: impl FnOnce(&mut Family) -> T) -> T {
        let mut families = self.families.lock();
        let family = families.entry(key).or_default();
        let previous_bytes = family.total_bytes;
        let output = update(family);
        self.total_bytes.fetch_add(family.total_bytes.wrapping_sub(previous_bytes), Ordering::Relaxed);
        output
    }

    fn get_change_count(&self, key: FamilyKey) -> u64 {
        self.update_family(key, |family| family.change_count)
    }

    /// Has [`BlobStore::run_compaction`] examine the family `key`, if that has a retired file.
    fn request_compaction(&self, key: FamilyKey) {
        if self.update_family(key, |family| family.files.values().any(|file| file.is_retired)) {
            self.pending_keys.lock().insert(key);
            self.pending_signal.notify_one();
        }
    }
}

impl BlobStore {
    /// Returns the whole bytes of the blob `id` if its `delta` and this worker's copy of the base determine them.
    pub(crate) async fn expand_delta(&self, id: BlobId, delta: Payload) -> Option<Payload> {
        let (key, base) = (FamilyKey::from_blob(id)?, find_delta_base(id, &delta)?);
        self.shard_files.update_family(key, |family| family.files.contains_key(&base)).then_some(())?;
        self.load_headers(key).await;
        let mut chain = self.read_chain(base, self.choose_base_read(&id)).await.ok()?;
        chain.insert(0, (id, delta));
        self.compute.run(Priority::Publication, move || decode_verified_chain(chain).ok().map(Payload::from)).await
    }

    /// Returns the delta of the blob `id` against the nearest version on this disk, if it is an exact shard and has one. The
    /// caller holds the guard until the blob is stored.
    pub(crate) async fn encode_against_nearest(
        &self,
        id: BlobId,
        bytes: Payload,
    ) -> (Option<OwnedMutexGuard<()>>, Option<Payload>) {
        let (BlobId::Shard { version, .. }, Some(key)) = (id, FamilyKey::from_blob(id)) else { return (None, None) };
        let guard = self.shard_files.update_family(key, |family| family.search_lock.clone()).lock_owned().await;
        let stored = self.shard_files.update_family(key, |family| Vec::from_iter(family.files.keys().copied()));
        let get_distance = |other: &BlobId| match other {
            BlobId::Shard { version: other, .. } => other.0.abs_diff(version.0),
            _ => u64::MAX,
        };
        let base = stored.into_iter().filter(|other| *other != id && self.contains(other)).min_by_key(get_distance);
        let encode = async {
            let base = base?;
            self.load_headers(key).await;
            let base_bytes = self.verify_read(base, self.choose_base_read(&id)).await.ok()?;
            let encode = move || encode_verified_delta((id, &bytes), (base, &base_bytes), bytes.len() / ROW_BYTES);
            self.compute.run(Priority::Publication, encode).await
        };
        (Some(guard), encode.await)
    }

    /// Returns the file of the blob `id` without verification, if it is a delta against `base`.
    pub(crate) async fn read_delta(&self, id: BlobId, base: BlobId) -> Option<Payload> {
        let file =
            self.shard_files.update_family(FamilyKey::from_blob(id)?, |family| family.files.get(&id).copied())?;
        matches!(file.encoding, Encoding::Delta(header) if header.base == base).then_some(())?;
        self.read_file(id, ReadMode::Cached).await.ok().filter(|delta| find_delta_base(id, delta) == Some(base))
    }

    /// Merges and removes retired files, one at a time.
    pub(crate) async fn run_compaction(self: Arc<Self>) -> Result<()> {
        loop {
            self.shard_files.pending_signal.notified().await;
            if !self.compact_families().await {
                tokio::time::sleep(TIMING.probe_interval).await;
            }
        }
    }

    /// Returns false if an error of the disk has left work pending.
    pub(super) async fn compact_families(&self) -> bool {
        let (keys, mut is_complete) = (std::mem::take(&mut *self.shard_files.pending_keys.lock()), true);
        for key in keys {
            let mut is_compacted = self.load_headers(key).await;
            for (id, new_base) in self.shard_files.update_family(key, |family| family.list_merges()) {
                is_compacted &= self.rebase_file(key, id, new_base).await.is_ok();
            }
            if !(self.remove_unused_files(key).await.is_ok() && is_compacted) {
                self.shard_files.request_compaction(key);
                is_complete = false;
            }
        }
        is_complete
    }

    /// Returns the bytes of the blob `id` without verification. If its chain is damaged, they have another hash.
    pub(super) async fn read_contents(&self, id: BlobId, mode: ReadMode) -> io::Result<Payload> {
        let chain = self.read_chain(id, mode).await?;
        if let [(_, bytes)] = &chain[..] {
            return Ok(bytes.clone());
        }
        let own_file = chain[0].1.clone();
        let decode = move || decode_chain(chain).map_or(own_file, Payload::from);
        Ok(self.compute.run(Priority::Publication, decode).await)
    }

    /// Stores the blob `id` as `delta` if its family accepts that, and else as its whole `bytes`. Returns what it wrote, and
    /// a guard that the caller holds until the blob is in the inventory.
    pub(super) async fn write_blob_file(
        &self,
        id: BlobId,
        bytes: Payload,
        delta: Option<Payload>,
    ) -> io::Result<(Payload, Option<OwnedMutexGuard<()>>)> {
        let Some(key) = FamilyKey::from_blob(id) else {
            return self.write_file(format_name(id), bytes.clone()).await.map(|()| (bytes, None));
        };
        let guard = self.lock_family(key).await;
        Ok((self.write_shard_file(key, id, bytes, delta).await?, Some(guard)))
    }

    /// Removes the file of the shard `id` now, or else once no other file needs it.
    pub(super) async fn retire_file(&self, key: FamilyKey, id: BlobId) {
        {
            let _guard = self.lock_family(key).await;
            // A write may have stored the blob again while this call waited.
            if self.inventory.lock().entries.contains_key(&id) {
                return;
            }
            self.shard_files.update_family(key, |family| {
                let unlisted = ShardFile { encoding: Encoding::Unknown, size_bytes: 0, is_retired: true };
                family.files.entry(id).or_insert(unlisted).is_retired = true;
            });
        }
        self.load_headers(key).await;
        if self.remove_unused_files(key).await == Err(id) {
            self.shard_files.update_family(key, |family| family.files.get_mut(&id).map(|file| file.is_retired = false));
            self.leftovers.lock().insert(id);
        }
        self.shard_files.request_compaction(key);
    }

    async fn lock_family(&self, key: FamilyKey) -> OwnedMutexGuard<()> {
        self.shard_files.update_family(key, |family| family.write_lock.clone()).lock_owned().await
    }

    /// A new copy that must be read back from the device counts only if its base can be too.
    fn choose_base_read(&self, id: &BlobId) -> ReadMode {
        if self.needs_read_back(id) { ReadMode::Uncached } else { ReadMode::Cached }
    }

    async fn read_file(&self, id: BlobId, mode: ReadMode) -> io::Result<Payload> {
        match mode {
            ReadMode::Cached => self.watch_read(self.disk.read_file(format_name(id))).await,
            ReadMode::Uncached => self.watch_read(self.disk.read_uncached_file(format_name(id))).await,
            ReadMode::Leftover => self.disk.read_file(format_name(id)).await,
        }
    }

    /// Returns the chain of `id`, or only its own file if a base is missing.
    async fn read_chain(&self, id: BlobId, mode: ReadMode) -> io::Result<Chain> {
        let Some(key) = FamilyKey::from_blob(id) else { return Ok(vec![(id, self.read_file(id, mode).await?)]) };
        loop {
            let change_count = self.shard_files.get_change_count(key);
            let (mut chain, mut next_id) = (Chain::new(), id);
            while chain.len() < MAX_READ_CHAIN_LENGTH && chain.iter().all(|(other, _)| *other != next_id) {
                let bytes = match self.read_file(next_id, mode).await {
                    Err(error) if is_file_absent(&error) && !chain.is_empty() => break,
                    result => result?,
                };
                let base = find_delta_base(next_id, &bytes).filter(|base| FamilyKey::from_blob(*base) == Some(key));
                chain.push((next_id, bytes));
                let Some(base) = base else { return Ok(chain) };
                next_id = base;
            }
            if self.shard_files.get_change_count(key) == change_count {
                chain.truncate(1);
                return Ok(chain);
            }
        }
    }

    /// Reads the headers that are unknown, and returns false if one stays so.
    async fn load_headers(&self, key: FamilyKey) -> bool {
        for id in self.shard_files.update_family(key, |family| family.list_unknown_files()) {
            let change_count = self.shard_files.get_change_count(key);
            let encoding = match self.watch_read(self.disk.read_prefix(format_name(id), MAX_HEADER_BYTES)).await {
                Ok(prefix) => Some(Encoding::parse(id, &prefix)),
                Err(error) if is_file_absent(&error) => None,
                Err(_) => continue,
            };
            self.shard_files.update_family(key, |family| match encoding {
                _ if family.change_count != change_count => {}
                Some(encoding) => family.set_encoding(id, encoding),
                None => family.set_file(id, None),
            });
        }
        self.shard_files.update_family(key, |family| family.list_unknown_files().is_empty())
    }

    /// The caller holds the family's lock.
    async fn write_shard_file(
        &self,
        key: FamilyKey,
        id: BlobId,
        bytes: Payload,
        delta: Option<Payload>,
    ) -> io::Result<Payload> {
        let is_accepted = |delta: &Payload| {
            let header = DeltaHeader::parse(id, delta);
            header.is_some_and(|header| self.shard_files.update_family(key, |family| family.accepts_delta(id, header)))
        };
        let contents = delta.filter(is_accepted).unwrap_or(bytes);
        let result = self.write_file(format_name(id), contents.clone()).await;
        let (encoding, size_bytes) = (Encoding::parse(id, &contents), contents.len() as u64);
        self.shard_files.update_family(key, |family| match result {
            Ok(()) => family.set_file(id, Some(ShardFile { encoding, size_bytes, is_retired: false })),
            // A write can fail after its rename. A new file is then a leftover, which is no copy and no base.
            Err(_) => family.set_encoding(id, Encoding::Unknown),
        });
        self.shard_files.request_compaction(key);
        result.map(|()| contents)
    }

    /// Replaces the file of `id` by a delta against its ancestor `new_base`, or by its whole bytes. A damaged chain stays.
    async fn rebase_file(&self, key: FamilyKey, id: BlobId, new_base: BlobId) -> io::Result<()> {
        let mut chain = self.read_chain(id, ReadMode::Cached).await?;
        let rebase = move || {
            let row_count = DeltaHeader::parse(id, &chain[0].1)?.row_count as usize;
            let base_bytes =
                decode_chain(chain.split_off(chain.iter().position(|(other, _)| *other == new_base)?)).ok()?;
            let bytes = apply_deltas(base_bytes.clone(), &chain).ok().filter(|bytes| has_hash(id, bytes))?;
            Some((encode_verified_delta((id, &bytes), (new_base, &base_bytes), row_count), Payload::from(bytes)))
        };
        let Some((delta, bytes)) = self.compute.run(Priority::Evaluation, rebase).await else { return Ok(()) };
        let _guard = self.lock_family(key).await;
        if self.shard_files.update_family(key, |family| family.files.get(&id).is_some_and(|file| !file.is_retired)) {
            self.write_shard_file(key, id, bytes, delta).await?;
        }
        Ok(())
    }

    /// The error is the blob whose removal has failed.
    async fn remove_unused_files(&self, key: FamilyKey) -> Result<(), BlobId> {
        let _guard = self.lock_family(key).await;
        while let Some(id) = self.shard_files.update_family(key, |family| family.find_unused_file()) {
            // A reader that misses the file may see that before the removal has returned.
            self.shard_files.update_family(key, |family| family.change_count += 1);
            match self.disk.remove_file(format_name(id)).await {
                Err(error) if !is_file_absent(&error) => {
                    tracing::warn!(?id, %error, "cannot delete a blob");
                    self.shard_files.update_family(key, |family| family.set_encoding(id, Encoding::Unknown));
                    return Err(id);
                }
                _ => self.shard_files.set_file(key, id, None),
            }
        }
        Ok(())
    }
}
