//! The message that the two primaries exchange.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{AckedBlocks, Attestation, Endorsement};
use duet_protocol::{Digest, Round, SealingKey, Signed, Version};
use serde::Serialize;

use super::pauses::PauseReport;
use crate::{ApprovalSummary, ShardBuild, WorkerDirectory, WorkerStatus};

/// What one primary tells the other several times a second.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    /// Whether this primary has co-signed a block since its election.
    pub is_synchronized: bool,
    /// Where the sender's ledger comes from.
    pub ledger_origin: LedgerOrigin,
    /// The blocks that the sender's workers record. The receiver's do so too, so that either operator's reveal their loss.
    pub acked_blocks: AckedBlocks,
    /// The open round of the sender's chain. It has committed the seals of all earlier rounds.
    pub open_round: Round,
    /// Whether the administrator has paused the rounds.
    pub is_paused: bool,
    /// Lets a restored ledger keep a pause that it lacks.
    pub pauses: PauseReport,
    /// See [`Scheduler::is_catching_up`](crate::Scheduler::is_catching_up).
    pub is_catching_up: bool,
    /// See [`Scheduler::is_cut_off`](crate::Scheduler::is_cut_off).
    pub is_cut_off: bool,
    /// Whether the sender's term is shorter than an epoch. The helper then signs no block that ends one.
    pub is_term_new: bool,
    /// Leader: whether a block has awaited the helper's signature for so long that uploads are refused.
    pub is_ledger_stalled: bool,
    /// Whether the sender has a [`ChangeStatus::unresolved_block`](crate::ChangeStatus::unresolved_block).
    pub has_unresolved_block: bool,
    /// Leader: why no phone gets an ack, according to its workers.
    pub phone_fault: Option<crate::PhoneFault>,
    /// The sender's [`Policy::round_size`](duet_ledger::Policy::round_size). Only the leader's has an effect.
    pub round_size: u32,
    /// The number of live workers.
    pub worker_count: u32,
    /// See [`Scheduler::is_registration_complete`](crate::Scheduler::is_registration_complete).
    pub is_registration_complete: bool,
    /// Why the workers cannot store an upload, if they cannot.
    pub worker_shortage: Option<WorkerShortage>,
    /// The newest version that nearly all workers have in memory.
    pub loaded_version: Option<Version>,
    /// The HPKE key that phones seal to.
    pub sealing_key: Signed<SealingKey>,
    /// Set once the next version is stored durably.
    pub attestation: Option<Signed<Attestation>>,
    /// The number of agreed changes in the sender's chain.
    pub change_count: u64,
    /// The administrator's approval of the next change.
    pub approval: Option<ApprovalSummary>,
    /// Set once the rows of that change are stored durably.
    pub endorsement: Option<Signed<Endorsement>>,
    /// See [`Scheduler::list_next_builds`](crate::Scheduler::list_next_builds). Empty unless the operators disagree.
    pub next_builds: Arc<Vec<ShardBuild>>,
    /// The workers, unless the receiver already has this directory.
    pub directory: Option<Arc<WorkerDirectory>>,
    /// The hash of the receiver's directory as the sender has it.
    pub known_directory_hash: Digest,
}

/// Where a primary's ledger comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LedgerOrigin {
    /// It has caught up since any known restore.
    Original,
    /// It has no block, because the deployment is new or the ledger was lost.
    Empty,
    /// Its directory was copied or restored, and may lack acked blocks.
    Copy,
}

impl LedgerOrigin {
    /// Returns whether ledgers with this origin and with `other` may both lack an acked block.
    pub fn needs_confirmation(self, other: Self) -> bool {
        matches!((self, other), (Self::Copy, Self::Copy | Self::Empty) | (Self::Empty, Self::Copy))
    }
}

/// Why an operator's workers cannot store `copy_count` copies of an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkerShortage {
    /// Too few are in service.
    TooFew,
    /// Too few of those in service have disk space.
    DisksFull,
}

impl WorkerShortage {
    /// Returns the shortage among `workers`, if there is one.
    pub fn find(workers: &[WorkerStatus], copy_count: usize) -> Option<Self> {
        Self::find_among(workers.iter().map(|worker| (worker.state, worker.is_draining, &worker.load)), copy_count)
    }

    /// Does the same as [`Self::find`], from each worker's state, whether it is draining, and its load.
    pub(crate) fn find_among<'a>(
        workers: impl Iterator<Item = (crate::WorkerState, bool, &'a crate::WorkerLoad)> + Clone,
        copy_count: usize,
    ) -> Option<Self> {
        let in_service = workers.filter(|(state, is_draining, _)| !is_draining && state.get_fault().is_none());
        if in_service.clone().take(copy_count).count() < copy_count {
            return Some(Self::TooFew);
        }
        (in_service.filter(|(.., load)| load.has_space).take(copy_count).count() < copy_count)
            .then_some(Self::DisksFull)
    }
}
