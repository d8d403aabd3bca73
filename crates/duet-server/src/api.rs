//! Every call between nodes, with who may make it.
//!
//! Only a primary executes a [`PrimaryMethod`]. Other coordinators answer `None`.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_control::aggregation::{MultisetHash, Source, SumNode, TotalQuery, VersionWidths};
use duet_control::{
    AbsentVersions, AddressInUse, Admission, ChangeStatus, DiskId, Event, Fitness, Impairment, LedgerRecord, Objection,
    PeerStatus, Progress, Registration, Session, WorkerCommand, WorkerCondition, WorkerId, WorkerInfo, WorkerLoad,
    WorkerShortage, WorkerStatus,
};
use duet_dpf::CheckState;
use duet_ledger::{
    BlobId, Change, CheckShare, Checkpoint, CosignReply, KeptVersions, Proposal, Receipt, RetainedModel, SegmentId,
    SignedModel, Submission, SubmissionResult, WitnessSetId,
};
use duet_protocol::{
    Day, Digest, InclusionProof, MaskedAnswer, OperatorUpdate, OutcomeQuery, Payload, Round, SealingKeyId, Secret,
    Signed, SignedVersion, UploadId, Version, WorkerSecrets, hash_bytes,
};
use duet_transport::{Method, Padding, Role, RpcError, Side};
use serde::Serialize;

pub use crate::gateway::{Call, Replies, Reply};
pub use crate::record_page::RecordPage;
use crate::{Failure, MemoryFault};

const WORKER: (Side, Role) = (Side::Own, Role::Worker);
const COORDINATOR: (Side, Role) = (Side::Own, Role::Coordinator);
const ADMIN: (Side, Role) = (Side::Own, Role::Admin);
const PEER_WORKER: (Side, Role) = (Side::Peer, Role::Worker);
const PEER_COORDINATOR: (Side, Role) = (Side::Peer, Role::Coordinator);

/// A call that only the primary executes.
pub trait PrimaryMethod: Method<Response = Option<Self::Output>> + Clone {
    /// The primary's answer.
    type Output: Send + 'static;
}

