//! The rules that decide what a block does. They read nothing but the chain and the deployment, so the helper can never
//! refuse a block that the leader has committed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use duet_protocol::{BlockHeader, DeviceId, Digest, Party, Round, UploadId, UploadTree, Version, VersionRecord};
use rayon::prelude::*;

use super::abandonment::AbandonmentDelta;
use super::devices::RoundDevices;
use super::libraries::{LibraryState, OpenRound};
use super::summary::{HourMark, Summary, extend_epoch_hash, extend_hour_hash, extend_round_hash};
use super::{Chain, OPEN_EPOCH_COUNT};
use crate::time::{EPOCHS_PER_HOUR, HOURS_PER_DAY};
use crate::{
    AckedBlock, Approval, Attestation, Batch, Block, BlockBody, CheckedUpload, CosignedChange, Decline,
    InheritedRetention, MAX_SEGMENT_UPLOADS, Manifest, Publication, RetentionState, Rules, SegmentId, Submission,
    Verdict,
};

/// About 2 ms of work, so that a small block stays on the calling thread.
const MIN_RECEIPTS_PER_THREAD: usize = 32;

/// The changes that a block makes.
#[derive(Clone, Debug)]
pub(crate) struct Delta {
    pub(super) publication: Option<(VersionRecord, Arc<Manifest>)>,
    pub(super) published_devices: Option<(Round, RoundDevices)>,
    pub(super) hour_mark: Option<HourMark>,
    pub(super) summary: Summary,
    pub(super) segments: Vec<SegmentId>,
    pub(super) batches: Vec<(Round, Arc<Batch>)>,
    pub(super) abandonment: Option<Box<AbandonmentDelta>>,
}

impl Delta {
    pub(crate) fn get_acked_block(&self) -> Option<AckedBlock> {
        self.summary.extension_v3.acked_blocks.get_latest()
    }
}

impl Chain {
    /// Executes `body` as the next block, without changing the chain.
    pub fn execute(&self, body: &BlockBody) -> Block {
        let summary = self.state.summary.clone();
        let mut execution = Execution {
            chain: self,
            round_size: body.round_size,
            delta: Delta {
                publication: None,
                published_devices: None,
                hour_mark: None,
                summary,
                segments: Vec::new(),
                batches: Vec::new(),
                abandonment: None,
            },
            segments: HashSet::new(),
            uploads: HashMap::new(),
            devices: HashSet::new(),
            acks: Vec::new(),
        };
        execution.upgrade_rules(body.rules);
        if body.rules >= Rules::V4 {
            execution.initialize_retention(body.inherited_retention.as_deref());
        }
        if let Some(publication) = &body.publication {
            execution.execute_publication(publication);
        }
        if let Some(agreement) = &body.agreement
            && execution.has_rules(Rules::V2)
            && self.accepts_agreement(agreement, execution.delta.summary.rules)
        {
            execution.execute_change(&agreement.approval, body);
        }
        if let Some(agreement) = body.catalog_agreement.as_ref().filter(|_| body.agreement.is_none())
            && body.rules >= Rules::V4
            && self.accepts_catalog_agreement(agreement)
        {
            execution.delta.summary.schedule_catalog_update(agreement.update.clone());
        }
        execution.delta.summary.seal_change_round();
        // Signatures take most of the time, and the helper starts on a block only when the leader has executed it.
        let submissions = body.submissions.par_iter().with_min_len(MIN_RECEIPTS_PER_THREAD);
        let validities: Vec<bool> = submissions.map(|submission| self.is_valid(submission)).collect();
        let get_verdicts = |(submission, is_valid): (&Submission, bool)| match is_valid {
            true => execution.execute_submission(submission),
            false => vec![Verdict::Declined(Decline::VoidSegment); submission.leader_shares.len()],
        };
        let verdicts = body.submissions.iter().zip(validities).map(get_verdicts).collect();
        if body.seal == Some(execution.delta.summary.counters.open_round) {
            execution.execute_seal();
        }
        if body.advances_epoch {
            execution.advance_epoch();
        }
        if body.rules >= Rules::V3 {
            execution.delta.summary.extension_v3.acked_blocks.extend(self.get_upgrade_block());
        }
        if body.rules >= Rules::V3 && execution.has_changed_rounds() {
            let block = AckedBlock { height: self.get_next_height(), term_id: body.term_id };
            execution.delta.summary.extension_v3.acked_blocks.extend([block]);
        }
        if execution.has_rules(Rules::V5) && execution.has_agreement() {
            let block = AckedBlock::from_agreement(self.get_next_height());
            execution.delta.summary.extension_v3.acked_blocks.extend([block]);
        }
        let Execution { delta, acks, .. } = execution;
        let ack_tree = UploadTree::new(&acks);
        let header = BlockHeader {
            height: self.get_next_height(),
            previous_hash: self.compute_head_hash(),
            body_hash: body.compute_hash(),
            state_hash: delta.summary.compute_hash(),
            ack_root: ack_tree.get_root(),
            record_hash: delta.summary.counters.record_hash,
        };
        Block { header, verdicts, ack_tree, delta }
    }

