//! Checks the promises against everything that happens in a run. It keeps its own record of the rounds and computes the
//! expected models from that record, so it shares no logic with the chain.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use duet_ledger::{Batch, BlobId, Chain, Ledger, Policy, SegmentId};
use duet_protocol::{
    BlockHeader, Deployment, Digest, Party, Round, UploadId, Version, VersionRecord, encode_list, hash_bytes,
};

use super::jobs::{compute_shard_hash, compute_share};
use super::network::WorkerIndex;
use super::phone::{Answer, Attempt};
use super::world::{Contents, Operator};
use crate::fixture::{PARTIES, SHARD_COUNT, VALID_SHARE};

pub struct Checker {
    deployment: Arc<Deployment>,
    policy: Policy,
    /// Each co-signed block, and the time at which the helper first committed it.
    blocks: Vec<(BlockHeader, Duration)>,
    batches: BTreeMap<Round, Vec<Arc<Batch>>>,
    open_round: Round,
    /// The value of every shard of each published version.
    models: Vec<u64>,
    included_uploads: BTreeMap<UploadId, Round>,
    rejected_uploads: BTreeSet<UploadId>,
    /// Attempts, by their position in their segment.
    committed_attempts: BTreeSet<(SegmentId, usize)>,
    refused_attempts: BTreeSet<(SegmentId, usize)>,
    /// The workers of each operator that have ever stored a blob.
    writers: BTreeMap<BlobId, [BTreeSet<usize>; 2]>,
    deleted_blobs: BTreeSet<BlobId>,
}

impl Checker {
    pub fn new(deployment: Arc<Deployment>, policy: &Policy) -> Self {
        Self {
            deployment,
            policy: policy.clone(),
            blocks: Vec::new(),
            batches: BTreeMap::new(),
            open_round: Round(0),
            models: Vec::new(),
            included_uploads: BTreeMap::new(),
            rejected_uploads: BTreeSet::new(),
            committed_attempts: BTreeSet::new(),
            refused_attempts: BTreeSet::new(),
            writers: BTreeMap::new(),
            deleted_blobs: BTreeSet::new(),
        }
    }

    /// Call this after each command that either operator applies.
    pub fn observe_ledger(&mut self, now: Duration, ledger: &Ledger, contents: &Contents) {
        let chain = ledger.get_chain();
        let Some(head) = chain.get_head() else { return };
        let height = head.header.height as usize;
        if let Some((header, _)) = self.blocks.get(height - 1) {
            return assert_eq!(*header, head.header, "P2: two co-signed blocks have height {height}");
        }
        assert_eq!(height, self.blocks.len() + 1, "P2: a block was skipped");
        let previous_hash = self.blocks.last().map(|(header, _)| header.compute_hash()).unwrap_or_default();
        assert_eq!(head.header.previous_hash, previous_hash, "P2: block {height} extends another chain");
        self.blocks.push((head.header.clone(), now));
        self.observe_rounds(chain, contents);
        if let Some(latest) = chain.get_latest_version().filter(|_| chain.get_next_version() != self.get_next_version())
        {
            self.observe_publication(latest.verify(&self.deployment).expect("P4: both operators signed the version"));
        }
        if let Some(blob) = self.list_needed_blobs().intersection(&self.deleted_blobs).next() {
            panic!("block {height} needs the deleted {blob:?}");
        }
    }

    pub fn observe_answer(&mut self, attempt: &Attempt, answer: &Answer) {
        let id = attempt.upload.id;
        match answer {
            Answer::Acked(ack) => {
                let round = ack.verify(&self.deployment, id).expect("P1: the ack is valid");
                assert_eq!(self.included_uploads.get(&id), Some(&round), "P1: the ack of {id} names the wrong round");
                let (header, commit_time) = &self.blocks[ack.header.header.height as usize - 1];
                assert_eq!(*header, ack.header.header, "P1: the ack names a block outside the chain");
                let is_fresh = ack.record.is_some() || *commit_time >= attempt.start_time;
                assert!(is_fresh, "P4: {id} was acked without a commit by the helper during the attempt");
            }
            Answer::Rejected => {
                assert!(!self.included_uploads.contains_key(&id), "P1: the included upload {id} was rejected");
                let window_end = attempt.upload.base_version.0 + self.get_max_staleness();
                let is_justified = attempt.upload.helper_share != VALID_SHARE || window_end <= self.open_round.0;
                assert!(is_justified, "the valid upload {id} was rejected before round {window_end}");
                self.rejected_uploads.insert(id);
            }
            Answer::Refused | Answer::DeviceBusy | Answer::ListsDeleted => {}
        }
    }

