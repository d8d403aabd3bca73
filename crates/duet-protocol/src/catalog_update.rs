//! Additions and removals of tracks: what a record says about them, and the policy for their rows.

use std::fmt;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::{RowAssignment, SeedLimits, Settings};
use serde::{Deserialize, Serialize};

use crate::{Deployment, Digest, Error, MutableParameters, UpdatePart, Version, VersionRecord};

/// The most tracks in one catalog update. Each primary reads all their seeds, which then take 290 MB.
pub const MAX_CATALOG_UPDATE_ROWS: u32 = 1 << 20;

/// What one catalog update does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's documentation covers its fields")]
pub enum CatalogChange {
    /// Assigns the first `row_count` unassigned rows, which start at `first_row`, and seeds any of them.
    Add { first_row: u32, row_count: u32 },
    /// Marks `row_count` assigned rows as removed.
    Remove { row_count: u32 },
}

/// What a version's record says about the catalog updates up to it. A record has none before the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CatalogRecord {
    /// The number of catalog updates.
    pub update_count: u64,
    /// The end of the rows of the latest addition, or 0.
    pub added_row_end: u32,
    /// The version that the latest update produced.
    pub last_version: Version,
    /// What that update did.
    pub last_change: CatalogChange,
    /// The hash of its [`OperatorUpdate`](crate::OperatorUpdate).
    pub last_update: Digest,
}

impl CatalogChange {
    /// Returns the rows of an addition. A removal has none.
    pub fn get_added_rows(self) -> Range<u32> {
        match self {
            Self::Add { first_row, row_count } => first_row..first_row.saturating_add(row_count),
            Self::Remove { .. } => 0..0,
        }
    }

    /// Returns the number of rows of a removal, and 0 for an addition.
    pub fn count_removed_rows(self) -> u32 {
        if let Self::Remove { row_count } = self { row_count } else { 0 }
    }

    /// Fails unless the change applies to a catalog whose unassigned rows, which are its last, are `unassigned_rows`.
    pub fn check_rows(self, unassigned_rows: Range<u32>) -> Result<(), Error> {
        let (Self::Add { row_count, .. } | Self::Remove { row_count }) = self;
        let cause = match self {
            _ if !(1..=MAX_CATALOG_UPDATE_ROWS).contains(&row_count) => {
                format!("it has {row_count} tracks, expected 1 to {MAX_CATALOG_UPDATE_ROWS}")
            }
            Self::Add { first_row, .. } if first_row != unassigned_rows.start => {
                format!("it starts at row {first_row}, expected the first unassigned row {}", unassigned_rows.start)
            }
            Self::Add { .. } if row_count as usize > unassigned_rows.len() => format!(
                "it has {row_count} tracks, but the catalog has {} unassigned rows; both operators can run \
                 `duet catalog grow {}`, or `duet parameters --assigned-rows N` if the rows from N on have no track",
                unassigned_rows.len(),
                self.get_added_rows().end
            ),
            _ => return Ok(()),
        };
        Err(Error::CatalogUpdate(cause))
    }

    /// Fails unless `part` does only what this change may do, in a catalog that had `assigned_row_count` rows before it. The
    /// caller compares the removed rows of all parts with [`Self::count_removed_rows`].
    pub fn check_part(self, part: &UpdatePart, settings: &Settings, assigned_row_count: u32) -> Result<(), Error> {
        let (limits, added_rows) = (SeedLimits::new(settings), self.get_added_rows());
        let find_violation = |(index, row): &(u32, _)| match added_rows.contains(index) {
            true => limits.find_violation(row).map(|violation| format!("the seed of row {index} has {violation}")),
            false => Some(format!("it changes row {index}, which it does not assign")),
        };
        let unassigned = part.removed_rows.iter().find(|&&index| index >= assigned_row_count);
        let cause = (part.rescaling.map(|_| "it rescales rows".into()))
            .or_else(|| part.rows.iter().find_map(find_violation))
            .or_else(|| {
                Some(format!("row {} has no track; the assigned rows end at {assigned_row_count}", unassigned?))
            });
        cause.map_or(Ok(()), |cause| Err(Error::CatalogUpdate(cause)))
    }
}

impl fmt::Display for CatalogChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Add { first_row, row_count: 1 } => write!(formatter, "add 1 track in row {first_row}"),
            Self::Add { first_row, row_count } => write!(formatter, "add {row_count} tracks from row {first_row} on"),
            Self::Remove { row_count: 1 } => write!(formatter, "remove 1 track"),
            Self::Remove { row_count } => write!(formatter, "remove {row_count} tracks"),
        }
    }
}

impl CatalogRecord {
    /// Returns the successor of `previous` in a `version` whose round applies `change` as the operator update `hash`.
    pub fn add_update(previous: Option<Self>, version: Version, change: CatalogChange, hash: Digest) -> Self {
        let (update_count, added_row_end) =
            previous.map_or((0, 0), |record| (record.update_count, record.added_row_end));
        Self {
            update_count: update_count + 1,
            added_row_end: added_row_end.max(change.get_added_rows().end),
            last_version: version,
            last_change: change,
            last_update: hash,
        }
    }
}

impl Deployment {
    /// Returns the unassigned rows under the `changed` parameters, once additions have reached `added_row_end`. Without the
    /// option `assigned_rows`, the rows of the first catalog are assigned, and those of each growth are not.
    pub fn get_unassigned_rows(&self, changed: Option<MutableParameters>, added_row_end: u32) -> Range<u32> {
        let first_parameters = self.get_first_parameters();
        let parameters = first_parameters.apply_changes(changed);
        let assigned_row_count = parameters.options.assigned_rows.unwrap_or(first_parameters.catalog_rows);
        assigned_row_count.max(added_row_end).min(parameters.catalog_rows)..parameters.catalog_rows
    }

    /// Like [`Self::get_unassigned_rows`], with the quality row.
    pub fn get_row_assignment(&self, changed: Option<MutableParameters>, added_row_end: u32) -> RowAssignment {
        RowAssignment {
            assigned_row_count: self.get_unassigned_rows(changed, added_row_end).start,
            quality_row: self.get_first_parameters().apply_changes(changed).options.quality_row,
        }
    }
}

impl VersionRecord {
    /// Returns the rows that have no track in this version. The record must be whole, unlike that of a fetch.
    pub fn get_unassigned_rows(&self, deployment: &Deployment) -> Range<u32> {
        deployment.get_unassigned_rows(self.changes.parameters, self.catalog.map_or(0, |catalog| catalog.added_row_end))
    }

    /// Returns `catalog` if this version's round applied its latest update.
    pub fn find_catalog_update(&self) -> Option<CatalogRecord> {
        self.catalog.filter(|catalog| catalog.last_version == self.version)
    }
}
