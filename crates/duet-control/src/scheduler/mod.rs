//! Directs one operator's workers towards what its chain requires.
//!
//! The caller passes in workers' messages with the `handle_*` methods, calls [`Scheduler::step`] every few
//! milliseconds, and delivers the results of [`Scheduler::poll_commands`].

mod aggregation;
mod approvals;
mod archive;
mod broadcast;
mod build;
mod claims;
mod evaluation;
mod growth;
mod late_workers;
mod leases;
mod losses;
mod membership;
mod mismatch;
mod partition;
mod passes;
mod placement;
mod progress;
mod ranges;
mod releases;
mod repair;
mod reserve;
mod roles;
mod states;
mod storage;
mod timeline;
mod utilization;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use aggregation::Aggregation;
use duet_ledger::{BlobId, Chain, Manifest, Policy};
use duet_protocol::{Party, Round, SealingKeys, Secret, Version};
use late_workers::LateWorkers;
use leases::Work;
use losses::Reconstructions;
use membership::{Membership, Worker};
pub use progress::{Progress, WorkerStatus};
use ranges::{RangeAssigner, get_memory_parameters};
pub use states::Notice;
use storage::Storage;
pub use timeline::Timeline;

use crate::aggregation::ReducePlan;
use crate::{
    Admission, Event, FailureDetector, KeyWindow, LinkTable, Registration, Release, RoundStatus, Session, ShardBuild,
    TIMING, WorkerCommand, WorkerDirectory, WorkerId, WorkerInfo, WorkerLoad, WorkerState,
};

/// The least time between two scans of all blobs.
const SCAN_INTERVAL: Duration = Duration::from_millis(200);
/// The batch intervals between two scans while no repair is under way. A scan at full scale visits 40,000 segments.
const BATCH_INTERVALS_PER_IDLE_SCAN: u32 = 4;

/// What the scheduler is told besides the chain.
#[derive(Clone, Debug, Default)]
pub struct Conditions {
    /// Whether the chain is known to have caught up. Until then nothing is deleted, and no drain ends.
    pub is_synchronized: bool,
    /// What each worker must keep on its disk.
    pub ledger_record: Arc<crate::LedgerRecord>,
    /// Why uploads must be refused, if they must.
    pub unavailability: Option<&'static str>,
    /// Helper: the first round whose seal the leader has not reported as committed. The leader could still void that seal
    /// if this ledger were lost, so no total of this round or a later one is released.
    pub first_voidable_round: Option<Round>,
    /// Helper: the first version whose publication the leader is not known to have committed. It may have to be built again,
    /// so the workers are not told of it and keep its inputs.
    pub first_voidable_version: Option<Version>,
    /// The [first version](duet_ledger::AuditedHead::next_version) that no audit has seen. Building an earlier one could
    /// release the totals of a second list of its round.
    pub first_unaudited_version: Version,
    /// Helper: whether the leader is not known to have committed the last agreement. It may have lowered the retention, so
    /// nothing is deleted.
    pub has_voidable_agreement: bool,
    /// Both operators' current sealing keys, once the other operator has been reached.
    pub sealing_keys: Option<SealingKeys>,
    /// Which of this operator's HPKE keys are in use.
    pub key_window: KeyWindow,
    /// Why the other operator cannot store uploads, if it has said so.
    pub peer_shortage: Option<crate::WorkerShortage>,
    /// The other operator's workers.
    pub peer_directory: Option<Arc<WorkerDirectory>>,
    /// The newest version that nearly all of the other operator's workers have in memory.
    pub peer_loaded_version: Option<Version>,
    /// The other operator's [`Scheduler::list_next_builds`], if it has sent them.
    pub peer_builds: Arc<Vec<ShardBuild>>,
    /// The blobs that need their copies although the chain does not require them: those of this operator's approval, and
    /// of the block that awaits the helper's signature.
    pub proposed_blobs: Vec<BlobId>,
    /// The addresses of the workers to drain.
    pub draining_addresses: BTreeSet<String>,
}

