//! Workers that run, but are out of service, full, or unreachable for the other operator.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use duet_control::WorkerInfo;
use duet_protocol::Party;
use duet_transport::{Role, RpcError, Side};
use futures::FutureExt;
use parking_lot::Mutex;

use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::hung_disks::{get_worker_status, run_until_condition};
use crate::publication::{PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS, set_down};
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::NodeId;

const ACK_DELAY: &str = "seconds without a new upload";
const PRIMARY_CHANGES: &str = "changes of the primary";

/// The control stops the drained workers.
#[test]
fn a_primary_that_is_cut_from_a_needed_worker_hands_over_beside_drained_workers() {
    assert_within_limit(ACK_DELAY, 10, |directory, has_trigger| {
        let (mut scenario, workers) = start_four_workers(directory);
        let addresses = workers[2..].iter().map(|worker| worker.get_address());
        scenario.world.settings[Party::Leader as usize].lock().draining_addresses.extend(addresses);
        scenario.run_for(20);
        set_down(&mut scenario, &workers[2..], !has_trigger);
        scenario.run_for(15);
        measure_handover(&mut scenario, workers[0])
    });
}

/// The control has healthy disks, so the primary does not need the worker.
#[test]
fn a_primary_that_is_cut_from_a_needed_worker_hands_over_beside_failed_disks() {
    assert_within_limit(ACK_DELAY, 10, |directory, has_trigger| {
        measure_handover_with_disks(directory, if has_trigger { DiskMode::Failing } else { DiskMode::Healthy })
    });
}

#[test]
fn a_primary_that_is_cut_from_a_needed_worker_hands_over_beside_full_disks() {
    assert_within_limit(ACK_DELAY, 10, |directory, has_trigger| {
        measure_handover_with_disks(directory, if has_trigger { DiskMode::Full } else { DiskMode::Healthy })
    });
}

/// The control stops those workers.
#[test]
fn a_round_does_not_wait_for_workers_of_the_other_operator_whose_links_are_broken() {
    assert_within_limit(PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        let mut scenario = start_with_blocked_workers(directory, 8, 6, has_trigger);
        scenario.run_for(60);
        scenario.max_publication_delay.as_secs()
    });
}

/// The control has only the election.
#[test]
fn a_new_primary_hands_over_if_no_worker_can_register() {
    assert_within_limit(ACK_DELAY, 10, |directory, has_trigger| {
        let (mut scenario, blocked_addresses) = start_with_bulk_filter(directory, 4, 4);
        let primary = force_election(&mut scenario);
        blocked_addresses.lock().extend(has_trigger.then(|| primary.get_address()));
        measure_max_upload_wait(&mut scenario)
    });
}

/// The control has only the election.
#[test]
fn a_primary_stays_if_no_worker_can_register_with_any_coordinator() {
    assert_within_limit(PRIMARY_CHANGES, 0, |directory, has_trigger| {
        let (mut scenario, blocked_addresses) = start_with_bulk_filter(directory, 4, 4);
        force_election(&mut scenario);
        let coordinators = scenario.world.topology.list_nodes(Party::Leader, Role::Coordinator);
        blocked_addresses.lock().extend(coordinators.iter().filter(|_| has_trigger).map(|id| id.get_address()));
        count_primary_changes(&mut scenario, 40, |_, _| {})
    });
}

/// The primary is cut from one worker. Of the others, one is usable, and one alternates every 3 s. In the control it stays usable.
#[test]
fn a_disk_that_fills_repeatedly_moves_the_leadership_at_most_once() {
    assert_within_limit(PRIMARY_CHANGES, 1, |directory, has_trigger| {
        let (mut scenario, workers) = start_four_workers(directory);
        scenario.set_disk_mode(&workers[3..], DiskMode::Full);
        scenario.cut_links(&[scenario.world.find_primary(Party::Leader).unwrap()], &workers[..1]);
        count_primary_changes(&mut scenario, 48, |scenario, second| {
            let is_full = has_trigger && second % 6 >= 3;
            scenario.set_disk_mode(&workers[1..2], if is_full { DiskMode::Full } else { DiskMode::Healthy });
        })
    });
}

