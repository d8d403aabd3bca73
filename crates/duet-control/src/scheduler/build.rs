//! Has the workers compute the shards of the next version, and tells when all are stored.
//!
//! Both operators build each shard from the same verified totals, so their results differ only after a hardware error in a
//! builder. Both then build that shard again on other workers, until they have a result in common.
//!
//! A stored shard does not show what it was computed from. It counts only as part of a [`ShardBuild`] that its builder has
//! reported, and whose inputs are those of this chain. Any other shard is built again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use duet_dpf::UPDATE_BATCH_SIZE;
use duet_ledger::{BlobId, Chain, Manifest};
use duet_model::GramSums;
use duet_protocol::{UpdateOrigin, Version};

use super::growth::grow_bases;
use super::leases::{SLACK, Work, count_late_workers};
use super::membership::Membership;
use super::storage::Storage;
use crate::aggregation::Verification;
use crate::{BaseShard, GrowthInputs, ShardBuild, Task, WorkerId};

/// The least time between two attempts at one shard.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A shard on which the operators disagree is built again this often, which leaves time for the other's result to arrive.
const DISAGREEMENT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The builds of one version.
pub(super) struct Build {
    version: Version,
    /// The number of attempts at each shard, and the time of the last.
    attempts: BTreeMap<u32, (u32, Duration)>,
    /// The inputs of each shard, once the round is sealed. Version 0 has none.
    bases: Vec<BaseShard>,
    /// In the round of a growth, the inputs of the shards whose rows change.
    growth_inputs: BTreeMap<u32, Arc<GrowthInputs>>,
    builders: BTreeMap<ShardBuild, BTreeSet<WorkerId>>,
    /// The builds that rest only on a [`Verification::Correction`], or `None` once such builds do not count.
    corrected_builds: Option<BTreeSet<ShardBuild>>,
    /// The other operator's builds of this version. It sends them only after it has attested to another result.
    peer_builds: BTreeSet<ShardBuild>,
}

impl Build {
    pub(super) fn new(version: Version) -> Self {
        Self {
            version,
            attempts: BTreeMap::new(),
            bases: Vec::new(),
            growth_inputs: BTreeMap::new(),
            builders: BTreeMap::new(),
            corrected_builds: Some(BTreeSet::new()),
            peer_builds: BTreeSet::new(),
        }
    }

    pub(super) fn get_version(&self) -> Version {
        self.version
    }

    /// Takes the inputs of the shards from `chain`, whose next version this is.
    pub(super) fn update_bases(&mut self, chain: &Chain) {
        let sealed_round = self.version.get_source_round().and_then(|round| chain.get_sealed_round(round));
        let manifest = chain.get_latest_version().and_then(|latest| chain.get_manifest(latest.record.version));
        let Some((sealed_round, manifest)) = sealed_round.zip(manifest) else { return self.bases.clear() };
        let (updates, parameters) = (chain.list_next_updates(), chain.get_published_parameters());
        let learning = &parameters.learning;
        // An upload under `Rules::V1` was acked before there was a guard, whatever rule had computed it.
        let is_unguarded = |round| chain.holds_legacy_uploads(round) || chain.holds_app_updates(round);
        let (rule, is_unguarded) = (learning.rule, self.version.get_source_round().is_some_and(is_unguarded));
        let change_round = chain.get_scheduled_change().and_then(|change| change.round);
        let next_rule =
            if change_round == self.version.get_source_round() { chain.get_parameters().learning.rule } else { rule };
        let has_unchecked_uploads =
            self.version.get_source_round().is_some_and(|round| chain.holds_unchecked_uploads(round));
        let checks_every_row = self.version.get_source_round().is_some_and(|round| chain.is_round_fully_checked(round));
        let (replacement, assignment) = (chain.get_replacement(), chain.derive_next_assignment());
        let create_base = |(index, &hash): (u32, _)| BaseShard {
            catalog_rows: parameters.catalog_rows,
            hash,
            serving_hash: manifest
                .serving_shards
                .get(index as usize)
                .copied()
                .filter(|_| !replacement.contains_key(&index)),
            list_hash: sealed_round.summary.hash,
            upload_count: sealed_round.summary.upload_count,
            rule,
            next_rule,
            rounds_per_epoch: learning.rounds_per_epoch,
            checks_every_row,
            is_unguarded,
            has_unchecked_uploads,
            reversal_hash: manifest.reversal_parts.get(&index).copied().filter(|_| !replacement.contains_key(&index)),
            replacement: replacement.get(&index).copied(),
            update: updates.iter().find_map(|update| match update.origin {
                UpdateOrigin::Reversal(_) => None,
                origin => Some((origin, *update.parts.get(&index)?)),
            }),
            assignment,
            previous_assigned_row_count: chain.get_unassigned_rows().start,
        };
        self.bases = (0..).zip(&manifest.shards).map(create_base).collect();
        self.growth_inputs = grow_bases(&mut self.bases, parameters.get_geometry(), chain.get_next_geometry());
    }

