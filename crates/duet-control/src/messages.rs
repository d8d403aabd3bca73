//! The messages between the scheduler and its workers.
//!
//! A worker registers with its whole state, then sends [`Event`]s and receives [`WorkerCommand`]s, each in order. After any
//! failed call it registers again, so no message is ever retransmitted.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{BlobId, Manifest};
use duet_model::Rule;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Digest, MutableParameters, Round, SealingKeys, SignedVersion, UpdateOrigin, Version};
use serde::Serialize;

use crate::aggregation::{AccumulatorReport, AggregationCommand, AggregationEvent, FurtherPass, ReducePlan};
use crate::{CordonPeriod, Fault, KeyWindow, RangeId, Release, WorkerDirectory, WorkerId, WorkerInfo, WorkerRole};

/// A worker's whole state.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Registration {
    /// The worker and the nonce that it drew for this session.
    pub session: Session,
    /// The worker's addresses.
    pub info: WorkerInfo,
    /// Distinguishes the worker's process from others with the same address.
    pub incarnation: u64,
    /// Why an earlier primary has cordoned the worker, if it has.
    pub cordon: Option<Fault>,
    /// The period of its latest cordon, which may have ended.
    pub cordon_period: Option<CordonPeriod>,
    /// The role that an earlier primary has given it.
    pub role: WorkerRole,
    /// The range that an earlier primary has given it.
    pub range: RangeId,
    /// The worker's current load.
    pub load: WorkerLoad,
    /// Everything on the worker's disk.
    pub blobs: Vec<BlobId>,
    /// The worker's accumulators.
    pub accumulators: Vec<AccumulatorReport>,
}

/// One registration of one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Session {
    /// The worker.
    pub worker: WorkerId,
    /// Distinguishes this registration from the worker's others.
    pub nonce: u64,
}

/// The scheduler's answer to a [`Registration`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Admission {
    /// The accumulators that overlap other workers' batches. The worker drops them before it sends any event.
    pub discarded_rounds: Vec<Round>,
}

/// The figures that a worker sends with every report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct WorkerLoad {
    /// Whether the disk has room for more uploads.
    pub has_space: bool,
    /// Whether writes fail for lack of bytes, inodes or quota, so that even the reserve is unusable.
    pub is_out_of_space: bool,
    /// The free space of the disk, the reserve included.
    pub free_disk_mib: u32,
    /// The recent rate of evaluation while busy, or 0 before the first batch.
    pub uploads_per_second: u32,
    /// Leader: see [`Pacer::get_refusal_delay`](crate::Pacer::get_refusal_delay).
    pub refusal_delay_ms: u32,
    /// The share of the worker's cores that it could not have used in addition in the last second.
    pub utilization_percent: u8,
    /// The work behind `utilization_percent`.
    #[serde(skip)]
    pub key_rates: KeyRates,
    /// The newest version of which the worker has in memory what its role needs.
    pub loaded_version: Option<Version>,
    /// The duration of the last disk operation, or the age of the oldest one in progress if that is longer.
    pub disk_time_ms: u32,
    /// The time for which the process was ready to run and did not, during its last 16 sleeps of 20 ms.
    pub stall_ms: u32,
    /// The connections that the worker has opened to other nodes.
    pub connection_count: u32,
    /// Whether no route from the worker to any of its neighbors in the other operator works.
    pub is_cut_off: bool,
    /// The memory that the worker can use, or `None` if it has no limit.
    pub memory_bytes: Option<u64>,
    /// The part of `memory_bytes` that its further evaluation threads need.
    #[serde(skip)]
    pub thread_bytes: u64,
    /// Leader: when uploads were last acked, and since when they fail.
    #[serde(skip)]
    pub upload_report: crate::OutcomeReport,
    /// Leader: when the helper last accepted a token, and since when it refuses them.
    #[serde(skip)]
    pub token_report: crate::OutcomeReport,
    /// Whether the certificate that the worker presents has expired. Its established connections continue.
    pub is_certificate_expired: bool,
    /// Whether a phone's first contact can reach the worker.
    pub endpoint_state: EndpointState,
}

