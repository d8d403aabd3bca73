//! A pending block that publishes a version is replaced, or is lost after the helper has signed it.

use std::cmp::Reverse;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use duet_control::Objection;
use duet_ledger::CosignReply;
use duet_protocol::{Party, Version};
use duet_server::api::{
    Call, Cosign, ExchangeStatus, ExecuteCalls, GetManifest, GetVersion, LedgerStatus, PutCheckpoint, RelayFetches,
    ReplaceBlock, Reply,
};
use duet_transport::{EncodedCall, Method, Role, RpcError, Side};
use futures::FutureExt;
use futures::future::{pending, ready};
use tokio::task::JoinHandle;

use crate::endpoint::{Endpoint, Message};
use crate::hung_disks::{get_worker_status, run_until_condition};
use crate::phone::Phone;
use crate::publication::set_down;
use crate::scenario::{Options, Scenario, assert_within_limit, start_servers};
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES};
use crate::updates::UpdateKind;

const REPUBLICATION_DELAY: &str = "seconds until the leader has two more versions";
const REPUBLICATION_TIMEOUT_SECONDS: u64 = 25;

/// The restored helper objects to the block. The control restores no ledger.
#[test]
fn publication_continues_after_a_restored_helper_objects_to_a_publishing_block() {
    assert_within_limit(REPUBLICATION_DELAY, REPUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        measure_republication_delay(directory, if has_trigger { &[Party::Helper] } else { &[] }, &[], 0)
    });
}

/// The version is built already, and the workers report their builds again. The control restores no ledger.
#[test]
fn publication_continues_after_both_ledgers_lose_a_publishing_block() {
    assert_within_limit(REPUBLICATION_DELAY, REPUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        measure_republication_delay(directory, if has_trigger { &PARTIES } else { &[] }, &[], 0)
    });
}

/// The restored helper objects to a block that it has signed before. The next attestation is late, so the helper's
/// administrator polls before the version is published again. The control restores no ledger.
#[test]
fn the_latest_version_of_a_restored_helper_does_not_decrease_when_its_block_is_voided() {
    assert_within_limit(REPUBLICATION_DELAY, REPUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        measure_republication_delay(directory, if has_trigger { &[Party::Helper] } else { &[] }, &[], 10)
    });
}

/// The helper's workers restart after it has signed a publication that is then voided. In the control they do not restart.
#[test]
fn restarted_workers_return_from_a_voided_version() {
    assert_within_limit(REPUBLICATION_DELAY, REPUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        measure_republication_delay(directory, &[Party::Helper], if has_trigger { &[Party::Helper] } else { &[] }, 0)
    });
}

/// The leader's nodes restart, and forget their builds of a version that is then voided. The helper's workers run
/// throughout, and must still have the totals of its round. In the control the leader does not restart.
#[test]
fn a_restarted_leader_builds_a_voided_version_again() {
    assert_within_limit(REPUBLICATION_DELAY, REPUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        measure_republication_delay(directory, &[Party::Helper], if has_trigger { &[Party::Leader] } else { &[] }, 0)
    });
}

/// The helper's workers restart after it has signed a publication that both ledgers then lose. In the control they do not.
#[test]
fn restarted_workers_return_from_a_version_that_both_ledgers_have_lost() {
    assert_within_limit(REPUBLICATION_DELAY, REPUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        measure_republication_delay(directory, &PARTIES, if has_trigger { &[Party::Helper] } else { &[] }, 0)
    });
}

/// A worker that stays down has built a shard of the voided version, so that shard is built again. Each of the
/// helper's workers is down in one of the two runs.
#[test]
fn a_voided_version_is_built_again_while_workers_of_the_helper_stay_down() {
    assert_within_limit(REPUBLICATION_DELAY, REPUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        measure_republication_delay_with(directory, &[Party::Helper], &[], 0, |scenario| {
            for id in scenario.list_workers(Party::Helper).into_iter().skip(has_trigger.into()).step_by(2) {
                scenario.world.stop_process(id, false);
                scenario.world.nodes.get_mut(&id).unwrap().conditions.is_down = true;
            }
        })
    });
}

