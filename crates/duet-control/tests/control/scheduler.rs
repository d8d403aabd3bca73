//! The scheduler's decisions, with workers whose every report the test controls.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_control::aggregation::{
    AccumulatorReport, AggregationCommand, AggregationEvent, MultisetHash, PassId, UploadSet,
};
use duet_control::{
    Conditions, Event, Notice, RangeId, Registration, Scheduler, Session, Task, WorkerCommand, WorkerId, WorkerInfo,
    WorkerLoad,
};
use duet_ledger::{BlobId, BlockBody, Policy};
use duet_protocol::http::ErrorCode;
use duet_protocol::{Party, Round, Secret, Version};

use crate::fixture::{Keys, LedgerPair, create_digest, create_upload};

pub const MULTISET_KEY: Secret = Secret([1; 32]);
pub const STEP_MS: u64 = 100;
/// Longer than every delay of the scheduler, and shorter than `worker_timeout`.
pub const SETTLING_MS: u64 = 3000;

/// Each command, with the number of the worker that received it.
pub type Commands = Vec<(u64, WorkerCommand)>;

pub fn create_registration(number: u64) -> Registration {
    let info = WorkerInfo { address: format!("worker-{number}"), ..WorkerInfo::default() };
    Registration {
        session: Session { worker: info.get_id(), nonce: 0 },
        info,
        incarnation: 0,
        cordon: None,
        cordon_period: None,
        role: Default::default(),
        range: Default::default(),
        load: WorkerLoad { has_space: true, ..WorkerLoad::default() },
        blobs: Vec::new(),
        accumulators: Vec::new(),
    }
}

pub struct Harness {
    pub pair: LedgerPair,
    pub scheduler: Scheduler,
    pub conditions: Conditions,
    pub now: Duration,
    /// The workers that report on every step.
    pub workers: BTreeMap<u64, Registration>,
    /// The address in each notice of a wrong result.
    pub wrong_workers: Vec<String>,
}

impl Harness {
    /// Starts with version 0 and a sealed round of `batch_count` batches, each with 32 uploads.
    pub fn new(batch_count: u32) -> Self {
        let mut pair = LedgerPair::with_initial_version(32 * batch_count.max(1));
        let uploads: Vec<_> = (0..32 * batch_count).map(|number| create_upload(number.into(), 0)).collect();
        uploads.chunks(32).for_each(|uploads| _ = pair.submit_uploads(uploads));
        let scheduler = Scheduler::new(Party::Leader, pair.policy.clone(), MULTISET_KEY, Duration::ZERO);
        Self {
            pair,
            scheduler,
            conditions: Conditions { is_synchronized: true, ..Conditions::default() },
            now: Duration::ZERO,
            workers: BTreeMap::new(),
            wrong_workers: Vec::new(),
        }
    }

    /// Registers a worker that stores every required blob, and returns the rounds that it must discard.
    pub fn add_holder(&mut self, number: u64, evaluated: &[u32]) -> Vec<Round> {
        let accumulator = AccumulatorReport { round: Round(0), evaluated: evaluated.to_vec(), pending: Vec::new() };
        let accumulators = if evaluated.is_empty() { Vec::new() } else { vec![accumulator] };
        let blobs = self.pair.get_chain().list_required_blobs().collect();
        self.add_worker(number, Registration { blobs, accumulators, ..create_registration(number) })
    }

    pub fn add_worker(&mut self, number: u64, registration: Registration) -> Vec<Round> {
        self.workers.insert(number, registration.clone());
        self.scheduler.handle_registration(self.now, self.pair.get_chain(), registration).unwrap().discarded_rounds
    }

    pub fn report_events(&mut self, number: u64, events: Vec<Event>) {
        let Registration { session, load, .. } = self.workers[&number];
        self.scheduler.handle_report(self.now, session, load, events).unwrap();
    }

    pub fn report_event(&mut self, number: u64, event: AggregationEvent) {
        self.report_events(number, vec![Event::Aggregation(event)]);
    }

