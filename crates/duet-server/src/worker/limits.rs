//! Divides the memory and the descriptors that a worker has, or finds that they are too few.

use std::sync::Arc;

use anyhow::{Error, Result, anyhow, ensure};
use duet_control::memory::{
    BASE_BYTES, BYTES_PER_THREAD, MIB, MemoryRequirement, compute_spare_bytes, compute_thread_bytes,
    get_max_range_count,
};
use duet_model::Rule;
use duet_protocol::Parameters;
use tokio::sync::watch;

use super::compute::Compute;
use super::view::View;
use crate::{Resources, WorkerOptions};

const MIN_BODY_BYTES: u64 = 64 * MIB;
/// For each thread. About 1,400 uploads at 2,000,000 rows.
const MAX_BODY_BYTES: u64 = 256 * MIB;
/// 340 trees at 2,000,000 rows. A tree is kept for the 1 to 2 s between a fetch and its upload.
const MIN_TREE_BYTES: u64 = 16 * MIB;
const MAX_TREE_BYTES: u64 = 512 * MIB;
/// A relayed upload takes this much, with its opened key.
const RELAYED_REQUEST_BYTES: u64 = 400 << 10;
const MIN_RELAYED_REQUESTS: u64 = 256;
/// For each thread.
const MAX_RELAYED_REQUESTS: u64 = 1024;
const MIN_CONNECTIONS: u64 = 1024;
/// For each thread.
const MAX_CONNECTIONS: u64 = 16_384;
/// An idle connection takes about 30 KB, and one that receives a request fills two more buffers.
const CONNECTION_BYTES: u64 = 64 << 10;
/// Half of these cover the disk's 64 operations, the listeners, and the connections within a small cluster.
const MIN_DESCRIPTORS: u64 = 256;

/// What phones may hold at a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Limits {
    pub(super) connection_count: usize,
    pub(super) body_bytes: usize,
    pub(super) tree_bytes: usize,
    /// The requests that the worker processes for other workers at once.
    pub(super) relayed_request_count: usize,
}

impl Limits {
    /// The limits of one thread on a machine with plenty of everything.
    pub(super) const MAX: Self = Self {
        connection_count: MAX_CONNECTIONS as usize,
        body_bytes: MAX_BODY_BYTES as usize,
        tree_bytes: MAX_TREE_BYTES as usize,
        relayed_request_count: MAX_RELAYED_REQUESTS as usize,
    };

    /// Gives phones at most half of the descriptors, and 3/4 of [`compute_phone_bytes`].
    ///
    /// `parameters` are the deployment's first. A later rule or geometry may need as little as [`BASE_BYTES`], so only
    /// the primary refuses a worker that has more.
    fn derive(resources: &Resources, parameters: &Parameters, thread_count: usize) -> Result<Self> {
        if resources.get_usable_bytes() < BASE_BYTES {
            let requirement =
                MemoryRequirement::new(parameters, parameters.learning.rule, get_max_range_count(parameters));
            return Err(create_memory_error(resources, requirement));
        }
        let spare_bytes = compute_phone_bytes(resources, parameters, thread_count);
        let descriptor_count = resources.descriptor_count;
        ensure!(
            descriptor_count >= MIN_DESCRIPTORS,
            "a worker needs at least {MIN_DESCRIPTORS} descriptors, but the limit on open files (ulimit -n) is {descriptor_count}"
        );
        Ok(Self::divide_resources(spare_bytes, descriptor_count, thread_count))
    }

    fn divide_resources(spare_bytes: u64, descriptor_count: u64, thread_count: usize) -> Self {
        let (share_bytes, thread_count) = (spare_bytes / 4, thread_count as u64);
        let connection_count = (MIN_CONNECTIONS + share_bytes / CONNECTION_BYTES).min(thread_count * MAX_CONNECTIONS);
        let relayed_request_count = MIN_RELAYED_REQUESTS + share_bytes / 2 / RELAYED_REQUEST_BYTES;
        Self {
            connection_count: connection_count.min(descriptor_count / 2) as usize,
            body_bytes: (MIN_BODY_BYTES + share_bytes).min(thread_count * MAX_BODY_BYTES) as usize,
            tree_bytes: (MIN_TREE_BYTES + share_bytes / 2).min(MAX_TREE_BYTES) as usize,
            relayed_request_count: relayed_request_count.min(thread_count * MAX_RELAYED_REQUESTS) as usize,
        }
    }

