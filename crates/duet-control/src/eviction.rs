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
    /// The length of the range of evictable versions when the disks last got space again.
    max_version_count: Option<u64>,
}

impl EvictionTimer {
    /// Returns the timer of a term that starts at `now`.
    pub fn new(now: Duration) -> Self {
        Self { are_disks_full: false, next_version: Version(0), start_time: now, max_version_count: None }
    }

    /// Returns a new value for [`Chain::get_eviction_end`], if one is due. An eviction takes the older half of the versions.
    pub fn poll_eviction_end(&mut self, now: Duration, chain: &Chain, are_disks_full: bool) -> Option<Version> {
        let next_version = chain.get_next_version();
        let is_publishing = next_version != self.next_version
            || next_version.get_source_round().is_some_and(|round| chain.get_sealed_round(round).is_some());
        if are_disks_full != self.are_disks_full || are_disks_full && is_publishing {
            *self = Self { are_disks_full, next_version, start_time: now, max_version_count: None };
        }
        if now < self.start_time + if are_disks_full { STALL_TIMEOUT } else { RETRY_INTERVAL } {
            return if are_disks_full { None } else { self.advance_eviction_end(chain) };
        }
        if !are_disks_full {
            return (chain.get_eviction_end() > Version(0)).then_some(Version(0));
        }
        self.start_time = now;
        chain.find_evictable_versions().map(|versions| Version((versions.start.0 + versions.end.0).div_ceil(2)))
    }

    /// After an eviction, each new version displaces the oldest, so that the disks do not fill again.
    fn advance_eviction_end(&mut self, chain: &Chain) -> Option<Version> {
        if chain.get_eviction_end() == Version(0) {
            return None;
        }
        let versions = chain.find_evictable_versions().unwrap_or(Version(0)..Version(0));
        let version_count = versions.end.0 - versions.start.0;
        let max_version_count = *self.max_version_count.get_or_insert(version_count);
        (version_count > max_version_count).then(|| Version(versions.end.0 - max_version_count))
    }
}