/// The keys that a worker has evaluated in the last second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRates {
    /// Those of fetches of rows.
    pub fetch_keys_per_second: u32,
    /// Those of uploads, in any pass.
    pub update_keys_per_second: u32,
}

/// Where the `endpoints` of its operator lead, as far as one worker knows. A later variant is stronger evidence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EndpointState {
    /// They may be load balancers that no phone has used yet.
    #[default]
    Unknown,
    /// One is or was the URL of another worker.
    OtherWorker,
    /// One is the URL of this worker, or a request has arrived through it.
    ThisWorker,
}

/// A change in a worker's state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// The blob is durably on the worker's disk.
    Stored(BlobId),
    /// The worker's copy is missing, or was deleted as surplus.
    Lost(BlobId),
    /// The worker's copy fails verification. It no longer counts, and the worker keeps it for a reconstruction.
    Damaged(BlobId),
    /// The worker's accumulators or builds have changed.
    Aggregation(AggregationEvent),
    /// The task has ended. If it succeeded, [`Event::Stored`] came first.
    TaskEnded(Task),
    /// The worker has added further uploads to a part of a further pass.
    PartAdvanced {
        /// The number of those uploads.
        upload_count: u64,
        /// The rate at which it has loaded and evaluated them.
        uploads_per_second: u64,
    },
    /// The transfers that the worker has made with others of its operator since its last such event.
    Transfers(Vec<Transfer>),
    /// The worker has observed a fault in this worker of its operator, which may be itself.
    Fault(WorkerId, Fault),
    /// Other workers have outvoted this worker of the operator in the check of one upload, or a key has changed in its memory.
    WrongCheck(WorkerId),
    /// The worker's links. It is part of every report.
    Links(crate::LinkReport),
    /// The worker is cordoned, and has synced a file and sent one of the same size to another worker.
    ProbePassed,
    /// The worker's latest release record. It follows each registration.
    Released(Release),
    /// The worker's release record of this round would survive a loss of power.
    ReleaseRecorded(Round),
}

/// The accumulators and blobs that one worker has read from another, and the shards that it has stored there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    /// The other worker.
    pub source: WorkerId,
    /// The bytes that have arrived.
    pub byte_count: u64,
    /// The highest rate, if enough bytes have arrived to measure one.
    pub bytes_per_second: Option<u64>,
    /// Whether a call is in progress, and it or the one before has taken long.
    pub is_slow: bool,
}

/// An instruction to a worker.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum WorkerCommand {
    /// Replaces the worker's view of the ledger.
    SetStatus(Arc<RoundStatus>),
    /// Replaces the list of this operator's workers.
    SetDirectory(Arc<WorkerDirectory>),
    /// Replaces the list of the other operator's workers.
    SetPeerDirectory(Arc<WorkerDirectory>),
    /// Replaces the reduce plan.
    SetPlan(Arc<ReducePlan>),
    /// Replaces the worker's release record, unless it has one of that round or a later one.
    RecordRelease(Release),
    /// Loads a published version into memory.
    LoadModel(Arc<ModelLocations>),
    /// Replaces the further passes of the oldest sealed round.
    SetPasses(Arc<Vec<Arc<FurtherPass>>>),
    /// Changes or tests an accumulator.
    Aggregate(AggregationCommand),
    /// Produces a blob.
    Run(Task),
    /// Runs a [`Task::Build`] of a shard whose bounds a growth changes.
    Grow(Task, Arc<GrowthInputs>),
    /// Drops all accumulators and tasks, because the worker is no longer active and they have gone to others.
    DiscardWork,
    /// States the period of the cordon that begins, for later registrations.
    SetCordonPeriod(CordonPeriod),
    /// Deletes a blob that will never be needed.
    Delete(BlobId),
    /// Ends the process, which has less memory than this.
    RequireMemory(crate::memory::MemoryRequirement),
}

