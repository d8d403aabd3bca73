//! The path of an upload through a leader worker: segment, local copies, relay, submission, answer.

use std::time::Duration;

use duet_ledger::{BlobId, CheckedUpload, Decline, SegmentId, Submission, SubmissionResult, Verdict};
use duet_protocol::{Ack, Party, Round, UploadTree};
use rand::RngExt;

use super::jobs::Job;
use super::network::{Message, Node, WorkerIndex};
use super::phone::Answer;
use super::world::World;
use crate::fixture::create_digest;

/// The number of times that a worker sends one submission.
const MAX_SEND_COUNT: u32 = 3;

pub struct SegmentJob {
    segment: SegmentId,
    stage: Stage,
}

enum Stage {
    Created,
    StoredByLeader,
    StoredByBoth { submission: Box<Submission>, send_count: u32, next_send_time: Duration },
}

impl World {
    pub fn create_segment(&mut self, index: WorkerIndex) {
        let memory = &mut self.get_worker(index).memory;
        let attempts = std::mem::take(&mut memory.received_attempts);
        if attempts.is_empty() {
            return;
        }
        let status = memory.status.clone();
        // The hash covers a random nonce, so each segment has its own ID.
        let hash = create_digest(self.network.rng.random());
        let segment = SegmentId { epoch: status.as_ref().map_or(0, |status| status.epoch), hash };
        self.contents.segments.insert(segment, attempts);
        if status.is_none_or(|status| status.refusal.is_some()) {
            return self.refuse_segment(index, segment);
        }
        self.get_worker(index).memory.jobs.push(Job::Segment(SegmentJob { segment, stage: Stage::Created }));
    }

    pub fn advance_segment(
        &mut self,
        index: WorkerIndex,
        SegmentJob { segment, stage }: SegmentJob,
    ) -> Option<SegmentJob> {
        let now = self.network.now;
        let stage = match stage {
            Stage::Created => self.store_copies(index, BlobId::Segment(segment)).then_some(Stage::StoredByLeader),
            Stage::StoredByLeader => self.relay_segment(index, segment).map(|submission| Stage::StoredByBoth {
                submission: Box::new(submission),
                send_count: 0,
                next_send_time: now,
            }),
            Stage::StoredByBoth { next_send_time, .. } if now < next_send_time => Some(stage),
            Stage::StoredByBoth { send_count: MAX_SEND_COUNT, .. } => return None,
            Stage::StoredByBoth { submission, send_count, .. } => {
                let primary = self.choose_primary(Party::Leader);
                self.network.send(Node::Worker(index), primary, Message::Submit((*submission).clone()));
                let next_send_time = self.network.draw_time(0..6000);
                Some(Stage::StoredByBoth { submission, send_count: send_count + 1, next_send_time })
            }
        };
        if stage.is_none() {
            self.refuse_segment(index, segment);
        }
        Some(SegmentJob { segment, stage: stage? })
    }

    pub fn handle_submission_result(
        &mut self,
        index: WorkerIndex,
        segment: SegmentId,
        result: Option<Box<SubmissionResult>>,
    ) {
        let jobs = &mut self.get_worker(index).memory.jobs;
        let Some(job) = jobs.extract_if(.., |job| matches!(job, Job::Segment(job) if job.segment == segment)).next()
        else {
            return;
        };
        let Some(result) = result else {
            self.record_occurrence("expired in the queue");
            // If the submission was sent more than once, another copy may still be committed.
            if matches!(job, Job::Segment(SegmentJob { stage: Stage::StoredByBoth { send_count: 1, .. }, .. })) {
                self.refuse_segment(index, segment);
            }
            return;
        };
        for (position, attempt) in self.contents.segments[&segment].clone().into_iter().enumerate() {
            let answer = match result.verdicts[position] {
                Verdict::Included(_) => {
                    let proof = result.proofs.iter().find(|proof| proof.uploads.contains(&attempt.upload.id));
                    let proof = proof.expect("each included upload has a proof").clone();
                    Some(Answer::Acked(Box::new(Ack { header: result.header.clone(), record: None, proof })))
                }
                Verdict::Invalid | Verdict::Expired => Some(Answer::Rejected),
                Verdict::Declined(decline) => {
                    self.checker.observe_refusal(segment, position);
                    Some(if decline == Decline::DeviceBusy { Answer::DeviceBusy } else { Answer::Refused })
                }
                Verdict::Archived { end } => self.search_lists(index, &attempt.upload, end),
            };
            if let Some(answer) = answer {
                self.network.send(Node::Worker(index), Node::Phone(attempt.phone), Message::Answer(attempt, answer));
            }
        }
    }

    fn relay_segment(&mut self, index: WorkerIndex, segment: SegmentId) -> Option<Submission> {
        let helper = self.choose_member(index, Party::Helper)?;
        let is_stored = self.can_reach(Node::Worker(index), helper)
            && self.store_copies(helper, BlobId::Segment(segment))
            && self.can_reach(Node::Worker(helper), index);
        let uploads: Vec<_> = self.contents.segments[&segment].iter().map(|attempt| attempt.upload.clone()).collect();
        is_stored.then(|| self.keys.sign_submission(segment, &uploads))
    }

    fn refuse_segment(&mut self, index: WorkerIndex, segment: SegmentId) {
        for (position, attempt) in self.contents.segments[&segment].iter().enumerate() {
            self.checker.observe_refusal(segment, position);
            let answer = Message::Answer(attempt.clone(), Answer::Refused);
            self.network.send(Node::Worker(index), Node::Phone(attempt.phone), answer);
        }
    }

    /// Searches the published lists before `end`, and returns `None` if one is unreachable.
    fn search_lists(&mut self, index: WorkerIndex, upload: &CheckedUpload, end: Round) -> Option<Answer> {
        let node = self.choose_primary(Party::Leader);
        for round in (upload.base_version.0..end.0).map(Round) {
            let chain = self.find_primary(node)?.ledger.get_chain();
            let Some(version) = chain.get_version(round.get_output_version()).cloned() else {
                return (round.get_output_version() < chain.get_next_version()).then_some(Answer::ListsDeleted);
            };
            let blob = BlobId::List { round, hash: version.record.list.hash };
            self.can_read_blob(index, blob).then_some(())?;
            if let Some(proof) = UploadTree::from_list(round, &self.contents.lists[&blob]).find_proof(upload.id) {
                let ack = Ack { header: version.header.clone(), record: Some(version.record.clone()), proof };
                return Some(Answer::Acked(Box::new(ack)));
            }
        }
        Some(Answer::Rejected)
    }
}
