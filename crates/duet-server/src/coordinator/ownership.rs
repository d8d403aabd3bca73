//! Verifies whose ledger a directory holds before it is bound to this coordinator.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use duet_consensus::{StoredState, has_store, read_stored_state};
use duet_ledger::{Ledger, LogEntry, Policy};
use duet_protocol::{Deployment, OperatorSecret, Party};

use super::ReplicatedLedger;
use crate::ownership::bind_directory;

/// Binds `directory` to a coordinator of `party`, or fails and changes nothing.
///
/// A directory that is not yet bound must hold no ledger, or one that this party has kept for this deployment.
pub fn bind_coordinator_directory(
    directory: &Path,
    deployment: &Deployment,
    party: Party,
    policy: &Policy,
    secret: &OperatorSecret,
) -> Result<()> {
    bind_directory(directory, deployment, party, "coordinator", || {
        if !has_store(directory) {
            return Ok(());
        }
        let stored = read_stored_state(directory)
            .context("its ledger cannot be verified; with an empty directory a coordinator rejoins its group")?;
        let ledger = Ledger::new(Arc::new(deployment.clone()), party, secret.derive_identity_key(), policy);
        verify_ledger(stored, ledger, party)
    })
}

/// Replays `stored` on the empty `ledger`. The kinds of commands show the party, and the signatures the deployment.
fn verify_ledger(stored: StoredState<ReplicatedLedger>, mut ledger: Ledger, party: Party) -> Result<()> {
    let StoredState { compacted_commands, snapshot, commands } = stored;
    let all_commands = || compacted_commands.iter().chain(&commands);
    if let Some(author) = all_commands().filter_map(LogEntry::get_author).find(|author| *author != party) {
        anyhow::bail!("it holds the ledger of a {}", format!("{author:?}").to_lowercase());
    }
    let has_author = all_commands().any(|command| command.get_author().is_some());
    let has_signatures = all_commands().any(LogEntry::has_cosigned_block);

    if let Some(snapshot) = snapshot {
        ledger.restore_snapshot(snapshot).context(FOREIGN_LEDGER)?;
    }
    // A log also holds commands that had no effect, so only the resulting state is judged.
    commands.into_iter().for_each(|command| _ = ledger.apply(command));
    let chain = ledger.get_chain();
    if chain.get_height() > 0 || has_signatures {
        chain.get_checkpoint().verify(chain.get_deployment()).context(FOREIGN_LEDGER)?;
        ensure!(has_author, "its log does not show the party; with an empty directory a coordinator rejoins its group");
    }
    Ok(())
}

/// A signature covers the deployment ID but does not reveal it, so the other deployment cannot be named.
const FOREIGN_LEDGER: &str = "its ledger was signed for another deployment";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_that_0_2_2_has_prepared_for_a_recovery_is_bound() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("recreate"), []).unwrap();
        let (deployment, secret) =
            (crate::fixture::create_deployment(), OperatorSecret::from_root(duet_protocol::Secret([1; 32])));
        bind_coordinator_directory(directory.path(), &deployment, Party::Leader, &Policy::new(2), &secret).unwrap();
    }
}
