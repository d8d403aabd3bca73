//! An objection to a block that an earlier release may have acked.
//!
//! No stored state shows whether the helper has signed that block in a ledger that it has lost. The operator that objects
//! therefore neither signs nor voids it, until the objection ends or its administrator resolves it.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{BlockBody, Chain, Rules};
use duet_protocol::{Digest, encode, hash_bytes};
use serde::Serialize;

use super::{Cosigner, Decision, Objection};

/// It lasts for one term. A later primary reports the block again.
#[derive(Default)]
pub(super) struct ResolutionState {
    pub(super) unresolved_block: Option<UnresolvedBlock>,
    /// The ID of the block that the administrator has resolved, and how.
    resolution: Option<(Digest, Resolution)>,
}

/// A block that may be acked, and that this operator objects to.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize)]
pub struct UnresolvedBlock {
    /// The hash of the body, so that a resolution applies to no other change.
    pub id: Digest,
    /// The block's height.
    pub height: u64,
    /// The block's change in words, if the objection is that this operator does not approve it.
    pub unapproved_change: Option<String>,
    /// The objection in words.
    pub objection: String,
}

impl UnresolvedBlock {
    /// Returns the cause of the stall, and the commands that end it.
    pub fn describe_remedies(&self) -> String {
        let Self { id, height, unapproved_change, objection } = self;
        let remedy = match unapproved_change {
            Some(change) => format!("run `duet resolve {id} --approve`, which also applies the change ({change})"),
            None => "start the workers that store those files".into(),
        };
        format!(
            "an earlier release may have acked or published block {height}, but {objection}; to keep it, {remedy}; \
             `duet resolve {id} --void` discards the block, and can lose acked uploads if the helper's coordinators were \
             restored, recovered or emptied after it was proposed"
        )
    }
}

/// An administrator's decision on an [`UnresolvedBlock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Resolution {
    /// This operator approves the change in that block.
    Approve,
    /// The objection voids the block.
    Void,
}

/// Why a [`Resolution`] has no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResolutionError {
    /// The ID is not that of the unresolved block.
    #[error(
        "this operator has no unresolved block with the ID {0}; see `duet status`, which shows it a few seconds after an election"
    )]
    UnknownBlock(Digest),
    /// The block of this height has another objection.
    #[error("block {0} lacks files and not an approval; start the workers that store them")]
    NoApprovalMissing(u64),
}

/// Returns whether phones can hold acks of `body`, the next block of `chain`, or rows of the version that it publishes. Before
/// [`Rules::V3`] both preceded the leader's commit, as did the deletion of that version's uploads.
/// Only an administrator may void such a block, and neither a pause nor an early epoch is an objection to it.
pub fn may_be_acked(chain: &Chain, body: &BlockBody) -> bool {
    chain.get_rules().max(body.rules) < Rules::V3 && (!body.submissions.is_empty() || body.publication.is_some())
}

impl Cosigner {
    /// Returns whether this operator's `objection` voids `body`, the next block of `chain`, or makes it wait.
    pub fn review_objection(&mut self, chain: &Chain, body: &BlockBody, objection: Objection) -> Decision {
        if !may_be_acked(chain, body) || self.get_resolution(body) == Some(Resolution::Void) {
            return Decision::Refuse(objection);
        }
        // The caller found this objection before the resolution, and its next attempt will not find it.
        if objection == Objection::Unapproved && self.is_block_approved(body) {
            return Decision::Wait;
        }
        let agreement = body.agreement.as_ref().filter(|_| objection == Objection::Unapproved);
        self.resolution.unresolved_block = Some(UnresolvedBlock {
            id: compute_block_id(body),
            height: chain.get_height() + 1,
            unapproved_change: agreement.map(|agreement| agreement.approval.change.to_string()),
            objection: objection.to_string(),
        });
        Decision::Wait
    }

    /// Records the administrator's `resolution` of the block `id`. It may be repeated until a block is co-signed.
    pub fn resolve_block(&mut self, id: Digest, resolution: Resolution) -> Result<(), ResolutionError> {
        if self.resolution.resolution == Some((id, resolution)) {
            return Ok(());
        }
        let block = self.resolution.unresolved_block.as_ref().filter(|block| block.id == id);
        let block = block.ok_or(ResolutionError::UnknownBlock(id))?;
        if resolution == Resolution::Approve && block.unapproved_change.is_none() {
            return Err(ResolutionError::NoApprovalMissing(block.height));
        }
        self.resolution = ResolutionState { unresolved_block: None, resolution: Some((id, resolution)) };
        Ok(())
    }

    /// Returns whether the administrator has approved the change in `body` with [`Resolution::Approve`].
    pub fn is_block_approved(&self, body: &BlockBody) -> bool {
        self.get_resolution(body) == Some(Resolution::Approve)
    }

    fn get_resolution(&self, body: &BlockBody) -> Option<Resolution> {
        let (id, resolution) = self.resolution.resolution?;
        (id == compute_block_id(body)).then_some(resolution)
    }
}

fn compute_block_id(body: &BlockBody) -> Digest {
    hash_bytes(&encode(body))
}