    fn log_values(self) {
        tracing::info!(
            max_connections = self.connection_count,
            max_body_bytes = self.body_bytes,
            max_tree_bytes = self.tree_bytes,
            max_relayed_requests = self.relayed_request_count,
            "derived the limits for phones"
        );
    }
}

/// The [`Limits`] of a worker, which follow the size of the catalog.
pub(super) struct LimitTracker {
    resources: Resources,
    thread_count: usize,
    pub(super) limits: watch::Sender<Limits>,
}

impl LimitTracker {
    /// Starts with the limits of the deployment's first `parameters`.
    pub(super) fn new(resources: Resources, parameters: &Parameters, thread_count: usize) -> Result<Self> {
        let limits = Limits::derive(&resources, parameters, thread_count)?;
        limits.log_values();
        Ok(Self { resources, thread_count, limits: watch::Sender::new(limits) })
    }

    /// Returns the limits for the `parameters` of a grown catalog, if they differ from the current ones. A shortage gives the
    /// lowest, because only the primary knows the range that this worker must hold.
    pub(super) fn update_limits(&self, parameters: &Parameters) -> Option<Limits> {
        let spare_bytes = compute_phone_bytes(&self.resources, parameters, self.thread_count);
        let limits = Limits::divide_resources(spare_bytes, self.resources.descriptor_count, self.thread_count);
        let is_changed = self.limits.send_if_modified(|current| std::mem::replace(current, limits) != limits);
        is_changed.then_some(limits).inspect(|limits| limits.log_values())
    }
}

/// Returns the memory that remains beside `thread_count` threads under every rule that the worker could run, because the
/// rule can change while requests hold their budgets.
fn compute_phone_bytes(resources: &Resources, parameters: &Parameters, thread_count: usize) -> u64 {
    let spare_bytes = [Rule::BuiltIn, Rule::Ranking, Rule::AppSupplied]
        .into_iter()
        .filter_map(|rule| compute_spare_bytes(parameters, rule, resources.get_usable_bytes()));
    spare_bytes.min().unwrap_or(0).saturating_sub(compute_thread_bytes(thread_count))
}

/// Keeps the threads of `compute` within the memory that the open round's rule and geometry leave.
pub(super) async fn update_thread_count(
    view: Arc<View>,
    compute: Arc<Compute>,
    first_parameters: Parameters,
    options: WorkerOptions,
) -> Result<()> {
    let mut changes = None;
    loop {
        changes = Some(view.wait_for_status(|status| Some(status.parameters) != changes).await.parameters);
        let thread_count = options.find_thread_count(&first_parameters.apply_changes(changes));
        if thread_count != compute.get_thread_count() {
            compute.set_thread_count(thread_count)?;
        }
        if thread_count < options.thread_count {
            tracing::warn!(
                thread_count,
                max_thread_count = options.thread_count,
                memory_per_thread_mib = BYTES_PER_THREAD / MIB,
                "the memory limit reduces the number of evaluation threads"
            );
        }
    }
}

/// Returns the error that names `requirement` and the lower limit of `resources`.
pub(super) fn create_memory_error(resources: &Resources, requirement: MemoryRequirement) -> Error {
    let requirement =
        MemoryRequirement { byte_count: requirement.byte_count + resources.overhead_bytes, ..requirement };
    anyhow!("{requirement}, but {} is {} MiB", resources.memory_limit_name, resources.memory_bytes / MIB)
}

#[cfg(test)]
mod tests {
    use duet_control::aggregation::FURTHER_PASS_SLICE_COUNT;
    use duet_control::memory::{compute_required_bytes, find_min_range_count, find_thread_count};
    use duet_dpf::Width;
    use rand::prelude::*;

