//! A member's durable state: its identity, vote and log in redb, and its latest snapshot in a file.

mod applier;
mod database;
mod log;
pub(crate) mod record;
mod snapshot;

use std::{fs, path::Path, sync::Arc};

use anyhow::{Result, ensure};
use openraft::EntryPayload;

pub(crate) use self::{
    applier::Applier,
    log::Log,
    snapshot::{Snapshot, SnapshotFile},
};
use self::{database::Write, record::Corrupt};
use crate::types::{Entry, Identity, LogId, Membership, NO_NODE, Vote};

const DATABASE_FILE: &str = "log.redb";
const SNAPSHOT_FILE: &str = "snapshot";

#[derive(Clone)]
pub(crate) struct Store {
    pub(crate) identity: Identity,
    pub(crate) log: Log,
    pub(crate) snapshot: Arc<SnapshotFile>,
}

impl Store {
    /// Writes a new store into the directory `path`. A group's first members get its `membership` as their first entry.
    pub(crate) fn create(path: &Path, identity: Identity, membership: Option<Membership>) -> Result<()> {
        fs::create_dir(path)?;
        let mut writes = vec![Write::Identity(identity)];
        if let Some(membership) = membership {
            let entry = Entry { log_id: LogId::new_term_index(0, 0), payload: EntryPayload::Membership(membership) };
            writes.extend([Write::Vote(Vote::new(identity.group.first_term, NO_NODE)), Write::Append(vec![entry])]);
        }
        database::create(&path.join(DATABASE_FILE), writes)?;
        Ok(duet_io::sync_directory(path)?)
    }

    /// Gives the closed store at `path` a new `identity`, and appends the first `membership` of its group, atomically.
    pub(crate) fn move_to_group(path: &Path, identity: Identity, membership: Membership) -> Result<()> {
        let snapshot_log_id = SnapshotFile::open(path.join(SNAPSHOT_FILE))?.get_meta().last_log_id;
        let (database, _, contents) = database::open(&path.join(DATABASE_FILE))?;
        let last_log_id = contents.entries.values().next_back().map(|entry| entry.log_id).max(contents.purged);
        // The log must have no gap, and a crash can leave it behind an installed snapshot.
        let purge = snapshot_log_id.filter(|log_id| Some(*log_id) > last_log_id).map(Write::Purge);
        let index = last_log_id.max(snapshot_log_id).map_or(0, |log_id| log_id.index + 1);
        let term = identity.group.first_term;
        let entry = Entry { log_id: LogId::new_term_index(term, index), payload: EntryPayload::Membership(membership) };
        let writes = [Write::Identity(identity), Write::Vote(Vote::new(term + 1, NO_NODE)), Write::Append(vec![entry])];
        database::commit(&database, purge.into_iter().chain(writes).collect())?;
        Ok(database.close()?)
    }

    /// Reads and verifies the whole store. The error is [`Corrupt`] if any part of it is damaged or missing.
    pub(crate) fn open(path: &Path) -> Result<Self> {
        // A snapshot whose rename was never synced must be durable before the log is purged up to it.
        duet_io::sync_directory(path)?;
        let snapshot = Arc::new(SnapshotFile::open(path.join(SNAPSHOT_FILE))?);
        let (database, identity, contents) = database::open(&path.join(DATABASE_FILE))?;
        ensure!(
            contents.purged <= snapshot.get_meta().last_log_id,
            Corrupt("the snapshot is missing or older than the start of the log".to_owned())
        );
        Ok(Self { identity, log: Log::start(database, contents)?, snapshot })
    }

    /// Returns the snapshot and the log of the store at `path`, and changes no file.
    pub(crate) fn read(path: &Path) -> Result<(Option<Snapshot>, Vec<Entry>)> {
        let snapshot = record::read_file(&path.join(SNAPSHOT_FILE))?.map(Snapshot::parse).transpose()?;
        Ok((snapshot, database::read(&path.join(DATABASE_FILE))?.entries.into_values().collect()))
    }

    pub(crate) fn get_last_log_id(&self) -> Option<LogId> {
        self.log.get_last_log_id().max(self.snapshot.get_meta().last_log_id)
    }

