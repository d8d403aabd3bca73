//! Chooses the positions of a session's keys, and a slot for each of them and for each node on their paths.

use std::collections::HashSet;

use rand::{CryptoRng, RngExt};

use super::Packing;
use crate::coding::Solver;
use crate::slots::{Placement, assign_slots};
use crate::update::{BasisSolver, assign_payloads, list_free_trees};
use crate::{Catalog, Error, MAX_COMPACT_ROWS, MAX_ROWS};

/// The slots of a fetch key and of an update key with the same positions.
pub(crate) struct TreePlan {
    /// The active nodes of each level of the update key, sorted by index. The leaves' slots are those of a fetch's answer.
    pub(crate) levels: Vec<Vec<Placement>>,
    /// The slots of the leaves' payloads, in the order in which they are solved.
    pub(crate) payloads: Vec<Placement>,
    pub(crate) packing: Packing,
    /// For each level, the solver of any list of words that its slots index. A compact key has none.
    pub(crate) solvers: Vec<Solver>,
    pub(crate) payload_code: PayloadCode,
}

/// How the payloads that are not sent follow from the others.
pub(crate) enum PayloadCode {
    Parity(Solver),
    Basis(BasisSolver),
}

impl TreePlan {
    /// Pads `requested_positions` with random ones, and assigns all slots.
    ///
    /// The padding makes the phone's work independent of the number of requested rows. If a level has no
    /// assignment, the positions below one of its nodes are dropped, padding in preference to requested ones. If the
    /// code has no solution, the last position is dropped.
    pub(crate) fn new(
        catalog: &Catalog,
        requested_positions: &[u32],
        packing: Packing,
        rng: &mut dyn CryptoRng,
    ) -> Self {
        let padding = std::iter::repeat_with(|| rng.random_range(0..catalog.row_count()));
        let max_count = if packing == Packing::Compact { MAX_COMPACT_ROWS } else { MAX_ROWS };
        let padded_count = max_count.min(catalog.row_count() as usize);
        let mut positions: Vec<u32> =
            remove_duplicates(requested_positions.iter().copied().chain(padding)).take(padded_count).collect();
        loop {
            match Self::assign_levels(catalog, &positions, packing) {
                Ok(plan) => return plan,
                Err(remaining_positions) => positions = remaining_positions,
            }
        }
    }

    /// Fails with the positions that remain without the first node that has no slot.
    fn assign_levels(catalog: &Catalog, positions: &[u32], packing: Packing) -> Result<Self, Vec<u32>> {
        let assign_level = |level: usize| {
            let leaves_per_node = catalog.update_shape().count_leaves_per_node(level);
            let get_node = |position: u32| position / leaves_per_node as u32;
            let nodes: Vec<u32> = remove_duplicates(positions.iter().copied().map(get_node)).collect();
            assign_slots(&nodes, &catalog.get_leaf_order().hash_nodes(leaves_per_node, &nodes)).map_err(|node| {
                Vec::from_iter(positions.iter().copied().filter(|&position| get_node(position) != node))
            })
        };
        // A failure at a lower level drops fewer positions, so those levels come first.
        let payloads = assign_payloads(positions, &catalog.get_payload_hash().hash_leaves(positions))
            .map_err(|leaf| Vec::from_iter(positions.iter().copied().filter(|&position| position != leaf)))?;
        let mut levels: Vec<_> =
            (0..catalog.update_shape().level_count()).rev().map(assign_level).collect::<Result<_, _>>()?;
        levels.reverse();
        let drop_last_position = || positions[..positions.len() - 1].to_vec();
        let slot_count = catalog.get_payload_hash().count_slots();
        if packing == Packing::Compact {
            // Each node gets a table of its own, and with it that table's only word.
            levels
                .iter_mut()
                .flat_map(|nodes| nodes.iter_mut().enumerate())
                .for_each(|(index, node)| node.table = index);
            let payload_code =
                PayloadCode::Basis(BasisSolver::new(slot_count, &payloads).ok_or_else(drop_last_position)?);
            return Ok(Self { levels, payloads, packing, solvers: Vec::new(), payload_code });
        }
        let solvers = levels.iter().map(|nodes| Solver::from_used_slots(nodes.iter().map(Placement::slot)));
        let solvers = solvers.collect::<Option<_>>().ok_or_else(drop_last_position)?;
        let payload_solver = Solver::new(slot_count - 2, list_free_trees(&payloads, slot_count));
        let payload_code = PayloadCode::Parity(payload_solver.ok_or_else(drop_last_position)?);
        Ok(Self { levels, payloads, packing, solvers, payload_code })
    }
}

/// Returns the position of each of `rows`, or fails if one key cannot hold them.
pub(crate) fn list_positions(catalog: &Catalog, rows: impl IntoIterator<Item = u32>) -> Result<Vec<u32>, Error> {
    let (mut rows, row_count) = (Vec::from_iter(rows), catalog.row_count());
    if rows.len() > MAX_ROWS {
        return Err(Error::TooManyRows(rows.len()));
    }
    if rows.iter().any(|&row| row >= row_count) {
        return Err(Error::RowOutOfRange { row_count });
    }
    catalog.get_leaf_order().permute_rows(&mut rows);
    Ok(rows)
}

/// Returns the placement of `index` among the sorted `placements`, or `None` if it was dropped.
pub(crate) fn find_placement(placements: &[Placement], index: u32) -> Option<&Placement> {
    placements.binary_search_by_key(&index, |placement| placement.index).ok().map(|offset| &placements[offset])
}

/// Keeps the first occurrence of each index.
fn remove_duplicates(indices: impl Iterator<Item = u32>) -> impl Iterator<Item = u32> {
    let mut seen = HashSet::with_capacity(MAX_ROWS);
    indices.filter(move |&index| seen.insert(index))
}
