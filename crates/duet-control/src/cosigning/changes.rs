//! What the primaries tell each other and their administrators about co-signed changes.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{Agreement, Chain, Endorsement, Ledger, RetentionPolicy};
use duet_protocol::{Digest, MutableParameters, Round, Signed};
use serde::Serialize;

use super::Cosigner;
use super::pending::find_proposed_change;
use super::resolution::UnresolvedBlock;
use crate::Scheduler;

/// One operator's pending approval.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ApprovalSummary {
    /// Equal at both operators exactly if they approve the same change.
    pub hash: Digest,
    /// The change in words.
    pub description: String,
    /// Whether the operator's workers hold all copies of the change's rows. The approval has no effect until then.
    pub is_stored: bool,
    /// Whether the operator has a [`ChangeStatus::deferral_reason`].
    pub is_deferred: bool,
}

/// The state of a deployment's co-signed changes and operator updates.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ChangeStatus {
    /// The number of changes that both operators have agreed on.
    pub agreed_count: u64,
    /// The parameters of the open round.
    pub parameters: MutableParameters,
    /// The retention in force. It is absent for a moment after an upgrade.
    pub retention: Option<RetentionPolicy>,
    /// This operator's approval of the next change.
    pub own_approval: Option<ApprovalSummary>,
    /// Why that change cannot be agreed now, although it was valid when it was approved.
    pub deferral_reason: Option<String>,
    /// Whether that change is in a block that the leader is not known to have committed. It then cannot be withdrawn.
    pub is_proposed: bool,
    /// The block of an earlier release that awaits this operator's administrator.
    pub unresolved_block: Option<UnresolvedBlock>,
    /// The hash of this operator's latest approval, pending or used, unless it was withdrawn.
    pub latest_approval_hash: Option<Digest>,
    /// The other operator's approval of the next change.
    pub peer_approval: Option<ApprovalSummary>,
    /// The agreed change that is not yet published, in words.
    pub scheduled_change: Option<String>,
    /// The sequence number of that change. Parameters that are agreed later are published with it.
    pub scheduled_sequence_number: Option<u64>,
    /// The agreed parameters that await their round.
    pub waiting_parameters: Option<MutableParameters>,
    /// The round of that change, once it is sealed.
    pub scheduled_round: Option<Round>,
    /// Whether the latest version has rows that await a reversal.
    pub is_reversal_pending: bool,
}

impl ChangeStatus {
    /// Returns whether the change with `sequence_number` is the next, and this operator's approval is missing,
    /// deferred or without its rows.
    pub fn lacks_approval(&self, sequence_number: u64) -> bool {
        let is_stored = self.own_approval.as_ref().is_some_and(|own| own.is_stored);
        self.agreed_count == sequence_number && (!is_stored || self.deferral_reason.is_some())
    }

    /// Returns whether the change with `sequence_number` is published.
    pub fn is_published(&self, sequence_number: u64) -> bool {
        self.scheduled_sequence_number.unwrap_or(self.agreed_count) > sequence_number
    }
}

impl Cosigner {
    /// Describes the approval of the next change of `chain`, if there is one.
    pub(super) fn summarize_approval(&self, chain: &Chain, scheduler: &Scheduler) -> Option<ApprovalSummary> {
        let approval = self.get_approval(chain)?;
        Some(ApprovalSummary {
            hash: approval.compute_hash(),
            description: approval.change.to_string(),
            is_stored: scheduler.stores_blobs(&approval.list_blobs()),
            is_deferred: self.find_deferral_reason(chain, scheduler).is_some(),
        })
    }

    fn find_deferral_reason(&self, chain: &Chain, scheduler: &Scheduler) -> Option<String> {
        let approval = self.get_approval(chain)?;
        let error = chain.check_change(&approval.change).err().map(|error| error.to_string());
        error.or_else(|| scheduler.find_contradiction(chain, approval.get_abandonment()?))
    }