impl Conditions {
    /// Returns the first version of `chain` that is unpublished or voidable. Only its last block can be voided.
    fn get_next_version(&self, chain: &Chain) -> Version {
        let latest = chain.get_latest_version().map(|latest| latest.record.version);
        let voidable = latest.filter(|latest| self.first_voidable_version.is_some_and(|first| *latest >= first));
        voidable.unwrap_or(chain.get_next_version())
    }

    fn is_publication_final(&self, chain: &Chain) -> bool {
        self.get_next_version(chain) == chain.get_next_version()
    }
}

/// The session has timed out or been replaced, or belongs to an earlier primary. The worker must register again.
#[derive(Debug, thiserror::Error)]
#[error("the worker's session is not registered with this primary")]
pub struct UnknownSession;

/// Another process has a session with the same address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, borsh::BorshSerialize, borsh::BorshDeserialize)]
#[error("another running worker has the address {0}; each worker needs its own --address")]
pub struct AddressInUse(pub String);

/// The state of one primary's term. It starts empty and learns everything from the chain and the workers.
pub struct Scheduler {
    party: Party,
    policy: Policy,
    start_time: Duration,
    /// When a worker last registered that was not known.
    join_time: Duration,
    membership: Membership,
    health: FailureDetector,
    links: LinkTable,
    late_workers: LateWorkers,
    assigner: RangeAssigner,
    /// The result of the next step: each notice with its worker's address.
    notices: Vec<(String, Notice)>,
    storage: Storage,
    reconstructions: Reconstructions,
    aggregation: Aggregation,
    /// The release records that workers have reported in this term, or the later one of a plan.
    releases: BTreeSet<Release>,
    /// The release that all workers were last told to record.
    distributed_release: Option<Release>,
    status: Option<Arc<RoundStatus>>,
    upload_schedule: crate::UploadSchedule,
    peer_directory: Option<Arc<WorkerDirectory>>,
    distributed_version: Option<Version>,
    /// The time of the last scan, and the chain's open round and next version then.
    last_scan: Option<(Duration, (Round, Version))>,
    /// Whether the chain of the last scan had caught up. No other names every required blob.
    is_scan_synchronized: bool,
}

impl Scheduler {
    /// Returns a scheduler that knows no workers. `multiset_key` must be the one that its workers use.
    pub fn new(party: Party, policy: Policy, multiset_key: Secret, now: Duration) -> Self {
        Self {
            links: LinkTable::new(party, policy.copy_count, now),
            party,
            policy,
            start_time: now,
            join_time: now,
            membership: Membership::default(),
            health: FailureDetector::default(),
            late_workers: LateWorkers::default(),
            assigner: RangeAssigner::default(),
            notices: Vec::new(),
            storage: Storage::default(),
            reconstructions: Reconstructions::default(),
            aggregation: Aggregation::new(multiset_key),
            releases: BTreeSet::new(),
            distributed_release: None,
            status: None,
            upload_schedule: crate::UploadSchedule::default(),
            peer_directory: None,
            distributed_version: None,
            last_scan: None,
            is_scan_synchronized: false,
        }
    }

    /// Starts a session, which replaces the worker's earlier one. Another process takes over an address only once its
    /// holder has disconnected, timed out or been cordoned.
    pub fn handle_registration(
        &mut self,
        now: Duration,
        chain: &Chain,
        registration: Registration,
    ) -> Result<Admission, AddressInUse> {
        let id = registration.session.worker;
        if self.find_address_holder(&registration).is_some() {
            return Err(AddressInUse(registration.info.address));
        }
        self.synchronize(now, chain);
        let mut worker = Worker::new(now, &registration, self.membership.broadcasts.clone());
        if let Some(earlier) = self.remove_worker(now, id) {
            (worker.is_draining, worker.state) = (earlier.is_draining, earlier.state);
            (worker.deferred_fault, worker.role, worker.range) = (earlier.deferred_fault, earlier.role, earlier.range);
        } else {
            self.join_time = now;
            self.health.inherit_cordon(now, id, registration.cordon, registration.cordon_period);
            worker.state = self.health.get_fault(id).map_or(WorkerState::Active, WorkerState::Cordoned);
        }
        // The accumulators of a worker that has missed a change of its range have other rows.
        let is_active = worker.state == WorkerState::Active && worker.range == registration.range;
        self.membership.workers.insert(id, worker);
        self.health.record_load(now, id, &registration.load);
        if !registration.load.has_space {
            self.storage.reserve_copies.record_registration(&registration.blobs, id, chain.get_next_version());
        }
        registration.blobs.into_iter().for_each(|blob| self.storage.add_copy(blob, id));
        // This worker may be the first to show a new primary the number of ranges.
        self.synchronize(now, chain);
        let discarded = (registration.accumulators.iter()).filter(|report| {
            let evaluation = &mut self.aggregation.evaluation;
            !(is_active && evaluation.adopt_accumulator((id, registration.range), report, &mut self.membership))
        });
        Ok(Admission { discarded_rounds: discarded.map(|report| report.round).collect() })
    }

