//! An administrator's approval, and its copies in the memory of the coordinators.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::Approval;

use super::method::{ADMIN, COORDINATOR, define_methods};

define_methods! {
    /// Approves the next change, or withdraws the approval. It returns once a majority of the coordinators has the result.
    Primary SetApproval { approval: Option<Arc<Approval>> } -> (), callers: [ADMIN];
    /// Returns the tag and the value of this coordinator's copy of the approval.
    Coordinator ReadApprovalCopy {} -> (CopyTag, Option<Arc<Approval>>), callers: [COORDINATOR];
    /// Replaces this coordinator's copy if it still has `expected_tag`, and returns whether it had.
    Coordinator SwapApprovalCopy { expected_tag: CopyTag, approval: Option<Arc<Approval>> } -> bool, callers: [COORDINATOR];
}

/// Identifies one write to a coordinator's copy of the approval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CopyTag {
    /// A random number that the process draws at its start. A process that two addresses reach counts once.
    pub process_id: u64,
    /// The number of writes to that process's copy.
    pub write_count: u64,
}
