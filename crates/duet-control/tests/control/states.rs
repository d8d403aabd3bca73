//! How the scheduler takes a worker out of service, and returns it.

use duet_control::{AddressInUse, Event, Fault, Registration, WorkerCommand, WorkerState};
use duet_protocol::Round;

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
