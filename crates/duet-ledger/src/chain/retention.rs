//! Which published versions an operator keeps, and so which blobs are required and which are garbage.
//!
//! A blob is garbage because of the co-signed state and the operators' policies, never because its record is absent.
//! A checkpoint that omits records therefore deletes nothing.
//!
//! The primary logs its policy, so every replica and every replay deletes the same versions. A later policy applies only
//! to what the earlier ones have kept.
//!
//! An operator lists and serves the versions that it *keeps*, and stores those that it *holds*: the ones that either
//! operator keeps. So every blob has copies at both, and either ledger can replace the other after a restore or a recovery.
//! An operator reports only what it keeps, because neither would ever delete what the other holds.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Deployment, Digest, OperatorUpdate, Round, SignedVersion, Version};

use super::{Chain, Checkpoint};
use crate::time::HOURS_PER_DAY;
use crate::{BlobId, LedgerError, Manifest, RetentionPolicy};

/// Phones fetch the latest version and the one before it.
const SERVED_VERSION_COUNT: u64 = 2;
/// The latest records in an exported checkpoint, and the records in a backfill. They take about 25 ms to verify, and are
/// more than the largest `max_staleness`.
const RECORDS_PER_MESSAGE: usize = 256;
/// The manifests in a backfill. One has 64 bytes for each shard, or 125 KB for 2,000,000 rows. At most
/// [`RETAINED_UPDATE_ROUND_COUNT`] other versions have operator updates, with up to 36 bytes for each shard.
const MODELS_PER_MESSAGE: usize = 16;
/// The number of latest rounds with operator updates whose parts are kept. Hostile phones can cause a part for each shard
/// in every round, which would be too many files to keep for as long as the lists.
const RETAINED_UPDATE_ROUND_COUNT: usize = 64;

/// A published version whose model is retained.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RetainedModel {
    /// The version.
    pub version: Version,
    /// The hours of the ledger's time that have begun since its publication, unless that was under the first rules.
    pub age_hours: Option<u64>,
    /// Whether this operator's running workers lack one of its blobs. The primary sets it, because the ledger cannot tell.
    pub is_incomplete: bool,
}

/// The record of a published version, with the hashes of its retained rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedModel {
    signed: Arc<SignedVersion>,
    /// It is `None` if only the operator updates are retained.
    manifest: Option<Arc<Manifest>>,
    /// It is empty if the version has none, or they are not included.
    operator_updates: Arc<Vec<OperatorUpdate>>,
}

impl SignedModel {
    /// Returns a model without operator updates.
    pub fn new(signed: Arc<SignedVersion>, manifest: Arc<Manifest>) -> Self {
        Self { signed, manifest: Some(manifest), operator_updates: Arc::default() }
    }

    /// Returns the version in the record.
    pub fn get_version(&self) -> Version {
        self.signed.record.version
    }

    /// Returns the manifest, if both operators have signed a record that commits to it.
    pub fn verify_manifest(&self, deployment: &Deployment) -> Result<&Arc<Manifest>, LedgerError> {
        let record = self.signed.verify(deployment)?;
        let manifest = self.manifest.as_ref().filter(|manifest| manifest.matches(record));
        manifest.ok_or(LedgerError::ManifestMismatch(record.version))
    }
}

/// Retained versions that neither operator stores, because they were lost, or deleted under a policy that was not logged.
/// They are neither listed nor required. They are not garbage either, so a copy that returns makes them count again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct MissingVersions {
    /// The lists of the versions before this one are missing.
    pub list_end: Version,
    /// The versions whose models lack an intact copy of a shard, or of a part of their reversal.
    pub models: BTreeSet<Version>,
}

/// An operator's decision not to store old versions that only the other operator keeps. The default evicts nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Eviction {
    /// The disks have no room for the earlier of those versions.
    pub end: Version,
    /// The number of active workers whose disks had no room.
    pub worker_count: u32,
    /// Whether more workers have become active, so that nothing is evicted unless the disks fill again.
    pub is_suspended: bool,
}