    /// Returns the session of another process for which `registration` would be refused.
    pub fn find_address_holder(&self, registration: &Registration) -> Option<Session> {
        let id = registration.session.worker;
        let holder = self.membership.workers.get(&id)?;
        let is_in_service = holder.disconnect_time.is_none() && self.health.get_fault(id).is_none();
        (holder.incarnation != registration.incarnation && is_in_service)
            .then_some(Session { worker: id, nonce: holder.nonce })
    }

    /// Records a worker's report, which also shows that it is alive.
    pub fn handle_report(
        &mut self,
        now: Duration,
        session: Session,
        load: WorkerLoad,
        events: Vec<Event>,
    ) -> Result<(), UnknownSession> {
        let worker = self.membership.get_session_mut(session).ok_or(UnknownSession)?;
        let (id, has_loaded) = (session.worker, load.loaded_version > worker.load.loaded_version);
        (worker.load, worker.report_time, worker.disconnect_time) = (load, now, None);
        if has_loaded {
            self.membership.leases.renew_lease(now, Work::Load, id);
        }
        self.health.record_load(now, id, &load);
        for event in events {
            match event {
                Event::Stored(blob) => {
                    self.storage.add_copy(blob, id);
                    if !load.has_space {
                        self.storage.reserve_copies.record_write(blob, id, self.aggregation.build.get_version());
                    }
                }
                Event::Lost(blob) => self.storage.remove_copy(blob, id),
                Event::Damaged(blob) => {
                    self.storage.add_damaged_copy(blob, id);
                    self.reconstructions.record_damaged_copy(blob);
                }
                Event::Aggregation(event) => {
                    let wrong_workers = self.aggregation.handle_event(now, id, event, &mut self.membership);
                    self.record_wrong_results(now, wrong_workers);
                }
                Event::TaskEnded(task) => {
                    if let Some(blob) = task.get_repaired_blob().filter(|blob| !self.has_intact_copy(blob)) {
                        self.reconstructions.record_failed_restore(blob);
                    }
                    if let Some(worker) = self.membership.workers.get_mut(&id) {
                        worker.tasks.remove(&task);
                    }
                    if task.get_repaired_blob().is_some() {
                        self.membership.leases.renew_lease(now, Work::Copy, id);
                    }
                }
                Event::PartAdvanced { upload_count, uploads_per_second } => {
                    self.membership.leases.record_progress(now, Work::Part, id, upload_count, Some(uploads_per_second));
                }
                Event::Transfers(transfers) => self.record_transfers(now, id, &transfers),
                Event::Fault(target, fault) => self.record_fault(now, target, fault),
                Event::Links(report) => self.links.record_report(now, id, report),
                Event::WrongCheck(target) => self.record_wrong_check(now, target),
                Event::Released(release) => self.add_reported_release(id, release),
                Event::ReleaseRecorded(round) => self.add_durable_release(id, round),
                Event::ProbePassed => self.health.record_probe(now, id),
            }
        }
        Ok(())
    }

    /// Records that the connection of `session` has closed. A live worker registers again at once, so one that does not
    /// is timed out early.
    pub fn handle_disconnect(&mut self, now: Duration, session: Session) {
        if let Some(worker) = self.membership.get_session_mut(session) {
            worker.disconnect_time = Some(now);
        }
    }

