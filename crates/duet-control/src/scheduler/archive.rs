//! Chooses the old lists and models that a scan examines. A month of short rounds has too many for every scan.
//! Also finds those that no worker stores, and those that an eviction may delete.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{BlobId, Chain, Manifest};
use duet_protocol::{Round, Version};

use super::Scheduler;

/// The versions in one window. A scan examines the latest two windows, and one older window.
const WINDOW_VERSION_COUNT: u64 = 2048;
/// A wait for repairs ends after this long without one, so that a blob that neither operator has cannot prolong it. It
/// allows several attempts.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Retained versions of which an operator's registered workers lack a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsentVersions {
    /// The versions without a list, as ascending ranges. A worker that missed deletions has lists between them.
    pub lists: Vec<Range<Version>>,
    /// The incomplete models, each with its blobs that have no intact copy, as ascending ranges of indices into
    /// [`Manifest::list_model_blobs`].
    pub models: BTreeMap<Version, Vec<Range<u32>>>,
}

impl AbsentVersions {
    /// Returns every version that `chain` allows to be missing.
    pub fn list_candidates(chain: &Chain) -> Self {
        let (lists, models) = chain.list_missing_candidates();
        let all_indices = 0..u32::MAX;
        let models = models.map(|version| (version, vec![all_indices.clone()])).collect();
        Self { lists: Vec::from_iter((!lists.is_empty()).then_some(lists)), models }
    }

    /// Returns the version after the latest one without a list, or version 0. Lists are deleted oldest first, so the
    /// deletion of that list implies the deletion of all earlier ones.
    pub fn get_list_end(&self) -> Version {
        self.lists.last().map_or(Version(0), |versions| versions.end)
    }
}

impl Scheduler {
    /// Returns the part of `candidates` of which no worker has a file, without the lists that `chain` knows to be kept.
    /// Returns `None` while the workers lack part of the latest version, because too many are then absent or empty.
    pub fn find_missing_versions(
        &self,
        now: Duration,
        chain: &Chain,
        mut candidates: AbsentVersions,
    ) -> Option<AbsentVersions> {
        let latest = chain.get_latest_version()?.record.version;
        let shard_count = chain.get_manifest(latest)?.shards.len();
        if now < self.get_registration_deadline() || self.storage.list_shards(latest).count() < shard_count {
            return None;
        }
        let kept_start = chain.list_missing_candidates().0.end;
        candidates.lists = (candidates.lists.iter())
            .flat_map(|versions| self.find_absent_lists(versions.start..versions.end.min(kept_start)))
            .collect();
        candidates.models.retain(|&version, indices| {
            // The manifest can await the backfill.
            let Some(manifest) = chain.get_held_manifest(version) else {
                return !self.storage.stores_any_shard(version);
            };
            *indices = self.find_absent_blobs(version, manifest, indices);
            !indices.is_empty()
        });
        Some(candidates)
    }

    /// Returns the evicted blobs that workers still store.
    pub fn list_evicted_blobs(&self, chain: &Chain) -> Vec<BlobId> {
        self.storage.list_evicted_blobs(chain).into_iter().collect()
    }

    /// Returns those of `blobs` that the other operator may evict, because this one keeps all its copies of them.
    pub fn find_replicated_blobs(&self, chain: &Chain, mut blobs: Vec<BlobId>) -> Vec<BlobId> {
        blobs.retain(|blob| self.stores_blobs(&[*blob]) && !chain.is_evicted(blob));
        blobs
    }

    /// Deletes the evicted ones of `blobs`, which are the other operator's latest result of [`Self::find_replicated_blobs`].
    pub fn confirm_evictions(&mut self, blobs: BTreeSet<BlobId>) {
        if !blobs.is_empty() {
            self.last_scan = None;
        }
        self.storage.confirmed_evictions = blobs;
    }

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

    /// Returns the part of `indices` whose blobs in [`Manifest::list_model_blobs`] have no intact copy.
    fn find_absent_blobs(&self, version: Version, manifest: &Manifest, indices: &[Range<u32>]) -> Vec<Range<u32>> {
        let mut absent: Vec<Range<u32>> = Vec::new();
        for (index, blob) in (0..).zip(manifest.list_model_blobs(version)) {
            let range = indices.get(indices.partition_point(|range| range.end <= index));
            if range.is_some_and(|range| range.contains(&index)) && !self.has_intact_copy(&blob) {
                let start = absent.pop_if(|last| last.end == index).map_or(index, |last| last.start);
                absent.push(start..index + 1);
            }
        }
        absent
    }

    fn find_absent_lists(&self, Range { mut start, end }: Range<Version>) -> Vec<Range<Version>> {
        let mut ranges = Vec::new();
        while start < end {
            // Version 0 has no list, and counts as stored with that of version 1.
            let round = start.get_source_round().unwrap_or(Round(0));
            let stored_round = self.storage.find_first_list(round);
            let absent_end = stored_round.map_or(end, |round| round.get_output_version().min(end));
            if stored_round != Some(round) {
                ranges.push(start..absent_end);
            }
            start = Version(absent_end.0 + 1);
        }
        ranges
    }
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
    underreplicated_counts: BTreeMap<u64, usize>,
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
    /// which a worker has a file, and may be a missing one.
    pub(super) fn select_versions(&mut self, chain: &Chain, oldest_stored: Option<Version>) -> Range<Version> {
        let oldest = chain.find_first_required_version().min(oldest_stored.unwrap_or(chain.get_next_version()));
        self.windows = oldest.0 / WINDOW_VERSION_COUNT..Self::get_recent_versions(chain).start.0 / WINDOW_VERSION_COUNT;
        self.underreplicated_counts.retain(|window, _| self.windows.contains(window));
        self.verified_windows.retain(|window| self.windows.contains(window));
        if self.windows.is_empty() {
            return Version(0)..Version(0);
        }
        if !self.windows.contains(&self.current) {
            (self.current, self.progress) = (self.windows.end - 1, None);
        }
        Version(self.current * WINDOW_VERSION_COUNT)..Version((self.current + 1) * WINDOW_VERSION_COUNT)
    }

    /// Records that `underreplicated_count` blobs of the selected versions lack copies, of which `lost_count` have none.
    /// The sweep stays on these versions while `remaining_step_count` falls.
    pub(super) fn record_visit(
        &mut self,
        now: Duration,
        underreplicated_count: usize,
        lost_count: usize,
        remaining_step_count: usize,
    ) {
        if self.windows.is_empty() {
            return;
        }
        self.underreplicated_counts.insert(self.current, underreplicated_count);
        if underreplicated_count == lost_count {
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

    /// Returns the number of older blobs that lacked copies when they were last examined.
    pub(super) fn count_underreplicated(&self) -> usize {
        self.underreplicated_counts.values().sum()
    }
}
