//! Chooses the workers that add up the accumulators of one shard.
//!
//! Workers form groups of about the square root of their number. The root of a sum asks the worker at its own position
//! in each group for that group's sum, so each worker calls only its group and its counterparts.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Source;
use crate::WorkerId;

/// Up to this many workers all call each other directly.
const MAX_SINGLE_GROUP_SIZE: usize = 12;

/// A root reads up to this many accumulators itself. The groups' sums would add a step, and a quarter to the bytes.
const MAX_DIRECT_SOURCES: usize = 24;

/// One step of a sum, with the worker that performs it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SumNode {
    /// The worker that adds up the accumulators.
    pub adder: WorkerId,
    /// The accumulators.
    pub sources: Vec<Source>,
}

/// The groups of an operator's workers.
pub struct SumTrees {
    /// Sorted, and not empty.
    workers: Vec<WorkerId>,
    group_count: usize,
    /// Whether the caller takes new work. Otherwise it leaves most of its sums to the groups.
    is_caller_active: bool,
}

impl SumTrees {
    /// Groups the sorted `workers` that take new work, together with `caller`.
    pub fn new(mut workers: Vec<WorkerId>, caller: WorkerId) -> Self {
        let missing_index = workers.binary_search(&caller).err();
        if let Some(index) = missing_index {
            workers.insert(index, caller);
        }
        let group_count = if workers.len() <= MAX_SINGLE_GROUP_SIZE { 1 } else { workers.len().isqrt() };
        Self { workers, group_count, is_caller_active: missing_index.is_none() }
    }

    /// Returns roots whose trees have no adder in common, so that one faulty worker cannot make two of them agree.
    /// The first is `caller`, or a worker of its group with the same position.
    pub fn list_disjoint_roots(&self, caller: WorkerId) -> Vec<WorkerId> {
        let (group_index, position) = self.locate_worker(caller);
        let mut roots = self.get_group(group_index)[..self.get_min_group_size()].to_vec();
        roots.rotate_left(position);
        roots
    }

    /// Returns the sums that `root` adds up, which cover `sources`. Every root has the same sources in its `i`th sum.
    pub fn list_inputs(&self, root: WorkerId, sources: &[Source]) -> Vec<SumNode> {
        if sources.len() <= MAX_DIRECT_SOURCES && self.is_caller_active {
            return vec![SumNode { adder: root, sources: sources.to_vec() }];
        }
        let (root_group, position) = self.locate_worker(root);
        let get_adder = |group| if group == root_group { root } else { self.get_group(group)[position] };
        let mut nodes: Vec<_> =
            (0..self.group_count).map(|group| SumNode { adder: get_adder(group), sources: Vec::new() }).collect();
        for &source in sources {
            nodes[self.locate_worker(source.worker).0].sources.push(source);
        }
        nodes.retain(|node| !node.sources.is_empty());
        nodes
    }

    /// Returns the group and the position of `worker`, or of the worker next to it if it takes no new work.
    fn locate_worker(&self, worker: WorkerId) -> (usize, usize) {
        let index = self.workers.partition_point(|other| *other < worker).min(self.workers.len() - 1);
        let group_index = index * self.group_count / self.workers.len();
        (group_index, (index - self.get_group_start(group_index)) % self.get_min_group_size())
    }

    fn get_group(&self, group_index: usize) -> &[WorkerId] {
        &self.workers[self.get_group_start(group_index)..self.get_group_start(group_index + 1)]
    }

    fn get_group_start(&self, group_index: usize) -> usize {
        (group_index * self.workers.len()).div_ceil(self.group_count)
    }

    fn get_min_group_size(&self) -> usize {
        self.workers.len() / self.group_count
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn an_active_root_reads_a_few_accumulators_itself() {
        let count_adders = |caller, source_count| {
            let sources = Vec::from_iter((0..source_count).map(|id| Source { worker: WorkerId(id), digest: None }));
            let trees = SumTrees::new((0..33).map(WorkerId).collect(), WorkerId(caller));
            trees.list_inputs(WorkerId(caller), &sources).len()
        };
        assert_eq!([count_adders(0, 24), count_adders(0, 33), count_adders(40, 24)], [1, 5, 4]);
    }

    proptest! {
        #[test]
        fn trees_cover_each_source_once_and_share_no_adder(
            worker_count in 1..450_u64,
            caller in 0..900_u64,
            sources in prop::collection::btree_set(0..900_u64, 1..100),
        ) {
            let trees = SumTrees::new((0..worker_count).map(|index| WorkerId(2 * index)).collect(), WorkerId(caller));
            let sources: Vec<_> = sources.into_iter().map(|id| Source { worker: WorkerId(id), digest: None }).collect();
            let roots = trees.list_disjoint_roots(WorkerId(caller));
            prop_assert!(roots.len() >= trees.workers.len().min(3));
            let mut all_adders = BTreeSet::new();
            for root in roots {
                let inputs = trees.list_inputs(root, &sources);
                prop_assert!(inputs.len() <= 21);
                prop_assert!(inputs.iter().flat_map(|node| &node.sources).eq(&sources));
                let adders: BTreeSet<_> = inputs.iter().map(|node| node.adder).chain([root]).collect();
                prop_assert!(adders.into_iter().all(|adder| all_adders.insert(adder)));
            }
        }
    }
}