    pub fn observe_refusal(&mut self, segment: SegmentId, position: usize) {
        assert!(!self.committed_attempts.contains(&(segment, position)), "P1: a committed attempt was refused");
        self.refused_attempts.insert((segment, position));
    }

    pub fn observe_total(&self, party: Party, round: Round, total: u64) {
        assert!(round < self.open_round, "P0: the {party:?} released a total of the open round {round}");
        assert_eq!(total, self.compute_total(party, round), "P2: the {party:?}'s total of round {round} is wrong");
    }

    pub fn observe_fetch(&self, version: Version, shards: &[u64]) {
        let expected = self.models.get(version.0 as usize).expect("P3: only a published version is served");
        assert_eq!(shards, [*expected; SHARD_COUNT as usize], "P3: the rows are not those of version {version}");
    }

    pub fn observe_copy(&mut self, WorkerIndex(party, index): WorkerIndex, blob: BlobId) {
        self.writers.entry(blob).or_default()[party as usize].insert(index);
    }

    pub fn observe_deletion(&mut self, blob: BlobId) {
        assert!(!self.list_needed_blobs().contains(&blob), "the needed {blob:?} was deleted");
        self.deleted_blobs.insert(blob);
    }

    /// Call this after each loss of a disk.
    pub fn check_durability(&self, operators: &[Operator]) {
        for blob in self.list_needed_blobs() {
            let mut workers = operators.iter().flat_map(|operator| &operator.workers);
            assert!(workers.any(|worker| worker.disk.contains(&blob)), "P1: the last copy of {blob:?} is lost");
        }
    }

    /// Returns whether `ledger` has committed the latest co-signed block, at least as its pending block.
    pub fn has_latest_block(&self, ledger: &Ledger) -> bool {
        ledger.get_chain().get_height() == self.blocks.len() as u64
            || ledger.get_pending().map(|pending| &pending.1.header) == self.blocks.last().map(|(header, _)| header)
    }

    /// Returns a round that has the minimum size and is not published.
    pub fn find_unpublished_round(&self) -> Option<Round> {
        let round = self.get_next_version().get_source_round()?;
        (self.list_uploads(round).len() as u32 >= self.deployment.get_parameters().min_round_size).then_some(round)
    }

    /// Returns the segments of unpublished rounds, and the retained models and lists.
    pub fn list_needed_blobs(&self) -> BTreeSet<BlobId> {
        let unpublished = self.batches.range(self.get_next_version().get_source_round().unwrap_or_default()..);
        let segments = unpublished.flat_map(|(_, batches)| batches).map(|batch| BlobId::Segment(batch.segment));
        let versions = (0..self.get_next_version().0).rev().map(Version);
        let shards = versions.clone().take(2).flat_map(|version| self.list_shards(version));
        let list_count = self.policy.retained_lists.max(self.get_max_staleness() + 1) as usize;
        let lists = versions.take(list_count).filter_map(Version::get_source_round).map(|round| self.get_list(round));
        segments.chain(shards).chain(lists).collect()
    }

    fn observe_rounds(&mut self, chain: &Chain, contents: &Contents) {
        for (&round, batches) in chain.get_batches() {
            let known = self.batches.entry(round).or_default();
            assert!(batches.starts_with(known), "P2: the list of round {round} was rewritten");
            assert!(round >= self.open_round || batches == known, "P2: the sealed round {round} has grown");
            let known_count = std::mem::replace(known, batches.clone()).len();
            batches[known_count..].iter().for_each(|batch| self.observe_batch(round, batch, contents));
            let uploads = || batches.iter().flat_map(|batch| &batch.uploads);
            let device_count = uploads().map(|(_, device)| device).collect::<BTreeSet<_>>().len();
            assert_eq!(device_count, uploads().count(), "a device has two uploads in round {round}");
            let has_minimum = device_count as u32 >= self.deployment.get_parameters().min_round_size;
            assert!(has_minimum || round == chain.get_open_round(), "P0: round {round} was sealed below its minimum");
        }
        assert!(chain.get_batches().len() <= 2, "more than 2 rounds are unpublished");
        self.open_round = chain.get_open_round();
    }

