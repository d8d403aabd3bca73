//! The chain's co-signed changes and operator updates: which are due, and which of their blobs are needed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::Rule;
use duet_protocol::{
    Digest, Geometry, MutableParameters, OperatorChanges, OperatorUpdate, ParameterOptions, Parameters, Party, Round,
    Signed, UpdateOrigin, Version,
};

use super::round_size::compute_min_round_size;
use super::summary::Summary;
use super::{Chain, OPEN_EPOCH_COUNT};
use crate::{
    Abandonment, Agreement, Approval, CatalogUpdate, CosignedChange, Endorsement, LedgerError, Manifest, Rules,
};

impl CosignedChange {
    /// Returns the options of a change that sets any part of the retention.
    pub(super) fn find_retention_options(&self) -> Option<ParameterOptions> {
        let Self::SetParameters(parameters) = self else { return None };
        Some(parameters.options).filter(ParameterOptions::has_retention)
    }
}

/// The part of the hashed state that co-signed changes produce.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct ChangeState {
    /// The number of agreed changes, `scheduled` included.
    pub(super) count: u64,
    /// The parameters of the open round, if they have ever been changed.
    pub(super) parameters: Option<MutableParameters>,
    pub(super) scheduled: Option<ScheduledChange>,
}

/// A change that both operators have agreed on, and whose round is not yet published.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ScheduledChange {
    /// The change.
    pub approval: Arc<Approval>,
    /// Its round, once that is sealed.
    pub round: Option<Round>,
}

impl Summary {
    pub(super) fn schedule_change(&mut self, approval: Arc<Approval>) {
        self.extension.changes.count += 1;
        match (&self.extension.changes.scheduled, &approval.change) {
            (Some(_), CosignedChange::SetParameters(parameters)) => {
                self.extension_v4.later_parameters = Some(*parameters)
            }
            _ => self.extension.changes.scheduled = Some(ScheduledChange { approval, round: None }),
        }
    }

    /// Returns the agreed parameters that await their round.
    pub(super) fn get_waiting_parameters(&self) -> Option<MutableParameters> {
        let scheduled = self.extension.changes.scheduled.as_ref().filter(|scheduled| scheduled.round.is_none())?;
        match scheduled.approval.change {
            CosignedChange::SetParameters(parameters) => self.extension_v4.later_parameters.or(Some(parameters)),
            _ => self.extension_v4.later_parameters,
        }
    }

    fn awaits_app_rule(&self) -> bool {
        self.rules >= Rules::V5
            && self.get_waiting_parameters().is_some_and(|changed| changed.rule == Rule::AppSupplied)
    }

    /// Gives the open round to the change that waits for one, unless the round has an upload or cannot be sealed yet.
    pub(super) fn seal_change_round(&mut self) {
        self.seal_catalog_round();
        if self.awaits_app_rule() && self.counters.open_upload_count > 0 {
            self.extension_v5.app_supplied_round = Some(self.counters.open_round);
        }
        let parameters = self.get_waiting_parameters();
        let Summary { rules, counters, extension, extension_v3, extension_v4, .. } = self;
        if let Some(ScheduledChange { round: round @ None, .. }) = &mut extension.changes.scheduled
            && counters.open_upload_count == 0
            && !counters.are_rounds_full()
        {
            *round = Some(counters.open_round);
            if *rules >= Rules::V3 {
                extension_v3.min_base_version = counters.open_round.get_output_version();
            }
            counters.open_next_round();
            extension.changes.parameters = parameters.or(extension.changes.parameters);
            extension_v4.later_parameters = None;
        }
    }
}

impl Chain {
    /// Returns the parameters of the open round.
    pub fn get_parameters(&self) -> Parameters {
        self.deployment.get_parameters().apply_changes(self.state.summary.extension.changes.parameters)
    }

    /// Returns the agreed parameters that await their round.
    pub fn get_waiting_parameters(&self) -> Option<MutableParameters> {
        self.state.summary.get_waiting_parameters()
    }

