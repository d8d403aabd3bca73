//! Which rows have got their tracks after an earlier version or an export. A restore leaves those rows alone, and an export
//! does not call them seeded.

use duet_model::{Row, TrackStatus};
use duet_protocol::{Deployment, MutableParameters, VersionRecord};

/// The catalog in a source of rows.
#[derive(Clone, Copy)]
pub(crate) struct SourceCatalog {
    /// The rows from this one on had no track.
    pub(crate) assigned_row_count: u32,
    /// Where the additions up to the source ended. Every later one starts at or above it.
    pub(crate) added_row_end: u32,
}

impl SourceCatalog {
    pub(crate) fn from_record(record: &VersionRecord, deployment: &Deployment) -> Self {
        Self {
            assigned_row_count: record.get_unassigned_rows(deployment).start,
            added_row_end: record.catalog.map_or(0, |catalog| catalog.added_row_end),
        }
    }

    /// Returns the catalog of rows that take some lanes from this source and some from `other`.
    pub(super) fn intersect(self, other: Self) -> Self {
        Self {
            assigned_row_count: self.assigned_row_count.min(other.assigned_row_count),
            added_row_end: self.added_row_end.min(other.added_row_end),
        }
    }

    /// Returns the first row that had no track, or that `assigned_rows` in the `current` parameters has freed since. No addition
    /// changes the result, so two approvals with one between them are equal.
    pub(crate) fn get_track_end(self, deployment: &Deployment, current: MutableParameters) -> u32 {
        self.assigned_row_count.min(deployment.get_unassigned_rows(Some(current), self.added_row_end).start)
    }

    /// Returns whether the row `index`, which now has `status`, has a seed that the source's `row` lacks. That is possible below
    /// [`Self::get_track_end`] if `assigned_rows` was raised again after the addition.
    pub(super) fn lacks_seed(self, index: u32, row: &Row, status: TrackStatus) -> bool {
        index >= self.added_row_end && status.is_seeded() && !TrackStatus::from_imported_row(row).is_seeded()
    }

    /// Returns the status that an export gives to the source's `row`. A later removal counts, because it is final.
    ///
    /// The latest version's boundary is `current_end`.
    pub(super) fn derive_status(self, index: u32, row: &Row, current: TrackStatus, current_end: u32) -> TrackStatus {
        // The boundary can have been lowered past a removal that was not yet published.
        let stays_removed = current.is_removed() && index >= current_end;
        match current {
            _ if index >= self.assigned_row_count && !stays_removed => TrackStatus::Unassigned,
            TrackStatus::Unassigned => TrackStatus::Active,
            _ if self.lacks_seed(index, row, current) => current.remove_seed(),
            _ => current,
        }
    }
}

#[cfg(test)]
mod tests {
    use duet_model::TrackStatus::{Removed, SeededAndRemoved, Unassigned};

    use super::*;

    #[test]
    fn a_row_past_the_exported_boundary_is_removed_only_if_it_has_got_no_track_since() {
        let catalog = SourceCatalog { assigned_row_count: 10, added_row_end: 20 };
        for status in [Removed, SeededAndRemoved] {
            let statuses = [9, 14, 15].map(|index| catalog.derive_status(index, &[0; _], status, 15));
            assert_eq!(statuses, [status, Unassigned, status]);
        }
    }
}