/// The primaries lose contact once the helper has signed a publication, and the helper's workers restart. In the control
/// the leader gets that signature, so it commits the block, but the helper never learns that.
#[test]
fn phones_fetch_in_an_outage_that_interrupts_a_publication() {
    assert_within_limit("seconds until 10 new phones have fetched", 4, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options::default());
        let has_outage = Arc::new(AtomicBool::new(false));
        start_servers(&mut scenario.world, Role::Coordinator, move |endpoint, call| {
            let error = RpcError::NoAnswer("timed out".into());
            if call.side == Side::Peer && has_outage.load(Ordering::Relaxed) {
                return ready(Err(error)).boxed();
            }
            let is_last_call = get_time().as_secs() >= 10 && is_publishing_call(&call);
            has_outage.fetch_or(is_last_call, Ordering::Relaxed);
            let filter_response = move |response| if is_last_call && has_trigger { Err(error) } else { response };
            endpoint.send(Message::Rpc(call)).map(filter_response).boxed()
        });
        scenario.run_for(30);
        let [leader_version, helper_version] = PARTIES.map(|party| read_position(&scenario, party).1);
        assert_eq!(helper_version, leader_version + u64::from(has_trigger));
        for id in scenario.list_workers(Party::Helper) {
            scenario.world.stop_process(id, false);
        }
        scenario.run_for(5);
        measure_fetch_seconds(&mut scenario, Version(0))
    });
}

/// The leader has committed the version. In the control the helper has learned that before the outage.
#[test]
fn the_helper_serves_a_version_that_the_leader_requests_in_an_outage() {
    assert_within_limit("seconds until the helper has answered", 3, |directory, has_trigger| {
        let mut scenario = start_outage_after_publication(directory, has_trigger);
        measure_relay_seconds(&mut scenario)
    });
}

/// In the control the helper has learned of the leader's commit before the outage.
#[test]
fn a_helper_without_a_primary_serves_the_version_that_it_signed_last() {
    assert_within_limit("seconds until the helper has answered", 3, |directory, has_trigger| {
        let mut scenario = start_outage_after_publication(directory, has_trigger);
        let coordinators = scenario.world.topology.list_nodes(Party::Helper, Role::Coordinator);
        set_down(&mut scenario, &coordinators, true);
        measure_relay_seconds(&mut scenario)
    });
}

/// In the control the helper has learned of the leader's commit before the outage.
#[test]
fn the_status_of_a_restarted_helper_does_not_decrease_when_its_workers_register() {
    assert_within_limit("versions by which the status decreases", 0, |directory, has_trigger| {
        let mut scenario = start_outage_after_publication(directory, has_trigger);
        let [leaders, helpers] = PARTIES.map(|party| scenario.world.topology.list_nodes(party, Role::Coordinator));
        scenario.cut_links(&leaders, &helpers);
        let groups = [helpers, scenario.list_workers(Party::Helper)];
        set_down(&mut scenario, &groups.concat(), true);
        let [first_version, last_version] = groups.map(|nodes| {
            set_down(&mut scenario, &nodes, false);
            scenario.run_for(10);
            let checkers = scenario.world.checkers.lock();
            checkers.statuses[Party::Helper as usize].as_ref().unwrap().published_version.unwrap().0
        });
        first_version.saturating_sub(last_version)
    });
}

/// The restarted workers have only the new version. With 16 workers, those of the helper load it in groups.
#[test]
fn restarted_workers_of_the_leader_answer_fetches_while_the_helper_has_no_primary() {
    assert_within_limit("seconds until 10 new phones have fetched", 3, |directory, has_groups| {
        let options = Options { worker_count: if has_groups { 16 } else { 4 }, ..Options::default() };
        let mut scenario = interrupt_publication(Scenario::start(directory, options), true);
        let coordinators = scenario.world.topology.list_nodes(Party::Helper, Role::Coordinator);
        set_down(&mut scenario, &coordinators, true);
        for id in scenario.list_workers(Party::Leader) {
            scenario.world.stop_process(id, false);
        }
        scenario.run_for(5);
        measure_fetch_seconds(&mut scenario, Version(0))
    });
}

