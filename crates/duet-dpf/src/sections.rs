//! The division of a catalog into sections, within which rows are permuted.

use std::ops::Range;

use crate::{Error, MAX_CATALOG_ROWS, TILE_ROWS};

/// The smallest section with permuted rows and stratified slots. Here 300 independent positions are distinct with
/// probability above 1/2, which is the factor that the failure bound loses.
pub(crate) const MIN_STRATIFIED_ROWS: u32 = 1 << 16;
/// Smaller sections have less locality, which slows the kernels. `journal/sections.md` has the measurements.
const DEFAULT_SECTION_ROWS: u32 = 1 << 20;

/// Returns the section size for a catalog of `row_count` rows whose operators choose none.
pub fn get_default_section_rows(_row_count: u32) -> u32 {
    DEFAULT_SECTION_ROWS
}

/// Runs of `section_rows` rows, of which the last also has the remainder.
#[derive(Clone, Copy)]
pub(crate) struct Sections {
    pub(crate) row_count: u32,
    pub(crate) section_rows: u32,
}

impl Sections {
    /// Fails unless `section_rows` is valid for a tree whose top nodes have `top_node_leaves` leaves. The slots of a node
    /// that spanned two sections would not be uniform.
    pub(crate) fn new(row_count: u32, section_rows: u32, top_node_leaves: usize) -> Result<Self, Error> {
        let min_rows = match row_count {
            ..MIN_STRATIFIED_ROWS => TILE_ROWS as u32,
            _ => MIN_STRATIFIED_ROWS.max(top_node_leaves as u32),
        };
        if !section_rows.is_power_of_two() || !(min_rows..=MAX_CATALOG_ROWS).contains(&section_rows) {
            return Err(Error::InvalidSectionRows { section_rows, row_count, min_rows });
        }
        Ok(Self { row_count, section_rows })
    }

    pub(crate) const fn new_single(row_count: u32) -> Self {
        Self { row_count, section_rows: MAX_CATALOG_ROWS }
    }

    /// Returns whether rows are permuted and slots follow a curve. Otherwise no key depends on the sections.
    pub(crate) fn is_stratified(self) -> bool {
        self.row_count >= MIN_STRATIFIED_ROWS
    }

    #[inline]
    pub(crate) fn count_sections(self) -> u32 {
        (self.row_count >> self.section_rows.ilog2()).max(1)
    }

    /// Returns the index of the section that has `row`.
    #[inline]
    pub(crate) fn find_section(self, row: u32) -> u32 {
        (row >> self.section_rows.ilog2()).min(self.count_sections() - 1)
    }

    /// Returns the rows of the sections `indices`.
    #[inline]
    pub(crate) fn locate_rows(self, indices: Range<u32>) -> Range<u32> {
        let get_start = |index| if index < self.count_sections() { index * self.section_rows } else { self.row_count };
        get_start(indices.start)..get_start(indices.end)
    }

    /// Returns the rows of the section that has `row`.
    #[inline]
    pub(crate) fn locate_section(self, row: u32) -> Range<u32> {
        let index = self.find_section(row);
        self.locate_rows(index..index + 1)
    }

    /// Returns whether `rows` are one or more whole sections.
    pub(crate) fn is_range(self, rows: &Range<u32>) -> bool {
        !rows.is_empty()
            && self.locate_section(rows.start).start == rows.start
            && self.locate_section(rows.end - 1).end == rows.end
    }
}