    /// Makes the decisions that are due, and returns what has happened to workers, each with its address.
    pub fn step(&mut self, now: Duration, chain: &Chain, conditions: &Conditions) -> Vec<(String, Notice)> {
        self.synchronize(now, chain);
        self.remove_silent_workers(now);
        self.mark_draining_workers(conditions);
        let is_registration_complete = chain.get_latest_version().is_none() || now >= self.get_registration_deadline();
        // No worker may load a larger catalog, or wider rows, into the range that it had before.
        let parameters = get_memory_parameters(chain);
        if is_registration_complete && (self.membership.is_refresh_due(now) || self.assigner.is_outdated(&parameters)) {
            self.update_states(now, &parameters, chain.get_open_round(), conditions.is_synchronized);
        }
        if is_registration_complete {
            self.storage.detect_total_loss(now, chain);
        }
        self.broadcast_conditions(now, chain, conditions);
        if is_registration_complete {
            self.distribute_model(chain, conditions);
            self.distribute_release(chain);
            self.scan_blobs(now, chain, conditions);
            self.enforce_leases(now, chain);
            self.aggregation.build.set_peer_builds(&conditions.peer_builds);
            // The first workers of a large cluster would otherwise hold every shard of version 0, and serve it to all.
            let has_workers = now >= self.join_time + 8 * self.get_batch_interval()
                && self.membership.directory.list_active().len() >= self.policy.copy_count;
            let has_releases = self.releases.iter().all(|release| release.is_in_chain(chain));
            // A worker that has released a later round would refuse to sum that of a voided version again.
            let may_aggregate = has_releases
                && conditions.is_publication_final(chain)
                && chain.get_next_version() >= conditions.first_unaudited_version;
            if may_aggregate && (has_workers || chain.get_latest_version().is_some()) {
                self.enforce_evaluation_leases(now, chain);
                self.aggregation.step(
                    now,
                    (chain, &self.storage),
                    &mut self.membership,
                    self.policy.copy_count,
                    conditions.first_voidable_round,
                );
                // Workers report a release only when they register. This one implies the others, which are in `chain` too.
                let planned = self.get_plan().map(|plan| Release { round: plan.round, list_hash: plan.list_hash });
                if planned.as_ref() > self.releases.last() {
                    self.releases = planned.into_iter().collect();
                }
            }
        }
        std::mem::take(&mut self.notices)
    }

    /// Returns the workers for which [`Scheduler::poll_commands`] has something.
    pub fn list_workers_with_commands(&self, now: Duration) -> impl Iterator<Item = WorkerId> {
        let batch_interval = self.get_batch_interval();
        self.membership
            .workers
            .iter()
            .filter(move |(_, worker)| worker.has_due_commands(now, batch_interval))
            .map(|(id, _)| *id)
    }

    /// Returns the commands that are due for `session`. They are never sent again.
    pub fn poll_commands(&mut self, now: Duration, session: Session) -> Result<Vec<WorkerCommand>, UnknownSession> {
        let batch_interval = self.get_batch_interval();
        let worker = self.membership.get_session_mut(session).ok_or(UnknownSession)?;
        Ok(if worker.has_due_commands(now, batch_interval) { worker.take_commands(now) } else { Vec::new() })
    }

    /// Returns the manifest of the next version once this operator has stored it durably.
    pub fn find_stored_manifest(&self, chain: &Chain) -> Option<Manifest> {
        self.aggregation.build.find_stored_manifest(chain, &self.storage, &self.membership, self.policy.copy_count)
    }

    /// Returns the stored builds of the next version. Once the operators have computed different
    /// versions, each sends these to the other until that version is published.
    pub fn list_next_builds(&self) -> Vec<ShardBuild> {
        self.aggregation.build.list_stored_builds(&self.storage)
    }

    /// Returns whether the other operator has sent its [`Scheduler::list_next_builds`].
    pub fn is_version_disputed(&self) -> bool {
        self.aggregation.build.is_disputed()
    }

    /// Returns whether each of `blobs` has all its copies.
    pub fn stores_blobs(&self, blobs: &[BlobId]) -> bool {
        blobs.iter().all(|blob| self.storage.count_copies(blob, &self.membership) >= self.policy.copy_count)
    }

