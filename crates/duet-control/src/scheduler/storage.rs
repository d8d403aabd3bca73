//! Where each blob is stored, the repair of missing copies, and garbage collection.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use duet_ledger::{Approval, BlobId, Chain};
use duet_protocol::{Digest, Round, UpdateOrigin, Version};

use super::approvals::ProposedBlobs;
use super::archive::{ArchiveSweep, RepairProgress};
use super::membership::Membership;
use crate::{TIMING, Task, WorkerCommand, WorkerId};

/// Spreads the repair of a lost disk over all workers.
const MAX_TASKS_PER_WORKER: usize = 32;

#[derive(Default)]
pub(super) struct Storage {
    holders: BTreeMap<BlobId, Vec<WorkerId>>,
    /// The copies that failed verification. None of them is in `holders`.
    damaged_copies: BTreeSet<(BlobId, WorkerId)>,
    /// When each blob that lacked copies at the last scan is next repaired.
    repair_times: BTreeMap<BlobId, Duration>,
    /// Rotates the choice among equally good targets.
    repair_count: usize,
    /// Whether a copy was lost since the last scan, or that scan found a blob that is not merely new.
    is_repair_expected: bool,
    /// Before the first scan, the workers' registrations have listed every copy.
    has_scanned: bool,
    /// During a catch-up: the progress of the active and recent blobs that have no copy. Older ones follow afterwards.
    catch_up: Option<RepairProgress>,
    sweep: ArchiveSweep,
    proposed: ProposedBlobs,
    /// The number of blobs in `repair_times` that are active or recent.
    recent_underreplicated_count: usize,
    /// The workers whose copies counted at the last scan.
    active_workers: BTreeSet<WorkerId>,
}

impl Storage {
    pub(super) fn add_copy(&mut self, blob: BlobId, worker: WorkerId) {
        self.damaged_copies.remove(&(blob, worker));
        self.proposed.renew_blob(&blob);
        let holders = self.holders.entry(blob).or_default();
        if !holders.contains(&worker) {
            holders.push(worker);
        }
    }

    pub(super) fn add_damaged_copy(&mut self, blob: BlobId, worker: WorkerId) {
        self.remove_copy(blob, worker);
        self.damaged_copies.insert((blob, worker));
    }

    pub(super) fn remove_copy(&mut self, blob: BlobId, worker: WorkerId) {
        self.is_repair_expected = true;
        self.sweep.invalidate_windows();
        if let Some(holders) = self.holders.get_mut(&blob) {
            holders.retain(|holder| *holder != worker);
            if holders.is_empty() {
                self.holders.remove(&blob);
            }
        }
    }

    pub(super) fn remove_worker(&mut self, worker: WorkerId) {
        self.is_repair_expected = true;
        self.sweep.invalidate_windows();
        self.damaged_copies.retain(|(_, holder)| *holder != worker);
        let lost_blobs = self.holders.extract_if(.., |_, holders| {
            holders.retain(|holder| *holder != worker);
            holders.is_empty()
        });
        self.repair_times.extend(lost_blobs.map(|(blob, _)| (blob, Duration::ZERO)));
    }

    pub(super) fn get_holders(&self, blob: &BlobId) -> &[WorkerId] {
        self.holders.get(blob).map_or(&[], Vec::as_slice)
    }

    /// Returns the holders of `blob`, and then the workers that have a damaged copy.
    pub(super) fn list_all_holders(&self, blob: &BlobId) -> impl Iterator<Item = WorkerId> {
        let damaged_copies = self.damaged_copies.range((*blob, WorkerId(0))..=(*blob, WorkerId(u64::MAX)));
        self.get_holders(blob).iter().copied().chain(damaged_copies.map(|(_, holder)| *holder))
    }

    /// Returns the number of copies on active workers.
    pub(super) fn count_copies(&self, blob: &BlobId, membership: &Membership) -> usize {
        self.get_holders(blob).iter().filter(|holder| membership.is_active(**holder)).count()
    }

    /// Returns the number of required blobs that lacked copies when they were last examined.
    pub(super) fn count_underreplicated(&self) -> usize {
        self.recent_underreplicated_count + self.sweep.count_underreplicated()
    }

    pub(super) fn is_repair_expected(&self) -> bool {
        self.is_repair_expected || self.sweep.count_unverified_windows() > 0
    }

