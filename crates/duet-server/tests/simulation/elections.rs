//! Elections among coordinators with slow disks, and the search for their primary.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use duet_control::WorkerCommand;
use duet_protocol::Party;
use duet_server::PrimaryClient;
use duet_server::api::{GetLedgerStatus, PollCommands, PrimaryMethod, Register};
use duet_transport::{Method, Role, Side};
use futures::FutureExt;

use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::publication::set_down;
use crate::scenario::{Options, Scenario, assert_within_limit, start_servers};
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES, draw_duration};

#[test]
fn a_primary_is_elected_when_syncs_take_two_seconds() {
    assert_within_limit("seconds without a primary", 90, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options { phone_count: 0, ..Options::default() });
        scenario.run_for(10);
        let coordinators = scenario.world.topology.list_nodes(Party::Leader, Role::Coordinator);
        let primary = scenario.world.find_primary(Party::Leader).unwrap();
        let sync_duration = Duration::from_millis(if has_trigger { 2000 } else { 200 });
        scenario.set_disk_mode(&coordinators, DiskMode::FixedLatency(sync_duration));
        scenario.world.stop_process(primary, false);
        let has_no_primary = |_: &u64| {
            scenario.run_for(1);
            scenario.world.find_primary(Party::Leader).is_none()
        };
        (0..120).take_while(has_no_primary).count() as u64
    });
}

#[test]
fn a_split_vote_on_slow_disks_does_not_repeat() {
    assert_within_limit("seconds without a primary", 90, |directory, has_trigger| {
        let (mut scenario, delays_votes) = start_with_vote_delay(directory);
        delays_votes.store(has_trigger, Ordering::Relaxed);
        count_seconds_without_primary(&mut scenario, 2, if has_trigger { 2000 } else { 200 })
    });
}

#[test]
fn a_primary_with_a_fast_disk_waits_for_its_only_follower() {
    assert_within_limit("seconds without a primary", 60, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options { phone_count: 0, ..Options::default() });
        scenario.run_for(10);
        count_seconds_without_primary(&mut scenario, 1, if has_trigger { 5000 } else { 200 })
    });
}

/// Both followers campaign while their disks hang, so each votes for itself.
#[test]
fn one_slow_sync_delays_the_next_election_by_at_most_10_seconds() {
    assert_within_limit("seconds without a primary after the stall", 10, |directory, has_trigger| {
        let (mut scenario, delays_votes) = start_with_vote_delay(directory);
        delays_votes.store(true, Ordering::Relaxed);
        let primary = scenario.world.find_primary(Party::Leader).unwrap();
        let coordinators = scenario.world.topology.list_nodes(Party::Leader, Role::Coordinator);
        set_down(&mut scenario, &[primary], true);
        scenario.set_disk_mode(&coordinators, if has_trigger { DiskMode::Hung } else { DiskMode::Healthy });
        scenario.run_for(8);
        delays_votes.store(false, Ordering::Relaxed);
        scenario.set_disk_mode(&coordinators, DiskMode::Healthy);
        let has_no_primary = |_: &u64| {
            scenario.run_for(1);
            scenario.world.find_primary(Party::Leader).is_none()
        };
        // The second in which the primary is elected counts too.
        (0..60).take_while(has_no_primary).count() as u64 + 1
    });
}

/// The workers' registrations take between 300 and 600 ms. The control stops a follower of each operator instead.
#[test]
fn a_new_primary_refuses_no_upload_while_its_workers_register() {
    assert_within_limit("statuses that refuse uploads", 0, |directory, has_trigger| {
        let refusal_count = Arc::new(AtomicU64::new(0));
        let carrier_count = refusal_count.clone();
        let mut scenario = Scenario::start_with_carrier(directory, Options::default(), move |endpoint, call| {
            let (method_name, refusal_count) = (call.method_name.clone(), carrier_count.clone());
            Box::pin(async move {
                if method_name == Register::NAME {
                    tokio::time::sleep(draw_duration(300..600)).await;
                }
                let response = endpoint.send(Message::Rpc(call)).await?;
                if method_name == PollCommands::NAME && endpoint.source.get_party() == Party::Leader {
                    let commands: <PollCommands as Method>::Response = borsh::from_slice(&response).unwrap();
                    let is_refusal = |command: &WorkerCommand| matches!(command, WorkerCommand::SetStatus(status) if status.refusal.is_some() || status.worker_shortage.is_some());
                    refusal_count.fetch_add(commands.iter().flatten().any(is_refusal).into(), Ordering::Relaxed);
                }
                Ok(response)
            })
        });
        scenario.run_for(10);
        refusal_count.store(0, Ordering::Relaxed);
        for party in PARTIES {
            let primary = scenario.world.find_primary(party).unwrap();
            let coordinators = scenario.world.topology.list_nodes(party, Role::Coordinator);
            let stopped = coordinators.into_iter().find(|id| (*id == primary) == has_trigger).unwrap();
            set_down(&mut scenario, &[stopped], true);
            scenario.run_for(10);
        }
        refusal_count.load(Ordering::Relaxed)
    });
}

