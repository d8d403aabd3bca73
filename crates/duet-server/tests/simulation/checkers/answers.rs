//! P1 and P4: what a phone is told about an upload is true, and no upload is in two rounds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use duet_protocol::http::{ErrorCode, Outcome};
use duet_protocol::{Ack, Round, UploadId};

use super::Upload;
use super::chain::ChainChecker;
use super::changes::ChangeChecker;
use crate::system::get_time;
use crate::topology::Topology;
use crate::trace::count_occurrence;

pub enum Answer {
    Acked(Box<Ack>),
    Failed(ErrorCode),
}

pub struct AnswerChecker {
    topology: Arc<Topology>,
    attempts: Vec<Attempt>,
    /// The round of each listed upload, and the number of attempts that had started when it was listed.
    inclusions: BTreeMap<UploadId, (Round, usize)>,
    rejections: BTreeSet<UploadId>,
}

struct Attempt {
    id: UploadId,
    start_time: Duration,
    is_refused: bool,
}

impl AnswerChecker {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self { topology, attempts: Vec::new(), inclusions: BTreeMap::new(), rejections: BTreeSet::new() }
    }

    /// Returns the index of the new attempt.
    pub fn start_attempt(&mut self, id: UploadId) -> usize {
        self.attempts.push(Attempt { id, start_time: get_time(), is_refused: false });
        self.attempts.len() - 1
    }

    /// Returns the upload of the attempt `index`, and the round of its `answer` if that is an ack.
    pub fn verify_answer(&self, index: usize, answer: &Answer) -> (UploadId, Option<Round>) {
        let id = self.attempts[index].id;
        let Answer::Acked(ack) = answer else { return (id, None) };
        (id, Some(ack.verify(&self.topology.deployment, id).expect("P1: the ack is valid")))
    }

    pub fn observe_inclusion(&mut self, id: UploadId, round: Round) {
        let earlier = self.inclusions.insert(id, (round, self.attempts.len()));
        assert_eq!(earlier, None, "P1: {id} was included again in round {round}");
        self.check_upload(id);
    }

    pub fn observe_answer(
        &mut self,
        index: usize,
        answer: &Answer,
        uploads: &BTreeMap<UploadId, Upload>,
        chain: &ChainChecker,
        changes: &ChangeChecker,
    ) {
        let Attempt { id, start_time, .. } = self.attempts[index];
        match answer {
            Answer::Acked(ack) => {
                let round = ack.verify(&self.topology.deployment, id).expect("P1: the ack is valid");
                let listed_round = self.inclusions.get(&id).map(|(round, _)| *round);
                assert_eq!(listed_round, Some(round), "P1: the ack of {id} names the wrong round");
                let (header, commit_time) = &chain.blocks[ack.header.header.height as usize - 1];
                assert_eq!(*header, ack.header.header, "P1: the ack names a block outside the chain");
                let is_fresh = ack.record.is_some() || *commit_time >= start_time;
                assert!(is_fresh, "P4: {id} was acked without a commit by the helper during the attempt");
                count_occurrence(if ack.record.is_some() { "ack from a published list" } else { "ack" });
            }
            Answer::Failed(code) => {
                count_occurrence(format!("{code:?} answer"));
                self.attempts[index].is_refused = code.get_outcome() == Outcome::Refused;
                if code.get_outcome() == Outcome::Rejected {
                    let max_staleness = self.topology.deployment.get_parameters().max_staleness;
                    let end_round = Round(uploads[&id].base_version.0 + u64::from(max_staleness));
                    let precedes_change = changes.has_change_between(uploads[&id].base_version, chain.open_round);
                    let is_superseded = chain.is_superseded(&uploads[&id], chain.oldest_unpublished_round);
                    let has_expired = *code == ErrorCode::Expired
                        && (end_round <= chain.open_round || precedes_change || is_superseded);
                    let is_out_of_range = *code == ErrorCode::OutOfRange && !uploads[&id].is_in_range;
                    assert!(
                        has_expired || is_out_of_range || !uploads[&id].is_valid,
                        "P1: the valid upload {id} was rejected as {code:?}"
                    );
                    self.rejections.insert(id);
                }
                if *code == ErrorCode::DeviceLimit {
                    self.check_deferral(id, uploads);
                }
                self.check_upload(id);
            }
        }
    }

    /// The counts are lost with the last coordinator that has them, so this is only a lower bound.
    fn check_deferral(&self, id: UploadId, uploads: &BTreeMap<UploadId, Upload>) {
        let limits = self.topology.deployment.get_parameters().get_device_limits().expect("the rule limits devices");
        let own_uploads = uploads.iter().filter(|(_, upload)| upload.device == uploads[&id].device);
        let listing_count = own_uploads.clone().filter(|(id, _)| self.inclusions.contains_key(id)).count();
        let failure_count = own_uploads.filter(|(_, upload)| !upload.is_in_range).count();
        let has_reached = |limit: u8, count: usize| limit > 0 && count >= limit.into();
        assert!(
            has_reached(limits.max_listings, listing_count) || has_reached(limits.max_failures, failure_count),
            "{id} was deferred with listing_count={listing_count} and failure_count={failure_count}"
        );
    }

    fn check_upload(&self, id: UploadId) {
        let Some(&(round, attempt_count)) = self.inclusions.get(&id) else { return };
        assert!(!self.rejections.contains(&id), "P1: {id} was rejected, and is in round {round}");
        let has_cause = self.attempts[..attempt_count].iter().any(|attempt| attempt.id == id && !attempt.is_refused);
        assert!(has_cause, "P1: {id} is in round {round}, but all attempts before that were refused");
    }
}