    /// Returns whether the open round takes an app's own updates, because a change to that rule waits for it. The app's phones
    /// may have no others with which to fill it. The differential-privacy mode takes none.
    pub fn awaits_app_rule(&self) -> bool {
        self.state.summary.awaits_app_rule() && self.deployment.get_parameters().learning.noise.is_none()
    }

    /// Returns whether `round` was open while [`Self::awaits_app_rule`] held, so that the guard must not judge its sums.
    pub fn holds_app_updates(&self, round: Round) -> bool {
        self.state.summary.extension_v5.app_supplied_round == Some(round)
            && self.deployment.get_parameters().learning.noise.is_none()
    }

    /// Returns the version that the latest change with a sealed round produces. No upload from before it enters a round.
    pub fn get_min_base_version(&self) -> Version {
        self.state.summary.extension_v3.min_base_version
    }

    /// Returns the parameters of the round that produces the next version.
    pub fn get_published_parameters(&self) -> Parameters {
        let changed = self.get_latest_version().and_then(|version| version.record.changes.parameters);
        self.deployment.get_parameters().apply_changes(changed)
    }

    /// Returns the geometry of the latest version, which is also that of every unpublished upload.
    pub fn get_geometry(&self) -> Geometry {
        self.get_published_parameters().get_geometry()
    }

    /// Returns the geometry of the next version. It differs from [`Self::get_geometry`] in the round of a growth.
    pub fn get_next_geometry(&self) -> Geometry {
        self.get_next_change().map_or_else(|| self.get_geometry(), |_| self.get_parameters().get_geometry())
    }

    /// Checks that `change` leaves room for a round of the minimum size, which a lower `max_round_size` would override.
    /// It must pass when an operator approves the change, and from [`Rules::V3`] on also when the change is agreed.
    pub fn check_max_round_size(&self, change: &CosignedChange) -> Result<(), LedgerError> {
        let CosignedChange::SetParameters(parameters) = change else { return Ok(()) };
        let parameters = self.deployment.get_parameters().apply_changes(Some(*parameters));
        // The open round is sealed before the change applies, unless it is empty.
        let open_size = match self.get_open_upload_count() {
            0 => 0,
            upload_count => upload_count.max(self.get_min_round_size()),
        };
        let recent_size = self.state.summary.extension.round_sizes.get_recent_size().max(open_size);
        let (min_round_size, max_round_size) =
            (compute_min_round_size(&parameters, recent_size), parameters.max_round_size);
        if max_round_size < min_round_size.min(self.get_parameters().max_round_size) {
            return Err(LedgerError::MaximumBelowMinimum { max_round_size, min_round_size });
        }
        Ok(())
    }

    /// Checks that `change` keeps the agreed geometry or has more rows, and that a growth does not join a restore, whose
    /// parts are cut for the earlier shards.
    fn check_geometry(&self, change: &CosignedChange) -> Result<(), LedgerError> {
        let CosignedChange::SetParameters(parameters) = change else { return Ok(()) };
        let get_geometry = |changed| self.deployment.get_parameters().apply_changes(changed).get_geometry();
        let agreed = get_geometry(self.get_waiting_parameters().or(self.state.summary.extension.changes.parameters));
        let requested = get_geometry(Some(*parameters));
        let has_restore = self.get_scheduled_change().is_some_and(|change| change.approval.get_update().is_some());
        match requested == agreed {
            true => Ok(()),
            false if requested.row_count <= agreed.row_count => Err(LedgerError::NoGrowth { agreed, requested }),
            false if has_restore => Err(LedgerError::GrowthDuringRestore),
            false => Ok(()),
        }
    }

    /// Returns the number of agreed changes, which is the sequence number of the next.
    pub fn get_change_count(&self) -> u64 {
        self.state.summary.extension.changes.count
    }

    /// Returns whether `approval` is of the next change, and so is neither used nor void.
    pub fn is_next_approval(&self, approval: &Approval) -> bool {
        match approval.get_abandonment() {
            Some(Abandonment::Blocks(blocks)) => !self.covers_block(blocks.block),
            _ => approval.sequence_number == self.get_change_count(),
        }
    }

    /// Returns the agreed change that is not yet published.
    pub fn get_scheduled_change(&self) -> Option<&ScheduledChange> {
        self.state.summary.extension.changes.scheduled.as_ref()
    }