/// In the control the leader has a primary.
#[test]
fn phones_fetch_the_last_version_while_neither_operator_has_a_primary() {
    assert_within_limit("seconds until 10 phones have fetched", 3, |directory, has_trigger| {
        let mut scenario = start_outage_after_publication(directory, true);
        let version = Version(read_position(&scenario, Party::Leader).1 - 1);
        for party in PARTIES.into_iter().filter(|party| has_trigger || *party == Party::Helper) {
            let coordinators = scenario.world.topology.list_nodes(party, Role::Coordinator);
            set_down(&mut scenario, &coordinators, true);
        }
        scenario.run_for(5);
        measure_fetch_seconds(&mut scenario, version)
    });
}

/// Only a relay shows the leader's commit to the helper. In the control the leader's status has shown it.
#[test]
fn a_restarted_helper_without_workers_shows_a_version_that_a_relay_has_confirmed() {
    assert_within_limit("versions that the status omits", 0, |directory, has_trigger| {
        let mut scenario = start_outage_after_publication(directory, has_trigger);
        measure_relay_seconds(&mut scenario);
        let [leaders, helpers] = PARTIES.map(|party| scenario.world.topology.list_nodes(party, Role::Coordinator));
        scenario.cut_links(&leaders, &helpers);
        let count_omitted_versions = |scenario: &mut Scenario| {
            scenario.run_for(10);
            read_position(scenario, Party::Leader).1 - 1 - get_helper_status(scenario).published_version.unwrap().0
        };
        let omitted_count = count_omitted_versions(&mut scenario);
        let workers = scenario.list_workers(Party::Helper);
        set_down(&mut scenario, &workers, true);
        set_down(&mut scenario, &helpers, false);
        omitted_count.max(count_omitted_versions(&mut scenario))
    });
}

/// The helper deletes a version's inputs once it serves that version, so a restored ledger must learn that it lacks the block.
/// In the control the leader's status has shown the commit.
#[test]
fn the_helpers_workers_record_a_publication_that_a_relay_has_confirmed() {
    assert_within_limit("publications without a record", 0, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options::default());
        start_interrupted_coordinators(&mut scenario, has_trigger);
        scenario.run_for(3);
        scenario.world.images.take_image(&scenario.world.nodes, &[]);
        scenario.run_for(27);
        measure_relay_seconds(&mut scenario);
        let [leaders, helpers] = PARTIES.map(|party| scenario.world.topology.list_nodes(party, Role::Coordinator));
        scenario.cut_links(&leaders, &helpers);
        for id in scenario.list_workers(Party::Helper) {
            scenario.world.stop_process(id, true);
        }
        for id in helpers {
            scenario.world.stop_process(id, false);
            scenario.world.images.restore_disk(&scenario.world.nodes[&id], Some(0));
        }
        scenario.run_for(10);
        let refusal = get_helper_status(&scenario).refusal.unwrap();
        let (_, suffix) = refusal.split_once("has acked uploads in block ").unwrap();
        let recorded_height: u64 = suffix.split(' ').next().unwrap().parse().unwrap();
        let leader = scenario.world.nodes[&leaders[0]].get_coordinator().unwrap();
        u64::from(recorded_height < leader.read_chain(|chain| chain.get_latest_version().unwrap().header.header.height))
    });
}

/// No relay for the new version is answered. In the control no phone requires that version.
#[test]
fn fetches_that_wait_for_a_new_version_delay_no_other_fetch() {
    assert_within_limit("seconds until 10 new phones have fetched", 2, |directory, has_trigger| {
        let blocked_version = Arc::new(AtomicU64::new(u64::MAX));
        let carrier_version = blocked_version.clone();
        let mut scenario = Scenario::start_with_carrier(directory, Options::default(), move |endpoint, call| {
            let is_blocked = call.method_name == RelayFetches::NAME
                && borsh::from_slice::<RelayFetches>(&call.request).unwrap().version.0
                    == carrier_version.load(Ordering::Relaxed);
            if is_blocked { pending().boxed() } else { endpoint.send(Message::Rpc(call)).boxed() }
        });
        scenario = interrupt_publication(scenario, true);
        let version = Version(read_position(&scenario, Party::Leader).1 - 1);
        blocked_version.store(version.0, Ordering::Relaxed);
        for index in (100..180).filter(|_| has_trigger) {
            start_fetch(&scenario, index, version);
            scenario.run_until(get_time() + Duration::from_millis(25));
        }
        measure_fetch_seconds(&mut scenario, Version(0))
    });
}