    /// Returns what this operator can state about its pending approval, once it has stored the change's rows.
    pub fn find_endorsement(&self, chain: &Chain, scheduler: &Scheduler) -> Option<Endorsement> {
        let approval = self.get_approval(chain).filter(|own| {
            (self.is_synchronized || own.abandons_blocks())
                && scheduler.stores_blobs(&own.list_blobs())
                && own.get_abandonment().is_none_or(|lost| scheduler.find_contradiction(chain, lost).is_none())
        })?;
        Some(Endorsement { approval_hash: approval.compute_hash(), epoch: chain.get_epoch() })
    }

    /// Records the result of [`Self::find_endorsement`], with this operator's signature.
    pub fn set_endorsement(&mut self, endorsement: Option<Signed<Endorsement>>) {
        self.endorsement = endorsement;
    }

    /// Returns what [`Self::set_endorsement`] has recorded.
    pub fn get_endorsement(&self) -> Option<&Endorsement> {
        self.endorsement.as_ref().map(|signed| &signed.value)
    }

    /// Leader: returns the change that both operators endorse.
    pub fn find_agreement(&self, now: Duration, ledger: &Ledger) -> Option<Agreement> {
        let (approval, endorsement) =
            (self.get_approval(ledger.get_chain())?.clone(), self.get_peer_status(now)?.endorsement.clone()?);
        let hashes = [self.get_endorsement()?, &endorsement.value].map(|endorsement| endorsement.approval_hash);
        (hashes == [approval.compute_hash(); 2]).then_some(Agreement { approval, endorsement })
    }

    /// Returns what an administrator sees. A [`VoidableAgreement`](duet_ledger::VoidableAgreement) appears as proposed.
    pub fn get_change_status(&self, now: Duration, ledger: &Ledger, scheduler: &Scheduler) -> ChangeStatus {
        let (chain, peer) = (ledger.get_chain(), self.get_peer_status(now));
        let scheduled = chain.get_scheduled_change();
        // Two old ledgers can have different numbers of changes.
        let abandons_blocks = self.get_approval(chain).is_some_and(|approval| approval.abandons_blocks());
        let status = ChangeStatus {
            agreed_count: chain.get_change_count(),
            parameters: (&chain.get_parameters()).into(),
            retention: chain.get_retention_policy(),
            own_approval: self.summarize_approval(chain, scheduler),
            deferral_reason: self.find_deferral_reason(chain, scheduler),
            is_proposed: find_proposed_change(ledger).is_some(),
            unresolved_block: self.resolution.unresolved_block.clone(),
            latest_approval_hash: self.get_latest_approval().map(|approval| approval.compute_hash()),
            peer_approval: peer
                .filter(|peer| peer.change_count == chain.get_change_count() || abandons_blocks)
                .and_then(|peer| peer.approval.clone()),
            scheduled_change: scheduled.map(|scheduled| scheduled.approval.change.to_string()),
            scheduled_sequence_number: scheduled.map(|scheduled| scheduled.approval.sequence_number),
            waiting_parameters: chain.get_waiting_parameters(),
            scheduled_round: scheduled.and_then(|scheduled| scheduled.round),
            is_reversal_pending: chain
                .get_latest_version()
                .is_some_and(|latest| latest.record.changes.next_reversal.is_some()),
        };
        let Some(agreement) = ledger.get_voidable_agreement() else { return status };
        let (hash, description) = (agreement.approval.compute_hash(), agreement.approval.change.to_string());
        let approval = Some(ApprovalSummary { hash, description, is_stored: true, is_deferred: false });
        let status = ChangeStatus {
            agreed_count: chain.get_change_count() - 1,
            retention: agreement.previous_retention,
            own_approval: approval.clone(),
            is_proposed: true,
            peer_approval: approval,
            ..status
        };
        if scheduled.is_none_or(|scheduled| scheduled.approval != agreement.approval) {
            return status;
        }
        ChangeStatus {
            parameters: (&chain.get_published_parameters()).into(),
            scheduled_change: None,
            scheduled_sequence_number: None,
            waiting_parameters: None,
            scheduled_round: None,
            ..status
        }
    }
}