    pub(super) fn record_build(&mut self, build: ShardBuild, verification: Verification, worker: WorkerId) {
        if build.version != self.version {
            return;
        }
        match (verification, &mut self.corrected_builds) {
            (Verification::Correction, None) => return self.repeat_attempt(build.index),
            (Verification::Correction, Some(corrected_builds)) => _ = corrected_builds.insert(build.clone()),
            (Verification::FurtherPass, _) => self.reject_corrections(),
            (Verification::Checksum, _) => {}
        }
        self.builders.entry(build).or_default().insert(worker);
    }

    /// See [`ReducePlan::accepts_corrections`](crate::aggregation::ReducePlan::accepts_corrections).
    pub(super) fn accepts_corrections(&self) -> bool {
        self.corrected_builds.is_some()
    }

    /// Withdraws the builds with corrected rows, and accepts no further ones.
    pub(super) fn reject_corrections(&mut self) {
        for build in self.corrected_builds.take().into_iter().flatten() {
            self.builders.remove(&build);
            self.repeat_attempt(build.index);
        }
    }

    /// Gives the next attempt at the shard `index` to the worker of the last, which still has its totals.
    fn repeat_attempt(&mut self, index: u32) {
        self.attempts
            .entry(index)
            .and_modify(|(count, time)| (*count, *time) = (count.saturating_sub(1), Duration::ZERO));
    }

    pub(super) fn set_peer_builds(&mut self, builds: &[ShardBuild]) {
        if builds.iter().any(|build| build.version == self.version) {
            self.peer_builds = builds.iter().cloned().collect();
        }
    }

    /// Returns whether the other operator has computed another result.
    pub(super) fn is_disputed(&self) -> bool {
        !self.peer_builds.is_empty()
    }

    /// Returns the workers that built a blob which the version, now published, does not have.
    pub(super) fn list_wrong_builders(&self, chain: &Chain) -> BTreeSet<WorkerId> {
        let is_retained = chain.get_latest_version().is_some_and(|latest| latest.record.version == self.version);
        let is_wrong = |build: &ShardBuild| {
            is_retained && self.has_current_inputs(build) && build.blobs.iter().any(|blob| chain.is_garbage(blob))
        };
        self.builders.iter().filter(|(build, _)| is_wrong(build)).flat_map(|(_, workers)| workers).copied().collect()
    }

    /// Returns the shards that lack a build which could be published.
    pub(super) fn list_unbuilt_shards(&self, chain: &Chain, storage: &Storage) -> BTreeSet<u32> {
        let builds = self.choose_builds(storage, |_| true);
        let shard_count = chain.get_next_geometry().get_shard_count();
        (0..shard_count).filter(|index| !builds.contains_key(index)).collect()
    }

