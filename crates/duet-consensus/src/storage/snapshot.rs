//! Snapshots. The same record is stored in the file and sent to other members.

use std::{io, path::PathBuf};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use openraft::alias::SnapshotOf;
use parking_lot::Mutex;

use super::record;
use crate::{
    application::SnapshotWriter,
    types::{Encoded, SnapshotMeta, Types},
};

/// A verified record that holds a snapshot's metadata and then the application's state.
pub(crate) struct Snapshot {
    pub(crate) meta: SnapshotMeta,
    pub(crate) record: Vec<u8>,
    state_bytes: usize,
}

impl Snapshot {
    pub(super) fn build(meta: SnapshotMeta, write_state: SnapshotWriter, size_hint_bytes: usize) -> io::Result<Self> {
        let mut state_bytes = 0;
        let record = record::encode_with(size_hint_bytes, |buffer| {
            Encoded(meta.clone()).serialize(buffer)?;
            let offset = buffer.len();
            write_state(buffer)?;
            state_bytes = buffer.len() - offset;
            Ok(())
        })?;
        Ok(Self { meta, record, state_bytes })
    }

    pub(crate) fn parse(record: Vec<u8>) -> Result<Self> {
        let mut content = record::verify(&record)?;
        let Encoded(meta) = Encoded::deserialize(&mut content)?;
        Ok(Self { meta, state_bytes: content.len(), record })
    }

    pub(crate) fn get_state(&self) -> &[u8] {
        let end = self.record.len() - blake3::OUT_LEN;
        &self.record[end - self.state_bytes..end]
    }

    pub(crate) fn into_raft_snapshot(self) -> SnapshotOf<Types, Self> {
        openraft::storage::Snapshot { meta: self.meta.clone(), snapshot: self }
    }
}

/// The file with a member's newest snapshot.
pub(crate) struct SnapshotFile {
    path: PathBuf,
    /// The metadata and size of the file.
    current: Mutex<(SnapshotMeta, usize)>,
    /// Held during a write. It is false once the store is closed, because `path` may then belong to another store.
    is_open: Mutex<bool>,
}

impl SnapshotFile {
    pub(super) fn open(path: PathBuf) -> Result<Self> {
        let file = Self { path, current: Mutex::default(), is_open: Mutex::new(true) };
        if let Some(snapshot) = file.load()? {
            *file.current.lock() = (snapshot.meta, snapshot.record.len());
        }
        Ok(file)
    }

    pub(super) fn get_meta(&self) -> SnapshotMeta {
        self.current.lock().0.clone()
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        self.current.lock().1
    }

    pub(super) fn load(&self) -> Result<Option<Snapshot>> {
        record::read_file(&self.path)?.map(Snapshot::parse).transpose()
    }

    /// Stores `snapshot`, unless a newer one was installed while it was being built.
    pub(super) fn save(&self, snapshot: &Snapshot) -> Result<()> {
        let is_open = self.is_open.lock();
        anyhow::ensure!(*is_open, "the store is closed");
        if snapshot.meta.last_log_id >= self.get_meta().last_log_id {
            record::write_file(&self.path, &snapshot.record)?;
            *self.current.lock() = (snapshot.meta.clone(), snapshot.record.len());
        }
        Ok(())
    }

    /// Waits for a write in progress, and refuses later ones.
    pub(crate) fn close(&self) {
        *self.is_open.lock() = false;
    }
}
