//! The workers that are registered with this primary, and the commands that await each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use duet_protocol::Version;

use super::isolation::REPORT_LIFETIME;
use crate::{Member, Session, Task, WorkerCommand, WorkerDirectory, WorkerId, WorkerInfo, WorkerLoad};

const MEDIAN_WEIGHT: u32 = Member::MEDIAN_WEIGHT;
/// A reduce waits for its slowest member, which must send a whole accumulator however little it has evaluated. So a
/// worker that is this many times slower than the median is put on standby, where it gets no work.
const STANDBY_SLOWDOWN: u32 = 3;
/// At most one worker in this many is on standby for its speed, which costs at most 2% of the operator's speed.
const WORKERS_PER_STANDBY: usize = 16;
/// At most this many workers without a link to the other operator are on standby for each active one. Otherwise the first
/// few workers to recover from a general partition would get all the work.
const MAX_STANDBY_RATIO: usize = 3;
/// Every worker of both operators downloads a changed directory, so weights alone change it this rarely.
const WEIGHT_INTERVAL: Duration = Duration::from_secs(5);
/// The bytes of one change grow with the square of the number of workers: 25 MB for 400, which the gateways send.
const BATCH_INTERVALS_PER_WEIGHT_CHANGE: u32 = 32;

pub(super) struct Worker {
    pub(super) nonce: u64,
    pub(super) info: WorkerInfo,
    pub(super) load: WorkerLoad,
    pub(super) is_draining: bool,
    pub(super) report_time: Duration,
    /// When the worker's connection closed, unless it has reported since.
    pub(super) disconnect_time: Option<Duration>,
    /// When the worker last reported that it cannot connect to the other operator.
    pub(super) peer_failure_time: Option<Duration>,
    pub(super) queued_upload_count: u32,
    pub(super) tasks: BTreeSet<Task>,
    commands: Vec<WorkerCommand>,
    has_urgent_command: bool,
    delivery_time: Duration,
}

impl Worker {
    pub(super) fn new(
        now: Duration,
        nonce: u64,
        info: WorkerInfo,
        load: WorkerLoad,
        commands: Vec<WorkerCommand>,
    ) -> Self {
        Self {
            nonce,
            info,
            load,
            is_draining: false,
            report_time: now,
            disconnect_time: None,
            peer_failure_time: None,
            queued_upload_count: 0,
            tasks: BTreeSet::new(),
            commands,
            has_urgent_command: true,
            delivery_time: now,
        }
    }

    /// Queues a command that may wait for the next routine delivery.
    pub(super) fn send_later(&mut self, command: WorkerCommand) {
        self.commands.push(command);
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

    pub(super) fn has_due_commands(&self, now: Duration, batch_interval: Duration) -> bool {
        !self.commands.is_empty() && (self.has_urgent_command || now >= self.delivery_time + batch_interval)
    }

    pub(super) fn take_commands(&mut self, now: Duration) -> Vec<WorkerCommand> {
        self.has_urgent_command = false;
        self.delivery_time = now;
        std::mem::take(&mut self.commands)
    }
}

#[derive(Default)]
pub(super) struct Membership {
    pub(super) workers: BTreeMap<WorkerId, Worker>,
    pub(super) directory: Arc<WorkerDirectory>,
    directory_time: Duration,
    weight_time: Duration,
}

impl Membership {
    pub(super) fn get_session_mut(&mut self, session: Session) -> Option<&mut Worker> {
        self.workers.get_mut(&session.worker).filter(|worker| worker.nonce == session.nonce)
    }

    pub(super) fn is_active(&self, id: WorkerId) -> bool {
        self.workers.get(&id).is_some_and(|worker| !worker.is_draining)
    }

    /// Returns the tasks that are in progress on any worker.
    pub(super) fn list_tasks(&self) -> BTreeSet<Task> {
        self.workers.values().flat_map(|worker| &worker.tasks).copied().collect()
    }

    /// Two milliseconds for each worker limit each kind of routine call to 500 a second, which one core can serve. Beyond
    /// 200 workers the gateways' batches keep the primary's load down, and a longer batch interval would only add latency.
    pub(super) fn get_batch_interval(&self) -> Duration {
        Duration::from_millis((2 * self.workers.len()).next_multiple_of(8).clamp(8, 400) as u64)
    }