    /// Returns the shards that have fewer than `copy_count` copies while a worker still runs their build. The only copy can be
    /// behind a slow link, which delays its repair too, so the lease of a build covers its stores. A build that an earlier
    /// primary has started has no lease, and so starts again elsewhere.
    pub(super) fn list_unstored_shards(
        &self,
        storage: &Storage,
        membership: &Membership,
        copy_count: usize,
    ) -> BTreeSet<u32> {
        let stored_builds = self.choose_builds(storage, |blob| storage.count_copies(blob, membership) >= copy_count);
        let running_shards = self.list_running_builds(membership).map(|(index, _)| index);
        let current_builds = self.builders.keys().filter(|build| self.has_current_inputs(build));
        let inherited_shards =
            current_builds.map(|build| build.index).filter(|index| !self.attempts.contains_key(index));
        running_shards.chain(inherited_shards).filter(|index| !stored_builds.contains_key(index)).collect()
    }

    /// Returns the shard index and the worker of each build task that has the current inputs.
    fn list_running_builds(&self, membership: &Membership) -> impl Iterator<Item = (u32, WorkerId)> {
        let tasks = membership.workers.iter().flat_map(|(&id, worker)| worker.tasks.iter().map(move |task| (id, task)));
        tasks.filter_map(|(id, task)| match *task {
            Task::Build { index, .. } if *task == self.create_task(index) => Some((index, id)),
            _ => None,
        })
    }

    /// Starts each of `pending_shards` unless it is in progress. One whose workers have all missed their leases also starts on
    /// an idle worker. `waiting_shards` wait for a further pass, so they are not late.
    pub(super) fn start_tasks(
        &mut self,
        now: Duration,
        chain: &Chain,
        (pending_shards, waiting_shards): (&BTreeSet<u32>, &BTreeSet<u32>),
        membership: &mut Membership,
    ) {
        let mut running = BTreeMap::<u32, Vec<WorkerId>>::new();
        for (index, id) in self.list_running_builds(membership).filter(|(index, _)| pending_shards.contains(index)) {
            running.entry(index).or_default().push(id);
        }
        let has_totals = !membership.leases.is_awaited(Work::Evaluation);
        let awaited = running.iter().filter(|(index, _)| has_totals && !waiting_shards.contains(index));
        let holders = awaited.flat_map(|(_, workers)| workers).copied().collect();
        membership.leases.set_holders(now, Work::Build, &holders);
        // The other operator may still be in a pass.
        let pass_duration = membership.create_duration_estimator()(UPDATE_BATCH_SIZE);
        let expired =
            membership.leases.list_expired(now, Work::Build, |_, wait| wait.unwrap_or(SLACK).max(pass_duration));
        // An idle worker takes at most as many repetitions as it has had shards.
        let (directory, shard_count) = (membership.directory.clone(), chain.get_next_geometry().get_shard_count());
        let idle_workers = membership.list_active_ids().into_iter().filter(|id| !holders.contains(id));
        let slot_count = shard_count.div_ceil(directory.members.len().max(1) as u32);
        let mut free_slots = BTreeMap::from_iter(idle_workers.map(|id| (id, slot_count)));
        // A build that is late may have waited for the other operator, so only other work predicts a late build.
        let late_workers = membership.leases.list_late_workers(now, |work| work != Work::Build);
        let retry_delay = if self.is_disputed() { DISAGREEMENT_RETRY_DELAY } else { RETRY_DELAY };
        for &index in pending_shards {
            let workers = running.get(&index).map_or(&[][..], Vec::as_slice);
            let is_expired = count_late_workers(&expired, workers, 1) == workers.len();
            let is_late =
                (is_expired || workers.iter().all(|id| late_workers.contains(id))) && !waiting_shards.contains(&index);
            let may_repeat = |id: &WorkerId| free_slots.contains_key(id) && (is_expired || !late_workers.contains(id));
            let (attempt, due_time) =
                self.attempts.get(&index).map_or((0, now), |&(count, time)| (count, time + retry_delay));
            if now < due_time || !workers.is_empty() && (!is_late || free_slots.is_empty()) {
                continue;
            }
            let attempts = (attempt..).take(directory.members.len());
            let mut owners =
                attempts.filter_map(|attempt| Some((attempt, directory.get_shard_owner(index, attempt)?.id)));
            // The builder of an earlier primary has no lease, and may be behind a slow link.
            let other_owner = owners.clone().find(|(_, id)| !self.is_inherited_builder(index, *id));
            let other_owner = other_owner.filter(|_| workers.is_empty());
            let Some((attempt, owner)) =
                other_owner.or_else(|| owners.find(|(_, id)| workers.is_empty() || may_repeat(id)))
            else {
                continue;
            };
            free_slots.entry(owner).and_modify(|count| *count -= 1);
            free_slots.retain(|_, count| *count > 0);
            self.attempts.insert(index, (attempt + 1, now));
            membership.leases.record_misses(&expired, workers);
            if let Some(worker) = membership.workers.get_mut(&owner) {
                match self.growth_inputs.get(&index) {
                    Some(inputs) => worker.start_growth(self.create_task(index), inputs.clone()),
                    None => worker.start_task(self.create_task(index)),
                }
            }
        }
    }