/// As above, but the drain of the worker that the primary lacks is cancelled too.
#[test]
fn drains_that_are_cancelled_repeatedly_move_the_leadership_at_most_once() {
    assert_within_limit(PRIMARY_CHANGES, 1, |directory, has_trigger| {
        let (mut scenario, workers) = start_four_workers(directory);
        scenario.cut_links(&[scenario.world.find_primary(Party::Leader).unwrap()], &workers[..1]);
        count_primary_changes(&mut scenario, 48, |scenario, second| {
            let drained = if has_trigger { &workers[second as usize / 3 % 3..][..2] } else { &[] };
            scenario.world.settings[Party::Leader as usize].lock().draining_addresses =
                drained.iter().map(|worker| worker.get_address()).collect();
        })
    });
}

/// Returns a running scenario, and a list of the addresses to which the bulk calls of the leader's first
/// `blocked_count` workers are dropped.
fn start_with_bulk_filter(
    directory: &Path,
    worker_count: usize,
    blocked_count: usize,
) -> (Scenario, Arc<Mutex<Vec<String>>>) {
    let blocked_addresses = Arc::<Mutex<Vec<String>>>::default();
    let addresses = blocked_addresses.clone();
    let blocked = Vec::from_iter((0..blocked_count).map(|index| NodeId::new(Party::Leader, Role::Worker, index)));
    let options = Options { worker_count, ..Options::default() };
    let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
        if call.is_bulk && blocked.contains(&endpoint.source) && addresses.lock().contains(&call.address) {
            return futures::future::pending().boxed();
        }
        endpoint.send(Message::Rpc(call)).boxed()
    });
    scenario.run_for(10);
    (scenario, blocked_addresses)
}

/// Stops the leader's primary, and returns its successor before any worker has registered with that.
fn force_election(scenario: &mut Scenario) -> NodeId {
    let primary = scenario.world.find_primary(Party::Leader).unwrap();
    set_down(scenario, &[primary], true);
    loop {
        scenario.run_until(get_time() + Duration::from_nanos(1));
        if let Some(successor) = scenario.world.find_primary(Party::Leader) {
            return successor;
        }
    }
}

/// Runs for `seconds`, calls `update` before each, and returns how often the leader's primary changed.
fn count_primary_changes(scenario: &mut Scenario, seconds: u64, update: impl Fn(&mut Scenario, u64)) -> u64 {
    let mut primaries = Vec::from_iter(scenario.world.find_primary(Party::Leader));
    for second in 0..seconds {
        update(scenario, second);
        scenario.run_for(1);
        primaries.extend(scenario.world.find_primary(Party::Leader));
    }
    primaries.dedup();
    primaries.len() as u64 - 1
}

fn start_four_workers(directory: &Path) -> (Scenario, Vec<NodeId>) {
    let mut scenario = Scenario::start(directory, Options::default());
    scenario.run_for(10);
    let workers = scenario.list_workers(Party::Leader);
    (scenario, workers)
}

/// Gives two of the leader's four disks the `mode`, and then does as [`measure_handover`].
fn measure_handover_with_disks(directory: &Path, mode: DiskMode) -> u64 {
    let (mut scenario, workers) = start_four_workers(directory);
    scenario.set_disk_mode(&workers[2..], mode);
    scenario.run_for(20);
    measure_handover(&mut scenario, workers[0])
}

/// Cuts the leader's primary from `worker`, and then does as [`measure_max_upload_wait`].
fn measure_handover(scenario: &mut Scenario, worker: NodeId) -> u64 {
    scenario.cut_links(&[scenario.world.find_primary(Party::Leader).unwrap()], &[worker]);
    measure_max_upload_wait(scenario)
}

/// Returns the longest of 20 waits for an upload. The leader's primary may change only once.
fn measure_max_upload_wait(scenario: &mut Scenario) -> u64 {
    let mut primaries = vec![scenario.world.find_primary(Party::Leader).unwrap()];
    let measure_wait = |_| {
        let wait_seconds = measure_upload_wait(scenario);
        primaries.extend(scenario.world.find_primary(Party::Leader));
        wait_seconds
    };
    let max_wait_seconds = (0..20).map(measure_wait).max().unwrap();
    primaries.dedup();
    assert!(primaries.len() <= 2, "the primaries were {primaries:?}");
    max_wait_seconds
}

