//! A model of a worker: its disk, its session with the scheduler, and its calls to other workers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use duet_control::{
    AccumulatorReport, Admission, Event, ReducePlan, Registration, RoundStatus, Session, WorkerCommand,
    WorkerDirectory, WorkerId, WorkerInfo, WorkerLoad,
};
use duet_ledger::{BlobId, MultisetHash};
use duet_protocol::{Party, Round, Version};
use rand::RngExt;

use super::jobs::Job;
use super::network::{Message, Network, Node, WorkerIndex, get_other_party};
use super::phone::Attempt;
use super::world::World;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Worker {
    pub id: WorkerId,
    pub info: WorkerInfo,
    pub disk: BTreeSet<BlobId>,
    /// The disk at the last crash, to which it can be rolled back.
    pub disk_image: BTreeSet<BlobId>,
    /// The worker is dead or paused until this time.
    pub resume_time: Duration,
    pub memory: Memory,
    uploads_per_second: u32,
}

/// What a crash loses.
#[derive(Default)]
pub struct Memory {
    pub events: Vec<Event>,
    pub status: Option<Arc<RoundStatus>>,
    pub directory: Arc<WorkerDirectory>,
    pub peer_directory: Arc<WorkerDirectory>,
    pub plan: Option<Arc<ReducePlan>>,
    pub accumulators: BTreeMap<Round, Accumulator>,
    /// The shards of the two latest versions.
    pub models: BTreeMap<Version, Vec<u64>>,
    pub jobs: Vec<Job>,
    /// The uploads that are not yet in a segment.
    pub received_attempts: Vec<Attempt>,
    session: Option<(Node, Session)>,
    /// Set while a call to the primary awaits its reply.
    call_deadline: Option<Duration>,
}

#[derive(Default)]
pub struct Accumulator {
    pub evaluated: Vec<u32>,
    pub multiset_hash: MultisetHash,
    pub sum: u64,
}

impl Worker {
    pub fn new(network: &mut Network, index: WorkerIndex) -> Self {
        network.set_timer(Node::Worker(index), 0..500, Message::Tick);
        let zone = network.choose(&["", "east", "west"]).into();
        let info = WorkerInfo { address: format!("{:?}-{}", index.0, index.1), zone, ..WorkerInfo::default() };
        Self {
            id: info.get_id(),
            info,
            disk: BTreeSet::new(),
            disk_image: BTreeSet::new(),
            resume_time: Duration::ZERO,
            memory: Memory::default(),
            uploads_per_second: network.choose(&[0, 100, 1000]),
        }
    }

    fn get_load(&self) -> WorkerLoad {
        let loaded_version = self.memory.get_loaded_version();
        WorkerLoad {
            has_space: true,
            uploads_per_second: self.uploads_per_second,
            loaded_version,
            ..WorkerLoad::default()
        }
    }
}

impl Memory {
    pub fn get_loaded_version(&self) -> Option<Version> {
        self.models.keys().next_back().copied()
    }

    fn is_awaiting(&self, session: Session) -> bool {
        self.call_deadline.is_some() && self.session.is_some_and(|(_, current)| current == session)
    }

    fn list_accumulators(&self) -> Vec<AccumulatorReport> {
        let get_report = |(&round, accumulator): (&Round, &Accumulator)| {
            let pending = self.jobs.iter().filter_map(|job| match job {
                Job::Evaluate(assignment) if assignment.round == round => Some(assignment.batch_index),
                _ => None,
            });
            AccumulatorReport { round, evaluated: accumulator.evaluated.clone(), pending: pending.collect() }
        };
        self.accumulators.iter().map(get_report).collect()
    }

    fn discard_rounds(&mut self, is_discarded: impl Fn(Round) -> bool) {
        self.accumulators.retain(|round, _| !is_discarded(*round));
        self.jobs.retain(|job| !matches!(job, Job::Evaluate(assignment) if is_discarded(assignment.round)));
        self.events.retain(
            |event| !matches!(event, Event::Evaluated(round, _) | Event::EvaluationFailed(round, _) if is_discarded(*round)),
        );
    }
}

