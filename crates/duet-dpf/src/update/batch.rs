//! One pass over the chunks of a layout for a batch of keys, on the current `rayon` thread pool.

use bytemuck::Zeroable;
use rayon::prelude::*;

use super::UpdateKey;
use super::layout::TreeIndex;
use crate::blocks::AlignedBlocks;
use crate::huge_pages::MappedBlocks;
use crate::kernels::{
    AddPendingLeaves, CheckedLeaf, Chunk, ChunkCheck, ChunkSecrets, EvaluateChunk, GroupFormat, MAX_SUBTREE_LEAVES,
    PackKeys, PlaneOrder, RangeSums, plan_runs,
};
use crate::memory_checksum::sum_words;
use crate::partial_check::{RangeTerms, derive_key_id};
use crate::pool::Pool;
use crate::prg::Block;
use crate::range::{BucketSums, Projections};
use crate::{Backend, Challenge, Error, PartialCheck, RangeChallenge, Sign};

/// No thread can take over a part of a task, so with long tasks the others would wait for one that is preempted.
const MAX_TASK_CHUNKS: usize = 4;

/// The memory that passes reuse.
#[derive(Default)]
pub(super) struct Buffers {
    packed_keys: Pool<MappedBlocks>,
    node_states: Pool<MappedBlocks>,
    range_sums: Pool<RangeSums>,
}

pub(super) struct Batch<'a> {
    pub(super) backend: Backend,
    pub(super) format: &'a GroupFormat<'a>,
    pub(super) buffers: &'a Buffers,
    /// The keys of each vector.
    pub(super) groups: Vec<&'a [&'a UpdateKey]>,
    /// Each chunk with its totals.
    pub(super) chunks: Vec<(&'a Chunk, &'a mut [u8])>,
    /// `None` if the totals do not change.
    pub(super) sign: Option<Sign>,
}

/// What the checks of a batch need.
pub(super) struct BatchChallenges<'a> {
    pub(super) sparsity: &'a Challenge,
    /// For each key of each group. Keys with the same one are adjacent, unless it has no limits. Keys whose
    /// challenges have cells come first, and share no group with others.
    pub(super) ranges: Vec<&'a [&'a RangeChallenge]>,
    pub(super) tree_index: &'a TreeIndex,
}

/// A group, and a challenge under which it is summed. The sums of its keys with another challenge are never read.
type RangeTask<'a> = (usize, &'a RangeChallenge);

/// What one thread has summed for the checks, over the chunks that it has expanded.
#[derive(Default)]
struct PartialSums {
    /// Those of the sparsity check, for each key of each full group.
    leaf_sums: Vec<[Block; 2]>,
    range_sums: RangeSums,
    /// A buffer for one group and one chunk.
    activities: AlignedBlocks,
    /// The checksums of the chunks' weights and of their leaves' candidates, each taken after the last read.
    input_sums: [u64; 2],
}

