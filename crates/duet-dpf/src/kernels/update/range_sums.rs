//! One thread's sums in the range check of a batch, and the checked leaves that it has not yet added to them.
//!
//! A chunk has too few checked leaves to repay loading the buckets and the wide payloads into the cache. So their states
//! are collected over many chunks, and then expanded together.

use std::ops::Range;

use super::buckets::{GroupBuckets, add_key_buckets, count_bucket_blocks};
use super::cell_sums::{Cells, KeyBuckets};
use super::checked_leaves::{CheckedLeaf, add_checked_leaves};
use crate::huge_pages::MappedBlocks;
use crate::kernels::tree::{GroupFormat, Source, WINDOW_VECTORS};
use crate::kernels::{Kernel, Vector};
use crate::prg::Block;
use crate::range::BucketSums;

/// The most pending leaves of a task. The buckets have about as many cache lines.
const MAX_PENDING_LEAVES: usize = 1024;

/// Reusable for batches of any size. A **task** is the check of one group of keys under one challenge.
#[derive(Default)]
pub(crate) struct RangeSums {
    /// For each task, its buckets and then the states of its pending leaves. A window follows the last.
    memory: MappedBlocks,
    /// For each task, in ascending order.
    task_groups: Vec<usize>,
    /// For each task.
    pending_leaves: Vec<Vec<CheckedLeaf>>,
    /// The [`Cells`], and then the [`KeyBuckets`] of each key that has cells. Those keys start the batch.
    cell_memory: MappedBlocks,
    cell_key_count: usize,
}

impl RangeSums {
    /// Starts a batch with a task for each of the ascending `task_groups`, which have `key_count` keys each. The first
    /// `cell_group_count` groups have cells.
    pub(crate) fn reset(
        &mut self,
        task_groups: impl Iterator<Item = usize>,
        key_count: usize,
        cell_group_count: usize,
    ) {
        (self.task_groups, self.cell_key_count) = (task_groups.collect(), cell_group_count * key_count);
        if cell_group_count > 0 {
            self.cell_memory.reserve(locate_key_buckets(self.cell_key_count).start).fill(0);
        }
        let (task_count, task_blocks) = (self.task_groups.len(), count_task_blocks(key_count));
        let memory = self.memory.reserve(task_count * task_blocks + WINDOW_VECTORS * key_count);
        memory.chunks_mut(task_blocks).take(task_count).for_each(|task| task[..count_bucket_blocks(key_count)].fill(0));
        self.pending_leaves.resize_with(task_count, Vec::new);
        self.pending_leaves.iter_mut().for_each(Vec::clear);
    }

    /// Adds the buckets of key `key` in `task` to `sums`. [`AddPendingLeaves`] must have run.
    pub(crate) fn add_key_buckets(&self, task: usize, key_count: usize, key: usize, sums: &mut BucketSums) {
        add_key_buckets(&self.memory[task * count_task_blocks(key_count)..], key_count, key, sums);
        let batch_key = self.task_groups[task] * key_count + key;
        if batch_key < self.cell_key_count {
            bytemuck::cast_slice::<_, KeyBuckets>(&self.cell_memory[locate_key_buckets(batch_key)])[0]
                .add_to_sums(sums);
        }
    }

    /// `key` counts from the start of the batch.
    #[inline(always)]
    pub(super) fn get_cells(&mut self, key: usize) -> (&mut Cells, &mut KeyBuckets) {
        let blocks = locate_key_buckets(key);
        let (start, buckets) = self.cell_memory[..blocks.end].split_at_mut(blocks.start);
        (
            &mut bytemuck::cast_slice_mut(&mut start[..locate_key_buckets(0).start])[0],
            &mut bytemuck::cast_slice_mut(buckets)[0],
        )
    }

    pub(super) fn locate_tasks(&self, group: usize) -> Range<usize> {
        let find_start = |group: usize| self.task_groups.partition_point(|&other| other < group);
        find_start(group)..find_start(group + 1)
    }

    #[inline(always)]
    pub(super) fn get_task<V: Vector>(&mut self, task: usize) -> TaskSums<'_, V> {
        let (buckets, states) =
            self.memory[task * count_task_blocks(V::WIDTH)..].split_at_mut(count_bucket_blocks(V::WIDTH));
        TaskSums {
            buckets: &mut bytemuck::cast_slice_mut(buckets)[0],
            states: bytemuck::cast_slice_mut(&mut states[..WINDOW_VECTORS * V::WIDTH]),
            pending_leaves: &mut self.pending_leaves[task],
        }
    }
}

#[inline]
fn locate_key_buckets(key: usize) -> Range<usize> {
    let get_start = |key: usize| (size_of::<Cells>() + key * size_of::<KeyBuckets>()) / size_of::<Block>();
    get_start(key)..get_start(key + 1)
}

#[inline]
fn count_task_blocks(key_count: usize) -> usize {
    count_bucket_blocks(key_count) + MAX_PENDING_LEAVES * key_count
}

/// One task's part of the [`RangeSums`].
pub(super) struct TaskSums<'a, V> {
    pub(super) buckets: &'a mut GroupBuckets<V>,
    /// A whole window, of which the first [`MAX_PENDING_LEAVES`] vectors belong to the task.
    states: &'a mut [V],
    pending_leaves: &'a mut Vec<CheckedLeaf>,
}

impl<V: Vector> TaskSums<'_, V> {
    /// Copies the states of `leaves` from `source`, which is that of the group's leaves in a chunk.
    #[inline(always)]
    pub(super) fn defer_leaves(&mut self, source: Source<V>, leaves: &[CheckedLeaf]) {
        for &(mut leaf) in leaves {
            let index = self.pending_leaves.len();
            (self.states[index], leaf.entry) = (source.read_state(&leaf.entry), leaf.entry.move_state(index));
            self.pending_leaves.push(leaf);
            if index + 1 == MAX_PENDING_LEAVES {
                self.add_pending_leaves(source);
            }
        }
    }

    #[inline(always)]
    fn add_pending_leaves(&mut self, source: Source<V>) {
        add_checked_leaves(source.with_states(self.states), self.buckets, self.pending_leaves);
        self.pending_leaves.clear();
    }
}

/// Ends a batch.
pub(crate) struct AddPendingLeaves<'a> {
    pub(crate) format: &'a GroupFormat<'a>,
    /// The results of [`PackKeys`](crate::kernels::PackKeys).
    pub(crate) groups: &'a [Block],
    pub(crate) sums: &'a mut RangeSums,
}

impl Kernel for AddPendingLeaves<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self { format, groups, sums } = self;
        for task in 0..sums.task_groups.len() {
            let group = format.get_group::<V>(groups, sums.task_groups[task]);
            sums.get_task(task).add_pending_leaves(format.create_source(group, format.get_leaf_level(), group));
        }
    }
}
