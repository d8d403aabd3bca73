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
    /// The number of active workers at this term's last eviction.
    eviction_worker_count: Option<usize>,
    /// The number of latest versions that were not evicted when more workers ended the last eviction.
    unevicted_version_count: Option<u64>,
}

impl EvictionTimer {
    /// Returns the timer of a term that starts at `now`.
    pub fn new(now: Duration) -> Self {
        Self {
            are_disks_full: false,
            next_version: Version(0),
            start_time: now,
            eviction_worker_count: None,
            unevicted_version_count: None,
        }
    }

    /// Returns a new value for [`Chain::get_eviction_end`], if one is due. An eviction takes the older half of the versions.
    /// It ends as soon as the disks have space and `worker_count`, the number of active workers, has grown.
    /// If the disks then fill within an hour, it resumes at once at its previous size.
    /// A sealed round defers an eviction, unless a worker `is_out_of_space`, which can prevent that round's publication.
    pub fn poll_eviction_end(
        &mut self,
        now: Duration,
        chain: &Chain,
        are_disks_full: bool,
        is_out_of_space: bool,
        worker_count: usize,
    ) -> Option<Version> {
        let next_version = chain.get_next_version();
        if are_disks_full != self.are_disks_full || are_disks_full && next_version != self.next_version {
            *self = Self { are_disks_full, next_version, start_time: now, ..*self };
        }
        if !are_disks_full {
            let has_more_workers = self.eviction_worker_count.is_some_and(|count| worker_count > count);
            let (end, is_retry_due) = (chain.get_eviction_end(), now >= self.start_time + RETRY_INTERVAL);
            if is_retry_due {
                self.unevicted_version_count = None;
            } else if has_more_workers && end > Version(0) {
                self.unevicted_version_count = Some(next_version.0.saturating_sub(end.0));
            }
            return ((is_retry_due || has_more_workers) && end > Version(0)).then_some(Version(0));
        }
        if let Some(version_count) = self.unevicted_version_count.take() {
            self.eviction_worker_count = Some(worker_count);
            return Some(Version(next_version.0.saturating_sub(version_count)));
        }
        let is_sealed = next_version.get_source_round().is_some_and(|round| chain.get_sealed_round(round).is_some());
        if now < self.start_time + STALL_TIMEOUT || is_sealed && !is_out_of_space {
            return None;
        }
        self.start_time = now;
        let versions = chain.find_evictable_versions()?;
        self.eviction_worker_count = Some(worker_count);
        Some(Version((versions.start.0 + versions.end.0).div_ceil(2)))
    }
}