/// Defines request types, each with its server, its callers and its response.
macro_rules! define_methods {
    ($($(#[$doc:meta])* $server:ident $name:ident { $($field:ident: $type:ty),* } -> $response:ty,
        callers: [$($caller:ident),+] $(, bulk: $is_bulk:literal)?;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
        #[allow(missing_docs, reason = "the method's documentation covers its fields")]
        pub struct $name { $(pub $field: $type),* }

        impl Method for $name {
            const NAME: &'static str = stringify!($name);
            const SERVER: Role = define_methods!(@role $server);
            const CALLERS: &'static [(Side, Role)] = &[$($caller),+];
            $(const IS_BULK: bool = $is_bulk;)?
            type Response = define_methods!(@response $server $response);
        }

        define_methods!(@output $server $name $response);
    )*};
    (@role Primary) => { Role::Coordinator };
    (@role $server:ident) => { Role::$server };
    (@response Primary $response:ty) => { Option<$response> };
    (@response $server:ident $response:ty) => { $response };
    (@output Primary $name:ident $response:ty) => { impl PrimaryMethod for $name { type Output = $response; } };
    (@output $server:ident $name:ident $response:ty) => {};
}

define_methods! {
    /// Answers `true` as soon as this coordinator is the primary, or `false` after a second.
    Coordinator WaitForPrimacy {} -> bool, callers: [WORKER, COORDINATOR, ADMIN, PEER_COORDINATOR];
    /// Returns this coordinator's view of its Raft group.
    Coordinator GetReplicaStatus {} -> duet_consensus::ReplicaStatus, callers: [WORKER, COORDINATOR, ADMIN];
    /// Records a worker's clock and its link to this coordinator. Returns the operator's agreed Unix time in milliseconds.
    /// `was_answered` is false if the worker's previous call, a moment ago, got no answer.
    Coordinator CheckIn { address: String, unix_time_ms: u64, was_answered: bool, condition: WorkerCondition }
        -> u64, callers: [WORKER];
    /// Tests the connection that [`Register`] needs, for a worker without a session. Returns `padding`, and the number of
    /// workers that have checked in recently. `was_answered` is true if a padded call has just been answered.
    Coordinator BulkCheckIn { address: String, was_answered: bool, padding: Padding }
        -> (Padding, u32), callers: [WORKER], bulk: true;
    /// Helper: records the link to a coordinator of the leader, and returns whether this one is the primary.
    Coordinator CheckInWithHelper { is_primary: bool, was_answered: bool } -> bool, callers: [PEER_COORDINATOR];
    /// Returns this coordinator's fitness, and its own clock's Unix time in milliseconds.
    Coordinator GetFitness {} -> (Fitness, u64), callers: [COORDINATOR];
    /// Sends `call` to this operator's worker at `address`, for a caller that has neither a link to it nor a worker as a proxy.
    Coordinator CoordinatorProxyCall { address: String, call: ProxiedCall, timeout_ms: u64 }
        -> Result<Payload, RpcError>, callers: [WORKER], bulk: true;

    /// Starts a worker's session. It is bulk because a worker can store hundreds of thousands of lists.
    Primary Register { registration: Registration, record: Box<LedgerRecord> }
        -> Result<(Admission, WorkerSecrets), AddressInUse>, callers: [WORKER], bulk: true;
    /// Sends a worker's events, and shows that it is alive.
    Primary Report { session: Session, load: WorkerLoad, events: Vec<Event> } -> (), callers: [WORKER];
    /// Returns a worker's next commands as soon as some are due, or none after a few seconds.
    Primary PollCommands { session: Session } -> Vec<WorkerCommand>, callers: [WORKER];
    /// Leader: enters a stored segment in the ledger. A failure means that this call will never be committed.
    Primary Submit { submission: Submission } -> Result<SubmissionResult, Failure>, callers: [WORKER];
    /// Returns the seed of an HPKE private key.
    Primary GetOpeningSeed { id: SealingKeyId } -> Secret, callers: [WORKER];
    /// Returns the workers that store a blob, and then those that have a damaged copy.
    Primary LocateBlob { id: BlobId } -> Vec<WorkerInfo>, callers: [WORKER, ADMIN];
    /// Helper: reports that the leader has committed `block`, and with it any version that it publishes.
    Primary ConfirmVersion { block: duet_ledger::AckedBlock } -> (), callers: [WORKER];
    /// Returns the list of a round that is sealed or was published recently.
    Primary ReadList { round: Round } -> Option<Payload>, callers: [WORKER], bulk: true;
    /// Returns a published version whose list is retained.
    Primary GetVersion { version: Version } -> Option<SignedVersion>, callers: [WORKER, ADMIN];
    /// Returns the retained operator updates that produced a version.
    Primary GetOperatorUpdates { version: Version } -> Vec<OperatorUpdate>, callers: [WORKER, ADMIN];
    /// Executes a gateway's batch. A [`PollCommands`] call in it is answered at once.
    Primary ExecuteCalls { calls: Vec<Call> } -> Replies, callers: [WORKER];

    /// Helper: commits and signs the leader's next block. After an objection the leader calls [`ReplaceBlock`].
    Primary Cosign { proposal: Proposal } -> Result<CosignReply, Objection>, callers: [PEER_COORDINATOR];
    /// Helper: commits and signs `replacement`, unless a worker shows that a lost ledger held `original`, which is then signed again.
    Primary ReplaceBlock { original: Proposal, replacement: Proposal } -> CosignReply, callers: [PEER_COORDINATOR];
    /// Helper: exchanges the two primaries' states.
    Primary ExchangeStatus { status: PeerStatus } -> PeerStatus, callers: [PEER_COORDINATOR];
    /// Returns the number of co-signed blocks to an operator whose own ledger is lost or behind.
    Primary GetHeight {} -> u64, callers: [PEER_COORDINATOR];
    /// Helper: returns the co-signed state to a leader that is behind.
    Primary GetCheckpoint {} -> Checkpoint, callers: [PEER_COORDINATOR], bulk: true;
    /// Helper: adopts a later co-signed state. `pending` is the leader's next block, which the lost ledger may have held.
    Primary PutCheckpoint { checkpoint: Checkpoint, pending: Option<Proposal> } -> (), callers: [PEER_COORDINATOR], bulk: true;
    /// Returns some of the latest records in `versions`, newest first.
    Primary GetRecords { versions: Range<Version> } -> Vec<Arc<SignedVersion>>, callers: [PEER_COORDINATOR];
    /// Returns some of the latest models before `end` that are not in `known_versions`, newest first.
    Primary GetModels { end: Version, known_versions: BTreeSet<Version> } -> Vec<SignedModel>,
        callers: [PEER_COORDINATOR], bulk: true;
    /// Returns the first page that either operator keeps, and the complete pages whose last record this ledger has.
    Primary ListRecordPages {} -> (RecordPage, BTreeSet<RecordPage>), callers: [WORKER];
    /// Returns the records of `page`, newest first, up to the first that this ledger lacks.
    Primary GetRecordPage { page: RecordPage } -> Vec<Arc<SignedVersion>>, callers: [WORKER];
    /// Returns the versions that this operator keeps. An answer that is out of date names more.
    Primary GetKeptVersions {} -> KeptVersions, callers: [PEER_COORDINATOR];
    /// Returns the part of `candidates` that this operator does not store, if it can tell. Its lists begin at `first_list`.
    Primary FindMissingVersions { candidates: AbsentVersions } -> Option<AbsentVersions>,
        callers: [PEER_COORDINATOR];
    /// Returns those of `blobs` that have all their copies at this operator, and that it has not evicted.
    Primary FindReplicatedBlobs { blobs: Vec<BlobId> } -> Vec<BlobId>, callers: [PEER_COORDINATOR];

    /// Succeeds if a quorum confirms this primary during the call.
    Primary ConfirmQuorum {} -> (), callers: [COORDINATOR];
    /// Returns the latest published version, confirmed by a quorum during the call.
    Primary GetHead {} -> Option<SignedVersion>, callers: [ADMIN];
    /// Returns the record and the manifest of a retained model.
    Primary GetManifest { version: Version } -> Option<SignedModel>, callers: [ADMIN];
    /// Returns the retained models, oldest first.
    Primary ListModels {} -> Vec<RetainedModel>, callers: [ADMIN];
    /// Returns the state of the rounds and of the workers.
    Primary GetLedgerStatus {} -> LedgerStatus, callers: [WORKER, COORDINATOR, ADMIN];
    /// Changes a setting.
    Primary Configure { change: Change } -> (), callers: [ADMIN];
    /// Ends the drain of a worker that has stopped. It returns `false` and changes nothing while the worker may be running.
    Primary RemoveWorker { address: String } -> bool, callers: [ADMIN];
    /// Decides on the block `id`, which an earlier release may have acked and which this operator objects to.
    Primary ResolveBlock { id: Digest, resolution: duet_control::Resolution } -> (), callers: [ADMIN];
    /// Leader: seals `round` if it has the minimum size. It has no effect if that round is already sealed.
    Primary SealRound { round: Round } -> (), callers: [ADMIN];

    /// Passes a call to the primary in this worker's next batch.
    Worker Forward { call: Call } -> Result<Reply, RpcError>, callers: [WORKER];
    /// Returns the [`Registration::incarnation`] of the process at an address, and `padding`.
    Worker Ping { padding: Padding } -> (u64, Padding), callers: [WORKER, COORDINATOR, PEER_WORKER];
    /// Tests the connection that blobs and sums use. Returns `padding`.
    Worker BulkPing { padding: Padding } -> Padding, callers: [WORKER, PEER_WORKER], bulk: true;
    /// Sends an encoded request to a worker of this operator or the other, for a caller whose own link to it is broken.
    /// The target sees a worker of the same operator either way, so a proxy gives the caller no further rights.
    Worker ProxyCall { is_peer: bool, target: WorkerId, method_name: String, request: Payload, timeout_ms: u64 }
        -> Result<Payload, RpcError>, callers: [WORKER], bulk: true;
    /// Executes the encoded request of a [`CoordinatorProxyCall`] with the rights of a worker of this operator.
    Worker ProxiedCall { method_name: String, request: Payload } -> Result<Payload, RpcError>, callers: [COORDINATOR], bulk: true;
    /// Returns the number of requests of phones that this worker is processing for other workers, or has yet to evaluate.
    Worker GetBacklog {} -> u32, callers: [WORKER, PEER_WORKER];
    /// Leader: durably stores a segment for a serving worker, evaluates it into `round` and starts each upload's check.
    Worker EvaluateSegment { id: SegmentId, bytes: Payload, base_versions: Vec<Version>, round: Option<Round> }
        -> Result<Vec<CheckState>, Failure>, callers: [WORKER], bulk: true;
    /// Leader: returns the response to a fetch that a phone has sent to a worker without serving tables.
    Worker ForwardFetch { request: Payload, token: String } -> Result<Payload, Failure>, callers: [WORKER], bulk: true;
    /// Helper: durably stores a segment, evaluates it into `round` and returns its opening of each upload's sparsity check.
    Worker RelaySegment { segment: Payload, tokens: Vec<String>, round: Option<Round> }
        -> Result<Vec<Result<CheckOpening, Failure>>, Failure>, callers: [PEER_WORKER], bulk: true;
    /// Helper: finishes the checks of a relayed segment with the leader's opening and output for each upload.
    Worker FinishRelay { segment: SegmentId, leader_messages: Vec<(CheckOpening, CheckShare)> }
        -> Result<Signed<Receipt>, Failure>, callers: [PEER_WORKER];
    /// Repeats this operator's half of the check of an upload that another of its workers is about to reject.
    Worker RepeatCheck { upload: Payload, peer_opening: CheckOpening } -> CheckResult, callers: [WORKER], bulk: true;
    /// Helper: signs a receipt with which the ledger acks an upload if it is in a round, and never adds it to one.
    Worker SignQueryReceipt { query: OutcomeQuery, token: String } -> Result<Signed<Receipt>, Failure>, callers: [PEER_WORKER];
    /// Helper: answers fetches, each with its token, from one version.
    Worker RelayFetches { version: Version, fetches: Vec<(Payload, String)> }
        -> Result<Vec<Result<MaskedAnswer, Failure>>, Failure>, callers: [PEER_WORKER], bulk: true;
    /// Leader: returns this worker's latest version unless it precedes `min_version`, and the latest block in its status.
    Worker GetCommittedModel { min_version: Version }
        -> Result<(duet_control::ModelLocations, Option<duet_ledger::AckedBlock>), Failure>, callers: [PEER_WORKER];
    /// Returns this operator's total over a co-signed list. It is the only call that releases a sum to the other operator.
    Worker GetTotal { query: TotalQuery } -> Result<Total, SumError>, callers: [PEER_WORKER], bulk: true;
    /// Computes this operator's total from `inputs`, for a worker that compares it with another's.
    Worker ComputeTotal { query: TotalQuery, inputs: Vec<SumNode> } -> Result<Total, SumError>, callers: [WORKER], bulk: true;
    /// Returns one shard of the sum of the accumulators `sources`. Such a sum never leaves the operator.
    Worker SumAccumulators { query: TotalQuery, sources: Vec<Source> } -> Result<PartialSum, SumError>,
        callers: [WORKER], bulk: true;
    /// Returns shards of this worker's accumulators, each named by its [`Source::digest`]. They never leave the operator.
    Worker ReadAccumulators { reads: Vec<(TotalQuery, Option<Digest>)> } -> Vec<Result<PartialSum, SumError>>,
        callers: [WORKER], bulk: true;
    /// Replaces the simulated memory error, and returns how many bits have been flipped. Only a worker that was started for
    /// such tests has this method.
    Worker SetMemoryFault { fault: Option<MemoryFault> } -> u64, callers: [ADMIN];
    /// Returns the number of bits that a worker which allows memory faults has flipped.
    Worker CountBitFlips {} -> u64, callers: [ADMIN];
    /// Stores the later facts of `record`, and any `witness_receipt`, durably on this worker. Returns the ID of the disk.
    Worker StoreLedgerRecord { record: Arc<LedgerRecord>, witness_receipt: Option<WitnessSetId> }
        -> Result<DiskId, Failure>, callers: [COORDINATOR, WORKER];
    /// Stores a blob durably on this worker.
    Worker StoreBlob { id: BlobId, bytes: Payload } -> Result<(), Failure>, callers: [WORKER, ADMIN], bulk: true;
    /// Returns a blob from this worker's disk or, if `searches_operator`, from any of its operator's nodes.
    Worker ReadBlob { id: BlobId, searches_operator: bool } -> Payload, callers: [WORKER, ADMIN, PEER_WORKER], bulk: true;
    /// Returns what is left of this worker's copy of a blob or, if `searches_operator`, of all its operator's, unverified.
    Worker ReadDamagedCopies { id: BlobId, searches_operator: bool } -> Vec<Payload>, callers: [WORKER, PEER_WORKER],
        bulk: true;
    /// Returns the latest model that this worker has recorded, unless it precedes `min_version`.
    Worker GetRecordedModel { min_version: Version } -> Option<SignedModel>, callers: [COORDINATOR];
    /// Returns the pages of old records for which this worker has a file.
    Worker ListStoredPages {} -> BTreeSet<RecordPage>, callers: [COORDINATOR];
    /// Returns this worker's records of `page`, newest first and unverified.
    Worker ReadStoredPage { page: RecordPage } -> Vec<Arc<SignedVersion>>, callers: [COORDINATOR];
    /// Fails unless this worker's device holds an intact copy of a blob that the worker is not deleting.
    Worker VerifyCopy { id: BlobId } -> (), callers: [WORKER];
    /// Returns a serving shard of the version that this worker is loading, once it has the shard.
    Worker ReadServingShard { version: Version, shard_index: u32 } -> Payload, callers: [WORKER, PEER_WORKER], bulk: true;
    /// Returns the widths of this worker's newest serving table, or `None` if that stays older than `min_version` for a while.
    Worker ReadWidths { min_version: Version } -> Option<VersionWidths>, callers: [WORKER], bulk: true;
    /// Looks for an upload in the list of a published round.
    Worker SearchList { round: Round, list_hash: Digest, upload_id: UploadId } -> Option<InclusionProof>, callers: [WORKER];
}

/// One operator's masked inputs to the multiplication of the sparsity check.
pub type CheckOpening = [u8; 16];

/// One operator's opening and output in the sparsity check of an upload, or why the upload's share does not open.
pub type CheckResult = Result<(CheckOpening, CheckShare), Failure>;

/// One shard of a sum of update shares.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PartialSum {
    /// The uploads in the sum.
    pub multiset_hash: MultisetHash,
    /// The rows of the query, in the encoding of [`duet_dpf::RowTotal`].
    pub totals: Payload,
    /// In a replicated pass, the hash of `totals`.
    pub hash: Option<Digest>,
}