/// In the control the helper has learned of the leader's commit before the outage.
#[test]
fn the_helper_returns_no_manifest_of_a_voidable_version() {
    assert_within_limit("wrong answers", 0, |directory, is_voidable| {
        let mut scenario = start_outage_after_publication(directory, is_voidable);
        let request = GetManifest { version: Version(read_position(&scenario, Party::Helper).1 - 1) };
        let result = call_helper_primary(&mut scenario, Role::Admin, request);
        u64::from(matches!(result, Ok(Some(Some(_)))) == is_voidable)
    });
}

/// In the control the helper has learned of the leader's commit before the outage.
#[test]
fn a_gateway_of_the_helper_gets_no_record_of_a_voidable_version() {
    assert_within_limit("wrong answers", 0, |directory, is_voidable| {
        let mut scenario = start_outage_after_publication(directory, is_voidable);
        let call = Call::GetVersion(GetVersion { version: Version(read_position(&scenario, Party::Helper).1 - 1) });
        let replies = call_helper_primary(&mut scenario, Role::Worker, ExecuteCalls { calls: vec![call] });
        let result = replies.unwrap().unwrap().unpack().unwrap().remove(0);
        u64::from(matches!(result, Ok(Reply::GetVersion(Some(_)))) == is_voidable)
    });
}

/// One of the helper's workers stays down, another one in each of the two runs.
#[test]
fn the_segments_of_a_voidable_version_are_repaired() {
    assert_within_limit("seconds until each segment has two copies", 15, |directory, is_second_worker| {
        let mut scenario = start_outage_after_publication(directory, true);
        let list_copies = |scenario: &Scenario, workers: &[NodeId]| {
            let list_files = |id| Vec::from_iter(scenario.world.nodes[id].files.lock().contents.keys().cloned());
            Vec::from_iter(workers.iter().flat_map(list_files).filter(|name| name.starts_with("segment-")))
        };
        let mut workers = scenario.list_workers(Party::Helper);
        workers.sort_by_key(|id| Reverse(list_copies(&scenario, &[*id]).len()));
        let lost_worker = [workers.remove(is_second_worker.into())];
        let lost_copies = list_copies(&scenario, &lost_worker);
        assert!(!lost_copies.is_empty(), "the worker stores no segment");
        set_down(&mut scenario, &lost_worker, true);
        run_until_condition(&mut scenario, 30, |scenario| {
            let copies = list_copies(scenario, &workers);
            lost_copies.iter().all(|lost| copies.iter().filter(|name| *name == lost).count() >= 2)
        })
    });
}

/// Sends `request` from the helper's first node with `role`.
fn call_helper_primary<M: Method>(scenario: &mut Scenario, role: Role, request: M) -> Result<M::Response, RpcError> {
    let (world, caller) = (&scenario.world, NodeId::new(Party::Helper, role, 0));
    let client = world.network.create_endpoint(caller).create_client();
    let address = world.find_primary(Party::Helper).unwrap().get_address();
    let call = async move { client.call(Side::Own, &address, request, Duration::from_secs(2)).await };
    let task = world.nodes[&caller].process.as_ref().unwrap().runtime.spawn(call);
    scenario.run_for(3);
    task.now_or_never().unwrap().unwrap()
}

fn get_helper_status(scenario: &Scenario) -> LedgerStatus {
    scenario.world.checkers.lock().statuses[Party::Helper as usize].clone().unwrap()
}

