//! Workers that are wrong or slow are cordoned.

mod slow_links;

use std::time::Duration;

use duet_control::Fault;
use duet_protocol::{Party, Version};
use duet_server::api::{PollCommands, RelayFetches};
use duet_server::{Admin, MemoryFault, MemoryRegion};
use duet_transport::{Method, Role};
use futures::FutureExt;

use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::hung_disks::{get_worker_status, run_until_condition};
use crate::pending_block::create_phone;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES};
use crate::trace::create_report;

/// Every worker owns one of the four shards, and so samples noise. In the control only the leader's worker is wrong.
#[test]
fn a_worker_of_each_operator_with_wrong_noise_is_cordoned() {
    assert_within_limit("rounds until the last cordon", 5, |directory, has_trigger| {
        let mut scenario =
            Scenario::start(directory, Options { catalog_rows: 4096, has_noise: true, ..Options::default() });
        scenario.run_for(10);
        let workers = [NodeId::new(Party::Leader, Role::Worker, 3), NodeId::new(Party::Helper, Role::Worker, 0)];
        let workers = &workers[..if has_trigger { 2 } else { 1 }];
        for (worker, bit_index) in workers.iter().zip([2, 9]) {
            let fault = MemoryFault { region: MemoryRegion::Noise, bit_index, is_persistent: true };
            scenario.set_memory_fault(*worker, Some(fault));
        }
        let get_version = |scenario: &Scenario| scenario.world.checkers.lock().models.get_next_version().0;
        let first_version = get_version(&scenario);
        while workers.iter().any(|worker| scenario.get_cordon(*worker) != Some(Fault::WrongResult)) {
            scenario.run_for(1);
            assert!(get_time().as_secs() < 90, "a worker with wrong noise is not cordoned after 80 s");
        }
        get_version(&scenario) - first_version
    });
}

/// A wrong root changes the key's ID, so no check of the upload starts. In the control the worker is the helper's.
#[test]
fn a_worker_that_decodes_wrong_key_roots_is_cordoned() {
    assert_within_limit("seconds until the cordon", 10, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options { phone_count: 20, ..Options::default() });
        scenario.run_for(10);
        let worker = NodeId::new(if has_trigger { Party::Leader } else { Party::Helper }, Role::Worker, 1);
        let fault = MemoryFault { region: MemoryRegion::KeyBeforeChecksum, bit_index: 3, is_persistent: true };
        scenario.set_memory_fault(worker, Some(fault));
        run_until_condition(&mut scenario, 30, |scenario| scenario.get_cordon(worker) == Some(Fault::WrongResult))
    });
}

/// One worker of each operator runs for 1% of the time. In the control only the leader's does.
#[test]
fn a_worker_that_hardly_runs_is_cordoned_as_stalled() {
    assert_within_limit("seconds until the last cordon", 6, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options { phone_count: 20, ..Options::default() });
        scenario.run_for(10);
        let workers = PARTIES.map(|party| NodeId::new(party, Role::Worker, 0));
        let workers = &workers[..if has_trigger { 2 } else { 1 }];
        let run_period = |_: &u64| {
            for (is_paused, duration_ms) in [(true, 495), (false, 5), (true, 495), (false, 5)] {
                workers
                    .iter()
                    .for_each(|id| scenario.world.nodes.get_mut(id).unwrap().conditions.is_paused = is_paused);
                scenario.run_until(get_time() + Duration::from_millis(duration_ms));
            }
            workers.iter().any(|worker| scenario.get_cordon(*worker) != Some(Fault::Stalled))
        };
        1 + (0..60).take_while(run_period).count() as u64
    });
}

/// One of four disks hangs, and its worker is cordoned before the download starts. The control has no fault.
#[test]
fn an_administrators_download_does_not_wait_for_a_cordoned_worker() {
    assert_within_limit("seconds of the download", 2, |directory, has_trigger| {
        let options = Options { phone_count: 0, catalog_rows: 30_000, ..Options::default() };
        let mut scenario = Scenario::start(directory, options);
        scenario.run_for(10);
        let worker = scenario.list_workers(Party::Leader)[0];
        scenario.set_disk_mode(&[worker], if has_trigger { DiskMode::Hung } else { DiskMode::Healthy });
        scenario.run_for(10);
        assert_eq!(scenario.get_cordon(worker), has_trigger.then_some(Fault::SlowDisk));
        let (world, id) = (&scenario.world, NodeId::new(Party::Leader, Role::Admin, 0));
        let client = world.network.create_endpoint(id).create_client();
        let admin = Admin::new(client, world.topology.deployment.clone(), Party::Leader);
        let runtime = &world.nodes[&id].process.as_ref().unwrap().runtime;
        let download = runtime.spawn(async move { admin.download_model(Version(0)).await });
        let start_time = get_time();
        while !download.is_finished() {
            scenario.run_for(1);
        }
        assert_eq!(download.now_or_never().unwrap().unwrap().unwrap().len(), 30_000);
        (get_time() - start_time).as_secs()
    });
}

