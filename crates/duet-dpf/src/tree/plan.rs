//! Chooses the rows of a key, and a slot for each of them and for each node on their paths.

use std::collections::HashSet;

use rand::{CryptoRng, RngExt};

use super::Shape;
use crate::slots::{Candidates, Placement, assign_slots};
use crate::{Catalog, Error, MAX_ROWS};

/// The slots of a key. Each list is sorted by index.
pub(crate) struct TreePlan {
    /// The requested rows that were not dropped, and the padding.
    pub(crate) rows: Vec<Placement>,
    /// For each level, the nodes on the paths to `rows`.
    pub(crate) levels: Vec<Vec<Placement>>,
}

impl TreePlan {
    /// Returns the position of `row` in `self.rows`, or `None` if it was dropped.
    pub(crate) fn find_row(&self, row: u32) -> Option<usize> {
        self.rows.binary_search_by_key(&row, |placement| placement.index).ok()
    }
}

/// Fails unless one key can hold `requested_rows`.
pub(crate) fn check_rows(catalog: &Catalog, requested_rows: &[u32]) -> Result<(), Error> {
    let row_count = catalog.row_count();
    if requested_rows.len() > MAX_ROWS {
        return Err(Error::TooManyRows(requested_rows.len()));
    }
    if requested_rows.iter().any(|&row| row >= row_count) {
        return Err(Error::RowOutOfRange { row_count });
    }
    Ok(())
}

/// Plans a tree with one row in each leaf. See [`assign_levels`].
pub(crate) fn plan_tree(
    row_count: u32,
    shape: &Shape,
    requested_rows: &[u32],
    hash_nodes: &dyn Fn(usize, &[u32]) -> Vec<Candidates>,
    rng: &mut dyn CryptoRng,
) -> TreePlan {
    let node_rows: Vec<usize> =
        (0..shape.level_count()).rev().map(|level| shape.count_leaves_per_node(level)).collect();
    let mut levels = assign_levels(row_count, &node_rows, requested_rows, hash_nodes, rng);
    let rows = levels[0].clone();
    levels.reverse();
    TreePlan { rows, levels }
}

/// Pads `requested_rows` with random rows, and assigns the slots of the nodes above them. `node_rows` has the number of
/// rows below each node of each level. `hash_nodes` takes that number, and some of the level's nodes.
///
/// The padding makes the phone's work independent of the number of requested rows. If a level has no
/// assignment, the rows below one of its nodes are dropped, padding in preference to requested rows.
pub(crate) fn assign_levels(
    row_count: u32,
    node_rows: &[usize],
    requested_rows: &[u32],
    hash_nodes: &dyn Fn(usize, &[u32]) -> Vec<Candidates>,
    rng: &mut dyn CryptoRng,
) -> Vec<Vec<Placement>> {
    let padding = std::iter::repeat_with(|| rng.random_range(0..row_count));
    let padded_count = MAX_ROWS.min(row_count as usize);
    let mut rows: Vec<u32> =
        remove_duplicates(requested_rows.iter().copied().chain(padding)).take(padded_count).collect();
    loop {
        let assign_level = |rows_per_node: usize| {
            let get_node = |row: u32| row / rows_per_node as u32;
            let nodes: Vec<u32> = remove_duplicates(rows.iter().copied().map(get_node)).collect();
            assign_slots(&nodes, &hash_nodes(rows_per_node, &nodes))
                .map_err(|node| rows.iter().copied().filter(|&row| get_node(row) != node).collect())
        };
        match node_rows.iter().copied().map(assign_level).collect() {
            Ok(levels) => return levels,
            Err(remaining_rows) => rows = remaining_rows,
        }
    }
}

/// Keeps the first occurrence of each index.
fn remove_duplicates(indices: impl Iterator<Item = u32>) -> impl Iterator<Item = u32> {
    let mut seen = HashSet::with_capacity(MAX_ROWS);
    indices.filter(move |&index| seen.insert(index))
}
