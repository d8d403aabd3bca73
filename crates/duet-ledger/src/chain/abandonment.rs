//! The rules of an [`Abandonment`]. They read only the co-signed state, and not the records that one ledger may lack.
//!
//! Totals are computed only of the oldest unpublished round, once it is sealed. That round therefore never gets a second
//! list: it keeps all its uploads or none. Nobody has summed the uploads that a later round loses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use duet_protocol::{
    Digest, FileGroup, Geometry, IndexSet, ListSummary, Loss, Parameters, Round, UpdateOrigin, Version, VersionRecord,
};

use super::round_size::compute_min_round_size;
use super::summary::{Summary, extend_round_hash};
use super::{Chain, MAX_UNPUBLISHED_ROUNDS, ScheduledChange};
use crate::abandonment::MAX_RANGE_COUNT;
use crate::{
    Abandonment, AckedBlock, Batch, CosignedChange, LedgerError, LostBlocks, LostFiles, Rules, SegmentId, SignedModel,
};

/// The block after abandoned ones has the next multiple of this height, which no lost block can have reached.
const HEIGHT_STEP: u64 = 1_000_000_000;
/// Each void round is published as a version, and takes an entry of the state until then.
const MAX_VOID_ROUND_COUNT: u64 = 1024;

type Batches = BTreeMap<Round, Vec<Arc<Batch>>>;

/// What an abandonment changes besides the summary.
#[derive(Clone, Debug)]
pub(super) struct AbandonmentDelta {
    batches: Batches,
    /// The later version from which the chain continues.
    model: Option<SignedModel>,
    /// See [`Chain::abandons_only_agreements`].
    pub(super) is_of_agreements: bool,
}

impl Chain {
    /// Returns why `abandonment` cannot apply to this chain.
    pub fn check_abandonment(&self, abandonment: &Abandonment) -> Result<(), LedgerError> {
        let cause = match abandonment {
            Abandonment::Files { files, replacement } => self.find_file_error(files, replacement),
            Abandonment::Blocks(blocks) => self.find_block_error(blocks),
        };
        cause.map_or(Ok(()), |cause| Err(LedgerError::InvalidAbandonment(cause)))
    }

    /// Returns the shards for which an abandonment of `files` needs a replacement.
    pub fn list_replaced_shards(&self, files: &LostFiles) -> BTreeSet<u32> {
        let replacement = self.get_replacement().iter().map(|(index, (number, _))| (*index, *number));
        files.list_replaced_shards(Version(self.get_next_version().0.saturating_sub(1)), replacement)
    }

    /// Returns whether `abandonment` is of blocks that have changed no round: the workers know no other missing block than an
    /// agreement, no later version, and no released total of a round that is open here.
    pub(super) fn abandons_only_agreements(&self, abandonment: &Abandonment) -> bool {
        matches!(abandonment, Abandonment::Blocks(LostBlocks { block, model, end_round })
            if block.is_agreement()
                && model.get_version() < self.get_next_version()
                && end_round.0 <= self.get_open_round().0 + MAX_UNPUBLISHED_ROUNDS)
    }

    /// Applies `abandonment`, which has passed [`Self::check_abandonment`], to a copy of this chain's `summary`.
    pub(super) fn execute_abandonment(&self, abandonment: &Abandonment, summary: &mut Summary) -> AbandonmentDelta {
        let parameters = self.deployment.get_parameters();
        let mut execution = Execution { chain: self, parameters, summary, batches: self.state.batches.clone() };
        let is_of_agreements = self.abandons_only_agreements(abandonment);
        let model = match abandonment {
            Abandonment::Files { files, replacement } => {
                execution.abandon_files(files, replacement);
                None
            }
            Abandonment::Blocks(blocks) if is_of_agreements => {
                execution.abandon_agreements(blocks.block);
                None
            }
            Abandonment::Blocks(blocks) => execution.abandon_blocks(blocks),
        };
        let batches = execution.batches;
        let hash_round = |batches: &[Arc<Batch>]| {
            batches.iter().fold(Digest::default(), |hash, batch| extend_round_hash(hash, batch))
        };
        summary.counters.round_hashes = batches.iter().map(|(round, batches)| (*round, hash_round(batches))).collect();
        summary.extension.changes.count += 1;
        AbandonmentDelta { batches, model, is_of_agreements }
    }