    /// Returns whether `block` is what [`Self::execute`] would now return for `body`.
    pub(crate) fn is_next_block(&self, block: &Block, body: &BlockBody) -> bool {
        block.header.previous_hash == self.compute_head_hash() && block.header.body_hash == body.compute_hash()
    }

    fn compute_head_hash(&self) -> Digest {
        self.get_head().map(|head| head.header.compute_hash()).unwrap_or_default()
    }

    fn is_valid(&self, Submission { receipt, leader_shares }: &Submission) -> bool {
        let key = &self.deployment.get_profile(Party::Helper).keys.receipt;
        receipt.value.uploads.len() == leader_shares.len()
            && leader_shares.len() <= MAX_SEGMENT_UPLOADS
            && receipt.verify(key, self.deployment.get_id()).is_ok()
    }
}

/// A chain, overlaid with the effects of the entries executed so far.
struct Execution<'a> {
    chain: &'a Chain,
    round_size: u32,
    delta: Delta,
    segments: HashSet<SegmentId>,
    uploads: HashMap<UploadId, Round>,
    devices: HashSet<(Round, DeviceId)>,
    acks: Vec<(Round, UploadId)>,
}

impl Execution<'_> {
    /// Moves the state to `rules` if they are later than its own.
    fn upgrade_rules(&mut self, rules: Rules) {
        let (state, summary) = (&self.chain.state, &mut self.delta.summary);
        let batch_end = || state.batches.keys().next_back().map_or(Round(0), |round| Round(round.0 + 1));
        if summary.rules < Rules::V2 && rules >= Rules::V2 {
            let extension = &mut summary.extension;
            extension.legacy_end = batch_end();
            // Both operators hold exactly these lists, whatever else they retain.
            let sealed_lists = self.chain.index.sealed_rounds.values().map(|sealed| &sealed.list);
            for list in state.lists.values().chain(sealed_lists) {
                extension.round_sizes.record_round(list.len() as u32);
            }
        }
        if summary.rules < Rules::V3 && rules >= Rules::V3 {
            summary.extension_v3.min_base_version = self.chain.find_recent_change_version().unwrap_or_default();
            summary.extension_v3.first_round = summary.counters.open_round;
        }
        if summary.rules < Rules::V4 && rules >= Rules::V4 {
            summary.extension_v4.first_upload_epoch = summary.counters.epoch;
            summary.extension_v4.unchecked_end = batch_end();
        }
        if summary.rules < Rules::V5 && rules >= Rules::V5 {
            summary.extension_v5.full_check_version = self.chain.get_full_check_version();
            summary.expire_unverifiable_uploads(self.chain.deployment.get_parameters());
        }
        if summary.rules < Rules::V5 && rules >= Rules::V5 {
            summary.extension_v5.libraries = LibraryState::new(summary, self.chain.deployment.get_parameters());
        }
        summary.rules = summary.rules.max(rules);
    }

    /// Gives a new chain the retention of its deployment, and an upgraded one what either operator retained.
    fn initialize_retention(&mut self, inherited: Option<&InheritedRetention>) {
        let (Chain { deployment, state, .. }, retention) = (self.chain, &mut self.delta.summary.extension_v4.retention);
        if state.get_height() == 0 {
            *retention = Some(RetentionState::new(deployment.get_parameters().options));
        } else if retention.is_none() {
            *retention = inherited.and_then(|inherited| inherited.unite_states(deployment, state));
        }
    }

    /// Executes the accepted `approval` in `body`.
    fn execute_change(&mut self, approval: &Arc<Approval>, body: &BlockBody) {
        if let Some(abandonment) = approval.get_abandonment() {
            // These entries would be executed on the rounds from before the abandonment.
            if body.publication.is_none() && body.submissions.is_empty() && body.seal.is_none() {
                self.delta.abandonment =
                    Some(self.chain.execute_abandonment(abandonment, &mut self.delta.summary).into());
            }
            return;
        }
        self.delta.summary.schedule_change(approval.clone());
        self.change_retention(&approval.change);
        // The open round may already have the largest size that the change allows.
        if self.has_rules(Rules::V3) {
            self.seal_if_at_least(u32::MAX);
        }
    }

    /// Applies the retention of an agreed `change` at once, because full disks can keep its round from being sealed.
    fn change_retention(&mut self, change: &CosignedChange) {
        let (Chain { deployment, state, .. }, retention) = (self.chain, &mut self.delta.summary.extension_v4.retention);
        if let Some((retention, options)) = retention.as_mut().zip(change.find_retention_options()) {
            retention.apply_options(options, deployment.get_parameters().max_staleness, state);
        }
    }

    fn has_rules(&self, rules: Rules) -> bool {
        self.delta.summary.rules >= rules
    }

    /// Returns whether a change, an abandonment or a catalog update took effect.
    fn has_agreement(&self) -> bool {
        self.delta.summary.extension.changes.count != self.chain.get_change_count() || self.has_catalog_agreement()
    }

    fn has_catalog_agreement(&self) -> bool {
        self.delta.summary.extension_v4.catalog.count != self.chain.get_catalog_update_count()
    }

    /// Returns whether an upload was listed, a round was sealed or published, or more than agreements was abandoned. Before
    /// [`Rules::V5`] a catalog update counts too. Version 0 is the same in every chain.
    fn has_changed_rounds(&self) -> bool {
        !self.delta.batches.is_empty()
            || self.delta.abandonment.as_ref().is_some_and(|abandonment| !abandonment.is_of_agreements)
            || !self.has_rules(Rules::V5) && self.has_catalog_agreement()
            || self.delta.summary.counters.open_round != self.chain.get_open_round()
            || self.delta.publication.as_ref().is_some_and(|(record, _)| record.version > Version(0))
    }

    fn execute_publication(&mut self, Publication { manifest, attestation }: &Publication) {
        if !self.has_rules(Rules::V2) && !manifest.serving_shards.is_empty() {
            return;
        }
        let deployment = &self.chain.deployment;
        let Some(record) = self.chain.derive_next_record(manifest) else { return };
        let record_hash = record.compute_hash();
        let attested = attestation.verify(&deployment.get_profile(Party::Helper).keys.identity, deployment.get_id());
        if attested.ok() != Some(&Attestation(record_hash)) {
            return;
        }
        if self.has_rules(Rules::V2) {
            self.mark_hour(record.version);
        }
        if let Some(round) = record.version.get_source_round().filter(|_| self.has_rules(Rules::V5)) {
            self.delta.published_devices = Some(self.chain.record_devices(round, &mut self.delta.summary));
        }
        self.delta.summary.extension_v4.losses.record_publication(record.version, self.chain);
        let summary = &mut self.delta.summary.counters;
        if let Some(round) = record.version.get_source_round() {
            self.delta.summary.extension.changes.scheduled.take_if(|scheduled| scheduled.round == Some(round));
            self.delta.summary.extension_v4.catalog.scheduled.take_if(|(scheduled_round, _)| *scheduled_round == round);
            summary.round_hashes.remove(&round);
        }
        summary.next_version = Version(record.version.0 + 1);
        summary.record_hash = record_hash;
        self.delta.publication = Some((record, Arc::new(manifest.clone())));
    }

    /// Adds a mark if `version` is the first of its hour.
    fn mark_hour(&mut self, version: Version) {
        let mark = HourMark { hour: self.delta.summary.counters.get_hour(), version };
        if self.chain.state.hour_marks.last().is_none_or(|last| last.hour < mark.hour) {
            let hash = &mut self.delta.summary.extension.hour_hash;
            *hash = extend_hour_hash(*hash, &mark);
            self.delta.hour_mark = Some(mark);
        }
    }

    /// Executes a submission whose receipt is valid.
    fn execute_submission(&mut self, Submission { receipt, leader_shares }: &Submission) -> Vec<Verdict> {
        let receipt = &receipt.value;
        let is_open = self.close_segment(receipt.segment);
        let mut batches: Vec<(Round, Batch)> = Vec::new();
        let mut verdicts = Vec::with_capacity(leader_shares.len());
        for (position, (upload, leader_share)) in receipt.uploads.iter().zip(leader_shares).enumerate() {
            let Some(upload) = upload else {
                verdicts.push(Verdict::Invalid);
                continue;
            };
            let verdict = if upload.helper_share == *leader_share {
                self.find_final_verdict(upload)
                    .or_else(|| self.find_decline(upload, is_open).map(Verdict::Declined))
                    .or_else(|| self.find_library_refusal(upload))
            } else {
                Some(self.get_failed_check_verdict(upload))
            };
            let verdict = verdict.unwrap_or_else(|| {
                let round = self.include_upload(upload);
                if batches.last().is_none_or(|(last_round, _)| *last_round != round) {
                    batches.push((round, Batch { segment: receipt.segment, mask: 0, uploads: Vec::new() }));
                }
                let (_, batch) = batches.last_mut().expect("the round has a batch");
                batch.mask |= 1 << position;
                batch.uploads.push((upload.id, upload.device));
                Verdict::Included(round)
            });
            if let Verdict::Included(round) = verdict {
                self.acks.push((round, upload.id));
            }
            verdicts.push(verdict);
        }
        for (round, batch) in batches {
            let hash = self.delta.summary.counters.round_hashes.entry(round).or_default();
            *hash = extend_round_hash(*hash, &batch);
            self.delta.batches.push((round, Arc::new(batch)));
        }
        verdicts
    }

    /// Returns whether `segment` was open. Only its first submission can add uploads, so a submission that is delayed
    /// in the network cannot commit an attempt that has already been refused.
    fn close_segment(&mut self, segment: SegmentId) -> bool {
        let is_open = segment.epoch <= self.delta.summary.counters.epoch
            && !self.chain.is_closed(segment)
            && self.segments.insert(segment);
        if is_open {
            let hash = self.delta.summary.counters.epoch_hashes.entry(segment.epoch).or_default();
            *hash = extend_epoch_hash(*hash, &segment.hash);
            self.delta.segments.push(segment);
        }
        is_open
    }

    /// Returns the verdict of an upload that is already in a round or can no longer enter one.
    fn find_final_verdict(&self, upload: &CheckedUpload) -> Option<Verdict> {
        let max_staleness = self.chain.deployment.get_parameters().max_staleness;
        let window = Round(upload.base_version.0)..Round(upload.base_version.0.saturating_add(max_staleness.into()));
        let mut listed_rounds = self.chain.index.uploads.range(window.clone());
        let listed_round = listed_rounds.find(|(_, ids)| ids.contains(&upload.id)).map(|(round, _)| round);
        if let Some(round) = listed_round.or_else(|| self.uploads.get(&upload.id)) {
            return Some(Verdict::Included(*round));
        }
        // An update holds its base version's rows and follows its parameters. Among updates that were trained after a
        // change, one from before it would stand out in the sum, and its base version would name the device.
        let precedes_change = upload.base_version < self.delta.summary.extension_v3.min_base_version;
        let is_superseded =
            self.excludes_superseded() && self.chain.is_published_since(upload.device, upload.base_version);
        if self.delta.summary.counters.open_round < window.end && !precedes_change && !is_superseded {
            return None;
        }
        let oldest_listed_round = self.chain.state.summary.get_oldest_listed_round(max_staleness);
        if window.start < oldest_listed_round {
            return Some(Verdict::Archived { end: window.end.min(oldest_listed_round) });
        }
        Some(Verdict::Expired)
    }

    /// A hardware error can fail the check of an upload that an earlier submission has listed.
    fn get_failed_check_verdict(&self, upload: &CheckedUpload) -> Verdict {
        let may_be_listed = |verdict: &Verdict| self.has_rules(Rules::V2) && *verdict != Verdict::Expired;
        self.find_final_verdict(upload).filter(may_be_listed).unwrap_or(Verdict::Invalid)
    }

    fn find_decline(&self, upload: &CheckedUpload, is_segment_open: bool) -> Option<Decline> {
        let summary = &self.delta.summary.counters;
        let has_device = |round: Round| {
            self.devices.contains(&(round, upload.device))
                || self.chain.index.devices.get(&round).is_some_and(|devices| devices.contains(&upload.device))
        };
        if !is_segment_open {
            Some(Decline::VoidSegment)
        } else if upload.base_version >= summary.next_version {
            Some(Decline::UnknownVersion)
        } else if summary.are_rounds_full() {
            Some(Decline::RoundsFull)
        } else if has_device(summary.open_round) {
            Some(Decline::DeviceBusy)
        } else {
            // The verdict becomes final only with that round, so that the helper can sign the expiry as soon as a phone asks.
            let mut sealed_rounds = (upload.base_version.0..summary.open_round.0).map(Round);
            (self.excludes_superseded() && sealed_rounds.any(has_device)).then_some(Decline::DeviceSealed)
        }
    }

    fn excludes_superseded(&self) -> bool {
        self.delta.summary.excludes_superseded(self.chain.deployment.get_parameters())
    }

    fn find_library_refusal(&self, upload: &CheckedUpload) -> Option<Verdict> {
        self.delta.summary.extension_v5.libraries.find_refusal(&self.describe_open_round()?, upload)
    }

    fn describe_open_round(&self) -> Option<OpenRound> {
        self.has_rules(Rules::V5)
            .then(|| self.delta.summary.describe_open_round(self.chain.deployment.get_parameters()))
    }

    fn include_upload(&mut self, upload: &CheckedUpload) -> Round {
        let round = self.delta.summary.counters.open_round;
        self.uploads.insert(upload.id, round);
        self.devices.insert((round, upload.device));
        if self.has_rules(Rules::V4) && self.delta.summary.counters.open_upload_count == 0 {
            self.delta.summary.extension_v4.first_upload_epoch = self.delta.summary.counters.epoch;
        }
        if let Some(open) = self.describe_open_round() {
            self.delta.summary.extension_v5.libraries.record_upload(&open, upload);
        }
        self.delta.summary.counters.open_upload_count += 1;
        // A round that can be sealed does not keep phones waiting for more libraries.
        let awaits_libraries = self.describe_open_round().is_some_and(|open| open.awaits_libraries());
        self.seal_if_at_least(if awaits_libraries { 0 } else { self.round_size });
        round
    }

    fn execute_seal(&mut self) {
        let counters = &mut self.delta.summary.counters;
        let is_unchanged = (counters.open_round, counters.open_upload_count) == (self.chain.get_open_round(), 0);
        if is_unchanged && self.chain.has_reversal_only() {
            counters.open_next_round()
        } else {
            self.seal_if_at_least(0)
        }
    }

    /// Seals the open round if it has `round_size` uploads, after clamping. This is the only path to the seal of a round
    /// that has uploads. A device has at most one upload in a round, so the size also counts distinct devices.
    fn seal_if_at_least(&mut self, round_size: u32) {
        let upload_count = self.delta.summary.counters.open_upload_count;
        if upload_count < self.delta.summary.clamp_round_size(self.chain.deployment.get_parameters(), round_size) {
            return;
        }
        if self.has_rules(Rules::V2) {
            self.delta.summary.extension.round_sizes.record_round(upload_count);
        }
        self.delta.summary.counters.open_next_round();
        self.delta.summary.seal_change_round();
    }

    fn advance_epoch(&mut self) {
        let counters = &mut self.delta.summary.counters;
        counters.epoch += 1;
        let epoch = counters.epoch;
        counters.epoch_hashes.retain(|open_epoch, _| open_epoch + OPEN_EPOCH_COUNT > epoch);
        if self.has_rules(Rules::V2) && epoch.is_multiple_of(HOURS_PER_DAY * EPOCHS_PER_HOUR) {
            self.delta.summary.extension.round_sizes.start_day();
            self.delta.summary.extension_v5.libraries.start_day();
        }
    }
}
