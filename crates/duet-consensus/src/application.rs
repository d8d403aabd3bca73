//! The application's state machine, and the untyped view of it that the rest of the crate uses.

use std::{any::Any, io};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;

/// The state that a group replicates.
pub trait StateMachine: Send + Sync + 'static {
    /// An entry of the replicated log.
    type Command: BorshSerialize + BorshDeserialize + Clone + Send + Sync;
    /// What the proposer of a command receives.
    type Output: Send;
    /// The whole state, up to about 100 MB when serialized.
    type Snapshot: BorshSerialize + BorshDeserialize + Send;

    /// Applies a committed command. The result must depend on the state and `command` alone.
    ///
    /// An error stops the replica. A command that is merely refused must report that in its output.
    fn apply(&mut self, command: Self::Command) -> anyhow::Result<Self::Output>;

    /// Captures the state. No command is applied meanwhile, so this must be cheap; serialization happens afterwards.
    fn take_snapshot(&self) -> Self::Snapshot;

    /// Returns a task that makes durable what the application derives from commands and keeps outside its snapshots.
    ///
    /// It runs before the snapshot of the current state is stored, after which those commands are never applied again. Later
    /// commands are applied meanwhile. An error stops the replica.
    fn prepare_compaction(&self) -> SyncTask {
        Box::new(|| Ok(()))
    }

    /// Replaces the whole state. When a new group supersedes the replica's group, `snapshot` is the initial state.
    fn restore_snapshot(&mut self, snapshot: Self::Snapshot) -> anyhow::Result<()>;
}

/// The result of [`StateMachine::prepare_compaction`]. It may block.
pub type SyncTask = Box<dyn FnOnce() -> anyhow::Result<()> + Send>;

/// Runs a captured snapshot's [`SyncTask`], and appends the snapshot to a buffer.
pub(crate) type SnapshotWriter = Box<dyn FnOnce(&mut Vec<u8>) -> io::Result<()> + Send>;

/// A [`StateMachine`] behind its lock, with serialized commands and snapshots.
pub(crate) trait Application: Send + Sync {
    fn apply(&self, command: &[u8]) -> anyhow::Result<Box<dyn Any + Send>>;
    fn take_snapshot(&self) -> SnapshotWriter;
    fn restore_snapshot(&self, snapshot: &[u8]) -> anyhow::Result<()>;
}

impl<S: StateMachine> Application for RwLock<S> {
    fn apply(&self, command: &[u8]) -> anyhow::Result<Box<dyn Any + Send>> {
        let command = borsh::from_slice(command).context("cannot decode a committed command")?;
        Ok(Box::new(self.write().apply(command)?))
    }

    fn take_snapshot(&self) -> SnapshotWriter {
        let state = self.read();
        let (snapshot, sync) = (state.take_snapshot(), state.prepare_compaction());
        Box::new(move |buffer| {
            sync().map_err(|error| io::Error::other(format!("{error:#}")))?;
            snapshot.serialize(buffer)
        })
    }

    fn restore_snapshot(&self, snapshot: &[u8]) -> anyhow::Result<()> {
        let snapshot = borsh::from_slice(snapshot).context("cannot decode a snapshot")?;
        self.write().restore_snapshot(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct FailingSync;

    impl StateMachine for FailingSync {
        type Command = ();
        type Output = ();
        type Snapshot = u8;

        fn apply(&mut self, (): ()) -> anyhow::Result<()> {
            Ok(())
        }
        fn take_snapshot(&self) -> u8 {
            1
        }
        fn prepare_compaction(&self) -> SyncTask {
            Box::new(|| anyhow::bail!("the disk is full"))
        }
        fn restore_snapshot(&mut self, _: u8) -> anyhow::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn no_snapshot_is_written_unless_the_application_has_synced() {
        let mut buffer = Vec::new();
        let error = RwLock::new(FailingSync).take_snapshot()(&mut buffer).unwrap_err();
        assert_eq!((error.to_string().as_str(), buffer.len()), ("the disk is full", 0));
    }
}
