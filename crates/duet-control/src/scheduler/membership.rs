//! The workers that are registered with this primary, and the commands that await each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use duet_ledger::BlobId;
use duet_model::Rule;
use duet_protocol::{Parameters, Round, Version};

use super::leases::Leases;
use crate::memory::compute_required_bytes;
use crate::{
    Fault, Member, RangeId, Registration, Session, Task, WorkerCommand, WorkerDirectory, WorkerId, WorkerInfo,
    WorkerLoad, WorkerRole, WorkerState,
};

const MEDIAN_WEIGHT: u32 = Member::MEDIAN_WEIGHT;
/// Every worker of both operators downloads a changed directory, so weights alone change it this rarely.
const WEIGHT_INTERVAL: Duration = Duration::from_secs(5);
/// The bytes of one change grow with the square of the number of workers: 25 MB for 400, which the gateways send.
const BATCH_INTERVALS_PER_WEIGHT_CHANGE: u32 = 32;
/// About 50 KB, so that a gateway's batch for many workers also stays far below the size limit of a message.
const MAX_DELETIONS_PER_DELIVERY: usize = 1024;

pub(super) struct Worker {
    pub(super) nonce: u64,
    pub(super) incarnation: u64,
    pub(super) info: WorkerInfo,
    pub(super) load: WorkerLoad,
    /// Whether an administrator has asked for a drain. `state` follows at the next refresh of the directory.
    pub(super) is_draining: bool,
    pub(super) state: WorkerState,
    pub(super) role: WorkerRole,
    pub(super) range: RangeId,
    /// Its weight in the serving role, in which it has no rate of evaluation.
    pub(super) serving_weight: u32,
    /// The highest rate of evaluation that it has reported since it last had none.
    peak_rate: u32,
    /// The fault for which the worker would be cordoned if its operator could spare it.
    pub(super) deferred_fault: Option<Fault>,
    pub(super) report_time: Duration,
    /// When the worker's connection closed, unless it has reported since.
    pub(super) disconnect_time: Option<Duration>,
    pub(super) queued_upload_count: u32,
    pub(super) tasks: BTreeSet<Task>,
    /// The round of the release record that it had when it registered.
    pub(super) reported_release_round: Option<Round>,
    /// The round of its latest durable release record.
    pub(super) durable_release_round: Option<Round>,
    commands: Vec<WorkerCommand>,
    /// The blobs that it has yet to be told to delete.
    garbage: VecDeque<BlobId>,
    has_urgent_command: bool,
    delivery_time: Duration,
}

impl Worker {
    pub(super) fn new(now: Duration, registration: &Registration, commands: Vec<WorkerCommand>) -> Self {
        Self {
            nonce: registration.session.nonce,
            incarnation: registration.incarnation,
            info: registration.info.clone(),
            load: registration.load,
            is_draining: false,
            state: WorkerState::Active,
            role: registration.role,
            range: registration.range,
            serving_weight: MEDIAN_WEIGHT,
            peak_rate: 0,
            deferred_fault: None,
            report_time: now,
            disconnect_time: None,
            queued_upload_count: 0,
            tasks: BTreeSet::new(),
            reported_release_round: None,
            durable_release_round: None,
            commands,
            garbage: VecDeque::new(),
            has_urgent_command: true,
            delivery_time: now,
        }
    }

    pub(super) fn is_active(&self) -> bool {
        !self.is_draining && self.state == WorkerState::Active
    }

    /// Queues a command that may wait for the next routine delivery.
    pub(super) fn send_later(&mut self, command: WorkerCommand) {
        self.commands.push(command);
    }

    /// Queues the deletion of `blob` for a routine delivery.
    pub(super) fn queue_deletion(&mut self, blob: BlobId) {
        self.garbage.push_back(blob);
    }

    /// Queues a command that a publication may be waiting for.
    pub(super) fn send_now(&mut self, command: WorkerCommand) {
        self.commands.push(command);
        self.has_urgent_command = true;
    }

    pub(super) fn start_task(&mut self, task: Task) {
        self.tasks.insert(task);
        self.send_now(WorkerCommand::Run(task));
    }