    /// Returns the number of blobs on `worker`, damaged or not, that lacked copies at the last scan.
    pub(super) fn count_needed_blobs(&self, worker: WorkerId) -> usize {
        self.repair_times.keys().filter(|blob| self.list_all_holders(blob).any(|holder| holder == worker)).count()
    }

    /// Returns whether the copies of every old version have been counted since they last changed.
    pub(super) fn is_archive_verified(&self) -> bool {
        self.sweep.count_unverified_windows() == 0
    }

    /// Starts a catch-up if no shard of the latest version is stored, as after a wipe or a restore of every disk.
    pub(super) fn detect_total_loss(&mut self, now: Duration, chain: &Chain) {
        if chain.get_latest_version().is_some_and(|latest| self.list_shards(latest.record.version).next().is_none()) {
            self.catch_up = Some(RepairProgress::new(now));
        }
    }

    pub(super) fn is_catching_up(&self) -> bool {
        self.catch_up.is_some()
    }

    /// Returns the stored shards of `version`, in the order of their indices.
    pub(super) fn list_shards(&self, version: Version) -> impl Iterator<Item = BlobId> {
        let get_first_shard = |version| BlobId::Shard { version, index: 0, hash: Digest::default() };
        self.holders.range(get_first_shard(version)..get_first_shard(Version(version.0 + 1))).map(|(blob, _)| *blob)
    }

    /// Returns the stored shards, serving shards and parts of the reversal of `version`.
    pub(super) fn list_version_blobs(&self, version: Version) -> impl Iterator<Item = BlobId> {
        let get_first_shard =
            |version| BlobId::ServingShard { version, index: 0, hash: Digest::default(), has_reversal: false };
        let serving_shards = self.holders.range(get_first_shard(version)..get_first_shard(Version(version.0 + 1)));
        let reversal_parts = self.list_update_parts(UpdateOrigin::Reversal(version));
        self.list_shards(version).chain(serving_shards.map(|(blob, _)| *blob)).chain(reversal_parts)
    }

    /// Returns the stored parts of operator updates that have `origin`.
    fn list_update_parts(&self, origin: UpdateOrigin) -> impl Iterator<Item = BlobId> {
        let get_first_part = |index| BlobId::UpdatePart { origin, index, hash: Digest::default() };
        self.holders.range(get_first_part(0)..get_first_part(u32::MAX)).map(|(blob, _)| *blob)
    }

    pub(super) fn collect_garbage(&mut self, chain: &Chain, approval: Option<&Approval>, membership: &mut Membership) {
        let proposed_parts = Vec::from_iter(self.list_update_parts(UpdateOrigin::Restore(chain.get_change_count())));
        let expired = self.proposed.find_expired(chain.get_epoch(), approval, proposed_parts.into_iter());
        let is_garbage = |blob: &BlobId| chain.is_garbage(blob) || expired.contains(blob);
        // The lists between the oldest retained one and the recent ones are most of the blobs, and are all required.
        let oldest = chain.get_listed_versions().start;
        let [start, end] = [oldest, oldest.max(ArchiveSweep::get_recent_versions(chain).start)]
            .map(|version| BlobId::List { round: Round(version.0.saturating_sub(1)), hash: Digest::default() });
        let mut garbage: Vec<_> = self.damaged_copies.extract_if(.., |(blob, _)| is_garbage(blob)).collect();
        for range in [(Bound::Unbounded, Bound::Excluded(start)), (Bound::Included(end), Bound::Unbounded)] {
            for (blob, holders) in self.holders.extract_if(range, |blob, _| is_garbage(blob)) {
                garbage.extend(holders.into_iter().map(|holder| (blob, holder)));
            }
        }
        for (blob, holder) in garbage {
            if let Some(worker) = membership.workers.get_mut(&holder) {
                worker.send_later(WorkerCommand::Delete(blob));
            }
        }
    }