impl Eviction {
    /// Returns the version before which blobs are evicted, which is 0 during a suspension.
    pub fn get_effective_end(&self) -> Version {
        if self.is_suspended { Version(0) } else { self.end }
    }
}

/// What the log has established about retention. A snapshot stores it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetentionRecord {
    /// The last logged policy. Formats 1 and 2 logged none.
    policy: Option<RetentionPolicy>,
    /// Only the lists of earlier versions may have been deleted without a record in this log: by an earlier release, or
    /// during the blocks that an adoption skipped.
    unconfirmed_list_end: Version,
    /// What the logged policies have kept. It only shrinks.
    kept: KeptVersions,
    missing: MissingVersions,
    /// The other operator's last report. Before its first, it may keep any version.
    peer_kept: Option<KeptVersions>,
    eviction: Eviction,
    /// The next version when `eviction` was set.
    eviction_version: Version,
}

/// The versions that an operator retains, which include all future ones. The set only shrinks, so an
/// earlier value covers every later one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct KeptVersions {
    /// The oldest version whose list is kept.
    first_listed_version: Version,
    /// The oldest of the `retained_models` latest versions.
    first_recent_version: Version,
    /// The hourly and the daily versions.
    periodic_versions: BTreeSet<Version>,
}

impl KeptVersions {
    fn keeps_model(&self, version: Version) -> bool {
        version >= self.first_recent_version || self.periodic_versions.contains(&version)
    }

    /// Returns the oldest version whose operator updates in `state` are kept.
    pub(super) fn find_first_updated_version(&self, state: &Checkpoint) -> Version {
        let oldest_updated = state.operator_updates.keys().nth_back(RETAINED_UPDATE_ROUND_COUNT - 1);
        self.first_listed_version.max(oldest_updated.copied().unwrap_or_default()).min(self.first_recent_version)
    }

    fn unite_with(&self, other: &Self) -> Self {
        Self {
            first_listed_version: self.first_listed_version.min(other.first_listed_version),
            first_recent_version: self.first_recent_version.min(other.first_recent_version),
            periodic_versions: &self.periodic_versions | &other.periodic_versions,
        }
    }

    fn intersect_with(&self, other: &Self) -> Self {
        let candidates = self.periodic_versions.union(&other.periodic_versions).copied();
        Self {
            first_listed_version: self.first_listed_version.max(other.first_listed_version),
            first_recent_version: self.first_recent_version.max(other.first_recent_version),
            periodic_versions: candidates
                .filter(|version| self.keeps_model(*version) && other.keeps_model(*version))
                .collect(),
        }
    }
}

/// A policy, and what it keeps of the current state.
#[derive(Clone)]
pub(super) struct Retention {
    /// This coordinator's own policy, which applies until one is logged.
    initial_policy: RetentionPolicy,
    max_staleness: u32,
    record: RetentionRecord,
    /// The subset of `record.kept` that the policy keeps of the current state.
    kept: KeptVersions,
    /// The union of `kept` and `record.peer_kept`. The blobs of all other versions are garbage.
    held: KeptVersions,
    /// `held` without the evicted versions.
    stored: KeptVersions,
}

impl Retention {
    pub(super) fn new(initial_policy: RetentionPolicy, max_staleness: u32) -> Self {
        let (record, kept, held, stored) = Default::default();
        Self { initial_policy, max_staleness, record, kept, held, stored }
    }

    /// Returns this coordinator's retention for a state that was stored with `record`.
    pub(super) fn restore_record(&self, record: RetentionRecord) -> Self {
        Self { record, ..Self::new(self.initial_policy, self.max_staleness) }
    }