    pub(super) fn start_growth(&mut self, task: Task, inputs: Arc<crate::GrowthInputs>) {
        self.tasks.insert(task);
        self.send_now(WorkerCommand::Grow(task, inputs));
    }

    pub(super) fn has_due_commands(&self, now: Duration, batch_interval: Duration) -> bool {
        let has_commands = !self.commands.is_empty() || !self.garbage.is_empty();
        has_commands && (self.has_urgent_command || now >= self.delivery_time + batch_interval)
    }

    pub(super) fn take_commands(&mut self, now: Duration) -> Vec<WorkerCommand> {
        self.has_urgent_command = false;
        self.delivery_time = now;
        let deletions = self.garbage.drain(..self.garbage.len().min(MAX_DELETIONS_PER_DELIVERY));
        self.commands.drain(..).chain(deletions.map(WorkerCommand::Delete)).collect()
    }
}

#[derive(Default)]
pub(super) struct Membership {
    pub(super) workers: BTreeMap<WorkerId, Worker>,
    pub(super) leases: Leases,
    pub(super) directory: Arc<WorkerDirectory>,
    /// The latest command of each kind that goes to every worker, for those that register later.
    pub(super) broadcasts: Vec<WorkerCommand>,
    directory_time: Duration,
    weight_time: Duration,
}

impl Membership {
    pub(super) fn get_session_mut(&mut self, session: Session) -> Option<&mut Worker> {
        self.workers.get_mut(&session.worker).filter(|worker| worker.nonce == session.nonce)
    }

    pub(super) fn is_active(&self, id: WorkerId) -> bool {
        self.workers.get(&id).is_some_and(Worker::is_active)
    }

    pub(super) fn list_active(&self) -> impl Iterator<Item = &Worker> {
        self.workers.values().filter(|worker| worker.is_active())
    }

    /// Returns the IDs of the active workers, in order.
    pub(super) fn list_active_ids(&self) -> Vec<WorkerId> {
        self.workers.iter().filter(|(_, worker)| worker.is_active()).map(|(id, _)| *id).collect()
    }

    pub(super) fn is_active_in(&self, id: WorkerId, range: RangeId) -> bool {
        self.workers.get(&id).is_some_and(|worker| worker.is_active() && worker.range == range)
    }

    /// Returns the IDs of the active workers that have `range`, in order.
    pub(super) fn list_range_ids(&self, range: RangeId) -> Vec<WorkerId> {
        let workers = self.workers.iter().filter(|(_, worker)| worker.is_active() && worker.range == range);
        workers.map(|(id, _)| *id).collect()
    }

    /// Queues `command` for the worker `id`, as one that a publication may be waiting for.
    pub(super) fn send_now(&mut self, id: WorkerId, command: WorkerCommand) {
        if let Some(worker) = self.workers.get_mut(&id) {
            worker.send_now(command);
        }
    }

    /// Sends `command` to every worker, and keeps it for those that register later.
    pub(super) fn broadcast_command(&mut self, command: WorkerCommand) {
        self.workers.values_mut().for_each(|worker| worker.send_now(command.clone()));
        self.broadcasts.retain(|earlier| discriminant(earlier) != discriminant(&command));
        self.broadcasts.push(command);
    }

    /// Two milliseconds for each worker limit each kind of routine call to 500 a second, which one core can serve. Beyond
    /// 200 workers the gateways' batches keep the primary's load down, and a longer batch interval would only add latency.
    pub(super) fn get_batch_interval(&self) -> Duration {
        Duration::from_millis((2 * self.workers.len()).next_multiple_of(8).clamp(8, 400) as u64)
    }

    /// Returns the newest version that 9 in 10 serving workers of every range have in memory.
    pub(super) fn get_loaded_version(&self) -> Option<Version> {
        let get_range_version = |range| {
            let workers = self.list_active().filter(|worker| worker.range == range && worker.role.serves_fetches());
            let mut versions: Vec<_> = workers.filter_map(|worker| worker.load.loaded_version).collect();
            versions.sort_unstable();
            versions.get(versions.len() / 10).copied()
        };
        // A new primary has no directory until the registration is complete.
        let range_count = self.list_active().map(|worker| worker.range.count).max()?;
        RangeId::list_all(range_count).map(get_range_version).min()?
    }

