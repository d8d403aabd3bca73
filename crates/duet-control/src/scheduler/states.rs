//! Takes workers out of service and returns them, as the failure detector, the administrator and the clock require.

use std::collections::BTreeSet;
use std::time::Duration;

use duet_protocol::{Parameters, Round};

use super::leases::Work;
use super::membership::Worker;
use super::utilization::ADJUSTMENT_INTERVAL;
use super::{Conditions, Scheduler};
use crate::{Candidate, Fault, TIMING, WorkerCommand, WorkerId, WorkerState};

/// Something about one worker that an administrator should be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The worker was silent for too long, and has lost its session.
    TimedOut,
    /// The worker now has this state.
    StateChanged(WorkerState),
    /// The worker has this fault and stays active, because its operator could not store uploads or publish without it.
    CordonDeferred(Fault),
    /// One of the worker's results was proved wrong.
    WrongResult,
    /// The worker is late with this work.
    MissedLease(Work),
}

impl Scheduler {
    /// Records one observation of `fault` in the worker `target`.
    pub(super) fn record_fault(&mut self, now: Duration, target: WorkerId, fault: Fault) {
        if fault == Fault::WrongResult {
            if !self.aggregation.record_wrong_result(now, target) {
                return;
            }
            self.add_notice(target, Notice::WrongResult);
        }
        self.health.record_fault(now, target, fault);
    }

    /// Records a wrong check of `target`. A check decodes its keys anew, so unlike a pass it repeats no earlier error.
    pub(super) fn record_wrong_check(&mut self, now: Duration, target: WorkerId) {
        self.add_notice(target, Notice::WrongResult);
        self.health.record_fault(now, target, Fault::WrongResult);
    }

    /// Records the `workers` that the scheduler itself has proved to have erred.
    pub(super) fn record_wrong_results(&mut self, now: Duration, workers: Vec<WorkerId>) {
        workers.into_iter().for_each(|id| self.record_fault(now, id, Fault::WrongResult));
    }

    /// Returns whether no worker runs at `address`. A new primary knows that only after one session timeout.
    pub fn has_worker_stopped(&self, now: Duration, address: &str) -> bool {
        now >= self.get_registration_deadline().max(self.start_time + self.get_session_timeout())
            && self.membership.workers.values().all(|worker| worker.info.address != address)
    }

    /// In a large cluster reports are rarer, and a worker may first have to replace its gateway.
    fn get_session_timeout(&self) -> Duration {
        self.policy.worker_timeout.max(12 * self.get_batch_interval())
    }

    pub(super) fn remove_silent_workers(&mut self, now: Duration) {
        let (slack, session_timeout) = (4 * self.get_batch_interval(), self.get_session_timeout());
        let is_silent = |worker: &Worker| {
            now >= worker.report_time + session_timeout
                || worker.disconnect_time.is_some_and(|time| now >= time + TIMING.reconnect_timeout + slack)
        };
        let silent = self.membership.workers.iter().filter(|(_, worker)| is_silent(worker));
        for id in Vec::from_iter(silent.map(|(id, _)| *id)) {
            self.add_notice(id, Notice::TimedOut);
            self.remove_worker(now, id);
        }
    }

    /// Ends the session of the worker `id`, and returns what was known of it.
    pub(super) fn remove_worker(&mut self, now: Duration, id: WorkerId) -> Option<Worker> {
        let worker = self.membership.workers.remove(&id)?;
        self.aggregation.remove_worker(now, id, &mut self.membership);
        self.storage.remove_worker(id);
        Some(worker)
    }

    pub(super) fn mark_draining_workers(&mut self, conditions: &Conditions) {
        for worker in self.membership.workers.values_mut() {
            let is_draining = conditions.draining_addresses.contains(&worker.info.address);
            if std::mem::replace(&mut worker.is_draining, is_draining) != is_draining {
                self.last_scan = None;
                // A worker that registers while it is being drained can bring files that no visit has examined.
                self.storage.invalidate_archive();
            }
        }
    }