    /// Selects what to keep of `state`, and removes what neither operator keeps. Its cost does not grow with the number
    /// of records that stay.
    pub(super) fn prune_state(&mut self, state: &mut Checkpoint) {
        self.kept = self.select_versions(state).intersect_with(&self.record.kept);
        let peer_kept = self.record.peer_kept.clone().unwrap_or_default();
        let end = self.get_eviction(state).get_effective_end();
        let unevicted = KeptVersions { first_listed_version: end, first_recent_version: end, ..Default::default() };
        self.held = self.kept.unite_with(&peer_kept);
        self.stored = self.kept.unite_with(&peer_kept.intersect_with(&unevicted));
        state.manifests.retain(|version, _| self.held.keeps_model(*version));
        let first_updated = self.held.find_first_updated_version(state);
        state.operator_updates.retain(|version, _| *version >= first_updated);
        let is_unreferenced = |version: &Version, _: &mut _| {
            !state.manifests.contains_key(version) && !state.operator_updates.contains_key(version)
        };
        state.history.extract_if(..self.held.first_listed_version, is_unreferenced).for_each(drop);
    }

    /// After an eviction, each new version displaces the oldest, so that the disks do not fill again.
    fn get_eviction(&self, state: &Checkpoint) -> Eviction {
        let new_version_count = state.summary.counters.next_version.0.saturating_sub(self.record.eviction_version.0);
        let end = match self.record.eviction.end {
            Version(0) => Version(0),
            Version(end) => Version(end.saturating_add(new_version_count)),
        };
        Eviction { end, ..self.record.eviction }
    }

    /// Returns the versions whose blobs must have copies. Before the other operator's first report, `stored` includes
    /// versions that both have deleted.
    fn get_required_versions(&self) -> &KeptVersions {
        if self.record.peer_kept.is_some() { &self.stored } else { &self.kept }
    }

    /// Returns what the policy alone keeps of `state`.
    fn select_versions(&self, state: &Checkpoint) -> KeptVersions {
        let policy = self.record.policy.unwrap_or(self.initial_policy);
        let retained_models = policy.retained_models.max(SERVED_VERSION_COUNT);
        let retained_lists = policy.retained_lists.max(retained_models).max(u64::from(self.max_staleness) + 1);
        let next_version = state.summary.counters.next_version;
        let days = state.hour_marks.chunk_by(|left, right| left.hour / HOURS_PER_DAY == right.hour / HOURS_PER_DAY);
        let daily_marks = days.rev().take(policy.retained_daily_models as usize).map(|marks| &marks[0]);
        let hourly_marks = state.hour_marks.iter().rev().take(policy.retained_hourly_models as usize);
        KeptVersions {
            first_listed_version: Version(next_version.0.saturating_sub(retained_lists))
                .min(Self::find_first_unexpired_version(state, policy.retained_list_days)),
            first_recent_version: Version(next_version.0.saturating_sub(retained_models)),
            periodic_versions: daily_marks.chain(hourly_marks).map(|mark| mark.version).collect(),
        }
    }

    /// Returns a version whose predecessors were all published at least `retained_list_days` ago.
    fn find_first_unexpired_version(state: &Checkpoint, retained_list_days: u32) -> Version {
        let hour_count = u64::from(retained_list_days) * HOURS_PER_DAY;
        if hour_count == 0 {
            return state.summary.counters.next_version;
        }
        let hour = state.summary.counters.get_hour();
        let expired_count = state.hour_marks.partition_point(|mark| mark.hour + hour_count < hour);
        state.hour_marks[..expired_count].last().map_or(Version(0), |mark| mark.version)
    }
}

impl Chain {
    /// Returns the last policy that was logged.
    pub fn get_retention_policy(&self) -> Option<RetentionPolicy> {
        self.retention.record.policy
    }

    /// Returns the versions that this operator keeps.
    pub fn get_kept_versions(&self) -> &KeptVersions {
        &self.retention.kept
    }

    /// Returns the versions that were last logged as kept by the other operator.
    pub fn get_peer_kept_versions(&self) -> Option<&KeptVersions> {
        self.retention.record.peer_kept.as_ref()
    }

