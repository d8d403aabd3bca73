//! Applies committed entries and snapshots to the application, off the asynchronous runtime.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, StoredMembership,
    alias::{SnapshotOf, StoredMembershipOf},
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Snapshot, SnapshotFile};
use crate::{
    application::{Application, SnapshotWriter},
    blocking::spawn_blocking,
    types::{LogId, SnapshotMeta, Types, get_command_bytes},
};

/// What an entry counts towards the next snapshot besides its command, so that small entries are compacted too.
const ENTRY_OVERHEAD_BYTES: usize = 4096;

pub(crate) struct Applier {
    application: Arc<dyn Application>,
    file: Arc<SnapshotFile>,
    /// What the application's state includes.
    applied: SnapshotMeta,
    uncompacted_bytes: Arc<AtomicUsize>,
    drop_guard: Option<oneshot::Sender<()>>,
}

impl Applier {
    /// `application` must be in its initial state. openraft restores the snapshot in `file` when it starts.
    pub(crate) fn new(application: Arc<dyn Application>, file: Arc<SnapshotFile>) -> Self {
        Self {
            application,
            file,
            applied: SnapshotMeta::default(),
            uncompacted_bytes: Arc::default(),
            drop_guard: None,
        }
    }

    /// Returns the counter of the bytes applied since the last snapshot.
    pub(crate) fn share_uncompacted_bytes(&self) -> Arc<AtomicUsize> {
        self.uncompacted_bytes.clone()
    }

    /// Returns a channel that closes when this applier can no longer change the application.
    pub(crate) fn watch_drop(&mut self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.drop_guard = Some(sender);
        receiver
    }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Snapshot;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.uncompacted_bytes.fetch_add(ENTRY_OVERHEAD_BYTES + get_command_bytes(&entry), Ordering::Relaxed);
            let output = match entry.payload {
                EntryPayload::Blank => None,
                EntryPayload::Normal(command) => {
                    let application = self.application.clone();
                    Some(Mutex::new(run_blocking(move || application.apply(&command.0)).await?))
                }
                EntryPayload::Membership(membership) => {
                    self.applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                    None
                }
            };
            self.applied.last_log_id = Some(entry.log_id);
            if let Some(responder) = responder {
                responder.send(output);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        self.uncompacted_bytes.store(0, Ordering::Relaxed);
        let state = Mutex::new(Some(self.application.take_snapshot()));
        SnapshotBuilder { meta: self.applied.clone(), state, file: self.file.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Snapshot) -> io::Result<()> {
        let (application, file) = (self.application.clone(), self.file.clone());
        run_blocking(move || {
            // At startup the snapshot comes from the file.
            if snapshot.meta != file.get_meta() {
                file.save(&snapshot)?;
            }
            application.restore_snapshot(snapshot.get_state())
        })
        .await?;
        self.applied = meta.clone();
        self.uncompacted_bytes.store(0, Ordering::Relaxed);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Snapshot>>> {
        let (file, stored_log_id) = (self.file.clone(), self.file.get_meta().last_log_id);
        match run_blocking(move || file.load()).await {
            Ok(None) | Err(_) if stored_log_id.is_some() && self.applied.last_log_id >= stored_log_id => {
                tracing::warn!("the snapshot file is damaged; replacing it from memory");
                self.get_snapshot_builder().await.build_snapshot().await.map(Some)
            }
            result => Ok(result?.map(Snapshot::into_raft_snapshot)),
        }
    }
}

pub(crate) struct SnapshotBuilder {
    meta: SnapshotMeta,
    /// The mutex only makes the builder `Sync`, which openraft requires.
    state: Mutex<Option<SnapshotWriter>>,
    file: Arc<SnapshotFile>,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = Snapshot;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Snapshot>> {
        let write_state =
            self.state.get_mut().take().ok_or_else(|| io::Error::other("the snapshot is already built"))?;
        let (meta, file) = (self.meta.clone(), self.file.clone());
        run_blocking(move || {
            let snapshot = Snapshot::build(meta, write_state, file.get_size_bytes())?;
            file.save(&snapshot)?;
            Ok(snapshot.into_raft_snapshot())
        })
        .await
    }
}

async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> anyhow::Result<T> + Send + 'static) -> io::Result<T> {
    spawn_blocking(task).await?.map_err(|error| io::Error::other(format!("{error:#}")))
}