    fn observe_batch(&mut self, round: Round, batch: &Batch, contents: &Contents) {
        self.check_copies(BlobId::Segment(batch.segment));
        let positions = (0..64).filter(|position| batch.mask >> position & 1 == 1);
        assert_eq!(positions.clone().count(), batch.uploads.len());
        for (position, (id, device)) in positions.zip(&batch.uploads) {
            let upload = &contents.segments[&batch.segment][position].upload;
            assert_eq!((upload.id, upload.device, upload.helper_share), (*id, *device, VALID_SHARE));
            let window = upload.base_version.0..upload.base_version.0 + self.get_max_staleness();
            assert!(window.contains(&round.0), "{id} entered round {round}, outside {window:?}");
            assert_eq!(self.included_uploads.insert(*id, round), None, "P1: {id} was included again in round {round}");
            assert!(!self.rejected_uploads.contains(id), "P1: the rejected upload {id} was included");
            assert!(!self.refused_attempts.contains(&(batch.segment, position)), "P1: a refused attempt was committed");
            self.committed_attempts.insert((batch.segment, position));
        }
    }

    fn observe_publication(&mut self, record: &VersionRecord) {
        let version = record.version;
        assert_eq!(version, self.get_next_version(), "P2: versions are out of order");
        let mut value = self.models.last().copied().unwrap_or(0);
        if let Some(round) = version.get_source_round() {
            assert!(round < self.open_round, "P2: the open round {round} was published");
            assert_eq!(record.list.hash, self.get_list(round).get_hash(), "P2: round {round} has the wrong list");
            self.check_copies(self.get_list(round));
            value = PARTIES.iter().fold(value, |value, party| value.wrapping_add(self.compute_total(*party, round)));
        }
        self.models.push(value);
        let manifest: Vec<Digest> = self.list_shards(version).map(|shard| shard.get_hash()).collect();
        let expected_hash = VersionRecord::compute_model_hash(&manifest);
        assert_eq!(record.model_hash, expected_hash, "P2: version {version} is not its predecessor plus its list");
        self.list_shards(version).for_each(|shard| self.check_copies(shard));
    }

    fn check_copies(&self, blob: BlobId) {
        let counts = self.writers.get(&blob).map_or([0; 2], |writers| writers.each_ref().map(BTreeSet::len));
        let is_replicated = counts.iter().all(|count| *count >= self.policy.copy_count);
        assert!(is_replicated, "P1, P4: the operators confirmed {blob:?} with {counts:?} copies");
    }

    fn list_uploads(&self, round: Round) -> Vec<UploadId> {
        self.batches.get(&round).into_iter().flatten().flat_map(|batch| &batch.uploads).map(|(id, _)| *id).collect()
    }

    fn get_list(&self, round: Round) -> BlobId {
        BlobId::List { round, hash: hash_bytes(&encode_list(&self.list_uploads(round))) }
    }

    fn list_shards(&self, version: Version) -> impl Iterator<Item = BlobId> + use<> {
        let value = self.models[version.0 as usize];
        (0..SHARD_COUNT).map(move |index| BlobId::Shard { version, index, hash: compute_shard_hash(index, value) })
    }

    fn compute_total(&self, party: Party, round: Round) -> u64 {
        self.list_uploads(round).into_iter().fold(0, |total, id| total.wrapping_add(compute_share(party, id)))
    }

    fn get_next_version(&self) -> Version {
        Version(self.models.len() as u64)
    }

    fn get_max_staleness(&self) -> u64 {
        self.deployment.get_parameters().max_staleness.into()
    }
}