    pub fn hash_first_round(&self) -> MultisetHash {
        let batches = self.pair.get_chain().get_batches()[&Round(0)].iter();
        MultisetHash::from_uploads(&MULTISET_KEY, batches.map(|batch| UploadSet::from(&**batch)))
    }

    pub fn run_for(&mut self, duration_ms: u64) -> Commands {
        let mut commands = Vec::new();
        for _ in 0..duration_ms / STEP_MS {
            self.now += Duration::from_millis(STEP_MS);
            let notices = self.scheduler.step(self.now, self.pair.get_chain(), &self.conditions).into_iter();
            self.wrong_workers
                .extend(notices.filter(|(_, notice)| *notice == Notice::WrongResult).map(|(address, _)| address));
            for (&number, &Registration { session, load, .. }) in &self.workers {
                self.scheduler.handle_report(self.now, session, load, Vec::new()).unwrap();
                commands.extend(
                    self.scheduler
                        .poll_commands(self.now, session)
                        .unwrap()
                        .into_iter()
                        .map(|command| (number, command)),
                );
            }
        }
        for (number, command) in &commands {
            if let WorkerCommand::SetCordonPeriod(period) = command {
                self.workers.get_mut(number).unwrap().cordon_period = Some(*period);
            }
        }
        commands
    }
}

pub fn list_assignments(commands: &Commands) -> Vec<(u64, u32)> {
    let get_assignment = |(number, command): &(u64, WorkerCommand)| match command {
        WorkerCommand::Aggregate(AggregationCommand::Evaluate(assignment)) => Some((*number, assignment.batch_index)),
        _ => None,
    };
    commands.iter().filter_map(get_assignment).collect()
}

pub fn list_restores(commands: &Commands) -> Vec<(u64, BlobId)> {
    let get_restore = |(number, command): &(u64, WorkerCommand)| {
        if let WorkerCommand::Run(Task::Restore(blob)) = command { Some((*number, *blob)) } else { None }
    };
    commands.iter().filter_map(get_restore).collect()
}

pub fn list_builds(commands: &Commands) -> Vec<(u64, Task)> {
    let get_build = |(number, command): &(u64, WorkerCommand)| match command {
        WorkerCommand::Run(task @ Task::Build { .. }) => Some((*number, *task)),
        _ => None,
    };
    commands.iter().filter_map(get_build).collect()
}

/// Returns the workers of the first pass in the last plan, if that pass has ended.
pub fn find_plan_members(commands: &Commands) -> Option<BTreeSet<WorkerId>> {
    let plan = commands.iter().rev().find_map(|(_, command)| match command {
        WorkerCommand::SetPlan(plan) => Some(plan),
        _ => None,
    })?;
    let pass = PassId::First(RangeId::WHOLE);
    let sources = plan.sources.get(&pass).filter(|_| !plan.running_passes.contains(&pass))?;
    Some(sources.iter().map(|source| source.worker).collect())
}

pub fn get_ids(numbers: &[u64]) -> Option<BTreeSet<WorkerId>> {
    Some(numbers.iter().map(|number| create_registration(*number).session.worker).collect())
}

#[test]
fn a_queue_is_bounded_and_the_builds_start_once_every_batch_is_assigned() {
    let mut harness = Harness::new(5);
    harness.add_holder(0, &[]);
    let commands = harness.run_for(SETTLING_MS);
    assert_eq!((list_assignments(&commands), list_builds(&commands).len()), (vec![(0, 0), (0, 1), (0, 2), (0, 3)], 0));
    harness.report_events(
        0,
        (0..4).map(|index| Event::Aggregation(AggregationEvent::Evaluated(Round(0), index))).collect(),
    );
    let commands = harness.run_for(SETTLING_MS);
    assert_eq!((list_assignments(&commands), find_plan_members(&commands)), (vec![(0, 4)], None));
    assert_eq!(list_builds(&commands).len(), 2);
    assert_eq!(harness.scheduler.get_progress(harness.pair.get_chain()).backlog_upload_count, 32);
    harness.report_events(0, vec![Event::Aggregation(AggregationEvent::Evaluated(Round(0), 4))]);
    let commands = harness.run_for(STEP_MS);
    assert_eq!((find_plan_members(&commands), list_builds(&commands).len()), (get_ids(&[0]), 0));
}

