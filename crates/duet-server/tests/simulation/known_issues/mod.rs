//! Open bugs, whose tests are expected to fail. Each also has a control run without the trigger, which must pass.

mod scenario;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use duet_control::WorkerCommand;
use duet_control::aggregation::{MultisetHash, PassKind};
use duet_protocol::{Party, Round, hash_bytes};
use duet_server::api::{GetTotal, PollCommands, RelaySegment};
use duet_transport::{Method, Role, Side};
use futures::FutureExt;
use parking_lot::Mutex;

use self::scenario::{CappedLink, Options, Scenario, assert_within_limit};
use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::system::get_time;
use crate::topology::{NodeId, PARTIES};
use crate::updates::UpdateKind;

const PUBLICATION_DELAY: &str = "seconds from a seal to its publication";
const PUBLICATION_TIMEOUT_SECONDS: u64 = 10;

/// The holders of one segment lose their links to their operator's other workers. The control splits only the leader.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "seconds from a seal to its publication")]
fn rounds_are_published_while_both_operators_workers_are_split() {
    assert_within_limit(PUBLICATION_DELAY, 30, |directory, has_trigger| {
        let options =
            Options { worker_count: 5, phone_count: 40, round_deadline: Duration::from_secs(25), ..Options::default() };
        let mut scenario = Scenario::start(directory, options);
        scenario.run_for(15);
        let needed_files: Vec<_> = scenario.world.checkers.lock().storage.list_needed_files().cloned().collect();
        let split_workers = |name: &String| {
            let is_holder = |id: &NodeId| scenario.world.nodes[id].files.lock().has_intact_copy(name);
            PARTIES.map(|party| scenario.list_workers(party).into_iter().partition::<Vec<_>, _>(is_holder))
        };
        let mut splits = needed_files.iter().filter(|name| name.starts_with("segment-")).map(split_workers);
        let splits = splits.find(|splits| splits.iter().all(|(holders, _)| holders.len() == 2)).unwrap();
        for (holders, other_workers) in &splits[..if has_trigger { 2 } else { 1 }] {
            scenario.cut_links(holders, other_workers);
        }
        scenario.run_for(75);
        scenario.max_publication_delay.as_secs()
    });
}

#[test]
#[ignore = "known issue"]
#[should_panic(expected = "seconds without a primary")]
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

/// The leader's plan of the first round has a wrong hash, as after a memory error in the primary, which computes it once.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "seconds from a seal to its publication")]
fn a_round_is_published_after_a_multiset_mismatch() {
    assert_within_limit(PUBLICATION_DELAY, 60, |directory, has_trigger| {
        let mut scenario = Scenario::start_with_carrier(directory, Options::default(), move |endpoint, call| {
            let is_affected =
                has_trigger && endpoint.source.get_party() == Party::Leader && call.method_name == PollCommands::NAME;
            Box::pin(async move {
                let response = endpoint.send(Message::Rpc(call)).await?;
                if !is_affected {
                    return Ok(response);
                }
                let mut commands: <PollCommands as Method>::Response = borsh::from_slice(&response).unwrap();
                for command in commands.iter_mut().flatten() {
                    if let WorkerCommand::SetPlan(plan) = command
                        && plan.round == Round(0)
                    {
                        Arc::get_mut(plan).unwrap().multiset_hash = MultisetHash::default();
                    }
                }
                Ok(borsh::to_vec(&commands).unwrap().into())
            })
        });
        scenario.run_for(100);
        scenario.max_publication_delay.as_secs()
    });
}

/// A widened pass evaluates every upload of the round again, after the seal. The control counts the next two rounds.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "rounds with a widened pass")]
fn the_first_two_rounds_need_no_widened_pass() {
    assert_within_limit("rounds with a widened pass", 0, |directory, has_trigger| {
        let widened_rounds = Arc::<Mutex<BTreeSet<u64>>>::default();
        let observed_rounds = widened_rounds.clone();
        let options = Options { phone_count: 20, update_kind: UpdateKind::PopularRow, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            if call.method_name == GetTotal::NAME {
                let GetTotal { query } = borsh::from_slice(&call.request).unwrap();
                observed_rounds.lock().extend((query.kind == PassKind::Widened).then_some(query.round.0));
            }
            endpoint.send(Message::Rpc(call)).boxed()
        });
        scenario.run_for(30);
        assert!(scenario.world.checkers.lock().models.get_next_version().0 > 4, "fewer than 4 rounds are published");
        widened_rounds.lock().range(if has_trigger { 0..2 } else { 2..4 }).count() as u64
    });
}

