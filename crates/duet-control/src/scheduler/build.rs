//! Has the workers compute the shards of the next version, and tells when all are stored.
//!
//! Both operators build each shard from the same verified totals, so their results differ only after a hardware error in a
//! builder. Both then build that shard again on other workers, until they have a result in common.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_ledger::{BlobId, Chain, Manifest};
use duet_protocol::{Digest, UpdateOrigin, Version};

use super::deadline::PeerDeadline;
use super::membership::Membership;
use super::storage::Storage;
use crate::{BaseShard, Task, WorkerId};

/// The least time between two attempts at one shard.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A shard on which the operators disagree is built again this often, which leaves time for the other's result to arrive.
const DISAGREEMENT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The builds of one version.
pub(super) struct Build {
    version: Version,
    /// The number of attempts at each shard, and the time of the last.
    attempts: BTreeMap<u32, (u32, Duration)>,
    /// When each unbuilt shard's last attempt started, or last waited for a pass.
    start_times: BTreeMap<u32, Duration>,
    deadline: PeerDeadline,
    builders: BTreeSet<(BlobId, WorkerId)>,
    /// The other operator's blobs of this version. It sends them only after it has attested to another result.
    peer_blobs: BTreeSet<BlobId>,
}

impl Build {
    pub(super) fn new(version: Version) -> Self {
        Self {
            version,
            attempts: BTreeMap::new(),
            start_times: BTreeMap::new(),
            deadline: PeerDeadline::default(),
            builders: BTreeSet::new(),
            peer_blobs: BTreeSet::new(),
        }
    }

    pub(super) fn get_version(&self) -> Version {
        self.version
    }

    pub(super) fn record_builder(&mut self, blob: BlobId, worker: WorkerId) {
        self.builders.insert((blob, worker));
    }

    pub(super) fn set_peer_blobs(&mut self, blobs: &[BlobId]) {
        if blobs.iter().any(|blob| get_position(blob).is_some_and(|(version, _)| version == self.version)) {
            self.peer_blobs = blobs.iter().copied().collect();
        }
    }

    /// Returns whether the other operator has computed another result.
    pub(super) fn is_disputed(&self) -> bool {
        !self.peer_blobs.is_empty()
    }

    /// Returns the workers that built a blob which the version, now published, does not have.
    pub(super) fn list_wrong_builders(&self, chain: &Chain) -> BTreeSet<WorkerId> {
        let is_wrong = |blob: &BlobId| {
            get_position(blob).is_some_and(|(version, _)| version == self.version) && chain.is_garbage(blob)
        };
        let is_retained = chain.get_latest_version().is_some_and(|latest| latest.record.version == self.version);
        self.builders.iter().filter(|(blob, _)| is_retained && is_wrong(blob)).map(|(_, worker)| *worker).collect()
    }

    /// Returns the shards that lack a blob which could be published.
    pub(super) fn list_unbuilt_shards(&self, chain: &Chain, storage: &Storage) -> BTreeSet<u32> {
        let [shards, serving_shards, _] = self.choose_blobs(storage, |_| true);
        let is_built = |index: &u32| {
            shards.contains_key(index) && (serving_shards.contains_key(index) || self.version == Version(0))
        };
        (0..chain.get_deployment().get_parameters().get_shard_count()).filter(|index| !is_built(index)).collect()
    }