#[test]
fn the_batches_of_a_voided_block_are_replaced_after_an_adoption() {
    for upload_count in [0, 2] {
        let mut harness = Harness::new(0);
        harness.pair.submit_uploads(&[create_upload(100, 0)]);
        assert_eq!(harness.add_holder(0, &[0]), []);
        harness.run_for(SETTLING_MS);
        // The longer chain has an empty block in place of that upload's.
        harness.pair = Harness::new(0).pair;
        // This submission is not committed, and gives the later ones other segments than the voided one.
        harness.pair.create_submission(&[]);
        (0..2).for_each(|_| _ = harness.pair.commit_block(harness.pair.create_body()));
        (0..upload_count).for_each(|number| _ = harness.pair.submit_uploads(&[create_upload(number, 0)]));
        harness.pair.commit_block(BlockBody { seal: Some(Round(0)), ..harness.pair.create_body() });
        let commands = harness.run_for(SETTLING_MS);
        let is_discarded = commands.iter().any(|(_, command)| {
            matches!(command, WorkerCommand::Aggregate(AggregationCommand::DiscardAccumulator(Round(0))))
        });
        assert!(is_discarded, "the accumulator is kept with upload_count={upload_count}");
        assert_eq!(list_assignments(&commands), [(0, 0), (0, 1)][..upload_count as usize]);
    }
}

#[test]
fn a_batch_goes_to_a_holder_and_is_stolen_only_when_the_holders_are_busy() {
    let mut harness = Harness::new(5);
    harness.add_holder(0, &[]);
    harness.add_worker(1, create_registration(1));
    assert_eq!(list_assignments(&harness.run_for(SETTLING_MS)), [(0, 0), (0, 1), (0, 2), (0, 3), (1, 4)]);
}

#[test]
fn a_worker_that_awaits_a_full_pass_of_the_open_round_takes_a_sealed_batch_without_copies() {
    let mut harness = Harness::new(2);
    harness.pair.submit_uploads(&Vec::from_iter((100..163).map(|number| create_upload(number, 0))));
    let accumulators = vec![
        AccumulatorReport { round: Round(0), evaluated: vec![0], pending: Vec::new() },
        AccumulatorReport { round: Round(1), evaluated: Vec::new(), pending: vec![0] },
    ];
    assert_eq!(harness.add_worker(0, Registration { accumulators, ..create_registration(0) }), []);
    assert_eq!(list_assignments(&harness.run_for(SETTLING_MS)), [(0, 1)]);
}

#[test]
fn a_failed_batch_is_retried_and_another_workers_report_is_ignored() {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[]);
    harness.add_worker(1, create_registration(1));
    assert_eq!(list_assignments(&harness.run_for(SETTLING_MS)), [(0, 0)]);
    harness.report_events(
        1,
        vec![
            Event::Aggregation(AggregationEvent::Evaluated(Round(0), 0)),
            Event::Aggregation(AggregationEvent::EvaluationFailed(Round(0), 0)),
        ],
    );
    let commands = harness.run_for(SETTLING_MS);
    assert_eq!((list_assignments(&commands), find_plan_members(&commands)), (Vec::new(), None));
    harness.report_events(0, vec![Event::Aggregation(AggregationEvent::EvaluationFailed(Round(0), 0))]);
    assert_eq!(list_assignments(&harness.run_for(900)), []);
    assert_eq!(list_assignments(&harness.run_for(STEP_MS)), [(0, 0)]);
}

