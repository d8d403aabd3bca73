//! One checker for each promise. Each panics at the first violation.
//!
//! The checkers keep their own record of the rounds, and compute the expected lists, models and files from the phones'
//! plaintext. They share no logic with the chain or the workers.

mod answers;
mod catalog;
mod chain;
mod changes;
mod cordons;
mod indexes;
mod listings;
mod losses;
mod models;
mod progress;
mod storage;
mod totals;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use duet_dpf::Row;
use duet_ledger::{BlobId, Chain};
use duet_protocol::{DeviceId, Digest, Party, UploadId, Version};
use duet_server::api::LedgerStatus;
use duet_transport::RpcError;
use parking_lot::Mutex;

pub use self::answers::Answer;
pub use self::progress::Wait;
use crate::endpoint::Message;
use crate::system::get_time;
use crate::topology::{NodeId, Topology};
use crate::trace::{count_occurrence, print_line};

pub type SharedCheckers = Arc<Mutex<Checkers>>;

/// What a phone has put in an upload.
pub struct Upload {
    pub device: DeviceId,
    pub base_version: Version,
    pub rows: Vec<(u32, Row)>,
    /// Whether it may enter a round.
    pub is_valid: bool,
    /// Whether it keeps the rule's limits. The range check may admit or reject any other upload, but never both.
    pub is_in_range: bool,
}

pub struct Checkers {
    pub uploads: BTreeMap<UploadId, Upload>,
    /// The latest status of each operator.
    pub statuses: [Option<LedgerStatus>; 2],
    pub answers: answers::AnswerChecker,
    pub chain: chain::ChainChecker,
    pub changes: changes::ChangeChecker,
    pub cordons: cordons::CordonChecker,
    /// Set in a run that loses data.
    pub losses: Option<losses::LossChecker>,
    pub indexes: indexes::IndexChecker,
    pub listings: listings::ListingChecker,
    pub models: models::ModelChecker,
    pub progress: progress::ProgressChecker,
    pub storage: storage::StorageChecker,
    pub totals: totals::TotalChecker,
    uncommitted_agreement: Option<UncommittedAgreement>,
}

/// A block that agrees on a change, and that only the helper has committed. The helper stores no approval, so after the
/// loss of its ledger it signs that block's replacement. No other block that has an effect may ever be replaced.
struct UncommittedAgreement {
    chain: Chain,
    commit_time: Duration,
    is_ledger_lost: bool,
}

impl Checkers {
    pub fn new(topology: &Arc<Topology>) -> Self {
        Self {
            uploads: BTreeMap::new(),
            statuses: [None, None],
            answers: answers::AnswerChecker::new(topology.clone()),
            chain: chain::ChainChecker::new(topology.clone()),
            changes: changes::ChangeChecker::new(topology.clone()),
            cordons: cordons::CordonChecker::new(topology.clone()),
            losses: None,
            indexes: indexes::IndexChecker::default(),
            listings: listings::ListingChecker::default(),
            models: models::ModelChecker::new(topology.clone()),
            progress: progress::ProgressChecker::default(),
            storage: storage::StorageChecker::new(topology.clone()),
            totals: totals::TotalChecker::default(),
            uncommitted_agreement: None,
        }
    }

    /// Call this after each step of each coordinator. A block takes several steps, so none is missed.
    pub fn observe_chain(&mut self, party: Party, chain: &Chain) {
        if let Some(losses) = &mut self.losses {
            self.chain.open_round = self.chain.open_round.max(chain.get_open_round());
            if party == Party::Leader {
                losses.observe_chain(chain, &self.uploads, &mut self.models);
            }
            return;
        }
        match (party, chain.get_head()) {
            (Party::Leader, _) => self.chain.observe_leader_height(chain.get_height()),
            (Party::Helper, Some(head)) => self.chain.observe_replacement(head),
            (Party::Helper, None) => {}
        }
        let next_height = self.chain.blocks.len() as u64 + 1;
        let is_helpers_next_block = party == Party::Helper && chain.get_height() == next_height;
        if let Some(agreement) = self.uncommitted_agreement.take_if(|_| chain.get_height() >= next_height) {
            if is_helpers_next_block && agreement.chain.get_head() == chain.get_head() {
                self.uncommitted_agreement = Some(UncommittedAgreement { is_ledger_lost: false, ..agreement });
                return;
            }
            if is_helpers_next_block && agreement.is_ledger_lost {
                let is_empty = chain.get_head().is_some_and(|head| head.header.ack_root == Digest::default())
                    && chain.get_open_round() == self.chain.open_round
                    && chain.get_next_version() == self.models.get_next_version()
                    && !self.changes.has_new_agreement(chain);
                assert!(is_empty, "P2: block {next_height} was replaced by one that is not empty");
                count_occurrence("agreement that was lost with the helper's ledger");
            } else {
                self.observe_block(&agreement.chain, agreement.commit_time);
            }
        } else if is_helpers_next_block && self.changes.has_new_agreement(chain) {
            self.chain.check_next_header(chain.get_head().expect("the chain has a block"));
            self.changes.check_approvals();
            let agreement =
                UncommittedAgreement { chain: chain.clone(), commit_time: get_time(), is_ledger_lost: false };
            self.uncommitted_agreement = Some(agreement);
            return;
        }
        self.observe_block(chain, get_time());
    }