    pub(super) fn repair_blobs(
        &mut self,
        now: Duration,
        chain: &Chain,
        membership: &mut Membership,
        copy_count: usize,
    ) {
        let delay = TIMING.repair_delay + 2 * membership.get_batch_interval();
        let in_progress = membership.list_tasks();
        let underreplicated = self.find_underreplicated(now, chain, membership, copy_count);
        let mut repair_times = BTreeMap::new();
        let mut has_capacity = true;
        for blob in underreplicated {
            // The chain can name a segment before any copy of it is reported, but not a shard. No worker has the
            // list of a newly sealed round, whose publication waits for it.
            let may_be_unreported = self.has_scanned && matches!(blob, BlobId::Segment(_));
            let first_time = if self.get_holders(&blob).is_empty() && !may_be_unreported { now } else { now + delay };
            let repair_time = repair_times.entry(blob).or_insert(*self.repair_times.get(&blob).unwrap_or(&first_time));
            if has_capacity && now >= *repair_time && !in_progress.contains(&Task::Restore(blob)) {
                for _ in self.count_copies(&blob, membership)..copy_count {
                    if self.start_restore(blob, membership) {
                        *repair_time = now + delay;
                    }
                }
                has_capacity = membership.workers.values().any(|worker| worker.tasks.len() < MAX_TASKS_PER_WORKER);
            }
        }
        // Under load, every scan finds new segments whose reports are still on their way.
        let is_new_segment =
            |blob: &BlobId| matches!(blob, BlobId::Segment(_)) && !self.repair_times.contains_key(blob);
        self.is_repair_expected = !repair_times.keys().all(is_new_segment);
        (self.repair_times, self.has_scanned) = (repair_times, true);
    }

    /// Returns the examined blobs that lack copies, the most urgent first.
    fn find_underreplicated(
        &mut self,
        now: Duration,
        chain: &Chain,
        membership: &Membership,
        copy_count: usize,
    ) -> Vec<BlobId> {
        let active_workers = membership.workers.keys().copied().filter(|id| membership.is_active(*id)).collect();
        if !std::mem::replace(&mut self.active_workers, active_workers).is_subset(&self.active_workers) {
            self.sweep.invalidate_windows();
        }
        let older_versions = self.sweep.select_versions(chain);
        let lacks_copies = |blob: &BlobId| self.count_copies(blob, membership) < copy_count;
        let mut recent: Vec<BlobId> = chain
            .list_active_blobs()
            .chain(self.list_version_blobs(chain.get_next_version()))
            .chain(self.proposed.approved.iter().copied())
            .chain(chain.list_archived_blobs(ArchiveSweep::get_recent_versions(chain)))
            .filter(lacks_copies)
            .collect();
        let older: Vec<BlobId> = chain.list_archived_blobs(older_versions).filter(lacks_copies).collect();
        let [recent_lost_count, older_lost_count] =
            [&recent, &older].map(|blobs| blobs.iter().filter(|blob| self.get_holders(blob).is_empty()).count());
        self.catch_up = self.catch_up.and_then(|progress| progress.record_count(now, recent_lost_count));
        self.recent_underreplicated_count = recent.len();
        self.sweep.record_visit(now, older.len(), older_lost_count);
        recent.extend(older);
        recent
    }

    /// Orders one more copy of `blob`, and returns whether a worker could take it.
    fn start_restore(&mut self, blob: BlobId, membership: &mut Membership) -> bool {
        let task = Task::Restore(blob);
        let holders = self.get_holders(&blob);
        let workers = &membership.workers;
        let (copies, candidates): (Vec<_>, Vec<_>) = workers
            .iter()
            .filter(|(_, worker)| worker.is_active())
            .partition(|(id, worker)| holders.contains(id) || worker.tasks.contains(&task));
        let (head, tail) = candidates.split_at(self.repair_count.checked_rem(candidates.len()).unwrap_or(0));
        let target =
            tail.iter().chain(head).filter(|(_, worker)| worker.tasks.len() < MAX_TASKS_PER_WORKER).min_by_key(
                |(id, worker)| {
                    let replaces_damaged_copy = self.damaged_copies.contains(&(blob, **id));
                    let shares_zone = copies.iter().any(|(_, holder)| holder.info.shares_zone(&worker.info));
                    (!worker.load.has_space, shares_zone, !replaces_damaged_copy, worker.tasks.len())
                },
            );
        let Some(target) = target.map(|(id, _)| **id) else { return false };
        self.repair_count += 1;
        membership.workers.get_mut(&target).expect("a candidate is registered").start_task(task);
        true
    }
}
