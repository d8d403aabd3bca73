//! The state of one operator.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_control::{ChangeStatus, Impairment, Progress, WorkerShortage, WorkerStatus};
use duet_protocol::{Day, Round, SealingKeyId, Version};
use serde::Serialize;

use super::method::{ADMIN, COORDINATOR, WORKER, define_methods};

define_methods! {
    /// Returns the state of the rounds and of the workers.
    Primary GetLedgerStatus {} -> LedgerStatus, callers: [WORKER, COORDINATOR, ADMIN];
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
    /// The catalog of that version.
    pub geometry: duet_protocol::Geometry,
    /// The rows of that version that `duet catalog add` can assign.
    pub unassigned_row_count: u32,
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
    /// The value of that parameter.
    pub rounds_per_epoch: u32,
    /// The active devices divided by the size of a round, once the primary has [measured](duet_control::EpochMeter) that.
    pub observed_rounds_per_epoch: Option<f64>,
    /// The row that is reserved for the quality signal.
    pub quality_row: Option<u32>,
    /// The hit rate that phones have reported.
    pub quality_trend: duet_model::QualityTrend,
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
    /// The validity periods and the RPC versions that have just made one of the primary's handshakes fail.
    #[serde(rename = "certificate_problems")]
    pub handshake_problems: Vec<String>,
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