/// Returns the seconds until 10 phones have fetched rows of `min_version` or a later one, at most 20.
fn measure_fetch_seconds(scenario: &mut Scenario, min_version: Version) -> u64 {
    let tasks = Vec::from_iter((10..20).map(|index| start_fetch(scenario, index, min_version)));
    let seconds = run_until_condition(scenario, 20, |_| tasks.iter().all(JoinHandle::is_finished));
    assert!(tasks.into_iter().filter_map(FutureExt::now_or_never).all(|result| result.is_ok()));
    seconds
}

pub fn start_fetch(scenario: &Scenario, phone_index: usize, min_version: Version) -> JoinHandle<Version> {
    let process = scenario.world.nodes[&NodeId::new(Party::Leader, Role::Admin, 0)].process.as_ref().unwrap();
    process.runtime.spawn(create_phone(scenario, phone_index).fetch_once(min_version))
}

pub fn create_phone(Scenario { world, .. }: &Scenario, index: usize) -> Phone {
    Phone {
        topology: world.topology.clone(),
        endpoint: world.network.create_endpoint(NodeId::new(Party::Leader, Role::Admin, 0)),
        checkers: world.checkers.clone(),
        update_kinds: vec![UpdateKind::Small],
        index,
        upload_interval: Duration::from_millis(1),
        end_time: Duration::MAX,
    }
}

/// Returns the seconds until the helper answers a relay for the leader's latest version, at most 10.
fn measure_relay_seconds(scenario: &mut Scenario) -> u64 {
    let version = Version(read_position(scenario, Party::Leader).1 - 1);
    let [leader, helper] = PARTIES.map(|party| scenario.list_workers(party)[0]);
    let client = scenario.world.network.create_endpoint(leader).create_client();
    let has_answer = Arc::new(AtomicBool::new(false));
    let result_flag = has_answer.clone();
    scenario.world.nodes[&leader].process.as_ref().unwrap().runtime.spawn(async move {
        let request = RelayFetches { version, fetches: Vec::new() };
        let result = client.call(Side::Peer, &helper.get_address(), request, Duration::from_secs(10)).await;
        result_flag.store(matches!(result, Ok(Ok(_))), Ordering::Relaxed);
    });
    run_until_condition(scenario, 10, |_| has_answer.load(Ordering::Relaxed))
}

/// In the control the helper's last publication is not voidable.
#[test]
fn a_drain_ends_while_a_publication_is_voidable() {
    assert_within_limit("seconds until the worker is drained", 10, |directory, has_trigger| {
        let mut scenario = start_outage_after_publication(directory, has_trigger);
        let worker = scenario.list_workers(Party::Helper)[0];
        scenario.world.settings[Party::Helper as usize].lock().draining_addresses.insert(worker.get_address());
        run_until_condition(&mut scenario, 20, |scenario| get_worker_status(scenario, worker).is_drained)
    });
}

/// The primaries lose contact once both have committed a publication: at once if `is_immediate`, or else 1 s later.
fn start_outage_after_publication(directory: &Path, is_immediate: bool) -> Scenario {
    interrupt_publication(Scenario::start(directory, Options::default()), is_immediate)
}

fn interrupt_publication(mut scenario: Scenario, is_immediate: bool) -> Scenario {
    start_interrupted_coordinators(&mut scenario, is_immediate);
    scenario.run_for(30);
    scenario
}

fn start_interrupted_coordinators(scenario: &mut Scenario, is_immediate: bool) {
    let outage_time = Arc::new(std::sync::OnceLock::new());
    start_servers(&mut scenario.world, Role::Coordinator, move |endpoint, call| {
        if call.side == Side::Peer && outage_time.get().is_some_and(|time| get_time() >= *time) {
            return ready(Err(RpcError::NoAnswer("timed out".into()))).boxed();
        }
        if get_time().as_secs() >= 10 && is_publishing_call(&call) {
            outage_time.get_or_init(|| get_time() + Duration::from_secs((!is_immediate).into()));
        }
        endpoint.send(Message::Rpc(call)).boxed()
    });
}

