//! Co-signed changes, which take effect only when the administrators of both operators have approved them.
//!
//! 1. Each administrator gives the own operator's coordinators an [`Approval`], which they keep only in memory.
//! 2. Once its workers store the change's blobs, the helper's primary signs an [`Endorsement`] of its approval.
//! 3. If the leader has the same approval, and stores the blobs too, it puts both in a block as an [`Agreement`].
//! 4. The chain gives the change the next round that has no upload yet, and seals that round at once.
//!
//! An [`Abandonment`] has no round, and applies in the block of its agreement. New parameters that are agreed while another
//! change awaits its round join that change.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Digest, Domain, MutableParameters, OperatorUpdate, Signable, Signed, UpdateOrigin, hash_value};

use crate::{Abandonment, BlobId};

/// A change that needs both operators.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum CosignedChange {
    /// Gives rows new values.
    Restore {
        /// The number of rows in all parts.
        row_count: u32,
        /// See [`OperatorUpdate::parts`].
        parts: BTreeMap<u32, Digest>,
    },
    /// Replaces the parameters that can change.
    SetParameters(MutableParameters),
    /// Continues without data of which no copy is left. It needs [`Rules::V4`](crate::Rules::V4).
    Abandon(Box<Abandonment>),
}

impl fmt::Display for CosignedChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Restore { row_count: 1, .. } => write!(formatter, "restore 1 row"),
            Self::Restore { row_count, .. } => write!(formatter, "restore {row_count} rows"),
            Self::SetParameters(parameters) => write!(formatter, "set {parameters}"),
            Self::Abandon(abandonment) => write!(formatter, "abandon {abandonment}"),
        }
    }
}

/// One administrator's approval of the deployment's next change.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    /// The number of earlier changes. The approval is void once the chain has more, so it is used at most once. That
    /// of [`Abandonment::Blocks`] has 0, because the two old ledgers can differ.
    pub sequence_number: u64,
    /// The approved change.
    pub change: CosignedChange,
}

impl Approval {
    /// Returns the hash that an [`Endorsement`] names.
    pub fn compute_hash(&self) -> Digest {
        hash_value(Domain::Approval, self)
    }

    /// Returns the operator update that the change applies, if it changes rows.
    pub fn get_update(&self) -> Option<OperatorUpdate> {
        let parts = match (&self.change, self.get_abandonment()) {
            (CosignedChange::Restore { parts, .. }, _) | (_, Some(Abandonment::Files { replacement: parts, .. })) => {
                parts
            }
            _ => return None,
        };
        Some(OperatorUpdate { origin: UpdateOrigin::Restore(self.sequence_number), parts: parts.clone() })
    }

    /// Returns the change if it is an abandonment.
    pub fn get_abandonment(&self) -> Option<&Abandonment> {
        if let CosignedChange::Abandon(abandonment) = &self.change { Some(abandonment) } else { None }
    }

    /// Returns whether the change continues a ledger that lacks acked blocks.
    pub fn abandons_blocks(&self) -> bool {
        matches!(self.get_abandonment(), Some(Abandonment::Blocks(_)))
    }

    /// Returns the blobs that the change needs.
    pub fn list_blobs(&self) -> Vec<BlobId> {
        self.get_update().iter().flat_map(BlobId::list_update_parts).collect()
    }
}

/// The helper's statement that its administrator approves a change, and that it has durably stored the change's blobs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    /// See [`Approval::compute_hash`].
    pub approval_hash: Digest,
    /// The statement is void once this epoch is closed, so that the helper can withdraw its approval.
    pub epoch: u64,
}

impl Signable for Endorsement {
    const DOMAIN: Domain = Domain::EndorsementSignature;
    const NAME: &'static str = "endorsement";
}

/// A change that both operators approve. The leader's signature of the block stands for its own approval.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Agreement {
    /// What both approve.
    pub approval: Arc<Approval>,
    /// Signed with the helper's identity key.
    pub endorsement: Signed<Endorsement>,
}