/// The worker reaches every other worker, and none of its coordinators, so a change of primary cannot help it.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "workers that have timed out")]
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

/// All of the helper's disks are equally slow, so each repeated relay only adds to their queues.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "relays for each 100 segments")]
fn hedged_calls_do_not_multiply_the_writes_of_saturated_disks() {
    assert_within_limit("relays for each 100 segments", 150, |directory, has_trigger| {
        let relay_hashes = Arc::<Mutex<Vec<_>>>::default();
        let observed_hashes = relay_hashes.clone();
        let options = Options { phone_count: 20, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            if call.method_name == RelaySegment::NAME && get_time().as_secs() >= 10 {
                observed_hashes.lock().push(hash_bytes(&call.request));
            }
            endpoint.send(Message::Rpc(call)).boxed()
        });
        scenario.run_for(10);
        if has_trigger {
            scenario
                .set_disk_mode(&scenario.list_workers(Party::Helper), DiskMode::FixedLatency(Duration::from_secs(5)));
        }
        scenario.run_for(60);
        let relay_hashes = relay_hashes.lock();
        (100 * relay_hashes.len() / BTreeSet::from_iter(&*relay_hashes).len()) as u64
    });
}

/// A relay that is repeated or times out uses the link for nothing. The control has fewer phones than the link can carry.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "relays for each 100 answers")]
fn a_saturated_link_between_the_operators_carries_no_abandoned_relays() {
    assert_within_limit("relays for each 100 answers", 150, |directory, has_trigger| {
        let (link, counts) = (CappedLink::new(1_000_000), Arc::new(Mutex::new((0_u64, 0_u64))));
        let observed_counts = counts.clone();
        let options = Options { phone_count: if has_trigger { 200 } else { 2 }, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            let side_index = (call.side == Side::Peer).then_some(endpoint.source.get_party() as usize);
            let (is_relay, counts) = (call.method_name == RelaySegment::NAME, observed_counts.clone());
            counts.lock().0 += u64::from(is_relay);
            let response = link.send_call(endpoint, call, side_index);
            response.inspect(move |response| counts.lock().1 += u64::from(is_relay && response.is_ok())).boxed()
        });
        scenario.run_for(60);
        let (relay_count, answer_count) = *counts.lock();
        100 * relay_count / answer_count.max(1)
    });
}

/// One of the helper's four workers has 0.5 Mbit/s. In the control it has none, because its links are cut.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "seconds from a seal to its publication")]
fn a_worker_with_a_slow_network_card_delays_no_round() {
    assert_within_limit(PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        let (link, worker) = (CappedLink::new(62_500), NodeId::new(Party::Helper, Role::Worker, 0));
        let options = Options { catalog_rows: 20_000, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            let side_index =
                [endpoint.source == worker, call.address == worker.get_address()].iter().position(|is_end| *is_end);
            let is_capped = has_trigger && get_time().as_secs() >= 10 && endpoint.source.get_address() != call.address;
            link.send_call(endpoint, call, side_index.filter(|_| is_capped))
        });
        scenario.run_for(10);
        if !has_trigger {
            scenario.cut_links(&[worker], &scenario.world.topology.nodes.clone());
        }
        scenario.run_for(60);
        scenario.max_publication_delay.as_secs()
    });
}

/// Two of seven workers are healthy, which is `copy_count`. In the control the other five have no free bytes instead.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "seconds from a seal to its publication")]
fn workers_without_free_inodes_delay_no_round() {
    assert_within_limit(PUBLICATION_DELAY, PUBLICATION_TIMEOUT_SECONDS, |directory, has_trigger| {
        let mut scenario =
            Scenario::start(directory, Options { worker_count: 7, catalog_rows: 7168, ..Options::default() });
        scenario.run_for(10);
        let mode = if has_trigger { DiskMode::NoInodes } else { DiskMode::Full };
        scenario.set_disk_mode(&scenario.list_workers(Party::Helper)[..5], mode);
        scenario.run_for(90);
        scenario.max_publication_delay.as_secs()
    });
}