impl Batch<'_> {
    pub(super) fn accumulate(mut self) -> Result<(), Error> {
        self.evaluate_chunks(|_| PlaneOrder::Skewed, |kernel, backend| backend.run_kernel(kernel), |_| {})?;
        self.verify_keys()
    }

    /// Returns the range's terms for each key of each group.
    pub(super) fn check_keys(mut self, challenges: &BatchChallenges) -> Result<Vec<PartialCheck>, Error> {
        let (buffers, group_size, group_count) = (self.buffers, self.format.get_key_count(), self.groups.len());
        let range_tasks = challenges.list_range_tasks();
        let find_task = |group: usize, challenge: &RangeChallenge| {
            range_tasks.iter().position(|task| task.0 == group && std::ptr::eq(task.1, challenge))
        };
        let list_key_tasks = |(group, ranges): (usize, &&[&RangeChallenge])| -> Option<Vec<usize>> {
            ranges.iter().map(|range| range.get_run_length().and(find_task(group, range))).collect()
        };
        let key_tasks = Vec::from_iter(challenges.ranges.iter().enumerate().map_while(list_key_tasks));
        let get_plane_order =
            |group: usize| if group < key_tasks.len() { PlaneOrder::ByKey } else { PlaneOrder::Skewed };
        let (backend, format, partial_sums) = (self.backend, self.format, Pool::<PartialSums>::default());
        let check_chunk = |kernel: EvaluateChunk, backend: Backend| {
            let secrets = challenges.list_chunk_secrets(&range_tasks, kernel.chunk);
            partial_sums.lend_value(|PartialSums { leaf_sums, range_sums, activities, input_sums }| {
                if leaf_sums.is_empty() {
                    (*leaf_sums, *range_sums) =
                        (vec![[0; 2]; group_count * group_size], buffers.range_sums.take_value());
                    range_sums.reset(range_tasks.iter().map(|&(group, _)| group), group_size, key_tasks.len());
                }
                let (weights, chunk) = (challenges.sparsity.get_weight_pairs(kernel.chunk.first_leaf), kernel.chunk);
                let secrets = secrets.iter().flat_map(|(count, secrets)| vec![secrets; *count]).collect();
                let check = Some(ChunkCheck {
                    weights,
                    leaf_sums,
                    secrets,
                    range_sums,
                    key_tasks: &key_tasks,
                    activities: activities.reserve(MAX_SUBTREE_LEAVES),
                });
                backend.run_kernel(EvaluateChunk { check, ..kernel });
                *input_sums = add_sums(*input_sums, challenges.sum_chunk_inputs(chunk));
            });
        };
        let partial_sums = self.evaluate_chunks(get_plane_order, check_chunk, |groups| {
            let mut parts = partial_sums.take_all_values();
            parts
                .par_iter_mut()
                .for_each(|part| backend.run_kernel(AddPendingLeaves { format, groups, sums: &mut part.range_sums }));
            parts
        })?;
        let start_check = |group: usize, index: usize, key: &UpdateKey| {
            let (mut leaf_sums, challenge) = ([0; 2], challenges.ranges[group][index]);
            let task = find_task(group, challenge);
            let mut sums = task.map(|_| BucketSums::zeroed());
            for part in &partial_sums {
                leaf_sums = [0, 1].map(|half| leaf_sums[half] ^ part.leaf_sums[group * group_size + index][half]);
                if let Some((task, sums)) = task.zip(sums.as_mut()) {
                    part.range_sums.add_key_buckets(task, group_size, index, sums);
                }
            }
            let (sparsity, rows) = (challenges.sparsity, challenges.sparsity.get_rows());
            let is_first = rows.start == 0;
            let state = PartialCheck::new(RangeTerms {
                rows,
                catalog_row_count: challenge.get_row_count() as u32,
                challenge_id: sparsity.point.derive_id(challenge),
                key_id: derive_key_id(key.get_leaf_nonce(), key.get_root()),
                leaf_sum: sparsity.fold_leaf_sums(leaf_sums),
                projections: sums.as_ref().map(|sums| Projections::new(challenge, sums, is_first)).unwrap_or_default(),
            });
            let is_consistent = sums.as_ref().is_none_or(BucketSums::is_consistent);
            is_consistent.then_some(state).ok_or(Error::DamagedMemory("the range check's sums"))
        };
        let states = self.groups.par_iter().enumerate().flat_map_iter(|(group, keys)| {
            keys.iter().enumerate().map(move |(index, key)| start_check(group, index, key))
        });
        let states: Result<_, _> = states.collect();
        let input_sums = partial_sums.iter().map(|part| part.input_sums).fold([0; 2], add_sums);
        partial_sums.into_iter().for_each(|part| buffers.range_sums.return_value(part.range_sums));
        self.verify_keys()?;
        challenges.verify_checksums(input_sums)?;
        states
    }

    /// Follows the last read of the keys.
    fn verify_keys(&self) -> Result<(), Error> {
        let are_intact = self.groups.par_iter().all(|keys| keys.iter().all(|key| key.is_intact()));
        are_intact.then_some(()).ok_or(Error::DamagedKey)
    }

    /// Packs the keys, passes the kernel of each chunk to `run_kernel`, and then the packed keys to `finish_pass`. Fails if
    /// they or a chunk have changed.
    fn evaluate_chunks<T>(
        &mut self,
        get_plane_order: impl Fn(usize) -> PlaneOrder + Sync,
        run_kernel: impl Fn(EvaluateChunk, Backend) + Sync,
        finish_pass: impl FnOnce(&[Block]) -> T,
    ) -> Result<T, Error> {
        let Self { backend, format, buffers, sign, .. } = *self;
        let (chunks, group_count) = (std::mem::take(&mut self.chunks), self.groups.len());
        buffers.packed_keys.lend_value(|memory| {
            let groups = memory.reserve(format.count_batch_blocks(group_count * format.get_key_count()));
            let checksums = groups.par_chunks_mut(format.count_group_blocks()).zip(&self.groups).enumerate().map(
                |(index, (group, keys))| {
                    let keys = &Vec::from_iter(keys.iter().map(|key| key.get_parts()));
                    backend.run_kernel(PackKeys { format, keys, plane_order: get_plane_order(index), group });
                    sum_words(bytemuck::cast_slice(group))
                },
            );
            let checksums: Vec<u64> = checksums.collect();
            let next_chunks = Vec::from_iter(chunks.iter().cycle().skip(1).take(chunks.len()).map(|(chunk, _)| *chunk));
            chunks.into_par_iter().zip(next_chunks).with_max_len(MAX_TASK_CHUNKS).try_for_each(
                |((chunk, totals), next_chunk)| {
                    buffers.node_states.lend_value(|states| {
                        let totals = sign.map(|sign| (sign, totals));
                        let check = None;
                        run_kernel(
                            EvaluateChunk { format, groups, group_count, chunk, next_chunk, states, totals, check },
                            backend,
                        );
                    });
                    (chunk.compute_checksum() == chunk.checksum).then_some(()).ok_or(Error::DamagedMemory("a layout"))
                },
            )?;
            let output = finish_pass(groups);
            let groups = groups.par_chunks(format.count_group_blocks()).zip(checksums);
            let are_intact = groups.all(|(group, checksum)| sum_words(bytemuck::cast_slice(group)) == checksum);
            are_intact.then_some(output).ok_or(Error::DamagedKey)
        })
    }
}