    use super::*;

    const ROWS: u32 = 2_000_000;
    const REQUIRED_BYTES: u64 = BASE_BYTES + ROWS as u64 * 500;

    fn create_parameters() -> Parameters {
        let parameters = crate::fixture::create_deployment().get_parameters().clone();
        Parameters { catalog_rows: ROWS, learning: Default::default(), ..parameters }
    }

    fn create_resources(memory_bytes: u64, descriptor_count: u64) -> Resources {
        Resources {
            memory_bytes,
            overhead_bytes: 0,
            cpu_quota_cores: None,
            memory_limit_name: "the cgroup's limit",
            descriptor_count,
        }
    }

    fn derive_limits(memory_bytes: u64, descriptor_count: u64) -> Result<Limits> {
        Limits::derive(&create_resources(memory_bytes, descriptor_count), &create_parameters(), 1)
    }

    #[test]
    fn a_worker_needs_the_memory_of_one_section_and_spares_what_its_largest_range_leaves() {
        let mut parameters = Parameters { catalog_rows: 8 << 20, ..create_parameters() };
        parameters.options.section_rows = Some(1 << 20);
        let compute_spare_mib =
            |memory_mib| compute_spare_bytes(&parameters, Rule::BuiltIn, memory_mib * MIB).map(|bytes| bytes / MIB);
        assert_eq!([999, 1498, 1499, 3051].map(|memory_mib| compute_spare_mib(memory_mib).unwrap()), [0, 499, 0, 552]);
        assert_eq!(compute_spare_mib(998), None);
        let message = Limits::derive(&create_resources(447 * MIB, 1024), &parameters, 1).unwrap_err().to_string();
        assert!(message.contains("at least 999 MiB of memory for catalog_rows=8388608 in 8 ranges"), "{message}");
    }