    /// Returns whether an active worker has less memory than its threads and its range would need with every row at 32 bits.
    pub(super) fn lacks_memory_for_wide_rows(&self, parameters: &Parameters) -> bool {
        let required_bytes = compute_required_bytes(parameters, Rule::AppSupplied, self.directory.get_range_count());
        let mut loads = self.list_active().map(|worker| worker.load);
        loads
            .any(|load| load.memory_bytes.is_some_and(|bytes| bytes.saturating_sub(load.thread_bytes) < required_bytes))
    }

    /// Returns the median rate of evaluation in uploads per second, once any is measured.
    pub(super) fn get_median_rate(&self) -> Option<u32> {
        let rates = self.list_active().map(|worker| worker.load.uploads_per_second);
        let mut rates: Vec<u32> = rates.filter(|rate| *rate > 0).collect();
        rates.sort_unstable();
        rates.get(rates.len() / 2).copied()
    }

    /// Returns a function from an upload count to its expected evaluation time, which is zero while no rate is measured.
    /// A single rate falls with its worker's speed, so its peak is used instead.
    pub(super) fn create_duration_estimator(&self) -> impl Fn(usize) -> Duration + use<> {
        let mut measured = self.list_active().filter(|worker| worker.load.uploads_per_second > 0);
        let peak_rate = measured.next().filter(|_| measured.next().is_none()).map(|worker| worker.peak_rate);
        let rate = self.get_median_rate().max(peak_rate);
        move |upload_count| rate.map_or(Duration::ZERO, |rate| Duration::from_secs(upload_count as u64) / rate)
    }

    /// Returns the active worker whose role evaluates uploads, if there is exactly one.
    pub(super) fn find_only_evaluator(&self) -> Option<WorkerId> {
        let mut evaluators =
            self.workers.iter().filter(|(_, worker)| worker.is_active() && worker.role.evaluates_uploads());
        evaluators.next().filter(|_| evaluators.next().is_none()).map(|(id, _)| *id)
    }

    pub(super) fn is_refresh_due(&self, now: Duration) -> bool {
        now >= self.directory_time + 4 * self.get_batch_interval()
    }

    /// Rebuilds the directory, and returns it if it changed.
    pub(super) fn refresh_directory(&mut self, now: Duration) -> Option<Arc<WorkerDirectory>> {
        self.directory_time = now;
        let is_weight_due = now
            >= self.weight_time + WEIGHT_INTERVAL.max(BATCH_INTERVALS_PER_WEIGHT_CHANGE * self.get_batch_interval());
        if is_weight_due {
            self.weight_time = now;
        }
        for worker in self.workers.values_mut() {
            let rate = worker.load.uploads_per_second;
            worker.peak_rate = if rate == 0 { 0 } else { rate.max(worker.peak_rate) };
        }
        let median_rate = self.get_median_rate().unwrap_or(1);
        let get_member = |(&id, worker): (&WorkerId, &Worker)| {
            let previous_weight = self.directory.get_member(id).map(|member| member.weight);
            let weight = match (worker.load.uploads_per_second, previous_weight) {
                _ if worker.role == WorkerRole::Serving => worker.serving_weight,
                (_, Some(weight)) if !is_weight_due => weight,
                (0, _) => MEDIAN_WEIGHT,
                (rate, _) => Member::clamp_weight(
                    rate.saturating_mul(MEDIAN_WEIGHT).saturating_add(median_rate / 2) / median_rate,
                ),
            };
            Member {
                id,
                info: worker.info.clone(),
                weight,
                state: worker.state,
                role: worker.role,
                range: worker.range,
                has_space: worker.load.has_space,
                is_out_of_space: worker.load.is_out_of_space,
            }
        };
        let directory = WorkerDirectory { members: self.workers.iter().map(get_member).collect() };
        (directory != *self.directory).then(|| {
            self.directory = Arc::new(directory);
            self.directory.clone()
        })
    }
}
