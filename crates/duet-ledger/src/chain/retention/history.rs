//! The signed records and manifests of retained versions, and how a ledger that lacks some copies them from another.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Deployment, OperatorUpdate, SignedVersion, Version};

use crate::{Chain, Checkpoint, LedgerError, Manifest};

/// The latest records in an exported checkpoint, and the records in a backfill. They take about 25 ms to verify, and are
/// more than the largest `max_staleness`.
const RECORDS_PER_MESSAGE: usize = 256;
/// The manifests in a backfill. One has 64 bytes for each shard, or 125 KB for 2,000,000 rows. At most 64
/// other versions have operator updates, with up to 36 bytes for each shard.
const MODELS_PER_MESSAGE: usize = 16;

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

    /// Returns the record, which [`Self::verify_manifest`] verifies.
    pub fn get_record(&self) -> &duet_protocol::VersionRecord {
        &self.signed.record
    }

    /// Adds the verified record and manifest to `state`.
    pub(in crate::chain) fn insert_into(&self, state: &mut Checkpoint) {
        state.history.insert(self.get_version(), self.signed.clone());
        state.manifests.extend(self.manifest.clone().map(|manifest| (self.get_version(), manifest)));
    }

    /// Returns the manifest, if both operators have signed a record that commits to it.
    pub fn verify_manifest(&self, deployment: &Deployment) -> Result<&Arc<Manifest>, LedgerError> {
        let record = self.signed.verify(deployment)?;
        let manifest = self.manifest.as_ref().filter(|manifest| manifest.matches(record));
        manifest.ok_or(LedgerError::ManifestMismatch(record.version))
    }
}

impl Chain {
    /// Returns the state for the other operator to adopt. It has only the latest records and those of retained models
    /// and operator updates, so that its size does not depend on the retention of lists.
    pub fn export_checkpoint(&self) -> Checkpoint {
        let Checkpoint {
            head,
            summary,
            devices,
            batches,
            segments,
            lists,
            hour_marks,
            history,
            manifests,
            operator_updates,
        } = &self.state;
        let versions =
            history.keys().rev().take(RECORDS_PER_MESSAGE).chain(manifests.keys()).chain(operator_updates.keys());
        Checkpoint {
            head: head.clone(),
            summary: summary.clone(),
            devices: devices.clone(),
            batches: batches.clone(),
            segments: segments.clone(),
            lists: lists.clone(),
            hour_marks: hour_marks.clone(),
            history: versions.map(|version| (*version, history[version].clone())).collect(),
            manifests: manifests.clone(),
            operator_updates: operator_updates.clone(),
        }
    }

    /// Returns the latest run of versions before `end` whose records are retained and that the chain lacks.
    pub fn find_missing_records(&self, end: Version) -> Option<Range<Version>> {
        let versions = self.get_listed_versions();
        let mut end = end.clamp(versions.start, versions.end);
        for (&version, _) in self.state.history.range(versions.start..end).rev() {
            if version.0 + 1 < end.0 {
                return Some(Version(version.0 + 1)..end);
            }
            end = version;
        }
        (versions.start < end).then_some(versions.start..end)
    }

    /// Returns the version from which every record is held.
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

    /// Returns the versions whose manifests or operator updates the chain holds, without those of which it lacks a
    /// retained one.
    pub fn list_complete_versions(&self) -> BTreeSet<Version> {
        let state = &self.state;
        let is_complete = |version: &Version| {
            (state.manifests.contains_key(version) || !self.is_model_retained(*version))
                && !self.lacks_operator_updates(*version)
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
                && (operator_updates.is_empty() || record.lists_updates(operator_updates));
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
}