    /// Returns the version that the latest change produces, or the oldest one whose list is in the chain if that is later.
    /// Both operators hold those records, and an upload from before the oldest is past `max_staleness` in any case.
    pub(super) fn find_recent_change_version(&self) -> Option<Version> {
        if let Some(round) = self.get_scheduled_change().and_then(|scheduled| scheduled.round) {
            return Some(round.get_output_version());
        }
        let change_count = self.get_latest_version()?.record.changes.change_count;
        let mut versions = self.state.lists.keys().filter_map(|round| self.get_version(round.get_output_version()));
        let first = versions.find(|version| change_count > 0 && version.record.changes.change_count == change_count)?;
        Some(first.record.version)
    }

    /// Returns the operator updates of the next version, in the order in which they are applied. They are final once its
    /// round is sealed.
    pub fn list_next_updates(&self) -> Vec<OperatorUpdate> {
        let restore = self.get_next_change().and_then(Approval::get_update);
        let catalog_update = self.get_next_catalog_update().map(CatalogUpdate::get_update);
        [self.get_due_reversal(), restore, catalog_update].into_iter().flatten().collect()
    }

    /// Returns whether the open round has no upload and follows a version with a reversal. It may then be sealed.
    pub fn has_reversal_only(&self) -> bool {
        let input_version = self.get_version(self.get_open_round().get_input_version());
        self.get_open_upload_count() == 0
            && input_version.is_some_and(|version| version.record.changes.next_reversal.is_some())
    }

    /// Returns whether `agreement` takes effect if it is in the next block, which has `rules`.
    pub(crate) fn accepts_agreement(&self, Agreement { approval, endorsement }: &Agreement, rules: Rules) -> bool {
        let is_in_turn = || match (&approval.change, self.get_scheduled_change()) {
            (CosignedChange::Abandon(abandonment), _) => {
                let min_rules = if self.abandons_only_agreements(abandonment) { Rules::V5 } else { Rules::V4 };
                rules >= min_rules && self.check_abandonment(abandonment).is_ok()
            }
            (CosignedChange::SetParameters(_), Some(scheduled)) => rules >= Rules::V4 && scheduled.round.is_none(),
            (_, scheduled) => scheduled.is_none() && self.get_latest_version().is_some(),
        };
        self.is_next_approval(approval)
            && (rules < Rules::V3 || self.check_max_round_size(&approval.change).is_ok())
            && self.check_geometry(&approval.change).is_ok()
            && self.check_quality_row(&approval.change).is_ok()
            && (self.get_retention_policy().is_some() || approval.change.find_retention_options().is_none())
            && self.is_endorsed(endorsement, approval.compute_hash())
            && is_in_turn()
    }

    /// Returns whether the helper has signed `endorsement` for `hash`, in an epoch that is still open.
    pub(super) fn is_endorsed(&self, endorsement: &Signed<Endorsement>, hash: Digest) -> bool {
        let key = &self.deployment.get_profile(Party::Helper).keys.identity;
        endorsement.value.epoch.saturating_add(OPEN_EPOCH_COUNT) > self.get_epoch()
            && endorsement.value.approval_hash == hash
            && endorsement.verify(key, self.deployment.get_id()).is_ok()
    }

    /// Returns the error that an administrator gets for `approval`.
    pub fn check_approval(&self, approval: &Approval) -> Result<(), LedgerError> {
        let (expected, actual) = (self.get_change_count(), approval.sequence_number);
        if actual != expected && !approval.abandons_blocks() {
            return Err(LedgerError::StaleApproval { expected, actual });
        }
        if let CosignedChange::SetParameters(parameters) = approval.change {
            self.deployment.get_parameters().validate_changes(parameters)?;
        }
        self.check_change(&approval.change)
    }

    /// Returns why `change` cannot be agreed in the present state, which may differ from that at its approval.
    pub fn check_change(&self, change: &CosignedChange) -> Result<(), LedgerError> {
        match change {
            CosignedChange::Abandon(abandonment) => self.check_abandonment(abandonment),
            _ => {
                self.check_quality_row(change)?;
                self.check_geometry(change).and_then(|()| self.check_max_round_size(change))
            }
        }
    }

