//! How the scheduler takes a worker out of service, and returns it.

use duet_control::{AddressInUse, Event, Fault, Registration, Scheduler, WorkerCommand, WorkerState};
use duet_protocol::{Party, Round};

use crate::scheduler::{
    Harness, SETTLING_MS, STEP_MS, create_registration, find_plan_members, get_ids, list_assignments, list_restores,
};

#[test]
fn a_cordoned_worker_loses_its_work_and_its_copies_are_restored_until_it_is_needed() {
    let mut harness = Harness::new(1);
    harness.add_holder(0, &[0]);
    harness.add_holder(1, &[]);
    harness.add_worker(2, create_registration(2));
    assert_eq!(find_plan_members(&harness.run_for(SETTLING_MS)), get_ids(&[0]));
    let sick = harness.workers.get_mut(&0).unwrap();
    sick.load.disk_time_ms = 5000;
    let (id, blobs) = (sick.session.worker, sick.blobs.clone());
    let get_state = |harness: &Harness| harness.scheduler.get_directory().get_member(id).unwrap().state;

    let commands = harness.run_for(2 * SETTLING_MS);
    assert_eq!(get_state(&harness), WorkerState::Cordoned(Fault::SlowDisk));
    assert!(commands.iter().any(|command| matches!(command, (0, WorkerCommand::DiscardWork))));
    assert_eq!(list_assignments(&commands), [(1, 0)]);
    assert_eq!(list_restores(&commands), Vec::from_iter(blobs.iter().map(|blob| (2, *blob))));
    assert_eq!(harness.add_holder(0, &[0]), [Round(0)]);
    harness.workers.get_mut(&0).unwrap().load.disk_time_ms = 5000;

    harness.workers.remove(&2);
    harness.run_for(2 * SETTLING_MS);
    assert_eq!(get_state(&harness), WorkerState::Active);
    assert_eq!(
        Vec::from_iter(harness.scheduler.list_workers().iter().filter_map(|worker| worker.deferred_fault)),
        [Fault::SlowDisk]
    );
}

#[test]
fn a_new_primary_keeps_a_cordon_until_the_worker_passes_a_probe() {
    let mut harness = Harness::new(0);
    (0..2).for_each(|number| _ = harness.add_holder(number, &[]));
    harness.add_worker(2, Registration { cordon: Some(Fault::Unreachable), ..create_registration(2) });
    harness.run_for(10 * SETTLING_MS);
    assert_eq!(harness.scheduler.get_directory().list_active().len(), 2);
    harness.report_events(2, vec![Event::ProbePassed]);
    harness.run_for(STEP_MS);
    assert_eq!(harness.scheduler.get_directory().list_active().len(), 3);
}

/// Returns the numbers of the active workers.
fn list_active_numbers(harness: &Harness) -> Vec<u64> {
    let directory = harness.scheduler.get_directory();
    let is_active =
        |registration: &Registration| directory.get_member(registration.session.worker).unwrap().is_active();
    harness.workers.iter().filter(|(_, registration)| is_active(registration)).map(|(number, _)| *number).collect()
}

/// Runs for `seconds`, in each of which every worker reports a failed disk if it is in `failing`, and otherwise a probe.
fn run_with_failing_disks(harness: &mut Harness, failing: &[u64], seconds: u32) {
    for _ in 0..seconds {
        for (number, registration) in harness.workers.clone() {
            let fault = Event::Fault(registration.session.worker, Fault::DiskFailed);
            harness.report_events(number, vec![if failing.contains(&number) { fault } else { Event::ProbePassed }]);
        }
        harness.run_for(1000);
    }
}

/// Returns three workers, of which the first has just begun its fifth cordon, of 64 s.
fn start_long_cordon() -> Harness {
    let mut harness = Harness::new(0);
    (0..3).for_each(|number| _ = harness.add_holder(number, &[]));
    for _ in 0..5 {
        run_with_failing_disks(&mut harness, &[], 40);
        run_with_failing_disks(&mut harness, &[0], 4);
    }
    harness
}

