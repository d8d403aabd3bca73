//! The logic of a coordinator, with no sockets, disks or clocks. Time is an argument.
//!
//! - [`Chain`] executes blocks. It is one deterministic function of the blocks and the deployment.
//! - [`Ledger`] is the state that an operator replicates with Raft: a chain, and the co-signing of its next block.
//! - [`Proposer`] decides what the leader's next block holds.
//! - [`Scheduler`] directs one operator's workers. Its state is not replicated: a new primary rebuilds it from the
//!   workers' reports, and no promise depends on it being right.

mod blob;
mod block;
mod chain;
mod directory;
mod ledger;
mod orders;
mod policy;
mod proposer;
mod scheduler;

pub use blob::{BlobId, SegmentId};
pub use block::{
    Attestation, Batch, Block, BlockBody, CheckShare, CheckedUpload, Decline, MAX_SEGMENT_UPLOADS, Publication,
    Receipt, Submission, SubmissionResult, Tally, Verdict,
};
pub use chain::{Chain, Checkpoint, SealedRound};
pub use directory::{Directory, Member, WorkerId, WorkerInfo};
pub use ledger::{Change, Command, CosignReply, Ledger, LedgerError, LedgerSnapshot, Proposal, Settings};
pub use orders::{
    AccumulatorReport, Admission, Assignment, Event, ModelOrder, Order, Plan, Registration, Session, Status, Task,
    WorkerLoad,
};
pub use policy::Policy;
pub use proposer::{EPOCH_DURATION, NextBlock, Proposer};
pub use scheduler::{Conditions, Progress, Scheduler, UnknownSession, WorkerStatus};
