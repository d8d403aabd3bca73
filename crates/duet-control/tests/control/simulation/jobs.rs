//! The work of a model worker. Each job advances by one step on some ticks, so that a crash can separate any two steps.

use std::sync::Arc;

use duet_control::{Assignment, Event, ModelLocations, Task};
use duet_ledger::{BlobId, MultisetHash};
use duet_protocol::{Digest, Party, Round, UploadId, Version, encode, hash_bytes};

use super::network::{WorkerIndex, get_other_party};
use super::upload::SegmentJob;
use super::world::World;

pub enum Job {
    Evaluate(Assignment),
    Run(Task),
    Load(Arc<ModelLocations>),
    Segment(SegmentJob),
}

/// Returns what `party` adds to every shard for `upload`.
pub fn compute_share(party: Party, upload: UploadId) -> u64 {
    (u128::from_le_bytes(upload.0) >> (64 * party as u32)) as u64
}

pub fn compute_shard_hash(index: u32, value: u64) -> Digest {
    hash_bytes(&encode(&(index, value)))
}

impl World {
    pub fn run_jobs(&mut self, index: WorkerIndex) {
        for job in std::mem::take(&mut self.get_worker(index).memory.jobs) {
            let remaining_job = if self.network.draw_event(0.7) { self.advance_job(index, job) } else { Some(job) };
            self.get_worker(index).memory.jobs.extend(remaining_job);
        }
    }

    fn advance_job(&mut self, index: WorkerIndex, job: Job) -> Option<Job> {
        let event = match job {
            Job::Segment(job) => return self.advance_segment(index, job).map(Job::Segment),
            Job::Load(command) => return (!self.load_model(index, &command)).then_some(Job::Load(command)),
            Job::Evaluate(assignment) => self.evaluate_batch(index, assignment),
            Job::Run(task) => {
                match task {
                    Task::Restore(blob) => self.restore_blob(index, blob),
                    Task::Build { version, index: shard_index, base_hash } => {
                        _ = self.build_shard(index, version, shard_index, base_hash)
                    }
                }
                Event::TaskEnded(task)
            }
        };
        self.get_worker(index).memory.events.push(event);
        None
    }

    fn evaluate_batch(&mut self, index: WorkerIndex, assignment: Assignment) -> Event {
        let Assignment { round, batch_index, segment, mask } = assignment;
        if !self.can_read_blob(index, BlobId::Segment(segment)) {
            return Event::EvaluationFailed(round, batch_index);
        }
        let attempts = self.contents.segments[&segment].iter().enumerate();
        let uploads: Vec<_> =
            attempts.filter(|(position, _)| mask >> position & 1 == 1).map(|(_, attempt)| attempt.upload.id).collect();
        let accumulator = self.get_worker(index).memory.accumulators.get_mut(&round).expect("the command created it");
        assert!(!accumulator.evaluated.contains(&batch_index), "{index:?} was assigned {assignment:?} twice");
        accumulator.evaluated.push(batch_index);
        accumulator.sum = uploads.iter().fold(accumulator.sum, |sum, id| sum.wrapping_add(compute_share(index.0, *id)));
        accumulator.multiset_hash += uploads.into_iter().collect();
        Event::Evaluated(round, batch_index)
    }

    fn restore_blob(&mut self, index: WorkerIndex, blob: BlobId) {
        let node = self.choose_primary(index.0);
        if let BlobId::List { round, .. } = blob
            && let Some(list) =
                self.find_primary(node).and_then(|primary| primary.ledger.get_chain().get_list(round)).cloned()
        {
            self.contents.lists.insert(blob, list);
        } else if !self.can_read_blob(index, blob) {
            return;
        }
        self.store_blob(index, blob);
    }

    fn build_shard(
        &mut self,
        index: WorkerIndex,
        version: Version,
        shard_index: u32,
        base_hash: Option<Digest>,
    ) -> Option<()> {
        let mut value = 0;
        if let Some(round) = version.get_source_round() {
            let hash = base_hash.expect("only version 0 has no base");
            let base = BlobId::Shard { version: round.get_input_version(), index: shard_index, hash };
            let peer = self.choose_member(index, get_other_party(index.0))?;
            (self.can_read_blob(index, base) && self.can_call(index, peer)).then_some(())?;
            let total = self.compute_total(index, round)?.wrapping_add(self.compute_total(peer, round)?);
            value = self.contents.shards[&base].wrapping_add(total);
        }
        let blob = BlobId::Shard { version, index: shard_index, hash: compute_shard_hash(shard_index, value) };
        self.contents.shards.insert(blob, value);
        self.store_copies(index, blob).then_some(())
    }

    /// Sums the accumulators that the plan of `index` names, and releases the total only if its multiset hash is the plan's.
    fn compute_total(&mut self, index: WorkerIndex, round: Round) -> Option<u64> {
        let plan = self.get_worker(index).memory.plan.clone().filter(|plan| plan.round == round)?;
        let (mut multiset_hash, mut total) = (MultisetHash::default(), 0_u64);
        for id in &plan.members {
            let member = self.find_worker(index.0, *id);
            self.can_call(index, member).then_some(())?;
            let accumulator = self.get_worker(member).memory.accumulators.get(&round)?;
            multiset_hash += accumulator.multiset_hash;
            total = total.wrapping_add(accumulator.sum);
        }
        if multiset_hash != plan.multiset_hash {
            self.record_occurrence("multiset_hash mismatch");
            return None;
        }
        self.checker.observe_total(index.0, round, total);
        Some(total)
    }

    fn load_model(&mut self, index: WorkerIndex, command: &ModelLocations) -> bool {
        let version = command.version.record.version;
        let shards: Vec<_> = BlobId::list_shards(version, &command.manifest.shards).collect();
        if !shards.iter().all(|shard| self.can_read_blob(index, *shard)) {
            return false;
        }
        let values = shards.iter().map(|shard| self.contents.shards[shard]).collect();
        let models = &mut self.get_worker(index).memory.models;
        models.insert(version, values);
        if models.len() > 2 {
            models.pop_first();
        }
        true
    }
}
