//! Applies the log entries of earlier formats.

use std::collections::HashSet;

use duet_protocol::Signature;

use super::v3_settings::Change;
use super::{transcode, v1, v3};
use crate::{Command, Ledger, LedgerError, Proposal};

/// What the replay of format 1 remembers between entries.
#[derive(Clone, Default)]
pub(crate) struct Format1State {
    /// The helper's signatures of the blocks that entries of format 1 have committed.
    signatures: HashSet<Signature>,
    /// A commit that fits no known block, with the chain's height then. It was either repeated from before the snapshot,
    /// or shows that the pending block diverges.
    pub(crate) unmatched_commit: Option<(u64, Signature)>,
}

impl Ledger {
    /// Applies a `command` of format 2 or 3.
    pub(crate) fn apply_format_3(&mut self, command: v3::Command) -> Result<(), LedgerError> {
        match &command {
            v3::Command::Configure(change) if let Some(change) = change.clone().into_current() => {
                self.settings.apply_legacy_change(change)
            }
            // The term's later changes keep the numbers that the workers have recorded.
            v3::Command::ChangeSetting(Change::SetApproval(_), term_id) => _ = self.settings.create_revision(*term_id),
            _ => {}
        }
        self.replay_retention(&command);
        command.into_current().map_or(Ok(()), |command| self.apply_command(command))
    }

    /// Applies what `command` says about the versions that each operator retained.
    fn replay_retention(&mut self, command: &v3::Command) {
        match command {
            v3::Command::SetRetention(policy) => self.chain.replay_retention_policy(transcode(policy)),
            v3::Command::SetMissing(missing) => {
                self.chain.update_retention_record(|record| record.missing_list_end = missing.list_end)
            }
            v3::Command::SetPeerKeptVersions(kept) => {
                self.chain.update_retention_record(|record| record.peer_kept = transcode(kept))
            }
            _ => {}
        }
    }

    /// Returns the result of `command`, and whether a failure shows a divergence. Format 1 was logged without
    /// validation, so its logs also hold whatever a faulty peer sent.
    pub(crate) fn apply_format_1(&mut self, command: v1::Command) -> (Result<(), LedgerError>, bool) {
        let (height, head_signature) =
            (self.get_chain().get_height(), self.get_chain().get_head().map(|head| head.helper_signature));
        self.format_1.signatures.extend(head_signature);
        self.format_1.unmatched_commit.take_if(|(commit_height, _)| *commit_height != height);
        let (command, is_divergence) = match command {
            v1::Command::Propose(body) => {
                // The leader went on to the next block, so an unmatched commit was for the pending one.
                if let Some(((_, signature), pending)) = self.format_1.unmatched_commit.zip(self.get_pending())
                    && let Err(error) = self.validate(&Command::Commit(Box::new(pending.0.attach_signature(signature))))
                {
                    return (Err(error), true);
                }
                (v3::Command::Propose(body.into()), true)
            }
            v1::Command::Append(body, header) => {
                // A proposal was logged only once the chain had the block before it.
                let skips_block = header.value.height > height + 1;
                (v3::Command::Append(Box::new(Proposal { body: body.into(), header: *header })), skips_block)
            }
            v1::Command::Commit(signature) => {
                let Some(pending) = self.get_pending() else { return (Err(LedgerError::NoBlockPending), false) };
                // A signature was verified before it was logged, so it is for the pending block or an earlier one.
                // Ignoring it leaves the state of a leader that stopped before its commit.
                let head = pending.0.attach_signature(signature);
                let result = self.apply_command(Command::Commit(Box::new(head)));
                if result.is_err() && !self.format_1.signatures.contains(&signature) {
                    self.format_1.unmatched_commit = Some((height, signature));
                }
                return (result, false);
            }
            v1::Command::Adopt(checkpoint) => (v3::Command::Adopt(Box::new((*checkpoint).into())), false),
            v1::Command::Configure(change) => (v3::Command::Configure(change), true),
        };
        (self.apply_format_3(command), is_divergence)
    }
}
