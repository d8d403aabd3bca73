//! The memory that a worker needs. Workers, the primary and the command line all use these formulas.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_dpf::ROW_BYTES;
use duet_model::{Entry, Rule};
use duet_protocol::{PLANE_COUNT, Parameters};

use crate::{RangeId, WorkerStatus};

/// The bytes of the unit in which messages state memory.
pub const MIB: u64 = 1 << 20;
/// The memory that does not depend on the catalog: the batches in progress, and the minimum of each limit for phones.
pub const BASE_BYTES: u64 = 448 * MIB;
/// [`BASE_BYTES`] includes the memory of this many evaluation threads.
const BASE_THREAD_COUNT: usize = 2;
/// The allocator's heaps and the kernels' buffers of each further thread, in all pools. Saturated workers took up to 17 MiB.
pub const BYTES_PER_THREAD: u64 = 24 * MIB;
/// A serving table of 117 bytes a row, two accumulators of up to 144 with their layouts, and a slice of a further pass. The
/// second table takes the memory of an accumulator.
const BYTES_PER_ROW: u64 = 500;
/// With every row at 32 bits: two serving tables, four accumulators of 315 bytes a row (two rounds, a widened pass and a
/// replicated one), their layouts, and the totals that the other operator has yet to read.
const BYTES_PER_WIDE_ROW: u64 = 2000;
/// The exact shards that a worker builds, loads and passes on at once. Their size follows the catalog and not the range, so
/// only the memory of a single range includes them.
const BUFFERED_SHARD_COUNT: u64 = 24;
/// [`BASE_BYTES`] includes those of shards with this many rows.
const BASE_SHARD_ROWS: u64 = 8192;
/// All planes of one index, for each row of the catalog.
const INDEX_BYTES_PER_ROW: u64 = 60;
/// The builder of an index has an entry for each row of the catalog, and later their pages in the same memory.
const ENTRY_BYTES: u64 = size_of::<Entry>() as u64;
/// The order of the entries, while the builder computes it.
const ORDER_BYTES_PER_ROW: u64 = 16;

/// The memory that each worker needs, and what that follows from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemoryRequirement {
    /// The memory.
    pub byte_count: u64,
    /// The rows of the catalog.
    pub catalog_rows: u32,
    /// The training rule.
    pub rule: Rule,
    /// The operator's number of ranges.
    pub range_count: u16,
}

impl MemoryRequirement {
    /// Returns the requirement of the largest of `range_count` ranges under `rule`, which replaces that of `parameters`.
    pub fn new(parameters: &Parameters, rule: Rule, range_count: u16) -> Self {
        let byte_count = compute_required_bytes(parameters, rule, range_count);
        Self { byte_count, catalog_rows: parameters.catalog_rows, rule, range_count }
    }
}

impl fmt::Display for MemoryRequirement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { byte_count, catalog_rows, rule, range_count } = self;
        let required_mib = byte_count.div_ceil(MIB);
        write!(formatter, "a worker needs at least {required_mib} MiB of memory for catalog_rows={catalog_rows}")?;
        if *range_count > 1 {
            write!(formatter, " in {range_count} ranges")?;
        }
        if *rule != Rule::BuiltIn {
            write!(formatter, " and rule={rule}")?;
        }
        Ok(())
    }
}

/// Returns the memory of a worker that has the largest of `range_count` ranges under `rule`, which replaces that of
/// `parameters`. More ranges never need more.
pub fn compute_required_bytes(parameters: &Parameters, rule: Rule, range_count: u16) -> u64 {
    let geometry = parameters.get_geometry();
    let range_rows = RangeId::list_all(range_count).map(|range| range.get_rows(geometry).len() as u64).max();
    let range_rows = range_rows.unwrap_or_default();
    let has_wide_rows = parameters.learning.noise.is_some() || rule == Rule::AppSupplied;
    let row_bytes = if has_wide_rows { BYTES_PER_WIDE_ROW } else { BYTES_PER_ROW };
    let index_bytes =
        if rule == Rule::Ranking { compute_index_bytes(geometry.row_count.into(), range_rows, range_count) } else { 0 };
    let shard_rows = if range_count > 1 { geometry.get_shard_rows(0).len() as u64 } else { 0 };
    let shard_bytes = BUFFERED_SHARD_COUNT * shard_rows.saturating_sub(BASE_SHARD_ROWS) * ROW_BYTES as u64;
    BASE_BYTES + row_bytes * range_rows + index_bytes + shard_bytes
}

