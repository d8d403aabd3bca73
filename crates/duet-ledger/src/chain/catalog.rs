//! The chain's catalog updates: the limits that it enforces, and the round that applies each.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::RowAssignment;
use duet_protocol::{CatalogRecord, Error, Round, Version};

use super::Chain;
use super::summary::Summary;
use crate::time::{EPOCHS_PER_HOUR, HOURS_PER_DAY};
use crate::{AgreedCatalogUpdate, CatalogAgreement, CatalogUpdate, LedgerError};

/// An update can take a round without uploads, which also ages uploads and retained versions, and it replaces the index.
const MAX_DAILY_UPDATE_COUNT: usize = 240;
/// The removals in any 24 hours are at most the assigned rows divided by this.
const DAILY_REMOVAL_DIVISOR: u32 = 4;
/// At two updates a day, a repeated command finds its result for a month.
const RECENT_UPDATE_COUNT: usize = 64;

/// The part of the hashed state that catalog updates produce.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct CatalogState {
    /// The number of agreed updates, `scheduled` included.
    pub(super) count: u64,
    /// The agreed update that is not yet published, and its round.
    pub(super) scheduled: Option<(Round, Arc<CatalogUpdate>)>,
    /// The latest agreed updates, oldest first.
    recent: Arc<Vec<AgreedCatalogUpdate>>,
    /// The epoch and the number of removed rows of each update in the 24 hours up to the latest.
    usage: Arc<Vec<(u64, u32)>>,
}

impl CatalogState {
    /// Lets the recent removals be repeated, because an abandonment can lose the parts of an unpublished one.
    pub(super) fn forget_removals(&mut self) {
        Arc::make_mut(&mut self.recent).retain(|update| update.change.count_removed_rows() == 0);
    }

    /// Forgets the updates that are neither scheduled nor in the `published` record, because the blocks after it are abandoned.
    pub(super) fn resume_from_record(&mut self, published: Option<CatalogRecord>) {
        // The numbers of the forgotten updates are not used again, because workers can still hold their parts.
        self.count = self.count.max(published.map_or(0, |record| record.update_count));
        let last_version = published.map_or(Version(0), |record| record.last_version);
        let scheduled_round = self.scheduled.as_ref().map(|(round, _)| *round);
        Arc::make_mut(&mut self.recent).retain(|update| {
            update.round.get_output_version() <= last_version || Some(update.round) == scheduled_round
        });
    }
}

impl Summary {
    /// Gives `update` the open round.
    pub(super) fn schedule_catalog_update(&mut self, update: Arc<CatalogUpdate>) {
        let (&CatalogUpdate { input_hash, change, .. }, round) = (&*update, self.counters.open_round);
        let usage = self.list_catalog_usage().chain([(self.counters.epoch, change.count_removed_rows())]);
        let usage = Arc::new(usage.collect());
        let state = &mut self.extension_v4.catalog;
        let recent = Arc::make_mut(&mut state.recent);
        recent.push(AgreedCatalogUpdate { input_hash, change, round });
        recent.drain(..recent.len().saturating_sub(RECENT_UPDATE_COUNT));
        (state.count, state.scheduled, state.usage) = (state.count + 1, Some((round, update)), usage);
    }

    /// Seals the open round if it has a catalog update and no upload. No co-signed change thus shares that round.
    pub(super) fn seal_catalog_round(&mut self) {
        if self.has_open_catalog_update() && self.counters.open_upload_count == 0 && !self.counters.are_rounds_full() {
            self.counters.open_next_round();
        }
    }

    fn has_open_catalog_update(&self) -> bool {
        self.extension_v4.catalog.scheduled.as_ref().is_some_and(|(round, _)| *round == self.counters.open_round)
    }

    /// Returns the elements of [`CatalogState::usage`] that lie in the last 24 hours of the ledger's time.
    fn list_catalog_usage(&self) -> impl Iterator<Item = (u64, u32)> {
        let is_recent = |(epoch, _): &(u64, u32)| epoch + HOURS_PER_DAY * EPOCHS_PER_HOUR > self.counters.epoch;
        self.extension_v4.catalog.usage.iter().copied().filter(is_recent)
    }
}

impl Chain {
    /// Returns the number of agreed catalog updates, which is the sequence number of the next.
    pub fn get_catalog_update_count(&self) -> u64 {
        self.state.summary.extension_v4.catalog.count
    }

