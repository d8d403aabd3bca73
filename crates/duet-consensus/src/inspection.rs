//! Reads a stopped replica's directory without changing it.

use std::path::Path;

use anyhow::{Context, Result};
use openraft::EntryPayload;

use crate::{
    StateMachine,
    directory::{RECREATE_FILE, STORE_DIRECTORY},
    storage::Store,
    types::Entry,
};

/// The application's data in one store.
pub struct StoredState<S: StateMachine> {
    /// The commands that the log retains, although `snapshot` includes them.
    pub compacted_commands: Vec<S::Command>,
    /// The latest snapshot.
    pub snapshot: Option<S::Snapshot>,
    /// The commands after `snapshot`, in order. The last ones may not be committed.
    pub commands: Vec<S::Command>,
}

/// Returns whether `directory` holds a store, or a request to create one.
pub fn is_initialized(directory: &Path) -> bool {
    [STORE_DIRECTORY, RECREATE_FILE].iter().any(|name| directory.join(name).exists())
}

/// Returns whether `directory` holds a store.
pub fn has_store(directory: &Path) -> bool {
    directory.join(STORE_DIRECTORY).exists()
}

/// Reads the store in `directory`. It fails if the store is missing or corrupt.
pub fn read_stored_state<S: StateMachine>(directory: &Path) -> Result<StoredState<S>> {
    let (snapshot, entries) = Store::read(&directory.join(STORE_DIRECTORY))?;
    let snapshot_log_id = snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id);
    let (compacted, later) = entries.split_at(entries.partition_point(|entry| Some(entry.log_id) <= snapshot_log_id));
    let snapshot = snapshot.map(|snapshot| borsh::from_slice(snapshot.get_state())).transpose();
    Ok(StoredState {
        compacted_commands: decode_commands::<S>(compacted)?,
        snapshot: snapshot.context("cannot decode the snapshot")?,
        commands: decode_commands::<S>(later)?,
    })
}

fn decode_commands<S: StateMachine>(entries: &[Entry]) -> Result<Vec<S::Command>> {
    let commands = entries.iter().filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(command) => Some(borsh::from_slice(&command.0).context("cannot decode a command")),
        EntryPayload::Blank | EntryPayload::Membership(_) => None,
    });
    commands.collect()
}