    /// Gives each worker the state, the range and the role that it should have, and tells all workers if the directory has changed.
    pub(super) fn update_states(
        &mut self,
        now: Duration,
        parameters: &Parameters,
        open_round: Round,
        is_synchronized: bool,
    ) {
        let workers = &self.membership.workers;
        let ids: BTreeSet<WorkerId> = workers.keys().copied().collect();
        // A faulty worker that stays active runs no probe. Its work tests it instead, and renews the evidence if it fails.
        for (id, _) in workers.iter().filter(|(_, worker)| worker.deferred_fault.is_some()) {
            self.health.record_probe(now, *id);
        }
        let describe_worker = |(&id, worker): (&WorkerId, &Worker)| {
            let (is_draining, has_space) = (worker.is_draining, worker.load.has_space);
            (id, Candidate { fault: self.health.get_fault(id), is_draining, has_space })
        };
        let link_faults = self.links.find_faults(now, &workers.iter().map(describe_worker).collect());
        self.health.record_link_faults(now, &link_faults);
        self.health.update(now, &ids);
        let candidates = workers.iter().filter(|(_, worker)| !worker.is_draining).map(|(id, _)| *id).collect();
        self.health.shorten_cordons(now, &candidates, self.count_required_workers());
        let enforced = self.select_enforced_cordons(now, &candidates);
        for id in ids {
            let (state, deferred_fault) = match (self.health.get_fault(id), candidates.contains(&id)) {
                (Some(fault), true) if !enforced.contains(&id) => (WorkerState::Active, Some(fault)),
                (Some(fault), _) => (WorkerState::Cordoned(fault), None),
                (None, true) => (WorkerState::Active, None),
                (None, false) => (WorkerState::Draining, None),
            };
            self.set_state(now, id, state, deferred_fault);
        }
        // A move discards the worker's accumulators. Their repetition would delay a sealed round, and makes the range that
        // it has left look the busiest.
        let may_balance = self.aggregation.evaluation.is_settled(now, open_round, ADJUSTMENT_INTERVAL);
        let workers = &mut self.membership.workers;
        for id in self.assigner.assign_workers(now, workers, (self.party, &self.policy), parameters, may_balance) {
            self.discard_work(now, id);
            self.membership.workers.get_mut(&id).expect("the worker is registered").load.loaded_version = None;
        }
        let requirement = self.assigner.get_requirement(parameters);
        for worker in self.membership.workers.values_mut() {
            if is_synchronized && worker.load.memory_bytes.is_some_and(|bytes| bytes < requirement.byte_count) {
                worker.send_now(WorkerCommand::RequireMemory(requirement));
            }
        }
        if let Some(directory) = self.membership.refresh_directory(now) {
            self.membership.broadcast_command(WorkerCommand::SetDirectory(directory));
        }
    }

    /// Returns the cordons of `candidates` that leave the required workers active. It also omits those of recovered workers,
    /// the least harmful first, if that gives `copy_count` active workers with disk space.
    fn select_enforced_cordons(&self, now: Duration, candidates: &BTreeSet<WorkerId>) -> BTreeSet<WorkerId> {
        let mut enforced = self.health.select_cordons(candidates, self.count_required_workers());
        let has_space = |id: &&WorkerId| self.membership.workers[*id].load.has_space;
        let missing_count =
            self.policy.copy_count.saturating_sub(candidates.difference(&enforced).filter(has_space).count());
        let mut recovered =
            Vec::from_iter(self.health.list_recovered(now).intersection(&enforced).filter(has_space).copied());
        recovered.sort_by_key(|id| std::cmp::Reverse(self.health.get_fault(*id)));
        for id in recovered.get(..missing_count).unwrap_or_default() {
            enforced.remove(id);
        }
        enforced
    }

    fn set_state(&mut self, now: Duration, id: WorkerId, state: WorkerState, deferred_fault: Option<Fault>) {
        let worker = self.membership.workers.get_mut(&id).expect("the worker is registered");
        let previous_fault = std::mem::replace(&mut worker.deferred_fault, deferred_fault);
        let previous_state = std::mem::replace(&mut worker.state, state);
        if previous_state == WorkerState::Active && state != WorkerState::Active {
            self.discard_work(now, id);
        }
        if state != previous_state {
            if let Some(period) = self.health.get_cordon_period(now, id) {
                self.membership.send_now(id, WorkerCommand::SetCordonPeriod(period));
            }
            self.last_scan = None;
            self.add_notice(id, Notice::StateChanged(state));
        }
        if let Some(fault) = deferred_fault.filter(|_| deferred_fault != previous_fault) {
            self.add_notice(id, Notice::CordonDeferred(fault));
        }
    }

    /// Gives the work of the worker `id` to others, because it is no longer active or has another range.
    fn discard_work(&mut self, now: Duration, id: WorkerId) {
        let worker = self.membership.workers.get_mut(&id).expect("the worker is registered");
        worker.tasks.clear();
        worker.send_now(WorkerCommand::DiscardWork);
        self.aggregation.remove_worker(now, id, &mut self.membership);
    }

    /// Returns the active workers that the copies of a blob, and the ranges, need.
    fn count_required_workers(&self) -> usize {
        self.policy.copy_count.max(self.assigner.count_required_workers())
    }

    pub(super) fn add_notice(&mut self, id: WorkerId, notice: Notice) {
        self.notices.extend(self.membership.workers.get(&id).map(|worker| (worker.info.address.clone(), notice)));
    }
}
