//! This operator's approval of the next co-signed change, as its primary holds it.

use std::sync::Arc;

use duet_ledger::{Approval, BlockBody, Chain, CosignedChange, Ledger, LedgerError};

use super::pending::{find_change, find_proposed_change};
use super::{Cosigner, Objection};

/// Why an approval cannot be withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum WithdrawalError {
    #[error("both operators have agreed on the change ({0}), so it can no longer be withdrawn")]
    Agreed(Box<CosignedChange>),
    #[error(
        "the change ({0}) is in a block that the helper may already have signed, so the approval cannot be withdrawn; \
         the change takes effect unless the helper's administrator withdraws it first"
    )]
    Proposed(Box<CosignedChange>),
}

impl Cosigner {
    /// Takes over the `approval` of an earlier primary.
    pub fn set_approval(&mut self, approval: Option<Arc<Approval>>) {
        self.approval = approval;
    }

    /// Returns the latest approval, pending or used, unless it was withdrawn.
    pub fn get_latest_approval(&self) -> Option<&Arc<Approval>> {
        self.approval.as_ref()
    }

    /// Returns the approval of the next change of `chain`, if there is one.
    pub fn get_approval(&self, chain: &Chain) -> Option<&Arc<Approval>> {
        self.get_latest_approval().filter(|approval| chain.is_next_approval(approval))
    }

    /// Approves the next change of `chain`. A repeated approval succeeds, also if it has been used meanwhile.
    pub fn approve_change(&mut self, chain: &Chain, approval: Arc<Approval>) -> Result<(), LedgerError> {
        match self.get_approval(chain) {
            _ if self.get_latest_approval() == Some(&approval) => Ok(()),
            Some(pending) => Err(LedgerError::ApprovalPending(pending.change.clone().into())),
            None => chain.check_approval(&approval).map(|()| self.approval = Some(approval)),
        }
    }

    /// Withdraws the approval, unless its change may be applied all the same. A repeated withdrawal succeeds.
    pub fn withdraw_approval(&mut self, ledger: &Ledger) -> Result<(), WithdrawalError> {
        match (find_proposed_change(ledger), self.get_latest_approval()) {
            (Some(proposed), _) => Err(WithdrawalError::Proposed(proposed.change.clone().into())),
            (None, Some(used)) if self.get_approval(ledger.get_chain()).is_none() => {
                Err(WithdrawalError::Agreed(used.change.clone().into()))
            }
            _ => {
                self.approval = None;
                Ok(())
            }
        }
    }

    /// Fails if `body`, the next block of `chain`, holds a change that this operator does not approve now, whatever it has
    /// endorsed before.
    pub fn check_agreement(&self, chain: &Chain, body: &BlockBody) -> Result<(), Objection> {
        let is_approved = find_change(chain, body)
            .is_none_or(|change| self.get_approval(chain) == Some(change) || self.is_block_approved(body));
        if is_approved { Ok(()) } else { Err(Objection::Unapproved) }
    }
}
