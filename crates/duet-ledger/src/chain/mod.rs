//! The state that the co-signed blocks produce. It is the same on both operators.

mod abandonment;
mod catalog;
mod changes;
mod checked_rows;
mod checkpoint;
mod devices;
mod execution;
mod expiry;
mod libraries;
mod losses;
mod quality;
mod retention;
mod round_size;
mod summary;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

pub use changes::ScheduledChange;
pub use checkpoint::Checkpoint;
use duet_protocol::{
    CosignedHeader, Deployment, DeviceId, Digest, ListSummary, NoiseContext, Round, SignedVersion, UploadId, Version,
    VersionRecord,
};
pub(crate) use execution::Delta;
pub use expiry::UploadStatus;
use retention::Retention;
pub(crate) use retention::RetentionRecord;
pub use retention::{InheritedRetention, RetainedModel, RetentionPolicy, RetentionState, SignedModel};
pub use round_size::{compute_min_round_size, compute_released_round_size};
pub(crate) use summary::Counters;

use crate::{AckedBlocks, Batch, Block, Manifest, Policy, Rules, SegmentId};

/// Each unpublished round costs every worker an accumulator of the size of the table.
pub const MAX_UNPUBLISHED_ROUNDS: u64 = 2;
/// A segment may be submitted during its own epoch and the next two.
pub const OPEN_EPOCH_COUNT: u64 = 3;

/// A round whose list is final and whose version is not yet published.
#[derive(Clone, Debug)]
pub struct SealedRound {
    /// The uploads, in order.
    pub list: Arc<Vec<UploadId>>,
    /// What the round's record will say about the list.
    pub summary: ListSummary,
}

/// A chain of co-signed blocks, reduced to the state that later blocks and the scheduler depend on.
#[derive(Clone)]
pub struct Chain {
    deployment: Arc<Deployment>,
    retention: Retention,
    state: Checkpoint,
    index: Index,
}

/// Lookup tables that are derived from a [`Checkpoint`].
#[derive(Clone, Default)]
struct Index {
    uploads: BTreeMap<Round, HashSet<UploadId>>,
    /// The devices of each unpublished round.
    devices: BTreeMap<Round, HashSet<DeviceId>>,
    sealed_rounds: BTreeMap<Round, SealedRound>,
    submitted_segments: BTreeMap<u64, HashSet<Digest>>,
    /// The last unpublished round that needs each segment.
    needed_segments: HashMap<SegmentId, Round>,
}

impl Chain {
    /// Returns a chain without blocks.
    pub fn new(deployment: Arc<Deployment>, policy: &Policy) -> Self {
        let retention = Retention::new(policy.legacy_retention, deployment.get_parameters().max_staleness);
        Self { deployment, retention, state: Checkpoint::default(), index: Index::default() }
    }

    /// Returns the deployment that the chain belongs to.
    pub fn get_deployment(&self) -> &Arc<Deployment> {
        &self.deployment
    }

    /// Returns the rules of the last block.
    pub fn get_rules(&self) -> Rules {
        self.state.summary.rules
    }

