//! In a large operator, workers call the primary through a few of their number, the gateways. Each gateway sends one
//! batch in place of dozens of calls and receives each broadcast once, so the primary's connections and bytes grow with
//! the square root of the number of workers, and its call rate not at all.
//!
//! A gateway holds no state. A worker may change its gateway, or call the primary itself, between any two calls.

mod forwarder;
mod uplink;

use std::time::Duration;

use duet_control::{Member, WorkerDirectory};
pub(crate) use forwarder::Forwarder;
pub(crate) use uplink::Uplink;

/// With fewer workers the primary serves them all with less latency than a batch would add.
const MIN_WORKER_COUNT: usize = 32;
/// A gateway sends two batches in each interval, so the primary receives at most 250 a second from all of them.
const INTERVAL_PER_GATEWAY: Duration = Duration::from_millis(8);

/// Returns the workers that act as gateways: 4 of 32, and 14 of 400.
fn list_gateways(directory: &WorkerDirectory) -> Vec<&Member> {
    let worker_count = directory.members.len();
    let gateway_count = if worker_count < MIN_WORKER_COUNT { 0 } else { (worker_count / 2).isqrt() };
    let is_fast = |member: &&Member| member.is_active() && !member.is_slow();
    // A serving worker's network threads are its busiest.
    directory
        .members
        .iter()
        .filter(is_fast)
        .filter(|member| member.role.evaluates_uploads())
        .take(gateway_count)
        .collect()
}

/// Returns the time for which a gateway gathers a batch.
pub(crate) fn get_batch_interval(directory: &WorkerDirectory) -> Duration {
    INTERVAL_PER_GATEWAY * list_gateways(directory).len().max(1) as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::create_directory;

    #[test]
    fn only_a_large_operator_has_gateways() {
        let counts = [0, 31, 32, 400].map(|worker_count| list_gateways(&create_directory(worker_count)).len());
        assert_eq!(counts, [0, 0, 4, 14]);
    }

    #[test]
    fn a_slow_or_inactive_worker_is_not_a_gateway() {
        let mut directory = create_directory(32);
        directory.members[0].state = duet_control::WorkerState::Draining;
        directory.members[2].weight = Member::MEDIAN_WEIGHT / 2;
        assert_eq!(list_gateways(&directory), [1, 3, 4, 5].map(|index| &directory.members[index]));
    }
}
