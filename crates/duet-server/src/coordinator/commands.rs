//! The checks of a command that depend on an administrator's settings, on the pending block or on the workers.
//!
//! [`PrimaryState::commit_command`] logs no other command between such a check and the command's effect.

use std::sync::Arc;

use anyhow::{Result, ensure};
use duet_control::{Objection, check_pause};
use duet_ledger::{BlockBody, Change, Command};

use super::term::PrimaryState;
use crate::api::{Configure, RemoveWorker, ResolveBlock};

impl PrimaryState {
    pub(super) fn check_command(&self, command: &Command) -> Result<()> {
        self.check_audited_head(command)?;
        match command {
            Command::Propose(body) => {
                let cosigner = self.cosigner.lock();
                self.coordinator.read_chain(|chain| cosigner.check_agreement(chain, body))?
            }
            Command::Append(proposal) => self.check_consent(&proposal.body)?,
            Command::ChangeSetting(Change::SetDraining { address, is_draining: true }, _) => {
                self.check_drain(address)?
            }
            _ => {}
        }
        Ok(())
    }

    /// Helper: fails if this operator's approval or its pause forbids `body`.
    pub(super) fn check_consent(&self, body: &BlockBody) -> Result<(), Objection> {
        // A release that the ledger lacks shows that a lost ledger held this block, which must be signed again. An
        // abandonment would only make that release count as part of the ledger.
        if !self.scheduler.has_releases() && body.get_abandonment().is_none() {
            return Ok(());
        }
        self.check_settings(body)
    }

    /// Fails if this operator's pause forbids `body`, if `body` has a change that it does not approve, or if it can read
    /// what `body` abandons.
    pub(super) fn check_settings(&self, body: &BlockBody) -> Result<(), Objection> {
        if body.get_abandonment().is_some_and(|abandonment| self.find_contradiction(abandonment).is_some()) {
            return Err(Objection::Unapproved);
        }
        let cosigner = self.cosigner.lock();
        self.coordinator.read_ledger(|ledger| {
            cosigner.check_agreement(ledger.get_chain(), body)?;
            check_pause(ledger, body, cosigner.has_own_pause(ledger.get_settings()))
        })
    }

    pub(super) async fn handle_resolve_block(
        self: Arc<Self>,
        ResolveBlock { id, resolution }: ResolveBlock,
    ) -> Result<()> {
        self.cosigner.lock().resolve_block(id, resolution)?;
        tracing::warn!(%id, ?resolution, "an administrator resolves a block of an earlier release");
        Ok(())
    }

    pub(super) async fn handle_remove_worker(self: Arc<Self>, RemoveWorker { address }: RemoveWorker) -> Result<bool> {
        let has_stopped = self.scheduler.lock().has_worker_stopped(self.get_time(), &address);
        if has_stopped {
            self.handle_configure(Configure { change: Change::SetDraining { address, is_draining: false } }).await?;
        }
        Ok(has_stopped)
    }

    /// The scheduler learns of a drain a moment later than the ledger, so only the ledger's list counts.
    fn check_drain(&self, address: &str) -> Result<()> {
        let (mut workers, copy_count) = (self.scheduler.lock().list_workers(), self.coordinator.policy.copy_count);
        ensure!(workers.iter().any(|worker| worker.info.address == address), "no worker has the address {address}");
        let draining_addresses =
            self.coordinator.read_ledger(|ledger| ledger.get_settings().draining_addresses.clone());
        workers.retain(|worker| {
            let other = &worker.info.address;
            worker.state.get_fault().is_none() && other != address && !draining_addresses.contains(other)
        });
        let full_workers = workers.extract_if(.., |worker| !worker.load.has_space);
        let causes: String =
            full_workers.map(|worker| format!("; the disk of {} is full", worker.info.address)).collect();
        let remedy = match draining_addresses.contains(address) {
            true => "its earlier drain is still in effect, so start another worker or run `duet drain --cancel`",
            false => "start another worker first",
        };
        ensure!(
            workers.len() >= copy_count,
            "the drain would leave {} active workers with disk space, and copy_count={copy_count}{causes}; {remedy}",
            workers.len()
        );
        Ok(())
    }
}