    /// Returns what the record of the next version says about the operators' changes, if it has `manifest`.
    pub(super) fn derive_next_changes(&self, manifest: &Manifest) -> OperatorChanges {
        let previous = self.get_latest_version().map(|version| version.record.changes.clone()).unwrap_or_default();
        let approval = self.get_next_change();
        let compute_hash = |update: OperatorUpdate| update.compute_hash();
        OperatorChanges {
            change_count: previous.change_count + u64::from(approval.is_some()),
            parameters: self.derive_next_parameters(),
            reversal: previous.next_reversal,
            restore: approval.and_then(Approval::get_update).map(compute_hash),
            next_reversal: manifest.get_reversal(self.get_next_version()).map(compute_hash),
        }
    }

    /// Returns the changed parameters in the record of the next version.
    pub(super) fn derive_next_parameters(&self) -> Option<MutableParameters> {
        let previous = self.get_latest_version().and_then(|version| version.record.changes.parameters);
        let changed = self.get_next_change().map_or(previous, |_| self.state.summary.extension.changes.parameters);
        changed.or_else(|| self.find_restated_parameters())
    }

    /// Returns the operator updates that are certain to be applied and not yet published.
    pub(super) fn list_pending_updates(&self) -> impl Iterator<Item = OperatorUpdate> + use<> {
        let restore = self.get_scheduled_change().and_then(|scheduled| scheduled.approval.get_update());
        let catalog_update = self.get_scheduled_catalog_update().map(|(_, update)| update.get_update());
        [self.get_due_reversal(), restore, catalog_update].into_iter().flatten()
    }

    /// Returns whether no version in `kept` needs the part. See [`Chain::is_garbage`].
    pub(super) fn is_update_part_garbage(
        &self,
        kept: &super::retention::KeptVersions,
        origin: UpdateOrigin,
        index: u32,
        hash: Digest,
    ) -> bool {
        let pending_parts = match origin {
            UpdateOrigin::Reversal(version) if version >= self.get_next_version() => return false,
            UpdateOrigin::Restore(number) if number >= self.get_change_count() => return false,
            UpdateOrigin::Catalog(number) if number >= self.get_catalog_update_count() => return false,
            UpdateOrigin::Catalog(number) => self
                .get_scheduled_catalog_update()
                .and_then(|(_, update)| (update.sequence_number == number).then_some(&update.parts)),
            UpdateOrigin::Restore(number) if self.get_replacement().get(&index) == Some(&(number, hash)) => {
                return false;
            }
            UpdateOrigin::Reversal(version) if self.is_reversal_unknown(version) => return false,
            UpdateOrigin::Reversal(version) => self
                .state
                .manifests
                .get(&version)
                .filter(|_| kept.keeps_model(version))
                .map(|manifest| &manifest.reversal_parts),
            UpdateOrigin::Restore(number) => match self.get_scheduled_change().map(|scheduled| &*scheduled.approval) {
                Some(Approval { sequence_number, change: CosignedChange::Restore { parts, .. } }) => {
                    (*sequence_number == number).then_some(parts)
                }
                _ => None,
            },
        };
        let kept_updates = self.state.operator_updates.range(kept.find_first_updated_version(&self.state)..);
        let mut applied = kept_updates.rev().flat_map(|(_, updates)| updates.iter());
        let parts = pending_parts.or_else(|| Some(&applied.find(|update| update.origin == origin)?.parts));
        parts.is_none_or(|parts| parts.get(&index) != Some(&hash))
    }

    fn get_due_reversal(&self) -> Option<OperatorUpdate> {
        let (&version, manifest) = self.state.manifests.last_key_value()?;
        manifest.get_reversal(version)
    }

    /// Returns the change whose round produces the next version.
    fn get_next_change(&self) -> Option<&Approval> {
        let scheduled = self.get_scheduled_change()?;
        (scheduled.round?.get_output_version() == self.get_next_version()).then_some(&scheduled.approval)
    }
}
