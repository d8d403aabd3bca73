//! The part of a catalog that one worker evaluates or serves.

use std::ops::Range;

use crate::slots::{Candidates, LevelCandidates};
use crate::{Catalog, TILE_ROWS};

/// Consecutive sections of a catalog, whose rows and whose positions are the same interval. Cheap to clone.
#[derive(Clone, Debug)]
pub struct CatalogRange {
    pub(crate) catalog: Catalog,
    pub(crate) rows: Range<u32>,
}

impl CatalogRange {
    /// Returns the whole catalog.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Returns the rows of the range.
    pub fn rows(&self) -> Range<u32> {
        self.rows.clone()
    }

    /// Returns the number of rows in the range.
    pub fn row_count(&self) -> u32 {
        self.rows.end - self.rows.start
    }

    /// Returns the position of each row, counted from the start of the range.
    pub(crate) fn list_position_offsets(&self) -> Vec<u32> {
        let mut positions = Vec::from_iter(self.rows());
        positions.chunks_mut(TILE_ROWS).for_each(|rows| self.catalog.get_leaf_order().permute_rows(rows));
        positions.iter_mut().for_each(|position| *position -= self.rows.start);
        positions
    }

    /// Returns the slots of the nodes above the range, on the level at which a node has `leaves_per_node` leaves.
    pub(crate) fn hash_level(&self, leaves_per_node: usize) -> LevelCandidates {
        self.hash_level_with(leaves_per_node, |nodes| self.catalog.get_leaf_order().hash_nodes(leaves_per_node, nodes))
    }

    /// Returns the payload slots of the range's leaves.
    pub(crate) fn hash_leaves(&self) -> LevelCandidates {
        self.hash_level_with(1, |leaves| self.catalog.get_payload_hash().hash_leaves(leaves))
    }

    fn hash_level_with(&self, leaves_per_node: usize, hash: impl Fn(&[u32]) -> Vec<Candidates>) -> LevelCandidates {
        let nodes = self.rows.start / leaves_per_node as u32..self.rows.end.div_ceil(leaves_per_node as u32);
        let mut candidates = Vec::with_capacity(nodes.len());
        for first_node in nodes.clone().step_by(TILE_ROWS) {
            candidates.extend(hash(&Vec::from_iter((first_node..nodes.end).take(TILE_ROWS))));
        }
        LevelCandidates { first_node: nodes.start as usize, candidates }
    }
}

/// Returns the offsets of `rows` from the start of `range`.
///
/// # Panics
/// If `rows` extends beyond `range`.
pub(crate) fn locate_offsets(range: &Range<u32>, rows: Range<u32>) -> Range<usize> {
    assert!(range.start <= rows.start && rows.end <= range.end, "rows={rows:?} are not within the range {range:?}");
    (rows.start - range.start) as usize..(rows.end - range.start) as usize
}

impl From<Catalog> for CatalogRange {
    fn from(catalog: Catalog) -> Self {
        Self { rows: 0..catalog.row_count(), catalog }
    }
}

impl From<&Catalog> for CatalogRange {
    fn from(catalog: &Catalog) -> Self {
        catalog.clone().into()
    }
}

impl From<&CatalogRange> for CatalogRange {
    fn from(range: &CatalogRange) -> Self {
        range.clone()
    }
}