    /// Returns the manifest of a published version whose model is retained.
    pub fn get_manifest(&self, version: Version) -> Option<&Arc<Manifest>> {
        self.find_manifest(&self.retention.kept, version)
    }

    /// Returns the operator updates that produced the published `version`, if it has any and they are retained.
    pub fn get_operator_updates(&self, version: Version) -> Option<&Arc<Vec<OperatorUpdate>>> {
        self.find_operator_updates(&self.retention.kept, version)
    }

    /// Returns the versions that were last logged as missing.
    pub fn get_missing_versions(&self) -> &MissingVersions {
        &self.retention.record.missing
    }

    /// Returns the versions whose lists, and those whose models, may be declared missing. A phone gets a final answer for
    /// a missing list, so those are only the ones that may have been deleted without a record, or are not served.
    pub fn list_missing_candidates(&self) -> (Range<Version>, impl Iterator<Item = Version>) {
        let (required, unconfirmed) = (self.retention.get_required_versions(), self.get_unconfirmed_lists());
        let models = self.list_manifests(required, Version(0)..self.get_first_served_version());
        (required.first_listed_version..unconfirmed.start.max(unconfirmed.end), models.map(|(version, _)| version))
    }

    /// Returns the versions whose lists this operator keeps, but may have deleted without a record.
    pub fn get_unconfirmed_lists(&self) -> Range<Version> {
        let Retention { record, kept, max_staleness, .. } = &self.retention;
        let first_needed = Version(self.get_next_version().0.saturating_sub(u64::from(*max_staleness) + 1));
        kept.first_listed_version..record.unconfirmed_list_end.min(first_needed)
    }

    /// Returns the manifest of a published version whose model either operator retains.
    pub fn get_held_manifest(&self, version: Version) -> Option<&Arc<Manifest>> {
        self.state.manifests.get(&version)
    }

    /// Returns the published versions whose models are retained, oldest first.
    pub fn list_retained_models(&self) -> impl Iterator<Item = RetainedModel> {
        let (marks, hour) = (&self.state.hour_marks, self.state.summary.counters.get_hour());
        let versions =
            self.list_manifests(&self.retention.kept, Version(0)..self.get_next_version()).map(|(version, _)| version);
        versions.filter(|version| !self.is_model_missing(*version)).map(move |version| {
            let mark = marks[..marks.partition_point(|mark| mark.version <= version)].last();
            RetainedModel { version, age_hours: mark.map(|mark| hour - mark.hour), is_incomplete: false }
        })
    }

    /// Returns the published versions whose records and lists are kept. An adoption leaves gaps in their records.
    pub fn get_listed_versions(&self) -> Range<Version> {
        self.retention.kept.first_listed_version.max(self.get_missing_versions().list_end)..self.get_next_version()
    }

    /// Returns the version before which this operator requires nothing that only the other operator keeps.
    pub fn get_eviction_end(&self) -> Version {
        self.get_eviction().get_effective_end()
    }

    /// Returns the last logged eviction, with its end advanced by each later publication.
    pub fn get_eviction(&self) -> Eviction {
        self.retention.get_eviction(&self.state)
    }

    /// Returns the smallest range of all versions whose lists or models are stored only for the other operator.
    pub fn find_evictable_versions(&self) -> Option<Range<Version>> {
        let Retention { kept, stored, .. } = &self.retention;
        let mut lists = (stored.first_listed_version.0..kept.first_listed_version.0).map(Version);
        let models = self.list_manifests(stored, Version(0)..kept.first_recent_version).map(|(version, _)| version);
        let models = models.filter(|version| !kept.keeps_model(*version));
        let versions = BTreeSet::from_iter(models.chain(lists.next()).chain(lists.next_back()));
        Some(*versions.first()?..Version(versions.last()?.0 + 1))
    }

