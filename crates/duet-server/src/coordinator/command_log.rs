//! Commits one command at a time to the replicated ledger.

use std::sync::Arc;

use anyhow::Result;
use duet_ledger::Command;
use tokio::sync::{Mutex, MutexGuard, OwnedMutexGuard};

use super::Coordinator;

pub(super) struct CommandLog {
    coordinator: Arc<Coordinator>,
    settings_lock: Mutex<()>,
    /// Held from the validation of a command until it is applied.
    command_lock: Arc<Mutex<()>>,
}

impl CommandLog {
    pub(super) fn new(coordinator: Arc<Coordinator>) -> Self {
        Self { coordinator, settings_lock: Mutex::default(), command_lock: Arc::default() }
    }

    /// Excludes other merges of the settings, so that equal copies cost one commit. It precedes [`Self::lock_commands`].
    pub(super) async fn lock_settings(&self) -> MutexGuard<'_, ()> {
        self.settings_lock.lock().await
    }

    /// Waits for the command in progress, and excludes all others until the guard is dropped.
    pub(super) async fn lock_commands(&self) -> OwnedMutexGuard<()> {
        self.command_lock.clone().lock_owned().await
    }

    /// Commits and applies `command` if the ledger and then `check` accept it. A replica stops at a logged command that is
    /// invalid. Returns whether the command has sealed a round or published a version.
    pub(super) async fn commit_command(
        &self,
        guard: OwnedMutexGuard<()>,
        command: Command,
        check: impl FnOnce(&Command) -> Result<()>,
    ) -> Result<bool> {
        let coordinator = self.coordinator.clone();
        let validate = move || coordinator.read_ledger(|ledger| ledger.validate(&command)).map(|()| command);
        let command = duet_consensus::spawn_blocking(validate).await??;
        check(&command)?;
        let get_position = || self.coordinator.read_chain(|chain| (chain.get_open_round(), chain.get_next_version()));
        let position = get_position();
        // A command whose caller has gone is still committed, so the lock must outlast this future.
        let replica = self.coordinator.replica.clone();
        let commit = tokio::spawn(async move {
            let _guard = guard;
            replica.propose(command.into()).await
        });
        commit.await???;
        Ok(get_position() != position)
    }
}