    /// Returns the latest agreed catalog updates, oldest first.
    pub fn get_recent_catalog_updates(&self) -> &[AgreedCatalogUpdate] {
        &self.state.summary.extension_v4.catalog.recent
    }

    /// Returns the agreed catalog update that is not yet published, and its round.
    pub fn get_scheduled_catalog_update(&self) -> Option<&(Round, Arc<CatalogUpdate>)> {
        self.state.summary.extension_v4.catalog.scheduled.as_ref()
    }

    /// Returns whether the open round applies a catalog update.
    pub fn has_open_catalog_update(&self) -> bool {
        self.state.summary.has_open_catalog_update()
    }

    /// Returns the unassigned rows of the latest version.
    pub fn get_unassigned_rows(&self) -> Range<u32> {
        let record = self.get_latest_version().map(|latest| &latest.record);
        record.map_or(0..0, |record| record.get_unassigned_rows(&self.deployment))
    }

    /// Returns which rows have no track in the next version. That is final once its round is sealed.
    pub fn derive_next_assignment(&self) -> RowAssignment {
        let added_row_end = self.derive_next_catalog().map_or(0, |record| record.added_row_end);
        self.deployment.get_row_assignment(self.derive_next_parameters(), added_row_end)
    }

    /// Returns whether a catalog update can be agreed now: all earlier updates and changes are published.
    pub fn is_catalog_settled(&self) -> bool {
        self.get_latest_version().is_some()
            && self.get_scheduled_change().is_none()
            && self.get_scheduled_catalog_update().is_none()
    }

    /// Returns whether `update` is made for the present state.
    pub fn is_next_catalog_update(&self, update: &CatalogUpdate) -> bool {
        self.is_catalog_settled()
            && (update.sequence_number, update.change_count)
                == (self.get_catalog_update_count(), self.get_change_count())
    }

    /// Returns the limit that `update`, which must be the next, exceeds. The parts are tested by those who endorse it.
    pub fn check_catalog_update(&self, update: &CatalogUpdate) -> Result<(), LedgerError> {
        let (unassigned_rows, usage) =
            (self.get_unassigned_rows(), Vec::from_iter(self.state.summary.list_catalog_usage()));
        let removed_count: u32 = usage.iter().map(|(_, row_count)| row_count).sum();
        update.change.check_rows(unassigned_rows.clone())?;
        let (row_count, max_count) =
            (update.change.count_removed_rows(), unassigned_rows.start.div_ceil(DAILY_REMOVAL_DIVISOR));
        let shard_count = self.get_geometry().get_shard_count();
        let cause = if row_count > max_count.saturating_sub(removed_count) {
            format!(
                "it removes {row_count} tracks after {removed_count} in the last 24 hours, but a day allows \
                 {max_count}, a quarter of the assigned rows"
            )
        } else if usage.len() >= MAX_DAILY_UPDATE_COUNT {
            format!("a day allows {MAX_DAILY_UPDATE_COUNT} catalog updates")
        } else if update.parts.keys().any(|&index| index >= shard_count) {
            format!("it has a part beyond the {shard_count} shards")
        } else {
            return Ok(());
        };
        Err(Error::CatalogUpdate(cause).into())
    }

    /// Returns whether `agreement` takes effect if it is in the next block, and that block has no co-signed change.
    pub(crate) fn accepts_catalog_agreement(
        &self,
        CatalogAgreement { update, endorsement }: &CatalogAgreement,
    ) -> bool {
        self.is_next_catalog_update(update)
            && self.check_catalog_update(update).is_ok()
            && self.is_endorsed(endorsement, update.compute_hash())
    }

    /// Returns the catalog update whose round produces the next version.
    pub(super) fn get_next_catalog_update(&self) -> Option<&CatalogUpdate> {
        let (round, update) = self.get_scheduled_catalog_update()?;
        (round.get_output_version() == self.get_next_version()).then_some(update)
    }

    /// Returns what the record of the next version says about the catalog updates.
    pub(super) fn derive_next_catalog(&self) -> Option<CatalogRecord> {
        let previous = self.get_latest_version()?.record.catalog;
        let Some(update) = self.get_next_catalog_update() else { return previous };
        let hash = update.get_update().compute_hash();
        Some(CatalogRecord::add_update(previous, self.get_next_version(), update.change, hash))
    }
}