impl World {
    pub fn run_worker(&mut self, index: WorkerIndex, source: Node, message: Message) {
        if matches!(message, Message::Tick) {
            self.network.set_timer(Node::Worker(index), 20..280, Message::Tick);
        }
        if !self.is_running(index) {
            return;
        }
        let memory = &mut self.get_worker(index).memory;
        match message {
            Message::Tick => {
                self.call_primary(index);
                self.create_segment(index);
                self.run_jobs(index);
                if self.network.draw_event(self.network.rates.crash) {
                    self.crash_worker(index);
                }
            }
            Message::Admit(session, Admission { discarded_rounds }) if memory.is_awaiting(session) => {
                memory.call_deadline = None;
                memory.discard_rounds(|round| discarded_rounds.contains(&round));
                discarded_rounds.iter().for_each(|_| self.record_occurrence("discarded accumulator"));
            }
            Message::Commands(session, commands) if memory.is_awaiting(session) => {
                memory.call_deadline = None;
                memory.session = memory.session.filter(|_| commands.is_some());
                commands.into_iter().flatten().for_each(|command| self.execute_command(index, command));
            }
            Message::Admit(..) | Message::Commands(..) => {}
            Message::Upload(attempt) => memory.received_attempts.push(attempt),
            Message::Submitted(segment, result) => self.handle_submission_result(index, segment, result),
            message => unreachable!("{message:?} from {source:?} is not for a worker"),
        }
    }

    pub fn crash_worker(&mut self, index: WorkerIndex) {
        self.record_occurrence("worker crash");
        let max_downtime_ms = self.network.choose(&[300, 7000]);
        let resume_time = self.network.draw_time(0..max_downtime_ms);
        let worker = self.get_worker(index);
        (worker.memory, worker.resume_time) = (Memory::default(), resume_time);
    }

    /// Draws whether a request from `source` reaches `target`.
    pub fn can_reach(&mut self, source: Node, target: WorkerIndex) -> bool {
        self.is_running(target) && self.network.can_transmit(source, Node::Worker(target))
    }

    /// Draws whether a call that has no side effect succeeds.
    pub fn can_call(&mut self, source: WorkerIndex, target: WorkerIndex) -> bool {
        self.can_reach(Node::Worker(source), target) && self.can_reach(Node::Worker(target), source)
    }

    pub fn find_worker(&mut self, party: Party, id: WorkerId) -> WorkerIndex {
        let position = self.get_operator(party).workers.iter().position(|worker| worker.id == id);
        WorkerIndex(party, position.expect("the scheduler names only registered workers"))
    }

    /// Returns a worker of `party` that takes new work, according to the directories of `index`.
    pub fn choose_member(&mut self, index: WorkerIndex, party: Party) -> Option<WorkerIndex> {
        let memory = &self.get_worker(index).memory;
        let directory = if party == index.0 { &memory.directory } else { &memory.peer_directory };
        let ids: Vec<_> = directory.list_active().iter().map(|member| member.id).collect();
        let id = (!ids.is_empty()).then(|| self.network.choose(&ids))?;
        Some(self.find_worker(party, id))
    }

    pub fn store_blob(&mut self, index: WorkerIndex, blob: BlobId) {
        self.checker.observe_copy(index, blob);
        let worker = self.get_worker(index);
        worker.disk.insert(blob);
        worker.memory.events.push(Event::Stored(blob));
    }

    /// Stores `blob` on `index` and on one other worker, and returns whether `index` knows that both copies are durable.
    pub fn store_copies(&mut self, index: WorkerIndex, blob: BlobId) -> bool {
        self.store_blob(index, blob);
        let candidates: Vec<_> = (0..8).filter_map(|_| self.choose_member(index, index.0)).collect();
        let Some(target) = candidates.into_iter().find(|target| *target != index) else { return false };
        if !self.can_reach(Node::Worker(index), target) {
            return false;
        }
        if self.network.draw_event(10.0 * self.network.rates.crash) {
            // A power loss, before or after the write is synced.
            if self.network.draw_event(0.5) {
                self.store_blob(target, blob);
            }
            self.crash_worker(target);
            return false;
        }
        self.store_blob(target, blob);
        self.can_reach(Node::Worker(target), index)
    }

