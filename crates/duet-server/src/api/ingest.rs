//! The calls that take an upload from its arrival to the ledger.

use duet_dpf::CheckState;
use duet_ledger::{CheckShare, Receipt, SegmentId, Submission, SubmissionResult};
use duet_protocol::{Payload, Round, Signed, Version};

use super::method::{PEER_WORKER, WORKER, define_methods};
use crate::Failure;

define_methods! {
    /// Leader: durably stores a segment for a serving worker, evaluates it into `round` and starts each upload's check.
    Worker EvaluateSegment { id: SegmentId, bytes: Payload, base_versions: Vec<Version>, round: Option<Round> }
        -> Result<Vec<CheckState>, Failure>, callers: [WORKER], bulk: true;
    /// Helper: durably stores a segment, evaluates it into `round` and returns its opening of each upload's sparsity check.
    Worker RelaySegment { segment: Payload, tokens: Vec<String>, round: Option<Round> }
        -> Result<Vec<Result<CheckOpening, Failure>>, Failure>, callers: [PEER_WORKER], bulk: true;
    /// Helper: finishes the checks of a relayed segment with the leader's opening and output for each upload.
    Worker FinishRelay { segment: SegmentId, leader_messages: Vec<(CheckOpening, CheckShare)> }
        -> Result<Signed<Receipt>, Failure>, callers: [PEER_WORKER];
    /// Repeats this operator's half of the check of an upload that another of its workers is about to reject.
    Worker RepeatCheck { upload: Payload, peer_opening: CheckOpening } -> CheckResult, callers: [WORKER], bulk: true;
    /// Leader: enters a stored segment in the ledger. A failure means that this call will never be committed.
    Primary Submit { submission: Submission } -> Result<SubmissionResult, Failure>, callers: [WORKER];
}

/// One operator's masked inputs to the multiplication of the sparsity check.
pub type CheckOpening = [u8; 16];

/// One operator's opening and output in the sparsity check of an upload, or why the upload's share does not open.
pub type CheckResult = Result<(CheckOpening, CheckShare), Failure>;
