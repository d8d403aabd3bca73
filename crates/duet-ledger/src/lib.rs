//! The logic of a coordinator, with no sockets, disks or clocks. Time is an argument.
//!
//! - [`Chain`] executes blocks. It is one deterministic function of the blocks and the deployment.
//! - [`Ledger`] is the state that an operator replicates with Raft: a chain, and the co-signing of its next block.
//! - [`Proposer`] decides what the leader's next block holds.

mod blob;
mod block;
mod chain;
mod ledger;
mod policy;
mod proposer;

pub use blob::{BlobId, SegmentId};
pub use block::{
    Attestation, Batch, Block, BlockBody, CheckShare, CheckedUpload, Decline, MAX_SEGMENT_UPLOADS, MultisetHash,
    Publication, Receipt, Submission, SubmissionResult, Verdict,
};
pub use chain::{Chain, Checkpoint, SealedRound};
pub use ledger::{Change, Command, CosignReply, Ledger, LedgerError, LedgerSnapshot, Proposal, Settings};
pub use policy::Policy;
pub use proposer::{EPOCH_DURATION, NextBlock, Proposer};
