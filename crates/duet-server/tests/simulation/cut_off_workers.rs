//! Which workers are cordoned when some cannot connect to the others, or to the other operator.

use std::path::Path;
use std::time::Duration;

use duet_protocol::Party;
use duet_transport::{Role, RpcError};
use futures::FutureExt;

use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::hung_disks::{get_next_version, get_worker_status};
use crate::publication::set_down;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES};

const FAULT_START_SECONDS: u64 = 15;
const WRONG_STATES: &str = "seconds with a wrong set of cordons";
const PUBLICATION_GAP: &str = "seconds without a publication";

#[test]
fn two_workers_without_outbound_links_are_cordoned_and_no_others() {
    assert_within_limit(WRONG_STATES, 10, |directory, has_trigger| {
        measure_blocked_group(directory, if has_trigger { 2 } else { 0 })
    });
}

#[test]
fn a_single_worker_without_outbound_links_is_cordoned() {
    assert_within_limit(WRONG_STATES, 10, |directory, has_trigger| {
        measure_blocked_group(directory, has_trigger.into())
    });
}

#[test]
fn workers_that_are_cordoned_as_cut_off_displace_nobody_during_an_outage_between_the_operators() {
    assert_within_limit(WRONG_STATES, 0, |directory, has_trigger| {
        let (mut scenario, group) = start_blocked_group(directory, 2, &PARTIES);
        scenario.run_for(15);
        if has_trigger {
            scenario.cut_links(&scenario.list_workers(Party::Leader), &scenario.list_workers(Party::Helper));
        }
        count_wrong_seconds(&mut scenario, &group, 30)
    });
}

/// The control cuts off the smaller side.
#[test]
fn a_split_keeps_the_side_that_reaches_the_other_operator() {
    assert_within_limit(WRONG_STATES, 10, |directory, has_trigger| {
        let mut scenario = start_scenario(directory);
        let workers = scenario.list_workers(Party::Leader);
        let (isolated, connected) = workers.split_at(if has_trigger { 3 } else { 2 });
        scenario.cut_links(isolated, &[connected, &scenario.list_workers(Party::Helper)].concat());
        count_wrong_seconds(&mut scenario, isolated, 60)
    });
}

/// The control cuts only the links between the workers. The trigger cuts those of the coordinators too.
#[test]
fn nobody_is_cordoned_during_or_after_an_outage_between_the_operators() {
    assert_within_limit(WRONG_STATES, 0, |directory, has_trigger| {
        let mut scenario = start_scenario(directory);
        let [leader_nodes, helper_nodes] = PARTIES.map(|party| {
            let coordinators = scenario.world.topology.list_nodes(party, Role::Coordinator);
            [scenario.list_workers(party), if has_trigger { coordinators } else { Vec::new() }].concat()
        });
        let run_outage = |seconds| {
            scenario.cut_links(&leader_nodes, &helper_nodes);
            let wrong_seconds = count_wrong_seconds(&mut scenario, &[], seconds);
            scenario.world.network.links.cuts.clear();
            wrong_seconds + count_wrong_seconds(&mut scenario, &[], 15)
        };
        [2, 4, 7, 30].map(run_outage).iter().sum()
    });
}

/// In the control both operators have their larger side in the same zone. No upload arrives until they have chosen a side.
#[test]
fn both_operators_keep_the_same_zone_of_a_split() {
    assert_within_limit(PUBLICATION_GAP, 25, |directory, has_trigger| measure_zone_split(directory, has_trigger, true));
}

/// The worker reaches every other worker, and none of its coordinators, so a change of primary cannot help it.
#[test]
fn a_worker_reaches_its_primary_through_a_proxy() {
    assert_within_limit("workers that have timed out", 0, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options::default());
        scenario.run_for(10);
        let workers = scenario.list_workers(Party::Leader);
        if has_trigger {
            scenario.cut_links(&workers[..1], &scenario.world.topology.list_nodes(Party::Leader, Role::Coordinator));
        }
        scenario.run_for(40);
        let checkers = scenario.world.checkers.lock();
        (workers.len() - checkers.statuses[Party::Leader as usize].as_ref().unwrap().workers.len()) as u64
    });
}

/// Cuts the workers' links between two zones, in which each operator has three and two workers. `is_mirrored` puts the
/// operators' larger sides in different zones, and `should_block_phones` keeps the phones out for the first 15 s of the split.
/// Returns the most seconds without a publication after those.
fn measure_zone_split(directory: &Path, is_mirrored: bool, should_block_phones: bool) -> u64 {
    let mut scenario = Scenario::start(directory, Options { worker_count: 5, zone_count: 2, ..Options::default() });
    scenario.run_for(FAULT_START_SECONDS);
    let workers = PARTIES.map(|party| scenario.list_workers(party)).concat();
    let is_in_first_zone = |id: &NodeId| {
        (scenario.world.topology.get_zone(*id) == "zone-0") != (is_mirrored && id.get_party() == Party::Helper)
    };
    let (first_zone, second_zone): (Vec<_>, Vec<_>) = workers.iter().copied().partition(is_in_first_zone);
    if should_block_phones {
        scenario.cut_links(&[NodeId::new(Party::Leader, Role::Admin, 0)], &workers);
        scenario.run_for(2);
    }
    scenario.cut_links(&first_zone, &second_zone);
    scenario.run_for(15);
    scenario.world.network.links.cuts.clear();
    scenario.cut_links(&first_zone, &second_zone);
    measure_publication_gap(&mut scenario)
}