    /// Starts each of `unbuilt_shards` unless it is in progress and not late. `waiting_shards` wait for a pass, so they are
    /// not late.
    pub(super) fn start_tasks(
        &mut self,
        now: Duration,
        chain: &Chain,
        (unbuilt_shards, waiting_shards): (&BTreeSet<u32>, &BTreeSet<u32>),
        membership: &mut Membership,
    ) {
        for (_, start_time) in self.start_times.extract_if(.., |index, _| !unbuilt_shards.contains(index)) {
            self.deadline.record_duration(now - start_time);
        }
        self.start_times.extend(waiting_shards.intersection(unbuilt_shards).map(|index| (*index, now)));
        let shard_count = chain.get_deployment().get_parameters().get_shard_count();
        let time_limit = self.deadline.get_time_limit(shard_count as usize);
        let retry_delay = if self.is_disputed() { DISAGREEMENT_RETRY_DELAY } else { RETRY_DELAY };
        let in_progress = membership.list_tasks();
        let base_manifest = chain.get_latest_version().and_then(|latest| chain.get_manifest(latest.record.version));
        let sealed_round = self.version.get_source_round().and_then(|round| chain.get_sealed_round(round));
        let (updates, learning) = (chain.list_next_updates(), chain.get_published_parameters().learning);
        for &index in unbuilt_shards {
            let base = base_manifest.map(|manifest| BaseShard {
                hash: manifest.shards[index as usize],
                serving_hash: manifest.serving_shards.get(index as usize).copied(),
                upload_count: sealed_round.map_or(0, |sealed| sealed.summary.upload_count),
                rule: learning.rule,
                rounds_per_epoch: learning.rounds_per_epoch,
                reversal_hash: manifest.reversal_parts.get(&index).copied(),
                restore: updates.iter().find_map(|update| match update.origin {
                    UpdateOrigin::Restore(sequence_number) => Some((sequence_number, *update.parts.get(&index)?)),
                    UpdateOrigin::Reversal(_) => None,
                }),
            });
            let task = Task::Build { version: self.version, index, base };
            let (attempt, previous_time) =
                self.attempts.get(&index).map_or((0, None), |&(count, time)| (count, Some(time)));
            let is_late = self.start_times.get(&index).is_some_and(|time| now - *time >= time_limit);
            if in_progress.contains(&task) && !is_late || previous_time.is_some_and(|time| now < time + retry_delay) {
                continue;
            }
            let Some(owner) = membership.directory.get_shard_owner(index, attempt).map(|member| member.id) else {
                return;
            };
            self.attempts.insert(index, (attempt + 1, now));
            self.start_times.insert(index, now);
            if let Some(worker) = membership.workers.get_mut(&owner).filter(|worker| !worker.tasks.contains(&task)) {
                worker.start_task(task);
            }
        }
    }

    /// Returns the manifest of the version if its blobs and its list all have `copy_count` copies.
    pub(super) fn find_stored_manifest(
        &self,
        chain: &Chain,
        storage: &Storage,
        membership: &Membership,
        copy_count: usize,
    ) -> Option<Manifest> {
        let is_stored = |blob: &BlobId| storage.count_copies(blob, membership) >= copy_count;
        if self.version != chain.get_next_version() {
            return None;
        }
        let shard_count = chain.get_deployment().get_parameters().get_shard_count() as usize;
        let mut serving_shard_count = 0;
        if let Some(round) = self.version.get_source_round() {
            is_stored(&BlobId::List { round, hash: chain.get_sealed_round(round)?.summary.hash }).then_some(())?;
            serving_shard_count = shard_count;
        }
        let [shards, serving_shards, reversal_parts] = self.choose_blobs(storage, is_stored);
        let [shards, serving_shards] = [shards, serving_shards].map(|hashes| Vec::from_iter(hashes.into_values()));
        ((shards.len(), serving_shards.len()) == (shard_count, serving_shard_count)).then_some(Manifest {
            shards,
            serving_shards,
            reversal_parts,
        })
    }

    /// Returns a hash for each index of a shard, of a serving shard and of a part of the reversal. Of several blobs that
    /// satisfy `filter` it takes the last that the other operator may have too, so both choose the same. A serving shard
    /// that has a reversal counts only together with its part.
    fn choose_blobs(&self, storage: &Storage, filter: impl Fn(&BlobId) -> bool) -> [BTreeMap<u32, Digest>; 3] {
        let (mut shards, mut serving_shards, mut parts) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let is_common = |blob: &BlobId| !self.is_disputed() || self.peer_blobs.contains(blob);
        for blob in storage.list_version_blobs(self.version).filter(|blob| is_common(blob) && filter(blob)) {
            match blob {
                BlobId::Shard { index, hash, .. } => _ = shards.insert(index, hash),
                BlobId::ServingShard { index, hash, has_reversal, .. } => {
                    _ = serving_shards.insert(index, (hash, has_reversal))
                }
                BlobId::UpdatePart { index, hash, .. } => _ = parts.insert(index, hash),
                BlobId::Segment(_) | BlobId::List { .. } => {}
            }
        }
        parts.retain(|index, _| matches!(serving_shards.get(index), Some((_, true))));
        serving_shards.retain(|index, (_, has_reversal)| *has_reversal == parts.contains_key(index));
        [shards, serving_shards.into_iter().map(|(index, (hash, _))| (index, hash)).collect(), parts]
    }
}

/// Returns the version and the shard index of a blob that a build produces.
fn get_position(blob: &BlobId) -> Option<(Version, u32)> {
    match *blob {
        BlobId::Shard { version, index, .. } | BlobId::ServingShard { version, index, .. } => Some((version, index)),
        BlobId::UpdatePart { origin: UpdateOrigin::Reversal(version), index, .. } => Some((version, index)),
        BlobId::Segment(_) | BlobId::List { .. } | BlobId::UpdatePart { .. } => None,
    }
}