    /// Returns the whole state, whose history may be too long for one message. See [`Chain::export_checkpoint`].
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.state
    }

    /// Returns the last block's header.
    pub fn get_head(&self) -> Option<&CosignedHeader> {
        self.state.head.as_ref()
    }

    /// Returns the number of blocks.
    pub fn get_height(&self) -> u64 {
        self.state.get_height()
    }

    /// Returns the blocks by which this chain is told from an old copy or a fork.
    pub fn get_acked_blocks(&self) -> &AckedBlocks {
        &self.state.summary.extension_v3.acked_blocks
    }

    /// Returns the epoch that new segments name.
    pub fn get_epoch(&self) -> u64 {
        self.state.summary.counters.epoch
    }

    /// Returns the round that takes uploads. All earlier rounds are sealed.
    pub fn get_open_round(&self) -> Round {
        self.state.summary.counters.open_round
    }

    /// Returns the number of uploads in the open round.
    pub fn get_open_upload_count(&self) -> u32 {
        self.state.summary.counters.open_upload_count
    }

    /// Returns the fewest uploads with which the open round can be sealed.
    pub fn get_min_round_size(&self) -> u32 {
        self.state.summary.get_min_round_size(self.deployment.get_parameters())
    }

    /// Returns the size at which the open round is sealed if the blocks ask for `round_size`.
    pub fn clamp_round_size(&self, round_size: u32) -> u32 {
        self.state.summary.clamp_round_size(self.deployment.get_parameters(), round_size)
    }

    /// Returns whether `round` is unpublished and holds an upload that was listed under [`Rules::V1`].
    pub fn holds_legacy_uploads(&self, round: Round) -> bool {
        let summary = &self.state.summary;
        self.state.batches.contains_key(&round) && (summary.rules == Rules::V1 || round < summary.extension.legacy_end)
    }

    /// Returns whether `round` is unpublished and holds an upload that was listed before [`Rules::V4`], and so without a
    /// range check.
    pub fn holds_unchecked_uploads(&self, round: Round) -> bool {
        let summary = &self.state.summary;
        self.state.batches.contains_key(&round)
            && (summary.rules < Rules::V4 || round < summary.extension_v4.unchecked_end)
    }

    /// Returns what selects the noise of `round`, if it is sealed and unpublished. An upgrade does not change the result.
    pub fn get_noise_context(&self, round: Round) -> Option<NoiseContext> {
        let (summary, list) = (&self.state.summary, self.get_sealed_round(round)?.summary);
        let depends_on_list = summary.rules >= Rules::V3 && round >= summary.extension_v3.first_round;
        Some(NoiseContext { round, list_hash: depends_on_list.then_some(list.hash) })
    }

    /// Returns how many more uploads fit before a version must be published, if rounds are sealed at `round_size`.
    pub fn get_remaining_capacity(&self, round_size: u32) -> u64 {
        let round_count = MAX_UNPUBLISHED_ROUNDS.saturating_sub(self.index.sealed_rounds.len() as u64);
        let capacity = round_count * u64::from(self.clamp_round_size(round_size));
        // A round that already exceeds a lowered `round_size` is sealed by its next upload.
        capacity.saturating_sub(self.get_open_upload_count().into()).max(round_count)
    }

    /// Returns the first version that is not published.
    pub fn get_next_version(&self) -> Version {
        self.state.summary.counters.next_version
    }

    /// Returns the latest published version.
    pub fn get_latest_version(&self) -> Option<&Arc<SignedVersion>> {
        self.state.history.values().next_back()
    }

    /// Returns a published version whose record is retained.
    pub fn get_version(&self, version: Version) -> Option<&Arc<SignedVersion>> {
        self.state.history.get(&version)
    }

    /// Returns a round that is sealed and not published.
    pub fn get_sealed_round(&self, round: Round) -> Option<&SealedRound> {
        self.index.sealed_rounds.get(&round)
    }

    /// Returns the list of a sealed round, or of one of the latest `max_staleness` published rounds.
    pub fn get_list(&self, round: Round) -> Option<&Arc<Vec<UploadId>>> {
        self.get_sealed_round(round).map(|sealed| &sealed.list).or_else(|| self.state.lists.get(&round))
    }

    /// Returns the batches of each unpublished round that has any.
    pub fn get_batches(&self) -> &BTreeMap<Round, Vec<Arc<Batch>>> {
        &self.state.batches
    }

    /// Returns the record that the next version has if its shards have the hashes in `manifest`, or `None` if that
    /// cannot be the next version.
    pub fn derive_next_record(&self, manifest: &Manifest) -> Option<VersionRecord> {
        let parameters = self.deployment.get_parameters();
        let model_hash = manifest.compute_model_hash();
        let shard_count = self.get_next_geometry().get_shard_count() as usize;
        if manifest.shards.len() != shard_count || ![0, shard_count].contains(&manifest.serving_shards.len()) {
            return None;
        }
        if manifest.reversal_parts.keys().any(|&index| index as usize >= manifest.serving_shards.len()) {
            return None;
        }
        let version = self.get_next_version();
        let previous_hash = self.state.summary.counters.record_hash;
        let record = VersionRecord {
            version,
            previous_hash,
            list: ListSummary::default(),
            noise_contributions: None,
            model_hash,
            serving_hash: manifest.compute_serving_hash(),
            changes: self.derive_next_changes(manifest),
            gram_hash: manifest.compute_gram_hash(),
            losses: self.derive_next_losses(),
            catalog: self.derive_next_catalog(),
            quality: manifest.quality,
        };
        let Some(round) = version.get_source_round() else {
            return parameters.initial_model_hash.is_none_or(|expected| expected == model_hash).then_some(record);
        };
        let noise_context = self.get_noise_context(round)?;
        let list = self.get_sealed_round(round)?.summary;
        let has_noise = parameters.learning.noise.is_some() && list.upload_count > 0;
        let noise_contributions = has_noise.then(|| noise_context.derive_contributions(&self.deployment));
        Some(VersionRecord { list, noise_contributions, ..record })
    }

    /// Applies `block`, which was executed on this very state and which both operators signed in `head`.
    pub(crate) fn apply(&mut self, block: &Block, head: CosignedHeader) {
        assert_eq!((&block.header, block.header.height), (&head.header, self.get_next_height()));
        let delta = &block.delta;
        if let Some((record, manifest)) = &delta.publication {
            self.publish_version(SignedVersion { record: record.clone(), header: head.clone() }, manifest.clone());
        }
        let is_pruning_due = delta.publication.is_some()
            || delta.summary.counters.epoch != self.get_epoch()
            || delta.summary.get_retention() != self.state.summary.get_retention();
        self.state.head = Some(head);
        self.state.hour_marks.extend(delta.hour_mark);
        self.state.summary = delta.summary.clone();
        if let Some(devices) = &delta.published_devices {
            self.state.insert_devices(devices.clone());
        }
        for segment in &delta.segments {
            self.state.segments.entry(segment.epoch).or_default().push(segment.hash);
            self.index.submitted_segments.entry(segment.epoch).or_default().insert(segment.hash);
        }
        self.state.segments.retain(|epoch, _| delta.summary.counters.epoch_hashes.contains_key(epoch));
        self.index.submitted_segments.retain(|epoch, _| delta.summary.counters.epoch_hashes.contains_key(epoch));
        for (round, batch) in &delta.batches {
            self.state.batches.entry(*round).or_default().push(batch.clone());
        }
        if let Some(abandonment) = &delta.abandonment {
            return self.apply_abandonment(abandonment);
        }
        self.index.add_batches(&self.state, delta.batches.iter().map(|(round, batch)| (*round, batch)));
        if is_pruning_due {
            self.retention.prune_state(&mut self.state);
        }
    }

    /// Returns a chain with the verified `state`, which was stored with `record`.
    pub(crate) fn restore_checkpoint(&self, mut state: Checkpoint, record: RetentionRecord) -> Self {
        let mut retention = self.retention.restore_record(record);
        retention.prune_state(&mut state);
        let uploads = state.lists.iter().map(|(round, list)| (*round, list.iter().copied().collect()));
        let segments = state.segments.iter().map(|(epoch, hashes)| (*epoch, hashes.iter().copied().collect()));
        let mut index =
            Index { uploads: uploads.collect(), submitted_segments: segments.collect(), ..Index::default() };
        let batches = state.batches.iter().flat_map(|(round, batches)| batches.iter().map(|batch| (*round, batch)));
        index.add_batches(&state, batches);
        Self { deployment: self.deployment.clone(), retention, state, index }
    }

    /// Continues from a later, verified `checkpoint`, and keeps the history that it lacks.
    pub(crate) fn adopt_checkpoint(&mut self, mut checkpoint: Checkpoint) {
        if checkpoint.summary.rules >= Rules::V3 {
            // This chain's last block may have been voided, so the checkpoint alone decides on the versions that it
            // holds or has yet to publish. No block was voided under earlier rules.
            let next_version = checkpoint.summary.counters.next_version;
            let Checkpoint { history, manifests, operator_updates, .. } = &mut self.state;
            history.retain(|version, _| *version < next_version && !checkpoint.history.contains_key(version));
            manifests.retain(|version, _| *version < next_version && !checkpoint.manifests.contains_key(version));
            operator_updates
                .retain(|version, _| *version < next_version && !checkpoint.operator_updates.contains_key(version));
        }
        checkpoint.history.append(&mut self.state.history);
        checkpoint.manifests.append(&mut self.state.manifests);
        checkpoint.operator_updates.append(&mut self.state.operator_updates);
        *self = self.restore_checkpoint(checkpoint, self.get_retention_record().clone());
    }

    fn publish_version(&mut self, version: SignedVersion, manifest: Arc<Manifest>) {
        let number = version.record.version;
        let updates = self.list_next_updates();
        if !updates.is_empty() {
            self.state.operator_updates.insert(number, Arc::new(updates));
        }
        if let Some(round) = number.get_source_round() {
            let sealed = self.index.sealed_rounds.remove(&round).expect("only a sealed round is published");
            self.state.batches.remove(&round);
            self.index.devices.remove(&round);
            self.state.lists.insert(round, sealed.list);
            self.index.needed_segments.retain(|_, last_round| *last_round > round);
            let max_staleness = u64::from(self.deployment.get_parameters().max_staleness);
            self.state.lists.retain(|listed, _| listed.0 + max_staleness > round.0);
            self.index.uploads.retain(|listed, _| listed.0 + max_staleness > round.0);
        }
        self.state.history.insert(number, Arc::new(version));
        self.state.manifests.insert(number, manifest);
    }

    /// Returns whether a submission of `segment` is void now and for ever.
    fn is_closed(&self, segment: SegmentId) -> bool {
        segment.epoch.saturating_add(OPEN_EPOCH_COUNT) <= self.get_epoch()
            || self.index.submitted_segments.get(&segment.epoch).is_some_and(|hashes| hashes.contains(&segment.hash))
    }
}

impl Index {
    /// Indexes `batches`, which `state` already holds, and summarizes the rounds that are newly sealed.
    fn add_batches<'a>(&mut self, state: &Checkpoint, batches: impl Iterator<Item = (Round, &'a Arc<Batch>)>) {
        let open_round = state.summary.counters.open_round;
        for (round, batch) in batches {
            self.uploads.entry(round).or_default().extend(batch.uploads.iter().map(|(id, _)| *id));
            self.needed_segments.insert(batch.segment, round);
            self.devices.entry(round).or_default().extend(batch.uploads.iter().map(|(_, device)| *device));
        }
        for round in (state.summary.counters.get_oldest_unpublished_round().0..open_round.0).map(Round) {
            self.sealed_rounds.entry(round).or_insert_with(|| {
                let batches = state.batches.get(&round).into_iter().flatten();
                let list: Vec<UploadId> = batches.flat_map(|batch| &batch.uploads).map(|(id, _)| *id).collect();
                let summary = ListSummary::new(round, &list);
                SealedRound { list: Arc::new(list), summary }
            });
        }
    }
}