/// What workers know of the ledger and of the other operator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundStatus {
    /// Whether the ledger is known to have caught up. Otherwise the other fields may come from an old copy.
    pub is_synchronized: bool,
    /// What each worker keeps on its disk.
    pub ledger_record: Arc<crate::LedgerRecord>,
    /// The epoch that new segments name.
    pub epoch: u64,
    /// The round that takes uploads.
    pub open_round: Round,
    /// The parameters of the open round, and of every version from `min_base_version` to the one that it starts from.
    pub parameters: MutableParameters,
    /// See [`Chain::get_min_base_version`](duet_ledger::Chain::get_min_base_version).
    pub min_base_version: Version,
    /// See [`Chain::get_full_check_version`](duet_ledger::Chain::get_full_check_version).
    pub full_check_version: Version,
    /// See [`Chain::get_library_phase`](duet_ledger::Chain::get_library_phase).
    pub library_phase: duet_model::LibraryPhase,
    /// See [`Chain::awaits_app_rule`](duet_ledger::Chain::awaits_app_rule).
    pub awaits_app_rule: bool,
    /// Every earlier round is sealed and has all its batches assigned, so what a worker was not assigned is unlisted.
    pub first_unassigned_round: Round,
    /// The first version that is not published, or whose publication can still be voided.
    pub next_version: Version,
    /// The newest version that nearly all workers of both operators have in memory.
    pub serving_version: Option<Version>,
    /// Why uploads are refused, if they are.
    pub refusal: Option<(ErrorCode, String)>,
    /// Why either operator cannot store a new upload. Unlike a refusal, it does not end those that are stored.
    pub worker_shortage: Option<crate::WorkerShortage>,
    /// The keys that phones seal to.
    pub sealing_keys: Option<SealingKeys>,
    /// Which of this operator's HPKE keys are in use.
    pub key_window: KeyWindow,
    /// See [`Policy::copy_count`](duet_ledger::Policy::copy_count).
    pub copy_count: u32,
    /// See [`Policy::min_rows_for_deltas`](duet_ledger::Policy::min_rows_for_deltas).
    pub uses_deltas: bool,
    /// See [`RoundStatus::get_batch_interval`].
    pub batch_interval_ms: u32,
    /// Leader: the target time between two uploads to the whole cluster, or 0 if there is no target.
    pub upload_interval_ns: u64,
    /// Leader: whether the uploads are ahead of that target.
    pub is_ahead_of_schedule: bool,
    /// Leader: the mean [`WorkerLoad::utilization_percent`] of the busier role.
    pub utilization_percent: u8,
}

impl RoundStatus {
    /// Returns the time for which a worker gathers routine messages before it calls the primary. It grows with the
    /// number of workers, so that the primary's load does not.
    pub fn get_batch_interval(&self) -> Duration {
        Duration::from_millis(self.batch_interval_ms.into())
    }
}

/// A published version and where its shards are.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ModelLocations {
    /// The version.
    pub version: Arc<SignedVersion>,
    /// The hash of each shard.
    pub manifest: Arc<Manifest>,
    /// The workers that stored each of the manifest's serving sources when the command was made. It is empty if the
    /// version comes from the other operator.
    pub holders: Vec<Vec<WorkerId>>,
}