#[test]
fn a_repaired_worker_returns_early_to_replace_a_broken_one() {
    let mut harness = start_long_cordon();
    run_with_failing_disks(&mut harness, &[], 10);
    assert_eq!(list_active_numbers(&harness), [1, 2]);
    run_with_failing_disks(&mut harness, &[1], 4);
    assert_eq!(list_active_numbers(&harness), [0, 2]);
}

#[test]
fn the_fault_of_a_worker_that_stays_active_ends_with_its_evidence() {
    let mut harness = Harness::new(0);
    (0..2).for_each(|number| _ = harness.add_holder(number, &[]));
    let list_faults = |harness: &Harness| {
        Vec::from_iter(harness.scheduler.list_workers().iter().filter_map(|worker| worker.deferred_fault))
    };
    run_with_failing_disks(&mut harness, &[0], 20);
    assert_eq!(list_faults(&harness), [Fault::DiskFailed]);
    harness.run_for(2 * SETTLING_MS);
    assert_eq!(list_faults(&harness), []);
}

#[test]
fn a_second_wrong_check_cordons_a_worker_although_wrong_passes_for_one_version_count_once() {
    let mut harness = Harness::new(0);
    (0..4).for_each(|number| _ = harness.add_holder(number, &[]));
    let [checker, evaluator] = [0, 1].map(|number| harness.workers[&number].session.worker);
    for expected in [&[0, 1, 2, 3][..], &[1, 2, 3]] {
        harness.report_events(2, vec![Event::WrongCheck(checker), Event::Fault(evaluator, Fault::WrongResult)]);
        harness.run_for(SETTLING_MS);
        assert_eq!(list_active_numbers(&harness), expected);
    }
}

#[test]
fn a_second_process_gets_an_address_only_after_the_first_has_disconnected() {
    let mut harness = Harness::new(0);
    harness.add_holder(0, &[]);
    let register_second = |harness: &mut Harness| {
        let registration = Registration { incarnation: 1, ..create_registration(0) };
        harness.scheduler.handle_registration(harness.now, harness.pair.get_chain(), registration).err()
    };
    assert_eq!(register_second(&mut harness), Some(AddressInUse("worker-0".into())));
    harness.scheduler.handle_disconnect(harness.now, harness.workers[&0].session);
    assert_eq!(register_second(&mut harness), None);
}

#[test]
fn a_new_primary_takes_an_absent_worker_for_stopped_only_after_a_session_timeout() {
    let mut harness = Harness::new(0);
    let has_stopped = |harness: &Harness| {
        [0, 1].map(|number| harness.scheduler.has_worker_stopped(harness.now, &format!("worker-{number}")))
    };
    harness.run_for(SETTLING_MS);
    assert_eq!(has_stopped(&harness), [false, false]);
    harness.add_holder(0, &[]);
    harness.run_for(SETTLING_MS);
    assert_eq!(has_stopped(&harness), [false, true]);
}

#[test]
fn a_new_primary_keeps_the_duration_of_a_repeated_cordon() {
    let mut harness = start_long_cordon();
    let directory = harness.scheduler.get_directory().clone();
    harness.scheduler =
        Scheduler::new(Party::Leader, harness.pair.policy.clone(), crate::scheduler::MULTISET_KEY, harness.now);
    for (number, registration) in harness.workers.clone() {
        let cordon = directory.get_member(registration.session.worker).unwrap().state.get_fault();
        harness.add_worker(number, Registration { cordon, ..registration });
    }
    run_with_failing_disks(&mut harness, &[], 3);
    assert_eq!(list_active_numbers(&harness), [1, 2]);
    run_with_failing_disks(&mut harness, &[], 7);
    assert_eq!(list_active_numbers(&harness), [1, 2], "the cordon of 64 s has ended after 10 s");
    run_with_failing_disks(&mut harness, &[], 54);
    assert_eq!(list_active_numbers(&harness), [0, 1, 2]);
}
