//! Where each blob is stored, the repair of missing copies, and garbage collection.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::time::Duration;

use duet_ledger::{BlobId, Chain};
use duet_protocol::{Digest, Round, UpdateOrigin, Version};

use super::approvals::ProposedBlobs;
use super::archive::{ArchiveSweep, CopyDeficit, RepairProgress};
use super::membership::Membership;
use super::placement::{Defect, Placement};
use super::repair::{Repair, RepairPlanner};
use super::reserve::ReserveCopies;
use crate::{TIMING, WorkerId, may_use_reserve};

#[derive(Default)]
pub(super) struct Storage {
    holders: BTreeMap<BlobId, Vec<WorkerId>>,
    /// The copies that failed verification. None of them is in `holders`.
    damaged_copies: BTreeSet<(BlobId, WorkerId)>,
    pub(super) reserve_copies: ReserveCopies,
    /// The blobs that had a defect at the last scan.
    repairs: BTreeMap<BlobId, Repair>,
    /// Whether a copy was lost since the last scan, or that scan found a blob that is not merely new.
    is_repair_expected: bool,
    /// Before the first scan, the workers' registrations have listed every copy.
    has_scanned: bool,
    /// During a catch-up: the progress of the active and recent blobs that have no copy. Older ones follow afterwards.
    catch_up: Option<RepairProgress>,
    /// Whether the last publication can be voided. The chain no longer names the segments that its round would need.
    pub(super) has_voidable_version: bool,
    sweep: ArchiveSweep,
    proposed: ProposedBlobs,
    /// The active or recent blobs that lacked copies at the last scan.
    recent_deficit: CopyDeficit,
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
        self.sweep.invalidate_blob(&blob);
        self.damaged_copies.remove(&(blob, worker));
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
        self.repairs.extend(lost_blobs.map(|(blob, _)| (blob, Repair::new(Defect::MissingCopies, Duration::ZERO))));
    }

    pub(super) fn get_holders(&self, blob: &BlobId) -> &[WorkerId] {
        self.holders.get(blob).map_or(&[], Vec::as_slice)
    }

    /// Returns the holders of `blob`, and then the workers that have a damaged copy.
    pub(super) fn list_all_holders(&self, blob: &BlobId) -> impl Iterator<Item = WorkerId> {
        self.get_holders(blob).iter().copied().chain(self.list_damaged_holders(blob))
    }

    pub(super) fn list_damaged_holders(&self, blob: &BlobId) -> impl Iterator<Item = WorkerId> {
        self.damaged_copies.range((*blob, WorkerId(0))..=(*blob, WorkerId(u64::MAX))).map(|(_, holder)| *holder)
    }

    /// Returns the number of copies on active workers.
    pub(super) fn count_copies(&self, blob: &BlobId, membership: &Membership) -> usize {
        self.get_holders(blob).iter().filter(|holder| membership.is_active(**holder)).count()
    }

    /// Returns the required or stored blobs that lacked copies when they were last examined.
    pub(super) fn sum_deficits(&self) -> CopyDeficit {
        self.sweep.list_deficits().fold(self.recent_deficit, |sum, deficit| CopyDeficit {
            underreplicated_count: sum.underreplicated_count + deficit.underreplicated_count,
            unavailable_count: sum.unavailable_count + deficit.unavailable_count,
        })
    }

    /// Returns how often workers have been told to restore `blob` since it last had all its copies.
    pub(super) fn count_repair_attempts(&self, blob: &BlobId) -> u32 {
        self.repairs.get(blob).map_or(0, |repair| repair.attempt_count)
    }

    pub(super) fn is_repair_expected(&self) -> bool {
        self.is_repair_expected || self.sweep.count_unverified_windows() > 0
    }

    /// Returns the number of blobs on `worker`, damaged or not, that lacked copies at the last scan.
    pub(super) fn count_needed_blobs(&self, worker: WorkerId) -> usize {
        let underreplicated = self.repairs.iter().filter(|(_, repair)| repair.defect == Defect::MissingCopies);
        underreplicated.filter(|(blob, _)| self.list_all_holders(blob).any(|holder| holder == worker)).count()
    }

    /// Returns whether the copies of every old version have been counted since they last changed.
    pub(super) fn is_archive_verified(&self) -> bool {
        self.sweep.count_unverified_windows() == 0
    }

    /// Makes [`Self::is_archive_verified`] false until every old version has been examined again.
    pub(super) fn invalidate_archive(&mut self) {
        self.sweep.invalidate_windows();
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

    /// Returns the oldest version of which a shard or the list has a copy, which may be damaged.
    fn find_oldest_version(&self) -> Option<Version> {
        let list_version = match self.find_first_blob(BlobId::List { round: Round(0), hash: Digest::default() }) {
            Some(BlobId::List { round, .. }) => Some(round.get_output_version()),
            _ => None,
        };
        match self.find_first_blob(BlobId::Shard { version: Version(0), index: 0, hash: Digest::default() }) {
            Some(BlobId::Shard { version, .. }) => list_version.into_iter().chain([version]).min(),
            _ => list_version,
        }
    }

    /// Returns the blobs in `range` that have a copy, which may be damaged. A blob can be repeated.
    pub(super) fn list_stored_blobs(&self, range: Range<BlobId>) -> impl Iterator<Item = BlobId> {
        let damaged = self.damaged_copies.range((range.start, WorkerId(0))..(range.end, WorkerId(0)));
        self.holders.range(range).map(|(blob, _)| *blob).chain(damaged.map(|(blob, _)| *blob))
    }

    fn find_first_blob(&self, start: BlobId) -> Option<BlobId> {
        let damaged = self.damaged_copies.range((start, WorkerId(0))..).next().map(|(blob, _)| *blob);
        self.holders.range(start..).next().map(|(blob, _)| *blob).into_iter().chain(damaged).min()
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

    pub(super) fn collect_garbage(
        &mut self,
        chain: &Chain,
        conditions: &super::Conditions,
        membership: &mut Membership,
    ) {
        let proposed_origins =
            [UpdateOrigin::Restore(chain.get_change_count()), UpdateOrigin::Catalog(chain.get_catalog_update_count())];
        let proposed_parts =
            Vec::from_iter(proposed_origins.into_iter().flat_map(|origin| self.list_update_parts(origin)));
        let is_disk_full = membership.list_active().any(|worker| !worker.load.has_space);
        let expired = self.proposed.find_expired(
            chain.get_epoch(),
            &conditions.proposed_blobs,
            proposed_parts.into_iter(),
            is_disk_full,
        );
        if !conditions.is_synchronized {
            return;
        }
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
                worker.queue_deletion(blob);
            }
        }
    }

    pub(super) fn repair_blobs(
        &mut self,
        now: Duration,
        chain: &Chain,
        membership: &mut Membership,
        policy: &duet_ledger::Policy,
    ) {
        let active_workers = membership.list_active_ids().into_iter().collect();
        if !std::mem::replace(&mut self.active_workers, active_workers).is_subset(&self.active_workers) {
            self.sweep.invalidate_windows();
        }
        let older_versions = self.sweep.select_versions(chain, self.find_oldest_version());
        let mut previous = std::mem::take(&mut self.repairs);
        self.reserve_copies
            .remove_freed_copies(membership, |blob, id| self.holders.get(blob).is_some_and(|ids| ids.contains(id)));
        let next_version = chain.get_next_version();
        let placement = Placement::new(membership, policy.copy_count);
        let delay = TIMING.repair_delay + 2 * membership.get_batch_interval();
        let (mut is_repair_expected, mut examined) = (false, BTreeSet::new());
        let mut find_repair = |blob: BlobId, is_active: bool| {
            let damaged_holders = Vec::from_iter(self.list_damaged_holders(&blob));
            let reserve_holders =
                self.reserve_copies.list_holders(&blob).filter(|_| !may_use_reserve(&blob, next_version));
            let defect = placement
                .find_defect(self.get_holders(&blob), &damaged_holders, reserve_holders)
                .filter(|_| examined.insert(blob))?;
            let repair = previous.remove(&blob).filter(|repair| repair.defect == defect);
            // Under load, every scan finds new segments whose reports are still on their way.
            is_repair_expected |= repair.is_some() || !matches!(blob, BlobId::Segment(_));
            // The chain can name a segment before any copy of it is reported, but not a shard. No worker has the
            // list of a newly sealed round, whose publication waits for it.
            let may_be_unreported = self.has_scanned && matches!(blob, BlobId::Segment(_));
            let due_time = if self.get_holders(&blob).is_empty() && !may_be_unreported { now } else { now + delay };
            let mut repair = repair.unwrap_or_else(|| Repair::new(defect, due_time));
            repair.is_urgent = is_active && defect == Defect::MissingCopies;
            Some((blob, repair))
        };
        let mut repairs = Vec::from_iter(self.list_active_blobs(chain).filter_map(|blob| find_repair(blob, true)));
        let recent_blobs = self.list_archived_blobs(chain, ArchiveSweep::get_recent_versions(chain));
        // An old ledger lacks the versions from `next_version` on, and an abandonment of its blocks keeps their files.
        let later_blobs = self.list_lists_and_shards(next_version..Version(u64::MAX));
        let recent_blobs = recent_blobs.chain(later_blobs.filter(|blob| !chain.is_garbage(blob)));
        repairs.extend(recent_blobs.chain(self.list_applied_parts(chain)).filter_map(|blob| find_repair(blob, false)));
        let recent_count = repairs.len();
        repairs.extend(self.list_archived_blobs(chain, older_versions).filter_map(|blob| find_repair(blob, false)));

        let planner = RepairPlanner {
            storage: self,
            membership,
            placement: &placement,
            next_version,
            retry_delay: delay,
            uses_deltas: policy.uses_deltas(chain),
        };
        for (id, task) in planner.plan_tasks(now, &mut repairs) {
            membership.workers.get_mut(&id).expect("a candidate is registered").start_task(task);
        }
        self.record_progress(now, &repairs[..recent_count], &repairs[recent_count..]);
        (self.repairs, self.is_repair_expected, self.has_scanned) =
            (repairs.into_iter().collect(), is_repair_expected, true);
    }

    /// Returns the blobs that rounds and fetches need, the most urgent first.
    fn list_active_blobs(&self, chain: &Chain) -> impl Iterator<Item = BlobId> {
        let retained_segments =
            self.holders.keys().take_while(|blob| self.has_voidable_version && matches!(blob, BlobId::Segment(_)));
        chain
            .list_active_blobs()
            .chain(retained_segments.copied())
            .chain(self.list_version_blobs(chain.get_next_version()))
            .chain(self.proposed.approved.iter().copied())
    }

    /// Returns the archived blobs of `versions`, and then their stored lists and shards that are not garbage. The chain
    /// does not list those of a version whose record awaits the backfill.
    fn list_archived_blobs(&self, chain: &Chain, versions: Range<Version>) -> impl Iterator<Item = BlobId> {
        let stored = self.list_lists_and_shards(versions.clone());
        chain.list_archived_blobs(versions).chain(stored.filter(|blob| !chain.is_garbage(blob)))
    }

    /// Returns the stored lists and shards of `versions`. A blob can be repeated.
    fn list_lists_and_shards(&self, versions: Range<Version>) -> impl Iterator<Item = BlobId> {
        let get_first_list =
            |version: Version| BlobId::List { round: Round(version.0.saturating_sub(1)), hash: Digest::default() };
        let get_first_shard = |version| BlobId::Shard { version, index: 0, hash: Digest::default() };
        let lists = self.list_stored_blobs(get_first_list(versions.start)..get_first_list(versions.end));
        let shards = self.list_stored_blobs(get_first_shard(versions.start)..get_first_shard(versions.end));
        lists.chain(shards)
    }

    /// Returns the stored parts of published reversals and of agreed restores and catalog updates that are not garbage.
    fn list_applied_parts(&self, chain: &Chain) -> impl Iterator<Item = BlobId> {
        let get_first_part = |origin| BlobId::UpdatePart { origin, index: 0, hash: Digest::default() };
        let origins = [
            UpdateOrigin::Reversal(Version(0))..UpdateOrigin::Reversal(chain.get_next_version()),
            UpdateOrigin::Restore(0)..UpdateOrigin::Restore(chain.get_change_count()),
            UpdateOrigin::Catalog(0)..UpdateOrigin::Catalog(chain.get_catalog_update_count()),
        ];
        (origins.into_iter())
            .flat_map(move |origins| self.list_stored_blobs(get_first_part(origins.start)..get_first_part(origins.end)))
            .filter(|blob| !chain.is_garbage(blob))
    }

    fn record_progress(&mut self, now: Duration, recent: &[(BlobId, Repair)], older: &[(BlobId, Repair)]) {
        let [recent_deficit, older_deficit] = [recent, older].map(|repairs| {
            let underreplicated = repairs.iter().filter(|(_, repair)| repair.defect == Defect::MissingCopies);
            CopyDeficit {
                underreplicated_count: underreplicated.clone().count(),
                unavailable_count: underreplicated.filter(|(blob, _)| self.get_holders(blob).is_empty()).count(),
            }
        });
        self.catch_up = self.catch_up.and_then(|progress| progress.record_count(now, recent_deficit.unavailable_count));
        // The list of a sealed round is written from the ledger, and a new segment's reports can be on their way.
        let new_count = (recent.iter().filter(|(blob, _)| self.get_holders(blob).is_empty()))
            .filter(|(blob, repair)| match blob {
                BlobId::List { .. } => repair.is_urgent,
                BlobId::Segment(_) => repair.is_urgent && repair.due_time > now && !repair.was_attempted(),
                _ => false,
            })
            .count();
        self.recent_deficit =
            CopyDeficit { unavailable_count: recent_deficit.unavailable_count - new_count, ..recent_deficit };
        // A first attempt is progress too, so the sweep does not leave a window before each of its blobs has had one.
        let remaining_step_count = older.len() + older.iter().filter(|(_, repair)| !repair.was_attempted()).count();
        self.sweep.record_visit(now, older_deficit, remaining_step_count);
    }
}