    /// Returns whether a registered worker has a copy of `blob` that is not known to be damaged.
    pub fn has_intact_copy(&self, blob: &BlobId) -> bool {
        !self.storage.get_holders(blob).is_empty()
    }

    /// Returns the workers that store `blob`, and then those that have a damaged copy. Faulty workers follow all
    /// others, because their disks can hang.
    pub fn locate_blob(&self, blob: &BlobId) -> Vec<WorkerInfo> {
        let mut holders = Vec::from_iter(self.storage.list_all_holders(blob).map(|id| &self.membership.workers[&id]));
        holders.sort_by_key(|worker| (worker.state.get_fault().is_some(), worker.deferred_fault.is_some()));
        holders.into_iter().map(|worker| worker.info.clone()).collect()
    }

    /// Returns the directory that was last sent to the workers.
    pub fn get_directory(&self) -> &Arc<WorkerDirectory> {
        &self.membership.directory
    }

    /// Returns the status that was last sent to the workers.
    pub fn get_status(&self) -> Option<&Arc<RoundStatus>> {
        self.status.as_ref()
    }

    /// Returns the phases of the last publication, once.
    pub fn take_timeline(&mut self) -> Option<Timeline> {
        self.aggregation.finished_timeline.take()
    }

    /// Returns the reduce plan that was last sent to the workers.
    pub fn get_plan(&self) -> Option<&Arc<ReducePlan>> {
        self.aggregation.plan.as_ref()
    }

    /// Returns the newest version that nearly all workers have in memory.
    pub fn get_loaded_version(&self) -> Option<Version> {
        self.membership.get_loaded_version()
    }

    /// See [`RoundStatus::get_batch_interval`].
    pub fn get_batch_interval(&self) -> Duration {
        self.membership.get_batch_interval()
    }

    /// Returns whether this operator has lost its workers' disks and is copying the blobs back. Both operators refuse
    /// uploads meanwhile, because the other's disks hold the only copies.
    pub fn is_catching_up(&self) -> bool {
        self.storage.is_catching_up()
    }

    /// Returns whether either operator has too few workers with disk space to store an upload.
    pub fn are_disks_full(&self) -> bool {
        let members = self.membership.directory.list_active();
        members.iter().filter(|member| member.has_space).count() < self.policy.copy_count.min(members.len())
            || self
                .status
                .as_ref()
                .is_some_and(|status| status.worker_shortage == Some(crate::WorkerShortage::DisksFull))
    }

    /// Returns the release records that workers have reported, or have been sent in a plan.
    pub fn get_releases(&self) -> &BTreeSet<Release> {
        &self.releases
    }

    /// Returns the time by which the running workers have registered with a new primary.
    pub fn get_registration_deadline(&self) -> Duration {
        self.start_time + TIMING.registration_period + 4 * self.get_batch_interval()
    }

    /// Returns the number of registered workers.
    pub fn count_workers(&self) -> usize {
        self.membership.workers.len()
    }

    fn synchronize(&mut self, now: Duration, chain: &Chain) {
        let wrong_builders = self.aggregation.synchronize(now, chain, &mut self.membership);
        self.record_wrong_results(now, wrong_builders);
    }

    fn scan_blobs(&mut self, now: Duration, chain: &Chain, conditions: &Conditions) {
        let position = (chain.get_open_round(), conditions.get_next_version(chain));
        let batch_interval_count = if self.storage.is_repair_expected() { 1 } else { BATCH_INTERVALS_PER_IDLE_SCAN };
        let interval = SCAN_INTERVAL.max(batch_interval_count * self.get_batch_interval());
        if self.last_scan.is_none_or(|(time, last_position)| last_position != position || now >= time + interval) {
            self.last_scan = Some((now, position));
            self.is_scan_synchronized = conditions.is_synchronized;
            let is_final = conditions.is_publication_final(chain);
            self.storage.has_voidable_version = !is_final;
            let may_delete = conditions.is_synchronized && is_final && !conditions.has_voidable_agreement;
            let conditions = Conditions { is_synchronized: may_delete, ..conditions.clone() };
            self.storage.collect_garbage(chain, &conditions, &mut self.membership);
            self.storage.repair_blobs(now, chain, &mut self.membership, &self.policy);
        }
    }
}
