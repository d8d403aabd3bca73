//! Update evaluation and the sums of both checks.

mod buckets;
mod cell_check;
mod cell_plan;
mod cell_sums;
mod checked_leaves;
mod leaves;
mod range_sums;
mod totals;

use self::buckets::Activities;
use self::cell_check::CellCheck;
pub(crate) use self::cell_plan::plan_runs;
pub(crate) use self::checked_leaves::{CheckedLeaf, ChunkSecrets};
pub(crate) use self::range_sums::{AddPendingLeaves, RangeSums};
pub(crate) use self::totals::{Location, ReadTotals, convert_totals};
use super::tree::{Entry, GROUP_VECTORS, GroupFormat, PlanePrefetcher, Prefetcher, Source, States, Subtree};
use super::vector::run_step;
use super::{Kernel, MAX_SUBTREE_LEAVES, Vector};
use crate::huge_pages::MappedBlocks;
use crate::memory_checksum::sum_parts;
use crate::prg::Block;
use crate::{Sign, Width};

/// Leaves of one width whose totals are interleaved, so that their checksums fill whole vectors.
pub(crate) const TILE_LEAVES: usize = GROUP_VECTORS;

/// The selected leaves in a range of positions, and their ancestors. Every list is padded to whole groups of vectors.
pub(crate) struct Chunk {
    pub(crate) first_leaf: usize,
    pub(crate) subtree: Subtree,
    /// The leaves of each of [`Width::ALL`].
    pub(crate) leaves: [Vec<Entry>; Width::ALL.len()],
    /// Without the padding.
    pub(crate) leaf_count: usize,
    /// The result of [`Self::compute_checksum`] when the chunk was planned.
    pub(crate) checksum: u64,
}

impl Chunk {
    pub(crate) fn compute_checksum(&self) -> u64 {
        let entries = self.subtree.levels.iter().chain(&self.leaves).map(|entries| bytemuck::cast_slice(entries));
        sum_parts(entries.chain([bytemuck::bytes_of(&[self.first_leaf, self.leaf_count])]))
    }

    /// Returns the size of the chunk's totals.
    pub(crate) fn count_bytes(&self) -> usize {
        Width::ALL.iter().zip(&self.leaves).map(|(width, leaves)| leaves.len() * width.get_total_bytes()).sum()
    }
}

/// Expands one chunk for each group of keys.
pub(crate) struct EvaluateChunk<'a> {
    pub(crate) format: &'a GroupFormat<'a>,
    /// The results of [`PackKeys`](super::PackKeys).
    pub(crate) groups: &'a [Block],
    pub(crate) group_count: usize,
    pub(crate) chunk: &'a Chunk,
    /// The chunk that this thread probably expands next.
    pub(crate) next_chunk: &'a Chunk,
    /// A reusable buffer.
    pub(crate) states: &'a mut MappedBlocks,
    /// The chunk's totals, unless only the check is computed.
    pub(crate) totals: Option<(Sign, &'a mut [u8])>,
    /// With a check, the chunk must be dense.
    pub(crate) check: Option<ChunkCheck<'a>>,
}

/// The inputs and the running sums of both checks.
pub(crate) struct ChunkCheck<'a> {
    /// The weights of each two positions, from the chunk's first to the end of the range.
    pub(crate) weights: &'a [[u64; 2]],
    /// For each key, the unreduced sums of the low and the high halves of the leaves times their weights.
    pub(crate) leaf_sums: &'a mut [[Block; 2]],
    /// For each task of `range_sums`.
    pub(crate) secrets: Vec<&'a ChunkSecrets>,
    pub(crate) range_sums: &'a mut RangeSums,
    /// The task of each key of the groups that have cells. Those start the batch, and have [`PlaneOrder::ByKey`](super::PlaneOrder).
    pub(crate) key_tasks: &'a [Vec<usize>],
    /// A buffer with a block for each leaf.
    pub(crate) activities: &'a mut [Block],
}

