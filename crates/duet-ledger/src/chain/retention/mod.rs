//! Which published versions are retained. Both operators store, list and serve the same ones.
//!
//! Only the co-signed state deletes a version. The absence of its record, its manifest or its files never does, so a
//! checkpoint that omits records deletes nothing, and a version whose holders are down is unavailable until they return.

mod blobs;
mod history;
mod legacy;
mod policy;
mod state;
mod versions;

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{OperatorUpdate, Version};
pub use history::SignedModel;
pub(crate) use legacy::RetentionRecord;
pub use policy::RetentionPolicy;
pub use state::{InheritedRetention, RetentionState};
pub(crate) use versions::KeptVersions;

use super::{Chain, Checkpoint};
use crate::Manifest;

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

/// The retained versions of the current state.
#[derive(Clone)]
pub(super) struct Retention {
    /// See [`Policy::legacy_retention`](crate::Policy::legacy_retention).
    configured_policy: Option<RetentionPolicy>,
    max_staleness: u32,
    legacy: RetentionRecord,
    /// The versions that are listed, and whose blobs must have copies.
    kept: KeptVersions,
    /// The blobs of all other versions are garbage. It equals `kept`, unless the operators have yet to co-sign their
    /// retention after an upgrade. Until then it also has what the other operator may keep.
    held: KeptVersions,
}

impl Retention {
    pub(super) fn new(configured_policy: Option<RetentionPolicy>, max_staleness: u32) -> Self {
        let (legacy, kept, held) = Default::default();
        Self { configured_policy, max_staleness, legacy, kept, held }
    }

    /// Returns this coordinator's retention for a state that was stored with `legacy`.
    pub(super) fn restore_record(&self, legacy: RetentionRecord) -> Self {
        Self { legacy, ..Self::new(self.configured_policy, self.max_staleness) }
    }

    /// Selects what to keep of `state`, and removes the rest. Its cost does not grow with the number of records that stay.
    pub(super) fn prune_state(&mut self, state: &mut Checkpoint) {
        self.kept = self.derive_state(state).select_versions(self.max_staleness, state);
        self.held = match state.summary.get_retention() {
            Some(_) => self.kept.clone(),
            None => self.kept.unite_with(&self.legacy.peer_kept),
        };
        state.manifests.retain(|version, _| self.held.keeps_model(*version));
        let first_updated = self.held.find_first_updated_version(state);
        state.operator_updates.retain(|version, _| *version >= first_updated);
        let is_unreferenced = |version: &Version, _: &mut _| {
            !state.manifests.contains_key(version) && !state.operator_updates.contains_key(version)
        };
        state.history.extract_if(..self.held.first_listed_version, is_unreferenced).for_each(drop);
    }

    fn derive_state(&self, state: &Checkpoint) -> RetentionState {
        match state.summary.get_retention() {
            Some(cosigned) => cosigned.clone(),
            None => self.legacy.derive_state(self.configured_policy, self.max_staleness, state),
        }
    }
}

impl Chain {
    /// Returns the co-signed retention. An upgraded chain has none before its block with an [`InheritedRetention`].
    pub fn get_retention_policy(&self) -> Option<RetentionPolicy> {
        self.state.summary.get_retention().map(|state| state.policy)
    }

    /// Returns the co-signed retention or, if there is none, this operator's part of an [`InheritedRetention`].
    pub fn derive_retention_state(&self) -> RetentionState {
        self.retention.derive_state(&self.state)
    }

    /// Returns the published versions whose records and lists are retained. An adoption leaves gaps in their records.
    /// The lists of all earlier versions are deleted for good.
    pub fn get_listed_versions(&self) -> Range<Version> {
        self.retention.kept.first_listed_version..self.get_next_version()
    }

    /// Returns whether `version` is published and its model is retained. Its manifest can still await the backfill.
    pub fn is_model_retained(&self, version: Version) -> bool {
        version < self.get_next_version() && self.retention.kept.keeps_model(version)
    }

    /// Returns the manifest of a published version whose model is retained.
    pub fn get_manifest(&self, version: Version) -> Option<&Arc<Manifest>> {
        self.state.manifests.get(&version).filter(|_| self.is_model_retained(version))
    }

    /// Returns the operator updates that produced the published `version`, if it has any and they are retained.
    pub fn get_operator_updates(&self, version: Version) -> Option<&Arc<Vec<OperatorUpdate>>> {
        let is_retained = |_: &_| version >= self.retention.kept.find_first_updated_version(&self.state);
        self.state.operator_updates.get(&version).filter(is_retained)
    }

    /// Returns whether `version` has retained operator updates that await the backfill.
    pub fn lacks_operator_updates(&self, version: Version) -> bool {
        version >= self.retention.kept.find_first_updated_version(&self.state)
            && !self.state.operator_updates.contains_key(&version)
            && self.get_version(version).is_some_and(|signed| !signed.record.lists_updates(&[]))
    }

    /// Returns the published versions whose models are retained, oldest first.
    pub fn list_retained_models(&self) -> impl Iterator<Item = RetainedModel> {
        let (marks, hour) = (&self.state.hour_marks, self.state.summary.counters.get_hour());
        self.list_manifests(Version(0)..self.get_next_version()).map(move |(version, _)| {
            let mark = marks[..marks.partition_point(|mark| mark.version <= version)].last();
            RetainedModel { version, age_hours: mark.map(|mark| hour - mark.hour), is_incomplete: false }
        })
    }

    pub(super) fn retains_any_version(&self, last: Version) -> bool {
        self.retention.kept.keeps_any_version(last)
    }

    pub(crate) fn get_retention_record(&self) -> &RetentionRecord {
        &self.retention.legacy
    }

    /// Replays the policy that a primary of release 0.4.0 logged. It applies to what the previous one has kept.
    pub(crate) fn replay_retention_policy(&mut self, policy: RetentionPolicy) {
        let Retention { legacy, max_staleness, .. } = &mut self.retention;
        if let Some(previous) = legacy.policy.replace(policy) {
            let kept = KeptVersions::select_versions(previous, *max_staleness, &self.state);
            legacy.undeleted = kept.intersect_with(&legacy.undeleted);
        }
        self.retention.prune_state(&mut self.state);
    }

    /// Replays an observation that a primary of release 0.4.0 logged.
    pub(crate) fn update_retention_record(&mut self, update: impl FnOnce(&mut RetentionRecord)) {
        update(&mut self.retention.legacy);
        self.retention.prune_state(&mut self.state);
    }

    /// Returns the manifests of the retained models in `versions`.
    fn list_manifests(&self, versions: Range<Version>) -> impl Iterator<Item = (Version, &Arc<Manifest>)> {
        let manifests = self.state.manifests.range(versions).map(|(version, manifest)| (*version, manifest));
        manifests.filter(|(version, _)| self.is_model_retained(*version))
    }
}