/// Each pass of the leader's only evaluating worker takes 4 s. In the control that worker is not slow.
#[test]
fn a_slow_worker_that_is_the_only_evaluating_one_delays_no_round() {
    assert_within_limit("milliseconds from a seal to its publication", 10_000, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options { min_workers_for_roles: 4, ..Options::default() });
        scenario.run_for(8);
        let mut workers = scenario.list_workers(Party::Leader);
        workers.retain(|id| get_worker_status(&scenario, *id).role.evaluates_uploads());
        assert_eq!(workers.len(), 1);
        if has_trigger {
            scenario.world.nodes.get_mut(&workers[0]).unwrap().conditions.slowdown = 100;
        }
        scenario.run_for(40);
        scenario.max_publication_delay.as_millis() as u64
    });
}

/// Each pass of every worker of the leader takes 4 s. In the control none is slow.
#[test]
fn a_uniformly_slow_operator_with_one_evaluating_worker_cordons_nobody() {
    assert_within_limit("cordons", 0, |directory, has_trigger| {
        let scenario = Scenario::start(directory, Options { min_workers_for_roles: 4, ..Options::default() });
        count_cordons_after_slowdown(scenario, if has_trigger { 100 } else { 0 })
    });
}

/// Additions, subtractions and further passes take up to 3 s on every worker. The control has no roles.
#[test]
fn long_passes_of_the_only_evaluating_worker_cordon_nobody() {
    assert_within_limit("cordons", 0, |directory, has_trigger| {
        let min_workers_for_roles = if has_trigger { 4 } else { 16 };
        let options = Options { min_workers_for_roles, pass_duration: Duration::from_secs(3), ..Options::default() };
        count_cordons_after_slowdown(Scenario::start(directory, options), 0)
    });
}

/// Applies `slowdown` to all workers of the leader for 90 s, and returns how many workers were cordoned as slow.
fn count_cordons_after_slowdown(mut scenario: Scenario, slowdown: u32) -> u64 {
    scenario.run_for(8);
    for id in scenario.list_workers(Party::Leader) {
        scenario.world.nodes.get_mut(&id).unwrap().conditions.slowdown = slowdown;
    }
    scenario.run_for(90);
    let occurrences = create_report(Default::default()).occurrences;
    occurrences.get(&format!("{:?} cordon", Fault::MissedLeases)).copied().unwrap_or(0)
}

/// The worker hears of no cordon, and its relays are dropped silently. A phone behind a load balancer has to wait for its answer.
/// In the control nothing is cut.
#[test]
fn a_worker_that_is_cut_off_ends_its_fetches() {
    assert_within_limit("seconds until the fetch is answered", 10, |directory, has_trigger| {
        let (worker, options) = (NodeId::new(Party::Leader, Role::Worker, 0), Options::default());
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            let is_cut = has_trigger && endpoint.source == worker && get_time().as_secs() >= 10;
            match is_cut && call.method_name == RelayFetches::NAME {
                true => std::future::pending().boxed(),
                false => endpoint.send(Message::Rpc(call)).boxed(),
            }
        });
        scenario.run_for(9);
        let process = scenario.world.nodes[&NodeId::new(Party::Leader, Role::Admin, 0)].process.as_ref().unwrap();
        let fetch = create_phone(&scenario, 10).send_fetch(worker.get_address(), Duration::from_millis(1100));
        let fetch = process.runtime.spawn(fetch);
        scenario.run_for(1);
        for (party, role) in PARTIES.into_iter().flat_map(|party| [(party, Role::Worker), (party, Role::Coordinator)]) {
            let mut nodes = scenario.world.topology.list_nodes(party, role);
            nodes.retain(|node| has_trigger && *node != worker);
            scenario.cut_links(&[worker], &nodes);
        }
        let seconds = run_until_condition(&mut scenario, 30, |_| fetch.is_finished());
        assert!(fetch.now_or_never().is_none_or(|answer| answer.unwrap().is_ok() != has_trigger));
        seconds
    });
}

/// The trigger holds back the worker's polls, so that its process ends between two of them.
#[test]
fn a_restarted_worker_is_no_duplicate_of_its_dead_process() {
    assert_within_limit("milliseconds until the worker is ready", 1500, |directory, has_trigger| {
        let worker = NodeId::new(Party::Leader, Role::Worker, 0);
        let mut scenario = Scenario::start_with_carrier(directory, Options::default(), move |endpoint, call| {
            let is_poll = endpoint.source == worker && call.method_name == PollCommands::NAME;
            if has_trigger && is_poll && get_time().as_secs() >= 10 {
                return futures::future::pending().boxed();
            }
            endpoint.send(Message::Rpc(call)).boxed()
        });
        scenario.run_for(16);
        scenario.world.stop_process(worker, false);
        let is_ready = |scenario: &Scenario| {
            let server = scenario.world.nodes[&worker].get_server();
            server.is_some_and(|server| server.worker_monitor.as_ref().unwrap().is_ready())
        };
        while !is_ready(&scenario) && get_time().as_secs() < 30 {
            scenario.run_until(get_time() + Duration::from_millis(50));
        }
        get_time().as_millis() as u64 - 16_000
    });
}
