//! The coordinators' listings outlast restarts and replaced disks. [`World::check_listings`](crate::world::World::check_listings)
//! verifies each answer.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use duet_protocol::{DeviceId, Party};
use duet_server::api::{GetListingCoverage, ReadListingPage, ReadPeerListingPage};
use duet_transport::{Method, Role, RpcError};
use futures::FutureExt;
use futures::future::ready;
use parking_lot::Mutex;

use crate::endpoint::Message;
use crate::scenario::{Options, Scenario, assert_within_limit, start_servers};
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES};

#[derive(Default)]
struct Calls {
    peer_page_count: AtomicU64,
    fails_own_pages: AtomicBool,
    /// The coordinators that answer no call about their listings.
    silent_addresses: Mutex<Vec<String>>,
}

/// Returns a run with several publications a second, and the leader's coordinators.
fn start_scenario(directory: &Path) -> (Scenario, Vec<NodeId>, Arc<Calls>) {
    let mut scenario =
        Scenario::start(directory, Options { worker_count: 2, phone_count: 24, round_size: 2, ..Options::default() });
    let calls = Arc::default();
    restart_coordinators(&mut scenario, &calls);
    let coordinators = scenario.world.topology.list_nodes(Party::Leader, Role::Coordinator);
    (scenario, coordinators, calls)
}

/// Kills and starts all coordinators of both operators.
fn restart_coordinators(scenario: &mut Scenario, calls: &Arc<Calls>) {
    for id in scenario.world.topology.nodes.clone().into_iter().filter(|id| id.get_role() == Role::Coordinator) {
        scenario.world.stop_process(id, true);
    }
    let calls = calls.clone();
    start_servers(&mut scenario.world, Role::Coordinator, move |endpoint, call| {
        calls.peer_page_count.fetch_add((call.method_name == ReadPeerListingPage::NAME).into(), Ordering::Relaxed);
        let is_silent =
            call.method_name == GetListingCoverage::NAME && calls.silent_addresses.lock().contains(&call.address);
        if is_silent || call.method_name == ReadListingPage::NAME && calls.fails_own_pages.load(Ordering::Relaxed) {
            return ready(Err(RpcError::Failed("injected failure".into()))).boxed();
        }
        endpoint.send(Message::Rpc(call)).boxed()
    });
}

/// Runs until the step after which each of `coordinators` has stored a further snapshot.
fn wait_for_snapshots(scenario: &mut Scenario, coordinators: &[NodeId]) {
    let read_snapshot =
        |scenario: &Scenario, id| std::fs::read(scenario.world.nodes[id].directory.join("store/snapshot")).ok();
    for (id, previous) in Vec::from_iter(coordinators.iter().map(|id| (id, read_snapshot(scenario, id)))) {
        while read_snapshot(scenario, id) == previous {
            assert!(get_time() < Duration::from_secs(120), "{id:?} has taken no snapshot");
            scenario.run_until(get_time() + Duration::from_millis(5));
        }
    }
}

fn is_ready(scenario: &Scenario, id: &NodeId) -> bool {
    scenario.world.nodes[id].get_coordinator().is_some_and(|coordinator| coordinator.is_ready())
}

fn wait_until_ready(scenario: &mut Scenario, coordinators: &[NodeId]) {
    let deadline = get_time() + Duration::from_secs(15);
    while !coordinators.iter().all(|id| is_ready(scenario, id)) {
        assert!(get_time() < deadline, "not all of {coordinators:?} are ready");
        scenario.run_until(get_time() + Duration::from_millis(50));
    }
    scenario.world.check_listings();
}

/// The control stops the coordinators after their next periodic save.
#[test]
fn a_power_loss_after_a_snapshot_loses_no_listing() {
    assert_within_limit("pages from the other operator", 0, |directory, has_trigger| {
        let (mut scenario, coordinators, calls) = start_scenario(directory);
        for _ in 0..4 {
            wait_for_snapshots(&mut scenario, &coordinators);
            scenario.run_for(if has_trigger { 0 } else { 1 });
            restart_coordinators(&mut scenario, &calls);
            wait_until_ready(&mut scenario, &coordinators);
        }
        assert!(scenario.count_uploads() > 10);
        calls.peer_page_count.load(Ordering::Relaxed)
    });
}

/// The trigger makes each copy fail at first.
#[test]
fn a_coordinator_with_a_new_disk_is_not_ready_and_does_not_answer_before_it_has_all_listings() {
    assert_within_limit("pages from the other operator", 0, |directory, has_trigger| {
        let (mut scenario, coordinators, calls) = start_scenario(directory);
        (0..2).for_each(|_| wait_for_snapshots(&mut scenario, &coordinators));
        for id in &coordinators {
            calls.fails_own_pages.store(has_trigger, Ordering::Relaxed);
            scenario.world.stop_process(*id, false);
            scenario.world.images.restore_disk(&scenario.world.nodes[id], None);
            restart_coordinators(&mut scenario, &calls);
            if has_trigger {
                scenario.run_for(6);
                assert!(scenario.world.is_group_complete(Party::Leader), "{id:?} is no up-to-date voter");
                let coordinator = scenario.world.nodes[id].get_coordinator().unwrap();
                assert!(!coordinator.is_ready() && coordinator.find_listing(DeviceId([0; _])).is_err());
                calls.fails_own_pages.store(false, Ordering::Relaxed);
            }
            wait_until_ready(&mut scenario, &coordinators);
        }
        calls.peer_page_count.load(Ordering::Relaxed)
    });
}

/// Every coordinator but one follower of the leader loses its file, and the trigger keeps that one from answering at first.
#[test]
fn no_primary_continues_without_listings_that_a_silent_coordinator_may_have() {
    assert_within_limit("coordinators that were ready too early", 0, |directory, has_trigger| {
        let (mut scenario, coordinators, calls) = start_scenario(directory);
        let all = PARTIES.map(|party| scenario.world.topology.list_nodes(party, Role::Coordinator)).concat();
        wait_for_snapshots(&mut scenario, &all);
        let (keeper, others) =
            (coordinators[2], Vec::from_iter(all.iter().copied().filter(|id| *id != coordinators[2])));
        for id in &others {
            scenario.world.stop_process(*id, false);
            std::fs::remove_file(scenario.world.nodes[id].directory.join("listings-v2")).unwrap();
        }
        calls.silent_addresses.lock().extend(has_trigger.then(|| keeper.get_address()));
        restart_coordinators(&mut scenario, &calls);
        // A keeper that could lead would become the primary, and supply the other operator.
        scenario.cut_links(&[keeper], &scenario.world.topology.list_nodes(Party::Helper, Role::Coordinator));
        scenario.run_for(12);
        let early_count = others.iter().filter(|id| has_trigger && is_ready(&scenario, id)).count();
        calls.silent_addresses.lock().clear();
        scenario.world.network.links.cuts.clear();
        wait_until_ready(&mut scenario, &all);
        early_count as u64
    });
}