#[test]
fn a_caller_finds_a_primary_at_an_address_that_it_does_not_list() {
    assert_within_limit("calls that find no primary", 0, |directory, has_trigger| {
        let admin = NodeId::new(Party::Leader, Role::Admin, 0);
        count_failed_calls(directory, has_trigger, admin, Side::Own, GetLedgerStatus {})
    });
}

/// Calls the leader's primary once. With `omits_primary`, the caller's list is that of a change of addresses, in which the
/// primary has not moved yet.
fn count_failed_calls(
    directory: &Path,
    omits_primary: bool,
    caller: NodeId,
    side: Side,
    request: impl PrimaryMethod + Sync,
) -> u64 {
    let mut scenario = Scenario::start(directory, Options { phone_count: 0, ..Options::default() });
    scenario.run_for(10);
    let world = &scenario.world;
    let mut coordinators = world.topology.list_nodes(Party::Leader, Role::Coordinator);
    coordinators.retain(|id| !omits_primary || Some(*id) != world.find_primary(Party::Leader));
    let addresses = coordinators.iter().map(|id| id.get_address()).collect();
    let client = PrimaryClient::new(world.network.create_endpoint(caller).create_client(), side, addresses);
    let call = async move { client.call_with_retry(request, Duration::from_secs(20)).await.is_ok() };
    let call = world.nodes[&caller].process.as_ref().unwrap().runtime.spawn(call);
    scenario.run_for(25);
    u64::from(!call.now_or_never().unwrap().unwrap())
}

/// While the returned flag is set, votes arrive only at whole seconds, so both followers campaign in the same term.
fn start_with_vote_delay(directory: &Path) -> (Scenario, Arc<AtomicBool>) {
    let delays_votes = Arc::new(AtomicBool::new(false));
    let carrier_delays_votes = delays_votes.clone();
    let mut scenario = Scenario::start(directory, Options { phone_count: 0, ..Options::default() });
    start_servers(&mut scenario.world, Role::Coordinator, move |endpoint, call| {
        let is_delayed = call.method_name == "raft/RequestVote" && carrier_delays_votes.load(Ordering::Relaxed);
        async move {
            let response = endpoint.send(Message::Rpc(call)).await;
            if is_delayed {
                tokio::time::sleep(Duration::from_secs(get_time().as_secs() + 1) - get_time()).await;
            }
            response
        }
        .boxed()
    });
    scenario.run_for(10);
    (scenario, delays_votes)
}

/// Slows the disks of `slow_count` followers, and keeps the primary down for 120 s.
fn count_seconds_without_primary(scenario: &mut Scenario, slow_count: usize, sync_duration_ms: u64) -> u64 {
    let primary = scenario.world.find_primary(Party::Leader).unwrap();
    let mut followers = scenario.world.topology.list_nodes(Party::Leader, Role::Coordinator);
    followers.retain(|id| *id != primary);
    scenario.set_disk_mode(&followers[..slow_count], DiskMode::FixedLatency(Duration::from_millis(sync_duration_ms)));
    set_down(scenario, &[primary], true);
    let has_no_primary = |_: &u64| {
        scenario.run_for(1);
        scenario.world.find_primary(Party::Leader).is_none()
    };
    (0..120).filter(has_no_primary).count() as u64
}

mod known_issues {
    use duet_server::api::GetHeight;

    use super::*;

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "calls that find no primary")]
    fn the_other_operator_finds_a_primary_at_an_address_that_it_does_not_list() {
        assert_within_limit("calls that find no primary", 0, |directory, has_trigger| {
            let coordinator = NodeId::new(Party::Helper, Role::Coordinator, 0);
            count_failed_calls(directory, has_trigger, coordinator, Side::Peer, GetHeight {})
        });
    }
}
