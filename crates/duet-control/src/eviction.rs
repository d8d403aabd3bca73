//! When an operator deletes the copies that it stores only for the other operator, whose retention must not stop the rounds.

use std::ops::Range;
use std::time::Duration;

use duet_ledger::{Chain, Eviction};
use duet_protocol::Version;

/// The time between two routine polls.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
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
    poll_time: Duration,
}

impl EvictionTimer {
    /// Returns the timer of a term that starts at `now`.
    pub fn new(now: Duration) -> Self {
        Self {
            are_disks_full: false,
            have_disks_filled: false,
            next_version: Version(0),
            start_time: now,
            poll_time: now,
        }
    }

    /// Returns whether to call [`Self::poll_eviction`]. Full disks stop the uploads, so a suspended eviction does not wait
    /// for the next routine poll if they `may_be_full`.
    pub fn is_poll_due(&self, now: Duration, chain: &Chain, may_be_full: bool) -> bool {
        now >= self.poll_time + POLL_INTERVAL || may_be_full && chain.get_eviction().is_suspended
    }

    /// Records that the disks were full at some time since the last poll. If they have space at that poll and the next,
    /// an eviction takes another eighth of the versions, because a version is written before it displaces the oldest.
    pub fn record_full_disks(&mut self) {
        self.have_disks_filled = !self.are_disks_full;
    }

    /// Returns a new value for [`Chain::get_eviction`], if one is due. An eviction takes the older half of the versions.
    /// It is suspended as soon as the disks have space and `worker_count`, the number of active workers, has grown.
    /// If the disks then fill within an hour, it resumes at once at its previous size.
    /// A sealed round defers an eviction, unless a worker `is_out_of_space`, which can prevent that round's publication.
    pub fn poll_eviction(
        &mut self,
        now: Duration,
        chain: &Chain,
        are_disks_full: bool,
        is_out_of_space: bool,
        worker_count: u32,
    ) -> Option<Eviction> {
        let have_disks_filled = std::mem::take(&mut self.have_disks_filled);
        let (eviction, next_version) = (chain.get_eviction(), chain.get_next_version());
        self.poll_time = now;
        if are_disks_full != self.are_disks_full || are_disks_full && next_version != self.next_version {
            *self = Self { are_disks_full, next_version, start_time: now, ..*self };
        }
        if !are_disks_full {
            if eviction.end == Version(0) {
                return None;
            }
            let has_more_workers = !eviction.is_suspended && worker_count > eviction.worker_count;
            if have_disks_filled || has_more_workers {
                self.start_time = now;
            }
            if has_more_workers {
                return Some(Eviction { is_suspended: true, ..eviction });
            }
            if have_disks_filled && !eviction.is_suspended {
                return extend_eviction(chain, 8, worker_count);
            }
            return (now >= self.start_time + RETRY_INTERVAL).then(Eviction::default);
        }
        if eviction.is_suspended {
            return Some(Eviction { worker_count, is_suspended: false, ..eviction });
        }
        let is_sealed = next_version.get_source_round().is_some_and(|round| chain.get_sealed_round(round).is_some());
        if now < self.start_time + STALL_TIMEOUT || is_sealed && !is_out_of_space {
            return None;
        }
        self.start_time = now;
        extend_eviction(chain, 2, worker_count)
    }
}

/// Returns the eviction that also takes the oldest `1 / divisor` of the evictable versions, rounded up.
fn extend_eviction(chain: &Chain, divisor: u64, worker_count: u32) -> Option<Eviction> {
    let Range { start, end } = chain.find_evictable_versions()?;
    Some(Eviction { end: Version(start.0 + (end.0 - start.0).div_ceil(divisor)), worker_count, is_suspended: false })
}
