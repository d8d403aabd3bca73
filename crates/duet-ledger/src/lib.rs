//! The logic of a coordinator, with no sockets, disks or clocks. Time is an argument.
//!
//! - [`Chain`] executes blocks. It is one deterministic function of the blocks and the deployment.
//! - [`Ledger`] is the state that an operator replicates with Raft: a chain, and the co-signing of its next block.
//! - [`Proposer`] decides what the leader's next block holds.

mod abandonment;
mod acked_blocks;
mod approval;
mod blob;
mod block;
mod catalog_update;
mod chain;
mod command;
mod error;
mod format;
mod ledger;
mod policy;
mod proposer;
mod rules;
mod settings;
mod time;

pub use abandonment::{Abandonment, FileId, FileSet, LostBlocks, LostFiles};
pub use acked_blocks::{AckedBlock, AckedBlocks};
pub use approval::{Agreement, Approval, CosignedChange, Endorsement};
pub use blob::{BlobId, Manifest, SegmentId};
pub use block::{
    Attestation, Batch, Block, BlockBody, CheckShare, CheckedUpload, Decline, MAX_SEGMENT_UPLOADS, Publication,
    Receipt, Submission, SubmissionResult, Verdict,
};
pub use catalog_update::{AgreedCatalogUpdate, CatalogAgreement, CatalogUpdate};
pub use chain::{
    Chain, Checkpoint, InheritedRetention, MAX_UNPUBLISHED_ROUNDS, OPEN_EPOCH_COUNT, RetainedModel, RetentionPolicy,
    RetentionState, ScheduledChange, SealedRound, SignedModel, UploadStatus, compute_min_round_size,
    compute_released_round_size,
};
pub use command::{Change, Command, CosignReply, Proposal};
pub use error::LedgerError;
pub use format::{Format3Settings, LedgerSnapshot, LogEntry};
pub use ledger::{Ledger, VoidableAgreement};
pub use policy::Policy;
pub use proposer::{NextBlock, Proposer};
pub use rules::Rules;
pub use settings::{AuditedHead, PauseId, Settings, TermId};
pub use time::{EPOCH_DURATION, EPOCHS_PER_HOUR, ProposalGuard, RoundAge};