/// A replacement with the publication would have the `AckedBlock` of its original, and could conceal the loss of that
/// block's acks. The helper's objections are injected, and the control has none.
#[test]
fn an_empty_block_replaces_a_refused_publication() {
    assert_within_limit("seconds without a block", 10, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options::default());
        start_servers(&mut scenario.world, Role::Coordinator, move |endpoint, call| {
            let is_refused = has_trigger && get_time().as_secs() >= 15 && is_publishing_call(&call);
            if !is_refused {
                return endpoint.send(Message::Rpc(call)).boxed();
            }
            let response: <Cosign as Method>::Response = Some(Err(Objection::Paused));
            ready(Ok(borsh::to_vec(&response).unwrap().into())).boxed()
        });
        scenario.run_for(15);
        let (_, next_version) = read_position(&scenario, Party::Leader);
        scenario.run_for(10);
        assert_eq!(read_position(&scenario, Party::Leader).1 == next_version, has_trigger);
        let height = scenario.world.get_ledger_height(Party::Leader);
        let has_no_block = |_: &u64| {
            scenario.run_for(1);
            scenario.world.get_ledger_height(Party::Leader) == height
        };
        (0..20).take_while(has_no_block).count() as u64
    });
}

/// Has the helper sign a block that publishes a version and ends the epoch, and drops the signature. Then restores the
/// coordinators of `restored_parties`: the leader's to the block before it, and the helper's to an earlier version.
/// If only the helper is restored, an injected objection voids the block.
/// The workers of `restarted_parties` restart before the restore, the leader's together with its coordinators.
/// The leader gets no attestation for `attestation_delay_seconds` after the restore.
fn measure_republication_delay(
    directory: &Path,
    restored_parties: &[Party],
    restarted_parties: &[Party],
    attestation_delay_seconds: u64,
) -> u64 {
    measure_republication_delay_with(directory, restored_parties, restarted_parties, attestation_delay_seconds, |_| {})
}

/// Does the same as [`measure_republication_delay`], and calls `inject_fault` just before the restore.
fn measure_republication_delay_with(
    directory: &Path,
    restored_parties: &[Party],
    restarted_parties: &[Party],
    attestation_delay_seconds: u64,
    inject_fault: impl FnOnce(&mut Scenario),
) -> u64 {
    let mut scenario = Scenario::start(directory, Options::default());
    let [has_adopted, is_replaced] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let (is_voided, replacement_flag) = (restored_parties == [Party::Helper], is_replaced.clone());
    let carrier = move |endpoint: Endpoint, call: EncodedCall| {
        let is_exchange = call.method_name == ExchangeStatus::NAME;
        let is_publication = is_publishing_call(&call);
        has_adopted.fetch_or(call.method_name == PutCheckpoint::NAME, Ordering::Relaxed);
        if is_voided
            && is_publication
            && has_adopted.load(Ordering::Relaxed)
            && !replacement_flag.load(Ordering::Relaxed)
        {
            let response: <Cosign as Method>::Response = Some(Err(Objection::Paused));
            return ready(Ok(borsh::to_vec(&response).unwrap().into())).boxed();
        }
        let (is_replacement, replacement_flag) = (call.method_name == ReplaceBlock::NAME, replacement_flag.clone());
        Box::pin(async move {
            let response = endpoint.send(Message::Rpc(call)).await?;
            if is_replacement && matches!(borsh::from_slice(&response).unwrap(), Some(CosignReply::Signed(_))) {
                replacement_flag.store(true, Ordering::Relaxed);
            }
            // The leader gets the attestation only once the end of the epoch is due too.
            let is_dropped = match get_time().as_secs() {
                35..38 => is_publication,
                seconds if (15..38 + attestation_delay_seconds).contains(&seconds) => {
                    is_exchange && {
                        let status: <ExchangeStatus as Method>::Response = borsh::from_slice(&response).unwrap();
                        status.is_some_and(|status| status.attestation.is_some())
                    }
                }
                _ => false,
            };
            if is_dropped { Err(RpcError::NoAnswer("timed out".into())) } else { Ok(response) }
        })
    };
    start_servers(&mut scenario.world, Role::Coordinator, carrier.clone());
    for image_time in [3, 34].map(Duration::from_secs) {
        scenario.run_until(image_time);
        scenario.world.images.take_image(&scenario.world.nodes, &[]);
    }
    let (epoch, next_version) = read_position(&scenario, Party::Leader);
    scenario.run_for(2);
    for id in Vec::from_iter(restarted_parties.iter().flat_map(|party| scenario.list_workers(*party))) {
        scenario.world.stop_process(id, false);
    }
    scenario.run_for(2);
    assert_eq!(read_position(&scenario, Party::Leader), (epoch, next_version), "the leader has committed the block");
    assert_eq!(read_position(&scenario, Party::Helper), (epoch + 1, next_version + 1), "the helper lacks the block");

    inject_fault(&mut scenario);
    let world = &mut scenario.world;
    if restarted_parties.contains(&Party::Leader) {
        for id in world.topology.list_nodes(Party::Leader, Role::Coordinator) {
            world.stop_process(id, false);
        }
    }
    for &party in restored_parties {
        for id in world.topology.list_nodes(party, Role::Coordinator) {
            world.stop_process(id, false);
            world.images.restore_disk(&world.nodes[&id], Some(usize::from(party == Party::Leader)));
        }
    }
    if is_voided && restarted_parties.contains(&Party::Leader) {
        start_servers(world, Role::Coordinator, carrier);
    }
    if !restored_parties.is_empty() {
        world.checkers.lock().discard_publishing_block();
    }
    let is_waiting = |_: &u64| {
        scenario.run_for(1);
        read_position(&scenario, Party::Leader).1 < next_version + 2
    };
    let delay_seconds = (0..60).take_while(is_waiting).count() as u64;
    assert!(is_replaced.load(Ordering::Relaxed) || !is_voided, "the block was not voided");
    delay_seconds
}