    /// Returns the number of blobs for which [`Chain::is_evicted`] holds, without those of missing versions.
    pub fn count_evicted_blobs(&self) -> u64 {
        let Retention { held, stored, .. } = &self.retention;
        // Version 0 has no list.
        let first_list = held.first_listed_version.max(self.get_missing_versions().list_end).max(Version(1));
        let is_evicted = |version: Version| !stored.keeps_model(version) && !self.is_model_missing(version);
        let manifests = self.state.manifests.iter().filter(|(version, _)| is_evicted(**version));
        let shard_count: usize = manifests.clone().map(|(_, manifest)| manifest.shards.len()).sum();
        let reversals = Vec::from_iter(manifests.filter_map(|(version, manifest)| manifest.get_reversal(*version)));
        let updates = self.state.operator_updates.range(..stored.find_first_updated_version(&self.state));
        let updates = updates.filter(|(version, _)| !self.are_updates_missing(**version));
        let parts =
            updates.flat_map(|(_, updates)| updates.iter()).chain(&reversals).flat_map(BlobId::list_update_parts);
        let part_count = BTreeSet::from_iter(parts.filter(|part| self.is_evicted(part))).len();
        stored.first_listed_version.0.saturating_sub(first_list.0) + (shard_count + part_count) as u64
    }

    /// Returns the oldest version whose list or model is required.
    pub fn find_first_required_version(&self) -> Version {
        let manifests =
            self.list_manifests(self.retention.get_required_versions(), Version(0)..self.get_first_required_list());
        let first_model = manifests.map(|(version, _)| version).find(|version| !self.is_model_missing(*version));
        first_model.unwrap_or(self.get_first_required_list())
    }