#[test]
fn a_new_primary_adopts_disjoint_accumulators_and_discards_overlapping_ones() {
    let mut harness = Harness::new(3);
    assert_eq!(harness.add_holder(0, &[0, 1]), []);
    let mut commands = harness.run_for(1000);
    assert_eq!(harness.add_holder(1, &[1, 2]), [Round(0)]);
    assert_eq!(harness.add_holder(2, &[2, 3]), [Round(0)]);
    assert_eq!(harness.add_holder(3, &[2]), []);
    commands.extend(harness.run_for(SETTLING_MS));
    assert_eq!((list_assignments(&commands), list_restores(&commands)), (Vec::new(), Vec::new()));
    assert_eq!(find_plan_members(&commands), get_ids(&[0, 3]));
}

#[test]
fn an_accumulator_keeps_its_pending_batches_unless_it_names_one_twice() {
    let mut harness = Harness::new(2);
    let mut register = |evaluated: &[u32], pending: &[u32]| {
        let report = AccumulatorReport { round: Round(0), evaluated: evaluated.to_vec(), pending: pending.to_vec() };
        harness.add_worker(0, Registration { accumulators: vec![report], ..create_registration(0) })
    };
    assert_eq!(register(&[0, 0], &[]), [Round(0)]);
    assert_eq!(register(&[0], &[0]), [Round(0)]);
    assert_eq!(register(&[0], &[1]), []);
    let commands = harness.run_for(SETTLING_MS);
    assert_eq!((list_assignments(&commands), find_plan_members(&commands)), (Vec::new(), None));
    harness.report_events(0, vec![Event::Aggregation(AggregationEvent::Evaluated(Round(0), 1))]);
    assert_eq!(find_plan_members(&harness.run_for(STEP_MS)), get_ids(&[0]));
}

#[test]
fn a_silent_worker_loses_its_batches_and_its_session() {
    let mut harness = Harness::new(2);
    harness.add_holder(0, &[0]);
    harness.add_holder(1, &[1]);
    assert_eq!(find_plan_members(&harness.run_for(SETTLING_MS)), get_ids(&[0, 1]));
    let silent = harness.workers.remove(&1).unwrap();
    assert_eq!(list_assignments(&harness.run_for(3900)), []);
    assert_eq!(list_assignments(&harness.run_for(STEP_MS)), [(0, 1)]);
    assert!(harness.scheduler.handle_report(harness.now, silent.session, silent.load, Vec::new()).is_err());
    assert_eq!(harness.add_holder(1, &[1]), [Round(0)]);
    harness.report_events(0, vec![Event::Aggregation(AggregationEvent::Evaluated(Round(0), 1))]);
    assert_eq!(find_plan_members(&harness.run_for(STEP_MS)), get_ids(&[0]));
}

#[test]
fn a_registration_replaces_the_earlier_session_and_its_inventory() {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[0]);
    harness.run_for(SETTLING_MS);
    let earlier = harness.workers[&0].clone();
    harness.add_worker(0, Registration { session: Session { nonce: 1, ..earlier.session }, ..create_registration(0) });
    assert!(harness.scheduler.poll_commands(harness.now, earlier.session).is_err());
    assert!(earlier.blobs.iter().all(|blob| harness.scheduler.locate_blob(blob).is_empty()));
    let commands = harness.run_for(SETTLING_MS);
    assert_eq!(list_assignments(&commands), [(0, 0)]);
    assert!(commands.iter().any(|(_, command)| matches!(command, WorkerCommand::LoadModel(_))));
}

