//! What the scheduler and its workers tell each other about the sums of a round.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::SegmentId;
use duet_protocol::{Digest, NoiseContext, Round, encode, hash_bytes};

use super::{MultisetHash, PassKind, RowWidths, TotalQuery, UploadSet};
use crate::{RangeId, ShardBuild, WorkerId};

/// A change in a worker's accumulators or builds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AggregationEvent {
    /// The worker has the keys of a new segment in memory, and asks for the segment's batches in its range.
    Claimed(SegmentId),
    /// The batch with this index is in the worker's accumulator.
    Evaluated(Round, u32),
    /// The worker could not obtain the batch with this index, and has dropped the assignment.
    EvaluationFailed(Round, u32),
    /// The worker has discarded its accumulator of the round, with all assignments to it.
    AccumulatorLost(Round),
    /// The worker waits for a total that no pass of the current plan yields.
    TotalRequested(TotalQuery),
    /// The worker holds this operator's total of the shard with this index in a further pass, and no longer needs its parts.
    TotalComputed(Round, u32, PassKind),
    /// The worker holds the part in an accumulator with this digest or, with `None`, has failed to evaluate it or lost it.
    PartEnded(PartId, Option<Digest>),
    /// The worker has computed these blobs. It repeats its latest version's builds after each registration.
    Built(Box<ShardBuild>, Verification),
    /// Two passes have given different totals for one row, so some worker of either operator has erred.
    PassesContradicted,
    /// A sum of all accumulators of the round has this hash, which is not the plan's.
    SumMismatched(Round, MultisetHash),
    /// Answers [`AggregationCommand::VerifyAccumulator`]: the accumulator needs a subtraction before it can be read.
    SubtractionPending(Round),
    /// The wait that [`Self::SubtractionPending`] announced has ended.
    SubtractionEnded(Round),
}

impl AggregationEvent {
    /// Returns the round whose first-pass accumulator the event is about.
    pub fn get_accumulator_round(&self) -> Option<Round> {
        match self {
            Self::Evaluated(round, _)
            | Self::EvaluationFailed(round, _)
            | Self::AccumulatorLost(round)
            | Self::SubtractionPending(round)
            | Self::SubtractionEnded(round) => Some(*round),
            Self::Claimed(..)
            | Self::TotalRequested(_)
            | Self::TotalComputed(..)
            | Self::PartEnded(..)
            | Self::Built(..)
            | Self::PassesContradicted
            | Self::SumMismatched(..) => None,
        }
    }
}

/// What the changes in a build rest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verification {
    /// Every row has passed the predicted pass, or the version adds no uploads.
    Checksum,
    /// Some rows were corrected. The build counts only while [`ReducePlan::accepts_corrections`] holds.
    Correction,
    /// Some rows have taken a further pass.
    FurtherPass,
}

/// An instruction to one worker about its accumulators.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum AggregationCommand {
    /// Adds a batch to the round's accumulator.
    Evaluate(Assignment),
    /// States what the round's accumulator must hold. If it does not, no total could ever match the list, so the worker
    /// discards it.
    VerifyAccumulator(Round, MultisetHash),
    /// Evaluates these uploads in a further pass.
    EvaluatePart(PartId, Arc<Vec<StoredBatch>>),
    /// Drops the round's accumulator with all assignments to it, because its batches go to other accumulators.
    DiscardAccumulator(Round),
    /// Answers [`AggregationEvent::SumMismatched`]: the co-signed batches do have this hash, and the plan's is wrong.
    ConfirmHash(Round, MultisetHash),
}

/// One batch to evaluate in a round's first pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Assignment {
    /// The round that holds the batch.
    pub round: Round,
    /// The batch's index in the round.
    pub batch_index: u32,
    /// The batch's uploads.
    pub uploads: UploadSet,
}

/// One batch to evaluate in a further pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredBatch {
    /// The batch's uploads.
    pub uploads: UploadSet,
    /// A worker that stores their segment, if possible not the part's first. A lookup for each segment would take longer than
    /// its evaluation.
    pub holder: Option<WorkerId>,
}