fn add_sums(first: [u64; 2], second: [u64; 2]) -> [u64; 2] {
    [0, 1].map(|index| first[index].wrapping_add(second[index]))
}

impl BatchChallenges<'_> {
    /// Returns the term of `chunk` in [`PartialSums::input_sums`].
    fn sum_chunk_inputs(&self, chunk: &Chunk) -> [u64; 2] {
        let positions = chunk.first_leaf..chunk.first_leaf + chunk.leaf_count;
        let candidates = self.tree_index.get_leaf_candidates(positions.clone());
        [self.sparsity.sum_weights(positions), sum_words(bytemuck::cast_slice(candidates))]
    }

    /// Follows the last read of the challenges.
    fn verify_checksums(&self, [weight_sum, candidate_sum]: [u64; 2]) -> Result<(), Error> {
        let ranges = self.ranges.concat();
        let mut ranges = ranges.chunk_by(|a, b| std::ptr::eq(*a, *b));
        if !self.sparsity.is_intact(weight_sum) || !ranges.all(|run| run[0].is_intact()) {
            return Err(Error::DamagedMemory("a challenge"));
        }
        (candidate_sum == self.tree_index.leaf_checksum).then_some(()).ok_or(Error::DamagedMemory("the tree index"))
    }

    /// Returns each group with each distinct challenge of its keys that has limits.
    fn list_range_tasks(&self) -> Vec<RangeTask<'_>> {
        let groups = self.ranges.iter().enumerate();
        let mut tasks =
            Vec::from_iter(groups.flat_map(|(group, ranges)| ranges.iter().map(move |&range| (group, range))));
        tasks.retain(|(_, range)| range.has_limits());
        tasks.dedup_by_key(|&mut (group, range)| (group, std::ptr::from_ref(range)));
        tasks
    }

    /// Returns the length of each run of `tasks` with one challenge, and its secrets.
    fn list_chunk_secrets(&self, tasks: &[RangeTask], chunk: &Chunk) -> Vec<(usize, ChunkSecrets)> {
        let positions = chunk.first_leaf..chunk.first_leaf + chunk.leaf_count;
        let candidates = self.tree_index.get_leaf_candidates(positions.clone());
        let create_leaf = |(position, secret): (usize, _)| {
            CheckedLeaf::new(position - chunk.first_leaf, candidates[position - chunk.first_leaf], secret)
        };
        let derive_secrets = |challenge: &RangeChallenge| {
            let checked_leaves =
                Vec::from_iter(challenge.list_checked_positions(positions.clone()).into_iter().map(create_leaf));
            let runs = plan_runs(challenge, chunk, &checked_leaves);
            ChunkSecrets { first_buckets: challenge.list_first_buckets(positions.clone()), checked_leaves, runs }
        };
        tasks.chunk_by(|a, b| std::ptr::eq(a.1, b.1)).map(|run| (run.len(), derive_secrets(run[0].1))).collect()
    }
}