#[test]
fn an_accumulator_is_verified_again_after_its_worker_discards_it() {
    let mut harness = Harness::new(3);
    let list_verifications = |commands: Commands| -> Vec<_> {
        let get_verification = |(number, command)| match command {
            WorkerCommand::Aggregate(AggregationCommand::VerifyAccumulator(Round(0), hash)) => Some((number, hash)),
            _ => None,
        };
        commands.into_iter().filter_map(get_verification).collect()
    };
    let expected = harness.hash_first_round();
    harness.add_holder(0, &[0, 1, 2]);
    assert_eq!(list_verifications(harness.run_for(SETTLING_MS)), [(0, expected)]);
    harness.report_event(0, AggregationEvent::AccumulatorLost(Round(0)));
    for index in 0..3 {
        assert_eq!(list_verifications(harness.run_for(STEP_MS)), []);
        harness.report_events(0, vec![Event::Aggregation(AggregationEvent::Evaluated(Round(0), index))]);
    }
    assert_eq!(list_verifications(harness.run_for(SETTLING_MS)), [(0, expected)]);
}

#[test]
fn a_failed_build_moves_to_another_worker() {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[0]);
    harness.add_holder(1, &[]);
    let (owner, task) = list_builds(&harness.run_for(SETTLING_MS))[0];
    assert_eq!(list_builds(&harness.run_for(SETTLING_MS)), []);
    harness.report_events(owner, vec![Event::TaskEnded(task)]);
    assert_eq!(list_builds(&harness.run_for(STEP_MS)), [(1 - owner, task)]);
}

#[test]
fn a_copy_is_restored_to_a_worker_with_space_in_another_zone() {
    let mut harness = Harness::new(0);
    let blobs: Vec<_> = harness.pair.get_chain().list_required_blobs().collect();
    for (number, zone, has_space) in [(0, "east", true), (1, "east", true), (2, "west", false), (3, "west", true)] {
        let mut registration = create_registration(number);
        (registration.info.zone, registration.load.has_space) = (zone.into(), has_space);
        registration.blobs = if number == 0 { blobs.clone() } else { Vec::new() };
        harness.add_worker(number, registration);
    }
    assert_eq!(list_restores(&harness.run_for(2 * SETTLING_MS)), [(3, blobs[0]), (3, blobs[1])]);
}

#[test]
fn a_damaged_copy_is_located_and_replaced_and_deleted_only_as_garbage() {
    let mut harness = Harness::new(0);
    let required = harness.pair.get_chain().list_required_blobs().next().unwrap();
    let garbage = BlobId::Shard { version: Version(0), index: 0, hash: create_digest(999) };
    (0..2).for_each(|number| _ = harness.add_holder(number, &[]));
    (2..6).for_each(|number| _ = harness.add_worker(number, create_registration(number)));
    (0..2).for_each(|number| harness.report_events(number, vec![Event::Damaged(required)]));
    harness.report_events(2, vec![Event::Damaged(garbage)]);
    let commands = harness.run_for(2 * SETTLING_MS);
    assert_eq!(harness.scheduler.locate_blob(&required).len(), 2);
    assert_eq!(list_restores(&commands), [(0, required), (1, required)]);
    let get_deletion = |(number, command): &(u64, WorkerCommand)| {
        if let WorkerCommand::Delete(blob) = command { Some((*number, *blob)) } else { None }
    };
    assert_eq!(commands.iter().filter_map(get_deletion).collect::<Vec<_>>(), [(2, garbage)]);
}

#[test]
fn a_blob_without_any_copy_is_restored_without_delay() {
    let list_blobs =
        |commands: &Commands| list_restores(commands).into_iter().map(|(_, blob)| blob).collect::<BTreeSet<_>>();
    let add_empty_workers =
        |harness: &mut Harness| (0..2).for_each(|number| _ = harness.add_worker(number, create_registration(number)));

    let mut harness = Harness::new(1);
    let required_blobs: BTreeSet<_> = harness.pair.get_chain().list_required_blobs().collect();
    add_empty_workers(&mut harness);
    assert_eq!(list_blobs(&harness.run_for(2000)), required_blobs, "a new primary finds no copy");

    let mut harness = Harness::new(1);
    (0..2).for_each(|number| _ = harness.add_holder(number, &[]));
    assert_eq!(list_restores(&harness.run_for(SETTLING_MS)), []);
    add_empty_workers(&mut harness);
    assert_eq!(list_blobs(&harness.run_for(500)), required_blobs, "both holders return with empty disks");
}