fn start_scenario(directory: &Path) -> Scenario {
    let mut scenario = Scenario::start(directory, Options { worker_count: 5, ..Options::default() });
    scenario.run_for(FAULT_START_SECONDS);
    scenario
}

/// Starts six workers for each operator. The leader's first `group_size` then open no connection to any worker outside that
/// group, of the operators in `parties`. Returns the scenario and the group.
fn start_blocked_group(directory: &Path, group_size: usize, parties: &[Party]) -> (Scenario, Vec<NodeId>) {
    let list_workers = |party| (0..6).map(move |index| NodeId::new(party, Role::Worker, index));
    let group = Vec::from_iter(list_workers(Party::Leader).take(group_size));
    let targets = parties.iter().copied().flat_map(list_workers).filter(|id| !group.contains(id));
    let (sources, addresses) = (group.clone(), Vec::from_iter(targets.map(|id| id.get_address())));
    let options = Options { worker_count: 6, ..Options::default() };
    let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
        let is_blocked = sources.contains(&endpoint.source) && addresses.contains(&call.address);
        if is_blocked && get_time().as_secs() >= FAULT_START_SECONDS {
            let error = RpcError::NotSent("the connection has timed out".into());
            return tokio::time::sleep(Duration::from_secs(3)).map(|()| Err(error)).boxed();
        }
        endpoint.send(Message::Rpc(call)).boxed()
    });
    scenario.run_for(FAULT_START_SECONDS);
    (scenario, group)
}

fn measure_blocked_group(directory: &Path, group_size: usize) -> u64 {
    let (mut scenario, group) = start_blocked_group(directory, group_size, &PARTIES);
    count_wrong_seconds(&mut scenario, &group, 60)
}

/// Runs for `seconds`, and counts those after which the workers with a fault are not exactly `expected`.
fn count_wrong_seconds(scenario: &mut Scenario, expected: &[NodeId], seconds: u64) -> u64 {
    let workers = PARTIES.map(|party| scenario.list_workers(party)).concat();
    let run_second = |_: &u64| {
        scenario.run_for(1);
        workers.iter().any(|worker| {
            let status = get_worker_status(scenario, *worker);
            status.state.get_fault().or(status.deferred_fault).is_some() != expected.contains(worker)
        })
    };
    (0..seconds).filter(run_second).count() as u64
}

/// Runs for 90 s, and returns the most seconds without a publication.
fn measure_publication_gap(scenario: &mut Scenario) -> u64 {
    let (mut gap, mut max_gap) = (0, 0);
    for _ in 0..90 {
        let version = get_next_version(scenario);
        scenario.run_for(1);
        gap = if get_next_version(scenario) == version { gap + 1 } else { 0 };
        max_gap = max_gap.max(gap);
    }
    max_gap
}

/// In the control no upload arrives until the smaller zone is cordoned.
#[test]
fn an_upload_that_is_acked_at_the_start_of_a_zone_split_stops_no_round() {
    assert_within_limit(PUBLICATION_GAP, 25, |directory, has_trigger| {
        measure_zone_split(directory, false, !has_trigger)
    });
}

/// The trigger stops the primary a second after two workers have lost their outbound links.
#[test]
fn a_new_primary_cordons_workers_without_outbound_links_in_time() {
    assert_within_limit(WRONG_STATES, 8, |directory, has_trigger| {
        let (mut scenario, group) = start_blocked_group(directory, 2, &PARTIES);
        scenario.run_for(1);
        if has_trigger {
            let primary = scenario.world.find_primary(Party::Leader).unwrap();
            set_down(&mut scenario, &[primary], true);
        }
        scenario.run_for(4);
        4 + count_wrong_seconds(&mut scenario, &group, 30)
    });
}

/// Two of six workers cannot connect to the other four. In the control they cannot connect to the helper either.
#[test]
fn a_split_in_one_direction_keeps_the_larger_side() {
    assert_within_limit(WRONG_STATES, 10, |directory, has_trigger| {
        let (mut scenario, group) =
            start_blocked_group(directory, 2, if has_trigger { &[Party::Leader] } else { &PARTIES });
        count_wrong_seconds(&mut scenario, &group, 60)
    });
}

/// Two of the larger side's three disks are full. In the control they are the smaller side's.
#[test]
fn a_split_keeps_a_side_with_disk_space() {
    assert_within_limit(PUBLICATION_GAP, 25, |directory, has_trigger| {
        let mut scenario = start_scenario(directory);
        let workers = scenario.list_workers(Party::Leader);
        let (larger_side, smaller_side) = workers.split_at(3);
        scenario.set_disk_mode(if has_trigger { &larger_side[..2] } else { smaller_side }, DiskMode::Full);
        scenario.cut_links(larger_side, smaller_side);
        measure_publication_gap(&mut scenario)
    });
}

/// The helper loses 14 of 16 workers. The trigger also stops its coordinators, so the leader's directory stays old.
#[test]
fn the_loss_of_most_of_the_other_operators_nodes_cordons_nobody() {
    assert_within_limit("healthy workers that are cordoned", 0, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options { worker_count: 16, ..Options::default() });
        scenario.run_for(FAULT_START_SECONDS);
        let mut nodes = scenario.list_workers(Party::Helper).split_off(2);
        if has_trigger {
            nodes.extend(scenario.world.topology.list_nodes(Party::Helper, Role::Coordinator));
        }
        set_down(&mut scenario, &nodes, true);
        scenario.run_for(20);
        let workers = scenario.list_workers(Party::Leader);
        workers.into_iter().filter(|worker| scenario.get_cordon(*worker).is_some()).count() as u64
    });
}
