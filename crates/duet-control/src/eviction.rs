//! When an operator deletes the copies that it stores only for the other operator, whose retention must not stop the rounds.

use std::ops::Range;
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
    /// Whether the disks had space at the last poll, and have been full since.
    have_disks_filled: bool,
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
            have_disks_filled: false,
            next_version: Version(0),
            start_time: now,
            eviction_worker_count: None,
            unevicted_version_count: None,
        }
    }

    /// Records that the disks were full at some time since the last poll. If they have space at that poll and the next,
    /// an eviction takes another eighth of the versions, because a version is written before it displaces the oldest.
    pub fn record_full_disks(&mut self) {
        self.have_disks_filled = !self.are_disks_full;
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
        let have_disks_filled = std::mem::take(&mut self.have_disks_filled);
        let next_version = chain.get_next_version();
        if are_disks_full != self.are_disks_full || are_disks_full && next_version != self.next_version {
            *self = Self { are_disks_full, next_version, start_time: now, ..*self };
        }
        if !are_disks_full {
            let has_more_workers = self.eviction_worker_count.is_some_and(|count| worker_count > count);
            let (end, is_retry_due) = (chain.get_eviction_end(), now >= self.start_time + RETRY_INTERVAL);
            if is_retry_due {
                self.unevicted_version_count = None;
            }
            if end == Version(0) {
                return None;
            }
            if is_retry_due || has_more_workers {
                self.unevicted_version_count = (!is_retry_due).then_some(next_version.0.saturating_sub(end.0));
                return Some(Version(0));
            }
            return if have_disks_filled { self.extend_eviction(chain, 8, worker_count) } else { None };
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
        self.extend_eviction(chain, 2, worker_count)
    }

    /// Returns the eviction end that takes the oldest `1 / divisor` of the evictable versions, rounded up.
    fn extend_eviction(&mut self, chain: &Chain, divisor: u64, worker_count: usize) -> Option<Version> {
        let Range { start, end } = chain.find_evictable_versions()?;
        self.eviction_worker_count = Some(worker_count);
        Some(Version(start.0 + (end.0 - start.0).div_ceil(divisor)))
    }
}
