//! The phone's choice of a payload for each active leaf.
//!
//! A leaf is an edge in each of two graphs: between its slots in tables 0 and 1, and between those in tables 2 and 3. The
//! parties' corrections of an active leaf differ by the XOR of the payloads of one of its edges. These differences can
//! take any values if the chosen edges form a forest. The search for one is Edmonds' matroid partitioning.

use std::collections::VecDeque;

use crate::slots::{Candidates, Placement, TABLE_COUNT};

pub(crate) const GRAPH_COUNT: usize = TABLE_COUNT / 2;

/// Gives each of the distinct `positions` one of its `candidates`. The other slot of that edge belongs to an earlier
/// placement of the result, or to none. Slot 0 and the highest slot among all candidates stay free.
///
/// The search is complete: it fails only if no assignment exists, and then returns the first position that does not fit
/// together with those before it.
pub(crate) fn assign_payloads(positions: &[u32], candidates: &[Candidates]) -> Result<Vec<Placement>, u32> {
    let last_slot = candidates.iter().map(|leaf| leaf.get_slot(TABLE_COUNT - 1)).max().unwrap_or(0);
    let mut forest = Forest { candidates, owners: vec![None; last_slot + 1] };
    for (leaf, &position) in positions.iter().enumerate() {
        let edges = forest.find_augmenting_path(leaf).ok_or(position)?;
        edges.iter().for_each(|&(leaf, _)| forest.remove_leaf(leaf));
        edges.into_iter().for_each(|(leaf, graph)| forest.insert_edge(leaf, graph));
    }
    forest.make_root(0);
    forest.make_root(last_slot);
    let place_leaf = |&(leaf, table): &Owner| Placement { index: positions[leaf], table, candidates: candidates[leaf] };
    let mut placements = Vec::from_iter(forest.owners.iter().flatten().map(place_leaf));
    placements.sort_by_cached_key(|placement| forest.list_ancestors(placement.slot()).count());
    Ok(placements)
}

/// Returns the slots of each tree that has neither the first nor the last slot, whose payloads are zero. Adding one value to
/// all payloads of a tree changes no difference. The slots count from the second.
pub(crate) fn list_free_trees(placements: &[Placement], slot_count: usize) -> impl Iterator<Item = Vec<usize>> {
    let (mut roots, mut trees) = (Vec::from_iter(0..slot_count), vec![Vec::new(); slot_count]);
    placements.iter().for_each(|leaf| roots[leaf.slot()] = roots[leaf.candidates.get_slot(leaf.table ^ 1)]);
    (1..slot_count - 1).for_each(|slot| trees[roots[slot]].push(slot - 1));
    trees.into_iter().take(slot_count - 1).skip(1).filter(|tree| !tree.is_empty())
}

/// A leaf, and the table of its own slot.
type Owner = (usize, usize);

struct Forest<'a> {
    candidates: &'a [Candidates],
    /// For each slot but the roots, the leaf whose edge leads to the slot's parent.
    owners: Vec<Option<Owner>>,
}

impl Forest<'_> {
    /// Searches breadth first for leaves that can move to their other graph so that `new_leaf` fits. Returns each of them,
    /// and `new_leaf`, with its new graph.
    fn find_augmenting_path(&self, new_leaf: usize) -> Option<Vec<(usize, usize)>> {
        let mut replacements = vec![None; new_leaf + 1];
        let mut edges = VecDeque::from_iter((0..GRAPH_COUNT).map(|graph| (new_leaf, graph)));
        while let Some((leaf, graph)) = edges.pop_front() {
            let Some(cycle) = self.find_cycle(leaf, graph) else {
                return Some(std::iter::successors(Some((leaf, graph)), |&(leaf, _)| replacements[leaf]).collect());
            };
            for other_leaf in cycle {
                if replacements[other_leaf].is_none() {
                    replacements[other_leaf] = Some((leaf, graph));
                    edges.push_back((other_leaf, 1 - graph));
                }
            }
        }
        None
    }

    /// Returns the leaves on the cycle that the edge of `leaf` in `graph` would close.
    fn find_cycle(&self, leaf: usize, graph: usize) -> Option<Vec<usize>> {
        let list_path = |table: usize| Vec::from_iter(self.list_ancestors(self.candidates[leaf].get_slot(table)));
        let paths = [list_path(2 * graph), list_path(2 * graph + 1)];
        let common_count = paths[0].iter().rev().zip(paths[1].iter().rev()).take_while(|(a, b)| a == b).count();
        let slots = paths.iter().flat_map(|path| &path[..path.len() - common_count]);
        (common_count > 0).then(|| slots.filter_map(|&slot| self.owners[slot]).map(|(leaf, _)| leaf).collect())
    }

    /// Returns the slots from `slot` to its root.
    fn list_ancestors(&self, slot: usize) -> impl Iterator<Item = usize> {
        let get_parent = |(leaf, table): Owner| self.candidates[leaf].get_slot(table ^ 1);
        std::iter::successors(Some(slot), move |&slot| self.owners[slot].map(get_parent))
    }

    /// Reverses the edges from `slot` to its root.
    fn make_root(&mut self, slot: usize) {
        let mut owner = self.owners[slot].take();
        while let Some((leaf, table)) = owner {
            owner = self.owners[self.candidates[leaf].get_slot(table ^ 1)].replace((leaf, table ^ 1));
        }
    }

    fn insert_edge(&mut self, leaf: usize, graph: usize) {
        let slot = self.candidates[leaf].get_slot(2 * graph);
        self.make_root(slot);
        self.owners[slot] = Some((leaf, 2 * graph));
    }

    fn remove_leaf(&mut self, leaf: usize) {
        for table in 0..TABLE_COUNT {
            self.owners[self.candidates[leaf].get_slot(table)].take_if(|(owner, _)| *owner == leaf);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::slots::SLOT_COUNT;

    #[test]
    fn the_search_succeeds_exactly_if_some_choice_of_edges_is_a_forest() {
        let (rng, mut success_count) = (&mut ChaCha8Rng::seed_from_u64(1), 0);
        for case in 0..300 {
            let sample_slots = |_| Candidates::from_positions(std::array::from_fn(|_| rng.random_range(0..3)));
            let (positions, candidates) = (Vec::from_iter(0..10), Vec::from_iter((0..10).map(sample_slots)));
            let result = assign_payloads(&positions, &candidates);
            assert_eq!(result.is_ok(), (0..1 << 10).any(|graphs| is_forest(&candidates, graphs)), "case={case}");
            let Ok(placements) = result else { continue };
            let mut fixed_slots = vec![0, candidates.iter().map(|leaf| leaf.get_slot(3)).max().unwrap()];
            for placement in &placements {
                assert!(!fixed_slots.contains(&placement.slot()), "case={case}");
                fixed_slots.extend([placement.slot(), placement.candidates.get_slot(placement.table ^ 1)]);
            }
            assert!(positions.iter().all(|&index| placements.iter().any(|leaf| leaf.index == index)), "case={case}");
            success_count += 1;
        }
        assert!((50..250).contains(&success_count), "success_count={success_count}");
    }

    /// Bit `i` of `graphs` chooses the edge of leaf `i`.
    fn is_forest(candidates: &[Candidates], graphs: usize) -> bool {
        let mut components: [u16; SLOT_COUNT] = std::array::from_fn(|slot| slot as u16);
        candidates.iter().enumerate().all(|(index, leaf)| {
            let [a, b] = [0, 1].map(|end| components[leaf.get_slot(2 * (graphs >> index & 1) + end)]);
            components = components.map(|component| if component == a { b } else { component });
            a != b
        })
    }
}