fn measure_upload_wait(scenario: &mut Scenario) -> u64 {
    let upload_count = scenario.count_uploads();
    run_until_condition(scenario, 15, |scenario| scenario.count_uploads() > upload_count)
}

/// After 10 s, drops the calls of the leader's workers to the first `blocked_count` workers in the helper's directory, which
/// can still call others. If not `is_cut`, it stops those workers instead, before any round.
fn start_with_blocked_workers(directory: &Path, worker_count: usize, blocked_count: usize, is_cut: bool) -> Scenario {
    let mut blocked = Vec::from_iter((0..worker_count).map(|index| NodeId::new(Party::Helper, Role::Worker, index)));
    blocked.sort_by_key(|worker| WorkerInfo { address: worker.get_address(), ..WorkerInfo::default() }.get_id());
    blocked.truncate(blocked_count);
    let addresses = Vec::from_iter(blocked.iter().map(|worker| worker.get_address()));
    let options = Options { worker_count, catalog_rows: 8192, ..Options::default() };
    let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
        if is_cut && get_time().as_secs() >= 10 && call.side == Side::Peer && addresses.contains(&call.address) {
            let error = RpcError::NotSent("the connection has timed out".into());
            return tokio::time::sleep(Duration::from_secs(2)).map(|()| Err(error)).boxed();
        }
        endpoint.send(Message::Rpc(call)).boxed()
    });
    set_down(&mut scenario, &blocked, !is_cut);
    scenario.run_for(10);
    scenario
}

/// The control has only the election.
#[test]
fn a_new_primary_hands_over_if_one_of_two_workers_cannot_register() {
    assert_within_limit(ACK_DELAY, 10, |directory, has_trigger| {
        let (mut scenario, blocked_addresses) = start_with_bulk_filter(directory, 2, 1);
        let primary = force_election(&mut scenario);
        blocked_addresses.lock().extend(has_trigger.then(|| primary.get_address()));
        measure_max_upload_wait(&mut scenario)
    });
}

/// Only a primary ends a cordon. In the control the disk is repaired before the cut.
#[test]
fn a_primary_hands_over_if_a_needed_worker_recovers_while_it_is_cut_off() {
    assert_within_limit(ACK_DELAY, 10, |directory, has_trigger| {
        let (mut scenario, workers) = start_four_workers(directory);
        scenario.set_disk_mode(&workers[..1], DiskMode::Failing);
        scenario.run_for(10);
        scenario.set_disk_mode(&workers[..1], DiskMode::Healthy);
        scenario.run_for(if has_trigger { 0 } else { 60 });
        scenario.set_disk_mode(&workers[2..], DiskMode::Full);
        measure_handover(&mut scenario, workers[0])
    });
}

/// The primary keeps one of the two faulty workers active for `copy_count`. The control stops them instead.
#[test]
fn a_primary_that_is_cut_from_a_healthy_worker_hands_over_if_it_needs_a_faulty_one() {
    assert_within_limit(ACK_DELAY, 10, |directory, has_trigger| {
        let (mut scenario, workers) = start_four_workers(directory);
        scenario.cut_links(&[scenario.world.find_primary(Party::Leader).unwrap()], &workers[..1]);
        scenario.run_for(20);
        scenario.set_disk_mode(&workers[2..], DiskMode::Failing);
        set_down(&mut scenario, &workers[2..], !has_trigger);
        measure_handover(&mut scenario, workers[0])
    });
}

/// The control stops those workers.
#[test]
fn the_first_round_does_not_wait_for_each_of_many_blocked_workers() {
    assert_within_limit(PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        let mut scenario = start_with_blocked_workers(directory, 24, 18, has_trigger);
        scenario.run_for(25);
        scenario.max_publication_delay.as_secs()
    });
}

/// Several of the leader's workers have only blocked neighbors. The control stops those instead.
#[test]
fn a_worker_whose_neighbors_are_all_blocked_finds_others_in_the_other_operator() {
    assert_within_limit("workers that are cut off or cordoned", 0, |directory, has_trigger| {
        let mut scenario = start_with_blocked_workers(directory, 16, 14, has_trigger);
        scenario.run_for(15);
        let statuses = scenario.list_workers(Party::Leader).into_iter().map(|id| get_worker_status(&scenario, id));
        statuses.filter(|status| status.load.is_cut_off || status.state.get_fault().is_some()).count() as u64
    });
}