    #[test]
    fn the_range_the_threads_and_the_phones_fit_under_every_rule() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..1000 {
            let mut parameters = Parameters { catalog_rows: rng.random_range(1..30_000_000), ..create_parameters() };
            parameters.set_default_sections();
            let (memory_bytes, max_count) = (rng.random_range(BASE_BYTES..16 << 30), rng.random_range(1..=128));
            let phone_bytes = compute_phone_bytes(&create_resources(memory_bytes, 1024), &parameters, max_count);
            for rule in [Rule::BuiltIn, Rule::Ranking, Rule::AppSupplied] {
                parameters.learning.rule = rule;
                let Some(range_count) = find_min_range_count(&parameters, rule, memory_bytes) else { continue };
                let thread_count = find_thread_count(&parameters, memory_bytes, max_count);
                let used_bytes = compute_required_bytes(&parameters, rule, range_count)
                    + compute_thread_bytes(thread_count)
                    + phone_bytes;
                let case = format!("memory_bytes={memory_bytes}, max_count={max_count}, {parameters:?}");
                assert!(used_bytes <= memory_bytes && (max_count.min(2)..=max_count).contains(&thread_count), "{case}");
            }
        }
    }

    #[test]
    fn more_memory_for_one_range_never_gives_fewer_threads() {
        let parameters = Parameters { catalog_rows: 200_000, ..create_parameters() };
        let counts = Vec::from_iter((544..1000).map(|memory_mib| find_thread_count(&parameters, memory_mib * MIB, 16)));
        assert!(counts.is_sorted() && (counts[0], counts[counts.len() - 1]) == (2, 16), "{counts:?}");
    }

    #[test]
    fn a_worker_that_could_hold_a_section_of_a_grown_catalog_starts_with_the_lowest_limits() {
        let parameters = Parameters { catalog_rows: 4 << 20, ..create_parameters() };
        let limits = Limits::derive(&create_resources(1000 * MIB, 20_000), &parameters, 1);
        assert_eq!(limits.unwrap(), derive_limits(REQUIRED_BYTES, 20_000).unwrap());
    }

    #[test]
    fn the_first_rule_refuses_only_a_worker_that_no_later_rule_or_geometry_would_fit() {
        let mut parameters = create_parameters();
        parameters.learning.rule = Rule::AppSupplied;
        assert!(Limits::derive(&create_resources(BASE_BYTES, 1024), &parameters, 1).is_ok());
        let message = Limits::derive(&create_resources(BASE_BYTES - 1, 1024), &parameters, 1).unwrap_err().to_string();
        assert!(message.contains("at least 4263 MiB"), "{message}");
    }

    #[test]
    fn phones_get_no_memory_that_a_change_of_the_rule_would_need() {
        let ranking_bytes = compute_required_bytes(&create_parameters(), Rule::Ranking, 1);
        assert_eq!(derive_limits(ranking_bytes, 20_000).unwrap(), derive_limits(REQUIRED_BYTES, 20_000).unwrap());
        let wide_bytes = BASE_BYTES + ROWS as u64 * 2000;
        assert_eq!(derive_limits(wide_bytes, 20_000).unwrap(), derive_limits(REQUIRED_BYTES, 20_000).unwrap());
    }

    /// A worker evaluates two parts of a replicated pass. The sum leaves out what does not depend on the catalog.
    #[test]
    fn the_minimum_memory_covers_a_further_pass_over_the_whole_catalog() {
        const SERVING_ROW_BYTES: usize = 117;
        const LAYOUT_ROW_BYTES: usize = 20;
        // A layout has a width and a location for every row of the catalog.
        const SPARSE_LAYOUT_ROW_BYTES: usize = 5;
        let [steady_bytes, first_round_bytes] = [
            2 * (SERVING_ROW_BYTES + Width::Bits8.get_total_bytes()),
            SERVING_ROW_BYTES + 2 * Width::Bits16.get_total_bytes(),
        ];
        let part_bytes = (Width::Bits32.get_total_bytes() + LAYOUT_ROW_BYTES).div_ceil(FURTHER_PASS_SLICE_COUNT)
            + SPARSE_LAYOUT_ROW_BYTES;
        let row_bytes = steady_bytes.max(first_round_bytes) + 2 * (LAYOUT_ROW_BYTES + part_bytes);
        let parameters = Parameters { catalog_rows: 20_000_000, ..create_parameters() };
        let used_bytes = BASE_BYTES + row_bytes as u64 * u64::from(parameters.catalog_rows);
        let required_bytes = compute_required_bytes(&parameters, parameters.learning.rule, 1);
        assert!(
            required_bytes >= used_bytes,
            "required_bytes={required_bytes} is less than the tables and accumulators"
        );
    }

    #[test]
    fn the_limits_follow_the_scarcer_resource() {
        assert_eq!(derive_limits(u64::MAX, u64::MAX).unwrap(), Limits::MAX);
        assert_eq!(derive_limits(u64::MAX, 1024).unwrap(), Limits { connection_count: 512, ..Limits::MAX });
        let expected =
            Limits { connection_count: 2048, body_bytes: 128 << 20, tree_bytes: 48 << 20, relayed_request_count: 337 };
        assert_eq!(derive_limits(REQUIRED_BYTES + 256 * MIB, 20_000).unwrap(), expected);
    }

    #[test]
    fn the_maximums_grow_with_the_threads() {
        let limits = Limits::derive(&create_resources(u64::MAX, u64::MAX), &create_parameters(), 4).unwrap();
        assert_eq!((limits.connection_count, limits.body_bytes, limits.relayed_request_count), (65_536, 1 << 30, 4096));
    }

    #[test]
    fn a_shortage_is_an_error_that_names_both_numbers() {
        assert!(derive_limits(REQUIRED_BYTES, MIN_DESCRIPTORS).is_ok());
        let message = derive_limits(400 * MIB, 1024).unwrap_err().to_string();
        let required = format!("{} MiB", REQUIRED_BYTES.div_ceil(MIB));
        assert!(message.contains(&required) && message.ends_with("the cgroup's limit is 400 MiB"), "{message}");
        assert!(derive_limits(REQUIRED_BYTES, 255).unwrap_err().to_string().ends_with("is 255"));
    }
}