    /// Completes the block of an abandonment, whose summary the chain already has.
    pub(super) fn apply_abandonment(&mut self, AbandonmentDelta { batches, model, .. }: &AbandonmentDelta) {
        let mut state = std::mem::take(&mut self.state);
        state.batches = batches.clone();
        if let Some(model) = model {
            model.insert_into(&mut state);
            state.lists.clear();
        }
        *self = self.restore_checkpoint(state, self.get_retention_record().clone());
    }

    fn find_file_error(&self, files: &LostFiles, replacement: &BTreeMap<u32, Digest>) -> Option<String> {
        if self.get_latest_version().is_none() || self.get_retention_policy().is_none() {
            return Some("the chain has no version or no co-signed retention yet".into());
        }
        if files.is_empty() {
            return Some("it names no file".into());
        }
        if let Some(SegmentId { hash, .. }) =
            files.segments.iter().find(|segment| !self.index.needed_segments.contains_key(segment))
        {
            return Some(format!("no unpublished round needs the segment {hash}"));
        }
        let groups = files.others.get_groups();
        if let Some((group, indices)) = groups.iter().find(|(group, indices)| !self.may_lose_files(**group, indices)) {
            return Some(format!("{} are unpublished, or in the ledger itself", group.describe_files(indices)));
        }
        let unpublished = self.get_losses().unpublished.values().flatten();
        let unpublished =
            unpublished.filter_map(|loss| if let Loss::Files(_, indices) = loss { Some(indices) } else { None });
        let range_count: usize = unpublished.chain(groups.values()).map(IndexSet::count_ranges).sum();
        if range_count > 2 * MAX_RANGE_COUNT {
            return Some(format!(
                "the next record would list {range_count} ranges of files, expected at most {}; wait for its publication",
                2 * MAX_RANGE_COUNT
            ));
        }
        let expected = self.list_replaced_shards(files);
        (!replacement.keys().eq(&expected)).then(|| {
            let expected = IndexSet::from_iter(expected.into_iter().map(u64::from));
            format!("it replaces {} shards, expected the shards [{expected}]", replacement.len())
        })
    }

    fn may_lose_files(&self, group: FileGroup, indices: &IndexSet) -> bool {
        let (parameters, next_version) = (self.deployment.get_parameters(), self.get_next_version());
        let oldest_listed_round = self.state.summary.get_oldest_listed_round(parameters.max_staleness);
        // An earlier version can have more shards than the latest.
        let has_grown = self.get_geometry() != parameters.get_geometry();
        let shard_count = u64::from(if has_grown { Geometry::MAX_SHARD_COUNT } else { parameters.get_shard_count() });
        let end_index = match group {
            FileGroup::Shards(version)
            | FileGroup::ServingShards(version)
            | FileGroup::UpdateParts(UpdateOrigin::Reversal(version)) => {
                shard_count * u64::from(version < next_version)
            }
            FileGroup::UpdateParts(UpdateOrigin::Restore(number)) => {
                shard_count * u64::from(number < self.get_change_count())
            }
            FileGroup::UpdateParts(UpdateOrigin::Catalog(number)) => {
                shard_count * u64::from(number < self.get_catalog_update_count())
            }
            FileGroup::Lists => oldest_listed_round.0,
            FileGroup::Records => oldest_listed_round.get_output_version().0.min(next_version.0 - 1),
        };
        indices.get_last().is_some_and(|last| last < end_index)
    }

    fn find_block_error(&self, LostBlocks { block, model, end_round }: &LostBlocks) -> Option<String> {
        if self.covers_block(*block) {
            return Some(format!("the ledger holds block {}", block.height));
        }
        if let Err(error) = model.verify_manifest(&self.deployment) {
            return Some(error.to_string());
        }
        let (height, version) = (block.height, model.get_version());
        (end_round.0.saturating_sub(version.0) > MAX_VOID_ROUND_COUNT || height > u64::MAX / 2)
            .then(|| format!("block {height} and round {end_round} are too far beyond version {version}"))
    }
}

/// A chain, with the summary and the batches that an abandonment has produced so far.
struct Execution<'a> {
    chain: &'a Chain,
    /// The deployment's first parameters.
    parameters: &'a Parameters,
    summary: &'a mut Summary,
    batches: Batches,
}