    /// Returns the newest version that 9 in 10 workers have in memory.
    pub(super) fn get_loaded_version(&self) -> Option<Version> {
        let mut versions: Vec<_> = self.workers.values().filter_map(|worker| worker.load.loaded_version).collect();
        versions.sort_unstable();
        versions.get(versions.len() / 10).copied()
    }

    /// Returns the median rate of evaluation in uploads per second, which is 1 before any is measured.
    pub(super) fn get_median_rate(&self) -> u32 {
        let rates = self.workers.values().map(|worker| worker.load.uploads_per_second);
        let mut rates: Vec<u32> = rates.filter(|rate| *rate > 0).collect();
        rates.sort_unstable();
        rates.get(rates.len() / 2).copied().unwrap_or(1)
    }

    /// Rebuilds the directory if that is due, and returns it if it changed.
    pub(super) fn refresh_directory(&mut self, now: Duration, copy_count: usize) -> Option<Arc<WorkerDirectory>> {
        if now < self.directory_time + 4 * self.get_batch_interval() {
            return None;
        }
        self.directory_time = now;
        let is_weight_due = now
            >= self.weight_time + WEIGHT_INTERVAL.max(BATCH_INTERVALS_PER_WEIGHT_CHANGE * self.get_batch_interval());
        if is_weight_due {
            self.weight_time = now;
        }
        let median_rate = self.get_median_rate();
        let standby_ids =
            [self.list_slow_workers(median_rate), self.list_workers_without_peer(now, copy_count)].concat();
        let get_member = |(&id, worker): (&WorkerId, &Worker)| {
            let previous_weight =
                self.directory.get_member(id).map(|member| member.weight).filter(|weight| *weight > 0);
            let weight = match (worker.load.uploads_per_second, previous_weight) {
                _ if worker.is_draining || standby_ids.contains(&id) => 0,
                (_, Some(weight)) if !is_weight_due => weight,
                (0, _) => MEDIAN_WEIGHT,
                (rate, _) => (rate.saturating_mul(MEDIAN_WEIGHT).saturating_add(median_rate / 2) / median_rate)
                    .clamp(MEDIAN_WEIGHT / 4, MEDIAN_WEIGHT * 2),
            };
            Member { id, info: worker.info.clone(), weight, has_space: worker.load.has_space }
        };
        let directory = WorkerDirectory { members: self.workers.iter().map(get_member).collect() };
        (directory != *self.directory).then(|| {
            self.directory = Arc::new(directory);
            self.directory.clone()
        })
    }

    /// Returns the workers that cannot connect to the other operator, or none if the others are too few to do their work.
    fn list_workers_without_peer(&self, now: Duration, copy_count: usize) -> Vec<WorkerId> {
        let workers = self.workers.iter().filter(|(_, worker)| !worker.is_draining);
        let has_peer_failure =
            |worker: &Worker| worker.peer_failure_time.is_some_and(|time| now < time + REPORT_LIFETIME);
        let ids: Vec<_> = workers.clone().filter(|(_, worker)| has_peer_failure(worker)).map(|(&id, _)| id).collect();
        if workers.count() - ids.len() >= copy_count.max(ids.len() / MAX_STANDBY_RATIO) { ids } else { Vec::new() }
    }

    /// A worker forgets a rate that it has not measured for some minutes, which ends its standby.
    fn list_slow_workers(&self, median_rate: u32) -> Vec<WorkerId> {
        let workers = self.workers.iter().filter(|(_, worker)| !worker.is_draining);
        let mut rates: Vec<_> = workers.map(|(&id, worker)| (worker.load.uploads_per_second, id)).collect();
        let max_count = rates.len() / WORKERS_PER_STANDBY;
        rates.retain(|(rate, _)| (1..median_rate / STANDBY_SLOWDOWN).contains(rate));
        rates.sort_unstable();
        rates.into_iter().take(max_count).map(|(_, id)| id).collect()
    }
}
