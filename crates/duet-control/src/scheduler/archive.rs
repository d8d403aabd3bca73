//! Chooses the old lists and models that a scan examines. A month of short rounds has too many for every scan.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use duet_ledger::{BlobId, Chain, Manifest};
use duet_protocol::Version;

use super::Scheduler;

/// The versions in one window. A scan examines the latest two windows, and one older window.
const WINDOW_VERSION_COUNT: u64 = 2048;
/// A wait for repairs ends after this long without one, so that a blob that neither operator has cannot prolong it. It
/// allows several attempts.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

impl Scheduler {
    /// Returns whether each blob of the model in `manifest`, which is that of `version`, has an intact copy.
    pub fn stores_model(&self, version: Version, manifest: &Manifest) -> bool {
        manifest.list_model_blobs(version).all(|blob| self.has_intact_copy(&blob))
    }

    /// Returns whether the registered workers lack a blob of the retained model of `version`, so that its export fails.
    /// Returns `false` until the workers have had time to register.
    pub fn is_model_incomplete(&self, now: Duration, chain: &Chain, version: Version) -> bool {
        now >= self.get_registration_deadline()
            && chain.get_manifest(version).is_some_and(|manifest| !self.stores_model(version, manifest))
    }
}

/// The blobs that lack copies.
#[derive(Clone, Copy, Default)]
pub(super) struct CopyDeficit {
    pub(super) underreplicated_count: usize,
    /// Those of them that have no intact copy on a running worker.
    pub(super) unavailable_count: usize,
}

/// Tells whether a number of outstanding repairs still falls.
#[derive(Clone, Copy)]
pub(super) struct RepairProgress {
    fewest_count: usize,
    time: Duration,
}

impl RepairProgress {
    pub(super) fn new(now: Duration) -> Self {
        Self { fewest_count: usize::MAX, time: now }
    }

    /// Returns `None` if `count` is 0, or has not fallen for [`STALL_TIMEOUT`].
    pub(super) fn record_count(self, now: Duration, count: usize) -> Option<Self> {
        let progress = if count < self.fewest_count { Self { fewest_count: count, time: now } } else { self };
        (count > 0 && now < progress.time + STALL_TIMEOUT).then_some(progress)
    }
}

/// Visits the older windows in turn, from the latest, and stays on one while it is being repaired.
#[derive(Default)]
pub(super) struct ArchiveSweep {
    /// The indices of the older windows.
    windows: Range<u64>,
    current: u64,
    progress: Option<RepairProgress>,
    /// The blobs that lacked copies at each window's last visit.
    deficits: BTreeMap<u64, CopyDeficit>,
    /// The windows in which every stored blob had its copies, at a visit since a copy was last lost.
    verified_windows: BTreeSet<u64>,
}

impl ArchiveSweep {
    /// Returns the versions that every scan examines.
    pub(super) fn get_recent_versions(chain: &Chain) -> Range<Version> {
        let window = (chain.get_next_version().0 / WINDOW_VERSION_COUNT).saturating_sub(1);
        Version(window * WINDOW_VERSION_COUNT)..chain.get_next_version()
    }

    /// Returns the older versions that this scan examines, which may be none. `oldest_stored` is the oldest version of
    /// which a worker has a file, and its record may await the backfill.
    pub(super) fn select_versions(&mut self, chain: &Chain, oldest_stored: Option<Version>) -> Range<Version> {
        let oldest = chain.find_first_required_version().min(oldest_stored.unwrap_or(chain.get_next_version()));
        self.windows = oldest.0 / WINDOW_VERSION_COUNT..Self::get_recent_versions(chain).start.0 / WINDOW_VERSION_COUNT;
        self.deficits.retain(|window, _| self.windows.contains(window));
        self.verified_windows.retain(|window| self.windows.contains(window));
        if self.windows.is_empty() {
            return Version(0)..Version(0);
        }
        if !self.windows.contains(&self.current) {
            (self.current, self.progress) = (self.windows.end - 1, None);
        }
        Version(self.current * WINDOW_VERSION_COUNT)..Version((self.current + 1) * WINDOW_VERSION_COUNT)
    }

    /// Records the `deficit` of the selected versions. The sweep stays on them while `remaining_step_count` falls.
    /// No drain can move an unavailable blob, so none waits for it.
    pub(super) fn record_visit(&mut self, now: Duration, deficit: CopyDeficit, remaining_step_count: usize) {
        if self.windows.is_empty() {
            return;
        }
        self.deficits.insert(self.current, deficit);
        if deficit.underreplicated_count == deficit.unavailable_count {
            self.verified_windows.insert(self.current);
        }
        self.progress = self.progress.unwrap_or(RepairProgress::new(now)).record_count(now, remaining_step_count);
        if self.progress.is_none() {
            self.current = self.current.wrapping_sub(1);
        }
    }

    /// Records that any blob may have lost a copy.
    pub(super) fn invalidate_windows(&mut self) {
        self.verified_windows.clear();
    }

    /// Records that `blob` has lost a copy. Under load that happens between any two scans, so other windows stay verified.
    pub(super) fn invalidate_blob(&mut self, blob: &BlobId) {
        let version = match *blob {
            BlobId::Segment(_) => return,
            BlobId::UpdatePart { .. } => return self.invalidate_windows(),
            BlobId::Shard { version, .. } | BlobId::ServingShard { version, .. } => version,
            BlobId::List { round, .. } => round.get_output_version(),
        };
        self.verified_windows.remove(&(version.0 / WINDOW_VERSION_COUNT));
    }

    /// Returns the number of older windows in which a stored blob may lack copies.
    pub(super) fn count_unverified_windows(&self) -> usize {
        self.windows.clone().count() - self.verified_windows.len()
    }

    /// Returns the deficit of each older window when it was last examined.
    pub(super) fn list_deficits(&self) -> impl Iterator<Item = &CopyDeficit> {
        self.deficits.values()
    }
}