impl Execution<'_> {
    fn abandon_files(&mut self, files: &LostFiles, replacement: &BTreeMap<u32, Digest>) {
        for round in Vec::from_iter(self.batches.keys().copied()) {
            self.remove_segments(round, &files.segments);
        }
        let (chain, next_version) = (self.chain, self.chain.get_next_version());
        let losses = &mut self.summary.extension_v4.losses;
        for (group, indices) in files.others.get_groups() {
            losses.unpublished.entry(next_version).or_default().push(Loss::Files(*group, indices.clone()));
            losses.last_file_version = next_version;
        }
        losses.files = Arc::new(losses.files.iter().chain(files.others.iter()).collect());
        losses.replacement.extend(replacement.iter().map(|(&index, &hash)| (index, (chain.get_change_count(), hash))));
        if let Some(ScheduledChange { approval, .. }) = &mut self.summary.extension.changes.scheduled {
            let group = FileGroup::UpdateParts(UpdateOrigin::Restore(approval.sequence_number));
            if let CosignedChange::Restore { parts, .. } = &mut Arc::make_mut(approval).change {
                parts.retain(|index, _| !files.others.contains((group, u64::from(*index))));
            }
        }
        self.summary.extension_v4.catalog.forget_removals();
        if let Some((_, update)) = &mut self.summary.extension_v4.catalog.scheduled {
            let group = FileGroup::UpdateParts(UpdateOrigin::Catalog(update.sequence_number));
            Arc::make_mut(update).parts.retain(|index, _| !files.others.contains((group, u64::from(*index))));
        }
        if !replacement.is_empty() {
            self.close_open_round();
            self.expire_uploads(next_version);
        }
        // A record shows the loss at once, unless that would seal a round with uploads.
        self.summary.seal_change_round();
        let counters = &mut self.summary.counters;
        if counters.open_upload_count == 0 && counters.open_round == counters.get_oldest_unpublished_round() {
            counters.open_next_round();
        }
    }

    /// Removes the uploads of `segments` from `round`, or all its uploads if the rest must not be summed.
    fn remove_segments(&mut self, round: Round, segments: &BTreeSet<SegmentId>) {
        let (lost, kept): (Vec<_>, Vec<_>) =
            self.batches[&round].iter().cloned().partition(|batch| segments.contains(&batch.segment));
        if lost.is_empty() {
            return;
        }
        let (counters, kept_count) = (&self.summary.counters, summarize_batches(round, &kept).upload_count);
        let parameters = self.parameters.apply_changes(self.summary.extension.changes.parameters);
        let min_round_size = compute_min_round_size(&parameters, self.summary.extension.round_sizes.get_recent_size())
            .max(self.summary.extension_v5.libraries.get_min_round_size(round, &parameters));
        if round == counters.open_round {
            self.summary.counters.open_upload_count = kept_count;
        } else if round == counters.get_oldest_unpublished_round() {
            // The chain forgets the round's uploads, so only their base version can keep them out of a second sum.
            self.expire_uploads(round.get_output_version());
            return self.clear_round(round, |list| Loss::Round(Some(list)));
        } else if kept_count < min_round_size {
            return self.clear_round(round, Loss::Uploads);
        }
        self.record_loss(round, Loss::Uploads(summarize_batches(round, &lost)));
        self.batches.insert(round, kept);
        self.batches.retain(|_, batches| !batches.is_empty());
    }

    /// Seals the open round if it has uploads, which would stand out among those that are trained on replaced rows. It
    /// loses them if it lacks its minimum size.
    fn close_open_round(&mut self) {
        let (round, upload_count) = (self.summary.counters.open_round, self.summary.counters.open_upload_count);
        if upload_count == 0 {
            return;
        }
        match upload_count >= self.summary.get_min_round_size(self.parameters) {
            true => self.summary.extension.round_sizes.record_round(upload_count),
            false => self.clear_round(round, Loss::Uploads),
        }
        self.summary.counters.open_next_round();
    }

    /// Keeps every round. A lost block with uploads that a stopped worker reveals later is therefore still missing.
    fn abandon_agreements(&mut self, block: AckedBlock) {
        self.summary.extension_v5.min_agreement_height = self.record_lost_blocks(block);
    }

    /// Names the blocks up to `block` as lost in the next version, and returns the height at which the chain continues.
    fn record_lost_blocks(&mut self, block: AckedBlock) -> u64 {
        let (height, next_version) = (self.chain.get_height(), self.chain.get_next_version());
        let round = self.summary.counters.get_oldest_unpublished_round();
        self.record_loss(round, Loss::Blocks { height, next_version, acked_height: block.height });
        (block.height.max(self.chain.get_next_height()) / HEIGHT_STEP + 1) * HEIGHT_STEP
    }

    /// Returns the model of `blocks` if the chain continues from it.
    fn abandon_blocks(&mut self, LostBlocks { block, model, end_round }: &LostBlocks) -> Option<SignedModel> {
        let (height, next_version) = (self.chain.get_height(), self.chain.get_next_version());
        let later_model = (model.get_version() >= next_version).then(|| model.clone());
        let end_round = Round(end_round.0.max(self.summary.counters.open_round.0 + 1));
        let latest = later_model.as_ref().map(SignedModel::get_record);
        let latest = latest.or(self.chain.get_latest_version().map(|signed| &signed.record));
        self.discard_published_changes(latest);
        // An empty ledger cannot tell whether the deployment was upgraded, so the operators state their retention again.
        if self.summary.rules >= Rules::V5 && height == 0 && !self.parameters.options.has_retention() {
            self.summary.extension_v4.retention = None;
        }
        later_model.iter().for_each(|model| self.resume_from_model(model));
        self.summary.extension_v4.losses.min_height = self.record_lost_blocks(*block);
        let first_round = self.summary.counters.get_oldest_unpublished_round();
        for round in (first_round.0..end_round.0).map(Round) {
            self.record_loss(round, Loss::Round(None));
        }
        self.batches.clear();
        (self.summary.counters.open_round, self.summary.counters.open_upload_count) = (end_round, 0);
        self.expire_uploads(end_round.get_input_version());
        if self.summary.rules >= Rules::V5 {
            self.summary.extension_v5.libraries.forget_counts();
        }
        self.summary.extension_v4.losses.end_round = end_round;
        later_model
    }

    /// Ends the scheduled change and catalog update if the lost blocks have published them up to `latest`. Otherwise they stay,
    /// and a round that they already have is void of uploads. Before [`Rules::V5`] neither stays.
    fn discard_published_changes(&mut self, latest: Option<&VersionRecord>) {
        let Summary { rules, extension, extension_v4, .. } = &mut *self.summary;
        let own = self.chain.get_latest_version().map(|signed| &signed.record);
        let is_unpublished = |round: Round| latest.is_none_or(|record| record.version < round.get_output_version());
        let [own_count, latest_count] =
            [own, latest].map(|record| record.map_or(0, |record| record.changes.change_count));
        let keeps_change = extension.changes.scheduled.as_ref().is_some_and(|scheduled| {
            *rules >= Rules::V5 && own_count == latest_count && scheduled.round.is_none_or(is_unpublished)
        });
        if !keeps_change {
            (extension.changes.scheduled, extension_v4.later_parameters) = (None, None);
            extension.changes.parameters = latest.and_then(|record| record.changes.parameters);
        }
        extension_v4.catalog.scheduled.take_if(|(round, _)| *rules < Rules::V5 || !is_unpublished(*round));
        extension_v4.catalog.resume_from_record(latest.and_then(|record| record.catalog));
    }

    fn resume_from_model(&mut self, model: &SignedModel) {
        let (record, Summary { counters, extension, extension_v4, .. }) = (model.get_record(), &mut *self.summary);
        (counters.next_version, counters.record_hash) = (Version(record.version.0 + 1), record.compute_hash());
        extension.changes.count = extension.changes.count.max(record.changes.change_count);
        extension.round_sizes.record_round(record.list.upload_count);
        // A scheduled change is later than the record, and its retention is already in force.
        let parameters = record.changes.parameters.filter(|_| extension.changes.scheduled.is_none());
        if let Some((retention, parameters)) = extension_v4.retention.as_mut().zip(parameters) {
            retention.apply_options(parameters.options, self.parameters.max_staleness, &self.chain.state);
        }
        let losses = &mut extension_v4.losses;
        losses.first_listed_round = counters.get_oldest_unpublished_round();
        losses.unpublished.retain(|version, _| *version > record.version);
        losses.replacement.clear();
    }

    fn clear_round(&mut self, round: Round, create_loss: impl FnOnce(ListSummary) -> Loss) {
        let batches = self.batches.remove(&round).unwrap_or_default();
        self.record_loss(round, create_loss(summarize_batches(round, &batches)));
    }

    fn expire_uploads(&mut self, min_base_version: Version) {
        let current = &mut self.summary.extension_v3.min_base_version;
        *current = min_base_version.max(*current);
    }

    fn record_loss(&mut self, round: Round, loss: Loss) {
        self.summary.extension_v4.losses.unpublished.entry(round.get_output_version()).or_default().push(loss);
    }
}

fn summarize_batches(round: Round, batches: &[Arc<Batch>]) -> ListSummary {
    ListSummary::new(round, &Vec::from_iter(batches.iter().flat_map(|batch| &batch.uploads).map(|(id, _)| *id)))
}
