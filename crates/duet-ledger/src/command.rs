//! The commands of a ledger, and the messages that carry a block between the operators.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{BlockHeader, CosignedHeader, Day, SealingKeyId, Signature, Signed, SignedVersion};

use crate::{BlockBody, Checkpoint, RoundAge, Settings, SignedModel, TermId};

/// A change to a ledger. The Raft log holds it as a [`LogEntry`](crate::LogEntry).
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "most commands carry a block")]
pub enum Command {
    /// Leader: makes this the pending block, unless there is one.
    Propose(BlockBody),
    /// Helper: applies the leader's pending block.
    Append(Box<Proposal>),
    /// Leader: applies the pending block, given its header with both signatures.
    Commit(Box<CosignedHeader>),
    /// Replaces the chain with the other operator's, which is longer or has another last block, and drops the pending block.
    Adopt(Box<Checkpoint>),
    /// Adds records from the other operator that an adopted checkpoint omitted.
    Backfill(Vec<Arc<SignedVersion>>),
    /// Changes one of the operator's settings, in the term with this ID.
    ChangeSetting(Change, TermId),
    /// Takes each later value in a worker's copy of the settings.
    MergeSettings(Box<Settings>),
    /// Leader: records the age of the open round for later primaries, unless a later value is recorded.
    SetRoundAge(RoundAge),
    /// Adds models from the other operator's ledger. An earlier release held none that only the other operator retained.
    BackfillModels(Vec<SignedModel>),
    /// Helper: records that the leader has committed this block, whose publication can therefore not be voided.
    ConfirmBlock(crate::AckedBlock),
}

/// A block that the leader has committed and signed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The entries.
    pub body: BlockBody,
    /// The header that the leader computed.
    pub header: Signed<BlockHeader>,
}

/// The helper's answer to a [`Proposal`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum CosignReply {
    /// The helper has committed the block.
    Signed(Signature),
    /// The helper lacks an earlier block and must adopt the leader's checkpoint.
    HelperIsBehind,
    /// The helper has a co-signed block that the leader lacks. The leader must adopt the helper's checkpoint.
    LeaderIsBehind,
}

/// An administrator's change to [`Settings`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// Stops or resumes taking uploads and sealing rounds.
    SetPaused(bool),
    /// Advertises another HPKE key, whose ID derives from this value. Earlier keys stay valid until they expire.
    RotateSealingKey(SealingKeyId),
    /// Starts or stops moving all work and data off a worker.
    SetDraining {
        /// The worker's advertised address.
        address: String,
        /// Whether the worker is drained.
        is_draining: bool,
    },
    /// Refuses the HPKE keys that expire before this day for ever, so that they can be deleted.
    DeleteSealingKeys(Day),
}

impl Proposal {
    /// Returns the header with both signatures, without checking `helper_signature`.
    pub fn attach_signature(&self, helper_signature: Signature) -> CosignedHeader {
        CosignedHeader { header: self.header.value.clone(), leader_signature: self.header.signature, helper_signature }
    }
}