    /// Returns the newest membership, committed or not.
    pub(crate) fn get_membership(&self) -> Membership {
        let in_snapshot = self.snapshot.get_meta().last_membership;
        match self.log.get_last_membership() {
            Some((log_id, membership)) if Some(log_id) > *in_snapshot.log_id() => membership,
            _ => in_snapshot.membership().clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use openraft::{
        StorageError,
        storage::{RaftLogStorage, RaftLogStorageExt},
        testing::log::{StoreBuilder, Suite},
    };
    use parking_lot::RwLock;
    use tempfile::TempDir;

    use super::*;
    use crate::{
        StateMachine,
        options::Slot,
        types::{Command, GroupId, Types},
    };

    impl StateMachine for () {
        type Command = ();
        type Output = ();
        type Snapshot = ();

        fn apply(&mut self, (): ()) -> Result<()> {
            Ok(())
        }
        fn take_snapshot(&self) {}
        fn restore_snapshot(&mut self, (): ()) -> Result<()> {
            Ok(())
        }
    }

    fn create_store() -> (TempDir, std::path::PathBuf, Store) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("store");
        let identity = Identity { group: GroupId::default(), node_id: 1, slot: Slot { index: 0, count: 1 } };
        Store::create(&path, identity, None).unwrap();
        let store = Store::open(&path).unwrap();
        (directory, path, store)
    }

    fn create_entry(term: u64, index: u64) -> Entry {
        let command = Command(Arc::new(vec![index as u8; 3000]));
        Entry { log_id: LogId::new_term_index(term, index), payload: EntryPayload::Normal(command) }
    }

    struct Builder;

    impl StoreBuilder<Types, Log, Applier, TempDir> for Builder {
        async fn build(&self) -> Result<(TempDir, Log, Applier), StorageError<Types>> {
            let (directory, _, store) = create_store();
            Ok((directory, store.log, Applier::new(Arc::new(RwLock::new(())), store.snapshot)))
        }
    }

    #[tokio::test]
    async fn passes_the_openraft_suite() {
        Suite::test_all(Builder).await.unwrap();
    }

    /// The suite reads from memory, so this checks what reaches the disk.
    #[tokio::test]
    async fn reopened_store_has_every_write() {
        let (_directory, path, Store { mut log, snapshot, .. }) = create_store();
        let log_id = |term, index| Some(LogId::new_term_index(term, index));
        log.blocking_append((0..10).map(|index| create_entry(1, index))).await.unwrap();
        log.save_vote(&Vote::new(2, 7)).await.unwrap();
        log.truncate_after(log_id(1, 5)).await.unwrap();
        log.blocking_append([create_entry(2, 6)]).await.unwrap();
        log.save_committed(log_id(1, 4)).await.unwrap();
        let meta = crate::types::SnapshotMeta { last_log_id: log_id(1, 3), ..Default::default() };
        snapshot.save(&Snapshot::build(meta, Box::new(|_| Ok(())), 0).unwrap()).unwrap();
        log.purge(LogId::new_term_index(1, 2)).await.unwrap();
        log.close().await.unwrap();

        let (database, _, contents) = database::open(&path.join(DATABASE_FILE)).unwrap();
        let log_ids: Vec<_> = contents.entries.values().map(|entry| Some(entry.log_id)).collect();
        assert_eq!(log_ids, [log_id(1, 3), log_id(1, 4), log_id(1, 5), log_id(2, 6)]);
        assert_eq!(contents.vote, Some(Vote::new(2, 7)));
        assert_eq!((contents.committed, contents.purged), (log_id(1, 4), log_id(1, 2)));
        drop(database);

        fs::remove_file(path.join(SNAPSHOT_FILE)).unwrap();
        assert!(Store::open(&path).err().unwrap().is::<Corrupt>());
    }

    #[tokio::test]
    async fn database_of_an_older_format_is_not_corrupt() {
        let (_directory, path, store) = create_store();
        store.log.close().await.unwrap();
        let mut bytes = fs::read(path.join(DATABASE_FILE)).unwrap();
        database::VERSION_OFFSETS.into_iter().for_each(|offset| bytes[offset] = 2);
        fs::write(path.join(DATABASE_FILE), &bytes).unwrap();
        let error = Store::open(&path).err().unwrap();
        assert!(matches!(error.downcast_ref(), Some(redb::Error::UpgradeRequired(2))), "{error:#}");
        assert!(fs::read(path.join(DATABASE_FILE)).unwrap() == bytes);
    }

    #[tokio::test]
    async fn flipped_bit_in_a_format_version_is_corruption() {
        let (_directory, path, store) = create_store();
        store.log.close().await.unwrap();
        let original = fs::read(path.join(DATABASE_FILE)).unwrap();
        for (offset, bit) in database::VERSION_OFFSETS.into_iter().flat_map(|offset| [(offset, 1), (offset, 2)]) {
            let mut bytes = original.clone();
            bytes[offset] ^= bit;
            fs::write(path.join(DATABASE_FILE), bytes).unwrap();
            let error = Store::open(&path).err().unwrap();
            assert!(error.is::<Corrupt>(), "{error:#}");
        }
    }

    #[tokio::test]
    async fn damaged_database_is_corrupt_or_unchanged() {
        use rand::{RngExt, SeedableRng};

        let (_directory, path, mut store) = create_store();
        store.log.blocking_append((0..20).map(|index| create_entry(1, index))).await.unwrap();
        store.log.close().await.unwrap();
        let path = path.join(DATABASE_FILE);
        let original = fs::read(&path).unwrap();
        let mut corrupt_count = 0;
        for seed in 0..120 {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed);
            let mut bytes = original.clone();
            // Half of the damage goes to the file's header.
            let index = random.random_range(0..if seed % 2 == 0 { 320 } else { bytes.len() });
            match seed % 10 {
                0 | 1 => bytes.truncate(index),
                _ => bytes[index] ^= 1 << random.random_range(0..8),
            }
            fs::write(&path, bytes).unwrap();
            match database::open(&path) {
                Ok((_, _, contents)) => assert_eq!(contents.entries.len(), 20, "seed {seed}"),
                Err(error) => {
                    assert!(error.is::<Corrupt>(), "seed {seed}: {error:#}");
                    corrupt_count += 1;
                }
            }
        }
        assert!(corrupt_count > 24, "only {corrupt_count} cases were detected");
    }
}