    /// Returns whether `index` can read `blob`, from its disk or from a worker that either scheduler names.
    pub fn can_read_blob(&mut self, index: WorkerIndex, blob: BlobId) -> bool {
        if self.get_worker(index).disk.contains(&blob) {
            return true;
        }
        for party in [index.0, get_other_party(index.0)] {
            let node = self.choose_primary(party);
            let holders = self.find_primary(node).map(|primary| primary.scheduler.locate_blob(&blob));
            for info in holders.unwrap_or_default() {
                let holder = self.find_worker(party, info.get_id());
                if self.can_call(index, holder) && self.get_worker(holder).disk.contains(&blob) {
                    if party != index.0 {
                        self.record_occurrence("restored from the other operator");
                    }
                    return true;
                }
            }
        }
        false
    }

    fn is_running(&self, WorkerIndex(party, index): WorkerIndex) -> bool {
        self.network.now >= self.operators[party as usize].workers[index].resume_time
    }

    /// Sends the next report or, after any failed call, a new registration.
    fn call_primary(&mut self, index: WorkerIndex) {
        let (now, nonce, primary) = (self.network.now, self.network.rng.random(), self.choose_primary(index.0));
        let worker = self.get_worker(index);
        match worker.memory.call_deadline {
            Some(deadline) if now < deadline => return,
            Some(_) => worker.memory.session = None,
            None => {}
        }
        worker.memory.call_deadline = Some(now + CALL_TIMEOUT);
        let (load, events) = (worker.get_load(), std::mem::take(&mut worker.memory.events));
        let (primary, message) = match worker.memory.session {
            Some((primary, session)) => (primary, Message::Report(session, load, events)),
            None => {
                let session = Session { worker: worker.id, nonce };
                worker.memory.session = Some((primary, session));
                let (blobs, accumulators) = (worker.disk.iter().copied().collect(), worker.memory.list_accumulators());
                (
                    primary,
                    Message::Register(Registration {
                        session,
                        info: worker.info.clone(),
                        incarnation: 0,
                        cordon: None,
                        load,
                        blobs,
                        accumulators,
                    }),
                )
            }
        };
        self.network.send(Node::Worker(index), primary, message);
    }

    fn execute_command(&mut self, index: WorkerIndex, command: WorkerCommand) {
        let Worker { memory, disk, .. } = self.get_worker(index);
        match command {
            WorkerCommand::SetStatus(status) => {
                memory.discard_rounds(|round| round.get_output_version() < status.next_version);
                memory.status = Some(status);
            }
            WorkerCommand::SetDirectory(directory) => memory.directory = directory,
            WorkerCommand::SetPeerDirectory(directory) => memory.peer_directory = directory,
            WorkerCommand::SetPlan(plan) => memory.plan = Some(plan),
            WorkerCommand::LoadModel(command) => {
                memory.jobs.retain(|job| !matches!(job, Job::Load(_)));
                memory.jobs.push(Job::Load(command));
            }
            WorkerCommand::Evaluate(assignment) => {
                memory.accumulators.entry(assignment.round).or_default();
                memory.jobs.push(Job::Evaluate(assignment));
            }
            WorkerCommand::VerifyAccumulator(round, multiset_hash) => {
                assert_eq!(memory.accumulators[&round].multiset_hash, multiset_hash)
            }
            WorkerCommand::DiscardWork => {
                memory.discard_rounds(|_| true);
                memory.jobs.retain(|job| !matches!(job, Job::Run(_)));
            }
            WorkerCommand::Run(task) => memory.jobs.push(Job::Run(task)),
            WorkerCommand::Delete(blob) => {
                disk.remove(&blob);
                self.checker.observe_deletion(blob);
            }
        }
    }
}
