//! P2: both operators have one chain, in which lists only grow until their seal and versions only go forward.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use duet_ledger::{Batch, Chain};
use duet_protocol::{
    BlockHeader, CosignedHeader, Digest, Round, SignedVersion, UploadId, Version, encode_list, hash_bytes,
};

use super::Upload;
use crate::topology::Topology;

pub struct ChainChecker {
    topology: Arc<Topology>,
    /// Each co-signed block, and the time at which the helper first applied it.
    pub blocks: Vec<(BlockHeader, Duration)>,
    batches: BTreeMap<Round, Vec<Arc<Batch>>>,
    pub open_round: Round,
    pub oldest_unpublished_round: Round,
    /// The highest block that the leader has committed.
    leader_height: u64,
    /// The block that only the helper had committed when it lost its ledger. The leader may still void it.
    forgotten_height: Option<u64>,
}

impl ChainChecker {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self {
            topology,
            blocks: Vec::new(),
            batches: BTreeMap::new(),
            open_round: Round(0),
            oldest_unpublished_round: Round(0),
            leader_height: 0,
            forgotten_height: None,
        }
    }

    pub fn observe_leader_height(&mut self, height: u64) {
        self.leader_height = self.leader_height.max(height);
    }

    pub fn observe_helper_ledger_loss(&mut self) {
        self.forgotten_height = Some(self.blocks.len() as u64).filter(|&height| height > self.leader_height);
    }

    /// Takes the helper's `head` in place of a forgotten block, if neither acks an upload and only their bodies differ.
    pub fn observe_replacement(&mut self, head: &CosignedHeader) {
        let Some((header, _)) = self.blocks.last_mut() else { return };
        let is_voidable = self.forgotten_height == Some(header.height) && header.height > self.leader_height;
        let has_same_effect = *header == BlockHeader { body_hash: header.body_hash, ..head.header.clone() };
        if is_voidable && has_same_effect && header.ack_root == Digest::default() {
            head.verify(&self.topology.deployment).expect("P4: both operators signed the block");
            (*header, self.forgotten_height) = (head.header.clone(), None);
        }
    }

    /// Returns the batches of the head of `chain`, if that block is new.
    pub fn observe_chain(
        &mut self,
        chain: &Chain,
        commit_time: Duration,
        uploads: &BTreeMap<UploadId, Upload>,
    ) -> Option<Vec<(Round, Arc<Batch>)>> {
        let head = chain.get_head()?;
        let height = head.header.height as usize;
        if let Some((header, _)) = self.blocks.get(height - 1) {
            assert_eq!(*header, head.header, "P2: two co-signed blocks have height {height}");
            return None;
        }
        self.check_next_header(head);
        self.blocks.push((head.header.clone(), commit_time));

        assert!(chain.get_batches().len() <= 2, "more than 2 rounds are unpublished");
        assert!(chain.get_open_round() >= self.open_round, "P2: a sealed round was opened again");
        let mut new_batches = Vec::new();
        for (&round, batches) in chain.get_batches() {
            let known = self.batches.entry(round).or_default();
            assert!(batches.starts_with(known), "P2: the list of round {round} was rewritten");
            assert!(round >= self.open_round || batches == known, "P2: the sealed round {round} has grown");
            let known_count = std::mem::replace(known, batches.clone()).len();
            new_batches.extend(batches[known_count..].iter().map(|batch| (round, batch.clone())));
            self.check_round(round, uploads);
        }
        self.open_round = chain.get_open_round();
        self.oldest_unpublished_round = Round(chain.get_next_version().0.saturating_sub(1));
        Some(new_batches)
    }

    /// Checks that both operators have signed `head`, and that it extends the known blocks.
    pub fn check_next_header(&self, head: &CosignedHeader) {
        let height = head.header.height as usize;
        assert_eq!(height, self.blocks.len() + 1, "P2: a block was skipped");
        head.verify(&self.topology.deployment).expect("P4: both operators signed the block");
        let previous_hash = self.blocks.last().map(|(header, _)| header.compute_hash()).unwrap_or_default();
        assert_eq!(head.header.previous_hash, previous_hash, "P2: block {height} extends another chain");
    }

    /// Checks the signatures and the list of a new version, and returns its number and that list.
    pub fn check_record(&self, signed: &SignedVersion) -> (Version, Vec<UploadId>) {
        let record = signed.verify(&self.topology.deployment).expect("P4: both operators signed the version");
        let Some(round) = record.version.get_source_round() else { return (record.version, Vec::new()) };
        let list = self.list_uploads(round);
        assert!(round < self.open_round, "P2: the open round {round} was published");
        assert_eq!(record.list.hash, hash_bytes(&encode_list(&list)), "P2: round {round} has the wrong list");
        (record.version, list)
    }

    pub fn count_uploads(&self, round: Round) -> u32 {
        self.list_uploads(round).len() as u32
    }

    fn check_round(&self, round: Round, uploads: &BTreeMap<UploadId, Upload>) {
        let max_staleness = u64::from(self.topology.deployment.get_parameters().max_staleness);
        let mut devices = BTreeSet::new();
        for batch in &self.batches[&round] {
            assert_eq!(batch.mask.count_ones() as usize, batch.uploads.len());
            for (id, device) in &batch.uploads {
                let upload = &uploads[id];
                let window = upload.base_version.0..upload.base_version.0 + max_staleness;
                assert!(upload.is_valid, "the invalid upload {id} is in round {round}");
                assert!(window.contains(&round.0), "{id} entered round {round}, outside {window:?}");
                assert_eq!(*device, upload.device, "{id} is listed with another device");
                assert!(devices.insert(device), "a device has two uploads in round {round}");
                assert!(
                    !self.is_superseded(upload, round),
                    "{id} is in round {round}, and its base version lacks an upload of its device"
                );
            }
        }
    }

    /// Returns whether the rule keeps `upload` out of `round`, because its device is in an earlier one that its base version lacks.
    pub fn is_superseded(&self, upload: &Upload, round: Round) -> bool {
        let batches = (upload.base_version.0..round.0).filter_map(|round| self.batches.get(&Round(round))).flatten();
        self.topology.deployment.get_parameters().learning.rule != duet_model::Rule::AppSupplied
            && batches.flat_map(|batch| &batch.uploads).any(|(_, device)| *device == upload.device)
    }

    fn list_uploads(&self, round: Round) -> Vec<UploadId> {
        self.batches.get(&round).into_iter().flatten().flat_map(|batch| &batch.uploads).map(|(id, _)| *id).collect()
    }
}
