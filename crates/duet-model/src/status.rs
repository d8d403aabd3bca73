//! A row's status in the catalog, which phones fetch with the row.
//!
//! The leader changes statuses without the helper's administrator, and chooses the version from which each phone trains. So
//! no status decides whether a phone sends a rated row: an upload from the other side of a change would be alone in that
//! row. `docs/design/threat-model.md` has the argument.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::row::{MARK_LANE, Row};

/// The position of the status in [`MARK_LANE`]. The guard's mark has the bits below it.
pub(crate) const STATUS_SHIFT: u32 = 20;

/// What the operators have signed about the track in a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(u8)]
pub enum TrackStatus {
    /// The row has a track, and no seed.
    #[default]
    Active,
    /// The row's sums include a seed.
    Seeded,
    /// The track is in no recommendation, and has no effect on the other rows' updates. The rating rule trains on it
    /// for as long as its row is frequent.
    Removed,
    /// Both of the above.
    SeededAndRemoved,
    /// The row has no track yet. It gets no cover, and is in no recommendation.
    Unassigned,
}

/// Which rows of a version have no track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RowAssignment {
    /// The rows from this index on are unassigned.
    pub assigned_row_count: u32,
    /// The row that is reserved for the quality signal. It counts as a removed track, so nothing else uses its sums.
    pub quality_row: Option<u32>,
}

impl RowAssignment {
    /// Fails if the quality row is unassigned, because `duet catalog add` would give it to a track.
    pub fn validate(self) -> Result<(), String> {
        match self.quality_row.filter(|&row| row >= self.assigned_row_count) {
            Some(row) => Err(format!(
                "quality_row={row} must be below the {} assigned rows; raise assigned_rows",
                self.assigned_row_count
            )),
            None => Ok(()),
        }
    }
}

impl TrackStatus {
    /// Decodes the result of `status as u8`. No operator that follows the protocol serves any other code.
    pub fn decode(code: u8) -> Self {
        match code {
            1 => Self::Seeded,
            2 => Self::Removed,
            3 => Self::SeededAndRemoved,
            4 => Self::Unassigned,
            _ => Self::Active,
        }
    }

    /// Returns the status of a row as a phone has fetched it.
    pub fn from_fetched_row(row: &Row) -> Self {
        Self::decode((row[MARK_LANE] >> STATUS_SHIFT) as u8)
    }

    /// Returns `row` as a phone fetches it with this status.
    pub fn attach_to_row(self, mut row: Row) -> Row {
        row[MARK_LANE] = row[MARK_LANE] & ((1 << STATUS_SHIFT) - 1) | (self as i32) << STATUS_SHIFT;
        row
    }

    /// Returns the status that an import has written into the spare lane of an exact row, so that the hash of version 0 covers
    /// it. Any other value of that lane stands for [`Self::Active`].
    pub fn from_imported_row(row: &Row) -> Self {
        let statuses = [Self::Seeded, Self::Removed, Self::SeededAndRemoved];
        statuses.into_iter().find(|&status| row[MARK_LANE] == (status as i32) << STATUS_SHIFT).unwrap_or_default()
    }

    /// Makes this the result of [`Self::from_imported_row`]. Only a [`RowAssignment`] makes a row unassigned.
    pub fn write_to_imported_row(self, row: &mut Row) {
        let status = if self == Self::Unassigned { Self::Active } else { self };
        if Self::from_imported_row(row) != status {
            row[MARK_LANE] = (status as i32) << STATUS_SHIFT;
        }
    }

    /// Returns whether the row's sums include a seed.
    pub fn is_seeded(self) -> bool {
        matches!(self, Self::Seeded | Self::SeededAndRemoved)
    }

    /// Returns the status of the same track without a seed.
    pub fn remove_seed(self) -> Self {
        match self {
            Self::Seeded => Self::Active,
            Self::SeededAndRemoved => Self::Removed,
            _ => self,
        }
    }

    /// Returns whether the row has a track that can be recommended.
    pub fn is_available(self) -> bool {
        matches!(self, Self::Active | Self::Seeded)
    }

    /// Returns whether the operators have removed the track.
    pub fn is_removed(self) -> bool {
        matches!(self, Self::Removed | Self::SeededAndRemoved)
    }

    /// Returns the status after a removal.
    pub fn add_removal(self) -> Self {
        if self.is_seeded() { Self::SeededAndRemoved } else { Self::Removed }
    }

    /// Returns the status of the row `row_index` in a version that has `assignment`. A removal is final.
    pub fn update_assignment(self, row_index: u32, assignment: RowAssignment) -> Self {
        match self {
            _ if self.is_removed() => self,
            _ if row_index >= assignment.assigned_row_count => Self::Unassigned,
            _ if Some(row_index) == assignment.quality_row => self.add_removal(),
            Self::Unassigned => Self::Active,
            _ => self,
        }
    }
}

/// Returns whether the track of a fetched row can be recommended.
pub(crate) fn is_available(row: &Row) -> bool {
    TrackStatus::from_fetched_row(row).is_available()
}

/// Returns whether the track of a fetched row is removed.
pub(crate) fn is_removed(row: &Row) -> bool {
    TrackStatus::from_fetched_row(row).is_removed()
}
