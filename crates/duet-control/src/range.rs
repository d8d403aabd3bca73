//! The ranges of rows among which an operator divides its workers.

use std::fmt;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{Geometry, PLANE_COUNT};
use serde::Serialize;

/// One of the `count` runs of consecutive sections that partition a catalog. Its rows depend on the catalog's geometry, so
/// a worker keeps its range when the catalog grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RangeId {
    /// The range's index, below `count`.
    pub index: u16,
    /// The operator's number of ranges.
    pub count: u16,
}

impl RangeId {
    /// The only range of an operator whose workers each hold the whole catalog.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns the `count` ranges, in the order of their rows.
    pub fn list_all(count: u16) -> impl Iterator<Item = Self> + Clone {
        (0..count).map(move |index| Self { index, count })
    }

    /// Returns those of the `count` ranges that have rows in `geometry`.
    pub fn list_nonempty(count: u16, geometry: Geometry) -> impl Iterator<Item = Self> + Clone {
        Self::list_all(count).filter(move |range| !range.get_rows(geometry).is_empty())
    }

    /// Returns the one of `count` ranges that has `row`, or the first if `row` is not in the catalog.
    pub fn find_by_row(count: u16, row: u32, geometry: Geometry) -> Self {
        Self::list_all(count).find(|range| range.get_rows(geometry).contains(&row)).unwrap_or(Self { index: 0, count })
    }

    /// Returns the range's rows. Some ranges have none if the catalog has fewer sections than `count`.
    pub fn get_rows(self, geometry: Geometry) -> Range<u32> {
        // The last section is the longest, so rounding up gives its range the fewest sections.
        let get_boundary = |index: u32| {
            let section_count = u64::from(geometry.get_section_count());
            let section_index = (u64::from(index) * section_count).div_ceil(self.count.max(1).into());
            geometry.get_section_rows(section_index.min(section_count) as u32).start
        };
        get_boundary(self.index.into())..get_boundary(u32::from(self.index) + 1)
    }

    /// Returns the planes of the index that the range's serving workers hold. With more ranges than planes, some hold none.
    pub fn get_planes(self) -> Range<usize> {
        let get_boundary = |index: usize| (index * PLANE_COUNT).div_ceil(self.count.max(1).into()).min(PLANE_COUNT);
        get_boundary(self.index.into())..get_boundary(usize::from(self.index) + 1)
    }

    /// Returns the indices of the range's shards.
    pub fn get_shards(self, geometry: Geometry) -> Range<u32> {
        geometry.find_shards(self.get_rows(geometry))
    }
}

impl Default for RangeId {
    fn default() -> Self {
        Self::WHOLE
    }
}

impl fmt::Display for RangeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", u32::from(self.index) + 1, self.count)
    }
}