/// Any worker may have to build an index. Beside the entries and the planes that it serves, it then holds in turn the rest
/// of its copied rows, the order, and its new planes.
fn compute_index_bytes(row_count: u64, range_rows: u64, range_count: u16) -> u64 {
    let plane_count = RangeId { index: 0, count: range_count }.get_planes().len() as u64;
    let plane_bytes = INDEX_BYTES_PER_ROW * row_count * plane_count / PLANE_COUNT as u64;
    ENTRY_BYTES * row_count
        + plane_bytes
        + plane_bytes.max(ENTRY_BYTES * range_rows).max(ORDER_BYTES_PER_ROW * row_count)
}

/// Returns the number of ranges at which each is one section.
pub fn get_max_range_count(parameters: &Parameters) -> u16 {
    parameters.get_geometry().get_section_count().try_into().unwrap_or(u16::MAX)
}

/// Returns the fewest ranges of which a worker with `memory_bytes` can hold any under `rule`. An operator needs at least
/// as many workers.
pub fn find_min_range_count(parameters: &Parameters, rule: Rule, memory_bytes: u64) -> Option<u16> {
    (1..=get_max_range_count(parameters)).find(|count| compute_required_bytes(parameters, rule, *count) <= memory_bytes)
}

/// Returns what the largest range that the primary could assign under `rule` leaves of `memory_bytes`, or `None` if no
/// range fits. Phones get what further threads leave of it.
pub fn compute_spare_bytes(parameters: &Parameters, rule: Rule, memory_bytes: u64) -> Option<u64> {
    let range_count = find_min_range_count(parameters, rule, memory_bytes)?;
    // The primary does not slice a further pass if the workers can hold their ranges with wide rows.
    let required_bytes = [rule, Rule::AppSupplied].map(|rule| compute_required_bytes(parameters, rule, range_count));
    required_bytes.into_iter().filter_map(|byte_count| memory_bytes.checked_sub(byte_count)).min()
}

/// Returns the memory that `thread_count` evaluation threads need in addition to [`compute_required_bytes`].
pub fn compute_thread_bytes(thread_count: usize) -> u64 {
    BYTES_PER_THREAD.saturating_mul(thread_count.saturating_sub(BASE_THREAD_COUNT) as u64)
}

/// Returns the most evaluation threads, up to `max_count`, that fit in `memory_bytes` beside any range that it can hold.
pub fn find_thread_count(parameters: &Parameters, memory_bytes: u64, max_count: usize) -> usize {
    let rule = parameters.learning.rule;
    let spare_bytes = find_min_range_count(parameters, rule, memory_bytes)
        .map_or(0, |range_count| memory_bytes - compute_required_bytes(parameters, rule, range_count));
    max_count.min(BASE_THREAD_COUNT + (spare_bytes / BYTES_PER_THREAD) as usize)
}

/// Returns why the `workers` that are not draining could not all hold a range with the `changed` parameters, if those
/// need more memory than the `current` ones.
pub fn check_change(workers: &[WorkerStatus], current: &Parameters, changed: &Parameters) -> Option<String> {
    let workers = workers.iter().filter(|worker| !worker.is_draining);
    let worker_count = workers.clone().count().try_into().unwrap_or(u16::MAX);
    let [current, changed] = [current, changed].map(|parameters| {
        MemoryRequirement::new(parameters, parameters.learning.rule, get_max_range_count(parameters).min(worker_count))
    });
    let limits = workers.filter_map(|worker| Some((worker.load.memory_bytes?, &worker.info.address)));
    let (memory_bytes, address) = limits.min()?;
    (changed.byte_count > memory_bytes.max(current.byte_count)).then(|| {
        let (rule, memory_mib) = (changed.rule, memory_bytes / MIB);
        format!("the worker {address} has too little memory for rule={rule}: {changed}, but it has {memory_mib} MiB")
    })
}