#[test]
fn uploads_are_refused_until_an_operator_that_lost_every_disk_has_caught_up() {
    let is_refusing_after = |stored_count: usize, duration_ms| {
        let mut harness = Harness::new(1);
        let blobs: Vec<_> = harness.pair.get_chain().list_required_blobs().collect();
        harness.add_worker(0, create_registration(0));
        harness.run_for(SETTLING_MS);
        harness.report_events(0, blobs.into_iter().take(stored_count).map(Event::Stored).collect());
        harness.run_for(duration_ms);
        harness.scheduler.get_status().unwrap().refusal.is_some()
    };
    assert!(!is_refusing_after(usize::MAX, 500));
    // The list and both shards are stored, and the segment is not.
    assert!(is_refusing_after(3, 9000));
    assert!(!is_refusing_after(3, 11_000));
    assert!(is_refusing_after(0, 30_000));
}

#[test]
fn a_worker_is_drained_once_its_copies_are_elsewhere_without_waiting_for_a_publication() {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[0]);
    harness.add_holder(1, &[]);
    harness.add_worker(2, create_registration(2));
    harness.conditions.draining_addresses.insert("worker-0".into());
    let is_drained = |harness: &Harness| harness.scheduler.list_workers().iter().any(|worker| worker.is_drained);
    let commands = harness.run_for(2 * SETTLING_MS);
    assert!(commands.iter().any(|command| matches!(command, (0, WorkerCommand::DiscardWork))));
    assert_eq!(list_assignments(&commands), [(1, 0)]);
    assert!(!is_drained(&harness), "the copies are needed");
    let restores = list_restores(&commands);
    assert_eq!(restores, Vec::from_iter(harness.workers[&0].blobs.iter().map(|blob| (2, *blob))));
    harness.report_events(2, restores.iter().map(|(_, blob)| Event::Stored(*blob)).collect());
    harness.run_for(SETTLING_MS);
    assert!(is_drained(&harness));
}

#[test]
fn a_segment_is_deleted_from_every_holder_after_its_publication() {
    let mut harness = Harness::new(1);
    (0..2).for_each(|number| _ = harness.add_holder(number, &[]));
    let segment = BlobId::Segment(harness.pair.get_chain().get_batches()[&Round(0)][0].segment);
    let list_deletions = |commands: Commands| -> Vec<_> {
        let get_deletion =
            |(number, command)| if let WorkerCommand::Delete(blob) = command { Some((number, blob)) } else { None };
        commands.into_iter().filter_map(get_deletion).collect()
    };
    assert_eq!(list_deletions(harness.run_for(SETTLING_MS)), []);
    harness.pair.publish_version();
    assert_eq!(list_deletions(harness.run_for(SETTLING_MS)), [(0, segment), (1, segment)]);
}

#[test]
fn the_status_names_the_refusal_and_the_version_that_both_operators_have_loaded() {
    let mut harness = Harness::new(1);
    let load = WorkerLoad { loaded_version: Some(Version(5)), ..WorkerLoad::default() };
    harness.add_worker(0, Registration { load, ..create_registration(0) });
    let get_status = |harness: &mut Harness| {
        harness.run_for(STEP_MS);
        let status = harness.scheduler.get_status().unwrap();
        (status.refusal.as_ref().map(|(code, _)| *code), status.serving_version)
    };
    assert_eq!(get_status(&mut harness), (None, None));
    harness.pair.fill_round();
    harness.conditions.peer_loaded_version = Some(Version(4));
    assert_eq!(get_status(&mut harness), (Some(ErrorCode::Overloaded), Some(Version(4))));
    harness.conditions.peer_loaded_version = Some(Version(6));
    harness.conditions.unavailability = Some("the other operator is unreachable");
    assert_eq!(get_status(&mut harness), (Some(ErrorCode::Unavailable), Some(Version(5))));
}