/// The helper's signature of the first block that ends an epoch is dropped. The trigger then restores its coordinators, and
/// the chain's checker fails if it signs another block of that height.
#[test]
fn a_restored_helper_signs_a_block_that_ends_the_epoch_again() {
    assert_within_limit("seconds until the epoch ends", 5, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options::default());
        let is_dropping = Arc::new(AtomicBool::new(true));
        let drop_flag = is_dropping.clone();
        start_servers(&mut scenario.world, Role::Coordinator, move |endpoint, call| {
            let is_dropped = drop_flag.load(Ordering::Relaxed)
                && call.method_name == Cosign::NAME
                && borsh::from_slice::<Cosign>(&call.request).unwrap().proposal.body.advances_epoch;
            Box::pin(async move {
                let response = endpoint.send(Message::Rpc(call)).await?;
                if is_dropped { Err(RpcError::NoAnswer("timed out".into())) } else { Ok(response) }
            })
        });
        scenario.run_for(3);
        scenario.world.images.take_image(&scenario.world.nodes, &[]);
        run_until_condition(&mut scenario, 20, |scenario| read_position(scenario, Party::Helper).0 == 1);
        assert_eq!(PARTIES.map(|party| read_position(&scenario, party).0), [0, 1]);
        let world = &mut scenario.world;
        for id in world.topology.list_nodes(Party::Helper, Role::Coordinator).into_iter().filter(|_| has_trigger) {
            world.stop_process(id, false);
            world.images.restore_disk(&world.nodes[&id], Some(0));
        }
        is_dropping.store(false, Ordering::Relaxed);
        run_until_condition(&mut scenario, 20, |scenario| read_position(scenario, Party::Leader).0 == 1)
    });
}

fn is_publishing_call(call: &EncodedCall) -> bool {
    call.method_name == Cosign::NAME
        && borsh::from_slice::<Cosign>(&call.request).unwrap().proposal.body.publication.is_some()
}

/// Returns the latest epoch and next version among the running coordinators of `party`.
fn read_position(scenario: &Scenario, party: Party) -> (u64, u64) {
    let ids = scenario.world.topology.list_nodes(party, Role::Coordinator);
    let coordinators = ids.iter().filter_map(|id| scenario.world.nodes[id].get_coordinator());
    let positions = coordinators.map(|node| node.read_chain(|chain| (chain.get_epoch(), chain.get_next_version().0)));
    positions.max().unwrap_or_default()
}
