//! When an operator deletes the copies that it stores only for the other operator, whose retention must not stop the rounds.

use std::time::Duration;

use duet_ledger::Chain;
use duet_protocol::Version;

/// The time for which disks stay full, with no publication that could free them, before each eviction.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The time without full disks after which the evicted versions are copied again, in case space was added.
const RETRY_INTERVAL: Duration = Duration::from_hours(1);

/// A primary's record of how long its operator's disks have been full, or have had space.
pub struct EvictionTimer {
    are_disks_full: bool,
    next_version: Version,
    start_time: Duration,
}

impl EvictionTimer {
    /// Returns the timer of a term that starts at `now`.
    pub fn new(now: Duration) -> Self {
        Self { are_disks_full: false, next_version: Version(0), start_time: now }
    }

    /// Returns a new value for [`Chain::get_eviction_end`], if one is due. An eviction takes the older half of the versions.
    pub fn poll_eviction_end(&mut self, now: Duration, chain: &Chain, are_disks_full: bool) -> Option<Version> {
        let next_version = chain.get_next_version();
        let is_publishing = next_version != self.next_version
            || next_version.get_source_round().is_some_and(|round| chain.get_sealed_round(round).is_some());
        if are_disks_full != self.are_disks_full || are_disks_full && is_publishing {
            *self = Self { are_disks_full, next_version, start_time: now };
        }
        if now < self.start_time + if are_disks_full { STALL_TIMEOUT } else { RETRY_INTERVAL } {
            return None;
        }
        if !are_disks_full {
            return (chain.get_eviction_end() > Version(0)).then_some(Version(0));
        }
        self.start_time = now;
        chain.find_evictable_versions().map(|versions| Version((versions.start.0 + versions.end.0).div_ceil(2)))
    }
}