/// One operator's total of one shard, with its noise.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Total {
    /// The rows of the query, in the encoding of [`duet_dpf::RowTotal`].
    pub totals: Payload,
    /// In a replicated pass, the hash of `totals`.
    pub hash: Option<Digest>,
    /// In the answer to [`ComputeTotal`], the hash of each input. They show which adder made two totals differ.
    pub input_hashes: Vec<Option<Digest>>,
}

impl Total {
    /// Returns whether the total has no hash or still matches it.
    pub(crate) fn is_intact(&self) -> bool {
        self.hash.is_none_or(|hash| hash == hash_bytes(&self.totals))
    }
}

/// Why a worker has returned no sum.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum SumError {
    #[error("the pass has not ended")]
    Pending,
    #[error("an accumulator has other widths than the query")]
    OtherWidths,
    #[error("{0}")]
    Failed(String),
}

impl From<anyhow::Error> for SumError {
    fn from(error: anyhow::Error) -> Self {
        Self::Failed(format!("{error:#}"))
    }
}

/// The state of one operator, as its primary sees it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize)]
pub struct LedgerStatus {
    /// Whether the ledger is known to have caught up. Otherwise it may be an old copy.
    pub is_synchronized: bool,
    /// The number of co-signed blocks.
    pub height: u64,
    /// The epoch that new segments name.
    pub epoch: u64,
    /// The latest published version.
    pub published_version: Option<Version>,
    /// The number of uploads in the latest published round.
    pub published_upload_count: u32,
    /// The round that takes uploads.
    pub open_round: Round,
    /// The number of uploads in the open round.
    pub open_upload_count: u32,
    /// The size at which the leader seals the open round.
    pub round_size: u32,
    /// The fewest uploads with which the open round can be sealed. It follows the size of the recent rounds.
    pub min_round_size: u32,
    /// The rate at which uploads entered the ledger in the last 10 seconds.
    pub uploads_per_second: f64,
    /// Whether this operator's administrator has paused the rounds.
    pub is_paused: bool,
    /// Why uploads are refused, if they are.
    pub refusal: Option<String>,
    /// The HPKE key that phones seal to.
    pub sealing_key_id: SealingKeyId,
    /// The earlier HPKE keys can be deleted: no round [needs](duet_control::KeyWindow::first_needed) them, and they have
    /// expired on the other operator's clock too. It is `None` while either is unknown.
    pub first_needed_key_expiry: Option<Day>,
    /// The outstanding work.
    #[serde(flatten)]
    pub progress: Progress,
    /// The live workers.
    pub workers: Vec<WorkerStatus>,
    /// The number of workers that must store each blob.
    pub copy_count: usize,
    /// The addresses that are marked as draining, live or not.
    pub draining_addresses: Vec<String>,
    /// The other operator, if it has answered in the last seconds.
    pub peer: Option<PeerSummary>,
    /// The approvals and the changes that are not yet published.
    pub changes: ChangeStatus,
    /// What each coordinator lacks that another has, by its address.
    pub impairments: BTreeMap<String, Vec<Impairment>>,
    /// The certificates whose validity period has just made one of the primary's handshakes fail.
    pub certificate_problems: Vec<String>,
}

/// What an operator knows of the other.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize)]
pub struct PeerSummary {
    /// Whether its administrator has paused the rounds.
    pub is_paused: bool,
    /// The number of its live workers.
    pub worker_count: u32,
    /// Why its workers cannot store an upload, if they cannot.
    pub worker_shortage: Option<WorkerShortage>,
    /// The newest version that nearly all of its workers have in memory.
    pub loaded_version: Option<Version>,
}