    /// Returns whether the worker `id` has reported a build of the shard `index`, which this primary has never started.
    fn is_inherited_builder(&self, index: u32, id: WorkerId) -> bool {
        !self.attempts.contains_key(&index)
            && self.builders.iter().any(|(build, ids)| build.index == index && ids.contains(&id))
    }

    fn create_task(&self, index: u32) -> Task {
        Task::Build { version: self.version, index, base: self.bases.get(index as usize).copied() }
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
        let shard_count = chain.get_next_geometry().get_shard_count() as usize;
        if let Some(round) = self.version.get_source_round() {
            is_stored(&BlobId::List { round, hash: chain.get_sealed_round(round)?.summary.hash }).then_some(())?;
        }
        let builds = self.choose_builds(storage, is_stored);
        builds.keys().copied().eq(0..shard_count as u32).then_some(())?;
        let add_build = |sums: GramSums, build: &ShardBuild| Some(sums.add_sums(build.gram_sums.as_deref()?));
        let gram = builds.values().try_fold(GramSums::default(), add_build).map(|sums| Arc::new(sums.compute_gram()));
        let quality = builds.values().find_map(|build| build.quality);
        let mut manifest = Manifest { gram, quality, ..Manifest::default() };
        for blob in builds.into_values().flat_map(|build| build.blobs) {
            match blob {
                BlobId::Shard { hash, .. } => manifest.shards.push(hash),
                BlobId::ServingShard { hash, .. } => manifest.serving_shards.push(hash),
                BlobId::UpdatePart { index, hash, .. } => _ = manifest.reversal_parts.insert(index, hash),
                BlobId::Segment(_) | BlobId::List { .. } => {}
            }
        }
        Some(manifest)
    }

    /// Returns the builds from the chain's inputs of which every blob has a copy, in ascending order.
    pub(super) fn list_stored_builds(&self, storage: &Storage) -> Vec<ShardBuild> {
        // A shard of version 0 has no inputs and no other blobs, and an imported one has no builder.
        if self.version == Version(0) {
            let create_build = |blob| match blob {
                BlobId::Shard { version, index, .. } => {
                    Some(ShardBuild { version, index, base: None, blobs: vec![blob], gram_sums: None, quality: None })
                }
                _ => None,
            };
            return storage.list_shards(self.version).filter_map(create_build).collect();
        }
        let is_stored = |build: &ShardBuild| build.blobs.iter().all(|blob| !storage.get_holders(blob).is_empty());
        self.builders.keys().filter(|build| self.has_current_inputs(build) && is_stored(build)).cloned().collect()
    }

    fn has_current_inputs(&self, build: &ShardBuild) -> bool {
        build.base.as_ref() == self.bases.get(build.index as usize)
    }

    /// Returns a stored build for each index. Of several whose blobs all satisfy `filter` it takes the last that the other
    /// operator may have too, so both choose the same.
    fn choose_builds(&self, storage: &Storage, filter: impl Fn(&BlobId) -> bool) -> BTreeMap<u32, ShardBuild> {
        let is_common = |build: &ShardBuild| !self.is_disputed() || self.peer_builds.contains(build);
        let builds = self.list_stored_builds(storage).into_iter();
        builds
            .filter(|build| is_common(build) && build.blobs.iter().all(&filter))
            .map(|build| (build.index, build))
            .collect()
    }
}