/// The inputs of one shard of the next version: that shard of the preceding version, and what the round adds to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BaseShard {
    /// The rows of the preceding version's catalog.
    pub catalog_rows: u32,
    /// The hash of the exact rows.
    pub hash: Digest,
    /// The hash of the serving rows, if the version has them.
    pub serving_hash: Option<Digest>,
    /// The hash of the round's list.
    pub list_hash: Digest,
    /// The number of uploads in the round. Without any, there are no totals.
    pub upload_count: u32,
    /// The training rule in force, which decides the guard's bounds.
    pub rule: Rule,
    /// The rule of the next version. If it is not `rule`, the round has no uploads and converts the rows.
    pub next_rule: Rule,
    /// The `rounds_per_epoch` in force.
    pub rounds_per_epoch: u32,
    /// Whether every row of every upload in the round was checked.
    pub checks_every_row: bool,
    /// Whether the round can have updates that `rule` has not computed, so that the guard must not judge its sums.
    pub is_unguarded: bool,
    /// Whether the round has an upload that was acked without a range check.
    pub has_unchecked_uploads: bool,
    /// The hash of the shard's part of the preceding version's reversal.
    pub reversal_hash: Option<Digest>,
    /// The origin of the round's restore or catalog update, which exclude each other, and the hash of the shard's part of it.
    pub update: Option<(UpdateOrigin, Digest)>,
    /// The sequence number and the hash of the part whose rows replace those of `hash`, which are abandoned.
    pub replacement: Option<(u64, Digest)>,
    /// Which rows have no track in the next version.
    pub assignment: duet_model::RowAssignment,
    /// The `assigned_row_count` of the preceding version. The rows that a lower one leaves without a track are cleared.
    pub previous_assigned_row_count: u32,
}

/// The inputs of a shard that a growth adds, or whose bounds it changes. The `hash` of its [`BaseShard`] is theirs.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GrowthInputs {
    /// The geometry of the next version.
    pub geometry: duet_protocol::Geometry,
    /// Each shard of the preceding version that holds any of its rows, with its index.
    pub sources: Vec<(u32, BaseShard)>,
}

/// The result of one [`Task::Build`]. A version takes all of its blobs or none, and only if it has the same inputs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ShardBuild {
    /// The version that was built.
    pub version: Version,
    /// The shard's index.
    pub index: u32,
    /// The inputs, or `None` for version 0.
    pub base: Option<BaseShard>,
    /// The shard, and its serving shard and its part of the reversal if it has them.
    pub blobs: Vec<BlobId>,
    /// Under the ranking rule, the serving shard's part of the version's Gram matrix.
    pub gram_sums: Option<Arc<duet_model::GramSums>>,
    /// The round's reports, if the shard has the quality row.
    pub quality: Option<duet_model::QualityCounts>,
}

/// Work that changes the blobs on the worker's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "a task is a `Copy` key, and most tasks are builds")]
pub enum Task {
    /// Computes one shard of the next version.
    Build {
        /// The next version.
        version: Version,
        /// The shard's index.
        index: u32,
        /// The same shard in the preceding version, or `None` for version 0.
        base: Option<BaseShard>,
    },
    /// Copies a blob from another worker of either operator, or a recent list from the primary, or reconstructs it from
    /// damaged copies.
    Restore(BlobId),
    /// Deletes the worker's copy of a blob, after `copy_count` other workers have verified theirs.
    DeleteSurplus(BlobId),
}

impl Task {
    /// Returns the blob whose copies the task repairs.
    pub fn get_repaired_blob(&self) -> Option<BlobId> {
        match self {
            Self::Restore(blob) | Self::DeleteSurplus(blob) => Some(*blob),
            Self::Build { .. } => None,
        }
    }
}

/// Returns whether a worker without [space](WorkerLoad::has_space) still stores `blob`. Only what a publication from
/// `next_version` on writes may use the reserve, because a publication is what frees a full disk.
pub fn may_use_reserve(blob: &BlobId, next_version: Version) -> bool {
    match *blob {
        BlobId::Shard { version, .. }
        | BlobId::ServingShard { version, .. }
        | BlobId::UpdatePart { origin: UpdateOrigin::Reversal(version), .. } => version >= next_version,
        BlobId::List { round, .. } => round.get_output_version() >= next_version,
        BlobId::Segment(_) | BlobId::UpdatePart { origin: UpdateOrigin::Restore(_) | UpdateOrigin::Catalog(_), .. } => {
            false
        }
    }
}
