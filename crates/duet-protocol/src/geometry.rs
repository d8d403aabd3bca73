//! The size of a version's table, and its division into sections and shards.

use std::fmt;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_dpf::TILE_ROWS;
use serde::{Deserialize, Serialize};

/// Determines the keys and the shards of a version. It changes only when the catalog grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Geometry {
    /// The number of rows in the table.
    pub row_count: u32,
    /// The rows of a section, which is a power of two. Without a value there is one section, with the shards of 0.4.0.
    pub section_rows: Option<u32>,
}

impl Geometry {
    /// Bounds the manifest of a version to 16 KiB.
    pub const MAX_SHARD_COUNT: u32 = 512;

    /// Returns the number of sections, within each of which the keys permute the rows.
    pub fn get_section_count(self) -> u32 {
        self.section_rows.map_or(1, |section_rows| (self.row_count / section_rows).max(1))
    }

    /// Returns the rows of the section `section_index`, which are none if there is no such section. The last one also
    /// takes the remainder.
    pub fn get_section_rows(self, section_index: u32) -> Range<u32> {
        let get_boundary = |index: u32| match index < self.get_section_count() {
            true => index * self.section_rows.unwrap_or_default(),
            false => self.row_count,
        };
        get_boundary(section_index)..get_boundary(section_index.saturating_add(1))
    }

    /// Returns the number of shards, which are the unit in which a model is summed, stored and verified.
    pub fn get_shard_count(self) -> u32 {
        self.row_count.div_ceil(self.get_rows_per_shard())
    }

    /// Returns the rows of the shard `shard_index`, which are none if there is no such shard. They lie in one section.
    pub fn get_shard_rows(self, shard_index: u32) -> Range<u32> {
        let get_boundary = |index: u32| index.saturating_mul(self.get_rows_per_shard()).min(self.row_count);
        get_boundary(shard_index)..get_boundary(shard_index.saturating_add(1))
    }

    /// Returns the indices of the shards that hold any of `rows`.
    pub fn find_shards(self, rows: Range<u32>) -> Range<u32> {
        let (rows_per_shard, end) = (self.get_rows_per_shard(), rows.end.min(self.row_count));
        if rows.start < end { rows.start / rows_per_shard..end.div_ceil(rows_per_shard) } else { 0..0 }
    }

    /// Returns an error unless each section is a whole number of shards.
    pub(crate) fn validate_sections(self) -> Result<(), String> {
        let min_rows = self.get_rows_per_shard();
        match self.section_rows {
            Some(rows) if !rows.is_power_of_two() || rows < min_rows => Err(format!(
                "section_rows={rows} must be a power of two, and at least {min_rows} for catalog_rows={}",
                self.row_count
            )),
            _ => Ok(()),
        }
    }

    /// With sections this is a power of two, so that most growths keep the bounds of the shards.
    fn get_rows_per_shard(self) -> u32 {
        let min_rows = self.row_count.div_ceil(Self::MAX_SHARD_COUNT).max(1).next_multiple_of(TILE_ROWS as u32);
        if self.section_rows.is_some() { min_rows.next_power_of_two() } else { min_rows }
    }
}

impl fmt::Display for Geometry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "catalog_rows={}", self.row_count)?;
        self.section_rows.map_or(Ok(()), |rows| write!(formatter, ", section_rows={rows}"))
    }
}

#[cfg(test)]
mod tests {
    use duet_dpf::MAX_CATALOG_ROWS;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sections_and_shards_partition_the_rows(
            row_count in prop_oneof![1..10_000_u32, 1..=MAX_CATALOG_ROWS],
            section_rows in proptest::option::of((10..24_u32).prop_map(|exponent| 1 << exponent)),
        ) {
            let geometry = Geometry { row_count, section_rows };
            prop_assume!(geometry.validate_sections().is_ok());
            prop_assert!(geometry.get_shard_count() <= Geometry::MAX_SHARD_COUNT);
            let (mut next_row, mut next_shard) = (0, 0);
            for section in (0..geometry.get_section_count()).map(|index| geometry.get_section_rows(index)) {
                prop_assert_eq!(section.start, next_row);
                for index in geometry.find_shards(section.clone()) {
                    let rows = geometry.get_shard_rows(index);
                    prop_assert!(index == next_shard && rows.start == next_row && !rows.is_empty());
                    (next_row, next_shard) = (rows.end, index + 1);
                }
                prop_assert_eq!(section.end, next_row);
            }
            prop_assert_eq!((next_row, next_shard), (row_count, geometry.get_shard_count()));
            prop_assert!(geometry.get_shard_rows(next_shard).is_empty());
        }
    }

    #[test]
    fn a_small_growth_keeps_the_bounds_of_shards_in_sections() {
        let get_rows = |row_count, section_rows| Geometry { row_count, section_rows }.get_shard_rows(7);
        assert_eq!(get_rows(30_000_000, Some(1 << 20)), get_rows(33_000_000, Some(1 << 20)));
        assert_eq!(get_rows(3_000_000, None), 7 * 6144..8 * 6144);
    }
}