impl Kernel for EvaluateChunk<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self { format, groups, group_count, chunk: chunk @ Chunk { subtree, .. }, mut totals, mut check, .. } =
            self;
        let mut states = States::<V>::new(self.states);
        complement_if_subtracting(&mut totals);
        let leaf_level = subtree.levels.len();
        let mut payloads = None;
        for index in 0..group_count {
            let (group, level) = (format.get_group(groups, index), leaf_level - usize::from(check.is_some()));
            let (mut source, children) = states.expand_levels(format, group, subtree, level);
            let next_group = format.get_group(groups, (index + 1) % group_count);
            let prefetcher =
                Prefetcher::new(next_group, if index + 1 < group_count { subtree } else { &self.next_chunk.subtree });
            let totals = totals.as_mut().map(|(_, totals)| bytemuck::cast_slice_mut(totals));
            let Some(ChunkCheck { weights, leaf_sums, secrets, range_sums, key_tasks, activities }) = &mut check else {
                leaves::add_leaves(source, chunk, totals.expect("a pass has totals or a check"), prefetcher, &mut None);
                continue;
            };
            let (entries, leaf_sums) = (&subtree.levels[level], &mut leaf_sums[index * V::WIDTH..][..V::WIDTH]);
            run_step!(V, expand_and_sum_leaves(source, entries, children, weights, leaf_sums));
            source = format.create_source(group, leaf_level, children);
            let (tasks, mut activities) = (range_sums.locate_tasks(index), Activities::new(activities));
            match (key_tasks.get(index), totals) {
                (Some(key_tasks), totals) => {
                    let payloads = payloads.get_or_insert_with(|| PlanePrefetcher::<V>::list_payloads(format, subtree));
                    let planes = PlanePrefetcher::new(format, [group, next_group], payloads);
                    let check = CellCheck {
                        format,
                        group,
                        states: children,
                        chunk,
                        first_key: index * V::WIDTH,
                        key_tasks,
                        secrets,
                        sums: range_sums,
                    };
                    check.add_leaves(totals.unwrap_or_default(), &mut activities, &planes, prefetcher);
                }
                (None, Some(totals)) => {
                    leaves::add_leaves(
                        source,
                        chunk,
                        totals,
                        prefetcher,
                        &mut (!tasks.is_empty()).then(|| activities.reborrow()),
                    );
                }
                (None, None) if tasks.is_empty() => {}
                (None, None) => {
                    for entries in &chunk.leaves {
                        run_step!(V, activities.expand_leaves(&source, entries));
                    }
                }
            }
            for task in tasks {
                let (secrets, mut sums, activities) = (secrets[task], range_sums.get_task(task), activities.reborrow());
                run_step!(V, sums.buckets.add_activities(&secrets.first_buckets, activities, chunk.leaf_count));
                if index >= key_tasks.len() {
                    sums.defer_leaves(source, &secrets.checked_leaves);
                }
            }
        }
        complement_if_subtracting(&mut totals);
    }
}

/// `total - share = !(!total + share)` at every width.
#[inline(always)]
fn complement_if_subtracting(totals: &mut Option<(Sign, &mut [u8])>) {
    if let Some((Sign::Minus, totals)) = totals {
        for byte in totals.iter_mut() {
            *byte = !*byte;
        }
    }
}

/// Expands the last level, and adds the products of its leaves with `weights` to each key's `leaf_sums`.
#[inline(always)]
fn expand_and_sum_leaves<V: Vector>(
    source: Source<V>,
    entries: &[Entry],
    leaves: &mut [V],
    weights: &[[u64; 2]],
    leaf_sums: &mut [[Block; 2]],
) {
    // The sums stay in memory, because the expansion needs every register.
    let mut sums = [V::zeroed(); 2];
    let (steps, (whole_weights, last_weights)) =
        (entries.as_chunks::<2>().0, weights.as_chunks::<{ GROUP_VECTORS / 2 }>());
    let leaves = &mut leaves.as_chunks_mut().0[..steps.len()];
    for step in 0..steps.len() {
        let (states, leaves) = (source.expand_entries(&steps[step], [0, 1, 2, 3]), &mut leaves[step]);
        *leaves = states;
        sums = match whole_weights.get(step) {
            Some(weights) => add_products(&sums, &states, weights),
            None => add_products(&sums, leaves, last_weights),
        };
    }
    let [low_sums, high_sums] = [sums[0].to_blocks(), sums[1].to_blocks()];
    for (key, [low, high]) in leaf_sums.iter_mut().enumerate() {
        (*low, *high) = (*low ^ low_sums[key], *high ^ high_sums[key]);
    }
}

/// Returns `sums` plus the products of the halves of `states` with `weights`.
///
/// Siblings share a multiplication, as in Winograd's inner product: `(s + w')(s' + w) = s w + s' w' + s s' + w w'`. The last
/// term is equal at both parties, and the proof cancels `s s'`.
#[inline(always)]
fn add_products<V: Vector>(sums: &[V; 2], states: &[V; GROUP_VECTORS], weights: &[[u64; 2]]) -> [V; 2] {
    V::prefetch(weights.as_ptr().wrapping_add(MAX_SUBTREE_LEAVES / 2));
    let mut sums = [V::reload(&sums[0]), V::reload(&sums[1])];
    for pair in 0..weights.len().min(GROUP_VECTORS / 2) {
        let ([even, odd], [even_weight, odd_weight]) = ([states[2 * pair], states[2 * pair + 1]], weights[pair]);
        let [low, high] = even.xor(V::splat_half(odd_weight)).multiply_halves(odd.xor(V::splat_half(even_weight)));
        sums = [sums[0].xor(low), sums[1].xor(high)];
    }
    sums
}