/// The batches, by their index in the round, that one worker's accumulator holds or will hold.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AccumulatorReport {
    /// The round that the accumulator sums.
    pub round: Round,
    /// The batches that have been added.
    pub evaluated: Vec<u32>,
    /// The batches that are queued or being added.
    pub pending: Vec<u32>,
}

/// A pass over all uploads of a sealed round, for the rows of one range that an earlier pass has not verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FurtherPass {
    /// The hash of the other fields.
    pub id: Digest,
    /// The sealed round.
    pub round: Round,
    /// The range that holds all its shards. The pass outlasts a change of the number of ranges.
    pub range: RangeId,
    /// How the totals are computed.
    pub kind: PassKind,
    /// The rows of each shard that has any, by the shard's index.
    pub shards: BTreeMap<u32, RowWidths>,
}

impl FurtherPass {
    /// Returns the pass of `kind` over `shards`.
    pub fn new(round: Round, range: RangeId, kind: PassKind, shards: BTreeMap<u32, RowWidths>) -> Self {
        Self { id: hash_bytes(&encode(&(round, range, kind, &shards))), round, range, kind, shards }
    }

    /// Returns whether an upload without a checksum may be evaluated. A released checksum that lacked one upload would differ
    /// from the lanes in exactly that upload's rows, and a deviating leader can list such an upload in any round.
    pub fn accepts_legacy_uploads(&self) -> bool {
        self.kind == PassKind::Replicated && self.shards.values().all(RowWidths::are_all_32_bits)
    }

    /// Returns the number of rows in all shards.
    pub fn count_rows(&self) -> usize {
        self.shards.values().map(RowWidths::count_rows).sum()
    }

    /// Returns whether this is a pass of `kind` with rows of the shard `shard_index`.
    pub fn has_shard(&self, shard_index: u32, kind: PassKind) -> bool {
        self.kind == kind && self.shards.contains_key(&shard_index)
    }

    /// Returns whether this pass yields the total that `query` asks for.
    pub fn answers_query(&self, query: &TotalQuery) -> bool {
        (self.round, self.kind) == (query.round, query.kind)
            && self.shards.get(&query.shard_index) == Some(&query.widths)
    }
}

/// Names the share of a further pass's uploads that goes into one accumulator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartId {
    /// See [`FurtherPass::id`].
    pub pass: Digest,
    /// The part's uploads. Each primary divides a pass in its own way, so an index would be ambiguous.
    pub multiset_hash: MultisetHash,
}

impl PartId {
    /// Returns the digest of the part's accumulator. Only a replicated pass has `shard_hashes`.
    pub fn compute_digest(&self, shard_hashes: &BTreeMap<u32, Digest>) -> Digest {
        hash_bytes(&encode(&(self, shard_hashes)))
    }
}

/// Names one accumulator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Source {
    /// The worker that holds it.
    pub worker: WorkerId,
    /// Its digest if it is part of a further pass, or `None` if it is the worker's accumulator of the first pass.
    pub digest: Option<Digest>,
}

/// Names one pass of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum PassId {
    /// The first pass over this range.
    First(RangeId),
    /// The further pass with this [`FurtherPass::id`].
    Further(Digest),
}

/// Names the accumulators that together hold each upload of a sealed round exactly once, for each pass.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReducePlan {
    /// The sealed round.
    pub round: Round,
    /// The hash of the round's list, which a worker records before it releases a total.
    pub list_hash: Digest,
    /// What each total must carry. It comes from the co-signed batches.
    pub multiset_hash: MultisetHash,
    /// Without a first pass, only replicated totals are released. The round's widths are lost, or it holds an upload without
    /// a checksum, so that a checksum would cover the other uploads alone, which may be few.
    pub has_first_pass: bool,
    /// Whether no shard of the round is known to need a further pass. Otherwise that pass covers the correctable rows too,
    /// because each row that is beyond correction is another chance of a wrong correction.
    pub accepts_corrections: bool,
    /// Selects the noise in the differential-privacy mode.
    pub noise_context: NoiseContext,
    /// The accumulators of each pass for which all are known.
    pub sources: BTreeMap<PassId, Vec<Source>>,
    /// The passes among `sources` that are still being evaluated. Their sums start already, and wait for each accumulator.
    pub running_passes: BTreeSet<PassId>,
}