    /// Returns every blob that the chain depends on.
    pub fn list_required_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.list_active_blobs().chain(self.list_archived_blobs(Version(0)..self.get_next_version()))
    }

    /// Returns the required blobs that rounds and fetches use, the irreplaceable ones first.
    pub fn list_active_blobs(&self) -> impl Iterator<Item = BlobId> {
        let sealed_lists =
            self.index.sealed_rounds.iter().map(|(&round, sealed)| BlobId::List { round, hash: sealed.summary.hash });
        let served = self.state.manifests.range(self.get_first_served_version()..).rev();
        let shards = served.clone().flat_map(|(&version, manifest)| BlobId::list_shards(version, &manifest.shards));
        let segments = self.state.batches.values().flatten().map(|batch| BlobId::Segment(batch.segment));
        let serving_shards = served.flat_map(|(&version, manifest)| manifest.list_serving_shards(version));
        let update_parts =
            self.list_pending_updates().flat_map(|update| Vec::from_iter(BlobId::list_update_parts(&update)));
        sealed_lists.chain(shards).chain(update_parts).chain(segments).chain(serving_shards)
    }

    /// Returns the other required blobs of `versions`: their lists and operator updates, and the shards of those that
    /// are no longer served. Those of all versions can be hundreds of thousands.
    pub fn list_archived_blobs(&self, versions: Range<Version>) -> impl Iterator<Item = BlobId> {
        let required = self.retention.get_required_versions();
        let first_listed_version = self.get_first_required_list();
        let first_updated_version = required.find_first_updated_version(&self.state);
        let updates = (self.state.operator_updates.range(versions.clone()))
            .filter(move |(version, _)| **version >= first_updated_version && !self.are_updates_missing(**version))
            .flat_map(|(_, updates)| updates.iter());
        // A model that is restored or exported needs its reversal. Those of the latest rounds are listed with their updates.
        let is_reversal_listed = |version: Version| {
            let successor = Version(version.0 + 1);
            successor == self.get_next_version() || self.find_operator_updates(required, successor).is_some()
        };
        let reversal_parts = (self.list_manifests(required, versions.clone()))
            .filter_map(move |(version, manifest)| {
                manifest
                    .get_reversal(version)
                    .filter(|_| !is_reversal_listed(version) && !self.is_model_missing(version))
            })
            .flat_map(|reversal| Vec::from_iter(BlobId::list_update_parts(&reversal)));
        let lists_and_shards = self.state.history.range(versions).rev().flat_map(move |(&version, signed)| {
            let round = version.get_source_round().filter(|_| version >= first_listed_version);
            let manifest = self
                .find_manifest(required, version)
                .filter(|_| version < self.get_first_served_version() && !self.is_model_missing(version));
            let shards = manifest.into_iter().flat_map(move |manifest| BlobId::list_shards(version, &manifest.shards));
            round.map(|round| BlobId::List { round, hash: signed.record.list.hash }).into_iter().chain(shards)
        });
        lists_and_shards.chain(updates.flat_map(BlobId::list_update_parts)).chain(reversal_parts)
    }

    /// Returns whether `blob` is not to be stored. No later state of the chain then uses or serves it, so it is safe to act
    /// on the answer of a coordinator that is out of date.
    pub fn is_garbage(&self, blob: &BlobId) -> bool {
        self.is_unused(&self.retention.held, blob)
    }

    /// Returns whether only the other operator keeps `blob`, and this one has no room for it. Its copies may be the last
    /// ones, so they are deleted only after the other operator has confirmed its own.
    pub fn is_evicted(&self, blob: &BlobId) -> bool {
        self.is_unused(&self.retention.stored, blob) && !self.is_garbage(blob)
    }

    /// Returns whether neither a round nor a version in `kept` uses `blob`.
    fn is_unused(&self, kept: &KeptVersions, blob: &BlobId) -> bool {
        let lacks_hash = |hashes: &[Digest], index: u32| hashes.get(index as usize) != Some(&blob.get_hash());
        match *blob {
            BlobId::Segment(segment) => self.is_closed(segment) && !self.index.needed_segments.contains_key(&segment),
            BlobId::Shard { version, index, .. } => {
                !kept.keeps_model(version)
                    || self.get_held_manifest(version).is_some_and(|manifest| lacks_hash(&manifest.shards, index))
            }
            BlobId::ServingShard { version, index, .. } => {
                version < self.get_first_served_version()
                    || self.get_manifest(version).is_some_and(|manifest| lacks_hash(&manifest.serving_shards, index))
            }
            BlobId::UpdatePart { origin, index, hash } => self.is_update_part_garbage(kept, origin, index, hash),
            BlobId::List { round, hash } => {
                let version = round.get_output_version();
                version < kept.first_listed_version
                    || self.get_version(version).is_some_and(|signed| signed.record.list.hash != hash)
            }
        }
    }

    /// Returns the state for the other operator to adopt. It has only the latest records and those of retained models
    /// and operator updates, so that its size does not depend on the retention of lists.
    pub fn export_checkpoint(&self) -> Checkpoint {
        let Checkpoint { head, summary, batches, segments, lists, hour_marks, history, manifests, operator_updates } =
            &self.state;
        let versions =
            history.keys().rev().take(RECORDS_PER_MESSAGE).chain(manifests.keys()).chain(operator_updates.keys());
        Checkpoint {
            head: head.clone(),
            summary: summary.clone(),
            batches: batches.clone(),
            segments: segments.clone(),
            lists: lists.clone(),
            hour_marks: hour_marks.clone(),
            history: versions.map(|version| (*version, history[version].clone())).collect(),
            manifests: manifests.clone(),
            operator_updates: operator_updates.clone(),
        }
    }

    /// Returns the latest run of versions before `end` whose records either operator keeps and the chain lacks.
    pub fn find_missing_records(&self, end: Version) -> Option<Range<Version>> {
        let mut versions = self.get_listed_versions();
        let peer_start = self.get_peer_kept_versions().map_or(Version(0), |kept| kept.first_listed_version);
        versions.start = versions.start.min(peer_start);
        let mut end = end.clamp(versions.start, versions.end);
        for (&version, _) in self.state.history.range(versions.start..end).rev() {
            if version.0 + 1 < end.0 {
                return Some(Version(version.0 + 1)..end);
            }
            end = version;
        }
        (versions.start < end).then_some(versions.start..end)
    }

    /// Returns the version from which either operator keeps every record.
    pub fn get_first_recorded_version(&self) -> Version {
        self.retention.held.first_listed_version
    }

    /// Returns the latest records in `versions`, newest first, as many as fit in a backfill.
    pub fn list_records(&self, versions: Range<Version>) -> Vec<Arc<SignedVersion>> {
        let records = self.state.history.range(versions.start.min(versions.end)..versions.end).rev();
        records.take(RECORDS_PER_MESSAGE).map(|(_, version)| version.clone()).collect()
    }

    pub(crate) fn check_records(&self, versions: &[Arc<SignedVersion>]) -> Result<(), LedgerError> {
        versions.iter().try_for_each(|version| match version.verify(&self.deployment)?.version {
            number if number < self.get_next_version() => Ok(()),
            number => Err(LedgerError::UnknownVersion(number)),
        })
    }

    /// Adds records that have passed [`Chain::check_records`].
    pub(crate) fn add_records(&mut self, versions: Vec<Arc<SignedVersion>>) {
        for version in versions {
            self.state.history.entry(version.record.version).or_insert(version);
        }
        self.retention.prune_state(&mut self.state);
    }

    /// Returns the versions whose manifests or operator updates the chain holds, without those of which it lacks one
    /// that either operator keeps.
    pub fn list_complete_versions(&self) -> BTreeSet<Version> {
        let (state, held) = (&self.state, &self.retention.held);
        let first_updated = held.find_first_updated_version(state);
        let is_complete = |version: &Version| {
            let needs_updates = *version >= first_updated && !state.history[version].record.changes.lists_updates(&[]);
            (state.manifests.contains_key(version) || !held.keeps_model(*version))
                && (state.operator_updates.contains_key(version) || !needs_updates)
        };
        state.manifests.keys().chain(state.operator_updates.keys()).copied().filter(is_complete).collect()
    }

    /// Returns the manifests and operator updates of the latest versions before `end` that are not in `known_versions`,
    /// newest first, as many as fit in a backfill.
    pub fn list_unknown_models(&self, end: Version, known_versions: &BTreeSet<Version>) -> Vec<SignedModel> {
        let Checkpoint { history, manifests, operator_updates, .. } = &self.state;
        let versions = BTreeSet::from_iter(manifests.keys().chain(operator_updates.keys()).copied());
        let unknown_versions = versions.range(..end).rev().filter(|version| !known_versions.contains(version));
        let first_omitted =
            unknown_versions.clone().filter(|version| manifests.contains_key(version)).nth(MODELS_PER_MESSAGE);
        let models =
            unknown_versions.take_while(|version| Some(*version) != first_omitted).map(|version| SignedModel {
                signed: history[version].clone(),
                manifest: manifests.get(version).cloned(),
                operator_updates: operator_updates.get(version).cloned().unwrap_or_default(),
            });
        models.collect()
    }

    pub(crate) fn check_models(&self, models: &[SignedModel]) -> Result<(), LedgerError> {
        models.iter().try_for_each(|SignedModel { signed, manifest, operator_updates }| {
            self.check_records(std::slice::from_ref(signed))?;
            // A record that the chain already holds is not replaced.
            let record = &self.get_version(signed.record.version).unwrap_or(signed).record;
            let is_valid = manifest.as_ref().is_none_or(|manifest| manifest.matches(record))
                && (operator_updates.is_empty() || record.changes.lists_updates(operator_updates));
            is_valid.then_some(()).ok_or(LedgerError::ManifestMismatch(record.version))
        })
    }

    /// Adds models that have passed [`Chain::check_models`].
    pub(crate) fn add_models(&mut self, models: Vec<SignedModel>) {
        for model in &models {
            let version = model.get_version();
            if let Some(manifest) = &model.manifest {
                self.state.manifests.entry(version).or_insert_with(|| manifest.clone());
            }
            if !model.operator_updates.is_empty() {
                self.state.operator_updates.entry(version).or_insert_with(|| model.operator_updates.clone());
            }
        }
        self.add_records(models.into_iter().map(|model| model.signed).collect());
    }

    /// Applies `policy` from now on, to what has been kept so far.
    pub(crate) fn set_retention_policy(&mut self, policy: RetentionPolicy) {
        if self.retention.record.policy.is_none() {
            self.reset_list_confirmation();
        }
        let Retention { record, kept, .. } = &mut self.retention;
        (record.policy, record.kept) = (Some(policy), kept.clone());
        self.retention.prune_state(&mut self.state);
    }

    /// Removes what neither this operator nor `peer_kept` keeps.
    pub(crate) fn set_peer_kept_versions(&mut self, peer_kept: KeptVersions) {
        self.retention.record.peer_kept = Some(peer_kept);
        self.retention.prune_state(&mut self.state);
    }

    pub(crate) fn set_eviction(&mut self, eviction: Eviction) {
        self.retention.record.eviction = eviction;
        self.retention.record.eviction_version = self.get_next_version();
        self.retention.prune_state(&mut self.state);
    }

    /// Records that the log does not show which lists of the published versions were deleted.
    pub(super) fn reset_list_confirmation(&mut self) {
        self.retention.record.unconfirmed_list_end = self.get_next_version();
    }

    /// Records that no list from version `start` on was deleted without a record, so that none can be missing.
    pub(crate) fn confirm_lists(&mut self, start: Version) {
        let record = &mut self.retention.record;
        record.unconfirmed_list_end = record.unconfirmed_list_end.min(start);
        record.missing.list_end = record.missing.list_end.min(start);
    }

    /// Replaces the missing versions with those of `missing` that [`Chain::list_missing_candidates`] allows.
    pub(crate) fn set_missing_versions(&mut self, missing: &MissingVersions) {
        let (lists, models) = self.list_missing_candidates();
        let models = models.filter(|version| missing.models.contains(version)).collect();
        self.retention.record.missing = MissingVersions { list_end: missing.list_end.min(lists.end), models };
    }

    pub(crate) fn get_retention_record(&self) -> &RetentionRecord {
        &self.retention.record
    }

    pub(super) fn find_manifest(&self, kept: &KeptVersions, version: Version) -> Option<&Arc<Manifest>> {
        self.get_held_manifest(version).filter(|_| kept.keeps_model(version))
    }

    fn find_operator_updates(&self, kept: &KeptVersions, version: Version) -> Option<&Arc<Vec<OperatorUpdate>>> {
        self.state.operator_updates.get(&version).filter(|_| version >= kept.find_first_updated_version(&self.state))
    }

    /// Returns the manifests of the models in both `kept` and `versions`.
    fn list_manifests(
        &self,
        kept: &KeptVersions,
        versions: Range<Version>,
    ) -> impl Iterator<Item = (Version, &Arc<Manifest>)> {
        let manifests = self.state.manifests.range(versions).map(|(version, manifest)| (*version, manifest));
        manifests.filter(|(version, _)| kept.keeps_model(*version))
    }

    fn get_first_required_list(&self) -> Version {
        self.retention.get_required_versions().first_listed_version.max(self.get_missing_versions().list_end)
    }

    fn is_model_missing(&self, version: Version) -> bool {
        self.get_missing_versions().models.contains(&version)
    }

    /// The operator updates of `version` are deleted with its list, unless they hold the reversal of a retained model.
    fn are_updates_missing(&self, version: Version) -> bool {
        let has_model = |round: Round| {
            let input_version = round.get_input_version();
            self.find_manifest(self.retention.get_required_versions(), input_version).is_some()
                && !self.is_model_missing(input_version)
        };
        version < self.get_missing_versions().list_end && !version.get_source_round().is_some_and(has_model)
    }

    fn get_first_served_version(&self) -> Version {
        Version(self.get_next_version().0.saturating_sub(SERVED_VERSION_COUNT))
    }
}