    pub fn observe_ledger_loss(&mut self, party: Party) {
        if party == Party::Helper {
            self.chain.observe_helper_ledger_loss();
        }
        if let Some(agreement) = &mut self.uncommitted_agreement {
            agreement.is_ledger_lost |= party == Party::Helper;
        }
    }

    /// Returns the number of blocks that either operator has committed.
    pub fn count_blocks(&self) -> usize {
        self.chain.blocks.len() + usize::from(self.uncommitted_agreement.is_some())
    }

    fn observe_block(&mut self, chain: &Chain, commit_time: Duration) {
        let open_round = self.chain.open_round;
        let Some(batches) = self.chain.observe_chain(chain, commit_time, &self.uploads) else { return };
        for &(round, ref batch) in &batches {
            self.listings.observe_batch(round, batch.clone());
            self.storage.observe_batch(round, BlobId::Segment(batch.segment));
            batch.uploads.iter().for_each(|(id, _)| self.answers.observe_inclusion(*id, round));
        }
        self.storage.observe_pending_update(self.changes.observe_agreement(chain));
        self.storage.observe_pending_update(self.models.catalog.observe_agreement(chain, open_round));
        for round in (open_round.0..self.chain.open_round.0).map(duet_protocol::Round) {
            print_line(format_args!("round {round} is sealed"));
            let upload_count = self.chain.count_uploads(round);
            if upload_count > 0 || !self.models.catalog.has_update(round) {
                self.changes.observe_seal(round, upload_count);
            }
            self.progress.start_wait(Wait::Publication(round));
        }
        for (round, batch) in batches {
            for (id, _) in &batch.uploads {
                let precedes_change = self.changes.has_change_between(self.uploads[id].base_version, round);
                assert!(!precedes_change, "P0: {id} entered round {round}, and was trained before a change");
            }
        }
        if chain.get_next_version() != self.models.get_next_version() {
            let signed = chain.get_latest_version().expect("P2: a published version was withdrawn");
            let (version, list) = self.chain.check_record(signed);
            let manifest = chain.get_manifest(version).expect("the latest model is retained");
            let next_reversal = manifest.get_reversal(version);
            self.storage.observe_pending_update(next_reversal.iter().flat_map(BlobId::list_update_parts));
            let reversal = self.changes.take_reversal(&signed.record, next_reversal);
            let additions = list.iter().flat_map(|id| &self.uploads[id].rows);
            let shards = self.models.observe_publication(
                &signed.record,
                &reversal,
                additions,
                self.changes.get_restored_rows(&signed.record),
                self.changes.decode_due_reversal().into_iter().map(|(index, _)| index).collect(),
            );
            self.storage.observe_publication(&signed.record, &shards, manifest);
            if let Some(updates) = chain.get_operator_updates(version) {
                self.storage
                    .observe_applied_updates(version, updates.iter().flat_map(BlobId::list_update_parts).collect());
            }
            version.get_source_round().into_iter().for_each(|round| self.progress.end_wait(Wait::Publication(round)));
            print_line(format_args!("version {version} is published, with {} uploads", list.len()));
            count_occurrence("publication");
        }
    }

    /// Forgets the last block, which publishes a version and lists no upload, because no ledger has it any more.
    pub fn discard_publishing_block(&mut self) {
        self.chain.blocks.pop();
        self.models.discard_latest_version();
        let round = self.models.get_next_version().get_source_round().expect("the discarded version is not 0");
        self.progress.start_wait(Wait::Publication(round));
    }

    pub fn observe_answer(&mut self, attempt: usize, answer: &Answer) {
        match &mut self.losses {
            Some(losses) => losses.observe_answer(self.answers.verify_answer(attempt, answer), answer),
            None => self.answers.observe_answer(attempt, answer, &self.uploads, &self.chain, &self.changes),
        }
    }

    pub fn observe_response(&mut self, server: NodeId, request: &Message, response: &Result<Bytes, RpcError>) {
        if let (Message::Rpc(call), Ok(response)) = (request, response) {
            let may_be_wrong = self.cordons.has_memory_fault();
            let round =
                self.totals.observe_response(server.get_party(), call, response, self.chain.open_round, may_be_wrong);
            if let Some((losses, round)) = self.losses.as_mut().zip(round) {
                losses.observe_total(round);
            }
        }
    }

    pub fn observe_status(&mut self, party: Party, status: LedgerStatus) {
        self.cordons.observe_workers(&status.workers);
        self.statuses[party as usize] = Some(status);
    }
}