#[test]
fn the_status_defers_sessions_until_the_uploads_of_all_workers_are_due() {
    let mut harness = Harness::new(0);
    let policy = Policy { round_interval: Duration::from_secs(20), ..harness.pair.policy.clone() };
    harness.scheduler = Scheduler::new(Party::Leader, policy, MULTISET_KEY, Duration::ZERO);
    harness.run_for(6000);
    let is_ahead_after = |harness: &mut Harness, duration_ms| {
        harness.run_for(duration_ms);
        harness.scheduler.get_status().unwrap().is_ahead_of_schedule
    };
    assert!(!is_ahead_after(&mut harness, STEP_MS));
    harness.pair.fill_round();
    // A round's 20 s, less the credit of a lull and the permitted lead of 5 s each.
    assert_eq!([9000, 2000].map(|duration_ms| is_ahead_after(&mut harness, duration_ms)), [true, false]);
}

#[test]
fn weights_follow_the_evaluation_rate_within_bounds() {
    let mut harness = Harness::new(0);
    let rates = [1, 500, 1000, 1000, 1500, u32::MAX, 0];
    for (number, uploads_per_second) in (0..).zip(rates) {
        let load = WorkerLoad { uploads_per_second, ..WorkerLoad::default() };
        harness.add_worker(number, Registration { load, ..create_registration(number) });
    }
    harness.run_for(SETTLING_MS);
    let directory = harness.scheduler.get_directory();
    let weights = harness.workers.values().map(|worker| directory.get_member(worker.session.worker).unwrap().weight);
    assert_eq!(weights.collect::<Vec<_>>(), [8, 16, 32, 32, 48, 64, 32]);
}

#[test]
fn old_lists_are_repaired_in_the_background_and_a_drain_waits_for_them() {
    const VERSION_COUNT: u64 = 6200;
    let mut harness = Harness::new(0);
    harness.pair = LedgerPair::new(Keys::new(1, 2), Policy::new(1));
    for version in 0..VERSION_COUNT {
        let submissions = vec![harness.pair.create_submission(&[create_upload(version, version)])];
        let publication = harness.pair.create_publication();
        harness.pair.commit_block(BlockBody { publication, submissions, ..harness.pair.create_body() });
    }
    let required: Vec<BlobId> = harness.pair.get_chain().list_required_blobs().collect();
    // Worker 0 holds one of the two copies of a list in each of the two older windows.
    let is_rare = |blob: &BlobId| matches!(blob, BlobId::List { round: Round(5 | 3000), .. });
    for (number, filter) in [(0, Some(true)), (1, None), (2, Some(false))] {
        let blobs = required.iter().copied().filter(|blob| filter.is_none_or(|value| is_rare(blob) == value)).collect();
        harness.add_worker(number, Registration { blobs, ..create_registration(number) });
    }
    let commands = harness.run_for(5000);
    assert!(!commands.iter().any(|(_, command)| matches!(command, WorkerCommand::Delete(_))));
    assert_eq!(list_restores(&commands), []);

    harness.conditions.draining_addresses.insert("worker-0".into());
    let is_drained = |harness: &Harness| harness.scheduler.list_workers().iter().any(|worker| worker.is_drained);
    let mut restored = Vec::new();
    for _ in 0..20_000 / STEP_MS {
        for (number, blob) in list_restores(&harness.run_for(STEP_MS)) {
            assert!(!is_drained(&harness));
            harness.report_events(number, vec![Event::Stored(blob), Event::TaskEnded(Task::Restore(blob))]);
            restored.push((number, blob));
        }
        assert!(restored.len() == 2 || !is_drained(&harness));
    }
    assert!(restored.len() == 2 && restored.iter().all(|(number, blob)| *number == 2 && is_rare(blob)), "{restored:?}");
    assert!(is_drained(&harness));
    assert_eq!(harness.scheduler.get_progress(harness.pair.get_chain()).underreplicated_blob_count, 0);
}
